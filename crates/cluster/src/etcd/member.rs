//! Runs this machine's member of the bundled etcd, when the charter gives it a seat.
//!
//! A member always starts with an empty folder, so none can vote from an old disk. See `protocol::charter`.
//! That folder is in memory if it can be, since a member that waits for a disk lets the coordinator's lease run out.

use std::net::SocketAddr;
use std::path::{PathBuf, absolute};
use std::process::Command;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use stratum_protocol::charter::{Charter, Seat};
use stratum_protocol::{Ballot, HEARTBEAT, Time};
use stratum_wire::Credentials;

use super::scratch::work_in_memory;
use super::{Etcd, Target};
use crate::disk;
use crate::net::{Membership, Reserved};
use crate::process::{Clock, Output, Process, background, executable};

/// How long a member may leave its own agent unanswered, once it has begun to answer and before.
/// The clock counts only half of the time that an unanswered call blocks, so these are twice as long in fact.
const FROZEN_AFTER: Duration = Duration::from_secs(5);
const START_UP: Duration = Duration::from_secs(30);

/// Members that start at the same instant each wait a second for the others to answer a first question.
const STAGGER: Duration = Duration::from_millis(120);

/// Ports need credentials. Nothing is synced, as no member's disk is ever read again. Elections are quick,
/// as a run's start waits for one, and a dead member may be swapped at once.
const FLAGS: &str = "--client-cert-auth --peer-client-cert-auth --peer-skip-client-san-verification \
    --data-dir=data --unsafe-no-fsync --max-wals=2 --max-snapshots=1 --snapshot-count=2000 \
    --snapshot-catchup-entries=200 --auto-compaction-mode=revision --auto-compaction-retention=100 \
    --heartbeat-interval=50 --election-timeout=500 --strict-reconfig-check=false --log-level=fatal";

/// The etcd program: `STRATUM_ETCD`, or else `stratum-etcd` beside this one.
pub fn binary() -> Result<PathBuf> {
    let path =
        std::env::var_os("STRATUM_ETCD").map_or(executable().with_file_name("stratum-etcd"), PathBuf::from);
    ensure!(
        path.is_file(),
        "there is no etcd at {}; install Stratum with pip or make, or set STRATUM_ETCD",
        path.display()
    );
    Ok(path)
}

enum Wake {
    /// The charter in force, and its other members' client addresses.
    Charter(Charter, Vec<SocketAddr>),
    Exited(u64, String),
}

/// What the member's thread reports: how it stands in which charter, and any complaint.
pub type News = (Ballot, Membership, Option<String>);

/// Keeps the member running, on a thread of its own.
#[derive(Debug)]
pub struct Member {
    wake: Sender<Wake>,
    told: (Ballot, Vec<SocketAddr>),
}

impl Member {
    /// Starts the thread. `ports` are for other members and for clients.
    pub fn start(
        me: Seat,
        ports: [Reserved; 2],
        dir: PathBuf,
        credentials: Credentials,
        tell: impl Fn(News) + Send + 'static,
    ) -> Self {
        let (wake, wakes) = mpsc::channel();
        let (charter, others) = Default::default();
        let keeper = Keeper {
            me,
            ports,
            dir,
            credentials,
            wake: wake.clone(),
            charter,
            others,
            founded: Ballot::default(),
            starts: 0,
            running: None,
        };
        background("etcd", move || keeper.run(&wakes, tell));
        Self { wake, told: Default::default() }
    }

    /// Passes on the charter in force, and where its other members listen.
    pub fn follow(&mut self, charter: &Charter, others: &[SocketAddr]) {
        if (self.told.0, &*self.told.1) != (charter.id, others) {
            self.told = (charter.id, others.to_vec());
            let _ = self.wake.send(Wake::Charter(charter.clone(), others.to_vec()));
        }
    }
}

struct Keeper {
    me: Seat,
    ports: [Reserved; 2],
    dir: PathBuf,
    credentials: Credentials,
    wake: Sender<Wake>,
    charter: Charter,
    others: Vec<SocketAddr>,
    /// The last charter under which a founding member was started. That can be done only once.
    founded: Ballot,
    starts: u64,
    running: Option<Running>,
}

struct Running {
    process: Process,
    /// A client of this member alone.
    itself: Etcd,
    /// By when it must answer.
    deadline: Time,
    silent: bool,
}

impl Keeper {
    fn run(mut self, wakes: &Receiver<Wake>, tell: impl Fn(News)) {
        let (mut clock, mut not_before) = (Clock::new(), Time::ZERO);
        loop {
            let mut complaint = None;
            match wakes.recv_timeout(HEARTBEAT) {
                Ok(Wake::Charter(charter, others)) => {
                    if charter.id != self.charter.id {
                        self.stop();
                        not_before = Time::ZERO;
                    }
                    (self.charter, self.others) = (charter, others);
                }
                Ok(Wake::Exited(start, how)) if start == self.starts && self.running.is_some() => {
                    self.stop();
                    complaint = Some(format!("etcd {how}")).filter(|_| !how.is_empty());
                }
                Ok(Wake::Exited(..)) => {}
                Err(RecvTimeoutError::Timeout) => self.check_pulse(&mut clock),
                Err(RecvTimeoutError::Disconnected) => return,
            }
            let seated = self.charter.seats.iter().any(|seat| seat.machine == self.me.machine);
            if seated && self.running.is_none() && clock.now() >= not_before {
                not_before = clock.now() + 2 * HEARTBEAT;
                if let Err(error) = self.take_seat(clock.now()) {
                    complaint = Some(format!("{error:#}"));
                }
            }
            let membership = match &self.running {
                Some(Running { process, silent, .. }) => Membership::Running {
                    pid: process.pid(),
                    address: self.ports[1].address,
                    silent: *silent,
                },
                None if seated => Membership::Lost,
                None => Membership::None,
            };
            tell((self.charter.id, membership, complaint));
        }
    }

    fn stop(&mut self) {
        if let Some(running) = self.running.take() {
            running.process.end();
        }
    }

    fn check_pulse(&mut self, clock: &mut Clock) {
        let Some(Running { itself, deadline, silent, .. }) = &mut self.running else { return };
        *silent = itself.call("cluster/member/list", &json!({})).is_err();
        if !*silent {
            *deadline = clock.now() + FROZEN_AFTER;
        } else if clock.now() >= *deadline {
            self.stop();
        }
    }

    fn take_seat(&mut self, now: Time) -> Result<()> {
        let founding = self.charter.seats.contains(&self.me) && self.founded != self.charter.id;
        let members = if founding {
            self.founded = self.charter.id;
            std::thread::sleep(
                STAGGER * self.charter.seats.iter().take_while(|seat| **seat != self.me).count() as u32,
            );
            self.charter
                .seats
                .iter()
                .map(|seat| format!("{}=https://{}", seat.machine, seat.peer_address))
                .collect()
        } else {
            // With no quorum to join there is nothing to complain of: the agents will found a new cluster.
            let Ok(members) = self.rejoin() else { return Ok(()) };
            members
        };
        let command = self.command(&members, if founding { "new" } else { "existing" })?;
        self.starts += 1;
        let (wake, start) = (self.wake.clone(), self.starts);
        let on_output = move |output| {
            if let Output::Exit(exit) = output {
                let _ = wake.send(Wake::Exited(start, if exit.killed { String::new() } else { exit.how }));
            }
        };
        // etcd maps gigabytes that it never touches, so it runs under no cap.
        let process = Process::spawn(command, None, on_output).context("cannot start etcd")?;
        self.running = Some(Running {
            process,
            itself: self.client(&[self.ports[1].address])?,
            deadline: now + START_UP,
            silent: false,
        });
        Ok(())
    }

    /// Swaps this machine's earlier member for a new one, and returns all members as `name=url`.
    fn rejoin(&self) -> Result<Vec<String>> {
        let mut etcd = self.client(&self.others)?;
        let (name, url) = (self.me.machine.as_str(), format!("https://{}", self.me.peer_address));
        let members = |answer: Value| answer["members"].as_array().cloned().unwrap_or_default();
        let list = |etcd: &mut Etcd| etcd.call("cluster/member/list", &json!({ "linearizable": true }));
        for member in members(list(&mut etcd).or_else(|_| list(&mut etcd))?) {
            if member["name"] == name || member["peerURLs"][0] == *url {
                etcd.call("cluster/member/remove", &json!({ "ID": member["ID"] }))?;
            }
        }
        let entry = |member: &Value| {
            let member_url = member["peerURLs"][0].as_str().unwrap_or_default();
            let known_as = member["name"].as_str().or(member["ID"].as_str()).unwrap_or_default();
            format!("{}={member_url}", if member_url == url { name } else { known_as })
        };
        Ok(members(etcd.call("cluster/member/add", &json!({ "peerURLs": [url] }))?)
            .iter()
            .map(entry)
            .collect())
    }

    fn client(&self, members: &[SocketAddr]) -> Result<Etcd> {
        Etcd::new(Target::new(None, &self.credentials, members.iter().copied()))
    }

    fn command(&self, members: &[String], state: &str) -> Result<Command> {
        let [peers, clients] = &self.ports;
        disk::remove(&self.dir).context("cannot clear etcd's folder")?;
        let identity = self.credentials.certify(&[peers.address.ip().to_string()], &absolute(&self.dir)?)?;
        let mut command = Command::new(absolute(binary()?)?);
        command
            .env_clear()
            .envs(std::env::vars_os().filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"ETCD_")));
        work_in_memory(command.current_dir(&self.dir));
        command.env("GOMAXPROCS", "2").args(FLAGS.split_whitespace());
        command.args([
            format!("--name={}", self.me.machine),
            format!("--listen-peer-urls=https://{}", peers.bind),
            format!("--initial-advertise-peer-urls=https://{}", peers.address),
            format!("--listen-client-urls=https://{}", clients.bind),
            format!("--advertise-client-urls=https://{}", clients.address),
            format!("--initial-cluster={}", members.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--initial-cluster-token={}", self.charter.id.0),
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
