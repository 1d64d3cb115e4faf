//! The all-to-all, in rounds, that everything among a stage's replicas is made of.
//!
//! In each round a node sends to the partition one after it, then two after it, and so on, and receives
//! from one before it, two before it, and so on. Every thread has a hand in both: it holds at most one frame
//! to send and one round to receive, and sleeps only when neither can move.
//!
//! A thread begins the earliest frame whose link is not busy, and whoever frees a link looks again before it
//! sleeps. The earliest frame not yet delivered is then always being both written and read, so nothing
//! deadlocks however small the sockets' buffers are.

use std::cell::RefCell;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytemuck::Pod;
use stratum_base::timeouts::POLL;
use stratum_base::{Partition, lock, progress};
use stratum_kernels::checksum;
use stratum_kernels::packing::Unpacker;
use stratum_wire::{Incoming, Outgoing};

use crate::collective::Replicas;
use crate::seals::ensure_intact;
use crate::workers::{FrameBuffers, Queue, Worker, Workspace};

use crate::mesh::Peer;

/// Before a round, a thread makes the frames of up to this many rounds from it. While it waits it makes any.
const LEAD_ROUNDS: usize = 4;

/// One frame's place: the partition at the other end, and the round.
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
pub(crate) struct Made {
    bytes: usize,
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

type Make<'a> = &'a (dyn Fn(&mut FrameBuffers, FrameId) -> Made + Sync);

/// What the threads of one all-to-all share.
struct Progress<'a> {
    replicas: Replicas<'a>,
    make: Make<'a>,
    /// How many rounds each partition is sent.
    rounds_to: Vec<usize>,
    /// How many of them have been begun.
    begun: Mutex<Vec<usize>>,
    /// How many frames in hand make a link busy. It is more than one only if threads outnumber links.
    busy_frames: usize,
    /// By partition and way, the round whose frame may use the link.
    turns: Vec<[AtomicUsize; 2]>,
    /// By thread and way, the ticket of a turn that it sleeps for, or zero.
    sleepers: Vec<[AtomicUsize; 2]>,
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

impl<'a> Progress<'a> {
    fn peer(&self, due: FrameId) -> &'a Peer {
        self.replicas.mesh.replicas[due.partition.index()].as_ref().expect("a node sends itself nothing")
    }

    /// Claims the earliest frame whose link is not busy, if it is of a round before `end`.
    fn claim(&self, end: usize) -> Option<FrameId> {
        let (count, me, mut begun) = (self.rounds_to.len(), self.replicas.mesh.me.index(), lock(&self.begun));
        let is_open = |&to: &usize| {
            let busy_from = self.turns[to][Way::Out as usize].load(SeqCst) + self.busy_frames;
            begun[to] < end.min(self.rounds_to[to]).min(busy_from)
        };
        let to = (me + 1..count).chain(0..me).filter(is_open).min_by_key(|&to| begun[to])?;
        begun[to] += 1;
        Some(FrameId { partition: Partition(to as u32), round: begun[to] - 1 })
    }

    fn ticket(&self, due: FrameId) -> usize {
        1 + due.round * self.turns.len() + due.partition.index()
    }

    fn has_turn(&self, way: Way, due: FrameId) -> bool {
        self.turns[due.partition.index()][way as usize].load(SeqCst) == due.round
    }

    /// Gives the link to the next round's frame.
    fn pass_turn(&self, way: Way, due: FrameId) {
        let next = FrameId { round: due.round + 1, ..due };
        self.turns[due.partition.index()][way as usize].store(next.round, SeqCst);
        let sleeper = self.sleepers.iter().position(|it| it[way as usize].load(SeqCst) == self.ticket(next));
        sleeper.inspect(|&thread| self.replicas.workers.wakers[thread].wake());
    }
}

/// One thread's sending, which it goes on with whenever it would otherwise wait.
struct Sending<'a> {
    progress: &'a Progress<'a>,
    thread: usize,
    outbox: &'a mut FrameBuffers,
    /// The frame in the outbox, with its length.
    held: Option<(FrameId, usize, Outgoing)>,
}

impl Sending<'_> {
    /// Sends what it can of the held frame. Returns whether the outbox is free.
    fn push(&mut self) -> Result<bool> {
        let Some((due, bytes, frame)) = &mut self.held else { return Ok(true) };
        let (progress, due, payload) = (self.progress, *due, self.outbox.frame_of(*bytes));
        if !progress.has_turn(Way::Out, due)
            || (*bytes > 0 && !progress.peer(due).try_send(frame, payload)?)
        {
            return Ok(false);
        }
        progress.pass_turn(Way::Out, due);
        self.held = None;
        Ok(true)
    }

    /// Makes and sends one more frame of a round before `end`, if it can. Returns whether it made one.
    fn advance(&mut self, end: usize) -> Result<bool> {
        self.progress.replicas.generation.check()?;
        if !self.push()? {
            return Ok(false);
        }
        let Some(due) = self.progress.claim(end) else { return Ok(false) };
        let Made { bytes, checksum } = (self.progress.make)(self.outbox, due);
        progress::note();
        let payload = self.outbox.frame_of(bytes);
        self.held = Some((due, bytes, Outgoing::new(due.round as u64, payload)?));
        ensure_intact(checksum.is_none_or(|it| it == checksum::bytes(payload)), "a frame to be sent")?;
        self.push().map(|_| true)
    }

    /// Sleeps until the held frame may be able to move, or the `awaited` one, which has so many bytes.
    fn sleep(&self, awaited: Option<(FrameId, usize)>) -> Result<()> {
        let (progress, tickets) = (self.progress, &self.progress.sleepers[self.thread]);
        let held = self.held.as_ref().map(|&(due, bytes, _)| (due, bytes));
        // A turn that is passed after its ticket shows wakes the thread, and one passed before is seen here.
        let moving = [(Way::In, awaited), (Way::Out, held)].map(|(way, frame)| {
            tickets[way as usize].store(frame.map_or(0, |(due, _)| progress.ticket(due)), SeqCst);
            frame.filter(|&(due, _)| progress.has_turn(way, due))
        });
        if moving.iter().flatten().all(|&(_, bytes)| bytes > 0) {
            let [readable, writable] = moving.map(|frame| Some(&*progress.peer(frame?.0).link));
            lock(&progress.waiting).change(1, 0);
            let woken = progress.replicas.workers.wakers[self.thread].wait(readable, writable, POLL);
            lock(&progress.waiting).change(-1, 0);
            woken?;
        }
        tickets.iter().for_each(|ticket| ticket.store(0, SeqCst));
        Ok(())
    }
}

/// The right to receive one frame. It must be used, if only on an empty frame, which is never sent.
pub(crate) struct Turn<'t, 'a> {
    pub partition: Partition,
    round: usize,
    sending: &'t RefCell<Sending<'a>>,
}

impl Turn<'_, '_> {
    /// Receives a frame whose size both ends know, and gives it to `take`. The link's checksum guards it until then.
    pub fn receive<T: Pod>(self, frame: &mut [T], take: impl FnOnce(&[T])) -> Result<()> {
        let (sender, due, mut incoming) = (self.partition, frame.len(), Incoming::default());
        let found = self.receive_up_to(frame, &mut incoming)?.len();
        ensure!(found == due, "partition {sender} sent {found} items in place of {due}");
        take(frame);
        ensure_intact(
            due == 0 || incoming.vouches_for(bytemuck::cast_slice(frame)),
            "a frame that had arrived",
        )
    }

    /// Receives a frame into the start of `room`, and returns it. Both ends must know whether it is empty, and
    /// then so must `room` be.
    fn receive_up_to<'r, T: Pod>(self, room: &'r mut [T], incoming: &mut Incoming) -> Result<&'r mut [T]> {
        let (sending, due) =
            (&mut *self.sending.borrow_mut(), FrameId { partition: self.partition, round: self.round });
        let (progress, bytes) = (sending.progress, bytemuck::cast_slice_mut(room));
        loop {
            let found = match (progress.has_turn(Way::In, due), bytes.is_empty()) {
                (false, _) => None,
                (true, true) => Some(0),
                (true, false) => progress.peer(due).try_receive_up_to(incoming, due.round as u64, bytes)?,
            };
            if let Some(found) = found {
                progress.pass_turn(Way::In, due);
                return Ok(&mut room[..found / size_of::<T>()]);
            }
            if !sending.advance(usize::MAX)? {
                sending.sleep(Some((due, bytes.len())))?;
            }
        }
    }

    /// Receives a packed frame, unless it would have no rows. Returns its reader, and the checksum that it carries.
    pub fn receive_packed(self, room: &mut [u32], rows: usize) -> Result<Option<(Unpacker<'_>, i64)>> {
        let words = if rows == 0 { 0 } else { room.len() };
        let frame = Unpacker::new(self.receive_up_to(&mut room[..words], &mut Incoming::default())?);
        ensure!(frame.is_some() || rows == 0, "a packed frame lacks its end");
        Ok(frame)
    }
}

/// A round's turns, one for every other partition, to be used in order.
pub(crate) type Turns<'i, 't, 'a> = &'i mut dyn Iterator<Item = Turn<'t, 'a>>;

impl Replicas<'_> {
    /// Calls `make` for each of the `rounds_to` each other partition, and `receive` for each of this one's `rounds`.
    pub fn all_to_all<R>(
        self,
        rounds_to: impl Fn(Partition) -> usize,
        make: impl Fn(&mut FrameBuffers, FrameId) -> Made + Sync,
        rounds: impl ExactSizeIterator<Item = R> + Send,
        receive: impl Fn(&mut Workspace, R, Turns) -> Result<()> + Sync,
    ) -> Result<()> {
        let (count, me) = (self.partitions().len() as u32, self.mesh.me);
        let rounds_to = Vec::from_iter(self.partitions().map(|to| if to == me { 0 } else { rounds_to(to) }));
        let threads = rounds.len().max(rounds_to.iter().sum());
        let progress = &Progress {
            replicas: self,
            make: &make,
            begun: Mutex::new(vec![0; rounds_to.len()]),
            busy_frames: self.workers.wakers.len().div_ceil((rounds_to.len() - 1).max(1)),
            rounds_to,
            turns: self.partitions().map(|_| Default::default()).collect(),
            sleepers: self.workers.wakers.iter().map(|_| Default::default()).collect(),
            waiting: Mutex::new(Waiting {
                asleep: 0,
                idle: self.workers.wakers.len() as i32,
                since: Instant::now(),
                total: Duration::ZERO,
            }),
        };
        let rounds = Queue::new(rounds.enumerate());
        let outcome = self.workers.run(self.generation, threads, |Worker { number, workspace, outbox }| {
            lock(&progress.waiting).change(0, -1);
            let sending = RefCell::new(Sending { progress, thread: *number, outbox, held: None });
            rounds.drain(self.generation, |(round, task)| {
                while sending.borrow_mut().advance(round + LEAD_ROUNDS)? {}
                let turn = |shift| Turn {
                    partition: Partition((me.0 + count - shift) % count),
                    round,
                    sending: &sending,
                };
                receive(workspace, task, &mut (1..count).map(turn))
            })?;
            let mut sending = sending.into_inner();
            loop {
                while sending.advance(usize::MAX)? {}
                if sending.held.is_none() {
                    lock(&progress.waiting).change(0, 1);
                    return Ok(());
                }
                sending.sleep(None)?;
            }
        });
        self.workers.count_link_wait(lock(&progress.waiting).total);
        outcome
    }
}
