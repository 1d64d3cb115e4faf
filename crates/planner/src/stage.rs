//! The programs that stages would run, compiled on demand and summed up for the cost model.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use stratum_graph::Labels;
use stratum_job::TrainingSpec;
use stratum_kernels::binned::{self, Block};
use stratum_kernels::partials::LANES;
use stratum_model::{Model, Node, Objective, Op, Tape};
use stratum_plan::{Program, Routine, Stash};

use crate::memo::Memo;

/// Programs are large, so only those with this many of the model's operations in all are kept: about 100 MB.
const OPERATIONS_KEPT: usize = 80_000;

/// What some routines do. Flops and words are for each row; pairs are along the edges and against them.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    pub product_flops: f64,
    /// Words computed entry by entry, in cache.
    pub entry_words: f64,
    /// Words of dropout, which draws a random number for each.
    pub dropout_words: f64,
    /// Words read from main memory or written to it.
    pub streamed_words: f64,
    pub feature_words: f64,
    /// Words sent to the neighbouring stages, and received from them.
    pub handed_words: [f64; 2],
    /// The matrices that they are in.
    pub handed_matrices: [f64; 2],
    pub spilled_words: f64,
    /// Passes and exchanges.
    pub steps: f64,
    pub exchanges: [f64; 2],
    pub widest_exchange: Option<usize>,
    pub exchanged_words: [f64; 2],
    /// Those of them that are sums, which are packed, and not maxima.
    pub summed_words: [f64; 2],
    /// What a frame of each of those adds on average: its checksum, and the unused end of its streams.
    pub frame_padding_bytes: [f64; 2],
    /// What an edge costs beyond a plain sum, counted in factors.
    pub edge_factors: [f64; 2],
    /// What goes ahead of a partial sum, and what its owner answers: the grid, and any scalars.
    pub grid_bytes: [f64; 2],
    pub answered_bytes: [f64; 2],
    /// Entries of the parameters' gradients, and the bytes of their exact sums. These are not for each row.
    pub parameters: f64,
    pub summed_bytes: f64,
}

impl Work {
    fn add(&mut self, routine: &Routine, times: f64) {
        let cost = routine.row_cost();
        let inbound: usize = routine.inbound.iter().map(|&slot| routine.slots[slot]).sum();
        let nodes = routine.steps.iter().flat_map(|step| step.nodes());
        let dropped: usize =
            nodes.filter(|node| matches!(node.op, Op::Dropout { .. })).map(|node| node.width).sum();
        self.product_flops += times * cost.product_flops as f64;
        self.entry_words += times * cost.entry_words as f64;
        self.dropout_words += times * dropped as f64;
        self.streamed_words += times * cost.streamed_words as f64;
        self.feature_words += times * cost.feature_words as f64;
        self.handed_words[0] += times * cost.outbound_words as f64;
        self.handed_words[1] += times * inbound as f64;
        self.handed_matrices[0] += times * routine.outbound.len() as f64;
        self.handed_matrices[1] += times * routine.inbound.len() as f64;
        self.steps += times * routine.steps.len() as f64;
        for (node, told) in routine.exchanges().zip(routine.told_scalars()) {
            let way = usize::from(node.op.edges().is_some_and(|edges| edges.reversed));
            if !matches!(node.op, Op::Maximum(_)) {
                self.summed_words[way] += times * node.width as f64;
                let streams = if node.width < LANES { 1 } else { LANES };
                self.frame_padding_bytes[way] += times * (8 + 2 * streams) as f64;
                self.answered_bytes[way] += times * (1 + 4 * told) as f64;
                self.grid_bytes[way] += times;
            }
            self.exchanges[way] += times;
            self.widest_exchange = self.widest_exchange.max(Some(node.width));
            self.edge_factors[way] += times * edge_factors(node, told) as f64;
            self.exchanged_words[way] += times * node.width as f64;
        }
    }
}

/// `told` is how many scalars a destination has. Comparing 32 columns costs about as much as a factor.
fn edge_factors(node: &Node, told: usize) -> usize {
    match node.op {
        Op::Aggregate(edges) => usize::from(edges.weighted || edges.edge_type.is_some()),
        Op::Attend(attention) => 1 + if attention.edges.reversed { told } else { told / 2 },
        _ => 1 + node.width / 32,
    }
}

/// A stage's first layer, and how it and each later one stashes.
type Key = (usize, Vec<Stash>);

/// Weighs a program by its layers.
#[derive(Clone)]
struct Layers;

impl Weighter<Key, Arc<Program>> for Layers {
    fn weight(&self, (_, stash): &Key, _: &Arc<Program>) -> u64 {
        stash.len() as u64
    }
}

/// A model's programs.
pub(crate) struct Programs {
    pub model: Model,
    tape: Tape,
    evaluations_a_batch: f64,
    /// What the last stage adds up in a batch for its loss and scores.
    tally_blocks: f64,
    recent: Cache<Key, Arc<Program>, Layers>,
    works: Memo<Key, Work>,
}

impl Programs {
    /// Evaluation counts as work only if every epoch has it, so that the prediction is of a usual epoch.
    pub fn new(model: Model, labels: Labels, training: &TrainingSpec) -> Result<Self> {
        let evaluations_a_batch = f64::from(training.eval_every == 1) / training.batches_per_epoch as f64;
        let score_blocks = Objective::new(labels, training)?.score_blocks();
        let layers_kept = (OPERATIONS_KEPT * model.layers() / model.nodes.len()) as u64;
        Ok(Self {
            tape: Tape::new(&model, training.precision),
            evaluations_a_batch,
            tally_blocks: 1.0 + evaluations_a_batch * score_blocks as f64,
            recent: Cache::with_weighter(256, layers_kept, Layers),
            works: Memo::default(),
            model,
        })
    }

    /// `stash` has an entry for each of `layers`.
    pub fn program(&self, layers: &Range<usize>, stash: &[Stash]) -> Arc<Program> {
        let compile = || {
            let mut whole = vec![Stash::Keep; self.model.layers()];
            whole[layers.clone()].copy_from_slice(stash);
            Ok::<_, Infallible>(Arc::new(Program::compile(&self.model, &self.tape, layers.clone(), &whole)))
        };
        let Ok(program) = self.recent.get_or_insert_with(&(layers.start, stash.to_vec()), compile);
        program
    }

    /// The stage's work for a batch.
    pub fn work(&self, layers: &Range<usize>, stash: &[Stash]) -> Work {
        *self.works.get((layers.start, stash.to_vec()), |_| {
            let program = self.program(layers, stash);
            let parameters: Vec<_> =
                self.model.parameters_of(layers.clone()).map(|(_, it)| it.entries()).collect();
            let blocks: usize = parameters.iter().copied().map(binned::blocks_for).sum();
            let tally = if layers.end == self.model.layers() { self.tally_blocks } else { 0.0 };
            let spilled = program.spilled.iter().copied();
            let mut work = Work {
                parameters: parameters.iter().sum::<usize>() as f64,
                summed_bytes: (blocks as f64 + tally) * size_of::<Block>() as f64,
                spilled_words: spilled.sum::<usize>() as f64,
                ..Work::default()
            };
            work.add(&program.forward, 1.0);
            work.add(&program.backward, 1.0);
            work.add(&program.evaluate, self.evaluations_a_batch);
            work
        })
    }
}
