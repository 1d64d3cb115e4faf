//! The promises, held against what etcd commits, what the disks hold and what the user is told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_base::NodeId;
use stratum_base::timeouts::STALL_DEADLINE;
use stratum_protocol::coordinator::Generation;
use stratum_protocol::monitor::Event;
use stratum_protocol::store::Store;
use stratum_protocol::{Epoch, Record, Time};

use crate::disk::SimulatedDisk;
use crate::nodes::weights_at;

#[derive(Debug, Default)]
pub struct Checker {
    /// The hosts on which each epoch would have outlived a loss of power, just after they said that they had it.
    durable: BTreeMap<Epoch, BTreeSet<usize>>,
    saved: Epoch,
    /// The nodes that the present stall last named, if there is one.
    stall: Option<Vec<NodeId>>,
    last_word_at: Option<Time>,
    /// Nodes that are held away and have yet to be named, and since when.
    victims: BTreeMap<NodeId, Time>,
    /// Whether a fault has been dealt since the run was last plainly well.
    pub is_troubled: bool,
}

fn ensure(holds: bool, broken: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(broken()) }
}

impl Checker {
    pub fn note_copy(&mut self, epoch: Epoch, host: usize, store: &Store<SimulatedDisk>) {
        if store.0.at_worst(|| store.check(epoch)).is_ok() {
            self.durable.entry(epoch).or_default().insert(host);
        }
    }

    /// These nodes are held away from now on, or with `None` no longer.
    pub fn note_victims(&mut self, nodes: &[NodeId], since: Option<Time>) {
        self.victims.retain(|node, _| !nodes.contains(node));
        let unnamed =
            nodes.iter().filter(|node| self.stall.as_ref().is_none_or(|named| !named.contains(node)));
        self.victims.extend(unnamed.filter_map(|&node| Some((node, since?))));
    }

    pub fn check_commit(
        &self,
        from: &Generation,
        current: Option<&Generation>,
        records: &[Record],
    ) -> Result<(), String> {
        ensure(Some(from) == current, || "a generation committed after the next had begun".into())?;
        records.iter().try_for_each(|record| {
            let copies = self.durable.get(&record.epoch).map_or(0, BTreeSet::len);
            ensure(copies >= 2, || {
                format!("epoch {} was committed when synced on {copies} machines", record.epoch)
            })
        })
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
                self.saved = *epoch;
            }
            Event::Stalled(stall) => {
                ensure(self.is_troubled, || format!("with no fault, {}", stall.reason))?;
                self.victims.retain(|node, _| !stall.unreachable.contains(node));
                self.stall = Some(stall.unreachable.clone());
            }
            Event::Resumed(epoch) => {
                ensure(*epoch >= self.saved, || {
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
        let unnamed = self.victims.iter().find(|(_, since)| now > **since + STALL_DEADLINE);
        unnamed.map_or(Ok(()), |(node, _)| {
            Err(format!("node {node} is held away with no stall told that names it"))
        })
    }
}
