//! The promises, checked against what the models know to be true and not against what the protocol believes.
//!
//! This file follows each epoch from its nodes to the log. `copies` looks at the disks, `stalls` at the clock, and
//! `victims` at whom a stall names.

mod copies;
mod stalls;
mod victims;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_base::NodeId;
use stratum_protocol::agent::{DiskEvent, DiskWork};
use stratum_protocol::narrator::Event;
use stratum_protocol::store::{Contents, Disk, Store};
use stratum_protocol::{Ballot, Epoch, Ledger, Record, Time, Training};

use crate::disk::SimulatedDisk;
use crate::nodes::{INITIAL_WEIGHTS, step};

const COPIES: usize = 2;

/// What schedules did.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Tally {
    /// Faults that hit something, by kind.
    pub faults: BTreeMap<String, u64>,
    /// Epochs told of.
    pub epochs: u64,
    /// Stalls that ended.
    pub stalls: u64,
    /// Simulated time.
    pub time: Duration,
    /// The longest that a run was held up with no stall told.
    pub longest_untold: Duration,
    /// The longest that a victim went unnamed.
    pub longest_unnamed: Duration,
}

impl Tally {
    /// The tally of both.
    #[expect(clippy::should_implement_trait, reason = "the longest time is not summed")]
    pub fn add(mut self, other: &Self) -> Self {
        other.faults.iter().for_each(|(kind, count)| *self.faults.entry(kind.clone()).or_default() += count);
        let (epochs, stalls, time) =
            (self.epochs + other.epochs, self.stalls + other.stalls, self.time + other.time);
        let longest_untold = self.longest_untold.max(other.longest_untold);
        let longest_unnamed = self.longest_unnamed.max(other.longest_unnamed);
        Self { epochs, stalls, time, longest_untold, longest_unnamed, ..self }
    }
}

#[derive(Default)]
pub struct Checker {
    broken: OnceCell<String>,
    tally: Tally,
    /// The machines on which each epoch, with the right weights, has at some time been synced.
    synced_on: BTreeMap<Epoch, BTreeSet<usize>>,
    /// The most records that each machine has had synced.
    records_on: BTreeMap<usize, u64>,
    /// Whether a disk was harmed, and has not been seen repaired.
    lacks_a_copy: bool,
    /// The nodes that have yet to finish each epoch of each generation.
    unfinished: BTreeMap<(Ballot, Epoch), BTreeSet<NodeId>>,
    /// The latest generation in each etcd cluster, and on each machine.
    claimed: BTreeMap<Ballot, Ballot>,
    started: BTreeMap<usize, Ballot>,
    /// The latest epoch declared saved when each generation was claimed.
    floors: BTreeMap<Ballot, Option<Epoch>>,
    /// The newest generation that nodes have started, their machines, and since when one is unreachable.
    generation: Ballot,
    lineup: BTreeSet<usize>,
    broken_since: Option<Time>,
    /// The highest generation that has asked to commit, and when it first did.
    committer: (Ballot, Time),
    committed: Ledger,
    declared: Option<Epoch>,
    stalled: bool,
    finished: bool,
    /// Since when the run has been held up with no stall told.
    untold_since: Option<Time>,
    /// When there was last an epoch, a stall or an excuse for neither.
    news_at: Time,
    victims: victims::Victims,
    next_look: Time,
}

fn right_weights(epoch: Epoch) -> String {
    (0..epoch).fold(INITIAL_WEIGHTS, |weights, _| step(weights)).to_string()
}

fn durable(store: &Store<SimulatedDisk>) -> Contents {
    store.0.at_worst(|| store.survey(usize::MAX))
}

fn holds_durably(store: &Store<SimulatedDisk>, epoch: Epoch) -> bool {
    store
        .0
        .at_worst(|| store.check(epoch))
        .is_ok_and(|manifest| manifest.weights_sha256 == right_weights(epoch))
}

impl Checker {
    pub fn fail(&self, why: impl FnOnce() -> String) {
        self.broken.get_or_init(why);
    }

    fn require(&self, holds: bool, why: impl FnOnce() -> String) {
        if !holds {
            self.fail(why);
        }
    }

    pub fn broken(&self) -> Option<&String> {
        self.broken.get()
    }

    pub fn has_finished(&self) -> bool {
        self.finished
    }

    pub fn count(&mut self, kind: &str) {
        *self.tally.faults.entry(kind.into()).or_default() += 1;
    }

    pub fn tally(self, time: Time) -> Tally {
        Tally { time, ..self.tally }
    }

    /// Writes that a loss of power cut short may have reached the disk all the same.
    pub fn booted(&mut self, machine: usize, store: &Store<SimulatedDisk>) {
        for epoch in store.epochs().into_iter().filter(|&epoch| holds_durably(store, epoch)) {
            self.synced_on.entry(epoch).or_default().insert(machine);
        }
        let ledger = durable(store).ledger;
        ledger.latest().into_iter().for_each(|last| self.note_record(machine, store, last.epoch));
    }

    pub fn wrote(&mut self, machine: usize, store: &Store<SimulatedDisk>, event: &DiskEvent) {
        match event {
            &DiskEvent::Fetched(epoch, _) if holds_durably(store, epoch) => {
                self.synced_on.entry(epoch).or_default().insert(machine);
            }
            DiskEvent::Done(DiskWork::Write(_, records)) => {
                records.last().into_iter().for_each(|last| self.note_record(machine, store, last.epoch));
            }
            DiskEvent::Mended(ledger) => {
                ledger.latest().into_iter().for_each(|last| self.note_record(machine, store, last.epoch));
            }
            _ => {}
        }
    }

    /// Looks for the record itself, since an earlier line may have rotted.
    fn note_record(&mut self, machine: usize, store: &Store<SimulatedDisk>, epoch: Epoch) {
        let ledger = store.0.at_worst(|| store.0.read("ledger")).unwrap_or_default();
        if String::from_utf8_lossy(&ledger).contains(&format!("{{\"epoch\":{epoch},")) {
            let most = self.records_on.entry(machine).or_default();
            *most = (epoch + 1).max(*most);
        }
    }

    pub fn finished_epoch(&mut self, generation: Ballot, epoch: Epoch, node: NodeId, nodes: usize) {
        let all = || (0..nodes as u32).map(NodeId).collect();
        self.unfinished.entry((generation, epoch)).or_insert_with(all).remove(&node);
    }

    pub fn claimed(&mut self, charter: Ballot, generation: Ballot) {
        self.claimed.insert(charter, generation);
        self.floors.insert(generation, self.declared);
    }

    pub fn started(&mut self, machine: usize, generation: Ballot, base: Epoch) {
        if generation > self.generation {
            (self.generation, self.lineup, self.broken_since) = (generation, BTreeSet::new(), None);
        }
        self.lineup.extend((generation == self.generation).then_some(machine));
        let earlier = self.started.insert(machine, generation);
        self.require(earlier < Some(generation), || {
            format!("m{machine} started generation {generation:?} after {earlier:?}")
        });
        let floor = self.floors[&generation];
        self.require(Some(base) >= floor, || {
            format!("training resumed from epoch {base}, though {floor:?} was saved")
        });
    }

    /// A harmed disk may have lost a copy, and forgotten its fence.
    pub fn harmed(&mut self, machine: usize) {
        self.lacks_a_copy = true;
        self.started.remove(&machine);
    }

    pub fn committed(&mut self, charter: Ballot, generation: Ballot, records: &[Record]) {
        self.require(self.claimed[&charter] == generation, || {
            "a generation committed after the next had begun".into()
        });
        for &Record { epoch, ref weights_sha256, .. } in records {
            self.require(*weights_sha256 == right_weights(epoch), || {
                format!("epoch {epoch} was committed with wrong weights")
            });
            let copies = self.synced_on.get(&epoch).map_or(0, BTreeSet::len);
            self.require(copies >= COPIES, || {
                format!("epoch {epoch} was committed when synced on {copies} machines")
            });
            let whole = epoch < self.committed.next_epoch().max(1)
                || self.unfinished.get(&(generation, epoch)).is_some_and(BTreeSet::is_empty);
            self.require(whole, || format!("epoch {epoch} was committed before every node had finished it"));
        }
        self.committed.extend(records);
    }

    /// Returns whether this is news.
    pub fn declared(&mut self, saved: Option<Epoch>) -> bool {
        let Some(epoch) = saved.filter(|_| saved > self.declared) else { return false };
        let recorded = self.records_on.values().filter(|&&records| records > epoch).count();
        self.require(self.committed.get(epoch).is_some(), || {
            format!("epoch {epoch} was declared saved without a commit")
        });
        self.require(recorded >= COPIES, || {
            format!("epoch {epoch} was declared saved with its record synced on {recorded} machines")
        });
        self.declared = saved;
        true
    }

    pub fn told(&mut self, now: Time, event: &Event, training: &Training) {
        self.news_at = now;
        let last = self.tally.epochs;
        self.victims.told(event);
        match event {
            Event::Saved(Record { epoch, weights_sha256, .. }) => {
                self.require(*epoch == last + 1 && !self.stalled, || {
                    format!("epoch {epoch} was told after {last}, or in a stall")
                });
                self.require(
                    Some(*epoch) <= self.declared && *weights_sha256 == right_weights(*epoch),
                    || format!("epoch {epoch} is wrong"),
                );
                self.tally.epochs += 1;
            }
            Event::Stalled(_) => (self.stalled, self.untold_since) = (true, None),
            Event::Resumed(epoch) => {
                self.require(*epoch == last, || {
                    format!("the log resumed from epoch {epoch} after epoch {last}")
                });
                self.tally.stalls += u64::from(std::mem::take(&mut self.stalled));
            }
            Event::Finished(record) => {
                let end = self
                    .committed
                    .since(0)
                    .iter()
                    .find(|record| record.ends(training))
                    .map(|record| record.epoch);
                self.require(end == Some(record.epoch) && end == Some(last) && !self.stalled, || {
                    format!("the run finished at {last}, not {end:?}")
                });
                self.finished = true;
            }
            Event::Failed(stall) => self.fail(|| format!("the run failed: {}", stall.reason)),
        }
    }
}
