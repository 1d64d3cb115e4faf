//! Rounding that takes the checksums of what it reads and writes while those are in registers.

use super::{Bits, Entry, nearest, with_entry};
use crate::checksum::spoiled_unless_equal;
use crate::isa::{Isa, Kernel, Vector};
use crate::lanes::{LANES, Lanes};

impl Bits {
    /// Does what [`Bits::quantize`] does. Returns the checksums of `out` and of `x`.
    pub fn quantize_checked(self, out: &mut [f32], x: &[f32], columns: usize) -> [u32; 2] {
        let mut checksums = [0; 2];
        Isa::chosen().run(Quantize { bits: self, out, x, columns, checksums: &mut checksums });
        checksums
    }
}

struct Quantize<'a> {
    bits: Bits,
    out: &'a mut [f32],
    x: &'a [f32],
    columns: usize,
    checksums: &'a mut [u32; 2],
}

impl Kernel for Quantize<'_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        // SAFETY: this is a kernel.
        with_entry!(self.bits, E => unsafe { self.run_with::<V::Lanes, E>() })
    }
}

impl Quantize<'_> {
    /// A row is read for its peak, and again to be rounded. A flip that bore on the peak is still there then.
    #[inline(always)]
    unsafe fn run_with<L: Lanes, E: Entry>(self) {
        // Finding several rows' scales before using any hides the wait for each division.
        const ROWS: usize = 8;
        let Self { out, x, columns, checksums, .. } = self;
        let (words, short) = (E::WIDTH.row_words(columns), columns % LANES);
        // SAFETY: as the caller vouches. Only the lanes that a row's end has are read there.
        unsafe {
            let (zero, used) = (L::splat(0), L::mask((1 << short) - 1));
            let (mut read, mut lanes, mut scales, [mut made, mut taken]) = (zero, zero, 0u32, [0u32; 2]);
            for (out, x) in out.chunks_mut(ROWS * words).zip(x.chunks(ROWS * columns)) {
                let mut pairs = [[0.0; 2]; ROWS];
                for (pair, row) in pairs.iter_mut().zip(x.chunks_exact(columns)) {
                    let (whole, rest) = bytemuck::cast_slice::<_, u32>(row).as_chunks();
                    let magnitude = L::splat(u32::MAX >> 1);
                    let mut peak = L::load_some(rest.as_ptr(), used).and(magnitude);
                    for part in whole {
                        peak = peak.greater(L::load(part).and(magnitude));
                    }
                    *pair = E::WIDTH.scale_for(peak.words().into_iter().fold(0, u32::max));
                    (scales, made) =
                        (scales.wrapping_add(pair[0].to_bits()), made.wrapping_add(pair[1].to_bits()));
                }
                let rows = out.chunks_exact_mut(words).zip(x.chunks_exact(columns));
                for ((out, row), [scale, factor]) in rows.zip(pairs) {
                    taken = taken.wrapping_add(factor.to_bits());
                    (out[words - 2], out[words - 1]) = (0.0, scale);
                    let (whole, rest) = bytemuck::cast_slice::<_, u32>(row).as_chunks();
                    let (out, out_rest) = bytemuck::cast_slice_mut::<_, E>(out)[..columns].as_chunks_mut();
                    for (out, part) in out.iter_mut().zip(whole) {
                        let x = L::load(part);
                        let entries = rounded::<L, E>(x, factor);
                        (read, lanes, *out) = (
                            read.add(x),
                            lanes.add(entries.and(L::splat(E::WIDTH.mask()))),
                            E::from_lanes(entries),
                        );
                    }
                    if short > 0 {
                        let x = L::load_some(rest.as_ptr(), used);
                        let entries = L::select(used, rounded::<L, E>(x, factor), zero);
                        (read, lanes) = (read.add(x), lanes.add(entries.and(L::splat(E::WIDTH.mask()))));
                        out_rest.copy_from_slice(&E::from_lanes(entries)[..short]);
                    }
                }
            }
            let written = E::WIDTH.checksum_of_lanes(lanes.words()).wrapping_add(scales);
            let read = read.words().into_iter().fold(0, u32::wrapping_add);
            *checksums = [written.wrapping_add(spoiled_unless_equal(made, taken)), read];
        }
    }
}

/// The low bits of [`nearest`] of each lane times `factor`, with its sign.
#[inline(always)]
unsafe fn rounded<L: Lanes, E: Entry>(x: L, factor: f32) -> L {
    // SAFETY: as the caller vouches.
    unsafe {
        let sums = x.mul_floats(L::splat(factor.to_bits())).add_floats(L::splat(nearest(0.0)));
        let above = L::splat(32 - E::WIDTH as u32);
        sums.shl(above).sar(above)
    }
}

#[test]
fn checked_rounding_has_the_bits_of_plain_rounding_and_the_checksums_of_both_sides() {
    let sets = Isa::all().flat_map(|isa| Bits::ALL.map(|bits| (isa, bits)));
    for ((isa, bits), columns) in sets.flat_map(|set| [1, 7, 16, 50, 256].map(|columns| (set, columns))) {
        let mut x = crate::random::test_numbers(1, 19 * columns);
        x[..columns].fill(1e-35);
        (x[3 * columns], x[5 * columns]) = (f32::INFINITY, f32::NAN);
        let (mut plain, mut checksums) = (vec![1.0; 19 * bits.row_words(columns)], [0; 2]);
        let mut out = plain.clone();
        bits.quantize(&mut plain, &x, columns);
        isa.run(Quantize { bits, out: &mut out, x: &x, columns, checksums: &mut checksums });
        assert_eq!(bytemuck::cast_slice::<_, u32>(&out), bytemuck::cast_slice::<_, u32>(&plain));
        assert_eq!(checksums, [&plain, &x].map(|it| crate::checksum::words(it)));
    }
}
