//! Dense products with one possible result.
//!
//! Each entry is a single chain of fused multiply-adds over the inner index, in ascending order, starting
//! from zero. Blocking and vector width only choose which chains run side by side.
//!
//! A product tells the [checksum](crate::checksum::words) that its result must have. That is taken before the result
//! reaches memory, so a bit that flips there at any moment can be found.

use std::cell::Cell;

use crate::binned::BLOCK_SUMS;
use crate::chains::Chains;
use crate::isa::{Isa, Kernel, Vector};
use crate::lookahead::Lookahead;
use crate::tile_sum::{Output, TileSum};

/// Packed matrices have a multiple of this many columns, which is whole registers on any processor.
const COLUMN_MULTIPLE: usize = 16;
const MOST_VECTORS: usize = 4;
const MOST_COLUMNS: usize = BLOCK_SUMS;

/// The inner length of a panel that is packed on the way, which then fits the first-level cache.
pub(crate) const DEPTH: usize = 64;

/// With narrow registers, a transposed left matrix is copied this many entries of a line at a time. Each block of chains
/// then finds its own end to end, with a step's padded to whole registers.
const LEFT_ROWS: usize = 258;
const BLOCK_ROWS: usize = 6;
const LEFT_STEP: usize = 8;
/// An odd number of cache lines, or the blocks would share a few places in the cache.
const LEFT_BLOCK: usize = DEPTH * LEFT_STEP + 16;

/// The words that [`pack`] makes of a matrix of `[inner, columns]`.
pub fn packed_words(inner: usize, columns: usize) -> usize {
    inner * columns.next_multiple_of(COLUMN_MULTIPLE)
}

/// Lays `w` out for [`product`], padded with zeros. It is `[inner, columns]`, or if `transposed` the reverse.
pub fn pack(packed: &mut [f32], w: &[f32], columns: usize, transposed: bool) {
    Isa::chosen().run(Pack { packed, w, columns, transposed });
}

/// `out = x w`, for row-major `x` of `[rows, inner]` and a packed `w`. Returns the checksum of `out`.
pub fn product(out: &mut [f32], x: &[f32], packed: &[f32], columns: usize) -> u32 {
    product_fetching(out, x, packed, columns, &mut Lookahead::default())
}

/// The same, while it asks for its share of the `lookahead`.
pub fn product_fetching(
    out: &mut [f32],
    x: &[f32],
    packed: &[f32],
    columns: usize,
    lookahead: &mut Lookahead,
) -> u32 {
    let mut checksum = 0;
    let out = Output::plain(out, columns);
    Isa::chosen().run(Product::<false> { out, left: x, right: packed, lookahead, checksum: &mut checksum });
    checksum
}

/// Continues the chains of `out = xᵀ y`, for row-major `x` of `[inner, rows]` and `y` of `[inner, columns]`.
/// Returns what that adds to the checksum of `out`.
pub fn add_transposed_product(out: &mut [f32], x: &[f32], y: &[f32], columns: usize) -> u32 {
    add_transposed(Isa::chosen(), Output::plain(out, columns), x, y, &mut Lookahead::default())
}

/// The same for a strip of a tile.
pub fn add_strip(tile: TileSum, x: &[f32], y: &[f32], columns: usize, lookahead: &mut Lookahead) -> u32 {
    tile.add_product(columns, |out| add_transposed(Isa::chosen(), out, x, y, lookahead))
}

fn add_transposed(isa: Isa, out: Output, left: &[f32], right: &[f32], lookahead: &mut Lookahead) -> u32 {
    let mut checksum = 0;
    isa.run(Product::<true> { out, left, right, lookahead, checksum: &mut checksum });
    checksum
}

/// The columns of a full panel: as many as leave registers for six rows of chains.
const fn panel_columns<V: Vector>() -> usize {
    V::LANES * if V::ROOMY { MOST_VECTORS } else { 2 }
}

/// Each panel's first column, and its padded width.
fn panels<V: Vector>(columns: usize) -> impl Iterator<Item = (usize, usize)> {
    let full = panel_columns::<V>();
    (0..columns).step_by(full).map(move |column| (column, full.min(packed_words(1, columns) - column)))
}

struct Pack<'a> {
    packed: &'a mut [f32],
    w: &'a [f32],
    columns: usize,
    transposed: bool,
}

impl Kernel for Pack<'_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { packed, w, columns, transposed } = self;
        let (inner, full) = (w.len() / columns, panel_columns::<V>());
        let (inner_step, column_step) = if transposed { (1, inner) } else { (columns, 1) };
        for (panel, first) in packed.chunks_mut(inner * full).zip((0..).step_by(full)) {
            let width = panel.len() / inner;
            for (k, line) in panel.chunks_exact_mut(width).enumerate() {
                for (entry, column) in line.iter_mut().zip(first..) {
                    *entry = if column < columns { w[k * inner_step + column * column_step] } else { 0.0 };
                }
            }
        }
    }
}

struct Product<'a, const TRANSPOSED: bool> {
    out: Output<'a>,
    left: &'a [f32],
    right: &'a [f32],
    lookahead: &'a mut Lookahead,
    checksum: &'a mut u32,
}

/// Room for the copies of a transposed product's operands.
#[derive(bytemuck::Zeroable)]
#[repr(C, align(64))]
struct Copies {
    near: [f32; LEFT_ROWS / BLOCK_ROWS * LEFT_BLOCK],
    panel: [f32; DEPTH * MOST_COLUMNS],
}

impl Copies {
    #[inline(never)]
    fn new() -> Box<Self> {
        Box::new(bytemuck::Zeroable::zeroed())
    }
}

/// What each thread that makes a transposed product keeps on the heap.
pub const THREAD_BYTES: usize = size_of::<Copies>();

thread_local! {
    /// On the stack they would have to be zeroed for every strip.
    static COPIES: Cell<Option<Box<Copies>>> = const { Cell::new(None) };
}

/// So many rows of the right matrix as the `depth`, each of `width` columns from `column`, end to end. That is a *part*,
/// and those of further columns may follow. They are multiplied by `left`, which has the output's `rows`.
#[derive(Clone, Copy)]
struct Panel<'a> {
    packed: &'a [f32],
    column: usize,
    width: usize,
    depth: usize,
    /// The parts that have no padding. Only the last may have any.
    whole_parts: usize,
    left: &'a [f32],
    left_stride: usize,
    first_row: usize,
    rows: usize,
    /// Whether it completes its columns of the output.
    is_last: bool,
}

impl<const TRANSPOSED: bool> Product<'_, TRANSPOSED> {
    /// Checks the shapes, and returns the output's rows.
    #[inline(always)]
    fn rows(&self, inner: usize) -> usize {
        let rows = self.out.rows();
        assert!(inner > 0 && self.left.len() == rows * inner, "the shapes of a product disagree");
        rows
    }

    /// Spoils the checksum unless some lines of a copy, which has been used, still have the one that they were `given`.
    #[inline(always)]
    fn check_copy<V: Vector>(&mut self, copy: &[f32], stride: usize, length: usize, given: u32) {
        let found = checksum_of_lines::<V>(std::hint::black_box(copy), stride, length);
        *self.checksum = self.checksum.wrapping_add(found.wrapping_sub(given));
    }

    /// Takes every row's chains through `panel`.
    #[inline(always)]
    fn sweep<V: Vector>(&mut self, panel: Panel) {
        match panel.width / V::LANES {
            4 if V::ROOMY => self.sweep_with::<V, 4>(panel),
            3 if V::ROOMY => self.sweep_with::<V, 3>(panel),
            1 if V::ROOMY => self.sweep_with::<V, 1>(panel),
            _ => self.sweep_with::<V, 2>(panel),
        }
    }

    #[inline(always)]
    fn sweep_with<V: Vector, const VECTORS: usize>(&mut self, panel: Panel) {
        let mut row = 0;
        // SAFETY: this is the kernel's own register.
        let change = &mut unsafe { V::splat(0.0) };
        while row < panel.rows {
            row += match panel.rows - row {
                12.. if V::ROOMY && VECTORS <= 2 => self.block::<V, 12, VECTORS>(row, panel, change),
                6.. => self.block::<V, 6, VECTORS>(row, panel, change),
                4.. => self.block::<V, 4, VECTORS>(row, panel, change),
                2.. => self.block::<V, 2, VECTORS>(row, panel, change),
                _ => self.block::<V, 1, VECTORS>(row, panel, change),
            };
        }
        // SAFETY: likewise.
        *self.checksum = self.checksum.wrapping_add_signed(unsafe { change.integer_total() });
    }

    /// Takes the chains of `ROWS` rows from `row` through all of the `panel`, and returns `ROWS`.
    /// The lanes of `change` take most of what that adds to the checksum.
    #[inline(always)]
    fn block<V: Vector, const ROWS: usize, const VECTORS: usize>(
        &mut self,
        row: usize,
        panel: Panel,
        change: &mut V,
    ) -> usize {
        let (start, row_step, inner_step) = match (TRANSPOSED, V::ROOMY) {
            (false, _) => (row * panel.left_stride, panel.left_stride, 1),
            (true, true) => (row, 1, panel.left_stride),
            (true, false) => (row / BLOCK_ROWS * LEFT_BLOCK + row % BLOCK_ROWS, 1, LEFT_STEP),
        };
        let (first, stride) = (panel.first_row + row, self.out.stride);
        let mut chains = Chains {
            left: panel.left[start..].as_ptr(),
            row_step,
            inner_step,
            right: panel.packed.as_ptr(),
            depth: panel.depth,
            parts: panel.whole_parts,
            continued: TRANSPOSED && !self.out.is_empty,
        };
        let (out, whole) = (self.out.from(first, panel.column), panel.whole_parts * VECTORS * V::LANES);
        // SAFETY: `rows` checked the shapes, and the block's rows and columns lie inside them.
        unsafe {
            *change =
                change.add_integers(chains.run::<V, ROWS, VECTORS>(out.as_mut_ptr(), stride, self.lookahead))
        };
        if whole * panel.depth == panel.packed.len() {
            if TRANSPOSED && panel.is_last {
                let more = self.out.finish::<V>(first..first + ROWS, panel.column);
                *self.checksum = self.checksum.wrapping_add(more);
            }
            return ROWS;
        }
        (chains.right, chains.parts) = (panel.packed[whole * panel.depth..].as_ptr(), 1);
        let (width, out) =
            (self.out.columns - panel.column - whole, self.out.from(first, panel.column + whole));
        let mut edge = [[0.0; MOST_COLUMNS]; ROWS];
        for (line, out) in edge.iter_mut().zip(out.chunks(stride)).filter(|_| TRANSPOSED) {
            line[..width].copy_from_slice(&out[..width]);
        }
        // SAFETY: likewise, and `edge` is as large as the block.
        let more = unsafe {
            chains
                .run::<V, ROWS, VECTORS>(edge.as_mut_ptr().cast(), MOST_COLUMNS, self.lookahead)
                .integer_total() as u32
        };
        let padding =
            checksum_of_lines::<V>(&edge.as_flattened()[width..], MOST_COLUMNS, VECTORS * V::LANES - width);
        *self.checksum = self.checksum.wrapping_add(more.wrapping_sub(padding));
        for (line, out) in edge.iter().zip(out.chunks_mut(stride)) {
            out[..width].copy_from_slice(&line[..width]);
        }
        ROWS
    }
}

impl Kernel for Product<'_, false> {
    #[inline(always)]
    fn run<V: Vector>(mut self) {
        let inner = self.right.len() / packed_words(1, self.out.columns);
        let (left, right, rows) = (self.left, self.right, self.rows(inner));
        for (column, width) in panels::<V>(self.out.columns) {
            let packed = &right[column * inner..][..width * inner];
            self.sweep::<V>(Panel {
                packed,
                column,
                width,
                depth: inner,
                whole_parts: usize::from(column + width <= self.out.columns),
                left,
                left_stride: inner,
                first_row: 0,
                rows,
                is_last: false,
            });
        }
    }
}

impl Kernel for Product<'_, true> {
    #[inline(always)]
    fn run<V: Vector>(mut self) {
        let mut copies = COPIES.take().unwrap_or_else(Copies::new);
        let Copies { near, panel } = &mut *copies;
        let (columns, full) = (self.out.columns, panel_columns::<V>());
        let inner = self.right.len() / columns;
        let (all_rows, ends) = (self.rows(inner), (DEPTH..).step_by(DEPTH));
        let pieces = self.left.chunks(DEPTH * all_rows).zip(self.right.chunks(DEPTH * columns));
        for ((left, right), end) in pieces.zip(ends) {
            for first_row in (0..all_rows).step_by(LEFT_ROWS) {
                let rows = LEFT_ROWS.min(all_rows - first_row);
                // With wide registers a step is long enough to hide the misses, and the copy does not pay.
                let (source, depth) = (&left[first_row..], right.len() / columns);
                let (given, left) = if V::ROOMY {
                    (0, source)
                } else {
                    let near = &mut near[..rows.div_ceil(BLOCK_ROWS) * LEFT_BLOCK];
                    (copy_blocks::<V>(near, source, all_rows), &*near)
                };
                for column in (0..columns).step_by(MOST_COLUMNS) {
                    let width = full.min(packed_words(1, columns) - column);
                    let packed =
                        &mut panel[..MOST_COLUMNS.min(columns - column).next_multiple_of(width) * depth];
                    let (firsts, mut given) = ((column..).step_by(width), 0u32);
                    for (part, first) in packed.chunks_exact_mut(width * depth).zip(firsts.clone()) {
                        // The usual case is compiled for its length.
                        let more = if first + full <= columns {
                            copy_lines::<V>(part, full, &right[first..], columns, full)
                        } else {
                            part.fill(0.0);
                            copy_lines::<V>(part, width, &right[first..], columns, columns - first)
                        };
                        given = given.wrapping_add(more);
                    }
                    self.sweep::<V>(Panel {
                        packed,
                        column,
                        width,
                        depth,
                        whole_parts: MOST_COLUMNS.min(columns - column) / width,
                        left,
                        left_stride: all_rows,
                        first_row,
                        rows,
                        is_last: end >= inner,
                    });
                    for (part, first) in packed.chunks_exact(width * depth).zip(firsts) {
                        self.check_copy::<V>(
                            part,
                            width,
                            full.min(columns - first),
                            std::mem::take(&mut given),
                        );
                    }
                }
                if !V::ROOMY {
                    self.check_copy::<V>(left, LEFT_BLOCK, depth * LEFT_STEP, given);
                }
            }
            self.out.is_empty = false;
        }
        COPIES.set(Some(copies));
    }
}

/// The checksum of the first `length` words of each line. It belongs inside a kernel.
#[inline(always)]
pub(crate) fn checksum_of_lines<V: Vector>(lines: &[f32], stride: usize, length: usize) -> u32 {
    // SAFETY: each part is a whole register.
    unsafe {
        let (mut lanes, mut rest) = (V::splat(0.0), 0u32);
        let [stride, length] = if stride == length { [lines.len().max(1); 2] } else { [stride, length] };
        for line in lines.chunks(stride) {
            let parts = line[..length].chunks_exact(V::LANES);
            rest = parts.remainder().iter().fold(rest, |sum, x| sum.wrapping_add(x.to_bits()));
            let fours = line[..length].chunks_exact(4 * V::LANES);
            for part in fours.remainder().chunks_exact(V::LANES) {
                lanes = lanes.add_integers(V::load(part.as_ptr()));
            }
            for four in fours {
                for part in 0..4 {
                    lanes = lanes.add_integers(V::load(four.as_ptr().add(part * V::LANES)));
                }
            }
        }
        rest.wrapping_add_signed(lanes.integer_total())
    }
}

/// Fills the blocks of a left matrix from its lines, which are `stride` apart. A step's padding is the entries that
/// follow, if there are any. Returns the checksum of all steps, which is taken in registers.
#[inline(always)]
fn copy_blocks<V: Vector>(blocks: &mut [f32], lines: &[f32], stride: usize) -> u32 {
    // SAFETY: a register is read only as far as the lines go, and is written within its step.
    unsafe {
        let mut lanes = V::splat(0.0);
        for step in 0..lines.len().div_ceil(stride).min(DEPTH) {
            for (at, block) in blocks.as_chunks_mut::<LEFT_BLOCK>().0.iter_mut().enumerate() {
                for lane in (0..LEFT_STEP).step_by(V::LANES) {
                    let first = step * stride + at * BLOCK_ROWS + lane;
                    let from = lines.as_ptr().wrapping_add(first);
                    let part = if first + V::LANES <= lines.len() {
                        V::load(from)
                    } else {
                        V::load_first(from, lines.len().saturating_sub(first))
                    };
                    part.store(block.as_mut_ptr().add(step * LEFT_STEP + lane));
                    lanes = lanes.add_integers(part);
                }
            }
        }
        lanes.integer_total() as u32
    }
}

/// Copies the first `length` words of each line, and returns their checksum, which is taken in registers.
#[inline(always)]
fn copy_lines<V: Vector>(
    to: &mut [f32],
    to_stride: usize,
    from: &[f32],
    from_stride: usize,
    length: usize,
) -> u32 {
    // SAFETY: each part is a whole register.
    unsafe {
        let (mut lanes, mut rest, whole) = (V::splat(0.0), 0u32, length / V::LANES * V::LANES);
        for (to, from) in to.chunks_exact_mut(to_stride).zip(from.chunks(from_stride)) {
            for (to, from) in to[..whole].chunks_exact_mut(V::LANES).zip(from[..whole].chunks_exact(V::LANES))
            {
                let part = V::load(from.as_ptr());
                part.store(to.as_mut_ptr());
                lanes = lanes.add_integers(part);
            }
            for (to, &x) in to[whole..length].iter_mut().zip(&from[whole..length]) {
                (*to, rest) = (x, rest.wrapping_add(x.to_bits()));
            }
        }
        rest.wrapping_add_signed(lanes.integer_total())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    fn transposed(x: &[f32], columns: usize) -> Vec<f32> {
        (0..columns).flat_map(|column| x.iter().skip(column).step_by(columns).copied()).collect()
    }

    #[test]
    fn every_instruction_set_gives_the_plain_chain() {
        let shapes =
            [(1, 1, 1), (23, 7, 5), (15, 65, 30), (9, 3, 48), (531, 70, 17), (37, 300, 70), (256, 513, 128)];
        for (isa, (rows, inner, columns)) in Isa::all().flat_map(|isa| shapes.map(|shape| (isa, shape))) {
            let (x, w) = (test_numbers(1, rows * inner), test_numbers(2, inner * columns));
            let chain = |r: usize, c: usize| {
                (0..inner).fold(0f32, |s, k| x[r * inner + k].mul_add(w[k * columns + c], s))
            };
            let plain: Vec<f32> = (0..rows * columns).map(|i| chain(i / columns, i % columns)).collect();

            for (w, transposed) in [(&w, false), (&transposed(&w, columns), true)] {
                let (mut out, mut packed) = (plain.clone(), vec![f32::NAN; packed_words(inner, columns)]);
                isa.run(Pack { packed: &mut packed, w, columns, transposed });
                out.fill(f32::NAN);
                let checksum = &mut 0;
                isa.run(Product::<false> {
                    out: Output::plain(&mut out, columns),
                    left: &x,
                    right: &packed,
                    lookahead: &mut Lookahead::default(),
                    checksum,
                });
                assert_eq!(*checksum, crate::checksum::words(&out));
                assert_eq!(out, plain, "{isa:?}");
            }

            let mut out = vec![0.0; plain.len()];
            for (left, right) in transposed(&x, inner).chunks(100 * rows).zip(w.chunks(100 * columns)) {
                let checksum = &mut crate::checksum::words(&out);
                isa.run(Product::<true> {
                    out: Output::plain(&mut out, columns),
                    left,
                    right,
                    lookahead: &mut Lookahead::default(),
                    checksum,
                });
                assert_eq!(*checksum, crate::checksum::words(&out));
            }
            assert_eq!(out, plain, "{isa:?}");
        }
    }

    #[test]
    fn every_instruction_set_bins_a_tiles_plain_chains() {
        let shapes = [(1, 1, 64), (23, 7, 5), (13, 64, 192), (531, 130, 128), (37, 70, 70)];
        for (isa, (rows, strip, columns)) in Isa::all().flat_map(|isa| shapes.map(|shape| (isa, shape))) {
            let (x, y) = (test_numbers(1, 3 * strip * rows), test_numbers(2, 3 * strip * columns));
            let chain = |r: usize, c: usize| {
                (0..3 * strip).fold(0f32, |s, k| x[k * rows + r].mul_add(y[k * columns + c], s))
            };
            let plain: Vec<f32> = (0..rows * columns).map(|i| chain(i / columns, i % columns)).collect();
            crate::tile_sum::tests::assert_binned_as(&plain, |tile, at| {
                let [x, y] = [&x, &y].map(|all| &all[at * all.len() / 3..][..all.len() / 3]);
                tile.add_product(columns, |out| add_transposed(isa, out, x, y, &mut Lookahead::default()))
            });
        }
    }
}
