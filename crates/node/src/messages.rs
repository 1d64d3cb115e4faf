//! Sums whose terms depend on both ends of an edge: attention, and a maximum's gradient.
//!
//! First each vertex's few scalars go to the partitions that sum for it. The rest is an ordinary exchange,
//! which asks here for each list's grid and sum.

use std::ops::Range;

use anyhow::Result;
use stratum_kernels::neighbours::{self as sums, Grid};
use stratum_model::{Ends, Op};

use crate::exchange::{Exchange, Grids};
use crate::routes::Lists;

/// What such a sum reads besides the rows.
#[derive(Clone, Copy)]
pub(crate) struct Messages<'a> {
    op: &'a Op,
    beside: Columns<'a>,
    own: Columns<'a>,
    /// The rows of `own` for the destinations of the remote lists.
    told: Columns<'a>,
}

/// A matrix and its width.
#[derive(Clone, Copy)]
pub(crate) struct Columns<'a>(pub &'a [f32], pub usize);

impl<'a> Columns<'a> {
    fn row(self, row: usize) -> &'a [f32] {
        &self.0[row * self.1..][..self.1]
    }
}

impl Exchange<'_> {
    /// Fills `out` with the sums of `op`'s messages. `told` is room for other partitions' scalars.
    pub fn sum_messages(
        self,
        out: &mut [f32],
        op: &Op,
        [beside, own]: [Columns; 2],
        told: &mut [f32],
        grids: &mut Grids,
    ) -> Result<()> {
        self.tell(own.0, own.1, told)?;
        let messages = Messages { op, beside, own, told: Columns(told, own.1) };
        Exchange { messages: Some(messages), ..self }.run(out, grids)
    }
}

impl Messages<'_> {
    pub fn grid(&self, exchange: &Exchange, lists: &Lists, terms: Range<usize>) -> Grid {
        let mut grid = Grid::default();
        self.each(exchange, lists, terms, |message| grid = grid.max(Grid::holding_row(message)));
        grid
    }

    pub fn add(&self, exchange: &Exchange, sum: &mut [i32], lists: &Lists, terms: Range<usize>, grid: Grid) {
        self.each(exchange, lists, terms, |message| sums::add_weighted(sum, message, 1.0, grid));
    }

    /// Visits the messages of `terms`, which are all or part of one list.
    fn each(&self, exchange: &Exchange, lists: &Lists, terms: Range<usize>, mut visit: impl FnMut(&[f32])) {
        if terms.is_empty() {
            return;
        }
        let list = lists.holding(terms.start);
        let (own, whole) = if std::ptr::eq(lists, &exchange.routes().local) {
            (self.own.row(list), exchange.local_terms(list))
        } else {
            (self.told.row(list), lists.terms(list))
        };
        // Where repeated edges count once, their run goes whole to the part in which it starts.
        let repeats = |term: usize| term > whole.start && lists.sources[term] == lists.sources[term - 1];
        let [start, end] = [terms.start, terms.end].map(|from| {
            (from..whole.end)
                .find(|&term| !(self.op.counts_repeats_once() && repeats(term)))
                .unwrap_or(whole.end)
        });
        let (rows, mut message) = (Columns(exchange.x, exchange.width), vec![0.0; exchange.width]);
        for (source, weight) in self.op.counted(exchange.weighted(lists, start..end)) {
            let ends = Ends { row: rows.row(source), beside: self.beside.row(source), own, weight };
            self.op.message(&mut message, &ends);
            visit(&message);
        }
    }
}
