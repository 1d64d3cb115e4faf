//! The two ends of a model: what makes a vertex's first row, and what scores pairs from its last.

use anyhow::Result;
use stratum_base::bad_input;
use stratum_graph::Meta;
use stratum_job::{DecoderKind, Embeddings, ModelSpec};

use super::Shape;
use crate::builder::Builder;
use crate::graph::{Init, Model, Parameter, Role};
use crate::links::Decoder;
use crate::ops::{Op, Param, Value};

/// The name of DistMult's parameter, which has a row for each type of pair, and then for each reciprocal type.
pub const RELATIONS: &str = "decoder.weight";

/// `relu(linear(x))` of the features and any random embeddings, plus any learned ones.
pub(super) fn encoder(net: &mut Builder, spec: &ModelSpec, Shape { vertices, features, .. }: Shape) -> Value {
    net.begin_layer("encoder");
    let width = spec.hidden_channels;
    let embeddings = spec.embeddings.or((features == 0).then_some(Embeddings::Learned));
    let mut inputs = Vec::from_iter((features > 0).then(|| net.push(Op::Features, &[], features)));
    inputs.extend((embeddings == Some(Embeddings::Random)).then(|| net.push(Op::Random, &[], width)));
    let x =
        if inputs.len() > 1 { Some(net.push(Op::Concat, &inputs, features + width)) } else { inputs.pop() };
    let encoded = x.map(|x| {
        let x = net.dropout(x, spec.dropout);
        let x = net.linear(x, "", width);
        net.relu(x)
    });
    let learned = (embeddings == Some(Embeddings::Learned)).then(|| {
        let table = net.parameter_named("embedding.weight".into(), &[vertices, width], Init::fan_in(width));
        net.push(Op::Embedding(table), &[], width)
    });
    match (encoded, learned) {
        (Some(encoded), Some(learned)) => net.combine(&[(1.0, encoded), (1.0, learned)]),
        _ => encoded.or(learned).expect("a vertex without features has an embedding"),
    }
}

/// On a dataset with pairs, makes the model's output the embeddings that a decoder scores.
pub(super) fn add_decoder(model: &mut Model, spec: &ModelSpec, meta: &Meta) -> Result<()> {
    let is_own = !model.scorer.is_empty();
    let has_rows = meta
        .pairs
        .as_ref()
        .is_some_and(|pairs| spec.decoder.map_or(pairs.types > 0, |kind| kind != DecoderKind::Dot));
    if model.decoder.is_some()
        || is_own && spec.decoder.is_some()
        || !is_own && has_rows && model.parameters.iter().any(|parameter| parameter.name == RELATIONS)
    {
        bad_input!(
            "the model has a decoder of its own: have it return embeddings, and choose [model] decoder. \
             With DistMult, no parameter may be called {RELATIONS}"
        );
    }
    let Some(pairs) = &meta.pairs else {
        if spec.decoder.is_some() || is_own {
            bad_input!("[model] decoder scores pairs: import the dataset with a `train_edge_index`");
        }
        return Ok(());
    };
    model.embedding = Value(model.evaluated().len() - 1);
    if is_own {
        model.decoder = Some(Decoder::Own);
        return model.check_scorer(pairs.types as usize);
    }
    model.decoder = Some(Decoder::Dot);
    if has_rows {
        model.decoder = Some(Decoder::DistMult(Param(model.parameters.len())));
        let sides = 1 + usize::from(spec.decoder == Some(DecoderKind::Reciprocal));
        let (shape, layer) =
            (vec![sides * pairs.types.max(1) as usize, model.predicted(true).width], model.layers() - 1);
        model.parameters.push(Parameter {
            rows: None,
            uneven: false,
            name: RELATIONS.into(),
            shape,
            init: Init::Uniform(1.0),
            layer,
            role: Role::Learned,
        });
    }
    Ok(())
}
