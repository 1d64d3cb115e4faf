//! The reference trainer, writing a folder that `status`, `export` and `verify` read like a run's.

use std::fs::File;
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use stratum_archive::Which;
use stratum_base::{ByteSize, Refused, bad_input, peak_resident_bytes, warn};
use stratum_cluster::assignment::{Inherited, Subject, training};
use stratum_cluster::disk::{self, Folder, store_at};
use stratum_cluster::events::{Event, Log, SampledSteps, scores};
use stratum_cluster::run_folder::{
    ALIASES, ASSIGNMENT, CREDENTIALS, DATASET, EVENTS, JOB, NAMES, REFERENCE_MACHINE, RunFolder,
};
use stratum_job::{ClusterSpec, Job};
use stratum_model::{Model, Reference, shard};
use stratum_protocol::store::{Checksum, Manifest, Store, shard_path};
use stratum_protocol::{CommitLog, Epoch, Facts, Record, Training};
use stratum_supply::Need;

use crate::given::check_names_of_weights;
use crate::names::Names;
use crate::train::origin::{Outset, came_from, predecessor};

/// Trains `job` in this process, into `dir`, and returns its commit log. It starts at epoch 0, or goes on `from` a run's epoch.
pub fn train_alone(
    job: &Job,
    dir: &Path,
    from: Option<Outset>,
    mut on_saved: impl FnMut(&Record),
    on_sampled: impl Fn(SampledSteps) + Sync,
) -> Result<CommitLog> {
    let dataset = stratum_supply::open(&job.dataset, Need::Everything)?;
    dataset.check_seal(job.dataset_seal.as_deref(), &job.dataset)?;
    let subject = Subject::new(job, dataset.meta())?;
    // The old run may have trained on since the job's own went on from it.
    let inherited = RunFolder(job.run.clone()).subject().ok().flatten().and_then(|it| it.inherited);
    if let (None, Some(Inherited { run, .. })) = (from, &inherited) {
        warn(format_args!("the job's run went on from {run}, so add --from to compare with it"));
    }
    let predecessor = from.map(|(old, epoch, split)| {
        let shared = shared_epoch(old, inherited).filter(|_| !matches!(epoch, Which::Number(_)));
        predecessor((old, shared.map_or(epoch, Which::Number), split), &subject, &dataset)
    });
    let predecessor = predecessor.transpose()?;
    if from.is_none() {
        subject.check_initial_weights()?;
        check_names_of_weights(job, &subject.model, &dataset)?;
    }
    let model = subject.model;
    check_memory(Reference::least_memory_bytes(&model, &job.training, dataset.meta()))?;
    // Set beside a run's results, a reference can show what was done to a dataset, so it still trains.
    match stratum_supply::check_genuine(&job.dataset, &|| Ok(())) {
        Ok(checked) if checked.covers(&dataset) => {}
        Ok(_) => warn(format_args!("the dataset at {} has changed while it was being checked", job.dataset)),
        Err(error) => warn(format_args!("{error:#}")),
    }
    let mut reference = Reference::new(&dataset, &model, job)?;
    let folder = RunFolder(dir.into());
    folder.check_is_ours()?;
    if [ASSIGNMENT, CREDENTIALS].iter().any(|name| folder.path(name).exists())
        || folder.has_cluster_machines()
    {
        bad_input!("{} holds a cluster's run; give --run another folder", dir.display());
    }
    let (_lock, store) = (folder.lock_to_train()?, store_at(folder.machine(REFERENCE_MACHINE)));
    // These go first, or a crash would leave an earlier job's results under this job's name.
    [&folder.path(EVENTS), &store.0.root].into_iter().try_for_each(|earlier| disk::remove(earlier))?;
    let cluster = ClusterSpec { copies: Some(1), ..ClusterSpec::default() };
    folder.write_durably(JOB, &Job { cluster, ..job.clone() })?;
    folder.write_durably(DATASET, dataset.meta())?;
    folder.write_durably(NAMES, &Names::of(&dataset)?)?;
    if !model.aliases.is_empty() || folder.path(ALIASES).try_exists()? {
        folder.write_durably(ALIASES, &model.aliases)?;
    }
    disk::create_private(&store.0.root)?;
    let (mut log, training) =
        (Log::open(&folder.path(EVENTS))?, Training { recompute_every: 0, ..training(job) });
    let mut commit_log = CommitLog::default();
    if let Some(mut predecessor) = predecessor {
        predecessor.copy_into(&store, |record| {
            commit_log.restore(record.clone());
            (record.epoch > 0).then(|| log.add(&Event::saved(record)));
        })?;
        let epoch = predecessor.inherited().epoch;
        let stages = 0..store.manifest(epoch)?.shards.len();
        let shards = Vec::from_iter(stages.map(|stage| store.0.path(shard_path(epoch, stage))));
        shard::load(&shards, &model, epoch * job.training.batches_per_epoch, &mut reference.state)?;
    } else if job.training.sampled_steps > 0 {
        let tell = |steps| {
            log.add(&Event::SampledSteps(steps));
            on_sampled(steps);
        };
        let state = crate::sampled::take((job, &model), (&dataset, &|_| Ok(())), &|| Ok(()), tell)?;
        reference.state = state.in_parallel();
    }
    loop {
        let (epoch, facts) = match commit_log.latest() {
            None => (0, Facts::default()),
            Some(last) if last.ends(&training) => {
                log.add(&Event::finished(last));
                return Ok(log.flush().map(|()| commit_log)?);
            }
            Some(last) => {
                log.flush()?;
                let epoch = training.cadence.next_saved(last.epoch);
                (epoch, train_epochs(&mut reference, job, last.epoch, epoch)?)
            }
        };
        let weights_sha256 = store_epoch(&store, epoch, &model, &reference)?;
        let holders = vec![REFERENCE_MACHINE.into()];
        let record = Record::after(commit_log.since(0), &training, weights_sha256, holders, facts);
        store.record(std::slice::from_ref(&record))?;
        store.label(&record)?;
        disk::prune(&store, &record)?;
        commit_log.extend([&record]);
        commit_log.forget(CommitLog::RECENT, record.epoch);
        if record.epoch > 0 {
            log.add(&Event::saved(&record));
            on_saved(&record);
        }
    }
}

/// The epoch that the job's own run has `inherited`, if that was from the `old` run.
fn shared_epoch(old: &Path, inherited: Option<Inherited>) -> Option<Epoch> {
    let inherited = inherited?;
    let is_from_there = came_from(&inherited, old);
    if !is_from_there {
        warn(format_args!(
            "the job's run went on from {}, and not from the run that is in {} now, so its bits will differ",
            inherited.run,
            old.display()
        ));
    }
    is_from_there.then_some(inherited.epoch)
}

fn check_memory(needed_bytes: u64) -> Result<(), Refused> {
    let available_bytes = stratum_planner::available_memory_bytes();
    if needed_bytes <= available_bytes {
        return Ok(());
    }
    Err(Refused(format!(
        "the reference needs at least {} in one process, and this machine has {} available; \
         use a larger machine, or check a smaller graph or model",
        ByteSize(needed_bytes),
        ByteSize(available_bytes)
    )))
}

/// Trains from the saved epoch `base` to `epoch`.
fn train_epochs(reference: &mut Reference, job: &Job, base: u64, epoch: u64) -> Result<Facts> {
    let (started, training) = (Instant::now(), &job.training);
    (base + 1..epoch).try_for_each(|_| reference.train_epoch().map(drop))?;
    let loss = Some(reference.train_epoch()?);
    let last_batch = epoch * training.batches_per_epoch - 1;
    let scores = if training.evaluates(epoch) { scores(reference.evaluate()?) } else { Default::default() };
    Ok(Facts {
        loss,
        scores,
        lr: reference.last_step.lr,
        grad_norms: reference.last_step.grad_norms.clone(),
        seconds: started.elapsed().as_secs_f64() / (epoch - base) as f64,
        peak_node_bytes: peak_resident_bytes()?,
        staleness_seen: training.oldest_age(last_batch, &job.optimizer),
        ..Facts::default()
    })
}

fn store_epoch(store: &Store<Folder>, epoch: u64, model: &Model, reference: &Reference) -> Result<String> {
    let path = store.receive(epoch, 0, &[])?;
    shard::write(&store.0.path(&path), model, &reference.state, true)?;
    let shards = vec![Checksum::of_stream(File::open(store.0.path(&path))?)?];
    let manifest =
        Manifest { epoch, weights_sha256: store.0.weights_sha256(&[path])?, shards, ..Manifest::default() };
    store.keep(&manifest)?;
    Ok(manifest.weights_sha256)
}
