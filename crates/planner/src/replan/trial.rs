//! Whether a rival plan has earned its move. This decides without I/O, a clock or the cost model.
//!
//! A plan that was chosen for some epochs always looks good on them, as it fits their noise too. So it is then
//! *tried* on later ones: the model says what each would have taken on it. And since a slowdown that has lasted a
//! moment may be over in another, the run moves only once staying has already cost it as much as the move will.

use super::reviews::CHANGE;

/// The least share of an epoch that a move must save, if it changes the grid. The model is no surer than that.
pub(super) const LEAST_GAIN: f64 = 0.2;

/// The same if it only changes the partitions' sizes, so that the model errs alike on both plans.
pub(super) const LEAST_RESIZING_GAIN: f64 = 0.04;

/// The gain that is taken without waiting for a loss, by patience: at a run's start, where what differs is taken to
/// last, and until it has moved twice.
const URGENT_GAIN: [f64; 2] = [0.1, 1.0 / 6.0];

/// Below this, an epoch's time is latency that the model knows little of.
const LEAST_GAIN_SECONDS: f64 = 0.05;

/// The rest of the run must save this many times what the move takes.
const REPAYMENT: f64 = 2.0;

/// What some epochs took on average, and what they would have taken on the rival.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Comparison {
    pub epochs: f64,
    pub present_seconds: f64,
    pub rival_seconds: f64,
}

impl Comparison {
    pub fn gain_seconds(&self) -> f64 {
        self.present_seconds - self.rival_seconds
    }

    fn joined(self, other: Self) -> Self {
        let epochs = self.epochs + other.epochs;
        let mean = |a: f64, b: f64| (a * self.epochs + b * other.epochs) / epochs;
        Self {
            epochs,
            present_seconds: mean(self.present_seconds, other.present_seconds),
            rival_seconds: mean(self.rival_seconds, other.rival_seconds),
        }
    }
}

/// What a move must do to be made.
#[derive(Clone, Copy, Debug)]
pub(super) struct Terms {
    /// The share of an epoch that it must save, and a share that it is credited with besides.
    pub least_gain: f64,
    pub credit: f64,
    pub move_seconds: f64,
    pub epochs_left: f64,
    /// For how many epochs the rival is tried at least, and how many times the move's cost staying must have lost.
    pub patience: u32,
}

impl Terms {
    fn gain_seconds(&self, epochs: &Comparison) -> f64 {
        epochs.gain_seconds() + self.credit * epochs.present_seconds
    }

    /// Whether the rest of the run would repay the move.
    pub fn are_repaid_by(&self, epochs: &Comparison) -> bool {
        self.gain_seconds(epochs) * self.epochs_left >= REPAYMENT * self.move_seconds
    }

    /// Whether it also gains its share.
    pub fn are_worth(&self, epochs: &Comparison) -> bool {
        self.gain_seconds(epochs) >= self.least_gain * epochs.present_seconds && self.are_repaid_by(epochs)
    }

    /// And whether that is long enough to tell from noise, on the same machines.
    pub fn are_met_by(&self, epochs: &Comparison) -> bool {
        self.gain_seconds(epochs) >= LEAST_GAIN_SECONDS && self.are_worth(epochs)
    }

    /// Tries a rival that was chosen for the `first` epochs on `later` ones, and returns those if it passes.
    pub fn try_out(
        mut self,
        first: Comparison,
        later: impl IntoIterator<Item = Comparison>,
    ) -> Option<Comparison> {
        let (mut later, mut tried) = (later.into_iter(), Comparison::default());
        while self.are_met_by(&first) {
            // If things have become worse still, they call for another rival.
            let next = later.next().filter(|it| it.present_seconds < CHANGE * first.present_seconds)?;
            (tried, self.epochs_left) = (tried.joined(next), self.epochs_left - next.epochs);
            let gain = self.gain_seconds(&tried).min(self.gain_seconds(&first));
            let (lost, patience) = (gain * (first.epochs + tried.epochs), f64::from(self.patience.max(1)));
            let is_urgent =
                URGENT_GAIN.get(self.patience as usize).is_some_and(|it| gain >= it * tried.present_seconds);
            if !self.are_met_by(&tried) {
                break;
            } else if is_urgent || tried.epochs >= patience && lost >= self.move_seconds * patience {
                return self.are_met_by(&next).then_some(tried);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many of these epochs the run makes a move of 12 s to a rival that would take 10 s for each.
    fn moves_after(patience: u32, seconds: &[f64]) -> Option<f64> {
        let terms = Terms {
            least_gain: LEAST_RESIZING_GAIN,
            credit: 0.0,
            move_seconds: 12.0,
            epochs_left: 1000.0,
            patience,
        };
        let mut epochs = seconds.iter().map(|&present_seconds| Comparison {
            epochs: 1.0,
            present_seconds,
            rival_seconds: 10.0,
        });
        terms.try_out(epochs.next()?, epochs).map(|tried| 1.0 + tried.epochs)
    }

    #[test]
    fn the_less_a_move_gains_and_the_more_moves_there_were_the_longer_it_waits() {
        assert_eq!(moves_after(1, &[18.0; 99]), Some(2.0));
        assert_eq!(moves_after(1, &[11.5; 99]), Some(8.0));
        assert_eq!(moves_after(1, &[10.5; 99]), Some(24.0));
        assert_eq!(moves_after(1, &[10.3; 99]), None);
        assert_eq!(moves_after(9, &[18.0; 99]), Some(14.0));
    }

    #[test]
    fn a_tenth_is_taken_at_once_at_the_start_of_a_run_and_a_sixth_later() {
        assert_eq!(moves_after(0, &[11.5; 99]), Some(2.0));
        assert_eq!(moves_after(1, &[12.5; 99]), Some(2.0));
        assert_eq!(moves_after(3, &[90.0; 99]), Some(4.0));
        assert_eq!(moves_after(0, &[10.5; 99]), Some(24.0));
    }

    #[test]
    fn a_slowdown_that_passes_or_deepens_ends_the_trial() {
        assert_eq!(moves_after(0, &[30.0, 10.0, 10.0]), None);
        assert_eq!(moves_after(1, &[11.5, 11.5, 11.5, 10.0, 10.0, 10.0, 10.0, 10.0]), None);
        assert_eq!(moves_after(1, &[13.0, 20.0, 20.0]), None);
    }
}
