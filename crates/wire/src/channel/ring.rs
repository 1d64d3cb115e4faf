//! The last bytes of a stream, in a buffer of a fixed size.
//!
//! They are read only after a cut. So they are written past the caches, where they would push out what is worked on.

use stratum_kernels::streaming;

pub(super) struct Ring {
    bytes: Vec<u8>,
    /// Where the oldest byte is.
    start: usize,
    len: usize,
}

impl Ring {
    pub fn new(capacity: usize) -> Self {
        Self { bytes: vec![0; capacity], start: 0, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Gives it a larger `capacity`.
    pub fn grow(&mut self, capacity: usize) {
        self.bytes.rotate_left(std::mem::take(&mut self.start));
        let mut bytes = vec![0; capacity];
        bytes[..self.len].copy_from_slice(&self.bytes[..self.len]);
        self.bytes = bytes;
    }

    pub fn push(&mut self, new: &[u8]) {
        assert!(self.len + new.len() <= self.bytes.len(), "the window is full");
        let end = (self.start + self.len) % self.bytes.len();
        let (front, back) = new.split_at(new.len().min(self.bytes.len() - end));
        streaming::copy(front, &mut self.bytes[end..][..front.len()]);
        streaming::copy(back, &mut self.bytes[..back.len()]);
        self.len += new.len();
    }

    /// Forgets all but the last `count`.
    pub fn keep_last(&mut self, count: usize) {
        let forgotten = self.len.saturating_sub(count);
        self.len -= forgotten;
        // A link that is seldom behind then never touches most of the pages.
        self.start = if self.len == 0 { 0 } else { (self.start + forgotten) % self.bytes.len() };
    }

    /// The first of the last `count`, as far as they lie together.
    pub fn start_of_last(&self, count: usize) -> &[u8] {
        let rest = &self.bytes[(self.start + self.len - count) % self.bytes.len()..];
        &rest[..count.min(rest.len())]
    }
}

#[cfg(test)]
use proptest::test_runner::{Config, RngSeed};

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(Config { cases: 20_000, rng_seed: RngSeed::Fixed(0), ..Config::default() })]

    #[test]
    fn it_keeps_its_bytes_as_it_grows(before in 1..100usize, kept in 0..50usize, added in 0..50usize) {
        let (mut ring, all) = (Ring::new(100), Vec::from_iter(0..=255u8));
        ring.push(&all[..before]);
        ring.keep_last(kept);
        ring.push(&all[before..before + added]);
        ring.grow(200);
        ring.push(&all[before + added..before + added + 100]);
        assert_eq!(ring.start_of_last(ring.len()), &all[before.saturating_sub(kept)..before + added + 100]);
    }

    #[test]
    fn it_holds_the_last_bytes_however_they_wrap(steps in proptest::collection::vec((0..9000usize, 0..12_000usize), 1..30)) {
        let (mut ring, mut due, mut next) = (Ring::new(20_001), Vec::new(), (0..=250u8).cycle());
        for (added, kept) in steps {
            let new = Vec::from_iter(next.by_ref().take(added.min(20_001 - due.len())));
            ring.push(&new);
            due.extend(new);
            let mut found = Vec::new();
            while found.len() < ring.len() {
                found.extend_from_slice(ring.start_of_last(ring.len() - found.len()));
            }
            assert!(found == due);
            ring.keep_last(kept);
            due.drain(..due.len().saturating_sub(kept));
        }
    }
}
