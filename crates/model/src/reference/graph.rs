//! One operation at a time on whole matrices, over a dataset's graph or a piece that stands for it.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use bytemuck::Zeroable;
use rayon::prelude::*;
use stratum_base::TileId;
use stratum_graph::{Dataset, Direction, TileEdges, Vertex};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::neighbours::{Scale, round};
use stratum_kernels::quantized::{Bits, errors};
use stratum_kernels::{entries, maximum};

use super::formulas::Plain;
use crate::ops::{Edges, Loops, Op, OpNode};
use crate::precision::{Type, Types};
use crate::rounding::TermBias;
use crate::rows::{self, Context, Rows, Stored};
use crate::shadow::Piece;

/// The vertices that matrices have rows for, and their edges.
#[derive(Clone, Copy)]
pub(crate) struct Graph<'a> {
    pub dataset: &'a Dataset,
    pub vertices: &'a [Vertex],
    /// A piece counts as one tile, and takes no other threads.
    pub piece: Option<&'a Piece>,
}

impl<'a> Graph<'a> {
    /// Computes a `node` that is row-wise, or gathers along edges. Only a sum of rounded rows has a bias.
    pub fn compute(
        &self,
        node: &OpNode,
        out: &mut [f32],
        inputs: &[&[f32]],
        context: &Context,
    ) -> Result<TermBias> {
        let mut bias = TermBias::default();
        match (&node.op, node.op.edges()) {
            (Op::Messages(formula), _) => self.send_messages(
                out,
                Plain { formula, weights: context.weights, packed: context.packed },
                inputs,
            )?,
            (_, None) => self.fill_tiles(out, |tile, out| {
                let inputs = Vec::from_iter(inputs.iter().map(|input| self.part(input, tile)));
                rows::compute(node, out, &inputs, &self.rows(tile), context)
            })?,
            (_, Some(edges)) if node.types.operand.is_rounded() => {
                bias = self.sum_rounded(out, node, inputs, edges)?
            }
            (op, Some(edges)) if edges.column_scales => self.sum_columns(out, op, inputs, edges)?,
            (Op::Aggregate(_), Some(edges)) => self.aggregate(out, inputs[0], edges)?,
            (Op::Maximum(_), Some(edges)) => self.maximum(out, inputs[0], inputs[1], edges)?,
            (op, Some(edges)) => self.sum_messages(out, op, inputs, edges)?,
        }
        if let (Op::Aggregate(_), &[_, wanted]) = (&node.op, inputs) {
            let wanted = bytemuck::cast_slice::<_, u32>(wanted).par_chunks(node.width.div_ceil(32));
            out.par_chunks_mut(node.width).zip(wanted).for_each(|(row, bits)| {
                let unwanted = row.iter_mut().enumerate().filter(|(c, _)| bits[c / 32] >> (c % 32) & 1 == 0);
                unwanted.for_each(|(_, x)| *x = 0.0);
            });
        }
        Ok(bias)
    }

    /// A tile's rows of a matrix.
    pub fn range(&self, tile: TileId) -> Range<u32> {
        self.piece.map_or_else(|| self.dataset.meta().tile_range(tile), |_| 0..self.vertices.len() as u32)
    }

    pub fn edges(&self, tile: TileId, direction: Direction) -> Result<Cow<'a, TileEdges>> {
        if let Some(piece) = self.piece {
            return Ok(Cow::Borrowed(&piece.edges[direction as usize]));
        }
        let mut lists = TileEdges::default();
        self.dataset.read_edges(tile, direction, &mut lists).map(|()| Cow::Owned(lists))
    }

    /// Each vertex rounds its terms to a scale set by the largest, and adds them as integers.
    fn aggregate(&self, out: &mut [f32], x: &[f32], edges: Edges) -> Result<()> {
        let mut peaks = vec![0.0; self.vertices.len()];
        self.fill_tiles(&mut peaks, |tile, peaks| {
            entries::peaks(peaks, self.part(x, tile));
            Ok(())
        })?;
        self.fill_from_neighbours(out, edges, |_, terms, out| {
            let scales = terms.iter().map(|&(u, weight)| Scale::holding(peaks[u as usize] * weight));
            let (scale, mut sums) = (scales.max().unwrap_or_default(), vec![0; out.len()]);
            terms.iter().for_each(|&(u, weight)| add_rounded(&mut sums, self.row(x, u), weight, scale));
            out.iter_mut().zip(sums).for_each(|(out, sum)| *out = sum as f32 * scale.unit());
        })
    }

    /// The same, for terms that depend on both ends of their edge.
    fn sum_messages(&self, out: &mut [f32], op: &Op, inputs: &[&[f32]], edges: Edges) -> Result<()> {
        self.fill_from_neighbours(out, edges, |destination, terms, out| {
            let (messages, scale) = self.messages(op, inputs, destination, terms);
            let mut sums = vec![0; out.len()];
            messages.iter().for_each(|message| add_rounded(&mut sums, message, 1.0, scale));
            out.iter_mut().zip(sums).for_each(|(out, sum)| *out = sum as f32 * scale.unit());
        })
    }

    /// Either, with a scale for each column.
    fn sum_columns(&self, out: &mut [f32], op: &Op, inputs: &[&[f32]], edges: Edges) -> Result<()> {
        self.fill_from_neighbours(out, edges, |destination, terms, out| {
            let (messages, _) = self.messages(op, inputs, destination, terms);
            sum_by_column(out, &messages);
        })
    }

    /// What each of a destination's edges adds to its sum, and the scale that holds every entry that might have.
    fn messages(&self, op: &Op, inputs: &[&[f32]], to: u32, terms: &[(u32, f32)]) -> (Vec<Vec<f32>>, Scale) {
        let mut scale = Scale::default();
        let message = |(u, weight)| {
            let (mut message, mut factors) = (self.row(inputs[0], u).to_vec(), vec![weight]);
            if let Op::Attend(attention) = op {
                factors
                    .resize(op.groups(self.row(inputs[1], u).len(), self.row(inputs[2], to).len()), weight);
                attention.weigh(&mut factors, &[u], inputs[1], self.row(inputs[2], to));
            }
            entries::scale_groups(&mut message, self.row(inputs[0], u), &factors);
            scale = message.iter().map(|&x| Scale::holding(x)).fold(scale, Scale::max);
            if let Op::Route { .. } = op {
                let (winners, name) = (self.row(inputs[1], u), self.row(inputs[2], to)[0].to_bits());
                message
                    .iter_mut()
                    .zip(winners)
                    .filter(|(_, it)| it.to_bits() != name)
                    .for_each(|(x, _)| *x = 0.0);
            }
            message
        };
        (op.counted(terms.iter().copied()).map(message).collect(), scale)
    }

    /// The same two for rounded rows, on a scale that is coarser the fewer neighbours a vertex has.
    fn sum_rounded(
        &self,
        out: &mut [f32],
        node: &OpNode,
        inputs: &[&[f32]],
        edges: Edges,
    ) -> Result<TermBias> {
        let [lost, whole] = [0; 2].map(AtomicU64::new);
        let (op, bits) = (&node.op, node.types.operand.bits().expect("its rows are rounded"));
        self.fill_from_neighbours(out, edges, |destination, terms, out| {
            let each_group = |&(u, weight): &(u32, f32)| {
                let mut factors = vec![weight];
                if let Op::Attend(attention) = op {
                    let own = self.row(inputs[2], destination);
                    factors.resize(op.groups(self.row(inputs[1], u).len(), own.len()), weight);
                    attention.weigh(&mut factors, &[u], inputs[1], own);
                }
                (self.row(inputs[0], u), factors)
            };
            let terms = Vec::from_iter(terms.iter().map(each_group));
            let bounds = terms.iter().flat_map(|(row, factors)| factors.iter().map(|f| bits.bound(row) * f));
            let degree = op.rounding_degree(edges.degree(&self.vertices[destination as usize]));
            let (scale, mut sums) = (
                bounds.map(Scale::holding).max().unwrap_or_default().for_rounded(bits, degree),
                vec![0; out.len()],
            );
            terms.iter().for_each(|(row, factors)| bits.add_term(&mut sums, row, factors, scale));
            out.iter_mut().zip(sums).for_each(|(out, sum)| *out = sum as f32 * scale.unit());
            let biases =
                terms.iter().map(|&(row, _)| errors::term_bias(bits, bits.bound(row), || row, scale));
            lost.fetch_add(biases.sum(), Relaxed);
            whole.fetch_add(errors::largest_term(bits, degree), Relaxed);
        })?;
        Ok(TermBias { lost: lost.into_inner(), whole: whole.into_inner() })
    }

    fn maximum(&self, out: &mut [f32], x: &[f32], names: &[f32], edges: Edges) -> Result<()> {
        self.fill_from_neighbours(out, edges, |_, terms, out| {
            let mut keys = vec![0; out.len() / 2];
            for &(u, weight) in terms {
                maximum::raise(&mut keys, self.row(x, u), weight, names[u as usize].to_bits());
            }
            maximum::finish(out, &keys);
        })
    }

    /// Calls `fill` with each vertex, its `(neighbour, weight)` pairs and its row of `out`.
    fn fill_from_neighbours(
        &self,
        out: &mut [f32],
        edges: Edges,
        fill: impl Fn(u32, &[(u32, f32)], &mut [f32]) + Sync,
    ) -> Result<()> {
        let width = out.len() / self.vertices.len();
        self.fill_tiles(out, |tile, out| {
            let lists = self.edges(tile, edges.direction())?;
            let rows = self.range(tile).zip(out.chunks_mut(width));
            for ((vertex, out), ends) in rows.zip(lists.offsets.windows(2)) {
                let terms: Vec<(u32, f32)> = (ends[0] as usize..ends[1] as usize)
                    .filter(|&e| {
                        edges.loops == Loops::Keep || (lists.neighbours[e] == vertex) == edges.loops.are_all()
                    })
                    .filter(|&e| edges.edge_type.is_none_or(|wanted| lists.types[e] == wanted))
                    .map(|e| (lists.neighbours[e], if edges.weighted { lists.weights[e] } else { 1.0 }))
                    .chain((edges.loops == Loops::One).then_some((vertex, 1.0)))
                    .collect();
                let skipped = if edges.loops == Loops::Last { terms.len().saturating_sub(1) } else { 0 };
                fill(vertex, &terms[skipped..], out);
            }
            Ok(())
        })
    }

    pub fn row<'m>(&self, matrix: &'m [f32], vertex: u32) -> &'m [f32] {
        let width = matrix.len() / self.vertices.len();
        &matrix[vertex as usize * width..][..width]
    }

    pub fn rows(&self, tile: TileId) -> Rows<'a> {
        let stored = Stored::Tile(self.piece.map_or_else(|| self.range(tile), |it| it.ids.clone()));
        Rows { dataset: self.dataset, stored, vertices: self.part(self.vertices, tile) }
    }

    pub fn part<'m, T>(&self, matrix: &'m [T], tile: TileId) -> &'m [T] {
        let (ids, width) = (self.range(tile), matrix.len() / self.vertices.len());
        &matrix[ids.start as usize * width..ids.end as usize * width]
    }

    /// Waking threads for fewer rows than this costs more than they save.
    pub fn tiles_a_task(&self) -> usize {
        512 / self.dataset.meta().tile_rows
    }

    pub fn fill_tiles(
        &self,
        matrix: &mut [f32],
        fill: impl Fn(TileId, &mut [f32]) -> Result<()> + Sync,
    ) -> Result<()> {
        if self.piece.is_some() {
            return fill(TileId(0), matrix);
        }
        let tile_entries = matrix.len() / self.vertices.len() * self.dataset.meta().tile_rows;
        matrix
            .par_chunks_mut(tile_entries)
            .with_min_len(self.tiles_a_task())
            .enumerate()
            .try_for_each(|(tile, part)| fill(TileId(tile as u32), part))
    }

    pub fn sum_tiles(
        &self,
        blocks: usize,
        add: impl Fn(TileId, &mut [Block]) -> Result<()> + Sync,
    ) -> Result<Vec<Block>> {
        let empty = || vec![Block::zeroed(); blocks];
        (0..self.dataset.meta().tiles())
            .into_par_iter()
            .with_min_len(self.tiles_a_task().max(4))
            .try_fold(empty, |mut sums, tile| add(TileId(tile), &mut sums).map(|()| sums))
            .try_reduce(empty, |mut sums, more| {
                binned::merge(&mut sums, &more);
                Ok(sums)
            })
    }
}

/// A matrix of so many columns, as another type.
pub(crate) fn convert(matrix: &[f32], columns: usize, from: Type, to: Type) -> Cow<'_, [f32]> {
    const ROWS: usize = 512;
    if from == to {
        return matrix.into();
    }
    let mut out = vec![0.0; matrix.len() / from.words(columns) * to.words(columns)];
    let bits = Types { operand: from, result: to }.converted_bits();
    let convert = if to.is_rounded() { Bits::quantize } else { Bits::dequantize };
    if out.len() <= ROWS * to.words(columns) {
        convert(bits, &mut out, matrix, columns);
        return out.into();
    }
    let parts =
        out.par_chunks_mut(ROWS * to.words(columns)).zip(matrix.par_chunks(ROWS * from.words(columns)));
    parts.for_each(|(out, rows)| convert(bits, out, rows, columns));
    out.into()
}

pub(super) fn sum_by_column(out: &mut [f32], messages: &[impl AsRef<[f32]>]) {
    for (column, out) in out.iter_mut().enumerate() {
        let terms = || messages.iter().map(|message| message.as_ref()[column]);
        let scale = terms().map(Scale::holding).max().unwrap_or_default();
        *out = terms().map(|x| i64::from(round(x * scale.factor()))).sum::<i64>() as f32 * scale.unit();
    }
}

fn add_rounded(sums: &mut [i64], row: &[f32], weight: f32, scale: Scale) {
    sums.iter_mut().zip(row).for_each(|(sum, x)| *sum += i64::from(round(x * weight * scale.factor())));
}
