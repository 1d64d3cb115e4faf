//! Rules of arithmetic that have been revised since a release, and that a trial of a few steps need not reach.
//!
//! A run records those that its job uses. One that lacks a name was begun under the earlier rule, and does not resume in place.

use std::collections::BTreeSet;

use stratum_graph::Labels;
use stratum_job::Job;

use crate::{Model, Op, Optimizer, Tape};

/// The names of those that a job's bits depend on.
pub fn revisions(model: &Model, Job { optimizer, training, .. }: &Job, labels: Labels) -> BTreeSet<String> {
    let mut rounded = Tape::for_job(model, training, labels).nodes;
    rounded.retain(|node| node.types.operand.is_rounded());
    let has_own_evaluation = !model.evaluation.is_empty() && !matches!(labels, Labels::Regression(_));
    let has_several_terms = model.loss.iter().any(|loss| loss.nodes.last().is_some_and(|it| it.width > 1));
    let uses = [
        ("a momentum of zero keeps the velocity", Optimizer::pauses_momentum(optimizer)),
        ("a pair's gradient is of the mean of its terms", model.decoder.is_some() && has_several_terms),
        (
            "a weighted sum of rounded rows has eight more bits",
            rounded.iter().any(|node| matches!(node.op, Op::Aggregate(edges) if edges.weighted)),
        ),
        ("what only evaluates is not rounded", training.rounds() && has_own_evaluation),
    ];
    uses.into_iter().filter(|&(_, is_used)| is_used).map(|(name, _)| name.into()).collect()
}
