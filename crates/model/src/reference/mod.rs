//! The reference trainer: the tape, run one operation at a time on whole matrices in one process.
//!
//! This defines the bits that every plan must produce. It has no partitions, mirrors, stages or exchanges.

mod formulas;
mod links;
pub mod sampled;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use bytemuck::Zeroable;
use rayon::prelude::*;
use stratum_base::{TileId, lock};
use stratum_graph::sampler::Subgraph;
use stratum_graph::{Dataset, Direction, Likeness, Meta, TileEdges, Vertex};
use stratum_job::{Job, TrainingSpec};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::neighbours::{Scale, round};
use stratum_kernels::quantized::{Bits, errors};
use stratum_kernels::{entries, maximum};

use self::sampled::Sample;
use crate::curves::{Curves, Key};
use crate::links::Links;
use crate::means::{self, Means};
use crate::ops::{Edges, Loops, Op, OpNode, Value};
use crate::precision::{Type, Types};
use crate::rounding::{Gauge, Harm, Rounding, TermBias};
use crate::rows::{self, Context, Rows, Stored};
use crate::{Model, Objective, Optimizer, Packed, Scores, State, Tape, Weights, diverged, shard};

/// A training run on one machine.
pub struct Reference<'a> {
    dataset: &'a Dataset,
    sample: Option<Sample>,
    /// Those of the sample, if there is one.
    vertices: Vec<Vertex>,
    /// A sample's matrices that are free again, by width. Fresh memory would cost as much as the arithmetic on it.
    spare: Mutex<BTreeMap<usize, Vec<Vec<f32>>>>,
    model: &'a Model,
    tape: Tape,
    rounding: Rounding,
    objective: Objective,
    links: Option<Links>,
    optimizer: Optimizer,
    training: TrainingSpec,
    /// The weights and optimizer state so far.
    pub state: State,
    /// Of the latest step.
    pub last_step: crate::StepLog,
}

/// What running a tape gives.
struct Outcome {
    outputs: Vec<f32>,
    gradient: Weights,
    /// The batch's loss, if it is of pairs.
    pairs_loss: Option<f64>,
    /// The sums that the batch's rounding is judged by.
    measured: Vec<Block>,
}

impl<'a> Reference<'a> {
    /// Starts at epoch 0.
    pub fn new(dataset: &'a Dataset, model: &'a Model, job: &Job) -> Result<Self> {
        let mut vertices = vec![Vertex::default(); dataset.meta().vertices as usize];
        dataset.read_vertices(0..vertices.len() as u32, &mut vertices)?;
        let mut this = Self { vertices, ..Self::without_vertices(dataset, model, job)? };
        this.find_masses().map(|()| this)
    }

    fn without_vertices(dataset: &'a Dataset, model: &'a Model, job: &Job) -> Result<Self> {
        let (training, meta) = (job.training.clone(), dataset.meta());
        let objective = Objective::new(meta.labels, &training)?.for_model(model);
        let optimizer = Optimizer::new(&job.optimizer, model, training.batches_per_epoch)?;
        let tape = Tape::for_job(model, &training, meta.labels);
        let state = shard::initial_state(model, job)?.in_parallel();
        let links = match Links::new(model, meta, &training)? {
            Some(links) => Some(links.knowing(Some(&Likeness::of(dataset)?))),
            None => None,
        };
        let rounding = Rounding::of(&tape, 0..model.layers());
        Ok(Self {
            dataset,
            sample: None,
            vertices: Vec::new(),
            spare: Mutex::default(),
            model,
            tape,
            rounding,
            objective,
            links,
            optimizer,
            training,
            state,
            last_step: Default::default(),
        })
    }

    fn find_masses(&mut self) -> Result<()> {
        let blocks = binned::blocks_for(self.training.batches_per_epoch as usize);
        let masses =
            self.sum_tiles(blocks, |tile, sums| self.objective.add_masses(&self.rows(tile), sums))?;
        self.objective.set_masses(&masses);
        Ok(())
    }

    /// Trains on however harmful its rounding is, for those who want only the bits.
    pub fn ignoring_harm(self) -> Self {
        Self { rounding: Rounding::default(), ..self }
    }

    /// A lower bound on the memory that training takes: the weights, their gradient's sums, and the most
    /// matrices that are held at once.
    pub fn least_memory_bytes(model: &Model, training: &TrainingSpec, meta: &Meta) -> u64 {
        let nodes = Tape::for_job(model, training, meta.labels).nodes;
        let mut freed_after = vec![0; nodes.len()];
        for (at, (node, last_use)) in nodes.iter().zip(last_uses(&nodes)).enumerate() {
            freed_after[last_use.max(at)] += node.words();
        }
        let (mut columns, mut most_columns) = (0, 0);
        for (node, freed) in nodes.iter().zip(freed_after) {
            most_columns = most_columns.max(columns + node.width);
            columns = columns + node.words() - freed;
        }
        let entries: usize = model.parameters.iter().map(|parameter| parameter.entries()).sum();
        let summed = model.replicated_of(0..model.layers()).map(|(_, parameter)| parameter.entries()).sum();
        let parameter_bytes = entries * size_of::<f32>() + binned::blocks_for(summed) * size_of::<Block>();
        parameter_bytes as u64 + meta.vertices * (most_columns * size_of::<f32>()) as u64
    }

    /// Trains one more epoch, and returns its loss.
    pub fn train_epoch(&mut self) -> Result<f64> {
        self.train_epoch_showing(|_, _| Ok(()))
    }

    /// The same, and gives `show` each batch's outputs and gradient.
    pub fn train_epoch_showing(
        &mut self,
        mut show: impl FnMut(&[f32], &Weights) -> Result<()>,
    ) -> Result<f64> {
        let mut total = 0.0;
        for _ in 0..self.training.batches_per_epoch {
            let (batch, model) = (self.state.version(), self.model);
            let epoch = self.optimizer.epoch_of(batch);
            let weights = self.state.training_weights(self.training.version_used_by(batch))?;
            let Outcome { outputs, gradient, pairs_loss, measured } =
                self.run(&self.tape.nodes, weights, Some(batch))?;
            show(&outputs, &gradient)?;
            let sums = self.sum_tiles(1, |tile, sums| {
                self.objective.add_loss(self.part(&outputs, tile), &self.rows(tile), batch, sums)
            })?;
            total += pairs_loss.unwrap_or_else(|| self.objective.mean_loss(batch, &sums));
            anyhow::ensure!(total.is_finite(), diverged(model, "the loss", model.layers() - 1, epoch));
            self.rounding.add_harm(Harm::default(), &measured, weights).check_training(
                model,
                &self.training,
                epoch,
            )?;
            gradient.check_finite(model, "gradient", epoch)?;
            let (held, tables) = (self.state.held(), self.state.tables());
            let squares = self.sum_tiles(tables.len(), |tile, sums| {
                for (sum, &table) in sums.iter_mut().zip(tables) {
                    held.add_squares(sum, &gradient[table], self.rows(tile).vertices);
                }
                Ok(())
            })?;
            let clip =
                self.optimizer.clip_factor(&gradient.squares_by_layer(model, 0..model.layers(), &squares));
            self.last_step = self.optimizer.log(model, 0..model.layers(), batch, &gradient);
            self.state.step(model, &self.optimizer, batch, &gradient, clip)?;
        }
        Ok(total / self.training.batches_per_epoch as f64)
    }

    /// What the newest weights give for each vertex.
    pub fn predictions(&self) -> Result<Vec<f32>> {
        let (tape, weights) = (self.tape.evaluating(), self.state.weights(self.state.version())?);
        Ok(self.run(&tape.nodes[..tape.forward], weights, None)?.outputs)
    }

    /// Scores the newest weights.
    pub fn evaluate(&self) -> Result<Scores> {
        let tape = self.tape.evaluating();
        let (weights, epoch) = (
            self.state.weights(self.state.version())?,
            self.state.version() / self.training.batches_per_epoch,
        );
        let Outcome { outputs, .. } = self.run(&tape.nodes[..tape.forward], weights, None)?;
        let (curves, keys) = (Curves::new(self.dataset.meta(), &self.training), Mutex::new(Vec::new()));
        let take = |more: &[Key]| lock(&keys).extend_from_slice(more);
        let areas = || curves.sweep_all(&mut lock(&keys));
        if let Some(links) = &self.links {
            let tally = self.score_pairs(links, weights, &outputs, take)?;
            return links.scores(&tally, &areas(), self.model, epoch);
        }
        let tally = self.sum_tiles(self.objective.score_blocks(), |tile, tally| {
            let (outputs, rows) = (self.part(&outputs, tile), self.rows(tile));
            self.objective.add_keys(curves, outputs, &rows, take)?;
            self.objective.add_scores(outputs, &rows, tally)
        })?;
        self.objective.scores(&tally, &areas(), self.model, epoch)
    }

    fn run(&self, nodes: &[OpNode], weights: &Weights, batch: Option<u64>) -> Result<Outcome> {
        let (model, output) = (self.model, batch.map_or(nodes.len() - 1, |_| self.model.output().0));
        let (last_use, mut means) = (last_uses(nodes), Means::new());
        let (held, mut sums) = (self.state.held(), vec![Vec::new(); model.parameters.len()]);
        for (param, parameter) in model.replicated_of(0..model.layers()) {
            sums[param.0] = vec![Block::zeroed(); binned::blocks_for(parameter.entries())];
        }
        let mut gradient = Weights::zeros(model, 0..model.layers(), held);
        let (mut values, mut pairs_loss) = (Vec::<Vec<f32>>::new(), None);
        let mut measured = vec![Block::zeroed(); self.rounding.blocks()];
        let mut packed =
            Packed::new(nodes.iter().map(|node| Packed::words_for(model, [node])).max().unwrap_or(0))?;

        for (at, node) in nodes.iter().enumerate() {
            let operands = Vec::from_iter(node.inputs.iter().enumerate().map(|(position, input)| {
                let (from, to) = (nodes[input.0].types.result, node.types.input(position));
                convert(&values[input.0], nodes[input.0].width, from, to)
            }));
            let inputs = |tile| Vec::from_iter(operands.iter().map(|operand| self.part(operand, tile)));
            let mut out = self.matrix(node.width);
            if let Some(param) = node.op.gradient_of() {
                let blocks = node.blocks(sums[param.0].len());
                let more = self.sum_tiles(blocks.len(), |tile, sums| {
                    let (mut tile_sum, count) =
                        (vec![0.0; node.entries(weights[param].len()).len()], self.rows(tile).vertices.len());
                    rows::add_gradient(node, &mut tile_sum, &inputs(tile), count);
                    rows::add_tile_sum(node, sums, &tile_sum);
                    Ok(())
                })?;
                binned::merge(&mut sums[param.0][blocks], &more);
            } else if let Some(formula) = node.op.formula() {
                out.fill(0.0);
                packed.fill(model, weights, [node]);
                let (bound, whole) = (
                    formulas::Plain { formula, weights, packed: &packed },
                    Vec::from_iter(operands.iter().map(|it| &it[..])),
                );
                match node.op {
                    Op::Messages(_) => self.send_messages(&mut out, bound, &whole)?,
                    _ => self.return_messages(&mut out, bound, &whole, &mut sums)?,
                }
            } else if let Some(edges) = node.op.edges() {
                let whole = Vec::from_iter(operands.iter().map(|operand| &operand[..]));
                match node.op {
                    _ if node.types.operand.is_rounded() => {
                        let bias = self.sum_rounded(&mut out, node, &whole, edges)?;
                        self.rounding
                            .terms_of(node)
                            .into_iter()
                            .for_each(|it| bias.add_to(&mut measured[it]));
                    }
                    _ if edges.column_scales => self.sum_columns(&mut out, &node.op, &whole, edges)?,
                    Op::Aggregate(_) => self.aggregate(&mut out, whole[0], edges)?,
                    Op::Maximum(_) => self.maximum(&mut out, whole[0], whole[1], edges)?,
                    _ => self.sum_messages(&mut out, &node.op, &whole, edges)?,
                }
                if let (Op::Aggregate(_), &[_, wanted]) = (&node.op, &whole[..]) {
                    let wanted = bytemuck::cast_slice::<_, u32>(wanted).par_chunks(node.width.div_ceil(32));
                    out.par_chunks_mut(node.width).zip(wanted).for_each(|(row, bits)| {
                        let unwanted =
                            row.iter_mut().enumerate().filter(|(c, _)| bits[c / 32] >> (c % 32) & 1 == 0);
                        unwanted.for_each(|(_, x)| *x = 0.0);
                    });
                }
            } else if let Op::Embedding(table) = node.op {
                held.look_up(&mut out, &weights[table], &self.vertices);
            } else if let Op::EmbeddingGradient(table) = node.op {
                held.add_gradient(&mut gradient[table], &operands[0], &self.vertices);
            } else if let (Op::PairGradient, Some(links)) = (&node.op, &self.links) {
                let each = sums.iter_mut().enumerate().filter(|(at, _)| links.reads(crate::Param(*at)));
                let relations = each.map(|(_, sums)| &mut sums[..]).collect();
                pairs_loss = Some(self.differentiate_pairs(
                    links,
                    (weights, batch),
                    &operands[0],
                    &mut out,
                    relations,
                )?);
            } else if node.op == Op::TypeCounts {
                self.fill_tiles(&mut out, |tile, out| {
                    let lists = self.edges(tile, Direction::In)?;
                    rows::count_types(out, &lists, 0..lists.offsets.len() - 1);
                    Ok(())
                })?;
            } else if node.op == Op::Mean {
                let sums = self.sum_tiles(node.width, |tile, sums| {
                    means::add_tile(sums, inputs(tile)[0])?;
                    Ok(())
                })?;
                let mean = means::finish(&sums, self.vertices.len() as u64);
                out.chunks_exact_mut(node.width).for_each(|row| row.copy_from_slice(&mean));
                means.insert(Value(at), mean);
            } else {
                packed.fill(model, weights, [node]);
                let (objective, seed) = (&self.objective, self.training.seed);
                let context = Context { weights, packed: &packed, objective, seed, batch, predicts: false };
                self.fill_tiles(&mut out, |tile, out| {
                    rows::compute(node, out, &inputs(tile), &self.rows(tile), &context)
                })?;
            }
            self.measure(&mut measured, (Value(at), Type::Float32), &out, batch)?;
            values.push(match convert(&out, node.width, Type::Float32, node.types.result) {
                Cow::Borrowed(_) => out,
                Cow::Owned(rounded) => {
                    self.measure(&mut measured, (Value(at), node.types.result), &rounded, batch)?;
                    rounded
                }
            });
            for input in node.inputs.iter().filter(|input| last_use[input.0] == at && input.0 != output) {
                self.free(std::mem::take(&mut values[input.0]));
            }
        }
        let outputs = values.swap_remove(output);
        values.into_iter().for_each(|matrix| self.free(matrix));
        for (param, _) in model.replicated_of(0..model.layers()) {
            gradient.finish_gradient(param, &sums[param.0]);
        }
        if batch.is_some() {
            means::track(&mut gradient, model, &means);
            if self.sample.is_some() {
                sampled::keep_unmeasured(&mut gradient, model, weights, &means, self.vertices.len());
            }
        }
        Ok(Outcome { outputs, gradient, pairs_loss, measured })
    }

    /// A matrix to be overwritten. It has zeros, unless it is a sample's.
    fn matrix(&self, width: usize) -> Vec<f32> {
        let Some(sample) = &self.sample else { return vec![0.0; self.vertices.len() * width] };
        let spare = lock(&self.spare).get_mut(&width).and_then(Vec::pop);
        let mut matrix = spare.unwrap_or_else(|| Vec::with_capacity(sample.most_rows * width));
        matrix.resize(self.vertices.len() * width, 0.0);
        matrix
    }

    fn free(&self, matrix: Vec<f32>) {
        if self.sample.is_some() && !matrix.is_empty() {
            lock(&self.spare).entry(matrix.len() / self.vertices.len()).or_default().push(matrix);
        }
    }

    /// Shows a batch's `matrix` to the gauge that reads that value in that type, if any does.
    fn measure(
        &self,
        measured: &mut [Block],
        (value, held): (Value, Type),
        matrix: &[f32],
        batch: Option<u64>,
    ) -> Result<()> {
        let Some(gauge) = batch.and(self.rounding.gauge_of(value, held)) else { return Ok(()) };
        let sums = self.sum_tiles(gauge.blocks().len(), |tile, sums| {
            let mut tile_sums = vec![0.0; gauge.sums()];
            gauge.add_rows(&mut tile_sums, self.part(matrix, tile));
            Gauge::add_tile(sums, &tile_sums);
            Ok(())
        })?;
        measured[gauge.blocks()].copy_from_slice(&sums);
        Ok(())
    }

    /// Each vertex rounds its terms to a scale set by the largest, and adds them as integers.
    fn aggregate(&self, out: &mut [f32], x: &[f32], edges: Edges) -> Result<()> {
        let mut peaks = vec![0.0; self.vertices.len()];
        self.fill_tiles(&mut peaks, |tile, peaks| {
            entries::peaks(peaks, self.part(x, tile));
            Ok(())
        })?;
        if self.sample.is_some() && edges.are_plain() && !edges.loops.are_all() {
            return self.aggregate_quickly(out, x, &peaks, edges);
        }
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
            let rows = self.tile_range(tile).zip(out.chunks_mut(width));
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

    fn row<'m>(&self, matrix: &'m [f32], vertex: u32) -> &'m [f32] {
        let width = matrix.len() / self.vertices.len();
        &matrix[vertex as usize * width..][..width]
    }

    fn rows(&self, tile: TileId) -> Rows<'_> {
        let stored = match &self.sample {
            Some(Sample { graph, .. }) => Stored::Memory {
                features: self.part(&graph.features, tile),
                labels: self.part(&graph.labels, tile),
            },
            None => Stored::Tile(self.tile_range(tile)),
        };
        Rows { dataset: self.dataset, stored, vertices: self.part(&self.vertices, tile) }
    }

    fn edges(&self, tile: TileId, direction: Direction) -> Result<Cow<'_, TileEdges>> {
        if let Some(sample) = &self.sample {
            return Ok(Cow::Borrowed(&sample.graph.tiles(direction)[tile.index()]));
        }
        let mut lists = TileEdges::default();
        self.dataset.read_edges(tile, direction, &mut lists).map(|()| Cow::Owned(lists))
    }

    fn tile_rows(&self) -> usize {
        if self.sample.is_some() { Subgraph::TILE_ROWS } else { self.dataset.meta().tile_rows }
    }

    fn tile_range(&self, tile: TileId) -> Range<u32> {
        let first = tile.index() * self.tile_rows();
        first as u32..self.vertices.len().min(first + self.tile_rows()) as u32
    }

    fn part<'m, T>(&self, matrix: &'m [T], tile: TileId) -> &'m [T] {
        let (ids, width) = (self.tile_range(tile), matrix.len() / self.vertices.len());
        &matrix[ids.start as usize * width..ids.end as usize * width]
    }

    /// Waking threads for fewer rows than this costs more than they save. Between a sample's operations they do not sleep.
    fn tiles_a_task(&self) -> usize {
        if self.sample.is_some() { 1 } else { 512 / self.tile_rows() }
    }

    fn fill_tiles(
        &self,
        matrix: &mut [f32],
        fill: impl Fn(TileId, &mut [f32]) -> Result<()> + Sync,
    ) -> Result<()> {
        let tile_entries = matrix.len() / self.vertices.len() * self.tile_rows();
        matrix
            .par_chunks_mut(tile_entries)
            .with_min_len(self.tiles_a_task())
            .enumerate()
            .try_for_each(|(tile, part)| fill(TileId(tile as u32), part))
    }

    fn sum_tiles(
        &self,
        blocks: usize,
        add: impl Fn(TileId, &mut [Block]) -> Result<()> + Sync,
    ) -> Result<Vec<Block>> {
        let empty = || vec![Block::zeroed(); blocks];
        (0..self.vertices.len().div_ceil(self.tile_rows()) as u32)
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
fn convert(matrix: &[f32], columns: usize, from: Type, to: Type) -> Cow<'_, [f32]> {
    const ROWS: usize = 512;
    if from == to {
        return matrix.into();
    }
    let mut out = vec![0.0; matrix.len() / from.words(columns) * to.words(columns)];
    let bits = Types { operand: from, result: to }.converted_bits();
    let convert = if to.is_rounded() { Bits::quantize } else { Bits::dequantize };
    let parts =
        out.par_chunks_mut(ROWS * to.words(columns)).zip(matrix.par_chunks(ROWS * from.words(columns)));
    parts.for_each(|(out, rows)| convert(bits, out, rows, columns));
    out.into()
}

/// For each value, the last of `nodes` that reads it.
fn last_uses(nodes: &[OpNode]) -> Vec<usize> {
    let mut last_use = vec![0; nodes.len()];
    for (at, node) in nodes.iter().enumerate() {
        node.inputs.iter().for_each(|input| last_use[input.0] = at);
    }
    last_use
}

fn sum_by_column(out: &mut [f32], messages: &[impl AsRef<[f32]>]) {
    for (column, out) in out.iter_mut().enumerate() {
        let terms = || messages.iter().map(|message| message.as_ref()[column]);
        let scale = terms().map(Scale::holding).max().unwrap_or_default();
        *out = terms().map(|x| i64::from(round(x * scale.factor()))).sum::<i64>() as f32 * scale.unit();
    }
}

fn add_rounded(sums: &mut [i64], row: &[f32], weight: f32, scale: Scale) {
    sums.iter_mut().zip(row).for_each(|(sum, x)| *sum += i64::from(round(x * weight * scale.factor())));
}
