//! When a running plan is worth a review. This decides without I/O or a clock, from the epochs alone.
//!
//! Epochs are gathered into *windows*, and windows that are alike into a *spell*. A review is due when a spell begins,
//! and ever more rarely as it lasts: the mean of many windows shows small differences that the noise of one hides.

use super::measured::{Measured, Spent};

/// A window has at least one epoch and this many seconds.
const WINDOW_SECONDS: f64 = 4.0;

/// A window begins a new spell if its epochs differ by this factor from the present one's, or a machine's
/// work does by the square.
pub(super) const CHANGE: f64 = 1.25;

/// A change in a machine's work by less than this share of an epoch hides behind the links.
const LEAST_SHARE: f64 = 0.1;

/// Each new spell raises [`CHANGE`] by the first factor, up to the second, as a noisy run should not spend its time planning.
const NUMBING: [f64; 2] = [1.02, 1.4];

/// A spell is reviewed again when it has this many times the windows.
const REVIEW_GROWTH: u32 = 4;

/// A plan that has lasted this many windows, times its patience, has settled, and earlier moves are forgotten.
const SETTLED_WINDOWS: u32 = 32;

/// A run's first plan is taken for a guess during this many windows.
const GUESSING_WINDOWS: u32 = 2;

/// After this many epochs and seconds of one plan, machines that it left out for being slow get another chance.
/// They have no nodes, so no epoch would show their recovery.
const FORGIVENESS: (f64, f64) = (100.0, 600.0);

/// What a probe of the links can cost the epochs that it falls into.
const PROBE_SECONDS: f64 = 2.5;

/// Links are probed when the epochs have slowed. A link that has recovered shows in no epoch, so they are also
/// probed in a lasting spell, once the plan is this many times as old as a probe is long.
const PROBE_AGE: f64 = 64.0;

/// A move has failed if each of its first so many windows is slower than the plan before by this factor.
const PROBATION: (u32, f64) = (2, 1.1);

/// A review that is due.
#[derive(Clone, Debug, PartialEq)]
pub struct Due {
    /// What an epoch takes now.
    pub measured: Measured,
    /// What an earlier spell of this plan saw, if the run then waited for links and does not now.
    pub link_bound: Option<Measured>,
    /// Whether this plan is slower than the one that the run left for it.
    pub has_failed: bool,
    /// Whether the links should be probed.
    pub probes_links: bool,
    /// Whether machines that were left out get another chance.
    pub forgives: bool,
    /// How many times a move's cost the run must have lost before it moves.
    pub patience: u32,
}

/// Windows that are alike.
#[derive(Clone, Debug)]
struct Spell {
    mean: Measured,
    windows: u32,
    /// The number of windows at which it is next reviewed.
    due_at: u32,
}

/// The timing of one run's reviews.
#[derive(Clone, Debug, Default)]
pub struct Reviews {
    /// Moves for speed since a plan last settled.
    moves: u32,
    /// The open window.
    open: Option<Measured>,
    spell: Option<Spell>,
    /// The spell before it, which goes on if the present one turns out to be a hiccup.
    earlier: Option<Spell>,
    /// What the plan's epochs should have taken before these were watched.
    unwatched_seconds: Option<f64>,
    /// The last review that saw the run wait for links.
    link_bound: Option<Measured>,
    /// How much longer than usual the open window may be for a probe's sake.
    excused_seconds: f64,
    /// What an epoch took on the plan that was left for speed, while all of this one's have been slower.
    to_beat: Option<f64>,
    /// This plan's spells, windows and seconds, and how often it has forgiven.
    spells: i32,
    windows: u32,
    age_seconds: f64,
    pardons: i32,
}

impl Reviews {
    /// For a plan that promised `epoch_seconds`, and has been running for some time unwatched.
    pub fn taking_over(epoch_seconds: f64) -> Self {
        Self { unwatched_seconds: Some(epoch_seconds), ..Self::default() }
    }

    /// Takes note of some saved epochs, and returns the window that they close.
    pub fn observe(&mut self, epochs: Measured) -> Option<Measured> {
        self.age_seconds += epochs.epochs * epochs.seconds;
        let window = self.open.take().map_or(epochs.clone(), |open| open.joined(&epochs));
        if window.epochs * window.seconds < WINDOW_SECONDS {
            self.open = Some(window);
            return None;
        }
        let window = self.without_probe(window);
        self.windows += 1;
        self.to_beat.take_if(|former| window.real_seconds() < PROBATION.1 * *former);
        if self.windows >= SETTLED_WINDOWS * self.patience().max(1) {
            self.moves = 0;
        }
        let change = (CHANGE * NUMBING[0].powi(self.spells - 1)).min(NUMBING[1]);
        let goes_on = |spell: &mut Spell| is_alike(&spell.mean, &window, change);
        let earlier = self.earlier.take().take_if(goes_on);
        self.spell = Some(match self.spell.take_if(goes_on).or(earlier) {
            Some(spell) => Spell { mean: spell.mean.joined(&window), windows: spell.windows + 1, ..spell },
            None => {
                (self.earlier, self.spells) = (self.spell.take(), self.spells + 1);
                Spell { mean: window.clone(), windows: 1, due_at: 1 }
            }
        });
        Some(window)
    }

    /// Whether a review is due, which ends the trial of the last one's rival.
    pub fn is_due(&self) -> bool {
        let has_failed = self.to_beat.is_some() && self.windows >= PROBATION.0;
        self.spell
            .as_ref()
            .is_some_and(|spell| has_failed || self.to_beat.is_none() && spell.windows >= spell.due_at)
    }

    /// The review to begin now, if any.
    pub fn take_due(&mut self) -> Option<Due> {
        let is_due = self.is_due();
        let spell = self.spell.as_mut().filter(|_| is_due)?;
        spell.due_at = spell.windows.saturating_mul(REVIEW_GROWTH);
        let (measured, has_lasted) = (spell.mean.clone(), spell.windows > 1);
        let forgives =
            self.age_seconds >= FORGIVENESS.1.max(FORGIVENESS.0 * measured.seconds) * 4f64.powi(self.pardons);
        self.pardons += i32::from(forgives);
        let link_bound = self.link_bound.clone().filter(|_| !measured.waits_for_links());
        if measured.waits_for_links() {
            self.link_bound = Some(measured.clone());
        }
        let usual =
            self.earlier.as_ref().map(|earlier| earlier.mean.seconds).or(self.unwatched_seconds.take());
        let has_slowed = usual.is_some_and(|usual| usual * CHANGE < measured.seconds);
        let probes_links = measured.waits_for_links()
            && (has_slowed || has_lasted && self.age_seconds >= PROBE_AGE * PROBE_SECONDS);
        self.excused_seconds = if probes_links { PROBE_SECONDS } else { 0.0 };
        Some(Due {
            measured,
            link_bound,
            has_failed: self.to_beat.take().is_some(),
            probes_links,
            forgives,
            patience: self.patience(),
        })
    }

    /// The present spell's mean epoch.
    pub fn latest(&self) -> Option<&Measured> {
        self.spell.as_ref().map(|spell| &spell.mean)
    }

    /// Forgets the window that a stall fell into. A review that it `cut_short` will be due again.
    pub fn interrupted(&mut self, cut_short: bool) {
        self.open = None;
        self.spell.take_if(|_| cut_short);
    }

    /// Takes note that the run has moved to another plan: `to_beat` some seconds an epoch, or because it had to.
    pub fn moved(&mut self, to_beat: Option<f64>) {
        (self.moves, self.to_beat) = ((self.moves + u32::from(to_beat.is_some())).min(12), to_beat);
        self.forget_epochs();
    }

    /// Forgets what was measured on a plan that the run has left.
    pub fn forget_epochs(&mut self) {
        *self = Self { moves: self.moves, to_beat: self.to_beat, ..Self::default() };
    }

    /// A window as it would have been with no probe in it. Otherwise each probe would call for the next.
    fn without_probe(&mut self, window: Measured) -> Measured {
        let least = window.seconds - std::mem::take(&mut self.excused_seconds) / window.epochs;
        let usual = self.latest().map_or(window.seconds, |usual| usual.seconds);
        window.scaled(usual.clamp(least, window.seconds) / window.seconds)
    }

    /// Each move but the first triples it, so a machine whose speed keeps changing is soon left alone.
    fn patience(&self) -> u32 {
        if self.moves == 0 && self.windows <= GUESSING_WINDOWS {
            0
        } else {
            3u32.pow(self.moves.saturating_sub(1))
        }
    }
}

fn is_alike(a: &Measured, b: &Measured, change: f64) -> bool {
    let ratio = |a: f64, b: f64| a.max(b) / a.min(b).max(f64::MIN_POSITIVE);
    let matters = |(x, y): &(&Spent, &Spent)| (x.computing - y.computing).abs() > LEAST_SHARE * a.seconds;
    let mut machines = a.machines.iter().zip(&b.machines).filter(matters);
    ratio(a.seconds, b.seconds) <= change
        && machines.all(|(a, b)| ratio(a.computing, b.computing) <= change * change)
}

#[cfg(test)]
mod tests {
    use super::super::trial::{Comparison, LEAST_RESIZING_GAIN, Terms};
    use super::*;

    fn epoch(seconds: f64) -> Measured {
        let machines = vec![Spent { computing: seconds, ..Spent::default() }, Spent::default()];
        Measured { epochs: 1.0, seconds, machines, ..Measured::default() }
    }

    /// The epochs, from 1, after which a review is due.
    fn reviewed_after(seconds: impl IntoIterator<Item = f64>) -> Vec<usize> {
        let mut reviews = Reviews::default();
        let mut due = |seconds| reviews.observe(epoch(seconds)).and_then(|_| reviews.take_due());
        (1..).zip(seconds).filter_map(|(at, seconds)| due(seconds).map(|_| at)).collect()
    }

    #[test]
    fn a_plan_is_reviewed_once_it_is_measured_and_again_at_a_change() {
        assert_eq!(reviewed_after([10.0, 10.0, 10.0, 20.0, 20.0, 20.0]), [1, 4]);
    }

    #[test]
    fn the_end_of_a_hiccup_calls_for_nothing() {
        assert_eq!(reviewed_after([10.0, 10.0, 10.0, 10.0, 30.0, 10.0, 11.0, 10.0, 10.0]), [1, 4, 5]);
    }

    #[test]
    fn links_are_probed_when_epochs_slow_and_the_probe_is_not_taken_for_more_of_that() {
        let mut reviews = Reviews::default();
        let probes = [4.0, 4.0, 6.0, 8.0, 6.0].map(|seconds| {
            let machines = vec![Spent { computing: 1.0, link: seconds - 1.0, disk: 0.0 }];
            reviews.observe(Measured { machines, ..epoch(seconds) });
            reviews.take_due().map(|due| due.probes_links)
        });
        assert_eq!(probes, [Some(false), None, Some(true), None, None]);
    }

    #[test]
    fn a_move_has_failed_if_two_epochs_in_a_row_are_slower_than_before_it() {
        for (seconds, expected) in [
            ([62.0, 63.0], [None, Some(true)]),
            ([62.0, 50.0], [None, Some(false)]),
            ([45.0, 63.0], [Some(false); 2]),
        ] {
            let mut reviews = Reviews::default();
            reviews.moved(Some(49.0));
            let mut has_failed = |seconds| {
                reviews.observe(epoch(seconds)).and_then(|_| reviews.take_due()).map(|due| due.has_failed)
            };
            assert_eq!(seconds.map(&mut has_failed), expected);
        }
    }

    #[test]
    fn noise_in_work_that_hides_behind_the_links_ends_no_trial() {
        let mut reviews = Reviews::default();
        let due = [0.5, 1.4, 0.5].map(|computing| {
            let machines = vec![Spent { computing, link: 58.0, disk: 0.0 }];
            reviews.observe(Measured { machines, ..epoch(59.0) });
            reviews.take_due().is_some()
        });
        assert_eq!(due, [true, false, false]);
    }

    #[test]
    fn short_epochs_are_judged_in_windows_of_some_seconds() {
        assert_eq!(reviewed_after([0.125; 100]), [32]);
    }

    #[test]
    fn a_steady_plan_is_reviewed_ever_more_rarely() {
        assert_eq!(reviewed_after([10.0; 2000]), [1, 4, 16, 64, 256, 1024]);
    }

    /// The worst case for flapping: every change of speed would halve the epoch, for a move of only 5 s.
    #[test]
    fn a_machine_that_keeps_changing_its_speed_moves_the_plan_only_a_few_times() {
        for period in [2, 3, 5, 8, 13] {
            let (mut reviews, mut is_planned_slow, mut moves, mut at) = (Reviews::default(), false, 0, 0);
            while at < 200 {
                let seconds = |at: usize| if (at / period % 2 == 1) == is_planned_slow { 10.0 } else { 20.0 };
                let compared = |at| Comparison {
                    epochs: 1.0,
                    present_seconds: seconds(at),
                    rival_seconds: 30.0 - seconds(at),
                };
                let due = reviews.observe(epoch(seconds(at))).and_then(|_| reviews.take_due());
                let terms = |patience| Terms {
                    least_gain: LEAST_RESIZING_GAIN,
                    credit: 0.0,
                    move_seconds: 5.0,
                    epochs_left: 1e3,
                    patience,
                };
                let later = (at + 1..).take_while(|&later| seconds(later - 1) == seconds(at)).map(compared);
                if let Some(tried) = due.and_then(|due| terms(due.patience).try_out(compared(at), later)) {
                    (is_planned_slow, moves, at) = (!is_planned_slow, moves + 1, at + tried.epochs as usize);
                    reviews.moved(Some(20.0));
                }
                at += 1;
            }
            assert!(moves <= 5, "{moves} moves when the speed changes every {period} epochs");
        }
    }
}
