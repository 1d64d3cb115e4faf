//! Memory that is asked for a little at a time while products run, so that whatever follows them finds it in cache.
//!
//! A product needs next to no memory, and row-wise work next to no arithmetic. See journal/passes-and-memory.md.

use std::ops::Range;

use crate::isa::Prefetcher;

/// The pace is in bytes for so many multiply-adds.
const PACE_UNIT: usize = 1 << 16;

/// What is still to be asked for. The default is nothing. No address in it is ever read, so none need be valid.
#[derive(Default)]
pub struct Lookahead {
    ranges: Vec<Range<*const f32>>,
    pace: usize,
}

impl Lookahead {
    /// Spreads `ranges`, and no earlier ones, over the next so many multiply-adds.
    pub fn spread(&mut self, ranges: impl Iterator<Item = Range<*const f32>>, multiply_adds: usize) {
        self.ranges.clear();
        self.ranges.extend(ranges);
        let bytes: usize = self.ranges.iter().map(bytes_in).sum();
        // A fifth faster than would just do, as each range's end cuts one share short.
        self.pace = (bytes + bytes / 5) * PACE_UNIT / multiply_adds.max(1);
    }

    /// Whether all has been asked for.
    pub fn is_done(&self) -> bool {
        self.ranges.is_empty()
    }

    /// The share of a loop that makes so many `requests`, each for so many `multiply_adds`.
    #[inline(always)]
    pub(crate) fn share(&mut self, requests: usize, multiply_adds: usize) -> Share {
        let Some(range) = self.ranges.last_mut() else {
            return Share { next: (&raw const *self).cast(), step: 0 };
        };
        let mut share =
            Share { next: range.start.cast(), step: (self.pace * multiply_adds).div_ceil(PACE_UNIT).min(64) };
        if share.step * requests > bytes_in(range) {
            share.step = bytes_in(range).div_ceil(requests);
        }
        range.start = range.start.wrapping_byte_add(share.step * requests);
        self.ranges.pop_if(|range| range.start >= range.end);
        share
    }
}

fn bytes_in(range: &Range<*const f32>) -> usize {
    range.end.addr() - range.start.addr()
}

/// One loop's part. A step may be less than a cache line, as asking twice costs less than a branch.
pub(crate) struct Share {
    next: *const u8,
    step: usize,
}

impl Share {
    #[inline(always)]
    pub fn request(&mut self) {
        Prefetcher::FAR.fetch(self.next, 1);
        self.next = self.next.wrapping_add(self.step);
    }
}

#[test]
fn the_shares_reach_every_line_before_the_work_ends() {
    let ranges = [0x10000..0x20000, 0x30000..0x30100, 0x40000..0x50000];
    let (mut lookahead, mut asked) = (Lookahead::default(), std::collections::BTreeSet::new());
    let address = std::ptr::without_provenance;
    lookahead.spread(ranges.iter().map(|it| address(it.start)..address(it.end)), 44 * 128 * 768);
    for turn in 0..44 {
        assert!(turn > 30 || !lookahead.is_done());
        let Share { next, step } = lookahead.share(128, 768);
        asked.extend((0..128).map(|request| (next.addr() + request * step) / 64));
    }
    assert!(lookahead.is_done() && ranges.into_iter().flatten().all(|byte| asked.contains(&(byte / 64))));
}
