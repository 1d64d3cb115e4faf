//! When machines go or come, each fetches what the next plan gives it while the running one trains or waits.
//!
//! This only saves time. Whatever a machine lacks when the plan is issued, it fetches then.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc;

use stratum_base::timeouts::STALL_DEADLINE;
use stratum_base::{Partition, TileId};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::{Ahead, Query};
use stratum_cluster::process::background;
use stratum_plan::ListedMirrors;

use super::Replanned;
use crate::scout::Scout;

/// Sets the machines fetching for the plan that was `found`. A run that grows is in no hurry, so that waits for them.
pub(super) fn fetch(Scout { client, alive, running, .. }: &Scout, found: &Replanned) {
    let (next, (done, all_done)) = (&found.assignment, mpsc::channel::<()>());
    let [before, after] = [running, next].map(|it| it.resources.machines.len());
    let [held, wanted] = [running, next].map(holdings);
    for (name, address) in alive.iter().filter(|_| before != after) {
        let none = Holding::default();
        let [held, wanted] = [&held, &wanted].map(|it| it.get(name.as_str()).unwrap_or(&none));
        let tiles = Vec::from_iter(wanted.tiles.difference(&held.tiles).copied());
        let listed = ListedMirrors(vec![wanted.mirrors.difference(&held.mirrors).copied().collect()]);
        if !tiles.is_empty() || listed.count() > 0 {
            let ahead = Ahead { tiles, listed, hub_degree: next.plan.hub_degree, hubs: next.plan.hubs };
            let (client, address, done) = (client.to(name), *address, done.clone());
            background("fetch ahead", move || drop((client.bytes(address, &Query::FetchAhead(ahead)), done)));
        }
    }
    drop(done);
    if after > before {
        _ = all_done.recv_timeout(2 * found.cost + STALL_DEADLINE);
    }
}

#[derive(Default)]
struct Holding {
    tiles: BTreeSet<TileId>,
    mirrors: BTreeSet<u32>,
}

/// What each machine holds for its nodes.
fn holdings(Assignment { plan, resources, .. }: &Assignment) -> BTreeMap<&str, Holding> {
    let mut tiles = vec![Vec::new(); plan.counts.len()];
    (0..).map(TileId).zip(&plan.owners).for_each(|(tile, owner)| tiles[owner.index()].push(tile));
    let mut all = BTreeMap::<_, Holding>::new();
    for (partition, row) in (0..).map(Partition).zip(plan.cells.chunks(plan.stages() as usize)) {
        for same in row.chunk_by(|a, b| a.machine == b.machine) {
            let holding = all.entry(&*resources.machines[same[0].machine as usize].name).or_default();
            holding.tiles.extend(&tiles[partition.index()]);
            holding.mirrors.extend(plan.listed.on(partition));
        }
    }
    all
}
