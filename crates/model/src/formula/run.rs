//! Runs a formula's [`Program`] on edges, forward or back.

use std::cell::RefCell;
use std::ops::Range;

use stratum_base::progress;
use stratum_graph::TileEdges;
use stratum_kernels::strips::{self, MOST_EDGES, Rows};

use super::program::{Operand, Origin, Program, Task, buffer_words};
use super::typed::{AddShare, Receipt, Returned};
use super::{EdgeInput, Formula};
use crate::twice::digest;
use crate::{Op, OpNode, Packed, Weights, rows};

/// The most operands that any step but a join has.
const MOST_OPERANDS: usize = 3;

thread_local! {
    /// Grows to less than [`Formula::scratch_words`].
    static SCRATCH: RefCell<Vec<f32>> = const { RefCell::new(Vec::new()) };
}

/// What a formula can read of some edges. What it does not read may be empty.
#[derive(Clone, Copy, Default)]
pub struct EdgeRows<'a> {
    /// The sources' rows of the first input.
    pub source: Rows<'a>,
    /// The targets' rows of the second.
    pub target: Rows<'a>,
    /// The gradients of the targets' sums, on the way back.
    pub incoming: Rows<'a>,
    /// The edges' features.
    pub attr: Rows<'a>,
    /// Their weights.
    pub weight: Rows<'a>,
    /// Their types.
    pub types: &'a [u32],
}

impl EdgeRows<'_> {
    fn part(&self, edges: Range<usize>) -> Self {
        let [source, target, incoming, attr, weight] =
            [&self.source, &self.target, &self.incoming, &self.attr, &self.weight]
                .map(|it| it.part(edges.clone()));
        Self { source, target, incoming, attr, weight, types: self.types.get(edges).unwrap_or_default() }
    }
}

/// A formula with the weights that it reads.
#[derive(Clone, Copy)]
pub struct Bound<'a> {
    /// The formula.
    pub formula: &'a Formula,
    /// Its steps.
    pub program: &'a Program,
    /// The version in use.
    pub weights: &'a Weights,
    /// The matrices among them that it multiplies by.
    pub packed: &'a Packed,
}

impl Bound<'_> {
    /// Gives `visit` the messages of `edges`, a strip at a time.
    pub fn each_message(self, edges: &EdgeRows, visit: impl FnMut(Range<usize>, &[f32])) {
        self.run(edges, |_, _, _| (), visit);
    }

    /// Goes back along a `piece` of the `lists` that lead from a tile. It adds to `out`, the gradient of the tile's rows of
    /// the first input, `sources`. `sums` is room for each of [`Formula::gradients`]. `at_targets` has the matrices of the
    /// incoming gradient and of the second input, and `pick` finds a vertex in those.
    ///
    /// This is done twice, and the parameters get their shares only when it `is_last`.
    pub fn differentiate(
        self,
        (first_vertex, lists, piece): (u32, &TileEdges, Range<usize>),
        (sources, out): (&[f32], &mut [f32]),
        (at_targets, pick): ([Rows; 2], impl Fn(u32) -> u32),
        (sums, add_share): (&mut [&mut [f32]], AddShare),
        is_last: bool,
    ) -> Receipt {
        let width = sources.len() / (lists.offsets.len() - 1);
        let (numbers, own): (Vec<u32>, Vec<u32>) =
            self.formula.returning(first_vertex, lists, piece.clone()).into_iter().unzip();
        let each = || numbers.iter().map(|&number| piece.start + number as usize);
        let targets = Vec::from_iter(each().map(|edge| pick(lists.neighbours[edge])));
        let types = Vec::from_iter(each().map(|edge| lists.types.get(edge).map_or(0, |&it| it.into())));
        let features = lists.attr(piece.start).len();
        let edges = EdgeRows {
            source: Rows::picked(sources, width, &own),
            incoming: at_targets[0].repicked(&targets),
            target: at_targets[1].repicked(&targets),
            attr: Rows::picked(&lists.attrs[piece.start * features..], features, &numbers),
            weight: Rows::picked(lists.weights.get(piece.clone()).unwrap_or_default(), 1, &numbers),
            types: &types,
        };
        sums.iter_mut().for_each(|sum| sum.fill(0.0));
        let mut returned =
            self.formula.transform().map(|it| Returned::new(it, is_last.then_some(self.packed), sources));
        let mut next = (0..sums.len()).cycle();
        let mut next = || next.next().expect("there is one for each");
        let add =
            |node: &OpNode, strip: &EdgeRows, inputs: &[Rows]| match (&node.op, &mut returned, inputs[0]) {
                (&Op::EdgeGradient(EdgeInput::Source(start)), _, dy) => {
                    _ = strips::add_rows(&mut out[start..], width, strip.source.picks(), dy)
                }
                (Op::EdgeGradient(EdgeInput::Transformed(_)), Some(returned), dy) => {
                    for (edge, (&edge_type, &row)) in strip.types.iter().zip(strip.source.picks()).enumerate()
                    {
                        returned.add((edge_type, row), dy.row(edge), out, add_share);
                    }
                }
                (Op::EdgeGradient(_), _, dy) => {
                    _ = strips::add_rows(sums[next()], dy.width(), strip.types, dy)
                }
                (Op::RowGradient(_), _, dy) => _ = strips::add_rows(sums[next()], 0, strip.types, dy),
                (_, _, x) => {
                    _ = rows::add_gradient(node, sums[next()], &wholes(inputs)[..inputs.len()], x.count())
                }
            };
        self.run(&edges, add, |_, _| ());
        returned.iter_mut().for_each(|returned| returned.finish(out, add_share));
        let mut receipt = returned.map_or_else(Receipt::default, |it| it.receipt);
        for (param, sum) in self.formula.gradients().zip(sums) {
            if is_last {
                add_share(param, 0, sum);
            }
            receipt.digest = digest(receipt.digest, sum);
        }
        receipt
    }

    /// Takes every step on each strip. Those that have no result go to `consume`, and the message to `finish`.
    fn run(
        self,
        edges: &EdgeRows,
        mut consume: impl FnMut(&OpNode, &EdgeRows, &[Rows]),
        mut finish: impl FnMut(Range<usize>, &[f32]),
    ) {
        let Program { ref steps, result, transform, strip_edges, scratch_words } = *self.program;
        let mut picks = [0; MOST_EDGES];
        // The rows at the other end follow one another. Of a row of counts by type, only one is read.
        let far = match (edges.incoming.count(), self.formula.transform()) {
            (0, _) => &[edges.source][..],
            (_, None) => &[edges.incoming, edges.target],
            _ => &[edges.incoming],
        };
        let fetch = |first| far.iter().for_each(|it| it.part(first..first + strip_edges).fetch());
        SCRATCH.with_borrow_mut(|scratch| {
            let more = transform.map_or(0, |it| it.room_words(strip_edges));
            let (scratch, room) = strips::room(scratch, scratch_words + more).split_at_mut(scratch_words);
            fetch(0);
            for first in (0..edges.source.count()).step_by(strip_edges) {
                let range = first..edges.source.count().min(first + strip_edges);
                let (strip, count) = (&edges.part(range.clone()), range.len());
                fetch(range.end);
                progress::note();
                let transformed = transform
                    .map(|it| it.apply(self.packed, (strip.source, strip.types), (room, &mut picks)));
                for step in steps {
                    let Some(place) = step.place else { continue };
                    let (before, rest) = scratch.split_at_mut(place);
                    let (out, after) = rest.split_at_mut(buffer_words(strip_edges, step.width));
                    let end = place + out.len();
                    let find = |&Operand { origin, start, width }: &Operand| {
                        let rows = match origin {
                            Origin::Edge(input) => read(strip, input, transformed.as_ref()),
                            Origin::Shared(row) => strip.source.all(&self.weights[row]),
                            Origin::Step(read) => {
                                let at = steps[read].place.expect("it is needed");
                                Rows::in_order(
                                    if at < place { &before[at..] } else { &after[at - end..] },
                                    steps[read].width,
                                    count,
                                )
                            }
                            Origin::Table(table, width) => {
                                Rows::picked(&self.weights[table], width, strip.types)
                            }
                        };
                        rows.columns(start, width)
                    };
                    let inputs: &[Rows] = match &step.operands[..] {
                        [x] => &[find(x)],
                        [a, b] => &[find(a), find(b)],
                        all => &Vec::from_iter(all.iter().map(find)),
                    };
                    match step.task {
                        Task::Kernel(work) => work.run(out, step.width, inputs),
                        Task::Node(at) if step.width == 0 => consume(&self.formula.nodes[at], strip, inputs),
                        Task::Node(at) => self.compute(
                            &self.formula.nodes[at],
                            &mut out[..count * step.width],
                            strip,
                            inputs,
                        ),
                    }
                }
                finish(
                    range,
                    &scratch[steps[result].place.expect("it is needed")..][..count * steps[result].width],
                );
            }
        });
    }

    fn compute(self, node: &OpNode, out: &mut [f32], strip: &EdgeRows, inputs: &[Rows]) {
        let by_type = out.iter_mut().zip(strip.types);
        match node.op {
            Op::Edge(EdgeInput::Type) => by_type.for_each(|(out, &it)| *out = it as f32),
            Op::Edge(EdgeInput::TargetByType(start)) => by_type
                .enumerate()
                .for_each(|(edge, (out, &it))| *out = strip.target.row(edge)[start + it as usize]),
            _ => rows::compute_with_weights(
                node,
                out,
                &wholes(inputs)[..inputs.len()],
                self.weights,
                self.packed,
            ),
        }
    }
}

#[inline]
fn read<'a>(strip: &EdgeRows<'a>, input: EdgeInput, transformed: Option<&Rows<'a>>) -> Rows<'a> {
    match (input, transformed) {
        (EdgeInput::Source(start), _) => strip.source.columns(start, 0),
        (EdgeInput::Target(start), _) => strip.target.columns(start, 0),
        (EdgeInput::Attr, _) => strip.attr,
        (EdgeInput::Weight, _) => strip.weight,
        (EdgeInput::Incoming, _) => strip.incoming,
        (EdgeInput::Transformed(_), Some(&rows)) => rows,
        _ => unreachable!("{input:?} has a step or an origin of its own"),
    }
}

/// Operands that the program has laid end to end.
fn wholes<'a>(inputs: &[Rows<'a>]) -> [&'a [f32]; MOST_OPERANDS] {
    std::array::from_fn(|at| inputs.get(at).map_or(&[][..], |it| it.whole().expect("it was copied")))
}
