//! The machine's local shards, and the work on them.

use std::collections::{BTreeMap, BTreeSet};

use stratum_base::timeouts::HEARTBEAT;

use super::{DiskWork, Work};
use crate::store::LocalState;
use crate::{Directive, Epoch, Machine, Time};

#[derive(Debug, Default)]
pub(super) struct Local {
    pub states: BTreeMap<Epoch, LocalState>,
    busy: BTreeMap<Epoch, DiskWork>,
    retry_at: BTreeMap<Epoch, Time>,
}

impl Local {
    pub fn new(states: BTreeMap<Epoch, LocalState>) -> Self {
        Self { states, ..Self::default() }
    }

    /// Writes only if the disk `takes_writes`, as far as is known.
    pub fn decide(
        &mut self,
        now: Time,
        own: &Machine,
        directive: Option<&Directive>,
        takes_writes: bool,
        work: &mut Vec<Work>,
    ) {
        self.retry_at.retain(|_, due| now < *due);
        if let Some(Directive { tasks, run, .. }) = directive {
            for &epoch in &tasks.discard_local {
                if self.states.contains_key(&epoch) && self.begin(epoch, DiskWork::DiscardLocal(epoch), work)
                {
                    self.states.remove(&epoch);
                }
            }
            for (local, nodes) in &tasks.keep_local {
                let is_kept =
                    matches!(self.states.get(&local.epoch), Some(LocalState::Good(it)) if it == local);
                let keep = || DiskWork::KeepLocal(local.clone(), own.clone(), nodes.clone(), run.generation);
                if !is_kept && takes_writes && self.begin(local.epoch, keep(), work) {
                    self.states.remove(&local.epoch);
                }
            }
        }
        self.check(|state| *state == LocalState::Unreadable, work);
    }

    /// Reads through those that are in a `chosen` state.
    pub fn check(&mut self, chosen: impl Fn(&LocalState) -> bool, work: &mut Vec<Work>) {
        for epoch in Vec::from_iter(self.states.iter().filter(|(_, it)| chosen(it)).map(|(&epoch, _)| epoch))
        {
            self.begin(epoch, DiskWork::CheckLocal(epoch), work);
        }
    }

    /// Whether any that were good are being read through.
    pub fn is_scrubbing(&self) -> bool {
        let was_good = |epoch| matches!(self.states.get(epoch), Some(LocalState::Good(_)));
        self.busy.keys().any(was_good)
    }

    /// The size of those that are good.
    pub fn good_bytes(&self) -> u64 {
        let bytes = |state: &LocalState| match state {
            LocalState::Good(local) => local.shards.values().map(|shard| shard.bytes).sum(),
            _ => 0,
        };
        self.states.values().map(bytes).sum()
    }

    /// Whether shards up to `epoch` are still being read from the outbox.
    pub fn needs_outbox(&self, epoch: Epoch) -> bool {
        self.busy.range(..=epoch).any(|(_, task)| matches!(task, DiskWork::KeepLocal(..)))
    }

    fn begin(&mut self, epoch: Epoch, task: DiskWork, work: &mut Vec<Work>) -> bool {
        let begins = !self.busy.contains_key(&epoch) && !self.retry_at.contains_key(&epoch);
        if begins {
            self.busy.insert(epoch, task.clone());
            work.push(Work::Disk(task));
        }
        begins
    }

    /// These epochs have a folder.
    pub fn note_listed(&mut self, epochs: BTreeSet<Epoch>) {
        for epoch in epochs.into_iter().filter(|epoch| !self.busy.contains_key(epoch)) {
            self.states.entry(epoch).or_insert(LocalState::Unreadable);
        }
    }

    /// The disk has refused them.
    pub fn abandon(&mut self, now: Time, epoch: Epoch) {
        self.busy.remove(&epoch);
        self.retry_at.insert(epoch, now + HEARTBEAT);
    }

    /// Takes in a [`DiskEvent::Local`](super::DiskEvent::Local).
    pub fn settle(&mut self, now: Time, epoch: Epoch, state: Option<LocalState>) {
        self.busy.remove(&epoch);
        if matches!(state, Some(LocalState::Damaged | LocalState::Unreadable)) {
            self.retry_at.insert(epoch, now + HEARTBEAT);
        }
        self.states.extend(state.map(|state| (epoch, state)));
    }
}
