//! Activations that wait on disk for their backward pass, each tile with its checksum in memory.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use stratum_base::{Corrupt, lock};
use stratum_plan::Layout;
use xxhash_rust::xxh3::xxh3_64;

/// One block of rows of one spilled value of one batch.
#[derive(Clone, Copy)]
pub(crate) struct SpilledTile {
    pub batch: u64,
    pub value: usize,
    pub block: usize,
}

/// Room for every batch that may be in flight. Batches take the lanes in turn.
pub(crate) struct Spill {
    lanes: usize,
    blocks: usize,
    checksums: Vec<AtomicU32>,
    /// Each value's size on disk, for one tile.
    tile_bytes: Vec<usize>,
    file: Option<File>,
    /// What all threads together have waited for the disk, and no timeline has yet been told.
    wait: Mutex<Duration>,
}

impl Spill {
    /// Reserves all the disk that will be needed. The file has no name, so it never outlives the node.
    pub fn new(layout: &Layout, blocks: usize, path: &Path) -> Result<Self> {
        let (lanes, tile_bytes) = (layout.in_flight, layout.spilled_tile_bytes.clone());
        let bytes = lanes * blocks * tile_bytes.iter().sum::<usize>();
        let file = (bytes > 0).then(|| reserve(path, bytes)).transpose();
        let file =
            file.with_context(|| format!("cannot reserve {bytes} bytes to spill to at {}", path.display()))?;
        let checksums = (0..lanes * blocks * tile_bytes.len()).map(|_| AtomicU32::new(0)).collect();
        Ok(Self { lanes, blocks, checksums, tile_bytes, file, wait: Mutex::default() })
    }

    /// How long threads have waited for the disk since the last call, all together.
    pub fn take_wait(&self) -> Duration {
        std::mem::take(&mut lock(&self.wait))
    }

    fn timed<T>(&self, transfer: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        let outcome = transfer();
        *lock(&self.wait) += began.elapsed();
        outcome
    }

    fn lane(&self, tile: SpilledTile) -> usize {
        (tile.batch % self.lanes as u64) as usize * self.blocks + tile.block
    }

    fn checksum(&self, tile: SpilledTile) -> &AtomicU32 {
        &self.checksums[self.lane(tile) * self.tile_bytes.len() + tile.value]
    }

    /// The file, and a tile's offset and size in it.
    fn place(&self, tile: SpilledTile) -> (&File, u64, usize) {
        let before = |value| self.tile_bytes[..value].iter().sum::<usize>();
        let offset = self.lane(tile) * before(self.tile_bytes.len()) + before(tile.value);
        (self.file.as_ref().expect("there is a tile to spill"), offset as u64, self.tile_bytes[tile.value])
    }

    /// Writes a tile from the start of `tile buffer`, which is aligned and padded for direct I/O.
    pub fn write(&self, tile: SpilledTile, tile_buffer: &[f32]) -> Result<()> {
        let (file, offset, bytes) = self.place(tile);
        let words = &tile_buffer[..bytes / 4];
        self.checksum(tile).store(digest(words), Ordering::Relaxed);
        self.timed(|| file.write_all_at(bytemuck::cast_slice(words), offset))
            .context("cannot spill activations")
    }

    pub fn read(&self, tile: SpilledTile, tile_buffer: &mut [f32]) -> Result<()> {
        let (file, offset, bytes) = self.place(tile);
        let words = &mut tile_buffer[..bytes / 4];
        self.timed(|| file.read_exact_at(bytemuck::cast_slice_mut(words), offset))
            .context("cannot read spilled activations")?;
        self.verify(tile, tile_buffer)
    }

    /// Checks a tile that has been read.
    pub fn verify(&self, tile: SpilledTile, tile_buffer: &[f32]) -> Result<()> {
        let intact =
            self.checksum(tile).load(Ordering::Relaxed) == digest(&tile_buffer[..self.place(tile).2 / 4]);
        ensure!(intact, Corrupt(format!("spilled activations of batch {} changed on disk", tile.batch)));
        Ok(())
    }
}

/// A disk can misplace whole sectors, which a sum of words, as memory has, would not notice.
fn digest(words: &[f32]) -> u32 {
    xxh3_64(bytemuck::cast_slice(words)) as u32
}

/// Direct I/O keeps spilled rows out of the page cache, which no cap on the process would see.
fn reserve(path: &Path, bytes: usize) -> std::io::Result<File> {
    let open = |flags| {
        File::options().read(true).write(true).create(true).truncate(true).custom_flags(flags).open(path)
    };
    let file = open(libc::O_DIRECT).or_else(|_| open(0))?;
    std::fs::remove_file(path)?;
    // SAFETY: the descriptor is open.
    match unsafe { libc::posix_fallocate(file.as_raw_fd(), 0, bytes as libc::off_t) } {
        0 => Ok(file),
        error => Err(std::io::Error::from_raw_os_error(error)),
    }
}

#[test]
fn sectors_that_change_places_on_disk_are_found() -> Result<()> {
    let (file, checksums) = (Some(tempfile::tempfile()?), vec![AtomicU32::new(0)]);
    let spill =
        Spill { lanes: 1, blocks: 1, checksums, tile_bytes: vec![4096], file, wait: Mutex::default() };
    let (tile, mut rows) =
        (SpilledTile { batch: 0, value: 0, block: 0 }, Vec::from_iter((0..1024).map(|at| at as f32)));
    spill.write(tile, &rows)?;
    spill.read(tile, &mut rows)?;
    rows.rotate_left(128);
    spill.place(tile).0.write_all_at(bytemuck::cast_slice(&rows), 0)?;
    assert!(spill.read(tile, &mut rows).unwrap_err().is::<Corrupt>());
    Ok(())
}
