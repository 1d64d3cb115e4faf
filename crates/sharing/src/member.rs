//! One process of an import, leader or worker: what it asks of the leader, and what it answers to the others.

use std::io;
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use stratum_base::timeouts::{HEARTBEAT, POLL};
use stratum_base::{lock, warn};
use stratum_cluster::process::background;
use stratum_graph::{BegunAnew, Dealt, Draft, TASKS_FOLDER, TaskRequest, TaskStore, Team, WAIT_FOR_LEADER};
use stratum_wire::{Credentials, Link, Listener};

use crate::disk::Disk;
use crate::leader::{Leader, RELAYED_BYTES};
use crate::links::Links;
use crate::messages::{Answer, End, Request, unexpected};
use crate::outputs::Located;
use crate::view::View;

/// How long an answer may take that waits for a whole output or record to be sent.
pub(crate) const TRANSFER: Duration = Duration::from_secs(60);
/// A thread that serves a connection only copies.
const STACK_BYTES: usize = 256 << 10;

pub(crate) struct Member {
    pub view: Arc<View>,
    pub links: Links,
    pub disk: Disk,
    pub located: Located,
    /// Why it takes no more tasks.
    pub failure: Mutex<Option<String>>,
    /// Its own service, if it leads.
    leader: Option<Arc<Leader>>,
    relay: (Mutex<Relay>, Condvar),
}

/// The records that other workers may be sent here for.
#[derive(Default)]
struct Relay {
    /// The one that this process is getting.
    coming: Option<String>,
    /// The last large one.
    last: Option<(String, Arc<Vec<u8>>)>,
}

/// The import's hold on a [`Member`]. Dropping it ends that one's threads.
pub(crate) struct Handle(Arc<Member>);

impl Member {
    pub fn start(
        view: Arc<View>,
        (listener, credentials): (Listener, Credentials),
        disk: Disk,
        leader: Option<Arc<Leader>>,
    ) -> Handle {
        let (links, (located, failure, relay)) = (Links::new(view.clone(), credentials), Default::default());
        let member = Arc::new(Self { view, links, disk, located, failure, leader, relay });
        let handle = Handle(member.clone());
        background("listener", move || {
            while !member.view.is_over() {
                match listener.accept(HEARTBEAT) {
                    Ok(Some((link, _))) => {
                        let member = member.clone();
                        // A caller that gets no thread tries again.
                        _ = thread::Builder::new().stack_size(STACK_BYTES).spawn(move || member.serve(&link));
                    }
                    Ok(None) => {}
                    Err(_) => thread::sleep(POLL),
                }
            }
        });
        handle
    }

    fn serve(&self, link: &Link) -> Result<()> {
        loop {
            match (Request::receive(link)?, &self.leader) {
                (Request::Read(ranges), _) => self.send_ranges(link, &ranges)?,
                (Request::Keep(name), _) => self.keep(link, &name)?,
                (Request::Copy(name), _) => self.copy(&name)?.send(link)?,
                (Request::Relay(name), _) => self.relay(link, &name)?,
                (Request::Join { id, port, outputs }, Some(leader)) => {
                    return Ok(leader.serve_session(link, &self.links, (id, port), &outputs)?);
                }
                (request, Some(leader)) => leader
                    .answer(request)
                    .unwrap_or_else(|error| Answer::Refused(format!("{error:#}")))
                    .send(link)?,
                (_, None) => bail!(unexpected()),
            }
        }
    }

    /// Asks the leader, however long that is away. Every request may be made twice.
    pub fn ask_leader(&self, request: Request) -> Result<Answer> {
        self.view.check()?;
        let answer = match &self.leader {
            Some(leader) => leader.answer(request)?,
            None => self.call_leader(&request)?,
        };
        match answer {
            Answer::Refused(why) => bail!("the leader has failed: {why}"),
            Answer::End(end) => {
                self.view.end(end);
                self.view.check().map(|()| Answer::Done)
            }
            answer => Ok(answer),
        }
    }

    fn call_leader(&self, request: &Request) -> Result<Answer> {
        let mut heard_since = Instant::now();
        loop {
            let roster = self.view.roster();
            match roster.leader.and_then(|id| roster.find(id)).map(|it| self.links.ask(it, request, TRANSFER))
            {
                Some(Ok(answer)) => return Ok(answer),
                Some(Err(error)) if heard_since.elapsed() > WAIT_FOR_LEADER => {
                    return Err(error).context("the leader hears this worker, but does not answer it");
                }
                Some(Err(_)) => thread::sleep(POLL),
                // The session's thread ends the wait if the leader stays away.
                None => heard_since = Instant::now(),
            }
            thread::sleep(POLL / 10);
            self.view.check()?;
        }
    }

    fn record(&self, name: &str) -> Result<Option<Vec<u8>>> {
        let ask = |member| self.ask_leader(Request::Record(name.into(), member));
        let get = || {
            let answer = match ask(self.leader.is_none().then_some(self.view.own))? {
                Answer::RelayedBy(peer) => match self.links.ask(peer, &Request::Relay(name.into()), TRANSFER)
                {
                    Ok(record @ Answer::Record(_)) => record,
                    _ => ask(None)?,
                },
                answer => answer,
            };
            anyhow::Ok(if let Answer::Record(bytes) = answer { Some(bytes) } else { None })
        };
        lock(&self.relay.0).coming = Some(name.into());
        let (record, relay) = (get(), &mut *lock(&self.relay.0));
        relay.coming = None;
        if let Ok(Some(bytes)) = &record
            && bytes.len() as u64 >= RELAYED_BYTES
            && self.view.roster().peers.len() > 2
        {
            relay.last = Some((name.into(), bytes.clone().into()));
        }
        self.relay.1.notify_all();
        record
    }

    fn relay(&self, link: &Link, name: &str) -> io::Result<()> {
        let waited = self
            .relay
            .1
            .wait_timeout_while(lock(&self.relay.0), TRANSFER, |it| it.coming.as_deref() == Some(name));
        let last = waited.unwrap_or_else(PoisonError::into_inner).0.last.clone();
        match last.filter(|(last, _)| last == name) {
            Some((_, bytes)) => link.send(crate::messages::PIECE, &bytes),
            None => Answer::NoRecord.send(link),
        }
    }

    /// Removes what it has of a folder.
    pub fn forget(&self, folder: &str) -> Result<()> {
        self.located.forget(folder);
        self.disk.remove(folder)
    }

    fn own_service(&self) -> Result<&Leader> {
        self.leader.as_deref().context("only the leader may do that")
    }
}

impl Handle {
    pub fn member(&self) -> Arc<Member> {
        self.0.clone()
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.0.view.end(End::Ended);
        self.0.links.close_all();
    }
}

impl std::fmt::Debug for Handle {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("the import's processes")
    }
}

impl TaskStore for Handle {
    fn create(&self, name: &str) -> Result<Box<dyn Draft + '_>> {
        self.0.create(name)
    }

    fn get(&self, names: &[String]) -> Result<Vec<Option<Vec<u8>>>> {
        names.iter().map(|name| self.0.record(name)).collect()
    }

    fn read(&self, reads: Vec<(&str, u64, &mut [u8])>) -> Result<()> {
        self.0.read(reads)
    }

    fn remove(&self, folder: &str) -> Result<()> {
        self.0.own_service()?.remove(folder).and(self.0.forget(folder))
    }

    fn put(&self, name: &str, bytes: &[u8]) -> Result<()> {
        self.0.own_service()?.records.put(name, bytes)
    }
}

impl Team for Handle {
    fn take(&self, request: TaskRequest) -> Result<Dealt> {
        match self.0.ask_leader(Request::Take(self.0.view.own, request))? {
            Answer::Dealt(dealt) => Ok(dealt),
            _ => bail!(unexpected()),
        }
    }

    fn hand_in(&self, record: &str, task: u32, receipt: Vec<u8>) -> Result<()> {
        self.0.ask_leader(Request::HandIn { record: record.into(), task, receipt }).map(drop)
    }

    fn holds(&self, name: &str) -> bool {
        self.0.disk.holds(name)
    }

    fn stay(&self, failure: Option<anyhow::Error>) -> anyhow::Error {
        // What fails after the end is only its echo.
        let failure = failure.filter(|_| !self.0.view.is_over());
        if let Some(error) = &failure {
            warn(format_args!("this worker ends once the others have its results: {error:#}"));
            *lock(&self.0.failure) = Some(format!("{error:#}"));
        }
        let end = loop {
            match self.0.view.check() {
                Ok(()) => thread::sleep(POLL / 5),
                Err(end) => break end,
            }
        };
        if self.0.view.is_needless() {
            _ = self.0.forget(TASKS_FOLDER);
        }
        failure.filter(|_| !end.is::<BegunAnew>()).unwrap_or(end)
    }

    fn end(&self, begins_anew: bool) {
        self.0.leader.iter().for_each(|it| it.end(if begins_anew { End::BegunAnew } else { End::Ended }));
    }
}
