//! A node's memory, item by item. The planner refuses by this, and the node allocates by it.

use std::ops::Range;
use std::sync::Arc;

use serde::Serialize;
use stratum_base::{NodeId, Stage};
use stratum_graph::{Meta, Vertex};
use stratum_job::{OptimizerSpec, TrainingSpec};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::dense;
use stratum_kernels::{Pages, packing};
use stratum_model::curves::{Curves, Key};
use stratum_model::{Model, Objective, Op, Optimizer, State};

use crate::exchanging::Exchanging;
use crate::fetching::Fetching;
use crate::grid::{Counts, Plan};
use crate::outline::Outline;
use crate::parking::Parked;
use crate::program::{Matrices, Program, Shape, Step, held_bytes};
use crate::racks::Racks;
use crate::schedule::in_flight;

/// The stack of each of a node's threads.
pub const STACK_BYTES: usize = 256 << 10;

/// Spilled tiles start and end on a multiple of this, as direct I/O requires.
pub const DISK_BLOCK_BYTES: usize = 4096;

/// The program and its libraries as mapped, the main stack, a few small threads and the allocator's slack.
/// Nodes run the program that plans, and its size depends on how it was built.
pub(crate) fn process_bytes() -> u64 {
    const BESIDE_THE_PROGRAM: u64 = 7 << 20;
    const LEAST: u64 = 36 << 20;
    unsafe extern "C" {
        /// The linker puts these around the program.
        static __executable_start: u8;
        static _end: u8;
    }
    let program = (&raw const _end).addr() - (&raw const __executable_start).addr();
    LEAST.max((program as u64).next_multiple_of(1 << 20) + BESIDE_THE_PROGRAM)
}

/// So much of that is only ever address space. Sockets' buffers take memory and no addresses, so they have it first.
const NEVER_RESIDENT_BYTES: u64 = 16 << 20;

/// What a plain link may hold in user space besides its window, with room for its handshakes.
pub const LINK_BYTES: u64 = 96 << 10;

/// The same for an encrypted link, which has buffers of its own.
pub const TLS_LINK_BYTES: u64 = 256 << 10;

/// Bounds on a link's window. A link carries at most its window in each round trip.
const LEAST_WINDOW_BYTES: usize = 256 << 10;
const MOST_WINDOW_BYTES: usize = 4 << 20;

/// Links share their machine's network. Windows of over half a megabyte each add up to no more than this.
const ALL_WINDOWS_BYTES: usize = 12 << 20;

/// The same for what waits to be read from other computers. While one peer is late, the others' frames should keep coming
/// (journal/separate-machines.md).
const ALL_UNREAD_BYTES: usize = 48 << 20;

/// However many links a node has, their windows together get no more than this. Nor does what the kernel holds of them,
/// or what waits to be read. A link carries the less, the more there are.
const MOST_FOR_ALL_LINKS_BYTES: usize = 48 << 20;

/// But each needs room for two of the largest packets.
const TWO_PACKETS_BYTES: usize = 128 << 10;

/// The tiles' shares of a gradient that a thread sets aside are at most this part of its own share of a matrix.
const MATRIX_WORDS_A_SHARE_WORD: usize = 16;

/// The words of a matrix in one frame of a hand-off: few enough to be checksummed and copied while in cache.
pub const HANDOFF_WORDS: usize = 64 << 10;

/// The words of predictions that a thread gathers for one write, however wide their rows are.
pub const PREDICTED_WORDS: usize = 8 << 10;

/// What a thread notes of each instruction and each strip of a pass, in lists that may be half empty.
const NOTE_BYTES: usize = 192;

/// A node holds its program twice. Compiling it takes as much as three more, which the allocator may keep.
const PROGRAM_COPIES: u64 = 5;

/// What a float64 takes in the line that a node is sent, which is read into room that doubles.
const TEXT_BYTES_A_NUMBER: u64 = 2 * 25;

/// What a pass notes of one block of one matrix, in a list that may be half empty.
const LOAN_BYTES: usize = 128;

/// All that decides a node's size.
#[derive(Clone)]
pub struct Demand<'a> {
    /// The dataset.
    pub meta: &'a Meta,
    /// The model.
    pub model: &'a Model,
    /// The job's training options.
    pub training: &'a TrainingSpec,
    /// The job's optimizer.
    pub optimizer: &'a OptimizerSpec,
    /// That of the stage's program.
    pub outline: Arc<Outline>,
    /// What the next stage parks here.
    pub guest: Parked,
    /// The stage's layers.
    pub layers: Range<usize>,
    /// Which stage it is.
    pub stage: Stage,
    /// How many stages there are.
    pub stages: u32,
    /// How many partitions there are.
    pub partitions: u32,
    /// The partition's size.
    pub counts: &'a Counts,
    /// [`Plan::racks`](crate::Plan::racks).
    pub racks: &'a Racks,
    /// [`Plan::hubs`](crate::Plan::hubs).
    pub hubs: u64,
    /// How many mirrors the plan lists.
    pub listed_mirrors: u64,
    /// [`Plan::largest_tile_edges`](crate::Plan::largest_tile_edges).
    pub largest_tile_edges: u64,
    /// [`Plan::delta_coding`](crate::Plan::delta_coding).
    pub delta_coding: bool,
    /// [`Plan::uncoded_eighths`](crate::Plan::uncoded_eighths).
    pub uncoded_eighths: u8,
    /// [`Plan::wider_window_bytes`](crate::Plan::wider_window_bytes).
    pub wider_window_bytes: u32,
    /// The node's threads.
    pub threads: usize,
    /// Whether its links are encrypted.
    pub tls: bool,
}

/// What all of a job's nodes have in common, whatever the plan.
#[derive(Clone, Copy)]
pub struct Workload<'a> {
    /// The dataset.
    pub meta: &'a Meta,
    /// The model.
    pub model: &'a Model,
    /// The job's training options.
    pub training: &'a TrainingSpec,
    /// The job's optimizer.
    pub optimizer: &'a OptimizerSpec,
    /// Whether links are encrypted.
    pub tls: bool,
}

impl<'a> Workload<'a> {
    /// The demand of one of a plan's nodes, whose stage has `program`.
    pub fn demand(self, plan: &'a Plan, node: NodeId, program: &Program) -> Demand<'a> {
        let (Self { meta, model, training, optimizer, tls }, (partition, stage)) = (self, plan.cell_of(node));
        Demand {
            meta,
            model,
            training,
            optimizer,
            outline: Arc::new(Outline::of(program, model, meta)),
            guest: plan.parked_by(Stage(stage.0 + 1)),
            layers: plan.layers[stage.index()].clone(),
            stage,
            stages: plan.stages(),
            partitions: plan.partitions(),
            counts: &plan.counts[partition.index()],
            racks: &plan.racks,
            hubs: plan.hubs,
            listed_mirrors: plan.listed.count(),
            largest_tile_edges: plan.largest_tile_edges,
            delta_coding: plan.delta_coding,
            uncoded_eighths: plan.uncoded_eighths,
            wider_window_bytes: plan.wider_window_bytes,
            threads: plan.cells[node.index()].threads,
            tls,
        }
    }
}

/// The sizes of what a node allocates when it starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Rows in a matrix: the owned tiles, and then the mirrors, in blocks of a tile's size.
    pub rows: usize,
    /// The owned tiles' part of them.
    pub owned_rows: usize,
    /// Batches that may be stashed at once.
    pub in_flight: usize,
    /// The pool of matrices.
    pub matrices: Matrices,
    /// The buffers of its exchanges.
    pub exchanging: Exchanging,
    /// The most that each link may have sent and not had acknowledged. It keeps a copy, to go on from after a cut.
    /// Together the links get at most half of a matrix, as a node with few rows has little to send.
    pub window_bytes: usize,
    /// The most that waits to be read on a link from another computer. It is more than a window only with TLS, which
    /// emulated machines do without.
    pub unread_bytes: usize,
    /// What the links that carry most may have beyond that, all together. It counts for both of those.
    pub spare_window_bytes: usize,
    /// The most scales that any sum has for one vertex.
    pub scales_a_row: usize,
    /// Words for what other partitions' vertices tell of the sums that are made for them.
    pub told_words: usize,
    /// The width of the sums that are delta-coded, if any are.
    pub delta_width: Option<usize>,
    /// The eighths of each link's sums that have references.
    pub coded_eighths: usize,
    /// Bytes for the references of the sums and totals that are sent and received.
    pub reference_bytes: usize,
    /// Words for the columns that the owned rows wanted in the last of those exchanges.
    pub last_wanted_words: usize,
    /// The buffer for rows that are fetched by id.
    pub fetching: Fetching,
    /// Words of each thread's scratch.
    pub scratch_words: usize,
    /// Words of each thread's tile buffers.
    pub tile_buffer_words: usize,
    /// Words for the tiles' shares of gradients that each thread sets aside.
    pub share_words: usize,
    /// Words for the matrices of weights that one pass multiplies by.
    pub packed_words: usize,
    /// Each thread's blocks, for the sums of one pass.
    pub pass_blocks: usize,
    /// Blocks for the loss, the scores, the batches' masses, or a mean.
    pub tally_blocks: usize,
    /// Blocks for what each batch in flight measures of its rounding.
    pub rounding_blocks: usize,
    /// Gradients that may await their step.
    pub gradients: usize,
    /// Words for the finished sums of mirrored rows. A node that needs more only fuses no steps.
    pub hub_words: usize,
    /// Bytes on disk of one tile of each spilled value.
    pub spilled_tile_bytes: Vec<usize>,
    /// Bytes for what the next stage parks here, beyond those that the idle matrices and the references offer.
    pub guest_bytes: usize,
}

/// The words of the dataset that a stage holds in memory for each mirror.
#[derive(Clone, Copy, Debug)]
pub struct MirrorWidths {
    /// Its features, if the stage reads any.
    pub features: usize,
    /// Its label, if the stage has the loss or reads it otherwise.
    pub labels: usize,
}

impl MirrorWidths {
    /// For the stage that runs `program`.
    pub fn of(meta: &Meta, program: &Program) -> Self {
        let steps = || program.routines().into_iter().flat_map(|routine| &routine.steps);
        let reads = |op: Op| usize::from(steps().flat_map(Step::nodes).any(|node| node.op == op));
        let kinds = if meta.pairs.is_some() { reads(Op::Kind) } else { 0 };
        Self {
            features: reads(Op::Features) * meta.features,
            labels: (reads(Op::LossGradient) | reads(Op::KnownLabel) | kinds) * meta.labels.width(),
        }
    }
}

/// A node's needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Budget {
    /// Memory in bytes, by what it is for.
    pub items: Vec<(&'static str, u64)>,
    /// The size of the file of spilled activations.
    pub disk_bytes: u64,
}

impl Budget {
    /// What the node's address space never exceeds, and nor do its resident size and its sockets together.
    pub fn memory_bytes(&self) -> u64 {
        self.items.iter().map(|(_, bytes)| bytes).sum()
    }

    /// The same for a node that has moved here from its `first` budget, and [kept its links](Layout::with_links_of).
    pub fn memory_bytes_after(&self, first: &Self) -> u64 {
        let links = |budget: &Self| {
            budget
                .items
                .iter()
                .filter(|(name, _)| [LINKS, SOCKETS].contains(name))
                .map(|it| it.1)
                .sum::<u64>()
        };
        self.memory_bytes() - links(self) + links(first)
    }
}

const LINKS: &str = "links";
const SOCKETS: &str = "sockets";

impl Layout {
    /// This layout, for a node whose links were made for an `earlier` one.
    pub fn with_links_of(self, earlier: &Self) -> Self {
        let Self { window_bytes, unread_bytes, spare_window_bytes, .. } = *earlier;
        Self { window_bytes, unread_bytes, spare_window_bytes, ..self }
    }

    /// The words in a matrix.
    pub fn words(&self, shape: Shape) -> usize {
        shape.width * if shape.has_mirrors { self.rows } else { self.owned_rows }
    }
}

impl Demand<'_> {
    /// Sizes the node's arrays.
    pub fn layout(&self) -> Layout {
        let (Self { training, counts, threads, .. }, outline) = (self, &*self.outline);
        let (tile_rows, width) = (self.meta.tile_rows, outline.widest_exchange);
        let in_flight = in_flight(self.stage, self.stages, training.staleness);

        let on_disk = |width: usize| (4 * tile_rows * width).next_multiple_of(DISK_BLOCK_BYTES);
        let spilled_tile_bytes: Vec<_> = outline.spilled.iter().copied().map(on_disk).collect();

        let tally_blocks = outline.widest_mean.max(self.objective_blocks());
        let owned_words = counts.tiles as usize * tile_rows * width;
        let most_share_words = owned_words / threads / MATRIX_WORDS_A_SHARE_WORD;
        let share_words = outline
            .share_words
            .iter()
            .map(|&words| binned::share_stride(words) * binned::shares_at_once(most_share_words, words))
            .max();
        let clipped = self.optimizer.clip_grad_norm.is_some();
        // A pass that is fused to an exchange writes new peaks and wanted columns while the exchange reads the old.
        let mut matrices = outline.held.matrices(in_flight, training.staleness > 0);
        for &width in &outline.peak_and_mask_words {
            matrices.entry(Shape::whole(width)).and_modify(|count| *count += 1);
        }
        let rows = (counts.tiles as usize + (counts.mirrors as usize).div_ceil(tile_rows)) * tile_rows;
        let links = self.partitions as usize + 1;
        let share_of = |all_bytes: usize| {
            let share = (2 * rows * width / links).min((all_bytes / links).max(512 << 10));
            let most = (2 * rows * width).clamp(ALL_WINDOWS_BYTES, MOST_FOR_ALL_LINKS_BYTES) / links;
            share.clamp(LEAST_WINDOW_BYTES, MOST_WINDOW_BYTES).min(most).max(TWO_PACKETS_BYTES)
        };
        let hubs = counts.mirrored.min(self.hubs).min(64 + 2 * self.hubs / u64::from(self.partitions));
        let delta_width = outline.delta_width.filter(|_| self.delta_coding);
        let coded_eighths = 8usize.saturating_sub(self.uncoded_eighths.into());
        let [forward, backward] = [counts.forward, counts.backward].map(|it| it.rows_out + it.rows_in);
        let layout = Layout {
            rows,
            owned_rows: counts.tiles as usize * tile_rows,
            in_flight,
            matrices,
            hub_words: width * (hubs + counts.listed) as usize,
            exchanging: self.exchanging(),
            scales_a_row: outline.scales_a_row,
            window_bytes: share_of(ALL_WINDOWS_BYTES),
            spare_window_bytes: self.spare_window_bytes(),
            unread_bytes: share_of(if self.tls { ALL_UNREAD_BYTES } else { ALL_WINDOWS_BYTES }),
            told_words: outline.told_words * counts.forward.rows_out.max(counts.backward.rows_out) as usize,
            delta_width,
            coded_eighths,
            reference_bytes: delta_width.map_or(0, packing::reference_bytes)
                * (forward.max(backward) as usize * coded_eighths / 8
                    + counts.totals().iter().sum::<u64>() as usize),
            last_wanted_words: delta_width
                .map_or(0, |width| width.div_ceil(32) * counts.tiles as usize * tile_rows),
            fetching: self.fetching(),
            scratch_words: outline.scratch_words,
            tile_buffer_words: outline.tile_buffer_words,
            share_words: share_words.unwrap_or(0),
            packed_words: outline.packed_words,
            pass_blocks: tally_blocks + outline.pass_blocks,
            tally_blocks,
            rounding_blocks: outline.rounding_blocks,
            gradients: if clipped { crate::in_flight(Stage(0), self.stages, training.staleness) } else { 1 },
            spilled_tile_bytes,
            guest_bytes: 0,
        };
        let parked = self.guest.bytes(layout.owned_rows, rows - layout.owned_rows);
        Layout { guest_bytes: parked.saturating_sub(self.idle_bytes(&layout)), ..layout }
    }

    /// What holds nothing between the stage's forward and backward pass.
    fn idle_bytes(&self, layout: &Layout) -> usize {
        let stashed = |shape| self.outline.held.stash.get(shape).unwrap_or(&0);
        let words =
            layout.matrices.iter().map(|(shape, count)| (count - stashed(shape)) * layout.words(*shape));
        4 * words.sum::<usize>() + layout.reference_bytes
    }

    /// The blocks of the scores or the batches' masses, if this stage has them.
    fn objective_blocks(&self) -> usize {
        let masses = binned::blocks_for(self.training.batches_per_epoch as usize);
        let objective = Objective::new(self.meta.labels, self.training).ok();
        objective
            .filter(|_| self.layers.end == self.model.layers())
            .map_or(0, |it| it.score_blocks().max(masses))
    }

    /// Adds up the node's needs at its worst moment.
    pub fn budget(&self) -> Budget {
        let layout = self.layout();
        let tiles = (layout.rows / self.meta.tile_rows) as u64;
        let matrices = layout
            .matrices
            .iter()
            .map(|(&shape, &count)| count as u64 * Pages::<f32>::bytes_for(layout.words(shape) as u64));
        let held = layout.matrices.values().sum::<usize>() + layout.in_flight * self.outline.spilled.len();
        let held = held + self.outline.parked_matrices;
        // A checksum for each block, and a pass's list of what each block holds.
        let checksums = tiles * (8 * held + LOAN_BYTES * layout.matrices.values().sum::<usize>()) as u64;
        let training = [
            ("activations", matrices.sum::<u64>() + checksums + 4 * layout.hub_words as u64),
            ("the next stage's stashes", layout.guest_bytes.next_multiple_of(DISK_BLOCK_BYTES) as u64),
            ("neighbours' requests", 4 * layout.told_words as u64),
            ("delta coding", self.reference_bytes(&layout)),
            ("relaying", self.relay_bytes(&layout)),
            ("fetched rows", self.fetching_bytes()),
            ("decoder", self.decoder_bytes()),
            ("held-out scores", self.curve_bytes()),
            ("messages", self.formula_bytes()),
            ("weights and optimizer", self.parameter_bytes(&layout)),
            ("learned embeddings", self.table_bytes(&layout)),
            (
                "threads' buffers",
                self.threads as u64 * self.thread_bytes(&layout) + self.exchange_bytes(&layout.exchanging),
            ),
        ];
        // What loading needs is freed before the rest is allocated.
        let [listed, copied] = Optimizer::listed_numbers(self.optimizer);
        let loading = self
            .loading_bytes()
            .max(TEXT_BYTES_A_NUMBER * listed)
            .saturating_sub(training.iter().map(|(_, bytes)| bytes).sum());
        let link_bytes = layout.window_bytes as u64 + if self.tls { TLS_LINK_BYTES } else { LINK_BYTES };
        // The kernel holds at most a window of what a link sends.
        let socket_bytes = (layout.window_bytes + layout.unread_bytes) as u64
            * (u64::from(self.partitions) + 1)
            + 2 * layout.spare_window_bytes as u64;
        let held = self.outline.mirror_widths;
        let mut items = training.to_vec();
        items.extend([
            ("graph", self.graph_bytes(&layout)),
            ("mirrors' features", 4 * self.counts.mirrors * (held.features + held.labels) as u64),
            ("loading the graph", loading),
            (LINKS, link_bytes * (u64::from(self.partitions) + 1) + layout.spare_window_bytes as u64),
            (SOCKETS, socket_bytes.saturating_sub(NEVER_RESIDENT_BYTES)),
            // As parsed, in lists that may be half empty, and in the optimizer and its twin.
            ("listed learning rates", 17 * (listed + copied)),
            ("process", process_bytes() + self.description_bytes()),
        ]);
        items.retain(|&(_, bytes)| bytes > 0);
        let spilled = layout.spilled_tile_bytes.iter().sum::<usize>() as u64;
        Budget { items, disk_bytes: layout.in_flight as u64 * tiles * spilled }
    }

    /// How many numbers there are for each entry of a parameter: versions, forecasts, moments and gradients.
    fn copies(&self, layout: &Layout) -> u64 {
        State::sets(self.optimizer, self.training.staleness) + layout.gradients as u64
    }

    /// The partition's rows of the stage's tables and its mirrors', with their ids.
    fn table_bytes(&self, layout: &Layout) -> u64 {
        let tables = self.model.tables_of(self.layers.clone());
        let side = |rows: u64| {
            let each =
                tables.iter().map(|&table| heap_bytes(4 * rows * self.model.table_width(table) as u64));
            self.copies(layout) * each.sum::<u64>() + u64::from(!tables.is_empty()) * heap_bytes(4 * rows)
        };
        side(self.counts.tiles * self.meta.tile_rows as u64) + side(self.counts.mirrors)
    }

    /// The curves whose scores this stage sorts.
    pub fn curves(&self) -> Curves {
        let sorts = self.layers.end == self.model.layers() && self.training.eval_every > 0;
        if sorts { Curves::new(self.meta, self.training) } else { Curves::default() }
    }

    /// The keys of the owned tiles and of one range, and the notes on them: as they arrive, joined, and added up.
    fn curve_bytes(&self) -> u64 {
        let (curves, replicas) = (self.curves(), self.partitions.into());
        let keys = [curves.most_keys(self.counts.tiles), curves.most_in_range(replicas)];
        let notes = 4 * curves.most_note_bytes(replicas) + 1024 * replicas;
        if curves.is_empty() { 0 } else { keys.map(Pages::<Key>::bytes_for).iter().sum::<u64>() + notes }
    }

    /// Versions, moments, gradients, packed matrices and binned sums, a step's buffers, and one tensor read from a shard.
    fn parameter_bytes(&self, layout: &Layout) -> u64 {
        let (optimizer, copies) = (self.optimizer, self.copies(layout));
        let each = self.model.replicated_of(self.layers.clone()).map(|(_, parameter)| {
            let entries = parameter.entries();
            copies * heap_bytes(4 * entries as u64)
                + (binned::blocks_for(entries) * size_of::<Block>()) as u64
        });
        let largest =
            self.model.replicated_of(0..self.model.layers()).map(|(_, it)| it.entries()).max().unwrap_or(0);
        // Each copy lists all of the model's tensors, and a shard's header names them.
        let names = 512 * copies * self.model.parameters.len() as u64;
        // A batch's means, and the text that their digest is taken of.
        let means = self.outline.mean_words;
        let measured = layout.in_flight * layout.rounding_blocks * size_of::<Block>();
        let stepping = Optimizer::buffer_bytes(optimizer, self.model, self.layers.clone());
        let preconditioners = Optimizer::preconditioners(optimizer, self.model, self.layers.clone());
        let listed = if preconditioners.is_empty() { 0 } else { names / copies };
        each.sum::<u64>()
            + preconditioners.into_iter().map(|(_, words)| heap_bytes(4 * words as u64)).sum::<u64>()
            + listed
            + ((4 * layout.in_flight + 48) * means) as u64
            + Pages::<Block>::bytes_for(2 * layout.tally_blocks as u64)
            + if measured > 0 { heap_bytes((measured + align_of::<Block>()) as u64) } else { 0 }
            + Pages::<f32>::bytes_for(layout.packed_words as u64)
            + 4 * largest as u64
            + stepping.into_iter().map(heap_bytes).sum::<u64>()
            + names
    }

    /// The references, and the last wanted columns.
    fn reference_bytes(&self, layout: &Layout) -> u64 {
        let kept = [layout.reference_bytes, 4 * layout.last_wanted_words]
            .map(|it| Pages::<i8>::bytes_for(it as u64));
        layout.delta_width.map_or(0, |_| kept[0] + kept[1])
    }

    /// A relay's lanes, and the lists of what passes through relays: as they are kept, and as they are agreed on.
    fn relay_bytes(&self, layout: &Layout) -> u64 {
        if !self.racks.relays() {
            return 0;
        }
        let Counts { forward, backward, mirrors, mirrored, relayed_totals: [passed_on, _], .. } =
            *self.counts;
        let flows = &[forward, backward][..if self.meta.symmetric { 1 } else { 2 }];
        let kept = flows.iter().map(|it| 5 * it.rows_out + 4 * it.relayed_rows).sum::<u64>();
        let agreeing = flows.iter().map(|it| 8 * it.rows_out + 12 * it.relayed_rows);
        let totals = mirrors + mirrored + passed_on;
        self.lane_bytes(&layout.exchanging) + kept + 4 * totals + agreeing.fold(20 * totals, u64::max)
    }

    fn thread_bytes(&self, layout: &Layout) -> u64 {
        let words = [layout.scratch_words, layout.tile_buffer_words, layout.share_words];
        let loss = self.model.loss.as_ref().map_or(0, |loss| loss.scratch_bytes());
        let labels = 4 * self.meta.tile_rows * self.meta.labels.outputs()
            + loss
            + (layout.tally_blocks + self.objective_blocks()) * size_of::<Block>();
        words.map(|words| Pages::<f32>::bytes_for(words as u64)).iter().sum::<u64>()
            + heap_bytes(dense::THREAD_BYTES as u64)
            + Pages::<Block>::bytes_for(layout.pass_blocks as u64)
            + (4 * PREDICTED_WORDS + NOTE_BYTES * self.outline.notes) as u64
            + (STACK_BYTES + (32 << 10) + labels) as u64
    }

    fn graph_bytes(&self, layout: &Layout) -> u64 {
        let (counts, tiles) = (self.counts, u64::from(self.meta.tiles()));
        let own_rows = counts.tiles * self.meta.tile_rows as u64;
        let flows =
            [counts.forward, counts.backward].into_iter().take(if self.meta.symmetric { 1 } else { 2 });
        let lists = flows.map(|flow| {
            // An offset and scales for each sum made here, and a row number for each received.
            let sums = own_rows + flow.rows_out;
            (own_rows + flow.local_edges + flow.remote_edges) * self.meta.edge_bytes()
                + (8 + layout.scales_a_row as u64) * sums
                + 4 * flow.rows_in
                + self.delegated_bytes(flow.delegated_edges + flow.adopted_edges)
                // Until adopted edges have joined them, the lists know their destinations.
                + if flow.adopted_edges > 0 { 4 * flow.rows_out } else { 0 }
        });
        let indexes = 2 * 8 * (tiles + u64::from(self.partitions) * (counts.tiles + 64));
        let vertices = (layout.rows * size_of::<Vertex>()) as u64 + 4 * counts.mirrors + 8 * counts.mirrored;
        lists.sum::<u64>() + indexes + vertices + 64 * tiles
    }

    fn delegated_bytes(&self, edges: u64) -> u64 {
        4 * edges * delegated_edge_words(self.meta) as u64
    }

    /// How many threads may build the routes of a node with this cap. The budget counts only one. Each further one
    /// needs room for a tile and its lists, which the matrices have yet to take. The heap may keep the room of its
    /// smaller arrays, so the cap must have that to spare.
    pub fn loading_threads(&self, cap_bytes: u64) -> usize {
        let (layout, edge_bytes) = (self.layout(), self.meta.edge_bytes());
        let matrices =
            layout.matrices.iter().map(|(&shape, &count)| (4 * count * layout.words(shape)) as u64);
        let unused = matrices.sum::<u64>().saturating_sub(self.loading_bytes());
        let spare = cap_bytes.saturating_sub(self.budget().memory_bytes());
        let kept = (256 << 10) * (12 + 2 * u64::from(self.partitions));
        // An edge as it is read, as it awaits a site, and in two tiles' lists. All of those grow by doubling.
        let each_edge = 2 * (edge_bytes + 28 + 2 * (16 + edge_bytes + self.delegated_bytes(1)));
        let needed = (self.largest_tile_edges + self.meta.tile_rows as u64) * each_edge;
        self.threads.min(1 + (unused / needed).min(spare / kept) as usize)
    }

    fn loading_bytes(&self) -> u64 {
        let counts = self.counts;
        let flows = [counts.forward, counts.backward].map(|flow| {
            16 * flow.remote_edges
                + 8 * flow.rows_in
                + 4 * flow.rows_out
                + 2 * self.delegated_bytes(flow.delegated_edges)
        });
        // The list by partition and by vertex, and one vertex's edges that await a site.
        let listed = match self.listed_mirrors {
            0 => 0,
            count => 16 * count + self.meta.vertices / 4 + 48 * count.min(self.largest_tile_edges),
        };
        let hubs = 3 * 16 * self.hubs + self.meta.vertices / 8 + 8 * counts.mirrored;
        let held = if counts.mirrors == 0 { 0 } else { self.meta.vertices / 4 + 4 * counts.mirrors };
        flows[0].max(flows[1]) + hubs + listed + held + 2 * self.largest_tile_edges * self.meta.edge_bytes()
    }

    /// The model, its tape, the program and the plan, as parsed and as JSON.
    fn description_bytes(&self) -> u64 {
        let nodes = u64::from(self.partitions) * u64::from(self.stages);
        // As text, a number takes several times its own bytes.
        let each = self.model.nodes.iter().chain(&self.model.evaluation).map(|it| 4096 + 12 * held_bytes(it));
        each.sum::<u64>()
            + PROGRAM_COPIES * self.outline.bytes
            + 1024 * (nodes + self.racks.each().len() as u64)
            + 32 * u64::from(self.meta.tiles())
            // Short lists of mirrors are on the heap, which may keep their room.
            + (8 * self.listed_mirrors).min(u64::from(self.partitions) * (256 << 10))
    }
}

/// The words in which an edge is sent to the partition that sums it: its ends, its weight and type, and its features.
pub fn delegated_edge_words(meta: &Meta) -> usize {
    meta.edge_features + if meta.weighted || meta.edge_types > 0 { 4 } else { 2 }
}

/// What the allocator takes for a block: large ones get whole pages.
pub(crate) fn heap_bytes(bytes: u64) -> u64 {
    if bytes < 64 << 10 { bytes + 32 } else { (bytes + 32).next_multiple_of(4096) }
}
