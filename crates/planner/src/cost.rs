//! How long a batch takes, and how many bytes it moves.
//!
//! All processor work is priced in the operations that a dense product would do in the same time, so
//! that one measured speed scales it. `benchmarks/prediction.py` shows how well the prices hold.

use std::ops::Range;

use serde::Serialize;
use stratum_plan::{Counts, Stash};

use crate::layout::Layout;
use crate::placement::Slowness;
use crate::stage::Work;

/// A frame's header.
const FRAME_BYTES: u64 = 20;

const PRODUCT_FLOP: f64 = 1.4;
const ENTRY_WORD: f64 = 10.0;
const DROPOUT_WORD: f64 = 30.0;
const STREAMED_WORD: f64 = 30.0;
const FEATURE_WORD: f64 = 100.0;
const EDGE_WORD: f64 = 20.0;
const EDGE: f64 = 600.0;
const SOCKET_BYTE: f64 = 40.0;
const PARAMETER: f64 = 2000.0;
const STEP_SECONDS: f64 = 20e-6;
const PEER_SECONDS: f64 = 100e-6;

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

    fn sum(times: impl Iterator<Item = Self>) -> Self {
        times.fold(Self::default(), |sum, time| Self {
            seconds: sum.seconds + time.seconds,
            link_seconds: sum.link_seconds + time.link_seconds,
            disk_seconds: sum.disk_seconds + time.disk_seconds,
        })
    }

    fn longer(self, other: Self) -> Self {
        if other.seconds > self.seconds { other } else { self }
    }
}

/// What one node is asked to do for a batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Effort {
    /// Work on rows and on edges, as priced. Only the latter overlaps the links' work.
    row_flops: f64,
    edge_flops: f64,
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
        2.0 * (partitions - 1.0) * (work.summed_bytes / partitions + FRAME_BYTES as f64)
    }

    /// The bytes that a node sends to its stage's other nodes, and receives from them.
    pub fn exchanged_bytes(&self, work: &Work, counts: &Counts) -> [f64; 2] {
        let peers = u64::from(self.split.partitions - 1);
        let mut bytes = [self.gradient_bytes(work); 2];
        for (way, flow) in [counts.forward, counts.backward].into_iter().enumerate() {
            let sent = (flow.rows_out, flow.wide_rows_out, counts.mirrored, flow.rows_in);
            let received = (flow.rows_in, flow.wide_rows_in, counts.mirrors, flow.rows_out);
            for (bytes, (partial, wide, finished, answers)) in bytes.iter_mut().zip([sent, received]) {
                *bytes += 4.0 * work.exchanged_words[way] * (partial + finished) as f64;
                *bytes += 4.0 * work.summed_words[way] * wide as f64;
                *bytes += work.grid_bytes[way] * partial as f64 + work.answered_bytes[way] * answers as f64;
                // Grids go there and back before the sums, so a peer's rows take three frames at least.
                let frames = 3 * partial.min(peers) + finished.min(peers);
                *bytes += work.exchanges[way] * (FRAME_BYTES * frames) as f64;
            }
        }
        bytes
    }

    fn effort(&self, work: &Work, counts: &Counts) -> Effort {
        let rows = self.rows(counts) as f64;
        let [sent, received] = self.exchanged_bytes(work, counts);
        let handed_bytes = 4.0 * work.handed_words[0] * rows;
        let gathering = [counts.forward, counts.backward].into_iter().enumerate().map(|(way, flow)| {
            let each = EDGE_WORD * work.exchanged_words[way] + EDGE * work.exchanges[way];
            each * (flow.local_edges + flow.remote_edges) as f64
        });
        Effort {
            row_flops: rows
                * (PRODUCT_FLOP * work.product_flops
                    + ENTRY_WORD * work.entry_words
                    + DROPOUT_WORD * work.dropout_words
                    + STREAMED_WORD * work.streamed_words
                    + FEATURE_WORD * work.feature_words)
                + PARAMETER * work.parameters
                + SOCKET_BYTE * 2.0 * handed_bytes,
            edge_flops: gathering.sum::<f64>() + SOCKET_BYTE * (sent + received),
            exchanged_bytes: sent.max(received),
            handed_bytes,
            disk_bytes: 8.0 * work.spilled_words * rows,
        }
    }

    pub fn stage_time(&self, layers: &Range<usize>, stash: &[Stash]) -> StageTime {
        let work = self.programs.work(layers, stash);
        let (mean, worst) = (self.effort(&work, &self.split.mean), self.effort(&work, &self.split.worst));
        let shared = self.placement.alone;
        let own_flop = 1.0 / (self.placement.core_flops * f64::from(self.threads));
        let computing = |of: fn(&Effort) -> f64| (of(&mean) * shared.flop).max(of(&worst) * own_flop);
        let (rows, edges) = (computing(|effort| effort.row_flops), computing(|effort| effort.edge_flops));
        let link_seconds = (worst.exchanged_bytes * shared.exchanged_byte - edges).max(0.0)
            + worst.handed_bytes * shared.handed_byte;
        let disk_seconds = mean.disk_bytes * shared.disk_byte;
        let waiting = STEP_SECONDS * work.steps * f64::from(self.threads).log2()
            + PEER_SECONDS * work.exchanges.iter().sum::<f64>() * f64::from(self.split.partitions - 1);
        let seconds = rows + edges + link_seconds + disk_seconds + waiting;
        StageTime { alone: Time { seconds, link_seconds, disk_seconds }, effort: mean }
    }

    /// A batch's time. A pipeline runs as fast as the slowest of: its batches in flight going round, its
    /// slowest stage, and whatever its stages share.
    pub fn time(&self, stages: &[StageTime]) -> Time {
        let in_flight = self.in_flight() as f64;
        let round = Time::sum(stages.iter().map(|stage| stage.alone)).scaled(1.0 / in_flight);
        if in_flight == 1.0 {
            return round;
        }
        let Slowness { flop, disk_byte, exchanged_byte, handed_byte } = self.placement.at_once;
        let mean = |of: &dyn Fn(&Effort) -> f64| {
            stages.iter().map(|stage| of(&stage.effort)).sum::<f64>() / stages.len() as f64
        };
        let computing = mean(&|effort| (effort.row_flops + effort.edge_flops) * flop);
        let link =
            mean(&|effort| effort.exchanged_bytes * exchanged_byte + effort.handed_bytes * handed_byte);
        let disk = mean(&|effort| effort.disk_bytes * disk_byte);
        let shared = [
            Time { seconds: computing, ..Time::default() },
            Time { seconds: link, link_seconds: link, ..Time::default() },
            Time { seconds: disk, disk_seconds: disk, ..Time::default() },
        ];
        stages.iter().map(|stage| stage.alone).chain(shared).fold(round, Time::longer)
    }
}
