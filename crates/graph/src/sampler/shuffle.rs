//! Random orders that take no memory. They are our own, since a library's may change with its version.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A random number for each `key` and `number`.
pub(super) fn mix(key: u64, number: u64) -> u64 {
    xxh3_64_with_seed(&number.to_le_bytes(), key)
}

/// An order of the numbers below a count: a Feistel network, applied again until its result is among them.
#[derive(Clone, Copy)]
pub(super) struct Shuffle {
    count: u64,
    half_bits: u32,
    key: u64,
}

impl Shuffle {
    const ROUNDS: u64 = 6;

    pub fn new(count: u64, key: u64) -> Self {
        Self { count, half_bits: count.next_power_of_two().ilog2().div_ceil(2), key }
    }

    /// The number at a `place`, which is below the count.
    pub fn at(self, place: u64) -> u64 {
        let mask = (1 << self.half_bits) - 1;
        let round = |[left, right]: [u64; 2], round| [right, left ^ mix(self.key, right << 8 | round) & mask];
        let permuted = |&number: &u64| {
            let [left, right] = (0..Self::ROUNDS).fold([number >> self.half_bits, number & mask], round);
            Some(left << self.half_bits | right)
        };
        std::iter::successors(permuted(&place), permuted).find(|&it| it < self.count).expect("it is a cycle")
    }
}

#[test]
fn every_number_comes_once_and_each_is_first_equally_often() {
    for count in [1, 2, 3, 16, 17, 1000] {
        let mut all = Vec::from_iter((0..count).map(|place| Shuffle::new(count, 7).at(place)));
        all.sort_unstable();
        assert!(all.into_iter().eq(0..count));
    }
    let mut firsts = [0; 11];
    (0..11_000).for_each(|key| firsts[Shuffle::new(11, key).at(0) as usize] += 1);
    assert!(firsts.iter().all(|count| (850..1150).contains(count)), "{firsts:?}");
}
