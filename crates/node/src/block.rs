//! What a pass holds while it works on one block of rows, a strip at a time.

use std::ops::Range;

use anyhow::Result;
use stratum_kernels::checksum::{self, Seal};
use stratum_plan::{Place, Step};

use crate::pool::Matrix;
use crate::seals::{Verifier, seal_of};

/// One block of one matrix.
pub(crate) enum Held<'a> {
    Shared(&'a [f32], Seal),
    Exclusive(&'a mut [f32], &'a mut Seal),
}

impl<'a> Held<'a> {
    /// Each block of a matrix that is only read.
    pub fn shared(matrix: &'a Matrix, tile_rows: usize) -> impl Iterator<Item = Self> {
        let blocks = matrix.rows.chunks(tile_rows * matrix.width).zip(&matrix.seals);
        blocks.map(|(rows, &seal)| Held::Shared(rows, seal))
    }

    /// Each block of a matrix that is written.
    pub fn exclusive(matrix: &'a mut Matrix, tile_rows: usize) -> impl Iterator<Item = Self> {
        let blocks = matrix.rows.chunks_mut(tile_rows * matrix.width).zip(&mut matrix.seals);
        blocks.map(|(rows, seal)| Held::Exclusive(rows, seal))
    }

    fn rows(&self) -> (&[f32], Seal) {
        match self {
            Held::Shared(rows, seal) => (rows, *seal),
            Held::Exclusive(rows, seal) => (rows, **seal),
        }
    }
}

/// A block of a matrix in a pass's hands.
pub(crate) struct BlockRef<'a> {
    slot: usize,
    width: usize,
    held: Held<'a>,
    /// Its strips so far, as they were found.
    verifier: Verifier,
    /// Their checksum, as they were left.
    left: u32,
}

impl<'a> BlockRef<'a> {
    pub fn new(slot: usize, width: usize, held: Held<'a>) -> Self {
        Self { slot, width, verifier: Verifier::new(held.rows().1), held, left: 0 }
    }

    fn words(&self, strip: &Range<usize>) -> Range<usize> {
        strip.start * self.width..strip.end * self.width
    }

    fn rows(&self, strip: &Range<usize>) -> &[f32] {
        &self.held.rows().0[self.words(strip)]
    }
}

/// One block's rows of the slots that a pass uses, and the scratch for a strip of them.
pub(crate) struct Block<'a> {
    pub index: usize,
    /// The rows in hand.
    pub strip: Range<usize>,
    pub refs: Vec<BlockRef<'a>>,
    pub scratch: Vec<&'a mut [f32]>,
    pub step: &'a Step,
}

impl<'a> Block<'a> {
    fn position(&self, slot: usize) -> usize {
        self.refs.iter().position(|block| block.slot == slot).expect("a pass holds the slots that it uses")
    }

    /// Where the strip is in a place.
    fn words(&self, place: Place) -> Range<usize> {
        match place {
            Place::Scratch(at) => 0..self.strip.len() * self.step.scratch[at],
            Place::Slot(slot) => self.refs[self.position(slot)].words(&self.strip),
        }
    }

    pub fn read(&self, place: Place) -> &[f32] {
        match place {
            Place::Scratch(at) => &self.scratch[at][self.words(place)],
            Place::Slot(slot) => self.refs[self.position(slot)].rows(&self.strip),
        }
    }

    /// Lets `write` fill one place while it reads the others.
    pub fn write(&mut self, place: Place, write: impl FnOnce(&Self, &mut [f32]) -> Result<()>) -> Result<()> {
        let out = std::mem::take(self.writable(place));
        write(self, &mut out[self.words(place)])?;
        *self.writable(place) = out;
        Ok(())
    }

    fn writable(&mut self, place: Place) -> &mut &'a mut [f32] {
        let position = match place {
            Place::Scratch(at) => return &mut self.scratch[at],
            Place::Slot(slot) => self.position(slot),
        };
        match &mut self.refs[position].held {
            Held::Exclusive(rows, _) => rows,
            Held::Shared(..) => unreachable!("a pass has the slots that it writes to itself"),
        }
    }

    /// Takes a strip in hand. Its checksums are also what brings it into the cache.
    pub fn open_strip(&mut self, strip: Range<usize>) {
        for block in &mut self.refs {
            let words = block.words(&strip);
            block.verifier.read(&block.held.rows().0[words]);
        }
        self.strip = strip;
    }

    pub fn close_strip(&mut self) {
        for block in self.refs.iter_mut().filter(|block| matches!(block.held, Held::Exclusive(..))) {
            block.left = block.left.wrapping_add(checksum::words(block.rows(&self.strip)));
        }
    }

    /// Checks all that earlier steps had left here, and notes the checksums of what was written.
    pub fn close(self) -> Result<()> {
        for BlockRef { held, verifier, left, .. } in self.refs {
            verifier.finish()?;
            if let Held::Exclusive(_, noted) = held {
                *noted = seal_of(left);
            }
        }
        Ok(())
    }
}
