//! Partial sums as they travel: packed without loss into the bits that their number of terms can fill.
//!
//! Most have one to four terms, and take 26 to 28 bits. The size follows from the graph alone, so both ends
//! of a link and the planner know it. A frame has three parts:
//!
//! 1. sixteen streams of bits side by side, which hold each row's columns sixteen at a time;
//! 2. one stream for each row's last few columns, if its width is no multiple of sixteen;
//! 3. a checksum, of two words.
//!
//! A wide sum is two rows of 32 bits: its low words, and then its high ones.

use crate::isa::vectorized;
use crate::neighbours::{NARROW_TERMS, TERM_BITS};

/// How many columns are packed side by side.
pub const LANES: usize = 16;

/// How many bits a column of some partial sum takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size(u8);

impl Size {
    /// How many bits [`Size::code`] takes.
    pub const CODE_BITS: u32 = 3;
    const WIDE: Self = Self((1 << Self::CODE_BITS) - 1);

    /// The size that holds any sum of so many terms.
    #[inline]
    pub fn for_terms(terms: usize) -> Self {
        if terms > NARROW_TERMS { Self::WIDE } else { Self(terms.next_power_of_two().ilog2() as u8) }
    }

    /// A small number that stands for it.
    pub fn code(self) -> u32 {
        self.0.into()
    }

    /// The size whose code is in the low bits of `word`.
    pub fn from_code(word: u32) -> Self {
        Self(word as u8 & Self::WIDE.0)
    }

    /// Whether the sum may not fit 32 bits.
    pub fn is_wide(self) -> bool {
        self == Self::WIDE
    }

    /// The bits, with the sign.
    #[inline]
    pub fn bits(self) -> u32 {
        if self.is_wide() { 64 } else { TERM_BITS + 1 + self.code() }
    }
}

/// A frame that is being written or read, a row at a time.
pub struct Frame<'a> {
    words: &'a mut [u32],
    /// Where its second part starts.
    split: usize,
    /// The bits of one column of the rows so far.
    column_bits: usize,
}

impl<'a> Frame<'a> {
    /// The frame for sums of these sizes, at the start of `room`. With no sums it is empty.
    pub fn new(room: &'a mut [u32], width: usize, sizes: impl Iterator<Item = Size>) -> Self {
        let bits: usize = sizes.map(|size| size.bits() as usize).sum();
        let split = (bits * (width / LANES)).div_ceil(32) * LANES;
        let words = &mut room[..split + (bits * (width % LANES)).div_ceil(32) + 2 * usize::from(bits > 0)];
        Self { words, split, column_bits: 0 }
    }

    /// All of it.
    pub fn words(&mut self) -> &mut [u32] {
        self.words
    }

    /// The checksum that it carries, which is zero if it is empty.
    pub fn checksum(&self) -> i64 {
        self.words.last_chunk::<2>().map_or(0, |&words| bytemuck::cast(words))
    }

    /// Sets that.
    pub fn set_checksum(&mut self, checksum: i64) {
        self.words.last_chunk_mut::<2>().into_iter().for_each(|words| *words = bytemuck::cast(checksum));
    }

    /// Appends a narrow sum.
    pub fn put_narrow(&mut self, sum: &[i32], size: Size) {
        self.put(sum, size.bits(), |x| x as u32);
    }

    /// Appends a wide sum.
    pub fn put_wide(&mut self, sum: &[i64]) {
        self.put(sum, 32, |x| x as u32);
        self.put(sum, 32, |x| (x >> 32) as u32);
    }

    /// Adds the next sum, which is narrow, to one that will stay so.
    pub fn add_to_narrow(&mut self, sum: &mut [i32], size: Size) {
        self.take(sum, size.bits(), i32::wrapping_add);
    }

    /// Adds the next sum to a wide one.
    pub fn add_to_wide(&mut self, sum: &mut [i64], size: Size) {
        if size.is_wide() {
            self.take(sum, 32, |sum, low| sum.wrapping_add((low as u32).into()));
            self.take(sum, 32, |sum, high| sum.wrapping_add(i64::from(high) << 32));
        } else {
            self.take(sum, size.bits(), |sum, x| sum.wrapping_add(x.into()));
        }
    }

    /// Moves on by a row, and returns its place in both parts.
    #[inline(always)]
    fn advance(&mut self, width: usize, bits: u32) -> (Streams<'_, LANES>, Streams<'_, 1>) {
        let (before, (first, second)) = (self.column_bits, self.words.split_at_mut(self.split));
        self.column_bits += bits as usize;
        (
            Streams { words: first.as_chunks_mut().0, position: before * (width / LANES), bits },
            Streams { words: second.as_chunks_mut().0, position: before * (width % LANES), bits },
        )
    }

    #[inline(always)]
    fn put<T: Copy>(&mut self, row: &[T], bits: u32, word: impl Fn(T) -> u32 + Copy) {
        let ((first, second), (whole, rest)) = (self.advance(row.len(), bits), row.as_chunks());
        vectorized! { first.put(whole, word) }
        second.put(rest.as_chunks().0, word);
    }

    #[inline(always)]
    fn take<T: Copy>(&mut self, row: &mut [T], bits: u32, add: impl Fn(T, i32) -> T + Copy) {
        let ((first, second), (whole, rest)) = (self.advance(row.len(), bits), row.as_chunks_mut());
        vectorized! { first.take(whole, add) }
        second.take(rest.as_chunks_mut().0, add);
    }
}

/// `N` streams of bits side by side, at a `position` from which values take `bits` each.
struct Streams<'a, const N: usize> {
    words: &'a mut [[u32; N]],
    position: usize,
    bits: u32,
}

impl<const N: usize> Streams<'_, N> {
    #[inline(always)]
    fn put<T: Copy>(self, values: &[[T; N]], word: impl Fn(T) -> u32) {
        let Self { words, mut position, bits } = self;
        let mut pending = if position % 32 > 0 { words[position / 32] } else { [0; N] };
        for values in values {
            let shift = position as u32 % 32;
            // This is all ones unless the word fills up. A branch would be mispredicted.
            let (unfinished, mut filled) = (((shift + bits) / 32).wrapping_sub(1), [0; N]);
            for lane in 0..N {
                let x = word(values[lane]) & u32::MAX >> (32 - bits);
                filled[lane] = pending[lane] | x << shift;
                pending[lane] = filled[lane] & unfinished | x >> 1 >> (31 - shift);
            }
            words[position / 32] = filled;
            position += bits as usize;
        }
        if position % 32 > 0 {
            words[position / 32] = pending;
        }
    }

    #[inline(always)]
    fn take<T: Copy>(self, sums: &mut [[T; N]], add: impl Fn(T, i32) -> T) {
        let Self { words, mut position, bits } = self;
        for sums in sums {
            // A value's top bit goes to the top of a word, so that shifting it down extends its sign.
            let last = position + bits as usize - 1;
            let (low, high, up, mut new) =
                (words[position / 32], words[last / 32], 31 - last as u32 % 32, *sums);
            for lane in 0..N {
                let joined = high[lane] << up | low[lane] >> 1 >> (31 - up);
                new[lane] = add(new[lane], joined as i32 >> (32 - bits));
            }
            *sums = new;
            position += bits as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    #[test]
    fn sums_of_any_size_and_width_arrive_whole() {
        let terms = [1, 2, 3, 1, 64, 5, 9, 17, 63, 100_000, 4, 1];
        for width in [1, 15, 16, 50, 256] {
            let sums = terms.map(|terms| {
                let most = terms as i64 * ((1 << TERM_BITS) - 2);
                let numbers = test_numbers(terms as u64, width).into_iter();
                Vec::from_iter(numbers.map(|x| ((2.0 * x * most as f32) as i64).clamp(-most, most)))
            });
            let (sizes, mut room) = (terms.map(Size::for_terms), vec![u32::MAX; 24 * width + 2]);
            let mut frame = Frame::new(&mut room, width, sizes.into_iter());
            for (sum, size) in sums.iter().zip(sizes) {
                match size.is_wide() {
                    true => frame.put_wide(sum),
                    false => frame.put_narrow(&Vec::from_iter(sum.iter().map(|&x| x as i32)), size),
                }
            }
            let mut frame = Frame::new(&mut room, width, sizes.into_iter());
            for (sum, size) in sums.iter().zip(sizes) {
                let mut total = vec![0; width];
                frame.add_to_wide(&mut total, Size::from_code(size.code()));
                assert_eq!(&total, sum, "{width} {size:?}");
            }
        }
    }

    #[test]
    fn one_term_takes_26_bits() {
        let mut room = [0; 257];
        assert_eq!(Frame::new(&mut room, 256, [Size::for_terms(1)].into_iter()).words().len(), 208 + 2);
    }
}
