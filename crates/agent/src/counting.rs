//! An agent's part in counting a plan's edges.

use std::sync::Mutex;

use anyhow::Result;
use stratum_base::{TileId, lock};
use stratum_planner::{Counted, Counter, Partitioning};
use stratum_supply::Sources;

use crate::context::AgentContext;
use stratum_cluster::net::{CountTask, Query};

/// Counts the task's tiles as their edges stream by.
pub fn count(
    context: &AgentContext,
    CountTask { location, fingerprint, split, planner, tiles }: &CountTask,
) -> Result<Counted> {
    let split: Partitioning = context
        .client
        .json(planner.map_or_else(|| context.address_of(None), Ok)?, &Query::Offered(*split))?;
    let edges =
        context.tile_cache.stream(Sources { location, fingerprint, network: context }, split.hub_degree)?;
    let (counter, total) = (Counter::new(edges.dataset(), &split)?, Mutex::<Counted>::default());
    edges.each_run(tiles.clone(), |run, lists| {
        let counted = counter.count(|visit| {
            lists
                .chunks(lists.len() / run.len())
                .zip(run)
                .for_each(|(lists, tile)| visit(TileId(tile), lists));
            Ok(())
        })?;
        let mut total = lock(&total);
        *total = counted.merged(std::mem::take(&mut total));
        Ok(())
    })?;
    Ok(std::mem::take(&mut lock(&total)))
}
