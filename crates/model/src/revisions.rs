//! Rules of arithmetic that have been revised since a release, and that a trial of a few steps need not reach.
//!
//! A run records those that its job uses. One that lacks a name was begun under the earlier rule, and does not resume in place.

use std::collections::BTreeSet;

use stratum_job::OptimizerSpec;

use crate::{Model, Optimizer};

/// The names of those that a job's bits depend on.
pub fn revisions(model: &Model, optimizer: &OptimizerSpec) -> BTreeSet<String> {
    let has_several_terms = model.loss.iter().any(|loss| loss.nodes.last().is_some_and(|it| it.width > 1));
    let uses = [
        ("a momentum of zero keeps the velocity", Optimizer::pauses_momentum(optimizer)),
        ("a pair's gradient is of the mean of its terms", model.decoder.is_some() && has_several_terms),
    ];
    uses.into_iter().filter(|&(_, is_used)| is_used).map(|(name, _)| name.into()).collect()
}
