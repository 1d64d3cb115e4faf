//! A stage's sums over its owned vertices: gradients, what is measured of rounding, and the tally of loss or scores.

use std::io;
use std::ops::Range;

use anyhow::Result;
use bytemuck::Zeroable;
use stratum_base::progress;
use stratum_kernels::Pages;
use stratum_kernels::binned::{self, Block};
use stratum_model::means::{self, Means};
use stratum_model::{Model, Param, Value, Weights};
use stratum_plan::{Layout, Work};

use crate::collective::{Replicas, check_sums};
use crate::seals::Guarded;

/// One thread merges this many blocks in about the time that others take to wake.
const FEW_BLOCKS: usize = 256;

/// Merges the first so many `blocks` of the threads' sums in pairs, so that the time grows only with the logarithm of
/// their number. If they are few, each thread is left with its own.
pub(crate) fn merge_threads(Replicas { workers, generation, .. }: Replicas, blocks: usize) -> Result<()> {
    if blocks <= FEW_BLOCKS {
        return Ok(());
    }
    workers.reduce(generation, |own, other| {
        if !std::mem::take(&mut other.has_sums) {
            return Ok(());
        }
        if !std::mem::replace(&mut own.has_sums, true) {
            std::mem::swap(&mut own.blocks, &mut other.blocks);
            return Ok(());
        }
        progress::bounded(|| binned::merge(&mut own.blocks[..blocks], &other.blocks[..blocks]));
        check_sums(&other.blocks[..blocks])
    })
}

/// What passes add to.
pub(crate) struct Sums {
    /// The loss, the scores, the batches' masses, or a mean.
    pub tally: Pages<Block>,
    /// Every replicated parameter's gradient, end to end.
    gradients: Pages<Block>,
    /// Where each of those is in `gradients`.
    ranges: Vec<(Param, Range<usize>)>,
    /// What the batches in flight measure of their rounding, end to end, and how many they are.
    rounding: Vec<Block>,
    in_flight: usize,
}

impl Sums {
    pub fn new(model: &Model, layers: Range<usize>, layout: &Layout) -> io::Result<Self> {
        let (mut ranges, mut end) = (Vec::new(), 0);
        for (param, parameter) in model.replicated_of(layers) {
            let start = end;
            end += binned::blocks_for(parameter.entries());
            ranges.push((param, start..end));
        }
        Ok(Self {
            tally: Pages::new(layout.tally_blocks)?,
            gradients: Pages::new(end)?,
            ranges,
            rounding: vec![Block::zeroed(); layout.in_flight * layout.rounding_blocks],
            in_flight: layout.in_flight,
        })
    }

    /// The sums that a batch's rounding is judged by.
    pub fn rounding(&mut self, batch: u64) -> &mut [Block] {
        let blocks = self.rounding.len() / self.in_flight;
        &mut self.rounding[batch as usize % self.in_flight * blocks..][..blocks]
    }

    fn gradient_range(&self, work: &Work) -> Option<Range<usize>> {
        let Work::Compute(node) = work else { return None };
        let found = self.ranges.iter().find(|(param, _)| Some(*param) == node.op.gradient_of());
        found
            .map(|(_, all)| (all.start, node.blocks(all.len())))
            .map(|(first, own)| first + own.start..first + own.end)
    }

    /// The sums of the stage's parameters that are `wanted`, in order, for work that adds to them directly.
    pub fn gradients(&mut self, wanted: impl Fn(Param) -> bool) -> Vec<&mut [Block]> {
        let mut rest = &mut self.gradients[..];
        let each = self.ranges.iter().map(|(param, range)| (*param, rest.split_off_mut(..range.len())));
        each.filter_map(|(param, sums)| sums.filter(|_| wanted(param))).collect()
    }

    /// How many blocks some work adds to.
    pub fn blocks_for(&self, work: &Work) -> usize {
        match work {
            Work::Loss => 1,
            Work::Measure(gauge) => gauge.blocks().len(),
            Work::Score => self.tally.len(),
            _ => self.gradient_range(work).map_or(0, |range| range.len()),
        }
    }

    /// Adds up all replicas' tallies of a `mean`'s columns, and starts again from nothing. Returns the `known` means with it.
    pub fn finish_mean(
        &mut self,
        replicas: Replicas,
        known: &Guarded<Means>,
        (mean, width): (Value, usize),
        vertices: u64,
    ) -> Result<Guarded<Means>> {
        let sums = &mut self.tally[..width];
        replicas.all_reduce(sums)?;
        let all = Guarded::made_twice("a mean", || {
            let mut more = known.read()?.clone();
            more.insert(mean, means::finish(sums, vertices));
            Ok(more)
        })?;
        check_sums(sums)?;
        binned::clear(sums);
        Ok(all)
    }

    /// Adds what one thread's `work` came to.
    pub fn merge(&mut self, work: &Work, batch: Option<u64>, more: &[Block]) -> Result<()> {
        let sums = match (work, batch, self.gradient_range(work)) {
            (Work::Measure(gauge), Some(batch), _) => &mut self.rounding(batch)[gauge.blocks()],
            (.., Some(range)) => &mut self.gradients[range],
            _ => &mut self.tally,
        };
        binned::merge(sums, more);
        check_sums(more)
    }

    /// Adds up all replicas' gradients, rounds them into `gradient`, and starts again from nothing.
    /// Returns the checksum of what it wrote.
    pub fn finish_gradient(&mut self, replicas: Replicas, gradient: &mut Weights) -> Result<u32> {
        replicas.all_reduce(&mut self.gradients)?;
        let rounded = self
            .ranges
            .iter()
            .map(|(param, range)| gradient.finish_gradient(*param, &self.gradients[range.clone()]));
        let checksum = progress::bounded(|| rounded.fold(0, u32::wrapping_add));
        check_sums(&self.gradients)?;
        self.clear_gradients();
        Ok(checksum)
    }

    pub fn clear_gradients(&mut self) {
        progress::bounded(|| binned::clear(&mut self.gradients));
    }
}
