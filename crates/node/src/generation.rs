//! One attempt at training, from a saved epoch until the first fault.
//!
//! Ending a generation closes its links, so every thread that waits on a peer returns at once.

use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Condvar, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, Diverged, NodeId, lock};
use stratum_wire::Watch;

use crate::control::{FaultKind, Report};

/// A link whose packets go unacknowledged for this long is cut.
const SILENCE: Duration = Duration::from_secs(6);

/// A link that makes no headway for this long is given up too. One cut can hold up two links, one after the other.
const STUCK: Duration = Duration::from_millis(3400);

/// How often a waiting thread checks that its generation is not over.
pub(crate) const PATIENCE: Duration = Duration::from_millis(50);

/// Trouble on the link with a node.
#[derive(Debug, thiserror::Error)]
#[error("the link with node {0} failed: {1}")]
pub(crate) struct LinkFailed(pub NodeId, pub String);

/// A peer has closed its link, as it does when it dies or gives up for a reason of its own.
#[derive(Debug, thiserror::Error)]
#[error("node {0} hung up")]
pub(crate) struct HungUp(pub NodeId);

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
            value = self.grown.wait_timeout(value, PATIENCE).unwrap_or_else(PoisonError::into_inner).0;
        }
        Ok(())
    }
}

/// Whether a link that is stuck is worth giving up. On a congested network links stick in every epoch, and new ones
/// would do no better. So it is only once a whole epoch has been saved in which none was even in trouble.
#[derive(Default)]
struct Congestion {
    saved: Option<u64>,
    had_trouble: bool,
    is_ruled_out: bool,
}

impl Congestion {
    /// Takes in the last saved epoch, and whether any link is in trouble now.
    fn note(&mut self, saved: u64, is_in_trouble: bool) {
        if self.saved.replace(saved).is_some_and(|before| before < saved) {
            self.is_ruled_out = !std::mem::take(&mut self.had_trouble);
        }
        self.had_trouble |= is_in_trouble;
    }
}

/// What a generation's threads share with those that listen to the agent.
pub(crate) struct Generation {
    pub number: u64,
    pub reporter: Reporter,
    /// The last saved epoch.
    pub saved: Counter,
    over: AtomicBool,
    links: Mutex<Vec<(NodeId, Watch)>>,
    congestion: Mutex<Congestion>,
}

impl Generation {
    pub fn new(number: u64, reporter: Reporter) -> Self {
        Self {
            number,
            reporter,
            saved: Counter::default(),
            over: AtomicBool::new(false),
            links: Mutex::default(),
            congestion: Mutex::default(),
        }
    }

    pub fn check(&self) -> Result<()> {
        ensure!(!self.over.load(Ordering::SeqCst), "generation {} is over", self.number);
        Ok(())
    }

    /// Makes a link end with the generation.
    pub fn watch(&self, peer: NodeId, link: Watch) -> Result<()> {
        lock(&self.links).push((peer, link));
        self.check()
    }

    /// Helps links that are held up, and fails the generation if the network has swallowed one.
    pub fn check_links(&self) {
        let (mut links, mut congestion) = (lock(&self.links), lock(&self.congestion));
        // While other links flow or jostle, one that is stuck may only be crowded out by them.
        let is_impatient =
            congestion.is_ruled_out && !links.iter().any(|(_, link)| link.is_flowing() || link.is_crowded());
        let failed = links.iter_mut().find_map(|(peer, link)| {
            let silent = (link.silent_for() >= SILENCE).then_some(SILENCE);
            let stuck = (link.stuck_for() >= STUCK && is_impatient).then_some(STUCK);
            link.relieve();
            let span = silent.or(stuck)?;
            Some(LinkFailed(*peer, format!("next to nothing was acknowledged for {span:?}")))
        });
        congestion.note(*lock(&self.saved.value), links.iter().any(|(_, link)| link.is_in_trouble()));
        drop(links);
        if let Some(failed) = failed {
            self.fail(&failed.into());
        }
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
        lock(&self.links).drain(..).for_each(|(_, link)| link.close());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stuck_links_are_borne_until_an_epoch_has_been_saved_without_any() {
        let mut congestion = Congestion::default();
        let looks = [(7, false), (7, true), (8, false), (8, false), (9, false), (9, true), (10, false)];
        let ruled_out = looks.map(|(saved, is_in_trouble)| {
            congestion.note(saved, is_in_trouble);
            congestion.is_ruled_out
        });
        assert_eq!(ruled_out, [false, false, false, false, true, true, false]);
    }
}
