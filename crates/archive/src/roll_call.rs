//! Asking a run's agents how far it is.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use stratum_base::timeouts::{HEARTBEAT, PROMPT};
use stratum_cluster::net::{Client, Contact, Directory, Query, Roster};
use stratum_cluster::process::{background, gather};
use stratum_protocol::saved::Answers;
use stratum_protocol::{Epoch, Heartbeat, Machine};

/// How many agents are asked for their roster. Any one may have an old one.
const ROSTERS: usize = 8;

/// Where the machines are, and why some have not answered.
#[derive(Debug, Default)]
pub(crate) struct Calls {
    /// Those that have not yet answered or refused.
    pub awaited: BTreeSet<Machine>,
    /// Those whose host has said that nothing listens there.
    pub down: BTreeSet<Machine>,
    /// Those at whose address something listens, and breaks the handshake off.
    pub alien: BTreeSet<Machine>,
    /// Where they all listen.
    pub roster: Roster,
    /// Those that count as silent without a call. One to a host that is gone holds a thread and a socket for long.
    pub spared: BTreeSet<Machine>,
}

enum Reply {
    Roster(Roster),
    Down(Machine),
    Alien(Machine),
    /// With the times at which it was asked for and came.
    Heartbeat(Machine, Option<Box<Heartbeat>>, Range<Duration>),
}

/// When a call gives up.
#[derive(Default)]
pub(super) struct Deadline(Duration);

impl Deadline {
    /// Whether a call of this `age` goes on, given its `patience` by what it has heard so far.
    ///
    /// One machine's news of an election ends the wait for that. The others still get [`PROMPT`] to bear it out.
    pub fn allows(&mut self, age: Duration, patience: Option<Duration>) -> bool {
        let Some(patience) = patience else { return age < PROMPT };
        self.0 = self.0.max(patience.min(age + PROMPT));
        age < self.0
    }
}

/// Asks again and again, and hands over what has come.
pub(super) struct RollCall {
    client: Arc<Client>,
    began: Instant,
    called: BTreeSet<(Machine, SocketAddr)>,
    rosters_asked: Arc<AtomicUsize>,
    rumour: Arc<AtomicU64>,
    channel: (mpsc::Sender<Reply>, mpsc::Receiver<Reply>),
}

impl RollCall {
    pub fn begin(client: Arc<Client>) -> Self {
        let (called, rosters_asked, rumour) = Default::default();
        Self { client, began: Instant::now(), called, rosters_asked, rumour, channel: mpsc::channel() }
    }

    /// How long ago it began.
    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// Tells the agents that have not heard so that `epoch` is saved, before it asks them again.
    pub fn spread(&self, epoch: Epoch) {
        self.rumour.store(epoch, Ordering::Relaxed);
    }

    /// Calls every machine of the roster, and waits a moment for more answers.
    pub fn listen(&mut self, calls: &mut Calls, answers: &mut Answers) {
        self.call_newcomers(calls, answers);
        for reply in gather(&self.channel.1) {
            match reply {
                Reply::Roster(roster) => drop(calls.roster.merge(roster.contacts())),
                Reply::Down(machine) => drop(calls.down.insert(machine)),
                Reply::Alien(machine) => drop(calls.alien.insert(machine)),
                Reply::Heartbeat(machine, heartbeat, wait) => {
                    calls.awaited.remove(&machine);
                    answers.hear(&machine, heartbeat.map(|it| *it), wait);
                }
            }
        }
        self.call_newcomers(calls, answers);
    }

    fn call_newcomers(&mut self, calls: &mut Calls, answers: &mut Answers) {
        for (machine, &Contact { address, .. }) in calls.roster.contacts() {
            if self.called.insert((machine.clone(), address)) {
                answers.asked.insert(machine.clone());
                if !calls.spared.contains(machine) {
                    calls.awaited.insert(machine.clone());
                    self.keep_asking(machine.clone(), address);
                }
            }
        }
    }

    fn keep_asking(&self, machine: Machine, address: SocketAddr) {
        let (client, began, rosters_asked, replies) =
            (self.client.to(&machine), self.began, self.rosters_asked.clone(), self.channel.0.clone());
        let (mut is_new, rumour) = (true, self.rumour.clone());
        let mut listed: Option<BTreeSet<Machine>> = None;
        background("ask", move || -> Result<(), mpsc::SendError<Reply>> {
            loop {
                let (asked, heartbeat) =
                    (began.elapsed(), client.json::<Box<Heartbeat>>(address, &Query::Heartbeat.to(&machine)));
                match heartbeat.as_ref().map_err(std::io::Error::kind) {
                    Err(ErrorKind::ConnectionRefused) => replies.send(Reply::Down(machine.clone()))?,
                    Err(ErrorKind::ConnectionAborted) => replies.send(Reply::Alien(machine.clone()))?,
                    _ => {}
                }
                // An agent listens a moment before it has read its disk.
                let heartbeat = heartbeat.ok().filter(|it| it.incarnation.agent != 0);
                let is_first = heartbeat.is_some()
                    && std::mem::take(&mut is_new)
                    && rosters_asked.fetch_add(1, Ordering::Relaxed) < ROSTERS;
                // A newcomer meets the others a moment after it first answers.
                let mut workers = heartbeat.iter().flat_map(|it| &it.run).flat_map(|run| &run.placement);
                let is_short = listed.as_ref().is_some_and(|listed| workers.any(|it| !listed.contains(it)));
                if (is_first || is_short)
                    && let Ok(Directory { roster, .. }) = client.json(address, &Query::Directory)
                {
                    listed = Some(roster.contacts().keys().cloned().collect());
                    replies.send(Reply::Roster(roster))?;
                }
                let known = heartbeat.as_ref().map(|it| it.saved.unwrap_or(0));
                replies.send(Reply::Heartbeat(machine.clone(), heartbeat, asked..began.elapsed()))?;
                std::thread::sleep(HEARTBEAT / 2);
                let rumour = rumour.load(Ordering::Relaxed);
                if known.is_some_and(|known| known < rumour) {
                    // The next heartbeat shows whether it has heard.
                    let _ = client.json::<()>(address, &Query::Give(rumour).to(&machine));
                }
            }
        });
    }
}

#[test]
fn a_call_outlasts_the_election_that_it_has_waited_for() {
    let gives_up_at = |elected: u64, then: Option<Duration>| {
        let mut deadline = Deadline::default();
        let patience = |age| if age <= elected { Some(Duration::from_secs(20)) } else { then };
        (0..).find(|&age| !deadline.allows(Duration::from_secs(age), patience(age)))
    };
    assert_eq!(gives_up_at(8, Some(PROMPT)), Some(11));
    assert_eq!(gives_up_at(8, None), Some(9));
    assert_eq!(gives_up_at(19, Some(PROMPT)), Some(20));
    assert_eq!(gives_up_at(99, None), Some(20));
}

#[test]
fn a_machine_that_is_spared_the_call_still_counts_as_silent() -> anyhow::Result<()> {
    let (folder, gone) = (tempfile::tempdir()?, Machine::from("gone"));
    let credentials = stratum_wire::Credentials::create(&folder.path().join("credentials"))?;
    let never_answers = std::net::TcpListener::bind("127.0.0.1:0")?;
    let (mut calls, mut answers) =
        (Calls { spared: [gone.clone()].into(), ..Calls::default() }, Answers::default());
    calls.roster.meet(&gone, Contact::new(never_answers.local_addr()?));
    RollCall::begin(Client::new(credentials).into()).listen(&mut calls, &mut answers);
    assert!(calls.awaited.is_empty());
    assert_eq!(answers.silent(&Default::default()), [gone]);
    Ok(())
}
