//! The rule that sets each partition's share, from what its machine has carried. It has no I/O and no clock.
//!
//! A *share* is a partition's size over the one that the plan gave it, and a *pace* is its load for each share, over the
//! usual one. Shares are set so that all loads come out alike. journal/shares-follow-speed.md has the replays.

use crate::median;

/// Paces that differ by less than this are alike, however long they were measured. In a short time, noise adds so many seconds.
const ALIKE: f64 = 0.08;
const NOISE_SECONDS: f64 = 0.6;

/// A steady pace is the mean of about this many seconds.
const MEMORY_SECONDS: f64 = 20.0;

/// Tiles move if the greatest load falls by this share.
const LEAST_GAIN: f64 = 0.04;

/// See [`Balance::is_cramped`].
const CRAMPED_GAIN: f64 = 0.2;

/// Even a small share keeps every exchange waiting for a slow machine. So those that would get less than this much get
/// nothing, the slowest first, until the others would have so much more to do.
const LEAST_SHARE: f64 = 0.65;
const MOST_GIVEN_UP: f64 = 0.03;

/// One that has nothing shows no recovery. It is tried again, at this pace at most, after so many windows and then twice as many.
const TRIED_PACE: f64 = 4.0;
const FIRST_REST: u32 = 4;
const MOST_DOUBLINGS: u32 = 4;

#[derive(Clone, Copy, Debug)]
struct Partition {
    /// Its part of the whole graph under the plan.
    size: f64,
    pace: f64,
    /// How long that has been measured.
    seconds: f64,
    /// The share that it was meant to have, and the one that whole tiles have come to.
    wanted: f64,
    share: f64,
    /// The windows for which it has had nothing, and how often that has happened since it was last well.
    rested: u32,
    rests: u32,
}

/// The partitions' paces and shares.
#[derive(Clone, Debug)]
pub struct Balance {
    all: Vec<Partition>,
    /// By what factor the pace that has risen most in a window usually does.
    surprise: f64,
}

/// Shares that would be faster.
#[derive(Clone, Debug, PartialEq)]
pub struct Wanted {
    /// By partition.
    pub shares: Vec<f64>,
    /// The part of an epoch that they should save.
    pub gain: f64,
}

fn noise(seconds: f64) -> f64 {
    1.0 + ALIKE + NOISE_SECONDS / seconds
}

fn ratio(a: f64, b: f64) -> f64 {
    a.max(b) / a.min(b)
}

impl Partition {
    /// Whether it has had nothing for long enough.
    fn is_due(&self) -> bool {
        self.share == 0.0 && self.rested >= FIRST_REST << self.rests.saturating_sub(1).min(MOST_DOUBLINGS)
    }
}

impl Balance {
    /// For a plan whose partitions have these sizes.
    pub fn new(sizes: &[f64]) -> Self {
        let total: f64 = sizes.iter().sum();
        let planned = |size: &f64| Partition {
            size: size / total,
            pace: 1.0,
            seconds: 0.0,
            wanted: 1.0,
            share: 1.0,
            rested: 0,
            rests: 0,
        };
        Self { all: sizes.iter().map(planned).collect(), surprise: 1.0 }
    }

    /// Takes in each partition's load during a window of so many `seconds`.
    pub fn observe(&mut self, loads: &[f64], seconds: f64) {
        let timed = || self.all.iter().zip(loads).filter(|(it, load)| it.share > 0.0 && **load > 0.0);
        // The lower of two, since a machine is seldom faster than usual.
        let usual = -median(timed().map(|(it, load)| -load / it.share));
        let risen = timed().map(|(it, load)| load / it.share / usual / it.pace).fold(1.0, f64::max);
        let is_first = self.all.iter().all(|it| it.seconds == 0.0);
        self.surprise = if is_first { risen.sqrt() } else { (self.surprise * risen).sqrt() };
        for (it, &load) in self.all.iter_mut().zip(loads) {
            if it.share == 0.0 {
                it.rested += 1;
            } else if load > 0.0 {
                let pace = load / it.share / usual;
                let kept =
                    if ratio(pace, it.pace) < noise(seconds) { it.seconds.min(MEMORY_SECONDS) } else { 0.0 };
                (it.pace, it.seconds) =
                    ((it.pace * kept + pace * seconds) / (kept + seconds), kept + seconds);
                it.rests *= u32::from(it.pace > noise(it.seconds));
            }
        }
    }

    /// The shares to move to, if they gain enough. None is above its partition's `room`.
    pub fn wanted(&self, room: &[f64]) -> Option<Wanted> {
        let mut speeds = Vec::from_iter(self.all.iter().map(|it| self.steady_pace(it).recip()));
        let mut slowest = Vec::from_iter(
            (0..speeds.len()).filter(|&at| speeds[at] < LEAST_SHARE && !self.all[at].is_due()),
        );
        slowest.sort_by(|&a, &b| speeds[a].total_cmp(&speeds[b]));
        let (all, mut all_room) = (self.weighed(&speeds), self.weighed(room));
        for at in slowest {
            all_room -= self.all[at].size * room[at];
            if all_room < 1.0
                || self.weighed(&speeds) - self.all[at].size * speeds[at] < (1.0 - MOST_GIVEN_UP) * all
            {
                break;
            }
            speeds[at] = 0.0;
        }
        let at_level =
            |level: f64| Vec::from_iter(speeds.iter().zip(room).map(|(it, &room)| room.min(level * it)));
        let (mut low, mut high) = (0.0, self.all.iter().map(|it| self.steady_pace(it)).fold(2.0, f64::max));
        for _ in 0..40 {
            let level = f64::midpoint(low, high);
            *(if self.weighed(&at_level(level)) < 1.0 { &mut low } else { &mut high }) = level;
        }
        let shares = Vec::from_iter(at_level(high).into_iter().map(|it| (it * 1e4).round() / 1e4));
        let gain = 1.0
            - self.most_load(shares.iter().copied()) / self.most_load(self.all.iter().map(|it| it.wanted));
        // A trial gains little by itself, but may show that the machine has recovered.
        let gain = if self.all.iter().any(Partition::is_due) { gain.max(LEAST_GAIN) } else { gain };
        (gain >= LEAST_GAIN).then_some(Wanted { shares, gain })
    }

    /// Whether more `room` would save so much that another plan may be better than any shares.
    pub fn is_cramped(&self, room: &[f64]) -> bool {
        let gain = |room: &[f64]| self.wanted(room).map_or(0.0, |it| it.gain);
        gain(&vec![f64::from(u32::MAX); room.len()]) > gain(room) + CRAMPED_GAIN
    }

    /// The tiles have moved for the `wanted` shares, and come to these.
    pub fn moved(&mut self, wanted: &[f64], shares: &[f64]) {
        for ((it, &wanted), &share) in self.all.iter_mut().zip(wanted).zip(shares) {
            if (share == 0.0) != (it.share == 0.0) {
                (it.rested, it.rests) = (0, it.rests + u32::from(share == 0.0));
            }
            (it.wanted, it.share) = (wanted, share);
        }
    }

    /// How many times as long an epoch would take with the plan's own shares.
    pub fn relief(&self) -> f64 {
        let planned = self.most_load(self.all.iter().map(|_| 1.0));
        (planned / self.most_load(self.all.iter().map(|it| it.share))).max(1.0)
    }

    /// Where some machine slows down in every window, that one sets the pace. It should not have been given more than others.
    fn steady_pace(&self, it: &Partition) -> f64 {
        let doubt =
            if it.pace < 1.0 { noise(it.seconds).max(self.surprise.sqrt()) } else { noise(it.seconds) };
        match it.is_due() {
            true => it.pace.min(TRIED_PACE),
            false if ratio(it.pace, 1.0) < doubt => 1.0,
            false => it.pace,
        }
    }

    fn weighed(&self, values: &[f64]) -> f64 {
        self.all.iter().zip(values).map(|(it, value)| it.size * value).sum()
    }

    fn most_load(&self, shares: impl Iterator<Item = f64>) -> f64 {
        self.all.iter().zip(shares).map(|(it, share)| self.steady_pace(it) * share).fold(0.0, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares in each of some epochs of 10 s, where `pace` is that of a partition in an epoch. Less than half a
    /// share is no faster than half.
    fn replay(
        partitions: usize,
        room: f64,
        epochs: usize,
        mut pace: impl FnMut(usize, usize) -> f64,
    ) -> Vec<Vec<f64>> {
        let (mut balance, mut all) = (Balance::new(&vec![1.0; partitions]), vec![vec![1.0; partitions]]);
        for epoch in 0..epochs - 1 {
            let loads =
                all[epoch].iter().enumerate().map(|(at, share)| f64::max(*share, 0.5) * pace(at, epoch));
            balance.observe(&Vec::from_iter(loads), 10.0);
            let next = balance.wanted(&vec![room; partitions]).map_or(all[epoch].clone(), |it| it.shares);
            balance.moved(&next, &next);
            all.push(next);
        }
        all
    }

    #[test]
    fn a_quiet_cluster_is_left_alone() {
        let mut dice = fastrand::Rng::with_seed(1);
        assert!(replay(128, 1.25, 200, |_, _| 0.96 + 0.08 * dice.f64()).concat().iter().all(|&it| it == 1.0));
    }

    #[test]
    fn a_machine_at_half_speed_is_relieved_after_one_epoch_and_gets_its_tiles_back_after_another() {
        let shares =
            replay(8, 1.25, 7, |at, epoch| if at == 3 && (1..4).contains(&epoch) { 2.0 } else { 1.0 });
        assert_eq!(
            Vec::from_iter(shares.iter().map(|it| it[3])),
            [1.0, 1.0, 0.5333, 0.5333, 0.5333, 1.0, 1.0]
        );
        assert_eq!((shares[2][0], shares[6][0]), (1.0667, 1.0));
    }

    #[test]
    fn no_partition_gets_more_than_its_room() {
        let shares = replay(4, 1.05, 3, |at, _| if at == 0 { 50.0 } else { 1.0 });
        assert_eq!(shares[2], [0.85, 1.05, 1.05, 1.05]);
    }

    #[test]
    fn one_slow_machine_among_many_gets_nothing_and_is_tried_again_ever_more_rarely() {
        let shares = replay(12, 1.25, 40, |at, _| if at == 0 { 4.0 } else { 1.0 });
        assert_eq!(Vec::from_iter((0..40).filter(|&epoch| shares[epoch][0] > 0.0)), [0, 5, 14, 31]);
    }

    #[test]
    fn fast_machines_get_more_only_where_paces_last() {
        for (hiccup, most) in [(1.0, 1.25), (3.0, 1.0)] {
            let pace = |at, epoch| {
                if at < 16 {
                    0.8
                } else if at == 16 + epoch {
                    hiccup
                } else {
                    1.0
                }
            };
            let shares = &replay(64, 1.25, 6, pace)[5];
            assert!((shares[0] / shares[63] - most).abs() < 0.01, "{shares:?}");
        }
    }

    #[test]
    fn many_slow_machines_keep_a_share() {
        let shares = replay(128, 1.25, 2, |at, _| if at < 40 { 2.0 } else { 1.0 });
        assert_eq!(shares[1].iter().filter(|&&share| share == 0.0).count(), 6);
    }
}
