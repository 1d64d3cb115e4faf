//! `torch.optim`'s update rules and SOAP, in float32.

use std::ops::Range;

use anyhow::Result;
use stratum_base::bad_input;
use stratum_job::{LrSchedule, OptimizerKind, OptimizerSpec, ParamGroup, WeightDecay};
use stratum_kernels::checksum::spoiled_unless_equal;

use crate::graph::{Model, Parameter, Role};
use crate::muon;
use crate::ops::Param;
use crate::soap;
use crate::twice::digest;
use crate::weights::Weights;

/// An optimizer's settings, bound to a model.
#[derive(Clone, Debug, PartialEq)]
pub struct Optimizer {
    /// As [`OptimizerSpec::each_group`] lists them. With Muon, they come again as AdamW's.
    groups: Vec<OptimizerSpec>,
    /// By [`Param`].
    rules: Vec<Rule>,
    batches_per_epoch: u64,
}

/// With SOAP's preconditioners, which are the last.
pub(crate) const MOST_MOMENTS: usize = 3;

/// A deeper model's norms would swell every epoch's record.
const MOST_LOGGED_LAYERS: usize = 256;

/// What is logged of an epoch's last step.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct StepLog {
    /// The first group's learning rate.
    pub lr: Option<f64>,
    /// The norm of each layer's gradient before clipping, to three digits, without that of any embeddings.
    pub grad_norms: Vec<f64>,
}

/// How one parameter is stepped.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    Descend { group: usize, decay: f64 },
    Orthogonalize { group: usize, decay: f64, shape: [usize; 2] },
    Precondition { group: usize, decay: f64, matrix: soap::Matrix },
    Track { keep: f32 },
    Stay,
}

impl Optimizer {
    /// Refuses a group that matches no parameter, and a parameter that is in two.
    pub fn new(spec: &OptimizerSpec, model: &Model, batches_per_epoch: u64) -> Result<Self> {
        let decayed = match &spec.weight_decay {
            Some(WeightDecay::Groups(groups)) => Some(groups.keys()),
            _ => None,
        };
        let grouped = spec.groups.iter().flat_map(|group| &group.params).map(|start| ("groups", start));
        let grouped =
            grouped.chain(spec.adamw.iter().flat_map(|it| &it.params).map(|start| ("adamw", start)));
        let mut starts = decayed.into_iter().flatten().map(|start| ("weight_decay", start)).chain(grouped);
        if let Some((key, stray)) =
            starts.find(|(_, start)| !model.parameters.iter().any(|it| it.is_in(start)))
        {
            let mut modules =
                Vec::from_iter(model.parameters.iter().filter_map(|it| it.name.split('.').next()));
            modules.dedup();
            bad_input!(
                "[optimizer] {key} names `{stray}`, which matches no parameter: use {}, or a longer start of a name",
                modules.join(", ")
            );
        }
        let mut groups = Vec::from_iter(spec.each_group());
        let beside = spec.adamw_beside_muon();
        let first_plain = if beside.is_some() { groups.len() } else { 0 };
        groups.extend(beside.iter().flat_map(OptimizerSpec::each_group));
        let takes_muon = muon::matrices(spec, model);
        if let Some(table) =
            model.tables().into_iter().find(|&table| takes_muon[table.0] && model.learns(table))
        {
            let name = &model.parameters[table.0].name;
            bad_input!("Muon needs a whole matrix, and {name} is split by vertex: add it to `adamw.params`");
        }
        let rule = |(parameter, takes_muon): (&Parameter, bool)| {
            let holds = |&group: &usize| spec.groups[group].params.iter().any(|start| parameter.is_in(start));
            let mut holders = (0..spec.groups.len()).filter(holds);
            let group = holders.next().unwrap_or(spec.groups.len());
            if holders.next().is_some() {
                bad_input!("[optimizer] has {} in two groups: leave it in one", parameter.name);
            }
            Ok(match parameter.role {
                Role::Learned if takes_muon => {
                    let (decay, shape) = (decay(&groups[group], parameter), parameter.as_matrix());
                    Rule::Orthogonalize { group, decay, shape }
                }
                Role::Learned => {
                    let group = first_plain + group;
                    Rule::Descend { group, decay: decay(&groups[group], parameter) }
                }
                Role::Running { keep, .. } => Rule::Track { keep },
                Role::Frozen => Rule::Stay,
            })
        };
        let mut rules: Vec<Rule> =
            model.parameters.iter().zip(takes_muon).map(rule).collect::<Result<_>>()?;
        for (param, matrix) in soap::matrices(spec, model, 0..model.layers()) {
            if let Rule::Descend { group, decay } = rules[param.0] {
                rules[param.0] = Rule::Precondition { group, decay, matrix };
            }
        }
        Ok(Self { rules, groups, batches_per_epoch })
    }

    /// How many running averages the rule keeps for each entry. The planner asks often, so no schedule is copied for it.
    pub fn moments(spec: &OptimizerSpec) -> usize {
        let any = |is: &dyn Fn(&ParamGroup) -> bool| spec.groups.iter().any(is) || is(&ParamGroup::default());
        let moves = |it: &ParamGroup| {
            let schedule = it.schedule.as_ref().or(spec.schedule.as_ref());
            momenta_of(schedule, it.momentum.as_ref().unwrap_or(&spec.momentum)).any(|it| it != 0.0)
        };
        match spec.kind {
            OptimizerKind::Sgd => usize::from(any(&moves)),
            OptimizerKind::Adagrad => 1,
            OptimizerKind::Soap => 2,
            OptimizerKind::RmsProp => {
                1 + 2 * usize::from(any(&|it| moves(it) || it.centered.or(spec.centered) == Some(true)))
            }
            OptimizerKind::Adam | OptimizerKind::AdamW | OptimizerKind::RAdam | OptimizerKind::Muon => {
                let beside = spec.adamw.as_ref().filter(|_| spec.kind == OptimizerKind::Muon);
                let usual = beside.and_then(|it| it.amsgrad).unwrap_or(spec.amsgrad);
                2 + usize::from(any(&|it| it.amsgrad.unwrap_or(usual)))
            }
        }
    }

    /// The words that the rule keeps besides, for each of some parameters in `layers`. A state has them as one more moment.
    pub fn preconditioners(spec: &OptimizerSpec, model: &Model, layers: Range<usize>) -> Vec<(Param, usize)> {
        soap::matrices(spec, model, layers).map(|(param, it)| (param, it.preconditioner_words())).collect()
    }

    /// How many moments every checkpoint has. The others may be missing, and then begin at zero, since an earlier
    /// release stored no velocity if only a schedule had any momentum.
    pub(crate) fn required_moments(spec: &OptimizerSpec) -> usize {
        match spec.kind {
            OptimizerKind::Sgd => 0,
            OptimizerKind::RmsProp => 1,
            OptimizerKind::Soap => MOST_MOMENTS,
            _ => Self::moments(spec),
        }
    }

    /// How many numbers `spec`'s schedules list, and the most that an optimizer holds. Each of its groups has its own copy.
    pub fn listed_numbers(spec: &OptimizerSpec) -> [u64; 2] {
        let count = |schedule: &Option<LrSchedule>| match schedule {
            Some(LrSchedule::Listed { rates, momenta }) => (rates.len() + momenta.len()) as u64,
            _ => 0,
        };
        let (usual, beside) =
            (count(&spec.schedule), spec.adamw.as_ref().map_or(0, |it| count(&it.schedule)));
        let groups = || spec.groups.iter().map(|it| count(&it.schedule)).chain([usual]);
        let held = groups().map(|own| own.max(usual) + beside).sum::<u64>();
        [groups().sum::<u64>() + beside, held * (1 + u64::from(spec.kind == OptimizerKind::Muon))]
    }

    /// The shapes of the matrices in `layers` that Muon steps.
    fn muon_shapes(spec: &OptimizerSpec, model: &Model, layers: Range<usize>) -> Vec<[usize; 2]> {
        let chosen = model.parameters.iter().zip(muon::matrices(spec, model));
        let chosen = chosen
            .filter(|&(it, takes_muon)| takes_muon && it.role == Role::Learned && layers.contains(&it.layer));
        chosen.map(|(parameter, _)| parameter.as_matrix()).collect()
    }

    /// The bytes of each buffer that a step of `layers` holds for a moment, at its worst, on each thread that takes part.
    pub fn buffer_bytes(spec: &OptimizerSpec, model: &Model, layers: Range<usize>) -> Vec<u64> {
        let each = Self::muon_shapes(spec, model, layers.clone()).into_iter().map(muon::buffer_words);
        let worst = each.max_by_key(|words| words.iter().sum::<usize>());
        let soap = soap::matrices(spec, model, layers).map(|(_, it)| it.buffer_words()).max();
        worst.into_iter().flatten().chain(soap).map(|words| 4 * words as u64).collect()
    }

    /// The floating-point operations in the matrix products of a step of `layers`.
    pub fn product_flops(spec: &OptimizerSpec, model: &Model, layers: Range<usize>) -> f64 {
        let soap = soap::matrices(spec, model, layers.clone()).map(|(_, it)| it.flops(spec));
        let muon = Self::muon_shapes(spec, model, layers).into_iter().map(|it| 2.0 * muon::flops(spec, it));
        muon.chain(soap).sum()
    }

    /// The epoch, from 1, that a batch belongs to.
    pub fn epoch_of(&self, batch: u64) -> u64 {
        batch / self.batches_per_epoch + 1
    }

    /// What clipping multiplies the gradient by, given every layer's sum of squares.
    pub fn clip_factor(&self, squares_by_layer: &[f64]) -> f32 {
        let norm = squares_by_layer.iter().sum::<f64>().sqrt();
        self.groups[0].clip_grad_norm.map_or(1.0, |most| (most / (norm + 1e-6)).min(1.0) as f32)
    }

    /// Of `batch`'s step in some `layers`. The others' norms are zero.
    pub fn log(&self, model: &Model, layers: Range<usize>, batch: u64, gradient: &Weights) -> StepLog {
        let is_logged = model.layers() <= MOST_LOGGED_LAYERS;
        let squares = if is_logged { gradient.squares_by_layer(model, layers, &[]) } else { Vec::new() };
        let norm = |squares: f64| format!("{:.2e}", squares.sqrt()).parse().expect("it was a number");
        StepLog {
            lr: Some(Self::rate(&self.groups[0], batch / self.batches_per_epoch)),
            grad_norms: squares.into_iter().map(norm).collect(),
        }
    }

    /// The learning rate after `done` whole epochs.
    fn rate(spec: &OptimizerSpec, done: u64) -> f64 {
        let OptimizerSpec { lr, warmup_epochs, .. } = *spec;
        let Some(epochs) = done.checked_sub(warmup_epochs) else {
            return lr * (done + 1) as f64 / warmup_epochs as f64;
        };
        match spec.schedule {
            None => lr,
            Some(LrSchedule::Listed { ref rates, .. }) => listed(rates, epochs).unwrap_or(lr),
            Some(LrSchedule::Step { step_size, gamma }) => lr * libm::pow(gamma, (epochs / step_size) as f64),
            Some(LrSchedule::Exponential { gamma }) => lr * libm::pow(gamma, epochs as f64),
            Some(LrSchedule::Cosine { t_max, eta_min }) => {
                let angle = std::f64::consts::PI * epochs as f64 / t_max as f64;
                eta_min + (lr - eta_min) * (1.0 + libm::cos(angle)) / 2.0
            }
        }
    }

    /// Whether a schedule takes SGD's or RMSprop's momentum to zero or from it.
    pub(crate) fn pauses_momentum(spec: &OptimizerSpec) -> bool {
        matches!(spec.kind, OptimizerKind::Sgd | OptimizerKind::RmsProp)
            && spec.each_group().any(|group| has_momentum(&group) && momenta(&group).any(|it| it == 0.0))
    }

    /// Applies `batch`'s step to one parameter. `gradient` is scaled by `clip` first.
    ///
    /// Returns what it added to the checksums of `weights` and `moments`. The `buffer` serves the next parameter too.
    pub(crate) fn update(
        &self,
        batch: u64,
        param: Param,
        (weights, mut moments): (&mut [f32], [&mut [f32]; MOST_MOMENTS]),
        gradient: &[f32],
        clip: f32,
        buffer: &mut Vec<f32>,
    ) -> u32 {
        let (spec, decay) = match self.rules[param.0] {
            Rule::Descend { group, decay }
            | Rule::Orthogonalize { group, decay, .. }
            | Rule::Precondition { group, decay, .. } => (&self.groups[group], decay),
            Rule::Track { keep } => return apply([weights], gradient, |[w], more| [keep * w + more]),
            Rule::Stay => return 0,
        };
        let rate = Self::rate(spec, batch / self.batches_per_epoch);
        let (shrink, coupled) = match spec.kind {
            OptimizerKind::AdamW | OptimizerKind::Muon | OptimizerKind::Soap => {
                ((1.0 - rate * decay) as f32, 0.0)
            }
            _ => (1.0, decay as f32),
        };
        let slope = |g: f32, w: f32| g * clip + coupled * w;
        if let Rule::Orthogonalize { shape, .. } = self.rules[param.0] {
            let (velocity, momentum) = (&mut *moments[0], spec.momentum as f32);
            let share = (1.0 - spec.momentum) as f32;
            let added = apply([&mut *velocity], gradient, |[v], g| [v + share * (g * clip - v)]);
            let ahead =
                |(&v, &g): (&f32, &f32)| if spec.nesterov { momentum * v + share * (g * clip) } else { v };
            // Nothing guards its buffers, so it is made twice, and a difference spoils the step's checksum.
            let make =
                || muon::orthogonalize(spec, velocity.iter().zip(gradient).map(ahead).collect(), shape);
            let first = digest(0, &make());
            let step = make();
            let size = (rate * muon::rate_factor(spec, shape)) as f32;
            let added = added.wrapping_add(apply([weights], &step, |[w], step| [w * shrink - size * step]));
            return added.wrapping_add(spoiled_unless_equal(first as u32, digest(0, &step) as u32));
        }
        let scheduled = match &spec.schedule {
            Some(LrSchedule::Listed { momenta, .. }) => {
                listed(momenta, (batch / self.batches_per_epoch).saturating_sub(spec.warmup_epochs))
            }
            _ => None,
        };
        let (momentum, eps) = (scheduled.unwrap_or(spec.momentum) as f32, spec.eps as f32);
        // torch then steps by the gradient alone, and keeps its velocity for later.
        let is_paused = scheduled.unwrap_or(spec.momentum) == 0.0 && has_momentum(spec);
        let alpha = spec.alpha.unwrap_or(0.99);
        let smoothed = |old: f32, new: f32| alpha as f32 * old + (1.0 - alpha) as f32 * new;
        let (moments, preconditioner) = moments.split_at_mut(Self::moments(spec));
        match moments {
            [squares] if spec.kind == OptimizerKind::Adagrad => {
                let size = (rate / (1.0 + batch as f64 * spec.lr_decay.unwrap_or(0.0))) as f32;
                let first = spec.initial_accumulator_value.unwrap_or(0.0) as f32;
                apply([weights, squares], gradient, |[w, sum], g| {
                    let g = slope(g, w);
                    let sum = g * g + if batch == 0 { first } else { sum };
                    [w - size * (g / (sum.sqrt() + eps)), sum]
                })
            }
            [square] if spec.kind == OptimizerKind::RmsProp => {
                apply([weights, square], gradient, |[w, square], g| {
                    let g = slope(g, w);
                    let square = smoothed(square, g * g);
                    [w - rate as f32 * (g / (square.sqrt() + eps)), square]
                })
            }
            [square, mean, velocity] if spec.kind == OptimizerKind::RmsProp => {
                let tensors = [weights, square, mean, velocity];
                apply(tensors, gradient, |[w, square, mean, v], g| {
                    let g = slope(g, w);
                    let square = smoothed(square, g * g);
                    let mean = if spec.centered == Some(true) { smoothed(mean, g) } else { 0.0 };
                    let step = momentum * v + g / ((square - mean * mean).sqrt() + eps);
                    [w - rate as f32 * step, square, mean, if is_paused { v } else { step }]
                })
            }
            [] => apply([weights], gradient, |[w], g| [w - rate as f32 * slope(g, w)]),
            [_] if is_paused => apply([weights], gradient, |[w], g| [w - rate as f32 * slope(g, w)]),
            [velocity] => {
                let is_first = batch == epochs_without_momentum(spec) * self.batches_per_epoch;
                let share = (1.0 - spec.dampening) as f32;
                apply([weights, velocity], gradient, |[w, v], g| {
                    let g = slope(g, w);
                    let v = if is_first { g } else { momentum * v + share * g };
                    [w - rate as f32 * if spec.nesterov { g + momentum * v } else { v }, v]
                })
            }
            [mean, square, rest @ ..] => {
                let (beta1, beta2) = (scheduled.unwrap_or(spec.betas.0), spec.betas.1);
                let correction = |beta| 1.0 - libm::pow(beta, (batch + 1) as f64);
                let (size, root) = ((rate / correction(beta1)) as f32, correction(beta2).sqrt() as f32);
                let averaged = |[m, v]: [f32; 2], g: f32| {
                    [m + (1.0 - beta1) as f32 * (g - m), beta2 as f32 * v + (1.0 - beta2) as f32 * g * g]
                };
                let moved = |[w, m, v]: [f32; 3], g| averaged([m, v], slope(g, w));
                let fall = |m: f32, v: f32| size * (m / (v.sqrt() / root + eps));
                let stepped = |w: f32, m: f32, v: f32| w * shrink - fall(m, v);
                if let Rule::Precondition { matrix, .. } = self.rules[param.0] {
                    let adam = &|[mean, square, gradient]: [&mut [f32]; 3]| {
                        for ((m, v), g) in mean.iter_mut().zip(square).zip(gradient) {
                            [*m, *v] = averaged([*m, *v], *g);
                            *g = fall(*m, *v);
                        }
                    };
                    let step = soap::Step { spec, batch, gradient, clip, shrink, adam };
                    return matrix.step([weights, mean, square, preconditioner[0]], &step, buffer);
                }
                match rest {
                    [] if spec.kind == OptimizerKind::RAdam => {
                        let rectified = rectification(beta2, (batch + 1) as f64).map(|it| it as f32 * root);
                        apply([weights, mean, square], gradient, |old, g| {
                            let [m, v] = moved(old, g);
                            [old[0] - size * m * rectified.map_or(1.0, |it| it / (v.sqrt() + eps)), m, v]
                        })
                    }
                    [] => apply([weights, mean, square], gradient, |old, g| {
                        let [m, v] = moved(old, g);
                        [stepped(old[0], m, v), m, v]
                    }),
                    [peak, ..] => apply([weights, mean, square, peak], gradient, |[w, m, v, peak], g| {
                        let [m, v] = moved([w, m, v], g);
                        [stepped(w, m, peak.max(v)), m, v, peak.max(v)]
                    }),
                }
            }
        }
    }
}

/// Each momentum that a group's schedule lists, or else its own.
fn momenta(group: &OptimizerSpec) -> impl Iterator<Item = f64> {
    momenta_of(group.schedule.as_ref(), &group.momentum)
}

fn momenta_of<'a>(schedule: Option<&'a LrSchedule>, own: &'a f64) -> impl Iterator<Item = f64> + 'a {
    match schedule {
        Some(LrSchedule::Listed { momenta, .. }) if !momenta.is_empty() => momenta.iter().copied(),
        _ => std::slice::from_ref(own).iter().copied(),
    }
}

fn has_momentum(group: &OptimizerSpec) -> bool {
    momenta(group).any(|it| it != 0.0)
}

/// The epochs before the first that has any.
fn epochs_without_momentum(group: &OptimizerSpec) -> u64 {
    momenta(group)
        .position(|it| it != 0.0)
        .filter(|&at| at > 0)
        .map_or(0, |at| group.warmup_epochs + at as u64)
}

fn listed(by_epoch: &[f64], done: u64) -> Option<f64> {
    by_epoch.get(done as usize).or(by_epoch.last()).copied()
}

/// RAdam's factor after so many `steps` (Liu et al., 2020). There is none while the second moment is too uncertain.
fn rectification(beta2: f64, steps: f64) -> Option<f64> {
    let (limit, kept) = (2.0 / (1.0 - beta2) - 1.0, libm::pow(beta2, steps));
    let rho = limit - 2.0 * steps * kept / (1.0 - kept);
    (rho > 5.0).then(|| ((rho - 4.0) * (rho - 2.0) * limit / ((limit - 4.0) * (limit - 2.0) * rho)).sqrt())
}

fn decay(spec: &OptimizerSpec, parameter: &Parameter) -> f64 {
    match &spec.weight_decay {
        None if spec.kind == OptimizerKind::AdamW => 0.01,
        None if spec.kind == OptimizerKind::Muon => 0.1,
        None => 0.0,
        Some(WeightDecay::All(decay)) => *decay,
        // A group sorts before every group within it, so the last match is the longest.
        Some(WeightDecay::Groups(groups)) => {
            groups.iter().rfind(|(start, _)| parameter.is_in(start)).map_or(0.0, |(_, &decay)| decay)
        }
    }
}

/// Replaces each entry of `tensors` by `rule`, and returns the checksum of what it wrote less what it read.
///
/// A copy is stepped first, and a difference spoils that checksum. No replica would show a slip in a table's step.
fn apply<const N: usize>(
    mut tensors: [&mut [f32]; N],
    gradient: &[f32],
    rule: impl Fn([f32; N], f32) -> [f32; N],
) -> u32 {
    const RUN_ENTRIES: usize = 256;
    let (mut copies, mut added) = ([[0.0; RUN_ENTRIES]; N], 0u32);
    for (gradient, first) in gradient.chunks(RUN_ENTRIES).zip((0..).step_by(RUN_ENTRIES)) {
        let runs = tensors.each_mut().map(|tensor| &mut tensor[first..][..gradient.len()]);
        copies.iter_mut().zip(&runs).for_each(|(copy, run)| copy[..run.len()].copy_from_slice(run));
        let trial = apply_once(copies.each_mut().map(|copy| &mut copy[..]), gradient, &rule);
        let more = apply_once(runs, gradient, &rule);
        added = added.wrapping_add(more).wrapping_add(spoiled_unless_equal(trial, more));
    }
    added
}

/// It is not inlined, so that a NaN gets the same bits both times.
#[inline(never)]
fn apply_once<const N: usize>(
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
