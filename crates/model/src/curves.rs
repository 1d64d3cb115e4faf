//! ROC-AUC and average precision, exactly, from scores that no one node has room for.
//!
//! A *curve* is a class, a binary label or a type of pair. Each held-out score becomes a [`Key`], which sorts by
//! curve and then from the best score down. Both metrics are then sums of integers along the sorted keys, so the
//! keys may be cut into ranges anywhere between ties, and the [`Areas`] of the ranges added in any order.
//!
//! Replicas agree on the ranges by regular sampling (Shi and Schaeffer, 1992), which bounds every range whatever
//! the scores are. The ties at a range's start, which could be all the scores there are, travel only as counts.

use std::array::from_fn;
use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use stratum_graph::{Meta, Vertex};
use stratum_job::{Metric, TrainingSpec};

use crate::Objective;
use crate::links::rivals;

/// From the highest bits down: the curve, the score reversed, and whether it is a test, a validation and a positive
/// one. All but the last three are its *rank*. The score keeps more bits than a float32 has.
pub type Key = u64;

const FLAG_BITS: u32 = 3;

/// The validation and the test scores among some keys: the negative ones, and the positive ones.
type Counts = [[u64; 2]; 2];

/// How many samples there are for each range and each replica. More make the ranges more even.
const OVERSAMPLING: u64 = 2;

/// The curves of a job. It has none unless one of its metrics needs them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Curves {
    count: u64,
    /// The most keys that an evaluation makes, and how many of those are of pairs' [`rivals`].
    most_keys: u64,
    most_rivals: u64,
    /// The most that one tile makes for what it has held out, and for rivals.
    most_in_tile: [u64; 2],
}

/// What one replica holds of a range, besides its keys.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Start {
    /// The keys of the first curve that come before the range.
    before: Counts,
    /// Those of the range's first rank.
    tied: Counts,
}

/// One curve's sums over a range of keys, for validation and for test.
#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Areas {
    curve: u128,
    splits: [Area; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Area {
    negatives: u128,
    positives: u128,
    /// Pairs of a positive and a negative: two for each that the positive wins, and one for each tie.
    wins: u128,
    /// For each positive, the precision among the scores that are as good or better, in steps of 2^-64.
    precisions: u128,
}

fn rank(key: Key) -> u64 {
    key >> FLAG_BITS
}

fn count(keys: &[Key]) -> Counts {
    let mut counts = Counts::default();
    for key in keys {
        (0..2).for_each(|split| counts[split][(key & 1) as usize] += key >> (1 + split) & 1);
    }
    counts
}

fn add(a: Counts, b: Counts) -> Counts {
    from_fn(|split| from_fn(|label| a[split][label] + b[split][label]))
}

impl Start {
    /// What two replicas hold together.
    pub fn merge(self, other: Self) -> Self {
        Self { before: add(self.before, other.before), tied: add(self.tied, other.tied) }
    }
}

impl Curves {
    /// Those that `training` asks for.
    pub fn new(meta: &Meta, training: &TrainingSpec) -> Self {
        if !Objective::metrics_for(meta.labels, training).into_iter().any(Metric::has_curves) {
            return Self::default();
        }
        let (held_out, outputs) = (meta.val + meta.test, meta.labels.outputs() as u64);
        match &meta.pairs {
            Some(pairs) => Self {
                count: pairs.types.max(1).into(),
                most_keys: 2 * held_out,
                most_rivals: held_out,
                most_in_tile: [pairs.most_tile_ends, rivals::most_in_tile(meta)],
            },
            None => Self {
                count: outputs,
                most_keys: outputs * held_out,
                most_rivals: 0,
                most_in_tile: [outputs * meta.tile_rows as u64, 0],
            },
        }
    }

    /// Whether there is nothing to sort.
    pub fn is_empty(self) -> bool {
        self.most_keys == 0
    }

    fn curve_bits(self) -> u32 {
        self.count.max(2).next_power_of_two().ilog2()
    }

    fn curve_of(self, rank: u64) -> u64 {
        rank >> (Key::BITS - FLAG_BITS - self.curve_bits())
    }

    /// `split` has the bits of a [`Vertex`]'s.
    pub(crate) fn key(self, curve: usize, score: f64, split: u8, is_positive: bool) -> Key {
        // Adding zero makes the two zeros one.
        let bits = (score + 0.0).to_bits();
        let reversed = if bits >> 63 == 0 { !bits & u64::MAX >> 1 } else { bits };
        let sorted = (curve as u64) << (Key::BITS - self.curve_bits()) | reversed >> self.curve_bits();
        let [val, test] = [Vertex::VAL, Vertex::TEST].map(|it| u64::from(split & it != 0));
        rank(sorted) << FLAG_BITS | test << 2 | val << 1 | u64::from(is_positive)
    }

    /// The most keys that so many tiles make.
    pub fn most_keys(self, tiles: u64) -> u64 {
        let [held_out, rivals] = self.most_in_tile.map(|each| each.saturating_mul(tiles));
        held_out.min(self.most_keys - self.most_rivals) + rivals.min(self.most_rivals)
    }

    /// One key in this many is a sample.
    fn stride(self, replicas: u64) -> u64 {
        self.most_keys.div_ceil(OVERSAMPLING * replicas * replicas).max(1)
    }

    fn most_samples(self, replicas: u64) -> u64 {
        self.most_keys / self.stride(replicas)
    }

    /// The most keys in a range. It spans a stride for each of its samples, and at most one more on each replica.
    pub fn most_in_range(self, replicas: u64) -> u64 {
        let most = (OVERSAMPLING + 1) * replicas * self.stride(replicas);
        if replicas == 1 { 0 } else { most.min(self.most_keys) }
    }

    /// The most bytes of samples, starts and areas that a replica gets from the others.
    pub fn most_note_bytes(self, replicas: u64) -> u64 {
        self.most_samples(replicas) * size_of::<Key>() as u64
            + replicas * size_of::<Start>() as u64
            + (self.count + replicas) * size_of::<Areas>() as u64
    }

    /// The ranks that a replica offers of its sorted keys.
    pub fn samples(self, keys: &[Key], replicas: u64) -> Vec<u64> {
        keys.chunks_exact(self.stride(replicas) as usize).map(|run| rank(run[run.len() - 1])).collect()
    }

    /// The first rank of each replica's range, from the samples of all. The last replicas may get none.
    pub fn first_ranks(mut samples: Vec<u64>, replicas: usize) -> Vec<u64> {
        samples.sort_unstable();
        let later = samples.iter().step_by(samples.len().div_ceil(replicas).max(1)).skip(1);
        let mut firsts = Vec::from_iter([0].iter().chain(later).copied());
        firsts.dedup();
        firsts
    }

    /// Cuts a replica's sorted keys into the ranges.
    pub fn cut<'k>(self, keys: &'k [Key], first_ranks: &[u64]) -> Vec<(Start, &'k [Key])> {
        let (mut before, mut counted) = (Counts::default(), 0);
        let place = |first: u64| keys.partition_point(|&key| rank(key) < first);
        let range = |(at, &first): (usize, &u64)| {
            let [start, untied] = [first, first + 1].map(place);
            let end = first_ranks.get(at + 1).map_or(keys.len(), |&next| place(next));
            let curve_start = keys.partition_point(|&key| self.curve_of(rank(key)) < self.curve_of(first));
            if curve_start >= counted {
                (before, counted) = (Counts::default(), curve_start);
            }
            (before, counted) = (add(before, count(&keys[counted..start])), start);
            (Start { before, tied: count(&keys[start..untied]) }, &keys[untied..end])
        };
        first_ranks.iter().enumerate().map(range).collect()
    }

    /// The areas of a range, from all replicas' start of it and their other keys, sorted together.
    pub fn sweep(self, first_rank: u64, start: Start, keys: &[Key]) -> Vec<Areas> {
        let ties = keys.chunk_by(|a, b| rank(*a) == rank(*b)).map(|tie| (rank(tie[0]), count(tie)));
        let (mut all, mut before) = (Vec::<Areas>::new(), start.before);
        for (rank, tied) in [(first_rank, start.tied)].into_iter().chain(ties) {
            let curve = self.curve_of(rank).into();
            if all.last().is_none_or(|last| last.curve != curve) {
                before = if all.is_empty() { before } else { Counts::default() };
                all.push(Areas { curve, ..Areas::default() });
            }
            let areas = &mut all.last_mut().expect("there is one now").splits;
            (0..2).for_each(|split| areas[split].add_tie(before[split], tied[split]));
            before = add(before, tied);
        }
        all
    }

    /// The areas of all keys, where one process has them.
    pub fn sweep_all(self, keys: &mut [Key]) -> Vec<Areas> {
        keys.sort_unstable();
        self.sweep(0, Start::default(), keys)
    }
}

impl Area {
    fn add_tie(&mut self, before: [u64; 2], tied: [u64; 2]) {
        let ([worse, better], [negatives, positives]) = (before.map(u128::from), tied.map(u128::from));
        self.negatives += negatives;
        self.positives += positives;
        self.wins += negatives * (2 * better + positives);
        if positives > 0 {
            let hits = better + positives;
            self.precisions += positives * ((hits << 64) / (hits + worse + negatives));
        }
    }
}

/// A metric's mean over the curves that have it, if any does, from the areas of all ranges. `split` is 0 for validation.
pub(crate) fn mean(metric: Metric, areas: &[Areas], split: usize) -> Option<f64> {
    let mut totals = BTreeMap::<u128, [u128; 4]>::new();
    for Areas { curve, splits } in areas {
        let (total, more) =
            (totals.entry(*curve).or_default(), bytemuck::cast::<_, [u128; 4]>(splits[split]));
        *total = from_fn(|at| total[at] + more[at]);
    }
    let each = Vec::from_iter(totals.into_values().filter_map(|total| {
        let Area { negatives, positives, wins, precisions } = bytemuck::cast(total);
        let (part, whole) = match metric {
            Metric::RocAuc => (wins, 2 * negatives * positives),
            _ => (precisions, positives << 64),
        };
        (whole > 0).then(|| part as f64 / whole as f64)
    }));
    (!each.is_empty()).then(|| each.iter().sum::<f64>() / each.len() as f64)
}

#[cfg(test)]
mod tests {
    use stratum_kernels::random::Stream;

    use super::*;

    #[test]
    fn ties_count_half_and_certainty_fits() {
        let curves = Curves { count: 1, ..Curves::default() };
        let scores = [(f64::NEG_INFINITY, false), (-0.0, false), (0.0, true), (f64::INFINITY, true)];
        let areas =
            curves.sweep_all(&mut scores.map(|(score, label)| curves.key(0, score, Vertex::VAL, label)));
        assert_eq!(mean(Metric::RocAuc, &areas, 0), Some(3.5 / 4.0));
        assert!((mean(Metric::AveragePrecision, &areas, 0).unwrap() - 5.0 / 6.0).abs() < 1e-15);
    }

    #[test]
    fn ranges_are_bounded_and_add_up_to_the_whole() {
        for seed in 0..600 {
            let (stream, mut draws) = (Stream::new(seed), 0..);
            let mut below = |bound: u32| stream.bits(draws.next().expect("it is endless")) % bound;
            let (replicas, count, total) = (2 + below(9) as usize, 1 + below(6), below(3000));
            let distinct = [1, 3, 40, u32::MAX][below(4) as usize];
            let curves = Curves { count: count.into(), most_keys: total.into(), ..Curves::default() };
            let mut keys = Vec::from_iter((0..total).map(|_| {
                let (score, split) = (f64::from(below(distinct)) - 2.0, [Vertex::VAL, Vertex::TEST]);
                let split = split[below(2) as usize] | split[below(2) as usize];
                curves.key(below(count) as usize, score, split, below(4) == 0)
            }));
            // Replicas hold unequal shares, and every other time each holds a run of the sorted keys.
            if seed % 2 == 0 {
                keys.sort_unstable();
            }
            let mut rest = &keys[..];
            let mut held = Vec::from_iter((0..replicas).rev().map(|later| {
                let share = if later == 0 { rest.len() } else { below(rest.len() as u32 + 1) as usize };
                rest.split_off(..share).expect("it has that many").to_vec()
            }));
            held.iter_mut().for_each(|keys| keys.sort_unstable());

            let samples = held.iter().flat_map(|keys| curves.samples(keys, replicas as u64)).collect();
            let firsts = Curves::first_ranks(samples, replicas);
            assert!(firsts.len() <= replicas, "seed {seed}");
            let (cuts, mut areas) =
                (Vec::from_iter(held.iter().map(|it| curves.cut(it, &firsts))), Vec::new());
            for (at, &first) in firsts.iter().enumerate() {
                let mut range = Vec::from_iter(cuts.iter().flat_map(|cut| cut[at].1).copied());
                assert!(range.len() as u64 <= curves.most_in_range(replicas as u64), "seed {seed}");
                range.sort_unstable();
                let start = cuts.iter().map(|cut| cut[at].0).fold(Start::default(), Start::merge);
                areas.extend(curves.sweep(first, start, &range));
            }
            let whole = curves.sweep_all(&mut keys);
            for (metric, split) in
                [Metric::RocAuc, Metric::AveragePrecision].map(|it| [(it, 0), (it, 1)]).concat()
            {
                assert_eq!(mean(metric, &areas, split), mean(metric, &whole, split), "seed {seed}");
            }
        }
    }
}
