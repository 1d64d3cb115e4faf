//! A machine's agent: one loop that feeds the protocol and carries out its work.
//!
//! The loop never waits for a disk, the network or a child. If it did, a slow machine would pass for a dead one.
//! A [`supervisor`] keeps it alive, and the one that etcd elects also runs the [`coordinator`].

mod amendments;
mod arrival;
mod backup;
mod checks;
mod context;
pub mod coordinator;
mod counting;
mod discovery;
mod hold;
#[cfg(test)]
mod hung_fetches;
mod large_packets;
mod leader;
mod nodes;
mod notice;
mod outbox;
mod passing_on;
pub mod planner;
mod probe;
mod run_log;
mod searcher;
mod serve;
mod shards;
mod spare_tiles;
mod start;
pub mod supervisor;
mod tiles;
mod turns;
pub mod watchdog;
mod witness;

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use stratum_base::progress::{self, Pace};
use stratum_base::timeouts::{HEARTBEAT, IDLE_CONNECTION, LATE, RECONNECT, SILENCE};
use stratum_base::{Room, lock};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::etcd::{Leader, SUBMITTER};
use stratum_cluster::net::{
    Contact, Follow, Message, Part, PortWatch, Received, Sender, Service, Started, Status,
};
use stratum_cluster::process::{Keepalive, Output, background};
use stratum_protocol::agent::{Departure, DiskEvent, Work};
use stratum_protocol::{Agent, Epoch, Time};

use self::context::AgentContext;
use self::discovery::{Discovered, Discovery, lineage};
use self::hold::Hold;
use self::leader::CoordinatorProcess;
use self::nodes::Nodes;
use self::planner::{PlannerProcess, Proposal};
use self::run_log::RunLog;
use self::spare_tiles::SpareTiles;
pub use self::start::{Options, run};
use self::witness::Witness;

/// What wakes the loop.
enum Input {
    Message(Received),
    /// The machine is about to be taken away, and the agent has this long.
    Notice(Duration),
    /// etcd has answered.
    Etcd,
    /// Another process has been asked the way, perhaps in vain.
    Discovered(Option<Discovered>),
    Node(nodes::Input),
    Disk(DiskEvent),
    /// The machine has been measured, perhaps in vain: its room, and its disk's free bytes.
    Room(Option<(Room, u64)>),
    /// While it has nodes, only its disk's free bytes are.
    FreeDisk(Option<u64>),
    /// From the coordinator with this serial number.
    Coordinator(u64, Output),
    /// Likewise from the planner.
    Planner(u64, Output),
}

/// All that the loop owns.
struct Loop {
    context: Arc<AgentContext>,
    inputs: mpsc::Sender<Input>,
    sender: Sender,
    agent: Agent,
    nodes: Nodes,
    coordinator: CoordinatorProcess,
    planner: PlannerProcess,
    leader: Option<Leader>,
    /// How often the lease has been renewed, and when it last was.
    renewed: (u64, Option<Time>),
    /// Those who get the machine's status for as long as they keep writing, and when each last did.
    submitters: HashMap<SocketAddr, (Time, Follow)>,
    /// See [`Status::reported`].
    reported: Option<Epoch>,
    hold: Hold,
    discovery: Discovery,
    witness: Witness,
    run_log: RunLog,
    backup: backup::BackupReader,
    port_watch: PortWatch,
    large_packets: large_packets::LargePackets,
    spare_tiles: SpareTiles,
    rounds_due: Time,
    /// When the machine's room is next measured, unless that is under way.
    room_due: Option<Time>,
    /// What the machine's member of etcd had read and written, at the last look while it was starting.
    etcd_bytes: u64,
    keepalive: Keepalive,
    last_complaint: String,
}

impl Loop {
    fn take(&mut self, now: Time, input: Input) {
        match input {
            Input::Message((from, message)) => match *message {
                Message::Directive(directive) => {
                    if self.leader.as_ref().is_some_and(|it| it.coordinator.address == from.contact.address) {
                        self.agent.obey(now, directive);
                        self.file_returns();
                        self.hold.lift(self.agent.run());
                    }
                }
                Message::Follow(follow) => {
                    if follow.assignment >= self.agent.assignment() {
                        self.agent.on_issuer(now);
                        self.agent.on_reported(follow.reported, follow.knows_latest);
                        if follow.has_log {
                            self.agent.on_log(now);
                        }
                        self.agent.on_checked(follow.checked);
                        self.agent.on_dead(&follow.dead);
                        self.reported = self.reported.max(follow.reported);
                        self.context.note_submitter(from.contact.address);
                    }
                    if self.hold.hear(&follow, self.agent.assignment()) {
                        self.context.assignment().inspect(|it| self.join_etcd(it));
                    }
                    self.witness.on_command(now, follow.has_log && !follow.is_unheard);
                    self.submitters.insert(from.contact.address, (now, follow));
                }
                Message::Status(status) if status.lineage.excludes(lineage(&self.context)) => {}
                Message::Status(status) => {
                    self.context.update_roster(|roster| roster.meet(&from.name, from.contact));
                    let member = status.processes.iter().find(|it| it.part == Part::Service(Service::Etcd));
                    member.into_iter().for_each(|it| self.context.etcd.state().hear_of_member(it.address));
                }
                Message::Heartbeat(_) => {}
            },
            Input::Notice(span) => {
                let AgentContext { options, etcd, name, .. } = &*self.context;
                self.agent.on_notice(now, span, options.mirror.is_some());
                if self.agent.is_leaving() && !std::mem::replace(&mut etcd.state().is_leaving, true) {
                    println!("machine {name} has notice, and hands over what it holds");
                }
            }
            Input::Etcd => {}
            Input::Discovered(found) => {
                self.discovery.note_answer(found.is_some());
                let Some(Discovered { directory, assignment }) = found else { return };
                self.context.update_roster(|roster| roster.merge(directory.roster.contacts()));
                if let (Err(_), Some(address)) = (self.context.address_of(None), directory.submitter) {
                    self.context.note_submitter(address);
                }
                assignment.into_iter().for_each(|assignment| self.follow(now, assignment));
                if directory.assignment == self.agent.assignment() {
                    self.context.etcd.state().hints = directory.etcd;
                }
            }
            Input::Node(input) => {
                if let Some((node, event)) = self.nodes.take(input) {
                    self.agent.on_node(now, node, event);
                }
            }
            Input::Room(room) => {
                self.room_due = Some(now + RECONNECT);
                room.filter(|_| self.nodes.is_empty())
                    .into_iter()
                    .for_each(|(room, free)| self.agent.on_room(room, free));
            }
            Input::FreeDisk(bytes) => {
                self.room_due = Some(now + HEARTBEAT);
                bytes.into_iter().for_each(|bytes| self.agent.on_free_disk(now, bytes));
            }
            Input::Disk(event) => self.agent.on_disk(now, event),
            Input::Planner(serial, output) => match self.planner.take(serial, output) {
                Ok(proposal) => proposal.into_iter().for_each(|it| self.issue(now, it)),
                Err(error) => self.complain(format!("{error:#}")),
            },
            Input::Coordinator(serial, output) => {
                self.coordinator
                    .take(now, &self.context, serial, output)
                    .unwrap_or_else(|error| self.complain(format!("{error:#}")));
            }
        }
    }

    fn follow(&mut self, now: Time, assignment: Arc<Assignment>) {
        if assignment.spec.id > self.agent.assignment() {
            self.agent.follow(now, assignment.spec.clone());
            self.join_etcd(&assignment);
            *lock(&self.context.assignment) = Some(assignment);
            self.context.save_assignment();
        }
    }

    fn join_etcd(&self, assignment: &Assignment) {
        // A command may be for anything. So what an earlier one has left gets no etcd, and hence no coordinator.
        let is_ours =
            self.context.options.command.is_none_or(|it| it == assignment.spec.issued().id.tiebreak());
        if is_ours && !self.hold.forbids(assignment.spec.goal) {
            self.context.etcd.follow(assignment);
        }
    }

    /// Saves the assignment again once the agent has learnt that a machine which it names as gone is back.
    fn file_returns(&self) {
        let returned = self.agent.returned();
        if let Some(mut assignment) = self.context.assignment().filter(|it| it.spec.returned() != returned) {
            Arc::make_mut(&mut assignment).spec.note_returns(&returned);
            *lock(&self.context.assignment) = Some(assignment);
            self.context.save_assignment();
        }
    }

    fn issue(&mut self, now: Time, Proposal { replaces, assignment, reason }: Proposal) {
        let Assignment { spec, plan, resources, node_seconds, .. } = assignment;
        let spec = self.agent.replanned(now, replaces, spec, fastrand::u64(..));
        let Some((spec, ours)) = spec.zip(self.context.assignment()) else { return };
        println!(
            "no `stratum train` is attached, so the nodes move onto {} machines: {reason}",
            spec.slots.len()
        );
        self.follow(
            now,
            Assignment { spec, plan, resources, node_seconds, issued_for: None, ..Assignment::clone(&ours) }
                .into(),
        );
    }

    /// A planner outlasts the assignments that it makes, so that it remembers its moves.
    fn keep_planner(&mut self, now: Time) -> Result<()> {
        let (context, is_wanted) = (&self.context, self.agent.may_plan(now));
        let may_stay = self.leader.as_ref().is_some_and(|it| it.machine == context.name)
            && !lock(&context.heartbeat).knows_log
            && context.assignment().is_some_and(|it| it.subject.job.cluster.launcher.outlives_the_command());
        self.planner.keep(now, context, is_wanted, may_stay)
    }

    /// Tells the supervisor, and so the user, of trouble that trying again may not cure.
    fn complain(&mut self, complaint: String) {
        if complaint != self.last_complaint {
            println!("machine {}: {complaint}", self.context.name);
            self.last_complaint = complaint;
        }
    }

    /// One turn after the input, with the clock's longest `gap` since the last. Returns whether to go on.
    fn turn(&mut self, now: Time, gap: Duration) -> Result<bool> {
        self.agent.on_gap(now, gap);
        let turn = self.context.turns.begin();
        if turn.follows_a_pause {
            self.agent.on_return(now);
        }
        self.submitters.retain(|_, (heard, _)| now < *heard + IDLE_CONNECTION);
        let newer = self.read_etcd(now);
        self.discover(now, newer);
        if let Some(logged) = self.run_log.last_epoch(now, self.agent.awaits_log(now), &self.context) {
            self.agent.on_log_read(now, logged);
        }
        self.agent.on_backup(self.backup.poll(now, self.renewed.1, &self.context));
        if self.agent.has_lost_issuer(now)
            && let Some(standing) = self.context.assignment().and_then(|errand| errand.resumes.clone())
        {
            self.follow(now, standing.into());
        }
        let resized = self.agent.resized(now, fastrand::u64(..)).zip(self.context.assignment());
        if !self.planner.goes_first(now, resized.is_some())
            && let Some(((spec, run), ours)) = resized
        {
            println!("no `stratum train` is attached, so the nodes move onto {} machines", spec.slots.len());
            self.follow(now, ours.resized(spec, run).into());
        }
        let context = &self.context;
        let silence_of = |machine: &_| {
            context.address_of(Some(machine)).map(|address| context.fetcher.silence_of(address))
        };
        self.agent.watch_sources(now, |machine| silence_of(machine).unwrap_or_default());
        let mut sources = self.agent.sources(now);
        for (&address, (_, follow)) in self.submitters.iter().filter(|(_, (heard, _))| now < *heard + LATE) {
            if let Some(inheritance) = &follow.inheritance {
                context.note_submitter(address);
                self.agent.inherit(now, inheritance);
                sources = None;
            }
        }
        *lock(&context.sources) = sources;
        let lacks_tiles = self.agent.run().is_some_and(|run| self.spare_tiles.keep(context, run));
        self.agent.on_tiles(!lock(&context.tiles_held).is_empty(), lacks_tiles);
        let works = self.agent.decide(now);
        // Commands read this, and the other records from the disk. So does the work that is about to begin.
        let heartbeat = self.agent.heartbeat_for_command(now);
        self.agent.on_calls(self.port_watch.serve_agent(now, &heartbeat));
        self.agent.on_large_packets(self.large_packets.are_lost(now, context, &heartbeat));
        self.nodes.pass_on_offer();
        *lock(&context.usage) = self.nodes.usage(now);
        *lock(&context.heartbeat) = heartbeat;
        context.turns.end(turn);
        for work in works {
            match work {
                Work::Disk(task) => {
                    let (context, inputs) = (self.context.clone(), self.inputs.clone());
                    let is_awaited = self.agent.is_awaited(&task);
                    background("disk", move || {
                        inputs.send(Input::Disk(context.carry_out(task, is_awaited))).is_ok()
                    });
                }
                work => self.nodes.carry_out(work),
            }
        }
        if self.room_due.take_if(|due| now >= *due).is_some() {
            let (context, inputs, is_idle) =
                (self.context.clone(), self.inputs.clone(), self.nodes.is_empty());
            let measure = move || match is_idle {
                true => Input::Room(probe::room(&context)),
                false => Input::FreeDisk(stratum_planner::free_disk_bytes(&context.dir).ok()),
            };
            background("room", move || inputs.send(measure()).is_ok());
        }
        if now >= self.rounds_due {
            self.rounds_due = now + HEARTBEAT;
            self.context.check_still_there()?;
            self.sender.sweep(now);
            self.look_for_progress(now);
            self.keep_planner(now).unwrap_or_else(|error| self.complain(format!("{error:#}")));
            backup::keep(&self.context, self.coordinator.process().is_some());
        }
        if let Err(error) = self.coordinator.keep(now, &self.context, self.leader.as_ref()) {
            self.complain(format!("{error:#}"));
        }
        self.send_heartbeats(now);
        self.witness.poll(now, &self.context);
        self.keepalive.beat(now, self.agent.patience())?;
        if let Some(departure) = self.agent.departure(now) {
            if departure == Departure::Unfinished {
                self.complain(crate::supervisor::unfinished_hand_over(&self.context.dir));
            }
            if self.coordinator.process().is_some() && self.agent.has_heirs() {
                // If etcd does not answer, the lease runs out by itself.
                let _ = self.context.etcd.withdraw();
            }
            return Ok(false);
        }
        let dismisses =
            |(_, follow): &(Time, Follow)| follow.done && follow.assignment == self.agent.assignment();
        let is_dismissed = self.context.options.exit_when_done && self.submitters.values().any(dismisses);
        if is_dismissed {
            // Ray's actor starts every agent again that has not said this.
            println!("machine {} is dismissed", self.context.name);
        }
        Ok(!is_dismissed)
    }

    /// A new etcd syncs its files many times before it answers, which on a busy disk takes long and is no stall.
    fn look_for_progress(&mut self, now: Time) {
        let starting = self.context.etcd.process().filter(|_| !self.agent.has_found_etcd());
        let etcd_bytes = starting.map_or(0, |member| progress::disk_bytes_of(member.pid));
        if (progress::look() == Pace::Moving)
            | (std::mem::replace(&mut self.etcd_bytes, etcd_bytes) < etcd_bytes)
        {
            self.agent.on_progress(now);
        }
    }

    /// Takes in what etcd has said. Returns the address of someone there who has a newer assignment.
    fn read_etcd(&mut self, now: Time) -> Option<SocketAddr> {
        let context = self.context.clone();
        let mut state = context.etcd.state();
        (state.has_sound_disk, state.patience) =
            (self.agent.has_sound_disk(now), self.agent.patience() - SILENCE);
        (state.is_unled, state.is_waiting) = (self.agent.is_unled(now), self.agent.waits_for_a_machine());
        self.leader.clone_from(&state.leader);
        self.agent.on_etcd_members(state.member_runs, state.is_changing(&context.name));
        self.agent.on_etcd_voters(state.fellow_voters());
        state.complaints.drain(..).for_each(|complaint| self.complain(complaint));
        if state.renewals == self.renewed.0 {
            return None;
        }
        self.renewed = (state.renewals, Some(now));
        self.agent.on_lease_renewed(now);
        let agents = || state.registrations.iter().filter(|(name, _)| name.as_str() != SUBMITTER);
        // Until a coordinator knows the latest epoch, it gives an empty disk nothing.
        let has_served = self.agent.run().is_some_and(|run| run.knows_latest) && !state.is_unled;
        context.update_roster(|roster| {
            agents().fold(false, |news, (name, it)| {
                roster.meet(name, Contact { has_served, ..it.contact }) | news
            })
        });
        let newer = agents().filter(|(_, it)| it.assignment > self.agent.assignment());
        newer.map(|(_, it)| it.contact.address).next()
    }

    /// Whom to ask the way: anyone who has a newer assignment, or while etcd cannot be reached, anyone at all.
    fn discover(&mut self, now: Time, ahead_in_etcd: Option<SocketAddr>) {
        let (own, is_fresh) = (self.agent.assignment(), |heard: &Time| now < *heard + LATE);
        let mut ahead =
            self.submitters.iter().filter(|(_, (heard, it))| is_fresh(heard) && it.assignment > own);
        match ahead.next().map(|(&submitter, _)| submitter).or(ahead_in_etcd) {
            Some(address) => self.discovery.ask(now, address, own),
            None if !self.renewed.1.as_ref().is_some_and(is_fresh) => self.discovery.ask_anyone(now, own),
            None if self.coordinator.process().is_some() => self.discovery.ask_an_absentee(now, own),
            None => {}
        }
    }

    fn send_heartbeats(&mut self, now: Time) {
        if let Some(leader) = &self.leader {
            let heartbeat = self.agent.heartbeat_for_coordinator(now);
            self.sender.publish(now, leader.coordinator.address, Message::Heartbeat(heartbeat));
        }
        if self.context.etcd.state().has_lost_its_name || self.discovery.must_ask_first() {
            return;
        }
        let mut listeners: Vec<_> =
            self.submitters.iter().map(|(&at, (_, follow))| (at, follow.known)).collect();
        if listeners.is_empty() {
            let AgentContext { join_address, contact, .. } = *self.context;
            let last = self.context.address_of(None).ok().filter(|&it| it != join_address);
            let awaited = last.into_iter().chain([join_address]).filter(|&it| it != contact.address);
            listeners.extend(awaited.map(|address| (address, Epoch::MAX)));
        }
        let itself = Started {
            part: Part::Service(Service::Agent),
            pid: std::process::id(),
            address: self.context.contact.address,
        };
        let is_current =
            |(heard, it): &&(Time, Follow)| now < *heard + LATE && it.assignment >= self.agent.assignment();
        let newest_train =
            self.submitters.values().filter(is_current).filter_map(|(_, it)| it.trains_since).max();
        for (address, known) in listeners {
            let services = [Some(itself.clone()), self.context.etcd.process(), self.coordinator.process()];
            let status = Status {
                heartbeat: self.agent.heartbeat(now, known),
                origin: self.context.assignment().and_then(|it| Some(it.spec.origin.as_ref()?.id)),
                etcd: self.context.etcd.addresses(),
                etcd_folder: self.context.etcd.folder_id(),
                processes: services.into_iter().flatten().chain(self.nodes.processes()).collect(),
                usage: self.nodes.usage(now),
                exits_when_done: self.context.options.exit_when_done,
                lineage: lineage(&self.context),
                newest_train,
                reported: self.reported,
            };
            self.sender.publish(now, address, Message::Status(status));
        }
    }
}
