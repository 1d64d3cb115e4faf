//! The promises, checked against what the models know to be true and not against what the protocol believes.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use stratum_protocol::agent::{DiskEvent, DiskWork};
use stratum_protocol::narrator::Event;
use stratum_protocol::store::{Contents, Disk, Store};
use stratum_protocol::{Ballot, Epoch, Ledger, Record, Time, Training};

use crate::disk::SimulatedDisk;
use crate::faults::Fault;
use crate::nodes::{INITIAL_WEIGHTS, step};
use crate::world::{World, index_of};

const COPIES: usize = 2;
const STALL_TOLD_WITHIN: Duration = Duration::from_secs(10);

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
    /// The longest that a node was unreachable with no stall told.
    pub longest_untold: Duration,
}

impl Tally {
    /// The tally of both.
    #[expect(clippy::should_implement_trait, reason = "the longest time is not summed")]
    pub fn add(mut self, other: &Self) -> Self {
        other.faults.iter().for_each(|(kind, count)| *self.faults.entry(kind.clone()).or_default() += count);
        let (epochs, stalls, time) =
            (self.epochs + other.epochs, self.stalls + other.stalls, self.time + other.time);
        Self { epochs, stalls, time, longest_untold: self.longest_untold.max(other.longest_untold), ..self }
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
    /// How many nodes have yet to finish each epoch of each generation.
    unfinished: BTreeMap<(Ballot, Epoch), usize>,
    /// The latest generation in each etcd cluster, and on each machine.
    claimed: BTreeMap<Ballot, Ballot>,
    started: BTreeMap<usize, Ballot>,
    /// The latest epoch declared saved when each generation was claimed.
    floors: BTreeMap<Ballot, Option<Epoch>>,
    committed: Ledger,
    declared: Option<Epoch>,
    stalled: bool,
    finished: bool,
    /// Since when each slot's nodes have been unreachable with no stall told.
    untold_since: BTreeMap<usize, Time>,
    /// When a stall was last seen to be open.
    last_stall: Time,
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

    pub fn count(&mut self, fault: Fault) {
        *self.tally.faults.entry(format!("{fault:?}")).or_default() += 1;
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

    pub fn finished_epoch(&mut self, generation: Ballot, epoch: Epoch, nodes: usize) {
        *self.unfinished.entry((generation, epoch)).or_insert(nodes) -= 1;
    }

    pub fn claimed(&mut self, charter: Ballot, generation: Ballot) {
        self.claimed.insert(charter, generation);
        self.floors.insert(generation, self.declared);
    }

    pub fn started(&mut self, machine: usize, generation: Ballot, base: Epoch) {
        let earlier = self.started.insert(machine, generation);
        self.require(earlier < Some(generation), || {
            format!("m{machine} started generation {generation:?} after {earlier:?}")
        });
        let floor = self.floors[&generation];
        self.require(Some(base) >= floor, || {
            format!("training resumed from epoch {base}, though {floor:?} was saved")
        });
    }

    /// A harmed disk may forget its fence.
    pub fn forget_starts(&mut self) {
        self.started.clear();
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
                || self.unfinished.get(&(generation, epoch)) == Some(&0);
            self.require(whole, || format!("epoch {epoch} was committed before every node had finished it"));
        }
        self.committed.extend(records);
    }

    pub fn declared(&mut self, saved: Option<Epoch>) {
        let Some(epoch) = saved.filter(|_| saved > self.declared) else { return };
        let recorded = self.records_on.values().filter(|&&records| records > epoch).count();
        self.require(self.committed.get(epoch).is_some(), || {
            format!("epoch {epoch} was declared saved without a commit")
        });
        self.require(recorded >= COPIES, || {
            format!("epoch {epoch} was declared saved with its record synced on {recorded} machines")
        });
        self.declared = saved;
    }

    pub fn told(&mut self, event: &Event, training: &Training) {
        let last = self.tally.epochs;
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
            Event::Stalled(_) => (self.stalled, self.untold_since) = (true, BTreeMap::new()),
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

impl World {
    /// The latest saved epoch or a later one must be on some disk, whenever the power fails.
    pub fn check_nothing_saved_is_lost(&self) {
        let Some(saved) = self.checker.declared else { return };
        let held = |epoch| self.hosts.iter().any(|host| holds_durably(&host.store, epoch));
        self.checker.require((saved..self.checker.committed.next_epoch()).any(held), || {
            format!("saved epoch {saved} is lost")
        });
    }

    /// Whether every kept epoch has all its copies and its record, and no copy is bad.
    pub fn copies_are_whole(&self) -> bool {
        let disks: Vec<_> = self.hosts.iter().map(|host| durable(&host.store)).collect();
        let Some(latest) = self.checker.committed.latest() else { return false };
        let copies = |epoch| {
            disks
                .iter()
                .filter(|disk| disk.copies.contains_key(&epoch) && disk.ledger.get(latest.epoch).is_some())
                .count()
        };
        (0..=latest.epoch).filter(|&epoch| latest.keeps(epoch)).all(|epoch| copies(epoch) >= COPIES)
            && self.hosts.iter().all(|host| host.store.survey(usize::MAX).damaged.is_empty())
    }

    /// After the last fault, copies must come back to their number and old epochs must go, without being asked.
    pub fn is_settled(&mut self) -> bool {
        if !self.is_calm() || self.net.now < self.checker.next_look {
            return false;
        }
        self.checker.next_look = self.net.now + Duration::from_secs(2);
        let surplus = |latest: &Record| {
            self.hosts.iter().flat_map(|host| host.store.epochs()).any(|epoch| !latest.keeps(epoch))
        };
        self.copies_are_whole() && !self.checker.committed.latest().is_some_and(surplus)
    }

    /// While a submitter listens, no node may be unreachable for long before it tells of a stall.
    pub fn check_stalls_are_told(&mut self) {
        let (now, Some(submitter)) = (self.net.now, &self.submitter) else { return };
        let lineup: Vec<_> = submitter.narrator.lineup().machines.iter().map(index_of).collect();
        let training = !self.checker.stalled
            && self.checker.committed.latest().is_none_or(|latest| !latest.ends(&self.training));
        if self.checker.stalled {
            self.checker.last_stall = now;
        }
        for (slot, &machine) in lineup.iter().enumerate() {
            let host = &self.hosts[machine];
            let since = host.hung.0.max(submitter.born).max(self.checker.last_stall);
            let hangs_untold =
                now < host.hung.1 && now >= since + STALL_TOLD_WITHIN && !host.nodes.is_empty();
            self.checker.require(!(training && hangs_untold), || {
                format!("the disk of m{machine} hangs, with no stall told")
            });
            let down = host.agent.is_none()
                || now < host.frozen_until
                || host.nodes.values().any(|node| node.frozen && node.loaded);
            if !training || !(down || lineup.iter().any(|&other| !self.net.connects(machine, other))) {
                self.checker.untold_since.remove(&slot);
                continue;
            }
            let untold = now - submitter.born.max(*self.checker.untold_since.entry(slot).or_insert(now));
            self.checker.tally.longest_untold = self.checker.tally.longest_untold.max(untold);
            self.checker.require(untold < STALL_TOLD_WITHIN, || {
                format!("m{machine} has been unreachable for 10 s, with no stall told")
            });
        }
    }
}
