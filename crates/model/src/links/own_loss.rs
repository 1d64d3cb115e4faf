//! A loss of pairs that the user wrote, as a function `f` of a score and a label. With `s` a pair's score and `n` its
//! query's scores against the pool, each of its ends adds:
//!
//! ```text
//! (f(s, 1) + mean(f(n, 0))) / 2
//! ```
//!
//! That is what a mean over as many true pairs as false ones gives in torch.

use crate::loss::{Differentiated, Loss};

/// The most scores that it takes at once.
const STRIP_SCORES: usize = 256;

#[derive(Clone, Debug, PartialEq)]
pub(super) struct OwnLoss {
    /// In evaluation, and in training.
    functions: [Differentiated; 2],
    /// Whether the module's scores end in a sigmoid, which the decoder leaves out.
    takes_probabilities: bool,
    pub scratch_bytes: usize,
}

impl OwnLoss {
    pub fn new(loss: &Loss, takes_probabilities: bool) -> Self {
        let functions = [loss.evaluation.as_deref().unwrap_or(loss), loss].map(Differentiated::new);
        Self { functions, takes_probabilities, scratch_bytes: STRIP_SCORES * loss.scratch_bytes() }
    }

    /// Returns half the mean of `f` over some `scores`, and replaces each by the derivative of that.
    pub fn weigh(&self, scores: &mut [f32], label: f32, trains: bool) -> f64 {
        let (share, mut total) = (0.5 / scores.len() as f64, 0.0);
        for scores in scores.chunks_mut(STRIP_SCORES) {
            let mut factors = vec![share as f32; scores.len()];
            for (score, factor) in scores.iter_mut().zip(&mut factors).filter(|_| self.takes_probabilities) {
                *score = super::loss::sigmoid((*score).into()) as f32;
                *factor *= *score * (1.0 - *score);
            }
            total += self.functions[usize::from(trains)].of_scores(scores, label);
            scores.iter_mut().zip(factors).for_each(|(slope, factor)| *slope *= factor);
        }
        share * total
    }
}
