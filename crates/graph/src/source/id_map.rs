//! A hash table from ids to vertices, in which a lookup touches one cache line.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_128;

use super::cell::Cell;
use crate::workspace::PASS_ROWS;

const GOLDEN_RATIO: u128 = 0xf39c_c060_5ced_c834_9e37_79b9_7f4a_7c15;
/// So many lookups wait for memory together.
const OVERLAPPED: usize = 64;

/// 96 bits of the hash of an id and its kind. Among a billion ids, two share them with a chance of 10^-11.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Key([u32; 3]);

impl Key {
    /// Its first two words, which are never both 0.
    fn head(self) -> u64 {
        (u64::from(self.0[1]) << 32 | u64::from(self.0[0])).max(1)
    }

    /// An integer has the key of its digits, without being written out.
    #[inline]
    pub fn of(kind: usize, id: Cell) -> Self {
        let hash = |bytes: &[u8], is_integer: bool| {
            // Short inputs under near seeds can share a hash, so the kind is added afterwards.
            let hash =
                xxh3_128(bytes) ^ (2 * kind as u128 + u128::from(is_integer)).wrapping_mul(GOLDEN_RATIO);
            Self([0, 32, 64].map(|shift| (hash >> shift) as u32))
        };
        if let Cell::Integer(number) = id {
            return hash(&number.to_le_bytes(), true);
        }
        let text = id.text();
        let is_plain = matches!(text.as_bytes(), [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..]);
        match text.parse::<i64>() {
            Ok(number) if is_plain => hash(&number.to_le_bytes(), true),
            _ => hash(text.as_bytes(), false),
        }
    }
}

/// The first two words of a key, and its third with one more than its vertex. Both are 0 while it is vacant.
#[derive(Default)]
struct Slot([AtomicU64; 2]);

/// Open addressing with linear probing, at most three quarters full. Many threads may fill it at once.
pub(super) struct IdMap {
    slots: Vec<Slot>,
}

impl IdMap {
    pub fn new() -> Self {
        Self::of_size(1 << 10)
    }

    fn of_size(count: usize) -> Self {
        let mut slots = Vec::with_capacity(count);
        crate::workspace::prefer_huge_pages(slots.spare_capacity_mut());
        slots.par_extend((0..count).into_par_iter().with_min_len(PASS_ROWS).map(|_| Slot::default()));
        Self { slots }
    }

    fn home(&self, head: u64) -> usize {
        ((u128::from(head) * self.slots.len() as u128) >> 64) as usize
    }

    fn after(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    /// Nobody may be filling it.
    pub fn find(&self, key: Key) -> Option<u32> {
        let mut at = self.home(key.head());
        loop {
            let [head, tail] = self.slots[at].0.each_ref().map(|it| it.load(Relaxed));
            if head == 0 || head == key.head() && (tail >> 32) as u32 == key.0[2] {
                return (tail as u32).checked_sub(1);
            }
            at = self.after(at);
        }
    }

    /// Brings some keys' slots into the cache. No branch depends on these loads, so they overlap.
    fn prefetch(&self, keys: &[Key]) {
        std::hint::black_box(
            keys.iter().fold(0, |any, key| any | self.slots[self.home(key.head())].0[0].load(Relaxed)),
        );
    }

    pub fn find_all(&self, keys: &[Key]) -> Vec<Option<u32>> {
        let mut found = Vec::with_capacity(keys.len());
        for keys in keys.chunks(OVERLAPPED) {
            self.prefetch(keys);
            found.extend(keys.iter().map(|&key| self.find(key)));
        }
        found
    }

    /// Makes room for `more` keys beside those that it has `held`.
    pub fn reserve(&mut self, held: u32, more: usize) {
        let needed = (held as usize + more).div_ceil(3) * 4;
        if needed > self.slots.len() {
            // Both tables together take up to 56 bytes a vertex, which is within import's 64.
            let larger = Self::of_size(needed.max(self.slots.len() / 8 * 13).max(2 * more));
            let taken = std::mem::replace(self, larger).slots.into_par_iter().with_min_len(PASS_ROWS);
            let taken = taken.map(|it| it.0.map(AtomicU64::into_inner)).filter(|it| it[0] != 0);
            taken.for_each(|words| _ = self.put(words));
        }
    }

    /// Gives the vertices from `first` on these keys, for which there must be room. Of all vertices that any threads give one
    /// key, the least keeps it, and each other is returned to some thread, unless a lesser one is.
    pub fn insert_all(&self, first: u32, keys: &[Key]) -> Option<u32> {
        let (mut vertices, mut repeat) = (u64::from(first).., None);
        for keys in keys.chunks(OVERLAPPED) {
            self.prefetch(keys);
            let put =
                |(key, vertex): (&Key, u64)| self.put([key.head(), u64::from(key.0[2]) << 32 | (vertex + 1)]);
            repeat = keys.iter().zip(&mut vertices).filter_map(put).chain(repeat).min();
        }
        repeat
    }

    /// Returns the greater vertex, if the key had one.
    fn put(&self, [head, tail]: [u64; 2]) -> Option<u32> {
        let mut at = self.home(head);
        loop {
            let [first, second] = &self.slots[at].0;
            let Err(found) = first.fetch_update(Relaxed, Relaxed, |it| (it == 0).then_some(head)) else {
                second.store(tail, Relaxed);
                return None;
            };
            if found == head {
                // The thread that took the slot is about to write this.
                while second.load(Relaxed) == 0 {
                    std::thread::yield_now();
                }
                if second.load(Relaxed) >> 32 == tail >> 32 {
                    return Some(second.fetch_min(tail, Relaxed).max(tail) as u32 - 1);
                }
            }
            at = self.after(at);
        }
    }
}

#[test]
fn threads_that_fill_it_in_any_order_find_the_first_repeat() {
    let id = |vertex: i64| if vertex > 70_000 && vertex % 7 == 3 { vertex % 1000 } else { vertex };
    let (keys, mut map) =
        (Vec::from_iter((0..200_000).map(|it| Key::of(0, Cell::Integer(id(it))))), IdMap::new());
    map.reserve(0, keys.len());
    let pieces = keys.par_chunks(100).enumerate().rev();
    assert_eq!(pieces.filter_map(|(at, keys)| map.insert_all(100 * at as u32, keys)).min(), Some(70_003));
    map.reserve(200_000, 300_000);
    assert!(map.find_all(&keys).into_iter().eq((0..200_000).map(|it| Some(id(it) as u32))));
    assert_eq!(map.find(Key::of(1, Cell::Integer(5))), None);
}
