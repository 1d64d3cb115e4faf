//! Arithmetic on a *strip* of edges, whose rows are read where they lie. See journal/strips-of-edges.md.
//!
//! Each has the bits of its namesake in [`entries`](crate::entries). Results are written end to end in whole registers,
//! so every `out` needs [`SLACK`] more words than they take.

use std::ops::Range;

use crate::isa::{Isa, Kernel, Prefetcher, Vector, vectorized};
use crate::lanes::{LANES, Lanes};

/// The most edges in a strip.
pub const MOST_EDGES: usize = 256;

/// The words after a result that may be written over.
pub const SLACK: usize = LANES;

/// Marks the number of a row in the second of two matrices.
pub const SECOND: u32 = 1 << 31;

static IN_ORDER: [u32; MOST_EDGES] = {
    let (mut all, mut at) = ([0; MOST_EDGES], 0);
    while at < MOST_EDGES {
        all[at] = at as u32;
        at += 1;
    }
    all
};

/// Some columns of a row for each edge, picked from one matrix or two.
#[derive(Clone, Copy, Default)]
pub struct Rows<'a> {
    matrices: [&'a [f32]; 2],
    picks: &'a [u32],
    stride: usize,
    start: usize,
    width: usize,
}

impl<'a> Rows<'a> {
    /// The rows with these numbers.
    #[inline]
    pub fn picked(matrix: &'a [f32], width: usize, picks: &'a [u32]) -> Self {
        Self::of_either([matrix, &[]], width, picks)
    }

    /// The same from two matrices, which [`SECOND`] tells apart.
    #[inline]
    pub fn of_either(matrices: [&'a [f32]; 2], width: usize, picks: &'a [u32]) -> Self {
        Self { matrices, picks, stride: width, start: 0, width }
    }

    /// The first `count` rows.
    #[inline]
    pub fn in_order(matrix: &'a [f32], width: usize, count: usize) -> Self {
        Self::picked(matrix, width, &IN_ORDER[..count])
    }

    /// One row, for each of these edges.
    #[inline]
    pub fn all(self, row: &'a [f32]) -> Self {
        Self { stride: 0, ..Self::of_either([row; 2], row.len(), self.picks) }
    }

    /// Other rows of the same matrices.
    #[inline]
    pub fn repicked(self, picks: &'a [u32]) -> Self {
        Self { picks, ..self }
    }

    /// Some of the columns.
    #[inline]
    pub fn columns(self, start: usize, width: usize) -> Self {
        Self { start: self.start + start, width, ..self }
    }

    /// Some of the edges, as far as there are any.
    #[inline]
    pub fn part(self, edges: Range<usize>) -> Self {
        Self { picks: self.picks.get(edges.start..edges.end.min(self.count())).unwrap_or_default(), ..self }
    }

    /// The rows' numbers.
    pub fn picks(&self) -> &'a [u32] {
        self.picks
    }

    /// How many edges there are.
    pub fn count(&self) -> usize {
        self.picks.len()
    }

    /// How many columns there are.
    pub fn width(&self) -> usize {
        self.width
    }

    /// One edge's.
    #[inline(always)]
    pub fn row(&self, edge: usize) -> &'a [f32] {
        let pick = self.picks[edge];
        let start = (pick % SECOND) as usize * self.stride + self.start;
        &self.matrices[(pick / SECOND) as usize][start..start + self.width]
    }

    /// All of them, if they lie end to end.
    #[inline]
    pub fn whole(&self) -> Option<&'a [f32]> {
        let is_whole = self.picks.as_ptr() == IN_ORDER.as_ptr() && self.stride == self.width;
        is_whole.then(|| &self.matrices[0][..self.count() * self.width])
    }

    /// Asks memory for them.
    #[inline(always)]
    pub fn fetch(&self) {
        let prefetcher = Prefetcher::chosen();
        for row in (0..self.count()).map(|edge| self.row(edge)) {
            let before = row.as_ptr().addr() / size_of::<f32>() % LANES;
            prefetcher.fetch(row.as_ptr().wrapping_sub(before), before + row.len());
        }
    }
}

/// So many `words` of a `buffer`, from a cache line on. If it has to grow, it loses what it held.
#[inline]
pub fn room(buffer: &mut Vec<f32>, words: usize) -> &mut [f32] {
    if buffer.len() < words + LANES {
        *buffer = Vec::new();
        *buffer = vec![0.0; words + LANES];
    }
    let skipped = (buffer.as_ptr().addr() / size_of::<f32>()).wrapping_neg() % LANES;
    &mut buffer[skipped..][..words]
}

/// Sixteen columns of a row, or the fewer that end it.
#[derive(Clone, Copy)]
pub(crate) struct Span<L: Lanes> {
    pub at: usize,
    only: Option<L::Mask>,
}

impl<L: Lanes> Span<L> {
    /// Visits those of a row of `width`.
    #[inline(always)]
    pub unsafe fn each(width: usize, mut visit: impl FnMut(Self)) {
        let mut at = 0;
        while at + LANES <= width {
            visit(Self { at, only: None });
            at += LANES;
        }
        if at < width {
            visit(Self { at, only: Some(unsafe { L::mask((1 << (width - at)) - 1) }) });
        }
    }

    /// Reads them, and zeros beyond the row's end.
    #[inline(always)]
    pub unsafe fn of(self, row: *const f32) -> L {
        unsafe {
            match self.only {
                None => load(row.add(self.at)),
                Some(mask) => L::load_some(row.add(self.at).cast(), mask),
            }
        }
    }

    /// Zeroes what is beyond the row's end.
    #[inline(always)]
    pub unsafe fn keep(self, x: L) -> L {
        match self.only {
            None => x,
            Some(mask) => unsafe { L::select(mask, x, L::splat(0)) },
        }
    }
}

#[inline(always)]
pub(crate) unsafe fn load<L: Lanes>(from: *const f32) -> L {
    unsafe { L::load(&*from.cast()) }
}

#[inline(always)]
pub(crate) unsafe fn store<L: Lanes>(to: *mut f32, x: L) {
    unsafe { *to.cast() = x.words() }
}

/// A function of two entries, `a` and `b`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Binary {
    /// `a + b`
    Add,
    /// `a b`
    Multiply,
    /// `p a + q b`
    Combine(f32, f32),
    /// `a` where `b` is positive or NaN, and this slope times `a` elsewhere.
    Gate(f32),
}

/// What is made of each edge's rows. An operand that is as wide as one group serves them all.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Work {
    /// The operands, side by side.
    Join,
    /// A function of two, entry by entry.
    Zip(Binary),
    /// Each group of the first, times its entry of the second.
    ScaleGroups,
    /// The sum of each group of so many columns: of one operand, or of the product of two.
    SumGroups(usize),
}

impl Work {
    /// Writes a row of `width` for each edge.
    pub fn run(self, out: &mut [f32], width: usize, operands: &[Rows]) {
        Isa::chosen().run(Rowwise { work: self, out, width, operands });
    }
}

struct Rowwise<'a> {
    work: Work,
    out: &'a mut [f32],
    width: usize,
    operands: &'a [Rows<'a>],
}

/// How far apart an operand's groups start.
fn step_of(operand: &Rows, groups: usize, channels: usize) -> usize {
    assert!([channels, groups * channels].contains(&operand.width));
    if operand.width == channels { 0 } else { channels }
}

impl Kernel for Rowwise<'_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        assert!(self.out.len() >= self.operands[0].count() * self.width + SLACK);
        // SAFETY: this is a kernel, `out` has room, and each method checks its operands' widths.
        unsafe {
            macro_rules! zip {
                (|$a:ident, $b:ident| $result:expr) => {
                    self.zip::<V::Lanes>(
                        #[inline(always)]
                        |$a, $b| $result,
                    )
                };
            }
            match self.work {
                Work::Join => self.join::<V::Lanes>(),
                Work::Zip(Binary::Add) => zip!(|a, b| a.add_floats(b)),
                Work::Zip(Binary::Multiply) => zip!(|a, b| a.mul_floats(b)),
                Work::Zip(Binary::Combine(p, q)) => {
                    let (p, q) = (V::Lanes::splat(p.to_bits()), V::Lanes::splat(q.to_bits()));
                    zip!(|a, b| a.mul_floats(p).add_floats(b.mul_floats(q)))
                }
                Work::Zip(Binary::Gate(slope)) => {
                    let slope = V::Lanes::splat(slope.to_bits());
                    zip!(|a, b| Lanes::select(b.positive(), a, a.mul_floats(slope)))
                }
                Work::ScaleGroups => self.scale_groups::<V::Lanes>(),
                Work::SumGroups(channels) => self.sum_groups::<V::Lanes>(channels),
            }
        }
    }
}

impl Rowwise<'_> {
    #[inline(always)]
    unsafe fn join<L: Lanes>(self) {
        assert!(self.operands.iter().map(Rows::width).sum::<usize>() == self.width);
        let mut out = self.out.as_mut_ptr();
        for edge in 0..self.operands[0].count() {
            for part in self.operands {
                let row = part.row(edge).as_ptr();
                unsafe {
                    Span::<L>::each(
                        part.width,
                        #[inline(always)]
                        |it| store(out.add(it.at), it.of(row)),
                    );
                    out = out.add(part.width);
                }
            }
        }
    }

    #[inline(always)]
    unsafe fn zip<L: Lanes>(self, function: impl Fn(L, L) -> L) {
        let ([mut a, mut b], mut out) = ([self.operands[0], self.operands[1]], self.out.as_mut_ptr());
        assert!([a.width, b.width] == [self.width; 2] && a.count() == b.count());
        if let (Some(first), Some(second)) = (a.whole(), b.whole()) {
            [a, b] = [first, second].map(|all| Rows::in_order(all, all.len(), 1));
        }
        for edge in 0..a.count() {
            let (x, y) = (a.row(edge).as_ptr(), b.row(edge).as_ptr());
            unsafe {
                Span::each(
                    a.width,
                    #[inline(always)]
                    |it| store(out.add(it.at), function(it.of(x), it.of(y))),
                );
                out = out.add(a.width);
            }
        }
    }

    #[inline(always)]
    unsafe fn scale_groups<L: Lanes>(self) {
        let ([x, factors], mut out) = ([self.operands[0], self.operands[1]], self.out.as_mut_ptr());
        let channels = self.width / factors.width;
        let step = step_of(&x, factors.width, channels);
        for edge in 0..x.count() {
            let mut group = x.row(edge).as_ptr();
            for factor in factors.row(edge) {
                unsafe {
                    let factor = L::splat(factor.to_bits());
                    Span::<L>::each(
                        channels,
                        #[inline(always)]
                        |it| store(out.add(it.at), it.of(group).mul_floats(factor)),
                    );
                    (out, group) = (out.add(channels), group.add(step));
                }
            }
        }
    }

    /// A group's sixteen chains and then its last columns are added one after another. So sixteen groups are turned
    /// on their side, and go through that together.
    #[inline(always)]
    unsafe fn sum_groups<L: Lanes>(self, channels: usize) {
        let (a, b, groups) = (self.operands[0], self.operands[self.operands.len() - 1], self.width);
        let ([step_a, step_b], multiplies) =
            ([&a, &b].map(|it| step_of(it, groups, channels)), self.operands.len() > 1);
        let (whole, rest, all) = (channels / LANES * LANES, channels % LANES, a.count() * groups);
        unsafe {
            let (zero, mut made) = (L::splat(0), 0);
            let (mut chains, mut ends) = ([zero; LANES], [zero; LANES]);
            for edge in 0..a.count() {
                let (mut x, mut y) = (a.row(edge).as_ptr(), b.row(edge).as_ptr());
                for _ in 0..groups {
                    let mut sum = zero;
                    Span::<L>::each(
                        channels,
                        #[inline(always)]
                        |it| {
                            let term = if multiplies { it.of(x).mul_floats(it.of(y)) } else { it.of(x) };
                            if it.only.is_none() {
                                sum = sum.add_floats(term)
                            } else {
                                ends[made % LANES] = term
                            }
                        },
                    );
                    chains[made % LANES] = sum;
                    (x, y, made) = (x.add(step_a), y.add(step_b), made + 1);
                    if made % LANES == 0 || made == all {
                        let total = if whole > 0 { add_across(zero, &chains, LANES) } else { zero };
                        let total = if rest > 0 { add_across(total, &ends, rest) } else { total };
                        store(self.out.as_mut_ptr().add((made - 1) / LANES * LANES), total);
                    }
                }
            }
        }
    }
}

/// Adds to each lane of `total` the first `count` lanes of the row with its number, in order.
#[inline(always)]
unsafe fn add_across<L: Lanes>(mut total: L, rows: &[L; LANES], count: usize) -> L {
    let mut rows = *rows;
    for _ in 0..LANES.ilog2() {
        let before = rows;
        for at in 0..LANES / 2 {
            [rows[2 * at], rows[2 * at + 1]] = unsafe { before[at].interleave(before[at + LANES / 2]) };
        }
    }
    for (at, &row) in rows.iter().enumerate() {
        if at < count {
            total = unsafe { total.add_floats(row) };
        }
    }
    total
}

/// Adds each edge's row to the one of `into` that `picks` has for it, in order. Those start `stride` apart.
pub fn add_rows(into: &mut [f32], stride: usize, picks: &[u32], rows: Rows) {
    vectorized! {
        for (edge, &pick) in picks.iter().enumerate() {
            let (sums, last_sums) = into[pick as usize * stride..][..rows.width].as_chunks_mut::<LANES>();
            let (terms, last_terms) = rows.row(edge).as_chunks::<LANES>();
            for (sums, &terms) in sums.iter_mut().zip(terms) {
                sums.iter_mut().zip(terms).for_each(|(sum, x)| *sum += x);
                // Or the compiler would take sixteen of these at a time, through gathers.
                std::hint::black_box(());
            }
            last_sums.iter_mut().zip(last_terms).for_each(|(sum, x)| *sum += x);
        }
    }
}

/// A hash of one word. Such hashes are added up, so their order does not matter, and changes hardly ever cancel.
#[inline(always)]
pub fn scrambled(word: u32) -> u32 {
    let folded = word ^ word >> 16;
    folded.wrapping_mul(folded << 1 | 1)
}

/// The sum of those of some floats. A NaN's bits may depend on its place, so it counts for nothing.
pub fn digest(values: &[f32]) -> u32 {
    let mut total = 0;
    vectorized! {
        total = values.iter().fold(0u32, |sum, x| sum.wrapping_add(if x.is_nan() { 0 } else { scrambled(x.to_bits()) }));
    }
    total
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entries;
    use crate::random::test_numbers;

    #[test]
    fn every_instruction_set_gives_the_bits_of_the_plain_loops() {
        let picks = Vec::from_iter((0..21).map(|edge| (edge * 7 % 10) | (edge % 2 * SECOND)));
        for (groups, channels) in [(1, 1), (4, 1), (3, 7), (4, 32), (2, 50), (1, 300)] {
            let width = groups * channels;
            let matrices = [1, 2].map(|seed| test_numbers(seed, 10 * (width + 3)));
            let all = Rows::of_either([&matrices[0], &matrices[1]], width + 3, &picks);
            let (a, b, factors, group) = (
                all.columns(0, width),
                all.columns(3, width),
                all.columns(1, groups),
                all.columns(2, channels),
            );
            let copied = |rows: &[Rows]| {
                Vec::from_iter(
                    (0..picks.len()).flat_map(|edge| rows.iter().flat_map(move |it| it.row(edge))).copied(),
                )
            };
            let zipped = |b: &[Rows], f: fn(f32, f32) -> f32| {
                Vec::from_iter(copied(&[a]).into_iter().zip(copied(b)).map(|(a, b)| f(a, b)))
            };
            let scaled = |x: Vec<f32>| {
                let mut out = x.clone();
                entries::scale_groups(&mut out, &x, &copied(&[factors]));
                out
            };
            let summed = |x: Vec<f32>| {
                let mut out = vec![0.0; picks.len() * groups];
                entries::sum_groups(&mut out, &x);
                out
            };
            let (dense, repeated) = (copied(&[a]), vec![group; groups]);
            let cases = [
                (Work::Join, vec![factors, a], copied(&[factors, a])),
                (Work::Zip(Binary::Add), vec![a, b], zipped(&[b], |a, b| a + b)),
                (
                    Work::Zip(Binary::Multiply),
                    vec![Rows::in_order(&dense, width, 21); 2],
                    zipped(&[a], |a, b| a * b),
                ),
                (Work::Zip(Binary::Combine(0.3, -7.0)), vec![a, b], zipped(&[b], |a, b| 0.3 * a + -7.0 * b)),
                (
                    Work::Zip(Binary::Gate(0.2)),
                    vec![a, b],
                    zipped(&[b], |a, b| if b > 0.0 { a } else { 0.2 * a }),
                ),
                (Work::ScaleGroups, vec![a, factors], scaled(copied(&[a]))),
                (Work::ScaleGroups, vec![group, factors], scaled(copied(&repeated))),
                (Work::SumGroups(channels), vec![a], summed(copied(&[a]))),
                (Work::SumGroups(channels), vec![a, group], summed(zipped(&repeated, |a, b| a * b))),
            ];
            for ((work, operands, plain), isa) in
                cases.iter().flat_map(|it| Isa::all().map(move |isa| (it, isa)))
            {
                let mut out = vec![f32::NAN; plain.len() + SLACK];
                isa.run(Rowwise { work: *work, out: &mut out, width: plain.len() / picks.len(), operands });
                assert_eq!(&out[..plain.len()], plain, "{work:?} on {isa:?}");
            }
        }
    }

    #[test]
    fn a_digest_ignores_order_and_sees_signs_that_cancel_in_a_sum_of_words() {
        assert_eq!(digest(&[1.0, f32::NAN, -2.5]), digest(&[-2.5, 1.0, -f32::NAN]));
        assert_ne!(digest(&[1.0, -2.5]), digest(&[-1.0, 2.5]));
    }
}
