//! `stratum train`: its assignments and how they spread, its errands, and its own death and return.

use std::collections::BTreeMap;

use stratum_base::{NodeId, Room};
use stratum_protocol::agent::NodeEvent;
use stratum_protocol::monitor::{Event, Monitor, Told};
use stratum_protocol::{AssignmentId, Cause, Goal, Leeway, Machine, Phase, RunSpec, Stall};

use crate::etcd::Etcd;
use crate::world::{STAGES, World};

#[derive(Debug)]
pub struct Submitter {
    pub is_up: bool,
    /// Whether no epoch can have been saved that its log lacks.
    pub knows_latest: bool,
    /// Every assignment, and for an errand the one that it resumes.
    issued: BTreeMap<AssignmentId, (RunSpec, Option<AssignmentId>)>,
    /// The one that each host has on its disk.
    held: Vec<AssignmentId>,
    /// Whether the pass that it follows is done.
    has_result: bool,
    /// The machines that its scheduler calls dead.
    dead: Vec<Machine>,
}

impl Submitter {
    pub fn new(first: &RunSpec, hosts: usize) -> Self {
        let issued = [(first.id, (first.clone(), None))].into();
        Self {
            is_up: true,
            knows_latest: true,
            issued,
            held: vec![first.id; hosts],
            has_result: false,
            dead: Vec::new(),
        }
    }

    /// The assignment that a host follows.
    pub fn spec_of(&self, host: usize) -> &RunSpec {
        self.spec(self.held[host])
    }

    pub fn spec(&self, id: AssignmentId) -> &RunSpec {
        &self.issued[&id].0
    }

    fn resumes(&self, id: AssignmentId) -> Option<AssignmentId> {
        self.issued[&id].1
    }

    fn file(&mut self, spec: RunSpec, resumes: Option<RunSpec>) -> AssignmentId {
        let id = self.issued.keys().last().copied().unwrap_or_default().next(0);
        self.issued.insert(id, (RunSpec { id, origin: None, ..spec }, resumes.as_ref().map(|_| id.next(0))));
        resumes.map(|standing| self.file(standing, None));
        id
    }
}

/// `spec` on machines that each have room for so many more nodes.
pub(crate) fn with_leeway(spec: RunSpec, vacancies: u64) -> RunSpec {
    let room = |nodes| vec![Room { memory_bytes: nodes, disk_bytes: u64::MAX }; spec.slots.len()];
    let (needs, rooms) = (vec![Room::default(); spec.slots.len()], room(u64::from(STAGES) + vacancies));
    let spec = RunSpec { needs, ..spec };
    RunSpec { leeway: Leeway::of(&spec, 1, &rooms), ..spec }
}

impl World {
    /// Kills `stratum train`. Nobody is told anything until it is started again.
    pub fn kill_train(&mut self) {
        self.trace(format_args!("train is killed"));
        self.submitter.is_up = false;
    }

    /// Starts `stratum train` again. It follows the run's own assignment, as the machines have it.
    pub fn restart_train(&mut self) {
        self.trace(format_args!("train is started again"));
        let newest = self.submitter.held.iter().copied().max().unwrap_or_default();
        self.turn_to(self.submitter.resumes(newest).unwrap_or(newest));
        self.monitor = Monitor::new(self.now, self.spec.clone(), self.monitor.told());
        self.monitor.trust_log();
        (self.submitter.is_up, self.submitter.knows_latest) = (true, false);
        self.checker.note_return(self.now);
    }

    /// The scheduler tells `stratum train` that a host is dead, which need not be true.
    pub fn call_dead(&mut self, host: usize) {
        self.submitter.dead.push(self.hosts[host].name.clone());
    }

    /// Moves the run to a plan for these hosts.
    pub fn change_plan(&mut self, hosts: &[usize]) {
        let id = self.submitter.file(self.planned_for(hosts), None);
        self.follow(id);
    }

    /// Has every agent's planner propose a plan for these hosts. Returns whether any was issued.
    pub fn propose_plan(&mut self, hosts: &[usize]) -> bool {
        let (planned, before) = (self.planned_for(hosts), self.submitter.issued.len());
        for (host, held) in self.hosts.iter_mut().zip(&mut self.submitter.held) {
            let Some(up) = host.up.as_mut().filter(|_| !host.is_frozen) else { continue };
            let time = up.clock.read(self.now);
            if let Some(spec) = up.agent.replanned(time, *held, planned.clone(), self.rng.u64(..)) {
                up.agent.follow(time, spec.clone());
                (up.coordinator, *held) = (None, spec.id);
                self.submitter.issued.insert(spec.id, (spec, None));
            }
        }
        self.submitter.issued.len() > before
    }

    /// `stratum train --new-etcd`, with a plan for these hosts. Returns whether the command goes ahead.
    pub fn found_new_etcd(&mut self, hosts: &[usize], gone: &[usize]) -> bool {
        let (answering, silent): (Vec<_>, Vec<_>) =
            (0..self.hosts.len()).partition(|&it| self.connects(it, self.submitter()));
        if silent.iter().filter(|host| !gone.contains(host)).count() >= self.monitor.fewest_slots() {
            return false;
        }
        let name = |&host: &usize| self.hosts[host].name.clone();
        let (gone, rivals) =
            (gone.iter().map(name).collect(), self.hosts.iter().map(|it| it.name.clone()).collect());
        let id = self.submitter.file(RunSpec { gone, rivals, ..self.planned_for(hosts) }, None);
        let members = std::array::from_fn(|place| answering.get(place).copied().unwrap_or(self.submitter()));
        self.old_etcd = std::mem::replace(&mut self.etcd, Etcd::new(members, id));
        self.follow(id);
        true
    }

    /// Issues the run's assignment again, with what the user has typed.
    pub fn amend(&mut self, change: impl FnOnce(&mut RunSpec)) {
        let mut spec = self.spec.clone();
        spec.readdress(self.monitor.placement());
        spec.others =
            self.hosts.iter().map(|it| it.name.clone()).filter(|it| !spec.machines.contains(it)).collect();
        change(&mut spec);
        self.checker.is_troubled = true;
        let id = self.submitter.file(spec, None);
        self.follow(id);
    }

    /// Sends the machines on an errand: a pass on these hosts, from the initial weights.
    pub fn begin_pass(&mut self, hosts: &[usize]) {
        let standing = RunSpec { machines: self.monitor.placement().to_vec(), ..self.spec.clone() };
        let pass = RunSpec { goal: Goal::Predict(0), ..self.planned_for(hosts) };
        let id = self.submitter.file(pass, Some(standing));
        self.follow(id);
    }

    /// Whether `stratum train` knows that its pass is done.
    pub fn has_result(&self) -> bool {
        self.submitter.has_result
    }

    /// Sends the machines back from their errand, if they are on one.
    pub fn end_pass(&mut self) {
        self.submitter.resumes(self.spec.id).into_iter().for_each(|standing| self.follow(standing));
    }

    /// The latest epoch that etcd holds, whether or not anybody has been told.
    pub fn committed(&self) -> u64 {
        self.etcd.data.commit.records.last().map_or(0, |record| record.epoch)
    }

    /// The host that has the leader's key.
    pub fn elected(&self) -> Option<usize> {
        self.etcd.leader.as_ref().map(|&((host, _), _)| host)
    }

    /// Why the run has failed, if the first host has been told so.
    pub fn failure(&self) -> Option<Stall> {
        self.hosts[0].up.as_ref()?.agent.run().filter(|run| run.phase == Phase::Failed)?.obstacle.clone()
    }

    /// The machines that the run would replace if it had a spare.
    pub fn overdue(&self) -> Vec<String> {
        self.monitor.overdue().iter().map(Machine::to_string).collect()
    }

    /// The machines that it should have a plan ready to do without.
    pub fn without_successor(&self) -> Vec<String> {
        self.monitor.without_successor().iter().map(Machine::to_string).collect()
    }

    /// The machines that it would be faster without.
    pub fn burdens(&self) -> Vec<String> {
        self.monitor.burdens().iter().map(Machine::to_string).collect()
    }

    /// The machines that have slots in etcd's generation.
    pub fn placed(&self) -> Vec<usize> {
        self.etcd.data.generation.iter().flat_map(|it| &it.placement).map(|it| self.index_of(it)).collect()
    }

    /// Whether any node runs on `host`.
    pub fn has_nodes(&self, host: usize) -> bool {
        self.hosts[host].nodes().next().is_some()
    }

    /// The first node of `host` gives its generation up if it is at work, naming the first node of `peer` if any.
    pub fn fail_node(&mut self, host: usize, cause: Cause, peer: Option<usize>) {
        self.checker.is_troubled = true;
        let peer = peer.and_then(|peer| self.hosts[peer].nodes().next()).map(|(id, _)| id);
        let Some(up) = &mut self.hosts[host].up else { return };
        let Some((&id, node)) = up.nodes.iter_mut().next() else { return };
        let Some(generation) = node.run.as_ref().map(|run| run.generation) else { return };
        node.leave();
        let event =
            NodeEvent::Failed { generation: Some(generation), cause, peer, reason: "it was told to".into() };
        up.agent.on_node(up.clock.read(self.now), id, event);
    }

    /// The first node of `host` finds a flipped bit in its graph, as it looks once its generation has failed.
    pub fn find_flipped_bit(&mut self, host: usize) {
        let Some(up) = &mut self.hosts[host].up else { return };
        let Some(&id) = up.nodes.keys().next() else { return };
        let reason = "the graph changed in memory".into();
        let event = NodeEvent::Failed { generation: None, cause: Cause::Corrupt, peer: None, reason };
        up.agent.on_node(up.clock.read(self.now), id, event);
    }

    fn planned_for(&self, hosts: &[usize]) -> RunSpec {
        let slot = |partition: u32| (0..STAGES).map(|stage| NodeId(partition * STAGES + stage)).collect();
        let machines = Vec::from_iter(hosts.iter().map(|&host| self.hosts[host].name.clone()));
        let others = self.hosts.iter().map(|host| host.name.clone()).filter(|name| !machines.contains(name));
        let spec = RunSpec {
            slots: (0..hosts.len() as u32).map(slot).collect(),
            others: others.collect(),
            machines,
            earlier_slots: Some(self.monitor.fewest_slots()),
            reported: Some(self.saved()).filter(|&epoch| epoch > 0),
            ..self.spec.clone()
        };
        with_leeway(spec, self.setup.vacancies)
    }

    fn turn_to(&mut self, id: AssignmentId) {
        let spec = self.submitter.spec(id).clone();
        if spec.id != self.spec.id && spec.machines != self.monitor.placement() {
            // A frozen node ends with its plan, so only a machine that is away itself still holds any.
            let is_away = |it: &&Machine| !self.connects(self.index_of(it), self.submitter());
            let away = Vec::from_iter(spec.machines.iter().filter(is_away));
            self.checker.renumber(|machine| match away.contains(&machine) {
                true => spec.nodes_on(&spec.machines, machine).to_vec(),
                false => Vec::new(),
            });
        }
        self.spec = spec;
    }

    fn follow(&mut self, id: AssignmentId) {
        self.turn_to(id);
        let earlier =
            std::mem::replace(&mut self.monitor, Monitor::new(self.now, self.spec.clone(), Told::default()));
        let told = earlier.told();
        self.monitor = earlier.succeed(self.now, self.spec.clone(), told);
        self.submitter.has_result = false;
        self.checker.excuse_silence(self.now);
    }

    /// Each agent takes the newest assignment of all that it can reach, and gives up an errand that has no issuer.
    pub(crate) fn spread_assignments(&mut self) {
        let hosts = 0..self.hosts.len();
        for index in hosts.clone() {
            let (submitter, own) = (&self.submitter, self.submitter.held[index]);
            let issued =
                Some(self.spec.id).filter(|_| submitter.is_up && self.connects(index, self.submitter()));
            let theirs =
                hosts.clone().filter(|&other| self.connects(index, other)).map(|other| submitter.held[other]);
            let newest = theirs.chain(issued).max();
            let host = &mut self.hosts[index];
            let Some(up) = host.up.as_mut().filter(|_| !host.is_frozen) else { continue };
            let time = up.clock.read(self.now);
            if issued >= Some(own) {
                up.agent.on_issuer(time);
                up.agent.on_dead(&submitter.dead);
            }
            let standing = submitter.resumes(own).filter(|_| up.agent.has_lost_issuer(time));
            let resized = up.agent.resized(time, self.rng.clone().u64(..)).map(|(spec, _)| {
                let id = spec.id;
                assert!(self.submitter.issued.insert(id, (spec, None)).is_none(), "an id is used twice");
                id
            });
            if let Some(id) = newest.max(standing).max(resized).filter(|&id| id > own) {
                up.agent.follow(time, self.submitter.spec(id).clone());
                up.leader.take_if(|_| own < self.etcd.founded && id >= self.etcd.founded);
                (up.coordinator, self.submitter.held[index]) = (None, id);
            }
        }
        if !self.submitter.is_up {
            return;
        }
        let heard =
            hosts.filter(|&it| self.connects(it, self.submitter())).map(|it| self.submitter.held[it]).max();
        let ahead = heard.filter(|&id| id > self.spec.id).map(|id| self.submitter.spec(id));
        let Some(standing) = self.submitter.resumes(self.spec.id) else {
            if ahead.is_some_and(|it| it.origin.is_some()) {
                self.amend(|_| {});
            }
            return;
        };
        let is_given_up = ahead.is_some_and(|it| it.issued().id == standing);
        // A pass saves nothing.
        self.checker.excuse_silence(self.now);
        if is_given_up {
            self.follow(standing);
        }
    }

    /// Reads records that the agents no longer remember from a machine's disk, for a monitor that lacks them.
    pub(crate) fn recall_records(&mut self) {
        let answers =
            |&it: &usize| self.connects(it, self.submitter()) && self.hosts[it].reads_hang.is_none();
        let source = self.monitor.sources_of_records().map(|it| self.index_of(it)).find(answers);
        let Some(host) = source.map(|it| &self.hosts[it]) else { return };
        let from = self.monitor.commit_log().next_epoch();
        self.monitor.recall(&host.name, from, &host.store.records_from(from).unwrap_or_default());
    }

    /// No node of a pass is announced here, so a stall must name their machines, with all the nodes that the run has on those.
    pub(crate) fn in_own_numbers(&self, event: &Event) -> Event {
        let (Event::Stalled(stall), Goal::Predict(_)) = (event, self.spec.goal) else { return event.clone() };
        let Some(run) = self.submitter.resumes(self.spec.id).map(|id| self.submitter.spec(id)) else {
            return event.clone();
        };
        let is_named = |it: &&Machine| {
            run.nodes_on(&run.machines, it).iter().all(|node| stall.unreachable.contains(node))
        };
        let named = stall.machines.iter().filter(is_named);
        let nodes = named.flat_map(|it| self.spec.nodes_on(self.monitor.placement(), it));
        Event::Stalled(Stall { unreachable: nodes.copied().collect(), ..stall.clone() })
    }

    /// Takes in an event, if it is only the end of a pass.
    pub(crate) fn ends_pass(&mut self, event: &Event) -> bool {
        let ends = matches!((event, self.spec.goal), (Event::Finished(_), Goal::Predict(_)));
        self.submitter.has_result |= ends;
        ends
    }
}
