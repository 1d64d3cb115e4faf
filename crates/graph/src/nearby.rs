//! Many small reads that go up a file, served from a few large ones. A mirror's row takes far less time than a system call.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::FileExt;

use rustix::fs::{SeekFrom, seek};

const BLOCK_BYTES: usize = 8 << 10;

/// The last block that was read in each of a few places. It does not see later writes, so it serves one batch of reads.
#[derive(Default)]
pub struct Nearby(Vec<Block>);

struct Block {
    /// The file, and which of the runs of reads in it this is for.
    place: (RawFd, usize),
    span: Range<u64>,
    /// Empty for a hole, which would fill the page cache with zeros if it were read.
    bytes: Vec<u8>,
}

impl Nearby {
    /// As [`FileExt::read_exact_at`]. Reads of one `lane` of a file follow each other.
    pub(crate) fn read(&mut self, file: &File, lane: usize, offset: u64, into: &mut [u8]) -> io::Result<()> {
        if into.len() > BLOCK_BYTES / 2 {
            return file.read_exact_at(into, offset);
        }
        let (place, end) = ((file.as_raw_fd(), lane), offset + into.len() as u64);
        let at = self.0.iter().position(|it| it.place == place).unwrap_or_else(|| {
            self.0.push(Block { place, span: 0..0, bytes: Vec::new() });
            self.0.len() - 1
        });
        let Block { span, bytes, .. } = &mut self.0[at];
        if offset < span.start || span.end < end {
            *span = 0..0;
            bytes.clear();
            let data = match seek(file, SeekFrom::Data(offset)) {
                Err(rustix::io::Errno::NXIO) => file.metadata()?.len(),
                found => found.unwrap_or(offset),
            };
            if data >= end {
                *span = offset..data;
            } else {
                bytes.resize(BLOCK_BYTES, 0);
                *span = offset..offset + file.read_at(bytes, offset)? as u64;
                if span.end < end {
                    return file.read_exact_at(into, offset);
                }
            }
        }
        match bytes.is_empty() {
            true => into.fill(0),
            false => into.copy_from_slice(&bytes[(offset - span.start) as usize..][..into.len()]),
        }
        Ok(())
    }
}

#[test]
fn reads_are_those_of_the_file_across_holes_and_at_its_end() -> io::Result<()> {
    let (file, mut nearby, length) = (tempfile::tempfile()?, Nearby::default(), 300_000);
    file.set_len(length)?;
    for start in [10, 70_000, 131_070] {
        file.write_all_at(&Vec::from_iter((0..20_000).map(|it| (it % 251 + 1) as u8)), start)?;
    }
    for (offset, bytes) in
        (0..length + 100).step_by(37).chain([5, 131_060]).zip([4, 60, 5000].into_iter().cycle())
    {
        let [mut found, mut due] = [1, 2].map(|fill| vec![fill; bytes]);
        let found = nearby.read(&file, 0, offset, &mut found).ok().map(|()| found);
        assert!(found == file.read_exact_at(&mut due, offset).ok().map(|()| due), "{bytes} at {offset}");
    }
    Ok(())
}
