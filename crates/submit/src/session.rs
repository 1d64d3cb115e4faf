//! The submitter's line to the agents: its port, their statuses, and the assignment that it has issued.
//!
//! Only [`Session::pump`] hears the agents and tells the user, so a stall is told in time only if that is called all
//! the time. Work that may wait for a machine, or take long, therefore goes through [`Session::meanwhile`], and
//! whatever is written to the run's folder through a [`Writer`].

use std::collections::BTreeMap;
use std::io::{self, Cursor, ErrorKind};
use std::net::SocketAddr;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, Once, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use stratum_agent::Options;
use stratum_agent::supervisor::{Ending, supervise};
use stratum_archive::ALIEN;
use stratum_archive::backup::Progress;
use stratum_base::progress::{self, Pace};
use stratum_base::timeouts::{HEARTBEAT, LATE, OUT_OF_TOUCH, REPLACE_AFTER, SILENCE};
use stratum_base::{BadInput, lock, warn};
use stratum_cluster::assignment::{Assignment, Cluster, Subject};
use stratum_cluster::disk;
use stratum_cluster::etcd::{self, Identity, Participant, SUBMITTER};
use stratum_cluster::events::{self, Log};
use stratum_cluster::identity::Lineage;
use stratum_cluster::net::{
    AgentWatch, Answer, Caller, Client, Contact, Directory, Follow, Interface, MemberAddresses, Message,
    PortWatch, Query, Received, Roster, Sender, Server, ShardFile, Status, bytes_answer, ip_towards,
    json_answer, listening_address,
};
use stratum_cluster::process::unix_time;
use stratum_cluster::process::{Clock, background, gather, location};
use stratum_cluster::run_folder::STALLS;
use stratum_cluster::run_folder::{ASSIGNMENT, CREDENTIALS, ETCD, EVENTS, IDS, PLACEMENT, ROSTER, RunFolder};
use stratum_cluster::run_state::{Filing, FolderState};
use stratum_cluster::stall_ends::StallEnds;
use stratum_cluster::verdicts::{Recomputed, Verdicts};
use stratum_job::{ClusterSpec, EtcdSpec, Job, Launcher, Ports};
use stratum_launcher::{FormerHosts, Launch, Shutdown};
use stratum_protocol::etcd_members::{self, Host};
use stratum_protocol::monitor::{Event, Monitor, Told};
use stratum_protocol::{AssignmentId, Epoch, Goal, Machine, Stall, Time};
use stratum_supply::Source;
use stratum_wire::{Credentials, Listener};

use crate::backup::Backups;
use crate::cut_off::CutOff;
use crate::ids::Ids;
use crate::initial::InitialShards;
use crate::losses::Losses;
use crate::pass::LOST_TOUCH;
use crate::recall::Recall;
use crate::restore::{Estate, Restorer};
use crate::sbatch::attrition::Attrition;
use crate::split::Split;
use crate::standstill::{Muster, OwnWork, Watchdog};
use crate::watched::Watched;
use crate::writer::Writer;
use crate::{News, User};

/// What agents may ask the submitter for.
#[derive(Default)]
pub(crate) struct Offer {
    assignment: Option<Arc<Assignment>>,
    /// The same as JSON. It may have megabytes, and all machines ask for it at once.
    assignment_text: Arc<OnceLock<Arc<[u8]>>>,
    initial: Option<Arc<InitialShards>>,
    estate: Arc<Estate>,
    pub directory: Directory,
    /// The machines that were last in touch. The directory never forgets one.
    pub in_touch: Vec<Machine>,
    /// How far this command has got with the job's `backup`.
    pub backup: Option<Progress>,
    /// What is too large for a query, for as long as the machines work on each.
    pub large: Vec<std::sync::Weak<[u8]>>,
}

impl Offer {
    /// Offers some `bytes` until they are dropped, and returns their number.
    pub fn add(&mut self, bytes: &Arc<[u8]>) -> usize {
        self.large.push(Arc::downgrade(bytes));
        self.large.len() - 1
    }

    /// The answer to [`Query::Offered`].
    pub fn offered(&self, number: usize) -> io::Result<Answer> {
        Ok(Box::new(Cursor::new(
            self.large.get(number).and_then(|it| it.upgrade()).ok_or(ErrorKind::NotFound)?,
        )))
    }

    pub fn address_of(&self, machine: &Machine) -> Option<SocketAddr> {
        Some(self.directory.roster.contacts().get(machine)?.address)
    }
}

/// Statuses that may wait to be read. Any more are dropped, as each machine soon sends its next.
const MOST_UNREAD: usize = 4096;

pub struct Session<'a> {
    pub user: &'a User<'a>,
    pub folder: RunFolder,
    pub client: Arc<Client>,
    pub contact: Contact,
    /// The latest status of each machine that has not fallen silent, with or without a slot.
    pub statuses: BTreeMap<Machine, Status>,
    heard: BTreeMap<Machine, Time>,
    /// When a machine last joined, or came back.
    last_arrival: Time,
    pub clock: Clock,
    /// The run's log, while the command trains.
    pub log: Option<Log>,
    /// Follows the assignment, once there is one.
    pub monitor: Option<Monitor>,
    /// How that has ended, if it has. Only the caller knows whether that is the end of the run.
    pub ending: Option<Event>,
    /// Since when the run is stalled, under that assignment.
    pub stalled_since: Option<Time>,
    /// Machines of another are not heard.
    pub lineage: Lineage,
    /// The marks on wrong epochs, which every assignment carries on.
    pub verdicts: Verdicts,
    /// See [`FolderState::last_check`].
    pub last_check: Option<Recomputed>,
    /// The epoch up to which the machines need keep nothing for `recompute_every`.
    pub checked: Epoch,
    /// Tells of a standstill while the agents are not heard, and `muster` while there is no monitor yet.
    pub watchdog: Arc<Watchdog>,
    muster: Muster,
    /// Only Slurm's machines leave signs.
    cut_off: Option<CutOff>,
    pub(crate) attrition: Attrition,
    port_watch: PortWatch,
    agent_watch: AgentWatch,
    /// When the command's own work was last looked at.
    looked_at: Time,
    /// What they also carry of lost machines and epochs.
    pub losses: Losses,
    /// And of who could be training beyond a cut.
    pub split: Split,
    ids: Ids,
    /// For the folder's small files, and for the log, which must not wait for their syncs.
    pub files: Writer,
    lines: Writer,
    /// When the folder's disk was last asked for a sign of life.
    pub disk_tried_at: Time,
    /// The bundled etcd that the next assignment goes on with. With none, that founds a new one.
    pub cluster: Option<Cluster>,
    /// Its own part in etcd, from the first assignment on.
    pub etcd: Option<Participant>,
    /// How often its lease has been renewed, and when it last was.
    renewed: (u64, Option<Time>),
    /// Set by [`Self::give_back_machines`] alone, once the agents are no longer needed.
    pub done: bool,
    /// The backup that this command keeps. It is completed before machines are given back.
    pub(crate) backups: Option<Backups>,
    /// Whether this is `stratum collect`, which no user has started.
    pub is_collector: bool,
    /// See [`Assignment::is_farewell`].
    pub is_farewell: bool,
    /// The machines whose older epochs this very command may give up. Those of earlier commands may be back.
    pub given_up: Vec<String>,
    pub restorer: Restorer,
    /// The machine in each slot of an assignment, as the run's folder has it.
    pub placed: (AssignmentId, Vec<Machine>),
    /// Whether the agents may outlive this command, so that the next must know their addresses.
    agents_last: bool,
    credentials: Credentials,
    ports: Option<Ports>,
    /// The only etcd of a site's that this command may log in to.
    site_etcd: Option<EtcdSpec>,
    pub(crate) offer: Arc<Mutex<Offer>>,
    launch: Option<Launch>,
    sender: Sender,
    recall: Recall,
    received: Receiver<Received>,
    _server: Server,
}

impl<'a> Session<'a> {
    /// Makes the run's credentials if it has none, and listens. It vouches for the job's dataset if that was `checked`.
    pub fn open(
        job: &Job,
        checked: Option<stratum_supply::Genuine>,
        folder: RunFolder,
        user: &'a User<'a>,
    ) -> Result<Self> {
        let credentials = Credentials::create(&folder.path(CREDENTIALS))?;
        let listener = listen(&job.cluster, &credentials)?;
        let agents_last = job.cluster.launcher.outlives_the_command();
        let roster: Roster = match folder.read(ROSTER) {
            _ if !agents_last => Roster::default(),
            // Agents come back to a port that is fixed, and the roster is then made anew.
            Err(_) if job.cluster.listen.as_ref().is_some_and(|at| !at.ends_with(":0")) => Roster::default(),
            read => read?.unwrap_or_default(),
        };
        let (filed, state) = (folder.assignment()?, folder.state()?);
        let filed_id = filed.as_ref().map(|it| it.spec.id).unwrap_or_default();
        let restorer = Restorer::new(job, !roster.contacts().is_empty(), filed_id);
        let directory =
            Directory { roster, interface: job.cluster.interface.clone(), ..Directory::default() };
        let offer = Arc::new(Mutex::new(Offer { directory, ..Offer::default() }));
        let (contact, (deliver, received), offered) =
            (Contact::new(listener.local_addr()), mpsc::sync_channel(MOST_UNREAD), offer.clone());
        let ids = Ids::reserve(&folder, filed_id)?;
        let losses = Losses::new(job, filed.as_ref());
        let dataset = Source::open(&job.dataset, checked);
        Ok(Self {
            _server: Server::start(
                listener,
                move |message| drop(deliver.try_send(message)),
                move |query| progress::watched(|| answer(&offered, &dataset, query)),
            ),
            client: Arc::new(Client::new(credentials.clone())),
            recall: Recall::new(job, &folder),
            sender: Sender::new(credentials.clone(), &Caller { name: SUBMITTER.into(), contact }),
            statuses: BTreeMap::new(),
            heard: BTreeMap::new(),
            last_arrival: Time::ZERO,
            clock: Clock::default(),
            log: None,
            monitor: None,
            ending: None,
            stalled_since: None,
            lineage: filed.as_ref().map(|it| it.subject.lineage).unwrap_or_default(),
            verdicts: state.verdicts(filed.as_ref()),
            last_check: state.last_check,
            checked: 0,
            watchdog: Arc::default(),
            muster: Muster::default(),
            cut_off: (job.cluster.launcher == Launcher::Slurm).then(CutOff::default),
            attrition: Attrition::default(),
            port_watch: PortWatch::default(),
            agent_watch: AgentWatch::default(),
            looked_at: Time::ZERO,
            losses,
            split: Split::default(),
            ids,
            files: Writer::start(),
            lines: Writer::start(),
            disk_tried_at: Time::ZERO,
            cluster: None,
            etcd: None,
            renewed: (0, None),
            done: false,
            backups: None,
            is_collector: false,
            is_farewell: false,
            given_up: Vec::new(),
            restorer,
            placed: folder.read(PLACEMENT)?.unwrap_or_default(),
            launch: None,
            ports: job.cluster.ports.clone(),
            site_etcd: job.cluster.etcd.clone(),
            user,
            folder,
            contact,
            agents_last,
            credentials,
            offer,
            received,
        })
    }

    /// Offers the shard of epoch 0.
    pub fn offer_initial(&self, subject: &Subject) {
        lock(&self.offer).initial =
            Some(Arc::new(InitialShards::new(subject.clone(), self.folder.0.clone())));
    }

    /// Has the job's launcher start agents.
    pub fn launch(&mut self, job: &Job, emulated: &[Machine]) -> Result<()> {
        let is_lasting = self.log.is_some() && job.training.epochs > 0;
        if job.cluster.launcher == Launcher::Ray && !is_lasting && self.roster().contacts().is_empty() {
            self.agents_last = false;
        }
        let (address, command) = (self.contact.address, self.ids.command());
        let launch = Launch::start(
            job,
            &self.folder,
            address,
            command,
            emulated.len(),
            is_lasting,
            self.is_collector,
        )?;
        let launch = self.launch.insert(launch);
        emulated.iter().for_each(|name| emulate_one(launch, job, &self.folder, address, name));
        Ok(())
    }

    /// Offers what the run's folder has and the machines lack.
    pub fn offer_estate(&self, estate: Estate) {
        lock(&self.offer).estate = Arc::new(estate);
    }

    /// Tells the backup's keeper of the latest `saved` epoch, and offers its word to a `status` that has no folder.
    pub fn poll_backup(&mut self, saved: Epoch) {
        let progress = self.backups.as_mut().map(|it| it.poll(saved, self.user));
        lock(&self.offer).backup = progress;
    }

    /// The way to hosts that the scheduler has taken from the run.
    pub fn former_hosts(&self) -> FormerHosts {
        self.launch.as_ref().map(|launch| launch.former_hosts.clone()).unwrap_or_default()
    }

    /// Whether `machine` can come at all. A scheduler starts only those of the job, whichever the hosts' disks remember.
    pub fn may_come(&self, machine: &Machine) -> bool {
        self.launch.as_ref().and_then(|it| it.scheduled.as_ref()).is_none_or(|all| all.contains(machine))
    }

    /// Leaves no address of the agents for the next command.
    pub fn forget_roster(&mut self) -> Result<()> {
        self.agents_last = false;
        self.files.flush()?;
        self.folder.remove(ROSTER)
    }

    /// The scheduler knows where its agents are, even if the roster is lost or all of them have moved.
    fn meet_launched_agents(&self) {
        let launched = self.launch.iter().flat_map(|launch| &launch.agents);
        for (name, &address) in launched.filter(|(name, _)| !self.heard.contains_key(name)) {
            self.update_roster(|roster| {
                roster.contacts().get(name).is_none_or(|known| known.address != address)
                    && roster.meet(name, Contact { started: 0, ..Contact::new(address) })
            });
        }
    }

    /// Issues an assignment that beats all that any agent has, and follows it. Some machine must have been heard.
    pub fn issue(&mut self, mut assignment: Assignment) -> Result<()> {
        // A machine serves one slot. With two, the other's nodes would never start, and nobody would be late.
        let machines = &assignment.spec.machines;
        let is_repeated = |at: &usize| machines[..*at].contains(&machines[*at]);
        if let Some(at) = (0..machines.len()).find(is_repeated) {
            anyhow::bail!(
                "the plan gives {} two slots, which is a bug; run the same command again to resume",
                machines[at]
            );
        }
        self.restore_once(&assignment.spec)?;
        self.stamp(&mut assignment);
        let founds_etcd = self.cluster.is_none() && !assignment.spec.site_etcd;
        assignment.etcd = match founds_etcd {
            true => Some(self.found_etcd(&assignment)?),
            false => self.cluster.clone().filter(|_| !assignment.spec.site_etcd),
        };
        if let Some(standing) = &mut assignment.resumes {
            self.stamp(standing);
            standing.etcd.clone_from(&assignment.etcd);
        }
        self.follow(assignment)?;
        self.monitor.iter_mut().filter(|_| founds_etcd).for_each(Monitor::await_first_election);
        Ok(())
    }

    /// Gives an assignment the next id, and what is known of the run's epochs by now.
    fn stamp(&mut self, assignment: &mut Assignment) {
        let highest = self.highest_heard().max(assignment.spec.id).max(self.assignment_id());
        assignment.spec.id = self.ids.next(highest);
        (assignment.spec.origin, assignment.issued_for) = (None, None);
        assignment.spec.reported = Some(self.told().epoch.max(self.losses.floor)).filter(|&epoch| epoch > 0);
        assignment.verdicts.clone_from(&self.verdicts);
        assignment.is_farewell = self.is_farewell;
        self.stamp_losses(&mut assignment.spec);
        self.stamp_split(&mut assignment.spec);
        if let Some(reservation) = self.ids.take_unfiled() {
            self.file(IDS, reservation);
        }
    }

    fn highest_heard(&self) -> AssignmentId {
        self.statuses.values().map(|status| status.heartbeat.assignment).max().unwrap_or_default()
    }

    /// Deals with machines that have gone on to a newer assignment or command.
    fn keep_up(&mut self) -> Result<()> {
        const TAKEN_OVER: &str = "another `stratum` command has taken this run over, so this one stops";
        let (heard, Some(ours)) = (self.highest_heard(), lock(&self.offer).assignment.clone()) else {
            return Ok(());
        };
        let newest = self.statuses.values().find(|status| status.heartbeat.assignment == heard);
        let issued = newest.and_then(|status| status.origin).unwrap_or(heard);
        if heard <= ours.spec.id {
            // A newer `train` of the same job issues nothing. At first, a dead one with a fast clock may pass for that.
            let is_outdone = self.statuses.values().any(|it| it.newest_train > Some(self.contact.started));
            ensure!(!is_outdone || self.log.is_none() || self.clock.now() < LATE + SILENCE, TAKEN_OVER);
            Ok(())
        } else if ours.resumes.is_some() && issued == ours.standing().spec.id {
            // They took this command for gone, and have given its errand up.
            self.follow(ours.standing().clone())
        } else if issued <= ours.spec.id && issued != heard || self.ids.is_of_earlier_command(issued) {
            // They have shrunk or grown while they did not hear this command. Or an earlier one's last assignment had reached only
            // machines that were away when this one came.
            self.issue(self.as_placed())
        } else {
            bail!(TAKEN_OVER)
        }
    }

    /// Has a file of the run's folder replaced, as soon as the disk allows.
    pub fn file(&self, name: &'static str, value: impl Serialize + Send + 'static) {
        let folder = self.folder.clone();
        self.files.put(name, move || folder.write_durably(name, &value));
    }

    /// Has the run's own assignment written to its folder.
    pub fn file_assignment(&self) {
        let mut standing = self.assignment().standing().clone();
        standing.spec.gone.retain(|machine| self.losses.gone.contains(machine));
        let state = FolderState { has_ended: false, last_check: self.last_check };
        self.file(ASSIGNMENT, Filing { assignment: standing, state });
    }

    /// Pumps until the run's folder has taken all that it was given.
    pub fn await_files(&mut self) -> Result<()> {
        while !(self.files.is_idle() && self.lines.is_idle()) {
            self.heed_user()?;
            self.pump()?;
        }
        Ok(())
    }

    /// Chooses the first members of a new etcd, from the machines that are heard and the submitter itself.
    fn found_etcd(&mut self, assignment: &Assignment) -> Result<Cluster> {
        let own = (SUBMITTER.into(), self.join_etcd()?.folder_id(), self.join_etcd()?.addresses());
        let machines = self.statuses.iter().map(|(name, it)| (name.clone(), it.etcd_folder, it.etcd));
        let mut founders: Vec<_> = machines.chain([own]).collect();
        let host = |(name, _, at): &(Machine, _, MemberAddresses)| Host {
            name: name.clone(),
            rack: self.statuses.get(name).and_then(|it| it.heartbeat.rack),
            peer_url: etcd::url(at.peer),
            is_submitter: name.as_str() == SUBMITTER,
            is_live: true,
        };
        let hosts: Vec<_> = founders.iter().map(host).collect();
        let chosen = etcd_members::choose(&hosts, &[]);
        founders.retain(|(name, ..)| chosen.iter().any(|host| host.name == *name));
        Ok(Cluster { id: assignment.spec.id, founders })
    }

    /// Only a machine that has been heard shows by which address this host is reached.
    fn join_etcd(&mut self) -> Result<&Participant> {
        if self.etcd.is_none() {
            let agent = self.statuses.keys().next().context("no machine of the run answers")?;
            let ip = Some(self.contact.address.ip()).filter(|ip| !ip.is_unspecified());
            let ip = ip.map_or_else(|| ip_towards(self.address_of(agent)?).context("no route"), Ok)?;
            let (contact, credentials) = (self.contact, self.credentials.clone());
            let me = Identity { name: SUBMITTER.into(), contact, credentials, dir: self.folder.path(ETCD) };
            self.etcd = Some(Participant::start(me, &Interface { ip, ports: self.ports.clone() }, || ())?);
        }
        self.etcd.as_ref().context("it was just started")
    }

    /// Follows an assignment as it is.
    pub fn follow(&mut self, assignment: Assignment) -> Result<()> {
        let theirs = &assignment.subject.job.cluster.etcd;
        ensure!(
            theirs.is_none() || *theirs == self.site_etcd,
            BadInput("the machines use a [cluster.etcd] that the job does not name; put it back".into())
        );
        self.join_etcd()?.follow(&assignment);
        let (now, id, spec, told) =
            (self.clock.now(), assignment.spec.id, assignment.spec.clone(), self.told());
        let mut monitor = match self.monitor.take() {
            Some(earlier) => earlier.succeed(now, spec, told),
            None => {
                let mut first = Monitor::new(now, spec, told).at(location());
                self.statuses.iter().for_each(|(machine, it)| first.hear(now, machine, it.heartbeat.clone()));
                // A log that lies with the stores is as old as they are. Agents know how far any other had got.
                let reported = self.statuses.values().filter_map(|status| status.reported).max();
                if !self.agents_last || reported.is_some_and(|reported| reported <= told.epoch) {
                    first.trust_log();
                }
                first
            }
        };
        if self.placed.0 == id {
            monitor.recall_placement(self.placed.1.clone());
        }
        (self.monitor, self.ending, self.stalled_since) = (Some(monitor), None, None);
        self.cluster.clone_from(&assignment.etcd);
        self.losses.leave.clone_from(&assignment.standing().spec.leave);
        let offer = &mut *lock(&self.offer);
        offer.directory.is_heavy = assignment.is_heavy();
        (offer.assignment, offer.directory.assignment) = (Some(Arc::new(assignment)), id);
        offer.assignment_text = Arc::default();
        offer.directory.etcd.clear();
        Ok(())
    }

    /// Notes in the run's folder that no machine trains any more, so that the next command may found a new etcd.
    pub fn retire_etcd(&self) -> Result<()> {
        self.files.flush()?;
        let Some(assignment) = self.folder.assignment()? else { return Ok(()) };
        let state = FolderState { has_ended: true, last_check: self.last_check };
        self.folder
            .write_durably(ASSIGNMENT, &Filing { assignment: Assignment { etcd: None, ..assignment }, state })
    }

    /// How much the log has told.
    pub fn told(&self) -> Told {
        self.log.as_ref().map_or(Told::default(), |log| log.state().told)
    }

    /// Adds to the log. Lines that a full disk refuses wait their turn.
    pub fn record(&mut self, event: &events::Event) {
        self.log.iter_mut().for_each(|log| log.add(event));
        self.write_log();
    }

    fn write_log(&self) {
        if let Some(tail) = self.log.as_ref().and_then(Log::unwritten) {
            self.lines.put(EVENTS, move || tail.flush().context("cannot write events.jsonl"));
        }
    }

    /// Ends the log with `event`. A run that has finished waits for room on the disk.
    pub fn close_log(&mut self, event: &events::Event) -> Result<()> {
        self.record(event);
        let _synced_when_dropped = self.log.take();
        while let Err(error) = self.lines.flush() {
            if !matches!(event, events::Event::Finished { .. }) || self.user.has_interrupted() {
                return Err(error);
            }
            self.linger(HEARTBEAT, |_| false)?;
        }
        Ok(())
    }

    /// What is being followed.
    pub fn assignment(&self) -> Arc<Assignment> {
        lock(&self.offer).assignment.clone().expect("an assignment has been issued")
    }

    /// What is being followed, if that is an errand.
    pub fn errand(&self) -> Option<Arc<Assignment>> {
        lock(&self.offer).assignment.clone().filter(|assignment| assignment.resumes.is_some())
    }

    /// The id of the assignment in force.
    pub fn assignment_id(&self) -> AssignmentId {
        lock(&self.offer).directory.assignment
    }

    /// The machine that fills each slot now.
    pub fn placement(&self) -> Vec<Machine> {
        self.monitor.as_ref().map(|monitor| monitor.placement().to_vec()).unwrap_or_default()
    }

    /// Every agent that has been heard of.
    pub fn roster(&self) -> Roster {
        lock(&self.offer).directory.roster.clone()
    }

    /// Where a machine's agent listens.
    pub fn address_of(&self, machine: &Machine) -> Result<SocketAddr> {
        lock(&self.offer).address_of(machine).with_context(|| format!("machine {machine} is unknown"))
    }

    /// Writes to the agents, waits a moment for their messages, and tells what has happened. It returns
    /// that too. It waits for no disk and no terminal.
    pub fn pump(&mut self) -> Result<Vec<Event>> {
        self.write_to_agents();
        gather(&self.received).into_iter().for_each(|received| self.read(received));
        for complaint in [self.files.complaint(), self.lines.complaint()].into_iter().flatten() {
            self.user.note(format!("{complaint}. That is tried again until it succeeds"));
        }
        for note in self.launch.as_mut().map_or(Ok(Vec::new()), Launch::poll)? {
            self.user.note(note);
        }
        let now = self.clock.now();
        self.heard.retain(|_, heard| now < *heard + SILENCE);
        self.statuses.retain(|machine, _| self.heard.contains_key(machine));
        let in_touch = self.heard.iter().filter(|&(_, &heard)| now < heard + LATE);
        lock(&self.offer).in_touch = in_touch.map(|(machine, _)| machine.clone()).collect();
        self.meet_launched_agents();
        self.serve_restorer();
        self.keep_up()?;
        let id = self.assignment_id();
        self.watch_progress(now);
        let Some(monitor) = &mut self.monitor else { return Ok(Vec::new()) };
        self.recall.serve(now, monitor, &self.client, &lock(&self.offer).directory.roster);
        self.port_watch.serve_submitter(now, monitor, &self.statuses);
        self.agent_watch.serve(now, monitor, &lock(&self.offer).directory.roster);
        let events = monitor.poll(now);
        let ending = events.iter().find(|event| matches!(event, Event::Finished(_) | Event::Failed(_)));
        self.ending = ending.cloned().or(self.ending.take());
        self.stalled_since = monitor.told().stalled.then(|| self.stalled_since.unwrap_or(now));
        let is_slurms = self.cut_off.is_some();
        // Slurm's machines read it to know who is to log a stall.
        let is_read = self.agents_last || is_slurms;
        if is_read && (self.placed.0, &*self.placed.1) != (id, monitor.placement()) {
            self.placed = (id, monitor.placement().to_vec());
            self.file(PLACEMENT, self.placed.clone());
        }
        let news = self.sift(now, &events);
        self.tell(&news);
        let missed = self.launch.as_mut().and_then(|launch| launch.missed_stall.take());
        if let Some(stall) = missed.filter(|_| self.log.is_some() && !self.told().stalled) {
            self.tell(&[Event::Stalled(stall), Event::Resumed(self.told().epoch)]);
        }
        is_slurms.then(|| self.heed_attrition(now));
        self.tell_of_one_host(&events);
        Ok(events)
    }

    /// Leaves out of `events` the stalls of a run that goes on beyond a cut.
    fn sift(&mut self, now: Time, events: &[Event]) -> Vec<Event> {
        let Some(mut cut_off) = self.cut_off.take() else { return events.into() };
        cut_off.look(now, &self.folder, !self.placement().iter().all(|it| self.is_in_touch(now, it)));
        let heard =
            |it: &Machine| Some(&self.statuses.get(it)?.heartbeat).filter(|_| self.is_in_touch(now, it));
        let news = cut_off.sift(now, events, self.told().stalled, heard);
        self.cut_off = Some(cut_off);
        news
    }

    /// How long no machine has joined or come back.
    pub fn since_last_arrival(&self) -> Duration {
        self.looked_at.saturating_sub(self.last_arrival)
    }

    fn is_in_touch(&self, now: Time, machine: &Machine) -> bool {
        self.heard.get(machine).is_some_and(|heard| now < *heard + OUT_OF_TOUCH)
    }

    fn watch_progress(&mut self, now: Time) {
        self.watchdog.feed();
        if now < self.looked_at + HEARTBEAT {
            return;
        }
        self.looked_at = now;
        if stratum_wire::has_refused_another_version() {
            static TOLD: Once = Once::new();
            TOLD.call_once(|| self.user.warn("a caller was refused, and may be an agent of another version of Stratum; upgrade and restart any such"));
        }
        // Before there is a monitor, any write would pass for the command's own progress.
        if self.stalled_since.is_some() && self.log.is_some() {
            let (folder, seen) = (self.folder.clone(), unix_time().as_secs_f64());
            self.files.put(STALLS, move || Ok(_ = StallEnds::note(&folder, seen)));
        }
        if let Some(monitor) = &mut self.monitor {
            (progress::look() == Pace::Moving).then(|| monitor.on_progress(now));
            return;
        }
        let (roster, heard) = (self.roster(), Vec::from_iter(self.statuses.keys()));
        let absent = Vec::from_iter(roster.contacts().keys().filter(|it| !self.statuses.contains_key(it)));
        let is_busy = self.statuses.values().any(|status| status.heartbeat.still_for.is_zero());
        // A run that was left training stands still until its machines are back, however busy the command and its launcher are.
        let is_missed = self.restorer.is_unsettled
            && !absent.is_empty()
            && self.statuses.values().all(|status| status.heartbeat.assignment == AssignmentId::default());
        let is_busy = is_busy || self.restorer.is_held_up();
        if let Some(stall) = self.muster.poll(now, &heard, &absent, is_busy, is_missed) {
            self.warn_of_aliens(
                absent.into_iter().map(|it| (it.clone(), roster.contacts()[it].address)).collect(),
            );
            self.tell_own_stall(stall);
        }
    }

    /// Calls a few machines that are not heard. One that cannot talk to this build looks as if it were away.
    fn warn_of_aliens(&self, absent: Vec<(Machine, SocketAddr)>) {
        let client = Client::new(self.credentials.clone());
        background("aliens", move || {
            let is_alien = |(_, address): &(_, _)| {
                client
                    .bytes(*address, &Query::Heartbeat)
                    .is_err_and(|it| it.kind() == ErrorKind::ConnectionAborted)
            };
            if let Some((machine, _)) = absent.into_iter().take(3).find(is_alien) {
                warn(format_args!("machine {machine} {ALIEN}, as it breaks off every call"));
            }
        });
    }

    /// Tells of what keeps the command from issuing an assignment, which no monitor sees.
    pub fn tell_own_stall(&mut self, stall: Stall) {
        let event = Event::Stalled(stall);
        events::Event::told(&event).inspect(|event| self.record(event));
        (self.user.tell)(News::Event(&event));
    }

    fn tell(&mut self, events: &[Event]) {
        if let (Some(log), Some(monitor)) = (&mut self.log, &mut self.monitor) {
            for (machine, status) in &self.statuses {
                log.add_processes(machine, &status.processes, |node| monitor.announce(machine, node));
            }
            let own = self.etcd.as_ref().and_then(Participant::process);
            log.add_processes(&SUBMITTER.into(), own.as_slice(), |_| None);
            events.iter().filter_map(events::Event::told).for_each(|event| log.add(&event));
        }
        self.write_log();
        let is_news = |event: &&Event| self.log.is_some() || matches!(event, Event::Stalled(_));
        events.iter().filter(is_news).for_each(|event| (self.user.tell)(News::Event(event)));
    }

    /// Pumps while `work` is done on another thread. That is left behind if the user interrupts.
    pub fn meanwhile<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.meanwhile_waiting(work, || None)
    }

    /// The same for `work` that waits for machines. If it stands still, `culprit` may know the stall.
    pub fn meanwhile_waiting<T: Send + 'static>(
        &mut self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
        culprit: impl Fn() -> Option<Stall>,
    ) -> Result<T> {
        let mut own_work = OwnWork::new(self.clock.now());
        let thread = std::thread::spawn(work);
        let pauses_training = self.log.is_some() && self.errand().is_some();
        while !thread.is_finished() {
            ensure!(!pauses_training || self.errand().is_some(), LOST_TOUCH);
            self.heed_user()?;
            self.heed_training()?;
            self.pump()?;
            let stall = self.monitor.as_mut().and_then(|monitor| own_work.poll(self.clock.now(), monitor));
            self.tell(stall.map(|own| culprit().map_or(own, Event::Stalled)).as_slice());
        }
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Stops the run, and waits for at most `patience` until the last epochs are told. Returns whether they are.
    pub fn rest(&mut self, patience: Duration) -> Result<bool> {
        let mut rest = self.as_placed().standing().clone();
        rest.spec.goal = Goal::Rest;
        self.issue(rest)?;
        self.file_assignment();
        self.await_rest(patience)
    }

    /// Waits for at most `patience` until the nodes have stopped and the last epochs are told.
    pub fn await_rest(&mut self, patience: Duration) -> Result<bool> {
        let is_over = |session: &Self| session.monitor.as_ref().is_some_and(Monitor::is_over);
        self.linger(patience, is_over).map(|()| is_over(self))
    }

    /// If notices have left the machines no quorum without this command, it leaves as they did, and etcd shrinks.
    pub fn hand_over_vote(&mut self) -> Result<()> {
        let is_needed = |session: &Self| {
            let has_notice = |name: &_| session.statuses.get(name).is_some_and(|it| it.heartbeat.is_leaving);
            session.etcd.as_ref().is_some_and(|etcd| etcd.state().needs_submitter(has_notice))
        };
        let has_etcd = self.renewed.1.is_some_and(|renewed| self.clock.now() < renewed + SILENCE);
        let mut runs = self.statuses.values().filter_map(|status| status.heartbeat.run.as_ref());
        if runs.any(|run| !run.leaving.is_empty() || !run.left.is_empty()) && has_etcd && is_needed(self) {
            self.user.note("handing this command's vote in etcd over to the machines that stay");
            self.etcd.iter().for_each(|etcd| etcd.state().is_leaving = true);
            self.linger(REPLACE_AFTER, |session| !is_needed(session))?;
        }
        Ok(())
    }

    /// Pumps until `is_over`, for at most `patience`.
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

    /// Writes to the machines that are heard, hold a lease or have a slot. Without etcd, any machine may be needed.
    fn write_to_agents(&mut self) {
        let now = self.clock.now();
        let registered = self.read_etcd(now);
        let (known, reported) = self.monitor.as_ref().map_or((Epoch::MAX, None), |monitor| {
            (monitor.commit_log().next_epoch(), Some(monitor.told().epoch).filter(|&epoch| epoch > 0))
        });
        let knows_latest = self.losses.knows_latest && self.monitor.is_some();
        let has_log = self.log.is_some() && self.monitor.is_some();
        let follow = Follow {
            assignment: self.assignment_id(),
            known,
            has_log,
            reported,
            knows_latest,
            checked: self.checked,
            done: self.done,
            inheritance: None,
            is_unheard: false,
            trains_since: (has_log && !self.is_collector).then_some(self.contact.started),
            dead: self.launch.iter().flat_map(|it| it.dead.iter().cloned()).collect(),
        };
        let (placement, has_etcd) =
            (self.placement(), self.renewed.1.is_some_and(|renewed| now < renewed + LATE));
        for (machine, contact) in lock(&self.offer).directory.roster.contacts() {
            if !has_etcd
                || self.heard.contains_key(machine)
                || registered.contains(machine)
                || placement.contains(machine)
            {
                let is_unheard = !self.is_in_touch(now, machine);
                let follow =
                    Follow { inheritance: self.restorer.order_for(machine), is_unheard, ..follow.clone() };
                self.sender.publish(now, contact.address, Message::Follow(follow));
            }
        }
        self.sender.sweep(now);
    }

    /// Takes in what etcd has said, and returns the machines that hold a lease.
    fn read_etcd(&mut self, now: Time) -> Vec<Machine> {
        let Some(etcd) = &self.etcd else { return Vec::new() };
        let mut state = etcd.state();
        state.complaints.drain(..).for_each(|complaint| self.user.note(complaint));
        if std::mem::replace(&mut self.renewed.0, state.renewals) < state.renewals {
            self.renewed.1 = Some(now);
            lock(&self.offer).directory.etcd = state.endpoints();
        } else if self.renewed.1.is_none_or(|renewed| now >= renewed + LATE) {
            let has_member =
                self.statuses.values().filter(|status| status.heartbeat.etcd_member == Some(true));
            state.hints = has_member.map(|status| status.etcd.client).collect();
        }
        let agents = || state.registrations.iter().filter(|(name, _)| name.as_str() != SUBMITTER);
        // What etcd last said before an outage must not undo what the scheduler has said since.
        if self.renewed.1.is_some_and(|renewed| now < renewed + LATE) {
            self.update_roster(|roster| roster.merge(agents().map(|(name, it)| (name, &it.contact))));
        }
        agents().map(|(name, _)| name.clone()).collect()
    }

    fn read(&mut self, (from, message): Received) {
        let Message::Status(status) = *message else { return };
        if status.lineage.excludes(self.lineage) {
            return;
        }
        let now = self.clock.now();
        self.update_roster(|roster| roster.meet(&from.name, from.contact));
        self.monitor.iter_mut().for_each(|monitor| monitor.hear(now, &from.name, status.heartbeat.clone()));
        // The next command must not take a machine that has come back for gone.
        if self.hear_of_returns(&from.name, &status.heartbeat) && self.monitor.is_some() && self.log.is_some()
        {
            self.file_assignment();
        }
        self.losses.knows_latest |= status.heartbeat.vouches_for(self.told().epoch);
        if self.heard.insert(from.name.clone(), now).is_none() {
            self.last_arrival = now;
        }
        self.launch.iter_mut().for_each(|launch| _ = launch.dead.remove(&from.name));
        self.statuses.insert(from.name.clone(), status);
    }

    /// Lets `change` alter the roster, and saves it if `change` says that it did. The next command may listen on
    /// another port, and then finds the agents by that file alone.
    pub fn update_roster(&self, change: impl FnOnce(&mut Roster) -> bool) {
        let roster = &mut lock(&self.offer).directory.roster;
        if change(roster) && self.agents_last {
            self.file(ROSTER, roster.clone());
        }
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        let shutdown = match (self.done, &self.monitor) {
            (true, _) => Shutdown::Done,
            (false, None) => Shutdown::Unused,
            (false, Some(_)) => Shutdown::Leave,
        };
        self.launch.take().into_iter().for_each(|launch| launch.end(shutdown));
        drop(self.etcd.take());
        if !self.agents_last {
            let _ = disk::remove(&self.folder.path(ETCD));
        }
    }
}

fn emulate_one(launch: &mut Launch, job: &Job, folder: &RunFolder, address: SocketAddr, name: &Machine) {
    let options = Options {
        join: address.to_string(),
        credentials: folder.path(CREDENTIALS),
        dir: folder.machine(name.as_str()),
        name: Some(name.to_string()),
        ports: job.cluster.ports.clone(),
        rack: crate::machines::emulated_rack(job, name),
        emulated: true,
        ..Options::default()
    };
    launch.emulate(move |stop, note| {
        let outcome = supervise(&options, Ending { notice: &false.into(), stop }, note);
        // Neither is ever read again, and etcd's is large.
        ["etcd", "outbox"].iter().for_each(|scratch| drop(disk::remove(&options.dir.join(scratch))));
        outcome
    });
}

fn listen(cluster: &ClusterSpec, credentials: &Credentials) -> Result<Listener> {
    let (ip, port) = listening_address(cluster)?;
    let socket = Interface { ip, ports: cluster.ports.clone() }.listen(port);
    let socket = socket
        .with_context(|| port.map_or("cannot listen".into(), |it| format!("cannot listen on port {it}")));
    Ok(Listener::on(socket?, credentials.clone())?)
}

fn answer(offer: &Mutex<Offer>, dataset: &Source, query: Query) -> io::Result<Answer> {
    if let Query::Tiles(request) = &query {
        return bytes_answer(dataset.answer(request));
    }
    let offer = lock(offer);
    match query {
        Query::Assignment => {
            let (assignment, text) = (offer.assignment.clone(), offer.assignment_text.clone());
            drop(offer);
            let write = || serde_json::to_vec(&assignment).expect("it is plain data").into();
            Ok(Box::new(Cursor::new(text.get_or_init(write).clone())))
        }
        Query::Backup => json_answer(&offer.backup),
        Query::Directory => json_answer(&offer.directory),
        Query::Offered(number) => offer.offered(number),
        Query::Epoch(wanted) => {
            let initial = offer.initial.clone().filter(|_| InitialShards::has(wanted));
            let estate = offer.estate.clone();
            drop(offer);
            let bytes = estate.answer(wanted).or_else(|| Some(initial?.answer(wanted)));
            Ok(Box::new(Cursor::new(bytes.ok_or(ErrorKind::NotFound)??)))
        }
        Query::Ranges(ShardFile::Stored(0, shard), ranges) => {
            let initial = offer.initial.clone().ok_or(ErrorKind::NotFound)?;
            drop(offer);
            Ok(Box::new(Cursor::new(initial.ranges(shard, &ranges)?)))
        }
        _ => Err(ErrorKind::Unsupported.into()),
    }
}

#[cfg(test)]
mod tests {
    use stratum_cluster::disk::store_at;
    use stratum_protocol::{Heartbeat, Phase, Record, RunSpec, RunState};

    use super::*;

    const FAILED: AssignmentId = AssignmentId(2);

    /// What the only machine says. It has the records of epochs 0 and 1, and these `copies`.
    fn status(assignment: AssignmentId, phase: Phase, copies: &[Epoch], address: SocketAddr) -> Received {
        let run = Some(Arc::new(RunState { phase, ..RunState::default() }));
        let mut heartbeat = Heartbeat { assignment, run, ..Heartbeat::default() };
        (heartbeat.stored.known, heartbeat.stored.synced) = (2, 2);
        heartbeat.stored.copies.extend(copies);
        let status = Status {
            heartbeat,
            origin: None,
            etcd: MemberAddresses { peer: address, client: address },
            etcd_folder: 0,
            processes: Vec::new(),
            usage: Vec::new(),
            exits_when_done: false,
            lineage: Lineage::default(),
            newest_train: None,
            reported: None,
        };
        let caller = Caller { name: "a".into(), contact: Contact::new(address) };
        (Arc::new(caller), Box::new(Message::Status(status)))
    }

    /// Whether the folder's epoch 1 goes to a machine whose status, under `assignment` and in `phase`, still lists its bad copy.
    fn is_restored_despite(assignment: AssignmentId, phase: Phase) -> Result<bool> {
        let folder = tempfile::tempdir()?;
        let store = store_at(folder.path().join("kept"));
        let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
        std::fs::create_dir(&store.0.root)?;
        store.record(&[first.clone(), Record { epoch: 1, ..first }])?;
        store.keep_shard(1, b"shard", "w")?;

        let ((say, said), restored, never) = (mpsc::channel(), OnceLock::<Received>::new(), false.into());
        // The machine has the epoch as soon as the user is told that it gets it.
        let tell = |news: News| {
            if let News::Note(_) = news {
                say.send(restored.wait().clone()).unwrap();
            }
        };
        let user = User { tell: &tell, stop: &never, leave: &never };
        let job = Job::parse("dataset = 'dataset'\nrun = 'run'\n[model]", "job")?;
        let mut session = Session::open(&job, None, RunFolder(folder.path().into()), &user)?;
        let address = session.contact.address;
        session.received = said;
        lock(&session.offer).directory.assignment = FAILED;
        restored.get_or_init(|| status(FAILED, Phase::Failed, &[0, 1], address));

        let stale = status(assignment, phase, &[0, 1], address);
        session.read(stale.clone());
        // These are more than one pump reads, so the news comes later with no clock involved.
        (0..2 * MOST_UNREAD).try_for_each(|_| say.send(stale.clone()))?;
        say.send(status(FAILED, Phase::Failed, &[0], address))?;
        session.restore_lost(&RunSpec { goal: Goal::Predict(1), ..RunSpec::default() })
    }

    #[test]
    fn a_status_from_before_the_verdict_does_not_hide_the_folders_copy() {
        assert!(is_restored_despite(FAILED, Phase::default()).unwrap());
    }

    #[test]
    fn nor_does_one_from_the_failure_of_an_earlier_assignment() {
        assert!(is_restored_despite(AssignmentId(1), Phase::Failed).unwrap());
    }
}
