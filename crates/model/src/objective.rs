//! The loss: which vertices a batch takes, what each adds, and its gradient.
//!
//! A vertex's terms are computed in float64, summed within its tile, and added across tiles in binned sums.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, bad_input};
use stratum_graph::{Labels, Meta, Vertex};
use stratum_job::{Metric, TrainingSpec};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::checksum;
use stratum_kernels::random::Stream;

use crate::loss::Differentiated;
use crate::rows::Rows;
use crate::{Model, Purpose};

/// Cross-entropy for classes, binary cross-entropy for multi-label, and squared error for regression,
/// unless the user has their own. A label that is NaN is missing, and counts for nothing. Pairs have
/// [`Links`](crate::links::Links) instead.
#[derive(Clone, Debug)]
pub struct Objective {
    pub(crate) labels: Labels,
    pub(crate) metrics: Vec<Metric>,
    class_weights: Vec<f32>,
    /// The user's loss twice over, as a bit that flipped in it would spoil all the rest of a run.
    own: Option<[Differentiated; 2]>,
    own_in_evaluation: Option<[Differentiated; 2]>,
    shares: Stream,
    batches_per_epoch: u64,
    /// What each of an epoch's batches divides its summed loss by.
    masses: Vec<f64>,
    /// Of the masses and the class weights, which wait in memory for as long as a run lasts.
    checksum: u32,
}

impl Objective {
    /// The job's metric, or else the usual one for such labels.
    pub fn metric_for(labels: Labels, training: &TrainingSpec) -> Metric {
        training.metric.unwrap_or(match labels {
            Labels::Classes(_) => Metric::Accuracy,
            Labels::MultiLabel(_) => Metric::F1,
            Labels::Regression(_) => Metric::R2,
            Labels::Links => Metric::Mrr,
        })
    }

    /// All the metrics that the job reports, each once, with [`Self::metric_for`]'s first.
    pub fn metrics_for(labels: Labels, training: &TrainingSpec) -> Vec<Metric> {
        use Metric::{AveragePrecision, Hits1, Hits3, Hits10, Mrr, RocAuc};
        let usual: &[_] = if labels == Labels::Links {
            &[Mrr, Hits1, Hits3, Hits10, RocAuc, AveragePrecision]
        } else {
            &[]
        };
        let first = Self::metric_for(labels, training);
        let more = BTreeSet::from_iter(training.metrics.as_deref().unwrap_or(usual).iter().copied());
        [first].into_iter().chain(more.into_iter().filter(|&it| it != first)).collect()
    }

    /// Whether some kind of vertex is too large for answers to be ranked among all of it.
    pub fn samples_ranks(meta: &Meta, training: &TrainingSpec) -> bool {
        meta.pairs.iter().flat_map(|pairs| &pairs.kinds).any(|&size| size > training.most_ranked())
    }

    /// What the job's `val_score` and `test_score` are called.
    pub fn name_of(meta: &Meta, training: &TrainingSpec) -> String {
        Self::metric_for(meta.labels, training).name(Self::samples_ranks(meta, training))
    }

    /// Refuses a metric or class weights that do not suit the labels.
    pub fn new(labels: Labels, training: &TrainingSpec) -> Result<Self> {
        let regression = matches!(labels, Labels::Regression(_));
        let metrics = Self::metrics_for(labels, training);
        let suits = |metric: Metric| {
            regression == (metric == Metric::R2)
                && (metric.has_curves() || metric.ranks() == (labels == Labels::Links))
        };
        if let Some(metric) = metrics.iter().find(|&&metric| !suits(metric)) {
            bad_input!("[training] metric `{metric}` does not suit the dataset's {labels}: leave it out");
        }
        let class_weights = match &training.class_weights {
            None => vec![1.0; labels.outputs()],
            Some(_) if regression || labels == Labels::Links => {
                bad_input!("[training] class_weights does not suit the dataset's {labels}: leave it out")
            }
            Some(weights) if weights.len() == labels.outputs() => weights.clone(),
            Some(weights) => bad_input!(
                "[training] class_weights has {} entries, and the dataset has {labels}: give one for each",
                weights.len()
            ),
        };
        // The batches' masses share a binned block, which holds 39 bits under its largest term.
        let heaviest = class_weights.iter().copied().fold(0.0, f32::max);
        let is_lost = |&weight: &f32| weight > 0.0 && weight < 1e-7 * heaviest;
        let has_masses = matches!(labels, Labels::Classes(_)) && training.batches_per_epoch > 1;
        if has_masses && class_weights.iter().any(is_lost) {
            bad_input!(
                "[training] class_weights differ by more than 1e7 times, which several batches an epoch cannot \
                 weigh accurately: raise the least, or make them 0"
            );
        }
        let shares = Stream::new(training.seed).split(Purpose::Batches as u64);
        let batches_per_epoch = training.batches_per_epoch;
        let checksum = checksum::words(&class_weights);
        Ok(Self {
            labels,
            metrics,
            class_weights,
            own: None,
            own_in_evaluation: None,
            shares,
            batches_per_epoch,
            masses: Vec::new(),
            checksum,
        })
    }

    /// The same with the model's own loss, if it has one.
    pub fn for_model(self, model: &Model) -> Self {
        let loss = model.loss.as_ref();
        let [own, own_in_evaluation] = [loss, loss.and_then(|loss| loss.evaluation.as_deref())]
            .map(|loss| loss.map(|loss| [loss, loss].map(Differentiated::new)));
        Self { own, own_in_evaluation, ..self }
    }

    /// Which of an epoch's batches takes a vertex's loss, if it is a training vertex.
    fn share_of(&self, vertex: &Vertex) -> Option<usize> {
        let draw = u64::from(self.shares.bits(vertex.original_id));
        (vertex.split & (Vertex::TRAIN | Vertex::CONTEXT) == Vertex::TRAIN)
            .then_some(((draw * self.batches_per_epoch) >> 32) as usize)
    }

    fn share(&self, batch: u64) -> usize {
        (batch % self.batches_per_epoch) as usize
    }

    /// How much a vertex counts in a mean.
    pub(crate) fn mass(&self, label: &[f32]) -> f64 {
        match (&self.own, self.labels) {
            (Some([own, _]), _) => own.mass(label),
            (None, Labels::Classes(_)) => of_class(&self.class_weights, label[0] as usize),
            (None, _) => known(label),
        }
    }

    /// Adds a tile's training vertices to `masses`, which has a sum for each of an epoch's batches.
    pub fn add_masses(&self, rows: &Rows, masses: &mut [Block]) -> Result<()> {
        let mut tile = vec![0.0; self.batches_per_epoch as usize];
        for (vertex, label) in rows.vertices.iter().zip(rows.labels()?.chunks(self.labels.width())) {
            if let Some(share) = self.share_of(vertex) {
                tile[share] += self.mass(label) as f32;
            }
        }
        binned::add(masses, &tile);
        Ok(())
    }

    /// Takes the masses of all tiles. Losses and gradients need them.
    pub fn set_masses(&mut self, masses: &[Block]) {
        let masses =
            Vec::from_iter((0..self.batches_per_epoch as usize).map(|share| binned::value(masses, share)));
        let change = checksum::words(&masses).wrapping_sub(checksum::words(&self.masses));
        (self.masses, self.checksum) = (masses, self.checksum.wrapping_add(change));
    }

    /// Fails with [`Corrupt`] if a bit of what losses are scaled by has flipped.
    pub fn verify(&self) -> Result<()> {
        let found = checksum::words(&self.class_weights).wrapping_add(checksum::words(&self.masses));
        let agree = self.own.iter().chain(&self.own_in_evaluation).all(|[own, twin]| own == twin);
        ensure!(found == self.checksum && agree, Corrupt("the scales of the loss changed in memory".into()));
        Ok(())
    }

    /// Adds a tile's loss in `batch` to the first sum of `loss`.
    pub fn add_loss(&self, outputs: &[f32], rows: &Rows, batch: u64, loss: &mut [Block]) -> Result<()> {
        let mut sum = 0.0;
        self.each_taken(outputs, rows, batch, |_, output, label| sum += self.loss(output, label))?;
        binned::add(loss, &[sum as f32]);
        Ok(())
    }

    /// The loss of `batch`, from that of all tiles. A batch that takes no vertex has none, so the others' are
    /// scaled to make the mean over all of an epoch's batches the mean over those.
    pub fn mean_loss(&self, batch: u64, loss: &[Block]) -> f64 {
        let counted = self.masses.iter().filter(|&&mass| mass > 0.0).count().max(1);
        binned::value(loss, 0) * self.inverse_mass(batch) * (self.masses.len() as f64 / counted as f64)
    }

    fn inverse_mass(&self, batch: u64) -> f64 {
        let mass = self.masses[self.share(batch)];
        if mass != 0.0 { 1.0 / mass } else { 0.0 }
    }

    pub(crate) fn gradient(&self, out: &mut [f32], outputs: &[f32], rows: &Rows, batch: u64) -> Result<()> {
        let (width, scale) = (self.labels.outputs(), self.inverse_mass(batch));
        out.fill(0.0);
        self.each_taken(outputs, rows, batch, |row, output, label| {
            let mut set = |column, slope: f64| out[row * width + column] = (slope * scale) as f32;
            match &self.own {
                Some([own, _]) => {
                    (0..).zip(own.gradient(output, label)).for_each(|(at, slope)| set(at, slope.into()))
                }
                None => _ = self.usual_loss(output, label, set),
            }
        })
    }

    fn each_taken(
        &self,
        outputs: &[f32],
        rows: &Rows,
        batch: u64,
        mut visit: impl FnMut(usize, &[f32], &[f32]),
    ) -> Result<()> {
        let labels = rows.labels()?;
        let pairs = outputs.chunks(self.labels.outputs()).zip(labels.chunks(self.labels.width()));
        for (row, (vertex, (output, label))) in rows.vertices.iter().zip(pairs).enumerate() {
            if self.share_of(vertex) == Some(self.share(batch)) {
                visit(row, output, label);
            }
        }
        Ok(())
    }

    /// Those of one vertex of the validation or test split.
    pub(crate) fn held_out_loss_and_mass(&self, output: &[f32], label: &[f32]) -> [f64; 2] {
        match &self.own_in_evaluation {
            Some([own, _]) => [own.value(output, label), own.mass(label)],
            None => [self.loss(output, label), self.mass(label)],
        }
    }

    /// One vertex's loss.
    pub(crate) fn loss(&self, output: &[f32], label: &[f32]) -> f64 {
        match &self.own {
            Some([own, _]) => own.value(output, label),
            None => self.usual_loss(output, label, |_, _| ()),
        }
    }

    /// `slope` is told the derivative in each column that has one.
    fn usual_loss(&self, output: &[f32], label: &[f32], mut slope: impl FnMut(usize, f64)) -> f64 {
        let columns = output.iter().map(|&x| f64::from(x)).enumerate();
        let term = |(column, x): (usize, f64)| {
            let y = f64::from(label[column]);
            if y.is_nan() {
                return 0.0;
            }
            if matches!(self.labels, Labels::Regression(_)) {
                slope(column, 2.0 * (x - y));
                return (x - y) * (x - y);
            }
            let positive = y * f64::from(self.class_weights[column]);
            slope(column, (1.0 - y + positive) / (1.0 + libm::exp(-x)) - positive);
            positive * softplus(-x) + (1.0 - y) * softplus(x)
        };
        let Labels::Classes(_) = self.labels else { return columns.map(term).sum() };

        let (class, weight, total) = (label[0] as usize, self.mass(label), log_sum_exp(output));
        for (column, x) in columns {
            slope(column, weight * (libm::exp(x - total) - f64::from(column == class)));
        }
        weight * (total - of_class(output, class))
    }
}

/// A flipped bit may make a class that there is not. That spoils the result, which the second run then shows.
fn of_class(values: &[f32], class: usize) -> f64 {
    values.get(class).map_or(f64::NAN, |&value| value.into())
}

/// How many of a vertex's labels are not missing.
pub(crate) fn known(label: &[f32]) -> f64 {
    label.iter().filter(|y| !y.is_nan()).count() as f64
}

pub(crate) fn softplus(x: f64) -> f64 {
    x.max(0.0) + libm::log1p(libm::exp(-x.abs()))
}

fn log_sum_exp(row: &[f32]) -> f64 {
    let most = f64::from(row.iter().copied().fold(f32::MIN, f32::max));
    most + libm::log(row.iter().map(|&x| libm::exp(f64::from(x) - most)).sum())
}

#[test]
fn a_label_that_has_flipped_past_the_last_class_spoils_the_loss() -> Result<()> {
    assert!(Objective::new(Labels::Classes(3), &TrainingSpec::default())?.loss(&[0.0; 3], &[3.0]).is_nan());
    Ok(())
}

#[test]
fn a_flipped_mass_or_class_weight_is_caught() -> Result<()> {
    let mut objective = Objective::new(Labels::Classes(3), &TrainingSpec::default())?;
    let mut masses = [bytemuck::Zeroable::zeroed()];
    for _ in 0..2 {
        binned::add(&mut masses, &[7.0]);
        objective.set_masses(&masses);
        objective.verify()?;
    }
    let [mut first, mut second] = [objective.clone(), objective];
    (first.masses[0], second.class_weights[1]) = (14f64.next_up(), 1f32.next_up());
    assert!(first.verify().is_err() && second.verify().is_err());
    Ok(())
}
