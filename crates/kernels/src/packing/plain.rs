//! The quickest code of a piece: its values side by side, each in the bits of the largest. From the bottom of the
//! stack, that is the values, their mask if zeros are left out, and the header.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::piece::{Header, Scratch, Seen, count, vector_from};
use super::stack::Stack;
use super::{HEADER_BITS, Masks};
use crate::lanes::{LANES, Lanes, Words};

/// How a plain piece is packed.
#[derive(Clone, Copy)]
pub(super) struct Plain {
    /// The bits of its largest value, from 1 to 32.
    bits: u32,
    signed: bool,
    /// Whether a mask says which values are there, the others being zero.
    sparse: bool,
}

impl Plain {
    /// The way for a piece of so many `vectors`, and the bits that it then takes besides its header.
    #[inline(always)]
    pub fn of(seen: &Seen, vectors: usize) -> (Self, u32) {
        let bits = seen.extent.value_bits();
        let (dense_bits, sparse_bits) = (seen.wanted * bits, seen.values * bits + (LANES * vectors) as u32);
        (
            Self { bits, signed: seen.extent.signed, sparse: sparse_bits < dense_bits },
            dense_bits.min(sparse_bits),
        )
    }

    #[inline(always)]
    fn header(self) -> u32 {
        (self.bits - 1) | u32::from(self.signed) << 5 | u32::from(self.sparse) << 6
    }

    #[inline(always)]
    fn from_header(header: u32) -> Self {
        Self { bits: header % 32 + 1, signed: header >> 5 & 1 == 1, sparse: header >> 6 & 1 == 1 }
    }

    /// What makes the values positive.
    #[inline(always)]
    fn bias(self) -> u32 {
        u32::from(self.signed) << (self.bits - 1)
    }
}

impl<L: Lanes> Stack<'_, L> {
    #[inline(always)]
    pub fn push_plain(
        &mut self,
        scratch: &mut Scratch,
        piece: &[Words],
        plain: Plain,
        (wanted, seen): (&Masks, &Seen),
    ) {
        if plain.bits == 0 {
            return self.push_one(Header::EMPTY, HEADER_BITS);
        }
        let columns = if plain.sparse { &seen.nonzero } else { wanted };
        let mut kept = 0;
        if !plain.sparse && seen.wanted as usize == LANES * piece.len() {
            scratch.values[..piece.len()].copy_from_slice(piece);
            kept = LANES * piece.len();
        } else {
            for (words, &columns) in piece.iter().zip(columns) {
                unsafe { L::load(words).compress(columns, vector_from(&mut scratch.values, kept)) };
                kept += columns.count_ones() as usize;
            }
        }
        self.push_alike(&scratch.values, kept, plain.bits, plain.bias());
        if plain.sparse {
            self.push_mask(&seen.nonzero, piece.len());
        }
        self.push_one(plain.header(), HEADER_BITS);
    }

    /// Pops the rest of a plain piece, and adds it to `sums`.
    #[inline(always)]
    pub fn pop_plain(&mut self, scratch: &mut Scratch, header: u32, sums: &mut [Words], wanted: &Masks) {
        if header == Header::EMPTY {
            return;
        }
        let plain = Plain::from_header(header);
        let (columns, mut next) = (if plain.sparse { self.pop_mask(sums.len()) } else { *wanted }, 0);
        self.pop_alike(&mut scratch.values, count(&columns) as usize, plain.bits, plain.bias());
        if count(&columns) as usize == LANES * sums.len() {
            for (sums, values) in sums.iter_mut().zip(&scratch.values) {
                *sums = unsafe { L::load(sums).add(L::load(values)).words() };
            }
            return;
        }
        for (sums, columns) in sums.iter_mut().zip(columns) {
            *sums = unsafe {
                L::load(sums).add(L::expand(vector_from(&mut scratch.values, next), columns)).words()
            };
            next += columns.count_ones() as usize;
        }
    }
}
