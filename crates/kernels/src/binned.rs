//! Sums of floats that come out the same in any order and any grouping, after ReproBLAS (Demmel, Ahrens
//! and Nguyen, "Efficient Reproducible Floating Point Summation and BLAS").
//!
//! The float32 range is cut into bins of 40 bits at fixed places, so a term's slice in a bin does not
//! depend on what else is summed. A [`Block`] keeps exact integer sums of the highest bin that any of its
//! terms has reached and of the one below. That is at least 39 bits under the largest term, with room for
//! 2^23 terms. Sums that may be further apart than that can each have bins of their own, which is slower.

use bytemuck::{Pod, Zeroable};

use crate::isa::{Isa, Kernel, Vector, prefetch, vectorized};
use crate::lanes::{LANES, Lanes, Words};

/// How many sums share a block, and so their bins.
pub const BLOCK_SUMS: usize = 64;

/// The most terms that one sum can take.
pub const MOST_TERMS: u64 = 1 << 23;

const BIN_BITS: i32 = 40;

/// How many blocks ahead one is asked for. A matrix's are too many to stay in cache from one tile to the next.
const BLOCKS_AHEAD: usize = 4;

/// A level above any float32's, which marks a term that was not finite.
const SPOILED: u32 = 6;

/// [`BLOCK_SUMS`] sums. All zeros is the empty sum.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct Block {
    high: [i64; BLOCK_SUMS],
    low: [i64; BLOCK_SUMS],
    /// What `high` and `low` add up to, unless a bit has flipped.
    totals: [i64; 2],
    /// Which bin `low` holds, and the same again plus the bytes of `own_levels`.
    level: u32,
    level_copy: u32,
    /// Zeros while the sums share their bins. After that, one more than each sum's own level, in four bits.
    own_levels: [u8; BLOCK_SUMS / 2],
    padding: [u32; 2],
}

/// What an integer step in a bin is worth. Bin 0 holds the least float32.
#[inline(always)]
fn step(bin: u64) -> f64 {
    f64::from_bits((1023 - 149 + BIN_BITS as u64 * bin) << 52)
}

/// The least level at which a magnitude, given as bits, rounds to zero in every bin above the two kept.
#[inline(always)]
fn level_for(magnitude: u32) -> u32 {
    match magnitude >> 23 {
        255 => SPOILED,
        // The magnitude is under 2^(exponent - 126), and half of bin b's step is 2^(40 b - 150).
        exponent => (exponent + 24).div_ceil(BIN_BITS as u32).saturating_sub(2),
    }
}

/// A term's steps in the bins `level + 1` and `level`.
#[inline(always)]
fn slices(level: u32) -> impl Fn(f32) -> [i64; 2] {
    // Adding 1.5 * 2^52 steps rounds to a whole step, and leaves the count of steps in the low bits.
    let [low_shift, high_shift] = [0, 1].map(|bin| step(u64::from(level) + bin) * (3u64 << 51) as f64);
    #[inline(always)]
    move |x| {
        let steps = |shifted: f64, shift: f64| shifted.to_bits().wrapping_sub(shift.to_bits()) as i64;
        let shifted = f64::from(x) + high_shift;
        let rest = f64::from(x) - (shifted - high_shift);
        [steps(shifted, high_shift), steps(rest + low_shift, low_shift)]
    }
}

impl Block {
    #[inline(always)]
    fn is_apart(&self) -> bool {
        self.own_levels[0] != 0
    }

    fn level_of(&self, sum: usize) -> u32 {
        u32::from(self.own_levels[sum / 2] >> (4 * (sum % 2)) & 15).checked_sub(1).unwrap_or(self.level)
    }

    fn set_level_of(&mut self, sum: usize, level: u32) {
        let (byte, shift) = (&mut self.own_levels[sum / 2], 4 * (sum % 2));
        let old = std::mem::replace(byte, *byte & !(15 << shift) | (level as u8).wrapping_add(1) << shift);
        self.level_copy = self.level_copy.wrapping_add(u32::from(*byte).wrapping_sub(old.into()));
    }

    /// Gives one sum bins of its own, and adds the `steps` of a level that is at least `least` to it.
    fn add_alone(&mut self, sum: usize, least: u32, steps: impl FnOnce(u32) -> [i64; 2]) {
        if !self.is_apart() {
            (0..BLOCK_SUMS).for_each(|sum| self.set_level_of(sum, self.level));
        }
        let (old, before) = ([self.high[sum], self.low[sum]], self.level_of(sum));
        let level = before.max(least);
        if level > before {
            self.set_level_of(sum, level);
        }
        let (kept, more) = (lowered(old, level - before), steps(level));
        [self.high[sum], self.low[sum]] = [0, 1].map(|bin| {
            let new = kept[bin].wrapping_add(more[bin]);
            self.totals[bin] = self.totals[bin].wrapping_add(new.wrapping_sub(old[bin]));
            new
        });
    }

    #[inline(always)]
    fn raise(&mut self, level: u32) {
        if level > self.level {
            (self.low, self.totals[1]) =
                if level == self.level + 1 { (self.high, self.totals[0]) } else { ([0; BLOCK_SUMS], 0) };
            (self.high, self.totals[0]) = ([0; BLOCK_SUMS], 0);
            self.level_copy = self.level_copy.wrapping_add(level - self.level);
            self.level = level;
        }
    }

    /// Adds a term to each sum from number `first` on.
    #[inline(always)]
    fn add(&mut self, first: usize, terms: &[f32]) {
        let level = level_for(terms.iter().fold(0, |most, x| most.max(x.abs().to_bits())));
        if self.is_apart() {
            return self.add_apart(first, terms, level);
        }
        self.raise(level);
        let slices = slices(self.level);
        self.add_steps(first, terms.iter().map(|&x| slices(x)));
    }

    /// The same with bins of its own for each sum, of a level that is at least `least`.
    #[inline(never)]
    fn add_apart(&mut self, first: usize, terms: &[f32], least: u32) {
        let mut all = [0.0; BLOCK_SUMS];
        all[first..][..terms.len()].copy_from_slice(terms);
        vectorized! {
            let (mut levels, mut rises) = ([0; BLOCK_SUMS], !self.is_apart());
            for (pair, byte) in levels.as_chunks_mut().0.iter_mut().zip(self.own_levels) {
                *pair = [u32::from(byte & 15).saturating_sub(1), u32::from(byte >> 4).saturating_sub(1)];
            }
            for (&level, x) in levels.iter().zip(all) {
                rises |= level_for(x.abs().to_bits()).max(least) > level;
            }
            if rises {
                for (sum, x) in all.into_iter().enumerate() {
                    self.add_alone(sum, level_for(x.abs().to_bits()).max(least), |level| slices(level)(x));
                }
                return;
            }
            self.add_steps(0, levels.iter().zip(&all).map(#[inline(always)] |(&level, &x)| slices(level)(x)));
        }
    }

    /// Adds steps in both bins to each sum from number `first` on.
    #[inline(always)]
    fn add_steps(&mut self, first: usize, steps: impl Iterator<Item = [i64; 2]>) {
        let [mut high_total, mut low_total] = self.totals;
        for ((high, low), more) in self.high[first..].iter_mut().zip(&mut self.low[first..]).zip(steps) {
            (*high, high_total) = (high.wrapping_add(more[0]), high_total.wrapping_add(more[0]));
            (*low, low_total) = (low.wrapping_add(more[1]), low_total.wrapping_add(more[1]));
        }
        self.totals = [high_total, low_total];
    }

    fn value(&self, sum: usize) -> f64 {
        let level = self.level_of(sum);
        if level >= SPOILED {
            return f64::NAN;
        }
        self.high[sum] as f64 * step(u64::from(level) + 1) + self.low[sum] as f64 * step(level.into())
    }
}

/// What is left of a sum's two bins when its level rises by so much.
fn lowered([high, low]: [i64; 2], rise: u32) -> [i64; 2] {
    match rise {
        0 => [high, low],
        1 => [0, high],
        _ => [0, 0],
    }
}

/// How many blocks hold `sums` sums.
pub fn blocks_for(sums: usize) -> usize {
    sums.div_ceil(BLOCK_SUMS)
}

/// Adds one term to each sum.
pub fn add(blocks: &mut [Block], terms: &[f32]) {
    let (whole, rest) = terms.as_chunks::<BLOCK_SUMS>();
    vectorized! {
        add_lines(blocks, 1, whole);
        if !rest.is_empty() {
            blocks[whole.len()].add(0, rest);
        }
    }
}

/// Adds a line of terms to the first block, and to each that is `step` further on. It belongs inside a kernel.
#[inline(always)]
pub(crate) fn add_lines(blocks: &mut [Block], step: usize, lines: &[[f32; BLOCK_SUMS]]) {
    for (at, terms) in lines.iter().enumerate() {
        prefetch(blocks.as_ptr().wrapping_add((at + BLOCKS_AHEAD) * step), 1);
        blocks[at * step].add(0, terms);
    }
}

/// How many shares of so many `words` are best added at once, with this much `room` for them. It is zero unless that
/// moves fewer bytes than adding each while it is in cache.
pub fn shares_at_once(room: usize, words: usize) -> usize {
    const FEWEST: usize = 4;
    const MOST: usize = 12;
    room.checked_div(words).filter(|&shares| shares >= FEWEST).map_or(0, |shares| shares.min(MOST))
}

/// How far apart shares of so many `words` are best kept. At a power of two, the lines that are added together would
/// all compete for the same few places in the caches.
pub fn share_stride(words: usize) -> usize {
    words + BLOCK_SUMS
}

/// Does what [`add`] does for each of some `shares`, and fetches a block only once. They must fill the blocks, of
/// which none is [apart](add_apart). Returns their [checksum](crate::checksum::words), as it was after their use.
pub fn add_shares<'a>(blocks: &mut [Block], shares: impl Iterator<Item = &'a [f32]> + Clone) -> u32 {
    let mut checksum = 0;
    Isa::chosen().run(AddShares { blocks, shares, checksum: &mut checksum });
    checksum
}

struct AddShares<'a, S> {
    blocks: &'a mut [Block],
    shares: S,
    checksum: &'a mut u32,
}

impl<'s, S: Iterator<Item = &'s [f32]> + Clone> Kernel for AddShares<'_, S> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { blocks, shares, checksum } = self;
        let registers = bytemuck::cast_ref::<[f32; BLOCK_SUMS], [Words; BLOCK_SUMS / LANES]>;
        // Given plain loops, the compiler would vectorise them across the shares, with a gather for each column.
        // SAFETY: these are the kernel's own lanes.
        unsafe {
            let mut all = V::Lanes::splat(0);
            for (at, block) in blocks.iter_mut().enumerate() {
                let lines = shares.clone().map(
                    #[inline(always)]
                    |share| &share.as_chunks::<BLOCK_SUMS>().0[at],
                );
                let mut most = V::Lanes::splat(0);
                prefetch((&raw const *block).wrapping_add(BLOCKS_AHEAD), 1);
                for line in lines.clone() {
                    for words in registers(line) {
                        most = most.greater(V::Lanes::load(words).and(V::Lanes::splat(u32::MAX >> 1)));
                    }
                }
                block.raise(level_for(most.words().into_iter().fold(0, u32::max)));
                let slices = slices(block.level);
                for first in (0..BLOCK_SUMS).step_by(LANES) {
                    let [mut high, mut low] = [[0i64; LANES]; 2];
                    for line in lines.clone() {
                        prefetch(line.as_ptr().wrapping_add(BLOCKS_AHEAD * BLOCK_SUMS + first), LANES);
                        let part: [f32; LANES] = line.as_chunks().0[first / LANES];
                        for (i, x) in part.into_iter().enumerate() {
                            let more = slices(x);
                            (high[i], low[i]) = (high[i].wrapping_add(more[0]), low[i].wrapping_add(more[1]));
                        }
                    }
                    block.add_steps(
                        first,
                        (0..LANES).map(
                            #[inline(always)]
                            |i| [high[i], low[i]],
                        ),
                    );
                }
                for line in lines {
                    for words in registers(std::hint::black_box(line)) {
                        all = all.add(V::Lanes::load(words));
                    }
                }
            }
            *checksum = all.words().into_iter().fold(0, u32::wrapping_add);
        }
    }
}

/// Like [`add`], and no sum loses digits because its neighbour is larger.
pub fn add_apart(blocks: &mut [Block], terms: &[f32]) {
    blocks.iter_mut().zip(terms.chunks(BLOCK_SUMS)).for_each(|(block, terms)| block.add_apart(0, terms, 0));
}

/// Adds a term to one sum.
pub fn add_one(blocks: &mut [Block], sum: usize, term: f32) {
    blocks[sum / BLOCK_SUMS].add(sum % BLOCK_SUMS, &[term]);
}

/// Adds every term of `others` to `blocks`.
pub fn merge(blocks: &mut [Block], others: &[Block]) {
    vectorized! {
        for (block, other) in blocks.iter_mut().zip(others) {
            if block.is_apart() || other.is_apart() {
                for sum in 0..BLOCK_SUMS {
                    let (theirs, more) = (other.level_of(sum), [other.high[sum], other.low[sum]]);
                    block.add_alone(sum, theirs, |level| lowered(more, level - theirs));
                }
                continue;
            }
            block.raise(other.level);
            let add = |sums: &mut [i64], more: &[i64]| {
                sums.iter_mut().zip(more).for_each(|(sum, &more)| *sum = sum.wrapping_add(more));
            };
            if other.level == block.level {
                add(&mut block.high, &other.high);
                add(&mut block.low, &other.low);
                add(&mut block.totals, &other.totals);
            } else if other.level + 1 == block.level {
                add(&mut block.low, &other.high);
                add(&mut block.totals[1..], &other.totals);
            }
        }
    }
}

#[inline(always)]
fn total(sums: &[i64; BLOCK_SUMS]) -> i64 {
    let mut total = 0i64;
    for &sum in sums {
        total = total.wrapping_add(sum);
    }
    total
}

/// Whether no bit of the sums has flipped since they were empty.
pub fn are_intact(blocks: &[Block]) -> bool {
    let mut intact = true;
    vectorized! {
        for block in blocks {
            let levels = block.own_levels.iter().fold(block.level, |sum, &byte| sum.wrapping_add(byte.into()));
            intact &= block.totals == [total(&block.high), total(&block.low)] && levels == block.level_copy;
        }
    }
    intact
}

/// Forgets every term.
pub fn clear(blocks: &mut [Block]) {
    bytemuck::fill_zeroes(blocks);
}

/// Rounds each [`value`] to float32. Returns the checksum of what it wrote.
pub fn round_all(out: &mut [f32], blocks: &[Block]) -> u32 {
    let mut checksum = 0;
    vectorized! {
        let mut written = 0u32;
        for (out, block) in out.chunks_mut(BLOCK_SUMS).zip(blocks) {
            let mut put = |out: &mut f32, sum: f64| (*out, written) = (sum as f32, written.wrapping_add((sum as f32).to_bits()));
            if block.is_apart() || block.level >= SPOILED {
                out.iter_mut().enumerate().for_each(|(at, out)| put(out, block.value(at)));
                continue;
            }
            let steps = [step(u64::from(block.level) + 1), step(block.level.into())];
            for ((out, &high), &low) in out.iter_mut().zip(&block.high).zip(&block.low) {
                put(out, high as f64 * steps[0] + low as f64 * steps[1]);
            }
        }
        checksum = written;
    }
    checksum
}

/// One sum, which is NaN if a term of its block was not finite.
pub fn value(blocks: &[Block], sum: usize) -> f64 {
    blocks[sum / BLOCK_SUMS].value(sum % BLOCK_SUMS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::test_numbers;

    fn sum_of<'a>(terms: impl Iterator<Item = &'a Vec<f32>>) -> Vec<Block> {
        let mut blocks = vec![Block::zeroed(); 2];
        terms.for_each(|terms| add(&mut blocks, terms));
        blocks
    }

    #[test]
    fn order_and_grouping_change_nothing_at_any_scale() {
        for top in (-140..120).step_by(7) {
            let scaled = |i: i32| {
                let scale = 2f64.powi(top - i * 13 % 110);
                test_numbers(i as u64, 70).iter().map(|&x| (f64::from(x) * scale) as f32).collect()
            };
            let terms: Vec<Vec<f32>> = (0..40).map(scaled).collect();
            let forward = sum_of(terms.iter());
            let mut grouped = sum_of([].iter());
            terms.chunks(3).rev().for_each(|group| merge(&mut grouped, &sum_of(group.iter().rev())));
            assert!(are_intact(&forward) && are_intact(&grouped));
            for sum in 0..70 {
                assert_eq!(value(&forward, sum).to_bits(), value(&grouped, sum).to_bits());
                let plain: f64 = terms.iter().map(|terms| f64::from(terms[sum])).sum();
                assert!((value(&forward, sum) - plain).abs() <= 2f64.powi(top - 34));
            }
        }
    }

    #[test]
    fn sums_that_are_added_apart_keep_their_digits_in_any_order() {
        let scaled = |(sum, x): (usize, f32)| x * 10f32.powi(sum as i32 % 50 - 25);
        let terms = Vec::from_iter(
            (0..40).map(|i| Vec::from_iter(test_numbers(i, 70).into_iter().enumerate().map(scaled))),
        );
        let sum_apart = |terms: &[Vec<f32>]| {
            let mut blocks = sum_of([].iter());
            terms.iter().for_each(|terms| add_apart(&mut blocks, terms));
            blocks
        };
        let (forward, mut grouped) = (sum_apart(&terms), sum_of([].iter()));
        terms.chunks(3).rev().for_each(|group| merge(&mut grouped, &sum_apart(group)));
        // Shared bins and bins apart may meet, where a weight is used twice.
        let (mut early, mut late) = (sum_of([&vec![1.0; 70]].into_iter()), forward.clone());
        merge(&mut early, &grouped);
        add(&mut late, &[1.0; 70]);
        assert!([&forward, &grouped, &early, &late].iter().all(|blocks| are_intact(blocks)));
        for sum in 0..70 {
            assert_eq!(value(&forward, sum).to_bits(), value(&grouped, sum).to_bits());
            assert_eq!(value(&early, sum).to_bits(), value(&late, sum).to_bits());
            let plain: f64 = terms.iter().map(|terms| f64::from(terms[sum])).sum();
            assert!((value(&forward, sum) - plain).abs() <= f64::from(scaled((sum, 1e-9))));
        }
    }

    #[test]
    fn a_block_is_added_apart_as_each_of_its_sums_would_be() {
        let (mut blocks, mut plain) = ([Block::zeroed()], Block::zeroed());
        for turn in 0..200 {
            let scaled = |(sum, x): (usize, f32)| x * 10f32.powi((sum as i32 * 7 + turn / 4) % 80 - 44);
            let mut terms = Vec::from_iter(test_numbers(turn as u64, 61).into_iter().enumerate().map(scaled));
            terms[5] = if turn == 100 { f32::INFINITY } else { 0.0 };
            add_apart(&mut blocks, &terms);
            for (sum, &x) in terms.iter().enumerate() {
                plain.add_alone(sum, level_for(x.abs().to_bits()), |level| slices(level)(x));
            }
            assert!(are_intact(&blocks));
            assert!((0..BLOCK_SUMS).all(|sum| value(&blocks, sum).to_bits() == plain.value(sum).to_bits()));
        }
    }

    #[test]
    fn a_bit_that_flips_between_two_terms_is_caught() {
        for bit in 0..8 * std::mem::offset_of!(Block, padding) {
            let mut blocks = [Block::zeroed()];
            add(&mut blocks, &test_numbers(1, BLOCK_SUMS));
            bytemuck::cast_slice_mut::<_, u8>(&mut blocks)[bit / 8] ^= 1 << (bit % 8);
            add(&mut blocks, &test_numbers(2, BLOCK_SUMS));
            assert!(!are_intact(&blocks), "{bit}");
        }
    }

    #[test]
    fn the_largest_float_is_summed_and_infinity_is_not() {
        let mut blocks = [Block::zeroed()];
        add(&mut blocks, &[f32::MAX]);
        assert_eq!(value(&blocks, 0), f64::from(f32::MAX));
        add_one(&mut blocks, 0, f32::INFINITY);
        assert!(value(&blocks, 0).is_nan());
    }
}
