//! The reference's messages by formula, and their gradient.

use std::sync::Mutex;

use anyhow::Result;
use stratum_base::lock;
use stratum_graph::TileEdges;
use stratum_kernels::binned::Block;
use stratum_kernels::maximum;

use super::{Reference, sum_by_column};
use crate::formula::{Bound, Edge, pieces};

impl Reference<'_> {
    /// Fills `out` with each vertex's sum of messages, or their maxima.
    pub(super) fn send_messages(&self, out: &mut [f32], bound: Bound, inputs: &[&[f32]]) -> Result<()> {
        let (width, targets) = (out.len() / self.vertices.len(), inputs.get(1).copied().unwrap_or_default());
        self.fill_tiles(out, |tile, out| {
            let mut lists = TileEdges::default();
            self.dataset.read_edges(tile, bound.formula.edges.direction(), &mut lists)?;
            for ((row, vertex), out) in
                self.dataset.meta().tile_range(tile).enumerate().zip(out.chunks_mut(width))
            {
                let edges = lists.span(row).filter_map(|at| {
                    let (source, target) =
                        (self.row(inputs[0], lists.neighbours[at]), self.row(targets, vertex));
                    let edge = Edge { source, target, ..Edge::of(&lists, at) };
                    bound.formula.follows(&edge, lists.neighbours[at] == vertex).then_some(edge)
                });
                let mut messages = Vec::new();
                bound.each_message(edges, |more| messages.extend_from_slice(more));
                if bound.formula.greatest {
                    let mut keys = vec![0; width / 2];
                    messages.chunks(width / 2).for_each(|message| maximum::raise(&mut keys, message, 1.0, 1));
                    maximum::finish(out, &keys);
                } else {
                    sum_by_column(out, &Vec::from_iter(messages.chunks(width)));
                }
            }
            Ok(())
        })
    }

    /// Fills `out` with the gradient of the sources' rows, and adds to the parameters' `sums`.
    pub(super) fn return_messages(
        &self,
        out: &mut [f32],
        bound: Bound,
        inputs: &[&[f32]],
        sums: &mut [Vec<Block>],
    ) -> Result<()> {
        let (sums, targets) = (Mutex::new(sums), inputs.get(2).copied().unwrap_or_default());
        self.fill_tiles(out, |tile, out| {
            let (mut lists, first) = (TileEdges::default(), self.dataset.meta().tile_range(tile).start);
            self.dataset.read_edges(tile, bound.formula.edges.back().direction(), &mut lists)?;
            let mut own =
                Vec::from_iter(bound.formula.gradients().map(|param| vec![0.0; bound.weights[param].len()]));
            let mut own = Vec::from_iter(own.iter_mut().map(Vec::as_mut_slice));
            for piece in pieces(lists.neighbours.len()) {
                let at = |vertex| [inputs[1], targets].map(|matrix| self.row(matrix, vertex));
                bound.differentiate((first, &lists, piece), (self.part(inputs[0], tile), out), at, &mut own);
                bound
                    .formula
                    .gradients()
                    .zip(&own)
                    .for_each(|(param, own)| bound.formula.add_piece(&mut lock(&sums)[param.0], own));
            }
            Ok(())
        })
    }
}
