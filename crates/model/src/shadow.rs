//! The real error that rounding leaves in a batch's outputs, on a few fixed pieces of the graph.
//!
//! [Each rounding's harm](crate::rounding) does not tell how much later layers magnify it. So the pieces go through the
//! forward pass twice more, with the batch's weights and means: rounded as the tape says, and in float32.
//!
//! A piece is of one tile, and that tile's owners compute it, stage by stage. So every plan finds the same number.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use stratum_base::{TileId, progress};
use stratum_graph::{Dataset, Direction, Labels, Meta, TileEdges, Vertex};

use crate::means::Means;
use crate::reference::graph::{Graph, convert};
use crate::rows::Context;
use crate::{HeldRows, Model, Objective, Op, OpNode, Packed, Tape, Type, Types, Value, Weights};

const MOST_PIECES: u64 = 4;
const VERTICES_A_PIECE: u64 = 512;

/// The most vertices of a piece, and the most edges that each keeps either way.
const ROWS: usize = 16;
const EDGES: usize = 16;

/// Smaller logits all say "either", so their errors are taken as a share of this.
const LEAST_LOGIT: f64 = 0.25;

/// A tile's first vertices, as a graph of their own. A neighbour that is not among them becomes one that is.
pub struct Piece {
    pub(crate) ids: Range<u32>,
    vertices: Vec<Vertex>,
    /// By [`Direction`].
    pub(crate) edges: [TileEdges; 2],
}

impl Piece {
    /// How many a graph has. No tile has two.
    pub fn count(meta: &Meta) -> u64 {
        meta.vertices.div_ceil(VERTICES_A_PIECE).min(MOST_PIECES)
    }

    fn rows(meta: &Meta) -> usize {
        meta.tile_range(TileId(0)).len().min(ROWS)
    }

    fn read(dataset: &Dataset, tile: TileId) -> Result<Self> {
        let (first, rows) = (dataset.meta().tile_range(tile).start, Self::rows(dataset.meta()));
        let (ids, mut vertices) = (first..first + rows as u32, vec![Vertex::default(); rows]);
        dataset.read_vertices(ids.clone(), &mut vertices)?;
        let (mut lists, mut edges) = (TileEdges::default(), <[TileEdges; 2]>::default());
        for direction in [Direction::In, Direction::Out] {
            dataset.read_edges(tile, direction, &mut lists)?;
            edges[direction as usize] = folded(&lists, &ids);
        }
        let [ins, outs] = [Direction::In, Direction::Out].map(|it| &edges[it as usize]);
        for (row, vertex) in vertices.iter_mut().enumerate() {
            [vertex.in_degree, vertex.out_degree] = [ins, outs].map(|it| it.span(row).len() as u32);
            vertex.self_loops =
                ins.neighbours[ins.span(row)].iter().filter(|&&it| it == row as u32).count() as u32;
        }
        Ok(Self { ids, vertices, edges })
    }
}

/// Some of the edges of `ids`, which begin the tile of `lists`, with their rows as neighbours.
fn folded(lists: &TileEdges, ids: &Range<u32>) -> TileEdges {
    let (rows, mut kept) = (ids.len() as u32, TileEdges { offsets: vec![0], ..TileEdges::default() });
    for row in 0..rows {
        let all = lists.span(row as usize);
        for edge in all.clone().step_by(all.len().div_ceil(EDGES).max(1)) {
            let id = lists.neighbours[edge];
            let other = (row + 1 + id % (rows - 1).max(1)) % rows;
            kept.neighbours.push(if ids.contains(&id) { id - ids.start } else { other });
            kept.weights.extend(lists.weights.get(edge));
            kept.types.extend(lists.types.get(edge));
            kept.attrs.extend(lists.attr(edge));
        }
        kept.offsets.push(kept.neighbours.len() as u64);
    }
    kept
}

/// What a batch's forward pass has used and found.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    /// The dataset.
    pub dataset: &'a Dataset,
    /// The model.
    pub model: &'a Model,
    /// Its version of the weights.
    pub weights: &'a Weights,
    /// The vertices that their tables have rows for.
    pub held: &'a HeldRows,
    /// Its means over all vertices. A piece's own would make a norm magnify the little by which its rows differ.
    pub means: &'a Means,
    /// The loss.
    pub objective: &'a Objective,
    /// The job's seed.
    pub seed: u64,
    /// Its number.
    pub batch: u64,
}

impl Batch<'_> {
    fn compute(
        self,
        piece: &Piece,
        node: &OpNode,
        out: &mut [f32],
        inputs: &[&[f32]],
        packed: &Packed,
    ) -> Result<()> {
        let Self { dataset, weights, objective, seed, batch, .. } = self;
        if let Op::Embedding(table) = node.op {
            self.held.look_up(out, &weights[table], &piece.vertices);
            return Ok(());
        }
        // Dropout makes a few entries huge in a deep model, and so few rows would then read as they happen to fall.
        let batch = (!matches!(node.op, Op::Dropout { .. })).then_some(batch);
        let context = Context { weights, packed, objective, seed, batch, predicts: false };
        Graph { dataset, vertices: &piece.vertices, piece: Some(piece) }
            .compute(node, out, inputs, &context)
            .map(drop)
    }
}

/// A value of the tape, with its columns and its type there.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Held(Value, usize, Type);

impl Held {
    /// The words of a row as it is rounded, and in float32.
    fn words(self) -> [usize; 2] {
        [self.2.words(self.1), self.1]
    }
}

fn words(values: &[Held]) -> usize {
    values.iter().flat_map(|it| it.words()).sum()
}

fn in_float32(node: &OpNode) -> OpNode {
    OpNode { types: Types::default(), ..node.clone() }
}

/// Some layers' part of that work. If the tape rounds nothing, it is empty.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Shadow {
    /// Each with the values that no later step reads.
    steps: Vec<(Value, OpNode, Vec<Value>)>,
    inbound: Vec<Held>,
    /// After the last layer, this is the model's output.
    outbound: Vec<Held>,
    is_last: bool,
    /// For each row, the most words that are held at once, and that one step works in.
    live_words: usize,
    step_words: usize,
    packed_words: usize,
}

impl Shadow {
    /// That of `layers`.
    pub fn of(model: &Model, tape: &Tape, layers: Range<usize>) -> Self {
        let nodes = &tape.nodes[..tape.forward];
        if !tape.rounds_forward {
            return Self::default();
        }
        let held = |value: Value| Held(value, nodes[value.0].width, nodes[value.0].types.result);
        let crossing = |layer| Vec::from_iter(tape.crossing(0..tape.forward, layer).into_iter().map(held));
        let is_last = layers.end == model.layers();
        let outbound = if is_last { vec![held(model.output())] } else { crossing(layers.end) };
        let mut all = Self { inbound: crossing(layers.start), outbound, is_last, ..Self::default() };

        let mut live = all.outbound.clone();
        let is_made_here = |&Value(at): &Value| tape.ambient[at] || nodes[at].layer >= layers.start;
        while let Some(value) = live.iter().map(|it| it.0).filter(is_made_here).max() {
            let (node, mut last_read) = (&nodes[value.0], Vec::new());
            for &input in &node.inputs {
                if !live.contains(&held(input)) {
                    live.push(held(input));
                    last_read.push(input);
                }
            }
            // Operands as they are converted, the result before it is, and one vertex's messages in the making.
            let read: usize = node.inputs.iter().map(|it| nodes[it.0].width).sum();
            all.step_words =
                all.step_words.max(read + node.with_inner().map(|it| 3 * it.width).sum::<usize>());
            all.live_words = all.live_words.max(words(&live));
            all.packed_words = [node, &in_float32(node)]
                .iter()
                .fold(all.packed_words, |most, &it| most.max(Packed::words_for(model, [it])));
            live.retain(|it| it.0 != value);
            all.steps.push((value, node.clone(), last_read));
        }
        all.steps.reverse();
        all
    }

    /// Reads those of the graph's pieces whose tiles are `owned`.
    pub fn pieces(&self, dataset: &Dataset, owned: impl Fn(TileId) -> bool) -> Result<Vec<Piece>> {
        let meta = dataset.meta();
        let count = if self.outbound.is_empty() && self.inbound.is_empty() { 0 } else { Piece::count(meta) };
        let whole_tiles = meta.vertices / meta.tile_rows as u64;
        let tiles = (0..count).map(|piece| TileId(((2 * piece + 1) * whole_tiles / (2 * count)) as u32));
        tiles.filter(|&tile| owned(tile)).map(|tile| Piece::read(dataset, tile)).collect()
    }

    /// The operations that it holds.
    pub fn nodes(&self) -> impl Iterator<Item = &OpNode> {
        self.steps.iter().map(|(_, node, _)| node)
    }

    /// The room that it needs for matrices of weights.
    pub fn packed_words(&self) -> usize {
        self.packed_words
    }

    /// The words of one piece that go to the next stage, and that come from the previous one.
    pub fn handed_words(&self, meta: &Meta) -> [usize; 2] {
        [usize::from(!self.is_last) * words(&self.outbound), words(&self.inbound)]
            .map(|it| it * Piece::rows(meta))
    }

    /// The memory that the owner of so many `tiles` needs for the pieces, their rows, and what it hands on.
    pub fn room_bytes(&self, meta: &Meta, tiles: u64) -> u64 {
        let row_words = self.live_words + 2 * words(&self.inbound) + 4 * words(&self.outbound);
        let piece = (4 * ROWS * row_words) as u64 + (4 * ROWS * EDGES) as u64 * meta.edge_bytes();
        let all = Piece::count(meta).min(tiles) * piece + (4 * ROWS.max(EDGES) * self.step_words) as u64;
        if row_words == 0 { 0 } else { all }
    }

    /// Takes `pieces` through the layers, from what the earlier layers returned.
    pub fn run(
        &self,
        pieces: &[Piece],
        mut inbound: &[f32],
        batch: Batch,
        packed: &mut Packed,
    ) -> Result<Vec<f32>> {
        let mut outbound = Vec::new();
        let Some(first) = pieces.first() else { return Ok(outbound) };
        let rows = pieces.len() * first.vertices.len();
        outbound.reserve_exact(rows * words(&self.outbound));
        for is_exact in [false, true] {
            let mut values = BTreeMap::new();
            for &Held(value, width, rounded) in &self.inbound {
                let held = if is_exact { Type::Float32 } else { rounded };
                let matrix =
                    inbound.split_off(..rows * held.words(width)).expect("the previous stage sent it");
                values.insert(value, (matrix.to_vec(), width, held));
            }
            for (value, node, last_read) in &self.steps {
                let node = if is_exact { &in_float32(node) } else { node };
                let operands = Vec::from_iter(node.inputs.iter().enumerate().map(|(position, input)| {
                    let (matrix, width, held) = &values[input];
                    convert(matrix, *width, *held, node.types.input(position))
                }));
                let mut out = vec![0.0; rows * node.width];
                packed.fill(batch.model, batch.weights, [node]);
                for (at, (piece, out)) in
                    pieces.iter().zip(out.chunks_mut(first.vertices.len() * node.width)).enumerate()
                {
                    let inputs = operands.iter().filter_map(|it| it.chunks(it.len() / pieces.len()).nth(at));
                    match batch.means.get(value) {
                        Some(mean) => out.chunks_mut(node.width).for_each(|row| row.copy_from_slice(mean)),
                        None => progress::bounded(|| {
                            batch.compute(piece, node, out, &Vec::from_iter(inputs), packed)
                        })?,
                    }
                }
                let result = convert(&out, node.width, Type::Float32, node.types.result).into_owned();
                last_read.iter().for_each(|input| _ = values.remove(input));
                values.insert(*value, (result, node.width, node.types.result));
            }
            self.outbound.iter().for_each(|it| outbound.extend(&values[&it.0].0));
        }
        Ok(outbound)
    }

    /// From what the last layer returned, each piece's part of the outputs' mean squared error as a share of their size.
    ///
    /// Outputs may pass through zero as they learn. So a regression's size is at least what its `loss` says they are off by.
    pub fn errors(&self, outputs: &[f32], meta: &Meta, loss: f64) -> Vec<f32> {
        let Some(&Held(_, width, _)) = self.outbound.first().filter(|_| self.is_last) else {
            return Vec::new();
        };
        let least_square = match meta.labels {
            _ if meta.pairs.is_some() => 0.0,
            Labels::Regression(_) => loss.abs(),
            _ => LEAST_LOGIT * LEAST_LOGIT,
        };
        let ((rounded, exact), entries) = (outputs.split_at(outputs.len() / 2), Piece::rows(meta) * width);
        let share = |(rounded, exact): (&[f32], &[f32])| {
            let (mut lost, mut whole) = (0.0, 0.0);
            for (&rounded, &exact) in rounded.iter().zip(exact).filter(|(_, exact)| exact.is_finite()) {
                let (exact, error) = (f64::from(exact), f64::from(rounded) - f64::from(exact));
                (lost, whole) = (lost + error * error, whole + exact * exact);
            }
            // What is not a number counts as all lost.
            let square = if lost == 0.0 {
                0.0
            } else {
                (lost / f64::max(whole, least_square * entries as f64)).min(1.0)
            };
            (square / Piece::count(meta) as f64) as f32
        };
        rounded.chunks(entries).zip(exact.chunks(entries)).map(share).collect()
    }
}
