//! A piece's *reference*: the same piece in the layer before, which both ends keep in 8 bits a column and with no scale.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::piece::Extent;
use super::stack::ones;
use super::{Masks, PIECE, Reference, VECTORS};
use crate::isa::Prefetcher;
use crate::lanes::{Bytes, LANES, Lanes, Words};

/// Bytes in the reference of a whole piece.
pub(super) const PIECE_BYTES: usize = PIECE + 1;

/// Bytes in the reference of a row of `width`.
pub fn reference_bytes(width: usize) -> usize {
    width.next_multiple_of(LANES) + width.div_ceil(PIECE)
}

/// A frame's references lie end to end, and were last used a layer ago. They are asked for this far ahead.
pub(super) const BYTES_AHEAD: isize = 1024;

/// Asks for a whole piece's bytes, so far from `reference`.
#[inline(always)]
pub(super) fn fetch_beside(reference: &Reference, offset_bytes: isize) {
    if let Some(bytes) = reference {
        Prefetcher::NEAR.fetch(bytes.as_ptr().wrapping_offset(offset_bytes), PIECE_BYTES);
    }
}

/// A piece's reference. Where there is none, it is zero.
pub(super) struct Remembered<'a> {
    vectors: &'a [Bytes],
    /// What a zero is stored as. If no entry is negative it is the least byte, which gives them all another bit.
    zero: i8,
}

impl<'a> Remembered<'a> {
    #[inline(always)]
    pub fn new(reference: &'a Reference, vectors: usize) -> Self {
        let (entries, rest) = reference.as_deref().unwrap_or(&[0; PIECE_BYTES]).split_at(vectors * LANES);
        Self { vectors: entries.as_chunks().0, zero: rest[0] }
    }

    #[inline(always)]
    pub fn entries<L: Lanes>(&self, vector: usize) -> L {
        unsafe { L::widen(&self.vectors[vector]).sub(L::splat(self.zero as u32)) }
    }

    /// The columns in which it is not zero.
    #[inline(always)]
    pub fn nonzero<L: Lanes>(&self) -> Masks {
        let mut quads = [0u64; VECTORS / 4];
        for (at, bytes) in self.vectors.iter().enumerate().take(VECTORS) {
            quads[at / 4] |= u64::from(unsafe { L::differing(bytes, self.zero) }) << (at % 4 * LANES);
        }
        bytemuck::cast(quads)
    }

    /// Makes `piece` the reference. What is not zero stays so.
    #[inline(always)]
    pub fn replace<L: Lanes>(reference: Reference, piece: &[Words], Extent { peak, signed }: Extent) {
        let Some((entries, rest)) = reference.map(|it| it.split_at_mut(piece.len() * LANES)) else { return };
        let (zero, greatest) = if signed { (0, 127.0) } else { (i8::MIN, 255.0) };
        rest[0] = zero;
        unsafe {
            let (one, factor) = (ones::<L>(), L::splat((greatest / peak.max(1) as f32).to_bits()));
            let constants = [one, factor, L::splat(zero as u32)];
            let ((pairs, odd), (bytes, last)) =
                (piece.as_chunks(), entries.as_chunks_mut().0.as_chunks_mut());
            for ([first, second], bytes) in pairs.iter().zip(bytes) {
                *bytes = L::narrow_pair([entries_for(first, constants), entries_for(second, constants)]);
            }
            if let ([words], [bytes]) = (odd, last) {
                *bytes = entries_for(words, constants).narrow();
            }
        }
    }
}

/// What is stored of some values, given their `factor` and the entry for `zero`.
#[inline(always)]
fn entries_for<L: Lanes>(values: &Words, [one, factor, zero]: [L; 3]) -> L {
    unsafe {
        let x = L::load(values);
        x.to_floats().mul_floats(factor).to_integers().greater(x.lesser(one)).add(zero)
    }
}
