//! The `[model]`, `[optimizer]` and `[training]` tables, which decide every bit of the result.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use stratum_base::Cadence;

/// The `[model]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ModelSpec {
    /// A built-in layer's name, or `custom`.
    pub kind: String,
    /// How many graph layers lie between the encoder and the head.
    pub num_layers: usize,
    /// The width of every graph layer.
    pub hidden_channels: usize,
    /// The chance that dropout zeroes an input.
    pub dropout: f64,
    /// GCNII's share of the initial residual.
    pub alpha: f64,
    /// GCNII's strength of the identity mapping.
    pub theta: f64,
    /// Gives each vertex an embedding of `hidden_channels`. Left out: learned ones if there are no features.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub embeddings: Option<Embeddings>,
    /// What scores a pair. Left out: DistMult if pairs have types, and else the dot product.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub decoder: Option<DecoderKind>,
    /// For `custom`: the operation graph, as JSON.
    pub graph: Option<PathBuf>,
    /// A safetensors file to start from, in place of random weights.
    pub initial_weights: Option<PathBuf>,
    /// The parameters, or starts of their names, that are taken from that file. Left out: all.
    pub initial_weights_for: Option<Vec<String>>,
    /// Takes them even if they were made for other ids, classes, kinds, types or columns than the dataset's.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub weights_by_position: bool,
}

impl Default for ModelSpec {
    fn default() -> Self {
        Self {
            kind: "gcnii".into(),
            num_layers: 2,
            hidden_channels: 64,
            dropout: 0.0,
            alpha: 0.1,
            theta: 0.5,
            embeddings: None,
            decoder: None,
            graph: None,
            initial_weights: None,
            initial_weights_for: None,
            weights_by_position: false,
        }
    }
}

/// Where vertices' embeddings come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Embeddings {
    /// A table of parameters, which is added to the encoder's result.
    Learned,
    /// The seed and the vertex's original id. They are more features, and nothing is saved.
    Random,
}

/// How a pair is scored from its two embeddings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum DecoderKind {
    /// Their dot product.
    Dot,
    /// The same, with a learned weight for each column and type of pair.
    DistMult,
    /// DistMult with other weights for finding a pair's head than for finding its tail (Lacroix et al., 2018).
    #[serde(rename = "distmult_reciprocal")]
    Reciprocal,
}

/// How a true pair is set against the negatives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkLoss {
    /// A softmax over it and them, which learns to rank a vertex's partners.
    CrossEntropy,
    /// Each on its own, which learns scores that compare between vertices.
    BinaryCrossEntropy,
}

/// Which of `torch.optim`'s rules to follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OptimizerKind {
    /// `torch.optim.SGD`.
    Sgd,
    /// `torch.optim.Adam`.
    Adam,
    /// `torch.optim.AdamW`.
    AdamW,
    /// `torch.optim.Muon` for the hidden matrices, and AdamW for all else.
    Muon,
    /// `torch.optim.RAdam`.
    RAdam,
    /// `torch.optim.RMSprop`.
    RmsProp,
    /// `torch.optim.Adagrad`.
    Adagrad,
    /// SOAP (Vyas et al., 2024) for matrices, and AdamW for all else. torch has none.
    Soap,
}

/// How Muon scales the learning rate to a matrix's shape.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdjustLr {
    /// By `sqrt(max(1, rows / columns))`.
    Original,
    /// By `0.2 sqrt(max(rows, columns))`, so that a rate tuned for AdamW serves.
    MatchRmsAdamw,
}

/// Weight decay, for all parameters or by the start of their names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "expected a number, or numbers by group like { encoder = 5e-4, convs = 0.01 }")]
pub enum WeightDecay {
    /// The same for every parameter.
    All(f64),
    /// By group, such as `encoder` or `convs.3`. The longest match wins, and no match means none.
    Groups(BTreeMap<String, f64>),
}

/// How the learning rate changes from epoch to epoch, with `torch.optim.lr_scheduler`'s names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
#[serde(expecting = "a table like { kind = \"cosine\", t_max = 100 }")]
pub enum LrSchedule {
    /// `StepLR`.
    Step {
        /// Epochs between cuts.
        step_size: u64,
        /// The factor of each cut.
        gamma: f64,
    },
    /// `ExponentialLR`.
    Exponential {
        /// The factor for each epoch.
        gamma: f64,
    },
    /// `CosineAnnealingLR`.
    Cosine {
        /// Epochs to the least rate.
        t_max: u64,
        /// The least rate.
        #[serde(default)]
        eta_min: f64,
    },
    /// Any other, epoch by epoch. The last entry of a list holds from there on.
    Listed {
        /// Each epoch's rate.
        rates: Vec<f64>,
        /// Each epoch's `momentum`, or the first of its `betas`, if that changes too.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        momenta: Vec<f64>,
    },
}

/// One of torch's parameter groups. What it leaves out is as in `[optimizer]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ParamGroup {
    /// Its parameters' names, or the starts of them, such as `encoder` or `convs.3`.
    pub params: Vec<String>,
    /// The learning rate.
    pub lr: Option<f64>,
    /// The weight decay.
    pub weight_decay: Option<f64>,
    /// SGD's or Muon's momentum.
    pub momentum: Option<f64>,
    /// SGD's dampening.
    pub dampening: Option<f64>,
    /// Whether the momentum is Nesterov's.
    pub nesterov: Option<bool>,
    /// Adam's decay rates.
    pub betas: Option<(f64, f64)>,
    /// Adam's or Muon's guard against dividing by zero.
    pub eps: Option<f64>,
    /// Whether Adam is AMSGrad.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amsgrad: Option<bool>,
    /// RMSprop's smoothing. Left out: 0.99.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alpha: Option<f64>,
    /// Whether RMSprop divides by the gradient's deviation, and not by its root mean square.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub centered: Option<bool>,
    /// How fast Adagrad's rate falls with each step.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lr_decay: Option<f64>,
    /// What Adagrad's sums of squares begin at.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub initial_accumulator_value: Option<f64>,
    /// How its rate changes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub schedule: Option<LrSchedule>,
}

/// The `[optimizer]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OptimizerSpec {
    /// The rule.
    pub kind: OptimizerKind,
    /// The learning rate.
    pub lr: f64,
    /// Left out: torch's default, which is 0.01 for AdamW, 0.1 for Muon and 0 otherwise.
    pub weight_decay: Option<WeightDecay>,
    /// SGD's or Muon's momentum.
    pub momentum: f64,
    /// SGD's dampening.
    pub dampening: f64,
    /// Whether the momentum is Nesterov's.
    pub nesterov: bool,
    /// Adam's decay rates.
    pub betas: (f64, f64),
    /// Adam's or Muon's guard against dividing by zero.
    pub eps: f64,
    /// Whether Adam divides by the greatest second moment so far.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub amsgrad: bool,
    /// RMSprop's smoothing. Left out: 0.99.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub alpha: Option<f64>,
    /// Whether RMSprop divides by the gradient's deviation, and not by its root mean square.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub centered: Option<bool>,
    /// How fast Adagrad's rate falls with each step.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lr_decay: Option<f64>,
    /// What Adagrad's sums of squares begin at.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub initial_accumulator_value: Option<f64>,
    /// The `a`, `b` and `c` of Muon's Newton-Schulz iteration.
    pub ns_coefficients: [f64; 3],
    /// Its rounds.
    pub ns_steps: u32,
    /// How Muon's rate follows a matrix's shape.
    pub adjust_lr_fn: AdjustLr,
    /// SOAP's decay rate for the gradient's covariances. Left out: 0.95.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shampoo_beta: Option<f64>,
    /// After its first ten steps, SOAP refreshes its bases once in so many. Left out: 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub precondition_frequency: Option<u64>,
    /// SOAP keeps no basis for a side of a matrix that is longer than this. Left out: 1024.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_precond_dim: Option<usize>,
    /// With Muon, the settings of the parameters that AdamW steps. If it names any, all other matrices are hidden.
    pub adamw: Option<ParamGroup>,
    /// Scales the gradient down to this norm, like `clip_grad_norm_`.
    pub clip_grad_norm: Option<f64>,
    /// Changes the rate as epochs pass.
    pub schedule: Option<LrSchedule>,
    /// Raises the rate in a straight line over this many first epochs.
    pub warmup_epochs: u64,
    /// With staleness, a batch uses its version carried on along that version's last step, once for each
    /// step that it is behind.
    pub predict_weights: bool,
    /// Parameters that have settings of their own.
    pub groups: Vec<ParamGroup>,
}

impl OptimizerSpec {
    /// Gives a rule torch's defaults where they differ from the other rules', for the keys that were not written.
    pub(crate) fn fill_in_for_kind(&mut self, is_written: impl Fn(&str) -> bool) {
        if matches!(self.kind, OptimizerKind::RmsProp | OptimizerKind::Adagrad) && !is_written("lr") {
            self.lr = 1e-2;
        }
        if self.kind == OptimizerKind::Adagrad && !is_written("eps") {
            self.eps = 1e-10;
        }
        if self.kind == OptimizerKind::Muon {
            self.momentum = if is_written("momentum") { self.momentum } else { 0.95 };
            self.nesterov |= !is_written("nesterov");
            self.eps = if is_written("eps") { self.eps } else { 1e-7 };
        }
        if self.kind == OptimizerKind::Soap {
            self.betas = if is_written("betas") { self.betas } else { (0.9, 0.99) };
            // A job that spells these out is then the same job.
            self.shampoo_beta = Some(self.shampoo_beta());
            self.precondition_frequency = Some(self.precondition_frequency());
            self.max_precond_dim = Some(self.max_precond_dim());
        }
    }

    /// As given, or the default.
    pub fn shampoo_beta(&self) -> f64 {
        self.shampoo_beta.unwrap_or(0.95)
    }

    /// As given, or the default.
    pub fn precondition_frequency(&self) -> u64 {
        self.precondition_frequency.unwrap_or(1)
    }

    /// As given, or the default.
    pub fn max_precond_dim(&self) -> usize {
        self.max_precond_dim.unwrap_or(1024)
    }

    /// With Muon, the AdamW beside it. That shares its `lr`, `weight_decay` and `betas` unless it has its own.
    pub fn adamw_beside_muon(&self) -> Option<Self> {
        let Self { momentum, nesterov, eps, ns_coefficients, ns_steps, adjust_lr_fn, .. } = Self::default();
        let (kind, adamw) = (OptimizerKind::AdamW, None);
        let shared = Self {
            kind,
            momentum,
            nesterov,
            eps,
            ns_coefficients,
            ns_steps,
            adjust_lr_fn,
            adamw,
            ..self.clone()
        };
        let own = shared.of_group(&self.adamw.clone().unwrap_or_default());
        (self.kind == OptimizerKind::Muon).then(|| Self { groups: self.groups.clone(), ..own })
    }

    /// The settings of one of the groups.
    pub fn of_group(&self, group: &ParamGroup) -> Self {
        Self {
            lr: group.lr.unwrap_or(self.lr),
            weight_decay: group.weight_decay.map(WeightDecay::All).or_else(|| self.weight_decay.clone()),
            momentum: group.momentum.unwrap_or(self.momentum),
            dampening: group.dampening.unwrap_or(self.dampening),
            nesterov: group.nesterov.unwrap_or(self.nesterov),
            betas: group.betas.unwrap_or(self.betas),
            eps: group.eps.unwrap_or(self.eps),
            amsgrad: group.amsgrad.unwrap_or(self.amsgrad),
            alpha: group.alpha.or(self.alpha),
            centered: group.centered.or(self.centered),
            lr_decay: group.lr_decay.or(self.lr_decay),
            initial_accumulator_value: group.initial_accumulator_value.or(self.initial_accumulator_value),
            schedule: group.schedule.clone().or_else(|| self.schedule.clone()),
            groups: Vec::new(),
            adamw: self.adamw.clone(),
            ..*self
        }
    }

    /// The settings of each group, and last those of the parameters that are in none.
    pub fn each_group(&self) -> impl Iterator<Item = Self> {
        self.groups.iter().map(|group| self.of_group(group)).chain([self.of_group(&ParamGroup::default())])
    }
}

impl Default for OptimizerSpec {
    fn default() -> Self {
        Self {
            kind: OptimizerKind::Adam,
            lr: 1e-3,
            weight_decay: None,
            momentum: 0.0,
            dampening: 0.0,
            nesterov: false,
            betas: (0.9, 0.999),
            eps: 1e-8,
            amsgrad: false,
            alpha: None,
            centered: None,
            lr_decay: None,
            initial_accumulator_value: None,
            ns_coefficients: [3.4445, -4.7750, 2.0315],
            ns_steps: 5,
            adjust_lr_fn: AdjustLr::Original,
            shampoo_beta: None,
            precondition_frequency: None,
            max_precond_dim: None,
            adamw: None,
            clip_grad_norm: None,
            schedule: None,
            warmup_epochs: 0,
            predict_weights: false,
            groups: Vec::new(),
        }
    }
}

/// How many of the latest saved epochs stay on disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", expecting = "expected a number of epochs, or \"all\"")]
pub enum KeepEpochs {
    /// Every one.
    All,
    /// This many.
    #[serde(untagged)]
    Latest(u64),
}

/// What an evaluation measures. Higher is better for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    /// The share of labels predicted right.
    Accuracy,
    /// F1 over all labels together.
    F1,
    /// The mean of each class's F1.
    MacroF1,
    /// The mean of each class's area under the ROC curve.
    RocAuc,
    /// The mean of each class's average precision.
    AveragePrecision,
    /// The coefficient of determination.
    R2,

    /// For pairs, the filtered mean reciprocal rank.
    Mrr,
    /// For pairs, the share whose filtered rank is 1.
    #[serde(rename = "hits@1")]
    Hits1,
    /// Or at most 3.
    #[serde(rename = "hits@3")]
    Hits3,
    /// Or at most 10.
    #[serde(rename = "hits@10")]
    Hits10,
    /// Or at most 20.
    #[serde(rename = "hits@20")]
    Hits20,
    /// Or at most 50.
    #[serde(rename = "hits@50")]
    Hits50,
    /// Or at most 100.
    #[serde(rename = "hits@100")]
    Hits100,
}

impl Metric {
    /// The k of Hits@k.
    pub fn hits_at(self) -> Option<u32> {
        let all = [
            (Self::Hits1, 1),
            (Self::Hits3, 3),
            (Self::Hits10, 10),
            (Self::Hits20, 20),
            (Self::Hits50, 50),
            (Self::Hits100, 100),
        ];
        all.into_iter().find_map(|(metric, k)| (metric == self).then_some(k))
    }

    /// Whether it comes from each pair's rank.
    pub fn ranks(self) -> bool {
        self == Self::Mrr || self.hits_at().is_some()
    }

    /// What it is reported as. A rank within a sample is another and a far better number than the rank among all.
    pub fn name(self, is_sampled: bool) -> String {
        format!("{}{self}", if is_sampled && self.ranks() { "sampled_" } else { "" })
    }

    /// Whether it is the area under a curve, which takes all scores in their order.
    pub fn has_curves(self) -> bool {
        matches!(self, Self::RocAuc | Self::AveragePrecision)
    }
}

impl std::fmt::Display for Metric {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// How the rows that training sums, stashes, hands on and multiplies are held. Weights are always float32.
/// The wider comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Precision {
    /// As float32.
    #[default]
    Float32,
    /// As 16-bit integers with a scale for each row, wherever a value can bear it. Products are float32.
    Int16,
    /// The same with 8 bits, in products too.
    Int8,
}

impl Precision {
    /// Those with fewer bits, in order.
    pub fn narrower(self) -> impl Iterator<Item = Self> {
        [Self::Int16, Self::Int8].into_iter().filter(move |&other| other > self)
    }
}

impl std::fmt::Display for Precision {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// What makes an epoch the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BestBy {
    /// The least validation loss.
    #[default]
    ValLoss,
    /// The greatest validation score, by the job's metric.
    ValScore,
}

/// The `[training]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TrainingSpec {
    /// The last epoch to train.
    pub epochs: u64,
    /// Steps on sampled subgraphs, which one process takes to make epoch 0. They may bring a good score several times
    /// sooner, but are not exact and cannot train every job, so there are none unless asked for. See `journal/sampled-steps.md`.
    #[serde(skip_serializing_if = "is_zero")]
    pub sampled_steps: u64,
    /// About how many vertices each of those subgraphs has. Left out: 2,048.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sampled_rows: Option<u32>,
    /// Optimizer steps in an epoch, each on its share of the training vertices.
    pub batches_per_epoch: u64,
    /// Batch `t` uses version `max(0, t - staleness)` of the weights. A forecast also reads the version before that, so
    /// with `predict_weights` this is one less than the job file says: see [`Job::staleness_bound`](crate::Job::staleness_bound).
    pub staleness: u64,
    /// How rows are held. At any precision, every plan gives the same bits.
    pub precision: Precision,
    /// Another precision for some layers, by names such as `convs.3` or `convs`. The longest match wins.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub layer_precision: Option<BTreeMap<String, Precision>>,
    /// Keys the initial weights, dropout and the batches.
    pub seed: u64,
    /// Saves every this many epochs, and the last.
    pub save_every: u64,
    /// Evaluates the first saved epoch from each multiple of this on, and the last. Zero means never.
    pub eval_every: u64,
    /// How many saved epochs to keep, besides epoch 0 and the best.
    pub keep_epochs: KeepEpochs,
    /// A folder or a bucket's prefix to which saved epochs are also copied, in the background.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub backup: Option<String>,
    /// Stops at the first evaluation that comes this many epochs or more after the one of least loss.
    pub patience: Option<u64>,
    /// What `val_score` and `test_score` are. Left out: accuracy for classes, F1 for multi-label, R² for regression, MRR for pairs.
    pub metric: Option<Metric>,
    /// More metrics to report beside it. Left out: none, or for pairs MRR, Hits@1, 3 and 10, and both areas.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metrics: Option<Vec<Metric>>,
    /// Decides which epoch is the best, which is kept and which `patience` counts from.
    pub best_by: BestBy,
    /// torch's `weight` for cross-entropy, or `pos_weight` for multi-label.
    pub class_weights: Option<Vec<f32>>,
    /// Every this many epochs, trains one again on another plan and ends the run if it differs. Zero means never.
    pub recompute_every: u64,
    /// For pairs. Left out: cross-entropy if the metric is of ranks, and else binary cross-entropy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loss: Option<LinkLoss>,
    /// For pairs, how many vertices of each kind a batch draws as negatives. Left out: 256.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub negatives: Option<u32>,
    /// For pairs, among how many vertices of its kind an answer is ranked, if there are more. Left out: 20,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub eval_negatives: Option<u32>,
    /// Whether nodes record a timeline in the Chrome trace format.
    pub trace: bool,
}

impl Default for TrainingSpec {
    fn default() -> Self {
        Self {
            epochs: 100,
            sampled_steps: 0,
            sampled_rows: None,
            batches_per_epoch: 1,
            staleness: 0,
            precision: Precision::Float32,
            layer_precision: None,
            seed: 0,
            save_every: 1,
            eval_every: 10,
            keep_epochs: KeepEpochs::Latest(3),
            backup: None,
            patience: None,
            metric: None,
            metrics: None,
            best_by: BestBy::ValLoss,
            class_weights: None,
            recompute_every: 0,
            loss: None,
            negatives: None,
            eval_negatives: None,
            trace: false,
        }
    }
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl TrainingSpec {
    /// As given, or the default.
    pub fn sampled_rows(&self) -> usize {
        self.sampled_rows.unwrap_or(2048) as usize
    }

    /// Whether any layer's rows may be rounded.
    pub fn rounds(&self) -> bool {
        let of_layers = self.layer_precision.iter().flat_map(BTreeMap::values);
        of_layers.chain([&self.precision]).any(|&it| it != Precision::Float32)
    }

    /// The loss, if the dataset has pairs.
    pub fn link_loss(&self) -> LinkLoss {
        let ranks = self.metric.is_none_or(Metric::ranks);
        self.loss.unwrap_or(if ranks { LinkLoss::CrossEntropy } else { LinkLoss::BinaryCrossEntropy })
    }

    /// Which epochs are saved and evaluated.
    pub fn cadence(&self) -> Cadence {
        Cadence { epochs: self.epochs, save_every: self.save_every, eval_every: self.eval_every }
    }

    /// Whether `epoch` is saved with a validation and a test score.
    pub fn evaluates(&self, epoch: u64) -> bool {
        self.cadence().evaluates(epoch)
    }

    /// The version of the weights that `batch` uses, forward and backward.
    pub fn version_used_by(&self, batch: u64) -> u64 {
        batch.saturating_sub(self.staleness)
    }

    /// The most vertices of a kind that an answer is ranked among.
    pub fn most_ranked(&self) -> u32 {
        self.eval_negatives.unwrap_or(20_000)
    }

    /// How many versions behind a batch the oldest weights are that go into those it trains on.
    pub fn oldest_age(&self, batch: u64, optimizer: &OptimizerSpec) -> u64 {
        batch.min(self.staleness + u64::from(optimizer.predict_weights && self.staleness > 0))
    }
}
