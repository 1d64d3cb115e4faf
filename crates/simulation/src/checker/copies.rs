//! Promise 1 as the disks show it: what is saved has its copies, and gets them back after harm.

use std::time::Duration;

use stratum_protocol::Record;

use super::{COPIES, durable, holds_durably};
use crate::world::World;

impl World {
    /// The latest saved epoch or a later one must have all its copies, whenever the power fails. One may be
    /// missing until harm to a disk has been repaired.
    pub fn check_nothing_saved_is_lost(&mut self) {
        let Some(saved) = self.checker.declared else { return };
        self.checker.lacks_a_copy = self.checker.lacks_a_copy && !self.harm_is_repaired();
        let copies = |epoch| self.hosts.iter().filter(|host| holds_durably(&host.store, epoch)).count();
        let most = (saved..self.checker.committed.next_epoch()).map(copies).max().unwrap_or(0);
        self.checker.require(most + usize::from(self.checker.lacks_a_copy) >= COPIES, || {
            format!("saved epoch {saved} is left on {most} machines")
        });
    }

    /// Whether every kept epoch has all its copies and its record, and no copy is bad.
    pub fn copies_are_whole(&self) -> bool {
        let disks: Vec<_> = self.hosts.iter().map(|host| durable(&host.store)).collect();
        let Some(latest) = self.checker.committed.latest() else { return false };
        let copies = |epoch| {
            disks
                .iter()
                .filter(|disk| {
                    disk.copies.contains_key(&epoch) && disk.ledger.since(0).len() as u64 > latest.epoch
                })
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
}
