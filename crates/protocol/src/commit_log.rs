//! The list of saved epochs. Every machine has all of it on disk, and every process its end in memory.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::keeping::oldest_kept;
use crate::{Epoch, Keeping, Machine, Training};

/// What evaluation found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Scores {
    /// The loss on the validation vertices.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub val_loss: Option<f64>,
    /// The name of the job's metric at the time. Earlier builds did not record it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metric: Option<String>,
    /// The job's metric on the validation vertices.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub val_score: Option<f64>,
    /// The job's metric on the test vertices.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub test_score: Option<f64>,
    /// And on the training vertices, unless it is of pairs or an area under a curve.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub train_score: Option<f64>,
    /// If the job has several metrics, each of them on the validation vertices, by name.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub val_scores: BTreeMap<String, f64>,
    /// And on the test vertices.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub test_scores: BTreeMap<String, f64>,
    /// Which definition of the job's metric `val_score` follows, unless it is the first. Scores of two do not compare.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub metric_revision: Option<u32>,
}

impl Scores {
    /// The better of the best epoch `so_far` and of `epoch`, which has these scores: by loss, or else `by_score`.
    pub fn best_with(
        &self,
        so_far: Option<(Epoch, f64)>,
        epoch: Epoch,
        by_score: bool,
    ) -> Option<(Epoch, f64)> {
        let loss = if by_score { self.val_score.map(|score| -score) } else { self.val_loss };
        let better = loss.filter(|&loss| so_far.is_none_or(|(_, least)| loss < least));
        better.map(|loss| (epoch, loss)).or(so_far)
    }

    /// The same, with `val_score` and `test_score` as `metric` has them, or absent if it was not measured.
    pub fn by(&self, metric: &str) -> Self {
        let is_its_own = self.metric.as_ref().map_or(self.val_scores.is_empty(), |own| own == metric);
        // Earlier builds did not mark sampled ranks either.
        let name = if self.metric.is_some() { metric } else { metric.trim_start_matches("sampled_") };
        let [val_score, test_score] = match is_its_own {
            true => [self.val_score, self.test_score],
            false => {
                [&self.val_scores, &self.test_scores].map(|all| all.get(name).or(all.get(metric)).copied())
            }
        };
        let train_score = self.train_score.filter(|_| is_its_own);
        Self { metric: Some(metric.into()), val_score, test_score, train_score, ..self.clone() }
    }
}

/// What was measured while an epoch trained.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    /// The mean loss of its batches. Only the last stage knows it.
    pub loss: Option<f64>,
    /// Wall time since the last saved epoch, for each epoch since.
    pub seconds: f64,
    /// Bytes that nodes sent to other nodes.
    pub bytes_between_nodes: u64,
    /// Those of them that went from one rack to another.
    #[serde(default)]
    pub bytes_between_racks: u64,
    /// The largest resident size of any node so far.
    pub peak_node_bytes: u64,
    /// The most steps by which the weights that a layer used were behind.
    pub staleness_seen: u64,
    /// The learning rate of the optimizer's first group.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lr: Option<f64>,
    /// The norm of each layer's gradient in its last step. A stage gives zero for the others' layers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub grad_norms: Vec<f64>,
    /// Empty unless the epoch was evaluated.
    #[serde(flatten)]
    pub scores: Scores,
}

impl Facts {
    /// The facts of two sets of nodes together.
    pub fn merge(self, other: Self) -> Self {
        let both = [&self.grad_norms, &other.grad_norms];
        let norm = |layer| both.iter().filter_map(|norms| norms.get(layer)).copied().fold(0.0, f64::max);
        Self {
            lr: self.lr.or(other.lr),
            grad_norms: (0..both[0].len().max(both[1].len())).map(norm).collect(),
            loss: self.loss.or(other.loss),
            seconds: self.seconds.max(other.seconds),
            bytes_between_nodes: self.bytes_between_nodes + other.bytes_between_nodes,
            bytes_between_racks: self.bytes_between_racks + other.bytes_between_racks,
            peak_node_bytes: self.peak_node_bytes.max(other.peak_node_bytes),
            staleness_seen: self.staleness_seen.max(other.staleness_seen),
            scores: if self.scores == Scores::default() { other.scores } else { self.scores },
        }
    }
}

/// One saved epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Its number.
    pub epoch: Epoch,
    /// How many epochs just before it were trained and not saved, because of `save_every`.
    #[serde(default)]
    pub skipped: u64,
    /// Identifies its weights.
    pub weights_sha256: String,
    /// Who held it when it was saved, or a share of it. Of very many, only the first are named.
    pub machines: Vec<Machine>,
    /// What was measured.
    pub facts: Facts,
    /// The best epoch so far, with its validation loss, or minus its score if that decides.
    pub best: Option<(Epoch, f64)>,
    /// The same among the evaluations that `eval_every` asks for. Patience counts from here, because a run's
    /// last epoch is evaluated too, and where a run once ended must not decide where it ends.
    #[serde(default)]
    pub best_scheduled: Option<(Epoch, f64)>,
    /// The [`Scores::metric_revision`] of both, if scores decide.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub best_revision: Option<u32>,
    /// The epoch that was the best when that last changed. It may be better than any since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub former_best: Option<Epoch>,
    /// Epochs before this may be removed once this record is safe, but for epoch 0, the best and the former best.
    pub kept_from: Epoch,
    /// And but for those that checks still need.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unchecked: Option<Unchecked>,
    /// Whether it was saved so as to outlive both of its two copies. Earlier builds did not see to that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_third_holder: bool,
}

/// The checks that `recompute_every` has yet to make. Only `stratum train` can, and it may be away for days.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unchecked {
    /// One is due at each multiple of this after `after`.
    every: u64,
    save_every: u64,
    after: Epoch,
}

impl Unchecked {
    /// What is due from the `previous` record on. Epochs that it did not keep for this cannot be had back.
    fn after(previous: &Record, training: &Training) -> Option<Self> {
        let (every, save_every) = (training.recompute_every, training.cadence.save_every);
        let same = previous.unchecked.filter(|it| (it.every, it.save_every) == (every, save_every));
        same.or((every > 0).then_some(Self { every, save_every, after: previous.epoch }))
    }

    /// Whether a check starts from this saved epoch, or is compared with it.
    pub fn needs(self, epoch: Epoch) -> bool {
        let before = (epoch.saturating_sub(1) / self.save_every * self.save_every).max(self.after);
        epoch >= self.after
            && (epoch + 1).next_multiple_of(self.save_every) / self.every > before / self.every
    }
}

impl Record {
    /// The record of the next epoch that is saved after the `earlier` ones, or of epoch 0.
    ///
    /// They come in order, and `keep_epochs` counts back over them.
    pub fn after<'a>(
        earlier: impl IntoIterator<Item = &'a Record, IntoIter: DoubleEndedIterator + Clone>,
        training: &Training,
        weights_sha256: String,
        machines: Vec<Machine>,
        facts: Facts,
    ) -> Self {
        let earlier = earlier.into_iter();
        let previous = earlier.clone().next_back();
        let epoch = previous.map_or(0, |previous| training.cadence.next_saved(previous.epoch));
        let skipped = previous.map_or(0, |previous| epoch - previous.epoch - 1);
        let best_revision = match facts.scores.val_score {
            Some(_) if training.best_by_score => facts.scores.metric_revision,
            _ => previous.and_then(|previous| previous.best_revision),
        };
        // Under another definition of the score, the search for the best starts afresh, and so does patience.
        let comparable = previous.filter(|previous| previous.best_revision == best_revision);
        let former_best =
            previous.and_then(|it| it.best_epoch().filter(|_| comparable.is_none()).or(it.former_best));
        let best = facts.scores.best_with(comparable.and_then(|it| it.best), epoch, training.best_by_score);
        let best_scheduled = comparable.and_then(|previous| previous.best_scheduled_for(training));
        let kept_from = oldest_kept(training.keep, earlier.map(|it| it.epoch).chain([epoch]));
        let kept_from = kept_from.max(previous.map_or(0, |previous| previous.kept_from));
        let unchecked = previous.and_then(|previous| Unchecked::after(previous, training));
        let record = Self {
            epoch,
            skipped,
            weights_sha256,
            machines,
            facts,
            best,
            best_scheduled,
            best_revision,
            former_best,
            kept_from,
            unchecked,
            has_third_holder: false,
        };
        Self { best_scheduled: record.best_scheduled_for(training), ..record }
    }

    /// `best_scheduled`, with this epoch's evaluation if `training` schedules that. The job that saved it may not have.
    fn best_scheduled_for(&self, training: &Training) -> Option<(Epoch, f64)> {
        match training.cadence.schedules_evaluation(self.epoch) {
            true => self.facts.scores.best_with(self.best_scheduled, self.epoch, training.best_by_score),
            false => self.best_scheduled,
        }
    }

    /// The same, keeping nothing for the checks up to `epoch`.
    pub fn checked_up_to(self, epoch: Epoch) -> Self {
        Self { unchecked: self.unchecked.map(|it| Unchecked { after: it.after.max(epoch), ..it }), ..self }
    }

    /// The first epoch after the record before it. Where a log has no gap, that is its [`CommitLog::next_epoch`].
    pub fn first_epoch(&self) -> Epoch {
        self.epoch - self.skipped
    }

    /// The best epoch, if any was evaluated.
    pub fn best_epoch(&self) -> Option<Epoch> {
        self.best.map(|(epoch, _)| epoch)
    }

    /// What must stay while this is the latest saved epoch.
    pub fn keeping(&self) -> Keeping {
        Keeping {
            latest: self.epoch,
            from: self.kept_from,
            best: self.best_epoch(),
            former_best: self.former_best,
            unchecked: self.unchecked,
        }
    }

    /// Whether `epoch` must.
    pub fn keeps(&self, epoch: Epoch) -> bool {
        self.keeping().keeps(epoch)
    }

    /// Whether training ends here, by count or for want of progress. Only an evaluation can show that.
    pub fn ends(&self, training: &Training) -> bool {
        let is_scheduled =
            training.cadence.schedules_evaluation(self.epoch) && self.facts.scores != Scores::default();
        let waited =
            self.best_scheduled_for(training).filter(|_| is_scheduled).map(|(best, _)| self.epoch - best);
        self.epoch >= training.cadence.epochs
            || waited.zip(training.patience).is_some_and(|(waited, most)| waited >= most)
    }
}

/// The records of the saved epochs in order, but for old ones that have been forgotten or lost.
///
/// No decision needs those: the latest record says which epoch is the best, and which are kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CommitLog(Vec<Record>);

impl CommitLog {
    /// How many of the latest records are enough to remember. Whoever lags by more reads them from a disk.
    pub const RECENT: u64 = 256;

    /// The most records in one message.
    pub(crate) const PAGE: usize = 256;

    /// Appends those of `records` that come next, and ignores the rest.
    ///
    /// A log may end at an epoch that a run with a new etcd and another `save_every` has since skipped. Both are true of
    /// the job's one history, so the record that spans the log's end comes next too.
    pub fn extend<'a>(&mut self, records: impl IntoIterator<Item = &'a Record>) {
        for record in records {
            let next = self.next_epoch();
            if (record.first_epoch()..=record.epoch).contains(&next) {
                self.0.push(Record { skipped: record.epoch - next, ..record.clone() });
            }
        }
    }

    /// Takes in another commit log's [`page`](Self::page) from epoch `from`, passing over what that one lacks.
    pub fn adopt(&mut self, from: Epoch, page: &[Record]) {
        let next = self.next_epoch();
        self.0.extend(page.iter().filter(|record| from <= next && record.epoch >= next).cloned());
    }

    /// Puts a record that was missing in its place.
    pub fn restore(&mut self, record: Record) {
        if let Err(place) = self.0.binary_search_by_key(&record.epoch, |it| it.epoch) {
            self.0.insert(place, record);
        }
    }

    /// Forgets the records before `before`, but for the `recent` latest and those of epochs that are kept.
    pub fn forget(&mut self, recent: u64, before: Epoch) {
        let Some(latest) = self.latest() else { return };
        let oldest_recent = self.0[self.0.len().saturating_sub(recent.max(1) as usize)].epoch;
        let before = before.min(latest.kept_from).min(oldest_recent);
        let (old, latest) = (self.0.len() - self.since(before).len(), latest.clone());
        self.0.extract_if(..old, |record| !latest.keeps(record.epoch)).for_each(drop);
    }

    /// The epoch after the latest record.
    pub fn next_epoch(&self) -> Epoch {
        self.latest().map_or(0, |latest| latest.epoch + 1)
    }

    /// The newest record.
    pub fn latest(&self) -> Option<&Record> {
        self.0.last()
    }

    /// The record of `epoch`, if it is remembered.
    pub fn get(&self, epoch: Epoch) -> Option<&Record> {
        self.since(epoch).first().filter(|record| record.epoch == epoch)
    }

    /// The record that stands for `epoch`, which it may have skipped, if that is remembered.
    pub fn covering(&self, epoch: Epoch) -> Option<&Record> {
        self.since(epoch).first().filter(|record| record.first_epoch() <= epoch)
    }

    /// The remembered records from `epoch` on.
    pub fn since(&self, epoch: Epoch) -> &[Record] {
        &self.0[self.0.partition_point(|record| record.epoch < epoch)..]
    }

    /// The remembered records up to `epoch`, and its own.
    pub fn up_to(&self, epoch: Epoch) -> &[Record] {
        &self.0[..self.0.partition_point(|record| record.epoch <= epoch)]
    }

    /// One message's worth of records from `epoch` on.
    pub fn page(&self, epoch: Epoch) -> Vec<Record> {
        self.since(epoch).iter().take(Self::PAGE).cloned().collect()
    }
}

#[test]
fn another_eval_every_ends_no_run_at_its_best_epoch_or_at_one_that_was_not_evaluated() {
    let training = |epochs, eval_every| {
        let cadence = stratum_base::Cadence { epochs, save_every: 10, eval_every };
        Training { cadence, patience: Some(20), ..Training::default() }
    };
    let mut log = CommitLog::default();
    for epoch in (0..=90).step_by(10) {
        let job = if epoch <= 80 { training(80, 50) } else { training(200, 10) };
        let val_loss = job.cadence.evaluates(epoch).then_some(epoch.abs_diff(80) as f64);
        let facts = Facts { scores: Scores { val_loss, ..Scores::default() }, ..Facts::default() };
        let record = Record::after(log.since(0), &job, "w".into(), Vec::new(), facts);
        assert!(!record.ends(&training(200, 10)), "epoch {epoch}");
        log.extend([&record]);
    }
}

#[test]
fn scores_of_two_definitions_are_never_compared_and_the_old_best_stays() {
    let cadence = stratum_base::Cadence { epochs: 100, save_every: 1, eval_every: 2 };
    let last = |best_by_score| {
        let job =
            Training { cadence, patience: Some(6), best_by_score, keep: Some(1), ..Training::default() };
        let mut log = CommitLog::default();
        while log.latest().is_none_or(|it| !it.ends(&job)) {
            let epoch = log.next_epoch();
            let (level, peak, metric_revision) = if epoch <= 8 { (90, 4, None) } else { (50, 20, Some(1)) };
            let score = (level - epoch.abs_diff(peak)) as f64;
            let scores = Scores {
                val_score: Some(score),
                val_loss: Some(-score),
                metric_revision,
                ..Scores::default()
            };
            let scores = if cadence.evaluates(epoch) { scores } else { Scores::default() };
            let facts = Facts { scores, ..Facts::default() };
            log.extend([&Record::after(log.since(0), &job, "w".into(), Vec::new(), facts)]);
            log.forget(1, Epoch::MAX);
        }
        (log.latest().unwrap().best_epoch(), Vec::from_iter(log.since(0).iter().map(|it| it.epoch)))
    };
    assert_eq!(last(true), (Some(20), vec![0, 4, 20, 26]));
    assert_eq!(last(false), (Some(4), vec![0, 4, 10]));
}
