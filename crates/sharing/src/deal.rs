//! Who runs which task of one step. It has no clock and no sockets.
//!
//! A task may run any number of times. So one that takes too long is dealt again, and the first receipt counts.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use stratum_base::timeouts::{RECONNECT, SILENCE};

use crate::messages::MemberId;

pub(crate) struct Deal {
    leader: MemberId,
    receipts: Vec<Option<Vec<u8>>>,
    pub finished: u32,
    /// How many processes took part in the step before.
    expected: usize,
    /// For each process that has asked, the tasks whose input it holds.
    near: HashMap<MemberId, Vec<u32>>,
    open: BTreeSet<u32>,
    /// The open tasks that are near none of those.
    far: BTreeSet<u32>,
    running: BTreeMap<u32, Turn>,
    /// They may be what made a worker fail, as a bad row does. The leader tries them, so that no more workers are lost.
    suspect: BTreeSet<u32>,
    longest: Option<Duration>,
    is_closed: bool,
}

struct Turn {
    member: MemberId,
    since: Instant,
    number: u32,
}

impl Deal {
    pub fn new(count: u32, leader: MemberId, expected: usize) -> Self {
        Self {
            leader,
            receipts: vec![None; count as usize],
            finished: 0,
            expected,
            near: HashMap::new(),
            open: (0..count).collect(),
            far: (0..count).collect(),
            running: BTreeMap::new(),
            suspect: BTreeSet::new(),
            longest: None,
            is_closed: false,
        }
    }

    pub fn count(&self) -> u32 {
        self.receipts.len() as u32
    }

    /// How many processes have asked for a task.
    pub fn members(&self) -> usize {
        self.near.len()
    }

    pub fn greet(&mut self, member: MemberId, near: &[u32]) {
        near.iter().for_each(|task| _ = self.far.remove(task));
        self.near.entry(member).or_default().extend(near.iter().rev());
    }

    /// A task for a process that is `running` so many.
    pub fn take(&mut self, member: MemberId, running: u32, now: Instant) -> Option<u32> {
        // Or else the first to come would take all of a small step, and read its inputs through one link.
        if running >= self.count().div_ceil(self.expected.max(self.members()).max(1) as u32) {
            return None;
        }
        let suspect = if member == self.leader { self.suspect.pop_first() } else { None };
        let task = suspect.or_else(|| self.next_open(member)).or_else(|| self.overdue(member, now))?;
        let number = self.running.get(&task).map_or(0, |earlier| earlier.number + 1);
        self.running.insert(task, Turn { member, since: now, number });
        Some(task)
    }

    fn next_open(&mut self, member: MemberId) -> Option<u32> {
        let own = self.near.entry(member).or_default();
        let near = std::iter::from_fn(|| own.pop()).find(|task| self.open.contains(task));
        // Others' tasks are taken from the end that they come to last.
        let task = near.or(self.far.first().copied()).or(self.open.last().copied())?;
        self.far.remove(&task);
        self.open.take(&task)
    }

    /// Each turn gets twice the time of the last. The leader comes late to them, as the import cannot end while it is busy.
    fn overdue(&self, member: MemberId, now: Instant) -> Option<u32> {
        let patience = self.longest.map_or(SILENCE, |longest| RECONNECT.max(3 * longest));
        let patience = if member == self.leader { patience * 3 / 2 } else { patience };
        let is_overdue = |turn: &Turn| now - turn.since > patience * (1 << turn.number.min(6));
        self.running.iter().find(|(_, turn)| is_overdue(turn)).map(|(&task, _)| task)
    }

    /// A process has gone, or has `failed`, and its tasks are open again.
    pub fn give_back(&mut self, member: MemberId, failed: bool) {
        let tasks = Vec::from_iter(self.running.iter().filter(|it| it.1.member == member).map(|it| *it.0));
        self.running.retain(|_, turn| turn.member != member);
        if failed {
            self.suspect.extend(tasks);
        } else {
            self.open.extend(&tasks);
            self.far.extend(tasks);
        }
    }

    pub fn hand_in(&mut self, task: u32, receipt: Vec<u8>, now: Instant) {
        let Some(none @ None) = self.receipts.get_mut(task as usize) else { return };
        (*none, self.finished) = (Some(receipt), self.finished + 1);
        // The time that a paused worker has cost says nothing of how long tasks take.
        let took = self.running.remove(&task).filter(|turn| turn.number == 0).map(|turn| now - turn.since);
        self.longest = self.longest.max(took);
        [&mut self.open, &mut self.far, &mut self.suspect].into_iter().for_each(|it| _ = it.remove(&task));
    }

    /// Gives all receipts, once there are all. It does so only once.
    pub fn close(&mut self) -> Option<Vec<u8>> {
        let is_due = self.finished == self.count() && !std::mem::replace(&mut self.is_closed, true);
        is_due.then(|| Vec::from_iter(self.receipts.iter_mut().flatten().map(std::mem::take)).concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: MemberId = MemberId(0);
    const A: MemberId = MemberId(1);
    const B: MemberId = MemberId(2);

    #[test]
    fn a_process_gets_what_it_holds_then_what_nobody_holds_and_no_more_than_its_share() {
        let (mut deal, now) = (Deal::new(6, LEADER, 2), Instant::now());
        deal.greet(A, &[3]);
        deal.greet(B, &[0, 1, 2, 5]);
        assert_eq!([0, 1, 2, 3].map(|running| deal.take(A, running, now)), [Some(3), Some(4), Some(5), None]);
        assert_eq!([0, 1, 2].map(|running| deal.take(B, running, now)), [0, 1, 2].map(Some));
    }

    #[test]
    fn a_slow_task_is_dealt_again_and_the_first_receipt_counts() {
        let (mut deal, now) = (Deal::new(2, LEADER, 2), Instant::now());
        let after = |seconds| now + Duration::from_secs(seconds);
        assert_eq!([A, B].map(|it| deal.take(it, 0, now)), [Some(0), Some(1)]);
        deal.hand_in(1, b"b".into(), after(4));
        assert_eq!(deal.take(B, 0, after(11)), None);
        assert_eq!([LEADER, B].map(|it| deal.take(it, 0, after(13))), [None, Some(0)]);
        assert_eq!((deal.take(LEADER, 0, after(30)), deal.close()), (None, None));
        deal.hand_in(0, b"a".into(), after(30));
        deal.hand_in(0, b"late".into(), after(31));
        assert_eq!([deal.close(), deal.close()], [Some(b"ab".into()), None]);
    }

    #[test]
    fn anyone_gets_a_lost_workers_task_and_only_the_leader_a_failed_ones() {
        let (mut deal, now) = (Deal::new(1, LEADER, 3), Instant::now());
        assert_eq!(deal.take(A, 0, now), Some(0));
        deal.give_back(A, false);
        assert_eq!(deal.take(B, 0, now), Some(0));
        deal.give_back(B, true);
        assert_eq!([A, LEADER].map(|it| deal.take(it, 0, now + 100 * SILENCE)), [None, Some(0)]);
    }
}
