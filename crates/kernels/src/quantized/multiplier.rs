//! The inner loops of 8-bit [products](super::product): integer sums, their scaling, and the check on their total.

use super::amx::{self, Amx, Registers};
use super::lanes::Integers;
use super::product::{Line, PANEL, padded};
use crate::checksum::{spoiled_unless_equal, words as checksum_of};
use crate::dense::checksum_of_lines;
use crate::tile_sum::Output;

/// Up to a panel's worth of a product's left rows.
#[derive(Clone, Copy)]
pub(super) struct Left<'a> {
    /// Four inner steps of a row to a word.
    pub words: &'a [u32],
    pub row_step: usize,
    pub inner_step: usize,
    /// One for each row.
    pub scales: &'a [f32],
    /// The sum of each row's [biased](Integers::biased_bytes) entries, for undoing [`Integers::BIAS`].
    pub sums: &'a [i32],
}

/// One panel, the output's column that it begins at, and how many of its columns count.
#[derive(Clone, Copy)]
pub(super) struct Right<'a> {
    pub lines: &'a [Line],
    pub scales: &'a [f32; PANEL],
    pub column: usize,
    pub width: usize,
}

impl<'a> Right<'a> {
    /// A panel of a packed matrix of so many `columns`.
    #[inline(always)]
    pub fn packed(panel: &'a [Line], column: usize, columns: usize) -> Self {
        let (scales, lines) = panel.split_last().expect("a panel has scales");
        Self { lines, scales: bytemuck::cast_ref(scales), column, width: PANEL.min(columns - column) }
    }
}

/// Multiplies rows by panels, and keeps count of what it has done. It belongs inside a kernel.
pub(super) struct Multiplier<V> {
    pub registers: Option<Registers>,
    totals: Totals<V>,
}

/// Wrapping totals, most of them lane by lane.
#[derive(Clone, Copy)]
struct Totals<V> {
    /// Of what was loaded from the output, and stored there.
    loaded: V,
    stored: V,
    /// Of the integer sums since the last check.
    summed: V,
    /// Of all else that the checksum takes.
    rest: u32,
}

/// The part of a product whose sums stay in registers.
#[derive(Clone, Copy)]
struct Block<'a> {
    left: Left<'a>,
    right: Right<'a>,
    /// Its corner in the two.
    row: usize,
    column: usize,
    /// The sums of so many of the first lines, from its first row on.
    begun: (usize, &'a [Line]),
    stride: usize,
    adds: bool,
}

impl<V: Integers> Multiplier<V> {
    /// For a product of so many left `rows` and right `lines`.
    #[inline(always)]
    pub fn new(amx: Option<Amx>, rows: usize, lines: usize) -> Self {
        let registers =
            amx.filter(|_| V::ROOMY && rows >= amx::ROWS && lines >= amx::LINES).map(Amx::registers);
        // SAFETY: this runs inside the caller's kernel.
        let zeros = unsafe { V::splat(0.0) };
        Self { registers, totals: Totals { loaded: zeros, stored: zeros, summed: zeros, rest: 0 } }
    }

    /// What it has added to the checksum of its output, which is spoiled if a check has failed.
    #[inline(always)]
    pub fn checksum(&self) -> u32 {
        let Totals { loaded, stored, rest, .. } = self.totals;
        // SAFETY: as in `new`.
        unsafe { rest.wrapping_add_signed(stored.integer_total().wrapping_sub(loaded.integer_total())) }
    }

    /// Adds `left right` to `out`, from its `first_row` on, and finishes those lines if this `is_last` to add to them.
    /// With AMX's registers, each left row's words are side by side.
    #[inline(always)]
    pub fn multiply(&mut self, out: &mut Output, first_row: usize, left: Left, right: Right, is_last: bool) {
        let (rows, mut sums) = (left.scales.len(), std::mem::MaybeUninit::uninit());
        assert!((rows - 1) * left.row_step + (right.lines.len() - 1) * left.inner_step < left.words.len());
        let registers = self.registers.as_ref().filter(|_| V::ROOMY && right.lines.len() >= amx::LINES);
        let band = if registers.is_some() { amx::ROWS } else { PANEL };
        let (stride, adds, mut totals) = (out.stride, !out.is_empty, self.totals);
        for start in (0..rows).step_by(band) {
            let end = rows.min(start + band);
            let (lines, begun) = match registers {
                Some(registers) if end - start == amx::ROWS => {
                    let lines = &right.lines[..right.lines.len() / amx::LINES * amx::LINES];
                    let words = &left.words[start * left.row_step..];
                    (lines.len(), registers.multiply(&mut sums, words, left.row_step, lines))
                }
                _ => (0, &[][..]),
            };
            let is_complete = V::ROOMY && lines == right.lines.len() && right.width == PANEL;
            if is_complete {
                let (out, left) = (
                    out.from(first_row + start, right.column),
                    (&left.sums[start..end], &left.scales[start..end]),
                );
                match adds {
                    true => totals.scale_lines::<true>(out, stride, begun, left, right.scales),
                    false => totals.scale_lines::<false>(out, stride, begun, left, right.scales),
                }
            }
            let mut column = 0;
            while column < right.width && !is_complete {
                let (mut row, is_broad) = (start, V::ROOMY || right.width - column > 2 * V::LANES);
                while row < end {
                    let out = out.from(first_row + row, right.column + column);
                    let begun = (lines, begun.get(row - start..).unwrap_or_default());
                    let block = Block { left, right, row, column, begun, stride, adds };
                    row += match (V::ROOMY, end - row) {
                        (true, _) if lines > 0 => block.run::<V, 4, 4, true>(out, &mut totals),
                        (true, 6..) => block.run::<V, 6, 4, false>(out, &mut totals),
                        (true, 4..) => block.run::<V, 4, 4, false>(out, &mut totals),
                        (true, _) => block.run::<V, 1, 4, false>(out, &mut totals),
                        (false, 2..) if is_broad => block.run::<V, 2, 4, false>(out, &mut totals),
                        (false, _) if is_broad => block.run::<V, 1, 4, false>(out, &mut totals),
                        (false, 4..) => block.run::<V, 4, 2, false>(out, &mut totals),
                        (false, _) => block.run::<V, 1, 2, false>(out, &mut totals),
                    };
                }
                column += V::LANES * if is_broad { 4 } else { 2 };
            }
            if is_last {
                let finished = out.finish::<V>(first_row + start..first_row + end, right.column);
                totals.rest = totals.rest.wrapping_add(finished);
            }
        }
        self.totals = totals;
    }

    /// Spoils the checksum unless the integer sums since the last check have the total that is due from `left` and
    /// these `panels`. That is found another way: the left rows are added up first. A sum that the processor got wrong
    /// then shows, even if it would get it wrong again.
    #[inline(always)]
    pub fn check<'p>(&mut self, left: Left, panels: impl Iterator<Item = &'p [Line]> + Clone) {
        let depth = panels.clone().next().map_or(0, <[Line]>::len);
        let offset = (panels.clone().count() * PANEL) as u32 * u32::from(V::RIGHT_OFFSET);
        let mut due = checksum_of(&left.sums[..left.scales.len()]).wrapping_mul(offset).wrapping_neg();
        // SAFETY: as in `new`, and a line is whole registers.
        unsafe {
            for first in (0..depth).step_by(PANEL) {
                let end = depth.min(first + PANEL);
                let ([lows, highs], mut of_lows) = (left.added_up(first..end), V::splat(0.0));
                let mut of_highs = of_lows;
                for lines in panels.clone() {
                    for ((line, &low), &high) in lines[first..end].iter().zip(&lows).zip(&highs) {
                        let (low, high) = (V::splat(f32::from_bits(low)), V::splat(f32::from_bits(high)));
                        let [mut of_low, mut of_high] = [V::splat(0.0); 2];
                        for column in (0..PANEL).step_by(V::LANES) {
                            let columns = V::load(line.as_ptr().add(column).cast());
                            (of_low, of_high) =
                                (of_low.add_dots(low, columns), of_high.add_dots(high, columns));
                        }
                        (of_lows, of_highs) = (of_lows.add_integers(of_low), of_highs.add_integers(of_high));
                    }
                }
                due = due
                    .wrapping_add_signed(of_lows.integer_total().wrapping_add(of_highs.integer_total() << 7));
            }
            let found = std::mem::replace(&mut self.totals.summed, V::splat(0.0)).integer_total() as u32;
            self.totals.rest = self.totals.rest.wrapping_add(spoiled_unless_equal(found, due));
        }
    }
}

impl Left<'_> {
    /// The sum of its rows in up to [`PANEL`] of their `words`, as one row of bytes plus 128 times another.
    #[inline(always)]
    fn added_up(self, words: std::ops::Range<usize>) -> [Line; 2] {
        const TOPS: u32 = 0x8080_8080;
        let (rows, count, words) =
            (self.scales.len(), words.len(), &self.words[words.start * self.inner_step..]);
        // The even and the odd bytes of each inner word, each made unsigned and summed in 16 bits.
        let (mut even, mut odd) = ([0u32; PANEL], [0u32; PANEL]);
        let add = |even: &mut u32, odd: &mut u32, word: u32| {
            *even = even.wrapping_add((word ^ TOPS) & 0x00ff_00ff);
            *odd = odd.wrapping_add((word ^ TOPS) >> 8 & 0x00ff_00ff);
        };
        if self.inner_step == 1 {
            for row in words.chunks(self.row_step).take(rows) {
                let sums = even.iter_mut().zip(&mut odd).zip(&row[..count]);
                sums.for_each(|((even, odd), &word)| add(even, odd, word));
            }
        } else {
            for (k, line) in words.chunks(self.inner_step).take(count).enumerate() {
                line[..rows].iter().for_each(|&word| add(&mut even[k], &mut odd[k], word));
            }
        }
        let (mut lows, mut highs) = ([0; PANEL], [0; PANEL]);
        for k in 0..PANEL {
            let digits = |shift: u32| even[k] >> shift & 0x007f_007f | (odd[k] >> shift & 0x007f_007f) << 8;
            (lows[k], highs[k]) =
                (digits(0), (digits(7) | TOPS).wrapping_sub(rows as u32 * 0x0101_0101) ^ TOPS);
        }
        [lows, highs]
    }
}

impl Block<'_> {
    /// Puts it at the start of `out`, and returns `ROWS`.
    #[inline(always)]
    fn run<V: Integers, const ROWS: usize, const VECTORS: usize, const BEGUN: bool>(
        self,
        out: &mut [f32],
        totals: &mut Totals<V>,
    ) -> usize {
        let Self { left, right, row, column, begun: (_, begun), stride, adds } = self;
        let width = (VECTORS * V::LANES).min(right.width - column);
        let (out, row_sums) = (&mut out[..(ROWS - 1) * stride + width], &left.sums[row..][..ROWS]);
        // SAFETY: `multiply` checked the left side, a panel is whole blocks wide, and `out` was cut to size above.
        unsafe {
            let mut sums = [[V::splat(0.0); VECTORS]; ROWS];
            for (r, (sums, &row_sum)) in sums.iter_mut().zip(row_sums).enumerate() {
                *sums = first_sums(row_sum, BEGUN.then(|| &begun[r]));
            }
            // Where only negative entries are summed, sums of zero show rows that have none, as after a ReLU.
            let sums = match V::MOST_BIASED == 0 && row_sums == [0; ROWS] {
                true => self.add_lines::<V, ROWS, VECTORS, false>(sums),
                false => self.add_lines::<V, ROWS, VECTORS, true>(sums),
            };
            let scales = [&left.scales[row..][..ROWS], &right.scales[column..]];
            if width == VECTORS * V::LANES {
                match adds {
                    true => totals.scale::<ROWS, VECTORS, true>(out.as_mut_ptr(), stride, sums, scales),
                    false => totals.scale::<ROWS, VECTORS, false>(out.as_mut_ptr(), stride, sums, scales),
                }
                return ROWS;
            }
            let mut edge = [[0.0; PANEL]; ROWS];
            for (line, out) in edge.iter_mut().zip(out.chunks(stride)).filter(|_| adds) {
                *line = padded(&out[..width]);
            }
            totals.scale::<ROWS, VECTORS, true>(edge.as_mut_ptr().cast(), PANEL, sums, scales);
            let padding =
                checksum_of_lines::<V>(&edge.as_flattened()[width..], PANEL, VECTORS * V::LANES - width);
            totals.rest = totals.rest.wrapping_sub(padding);
            out.chunks_mut(stride)
                .zip(&edge)
                .for_each(|(out, line)| out[..width].copy_from_slice(&line[..width]));
        }
        ROWS
    }

    /// Adds the biased products of the lines that are not begun.
    #[inline(always)]
    unsafe fn add_lines<V: Integers, const ROWS: usize, const VECTORS: usize, const SIGNED: bool>(
        self,
        mut sums: [[V; VECTORS]; ROWS],
    ) -> [[V; VECTORS]; ROWS] {
        let Self { left, right, row, column, begun: (done, _), .. } = self;
        // SAFETY: as in `run`.
        unsafe {
            let mut words: *const f32 = left.words.as_ptr().add(row * left.row_step + done).cast();
            for line in &right.lines[done..] {
                let mut columns = [V::splat(0.0); VECTORS];
                for (v, columns) in columns.iter_mut().enumerate() {
                    *columns = V::load(line.as_ptr().add(column + v * V::LANES).cast());
                }
                for (r, sums) in sums.iter_mut().enumerate() {
                    let steps = V::splat(*words.add(r * left.row_step));
                    for (sum, &columns) in sums.iter_mut().zip(&columns) {
                        *sum = sum.add_biased_dots::<SIGNED>(steps, columns);
                    }
                }
                words = words.wrapping_add(left.inner_step);
            }
        }
        sums
    }
}

/// What a row's sums start from: what undoes their bias, and what AMX has `begun`.
#[inline(always)]
unsafe fn first_sums<V: Integers, const VECTORS: usize>(row_sum: i32, begun: Option<&Line>) -> [V; VECTORS] {
    // SAFETY: this runs inside the caller's kernel, and a block is no wider than a line.
    unsafe {
        let offset = row_sum.wrapping_mul(-V::BIAS);
        let mut sums = [V::splat(f32::from_bits(offset as u32)); VECTORS];
        if let Some(line) = begun {
            for (v, sum) in sums.iter_mut().enumerate() {
                *sum = sum.add_integers(V::load(line.as_ptr().add(v * V::LANES).cast()));
            }
        }
        sums
    }
}

impl<V: Integers> Totals<V> {
    /// Scales whole `lines` of sums, to which AMX has left nothing to add.
    #[inline(always)]
    fn scale_lines<const ADD: bool>(
        &mut self,
        out: &mut [f32],
        stride: usize,
        lines: &[Line],
        (row_sums, row_scales): (&[i32], &[f32]),
        &column_scales: &[f32; PANEL],
    ) {
        assert!(4 * V::LANES == PANEL && (lines.len() - 1) * stride + PANEL <= out.len());
        for (r, ((line, &row_sum), &scale)) in lines.iter().zip(row_sums).zip(row_scales).enumerate() {
            // SAFETY: the shapes were checked above.
            unsafe {
                let (out, sums) = (out.as_mut_ptr().add(r * stride), first_sums(row_sum, Some(line)));
                self.scale::<1, 4, ADD>(out, stride, [sums], [&[scale], &column_scales]);
            }
        }
    }

    /// Each entry is its sum times the product of its two scales, added with one rounding. A sum is counted only then,
    /// as it may have waited long in its register.
    #[inline(always)]
    unsafe fn scale<const ROWS: usize, const VECTORS: usize, const ADD: bool>(
        &mut self,
        out: *mut f32,
        stride: usize,
        sums: [[V; VECTORS]; ROWS],
        [row_scales, column_scales]: [&[f32]; 2],
    ) {
        // SAFETY: the caller vouches for `ROWS` rows of `VECTORS` registers.
        unsafe {
            for (r, sums) in sums.into_iter().enumerate() {
                for (v, sum) in sums.into_iter().enumerate() {
                    let scale =
                        V::splat(row_scales[r]).times(V::load(column_scales.as_ptr().add(v * V::LANES)));
                    let out = out.add(r * stride + v * V::LANES);
                    let old = if ADD { V::load(out) } else { V::splat(0.0) };
                    let new = old.add_product(sum.to_floats(), scale);
                    new.store(out);
                    self.summed = self.summed.add_integers(sum);
                    (self.loaded, self.stored) =
                        (self.loaded.add_integers(old), self.stored.add_integers(new));
                }
            }
        }
    }
}
