//! Takes the legs of an [all-to-all](crate::all_to_all) through the [racks' relays](stratum_plan::Racks).
//!
//! On the way to an owner, a relay combines its mates' frames of a round with its own, and sends one. On the way back,
//! it gives each mate its part of what the owner sent. Without relays there are no lanes, and every leg stays as it is.
//!
//! A relay holds [`LANE_FRAMES`] frames for each lane. What it sends *lags* what it receives by a little less than so
//! many rounds. So a frame waits only for a round before it in the order of places, and a round waits for room only
//! until a frame before it has been made. That is all which the argument against deadlock asks.

use std::io;
use std::sync::{Arc, Mutex, PoisonError, RwLock};

use anyhow::Result;
use bytemuck::Pod;
use stratum_base::{Partition, lock};
use stratum_kernels::Pages;
use stratum_plan::{LANE_FRAMES, Layout};

use crate::all_to_all::{FrameId, Made, Turns};
use crate::collective::Replicas;
use crate::legs::Leg;
use crate::workers::Workspace;

/// The frames that a relay has received, and not yet passed on. In an all-to-all, each lane's are numbered from 0.
pub(crate) struct RelayBuffers(Vec<Buffer>);

struct Buffer {
    words: RwLock<Pages<u32>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The frame that is there, or may come next.
    frame: usize,
    /// How often it has yet to be read.
    readers: usize,
    made: Made,
}

/// The place of one frame among the [`RelayBuffers`].
#[derive(Clone, Copy)]
pub(crate) struct Relayed<'a>(&'a Buffer, usize);

impl RelayBuffers {
    pub fn new(layout: &Layout) -> io::Result<Self> {
        let buffer =
            |_| Ok(Buffer { words: Pages::new(layout.frame_words)?.into(), state: Mutex::default() });
        (0..layout.relay_frames).map(buffer).collect::<Result<_, _>>().map(Self)
    }

    /// Empties them for another all-to-all.
    pub fn clear(&self) {
        for (at, buffer) in self.0.iter().enumerate() {
            *lock(&buffer.state) = State { frame: at % LANE_FRAMES, ..State::default() };
        }
    }

    pub fn frame(&self, lane: usize, number: usize) -> Relayed<'_> {
        Relayed(&self.0[lane * LANE_FRAMES + number % LANE_FRAMES], number)
    }
}

impl State {
    fn leave_to(&mut self, readers: usize) {
        (self.readers, self.frame) = (readers, self.frame + if readers == 0 { LANE_FRAMES } else { 0 });
    }
}

impl Relayed<'_> {
    pub fn has_room(self) -> bool {
        lock(&self.0.state).frame == self.1
    }

    pub fn is_there(self) -> bool {
        let state = lock(&self.0.state);
        state.frame == self.1 && state.readers > 0
    }

    /// Writes it, once it [has room](Self::has_room). It stays until it has had so many `readers`.
    pub fn write(self, readers: usize, write: impl FnOnce(&mut [u32]) -> Result<Made>) -> Result<()> {
        let made = write(&mut self.0.words.write().unwrap_or_else(PoisonError::into_inner))?;
        let mut state = lock(&self.0.state);
        state.made = made;
        state.leave_to(readers);
        Ok(())
    }

    /// Reads it, once it [is there](Self::is_there).
    pub fn read<T>(self, read: impl FnOnce(&[u8], Made) -> T) -> T {
        let made = lock(&self.0.state).made;
        let words = self.0.words.read().unwrap_or_else(PoisonError::into_inner);
        let outcome = read(&bytemuck::cast_slice(&words)[..made.bytes], made);
        drop(words);
        let state = &mut *lock(&self.0.state);
        state.leave_to(state.readers - 1);
        outcome
    }
}

impl<'a> Replicas<'a> {
    /// Whether this partition deals with `owner` itself, and not through a relay.
    pub fn deals_with(self, owner: Partition) -> bool {
        self.mesh.racks.relay(self.mesh.me, owner) == self.mesh.me
    }

    /// Whether `site` deals with this one itself.
    pub fn is_dealt_with_by(self, site: Partition) -> bool {
        self.mesh.racks.relay(site, self.mesh.me) == site
    }

    pub fn is_mate(self, other: Partition) -> bool {
        self.mesh.racks.are_mates(self.mesh.me, other)
    }

    /// The outsider in a lane of `relay`, if that is a mate and has the lane.
    pub fn in_lane(self, relay: Partition, lane: usize) -> Option<Partition> {
        self.mesh.racks.in_lane(relay, lane).filter(|_| self.is_mate(relay))
    }

    /// The lane of an outsider, if this is its relay.
    pub fn lane_of(self, owner: Partition) -> Option<usize> {
        self.mesh.racks.lanes(self.mesh.me).position(|other| other == owner)
    }

    /// All partitions have a leg for each of these, though it may be empty.
    pub fn lanes(self) -> std::ops::Range<usize> {
        0..self.mesh.racks.most_lanes()
    }

    /// The legs that take the frames of a `direct` one to their owners. At a relay, `combine` makes the rack's frame for
    /// an owner and a round from its mates' turns, in the room that it is given.
    pub fn towards_owners(
        self,
        direct: Leg<'a>,
        combine: impl Fn(&mut Workspace, FrameId, Turns, &mut [u32]) -> Result<Made> + Copy + Send + Sync + 'a,
    ) -> Vec<Leg<'a>> {
        if self.lanes().is_empty() {
            return vec![direct];
        }
        let (me, buffers, direct) = (self.mesh.me, &self.workers.relayed, Arc::new(direct));
        let rounds_to =
            |direct: &Leg, owner: Option<_>| owner.map_or(0, |owner| direct.rounds_to(owner).len());
        let to_relays = self.lanes().map(|lane| {
            let (owner, [counted, made]) = (self.in_lane(me, lane), [(); 2].map(|()| direct.clone()));
            let frames = owner.into_iter().flat_map(|partition| {
                direct.rounds_to(partition).map(move |round| FrameId { partition, round })
            });
            Leg::new(
                move |relay| rounds_to(&counted, self.in_lane(relay, lane)),
                move |outbox, due| {
                    let partition = self.in_lane(due.partition, lane).expect("it has rounds");
                    (made.make)(outbox, FrameId { partition, ..due })
                },
                frames,
                move |workspace, due, turns| {
                    buffers.frame(lane, due.round).write(1, |room| combine(workspace, due, turns, room))
                },
            )
            .setting_pace(direct.sets_pace)
            .only_from(move |other| self.is_mate(other))
            .receiving_once(move |round| buffers.frame(lane, round).has_room())
        });
        let relayed = move |FrameId { partition, round }| {
            self.lane_of(partition).map(|lane| buffers.frame(lane, round))
        };
        let [counted, made, received] = [(); 3].map(|()| direct.clone());
        let most_rounds = self.partitions().map(|owner| direct.pace(&direct.rounds_to(owner))).max();
        let to_owners = Leg::new(
            move |owner| rounds_to(&counted, self.deals_with(owner).then_some(owner)),
            move |outbox, due| match relayed(due) {
                None => (made.make)(outbox, due),
                Some(frame) => frame.read(|bytes, made| {
                    outbox.frame_of(bytes.len()).copy_from_slice(bytes);
                    made
                }),
            },
            direct.rounds_to(me),
            move |workspace, round, turns| (received.receive)(workspace, round, turns),
        )
        .setting_pace(direct.sets_pace)
        .lagging(most_rounds.unwrap_or(1))
        .only_from(move |site| self.is_dealt_with_by(site))
        .sending_once(move |due| relayed(due).is_none_or(Relayed::is_there));
        to_relays.chain([to_owners]).collect()
    }

    /// Those of the slices, one for each partition, whose partitions this one [deals with](Self::deals_with). The others
    /// are left empty.
    pub fn first_hand<'s, T>(self, by_owner: &'s mut [&mut [T]]) -> Vec<&'s mut [T]> {
        let each = by_owner.iter_mut().zip(self.partitions());
        each.map(|(rows, owner)| if self.deals_with(owner) { &mut **rows } else { &mut [] }).collect()
    }

    /// The legs that fill those others, once the relays have theirs. For an owner and a mate, `rows_for` gives how many of
    /// the owner's rows the mate gets, and where each is.
    pub fn passing_on<T: Pod + Send + Sync, F: Fn(usize) -> usize + Send + Sync + 'a>(
        self,
        width: usize,
        by_owner: &'a mut [&mut [T]],
        rows_for: impl Fn(Partition, Partition) -> (usize, F),
        arrived: impl Fn(&[T]) + Copy + Send + Sync + 'a,
    ) -> Vec<Leg<'a>> {
        let leg = |(lane, (own, theirs)): (usize, (&'a mut [T], _))| {
            let (owner, own) = (self.in_lane(self.mesh.me, lane), &*own);
            let each =
                self.partitions().map(|to| owner.filter(|_| self.is_mate(to)).map(|it| rows_for(it, to)));
            let (counts, places): (Vec<_>, Vec<_>) = each.map(Option::unzip).unzip();
            let row = move |to: Partition, at| {
                &own[places[to.index()].as_ref().expect("it has rows")(at) * width..][..width]
            };
            self.delivery(width, |to| counts[to.index()].unwrap_or(0), row, theirs, arrived)
                .only_from(move |other| self.is_mate(other))
        };
        self.by_lane(by_owner).enumerate().map(leg).collect()
    }

    /// For each lane, the slice of its outsider here, and by partition those of the outsiders in the mates' lanes.
    pub fn by_lane<'s, T>(
        self,
        by_owner: &'s mut [&mut [T]],
    ) -> impl Iterator<Item = (&'s mut [T], Vec<&'s mut [T]>)> {
        let mut left = Vec::from_iter(by_owner.iter_mut().map(|rows| &mut **rows));
        self.lanes().map(move |lane| {
            let take =
                |relay| self.in_lane(relay, lane).map(|owner| std::mem::take(&mut left[owner.index()]));
            let mut all = Vec::from_iter(self.partitions().map(take).map(Option::unwrap_or_default));
            (std::mem::take(&mut all[self.mesh.me.index()]), all)
        })
    }

    /// Sends each relay a list `about` each of its outsiders, end to end, and returns what the mates send here.
    pub fn tell_relays<T: Pod + Send + Sync, I: ExactSizeIterator<Item = T>>(
        self,
        about: impl Fn(Partition) -> I,
    ) -> Result<Vec<Vec<T>>> {
        let lists = Vec::from_iter(self.partitions().map(|relay| {
            let owners = || {
                self.lanes().filter_map(|lane| self.in_lane(relay, lane)).filter(|_| relay != self.mesh.me)
            };
            let mut list = Vec::with_capacity(owners().map(|owner| about(owner).len()).sum());
            list.extend(owners().flat_map(&about));
            list
        }));
        Ok(self.swap_lists(&Vec::from_iter(lists.iter().map(Vec::as_slice)))?.0)
    }
}
