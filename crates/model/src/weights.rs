//! One number for each entry of some layers' parameters: a version of the weights, a moment or a gradient.

use std::ops::{Index, IndexMut, Range};

use anyhow::Result;
use stratum_base::Diverged;
use stratum_base::progress;
use stratum_kernels::binned::{self, Block};
use stratum_kernels::checksum;
use stratum_kernels::random::Stream;

use crate::Purpose;
use crate::graph::{Init, Model};
use crate::ops::Param;
use crate::tables::HeldRows;

/// Tensors by [`Param`]. Those of other stages' layers are empty.
#[derive(Clone, Debug, PartialEq)]
pub struct Weights(Vec<Vec<f32>>);

impl Weights {
    /// Zeros for the parameters of `layers`, with the `held` rows of their tables.
    pub fn zeros(model: &Model, layers: Range<usize>, held: &HeldRows) -> Self {
        let mut all = Self::zero_rows(model, layers.clone(), held);
        for (param, parameter) in model.replicated_of(layers) {
            all.0[param.0] = vec![0.0; parameter.entries()];
        }
        all
    }

    /// The same for the tables alone.
    pub fn zero_rows(model: &Model, layers: Range<usize>, held: &HeldRows) -> Self {
        let mut tensors = vec![Vec::new(); model.parameters.len()];
        for table in model.tables_of(layers) {
            tensors[table.0] = vec![0.0; held.ids().len() * model.table_width(table)];
        }
        Self(tensors)
    }

    /// Zeros for some parameters, in tensors of so many entries.
    pub(crate) fn zeros_of(model: &Model, entries: impl Iterator<Item = (Param, usize)>) -> Self {
        let mut tensors = vec![Vec::new(); model.parameters.len()];
        entries.for_each(|(param, entries)| tensors[param.0] = vec![0.0; entries]);
        Self(tensors)
    }

    /// The whole model's random first weights.
    pub fn random(model: &Model, seed: u64) -> Self {
        let tensors = model.parameters.iter().enumerate().map(|(index, parameter)| {
            (0..parameter.entries()).map(random_entry(model, seed, Param(index))).collect()
        });
        Self(tensors.collect())
    }

    /// The tensors that are held.
    pub fn iter(&self) -> impl Iterator<Item = (Param, &[f32])> {
        let all = self.0.iter().enumerate().map(|(index, tensor)| (Param(index), &tensor[..]));
        all.filter(|(_, tensor)| !tensor.is_empty())
    }

    /// Every parameter's tensor, held or not.
    pub(crate) fn all_mut(&mut self) -> impl Iterator<Item = &mut [f32]> {
        self.0.iter_mut().map(|tensor| &mut tensor[..])
    }

    /// Goes on from `last` for `steps` more steps like the one that led there from `before`.
    /// Returns the checksum of what it wrote.
    pub(crate) fn extrapolate(&mut self, before: &Weights, last: &Weights, steps: f32) -> u32 {
        let mut written = 0u32;
        for (param, last) in last.iter() {
            for ((entry, before), last) in self[param].iter_mut().zip(&before[param]).zip(last) {
                let forecast = last + steps * (last - before);
                (*entry, written) = (forecast, written.wrapping_add(forecast.to_bits()));
            }
        }
        written
    }

    /// The checksum of every entry.
    pub fn checksum(&self) -> u32 {
        progress::bounded(|| {
            self.iter().map(|(_, tensor)| checksum::words(tensor)).fold(0, u32::wrapping_add)
        })
    }

    /// Rounds a parameter's summed gradient to float32. Returns the checksum of what it wrote.
    pub fn finish_gradient(&mut self, param: Param, sums: &[Block]) -> u32 {
        binned::round_all(&mut self[param], sums)
    }

    /// The sum of squares of what is learned in each of the model's layers, which is zero outside `layers`. The
    /// sums of those layers' tables are given, since they take every partition's rows.
    pub fn squares_by_layer(&self, model: &Model, layers: Range<usize>, of_tables: &[Block]) -> Vec<f64> {
        let mut squares = vec![0.0; model.layers()];
        for (param, parameter) in
            model.replicated_of(layers.clone()).filter(|&(param, _)| model.learns(param))
        {
            progress::note();
            squares[parameter.layer] += self[param].iter().map(|&x| f64::from(x) * f64::from(x)).sum::<f64>();
        }
        for (table, sum) in model.tables_of(layers).into_iter().zip(of_tables.chunks(1)) {
            squares[model.parameters[table.0].layer] += binned::value(sum, 0);
        }
        squares
    }

    /// Fails with [`Diverged`], calling the tensors `what`, if any entry is not finite.
    pub fn check_finite(&self, model: &Model, what: &str, epoch: u64) -> Result<()> {
        let overflown =
            self.iter().filter(|(_, tensor)| !tensor.iter().fold(true, |all, x| all & x.is_finite()));
        match progress::bounded(|| overflown.last()) {
            Some((param, _)) => {
                let parameter = &model.parameters[param.0];
                Err(diverged(model, &format!("the {what} of {}", parameter.name), parameter.layer, epoch)
                    .into())
            }
            None => Ok(()),
        }
    }
}

/// Draws any entry of a parameter's random first weights.
pub(crate) fn random_entry(model: &Model, seed: u64, param: Param) -> impl Fn(usize) -> f32 {
    let stream = Stream::new(seed).split(Purpose::Weights as u64).split(param.0 as u64);
    move |index| match model.parameters[param.0].init {
        // A table may have more entries than a stream has numbers.
        Init::Uniform(bound) if index >> 32 > 0 => {
            bound * stream.split(index as u64 >> 32).signed_unit(index as u32)
        }
        Init::Uniform(bound) => bound * stream.signed_unit(index as u32),
        Init::Constant(value) => value,
    }
}

/// The error for a number that is not finite.
pub fn diverged(model: &Model, what: &str, layer: usize, epoch: u64) -> Diverged {
    Diverged(format!(
        "epoch {epoch}, layer {}: {what} is not finite, so the epoch was not saved. \
         Lower [optimizer] lr, set clip_grad_norm, or scale the features down",
        model.layer_name(layer)
    ))
}

impl Index<Param> for Weights {
    type Output = [f32];

    fn index(&self, param: Param) -> &[f32] {
        &self.0[param.0]
    }
}

impl IndexMut<Param> for Weights {
    fn index_mut(&mut self, param: Param) -> &mut [f32] {
        &mut self.0[param.0]
    }
}
