//! The leg that takes partial results to their vertices' owners, and combines them as they arrive.
//!
//! They *meet* at their owner, and on the way there at a rack's relay. A meeting's rows are cut into *chunks*. A chunk
//! counts the contributions that it lacks: one from each partition that has terms for each of its rows, and this
//! partition's own terms. They may come in any order. Once it lacks none, an owner finishes it and a relay sends it on.
//!
//! A chunk may need [pages](super::pages), of which a meeting has only so many. So it reserves them for its chunks in
//! order, and gives the senders *credit* for the rows that have them. The first chunk that is left always has its
//! pages, so the exchange goes on, and no frame has to be refused.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_plan::CREDITS_A_QUOTA;
use stratum_wire::Way;

use crate::collective::Replicas;
use crate::flow::{Flow, Frame, Kind, LAST, Leg, Made, Piece, Position, Stream, Task, Thread, URGENT};
use crate::routes::Awaited;
use crate::workers::Workspace;

/// The positions that a meeting's rows take, from zero. Frames are read at the position of their rows.
const WHOLE: Position = 1 << 30;

/// A chunk is finished as soon as it can be, while it is in cache.
const FINISHING: Position = -2 * WHOLE;

/// Work that others wait for goes before that.
pub(super) const AWAITED: Position = -3 * WHOLE;

/// The part of a frame that is for one chunk.
pub(super) struct Share<'a, C> {
    pub chunk: &'a Mutex<C>,
    pub sums: &'a [Awaited],
    /// The place of the first in the frame.
    pub first: usize,
}

/// Which partial results go where.
pub(super) trait Routing: Sync {
    /// The *rows* that this partition has for an owner: the owned ones, or else its lists for that partition's vertices.
    fn rows_for(&self, owner: Partition) -> Range<usize>;

    /// What a partition sends here for some of those.
    fn awaited(&self, owner: Partition, from: Partition, rows: Range<usize>) -> &[Awaited];

    /// About how far through its owner's rows a list's vertex is, as a fraction.
    fn place_at_owner(&self, owner: Partition, list: usize) -> (usize, usize);
}

/// What is gathered.
pub(super) trait Reduction: Sync {
    type Chunk: Send;

    /// Whether it goes before all other work.
    const IS_URGENT: bool = false;

    /// The pages that some rows take. It is at most one for each.
    fn pages(&self, _owner: Partition, _rows: Range<usize>) -> usize {
        0
    }

    /// The first row whose terms here cannot be combined yet. When that rises, [`Gather::look_again`].
    fn first_unready(&self, _owner: Partition) -> usize {
        usize::MAX
    }

    /// Whether all know that an owner has pages for all its rows at once. It then gives no credit.
    fn has_room(&self, _owner: Partition) -> bool {
        false
    }

    /// How many of some lists for an `owner` a frame has room for.
    fn frame_lists(&self, owner: Partition, lists: Range<usize>) -> usize;

    /// Makes a frame of the terms here alone.
    fn make(
        &self,
        workspace: &mut Workspace,
        piece: &Piece,
        lists: Range<usize>,
        room: &mut [u32],
    ) -> Result<Made>;

    /// Makes a relay's frame, of some lists of each of these chunks.
    fn forward(
        &self,
        piece: &Piece,
        parts: &[(&Mutex<Self::Chunk>, Range<usize>)],
        room: &mut [u32],
    ) -> Result<Made>;

    /// Takes one of the [steps](Cut::steps) that add the terms here.
    fn add_own(
        &self,
        workspace: &mut Workspace,
        owner: Partition,
        chunk: &Mutex<Self::Chunk>,
        step: usize,
    ) -> Result<()>;

    fn add(
        &self,
        workspace: &mut Workspace,
        piece: &Piece,
        frame: Frame,
        shares: &[Share<Self::Chunk>],
    ) -> Result<()>;

    /// Is the last to have a chunk, and gives its pages back. An owner's lacks nothing, and a relay's has been sent.
    fn finish(&self, workspace: &mut Workspace, owner: Partition, chunk: &mut Self::Chunk) -> Result<()>;
}

/// How rows are cut up. Each pair is for the owned rows, and for a relay's lane.
pub(super) struct Cut {
    pub chunk_rows: [usize; 2],
    /// The pages that a meeting has, unless no partition's needs any.
    pub quotas: Option<[usize; 2]>,
    /// The owned chunks whose own terms one thread adds together, and in how many steps it does.
    pub band_chunks: usize,
    pub steps: usize,
    /// About how many lists a frame has.
    pub frame_lists: usize,
}

struct Chunk<C> {
    lacking: AtomicUsize,
    /// A relay's rows that have yet to be sent.
    unsent: AtomicUsize,
    pages: usize,
    held: Mutex<C>,
}

/// Each count is of a meeting's first chunks.
#[derive(Default)]
struct Window {
    reserved: usize,
    /// Those whose own terms have been posted.
    posted: usize,
    /// Those that lack nothing.
    complete: usize,
    used_pages: usize,
}

struct Meeting<C> {
    owner: Partition,
    rows: Range<usize>,
    chunk_rows: usize,
    quota: usize,
    chunks: Vec<Chunk<C>>,
    senders: Vec<Partition>,
    window: Mutex<Window>,
}

impl<C> Meeting<C> {
    fn rows_of(&self, chunks: Range<usize>) -> Range<usize> {
        let [start, end] = [chunks.start, chunks.end].map(|at| self.rows.start + at * self.chunk_rows);
        start.min(self.rows.end)..end.min(self.rows.end)
    }

    fn chunk_of(&self, row: usize) -> usize {
        (row - self.rows.start) / self.chunk_rows
    }

    /// The positions that so many chunks take, or all.
    fn span(&self, chunks: usize) -> Position {
        WHOLE * chunks.min(self.chunks.len()) as Position / self.chunks.len().max(1) as Position
    }

    fn position(&self, row: usize) -> Position {
        (row - self.rows.start) as Position * WHOLE / self.rows.len() as Position
    }
}

pub(super) struct Gather<'a, R: Reduction> {
    flow: &'a Flow<'a>,
    me: Partition,
    routing: &'a dyn Routing,
    reduction: &'a R,
    cut: Cut,
    /// By owner. There is one for this partition, and one for each of its lanes.
    meetings: Vec<Option<Meeting<R::Chunk>>>,
    /// By owner, how many of the lists for it may be sent.
    credits: Vec<Mutex<usize>>,
    finished_chunks: AtomicUsize,
}

/// Those of a gather, with their lengths.
pub(super) fn streams(
    replicas: Replicas,
    routing: &dyn Routing,
) -> impl Iterator<Item = (Way, Stream, usize)> {
    replicas.partitions().flat_map(move |owner| {
        let (stream, rows) =
            (move |peer| Stream { kind: Kind::Partial, owner, peer }, routing.rows_for(owner));
        let sent =
            (owner != replicas.mesh.me).then(|| (Way::Out, stream(replicas.next_hop(owner)), rows.len()));
        let awaited = move |from| (Way::In, stream(from), routing.awaited(owner, from, rows.clone()).len());
        replicas.served(owner).into_iter().map(awaited).chain(sent)
    })
}

impl<'a, R: Reduction> Gather<'a, R> {
    /// `chunk` is called for each owner's chunks in order.
    pub fn new(
        flow: &'a Flow<'a>,
        (routing, reduction): (&'a dyn Routing, &'a R),
        cut: Cut,
        mut chunk: impl FnMut(Partition, Range<usize>) -> R::Chunk,
    ) -> Self {
        let me = flow.replicas.mesh.me;
        let meeting = |owner| {
            let (side, senders) = (usize::from(owner != me), flow.replicas.served(owner));
            if side == 1 && senders.is_empty() {
                return None;
            }
            let (rows, chunk_rows) = (routing.rows_for(owner), cut.chunk_rows[side]);
            let chunks = Vec::from_iter(rows.clone().step_by(chunk_rows).map(|first| {
                let rows = first..rows.end.min(first + chunk_rows);
                let awaited = senders.iter().map(|&from| routing.awaited(owner, from, rows.clone()).len());
                let (lacking, unsent) = ((1 + awaited.sum::<usize>()).into(), rows.len().into());
                Chunk {
                    lacking,
                    unsent,
                    pages: reduction.pages(owner, rows.clone()),
                    held: Mutex::new(chunk(owner, rows)),
                }
            }));
            flow.has_work_for(chunks.len());
            let (quota, window) = (cut.quotas.map_or(0, |quotas| quotas[side]), Mutex::default());
            Some(Meeting { owner, rows, chunk_rows, quota, chunks, senders, window })
        };
        let meetings = flow.replicas.partitions().map(meeting).collect();
        let has_pages = cut.quotas.is_some();
        let gives_credit = |owner| has_pages && !reduction.has_room(owner);
        let credit = |owner| Mutex::new(if gives_credit(owner) { 0 } else { usize::MAX });
        let credits = flow.replicas.partitions().map(credit).collect();
        let gather = Self { flow, me, routing, reduction, cut, meetings, credits, finished_chunks: 0.into() };
        for (way, stream, items) in streams(flow.replicas, routing).filter(|&(.., items)| items > 0) {
            flow.declare(way, stream, items, gather.due(way, stream, 0));
            if gives_credit(stream.owner) {
                // The link is read at the pace of its sums, since a later credit may be long in coming.
                let (back, position) = if way == Way::In { (Way::Out, URGENT) } else { (Way::In, LAST) };
                flow.declare(back, Stream { kind: Kind::Credits, ..stream }, items, position);
            }
        }
        gather.meetings.iter().flatten().for_each(|meeting| gather.reserve(meeting, 0));
        flow.replicas.others().for_each(|owner| gather.offer(owner));
        gather
    }

    /// Goes on with what was not [ready](Reduction::first_unready) for an owner.
    pub fn look_again(&self, owner: Partition) {
        if let Some(meeting) = &self.meetings[owner.index()] {
            self.post_own_terms(meeting);
        }
        self.offer(owner);
    }

    fn meeting(&self, owner: Partition) -> &Meeting<R::Chunk> {
        self.meetings[owner.index()].as_ref().expect("only a meeting awaits anything")
    }

    /// Offers the lists for an owner that are ready, and that it has credit for.
    fn offer(&self, owner: Partition) {
        let (credit, lists) = (lock(&self.credits[owner.index()]), self.routing.rows_for(owner));
        let end = match &self.meetings[owner.index()] {
            _ if owner == self.me => return,
            Some(relay) => relay.rows_of(0..lock(&relay.window).complete).end,
            None => self.reduction.first_unready(owner),
        };
        let stream = Stream { kind: Kind::Partial, owner, peer: self.flow.replicas.next_hop(owner) };
        self.flow.offer([(stream, end.saturating_sub(lists.start).min(*credit))]);
    }

    /// Takes back some `freed` pages, and reserves what is free for more chunks if that is worth a message.
    fn reserve(&self, meeting @ &Meeting { owner, quota, .. }: &Meeting<R::Chunk>, freed: usize) {
        let mut window = lock(&meeting.window);
        window.used_pages -= freed;
        let (count, free) = (meeting.chunks.len(), quota - window.used_pages);
        let (mut end, mut needed) = (window.reserved, 0);
        while let Some(chunk) = meeting.chunks.get(end).filter(|it| needed + it.pages <= free) {
            (end, needed) = (end + 1, needed + chunk.pages);
        }
        if end == window.reserved || (end < count && CREDITS_A_QUOTA * needed < quota) {
            return;
        }
        (window.reserved, window.used_pages) = (end, window.used_pages + needed);
        drop(window);
        self.flow.offer(meeting.senders.iter().map(|&peer| {
            let sums = self.routing.awaited(owner, peer, meeting.rows_of(0..end)).len();
            (Stream { kind: Kind::Credits, owner, peer }, sums)
        }));
        self.post_own_terms(meeting);
    }

    fn post_own_terms(&self, meeting @ &Meeting { owner, .. }: &Meeting<R::Chunk>) {
        let mut window = lock(&meeting.window);
        let unready = self.reduction.first_unready(owner).max(meeting.rows.start);
        let end = window.reserved.min(if unready < meeting.rows.end {
            meeting.chunk_of(unready)
        } else {
            usize::MAX
        });
        let start = std::mem::replace(&mut window.posted, end);
        drop(window);
        let band = if owner == self.me { self.cut.band_chunks } else { 1 };
        // They should be done by the time that the others' frames are read, or those would have to clear the rows.
        let lead = meeting.span((1 + self.flow.replicas.workers.threads() / 3) * band);
        self.flow.post((start..end).step_by(band).map(|first| Task {
            position: if R::IS_URGENT {
                URGENT
            } else {
                meeting.position(meeting.rows_of(first..end).start) - lead
            },
            kind: Kind::Partial,
            numbers: [owner.index(), first, (end - first).min(band)],
        }));
    }

    /// Notes that a chunk has had so many `contributions`.
    fn count(
        &self,
        meeting @ &Meeting { owner, .. }: &Meeting<R::Chunk>,
        chunk: usize,
        contributions: usize,
    ) {
        if meeting.chunks[chunk].lacking.fetch_sub(contributions, SeqCst) > contributions {
            return;
        }
        if owner == self.me {
            let position = FINISHING + meeting.position(meeting.rows_of(chunk..chunk + 1).start);
            return self.flow.post([Task {
                position,
                kind: Kind::Partial,
                numbers: [owner.index(), chunk, 0],
            }]);
        }
        let mut window = lock(&meeting.window);
        window.complete +=
            meeting.chunks[window.complete..].iter().take_while(|it| it.lacking.load(SeqCst) == 0).count();
        drop(window);
        self.offer(owner);
    }

    fn finish(&self, workspace: &mut Workspace, meeting: &Meeting<R::Chunk>, chunk: usize) -> Result<()> {
        self.reduction.finish(workspace, meeting.owner, &mut lock(&meeting.chunks[chunk].held))?;
        self.finished_chunks.fetch_add(1, SeqCst);
        self.reserve(meeting, meeting.chunks[chunk].pages);
        Ok(())
    }

    fn lists_of(&self, Piece { stream, items }: &Piece) -> Range<usize> {
        let first = self.routing.rows_for(stream.owner).start;
        first + items.start..first + items.end
    }

    /// When a frame that begins with this `item` is made or read. A node that has other work makes frames only a
    /// little ahead of it, so that they and their rows stay in cache. One that has none fills its links.
    fn due(&self, way: Way, Stream { owner, peer, .. }: Stream, item: usize) -> Position {
        let Self { routing, flow, .. } = *self;
        if R::IS_URGENT {
            return URGENT;
        }
        if way == Way::In {
            let meeting = self.meeting(owner);
            // By its last row, so that the own terms of all its rows go first.
            let sums = routing.awaited(owner, peer, meeting.rows.clone());
            return meeting.position(sums[(item + self.cut.frame_lists).min(sums.len() - 1)].row());
        }
        let (before, all) = routing.place_at_owner(owner, routing.rows_for(owner).start + item);
        before as Position * WHOLE / all as Position
            - self.meeting(self.me).span(2 + flow.replicas.workers.threads())
    }
}

impl<R: Reduction> Leg for Gather<'_, R> {
    fn has(&self, kind: Kind) -> bool {
        matches!(kind, Kind::Partial | Kind::Credits)
    }

    fn frame_items(&self, offered: &Piece) -> usize {
        match offered.stream.kind {
            Kind::Credits => offered.items.len(),
            _ => self.reduction.frame_lists(offered.stream.owner, self.lists_of(offered)),
        }
    }

    fn make(&self, workspace: &mut Workspace, piece: &Piece, room: &mut [u32]) -> Result<Made> {
        // A credit is all in its tag.
        if piece.stream.kind == Kind::Credits {
            return Ok(Made::default());
        }
        let lists = self.lists_of(piece);
        let Some(relay) = &self.meetings[piece.stream.owner.index()] else {
            return self.reduction.make(workspace, piece, lists, room);
        };
        let chunks = relay.chunk_of(lists.start)..relay.chunk_of(lists.end - 1) + 1;
        let parts = Vec::from_iter(chunks.clone().map(|at| {
            let rows = relay.rows_of(at..at + 1);
            (&relay.chunks[at].held, rows.start.max(lists.start)..rows.end.min(lists.end))
        }));
        let made = self.reduction.forward(piece, &parts, room)?;
        for (at, (_, lists)) in chunks.zip(parts) {
            if relay.chunks[at].unsent.fetch_sub(lists.len(), SeqCst) == lists.len() {
                self.finish(workspace, relay, at)?;
            }
        }
        Ok(made)
    }

    fn take(&self, workspace: &mut Workspace, piece: &Piece, frame: Frame) -> Result<()> {
        let Stream { kind, owner, peer } = piece.stream;
        if kind == Kind::Credits {
            let mut credit = lock(&self.credits[owner.index()]);
            *credit = piece.items.end.max(*credit);
            drop(credit);
            self.offer(owner);
            return Ok(());
        }
        let meeting = self.meeting(owner);
        let mut left = &self.routing.awaited(owner, peer, meeting.rows.clone())[piece.items.clone()];
        let (mut chunks, mut shares) = (Vec::new(), Vec::new());
        while let Some(next) = left.first() {
            let (chunk, first) = (meeting.chunk_of(next.row()), piece.items.len() - left.len());
            let end = meeting.rows_of(chunk..chunk + 1).end;
            let sums;
            (sums, left) = left.split_at(left.partition_point(|sum| sum.row() < end));
            chunks.push(chunk);
            shares.push(Share { chunk: &meeting.chunks[chunk].held, sums, first });
        }
        self.reduction.add(workspace, piece, frame, &shares)?;
        chunks
            .into_iter()
            .zip(shares)
            .for_each(|(chunk, share)| self.count(meeting, chunk, share.sums.len()));
        Ok(())
    }

    fn position(&self, way: Way, stream: Stream, item: usize) -> Option<Position> {
        (stream.kind == Kind::Partial).then(|| self.due(way, stream, item))
    }

    fn is_done(&self) -> bool {
        self.finished_chunks.load(SeqCst)
            == self.meetings.iter().flatten().map(|it| it.chunks.len()).sum::<usize>()
    }

    /// Adds the own terms of so many chunks, or with none finishes the first.
    fn run(&self, thread: &mut Thread, Task { numbers: [owner, first, count], .. }: Task) -> Result<()> {
        let meeting = self.meeting(Partition(owner as u32));
        if count == 0 {
            return self.finish(thread.workspace, meeting, first);
        }
        let steps = if meeting.owner == self.me { self.cut.steps } else { 1 };
        for (step, chunk) in
            (0..steps).flat_map(|step| (first..first + count).map(move |chunk| (step, chunk)))
        {
            if (step, chunk) != (0, first) {
                thread.attend()?;
            }
            self.reduction.add_own(thread.workspace, meeting.owner, &meeting.chunks[chunk].held, step)?;
            if step + 1 == steps {
                self.count(meeting, chunk, 1);
            }
        }
        Ok(())
    }
}
