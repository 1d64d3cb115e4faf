//! Delta coding: a partial sum travels as its difference from the same sum in the layer before.
//!
//! Both ends keep each sum's *reference*: its last value, in 8 bits a column and with no scale. The sender fits a
//! *gain*, and packs what the reference times the gain leaves over. Which columns are zero changes little too, so only
//! the columns that flipped are named. A piece that its reference does not predict is packed as it is.
//!
//! All of it is in integers that wrap, so any reference gives the right sum as long as both ends hold the same one.

use super::{HEADER_BITS, Header, Masks, Stack, VECTORS, mask_bits};
use crate::lanes::{Bytes, LANES, Lanes, Words};

/// A reference has this many bits besides its sign.
const REFERENCE_BITS: u32 = 7;

/// The most flipped columns that are named one by one, at a byte each. For more, the mask is as short.
const MOST_FLIPS: u32 = 2 * LANES as u32 - 2;

/// Bytes in the reference of a row of `width`.
pub fn reference_bytes(width: usize) -> usize {
    width.next_multiple_of(LANES)
}

/// A piece, and what one look at it shows.
struct Sums<'a> {
    vectors: &'a [Words],
    nonzero: Masks,
    /// The bits of its largest magnitude.
    bits: u32,
    signed: bool,
}

/// SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.
impl<'a> Sums<'a> {
    #[inline(always)]
    fn of<L: Lanes>(vectors: &'a [Words]) -> Self {
        unsafe {
            let (mut magnitudes, mut signs, mut nonzero) = (L::splat(0), L::splat(0), [0; VECTORS]);
            for (words, mask) in vectors.iter().zip(&mut nonzero) {
                let x = L::load(words);
                (magnitudes, signs) = (magnitudes.or(x.xor(x.signs())), signs.or(x));
                *mask = L::bits(x.at_least(L::splat(1))).into();
            }
            let bits = 32 - magnitudes.words().iter().fold(0, |all, word| all | word).leading_zeros();
            Self { vectors, nonzero, bits, signed: L::bits(signs.at_least(L::splat(1 << 31))) != 0 }
        }
    }

    /// How many low bits its reference lacks.
    #[inline(always)]
    fn shift(&self) -> u32 {
        self.bits.saturating_sub(REFERENCE_BITS)
    }

    /// Makes it the reference. What is not zero stays so.
    #[inline(always)]
    fn remember<L: Lanes>(&self, reference: &mut [Bytes]) {
        unsafe {
            let (one, shift, half) = (L::splat(1), L::splat(self.shift()), L::splat(1 << self.shift() >> 1));
            for (words, bytes) in self.vectors.iter().zip(reference) {
                let x = L::load(words);
                let rounded = x.add(half).sar(shift);
                let least = L::select(x.at_least(one), one, rounded);
                *bytes = L::select(rounded.at_least(one), rounded, least).narrow();
            }
        }
    }
}

/// What a reference is multiplied by: a mantissa of seven bits, the first of which is one, and a shift.
#[derive(Clone, Copy)]
struct Gain(u32);

impl Gain {
    const BITS: u32 = 11;
    /// A product of a reference and a mantissa is first shifted up this far, which fills 31 bits.
    const HEADROOM: u32 = 16;

    #[inline(always)]
    fn near(gain: f32) -> Option<Self> {
        let rounded = (gain.to_bits() + (1 << 16)) >> 17;
        let shift = (127 + 6 + Self::HEADROOM).checked_sub(rounded >> 6).filter(|&shift| shift < 32)?;
        Some(Self((shift << 6) | (rounded % 64)))
    }

    /// The gain that best turns the `old` reference into `sums`, whose own reference is `new`, if it does so well.
    #[inline(always)]
    fn fit<L: Lanes>(sums: &Sums, old: &[Bytes], new: &[Bytes]) -> Option<Self> {
        let mut dots = unsafe { [L::splat(0); 3] };
        for ((old, new), &there) in old.iter().zip(new).zip(&sums.nonzero) {
            unsafe {
                let (old, new) =
                    (L::select(L::mask(there as u16), L::widen(old), L::splat(0)), L::widen(new));
                dots = [dots[0].add(old.mul(new)), dots[1].add(old.mul(old)), dots[2].add(new.mul(new))];
            }
        }
        let mut totals = [0.0; 3];
        for (total, dot) in totals.iter_mut().zip(dots) {
            *total = unsafe { dot.words() }.iter().fold(0, |all: u32, &x| all.wrapping_add(x)) as i32 as f32;
        }
        let [both, old, new] = totals;
        // A difference has a sign even if the sums have none, so it must then be under half their size.
        let least_explained = if sums.signed { 0.3 } else { 0.8 };
        let pays = both > 0.0 && both * both > least_explained * old * new;
        if pays { Self::near(both / old * (1u32 << sums.shift()) as f32) } else { None }
    }

    /// What a reference predicts for the columns that are `there`.
    #[inline(always)]
    fn predict<L: Lanes>(self, reference: &Bytes, there: u32) -> L {
        let (mantissa, shift) = (64 + self.0 % 64, self.0 >> 6);
        unsafe {
            let product = L::widen(reference).mul(L::splat(mantissa << Self::HEADROOM));
            let rounded = product.add(L::splat(1 << shift >> 1)).sar(L::splat(shift));
            L::select(L::mask(there as u16), rounded, L::splat(0))
        }
    }
}

/// How a piece tells which columns its differences are for. The others are zero.
#[derive(Clone, Copy)]
enum Columns {
    /// All that are wanted.
    Wanted,
    /// Those of a mask, which follows.
    Masked,
    /// Those that are not zero in the reference, but for so many flips, which follow.
    Flipped(u32),
}

impl Columns {
    const BITS: u32 = 6;

    #[inline(always)]
    fn code(self) -> u32 {
        match self {
            Self::Flipped(flips) => flips,
            Self::Masked => MOST_FLIPS + 1,
            Self::Wanted => MOST_FLIPS + 2,
        }
    }

    #[inline(always)]
    fn from_code(code: u32) -> Self {
        match code {
            0..=MOST_FLIPS => Self::Flipped(code),
            _ if code == Self::Masked.code() => Self::Masked,
            _ => Self::Wanted,
        }
    }
}

const NOTE_BITS: usize = (Gain::BITS + Columns::BITS) as usize;

#[inline(always)]
fn count(masks: &Masks) -> u32 {
    bytemuck::cast::<_, [u64; VECTORS / 2]>(*masks).iter().map(|pair| pair.count_ones()).sum()
}

/// The wanted columns in which a reference is not zero.
#[inline(always)]
fn expected<L: Lanes>(reference: &[Bytes], wanted: &Masks) -> Masks {
    let mut masks = [0; VECTORS];
    for ((mask, bytes), wanted) in masks.iter_mut().zip(reference).zip(wanted) {
        *mask = wanted & u32::from(unsafe { L::bits(L::widen(bytes).at_least(L::splat(1))) });
    }
    masks
}

/// Each lane has up to two flips: the first sixteen in the low bytes, and the rest above them.
#[inline(always)]
unsafe fn flip_bits<L: Lanes>(flips: u32) -> L {
    let lanes = ((1u64 << flips) - 1) as u32;
    unsafe {
        let some = L::select(L::mask(lanes as u16), L::splat(8), L::splat(0));
        L::select(L::mask((lanes >> LANES) as u16), L::splat(16), some)
    }
}

impl<L: Lanes> Stack<'_, L> {
    /// Pushes a piece against its `reference`, which it then replaces.
    #[inline(always)]
    pub(super) fn push_against(&mut self, piece: &[Words], wanted: &Masks, reference: &mut [Bytes]) {
        let (sums, new) = (Sums::of::<L>(piece), &mut [[0; LANES]; VECTORS][..piece.len()]);
        sums.remember::<L>(new);
        let pushed = match Gain::fit::<L>(&sums, reference, new) {
            Some(gain) => self.push_difference(&sums, wanted, reference, gain),
            None => false,
        };
        if !pushed {
            self.push_piece(piece, wanted);
        }
        reference.copy_from_slice(new);
    }

    /// Returns false, having pushed nothing, if that would take more room than any piece of such values may.
    #[inline(always)]
    fn push_difference(&mut self, sums: &Sums, wanted: &Masks, reference: &[Bytes], gain: Gain) -> bool {
        let (vectors, expected) = (sums.vectors.len(), expected::<L>(reference, wanted));
        let flipped: Masks = std::array::from_fn(|at| expected[at] ^ sums.nonzero[at]);
        let (flips, zeros) = (count(&flipped), count(wanted) - count(&sums.nonzero));
        let (columns, there, columns_bits) = match (8 * flips).min((LANES * vectors) as u32) {
            bits if bits >= zeros * sums.bits.saturating_sub(2) => (Columns::Wanted, wanted, 0),
            bits if bits == 8 * flips && flips <= MOST_FLIPS => {
                (Columns::Flipped(flips), &sums.nonzero, bits)
            }
            _ => (Columns::Masked, &sums.nonzero, (LANES * vectors) as u32),
        };
        let differences = &mut [[0; LANES]; VECTORS][..vectors];
        for (((out, words), bytes), &there) in
            differences.iter_mut().zip(sums.vectors).zip(reference).zip(there)
        {
            *out = unsafe { L::load(words).sub(gain.predict(bytes, there)).words() };
        }
        let choice = Header::choose::<L>(differences, there, self.classes);
        let bits =
            (HEADER_BITS + NOTE_BITS) as u32 + columns_bits + choice.as_ref().map_or(0, |it| it.size_bits);
        if bits > count(wanted) * (sums.bits + u32::from(sums.signed)) {
            return false;
        }
        self.push_chosen(differences, there, choice);
        match columns {
            Columns::Wanted => {}
            Columns::Masked => unsafe { self.push(L::load(there), mask_bits(vectors)) },
            Columns::Flipped(flips) => self.push_flips(&flipped, flips),
        }
        self.push_one(gain.0 << Columns::BITS | columns.code(), NOTE_BITS);
        self.push_one(Header::DIFFERENCE, HEADER_BITS);
        true
    }

    #[inline(always)]
    fn push_flips(&mut self, flipped: &Masks, flips: u32) {
        let (mut lanes, mut at) = ([0; LANES], 0);
        let words: [u64; VECTORS / 4] = bytemuck::cast(flipped.map(|mask| mask as u16));
        for (mut word, first) in words.into_iter().zip((0..).step_by(64)) {
            while word != 0 {
                lanes[at % LANES] |= (first + word.trailing_zeros()) << (8 * (at / LANES));
                (word, at) = (word & (word - 1), at + 1);
            }
        }
        unsafe { self.push(L::load(&lanes), flip_bits(flips)) }
    }

    /// Pops a piece, adds it to `totals`, and makes it the `reference`.
    #[inline(always)]
    pub(super) fn pop_against(&mut self, totals: &mut [Words], wanted: &Masks, reference: &mut [Bytes]) {
        let piece = &mut [[0; LANES]; VECTORS][..totals.len()];
        let (mut code, mut there) = (self.pop_one(HEADER_BITS), *wanted);
        if code == Header::DIFFERENCE {
            let note = self.pop_one(NOTE_BITS);
            match Columns::from_code(note % (1 << Columns::BITS)) {
                Columns::Wanted => {}
                Columns::Masked => there = unsafe { self.pop(mask_bits(piece.len())).words() },
                Columns::Flipped(flips) => {
                    there = expected::<L>(reference, wanted);
                    let lanes = unsafe { self.pop(flip_bits(flips)).words() };
                    for at in 0..flips as usize {
                        let column = (lanes[at % LANES] >> (8 * (at / LANES))) as u8 as usize;
                        there[column / LANES] ^= 1 << (column % LANES);
                    }
                }
            }
            for ((words, bytes), &there) in piece.iter_mut().zip(&*reference).zip(&there) {
                *words = unsafe { Gain(note >> Columns::BITS).predict::<L>(bytes, there).words() };
            }
            code = self.pop_one(HEADER_BITS);
        }
        self.pop_values(code, piece, &there);
        Sums::of::<L>(piece).remember::<L>(reference);
        for (total, words) in totals.iter_mut().zip(&*piece) {
            *total = unsafe { L::load(total).add(L::load(words)).words() };
        }
    }
}
