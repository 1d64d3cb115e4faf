//! The programs that stages would run, compiled on demand and summed up for the cost model.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use quick_cache::sync::Cache;
use quick_cache::{OptionsBuilder, Weighter};
use stratum_base::progress;
use stratum_graph::Meta;
use stratum_job::{Job, OptimizerSpec};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::packing::PIECE;
use stratum_model::curves::Curves;
use stratum_model::links::Links;
use stratum_model::{Model, Objective, Op, Optimizer, Tape, Type};
use stratum_plan::{Outline, Parked, Program, Routine, Stash};

use crate::checkpoints::SetBytes;
use crate::fetching::Fetches;
use crate::prices::{Bill, Unit};
use crate::{bills, delta_coding};

/// Programs are large, so only their summaries are kept, up to about this much.
const SUMMARY_BYTES_KEPT: u64 = 100 << 20;

/// The share of its bound that an exchange sends with new weights, and with trained ones before a ReLU.
const PACKED_SHARE: [f64; 2] = [0.95, 0.62];
/// The steps in which the gap between those two shrinks by a factor of e.
const STEPS_TO_SPARSITY: f64 = 2.0;
/// The share of a dropped entry's bits that is saved.
const DROPPED_SHARE: f64 = 0.9;

/// What some routines do. Words are for each row; pairs are along the edges and against them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    /// What a row costs in the passes, and in finishing its sums.
    pub row: Bill,
    /// What an edge costs if its row is in cache, and the words that are fetched if it is not.
    pub edge: [Bill; 2],
    pub gathered_words: [f64; 2],
    /// Words sent to the neighbouring stages, and received from them.
    pub handed_words: [f64; 2],
    /// The matrices that they are in.
    pub handed_matrices: [f64; 2],
    pub spilled_words: f64,
    /// What goes to the stage before and comes back, and in how many matrices.
    pub parked: Parked,
    pub parked_matrices: f64,
    /// Passes and exchanges.
    pub steps: f64,
    pub exchanges: [f64; 2],
    pub widest_exchange: Option<usize>,
    /// Words of the results, which go to mirrors.
    pub finished_words: [f64; 2],
    /// Words of partial maxima, and columns of partial sums, which are packed.
    pub maximum_words: [f64; 2],
    pub summed_words: [f64; 2],
    /// Those of the columns whose terms come from rounded rows. Attention's keep more bits, and are not among them.
    pub summed_rounded: [f64; 2],
    /// Those of them whose rows have 16 bits, and whose sums have up to 8 more than from 8-bit rows.
    pub summed_int16: [f64; 2],
    /// The columns that delta coding would code, and those of them that have a layer before them in the stage.
    pub delta_words: [f64; 2],
    pub following_words: [f64; 2],
    /// Those of the latter of which owners tell whether they are wanted.
    pub following_wanted: [f64; 2],
    /// The pieces that their rows are packed in, each with a header.
    pub packed_pieces: [f64; 2],
    /// What goes ahead of a partial sum, and what its owner answers: the scale, and any scalars or wanted columns.
    pub scale_bytes: [f64; 2],
    pub answered_bytes: [f64; 2],
    /// Entries of the parameters' gradients, and the bytes of their exact sums. These are not for each row.
    pub parameters: f64,
    pub summed_bytes: f64,
    /// The optimizer's matrix products, which every replica takes on one thread.
    pub step_flops: f64,
    pub fetches: Fetches,
    /// The columns of the stage's tables. A node steps its own vertices' rows, and its mirrors'.
    pub table_words: f64,
    /// The held-out scores that are sorted, and how often.
    pub curves: Curves,
    pub sorts: f64,
}

impl Work {
    fn add(&mut self, routine: &Routine, times: f64) {
        for step in routine.steps.iter().filter(|step| step.is_pass()) {
            self.row = self.row + bills::pass_row(routine, step) * times;
        }
        for (words, slots) in self.handed_words.iter_mut().zip([&routine.outbound, &routine.inbound]) {
            *words += times * slots.iter().map(|&slot| routine.slots[slot].width).sum::<usize>() as f64;
        }
        self.handed_matrices[0] += times * routine.outbound.len() as f64;
        self.handed_matrices[1] += times * routine.inbound.len() as f64;
        self.summed_bytes += times * (routine.mean_widths().sum::<usize>() * size_of::<Block>()) as f64;
        self.steps += times * routine.steps.len() as f64;
        for step in &routine.steps {
            if let Some((node, words)) = step.nodes().next().zip(routine.fetched_words(step)) {
                self.fetches.add_messages(node, words, times);
            }
            for _ in step.nodes().filter(|node| matches!(node.op, Op::Embedding(_))) {
                self.fetches.add_look_up(times);
            }
        }
        let (delta_width, mut follows) = (routine.delta_width(), false);
        for (node, told) in routine.exchanges().zip(routine.told_words()) {
            let way = usize::from(node.op.edges().is_some_and(|edges| edges.reversed));
            if let Some(width) = node.delta_width().filter(|&width| Some(width) == delta_width) {
                self.delta_words[way] += times * width as f64;
                self.following_words[way] += times * width as f64 * f64::from(follows);
                self.following_wanted[way] += times * width as f64 * f64::from(follows && told > 0);
                follows = true;
            }
            self.answered_bytes[way] += times * (4 * told) as f64;
            if node.op.is_maximum() {
                self.maximum_words[way] += times * node.width as f64;
            } else {
                let has_short_terms = node.types.operand.is_rounded() && node.op.has_short_terms();
                let rounded = times * node.width as f64 * f64::from(has_short_terms);
                self.summed_rounded[way] += rounded;
                self.summed_int16[way] += rounded * f64::from(node.types.operand == Type::Int16);
                self.summed_words[way] += times * node.width as f64;
                self.answered_bytes[way] += times * node.scales_a_row() as f64;
                self.scale_bytes[way] += times * node.scales_a_row() as f64;
            }
            self.exchanges[way] += times;
            self.packed_pieces[way] += times * node.width.div_ceil(PIECE) as f64;
            self.widest_exchange = self.widest_exchange.max(Some(node.width));
            self.row = self.row
                + Bill::of([(Unit::SummedRow, 1.0), (Unit::SummedColumn, node.width as f64)]) * times;
            self.edge[way] = self.edge[way] + bills::edge(node, told) * times;
            self.gathered_words[way] += times * node.types.operand.words(node.width) as f64;
            self.finished_words[way] += times * node.words() as f64;
        }
    }
}

/// A stage's first layer, and how it and each later one stashes.
type Key = (usize, Vec<Stash>);

/// All that the search reads of a program.
struct Summary {
    outline: Arc<Outline>,
    work: Work,
}

/// Weighs a summary with its key, roughly.
#[derive(Clone)]
struct Bytes;

impl Weighter<Key, Arc<Summary>> for Bytes {
    fn weight(&self, (_, stash): &Key, _: &Arc<Summary>) -> u64 {
        (size_of::<Summary>() + 2048 + 16 * stash.len()) as u64
    }
}

/// What an epoch has besides training, for each of its batches.
#[derive(Clone, Copy)]
struct Epoch {
    evaluations: f64,
    /// What the last stage adds up for its loss and scores.
    tally_blocks: f64,
}

/// A model's programs.
pub(crate) struct Programs {
    pub model: Model,
    pub set_bytes: SetBytes,
    tape: Tape,
    optimizer: OptimizerSpec,
    meta: Meta,
    links: Option<Links>,
    curves: Curves,
    batches: u64,
    /// A usual epoch, and the one that sends the most.
    usual: Epoch,
    heaviest: Epoch,
    /// The share of the most that an exchange can send which it is expected to.
    pub packed_share: f64,
    /// The share of its sums that the sum before predicts.
    pub resemblance: f64,
    /// Whether tiles may move between partitions, if there are several.
    pub may_move_tiles: bool,
    summaries: Cache<Key, Arc<Summary>, Bytes>,
}

impl Programs {
    /// Evaluation counts as work only if every epoch has it, so that the prediction is of a usual epoch.
    pub fn new(model: Model, meta: &Meta, job @ Job { optimizer, training, .. }: &Job) -> Result<Self> {
        let (batches, score_blocks) =
            (training.batches_per_epoch, Objective::new(meta.labels, training)?.score_blocks());
        let epoch = |evaluates: bool, more_blocks: usize| Epoch {
            evaluations: f64::from(evaluates) / batches as f64,
            tally_blocks: 1.0 + (usize::from(evaluates) * score_blocks + more_blocks) as f64 / batches as f64,
        };
        // The first epoch after a start also adds up what each batch's loss is divided by.
        let mass_blocks = score_blocks.max(binned::blocks_for(batches as usize));
        // A shard takes nothing that outweighs its own share.
        let room = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(256)
            .weight_capacity(SUMMARY_BYTES_KEPT)
            .build()?;
        Ok(Self {
            tape: progress::bounded(|| Tape::for_job(&model, training, meta.labels)),
            set_bytes: SetBytes::of(&model, optimizer),
            optimizer: optimizer.clone(),
            usual: epoch(training.eval_every == 1, 0),
            heaviest: epoch(training.eval_every > 0, mass_blocks),
            packed_share: packed_share(&model, training.epochs * batches),
            resemblance: delta_coding::resemblance(&model),
            may_move_tiles: crate::rebalance::may_move_tiles(job, &model),
            summaries: Cache::with_options(room, Bytes, Default::default(), Default::default()),
            meta: meta.clone(),
            links: Links::new(&model, meta, training)?,
            curves: Curves::new(meta, training),
            batches,
            model,
        })
    }

    /// `stash` has an entry for each of `layers`.
    pub fn program(&self, layers: &Range<usize>, stash: &[Stash]) -> Program {
        let mut whole = vec![Stash::Keep; self.model.layers()];
        whole[layers.clone()].copy_from_slice(stash);
        progress::bounded(|| Program::compile(&self.model, &self.tape, layers.clone(), &whole))
    }

    fn summary(&self, layers: &Range<usize>, stash: &[Stash]) -> Arc<Summary> {
        let summarize = || {
            let program = self.program(layers, stash);
            let outline = Arc::new(Outline::of(&program, &self.model, &self.meta));
            let work = self.work_in(self.usual, layers, &program);
            progress::note();
            Ok::<_, Infallible>(Arc::new(Summary { outline, work }))
        };
        let Ok(summary) = self.summaries.get_or_insert_with(&(layers.start, stash.to_vec()), summarize);
        summary
    }

    /// What budgets read of that program.
    pub fn outline(&self, layers: &Range<usize>, stash: &[Stash]) -> Arc<Outline> {
        self.summary(layers, stash).outline.clone()
    }

    /// The stage's work for a batch of a usual epoch.
    pub fn work(&self, layers: &Range<usize>, stash: &[Stash]) -> Work {
        self.summary(layers, stash).work
    }

    /// The same in the epoch that sends the most.
    pub fn heaviest_work(&self, layers: &Range<usize>, stash: &[Stash]) -> Work {
        self.work_in(self.heaviest, layers, &self.program(layers, stash))
    }

    fn work_in(&self, epoch: Epoch, layers: &Range<usize>, program: &Program) -> Work {
        let parameters: Vec<_> =
            self.model.replicated_of(layers.clone()).map(|(_, it)| it.entries()).collect();
        let blocks: usize = parameters.iter().copied().map(binned::blocks_for).sum();
        let tally = if layers.end == self.model.layers() { epoch.tally_blocks } else { 0.0 };
        let (blocks, spilled) = (blocks + program.rounding.blocks(), program.spilled.iter().copied());
        let mut work = Work {
            parameters: parameters.iter().sum::<usize>() as f64,
            step_flops: Optimizer::product_flops(&self.optimizer, &self.model, layers.clone()),
            summed_bytes: (blocks as f64 + tally) * size_of::<Block>() as f64,
            spilled_words: spilled.sum::<usize>() as f64,
            parked: program.parked(),
            parked_matrices: program.forward.parks.len() as f64,
            ..Work::default()
        };
        if layers.end == self.model.layers() && !self.curves.is_empty() {
            (work.curves, work.sorts) = (self.curves, epoch.evaluations);
        }
        work.add(&program.forward, 1.0);
        work.add(&program.backward, 1.0);
        work.add(&program.evaluate, epoch.evaluations);
        work.fetches.count_edges(self.meta.edges);
        if let Some(links) = self.links.as_ref().filter(|_| layers.end == self.model.layers()) {
            work.fetches.add_pairs(links, &self.meta, self.batches, epoch.evaluations);
            work.summed_bytes += work.fetches.summed_bytes;
        }
        for table in self.model.tables_of(layers.clone()) {
            work.table_words += self.model.table_width(table) as f64;
            work.summed_bytes += size_of::<Block>() as f64;
        }
        work
    }
}

/// Exchanges leave out zeros and masked columns. Dropout makes those from the start, and ReLUs make ever more
/// as they are trained. This is the mean over a run of so many `steps`.
fn packed_share(model: &Model, steps: u64) -> f64 {
    let ops = || model.nodes.iter().map(|node| &node.op);
    let dropped =
        ops().map(|op| if let Op::Dropout { chance, .. } = op { *chance } else { 0.0 }).fold(0.0, f32::max);
    let trained = if ops().any(|op| *op == Op::Gate(0.0)) { PACKED_SHARE[1] } else { PACKED_SHARE[0] };
    let age = steps.max(1) as f64 / STEPS_TO_SPARSITY;
    let untrained = (1.0 - (-age).exp()) / age;
    (trained + untrained * (PACKED_SHARE[0] - trained)) * (1.0 - DROPPED_SHARE * f64::from(dropped))
}
