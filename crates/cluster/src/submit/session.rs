//! The submitter's line to the agents: its port, their sights, and the order that it has issued.

use std::io::{self, Cursor, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use stratum_base::{BadInput, lock};
use stratum_graph::Dataset;
use stratum_job::{ClusterSpec, Job, Launcher};
use stratum_protocol::narrator::{Event, Narrator, Told};
use stratum_protocol::store::Store;
use stratum_protocol::{Ballot, Lineup, Machine, Presence};
use stratum_wire::{Credentials, Listener, Security};

use super::User;
use super::initial::InitialShard;
use super::launcher::{Farewell, Launch};
use super::recall::Recall;
use crate::assignment::{Assignment, Subject};
use crate::disk::{Folder, store_at};
use crate::net::{
    Answer, Caller, Client, Contact, Follow, Interface, Letter, Mail, Open, Post, Query, Role, Roster, Rota,
    Sight, bytes_answer, json_answer, open_office, resolve, secured, wanted,
};
use crate::process::{Clock, gather};
use crate::run_folder::{CREDENTIALS, KEPT, LINEUP, ROSTER, RunFolder};

/// What agents may ask the submitter for.
#[derive(Default)]
struct Offer {
    assignment: Option<Arc<Assignment>>,
    initial: Option<Arc<InitialShard>>,
    roster: Roster,
}

pub struct Session<'a> {
    pub user: &'a User<'a>,
    pub folder: RunFolder,
    pub client: Arc<Client>,
    pub address: SocketAddr,
    pub sights: Presence<Sight>,
    pub clock: Clock,
    /// Follows the order, once there is one.
    pub narrator: Option<Narrator>,
    /// Set once the agents are no longer needed.
    pub done: bool,
    /// The lineup that is in the run's folder. A vote must outlive the command that gave it.
    pub voted_for: Lineup,
    /// Whether the agents may outlive this command, so that the next must know their addresses.
    agents_last: bool,
    offer: Arc<Mutex<Offer>>,
    launch: Option<Launch>,
    post: Post,
    rota: Rota,
    recall: Recall,
    mail: Receiver<Mail>,
    _office: Open,
}

impl<'a> Session<'a> {
    /// Makes the run's credentials if it has none, and listens.
    pub fn open(job: &Job, folder: RunFolder, user: &'a User<'a>) -> Result<Self> {
        let security = secured(&Credentials::create(&folder.path(CREDENTIALS))?);
        let (listener, kept) = (listen(&job.cluster, &security)?, store_at(folder.path(KEPT)));
        let agents_last = job.cluster.launcher.outlives_the_command();
        let roster = folder.read(ROSTER).filter(|_| agents_last).unwrap_or_default();
        let offer = Arc::new(Mutex::new(Offer { assignment: None, initial: None, roster }));
        let (address, (sender, mail), offered) = (listener.local_addr(), mpsc::channel(), offer.clone());
        let contact = Contact::new(address);
        // Machines read a bucket for themselves.
        let dataset = Dataset::open(job.dataset.as_ref()).ok();
        let caller =
            Caller { role: Role::Submitter, name: Machine::from(&*contact.life.to_string()), contact };
        Ok(Self {
            _office: open_office(
                listener,
                move |mail| drop(sender.send(mail)),
                move |query| answer(&offered, &kept, dataset.as_ref(), query),
            ),
            client: Arc::new(Client::new(security.clone())),
            rota: Rota::default(),
            recall: Recall::default(),
            post: Post::new(security, &caller),
            sights: Presence::new(Duration::ZERO),
            clock: Clock::new(),
            narrator: None,
            done: false,
            voted_for: folder.read(LINEUP).unwrap_or_default(),
            launch: None,
            user,
            folder,
            address,
            agents_last,
            offer,
            mail,
        })
    }

    /// Offers the shard of epoch 0.
    pub fn offer_initial(&self, subject: &Subject) {
        lock(&self.offer).initial = Some(Arc::new(InitialShard::new(subject.clone(), self.folder.0.clone())));
    }

    /// Has the job's launcher start agents.
    pub fn launch(&mut self, job: &Job, emulated: &[Machine]) -> Result<()> {
        self.launch = Some(Launch::start(job, &self.folder, self.address, emulated)?);
        Ok(())
    }

    /// Issues an order that beats all that any agent has, and follows it.
    pub fn issue(&mut self, mut assignment: Assignment, told: Told) {
        let highest = self
            .sights
            .iter()
            .map(|(_, sight)| sight.view.order)
            .chain([assignment.order.id, self.order_id()])
            .chain(self.folder.assignment().map(|earlier| earlier.order.id))
            .max();
        assignment.order.id = highest.unwrap_or_default().next(fastrand::u32(..));
        assignment.order.reported = Some(told.epoch).filter(|&epoch| epoch > 0);
        self.follow(assignment, told);
    }

    /// Follows an order as it is.
    pub fn follow(&mut self, assignment: Assignment, told: Told) {
        let (now, order) = (self.clock.now(), assignment.order.clone());
        let mut narrator = match self.narrator.take() {
            Some(earlier) => earlier.succeed(now, order, told),
            None => Narrator::new(now, order, told),
        };
        narrator.learn_lineup(&self.voted_for);
        self.narrator = Some(narrator);
        lock(&self.offer).assignment = Some(Arc::new(assignment));
    }

    /// What is being followed.
    pub fn assignment(&self) -> Arc<Assignment> {
        lock(&self.offer).assignment.clone().expect("an order has been issued")
    }

    fn order_id(&self) -> Ballot {
        lock(&self.offer).assignment.as_ref().map_or(Ballot::default(), |assignment| assignment.order.id)
    }

    /// The machines that fill the slots now.
    pub fn lineup(&self) -> Lineup {
        self.narrator.as_ref().map(Narrator::lineup).unwrap_or_default()
    }

    /// Every agent that has been heard of.
    pub fn roster(&self) -> Roster {
        lock(&self.offer).roster.clone()
    }

    /// Where a machine's agent listens.
    pub fn address_of(&self, machine: &Machine) -> Result<SocketAddr> {
        Ok(lock(&self.offer)
            .roster
            .contacts()
            .get(machine)
            .with_context(|| format!("machine {machine} is unknown"))?
            .address)
    }

    /// Writes to the agents, waits a moment for their letters, and returns what there is to tell.
    pub fn pump(&mut self) -> Result<Vec<Event>> {
        self.write_letters();
        for mail in gather(&self.mail) {
            self.read(mail);
        }
        for note in self.launch.as_mut().map_or(Ok(Vec::new()), Launch::poll)? {
            self.user.note(note);
        }
        let (now, order) = (self.clock.now(), self.order_id());
        self.sights.expire(now);
        let Some(narrator) = &mut self.narrator else { return Ok(Vec::new()) };
        let overtaken = self.sights.iter().any(|(_, sight)| sight.view.order > order);
        ensure!(!overtaken, "another `stratum` command has taken this run over, so this one stops");
        self.recall.serve(now, narrator, &self.client, &lock(&self.offer).roster);
        Ok(narrator.narrate(now))
    }

    /// Pumps until `is_over`, for at most `patience`, and drops what there is to tell.
    pub fn linger(&mut self, patience: Duration, is_over: impl Fn(&Self) -> bool) -> Result<()> {
        let deadline = self.clock.now() + patience;
        while !is_over(self) && self.clock.now() < deadline {
            self.pump()?;
        }
        Ok(())
    }

    /// Fails if the user has interrupted.
    pub fn heed_user(&self) -> Result<()> {
        if self.user.has_interrupted() {
            bail!("interrupted");
        }
        Ok(())
    }

    fn write_letters(&mut self) {
        let (now, order, done) = (self.clock.now(), self.order_id(), self.done);
        let seen = self.narrator.as_ref().map(Narrator::seen);
        seen.iter().for_each(|seen| self.record_vote(&seen.promise.lineup));
        let (lineup, roster) = (self.lineup().machines, &lock(&self.offer).roster);
        let wanted = wanted(&lineup, self.sights.iter().map(|(machine, sight)| (machine, &*sight.spares)));
        // Until there is an order, any machine may be needed.
        let is_wanted = |machine: &Machine| self.narrator.is_none() || wanted.contains(machine);
        for (machine, contact) in self.rota.choose(now, roster, is_wanted) {
            let gossip = roster.gossip(self.sights.get(&machine).map(|sight| &sight.gossip));
            self.post.publish(
                now,
                contact,
                Letter::Follow(Follow { order, gossip, seen: seen.clone(), done }),
            );
        }
        self.post.sweep(now);
    }

    /// A full disk here is no reason to hold the run up.
    fn record_vote(&mut self, lineup: &Lineup) {
        if self.agents_last && !lineup.machines.is_empty() && *lineup != self.voted_for {
            self.voted_for = lineup.clone();
            self.folder
                .write_durably(LINEUP, lineup)
                .unwrap_or_else(|error| self.user.note(format!("{error:#}")));
        }
    }

    fn read(&mut self, mail: Mail) {
        let now = self.clock.now();
        let (from, letter) = match mail {
            Mail::Letter(from, letter) => (from, *letter),
            Mail::Closed(from) => {
                self.sights.lose(now, &from.name);
                return self.narrator.iter_mut().for_each(|narrator| narrator.lose(now, &from.name));
            }
        };
        let roster = &mut lock(&self.offer).roster;
        let mut news = roster.meet(&from.name, from.contact);
        if let Letter::Sight(sight) = letter {
            news |= roster
                .merge(&sight.gossip, |machine| *machine == from.name || self.sights.get(machine).is_some());
            self.narrator.iter_mut().for_each(|narrator| narrator.hear(now, &from.name, sight.view.clone()));
            self.sights.hear(now, &from.name, sight);
        }
        if news && self.agents_last {
            self.folder.write(ROSTER, roster).unwrap_or_else(|error| self.user.note(format!("{error:#}")));
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        let farewell = match (self.done, &self.narrator) {
            (true, _) => Farewell::Done,
            (false, None) => Farewell::Unused,
            (false, Some(_)) => Farewell::Leave,
        };
        self.launch.take().into_iter().for_each(|launch| launch.end(farewell));
    }
}

fn listen(cluster: &ClusterSpec, security: &Security) -> Result<Listener> {
    let named = |address| {
        resolve(address).map_err(|error| BadInput(format!("`cluster.listen` is no HOST:PORT here: {error}")))
    };
    let (ip, port): (IpAddr, _) = match (cluster.launcher, &cluster.listen) {
        (Launcher::Local, _) => (Ipv4Addr::LOCALHOST.into(), None),
        (_, None) => (Ipv4Addr::UNSPECIFIED.into(), None),
        (_, Some(address)) => named(address).map(|address| (address.ip(), Some(address.port())))?,
    };
    // A host's own name often stands for loopback, so only a literal loopback address means loopback alone.
    let literal = cluster
        .listen
        .as_ref()
        .is_none_or(|address| address.parse::<SocketAddr>().is_ok() || address.starts_with("localhost:"));
    let ip = if ip.is_loopback() && !literal { Ipv4Addr::UNSPECIFIED.into() } else { ip };
    let interface = Interface { ip, ports: cluster.ports.clone() };
    let bind = |address| Listener::bind(address, security.clone());
    match port {
        Some(port) => {
            bind((interface.bind_ip(), port).into()).with_context(|| format!("cannot listen on port {port}"))
        }
        None => Ok(interface.reserve().and_then(|reserved| bind(reserved.bind))?),
    }
}

fn answer(
    offer: &Mutex<Offer>,
    kept: &Store<Folder>,
    dataset: Option<&Dataset>,
    query: Query,
) -> io::Result<Answer> {
    if let (Query::Tiles(request), Some(dataset)) = (&query, dataset) {
        return bytes_answer(request.answer_from(dataset));
    }
    let offer = lock(offer);
    match query {
        Query::Assignment => json_answer(&offer.assignment),
        Query::Roster => json_answer(&offer.roster),
        Query::Kept => json_answer(&kept.survey(0)),
        Query::Epoch(wanted) => {
            let initial = offer.initial.clone().filter(|_| InitialShard::has(wanted));
            drop(offer);
            let bytes = initial.map_or_else(|| wanted.read(kept), |initial| initial.answer(wanted))?;
            Ok(Box::new(Cursor::new(bytes)))
        }
        _ => Err(ErrorKind::Unsupported.into()),
    }
}
