//! Matrices of weights, laid out for the products that some operations take with them.

use std::io;
use std::ops::Range;

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, progress};
use stratum_kernels::{Pages, checksum, dense, quantized};

use crate::formula::EdgeInput;
use crate::graph::Model;
use crate::ops::{Op, OpNode, Param, Submatrix};
use crate::precision::Type;
use crate::weights::Weights;

/// A weight, which of its rows, whether it is transposed, and what it multiplies.
type Key = (Param, Option<Submatrix>, bool, Type);

/// Room for the matrices that one pass multiplies by.
pub struct Packed {
    words: Pages<f32>,
    places: Vec<Place>,
}

/// Where one matrix is, and its checksum. In float32 that is taken from the weights that it was made from.
struct Place {
    key: Key,
    words: Range<usize>,
    checksum: u32,
}

/// The matrices that a node multiplies by, if any, with the rows and columns of each, and the packed words of all.
fn matrices_of(model: &Model, node: &OpNode) -> Option<(Key, [usize; 2], usize)> {
    let entries = |weight: Param| node.entries(model.parameters[weight.0].entries()).len();
    let (weight, transposed, [inner, columns]) = match node.op {
        Op::MatMul { weight, transposed } => (weight, transposed, [entries(weight) / node.width, node.width]),
        Op::Edge(EdgeInput::Transformed(it)) => (it.weight, false, [it.shape()[1], it.shape()[2]]),
        Op::EdgeGradient(EdgeInput::Transformed(it)) => (it.weight, true, [it.shape()[2], it.shape()[1]]),
        _ => return None,
    };
    let words = match node.types.operand {
        Type::Float32 => dense::packed_words(inner, columns),
        _ => quantized::packed_words(inner, columns),
    };
    let key = (weight, node.part, transposed, node.types.operand);
    Some((key, [inner, columns], entries(weight) / (inner * columns) * words))
}

impl Packed {
    /// The room that `nodes` need together.
    pub fn words_for<'n>(model: &Model, nodes: impl IntoIterator<Item = &'n OpNode>) -> usize {
        nodes
            .into_iter()
            .flat_map(OpNode::with_inner)
            .filter_map(|node| Some(matrices_of(model, node)?.2))
            .sum()
    }

    /// Empty room.
    pub fn new(words: usize) -> io::Result<Self> {
        Ok(Self { words: Pages::new(words)?, places: Vec::new() })
    }

    /// Takes from `weights` what `nodes` multiply by, in place of what was held.
    pub fn fill<'n>(
        &mut self,
        model: &Model,
        weights: &Weights,
        nodes: impl IntoIterator<Item = &'n OpNode>,
    ) {
        self.places.clear();
        for node in nodes.into_iter().flat_map(OpNode::with_inner) {
            let Some((key @ (weight, _, transposed, operand), [inner, columns], words)) =
                matrices_of(model, node)
            else {
                continue;
            };
            let start = self.places.last().map_or(0, |place| place.words.end);
            let (packed, matrix) =
                (&mut self.words[start..][..words], &weights[weight][node.entries(weights[weight].len())]);
            let checksum = progress::bounded(|| match operand {
                Type::Float32 => {
                    let each = packed
                        .chunks_mut(dense::packed_words(inner, columns))
                        .zip(matrix.chunks(inner * columns));
                    each.for_each(|(packed, matrix)| dense::pack(packed, matrix, columns, transposed));
                    checksum::words(matrix)
                }
                _ => {
                    checksum::twice(packed, |packed| quantized::pack(packed, matrix, node.width, transposed))
                }
            });
            self.places.push(Place { key, words: start..start + words, checksum });
        }
    }

    pub(crate) fn get(&self, key: Key) -> &[f32] {
        let place = self.places.iter().find(|place| place.key == key).expect("the matrix was packed");
        &self.words[place.words.clone()]
    }

    /// Fails if a matrix no longer holds the numbers that it was made from.
    pub fn verify(&self) -> Result<()> {
        let is_intact = |place: &Place| checksum::words(&self.words[place.words.clone()]) == place.checksum;
        let changed = || Corrupt("a matrix of weights changed in memory while it was in use".into());
        ensure!(self.places.iter().all(is_intact), changed());
        Ok(())
    }
}
