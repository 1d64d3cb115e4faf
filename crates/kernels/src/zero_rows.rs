//! Takes rows of zeros out of a [dense](crate::dense) product, with the same bits.
//!
//! A vertex's gradient is zero until a loss has reached it. With few labels, that is most rows of the last layers.

use crate::checksum::{self, spoiled_unless_equal};

/// The most words of an operand that can be kept. It is 5/8 of a usual strip, and what a node's stack can spare.
const ROOM_WORDS: usize = 10 << 10;

/// Moving rows pays if it saves so many multiply-adds for each row that there is.
const LEAST_SAVED: usize = 8 << 10;

/// Most strips have no row of zeros, so only one in so many is looked at first.
const SAMPLED_ONE_IN: usize = 5;

fn is_zero(row: &[f32]) -> bool {
    row.chunks(32).all(|part| part.iter().fold(0, |bits, x| bits | x.to_bits()) << 1 == 0)
}

fn is_finite(row: &[f32]) -> bool {
    row.iter().fold(true, |all, x| all & x.is_finite())
}

/// Whether enough rows of `x`, which has `width` columns, are zero. Each entry is multiplied so many `times`.
fn pays(x: &[f32], width: usize, times: usize) -> bool {
    let zeros = |step| x.chunks_exact(width).step_by(step).filter(|row| is_zero(row)).count();
    width * times > LEAST_SAVED
        && zeros(SAMPLED_ONE_IN) > 0
        && zeros(1) * width * times > x.len() / width * LEAST_SAVED
}

/// Rows that were copied end to end, with the checksum of their originals.
struct Kept<'a> {
    room: &'a mut [f32],
    words: usize,
    checksum: u32,
}

impl<'a> Kept<'a> {
    fn new(room: &'a mut [f32]) -> Self {
        Self { room, words: 0, checksum: 0 }
    }

    /// None if there is no room.
    fn push(&mut self, row: &[f32]) -> Option<()> {
        self.room.get_mut(self.words..self.words + row.len())?.copy_from_slice(row);
        (self.words, self.checksum) =
            (self.words + row.len(), self.checksum.wrapping_add(checksum::words(row)));
        Some(())
    }

    fn rows(&self) -> &[f32] {
        &self.room[..self.words]
    }

    /// Spoils the `checksum` of what was made of the copies, unless they are still like their originals.
    fn check(&self, checksum: u32) -> u32 {
        checksum.wrapping_add(spoiled_unless_equal(self.checksum, checksum::words(self.rows())))
    }
}

/// Gives what `multiply(out, x)` does, where that makes each row of so many `columns` from the same row of `x`, and
/// returns the checksum of `out`.
pub fn product(
    out: &mut [f32],
    x: &[f32],
    columns: usize,
    mut multiply: impl FnMut(&mut [f32], &[f32]) -> u32,
) -> u32 {
    let inner = x.len() / (out.len() / columns);
    let sparse = pays(x, inner, columns).then(|| sparse_product(out, x, [inner, columns], &mut multiply));
    sparse.flatten().unwrap_or_else(|| multiply(out, x))
}

/// The first row of zeros is multiplied for them all, as a weight may not be finite.
#[inline(never)]
fn sparse_product(
    out: &mut [f32],
    x: &[f32],
    [inner, columns]: [usize; 2],
    multiply: impl FnOnce(&mut [f32], &[f32]) -> u32,
) -> Option<u32> {
    let (mut room, rows) = ([0.0; ROOM_WORDS], x.chunks_exact(inner).enumerate());
    let (mut kept, first_zero) = (Kept::new(&mut room), x.chunks_exact(inner).position(is_zero)?);
    rows.clone()
        .filter(|&(at, row)| at <= first_zero || !is_zero(row))
        .try_for_each(|(_, row)| kept.push(row))?;
    let mut unplaced = kept.words / inner;
    let made = kept.check(multiply(&mut out[..unplaced * columns], kept.rows()));
    let copied =
        checksum::words(&out[first_zero * columns..][..columns]).wrapping_mul((rows.len() - unplaced) as u32);
    // No list of positions is kept, as a flip there would move rows and change no checksum. One in `x` shows in its own.
    for (at, row) in rows.skip(first_zero + 1).rev() {
        let from = if is_zero(row) {
            first_zero
        } else {
            unplaced = unplaced.saturating_sub(1);
            unplaced
        };
        out.copy_within(from * columns..(from + 1) * columns, at * columns);
    }
    Some(made.wrapping_add(copied))
}

/// Calls `add(x, dy, rows)` once, perhaps without some of the `rows` that would add only zeros to a weight's gradient.
/// That can change the sign of a zero there, which no binned sum keeps. Returns the checksum that it does.
pub fn gradient(x: &[f32], dy: &[f32], rows: usize, add: impl FnOnce(&[f32], &[f32], usize) -> u32) -> u32 {
    if pays(dy, dy.len() / rows, x.len() / rows) {
        sparse_gradient(x, dy, rows, add)
    } else {
        add(x, dy, rows)
    }
}

#[inline(never)]
fn sparse_gradient(
    x: &[f32],
    dy: &[f32],
    rows: usize,
    add: impl FnOnce(&[f32], &[f32], usize) -> u32,
) -> u32 {
    let (mut of_x, mut of_dy) = ([0.0; ROOM_WORDS], [0.0; ROOM_WORDS]);
    let (mut kept_x, mut kept_dy, columns) = (Kept::new(&mut of_x), Kept::new(&mut of_dy), dy.len() / rows);
    let pairs = x.chunks_exact(x.len() / rows).zip(dy.chunks_exact(columns)).enumerate();
    // A product needs a row.
    let mut needed = pairs.filter(|&(at, (x, dy))| at == 0 || !is_zero(dy) || !is_finite(x));
    match needed.try_for_each(|(_, (x, dy))| kept_x.push(x).and(kept_dy.push(dy))) {
        Some(()) => kept_x.check(kept_dy.check(add(kept_x.rows(), kept_dy.rows(), kept_dy.words / columns))),
        None => add(x, dy, rows),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::dense;
    use crate::random::test_numbers;

    const COLUMNS: usize = 130;

    /// Rows, their width, the one in so many that is not zero, and whether the others are then taken out.
    const CASES: [(usize, usize, usize, bool); 5] = [
        (64, 200, 1, false),
        (64, 200, 2, true),
        (37, 150, 9, true),
        (64, 200, 99, true),
        (64, 600, 2, false),
    ];

    fn sparse_rows(rows: usize, width: usize, one_in: usize) -> Vec<f32> {
        let mut x = test_numbers(1, rows * width);
        for (at, row) in x.chunks_mut(width).enumerate() {
            let zeros = if (at + 2) % one_in > 0 { width } else { at % 3 / 2 * (width - 1) };
            row[..zeros].iter_mut().for_each(|x| *x *= 0.0);
        }
        x
    }

    fn bits(x: &[f32]) -> &[u32] {
        bytemuck::cast_slice(x)
    }

    #[test]
    fn a_product_has_the_same_bits_without_its_rows_of_zeros() {
        for (rows, inner, one_in, skips) in CASES {
            for odd_weight in [1.0, f32::INFINITY] {
                let (x, mut packed) =
                    (sparse_rows(rows, inner, one_in), test_numbers(2, dense::packed_words(inner, COLUMNS)));
                packed[3] = odd_weight;
                let [mut found, mut plain] = [(); 2].map(|()| vec![1.0; rows * COLUMNS]);
                let checksum = product(&mut found, &x, COLUMNS, |out, kept| {
                    assert_eq!(kept.len() < x.len(), skips);
                    dense::product(out, kept, &packed, COLUMNS)
                });
                assert_eq!(checksum, dense::product(&mut plain, &x, &packed, COLUMNS));
                assert!(bits(&found) == bits(&plain));
            }
        }
    }

    #[test]
    fn so_has_a_gradient() {
        for (rows, width, one_in, skips) in CASES {
            let (mut x, dy) = (test_numbers(2, rows * COLUMNS), sparse_rows(rows, width, one_in));
            x[3 * COLUMNS] = f32::INFINITY;
            let [mut found, mut plain] = [(); 2].map(|()| vec![0.0; COLUMNS * width]);
            let checksum = gradient(&x, &dy, rows, |x, dy, kept| {
                assert_eq!((kept < rows, kept * width), (skips, dy.len()));
                dense::add_transposed_product(&mut found, x, dy, width)
            });
            assert_eq!(checksum, dense::add_transposed_product(&mut plain, &x, &dy, width));
            assert!(bits(&found) == bits(&plain));
        }
    }

    #[test]
    fn a_flip_in_a_copy_spoils_the_checksum() {
        let mut room = [0.0; 4];
        let mut kept = Kept::new(&mut room);
        assert_eq!((kept.push(&[1.0; 3]), kept.check(7)), (Some(()), 7));
        kept.room[2] = 1f32.next_up();
        assert_ne!(kept.check(7), 7);
    }
}
