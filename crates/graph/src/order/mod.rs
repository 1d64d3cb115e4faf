//! The order of the vertices, which decides both what crosses the network and what hits the cache.
//!
//! The graph is split into communities, each community into its own, and so on until the groups fit a tile.
//! Listing that tree's leaves keeps neighbours close at every scale, so any contiguous cut is a good one.
//! `journal/ordering.md` compares this with the alternatives.

mod links;
mod louvain;

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;

use crate::import::Census;
use crate::sorter::{Sorted, Sorter, take_row};
use crate::source::{Edge, Source};
use crate::workspace::Workspace;
use links::{Link, Links, Lists, merge_parallel};
use louvain::Louvain;

/// A vertex with this many times the mean degree says nothing about communities, and is left out.
const GIANT_FACTOR: u64 = 1024;
/// Groups straddle tiles, so they are split until several fit one.
const LEAVES_PER_TILE: u32 = 4;
const MAX_DEPTH: u32 = 8;

/// The original id of each vertex, in the dataset's order.
pub(crate) fn by_communities(
    workspace: &Workspace,
    source: &Source,
    census: &Census,
    tile_rows: u32,
) -> Result<Vec<u32>> {
    // Shuffling keeps neighbours out of each other's batch, and spreads the vertices that belong nowhere.
    let mut shuffled: Vec<u32> = (0..source.vertices() as u32).collect();
    shuffled.par_sort_unstable_by_key(|&vertex| (scramble(vertex), vertex));
    let mut graph = weigh_edges(workspace, source, census, &shuffled)?;
    let mut groups = Groups { start_of: vec![0; shuffled.len()] };
    for depth in 1..=MAX_DEPTH {
        let step = format!("finding communities, depth {depth}");
        let louvain = Louvain { workspace, step: &step };
        groups.scale_volumes(&mut graph.volumes);
        let community_of = louvain.communities(&graph)?;
        let places = louvain.places(&graph, &community_of, 1.0)?;
        let open = groups.split(&community_of, &places, tile_rows / LEAVES_PER_TILE);
        drop((community_of, places));
        graph =
            graph.filter(workspace, &step, |from, to| open[from as usize] && groups.together(from, to))?;
        if graph.link_count() == 0 {
            break;
        }
    }
    Ok(groups.sorted_by(|_| ()).into_iter().map(|vertex| shuffled[vertex as usize]).collect())
}

/// Where each value of a permutation is.
pub(crate) fn inverse(order: &[u32]) -> Vec<u32> {
    let mut positions = vec![0; order.len()];
    (0..).zip(order).for_each(|(position, &value)| positions[value as usize] = position);
    positions
}

fn scramble(value: u32) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&value.to_le_bytes())
}

/// The source as an undirected graph on the positions in `shuffled`, weighted as GCN weighs it.
///
/// At full weight a hub's edges glue communities together. Weighing by the greater degree alone sorts the
/// vertices by degree instead, which leaves some partitions several times the edges of others.
fn weigh_edges(workspace: &Workspace, source: &Source, census: &Census, shuffled: &[u32]) -> Result<Links> {
    let giant_degree = GIANT_FACTOR * (2 * census.edges.div_ceil(source.vertices())).max(8);
    let scale_of = |degree: u64| if degree > giant_degree { 0.0 } else { (degree as f32).sqrt().recip() };
    let scales: Vec<f32> = shuffled.par_iter().map(|&vertex| scale_of(census.degree(vertex))).collect();
    let counts = |vertex: u32| scales[vertex as usize] > 0.0;

    let capacity = |vertex: u32| census.degree(shuffled[vertex as usize]) >> u32::from(census.symmetric);
    let vertices = shuffled.len() as u32;
    let sorter =
        Sorter::<2>::new(
            workspace,
            vertices,
            64,
            |vertex| if counts(vertex) { capacity(vertex) } else { 0 },
        )?;
    let position = inverse(shuffled);
    let push = |range: &Range<u64>| {
        let ends = source
            .read_edges(range)?
            .map(|Edge { from, to, .. }| [from, to].map(|end| position[end as usize]));
        let kept = ends.filter(|&[from, to]| from != to && counts(from) && counts(to));
        sorter.push(kept.flat_map(|[from, to]| {
            [[from, to], [to, from]].into_iter().take(if census.symmetric { 1 } else { 2 })
        }))
    };
    workspace.map_in_order("reading the graph", &source.edge_tasks(workspace, 16), push, Ok)?;

    let into_lists = |rows: Range<u32>, sorted: Sorted<2>| {
        let records = sorted.whole()?;
        let (mut lists, mut list, mut records) = (Lists::default(), Vec::new(), &records[..]);
        let link = |&[from, to]: &[u32; 2]| Link { to, weight: scales[from as usize] * scales[to as usize] };
        for row in rows {
            list.extend(take_row(&mut records, row).iter().map(link));
            merge_parallel(&mut list);
            lists.push(list.drain(..));
        }
        Ok(lists)
    };
    let mut graph = Links::new(workspace, vertices)?;
    sorter.drain(workspace, "weighing edges", into_lists, |lists| graph.append(&lists))?;
    Ok(graph)
}

/// An order known only down to groups of vertices.
struct Groups {
    /// Where each vertex's group starts in the order.
    start_of: Vec<u32>,
}

impl Groups {
    fn together(&self, a: u32, b: u32) -> bool {
        self.start_of[a as usize] == self.start_of[b as usize]
    }

    /// All vertices, by group and then by `key`.
    fn sorted_by<K: Ord>(&self, key: impl Fn(u32) -> K + Sync) -> Vec<u32> {
        let mut order: Vec<u32> = (0..self.start_of.len() as u32).collect();
        order.par_sort_unstable_by_key(|&vertex| (self.start_of[vertex as usize], key(vertex), vertex));
        order
    }

    /// Makes each group a graph of its own to modularity, so that one clustering splits them all.
    fn scale_volumes(&self, volumes: &mut [f32]) {
        let mut totals = vec![0.0; volumes.len()];
        for (&group, &volume) in self.start_of.iter().zip(&*volumes) {
            totals[group as usize] += f64::from(volume);
        }
        for (&group, volume) in self.start_of.iter().zip(volumes).filter(|(_, volume)| **volume > 0.0) {
            *volume /= totals[group as usize].sqrt() as f32;
        }
    }

    /// Splits each group into its communities, in the order of their places. Returns whether each vertex's
    /// new group is worth splitting again: it is larger than `leaf_rows`, and smaller than before.
    fn split(&mut self, community_of: &[u32], places: &[u32], leaf_rows: u32) -> Vec<bool> {
        let community = |vertex: u32| community_of[vertex as usize];
        let order = self.sorted_by(|vertex| (places[community(vertex) as usize], community(vertex)));
        let (mut start_of, mut open, mut start) = (vec![0; order.len()], vec![false; order.len()], 0);
        for group in order.chunk_by(|&a, &b| self.together(a, b)) {
            for part in group.chunk_by(|&a, &b| community(a) == community(b)) {
                for &vertex in part {
                    start_of[vertex as usize] = start;
                    open[vertex as usize] = part.len() > leaf_rows as usize && part.len() < group.len();
                }
                start += part.len() as u32;
            }
        }
        self.start_of = start_of;
        open
    }
}
