//! What a dataset's fingerprint is a hash of, and the check that its files still give it.
//!
//! It is the SHA-256 of the dataset's description, followed by the SHA-256 of each tile's block in the order of the
//! index, and then by that of each stretch of rows of each table. Anyone can make a checksum pass, and nobody this.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use anyhow::{Result, ensure};
use bytemuck::pod_read_unaligned;
use sha2::{Digest, Sha256};
use stratum_base::{BadInput, private};

use crate::adjacency::INDEX_FILE;
use crate::meta::MANIFEST_FILE;
use crate::pairs::{MAX_KINDS, PAIRS_FILE};
use crate::partial::{Origin, Part, batches};
use crate::table::{Checksum, DataFile, Table};
use crate::workspace::ranges;
use crate::{Candidate, Dataset, Digests, Meta, PairEnd, Pairs};

/// Tables are hashed in stretches of about this size, which is therefore part of the fingerprint's definition.
const STRETCH_BYTES: u64 = 1 << 20;

/// Begins a fingerprint, with what is known of a dataset before it is written.
pub(crate) fn begin(meta: &Meta) -> Result<Sha256> {
    let known =
        Meta { preparation: Default::default(), pairs: None, fingerprint: String::new(), ..meta.clone() };
    Ok(Sha256::new_with_prefix(serde_json::to_vec(&known)?))
}

/// The rows of a table that are hashed together.
pub(crate) fn stretches(meta: &Meta, table: Table) -> Vec<Range<u64>> {
    ranges(meta.vertices, stretch_rows(meta, table))
}

fn stretch_rows(meta: &Meta, table: Table) -> u64 {
    STRETCH_BYTES.div_ceil(table.row_bytes(meta))
}

pub(crate) fn forged(place: impl std::fmt::Display) -> BadInput {
    BadInput(format!(
        "the dataset at {place} is not what its fingerprint says: someone has changed its files since it was \
         imported. Import or copy it again, to where nobody else may write"
    ))
}

/// How a dataset's files are at one moment. Nobody can write to one and leave that as it was.
#[derive(Debug, PartialEq, Eq)]
pub struct Stamp {
    /// A hash of its description, and of each file's identity and time of change.
    pub digest: String,
    /// The latest of those times, in seconds since 1970.
    pub changed_at: i64,
    /// The size of all the files.
    pub bytes: u64,
}

impl Dataset {
    /// Reads all of the dataset from `origin`, which is called `place`, and calls `go_on` between reads. Only the header
    /// files are this copy's own.
    ///
    /// It fails with [`stratum_base::Corrupt`] where any reader would, and with [`stratum_base::BadInput`] if all
    /// checksums pass and the content is still not what the fingerprint says.
    pub fn check_fingerprint(
        &self,
        origin: &dyn Origin,
        place: &str,
        go_on: &dyn Fn() -> Result<()>,
    ) -> Result<Digests> {
        let manifest = self.manifest()?;
        let mut content = Content::begin(self)?;
        let digests = Digests::collect(|add| {
            add(MANIFEST_FILE, 0, &manifest);
            add(INDEX_FILE, 0, &self.index());
            for batch in batches(self, &Part::units(self)) {
                Part::each_of(self, batch, &origin.parts(self, batch)?, |unit, bytes| {
                    let (name, numbers) = unit.tagged(self);
                    add(&name, numbers.start, bytes);
                    content.add(unit, bytes)
                })?;
                go_on()?;
            }
            Ok(())
        })?;
        ensure!(self.is_described_by(&manifest) && content.gives_fingerprint(), forged(place));
        Ok(digests)
    }

    /// Fails unless its files are as they were at this [`Stamp::digest`]. From then on so does any read of a file that
    /// has been written to.
    pub fn hold_to(&self, stamp: &str) -> Result<()> {
        self.data_files().try_for_each(DataFile::pin)?;
        ensure!(
            self.stamp()?.digest == stamp,
            "{} has changed since it was checked",
            self.folder().display()
        );
        Ok(())
    }

    /// Has every later write show in the [`Stamp`]. One through a memory mapping does not while its page is dirty.
    pub fn flush_others_writes(&self) {
        let is_open = |file: &&DataFile| file.metadata().is_ok_and(|it| private::is_open_to_others(&it));
        // A file system that cannot be written refuses this.
        self.data_files().filter(is_open).for_each(|it| _ = it.sync());
    }

    /// The device and the inode of each file that it reads.
    pub fn inodes(&self) -> Result<Vec<(u64, u64)>> {
        self.data_files().map(|file| Ok(file.metadata().map(|it| (it.dev(), it.ino()))?)).collect()
    }

    /// How its files are now.
    pub fn stamp(&self) -> Result<Stamp> {
        let (mut state, mut changed_at, mut bytes) =
            (Sha256::new_with_prefix(serde_json::to_vec(self.meta())?), 0, 0);
        for file in self.data_files() {
            let found = file.metadata()?;
            state.update(format!("{:?}", (found.dev(), found.ino(), found.ctime(), found.ctime_nsec())));
            (changed_at, bytes) = (changed_at.max(found.ctime()), bytes + found.len());
        }
        Ok(Stamp { digest: format!("{:x}", state.finalize()), changed_at, bytes })
    }
}

/// A fingerprint in the making.
struct Content<'a> {
    dataset: &'a Dataset,
    whole: Sha256,
    /// Of the block or the stretch of rows that has begun.
    digest: Sha256,
    block_checksum: Option<Checksum>,
    /// How many vertices each kind has. The manifest says so too, where the fingerprint does not cover it.
    kinds: Vec<u32>,
    /// Likewise which of them are in a pair, and how many types the pairs need.
    is_paired: [bool; MAX_KINDS as usize],
    types: usize,
}

impl<'a> Content<'a> {
    fn begin(dataset: &'a Dataset) -> Result<Self> {
        let kinds = vec![0; dataset.meta().pairs.as_ref().map_or(0, |pairs| pairs.kinds.len())];
        Ok(Self {
            dataset,
            whole: begin(dataset.meta())?,
            digest: Sha256::new(),
            block_checksum: None,
            kinds,
            is_paired: [false; MAX_KINDS as usize],
            types: 1,
        })
    }

    /// Takes the next of [`Part::units`].
    fn add(&mut self, unit: &Part, bytes: &[u8]) -> Result<()> {
        let (dataset, meta) = (self.dataset, self.dataset.meta());
        if let Some((blocks, tile)) = unit.block(dataset) {
            self.digest.update(bytes);
            if unit.file_name() == PAIRS_FILE {
                for end in bytes.chunks_exact(size_of::<PairEnd>()).map(pod_read_unaligned::<PairEnd>) {
                    self.is_paired[end.answer().kind as usize] = true;
                    self.types = self.types.max(end.pair_type() + 1);
                }
            }
            self.block_checksum.get_or_insert_with(|| Checksum::at(tile.0)).update(bytes);
            if unit.spans(dataset)[0].end == unit.whole().spans(dataset)[0].end {
                let checksum = self.block_checksum.take().map(Checksum::finish);
                ensure!(checksum == Some(blocks.checksum(tile)), unit.whole().damaged());
                self.whole.update(self.digest.finalize_reset());
            }
        }
        let Some((table, rows)) = unit.rows() else { return Ok(()) };
        for (id, row) in rows.zip(bytes.chunks(table.row_bytes(meta) as usize)) {
            dataset.check_range(table, id, row)?;
            if table == Table::Labels && meta.pairs.is_some() {
                self.kinds[pod_read_unaligned::<Candidate>(row).kind as usize] += 1;
            }
            self.digest.update(row);
            let done = u64::from(id) + 1;
            if done % stretch_rows(meta, table) == 0 || done == meta.vertices {
                self.whole.update(self.digest.finalize_reset());
            }
        }
        Ok(())
    }

    fn gives_fingerprint(self) -> bool {
        let meta = self.dataset.meta();
        let paired =
            self.kinds.iter().zip(self.is_paired).map(|(&size, is_paired)| size * u32::from(is_paired));
        let is_true = |pairs: &Pairs| {
            paired.eq(pairs.kinds.iter().copied())
                && self.kinds.last() != Some(&0)
                && pairs.types.max(1) as usize == self.types
                && (meta.edge_features > 0 || !pairs.symmetric_but_for_features)
        };
        meta.pairs.as_ref().is_none_or(is_true) && format!("{:x}", self.whole.finalize()) == meta.fingerprint
    }
}
