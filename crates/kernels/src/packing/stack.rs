//! A frame as a stack of bits.
//!
//! Each of sixteen lanes collects bits, and whenever some lanes have a full word, those words are appended to the
//! frame. Reading undoes that from the end, as in interleaved rANS.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use crate::lanes::{LANES, Lanes, Words};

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
    unsafe { L::splat(std::hint::black_box(1)) }
}

#[inline(always)]
fn lane_numbers<L: Lanes>() -> L {
    unsafe { L::load(&std::array::from_fn(|lane| lane as u32)) }
}

impl<L: Lanes> Stack<'_, L> {
    /// The words just above the top.
    #[inline(always)]
    fn above(&mut self) -> &mut Words {
        self.words[self.len..].first_chunk_mut().expect("the room is for the worst case and a trailer")
    }

    /// Pushes the low `bits` of each lane, at most 32. The higher ones must be zero.
    #[inline(always)]
    pub fn push(&mut self, values: L, bits: L) {
        unsafe {
            let (word, total) = (self.held.or(values.shl(self.held_bits)), self.held_bits.add(bits));
            let full = total.at_least(L::splat(32));
            word.compress(L::bits(full), self.above());
            self.len += L::bits(full).count_ones() as usize;
            self.held = L::select(full, values.shr(L::splat(32).sub(self.held_bits)), word);
            self.held_bits = total.and(L::splat(31));
        }
    }

    /// Undoes that. Popping more than there is gives nonsense, and is safe.
    #[inline(always)]
    pub fn pop(&mut self, bits: L) -> L {
        unsafe {
            let left = self.held_bits.sub(bits);
            let (lacking, left) = (left.at_least(L::splat(32)), left.and(L::splat(31)));
            self.len = self.len.saturating_sub(L::bits(lacking).count_ones() as usize);
            let words = L::expand(self.above(), L::bits(lacking));
            let (word, high) =
                (L::select(lacking, words, self.held), L::select(lacking, self.held, L::splat(0)));
            let low = word.shr(left);
            (self.held, self.held_bits) = (word.xor(low.shl(left)), left);
            low.or(high.shl(L::splat(32).sub(left)))
        }
    }

    /// Pushes one number, in the first lane.
    #[inline(always)]
    pub fn push_one(&mut self, value: u32, bits: usize) {
        self.push(in_first(1, value), in_first(1, bits as u32));
    }

    #[inline(always)]
    pub fn pop_one(&mut self, bits: usize) -> u32 {
        unsafe { self.pop(in_first(1, bits as u32)).words()[0] }
    }

    /// Pushes the low `bits` of the first `count` values plus `bias`. All lanes fill at once, so their words need no compressing.
    #[inline(always)]
    pub fn push_alike(&mut self, values: &[Words], count: usize, bits: u32, bias: u32) {
        unsafe {
            let (width, low) = (L::splat(bits), L::splat(u32::MAX.unbounded_shr(32 - bits)));
            let (mut word, mut used) = (L::splat(0), L::splat(0));
            let (words, mut start) = (self.words[self.len..].as_chunks_mut().0, 0);
            for values in &values[..count / LANES] {
                let (values, total) = (L::load(values).add(L::splat(bias)).and(low), used.add(width));
                word = word.or(values.shl(used));
                words[start / 32] = word.words();
                start += bits as usize;
                word = word.shl(total.and(L::splat(32))).or(values.shr(L::splat(32).sub(used)));
                used = total.and(L::splat(31));
            }
            self.len += start / 32 * LANES;
            self.push(word, used);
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
            let (words, mut used) = (self.words[first..].as_chunks().0, L::splat(0));
            for (at, values) in values[..count / LANES].iter_mut().enumerate() {
                let (start, end) = (at * bits as usize, (at + 1) * bits as usize);
                let (below, above) = (L::load(&words[start / 32]), L::load(&words[end / 32]));
                *values = below
                    .shr(used)
                    .or(above.shl(L::splat(32).sub(used)))
                    .and(low)
                    .sub(L::splat(bias))
                    .words();
                used = used.add(L::splat(bits)).and(L::splat(31));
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
