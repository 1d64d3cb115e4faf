//! Moving tiles between two epochs, while the nodes live.
//!
//! Without staleness or tables, a node then holds nothing for its rows. Each agent offers its nodes an amendment once it
//! has the tiles. When all nodes have the same offer, each builds its cell again, and keeps its weights and its links.
//! The amendments follow from what the nodes have [carried](Gauge).

use std::time::Instant;

use anyhow::Result;
use stratum_control::{Carried, Report};
use stratum_plan::AmendmentId;

use crate::collective::Replicas;
use crate::handoff::{Flow, StageLinks};

/// The amendment to move to, if all the plan's nodes are offered it. They all call this at the end of the same epoch.
///
/// The first stage asks, since it finishes last. Unless its replicas agree, that costs the others one word.
pub(crate) fn vote(
    replicas: Replicas,
    links: &mut StageLinks,
    tag: u64,
    present: AmendmentId,
    offered: impl Fn() -> AmendmentId,
) -> Result<Option<AmendmentId>> {
    let among_replicas = |own: u64| {
        let theirs = replicas.swap(&vec![own; replicas.partitions().len()])?;
        anyhow::Ok(if replicas.others().all(|it| theirs[it.index()] == own) { own } else { present.0 })
    };
    let asked = match links.receive_word(Flow::Forward, tag)? {
        Some(asked) => asked,
        None => among_replicas(offered().0)?,
    };
    links.send_word(Flow::Forward, tag, asked)?;
    if asked == present.0 {
        return Ok(None);
    }
    let is_first = replicas.mesh.previous.is_none();
    let own = if is_first { asked } else { among_replicas(offered().0)? };
    let later = links.receive_word(Flow::Backward, tag)?.unwrap_or(asked);
    let agreed = if own == asked && later == asked { asked } else { present.0 };
    links.send_word(Flow::Backward, tag, agreed)?;
    let decided = links.receive_word(Flow::Forward, tag)?.unwrap_or(agreed);
    links.send_word(Flow::Forward, tag, decided)?;
    Ok((decided != present.0).then_some(AmendmentId(decided)))
}

/// Adds up what a node's forward passes take. Those alone count, so that the backward pass leaves time to fetch tiles.
pub(crate) struct Gauge {
    carried: Carried,
    began: Instant,
}

impl Gauge {
    /// For the epochs after `epoch`, which follow a pause that began at `paused`. It tells the agent so.
    pub fn new(replicas: Replicas, amendment: AmendmentId, epoch: u64, paused: Instant) -> Self {
        let (generation, pause_seconds) = (replicas.generation.number, paused.elapsed().as_secs_f64());
        let carried =
            Carried { generation, amendment, after_epoch: epoch, pause_seconds, ..Carried::default() };
        replicas.generation.reporter.send(&Report::Carried(carried));
        Self { carried, began: Instant::now() }
    }

    /// Adds an epoch's last forward pass, which kept the node busy and waiting for so many seconds. All replicas call it together.
    ///
    /// A slow link shows at its other end, so each replica tells the others how late their sums came.
    pub fn add(&mut self, replicas: Replicas, busy_seconds: f64, waited_seconds: f64) -> Result<()> {
        let received = replicas.mesh.take_lateness();
        let sent = replicas.swap(&received)?;
        let carried = &mut self.carried;
        carried.epochs += 1;
        carried.busy_seconds += busy_seconds;
        carried.waited_seconds += waited_seconds;
        carried.late_seconds += usual(sent).max(usual(received)) as f64 / 1e6;
        carried.seconds = self.began.elapsed().as_secs_f64();
        replicas.generation.reporter.send(&Report::Carried(*carried));
        Ok(())
    }
}

/// The middle one of the links that carried anything, or the lower of the two. One slow peer does not change it.
fn usual(mut lateness: Vec<u64>) -> u64 {
    lateness.retain(|&it| it > 0);
    lateness.sort_unstable();
    lateness.get(lateness.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}
