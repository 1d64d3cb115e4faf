//! Louvain's method (Blondel et al., 2008) with refinement on the way back down (Rotta and Noack, 2011).
//!
//! Vertices choose their clusters in batches: all of a batch from the state before it, and then the moves are applied in
//! order. Batches depend on the graph alone, so it changes nothing how many threads or hosts share one.

use anyhow::Result;
use rayon::prelude::*;

use super::links::{Link, Links, NONE, Sums, Window};
use super::passes::{all_below, look_up, tabulate, totals};
use super::scramble;
use crate::tasks::Steps;
use crate::workspace::PASS_ROWS;

/// A pass has this many batches, so that few neighbours choose at the same time.
const BATCHES: u32 = 32;
/// All workers wait for each batch, so a graph with this many links gets few. That cuts 0.4% more
/// (journal/large-run.md).
const MANY_LINKS: u64 = 1 << 27;
const FEW_BATCHES: u32 = 4;
/// Such a graph's communities have at most about so many links, as each is one worker's task. Modularity alone would merge
/// them into a handful, however large the graph.
const COMMUNITY_LINKS: u64 = 1 << 25;
const MERGING_PASSES: u32 = 4;
const REFINING_PASSES: u32 = 12;
/// Passes end early when fewer than one vertex in this many moves.
const SETTLED: u64 = 200;

/// How a graph is clustered, and the graphs of its clusters.
#[derive(Clone, Copy)]
pub(super) struct Rules {
    /// In each pass.
    batches: u32,
    /// No vertex joins a cluster that would then have more.
    most_volume: f64,
}

impl Rules {
    /// For a graph with so many links and this total volume.
    pub fn new(links: u64, volume: f64) -> Self {
        match links < MANY_LINKS {
            true => Self { batches: BATCHES, most_volume: f64::INFINITY },
            false => {
                Self { batches: FEW_BATCHES, most_volume: volume * COMMUNITY_LINKS as f64 / links as f64 }
            }
        }
    }
}

/// The community of each vertex, as a number below the number of vertices.
pub(super) fn communities(steps: &Steps, graph: &Links, rules: Rules) -> Result<Vec<u32>> {
    steps.workspace.check_room_for_arrays(graph.vertices().into(), 12)?;
    let mut cluster_of = tabulate(graph.vertices(), |vertex| vertex);
    if improve(steps, graph, &mut cluster_of, 1.0, MERGING_PASSES, rules)? == 0 {
        return Ok(cluster_of);
    }
    let (coarse, clusters) = graph.contract(steps, &cluster_of)?;
    if coarse.vertices() == graph.vertices() {
        coarse.discard(steps);
        return Ok(cluster_of);
    }
    let mut merged = communities(steps, &coarse, rules)?;
    coarse.discard(steps);
    steps.workspace.check_room_for_arrays(graph.vertices().into(), 8)?;
    let mut merged_into = tabulate(graph.vertices(), |cluster| cluster);
    look_up(&mut merged, &clusters);
    clusters.iter().zip(merged).for_each(|(&own, into)| merged_into[own as usize] = into);
    look_up(&mut cluster_of, &merged_into);
    drop((merged_into, clusters));
    improve(steps, graph, &mut cluster_of, 1.0, REFINING_PASSES, rules)?;
    Ok(cluster_of)
}

/// A place on the line of all `u32`s for each cluster, such that well-linked clusters are near each other.
///
/// Clusters are merged at half the resolution that made them, and so on up; the line lists the leaves of
/// that tree. Clusters without links are spread evenly along it.
pub(super) fn places(
    steps: &Steps,
    graph: &Links,
    cluster_of: &[u32],
    resolution: f32,
    rules: Rules,
) -> Result<Vec<u32>> {
    let spread = |rank: u32, count: u32| ((u64::from(rank) << 32) / u64::from(count)) as u32;
    let (coarse, clusters) = graph.contract(steps, cluster_of)?;
    steps.workspace.check_room_for_arrays(coarse.vertices().into(), 16)?;
    let mut order: Vec<u32> = (0..coarse.vertices()).collect();
    if coarse.link_count() > 0 && resolution > f32::EPSILON {
        let mut parent_of = order.clone();
        improve(
            steps,
            &coarse,
            &mut parent_of,
            resolution / 2.0,
            MERGING_PASSES,
            Rules { most_volume: f64::INFINITY, ..rules },
        )?;
        let parent_places = places(steps, &coarse, &parent_of, resolution / 2.0, rules)?;
        order.par_sort_unstable_by_key(|&child| (parent_places[parent_of[child as usize] as usize], child));
    }
    let mut places = tabulate(graph.vertices(), |cluster| spread(cluster, graph.vertices()));
    for (rank, child) in (0..).zip(order) {
        places[clusters[child as usize] as usize] = spread(rank, coarse.vertices());
    }
    coarse.discard(steps);
    Ok(places)
}

/// Moves vertices to the clusters that raise modularity most, and returns the number of moves.
fn improve(
    steps: &Steps,
    graph: &Links,
    cluster_of: &mut [u32],
    resolution: f32,
    passes: u32,
    Rules { batches, most_volume }: Rules,
) -> Result<u64> {
    let add = |sum: &mut f64, vertex: u32| *sum += f64::from(graph.volumes[vertex as usize]);
    let volumes = totals(graph.vertices(), cluster_of, add);
    let mut state = Clusters { volumes, cluster_of, resolution, most_volume, graph };
    let (vertices, batch) = (graph.vertices(), graph.vertices().div_ceil(batches).max(1));
    let linked = all_below(vertices).filter(|&vertex| graph.degree(vertex) > 0).count() as u64;
    let (mut all_moves, mut scratch, mut chosen) = (0, Scratch::default(), Vec::new());
    for _ in 0..passes {
        let mut moves = 0;
        for first in (0..vertices).step_by(batch as usize) {
            let some = first..vertices.min(first.saturating_add(batch));
            graph.sweep(steps, some, (&mut scratch, &mut chosen), |window, scratch, chosen| {
                state.choose_all(window, scratch, chosen)
            })?;
            moves += state.apply(&chosen, &mut scratch.seen_volumes);
            chosen.clear();
        }
        all_moves += moves;
        if moves * SETTLED <= linked {
            break;
        }
    }
    Ok(all_moves)
}

/// A vertex, and the cluster that it would join.
type Move = [u32; 2];

#[derive(Default)]
struct Scratch {
    sums: Sums,
    /// The cluster at the end of each link.
    ends: Vec<u32>,
    seen_volumes: Vec<f64>,
}

struct Clusters<'a> {
    graph: &'a Links,
    cluster_of: &'a mut [u32],
    volumes: Vec<f64>,
    resolution: f32,
    most_volume: f64,
}

impl Clusters<'_> {
    /// How many links' clusters are looked up at once. A loop that does nothing else keeps many reads in flight.
    const LOOKAHEAD: usize = 1024;

    fn choose_all(&self, window: Window, Scratch { sums, ends, .. }: &mut Scratch, moves: &mut Vec<Move>) {
        let mut known = 0..0;
        for (vertex, span) in window.spans().filter(|(_, span)| !span.is_empty()) {
            if span.end > known.end {
                known = span.start..window.links.len().min(span.end + Self::LOOKAHEAD);
                ends.clear();
                ends.extend(window.links[known.clone()].iter().map(|link| self.cluster_of[link.to as usize]));
            }
            let ends = &ends[span.start - known.start..span.end - known.start];
            moves.extend(self.choose(vertex, &window.links[span], ends, sums).map(|to| [vertex, to]));
        }
    }

    /// The cluster whose links to `vertex` exceed chance by most, unless that is its own.
    fn choose(&self, vertex: u32, list: &[Link], ends: &[u32], sums: &mut Sums) -> Option<u32> {
        let (own, volume) = (self.cluster_of[vertex as usize], self.graph.volumes[vertex as usize]);
        let by_chance = |cluster_volume: f64| self.resolution * volume * cluster_volume as f32;
        let offers = || list.iter().zip(ends).map(|(link, &to)| Link { to, ..*link });
        let (mut inside, mut all) = (0.0, 0.0);
        for offer in offers() {
            inside += f32::from_bits(offer.weight.to_bits() & u32::from(offer.to == own).wrapping_neg());
            all += offer.weight;
        }
        let staying = inside - by_chance(self.volumes[own as usize] - f64::from(volume));
        if all - inside <= staying {
            return None;
        }
        sums.expect(list.len(), self.volumes.len());
        sums.add(offers());
        let (mut most, mut best) = (staying, NONE);
        sums.drain(|Link { to, weight }| {
            let gain = weight - by_chance(self.volumes[to as usize]);
            let wins_tie = || best != NONE && scramble(to ^ vertex) > scramble(best ^ vertex);
            if gain >= most && to != own && self.has_room(to, vertex) && (gain > most || wins_tie()) {
                (most, best) = (gain, to);
            }
        });
        (best != NONE).then_some(best)
    }

    fn has_room(&self, cluster: u32, vertex: u32) -> bool {
        self.volumes[cluster as usize] + f64::from(self.graph.volumes[vertex as usize]) <= self.most_volume
    }

    /// Makes each move unless its cluster has since filled up or mostly left, or two vertices would swap places for ever. Returns how
    /// many were made.
    fn apply(&mut self, moves: &[Move], seen_volumes: &mut Vec<f64>) -> u64 {
        let seen = moves.par_iter().with_min_len(PASS_ROWS).map(|&[_, to]| self.volumes[to as usize]);
        seen.collect_into_vec(seen_volumes);
        let mut made = 0;
        for (some, seen) in moves.chunks(Self::LOOKAHEAD / 4).zip(seen_volumes.chunks(Self::LOOKAHEAD / 4)) {
            // Each move depends on those before it. This has their volumes in the cache by then.
            let volume_bits = |cluster: u32| self.volumes[cluster as usize].to_bits();
            let touch =
                |&[vertex, to]: &Move| volume_bits(to) | volume_bits(self.cluster_of[vertex as usize]);
            std::hint::black_box(some.iter().fold(0, |all, it| all | touch(it)));
            for (&[vertex, to], seen) in some.iter().zip(seen) {
                if self.volumes[to as usize] >= seen / 2.0 && self.has_room(to, vertex) {
                    let from = std::mem::replace(&mut self.cluster_of[vertex as usize], to);
                    let volume = f64::from(self.graph.volumes[vertex as usize]);
                    self.volumes[from as usize] -= volume;
                    self.volumes[to as usize] += volume;
                    made += 1;
                }
            }
        }
        made
    }
}

#[test]
fn a_large_graph_without_communities_is_not_merged_into_a_handful() -> Result<()> {
    const VERTICES: u32 = 4096;
    let mut lists = super::links::Lists::default();
    for vertex in 0..VERTICES {
        let is_linked =
            |&to: &u32| to != vertex && scramble(vertex.min(to) << 16 | vertex.max(to)).is_multiple_of(128);
        lists.links.extend((0..VERTICES).filter(is_linked).map(|to| Link { to, weight: 1.0 }));
        lists.end_list();
    }
    let mut graph = Links::held(lists);
    let volume = graph.scale_volumes();
    let largest = |links: u64| {
        let found = crate::tasks::with_steps(|steps| communities(steps, &graph, Rules::new(links, volume)))?;
        let mut sizes = vec![0; VERTICES as usize];
        found.iter().for_each(|&community| sizes[community as usize] += 1);
        anyhow::Ok(sizes.into_iter().max())
    };
    assert!(largest(graph.link_count())? > Some(VERTICES / 16));
    assert!(largest(128 * COMMUNITY_LINKS)? < Some(VERTICES / 100));
    Ok(())
}
