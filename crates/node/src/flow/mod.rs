//! A *flow* is all that a stage's replicas send each other in one go, and the work that this sets off.
//!
//! It has one or more [legs](Leg), such as partial sums and hubs' totals. A leg has *streams* of items on the links.
//! Both ends of a stream know how many items it has. The sender *offers* them as they become ready, and they travel
//! in frames of many items. A leg may also *post* tasks, which need no link.
//!
//! Every thread runs the same loop. It moves bytes on a socket that can take or give some, or else does whatever has
//! the earliest [`Position`]: it makes a frame, takes one in, or runs a task. A frame that is half sent or half there
//! lies in a buffer, and holds no thread.
//!
//! # Why it cannot deadlock
//!
//! A receiver never refuses a frame of its present flow, and nothing that a leg does waits for a link. So every frame
//! that has begun to arrive is taken in, and frees its buffers at both ends. A frame of the next flow stays in its
//! socket, and nothing that is needed lies behind it.

mod board;
mod delivery;
mod frame;
#[cfg(test)]
pub(crate) mod random_flows;

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stratum_base::timeouts::POLL;
use stratum_base::{Partition, lock, progress};
use stratum_wire::{Incoming, Way};

use self::board::{Action, Board, Sealed};
pub(crate) use self::delivery::{Cargo, Delivery, Filling, Route, copy_rows};
pub(crate) use self::frame::{Frame, Made, room_of};
use crate::arithmetic;
use crate::collective::Replicas;
use crate::mesh::Peer;
use crate::workers::{WAKEFUL, Workspace};

/// The kinds of legs. A flow has at most one of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    /// Exponents for an umpire, or its scales.
    Umpired,
    /// Rows that are only copied.
    Rows,
    /// The columns that owners want.
    Wanted,
    /// Leave to send partial sums.
    Credits,
    /// What is combined on its way to an owner: exponents, partial sums or maxima.
    Partial,
    /// Owners' finished rows, for their mirrors.
    Totals,
    /// The longest lists of neighbours, which are only tasks.
    LongLists,
    /// Sums over vertices.
    Blocks,
}

/// One stream, as either end names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stream {
    pub kind: Kind,
    /// The partition whose vertices the items are about. Through a relay, it is at neither end.
    pub owner: Partition,
    /// The other end.
    pub peer: Partition,
}

/// Some consecutive items of a stream.
#[derive(Clone, Debug)]
pub(crate) struct Piece {
    pub stream: Stream,
    pub items: Range<usize>,
}

/// When something is due, among all that a thread could do. The least goes first.
pub(crate) type Position = i64;

/// Before all work. Such frames are mostly small, and those of a link share their packets.
pub(crate) const URGENT: Position = Position::MIN;

/// After all work.
pub(crate) const LAST: Position = Position::MAX - 1;

/// Work that needs no link. Its numbers mean what its leg likes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Task {
    pub position: Position,
    pub kind: Kind,
    pub numbers: [usize; 3],
}

/// What a flow's threads do with one kind of items. Any number of them may be in any method at once.
pub(crate) trait Leg: Sync {
    /// Whether it has the streams and tasks of this kind.
    fn has(&self, kind: Kind) -> bool;

    /// How many of the `offered` items the next frame has room for. It is at least one.
    fn frame_items(&self, offered: &Piece) -> usize;

    /// Makes a frame at the start of `room`.
    fn make(&self, workspace: &mut Workspace, piece: &Piece, room: &mut [u32]) -> Result<Made>;

    /// Takes one in. A stream's frames arrive in order, but may be taken in side by side.
    fn take(&self, workspace: &mut Workspace, piece: &Piece, frame: Frame) -> Result<()>;

    /// When the `item` of a stream is due, unless that is as for its first.
    fn position(&self, _way: Way, _stream: Stream, _item: usize) -> Option<Position> {
        None
    }

    /// Whether all that it was to do is done. A flow ends when it has no stream or task left, which does not show that.
    fn is_done(&self) -> bool {
        true
    }

    fn run(&self, _thread: &mut Thread, task: Task) -> Result<()> {
        unreachable!("{task:?} was never posted")
    }
}

fn leg_of<'l>(legs: &[&'l dyn Leg], kind: Kind) -> &'l dyn Leg {
    *legs.iter().find(|leg| leg.has(kind)).expect("a flow is run with all its legs")
}

/// Legs declare their streams, and then it is [run](Self::run).
pub(crate) struct Flow<'a> {
    pub replicas: Replicas<'a>,
    board: Mutex<Board>,
    began: Instant,
    /// By partition, what this flow has added to its [lateness](Peer::late_us).
    late_us: Vec<AtomicU64>,
}

impl<'a> Flow<'a> {
    pub fn new(replicas @ Replicas { mesh, workers, generation }: Replicas<'a>) -> Self {
        let number = generation.flows.fetch_add(1, SeqCst);
        let board = Board::new(number, mesh.me, mesh.replicas.len(), workers.threads(), workers.frames.len());
        let late_us = mesh.replicas.iter().map(|_| AtomicU64::new(0)).collect();
        Self { replicas, board: Mutex::new(board), began: Instant::now(), late_us }
    }

    /// Declares a stream of so many `items`, whose first is due at `position`. With none, there is no stream.
    pub fn declare(&self, way: Way, stream: Stream, items: usize, position: Position) {
        lock(&self.board).declare(way, stream, items, position);
    }

    /// Says that it has work for so many `threads`, besides one for each stream that it sends.
    pub fn has_work_for(&self, threads: usize) {
        lock(&self.board).work_for += threads;
    }

    /// Lets so many of each stream's first items be sent.
    pub fn offer(&self, offers: impl IntoIterator<Item = (Stream, usize)>) {
        let mut board = lock(&self.board);
        offers.into_iter().for_each(|(stream, items)| board.offer(stream, items));
        self.rouse(board);
    }

    pub fn post(&self, tasks: impl IntoIterator<Item = Task>) {
        let mut board = lock(&self.board);
        tasks.into_iter().for_each(|task| board.post(task));
        self.rouse(board);
    }

    /// Returns once every stream has been sent and taken in, and no task is left.
    pub fn run(&self, legs: &[&dyn Leg]) -> Result<()> {
        let Replicas { workers, generation, .. } = self.replicas;
        let threads = lock(&self.board).work_for.clamp(1, workers.threads());
        let outcome = workers.run(generation, threads, |workspace| {
            let outcome =
                Thread { flow: self, legs, workspace, position: Position::MAX, news: Vec::new() }.serve();
            let mut board = lock(&self.board);
            board.has_failed |= outcome.is_err();
            self.rouse(board);
            outcome
        });
        workers.count_link_wait(std::mem::take(&mut lock(&self.board).link_wait) / threads as u32);
        outcome?;
        ensure!(legs.iter().all(|leg| leg.is_done()), "an exchange ended with rows left unfinished");
        Ok(())
    }

    /// Wakes a thread if one is needed.
    fn rouse(&self, mut board: MutexGuard<Board>) {
        if board.needs_a_sleeper() && !std::mem::replace(&mut board.is_roused, true) {
            drop(board);
            self.replicas.workers.poller.wake();
        }
    }

    fn peer(&self, partition: Partition) -> &'a Peer {
        self.replicas.mesh.replicas[partition.index()].as_ref().expect("a node sends itself nothing")
    }
}

/// One thread's part in a flow.
pub(crate) struct Thread<'a> {
    flow: &'a Flow<'a>,
    legs: &'a [&'a dyn Leg],
    pub workspace: &'a mut Workspace,
    /// That of the task that it is in.
    position: Position,
    /// The sockets that may be able to move.
    news: Vec<u32>,
}

impl Thread<'_> {
    fn serve(&mut self) -> Result<()> {
        loop {
            self.attend()?;
            if !self.sleep()? {
                return Ok(());
            }
        }
    }

    /// Does all that can be done and is due before the task that it is in. A long task calls it between its steps.
    pub fn attend(&mut self) -> Result<()> {
        let flow = self.flow;
        loop {
            flow.replicas.generation.check()?;
            let mut board = lock(&flow.board);
            if board.is_unwatched() {
                drop(board);
                board = self.listen(Duration::ZERO)?;
            }
            let action = board.next(self.position, self.legs);
            flow.rouse(board);
            match action {
                None => return Ok(()),
                Some(Action::Push(peer, sealed, is_followed)) => self.push(peer, sealed, is_followed)?,
                Some(Action::Read(peer, buffer, incoming)) => self.read(peer, buffer, incoming)?,
                Some(Action::Make { piece, tag, place, buffer }) => {
                    let (leg, room) =
                        (leg_of(self.legs, piece.stream.kind), &flow.replicas.workers.frames[buffer]);
                    let (bytes, outgoing) = {
                        let room = &mut lock(room)[..];
                        let made = leg.make(self.workspace, &piece, room)?;
                        (made.bytes, made.seal(tag, room)?)
                    };
                    after_work()?;
                    lock(&flow.board).made(piece.stream.peer, place, Sealed { buffer, bytes, outgoing });
                }
                Some(Action::Run(task)) => {
                    let outer = std::mem::replace(&mut self.position, task.position);
                    leg_of(self.legs, task.kind).run(self, task)?;
                    self.position = outer;
                    after_work()?;
                    lock(&flow.board).ran();
                }
            }
        }
    }

    fn push(&mut self, peer: Partition, mut sealed: Sealed, is_followed: bool) -> Result<()> {
        sealed.outgoing.is_followed = is_followed;
        let mut room = lock(&self.flow.replicas.workers.frames[sealed.buffer]);
        let is_gone =
            self.flow.peer(peer).try_send(&mut sealed.outgoing, room_of(&mut room, sealed.bytes))?;
        drop(room);
        lock(&self.flow.board).pushed(peer, sealed, is_gone);
        if is_gone { Ok(()) } else { self.watch(peer, Way::Out) }
    }

    fn read(&mut self, from: Partition, buffer: usize, mut incoming: Incoming) -> Result<()> {
        let (flow, peer) = (self.flow, self.flow.peer(from));
        let mut room = lock(&flow.replicas.workers.frames[buffer]);
        let Some((tag, bytes)) = peer.try_receive(&mut incoming, bytemuck::cast_slice_mut(&mut room))? else {
            drop(room);
            lock(&flow.board).read_nothing_whole(from, buffer, incoming);
            return self.watch(from, Way::In);
        };
        let mut board = lock(&flow.board);
        let piece = board
            .arrived(from, tag, self.legs)
            .ok_or_else(|| peer.failed(format!("frame {tag:x} is out of place")))?;
        flow.rouse(board);
        if piece.stream.kind == Kind::Partial {
            let now = flow.began.elapsed().as_micros() as u64;
            peer.late_us
                .fetch_add(now.saturating_sub(flow.late_us[from.index()].fetch_max(now, Relaxed)), Relaxed);
        }
        let frame = Frame { from, room: &mut room, bytes, incoming };
        leg_of(self.legs, piece.stream.kind).take(self.workspace, &piece, frame)?;
        drop(room);
        after_work()?;
        lock(&flow.board).taken(buffer);
        Ok(())
    }

    /// Has a blocked link tried again once it may be able to move.
    fn watch(&self, peer: Partition, way: Way) -> Result<()> {
        let token = board::token(peer, way);
        let nap = self.flow.replicas.workers.poller.watch(&self.flow.peer(peer).link, way, token)?;
        if nap < POLL {
            lock(&self.flow.board).try_again_at(Instant::now() + nap, token);
        }
        Ok(())
    }

    /// Waits for news for at most so long, and takes it in.
    fn listen<'f>(&mut self, timeout: Duration) -> Result<MutexGuard<'f, Board>>
    where
        Self: 'f,
    {
        let is_woken = self.flow.replicas.workers.poller.wait(timeout, &mut self.news)?;
        let mut board = lock(&self.flow.board);
        board.is_roused &= !is_woken;
        board.unblock(self.news.drain(..), Instant::now());
        Ok(board)
    }

    /// Waits until there may be something to do. Returns whether the flow goes on.
    fn sleep(&mut self) -> Result<bool> {
        let (began, mut board) = (Instant::now(), lock(&self.flow.board));
        while !board.awaits_links() && !board.is_over() && !board.has_work() && began.elapsed() < WAKEFUL {
            drop(board);
            std::thread::yield_now();
            board = lock(&self.flow.board);
        }
        if board.is_over() || board.has_work() {
            return Ok(!board.is_over());
        }
        let (awaits_links, alarm) = (board.awaits_links(), board.fall_asleep());
        drop(board);
        let mut board = self.listen(alarm.map_or(POLL, |at| at.saturating_duration_since(began)))?;
        board.wake_up(alarm, if awaits_links { began.elapsed() } else { Duration::ZERO });
        Ok(true)
    }
}

fn after_work() -> Result<()> {
    progress::note();
    arithmetic::test_if_due()
}
