//! The job's `backup`, as `stratum train` deals with it: claiming it, going back to it, and keeping it up to date.

use anyhow::{Context, Result};
use stratum_archive::Place;
use stratum_archive::backup::{
    Backup, Keeper, Outdated, Progress, Writer, check_is_not_shared, shows_outdated,
};
use stratum_base::timeouts::{PROMPT, STORE_SCAN};
use stratum_base::{BadInput, bad_input, is_url};
use stratum_cluster::assignment::Subject;
use stratum_cluster::identity::{Filling, RunId};
use stratum_cluster::locks::is_requeued;
use stratum_cluster::process::within;
use stratum_cluster::run_folder::{BACKUP, CREDENTIALS, KEPT, RunFolder};
use stratum_cluster::verdicts::Recomputed;
use stratum_graph::{Dataset, Inaccessible};
use stratum_job::{Job, Launcher};
use stratum_protocol::{Epoch, Record};

use crate::User;
use crate::names::Names;

/// Refuses a job whose backup can never work, is another run's, or is ahead of the run's folder. It writes nothing.
pub fn check(folder: &RunFolder, job: &Job) -> Result<()> {
    refuse_unless(folder, job, |backup, folder| {
        // The login machine has claimed it, so this host has another folder of that name.
        if crate::sbatch::was_submitted() && backup.run().is_none() && !is_url(backup.location()) {
            bad_input!(
                "the batch job does not see the backup at {}; name a bucket, or a folder on a file system that the \
                 compute machines share",
                backup.location()
            );
        }
        backup.require_open_to(folder)?;
        if crate::sbatch::was_submitted() { Ok(()) } else { backup.require_same_site(folder) }
    })?;
    job.training.backup.iter().try_for_each(|location| check_is_not_shared(folder, location))?;
    // Machines that may have gone on since are held to the backup by themselves.
    if let (Some(location), Some(earlier)) = (&job.training.backup, folder.subject()?)
        && !folder.may_be_training(&earlier.job)?
        && let Some(Outdated { why, .. }) = shows_outdated(location, folder)
    {
        bad_input!("{why}. To train this copy by itself, give it another `backup`");
    }
    Ok(())
}

/// The same, and makes the backup this run's.
pub fn claim(folder: &RunFolder, job: &Job) -> Result<()> {
    refuse_unless(folder, job, |backup, folder| {
        // The check may have had no answer.
        if !crate::sbatch::was_submitted() {
            backup.require_same_site(folder)?;
        }
        backup.claim(folder)
    })
}

/// Whether the run in `folder` is held to the host that last wrote its backup. Ask before it is set to train.
pub fn may_be_a_copy(folder: &RunFolder, job: &Job) -> Result<bool> {
    Ok(!crate::sbatch::was_submitted() && !is_in_use(folder, job)?)
}

fn is_in_use(folder: &RunFolder, job: &Job) -> Result<bool> {
    // A copy may have been made while its original trained.
    Ok((folder.may_be_training(job)? || is_requeued())
        && folder.path(CREDENTIALS).try_exists()?
        && folder.subject()?.is_some_and(|it| it.job.training.backup == job.training.backup))
}

/// Undoes that for a run which has not begun.
pub fn release(folder: &RunFolder, job: &Job) {
    _ = refuse_unless(folder, job, Backup::release);
}

/// A backup that fails or does not answer holds nothing up, and its keeper tries the same again. Nor does any keep a
/// command from machines that may be training with it already, or end a run that Slurm starts again.
fn refuse_unless(
    folder: &RunFolder,
    job: &Job,
    step: fn(&mut Backup, &RunFolder) -> Result<()>,
) -> Result<()> {
    let (Some(location), home) = (job.training.backup.clone(), folder.clone()) else { return Ok(()) };
    let is_in_use = is_in_use(folder, job)?;
    match within(PROMPT, move || step(&mut Backup::open(&location)?, &home)) {
        Some(Err(error)) if !is_in_use => match error.downcast_ref() {
            Some(Inaccessible { why, may_pass: false }) => {
                bad_input!("the backup cannot work: {why}. Check `training.backup` and the AWS_* variables")
            }
            _ if error.is::<BadInput>() => Err(error),
            _ => Ok(()),
        },
        _ => Ok(()),
    }
}

/// The backup that the job can go back to, if it has any epoch. It changes nothing.
pub fn find(
    folder: &RunFolder,
    subject: &mut Subject,
    dataset: &Dataset,
    user: &User,
) -> Result<Option<Backup>> {
    let Some(location) = subject.job.training.backup.clone() else { return Ok(None) };
    let backup =
        Backup::open(&location).context("to go back without the backup, take `backup` out of the job")?;
    if backup.newest().is_none() {
        user.warn(format_args!("{location} holds no saved epoch to go on from"));
        return Ok(None);
    }
    let (description, ours) = (backup.description()?, folder.subject()?);
    let theirs = description.assignment.subject;
    if ours.is_none() {
        subject.carry_on(&theirs);
    }
    subject.check_resumes(&theirs)?;
    let has_epochs = ours.is_some() || (folder.filling()?.is_some() && folder.path(KEPT).try_exists()?);
    if has_epochs && folder.run_id()?.is_some_and(|id| backup.is_of_another(&id)) {
        bad_input!("{location} belongs to another run; give this one another `backup`");
    }
    if ours.is_none() {
        check_names_of(description.names, dataset, folder)?;
    }
    backup.require_writable().map(|()| Some(backup))
}

/// Refuses a `dataset` with other names than those of the `run` that is gone on from.
pub fn check_names_of(names: Option<serde_json::Value>, dataset: &Dataset, run: &RunFolder) -> Result<()> {
    names.map_or(Ok(()), |names| serde_json::from_value::<Names>(names)?.require_same(dataset, run))
}

/// The same for a `folder` that attaches to the machines' run. Only the backup has the names of an earlier release's.
pub fn check_names_of_machines(
    theirs: &Subject,
    ours: &Job,
    dataset: &Dataset,
    folder: &RunFolder,
) -> Result<()> {
    let location =
        ours.training.backup.as_ref().filter(|&it| Some(it) == theirs.job.training.backup.as_ref());
    let names = match (&theirs.name_digests, location) {
        (Some(digests), _) => Some(serde_json::json!({ "sha256": digests })),
        (None, Some(location)) => {
            let backup = Backup::open(location)
                .context("to attach without the backup, take `backup` out of the job")?;
            backup.newest().map(|_| backup.description()).transpose()?.and_then(|it| it.names)
        }
        (None, None) => None,
    };
    check_names_of(names, dataset, folder)
}

/// On the user's word that the machines are gone, takes the backup over and gives its epochs to the locked `folder`.
pub fn go_back(mut backup: Backup, folder: &RunFolder, user: &User) -> Result<()> {
    // A copy of a run's folder has its original's.
    let writer =
        folder.run_id()?.filter(|_| !backup.has_other_home(folder)).unwrap_or_else(RunId::random).writer;
    let id = RunId { run: backup.run().context("it has an epoch")?.into(), writer };
    folder.identify(Some(id), Some(Filling::Backup(backup.location().into())))?;
    // Machines that are not gone after all must stop pruning first.
    backup.take_over(folder)?;
    let (epoch, location) = (backup.restore(folder, |_| true)?, backup.location());
    user.note(format!("unless a machine has a later one, the run goes on from epoch {epoch} of {location}"));
    Ok(())
}

/// Whether the job's backup is to be left to another folder, which has gone on with the run in this one.
///
/// Ray's machines go with this command, so there that folder must have seen the run end. Until then it takes the backup back by itself.
pub fn is_kept_from_elsewhere(folder: &RunFolder, job: &Job) -> bool {
    let (job, folder) = (job.clone(), folder.clone());
    let look = move || {
        let backup = Backup::open(job.training.backup.as_ref()?).ok()?;
        let is_unended = |other: RunFolder| other.may_be_training(&job).unwrap_or(true);
        let cannot_wait =
            job.cluster.launcher == Launcher::Ray && backup.other_keeper(&folder).is_some_and(is_unended);
        Some(backup.is_kept_from_elsewhere(&folder) && !cannot_wait)
    };
    within(PROMPT, look).flatten().unwrap_or(false)
}

/// Brings a new `verdict` on the epoch of `record` to a backup that its keeper will leave alone, as that of another host.
pub fn send_verdict(folder: &RunFolder, job: &Job, verdict: Recomputed, record: Record) -> Result<()> {
    let (Some(location), folder) = (job.training.backup.clone(), folder.clone()) else { return Ok(()) };
    within(STORE_SCAN, move || Backup::open(&location)?.take_verdict(&folder, verdict, &record))
        .context("it does not answer")?
}

/// Keeps the backup of a run that this command follows.
pub struct Backups {
    keeper: Keeper,
    has_warned: bool,
}

impl Backups {
    /// `None` if the job has no backup.
    pub fn start(folder: &RunFolder, job: &Job) -> Result<Option<Self>> {
        Self::start_as(folder, job, false)
    }

    /// The same, for a folder that [`may_be_a_copy`].
    pub fn start_as(folder: &RunFolder, job: &Job, may_be_a_copy: bool) -> Result<Option<Self>> {
        let Some(location) = job.training.backup.clone() else { return Ok(None) };
        let RunId { run, writer } = folder.identify(None, None)?;
        // Machines may have got further since. Until the keeper knows, `status` asks the backup.
        folder.remove(BACKUP)?;
        let (place, home) = (Place { run: folder.0.clone(), join: None }, folder.clone());
        let scratch = folder.path(format!(".backup-{run}"));
        let writer = Writer { id: writer, may_be_a_copy };
        let keeper = Keeper::start(place, writer, location, scratch, move |it| _ = home.write(BACKUP, it));
        Ok(Some(Self { keeper, has_warned: false }))
    }

    /// Takes note of the latest saved epoch, warns once of each spell of failures, and tells how far it is. It never waits.
    pub fn poll(&mut self, saved: Epoch, user: &User) -> Progress {
        self.keeper.on_saved(saved);
        let progress = self.keeper.progress();
        let Progress { location, error, .. } = &progress;
        if let (false, Some(error)) = (std::mem::replace(&mut self.has_warned, error.is_some()), error) {
            user.warn(format_args!("the backup at {location} falls behind, and training goes on: {error}"));
        }
        progress
    }

    /// Brings the backup up to the run's end, with its marks on wrong epochs, unless it fails or falls silent.
    pub fn finish(self, user: &User, meanwhile: impl Fn()) {
        if let Progress { location, epoch, error: Some(error) } =
            self.keeper.finish(meanwhile, || user.has_interrupted())
        {
            let has = epoch.map_or(String::new(), |epoch| format!("has epoch {epoch}, and "));
            user.warn(format_args!(
                "the backup at {location} {has}was not completed: {error}. `stratum train` tries again"
            ));
        }
    }
}
