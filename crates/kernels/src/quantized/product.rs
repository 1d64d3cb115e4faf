//! Dense products of 8-bit integers. Their sums are exact, so any order and any instruction gives the same.

use super::Bits::Eight;
use super::amx::{self, Amx};
use super::lanes::{IntegerKernel, Integers};
use super::multiplier::{Left, Multiplier, Right};
use super::{nearest, parts};
use crate::checksum::{spoiled_unless_equal, words as checksum_of};
use crate::isa::Isa;
use crate::tile_sum::{Output, TileSum};

/// The longest inner dimension whose sums are sure to fit 32 bits.
pub const MOST_INNER: usize = 1 << 17;

/// A weight's gradient is rounded with a scale for each column of this many rows, counted from the tile's first.
pub const GROUP_ROWS: usize = 64;

/// The right side is cut into panels of this many columns. A word of one holds four inner steps of a column.
pub(super) const PANEL: usize = 64;

/// How many panels of a gradient's operand are prepared at a time.
const PANELS: usize = 4;

/// A line of a panel.
pub(super) type Line = [u32; PANEL];

/// A column gets a second digit if over a third of its weights that are not zero are under this many steps.
const FEW_STEPS: f32 = 2.0;

/// The words that [`pack`] makes of a matrix of `[inner, columns]`. Each panel has its first digits and their scales,
/// and then the same for its second digits, which are zero in a column that needs none.
pub fn packed_words(inner: usize, columns: usize) -> usize {
    2 * Eight.row_words(inner) * columns.next_multiple_of(PANEL)
}

/// Rounds `w` with a scale for each column, and lays it out for [`product`]. It is `[inner, columns]`, or if
/// `transposed` the reverse. What rounding leaves over is rounded too, in each column whose largest
/// weight would leave many others next to nothing.
pub fn pack(packed: &mut [f32], w: &[f32], columns: usize, transposed: bool) {
    Isa::chosen().run_integers(Pack { packed, w, columns, transposed });
}

/// `out = x w`, for 8-bit rows `x` and a packed `w`. Returns the checksum of `out`, as a [dense](crate::dense) product does.
pub fn product(out: &mut [f32], x: &[f32], packed: &[f32], columns: usize) -> u32 {
    let inner = 4 * (x.len() / (out.len() / columns).max(1)).saturating_sub(1);
    let (amx, mut checksum) = (Amx::chosen(inner * columns), 0);
    Isa::chosen().run_integers(Product { out, x, packed, columns, amx, checksum: &mut checksum });
    checksum
}

/// Adds `xᵀ dy` to `out`, or if `transposed` `dyᵀ x`, for 8-bit rows `x` and as many float32 rows `dy` of `columns`.
///
/// The sum runs over rows, so their scales cannot be taken out of it. Those of `x` move into `dy`, which is then
/// rounded by columns, [`GROUP_ROWS`] rows at a time.
/// Returns what that adds to the checksum of `out`.
pub fn add_gradient(out: &mut [f32], x: &[f32], dy: &[f32], columns: usize, transposed: bool) -> u32 {
    let (width, amx) = (gradient_width(out.len(), columns, transposed), Amx::chosen(out.len()));
    add_to((Isa::chosen(), amx), Output::plain(out, width), x, dy, transposed)
}

/// The same for a strip of a tile.
pub fn add_strip(tile: TileSum, x: &[f32], dy: &[f32], columns: usize, transposed: bool) -> u32 {
    let (width, amx) = (gradient_width(tile.words.len(), columns, transposed), Amx::chosen(tile.words.len()));
    tile.add_product(width, |out| add_to((Isa::chosen(), amx), out, x, dy, transposed))
}

fn gradient_width(entries: usize, columns: usize, transposed: bool) -> usize {
    if transposed { entries / columns } else { columns }
}

fn add_to((isa, amx): (Isa, Option<Amx>), out: Output, x: &[f32], dy: &[f32], transposed: bool) -> u32 {
    let mut checksum = 0;
    isa.run_integers(Gradient { out, x, dy, transposed, amx, checksum: &mut checksum });
    checksum
}

struct Pack<'a> {
    packed: &'a mut [f32],
    w: &'a [f32],
    columns: usize,
    transposed: bool,
}

impl IntegerKernel for Pack<'_> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        let Self { packed, w, columns, transposed } = self;
        let inner = w.len() / columns;
        let lines: &mut [Line] = bytemuck::cast_slice_mut(packed).as_chunks_mut().0;
        for (both, first) in lines.chunks_mut(packed_words(inner, PANEL) / PANEL).zip((0..).step_by(PANEL)) {
            let (panel, second) = both.split_at_mut(Eight.row_words(inner));
            let (scales, panel) = panel.split_last_mut().expect("a panel has scales");
            let width = PANEL.min(columns - first);
            let row = |k: usize| {
                let mut row = [0.0; PANEL];
                match transposed {
                    true => (0..width).for_each(|c| row[c] = w[(first + c) * inner + k]),
                    false => row[..width].copy_from_slice(&w[k * columns + first..][..width]),
                }
                row
            };
            let steps = round_columns(panel, inner, V::RIGHT_OFFSET, row);
            *scales = bytemuck::cast(steps);
            let coarse = too_coarse(&steps, inner, row);
            if !coarse.contains(&true) {
                second.fill([0; PANEL]);
                continue;
            }
            let left_over = |k: usize| {
                let mut row = row(k);
                for c in 0..PANEL {
                    let digit = ((panel[k / 4][c] >> (8 * (k % 4))) as u8 ^ V::RIGHT_OFFSET) as i8;
                    row[c] = if coarse[c] { f32::from(digit).mul_add(-steps[c], row[c]) } else { 0.0 };
                }
                row
            };
            let (scales, second) = second.split_last_mut().expect("a panel has scales");
            *scales = bytemuck::cast(round_columns(second, inner, V::RIGHT_OFFSET, left_over));
        }
    }
}

/// For each column, whether its step is too large for its weights: see [`FEW_STEPS`].
#[inline(always)]
fn too_coarse(steps: &[f32; PANEL], rows: usize, row: impl Fn(usize) -> [f32; PANEL]) -> [bool; PANEL] {
    let mut votes = [0; PANEL];
    for k in 0..rows {
        row(k).into_iter().enumerate().for_each(|(c, x)| votes[c] += vote(x, steps[c]));
    }
    votes.map(|sum| sum > 0)
}

/// The same for one column.
#[inline(always)]
pub(super) fn is_too_coarse(step: f32, weights: &[f32]) -> bool {
    weights.iter().map(|&x| vote(x, step)).sum::<i32>() > 0
}

/// These add up to more than zero if over a third of the weights that are not zero are small.
#[inline(always)]
fn vote(weight: f32, step: f32) -> i32 {
    i32::from(weight != 0.0) * (3 * i32::from(weight.abs() < FEW_STEPS * step) - 1)
}

/// Fills a panel from so many rows, rounded with a scale for each column, and returns the scales.
#[inline(always)]
fn round_columns(
    panel: &mut [Line],
    rows: usize,
    offset: u8,
    row: impl Fn(usize) -> [f32; PANEL],
) -> [f32; PANEL] {
    let (mut peaks, mut scales, mut factors) = ([0; PANEL], [0.0; PANEL], [0.0; PANEL]);
    for k in 0..rows {
        peaks.iter_mut().zip(row(k)).for_each(|(peak, x)| *peak = x.abs().to_bits().max(*peak));
    }
    for c in 0..PANEL {
        [scales[c], factors[c]] = Eight.scale_for(peaks[c]);
    }
    join_rows(
        panel,
        rows,
        offset,
        #[inline(always)]
        |k| {
            let (row, mut bytes) = (row(k), [0; PANEL]);
            (0..PANEL).for_each(|c| bytes[c] = nearest(row[c] * factors[c]));
            bytes
        },
    );
    scales
}

/// Fills a panel from so many rows, of whose entries the low bytes count. Returns scales of one.
#[inline(always)]
fn join_rows<T: Copy + Into<i64>>(
    panel: &mut [Line],
    rows: usize,
    offset: u8,
    row: impl Fn(usize) -> [T; PANEL],
) -> [f32; PANEL] {
    for (line, first) in panel.iter_mut().zip((0..rows).step_by(4)) {
        let mut words = [u32::from_ne_bytes([offset; 4]); PANEL];
        for k in 0..4 {
            if first + k >= rows {
                break;
            }
            let row = row(first + k);
            (0..PANEL).for_each(|c| words[c] ^= (row[c].into() as u32 & 0xff) << (8 * k));
        }
        *line = words;
    }
    [1.0; PANEL]
}

#[inline(always)]
fn times(mut row: [f32; PANEL], scale: f32) -> [f32; PANEL] {
    row.iter_mut().for_each(|entry| *entry *= scale);
    row
}

/// The first columns of a `row` that has at least as many as a panel.
#[inline(always)]
fn whole<T: Copy>(row: &[T]) -> [T; PANEL] {
    *row.first_chunk().expect("the panel is whole")
}

/// The first columns of `row`, as many as a panel has, padded with zeros.
#[inline(always)]
pub(super) fn padded<T: Copy + Default>(row: &[T]) -> [T; PANEL] {
    row.first_chunk().copied().unwrap_or_else(|| {
        let mut whole = [T::default(); PANEL];
        whole[..row.len()].copy_from_slice(row);
        whole
    })
}

/// A row's share of [`Left::sums`].
#[inline(always)]
fn biased_sum<V: Integers>(entries: &[i8]) -> i32 {
    let registers = entries.chunks_exact(4 * V::LANES);
    let rest: i32 = registers.remainder().iter().map(|&entry| i32::from(entry.min(V::MOST_BIASED))).sum();
    // SAFETY: this runs inside the caller's kernel, on whole registers.
    unsafe {
        let mut sum = V::splat(0.0);
        for bytes in registers {
            sum = add_biased_bytes(sum, V::load(bytes.as_ptr().cast()));
        }
        sum.total() + rest
    }
}

/// Adds to each lane of `sum` its four [biased](Integers::biased_bytes) `bytes`.
#[inline(always)]
unsafe fn add_biased_bytes<V: Integers>(sum: V, bytes: V) -> V {
    // SAFETY: this runs inside the caller's kernel.
    unsafe { sum.add_dots(bytes.biased_bytes(), V::splat(f32::from_bits(0x0101_0101))) }
}

struct Product<'a> {
    out: &'a mut [f32],
    x: &'a [f32],
    packed: &'a [f32],
    columns: usize,
    amx: Option<Amx>,
    checksum: &'a mut u32,
}

impl IntegerKernel for Product<'_> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        let Self { out, x, packed, columns, amx, checksum } = self;
        let lines: &[Line] = bytemuck::cast_slice(packed).as_chunks().0;
        let Some(words) = x.len().checked_div(out.len() / columns) else { return };
        assert!(
            x.len() / words == out.len() / columns && lines.len() == 2 * words * columns.div_ceil(PANEL),
            "the shapes of a product disagree"
        );
        let mut multiplier = Multiplier::<V>::new(amx, x.len() / words, words - 1);
        for (out, x) in out.chunks_mut(PANEL * columns).zip(x.chunks(PANEL * words)) {
            let (mut scales, mut sums, mut copied) = ([0.0; PANEL], [0; PANEL], 0u32);
            for (r, (entries, scale)) in x.chunks_exact(words).map(parts::<i8>).enumerate() {
                let sum = if V::BIAS > 0 { biased_sum::<V>(entries) } else { 0 };
                (scales[r], sums[r]) = (scale, sum);
                copied = copied.wrapping_add(scale.to_bits()).wrapping_add(sum as u32);
            }
            let scales = &scales[..x.len() / words];
            let left =
                Left { words: bytemuck::cast_slice(x), row_step: words, inner_step: 1, scales, sums: &sums };
            let rights = lines
                .chunks(words)
                .enumerate()
                .map(|(at, panel)| (Right::packed(panel, at / 2 * PANEL, columns), at % 2 == 0));
            let rights = rights.filter(|(right, is_first)| *is_first || right.scales != &[0.0; PANEL]);
            let mut out = Output::plain(out, columns);
            for (right, is_first) in rights.clone() {
                out.is_empty = is_first;
                multiplier.multiply(&mut out, 0, left, right, false);
            }
            multiplier.check(left, rights.map(|(right, _)| right.lines));
            let found = checksum_of(scales).wrapping_add(checksum_of(&sums));
            *checksum = checksum.wrapping_add(spoiled_unless_equal(copied, found));
        }
        *checksum = checksum.wrapping_add(multiplier.checksum());
    }
}

struct Gradient<'a> {
    out: Output<'a>,
    x: &'a [f32],
    dy: &'a [f32],
    transposed: bool,
    amx: Option<Amx>,
    checksum: &'a mut u32,
}

/// Up to [`GROUP_ROWS`] of a gradient's rows. Those of `dy` have so many `columns`.
#[derive(Clone, Copy)]
struct Group<'a> {
    x: &'a [f32],
    dy: &'a [f32],
    columns: usize,
}

/// Some columns of a group of rows, ready to be either side of a product over those rows.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
struct Operand {
    lines: [Line; GROUP_ROWS / 4],
    scales: [f32; PANEL],
    /// For a left side, its [`Left::sums`].
    sums: [i32; PANEL],
    /// What [`Self::measure`] must give.
    checksum: u32,
}

impl Operand {
    /// Has `fill` fill it twice, and notes the checksum of the first filling.
    #[inline(always)]
    fn fill_and_seal(&mut self, mut fill: impl FnMut(&mut Self)) {
        // One loop of an unknown length keeps one copy of the code, so a NaN gets the same bits both times.
        for turn in 0..std::hint::black_box(2) {
            fill(std::hint::black_box(&mut *self));
            if turn == 0 {
                self.checksum = self.measure();
            }
        }
    }

    #[inline(always)]
    fn measure(&self) -> u32 {
        let Self { lines, scales, sums, .. } = std::hint::black_box(self);
        checksum_of(lines.as_flattened()).wrapping_add(checksum_of(scales)).wrapping_add(checksum_of(sums))
    }

    /// Spoils a product's `checksum` if this has changed since it was filled.
    #[inline(always)]
    fn check(&self, checksum: &mut u32) {
        *checksum = checksum.wrapping_add(spoiled_unless_equal(self.checksum, self.measure()));
    }

    /// Takes the columns from `first` of the group's rows of `dy` if `rounded`, and otherwise of `x`.
    #[inline(always)]
    fn fill(&mut self, group: &Group, rounded: bool, first: usize, offset: u8) {
        let Group { x, dy, columns } = *group;
        let rows = dy.len() / columns;
        let words = x.len() / rows;
        let (lines, scale) = (&mut self.lines, |k: usize| x[(k + 1) * words - 1]);
        // A whole panel's rows stay in registers, which those that may need padding do not.
        self.scales = match (rounded, first + PANEL <= if rounded { columns } else { 4 * (words - 1) }) {
            (true, true) => round_columns(
                lines,
                rows,
                offset,
                #[inline(always)]
                |k| times(whole(&dy[k * columns + first..]), scale(k)),
            ),
            (true, false) => round_columns(
                lines,
                rows,
                offset,
                #[inline(always)]
                |k| times(padded(&dy[k * columns..][first..columns]), scale(k)),
            ),
            (false, true) => join_rows(
                lines,
                rows,
                offset,
                #[inline(always)]
                |k| whole(&parts::<i8>(&x[k * words..][..words]).0[first..]),
            ),
            (false, false) => join_rows(
                lines,
                rows,
                offset,
                #[inline(always)]
                |k| padded(&parts::<i8>(&x[k * words..][..words]).0[first..]),
            ),
        };
    }

    /// The sum of each column's biased entries in the first lines.
    #[inline(always)]
    fn sums<V: Integers>(&self, depth: usize) -> [i32; PANEL] {
        let mut sums = [0; PANEL];
        for column in (0..PANEL).step_by(V::LANES).filter(|_| V::BIAS > 0) {
            // SAFETY: a line is whole registers.
            unsafe {
                let mut sum = V::splat(0.0);
                for line in &self.lines[..depth] {
                    sum = add_biased_bytes(sum, V::load(line.as_ptr().add(column).cast()));
                }
                sum.store(sums.as_mut_ptr().add(column).cast());
            }
        }
        sums
    }
}

impl IntegerKernel for Gradient<'_> {
    #[inline(always)]
    fn run<V: Integers>(self) {
        let Self { mut out, x, dy, transposed, amx, checksum } = self;
        let (height, width) = (out.rows(), out.columns);
        let (columns, x_columns) = if transposed { (height, width) } else { (width, height) };
        let all_rows = dy.len() / columns;
        assert!(x.len() / Eight.row_words(x_columns) == all_rows, "the shapes of a product disagree");
        let mut multiplier = Multiplier::<V>::new(amx, height, all_rows.div_ceil(4));
        let mut turned = amx::Turned([[0; amx::LINES]; PANEL]);
        let mut left = Operand {
            lines: [[0; PANEL]; GROUP_ROWS / 4],
            scales: [0.0; PANEL],
            sums: [0; PANEL],
            checksum: 0,
        };
        let mut rights = [left; PANELS];
        let groups = x.chunks(GROUP_ROWS * Eight.row_words(x_columns)).zip(dy.chunks(GROUP_ROWS * columns));
        for ((x, dy), end) in groups.zip((GROUP_ROWS..).step_by(GROUP_ROWS)) {
            let (group, depth) = (Group { x, dy, columns }, (dy.len() / columns).div_ceil(4));
            for start in (0..width).step_by(PANELS * PANEL) {
                let firsts = (start..width).step_by(PANEL);
                for (right, first) in rights.iter_mut().zip(firsts.clone()) {
                    right.fill_and_seal(
                        #[inline(always)]
                        |right| right.fill(&group, !transposed, first, V::RIGHT_OFFSET),
                    );
                }
                for row in (0..height).step_by(PANEL) {
                    left.fill_and_seal(
                        #[inline(always)]
                        |left| {
                            left.fill(&group, transposed, row, 0);
                            left.sums = left.sums::<V>(depth);
                        },
                    );
                    let (scales, sums) = (&left.scales[..PANEL.min(height - row)], &left.sums);
                    let rows = Left {
                        words: left.lines.as_flattened(),
                        row_step: 1,
                        inner_step: PANEL,
                        scales,
                        sums,
                    };
                    // A bit that flips in the turned copy shows in the total, which is due from the original.
                    let by_row = match &multiplier.registers {
                        Some(registers) => {
                            registers.turn(&mut turned, &left.lines);
                            Left {
                                words: turned.0.as_flattened(),
                                row_step: amx::LINES,
                                inner_step: 1,
                                ..rows
                            }
                        }
                        None => rows,
                    };
                    for (Operand { lines, scales, .. }, column) in rights.iter().zip(firsts.clone()) {
                        let right = Right {
                            lines: &lines[..depth],
                            scales,
                            column,
                            width: PANEL.min(width - column),
                        };
                        multiplier.multiply(&mut out, row, by_row, right, end >= all_rows);
                    }
                    multiplier
                        .check(rows, rights.iter().zip(firsts.clone()).map(|(it, _)| &it.lines[..depth]));
                    left.check(checksum);
                }
                rights.iter().zip(firsts).for_each(|(right, _)| right.check(checksum));
            }
            out.is_empty = false;
        }
        *checksum = checksum.wrapping_add(multiplier.checksum());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    const SHAPES: [[usize; 3]; 6] =
        [[1, 1, 1], [23, 7, 5], [9, 3, 48], [131, 70, 17], [37, 300, 70], [70, 64, 321]];

    /// Each set of instructions, and again with AMX if it goes with that.
    fn every_set() -> impl Iterator<Item = (Isa, Option<Amx>)> {
        let with_amx = Isa::all().map(|isa| (isa, Amx::beside(isa))).filter(|set| set.1.is_some());
        Isa::all().map(|isa| (isa, None)).chain(with_amx)
    }

    fn transposed(x: &[f32], columns: usize) -> Vec<f32> {
        (0..columns).flat_map(|column| x.iter().skip(column).step_by(columns).copied()).collect()
    }

    /// Each column of `x`, rounded as a row is.
    fn rounded_columns(x: &[f32], columns: usize) -> Vec<Vec<f32>> {
        let mut rounded = vec![0.0; columns * Eight.row_words(x.len() / columns)];
        Eight.quantize(&mut rounded, &transposed(x, columns), x.len() / columns);
        rounded.chunks(Eight.row_words(x.len() / columns)).map(<[f32]>::to_vec).collect()
    }

    /// `x w` by one set of instructions, whose checksum must be right.
    fn product_by(
        (isa, amx): (Isa, Option<Amx>),
        x: &[f32],
        w: &[f32],
        columns: usize,
        transposed: bool,
    ) -> Vec<f32> {
        let (inner, checksum) = (w.len() / columns, &mut 0);
        let mut out = vec![f32::NAN; x.len() / Eight.row_words(inner) * columns];
        let packed = &mut vec![f32::NAN; packed_words(inner, columns)];
        isa.run_integers(Pack { packed, w, columns, transposed });
        isa.run_integers(Product { out: &mut out, x, packed, columns, amx, checksum });
        assert_eq!(*checksum, checksum_of(&out), "{isa:?}");
        out
    }

    /// The same for the gradient of a matrix of `[inner, columns]`.
    fn gradient_by(
        set: (Isa, Option<Amx>),
        x: &[f32],
        dy: &[f32],
        [inner, columns]: [usize; 2],
        transposed: bool,
    ) -> Vec<f32> {
        let mut out = vec![0.0; inner * columns];
        let sums = Output::plain(&mut out, if transposed { inner } else { columns });
        assert_eq!(add_to(set, sums, x, dy, transposed), checksum_of(&out), "{set:?}");
        out
    }

    fn dot(a: impl Iterator<Item = i8>, b: &[i8]) -> f32 {
        a.zip(b).map(|(a, &b)| i32::from(a) * i32::from(b)).sum::<i32>() as f32
    }

    #[test]
    fn every_instruction_set_gives_the_plain_product() {
        for (isa, [rows, inner, columns]) in every_set().flat_map(|isa| SHAPES.map(|shape| (isa, shape))) {
            let (x, w) = (Eight.test_rows(1, rows, inner), test_numbers(2, inner * columns));
            let rounded = rounded_columns(&w, columns);
            let plain =
                Vec::from_iter(x.chunks(Eight.row_words(inner)).map(parts::<i8>).flat_map(|(a, s)| {
                    rounded
                        .iter()
                        .map(|column| parts::<i8>(column))
                        .map(move |(b, t)| dot(a.iter().copied(), b) * (s * t))
                }));
            for (w, transposed) in [(&w, false), (&transposed(&w, columns), true)] {
                assert_eq!(product_by(isa, &x, w, columns, transposed), plain, "{isa:?}");
            }
        }
    }

    /// Weights in which every third column of the first panel, and the last column, has one that dwarfs the rest.
    fn far_apart(inner: usize, columns: usize) -> (Vec<f32>, Vec<bool>) {
        let is_far = Vec::from_iter((0..columns).map(|c| c < PANEL && c % 3 == 0 || c == columns - 1));
        let mut w = test_numbers(2, inner * columns);
        (0..columns).filter(|&c| is_far[c]).for_each(|c| w[c] = 300.0);
        (w, is_far)
    }

    #[test]
    fn every_instruction_set_adds_the_plain_second_digits_where_weights_are_far_apart() {
        for (isa, [rows, inner, columns]) in every_set().flat_map(|isa| SHAPES.map(|shape| (isa, shape))) {
            let (x, (w, is_far)) = (Eight.test_rows(1, rows, inner), far_apart(inner, columns));
            let firsts = rounded_columns(&w, columns);
            let left_over = Vec::from_iter(w.iter().enumerate().map(|(at, &w)| {
                let (digits, step) = parts::<i8>(&firsts[at % columns]);
                f32::from(digits[at / columns]).mul_add(-step, w)
            }));
            let seconds = rounded_columns(&left_over, columns);
            let plain = Vec::from_iter((0..rows * columns).map(|at| {
                let ((a, s), c) = (
                    parts::<i8>(&x[at / columns * Eight.row_words(inner)..][..Eight.row_words(inner)]),
                    at % columns,
                );
                let add = |sum, (b, t): (&[i8], f32)| dot(a.iter().copied(), b).mul_add(s * t, sum);
                let first = add(0.0, parts::<i8>(&firsts[c]));
                if is_far[c] && inner > 1 { add(first, parts::<i8>(&seconds[c])) } else { first }
            }));
            for (w, transposed) in [(&w, false), (&transposed(&w, columns), true)] {
                assert_eq!(product_by(isa, &x, w, columns, transposed), plain, "{isa:?}");
            }
        }
    }

    /// Of 32 weights, so many are `peak` and read zeros, and the others are 0.1 and read ones.
    fn assert_small_weights_outlast(large: usize, peak: f32) {
        let inner = 32;
        let w = Vec::from_iter((0..inner).map(|k| if k < large { peak } else { 0.1 }));
        let floats = Vec::from_iter((0..inner).map(|k| if k < large { 0.0 } else { 1.0 }));
        let (mut x, mut packed) = (vec![0.0; Eight.row_words(inner)], vec![0.0; packed_words(inner, 1)]);
        let mut out = [0.0];
        Eight.quantize(&mut x, &floats, inner);
        pack(&mut packed, &w, 1, false);
        product(&mut out, &x, &packed, 1);
        let share = out[0] / (0.1 * (inner - large) as f32);
        assert!((share - 1.0).abs() < 0.01, "small weights were lost beside {large} of {peak}: {share}");
    }

    #[test]
    fn small_weights_outlast_large_ones_that_read_zeros() {
        for (large, peak) in [(1, 10.0), (1, 300.0), (16, 100.0), (21, 300.0)] {
            assert_small_weights_outlast(large, peak);
        }
    }

    #[test]
    #[should_panic(expected = "small weights were lost")] // A run that this harms is ended: see `super::errors`.
    fn but_a_few_among_many_large_ones_do_not() {
        assert_small_weights_outlast(22, 300.0);
    }

    #[test]
    fn every_instruction_set_gives_the_plain_gradient() {
        for (isa, [rows, inner, columns]) in every_set().flat_map(|isa| SHAPES.map(|shape| (isa, shape))) {
            let (x, dy) = (Eight.test_rows(1, rows, inner), test_numbers(2, rows * columns));
            let mut plain = vec![0.0; inner * columns];
            for (x, dy) in x.chunks(GROUP_ROWS * Eight.row_words(inner)).zip(dy.chunks(GROUP_ROWS * columns))
            {
                let x = Vec::from_iter(x.chunks(Eight.row_words(inner)).map(parts::<i8>));
                let scaled = Vec::from_iter(dy.iter().enumerate().map(|(at, dy)| dy * x[at / columns].1));
                let rounded = rounded_columns(&scaled, columns);
                for (at, sum) in plain.iter_mut().enumerate() {
                    let (column, scale) = parts::<i8>(&rounded[at % columns]);
                    *sum = dot(x.iter().map(|row| row.0[at / columns]), column).mul_add(scale, *sum);
                }
            }
            for (plain, transposed) in [(&plain, false), (&transposed(&plain, columns), true)] {
                assert_eq!(&gradient_by(isa, &x, &dy, [inner, columns], transposed), plain, "{isa:?}");
            }
        }
    }

    #[test]
    fn rows_with_few_or_no_negative_entries_give_the_same_on_every_instruction_set() {
        for ([rows, inner, columns], gap) in SHAPES.into_iter().flat_map(|it| [(it, 997), (it, usize::MAX)]) {
            let mut floats = Vec::from_iter(test_numbers(1, rows * inner).iter().map(|x| x.max(0.0)));
            floats.iter_mut().step_by(gap).skip(1).for_each(|x| *x = -0.01);
            let (mut x, w) = (vec![0.0; rows * Eight.row_words(inner)], test_numbers(2, inner * columns));
            Eight.quantize(&mut x, &floats, inner);
            let dy = test_numbers(3, rows * columns);
            let mut results = every_set().map(|set| {
                let gradients =
                    [false, true].map(|turned| gradient_by(set, &x, &dy, [inner, columns], turned));
                (product_by(set, &x, &w, columns, false), gradients)
            });
            let plain = results.next().unwrap();
            assert!(results.all(|it| it == plain), "{rows} x {inner} x {columns}, {gap}");
        }
    }

    #[test]
    fn every_instruction_set_bins_a_tiles_plain_gradient() {
        let shapes = [[64, 1, 64], [64, 70, 17], [128, 100, 192], [64, 320, 320]];
        for (set, [strip, inner, columns]) in every_set().flat_map(|set| shapes.map(|shape| (set, shape))) {
            let rows = 3 * strip - 9;
            let (x, dy) = (Eight.test_rows(1, rows, inner), test_numbers(2, rows * columns));
            let strips =
                Vec::from_iter(x.chunks(strip * Eight.row_words(inner)).zip(dy.chunks(strip * columns)));
            for (transposed, width) in [(false, columns), (true, inner)] {
                let mut plain = vec![0.0; inner * columns];
                add_to((Isa::Portable, None), Output::plain(&mut plain, width), &x, &dy, transposed);
                crate::tile_sum::tests::assert_binned_as(&plain, |tile, at| {
                    tile.add_product(width, |out| add_to(set, out, strips[at].0, strips[at].1, transposed))
                });
            }
        }
    }

    #[test]
    fn whole_groups_of_the_largest_entries_have_their_due_total() {
        for (isa, entry) in every_set().flat_map(|isa| [(isa, 127.0), (isa, -127.0)]) {
            let (rows, columns) = (GROUP_ROWS + 1, 4 * PANEL + 5);
            let (dy, mut x) = (vec![entry; rows * columns], vec![0.0; rows * Eight.row_words(columns)]);
            Eight.quantize(&mut x, &dy, columns);
            product_by(isa, &x, &gradient_by(isa, &x, &dy, [columns; 2], false), columns, false);
        }
    }

    #[test]
    fn numbers_that_overflow_or_are_not_finite_raise_no_false_alarm() {
        let odd_ones = [f32::NAN, f32::NEG_INFINITY, f32::MAX, 1e-45];
        for (isa, [rows, inner, columns]) in every_set().flat_map(|isa| SHAPES.map(|shape| (isa, shape))) {
            for (odd, transposed) in odd_ones.into_iter().flat_map(|odd| [(odd, false), (odd, true)]) {
                let [floats, w, dy] = [rows * inner, inner * columns, rows * columns].map(|entries| {
                    let mut numbers = test_numbers(1, entries);
                    numbers.iter_mut().step_by(1001).for_each(|number| *number = odd);
                    numbers
                });
                let (mut x, mut sums) = (vec![0.0; rows * Eight.row_words(inner)], w.clone());
                Eight.quantize(&mut x, &floats, inner);
                product_by(isa, &x, &w, columns, transposed);
                let out = Output::plain(&mut sums, if transposed { inner } else { columns });
                let added = add_to(isa, out, &x, &dy, transposed);
                assert_eq!(checksum_of(&w).wrapping_add(added), checksum_of(&sums), "{isa:?}, {odd}");
            }
        }
    }

    #[test]
    fn second_digits_of_odd_weights_are_the_same_on_every_instruction_set() {
        let odd_ones = [f32::NAN, f32::INFINITY, f32::MAX, 0.0, -0.0, 1e-45];
        for ([rows, inner, columns], size) in
            SHAPES.into_iter().flat_map(|it| [1e-40, 1e-30, 1.0, 1e35].map(|size| (it, size)))
        {
            for odd in odd_ones {
                let (x, (mut w, _)) = (Eight.test_rows(1, rows, inner), far_apart(inner, columns));
                w.iter_mut().for_each(|w| *w *= size);
                w.iter_mut().skip(1).step_by(1001).for_each(|w| *w = odd);
                let mut results = every_set().map(|isa| {
                    let out = product_by(isa, &x, &w, columns, false);
                    Vec::from_iter(out.iter().map(|it| (!it.is_nan()).then(|| it.to_bits())))
                });
                let first = results.next().unwrap();
                assert!(results.all(|it| it == first), "{odd}, {size}");
            }
        }
    }

    #[test]
    fn the_largest_entries_do_not_saturate() {
        for (isa, sign) in every_set().flat_map(|isa| [(isa, 1.0), (isa, -1.0)]) {
            let (w, mut x) = (vec![127.0; MOST_INNER], vec![0.0; Eight.row_words(MOST_INNER)]);
            Eight.quantize(&mut x, &vec![sign * 127.0; MOST_INNER], MOST_INNER);
            let out = product_by(isa, &x, &w, 1, false);
            assert_eq!(out, [sign * 127.0 * 127.0 * MOST_INNER as f32], "{isa:?}");
        }
    }
}
