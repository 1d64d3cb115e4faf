//! A Rice code for pieces of small integers, such as sums of 8-bit rows, written a bit plane at a time.
//!
//! A *plane* is one bit from each of some columns. Which columns those are follows from the planes before it, so a
//! comparison and a `pext` write 64 of them at once. In the order that they are read, a piece has:
//!
//! 1. its header;
//! 2. if it is sparse, a plane that says which wanted columns are not zero. The rest is about those, less one;
//! 3. the quotient by `2^low_bits` in unary, for [`UNARY`] planes, each of the columns that the last left open;
//! 4. the remainder's planes;
//! 5. for columns that are still open, the planes of what is left of the quotient.
//!
//! Like the lanes of [`packing`](crate::packing), in whose frames they travel, the planes are a stack. It grows down
//! from the end of the frame's room.

use crate::packing::{PIECE, Wanted};
use crate::shorts::{SHORTS, ShortKernel, Shorts};

/// How many planes of a quotient are unary.
const UNARY: usize = 3;

/// Larger numbers, with their sign, are left to the lanes.
const MOST_BITS: u32 = 13;

/// The bits of a header, without the one that says that there is a piece.
const HEADER_BITS: u32 = 10;

/// The most 32-bit words that a stack takes beyond its bits.
pub(crate) const SPARE_WORDS: usize = 4;

/// Which columns of a piece of `G` times 64.
type Columns<const G: usize> = [u64; G];

#[inline(always)]
fn count<const G: usize>(columns: &Columns<G>) -> u32 {
    columns.iter().map(|mask| mask.count_ones()).sum()
}

/// How a piece is coded.
#[derive(Clone, Copy)]
struct Header {
    signed: bool,
    sparse: bool,
    low_bits: u32,
    high_bits: u32,
}

impl Header {
    /// Stands for a piece of zeros. No other has so many bits.
    const EMPTY: u64 = (1 << HEADER_BITS) - 1;

    #[inline(always)]
    fn code(self) -> u64 {
        (u32::from(self.signed) | u32::from(self.sparse) << 1 | self.low_bits << 2 | self.high_bits << 6)
            .into()
    }

    #[inline(always)]
    fn from_code(code: u64) -> Self {
        let code = code as u32;
        Self { signed: code & 1 == 1, sparse: code & 2 == 2, low_bits: code >> 2 & 15, high_bits: code >> 6 }
    }

    /// The least number that leaves so many unary planes open.
    #[inline(always)]
    fn least(self, planes: usize) -> i16 {
        i16::from(self.sparse) + ((planes as i16) << self.low_bits)
    }
}

/// A stack between pieces.
#[derive(Clone, Copy, Default)]
pub(crate) struct Top {
    /// How many bits it holds.
    pub bits: usize,
    /// While it is written, those of its unfinished word.
    held: u64,
}

impl Top {
    /// That of a stack which is to be read.
    pub fn at(bits: usize) -> Self {
        Self { bits, held: 0 }
    }

    /// How many of the room's last words the stack takes.
    pub fn words(self) -> usize {
        if self.bits == 0 { 0 } else { self.bits / 64 * 2 + SPARE_WORDS }
    }

    /// Moves the stack from the end of `room` to its start, and returns its [`Top::words`].
    pub fn move_to_start(self, room: &mut [u32]) -> usize {
        let words = self.words();
        room.copy_within(room.len() - words.., 0);
        // The word above the top is read along with it, and was never written.
        room[..words.min(2)].fill(0);
        words
    }
}

/// A stack while a piece is pushed or popped. Its 64-bit words are numbered back from `end`.
struct Stack {
    end: *mut u64,
    top: Top,
}

impl Stack {
    /// # Safety
    /// The room must have the word that the top is in. No bits of `value` above those may be set.
    #[inline(always)]
    unsafe fn push(&mut self, value: u64, bits: u32) {
        let Top { bits: before, held } = self.top;
        let (shift, after) = (before as u32 % 64, before + bits as usize);
        let word = held | value << shift;
        unsafe { self.end.sub(1 + before / 64).write_unaligned(word) };
        let held = std::hint::select_unpredictable(shift + bits < 64, word, value >> 1 >> (63 - shift));
        self.top = Top { bits: after, held };
    }

    /// Returns the popped bits, with anything above them. Popping more than there is gives nonsense.
    ///
    /// # Safety
    /// The room must have the word that the top is in, and the next.
    #[inline(always)]
    unsafe fn pop(&mut self, bits: u32) -> u64 {
        self.top.bits = self.top.bits.saturating_sub(bits as usize);
        let [high, low] = unsafe { self.end.sub(2 + self.top.bits / 64).cast::<[u64; 2]>().read_unaligned() };
        ((u128::from(high) << 64 | u128::from(low)) >> (self.top.bits % 64)) as u64
    }

    /// Pushes those of the `plane`'s bits that are in `columns`.
    #[inline(always)]
    unsafe fn push_plane<S: Shorts, const G: usize>(&mut self, plane: &Columns<G>, columns: &Columns<G>) {
        for g in 0..G {
            unsafe { self.push(S::extract(plane[g], columns[g]), columns[g].count_ones()) };
        }
    }

    #[inline(always)]
    unsafe fn pop_plane<S: Shorts, const G: usize>(&mut self, columns: &Columns<G>) -> Columns<G> {
        let mut plane = [0; G];
        for g in (0..G).rev() {
            plane[g] = unsafe { S::deposit(self.pop(columns[g].count_ones()), columns[g]) };
        }
        plane
    }

    /// Pushes a piece and its header, unless its numbers are too large or would take more bits than the largest.
    #[inline(always)]
    unsafe fn push_piece<S: Shorts, const G: usize>(&mut self, piece: &[i32], wanted: Columns<G>) -> bool {
        unsafe {
            let (zero, mut x) = (S::splat(0), [S::splat(0); G]);
            for (x, columns) in x.iter_mut().zip(&piece.as_chunks().0[..G]) {
                *x = S::narrow(columns);
            }
            let signed = zero.above(greatest(&x)) != 0;
            // 0, -1, 1, -2 and so on become 0, 1, 2, 3.
            for x in x.iter_mut().filter(|_| signed) {
                *x = x.add(*x).xor(x.shr(15));
            }
            let (largest, total, nonzero) = (greatest(&x).greatest(), S::total(&x) as u32, above(&x, 0));
            if largest == 0 {
                self.push(Header::EMPTY, HEADER_BITS);
                return true;
            } else if largest >> MOST_BITS > 0 {
                return false;
            }

            let (all, filled) = (count(&wanted), count(&nonzero));
            let bits_of_mean = |total: u32, count: u32| ((total + total / 8) / count).max(1).ilog2();
            let sparse = (all - filled) * (bits_of_mean(total, filled) + 1) > all;
            let low_bits =
                if sparse { bits_of_mean(total - filled, filled) } else { bits_of_mean(total, all) };
            let mut header = Header { signed, sparse, low_bits, high_bits: 0 };
            let left = (largest as i16 - header.least(UNARY)).max(0) >> low_bits;
            header.high_bits = i16::BITS - left.leading_zeros();
            let mut open = [if sparse { nonzero } else { wanted }; UNARY + 1];
            for (planes, open) in open.iter_mut().enumerate().skip(1) {
                *open = above(&x, header.least(planes) - 1);
            }
            let unary: u32 = open[..UNARY].iter().map(count).sum();
            let bits = u32::from(sparse) * all
                + unary
                + count(&open[0]) * low_bits
                + count(&open[UNARY]) * header.high_bits;
            if bits > all * (largest.ilog2() + 1) {
                return false;
            }

            for x in &mut x {
                *x = x.add(S::splat(-header.least(UNARY)));
            }
            for bit in (0..low_bits + header.high_bits).rev() {
                let mut plane = [0; G];
                for (plane, x) in plane.iter_mut().zip(&x) {
                    *plane = x.having(S::splat(1 << bit));
                }
                self.push_plane::<S, G>(&plane, &open[if bit < low_bits { 0 } else { UNARY }]);
            }
            for planes in (0..UNARY).rev() {
                self.push_plane::<S, G>(&open[planes + 1], &open[planes]);
            }
            if sparse {
                self.push_plane::<S, G>(&nonzero, &wanted);
            }
            self.push(header.code(), HEADER_BITS);
        }
        true
    }

    /// Pops a piece, and adds it to `sums`.
    #[inline(always)]
    unsafe fn pop_piece<S: Shorts, const G: usize>(&mut self, sums: &mut [i32], wanted: Columns<G>) {
        unsafe {
            let code = self.pop(HEADER_BITS) & Header::EMPTY;
            if code == Header::EMPTY {
                return;
            }
            let (header, mut x) = (Header::from_code(code), [S::splat(0); G]);
            let mut open = [wanted; 2];
            if header.sparse {
                open = [self.pop_plane::<S, G>(&wanted); 2];
                add_where(&mut x, &open[0], 0);
            }
            for _ in 0..UNARY {
                open[1] = self.pop_plane::<S, G>(&open[1]);
                add_where(&mut x, &open[1], header.low_bits);
            }
            for bit in 0..header.low_bits + header.high_bits {
                add_where(&mut x, &self.pop_plane::<S, G>(&open[usize::from(bit >= header.low_bits)]), bit);
            }
            let sign = S::splat(header.signed.into());
            for (x, sums) in x.iter().zip(&mut sums.as_chunks_mut().0[..G]) {
                let flips = x.and(sign).xor(S::splat(-1)).add(S::splat(1));
                x.shr(header.signed.into()).xor(flips).add_to(sums);
            }
        }
    }
}

/// Lane by lane, as unsigned numbers.
#[inline(always)]
unsafe fn greatest<S: Shorts, const G: usize>(x: &[S; G]) -> S {
    let mut most = x[0];
    for &x in &x[1..] {
        most = unsafe { most.max(x) };
    }
    most
}

#[inline(always)]
unsafe fn above<S: Shorts, const G: usize>(x: &[S; G], bar: i16) -> Columns<G> {
    let mut columns = [0; G];
    for (columns, x) in columns.iter_mut().zip(x) {
        *columns = unsafe { x.above(S::splat(bar)) };
    }
    columns
}

/// Adds 2 to a power in some columns.
#[inline(always)]
unsafe fn add_where<S: Shorts, const G: usize>(x: &mut [S; G], columns: &Columns<G>, power: u32) {
    for (x, &columns) in x.iter_mut().zip(columns) {
        *x = unsafe { x.add_where(columns, S::splat(1i16.wrapping_shl(power))) };
    }
}

/// The stack at the end of `room`, and which piece of a row is to be pushed or popped.
pub(crate) struct Place<'a> {
    pub room: &'a mut [u32],
    pub top: &'a mut Top,
    pub wanted: Wanted<'a>,
    pub index: usize,
}

impl Place<'_> {
    /// Checks that so many more bits fit.
    #[inline(always)]
    fn stack(&mut self, more_bits: usize) -> Stack {
        assert!(
            (self.top.bits + more_bits) / 64 * 2 + SPARE_WORDS <= self.room.len(),
            "the room is for the worst case"
        );
        Stack { end: self.room.as_mut_ptr_range().end.cast(), top: *self.top }
    }

    /// Those of the piece's `columns` that are wanted.
    #[inline(always)]
    fn wanted<const G: usize>(&self, columns: usize) -> Columns<G> {
        let mut masks = [u64::MAX; G];
        for (g, mask) in masks.iter_mut().enumerate() {
            if let Some(words) = self.wanted {
                let half =
                    |at: usize| u64::from(words.get(self.index * PIECE / 32 + at).copied().unwrap_or(0));
                *mask = half(2 * g) | half(2 * g + 1) << 32;
            }
            if columns < G * SHORTS {
                *mask &= !u64::MAX.unbounded_shl(columns.saturating_sub(g * SHORTS) as u32);
            }
        }
        masks
    }
}

/// Pushes a piece if the code suits it, and then a bit that says whether it did, which is also the result.
pub(crate) struct Push<'a>(pub Place<'a>, pub &'a [i32]);

/// Undoes that, and adds the piece to the sums.
pub(crate) struct Pop<'a>(pub Place<'a>, pub &'a mut [i32]);

impl Push<'_> {
    #[inline(always)]
    fn groups<S: Shorts, const G: usize>(self) -> bool {
        let (Self(mut place, piece), mut padded) = (self, None);
        let (wanted, mut stack) =
            (place.wanted::<G>(piece.len()), place.stack((piece.len() + 1) * MOST_BITS as usize));
        let piece = if piece.len() == G * SHORTS { piece } else { pad(&mut padded, piece) };
        // SAFETY: these are the kernel's own lanes, and there is room for the most that is pushed.
        unsafe {
            let is_pushed = stack.push_piece::<S, G>(piece, wanted);
            stack.push(is_pushed.into(), 1);
            stack.push(0, 0);
            *place.top = stack.top;
            is_pushed
        }
    }
}

impl Pop<'_> {
    #[inline(always)]
    fn groups<S: Shorts, const G: usize>(self) -> bool {
        let (Self(mut place, sums), mut padded) = (self, None);
        let (wanted, mut stack) = (place.wanted::<G>(sums.len()), place.stack(0));
        // SAFETY: these are the kernel's own lanes, and the top only goes down.
        let is_there = unsafe { stack.pop(1) } & 1 == 1;
        if is_there {
            let whole = if sums.len() == G * SHORTS { &mut *sums } else { pad(&mut padded, sums) };
            // SAFETY: likewise.
            unsafe { stack.pop_piece::<S, G>(whole, wanted) };
        }
        if let Some(padded) = &padded {
            sums.copy_from_slice(&padded[..sums.len()]);
        }
        *place.top = stack.top;
        is_there
    }
}

/// A copy of `piece`, filled up with zeros.
#[inline(always)]
fn pad<'a>(room: &'a mut Option<[i32; PIECE]>, piece: &[i32]) -> &'a mut [i32] {
    let room = room.insert([0; PIECE]);
    room[..piece.len()].copy_from_slice(piece);
    room
}

macro_rules! by_width {
    ($($kernel:ty),*) => {$(
        impl ShortKernel for $kernel {
            type Output = bool;

            #[inline(always)]
            fn run<S: Shorts>(self) -> bool {
                match self.1.len().div_ceil(SHORTS) {
                    ..=1 => self.groups::<S, 1>(),
                    2 => self.groups::<S, 2>(),
                    _ => self.groups::<S, { PIECE / SHORTS }>(),
                }
            }
        }
    )*};
}
by_width!(Push<'_>, Pop<'_>);
