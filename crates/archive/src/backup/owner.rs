//! Whose backup it is, and where one may be.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use stratum_base::timeouts::PROMPT;
use stratum_base::{bad_input, is_url, private};
use stratum_cluster::assignment::Subject;
use stratum_cluster::disk;
use stratum_cluster::identity::RunId;
use stratum_cluster::process::{host_name, within};
use stratum_cluster::run_folder::{BACKUP, CREDENTIALS, RunFolder};
use stratum_cluster::verdicts::Recomputed;
use stratum_job::Job;
use stratum_protocol::store::Reading;
use stratum_protocol::{REDO, Record};
use stratum_wire::Credentials;

use super::files::{Files, Twins};
use super::{Backup, Description, EPOCHS, Progress, RUN};
use crate::{Place, record_of};

const OWNER: &str = "stratum-backup.json";
const OWNER_AGAIN: &str = "owner.json";
const PROBE: &str = "probe";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Owner {
    /// See [`RunId`].
    #[serde(rename = "first_run")]
    run: String,
    #[serde(rename = "run")]
    pub writer: String,
    /// The run's folder, which tells it from a copy of itself. Without it, the rest may be out of date: an earlier
    /// release knew a run by its credentials of the day.
    home: Option<PathBuf>,
    /// Tells that folder from a copy on a host that does not see it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    site: Option<Site>,
}

/// Where a folder is, whatever its path.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Site {
    host: String,
    inode: u64,
}

impl Site {
    fn of(folder: &RunFolder) -> Option<Self> {
        Some(Self { host: host_name(), inode: folder.0.metadata().ok()?.ino() })
    }
}

impl Owner {
    /// It is found by its folder, so that no epoch depends on the file that names it.
    pub fn read(files: &Files) -> Result<Option<Self>> {
        let (runs, named) = (runs_in(files)?, Reading::of(files.get::<Self>(OWNER)));
        let run = match (&named, &runs[..]) {
            (Reading::Found(Self { run, .. }), _) if is_id(run) => run.clone(),
            (_, [run, ..]) => run.clone(),
            (_, []) => return Ok(named.if_good().map(|_| None)?),
        };
        let found = files.get_either::<Self>(&twins(&run)).if_good()?.filter(|it| it.run == run);
        Ok(Some(found.unwrap_or(Self { run, writer: String::new(), home: None, site: None })))
    }
}

/// The runs that have laid a claim there, or an epoch.
fn runs_in(files: &Files) -> Result<Vec<String>> {
    let mut runs = Vec::new();
    for name in files.store.list("")? {
        let Some(run) = run_of(&name) else { continue };
        if files.store.list(&name)?.iter().any(|it| [OWNER_AGAIN, EPOCHS].contains(&&**it)) {
            runs.push(run.into());
        }
    }
    Ok(runs)
}

fn is_id(run: &str) -> bool {
    run.len() == 12 && run.bytes().all(|byte| byte.is_ascii_hexdigit())
}

fn run_of(folder: &str) -> Option<&str> {
    folder.strip_prefix("run-").filter(|run| is_id(run))
}

pub(super) fn path_in(run: &str, name: &str) -> String {
    format!("run-{run}/{name}")
}

fn twins(run: &str) -> Twins {
    [path_in(run, OWNER_AGAIN), OWNER.into()]
}

/// Whether `path` names a backup. A run's folder is a run's folder, whatever has been put into it.
pub fn is_backup(path: &Path) -> bool {
    let is_of_one = |entry: fs::DirEntry| {
        let name = entry.file_name();
        name == OWNER || (name.to_str().and_then(run_of).is_some() && entry.path().join(EPOCHS).is_dir())
    };
    is_url(&path.to_string_lossy())
        || (fs::read_dir(path).into_iter().flatten().flatten().any(is_of_one)
            && !RunFolder(path.into()).is_a_run())
}

/// Refuses a folder that cannot be the job's `backup`.
pub fn check_place(job: &Job) -> Result<()> {
    let Some(location) = job.training.backup.as_ref().filter(|it| !is_url(it)) else { return Ok(()) };
    let place = resolved(location.as_ref());
    if place.starts_with(resolved(&job.run)) || place.ancestors().any(Path::is_file) {
        bad_input!(
            "`training.backup` must be a bucket, or a folder outside the run's own; {location} is not"
        );
    } else if RunFolder(place).is_a_run() {
        bad_input!("`training.backup` must be a place of its own, and {location} is another run's folder");
    }
    Ok(private::check_owner(location.as_ref())?)
}

/// Refuses a copy of a folder that is still there, and has the same backup. It does not take the backup to tell, which
/// may be slow to answer, and the copy's machines would pass for the original's.
pub fn check_is_not_shared(folder: &RunFolder, location: &str) -> Result<()> {
    let (Some(earlier), Some(id)) = (folder.subject()?, folder.run_id()?) else { return Ok(()) };
    let original = RunFolder(earlier.job.run);
    let is_shared = !folder.is_at(&original.0)
        && matches!(original.run_id(), Ok(Some(theirs)) if theirs.writer == id.writer)
        && has_backup_at(&original, location);
    if is_shared { refuse_copy(folder, &original.0, location) } else { Ok(()) }
}

fn refuse_copy(folder: &RunFolder, original: &Path, location: &str) -> Result<()> {
    bad_input!(
        "{} is a copy of the run in {}, and {location} is the backup of that one; give the copy another `backup`, or \
         add `{REDO}` to take this one over, if it has an epoch",
        folder.0.display(),
        original.display()
    )
}

fn has_backup_at(folder: &RunFolder, location: &str) -> bool {
    let named = folder.subject().ok().flatten().and_then(|it| it.job.training.backup);
    named.is_some_and(|it| resolved(it.as_ref()) == resolved(location.as_ref()))
}

/// Whether `folder` may be following the machines that the `other` has had. With other credentials it has its own.
fn may_follow(folder: &RunFolder, subject: &Subject, other: &Path) -> Result<bool> {
    let keys = |of: &Path| Credentials::load(&of.join(CREDENTIALS)).ok().map(|it| it.id());
    Ok(folder.may_be_training(&subject.job)? && keys(&folder.0) == keys(other))
}

/// Where `path` leads, or will once its folders are made.
fn resolved(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut so_far, step| {
        if step == Component::ParentDir {
            so_far.pop();
        } else {
            so_far.push(step);
        }
        so_far.canonicalize().unwrap_or(so_far)
    })
}

/// The folder that has the backup of the run in `folder`, with epochs of it. It then holds nothing else of the user's.
///
/// The run's own `job` has absolute paths, and the two may have been moved or copied together since.
pub fn find_folder(job: &Job, folder: &RunFolder) -> Option<String> {
    let named = job.training.backup.clone().filter(|it| !is_url(it))?;
    let (old, folder) = (job.run.clone(), folder.clone());
    within(PROMPT, move || {
        let (old, backup, new) = (resolved(&old), resolved(named.as_ref()), resolved(&folder.0));
        let beside = |(was, is): (&Path, &Path)| Some(is.join(backup.strip_prefix(was).ok()?));
        let moved = old.ancestors().zip(new.ancestors()).find_map(beside).filter(|it| *it != backup);
        let is_its = |it: Backup| it.newest().is_some() && it.require_open_to(&folder).is_ok();
        let mut places = moved.and_then(|it| it.to_str().map(String::from)).into_iter().chain([named]);
        places.find(|it| Backup::open(it).is_ok_and(is_its))
    })?
}

impl Backup {
    /// The id of the run that began it.
    pub fn run(&self) -> Option<&str> {
        self.owner.as_ref().map(|it| &*it.run)
    }

    pub(super) fn owner_twins(&self) -> Twins {
        twins(self.run().unwrap_or(""))
    }

    /// Whether it is known to be of another run than `id`.
    pub fn is_of_another(&self, id: &RunId) -> bool {
        self.owner.as_ref().is_some_and(|it| it.home.is_some() && it.run != id.run && it.writer != id.writer)
    }

    /// Whether it is of the run `id`, and was last written from where `folder` is.
    pub(super) fn is_at_home(&self, id: &RunId, folder: &RunFolder) -> bool {
        self.owner.as_ref().is_some_and(|it| it.run == id.run && it.home.is_some())
            && !self.has_other_home(folder)
    }

    /// Whether it was last written from another folder than this.
    pub fn has_other_home(&self, folder: &RunFolder) -> bool {
        self.owner.iter().flat_map(|it| &it.home).any(|it| resolved(it) != resolved(&folder.0))
            || self.unseen_home(folder).is_some()
    }

    /// The host of the folder that it was last written from, if that is another folder on another host. A shared file
    /// system gives all hosts the same inode.
    fn unseen_home(&self, folder: &RunFolder) -> Option<&str> {
        let (theirs, ours) = (self.owner.as_ref()?.site.as_ref()?, Site::of(folder)?);
        (theirs.host != ours.host && theirs.inode != ours.inode).then_some(&theirs.host)
    }

    /// Fails if the run in `folder` has come from another host. Only the user knows whether it is still there too.
    pub fn require_same_site(&self, folder: &RunFolder) -> Result<()> {
        if let (Some(host), Some(_), Some(_)) = (self.unseen_home(folder), self.newest(), folder.subject()?) {
            bad_input!(
                "{} may be a copy of the run on {host}, and {} is the backup of that one; give the copy another \
                 `backup`. If the run has moved here, add `{REDO}` once to take this one over",
                folder.0.display(),
                self.location()
            );
        }
        Ok(())
    }

    /// If `folder` must leave it to one on another host, gives it only that folder's `verdict` on the epoch of `record`.
    ///
    /// The run may have moved from there. And a verdict is true of those weights, whichever folder has them.
    pub fn take_verdict(&self, folder: &RunFolder, verdict: Recomputed, record: &Record) -> Result<()> {
        let is_its_run = folder.run_id()?.is_some_and(|id| self.run() == Some(&id.run));
        let is_alike = |it: &Record| (it.epoch, &it.weights_sha256) == (record.epoch, &record.weights_sha256);
        if is_its_run
            && self.unseen_home(folder).is_some()
            && self.records_from(record.epoch)?.iter().any(is_alike)
        {
            let mut description = self.description()?;
            description.assignment.verdicts.record(verdict);
            self.files.ensure(&self.twins(RUN), &description)?;
        }
        Ok(())
    }

    pub(super) fn is_of_earlier_release(&self) -> bool {
        self.index.is_none() && self.owner.as_ref().is_some_and(|it| it.home.is_none())
    }

    /// Fails unless it can be taken over. It leaves nothing behind.
    pub fn require_writable(&self) -> Result<()> {
        let (probe, location) = (self.path(PROBE), self.location());
        if let Err(error) = self.files.store.put(&probe, b"\n") {
            bad_input!(
                "a restore takes the backup over, and cannot write to {location}: {error:#}. Make it writable, or name \
                 a copy of it as `backup`"
            );
        }
        _ = self.files.store.remove_file(&probe);
        Ok(())
    }

    /// Fails unless the run in `folder` may write here.
    pub fn require_open_to(&self, folder: &RunFolder) -> Result<()> {
        let Some(owner) = &self.owner else { return Ok(()) };
        let (location, ours, home) = (self.location(), folder.0.display(), resolved(&folder.0));
        let (id, subject) = (folder.run_id()?, folder.subject()?);
        let is_writer = id.as_ref().is_some_and(|it| it.writer == owner.writer);
        // An earlier release recorded no home, but a copy's own job still names its original.
        let last_home = owner
            .home
            .as_ref()
            .or(subject.as_ref().map(|it| &it.job.run).filter(|_| self.newest().is_some()));
        let elsewhere = last_home.filter(|it| resolved(it) != home);
        match (self.newest(), &subject, elsewhere) {
            (None, _, Some(theirs)) if !is_writer => bad_input!(
                "{location} belongs to another run, in {}, which has yet to save an epoch there; name another \
                 `backup`. If that run is given up, remove its backup",
                theirs.display()
            ),
            (Some(epoch), None, _) => bad_input!(
                "{location} is the backup of a run that has saved at least epoch {epoch}, and {ours} is not that run's \
                 folder. If that folder and the run's machines are gone for good, add `{REDO}` to go on from the backup. \
                 For a new run, name another `backup`"
            ),
            (Some(_), Some(subject), _)
                if !is_writer && (owner.home.is_some() || !self.is_of(folder, subject)?) =>
            {
                bad_input!(
                    "{location} belongs to another run{}; give this one another `backup`",
                    owner.home.as_ref().map_or(String::new(), |it| format!(", in {}", it.display()))
                )
            }
            (_, Some(subject), Some(theirs))
                if self.is_in_use_at(theirs, owner) && !may_follow(folder, subject, theirs)? =>
            {
                refuse_copy(folder, theirs, location)
            }
            _ => Ok(()),
        }
    }

    /// Whether its epochs are those of the run in `folder`. Where no id can tell, a record does, as it has measured times.
    fn is_of(&self, folder: &RunFolder, ours: &Subject) -> Result<bool> {
        let described = self.files.get_either::<Description>(&self.twins(RUN)).if_good()?;
        let is_alike = described.is_none_or(|it| ours.has_epochs_of(&it.assignment.subject));
        let newest = self.copies.values().next_back().filter(|_| is_alike);
        let Some(theirs) = newest.map(|it| &it.record) else { return Ok(false) };
        match record_of(&Place { run: folder.0.clone(), join: None }, theirs.epoch) {
            Err(error) if error.is::<stratum_base::BadInput>() => Ok(false),
            own => own.map(|own| (own.weights_sha256 == theirs.weights_sha256) && own.facts == theirs.facts),
        }
    }

    /// Whether the folder `home` still holds the run that writes here. It does not after a move.
    fn is_in_use_at(&self, home: &Path, owner: &Owner) -> bool {
        let folder = RunFolder(home.into());
        has_backup_at(&folder, self.location())
            && (owner.home.is_none() || matches!(folder.run_id(), Ok(Some(id)) if id.writer == owner.writer))
    }

    /// Whether it was last written from another folder than this, which still holds the run or is out of sight.
    pub fn is_kept_from_elsewhere(&self, folder: &RunFolder) -> bool {
        self.unseen_home(folder).is_some() || self.other_keeper(folder).is_some()
    }

    /// The folder that it was last written from, if that is another than this and still holds the run.
    pub fn other_keeper(&self, folder: &RunFolder) -> Option<RunFolder> {
        let owner = self.owner.as_ref()?;
        let home = owner.home.clone().filter(|it| resolved(it) != resolved(&folder.0))?;
        self.is_in_use_at(&home, owner).then_some(RunFolder(home))
    }

    /// Makes it the backup of the run in `folder`, unless it is another's.
    pub fn claim(&mut self, folder: &RunFolder) -> Result<()> {
        self.require_open_to(folder)?;
        // One that has worked may just be unmounted, or mounted read-only for a while.
        let filed =
            folder.read::<Progress>(BACKUP).unwrap_or_default().filter(|it| it.location == self.location());
        let has_worked = self.newest().or(filed.and_then(|it| it.epoch)).is_some();
        self.take_over(folder).map_err(|error| {
            let kind = error.downcast_ref().map(std::io::Error::kind);
            if has_worked
                || !matches!(kind, Some(ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem))
            {
                return error;
            }
            stratum_base::BadInput(format!("cannot write to the backup at {}: {error:#}", self.location()))
                .into()
        })
    }

    /// The same, whoever has had it. The run goes on with its epochs, if it has any.
    pub fn take_over(&mut self, folder: &RunFolder) -> Result<()> {
        let RunId { run, writer } = folder.run_id()?.context("the run has no id")?;
        if !is_url(self.location()) && !Path::new(self.location()).try_exists()? {
            disk::create_private(self.location().as_ref())?;
        }
        let run = self.run().filter(|_| self.newest().is_some()).map_or(run, Into::into);
        let (paths, owner) =
            (twins(&run), Owner { run, writer, home: Some(resolved(&folder.0)), site: Site::of(folder) });
        if self.run() != Some(&owner.run) {
            // Each run lays its claim before it looks for others. So of two, at least one sees the other and gives way.
            self.files.put(&paths[0], &owner)?;
            let is_rival = |it: &String| *it != owner.run && Some(&**it) != self.run();
            if runs_in(&self.files)?.iter().any(is_rival) {
                self.files.store.remove(&path_in(&owner.run, ""))?;
                bad_input!("{} belongs to another run; give this one another `backup`", self.location());
            }
        }
        self.files.ensure(&paths, &owner)?;
        if let Some(unused) = self.run().filter(|&it| it != owner.run) {
            self.files.store.remove(&path_in(unused, ""))?;
        }
        if self.owner.as_ref() == Some(&owner) { Ok(()) } else { self.refresh() }
    }

    /// Gives up the claim of a run that has been refused before it began, so that another may have the place.
    pub fn release(&mut self, folder: &RunFolder) -> Result<()> {
        let Some((owner, id)) = self.owner.as_ref().zip(folder.run_id()?) else { return Ok(()) };
        if owner.writer == id.writer
            && self.listed.is_empty()
            && self.index.is_none()
            && folder.assignment()?.is_none()
        {
            self.files.store.remove_file(OWNER)?;
            self.files.store.remove(&self.path(""))?;
        }
        Ok(())
    }

    /// Fails unless `writer` may still write here, and mends the files that say so.
    pub(super) fn confirm(&self, writer: &str) -> Result<()> {
        match &self.owner {
            // One that is good and says otherwise is of a run that is taking over this very moment.
            Some(owner) if owner.writer == writer => twins(&owner.run).iter().try_for_each(|path| {
                let found = Reading::of(self.files.get::<Owner>(path)).if_good()?;
                found.map_or_else(|| self.files.put(path, owner), |_| Ok(()))
            }),
            Some(_) => bail!("it belongs to another run; give this one another `backup`"),
            // On a machine, the same path may be a folder on its own disk.
            None => bail!(
                "the machines do not see what `stratum train` has begun there, so only that can go on with it"
            ),
        }
    }
}
