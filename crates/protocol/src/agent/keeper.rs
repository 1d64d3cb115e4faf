//! The machine's disk: what is known to be durable on it, and the work that makes more so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Work;
use super::scribe::Scribe;
use crate::store::Contents;
use crate::{
    Ballot, Cause, Directive, Epoch, Ledger, Machine, Phase, Presence, Promise, Record, Report, Source,
    Stall, Time,
};

/// The pause before trying again what has failed.
pub(super) const RETRY: Duration = Duration::from_millis(500);

/// After each copy the scrubber rests this many times as long as it read, up to its pause between rounds.
const SCRUB_REST: u32 = 50;
const SCRUB_ROUND: Duration = Duration::from_secs(5);

/// Work on the store. It may take any time, and pieces may finish in any order.
#[derive(Clone, Debug, PartialEq)]
pub enum DiskWork {
    /// Syncs the fence and the records, of which either may be missing.
    Write(Option<Promise>, Vec<Record>),
    /// Writes the ledger anew, without its bad lines, and with those of these records that fill a gap.
    MendRecords(Vec<Record>),
    /// Gets some records, from this epoch on, off the disk of any of these machines.
    Recall(Epoch, Vec<Machine>),
    /// Gets an epoch and syncs it. Outboxes are those of the generation.
    Fetch(Epoch, Source, Ballot),
    /// Reads a copy through.
    Check(Epoch),
    /// Removes a copy.
    Discard(Epoch),
    /// Reads the fence and this many records back, and asks these machines for any that are missing.
    CheckRecords(u64, Vec<Machine>),
    /// Finds out whether the disk takes writes again.
    Probe,
    /// Syncs a few bytes, only to see that it ends.
    Pulse,
}

/// How a piece of work ended.
#[derive(Clone, Debug, PartialEq)]
pub enum DiskEvent {
    /// The work is done.
    Done(DiskWork),
    /// A fetch is done, and the copy has this `weights_sha256`.
    Fetched(Epoch, String),
    /// A copy was read through, and has this many shards.
    Checked(Epoch, usize),
    /// The ledger is mended, and this is what the disk holds.
    Mended(Ledger),
    /// The fence's file or the ledger's must be mended, and other machines had these of its missing records.
    Flawed(Vec<Record>),
    /// These old records have come, from this epoch on.
    Recalled(Epoch, Vec<Record>),
    /// This disk failed at the work, or at a node's.
    Refused(Option<DiskWork>, String),
    /// The bytes that the work needed were bad or could not be had.
    Unavailable(DiskWork, String),
}

#[derive(Debug)]
pub(super) struct Keeper {
    scribe: Scribe,
    /// The `weights_sha256` of each good copy, and the bad copies. Both are behind the disk.
    copies: BTreeMap<Epoch, String>,
    damaged: BTreeSet<Epoch>,
    busy: BTreeSet<Epoch>,
    retry_at: BTreeMap<Epoch, Time>,
    /// Fresh epochs of this generation that could not be fetched: since when, and why.
    missed: BTreeMap<Epoch, (Time, String)>,
    /// The copies that have been read through in this generation, and their numbers of shards.
    checked: BTreeMap<Epoch, usize>,
    /// The copy that the scrubber has got to, when it began to read it, and when it goes on.
    scrubbing: Epoch,
    scrub_began: Option<Time>,
    scrub_at: Time,
    trouble: Option<String>,
    probe_at: Option<Time>,
}

impl Keeper {
    pub fn new(Contents { promise, ledger, ledger_intact, copies, damaged }: Contents) -> Self {
        let mut keeper = Self {
            scribe: Scribe::new(promise, ledger, ledger_intact),
            copies,
            damaged,
            busy: BTreeSet::new(),
            retry_at: BTreeMap::new(),
            missed: BTreeMap::new(),
            checked: BTreeMap::new(),
            scrubbing: Epoch::MAX,
            scrub_began: None,
            scrub_at: SCRUB_ROUND,
            trouble: None,
            probe_at: None,
        };
        keeper.hold_copies_to_records(0);
        keeper
    }

    pub fn fence(&self) -> &Promise {
        &self.scribe.fence
    }

    pub fn ledger(&self) -> &Ledger {
        &self.scribe.ledger
    }

    pub fn synced_records(&self) -> u64 {
        self.scribe.synced_records()
    }

    pub fn promise(&mut self, promise: Promise) {
        self.scribe.fence = promise;
        self.retry_at.clear();
        self.missed.clear();
        self.checked.clear();
    }

    /// Takes in records, and tells whether any was new.
    pub fn learn(&mut self, records: &[Record]) -> bool {
        let before = self.ledger().next_epoch();
        self.scribe.ledger.extend(records);
        self.hold_copies_to_records(before);
        self.ledger().next_epoch() > before
    }

    /// Forgets old records that are both synced and `saved`.
    pub fn forget(&mut self, recent: u64, saved: Epoch) {
        self.scribe.ledger.forget(recent, saved.min(self.synced_records()));
    }

    /// A copy whose weights are not the recorded ones is bad, however well it passes its own checksums.
    fn hold_copies_to_records(&mut self, from: Epoch) {
        let differs = |(&epoch, sum): (&Epoch, &String)| {
            self.ledger().get(epoch).filter(|record| record.weights_sha256 != *sum).map(|_| epoch)
        };
        for epoch in self.copies.range(from..).filter_map(differs).collect::<Vec<_>>() {
            self.condemn(epoch);
        }
    }

    fn condemn(&mut self, epoch: Epoch) {
        if self.copies.remove(&epoch).is_some() {
            self.damaged.insert(epoch);
        }
    }

    /// Whether the machine has caught up: its fence and whole ledger are on disk, and `base` was just read through.
    pub fn can_start_from(&self, base: Epoch) -> bool {
        self.scribe.fence_is_synced()
            && self.synced_records() > base
            && self.checked.contains_key(&base)
            && self.copies.contains_key(&base)
    }

    /// For a copy that it can start from.
    pub fn shards_of(&self, base: Epoch) -> usize {
        self.checked[&base]
    }

    pub fn decide(
        &mut self,
        now: Time,
        directive: Option<&Directive>,
        peers: &Presence<()>,
        work: &mut Vec<Work>,
    ) {
        if self.probe_at.take_if(|due| now >= *due).is_some() {
            work.push(Work::Disk(DiskWork::Probe));
        }
        if self.trouble.is_none() {
            work.extend(self.scribe.write().map(Work::Disk));
        }
        self.scrub(now, peers, work);
        let Some(directive @ Directive { chores, standing, .. }) = directive else { return };
        work.extend(self.scribe.recall(now, directive).map(Work::Disk));
        let generation = self.fence().generation;
        for &epoch in &chores.discard {
            let present = self.copies.contains_key(&epoch) || self.damaged.contains(&epoch);
            if present && self.begin(now, epoch, DiskWork::Discard(epoch), work) {
                self.copies.remove(&epoch);
                self.damaged.insert(epoch);
            }
        }
        for (epoch, source) in &chores.fetch {
            if !self.copies.contains_key(epoch) && self.trouble.is_none() {
                self.begin(now, *epoch, DiskWork::Fetch(*epoch, source.clone(), generation), work);
            }
        }
        if let Phase::Preparing { base } = standing.phase
            && self.copies.contains_key(&base)
            && !self.checked.contains_key(&base)
        {
            self.begin(now, base, DiskWork::Check(base), work);
        }
    }

    /// Reads everything back in turn, so that rot is found while there is still a good copy to repair it from.
    fn scrub(&mut self, now: Time, peers: &Presence<()>, work: &mut Vec<Work>) {
        if self.busy.contains(&self.scrubbing) || now < self.scrub_at {
            return;
        }
        if let Some(began) = self.scrub_began.take() {
            self.scrub_at = now + SCRUB_ROUND.min(SCRUB_REST * (now - began));
            return;
        }
        match self.copies.range(..self.scrubbing).next_back() {
            Some((&epoch, _)) => {
                (self.scrubbing, self.scrub_began) = (epoch, Some(now));
                self.begin(now, epoch, DiskWork::Check(epoch), work);
            }
            None => {
                (self.scrubbing, self.scrub_at) = (Epoch::MAX, now + SCRUB_ROUND);
                work.extend(self.scribe.check(peers).map(Work::Disk));
            }
        }
    }

    /// Starts work on a copy, unless other work on it is under way or has just failed.
    fn begin(&mut self, now: Time, epoch: Epoch, task: DiskWork, work: &mut Vec<Work>) -> bool {
        self.retry_at.retain(|_, due| now < *due);
        let begins = !self.retry_at.contains_key(&epoch) && self.busy.insert(epoch);
        work.extend(begins.then_some(Work::Disk(task)));
        begins
    }

    /// The fault, if a directive that was `heard` well after a fetch had failed still asks for it.
    ///
    /// Outboxes give up an epoch that others have saved, and may hear of that before this machine does.
    pub fn missed_copy(&mut self, heard: Time, directive: &Directive) -> Option<Stall> {
        let is_asked_for = |epoch: &Epoch| {
            directive
                .chores
                .fetch
                .iter()
                .any(|fetch| matches!(fetch, (it, Source::Outboxes(_)) if it == epoch))
        };
        self.missed.retain(|epoch, _| is_asked_for(epoch) && !self.copies.contains_key(epoch));
        let (epoch, (_, reason)) = self.missed.iter().find(|(_, (since, _))| heard >= *since + RETRY)?;
        Some(Stall::new(Cause::Link, format!("epoch {epoch} could not be copied: {reason}")))
    }

    /// Takes in an outcome.
    pub fn on(&mut self, now: Time, event: DiskEvent) {
        let known = self.ledger().next_epoch();
        self.scribe.on(now, &event);
        self.hold_copies_to_records(known);
        match event {
            DiskEvent::Done(DiskWork::Discard(epoch)) => {
                self.busy.remove(&epoch);
                self.damaged.remove(&epoch);
                self.checked.remove(&epoch);
            }
            DiskEvent::Done(DiskWork::Probe) => self.trouble = None,
            DiskEvent::Done(_) | DiskEvent::Mended(_) | DiskEvent::Flawed(_) | DiskEvent::Recalled(..) => {}
            DiskEvent::Fetched(epoch, weights_sha256) => {
                self.busy.remove(&epoch);
                self.damaged.remove(&epoch);
                self.checked.remove(&epoch);
                self.copies.insert(epoch, weights_sha256);
                self.hold_copies_to_records(epoch);
            }
            DiskEvent::Checked(epoch, shards) => {
                self.busy.remove(&epoch);
                self.checked.insert(epoch, shards);
            }
            DiskEvent::Refused(task, reason) => {
                if self.trouble.replace(reason).is_none() || task == Some(DiskWork::Probe) {
                    self.probe_at = Some(now + RETRY);
                }
                task.inspect(|task| self.abandon(now, task));
            }
            DiskEvent::Unavailable(task, reason) => {
                self.abandon(now, &task);
                match task {
                    DiskWork::Check(epoch) => self.condemn(epoch),
                    DiskWork::Fetch(epoch, Source::Outboxes(_), generation)
                        if generation == self.fence().generation =>
                    {
                        self.missed.entry(epoch).or_insert((now, reason));
                    }
                    _ => {}
                }
            }
        }
    }

    fn abandon(&mut self, now: Time, task: &DiskWork) {
        if let DiskWork::Fetch(epoch, ..) | DiskWork::Check(epoch) | DiskWork::Discard(epoch) = *task {
            self.busy.remove(&epoch);
            self.retry_at.insert(epoch, now + RETRY);
        }
    }

    /// The parts of a report that are about the disk.
    pub fn report(&self) -> Report {
        let known = self.ledger().next_epoch();
        Report {
            promise: self.fence().clone(),
            promise_is_synced: self.scribe.fence_is_synced(),
            disk_trouble: self.trouble.clone(),
            copies: self.copies.keys().copied().collect(),
            unrecorded: self.copies.range(known..).map(|(&epoch, sum)| (epoch, sum.clone())).collect(),
            damaged: self.damaged.clone(),
            known,
            synced: self.synced_records(),
            ..Report::default()
        }
    }
}
