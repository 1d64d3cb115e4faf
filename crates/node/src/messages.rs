//! Sums whose terms are not simply rows: weighted or typed edges, attention, and a maximum's gradient.
//!
//! The last two depend on both ends of an edge, so first each vertex's few scalars go to the partitions that
//! sum for it. The rest is an ordinary exchange, which asks here for each list's scale and sum.

use std::ops::Range;

use anyhow::Result;
use stratum_base::progress;
use stratum_kernels::columns::ColumnTerms;
use stratum_kernels::maximum;
use stratum_kernels::neighbours::Scale;
use stratum_kernels::scaled::{self, Terms};
use stratum_model::formula::STRIP_EDGES;
use stratum_model::{Attention, Op};

use crate::exchange::{Exchange, Scales};
use crate::pool::Matrix;
use crate::routes::{EVERY_TYPE, Lists};

/// The most terms that are worked on at once.
const BATCH_TERMS: usize = 32;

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
}

impl Exchange<'_> {
    /// Fills `out` with the sums of `op`'s messages. `told` is room for other partitions' scalars.
    pub fn sum_messages(
        self,
        out: &mut Matrix,
        op: &Op,
        [beside, own]: [Columns; 2],
        told: &mut [f32],
        scales: &mut Scales,
    ) -> Result<()> {
        let told = self.tell(own.0, own.1, told)?;
        let messages = Messages { op, beside, own, told: Columns(told.values, own.1) };
        Exchange { messages: Some(messages), ..self }.run(out, scales, &mut [])?;
        told.verify("neighbours' scalars")
    }

    /// The scale that holds a list's terms.
    pub fn scale_of_messages(&self, lists: &Lists, terms: Range<usize>) -> Scale {
        let mut scale = Scale::default();
        self.each_batch(lists, terms, |_| (), |terms, _| scale = scale.max(terms.scale(self.peaks)));
        scale
    }

    /// Visits a list's terms, for sums with a scale for each column.
    pub fn column_terms(&self, lists: &Lists, terms: Range<usize>, mut visit: impl FnMut(ColumnTerms)) {
        if let Some(formula) = self.formula {
            let (sources, factors): ([u32; STRIP_EDGES], _) =
                (std::array::from_fn(|at| at as u32), [1.0; STRIP_EDGES]);
            return self.each_message(formula, lists, terms, |rows| {
                let count = rows.len() / self.width;
                visit(ColumnTerms {
                    terms: Terms { sources: &sources[..count], factors: &factors[..count] },
                    rows,
                    winners: None,
                });
            });
        }
        let fetch = |source| scaled::fetch(self.x, source, self.width);
        self.each_batch(lists, terms, fetch, |terms, own| {
            let winners = self.winners().map(|names| (names, own[0].to_bits()));
            visit(ColumnTerms { terms, rows: self.x, winners });
        });
    }

    /// For a maximum's gradient, who won each entry.
    fn winners(&self) -> Option<&[f32]> {
        self.messages.filter(|m| matches!(m.op, Op::Route { .. })).map(|m| m.beside.0)
    }

    /// Sets `sum` to that of all or part of a list.
    pub fn scaled_sum(&self, sum: &mut [i32], lists: &Lists, terms: Range<usize>, scale: Scale) {
        let winners = self.winners();
        let words = self.types.operand.words(self.width);
        let fetch = |source| {
            [self.x].into_iter().chain(winners).for_each(|rows| scaled::fetch(rows, source, words));
        };
        sum.fill(0);
        self.each_batch(lists, terms, fetch, |terms, own| match (winners, self.types.operand.bits()) {
            (Some(winners), _) => maximum::add_won(sum, terms, [self.x, winners], own[0].to_bits(), scale),
            (None, Some(bits)) => terms.add_rounded_to(bits, sum, self.x, scale),
            (None, None) => terms.add_to(sum, self.x, scale),
        });
    }

    /// The rows and weights of the terms that are of the wanted type.
    pub fn weighted(&self, lists: &Lists, terms: Range<usize>) -> impl Iterator<Item = (usize, f32)> {
        let filter = self.edges.edge_type.zip(lists.types.as_ref());
        let weights = lists.weights.as_ref().filter(|_| self.edges.weighted);
        // A self loop is always in its owner's list.
        let has_none = self.edges.loops.are_all() && !std::ptr::eq(lists, &self.routes().local);
        (terms.start..if has_none { terms.start } else { terms.end })
            .filter(move |&term| {
                filter.is_none_or(|(wanted, types)| [wanted, EVERY_TYPE].contains(&types[term]))
            })
            .map(move |term| (lists.sources[term] as usize, weights.map_or(1.0, |weights| weights[term])))
    }

    /// Visits the terms that count, with the destination's scalars. `fetch` hears of each row earlier.
    fn each_batch(
        &self,
        lists: &Lists,
        terms: Range<usize>,
        fetch: impl Fn(usize),
        mut visit: impl FnMut(Terms, &[f32]),
    ) {
        if terms.is_empty() {
            return;
        }
        let Some(messages) = &self.messages else {
            return in_batches(self.weighted(lists, terms), 1, fetch, |sources, factors| {
                visit(Terms { sources, factors }, &[]);
            });
        };
        let (own, terms) = self.destination(messages, lists, terms);
        let Messages { op, beside: Columns(beside, beside_width), .. } = *messages;
        let groups = op.groups(beside_width, own.len());
        let fetch = |source| {
            fetch(source);
            scaled::fetch(beside, source, beside_width);
        };
        in_batches(op.counted(self.weighted(lists, terms)), groups, fetch, |sources, factors| {
            if let Op::Attend(attention) = op {
                attention.weigh(factors, sources, beside, own);
            }
            visit(Terms { sources, factors }, own);
        });
    }

    /// The scalars of the vertex whose list holds `terms`, and which terms to take in their place.
    fn destination<'m>(
        &self,
        messages: &Messages<'m>,
        lists: &Lists,
        terms: Range<usize>,
    ) -> (&'m [f32], Range<usize>) {
        let list = lists.holding(terms.start);
        let (own, whole) = if std::ptr::eq(lists, &self.routes().local) {
            (messages.own.row(list), self.local_terms(list))
        } else {
            (messages.told.row(list), lists.terms(list))
        };
        if !matches!(messages.op, Op::Route { .. }) {
            return (own, terms);
        }
        // Repeated edges count once, so their run goes whole to the part of the list in which it starts.
        let is_first = |&term: &usize| term == whole.start || lists.sources[term] != lists.sources[term - 1];
        let next_run = |from| (from..whole.end).find(is_first).unwrap_or(whole.end);
        (own, next_run(terms.start)..next_run(terms.end))
    }
}

/// Visits `terms` a few at a time, with room for `groups` factors each. That room starts with their weights.
fn in_batches(
    mut terms: impl Iterator<Item = (usize, f32)>,
    groups: usize,
    fetch: impl Fn(usize),
    mut visit: impl FnMut(&[u32], &mut [f32]),
) {
    let (mut sources, mut factors) = ([0; BATCH_TERMS], [0.0; Attention::MOST_HEADS]);
    loop {
        let mut count = 0;
        for (source, weight) in terms.by_ref().take(BATCH_TERMS.min(factors.len() / groups)) {
            fetch(source);
            (sources[count], factors[count]) = (source as u32, weight);
            count += 1;
        }
        if count == 0 {
            return;
        }
        visit(&sources[..count], &mut factors[..count * groups]);
        progress::note();
    }
}
