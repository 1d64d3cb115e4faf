//! The reference's messages by formula, and their gradient. It makes every operation's rows, as a formula lists them.

use std::sync::Mutex;

use anyhow::Result;
use stratum_base::lock;
use stratum_graph::TileEdges;
use stratum_kernels::binned::{BLOCK_SUMS, Block};
use stratum_kernels::strips::{MOST_EDGES, Rows};
use stratum_kernels::{entries, maximum};

use super::{Reference, sum_by_column};
use crate::formula::{EdgeInput, Formula, Returned, pieces};
use crate::{Op, OpNode, Packed, Weights, rows};

/// The most edges that are taken at once.
const STRIP_EDGES: usize = 32;

/// A formula with the weights that it reads.
#[derive(Clone, Copy)]
pub(super) struct Plain<'a> {
    pub formula: &'a Formula,
    pub weights: &'a Weights,
    pub packed: &'a Packed,
}

/// An edge's number among its tile's, and the rows at its ends.
#[derive(Clone, Copy)]
struct Edge<'a> {
    at: usize,
    source: &'a [f32],
    target: &'a [f32],
    incoming: &'a [f32],
}

impl Plain<'_> {
    /// Every operation's rows for a strip. Those that have none go to `consume`.
    fn values(
        self,
        lists: &TileEdges,
        strip: &[Edge],
        mut consume: impl FnMut(&OpNode, &[&[f32]]),
    ) -> Vec<Vec<f32>> {
        let mut values: Vec<Vec<f32>> = Vec::new();
        for node in &self.formula.nodes {
            let mut out = vec![0.0; strip.len() * node.width];
            let inputs = Vec::from_iter(node.inputs.iter().map(|input| &values[input.0][..]));
            match node.op {
                _ if node.width == 0 => consume(node, &inputs),
                Op::Edge(input) => out
                    .chunks_exact_mut(node.width)
                    .zip(strip)
                    .for_each(|(out, edge)| self.read(out, lists, edge, input)),
                _ => rows::compute_with_weights(node, &mut out, &inputs, self.weights, self.packed),
            }
            values.push(out);
        }
        values
    }

    fn read(self, out: &mut [f32], lists: &TileEdges, edge: &Edge, input: EdgeInput) {
        let edge_type = lists.types.get(edge.at).copied().unwrap_or(0);
        let from = match input {
            EdgeInput::Source(start) => &edge.source[start..],
            EdgeInput::Target(start) => &edge.target[start..],
            EdgeInput::TargetByType(start) => &edge.target[start + usize::from(edge_type)..],
            EdgeInput::Attr => lists.attr(edge.at),
            EdgeInput::Weight => &lists.weights[edge.at..],
            EdgeInput::Type => &[edge_type.into()],
            EdgeInput::Table(table) => &self.weights[table][usize::from(edge_type) * out.len()..],
            EdgeInput::Incoming => edge.incoming,
            EdgeInput::Transformed(it) => {
                let (source, room) =
                    (Rows::in_order(edge.source, edge.source.len(), 1), &mut vec![0.0; it.room_words(1)]);
                let picks = &mut [0; MOST_EDGES];
                return out.copy_from_slice(
                    it.apply(self.packed, (source, &[edge_type.into()]), (room, picks)).row(0),
                );
            }
        };
        out.copy_from_slice(&from[..out.len()]);
    }
}

impl Reference<'_> {
    /// Fills `out` with each vertex's sum of messages, or their maxima.
    pub(super) fn send_messages(&self, out: &mut [f32], plain: Plain, inputs: &[&[f32]]) -> Result<()> {
        let (width, targets) = (out.len() / self.vertices.len(), inputs.get(1).copied().unwrap_or_default());
        self.fill_tiles(out, |tile, out| {
            let lists = self.edges(tile, plain.formula.edges.direction())?;
            for ((row, vertex), out) in self.tile_range(tile).enumerate().zip(out.chunks_mut(width)) {
                let followed = lists.span(row).filter(|&at| plain.formula.follows(&lists, at, vertex));
                let edges = Vec::from_iter(followed.map(|at| Edge {
                    at,
                    source: self.row(inputs[0], lists.neighbours[at]),
                    target: self.row(targets, vertex),
                    incoming: &[],
                }));
                let each = edges
                    .chunks(STRIP_EDGES)
                    .filter_map(|strip| plain.values(&lists, strip, |_, _| ()).pop());
                let messages = Vec::from_iter(each).concat();
                if plain.formula.greatest {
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
        plain @ Plain { formula, weights, packed }: Plain,
        inputs: &[&[f32]],
        sums: &mut [Vec<Block>],
    ) -> Result<()> {
        let (sums, targets) = (Mutex::new(sums), inputs.get(2).copied().unwrap_or_default());
        let width = out.len() / self.vertices.len();
        self.fill_tiles(out, |tile, out| {
            let (lists, first) =
                (self.edges(tile, formula.edges.back().direction())?, self.tile_range(tile).start);
            let add_share = &mut |param: crate::Param, first: usize, share: &[f32]| {
                formula.add_piece(&mut lock(&sums)[param.0][first / BLOCK_SUMS..], share)
            };
            for piece in pieces(lists.neighbours.len()) {
                let mut own =
                    Vec::from_iter(formula.gradients().map(|param| vec![0.0; weights[param].len()]));
                let mut returned =
                    formula.transform().map(|it| Returned::new(it, Some(packed), self.part(inputs[0], tile)));
                for strip in formula.returning(first, &lists, piece.clone()).chunks(STRIP_EDGES) {
                    let edges = Vec::from_iter(strip.iter().map(|&(number, row)| {
                        let at = piece.start + number as usize;
                        let [incoming, target] =
                            [inputs[1], targets].map(|it| self.row(it, lists.neighbours[at]));
                        Edge { at, source: self.row(inputs[0], first + row), target, incoming }
                    }));
                    let mut own = own.iter_mut();
                    plain.values(&lists, &edges, |node, inputs| {
                        let sum = node.op.gradient_of().and_then(|_| own.next()).map_or(&mut [][..], |it| it);
                        let Op::EdgeGradient(read) = node.op else {
                            rows::add_gradient(node, sum, inputs, strip.len());
                            return;
                        };
                        let each = inputs[0].chunks_exact(inputs[0].len() / strip.len());
                        for ((dy, edge), &(_, row)) in each.zip(&edges).zip(strip) {
                            let edge_type = lists.types.get(edge.at).copied().unwrap_or(0);
                            let add_to = |sum: &mut [f32]| entries::update(sum, dy, |sum, x| sum + x);
                            match (read, &mut returned) {
                                (EdgeInput::Source(start), _) => {
                                    add_to(&mut out[row as usize * width + start..])
                                }
                                (EdgeInput::Transformed(_), Some(it)) => {
                                    it.add((edge_type.into(), row), dy, out, add_share)
                                }
                                _ => add_to(&mut sum[usize::from(edge_type) * dy.len()..]),
                            }
                        }
                    });
                }
                returned.iter_mut().for_each(|it| it.finish(out, add_share));
                formula.gradients().zip(&own).for_each(|(param, own)| add_share(param, 0, own));
            }
            Ok(())
        })
    }
}
