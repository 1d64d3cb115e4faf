//! `torch.optim`'s update rules, entry by entry in float32.

use anyhow::Result;
use stratum_base::bad_input;
use stratum_job::{LrSchedule, OptimizerKind, OptimizerSpec, WeightDecay};

use crate::graph::Model;
use crate::ops::Param;
use crate::weights::Weights;

/// An optimizer's settings, bound to a model.
#[derive(Clone, Debug, PartialEq)]
pub struct Optimizer {
    spec: OptimizerSpec,
    /// By [`Param`].
    decays: Vec<f64>,
    batches_per_epoch: u64,
}

impl Optimizer {
    /// Refuses a weight-decay group that matches no parameter.
    pub fn new(spec: &OptimizerSpec, model: &Model, batches_per_epoch: u64) -> Result<Self> {
        let names = || model.parameters.iter().map(|parameter| parameter.name.as_str());
        let in_group = |name: &str, group: &str| {
            name.strip_prefix(group).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
        };
        let decay = |name| match &spec.weight_decay {
            None if spec.kind == OptimizerKind::AdamW => 0.01,
            None => 0.0,
            Some(WeightDecay::All(decay)) => *decay,
            // A group sorts before every group within it, so the last match is the longest.
            Some(WeightDecay::Groups(groups)) => {
                groups.iter().rfind(|(group, _)| in_group(name, group)).map_or(0.0, |(_, &decay)| decay)
            }
        };
        if let Some(WeightDecay::Groups(groups)) = &spec.weight_decay
            && let Some(stray) = groups.keys().find(|group| !names().any(|name| in_group(name, group)))
        {
            bad_input!(
                "[optimizer] weight_decay has a group `{stray}` that matches no parameter: \
                 use encoder, convs, head, or a longer start of a name, such as \"convs.0\""
            );
        }
        Ok(Self { spec: spec.clone(), decays: names().map(decay).collect(), batches_per_epoch })
    }

    /// How many running averages the rule keeps for each entry.
    pub fn moments(spec: &OptimizerSpec) -> usize {
        match spec.kind {
            OptimizerKind::Sgd => usize::from(spec.momentum != 0.0),
            OptimizerKind::Adam | OptimizerKind::AdamW => 2,
        }
    }

    /// The epoch, from 1, that a batch belongs to.
    pub fn epoch_of(&self, batch: u64) -> u64 {
        batch / self.batches_per_epoch + 1
    }

    /// What clipping multiplies the gradient by, given every layer's sum of squares.
    pub fn clip_factor(&self, squares_by_layer: &[f64]) -> f32 {
        let norm = squares_by_layer.iter().sum::<f64>().sqrt();
        self.spec.clip_grad_norm.map_or(1.0, |most| (most / (norm + 1e-6)).min(1.0) as f32)
    }

    /// The learning rate after `done` whole epochs.
    fn rate(&self, done: u64) -> f64 {
        let OptimizerSpec { lr, warmup_epochs, .. } = self.spec;
        let Some(epochs) = done.checked_sub(warmup_epochs) else {
            return lr * (done + 1) as f64 / warmup_epochs as f64;
        };
        match self.spec.schedule {
            None => lr,
            Some(LrSchedule::Step { step_size, gamma }) => lr * libm::pow(gamma, (epochs / step_size) as f64),
            Some(LrSchedule::Exponential { gamma }) => lr * libm::pow(gamma, epochs as f64),
            Some(LrSchedule::Cosine { t_max, eta_min }) => {
                let angle = std::f64::consts::PI * epochs as f64 / t_max as f64;
                eta_min + (lr - eta_min) * (1.0 + libm::cos(angle)) / 2.0
            }
        }
    }

    /// Applies `batch`'s step to one parameter. `gradient` is scaled by `clip` first.
    ///
    /// Returns what it added to the checksums of `weights` and `moments`.
    pub(crate) fn update(
        &self,
        batch: u64,
        param: Param,
        weights: &mut [f32],
        moments: &mut [Weights],
        gradient: &[f32],
        clip: f32,
    ) -> u32 {
        let spec = &self.spec;
        let (rate, decay) = (self.rate(batch / self.batches_per_epoch), self.decays[param.0]);
        let (shrink, coupled) = match spec.kind {
            OptimizerKind::AdamW => ((1.0 - rate * decay) as f32, 0.0),
            _ => (1.0, decay as f32),
        };
        let slope = |g: f32, w: f32| g * clip + coupled * w;
        match moments {
            [] => apply([weights], gradient, |[w], g| [w - rate as f32 * slope(g, w)]),
            [velocity] => {
                let (momentum, share) = (spec.momentum as f32, (1.0 - spec.dampening) as f32);
                apply([weights, &mut velocity[param]], gradient, |[w, v], g| {
                    let g = slope(g, w);
                    let v = if batch == 0 { g } else { momentum * v + share * g };
                    [w - rate as f32 * if spec.nesterov { g + momentum * v } else { v }, v]
                })
            }
            [mean, square, ..] => {
                let (beta1, beta2) = spec.betas;
                let correction = |beta| 1.0 - libm::pow(beta, (batch + 1) as f64);
                let (size, root) = ((rate / correction(beta1)) as f32, correction(beta2).sqrt() as f32);
                apply([weights, &mut mean[param], &mut square[param]], gradient, |[w, m, v], g| {
                    let g = slope(g, w);
                    let m = m + (1.0 - beta1) as f32 * (g - m);
                    let v = beta2 as f32 * v + (1.0 - beta2) as f32 * g * g;
                    [w * shrink - size * (m / (v.sqrt() / root + spec.eps as f32)), m, v]
                })
            }
        }
    }
}

/// Replaces each entry of `tensors` by `rule`, and returns the checksum of what it wrote less what it read.
fn apply<const N: usize>(
    tensors: [&mut [f32]; N],
    gradient: &[f32],
    rule: impl Fn([f32; N], f32) -> [f32; N],
) -> u32 {
    let (mut tensors, mut added) = (tensors.map(|tensor| &mut tensor[..gradient.len()]), 0u32);
    for (at, &g) in gradient.iter().enumerate() {
        let old: [f32; N] = std::array::from_fn(|n| tensors[n][at]);
        for ((tensor, old), new) in tensors.iter_mut().zip(old).zip(rule(old, g)) {
            tensor[at] = new;
            added = added.wrapping_add(new.to_bits()).wrapping_sub(old.to_bits());
        }
    }
    added
}
