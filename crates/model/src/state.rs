//! All that some layers need to go on training: the last `staleness + 1` versions, and the moments.

use std::collections::VecDeque;
use std::ops::Range;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use stratum_base::{Corrupt, progress};
use stratum_job::OptimizerSpec;
use xxhash_rust::xxh3::{Xxh3, xxh3_64, xxh3_64_with_seed};

use crate::graph::Model;
use crate::ops::Param;
use crate::optimizer::{MOST_MOMENTS, Optimizer};
use crate::tables::HeldRows;
use crate::weights::Weights;

/// The weights and optimizer state of a stage with a partition's rows of its tables, or of the whole model.
///
/// It carries a digest of itself, checked before every step, and a checksum takes it through the step to the
/// next digest. So a bit that flips in memory is never saved.
#[derive(Clone, Debug)]
pub struct State {
    version: u64,
    /// Newest first. Versions before 0 are copies of it.
    versions: VecDeque<Weights>,
    /// With weight prediction, where each of `versions` is expected to be `staleness` steps later.
    forecasts: VecDeque<Weights>,
    /// Any [preconditioners](Optimizer::preconditioners) are the last.
    moments: Vec<Weights>,
    /// See [`Optimizer::required_moments`].
    required_moments: usize,
    tables: Vec<Param>,
    held: HeldRows,
    digests: Digests,
    is_parallel: bool,
}

/// A digest in two terms. Those of all stages' replicated parameters and of all rows add up to the whole model's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digests {
    /// Of what all of a stage's replicas hold.
    pub replicated: u64,
    /// Of the rows of tables.
    pub rows: u64,
}

/// The start of the names of tensors that are some rows of a table.
pub(crate) const ROWS: &str = "rows.";

/// The start of the names of the newest version's tensors.
pub(crate) const NEWEST: &str = "weights.0.";

/// The start of the names of the optimizer's tensors.
pub(crate) const MOMENT: &str = "moment.";

/// The start of the names of SOAP's preconditioners, which are flat.
pub(crate) const PRECONDITIONER: &str = "moment.3.";

/// A tensor's name in a shard, given one of [`State::prefixes`].
pub(crate) fn tensor_name(prefix: &str, model: &Model, param: Param, tables: &[Param]) -> String {
    let parameter = &model.parameters[param.0];
    let kept = parameter.rows.as_ref().map_or(String::new(), |rows| format!("{rows:?}:"));
    format!("{}{kept}{prefix}{}", if tables.contains(&param) { ROWS } else { "" }, parameter.name)
}

/// If a tensor of this name is among the newest weights: its parameter's name, and its [`rows`](crate::Parameter::rows).
pub(crate) fn exported_as(name: &str) -> Option<(&str, Option<Range<usize>>)> {
    let (kept, parameter) = name.strip_prefix(ROWS).unwrap_or(name).split_once(NEWEST)?;
    if kept.is_empty() {
        return Some((parameter, None));
    }
    let (start, end) = kept.strip_suffix(':')?.split_once("..")?;
    Some((parameter, Some(start.parse().ok()?..end.parse().ok()?)))
}

/// One tensor's term in a digest. Terms add, so stages' digests add up to the whole model's.
fn tensor_digest(name: &str, tensor: &[f32]) -> u64 {
    xxh3_64_with_seed(bytemuck::cast_slice(tensor), seed_of(name))
}

/// Gives the same as [`tensor_digest`] from a tensor's pieces.
pub(crate) fn tensor_hasher(name: &str) -> Xxh3 {
    Xxh3::with_seed(seed_of(name))
}

pub(crate) fn seed_of(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

/// A table has a term for each row, so that its digest does not depend on how it is split.
pub(crate) fn row_digest(seed: u64, id: u32, row: &[f32]) -> u64 {
    xxh3_64_with_seed(bytemuck::cast_slice(&[xxh3_64(bytemuck::cast_slice(row)), id.into()]), seed)
}

/// The term of any tensor of a state. A table has the rows that are `held`.
pub(crate) fn term_of(name: &str, held: &HeldRows, tensor: &[f32]) -> u64 {
    if !name.starts_with(ROWS) {
        progress::note();
        return tensor_digest(name, tensor);
    }
    let (width, seed) = (tensor.len().checked_div(held.ids().len()).unwrap_or(1), seed_of(name));
    let terms = tensor.chunks(width).zip(held.ids()).map(|(row, &id)| row_digest(seed, id, row));
    progress::bounded(|| terms.fold(0, u64::wrapping_add))
}

/// What `work` makes of each of the `items`, here or on all of rayon's threads. Each thread lends it one buffer.
fn map_all<T: Send, R: Send>(
    is_parallel: bool,
    items: impl Iterator<Item = T>,
    work: impl Fn(&mut Vec<f32>, T) -> R + Send + Sync,
) -> Vec<R> {
    if is_parallel {
        return Vec::from_iter(items).into_par_iter().map_init(Vec::new, work).collect();
    }
    let mut buffer = Vec::new();
    items.map(|item| work(&mut buffer, item)).collect()
}

impl State {
    /// Room for the state of `layers`, with the `held` rows of any tables, to be loaded from shards.
    /// `zeros` is [`Weights::zeros`], or [`Weights::zero_rows`] for those rows alone.
    pub fn empty(
        zeros: fn(&Model, Range<usize>, &HeldRows) -> Weights,
        model: &Model,
        layers: Range<usize>,
        held: HeldRows,
        optimizer: &OptimizerSpec,
        staleness: u64,
    ) -> Self {
        let zeros = |count: usize| (0..count).map(|_| zeros(model, layers.clone(), &held));
        let mut state = Self {
            version: 0,
            versions: zeros(staleness as usize + 1).collect(),
            forecasts: zeros(Self::forecasts(optimizer, staleness)).collect(),
            moments: zeros(Optimizer::moments(optimizer)).collect(),
            required_moments: Optimizer::required_moments(optimizer),
            tables: model.tables_of(layers.clone()),
            held,
            digests: Digests::default(),
            is_parallel: false,
        };
        let mut preconditioners = Optimizer::preconditioners(optimizer, model, layers);
        preconditioners.retain(|&(param, _)| !state.versions[0][param].is_empty());
        if !preconditioners.is_empty() {
            state.moments.push(Weights::zeros_of(model, preconditioners.into_iter()));
        }
        state.seal(model, 0);
        state
    }

    /// The whole model's state at version 0.
    #[cfg(test)]
    pub(crate) fn initial(
        model: &Model,
        weights: &Weights,
        optimizer: &OptimizerSpec,
        staleness: u64,
    ) -> Self {
        Self::empty(Weights::zeros, model, 0..model.layers(), HeldRows::all(model), optimizer, staleness)
            .starting_from(model, weights)
    }

    /// A state of version 0, with other weights.
    pub(crate) fn starting_from(mut self, model: &Model, weights: &Weights) -> Self {
        self.versions.iter_mut().chain(&mut self.forecasts).for_each(|set| set.clone_from(weights));
        self.seal(model, 0);
        self
    }

    /// Has all of rayon's threads share its steps, a parameter each, with the same bits. Each thread then holds
    /// [`Optimizer::buffer_bytes`], which a node's budget counts only once.
    pub fn in_parallel(self) -> Self {
        Self { is_parallel: true, ..self }
    }

    /// How many sets of predicted weights a state holds beside its versions.
    pub fn forecasts(optimizer: &OptimizerSpec, staleness: u64) -> usize {
        if optimizer.predict_weights && staleness > 0 { staleness as usize + 1 } else { 0 }
    }

    /// How many sets of all the parameters a state has, and so a checkpoint: versions, forecasts and moments.
    pub fn sets(optimizer: &OptimizerSpec, staleness: u64) -> u64 {
        staleness + 1 + (Self::forecasts(optimizer, staleness) + Optimizer::moments(optimizer)) as u64
    }

    /// How many steps have been applied.
    pub fn version(&self) -> u64 {
        self.version
    }

    /// Covers every tensor.
    pub fn digest(&self) -> u64 {
        self.digests.replicated.wrapping_add(self.digests.rows)
    }

    /// The same in two terms.
    pub fn digests(&self) -> Digests {
        self.digests
    }

    /// Its tables.
    pub fn tables(&self) -> &[Param] {
        &self.tables
    }

    /// Which of their rows it holds.
    pub fn held(&self) -> &HeldRows {
        &self.held
    }

    /// One version of the weights. Asking for one that is too old, or not yet made, is a bug in the
    /// schedule, and fails in production too.
    pub fn weights(&self, version: u64) -> Result<&Weights> {
        let held = self.version.checked_sub(version).and_then(|age| self.versions.get(age as usize));
        held.ok_or_else(|| {
            anyhow::anyhow!("version {version} was asked of weights at version {}", self.version)
        })
    }

    /// What a batch that uses `version` trains on: the version itself, or the prediction made from it.
    pub fn training_weights(&self, version: u64) -> Result<&Weights> {
        let weights = self.weights(version)?;
        Ok(self.forecasts.get((self.version - version) as usize).unwrap_or(weights))
    }

    /// Applies the step of `batch`, whose `gradient` is scaled by `clip`.
    pub fn step(
        &mut self,
        model: &Model,
        optimizer: &Optimizer,
        batch: u64,
        gradient: &Weights,
        clip: f32,
    ) -> Result<()> {
        ensure!(batch == self.version, "batch {batch} tried to step weights at version {}", self.version);
        let carried = self.checksum_of_what_stays();
        self.verify(model)?;
        let added = self.advance(optimizer, gradient, clip);
        self.reseal(model, carried.wrapping_add(added))?;
        let (stepped, epoch) = (self.moments.iter().chain(self.versions.front()), optimizer.epoch_of(batch));
        map_all(self.is_parallel, stepped, |_, it| it.check_finite(model, "step", epoch))
            .into_iter()
            .collect()
    }

    fn checksum_of<'a>(&self, sets: impl Iterator<Item = &'a Weights>) -> u32 {
        map_all(self.is_parallel, sets, |_, it| it.checksum()).into_iter().fold(0, u32::wrapping_add)
    }

    /// A step drops the oldest version and forecast, and starts from a copy of the newest version.
    fn checksum_of_what_stays(&self) -> u32 {
        let younger = [&self.versions, &self.forecasts].into_iter().flat_map(|all| all.iter().rev().skip(1));
        self.checksum_of(younger.chain(self.versions.front()).chain(&self.moments))
    }

    /// Makes the next version, and returns what that added to the checksum of what stays.
    fn advance(&mut self, optimizer: &Optimizer, gradient: &Weights, clip: f32) -> u32 {
        let mut next = self.versions.pop_back().expect("there is always a version");
        let mut sets = Vec::from_iter(self.moments.iter_mut().map(Weights::all_mut));
        let tensors = next.all_mut().enumerate().map(move |(param, weights)| {
            let moment = |order| sets.get_mut(order).and_then(Iterator::next).unwrap_or_default();
            (Param(param), weights, std::array::from_fn::<_, MOST_MOMENTS, _>(moment))
        });
        let tensors = tensors.filter(|(param, ..)| !gradient[*param].is_empty());
        let each = map_all(self.is_parallel, tensors, |buffer, (param, weights, moments)| {
            if let Some(newest) = self.versions.front() {
                weights.copy_from_slice(&newest[param]);
            }
            optimizer.update(self.version, param, (weights, moments), &gradient[param], clip, buffer)
        });
        let mut added = each.into_iter().fold(0, u32::wrapping_add);
        self.versions.push_front(next);
        if let Some(mut forecast) = self.forecasts.pop_back() {
            let steps = self.forecasts.len() as f32;
            added = added.wrapping_add(forecast.extrapolate(&self.versions[1], &self.versions[0], steps));
            self.forecasts.push_front(forecast);
        }
        added
    }

    /// Seals the next version. The checksum comes after the digest, so that no moment is unguarded.
    fn reseal(&mut self, model: &Model, expected: u32) -> Result<()> {
        self.seal(model, self.version + 1);
        let found = self.checksum_of(self.versions.iter().chain(&self.forecasts).chain(&self.moments));
        let changed = || Corrupt(format!("the weights changed in memory during step {}", self.version));
        ensure!(found == expected, changed());
        Ok(())
    }

    /// Fails with [`Corrupt`] if any bit has changed since the last step.
    pub fn verify(&self, model: &Model) -> Result<()> {
        let changed = || Corrupt(format!("the weights of version {} changed in memory", self.version));
        ensure!(self.measure(model) == self.digests, changed());
        Ok(())
    }

    pub(crate) fn seal(&mut self, model: &Model, version: u64) {
        (self.version, self.digests) = (version, self.measure(model));
    }

    fn measure(&self, model: &Model) -> Digests {
        let mut digests = Digests::default();
        let term =
            |_: &mut _, (name, param, tensor): (String, _, _)| (param, term_of(&name, &self.held, tensor));
        for (param, term) in map_all(self.is_parallel, self.tensors(model), term) {
            let sum = if self.tables.contains(&param) { &mut digests.rows } else { &mut digests.replicated };
            *sum = sum.wrapping_add(term);
        }
        digests
    }

    /// What comes before a parameter's name in a shard, for each set of tensors.
    pub(crate) fn prefixes(&self) -> Vec<String> {
        let versions = (0..self.versions.len()).map(|age| format!("weights.{age}."));
        let forecasts = (0..self.forecasts.len()).map(|age| format!("forecast.{age}."));
        versions
            .chain(forecasts)
            .chain((1..=self.moments.len()).map(|order| format!("{MOMENT}{order}.")))
            .collect()
    }

    /// Every tensor, with its name in a shard.
    pub(crate) fn tensors<'a>(
        &'a self,
        model: &'a Model,
    ) -> impl Iterator<Item = (String, Param, &'a [f32])> {
        self.prefixes()
            .into_iter()
            .zip(self.versions.iter().chain(&self.forecasts).chain(&self.moments))
            .flat_map(move |(prefix, tensors)| {
                tensors
                    .iter()
                    .map(move |(param, it)| (tensor_name(&prefix, model, param, &self.tables), param, it))
            })
    }

    /// The names of the tensors that a checkpoint may lack.
    pub(crate) fn optional_tensors(&self, model: &Model) -> impl Iterator<Item = String> {
        let prefixes = self.prefixes().into_iter().rev().zip(self.moments.iter().skip(self.required_moments));
        prefixes.flat_map(move |(prefix, tensors)| {
            tensors.iter().map(move |(param, _)| tensor_name(&prefix, model, param, &self.tables))
        })
    }

    /// Lets `fill` overwrite every tensor, given its name in a shard. The caller then seals the state.
    pub(crate) fn fill(
        &mut self,
        model: &Model,
        mut fill: impl FnMut(&str, &HeldRows, &mut [f32]) -> Result<()>,
    ) -> Result<()> {
        let prefixes = self.prefixes();
        let all = self.versions.iter_mut().chain(&mut self.forecasts).chain(&mut self.moments);
        for (prefix, tensors) in prefixes.iter().zip(all) {
            for param in Vec::from_iter(tensors.iter().map(|(param, _)| param)) {
                fill(&tensor_name(prefix, model, param, &self.tables), &self.held, &mut tensors[param])?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use stratum_job::ModelSpec;

    use super::*;

    #[test]
    fn a_flipped_bit_stops_the_next_step_and_old_versions_expire() -> Result<()> {
        let (model, spec) = (Model::new(&ModelSpec::default(), 3, 2)?, OptimizerSpec::default());
        let (optimizer, gradient) = (Optimizer::new(&spec, &model, 1)?, Weights::random(&model, 1));
        let mut state =
            State::empty(Weights::zeros, &model, 0..model.layers(), HeldRows::default(), &spec, 1);
        (0..3).try_for_each(|batch| state.step(&model, &optimizer, batch, &gradient, 1.0))?;
        assert_eq!([1, 2, 3, 4].map(|version| state.weights(version).is_ok()), [false, true, true, false]);

        let entry = &mut state.versions[1][Param(2)][5];
        *entry = entry.next_up();
        assert!(state.step(&model, &optimizer, 3, &gradient, 1.0).unwrap_err().is::<Corrupt>());
        Ok(())
    }

    #[test]
    fn a_bit_that_flips_during_a_step_is_caught() -> Result<()> {
        let model = Model::new(&ModelSpec::default(), 3, 2)?;
        let spec = OptimizerSpec { predict_weights: true, ..OptimizerSpec::default() };
        let (optimizer, gradient) = (Optimizer::new(&spec, &model, 1)?, Weights::random(&model, 1));
        let flip = |state: &mut State, set: usize| {
            let sets = [&mut state.versions, &mut state.forecasts].into_iter().flatten();
            let entry = &mut sets.chain(&mut state.moments).nth(set).expect("it is held")[Param(2)][5];
            *entry = f32::from_bits(entry.to_bits() ^ 1);
        };
        for (staleness, sets) in [(0, 3), (2, 8)] {
            for (set, is_early) in (0..sets).flat_map(|set| [(set, true), (set, false)]) {
                let (layers, held) = (0..model.layers(), HeldRows::default());
                let mut state = State::empty(Weights::zeros, &model, layers, held, &spec, staleness);
                (0..3).try_for_each(|batch| state.step(&model, &optimizer, batch, &gradient, 1.0))?;
                let carried = state.checksum_of_what_stays();
                is_early.then(|| flip(&mut state, set));
                let added = state.advance(&optimizer, &gradient, 1.0);
                (!is_early).then(|| flip(&mut state, set));
                let is_dropped = is_early && staleness > 0 && [2, 5].contains(&set);
                assert_eq!(state.reseal(&model, carried.wrapping_add(added)).is_ok(), is_dropped, "{set}");
            }
        }
        Ok(())
    }
}
