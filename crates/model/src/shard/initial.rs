//! Epoch 0, which is made a piece at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Seek;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use safetensors::Dtype;
use stratum_base::{BadInput, bad_input, progress};
use stratum_job::Job;

use super::{term, write_state};
use crate::graph::Model;
use crate::ops::Param;
use crate::optimizer::Optimizer;
use crate::state::{MOMENT, PRECONDITIONER, State, tensor_name};
use crate::tables::HeldRows;
use crate::tensor_file::{self, IDS, Sink, Tensor, TensorFile, in_pieces};
use crate::weights::{Weights, random_entry};

/// Tables of `n * n` times so many bytes are cut into `n` shards, so that both their number and their size stay modest.
const SHARD_UNIT_BYTES: usize = 256 << 10;

/// If they are cut at all, it is into enough for a small cluster to share them evenly.
const FEWEST_PARTS: usize = 16;

/// The weights of epoch 0: random ones, or those of the job's `initial_weights`.
pub struct Initial<'a> {
    model: &'a Model,
    job: &'a Job,
    given: Option<TensorFile>,
}

impl<'a> Initial<'a> {
    /// Fails with [`BadInput`] if the job's `initial_weights` are not this model's.
    pub fn open(model: &'a Model, job: &'a Job) -> Result<Self> {
        let open = |path: &PathBuf| {
            open_given(path, model, job)
                .map_err(|error| BadInput(format!("[model] initial_weights {}: {error}", path.display())))
        };
        Ok(Self { model, job, given: job.model.initial_weights.as_ref().map(open).transpose()? })
    }

    /// Writes the shards of epoch 0 one after another to an empty file, without syncing it, and returns where each is.
    /// The first has the replicated parameters, and each other a range of the tables' rows, unless those are few.
    pub fn write(&self, mut file: &File) -> Result<Vec<Range<u64>>> {
        let (model, rows) = (self.model, self.model.table_rows());
        let (in_first, rows_each) = self.rows_in_a_shard().map_or((rows, 1), |each| (0, each));
        self.write_first(file, &self.state(Weights::zero_rows, HeldRows::between(0..in_first))?)?;
        let mut ends = vec![0, file.stream_position()?];
        for first in (in_first..rows).step_by(rows_each) {
            let held = HeldRows::between(first..rows.min(first + rows_each));
            write_state(file, model, &self.state(Weights::zero_rows, held)?, false)?;
            ends.push(file.stream_position()?);
        }
        Ok(ends.windows(2).map(|ends| ends[0]..ends[1]).collect())
    }

    /// How many of the tables' rows go into one shard, unless they are too few to be cut.
    pub(super) fn rows_in_a_shard(&self) -> Option<usize> {
        let (model, Job { optimizer, training, .. }) = (self.model, self.job);
        let entries: usize = model.tables().iter().map(|table| model.parameters[table.0].entries()).sum();
        let parts =
            (4 * entries * State::sets(optimizer, training.staleness) as usize / SHARD_UNIT_BYTES).isqrt();
        (parts > 1).then(|| model.table_rows().div_ceil(parts.max(FEWEST_PARTS)))
    }

    /// Writes the replicated parameters, and some `rows`.
    fn write_first(&self, file: &File, rows: &State) -> Result<()> {
        let (model, ids) = (self.model, rows.held().ids());
        let stream = |source: &Source, sink: Sink| match *source {
            Source::First(param) => in_pieces(
                model.parameters[param.0].entries(),
                |first, piece| self.fill(param, first, piece),
                sink,
            ),
            Source::Zeros(entries) => in_pieces(entries, |_, _| Ok(()), sink),
            Source::Data(data) => sink(data),
        };
        let (mut tensors, mut digest) = (Vec::new(), rows.digest());
        for prefix in rows.prefixes() {
            for (param, parameter) in model.replicated_of(0..model.layers()) {
                let name = tensor_name(&prefix, model, param, &[]);
                let source = if prefix.starts_with(MOMENT) {
                    Source::Zeros(parameter.entries())
                } else {
                    Source::First(param)
                };
                digest = digest.wrapping_add(term(&name, |sink| stream(&source, sink))?);
                tensors.push((name, parameter.shape.clone(), source));
            }
        }
        for (param, words) in Optimizer::preconditioners(&self.job.optimizer, model, 0..model.layers()) {
            let (name, source) = (tensor_name(PRECONDITIONER, model, param, &[]), Source::Zeros(words));
            digest = digest.wrapping_add(term(&name, |sink| stream(&source, sink))?);
            tensors.push((name, vec![words], source));
        }
        for (name, table, data) in rows.tensors(model) {
            tensors.push((name, vec![ids.len(), model.table_width(table)], Source::Data(data)));
        }
        tensors.extend(
            (!ids.is_empty()).then(|| (IDS.into(), vec![ids.len()], Source::Data(bytemuck::cast_slice(ids)))),
        );
        tensor_file::write(file, Some(&format!("0 {digest}")), &tensors, stream)
    }

    /// The state that [`State::empty`] makes room for.
    fn state(&self, zeros: fn(&Model, Range<usize>, &HeldRows) -> Weights, held: HeldRows) -> Result<State> {
        let (model, Job { optimizer, training, .. }) = (self.model, self.job);
        let mut state = State::empty(zeros, model, 0..model.layers(), held, optimizer, training.staleness);
        let mut weights = BTreeMap::new();
        for prefix in state.prefixes().iter().filter(|prefix| !prefix.starts_with(MOMENT)) {
            for (param, _) in model.parameters_of(0..model.layers()) {
                let first_row = state.held().ids().first().filter(|_| state.tables().contains(&param));
                let first = first_row.map_or(0, |&row| row as usize * model.table_width(param));
                weights.insert(tensor_name(prefix, model, param, state.tables()), (param, first));
            }
        }
        state.fill(model, |name, _, tensor| {
            weights.get(name).map_or(Ok(()), |&(param, first)| self.fill(param, first, tensor))
        })?;
        state.seal(model, 0);
        Ok(state)
    }

    /// Fills `piece` with a parameter's entries from number `first` on.
    pub(super) fn fill(&self, param: Param, first: usize, piece: &mut [f32]) -> Result<()> {
        let parameter = &self.model.parameters[param.0];
        let given = self.given.as_ref().filter(|_| parameter.is_given_by(&self.job.model));
        let Some((file, index)) = given.and_then(|file| Some((file, file.find(&parameter.name)?))) else {
            let entry = random_entry(self.model, self.job.training.seed, param);
            progress::bounded(|| piece.iter_mut().zip(first..).for_each(|(value, at)| *value = entry(at)));
            return Ok(());
        };
        let width = parameter.as_matrix()[1];
        let kept =
            parameter.rows.as_ref().map_or(0..parameter.entries(), |it| it.start * width..it.end * width);
        let [start, end] = [kept.start, kept.end].map(|at| at.clamp(first, first + piece.len()));
        piece.fill(0.0);
        file.read_from(index, start.saturating_sub(kept.start), &mut piece[start - first..end - first])
    }
}

/// What a tensor of the first shard holds.
enum Source<'a> {
    First(Param),
    Zeros(usize),
    Data(&'a [f32]),
}

/// The names of the parameters that are taken from the job's `initial_weights`.
pub fn given_parameters(model: &Model, job: &Job) -> Result<BTreeSet<String>> {
    let file = job.model.initial_weights.as_deref().map(TensorFile::open).transpose()?;
    let given = model.parameters.iter().filter(|it| it.is_given_by(&job.model)).map(|it| it.name.clone());
    Ok(given.filter(|name| file.as_ref().is_some_and(|it| it.find(name).is_some())).collect())
}

/// The whole model's state at epoch 0.
pub fn initial_state(model: &Model, job: &Job) -> Result<State> {
    Initial::open(model, job)?.state(Weights::zeros, HeldRows::all(model))
}

/// Writes that as one shard, without syncing it.
pub fn write_initial(path: &Path, model: &Model, job: &Job) -> Result<()> {
    super::write(path, model, &initial_state(model, job)?, true).map(drop)
}

fn open_given(path: &Path, model: &Model, job: &Job) -> Result<TensorFile> {
    stratum_base::input::check_plain(path)?;
    let (file, parts) = (TensorFile::open(path)?, &job.model.initial_weights_for);
    if let Some(stray) = parts.iter().flatten().find(|part| !model.parameters.iter().any(|it| it.is_in(part)))
    {
        bad_input!("`initial_weights_for` names `{stray}`, which matches no parameter of the model");
    }
    for wanted in model.parameters.iter().filter(|parameter| parameter.is_given_by(&job.model)) {
        let (name, mut shape) = (&wanted.name, wanted.shape.clone());
        shape.iter_mut().zip(&wanted.rows).for_each(|(count, rows)| *count = rows.len());
        let Some(index) = file.find(name) else {
            // A torch module gives embeddings, and the decoder is added to it.
            if name == crate::RELATIONS && job.model.graph.is_some() {
                continue;
            }
            bad_input!(
                "it lacks {name}: give the `state_dict` of the same model, or choose parts with `initial_weights_for`"
            );
        };
        let found = &file.tensors[index];
        if found.shape != shape || found.dtype != Dtype::F32 {
            bad_input!(
                "{name} is {} {:?}, and the model needs F32 {shape:?}; `initial_weights_for` can leave it out",
                found.dtype,
                found.shape
            );
        }
        file.stream(index, &mut |piece| {
            ensure!(piece.iter().all(|x| x.is_finite()), "{name} holds a number that is not finite");
            Ok(())
        })?;
    }
    let is_used = |tensor: &&Tensor| {
        model.aliases.contains_key(&tensor.name)
            || model.parameters.iter().any(|parameter| parameter.name == tensor.name)
    };
    if let Some(unused) = file.tensors.iter().find(|tensor| parts.is_none() && !is_used(tensor)) {
        bad_input!("the model has no {}: remove it, or check `num_layers`", unused.name);
    }
    Ok(file)
}
