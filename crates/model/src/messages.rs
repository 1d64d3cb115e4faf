//! What one edge adds to a sum whose terms depend on both of its ends: attention, and a maximum's gradient.
//!
//! A term is made where the edge's source row lives. Of the destination it needs only the name, or
//! attention's few scalars, so still no neighbour's features travel.

use serde::{Deserialize, Serialize};
use stratum_kernels::random::Stream;
use stratum_kernels::strips::{MOST_EDGES, Rows, SLACK, Work};
use stratum_kernels::{entries, scaled};

use crate::ops::{Edges, Op};

/// The edge weights of GAT, before they are normalised. For each head:
///
/// ```text
/// w(u → v) = exp(leaky_relu(a[u] + b[v]) - m[v])
/// ```
///
/// A vertex's *source scalars* are `a`, and its *target scalars* are `b` followed by `m`. The shift `m`
/// cancels in a softmax, and gets no gradient. With dropout, both end in the vertex's [`Op::Draw`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attention {
    /// Which edges to follow. Their own weights are not used.
    pub edges: Edges,
    /// The slope of `leaky_relu` below zero.
    pub slope: f32,
    /// The chance that a head's weight is zeroed. The two ends' draws decide, so repeated edges fall together.
    #[serde(default)]
    pub dropout: f32,
    /// Whether to weigh by the derivative of `w` in `a[u] + b[v]` instead.
    #[serde(default)]
    pub derivative: bool,
    /// If only some of the edges count, which. Both ends' scalars then end in an [`Op::Digest`] for each head: the
    /// source's own, and that of the target's winner. Only gradients use this.
    #[serde(skip)]
    pub only: Option<Side>,
}

/// Some of the edges of a softmax's head.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Side {
    /// Those of weight 1 whose source has the winner's digest. They all bring the same.
    Winners,
    /// The others.
    Losers,
}

impl Attention {
    /// The most heads that attention may have.
    pub const MOST_HEADS: usize = 256;

    /// The most weights in a strip.
    const STRIP_WEIGHTS: usize = 1024;

    /// The room that [`Self::weigh_strip`] needs.
    pub const ROOM_WORDS: usize = 4 * (Self::STRIP_WEIGHTS + SLACK);

    /// The most edges that it takes.
    pub fn strip_edges(heads: usize) -> usize {
        (Self::STRIP_WEIGHTS / heads).min(MOST_EDGES)
    }

    /// What [`Self::weigh`] gives, for edges to any destinations, and with all heads of all edges side by side in registers.
    pub fn weigh_strip<'r>(&self, room: &'r mut [f32], beside: Rows, own: Rows) -> &'r [f32] {
        let (a, target) = if own.width() > beside.width() { (beside, own) } else { (own, beside) };
        let (heads, slope) = (target.width() - a.width(), self.slope);
        let mut parts = room.chunks_exact_mut(Self::ROOM_WORDS / 4);
        let [weights, sums, first, second] = [(); 4].map(|()| parts.next().expect("there is room"));
        let weights = &mut weights[..a.count() * heads];
        for (copy, scalars, start) in
            [(&mut *sums, a, 0), (&mut *second, target, 0), (&mut *first, target, heads)]
        {
            Work::Join.run(copy, heads, &[scalars.columns(start, heads)]);
        }
        entries::update(&mut sums[..weights.len()], second, |a, b| a + b);
        entries::zip(
            weights,
            sums,
            first,
            move |sum, shift| if sum > 0.0 { sum } else { sum * slope } - shift,
        );
        scaled::exp(weights);
        if let Some(side) = self.only {
            for (names, scalars) in [(&mut *first, a), (&mut *second, target)] {
                Work::Join.run(names, heads, &[scalars.columns(scalars.width() - heads, heads)]);
            }
            let (is_named, wants_winners) = (&mut first[..weights.len()], side == Side::Winners);
            entries::update(is_named, second, |own, winner| f32::from(own.to_bits() == winner.to_bits()));
            entries::update(weights, is_named, move |weight, is_named| {
                if ((weight == 1.0) & (is_named == 1.0)) == wants_winners { weight } else { 0.0 }
            });
        }
        if self.derivative && slope != 1.0 {
            entries::update(weights, sums, move |weight, sum| weight * if sum > 0.0 { 1.0 } else { slope });
        }
        if self.dropout > 0.0 {
            for (edge, weights) in weights.chunks_exact_mut(heads).enumerate() {
                drop_heads(weights, self.dropout, [a.row(edge)[heads], target.row(edge)[2 * heads]]);
            }
        }
        weights
    }

    /// Writes each head's weight for each of a destination's `sources` in turn. `beside` is the matrix of
    /// the scalars at their end, and `own` is the destination's.
    pub fn weigh(&self, weights: &mut [f32], sources: &[u32], beside: &[f32], own: &[f32]) {
        let heads = weights.len() / sources.len();
        // The target scalars are the longer, whichever way the rows flow.
        let (drops, names) = (self.dropout > 0.0, if self.only.is_some() { heads } else { 0 });
        let shorter = heads + usize::from(drops) + names;
        let row = |source: u32, width: usize| &beside[source as usize * width..][..width];
        let scalars = |source| match own.len() > shorter {
            true => (row(source, shorter), own),
            false => (own, row(source, shorter + heads)),
        };
        let slope_at = |score: f32| if score > 0.0 { 1.0 } else { self.slope };
        for (weights, &source) in weights.chunks_exact_mut(heads).zip(sources) {
            let (a, target) = scalars(source);
            scaled::scores(weights, [a, target, &target[heads..]], self.slope);
        }
        scaled::exp(weights);
        for (weights, &source) in weights.chunks_exact_mut(heads).zip(sources).filter(|_| names > 0) {
            let [own, winners] = <[_; 2]>::from(scalars(source)).map(|row| &row[row.len() - names..]);
            for ((weight, own), winner) in weights.iter_mut().zip(own).zip(winners) {
                let has_won = *weight == 1.0 && own.to_bits() == winner.to_bits();
                *weight = if has_won == (self.only == Some(Side::Winners)) { *weight } else { 0.0 };
            }
        }
        let bends = self.derivative && self.slope != 1.0;
        for (weights, &source) in weights.chunks_exact_mut(heads).zip(sources).filter(|_| bends) {
            let (a, target) = scalars(source);
            weights.iter_mut().zip(a).zip(target).for_each(|((weight, a), b)| *weight *= slope_at(a + b));
        }
        for (weights, &source) in weights.chunks_exact_mut(heads).zip(sources).filter(|_| drops) {
            let (a, target) = scalars(source);
            drop_heads(weights, self.dropout, [a[heads], target[2 * heads]]);
        }
    }
}

/// Dropout on an edge's weights, which the draws of its source and its target decide.
#[inline]
pub(crate) fn drop_heads(weights: &mut [f32], chance: f32, [source, target]: [f32; 2]) {
    let stream = Stream::new(source.to_bits().into()).split(target.to_bits().into());
    let threshold = (f64::from(chance) * (1u64 << 32) as f64) as u32;
    for (weight, head) in weights.iter_mut().zip(0..) {
        *weight *= if stream.bits(head) >= threshold { 1.0 / (1.0 - chance) } else { 0.0 };
    }
}

impl Op {
    /// How many groups of columns have a factor of their own in a sum, given its later inputs' widths.
    pub fn groups(&self, beside_width: usize, own_width: usize) -> usize {
        if matches!(self, Op::Attend(_)) { beside_width.abs_diff(own_width) } else { 1 }
    }

    /// Whether a sum of rounded rows gives its terms no more bits than its degree needs. Those with a factor for each
    /// edge get eight more.
    ///
    /// Weights and softmaxes leave many terms far below the largest, in every layer alike. Rounded to nothing, they would
    /// still count in the total that the sum is divided by.
    pub fn has_short_terms(&self) -> bool {
        matches!(self, Op::Aggregate(edges) if !edges.weighted)
    }

    /// The degree that such a sum is given its bits for.
    pub fn rounding_degree(&self, degree: u32) -> u32 {
        if self.has_short_terms() { degree } else { degree.max(16).saturating_mul(256) }
    }

    /// The edges that count, among a destination's `(source, weight)` pairs with equal sources adjacent.
    /// A maximum is won only once, so [`Op::Route`] takes one of each run of repeated edges.
    pub fn counted<S: Copy + PartialEq>(
        &self,
        terms: impl Iterator<Item = (S, f32)>,
    ) -> impl Iterator<Item = (S, f32)> {
        let mut terms = terms.peekable();
        std::iter::from_fn(move || {
            let (source, mut weight) = terms.next()?;
            if let Op::Route { least_weight, .. } = *self {
                while let Some((_, other)) = terms.next_if(|next| next.0 == source) {
                    weight = if least_weight { weight.min(other) } else { weight.max(other) };
                }
            }
            Some((source, weight))
        })
    }
}
