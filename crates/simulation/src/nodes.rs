//! Nodes that "train" one number. Each epoch's comes from the last one's, so a wrong or stale start shows.

use std::io;
use std::net::SocketAddr;

use stratum_base::NodeId;
use stratum_protocol::agent::{NodeEvent, Work};
use stratum_protocol::store::{Checksum, Disk, shard_path};
use stratum_protocol::{Ballot, Cause, Epoch, Facts, Scores, Vouch};

use crate::network::{Happening, Input, Party, up_to};
use crate::world::World;

/// As in the real node.
const UNSAVED_EPOCHS: u64 = 4;

pub const INITIAL_WEIGHTS: u64 = 1;

#[derive(Debug)]
pub struct Node {
    pub serial: u64,
    pub frozen: bool,
    pub loaded: bool,
    pub task: Option<Task>,
}

#[derive(Clone, Debug)]
pub struct Task {
    pub generation: Ballot,
    peers: Vec<SocketAddr>,
    finished: Epoch,
    released: Epoch,
    pub weights: u64,
}

/// One epoch of training.
pub fn step(weights: u64) -> u64 {
    weights.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1)
}

/// The weights in a set of shards. Shards that differ give weights that no epoch has.
pub fn read_weights(disk: &impl Disk, paths: &[String]) -> io::Result<u64> {
    let read = |path: &String| {
        Ok(u64::from_le_bytes(disk.read(path)?.try_into().map_err(|_| io::ErrorKind::InvalidData)?))
    };
    let shards = paths.iter().map(read).collect::<io::Result<Vec<_>>>()?;
    Ok(shards.into_iter().reduce(|one, other| if one == other { one } else { !one }).unwrap_or(0))
}

/// A node's address holds its machine and its serial number.
fn address(machine: usize, serial: u64) -> SocketAddr {
    ((serial as u32).to_be_bytes(), machine as u16).into()
}

impl World {
    pub fn direct_nodes(&mut self, machine: usize, work: Work) {
        match work {
            Work::Spawn(id) => {
                let serial = self.next_life();
                self.hosts[machine]
                    .nodes
                    .insert(id, Node { serial, frozen: false, loaded: false, task: None });
                self.tell_agent(machine, id, NodeEvent::Alive);
                self.schedule_step(machine, id, serial);
            }
            Work::Kill(id) => drop(self.hosts[machine].nodes.remove(&id)),
            Work::Start { generation, base, shards, peers } => {
                self.start_nodes(machine, generation, base, shards, peers)
            }
            Work::Halt => {
                self.hosts[machine].nodes.values_mut().for_each(|node| node.task = None);
                self.hosts[machine].outbox.clear();
            }
            Work::Release(epoch) => {
                self.hosts[machine]
                    .nodes
                    .values_mut()
                    .flat_map(|node| &mut node.task)
                    .for_each(|task| task.released = epoch);
                self.hosts[machine].outbox.retain(|&(_, of, _), _| of > epoch);
            }
            Work::Disk(_) => unreachable!("that is no work for nodes"),
        }
    }

    fn start_nodes(
        &mut self,
        machine: usize,
        generation: Ballot,
        base: Epoch,
        shards: usize,
        peers: Vec<SocketAddr>,
    ) {
        if !self.hosts[machine].nodes.is_empty() {
            self.checker.started(machine, generation, base);
        }
        let (host, paths) =
            (&mut self.hosts[machine], (0..shards).map(|stage| shard_path(base, stage)).collect::<Vec<_>>());
        // A real shard carries its own digest, so a node never loads one that has rotted since it was checked.
        let weights = host.store.check(base).and_then(|_| read_weights(&host.store.0, &paths));
        for id in host.nodes.keys().copied().collect::<Vec<_>>() {
            match (&weights, self.hosts[machine].nodes.get_mut(&id)) {
                (&Ok(weights), Some(node)) => {
                    node.task = Some(Task {
                        generation,
                        peers: peers.clone(),
                        finished: base,
                        released: base,
                        weights,
                    });
                }
                _ => self.give_up(machine, id, generation, Cause::Corrupt),
            }
        }
    }

    fn schedule_step(&mut self, machine: usize, id: NodeId, serial: u64) {
        let delay = self.epoch_time / 2 + up_to(&mut self.rng, self.epoch_time.as_millis() as u64);
        let step = Box::new(Input::NodeStep(id, serial));
        self.net.after(delay, Happening::To(Party::Agent(machine), self.hosts[machine].life, step));
    }

    /// The node finishes loading, or an epoch, if it can.
    pub fn step_node(&mut self, machine: usize, id: NodeId, serial: u64) {
        let Some(node) =
            self.hosts[machine].nodes.get_mut(&id).filter(|node| node.serial == serial && !node.frozen)
        else {
            return;
        };
        match (std::mem::replace(&mut node.loaded, true), node.task.clone()) {
            (false, _) => self.tell_agent(machine, id, NodeEvent::Ready(address(machine, serial))),
            (true, Some(task)) if task.finished < task.released + UNSAVED_EPOCHS => {
                self.train(machine, id, task)
            }
            _ => {}
        }
        self.schedule_step(machine, id, serial);
    }

    fn train(&mut self, machine: usize, id: NodeId, task: Task) {
        for (peer, &at) in (0..).map(NodeId).zip(&task.peers) {
            let (there, host) = (at.port() as usize, &self.hosts[at.port() as usize]);
            if !self.net.connects(machine, there) || self.net.now < host.frozen_until {
                return;
            }
            let Some(node) = host.nodes.get(&peer).filter(|node| address(there, node.serial) == at) else {
                return self.give_up(machine, id, task.generation, Cause::Link);
            };
            if node.frozen
                || node.task.as_ref().is_none_or(|theirs| {
                    theirs.generation != task.generation || theirs.finished < task.finished
                })
            {
                return;
            }
        }
        self.tell_agent(machine, id, NodeEvent::Joined(task.generation));
        self.finish_epoch(
            machine,
            id,
            Task { finished: task.finished + 1, weights: step(task.weights), ..task },
        );
    }

    fn finish_epoch(&mut self, machine: usize, id: NodeId, task: Task) {
        let (generation, epoch, weights) = (task.generation, task.finished, task.weights);
        let host = &mut self.hosts[machine];
        let stages = self.orders[&host.order_id()].stages;
        let (partition, stage, partitions) = (id.0 / stages, id.0 % stages, task.peers.len() as u32 / stages);
        let writes = partition == stage % partitions;
        if writes && self.net.now < host.hung.1 {
            return;
        } else if writes && host.store.0.0.borrow().full {
            return self.give_up(machine, id, generation, Cause::Disk);
        }
        let shard = writes.then(|| {
            Checksum::of(
                host.outbox.entry((generation, epoch, stage as usize)).or_insert(weights.to_le_bytes()),
            )
        });
        self.checker.finished_epoch(generation, epoch, id, task.peers.len());
        host.nodes.entry(id).and_modify(|node| node.task = Some(task));
        let facts = Facts {
            scores: Scores { val_loss: Some((weights >> 60) as f64), ..Scores::default() },
            ..Facts::default()
        };
        self.tell_agent(
            machine,
            id,
            NodeEvent::Vouched(generation, Vouch { node: id, epoch, digest: weights, shard, facts }),
        );
    }

    pub fn give_up(&mut self, machine: usize, id: NodeId, generation: Ballot, cause: Cause) {
        self.hosts[machine].nodes.entry(id).and_modify(|node| node.task = None);
        self.tell_agent(
            machine,
            id,
            NodeEvent::Fault { generation: Some(generation), cause, peer: None, reason: String::new() },
        );
    }

    pub fn tell_agent(&mut self, machine: usize, id: NodeId, event: NodeEvent) {
        if let Some(running) = &mut self.hosts[machine].agent {
            running.agent.on_node(running.clock.read(self.net.now), id, event);
        }
    }
}
