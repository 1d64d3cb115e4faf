//! What a dataset says about itself, and the manifest file that holds it.

use std::ops::Range;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use stratum_base::TileId;

use crate::adjacency::{block_offset, index_bytes};
use crate::mirror_rows::MirrorRows;
use crate::table::{STACK_ROWS, Table};
use crate::tags::TAG_BYTES;
use crate::{Direction, PairEnd, Pairs};

/// The name of the manifest inside a dataset's folder.
/// What a dataset says of itself.
pub const MANIFEST_FILE: &str = "meta.json";

/// No manifest is longer.
pub(crate) const MAX_MANIFEST_BYTES: u64 = 1 << 16;
/// The most features or outputs that a vertex may have.
pub(crate) const MAX_WIDTH: usize = 1 << 24;
/// The most vertices: ids and the end of the last tile must fit 32 bits.
pub(crate) const MAX_VERTICES: u64 = u32::MAX as u64 - MAX_TILE_ROWS as u64;
/// The most features that an edge may have.
pub(crate) const MAX_EDGE_FEATURES: usize = 1 << 12;
const MAX_EDGES: u64 = 1 << 56;
const MAX_TILE_ROWS: usize = 256;
/// The unit in which a file system gives a sparse file its space.
pub(crate) const BLOCK_BYTES: u64 = 4096;
/// The format that import writes. It has a summary and its parts' digests, which format 1 lacks.
pub(crate) const FORMAT: u32 = 2;

/// What is predicted for each vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Labels {
    /// One of this many classes.
    Classes(usize),
    /// This many independent 0/1 labels.
    MultiLabel(usize),
    /// This many real numbers.
    Regression(usize),
    /// Which other vertices it is paired with: see [`Meta::pairs`].
    Links,
}

impl Labels {
    /// The width of a model's head. For links any width will do, and this is the least.
    pub fn outputs(self) -> usize {
        match self {
            Self::Classes(count) | Self::MultiLabel(count) | Self::Regression(count) => count,
            Self::Links => 1,
        }
    }

    /// The `f32`s stored for a vertex. A class is stored as one, and for links a [`Candidate`](crate::Candidate) as two.
    pub fn width(self) -> usize {
        match self {
            Self::Classes(_) => 1,
            Self::Links => 2,
            Self::MultiLabel(count) | Self::Regression(count) => count,
        }
    }
}

impl std::fmt::Display for Labels {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Classes(count) => write!(f, "{count} classes"),
            Self::MultiLabel(count) => write!(f, "{count} binary labels"),
            Self::Regression(count) => write!(f, "{count} regression targets"),
            Self::Links => write!(f, "pairs to predict"),
        }
    }
}

/// What import did to the source. A trained model needs the same done to whatever it is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preparation {
    /// Each row of features was divided by the sum of its absolute values.
    pub normalize_features: bool,
    /// Reverses were added, so that every edge has one.
    pub undirected: bool,
}

impl Preparation {
    fn is_none(&self) -> bool {
        *self == Self::default()
    }
}

/// Which of a dataset's arrays have columns so far apart in scale that sums must keep each on a scale of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uneven {
    /// The features of vertices or of edges.
    pub features: bool,
    /// The targets of a regression.
    pub targets: bool,
}

impl Uneven {
    /// Whether neither has.
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }
}

/// A dataset's sizes and identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meta {
    /// Number of vertices.
    pub vertices: u64,
    /// Number of directed edges, loops and repeats included.
    pub edges: u64,
    /// Features a vertex, which may be none.
    pub features: usize,
    /// How many neighbouring columns are stored of each row, if all its others are zero.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub feature_window: Option<usize>,
    /// What is predicted.
    pub labels: Labels,
    /// Vertices in every tile but the last.
    pub tile_rows: usize,
    /// Whether every edge has a reverse with the same weight and type, so that one list serves both ways.
    /// Edges with features are always listed both ways.
    pub symmetric: bool,
    /// Whether edges have weights.
    pub weighted: bool,
    /// Number of edge types; 0 if edges have none.
    pub edge_types: u32,
    /// The columns of `edge_attr`; 0 if edges have none.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub edge_features: usize,
    /// Number of training vertices or pairs. A dataset with none has no labels, and can only be predicted on.
    pub train: u64,
    /// Number of validation vertices or pairs.
    pub val: u64,
    /// Number of test vertices or pairs.
    pub test: u64,
    /// SHA-256 of the stored [`Summary`](crate::summary::Summary). A dataset of format 1 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub summary: Option<String>,
    /// Whether some multi-label rows in the masks hold NaN for a label that is not known.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_missing_labels: bool,
    /// Whether some vertex has loops of different weights. The one that the source lists last is then stored last.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unequal_loops: bool,
    /// Whether the vertices' records hold their kinds. Beside pairs, their labels do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_kinds: bool,
    /// Where columns are far apart in scale.
    #[serde(default, skip_serializing_if = "Uneven::is_none")]
    pub uneven: Uneven,
    /// The pairs, if the labels are [`Labels::Links`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pairs: Option<Pairs>,
    /// How the content came from the source. The fingerprint covers only the outcome.
    #[serde(default, skip_serializing_if = "Preparation::is_none")]
    pub preparation: Preparation,
    /// SHA-256 of the whole content, the order of the vertices included.
    pub fingerprint: String,
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

impl Meta {
    /// The tile size of a graph: 256, or less where that would leave fewer than 16 tiles to share out.
    pub fn tile_rows_for(vertices: u64) -> usize {
        1 << (vertices / 16).clamp(1, MAX_TILE_ROWS as u64).ilog2()
    }

    /// Whether both give the same weights. Their names and what import did may differ.
    pub fn trains_like(&self, other: &Self) -> bool {
        self.essence() == other.essence()
    }

    /// All of it that weights depend on.
    pub(crate) fn essence(&self) -> Self {
        let pairs = self.pairs.clone().map(|pairs| Pairs {
            disjoint: false,
            symmetric_but_for_types: false,
            ..pairs
        });
        Self { pairs, preparation: Preparation::default(), ..self.clone() }
    }

    /// The format of its files, which also says how the fingerprint is computed.
    pub fn format(&self) -> u32 {
        if self.summary.is_some() { FORMAT } else { 1 }
    }

    /// Edges in and out together, as hubs are judged.
    pub fn mean_degree(&self) -> f64 {
        (2.0 * self.edges as f64 / self.vertices as f64).max(1.0)
    }

    /// Number of tiles.
    pub fn tiles(&self) -> u32 {
        self.vertices.div_ceil(self.tile_rows as u64) as u32
    }

    /// The vertices of a tile.
    pub fn tile_range(&self, tile: TileId) -> Range<u32> {
        let rows = self.tile_rows as u32;
        tile.0 * rows..((tile.0 + 1) * rows).min(self.vertices as u32)
    }

    /// The tile that holds a vertex.
    #[inline]
    pub fn tile_of(&self, vertex: u32) -> TileId {
        TileId(vertex >> self.tile_rows.trailing_zeros())
    }

    /// Bytes that one stored edge takes: its neighbour, weight, type and features.
    pub fn edge_bytes(&self) -> u64 {
        4 + 4 * u64::from(self.weighted) + 2 * u64::from(self.edge_types > 0) + 4 * self.edge_features as u64
    }

    /// About the disk that a partial copy takes for some tiles, their edges in each direction, and some single
    /// vertices. Each stretch of a file wastes a block on average.
    pub fn copy_bytes(&self, tiles: u64, edges: u64, vertices: u64) -> u64 {
        let in_file = |entry_bytes: u64, rows: u64, stretches: u64| {
            (rows * entry_bytes + stretches * BLOCK_BYTES).min(self.vertices * entry_bytes + BLOCK_BYTES)
        };
        let tables = Table::ALL.map(|table| {
            let rows = tiles * self.tile_rows as u64 + if table == Table::Ranking { vertices } else { 0 };
            [table.row_bytes(self), 4, TAG_BYTES as u64]
                .map(|it| in_file(it, rows, tiles))
                .iter()
                .sum::<u64>()
        });
        let mirrors = if vertices == 0 {
            0
        } else {
            MirrorRows::bytes(self, vertices.min(self.vertices)) + BLOCK_BYTES
        };
        let lists = block_offset(self, tiles as u32, edges) + tiles * BLOCK_BYTES;
        let lists = lists.min(block_offset(self, self.tiles(), self.edges) + BLOCK_BYTES);
        let lists = lists + u64::from(self.tiles()) * TAG_BYTES as u64 + BLOCK_BYTES;
        // A tile has seven digests at most, and more only for every 8 MB.
        let digests = 7 * 8 * u64::from(self.tiles()) + 2 * BLOCK_BYTES;
        let headers = index_bytes(self) + 2 * BLOCK_BYTES + digests;
        let pairs = self.pairs.as_ref().map_or(0, |pairs| {
            let ends = pairs.ends.min(tiles * pairs.most_tile_ends);
            ends * size_of::<PairEnd>() as u64
                + (tiles + 1) * BLOCK_BYTES
                + u64::from(self.tiles()) * TAG_BYTES as u64
        });
        tables.iter().sum::<u64>() + lists * Direction::stored(self).len() as u64 + headers + pairs + mirrors
    }

    /// The pieces in which the ranking of vertices by degree is read.
    pub(crate) fn ranking_blocks(&self) -> impl Iterator<Item = Range<u32>> + use<> {
        let end = self.vertices as u32;
        (0..end).step_by(STACK_ROWS).map(move |first| first..end.min(first + STACK_ROWS as u32))
    }

    /// Whether sizes computed from these numbers are free of overflow.
    fn is_possible(&self) -> bool {
        (1..=MAX_VERTICES).contains(&self.vertices)
            && self.edge_features <= MAX_EDGE_FEATURES
            && self.edges <= MAX_EDGES / (1 + self.edge_features as u64)
            && self.features <= MAX_WIDTH
            && self.feature_window.is_none_or(|window| window < self.features)
            && self.pairs.is_some() == (self.labels == Labels::Links)
            && self.pairs.as_ref().is_none_or(|it| it.is_possible(self.vertices) && it.ends <= MAX_EDGES)
            && (1..=MAX_WIDTH).contains(&self.labels.outputs())
            && self.tile_rows == Self::tile_rows_for(self.vertices)
            && self.edge_types <= 1 << 16
            && self.fingerprint.bytes().all(|byte| byte.is_ascii_alphanumeric())
            && self.train.max(self.val).max(self.test)
                <= self.pairs.as_ref().map_or(self.vertices, |it| it.ends)
    }
}

/// The root of a dataset's checksums.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    format: u32,
    #[serde(flatten)]
    pub meta: Meta,
    /// CRC-32 of the index of tiles.
    pub index_checksum: u32,
    /// Mixed into every row's checksum, so that no row of another dataset with the same shape passes.
    #[serde(default)]
    pub row_salt: u32,
    /// Whether its names are listed in [`NAME_LIST_FILE`](crate::NAME_LIST_FILE), as an older dataset's are not.
    #[serde(default)]
    pub lists_names: bool,
    /// Whether that list must have a seal. An older dataset's may lack one.
    #[serde(default)]
    pub needs_seal: bool,
    checksum: u32,
}

impl Manifest {
    pub fn new(meta: Meta, index_checksum: u32, row_salt: u32) -> Self {
        let covered = serde_json::to_vec(&(&meta, index_checksum)).expect("plain data serialises");
        Self {
            format: meta.format(),
            meta,
            index_checksum,
            row_salt,
            lists_names: true,
            needs_seal: true,
            checksum: crc32fast::hash(&covered) ^ row_salt,
        }
    }

    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let read: Self = serde_json::from_slice(bytes)?;
        ensure!(
            (1..=FORMAT).contains(&read.format),
            "it has format {}, and this version reads up to {FORMAT}",
            read.format
        );
        let expected = Self::new(read.meta, read.index_checksum, read.row_salt);
        ensure!(
            (read.format, read.checksum) == (expected.format, expected.checksum),
            "it fails its checksum"
        );
        ensure!(expected.meta.is_possible(), "its sizes are impossible");
        Ok(Self { lists_names: read.lists_names, needs_seal: read.needs_seal, ..expected })
    }
}
