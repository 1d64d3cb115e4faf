//! Before nodes start from a spread epoch, their machine gathers what they need of it from the holders of its shards.

use std::sync::Arc;

use stratum_base::NodeId;
use stratum_base::timeouts::HEARTBEAT;

use super::{DiskWork, Work};
use crate::{Epoch, GenerationId, Machine, Time};

/// What to gather.
#[derive(Clone, Debug, PartialEq)]
pub struct Gathering {
    /// The epoch to start from.
    pub epoch: Epoch,
    /// The generation in which the nodes are made ready.
    pub generation: GenerationId,
    /// The machine's nodes. They have loaded, and so have said which rows they hold.
    pub nodes: Vec<NodeId>,
    /// Who has each shard.
    pub holders: Arc<[Vec<Machine>]>,
}

#[derive(Debug, Default)]
pub(super) struct Gatherer {
    /// The epoch that the present nodes can start from.
    pub gathered: Option<Epoch>,
    /// Set while work is under way, to whether that is for the present nodes.
    busy: Option<bool>,
    retry_at: Time,
}

impl Gatherer {
    pub fn decide(
        &mut self,
        now: Time,
        epoch: Epoch,
        order: impl FnOnce() -> Gathering,
        work: &mut Vec<Work>,
    ) {
        if self.gathered != Some(epoch) && self.busy.is_none() && now >= self.retry_at {
            (self.gathered, self.busy) = (None, Some(true));
            work.push(Work::Disk(DiskWork::Gather(order())));
        }
    }

    /// The machine may get other nodes.
    pub fn forget(&mut self) {
        (self.gathered, self.busy) = (None, self.busy.map(|_| false));
    }

    /// The work has ended, with this epoch `gathered`.
    pub fn settle(&mut self, now: Time, gathered: Option<Epoch>) {
        let is_current = self.busy.take() == Some(true);
        self.gathered = gathered.filter(|_| is_current);
        self.retry_at = if gathered.is_some() { now } else { now + HEARTBEAT };
    }
}
