//! Matrices of weights, laid out for the products that some operations take with them.

use std::io;
use std::ops::Range;

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, progress};
use stratum_kernels::{Pages, checksum, dense, quantized};

use crate::graph::Model;
use crate::ops::{Op, OpNode, Param};
use crate::precision::Type;
use crate::weights::Weights;

/// A weight, whether it is transposed, and what it multiplies.
type Key = (Param, bool, Type);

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

/// The matrix that a node multiplies by, if any, with its packed size in words.
fn matrix_of(model: &Model, node: &OpNode) -> Option<(Key, usize)> {
    let Op::MatMul { weight, transposed } = node.op else { return None };
    let inner = model.parameters[weight.0].entries() / node.width;
    let words = match node.types.operand {
        Type::Float32 => dense::packed_words(inner, node.width),
        _ => quantized::packed_words(inner, node.width),
    };
    Some(((weight, transposed, node.types.operand), words))
}

impl Packed {
    /// The room that `nodes` need together.
    pub fn words_for<'n>(model: &Model, nodes: impl IntoIterator<Item = &'n OpNode>) -> usize {
        nodes
            .into_iter()
            .flat_map(OpNode::with_inner)
            .filter_map(|node| Some(matrix_of(model, node)?.1))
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
            let Some((key @ (weight, transposed, operand), words)) = matrix_of(model, node) else { continue };
            let start = self.places.last().map_or(0, |place| place.words.end);
            let (packed, matrix) = (&mut self.words[start..][..words], &weights[weight]);
            let checksum = progress::bounded(|| match operand {
                Type::Float32 => {
                    dense::pack(packed, matrix, node.width, transposed);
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
