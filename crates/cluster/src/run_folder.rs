//! The run's folder, where `stratum train` runs.
//!
//! ```text
//! events.jsonl      what happened
//! job.json          the job, with every default filled in
//! dataset.json      what its dataset says of itself: sizes, fingerprint, and what import did to the source
//! names.json        what its columns and types are called, which a new graph must agree with
//! plan.json         the plan, as `stratum plan --json` prints it
//! nodes.json        what each node used in the latest epoch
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

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_base::timeouts::{POLL, PROMPT, SCHEDULER_POLL, STORE_SCAN};
use stratum_base::{BadInput, Corrupt, bad_input, input, private, warn};
use stratum_job::{Job, Launcher};
use stratum_planner::Disk;
use stratum_protocol::Machine;
use stratum_wire::Credentials;

use crate::agent::ASSIGNMENT_FILE;
use crate::assignment::{Assignment, Subject};
use crate::disk::{self, store_at};
use crate::process::background;
use crate::sealed_json::{has_seal, seal, unseal};
use crate::submit::dismiss_outlived;

/// The log of events.
pub const EVENTS: &str = "events.jsonl";
/// The job.
pub const JOB: &str = "job.json";
/// The dataset's description.
pub const DATASET: &str = "dataset.json";
/// The plan's prediction.
pub const PLAN: &str = "plan.json";
/// The nodes' use of memory, links and time.
pub const NODES: &str = "nodes.json";
/// The timeline.
pub const TRACE: &str = "trace.json";
pub(crate) const ASSIGNMENT: &str = "assignment.json";
pub(crate) const IDS: &str = "ids.json";
pub(crate) const DISMISSED: &str = "dismissed.json";
pub(crate) const NAMES: &str = "names.json";
pub(crate) const CREDENTIALS: &str = "credentials";
pub(crate) const MACHINES: &str = "machines";
pub(crate) const ROSTER: &str = "roster.json";
pub(crate) const PLACEMENT: &str = "placement.json";
pub(crate) const UNLOGGED: &str = "unlogged.json";
pub(crate) const ETCD: &str = "etcd";
pub(crate) const KEPT: &str = "kept";
pub(crate) const SLURM: &str = "slurm";
pub(crate) const RAY: &str = "ray";
const KEPT_AGAIN: &str = "kept/second";
/// In the store of [`KEPT`].
pub(crate) const SALVAGED: &str = "salvaged";
const LOCK: &str = "lock";
const TRAINING: &str = ".training";
const COLLECTING: &str = ".collecting";

/// The one machine of a reference's folder.
pub(crate) const REFERENCE_MACHINE: &str = "reference";

/// A run's folder, which need not exist yet.
#[derive(Clone, Debug)]
pub struct RunFolder(pub PathBuf);

impl RunFolder {
    /// The full path of something in the folder.
    pub fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }

    pub(crate) fn machine(&self, name: &str) -> PathBuf {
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
        let small =
            [ETCD, CREDENTIALS, EVENTS, JOB, DATASET, PLAN, NODES, TRACE, ASSIGNMENT, IDS, NAMES, ROSTER];
        let spares = small.map(|name| self.path(format!(".{name}.spare")));
        let own = Vec::from_iter(own.iter().chain(&small).map(|name| self.path(name)).chain(spares));
        disk::measure(&self.0, &own).with_context(|| format!("measuring the disk of {}", self.0.display()))
    }

    /// The two stores into which the kept epochs are collected, with their names. Either may be missing.
    pub fn kept(&self) -> [(Machine, PathBuf); 2] {
        [KEPT, KEPT_AGAIN].map(|name| (name.into(), self.path(name)))
    }

    /// Every store in the folder, whichever launcher has written it.
    pub(crate) fn stores(&self) -> Vec<(Machine, PathBuf)> {
        let within = |parent| self.folders_in(parent).into_iter().map(move |name| format!("{parent}/{name}"));
        let others = within(MACHINES).chain(within(RAY)).map(|name| (name.as_str().into(), self.path(name)));
        self.kept().into_iter().chain(others).collect()
    }

    /// The emulated machines that have a folder.
    pub(crate) fn machines(&self) -> Vec<Machine> {
        self.folders_in(MACHINES)
    }

    fn folders_in(&self, parent: &str) -> Vec<Machine> {
        let entries = fs::read_dir(self.path(parent)).into_iter().flatten().flatten();
        let folders = entries.filter(|entry| entry.path().is_dir());
        let mut names: Vec<_> =
            folders.map(|entry| Machine::from(&*entry.file_name().to_string_lossy())).collect();
        names.sort();
        names
    }

    /// Whether any of those is a cluster's, and not a reference's.
    pub(crate) fn has_cluster_machines(&self) -> bool {
        self.machines().iter().any(|name| name.as_str() != REFERENCE_MACHINE)
    }

    /// Fails unless the folder is this user's, and is a run or has nothing in it that could be lost.
    pub(crate) fn check_is_ours(&self) -> Result<()> {
        private::check_owner(&self.0)?;
        let is_a_run = matches!(self.read::<Job>(JOB), Ok(Some(_)))
            || Credentials::load(&self.path(CREDENTIALS)).is_ok()
            || matches!(self.assignment(), Ok(Some(_)));
        let mut entries = fs::read_dir(&self.0).into_iter().flatten().flatten();
        if let Some(other) = entries.find(|entry| !is_a_run && !may_precede_a_run(entry)) {
            bad_input!(
                "{} is not a run, and has {} in it; name a new or empty folder for the run",
                self.0.display(),
                other.file_name().display()
            );
        }
        self.check_has_no_links()
    }

    /// A copy of a run comes with its links, and commands write and remove files in all of these places.
    pub(crate) fn check_has_no_links(&self) -> Result<()> {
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
    pub(crate) fn create(&self) -> Result<()> {
        self.check_is_ours()?;
        if !self.0.exists() {
            disk::create_private(&self.0).map_err(|error| self.unwritable(error))?;
        }
        Ok(())
    }

    fn unwritable(&self, error: std::io::Error) -> BadInput {
        BadInput(format!("cannot write to {}: {error}", self.0.display()))
    }

    /// Creates the folder if need be, and becomes its only writer until the file is dropped.
    pub(crate) fn lock(&self) -> Result<File> {
        self.create()?;
        let file = self.open_lock(LOCK)?;
        let (started, mut patience) = (Instant::now(), PROMPT);
        let links = |found: std::io::Result<fs::Metadata>| found.ok().map(|it| it.nlink());
        let told = std::sync::Once::new();
        let is_requeued = std::env::var("SLURM_RESTART_COUNT").is_ok_and(|count| count != "0");
        loop {
            if self.dismiss_collector() {
                patience = STORE_SCAN.min(started.elapsed() + PROMPT);
            }
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if started.elapsed() < patience => std::thread::sleep(POLL),
                // Nobody would start a requeued job again.
                Err(TryLockError::WouldBlock) if dismiss_outlived(self) || is_requeued => {
                    let folder = self.0.display();
                    told.call_once(|| {
                        warn(format_args!("waiting for the run's earlier host to let go of {folder}"))
                    });
                    patience = started.elapsed() + SCHEDULER_POLL;
                }
                Err(TryLockError::WouldBlock) => {
                    bail!(
                        "another `stratum` command is already running {}; wait for it, or stop it first",
                        self.0.display()
                    )
                }
                // Its last holder was refused, and has removed it.
                Ok(()) if links(file.metadata()) != links(fs::metadata(self.path(LOCK))) => {
                    bail!("another `stratum` command has just given up {}; try again", self.0.display())
                }
                outcome => return Ok(outcome.map(|()| file)?),
            }
        }
    }

    /// Like [`Self::lock`], for a command that trains. A second lock says so, and how long the log was by then.
    pub(crate) fn lock_to_train(&self) -> Result<[File; 2]> {
        let lock = self.lock()?;
        let mut sign = self.open_lock(TRAINING)?;
        let logged_bytes = fs::metadata(self.path(EVENTS)).map_or(0, |log| log.len());
        // A full disk must not keep the command from following the run.
        let _ = write!(sign, "{logged_bytes:20}");
        sign.lock()?;
        Ok([lock, sign])
    }

    /// Like [`Self::lock`], for a command that no user has started. When any other wants the folder, `give_way` must
    /// end the process.
    pub(crate) fn lock_until_wanted(&self, give_way: impl FnOnce() + Send + 'static) -> Result<File> {
        self.check_is_ours()?;
        let (sign, lock) = (self.open_lock(COLLECTING)?, self.open_lock(LOCK)?);
        sign.try_lock().context("another command collects the run")?;
        sign.set_len(0)?;
        lock.try_lock().context("another command is running the run")?;
        let path = self.path(COLLECTING);
        background("give way", move || {
            // Only opening a file is sure to show what another host has done to it.
            while input::open_plain(&path)
                .ok()
                .and_then(|it| it.metadata().ok())
                .is_some_and(|it| it.len() == 0)
            {
                std::thread::sleep(POLL);
            }
            give_way();
            drop(sign);
        });
        Ok(lock)
    }

    /// Asks such a command to go, and returns whether there is one. A longer file needs no room on the disk.
    fn dismiss_collector(&self) -> bool {
        open_own(&self.path(COLLECTING), File::options().read(true).write(true)).is_ok_and(|sign| {
            matches!(sign.try_lock_shared(), Err(TryLockError::WouldBlock)) && sign.set_len(1).is_ok()
        })
    }

    fn open_lock(&self, name: &str) -> Result<File> {
        let opened = open_own(&self.path(name), File::options().write(true).create(true));
        Ok(opened.map_err(|error| self.unwritable(std::io::Error::other(format!("{name}: {error}"))))?)
    }

    /// While a command trains the run from here, how long the log was when it began.
    pub(crate) fn follower(&self) -> Option<u64> {
        let sign = input::open_plain(&self.path(TRAINING)).ok()?;
        let logged_bytes = || std::io::read_to_string(&sign).ok()?.trim().parse().ok();
        matches!(sign.try_lock_shared(), Err(TryLockError::WouldBlock)).then(|| logged_bytes().unwrap_or(0))
    }

    /// A JSON file, or `None` if there is none. A damaged or missing one is read from its spare, and else is an error.
    ///
    /// Only a build that writes checksums writes spares. So beside a spare, a file without a checksum has lost it.
    /// The assignment always needs one: it says what the run trains, and a copy of the folder may lack hidden files.
    pub fn read<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        let (path, spare) = (self.path(name), spare_of(&self.path(name)));
        match read_json(&path, || name != ASSIGNMENT && !spare.exists()) {
            Ok(None) => read_json(&spare, || false),
            Err(error) => read_json(&spare, || false).ok().flatten().map(Some).ok_or(error),
            found => found,
        }
    }

    /// Replaces a JSON file and its spare, and leaves both whole even if the power is lost.
    pub(crate) fn write_durably(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let (path, bytes) = (self.path(name), seal(value)?);
        // The spare comes first, so that it is never the older.
        [&spare_of(&path), &path]
            .into_iter()
            .try_for_each(|path| disk::replace_durably(path, |draft| Ok(fs::write(draft, &bytes)?)))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Replaces a JSON file without waiting for the disk. It is for what nothing depends on.
    pub(crate) fn write(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.replace(name, &seal(value)?)
    }

    /// The same for any file. A link of that name is replaced, and not followed.
    pub fn replace(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let path = self.path(name);
        disk::replace(&path, |draft| Ok(fs::write(draft, bytes)?))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Removes a JSON file and its spare.
    pub(crate) fn remove(&self, name: &str) -> Result<()> {
        let path = self.path(name);
        Ok([&spare_of(&path), &path].into_iter().try_for_each(|path| disk::remove(path))?)
    }

    /// Removes all that a run has before it begins. The caller holds the lock, which goes last.
    pub(crate) fn remove_unbegun(&self) -> Result<()> {
        [EVENTS, JOB, TRAINING, LOCK].into_iter().try_for_each(|name| self.remove(name))
    }

    /// What the agents were last given. Emulated machines have it too, should this folder's file be lost.
    pub(crate) fn assignment(&self) -> Result<Option<Assignment>> {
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
    pub(crate) fn subject(&self) -> Result<Option<Subject>> {
        let path = self.path(KEPT).join(SALVAGED);
        match self.assignment()? {
            None if path.exists() => (store_at(self.path(KEPT)).load(SALVAGED).map(Some))
                .with_context(|| format!("cannot read {}; name a new `run`", path.display())),
            found => Ok(found.map(|it| it.subject)),
        }
    }

    fn find_assignment(&self) -> Result<Option<Assignment>> {
        let own = self.read(ASSIGNMENT);
        if matches!(own, Ok(Some(_))) {
            return own;
        }
        let from_machine = |name: Machine| store_at(self.machine(name.as_str())).load(ASSIGNMENT_FILE).ok();
        let theirs = self.machines().into_iter().filter_map(from_machine);
        theirs.max_by_key(|it: &Assignment| it.spec.id).map_or(own, |found| Ok(Some(found)))
    }
}

/// Opens a file of a run's folder, but never through a link, which could lead to any of the user's files.
pub fn open_own(path: &Path, options: &mut fs::OpenOptions) -> std::io::Result<File> {
    input::check_plain(path)?;
    options.custom_flags(libc::O_NOFOLLOW).open(path)
}

/// Where the second copy of a file is kept.
fn spare_of(path: &Path) -> PathBuf {
    path.with_file_name(format!(".{}.spare", path.file_name().unwrap_or_default().display()))
}

/// One copy of a file. Without a checksum it is believed only if it `may_be_old`.
fn read_json<T: DeserializeOwned>(path: &Path, may_be_old: impl FnOnce() -> bool) -> Result<Option<T>> {
    let bytes = match input::read_plain(path) {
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
