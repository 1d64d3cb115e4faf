//! Reading a dataset. Nothing is mapped and nothing is cached, so a reader's memory is its own buffers and
//! 12 bytes a tile.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{ErrorKind, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytemuck::{Pod, cast_slice_mut};
use stratum_base::{BadInput, TileId, bad_input, private, progress};

use crate::adjacency::{Adjacency, INDEX_FILE, index_bytes};
use crate::hidden::recover;
use crate::meta::{MANIFEST_FILE, MAX_MANIFEST_BYTES, Manifest};
use crate::mirror_rows::{MIRRORS_FILE, MirrorRows};
use crate::names::{FromStart, NAME_FILES, NAME_LIST_FILE};
use crate::summary::{SUMMARY_FILE, Summary};
use crate::table::{DataFile, Folder, STACK_ROWS, Table, checksum, open_at_once, salted};
use crate::{Candidate, Direction, Labels, Meta, Nearby, PART_DIGESTS_FILE, PairEnd, TileEdges};

/// What is known of a vertex besides its features and label.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Vertex {
    /// Its position in the source that was imported.
    pub original_id: u32,
    /// Edges that end here, loops and repeats included.
    pub in_degree: u32,
    /// Edges that start here, loops and repeats included.
    pub out_degree: u32,
    /// Edges from the vertex to itself.
    pub self_loops: u32,
    /// The masks that it is in: any of [`Self::TRAIN`], [`Self::VAL`] and [`Self::TEST`].
    pub split: u8,
    /// Its `node_type`, if the dataset [has them](Meta::has_kinds) here.
    pub kind: u8,
}

impl Vertex {
    /// The flag of training vertices.
    pub const TRAIN: u8 = 1;
    /// The flag of validation vertices.
    pub const VAL: u8 = 2;
    /// The flag of test vertices.
    pub const TEST: u8 = 4;
    /// In a [subgraph](crate::sampler::Subgraph), the flag of vertices whose loss does not count. It is never stored.
    pub const CONTEXT: u8 = 8;

    /// The degree by which hubs are chosen.
    pub fn degree(&self) -> u64 {
        u64::from(self.in_degree) + u64::from(self.out_degree)
    }
}

/// An open dataset, whole or partial. A read of something absent or damaged fails with
/// [`stratum_base::Corrupt`]; a range out of bounds or a buffer of the wrong size panics.
///
/// All of its files are opened at once, so it stays the same dataset whatever then happens to their names.
#[derive(Debug)]
pub struct Dataset {
    folder: PathBuf,
    meta: Meta,
    row_salt: u32,
    tables: Vec<DataFile>,
    adjacencies: Vec<Adjacency>,
    manifest: File,
    index: DataFile,
    /// Only a partial copy has these.
    pub(crate) mirror_rows: Option<MirrorRows>,
    pub(crate) lists_names: bool,
    pub(crate) needs_seal: bool,
    /// Those that it has of the files that are only ever read from start to end.
    pub(crate) whole_files: BTreeMap<&'static str, File>,
    pub(crate) summary: std::sync::OnceLock<Summary>,
    pub(crate) name_digests: std::sync::OnceLock<BTreeMap<String, String>>,
}

impl Dataset {
    /// Opens the dataset in `folder`. One that is absent or cut short is [`BadInput`].
    pub fn open(folder: &Path) -> Result<Self> {
        let place = folder.display();
        if !folder.join(MANIFEST_FILE).exists() && !recover(folder) {
            bad_input!("there is no dataset at {place}; make one with `stratum import SOURCE {place}`");
        }
        Self::open_files(Folder { path: folder, opener: open_at_once }).map_err(|error| {
            BadInput(format!("the dataset at {place} is damaged: {error:#}; import or copy it again")).into()
        })
    }

    /// The same on a machine where the path is only hoped to be the user's dataset. It fails if another user may have
    /// put any of the files there.
    pub fn open_not_planted(folder: &Path) -> Result<Self> {
        Self::open_files(Folder { path: folder, opener: private::open_not_planted })
    }

    fn open_files(folder: Folder) -> Result<Self> {
        let manifest = folder.open(MANIFEST_FILE).context(MANIFEST_FILE)?;
        let Manifest { meta, index_checksum, row_salt, lists_names, needs_seal, .. } =
            Manifest::parse(&read_manifest(&manifest)?).context(MANIFEST_FILE)?;
        let open_table = |table: &Table| DataFile::open(folder, table.file_name(), table.file_bytes(&meta));
        let tables = Table::ALL.iter().map(open_table).collect::<Result<_>>()?;
        let index = DataFile::open(folder, INDEX_FILE, index_bytes(&meta))?;
        let open_whole = |name| match folder.open(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            opened => Some(opened.map(|file| (name, file)).context(name)),
        };
        Ok(Self {
            adjacencies: Adjacency::open_all(folder, &meta, &index, index_checksum)?,
            whole_files: NAME_FILES
                .into_iter()
                .chain([NAME_LIST_FILE, SUMMARY_FILE, PART_DIGESTS_FILE])
                .filter_map(open_whole)
                .collect::<Result<_>>()?,
            mirror_rows: folder.open(MIRRORS_FILE).ok().map(MirrorRows),
            name_digests: Default::default(),
            summary: Default::default(),
            lists_names,
            needs_seal,
            manifest,
            index,
            tables,
            meta,
            row_salt,
            folder: folder.path.to_owned(),
        })
    }

    /// The bytes of its manifest.
    pub(crate) fn manifest(&self) -> Result<Vec<u8>> {
        read_manifest(&self.manifest)
    }

    /// Whether it was opened with this manifest.
    pub(crate) fn is_described_by(&self, manifest: &[u8]) -> bool {
        Manifest::parse(manifest).is_ok_and(|it| it.meta == self.meta && it.row_salt == self.row_salt)
    }

    /// The bytes of its index, as they were when it was opened.
    pub(crate) fn index(&self) -> Vec<u8> {
        Vec::from_iter(self.adjacencies.iter().map(Adjacency::index_bytes)).concat()
    }

    /// The dataset's sizes and identity.
    pub fn meta(&self) -> &Meta {
        &self.meta
    }

    /// The number of edges of a tile. It reads nothing, and is known for absent tiles too.
    pub fn tile_edge_count(&self, tile: TileId, direction: Direction) -> u64 {
        let edges = self.adjacency(direction).edges(tile);
        edges.end - edges.start
    }

    /// The bytes of the edges into and out of a tile. It reads nothing either.
    pub fn tile_edge_bytes(&self, tile: TileId) -> u64 {
        let edges = self.tile_edge_count(tile, Direction::In) + self.tile_edge_count(tile, Direction::Out);
        edges * self.meta.edge_bytes()
    }

    /// Reads a tile's neighbour lists, reusing the buffers of `into`.
    pub fn read_edges(&self, tile: TileId, direction: Direction, into: &mut TileEdges) -> Result<()> {
        self.adjacency(direction).read(&self.meta, tile, into)
    }

    /// Reads the ends of pairs at a tile's vertices, reusing `into`. The dataset must have pairs.
    pub fn read_pairs(&self, tile: TileId, into: &mut Vec<PairEnd>) -> Result<()> {
        self.pair_blocks().read_pairs(tile, into)?;
        let (rows, pairs) = (self.meta.tile_range(tile), self.meta.pairs.as_ref().expect("it has pairs"));
        let fits = |end: &PairEnd| {
            rows.contains(&end.vertex)
                && u64::from(end.partner) < self.meta.vertices
                && end.pair_type() < pairs.types.max(1) as usize
                && pairs.has(end.answer(), true)
        };
        if into.len() as u64 > pairs.most_tile_ends || !into.iter().all(fits) {
            return Err(self
                .pair_blocks()
                .file()
                .corrupt(format_args!("tile {tile} has a pair out of range")));
        }
        Ok(())
    }

    /// Reads the kind and rank of a tile's vertices. The dataset must have pairs.
    pub fn read_candidates(&self, tile: TileId) -> Result<Vec<Candidate>> {
        let rows = self.meta.tile_range(tile);
        let mut candidates = vec![Candidate::default(); rows.len()];
        self.read_table(Table::Labels, rows, &mut candidates).map(|()| candidates)
    }

    /// Which kinds of head and tail are paired, by which type. It reads all pairs.
    pub fn pairings(&self) -> Result<BTreeSet<([u32; 2], usize)>> {
        let (mut ends, mut all) = (Vec::new(), BTreeSet::new());
        for tile in (0..self.meta.tiles()).map(TileId).filter(|_| self.meta.pairs.is_some()) {
            let (own, first) = (self.read_candidates(tile)?, self.meta.tile_range(tile).start);
            self.read_pairs(tile, &mut ends)?;
            let kinds = |end: &PairEnd| [own[(end.vertex - first) as usize].kind, end.answer().kind];
            all.extend(ends.iter().filter(|end| !end.is_tail()).map(|end| (kinds(end), end.pair_type())));
        }
        Ok(all)
    }

    /// Reads one [`Vertex`] for each of `rows`.
    pub fn read_vertices(&self, rows: Range<u32>, into: &mut [Vertex]) -> Result<()> {
        self.read_mirrors_vertices(rows, into, None)
    }

    /// The same for one of many short runs of rows, which rise. A partial copy's packed ones are then read in blocks.
    pub fn read_mirrors_vertices(
        &self,
        rows: Range<u32>,
        into: &mut [Vertex],
        mut nearby: Option<&mut Nearby>,
    ) -> Result<()> {
        assert_eq!(into.len(), rows.len(), "the buffer must fit rows {rows:?}");
        let mut stored = [[0u32; 5]; STACK_ROWS];
        for (first, block) in rows.step_by(STACK_ROWS).zip(into.chunks_mut(STACK_ROWS)) {
            let rows = first..first + block.len() as u32;
            self.read_rows(Table::Vertices, rows, &mut stored[..block.len()], nearby.as_deref_mut())?;
            for (vertex, &[original_id, in_degree, out_degree, self_loops, split]) in
                block.iter_mut().zip(&stored)
            {
                *vertex = Vertex {
                    original_id,
                    in_degree,
                    out_degree,
                    self_loops,
                    split: split as u8,
                    kind: (split >> 8) as u8,
                };
            }
        }
        Ok(())
    }

    /// Reads `meta.features` numbers for each of `rows`.
    pub fn read_features(&self, rows: Range<u32>, into: &mut [f32]) -> Result<()> {
        self.read_mirrors_features(rows, into, None)
    }

    /// As [`Self::read_mirrors_vertices`].
    pub fn read_mirrors_features(
        &self,
        rows: Range<u32>,
        into: &mut [f32],
        nearby: Option<&mut Nearby>,
    ) -> Result<()> {
        let Some(window) = self.meta.feature_window else {
            return self.read_rows(Table::Features, rows, into, nearby);
        };
        assert_eq!(into.len(), rows.len() * self.meta.features, "the buffer must fit rows {rows:?}");
        self.read_rows(Table::Features, rows.clone(), &mut into[..rows.len() * (1 + window)], nearby)?;
        crate::window::expand(into, self.meta.features, window);
        Ok(())
    }

    /// Reads `meta.labels.width()` numbers for each of `rows`. An unlabelled vertex has zeros.
    pub fn read_labels(&self, rows: Range<u32>, into: &mut [f32]) -> Result<()> {
        self.read_mirrors_labels(rows, into, None)
    }

    /// As [`Self::read_mirrors_vertices`].
    pub fn read_mirrors_labels(
        &self,
        rows: Range<u32>,
        into: &mut [f32],
        nearby: Option<&mut Nearby>,
    ) -> Result<()> {
        self.read_rows(Table::Labels, rows, into, nearby)
    }

    /// The id and degree of each vertex whose degree is above `above_degree`, by id. It takes time in
    /// proportion to their number. A partial copy answers for its own threshold and any higher one.
    pub fn hubs(&self, above_degree: u64) -> Result<Vec<(u32, u64)>> {
        let (mut hubs, mut stored) = (Vec::new(), [[0u32; 3]; STACK_ROWS]);
        for rows in self.meta.ranking_blocks() {
            let stored = &mut stored[..rows.len()];
            self.read_table(Table::Ranking, rows.clone(), stored)?;
            let ranked = stored.iter().map(|&[id, ins, outs]| (id, u64::from(ins) + u64::from(outs)));
            hubs.try_reserve(rows.len()).context("no memory for the list of hubs")?;
            hubs.extend(ranked.take_while(|&(_, degree)| degree > above_degree));
            if hubs.len() < rows.end as usize {
                break;
            }
        }
        progress::bounded(|| hubs.sort_unstable());
        hubs.shrink_to_fit();
        Ok(hubs)
    }

    /// The degree of the vertex that so many others precede, by falling degree.
    pub fn degree_at_rank(&self, rank: u32) -> Result<u64> {
        let mut row = [0u32; 3];
        self.read_table(Table::Ranking, rank..rank + 1, &mut row)
            .map(|()| u64::from(row[1]) + u64::from(row[2]))
    }

    /// Where the dataset is.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// Every file but the manifest and the names.
    pub(crate) fn data_files(&self) -> impl Iterator<Item = &DataFile> {
        self.tables.iter().chain(self.adjacencies.iter().map(Adjacency::file)).chain([&self.index])
    }

    pub(crate) fn table_file(&self, table: Table) -> &DataFile {
        &self.tables[table as usize]
    }

    /// As [`Self::read_table`], which it leaves all rows to unless each is packed and intact.
    fn read_rows<T: Pod>(
        &self,
        table: Table,
        rows: Range<u32>,
        into: &mut [T],
        nearby: Option<&mut Nearby>,
    ) -> Result<()> {
        let are_packed = nearby.is_some_and(|nearby| {
            let each = cast_slice_mut(into).chunks_exact_mut(table.row_bytes(&self.meta) as usize);
            each.len() == rows.len()
                && each.zip(rows.clone()).all(|(row, id)| {
                    self.packed_at(table, id, nearby).is_some()
                        && self.read_mirror_row(table, id, row, nearby)
                        && self.is_in_range(table, row)
                })
        });
        if are_packed { Ok(()) } else { self.read_table(table, rows, into) }
    }

    /// Where a mirror's row belongs, unless its table has a checksum for it. A reader would then take that row.
    pub(crate) fn packed_at(&self, table: Table, id: u32, nearby: &mut Nearby) -> Option<(&MirrorRows, u64)> {
        let (packed, checksum) =
            (self.mirror_rows.as_ref()?, table.spans(&self.meta, &(id..id + 1))[1].start);
        let is_in_table = self.table_file(table).has_checksum_at(checksum, nearby).ok()?;
        (!is_in_table).then(|| Some((packed, packed.offset(&self.meta, table, id, nearby)?)))?
    }

    /// Reads and checks `rows`, which must fill `into` exactly.
    pub(crate) fn read_table<T: Pod>(&self, table: Table, rows: Range<u32>, into: &mut [T]) -> Result<()> {
        let (into, row_bytes): (&mut [u8], _) = (cast_slice_mut(into), table.row_bytes(&self.meta) as usize);
        assert!(u64::from(rows.end) <= self.meta.vertices, "rows {rows:?} of {}", self.meta.vertices);
        assert_eq!(into.len(), rows.len() * row_bytes, "the buffer must fit rows {rows:?} of {table:?}");
        let (file, [data, checksums]) = (self.table_file(table), table.spans(&self.meta, &rows));
        file.read_at(data.start, into)?;

        let mut stored = [0u32; STACK_ROWS];
        for (skipped, block) in (0..).step_by(STACK_ROWS).zip(into.chunks_mut(STACK_ROWS * row_bytes)) {
            let stored = &mut stored[..block.len() / row_bytes];
            file.read_at(checksums.start + 4 * u64::from(skipped), stored)?;
            for ((row, &stored), id) in block.chunks_mut(row_bytes).zip(&*stored).zip(rows.start + skipped..)
            {
                if self.row_checksum(id, row) != stored
                    && !self.read_mirror_row(table, id, row, &mut Nearby::default())
                {
                    return Err(file.corrupt(format_args!("row {id} is missing or fails its checksum")));
                }
                self.check_range(table, id, row)?;
            }
        }
        Ok(())
    }

    /// Reads a row that its table lacks, and returns whether it was there and intact.
    fn read_mirror_row(&self, table: Table, id: u32, row: &mut [u8], nearby: &mut Nearby) -> bool {
        let (mut stored, Some(packed)) = ([0; 4], &self.mirror_rows) else { return false };
        let offset = packed.offset(&self.meta, table, id, nearby);
        offset.is_some_and(|offset| packed.read(offset, &mut [row, &mut stored], nearby).is_ok())
            && self.row_checksum(id, row) == u32::from_ne_bytes(stored)
    }

    pub(crate) fn check_range(&self, table: Table, id: u32, row: &[u8]) -> Result<()> {
        if self.is_in_range(table, row) {
            return Ok(());
        }
        Err(self.table_file(table).corrupt(format_args!("row {id} has a number out of range")))
    }

    /// Whether the engine may index with a row's numbers. Anyone can make a checksum pass.
    fn is_in_range(&self, table: Table, row: &[u8]) -> bool {
        let word = |at: usize| bytemuck::pod_read_unaligned::<u32>(&row[4 * at..][..4]);
        let Meta { vertices, edges, labels, ref pairs, .. } = self.meta;
        let has_degrees = || u64::from(word(0)) < vertices && u64::from(word(1).max(word(2))) <= edges;
        match (table, labels, pairs) {
            (Table::Vertices, ..) => {
                has_degrees() && word(3) <= word(1).min(word(2)) && word(4) & !0xff07 == 0
            }
            (Table::Ranking, ..) => has_degrees(),
            (Table::Features, ..) => {
                self.meta.feature_window.is_none_or(|window| word(0) as usize + window <= self.meta.features)
            }
            (Table::Labels, Labels::Classes(count), _) => {
                (0.0..count as f32).contains(&f32::from_bits(word(0)))
            }
            (Table::Labels, _, Some(pairs)) => pairs.has(Candidate { kind: word(0), rank: word(1) }, false),
            _ => true,
        }
    }

    pub(crate) fn row_checksum(&self, id: u32, row: &[u8]) -> u32 {
        salted(checksum(id, &[row]), self.row_salt)
    }

    pub(crate) fn pair_blocks(&self) -> &Adjacency {
        &self.adjacencies[Direction::stored(&self.meta).len()]
    }

    pub(crate) fn adjacency(&self, direction: Direction) -> &Adjacency {
        &self.adjacencies[if self.meta.symmetric { 0 } else { direction as usize }]
    }
}

fn read_manifest(file: &File) -> Result<Vec<u8>> {
    let mut text = Vec::new();
    FromStart::new(file).take(MAX_MANIFEST_BYTES).read_to_end(&mut text)?;
    Ok(text)
}
