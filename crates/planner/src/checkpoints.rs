//! How large a job's checkpoints are, and how many of them can lie in each place at once.

use stratum_base::ThirdHolders;
use stratum_job::{BestBy, Job, KeepEpochs, Launcher, OptimizerSpec};
use stratum_model::{Model, Optimizer, State};
use stratum_plan::epochs_in_flight;

/// What a tensor takes in a shard's header besides its name, and what a file takes besides its contents.
const HEADER_BYTES: u64 = 128;
const FILE_BYTES: u64 = 4096;

/// A vertex's id and its term in the index of a shard.
const ROW_BYTES: u64 = 12;

/// Copies go to machines by lot. One machine's number exceeds its mean by this many deviations less than once in 30,000.
const DEVIATIONS: f64 = 4.0;

/// The bytes of one set of a model's parameters in a checkpoint.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SetBytes {
    replicated: u64,
    /// What the optimizer keeps besides its sets.
    preconditioners: u64,
    /// The tables, of which each partition writes its own rows.
    tables: u64,
    /// How many rows each has.
    rows: u64,
    /// The names of the tables, which each of them writes.
    table_names: u64,
}

impl SetBytes {
    pub fn of(model: &Model, optimizer: &OptimizerSpec) -> Self {
        let name = |it: &stratum_model::Parameter| HEADER_BYTES + it.name.len() as u64;
        let tables = Vec::from_iter(model.tables().into_iter().map(|table| &model.parameters[table.0]));
        let replicated = model.replicated_of(0..model.layers());
        Self {
            replicated: replicated.map(|(_, it)| 4 * it.entries() as u64 + name(it)).sum(),
            preconditioners: (Optimizer::preconditioners(optimizer, model, 0..model.layers()).into_iter())
                .map(|(param, words)| 4 * words as u64 + name(&model.parameters[param.0]))
                .sum(),
            tables: tables.iter().map(|it| 4 * it.entries() as u64).sum(),
            rows: model.table_rows() as u64,
            table_names: tables.into_iter().map(name).sum(),
        }
    }
}

/// A job's checkpoints on one grid.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Checkpoints {
    replicated_bytes: u64,
    table_bytes: u64,
    table_rows: u64,
    /// Whether several partitions have rows of tables. A machine then has a share of every epoch, and no local shards.
    pub is_spread: bool,
    partitions: u64,
    pub copies: u64,
    /// How many are saved in all, without epoch 0.
    saved: u64,
    /// How many of the latest stay, and how many others do: epoch 0, the best, and the two of a check that is due.
    kept: u64,
    lasting: u64,
    /// Whether a change in the score's definition would leave a former best.
    is_best_by_score: bool,
    third_holders: ThirdHolders,
    /// Whether `recompute_every` brings epochs to the run's folder, one at a time, to compare them.
    is_checked: bool,
    /// [`epochs_in_flight`], in checkpoints.
    in_flight: u64,
    /// [`Plan::unsaved_epochs`](stratum_plan::Plan::unsaved_epochs).
    unsaved: u64,
    launcher: Launcher,
}

/// How many epochs a job saves, and how many of the latest a plan must have room for.
pub(crate) fn saved_and_kept(Job { training, .. }: &Job) -> [u64; 2] {
    let saved = training.epochs.div_ceil(training.save_every);
    let kept = match training.keep_epochs {
        KeepEpochs::Latest(count) => count,
        KeepEpochs::All => saved,
    };
    [saved, kept.min(saved)]
}

impl Checkpoints {
    /// With as few unsaved epochs and third holders as there can be.
    pub fn new(job: &Job, set: SetBytes, partitions: u32, stages: u32) -> Self {
        let (sets, [saved, kept]) =
            (State::sets(&job.optimizer, job.training.staleness), saved_and_kept(job));
        let table_files = u64::from(set.tables > 0) * u64::from(partitions) * u64::from(stages);
        let is_checked = job.training.recompute_every > 0;
        Self {
            // The shards, their folder, the manifest and the record.
            replicated_bytes: sets * set.replicated
                + set.preconditioners
                + FILE_BYTES * (u64::from(stages) + 3),
            table_bytes: sets * set.tables
                + set.rows * ROW_BYTES
                + table_files * (FILE_BYTES + sets * set.table_names),
            table_rows: set.rows,
            is_spread: set.tables > 0 && partitions > 1,
            partitions: partitions.into(),
            copies: job.cluster.copies().into(),
            saved,
            kept,
            lasting: 1 + u64::from(job.training.eval_every > 0) + 2 * u64::from(is_checked),
            is_best_by_score: job.training.best_by == BestBy::ValScore,
            third_holders: ThirdHolders::Unspread,
            is_checked,
            in_flight: epochs_in_flight(stages, &job.training).div_ceil(job.training.save_every),
            unsaved: 1,
            launcher: job.cluster.launcher,
        }
    }

    pub fn with_unsaved(self, unsaved: u64) -> Self {
        Self { unsaved, ..self }
    }

    pub fn with_third_holders(self, third_holders: ThirdHolders) -> Self {
        Self { third_holders, ..self }
    }

    /// How many machines have each piece of a kept epoch, if there are so many.
    pub fn holders(&self) -> u64 {
        self.copies + u64::from(self.copies == 2 && self.third_holders == ThirdHolders::Kept)
    }

    fn bytes(&self, count: u64) -> u64 {
        count.saturating_mul(self.replicated_bytes + self.table_bytes)
    }

    /// How many epochs can have copies at once: those that stay, and those that are being saved.
    fn epochs(&self) -> u64 {
        // A run that only just fitted under an earlier release has it in the part of the disk that no plan uses.
        let former_best = u64::from(self.is_best_by_score && self.third_holders > ThirdHolders::Unspread);
        (self.saved + 1)
            .min(self.kept.saturating_add(self.lasting + former_best + self.unsaved + self.in_flight))
    }

    /// How many can be on a third machine: the latest, the best, the one that is being removed, and those being saved.
    fn foremost(&self) -> u64 {
        self.saved.min(3 + self.unsaved + self.in_flight)
    }

    /// The stores of so many `machines` together, if each has this `chance` of a copy of any piece.
    pub fn store_bytes(&self, machines: u64, chance: f64) -> u64 {
        let (epochs, machines_each) = (self.epochs(), machines.min(self.holders()));
        if self.is_spread {
            // The other parameters are in the same few shards of every epoch.
            let bytes = |holders: u64| {
                let tables = (machines as f64 * chance).min(holders as f64) * self.table_bytes as f64;
                tables.ceil() as u64 + holders * self.replicated_bytes
            };
            let has_third = self.copies == 2 && machines > 2 && self.third_holders == ThirdHolders::Foremost;
            let third = if has_third { bytes(3) - bytes(2) } else { 0 };
            return epochs.saturating_mul(bytes(machines_each)).saturating_add(self.foremost() * third);
        }
        let mean = epochs as f64 * machines as f64 * chance;
        let drawn = (mean + DEVIATIONS * mean.sqrt()).ceil() as u64;
        // Every machine also has the epoch that its nodes started from.
        let all = epochs.saturating_mul(machines_each).min(drawn.saturating_add(machines_each));
        self.bytes(all.saturating_add(machines - machines_each))
    }

    /// The same with their local shards, or the third copies that stand in for those. A machine needs none of an epoch of which it has a copy.
    pub fn store_and_local_bytes(&self, machines: u64, chance: f64) -> u64 {
        let local = u64::from(!self.is_spread) * self.foremost();
        let all = self.store_bytes(machines, chance).saturating_add(self.bytes(machines * local));
        all.min(self.bytes(self.epochs().saturating_mul(machines)))
    }

    /// The shards that wait in the outboxes of so many `machines`, which have this `share` of the vertices between them.
    /// Each machine writes its own replica of a stage.
    pub fn outbox_bytes(&self, machines: u64, share: f64) -> u64 {
        let each = self.replicated_bytes * machines.min(self.partitions)
            + (self.table_bytes as f64 * share.min(1.0)).ceil() as u64;
        each.saturating_mul(self.saved.min(self.unsaved + 2 * self.in_flight))
    }

    /// What so many `machines` gather to start from, if their nodes own this `share` of the vertices and keep these `mirrors`.
    pub fn excerpt_bytes(&self, machines: u64, share: f64, mirrors: u64) -> u64 {
        let share = share + mirrors as f64 / self.table_rows.max(1) as f64;
        u64::from(self.is_spread)
            * (machines * self.replicated_bytes + (self.table_bytes as f64 * share) as u64)
    }

    /// What the submitter writes in the run's folder, with so many machines holding copies.
    pub fn run_folder_bytes(&self, machines: u64) -> u64 {
        // The latest epoch comes before what an earlier command collected can go.
        let collected = self.bytes(2 * (self.saved + 1).min(self.kept.saturating_add(self.lasting + 1)));
        self.bytes(1 + u64::from(self.is_checked)).saturating_add(match self.launcher {
            Launcher::Local => 0,
            Launcher::Slurm => collected.saturating_add(self.store_bytes(machines, 1.0)),
            _ => collected,
        })
    }
}

#[test]
fn a_checkpoint_is_counted_at_little_more_than_it_takes() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let (dataset, shard) = (stratum_graph::testing::awkward(folder.path(), 0), folder.path().join("shard"));
    for more in [
        "",
        "model.embeddings = 'learned'",
        "optimizer.predict_weights = true",
        "optimizer.kind = 'sgd'",
        "optimizer.kind = 'soap'",
    ] {
        let text =
            format!("dataset = 'd'\nrun = 'r'\ntraining.staleness = 3\nmodel.hidden_channels = 128\n{more}");
        let job = Job::parse(&text, "job")?;
        let model = Model::for_job(&job, dataset.meta())?;
        stratum_model::shard::write_initial(&shard, &model, &job)?;
        let (taken, counted) = (
            shard.metadata()?.len(),
            Checkpoints::new(&job, SetBytes::of(&model, &job.optimizer), 1, 1).bytes(1),
        );
        assert!((taken..taken * 11 / 10).contains(&counted), "{more}: {counted} for {taken}");
    }
    Ok(())
}

#[test]
fn local_shards_take_a_few_checkpoints_on_a_machine_that_does_not_hold_every_epoch() -> anyhow::Result<()> {
    let job = Job::parse(
        "dataset = 'd'\nrun = 'r'\nmodel.num_layers = 2\ntraining.epochs = 500\ntraining.keep_epochs = 'all'",
        "job",
    )?;
    let more = |tables, chance| {
        let it = Checkpoints::new(
            &job,
            SetBytes { replicated: 1 << 20, preconditioners: 0, tables, rows: 0, table_names: 0 },
            4,
            1,
        );
        (it.store_and_local_bytes(1, chance) - it.store_bytes(1, chance)) / it.bytes(1)
    };
    assert_eq!([more(0, 0.1), more(0, 1.0), more(1 << 20, 0.1)], [4, 0, 0]);
    Ok(())
}

#[test]
fn embeddings_need_no_more_of_a_shared_disk_than_two_copies_but_for_their_third_holders() {
    let job = Job::parse("dataset = 'd'\nrun = 'r'\nmodel.num_layers = 2", "job").unwrap();
    let it = Checkpoints::new(
        &job,
        SetBytes { replicated: 0, preconditioners: 0, tables: 1 << 20, rows: 0, table_names: 0 },
        4,
        1,
    );
    assert!(it.store_bytes(4, 1.0) <= it.bytes(2 * it.epochs()), "more than two copies are counted");
    let thirds = |of| it.with_third_holders(of).store_bytes(4, 1.0) - it.store_bytes(4, 1.0);
    assert_eq!(thirds(ThirdHolders::Foremost), it.bytes(it.foremost()));
    assert_eq!(thirds(ThirdHolders::Kept), it.bytes(it.epochs()));
}
