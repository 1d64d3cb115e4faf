//! The promises, held against what etcd commits, what the disks hold and what the user is told.

mod copies;
mod stalls;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_base::NodeId;
use stratum_base::timeouts::STALL_DEADLINE;
use stratum_protocol::coordinator::Generation;
use stratum_protocol::monitor::Event;
use stratum_protocol::{Epoch, GenerationId, Machine, Record, Time};

use crate::nodes::weights_at;
use crate::shards::Piece;

const COPIES: usize = 2;

#[derive(Debug, Default)]
pub struct Checker {
    /// The hosts on which each piece of each epoch would have outlived a loss of power, just after they said that they had it.
    durable: BTreeMap<Epoch, BTreeSet<(Piece, usize)>>,
    /// The latest record that has at some time been durable on each host.
    last_records: BTreeMap<usize, Option<Epoch>>,
    /// Whether a disk was harmed, and has not been seen repaired.
    pub lacks_a_copy: bool,
    /// Whether a script has taken the run beyond the promise that it resumes from the latest epoch.
    pub may_go_back: bool,
    /// Whether a script has destroyed every copy of that epoch, which has yet to be computed again.
    pub may_lose_all: bool,
    /// Whether it may destroy the whole copies, and leave only local shards.
    pub may_lose_copies: bool,
    /// The nodes that have finished each epoch, in each generation.
    finished: BTreeMap<Epoch, BTreeMap<GenerationId, BTreeSet<NodeId>>>,
    /// The latest saved epoch when each generation was claimed.
    floors: BTreeMap<GenerationId, Epoch>,
    committed: Epoch,
    saved: Epoch,
    /// Since when the run has been held up with no stall told.
    untold_since: Option<Time>,
    /// Since when each pair of hosts in etcd's generation has been unable to work together.
    broken: BTreeMap<(GenerationId, (usize, usize)), Time>,
    /// The nodes that the present stall last named, if there is one.
    stall: Option<Vec<NodeId>>,
    last_word_at: Option<Time>,
    /// Nodes that are held away and have yet to be named: since when, and on which machine.
    victims: BTreeMap<NodeId, (Time, Machine)>,
    /// Since when nodes that died at work have not been named, which no healing undoes.
    dead: BTreeMap<NodeId, Time>,
    /// Whether a fault has been dealt since the run was last plainly well.
    pub is_troubled: bool,
}

fn ensure(holds: bool, broken: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(broken()) }
}

impl Checker {
    pub fn note_finished(&mut self, generation: GenerationId, epoch: Epoch, node: NodeId) {
        self.finished.entry(epoch).or_default().entry(generation).or_default().insert(node);
    }

    /// Nodes start again by the submitter's choice, or it has only just come, so the wait for a word begins anew.
    pub fn excuse_silence(&mut self, now: Time) {
        self.last_word_at = self.last_word_at.map(|_| now);
    }

    /// The submitter has come back. It can tell only of what still holds the run up, and only from now on.
    pub fn note_return(&mut self, now: Time) {
        self.dead.clear();
        self.untold_since = None;
        self.victims.values_mut().for_each(|(since, _)| *since = now);
        self.excuse_silence(now);
    }

    /// The plan has changed. A machine that was yet to be named is now due by the `nodes` that it holds away in the new one.
    pub fn renumber(&mut self, nodes: impl Fn(&Machine) -> Vec<NodeId>) {
        for victim in std::mem::take(&mut self.victims).into_values() {
            self.victims.extend(nodes(&victim.1).into_iter().map(|node| (node, victim.clone())));
        }
        self.dead.clear();
    }

    pub fn note_claim(&mut self, generation: GenerationId) {
        self.floors.insert(generation, self.saved);
    }

    /// These nodes, each on its machine, are held away from now on, or with `None` no longer.
    pub fn note_victims(&mut self, nodes: Vec<(NodeId, Machine)>, since: Option<Time>) {
        for (node, machine) in nodes {
            self.victims.remove(&node);
            let is_unnamed = self.stall.as_ref().is_none_or(|named| !named.contains(&node));
            self.victims.extend(since.filter(|_| is_unnamed).map(|since| (node, (since, machine))));
        }
    }

    pub fn check_start(&self, generation: GenerationId, base: Epoch) -> Result<(), String> {
        let floor = self.floors[&generation];
        ensure(base >= floor || self.may_go_back, || {
            format!("training resumed from epoch {base}, though {floor} was saved")
        })
    }

    pub fn check_commit(
        &mut self,
        now: Time,
        (from, current): (&Generation, Option<&Generation>),
        records: &[Record],
        node_count: usize,
    ) -> Result<(), String> {
        ensure(Some(from) == current, || "a generation committed after the next had begun".into())?;
        for &Record { epoch, ref weights_sha256, .. } in records {
            let copies = self.durable.get(&epoch).map_or(0, copies::fewest);
            ensure(copies >= COPIES, || {
                format!("epoch {epoch} was committed when synced on {copies} machines")
            })?;
            ensure(*weights_sha256 == weights_at(epoch).to_string(), || {
                format!("epoch {epoch} was committed with wrong weights")
            })?;
            if epoch > self.committed {
                let finishers = self.finished.get(&epoch).and_then(|by| by.get(&from.id));
                ensure(finishers.is_some_and(|nodes| nodes.len() == node_count), || {
                    format!("epoch {epoch} was committed before every node had finished it")
                })?;
                ensure(self.broken.values().all(|&since| now < since + STALL_DEADLINE), || {
                    format!("epoch {epoch} was committed when a node had been unreachable for 10 s")
                })?;
                self.committed = epoch;
            }
        }
        Ok(())
    }

    /// The old etcd may go on beyond a cut only for as long as the new one has committed nothing.
    pub fn check_rival_commit(&mut self, records: &[Record], has_new_committed: bool) -> Result<(), String> {
        self.committed = records.iter().map(|record| record.epoch).fold(self.committed, Epoch::max);
        ensure(!has_new_committed, || "both sides of a split commit".into())
    }

    pub fn check_event(&mut self, now: Time, event: &Event, save_every: u64) -> Result<(), String> {
        match event {
            Event::Saved(Record { epoch, weights_sha256, .. }) => {
                ensure(self.stall.is_none(), || format!("epoch {epoch} was saved in a stall"))?;
                ensure(*epoch == self.saved + save_every, || {
                    format!("epoch {epoch} follows {}", self.saved)
                })?;
                let is_right = *weights_sha256 == weights_at(*epoch).to_string();
                ensure(is_right, || format!("epoch {epoch} has wrong weights"))?;
                ensure(*epoch <= self.committed, || format!("epoch {epoch} was saved without a commit"))?;
                let records = self.last_records.values().filter(|last| **last >= Some(*epoch)).count();
                ensure(records >= COPIES, || {
                    format!("epoch {epoch} was saved with its record synced on {records} machines")
                })?;
                self.saved = *epoch;
            }
            Event::Stalled(stall) => {
                ensure(self.is_troubled, || format!("with no fault, {}", stall.reason))?;
                self.victims.retain(|node, _| !stall.unreachable.contains(node));
                self.dead.retain(|node, _| !stall.unreachable.contains(node));
                self.stall = Some(stall.unreachable.clone());
            }
            Event::Resumed(epoch) => {
                ensure(*epoch == self.saved, || {
                    format!("it resumed from {epoch} after {} was saved", self.saved)
                })?;
                self.stall = None;
            }
            Event::Repaired(..) => return Ok(()),
            Event::Finished(_) | Event::Failed(_) => return Err(format!("the run ended: {event:?}")),
        }
        self.last_word_at = Some(now);
        Ok(())
    }

    /// Ten seconds never pass beyond an epoch's length with no word, nor with a node held away that is not named.
    pub fn check_time(&self, now: Time, epoch: Duration) -> Result<(), String> {
        let is_silent =
            self.stall.is_none() && self.last_word_at.is_some_and(|at| now > at + epoch + STALL_DEADLINE);
        ensure(!is_silent, || "ten seconds have passed with no stall told".into())?;
        let victims = self.victims.iter().map(|(node, (since, _))| (node, since));
        let unnamed = victims.chain(&self.dead).find(|(_, since)| now > **since + STALL_DEADLINE);
        unnamed.map_or(Ok(()), |(node, _)| {
            Err(format!("node {node} is held away or dead, with no stall told that names it"))
        })
    }
}
