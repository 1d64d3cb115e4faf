//! The end of an exchange: finished rows go through the pass that is fused to it, and hubs' go to their mirrors.
//!
//! A frame of totals is offered as soon as its rows are finished. A rack that relays is sent each total once, and its
//! relay holds that for its mates.
//!
//! With many partitions a link's totals are one frame, which needs the last chunk. The passes are then *put off* until
//! nothing else is due, so that they run while the totals travel, and not before.

use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_kernels::packing::{Packer, Reference, Unpacker};
use stratum_wire::Way;

use super::Exchange;
use super::rack_mirrors::Lane;
use super::references::Dealt;
use crate::collective::{Replicas, split};
use crate::flow::{Flow, Frame, Kind, LAST, Leg, Made, Piece, Stream, Task, Thread};
use crate::seals::{Blocks, ensure_intact, seal_of};
use crate::workers::Workspace;

/// Passes are put off if the mean link's totals are at most so many frames.
const FEW_FRAMES: usize = 2;

/// What takes some blocks through a pass, given the number of the first.
type Run<'a, 'o> = &'a (dyn Fn(&mut Workspace, usize, Blocks<'o>) -> Result<()> + Sync);

/// A pass that is fused to an exchange.
pub(crate) struct Fused<'a, 'o> {
    pub run: Run<'a, 'o>,
    /// It may write over the rows, so hubs' are copied here first.
    pub hub_room: &'a mut [f32],
}

/// Rows that are read once they are all there. They have room until then, unless they stay where they were made.
struct Rows<'a> {
    room: Mutex<&'a mut [f32]>,
    /// With the checksum of a copy.
    whole: OnceLock<(&'a [f32], u32)>,
}

impl<'a> Rows<'a> {
    fn new(room: &'a mut [f32]) -> Self {
        Self { room: Mutex::new(room), whole: OnceLock::new() }
    }

    fn take_room(&self) -> &'a mut [f32] {
        std::mem::take(&mut lock(&self.room))
    }

    fn get(&self) -> &'a [f32] {
        self.whole.get().expect("they were offered").0
    }
}

/// One owner's totals as they become ready to be sent from here: the owned chunks, or a relay's frames.
struct Source<'a> {
    pieces: Vec<Rows<'a>>,
    /// How many of the first are whole.
    ready: Mutex<usize>,
}

/// A block of mirrors whose rows are arriving, perhaps from several partitions.
struct Arriving<'o> {
    block: Blocks<'o>,
    rows_lacking: usize,
    checksum: u32,
}

pub(super) struct Totals<'a, 'o> {
    flow: &'a Flow<'a>,
    exchange: &'a Exchange<'a>,
    references: &'a Dealt<'a>,
    run: Option<Run<'a, 'o>>,
    /// The words in a row.
    width: usize,
    frame_rows: usize,
    /// Where each chunk's hubs start among the mirrored rows, and then their number.
    first_hubs: Vec<usize>,
    /// By owner. A relay has each row's checksum after it.
    sources: Vec<Option<Source<'a>>>,
    mirrors: Vec<Mutex<Option<Arriving<'o>>>>,
    /// The finished chunks that await their pass. There is no place for any unless passes are put off.
    put_off: Vec<Mutex<Option<Blocks<'o>>>>,
}

impl Exchange<'_> {
    /// Those of totals, with their lengths.
    pub(super) fn total_streams(&self) -> impl Iterator<Item = (Way, Stream, usize)> {
        self.replicas.partitions().flat_map(move |owner| {
            let stream = move |peer| Stream { kind: Kind::Totals, owner, peer };
            let rows = self.lane_of(owner).map_or(self.part.mirrors_of(owner).len(), |lane| lane.rows);
            let sent = self.replicas.served(owner).into_iter();
            let sent = sent.map(move |to| (Way::Out, stream(to), self.totals_for(owner, to).len()));
            sent.chain([(Way::In, stream(self.replicas.next_hop(owner)), rows)])
        })
    }

    fn lane_of(&self, owner: Partition) -> Option<&Lane> {
        let lanes = &self.part.rack_mirrors.lanes;
        lanes.binary_search_by_key(&owner, |lane| lane.owner).ok().map(|at| &lanes[at])
    }

    /// Which of an owner's totals a partition is sent from here: owned rows, or places in a lane.
    fn totals_for(&self, owner: Partition, to: Partition) -> &[u32] {
        match self.lane_of(owner) {
            Some(lane) => &lane.places[(to.0 - self.replicas.mesh.racks.mates(to).start) as usize],
            None => self.part.totals_for(to),
        }
    }
}

impl<'a, 'o: 'a> Totals<'a, 'o> {
    /// The leg that fills and seals `mirrors`. A relay holds what it passes on in `held`.
    pub fn new(
        flow: &'a Flow<'a>,
        exchange: &'a Exchange<'a>,
        (mirrors, fused): (Blocks<'o>, Option<Fused<'a, 'o>>),
        mut held: &'a mut [f32],
        references: &'a Dealt<'a>,
    ) -> Self {
        let (part, chunk_rows, frame_rows) = (exchange.part, exchange.chunk_rows(), exchange.frame_rows());
        let (width, chunks) = (mirrors.block_words / part.tile_rows, part.owned_rows().div_ceil(chunk_rows));
        let first_hub =
            |chunk| part.mirrored_rows.partition_point(|&hub| (hub as usize) < chunk * chunk_rows);
        let first_hubs = Vec::from_iter((0..=chunks).map(first_hub));
        let (run, hub_room) = fused.map(|Fused { run, hub_room }| (run, hub_room)).unzip();
        let copied = first_hubs.windows(2).map(|ends| run.map_or(0, |_| (ends[1] - ends[0]) * width));
        let mut copies = split(hub_room.unwrap_or_default(), copied);
        let sources = Vec::from_iter(exchange.replicas.partitions().map(|owner| {
            let rooms = if owner == part.me {
                std::mem::take(&mut copies)
            } else {
                let room = held.split_off_mut(..exchange.lane_of(owner)?.rows * (width + 1));
                room.expect("the budget counts every total").chunks_mut(frame_rows * (width + 1)).collect()
            };
            Some(Source { pieces: rooms.into_iter().map(Rows::new).collect(), ready: Mutex::new(0) })
        }));
        for (way, stream, items) in exchange.total_streams() {
            flow.declare(way, stream, items, if way == Way::Out { super::gather::AWAITED } else { LAST });
        }
        let mirrors = Vec::from_iter(mirrors.runs(1).map(|block| {
            Mutex::new(Some(Arriving { rows_lacking: block.rows.len() / width, block, checksum: 0 }))
        }));
        flow.has_work_for(mirrors.len());
        let sent = exchange.replicas.others().map(|to| part.totals_for(to).len()).filter(|&rows| rows > 0);
        let (links, rows) = sent.fold((0, 0), |(links, all), rows| (links + 1, all + rows));
        let puts_off = rows < links * FEW_FRAMES * frame_rows;
        let put_off = (0..if puts_off { chunks } else { 0 }).map(|_| Mutex::default()).collect();
        Self { flow, exchange, references, run, width, frame_rows, first_hubs, sources, mirrors, put_off }
    }

    fn source(&self, owner: Partition) -> &Source<'a> {
        self.sources[owner.index()].as_ref().expect("only an owner and its relay send totals")
    }

    fn hubs_of(&self, chunk: usize) -> &'a [u32] {
        &self.exchange.part.mirrored_rows[self.first_hubs[chunk]..self.first_hubs[chunk + 1]]
    }

    /// Takes a finished chunk, which begins with the row `first`.
    pub fn finished(&self, workspace: &mut Workspace, first: usize, chunk: Blocks<'o>) -> Result<()> {
        let (&Exchange { part, .. }, width, number) =
            (self.exchange, self.width, first / self.exchange.chunk_rows());
        let Some(run) = self.run else {
            self.publish(part.me, number, (chunk.rows, 0));
            return Ok(());
        };
        let (copies, mut total) = (self.source(part.me).pieces[number].take_room(), 0u32);
        for (&hub, copy) in self.hubs_of(number).iter().zip(copies.chunks_exact_mut(width)) {
            let row = &chunk.rows[(hub as usize - first) * width..][..width];
            copy.copy_from_slice(row);
            total = total.wrapping_add(checksum::words(row));
        }
        self.publish(part.me, number, (copies, total));
        let Some(place) = self.put_off.get(number) else {
            return run(workspace, first / part.tile_rows, chunk);
        };
        *lock(place) = Some(chunk);
        self.flow.post([Task { position: LAST, kind: Kind::Totals, numbers: [number, 0, 0] }]);
        Ok(())
    }

    /// Offers the whole frames that one more piece of an owner's totals has made ready.
    fn publish(&self, owner: Partition, piece: usize, rows: (&'a [f32], u32)) {
        let (exchange, Source { pieces, ready }) = (self.exchange, self.source(owner));
        pieces[piece].whole.get_or_init(|| rows);
        let mut ready = lock(ready);
        let more = pieces[*ready..].iter().take_while(|it| it.whole.get().is_some()).count();
        *ready += more;
        let end = *ready * if owner == exchange.part.me { exchange.chunk_rows() } else { self.frame_rows };
        drop(ready);
        if more > 0 {
            let offers = exchange.replicas.served(owner).into_iter().filter_map(|peer| {
                let all = exchange.totals_for(owner, peer);
                let count = all.partition_point(|&row| (row as usize) < end);
                let count = if count < all.len() { count - count % self.frame_rows } else { count };
                (count > 0).then_some((Stream { kind: Kind::Totals, owner, peer }, count))
            });
            self.flow.offer(Vec::from_iter(offers));
        }
    }

    /// Checks the copies of hubs' rows, once they have been sent.
    pub fn verify(&self) -> Result<()> {
        let Replicas { workers, generation, .. } = self.exchange.replicas;
        let copies = &self.source(self.exchange.part.me).pieces;
        let is_copied = self.run.is_some() && !self.exchange.part.mirrored_rows.is_empty();
        workers.share(generation, copies[..if is_copied { copies.len() } else { 0 }].iter(), |_, copy| {
            ensure_intact(
                copy.whole.get().is_some_and(|&(rows, due)| checksum::words(rows) == due),
                "a hub's sum",
            )
        })
    }

    /// An owned row or a place in a lane, with its checksum.
    fn row(&self, owner: Partition, row: u32) -> (&'a [f32], u32) {
        let (pieces, width, chunk_rows) =
            (&self.source(owner).pieces, self.width, self.exchange.chunk_rows());
        if owner != self.exchange.part.me {
            let (frame, at) = (row as usize / self.frame_rows, row as usize % self.frame_rows);
            let words = &pieces[frame].get()[at * (width + 1)..];
            return (&words[..width], words[width].to_bits());
        }
        let (chunk, at) = (row as usize / chunk_rows, row as usize % chunk_rows);
        let at = self.run.map_or(at, |_| self.hubs_of(chunk).partition_point(|&other| other < row));
        let words = &pieces[chunk].get()[at * width..][..width];
        (words, checksum::words(words))
    }

    fn put(&self, frame: &mut Packer, row: &[f32], reference: Reference) {
        match self.exchange.types.result.bits() {
            Some(bits) => frame.put_rounded(bits, row, self.exchange.width, reference),
            None => frame.put_floats(row, reference),
        }
    }

    fn read(&self, frame: &mut Unpacker, row: &mut [f32], reference: Reference) {
        match self.exchange.types.result.bits() {
            Some(bits) => frame.take_rounded(bits, row, self.exchange.width, reference),
            None => frame.take_floats(row, reference),
        }
    }

    /// Has `read` fill some of an owner's mirrors, from the last to the first, which must then have this `checksum`.
    /// Returns the blocks that they complete.
    fn fill_mirrors(
        &self,
        (owner, within): (Partition, Range<usize>),
        checksum: i64,
        mut read: impl FnMut(usize, &mut [f32]),
    ) -> Result<Vec<(usize, Arriving<'o>)>> {
        let (part, width, mut complete, mut found) = (self.exchange.part, self.width, Vec::new(), 0u32);
        let (start, tile_rows) = (part.mirrors_of(owner).start, part.tile_rows);
        let rows = start + within.start..start + within.end;
        for index in (rows.start / tile_rows..rows.end.div_ceil(tile_rows)).rev().filter(|_| !rows.is_empty())
        {
            let (first, mut slot) = (index * tile_rows, lock(&self.mirrors[index]));
            let arriving = slot.as_mut().expect("it lacks these rows");
            arriving.block.unseal()?;
            for mirror in (rows.start.max(first)..rows.end.min(first + tile_rows)).rev() {
                let row = &mut arriving.block.rows[(mirror - first) * width..][..width];
                read(mirror - rows.start, row);
                let more = checksum::words(row);
                (arriving.checksum, found) = (arriving.checksum.wrapping_add(more), found.wrapping_add(more));
                arriving.rows_lacking -= 1;
            }
            complete.extend(slot.take_if(|it| it.rows_lacking == 0).map(|it| (index, it)));
        }
        ensure_intact(i64::from(found) == checksum, "a hub's sum").map(|()| complete)
    }

    /// Holds a frame that is for the whole rack, and gives the mirrors here their part.
    fn hold(
        &self,
        Piece { stream: Stream { owner, .. }, items }: &Piece,
        checksum: i64,
        mut read: impl FnMut(usize, &mut [f32]),
    ) -> Result<Vec<(usize, Arriving<'o>)>> {
        let (owner, number, mut found) = (*owner, items.start / self.frame_rows, 0u32);
        let room = self.source(owner).pieces[number].take_room();
        for (at, words) in room.chunks_exact_mut(self.width + 1).enumerate().rev() {
            let (row, noted) = words.split_at_mut(self.width);
            read(at, row);
            let more = checksum::words(row);
            (noted[0], found) = (f32::from_bits(more), found.wrapping_add(more));
        }
        ensure_intact(i64::from(found) == checksum, "a hub's sum")?;
        self.publish(owner, number, (room, 0));
        let all = self.exchange.part.places_of(owner);
        let [start, end] =
            [items.start, items.end].map(|cut| all.partition_point(|&place| (place as usize) < cut));
        let due = all[start..end].iter().fold(0u32, |sum, &place| sum.wrapping_add(self.row(owner, place).1));
        self.fill_mirrors((owner, start..end), due.into(), |at, row| {
            row.copy_from_slice(self.row(owner, all[start + at]).0)
        })
    }
}

impl<'a, 'o: 'a> Leg for Totals<'a, 'o> {
    fn has(&self, kind: Kind) -> bool {
        kind == Kind::Totals
    }

    fn is_done(&self) -> bool {
        self.mirrors.iter().all(|block| lock(block).is_none())
            && self.put_off.iter().all(|it| lock(it).is_none())
    }

    /// Takes a chunk through the pass that was put off.
    fn run(&self, thread: &mut Thread, Task { numbers: [number, ..], .. }: Task) -> Result<()> {
        let (run, chunk) = self.run.zip(lock(&self.put_off[number]).take()).expect("it was put off");
        run(thread.workspace, number * self.exchange.sizes().chunk_tiles, chunk)
    }

    fn frame_items(&self, _: &Piece) -> usize {
        self.frame_rows
    }

    fn make(&self, _: &mut Workspace, piece: &Piece, room: &mut [u32]) -> Result<Made> {
        let (Stream { owner, peer, .. }, mut references) =
            (piece.stream, self.references.take(Way::Out, piece));
        let (mut packer, mut total) = (self.exchange.packer(room, peer).expecting(references.rows), 0u32);
        for (at, &row) in self.exchange.totals_for(owner, peer)[piece.items.clone()].iter().enumerate() {
            let (row, checksum) = self.row(owner, row);
            total = total.wrapping_add(checksum);
            self.put(&mut packer, row, references.of(at));
        }
        Ok(Made::sealed(packer.finish(total.into())))
    }

    fn take(&self, workspace: &mut Workspace, piece: &Piece, frame: Frame) -> Result<()> {
        let (owner, (mut frame, checksum)) = (piece.stream.owner, frame.packed()?);
        let mut references = self.references.take(Way::In, piece);
        let read = |at, row: &mut [f32]| self.read(&mut frame, row, references.of(at));
        let complete = match self.sources[owner.index()] {
            Some(_) => self.hold(piece, checksum, read)?,
            None => self.fill_mirrors((owner, piece.items.clone()), checksum, read)?,
        };
        ensure_intact(frame.is_empty(), "a hub's sum")?;
        complete.into_iter().try_for_each(|(index, Arriving { block, checksum, .. })| {
            block.seals[0] = seal_of(checksum);
            self.run.map_or(Ok(()), |run| run(workspace, self.exchange.part.tiles.len() + index, block))
        })
    }
}
