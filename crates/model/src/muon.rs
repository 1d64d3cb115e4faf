//! `torch.optim.Muon`, from Jordan et al., "Muon: An optimizer for hidden layers in neural networks" (2024).
//!
//! A matrix steps along its momentum with every singular value pushed toward 1, by a few rounds of
//!
//! ```text
//! G = Xᵀ X,    X = a X + X (b G + c G²)
//! ```
//!
//! where `X` is the momentum over its norm, transposed if that makes `G` smaller. torch does this in bfloat16, with
//! sums in whatever order the processor likes. Here it is float32, in products that have one possible result.

use stratum_job::{AdjustLr, OptimizerKind, OptimizerSpec};
use stratum_kernels::dense;

use crate::formula::EdgeInput;
use crate::graph::{Model, Parameter};
use crate::ops::{Op, Param};

/// By [`Param`], whether Muon steps it.
pub(crate) fn matrices(spec: &OptimizerSpec, model: &Model) -> Vec<bool> {
    let left_to_adamw = spec.adamw.as_ref().map_or(&[][..], |adamw| &adamw.params);
    let is_left = |parameter: &Parameter| left_to_adamw.iter().any(|start| parameter.is_in(start));
    match spec.kind {
        OptimizerKind::Muon if left_to_adamw.is_empty() => hidden_matrices(model),
        OptimizerKind::Muon => {
            model.parameters.iter().map(|it| it.shape.len() == 2 && !is_left(it)).collect()
        }
        _ => vec![false; model.parameters.len()],
    }
}

/// The operations in order, with those of each message before the sum that they go into, and each one's inputs.
fn unfolded(model: &Model) -> Vec<(&Op, Vec<usize>)> {
    let (mut all, mut places) = (Vec::new(), Vec::<usize>::new());
    for node in &model.nodes {
        let (mut inputs, first) =
            (Vec::from_iter(node.inputs.iter().map(|input| places[input.0])), all.len());
        for inner in node.with_inner().skip(1) {
            let outer = match inner.op {
                Op::Edge(EdgeInput::Source(_) | EdgeInput::Transformed(_)) => inputs.first(),
                Op::Edge(EdgeInput::Target(_) | EdgeInput::TargetByType(_)) => inputs.get(1),
                _ => None,
            };
            all.push((
                &inner.op,
                inner.inputs.iter().map(|input| first + input.0).chain(outer.copied()).collect(),
            ));
        }
        if all.len() > first {
            inputs = vec![all.len() - 1];
        }
        places.push(all.len());
        all.push((&node.op, inputs));
    }
    all
}

/// A matrix is hidden if each product with it has another product before it, and another after.
fn hidden_matrices(model: &Model) -> Vec<bool> {
    let nodes = unfolded(model);
    let is_table = |&at: &usize| matches!(nodes[at].0, Op::Edge(EdgeInput::Table(_)));
    // The matrix that an edge's type chooses is multiplied entry by entry, and then summed.
    let is_product = |at: usize| match &nodes[at] {
        (Op::Fold(_) | Op::GroupSum, inputs) => {
            matches!(&nodes[inputs[0]], (Op::Multiply, factors) if factors.iter().any(is_table))
        }
        (op, _) => matches!(op, Op::MatMul { .. } | Op::Edge(EdgeInput::Transformed(_))),
    };
    let (mut follows, mut precedes) = (vec![false; nodes.len()], vec![false; nodes.len()]);
    for (at, (_, inputs)) in nodes.iter().enumerate() {
        follows[at] = inputs.iter().any(|&input| follows[input] || is_product(input));
    }
    for (at, (_, inputs)) in nodes.iter().enumerate().rev() {
        let leads_to_one = precedes[at] || is_product(at);
        inputs.iter().for_each(|&input| precedes[input] |= leads_to_one);
    }
    let mut hidden = vec![None; model.parameters.len()];
    for (at, (op, _)) in nodes.iter().enumerate() {
        if let Some(Param(param)) = op.parameter() {
            *hidden[param].get_or_insert(true) &= is_product(at) && follows[at] && precedes[at];
        }
    }
    hidden
        .iter()
        .zip(&model.parameters)
        .map(|(&hidden, it)| hidden == Some(true) && it.shape.len() == 2)
        .collect()
}

/// What the learning rate is multiplied by for a matrix of this shape.
pub(crate) fn rate_factor(spec: &OptimizerSpec, [rows, columns]: [usize; 2]) -> f64 {
    match spec.adjust_lr_fn {
        AdjustLr::Original => (rows as f64 / columns as f64).max(1.0).sqrt(),
        AdjustLr::MatchRmsAdamw => 0.2 * (rows.max(columns) as f64).sqrt(),
    }
}

/// The words in each buffer that [`orthogonalize`] holds, its argument included.
pub(crate) fn buffer_words([rows, columns]: [usize; 2]) -> [usize; 5] {
    let (entries, side) = (rows * columns, rows.min(columns));
    [entries, entries, side * side, side * side, dense::packed_words(side, side)]
}

/// The floating-point operations of [`orthogonalize`].
pub(crate) fn flops(spec: &OptimizerSpec, shape @ [rows, columns]: [usize; 2]) -> f64 {
    let [entries, _, squares, ..] = buffer_words(shape);
    2.0 * (rows.min(columns) * (2 * entries + squares)) as f64 * f64::from(spec.ns_steps)
}

/// The Newton-Schulz iteration on a row-major matrix.
pub(crate) fn orthogonalize(
    spec: &OptimizerSpec,
    mut x: Vec<f32>,
    shape @ [rows, columns]: [usize; 2],
) -> Vec<f32> {
    let [_, words @ ..] = buffer_words(shape);
    let [mut spare, mut gram, mut polynomial, mut packed] = words.map(|words| vec![0.0; words]);
    let (side, [a, b, c]) = (rows.min(columns), spec.ns_coefficients.map(|factor| factor as f32));
    if rows < columns {
        transpose(&mut x, &mut spare, columns);
    }
    let norm = x.iter().map(|&x| f64::from(x) * f64::from(x)).sum::<f64>().sqrt().max(spec.eps);
    x.iter_mut().for_each(|x| *x = (f64::from(*x) / norm) as f32);
    for _ in 0..spec.ns_steps {
        gram.fill(0.0);
        dense::add_transposed_product(&mut gram, &x, &x, side);
        dense::pack(&mut packed, &gram, side, false);
        dense::product(&mut polynomial, &gram, &packed, side);
        polynomial.iter_mut().zip(&gram).for_each(|(square, gram)| *square = b * gram + c * *square);
        dense::pack(&mut packed, &polynomial, side, false);
        dense::product(&mut spare, &x, &packed, side);
        x.iter_mut().zip(&spare).for_each(|(x, product)| *x = a * *x + product);
    }
    if rows < columns {
        transpose(&mut x, &mut spare, rows);
    }
    x
}

/// Transposes a matrix that has `columns`, by way of `spare`.
fn transpose(matrix: &mut Vec<f32>, spare: &mut Vec<f32>, columns: usize) {
    let rows = matrix.len() / columns;
    for (column, line) in spare.chunks_mut(rows).enumerate() {
        line.iter_mut().zip(matrix[column..].iter().step_by(columns)).for_each(|(to, from)| *to = *from);
    }
    std::mem::swap(matrix, spare);
}
