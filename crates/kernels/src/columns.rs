//! Copies some columns of a matrix into another.

use std::ops::Range;

use crate::isa::vectorized;

/// Words that are moved at once. A call of `memcpy` for each short row would take longer than the copy.
const PIECE: usize = 16;

/// Copies the `columns` of `x` to those of `out` from `first` on. Both have so many `rows`.
///
/// Returns the [checksum](crate::checksum::words) of what it should have written, from a second reading of `x`.
pub fn copy((out, first): (&mut [f32], usize), (x, columns): (&[f32], Range<usize>), rows: usize) -> u32 {
    let (out_width, x_width, mut checksum) = (out.len() / rows, x.len() / rows, 0);
    vectorized! {
        for (out, x) in out.chunks_exact_mut(out_width).zip(x.chunks_exact(x_width)) {
            let (into, ends) = out[first..][..columns.len()].as_chunks_mut::<PIECE>();
            let (pieces, rest) = x[columns.clone()].as_chunks::<PIECE>();
            for (into, piece) in into.iter_mut().zip(pieces) {
                // Or the compiler would make one call of this loop.
                *std::hint::black_box(into) = *piece;
            }
            ends.iter_mut().zip(rest).for_each(|(out, &x)| *std::hint::black_box(out) = x);
        }
        let (mut lanes, mut others) = ([0u32; PIECE], 0u32);
        for x in std::hint::black_box(x).chunks_exact(x_width) {
            let (pieces, rest) = x[columns.clone()].as_chunks::<PIECE>();
            for piece in pieces {
                lanes = std::array::from_fn(|lane| lanes[lane].wrapping_add(piece[lane].to_bits()));
            }
            others = rest.iter().fold(others, |sum, x| sum.wrapping_add(x.to_bits()));
        }
        checksum = lanes.into_iter().fold(others, u32::wrapping_add);
    }
    checksum
}

#[test]
fn only_the_given_columns_change_and_the_checksum_is_theirs() {
    for (columns, first) in [(0..1, 0), (3..7, 2), (5..37, 9), (0..50, 10)] {
        let (x, mut out) = (crate::random::test_numbers(1, 3 * 50), vec![0.0; 3 * 60]);
        let checksum = copy((&mut out, first), (&x, columns.clone()), 3);
        assert_eq!(checksum, crate::checksum::words(&out));
        for (out, x) in out.chunks(60).zip(x.chunks(50)) {
            assert_eq!(out[first..][..columns.len()], x[columns.clone()]);
        }
    }
}
