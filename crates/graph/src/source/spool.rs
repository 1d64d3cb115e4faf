//! What a task holds back, as it makes several sections of its output at once and can write only one at a time.

use std::io::{self, BufReader, Read, Write};

use anyhow::Result;
use bytemuck::{Pod, cast_slice};
use serde::{Deserialize, Serialize};

use crate::scratch::ScratchFile;
use crate::tasks::{Blob, Output};
use crate::workspace::Workspace;

/// One section in the making. It moves to a scratch file as it grows.
pub(super) struct Spool<'a> {
    workspace: &'a Workspace<'a>,
    file: Option<ScratchFile>,
    held: Vec<u8>,
    most_held_bytes: usize,
    /// The latest record.
    record: Vec<u8>,
}

impl<'a> Spool<'a> {
    /// One of up to ten, for a task that has `spare_bytes` for them and its batches.
    pub fn new(workspace: &'a Workspace<'a>, spare_bytes: u64) -> Self {
        Self {
            workspace,
            file: None,
            held: Vec::new(),
            most_held_bytes: (spare_bytes as usize / 32).max(1 << 13),
            record: Vec::new(),
        }
    }

    #[inline]
    pub fn extend<T: Pod>(&mut self, values: &[T]) -> Result<()> {
        if self.held.len() + size_of_val(values) > self.most_held_bytes {
            return self.spill(cast_slice(values));
        }
        self.held.extend_from_slice(cast_slice(values));
        Ok(())
    }

    fn spill(&mut self, more: &[u8]) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.workspace.scratch_file()?),
        };
        file.write_all(&self.held)?;
        self.held.clear();
        Ok(file.write_all(more)?)
    }

    /// Adds one of the records that [`Records`] reads.
    pub fn record(&mut self, record: &impl Serialize) -> Result<()> {
        let mut bytes = std::mem::take(&mut self.record);
        bytes.clear();
        postcard::to_io(record, &mut bytes)?;
        self.extend(&[u32::try_from(bytes.len())?])?;
        self.extend(&bytes).map(|()| self.record = bytes)
    }

    pub fn finish(self, output: &mut Output) -> Result<()> {
        if let Some(file) = self.file {
            io::copy(
                &mut BufReader::with_capacity(self.most_held_bytes.min(1 << 18), file.reader()),
                output,
            )?;
        }
        output.section(&self.held)
    }
}

/// Reads the records of a step's tasks, one after another.
pub(super) struct Records {
    reader: BufReader<Box<dyn Read>>,
    bytes: Vec<u8>,
}

impl Records {
    pub fn of(workspace: &Workspace, section: Blob) -> Self {
        let capacity = workspace.scan_bytes().min(section.bytes()) as usize;
        Self { reader: BufReader::with_capacity(capacity, Box::new(section.reader())), bytes: Vec::new() }
    }

    /// The notes say how many there are.
    pub fn read<'a, T: Deserialize<'a>>(&'a mut self) -> Result<T> {
        let mut length = [0; 4];
        self.reader.read_exact(&mut length)?;
        self.bytes.resize(u32::from_ne_bytes(length) as usize, 0);
        self.reader.read_exact(&mut self.bytes)?;
        Ok(postcard::from_bytes(&self.bytes)?)
    }
}
