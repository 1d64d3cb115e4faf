//! The `Q` of a square matrix's QR decomposition, by Householder's reflections, with one possible result.
//!
//! A reflection takes each column through two chains of fused multiply-adds down its rows, so vector width only chooses
//! which columns run side by side. `Q` is orthogonal to rounding however near to singular the matrix is.

use crate::isa::vectorized;

/// So many columns go through all reflections together, while they are in the first-level cache.
const PANEL_COLUMNS: usize = 32;

/// So many chains share a column's rows, or each step would wait for the one before.
const CHAINS: usize = 4;

type Line = [f32; PANEL_COLUMNS];

/// The scratch that [`orthonormalize`] needs for a matrix of `side` rows and columns.
pub fn scratch_words(side: usize) -> usize {
    side.next_multiple_of(CHAINS) * (side + PANEL_COLUMNS)
}

/// Makes the columns of a row-major square matrix orthonormal, each against those before it. Their signs are arbitrary.
pub fn orthonormalize(matrix: &mut [f32], side: usize, scratch: &mut [f32]) {
    vectorized! { orthonormalize_plainly(matrix, side, scratch) }
}

#[inline(always)]
fn orthonormalize_plainly(matrix: &mut [f32], side: usize, scratch: &mut [f32]) {
    // Rows of zeros pad the panel and the normals. A normal is zero above its own column's diagonal entry.
    let rows = side.next_multiple_of(CHAINS);
    let (panel, normals) = scratch[..scratch_words(side)].split_at_mut(rows * PANEL_COLUMNS);
    let panel: &mut [Line] = panel.as_chunks_mut().0;
    let panels = (0..side).step_by(PANEL_COLUMNS).map(|first| first..side.min(first + PANEL_COLUMNS));
    for columns in panels.clone() {
        panel.as_flattened_mut().fill(0.0);
        for (line, row) in panel.iter_mut().zip(matrix.chunks(side)) {
            line[..columns.len()].copy_from_slice(&row[columns.clone()]);
        }
        for (column, normal) in normals.chunks_mut(rows).enumerate().take(columns.end) {
            if let Some(lane) = column.checked_sub(columns.start) {
                normal[..column].fill(0.0);
                normal.iter_mut().zip(&*panel).skip(column).for_each(|(to, line)| *to = line[lane]);
                make_normal(&mut normal[column..]);
            }
            reflect(panel, normal, column);
        }
    }
    for columns in panels {
        panel.as_flattened_mut().fill(0.0);
        columns.clone().for_each(|column| panel[column][column - columns.start] = 1.0);
        for (column, normal) in normals.chunks(rows).enumerate().take(columns.end).rev() {
            reflect(panel, normal, column);
        }
        for (line, row) in panel.iter().zip(matrix.chunks_mut(side)) {
            row[columns.clone()].copy_from_slice(&line[..columns.len()]);
        }
    }
}

/// Replaces `x` by the `v` for which `I - v vᵀ` takes it onto its first axis.
#[inline(always)]
fn make_normal(x: &mut [f32]) {
    let length = x.iter().map(|&x| f64::from(x) * f64::from(x)).sum::<f64>().sqrt();
    if length != 0.0 {
        let first = f64::from(x[0]);
        let scale = 1.0 / (length * (length + first.abs())).sqrt();
        x.iter_mut().for_each(|x| *x = (f64::from(*x) * scale) as f32);
        x[0] = ((first + length.copysign(first)) * scale) as f32;
    }
}

/// Multiplies the panel by `I - v vᵀ`, for a `normal` that is zero above row `first`.
#[inline(always)]
fn reflect(panel: &mut [Line], normal: &[f32], first: usize) {
    let first = first / CHAINS * CHAINS;
    let (panel, normal) = (&mut panel[first..], &normal[first..]);
    let mut sums = [[0f32; PANEL_COLUMNS]; CHAINS];
    for (lines, factors) in panel.as_chunks::<CHAINS>().0.iter().zip(normal.as_chunks::<CHAINS>().0) {
        for chain in 0..CHAINS {
            sums[chain] = add_multiple(sums[chain], factors[chain], &lines[chain]);
        }
    }
    let total = sums.iter().fold([0.0; PANEL_COLUMNS], |total, sum| add_multiple(total, 1.0, sum));
    for (line, factor) in panel.iter_mut().zip(normal) {
        *line = add_multiple(*line, -factor, &total);
    }
}

#[inline(always)]
fn add_multiple(mut sum: Line, factor: f32, line: &Line) -> Line {
    for lane in 0..PANEL_COLUMNS {
        sum[lane] = factor.mul_add(line[lane], sum[lane]);
    }
    sum
}

#[test]
fn any_matrix_gets_an_orthogonal_q_with_a_triangular_r_and_the_plain_bits() {
    for (side, rank) in [(1, 1), (2, 0), (7, 7), (32, 32), (33, 2), (101, 101), (130, 60)] {
        let mut matrix = crate::random::test_numbers(1, side * side);
        for row in matrix.chunks_mut(side) {
            (rank..side).for_each(|column| row[column] = if rank == 0 { 0.0 } else { row[column % rank] });
        }
        let (mut q, mut plain, mut scratch) =
            (matrix.clone(), matrix.clone(), vec![f32::NAN; scratch_words(side)]);
        orthonormalize(&mut q, side, &mut scratch);
        orthonormalize_plainly(&mut plain, side, &mut scratch);
        assert_eq!(q, plain);
        let dot = |x: &[f32], i: usize, y: &[f32], j: usize| {
            (0..side).map(|row| f64::from(x[row * side + i]) * f64::from(y[row * side + j])).sum::<f64>()
        };
        for (i, j) in (0..side).flat_map(|i| (0..=i).map(move |j| (i, j))) {
            assert!((dot(&q, i, &q, j) - f64::from(i == j)).abs() < 2e-6, "{side}: {i}, {j}");
            let length = dot(&matrix, j, &matrix, j).sqrt();
            assert!(i == j || dot(&q, i, &matrix, j).abs() <= 1e-6 * length, "{side}: {i}, {j}");
        }
    }
}
