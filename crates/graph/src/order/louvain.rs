//! Louvain's method (Blondel et al., 2008) with refinement on the way back down (Rotta and Noack, 2011).
//!
//! Vertices choose their clusters in batches: all of a batch from the state before it, and then the moves are applied in
//! order. Batches depend on the graph alone, so it changes nothing how many threads or hosts share one.

use anyhow::Result;

use super::links::{Link, Links, NONE, Sums, Window};
use super::scramble;
use crate::tasks::Steps;

/// A pass has this many batches, so that few neighbours choose at the same time.
const BATCHES: u32 = 32;
/// All workers wait for each batch, so a graph with this many links gets few. That cuts 0.4% more
/// (journal/large-run.md).
const MANY_LINKS: u64 = 1 << 27;
const FEW_BATCHES: u32 = 4;
const MERGING_PASSES: u32 = 4;
const REFINING_PASSES: u32 = 12;
/// Passes end early when fewer than one vertex in this many moves.
const SETTLED: u64 = 200;

/// The batches in each pass over a graph, and over the graphs of its clusters.
pub(super) fn batches_for(graph: &Links) -> u32 {
    if graph.link_count() < MANY_LINKS { BATCHES } else { FEW_BATCHES }
}

/// The community of each vertex, as a number below the number of vertices.
pub(super) fn communities(steps: &Steps, graph: &Links, batches: u32) -> Result<Vec<u32>> {
    let mut cluster_of: Vec<u32> = (0..graph.vertices()).collect();
    if improve(steps, graph, &mut cluster_of, 1.0, [MERGING_PASSES, batches])? == 0 {
        return Ok(cluster_of);
    }
    let (coarse, clusters) = graph.contract(steps, &cluster_of)?;
    if coarse.vertices() == graph.vertices() {
        return Ok(cluster_of);
    }
    let merged = communities(steps, &coarse, batches)?;
    drop(coarse);
    let mut merged_into: Vec<u32> = (0..graph.vertices()).collect();
    clusters.iter().zip(merged).for_each(|(&own, into)| merged_into[own as usize] = clusters[into as usize]);
    cluster_of.iter_mut().for_each(|cluster| *cluster = merged_into[*cluster as usize]);
    drop((merged_into, clusters));
    improve(steps, graph, &mut cluster_of, 1.0, [REFINING_PASSES, batches])?;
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
    batches: u32,
) -> Result<Vec<u32>> {
    let spread = |rank: u32, count: u32| ((u64::from(rank) << 32) / u64::from(count)) as u32;
    let (coarse, clusters) = graph.contract(steps, cluster_of)?;
    let mut order: Vec<u32> = (0..coarse.vertices()).collect();
    if coarse.link_count() > 0 && resolution > f32::EPSILON {
        let mut parent_of = order.clone();
        improve(steps, &coarse, &mut parent_of, resolution / 2.0, [MERGING_PASSES, batches])?;
        let parent_places = places(steps, &coarse, &parent_of, resolution / 2.0, batches)?;
        order.sort_unstable_by_key(|&child| (parent_places[parent_of[child as usize] as usize], child));
    }
    let mut places = Vec::from_iter((0..graph.vertices()).map(|cluster| spread(cluster, graph.vertices())));
    for (rank, child) in (0..).zip(order) {
        places[clusters[child as usize] as usize] = spread(rank, coarse.vertices());
    }
    Ok(places)
}

/// Moves vertices to the clusters that raise modularity most, and returns the number of moves.
fn improve(
    steps: &Steps,
    graph: &Links,
    cluster_of: &mut [u32],
    resolution: f32,
    [passes, batches]: [u32; 2],
) -> Result<u64> {
    let mut state = Clusters { volumes: vec![0.0; cluster_of.len()], cluster_of, resolution, graph };
    for (&cluster, &volume) in state.cluster_of.iter().zip(&graph.volumes) {
        state.volumes[cluster as usize] += f64::from(volume);
    }
    let (vertices, batch) = (graph.vertices(), graph.vertices().div_ceil(batches).max(1));
    let linked = (0..vertices).filter(|&vertex| graph.degree(vertex) > 0).count() as u64;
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
            if gain >= most && to != own && (gain > most || wins_tie()) {
                (most, best) = (gain, to);
            }
        });
        (best != NONE).then_some(best)
    }

    /// Makes each move unless its cluster has since mostly left, or two vertices would swap places for ever. Returns how
    /// many were made.
    fn apply(&mut self, moves: &[Move], seen_volumes: &mut Vec<f64>) -> u64 {
        seen_volumes.extend(moves.iter().map(|&[_, to]| self.volumes[to as usize]));
        let mut made = 0;
        for (&[vertex, to], seen) in moves.iter().zip(seen_volumes.drain(..)) {
            if self.volumes[to as usize] >= seen / 2.0 {
                let from = std::mem::replace(&mut self.cluster_of[vertex as usize], to);
                let volume = f64::from(self.graph.volumes[vertex as usize]);
                self.volumes[from as usize] -= volume;
                self.volumes[to as usize] += volume;
                made += 1;
            }
        }
        made
    }
}
