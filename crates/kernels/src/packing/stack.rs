//! A frame as a stack of bits.
//!
//! Each of sixteen lanes collects bits, and whenever some lanes have a full word, those words are appended to the
//! frame. Reading undoes that from the end, as in interleaved rANS.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use crate::isa::Prefetcher;
use crate::lanes::{LANES, Lanes, Words};

/// About what a piece of float32 sums takes.
const FETCHED_WORDS: usize = 192;

/// A frame's words so far, and the bits that each lane holds beyond them.
pub(super) struct Stack<'a, L> {
    pub words: &'a mut [u32],
    pub len: usize,
    pub held: L,
    pub held_bits: L,
}

/// `bits` in the first so many `lanes`, and zero in the others.
#[inline(always)]
pub(super) fn in_first<L: Lanes>(lanes: usize, bits: u32) -> L {
    unsafe { lane_numbers::<L>().sub(L::splat(lanes as u32)).signs().and(L::splat(bits)) }
}

/// One in every lane. If the compiler knows that, it makes three instructions of choosing between these and zeros.
#[inline(always)]
pub(super) fn ones<L: Lanes>() -> L {
    unsafe { L::splat(1).opaque() }
}

#[inline(always)]
fn lane_numbers<L: Lanes>() -> L {
    unsafe { L::load(&std::array::from_fn(|lane| lane as u32)) }
}

/// The length of a damaged frame from which more is popped than it has. A branch to it is quicker than saturating.
#[cold]
#[inline(always)]
fn overdrawn() -> usize {
    std::hint::black_box(0)
}

impl<L: Lanes> Stack<'_, L> {
    /// The words just above the top.
    #[inline(always)]
    fn above(&mut self) -> &mut Words {
        // With one comparison, as this is in every push and pop.
        assert!(
            self.len < self.words.len().saturating_sub(LANES - 1),
            "the room is for the worst case and a trailer"
        );
        // SAFETY: so those words are there.
        unsafe { &mut *self.words.as_mut_ptr().add(self.len).cast() }
    }

    /// Asks for the words of a piece that will soon be pushed, or with a negative `way` popped.
    #[inline(always)]
    pub fn fetch(&self, way: isize) {
        let soon =
            self.words.as_ptr().wrapping_add(self.len).wrapping_offset(2 * way * FETCHED_WORDS as isize);
        Prefetcher::NEAR.fetch(soon, FETCHED_WORDS);
    }

    /// Pushes the low `bits` of each lane, at most 32. The higher ones must be zero.
    #[inline(always)]
    pub fn push(&mut self, values: L, bits: L) {
        unsafe {
            let (word, total) = (self.held.or(values.shl(self.held_bits)), self.held_bits.add(bits));
            let full = total.exceeds(L::splat(31));
            word.compress_by(full, self.above());
            self.len += L::count(full);
            self.held = L::select(full, values.shr(L::splat(32).sub(self.held_bits).opaque()), word);
            self.held_bits = total.and(L::splat(31));
        }
    }

    /// Undoes that. Popping more than there is gives nonsense, and is safe.
    #[inline(always)]
    pub fn pop(&mut self, bits: L) -> L {
        unsafe {
            let beyond = self.held_bits.sub(bits);
            let (lacking, left) = (beyond.negative(), beyond.and(L::splat(31)));
            self.len = self.len.checked_sub(L::count(lacking)).unwrap_or_else(overdrawn);
            // A lane that lacks nothing shifts this out, unless it has no bits left. Then it is the same as `low`.
            let high = self.held.shl(bits.sub(self.held_bits));
            let word = self.held.refill(lacking, self.above());
            let low = word.shr(left);
            (self.held, self.held_bits) = (word.xor(low.opaque().shl(left)), left);
            low.or(high)
        }
    }

    /// Pushes one number, in the first lane.
    #[inline(always)]
    pub fn push_one(&mut self, value: u32, bits: usize) {
        // The compiler would fetch `value` with the words around it, and then wait for all earlier stores to land.
        let value = unsafe { L::splat(value).opaque().and(in_first(1, u32::MAX)) };
        self.push(value, in_first(1, bits as u32));
    }

    #[inline(always)]
    pub fn pop_one(&mut self, bits: usize) -> u32 {
        unsafe { self.pop(in_first(1, bits as u32)).words()[0] }
    }

    /// Pushes the low `bits` of the first `count` values plus `bias`. All lanes fill at once, so their words need no compressing.
    #[inline(always)]
    pub fn push_alike(&mut self, values: &[Words], count: usize, bits: u32, bias: u32) {
        unsafe {
            let low = L::splat(u32::MAX.unbounded_shr(32 - bits));
            let lane_bits = count / LANES * bits as usize;
            let words = &mut self.words[self.len..].as_chunks_mut().0[..=lane_bits / 32];
            let (mut word, mut next, mut used) = (L::splat(0), words.as_mut_ptr(), 0);
            for values in &values[..count / LANES] {
                let (values, total) = (L::load(values).add(L::splat(bias)).and(low), used + bits);
                word = word.or(values.shl_by(used));
                // SAFETY: it moves on for each 32 of the lane's bits.
                *next = word.words();
                word = word.shl_by(total & 32).or(values.shr_by(32 - used));
                (next, used) = (next.add(total as usize / 32), total % 32);
            }
            self.len += lane_bits / 32 * LANES;
            self.push(word, L::splat(used));
            let (rest, lanes) = (L::load(&values[count / LANES]).add(L::splat(bias)).and(low), count % LANES);
            self.push(rest.and(in_first(lanes, u32::MAX)), in_first(lanes, bits));
        }
    }

    /// Undoes that.
    #[inline(always)]
    pub fn pop_alike(&mut self, values: &mut [Words], count: usize, bits: u32, bias: u32) {
        unsafe {
            values[count / LANES] = self.pop(in_first(count % LANES, bits)).sub(L::splat(bias)).words();
            let (lane_bits, low) =
                (count / LANES * bits as usize, L::splat(u32::MAX.unbounded_shr(32 - bits)));
            *self.above() = self.pop(L::splat(lane_bits as u32 % 32)).words();
            let Some(first) = self.len.checked_sub(lane_bits / 32 * LANES) else { return };
            let words = &self.words[first..].as_chunks().0[..=lane_bits / 32];
            let (mut next, mut used) = (words.as_ptr(), 0);
            for values in &mut values[..count / LANES] {
                // SAFETY: it moves on for each 32 of the lane's bits.
                let (total, below) = (used + bits, L::load(&*next));
                next = next.add(total as usize / 32);
                let both = below.shr_by(used).or(L::load(&*next).shl_by(32 - used));
                (*values, used) = (both.and(low).sub(L::splat(bias)).words(), total % 32);
            }
            self.len = first;
        }
    }

    /// Takes the top word of each lane off, for a code whose reader must look ahead. [`Self::put_back`] undoes it.
    #[inline(always)]
    pub fn borrow_top(&mut self) -> L {
        self.len = self.len.saturating_sub(LANES);
        unsafe { L::load(self.above()) }
    }

    #[inline(always)]
    pub fn put_back(&mut self, top: L) {
        *self.above() = unsafe { top.words() };
        // Only a damaged frame meets this limit.
        self.len = (self.len + LANES).min(self.words.len() - LANES);
    }
}
