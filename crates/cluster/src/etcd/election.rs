//! The agent whose mandate is in etcd's `leader` key runs the coordinator, and keeps the run's one lease.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::Result;
use stratum_protocol::{Ballot, Machine};

use super::{Etcd, LEADER_KEY, Target};
use crate::process::background;

/// How long a lost machine can keep the coordinator's place empty.
const LEASE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(500);

/// The first pause after a failure. It is short, since a run's start waits for etcd's first answer.
const RETRY: Duration = Duration::from_millis(20);

/// What an agent last learned from etcd.
#[derive(Clone, Debug, Default)]
pub struct Election {
    /// The charter of the cluster that was asked.
    pub charter: Ballot,
    /// Whether it answered.
    pub answers: bool,
    /// If this agent is elected: the value that proves it, and until when its lease surely lives.
    pub mandate: Option<(String, Instant)>,
}

/// Campaigns on a thread of its own.
#[derive(Debug)]
pub struct Elector {
    targets: Sender<(Ballot, Target)>,
    target: Option<(Ballot, Target)>,
}

impl Elector {
    /// Starts the thread, which waits for a target.
    pub fn start(me: Machine, tell: impl Fn(Election) + Send + 'static) -> Self {
        let (targets, changes) = mpsc::channel();
        background("election", move || campaign(&me, &changes, tell));
        Self { targets, target: None }
    }

    /// Says which cluster to campaign in.
    pub fn aim(&mut self, charter: Ballot, target: &Target) {
        if self.target.as_ref().is_none_or(|(old_charter, old)| (*old_charter, old) != (charter, target)) {
            let _ = self.targets.send(self.target.insert((charter, target.clone())).clone());
        }
    }
}

fn campaign(me: &Machine, changes: &Receiver<(Ballot, Target)>, tell: impl Fn(Election)) {
    let (mut etcd, mut lease, mut election, mut pause) = (None, None, Election::default(), POLL);
    loop {
        match changes.recv_timeout(pause) {
            Ok(first) => {
                let (charter, target) = changes.try_iter().last().unwrap_or(first);
                if charter != election.charter {
                    (lease, election) = (None, Election { charter, ..Election::default() });
                }
                (etcd, pause) = (Etcd::new(target).ok(), RETRY);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let Some(etcd) = &mut etcd else { continue };
        let valid_until = Instant::now() + LEASE;
        let outcome = stand(etcd, me, &mut lease);
        pause = match outcome {
            Ok(_) => POLL,
            Err(_) if election.answers => RETRY,
            Err(_) => POLL.min(pause + RETRY / 10),
        };
        election.answers = outcome.is_ok();
        if let Ok(mandate) = outcome {
            election.mandate = mandate.map(|mandate| (mandate, valid_until));
        }
        tell(election.clone());
    }
}

/// Renews our mandate, or takes the leader's key if it is free. Returns the mandate if the key is ours.
fn stand(etcd: &mut Etcd, me: &Machine, lease: &mut Option<String>) -> Result<Option<String>> {
    let (leader, mandate) = (etcd.get(LEADER_KEY)?, |lease: &str| format!("{me} {lease}"));
    if let Some(held) = lease.as_deref().filter(|held| leader == Some(mandate(held))) {
        return Ok(etcd.renew(held)?.then(|| mandate(held)));
    }
    // A machine has one agent at a time, so its earlier mandate is a dead one's and need not be waited out.
    if leader.as_ref().is_some_and(|leader| !leader.starts_with(&mandate(""))) {
        return Ok(None);
    }
    let lease = lease.insert(etcd.grant(LEASE)?);
    let won = etcd.put_if(&[(LEADER_KEY, leader.as_deref())], LEADER_KEY, &mandate(lease), Some(lease))?;
    Ok(won.then(|| mandate(lease)))
}
