//! Takes a [strip](crate::strips) of terms into their destinations' rows: first for their scales, and then to be summed.
//!
//! A term is made in registers. Each kernel returns what it added to the [checksum](crate::checksum::words) of those rows.

use crate::isa::{Isa, Kernel, Prefetcher, Vector, vectorized};
use crate::lanes::{LANES, Lanes};
use crate::neighbours::Scale;
use crate::strips::{Rows, SLACK, Span, fetch_row, load, no_starts, specialized, store};

/// How many edges ahead a row is asked for.
const EDGES_AHEAD: usize = 12;

/// One term for each edge.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    /// What it is made of.
    pub rows: Rows<'a>,
    /// A factor for each equal group of columns.
    pub factors: Option<Rows<'a>>,
    /// For a maximum's gradient, a name for each entry, and the one name whose entries count.
    pub winners: Option<[Rows<'a>; 2]>,
    /// The row that it goes to.
    pub slots: &'a [u32],
}

/// How far apart destinations' rows of `width` start. [`SLACK`] follows the last.
pub fn stride(width: usize) -> usize {
    width.next_multiple_of(LANES)
}

/// Writes what each column's terms are multiplied by to be rounded, given one scale or one for each. It is zero where
/// a term is not finite: that would overflow its bits, and its scale alone makes the result NaN. Returns the checksum.
pub fn multipliers(out: &mut [f32], scales: &[Scale]) -> u32 {
    let (mut checksum, of) = (0, |scale: Scale| if scale.is_finite() { scale.factor() } else { 0.0 });
    vectorized! {
        checksum = if let &[scale] = scales {
            out.fill(of(scale));
            of(scale).to_bits().wrapping_mul(out.len() as u32)
        } else {
            out.iter_mut().zip(scales).fold(0u32, |sum, (out, &scale)| {
                *out = of(scale);
                sum.wrapping_add(of(scale).to_bits())
            })
        };
    }
    checksum
}

/// Raises one scale, or one for each, to hold some `peaks`. Returns what that added to their bytes.
pub fn raise_scales(scales: &mut [Scale], peaks: &[f32]) -> u32 {
    if let [scale] = scales {
        return scale.raise(peaks.iter().map(|&peak| Scale::holding(peak)).max().unwrap_or_default());
    }
    let mut added = 0;
    vectorized! {
        added = scales.iter_mut().zip(peaks).fold(0u32, |sum, (it, &peak)| sum.wrapping_add(it.raise(Scale::holding(peak))));
    }
    added
}

impl Terms<'_> {
    /// Raises each of `peaks` to the magnitude of its terms.
    pub fn raise(self, peaks: &mut [f32]) -> u32 {
        self.scatter::<false>(Isa::chosen(), peaks, &[])
    }

    /// Adds them to `sums`, which hold integers, each entry times its one of the [`multipliers`] and rounded.
    pub fn add_to(self, sums: &mut [f32], multipliers: &[f32]) -> u32 {
        self.scatter::<true>(Isa::chosen(), sums, multipliers)
    }

    fn scatter<const ADDS: bool>(self, isa: Isa, into: &mut [f32], multipliers: &[f32]) -> u32 {
        let mut added = 0;
        isa.run(Scatter::<ADDS> { terms: self, into, multipliers, added: &mut added });
        added
    }
}

struct Scatter<'a, const ADDS: bool> {
    terms: Terms<'a>,
    into: &'a mut [f32],
    multipliers: &'a [f32],
    added: &'a mut u32,
}

impl<const ADDS: bool> Kernel for Scatter<'_, ADDS> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let Terms { rows, factors, winners, slots } = self.terms;
        let (factors, [names, wanted]) = (factors.unwrap_or(rows.all(&[1.0])), winners.unwrap_or_default());
        let (width, groups) = (rows.width(), factors.width());
        let end = (slots.iter().fold(0, |most, &slot| slot.max(most)) as usize + 1) * stride(width) + SLACK;
        assert!(end <= self.into.len() && (!ADDS || end <= self.multipliers.len()));
        assert!(winners.is_none() || [names.width(), wanted.width()] == [width, 1]);
        let rooms = (&mut no_starts(), &mut no_starts(), &mut no_starts(), &mut no_starts());
        let starts =
            [rows.starts(rooms.0), factors.starts(rooms.1), names.starts(rooms.2), wanted.starts(rooms.3)];
        // SAFETY: this is a kernel, and the shapes have been checked.
        unsafe {
            if winners.is_some() {
                self.each::<V::Lanes, false, true>(starts, groups, width / groups)
            } else if groups == width {
                specialized(
                    width,
                    #[inline(always)]
                    |width| self.each::<V::Lanes, true, false>(starts, 1, width),
                )
            } else {
                specialized(
                    width / groups,
                    #[inline(always)]
                    |channels| self.each::<V::Lanes, false, false>(starts, groups, channels),
                )
            }
        }
    }
}

impl<const ADDS: bool> Scatter<'_, ADDS> {
    #[inline(always)]
    unsafe fn each<L: Lanes, const BY_ENTRY: bool, const IF_WON: bool>(
        self,
        [rows, factors, names, wanted]: [&[*const f32]; 4],
        groups: usize,
        channels: usize,
    ) {
        let (width, prefetcher) = (groups * channels, Prefetcher::chosen());
        let far = if self.terms.rows.whole().is_none() && width >= LANES { rows } else { &[] };
        far.iter().take(EDGES_AHEAD).for_each(|&row| fetch_row(prefetcher, row, width));
        // SAFETY: spans read no further than their rows, and what is written ends within the slack.
        unsafe {
            let (zero, mut added) = (L::splat(0), L::splat(0));
            for (edge, ((&row, &factors), &slot)) in
                rows.iter().zip(factors).zip(self.terms.slots).enumerate()
            {
                if let Some(&later) = far.get(edge + EDGES_AHEAD) {
                    fetch_row(prefetcher, later, width);
                    if IF_WON {
                        fetch_row(prefetcher, names[edge + EDGES_AHEAD], width);
                    }
                }
                let (names, name) = if IF_WON { (names[edge], wanted[edge].read()) } else { (row, 0.0) };
                for group in 0..groups {
                    let (first, factor) = (group * channels, L::splat(factors.add(group).read().to_bits()));
                    let place = slot as usize * stride(width) + first;
                    Span::<L>::each(
                        channels,
                        #[inline(always)]
                        |it| {
                            let factor = if BY_ENTRY { it.of(factors) } else { it.keep(factor) };
                            let (mut term, into) = (
                                it.of(row.add(first)).mul_floats(factor),
                                self.into.as_mut_ptr().add(place + it.at),
                            );
                            if IF_WON {
                                let difference = it.of(names.add(first)).xor(L::splat(name.to_bits()));
                                term = L::select(zero.at_least(difference), term, zero);
                            }
                            let old: L = load(into);
                            let more = if ADDS {
                                let multiplier: L = load(self.multipliers.as_ptr().add(place + it.at));
                                L::select(
                                    multiplier.positive(),
                                    term.mul_floats(multiplier).to_integers(),
                                    zero,
                                )
                            } else {
                                old.greater(term.and(L::splat(u32::MAX >> 1))).sub(old)
                            };
                            store(into, old.add(more));
                            added = added.add(more);
                        },
                    );
                }
            }
            *self.added = added.words().into_iter().fold(0, u32::wrapping_add);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checksum;
    use crate::neighbours::{finish, round};
    use crate::random::test_numbers;

    /// The second of two rows, with a scale for each column.
    fn sum_on(isa: Isa, terms: Terms) -> (Vec<f32>, Vec<Scale>) {
        let (width, stride) = (terms.rows.width(), stride(terms.rows.width()));
        let [mut peaks, mut sums, mut all] = [(); 3].map(|()| vec![0.0; 2 * stride + SLACK]);
        let mut scales = vec![Scale::default(); width];
        assert_eq!(terms.scatter::<false>(isa, &mut peaks, &[]), checksum::words(&peaks));
        assert_eq!(raise_scales(&mut scales, &peaks[stride..][..width]), checksum::bytes(&scales));
        assert_eq!(multipliers(&mut all[stride..][..width], &scales), checksum::words(&all));
        assert_eq!(terms.scatter::<true>(isa, &mut sums, &all), checksum::words(&sums));
        (sums[stride..][..width].to_vec(), scales)
    }

    #[test]
    fn every_instruction_set_gives_the_plain_sum() {
        let (sources, slots) = ([3, 0, 3, 9, 4], [1, 1, 0, 1, 1]);
        for (groups, channels, has_winners) in [
            (1, 1, false),
            (4, 1, false),
            (3, 7, false),
            (2, 50, false),
            (1, 300, false),
            (1, 1, true),
            (1, 37, true),
        ] {
            let width = groups * channels;
            let (x, factors) = (test_numbers(1, 10 * width), test_numbers(2, 5 * groups));
            let names = Vec::from_iter((0..10 * width).map(|at| f32::from_bits(at as u32 % 3)));
            let (rows, name) = (Rows::picked(&x, width, &sources), [f32::from_bits(1)]);
            let winners = has_winners.then(|| [Rows::picked(&names, width, &sources), rows.all(&name)]);
            let terms =
                Terms { rows, factors: Some(Rows::in_order(&factors, groups, 5)), winners, slots: &slots };
            for (sums, scales) in Isa::all().map(|isa| sum_on(isa, terms)) {
                for (c, (sum, scale)) in sums.into_iter().zip(scales).enumerate() {
                    let counts = |&e: &usize| {
                        slots[e] == 1 && winners.is_none_or(|[it, _]| it.row(e)[c].to_bits() == 1)
                    };
                    let plain =
                        (0..5).filter(counts).map(|e| rows.row(e)[c] * factors[e * groups + c / channels]);
                    assert_eq!(scale, plain.clone().map(Scale::holding).max().unwrap_or_default());
                    assert_eq!(sum.to_bits() as i32, plain.map(|x| round(x * scale.factor())).sum::<i32>());
                }
            }
        }
    }

    #[test]
    fn a_column_keeps_its_digits_beside_a_huge_one() {
        let rows = Rows::in_order(&[1e20, 1.234_567_8e-12, -3e19, 2e-12], 2, 2);
        let factors = Some(Rows::in_order(&[1.0, 0.5], 1, 2));
        let (mut sum, scales) = sum_on(Isa::chosen(), Terms { rows, factors, winners: None, slots: &[1, 1] });
        finish(&mut sum, None, &scales, None);
        assert!(
            (sum[0] / 8.5e19 - 1.0).abs() < 2e-7 && (sum[1] / 2.234_567_8e-12 - 1.0).abs() < 2e-7,
            "{sum:?}"
        );
    }
}
