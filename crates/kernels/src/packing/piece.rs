//! The code of one piece: which of its columns have values, and those values.
//!
//! The values are first moved side by side. They then all take the same number of bits, or Rice's code: the low bits
//! of each as they are, and the rest in unary. From the bottom of the stack, a piece is its low bits, its outliers,
//! its unary parts, how many bits those stand for, its mask and its header.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::stack::{Stack, in_first, lane_numbers};
use super::{HEADER_BITS, Masks, VECTORS};
use crate::lanes::{LANES, Lanes, Words};

/// The greatest number that is written in unary. It says that the rest of an outlier follows.
const MOST_UNARY: u32 = 7;

/// So many vectors' unary parts are sure to fit a word.
const GROUP: usize = 4;

/// The bits that say how many high bits the unary parts stand for.
const HIGH_BITS_BITS: usize = 4;

/// How a piece is packed.
#[derive(Clone, Copy)]
pub(super) struct Header {
    /// The bits of its largest value, from 1 to 32.
    bits: u32,
    signed: bool,
    /// Whether a mask says which values are there, the others being zero.
    sparse: bool,
    rice: bool,
}

impl Header {
    /// Stands for a piece of zeros. No other piece of one bit has Rice's code.
    const EMPTY: u32 = 1 << 7;
    /// Likewise stands for a piece that is a difference from a prediction.
    pub const DIFFERENCE: u32 = Self::EMPTY | 1 << 6;
    /// Likewise stands for a frame's direction.
    pub const DIRECTION: u32 = Self::EMPTY | 1 << 5;

    #[inline(always)]
    fn code(self) -> u32 {
        (self.bits - 1)
            | u32::from(self.signed) << 5
            | u32::from(self.sparse) << 6
            | u32::from(self.rice) << 7
    }

    /// What makes values of one length positive. Rice's code folds their signs in instead.
    #[inline(always)]
    fn bias(self) -> u32 {
        u32::from(self.signed && !self.rice) << (self.bits - 1)
    }

    #[inline(always)]
    fn from_code(code: u32) -> Self {
        let flag = |bit: u32| code >> bit & 1 == 1;
        Self { bits: code % 32 + 1, signed: flag(5), sparse: flag(6), rice: flag(7) }
    }
}

/// A piece's values side by side, with room for zeros that fill up their last group.
type Values = [Words; VECTORS + GROUP];

/// What a frame needs for the piece in hand.
#[repr(align(64))]
pub(super) struct Scratch {
    values: Values,
    /// For what is needed only briefly, such as the values' unary parts.
    pub spare: Values,
    /// The values with their signs folded in, if they have any: 0, -1, 1, -2 and so on become 0, 1, 2, 3.
    folded: Values,
    /// Whether pieces that are pushed may have Rice's code.
    pub may_have_rice: bool,
}

impl Scratch {
    pub fn new() -> Self {
        Self { values: [[0; LANES]; _], spare: [[0; LANES]; _], folded: [[0; LANES]; _], may_have_rice: true }
    }

    #[inline(always)]
    fn at(&mut self, value: usize) -> &mut Words {
        self.values.as_flattened_mut()[value..].first_chunk_mut().expect("a piece has no more")
    }

    /// The popped values that belong in a vector's `columns`, and zeros in its others. They begin at `next`.
    #[inline(always)]
    pub fn spread<L: Lanes>(&mut self, next: &mut usize, columns: u16) -> L {
        let first = std::mem::replace(next, *next + columns.count_ones() as usize);
        unsafe { L::expand(self.at(first), columns) }
    }

    /// Puts some `columns` of `x` after the first `count` values, and counts them too.
    #[inline(always)]
    fn collect<L: Lanes>(&mut self, count: &mut usize, x: L, columns: u16) {
        unsafe { x.compress(columns, self.at(*count)) };
        *count += columns.count_ones() as usize;
    }
}

/// Values on their way into the [`Scratch`].
pub(super) struct Collected<L> {
    count: usize,
    magnitudes: L,
    signs: L,
}

impl<L: Lanes> Collected<L> {
    #[inline(always)]
    pub fn new() -> Self {
        unsafe { Self { count: 0, magnitudes: L::splat(0), signs: L::splat(0) } }
    }

    /// Adds some `columns` of `x`, whose others are zero.
    #[inline(always)]
    pub fn add(&mut self, scratch: &mut Scratch, x: L, columns: L::Mask) {
        scratch.collect(&mut self.count, x, unsafe { L::bits(columns) });
        self.measure(x);
    }

    #[inline(always)]
    fn measure(&mut self, x: L) {
        unsafe {
            (self.magnitudes, self.signs) = (self.magnitudes.or(x.xor(x.signs())), self.signs.or(x));
        }
    }

    /// The header that gives every value the same bits, which are none if all are zero.
    #[inline(always)]
    fn header(&self) -> Header {
        unsafe {
            let signed = L::bits(self.signs.at_least(L::splat(1 << 31))) != 0;
            let largest = self.magnitudes.words().iter().fold(0, |all, word| all | word);
            Header {
                bits: 32 - largest.leading_zeros() + u32::from(signed),
                signed,
                sparse: false,
                rice: false,
            }
        }
    }
}

/// The best way to push the values in the [`Scratch`].
pub(super) struct Choice {
    header: Header,
    count: usize,
    rice: Option<Rice>,
    /// What they then take, besides a header and a mask.
    pub size_bits: u32,
}

/// Values in Rice's code.
struct Rice {
    low_bits: u32,
    /// For each group, its unary parts and their length, lane by lane.
    groups: [[Words; 2]; VECTORS / GROUP],
    /// A bit for each group that has outliers.
    outlying: u32,
}

impl Rice {
    /// The code that suits the mean of `count` values, and its size.
    #[inline(always)]
    fn of<L: Lanes>(scratch: &mut Scratch, count: usize, Header { bits, signed, .. }: Header) -> (Self, u32) {
        unsafe {
            let groups = &mut scratch.folded.as_chunks_mut::<GROUP>().0[..count.div_ceil(GROUP * LANES)];
            let (dropped, mut sum) = (bits.saturating_sub(24), L::splat(0));
            for (group, values) in groups.iter_mut().zip(scratch.values.as_chunks::<GROUP>().0) {
                for (folded, words) in group.iter_mut().zip(values) {
                    let x = L::load(words).shl(L::splat(signed.into())).xor(L::load(words).signs());
                    (*folded, sum) = (x.words(), sum.add(x.shr(L::splat(dropped))));
                }
            }
            let mean = total(sum) / count as u32;
            let low_bits = (mean.max(1).ilog2() + dropped).max(bits.saturating_sub(1 << HIGH_BITS_BITS));
            let mut rice = Self { low_bits, groups: [[[0; LANES]; 2]; _], outlying: 0 };
            let (most, mut lengths, mut outliers) = (L::splat(MOST_UNARY), L::splat(0), L::splat(0));
            let mut beyond = lane_numbers::<L>().sub(L::splat(count as u32));
            for (at, (group, out)) in groups.iter().zip(&mut rice.groups).enumerate() {
                let [mut ends, mut length, mut longest] = [L::splat(0); 3];
                for words in group {
                    let (unary, one) =
                        (L::load(words).shr(L::splat(low_bits)).lesser(most), beyond.shr(L::splat(31)));
                    (ends, length) = (ends.or(one.shl(length.add(unary))), length.add(unary.add(one)));
                    beyond = beyond.add(L::splat(LANES as u32));
                    longest = longest.add(unary.add(one).shr(L::splat(MOST_UNARY.count_ones())));
                }
                rice.outlying |= u32::from(L::bits(longest.at_least(L::splat(1))) != 0) << at;
                (*out, lengths, outliers) =
                    ([ends.words(), length.words()], lengths.add(length), outliers.add(longest));
            }
            let rest =
                total(lengths) + total(outliers) * outlier_bits(bits - low_bits) + HIGH_BITS_BITS as u32;
            (rice, count as u32 * low_bits + rest)
        }
    }
}

/// The bits that hold what an outlier's `high_bits` have above [`MOST_UNARY`].
#[inline(always)]
fn outlier_bits(high_bits: u32) -> u32 {
    if high_bits > MOST_UNARY.count_ones() { high_bits } else { 0 }
}

#[inline(always)]
pub(super) fn total<L: Lanes>(lanes: L) -> u32 {
    unsafe { lanes.words() }.iter().fold(0, |all, &x| all.wrapping_add(x))
}

#[inline(always)]
pub(super) fn count(masks: &Masks) -> u32 {
    bytemuck::cast::<_, [u64; VECTORS / 4]>(*masks).iter().map(|x| x.count_ones()).sum()
}

impl<L: Lanes> Stack<'_, L> {
    /// Pushes a piece, and returns the bits that it took besides its header.
    #[inline(always)]
    pub fn push_piece(&mut self, scratch: &mut Scratch, piece: &[Words], wanted: &Masks) -> u32 {
        let (mut values, mut nonzero) = (Collected::<L>::new(), [0; VECTORS]);
        for (words, mask) in piece.iter().zip(&mut nonzero) {
            unsafe {
                values.measure(L::load(words));
                *mask = !L::bits(L::splat(0).at_least(L::load(words)));
            }
            values.count += mask.count_ones() as usize;
        }
        let (header, zeros) = (values.header(), count(wanted).saturating_sub(values.count as u32));
        // A zero is among the shortest values in Rice's code.
        let zero_bits =
            if scratch.may_have_rice { header.bits.saturating_sub(2).max(1) } else { header.bits };
        let mask_bits = (LANES * piece.len()) as u32;
        let sparse = zeros * zero_bits > mask_bits;
        let mut kept = 0;
        if !sparse && count(wanted) == mask_bits {
            scratch.values[..piece.len()].copy_from_slice(piece);
            kept = mask_bits as usize;
        } else if header.bits > 0 {
            for (words, &columns) in piece.iter().zip(if sparse { &nonzero } else { wanted }) {
                scratch.collect(&mut kept, unsafe { L::load(words) }, columns);
            }
        }
        let choice = self.choose_with(scratch, Header { sparse, ..header }, kept);
        self.push_chosen(scratch, &choice, &nonzero, piece.len());
        choice.size_bits + u32::from(sparse) * mask_bits
    }

    #[inline(always)]
    pub fn choose(&self, scratch: &mut Scratch, values: &Collected<L>) -> Choice {
        self.choose_with(scratch, values.header(), values.count)
    }

    #[inline(always)]
    fn choose_with(&self, scratch: &mut Scratch, header: Header, count: usize) -> Choice {
        let plain_bits = count as u32 * header.bits;
        if scratch.may_have_rice && self.len >= LANES && plain_bits > 0 {
            for vector in 0..GROUP {
                *scratch.at(count + vector * LANES) = [0; LANES];
            }
            let (rice, size_bits) = Rice::of::<L>(scratch, count, header);
            if size_bits < plain_bits {
                return Choice {
                    header: Header { rice: true, ..header },
                    count,
                    rice: Some(rice),
                    size_bits,
                };
            }
        }
        Choice { header, count, rice: None, size_bits: plain_bits }
    }

    /// Pushes the values, the mask of a piece of so many `vectors` if it is sparse, and the header.
    #[inline(always)]
    pub fn push_chosen(&mut self, scratch: &Scratch, choice: &Choice, mask: &Masks, vectors: usize) {
        let Choice { header, count, ref rice, .. } = *choice;
        if header.bits == 0 {
            return self.push_one(Header::EMPTY, HEADER_BITS);
        }
        let (values, low_bits) = match rice {
            Some(rice) => (&scratch.folded, rice.low_bits),
            None => (&scratch.values, header.bits),
        };
        self.push_alike(values, count, low_bits, header.bias());
        if let Some(rice) = rice {
            self.push_high(values, count, rice, header.bits - low_bits);
        }
        if header.sparse {
            self.push_mask(mask, vectors);
        }
        self.push_one(header.code(), HEADER_BITS);
    }

    /// A mask takes sixteen bits in one lane for each of its piece's `vectors`.
    #[inline(always)]
    pub fn push_mask(&mut self, mask: &Masks, vectors: usize) {
        self.push(unsafe { L::load(&mask.map(u32::from)) }, in_first(vectors, LANES as u32));
    }

    #[inline(always)]
    pub fn pop_mask(&mut self, vectors: usize) -> Masks {
        unsafe { self.pop(in_first(vectors, LANES as u32)).words() }.map(|word| word as u16)
    }

    /// The reader must see a unary part to know its length. So those are shifted through a window of a word a lane,
    /// which begins and ends as the top of the stack, and what falls out of the window is pushed.
    #[inline(always)]
    fn push_high(&mut self, values: &Values, count: usize, rice: &Rice, high_bits: u32) {
        unsafe {
            let (zero, most, mut outlying) = (L::splat(0), L::splat(MOST_UNARY), rice.outlying);
            while outlying != 0 {
                for words in &values.as_chunks::<GROUP>().0[outlying.trailing_zeros() as usize] {
                    let high = L::load(words).shr(L::splat(rice.low_bits));
                    let bits = L::select(high.at_least(most), L::splat(outlier_bits(high_bits)), zero);
                    self.push(high.sub(high.lesser(most)), bits);
                }
                outlying &= outlying - 1;
            }
            let mut window = self.borrow_top();
            for [ends, length] in &rice.groups[..count.div_ceil(GROUP * LANES)] {
                let length = L::load(length);
                self.push(window.shr(L::splat(32).sub(length)), length);
                window = window.shl(length).or(L::load(ends));
            }
            self.put_back(window);
            self.push_one(high_bits - 1, HIGH_BITS_BITS);
        }
    }

    /// Pops the high parts of `count` values, and returns how many bits they are.
    #[inline(always)]
    fn pop_high(&mut self, high: &mut Values, count: usize) -> u32 {
        unsafe {
            let high_bits = self.pop_one(HIGH_BITS_BITS) + 1;
            let (zero, one, most) = (L::splat(0), L::splat(1), L::splat(MOST_UNARY));
            let (mut window, mut outlying) = (self.borrow_top(), 0u32);
            let groups = &mut high.as_chunks_mut::<GROUP>().0[..count.div_ceil(GROUP * LANES)];
            for (at, group) in groups.iter_mut().enumerate().rev() {
                // The lowest bit that is set has its position in its exponent as a float. This is the one before the first.
                let start = L::splat(126);
                let (mut ends, mut last, mut highest) = (window, start, zero);
                let mut beyond = lane_numbers::<L>().sub(L::splat((count - at * GROUP * LANES) as u32));
                for words in group {
                    let lowest = ends.and(zero.sub(ends));
                    let end = lowest.and(beyond.signs()).to_floats().shl(one).shr(L::splat(24)).greater(last);
                    let unary = end.sub(last).add(beyond.signs());
                    (ends, last, beyond) = (ends.xor(lowest), end, beyond.add(L::splat(LANES as u32)));
                    (*words, highest) = (unary.words(), highest.greater(unary));
                }
                let length = last.sub(start);
                outlying |= u32::from(L::bits(highest.at_least(most)) != 0) << at;
                window = window.shr(length).or(self.pop(length).shl(L::splat(32).sub(length)));
            }
            self.put_back(window);
            while let Some(at) = outlying.checked_ilog2() {
                for words in groups[at as usize].iter_mut().rev() {
                    let unary = L::load(words);
                    let bits = L::select(unary.at_least(most), L::splat(outlier_bits(high_bits)), zero);
                    *words = unary.add(self.pop(bits)).words();
                }
                outlying ^= 1 << at;
            }
            high_bits
        }
    }

    /// Pops the rest of a piece of so many `vectors`, whose header was `code`. Leaves its values to be
    /// [spread](Scratch::spread), and returns their columns, which are the `wanted` ones unless it is sparse.
    #[inline(always)]
    pub fn pop_values(&mut self, scratch: &mut Scratch, code: u32, wanted: &Masks, vectors: usize) -> Masks {
        if code == Header::EMPTY {
            return [0; VECTORS];
        }
        let (header, Scratch { values, spare: high, .. }) = (Header::from_code(code), scratch);
        let columns = if header.sparse { self.pop_mask(vectors) } else { *wanted };
        let count = count(&columns) as usize;
        let low_bits = header.bits.saturating_sub(if header.rice { self.pop_high(high, count) } else { 0 });
        self.pop_alike(values, count, low_bits, header.bias());
        let changed = if header.rice { count.div_ceil(LANES) } else { 0 };
        unsafe {
            let (up, sign) = (L::splat(low_bits), L::splat(header.signed.into()));
            for (words, high) in values[..changed].iter_mut().zip(&*high) {
                let x = L::load(words).or(L::load(high).shl(up));
                *words = x.shr(sign).xor(L::splat(0).sub(x.and(sign))).words();
            }
        }
        columns
    }

    /// Pops a piece, and adds it to `sums`.
    #[inline(always)]
    pub fn pop_piece(&mut self, scratch: &mut Scratch, sums: &mut [Words], wanted: &Masks) {
        let code = self.pop_one(HEADER_BITS);
        let (columns, mut next) = (self.pop_values(scratch, code, wanted, sums.len()), 0);
        if code == Header::EMPTY {
            return;
        }
        if count(&columns) as usize == LANES * sums.len() {
            for (sums, values) in sums.iter_mut().zip(&scratch.values) {
                *sums = unsafe { L::load(sums).add(L::load(values)).words() };
            }
            return;
        }
        for (sums, columns) in sums.iter_mut().zip(columns) {
            *sums = unsafe { L::load(sums).add(scratch.spread(&mut next, columns)).words() };
        }
    }
}
