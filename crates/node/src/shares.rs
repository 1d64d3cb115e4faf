//! Tiles' shares of large gradients, which a thread sets aside and bins several at a time.
//!
//! Binned sums take four times the room of a share, and leave the cache between one tile and the next.

use std::io;

use anyhow::Result;
use stratum_base::progress;
use stratum_kernels::{Pages, binned};

use crate::collective::split;
use crate::seals::ensure_intact;

/// The shares that wait. In its methods, `words` are those of each of the pass's instructions' shares.
pub(crate) struct Shares {
    /// By tile, and then by instruction.
    pub room: Pages<f32>,
    tiles: usize,
    checksum: u32,
}

impl Shares {
    pub fn new(words: usize) -> io::Result<Self> {
        Ok(Self { room: Pages::new(words)?, tiles: 0, checksum: 0 })
    }

    pub fn clear(&mut self) {
        (self.tiles, self.checksum) = (0, 0);
    }

    pub fn is_empty(&self) -> bool {
        (self.tiles, self.checksum) == (0, 0)
    }

    fn most_tiles(&self, words: &[usize]) -> usize {
        binned::shares_at_once(self.room.len(), words.iter().sum())
    }

    /// The words from one tile's shares to the next's. They have a gap if there is room for it.
    fn stride(&self, words: &[usize]) -> usize {
        let close = words.iter().sum();
        let apart = binned::share_stride(close);
        if apart * self.most_tiles(words) <= self.room.len() { apart } else { close }
    }

    /// Room for each of the next tile's shares, which is empty if they are to be binned at once.
    pub fn next(&mut self, words: &[usize]) -> Vec<&mut [f32]> {
        let (each, first) = (usize::from(self.most_tiles(words) > 0), self.tiles * self.stride(words));
        split(&mut self.room[first..], words.iter().map(|it| it * each))
    }

    /// Takes in that those have been filled, with this `checksum`. If no more would fit, all are binned.
    pub fn push(&mut self, words: &[usize], checksum: u32, sums: Vec<&mut [binned::Block]>) -> Result<()> {
        (self.tiles, self.checksum) = (self.tiles + 1, self.checksum.wrapping_add(checksum));
        if self.tiles < self.most_tiles(words) { Ok(()) } else { self.bin(words, sums) }
    }

    /// Adds all that wait to each instruction's `sums`.
    pub fn bin(&mut self, words: &[usize], sums: Vec<&mut [binned::Block]>) -> Result<()> {
        let (room, step, mut first, mut found) = (&self.room[..], self.stride(words), 0, 0u32);
        for (&words, sums) in words.iter().zip(sums).filter(|(words, _)| **words > 0) {
            progress::note();
            let shares = (0..self.tiles).map(move |tile| &room[tile * step + first..][..words]);
            found = found.wrapping_add(binned::add_shares(sums, shares));
            first += words;
        }
        let due = self.checksum;
        self.clear();
        ensure_intact(found == due, "a tile's share of a gradient")
    }
}

#[test]
fn shares_add_up_alike_with_gaps_and_without() -> Result<()> {
    use bytemuck::Zeroable;
    let words = [256, 0, 64];
    for stride in [320, binned::share_stride(320)] {
        let mut shares = Shares::new(4 * stride)?;
        let [mut found, mut due] = [[binned::Block::zeroed(); 5]; 2];
        assert_eq!(shares.stride(&words), stride);
        for tile in 0..8 {
            let terms = Vec::from_iter((0..320).map(|at| (at * tile) as f32 - 99.5));
            shares.next(&words).into_iter().flatten().zip(&terms).for_each(|(word, &term)| *word = term);
            shares.push(
                &words,
                stratum_kernels::checksum::words(&terms),
                split(&mut found, [4, 0, 1].into_iter()),
            )?;
            binned::add(&mut due, &terms);
        }
        assert_eq!(bytemuck::bytes_of(&found), bytemuck::bytes_of(&due));
    }
    Ok(())
}
