//! A tile's share of a parameter's gradient, on its way into the [binned](crate::binned) sums.
//!
//! Its chains of multiply-adds run through the tile's strips, and wait in a buffer between two of them. A product that
//! knows which strip it has needs no zeros to start from, and bins each finished line while that is still in the
//! first-level cache. See journal/products-at-the-limit.md.

use std::ops::Range;

use crate::binned::{self, BLOCK_SUMS, Block};
use crate::dense::checksum_of_lines;
use crate::isa::Vector;
use crate::lanes::{LANES, Lanes, Words};
use crate::{checksum, streaming};

/// A tile's share, as one of its strips finds it.
///
/// Adding a strip returns what that adds to the checksum of the words that wait. So what a tile's strips return
/// adds up to the checksum of what is set aside, unless a bit has flipped.
pub struct TileSum<'a> {
    /// Room for the parameter's entries. What it holds, and in which order, concerns only this module.
    pub words: &'a mut [f32],
    /// The other tiles' shares.
    pub sums: &'a mut [Block],
    /// Unless it is empty, the finished share is written here in order, to be [added later](binned::add_shares). It must
    /// start on a cache line.
    pub aside: &'a mut [f32],
    /// Whether the sums are [added apart](binned::add_apart).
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
        if !self.aside.is_empty() {
            streaming::copy(bytemuck::cast_slice(self.words), bytemuck::cast_slice_mut(self.aside));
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
        assert!(self.aside.is_empty() || self.aside.as_ptr().addr().is_multiple_of(size_of::<Words>()));
        let (bins, streams) = (is_last && self.aside.is_empty(), is_last && !self.aside.is_empty());
        let change = product(Output {
            panel_step: self.words.len() / columns * BLOCK_SUMS,
            stride: BLOCK_SUMS,
            is_empty: is_first,
            sums: bins.then_some(self.sums),
            aside: streams.then_some(self.aside),
            ..Output::plain(self.words, columns)
        });
        if streams {
            streaming::end();
        }
        change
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
    aside: Option<&'a mut [f32]>,
}

impl<'a> Output<'a> {
    /// A row-major matrix, which keeps the result.
    pub fn plain(words: &'a mut [f32], columns: usize) -> Self {
        Self {
            words,
            columns,
            panel_step: BLOCK_SUMS,
            stride: columns,
            is_empty: false,
            sums: None,
            aside: None,
        }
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

    /// Bins the finished lines of some `rows` that `column` is in, or sets them aside. Returns what that adds to the checksum.
    #[inline(always)]
    pub fn finish<V: Vector>(&mut self, rows: Range<usize>, column: usize) -> u32 {
        if self.sums.is_none() && self.aside.is_none() {
            return 0;
        }
        let (panel, panels) = (column / BLOCK_SUMS, self.columns / BLOCK_SUMS);
        let lines = &self.words[panel * self.panel_step..][rows.start * BLOCK_SUMS..rows.end * BLOCK_SUMS];
        if let Some(aside) = &mut self.aside {
            for (line, row) in lines.as_chunks::<BLOCK_SUMS>().0.iter().zip(rows.clone()) {
                let to = &mut aside[(row * panels + panel) * BLOCK_SUMS..][..BLOCK_SUMS];
                for (to, from) in to.chunks_exact_mut(LANES).zip(bytemuck::cast_slice(line)) {
                    // SAFETY: this is in a kernel, and `add_product` has checked the alignment and ends the streams.
                    unsafe { V::Lanes::load(from).stream(to.as_mut_ptr().cast()) }
                }
            }
        }
        let Some(sums) = &mut self.sums else { return 0 };
        binned::add_lines(&mut sums[rows.start * panels + panel..], panels, lines.as_chunks().0);
        checksum_of_lines::<V>(std::hint::black_box(lines), BLOCK_SUMS, BLOCK_SUMS).wrapping_neg()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use bytemuck::Zeroable;

    use super::*;

    /// Takes a tile of three strips through `add_strip`, which must bin the `plain` share and notice what flips between.
    pub fn assert_binned_as(plain: &[f32], add_strip: impl Fn(TileSum, usize) -> u32) {
        let cases = [None, Some(0), Some(1)]
            .into_iter()
            .flat_map(|flipped| [0, plain.len()].map(|it| (false, flipped, it)));
        for (is_apart, flipped, aside) in cases.chain([(true, None, 0)]) {
            let aside = &mut crate::Pages::new(aside).unwrap();
            let mut words = vec![f32::NAN; plain.len()];
            let [mut sums, mut due] =
                [(); 2].map(|()| vec![Block::zeroed(); binned::blocks_for(plain.len())]);
            let mut checksum = 0u32;
            for strip in 0..3 {
                let (is_first, is_last) = (strip == 0, strip == 2);
                let tile = TileSum { words: &mut words, sums: &mut sums, aside, is_apart, is_first, is_last };
                checksum = checksum.wrapping_add(add_strip(tile, strip));
                let victim = &mut words[plain.len() / 2];
                *victim = f32::from_bits(victim.to_bits() ^ u32::from(flipped == Some(strip)));
            }
            assert_eq!(checksum == checksum::words(aside), flipped.is_none());
            if !aside.is_empty() && aside.len().is_multiple_of(BLOCK_SUMS) {
                assert_eq!(
                    binned::add_shares(&mut sums, [&aside[..], plain].into_iter()),
                    checksum::words(aside).wrapping_add(checksum::words(plain))
                );
                binned::add(&mut due, plain);
            } else {
                binned::add(&mut sums, aside);
            }
            (if is_apart { binned::add_apart } else { binned::add })(&mut due, plain);
            let [sums, due] = [&sums, &due].map(|it| bytemuck::cast_slice::<_, u8>(it));
            assert!(flipped.is_some() || sums == due);
        }
    }
}
