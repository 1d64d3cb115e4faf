//! A digest of something large, which threads can take in parts.

use std::hash::Hasher;

use xxhash_rust::xxh3::xxh3_64_with_seed;

const PIECE_BYTES: usize = 256 << 10;

/// Cuts what it is given into numbered pieces, and hashes those that fall to one of several threads. The wrapping sum
/// of all threads' results does not depend on how many they are.
pub(crate) struct PartialDigest {
    thread: u64,
    threads: u64,
    pieces: u64,
    sum: u64,
}

impl PartialDigest {
    pub fn new(thread: usize, threads: usize) -> Self {
        Self { thread: thread as u64, threads: threads as u64, pieces: 0, sum: 0 }
    }

    /// Counts a piece, and has it made only if it is this thread's.
    pub fn add_piece<B: AsRef<[u8]>>(&mut self, make: impl FnOnce() -> B) {
        if self.pieces % self.threads == self.thread {
            self.sum = self.sum.wrapping_add(xxh3_64_with_seed(make().as_ref(), self.pieces));
        }
        self.pieces += 1;
    }
}

impl Hasher for PartialDigest {
    fn write(&mut self, bytes: &[u8]) {
        bytes.chunks(PIECE_BYTES).for_each(|piece| self.add_piece(|| piece));
    }

    fn finish(&self) -> u64 {
        self.sum
    }
}

#[test]
fn any_number_of_threads_find_one_digest_and_every_flip() {
    use std::hash::Hash;
    let digest = |bytes: &[u8], threads| {
        let part = |thread| {
            let mut hasher = PartialDigest::new(thread, threads);
            bytes.split_at(5).hash(&mut hasher);
            hasher.finish()
        };
        (0..threads).map(part).fold(0, u64::wrapping_add)
    };
    let mut bytes = vec![0; 3 * PIECE_BYTES + 9];
    let whole = digest(&bytes, 1);
    for threads in [1, 2, 3, 64] {
        assert_eq!(digest(&bytes, threads), whole);
        for at in (0..bytes.len()).step_by(PIECE_BYTES / 2).chain([bytes.len() - 1]) {
            bytes[at] ^= 1;
            assert_ne!(digest(&bytes, threads), whole, "{threads} {at}");
            bytes[at] ^= 1;
        }
    }
}
