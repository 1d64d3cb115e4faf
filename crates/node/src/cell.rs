//! One cell of the plan: a partition's rows, a stage's layers, and everything that the budget names.
//!
//! It outlives generations, so recovery reloads only weights. It is built again only when [tiles move](crate::moving).

use std::sync::Mutex;

use anyhow::{Result, ensure};
use stratum_base::Stage;
use stratum_control::Setup;
use stratum_graph::Dataset;
use stratum_job::TrainingSpec;
use stratum_model::links::Links;
use stratum_model::means::Means;
use stratum_model::{HeldRows, Objective, Optimizer, Packed, State, Tape, Weights};
use stratum_plan::{AmendmentId, Layout, MirrorWidths, Plan, Program, Workload};

use crate::arithmetic::{self, WRONG_ARITHMETIC};
use crate::collective::Replicas;
use crate::decoder::Decoder;
use crate::exchange::References;
use crate::exchange::Scales;
use crate::fetch::{Fetcher, Peers};
use crate::generation::{Generation, NoDataset};
use crate::mesh::Mesh;
use crate::parking::Parking;
use crate::part::Part;
use crate::pool::Pool;
use crate::seals::{Guarded, ensure_intact};
use crate::sorting::Sorter;
use crate::spill::Spill;
use crate::sums::Sums;
use crate::tables::MirrorRows;
use crate::workers::Workers;

/// The part of a cell that training only reads.
pub(crate) struct Cell {
    pub setup: Setup,
    /// What the setup's plan has been changed by.
    pub amendment: AmendmentId,
    pub stage: Stage,
    pub program: Program,
    pub layout: Layout,
    pub optimizer: Optimizer,
    pub part: Part,
    pub workers: Workers,
    pub pool: Pool,
    pub spill: Spill,
    pub references: Mutex<References>,
    /// Second copies of what every epoch obeys. A bit that flipped in it would spoil all the rest of a run.
    twins: (Program, Optimizer, TrainingSpec),
}

/// The part that training writes to.
pub(crate) struct Memory {
    pub state: State,
    pub objective: Objective,
    pub sums: Sums,
    /// Batches take these in turn.
    pub gradients: Vec<Weights>,
    pub mirror_rows: MirrorRows,
    /// The checksum of the tables' gradients, on both sides, which a backward pass adds to directly.
    pub table_checksum: u32,
    /// The means of the routine that ran last, and of its batch's forward pass.
    pub means: Guarded<Means>,
    pub packed: Packed,
    pub scales: Scales,
    /// The finished sums of the rows that other partitions mirror.
    pub hub_sums: Vec<f32>,
    /// What other partitions' vertices have told: their wanted columns, or scalars for attention and maxima.
    pub told: Vec<f32>,
    pub fetcher: Fetcher,
    /// In the last stage, if the job predicts links.
    pub decoder: Option<Decoder>,
    pub sorter: Sorter,
    pub parking: Parking,
}

/// This process's limit on its address space.
fn cap_bytes() -> u64 {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call only fills `limit`. If it fails, no memory counts as spare.
    unsafe { libc::getrlimit(libc::RLIMIT_AS, &mut limit) };
    limit.rlim_cur
}

impl Cell {
    pub fn load(setup: Setup) -> Result<(Self, Memory)> {
        Self::build(setup, None)
    }

    /// Frees all but the weights, and builds the cell of the `plan` with this `amendment`.
    pub fn amended(
        self,
        memory: Memory,
        amendment: AmendmentId,
        plan: impl FnOnce() -> Result<Plan>,
    ) -> Result<(Self, Memory)> {
        let (setup, layout) = {
            let cell = self;
            (cell.setup, cell.layout)
        };
        let state = { memory }.state;
        let (cell, memory) = Self::build(Setup { plan: plan()?, ..setup }, Some(state))?;
        Ok((Self { amendment, layout: cell.layout.with_links_of(&layout), ..cell }, memory))
    }

    fn build(mut setup: Setup, weights: Option<State>) -> Result<(Self, Memory)> {
        ensure!(stratum_kernels::computes_known_bits(), WRONG_ARITHMETIC);
        // The partition keeps only its own part of the list.
        let listed = std::mem::take(&mut setup.plan.listed);
        let Setup { plan, model, training, .. } = &setup;
        let (partition, stage) = plan.cell_of(setup.node);
        let (layers, threads) = (plan.layers[stage.index()].clone(), plan.cells[setup.node.index()].threads);
        let dataset = Dataset::open(&setup.dataset).map_err(NoDataset)?;
        let is_same = dataset.meta().trains_like(&setup.meta);
        ensure!(is_same, "{} is no longer the dataset that the run began with", setup.dataset.display());
        setup.stamp.iter().try_for_each(|stamp| dataset.hold_to(stamp)).map_err(NoDataset)?;
        let tape = Tape::for_job(model, training, dataset.meta().labels);
        let program = Program::compile(model, &tape, layers.clone(), &plan.stash);
        drop(tape);
        let parked = program.parked();
        let may_park = parked == plan.parked_by(stage) && (parked.is_empty() || training.staleness == 0);
        ensure!(may_park, "the plan parks other stashes than stage {} can", stage.0);
        let held = MirrorWidths::of(dataset.meta(), &program);
        // A cached copy may be of an earlier import, which knew less of the same graph.
        let meta = &setup.meta.clone();
        let workload = Workload { meta, model, training, optimizer: &setup.optimizer, tls: setup.tls };
        let demand = workload.demand(plan, setup.node, &program);
        let part = Part::load(dataset, plan, listed, partition, held, demand.loading_threads(cap_bytes()))?;
        let layout = demand.layout();

        let has_tables = !model.tables_of(layers.clone()).is_empty();
        let [held, mirrored] =
            part.vertices_by_side().map(|side| HeldRows::of(if has_tables { side } else { &[] }));
        let state = |zeros: fn(&_, _, &_) -> _, held| {
            State::empty(zeros, model, layers.clone(), held, &setup.optimizer, training.staleness)
        };
        let memory = Memory {
            mirror_rows: MirrorRows {
                gradients: (0..layout.gradients)
                    .map(|_| Weights::zero_rows(model, layers.clone(), &mirrored))
                    .collect(),
                state: state(Weights::zero_rows, mirrored),
            },
            gradients: (0..layout.gradients).map(|_| Weights::zeros(model, layers.clone(), &held)).collect(),
            table_checksum: 0,
            state: weights.unwrap_or_else(|| state(Weights::zeros, held)),
            objective: Objective::new(meta.labels, training)?.for_model(model),
            sums: Sums::new(model, layers.clone(), &layout)?,
            means: Guarded::new(Means::new()),
            packed: Packed::new(layout.packed_words)?,
            scales: Scales::new(&part, &layout),
            hub_sums: vec![0.0; layout.hub_words],
            told: vec![0.0; layout.told_words],
            fetcher: Fetcher::new(layout.fetching.rows, layout.fetching.words)?,
            decoder: demand
                .links()
                .map(|links| Decoder::new(links.knowing(setup.likeness.as_ref()), &part, threads))
                .transpose()?,
            sorter: Sorter::new(demand.curves(), demand.counts.tiles, plan.partitions())?,
            parking: Parking::new(&layout, program.forward.parks.len())?,
        };
        let optimizer = Optimizer::new(&setup.optimizer, model, training.batches_per_epoch)?;
        let spill = Spill::new(&layout, part.blocks(), &setup.outbox.join(format!("spill-{}", setup.node)))?;
        let (pool, workers) = (Pool::new(&layout, &part, threads)?, Workers::new(&layout, threads)?);
        let references = Mutex::new(References::new(&layout)?);
        let twins = (program.clone(), optimizer.clone(), training.clone());
        let amendment = AmendmentId::NONE;
        Ok((
            Self {
                setup,
                amendment,
                stage,
                program,
                layout,
                optimizer,
                part,
                workers,
                pool,
                spill,
                references,
                twins,
            },
            memory,
        ))
    }

    pub fn peers<'a>(&'a self, replicas: Replicas<'a>) -> Peers<'a> {
        Peers { replicas, part: &self.part, owners: &self.setup.plan.owners }
    }

    /// Swaps the edges that are summed away from both their ends, and tells relays what passes through them. Any replica
    /// may be new, so each generation does.
    pub fn swap_edges(&mut self, mesh: &Mesh, generation: &Generation) -> Result<()> {
        let (replicas, plan) = (Replicas { mesh, workers: &self.workers, generation }, &self.setup.plan);
        if plan.counts.iter().any(|counts| counts.listed > 0) {
            self.part.swap_edges(replicas, plan)?;
        }
        if plan.racks.relays() {
            self.part.meet_relays(replicas, plan)?;
        }
        // Like the tiles, they are part of no epoch.
        mesh.move_bytes_sent(&mut Default::default());
        self.workers.take_link_wait();
        Ok(())
    }

    /// Checks what is only ever read. An epoch is acknowledged only after this.
    pub fn verify_constants(&self, memory: &Memory) -> Result<()> {
        let (program, optimizer, training) = &self.twins;
        let agree = (program, optimizer, training) == (&self.program, &self.optimizer, &self.setup.training);
        ensure_intact(agree, "the job")?;
        if let Some(decoder) = &memory.decoder {
            let twin = Links::new(&self.setup.model, &self.setup.meta, training)?;
            let twin = twin.map(|it| it.knowing(self.setup.likeness.as_ref()));
            ensure_intact(twin.as_ref() == Some(&decoder.links), "the job")?;
        }
        self.part.verify(&self.workers)?;
        memory.objective.verify()
    }

    /// Has every thread compute known bits again, as a processor can go bad in the middle of a run.
    pub fn verify_arithmetic(&self, generation: &Generation) -> Result<()> {
        self.workers.run(generation, usize::MAX, |_| arithmetic::test())
    }

    /// Checks all that would have been checked later, before it is given up: when tiles move, or a generation fails.
    ///
    /// A flipped bit can make a number overflow on another node first. Without this, the learning rate would
    /// get the blame, and the bad machine none.
    pub fn verify_all(&self, memory: &Memory) -> Result<()> {
        memory.state.verify(&self.setup.model)?;
        memory.mirror_rows.state.verify(&self.setup.model)?;
        memory.packed.verify()?;
        self.verify_constants(memory)?;
        self.pool.unchecked().try_for_each(|matrix| matrix.verify(0..matrix.used_words()))
    }
}
