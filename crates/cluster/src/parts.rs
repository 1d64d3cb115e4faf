//! One part of a table with a row for each vertex, which the machine that has those rows writes to a folder or a bucket.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use stratum_model::shard::{ShardBytes, TableRows};

/// The folder of the parts.
pub const PARTS: &str = "parts";

/// A folder that is there until all parts are, and the file in it that has the command's token.
pub const UNFINISHED: [&str; 2] = ["unfinished", "unfinished/stratum-parts"];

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

/// Where a part goes. Whoever writes it returns its vertices, in ascending order, as little-endian `u32`s.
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

    /// Writes a node's predictions: records of a vertex and its row, in any order.
    pub fn write_predictions(&self, file: &File, width: usize) -> Result<Vec<u8>> {
        let (mut record, mut records, mut places) =
            (vec![0; 4 + 4 * width], BufReader::new(file), Vec::new());
        for at in 0..file.metadata()?.len() / record.len() as u64 {
            records.read_exact(&mut record)?;
            places.push((u32::from_le_bytes(record[..4].try_into()?), at as u32));
        }
        places.sort_unstable();
        self.write([places.len(), width], |add| {
            places.iter().try_for_each(|&(vertex, at)| {
                let offset = u64::from(at) * record.len() as u64;
                Ok(file.read_exact_at(&mut record, offset).and_then(|()| add(vertex, &record[4..]))?)
            })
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
        let (store, mut vertices) = (stratum_supply::open_store(&self.location)?, Vec::new());
        let check_token = || {
            let is_ours = store.get_one(UNFINISHED[1])?.is_some_and(|token| token == self.token.as_bytes());
            ensure!(is_ours, "{} is not the one that the command has begun to fill", self.location);
            Ok(())
        };
        check_token()?;
        let mut draft = store.create(&format!("{}.npy", self.stem()))?;
        draft.write_all(&npy_header(rows as u64, width))?;
        fill(&mut |vertex, row| {
            vertices.extend(vertex.to_le_bytes());
            draft.write_all(row)
        })?;
        check_token().and_then(|()| draft.finish()).map(|()| vertices)
    }
}
