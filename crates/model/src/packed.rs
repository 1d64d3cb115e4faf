//! Matrices of weights, laid out for the products that some operations take with them.

use std::io;
use std::ops::Range;

use anyhow::{Result, ensure};
use stratum_base::Corrupt;
use stratum_kernels::{Pages, checksum, dense};

use crate::graph::Model;
use crate::ops::{Node, Op, Param};
use crate::weights::Weights;

/// A weight, and whether it is transposed.
type Key = (Param, bool);

/// Room for the matrices that one pass multiplies by.
pub struct Packed {
    words: Pages<f32>,
    places: Vec<Place>,
}

/// Where one matrix is, and the checksum of the weights that it was made from.
struct Place {
    key: Key,
    words: Range<usize>,
    checksum: u32,
}

/// The matrix that a node multiplies by, if any, with its packed size in words.
fn matrix_of(model: &Model, node: &Node) -> Option<(Key, usize)> {
    let Op::MatMul { weight, transposed } = node.op else { return None };
    let inner = model.parameters[weight.0].entries() / node.width;
    Some(((weight, transposed), dense::packed_words(inner, node.width)))
}

impl Packed {
    /// The room that `nodes` need together.
    pub fn words_for<'n>(model: &Model, nodes: impl IntoIterator<Item = &'n Node>) -> usize {
        nodes.into_iter().filter_map(|node| Some(matrix_of(model, node)?.1)).sum()
    }

    /// Empty room.
    pub fn new(words: usize) -> io::Result<Self> {
        Ok(Self { words: Pages::new(words)?, places: Vec::new() })
    }

    /// Takes from `weights` what `nodes` multiply by, in place of what was held.
    pub fn fill<'n>(&mut self, model: &Model, weights: &Weights, nodes: impl IntoIterator<Item = &'n Node>) {
        self.places.clear();
        for node in nodes {
            let Some((key @ (weight, transposed), words)) = matrix_of(model, node) else { continue };
            let start = self.places.last().map_or(0, |place| place.words.end);
            dense::pack(&mut self.words[start..][..words], &weights[weight], node.width, transposed);
            self.places.push(Place {
                key,
                words: start..start + words,
                checksum: checksum::words(&weights[weight]),
            });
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
