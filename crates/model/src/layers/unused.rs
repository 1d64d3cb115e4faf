//! What a job was given and does not use. Each case may be meant, so the user is told and nothing is refused.

use stratum_graph::Meta;
use stratum_job::{Job, ModelSpec, OptimizerKind};

use crate::formula::EdgeInput;
use crate::graph::Model;
use crate::ops::{Edges, Op, OpNode};
use crate::{Objective, muon, soap};

/// A line for each thing that `model` leaves unused.
pub(super) fn complaints(job: &Job, model: &Model, meta: &Meta) -> Vec<String> {
    let followed = |layer: usize| {
        let nodes = model.nodes.iter().filter(move |node| node.layer == layer);
        Vec::from_iter(nodes.filter_map(|node| node.op.edges()))
    };
    let by_layer = Vec::from_iter((0..model.layers()).map(followed));
    let (mut lines, spec, default) = (Vec::new(), &job.model, ModelSpec::default());
    let read = Vec::from_iter(
        model
            .nodes
            .iter()
            .flat_map(OpNode::with_inner)
            .filter_map(|node| if let Op::Edge(input) = node.op { Some(input) } else { None }),
    );
    if meta.edge_features > 0 && !read.contains(&EdgeInput::Attr) {
        lines.push(
            "the dataset has `edge_attr`, and this model ignores it; a layer such as GINEConv uses it".into(),
        );
    }
    let reads_types = read
        .iter()
        .any(|input| matches!(input, EdgeInput::Type | EdgeInput::Table(_) | EdgeInput::Transformed(_)));
    if meta.weighted
        && !read.contains(&EdgeInput::Weight)
        && !by_layer.iter().flatten().any(|edges| edges.weighted)
    {
        lines.push(
            "the dataset has `edge_weight`, and this model ignores it; gcn and gcnii use it, and so may a torch module"
                .into(),
        );
    }
    if meta.edge_types > 1 && !reads_types && by_layer.iter().flatten().all(|edges| edges.edge_type.is_none())
    {
        lines.push(format!(
            "the dataset has {} values of `edge_type`, and this model treats them all alike; \
             a layer such as RGCNConv tells them apart",
            meta.edge_types
        ));
    }
    let mut skips = (0..).zip(&by_layer).filter_map(|(layer, edges)| Some((layer, skipped(edges, meta)?)));
    if let Some((layer, (first, count))) = skips.next() {
        lines.push(format!(
            "layer {} ignores the edges of {count} of the dataset's {all} values of `edge_type`, the first being \
             {first}; to follow them all, use num_relations={all}",
            model.layer_name(layer),
            all = meta.edge_types
        ));
    }
    if spec.kind != "gcnii" && (spec.alpha, spec.theta) != (default.alpha, default.theta) {
        lines.push(format!("[model] alpha and theta are only for gcnii, and {} ignores them", spec.kind));
    }
    if job.optimizer.kind == OptimizerKind::Muon && !muon::matrices(&job.optimizer, model).contains(&true) {
        lines.push("this model has no hidden matrix for Muon, so AdamW steps all of it".into());
    }
    if job.optimizer.kind == OptimizerKind::Soap
        && soap::matrices(&job.optimizer, model, 0..model.layers()).next().is_none()
    {
        lines.push("this model has no matrix with a side within `max_precond_dim` for SOAP, so AdamW steps all of it".into());
    }
    let training = &job.training;
    let ranks = Objective::metrics_for(meta.labels, training).into_iter().find(|metric| metric.ranks());
    if let Some(metric) = ranks.filter(|_| Objective::samples_ranks(meta, training))
        && meta.val + meta.test > 0
        && training.eval_every.min(training.epochs) > 0
    {
        lines.push(format!(
            "answers are ranked within a sample of {} vertices, which flatters them, so the scores are {} and the like; \
             for the true {metric}, set [training] eval_negatives = {}",
            training.most_ranked(),
            metric.name(true),
            meta.pairs.iter().flat_map(|pairs| &pairs.kinds).max().unwrap_or(&0)
        ));
    }
    lines
}

/// The first type of edge that a layer which follows others passes over, and how many it does.
fn skipped(followed: &[Edges], meta: &Meta) -> Option<(u32, usize)> {
    let follows =
        |kind: u32| followed.iter().any(|edges| edges.edge_type.is_none_or(|it| u32::from(it) == kind));
    let mut skipped = (0..meta.edge_types).filter(|&kind| !followed.is_empty() && !follows(kind));
    Some((skipped.next()?, 1 + skipped.count()))
}
