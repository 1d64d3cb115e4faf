//! Where this machine's nodes read the dataset, and the agent's part in getting it there.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use stratum_base::progress::watched;
use stratum_base::timeouts::SILENCE;
use stratum_base::{NodeId, Partition, lock, warn};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::Query;
use stratum_cluster::process::background;
use stratum_plan::Stash;
use stratum_protocol::Machine;
use stratum_supply::{Network, Request, Shares, Sources};

use crate::context::AgentContext;

/// A spare copy is worth a few tries. After those, it waits for the next time that a node starts.
const SPARE_ATTEMPTS: u32 = 10;

/// The folder from which `node` reads, with all that it needs checked and in place, and its stamp if it is no copy.
pub fn prepare(
    context: &Arc<AgentContext>,
    assignment: &Arc<Assignment>,
    node: NodeId,
) -> Result<(PathBuf, Option<String>)> {
    let (job, plan) = (&assignment.subject.job, &assignment.plan);
    if context.options.emulated && job.can_read_in_place() {
        let stamp = context.tile_cache.check_in_place(sources(context, assignment))?;
        return Ok((job.dataset.clone().into(), Some(stamp)));
    }
    let shares = shares(assignment);
    // Machines that have shrunk by themselves have the room, and may have the only copy of what another now needs.
    if assignment.issued_for.is_none() && is_short_of_disk(context, assignment) {
        keep_only_needed(context, assignment, node);
    }
    let folder = context.tile_cache.fill(sources(context, assignment), &shares, plan.cell_of(node).0)?;

    let machine = plan.cells[node.index()].machine;
    let is_first_here = plan.cells[..node.index()].iter().all(|cell| cell.machine != machine);
    if is_first_here && job.keeps_spare_tiles() {
        let (context, assignment) = (context.clone(), assignment.clone());
        background("spare tiles", move || {
            let spares = shares.spares_on(&assignment.resources.machines[machine as usize].name);
            spares
                .into_iter()
                .for_each(|partition| watched(|| keep_spare(&context, &assignment, &shares, partition)));
        });
    }
    Ok((folder.to_owned(), None))
}

/// Removes the tiles of earlier plans from the machine of `node`, once all nodes have loaded. Until then other
/// machines may need them, if the submitter is gone.
pub fn remove_old(context: &Arc<AgentContext>, assignment: &Arc<Assignment>, node: NodeId) {
    let (context, assignment) = (context.clone(), assignment.clone());
    background("old tiles", move || watched(|| keep_only_needed(&context, &assignment, node)));
}

/// Whether the old tiles may be in the way of the new plan, which counts on their room.
fn is_short_of_disk(context: &AgentContext, Assignment { subject, plan, .. }: &Assignment) -> bool {
    let whole_bytes = subject.dataset.copy_bytes(subject.dataset.tiles().into(), subject.dataset.edges, 0);
    plan.stash.contains(&Stash::Spill)
        || stratum_planner::free_disk_bytes(&context.store.0.root).is_ok_and(|free| free < whole_bytes)
}

fn keep_only_needed(context: &AgentContext, assignment: &Assignment, node: NodeId) {
    let (Assignment { subject, plan, resources, .. }, shares) = (assignment, shares(assignment));
    let name = &resources.machines[plan.cells[node.index()].machine as usize].name;
    let mut partitions = shares.held_by(name);
    if subject.job.keeps_spare_tiles() {
        partitions.extend(shares.spares_on(name));
    }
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

fn keep_spare(context: &AgentContext, assignment: &Assignment, shares: &Shares, partition: Partition) {
    for _ in 0..SPARE_ATTEMPTS {
        if !is_current(context, assignment)
            || context.tile_cache.keep_spare(sources(context, assignment), shares, partition).is_ok()
        {
            return;
        }
        std::thread::sleep(SILENCE);
    }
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
        lock(&self.roster)
            .contacts()
            .keys()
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
