//! The all-to-all that everything among a stage's replicas is made of.
//!
//! Every thread both sends and receives. It holds at most one frame to send and one round to receive, takes that
//! round's frames from whichever peers have them, and sleeps only when nothing that it holds can move.
//!
//! # Why it cannot deadlock
//!
//! Order all frames by [place](crate::legs), and then by how far round the ring they go. Every link carries its own in
//! that order. Take the earliest that is not yet delivered. All earlier rounds have their frames, so they end, and it
//! becomes ready.
//!
//! - *It is written.* A thread claims only the earliest frame whose link is not busy, and nothing while that one is
//!   not ready. Whoever frees a link looks again before it sleeps or leaves. So a thread holds this frame or is free to.
//! - *It is read.* Rounds are handed out in order, so a thread has its round. All earlier frames have been made, so
//!   a [relay](crate::relays) has room for it. The thread always watches the earliest frame that it lacks.
//!   It stays with another only once that has begun to arrive, whose writer never lets go of it.
//!
//! Neither needs any room in the sockets' buffers.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytemuck::Pod;
use stratum_base::timeouts::POLL;
use stratum_base::{Partition, lock, progress};
use stratum_kernels::checksum;
use stratum_kernels::packing::Unpacker;
use stratum_wire::{Incoming, Outgoing};

use crate::collective::Replicas;
use crate::legs::{Backlog, Leg, Slot, Slots};
use crate::mesh::Peer;
use crate::seals::ensure_intact;
use crate::workers::{FrameBuffers, Queue, Worker};

/// Before a round, a thread makes the frames of up to this many rounds from it. While it waits it makes any.
const LEAD_ROUNDS: usize = 4;

/// The most links on which a thread looks for its round's frames at a time.
const WATCHED_LINKS: usize = 8;

/// One frame's place in its leg: the partition at the other end, and the round.
#[derive(Clone, Copy)]
pub(crate) struct FrameId {
    pub partition: Partition,
    pub round: usize,
}

#[derive(Clone, Copy)]
enum Way {
    Out,
    In,
}

/// A frame at the start of a buffer. An empty one is not sent.
#[derive(Clone, Copy, Default)]
pub(crate) struct Made {
    pub bytes: usize,
    checksum: Option<u32>,
}

impl Made {
    /// One that carries checksums of its own, which its receiver checks.
    pub fn sealed<T>(frame: &[T]) -> Self {
        Self { bytes: size_of_val(frame), checksum: None }
    }

    /// One whose [bytes](checksum::bytes) must have this `checksum` until the link's takes over.
    pub fn plain<T>(frame: &[T], checksum: u32) -> Self {
        Self { bytes: size_of_val(frame), checksum: Some(checksum) }
    }
}

/// What the threads of one all-to-all share. Links are listed by shift.
struct Progress<'a> {
    replicas: Replicas<'a>,
    /// How many all-to-alls the generation had before.
    number: u64,
    legs: &'a [Leg<'a>],
    sent: &'a [Slots],
    received: &'a [Slots],
    /// What is received on any link.
    rounds: Slots,
    /// Whether a thread has found no room for its round, and should be woken when a frame is made.
    lacks_room: AtomicBool,
    backlog: Mutex<Backlog>,
    /// By link and way, the slot whose frame may use it.
    turns: Vec<[AtomicU64; 2]>,
    /// By thread and way, the slot whose turn it sleeps for, or the end.
    sleepers: Vec<[AtomicU64; 2]>,
    waiting: Mutex<Waiting>,
}

/// Adds up the threads' time that is lost to links. While any sleeps for one, those with nothing left to do count too.
struct Waiting {
    asleep: i32,
    idle: i32,
    since: Instant,
    total: Duration,
}

impl Waiting {
    fn change(&mut self, more_asleep: i32, more_idle: i32) {
        let (now, threads) = (Instant::now(), if self.asleep > 0 { self.asleep + self.idle } else { 0 });
        self.total += (now - self.since) * threads as u32;
        (self.asleep, self.idle, self.since) = (self.asleep + more_asleep, self.idle + more_idle, now);
    }
}

impl Replicas<'_> {
    /// The partition that is sent to, or received from, so many places round the ring.
    fn at(self, way: Way, shift: usize) -> Partition {
        let (count, me) = (self.mesh.replicas.len(), self.mesh.me.index());
        Partition(((me + if matches!(way, Way::Out) { shift } else { count - shift }) % count) as u32)
    }
}

impl<'a> Progress<'a> {
    fn peer(&self, way: Way, shift: usize) -> &'a Peer {
        let peer = &self.replicas.mesh.replicas[self.replicas.at(way, shift).index()];
        peer.as_ref().expect("a node sends itself nothing")
    }

    fn frame(&self, slot: Slot, shift: usize) -> FrameId {
        FrameId { partition: self.replicas.at(Way::Out, shift), round: slot.round() }
    }

    fn has_turn(&self, way: Way, slot: Slot, shift: usize) -> bool {
        self.turns[shift][way as usize].load(SeqCst) == slot.0
    }

    /// Gives a link to its next frame.
    fn pass_turn(&self, way: Way, slot: Slot, shift: usize) {
        let next = if matches!(way, Way::Out) { self.sent } else { self.received }[shift].after(slot);
        self.turns[shift][way as usize].store(next.0, SeqCst);
        for (sleeper, waker) in self.sleepers.iter().zip(&self.replicas.workers.wakers) {
            if next != Slot::END && sleeper[way as usize].load(SeqCst) == next.0 {
                waker.wake();
            }
        }
    }

    /// Wakes the threads if a frame that was not ready may be so now, or a round have room.
    fn end_round(&self, thread: usize) {
        if std::mem::take(&mut lock(&self.backlog).is_held_up) | self.lacks_room.swap(false, SeqCst) {
            self.wake_all_but(thread);
        }
    }

    fn wake_all_but(&self, thread: usize) {
        let wakers = self.replicas.workers.wakers.iter().enumerate();
        wakers.filter(|&(other, _)| other != thread).for_each(|(_, waker)| waker.wake());
    }
}

/// A frame in a thread's outbox.
struct Held {
    slot: Slot,
    shift: usize,
    bytes: usize,
    outgoing: Outgoing,
}

/// A link that a round has yet to receive from.
#[derive(Clone, Copy)]
struct Awaited {
    shift: usize,
    /// Whether its socket was found empty. If not, an earlier round still had the link.
    was_read: bool,
}

/// One thread's part in the all-to-all.
struct Thread<'a> {
    progress: &'a Progress<'a>,
    number: usize,
    outbox: &'a mut FrameBuffers,
    held: Option<Held>,
    /// The round that it receives, the links that it has yet to try, and those before them that had nothing.
    round: Slot,
    untried: VecDeque<usize>,
    passed_over: Vec<Awaited>,
}

impl Thread<'_> {
    /// Sends what it can of the held frame. Returns whether the outbox is free.
    fn push(&mut self) -> Result<bool> {
        let Some(Held { slot, shift, bytes, outgoing }) = &mut self.held else { return Ok(true) };
        let (progress, payload) = (self.progress, self.outbox.frame_of(*bytes));
        if !progress.has_turn(Way::Out, *slot, *shift)
            || (*bytes > 0 && !progress.peer(Way::Out, *shift).try_send(outgoing, payload)?)
        {
            return Ok(false);
        }
        progress.pass_turn(Way::Out, *slot, *shift);
        lock(&progress.backlog).release(*shift);
        self.held = None;
        Ok(true)
    }

    /// Makes and sends one more frame of a slot before `end`, if it can. Returns whether it made one.
    fn advance(&mut self, end: Slot) -> Result<bool> {
        let progress = self.progress;
        progress.replicas.generation.check()?;
        if !self.push()? {
            return Ok(false);
        }
        let is_ready = |slot: Slot, shift| (progress.legs[slot.leg()].is_ready)(progress.frame(slot, shift));
        let end = progress.rounds.place(end);
        let Some((slot, shift)) = lock(&progress.backlog).claim(progress.sent, end, is_ready) else {
            return Ok(false);
        };
        let Made { bytes, checksum } =
            (progress.legs[slot.leg()].make)(self.outbox, progress.frame(slot, shift));
        progress::note();
        if progress.lacks_room.swap(false, SeqCst) {
            progress.wake_all_but(self.number);
        }
        let payload = self.outbox.frame_of(bytes);
        let outgoing = Outgoing::new(slot.tag(progress.number), payload)?;
        self.held = Some(Held { slot, shift, bytes, outgoing });
        ensure_intact(checksum.is_none_or(|it| it == checksum::bytes(payload)), "a frame to be sent")?;
        self.push().map(|_| true)
    }

    /// Sleeps until the held frame may be able to move, or a frame may be ready, or one of the `awaited` may have come.
    fn sleep(&self, awaited: &[Awaited]) -> Result<()> {
        let (progress, tickets) = (self.progress, &self.progress.sleepers[self.number]);
        // A turn that is passed after its ticket shows wakes the thread, and one passed before is seen here.
        tickets[Way::In as usize].store(if awaited.is_empty() { Slot::END } else { self.round }.0, SeqCst);
        tickets[Way::Out as usize].store(self.held.as_ref().map_or(Slot::END, |it| it.slot).0, SeqCst);
        let held = self.held.as_ref().filter(|it| progress.has_turn(Way::Out, it.slot, it.shift));
        let has_new_turn = |it: &Awaited| !it.was_read && progress.has_turn(Way::In, self.round, it.shift);
        if held.is_none_or(|it| it.bytes > 0) && !awaited.iter().any(has_new_turn) {
            let link = |way, shift| &*progress.peer(way, shift).link;
            let readable = awaited.iter().filter(|it| it.was_read).map(|it| link(Way::In, it.shift));
            let (writable, waker) =
                (held.map(|it| link(Way::Out, it.shift)), &progress.replicas.workers.wakers[self.number]);
            lock(&progress.waiting).change(1, 0);
            let woken = waker.wait(readable, writable, POLL);
            lock(&progress.waiting).change(-1, 0);
            woken?;
        }
        tickets.iter().for_each(|ticket| ticket.store(Slot::END.0, SeqCst));
        Ok(())
    }

    /// Takes up a round, once there is room for it.
    fn begin(&mut self, round: Slot) -> Result<()> {
        let (progress, leg) = (self.progress, &self.progress.legs[round.leg()]);
        while !(leg.has_room)(round.round()) {
            progress.lacks_room.store(true, SeqCst);
            if !self.advance(Slot::END)? && !(leg.has_room)(round.round()) {
                self.sleep(&[])?;
            }
        }
        self.round = round;
        let sends = |&shift: &usize| (leg.comes_from)(progress.replicas.at(Way::In, shift));
        self.untried.extend((1..progress.sent.len()).filter(sends));
        Ok(())
    }

    /// Receives the round's frame from one link into the start of `room`, and returns its length. If none of it has
    /// come, the link is passed over for now.
    fn receive(&mut self, shift: usize, room: &mut [u8], incoming: &mut Incoming) -> Result<Option<usize>> {
        let (progress, round) = (self.progress, self.round);
        let (peer, has_turn) = (progress.peer(Way::In, shift), progress.has_turn(Way::In, round, shift));
        let awaited = Awaited { shift, was_read: has_turn };
        loop {
            let found = match (has_turn, room.is_empty()) {
                (false, _) => None,
                (true, true) => Some(0),
                (true, false) => peer.try_receive_up_to(incoming, round.tag(progress.number), room)?,
            };
            if found.is_some() {
                progress.pass_turn(Way::In, round, shift);
                return Ok(found);
            }
            if !incoming.has_begun() {
                return self.pass_over(awaited).map(|()| None);
            }
            if !self.advance(Slot::END)? {
                self.sleep(&[awaited])?;
            }
        }
    }

    /// Once all the watched links have had nothing, it sends or sleeps before they are tried again.
    fn pass_over(&mut self, link: Awaited) -> Result<()> {
        self.passed_over.push(link);
        if self.passed_over.len() == WATCHED_LINKS || self.untried.is_empty() {
            if !self.advance(Slot::END)? {
                self.sleep(&self.passed_over)?;
            }
            self.try_again();
        }
        Ok(())
    }

    fn try_again(&mut self) {
        self.passed_over.drain(..).rev().for_each(|link| self.untried.push_front(link.shift));
    }

    fn next_link(&mut self) -> Option<usize> {
        if self.untried.is_empty() {
            self.try_again();
        }
        self.untried.pop_front()
    }
}

/// A try for one partition's frame. It must be used, if only on an empty frame, which is never sent.
/// If the frame has yet to come, nothing is received, and the partition gets another turn.
pub(crate) struct Turn<'t, 'a> {
    pub partition: Partition,
    shift: usize,
    thread: &'t RefCell<Thread<'a>>,
}

impl Turn<'_, '_> {
    /// Receives a frame whose size both ends know, and gives it to `take`. The link's checksum guards it until then.
    pub fn receive<T: Pod>(self, frame: &mut [T], take: impl FnOnce(&[T])) -> Result<()> {
        let (sender, due, mut incoming) = (self.partition, size_of_val(frame), Incoming::default());
        let found =
            self.thread.borrow_mut().receive(self.shift, bytemuck::cast_slice_mut(frame), &mut incoming)?;
        let Some(found) = found else { return Ok(()) };
        ensure!(found == due, "partition {sender} sent {found} bytes in place of {due}");
        take(frame);
        ensure_intact(
            due == 0 || incoming.vouches_for(bytemuck::cast_slice(frame)),
            "a frame that had arrived",
        )
    }

    /// Receives a frame that carries a checksum of its own, unless it would have no `rows`. Returns its length.
    pub fn receive_rows(self, room: &mut [u8], rows: usize) -> Result<Option<usize>> {
        let room = if rows == 0 { &mut [] } else { room };
        Ok(self.thread.borrow_mut().receive(self.shift, room, &mut Incoming::default())?.filter(|_| rows > 0))
    }

    /// Receives a packed frame, unless it would have no rows. Returns its reader, and the checksum that it carries.
    pub fn receive_packed(self, room: &mut [u32], rows: usize) -> Result<Option<(Unpacker<'_>, i64)>> {
        let Some(found) = self.receive_rows(bytemuck::cast_slice_mut(room), rows)? else { return Ok(None) };
        let frame = Unpacker::new(&mut room[..found / size_of::<u32>()]);
        ensure!(frame.is_some(), "a packed frame lacks its end");
        Ok(frame)
    }
}

/// A round's turns. They go on until every sender's frame has been received, in any order.
pub(crate) type Turns<'i, 't, 'a> = &'i mut dyn Iterator<Item = Turn<'t, 'a>>;

impl Replicas<'_> {
    /// Sends and receives all the frames of some `legs`.
    pub fn all_to_all(self, legs: &[Leg]) -> Result<()> {
        if legs.is_empty() {
            return Ok(());
        }
        self.workers.relayed.clear();
        let (count, threads) = (self.partitions().len(), self.workers.wakers.len());
        let sent_to = |shift| Slots::sent(if shift == 0 { &[] } else { legs }, self.at(Way::Out, shift));
        let received_from = |shift| Slots::received(legs, Some(self.at(Way::In, shift)));
        let (sent, received) =
            (&Vec::from_iter((0..count).map(sent_to)), &Vec::from_iter((0..count).map(received_from)));
        let progress = &Progress {
            replicas: self,
            number: self.generation.all_to_alls.fetch_add(1, SeqCst),
            legs,
            sent,
            backlog: Mutex::new(Backlog::new(sent, threads)),
            turns: sent
                .iter()
                .zip(received)
                .map(|(sent, received)| [sent, received].map(|it| it.first().0.into()))
                .collect(),
            sleepers: (0..threads).map(|_| [Slot::END.0; 2].map(AtomicU64::new)).collect(),
            received,
            rounds: Slots::received(legs, None),
            lacks_room: false.into(),
            waiting: Mutex::new(Waiting {
                asleep: 0,
                idle: threads as i32,
                since: Instant::now(),
                total: Duration::ZERO,
            }),
        };
        let onward = |first| std::iter::successors(Some(first), |&slot| Some(progress.rounds.after(slot)));
        let rounds = Queue::new(onward(progress.rounds.first()).take(progress.rounds.len()));
        let tasks = progress.rounds.len().max(sent.iter().map(Slots::len).sum());
        let lead_rounds = LEAD_ROUNDS * (1 + self.lanes().len());
        let outcome = self.workers.run(self.generation, tasks, |Worker { number, workspace, outbox }| {
            lock(&progress.waiting).change(0, -1);
            let (number, untried, passed_over) = (*number, VecDeque::new(), Vec::new());
            let thread =
                Thread { progress, number, outbox, held: None, round: Slot::END, untried, passed_over };
            let thread = RefCell::new(thread);
            rounds.drain(self.generation, |round| {
                {
                    let (mut thread, end) = (thread.borrow_mut(), onward(round).nth(lead_rounds));
                    while thread.advance(end.unwrap_or(Slot::END))? {}
                    thread.begin(round)?;
                }
                let turn = |shift| Turn { partition: self.at(Way::In, shift), shift, thread: &thread };
                let turns = std::iter::from_fn(|| thread.borrow_mut().next_link());
                (legs[round.leg()].receive)(workspace, round.round(), &mut turns.map(turn))?;
                progress.end_round(number);
                Ok(())
            })?;
            let mut thread = thread.into_inner();
            loop {
                while thread.advance(Slot::END)? {}
                let backlog = lock(&progress.backlog);
                let (has_open, is_held_up) = (backlog.has_open(), backlog.is_held_up);
                drop(backlog);
                if thread.held.is_some() || (has_open && is_held_up) {
                    thread.sleep(&[])?;
                } else if !has_open {
                    lock(&progress.waiting).change(0, 1);
                    return Ok(());
                }
            }
        });
        self.workers.count_link_wait(lock(&progress.waiting).total);
        outcome
    }
}
