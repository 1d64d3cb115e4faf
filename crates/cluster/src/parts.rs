//! One part of a table with a row for each vertex, which the machine that has those rows writes to a folder or a bucket.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use stratum_base::Corrupt;
use stratum_base::private::Access;
use stratum_control::record_digest;
use stratum_graph::Store;
use stratum_model::shard::{ShardBytes, TableRows};
use stratum_protocol::Epoch;

/// The folder of the parts.
pub const PARTS: &str = "parts";

/// A folder that is there until all parts are, and the file in it that has the command's token.
pub const UNFINISHED: [&str; 2] = ["unfinished", "unfinished/stratum-parts"];

/// The file that says that all is there.
pub const INDEX: &str = "parts.json";

/// A `.npy` header is padded to this, which leaves room for any shape.
pub const NPY_HEADER_BYTES: usize = 128;

/// The header of a `.npy` file of float32 rows.
pub fn npy_header(rows: u64, width: usize) -> Vec<u8> {
    const MAGIC: &[u8] = b"\x93NUMPY\x01\x00";
    let text_bytes = NPY_HEADER_BYTES - MAGIC.len() - 2;
    let text = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({rows}, {width}), }}");
    let text = format!("{text:<padded$}\n", padded = text_bytes - 1);
    [MAGIC, &(text_bytes as u16).to_le_bytes(), text.as_bytes()].concat()
}

/// The contents of [`INDEX`].
#[derive(Default, Serialize, Deserialize)]
pub struct Index {
    /// Whose rows they are.
    pub epoch: Epoch,
    /// The [stems](Part::stem) of each table's parts.
    pub tables: BTreeMap<String, Vec<String>>,
    /// Of each file that the command has written, or has had written.
    pub sha256: BTreeMap<String, String>,
}

/// A location, as the command that has left its token there fills it.
///
/// Another command may start it afresh at any moment, and a file that is on its way cannot be called back.
pub struct Filling {
    /// The location's files.
    pub store: Arc<dyn Store>,
    location: String,
    token: String,
}

impl Filling {
    /// The location of `part`.
    pub fn of(Part { location, token, .. }: &Part) -> Result<Self> {
        let store = stratum_supply::open_store_for(Access::Umask, location)?;
        Ok(Self { store, location: location.clone(), token: token.clone() })
    }

    /// Takes it from whoever has filled it so far.
    pub fn take_over(&self) -> Result<()> {
        self.reopen(&self.token)
    }

    /// In this order, a command that is about to finish either loses its index or finds that its token is gone.
    fn reopen(&self, token: &str) -> Result<()> {
        self.store.put(UNFINISHED[1], token.as_bytes()).and_then(|()| self.store.remove_file(INDEX))
    }

    fn check_token(&self) -> Result<()> {
        let is_ours = self.store.get_one(UNFINISHED[1])?.is_some_and(|token| token == self.token.as_bytes());
        ensure!(
            is_ours,
            "{} is not the one that the command has begun to fill, or another command has written there since",
            self.location
        );
        Ok(())
    }

    /// Writes a file, and returns its SHA-256. If it may have replaced another command's, that one's work is void too.
    pub fn write(
        &self,
        name: &str,
        fill: impl FnOnce(&mut dyn FnMut(&[u8]) -> io::Result<()>) -> Result<()>,
    ) -> Result<String> {
        self.check_token()?;
        let (mut draft, mut hash) = (self.store.create(name)?, Sha256::new());
        fill(&mut |bytes| draft.write_all(bytes).map(|()| hash.update(bytes)))?;
        self.check_token()?;
        let (sha256, outcome) = (format!("{:x}", hash.finalize()), draft.finish());
        if let Err(overtaken) = self.check_token() {
            let index = self.store.get_one(INDEX)?.and_then(|it| serde_json::from_slice::<Index>(&it).ok());
            if index.is_none_or(|index| index.sha256.get(name) != Some(&sha256)) {
                self.reopen("")?;
            }
            return Err(overtaken);
        }
        outcome.map(|()| sha256)
    }

    /// Says that all is there.
    pub fn finish(&self, index: &Index) -> Result<()> {
        self.write(INDEX, |add| Ok(add(&serde_json::to_vec(index)?)?))?;
        self.store.remove(UNFINISHED[0])
    }
}

/// What the writer of a part returns: the file's SHA-256 in hexadecimal, and its vertices as little-endian `u32`s.
pub fn read_receipt(receipt: &[u8]) -> Result<(String, impl Iterator<Item = usize>)> {
    let (sha256, vertices) = receipt.split_at_checked(64).context("a part's receipt is cut short")?;
    let vertices = vertices.as_chunks().0.iter().map(|&it| u32::from_le_bytes(it) as usize);
    Ok((String::from_utf8_lossy(sha256).into(), vertices))
}

/// Takes the bytes of a node's predictions: records of a vertex and its row, in any order, and then their digest.
pub struct Predictions<F> {
    visit: F,
    record: Vec<u8>,
    record_bytes: usize,
    digest: u64,
}

impl<F: FnMut(u32, &[u8]) -> io::Result<()>> Predictions<F> {
    /// Shows `visit` each row of `width` numbers.
    pub fn new(width: usize, visit: F) -> Self {
        Self { visit, record: Vec::new(), record_bytes: 4 + 4 * width, digest: 0 }
    }

    /// Fails unless they were what the node computed. One that computes none gives no bytes.
    pub fn finish(self) -> Result<u64> {
        ensure!(
            self.record.is_empty() || self.record == self.digest.to_le_bytes(),
            Corrupt("predictions were damaged on a machine's disk; run the command again".into())
        );
        Ok(self.digest)
    }
}

impl<F: FnMut(u32, &[u8]) -> io::Result<()>> Write for Predictions<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // The last bytes may be the digest, even if they are as many as a record's.
        if self.record.len() == self.record_bytes
            && let Some((vertex, row)) = self.record.split_first_chunk().filter(|_| !bytes.is_empty())
        {
            let vertex = u32::from_le_bytes(*vertex);
            self.digest = self.digest.wrapping_add(record_digest(vertex, row));
            (self.visit)(vertex, row)?;
            self.record.clear();
        }
        let taken = bytes.len().min(self.record_bytes - self.record.len());
        self.record.extend(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Where a part goes. Whoever writes it returns a [receipt](read_receipt).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// The folder, or the bucket's prefix.
    pub location: String,
    /// What the command has left there. A machine that does not find it has another folder of that name, or is late.
    pub token: String,
    /// The part's number.
    pub number: usize,
}

impl Part {
    /// The path of its files there, but for their extensions.
    pub fn stem(&self) -> String {
        format!("{PARTS}/{:05}", self.number)
    }

    /// Writes a node's [predictions](Predictions).
    pub fn write_predictions(&self, file: &File, width: usize) -> Result<Vec<u8>> {
        let mut places = Vec::new();
        let mut records = Predictions::new(width, |vertex, _: &[u8]| {
            places.push((vertex, places.len() as u32));
            Ok(())
        });
        io::copy(&mut BufReader::new(file), &mut records)?;
        let (digest, mut record) = (records.finish()?, vec![0; 4 + 4 * width]);
        places.sort_unstable();
        self.write([places.len(), width], |add| {
            let mut sorted = Predictions::new(width, add);
            for &(_, at) in &places {
                let offset = u64::from(at) * record.len() as u64;
                file.read_exact_at(&mut record, offset).and_then(|()| sorted.write_all(&record))?;
            }
            sorted.write_all(&digest.to_le_bytes())?;
            sorted.finish().map(drop)
        })
    }

    /// Writes a shard's rows of the parameter `table`.
    pub fn write_embeddings(&self, shard: Box<dyn ShardBytes>, table: &str) -> Result<Vec<u8>> {
        let rows = TableRows::open(shard, table)?;
        self.write(rows.shape()?, |add| rows.each(add))
    }

    fn write(
        &self,
        [rows, width]: [usize; 2],
        fill: impl FnOnce(&mut dyn FnMut(u32, &[u8]) -> io::Result<()>) -> Result<()>,
    ) -> Result<Vec<u8>> {
        let mut vertices = Vec::new();
        let sha256 = Filling::of(self)?.write(&format!("{}.npy", self.stem()), |add| {
            add(&npy_header(rows as u64, width))?;
            fill(&mut |vertex, row| {
                vertices.extend(vertex.to_le_bytes());
                add(row)
            })
        })?;
        Ok([sha256.into_bytes(), vertices].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_and_no_zeros_pass_for_predictions() {
        let passes = |bytes: &[u8]| {
            let mut records = Predictions::new(1, |_, _: &[u8]| Ok(()));
            records.write_all(bytes).is_ok() && records.finish().is_ok()
        };
        let digest = record_digest(7, b"some").wrapping_add(record_digest(2, b"rows"));
        let good = [&b"\x07\0\0\0some\x02\0\0\0rows"[..], &digest.to_le_bytes()].concat();
        assert!(passes(&good) && !passes(&good[..16]) && !passes(&[0; 24]));
        for bit in 0..8 * good.len() {
            let mut bad = good.clone();
            bad[bit / 8] ^= 1 << (bit % 8);
            assert!(!passes(&bad), "bit {bit}");
        }
    }

    #[test]
    fn a_location_that_is_begun_afresh_loses_its_index_and_takes_nothing_of_the_earlier_command() -> Result<()>
    {
        let folder = tempfile::tempdir()?;
        let begin = |token: &str| {
            let part =
                Part { location: folder.path().to_string_lossy().into(), token: token.into(), number: 0 };
            Filling::of(&part).and_then(|it| it.take_over().map(|()| it))
        };
        let first = begin("first")?;
        first.write(INDEX, |add| Ok(add(b"{}")?))?;
        let second = begin("second")?;
        assert!(first.write("ids", |_| Ok(())).is_err() && first.finish(&Index::default()).is_err());
        assert_eq!(second.store.list("")?, [UNFINISHED[0]]);
        second.finish(&Index::default())?;
        assert_eq!(second.store.list("")?, [INDEX]);
        Ok(())
    }
}
