//! Which epoch a generation starts from.
//!
//! It is the latest that was saved, so the coordinator must first know which that is, and then find a copy. Whatever
//! a machine may know or hold is waited for until it has been read, or the user has named it as gone.

use std::collections::BTreeSet;

use stratum_base::timeouts::{HEARTBEAT, REPLACE_AFTER, SILENCE};

use super::replication::Copying;
use super::{Coordinator, Generation, Start};
use crate::store::LocalState;
use crate::{Cause, Epoch, Goal, Heartbeat, Machine, Phase, Remedy, Rival, Rollback, Source, Stall, listed};

impl Coordinator {
    /// Waits until the commit log is as long as that of etcd and of every machine that counts.
    pub(super) fn learn_commit_log(&mut self) -> Option<()> {
        let is_here = |machine| self.current(machine).is_some();
        let has_waited = self.now >= self.born + SILENCE;
        let placed_are_here = self.run.placement.iter().all(is_here);
        // With a new etcd, a machine that has no slot any more may be the only one to know the latest epoch.
        let all_are_here = placed_are_here && (!self.recovered.is_empty() || self.absent().next().is_none());
        let known = self.commit_log.next_epoch();
        if !(all_are_here || has_waited) || self.detector.present().any(|(_, it)| it.stored.known > known) {
            return None;
        }
        if matches!(self.spec.goal, Goal::Predict(_)) {
            // A pass is given its epoch, and waits for nobody. But a machine may leave before the training goes on.
            self.run.knows_latest |=
                self.unread(|it| it.stored.is_partial).iter().all(|it| self.departed().contains(it))
                    && !self.recovered.is_empty()
                    && !self.awaits_backup();
        } else if !self.run.knows_latest {
            self.read_enough_disks().filter(|()| !self.awaits_backup())?;
            self.run.knows_latest = true;
        }
        // After a loss of power nobody remembers what was declared saved, and it must not be taken for nothing.
        self.run.saved = self.run.saved.or_else(|| (1..known).rev().find(|&epoch| self.is_durable(epoch)));
        match self.run.saved.filter(|&saved| saved >= known) {
            Some(_) if self.spec.goal == Goal::Rest => None,
            Some(lost) if !self.may_go_back(lost) => self.miss(lost),
            Some(lost) => {
                self.run.rollback.get_or_insert(Rollback { lost, base: known.saturating_sub(1) });
                Some(())
            }
            None => Some(()),
        }
    }

    /// Whether enough agents have lived through the last save. One that was cut off before it would say so too, so it
    /// takes all that have slots and have not left with notice, or more than have restarted, even with an empty disk.
    /// Nor do they speak for silent machines that could have gone on without them, if they are one alone, or if
    /// neither etcd nor a log would know of that.
    ///
    /// An empty machine with no slot may be new. Against several whom etcd bears out, it weighs no more than a silent one.
    pub(super) fn has_witnesses(&self) -> bool {
        let is_witness = |machine| self.detector.get(machine).is_some_and(|it| it.knows_latest);
        let witnesses = self.detector.present().filter(|(_, it)| it.knows_latest).count();
        let are_borne_out = witnesses > 1 && !self.has_etcd_lost_commits() && !self.awaits_backup();
        let is_named = |machine| {
            let may_be_new = are_borne_out && !self.run.placement.contains(machine);
            self.spec.machines.contains(machine) || (self.spec.others.contains(machine) && !may_be_new)
        };
        let restarted = self
            .detector
            .present()
            .filter(|(machine, it)| !it.knows_latest && (it.stored.known > 0 || is_named(machine)));
        if self.is_blind() {
            return false;
        }
        let is_let_go = |machine| self.run.left.contains(machine) && self.detector.get(machine).is_none();
        let is_outvoted = witnesses == 1 && self.could_have_gone_on();
        let unheard = if self.now < self.born + SILENCE || is_outvoted { self.absent().count() } else { 0 };
        witnesses > restarted.count() + unheard
            || (witnesses > 0 && self.run.placement.iter().all(|it| is_witness(it) || is_let_go(it)))
    }

    /// Whether silent machines may have saved epochs of which nothing here would know: no log is heard, and etcd
    /// has lost commits. Or the backup is about to tell.
    pub(super) fn is_blind(&self) -> bool {
        ((self.has_etcd_lost_commits() && !self.has_log()) || self.awaits_backup())
            && self.could_have_gone_on()
    }

    /// Whether it has fewer than a machine knows.
    fn has_etcd_lost_commits(&self) -> bool {
        let known = self.detector.present().map(|(_, it)| it.stored.known);
        known.fold(self.commit_log.next_epoch(), Epoch::max) > self.known_to_etcd
    }

    fn awaits_backup(&self) -> bool {
        self.detector.present().any(|(_, it)| it.backup.is_awaited)
    }

    /// Whether the machines that have fallen silent since the nodes last ran are enough to save epochs.
    fn could_have_gone_on(&self) -> bool {
        self.could_save(self.absent().filter(|machine| !self.departed().contains(machine)).count())
    }

    pub(super) fn rival(&self) -> Option<Rival> {
        // An etcd is founded sooner than a machine is missed.
        let is_heard = |(machine, _): &(&Machine, _)| self.detector.unheard_for(machine) < HEARTBEAT * 3 / 2;
        let (heard, late): (Vec<_>, Vec<_>) = self.detector.present().partition(is_heard);
        let could_be_left =
            !self.spec.could_run_on(heard.len()) && late.len() + self.absent().count() >= self.spec.copies;
        (!self.rivals().is_empty()).then_some(Rival::Earlier).or(could_be_left.then_some(Rival::Later))
    }

    /// Whether the run's log is heard, or not needed since no nodes start.
    fn has_log(&self) -> bool {
        self.spec.goal == Goal::Rest || self.detector.present().any(|(_, it)| it.knows_log)
    }

    /// Whether so many machines could have saved epochs by themselves.
    fn could_save(&self, count: usize) -> bool {
        self.spec.could_run_on(count) && count >= self.spec.copies
    }

    /// Too few processes have lived through the last save, and any disk may be old, etcd's too. Old disks agree with each other
    /// however many they are, so every machine is waited for. Only the run's log shows that none which is missing has
    /// an announced epoch. With that, and after as long as before a replacement, half are enough if the rest could not
    /// have saved by themselves. One that is back with an empty disk has no vote, and counts with the rest.
    fn read_enough_disks(&mut self) -> Option<()> {
        let mut unread = self.unread(|it| it.stored.is_partial);
        unread.retain(|machine| !self.departed().contains(machine));
        let voters = self.detector.present().filter(|(_, it)| it.stored.known > 0 && !it.stored.is_partial);
        let emptied =
            self.detector.present().filter(|(machine, it)| self.spec.is_emptied(machine, it)).count();
        let are_most = voters.count() >= unread.len() && !self.could_save(unread.len() + emptied);
        let has_waited = self.now >= self.born + self.spec.replace_after.unwrap_or(REPLACE_AFTER);
        let has_log = self.has_log();
        if unread.is_empty() || (has_log && are_most && has_waited) {
            return Some(());
        }
        let gone = if are_most && !has_log { Vec::new() } else { unread.iter().cloned().collect() };
        self.wait_for(
            &unread,
            "later epochs may have been saved than those that can be read",
            Remedy::GiveUp { gone },
        );
        None
    }

    /// The `wanted` epoch. Only with the user's leave is it an older one.
    pub(super) fn choose_base(&mut self, wanted: Epoch) -> Option<Epoch> {
        let held = self.stored_epochs().into_iter().rfind(|&it| it <= wanted && self.is_at_hand(it));
        let inherited = if let Goal::Train(training) = self.spec.goal { training.inherited } else { 0 };
        match held {
            base if base.unwrap_or(0) < inherited && (wanted < inherited || self.may_go_back(wanted)) => {
                let reason = format!(
                    "no copy is left of epoch {inherited} or a later one, and the run cannot redo the epochs that it \
                     took over; give the job a new `run`, and train it with --from again"
                );
                self.fail(Stall::new(Cause::Corrupt, reason));
                None
            }
            Some(base) if base == wanted => Some(base),
            _ if !self.may_go_back(wanted) => self.miss(wanted),
            Some(base) => {
                let lost = self.run.rollback.as_ref().map_or(wanted, |earlier| earlier.lost.max(wanted));
                self.run.rollback = Some(Rollback { lost, base });
                Some(base)
            }
            // With no checkpoint left at all, the submitter still has the initial weights.
            None => {
                self.assign_copies(0, Copying::New(&Source::Submitter));
                None
            }
        }
    }

    /// Whether the run has gone on without the last copy of epoch 0, and `stratum train` is there to make it again.
    pub(super) fn must_remake_initial(&self) -> bool {
        matches!(self.spec.goal, Goal::Train(training) if training.inherited == 0)
            && matches!(self.run.phase, Phase::Running { .. } | Phase::Finishing)
            && self.copies_of(0) == 0
            && self.has_log()
            && self
                .may_hold(0)
                .iter()
                .all(|machine| self.departed().contains(machine) || self.is_stranger(machine))
    }

    /// Whether only a record knows of `machine`, as after a restore. It is in no place that it could depart from.
    fn is_stranger(&self, machine: &Machine) -> bool {
        self.is_absent(machine) && self.absent().all(|it| it != machine)
    }

    /// Whether the user's leave covers the loss of `epoch`.
    fn may_go_back(&self, epoch: Epoch) -> bool {
        let leave = self.spec.leave.as_ref().filter(|_| matches!(self.spec.goal, Goal::Train(_)));
        leave.filter(|leave| epoch <= leave.up_to).is_some_and(|leave| {
            let mut unexcused = self.may_hold(epoch);
            unexcused.retain(|machine| !leave.without.contains(machine));
            match self.run.rollback {
                // Once the run has gone back, too few machines to hide what it has last redone hold nothing up.
                Some(_) => {
                    unexcused.iter().filter(|it| !self.departed().contains(it)).count() < self.spec.copies
                }
                None => unexcused.is_empty(),
            }
        })
    }

    /// No machine that is here has `epoch`. That is a stall while another might, and else the end of the run.
    fn miss<T>(&mut self, epoch: Epoch) -> Option<T> {
        let unread = self.may_hold(epoch);
        if !unread.is_empty() {
            let trouble = format!("no reachable machine has a good copy of saved epoch {epoch}");
            self.wait_for(&unread, &trouble, Remedy::RedoLostEpochs);
        } else if self.detector.present().all(|(machine, _)| self.current(machine).is_some()) {
            // A heartbeat from before this generation might have been out of date.
            let reason = format!("every copy of saved epoch {epoch} is lost or corrupt");
            self.fail(Stall::new(Cause::Corrupt, reason).offering([Remedy::RedoLostEpochs]));
        }
        None
    }

    /// Says whom the run waits for, and after a while how to go on without them.
    fn wait_for(&mut self, machines: &BTreeSet<Machine>, trouble: &str, remedy: Remedy) {
        if self.now < self.born + SILENCE {
            return;
        }
        let is_here = |machine| self.detector.get(machine).is_some();
        let named = |machine| match is_here(machine) {
            true => format!("the disk of {machine}, which gives errors of reading"),
            false => Machine::to_string(machine),
        };
        let reason = format!("{trouble}; waiting for {}", listed(machines.iter().map(named)));
        let remedy = (self.now >= self.since + self.spec.patience(&self.commit_log)).then_some(remedy);
        let cause = if machines.iter().all(is_here) { Cause::Disk } else { Cause::Machine };
        let nodes = machines.iter().flat_map(|machine| self.spec.nodes_on(&self.run.placement, machine));
        self.run.obstacle =
            Some(Stall::new(cause, reason).blaming(machines).naming(nodes.copied()).offering(remedy));
    }

    /// The machines that may have a good copy of `epoch` without saying so.
    fn may_hold(&self, epoch: Epoch) -> BTreeSet<Machine> {
        let mut machines = self.unread(|Heartbeat { stored, .. }| {
            stored.is_partial
                || stored.unreadable.contains(&epoch)
                || stored.local.get(&epoch) == Some(&LocalState::Unreadable)
        });
        // The assignment names all who may have an earlier one. Others have been given back, with nothing left on them.
        let record = self.commit_log.get(epoch).filter(|_| Some(epoch) > self.spec.reported);
        let first_holders = record.into_iter().flat_map(|record| &record.machines);
        machines.extend(first_holders.filter(|machine| self.is_absent(machine)).cloned());
        machines
    }

    /// The machines that are absent, and those that are here but `cannot_read`, unless the user has given them up.
    fn unread(&self, cannot_read: impl Fn(&Heartbeat) -> bool) -> BTreeSet<Machine> {
        let failing = self.detector.present().filter(|(_, it)| cannot_read(it)).map(|(machine, _)| machine);
        failing.filter(|machine| !self.spec.is_gone(machine)).chain(self.absent()).cloned().collect()
    }

    /// The machines that have ever been of the run, are silent, and were not named as gone.
    pub(super) fn absent(&self) -> impl Iterator<Item = &Machine> {
        let named = [&self.run.placement, &self.spec.machines, &self.spec.others].into_iter().flatten();
        let known =
            BTreeSet::from_iter(named.chain(&self.run.returned).chain(self.departed()).chain(self.heard()));
        known.into_iter().filter(|machine| self.is_absent(machine))
    }

    /// The machines that this coordinator has heard, and those that earlier ones found to have joined.
    fn heard(&self) -> impl Iterator<Item = &Machine> {
        self.detector.known().chain(self.own_generation().into_iter().flat_map(|it| &it.joined))
    }

    /// Those of them that the assignment does not name.
    pub(super) fn joined(&self) -> Vec<Machine> {
        let is_new = |it: &&Machine| !self.spec.machines.contains(it) && !self.spec.others.contains(it);
        BTreeSet::from_iter(self.heard().filter(is_new)).into_iter().cloned().collect()
    }

    fn is_absent(&self, machine: &Machine) -> bool {
        match self.detector.last_heartbeat(machine) {
            Some(_) => self.detector.get(machine).is_none(),
            None => !self.spec.is_gone(machine),
        }
    }

    pub(super) fn own_generation(&self) -> Option<&Generation> {
        self.stored.iter().flatten().find(|generation| generation.assignment == self.spec.id)
    }

    /// The machines that the nodes last ran without.
    pub(super) fn departed(&self) -> &[Machine] {
        self.stored.iter().flatten().next().map_or(&[], |generation| &generation.departed)
    }

    /// Whether an epoch has come to light that was saved elsewhere, and that the running nodes have yet to reach.
    pub(super) fn is_overtaken(&self, start: &Start) -> bool {
        let latest = self.commit_log.next_epoch().saturating_sub(1).max(self.run.saved.unwrap_or(0));
        latest >= start.known
            && self.run.placement.iter().all(|machine| self.current(machine).is_some())
            && self.acked_epochs().last().unwrap_or(&0).max(&self.reached) < &latest
    }
}

/// A site's etcd lets one machine elect itself, and may have come back old or empty.
#[test]
fn a_lone_witness_does_not_vouch_for_silent_machines_that_could_have_gone_on() {
    let is_believed = |others: &[&str]| {
        let spec = crate::RunSpec {
            slots: vec![Vec::new(); 2],
            machines: vec!["a".into(), "b".into()],
            others: others.iter().map(|&name| name.into()).collect(),
            copies: 2,
            ..Default::default()
        };
        let mut coordinator = Coordinator::new(crate::Time::ZERO, "a".into(), 1, spec);
        for beat in 0..40 {
            let now = stratum_base::timeouts::HEARTBEAT * beat;
            coordinator.hear(now, &"a".into(), Heartbeat { knows_latest: true, ..Heartbeat::default() });
            coordinator.decide(now);
        }
        coordinator.run.knows_latest
    };
    assert!(is_believed(&[]));
    assert!(!is_believed(&["spare"]));
}

/// They may have been cut off together while the others went on, before a site's etcd came back empty.
#[test]
fn nor_do_several_beside_an_empty_etcd() {
    let is_believed = |heard: [&str; 2], knows_log| {
        let spec = crate::RunSpec {
            goal: Goal::Train(Default::default()),
            slots: vec![Vec::new(); 2],
            machines: vec!["a".into(), "b".into()],
            others: vec!["c".into(), "d".into()],
            copies: 2,
            ..Default::default()
        };
        let after = |last| {
            crate::Record::after(last, &Default::default(), "w".into(), Vec::new(), Default::default())
        };
        let first = after(None);
        let records = vec![first.clone(), after(Some(&first))];
        let mut coordinator = Coordinator::new(crate::Time::ZERO, "a".into(), 1, spec);
        for now in (0..40).map(|beat| stratum_base::timeouts::HEARTBEAT * beat) {
            let heartbeat =
                Heartbeat { knows_latest: true, knows_log, records: records.clone(), ..Heartbeat::default() };
            heard.iter().for_each(|&machine| coordinator.hear(now, &machine.into(), heartbeat.clone()));
            coordinator.decide(now);
        }
        coordinator.run.knows_latest
    };
    for heard in [["a", "b"], ["a", "c"]] {
        assert!(is_believed(heard, true));
        assert!(!is_believed(heard, false), "{heard:?}");
    }
}

#[test]
fn empty_spares_outvote_witnesses_unless_those_are_several_and_etcd_bears_them_out() {
    let is_believed = |witnesses: &str, known_to_etcd| {
        let names = |names: &str| Vec::from_iter(names.split(' ').map(Machine::from));
        let (machines, others) = (names("a b c"), names("d e"));
        let spec =
            crate::RunSpec { slots: vec![Vec::new(); 3], machines, others, copies: 2, ..Default::default() };
        let mut coordinator = Coordinator::new(crate::Time::ZERO, "a".into(), 1, spec);
        (coordinator.now, coordinator.known_to_etcd) = (SILENCE, known_to_etcd);
        let stored = crate::Stored { known: 5, ..Default::default() };
        let witness = Heartbeat { knows_latest: true, stored, ..Heartbeat::default() };
        names(witnesses).iter().for_each(|it| coordinator.hear(SILENCE, it, witness.clone()));
        names("d e").iter().for_each(|it| coordinator.hear(SILENCE, it, Heartbeat::default()));
        coordinator.has_witnesses()
    };
    assert_eq!([is_believed("a b", 5), is_believed("a b", 4), is_believed("a", 5)], [true, false, false]);
}

/// With the silent machine they were enough to save.
#[test]
fn a_silent_machine_is_waited_for_if_its_companions_have_come_back_empty() {
    let goes_on = |emptied: &[&str], newcomers: &[&str]| {
        let names = |names: &str| Vec::from_iter(names.split(' ').map(Machine::from));
        let (machines, others, goal) = (names("a b c"), names("d e"), Goal::Train(Default::default()));
        let slots = vec![Vec::new(); 3];
        let newcomers = newcomers.iter().map(|&it| it.into()).collect();
        let spec =
            crate::RunSpec { goal, slots, machines, others, newcomers, copies: 2, ..Default::default() };
        let mut coordinator = Coordinator::new(crate::Time::ZERO, "a".into(), 1, spec);
        coordinator.now = REPLACE_AFTER;
        let stored = crate::Stored { known: 5, ..Default::default() };
        let old = Heartbeat { knows_log: true, stored, ..Heartbeat::default() };
        names("a b").iter().for_each(|it| coordinator.hear(REPLACE_AFTER, it, old.clone()));
        emptied.iter().for_each(|&it| coordinator.hear(REPLACE_AFTER, &it.into(), Heartbeat::default()));
        coordinator.read_enough_disks().is_some()
    };
    assert!(!goes_on(&[], &[]), "three silent machines are waited for");
    assert!(!goes_on(&["d", "e"], &[]), "it goes on without c");
    assert!(goes_on(&["d", "e"], &["d", "e"]), "new machines have saved nothing");
}
