//! Tells a move of etcd from its loss.
//!
//! When machines come back, etcd is founded afresh to seat them, or the two that a cut left become one. That takes
//! a new coordinator and generation, but nothing is unreachable, so it is no stall unless it takes long.

use std::time::Duration;

use crate::{Ballot, EtcdHealth, Time};

/// A new etcd has a coordinator, and the nodes run again, well within this.
const LONGEST: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Handover {
    /// The highest that any agent has seen replace another.
    charter: Ballot,
    began_at: Option<Time>,
}

impl Handover {
    /// Outside a stall, foundings that follow one another gain no time.
    pub fn hear(&mut self, now: Time, charter: Ballot, is_stalled: bool) {
        if charter > self.charter && (is_stalled || self.began_at.is_none()) {
            self.began_at = Some(now);
        }
        self.charter = self.charter.max(charter);
    }

    pub fn expire(&mut self, now: Time) {
        self.began_at.take_if(|began| now >= *began + LONGEST);
    }

    /// A new generation runs, and this is how etcd looks to its coordinator. If that is the new one, the move is over.
    pub fn end(&mut self, etcd: EtcdHealth) {
        self.began_at.take_if(|_| etcd.answers && etcd.refounded == self.charter);
    }

    pub fn is_under_way(&self) -> bool {
        self.began_at.is_some()
    }
}
