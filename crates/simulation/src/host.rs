//! One machine: its disk, and while it has power, its agent, its nodes and perhaps the coordinator.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};

use rustix::time::{ClockId, clock_gettime};
use stratum_base::NodeId;
use stratum_base::timeouts::{ETCD_REQUEST, HEARTBEAT, LATE, SILENCE};
use stratum_protocol::agent::{DiskEvent, DiskWork, Gathering, Shards, Supply, Wanted, Work};
use stratum_protocol::backup::BackupInquiry;
use stratum_protocol::coordinator::Answer;
use stratum_protocol::store::{Checksum, Disk, Store, shard_path};
use stratum_protocol::tenure::Tenure;
use stratum_protocol::{
    Agent, AssignmentId, Clock, Coordinator, Epoch, GenerationId, Goal, Location, Machine, Origin, Source,
    Time,
};

use crate::disk::SimulatedDisk;
use crate::etcd::Leader;
use crate::nodes::{Node, Run, weights_at};
use crate::shards::{INITIAL_SHARDS, decode, encode, weights_in};
use crate::world::{Message, World};

const BACKUP_LAG_EPOCHS: Epoch = 3;
const BACKUP_LATENCY: Time = Time::from_millis(2500);

#[derive(Debug)]
pub struct Host {
    pub name: Machine,
    pub store: Store<SimulatedDisk>,
    pub backup: SimulatedDisk,
    pub is_frozen: bool,
    pub disk_hangs: bool,
    pub tiles_hang: bool,
    /// Since when its reads hang.
    pub reads_hang: Option<Time>,
    /// The assignment that its agent last followed, and the returns that it has filed with that.
    pub returned: (AssignmentId, BTreeSet<Machine>),
    pub up: Option<Up>,
}

/// What a machine has in memory.
#[derive(Debug)]
pub struct Up {
    pub id: u64,
    pub agent: Agent,
    pub clock: Clock,
    pub nodes: BTreeMap<NodeId, Node>,
    pub outbox: BTreeMap<(GenerationId, Epoch, usize), Vec<u8>>,
    /// The weights that it has last gathered from a spread epoch.
    pub gathered: Cell<u64>,
    pub disk_work: Vec<DiskWork>,
    pub leader: Option<Leader>,
    pub tenure: Tenure,
    pub coordinator: Option<CoordinatorProcess>,
    /// When the lease is next renewed.
    pub renew_at: Time,
    /// When the agent last ran.
    pub ran_at: Time,
    /// What commands have had it remember.
    pub given: Option<Epoch>,
    pub etcd_heard: Option<Time>,
    pub inquiry: BackupInquiry,
    /// When the job's `backup` was asked, if it has yet to answer.
    pub backup_asked: Option<Time>,
}

#[derive(Debug)]
pub struct CoordinatorProcess {
    pub coordinator: Coordinator,
    pub clock: Clock,
    pub frozen_at: Option<Time>,
    /// The request that it waits for, and until when.
    pub awaits: Option<(u64, Time)>,
}

impl Host {
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.up.as_ref()?.nodes.get(&id)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.up.iter().flat_map(|up| &up.nodes).map(|(&id, node)| (id, node))
    }

    pub fn is_running(&self) -> bool {
        self.up.is_some() && !self.is_frozen
    }
}

impl World {
    /// Starts an agent from what is on the disk.
    pub(crate) fn boot(&mut self, index: usize) {
        let rack = self.rack_of(index).and_then(|rack| format!("r{rack}").parse().ok());
        let (id, host) = (self.next_id(), &mut self.hosts[index]);
        let server = (index < self.setup.on_file_server).then_some(u64::MAX);
        let location = Location {
            kernel: (index / self.setup.machines_per_kernel) as u64,
            network: 0,
            server,
            server_name: None,
        };
        let mut agent = Agent::new(Time::ZERO, host.name.clone(), id, host.store.recover())
            .at(Some(location))
            .in_rack(rack);
        let mut spec = self.submitter.spec_of(index).clone();
        if spec.id == host.returned.0 {
            spec.note_returns(&host.returned.1);
        }
        agent.follow(Time::ZERO, spec);
        let (nodes, outbox, disk_work, leader, tenure, coordinator) = Default::default();
        let (clock, renew_at, ran_at) = (Clock::new(self.now), self.now, self.now);
        host.up = Some(Up {
            id,
            agent,
            clock,
            nodes,
            outbox,
            gathered: Cell::default(),
            disk_work,
            leader,
            tenure,
            coordinator,
            renew_at,
            ran_at,
            given: None,
            etcd_heard: None,
            inquiry: BackupInquiry::default(),
            backup_asked: None,
        });
        self.look_at_disk(index);
    }

    pub(crate) fn step_host(&mut self, index: usize) -> Result<(), String> {
        let ids: Vec<_> = self.hosts[index].nodes().map(|(id, _)| id).collect();
        let said: Vec<_> = ids.into_iter().map(|id| (id, self.step_node(index, id))).collect();
        let (done, is_old) = (self.do_disk_work(index), self.follows_old_etcd(index));
        let (now, reaches_etcd, Host { name, store, up, returned, .. }) =
            (self.now, self.reaches_etcd(index), &mut self.hosts[index]);
        let Some(up) = up else { return Ok(()) };
        let time = up.clock.read(now);
        *returned = (up.agent.assignment(), up.agent.returned());
        up.agent.on_gap(time, up.clock.take_gap());
        if now >= std::mem::replace(&mut up.ran_at, now) + LATE {
            up.agent.on_return(time);
        }
        for (id, events) in said {
            events.into_iter().for_each(|event| up.agent.on_node(time, id, event));
        }
        done.into_iter().for_each(|event| up.agent.on_disk(time, event));
        if reaches_etcd && now >= up.renew_at {
            let etcd = if is_old { &mut self.old_etcd } else { &mut self.etcd };
            let following =
                (up.leader == Some((index, up.id))).then(|| etcd.following(up.agent.waits_for_a_machine()));
            up.tenure.resigns(time, following);
            if let Some(lived) = etcd.held_by_restarted(now, (index, up.id)) {
                up.tenure.renounces(time, lived);
            }
            let candidate = up.tenure.stands(time).then_some((index, up.id));
            (up.leader, up.renew_at) =
                (etcd.renew(now, name, up.agent.is_unled(time), candidate), now + HEARTBEAT);
            up.agent.on_lease_renewed(time);
            up.etcd_heard = Some(time);
        }
        if self.setup.has_backup {
            let saved = up.agent.run().map_or(0, |run| run.witnessed);
            self.backed_up = self.backed_up.max(saved.saturating_sub(BACKUP_LAG_EPOCHS));
            if let Some(asked) = up.backup_asked.take_if(|asked| time >= *asked + BACKUP_LATENCY) {
                up.inquiry.on_answer(asked, Some(self.backed_up));
            }
            up.backup_asked = up.inquiry.is_due(time, up.etcd_heard).then_some(time).or(up.backup_asked);
            up.agent.on_backup(up.inquiry.word());
        }
        if self.setup.sees_log && up.agent.awaits_log(time) {
            up.agent.on_log_read(time, self.monitor.told().epoch);
        }
        for work in up.agent.decide(time) {
            match work {
                Work::Spawn(id) => drop(up.nodes.insert(id, Node::default())),
                Work::Kill(id) => drop(up.nodes.remove(&id)),
                Work::Start { generation, base, peers, shards, .. } => {
                    if self.submitter.spec_of(index).goal != Goal::Predict(base) {
                        self.checker.check_start(generation, base)?;
                    }
                    let stored = |shard| store.0.read(&shard_path(base, shard)).unwrap_or_default();
                    let weights = match shards {
                        Shards::Copy(count) => weights_in(&Vec::from_iter((0..count).map(stored))),
                        Shards::Gathered => up.gathered.get(),
                    };
                    let heard = || (0..peers.len() as u32).map(|peer| (NodeId(peer), now)).collect();
                    let run = || Run {
                        generation,
                        epoch: base,
                        released: base,
                        weights,
                        heard: heard(),
                        ..Run::default()
                    };
                    up.nodes.values_mut().for_each(|node| node.run = Some(run()));
                    self.starts.insert(generation);
                }
                Work::Halt => {
                    up.nodes.values_mut().for_each(Node::leave);
                    up.outbox.clear();
                }
                Work::Release(epoch) => {
                    up.nodes.values_mut().flat_map(|node| &mut node.run).for_each(|run| run.released = epoch);
                    up.outbox.retain(|&(_, of, _), _| of > epoch);
                }
                Work::CallRoll(roll) => up.nodes.values_mut().for_each(|node| node.roll = roll),
                Work::Disk(task) => up.disk_work.push(task),
            }
        }
        if up.agent.departure(time).is_some() {
            self.depart(index);
            return Ok(());
        }
        let to_coordinator = up.leader.map(|(host, _)| (host, up.agent.heartbeat_for_coordinator(time)));
        let to_monitor = up.agent.heartbeat(time, self.monitor.commit_log().next_epoch());
        self.load.most_silences = self.load.most_silences.max(to_monitor.silences.len());
        self.answer_reader(index, time);
        self.send(index, self.submitter(), Message::Heartbeat(to_monitor));
        if let Some((host, heartbeat)) = to_coordinator {
            self.send(index, host, Message::Heartbeat(heartbeat));
        }
        self.step_coordinator(index);
        Ok(())
    }

    /// Pieces of work end in any order, and none while the disk hangs.
    fn do_disk_work(&mut self, index: usize) -> Vec<DiskEvent> {
        // An agent gives up the answers that are under way when it finds that its disk hangs.
        let gives_up = |since: Time| (since + SILENCE..since + 2 * SILENCE).contains(&self.now);
        let hung = self.hosts.iter().filter(|it| it.reads_hang.is_some_and(|since| !gives_up(since)));
        let hung = Vec::from_iter(hung.map(|it| it.name.clone()));
        // With only such sources a fetch fails in time. It must not wait for one while another would answer.
        let is_misled = |from: &[Machine]| {
            from.first().is_some_and(|it| hung.contains(it)) && from.iter().any(|it| !hung.contains(it))
        };
        let waits =
            |task: &DiskWork| matches!(task, DiskWork::Fetch(_, Source::Copies(from), _) if is_misled(from));
        let host = &mut self.hosts[index];
        let Some(up) = host.up.as_mut().filter(|_| !host.disk_hangs) else { return Vec::new() };
        let due: Vec<_> = up
            .disk_work
            .extract_if(.., |task| (self.rng.u8(..4) > 0 || self.setup.has_prompt_disks) && !waits(task))
            .collect();
        let supply = Neighbours { world: self, index };
        let done: Vec<_> = due.into_iter().map(|task| task.run(&self.hosts[index].store, &supply)).collect();
        if self.hosts[index].store.0.0.borrow().fuse == Some(0) {
            self.power_off(index);
        } else if done.iter().any(|event| *event != DiskEvent::Done(DiskWork::Pulse)) {
            self.look_at_disk(index);
        }
        done
    }

    fn step_coordinator(&mut self, index: usize) {
        let (now, id, Host { name, up, .. }) = (self.now, self.next_id(), &mut self.hosts[index]);
        let Some(up) = up else { return };
        let leader = (index, up.id);
        up.coordinator
            .take_if(|it| up.leader != Some(leader) || it.frozen_at.is_some_and(|at| now >= at + SILENCE));
        if up.leader != Some(leader) {
            return;
        }
        let process = up.coordinator.get_or_insert_with(|| {
            let coordinator =
                Coordinator::new(Time::ZERO, name.clone(), id, self.submitter.spec_of(index).clone());
            CoordinatorProcess { coordinator, clock: Clock::new(now), frozen_at: None, awaits: None }
        });
        if process.frozen_at.is_some() {
            return;
        }
        let time = process.clock.read(now);
        if process.awaits.take_if(|(_, until)| now >= *until).is_some() {
            process.coordinator.answer(time, Answer::Unanswered);
        }
        let began = processor_time();
        let request = process.coordinator.decide(time);
        process.awaits = request.as_ref().map(|_| (id, now + ETCD_REQUEST)).or(process.awaits);
        let directives: Vec<_> = process.coordinator.directives().map(|(to, it)| (to.clone(), it)).collect();
        self.load.longest_turn = self.load.longest_turn.max(processor_time() - began);
        for (machine, directive) in directives {
            self.send(index, self.index_of(&machine), Message::Directive(directive));
        }
        if let Some(request) = request.filter(|_| self.reaches_etcd(index)) {
            // Now and then one is held up for far longer than its caller waits.
            let delay =
                if self.setup.has_late_requests && self.rng.u8(..30) == 0 { self.rng.u32(..16) } else { 0 };
            self.requests.push((now + HEARTBEAT * delay, leader, id, request));
        }
    }
}

fn processor_time() -> Time {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

/// What a machine can get from the others.
struct Neighbours<'a> {
    world: &'a World,
    index: usize,
}

impl Supply for Neighbours<'_> {
    fn ask(&self, holder: Option<&Machine>, wanted: Wanted) -> io::Result<Vec<u8>> {
        let other = holder.map_or(self.world.submitter(), |holder| self.world.index_of(holder));
        match (self.world.hosts.get(other), wanted) {
            _ if !self.world.connects(self.index, other) => Err(ErrorKind::TimedOut.into()),
            (None, _) => {
                let count = if self.world.setup.has_embeddings { INITIAL_SHARDS } else { 1 };
                let shard = |at| encode(weights_at(0), (count, at));
                let checksums = Vec::from_iter((0..count).map(|at| Checksum::of(&shard(at))));
                wanted.read_initial(&checksums, |at, _| Ok(shard(at as u8)))
            }
            (Some(host), Wanted::FreshShard(generation, epoch, node, _)) => {
                let shard = host.up.as_ref().and_then(|up| up.outbox.get(&(generation, epoch, node.index())));
                Ok(shard.ok_or(ErrorKind::NotFound)?.to_vec())
            }
            (Some(Host { reads_hang: Some(_), .. }), Wanted::Manifest(_)) => Err(ErrorKind::TimedOut.into()),
            (Some(host), _) => wanted.read(&host.store),
        }
    }

    fn read_own(&self, wanted: Wanted) -> io::Result<Vec<u8>> {
        wanted.read(&self.world.hosts[self.index].store)
    }

    fn weights_sha256(&self, paths: &[String]) -> io::Result<String> {
        let shards = paths.iter().map(|path| self.world.hosts[self.index].store.0.read(path));
        Ok(weights_in(&shards.collect::<io::Result<Vec<_>>>()?).to_string())
    }

    fn weights_sha256_at(
        &self,
        epoch: Epoch,
        generation: GenerationId,
        origins: &[(usize, Origin)],
    ) -> io::Result<String> {
        let shards = origins.iter().map(|&(shard, ref origin)| match origin {
            Origin::Submitter => self.ask(None, Wanted::StoredShard(epoch, shard, 0)),
            Origin::Copies(holders) => self.sound_shard(epoch, shard, holders),
            Origin::Outbox(machine, node, _) => {
                self.ask(Some(machine), Wanted::FreshShard(generation, epoch, *node, 0))
            }
        });
        Ok(weights_in(&shards.collect::<io::Result<Vec<_>>>()?).to_string())
    }

    fn gather(&self, Gathering { epoch, holders, .. }: &Gathering) -> io::Result<()> {
        let shards =
            holders.iter().enumerate().map(|(shard, holders)| self.sound_shard(*epoch, shard, holders));
        let weights = weights_in(&shards.collect::<io::Result<Vec<_>>>()?);
        self.world.hosts[self.index].up.iter().for_each(|up| up.gathered.set(weights));
        Ok(())
    }
}

impl Neighbours<'_> {
    /// A shard that passes its own check, from any of its `holders`.
    fn sound_shard(&self, epoch: Epoch, shard: usize, holders: &[Machine]) -> io::Result<Vec<u8>> {
        let mut found =
            holders.iter().filter_map(|it| self.ask(Some(it), Wanted::StoredShard(epoch, shard, 0)).ok());
        found.find(|bytes| decode(bytes).is_some()).ok_or(ErrorKind::NotFound.into())
    }
}
