//! Delta coding: a sum travels as its difference from what both ends can predict of it.
//!
//! The prediction has two terms, each with a *gain* that the sender fits by least squares:
//!
//! - The *reference* is the same sum in the layer before, which both ends keep in 8 bits a column and with no scale.
//!   Where they have no room for it, it is zero.
//! - The *direction* is the way in which the frame's other sums have moved from their references. A layer moves all
//!   rows much alike. The sender learns it row by row, by Oja's rule, and ends the frame with it. Each step adds a
//!   multiple of the difference that travels, so the reader, who meets the rows from last to first, can undo it.
//!
//! Which columns are zero changes little too, so only the columns that flipped are named. A piece that nothing
//! predicts is packed as it is. Differences wrap, so any prediction gives the right sum if both ends make the same one.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::piece::{Collected, Header, Scratch, count};
use super::stack::{Stack, in_first};
use super::{HEADER_BITS, Masks, PIECE, Reference, VECTORS};
use crate::isa::Prefetcher;
use crate::lanes::{Bytes, LANES, Lanes, Words};

/// Bytes in the reference of a whole piece.
pub(super) const PIECE_BYTES: usize = PIECE + 1;

/// Bytes in the reference of a row of `width`.
pub fn reference_bytes(width: usize) -> usize {
    width.next_multiple_of(LANES) + width.div_ceil(PIECE)
}

/// A frame's references lie end to end, and were last used a layer ago. They are asked for this far ahead.
const BYTES_AHEAD: isize = 1024;

/// Asks for as many bytes as `reference` has, so far from it.
#[inline(always)]
fn fetch_beside(reference: &Reference, offset_bytes: isize) {
    if let Some(bytes) = reference {
        Prefetcher::NEAR.fetch(bytes.as_ptr().wrapping_offset(offset_bytes), bytes.len());
    }
}

/// A piece's reference.
struct Remembered<'a> {
    vectors: &'a [Bytes],
    /// What a zero is stored as. If no entry is negative it is the least byte, which gives them all another bit.
    zero: i8,
}

impl<'a> Remembered<'a> {
    #[inline(always)]
    fn new(reference: &'a Reference, vectors: usize) -> Self {
        let (entries, rest) = reference.as_deref().unwrap_or(&[0; PIECE_BYTES]).split_at(vectors * LANES);
        Self { vectors: entries.as_chunks().0, zero: rest[0] }
    }

    #[inline(always)]
    fn entries<L: Lanes>(&self, vector: usize) -> L {
        unsafe { L::widen(&self.vectors[vector]).sub(L::splat(self.zero as u32)) }
    }

    /// The wanted columns in which it is not zero.
    #[inline(always)]
    fn expected<L: Lanes>(&self, wanted: &Masks) -> Masks {
        let mut masks = [0; VECTORS];
        for (mask, bytes) in masks.iter_mut().zip(self.vectors) {
            *mask = unsafe { L::differing(bytes, self.zero) };
        }
        std::array::from_fn(|at| masks[at] & wanted[at])
    }

    /// Makes `piece` the reference. What is not zero stays so.
    #[inline(always)]
    fn replace<L: Lanes>(reference: Reference, piece: &[Words], (peak, signed): (u32, bool)) {
        let Some((entries, rest)) = reference.map(|it| it.split_at_mut(piece.len() * LANES)) else { return };
        let (zero, greatest) = if signed { (0, 127.0) } else { (i8::MIN, 255.0) };
        rest[0] = zero;
        unsafe {
            let (one, factor) = (L::splat(1), floats::<L>(greatest / peak.max(1) as f32));
            for (words, bytes) in piece.iter().zip(entries.as_chunks_mut().0) {
                let x = L::load(words);
                let rounded = x.to_floats().mul_floats(factor).to_integers();
                *bytes = rounded.greater(x.lesser(one)).add(L::splat(zero as u32)).narrow();
            }
        }
    }
}

#[inline(always)]
fn floats<L: Lanes>(x: f32) -> L {
    unsafe { L::splat(x.to_bits()) }
}

/// How far a piece's values reach.
struct Extent<L> {
    least: L,
    most: L,
}

impl<L: Lanes> Extent<L> {
    #[inline(always)]
    fn new() -> Self {
        unsafe { Self { least: L::splat(0), most: L::splat(0) } }
    }

    #[inline(always)]
    fn add(&mut self, x: L) {
        unsafe { (self.least, self.most) = (self.least.lesser_signed(x), self.most.greater_signed(x)) }
    }

    /// The greatest magnitude, less one if it is negative, and whether anything is negative.
    #[inline(always)]
    fn finish(self) -> (u32, bool) {
        unsafe {
            let signed = L::bits(self.least.at_least(L::splat(1 << 31))) != 0;
            (self.most.greater(self.least.xor(self.least.signs())).greatest(), signed)
        }
    }
}

/// One piece's direction within a frame.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct Direction {
    /// Integers of [`Self::BITS`], at the top of their words so that they wrap.
    entries: [Words; VECTORS],
    /// How many of the vectors are in use. Until the frame can afford a direction there are none.
    vectors: usize,
    /// How many rows the sender has learned from.
    rows: u32,
}

impl Direction {
    const BITS: u32 = 10;
    const SHIFT: u32 = 32 - Self::BITS;
    /// Its entries are kept about this large, as a root mean square.
    const SIZE: f32 = 48.0;
    /// It is about the mean of this many of the latest rows.
    const ROWS: u32 = 8;
    /// A frame names a piece by this many bits, and the vectors in it by as many.
    const NAME_BITS: usize = 4;

    /// Only so many of a row's pieces can have one.
    pub const MOST: usize = 1 << Self::NAME_BITS;

    /// What the first row may take beyond its bound. Nothing predicts it, and yet it needs a note to be learned from.
    const FIRST_ROW_BITS: u32 = (HEADER_BITS + NOTE_BITS) as u32;

    /// The most that it adds to a frame.
    #[inline(always)]
    fn most_bits(vectors: usize) -> u32 {
        (vectors * LANES) as u32 * Self::BITS
            + 2 * (HEADER_BITS + Self::NAME_BITS) as u32
            + Self::FIRST_ROW_BITS
    }

    /// What it gains from a piece's `difference`.
    #[inline(always)]
    fn step<L: Lanes>(difference: L, rate: L) -> L {
        unsafe { difference.to_floats().mul_floats(rate).to_integers().shl(L::splat(Self::SHIFT)) }
    }
}

/// A float without a sign, between 2^-8 and 2^24, in five bits and so many more. The least code stands for zero.
struct Short<const MANTISSA_BITS: u32>;

impl<const MANTISSA_BITS: u32> Short<MANTISSA_BITS> {
    const BITS: u32 = 5 + MANTISSA_BITS;
    const DROPPED: u32 = 23 - MANTISSA_BITS;
    const LEAST: u32 = (127 - 8) << MANTISSA_BITS;

    #[inline(always)]
    fn code(x: f32) -> u32 {
        let rounded = (x.max(0.0).abs().to_bits() + (1 << (Self::DROPPED - 1))) >> Self::DROPPED;
        rounded.saturating_sub(Self::LEAST).min((1 << Self::BITS) - 1)
    }

    #[inline(always)]
    fn value(code: u32) -> f32 {
        let code = code % (1 << Self::BITS);
        if code == 0 { 0.0 } else { f32::from_bits((code + Self::LEAST) << Self::DROPPED) }
    }
}

type ReferenceGain = Short<8>;
type DirectionGain = Short<3>;
type Slowness = Short<0>;

/// A piece's prediction as it travels. From the lowest bit: the reference's gain, the direction's, their sign, and
/// what the difference is divided by before the direction learns from it.
#[derive(Clone, Copy, Default)]
struct Prediction(u32);

impl Prediction {
    const SIGN: u32 = ReferenceGain::BITS + DirectionGain::BITS;
    const BITS: u32 = Self::SIGN + 1 + Slowness::BITS;

    /// The gains of the reference and of the direction's words, and the rate of learning.
    #[inline(always)]
    fn factors(self) -> [f32; 3] {
        let sign = if self.0 >> Self::SIGN & 1 == 1 { -1.0 } else { 1.0 };
        let along = DirectionGain::value(self.0 >> ReferenceGain::BITS) / (1 << Direction::SHIFT) as f32;
        let slowness = Slowness::value(self.0 >> (Self::SIGN + 1));
        [ReferenceGain::value(self.0), sign * along, if slowness > 0.0 { sign / slowness } else { 0.0 }]
    }

    /// The best one, and the mean square that it leaves, unless it is not worth sending.
    #[inline(always)]
    fn fit(seen: &Seen, direction: &Direction) -> Option<(Self, f32)> {
        let unit = 1.0 / f64::from(1 << Direction::SHIFT);
        // The piece is x, its reference r and the direction v.
        let [xx, xr, rr, xv, rv, vv] = seen.dots.map(f64::from);
        let (xv, rv, vv, per_rr) = (xv * unit, rv * unit, vv * unit * unit, 1.0 / rr.max(1.0));
        // What is left of them at right angles to the reference, if that is of any use.
        let per_rr = if xr > 0.0 { per_rr } else { 0.0 };
        let (moved, both, own) = (xx - xr * xr * per_rr, xv - xr * rv * per_rr, vv - rv * rv * per_rr);
        let along = both / own.max(1.0);
        let (left, per_value) = (moved - along * both, 1.0 / count(&seen.nonzero).max(1) as f32);
        // A difference has a sign even if the sums have none, so it must then be under half their size.
        let pays = left < xx * if seen.extent.1 { 0.7 } else { 0.25 };
        let learns = direction.vectors > 0;
        if !pays && (!learns || direction.rows > 0 || xx == 0.0) {
            return None;
        }
        let (along, per_rr, moved) = if pays { (along, per_rr, moved) } else { (0.0, 0.0, xx) };
        let step = (moved as f32 * per_value).max(1.0).sqrt() / Direction::SIZE;
        let slowness =
            if learns { Slowness::code(step * (direction.rows + 1).min(Direction::ROWS) as f32) } else { 0 };
        let along_code = DirectionGain::code(along.abs() as f32);
        let sent = f64::from(DirectionGain::value(along_code)).copysign(along);
        let gain = ReferenceGain::code(((xr - sent * rv) * per_rr) as f32);
        let high = slowness << 1 | u32::from(along < 0.0);
        let code = high << Self::SIGN | along_code << ReferenceGain::BITS | gain;
        Some((Self(code), left as f32 * per_value))
    }
}

/// What a reference's and a direction's entries predict with these gains.
#[inline(always)]
fn predict<L: Lanes>(reference: L, direction: L, [gain, along]: [L; 2]) -> L {
    unsafe { reference.to_floats().mul_floats(gain).add_product(direction.to_floats(), along).to_integers() }
}

/// What the sender's first look at a piece shows.
struct Seen {
    nonzero: Masks,
    extent: (u32, bool),
    /// The products of the piece, its reference and the direction with each other, where the piece is not zero.
    dots: [f32; 6],
}

impl Seen {
    #[inline(always)]
    fn of<L: Lanes>(piece: &[Words], reference: &Remembered, direction: &Direction) -> Self {
        unsafe {
            let (zero, mut nonzero, mut extent) = (L::splat(0), [0; VECTORS], Extent::<L>::new());
            for (words, mask) in piece.iter().zip(&mut nonzero) {
                extent.add(L::load(words));
                *mask = !L::bits(zero.at_least(L::load(words)));
            }
            let [xx, xr, rr, xv, rv, vv] = L::by_register(
                #[inline(always)]
                || {
                    let [mut xx, mut xr, mut rr, mut xv, mut rv, mut vv] = [zero; 6];
                    for (at, (words, v)) in piece.iter().zip(&direction.entries).enumerate() {
                        let (x, absent) = (L::load(words).to_floats(), zero.at_least(L::load(words)));
                        let r = L::select(absent, zero, reference.entries::<L>(at)).to_floats();
                        let v = L::select(absent, zero, L::load(v)).to_floats();
                        (xx, xr, rr) = (xx.add_product(x, x), xr.add_product(x, r), rr.add_product(r, r));
                        (xv, rv, vv) = (xv.add_product(x, v), rv.add_product(r, v), vv.add_product(v, v));
                    }
                    [xx, xr, rr, xv, rv, vv]
                },
            );
            let dots = [
                xx.float_total(),
                xr.float_total(),
                rr.float_total(),
                xv.float_total(),
                rv.float_total(),
                vv.float_total(),
            ];
            Self { nonzero, extent: extent.finish(), dots }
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
    /// Those that are not zero in the reference, but for so many flips, which follow at a byte each.
    Flipped(u32),
}

impl Columns {
    const BITS: u32 = 5;
    const MOST_FLIPS: u32 = (1 << Self::BITS) - 3;

    /// The cheapest way if a difference takes `value_bits`, its columns, and its bits.
    #[inline(always)]
    fn choose(
        [wanted, expected, nonzero]: [&Masks; 3],
        vectors: usize,
        value_bits: u32,
    ) -> (Self, Masks, u32) {
        let (mut there, mask_bits) = (*nonzero, (LANES * vectors) as u32);
        // A column that has become zero may cost less as a value than as a flip.
        if value_bits < 8 {
            there = std::array::from_fn(|at| expected[at] | nonzero[at]);
        }
        let (flips, values) = (count(&std::array::from_fn(|at| expected[at] ^ there[at])), count(nonzero));
        let for_wanted = count(wanted).saturating_sub(values) * value_bits;
        let for_flips = 8 * flips + (count(&there) - values) * value_bits;
        if for_wanted <= for_flips.min(mask_bits) {
            (Self::Wanted, *wanted, 0)
        } else if for_flips <= mask_bits && flips <= Self::MOST_FLIPS {
            (Self::Flipped(flips), there, 8 * flips)
        } else {
            (Self::Masked, *nonzero, mask_bits)
        }
    }

    #[inline(always)]
    fn code(self) -> u32 {
        match self {
            Self::Flipped(flips) => flips,
            Self::Masked => Self::MOST_FLIPS + 1,
            Self::Wanted => Self::MOST_FLIPS + 2,
        }
    }

    #[inline(always)]
    fn from_code(code: u32) -> Self {
        match code {
            0..=Self::MOST_FLIPS => Self::Flipped(code),
            _ if code == Self::Masked.code() => Self::Masked,
            _ => Self::Wanted,
        }
    }
}

const NOTE_BITS: usize = (Prediction::BITS + Columns::BITS) as usize;

/// Each lane has up to two flips: the first sixteen in the low bytes, and the rest above them.
#[inline(always)]
fn flip_bits<L: Lanes>(flips: u32) -> L {
    unsafe { in_first::<L>(flips as usize, 8).add(in_first((flips as usize).saturating_sub(LANES), 8)) }
}

/// What a frame has learned, and may spend.
#[derive(Default)]
pub(super) struct Directions {
    /// By piece.
    each: Vec<Direction>,
    /// Stands in for those that it has not got, and stays zero.
    none: Direction,
    pub may_learn: bool,
    /// The bits by which its pieces have stayed under their bound. They pay for directions, so the bound holds.
    spare_bits: u32,
}

impl Directions {
    #[inline(always)]
    fn of(&mut self, piece: usize) -> &mut Direction {
        self.each.get_mut(piece).unwrap_or(&mut self.none)
    }

    /// Whether a reader has undone every step. One wrong difference or entry would leave some behind.
    pub fn are_undone(&self) -> bool {
        self.each.iter().all(|direction| direction.entries == [[0; LANES]; VECTORS])
    }

    fn begin(&mut self, piece: usize, vectors: usize) {
        self.each.resize(self.each.len().max(piece + 1), Direction::default());
        self.each[piece].vectors = vectors;
    }
}

/// What a piece is predicted from.
pub(super) struct Against<'a> {
    pub reference: Reference<'a>,
    pub directions: &'a mut Directions,
    /// Its place in its row.
    pub index: usize,
}

impl<L: Lanes> Stack<'_, L> {
    /// Pushes a piece against its reference, which it then replaces.
    #[inline(always)]
    pub fn push_against(
        &mut self,
        scratch: &mut Scratch,
        piece: &[Words],
        wanted: &Masks,
        against: Against,
        columns: usize,
    ) {
        let Against { reference: kept, directions, index } = against;
        fetch_beside(&kept, BYTES_AHEAD);
        let (reference, direction) = (Remembered::new(&kept, piece.len()), directions.of(index));
        let (seen, is_learning) = (Seen::of::<L>(piece, &reference, direction), direction.vectors > 0);
        let size_bits = match self.push_difference(scratch, (piece, &seen), wanted, &reference, direction) {
            Some(size_bits) => size_bits,
            None => self.push_piece(scratch, piece, wanted),
        };
        Remembered::replace::<L>(kept, piece, seen.extent);
        if directions.may_learn && !is_learning && index < Direction::MOST {
            directions.spare_bits += (columns as u32 * value_bits(seen.extent)).saturating_sub(size_bits);
            if let Some(left) = directions.spare_bits.checked_sub(Direction::most_bits(piece.len())) {
                directions.spare_bits = left;
                directions.begin(index, piece.len());
            }
        }
    }

    /// Returns the bits that it took besides one header, or pushes nothing if the piece had better travel as it is.
    #[inline(always)]
    fn push_difference(
        &mut self,
        scratch: &mut Scratch,
        (piece, seen): (&[Words], &Seen),
        wanted: &Masks,
        reference: &Remembered,
        direction: &mut Direction,
    ) -> Option<u32> {
        let (prediction, mean_square) = Prediction::fit(seen, direction)?;
        let (expected, value_bits_now) =
            (reference.expected::<L>(wanted), (mean_square.max(1.0).to_bits() >> 24) - 61);
        let (columns, there, columns_bits) =
            Columns::choose([wanted, &expected, &seen.nonzero], piece.len(), value_bits_now);
        let ([gain, along, rate], mut values) = (prediction.factors(), Collected::<L>::new());
        for (at, (words, entries)) in piece.iter().zip(&mut direction.entries).enumerate() {
            unsafe {
                let (v, there) = (L::load(entries), L::mask(there[at]));
                let predicted = predict(reference.entries(at), v, [floats(gain), floats(along)]);
                let difference = L::select(there, L::load(words).sub(predicted), L::splat(0));
                values.add(scratch, difference, there);
                let step = Direction::step(difference, floats(rate));
                (*entries, scratch.spare[at]) = (v.add(step).words(), v.words());
            }
        }
        let choice = self.choose(scratch, &values);
        let size_bits = (HEADER_BITS + NOTE_BITS) as u32 + columns_bits + choice.size_bits;
        let is_first = direction.vectors > 0 && direction.rows == 0;
        if size_bits
            > count(wanted) * value_bits(seen.extent) + u32::from(is_first) * Direction::FIRST_ROW_BITS
        {
            direction.entries[..piece.len()].copy_from_slice(&scratch.spare[..piece.len()]);
            return None;
        }
        direction.rows += u32::from(direction.vectors > 0);
        self.push_chosen(scratch, &choice, &there, piece.len());
        match columns {
            Columns::Wanted => {}
            Columns::Masked => self.push_mask(&there, piece.len()),
            Columns::Flipped(flips) => {
                self.push_flips(&std::array::from_fn(|at| expected[at] ^ there[at]), flips)
            }
        }
        self.push_one(prediction.0 << Columns::BITS | columns.code(), NOTE_BITS);
        self.push_one(Header::DIFFERENCE, HEADER_BITS);
        Some(size_bits)
    }

    #[inline(always)]
    fn push_flips(&mut self, flipped: &Masks, flips: u32) {
        let (mut lanes, mut at) = ([0; LANES], 0);
        let words: [u64; VECTORS / 4] = bytemuck::cast(*flipped);
        for (mut word, first) in words.into_iter().zip((0..).step_by(64)) {
            while word != 0 {
                lanes[at % LANES] |= (first + word.trailing_zeros()) << (8 * (at / LANES));
                (word, at) = (word & (word - 1), at + 1);
            }
        }
        unsafe { self.push(L::load(&lanes), flip_bits(flips)) }
    }

    /// Pops a piece, adds it to `totals`, and makes it the reference.
    #[inline(always)]
    pub fn pop_against(
        &mut self,
        scratch: &mut Scratch,
        totals: &mut [Words],
        wanted: &Masks,
        against: Against,
    ) {
        let Against { reference: kept, directions, index } = against;
        fetch_beside(&kept, -BYTES_AHEAD);
        let reference = Remembered::new(&kept, totals.len());
        let (mut code, mut there, mut prediction) =
            (self.pop_one(HEADER_BITS), *wanted, Prediction::default());
        if code == Header::DIFFERENCE {
            let note = self.pop_one(NOTE_BITS);
            match Columns::from_code(note % (1 << Columns::BITS)) {
                Columns::Wanted => {}
                Columns::Masked => there = self.pop_mask(totals.len()),
                Columns::Flipped(flips) => {
                    there = reference.expected::<L>(wanted);
                    let lanes = unsafe { self.pop(flip_bits(flips)).words() };
                    for at in 0..flips as usize {
                        let column = (lanes[at % LANES] >> (8 * (at / LANES))) as u8 as usize;
                        there[column / LANES] ^= 1 << (column % LANES);
                    }
                }
            }
            (prediction, code) = (Prediction(note >> Columns::BITS), self.pop_one(HEADER_BITS));
        }
        let (columns, mut next) = (self.pop_values(scratch, code, &there, totals.len()), 0);
        let ([gain, along, rate], mut extent) = (prediction.factors(), Extent::<L>::new());
        for (at, (total, entries)) in totals.iter_mut().zip(&mut directions.of(index).entries).enumerate() {
            unsafe {
                let difference = scratch.spread::<L>(&mut next, columns[at]);
                let v = L::load(entries).sub(Direction::step(difference, floats(rate)));
                let predicted = predict(reference.entries(at), v, [floats(gain), floats(along)]);
                let x = L::select(L::mask(there[at]), predicted.add(difference), L::splat(0));
                extent.add(x);
                (*total, scratch.spare[at], *entries) = (L::load(total).add(x).words(), x.words(), v.words());
            }
        }
        Remembered::replace::<L>(kept, &scratch.spare[..totals.len()], extent.finish());
    }

    /// Ends a frame with what it has learned.
    #[inline(always)]
    pub fn push_directions(&mut self, scratch: &mut Scratch, directions: &Directions) {
        for (index, direction) in directions.each.iter().enumerate().filter(|(_, it)| it.rows > 0) {
            let mut entries = direction.entries;
            for words in &mut entries {
                *words = unsafe { L::load(words).sar(L::splat(Direction::SHIFT)).words() };
            }
            self.push_piece(scratch, &entries[..direction.vectors], &whole(direction.vectors));
            self.push_one(
                (index << Direction::NAME_BITS | (direction.vectors - 1)) as u32,
                2 * Direction::NAME_BITS,
            );
            self.push_one(Header::DIRECTION, HEADER_BITS);
        }
    }

    /// Pops the directions that the frame ends with, if any.
    #[inline(always)]
    pub fn pop_directions(&mut self, scratch: &mut Scratch, directions: &mut Directions) {
        for _ in 0..Direction::MOST {
            let before = (self.len, self.held, self.held_bits);
            if self.pop_one(HEADER_BITS) != Header::DIRECTION {
                (self.len, self.held, self.held_bits) = before;
                return;
            }
            let name = self.pop_one(2 * Direction::NAME_BITS) as usize;
            let (index, vectors) = (name / Direction::MOST % Direction::MOST, name % VECTORS + 1);
            directions.begin(index, vectors);
            directions.may_learn = true;
            let entries = &mut directions.of(index).entries[..vectors];
            self.pop_piece(scratch, entries, &whole(vectors));
            entries.as_flattened_mut().iter_mut().for_each(|x| *x <<= Direction::SHIFT);
        }
    }
}

/// The bits that hold any value of such an extent.
#[inline(always)]
fn value_bits((peak, signed): (u32, bool)) -> u32 {
    32 - peak.leading_zeros() + u32::from(signed)
}

/// All columns of so many `vectors`.
#[inline(always)]
fn whole(vectors: usize) -> Masks {
    std::array::from_fn(|at| if at < vectors { u16::MAX } else { 0 })
}
