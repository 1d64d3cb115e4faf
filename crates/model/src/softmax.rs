//! Finds the sums of attention that together make a softmax over each vertex's edges.

use crate::messages::Attention;
use crate::ops::{Op, OpNode, Unary, Value};

/// How many operations may lie between the greatest score and the scalars that it shifts.
const MOST_STEPS: usize = 10;

/// Sums that are only used as quotients, and whose greatest weight is 1.
#[derive(Clone)]
pub(crate) struct Softmax {
    /// The sum of the weights.
    pub denominator: Value,
    /// Bits that choose it. Where one is clear, as for a vertex without edges, something else is divided by.
    pub choices: Vec<Value>,
    /// The sums of weighted rows.
    pub numerators: Vec<Value>,
}

impl Softmax {
    pub fn all(nodes: &[OpNode]) -> Vec<Self> {
        let mut users = vec![Vec::new(); nodes.len()];
        for (at, node) in nodes.iter().enumerate() {
            node.inputs.iter().for_each(|input| users[input.0].push(Value(at)));
        }
        (0..nodes.len()).filter_map(|at| Self::over(nodes, &users, Value(at))).collect()
    }

    pub fn has(&self, sum: Value) -> bool {
        sum == self.denominator || self.numerators.contains(&sum)
    }

    fn over(nodes: &[OpNode], users: &[Vec<Value>], denominator: Value) -> Option<Self> {
        let total = &nodes[denominator.0];
        let Op::Attend(attention @ Attention { dropout: 0.0, .. }) = total.op else { return None };
        if nodes[total.inputs[0].0].op != Op::Constant(1.0) || !is_shifted(nodes, total.inputs[2], MOST_STEPS)
        {
            return None;
        }
        let (mut divisor, mut choices) = (denominator, Vec::new());
        let share = loop {
            let &[user] = &users[divisor.0][..] else { return None };
            let node = &nodes[user.0];
            match node.op {
                Op::Map(Unary::Reciprocal) => break user,
                Op::Map(Unary::Shift(by)) if 1.0 + by == 1.0 => {}
                Op::Select if node.inputs[0] == divisor => choices.push(node.inputs[2]),
                _ => return None,
            }
            divisor = user;
        };
        let numerator = |quotient: &Value| {
            let OpNode { op: Op::Multiply, inputs, .. } = &nodes[quotient.0] else { return None };
            let sum = inputs[usize::from(inputs[0] == share)];
            let node = &nodes[sum.0];
            let Op::Attend(own) = node.op else { return None };
            let heads = nodes[node.inputs[2].0].width - nodes[node.inputs[1].0].width;
            let has_its_scores = (1..3).all(|at| {
                let [ours, theirs] = [node, total].map(|it| parts(nodes, it.inputs[at]));
                ours[..ours.len() - usize::from(own.dropout > 0.0)] == theirs
            });
            let is_alike = Attention { dropout: 0.0, ..own } == attention && heads == total.width;
            (is_alike && has_its_scores && node.layer == total.layer && users[sum.0].len() == 1)
                .then_some(sum)
        };
        let numerators = users[share.0].iter().map(numerator).collect::<Option<_>>()?;
        Some(Self { denominator, choices, numerators })
    }
}

fn parts(nodes: &[OpNode], row: Value) -> Vec<Value> {
    if nodes[row.0].op == Op::Concat { nodes[row.0].inputs.clone() } else { vec![row] }
}

/// Whether a maximum over neighbours has just gone into `scalars`.
fn is_shifted(nodes: &[OpNode], scalars: Value, steps: usize) -> bool {
    let node = &nodes[scalars.0];
    match node.op {
        Op::Maximum(_) => true,
        Op::Concat | Op::Slice(_) | Op::Combine(_) | Op::Gate(_) | Op::Select if steps > 0 => {
            node.inputs.iter().any(|&it| is_shifted(nodes, it, steps - 1))
        }
        _ => false,
    }
}
