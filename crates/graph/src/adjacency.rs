//! The edges of one direction: a block for each tile, and the index that says where each block lies.
//!
//! A block holds the tile's row offsets, then its neighbours, weights, types and features. The ends of pairs are kept in
//! blocks as well, whose index follows the edges'.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
use serde::{Deserialize, Serialize};
use stratum_base::TileId;

use crate::pairs::PAIRS_FILE;
use crate::table::{DataFile, Folder, checksum};
use crate::{Meta, PairEnd};

/// The name of the index inside a dataset's folder.
pub(crate) const INDEX_FILE: &str = "index.bin";

/// Which of a vertex's edges are meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Direction {
    /// Edges that end at the vertex; its neighbours are their sources.
    In,
    /// Edges that start at the vertex; its neighbours are their destinations.
    Out,
}

impl Direction {
    /// The directions that have a file, in the order of the index.
    pub fn stored(meta: &Meta) -> &'static [Self] {
        if meta.symmetric { &[Self::In] } else { &[Self::In, Self::Out] }
    }

    pub(crate) fn file_name(self) -> &'static str {
        match self {
            Self::In => "edges_in.bin",
            Self::Out => "edges_out.bin",
        }
    }
}

/// The neighbour lists of one tile, each sorted by neighbour, type and the weight's bits. Among loops that differ in
/// weight, the source's last of each type come later, and its very last at the end.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TileEdges {
    /// Row `r` has the edges `offsets[r]..offsets[r + 1]`.
    pub offsets: Vec<u64>,
    /// The other end of each edge.
    pub neighbours: Vec<u32>,
    /// The weight of each edge; empty if the graph has none.
    pub weights: Vec<f32>,
    /// The type of each edge; empty if the graph has none.
    pub types: Vec<u16>,
    /// The features of each edge, row by row.
    pub attrs: Vec<f32>,
}

impl TileEdges {
    /// Where the edges of the tile's `row`-th vertex lie in the other lists.
    pub fn span(&self, row: usize) -> Range<usize> {
        self.offsets[row] as usize..self.offsets[row + 1] as usize
    }

    /// An edge's features.
    pub fn attr(&self, edge: usize) -> &[f32] {
        let width = self.attrs.len() / self.neighbours.len();
        &self.attrs[edge * width..][..width]
    }

    /// The block's bytes, in the order of the file.
    pub(crate) fn parts(&self) -> [&[u8]; 5] {
        [
            cast_slice(&self.offsets),
            cast_slice(&self.neighbours),
            cast_slice(&self.weights),
            cast_slice(&self.types),
            cast_slice(&self.attrs),
        ]
    }

    /// The lists at the start of a block, without their weights, types and features.
    pub(crate) fn lists_of(meta: &Meta, tile: TileId, bytes: &[u8]) -> Option<Self> {
        let (offsets, neighbours) = bytes.split_at(8 * (meta.tile_range(tile).len() + 1));
        let offsets = offsets.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        let neighbours = neighbours.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        Some(Self { offsets, neighbours, ..Self::default() }).filter(|lists| lists.is_in_bounds(meta))
    }

    /// Whether the engine may index with these numbers unchecked.
    fn is_in_bounds(&self, meta: &Meta) -> bool {
        self.offsets[0] == 0
            && self.offsets.is_sorted()
            && self.offsets.last() == Some(&(self.neighbours.len() as u64))
            && u64::from(self.neighbours.iter().fold(0, |most, &id| most.max(id))) < meta.vertices
            && self.types.iter().all(|&kind| u32::from(kind) < meta.edge_types)
    }
}

/// What the index says about one block.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(crate) struct IndexEntry {
    /// Edges in this tile and all before it.
    pub edges_so_far: u64,
    pub checksum: u32,
}

/// Where the block of `tile` starts, if the tiles before it have `edges_before` edges. `tile` may be one past
/// the last, which gives the length of the file.
pub(crate) fn block_offset(meta: &Meta, tile: u32, edges_before: u64) -> u64 {
    let rows_before = (u64::from(tile) * meta.tile_rows as u64).min(meta.vertices);
    8 * (rows_before + u64::from(tile)) + edges_before * meta.edge_bytes()
}

/// Length of the index file.
pub(crate) fn index_bytes(meta: &Meta) -> u64 {
    let files = Direction::stored(meta).len() + usize::from(meta.pairs.is_some());
    u64::from(meta.tiles()) * (files * size_of::<IndexEntry>()) as u64
}

/// The name, entries and length of each file of blocks, in the order of the index.
pub(crate) fn block_files(meta: &Meta) -> impl Iterator<Item = (&'static str, u64, u64)> {
    let edges = Direction::stored(meta)
        .iter()
        .map(|direction| (direction.file_name(), meta.edges, block_offset(meta, meta.tiles(), meta.edges)));
    edges.chain(
        meta.pairs.iter().map(|pairs| (PAIRS_FILE, pairs.ends, pairs.ends * size_of::<PairEnd>() as u64)),
    )
}

/// One direction's file with its part of the index.
#[derive(Debug)]
pub(crate) struct Adjacency {
    file: DataFile,
    index: Vec<IndexEntry>,
}

impl Adjacency {
    /// Opens every stored direction, and then the pairs if there are any.
    pub fn open_all(
        folder: Folder,
        meta: &Meta,
        index_file: &DataFile,
        index_checksum: u32,
    ) -> Result<Vec<Self>> {
        let (mut hasher, mut all) = (crc32fast::Hasher::new(), Vec::new());
        for (name, entries, file_bytes) in block_files(meta) {
            let mut index = vec![IndexEntry::zeroed(); meta.tiles() as usize];
            index_file.read_at((all.len() * size_of_val(&index[..])) as u64, &mut index)?;
            hasher.update(cast_slice(&index));
            let counted = index.last().context("there are no tiles")?.edges_so_far;
            let ordered = index.is_sorted_by_key(|entry| entry.edges_so_far);
            ensure!(ordered && counted == entries, "{INDEX_FILE} does not add up to {entries} edges");
            all.push(Self { file: DataFile::open(folder, name, file_bytes)?, index });
        }
        ensure!(hasher.finalize() == index_checksum, "{INDEX_FILE} fails its checksum");
        Ok(all)
    }

    /// The positions of a tile's edges among all edges.
    pub fn edges(&self, tile: TileId) -> Range<u64> {
        let before = tile.index().checked_sub(1).map_or(0, |previous| self.index[previous].edges_so_far);
        before..self.index[tile.index()].edges_so_far
    }

    /// Where a tile's block lies in the file.
    pub fn span(&self, meta: &Meta, tile: TileId) -> Range<u64> {
        let edges = self.edges(tile);
        block_offset(meta, tile.0, edges.start)..block_offset(meta, tile.0 + 1, edges.end)
    }

    /// The same in the file of pairs.
    pub fn pair_span(&self, tile: TileId) -> Range<u64> {
        let (ends, size) = (self.edges(tile), size_of::<PairEnd>() as u64);
        ends.start * size..ends.end * size
    }

    pub fn read_pairs(&self, tile: TileId, into: &mut Vec<PairEnd>) -> Result<()> {
        let ends = self.edges(tile);
        let bytes = resized(into, (ends.end - ends.start) as usize)?;
        self.file.read_at(self.pair_span(tile).start, bytes)?;
        if checksum(tile.0, &[bytes]) != self.checksum(tile) {
            return Err(self.file.corrupt(format_args!("tile {tile} is missing or fails its checksum")));
        }
        Ok(())
    }

    pub fn checksum(&self, tile: TileId) -> u32 {
        self.index[tile.index()].checksum
    }

    pub fn index_bytes(&self) -> &[u8] {
        cast_slice(&self.index)
    }

    pub fn file(&self) -> &DataFile {
        &self.file
    }

    /// Visits the other end of each of a tile's edges, with a buffer of a fixed size. The tile's checksum is not tested.
    pub fn each_neighbour(&self, meta: &Meta, tile: TileId, mut visit: impl FnMut(u32)) -> Result<()> {
        const AT_ONCE: u64 = 64 << 10;
        let (edges, mut ids) = (self.edges(tile), Vec::<u32>::new());
        let start = self.span(meta, tile).start + 8 * (meta.tile_range(tile).len() as u64 + 1);
        for first in (0..edges.end - edges.start).step_by(AT_ONCE as usize) {
            ids.resize((edges.end - edges.start - first).min(AT_ONCE) as usize, 0);
            self.file.read_at(start + 4 * first, &mut ids)?;
            if ids.iter().any(|&id| u64::from(id) >= meta.vertices) {
                return Err(self.file.corrupt(format_args!("tile {tile} has a neighbour out of range")));
            }
            ids.iter().copied().for_each(&mut visit);
        }
        Ok(())
    }

    pub fn read(&self, meta: &Meta, tile: TileId, into: &mut TileEdges) -> Result<()> {
        let edges = self.edges(tile);
        let count = (edges.end - edges.start) as usize;
        let parts = [
            resized(&mut into.offsets, meta.tile_range(tile).len() + 1)?,
            resized(&mut into.neighbours, count)?,
            resized(&mut into.weights, if meta.weighted { count } else { 0 })?,
            resized(&mut into.types, if meta.edge_types > 0 { count } else { 0 })?,
            resized(&mut into.attrs, count * meta.edge_features)?,
        ];
        let mut offset = self.span(meta, tile).start;
        for part in parts {
            self.file.read_at(offset, part)?;
            offset += part.len() as u64;
        }
        if checksum(tile.0, &into.parts()) != self.checksum(tile) || !into.is_in_bounds(meta) {
            return Err(self.file.corrupt(format_args!("tile {tile} is missing or fails its checksum")));
        }
        Ok(())
    }
}

/// Gives `buffer` the length `len`, growing it no further than that, and returns its bytes.
fn resized<T: Pod>(buffer: &mut Vec<T>, len: usize) -> Result<&mut [u8]> {
    buffer.try_reserve_exact(len.saturating_sub(buffer.len())).context("no memory for a tile's edges")?;
    buffer.resize(len, T::zeroed());
    Ok(cast_slice_mut(buffer))
}
