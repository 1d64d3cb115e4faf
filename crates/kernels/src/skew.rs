//! An order of a row's columns that spreads a [sweep](crate::neighbours::Sources::sweep) over all of a cache.
//!
//! Caches choose a line's set by the low bits of its address. So the same 64 columns of rows of 256 can use only a
//! quarter of the sets. See journal/cache-sets.md.

use crate::neighbours::SWEEP_COLUMNS;

/// So many consecutive rows are in the same order. They fill their share of the sets evenly.
const ROWS_ALIKE: usize = 256;

/// Which groups of [`SWEEP_COLUMNS`] change places within each row of a matrix. By default, none do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skew(usize);

impl Skew {
    /// The one for rows of this width, unless they use all sets as they are.
    pub fn for_width(width: usize) -> Option<Self> {
        (width > 0 && width.is_multiple_of(2 * SWEEP_COLUMNS))
            .then(|| Self((1 << width.trailing_zeros()) - 1))
    }

    /// Where in a row one of its columns is.
    #[inline(always)]
    pub fn place(self, row: usize, column: usize) -> usize {
        column ^ ((row / (ROWS_ALIKE / SWEEP_COLUMNS)) & self.0 & !(SWEEP_COLUMNS - 1))
    }

    /// Whether it keeps every column within rows of this width.
    #[inline(always)]
    pub(crate) fn fits(self, width: usize) -> bool {
        width & self.0 == 0
    }

    /// A copy of some rows in this order.
    #[cfg(test)]
    pub(crate) fn copy(self, rows: &[f32], width: usize, first_row: usize) -> Vec<f32> {
        let rows = rows.chunks(width).zip(first_row..);
        rows.flat_map(|(row, number)| (0..width).map(move |at| row[self.place(number, at)])).collect()
    }
}

#[test]
fn a_sweep_uses_all_sets_of_a_cache_alike() {
    for (width, sets) in [128, 256, 384, 512].into_iter().flat_map(|width| [(width, 64), (width, 2048)]) {
        let (skew, mut lines) = (Skew::for_width(width).expect("it needs one"), vec![0; sets]);
        for (row, column) in (0..4096).flat_map(|row| (64..128).step_by(16).map(move |column| (row, column)))
        {
            assert!(skew.fits(width) && skew.place(row, column) < width);
            lines[(row * width + skew.place(row, column)) / 16 % sets] += 1;
        }
        assert_eq!(lines, vec![4 * 4096 / sets; sets], "{width}");
    }
    assert_eq!([64, 100, 192].map(Skew::for_width), [None; 3]);
}
