//! Starting agents. A launcher does nothing else: whichever starts them, they join and are used alike.

mod kernel_limits;
mod open_files;
pub mod queue;
mod ray;
mod slurm;
pub mod workers;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{CREDENTIALS, RunFolder};
use stratum_job::{ClusterSpec, Job, Launcher};
use stratum_protocol::{Epoch, Machine, Record, Stall};

pub use self::open_files::{check_open_files, lift_open_files_limit};

/// Unlike `/tmp`, it is on a disk and survives a reboot.
const DEFAULT_SCRATCH: &str = "/var/tmp";

/// How the command ends, which decides the fate of machines that could outlive it.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Shutdown {
    /// All that they hold has been collected.
    Done,
    /// This command gave them nothing to do.
    Unused,
    /// They may hold the only copies, so they stay.
    Leave,
}

/// The agents that this command has started.
pub struct Launch {
    handle: LaunchHandle,
    /// Each keeps agents running until the shutdown, and ends early only if it cannot.
    threads: Vec<JoinHandle<Result<()>>>,
    reports: Receiver<Report>,
    /// The hosts that the scheduler has taken back.
    pub former_hosts: FormerHosts,
    /// The machines that a scheduler is asked for, if there is one.
    pub scheduled: Option<Vec<Machine>>,
    /// Where the scheduler last said that agents listen.
    pub agents: BTreeMap<Machine, SocketAddr>,
    /// The machines whose hosts the scheduler has found dead. The command takes out those that it hears again.
    pub dead: BTreeSet<Machine>,
    /// A stall that is over, and in which the scheduler let no process run to log it.
    pub missed_stall: Option<Stall>,
}

/// What a launcher tells the command.
enum Report {
    Note(String),
    Agents(BTreeMap<Machine, SocketAddr>),
    Dead(Machine),
    MissedStall(Stall),
    Failure(String),
}

/// The epochs to look for on former hosts.
#[derive(Serialize)]
pub struct Search {
    /// The first and the last of each stretch of them.
    epochs: Vec<(Epoch, Epoch)>,
    /// The hosts that the user has just given up. No search misses them from now on, unless they serve again.
    gone: Vec<String>,
}

impl Search {
    /// For those that are kept, and not `held`. With no `latest` record, any epoch may be a kept one.
    pub fn new(held: &BTreeSet<Epoch>, latest: Option<&Record>, gone: Vec<String>) -> Self {
        let unknown = held.last().copied().max(latest.map(|it| it.epoch)).map_or(0, |last| last + 1);
        let is_wanted = |epoch: &Epoch| !held.contains(epoch) && latest.is_none_or(|it| it.keeps(*epoch));
        let wanted = Vec::from_iter((0..unknown).filter(is_wanted));
        let stretches = wanted.chunk_by(|one, next| one + 1 == *next).map(|it| (it[0], it[it.len() - 1]));
        Self { epochs: stretches.chain([(unknown, Epoch::MAX)]).collect(), gone }
    }
}

/// The hosts that have served the run, and that a search could not read.
#[derive(Deserialize)]
pub struct Absent {
    /// All of them.
    pub hosts: Vec<String>,
    /// Those of them that the scheduler no longer remembers. It has then also lost any that only they knew of.
    pub forgotten: Vec<String>,
    /// Every host that the run or the scheduler knows of, absent or not, unless the search has failed.
    known: Option<Vec<Machine>>,
}

type SearchRequest = (Search, Sender<Absent>);

/// The way to hosts that have served the run, and whose place a scheduler has given to others.
#[derive(Clone, Default)]
pub struct FormerHosts(Option<Sender<SearchRequest>>);

impl FormerHosts {
    /// Fetches what they have into the run's folder, which takes any time, and returns those that cannot be read.
    /// `None` under a launcher that cannot look.
    pub fn search(&self, search: Search) -> Option<Absent> {
        let (reply, absent) = mpsc::channel();
        self.0.as_ref()?.send((search, reply)).ok()?;
        absent.recv().ok()
    }

    /// The hosts that may have served the run, if the launcher can tell. It fetches nothing.
    pub fn known(&self) -> Option<Vec<Machine>> {
        self.search(Search { epochs: Vec::new(), gone: Vec::new() })?.known
    }

    /// For tests: one host, which never comes back.
    pub fn away(host: &'static str) -> Self {
        let (sender, requests) = mpsc::channel::<SearchRequest>();
        let absent = move || Absent { hosts: vec![host.into()], forgotten: Vec::new(), known: None };
        std::thread::spawn(move || requests.iter().try_for_each(|(_, reply)| reply.send(absent()).ok()));
        Self(Some(sender))
    }
}

/// For a command that has no machines: fetches what Ray's hosts have of `epoch` into the run's folder, and returns
/// those that cannot be read.
pub fn search_ray_hosts(cluster: &ClusterSpec, folder: &RunFolder, epoch: Epoch) -> Result<Vec<String>> {
    let search = Search { epochs: vec![(epoch, epoch)], gone: Vec::new() };
    ray::search_hosts(&Site::without_agents(cluster, folder), &search)
}

/// Likewise: releases the reservation of machines that have been collected, if it is still there.
pub fn release_ray_machines(cluster: &ClusterSpec, folder: &RunFolder) -> Result<()> {
    ray::release(&Site::without_agents(cluster, folder))
}

/// A launcher's line to the command.
#[derive(Clone)]
struct LaunchHandle {
    stop: Arc<AtomicBool>,
    shutdown: Arc<OnceLock<Shutdown>>,
    reports: Sender<Report>,
}

impl LaunchHandle {
    fn note(&self, note: String) {
        self.report(Report::Note(note));
    }

    fn report(&self, report: Report) {
        let _ = self.reports.send(report);
    }

    fn shutdown(&self) -> Option<Shutdown> {
        self.shutdown.get().copied()
    }
}

/// What a launcher needs to know.
#[derive(Clone)]
struct Site {
    cluster: ClusterSpec,
    folder: RunFolder,
    /// Where the submitter listens.
    address: SocketAddr,
    /// The tiebreak in the ids of its assignments.
    command: u32,
    /// Whether the machines will save epochs, and so should outlive the command if they can.
    is_lasting: bool,
    /// Whether something must then be left behind to collect them.
    needs_collector: bool,
}

impl Site {
    fn without_agents(cluster: &ClusterSpec, folder: &RunFolder) -> Self {
        let address = (Ipv4Addr::UNSPECIFIED, 0).into();
        let (cluster, folder) = (cluster.clone(), folder.clone());
        Self { cluster, folder, address, command: 0, is_lasting: false, needs_collector: false }
    }

    /// A scheduler's machines are named by their place, so a replacement is the same machine with an empty disk.
    fn machines(&self) -> Vec<Machine> {
        (0..machines_with_spares(&self.cluster)).map(|index| Machine::from(&*format!("m{index}"))).collect()
    }

    fn credentials(&self) -> PathBuf {
        self.folder.path(CREDENTIALS)
    }

    fn scratch(&self) -> PathBuf {
        let for_this_user =
            || PathBuf::from(DEFAULT_SCRATCH).join(format!("stratum-{}", rustix::process::getuid().as_raw()));
        self.cluster.scratch.clone().unwrap_or_else(for_this_user)
    }
}

/// How many agents a launcher starts.
pub fn machines_with_spares(cluster: &ClusterSpec) -> usize {
    cluster.machine_count() + cluster.spares as usize
}

/// Keeps Ctrl-C from a scheduler's client, which must live until the saved epochs are collected.
fn apart(mut command: Command) -> Command {
    command.process_group(0);
    command
}

impl Launch {
    /// Starts agents that join the `command` at `address`. The caller goes on to [emulate](Self::emulate) so many.
    pub fn start(
        job: &Job,
        folder: &RunFolder,
        address: SocketAddr,
        command: u32,
        emulated: usize,
        is_lasting: bool,
        is_collector: bool,
    ) -> Result<Self> {
        check_open_files(&job.cluster, emulated.max(machines_with_spares(&job.cluster)))?;
        if job.cluster.launcher != Launcher::Local {
            let machines = machines_with_spares(&job.cluster) as u64;
            kernel_limits::warnings("/proc/sys".as_ref(), machines).into_iter().for_each(stratum_base::warn);
        }
        let (sender, reports) = mpsc::channel();
        let handle = LaunchHandle { stop: Arc::default(), shutdown: Arc::default(), reports: sender };
        let mut launch = Self {
            handle,
            threads: Vec::new(),
            reports,
            former_hosts: FormerHosts(None),
            scheduled: None,
            agents: BTreeMap::new(),
            dead: BTreeSet::new(),
            missed_stall: None,
        };
        let needs_collector = is_lasting && !is_collector;
        let site = Site {
            address,
            command,
            is_lasting,
            needs_collector,
            ..Site::without_agents(&job.cluster, folder)
        };
        match job.cluster.launcher {
            Launcher::Local | Launcher::Manual => {}
            Launcher::Ray => {
                let (sender, searches) = mpsc::channel();
                launch.former_hosts = FormerHosts(Some(sender));
                launch.scheduled = Some(site.machines());
                launch.keep(move |handle| ray::keep_machines(&site, &searches, handle));
            }
            Launcher::Slurm => {
                let hosts = slurm::hosts(&site.cluster)?;
                slurm::warn_of_rate_limit(site.machines().len());
                let join = slurm::join_address(&site, &hosts)?;
                launch.scheduled = Some(site.machines());
                let is_known = slurm::take_place(folder);
                for (name, host) in site.machines().into_iter().zip(hosts.clone()) {
                    let (site, mut options) = (site.clone(), vec!["--join".into(), join.to_string()]);
                    options
                        .extend(slurm::watchdog_options(&site.cluster, &hosts, &host).into_iter().flatten());
                    launch.keep(move |handle| slurm::keep_agent(&site, &host, &name, &options, handle));
                }
                let folder = folder.clone();
                launch.keep(move |handle| slurm::watch_for_suspensions(&folder, handle));
                launch.keep(move |handle| slurm::keep_place(&site, is_known, handle));
            }
        }
        Ok(launch)
    }

    /// Has a thread of this command `run` an emulated machine, until the flag is set. It may pass notes to the user.
    pub fn emulate(&mut self, run: impl FnOnce(&AtomicBool, &dyn Fn(String)) -> Result<()> + Send + 'static) {
        self.keep(move |handle| run(&handle.stop, &|note| handle.note(note)));
    }

    fn keep(&mut self, work: impl FnOnce(&LaunchHandle) -> Result<()> + Send + 'static) {
        let handle = self.handle.clone();
        self.threads.push(background("launcher", move || work(&handle)));
    }

    /// What there is to tell the user. Fails if agents cannot be started at all.
    pub fn poll(&mut self) -> Result<Vec<String>> {
        for ended in self.threads.extract_if(.., |thread| thread.is_finished()) {
            ended.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        let mut notes = Vec::new();
        for report in self.reports.try_iter() {
            match report {
                Report::Note(note) => notes.push(note),
                Report::Agents(agents) => self.agents = agents,
                Report::Dead(machine) => _ = self.dead.insert(machine),
                Report::MissedStall(stall) => self.missed_stall = Some(stall),
                Report::Failure(why) => bail!(why),
            }
        }
        Ok(notes)
    }

    /// Stops the agents that cannot outlive this command, and settles with the scheduler for the others.
    pub fn end(self, shutdown: Shutdown) {
        self.handle.shutdown.get_or_init(|| shutdown);
        self.handle.stop.store(true, Ordering::Relaxed);
        self.threads.into_iter().for_each(|thread| drop(thread.join()));
    }
}

#[test]
fn a_search_is_for_all_that_is_kept_or_may_be_and_is_not_held() {
    let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
    let (held, latest) = ([8].into(), Record { epoch: 9, kept_from: 6, ..first });
    let epochs = |latest| Search::new(&held, latest, Vec::new()).epochs;
    assert_eq!(epochs(Some(&latest)), [(0, 0), (6, 7), (9, 9), (10, Epoch::MAX)]);
    assert_eq!(epochs(None), [(0, 7), (9, Epoch::MAX)]);
}
