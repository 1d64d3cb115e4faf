//! What is left to do in a [flow](super), and what a thread should do next. It touches no socket.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::time::{Duration, Instant};

use stratum_base::Partition;
use stratum_base::timeouts::POLL;
use stratum_wire::{Incoming, Outgoing, Way};

use super::frame::{MOST_ITEMS, Tag};
use super::{Leg, Piece, Position, Stream, Task, URGENT, leg_of};

/// A frame that is made, in one of the node's buffers.
pub(super) struct Sealed {
    pub buffer: usize,
    pub bytes: usize,
    pub outgoing: Outgoing,
}

/// What a thread has claimed. It tells the board when that is done.
pub(super) enum Action {
    /// With whether an urgent frame will follow on the link.
    Push(Partition, Sealed, bool),
    /// Into a buffer, which holds so much of the frame already.
    Read(Partition, usize, Incoming),
    /// `place` counts the link's frames.
    Make {
        piece: Piece,
        tag: u64,
        place: usize,
        buffer: usize,
    },
    Run(Task),
}

/// How far a stream has got at this end.
struct Progress {
    stream: Stream,
    /// Its items that are claimed or have arrived, those that may be sent, and all.
    done: usize,
    offered: usize,
    items: usize,
    /// That of the next.
    position: Position,
}

/// One direction of a link.
#[derive(Default)]
struct Side {
    /// In the same order at both ends.
    streams: Vec<Progress>,
    /// How many frames have gone or come whole.
    frames: usize,
    socket: Socket,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Socket {
    /// It has nothing to move.
    #[default]
    Idle,
    /// It is listed for a thread to try, or a thread has it.
    Tried,
    Blocked,
}

#[derive(Default)]
struct Link {
    out: Side,
    incoming: Side,
    /// The frames that have been claimed, in order. One that a thread has in hand is None.
    outbox: VecDeque<Option<Sealed>>,
    /// Where it is listed for making another.
    next_frame: Option<Position>,
    /// A frame that has begun to arrive, with its buffer.
    arriving: Option<(usize, Incoming)>,
}

impl Side {
    /// The most urgent stream that can go on.
    fn due(&self) -> Option<(Position, usize)> {
        let numbered = self.streams.iter().enumerate();
        numbered.filter(|(_, it)| it.done < it.offered).map(|(at, it)| (it.position, at)).min()
    }

    /// Passes so many of a stream's items. Returns them, and whether they were its last.
    fn advance(&mut self, way: Way, at: usize, count: usize, legs: &[&dyn Leg]) -> (Piece, bool) {
        let Progress { stream, done, items, position, .. } = &mut self.streams[at];
        *done += count;
        if done < items {
            *position = leg_of(legs, stream.kind).position(way, *stream, *done).unwrap_or(*position);
        }
        (Piece { stream: *stream, items: *done - count..*done }, done == items)
    }
}

/// What names a socket to the poller.
pub(super) fn token(peer: Partition, way: Way) -> u32 {
    peer.0 << 1 | u32::from(way == Way::In)
}

pub(super) struct Board {
    /// How many flows the generation had before.
    number: u64,
    /// Links are listed by their *shift*: how many places round the ring the peer is. So all nodes begin with
    /// different peers.
    me: usize,
    links: Vec<Link>,
    /// The most frames in an outbox. It is more than one only if threads outnumber links.
    depth: usize,
    /// The free buffers for each way. The last was used last, and may still be in cache.
    free_out: Vec<usize>,
    free_in: Vec<usize>,

    /// The sockets with a frame under way that may be able to move.
    moves: VecDeque<(usize, Way)>,
    /// The links that can be given a frame, and those that may have one.
    makes: BTreeSet<(Position, usize)>,
    reads: BTreeSet<(Position, usize)>,
    tasks: BinaryHeap<Reverse<Task>>,

    /// The streams that have items left, and the frames in outboxes.
    on_links: usize,
    /// The tasks that are posted or running, and the frames that are being taken in.
    in_hand: usize,
    pub has_failed: bool,
    pub work_for: usize,

    blocked: usize,
    /// When blocked sockets are to be tried again, whatever the poller says: some soon, and all in a while.
    naps: BinaryHeap<Reverse<(Instant, u32)>>,
    next_sweep: Instant,
    sleepers: usize,
    /// When one of them will wake for a nap.
    alarm: Option<Instant>,
    /// Whether a wake is on its way to one of them.
    pub is_roused: bool,
    /// How long they have slept while links had something to carry.
    pub link_wait: Duration,
}

impl Board {
    /// Half of the `buffers` are for each way.
    pub fn new(number: u64, me: Partition, partitions: usize, threads: usize, buffers: usize) -> Self {
        Self {
            number,
            me: me.index(),
            links: (0..partitions).map(|_| Link::default()).collect(),
            depth: threads.div_ceil((partitions - 1).max(1)),
            free_out: (0..buffers / 2).rev().collect(),
            free_in: (buffers / 2..buffers).rev().collect(),
            moves: VecDeque::new(),
            makes: BTreeSet::new(),
            reads: BTreeSet::new(),
            tasks: BinaryHeap::new(),
            on_links: 0,
            in_hand: 0,
            has_failed: false,
            work_for: 0,
            blocked: 0,
            naps: BinaryHeap::new(),
            next_sweep: Instant::now() + POLL,
            sleepers: 0,
            alarm: None,
            is_roused: false,
            link_wait: Duration::ZERO,
        }
    }

    fn shift(&self, peer: Partition) -> usize {
        (peer.index() + self.links.len() - self.me) % self.links.len()
    }

    fn peer(&self, shift: usize) -> Partition {
        Partition(((self.me + shift) % self.links.len()) as u32)
    }

    pub fn declare(&mut self, way: Way, stream: Stream, items: usize, position: Position) {
        let shift = self.shift(stream.peer);
        if items == 0 || shift == 0 {
            return;
        }
        let link = &mut self.links[shift];
        let side = if way == Way::Out { &mut link.out } else { &mut link.incoming };
        let offered = if way == Way::Out { 0 } else { items };
        if let Some((listed, _)) = side.due().filter(|_| way == Way::In) {
            self.reads.remove(&(listed, shift));
        }
        let at = side.streams.binary_search_by_key(&stream, |it| it.stream).expect_err("it is declared once");
        side.streams.reserve_exact(1);
        side.streams.insert(at, Progress { stream, done: 0, offered, items, position });
        self.on_links += 1;
        match way {
            Way::Out => self.work_for += 1,
            Way::In => self.list_reading(shift),
        }
    }

    pub fn offer(&mut self, stream: Stream, items: usize) {
        let shift = self.shift(stream.peer);
        let streams = &mut self.links[shift].out.streams;
        if let Ok(at) = streams.binary_search_by_key(&stream, |it| it.stream)
            && items > streams[at].offered
        {
            streams[at].offered = items.min(streams[at].items);
            self.list_making(shift);
        }
    }

    pub fn post(&mut self, task: Task) {
        self.tasks.push(Reverse(task));
        self.in_hand += 1;
    }

    fn list_making(&mut self, shift: usize) {
        let link = &mut self.links[shift];
        let due = link.out.due().filter(|_| link.outbox.len() < self.depth).map(|(position, _)| position);
        if let Some(before) = std::mem::replace(&mut link.next_frame, due) {
            self.makes.remove(&(before, shift));
        }
        self.makes.extend(due.map(|position| (position, shift)));
    }

    fn list_pushing(&mut self, shift: usize) {
        let link = &mut self.links[shift];
        let is_made = link.outbox.front().is_some_and(Option::is_some);
        link.out.socket = if is_made { Socket::Tried } else { Socket::Idle };
        self.moves.extend(is_made.then_some((shift, Way::Out)));
    }

    fn list_reading(&mut self, shift: usize) {
        let Link { incoming, arriving, .. } = &mut self.links[shift];
        let due = incoming.due();
        incoming.socket = if due.is_some() { Socket::Tried } else { Socket::Idle };
        match arriving {
            Some(_) => self.moves.push_back((shift, Way::In)),
            None => self.reads.extend(due.map(|(position, _)| (position, shift))),
        }
    }

    /// The positions of the first frame that can be made, of the first that may be read, and of the first task.
    fn candidates(&self) -> [Option<Position>; 3] {
        [
            self.makes.first().filter(|_| !self.free_out.is_empty()).map(|it| it.0),
            self.reads.first().filter(|_| !self.free_in.is_empty()).map(|it| it.0),
            self.tasks.peek().map(|it| it.0.position),
        ]
    }

    pub fn has_work(&self) -> bool {
        !self.moves.is_empty() || self.candidates().iter().any(Option::is_some)
    }

    /// Claims what is most urgent, unless it is not due `before` that position.
    pub fn next(&mut self, before: Position, legs: &[&dyn Leg]) -> Option<Action> {
        if self.is_over() {
            return None;
        }
        if let Some((shift, way)) = self.moves.pop_front() {
            let (peer, link) = (self.peer(shift), &mut self.links[shift]);
            return match way {
                Way::Out => {
                    let is_followed = link.out.due().is_some_and(|(position, _)| position == URGENT);
                    link.outbox[0].take().map(|sealed| Action::Push(peer, sealed, is_followed))
                }
                Way::In => link.arriving.take().map(|(buffer, so_far)| Action::Read(peer, buffer, so_far)),
            };
        }
        let candidates @ [make, read, _] = self.candidates();
        let first = Some(candidates.into_iter().flatten().min().filter(|&it| it < before)?);
        if make == first {
            Some(self.claim_frame(self.makes.first()?.1, legs))
        } else if read == first {
            let (_, shift) = self.reads.pop_first()?;
            Some(Action::Read(self.peer(shift), self.free_in.pop()?, Incoming::default()))
        } else {
            self.tasks.pop().map(|Reverse(task)| Action::Run(task))
        }
    }

    fn claim_frame(&mut self, shift: usize, legs: &[&dyn Leg]) -> Action {
        let Link { out, outbox, .. } = &mut self.links[shift];
        let (_, at) = out.due().expect("it was listed");
        let Progress { stream, done, offered, .. } = out.streams[at];
        let offered = Piece { stream, items: done..offered.min(done + MOST_ITEMS) };
        let items = leg_of(legs, stream.kind).frame_items(&offered).min(offered.items.len());
        let ((piece, is_last), place) = (out.advance(Way::Out, at, items, legs), out.frames + outbox.len());
        outbox.push_back(None);
        self.on_links += usize::from(!is_last);
        self.list_making(shift);
        let tag = Tag { stream: at, items }.encode(self.number, place);
        Action::Make { piece, tag, place, buffer: self.free_out.pop().expect("there was one") }
    }

    pub fn made(&mut self, peer: Partition, place: usize, sealed: Sealed) {
        let shift = self.shift(peer);
        let link = &mut self.links[shift];
        link.outbox[place - link.out.frames] = Some(sealed);
        if link.out.socket == Socket::Idle {
            self.list_pushing(shift);
        }
    }

    pub fn pushed(&mut self, peer: Partition, sealed: Sealed, is_gone: bool) {
        let shift = self.shift(peer);
        let link = &mut self.links[shift];
        if is_gone {
            link.outbox.pop_front();
            link.out.frames += 1;
            self.on_links -= 1;
            self.free_out.push(sealed.buffer);
            self.list_pushing(shift);
            self.list_making(shift);
        } else {
            (link.outbox[0], link.out.socket) = (Some(sealed), Socket::Blocked);
            self.blocked += 1;
        }
    }

    pub fn read_nothing_whole(&mut self, peer: Partition, buffer: usize, so_far: Incoming) {
        let shift = self.shift(peer);
        let link = &mut self.links[shift];
        if so_far.has_begun() {
            link.arriving = Some((buffer, so_far));
        } else {
            self.free_in.push(buffer);
        }
        link.incoming.socket = Socket::Blocked;
        self.blocked += 1;
    }

    /// Returns what a frame with this `tag` holds, unless it is not the link's next, or has more than is left.
    pub fn arrived(&mut self, peer: Partition, tag: u64, legs: &[&dyn Leg]) -> Option<Piece> {
        let shift = self.shift(peer);
        let side = &mut self.links[shift].incoming;
        let Tag { stream: at, items } = Tag::decode(tag, self.number, side.frames)?;
        side.streams.get(at).filter(|it| (1..=it.offered - it.done).contains(&items))?;
        let (piece, is_last) = side.advance(Way::In, at, items, legs);
        side.frames += 1;
        (self.on_links, self.in_hand) = (self.on_links - usize::from(is_last), self.in_hand + 1);
        self.list_reading(shift);
        Some(piece)
    }

    pub fn taken(&mut self, buffer: usize) {
        self.free_in.push(buffer);
        self.in_hand -= 1;
    }

    pub fn ran(&mut self) {
        self.in_hand -= 1;
    }

    pub fn try_again_at(&mut self, time: Instant, token: u32) {
        self.naps.push(Reverse((time, token)));
    }

    /// Lists the sockets that have these `tokens`, and those whose time has come.
    pub fn unblock(&mut self, tokens: impl Iterator<Item = u32>, now: Instant) {
        tokens.for_each(|token| self.unblock_one(token));
        while let Some(&Reverse((_, token))) = self.naps.peek().filter(|it| it.0.0 <= now) {
            self.naps.pop();
            self.unblock_one(token);
        }
        if self.next_sweep <= now {
            self.next_sweep = now + POLL;
            (0..2 * self.links.len() as u32).for_each(|token| self.unblock_one(token));
        }
    }

    /// An earlier flow's token may come too, and does no harm.
    fn unblock_one(&mut self, token: u32) {
        let (shift, is_in) = (self.shift(Partition(token >> 1)), token & 1 == 1);
        let link = &self.links[shift];
        if (if is_in { &link.incoming } else { &link.out }).socket == Socket::Blocked {
            self.blocked -= 1;
            if is_in { self.list_reading(shift) } else { self.list_pushing(shift) }
        }
    }

    /// Whether sockets are blocked, and no sleeping thread would hear of them.
    pub fn is_unwatched(&self) -> bool {
        self.blocked > 0 && self.sleepers == 0
    }

    pub fn awaits_links(&self) -> bool {
        self.on_links > 0
    }

    pub fn is_over(&self) -> bool {
        self.has_failed || self.on_links + self.in_hand == 0
    }

    /// The end of the first nap, unless a sleeper will wake by then.
    fn unset_alarm(&self) -> Option<Instant> {
        self.naps.peek().map(|it| it.0.0).filter(|&end| self.alarm.is_none_or(|alarm| end < alarm))
    }

    pub fn needs_a_sleeper(&self) -> bool {
        self.sleepers > 0 && (self.is_over() || self.has_work() || self.unset_alarm().is_some())
    }

    /// Returns when the thread must wake, if it is the one to see to the naps.
    pub fn fall_asleep(&mut self) -> Option<Instant> {
        self.sleepers += 1;
        self.unset_alarm().inspect(|&alarm| self.alarm = Some(alarm))
    }

    pub fn wake_up(&mut self, alarm: Option<Instant>, link_wait: Duration) {
        self.alarm.take_if(|it| Some(*it) == alarm);
        (self.sleepers, self.link_wait) = (self.sleepers - 1, self.link_wait + link_wait);
    }
}
