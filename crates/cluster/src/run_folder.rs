//! The run's folder, where `stratum train` runs.
//!
//! ```text
//! events.jsonl      what happened
//! identity.json     which run this is, and where it is still getting its first epochs from
//! attaching.json    the folder began with the credentials alone, so machines may have epochs that it has not heard of
//! job.json          the job, with every default filled in
//! dataset.json      what its dataset says of itself: sizes, fingerprint, and what import did to the source
//! names.json        what its columns and types are called, which a new graph must agree with
//! plan.json         the plan, as `stratum plan --json` prints it
//! nodes.json        what each node used in the latest epoch
//! slow.json         the machines that hold the others up now
//! stalls.json       the ends of stalls that the log lacks
//! backup.json       how far the job's `backup` has got
//! trace.json        the timeline, if the job asks for one
//! assignment.json   what the agents were last given, whether they have stopped, and the last check
//! ids.json          how far the ids of assignments have been reserved
//! credentials/      what every port of the run asks for
//! machines/NAME/    an emulated machine's own folder, or the mirror of a Slurm machine's store
//! slurm/            what the latest batch jobs were given, and lines on their way into the log
//! roster.json       real machines' addresses
//! placement.json    which of them had the slots, when one last changed hands
//! dismissed.json    the assignment after which agents that were started by hand were told to end
//! etcd/             the submitter's member of etcd, for a run on fewer than three machines
//! kept/             the epochs that the run keeps, fetched from real machines before they go
//! kept/salvaged     what was trained, if the first of them were taken over from another run
//! kept/second/      a second copy of them
//! ray/HOST/         a host that has served the run under Ray, and what was fetched from it after it had left
//! ```
//!
//! The JSON files are under a checksum, and each that the run depends on has a second copy, `.NAME.spare`.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_base::{BadInput, Corrupt, bad_input, input, private};
use stratum_job::{Job, Launcher};
use stratum_planner::Disk;
use stratum_protocol::Machine;
use stratum_protocol::store::Reading;
use stratum_wire::Credentials;

use crate::assignment::{ASSIGNMENT_FILE, Assignment, Subject};
use crate::disk::{self, store_at};
use crate::held::pinned;
use crate::identity::Identity;
use crate::sealed_json::{has_seal, seal, unseal};

/// The log of events.
pub const EVENTS: &str = "events.jsonl";
/// Which run it holds.
pub const IDENTITY: &str = "identity.json";
/// Is there if the folder began with a copy of the credentials, and so may not have seen the run begin.
pub const ATTACHING: &str = "attaching.json";
/// The job.
pub const JOB: &str = "job.json";
/// The dataset's description.
pub const DATASET: &str = "dataset.json";
/// The plan's prediction.
pub const PLAN: &str = "plan.json";
/// The nodes' use of memory, links and time.
pub const NODES: &str = "nodes.json";
/// The machines that are slow now.
pub const SLOW: &str = "slow.json";
/// The ends of stalls that the log lacks.
pub const STALLS: &str = "stalls.json";
/// How far the backup has got.
pub const BACKUP: &str = "backup.json";
/// The timeline.
pub const TRACE: &str = "trace.json";
/// What the agents were last given, and the folder's state.
pub const ASSIGNMENT: &str = "assignment.json";
/// The reservation of assignments' ids.
pub const IDS: &str = "ids.json";
/// The assignment after which the agents were told to end.
pub const DISMISSED: &str = "dismissed.json";
/// What the dataset's columns and types are called.
pub const NAMES: &str = "names.json";
/// The further names of shared weights in a reference's folder, which has no assignment to tell them.
pub const ALIASES: &str = "aliases.json";
/// What every port of the run asks for.
pub const CREDENTIALS: &str = "credentials";
/// Emulated machines' folders, and Slurm's mirrors.
pub const MACHINES: &str = "machines";
/// Real machines' addresses.
pub const ROSTER: &str = "roster.json";
/// Which machines last had the slots.
pub const PLACEMENT: &str = "placement.json";
/// A machine's word that it has saved an epoch which the log lacks.
pub const UNLOGGED: &str = "unlogged.json";
/// The submitter's member of etcd.
pub const ETCD: &str = "etcd";
/// The store into which epochs are collected.
pub const KEPT: &str = "kept";
/// The files of batch jobs.
pub const SLURM: &str = "slurm";
/// The hosts that have served under Ray.
pub const RAY: &str = "ray";
const KEPT_AGAIN: &str = "kept/second";
/// In the store of [`KEPT`].
pub const SALVAGED: &str = "salvaged";
pub(crate) const LOCK: &str = "lock";
pub(crate) const TRAINING: &str = ".training";
pub(crate) const COLLECTING: &str = ".collecting";

/// The one machine of a reference's folder.
pub const REFERENCE_MACHINE: &str = "reference";

/// A run's folder, which need not exist yet.
#[derive(Clone, Debug)]
pub struct RunFolder(pub PathBuf);

impl RunFolder {
    /// The full path of something in the folder.
    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }

    /// The folder of an emulated machine, or the mirror of one of Slurm's.
    pub fn machine(&self, name: &str) -> PathBuf {
        self.path(MACHINES).join(name)
    }

    /// Its disk, with the room that the checkpoints of a run under `launcher` have there already.
    pub fn disk(&self, launcher: Launcher) -> Result<Disk> {
        let own: &[&str] = match launcher {
            Launcher::Local => &[MACHINES],
            Launcher::Slurm => &[MACHINES, KEPT],
            _ => &[KEPT],
        };
        // What a plan leaves over is for these, so they do not count against a later one.
        let small = [
            ETCD,
            CREDENTIALS,
            EVENTS,
            JOB,
            DATASET,
            PLAN,
            NODES,
            TRACE,
            ASSIGNMENT,
            IDS,
            IDENTITY,
            NAMES,
            ROSTER,
        ];
        let spares = small.map(|name| self.path(format!(".{name}.spare")));
        let own = Vec::from_iter(own.iter().chain(&small).map(|name| self.path(name)).chain(spares));
        disk::measure(&self.0, &own).with_context(|| format!("measuring the disk of {}", self.0.display()))
    }

    /// The two stores into which the kept epochs are collected, with their names. Either may be missing.
    pub fn kept(&self) -> [(Machine, PathBuf); 2] {
        [KEPT, KEPT_AGAIN].map(|name| (name.into(), self.path(name)))
    }

    /// Every store in the folder, whichever launcher has written it.
    pub fn stores(&self) -> Vec<(Machine, PathBuf)> {
        let within = |parent| self.folders_in(parent).into_iter().map(move |name| format!("{parent}/{name}"));
        let others = within(MACHINES).chain(within(RAY)).map(|name| (name.as_str().into(), self.path(name)));
        self.kept().into_iter().chain(others).collect()
    }

    /// The emulated machines that have a folder.
    pub fn machines(&self) -> Vec<Machine> {
        self.folders_in(MACHINES)
    }

    /// The hosts that a command has seen serve the run under Ray, since it last gave its machines back.
    pub fn ray_hosts(&self) -> Vec<Machine> {
        self.folders_in(RAY)
    }

    fn folders_in(&self, parent: &str) -> Vec<Machine> {
        let entries = fs::read_dir(self.path(parent)).into_iter().flatten().flatten();
        // One that cannot be looked at may be a store.
        let folders = entries.filter(|entry| !fs::metadata(entry.path()).is_ok_and(|it| !it.is_dir()));
        let mut names: Vec<_> =
            folders.map(|entry| Machine::from(&*entry.file_name().to_string_lossy())).collect();
        names.sort();
        names
    }

    /// Fails if stores may be here that cannot be listed, and so would pass for none.
    pub fn check_can_list_stores(&self) -> Result<()> {
        [MACHINES, RAY].into_iter().map(|name| self.path(name)).try_for_each(|path| {
            let listed = fs::read_dir(&path).and_then(|mut all| all.try_for_each(|it| it.map(drop)));
            match listed {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                    Ok(())
                }
                listed => listed.with_context(|| format!("cannot list {}", path.display())),
            }
        })
    }

    /// Whether any emulated machine is a cluster's, and not a reference's.
    pub fn has_cluster_machines(&self) -> bool {
        self.machines().iter().any(|name| name.as_str() != REFERENCE_MACHINE)
    }

    /// Whether a command has made it a run's folder, or a reference's.
    pub fn is_a_run(&self) -> bool {
        matches!(self.read::<Job>(JOB), Ok(Some(_)))
            || Credentials::load(&self.path(CREDENTIALS)).is_ok()
            || matches!(self.read::<Identity>(IDENTITY), Ok(Some(_)))
            || matches!(self.assignment(), Ok(Some(_)))
    }

    /// Fails unless the folder is this user's, and is a run or has nothing in it that could be lost.
    pub fn check_is_ours(&self) -> Result<()> {
        private::check_owner(&self.0)?;
        let is_a_run = self.is_a_run();
        let mut entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        if let Some(other) = entries.find(|entry| !is_a_run && !may_precede_a_run(entry)) {
            bad_input!(
                "{} is not a run, and has {} in it; name a new or empty folder for the run",
                self.0.display(),
                other.file_name().display()
            );
        }
        self.check_has_no_links()?;
        self.check_can_list_stores()
    }

    /// A copy of a run comes with its links, and commands write and remove files in all of these places.
    pub fn check_has_no_links(&self) -> Result<()> {
        let is_written = |name: &str| {
            [EVENTS, LOCK, TRAINING, COLLECTING, MACHINES, KEPT, ETCD, SLURM, RAY].contains(&name)
                || name.starts_with("slurm-")
                || (name == CREDENTIALS && Credentials::load(&self.path(name)).is_err())
        };
        let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
        let mut left =
            Vec::from_iter(entries(&self.0).filter(|it| is_written(&it.file_name().to_string_lossy())));
        while let Some(entry) = left.pop() {
            match entry.file_type() {
                Ok(kind) if kind.is_symlink() => bad_input!(
                    "{} is a link, and Stratum writes through no link in a run's folder; put what it names in its place",
                    entry.path().display()
                ),
                Ok(kind) if kind.is_dir() => left.extend(entries(&entry.path())),
                _ => {}
            }
        }
        Ok(())
    }

    /// Creates the folder if need be. One that exists keeps its mode, as its owner may have opened it to others.
    pub fn create(&self) -> Result<()> {
        self.check_is_ours()?;
        if !self.0.exists() {
            disk::create_private(&self.0).map_err(|error| self.unwritable(error))?;
        } else if self.is_emptied() {
            let filed = [
                IDENTITY, JOB, DATASET, PLAN, ASSIGNMENT, IDS, DISMISSED, NAMES, ROSTER, PLACEMENT, UNLOGGED,
                ATTACHING,
            ];
            filed.into_iter().try_for_each(|name| disk::remove(&spare_of(&self.path(name))))?;
        }
        Ok(())
    }

    /// Whether nothing is left of a run but the spares, which `rm -r RUN/*` passes over.
    fn is_emptied(&self) -> bool {
        let is_absent = |name| matches!(self.path(name).try_exists(), Ok(false));
        [LOCK, IDENTITY, JOB, ASSIGNMENT, EVENTS, MACHINES, KEPT].into_iter().all(is_absent)
    }

    pub(crate) fn unwritable(&self, error: std::io::Error) -> BadInput {
        BadInput(format!("cannot write to {}: {error}", self.0.display()))
    }

    /// A JSON file, or `None` if there is none. A damaged or missing one is read from its spare, and else is an error.
    ///
    /// Only a build that writes checksums writes spares. So beside a spare, a file without a checksum has lost it.
    /// The assignment always needs one: it says what the run trains, and a copy of the folder may lack hidden files.
    pub fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let (path, spare) = (self.path(name), spare_of(&self.path(name)));
        match read_json(&path, || name != ASSIGNMENT && !spare.exists()) {
            Ok(None) if self.is_emptied() => Ok(None),
            Ok(None) => read_json(&spare, || false),
            Err(error) => read_json(&spare, || false).ok().flatten().map(Some).ok_or(error),
            found => found,
        }
    }

    /// Replaces a JSON file and its spare, and leaves both whole even if the power is lost.
    pub fn write_durably(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let (path, bytes) = (self.path(name), seal(value)?);
        // The spare comes first, so that it is never the older.
        [&spare_of(&path), &path]
            .into_iter()
            .try_for_each(|path| disk::replace_durably(path, |draft| Ok(fs::write(draft, &bytes)?)))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Replaces a JSON file without waiting for the disk. It is for what nothing depends on.
    pub fn write(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.replace(name, &seal(value)?)
    }

    /// The same for any file. A link of that name is replaced, and not followed.
    pub fn replace(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.path(name);
        disk::replace(&path, |draft| Ok(fs::write(draft, bytes)?))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Removes a JSON file and its spare.
    pub fn remove(&self, name: &str) -> Result<()> {
        let path = self.path(name);
        Ok([&spare_of(&path), &path].into_iter().try_for_each(|path| disk::remove(path))?)
    }

    /// Removes all that a run has before it begins. The caller holds the lock, which goes last.
    pub fn remove_unbegun(&self) -> Result<()> {
        [EVENTS, JOB, IDENTITY, TRAINING, LOCK].into_iter().try_for_each(|name| self.remove(name))
    }

    /// What the agents were last given. Emulated machines have it too, should this folder's file be lost.
    pub fn assignment(&self) -> Result<Option<Assignment>> {
        let found = self.find_assignment()?;
        // Their names become those of folders.
        let is_a_path = |name: &&str| ["", ".", ".."].contains(name) || name.contains('/');
        for Assignment { spec, resources, .. } in found.iter().flat_map(|it| [it, it.standing()]) {
            let names = spec.machines.iter().chain(&spec.others).map(Machine::as_str);
            if let Some(name) = names.chain(resources.machines.iter().map(|it| &*it.name)).find(is_a_path) {
                bad_input!(
                    "{} names a machine \"{name}\", which no run has",
                    self.path(ASSIGNMENT).display()
                );
            }
        }
        Ok(found)
    }

    /// What the run trains. One that goes on from another has epochs before it has an assignment.
    pub fn subject(&self) -> Result<Option<Subject>> {
        let path = self.path(KEPT).join(SALVAGED);
        match self.assignment()? {
            None if path.try_exists()? => (store_at(self.path(KEPT)).load(SALVAGED).map(Some))
                .with_context(|| format!("cannot read {}; name a new `run`", path.display())),
            found => Ok(found.map(|it| it.subject)),
        }
    }

    fn find_assignment(&self) -> Result<Option<Assignment>> {
        let own = self.read(ASSIGNMENT);
        if matches!(own, Ok(Some(_))) {
            return own;
        }
        let (mut theirs, mut unread) = (Vec::<Assignment>::new(), None);
        for name in self.machines() {
            let store = store_at(self.machine(name.as_str()));
            match Reading::of(store.load(ASSIGNMENT_FILE)).if_good() {
                Ok(found) => theirs.extend(found),
                Err(error) => unread = Some(anyhow!("cannot read {}: {error}", store.0.root.display())),
            }
        }
        match (theirs.into_iter().max_by_key(|it| it.spec.id), unread) {
            (None, Some(error)) => own.and(Err(error)),
            (found, _) => found.map_or(own, |found| Ok(Some(found))),
        }
    }
}

/// Opens a file of a run's folder, but never through a link, which could lead to any of the user's files.
pub fn open_own(path: &Path, options: &mut fs::OpenOptions) -> std::io::Result<File> {
    let path = &pinned(path);
    input::check_plain(path)?;
    options.custom_flags(libc::O_NOFOLLOW).open(path)
}

/// Where the second copy of a file is kept.
fn spare_of(path: &Path) -> PathBuf {
    path.with_file_name(format!(".{}.spare", path.file_name().unwrap_or_default().display()))
}

/// One copy of a file. Without a checksum it is believed only if it `may_be_old`.
fn read_json<T: DeserializeOwned>(path: &Path, may_be_old: impl FnOnce() -> bool) -> Result<Option<T>> {
    let bytes = match input::read_plain(&pinned(path)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(None);
        }
        outcome => outcome.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let damaged = |why| Corrupt(format!("{} is damaged ({why}); restore it from a backup", path.display()));
    if !has_seal(&bytes) && !may_be_old() {
        bail!(damaged("it has lost its checksum".into()));
    }
    Ok(Some(unseal(&bytes).map_err(damaged)?))
}

/// Hidden files, a job file, the output of the command that starts the run, and the lock of a start that was cut
/// short. A run overwrites none of them.
fn may_precede_a_run(entry: &fs::DirEntry) -> bool {
    let (name, path) = (entry.file_name(), entry.path());
    name.as_encoded_bytes().starts_with(b".")
        || name == "lost+found"
        || path
            .extension()
            .is_some_and(|kind| ["toml", "log", "out", "err"].iter().any(|known| kind == *known))
        || (name == LOCK && entry.metadata().is_ok_and(|found| found.is_file() && found.len() == 0))
}
