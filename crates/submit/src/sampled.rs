//! Epoch 0 of a job with `sampled_steps`. The command takes them once, and keeps their result in the run's folder.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use stratum_base::{ByteSize, Corrupt, Refused, TileId, bad_input, warn};
use stratum_cluster::assignment::Subject;
use stratum_cluster::disk;
use stratum_cluster::events::{Event, SampledSteps};
use stratum_cluster::identity::Lineage;
use stratum_graph::sampler::{Fetch, Source};
use stratum_graph::{Dataset, Direction, Meta, Vertex};
use stratum_job::Job;
use stratum_model::{Model, State, sampled, shard};
use stratum_supply::OnDemand;

use crate::News;
use crate::session::Session;

/// The loss is told about so many times, as the mean of the steps since the last.
const REPORTS: u64 = 50;

/// A flipped bit, or a damaged read of the dataset, in so many attempts in a row is no accident.
const ATTEMPTS: u32 = 3;

/// The memory that a job's sampled steps need on this host, if it has any. It refuses them if they do not fit.
/// Without the `dataset`, its tiles are taken to be small.
pub fn plan_memory(job: &Job, model: &Model, meta: &Meta, dataset: Option<&Dataset>) -> Result<Option<u64>> {
    if job.training.sampled_steps == 0 {
        return Ok(None);
    }
    sampled::check(model, &job.training, meta)?;
    let of_tile = |tile| dataset.map_or(0, |it| it.tile_edge_count(TileId(tile), Direction::In));
    let tile_bytes = (0..meta.tiles()).map(of_tile).max().unwrap_or(0) * meta.edge_bytes();
    let threads = std::thread::available_parallelism()?.get() as u64;
    let (needed, available) =
        (sampled::memory_bytes(model, job, meta, tile_bytes, threads), stratum_planner::memory_bytes());
    ensure!(
        needed <= available,
        Refused(format!(
            "[training] sampled_steps of {} rows need {} in one process, and this host has {} for it; lower \
             `sampled_rows`, or run the command on a larger host",
            job.training.sampled_rows(),
            ByteSize(needed),
            ByteSize(available)
        ))
    );
    Ok(Some(needed))
}

/// Takes the steps for as long as `go_on` allows, and returns the state of epoch 0.
pub(crate) fn take(
    (job, model): (&Job, &Model),
    (dataset, fetch): (&Dataset, Fetch),
    go_on: &(dyn Fn() -> Result<()> + Sync),
    mut tell: impl FnMut(SampledSteps) + Send,
) -> Result<State> {
    plan_memory(job, model, dataset.meta(), Some(dataset))?;
    let steps = job.training.sampled_steps;
    // The two kinds of subgraph have other losses, so a mean is over as many of each.
    let every = (steps / REPORTS).clamp(2, 100).next_multiple_of(2);
    let mut attempt = || {
        let mut losses = Vec::new();
        sampled::take(Source { dataset, fetch, labelled: Vertex::TRAIN }, model, job, |step, loss| {
            losses.push(loss);
            if step.is_multiple_of(every) || step == steps {
                tell(SampledSteps { step, steps, loss: losses.iter().sum::<f64>() / losses.len() as f64 });
                losses.clear();
            }
            go_on()
        })
    };
    for _ in 1..ATTEMPTS {
        match attempt() {
            Err(error) if error.is::<Corrupt>() => {
                warn(format_args!("{error}; the sampled steps begin again"))
            }
            outcome => return outcome,
        }
    }
    attempt().map_err(|error| match error.is::<Corrupt>() {
        true => error.context(format!("the sampled steps have failed {ATTEMPTS} times")),
        false => error,
    })
}

/// The shard of epoch 0 in a run's `folder`. The steps are taken unless it is there and intact.
pub(crate) fn shard_in(
    folder: &Path,
    subject: &Subject,
    go_on: &(dyn Fn() -> Result<()> + Sync),
    tell: impl FnMut(SampledSteps) + Send,
) -> Result<PathBuf> {
    let Subject { job, model, .. } = subject;
    // Until a run has begun, its folder may be given another job.
    let path =
        folder.join(format!("sampled-{}.safetensors", Lineage::of(subject).name().unwrap_or_default()));
    if shard::digest(&path).is_ok() {
        return Ok(path);
    }
    let source = OnDemand::open(&job.dataset)?;
    if !source.dataset().meta().trains_like(&subject.dataset) {
        bad_input!("the dataset at {} has changed since `stratum train` started; put it back", job.dataset);
    }
    let state = take((job, model), (source.dataset(), &|parts| source.fetch(parts, go_on)), go_on, tell)?;
    crate::initial::check_unchanged(subject)?;
    // Reading it back holds the file to the digest that both replicas agreed on.
    let write = |draft: &Path| shard::write(draft, model, &state, true).and_then(|_| shard::digest(draft));
    disk::replace_durably(&path, |draft| write(draft).map(drop))
        .with_context(|| format!("cannot write the result of the sampled steps in {}", folder.display()))?;
    Ok(path)
}

impl Session<'_> {
    /// Takes the job's sampled steps, unless the run has its epoch 0. The agents are heard meanwhile.
    pub fn take_sampled_steps(&mut self, subject: &Subject) -> Result<()> {
        let has_epoch_0 = subject.inherited.is_some()
            || subject.restored.is_some()
            || self.told().epoch > 0
            || self.statuses.values().any(|status| status.heartbeat.saved.is_some());
        if subject.job.training.sampled_steps == 0 || has_epoch_0 {
            return Ok(());
        }
        let (folder, user, is_left, (tell, told)) =
            (self.folder.0.clone(), self.user, AtomicBool::new(false), mpsc::channel());
        let go_on = || {
            ensure!(
                !user.has_interrupted() && !is_left.load(Relaxed),
                "interrupted during the sampled steps, which the same command takes again from the first"
            );
            Ok(())
        };
        std::thread::scope(|scope| {
            let worker = scope.spawn(|| shard_in(&folder, subject, &go_on, move |it| _ = tell.send(it)));
            let mut has_ended = false;
            while !has_ended {
                has_ended = worker.is_finished();
                for steps in told.try_iter() {
                    self.record(&Event::SampledSteps(steps));
                    (user.tell)(News::Sampled(steps));
                }
                self.pump().inspect_err(|_| is_left.store(true, Relaxed))?;
            }
            worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).map(drop)
        })
    }
}
