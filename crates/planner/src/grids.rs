//! Which grids and numbers of threads the search considers, and which pins are impossible.

use std::collections::BTreeSet;

use anyhow::Result;
use stratum_base::bad_input;
use stratum_job::Job;

use crate::placement::{Alike, Placement};
use crate::search::Search;

/// The numbers of partitions and of stages tried are all small ones, and then ones this far apart.
const LADDER_STEP: f64 = 1.2;

/// Partitions by stages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Grid {
    pub partitions: u32,
    pub stages: u32,
}

/// Complains of pins that no amount of memory could satisfy.
pub(crate) fn check_pins(search: &Search) -> Result<()> {
    let (pins, nodes) = (&search.job.plan, search.resources.nodes());
    let (tiles, layers) = (search.graph.meta.tiles(), search.programs.model.layers());
    let (partitions, stages) = (pins.partitions.unwrap_or(1), pins.pinned_stages().unwrap_or(1));
    if partitions > tiles {
        bad_input!(
            "[plan] partitions = {partitions}, but the dataset has only {tiles} tiles to share; lower it"
        );
    }
    if stages as usize > layers {
        bad_input!(
            "[plan] stages = {stages}, but the model has only {layers} layers with its encoder and head; lower it"
        );
    }
    if u64::from(partitions) * u64::from(stages) > nodes.into() {
        bad_input!(
            "[plan] pins a grid of {partitions} x {stages}, but there are {nodes} nodes; lower it, or raise [cluster] nodes"
        );
    }
    if let Some(each) = &pins.layers_per_stage {
        let inner = each.get(1..each.len().saturating_sub(1)).unwrap_or_default();
        if each.is_empty()
            || each.len() != stages as usize
            || each.iter().copied().try_fold(2, usize::checked_add) != Some(layers)
            || inner.contains(&0)
        {
            bad_input!(
                "[plan] layers_per_stage = {each:?} must share {} graph layers among {stages} stages, \
                 with none empty but the first and the last",
                layers.saturating_sub(2)
            );
        }
    }
    if worth_trying(search).is_empty() {
        bad_input!(
            "[plan] use_all_nodes: no grid of at most {tiles} partitions and {layers} stages, with those \
             pinned, has exactly {nodes} cells; change [cluster] nodes, or remove a pin"
        );
    }
    Ok(())
}

/// For each number of stages: a ladder of partitions, those that fill the machines, and those that suit
/// their cores.
pub(crate) fn worth_trying(search: &Search) -> Vec<Grid> {
    let (pins, nodes) = (&search.job.plan, search.resources.nodes());
    let (tiles, machines) = (search.graph.meta.tiles(), search.resources.machines.len() as u32);
    let layers = search.programs.model.layers() as u32;
    let most_stages = layers.min(nodes / pins.partitions.unwrap_or(1));
    let even =
        |&stages: &u32| nodes.is_multiple_of(stages) || layers.saturating_sub(2).is_multiple_of(stages);
    let stage_choices: BTreeSet<u32> = match pins.pinned_stages() {
        Some(pinned) => [pinned].into(),
        None => ladder(most_stages).chain((1..=most_stages).filter(even)).collect(),
    };
    let mut grids = BTreeSet::new();
    for stages in stage_choices {
        let most = tiles.min(nodes / stages);
        let filling = (1..=4).map(|each| each * machines).chain([most / machines * machines]);
        let doubling = (0..u32::BITS).map(|power| 1 << power);
        let choices: Vec<u32> = match pins.partitions {
            Some(pinned) => vec![pinned],
            None => ladder(most).chain(filling).chain(doubling).collect(),
        };
        let possible = choices.into_iter().filter(|partitions| (1..=most).contains(partitions));
        grids.extend(possible.map(|partitions| Grid { partitions, stages }));
    }
    grids.into_iter().filter(|grid| !pins.use_all_nodes || grid.partitions * grid.stages == nodes).collect()
}

/// Rising numbers from 1 to `most`, with both.
fn ladder(most: u32) -> impl Iterator<Item = u32> {
    let next = move |&rung: &u32| {
        (rung < most).then(|| ((f64::from(rung) * LADDER_STEP) as u32).clamp(rung + 1, most))
    };
    std::iter::successors(Some(1), next)
}

/// For each class, a node's share of the cores, and fewer: each thread costs memory, and needs a tile to work on.
/// The fewest come first.
pub(crate) fn threads_worth_trying(job: &Job, placement: &Placement, tiles: u64) -> BTreeSet<Vec<u32>> {
    let in_flight = job.training.staleness.saturating_add(1) as f64;
    let threads = |class: &Alike, divisor: u32| {
        let most = class.allotment.cores_for_each(in_flight).ceil().min(tiles as f64) as u32;
        job.plan.threads.unwrap_or((most / divisor).max(1))
    };
    [1, 2, 4, u32::MAX]
        .map(|divisor| placement.classes.iter().map(|it| threads(it, divisor)).collect())
        .into()
}
