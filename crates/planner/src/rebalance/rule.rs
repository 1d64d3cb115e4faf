//! The rule that sets each partition's share, from what its machine has carried. It has no I/O and no clock.
//!
//! A *share* is a partition's size over the one that the plan gave it, and its [`Work`] is the same for what the planner
//! prices. A *pace* is the time that its cores or its link take for their work, over the usual one. An epoch is as long as
//! the busiest cores and the busiest link make it [together], and the shares are those that make it shortest.
//! journal/shares-follow-speed.md has the measurements and the replays.

use std::ops::Range;

use super::pace::{ALIKE, Pace, noise, ratio};
use crate::median;

/// Tiles move if an epoch gets shorter by this share, or if a machine that has recovered lacks so much of its own.
const LEAST_GAIN: f64 = 0.04;
const LEAST_RETURN: f64 = 0.1;

/// See [`Balance::is_cramped`].
const CRAMPED_GAIN: f64 = 0.2;

/// Until a move has been priced: the part of a partition's work that stays however few tiles it keeps, and how many times
/// as fast as its share a growing one's bytes rise, as it takes scraps and gives up mirrors.
const FIXED_WORK: f64 = 0.15;
const BYTES_A_SHARE: f64 = 2.0;

/// Shares between these are too near the plan's to tell either.
const UNTELLING: Range<f64> = 0.85..1.02;

/// Bytes are taken to explain at least this share of the links' time.
const LEAST_EXPLAINED: f64 = 0.1;

/// So many trades between the busiest cores and the busiest link are tried.
const TRADES: u32 = 16;

/// A link is slow if its sums come later than others' by the noise and this share of a pass, beyond what its cores explain.
const SLOW_LINK: f64 = 0.05;

/// A node that waits for a slower one seems busy for this share of that time, as it wakes for every frame.
const POLLING: f64 = 0.1;

/// Even a small share keeps every exchange waiting for a slow machine. So those that would get less than this much get
/// nothing, the slowest first, until the others would have so much more to do.
const LEAST_SHARE: f64 = 0.65;
const MOST_GIVEN_UP: f64 = 0.03;

/// One that has nothing shows no recovery, nor does a link that holds nobody up. So it is tried with more, after so many
/// windows and then twice as many. That is at least this share, or a link that is taken to be twice as fast.
const FIRST_REST: u32 = 4;
const MOST_DOUBLINGS: u32 = 4;
const TRIED_SHARE: f64 = 0.2;

/// The seconds that a partition's nodes spent on a forward pass.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// On their cores and disks.
    pub busy: f64,
    /// Waiting for other partitions.
    pub waited: f64,
    /// From the start of each exchange until their usual link had carried its sums.
    pub late: f64,
}

/// What a partition has to do, over what it has under the plan.
#[derive(Clone, Copy, Debug)]
pub struct Work {
    /// Its tiles.
    pub share: f64,
    /// For its cores and its disk.
    pub cores: f64,
    /// For its link.
    pub link: f64,
}

impl Work {
    /// That of the plan.
    pub const PLANNED: Self = Self { share: 1.0, cores: 1.0, link: 1.0 };
}

/// How work grows with a share: from a `fixed` part up to the plan's, and beyond that at some `slope`.
#[derive(Clone, Copy, Debug)]
struct Price {
    fixed: f64,
    slope: f64,
}

impl Price {
    fn of(self, share: f64) -> f64 {
        if share == 0.0 { 0.0 } else { 1.0 + (share - 1.0) * self.slope_at(share) }
    }

    /// The greatest share that has no more `work`.
    fn share_for(self, work: f64) -> f64 {
        (1.0 + (work - 1.0) / self.slope_at(work)).max(0.0)
    }

    fn slope_at(self, level: f64) -> f64 {
        if level > 1.0 { self.slope } else { 1.0 - self.fixed }
    }

    /// Fits it to the `work` that a share has come to.
    fn learn(&mut self, share: f64, work: f64) {
        match (work - 1.0) / (share - 1.0) {
            _ if share == 0.0 || UNTELLING.contains(&share) => {}
            slope if share < 1.0 => self.fixed = 1.0 - slope.clamp(0.25, 1.0),
            slope => self.slope = slope.clamp(0.75, 4.0),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Partition {
    /// Its part of the whole graph under the plan.
    size: f64,
    cores: Pace,
    link_pace: f64,
    /// The share that it was meant to have, and what whole tiles have come to.
    wanted: f64,
    work: Work,
    /// Of its cores' work, and of its link's.
    prices: [Price; 2],
    /// The windows for which it could have shown no recovery, and how often it has been tried since it was last well.
    rested: u32,
    trials: u32,
}

/// The partitions' paces and shares.
#[derive(Clone, Debug)]
pub struct Balance {
    all: Vec<Partition>,
    /// By what factor the pace that has risen most in a window usually does.
    surprise: f64,
    /// The seconds that the usual cores take for a pass under the plan, and the usual link's time over that.
    cores_seconds: f64,
    links: f64,
    /// The most of that link's seconds that its bytes explain. The rest is latency, which no share changes.
    pub bytes_seconds: f64,
}

/// Shares that would be faster.
#[derive(Clone, Debug, PartialEq)]
pub struct Wanted {
    /// By partition.
    pub shares: Vec<f64>,
    /// The part of an epoch that they should save.
    pub gain: f64,
}

/// The time of cores and links that overlap in part. The cube fits real machines, and one host.
fn together(cores: f64, link: f64) -> f64 {
    (cores.powi(3) + link.powi(3)).cbrt()
}

/// The least level up to `most` that `suffices`.
fn least_where(mut most: f64, suffices: impl Fn(f64) -> bool) -> f64 {
    let mut least = 0.0;
    for _ in 0..40 {
        let middle = f64::midpoint(least, most);
        *(if suffices(middle) { &mut most } else { &mut least }) = middle;
    }
    most
}

/// The median, or the lower of two, since a machine is seldom faster than usual.
fn usual(values: impl Iterator<Item = f64>) -> f64 {
    -median(values.map(|it| -it))
}

impl Partition {
    /// Whether it is time to try it with more.
    fn is_due(&self) -> bool {
        self.rested >= FIRST_REST << self.trials.min(MOST_DOUBLINGS)
    }

    fn tried_link_pace(&self) -> f64 {
        if self.is_due() { (self.link_pace / 2.0).max(1.0) } else { self.link_pace }
    }
}

impl Balance {
    /// For a plan whose partitions have these sizes.
    pub fn new(sizes: &[f64]) -> Self {
        let total: f64 = sizes.iter().sum();
        let planned = |size: &f64| Partition {
            size: size / total,
            cores: Pace::USUAL,
            link_pace: 1.0,
            wanted: 1.0,
            work: Work::PLANNED,
            prices: [1.0, BYTES_A_SHARE].map(|slope| Price { fixed: FIXED_WORK, slope }),
            rested: 0,
            trials: 0,
        };
        Self {
            all: sizes.iter().map(planned).collect(),
            surprise: 1.0,
            cores_seconds: 1.0,
            links: 0.0,
            bytes_seconds: 0.0,
        }
    }

    /// Takes in each partition's load during a window of so many `seconds`.
    ///
    /// All wait for the slowest, and their sums come as late as it lets them. So cores are judged only by their computing,
    /// and a link only by the lateness in which it stands out.
    pub fn observe(&mut self, loads: &[Load], seconds: f64) {
        let is_first = self.all.iter().all(|it| it.cores.seconds == 0.0);
        let timed =
            self.all.iter_mut().zip(loads).filter(|(it, load)| it.work.share > 0.0 && load.busy > 0.0);
        let mut timed = Vec::from_iter(timed);
        let busiest = timed.iter().max_by(|a, b| a.1.busy.total_cmp(&b.1.busy));
        let Some((busiest_work, busiest)) = busiest.map(|(it, load)| (it.work.cores, **load)) else { return };
        let pass = busiest.busy + busiest.waited;
        let computing =
            |it: &Load| (it.busy - POLLING * (it.waited - busiest.waited).max(0.0)).max(it.busy / 2.0);
        let usually =
            |of: &dyn Fn(&Partition, &Load) -> f64| usual(timed.iter().map(|(it, load)| of(it, load)));
        let (busy, late) = (usually(&|_, load| load.busy), usually(&|_, load| load.late));
        let (cores, bytes) =
            (usually(&|it, load| computing(load) / it.work.cores), usually(&|it, _| it.work.link));
        // A machine whose cores are taken from it oversleeps too, so its waits are as much too long as its work.
        let waited = busiest.waited / (busiest.busy / busiest_work / cores).max(1.0);
        let (busiest_link, mut risen) = (together(busiest.busy + waited, -busiest.busy), 1.0f64);
        for (it, load) in &mut timed {
            let pace = computing(load) / it.work.cores / cores;
            risen = risen.max(pace / it.cores.mean);
            it.cores.take_in(pace, seconds);
            let held_up = load.late - late - (load.busy - busy).max(0.0);
            let doubt = if it.link_pace > 1.0 { ALIKE } else { noise(seconds) - 1.0 + SLOW_LINK };
            if held_up > doubt * pass {
                it.link_pace = pass / (pass - held_up).max(pass / 8.0) * bytes / it.work.link;
            }
            it.trials *= u32::from(it.cores.mean > noise(it.cores.seconds) || it.link_pace > 1.0);
        }
        let links = busiest_link
            / cores
            / timed.iter().map(|(it, _)| it.link_pace * it.work.link).fold(0.0, f64::max);
        self.links = if is_first { links } else { f64::midpoint(self.links, links) };
        self.cores_seconds = cores;
        self.surprise = if is_first { risen.sqrt() } else { (self.surprise * risen).sqrt() };
        for it in &mut self.all {
            it.rested = if it.work.share == 0.0 || it.link_pace > 1.0 { it.rested + 1 } else { 0 };
        }
    }

    /// The shares to move to, if they gain enough. None is above its partition's `room`.
    pub fn wanted(&self, room: &[f64]) -> Option<Wanted> {
        let room = self.without_the_slowest(room);
        let at_levels = |cores: f64, link: f64| {
            let share = |(it, room): (&Partition, &f64)| {
                let [of_cores, of_link] = self.prices(it);
                let for_cores = of_cores.share_for(cores / self.steady_pace(it));
                let for_link = of_link.share_for(link / it.tried_link_pace());
                room.min(for_cores.min(for_link).max(if it.is_due() { TRIED_SHARE } else { 0.0 }))
            };
            Vec::from_iter(self.all.iter().zip(&room).map(share))
        };
        let slowest = 8.0 * self.all.iter().map(|it| it.cores.mean.max(it.link_pace)).fold(1.0, f64::max);
        let suffice = |cores, link| self.weighed(&at_levels(cores, link)) >= 1.0 - 1e-9;
        let within = |link| at_levels(least_where(slowest, |cores| suffice(cores, link)), link);
        let (least, most) =
            (least_where(slowest, |link| suffice(slowest, link)), self.busiest(&within(slowest))[1]);
        let trades = (0..=TRADES)
            .map(|at| within(least + (most - least).max(0.0) * f64::from(at) / f64::from(TRADES)));
        let best = trades.min_by(|a, b| self.time(a).total_cmp(&self.time(b)))?;
        let shares = Vec::from_iter(best.into_iter().map(|it| (it * 1e4).round() / 1e4));
        let gain = 1.0 - self.time(&shares) / self.time(&Vec::from_iter(self.all.iter().map(|it| it.wanted)));
        // Among many machines these gain little by themselves, but they give the others back their room and their mirrors.
        let returns = |(it, &share): (&Partition, &f64)| {
            it.is_due() || self.steady_pace(it) <= 1.0 && share >= 1.0 && it.wanted < 1.0 - LEAST_RETURN
        };
        let gain = if self.all.iter().zip(&shares).any(returns) { gain.max(LEAST_GAIN) } else { gain };
        (gain >= LEAST_GAIN).then_some(Wanted { shares, gain })
    }

    /// `room`, with none for those that are to get nothing.
    fn without_the_slowest(&self, room: &[f64]) -> Vec<f64> {
        let speed = |it: &Partition| {
            together(1.0, self.links) / together(self.steady_pace(it), self.links * it.link_pace)
        };
        let (speeds, mut room) = (Vec::from_iter(self.all.iter().map(speed)), room.to_vec());
        let mut slowest = Vec::from_iter(
            (0..speeds.len()).filter(|&at| speeds[at] < LEAST_SHARE && !self.all[at].is_due()),
        );
        slowest.sort_by(|&a, &b| speeds[a].total_cmp(&speeds[b]));
        let (mut to_give_up, mut all_room) = (MOST_GIVEN_UP * self.weighed(&speeds), self.weighed(&room));
        for at in slowest {
            all_room -= self.all[at].size * room[at];
            to_give_up -= self.all[at].size * speeds[at];
            if all_room < 1.0 || to_give_up < 0.0 {
                break;
            }
            room[at] = 0.0;
        }
        room
    }

    /// Whether more `room` would save so much that another plan may be better than any shares.
    pub fn is_cramped(&self, room: &[f64]) -> bool {
        let gain = |room: &[f64]| self.wanted(room).map_or(0.0, |it| it.gain);
        gain(&vec![f64::from(u32::MAX); room.len()]) > gain(room) + CRAMPED_GAIN
    }

    /// The tiles have moved for the `wanted` shares, and come to this `work`.
    pub fn moved(&mut self, wanted: &[f64], work: &[Work]) {
        for ((it, &wanted), &work) in self.all.iter_mut().zip(wanted).zip(work) {
            if it.is_due() {
                (it.link_pace, it.rested, it.trials) = (it.tried_link_pace(), 0, it.trials + 1);
            }
            (it.wanted, it.work) = (wanted, work);
            it.prices[0].learn(work.share, work.cores);
            it.prices[1].learn(work.share, work.link);
        }
    }

    /// How many times as long an epoch would take with the plan's own shares.
    pub fn relief(&self) -> f64 {
        let present = Vec::from_iter(self.all.iter().map(|it| it.work.share));
        (self.time(&vec![1.0; present.len()]) / self.time(&present)).max(1.0)
    }

    /// Where some machine slows down in every window, that one sets the pace. It should not have been given more than others.
    fn steady_pace(&self, it: &Partition) -> f64 {
        let doubt = if it.cores.mean < 1.0 {
            noise(it.cores.seconds).max(self.surprise.sqrt())
        } else {
            noise(it.cores.seconds)
        };
        if ratio(it.cores.mean, 1.0) < doubt { 1.0 } else { it.cores.mean }
    }

    /// Those of a partition's cores and link. More bytes cost only as far as bytes explain the links' time.
    fn prices(&self, Partition { prices: [cores, link], .. }: &Partition) -> [Price; 2] {
        let explained = self.bytes_seconds / (self.links * self.cores_seconds).max(f64::MIN_POSITIVE);
        [*cores, Price { slope: link.slope * explained.clamp(LEAST_EXPLAINED, 1.0), ..*link }]
    }

    fn weighed(&self, values: &[f64]) -> f64 {
        self.all.iter().zip(values).map(|(it, value)| it.size * value).sum()
    }

    /// With these shares, the time of the busiest cores over the usual ones' under the plan, and the same for links.
    fn busiest(&self, shares: &[f64]) -> [f64; 2] {
        self.all.iter().zip(shares).fold([0.0; 2], |[cores, link], (it, &share)| {
            let [work, bytes] = self.prices(it).map(|price| price.of(share));
            [cores.max(self.steady_pace(it) * work), link.max(it.tried_link_pace() * bytes)]
        })
    }

    /// The length of an epoch with these shares, over the time of the usual cores under the plan.
    fn time(&self, shares: &[f64]) -> f64 {
        let [cores, link] = self.busiest(shares);
        together(cores, self.links * link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The shares in each of some epochs of 10 s, where `paces` are the times of a partition's cores and link in an epoch
    /// under the plan. The sums of all come late by a third of what the slowest loses.
    fn replay_both(
        partitions: usize,
        room: f64,
        epochs: usize,
        mut paces: impl FnMut(usize, usize) -> [f64; 2],
    ) -> Vec<Vec<f64>> {
        let (mut balance, mut all) = (Balance::new(&vec![1.0; partitions]), vec![vec![1.0; partitions]]);
        balance.bytes_seconds = f64::MAX;
        let work = |&share: &f64| {
            let [cores, link] =
                [1.0, BYTES_A_SHARE].map(|slope| Price { fixed: FIXED_WORK, slope }.of(share));
            Work { share, cores, link }
        };
        for epoch in 0..epochs - 1 {
            let times = Vec::from_iter(all[epoch].iter().map(work).enumerate().map(|(at, work)| {
                let [cores, link] = paces(at, epoch);
                [cores * work.cores, link * work.link]
            }));
            let [cores_of_busiest, link] =
                [0, 1].map(|kind| times.iter().map(|it| it[kind]).fold(0.0, f64::max));
            let (pass, ordinary) =
                (together(cores_of_busiest, link), usual(times.iter().map(|it| it[0].max(it[1]))));
            let load = |&[cores, link]: &[f64; 2]| {
                let busy = cores + POLLING / (1.0 + POLLING) * (cores_of_busiest - cores);
                let late = cores.max(link).max(ordinary + (pass - ordinary) / 3.0);
                Load { busy, waited: pass - busy, late }
            };
            balance.observe(&Vec::from_iter(times.iter().map(load)), 10.0);
            let next = balance.wanted(&vec![room; partitions]).map(|it| it.shares);
            next.iter().for_each(|next| balance.moved(next, &Vec::from_iter(next.iter().map(work))));
            all.push(next.unwrap_or(all[epoch].clone()));
        }
        all
    }

    /// The same where links take no time.
    fn replay(
        partitions: usize,
        room: f64,
        epochs: usize,
        mut pace: impl FnMut(usize, usize) -> f64,
    ) -> Vec<Vec<f64>> {
        replay_both(partitions, room, epochs, |at, epoch| [pace(at, epoch), 0.0])
    }

    fn of_first(shares: Vec<Vec<f64>>) -> Vec<f64> {
        Vec::from_iter(shares.iter().map(|it| (100.0 * it[0]).round() / 100.0))
    }

    #[test]
    fn a_slight_change_must_last_for_two_epochs() {
        for (slow, last) in [(2..3, 1.0), (2..5, 0.78)] {
            let pace = |at, epoch| if at == 0 && slow.contains(&epoch) { 1.25 } else { 1.0 };
            assert_eq!(of_first(replay(11, 1.25, 5, pace)), [1.0, 1.0, 1.0, 1.0, last]);
        }
    }

    #[test]
    fn a_machine_that_has_relapsed_must_be_well_for_longer() {
        let shares =
            replay(8, 1.25, 40, |at, epoch| if at == 0 && epoch < 20 && epoch % 2 == 0 { 2.0 } else { 1.0 });
        let moves = shares.windows(2).filter(|pair| pair[0] != pair[1]).count();
        assert_eq!((moves, shares[39][0]), (4, 1.0));
    }

    #[test]
    fn one_of_very_many_machines_gets_its_tiles_back_too() {
        let shares = replay(128, 1.25, 4, |at, epoch| if (at, epoch) == (0, 1) { 1.4 } else { 1.0 });
        assert_eq!(of_first(shares), [1.0, 1.0, 0.67, 1.0]);
    }

    #[test]
    fn slow_cores_keep_their_tiles_where_links_set_the_pace() {
        assert_eq!(
            of_first(replay_both(4, 1.25, 6, |at, _| [if at == 0 { 0.1 } else { 0.05 }, 1.0])),
            [1.0; 6]
        );
    }

    #[test]
    fn slow_cores_give_up_only_what_the_others_links_can_take() {
        let with_links =
            |link| replay_both(11, 1.25, 2, |at, _| [if at < 3 { 2.0 } else { 1.0 }, link]).remove(1)[0];
        let shares = [0.0, 1.8, 3.0].map(with_links);
        assert!(shares[0] < 0.55 && (0.6..0.9).contains(&shares[1]) && shares[2] == 1.0, "{shares:?}");
    }

    #[test]
    fn a_slow_link_stays_relieved_but_for_trials_and_is_found_to_have_recovered() {
        let link = |at, epoch| if at == 0 && epoch < 20 { 2.0 } else { 1.0 };
        let shares = of_first(replay_both(8, 1.25, 50, |at, epoch| [0.1, link(at, epoch)]));
        assert!(shares[..20].iter().filter(|&&it| it > 0.7).count() <= 3 && shares[49] == 1.0, "{shares:?}");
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
            [1.0, 1.0, 0.4574, 0.4574, 0.4574, 1.0, 1.0]
        );
        assert_eq!((shares[2][0], shares[6][0]), (1.0775, 1.0));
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
            let work = |at: usize| Price { fixed: FIXED_WORK, slope: 1.0 }.of(shares[at]);
            assert!((work(0) / work(63) - most).abs() < 0.01, "{shares:?}");
        }
    }

    #[test]
    fn many_slow_machines_keep_a_share() {
        let shares = replay(128, 1.25, 2, |at, _| if at < 40 { 2.0 } else { 1.0 });
        assert_eq!(shares[1].iter().filter(|&&share| share == 0.0).count(), 6);
    }
}
