//! The time that a run has left, from the epochs that it has saved.

use stratum_job::TrainingSpec;

/// What an evaluation adds to an epoch of one batch, until one has been timed. It is a forward pass.
const EVALUATION_SHARE: f64 = 0.45;

/// The pace is about that of the last so many seconds, or of the last few epochs if they are longer.
const MEMORY_SECONDS: f64 = 20.0;
const MEMORY_EPOCHS: f64 = 3.0;

/// Exchanges thin out as weights are trained: their bytes fall with this power of the steps, up to so many steps.
/// Five jobs had powers from 0.11 to a little below zero, and no early epoch told which.
const THINNING: (f64, u64) = (0.06, 30);

/// A run's present pace.
#[derive(Clone, Debug)]
pub struct Forecast {
    training: TrainingSpec,
    /// Epochs seen since the nodes last started.
    seen: u32,
    /// An epoch without evaluation.
    plain_seconds: f64,
    /// What an evaluation adds to that, as a share.
    evaluation_share: f64,
    /// The share of an epoch that goes on waiting for links, and so follows the bytes.
    link_share: f64,
    /// The last epoch that `recompute_every` has trained again, and the seconds that this took.
    last_check: Option<(u64, f64)>,
}

impl Forecast {
    /// For a job of which no epoch has been seen.
    pub fn new(training: &TrainingSpec) -> Self {
        let evaluation_share = EVALUATION_SHARE / training.batches_per_epoch as f64;
        // If only some epochs are saved, their seconds are means that have the evaluations in them.
        let eval_every = if training.save_every > 1 { 0 } else { training.eval_every };
        Self {
            training: TrainingSpec { eval_every, ..training.clone() },
            seen: 0,
            plain_seconds: 0.0,
            evaluation_share,
            link_share: 0.0,
            last_check: None,
        }
    }

    /// Takes note that the nodes start on a plan that is expected to wait for links for this share of an epoch.
    pub fn planned(&mut self, link_share: f64) {
        (self.seen, self.link_share) = (0, link_share);
    }

    /// Takes note of what the check of an epoch took.
    pub fn checked(&mut self, epoch: u64, seconds: f64) {
        self.last_check = Some((epoch, seconds));
    }

    /// Takes note of what an epoch took, and returns the seconds left after it.
    pub fn saved(&mut self, epoch: u64, seconds: f64) -> f64 {
        let TrainingSpec { epochs, eval_every, save_every, .. } = self.training;
        // Seconds are a mean over the epochs since the last save, so evaluations cannot be told apart.
        let eval_every = if save_every > 1 { 0 } else { eval_every };
        let is_evaluated = eval_every > 0 && self.training.evaluates(epoch);
        if is_evaluated && eval_every > 1 && self.seen > 1 {
            let share = (seconds / self.plain_seconds - 1.0).clamp(0.0, 1.0);
            self.evaluation_share = self.evaluation_share.midpoint(share);
        } else {
            // The first epoch is slow while connections and caches warm up, so the second replaces it.
            let weight =
                (1.0 / f64::from(self.seen.max(1))).max((seconds / MEMORY_SECONDS).min(1.0 / MEMORY_EPOCHS));
            let plain = seconds / (1.0 + f64::from(is_evaluated) * self.evaluation_share);
            self.plain_seconds += weight * (plain - self.plain_seconds);
        }
        self.seen = self.seen.saturating_add(1);
        let evaluations = match eval_every {
            _ if epoch >= epochs || eval_every == 0 => 0,
            _ => epochs.div_ceil(eval_every) - epoch / eval_every,
        };
        let plain_epochs = epochs.saturating_sub(epoch) as f64 + self.evaluation_share * evaluations as f64;
        let (checked, check_seconds) = self.last_check.unwrap_or((epoch, self.plain_seconds));
        let checks_up_to = |epoch: u64| epoch.checked_div(self.training.recompute_every).unwrap_or(0);
        self.plain_seconds * plain_epochs * (1.0 - self.link_share * (1.0 - self.bytes_to_come(epoch)))
            + check_seconds * checks_up_to(epochs).saturating_sub(checks_up_to(checked)) as f64
    }

    /// What the epochs after this one will send on average, over what it sent.
    fn bytes_to_come(&self, epoch: u64) -> f64 {
        let TrainingSpec { epochs, batches_per_epoch, .. } = self.training;
        let bytes = |epoch: u64| {
            (epoch.saturating_mul(batches_per_epoch).clamp(1, THINNING.1) as f64).powf(-THINNING.0)
        };
        let (left, thinning) = (epochs.saturating_sub(epoch), epoch + 1..=epochs.min(THINNING.1));
        let above = thinning.map(|later| bytes(later) - bytes(THINNING.1)).sum::<f64>();
        (bytes(THINNING.1) + above / left.max(1) as f64) / bytes(epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The stand-in job's bytes, as measured, and bytes that do not change.
    #[test]
    fn a_run_that_waits_for_links_is_told_within_a_tenth_whether_or_not_its_bytes_fall() {
        for power in [0.11, 0.0] {
            let took = |epoch: u64| 20.0 + 30.0 * (epoch.min(30) as f64 / 2.0).powf(-power);
            let mut forecast =
                Forecast::new(&TrainingSpec { epochs: 100, eval_every: 0, ..TrainingSpec::default() });
            forecast.planned(0.6);
            forecast.saved(1, took(1));
            for epoch in 2..=100 {
                let (told, left) =
                    (forecast.saved(epoch, took(epoch)), (epoch + 1..=100).map(took).sum::<f64>());
                assert!((told - left).abs() <= 0.1 * left, "{told} for {left} after epoch {epoch}");
            }
        }
    }

    #[test]
    fn the_checks_that_are_yet_to_be_made_count() {
        let training =
            TrainingSpec { epochs: 20, eval_every: 0, recompute_every: 2, ..TrainingSpec::default() };
        let mut forecast = Forecast::new(&training);
        assert_eq!(forecast.saved(2, 6.0), 18.0 * 6.0 + 9.0 * 6.0);
        forecast.checked(2, 13.0);
        assert_eq!(forecast.saved(10, 6.0), 10.0 * 6.0 + 9.0 * 13.0);
    }

    #[test]
    fn two_epochs_are_enough_whatever_the_first_took_and_however_often_the_job_evaluates() {
        for eval_every in [0, 1, 2, 3, 10] {
            let training = TrainingSpec { epochs: 25, eval_every, ..TrainingSpec::default() };
            let took = |epoch: u64| if training.evaluates(epoch) { 14.0 } else { 10.0 };
            let mut forecast = Forecast::new(&training);
            forecast.saved(1, 1.4 * took(1));
            for epoch in 2..=25 {
                let (told, left) =
                    (forecast.saved(epoch, took(epoch)), (epoch + 1..=25).map(took).sum::<f64>());
                assert!((told - left).abs() <= 0.03 * left, "{told} for {left}, every {eval_every}");
            }
        }
    }
}
