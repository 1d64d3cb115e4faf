//! All that the planner's search needs to know of a graph: how its tiles are tied, and a sample of its vertices.
//!
//! It takes some tens of MB at most, however large the graph. Import stores it, and a dataset of format 1 gets it from
//! one pass over its edges. Either way it is made of pieces, each of some tiles, which merge in any order.

use std::collections::BTreeMap;
use std::io::{Read, Write};

use anyhow::{Result, ensure};
use bytemuck::{cast_slice, cast_slice_mut};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use stratum_base::{TileId, progress};

use crate::names::FromStart;
use crate::{Dataset, Direction, Meta, TileEdges, Vertex};

/// The name of the summary inside a dataset's folder.
pub const SUMMARY_FILE: &str = "summary.bin";
/// About how many vertices are drawn.
pub const VERTICES_DRAWN: f64 = 6000.0;
/// Longer lists are thinned evenly. They reach nearly every partition all the same.
pub const NEIGHBOURS_KEPT: usize = 2048;

/// No summary is longer.
const MAX_SUMMARY_BYTES: u64 = 1 << 30;
/// Where there are more tiles, consecutive ones are taken together. Each of 1,000 partitions still gets over 60 groups.
const MOST_GROUPS: u32 = 1 << 17;
/// A group remembers only its strongest ties. Each of its tiles brings its share of them, or else the second number.
const TIES_KEPT: usize = 32;
const LEAST_TIES_A_TILE: usize = 8;
/// While the threshold is unknown, a vertex this many times the mean degree is taken for a hub.
const LIKELY_HUB_FACTOR: f64 = 32.0;
/// A tile's traffic is judged by cutting the dataset's order into this many runs.
const LIKELY_PARTITIONS: u64 = 32;
/// Neighbours and degrees are read this many at a time.
const AT_ONCE: usize = 4096;

/// One end of an edge. Of two hubs, the greater is the hub end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct End {
    /// Its edges, in and out together.
    pub degree: u32,
    /// The vertex.
    pub id: u32,
}

impl End {
    /// The end that is mirrored for the edge between `self` and `other`, if either is.
    #[inline]
    pub fn hub_end(self, other: End, hub_degree: u64) -> Option<End> {
        let greater = self.max(other);
        (u64::from(greater.degree) > hub_degree && self != other).then_some(greater)
    }
}

/// A drawn vertex. It is drawn more often the higher its degree, and then stands for correspondingly fewer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sampled {
    /// The vertex.
    pub vertex: End,
    /// How many vertices it stands for.
    pub weight: f64,
    /// The sources of its edges, and the destinations if they differ.
    pub neighbours: Vec<Vec<End>>,
}

/// Some consecutive tiles, which go to one partition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Group {
    /// About how many edges are summed where they are owned.
    pub edges: u64,
    /// About how many of their rows are exchanged.
    pub traffic: u64,
    /// Groups, each with about the rows that keeping the two together saves.
    pub ties: Vec<(u32, f32)>,
}

impl Group {
    fn keep_strongest(&mut self, ties: usize) {
        self.ties.sort_by(|a, b| b.1.total_cmp(&a.1));
        self.ties = self.ties[..ties.min(self.ties.len())].to_vec();
    }

    fn of(tiles: &[(TileId, Self)]) -> Self {
        progress::note();
        let mut ties = BTreeMap::<u32, f32>::new();
        let (mut edges, mut traffic) = (0, 0);
        for (_, tile) in tiles {
            (edges, traffic) = (edges + tile.edges, traffic + tile.traffic);
            tile.ties.iter().for_each(|&(other, strength)| *ties.entry(other).or_default() += strength);
        }
        let mut group = Self { edges, traffic, ties: ties.into_iter().collect() };
        group.keep_strongest(TIES_KEPT);
        group
    }
}

/// A graph in brief.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// Each has [`Self::tiles_a_group`] tiles, but for the last.
    pub groups: Vec<Group>,
    /// By id.
    pub sample: Vec<Sampled>,
    /// For each number, how many of the stored lists name so many other vertices.
    pub lists_by_length: BTreeMap<u16, u64>,
}

impl Summary {
    /// One, up to 33M vertices.
    pub fn tiles_a_group(meta: &Meta) -> u32 {
        meta.tiles().div_ceil(MOST_GROUPS)
    }

    /// The degrees that [`SummaryPiece::add_tile`] must be told are those above this.
    pub fn hub_degree(meta: &Meta) -> u64 {
        (LIKELY_HUB_FACTOR * meta.mean_degree()) as u64
    }

    /// Writes [`SUMMARY_FILE`], with a `sample` of so many `drawn` vertices that is serialised already.
    pub(crate) fn write(&self, drawn: usize, mut sample: impl Read, out: &mut impl Write) -> Result<()> {
        out.write_all(&postcard::to_stdvec(&(&self.groups, drawn))?)?;
        std::io::copy(&mut sample, out)?;
        Ok(out.write_all(&postcard::to_stdvec(&self.lists_by_length)?)?)
    }

    /// Whether the planner may index and compute with its numbers.
    fn is_possible(&self, meta: &Meta) -> bool {
        let groups = meta.tiles().div_ceil(Self::tiles_a_group(meta));
        let is_tie = |&(other, strength): &(u32, f32)| {
            other < groups && (0.0..=2.0 * meta.vertices as f32).contains(&strength)
        };
        let is_drawn = |it: &Sampled| {
            (1.0..=meta.vertices as f64).contains(&it.weight)
                && it.neighbours.len() == Direction::stored(meta).len()
                && it
                    .neighbours
                    .iter()
                    .flatten()
                    .chain([&it.vertex])
                    .all(|end| u64::from(end.id) < meta.vertices)
        };
        self.groups.len() == groups as usize
            && self.groups.iter().flat_map(|group| &group.ties).all(is_tie)
            && self.sample.iter().all(is_drawn)
    }
}

/// What some tiles add to a [`Summary`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SummaryPiece {
    tiles: Vec<(TileId, Group)>,
    /// Drawn vertices with their thinned lists.
    drawn: Vec<(End, Vec<Vec<u32>>)>,
    lists_by_length: BTreeMap<u16, u64>,
    /// Scratch: a tile's tie to each group. All zero between uses.
    #[serde(skip)]
    strengths: Vec<f32>,
}

impl SummaryPiece {
    /// Adds a tile, given the start of its block in each stored direction. No list is held whole.
    ///
    /// `degree` may give 0 for a vertex that is not above [`Summary::hub_degree`].
    pub fn add_tile(
        &mut self,
        meta: &Meta,
        tile: TileId,
        blocks: &mut [impl Read],
        degree: impl Fn(u32) -> u32,
    ) -> Result<()> {
        let (hub_degree, tiles_a_group) = (Summary::hub_degree(meta), Summary::tiles_a_group(meta));
        let (tiles, rows) = (meta.tiles(), meta.tile_range(tile));
        let run_of = |tile: u32| 1u64 << (u64::from(tile) * LIKELY_PARTITIONS / u64::from(tiles));
        self.strengths.resize(tiles.div_ceil(tiles_a_group) as usize, 0.0);
        let mut offsets = vec![vec![0u64; rows.len() + 1]; blocks.len()];
        blocks
            .iter_mut()
            .zip(&mut offsets)
            .try_for_each(|(block, into)| block.read_exact(cast_slice_mut(into)))?;

        let (mut found, mut near, mut ids) = (Group::default(), Vec::new(), [0u32; AT_ONCE]);
        for (row, id) in rows.enumerate() {
            let lengths = offsets.iter().map(|offsets| (offsets[row + 1] - offsets[row]) as usize);
            let vertex = End { degree: (lengths.clone().sum::<usize>() * 2 / blocks.len()).try_into()?, id };
            let is_drawn = fastrand::Rng::with_seed(id.into()).f64() < chance(meta, vertex);
            let mut thinned = vec![Vec::new(); if is_drawn { blocks.len() } else { 0 }];
            near.clear();
            for (way, (block, length)) in blocks.iter_mut().zip(lengths).enumerate() {
                let (mut distinct, mut last) = (0u16, id);
                for first in (0..length).step_by(AT_ONCE) {
                    progress::note();
                    let ids = &mut ids[..AT_ONCE.min(length - first)];
                    block.read_exact(cast_slice_mut(ids))?;
                    for &other in &*ids {
                        distinct = distinct.saturating_add(u16::from(other != last && other != id));
                        last = other;
                        match vertex.hub_end(End { degree: degree(other), id: other }, hub_degree) {
                            Some(hub) => found.edges += 2 * u64::from(hub.id == other),
                            None => {
                                found.edges += 1;
                                near.extend(Some(meta.tile_of(other).0).filter(|it| near.last() != Some(it)));
                            }
                        }
                    }
                    if let Some(list) = thinned.get_mut(way) {
                        let step = length.div_ceil(NEIGHBOURS_KEPT);
                        list.extend(ids.iter().skip(first.next_multiple_of(step) - first).step_by(step));
                    }
                }
                *self.lists_by_length.entry(distinct).or_default() += 1;
            }
            for group in near.iter().map(|tile| tile / tiles_a_group) {
                let strength = &mut self.strengths[group as usize];
                found.ties.extend((*strength == 0.0).then_some((group, 0.0)));
                *strength += 1.0 / near.len() as f32;
            }
            let runs = near.iter().fold(0, |runs, &other| runs | run_of(other)) & !run_of(tile.0);
            found.traffic += u64::from(runs.count_ones());
            self.drawn.extend(is_drawn.then_some((vertex, thinned)));
        }
        found.ties.iter_mut().for_each(|tie| tie.1 = std::mem::take(&mut self.strengths[tie.0 as usize]));
        found.keep_strongest(LEAST_TIES_A_TILE.max(TIES_KEPT / tiles_a_group as usize));
        self.tiles.push((tile, found));
        Ok(())
    }

    /// The piece of the tiles of both.
    #[must_use]
    pub fn merge(mut self, other: Self) -> Self {
        self.tiles.extend(other.tiles);
        self.drawn.extend(other.drawn);
        for (length, lists) in other.lists_by_length {
            *self.lists_by_length.entry(length).or_default() += lists;
        }
        self
    }

    /// The summary, once this piece has every tile. `degree` is asked about the neighbours of the drawn vertices.
    pub fn finish(mut self, meta: &Meta, degree: impl Fn(u32) -> u32) -> Summary {
        assert_eq!(self.tiles.len(), meta.tiles() as usize, "every tile is added once");
        progress::bounded(|| self.tiles.sort_unstable_by_key(|(tile, _)| *tile));
        Summary {
            groups: self.tiles.chunks(Summary::tiles_a_group(meta) as usize).map(Group::of).collect(),
            sample: self.take_sample(meta, degree).collect(),
            lists_by_length: self.lists_by_length,
        }
    }

    /// Gives up the vertices that it has drawn so far, by id.
    pub(crate) fn take_sample(
        &mut self,
        meta: &Meta,
        degree: impl Fn(u32) -> u32,
    ) -> impl Iterator<Item = Sampled> {
        self.drawn.sort_unstable_by_key(|(vertex, _)| vertex.id);
        self.drawn.drain(..).map(move |(vertex, lists)| {
            let ends = |ids: &Vec<u32>| ids.iter().map(|&id| End { degree: degree(id), id }).collect();
            Sampled {
                vertex,
                weight: 1.0 / chance(meta, vertex),
                neighbours: lists.iter().map(ends).collect(),
            }
        })
    }
}

/// How likely a vertex is to be drawn.
fn chance(meta: &Meta, vertex: End) -> f64 {
    let favour = (0.5 + f64::from(vertex.degree) / meta.mean_degree()).sqrt();
    (favour * VERTICES_DRAWN / meta.vertices as f64).min(1.0)
}

impl Dataset {
    /// The summary that import has stored, or else the same from one pass over the edges, on the current pool of threads.
    /// It is kept for the next call.
    pub fn summary(&self) -> Result<&Summary> {
        self.summary
            .get()
            .map_or_else(|| self.read_summary().map(|read| self.summary.get_or_init(|| read)), Ok)
    }

    fn read_summary(&self) -> Result<Summary> {
        let Some(expected) = &self.meta().summary else { return self.summarize() };
        let (mut bytes, lacking) = (Vec::new(), || self.lacks(SUMMARY_FILE));
        let file = self.whole_files.get(SUMMARY_FILE).ok_or_else(lacking)?;
        FromStart::new(file).take(MAX_SUMMARY_BYTES).read_to_end(&mut bytes)?;
        ensure!(format!("{:x}", Sha256::digest(&bytes)) == *expected, lacking());
        let summary = progress::bounded(|| postcard::from_bytes::<Summary>(&bytes));
        Ok(summary.ok().filter(|it| it.is_possible(self.meta())).ok_or_else(lacking)?)
    }

    /// It takes four bytes a vertex.
    fn summarize(&self) -> Result<Summary> {
        let (meta, degrees) = (self.meta(), self.degrees()?);
        let degree = |id: u32| degrees[id as usize];
        let start = || (SummaryPiece::default(), vec![TileEdges::default(); Direction::stored(meta).len()]);
        let pieces =
            (0..meta.tiles()).into_par_iter().map(TileId).try_fold(start, |(mut piece, mut lists), tile| {
                let mut blocks = Vec::new();
                for (&way, edges) in Direction::stored(meta).iter().zip(&mut lists) {
                    self.read_edges(tile, way, edges)?;
                    blocks.push(
                        cast_slice::<_, u8>(&edges.offsets).chain(cast_slice::<_, u8>(&edges.neighbours)),
                    );
                }
                piece.add_tile(meta, tile, &mut blocks, degree)?;
                anyhow::Ok((piece, lists))
            });
        let whole =
            pieces.map(|it| anyhow::Ok(it?.0)).try_reduce(SummaryPiece::default, |a, b| Ok(a.merge(b)))?;
        Ok(whole.finish(meta, degree))
    }

    fn degrees(&self) -> Result<Vec<u32>> {
        let mut degrees = vec![0; self.meta().vertices as usize];
        degrees.par_chunks_mut(AT_ONCE).enumerate().try_for_each(|(block, degrees)| -> Result<()> {
            let (first, mut vertices) = ((block * AT_ONCE) as u32, vec![Vertex::default(); degrees.len()]);
            self.read_vertices(first..first + degrees.len() as u32, &mut vertices)?;
            for (degree, vertex) in degrees.iter_mut().zip(vertices) {
                *degree = vertex.degree().try_into()?;
            }
            Ok(())
        })?;
        Ok(degrees)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Labels;
    use crate::testing::InMemoryGraph;

    #[test]
    fn the_stored_summary_is_that_of_a_pass_and_of_pieces_in_any_order() -> Result<()> {
        let star = Vec::from_iter((1..20_000).flat_map(|at| [(0, at), (at, 0)]));
        for graph in [
            InMemoryGraph::awkward(1).weighted(1),
            InMemoryGraph::with_edges(20_000, star, 1, Labels::Classes(2), 2),
        ] {
            let dataset = graph.import(tempfile::tempdir()?.path())?;
            let (meta, degrees, mut whole) = (dataset.meta(), dataset.degrees()?, SummaryPiece::default());
            let of_hubs = |id: u32| {
                degrees[id as usize] * u32::from(u64::from(degrees[id as usize]) > Summary::hub_degree(meta))
            };
            for tile in (0..meta.tiles()).rev().map(TileId) {
                let (mut piece, mut edges, mut blocks) =
                    (SummaryPiece::default(), TileEdges::default(), Vec::new());
                for &way in Direction::stored(meta) {
                    dataset.read_edges(tile, way, &mut edges)?;
                    blocks.push(std::io::Cursor::new(edges.parts().concat()));
                }
                piece.add_tile(meta, tile, &mut blocks, of_hubs)?;
                whole = whole.merge(piece);
            }
            let stored = dataset.read_summary()?;
            assert!(
                stored == dataset.summarize()? && stored == whole.finish(meta, |id| degrees[id as usize])
            );
            assert!(stored.sample.iter().flat_map(|it| &it.neighbours).all(|it| it.len() <= NEIGHBOURS_KEPT));
        }
        Ok(())
    }
}
