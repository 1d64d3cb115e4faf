//! The leader's service: it admits workers, deals tasks, writes the steps' records, and has lost copies made again.
//!
//! The leader's own program is one more member, and calls this without a socket. So the workers need not wait for that program.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use stratum_base::timeouts::{HANDSHAKE, HEARTBEAT, SILENCE};
use stratum_base::{lock, say, warn};
use stratum_cluster::process::background;
use stratum_graph::{Dealt, FolderStore, Meeting, Sharing, TaskRequest, TaskStore, checked};
use stratum_wire::{Credentials, Link, is_this_host};

use crate::Wire;
use crate::catalog::{Catalog, are_enough};
use crate::deal::Deal;
use crate::disk::{Disk, check_name, split};
use crate::links::Links;
use crate::meeting::{Invitation, credentials_of, loopback_like};
use crate::member::{Handle, Member, TRANSFER};
use crate::messages::{Answer, End, MemberId, Peer, Request, Roster, unexpected};
use crate::view::View;

/// Workers pass a record of this size on, each to so many others. The leader's link would else carry it once for each.
pub(crate) const RELAYED_BYTES: u64 = 64 << 10;
const FAN_OUT: usize = 4;
/// A holder is asked for so many copies before the leader looks again.
const COPIES_AT_ONCE: usize = 32;

pub(crate) struct Leader {
    view: Arc<View>,
    root: PathBuf,
    pub records: FolderStore,
    state: Mutex<State>,
    /// Tells of a step's end, of tasks that are open again, and of the attempt's end.
    changed: Condvar,
}

#[derive(Default)]
struct State {
    members: BTreeMap<MemberId, Session>,
    /// The workers that it could not call back.
    refused: HashSet<MemberId>,
    version: u64,
    catalog: Catalog,
    /// No output has come to be at risk since the catalog was last gone through, which holds up everyone.
    is_all_safe: bool,
    /// The steps that are under way, by their record.
    deals: HashMap<String, Deal>,
    /// How many processes took part in the last step.
    took_part: usize,
    /// The workers that have asked for each large record, in their order.
    relays: HashMap<String, Vec<MemberId>>,
    /// What workers are told from now on.
    end: Option<End>,
}

struct Session {
    peer: Peer,
    /// Tells it from an earlier one of the same worker.
    began: Instant,
    /// It is leaving, and others have all that it held.
    may_go: bool,
}

pub(crate) fn start(wire: &Wire, meeting: Meeting, root: PathBuf) -> Result<Handle> {
    let records = FolderStore::new(&root, Sharing::Alone);
    let credentials = Credentials::create(&root.join(credentials_of(&meeting.folder)))?;
    let ips = wire.own_addresses()?;
    let listener = wire.listen(ips[0], &credentials)?;
    let (view, port) = (View::new(loopback_like(ips[0]), &wire.interrupted), listener.local_addr().port());
    let (invitation, disk) = (Invitation::new(ips, port, &credentials)?, Disk::open(&meeting)?);
    let leader = Arc::new(Leader {
        view: view.clone(),
        root,
        records,
        state: Mutex::default(),
        changed: Condvar::new(),
    });
    leader.admit(Peer { id: view.own, ip: None, port, is_leaving: false }, &disk.list());
    let handle = Member::start(view.clone(), (listener, credentials), disk, Some(leader.clone()));
    let member = handle.member();
    background("meeting", move || invitation.offer(&meeting, &view));
    background("copies", move || leader.keep_copies(&member.links));
    Ok(handle)
}

impl Leader {
    pub fn answer(&self, request: Request) -> Result<Answer> {
        let mut state = lock(&self.state);
        if let Some(end) = &state.end {
            return Ok(Answer::End(end.clone()));
        }
        match request {
            Request::Take(member, request) => return self.take(state, member, &request).map(Answer::Dealt),
            Request::HandIn { record, task, receipt } => {
                state
                    .deals
                    .get_mut(&record)
                    .into_iter()
                    .for_each(|it| it.hand_in(task, receipt.clone(), Instant::now()));
                drop(self.close_if_done(state, &record));
            }
            Request::Record(name, member) => {
                drop(state);
                return self.record(name, member);
            }
            Request::Holds(name, holders) => {
                state.is_all_safe &= are_enough(&holders, &self.view.roster());
                holders.into_iter().for_each(|it| state.catalog.add(&name, it));
            }
            Request::Lacks(name, holder) => {
                state.is_all_safe = false;
                state.catalog.forget(&name, holder);
            }
            Request::Locate(folder) if state.catalog.is_removed(&folder) => return Ok(Answer::Removed),
            Request::Locate(folder) => {
                return Ok(Answer::Located((*self.view.roster()).clone(), state.catalog.locate(&folder)));
            }
            Request::Lost(name) if split(&name).is_some() => self.view.end(End::Lost(name)),
            _ => return Err(unexpected().into()),
        }
        Ok(Answer::Done)
    }

    fn take<'a>(
        &'a self,
        mut state: MutexGuard<'a, State>,
        member: MemberId,
        request: &TaskRequest,
    ) -> Result<Dealt> {
        let TaskRequest { record, count, goals, near, running } = request;
        if !state.deals.contains_key(record) {
            // A step's record is removed only after that of its goal is written.
            for name in [record].into_iter().chain(goals) {
                if check_name(name).map(|()| self.root.join(name))?.try_exists()? {
                    return Ok(Dealt::Over);
                }
            }
            let deal = Deal::new(*count, self.view.own, state.took_part.min(state.members.len()));
            state.deals.insert(record.clone(), deal);
            state = self.close_if_done(state, record);
        }
        state.deals.get_mut(record).into_iter().for_each(|deal| deal.greet(member, near));
        let deadline = Instant::now() + if *running == 0 { HEARTBEAT / 2 } else { Duration::ZERO };
        loop {
            let is_member = state.members.contains_key(&member);
            let Some(deal) = state.deals.get_mut(record) else { return Ok(Dealt::Over) };
            if deal.count() != *count {
                return Err(unexpected().into());
            }
            let now = Instant::now();
            let task = is_member.then(|| deal.take(member, *running, now)).flatten();
            if task.is_some() || now >= deadline {
                return Ok(Dealt::Open { task, finished: deal.finished });
            }
            state =
                self.changed.wait_timeout(state, deadline - now).unwrap_or_else(PoisonError::into_inner).0;
        }
    }

    fn close_if_done<'a>(&'a self, mut state: MutexGuard<'a, State>, record: &str) -> MutexGuard<'a, State> {
        let Some(receipts) = state.deals.get_mut(record).and_then(Deal::close) else { return state };
        drop(state);
        let written = checked::put(&self.records, record, &receipts);
        let mut state = lock(&self.state);
        match written.context("cannot write a step's record") {
            Ok(()) => state.took_part = state.deals.remove(record).map_or(0, |deal| deal.members()),
            Err(error) => {
                let place = self.root.canonicalize().unwrap_or_else(|_| self.root.clone());
                self.view
                    .end(End::Failed(format!("{error:#}; make room on the disk of {}", place.display())));
            }
        }
        self.changed.notify_all();
        state
    }

    fn record(&self, name: String, member: Option<MemberId>) -> Result<Answer> {
        check_name(&name)?;
        let is_large = self.root.join(&name).metadata().is_ok_and(|it| it.len() >= RELAYED_BYTES);
        if let Some(member) = member.filter(|_| is_large) {
            let relays = &mut lock(&self.state).relays;
            let askers = relays.entry(name.clone()).or_default();
            let parent =
                (askers.len() / FAN_OUT).checked_sub(1).map(|at| askers[at]).filter(|&it| it != member);
            askers.push(member);
            if let Some(parent) = parent.and_then(|it| self.view.roster().find(it)) {
                return Ok(Answer::RelayedBy(parent));
            }
        }
        Ok(self.records.get_one(&name)?.map_or(Answer::NoRecord, Answer::Record))
    }

    pub fn remove(&self, folder: &str) -> Result<()> {
        lock(&self.state).catalog.remove(folder);
        self.records.remove(folder)
    }

    /// Tells the workers of the attempt's end, and waits for them to remove their files.
    pub fn end(&self, end: End) {
        let mut state = lock(&self.state);
        state.end = Some(end.clone());
        self.changed.notify_all();
        drop(self.changed.wait_timeout_while(state, 2 * SILENCE, |state| state.members.len() > 1));
        self.view.end(end);
    }

    /// Serves a worker that has asked to join, for as long as it is heard.
    pub fn serve_session(
        &self,
        link: &Link,
        links: &Links,
        (id, port): (MemberId, u16),
        outputs: &[String],
    ) -> io::Result<()> {
        let ip = link.peer_addr()?.ip();
        let peer = Peer { id, ip: Some(ip).filter(|&ip| !is_this_host(ip)), port, is_leaving: false };
        let address = self.view.address_of(peer);
        if let Err(error) = Link::connect(address, &links.credentials, b"", HANDSHAKE / 2) {
            let why = format!(
                "the leader cannot call a worker at {address} ({error}); give --ports that the firewall allows"
            );
            // The first time, it may only have been killed meanwhile.
            if !lock(&self.state).refused.insert(id) {
                warn(&why);
            }
            return Answer::Refused(why).send(link);
        }
        let began = self.admit(peer, outputs);
        let address = SocketAddr::new(ip, port);
        say(format_args!("a worker has joined from {address}"));
        link.set_timeout(SILENCE);
        let outcome = Answer::Done.send(link).and_then(|()| self.hear(link, id, address));
        let state = &mut *lock(&self.state);
        if state.members.get(&id).is_some_and(|it| it.began == began) {
            if outcome.is_err() && state.end.is_none() {
                say(format_args!("the worker at {address} is lost, and the others take over its tasks"));
            }
            state.members.remove(&id);
            state.deals.values_mut().for_each(|deal| deal.give_back(id, false));
            self.publish(state);
        }
        outcome
    }

    fn admit(&self, peer: Peer, outputs: &[String]) -> Instant {
        let (state, began) = (&mut *lock(&self.state), Instant::now());
        outputs.iter().for_each(|name| state.catalog.add(name, peer.id));
        state.members.insert(peer.id, Session { peer, began, may_go: false });
        self.publish(state);
        began
    }

    /// Answers heartbeats, each at once if there is news and else when the next is due.
    fn hear(&self, link: &Link, id: MemberId, address: SocketAddr) -> io::Result<()> {
        loop {
            let Request::Heartbeat { version, removals, failure } = Request::receive(link)? else {
                return Err(unexpected());
            };
            let mut state = lock(&self.state);
            if let Some((why, session)) =
                failure.zip(state.members.get_mut(&id)).filter(|it| !it.1.peer.is_leaving)
            {
                warn(format_args!("the import goes on without the worker at {address}: {why}"));
                session.peer.is_leaving = true;
                state.deals.values_mut().for_each(|deal| deal.give_back(id, true));
                self.publish(&mut state);
            }
            let pause = if version == 0 { Duration::ZERO } else { HEARTBEAT };
            let waited = self.changed.wait_timeout_while(state, pause, |state| state.end.is_none());
            let state = waited.unwrap_or_else(PoisonError::into_inner).0;
            let may_go = state.members.get(&id).is_some_and(|it| it.may_go);
            let end = state.end.clone().or(may_go.then_some(End::Ended));
            let roster = (state.version != version).then(|| (*self.view.roster()).clone());
            let removals = state.catalog.removals.get(removals..).unwrap_or_default().into();
            drop(state);
            match end {
                // It hangs up once it has removed its files.
                Some(end) => return Answer::End(end).send(link).inspect(|()| _ = link.recv(0)),
                None => Answer::News { roster, removals }.send(link)?,
            }
        }
    }

    fn publish(&self, state: &mut State) {
        (state.version, state.is_all_safe) = (state.version + 1, false);
        let peers = state.members.values().map(|it| it.peer).collect();
        self.view.reset(Roster { version: state.version, leader: Some(self.view.own), peers });
        self.changed.notify_all();
    }

    /// Has each output that is at risk copied, and lets failed workers go once none of those is theirs.
    fn keep_copies(&self, links: &Links) {
        while !self.view.is_over() {
            let mut state = lock(&self.state);
            let at_risk =
                if state.is_all_safe { Vec::new() } else { state.catalog.at_risk(&self.view.roster()) };
            state.is_all_safe = at_risk.is_empty();
            for Session { peer, may_go, .. } in state.members.values_mut() {
                *may_go = peer.is_leaving && at_risk.iter().all(|(_, holders)| !holders.contains(peer));
            }
            drop(state);
            let mut orders = HashMap::<MemberId, (Peer, Vec<String>)>::new();
            for (name, holders) in at_risk {
                orders.entry(holders[0].id).or_insert((holders[0], Vec::new())).1.push(name);
            }
            let copy = |(holder, names): (Peer, Vec<String>)| {
                let mut requests = names.into_iter().take(COPIES_AT_ONCE).map(Request::Copy);
                requests.all(|it| matches!(links.ask(holder, &it, TRANSFER), Ok(Answer::Done)))
            };
            let has_gained = thread::scope(|scope| {
                let all = Vec::from_iter(orders.into_values().map(|it| scope.spawn(|| copy(it))));
                all.into_iter().filter_map(|it| it.join().ok()).fold(false, |any, it| any | it)
            });
            if !has_gained {
                thread::sleep(HEARTBEAT);
            }
        }
    }
}
