//! The programs that stages would run, each compiled once and summed up for the cost model.

use std::ops::Range;
use std::sync::Arc;

use stratum_job::TrainingSpec;
use stratum_model::{Model, Op, Tape};
use stratum_plan::{Program, Routine, Stash};

use crate::memo::Memo;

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
    pub spilled_words: f64,
    /// Passes and exchanges.
    pub steps: f64,
    pub exchanges: [f64; 2],
    pub exchanged_words: [f64; 2],
    /// Entries of the parameters' gradients. This is not for each row.
    pub parameters: f64,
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
        self.steps += times * routine.steps.len() as f64;
        for node in routine.exchanges() {
            let way = usize::from(matches!(node.op, Op::Aggregate(edges) if edges.reversed));
            self.exchanges[way] += times;
            self.exchanged_words[way] += times * node.width as f64;
        }
    }
}

/// A stage's program, and its work for a batch.
pub(crate) struct Compiled {
    pub program: Program,
    pub work: Work,
}

/// A model's programs.
pub(crate) struct Programs {
    pub model: Model,
    tape: Tape,
    evaluations_a_batch: f64,
    known: Memo<(usize, Vec<Stash>), Compiled>,
}

impl Programs {
    /// Evaluation counts as work only if every epoch has it, so that the prediction is of a usual epoch.
    pub fn new(model: Model, training: &TrainingSpec) -> Self {
        let evaluations_a_batch = f64::from(training.eval_every == 1) / training.batches_per_epoch as f64;
        Self { tape: Tape::new(&model), model, evaluations_a_batch, known: Memo::default() }
    }

    /// `stash` has an entry for each of `layers`.
    pub fn get(&self, layers: &Range<usize>, stash: &[Stash]) -> Arc<Compiled> {
        self.known.get((layers.start, stash.to_vec()), |_| {
            let mut whole = vec![Stash::Keep; self.model.layers()];
            whole[layers.clone()].copy_from_slice(stash);
            let program = Program::compile(&self.model, &self.tape, layers.clone(), &whole);
            let parameters =
                self.model.parameters_of(layers.clone()).map(|(_, parameter)| parameter.entries());
            let spilled = program.saved.iter().filter(|saved| saved.spilled).map(|saved| saved.width);
            let mut work = Work {
                parameters: parameters.sum::<usize>() as f64,
                spilled_words: spilled.sum::<usize>() as f64,
                ..Work::default()
            };
            work.add(&program.forward, 1.0);
            work.add(&program.backward, 1.0);
            work.add(&program.evaluate, self.evaluations_a_batch);
            Compiled { program, work }
        })
    }
}
