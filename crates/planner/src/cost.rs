//! How long a batch takes, and how many bytes it moves.

use std::ops::Range;

use serde::Serialize;
use stratum_base::Stage;
use stratum_kernels::checksum::Seal;
use stratum_plan::{Counts, Stash, in_flight};
use stratum_wire::FRAME_OVERHEAD_BYTES;

use crate::layout::Layout;
use crate::placement::{Placement, Slowness};
use crate::prices::PRICES;
use crate::stage::Work;

/// The share of the shorter of computing and exchanging that is taken to hide behind the longer. The first
/// round, the last and the mirrors' pass cannot.
const OVERLAP: f64 = 0.8;

/// A batch's seconds, and what they go on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Time {
    /// All of them.
    pub seconds: f64,
    /// Those spent waiting for links.
    pub link_seconds: f64,
    /// Those spent waiting for disks.
    pub disk_seconds: f64,
}

impl Time {
    pub(crate) fn scaled(self, factor: f64) -> Self {
        Self {
            seconds: self.seconds * factor,
            link_seconds: self.link_seconds * factor,
            disk_seconds: self.disk_seconds * factor,
        }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            seconds: self.seconds + other.seconds,
            link_seconds: self.link_seconds + other.link_seconds,
            disk_seconds: self.disk_seconds + other.disk_seconds,
        }
    }

    fn longer(self, other: Self) -> Self {
        if other.seconds > self.seconds { other } else { self }
    }
}

/// What one node is asked to do for a batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Effort {
    /// Work on rows and on edges, as priced. It overlaps the links' work.
    parallel_flops: f64,
    /// Work that only one thread can do.
    serial_flops: f64,
    /// Bytes sent.
    pub exchanged_bytes: f64,
    pub handed_bytes: f64,
    disk_bytes: f64,
}

/// One stage's part of a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StageTime {
    /// Its time if no other stage is at work.
    pub alone: Time,
    /// Its mean node's effort.
    pub effort: Effort,
}

impl Layout<'_> {
    /// The bytes that a node sends, and as many that it receives, to add up its stage's gradients.
    pub fn gradient_bytes(&self, work: &Work) -> f64 {
        let partitions = f64::from(self.split.partitions);
        2.0 * (partitions - 1.0) * (work.summed_bytes / partitions + FRAME_OVERHEAD_BYTES as f64)
    }

    /// The bytes that a node sends to its stage's other nodes, and receives from them.
    pub fn exchanged_bytes(&self, work: &Work, counts: &Counts) -> [f64; 2] {
        let peers = u64::from(self.split.partitions - 1);
        let mut bytes = [self.gradient_bytes(work); 2];
        for (way, flow) in [counts.forward, counts.backward].into_iter().enumerate() {
            let sent = (flow.rows_out, flow.bits_out, counts.mirrored, flow.rows_in);
            let received = (flow.rows_in, flow.bits_in, counts.mirrors, flow.rows_out);
            for (bytes, (partial, bits, finished, answers)) in bytes.iter_mut().zip([sent, received]) {
                *bytes += 4.0 * work.exchanged_words[way] * (partial + finished) as f64;
                *bytes += work.summed_words[way] * (bits as f64 / 8.0 - 4.0 * partial as f64);
                *bytes += work.grid_bytes[way] * partial as f64 + work.answered_bytes[way] * answers as f64;
                // Each peer gets its rounds of sums, grids there and back, and finished rows, unless empty.
                let of_sums = partial.min(peers * self.rounds(work, &self.split.mean));
                *bytes += work.frame_padding_bytes[way] * of_sums as f64;
                let frames = of_sums + 2 * partial.min(peers) + finished.min(peers);
                *bytes += work.exchanges[way] * (FRAME_OVERHEAD_BYTES * frames) as f64;
            }
        }
        bytes
    }

    /// The bytes that a node sends to the neighbouring stages, and receives from them. A matrix takes a frame
    /// or more, another for its tiles' checksums, and a share of one for the note before it.
    pub fn handed_bytes(&self, work: &Work, counts: &Counts) -> [f64; 2] {
        let rows = self.graph.rows(counts);
        let tiles = rows.div_ceil(self.graph.meta.tile_rows as u64);
        let beside = size_of::<Seal>() as u64 * tiles + 3 * FRAME_OVERHEAD_BYTES;
        [0, 1]
            .map(|way| 4.0 * work.handed_words[way] * rows as f64 + work.handed_matrices[way] * beside as f64)
    }

    /// How much slower cores are for working side by side, if each node at work has `threads`.
    fn contention(&self, threads: u32) -> f64 {
        let Placement { sharers_alone, sharers_at_once, cores_at_once, .. } = *self.placement;
        let nodes = sharers_at_once.min(sharers_alone * self.in_flight() as f64);
        (nodes * f64::from(threads)).min(sharers_at_once * cores_at_once).powf(PRICES.contention)
    }

    fn effort(&self, work: &Work, counts: &Counts) -> Effort {
        let rows = self.graph.rows(counts) as f64;
        let [sent, received] = self.exchanged_bytes(work, counts);
        let row = PRICES.product_flop * work.product_flops
            + PRICES.entry_word * work.entry_words
            + PRICES.dropout_word * work.dropout_words
            + PRICES.streamed_word * work.streamed_words
            + PRICES.feature_word * work.feature_words;
        let edge_word = PRICES.edge_word + PRICES.far_edge_word * self.graph.far_share;
        let summing = [counts.forward, counts.backward].into_iter().enumerate().map(|(way, flow)| {
            let edge = edge_word * work.exchanged_words[way]
                + PRICES.edge * work.exchanges[way]
                + PRICES.edge_factor * work.edge_factors[way];
            edge * (flow.local_edges + flow.remote_edges) as f64
                + (PRICES.summed_word * work.exchanged_words[way] + PRICES.summed_row * work.exchanges[way])
                    * rows
        });
        let [handed_bytes, _] = self.handed_bytes(work, counts);
        let parallel = rows * row
            + PRICES.tile_parameter * work.parameters * counts.tiles as f64
            + summing.sum::<f64>()
            + PRICES.socket_byte * (sent + received);
        let serial = PRICES.handed_byte * handed_bytes + PRICES.parameter * work.parameters;
        Effort {
            parallel_flops: parallel * self.contention(self.threads),
            serial_flops: serial * self.contention(1),
            exchanged_bytes: sent.max(received),
            handed_bytes,
            disk_bytes: 8.0 * work.spilled_words * rows,
        }
    }

    /// The rounds in which a partition's sums are made. One thread takes a round through its pass.
    fn rounds(&self, work: &Work, counts: &Counts) -> u64 {
        let round_tiles = work
            .widest_exchange
            .map_or(1, |width| stratum_plan::Layout::round_tiles(&self.graph.meta, width));
        counts.tiles.div_ceil(round_tiles as u64)
    }

    pub fn stage_time(&self, layers: &Range<usize>, stash: &[Stash]) -> StageTime {
        let work = self.programs.work(layers, stash);
        let (mean, worst) = (self.effort(&work, &self.split.mean), self.effort(&work, &self.split.worst));
        let (shared, core_flops) = (self.placement.alone, self.placement.core_flops);
        // Either the machine's cores are the limit, or the slowest node's threads are.
        let computing = |of: fn(&Effort) -> f64, threads: f64| {
            (of(&mean) * shared.flop).max(of(&worst) / threads / core_flops)
        };
        let rounds = self.rounds(&work, &self.split.worst);
        let busy_threads = rounds as f64 / rounds.div_ceil(self.threads.into()) as f64;
        let straggling = if self.split.partitions > 1 { PRICES.straggling } else { 0.0 };
        let parallel = computing(|effort| effort.parallel_flops, busy_threads) * (1.0 + straggling);
        let serial = computing(|effort| effort.serial_flops, 1.0);

        let exchanging = worst.exchanged_bytes * shared.exchanged_byte;
        let link_seconds =
            exchanging - OVERLAP * exchanging.min(parallel) + worst.handed_bytes * shared.handed_byte;
        let disk_seconds = mean.disk_bytes * shared.disk_byte;
        let for_threads = PRICES.thread_step * work.steps + PRICES.thread_parameter * work.parameters;
        let for_peers = PRICES.peer_exchange * work.exchanges.iter().sum::<f64>();
        let waiting =
            for_threads * f64::from(self.threads - 1) + for_peers * f64::from(self.split.partitions - 1);
        let seconds = parallel + serial + link_seconds + disk_seconds + waiting / core_flops;
        StageTime { alone: Time { seconds, link_seconds, disk_seconds }, effort: mean }
    }

    /// A batch's time. A pipeline runs as fast as the slowest of: its runs of stages that take turns, and
    /// whatever its stages share.
    pub fn time(&self, stages: &[StageTime]) -> Time {
        let mut runs = vec![Time::default(); self.in_flight()];
        for (stage, time) in (0..).map(Stage).zip(stages) {
            let run = &mut runs[in_flight(stage, self.stages, self.job.training.staleness) - 1];
            *run = run.plus(time.alone);
        }
        if let [only] = runs[..] {
            return only;
        }
        let Slowness { flop, disk_byte, exchanged_byte, handed_byte } = self.placement.at_once;
        let mean = |of: &dyn Fn(&Effort) -> f64| {
            stages.iter().map(|stage| of(&stage.effort)).sum::<f64>() / stages.len() as f64
        };
        let computing = mean(&|effort| (effort.parallel_flops + effort.serial_flops) * flop);
        let link =
            mean(&|effort| effort.exchanged_bytes * exchanged_byte + effort.handed_bytes * handed_byte);
        let disk = mean(&|effort| effort.disk_bytes * disk_byte);
        let shared = [
            Time { seconds: computing, ..Time::default() },
            Time { seconds: link, link_seconds: link, ..Time::default() },
            Time { seconds: disk, disk_seconds: disk, ..Time::default() },
        ];
        runs.into_iter().chain(shared).fold(Time::default(), Time::longer)
    }
}
