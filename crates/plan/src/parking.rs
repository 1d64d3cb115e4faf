//! Stashes that wait in the memory of the stage before.
//!
//! Without staleness a stage does nothing from the end of its forward pass to the start of its backward pass, and all of
//! the next stage's work falls in between. So its working matrices and references are free for that stage's earliest
//! stashes, from when they are made until they are read. The first stage has nowhere to park, and gets fewer layers.

use serde::{Deserialize, Serialize};

use crate::program::{Program, Routine};

/// The words that a stage parks for a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Parked {
    /// For each of its own vertices.
    pub owned_words: u32,
    /// For each mirror.
    pub mirror_words: u32,
}

impl Parked {
    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.owned_words == 0
    }

    /// Their size in a partition with so many rows.
    pub fn bytes(self, owned_rows: usize, mirror_rows: usize) -> usize {
        4 * (self.owned_words as usize * owned_rows + self.mirror_words as usize * mirror_rows)
    }
}

/// A stashed matrix that leaves the node after a step of the forward pass, or returns before one of the backward pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    /// A position in [`Routine::steps`]. That step releases the slot, or acquires it.
    pub step: usize,
    /// The matrix's slot.
    pub slot: usize,
}

impl Program {
    /// Parks those of its stashed matrices that are `chosen`, for as long as no step uses them.
    pub(crate) fn parking(mut self, chosen: impl DoubleEndedIterator<Item = usize>) -> Self {
        let Self { forward, backward, .. } = &mut self;
        for at in chosen.rev() {
            let (made, read) = (forward.to_stash[at], backward.from_stash[at]);
            let last_use =
                forward.steps.iter().rposition(|it| it.read().chain(it.written()).any(|it| it == made));
            let first_use = backward.steps.iter().position(|it| it.read().any(|it| it == read));
            if let Some((after, before)) = last_use.zip(first_use) {
                forward.steps[after].release.push(forward.to_stash.remove(at));
                forward.parks.push(Move { step: after, slot: made });
                backward.steps[before].acquire.push(backward.from_stash.remove(at));
                backward.unparks.push(Move { step: before, slot: read });
            }
        }
        self
    }

    /// What it parks.
    pub fn parked(&self) -> Parked {
        let Routine { slots, parks, .. } = &self.forward;
        let shapes = || parks.iter().map(|it| slots[it.slot]);
        Parked {
            owned_words: shapes().map(|it| it.width as u32).sum(),
            mirror_words: shapes().filter(|it| it.has_mirrors).map(|it| it.width as u32).sum(),
        }
    }
}
