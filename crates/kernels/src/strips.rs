//! Arithmetic on a *strip* of edges, whose rows are read where they lie. See journal/strips-of-edges.md.
//!
//! Each has the bits of its namesake in [`entries`](crate::entries). Results are written end to end in whole registers,
//! so every `out` needs [`SLACK`] more words than they take.

use std::mem::MaybeUninit;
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

    /// Whether a `copy` has the same bits, end to end.
    pub fn are_in(&self, copy: &[f32]) -> bool {
        let bits = bytemuck::cast_slice::<f32, u32>;
        (0..self.count()).all(|edge| bits(self.row(edge)) == bits(&copy[edge * self.width..][..self.width]))
    }

    /// Asks memory for a strip of them.
    pub fn fetch(&self) {
        let prefetcher = Prefetcher::chosen();
        vectorized! {
            for &row in self.starts(&mut no_starts()) {
                fetch_row(prefetcher, row, self.width);
            }
        }
    }

    /// Where each of a strip's starts. They are found and checked all at once, so that a kernel's loop has little to do.
    #[inline(always)]
    pub(crate) fn starts<'s>(&self, room: &'s mut Starts) -> &'s [*const f32] {
        let Self { matrices: [first, second], picks, stride, start, width } = *self;
        let (room, stride, mut fits) =
            (&mut room[..picks.len()], u32::try_from(stride).expect("no row is so long"), true);
        assert!(start.max(width) <= u32::MAX as usize);
        for (place, &pick) in room.iter_mut().zip(picks) {
            let (matrix, at) = (
                if pick < SECOND { first } else { second },
                (pick % SECOND) as usize * stride as usize + start,
            );
            fits &= at + width <= matrix.len();
            place.write(matrix.as_ptr().wrapping_add(at));
        }
        assert!(fits, "a row lies beyond its matrix");
        // SAFETY: all of them were written.
        unsafe { std::slice::from_raw_parts(room.as_ptr().cast(), room.len()) }
    }
}

/// Room for [`Rows::starts`].
pub(crate) type Starts = [MaybeUninit<*const f32>; MOST_EDGES];

#[inline(always)]
pub(crate) fn no_starts() -> Starts {
    [const { MaybeUninit::uninit() }; MOST_EDGES]
}

#[inline(always)]
pub(crate) fn fetch_row(prefetcher: Prefetcher, row: *const f32, width: usize) {
    prefetcher.fetch(row, width);
    if !row.addr().is_multiple_of(LANES * size_of::<f32>()) && width > 0 {
        prefetcher.fetch(row.wrapping_add(width - 1), 1);
    }
}

/// Gives `work` a usual `width` as a constant, so that its loops along a row are unrolled.
#[inline(always)]
pub(crate) fn specialized(width: usize, work: impl FnOnce(usize)) {
    match width {
        1 => work(1),
        4 => work(4),
        8 => work(8),
        16 => work(16),
        32 => work(32),
        64 => work(64),
        128 => work(128),
        _ => work(width),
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
        while at + 4 * LANES <= width {
            for _ in 0..4 {
                visit(Self { at, only: None });
                at += LANES;
            }
        }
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
        assert!(self.operands.iter().all(|it| it.count() == self.operands[0].count()));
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
                Work::Join => self.join(),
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
    unsafe fn join(self) {
        assert!(self.operands.iter().map(Rows::width).sum::<usize>() == self.width);
        let (mut out, room) = (self.out.as_mut_ptr(), &mut no_starts());
        for part in self.operands {
            let rows = part.starts(room);
            specialized(
                part.width,
                #[inline(always)]
                |width| unsafe {
                    for (edge, &row) in rows.iter().enumerate() {
                        out.add(edge * self.width).copy_from_nonoverlapping(row, width);
                    }
                    out = out.add(width);
                },
            );
        }
    }

    #[inline(always)]
    unsafe fn zip<L: Lanes>(self, function: impl Fn(L, L) -> L) {
        let ([mut a, mut b], mut out) = ([self.operands[0], self.operands[1]], self.out.as_mut_ptr());
        assert!([a.width, b.width] == [self.width; 2]);
        if let (Some(first), Some(second)) = (a.whole(), b.whole()) {
            (a, b) = (Rows::in_order(first, first.len(), 1), Rows::in_order(second, first.len(), 1));
        }
        let rooms = (&mut no_starts(), &mut no_starts());
        let rows = a.starts(rooms.0).iter().zip(b.starts(rooms.1));
        specialized(
            a.width,
            #[inline(always)]
            |width| unsafe {
                for (&x, &y) in rows {
                    Span::each(
                        width,
                        #[inline(always)]
                        |it| store(out.add(it.at), function(it.of(x), it.of(y))),
                    );
                    out = out.add(width);
                }
            },
        );
    }

    #[inline(always)]
    unsafe fn scale_groups<L: Lanes>(self) {
        let ([x, factors], mut out) = ([self.operands[0], self.operands[1]], self.out.as_mut_ptr());
        let (groups, channels, rooms) =
            (factors.width, self.width / factors.width, (&mut no_starts(), &mut no_starts()));
        let (step, rows) =
            (step_of(&x, groups, channels), x.starts(rooms.0).iter().zip(factors.starts(rooms.1)));
        specialized(
            channels,
            #[inline(always)]
            |channels| unsafe {
                for (&x, &factors) in rows {
                    for group in 0..groups {
                        let (x, factor) =
                            (x.add(group * step), L::splat(factors.add(group).read().to_bits()));
                        Span::<L>::each(
                            channels,
                            #[inline(always)]
                            |it| store(out.add(it.at), it.of(x).mul_floats(factor)),
                        );
                        out = out.add(channels);
                    }
                }
            },
        );
    }

    /// A group's sixteen chains and then its last columns are added one after another. So sixteen groups are turned
    /// on their side, and go through that together.
    #[inline(always)]
    unsafe fn sum_groups<L: Lanes>(self, channels: usize) {
        let (a, b, groups) = (self.operands[0], self.operands[self.operands.len() - 1], self.width);
        let (steps, multiplies) =
            ([step_of(&a, groups, channels), step_of(&b, groups, channels)], self.operands.len() > 1);
        let (rooms, all) = ((&mut no_starts(), &mut no_starts()), a.count() * groups);
        let rows = a.starts(rooms.0).iter().zip(b.starts(rooms.1));
        specialized(
            channels,
            #[inline(always)]
            |channels| unsafe {
                let (zero, mut made, rest) = (L::splat(0), 0, channels % LANES);
                let (mut chains, mut ends) = ([zero; LANES], [zero; LANES]);
                for (&x, &y) in rows {
                    for group in 0..groups {
                        let (x, y, mut sum) = (x.add(group * steps[0]), y.add(group * steps[1]), zero);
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
                        made += 1;
                        if made % LANES == 0 || made == all {
                            let total = if channels > rest { add_across(zero, &chains, LANES) } else { zero };
                            let total = if rest > 0 { add_across(total, &ends, rest) } else { total };
                            store(self.out.as_mut_ptr().add((made - 1) / LANES * LANES), total);
                        }
                    }
                }
            },
        );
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
/// Returns what that adds to the checksum of `into`, by the values in registers.
pub fn add_rows(into: &mut [f32], stride: usize, picks: &[u32], rows: Rows) -> u32 {
    let mut added = 0;
    Isa::chosen().run(AddRows { into, stride, picks, rows, added: &mut added });
    added
}

struct AddRows<'a> {
    into: &'a mut [f32],
    stride: usize,
    picks: &'a [u32],
    rows: Rows<'a>,
    added: &'a mut u32,
}

impl Kernel for AddRows<'_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let room = &mut no_starts();
        let each = self.picks.iter().zip(self.rows.starts(room));
        // SAFETY: this is a kernel, and both rows have that width.
        specialized(
            self.rows.width,
            #[inline(always)]
            |width| unsafe {
                let mut added = V::Lanes::splat(0);
                for (&pick, &row) in each {
                    let sum = self.into[pick as usize * self.stride..][..width].as_mut_ptr();
                    Span::<V::Lanes>::each(
                        width,
                        #[inline(always)]
                        |it| {
                            let old = it.of(sum);
                            let new = old.add_floats(it.of(row));
                            added = added.add(new.sub(old));
                            match it.only {
                                None => store(sum.add(it.at), new),
                                Some(mask) => new.store_some(sum.add(it.at).cast(), mask),
                            }
                        },
                    );
                }
                *self.added = added.words().into_iter().fold(0, u32::wrapping_add);
            },
        );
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
    fn every_instruction_set_adds_rows_in_order() {
        let (x, picks) = (test_numbers(1, 3 * 37), [1, 0, 1]);
        let plain = Vec::from_iter((0..37).map(|c| 0.1 + x[c] + x[74 + c]).chain([0.1; 3]));
        for isa in Isa::all() {
            let (mut into, rows) = ([0.1; 80], Rows::in_order(&x, 37, 3));
            let (before, mut added) = (crate::checksum::words(&into), 0);
            isa.run(AddRows { into: &mut into, stride: 40, picks: &picks, rows, added: &mut added });
            assert_eq!(before.wrapping_add(added), crate::checksum::words(&into));
            assert_eq!(into[40..], plain, "{isa:?}");
        }
    }

    #[test]
    fn a_digest_ignores_order_and_sees_signs_that_cancel_in_a_sum_of_words() {
        assert_eq!(digest(&[1.0, f32::NAN, -2.5]), digest(&[-2.5, 1.0, -f32::NAN]));
        assert_ne!(digest(&[1.0, -2.5]), digest(&[-1.0, 2.5]));
    }
}
