//! One attempt at training, from a saved epoch until state is lost: a process has died, or a check has failed.
//!
//! A silent peer is only reported, and waited for. Ending a generation closes its links, so every thread that waits
//! on a peer returns at once.

use std::io::Write;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Instant;

use anyhow::{Result, ensure};
use stratum_base::timeouts::{LATE, POLL};
use stratum_base::{Corrupt, Diverged, NodeId, lock};
use stratum_control::{FaultKind, Report};
use stratum_plan::AmendmentId;
use stratum_wire::{Channel, Mark};

/// What came from a node has failed a check.
#[derive(Debug, thiserror::Error)]
#[error("the link with node {0} failed: {1}")]
pub(crate) struct LinkFailed(pub NodeId, pub String);

/// A peer has closed its link, as it does when it dies or gives up for a reason of its own.
#[derive(Debug, thiserror::Error)]
#[error("node {0} hung up")]
pub(crate) struct HungUp(pub NodeId);

/// The dataset cannot be opened at present.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub(crate) struct NoDataset(pub anyhow::Error);

/// The way to the agent.
#[derive(Clone)]
pub(crate) struct Reporter(pub Arc<Mutex<dyn Write + Send>>);

impl Reporter {
    /// An agent that is gone also closes the node's input, which ends it, so errors are of no interest.
    pub fn send(&self, report: &Report) {
        let line = serde_json::to_string(report).expect("reports are plain data") + "\n";
        let mut output = lock(&self.0);
        output.write_all(line.as_bytes()).and_then(|()| output.flush()).ok();
    }

    pub fn fault(&self, generation: Option<u64>, error: &anyhow::Error) {
        let kind = match error.downcast_ref() {
            Some(&LinkFailed(peer, _)) => FaultKind::Link(peer),
            None if error.is::<HungUp>() => FaultKind::HungUp,
            None if error.is::<Diverged>() => FaultKind::Diverged,
            None if error.is::<Corrupt>() => FaultKind::Corrupt,
            None if error.is::<NoDataset>() => FaultKind::Dataset,
            None => FaultKind::Other,
        };
        self.send(&Report::Fault { generation, kind, reason: format!("{error:#}") });
    }
}

/// A number that only grows, and that threads wait for.
#[derive(Default)]
pub(crate) struct Counter {
    value: Mutex<u64>,
    grown: Condvar,
}

impl Counter {
    pub fn raise(&self, to: u64) {
        let mut value = lock(&self.value);
        *value = to.max(*value);
        drop(value);
        self.grown.notify_all();
    }

    pub fn wait_for(&self, least: u64, generation: &Generation) -> Result<()> {
        let mut value = lock(&self.value);
        while *value < least {
            generation.check()?;
            value = self.grown.wait_timeout(value, POLL).unwrap_or_else(PoisonError::into_inner).0;
        }
        Ok(())
    }
}

/// What a generation's threads share with those that talk to the agent.
pub(crate) struct Generation {
    pub number: u64,
    /// How many flows have begun. Frames carry the number of theirs.
    pub flows: AtomicU64,
    pub reporter: Reporter,
    /// The last saved epoch.
    pub saved: Counter,
    /// The amendment that the agent has last offered.
    pub offered: Mutex<AmendmentId>,
    over: AtomicBool,
    links: Mutex<Vec<Arc<Channel>>>,
    /// The peers that the agent was last told are not heard.
    unheard: Mutex<Vec<NodeId>>,
}

impl Generation {
    pub fn new(number: u64, reporter: Reporter) -> Self {
        let (saved, offered, over, links, unheard) = Default::default();
        Self { number, flows: AtomicU64::new(0), reporter, saved, offered, over, links, unheard }
    }

    pub fn check(&self) -> Result<()> {
        ensure!(!self.over.load(Ordering::SeqCst), "generation {} is over", self.number);
        Ok(())
    }

    /// Makes links end with the generation.
    pub fn adopt(&self, links: &[Arc<Channel>]) -> Result<()> {
        let mut adopted = lock(&self.links);
        self.check().map(|()| adopted.extend_from_slice(links))
    }

    /// Tells the agent which peers are not heard, if that has changed. Returns whether there are any.
    pub fn report_unheard(&self) -> bool {
        let is_late = |link: &&Arc<Channel>| link.silent_for() >= LATE;
        let peers = Vec::from_iter(lock(&self.links).iter().filter(is_late).map(|link| link.peer()));
        let mut told = lock(&self.unheard);
        if *told != peers && self.check().is_ok() {
            told.clone_from(&peers);
            self.reporter.send(&Report::Unheard { generation: self.number, peers });
        }
        !told.is_empty()
    }

    /// Says `mark` to every peer.
    pub fn say(&self, mark: Mark) {
        lock(&self.links).iter().for_each(|link| link.say(mark));
    }

    /// Waits for up to a [`POLL`] until every peer has said `mark`, and returns whether they have.
    pub fn hears(&self, mark: Mark) -> bool {
        let (links, deadline) = (lock(&self.links).clone(), Instant::now() + POLL);
        links.iter().all(|link| link.hears(mark, deadline))
    }

    /// How many peers have called, and how many bytes its links have moved.
    pub fn traffic(&self) -> (usize, u64) {
        let links = lock(&self.links);
        (links.iter().filter(|it| it.was_greeted()).count(), links.iter().map(|it| it.bytes_moved()).sum())
    }

    /// Ends the generation. Only the first cause is reported, and before any peer sees its link close.
    pub fn fail(&self, error: &anyhow::Error) {
        if !self.over.swap(true, Ordering::SeqCst) {
            self.reporter.fault(Some(self.number), error);
            self.end();
        }
    }

    pub fn end(&self) {
        self.over.store(true, Ordering::SeqCst);
        lock(&self.links).drain(..).for_each(|link| link.close());
    }
}
