//! A tile's share of a parameter's gradient, on its way into the [binned](crate::binned) sums.
//!
//! Its chains of multiply-adds run through the tile's strips, and wait in a buffer between two of them. A product that
//! knows which strip it has needs no zeros to start from, and bins each finished line while that is still in the
//! first-level cache. See journal/products-at-the-limit.md.

use std::ops::Range;

use crate::binned::{self, BLOCK_SUMS, Block};
use crate::checksum;
use crate::dense::checksum_of_lines;
use crate::isa::Vector;

/// A tile's share, as one of its strips finds it.
///
/// Adding a strip returns what that adds to the checksum of the words that wait. None wait after the last, so what a
/// tile's strips return adds up to zero unless a bit has flipped.
pub struct TileSum<'a> {
    /// Room for the parameter's entries. What it holds, and in which order, concerns only this module.
    pub words: &'a mut [f32],
    /// The other tiles' shares.
    pub sums: &'a mut [Block],
    /// Whether these are [added apart](binned::add_apart).
    pub is_apart: bool,
    /// Whether the strip is the tile's first.
    pub is_first: bool,
    /// Whether it is the last.
    pub is_last: bool,
}

impl TileSum<'_> {
    /// Adds a strip by `add`, which takes the entries in order and returns what it adds to their checksum.
    pub fn add_by(self, add: impl FnOnce(&mut [f32]) -> u32) -> u32 {
        if self.is_first {
            self.words.fill(0.0);
        }
        let change = add(self.words);
        if !self.is_last {
            return change;
        }
        (if self.is_apart { binned::add_apart } else { binned::add })(self.sums, self.words);
        change.wrapping_sub(checksum::words(self.words))
    }

    /// The same for a `product` with so many columns, which bins its own lines if those are whole blocks of sums.
    pub(crate) fn add_product(self, columns: usize, product: impl FnOnce(Output) -> u32) -> u32 {
        let Self { is_apart, is_first, is_last, .. } = self;
        if is_apart || !columns.is_multiple_of(BLOCK_SUMS) {
            return self.add_by(|words| product(Output::plain(words, columns)));
        }
        product(Output {
            panel_step: self.words.len() / columns * BLOCK_SUMS,
            stride: BLOCK_SUMS,
            is_empty: is_first,
            sums: is_last.then_some(self.sums),
            ..Output::plain(self.words, columns)
        })
    }
}

/// The matrix that a product writes to. A *line* is a row's part of a panel of [`BLOCK_SUMS`] columns.
pub(crate) struct Output<'a> {
    words: &'a mut [f32],
    pub columns: usize,
    /// The words from one panel to the next, and from one row to the next.
    panel_step: usize,
    pub stride: usize,
    /// Whether it counts as zeros, whatever it holds.
    pub is_empty: bool,
    /// Where its lines go once the product has finished them, if anywhere.
    sums: Option<&'a mut [Block]>,
}

impl<'a> Output<'a> {
    /// A row-major matrix, which keeps the result.
    pub fn plain(words: &'a mut [f32], columns: usize) -> Self {
        Self { words, columns, panel_step: BLOCK_SUMS, stride: columns, is_empty: false, sums: None }
    }

    #[inline(always)]
    pub fn rows(&self) -> usize {
        self.words.len() / self.columns
    }

    /// The words from one entry on.
    #[inline(always)]
    pub fn from(&mut self, row: usize, column: usize) -> &mut [f32] {
        &mut self.words[column / BLOCK_SUMS * self.panel_step + row * self.stride + column % BLOCK_SUMS..]
    }

    /// As far into the binned sums as an entry is into the matrix, and the bytes from there to the next row's.
    #[inline(always)]
    pub fn sums_at(&self, row: usize, column: usize) -> Option<(*const u8, usize)> {
        let block = self.sums.as_ref()?.as_ptr().wrapping_add((row * self.columns + column) / BLOCK_SUMS);
        let first = block.cast::<u8>().wrapping_add(column % BLOCK_SUMS * binned::SUM_BYTES);
        Some((first, self.columns / BLOCK_SUMS * size_of::<Block>()))
    }

    /// Bins the finished lines of some `rows` that `column` is in. Returns what that adds to the checksum.
    #[inline(always)]
    pub fn finish<V: Vector, const FETCHES: bool>(&mut self, rows: Range<usize>, column: usize) -> u32 {
        let Some(sums) = &mut self.sums else { return 0 };
        let (panel, panels) = (column / BLOCK_SUMS, self.columns / BLOCK_SUMS);
        let lines = &self.words[panel * self.panel_step..][rows.start * BLOCK_SUMS..rows.end * BLOCK_SUMS];
        binned::add_lines::<FETCHES>(&mut sums[rows.start * panels + panel..], panels, lines.as_chunks().0);
        checksum_of_lines::<V>(std::hint::black_box(lines), BLOCK_SUMS, BLOCK_SUMS).wrapping_neg()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use bytemuck::Zeroable;

    use super::*;

    /// Takes a tile of three strips through `add_strip`, which must bin the `plain` share and notice what flips between.
    pub fn assert_binned_as(plain: &[f32], add_strip: impl Fn(TileSum, usize) -> u32) {
        for (is_apart, flipped) in [(false, None), (true, None), (false, Some(0)), (false, Some(1))] {
            let mut words = vec![f32::NAN; plain.len()];
            let [mut sums, mut due] =
                [(); 2].map(|()| vec![Block::zeroed(); binned::blocks_for(plain.len())]);
            let mut checksum = 0u32;
            for strip in 0..3 {
                let (is_first, is_last) = (strip == 0, strip == 2);
                let tile = TileSum { words: &mut words, sums: &mut sums, is_apart, is_first, is_last };
                checksum = checksum.wrapping_add(add_strip(tile, strip));
                let victim = &mut words[plain.len() / 2];
                *victim = f32::from_bits(victim.to_bits() ^ u32::from(flipped == Some(strip)));
            }
            assert_eq!(checksum == 0, flipped.is_none());
            (if is_apart { binned::add_apart } else { binned::add })(&mut due, plain);
            let [sums, due] = [&sums, &due].map(|it| bytemuck::cast_slice::<_, u8>(it));
            assert!(flipped.is_some() || sums == due);
        }
    }
}
