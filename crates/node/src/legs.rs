//! What an [all-to-all](crate::all_to_all) carries, and in which order.
//!
//! It has one or more *legs*, such as partial sums and then hubs' totals, each cut into rounds. A round of a leg is a
//! [`Slot`], and has at most one frame on each link. All nodes put frames in the same order, that of their [`Place`]s.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_plan::{LANE_FRAMES, MOST_LANES};

use crate::all_to_all::{FrameId, Made, Turns};
use crate::workers::{FrameBuffers, Workspace};

/// Every round's number is below this.
pub(crate) const MOST_ROUNDS: usize = 1 << 30;

/// A slot has this many bits for its leg. An exchange has two legs for each lane, and two more.
const LEG_BITS: u32 = (2 * MOST_LANES + 2).next_power_of_two().ilog2();

/// A leg that sets the pace takes this long, and so does one round of any other.
const UNIT: u64 = 1 << 32;

type Make<'a> = Box<dyn Fn(&mut FrameBuffers, FrameId) -> Made + Send + Sync + 'a>;
type Receive<'a> = Box<dyn Fn(&mut Workspace, usize, Turns) -> Result<()> + Send + Sync + 'a>;
type Test<'a, T> = Box<dyn Fn(T) -> bool + Send + Sync + 'a>;

/// One kind of frame.
pub(crate) struct Leg<'a> {
    rounds_to: Box<dyn Fn(Partition) -> Range<usize> + Send + Sync + 'a>,
    pub make: Make<'a>,
    pub is_ready: Test<'a, FrameId>,
    rounds: Range<usize>,
    pub comes_from: Test<'a, Partition>,
    pub has_room: Test<'a, usize>,
    pub receive: Receive<'a>,
    pub sets_pace: bool,
    /// How much later its rounds are than their numbers say.
    lag: u64,
}

impl<'a> Leg<'a> {
    /// Calls `make` for each of the `rounds_to` each other partition, and `receive` for each of this one's `rounds`.
    pub fn new<R: Send + 'a>(
        rounds_to: impl Fn(Partition) -> usize + Send + Sync + 'a,
        make: impl Fn(&mut FrameBuffers, FrameId) -> Made + Send + Sync + 'a,
        rounds: impl Iterator<Item = R>,
        receive: impl Fn(&mut Workspace, R, Turns) -> Result<()> + Send + Sync + 'a,
    ) -> Self {
        let rounds = Vec::from_iter(rounds.map(|round| Mutex::new(Some(round))));
        Self {
            rounds_to: Box::new(move |to| 0..rounds_to(to)),
            make: Box::new(make),
            is_ready: Box::new(|_| true),
            rounds: 0..rounds.len(),
            comes_from: Box::new(|_| true),
            has_room: Box::new(|_| true),
            receive: Box::new(move |workspace, round, turns| {
                let task = lock(&rounds[round]).take().expect("a round is received once");
                receive(workspace, task, turns)
            }),
            sets_pace: false,
            lag: 0,
        }
    }

    pub fn rounds_to(&self, to: Partition) -> Range<usize> {
        (self.rounds_to)(to)
    }

    /// Has all partitions get through the same share of its rounds at a time. A slow machine with a small partition
    /// would otherwise hold up each of the others' first rounds, and sleep through their last. Every node that sends to a
    /// partition must have as many rounds to it as that has itself.
    pub fn setting_pace(self, sets_pace: bool) -> Self {
        Self { sets_pace, ..self }
    }

    /// How many of a partition's `rounds` take one [`UNIT`].
    pub fn pace(&self, rounds: &Range<usize>) -> u64 {
        if self.sets_pace { rounds.len().max(1) as u64 } else { 1 }
    }

    /// Puts it just under [`LANE_FRAMES`] rounds later, at the greatest `pace` of any partition.
    pub fn lagging(self, pace: u64) -> Self {
        Self { lag: LANE_FRAMES as u64 * UNIT / pace - 1, ..self }
    }

    /// Gives turns only to some partitions. The others must have no rounds to this one.
    pub fn only_from(self, comes_from: impl Fn(Partition) -> bool + Send + Sync + 'a) -> Self {
        Self { comes_from: Box::new(comes_from), ..self }
    }

    /// Has a frame wait until it `is_ready`, which it must be once the rounds here that have earlier places are over.
    pub fn sending_once(self, is_ready: impl Fn(FrameId) -> bool + Send + Sync + 'a) -> Self {
        Self { is_ready: Box::new(is_ready), ..self }
    }

    /// Has a round wait until it `has_room`, which it must once the frames from here that have earlier places are made.
    pub fn receiving_once(self, has_room: impl Fn(usize) -> bool + Send + Sync + 'a) -> Self {
        Self { has_room: Box::new(has_room), ..self }
    }

    /// Makes it a leg that passes on what earlier ones yield, [once](Self::sending_once) a frame `is_ready`. It follows
    /// them on every link, and its rounds end at [`MOST_ROUNDS`], so that no link's last frame, which waits longest,
    /// holds up earlier ones of other links.
    pub fn following(self, is_ready: impl Fn(FrameId) -> bool + Send + Sync + 'a) -> Self {
        let (rounds_to, receive) = (self.rounds_to, self.receive);
        let last = |rounds: Range<usize>| MOST_ROUNDS - rounds.end..MOST_ROUNDS;
        let rounds = last(self.rounds);
        let first = rounds.start;
        Self {
            rounds_to: Box::new(move |to| last(rounds_to(to))),
            is_ready: Box::new(is_ready),
            rounds,
            receive: Box::new(move |workspace, round, turns| receive(workspace, round - first, turns)),
            ..self
        }
    }
}

/// A round of a leg.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot(pub u64);

impl Slot {
    /// After all others.
    pub const END: Self = Self(u64::MAX);

    fn new(round: usize, leg: usize) -> Self {
        Self((round as u64) << LEG_BITS | leg as u64)
    }

    pub fn round(self) -> usize {
        (self.0 >> LEG_BITS) as usize
    }

    pub fn leg(self) -> usize {
        self.0 as usize % (1 << LEG_BITS)
    }

    /// What a frame carries, in a generation's all-to-all of this `number`.
    pub fn tag(self, number: u64) -> u64 {
        number << (MOST_ROUNDS.ilog2() + LEG_BITS) | self.0
    }
}

/// A slot's place among those of all partitions: when it is due, and the slot. Legs that begin together go side by side.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(u64, Slot);

/// Some rounds of some legs, all for one partition, in the order of their places.
pub(crate) struct Slots(Vec<Rounds>);

struct Rounds {
    leg: usize,
    numbers: Range<usize>,
    pace: u64,
    lag: u64,
}

impl Rounds {
    fn place(&self, round: usize) -> Place {
        Place(round as u64 * UNIT / self.pace + self.lag, Slot::new(round, self.leg))
    }

    fn after(&self, place: Place) -> Option<Place> {
        let due = u128::from(place.0.saturating_sub(self.lag)) * u128::from(self.pace);
        let round = self.numbers.start.max(due.div_ceil(UNIT.into()) as usize);
        (round..self.numbers.end).map(|round| self.place(round)).find(|&it| it > place)
    }
}

impl Slots {
    fn new(legs: &[Leg], rounds: impl Fn(&Leg) -> Range<usize>) -> Self {
        let each = legs.iter().enumerate().filter_map(|(leg, it)| {
            let numbers = Some(rounds(it)).filter(|numbers| !numbers.is_empty())?;
            Some(Rounds { leg, pace: it.pace(&numbers), numbers, lag: it.lag })
        });
        Self(each.collect())
    }

    pub fn sent(legs: &[Leg], to: Partition) -> Self {
        Self::new(legs, |leg| leg.rounds_to(to))
    }

    /// Those that are received from one partition, or from any.
    pub fn received(legs: &[Leg], from: Option<Partition>) -> Self {
        Self::new(legs, |leg| if from.is_none_or(&leg.comes_from) { leg.rounds.clone() } else { 0..0 })
    }

    pub fn place(&self, slot: Slot) -> Place {
        let rounds = self.0.iter().find(|it| it.leg == slot.leg() && slot != Slot::END);
        rounds.map_or(Place(u64::MAX, slot), |it| it.place(slot.round()))
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|it| it.numbers.len()).sum()
    }

    pub fn first(&self) -> Slot {
        self.0.iter().map(|it| it.place(it.numbers.start)).min().map_or(Slot::END, |it| it.1)
    }

    pub fn after(&self, slot: Slot) -> Slot {
        let place = self.place(slot);
        self.0.iter().filter_map(|it| it.after(place)).min().map_or(Slot::END, |it| it.1)
    }
}

/// Which frame to make next. A link is known by its *shift*: how many places round the ring its other end is.
pub(crate) struct Backlog {
    /// Each link's next frame, and how many of its frames threads hold.
    links: Vec<(Place, usize)>,
    /// How many make a link busy. It is more than one only if threads outnumber links.
    busy_frames: usize,
    /// The next frames of the links that are not busy.
    open: BinaryHeap<Reverse<(Place, usize)>>,
    /// Whether a thread has found the earliest of them not ready, and should be woken when a round is over.
    pub is_held_up: bool,
}

impl Backlog {
    /// `slots` are by shift.
    pub fn new(slots: &[Slots], threads: usize) -> Self {
        let links = Vec::from_iter(slots.iter().map(|slots| (slots.place(slots.first()), 0)));
        let open = links.iter().zip(0..).map(|(&(place, _), shift)| Reverse((place, shift))).collect();
        Self { busy_frames: threads.div_ceil((links.len() - 1).max(1)), links, open, is_held_up: false }
    }

    /// Claims the earliest frame whose link is not busy, if it is before `end` and ready.
    pub fn claim(
        &mut self,
        slots: &[Slots],
        end: Place,
        is_ready: impl Fn(Slot, usize) -> bool,
    ) -> Option<(Slot, usize)> {
        let &Reverse((Place(_, slot), shift)) =
            self.open.peek().filter(|Reverse((place, _))| *place < end)?;
        if !is_ready(slot, shift) {
            self.is_held_up = true;
            return None;
        }
        self.open.pop();
        let (next, held) = &mut self.links[shift];
        (*next, *held) = (slots[shift].place(slots[shift].after(slot)), *held + 1);
        if *held < self.busy_frames {
            self.open.push(Reverse((*next, shift)));
        }
        Some((slot, shift))
    }

    /// Takes in that a claimed frame has gone.
    pub fn release(&mut self, shift: usize) {
        let (next, held) = &mut self.links[shift];
        if *held == self.busy_frames {
            self.open.push(Reverse((*next, shift)));
        }
        *held -= 1;
    }

    /// Whether a link that is not busy has a frame left.
    pub fn has_open(&self) -> bool {
        self.open.peek().is_some_and(|Reverse((Place(_, slot), _))| *slot < Slot::END)
    }
}

#[test]
fn a_small_partitions_frames_are_spread_among_a_large_ones() {
    let leg = |rounds: [usize; 3]| {
        Leg::new(move |to| rounds[to.index()], |_, _| Made::sealed::<u8>(&[]), 0..0, |_, _, _| Ok(()))
    };
    let legs = [leg([0, 2, 6]).setting_pace(true), leg([0, 1, 1]).following(|_| true)];
    let slots = [0, 1, 2].map(|to| Slots::sent(&legs, Partition(to)));
    let (mut backlog, mut order) = (Backlog::new(&slots, 1), Vec::new());
    while let Some((_, shift)) = backlog.claim(&slots, slots[0].place(Slot::END), |_, _| true) {
        backlog.release(shift);
        order.push(shift);
    }
    assert_eq!(order, [1, 2, 2, 2, 1, 2, 2, 2, 1, 2]);
}
