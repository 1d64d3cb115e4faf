//! The job's `backup`, as `stratum train` deals with it: going back to it, and keeping it up to date.

use anyhow::{Context, Result};
use stratum_archive::Place;
use stratum_archive::backup::{Backup, Keeper, Progress};
use stratum_base::bad_input;
use stratum_base::timeouts::PROMPT;
use stratum_cluster::assignment::Subject;
use stratum_cluster::process::within;
use stratum_cluster::run_folder::{ASSIGNMENT, BACKUP, CREDENTIALS, RunFolder};
use stratum_job::Job;
use stratum_protocol::{Epoch, REDO};
use stratum_wire::Credentials;

use crate::User;

fn run_id(folder: &RunFolder) -> Option<String> {
    Credentials::load(&folder.path(CREDENTIALS)).ok().map(|it| it.id())
}

/// Refuses a new run whose backup has another's epochs. One that does not answer holds nothing up, and is never
/// written to if it turns out to have any.
pub fn check_is_free(folder: &RunFolder, job: &Job) -> Result<()> {
    let Some(location) = job.training.backup.as_ref().filter(|_| !folder.path(ASSIGNMENT).exists()) else {
        return Ok(());
    };
    let opened = location.clone();
    match within(PROMPT, move || Backup::open(&opened)) {
        Some(Ok(backup)) if backup.owner() != run_id(folder).as_deref() => match backup.newest() {
            Some(epoch) => bad_input!(
                "{location} is the backup of a run that has saved at least epoch {epoch}, and {} is not that run's \
                 folder. If that folder and the run's machines are gone for good, add `{REDO}` to go on from the backup. \
                 For a new run, name another `backup`",
                folder.0.display()
            ),
            None => Ok(()),
        },
        Some(Err(error)) if error.is::<stratum_base::BadInput>() => Err(error),
        _ => Ok(()),
    }
}

/// On the user's word that the machines are gone, takes the backup over and gives its epochs to the folder, after `lock`.
pub fn go_back(
    folder: &RunFolder,
    subject: &mut Subject,
    lock: impl FnOnce(&Subject) -> Result<()>,
    user: &User,
) -> Result<()> {
    let Some(location) = subject.job.training.backup.clone() else { return Ok(()) };
    let mut backup =
        Backup::open(&location).context("to go back without the backup, take `backup` out of the job")?;
    if backup.newest().is_none() {
        user.warn(format_args!("{location} holds no saved epoch to go on from"));
        return Ok(());
    }
    let theirs = backup.description()?.assignment.subject;
    subject.check_resumes(&theirs)?;
    if folder.subject()?.is_some_and(|ours| ours.inherited != theirs.inherited) {
        bad_input!(
            "{location} is the backup of a run with other first epochs; give this one another `backup`"
        );
    }
    subject.inherited.clone_from(&theirs.inherited);
    subject.keep_record_of_import(&theirs);
    lock(subject)?;
    // Machines that are not gone after all must stop pruning first.
    backup.claim(&Credentials::create(&folder.path(CREDENTIALS))?.id())?;
    let epoch = backup.restore(folder, |_| true)?;
    user.note(format!("unless a machine has a later one, the run goes on from epoch {epoch} of {location}"));
    Ok(())
}

/// Keeps the backup of a run that this command follows, if the job has one.
pub struct Backups {
    keeper: Option<Keeper>,
    has_warned: bool,
}

impl Backups {
    pub fn start(folder: &RunFolder, job: &Job) -> Self {
        let keeper = job.training.backup.clone().zip(run_id(folder)).map(|(location, run)| {
            let filed =
                folder.read::<Progress>(BACKUP).unwrap_or_default().filter(|it| it.location == location);
            let known = Progress { location, epoch: filed.and_then(|it| it.epoch), error: None };
            let (place, home) = (Place { run: folder.0.clone(), join: None }, folder.clone());
            Keeper::start(place, run, known, folder.path(".backup"), move |it| _ = home.write(BACKUP, it))
        });
        Self { keeper, has_warned: false }
    }

    /// Takes note of the latest saved epoch, and warns once of each spell of failures. It never waits.
    pub fn poll(&mut self, saved: Epoch, user: &User) {
        let Some(keeper) = &mut self.keeper else { return };
        keeper.on_saved(saved);
        let Progress { location, error, .. } = keeper.progress();
        if let (false, Some(error)) = (std::mem::replace(&mut self.has_warned, error.is_some()), error) {
            user.warn(format_args!("the backup at {location} falls behind, and training goes on: {error}"));
        }
    }

    /// Brings the backup up to the run's end, unless it fails or falls silent.
    pub fn finish(self, user: &User, meanwhile: impl Fn()) {
        if let Some(Progress { location, epoch, error: Some(error) }) =
            self.keeper.map(|it| it.finish(meanwhile))
        {
            let has = epoch.map_or("no epoch".into(), |epoch| format!("epoch {epoch}"));
            user.warn(format_args!(
                "the backup at {location} has {has}, and was not completed: {error}. The same command tries again"
            ));
        }
    }
}
