//! Sampled steps: the reference, run on one small subgraph after another, makes epoch 0.
//!
//! They take the job's optimizer at a pace of their own, and leave only weights behind. They are in float32 and never
//! stale, whatever the exact epochs are.

use std::collections::BTreeMap;
use std::fmt::Display;

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, Diverged, bad_input};
use stratum_graph::Meta;
use stratum_graph::sampler::{Sampler, Source, Subgraph};
use stratum_job::{Job, OptimizerKind, OptimizerSpec, ParamGroup, TrainingSpec};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::computes_known_bits;
use stratum_kernels::neighbours::{NARROW_TERMS, Scale, Sources, add_to_wide};

use super::{Reference, last_uses};
use crate::graph::Role;
use crate::means::Means;
use crate::ops::{Edges, Loops, Op, Value};
use crate::twice::differed;
use crate::{Model, Optimizer, State, Tape, Weights, shard};

/// The learning rate rises over so many steps, and falls to zero over this last share of them.
const WARMUP_STEPS: f64 = 5.0;
const FALLING_SHARE: f64 = 0.7;

/// SOAP refreshes its bases no more often than this, as that takes about as long as a step.
const REFRESH_STEPS: u64 = 10;

/// Refuses what sampled steps cannot train.
pub fn check(model: &Model, training: &TrainingSpec, meta: &Meta) -> Result<()> {
    if training.sampled_steps == 0 {
        return Ok(());
    }
    if meta.pairs.is_some() {
        bad_input!(
            "[training] sampled_steps cannot learn from pairs, which this dataset predicts: leave it out"
        );
    }
    if let Some(table) = model.tables().first() {
        bad_input!(
            "[training] sampled_steps cannot train learned embeddings, and the model has {}: leave it out",
            model.parameters[table.0].name
        );
    }
    Ok(())
}

/// Takes the job's sampled steps on all cores, and returns the state of epoch 0. After each, `go_on` is told how many
/// are done, and the loss on the last one's subgraph. It fails with [`Corrupt`] if a bit has flipped.
pub fn take(
    source: Source,
    model: &Model,
    job: &Job,
    mut go_on: impl FnMut(u64, f64) -> Result<()> + Send,
) -> Result<State> {
    let (steps, rows) = (job.training.sampled_steps, job.training.sampled_rows());
    let at_once = Sampler::steps_at_once(source.dataset.meta(), rows);
    // A thread of the pool hands work to the others far sooner than one outside it.
    rayon::scope(|_| {
        let (mut one, mut other) = (Replica::new(source, model, job)?, Replica::new(source, model, job)?);
        for first in (0..steps).step_by(at_once as usize) {
            // These take turns, so that what is fetched is fetched once.
            let group = first..steps.min(first + at_once);
            let subgraphs = one.sampler.draw(group.clone())?.into_iter().zip(other.sampler.draw(group)?);
            for (step, (ours, theirs)) in (first..).zip(subgraphs) {
                let outcomes = rayon::join(|| one.step(step, ours), || other.step(step, theirs));
                let what = format!("sampled step {}", step + 1);
                let (loss, _) = agreed(&what, outcomes, |&(loss, digest)| (loss.to_bits(), digest))?;
                // A processor that always slips would do so in both.
                let is_sound = rayon::broadcast(|_| computes_known_bits()).into_iter().all(|it| it);
                ensure!(is_sound, hosts_fault("the known bits came out wrong"));
                go_on(step + 1, loss)?;
            }
        }
        agreed("the result of the sampled steps", (one.finish(), other.finish()), State::digest)
    })
}

/// One of the two trainers that take every step side by side. They share nothing that either of them makes, so they
/// differ only if a bit has flipped. See journal/sampled-steps.md.
struct Replica<'a> {
    job: &'a Job,
    optimizer: OptimizerSpec,
    sampler: Sampler<'a>,
    reference: Reference<'a>,
}

impl<'a> Replica<'a> {
    fn new(source: Source<'a>, model: &'a Model, job: &'a Job) -> Result<Self> {
        let (own, training) = (for_steps(job), &job.training);
        let sampler = Sampler::new(source, training.seed, training.sampled_rows())?;
        let reference = Reference::without_vertices(source.dataset, model, &own)?;
        Ok(Self { job, optimizer: own.optimizer, sampler, reference })
    }

    /// Returns the loss, and the digest of the state that the step leaves.
    fn step(&mut self, step: u64, subgraph: Subgraph) -> Result<(f64, u64)> {
        let Self { job: Job { training, .. }, optimizer, reference, .. } = self;
        reference.optimizer =
            Optimizer::new(&paced(optimizer, step, training.sampled_steps), reference.model, 1)?;
        let loss = reference.train_on(subgraph, training.sampled_rows());
        Ok((loss.map_err(|error| in_step(error, step + 1))?, reference.state.digest()))
    }

    fn finish(self) -> Result<State> {
        let (model, state) = (self.reference.model, &self.reference.state);
        let weights = state.weights(state.version())?.clone();
        drop(self.reference);
        Ok(shard::initial_state(model, self.job)?.starting_from(model, &weights))
    }
}

/// What both replicas made of something. An error of only one is a flipped bit too, even if it says that the loss diverged.
fn agreed<T, K: PartialEq>(what: &str, outcomes: (Result<T>, Result<T>), key: impl Fn(&T) -> K) -> Result<T> {
    match outcomes {
        (Ok(one), Ok(other)) if key(&one) == key(&other) => Ok(one),
        (Err(one), Err(other)) if one.to_string() == other.to_string() => Err(one),
        _ => Err(hosts_fault(differed(what)).into()),
    }
}

/// Unlike the other [`Corrupt`] errors of the steps, which name a damaged file of the dataset.
fn hosts_fault(what: impl Display) -> Corrupt {
    Corrupt(format!(
        "{what}, so this host's memory or processor made an error (if that recurs, use another host)"
    ))
}

/// The most memory that [`take`] needs on so many `threads`, if no tile's edges take more than `tile_bytes`.
pub fn memory_bytes(model: &Model, job: &Job, meta: &Meta, tile_bytes: u64, threads: u64) -> u64 {
    let (own, rows) = (for_steps(job), job.training.sampled_rows());
    let steps = Sampler::steps_at_once(meta, rows).min(job.training.sampled_steps);
    let (nodes, most_rows) =
        (Tape::for_job(model, &own.training, meta.labels).nodes, Sampler::most_rows(meta, rows));

    // A matrix that is no longer needed is kept for the next of its width. The outputs are held to the end.
    let (mut widths, last_use) = (BTreeMap::<usize, [u64; 2]>::new(), last_uses(&nodes));
    for (at, node) in nodes.iter().enumerate() {
        let [held, most] = widths.entry(node.width).or_default();
        (*held, *most) = (*held + 1, (*held + 1).max(*most));
        let inputs = std::collections::BTreeSet::from_iter(node.inputs.iter().map(|input| input.0));
        for input in inputs.into_iter().filter(|&it| last_use[it] == at && it != model.output().0) {
            widths.entry(nodes[input].width).or_default()[0] -= 1;
        }
    }
    let matrices = 4 * most_rows as u64 * widths.iter().map(|(&width, it)| width as u64 * it[1]).sum::<u64>();

    let entries = || model.parameters.iter().map(|it| it.entries());
    let summed = |entries: usize| (4 * entries + binned::blocks_for(entries) * size_of::<Block>()) as u64;
    let preconditioners = Optimizer::preconditioners(&job.optimizer, model, 0..model.layers());
    let state_words = State::sets(&job.optimizer, job.training.staleness) * entries().sum::<usize>() as u64
        + preconditioners.iter().map(|it| it.1 as u64).sum::<u64>();
    // Each thread has sums of its own, its optimizer's buffers, and the messages to one vertex.
    let on_edges = nodes.iter().filter(|it| it.op.crosses_edges()).map(|it| it.width).max().unwrap_or(0);
    let buffers = Optimizer::buffer_bytes(&job.optimizer, model, 0..model.layers()).iter().sum::<u64>();
    let of_thread = 3 * summed(entries().max().unwrap_or(0)) + buffers + 8 * (most_rows * on_edges) as u64;

    let sampler = Sampler::memory_bytes(meta, rows, steps, tile_bytes);
    // There are two replicas, and a thread that waits in one may work for the other.
    2 * (sampler + matrices + 4 * state_words + entries().map(summed).sum::<u64>() + threads * of_thread)
}

/// The job whose epochs are the steps.
fn for_steps(job: &Job) -> Job {
    let TrainingSpec { seed, ref class_weights, .. } = job.training;
    let training = TrainingSpec { seed, class_weights: class_weights.clone(), ..TrainingSpec::default() };
    let mut optimizer = OptimizerSpec { schedule: None, warmup_epochs: 0, ..job.optimizer.clone() };
    optimizer.groups.iter_mut().chain(&mut optimizer.adamw).for_each(|group| group.schedule = None);
    if optimizer.kind == OptimizerKind::Soap {
        optimizer.precondition_frequency = Some(optimizer.precondition_frequency().max(REFRESH_STEPS));
    }
    Job { training, optimizer, ..job.clone() }
}

/// The optimizer of one of so many `steps`.
fn paced(spec: &OptimizerSpec, step: u64, steps: u64) -> OptimizerSpec {
    let falling = (steps - step) as f64 / (FALLING_SHARE * steps as f64);
    let (share, mut spec) = (((step + 1) as f64 / WARMUP_STEPS).min(falling).min(1.0), spec.clone());
    let own = spec.groups.iter_mut().chain(&mut spec.adamw).filter_map(|ParamGroup { lr, .. }| lr.as_mut());
    own.chain([&mut spec.lr]).for_each(|lr| *lr *= share);
    spec
}

/// The reference takes each step for an epoch.
fn in_step(error: anyhow::Error, step: u64) -> anyhow::Error {
    let Some(Diverged(text)) = error.downcast_ref() else { return error };
    let text = text.replacen(&format!("epoch {step}"), &format!("sampled step {step}"), 1);
    Diverged(text.replacen("the epoch was not saved", "the run has not begun", 1)).into()
}

/// Has a step leave out each update of a running statistic that its subgraph, of so many `vertices`, could not measure.
///
/// That takes two vertices, as in torch, and a subgraph may have fewer of a rare kind. The statistic's old value then
/// stands in for that mean, so a BatchNorm that several kinds share still follows the others.
pub(super) fn keep_unmeasured(
    gradient: &mut Weights,
    model: &Model,
    weights: &Weights,
    means: &Means,
    vertices: usize,
) {
    let is_measured = |mean: Value| {
        share_of_vertices(model, mean).is_none_or(|share| (means[&share][0] * vertices as f32).round() >= 2.0)
    };
    for (param, parameter) in model.parameters_of(0..model.layers()) {
        let Role::Running { means: followed, .. } = &parameter.role else { continue };
        if followed.iter().all(|&(mean, _)| is_measured(mean)) {
            continue;
        }
        let rows = Vec::from_iter(followed.iter().map(|&(mean, share)| {
            (share, if is_measured(mean) { &means[&mean][..] } else { &weights[param][..] })
        }));
        for (column, entry) in gradient[param].iter_mut().enumerate() {
            *entry = rows.iter().map(|(share, row)| share * row[column]).sum();
        }
    }
}

/// If `mean` is over only some of the vertices, the value that holds their share of all.
///
/// The tracer's `mean_of_vertices` writes such a mean as `mean(select(x / share, 0, mask))`, with `share = mean(mask)`.
fn share_of_vertices(model: &Model, mean: Value) -> Option<Value> {
    let node = |value: Value| &model.nodes[value.0];
    let rows = node(node(mean).inputs[0]);
    let (Op::Select, &[_, others, bits]) = (&rows.op, &rows.inputs[..]) else { return None };
    let &chosen = node(bits).inputs.first().filter(|_| node(others).op == Op::Constant(0.0))?;
    let mask = if node(chosen).op == Op::Spread { node(chosen).inputs[0] } else { chosen };
    model.nodes.iter().position(|it| it.op == Op::Mean && it.width == 1 && it.inputs == [mask]).map(Value)
}

/// The subgraph that the reference is at, in place of its dataset.
pub(super) struct Sample {
    pub graph: Subgraph,
    /// Every matrix has room for so many, so that it serves the next subgraph too.
    pub most_rows: usize,
}

impl Reference<'_> {
    /// Takes one step on a subgraph that was drawn for so many `rows`, and returns its loss.
    pub(super) fn train_on(&mut self, mut graph: Subgraph, rows: usize) -> Result<f64> {
        self.vertices = std::mem::take(&mut graph.vertices);
        self.sample = Some(Sample { graph, most_rows: Sampler::most_rows(self.dataset.meta(), rows) });
        self.find_masses()?;
        self.train_epoch()
    }

    /// [`Self::aggregate`] by the nodes' kernel, for edges that [`Edges::are_plain`]. The exact reference does without
    /// it, so that it can check that kernel.
    pub(super) fn aggregate_quickly(
        &self,
        out: &mut [f32],
        x: &[f32],
        peaks: &[f32],
        edges: Edges,
    ) -> Result<()> {
        let width = out.len() / self.vertices.len();
        self.fill_tiles(out, |tile, out| {
            let (lists, ids) = (self.edges(tile, edges.direction())?, self.tile_range(tile));
            let (mut list, mut spans) = (Vec::with_capacity(lists.neighbours.len() + ids.len()), Vec::new());
            for (row, vertex) in ids.enumerate() {
                let (start, all) = (list.len(), &lists.neighbours[lists.span(row)]);
                match edges.loops == Loops::Keep || self.vertices[vertex as usize].self_loops == 0 {
                    true => list.extend_from_slice(all),
                    false => list.extend(all.iter().filter(|&&it| it != vertex)),
                }
                list.extend((edges.loops == Loops::One).then_some(vertex));
                spans.push(start..list.len());
            }
            let (mut scales, sources) =
                (vec![Scale::default(); spans.len()], Sources { rows: x, list: &list });
            Scale::fit_each(&mut scales, peaks, &list, spans.iter().cloned());
            let (mut narrow, mut wide) = (vec![0; width], vec![0; width]);
            for ((out, span), scale) in out.chunks_mut(width).zip(spans).zip(scales) {
                if span.len() <= NARROW_TERMS {
                    sources.sum(&mut narrow, span, scale, None);
                    let sums = narrow.iter().map(|&sum| sum as f32 * scale.unit());
                    out.iter_mut().zip(sums).for_each(|(out, sum)| *out = sum);
                    continue;
                }
                wide.fill(0);
                for first in span.clone().step_by(NARROW_TERMS) {
                    sources.sum(&mut narrow, first..span.end.min(first + NARROW_TERMS), scale, None);
                    add_to_wide(&mut wide, &narrow);
                }
                out.iter_mut().zip(&wide).for_each(|(out, &sum)| *out = sum as f32 * scale.unit());
            }
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use stratum_graph::Vertex;
    use stratum_graph::testing::InMemoryGraph;

    use super::*;

    #[test]
    fn a_replica_that_alone_diverges_has_a_flipped_bit() {
        let diverged = || Err::<u64, _>(anyhow::Error::from(Diverged("the loss is NaN".into())));
        let error = |outcomes| agreed("it", outcomes, |&it| it).unwrap_err();
        assert!(error((diverged(), diverged())).is::<Diverged>());
        for outcomes in [(diverged(), Ok(1)), (Ok(1), diverged()), (Ok(1), Ok(3))] {
            assert!(error(outcomes).is::<Corrupt>());
        }
    }

    #[test]
    fn a_subgraph_of_all_vertices_gives_the_exact_outputs_twice_over() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let dataset = InMemoryGraph::awkward(0).import(folder.path())?;
        let source = Source { dataset: &dataset, fetch: &|_| Ok(()), labelled: Vertex::TRAIN };
        let rows = dataset.meta().vertices as usize;
        let whole = source.neighbourhood(&Vec::from_iter(0..rows as u32), &[], 0)?;
        for kind in ["gcn", "gcnii", "sage"] {
            let text = serde_json::json!({
                "dataset": "-", "run": "-", "model": { "kind": kind, "dropout": 0.3 }, "optimizer": { "lr": 0.0 },
            });
            let job: Job = serde_json::from_value(text)?;
            let model = Model::for_job(&job, dataset.meta())?;
            let mut exact = Reference::new(&dataset, &model, &job)?;
            let mut sampled = Reference::without_vertices(&dataset, &model, &job)?;
            // The second step has the first one's matrices.
            for _ in 0..2 {
                let losses = [exact.train_epoch()?, sampled.train_on(whole.clone(), rows)?];
                assert!((losses[0] / losses[1] - 1.0).abs() < 1e-6, "{kind}: {losses:?}");
                assert_eq!(exact.last_step, sampled.last_step);
                assert!(exact.predictions()? == sampled.predictions()?, "{kind}");
            }
        }
        Ok(())
    }

    #[test]
    fn a_bit_that_flips_in_a_subgraph_is_caught() {
        let folder = tempfile::tempdir().unwrap();
        let dataset = InMemoryGraph::awkward(0).import(folder.path()).unwrap();
        let source = Source { dataset: &dataset, fetch: &|_| Ok(()), labelled: Vertex::TRAIN };
        let rows = dataset.meta().vertices as usize;
        let training = serde_json::json!({ "sampled_steps": 1, "sampled_rows": rows });
        let job = serde_json::json!({ "dataset": "-", "run": "-", "model": {}, "training": training });
        let job: Job = serde_json::from_value(job).unwrap();
        let model = Model::for_job(&job, dataset.meta()).unwrap();
        let step = |graph| Replica::new(source, &model, &job)?.step(0, graph);

        let mut graph = source.neighbourhood(&Vec::from_iter(0..rows as u32), &[], 0).unwrap();
        let sound = step(graph.clone()).unwrap();
        let labelled = graph.vertices.iter().position(|it| it.split & Vertex::TRAIN != 0).unwrap();
        let entry = labelled * graph.features.len() / rows;
        graph.features[entry] = -graph.features[entry];
        let outcomes = (Ok(sound), Ok(step(graph).unwrap()));
        assert!(agreed("it", outcomes, |it| it.1).unwrap_err().is::<Corrupt>());
    }
}
