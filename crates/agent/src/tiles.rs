//! Where this machine's nodes read the dataset, and the agent's part in getting it there.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use stratum_base::progress::watched;
use stratum_base::{NodeId, Partition, lock, warn};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::{Ahead, Prefetch, Query};
use stratum_cluster::process::background;
use stratum_graph::partial::Unwritable;
use stratum_plan::{Amendment, Stash};
use stratum_protocol::{Machine, RunSpec};
use stratum_supply::{Network, Request, Shares, Sources};

use crate::context::AgentContext;
use crate::spare_tiles::Duties;

/// The folder from which `node` reads, with all that it needs checked and in place, and its stamp if it is no copy.
pub fn prepare(
    context: &Arc<AgentContext>,
    assignment: &Arc<Assignment>,
    node: NodeId,
) -> Result<(PathBuf, Option<String>)> {
    if are_read_in_place(context, assignment) {
        return last_prepared(context, assignment);
    }
    let (plan, shares) = (&assignment.plan, shares(assignment));
    let partition = plan.cell_of(node).0;
    let fill = || context.tile_cache.fill(sources(context, assignment), &shares, partition);
    let (dataset, free_bytes) =
        (&assignment.subject.dataset, stratum_planner::free_disk_bytes(&context.store.0.root));
    let whole_bytes = dataset.copy_bytes(dataset.tiles().into(), dataset.edges, 0);
    let spills = plan.stash.contains(&Stash::Spill);
    if free_bytes.is_ok_and(|free| old_tiles_go_first(&assignment.spec, spills, whole_bytes, free)) {
        keep_only_needed(context, assignment, node);
    }
    let folder = match fill() {
        Err(error)
            if assignment.spec.origin.is_some()
                && assignment.issued_for.is_none()
                && error.is::<Unwritable>() =>
        {
            keep_only_needed(context, assignment, node);
            fill()
        }
        outcome => outcome,
    }?;
    // The spare tiles are checked again whenever its own are.
    let (id, own, mut held) =
        (assignment.spec.id, own_partitions(assignment, node), lock(&context.tiles_held));
    held.retain(|(of, partition)| *of > id || (*of == id && own.contains(partition)));
    held.insert((id, partition));
    Ok((folder.to_owned(), None))
}

/// What [`prepare`] has given the nodes of the last pass. Nothing is fetched or read through.
pub fn last_prepared(context: &AgentContext, assignment: &Assignment) -> Result<(PathBuf, Option<String>)> {
    if are_read_in_place(context, assignment) {
        let stamp = context.tile_cache.check_in_place(sources(context, assignment))?;
        return Ok((assignment.subject.job.dataset.clone().into(), Some(stamp)));
    }
    Ok((context.tile_cache.folder().into(), None))
}

/// Makes sure of the tiles that some `amendments` give to the machine of `node`, and lets go of those of any others.
pub fn hold_more(
    context: &AgentContext,
    assignment: &Assignment,
    node: NodeId,
    amendments: &[&Amendment],
) -> Result<()> {
    if are_read_in_place(context, assignment) {
        return Ok(());
    }
    let (own, plan) = (own_partitions(assignment, node), &assignment.plan);
    let tiles = Vec::from_iter(BTreeSet::from_iter(amendments.iter().flat_map(|it| it.tiles_for(&own))));
    if !tiles.is_empty() {
        let planned = own.iter().map(|it| plan.counts[it.index()]);
        let (held, mirrors) = planned.fold((0, 0), |sums, it| (sums.0 + it.tiles, sums.1 + it.mirrors));
        // With more hubs, the file of mirrors is written anew beside the old one.
        ensure_room(
            context,
            assignment,
            held,
            (tiles.len() as u64, if plan.hubs > 0 { plan.hubs + mirrors } else { 0 }),
        )?;
    }
    let held = context.tile_cache.hold_more(sources(context, assignment), &shares(assignment), tiles);
    keep_only_needed(context, assignment, node);
    held
}

/// Fails unless so many more tiles and mirrors fit the disk. No plan has counted them, so they take only what no slot could
/// need beyond the tiles that are `held` already.
fn ensure_room(
    context: &AgentContext,
    assignment: &Assignment,
    held: u64,
    (tiles, mirrors): (u64, u64),
) -> Result<()> {
    let meta = &assignment.subject.dataset;
    let planned = assignment.spec.needs.iter().map(|it| it.disk_bytes).max().unwrap_or(0);
    let lacking = planned.saturating_sub(held * (4 * meta.tile_rows * meta.features) as u64);
    // Some tiles have far more edges than the mean one.
    let edges = meta.edges / u64::from(meta.tiles()) * 2 * tiles + assignment.plan.largest_tile_edges;
    let free = stratum_planner::free_disk_bytes(&context.store.0.root)?;
    anyhow::ensure!(
        free >= lacking + meta.copy_bytes(tiles, edges, mirrors),
        "its disk has no room for more tiles"
    );
    Ok(())
}

fn are_read_in_place(context: &AgentContext, assignment: &Assignment) -> bool {
    context.options.emulated && assignment.subject.job.can_read_in_place()
}

/// Whether the machines may have only each other to get tiles from.
pub fn are_handed_over(context: &AgentContext, assignment: &Assignment) -> bool {
    let job = &assignment.subject.job;
    (job.cluster.spare_tiles != Some(false) || !job.reads_a_bucket())
        && !are_read_in_place(context, assignment)
}

/// The partitions that have a node beside `node`.
fn own_partitions(Assignment { plan, .. }: &Assignment, node: NodeId) -> Vec<Partition> {
    let beside =
        (0..).map(NodeId).zip(&plan.cells).filter(|(_, it)| it.machine == plan.cells[node.index()].machine);
    BTreeSet::from_iter(beside.map(|(node, _)| plan.cell_of(node).0)).into_iter().collect()
}

/// Removes the tiles of earlier plans from the machine of `node`, once all nodes have loaded. Until then other
/// machines may need them, if the submitter is gone.
pub fn remove_old(context: &Arc<AgentContext>, assignment: &Arc<Assignment>, node: NodeId) {
    let (context, assignment) = (context.clone(), assignment.clone());
    background("old tiles", move || watched(|| keep_only_needed(&context, &assignment, node)));
}

/// Whether the old tiles may be in the way of the new plan, which counts on their room, and can be done without.
///
/// Under a plan of the machines' own no command serves tiles, and these may be the only copy of what another now needs.
fn old_tiles_go_first(spec: &RunSpec, spills: bool, dataset_bytes: u64, free_bytes: u64) -> bool {
    let lacks_room_to_spill = spills && spec.needs.iter().any(|it| free_bytes < it.disk_bytes);
    spec.origin.is_none() && (free_bytes < dataset_bytes || lacks_room_to_spill)
}

fn keep_only_needed(context: &AgentContext, assignment: &Assignment, node: NodeId) {
    let (mut partitions, shares) = (own_partitions(assignment, node), shares(assignment));
    let run = lock(&context.heartbeat).run.clone();
    partitions.extend(run.iter().flat_map(|run| Duties::of(context, assignment, run).spare));
    lock(&context.tiles_held)
        .retain(|(of, partition)| *of != assignment.spec.id || partitions.contains(partition));
    let is_current = || is_current(context, assignment);
    if let Err(error) =
        context.tile_cache.keep_only(sources(context, assignment), &shares, &partitions, is_current)
    {
        warn(format_args!("the tiles of earlier plans stay on the disk: {error:#}"));
    }
}

fn is_current(context: &AgentContext, assignment: &Assignment) -> bool {
    context.assignment().is_some_and(|current| current.spec.id == assignment.spec.id)
}

/// Answers another machine's request for tiles.
pub fn answer(context: &AgentContext, request: &Request) -> Result<Vec<u8>> {
    let assignment = context.assignment().context("it has no job yet")?;
    watched(|| context.tile_cache.answer(sources(context, &assignment), request))
}

/// Fetches what the next plan gives this machine, from those that have it under the running one.
pub fn fetch_ahead(context: &AgentContext, Ahead { tiles, listed, hub_degree, hubs }: &Ahead) -> Result<()> {
    let assignment = context.assignment().context("it has no job yet")?;
    if are_read_in_place(context, &assignment) {
        return Ok(());
    }
    let (meta, listed) = (&assignment.subject.dataset, listed.on(Partition(0)));
    anyhow::ensure!(
        tiles.iter().all(|it| it.0 < meta.tiles()) && listed.iter().all(|&it| u64::from(it) < meta.vertices),
        "the plan is for another dataset"
    );
    ensure_room(context, &assignment, 0, (tiles.len() as u64, listed.len() as u64 + hubs))?;
    let mut shares = Shares { hub_degree: *hub_degree, hubs: *hubs, ..shares(&assignment) };
    let run = lock(&context.heartbeat).run.clone();
    let is_silent = |name: &str| {
        run.as_ref().is_some_and(|it| {
            it.without_successor.contains(&name.into()) && !it.leaving.contains_key(&name.into())
        })
    };
    shares
        .holders
        .iter_mut()
        .flatten()
        .filter(|it| is_silent(it))
        .for_each(|it| *it = context.name.to_string());
    context.tile_cache.fetch_ahead(sources(context, &assignment), &shares, tiles, listed)
}

/// Fetches tiles while the first plan is made. That may give it others, so they must leave most of the disk free.
pub fn prefetch(
    context: &AgentContext,
    Prefetch { location, fingerprint, tiles, bytes }: &Prefetch,
) -> Result<()> {
    let has_room = stratum_planner::free_disk_bytes(&context.store.0.root)? / 8 >= *bytes;
    let go_on = || has_room && context.assignment().is_none();
    context.tile_cache.prefetch(Sources { location, fingerprint, network: context }, tiles, go_on)
}

/// Makes sure of a spare copy of `partition`'s tiles.
pub fn keep_spare(context: &AgentContext, assignment: &Assignment, partition: Partition) -> Result<()> {
    context.tile_cache.keep_spare(sources(context, assignment), &shares(assignment), partition)?;
    lock(&context.tiles_held).insert((assignment.spec.id, partition));
    Ok(())
}

fn sources<'a>(context: &'a AgentContext, Assignment { subject, .. }: &'a Assignment) -> Sources<'a> {
    Sources { location: &subject.job.dataset, fingerprint: &subject.dataset.fingerprint, network: context }
}

fn shares(Assignment { plan, resources, .. }: &Assignment) -> Shares {
    let mut holders = vec![Vec::new(); plan.partitions() as usize];
    for (node, cell) in (0..).map(NodeId).zip(&plan.cells) {
        let (name, names) =
            (&resources.machines[cell.machine as usize].name, &mut holders[plan.cell_of(node).0.index()]);
        if !names.contains(name) {
            names.push(name.clone());
        }
    }
    Shares {
        owners: plan.owners.clone(),
        holders,
        hub_degree: plan.hub_degree,
        hubs: plan.hubs,
        listed: plan.listed.0.clone(),
    }
}

impl Network for AgentContext {
    fn ask(&self, machine: Option<&str>, request: &Request) -> Result<Vec<u8>> {
        let address = self.address_of(machine.map(Machine::from).as_ref())?;
        Ok(self.client.bytes(address, &Query::Tiles(request.clone()))?)
    }

    fn others(&self) -> Vec<String> {
        let leased = self.etcd.state().registrations.keys().cloned().collect();
        lock(&self.roster)
            .worth_calling(&leased)
            .filter(|&name| *name != self.name)
            .map(Machine::to_string)
            .collect()
    }

    fn has_no_slot(&self, machine: &str) -> bool {
        let run = lock(&self.heartbeat).run.clone();
        let machine = Machine::from(machine);
        run.is_some_and(|run| {
            !run.placement.contains(&machine)
                || (run.successors.contains_key(&machine) && !run.leaving.contains_key(&machine))
        })
    }
}

#[test]
fn old_tiles_go_first_only_if_they_are_in_the_way_and_a_command_serves_the_new() {
    let issued = RunSpec {
        needs: vec![stratum_base::Room { memory_bytes: 0, disk_bytes: 100 }],
        ..RunSpec::default()
    };
    let own = RunSpec { origin: Some(issued.clone().into()), ..issued.clone() };
    let cases = [(false, 5), (false, 50), (true, 50), (true, 500)];
    assert_eq!(
        cases.map(|(spills, free)| old_tiles_go_first(&issued, spills, 10, free)),
        [true, false, true, false]
    );
    assert!(cases.iter().all(|&(spills, free)| !old_tiles_go_first(&own, spills, 10, free)));
}
