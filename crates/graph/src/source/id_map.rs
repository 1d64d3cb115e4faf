//! A hash table from ids to vertices, in which a lookup touches one cache line.

use xxhash_rust::xxh3::xxh3_128;

use super::cell::Cell;

const VACANT: Slot = Slot { key: Key([0; 3]), vertex: u32::MAX };
const GOLDEN_RATIO: u128 = 0xf39c_c060_5ced_c834_9e37_79b9_7f4a_7c15;
/// So many lookups wait for memory together.
const OVERLAPPED: usize = 64;

/// 96 bits of the hash of an id and its kind. Among a billion ids, two share them with a chance of 10^-11.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Key([u32; 3]);

impl Key {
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

#[derive(Clone, Copy)]
struct Slot {
    key: Key,
    vertex: u32,
}

/// Open addressing with linear probing, at most three quarters full.
pub(super) struct IdMap {
    slots: Vec<Slot>,
    count: u32,
}

impl IdMap {
    pub fn new() -> Self {
        Self { slots: vec![VACANT; 1 << 10], count: 0 }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    fn home(&self, Key([low, high, _]): Key) -> usize {
        (((u128::from(high) << 32 | u128::from(low)) * self.slots.len() as u128) >> 64) as usize
    }

    /// The slot that has a key, or else the one that would get it.
    fn place(&self, key: Key) -> usize {
        let mut at = self.home(key);
        while self.slots[at].key != key && self.slots[at].vertex != VACANT.vertex {
            at = if at + 1 == self.slots.len() { 0 } else { at + 1 };
        }
        at
    }

    pub fn find(&self, key: Key) -> Option<u32> {
        Some(self.slots[self.place(key)].vertex).filter(|&it| it != VACANT.vertex)
    }

    /// Brings some keys' slots into the cache. No branch depends on these loads, so they overlap.
    pub fn prefetch(&self, keys: &[Key]) {
        std::hint::black_box(keys.iter().fold(0, |any, &key| any | self.slots[self.home(key)].vertex));
    }

    pub fn find_all(&self, keys: &[Key]) -> Vec<Option<u32>> {
        let mut found = Vec::with_capacity(keys.len());
        for keys in keys.chunks(OVERLAPPED) {
            self.prefetch(keys);
            found.extend(keys.iter().map(|&key| self.find(key)));
        }
        found
    }

    pub fn reserve(&mut self, more: usize) {
        let needed = (self.count as usize + more).div_ceil(3) * 4;
        if needed > self.slots.len() {
            // Both tables together take up to 56 bytes a vertex, which is within import's 64.
            let larger = vec![VACANT; needed.max(self.slots.len() / 8 * 13).max(2 * more)];
            for slot in
                std::mem::replace(&mut self.slots, larger).into_iter().filter(|it| it.vertex != VACANT.vertex)
            {
                let at = self.place(slot.key);
                self.slots[at] = slot;
            }
        }
    }

    /// Gives a key the next vertex, unless it has one.
    pub fn insert(&mut self, key: Key) -> Option<u32> {
        self.reserve(1);
        let (at, vertex) = (self.place(key), self.count);
        (self.slots[at].vertex == VACANT.vertex).then(|| {
            (self.slots[at], self.count) = (Slot { key, vertex }, vertex + 1);
            vertex
        })
    }
}
