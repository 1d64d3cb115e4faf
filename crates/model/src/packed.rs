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
    places: Vec<(Key, Range<usize>)>,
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
            let start = self.places.last().map_or(0, |(_, place)| place.end);
            dense::pack(&mut self.words[start..][..words], &weights[weight], node.width, transposed);
            self.places.push((key, start..start + words));
        }
    }

    pub(crate) fn get(&self, key: Key) -> &[f32] {
        let (_, place) = self.places.iter().find(|(held, _)| *held == key).expect("the matrix was packed");
        &self.words[place.clone()]
    }

    /// Fails if a matrix no longer holds the same numbers as `weights`.
    pub fn verify(&self, weights: &Weights) -> Result<()> {
        for ((weight, _), place) in &self.places {
            let intact = checksum::words(&self.words[place.clone()]) == checksum::words(&weights[*weight]);
            ensure!(intact, Corrupt("a matrix of weights changed in memory while it was in use".into()));
        }
        Ok(())
    }
}
