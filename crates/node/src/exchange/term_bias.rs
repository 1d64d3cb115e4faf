//! Measures what the small terms of a sum of rounded rows lose, for the [guard on rounding](stratum_model::rounding).
//!
//! Each edge is in one list of one partition, and the counts are integers, so every plan finds the same total.

use anyhow::Result;
use stratum_base::{lock, progress};
use stratum_kernels::quantized::errors;
use stratum_model::rounding::TermBias;

use super::Exchange;
use super::gather::Routing;
use super::messages::Columns;
use super::requests::Asked;
use crate::routes::{EVERY_TYPE, List};

/// How many lists a thread takes at a time.
const LISTS_A_TASK: usize = 2048;

impl Exchange<'_> {
    /// Adds to the exchange's `bias`, if it has one.
    pub(super) fn measure_terms(&self, asked: Asked) -> Result<()> {
        let Some((total, bits)) = self.bias.zip(self.types.operand.bits()) else { return Ok(()) };
        let (me, x) = (self.part.me, Columns(self.x, self.x_words));
        // A self loop is always in its owner's list.
        let owners = self.replicas.partitions().filter(|&owner| owner == me || !self.edges.loops.are_all());
        let tasks = owners
            .flat_map(|owner| self.rows_for(owner).step_by(LISTS_A_TASK).map(move |first| (owner, first)));
        self.replicas.workers.share(
            self.replicas.generation,
            Vec::from_iter(tasks).into_iter(),
            |_, (owner, first)| {
                let (TermBias { mut lost, mut whole }, requests) = (TermBias::default(), asked.by(owner));
                for at in first..self.rows_for(owner).end.min(first + LISTS_A_TASK) {
                    let list = if owner == me { List::Local(at) } else { List::Remote(at) };
                    if owner == me {
                        whole += errors::largest_term(bits, self.edges.degree(&self.part.vertices[at]));
                    }
                    let ((lists, terms), scale) = (self.terms(list), requests.of(list).scales[0]);
                    let filter = self.edges.edge_type.zip(lists.types.as_deref());
                    let counts = |&term: &usize| {
                        filter.is_none_or(|(it, types)| [it, EVERY_TYPE].contains(&types[term]))
                    };
                    for source in terms.filter(counts).map(|term| lists.sources[term] as usize) {
                        lost += errors::term_bias(bits, self.peaks[source], || x.row(source), scale);
                    }
                }
                progress::note();
                let mut total = lock(total);
                *total = TermBias { lost: total.lost + lost, whole: total.whole + whole };
                Ok(())
            },
        )
    }
}
