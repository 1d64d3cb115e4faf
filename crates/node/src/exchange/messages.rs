//! Sums whose terms are not simply rows: weighted or typed edges, attention, and a maximum's gradient.
//!
//! The last two depend on both ends of an edge, so first each vertex's few scalars go to the partitions that
//! sum for it. The rest is an ordinary exchange, which asks here for the terms of each [batch](super::batch).

use std::cell::RefCell;
use std::ops::Range;

use anyhow::Result;
use stratum_base::progress;
use stratum_kernels::scatter::Terms;
use stratum_kernels::strips::{self, Rows, Work};
use stratum_model::{Attention, Op};

use super::{Batch, Exchange, Scales};
use crate::pool::Matrix;
use crate::sums::Sums;

thread_local! {
    /// Room for a strip's factors.
    static FACTORS: RefCell<Vec<f32>> = const { RefCell::new(Vec::new()) };
}

/// What a sum that depends on both ends reads besides the rows.
#[derive(Clone, Copy)]
pub(crate) struct Messages<'a> {
    pub op: &'a Op,
    /// The operation's input that is read at the source.
    beside: Columns<'a>,
    /// The one that is read at the destination.
    own: Columns<'a>,
    /// The rows of `own` for the destinations of the remote lists.
    told: Columns<'a>,
}

/// A matrix and its width.
#[derive(Clone, Copy)]
pub(crate) struct Columns<'a>(pub &'a [f32], pub usize);

impl<'a> Columns<'a> {
    pub fn row(self, row: usize) -> &'a [f32] {
        &self.0[row * self.1..][..self.1]
    }

    pub fn picked(self, rows: &'a [u32]) -> Rows<'a> {
        Rows::picked(self.0, self.1, rows)
    }
}

impl Exchange<'_> {
    /// Fills `out` with the sums of `op`'s messages. `told` is room for other partitions' scalars.
    pub fn sum_messages(
        self,
        out: &mut Matrix,
        op: &Op,
        [beside, own]: [Columns; 2],
        told: &mut [f32],
        memory: (&mut Scales, &mut Sums),
    ) -> Result<()> {
        let told = self.tell(own.0, own.1, told)?;
        let messages = Messages { op, beside, own, told: Columns(told.values, own.1) };
        Exchange { messages: Some(messages), ..self }.sum(out.sides(), None, memory, &mut [])?;
        told.verify("neighbours' scalars")
    }

    /// How many groups of columns have a factor of their own.
    pub fn groups(&self) -> usize {
        self.messages.map_or(1, |it| it.op.groups(it.beside.1, it.own.1))
    }

    /// Visits a batch's terms, some of its edges at a time. If they are only `for_peaks`, each group has just its greatest.
    /// Returns the digest of what they were made of in memory, which is taken after its use.
    pub fn each_strip(
        &self,
        batch: &Batch,
        for_peaks: bool,
        mut visit: impl FnMut(Range<usize>, Terms),
    ) -> u32 {
        let (lists, mut digest) =
            (if batch.is_remote { &self.routes().remote } else { &self.routes().local }, 0u32);
        let weights =
            lists.weights.as_ref().map(|all| Rows::picked(&all[batch.first_term..], 1, &batch.terms));
        if let Some(formula) = &self.formula {
            self.each_message(formula, (lists, batch), weights, |edges, made| {
                let (rows, slots) = (
                    Rows::in_order(made, made.len() / edges.len(), edges.len()),
                    &batch.slots[edges.clone()],
                );
                visit(edges, Terms { rows, factors: None, winners: None, slots });
                digest = digest.wrapping_add(strips::digest(made));
            });
            return digest;
        }
        let (groups, step) = (self.groups(), Attention::strip_edges(self.groups()));
        let x = if for_peaks { Columns(self.peaks, groups) } else { Columns(self.x, self.x_words) }
            .picked(&batch.sources);
        // Rounded rows always have factors.
        let weights = weights.filter(|_| self.edges.weighted).or(self
            .types
            .operand
            .is_rounded()
            .then(|| x.all(&[1.0])));
        FACTORS.with_borrow_mut(|room| {
            let room = strips::room(room, Attention::ROOM_WORDS);
            for first in (0..x.count()).step_by(step) {
                let edges = first..x.count().min(first + step);
                let ends = self.messages.map(|Messages { op, beside, own, told }| {
                    let own = if batch.is_remote { told } else { own };
                    (
                        op,
                        [
                            beside.picked(&batch.sources[edges.clone()]),
                            own.picked(&batch.targets[edges.clone()]),
                        ],
                    )
                });
                let made = match (ends, weights) {
                    (Some((Op::Attend(attention), [beside, own])), _) => {
                        attention.weigh_strip(room, beside, own)
                    }
                    (_, Some(weights)) => {
                        Work::Join.run(room, 1, &[weights.part(edges.clone())]);
                        &room[..edges.len()]
                    }
                    _ => &[],
                };
                let terms = Terms {
                    rows: x.part(edges.clone()),
                    factors: (!made.is_empty()).then(|| Rows::in_order(made, groups, edges.len())),
                    winners: ends
                        .filter(|(op, _)| matches!(op, Op::Route { .. }) && !for_peaks)
                        .map(|(_, it)| it),
                    slots: &batch.slots[edges.clone()],
                };
                visit(edges, terms);
                digest = digest.wrapping_add(strips::digest(made));
            }
        });
        progress::note();
        digest
    }
}
