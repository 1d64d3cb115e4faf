//! The plan for a run whose machines have changed. If it can, that is an *amendment* of the running plan.
//!
//! An amendment drops the partitions of machines that are gone, and adds partitions for those that have come. All
//! others stay on their machines with their tiles and mirrors, so little is fetched, and one count replaces a search.

use std::cell::LazyCell;
use std::cmp::{Reverse, min_by};
use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::sync::Arc;

use anyhow::Result;
use stratum_base::{Partition, Stage};
use stratum_job::PlanSpec;
use stratum_plan::{ListedMirrors, Plan};

use super::{Running, broken_pins, in_use, nearest_to_pins};
use crate::candidate::Candidate;
use crate::cuts::Cut;
use crate::delta_coding::DeltaCoding;
use crate::layout::Layout;
use crate::mirroring::RETREATS;
use crate::placement::{Alike, Placement, Together};
use crate::prediction::Planned;
use crate::resources::{Machine, Resources};
use crate::search::Search;
use crate::sizes::Sizes;
use crate::{grids, median};

/// An amendment is taken unless it is slower by this factor than the best plan: while the run may be standing still, and
/// while it trains.
const TOLERATED: [f64; 2] = [1.08, 1.04];

/// Plans that differ by less than this factor are equally fast.
const UNNOTICED: f64 = 1.02;

/// A new partition is made of scraps of all others, and so sends more for each tile. These sizes are tried while each is
/// better than the last.
const NEW_SHARES: [f64; 4] = [1.0, 0.8, 0.65, 0.5];

/// A partition of the amended plan.
struct Row {
    /// Its number in the running plan, unless it is new.
    was: Option<usize>,
    /// The machine of each stage.
    seats: Vec<u32>,
}

/// The best plan for the `search`'s machines. An epoch of the `running` one takes `present_seconds`.
pub(super) fn best_plan(search: Search, running: Running, present_seconds: f64) -> Result<Option<Planned>> {
    let (Running { job, plan, resources, .. }, offered) = (running, search.resources);
    let is_gone = |it: &Machine| offered.machines.iter().all(|other| other.name != it.name);
    let grows = offered.machines.len() > resources.machines.len();
    let shrinks = offered.machines.len() < resources.machines.len() && in_use(plan, resources).any(is_gone);
    if !grows && !shrinks {
        return nearest_to_pins(search);
    }
    let fresh = || nearest_to_pins(search)?.map(|it| reseated(&search, running, it)).transpose();
    let (rows, mut amended) = (rows(running, offered, grows), None::<Candidate>);
    let ranked = ranked_mirrors(plan, &rows);
    for &new_share in &NEW_SHARES[..if rows.iter().any(|it| it.was.is_none()) { NEW_SHARES.len() } else { 1 }]
    {
        match amend(&search, plan, &rows, &ranked, new_share)? {
            Some(next) if amended.as_ref().is_some_and(|best| best.score <= next.score) => break,
            next => amended = next.or(amended),
        }
    }
    let Some(amended) = amended.filter(|_| shrinks || rows.len() > plan.counts.len()) else { return fresh() };
    let (amended, seconds) = (Planned::new(&search, &amended, &[])?, amended.epoch_seconds());
    let explained_seconds = present_seconds * plan.cells.len() as f64 / amended.plan.cells.len() as f64;
    let possible_pins = match grids::check_pins(&search) {
        Ok(()) => job.plan.clone(),
        Err(_) => PlanSpec { partitions: None, use_all_nodes: false, ..job.plan.clone() },
    };
    let keeps_pins = broken_pins(&possible_pins, &amended.plan, offered) == 0;
    // What amendments cost adds up, and only a search starts afresh. A run that stands still has no time for one.
    let (largest, tiles) = (amended.plan.counts.iter().map(|it| it.tiles - 1).max(), plan.owners.len());
    let is_even = largest.unwrap_or(0) as f64 * rows.len() as f64 <= TOLERATED[1] * tiles as f64;
    let is_slight = is_even && present_seconds < TOLERATED[1] * explained_seconds;
    if keeps_pins && (shrinks || is_slight) && seconds < TOLERATED[usize::from(grows)] * explained_seconds {
        return Ok(Some(amended));
    }
    let broken = |it: &Planned| broken_pins(&job.plan, &it.plan, offered);
    // Machines that are added must not slow the run down, if that can be helped.
    let tolerated =
        if grows && seconds > UNNOTICED * present_seconds { 1.0 } else { TOLERATED[usize::from(grows)] };
    let is_better =
        |it: &Planned| (broken(it), tolerated * it.prediction.epoch_seconds) < (broken(&amended), seconds);
    Ok(fresh()?.filter(is_better).or(Some(amended)))
}

/// A `fresh` plan whose machines have changed places, so that each keeps as many of its tiles as can be, unless that is slower.
fn reseated(search: &Search, running: Running, fresh: Planned) -> Result<Planned> {
    let mut each = [false, true].into_iter().map(|minds_speeds| {
        Candidate::running(
            search,
            search.resources,
            &with_seats_swapped(search, running, &fresh, minds_speeds),
        )
    });
    let is_as_good =
        |it: &Candidate| it.fits() && it.epoch_seconds() < UNNOTICED * fresh.prediction.epoch_seconds;
    match each.find(is_as_good) {
        Some(reseated) => Planned::new(search, &reseated, &[]),
        None => Ok(fresh),
    }
}

/// Only like machines swap, the pairs with most tiles in common first.
fn with_seats_swapped(search: &Search, running: Running, fresh: &Planned, minds_speeds: bool) -> Plan {
    let Running { plan, resources, .. } = running;
    let (offered, mut overlaps) = (&search.resources.machines, BTreeMap::<_, u32>::new());
    let positions = positions(resources, search.resources);
    let first_seat = |plan: &Plan, owner| plan.cells[plan.node(owner, Stage(0)).index()].machine as usize;
    for (&was, &is) in plan.owners.iter().zip(&fresh.plan.owners) {
        if let Some(holder) = positions[first_seat(plan, was)] {
            *overlaps.entry((first_seat(&fresh.plan, is), holder)).or_default() += 1;
        }
    }
    let mut pairs = Vec::from_iter(overlaps);
    pairs.sort_by_key(|&(_, tiles)| Reverse(tiles));
    let all = (0..offered.len()).flat_map(|seat| (0..offered.len()).map(move |machine| (seat, machine)));
    let (mut sitters, mut is_seated) = (vec![None; offered.len()], vec![false; offered.len()]);
    let kind = |at: usize| {
        let Machine { nodes, hardware: it, .. } = &offered[at];
        (*nodes, it.cores, it.rack, minds_speeds.then_some([it.core_flops, it.link_bytes_per_second]))
    };
    for (seat, machine) in pairs.into_iter().map(|(pair, _)| pair).chain(all) {
        if sitters[seat].is_none() && !is_seated[machine] && kind(seat) == kind(machine) {
            (sitters[seat], is_seated[machine]) = (Some(machine as u32), true);
        }
    }
    let mut plan = fresh.plan.clone();
    plan.cells.iter_mut().for_each(|it| it.machine = sitters[it.machine as usize].expect("kinds match"));
    plan
}

/// Where each of some `machines` is among those `offered`.
fn positions(machines: &Resources, offered: &Resources) -> Vec<Option<usize>> {
    machines
        .machines
        .iter()
        .map(|it| offered.machines.iter().position(|other| other.name == it.name))
        .collect()
}

/// The amendment with these `rows` and their `ranked` mirrors, if it fits. A new one has `new_share` of the usual size.
fn amend<'a>(
    search: &Search<'a>,
    plan: &Plan,
    rows: &[Row],
    ranked: &[Vec<u32>],
    new_share: f64,
) -> Result<Option<Candidate<'a>>> {
    let Search { graph, resources: offered, .. } = *search;
    let tiles = &graph.survey().expect("a run has data").tiles;
    if rows.iter().all(|it| it.was.is_none()) || rows.len() > tiles.groups.loads.len() {
        return Ok(None);
    }
    let (stages, machine_of) =
        (plan.stages() as usize, rows.iter().flat_map(|it| it.seats.clone()).collect());
    let placement = Arc::new(Placement::new(offered, stages, Together::Partition, machine_of));
    let racks = placement.racks.relaying().filter(|_| plan.racks.relays()).unwrap_or(placement.racks.clone());

    let (shares, mut renumbered) = (shares(plan, rows, new_share), vec![None; plan.counts.len()]);
    for (now, row) in (0..).map(Partition).zip(rows) {
        row.was.into_iter().for_each(|was| renumbered[was] = Some(now));
    }
    let owners =
        tiles.hand_over(&Vec::from_iter(plan.owners.iter().map(|it| renumbered[it.index()])), &shares);
    let sizes = Sizes::like(&shares).in_racks(&racks);
    let foreign = |(partition, ids): (Partition, &Vec<u32>)| {
        Vec::from_iter(ids.iter().copied().filter(|&id| owners[graph.meta.tile_of(id).index()] != partition))
    };
    let mirrors = Vec::from_iter((0..).map(Partition).zip(ranked).map(foreign));

    let threads =
        |class: &Alike| plan.cells[rows[class.partitions[0]].was.unwrap_or(0) * stages].threads as u32;
    let threads = Vec::from_iter(placement.classes.iter().map(threads));
    let delta_coding = DeltaCoding { is_on: plan.delta_coding, uncoded_eighths: plan.uncoded_eighths };
    let with_room = |room: &dyn Fn(usize) -> usize| {
        let best = mirrors.iter().enumerate().map(|(at, ids)| ids[..ids.len().min(room(at))].to_vec());
        let mut listed = ListedMirrors(best.collect());
        listed.0.iter_mut().for_each(|ids| ids.sort_unstable());
        let split = graph.count_once(&sizes, plan.hub_degree, owners.clone(), listed)?;
        let layout = Layout::new(search, offered, split.into(), placement.clone(), &threads);
        let layout = Layout { delta_coding, ..layout };
        let stages = plan.layers.iter().map(|layers| (layers, &plan.stash[layers.clone()]));
        anyhow::Ok(Candidate::new(&layout, Cut::of(&layout, stages)))
    };
    let whole = with_room(&|_| usize::MAX)?;
    if whole.fits() {
        return Ok(Some(whole));
    }
    // The new tiles take the room either of some mirrors, or of something that the stages kept.
    let mut best = Candidate::best_among(&search.layouts_on(&placement, &whole.layout.split));
    let room = search.room_for_mirrors(&whole);
    for share in RETREATS.into_iter().filter(|_| !mirrors.is_empty() && room.iter().any(|&it| it > 0)) {
        let trimmed = with_room(&|at| (share * room[at] as f64) as usize)?;
        if trimmed.fits() {
            best = min_by(best, trimmed, Candidate::compare);
            break;
        }
    }
    Ok(best.fits().then_some(best))
}

/// The partitions on the `offered` machines, rack by rack. One that has lost a node is dropped, unless a seat is free.
fn rows(Running { plan, resources, .. }: Running, offered: &Resources, grows: bool) -> Vec<Row> {
    let (positions, mut taken) = (positions(resources, offered), vec![0; resources.machines.len()]);
    plan.cells.iter().for_each(|cell| taken[cell.machine as usize] += 1);
    let (stages, most) = (plan.stages() as usize, taken.iter().copied().max().unwrap_or(0));
    let is_idle = |at: usize| positions.iter().zip(&taken).all(|(&it, &nodes)| it != Some(at) || nodes == 0);
    let idle = offered.machines.iter().enumerate().filter(|&(at, _)| is_idle(at));
    let mut free = Vec::from_iter(idle.flat_map(|(at, it)| repeat_n(at as u32, it.nodes.min(most) as usize)));
    let mut rows = Vec::new();
    for (was, cells) in plan.cells.chunks(stages).enumerate() {
        let seats = cells.iter().map(|cell| positions[cell.machine as usize].map(|at| at as u32));
        if seats.clone().filter(Option::is_none).count() <= free.len() {
            rows.push(Row {
                was: Some(was),
                seats: seats.filter_map(|it| it.or_else(|| free.pop())).collect(),
            });
        } else {
            free.extend(seats.flatten());
        }
    }
    rows.extend(free.chunks_exact(stages).filter(|_| grows).map(|it| Row { was: None, seats: it.to_vec() }));
    let racks =
        |row: &Row| Vec::from_iter(row.seats.iter().map(|&at| offered.machines[at as usize].hardware.rack));
    let order = Vec::from_iter(rows.iter().map(racks));
    rows.sort_by_cached_key(|row| {
        let own = racks(row);
        order.iter().position(|it| *it == own)
    });
    rows
}

/// Each row's size over the mean. They keep their proportions, but for the tile by which equal ones must differ.
fn shares(plan: &Plan, rows: &[Row], new_share: f64) -> Vec<f64> {
    let usual = median(plan.counts.iter().map(|it| it.tiles as f64));
    let tiles = |row: &Row| match row.was.map(|was| plan.counts[was].tiles as f64) {
        None => new_share * usual,
        Some(tiles) if (tiles - usual).abs() <= 1.0 => usual,
        Some(tiles) => tiles,
    };
    let mean = rows.iter().map(tiles).sum::<f64>() / rows.len() as f64;
    rows.iter().map(|row| tiles(row) / mean).collect()
}

/// The mirrors that each row may list, the most widely mirrored first: its own, or for a new row as many of all as the
/// usual one has.
fn ranked_mirrors(plan: &Plan, rows: &[Row]) -> Vec<Vec<u32>> {
    if plan.listed.count() == 0 || rows.len() == 1 {
        return Vec::new();
    }
    let index = plan.listed.by_vertex();
    let ranked = |mut ids: Vec<u32>| {
        index.rank(&mut ids);
        ids
    };
    let hubs = LazyCell::new(|| {
        let mut all = ranked(plan.listed.0.concat());
        all.dedup();
        all.truncate(median(plan.listed.0.iter().map(|ids| ids.len() as f64)) as usize);
        all
    });
    rows.iter()
        .map(|row| row.was.map_or_else(|| hubs.clone(), |was| ranked(plan.listed.0[was].clone())))
        .collect()
}
