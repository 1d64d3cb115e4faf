//! Partial copies: a dataset's files at their full length, with holes wherever a machine needs nothing.
//!
//! A copy is filled [`Part`] by part from any [`Origin`]. Each part carries its checksums, so it is verified
//! before it is written. A copy keeps no list of what it has: what passes its checksums and has its tags is there.
//! A hole, a torn write, a flipped bit and a forgery are thus all repaired alike, and nothing needs to be synced.
//!
//! No more than a batch is ever in memory. A hub's tile may be far larger, and then travels in pieces. It has one
//! checksum for them all, so they are written as they come, and get their tags once the last has made it pass.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail, ensure};
use bytemuck::pod_read_unaligned;
use rustix::fs::{FallocateFlags, SeekFrom};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use stratum_base::{Corrupt, TileId};

use crate::adjacency::{Adjacency, INDEX_FILE, block_files};
use crate::digests::PartDigest;
use crate::meta::{BLOCK_BYTES, MANIFEST_FILE, Manifest};
use crate::mirror_rows::{self, MIRRORS_FILE, MirrorRows};
use crate::pairs::PAIRS_FILE;
use crate::table::{Checksum, STACK_ROWS, Table, checksum};
use crate::tags::{OpenFiles, TAG_BYTES, Tags, Units};
use crate::{DIGESTS_FILE, Dataset, Digests, Direction, Meta, Nearby, TileEdges};

/// The files that every copy has whole.
const HEADER_FILES: [&str; 2] = [MANIFEST_FILE, INDEX_FILE];
/// Parts are fetched in batches of at most this size. A larger block goes in pieces of this size.
pub(crate) const BATCH_BYTES: u64 = 8 << 20;
const BATCH_PARTS: usize = 2048;

/// A partial copy's own disk has failed, not its origin.
#[derive(Debug, thiserror::Error)]
#[error("cannot write to {}", .0.display())]
pub struct Unwritable(PathBuf);

/// The unit in which a dataset is copied and checked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Part(Kind);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Kind {
    Rows(Table, Range<u32>),
    Edges(Direction, TileId),
    Pairs(TileId),
    /// A stretch of a large tile's edges in one direction, or else of its pairs, by its position among them.
    Piece(Option<Direction>, TileId, u32),
}

impl Part {
    /// The edges and the vertices of a tile: all that planning reads.
    pub fn structure(meta: &Meta, tile: TileId) -> impl Iterator<Item = Self> + use<> {
        Self::edges(meta, tile).chain([Self(Kind::Rows(Table::Vertices, meta.tile_range(tile)))])
    }

    /// The vertices and the pairs of a tile, which say what is in each split. Beside pairs, the labels hold the kinds.
    pub fn splits(meta: &Meta, tile: TileId) -> impl Iterator<Item = Self> + use<> {
        let pairs = meta
            .pairs
            .is_some()
            .then(|| Self::tile_rows(meta, Table::Labels, tile).chain([Self(Kind::Pairs(tile))]));
        Self::tile_rows(meta, Table::Vertices, tile).chain(pairs.into_iter().flatten())
    }

    /// A tile's edges in each stored direction.
    pub fn edges(meta: &Meta, tile: TileId) -> impl Iterator<Item = Self> + use<> {
        Direction::stored(meta).iter().map(move |&direction| Self(Kind::Edges(direction, tile)))
    }

    /// All of a tile.
    pub fn tile(meta: &Meta, tile: TileId) -> impl Iterator<Item = Self> + use<> {
        let rows = |table| Self::tile_rows(meta, table, tile);
        let pairs = meta.pairs.is_some().then_some(Self(Kind::Pairs(tile)));
        Self::structure(meta, tile).chain(rows(Table::Features)).chain(rows(Table::Labels)).chain(pairs)
    }

    fn tile_rows(meta: &Meta, table: Table, tile: TileId) -> impl Iterator<Item = Self> + use<> {
        let all = meta.tile_range(tile);
        let units = Self::row_units(meta, table, all.start).take_while(move |rows| rows.start < all.end);
        units.map(move |rows| Self(Kind::Rows(table, rows)))
    }

    /// The rows of a table's units, from the one that begins at `first_row` to the last.
    pub(crate) fn row_units(
        meta: &Meta,
        table: Table,
        first_row: u32,
    ) -> impl Iterator<Item = Range<u32>> + use<> {
        let block = if table == Table::Ranking { STACK_ROWS } else { meta.tile_rows } as u32;
        let (end, most) = (meta.vertices as u32, (BATCH_BYTES / (table.row_bytes(meta) + 4)).max(1) as u32);
        let unit =
            move |first: u32| (first < end).then(|| first..end.min(first + most.min(block - first % block)));
        std::iter::successors(unit(first_row), move |rows| unit(rows.end))
    }

    /// The whole dataset in the order of its fingerprint, as the parts and pieces that have [`Digests`].
    pub(crate) fn units(dataset: &Dataset) -> Vec<Self> {
        let meta = dataset.meta();
        let tiles = || (0..meta.tiles()).map(TileId);
        let edges =
            Direction::stored(meta).iter().flat_map(|&way| tiles().map(move |it| Kind::Edges(way, it)));
        let blocks = edges.chain(tiles().filter(|_| meta.pairs.is_some()).map(Kind::Pairs)).map(Self);
        let rows = |table| tiles().flat_map(move |tile| Self::tile_rows(meta, table, tile));
        let tables = [Table::Vertices, Table::Labels, Table::Features].into_iter().flat_map(rows);
        let blocks = blocks.flat_map(|block| block.in_pieces(dataset));
        blocks.chain(tables).chain(Self::ranking(meta, meta.vertices)).collect()
    }

    /// The one of those that this lies in.
    pub fn unit(&self, meta: &Meta) -> Self {
        let Some((table, rows)) = self.rows().filter(|(table, _)| *table != Table::Ranking) else {
            return self.clone();
        };
        let has_first = |unit: &Self| unit.rows().is_some_and(|(_, its)| its.contains(&rows.start));
        Self::tile_rows(meta, table, meta.tile_of(rows.start)).find(has_first).unwrap_or_else(|| self.clone())
    }

    /// Its tile, if it is only some rows of a [unit](Self::unit). The source must send all of that to have them checked.
    pub fn tile_around(&self, meta: &Meta) -> Option<TileId> {
        self.rows().filter(|_| self.unit(meta) != *self).map(|(_, rows)| meta.tile_of(rows.start))
    }

    /// What a mirror of a vertex needs.
    pub fn vertex(id: u32) -> impl Iterator<Item = Self> {
        mirror_rows::TABLES.into_iter().map(move |table| Self(Kind::Rows(table, id..id + 1)))
    }

    /// What [`Dataset::hubs`] reads to find the `count` vertices of greatest degree.
    pub fn ranking(meta: &Meta, count: u64) -> impl Iterator<Item = Self> + use<> {
        let blocks = meta.ranking_blocks().take(count as usize / STACK_ROWS + 1);
        blocks.map(|rows| Self(Kind::Rows(Table::Ranking, rows)))
    }

    /// Checks parts that came over the network: the dataset has them, and they are one of [`batches`].
    pub fn check_batch(dataset: &Dataset, parts: &[Self]) -> Result<()> {
        ensure!(parts.iter().all(|part| part.is_in(dataset)), "the dataset has no such parts");
        ensure!(parts.iter().all(|part| part.pieces(dataset).is_empty()), "a large part goes in pieces");
        ensure!(batches(dataset, parts).nth(1).is_none(), "too many parts for one batch");
        Ok(())
    }

    /// The part that this is a piece of, or else itself.
    pub fn whole(&self) -> Self {
        match self.0 {
            Kind::Piece(Some(direction), tile, _) => Self(Kind::Edges(direction, tile)),
            Kind::Piece(None, tile, _) => Self(Kind::Pairs(tile)),
            _ => self.clone(),
        }
    }

    /// The pieces that it travels in, if it is too large for a batch.
    fn pieces(&self, dataset: &Dataset) -> Vec<Self> {
        let (direction, tile) = match self.0 {
            Kind::Edges(direction, tile) => (Some(direction), tile),
            Kind::Pairs(tile) => (None, tile),
            Kind::Rows(..) | Kind::Piece(..) => return Vec::new(),
        };
        let count = self.bytes(dataset).div_ceil(BATCH_BYTES) as u32;
        (0..count).filter(|_| count > 1).map(|at| Self(Kind::Piece(direction, tile, at))).collect()
    }

    /// Those pieces, or else itself.
    pub(crate) fn in_pieces(self, dataset: &Dataset) -> Vec<Self> {
        Some(self.pieces(dataset)).filter(|pieces| !pieces.is_empty()).unwrap_or_else(|| vec![self])
    }

    pub(crate) fn rows(&self) -> Option<(Table, Range<u32>)> {
        if let Kind::Rows(table, rows) = &self.0 { Some((*table, rows.clone())) } else { None }
    }

    /// The file of blocks that it lies in and its tile, unless it is rows.
    pub(crate) fn block<'d>(&self, dataset: &'d Dataset) -> Option<(&'d Adjacency, TileId)> {
        match self.0 {
            Kind::Rows(..) => None,
            Kind::Edges(way, tile) | Kind::Piece(Some(way), tile, _) => Some((dataset.adjacency(way), tile)),
            Kind::Pairs(tile) | Kind::Piece(None, tile, _) => Some((dataset.pair_blocks(), tile)),
        }
    }

    fn is_in(&self, dataset: &Dataset) -> bool {
        let meta = dataset.meta();
        match &self.0 {
            Kind::Rows(_, rows) => {
                !rows.is_empty() && rows.len() <= STACK_ROWS && u64::from(rows.end) <= meta.vertices
            }
            Kind::Edges(direction, tile) => {
                Direction::stored(meta).contains(direction) && tile.0 < meta.tiles()
            }
            Kind::Pairs(tile) => meta.pairs.is_some() && tile.0 < meta.tiles(),
            Kind::Piece(..) => self.whole().is_in(dataset) && self.whole().pieces(dataset).contains(self),
        }
    }

    /// The file that holds this part.
    pub fn file_name(&self) -> &'static str {
        match &self.0 {
            Kind::Rows(table, _) => table.file_name(),
            Kind::Edges(direction, _) | Kind::Piece(Some(direction), ..) => direction.file_name(),
            Kind::Pairs(_) | Kind::Piece(None, ..) => PAIRS_FILE,
        }
    }

    /// The stretches of that file which, joined, are this part's bytes.
    pub fn spans(&self, dataset: &Dataset) -> Vec<Range<u64>> {
        match &self.0 {
            Kind::Rows(table, rows) => table.spans(dataset.meta(), rows).into(),
            Kind::Edges(direction, tile) => vec![dataset.adjacency(*direction).span(dataset.meta(), *tile)],
            Kind::Pairs(tile) => vec![dataset.pair_blocks().pair_span(*tile)],
            &Kind::Piece(.., at) => {
                let piece = |whole: Range<u64>| {
                    let start = whole.start + u64::from(at) * BATCH_BYTES;
                    start..whole.end.min(start + BATCH_BYTES)
                };
                self.whole().spans(dataset).into_iter().map(piece).collect()
            }
        }
    }

    /// The number of those bytes.
    pub fn bytes(&self, dataset: &Dataset) -> u64 {
        self.spans(dataset).iter().map(|span| span.end - span.start).sum()
    }

    fn is_intact(&self, dataset: &Dataset, bytes: &[u8]) -> bool {
        match &self.0 {
            Kind::Rows(table, rows) => {
                let (data, sums) = bytes.split_at(bytes.len() - 4 * rows.len());
                let mut each = data
                    .chunks(table.row_bytes(dataset.meta()) as usize)
                    .zip(sums.chunks(4))
                    .zip(rows.clone());
                each.all(|((row, sum), id)| dataset.row_checksum(id, row) == pod_read_unaligned::<u32>(sum))
            }
            Kind::Edges(..) | Kind::Pairs(_) => self
                .block(dataset)
                .is_some_and(|(file, tile)| checksum(tile.0, &[bytes]) == file.checksum(tile)),
            // Whoever asks for it tests all the pieces together.
            Kind::Piece(..) => true,
        }
    }

    /// The name that this part's tags go by, and the numbers of the rows, the tile or the piece that they are for.
    pub(crate) fn tagged(&self, dataset: &Dataset) -> (String, Range<u32>) {
        let name = self.file_name().to_owned();
        match &self.0 {
            Kind::Rows(_, rows) => (name, rows.clone()),
            Kind::Edges(_, tile) | Kind::Pairs(tile) => (name, tile.0..tile.0 + 1),
            &Kind::Piece(.., at) => {
                // No stretch of a piece's length has the start of two first pieces, or of two later ones.
                let number = 2 * (self.spans(dataset)[0].start / BATCH_BYTES) as u32 + u32::from(at == 0);
                (name + ".pieces", number..number + 1)
            }
        }
    }

    /// Calls `work` with what tags cover of this part's `bytes`.
    fn with_units<T>(&self, dataset: &Dataset, bytes: &[u8], work: impl FnOnce(&Units) -> T) -> T {
        let (file_name, numbers) = &self.tagged(dataset);
        work(&Units { file_name, first: numbers.start, count: numbers.len(), bytes: self.content(bytes) })
    }

    /// Its `bytes` without the checksums of rows.
    fn content<'b>(&self, bytes: &'b [u8]) -> &'b [u8] {
        &bytes[..bytes.len() - self.rows().map_or(0, |(_, rows)| 4 * rows.len())]
    }

    pub(crate) fn digest(&self, bytes: &[u8]) -> PartDigest {
        Sha256::digest(self.content(bytes)).into()
    }

    pub(crate) fn damaged(&self) -> Corrupt {
        Corrupt(format!("{:?} of {} arrived damaged", self.0, self.file_name()))
    }

    /// Visits each of `parts` with its share of what an [`Origin`] gave for them, if that is intact.
    pub(crate) fn each_of(
        dataset: &Dataset,
        parts: &[Self],
        mut bytes: &[u8],
        mut visit: impl FnMut(&Self, &[u8]) -> Result<()>,
    ) -> Result<()> {
        parts.iter().try_for_each(|part| {
            let own =
                bytes.split_off(..part.bytes(dataset) as usize).filter(|own| part.is_intact(dataset, own));
            visit(part, own.ok_or_else(|| part.damaged())?)
        })
    }

    /// Appends this part's bytes, if they are there and intact.
    fn read(&self, dataset: &Dataset, onto: &mut Vec<u8>) -> Result<()> {
        let file = match &self.0 {
            Kind::Rows(table, _) => dataset.table_file(*table),
            _ => self.block(dataset).expect("it is not rows").0.file(),
        };
        let start = onto.len();
        for span in self.spans(dataset) {
            let held = onto.len();
            onto.resize(held + (span.end - span.start) as usize, 0);
            file.read_at(span.start, &mut onto[held..])?;
        }
        if !self.is_intact(dataset, &onto[start..]) {
            return Err(file.corrupt(format_args!("{:?} is missing or fails its checksum", self.0)));
        }
        Ok(())
    }
}

/// Somewhere to copy a dataset from. What it returns may be damaged. One that may forge needs a [`Digests::guard`].
pub trait Origin {
    /// The whole of the manifest or of the index, which every copy has.
    fn header_file(&self, name: &str) -> Result<Vec<u8>>;

    /// The bytes of one batch of parts, joined. `copy` is the dataset that they are for.
    fn parts(&self, copy: &Dataset, parts: &[Part]) -> Result<Vec<u8>>;

    /// What the dataset there says about itself, and a digest of that which also covers its preparation.
    fn describe(&self) -> Result<(Meta, String)> {
        let manifest = self.header_file(MANIFEST_FILE)?;
        Ok((parse_meta(&manifest)?, format!("{:x}", Sha256::digest(&manifest))))
    }
}

impl Origin for Dataset {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        match name {
            MANIFEST_FILE => self.manifest(),
            INDEX_FILE => Ok(self.index()),
            _ => bail!("{name} is not a header file"),
        }
    }

    fn parts(&self, copy: &Dataset, parts: &[Part]) -> Result<Vec<u8>> {
        ensure!(
            copy.meta().fingerprint == self.meta().fingerprint,
            "{} holds another dataset",
            self.folder().display()
        );
        Part::check_batch(self, parts)?;
        let mut bytes = room_for(copy, parts);
        parts.iter().try_for_each(|part| part.read(self, &mut bytes))?;
        Ok(bytes)
    }
}

fn room_for(dataset: &Dataset, parts: &[Part]) -> Vec<u8> {
    Vec::with_capacity(parts.iter().map(|part| part.bytes(dataset) as usize).sum())
}

/// Cuts `parts` into batches for [`PartialCopy::fetch`]. A large part is a batch by itself.
pub fn batches<'a>(dataset: &'a Dataset, mut parts: &'a [Part]) -> impl Iterator<Item = &'a [Part]> {
    std::iter::from_fn(move || {
        let mut total_bytes = 0;
        let fitting = parts.iter().take(BATCH_PARTS).take_while(|part| {
            total_bytes += part.bytes(dataset);
            total_bytes <= BATCH_BYTES
        });
        let batch;
        (batch, parts) = parts.split_at_checked(fitting.count().max(1))?;
        Some(batch)
    })
}

/// The neighbour lists of one batch of [`Part::edges`], straight from an origin that has a [guard](Digests::guard).
pub fn fetch_lists(dataset: &Dataset, batch: &[Part], origin: &dyn Origin) -> Result<Vec<TileEdges>> {
    let tile_of = |part: &Part| part.block(dataset).expect("it is edges");
    let wanted_bytes = |part: &Part| {
        let (file, tile) = tile_of(part);
        8 * (dataset.meta().tile_range(tile).len() + 1)
            + 4 * (file.edges(tile).end - file.edges(tile).start) as usize
    };
    let pieces = batch[0].pieces(dataset);
    let mut bytes = if pieces.is_empty() { origin.parts(dataset, batch)? } else { Vec::new() };
    for piece in pieces.chunks(1).take(wanted_bytes(&batch[0]).div_ceil(BATCH_BYTES as usize)) {
        bytes.try_reserve_exact(BATCH_BYTES as usize).context("no memory for a tile's edges")?;
        bytes.extend(origin.parts(dataset, piece)?);
    }
    let mut start = 0;
    let lists = |part: &Part| {
        let own = bytes.get(start..start + wanted_bytes(part));
        start += part.bytes(dataset) as usize;
        Ok(own
            .and_then(|own| TileEdges::lists_of(dataset.meta(), tile_of(part).1, own))
            .ok_or_else(|| part.damaged())?)
    };
    batch.iter().map(lists).collect()
}

/// A folder that holds some of a dataset. Threads and processes may read it while it is being filled.
#[derive(Debug)]
pub struct PartialCopy {
    dataset: Dataset,
    tags: Tags,
    written: OpenFiles,
    digests: OnceLock<Digests>,
    is_audited: bool,
}

/// A copy passes on only what it has itself fetched.
impl Origin for PartialCopy {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        let bytes = match name {
            DIGESTS_FILE => stratum_base::input::read_plain(&self.dataset.folder().join(name))
                .context("it has no digests")?,
            _ => self.dataset.header_file(name)?,
        };
        ensure!(self.tags.matches(&Units::whole(name, &bytes)), "its {name} was not fetched by this run");
        Ok(bytes)
    }

    fn parts(&self, copy: &Dataset, parts: &[Part]) -> Result<Vec<u8>> {
        ensure!(copy.meta().fingerprint == self.dataset.meta().fingerprint, "it has another dataset");
        Part::check_batch(copy, parts)?;
        let (mut bytes, nearby) = (room_for(copy, parts), &mut Nearby::default());
        parts.iter().try_for_each(|part| self.read(part, &mut bytes, nearby))?;
        Ok(bytes)
    }
}

impl PartialCopy {
    /// Opens the copy in `folder`, if it was started with this fingerprint and this secret.
    pub fn resume(folder: &Path, fingerprint: &str, secret: &[u8]) -> Result<Self> {
        let dataset = Dataset::open(folder).map_err(|error| Corrupt(error.to_string()))?;
        ensure!(dataset.meta().fingerprint == fingerprint, "{} holds another dataset", folder.display());
        let tags = Tags::new(folder, fingerprint, secret);
        let copy = Self {
            dataset,
            tags,
            written: OpenFiles::default(),
            digests: OnceLock::new(),
            is_audited: false,
        };
        HEADER_FILES.iter().try_for_each(|name| copy.header_file(name).map(drop))?;
        Ok(copy)
    }

    /// Replaces whatever is in `folder` by a copy that has only the header files.
    pub fn start(folder: &Path, fingerprint: &str, secret: &[u8], origin: &dyn Origin) -> Result<Self> {
        let (manifest, index) = (origin.header_file(MANIFEST_FILE)?, origin.header_file(INDEX_FILE)?);
        let meta = parse_meta(&manifest)?;
        ensure!(meta.fingerprint == fingerprint, "it has another dataset");
        let tags = Tags::new(folder, fingerprint, secret);
        create_empty(folder, &meta, &tags, &manifest, &index).context(Unwritable(folder.to_owned()))?;
        Self::resume(folder, fingerprint, secret)
    }

    /// For a copy that was also filled without a guard, so that a tag does not show a part to be true. Once it has digests,
    /// a part that they do not cover counts as missing.
    pub fn audited(self) -> Self {
        Self { is_audited: true, ..self }
    }

    /// The copy, for reading.
    pub fn dataset(&self) -> &Dataset {
        &self.dataset
    }

    /// The digests that it was given to keep, if they are still there.
    pub fn digests(&self) -> Option<&Digests> {
        self.digests.get().or_else(|| {
            let read = Digests::from_bytes(&self.header_file(DIGESTS_FILE).ok()?).ok()?;
            Some(self.digests.get_or_init(|| read))
        })
    }

    /// Keeps the dataset's digests, to guard its own fetches and to pass on.
    pub fn keep_digests(&self, digests: Digests) -> Result<&Digests> {
        let (folder, digests) = (self.dataset.folder(), self.digests.get_or_init(|| digests));
        let stored = store_header(folder, &self.tags, DIGESTS_FILE, &digests.to_bytes());
        stored.map(|()| digests).context(Unwritable(folder.to_owned()))
    }

    /// Those of `parts` that are absent, damaged or forged. It reads all the others.
    pub fn missing(&self, parts: impl IntoIterator<Item = Part>) -> Vec<Part> {
        let (mut bytes, nearby) = (Vec::new(), &mut Nearby::default());
        let is_missing = |part: &Part| {
            part.clone().in_pieces(&self.dataset).iter().any(|piece| {
                bytes.clear();
                !self.read_if_tagged(piece, &mut bytes, nearby).unwrap_or(false)
            })
        };
        parts.into_iter().filter(is_missing).collect()
    }

    fn read(&self, part: &Part, onto: &mut Vec<u8>, nearby: &mut Nearby) -> Result<()> {
        let forged = || Corrupt(format!("{:?} of {} was not fetched by this run", part.0, part.file_name()));
        ensure!(self.read_if_tagged(part, onto, nearby)?, forged());
        Ok(())
    }

    /// Returns whether it was. An error for each absent row would take longer than fetching it.
    fn read_if_tagged(&self, part: &Part, onto: &mut Vec<u8>, nearby: &mut Nearby) -> Result<bool> {
        let start = onto.len();
        let is_tagged = if let Some((packed, offset)) = self.packed_at(part, nearby) {
            let end = start + part.bytes(&self.dataset) as usize;
            let mut tag = [0; TAG_BYTES];
            onto.resize(end, 0);
            packed.read(offset, &mut [&mut onto[start..], &mut tag], nearby)?;
            part.is_intact(&self.dataset, &onto[start..]) && tag == *self.tags_of(part, &onto[start..])
        } else {
            let (name, numbers) = part.tagged(&self.dataset);
            !self.tags.are_absent(&name, numbers) && {
                part.read(&self.dataset, onto)?;
                part.with_units(&self.dataset, &onto[start..], |it| self.tags.matches(it))
            }
        };
        if is_tagged
            && self.is_audited
            && let Some(digests) = self.digests()
        {
            digests.check_part(&self.dataset, part, &onto[start..])?;
        }
        Ok(is_tagged)
    }

    fn tags_of(&self, part: &Part, bytes: &[u8]) -> Vec<u8> {
        part.with_units(&self.dataset, bytes, |it| self.tags.compute(it))
    }

    /// Where a part belongs, if it is a mirror's row that is packed.
    fn packed_at(&self, part: &Part, nearby: &mut Nearby) -> Option<(&MirrorRows, u64)> {
        let is_mirror =
            |(_, rows): &(_, Range<u32>)| rows.len() == 1 && part.unit(self.dataset.meta()) != *part;
        part.rows()
            .filter(is_mirror)
            .and_then(|(table, rows)| self.dataset.packed_at(table, rows.start, nearby))
    }

    /// Makes room to pack these vertices' rows too. It serves those who open the copy afterwards.
    pub fn add_mirrors(&self, mirrors: &[u32]) -> Result<()> {
        self.pack_mirrors(|held| [held, mirrors].concat())
    }

    /// Frees the disk of all packed rows but these vertices'.
    pub fn keep_mirrors(&self, mirrors: Vec<u32>) -> Result<()> {
        self.pack_mirrors(|_| mirrors)
    }

    fn pack_mirrors(&self, choose: impl FnOnce(&[u32]) -> Vec<u32>) -> Result<()> {
        let (meta, old) = (self.dataset.meta(), self.dataset.mirror_rows.as_ref());
        let held = old.map_or(Some(Vec::new()), |it| it.ids(meta, &self.tags));
        let mut ids = choose(held.as_deref().unwrap_or_default());
        ids.sort_unstable();
        ids.dedup();
        if held.is_some_and(|held| held == ids) {
            return Ok(());
        }
        let path = self.dataset.folder().join(MIRRORS_FILE);
        let draft = path.with_extension("new");
        _ = fs::remove_file(&draft);
        File::create_new(&draft)
            .and_then(|file| MirrorRows::create(file, meta, &self.tags, &ids, old))
            .and_then(|()| fs::rename(&draft, &path))
            .context(Unwritable(path))
    }

    /// Fetches, checks and stores one of [`batches`].
    pub fn fetch(&self, batch: &[Part], origin: &dyn Origin) -> Result<()> {
        let dataset = &self.dataset;
        if let [part] = batch
            && !part.pieces(dataset).is_empty()
        {
            return self.fetch_in_pieces(part, origin);
        }
        // Packed rows that follow each other are written together.
        let (mut runs, nearby) = (Vec::<(u64, Vec<u8>)>::new(), &mut Nearby::default());
        Part::each_of(dataset, batch, &origin.parts(dataset, batch)?, |part, bytes| {
            if let Some((_, offset)) = self.packed_at(part, nearby) {
                let field = [bytes, &self.tags_of(part, bytes)].concat();
                match runs.last_mut().filter(|(start, run)| start + run.len() as u64 == offset) {
                    Some((_, run)) => run.extend(field),
                    None => runs.push((offset, field)),
                }
                return Ok(());
            }
            part.with_units(dataset, bytes, |it| self.tags.write(it))
                .with_context(|| self.unwritable(part))?;
            self.store(part, bytes)
        })?;
        let store =
            |(offset, run): &(u64, Vec<u8>)| self.for_writing(MIRRORS_FILE)?.write_all_at(run, *offset);
        runs.iter().try_for_each(store).with_context(|| Unwritable(dataset.folder().join(MIRRORS_FILE)))
    }

    /// Pieces that are here and good stay, so that a bad origin cannot spoil what a node may be reading.
    fn fetch_in_pieces(&self, part: &Part, origin: &dyn Origin) -> Result<()> {
        let (dataset, mut tags) = (&self.dataset, Vec::new());
        let (file, tile) = part.block(dataset).expect("only a block has pieces");
        let mut checksum = Checksum::at(tile.0);
        for piece in part.pieces(dataset) {
            let mut bytes = Vec::new();
            if self.read(&piece, &mut bytes, &mut Nearby::default()).is_err() {
                bytes = origin.parts(dataset, std::slice::from_ref(&piece))?;
                ensure!(bytes.len() as u64 == piece.bytes(dataset), part.damaged());
                self.store(&piece, &bytes)?;
                tags.push((piece.tagged(dataset), self.tags_of(&piece, &bytes)));
            }
            checksum.update(&bytes);
        }
        ensure!(checksum.finish() == file.checksum(tile), part.damaged());
        let mut each = tags.iter();
        each.try_for_each(|((name, numbers), tag)| self.tags.write_computed(name, numbers.start, tag))
            .with_context(|| self.unwritable(part))
    }

    fn unwritable(&self, part: &Part) -> Unwritable {
        Unwritable(self.dataset.folder().join(part.file_name()))
    }

    fn for_writing(&self, name: &str) -> std::io::Result<Arc<File>> {
        self.written.get(name, || File::options().write(true).open(self.dataset.folder().join(name)))
    }

    fn store(&self, part: &Part, mut bytes: &[u8]) -> Result<()> {
        let mut write = || {
            let file = self.for_writing(part.file_name())?;
            part.spans(&self.dataset).into_iter().try_for_each(|span| {
                let piece;
                (piece, bytes) = bytes.split_at((span.end - span.start) as usize);
                file.write_all_at(piece, span.start)
            })
        };
        write().with_context(|| self.unwritable(part))
    }

    /// Frees the disk of all but `kept`, in the files that those parts lie in.
    pub fn keep_only(&self, kept: impl IntoIterator<Item = Part>) -> std::io::Result<()> {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for part in kept {
            // The tags of pieces are too few to be worth freeing.
            let (name, numbers) = part.tagged(&self.dataset);
            let (tags, span) = self.tags.place(&name, numbers);
            files.entry(tags).or_default().push(span);
            files
                .entry(self.dataset.folder().join(part.file_name()))
                .or_default()
                .extend(part.spans(&self.dataset));
        }
        files
            .into_iter()
            .filter(|(path, _)| path.exists())
            .try_for_each(|(path, spans)| punch_between(&path, spans))
    }

    /// The hubs that have an edge with any of `tiles`, by id. The ranking and those tiles must have been checked.
    pub fn hubs_next_to(&self, tiles: &[TileId], hub_degree: u64) -> Result<Vec<u32>> {
        let meta = self.dataset.meta();
        let mut is_neighbour = vec![0u64; meta.vertices.div_ceil(64) as usize];
        for &tile in tiles {
            for &direction in Direction::stored(meta) {
                let mark = |id: u32| is_neighbour[id as usize / 64] |= 1 << (id % 64);
                self.dataset.adjacency(direction).each_neighbour(meta, tile, mark)?;
            }
        }
        let hubs = self.dataset.hubs(hub_degree)?.into_iter().map(|(id, _)| id);
        Ok(hubs.filter(|&id| is_neighbour[id as usize / 64] >> (id % 64) & 1 == 1).collect())
    }
}

/// Makes a hole of every block of a file that none of the `kept` spans touches.
fn punch_between(path: &Path, mut kept: Vec<Range<u64>>) -> std::io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let (length, mut start) = (file.metadata()?.len(), 0);
    kept.sort_unstable_by_key(|span| span.start);
    for span in kept.into_iter().chain(std::iter::once(length..length)) {
        let end = span.start / BLOCK_BYTES * BLOCK_BYTES;
        if start < end && rustix::fs::seek(&file, SeekFrom::Data(start)).is_ok_and(|data| data < end) {
            let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            rustix::fs::fallocate(&file, hole, start, end - start)?;
        }
        start = start.max(span.end.next_multiple_of(BLOCK_BYTES));
    }
    Ok(())
}

fn parse_meta(manifest: &[u8]) -> Result<Meta> {
    Ok(Manifest::parse(manifest).context(MANIFEST_FILE)?.meta)
}

/// The name and length of each file that parts lie in.
pub fn data_files(meta: &Meta) -> impl Iterator<Item = (&'static str, u64)> {
    let tables = Table::ALL.map(|table| (table.file_name(), table.file_bytes(meta)));
    block_files(meta).map(|(name, _, bytes)| (name, bytes)).chain(tables)
}

/// Makes the files of a copy that has no parts yet.
fn create_empty(
    folder: &Path,
    meta: &Meta,
    tags: &Tags,
    manifest: &[u8],
    index: &[u8],
) -> std::io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    fs::create_dir_all(folder)?;
    for (name, bytes) in data_files(meta) {
        File::create(folder.join(name))?.set_len(bytes)?;
    }
    store_header(folder, tags, INDEX_FILE, index)?;
    store_header(folder, tags, MANIFEST_FILE, manifest)
}

fn store_header(folder: &Path, tags: &Tags, name: &str, bytes: &[u8]) -> std::io::Result<()> {
    tags.write(&Units::whole(name, bytes)).and_then(|()| fs::write(folder.join(name), bytes))
}
