//! Memory that is wanted soon, and is fetched during a dense product, which needs little of its own.

use std::ops::Range;

/// The most stretches that wait at once. Any more are not fetched early, which only costs time.
const MOST_STRETCHES: usize = 8;

/// A step of a product fetches at most one cache line.
const LINE_BYTES: usize = 64;

/// Stretches of addresses. They are only ever prefetched, so they need not be valid.
#[derive(Default)]
pub struct Ahead {
    stretches: [Range<usize>; MOST_STRETCHES],
    count: usize,
    bytes_a_step: usize,
}

impl Ahead {
    /// Asks for `data`.
    pub fn want<T>(&mut self, data: &[T]) {
        self.push(data.as_ptr().addr(), size_of_val(data));
    }

    /// Asks for as much again as `data`, from where it ends.
    pub fn want_after<T>(&mut self, data: &[T]) {
        self.push(data.as_ptr_range().end.addr(), size_of_val(data));
    }

    fn push(&mut self, start: usize, bytes: usize) {
        if let Some(stretch) = self.stretches.get_mut(self.count) {
            *stretch = start..start + bytes;
            self.count += 1;
        }
    }

    /// Spreads all that is wanted evenly over the next `steps`, since a burst would stall the product.
    pub(crate) fn spread_over(&mut self, steps: usize) {
        let bytes: usize = self.stretches[..self.count].iter().map(Range::len).sum();
        self.bytes_a_step = (bytes + bytes / 8).div_ceil(steps.max(1)).min(LINE_BYTES);
    }

    /// Where the next `steps` start fetching, and the bytes that each advances by.
    #[inline(always)]
    pub(crate) fn take(&mut self, steps: usize) -> (*const u8, usize) {
        let Some(stretch) = self.stretches[..self.count].last_mut() else {
            return (std::ptr::from_ref(self).cast(), 0);
        };
        let start = stretch.start;
        stretch.start += steps * self.bytes_a_step;
        self.count -= usize::from(stretch.start >= stretch.end);
        (std::ptr::without_provenance(start), self.bytes_a_step)
    }
}
