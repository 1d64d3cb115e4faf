//! Louvain's method (Blondel et al., 2008) with refinement on the way back down (Rotta and Noack, 2011),
//! over streamed lists.
//!
//! Vertices choose their clusters in batches: all of a batch in parallel from the state before it, and then
//! the moves are applied in order. Batches depend on the graph alone, so threads change nothing.

use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;

use super::links::{Link, Links, NONE, merge_parallel};
use super::{inverse, scramble};
use crate::workspace::Workspace;

/// A pass has at least this many batches, so that few neighbours choose at the same time.
const MIN_BATCHES: u64 = 32;
const CHUNKS_PER_BATCH: usize = 32;
const MERGING_PASSES: u32 = 4;
const REFINING_PASSES: u32 = 12;
/// Passes end early when fewer than one vertex in this many moves.
const SETTLED: u64 = 200;

/// Clusters graphs, reporting progress under the name `step`.
pub(super) struct Louvain<'a> {
    pub workspace: &'a Workspace<'a>,
    pub step: &'a str,
}

impl Louvain<'_> {
    /// The community of each vertex, as a number below the number of vertices.
    pub fn communities(&self, graph: &Links) -> Result<Vec<u32>> {
        let mut cluster_of: Vec<u32> = (0..graph.vertices()).collect();
        if self.improve(graph, &mut cluster_of, 1.0, MERGING_PASSES)? == 0 {
            return Ok(cluster_of);
        }
        let (coarse, coarse_of) = graph.contract(self.workspace, self.step, &cluster_of)?;
        if coarse.vertices() == graph.vertices() {
            return Ok(cluster_of);
        }
        let merged = self.communities(&coarse)?;
        drop(coarse);
        let names: Vec<u32> =
            (0..graph.vertices()).filter(|&name| coarse_of[name as usize] != NONE).collect();
        for cluster in cluster_of.iter_mut().filter(|cluster| coarse_of[**cluster as usize] != NONE) {
            *cluster = names[merged[coarse_of[*cluster as usize] as usize] as usize];
        }
        drop(coarse_of);
        self.improve(graph, &mut cluster_of, 1.0, REFINING_PASSES)?;
        Ok(cluster_of)
    }

    /// A place on the line of all `u32`s for each cluster, such that well-linked clusters are near each other.
    ///
    /// Clusters are merged at half the resolution that made them, and so on up; the line lists the leaves of
    /// that tree. Clusters without links are spread evenly along it.
    pub fn places(&self, graph: &Links, cluster_of: &[u32], resolution: f32) -> Result<Vec<u32>> {
        let spread = |rank: u32, count: u32| ((u64::from(rank) << 32) / u64::from(count)) as u32;
        let (coarse, mut places) = graph.contract(self.workspace, self.step, cluster_of)?;
        let mut order: Vec<u32> = (0..coarse.vertices()).collect();
        if coarse.link_count() > 0 && resolution > f32::EPSILON {
            let mut parent_of = order.clone();
            self.improve(&coarse, &mut parent_of, resolution / 2.0, MERGING_PASSES)?;
            let parent_places = self.places(&coarse, &parent_of, resolution / 2.0)?;
            order.par_sort_unstable_by_key(|&child| {
                (parent_places[parent_of[child as usize] as usize], child)
            });
        }
        let rank = inverse(&order);
        for (cluster, place) in (0..).zip(&mut places) {
            *place = match *place {
                NONE => spread(cluster, graph.vertices()),
                linked => spread(rank[linked as usize], coarse.vertices()),
            };
        }
        Ok(places)
    }

    /// Moves vertices to the clusters that raise modularity most, and returns the number of moves.
    fn improve(
        &self,
        graph: &Links,
        cluster_of: &mut [u32],
        resolution: f32,
        max_passes: u32,
    ) -> Result<u64> {
        let mut state = Clusters { volumes: vec![0.0; cluster_of.len()], cluster_of, resolution };
        for (&cluster, &volume) in state.cluster_of.iter().zip(&graph.volumes) {
            state.volumes[cluster as usize] += f64::from(volume);
        }
        let linked = (0..graph.vertices()).filter(|&vertex| graph.degree(vertex) > 0).count() as u64;
        let batch_links = (graph.link_count() + u64::from(graph.vertices())) / MIN_BATCHES;
        let chunks_per_batch = (batch_links >> 12).clamp(1, CHUNKS_PER_BATCH as u64);
        let chunks = graph.chunks(batch_links / chunks_per_batch);
        let mut all_moves = 0;
        for pass in 0..max_passes {
            self.workspace.report(self.step, pass.into(), max_passes.into())?;
            let mut moves = 0;
            for batch in chunks.chunks(chunks_per_batch as usize) {
                let choose = |vertices| state.choose_all(graph, vertices);
                let chosen: Vec<_> = batch.par_iter().map(choose).collect::<Result<_>>()?;
                moves += chosen.iter().flatten().filter(|step| state.apply(graph, step)).count() as u64;
            }
            all_moves += moves;
            if moves * SETTLED <= linked {
                break;
            }
        }
        Ok(all_moves)
    }
}

struct Move {
    vertex: u32,
    to: u32,
    /// The volume that the cluster had when it was chosen.
    seen_volume: f64,
}

struct Clusters<'a> {
    cluster_of: &'a mut [u32],
    volumes: Vec<f64>,
    resolution: f32,
}

impl Clusters<'_> {
    /// The vertices among `vertices` that would move, and where to.
    fn choose_all(&self, graph: &Links, vertices: &Range<u32>) -> Result<Vec<Move>> {
        let (mut moves, mut offers) = (Vec::new(), Vec::new());
        for (vertex, list) in
            vertices.clone().zip(graph.read(vertices)?.iter()).filter(|(_, list)| !list.is_empty())
        {
            offers.clear();
            offers.extend(list.iter().map(|link| Link { to: self.cluster_of[link.to as usize], ..*link }));
            let choice = self.choose(vertex, graph.volumes[vertex as usize], &mut offers);
            moves.extend(choice.map(|to| Move { vertex, to, seen_volume: self.volumes[to as usize] }));
        }
        Ok(moves)
    }

    /// The cluster whose links to `vertex` exceed chance by most, unless that is its own.
    fn choose(&self, vertex: u32, volume: f32, offers: &mut Vec<Link>) -> Option<u32> {
        let own = self.cluster_of[vertex as usize];
        let by_chance = |cluster_volume: f64| self.resolution * volume * cluster_volume as f32;
        let (mut inside, mut outside) = (0.0, 0.0);
        offers.retain(|offer| {
            *(if offer.to == own { &mut inside } else { &mut outside }) += offer.weight;
            offer.to != own
        });
        let staying = inside - by_chance(self.volumes[own as usize] - f64::from(volume));
        if outside <= staying {
            return None;
        }
        merge_parallel(offers);
        let contenders = offers.iter().filter(|offer| offer.weight > staying);
        let gains =
            contenders.map(|offer| (offer.weight - by_chance(self.volumes[offer.to as usize]), offer.to));
        let tie_break = |cluster: u32| scramble(cluster ^ vertex);
        let best =
            gains.max_by(|a, b| a.0.total_cmp(&b.0).then_with(|| tie_break(a.1).cmp(&tie_break(b.1))))?;
        (best.0 > staying).then_some(best.1)
    }

    /// Makes a move unless its cluster has since mostly left, or two vertices would swap places for ever.
    fn apply(&mut self, graph: &Links, &Move { vertex, to, seen_volume }: &Move) -> bool {
        if self.volumes[to as usize] < seen_volume / 2.0 {
            return false;
        }
        let from = std::mem::replace(&mut self.cluster_of[vertex as usize], to);
        let volume = f64::from(graph.volumes[vertex as usize]);
        self.volumes[from as usize] -= volume;
        self.volumes[to as usize] += volume;
        true
    }
}
