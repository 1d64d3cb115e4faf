//! What one edge adds to a sum whose terms depend on both of its ends: attention, and a maximum's gradient.
//!
//! A term is made where the edge's source row lives. Of the destination it needs only the name, or
//! attention's few scalars, so still no neighbour's features travel.

use serde::{Deserialize, Serialize};
use stratum_kernels::{entries, maximum};

use crate::ops::{Edges, Op};

/// The edge weights of GAT, before they are normalised. For each head:
///
/// ```text
/// w(u → v) = exp(leaky_relu(a[u] + b[v]) - m[v])
/// ```
///
/// A vertex's *source scalars* are `a`, and its *target scalars* are `b` followed by `m`. The shift `m`
/// cancels in a softmax, and gets no gradient.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attention {
    /// Which edges to follow. Their own weights are not used.
    pub edges: Edges,
    /// The slope of `leaky_relu` below zero.
    pub slope: f32,
    /// Whether to weigh by the derivative of `w` in `a[u] + b[v]` instead.
    #[serde(default)]
    pub derivative: bool,
}

impl Attention {
    fn weigh(&self, out: &mut [f32], ends: &Ends) {
        // The target scalars are the longer, whichever way the rows flow.
        let (a, target) = if ends.beside.len() < ends.own.len() {
            (ends.beside, ends.own)
        } else {
            (ends.own, ends.beside)
        };
        let ((b, m), channels) = (target.split_at(a.len()), out.len() / a.len());
        for (head, (out, x)) in
            out.chunks_exact_mut(channels).zip(ends.row.chunks_exact(channels)).enumerate()
        {
            let score = a[head] + b[head];
            let slope = if score > 0.0 { 1.0 } else { self.slope };
            let weight = libm::expf(score * slope - m[head]) * if self.derivative { slope } else { 1.0 };
            entries::map(out, x, |x| x * weight);
        }
    }
}

/// What is known at the two ends of an edge.
pub struct Ends<'a> {
    /// The source's row of the operation's first input.
    pub row: &'a [f32],
    /// The source's row of the second input.
    pub beside: &'a [f32],
    /// The destination's row of the third input.
    pub own: &'a [f32],
    /// The edge's weight, or 1.
    pub weight: f32,
}

impl Op {
    /// Writes an edge's term of an [`Op::Attend`] or an [`Op::Route`].
    pub fn message(&self, out: &mut [f32], ends: &Ends) {
        match self {
            Op::Attend(attention) => attention.weigh(out, ends),
            Op::Route { .. } => {
                maximum::won_by(out, ends.row, ends.beside, ends.weight, ends.own[0].to_bits())
            }
            _ => unreachable!("{self:?} has no messages"),
        }
    }

    /// Whether a run of repeated edges gives one term: a maximum is won only once.
    pub fn counts_repeats_once(&self) -> bool {
        matches!(self, Op::Route { .. })
    }

    /// The edges that count, among a destination's `(source, weight)` pairs with equal sources adjacent.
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
