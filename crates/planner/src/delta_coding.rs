//! What delta coding would save, as far as a model's shape tells.

use std::collections::BTreeSet;

use stratum_model::{Model, Op};

/// The bits that a column saves if its frame's other rows predict it, and those more if the layer before does too. That
/// is much the same in every precision.
pub(crate) const SAVED_BITS: [f64; 2] = [1.4, 2.3];

/// A total saves this many times as much, as it is smoother and has fewer zeros.
pub(crate) const SAVED_OF_TOTALS: f64 = 1.4;

/// The share of the wanted columns' bytes that is saved by naming only their flips.
pub(crate) const SAVED_OF_WANTED: f64 = 0.85;

/// The most of an exchange's bytes that it saves.
pub(crate) const MOST_SAVED_SHARE: f64 = 0.55;

/// It is tried only if links take this many times as long as the usual machine's cores. It costs the cores about as
/// much as a virtual network would have taken for the bytes that it saves.
pub(crate) const LINK_BOUND: f64 = 1.0;

/// Whether a layout has it, and for how many sums.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct DeltaCoding {
    pub is_on: bool,
    /// [`Plan::uncoded_eighths`](stratum_plan::Plan::uncoded_eighths).
    pub uncoded_eighths: u8,
}

impl DeltaCoding {
    /// Half of the sums, three quarters, and all. Fewer take less memory.
    pub const TRIED: [Self; 3] = [
        Self { is_on: true, uncoded_eighths: 4 },
        Self { is_on: true, uncoded_eighths: 2 },
        Self { is_on: true, uncoded_eighths: 0 },
    ];

    /// For all sums or for none.
    pub fn new(is_on: bool) -> Self {
        Self { is_on, uncoded_eighths: 0 }
    }

    /// The share of the partial sums that have references.
    pub fn share(self) -> f64 {
        f64::from(self.is_on) * (1.0 - f64::from(self.uncoded_eighths) / 8.0)
    }
}

/// The share of a model's sums that should resemble the sum before them, because some value reaches both column by
/// column, as along a residual connection. A product mixes the columns, and dropout scrambles them.
pub(crate) fn resemblance(model: &Model) -> f64 {
    let (mut origins, mut sums) = (Vec::<BTreeSet<usize>>::new(), Vec::new());
    for (at, node) in model.nodes.iter().enumerate() {
        let keeps_columns = matches!(
            node.op,
            Op::Aggregate(_)
                | Op::Combine(_)
                | Op::Multiply
                | Op::Bias(_)
                | Op::Gain(_)
                | Op::Map(_)
                | Op::Gate(_)
        );
        let inputs =
            node.inputs.iter().filter(|input| keeps_columns && model.nodes[input.0].width == node.width);
        let inherited = BTreeSet::from_iter(inputs.flat_map(|input| origins[input.0].iter().copied()));
        origins.push(if inherited.is_empty() { BTreeSet::from([at]) } else { inherited });
        sums.extend((matches!(node.op, Op::Aggregate(_)) && node.width > 1).then_some(at));
    }
    let alike = sums.windows(2).filter(|pair| !origins[pair[0]].is_disjoint(&origins[pair[1]]));
    alike.count() as f64 / sums.len().saturating_sub(1).max(1) as f64
}
