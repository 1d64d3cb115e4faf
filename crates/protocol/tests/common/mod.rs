//! The job of these tests. Two machines, `a` and `b`, have one replica each.

use std::time::Duration;

use stratum_base::NodeId;
use stratum_protocol::{Ballot, Goal, Ledger, Order, Time, Training};

pub const NOW: Time = Time::ZERO;

pub fn order() -> Order {
    Order {
        id: Ballot(1),
        goal: Goal::Train(Training { epochs: 9, keep: Some(1), ..Training::default() }),
        copies: 2,
        stages: 1,
        slots: vec![vec![NodeId(0)], vec![NodeId(1)]],
        machines: vec!["a".into(), "b".into()],
        others: Vec::new(),
        reported: None,
        replace_after: Duration::from_secs(20),
        recent_records: Ledger::RECENT,
    }
}
