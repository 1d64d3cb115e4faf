//! One pass over the edges, which gathers all that the search needs to know of a graph.
//!
//! It keeps four bytes a vertex and a few hundred a tile.

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::{Partition, TileId, progress};
use stratum_graph::{Dataset, Direction, TileEdges, Vertex};
use stratum_plan::{Counts, ListedMirrors};

use crate::partition::{EDGES, Load, ROWS, TRAFFIC, TileGraph};
use crate::sample::{Sample, Sampled};
use crate::tally::{End, Tally};

/// A tile remembers only its strongest ties.
const TIES_KEPT: usize = 32;

/// While the threshold is unknown, a vertex this many times the mean degree is taken for a hub.
const LIKELY_HUB_FACTOR: f64 = 32.0;

/// A tile's traffic is judged by cutting the dataset's order into this many runs.
const LIKELY_PARTITIONS: u64 = 32;

/// Threads take few tiles at a time, since a hub's tile may take as long as a hundred others.
pub(crate) const TILES_A_TASK: usize = 16;

/// A dataset with what one pass learnt of it.
pub(crate) struct Survey<'a> {
    pub dataset: &'a Dataset,
    pub degrees: Vec<u32>,
    pub tiles: TileGraph,
    pub sample: Sample,
}

/// One tile's neighbour lists, in both directions.
#[derive(Default)]
pub(crate) struct Lists {
    stored: [TileEdges; 2],
    /// How many of them the dataset has.
    directions: usize,
}

impl Lists {
    pub fn read(&mut self, dataset: &Dataset, tile: TileId) -> Result<()> {
        let directions = Direction::stored(dataset.meta());
        self.directions = directions.len();
        directions
            .iter()
            .zip(&mut self.stored)
            .try_for_each(|(&way, into)| dataset.read_edges(tile, way, into))
    }

    /// The sources of the edges of the tile's `row`-th vertex, and the destinations if they differ.
    pub fn of(&self, row: usize) -> impl ExactSizeIterator<Item = &[u32]> + Clone {
        self.stored[..self.directions].iter().map(move |edges| &edges.neighbours[edges.span(row)])
    }
}

#[derive(Default)]
struct Findings {
    load: Load,
    ties: Vec<(u32, f32)>,
    sampled: Vec<Sampled>,
    list_lengths: Vec<u16>,
}

impl<'a> Survey<'a> {
    pub fn of(dataset: &'a Dataset) -> Result<Self> {
        let meta = dataset.meta();
        let mut survey = Self {
            dataset,
            degrees: read_degrees(dataset)?,
            tiles: TileGraph::default(),
            sample: Sample::new(meta.vertices, meta.edges),
        };
        let scratch = || (Lists::default(), vec![0.0; meta.tiles() as usize]);
        let findings: Vec<Findings> = (0..meta.tiles())
            .into_par_iter()
            .map_init(scratch, |(lists, strengths), tile| survey.examine(TileId(tile), lists, strengths))
            .collect::<Result<_>>()?;
        let ties =
            (0..).zip(&findings).flat_map(|(a, found)| found.ties.iter().map(move |&(b, s)| (a, b, s)));
        survey.tiles = TileGraph::new(findings.iter().map(|found| found.load).collect(), ties);
        for &length in findings.iter().flat_map(|found| &found.list_lengths) {
            survey.sample.lists_by_length[usize::from(length)] += if meta.symmetric { 2.0 } else { 1.0 };
        }
        survey.sample.vertices = findings.into_iter().flat_map(|found| found.sampled).collect();
        Ok(survey)
    }

    /// Streams the edges once more, to count exactly what `owners` gives each partition, and the hubs.
    pub fn count(
        &self,
        owners: &[Partition],
        partitions: u32,
        hub_degree: u64,
        listed: &ListedMirrors,
    ) -> Result<(Vec<Counts>, u64)> {
        let meta = self.dataset.meta();
        let owner = |id: u32| owners[meta.tile_of(id).index()].index();
        let index = listed.by_vertex();
        let empty = || Tally::new(partitions, hub_degree, &index);
        // Degrees lie far apart in memory, and matter only if some vertex is a hub.
        let has_hubs = self.degrees.par_iter().any(|&degree| u64::from(degree) > hub_degree);
        let end = |id: u32| if has_hubs { self.end(id) } else { End { degree: 0, id } };
        let count_tile = |(mut tally, mut lists): (_, Lists), tile: TileId| {
            lists.read(self.dataset, tile)?;
            Tally::add_tile(&mut tally, owners[tile.index()]);
            progress::bounded(|| {
                for (row, id) in meta.tile_range(tile).enumerate() {
                    let neighbours = lists.of(row).map(|list| list.iter().map(|&other| end(other)));
                    tally.add(end(id), 1, neighbours, owner);
                }
            });
            anyhow::Ok((tally, lists))
        };
        let tiles = (0..meta.tiles()).into_par_iter().with_max_len(TILES_A_TASK).map(TileId);
        let parts = tiles.try_fold(|| (empty(), Lists::default()), count_tile);
        let tally = parts.map(|part| anyhow::Ok(part?.0)).try_reduce(empty, |a, b| Ok(a.merged(b)))?;
        Ok((tally.counts, tally.hubs))
    }

    /// The most edges that each partition's tiles list in one direction.
    pub fn stored_edges(&self, owners: &[Partition], partitions: u32) -> Vec<u64> {
        let mut edges = vec![[0; 2]; partitions as usize];
        for (tile, owner) in (0..).map(TileId).zip(owners) {
            for way in [Direction::In, Direction::Out] {
                edges[owner.index()][way as usize] += self.dataset.tile_edge_count(tile, way);
            }
        }
        edges.into_iter().map(|[ins, outs]| u64::max(ins, outs)).collect()
    }

    fn end(&self, id: u32) -> End {
        End { degree: self.degrees[id as usize], id }
    }

    /// `strengths` has a zero for each tile, and is left so.
    fn examine(&self, tile: TileId, lists: &mut Lists, strengths: &mut [f32]) -> Result<Findings> {
        let meta = self.dataset.meta();
        let hub_degree = (LIKELY_HUB_FACTOR * self.sample.mean_degree()) as u64;
        let run_of = |tile: u32| 1u64 << (u64::from(tile) * LIKELY_PARTITIONS / u64::from(meta.tiles()));
        let (mut found, mut near, mut tied) = (Findings::default(), Vec::new(), Vec::new());
        lists.read(self.dataset, tile)?;
        for (row, id) in meta.tile_range(tile).enumerate() {
            let (vertex, neighbours) = (self.end(id), lists.of(row));
            near.clear();
            for &other in neighbours.clone().flatten() {
                progress::note();
                match vertex.hub_end(self.end(other), hub_degree) {
                    None => near.push(meta.tile_of(other).0),
                    Some(hub) if hub.id == other => found.load[EDGES] += 2.0,
                    Some(_) => {}
                }
            }
            found.load[EDGES] += near.len() as f64;
            near.dedup();
            for &other in &near {
                tied.extend((strengths[other as usize] == 0.0).then_some(other));
                strengths[other as usize] += 1.0 / near.len() as f32;
            }
            let runs = near.iter().fold(0, |runs, &other| runs | run_of(other)) & !run_of(tile.0);
            found.load[TRAFFIC] += f64::from(runs.count_ones());
            found.load[ROWS] += 1.0;
            found.list_lengths.extend(neighbours.clone().map(|list| distinct_others(list, id)));
            found.sampled.extend(self.sample.draw(vertex, neighbours, |other| self.end(other)));
        }
        found.ties =
            tied.iter().map(|&other| (other, std::mem::take(&mut strengths[other as usize]))).collect();
        found.ties.sort_by(|a, b| b.1.total_cmp(&a.1));
        found.ties.truncate(TIES_KEPT);
        found.ties.shrink_to_fit();
        Ok(found)
    }
}

fn distinct_others(sorted: &[u32], own: u32) -> u16 {
    sorted.chunk_by(u32::eq).filter(|same| same[0] != own).take(u16::MAX.into()).count() as u16
}

fn read_degrees(dataset: &Dataset) -> Result<Vec<u32>> {
    const BLOCK: usize = 1 << 12;
    let mut degrees = vec![0; dataset.meta().vertices as usize];
    degrees.par_chunks_mut(BLOCK).enumerate().try_for_each(|(block, degrees)| -> Result<()> {
        let (first, mut vertices) = ((block * BLOCK) as u32, vec![Vertex::default(); degrees.len()]);
        dataset.read_vertices(first..first + degrees.len() as u32, &mut vertices)?;
        for (degree, vertex) in degrees.iter_mut().zip(vertices) {
            *degree = vertex.degree().try_into()?;
        }
        Ok(())
    })?;
    Ok(degrees)
}
