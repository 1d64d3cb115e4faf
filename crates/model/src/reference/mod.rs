//! The reference trainer: the tape, run one operation at a time on whole matrices in one process.
//!
//! This defines the bits that every plan must produce. It has no partitions, mirrors, stages or exchanges.

mod formulas;
pub(crate) mod graph;
mod links;

use std::borrow::Cow;
use std::sync::Mutex;

use anyhow::Result;
use bytemuck::Zeroable;
use stratum_base::lock;
use stratum_graph::{Dataset, Meta, Vertex};
use stratum_job::{Job, TrainingSpec};
use stratum_kernels::binned::{self, Block};

use self::graph::{Graph, convert};
use crate::curves::{Curves, Key};
use crate::links::Links;
use crate::means::{self, Means};
use crate::ops::{Op, OpNode, Value};
use crate::precision::Type;
use crate::rounding::{Gauge, Harm, Rounding};
use crate::rows::{self, Context};
use crate::shadow::{Batch, Piece, Shadow};
use crate::{Model, Objective, Optimizer, Packed, Scores, State, Tape, Weights, diverged, shard};

/// A training run on one machine.
pub struct Reference<'a> {
    dataset: &'a Dataset,
    vertices: Vec<Vertex>,
    model: &'a Model,
    tape: Tape,
    rounding: Rounding,
    shadow: Shadow,
    pieces: Vec<Piece>,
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
    means: Means,
}

impl<'a> Reference<'a> {
    /// Starts at epoch 0.
    pub fn new(dataset: &'a Dataset, model: &'a Model, job: &Job) -> Result<Self> {
        let (training, meta) = (job.training.clone(), dataset.meta());
        let mut vertices = vec![Vertex::default(); meta.vertices as usize];
        dataset.read_vertices(0..meta.vertices as u32, &mut vertices)?;
        let objective = Objective::new(meta.labels, &training)?.for_model(model);
        let optimizer = Optimizer::new(&job.optimizer, model, training.batches_per_epoch)?;
        let tape = Tape::for_job(model, &training, meta.labels);
        let state = shard::initial_state(model, job)?;
        let links = Links::new(model, meta, &training)?;
        let rounding = Rounding::of(&tape, 0..model.layers());
        let shadow = Shadow::of(model, &tape, 0..model.layers());
        let mut this = Self {
            dataset,
            vertices,
            model,
            tape,
            rounding,
            pieces: shadow.pieces(dataset, |_| true)?,
            shadow,
            objective,
            links,
            optimizer,
            training,
            state,
            last_step: Default::default(),
        };

        let blocks = binned::blocks_for(this.training.batches_per_epoch as usize);
        let masses = this
            .graph()
            .sum_tiles(blocks, |tile, sums| this.objective.add_masses(&this.graph().rows(tile), sums))?;
        this.objective.set_masses(&masses);
        Ok(this)
    }

    /// Trains on however harmful its rounding is, for those who want only the bits.
    pub fn ignoring_harm(self) -> Self {
        Self { rounding: Rounding::default(), pieces: Vec::new(), ..self }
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
            let Outcome { outputs, gradient, pairs_loss, mut measured, means } =
                self.run(&self.tape.nodes, weights, Some(batch))?;
            show(&outputs, &gradient)?;
            let sums = self.graph().sum_tiles(1, |tile, sums| {
                self.objective.add_loss(
                    self.graph().part(&outputs, tile),
                    &self.graph().rows(tile),
                    batch,
                    sums,
                )
            })?;
            let loss = pairs_loss.unwrap_or_else(|| self.objective.mean_loss(batch, &sums));
            total += loss;
            anyhow::ensure!(total.is_finite(), diverged(model, "the loss", model.layers() - 1, epoch));
            let (dataset, held, objective, seed) =
                (self.dataset, self.state.held(), &self.objective, self.training.seed);
            let given = Batch { dataset, model, weights, held, means: &means, objective, seed, batch };
            let shadowed =
                self.shadow.run(&self.pieces, &[], given, &mut Packed::new(self.shadow.packed_words())?)?;
            self.rounding.add_errors(&mut measured, &self.shadow.errors(&shadowed, dataset.meta(), loss));
            self.rounding.add_harm(Harm::default(), &measured, weights).check_training(
                model,
                &self.training,
                epoch,
            )?;
            gradient.check_finite(model, "gradient", epoch)?;
            let (held, tables) = (self.state.held(), self.state.tables());
            let squares = self.graph().sum_tiles(tables.len(), |tile, sums| {
                for (sum, &table) in sums.iter_mut().zip(tables) {
                    held.add_squares(sum, &gradient[table], self.graph().rows(tile).vertices);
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
        let tally = self.graph().sum_tiles(self.objective.score_blocks(), |tile, tally| {
            let (outputs, rows) = (self.graph().part(&outputs, tile), self.graph().rows(tile));
            self.objective.add_keys(curves, outputs, &rows, take)?;
            self.objective.add_scores(outputs, &rows, tally)
        })?;
        self.objective.scores(&tally, &areas(), self.model, epoch)
    }

    fn graph(&self) -> Graph<'_> {
        Graph { dataset: self.dataset, vertices: &self.vertices, piece: None }
    }

    fn run(&self, nodes: &[OpNode], weights: &Weights, batch: Option<u64>) -> Result<Outcome> {
        let (model, output) = (self.model, batch.map_or(nodes.len() - 1, |_| self.model.output().0));
        let (graph, last_use, mut means) = (self.graph(), last_uses(nodes), Means::new());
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
            let whole = Vec::from_iter(operands.iter().map(|operand| &operand[..]));
            let inputs = |tile| Vec::from_iter(whole.iter().map(|operand| graph.part(operand, tile)));
            let mut out = vec![0.0; self.vertices.len() * node.width];
            if let Some(param) = node.op.gradient_of() {
                let blocks = node.blocks(sums[param.0].len());
                let more = self.graph().sum_tiles(blocks.len(), |tile, sums| {
                    let (mut tile_sum, count) = (
                        vec![0.0; node.entries(weights[param].len()).len()],
                        self.graph().rows(tile).vertices.len(),
                    );
                    rows::add_gradient(node, &mut tile_sum, &inputs(tile), count);
                    rows::add_tile_sum(node, sums, &tile_sum);
                    Ok(())
                })?;
                binned::merge(&mut sums[param.0][blocks], &more);
            } else if let Op::MessagesGradient(formula) = &node.op {
                packed.fill(model, weights, [node]);
                let bound = formulas::Plain { formula, weights, packed: &packed };
                graph.return_messages(&mut out, bound, &whole, &mut sums)?;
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
            } else if node.op == Op::Mean {
                let sums = self.graph().sum_tiles(node.width, |tile, sums| {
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
                let bias = graph.compute(node, &mut out, &whole, &context)?;
                self.rounding.terms_of(node).into_iter().for_each(|it| bias.add_to(&mut measured[it]));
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
                values[input.0] = Vec::new();
            }
        }
        for (param, _) in model.replicated_of(0..model.layers()) {
            gradient.finish_gradient(param, &sums[param.0]);
        }
        if batch.is_some() {
            means::track(&mut gradient, model, &means);
        }
        Ok(Outcome { outputs: values.swap_remove(output), gradient, pairs_loss, measured, means })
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
        let sums = self.graph().sum_tiles(gauge.blocks().len(), |tile, sums| {
            let mut tile_sums = vec![0.0; gauge.sums()];
            gauge.add_rows(&mut tile_sums, self.graph().part(matrix, tile));
            Gauge::add_tile(sums, &tile_sums);
            Ok(())
        })?;
        measured[gauge.blocks()].copy_from_slice(&sums);
        Ok(())
    }
}

/// For each value, the last of `nodes` that reads it.
fn last_uses(nodes: &[OpNode]) -> Vec<usize> {
    let mut last_use = vec![0; nodes.len()];
    for (at, node) in nodes.iter().enumerate() {
        node.inputs.iter().for_each(|input| last_use[input.0] = at);
    }
    last_use
}
