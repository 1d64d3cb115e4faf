//! A stage's sums over its owned vertices: gradients, what is measured of rounding, and the tally of loss or scores.

use std::io;
use std::ops::Range;

use anyhow::Result;
use bytemuck::Zeroable;
use stratum_base::{Partition, progress};
use stratum_kernels::binned::{self, BLOCK_SUMS, Block};
use stratum_kernels::{Pages, checksum};
use stratum_model::means::{self, Means};
use stratum_model::twice::alike_twice;
use stratum_model::{Model, Param, Value, Weights};
use stratum_plan::{Layout, SENT_GRADIENT_BYTES, Work};

use crate::collective::{Replicas, check_sums, split};
use crate::seals::{Guarded, ensure_intact};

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
    /// The backward pass will add nothing more to the blocks from this one on.
    first_final: usize,
    /// The runs of those that have gone to the replicas that add them up, from the last.
    sent: Vec<Range<usize>>,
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
            first_final: end,
            sent: Vec::new(),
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
        let unsent = self.unsent();
        let mut rest = &mut self.gradients[..unsent];
        let each = self.ranges.iter().map(|(param, range)| (*param, rest.split_off_mut(..range.len())));
        each.filter(|&(param, _)| wanted(param))
            .map(|(_, sums)| sums.expect("it has not been sent"))
            .collect()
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
        let unsent = self.unsent();
        let sums = match (work, batch, self.gradient_range(work)) {
            (Work::Measure(gauge), Some(batch), _) => &mut self.rounding(batch)[gauge.blocks()],
            (.., Some(range)) => &mut self.gradients[..unsent][range],
            _ => &mut self.tally,
        };
        binned::merge(sums, more);
        check_sums(more)
    }

    /// How many of the first blocks of gradients have not been sent.
    fn unsent(&self) -> usize {
        self.sent.last().map_or(self.gradients.len(), |run| run.start)
    }

    /// Notes that the backward pass will add to no gradient after that of this parameter, or to none at all.
    pub fn expect_no_gradient_after(&mut self, last: Option<Param>) {
        let open = self.ranges.partition_point(|&(param, _)| Some(param) <= last);
        self.first_final = self.ranges[..open].last().map_or(0, |(_, blocks)| blocks.end);
    }

    /// The final gradients that have not been sent, if they are worth a frame on each link. The caller must send them.
    pub fn take_final(&mut self, replicas: Replicas) -> Result<&mut [Block]> {
        let (run, partitions) = (self.first_final..self.unsent(), replicas.partitions().len());
        if partitions == 1 || run.len() * size_of::<Block>() < partitions * SENT_GRADIENT_BYTES {
            return Ok(&mut []);
        }
        self.sent.push(run.clone());
        check_sums(&self.gradients[run.clone()]).map(|()| &mut self.gradients[run])
    }

    /// The parts of the gradient that a replica adds up: each one's parameter, its entries, and its first block.
    fn parts_of(
        &self,
        replicas: Replicas,
        owner: Partition,
        gradient: &Weights,
    ) -> Vec<(Param, Range<usize>, usize)> {
        let shares = self.sent.iter().map(|run| replicas.share_of(owner, run.clone()));
        let parts = shares.flat_map(|share| {
            let later = &self.ranges[self.ranges.partition_point(|(_, blocks)| blocks.end <= share.start)..];
            later.iter().take_while(move |(_, blocks)| blocks.start < share.end).map(
                move |(param, blocks)| {
                    let cuts @ [first, _] = [share.start.max(blocks.start), share.end.min(blocks.end)];
                    let [start, end] =
                        cuts.map(|block| gradient[*param].len().min((block - blocks.start) * BLOCK_SUMS));
                    (*param, start..end, first)
                },
            )
        });
        parts.collect()
    }

    /// Adds up all replicas' gradients, rounds them into `gradient`, and starts again from nothing.
    /// Returns the checksum of what it wrote.
    pub fn finish_gradient(&mut self, replicas: Replicas, gradient: &mut Weights) -> Result<u32> {
        let (me, unsent) = (replicas.mesh.me, self.unsent());
        replicas.reduce_shares(&mut self.gradients[..unsent])?;
        self.sent.push(0..unsent);
        let parts =
            Vec::from_iter(replicas.partitions().map(|owner| self.parts_of(replicas, owner, gradient)));
        // No other replica rounds these, so a slip would not show in their digests.
        let own = progress::bounded(|| {
            alike_twice("a rounded gradient", |_| {
                parts[me.index()].iter().fold(0u32, |sum, (param, entries, first)| {
                    sum.wrapping_add(binned::round_all(
                        &mut gradient[*param][entries.clone()],
                        &self.gradients[*first..],
                    ))
                })
            })
        })?;
        check_sums(&self.gradients)?;
        let others = if parts.len() > 1 { self.swap_parts(replicas, &parts, (gradient, own))? } else { 0 };
        self.clear_gradients();
        Ok(own.wrapping_add(others))
    }

    /// Gives the others this replica's `parts` of the gradient, which have the checksum `own`, and fills theirs. Returns
    /// the checksum of those. They pass through the sums' room.
    fn swap_parts(
        &mut self,
        replicas: Replicas,
        parts: &[Vec<(Param, Range<usize>, usize)>],
        (gradient, own): (&mut Weights, u32),
    ) -> Result<u32> {
        let lengths = |owner: usize| parts[owner].iter().map(|(_, entries, _)| entries.len());
        let (me, room) = (replicas.mesh.me.index(), bytemuck::cast_slice_mut(&mut self.gradients));
        let mut shares = split(room, (0..parts.len()).map(|owner| lengths(owner).sum()));
        for ((param, entries, _), copy) in parts[me].iter().zip(split(shares[me], lengths(me))) {
            copy.copy_from_slice(&gradient[*param][entries.clone()]);
        }
        let others = replicas.broadcast(shares.iter_mut().map(|share| &mut **share).collect())?;
        ensure_intact(checksum::words(shares[me]) == own, "a gradient")?;
        for (owner, share) in shares.into_iter().enumerate().filter(|&(owner, _)| owner != me) {
            progress::note();
            for ((param, entries, _), part) in parts[owner].iter().zip(split(share, lengths(owner))) {
                gradient[*param][entries.clone()].copy_from_slice(part);
            }
        }
        Ok(others)
    }

    pub fn clear_gradients(&mut self) {
        progress::bounded(|| binned::clear(&mut self.gradients));
        self.first_final = self.gradients.len();
        self.sent.clear();
    }
}
