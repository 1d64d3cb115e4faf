//! What a pass holds while it works on one block of rows.
//!
//! A pass notes a checksum for every block that it leaves in a matrix, and whoever reads the block next, on
//! this node or after a hand-off, checks it. So a bit that flips while activations wait is caught.

use anyhow::{Result, ensure};
use stratum_base::Corrupt;
use stratum_kernels::checksum::{self, Seal};
use stratum_plan::{Place, Step};

use crate::pool::Matrix;

fn seal(rows: &[f32]) -> Seal {
    1 << 32 | Seal::from(checksum::words(rows))
}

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

/// One block's rows of the slots that a pass uses, and of its scratch tiles.
pub(crate) struct Block<'a> {
    pub index: usize,
    /// How many of its rows are vertices.
    pub count: usize,
    /// Each with its slot and width.
    pub slots: Vec<(usize, usize, Held<'a>)>,
    pub scratch: Vec<&'a mut [f32]>,
    pub step: &'a Step,
}

impl<'a> Block<'a> {
    fn position(&self, slot: usize) -> usize {
        self.slots.iter().position(|&(held, ..)| held == slot).expect("a pass holds the slots that it uses")
    }

    pub fn read(&self, place: Place) -> &[f32] {
        match place {
            Place::Scratch(tile) => &self.scratch[tile][..self.count * self.step.scratch[tile]],
            Place::Slot(slot) => {
                let (_, width, held) = &self.slots[self.position(slot)];
                &held.rows().0[..self.count * width]
            }
        }
    }

    /// Lets `write` fill one place while it reads the others.
    pub fn write(&mut self, place: Place, write: impl FnOnce(&Self, &mut [f32]) -> Result<()>) -> Result<()> {
        let words = self.read(place).len();
        let out = std::mem::take(self.writable(place));
        write(self, &mut out[..words])?;
        *self.writable(place) = out;
        Ok(())
    }

    fn writable(&mut self, place: Place) -> &mut &'a mut [f32] {
        let position = match place {
            Place::Scratch(tile) => return &mut self.scratch[tile],
            Place::Slot(slot) => self.position(slot),
        };
        match &mut self.slots[position].2 {
            Held::Exclusive(rows, _) => rows,
            Held::Shared(..) => unreachable!("a pass has the slots that it writes to itself"),
        }
    }

    /// Checks all that earlier passes left here. This is also what brings it into the cache.
    pub fn check(&self) -> Result<()> {
        for (_, width, held) in &self.slots {
            let (rows, noted) = held.rows();
            let intact = noted == 0 || noted == seal(&rows[..self.count * width]);
            ensure!(
                intact,
                Corrupt("activations or their gradients changed in memory while they waited".into())
            );
        }
        Ok(())
    }

    /// Notes the checksums of what was written.
    pub fn seal(self) {
        for (_, width, held) in self.slots {
            if let Held::Exclusive(rows, noted) = held {
                *noted = seal(&rows[..self.count * width]);
            }
        }
    }
}
