//! How long a batch takes, and how many bytes it moves.

use std::ops::{Add, Range};

use serde::Serialize;
use stratum_base::{Stage, progress};
use stratum_kernels::binned::{BLOCK_SUMS, Block};
use stratum_kernels::checksum::Seal;
use stratum_kernels::packing::{FLOAT_HEADER_BITS, HEADER_BITS, TRAILER_WORDS};
use stratum_model::rounding::Harm;
use stratum_plan::{
    Counts, Exchanging, FEW_PARTITIONS, HANDOFF_WORDS, SENT_GRADIENT_BYTES, Stash, in_flight,
};
use stratum_wire::FRAME_OVERHEAD_BYTES;

use crate::delta_coding::{LINK_BOUND, MOST_SAVED_SHARE, SAVED_BITS, SAVED_OF_TOTALS, SAVED_OF_WANTED};
use crate::layout::{Class, Layout};
use crate::placement::{Allotment, LINK_SHARE};
use crate::prices::{Bill, CONTENTION, STRAGGLING, Unit};
use crate::stage::Work;

/// Computing and exchanging overlap, but an exchange's first frames, its last chunks and its mirrors' pass cannot. Their
/// time together is this norm of the two: about the longer if that is much longer, and 1.4 times it if they are equal.
const OVERLAP_NORM: f64 = 2.0;

/// An exchange takes a while to come up to speed, since its frames come in bursts at first, and the kernel cannot move
/// them while the nodes' threads hold every core. So many of a node's bytes take so many times more of the processor.
const RAMP: (f64, f64) = (32e6, 2.0);

/// Each link has a few packets in an exchange, however little it carries. They take the processor as long as so many
/// bytes do. This is fitted to runs on 128 machines (journal/packets-or-waits.md).
const PACKETS_AS_BYTES: f64 = 400e3;

/// What one connection carries at best. Threads take turns at it, and wake each other to.
const CONNECTION_BYTES_PER_SECOND: f64 = 560e6;

/// What an exchange loses to latency, in round trips: each of its steps waits for the last of many answers.
const ROUND_TRIPS: f64 = 8.0;

/// The share of the probe's processor time for a byte that is taken while a node's threads are awake.
const PREEMPTING: f64 = 0.5;

/// Each exchange waits for the machine whose host takes most of its cores just then. That one loses the mean steal this
/// many times over for each doubling of the machines (journal/coded-totals.md).
const STEAL_PER_DOUBLING: f64 = 1.15;

/// No more steal than this is believed. Machines that have hardly worked yet show over twice what they then lose.
const MOST_STEAL: f64 = 0.15;

/// What a parked byte costs the cores, over a handed one. All threads share that, but nothing else goes on meanwhile
/// (journal/parking.md).
const PARKING: f64 = 0.4;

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

/// The least seconds that each resource allows, if nothing else took any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Floor {
    /// For the matrix products and the additions along edges, with every core at its best.
    pub cores: f64,
    /// For the expected bytes of the busiest machine, at its link's full rate.
    pub links: f64,
}

/// What one node is asked to do for a batch.
#[derive(Clone, Copy, Debug, Default)]
struct Effort {
    /// Work on rows and on edges, as priced. It overlaps the links' work.
    parallel: Bill,
    /// Work that only one thread can do.
    serial: Bill,
    /// Bytes sent.
    exchanged_bytes: f64,
    handed_bytes: f64,
    disk_bytes: f64,
}

/// One stage's part of a batch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StageTime {
    /// Its time if no other stage is at work.
    pub alone: Time,
    /// The part of that which is not spent waiting for links or disks, by what it goes on.
    pub computing: Bill,
    /// How long it takes up the cores, the links and the disks that it may share with other stages.
    occupied: [f64; 3],
    /// The bytes that all its nodes send.
    pub bytes: f64,
}

impl Layout<'_> {
    /// The bytes that a node sends, and as many that it receives, to add up its stage's gradients.
    pub fn gradient_bytes(&self, work: &Work) -> f64 {
        self.summed_bytes(work) + self.sorted_bytes(work)
    }

    /// The part of them that is sums over vertices.
    pub fn summed_bytes(&self, work: &Work) -> f64 {
        let partitions = f64::from(self.split.partitions());
        // The weights' gradients come back as float32.
        let saved = work.parameters * (size_of::<Block>() / BLOCK_SUMS - size_of::<f32>()) as f64;
        let frames = 2.0 + 2.0 * work.summed_bytes / partitions / SENT_GRADIENT_BYTES as f64;
        (partitions - 1.0)
            * ((2.0 * work.summed_bytes - saved) / partitions + frames * FRAME_OVERHEAD_BYTES as f64)
    }

    /// The rest. A sort of the held-out scores moves each key once, and takes seven all-to-alls.
    pub fn sorted_bytes(&self, work: &Work) -> f64 {
        let partitions = f64::from(self.split.partitions());
        let sorted = 8.0 * work.curves.most_keys(u32::MAX.into()) as f64 / partitions
            + work.curves.most_note_bytes(partitions as u64) as f64;
        let sort = 1.001 * sorted + 7.0 * partitions * (FRAME_OVERHEAD_BYTES + 16) as f64;
        work.sorts * sort * f64::from(partitions > 1.0)
    }

    /// The most bytes that a node can send to its stage's other nodes, and receives from them.
    pub fn exchanged_bytes(&self, work: &Work, counts: &Counts) -> [f64; 2] {
        let (fetched, rows) = (self.fetched_bytes(work, counts), self.row_bytes(work, counts));
        [0, 1].map(|end| fetched[end] + self.gradient_bytes(work) + rows[end] + self.voted_bytes())
    }

    /// What a node tells its replicas so that tiles can move: how late each was, and its vote.
    pub fn voted_bytes(&self) -> f64 {
        (self.votes() * u64::from(self.split.partitions() - 1) * 2 * (8 + FRAME_OVERHEAD_BYTES)) as f64
    }

    /// The most votes on moving tiles in a batch.
    fn votes(&self) -> u64 {
        (self.programs.may_move_tiles && self.split.partitions() > 1).into()
    }

    fn largest_partition(&self) -> &Counts {
        self.split.counts.iter().max_by_key(|counts| counts.tiles).expect("there is a partition")
    }

    /// The part of them that is rows fetched by id.
    pub fn fetched_bytes(&self, work: &Work, counts: &Counts) -> [f64; 2] {
        work.fetches.bytes(counts, self.split.partitions(), self.largest_partition().tiles)
    }

    /// The part that is partial sums, their requests, and totals.
    pub fn row_bytes(&self, work: &Work, counts: &Counts) -> [f64; 2] {
        let peers = u64::from(self.split.partitions() - 1);
        let ([totals_out, totals_in], mut bytes, meta) =
            (counts.totals(), [self.rare_bytes(work, counts); 2], &self.graph.meta);
        let (width, streams) =
            (work.widest_exchange.unwrap_or(1), peers << u8::from(self.split.sizes.racks.relays()));
        let frame_words = Exchanging::frame_words(meta, width, self.split.partitions());
        // A wide sum takes two of a frame's rows.
        let full_frames = |rows: u64| rows / (Exchanging::frame_rows(frame_words, width) as u64 / 2);
        for (way, flow) in [counts.forward, counts.backward].into_iter().enumerate() {
            let sent = (flow.rows_out, [flow.bits_out, flow.byte_bits[0]], totals_out, flow.rows_in);
            let received = (flow.rows_in, [flow.bits_in, flow.byte_bits[1]], totals_in, flow.rows_out);
            for (bytes, (partial, bits, finished, answers)) in bytes.iter_mut().zip([sent, received]) {
                *bytes += 4.0
                    * (work.maximum_words[way] * partial as f64 + work.finished_words[way] * finished as f64);
                let columns = [work.summed_words[way] - work.summed_rounded[way], work.summed_rounded[way]];
                *bytes += (columns[0] * bits[0] as f64 + columns[1] * bits[1] as f64) / 8.0;
                *bytes += work.summed_int16[way] * partial as f64;
                *bytes += work.scale_bytes[way] * partial as f64 + work.answered_bytes[way] * answers as f64;
                let header_bits = 2 * HEADER_BITS as u64 * partial + FLOAT_HEADER_BITS as u64 * finished;
                let counts_of_flips = u64::from(self.delta_coding.is_on) * answers;
                *bytes += work.packed_pieces[way] * (header_bits as f64 / 8.0 + counts_of_flips as f64);
                // Frames are full but for a stream's last, and for one before a long list.
                let [sums, requests, totals] =
                    [partial, answers, finished].map(|rows| rows.min(full_frames(rows) + 2 * streams));
                let overhead = FRAME_OVERHEAD_BYTES * (2 * sums + 3 * requests + totals)
                    + 4 * TRAILER_WORDS as u64 * (sums + totals);
                *bytes += work.exchanges[way] * overhead as f64;
            }
        }
        bytes
    }

    /// The part of that which it hardly ever takes.
    fn rare_bytes(&self, work: &Work, counts: &Counts) -> f64 {
        self.credit_bytes(work, counts) + self.umpired_bytes(work, counts)
    }

    /// Whether a node has so many real links that each carries only a few frames, and waiting takes longer than sending.
    pub fn has_many_links(&self) -> bool {
        let are_real = self.classes.iter().any(|it| it.allotment.alone.exchanged_byte > 0.0);
        are_real && self.split.partitions() > FEW_PARTITIONS
    }

    /// The part that umpires add: scales for the owned rows, a second byte with each exponent of rounded rows, and
    /// the lists that they are told when the nodes start.
    fn umpired_bytes(&self, work: &Work, counts: &Counts) -> f64 {
        if !self.has_many_links() || self.split.sizes.racks.relays() {
            return 0.0;
        }
        let (partitions, rows) =
            (u64::from(self.split.partitions()), counts.tiles * self.graph.meta.tile_rows as u64);
        let each =
            [counts.forward, counts.backward].into_iter().zip(work.exchanges).map(|(flow, exchanges)| {
                let sums = flow.rows_out.max(flow.rows_in);
                let lists = 4 * (rows + sums) + partitions * (32 + 3 * FRAME_OVERHEAD_BYTES);
                exchanges * (3 * rows + sums) as f64 + if exchanges > 0.0 { lists as f64 } else { 0.0 }
            });
        each.sum()
    }

    /// The part that it takes only if its totals wait for room, or a relay's do: more credits, and the
    /// frames that those cut short.
    fn credit_bytes(&self, work: &Work, counts: &Counts) -> f64 {
        let (partitions, relays) = (self.split.partitions(), self.split.sizes.racks.relays());
        let (width, tiles) = (work.widest_exchange.unwrap_or(1), self.largest_partition().tiles as usize);
        let credits = Exchanging::most_credits(&self.graph.meta, width, (partitions, relays), tiles) as u64;
        // A relay's frames also end with its chunks, of which a credit has about two.
        let frames = u64::from(partitions - 1) * credits * if relays { 4 } else { 1 };
        let each = [counts.forward, counts.backward].map(|flow| frames.min(flow.rows_out.max(flow.rows_in)));
        (work.exchanges[0] * each[0] as f64 + work.exchanges[1] * each[1] as f64)
            * (2 * FRAME_OVERHEAD_BYTES + 4 * TRAILER_WORDS as u64) as f64
    }

    /// What [`Self::exchanged_bytes`] should come to once rows are packed.
    fn expected_bytes(&self, work: &Work, counts: &Counts) -> [f64; 2] {
        let (gradient, most) = (self.gradient_bytes(work), self.exchanged_bytes(work, counts));
        let rows = [counts.forward, counts.backward].map(|flow| [flow.rows_out, flow.rows_in]);
        [0, 1].map(|end| {
            let packed = self.programs.packed_share * (most[end] - gradient - self.rare_bytes(work, counts));
            let totals = SAVED_OF_TOTALS * counts.totals()[end] as f64;
            let saved_bits = |way: usize| {
                let [sums, answers] = [end, 1 - end].map(|end| rows[way][end] as f64);
                SAVED_BITS[0] * work.delta_words[way] * (sums + totals)
                    + SAVED_BITS[1] * work.following_words[way] * (self.delta_coding.share() * sums + totals)
                    + SAVED_OF_WANTED * work.following_wanted[way] * answers
            };
            let resemblance = f64::from(self.delta_coding.is_on) * self.programs.resemblance;
            let saved = resemblance * (saved_bits(0) + saved_bits(1)) / 8.0;
            gradient + packed - saved.min(MOST_SAVED_SHARE * packed)
        })
    }

    /// Whether some node's link takes longer than its cores. Until then, bytes that cost the cores to save are a loss.
    pub fn waits_for_links(&self) -> bool {
        let layers = self.programs.model.layers();
        let work = self.programs.work(&(0..layers), &vec![Stash::Keep; layers]);
        self.classes.iter().any(|class| {
            let [computing, _] = self.own_seconds(class, &work, &class.worst);
            self.effort(class, &work, &class.worst).exchanged_bytes * class.allotment.alone.exchanged_byte
                > LINK_BOUND * computing
        })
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

    /// The bytes that a node parks in the stage before, and takes back.
    pub fn parked_bytes(&self, work: &Work, counts: &Counts) -> f64 {
        let bytes =
            work.parked.bytes(counts.tiles as usize * self.graph.meta.tile_rows, counts.mirrors as usize);
        2.0 * (bytes as f64 + work.parked_matrices * FRAME_OVERHEAD_BYTES as f64)
    }

    /// What a node of `stage` sends to the neighbouring stages at most besides, and receives: the numbers in the notes that
    /// go back, the clipping factor, the vote on moving tiles, and the headers of a large matrix's further frames. They take no time to speak of.
    pub fn noted_bytes(&self, stage: usize, work: &Work, counts: &Counts) -> [f64; 2] {
        let clips = self.job.optimizer.clip_grad_norm.is_some();
        let words = usize::from(clips) * self.programs.model.layers()
            + usize::from(self.job.training.rounds()) * Harm::WORDS;
        let [back, on] = [8 * words as u64, u64::from(clips) * (8 + FRAME_OVERHEAD_BYTES)];
        let word = self.votes() * (16 + FRAME_OVERHEAD_BYTES);
        let [back, on] = [back + word, on + 2 * word];
        let [before, after] = [stage > 0, stage + 1 < self.stages as usize].map(u64::from);
        let frames = |way: usize| {
            (work.handed_words[way] * self.graph.rows(counts) as f64 / HANDOFF_WORDS as f64).floor()
        };
        let notes = [before * back + after * on, after * back + before * on];
        [0, 1].map(|way| notes[way] as f64 + frames(way) * FRAME_OVERHEAD_BYTES as f64)
    }

    /// How much slower cores are for working side by side, if each node at work has `threads`.
    fn contention(&self, allotment: &Allotment, threads: u32) -> f64 {
        let Allotment { sharers_alone, sharers_at_once, cores_at_once, .. } = *allotment;
        let nodes = sharers_at_once.min(sharers_alone * self.in_flight() as f64);
        let cores = sharers_at_once * cores_at_once;
        (nodes * f64::from(threads)).min(cores).powf(CONTENTION)
    }

    fn effort(&self, class: &Class, work: &Work, counts: &Counts) -> Effort {
        let rows = self.graph.rows(counts) as f64;
        let [sent, received] = self.expected_bytes(work, counts);
        let summing = [counts.forward, counts.backward].into_iter().enumerate().map(|(way, flow)| {
            let far = Bill::of([(Unit::FarEdgeWord, self.graph.far_share * work.gathered_words[way])]);
            let partial = Bill::of([
                (Unit::PartialRow, work.exchanges[way]),
                (Unit::PartialColumn, work.summed_words[way]),
            ]);
            let coding =
                Bill::of([(Unit::DeltaColumn, work.delta_words[way] * f64::from(self.delta_coding.is_on))]);
            (work.edge[way] + far) * (flow.local_edges + flow.remote_edges) as f64
                + partial * (flow.rows_out + flow.rows_in) as f64
                + coding
                    * [[flow.rows_out, flow.rows_in], counts.totals()].as_flattened().iter().sum::<u64>()
                        as f64
        });
        let ([handed_bytes, _], parked_bytes) =
            (self.handed_bytes(work, counts), self.parked_bytes(work, counts));
        let beside = [
            (Unit::TileParameter, work.parameters * counts.tiles as f64),
            (Unit::SocketByte, sent + received),
        ];
        let fetching = work.fetches.bill * (counts.tiles as f64 / f64::from(self.graph.meta.tiles()));
        let parallel = summing.fold(work.row * rows + Bill::of(beside) + fetching, Add::add);
        let serial = Bill::of([
            (Unit::HandedByte, handed_bytes + PARKING * parked_bytes / f64::from(class.threads)),
            (Unit::Parameter, work.parameters + work.table_words * rows),
            (Unit::ProductFlop, work.step_flops),
        ]);
        Effort {
            parallel: parallel * self.contention(&class.allotment, class.threads),
            serial: serial * self.contention(&class.allotment, 1),
            exchanged_bytes: sent.max(received),
            handed_bytes: handed_bytes + parked_bytes,
            disk_bytes: 8.0 * work.spilled_words * rows,
        }
    }

    /// The chunks in which a partition's sums are finished. One thread takes a chunk through its pass.
    fn chunks(&self, work: &Work, counts: &Counts, threads: usize) -> u64 {
        let chunk_tiles = work.widest_exchange.map_or(1, |width| {
            Exchanging::chunk_tiles(
                &self.graph.meta,
                width,
                [self.split.partitions() as usize, counts.tiles as usize, threads],
            )
        });
        counts.tiles.div_ceil(chunk_tiles as u64)
    }

    /// Every exchange waits for the slowest class.
    pub fn stage_time(&self, layers: &Range<usize>, stash: &[Stash]) -> StageTime {
        progress::note();
        let work = self.programs.work(layers, stash);
        let both = |a: StageTime, b: StageTime| StageTime {
            occupied: std::array::from_fn(|kind| a.occupied[kind].max(b.occupied[kind])),
            bytes: a.bytes + b.bytes,
            ..if a.alone.seconds < b.alone.seconds { b } else { a }
        };
        self.classes.iter().map(|class| self.class_time(class, &work)).reduce(both).expect("there is a class")
    }

    /// The seconds that one node computes, and that it waits for its disk, if nobody holds it up.
    pub fn own_seconds(&self, class: &Class, work: &Work, counts: &Counts) -> [f64; 2] {
        let (effort, Allotment { alone, core_flops, .. }) =
            (self.effort(class, work, counts), class.allotment);
        let flop = alone.flop.max(1.0 / self.busy_threads(class, work, counts) / core_flops);
        let carrying = effort.exchanged_bytes * alone.carried_byte;
        [effort.parallel.total() * flop + PREEMPTING * carrying, effort.disk_bytes * alone.disk_byte]
    }

    /// How many of a node's threads have a chunk, on average.
    fn busy_threads(&self, class: &Class, work: &Work, counts: &Counts) -> f64 {
        let chunks = self.chunks(work, counts, class.threads as usize).max(1);
        chunks as f64 / chunks.div_ceil(class.threads.into()) as f64
    }

    /// A stage's time if no other class held it up.
    pub fn class_time(&self, class: &Class, work: &Work) -> StageTime {
        let (mean, worst) = (self.effort(class, work, &class.mean), self.effort(class, work, &class.worst));
        let Allotment { alone: shared, at_once, core_flops, round_trip_seconds, .. } = class.allotment;
        // Either the machine's cores are the limit, or the slowest node's threads are.
        let in_seconds = |mean: Bill, worst: Bill, threads: f64| {
            mean.totalling((mean.total() * shared.flop).max(worst.total() / threads / core_flops))
        };
        let straggling = if self.split.partitions() > 1 { STRAGGLING } else { 0.0 };
        let parallel =
            in_seconds(mean.parallel, worst.parallel, self.busy_threads(class, work, &class.worst))
                * (1.0 + straggling);
        let serial = in_seconds(mean.serial, worst.serial, 1.0);

        let (other_threads, peers) = (f64::from(class.threads - 1), f64::from(self.split.partitions() - 1));
        let connection_byte = 1.0 / CONNECTION_BYTES_PER_SECOND / peers.max(1.0);
        let exchanging = worst.exchanged_bytes * (shared.exchanged_byte + connection_byte);
        // Threads spill within their passes, while the links go on.
        let disk_seconds = mean.disk_bytes * shared.disk_byte;
        let passing = parallel.total() + disk_seconds;
        // The kernel and any tunnel carry the bytes on the same cores.
        let exchanges = work.exchanges.iter().sum::<f64>();
        let carried_bytes = worst.exchanged_bytes
            + RAMP.1 * worst.exchanged_bytes.min(RAMP.0 * exchanges)
            + PACKETS_AS_BYTES * peers * exchanges;
        let steal = self.placement.steal.min(MOST_STEAL);
        let stolen = STEAL_PER_DOUBLING * f64::from(self.placement.machines).log2() * steal;
        let processing = (passing + carried_bytes * shared.carried_byte) * (1.0 + stolen);
        let together =
            (exchanging.powf(OVERLAP_NORM) + processing.powf(OVERLAP_NORM)).powf(1.0 / OVERLAP_NORM);
        let latency = ROUND_TRIPS * round_trip_seconds * exchanges;
        let link_seconds = (together - passing).max(0.0) + latency + worst.handed_bytes * shared.handed_byte;
        let waiting = Bill::of([
            (Unit::ThreadStep, other_threads * work.steps),
            (Unit::ThreadParameter, other_threads * work.parameters),
            (Unit::PeerExchange, peers * exchanges),
        ]);
        let computing = parallel + serial + waiting * (1.0 / core_flops);
        let seconds = computing.total() + link_seconds + disk_seconds;
        StageTime {
            alone: Time { seconds, link_seconds, disk_seconds },
            computing,
            occupied: [
                (mean.parallel + mean.serial).total() * at_once.flop
                    + mean.exchanged_bytes * at_once.carried_byte,
                mean.exchanged_bytes * at_once.exchanged_byte + mean.handed_bytes * at_once.handed_byte,
                mean.disk_bytes * at_once.disk_byte,
            ],
            bytes: (mean.exchanged_bytes + mean.handed_bytes) * f64::from(class.partitions),
        }
    }

    /// The floor of so many batches, given each stage's work for one.
    pub fn floor(&self, works: &[Work], batches: f64) -> Floor {
        let arithmetic = [Unit::ProductFlop, Unit::IntegerFlop, Unit::EdgeColumn, Unit::IntegerEdgeColumn];
        // A machine's slowness counts all its nodes, so this takes the mean of the stages.
        let (mut floor, times) = (Floor::default(), batches / works.len() as f64);
        for class in &self.classes {
            let (slowness, mut own) = (class.allotment.at_once, Floor::default());
            for work in works {
                let (mean, worst) =
                    (self.effort(class, work, &class.mean), self.effort(class, work, &class.worst));
                let flops = arithmetic.iter().map(|&unit| mean.parallel[unit]).sum::<f64>();
                own.cores += flops / self.contention(&class.allotment, class.threads) * slowness.flop;
                own.links += worst.exchanged_bytes * slowness.exchanged_byte
                    + worst.handed_bytes * slowness.handed_byte;
            }
            floor.cores = floor.cores.max(times * own.cores);
            floor.links = floor.links.max(times * own.links * LINK_SHARE);
        }
        floor
    }

    /// A batch's time. A pipeline runs as fast as the slowest of: its runs of stages that take turns, and
    /// whatever its stages share.
    pub fn time(&self, stages: &[StageTime]) -> Time {
        progress::note();
        let mut runs = vec![Time::default(); self.in_flight()];
        for (stage, time) in (0..).map(Stage).zip(stages) {
            let run = &mut runs[in_flight(stage, self.stages, self.job.training.staleness) - 1];
            *run = run.plus(time.alone);
        }
        if let [only] = runs[..] {
            return only;
        }
        let [computing, link, disk] = [0, 1, 2]
            .map(|kind| stages.iter().map(|stage| stage.occupied[kind]).sum::<f64>() / stages.len() as f64);
        let shared = [
            Time { seconds: computing, ..Time::default() },
            Time { seconds: link, link_seconds: link, ..Time::default() },
            Time { seconds: disk, disk_seconds: disk, ..Time::default() },
        ];
        runs.into_iter().chain(shared).fold(Time::default(), Time::longer)
    }
}
