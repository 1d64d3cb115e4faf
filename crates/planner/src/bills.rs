//! What a routine's instructions cost: for each row, and for each edge.

use std::ops::Add;

use stratum_model::formula::EdgeInput;
use stratum_model::{Op, OpNode, Type, Unary};
use stratum_plan::{Instruction, Place, Routine, Step, Work};

use crate::prices::{Bill, Unit};

/// An edge's factors are made side by side, so their cost grows only with this power of their number.
const MANY_FACTORS: f64 = 0.88;

/// What a row costs in a pass.
pub(crate) fn pass_row(routine: &Routine, step: &Step) -> Bill {
    let words = |place: Place| routine.width(step, place) as f64;
    let mut slots =
        Vec::from_iter(step.instructions.iter().flat_map(Instruction::places).filter_map(Place::slot));
    slots.sort_unstable();
    slots.dedup();
    let streamed = slots.into_iter().map(|slot| words(Place::Slot(slot))).sum();
    let each = step.instructions.iter().map(|Instruction { work, inputs, .. }| {
        let inputs = Vec::from_iter(inputs.iter().copied().map(words));
        match work {
            Work::Compute(node) => operation(node, &inputs),
            Work::Loss | Work::Score | Work::Sum(_) => Bill::of([(Unit::EntryWord, inputs[0])]),
            _ => Bill::default(),
        }
    });
    let turns = step.instructions.len() as f64;
    each.fold(Bill::of([(Unit::StreamedWord, streamed), (Unit::InstructionRow, turns)]), Bill::add)
}

/// `inputs` has the words in a row of each. An operation that is not named here is taken to work entry by entry.
fn operation(node: &OpNode, inputs: &[f64]) -> Bill {
    let (flop, columns_a_word) = match node.types.operand {
        Type::Float32 | Type::Int16 => (Unit::ProductFlop, 1.0),
        Type::Int8 => (Unit::IntegerFlop, 4.0),
    };
    let (width, widest) = (node.width as f64, inputs.iter().copied().fold(node.width as f64, f64::max));
    Bill::of([match node.op {
        Op::MatMul { .. } => (flop, 2.0 * columns_a_word * inputs[0] * width),
        Op::MatrixGradient { .. } => (flop, 2.0 * columns_a_word * inputs[0] * inputs[1]),
        Op::Edge(EdgeInput::Transformed(it)) | Op::EdgeGradient(EdgeInput::Transformed(it)) => {
            (flop, 2.0 * it.entries() as f64)
        }
        Op::Features => (Unit::FeatureWord, width),
        Op::Dropout { .. } => (Unit::DropoutWord, width),
        Op::Map(Unary::Rsqrt | Unary::Sqrt | Unary::Reciprocal | Unary::Shift(_) | Unary::AtLeast(_)) => {
            (Unit::EntryWord, width)
        }
        Op::Map(_) | Op::Power => (Unit::LibmWord, width),
        Op::Peak if node.types.operand.is_rounded() => (Unit::EntryWord, width),
        _ => (Unit::EntryWord, widest),
    }])
}

/// What an edge costs in an operation's formula, if it has one. All is done twice, to catch flipped bits.
pub(crate) fn formula(node: &OpNode) -> Bill {
    let nodes = node.op.formula().map_or(&[][..], |formula| &formula.nodes);
    let widths = |node: &OpNode| Vec::from_iter(node.inputs.iter().map(|input| nodes[input.0].width as f64));
    nodes.iter().map(|node| operation(node, &widths(node))).fold(Bill::default(), Bill::add) * 2.0
}

/// What an edge costs in an exchange, if its row is in cache. `told` is how many scalars a destination has.
pub(crate) fn edge(node: &OpNode, told: usize) -> Bill {
    let (width, edges) = (node.width as f64, node.op.edges().unwrap_or_default());
    let (column, factors) = match (&node.op, node.types.operand) {
        (Op::Maximum(_) | Op::Route { .. }, _) => (Unit::ComparedEdgeColumn, 0),
        (op, operand) => (
            if operand == Type::Int8 { Unit::IntegerEdgeColumn } else { Unit::EdgeColumn },
            match op {
                Op::Attend(it) if it.only.is_some() => 1 + told / if edges.reversed { 2 } else { 3 },
                Op::Attend(_) => 1 + if edges.reversed { told } else { told / 2 },
                _ => usize::from(edges.weighted || edges.edge_type.is_some()),
            },
        ),
    };
    let factor = match factors > 1 && 2 * factors >= node.width {
        true => (Unit::ColumnFactor, factors as f64),
        false => (Unit::EdgeFactor, (factors as f64).powf(MANY_FACTORS)),
    };
    // Only a plain sum that fills whole registers is not made twice.
    let is_plain = factors == 0 && column != Unit::ComparedEdgeColumn && !edges.column_scales;
    let turns = if is_plain && node.width.is_multiple_of(16) { 1.0 } else { 2.0 };
    formula(node)
        + Bill::of([
            (Unit::Edge, 1.0),
            (Unit::WeightedEdge, factors.min(1) as f64),
            factor,
            (column, width),
            (Unit::ScaledEdgeColumn, if edges.column_scales { width } else { 0.0 }),
        ]) * turns
}
