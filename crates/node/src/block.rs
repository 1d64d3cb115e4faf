//! What a pass holds while it works on one block of rows, a strip at a time.
//!
//! Each value in hand has a checksum from the moment that it is written, which is checked after its last use.

use std::cell::Cell;
use std::ops::Range;

use anyhow::Result;
use stratum_kernels::checksum::{self, Seal};
use stratum_plan::{Place, Step};

use crate::pool::Matrix;
use crate::seals::{Verifier, ensure_intact, seal_of};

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
    in_hand: InHand,
}

/// What is known of the strip in one place.
#[derive(Clone, Default)]
struct InHand {
    checksum: u32,
    was_read: Cell<bool>,
}

impl<'a> BlockRef<'a> {
    pub fn new(slot: usize, width: usize, held: Held<'a>) -> Self {
        Self {
            slot,
            width,
            verifier: Verifier::new(held.rows().1),
            held,
            left: 0,
            in_hand: InHand::default(),
        }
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
    refs: Vec<BlockRef<'a>>,
    scratch: Vec<(&'a mut [f32], InHand)>,
    step: &'a Step,
}

impl<'a> Block<'a> {
    pub fn new(index: usize, refs: Vec<BlockRef<'a>>, scratch: Vec<&'a mut [f32]>, step: &'a Step) -> Self {
        let scratch = scratch.into_iter().map(|words| (words, InHand::default())).collect();
        Self { index, strip: 0..0, refs, scratch, step }
    }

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

    fn strip_in(&self, place: Place) -> (&[f32], &InHand) {
        match place {
            Place::Scratch(at) => (&self.scratch[at].0[self.words(place)], &self.scratch[at].1),
            Place::Slot(slot) => {
                let block = &self.refs[self.position(slot)];
                (block.rows(&self.strip), &block.in_hand)
            }
        }
    }

    pub fn read(&self, place: Place) -> &[f32] {
        let (rows, in_hand) = self.strip_in(place);
        in_hand.was_read.set(true);
        rows
    }

    /// The checksum that what [`Block::read`] gives must have.
    pub fn checksum(&self, place: Place) -> u32 {
        self.strip_in(place).1.checksum
    }

    /// Checks a value that nothing will read any more, if anything has.
    fn retire(&self, place: Place) -> Result<()> {
        let (rows, InHand { checksum, was_read }) = self.strip_in(place);
        ensure_intact(!was_read.take() || checksum::words(rows) == *checksum, "rows in a thread's hands")
    }

    /// Lets `write` fill one place while it reads the others. It returns the checksum of what it meant to write.
    pub fn write(
        &mut self,
        place: Place,
        write: impl FnOnce(&Self, &mut [f32]) -> Result<u32>,
    ) -> Result<()> {
        self.retire(place)?;
        let out = std::mem::take(self.writable(place).0);
        let checksum = write(self, &mut out[self.words(place)])?;
        let (rows, in_hand) = self.writable(place);
        (*rows, in_hand.checksum) = (out, checksum);
        Ok(())
    }

    fn writable(&mut self, place: Place) -> (&mut &'a mut [f32], &mut InHand) {
        let position = match place {
            Place::Scratch(at) => {
                let (words, in_hand) = &mut self.scratch[at];
                return (words, in_hand);
            }
            Place::Slot(slot) => self.position(slot),
        };
        match &mut self.refs[position] {
            BlockRef { held: Held::Exclusive(rows, _), in_hand, .. } => (rows, in_hand),
            _ => unreachable!("a pass has the slots that it writes to itself"),
        }
    }

    /// Takes a strip in hand. Its checksums are also what brings it into the cache.
    pub fn open_strip(&mut self, strip: Range<usize>) {
        for block in &mut self.refs {
            block.in_hand.checksum = checksum::words(block.rows(&strip));
            block.verifier.add(block.in_hand.checksum);
        }
        self.strip = strip;
    }

    pub fn close_strip(&mut self) -> Result<()> {
        (0..self.scratch.len()).try_for_each(|at| self.retire(Place::Scratch(at)))?;
        self.refs.iter().try_for_each(|block| self.retire(Place::Slot(block.slot)))?;
        self.refs.iter_mut().for_each(|block| block.left = block.left.wrapping_add(block.in_hand.checksum));
        Ok(())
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
