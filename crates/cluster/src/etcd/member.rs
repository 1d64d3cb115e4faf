//! Runs this host's member of the bundled etcd, while etcd lists one for it.
//!
//! A host cannot know whether its disk is old. So a member that comes back while a quorum lives is removed, and the
//! host joins again with an empty folder as a learner, which has no vote until it has caught up. A member starts from
//! its disk only when most members' hosts are there and none has a quorum, as after a blackout. One to which
//! etcd had shrunk is a quorum by itself, so it first gives any machines that have joined since the time to call.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf, absolute};
use std::process::Command;
use std::sync::mpsc::{self, Receiver};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use stratum_base::timeouts::{ETCD_REQUEST, HEARTBEAT, POLL, REPLACE_AFTER, SILENCE};
use stratum_base::{ByteSize, bad_input, lock};
use stratum_job::{ClusterSpec, Launcher};
use stratum_protocol::Time;
use stratum_protocol::etcd_members::Member;

use super::client::member_name;
use super::{Cluster, Etcd, Shared, Target, url};
use crate::disk::{self, store_at};
use crate::net::{Interface, Reserved};
use crate::process::{CAP_BYTES, Clock, Exit, Output, Process, cap_data, executable};

/// In the member's folder: its id, its ports, the cluster and members that it last knew, and etcd's own files.
const ID_FILE: &str = "id";
const PORTS_FILE: &str = "ports";
const CLUSTER_FILE: &str = "cluster";
const DATA: &str = "data";

/// Ports need credentials. Elections are quick, as a run's start waits for one. A commit has a guard for each machine.
const FLAGS: &str = "--client-cert-auth --peer-client-cert-auth --peer-skip-client-san-verification \
    --max-wals=2 --max-snapshots=1 --snapshot-count=2000 --snapshot-catchup-entries=200 \
    --auto-compaction-mode=periodic --auto-compaction-retention=10s --max-txn-ops=100000 \
    --heartbeat-interval=100 --election-timeout=500 --strict-reconfig-check=false --socket-reuse-port \
    --log-level=fatal --quota-backend-bytes=900000000";

/// A member maps its quota and a tenth more, or 10 GiB if it is given none, and Go reserves the rest.
const ADDRESS_SPACE: ByteSize = ByteSize(3_000_000_000);

/// Go lets its heap grow to twice what is live before it collects, but not beyond this limit while it can help it.
const GO_SETTINGS: [(&str, &str); 2] = [("GOMAXPROCS", "2"), ("GOMEMLIMIT", "256MiB")];

/// The etcd program: `STRATUM_ETCD`, or else `stratum-etcd` beside this one.
fn binary() -> Result<PathBuf> {
    let path =
        std::env::var_os("STRATUM_ETCD").map_or(executable().with_file_name("stratum-etcd"), PathBuf::from);
    ensure!(
        path.is_file(),
        "there is no etcd at {}; install Stratum with pip or make, or set STRATUM_ETCD",
        path.display()
    );
    rustix::fs::access(&path, rustix::fs::Access::EXEC_OK)
        .with_context(|| format!("cannot run the etcd at {}", path.display()))?;
    let limit =
        ByteSize(rustix::process::getrlimit(rustix::process::Resource::As).maximum.unwrap_or(u64::MAX));
    if limit.0 < ADDRESS_SPACE.0 {
        bad_input!("etcd needs {ADDRESS_SPACE} of address space, and `ulimit -v` allows {limit}; raise that");
    }
    Ok(path)
}

/// Fails if emulated machines would need the etcd program, and this host has none. They would wait for it for ever.
pub fn check_program(cluster: &ClusterSpec) -> Result<()> {
    if cluster.launcher == Launcher::Local && cluster.etcd.is_none() { binary().map(drop) } else { Ok(()) }
}

/// The ports for other members and for clients. They are those of last time, by which members find each other again.
pub(super) fn reserve_ports(dir: &Path, interface: &Interface) -> Result<[Reserved; 2]> {
    let last: Option<[u16; 2]> = store_at(dir).load(PORTS_FILE).ok();
    let reserve = |index: usize| {
        last.and_then(|last| interface.reclaim(last[index]).ok()).map_or_else(|| interface.reserve(), Ok)
    };
    Ok([reserve(0)?, reserve(1)?])
}

/// The folder's id, which is new if the folder is. With it and its ports, a founder is one still after a restart.
pub(super) fn folder_id(dir: &Path) -> u64 {
    store_at(dir).load(ID_FILE).unwrap_or_else(|_| fastrand::u64(..))
}

/// The cluster that the folder belongs to, and its members as last known.
pub(super) fn remembered(dir: &Path) -> (Cluster, Vec<Member>) {
    store_at(dir).load(CLUSTER_FILE).unwrap_or_default()
}

struct Runner<'a> {
    shared: &'a Shared,
    ports: &'a [Reserved; 2],
    clock: Clock,
    /// What the folder's file says.
    saved: (Cluster, Vec<Member>),
    is_settled: bool,
    running: Option<Running>,
    /// The last learner that it started, which is not done twice.
    learner: String,
    started_at: Time,
    not_before: Time,
}

struct Running {
    process: Process,
    exit: Receiver<Exit>,
    /// A client of this member alone, and when that was last known to be no worse off than the others.
    itself: Etcd,
    well_at: Time,
    renewals: u64,
}

/// Keeps the member running until the participant is closed.
pub(super) fn keep(shared: &Shared, ports: &[Reserved; 2]) {
    let (saved, (learner, started_at, not_before)) = (remembered(&shared.me.dir), Default::default());
    let mut runner = Runner {
        shared,
        ports,
        clock: Clock::default(),
        saved,
        is_settled: false,
        running: None,
        learner,
        started_at,
        not_before,
    };
    // A disk that refuses this is told of when a member needs it.
    let _ = runner.settle();
    let mut last_complaint = String::new();
    while !lock(&shared.state).is_closed {
        let complaint = runner.turn().err().map(|error| format!("{error:#}"));
        if let Some(complaint) = complaint.filter(|complaint| *complaint != last_complaint) {
            last_complaint.clone_from(&complaint);
            lock(&shared.state).complaints.push(complaint);
        }
        std::thread::park_timeout(POLL);
    }
    runner.stop(None);
}

impl Runner<'_> {
    fn turn(&mut self) -> Result<()> {
        let (me, now) = (&self.shared.me, self.clock.now());
        let known = {
            let state = lock(&self.shared.state);
            if state.assignment == Default::default() || state.has_lost_its_name {
                return Ok(());
            }
            (state.cluster.clone(), state.members.clone())
        };
        if known.0.id != self.saved.0.id {
            self.stop(None);
            self.wipe()?;
        }
        let saving = if known == self.saved { Ok(()) } else { self.save(&known) };
        let (cluster, members) = &known;
        let place = cluster
            .founders
            .iter()
            .position(|founder| *founder == (me.name.clone(), self.shared.folder_id, self.shared.addresses));
        // Until etcd has listed its members, their ids are unknown. A founder with no data has then promised nothing.
        let place = place.filter(|_| members.iter().all(|member| member.id.is_empty()) && !self.has_data());
        let own_url = url(self.ports[0].address);
        let has_its_vote = members.iter().any(|member| member.peer_url == own_url)
            && (self.running.is_some() || place.is_some() || self.has_data());
        lock(&self.shared.state).has_its_vote = has_its_vote;
        if self.running.is_some() {
            self.watch(now, members)?;
        } else if let Some(place) = place {
            // Members that start at the same instant each wait a second for the others to answer a first question.
            std::thread::sleep(
                self.not_before.saturating_sub(now).min(HEARTBEAT).max(HEARTBEAT / 4 * place as u32),
            );
            let founders = cluster
                .founders
                .iter()
                .map(|(name, _, at)| format!("{}={}", member_name(name, cluster.id), url(at.peer)));
            self.start(founders.collect(), "new", true)?;
        } else if !members.iter().any(|member| self.is_own(member)) {
            self.stop(None);
            self.wipe()?;
        } else if now >= self.not_before {
            self.not_before = now + HEARTBEAT;
            self.come_back(now, members)?;
        }
        saving
    }

    fn has_data(&self) -> bool {
        self.shared.me.dir.join(DATA).join("member/wal").exists()
    }

    fn name(&self) -> String {
        member_name(&self.shared.me.name, self.saved.0.id)
    }

    fn is_own(&self, member: &Member) -> bool {
        member.name.as_ref() == Some(&self.shared.me.name) || member.peer_url == url(self.ports[0].address)
    }

    fn save(&mut self, known: &(Cluster, Vec<Member>)) -> Result<()> {
        self.saved = known.clone();
        self.settle()?;
        store_at(&self.shared.me.dir).save(CLUSTER_FILE, known).context("cannot write etcd's folder")
    }

    /// Makes the folder, with its id and its ports, unless that is done.
    fn settle(&mut self) -> Result<()> {
        let (store, ports) =
            (store_at(&self.shared.me.dir), self.ports.each_ref().map(|port| port.address.port()));
        if !self.is_settled {
            disk::create_private(&self.shared.me.dir)?;
            let saved =
                store.save(ID_FILE, &self.shared.folder_id).and_then(|()| store.save(PORTS_FILE, &ports));
            saved.context("cannot write etcd's folder")?;
        }
        self.is_settled = true;
        Ok(())
    }

    fn wipe(&self) -> Result<()> {
        disk::remove(&self.shared.me.dir.join(DATA)).context("cannot clear etcd's folder")
    }

    fn stop(&mut self, runs: Option<bool>) {
        self.running.take().into_iter().for_each(|running| running.process.end());
        let mut state = lock(&self.shared.state);
        (state.member_pid, state.member_runs) = (None, runs);
    }

    /// Notices a member that has ended, and ends one that is frozen or stays out of a cluster that works.
    fn watch(&mut self, now: Time, members: &[Member]) -> Result<()> {
        let is_listed = members.iter().any(|member| self.is_own(member));
        let Some(Running { exit, itself, well_at, renewals, .. }) = &mut self.running else { return Ok(()) };
        if let Ok(exit) = exit.try_recv() {
            self.not_before = now.max(self.started_at + HEARTBEAT);
            // One that has been removed from the cluster ends by itself, with no error.
            self.stop(Some(false).filter(|_| is_listed && exit.code != Some(0)));
            ensure!(exit.killed || exit.code == Some(0), "etcd {}", exit.how);
            return Ok(());
        }
        if now < self.not_before {
            return Ok(());
        }
        let is_well = itself.members().is_ok();
        let is_frozen = !is_well && !itself.answers();
        let mut state = lock(&self.shared.state);
        let others_are_well = std::mem::replace(renewals, state.renewals) < state.renewals;
        state.member_runs = is_well.then_some(true).or(state.member_runs);
        self.not_before = now + if state.member_runs == Some(false) { POLL } else { REPLACE_AFTER / 4 };
        drop(state);
        if is_well || !(others_are_well || is_frozen) {
            *well_at = now;
        } else if now >= *well_at + REPLACE_AFTER {
            self.stop(Some(false));
        }
        Ok(())
    }

    /// etcd was last known to list a member for this host, and none runs.
    fn come_back(&mut self, now: Time, known: &[Member]) -> Result<()> {
        let mut others = lock(&self.shared.state).endpoints_and_hints();
        others.retain(|&other| other != self.ports[1].address);
        // A quorum that has just lost its leader is given time to elect another.
        let mut etcd = self.client(&others)?;
        let Some(members) = (0..2 * others.len()).find_map(|_| etcd.members().ok()) else {
            let voters = known.iter().filter(|member| !member.is_learner).count();
            let hosts_up = 1 + others.iter().filter(|&&other| is_up(other)).count();
            let awaits_calls = voters == 1 && self.saved.0.founders.len() > 1 && now < SILENCE;
            return if self.has_data() && 2 * hosts_up > voters && !awaits_calls {
                self.start(Vec::new(), "existing", false)
            } else {
                Ok(())
            };
        };
        let own_url = url(self.ports[0].address);
        self.stop(None);
        // A scheduler may have given this name's earlier host another name. A member that runs there is that one's.
        let by_name = || {
            members.iter().find(|member| self.is_own(member) && !self.shared.answers(self.saved.0.id, member))
        };
        match members.iter().find(|member| member.peer_url == own_url).or_else(by_name) {
            Some(own) if own.is_learner && own.name.is_none() && own.id != self.learner => {
                self.learner.clone_from(&own.id);
                let entry = |member: &Member| match member.peer_url == own_url {
                    true => format!("{}={own_url}", self.name()),
                    false => format!("{}={}", member.id, member.peer_url),
                };
                let entries = members.iter().map(entry).collect();
                self.wipe().and_then(|()| self.start(entries, "existing", true))
            }
            // The elected agent sees the vacancy, and adds a learner. If this fails, it is tried again.
            Some(own) => etcd.call("cluster/member/remove", &json!({ "ID": own.id })).map(drop).or(Ok(())),
            None => Ok(()),
        }
    }

    fn client(&self, members: &[SocketAddr]) -> Result<Etcd> {
        Etcd::new(Target::new(None, &self.shared.me.credentials, self.saved.0.id, members.iter().copied()))
    }

    /// `members` are `name=url` for a member that has no data yet, and which `is_new`.
    fn start(&mut self, members: Vec<String>, cluster_state: &str, is_new: bool) -> Result<()> {
        let (sender, exit) = mpsc::channel();
        let on_output = move |output| {
            if let Output::Exit(exit) = output {
                let _ = sender.send(exit);
            }
        };
        // etcd maps gigabytes that it never touches, so its cap cannot be on address space.
        let mut command = self.command(&members, cluster_state)?;
        cap_data(&mut command, CAP_BYTES);
        let process = Process::spawn(command, None, on_output).context("cannot start etcd")?;
        let (pid, itself, well_at) =
            (process.pid(), self.client(&[self.ports[1].address])?, self.clock.now());
        self.started_at = well_at;
        self.running = Some(Running { process, exit, itself, well_at, renewals: 0 });
        let mut state = lock(&self.shared.state);
        (state.member_pid, state.member_runs) = (Some(pid), state.member_runs.or(is_new.then_some(true)));
        Ok(())
    }

    fn command(&self, members: &[String], cluster_state: &str) -> Result<Command> {
        let ([peers, clients], me) = (self.ports, &self.shared.me);
        let identity =
            me.credentials.certify(&[peers.address.ip().to_string()], &absolute(me.dir.join("tls"))?)?;
        let mut command = Command::new(absolute(binary()?)?);
        // Members call each other directly. Go would send those calls to a site's web proxy.
        let is_for_others = |name: &[u8]| name.starts_with(b"ETCD_") || name.ends_with(b"_PROXY");
        let is_passed_on = |name: &OsStr| !is_for_others(name.to_ascii_uppercase().as_encoded_bytes());
        command.env_clear().envs(std::env::vars_os().filter(|(name, _)| is_passed_on(name)));
        command.current_dir(&me.dir).envs(GO_SETTINGS).args(FLAGS.split_whitespace());
        command.env("STRATUM_KNOCK", stratum_wire::etcd_knock::key(&me.credentials));
        let own = format!("{}={}", self.name(), url(peers.address));
        command.args([
            format!("--name={}", self.name()),
            format!("--data-dir={DATA}"),
            format!("--listen-peer-urls={}", url(peers.bind)),
            format!("--initial-advertise-peer-urls={}", url(peers.address)),
            format!("--listen-client-urls={}", url(clients.bind)),
            format!("--advertise-client-urls={}", url(clients.address)),
            format!("--initial-cluster={}", if members.is_empty() { own } else { members.join(",") }),
            format!("--initial-cluster-state={cluster_state}"),
            format!("--initial-cluster-token={}", self.saved.0.id.0),
        ]);
        for side in ["", "peer-"] {
            for (flag, path) in
                [("trusted-ca", &identity.ca), ("cert", &identity.cert), ("key", &identity.key)]
            {
                command.arg(format!("--{side}{flag}-file")).arg(path);
            }
        }
        Ok(command)
    }
}

/// Whether the host of `address` answers at all, even if only to say that nothing listens there.
fn is_up(address: SocketAddr) -> bool {
    TcpStream::connect_timeout(&address, ETCD_REQUEST)
        .map_or_else(|error| error.kind() == ErrorKind::ConnectionRefused, |_| true)
}
