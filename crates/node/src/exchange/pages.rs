//! Room for the totals that cannot build up in an exchange's result: wide ones, rounded rows', and a relay's.
//!
//! A *page* holds one row of 64-bit totals, or two of 32 bits. A chunk takes its pages when it is first touched, and
//! those that were given back last go first, as they may still be in cache.

use std::sync::Mutex;

use anyhow::{Context, Result};
use stratum_base::lock;

pub(super) type Page<'a> = &'a mut [i64];

/// The pages that no chunk has.
pub(super) struct FreePages<'a> {
    width: usize,
    /// Those that were given back, and the room for those that have not been used.
    free: Mutex<(Vec<Page<'a>>, &'a mut [i64])>,
}

impl<'a> FreePages<'a> {
    pub fn new(room: &'a mut [i64], width: usize) -> Self {
        Self { width, free: Mutex::new((Vec::new(), room)) }
    }

    /// So many, with stale contents.
    pub fn take(&self, count: usize) -> Result<Vec<Page<'a>>> {
        let (used, fresh) = &mut *lock(&self.free);
        let mut pages = Vec::with_capacity(count);
        pages.extend(used.drain(used.len().saturating_sub(count)..));
        let more = fresh.split_off_mut(..(count - pages.len()) * self.width);
        pages.extend(more.context("partial results came without credit")?.chunks_exact_mut(self.width));
        Ok(pages)
    }

    pub fn give_back(&self, pages: Vec<Page<'a>>) {
        lock(&self.free).0.extend(pages);
    }
}
