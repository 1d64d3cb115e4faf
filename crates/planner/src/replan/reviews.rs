//! When a running plan is worth a review. This decides without I/O or a clock, from the epochs alone.
//!
//! Epochs are gathered into *windows*. A review needs two windows in a row that agree with each other and
//! differ from what the last review saw, so that a hiccup changes nothing. Each move but the first triples the windows, so
//! a machine whose speed keeps changing is soon judged by its mean, and the plan comes to rest.

use super::measured::Measured;

/// A window has at least one epoch and this many seconds, before any move.
const WINDOW_SECONDS: f64 = 2.5;

/// Two windows agree if their epochs' times are within this factor.
const AGREEMENT: f64 = 1.25;

/// A change by the first factor calls for a review. Each review raises that by the second, up to the third,
/// as a noisy run should not spend its time planning.
const CHANGE: [f64; 3] = [1.15, 1.05, 1.4];

/// A plan that has lasted this many windows has settled, and earlier moves are forgotten.
const SETTLED_WINDOWS: u32 = 32;

/// A plan that has not changed is looked at again after this many epochs and seconds, and then at four times
/// the age. A link that has recovered shows in no epoch, nor does a machine that has no nodes.
const ROUTINE: (f64, f64) = (100.0, 600.0);

/// A review that is due.
#[derive(Clone, Debug, PartialEq)]
pub struct Due {
    /// What an epoch takes now.
    pub measured: Measured,
    /// What an earlier review of this plan saw, if the run then waited for links and does not now.
    pub link_bound: Option<Measured>,
    /// Whether only the plan's age called for it.
    pub is_routine: bool,
}

/// The timing of one run's reviews.
#[derive(Clone, Debug, Default)]
pub struct Reviews {
    /// Moves since a plan last settled.
    moves: u32,
    /// The sum of the open window's epochs, and their number.
    open: Option<(Measured, u32)>,
    /// The mean epoch of the window before it.
    previous: Option<Measured>,
    /// What the last review of this plan saw.
    reviewed: Option<Measured>,
    /// The last of those that waited for links.
    link_bound: Option<Measured>,
    /// This plan's reviews for a change, its routine ones, its windows and its seconds.
    reviews: i32,
    routines: i32,
    windows: u32,
    age_seconds: f64,
}

impl Reviews {
    /// Takes note of a saved epoch.
    pub fn observe(&mut self, epoch: Measured) -> Option<Due> {
        self.age_seconds += epoch.seconds;
        let window = self.close_window(epoch)?;
        let previous = self.previous.replace(window.clone())?;
        if ratio(previous.seconds, window.seconds) > AGREEMENT {
            return None;
        }
        // A machine is only as slow as both windows say.
        let measured = previous.combine(&window, f64::min);
        let is_routine = !self.has_changed(&measured);
        if is_routine
            && self.age_seconds < ROUTINE.1.max(ROUTINE.0 * measured.seconds) * 4f64.powi(self.routines)
        {
            return None;
        }
        *(if is_routine { &mut self.routines } else { &mut self.reviews }) += 1;
        self.reviewed = Some(measured.clone());
        let link_bound = self.link_bound.clone().filter(|_| !measured.waits_for_links());
        if measured.waits_for_links() {
            self.link_bound = Some(measured.clone());
        }
        Some(Due { measured, link_bound, is_routine })
    }

    /// The latest window's mean epoch.
    pub fn latest(&self) -> Option<&Measured> {
        self.previous.as_ref()
    }

    /// Forgets the epochs before a stall, which tell nothing of those after it. A review that it
    /// `cut_short` will be due again.
    pub fn interrupted(&mut self, cut_short: bool) {
        (self.open, self.previous) = (None, None);
        self.reviewed.take_if(|_| cut_short);
    }

    /// Takes note that the run has moved to another plan.
    pub fn moved(&mut self) {
        *self = Self { moves: (self.moves + 1).min(12), ..Self::default() };
    }

    /// How many times longer than at first the run now waits before it moves.
    pub fn patience(&self) -> u32 {
        3u32.pow(self.moves.saturating_sub(1))
    }

    fn close_window(&mut self, epoch: Measured) -> Option<Measured> {
        let (sum, count) = match self.open.take() {
            Some((sum, count)) => (sum.combine(&epoch, |a, b| a + b), count + 1),
            None => (epoch, 1),
        };
        if count < self.patience() || sum.seconds < WINDOW_SECONDS * f64::from(self.patience()) {
            self.open = Some((sum, count));
            return None;
        }
        self.windows += 1;
        if self.windows >= SETTLED_WINDOWS {
            self.moves = 0;
        }
        Some(sum.combine(&sum, |total, _| total / f64::from(count)))
    }

    fn has_changed(&self, now: &Measured) -> bool {
        let Some(then) = &self.reviewed else { return true };
        let change = (CHANGE[0] * CHANGE[1].powi(self.reviews - 1)).min(CHANGE[2]);
        let machines = then.machines.iter().zip(&now.machines).map(|(a, b)| ratio(a.computing, b.computing));
        machines.chain([ratio(then.seconds, now.seconds)]).any(|ratio| ratio > change)
    }
}

fn ratio(a: f64, b: f64) -> f64 {
    a.max(b) / a.min(b).max(f64::MIN_POSITIVE)
}

#[cfg(test)]
mod tests {
    use super::super::measured::Spent;
    use super::*;

    fn epoch(seconds: f64) -> Measured {
        Measured {
            seconds,
            bytes: None,
            machines: vec![Spent { computing: seconds, ..Spent::default() }, Spent::default()],
        }
    }

    /// The epochs, from 1, after which a review is due.
    fn reviewed_after(seconds: impl IntoIterator<Item = f64>) -> Vec<usize> {
        let mut reviews = Reviews::default();
        (1..).zip(seconds).filter_map(|(at, seconds)| reviews.observe(epoch(seconds)).map(|_| at)).collect()
    }

    #[test]
    fn a_plan_is_reviewed_once_it_is_measured_and_again_two_epochs_into_a_change() {
        assert_eq!(reviewed_after([10.0, 10.0, 10.0, 10.0, 20.0, 20.0, 20.0, 20.0]), [2, 6]);
    }

    #[test]
    fn a_slow_first_epoch_and_a_hiccup_call_for_nothing() {
        assert_eq!(reviewed_after([14.0, 10.0, 10.0, 30.0, 10.0, 11.0, 19.0, 10.0, 10.0]), [3]);
    }

    #[test]
    fn short_epochs_are_judged_in_windows_of_some_seconds() {
        assert_eq!(reviewed_after([0.125; 100]), [40]);
    }

    #[test]
    fn a_steady_plan_is_reviewed_ever_more_rarely() {
        assert_eq!(reviewed_after([10.0; 2000]), [2, 100, 400, 1600]);
    }

    /// The worst case for flapping: every change of speed is worth a move.
    #[test]
    fn a_machine_that_keeps_changing_its_speed_moves_the_plan_only_a_few_times() {
        for period in [2, 3, 5, 8, 13] {
            let (mut reviews, mut planned_for, mut moves) = (Reviews::default(), 10.0, 0);
            for at in 0..200 {
                let due = reviews.observe(epoch(if at / period % 2 == 0 { 10.0 } else { 20.0 }));
                if let Some(due) = due.filter(|due| ratio(due.measured.seconds, planned_for) > 1.15) {
                    (planned_for, moves) = (due.measured.seconds, moves + 1);
                    reviews.moved();
                }
            }
            assert!(moves <= 5, "{moves} moves when the speed changes every {period} epochs");
        }
    }
}
