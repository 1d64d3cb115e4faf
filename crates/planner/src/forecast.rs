//! The time that a run has left, from the epochs that it has saved.

use stratum_job::TrainingSpec;

/// What an evaluation adds to an epoch of one batch, until one has been timed. It is a forward pass.
const EVALUATION_SHARE: f64 = 0.45;

/// The pace is about that of the last so many seconds, or of the last few epochs if they are longer.
const MEMORY_SECONDS: f64 = 20.0;
const MEMORY_EPOCHS: f64 = 3.0;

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
        }
    }

    /// Takes note that the nodes have started again, perhaps on another plan.
    pub fn restarted(&mut self) {
        self.seen = 0;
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
        self.plain_seconds
            * (epochs.saturating_sub(epoch) as f64 + self.evaluation_share * evaluations as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
