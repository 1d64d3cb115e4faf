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

use crate::all_to_all::{FrameId, Made, Turns};
use crate::workers::{FrameBuffers, Workspace};

/// Every round's number is below this.
pub(crate) const MOST_ROUNDS: usize = 1 << 30;

type Make<'a> = Box<dyn Fn(&mut FrameBuffers, FrameId) -> Made + Sync + 'a>;
type Receive<'a> = Box<dyn Fn(&mut Workspace, usize, Turns) -> Result<()> + Sync + 'a>;

/// One kind of frame.
pub(crate) struct Leg<'a> {
    rounds_to: Box<dyn Fn(Partition) -> Range<usize> + Sync + 'a>,
    pub make: Make<'a>,
    pub is_ready: Box<dyn Fn(FrameId) -> bool + Sync + 'a>,
    rounds: Range<usize>,
    pub receive: Receive<'a>,
    sets_pace: bool,
}

impl<'a> Leg<'a> {
    /// Calls `make` for each of the `rounds_to` each other partition, and `receive` for each of this one's `rounds`.
    pub fn new<R: Send + 'a>(
        rounds_to: impl Fn(Partition) -> usize + Sync + 'a,
        make: impl Fn(&mut FrameBuffers, FrameId) -> Made + Sync + 'a,
        rounds: impl Iterator<Item = R>,
        receive: impl Fn(&mut Workspace, R, Turns) -> Result<()> + Sync + 'a,
    ) -> Self {
        let rounds = Vec::from_iter(rounds.map(|round| Mutex::new(Some(round))));
        Self {
            rounds_to: Box::new(move |to| 0..rounds_to(to)),
            make: Box::new(make),
            is_ready: Box::new(|_| true),
            rounds: 0..rounds.len(),
            receive: Box::new(move |workspace, round, turns| {
                let task = lock(&rounds[round]).take().expect("a round is received once");
                receive(workspace, task, turns)
            }),
            sets_pace: false,
        }
    }

    /// Has all partitions get through the same share of its rounds at a time. A slow machine with a small partition
    /// would otherwise hold up each of the others' first rounds, and sleep through their last. Every node must have as
    /// many rounds to a partition as that has itself.
    pub fn setting_pace(self) -> Self {
        Self { sets_pace: true, ..self }
    }

    /// Makes it a leg that passes on what earlier ones yield: a frame waits until it `is_ready`, which it must be once
    /// their rounds here are over. It follows them on every link, and its rounds end at [`MOST_ROUNDS`], so that no
    /// link's last frame, which waits longest, holds up earlier ones of other links.
    pub fn following(self, is_ready: impl Fn(FrameId) -> bool + Sync + 'a) -> Self {
        let (Self { rounds_to, make, rounds, receive, .. }, last) =
            (self, |rounds: Range<usize>| MOST_ROUNDS - rounds.end..MOST_ROUNDS);
        let rounds = last(rounds);
        let first = rounds.start;
        Self {
            rounds_to: Box::new(move |to| last(rounds_to(to))),
            make,
            is_ready: Box::new(is_ready),
            rounds,
            receive: Box::new(move |workspace, round, turns| receive(workspace, round - first, turns)),
            sets_pace: false,
        }
    }
}

/// A round of a leg. They are ordered by round and then by leg, so legs that begin together go side by side.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot(pub u64);

impl Slot {
    /// After all others.
    pub const END: Self = Self(u64::MAX);

    fn new(round: usize, leg: usize) -> Self {
        Self((round as u64) << 8 | leg as u64)
    }

    pub fn round(self) -> usize {
        (self.0 >> 8) as usize
    }

    pub fn leg(self) -> usize {
        self.0 as usize & 0xff
    }

    /// What a frame carries, in a generation's all-to-all of this `number`.
    pub fn tag(self, number: u64) -> u64 {
        number << 40 | self.0
    }
}

/// A slot's place among those of all partitions: how far its own partition has got by then, and the slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place(u64, Slot);

/// Some rounds of each leg, all for one partition.
pub(crate) struct Slots {
    rounds: Vec<Range<usize>>,
    /// How many rounds take that partition as long as any other takes for its own number.
    pace: usize,
}

impl Slots {
    fn new(legs: &[Leg], rounds: impl Fn(&Leg) -> Range<usize>) -> Self {
        let pace = legs.iter().find(|leg| leg.sets_pace).map_or(1, |leg| rounds(leg).len().max(1));
        Self { rounds: legs.iter().map(rounds).collect(), pace }
    }

    pub fn sent(legs: &[Leg], to: Partition) -> Self {
        Self::new(legs, |leg| (leg.rounds_to)(to))
    }

    pub fn received(legs: &[Leg]) -> Self {
        Self::new(legs, |leg| leg.rounds.clone())
    }

    pub fn place(&self, slot: Slot) -> Place {
        let follows = slot.round() >= MOST_ROUNDS / 2;
        Place(if follows { u64::MAX } else { ((slot.round() << 32) / self.pace) as u64 }, slot)
    }

    pub fn len(&self) -> usize {
        self.rounds.iter().map(Range::len).sum()
    }

    pub fn first(&self) -> Slot {
        self.from(Slot(0))
    }

    pub fn after(&self, slot: Slot) -> Slot {
        if slot == Slot::END { slot } else { self.from(Slot(slot.0 + 1)) }
    }

    fn from(&self, least: Slot) -> Slot {
        let each = self.rounds.iter().enumerate().filter_map(|(leg, rounds)| {
            let round = rounds.start.max(least.round() + usize::from(leg < least.leg()));
            (round < rounds.end).then(|| Slot::new(round, leg))
        });
        each.min().unwrap_or(Slot::END)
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
    let legs = [leg([0, 2, 6]).setting_pace(), leg([0, 1, 1]).following(|_| true)];
    let slots = [0, 1, 2].map(|to| Slots::sent(&legs, Partition(to)));
    let (mut backlog, mut order) = (Backlog::new(&slots, 1), Vec::new());
    while let Some((_, shift)) = backlog.claim(&slots, slots[0].place(Slot::END), |_, _| true) {
        backlog.release(shift);
        order.push(shift);
    }
    assert_eq!(order, [1, 2, 2, 2, 1, 2, 2, 2, 1, 2]);
}
