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

    /// Room for each of the next tile's shares, which is empty if they are to be binned at once.
    pub fn next(&mut self, words: &[usize]) -> Vec<&mut [f32]> {
        let each = usize::from(self.most_tiles(words) > 0);
        split(&mut self.room[self.tiles * words.iter().sum::<usize>()..], words.iter().map(|it| it * each))
    }

    /// Takes in that those have been filled, with this `checksum`. If no more would fit, all are binned.
    pub fn push(&mut self, words: &[usize], checksum: u32, sums: Vec<&mut [binned::Block]>) -> Result<()> {
        (self.tiles, self.checksum) = (self.tiles + 1, self.checksum.wrapping_add(checksum));
        if self.tiles < self.most_tiles(words) { Ok(()) } else { self.bin(words, sums) }
    }

    /// Adds all that wait to each instruction's `sums`.
    pub fn bin(&mut self, words: &[usize], sums: Vec<&mut [binned::Block]>) -> Result<()> {
        let (step, mut first, mut found) = (words.iter().sum::<usize>(), 0, 0u32);
        for (&words, sums) in words.iter().zip(sums).filter(|(words, _)| **words > 0) {
            progress::note();
            let shares = (0..self.tiles).map(|tile| &self.room[tile * step + first..][..words]);
            found = found.wrapping_add(binned::add_shares(sums, shares));
            first += words;
        }
        let due = self.checksum;
        self.clear();
        ensure_intact(found == due, "a tile's share of a gradient")
    }
}
