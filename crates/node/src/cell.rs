//! One cell of the plan: a partition's rows, a stage's layers, and everything that the budget names.
//!
//! It is built once and outlives generations, so recovery reloads only weights.

use anyhow::{Result, ensure};
use stratum_base::Stage;
use stratum_graph::Dataset;
use stratum_model::rows::Context;
use stratum_model::{Objective, Op, Optimizer, State, Tape, Weights, diverged};
use stratum_plan::{Demand, Layout, Program, Routine, Step};

use crate::collective::Replicas;
use crate::control::Setup;
use crate::crew::Crew;
use crate::exchange::{Exchange, Grids};
use crate::messages::Columns;
use crate::part::Part;
use crate::pass::{Pass, Prediction, Sums};
use crate::pool::{Matrix, Pool};
use crate::stash::Stash;
use crate::timeline::Timeline;

/// The part of a cell that never changes.
pub(crate) struct Cell {
    pub setup: Setup,
    pub stage: Stage,
    pub program: Program,
    pub layout: Layout,
    pub optimizer: Optimizer,
    pub part: Part,
    pub crew: Crew,
    pub pool: Pool,
    stash: Stash,
}

/// The part that training writes to.
pub(crate) struct Memory {
    pub state: State,
    pub objective: Objective,
    pub sums: Sums,
    /// Batches take these in turn.
    pub gradients: Vec<Weights>,
    transposes: Weights,
    grids: Grids,
    /// Other partitions' scalars, for attention and a maximum's gradient.
    told: Vec<f32>,
}

/// One run of a routine.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub routine: &'a Routine,
    /// The name of its passes on the timeline.
    pub name: &'static str,
    pub version: u64,
    /// None when evaluating.
    pub batch: Option<u64>,
    pub epoch: u64,
    pub prediction: Option<&'a Prediction>,
}

impl Cell {
    pub fn load(setup: Setup) -> Result<(Self, Memory)> {
        ensure!(stratum_kernels::computes_known_bits(), "this processor does not compute the known bits");
        let Setup { plan, model, training, .. } = &setup;
        let (partition, stage) = plan.cell_of(setup.node);
        let (layers, threads) = (plan.layers[stage.index()].clone(), plan.cells[setup.node.index()].threads);
        let program = Program::compile(model, &Tape::new(model), layers.clone(), &plan.stash);
        let dataset = Dataset::open(&setup.dataset)?;
        let is_same = dataset.meta().fingerprint == setup.fingerprint;
        ensure!(is_same, "{} is no longer the dataset that the run began with", setup.dataset.display());
        let part = Part::load(dataset, plan, partition)?;
        let meta = part.dataset.meta();
        let layout = Demand {
            meta,
            model,
            training,
            optimizer: &setup.optimizer,
            program: &program,
            layers: layers.clone(),
            stage,
            stages: plan.stages(),
            partitions: plan.partitions(),
            counts: &plan.counts[partition.index()],
            hubs: plan.hubs,
            largest_tile_edges: plan.largest_tile_edges,
            threads,
        }
        .layout();

        let zeros = || Weights::zeros(model, layers.clone());
        let memory = Memory {
            state: State::empty(model, layers.clone(), &setup.optimizer, training.staleness),
            objective: Objective::new(meta.labels, training)?,
            sums: Sums::new(model, layers.clone(), &layout)?,
            gradients: (0..layout.gradients).map(|_| zeros()).collect(),
            transposes: zeros(),
            grids: Grids::new(&part),
            told: vec![0.0; layout.told_words],
        };
        let optimizer = Optimizer::new(&setup.optimizer, model, training.batches_per_epoch)?;
        let stash = Stash::new(&layout, part.blocks(), &setup.outbox.join(format!("spill-{}", setup.node)))?;
        let (crew, pool) = (Crew::new(&layout, threads)?, Pool::new(&layout)?);
        Ok((Self { setup, stage, program, layout, optimizer, part, crew, pool, stash }, memory))
    }

    /// Takes a routine's steps. `slots` holds its inbound and stashed matrices, and is left with its results.
    pub fn run(
        &self,
        run: Run,
        slots: &mut [Option<Matrix>],
        memory: &mut Memory,
        replicas: Replicas,
        timeline: &Timeline,
    ) -> Result<()> {
        for step in &run.routine.steps {
            for &slot in &step.acquire {
                slots[slot] = Some(self.pool.take(run.routine.slots[slot])?);
            }
            let name = if step.exchange().is_some() { "exchange" } else { run.name };
            let _timer = timeline.time(name, run.batch.unwrap_or(run.version));
            match step.exchange() {
                Some(_) => self.exchange(run, step, slots, memory, replicas)?,
                None => self.pass(run, step, slots, memory, replicas)?,
            }
            step.release.iter().for_each(|&slot| slots[slot] = None);
        }
        Ok(())
    }

    fn pass(
        &self,
        run: Run,
        step: &Step,
        slots: &mut [Option<Matrix>],
        memory: &mut Memory,
        replicas: Replicas,
    ) -> Result<()> {
        let Memory { state, objective, sums, transposes, .. } = memory;
        let weights = match run.batch {
            Some(_) => state.training_weights(run.version)?,
            None => state.weights(run.version)?,
        };
        step.nodes().for_each(|node| transposes.prepare_transpose(&self.setup.model, weights, &node.op));
        let context =
            Context { weights, transposes, objective, seed: self.setup.training.seed, batch: run.batch };
        let Run { routine, prediction, .. } = run;
        Pass { part: &self.part, routine, step, context, stash: &self.stash, prediction }
            .run(replicas, slots, sums)
    }

    fn exchange(
        &self,
        run: Run,
        step: &Step,
        slots: &mut [Option<Matrix>],
        Memory { grids, told, .. }: &mut Memory,
        replicas: Replicas,
    ) -> Result<()> {
        let (instruction, node) = (&step.instructions[0], step.exchange().expect("the step is an exchange"));
        let slot = |place: &stratum_plan::Place| place.slot().expect("an exchange works on whole matrices");
        let output = instruction.output.as_ref().map(slot).expect("an exchange has a result");
        let mut out = slots[output].take().expect("it was acquired");
        let inputs = instruction.inputs.iter().flat_map(|place| &slots[slot(place)]);
        let inputs = Vec::from_iter(inputs.map(|matrix| Columns(&matrix.rows, matrix.width)));

        let (part, round_tiles, width, x) = (&self.part, self.layout.round_tiles, node.width, inputs[0].0);
        let edges = node.op.edges().expect("an exchange follows edges");
        let exchange = Exchange { replicas, part, round_tiles, edges, width, x, peaks: &[], messages: None };
        match (&node.op, &inputs[1..]) {
            (Op::Aggregate(_), &[Columns(peaks, _)]) => {
                Exchange { peaks, ..exchange }.run(&mut out.rows, grids)?
            }
            (Op::Maximum(_), &[Columns(names, _)]) => exchange.maximum(&mut out.rows, names)?,
            (op, &[beside, own, Columns(peaks, _)]) => {
                Exchange { peaks, ..exchange }.sum_messages(&mut out.rows, op, [beside, own], told, grids)?
            }
            (other, _) => unreachable!("{other:?} is no exchange"),
        }
        let what = if run.name == "backward" { "a gradient" } else { "an activation" };
        ensure!(grids.are_finite(), diverged(&self.setup.model, what, node.layer, run.epoch));
        slots[output] = Some(out);
        Ok(())
    }
}
