//! What a dataset's fingerprint is a hash of, and the check that its files still give it.
//!
//! It is the SHA-256 of the dataset's description, followed by the SHA-256 of each tile's block in the order of the
//! index, and then by that of each stretch of rows of each table. Anyone can make a checksum pass, and nobody this.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use sha2::{Digest, Sha256};
use stratum_base::{TileId, bad_input};

use crate::adjacency::Adjacency;
use crate::table::{Checksum, Table};
use crate::workspace::ranges;
use crate::{Dataset, Direction, Meta};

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
    ranges(meta.vertices, STRETCH_BYTES.div_ceil(table.row_bytes(meta)))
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
    /// Reads all of a whole dataset, and calls `go_on` between reads.
    ///
    /// It fails with [`stratum_base::Corrupt`] where any reader would, and with [`stratum_base::BadInput`] if all
    /// checksums pass and the content is still not what the fingerprint says.
    pub fn check_fingerprint(&self, go_on: &dyn Fn() -> Result<()>) -> Result<()> {
        let (meta, mut bytes) = (self.meta(), Vec::new());
        let (mut content, tiles) = (begin(meta)?, (0..meta.tiles()).map(TileId));
        for edges in Direction::stored(meta).iter().map(|&direction| self.adjacency(direction)) {
            for tile in tiles.clone() {
                content.update(block_digest(edges, tile, edges.span(meta, tile), &mut bytes)?);
                go_on()?;
            }
        }
        for tile in tiles.filter(|_| meta.pairs.is_some()) {
            let pairs = self.pair_blocks();
            content.update(block_digest(pairs, tile, pairs.pair_span(tile), &mut bytes)?);
            go_on()?;
        }
        for table in [Table::Vertices, Table::Labels, Table::Features, Table::Ranking] {
            for rows in stretches(meta, table) {
                bytes.resize(((rows.end - rows.start) * table.row_bytes(meta)) as usize, 0);
                self.read_table(table, rows.start as u32..rows.end as u32, &mut bytes)?;
                content.update(Sha256::digest(&bytes));
                go_on()?;
            }
        }
        if format!("{:x}", content.finalize()) != meta.fingerprint {
            bad_input!(
                "the dataset at {} is not what its fingerprint says: someone has changed its files since it was \
                 imported. Import or copy it again, to where nobody else may write",
                self.folder().display()
            );
        }
        Ok(())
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

/// A hub's block may be far larger than memory, so it is read in pieces.
fn block_digest(blocks: &Adjacency, tile: TileId, span: Range<u64>, bytes: &mut Vec<u8>) -> Result<[u8; 32]> {
    let (mut checksum, mut digest) = (Checksum::at(tile.0), Sha256::new());
    for start in span.clone().step_by(STRETCH_BYTES as usize) {
        bytes.resize((span.end - start).min(STRETCH_BYTES) as usize, 0);
        blocks.file().read_at(start, bytes)?;
        checksum.update(bytes);
        digest.update(&bytes);
    }
    if checksum.finish() != blocks.checksum(tile) {
        return Err(blocks.file().corrupt(format_args!("tile {tile} fails its checksum")));
    }
    Ok(digest.finalize().into())
}
