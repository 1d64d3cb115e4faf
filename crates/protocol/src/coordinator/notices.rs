//! When machines that have had notice may go.
//!
//! A copy on such a machine does not count, so [replication](super::replication) makes others on those that stay. All
//! that leave are let go together, as one may run this coordinator or a member of etcd that the others still need.
//! One that has a slot first finishes the epoch under way, if it has the time, while its [successor](super::spares) gets ready.

use std::cell::LazyCell;
use std::cmp::Reverse;

use stratum_base::timeouts::{LATE, SILENCE};

use super::replication::those_of;
use super::{Coordinator, Request};
use crate::{Epoch, Heartbeat, Machine, Phase, Share};

impl Coordinator {
    /// Whether a machine has had notice.
    pub(super) fn is_leaving(&self, machine: &Machine) -> bool {
        self.detector.get(machine).is_some_and(|it| it.is_leaving)
    }

    /// Whether it has fallen silent since.
    pub(super) fn has_left(&self, machine: &Machine) -> bool {
        self.detector.last_heartbeat(machine).map_or(self.noticed.contains(machine), |it| it.is_leaving)
            && self.detector.unheard_for(machine) >= LATE
    }

    /// Whether another epoch can be saved before a machine's notice runs out.
    pub(super) fn has_time_for_an_epoch(&self, machine: &Machine) -> bool {
        matches!(self.run.phase, Phase::Running { .. })
            && self.current(machine).is_some_and(|it| it.stays_for > self.released())
            && self.detector.present().filter(|(_, it)| !it.is_leaving).count() >= self.spec.copies
            && self.detector.longest_silence(&self.run.placement) < SILENCE
    }

    /// Whether the nodes are to finish an epoch before any leaver goes, or to move to a spare.
    fn awaits_nodes(&self) -> bool {
        let leavers = || self.run.placement.iter().filter(|it| self.is_leaving(it));
        let is_to_move = |it| self.run.successors.contains_key(it) && self.refused.is_none();
        leavers().any(is_to_move)
            || (leavers().next().is_some() && leavers().all(|it| self.has_time_for_an_epoch(it)))
    }

    /// Tells all machines who is leaving, in the same directives as the tasks that follow from that.
    pub(super) fn note_notices(&mut self) {
        let leavers = self.detector.present().filter(|(_, it)| it.is_leaving);
        self.run.leaving = leavers.map(|(machine, it)| (machine.clone(), it.incarnation.agent)).collect();
        // etcd learns of a leaver only while the latest epoch has its copies, so coordinators also pass that on. A word
        // from an earlier generation may be of a machine that has been back since.
        let words = self.detector.present().filter_map(|(_, it)| it.run.as_ref());
        let inherited =
            words.filter(|it| it.coordinator != self.run.coordinator && it.generation >= self.run.generation);
        self.noticed.extend(inherited.flat_map(|it| it.left.iter().cloned()));
        let left_earlier = |machine| {
            self.detector.last_heartbeat(machine).is_none()
                && (self.noticed.contains(machine)
                    || self.stored.iter().flatten().any(|it| it.left.contains(machine)))
        };
        self.run.left = self.absent().filter(|&it| self.has_left(it) || left_earlier(it)).cloned().collect();
    }

    /// Whether a machine knows who is leaving. Until it does, it may be removing a copy that theirs had made needless.
    pub(super) fn knows_of_notices(&self, heartbeat: &Heartbeat) -> bool {
        let run = heartbeat.run.as_ref();
        run.is_some_and(|run| {
            run.coordinator == self.run.coordinator
                && run.leaving == self.run.leaving
                && run.ranking == self.run.ranking
        })
    }

    /// Tells of each machine whether to wait would save nothing, should it have notice.
    pub(super) fn dismissals(&self) -> impl Fn(&Machine) -> bool {
        // One that is silent, or whose disk fails, may be well again before the notice runs out.
        let stays = |machine: &&Machine| match self.detector.last_heartbeat(machine) {
            Some(heartbeat) => !heartbeat.is_leaving,
            None => !self.noticed.contains(machine) && !self.departed().contains(machine),
        };
        let present = self.detector.present().map(|(machine, _)| machine);
        let heirs = Vec::from_iter(present.chain(self.absent()).filter(stays));
        let is_done = self.is_handed_over(heirs.len());
        let awaits_nodes = self.awaits_nodes();
        move |machine| {
            let has_no_heir = heirs.iter().all(|&heir| heir == machine);
            if self.run.leaving.contains_key(machine) {
                return (has_no_heir || is_done) && !awaits_nodes;
            }
            // The last heir must not go unheard while others count on it, or they would wait for it in vain.
            has_no_heir && (is_done || self.run.leaving.is_empty())
        }
    }

    /// The leavers' epochs of which the machines that stay have too few copies, each after that number. The fewest come
    /// first, then epoch 0, and then the newest.
    pub(super) fn endangered(&self) -> Vec<(usize, Epoch)> {
        let pieces = |of_leavers: bool| {
            let machines = self.detector.present().filter(move |(_, it)| it.is_leaving == of_leavers);
            machines.flat_map(|(_, Heartbeat { stored, .. })| {
                let copies = stored.copies.iter().map(|&epoch| (epoch, stored.shares.get(&epoch)));
                copies.flat_map(|(epoch, share)| {
                    Share::pieces(share).map(move |piece| (epoch, share.map(|it| it.layout), piece))
                })
            })
        };
        let staying = LazyCell::new(|| {
            let mut all = Vec::from_iter(pieces(false));
            all.sort();
            all
        });
        let count =
            |piece| staying.partition_point(|&it| it <= piece) - staying.partition_point(|&it| it < piece);
        let counted = pieces(true).map(|piece| (count(piece), piece.0));
        let mut epochs = Vec::from_iter(counted.filter(|&(copies, _)| copies < self.spec.copies));
        epochs.sort_by_key(|&(copies, epoch)| (copies, epoch > 0, Reverse(epoch)));
        epochs.dedup();
        epochs
    }

    /// Whether the leavers have no vote in etcd left to give away, no tile that is awaited, and no epoch that too few of
    /// the `heirs` have.
    fn is_handed_over(&self, heirs: usize) -> bool {
        if self.run.leaving.is_empty() || self.stored.is_none() {
            return false;
        }
        // A commit that is under way may have counted on their copies.
        let committing = match &self.request {
            Some(Request::Commit(_, commit)) => commit.records.last().map_or(0, |last| last.epoch + 1),
            _ => 0,
        };
        let (committed, keeping) = (self.commit_log.next_epoch().max(committing), self.keeping());
        let is_kept = |&epoch: &Epoch| keeping.is_none_or(|it| it.keeps(epoch));
        let copies = heirs.min(self.spec.copies);
        let staying = || self.detector.present().filter(|(_, it)| !it.is_leaving);
        // Each new epoch brings more local shards, so no record is waited for, nor a copy of an epoch that is safe.
        let is_whole = |epoch| {
            let pieces = self.pieces(epoch);
            let is_safe = |holders| self.is_safe_with(epoch, &those_of(holders, |_, it| self.lasts(it)));
            pieces.copies_on(|(_, it)| self.lasts(it)) >= copies
                && (!self.is_being_copied(epoch) || pieces.holders.iter().map(Vec::as_slice).all(is_safe))
        };
        let placed = |machine| self.run.placement.contains(machine) || self.run.is_successor(machine);
        let awaits_tiles =
            staying().any(|(machine, it)| it.lacks_tiles || (!self.knows_of_notices(it) && placed(machine)));
        self.detector.present().filter(|(_, it)| it.is_leaving).all(|(_, it)| {
            let known = committed.max(it.stored.known).max(self.known_to_etcd);
            let counts = |epoch: &Epoch| *epoch < known && is_kept(epoch);
            let is_needed = it.etcd_is_changing || (it.has_tiles && awaits_tiles) || it.stored.is_partial;
            !is_needed
                && it.stored.copies.iter().copied().filter(counts).all(|it| self.is_inherited(it, copies))
                && it
                    .stored
                    .good_local()
                    .chain(it.stored.unreadable.iter().copied())
                    .filter(counts)
                    .all(is_whole)
        })
    }

    /// Whether a machine stays, and has been heard since the notices.
    fn lasts(&self, heartbeat: &Heartbeat) -> bool {
        !heartbeat.is_leaving && self.knows_of_notices(heartbeat)
    }

    /// Whether so many of those have synced each of the leavers' pieces of `epoch` and its record, and no other is still getting one.
    fn is_inherited(&self, epoch: Epoch, copies: usize) -> bool {
        let mut pieces = self.pieces(epoch);
        pieces.holders.retain(|holders| holders.iter().any(|(_, it)| it.is_leaving));
        (pieces.holders.is_empty()
            || pieces.copies_on(|(_, it)| self.lasts(it) && it.stored.synced > epoch) >= copies)
            && !self.is_being_copied(epoch)
    }

    fn is_being_copied(&self, epoch: Epoch) -> bool {
        self.detector.present().any(|(machine, it)| !it.is_leaving && self.is_fetching(machine, epoch))
    }
}

#[test]
fn a_copy_counts_only_on_a_machine_that_has_heard_of_the_notice() {
    use crate::{Record, RunSpec, Stored, Time};

    let spec = RunSpec { copies: 2, ..RunSpec::default() };
    let mut coordinator = Coordinator::new(Time::ZERO, "a".into(), 1, spec);
    let records = vec![Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default())];
    let stored = Stored { copies: [0].into(), known: 1, synced: 1, ..Stored::default() };
    coordinator.stored = Some(None);
    let mut may_a_leave = || {
        for name in ["a", "b", "c"] {
            let (run, is_leaving) = (Some(coordinator.run.clone().into()), name == "a");
            let (stored, records) = (stored.clone(), records.clone());
            let heartbeat = Heartbeat { run, is_leaving, stored, records, ..Heartbeat::default() };
            coordinator.hear(Time::ZERO, &name.into(), heartbeat);
        }
        coordinator.note_notices();
        coordinator.dismissals()(&"a".into())
    };
    assert_eq!([may_a_leave(), may_a_leave()], [false, true]);
}

#[test]
fn the_last_heir_stays_until_its_own_notice_is_known() {
    use crate::{RunSpec, Time};

    let mut coordinator = Coordinator::new(Time::ZERO, "c".into(), 1, RunSpec::default());
    let mut dismissed = |leavers: &str| {
        for name in ["a", "b", "c"] {
            let heartbeat = Heartbeat { is_leaving: leavers.contains(name), ..Heartbeat::default() };
            coordinator.hear(Time::ZERO, &name.into(), heartbeat);
        }
        coordinator.note_notices();
        ["a", "b", "c"].map(|name| coordinator.dismissals()(&name.into()))
    };
    assert_eq!([dismissed("ab"), dismissed("abc")], [[false; 3], [true; 3]]);
}

/// Whether the leaver a is let go within 20 epochs, of which b and c have the copies, and d may be fetching a third.
#[cfg(test)]
fn is_let_go(workers: &[&str], with_local_shards: &str, has_third_copies_under_way: bool) -> bool {
    use crate::store::{Checksum, LocalShards, LocalState};
    use crate::{Record, RunSpec, Source, Stored, Tasks, Time};

    let (slots, machines) = (vec![Vec::new(); workers.len()], workers.iter().map(|&it| it.into()).collect());
    let spec = RunSpec { copies: 2, slots, machines, ..RunSpec::default() };
    let (mut coordinator, mut records) = (Coordinator::new(Time::ZERO, "b".into(), 1, spec), Vec::new());
    coordinator.stored = Some(None);
    (0..20).any(|epoch| {
        let (keeping, facts) = Default::default();
        records.push(Record::after(records.last(), &keeping, "w".into(), Vec::new(), facts));
        for name in ["a", "b", "c", "d"] {
            let mut stored = Stored { known: epoch + 1, synced: epoch + 1, ..Stored::default() };
            let whole = Checksum::of(b"w");
            let local = LocalShards { epoch, stages: 1, whole, shards: [(0, whole)].into() };
            stored.local.extend(with_local_shards.contains(name).then_some((epoch, LocalState::Good(local))));
            stored.copies.extend("bc".contains(name).then_some(epoch));
            let (run, records) = (Some(coordinator.run.clone().into()), records.clone());
            let heartbeat =
                Heartbeat { run, is_leaving: name == "a", stored, records, ..Heartbeat::default() };
            coordinator.hear(Time::ZERO, &name.into(), heartbeat);
        }
        let third = has_third_copies_under_way.then(|| (epoch, Source::Copies(vec!["b".into()])));
        coordinator.tasks.insert("d".into(), Tasks { fetch: Vec::from_iter(third), ..Tasks::default() });
        coordinator.note_notices();
        coordinator.domains = coordinator.find_domains();
        coordinator.dismissals()(&"a".into())
    })
}

/// The leaver's nodes train on, and a third copy of the newest epoch may always be on its way.
#[test]
fn a_leaver_does_not_wait_for_the_third_copy_of_every_new_epoch() {
    assert!(is_let_go(&[], "a", false));
    assert!(is_let_go(&[], "a", true), "it is never let go");
}

#[test]
fn it_waits_for_a_third_copy_only_while_its_own_local_shards_stand_in_for_that() {
    assert_eq!(["ad", "a", "ab"].map(|it| is_let_go(&["a", "b", "c", "d"], it, true)), [true, false, false]);
}
