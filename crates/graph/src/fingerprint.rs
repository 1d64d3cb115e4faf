//! What a dataset's fingerprint is a hash of, and the check that its files still give it.
//!
//! It is the SHA-256 of the dataset's description, which has its summary's hash, followed by the SHA-256 of its index
//! and of each of its parts. Anyone can make a checksum pass, and nobody this.
//!
//! In format 1 the description leaves out the pairs. It is followed by the SHA-256 of each tile's block in the order of
//! the index, and then by that of each stretch of rows of each table. Those are not stored, and do not follow tiles.

use std::io::{BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::sync::mpsc;
use std::thread;

use anyhow::{Result, ensure};
use bytemuck::pod_read_unaligned;
use sha2::digest::Output;
use sha2::{Digest, Sha256};
use stratum_base::{BadInput, private, progress};

use crate::adjacency::INDEX_FILE;
use crate::digests::PartDigest;
use crate::meta::MANIFEST_FILE;
use crate::names::FromStart;
use crate::pairs::{MAX_KINDS, PAIRS_FILE};
use crate::partial::{Origin, Part, batches};
use crate::table::{Checksum, DataFile, Table};
use crate::{Candidate, Dataset, Digests, Meta, PART_DIGESTS_FILE, PairEnd, Pairs};

/// Format 1 hashes tables in stretches of about this size.
const STRETCH_BYTES: u64 = 1 << 20;

const READER_STACK_BYTES: usize = 512 << 10;

/// Begins a fingerprint, with all that comes before the parts.
pub(crate) fn begin(meta: &Meta, index: &[u8]) -> Result<Sha256> {
    let described = Meta { fingerprint: String::new(), ..meta.essence() };
    Ok(match meta.format() {
        1 => Sha256::new_with_prefix(serde_json::to_vec(&Meta { pairs: None, ..described })?),
        _ => Sha256::new_with_prefix(serde_json::to_vec(&described)?).chain_update(Sha256::digest(index)),
    })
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
    /// Holds the description, the index and `stored`, which is the dataset's [`PART_DIGESTS_FILE`], to the fingerprint.
    /// No part is read.
    pub fn check_part_digests(&self, stored: impl Read, place: &str) -> Result<Digests> {
        let (key, manifest, index) = (Digests::new()?, self.manifest()?, self.index());
        let (mut whole, mut stored) = (begin(self.meta(), &index)?, BufReader::new(stored));
        let mut digests = vec![key.of_header(MANIFEST_FILE, &manifest), key.of_header(INDEX_FILE, &index)];
        for unit in Part::units(self) {
            let mut sha256 = PartDigest::default();
            stored.read_exact(&mut sha256).map_err(|error| {
                BadInput(format!(
                    "the dataset at {place} is damaged: cannot read {PART_DIGESTS_FILE}: {error}; import or copy it again"
                ))
            })?;
            whole.update(sha256);
            digests.push(key.of_part(self, &unit, &sha256));
            progress::note();
        }
        let is_true = format!("{:x}", whole.finalize()) == self.meta().fingerprint;
        ensure!(is_true && self.is_described_by(&manifest), forged(place));
        Ok(key.with(digests))
    }

    /// The same for a whole dataset.
    pub fn check_own_part_digests(&self) -> Result<Digests> {
        let file = self.whole_files.get(PART_DIGESTS_FILE).ok_or_else(|| self.lacks(PART_DIGESTS_FILE))?;
        self.check_part_digests(FromStart::new(file), &self.folder().to_string_lossy())
    }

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
        let (key, units) = (Digests::new()?, Part::units(self));
        let findings = batches(self, &units).map(|batch| Findings::of(self, origin, batch, &key));
        self.judge(findings, &key, place, go_on)
    }

    /// The same for a whole dataset, on so many `threads`.
    pub fn check_own_fingerprint(&self, threads: usize, go_on: &dyn Fn() -> Result<()>) -> Result<Digests> {
        self.check_fingerprint_on(threads, self, &self.folder().to_string_lossy(), go_on)
    }

    /// The same for any origin that so many `threads` can read at once. Each holds a batch.
    pub fn check_fingerprint_on(
        &self,
        threads: usize,
        origin: &(dyn Origin + Sync),
        place: &str,
        go_on: &dyn Fn() -> Result<()>,
    ) -> Result<Digests> {
        let (key, units) = (&Digests::new()?, Part::units(self));
        let all = &Vec::from_iter(batches(self, &units));
        thread::scope(|scope| {
            let start_reader = |first| {
                let (sender, found) = mpsc::sync_channel(1);
                let mut own = all.iter().skip(first).step_by(threads);
                let read = move || {
                    own.try_for_each(|batch| sender.send(Findings::of(self, origin, batch, key)).ok())
                };
                let builder =
                    thread::Builder::new().name("fingerprint".into()).stack_size(READER_STACK_BYTES);
                builder.spawn_scoped(scope, || progress::watched(read)).map(|_| found)
            };
            let readers = (0..threads.min(all.len())).map(start_reader).collect::<Result<Vec<_>, _>>()?;
            let findings = readers.iter().cycle().take(all.len()).map(|found| found.recv()?);
            self.judge(findings, key, place, go_on)
        })
    }

    /// Takes the findings of all batches, in order.
    fn judge<'a>(
        &self,
        findings: impl Iterator<Item = Result<Findings<'a>>>,
        key: &Digests,
        place: &str,
        go_on: &dyn Fn() -> Result<()>,
    ) -> Result<Digests> {
        let manifest = self.manifest()?;
        let mut digests =
            vec![key.of_header(MANIFEST_FILE, &manifest), key.of_header(INDEX_FILE, &self.index())];
        let mut content = Content::begin(self)?;
        for found in findings {
            let found = found?;
            digests.extend(&found.digests);
            content.add(found)?;
            go_on()?;
        }
        ensure!(self.is_described_by(&manifest) && content.gives_fingerprint(), forged(place));
        Ok(key.with(digests))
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

/// What the manifest says of the pairs, where the fingerprint does not cover it.
struct Census {
    /// How many vertices each kind has.
    kinds: Vec<u32>,
    /// Which kinds are in a pair, and how many types the pairs need.
    is_paired: [bool; MAX_KINDS as usize],
    types: usize,
}

impl Census {
    fn new(meta: &Meta) -> Self {
        let kinds = vec![0; meta.pairs.as_ref().map_or(0, |pairs| pairs.kinds.len())];
        Self { kinds, is_paired: [false; MAX_KINDS as usize], types: 1 }
    }

    fn add(&mut self, other: &Self) {
        self.kinds.iter_mut().zip(&other.kinds).for_each(|(size, more)| *size += more);
        self.is_paired.iter_mut().zip(other.is_paired).for_each(|(is_paired, there)| *is_paired |= there);
        self.types = self.types.max(other.types);
    }

    fn bears_out(&self, meta: &Meta, pairs: &Pairs) -> bool {
        let paired =
            self.kinds.iter().zip(self.is_paired).map(|(&size, is_paired)| size * u32::from(is_paired));
        paired.eq(pairs.kinds.iter().copied())
            && self.kinds.last() != Some(&0)
            && pairs.types.max(1) as usize == self.types
            && (meta.edge_features > 0 || !pairs.symmetric_but_for_features)
    }
}

/// All that one batch of [`Part::units`] adds to a fingerprint. It is found without knowing any other.
struct Findings<'a> {
    batch: &'a [Part],
    /// Of each unit, in full and shortened.
    sha256: Vec<PartDigest>,
    digests: Vec<u64>,
    /// The bytes up to the first end of a block or a stretch, which an earlier batch may have begun.
    head: Vec<u8>,
    /// The hashes of those that follow.
    hashes: Vec<Output<Sha256>>,
    /// That of the bytes since the last end, once there has been one.
    tail: Option<Sha256>,
    census: Census,
}

impl<'a> Findings<'a> {
    fn of(dataset: &Dataset, origin: &dyn Origin, batch: &'a [Part], key: &Digests) -> Result<Self> {
        let (sha256, digests, head, hashes, tail) = Default::default();
        let mut found =
            Self { batch, sha256, digests, head, hashes, tail, census: Census::new(dataset.meta()) };
        Part::each_of(dataset, batch, &origin.parts(dataset, batch)?, |unit, bytes| {
            let sha256 = unit.digest(bytes);
            found.digests.push(key.of_part(dataset, unit, &sha256));
            found.sha256.push(sha256);
            found.add(dataset, unit, bytes)
        })?;
        Ok(found)
    }

    fn add(&mut self, dataset: &Dataset, unit: &Part, bytes: &[u8]) -> Result<()> {
        let meta = dataset.meta();
        let Some((table, rows)) = unit.rows() else {
            if unit.file_name() == PAIRS_FILE {
                for end in bytes.chunks_exact(size_of::<PairEnd>()).map(pod_read_unaligned::<PairEnd>) {
                    self.census.is_paired[end.answer().kind as usize] = true;
                    self.census.types = self.census.types.max(end.pair_type() + 1);
                }
            }
            self.hash(bytes, unit.spans(dataset)[0].end == unit.whole().spans(dataset)[0].end);
            return Ok(());
        };
        let stretch_rows = stretch_rows(meta, table);
        for (id, row) in rows.zip(bytes.chunks(table.row_bytes(meta) as usize)) {
            dataset.check_range(table, id, row)?;
            if table == Table::Labels && meta.pairs.is_some() {
                self.census.kinds[pod_read_unaligned::<Candidate>(row).kind as usize] += 1;
            }
            if meta.format() == 1 {
                let done = u64::from(id) + 1;
                self.hash(row, done % stretch_rows == 0 || done == meta.vertices);
            }
        }
        Ok(())
    }

    fn hash(&mut self, bytes: &[u8], is_end: bool) {
        match &mut self.tail {
            Some(tail) => tail.update(bytes),
            None => self.head.extend_from_slice(bytes),
        }
        if is_end {
            self.hashes.extend(self.tail.replace(Sha256::new()).map(Sha256::finalize));
        }
    }
}

/// A fingerprint in the making.
struct Content<'a> {
    dataset: &'a Dataset,
    whole: Sha256,
    /// Of the block or the stretch of rows that has begun.
    digest: Sha256,
    block_checksum: Option<Checksum>,
    census: Census,
}

impl<'a> Content<'a> {
    fn begin(dataset: &'a Dataset) -> Result<Self> {
        let (whole, census) = (begin(dataset.meta(), &dataset.index())?, Census::new(dataset.meta()));
        Ok(Self { dataset, whole, digest: Sha256::new(), block_checksum: None, census })
    }

    fn add(&mut self, Findings { batch, sha256, head, hashes, tail, census, .. }: Findings) -> Result<()> {
        // All but the last of a block's pieces fill a batch, so a piece is always a batch's head.
        if let Some((blocks, tile)) = batch[0].block(self.dataset) {
            self.block_checksum.get_or_insert_with(|| Checksum::at(tile.0)).update(&head);
            if let Some(checksum) = self.block_checksum.take_if(|_| tail.is_some()) {
                ensure!(checksum.finish() == blocks.checksum(tile), batch[0].whole().damaged());
            }
        }
        self.census.add(&census);
        if self.dataset.meta().format() > 1 {
            self.whole.update(sha256.as_flattened());
            return Ok(());
        }
        self.digest.update(&head);
        if let Some(tail) = tail {
            self.whole.update(std::mem::replace(&mut self.digest, tail).finalize());
        }
        hashes.iter().for_each(|hash| self.whole.update(hash));
        Ok(())
    }

    fn gives_fingerprint(self) -> bool {
        let meta = self.dataset.meta();
        meta.pairs.as_ref().is_none_or(|pairs| self.census.bears_out(meta, pairs))
            && format!("{:x}", self.whole.finalize()) == meta.fingerprint
    }
}
