//! What crosses between racks.

use stratum_plan::{Counts, Racks};

use crate::layout::Layout;
use crate::stage::Work;
use crate::tally;

/// The part of a split's traffic that crosses uplinks.
#[derive(Clone, Debug)]
pub(crate) struct Crossing {
    /// [`Plan::crossing`](stratum_plan::Plan::crossing).
    pub counts: Vec<Counts>,
    /// The busiest uplink's traffic, over what it would be if all partitions were as busy as the busiest, and dealt
    /// with all others alike.
    pub share: f64,
}

impl Crossing {
    /// `all` has each partition's whole traffic.
    pub fn new(racks: &Racks, counts: Vec<Counts>, all: &[Counts]) -> Self {
        let (sizes, peers) = (racks.each().map(|rack| rack.len() as f64), all.len() as f64 - 1.0);
        let found = sizes.clone().zip(&counts).map(|(size, counts)| size * column_bits(counts));
        let leaving = sizes.map(|size| size * (peers + 1.0 - size) / peers).fold(0.0, f64::max);
        let share = found.fold(0.0, f64::max) / (leaving * column_bits(&tally::worst(all))).max(1.0);
        Self { counts, share }
    }

    /// Each rack's mean partition, from counts of whole racks that are `times` too high.
    pub fn means(racks: &Racks, whole: &[Counts], times: u64) -> Vec<Counts> {
        racks.each().zip(whole).map(|(rack, &all)| tally::mean(&[all], times * rack.len() as u64)).collect()
    }
}

/// The most bits that one column of an exchange each way takes, on the busier side of a link.
fn column_bits(counts: &Counts) -> f64 {
    let (Counts { forward, backward, .. }, totals) = (counts, counts.totals().map(|rows| 2 * 32 * rows));
    (forward.bits_out + backward.bits_out + totals[0]).max(forward.bits_in + backward.bits_in + totals[1])
        as f64
}

impl Layout<'_> {
    /// The most bytes that a stage's nodes send each other between racks, if they are in several.
    pub fn crossing_bytes(&self, work: &Work) -> f64 {
        let (split, racks) = (&self.split, &self.split.sizes.racks);
        if !racks.has_members_of(&self.placement.racks) {
            return split.counts.iter().map(|counts| self.exchanged_bytes(work, counts)[0]).sum();
        }
        let (partitions, other_racks) = (f64::from(split.partitions()), racks.each().len() as f64 - 1.0);
        let each = racks.each().zip(&split.crossing.counts).map(|(rack, counts)| {
            let size = rack.len() as f64;
            let outsiders = partitions - size;
            let dealt_with = if racks.relays() { other_racks.midpoint(outsiders / size) } else { outsiders };
            let summed = self.summed_bytes(work) * dealt_with / (partitions - 1.0);
            size * (self.row_bytes(work, counts)[0] + summed + self.sorted_bytes(work) + self.voted_bytes())
        });
        each.chain(split.counts.iter().map(|counts| self.fetched_bytes(work, counts)[0])).sum()
    }
}
