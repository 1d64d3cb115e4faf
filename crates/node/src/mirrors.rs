//! The end of an exchange: owners send their hubs' finished rows to the partitions that mirror them.
//!
//! Those follow the partial sums on each link, while the owner's last rounds are still under way. A rack that
//! [relays](crate::relays) is sent each total once.

use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_kernels::packing::{Packer, Reference, Unpacker};

use crate::all_to_all::{FrameId, Made, Turn};
use crate::collective::{Replicas, split};
use crate::exchange::Exchange;
use crate::legs::{Leg, MOST_ROUNDS};
use crate::rack_mirrors::Lane;
use crate::references::{Dealt, Run};
use crate::relays::Relayed;
use crate::seals::{Blocks, ensure_intact, seal_of};
use crate::workers::Workspace;

/// Mirrors are far fewer than partial sums. Their rounds are this many times smaller, so that every thread has some.
const SMALLER_ROUNDS: usize = 4;

/// A block of mirrors whose rows are arriving, perhaps from several partitions.
struct Arriving<'m> {
    block: Blocks<'m>,
    rows_lacking: usize,
    checksum: u32,
}

/// All the blocks of mirrors. As each is complete, `then` gets it with its number.
struct Arrivals<'m, F> {
    blocks: Vec<Mutex<Option<Arriving<'m>>>>,
    tile_rows: usize,
    width: usize,
    then: F,
}

impl<'m, F: Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()>> Arrivals<'m, F> {
    /// Has `read` fill some rows, from the last to the first, which must then have this `checksum`. Returns the blocks
    /// that they complete.
    fn fill(
        &self,
        rows: Range<usize>,
        checksum: i64,
        mut read: impl FnMut(&mut [f32]),
    ) -> Result<Vec<(usize, Arriving<'m>)>> {
        let (&Self { tile_rows, width, .. }, mut complete, mut found) = (self, Vec::new(), 0u32);
        for index in (rows.start / tile_rows..rows.end.div_ceil(tile_rows)).rev().filter(|_| !rows.is_empty())
        {
            let (first, mut slot) = (index * tile_rows, lock(&self.blocks[index]));
            let within = rows.start.saturating_sub(first)..(rows.end - first).min(tile_rows);
            let arriving = slot.as_mut().expect("it lacks these rows");
            arriving.block.unseal()?;
            arriving.rows_lacking -= within.len();
            for row in
                arriving.block.rows[within.start * width..within.end * width].chunks_exact_mut(width).rev()
            {
                read(row);
                let more = checksum::words(row);
                (arriving.checksum, found) = (arriving.checksum.wrapping_add(more), found.wrapping_add(more));
            }
            complete.extend(slot.take_if(|it| it.rows_lacking == 0).map(|it| (index, it)));
        }
        ensure_intact(i64::from(found) == checksum, "a hub's sum").map(|()| complete)
    }

    fn finish(&self, workspace: &mut Workspace, complete: Vec<(usize, Arriving<'m>)>) -> Result<()> {
        complete.into_iter().try_for_each(|(index, Arriving { block, checksum, .. })| {
            block.seals[0] = seal_of(checksum);
            (self.then)(workspace, index, block)
        })
    }
}

/// A frame's totals as a relay holds them: from the last to the first, and each with its checksum after it.
#[derive(Clone, Copy)]
struct Unpacked<'a> {
    words: &'a [f32],
    width: usize,
    frame_rows: usize,
}

impl<'a> Unpacked<'a> {
    fn row(self, place: u32) -> (&'a [f32], u32) {
        let words = &self.words[place as usize % self.frame_rows * (self.width + 1)..];
        (&words[..self.width], words[self.width].to_bits())
    }

    fn checksum(self, places: impl Iterator<Item = u32>) -> i64 {
        places.map(|place| self.row(place).1).fold(0, u32::wrapping_add).into()
    }
}

/// The totals that mirrors need, as their rounds are finished.
pub(crate) struct Totals<'a> {
    exchange: &'a Exchange<'a>,
    /// The words in a row.
    width: usize,
    round_rows: usize,
    /// Each round's rows, or only its hubs' if they are copies.
    finished: Vec<OnceLock<&'a [f32]>>,
    /// By round, unless the rows stay where they are.
    copies: Vec<Copies<'a>>,
}

/// Room for a round's hubs, and the checksum of what was copied there.
struct Copies<'a> {
    hubs: &'a [u32],
    room: Mutex<(&'a mut [f32], u32)>,
}

impl<'a> Totals<'a> {
    /// For rounds that [lend](Self::lend) their rows.
    pub fn in_place(exchange: &'a Exchange<'a>, width: usize) -> Self {
        let round_rows = exchange.round_tiles * exchange.part.tile_rows;
        let finished = (0..exchange.rounds_to(exchange.part.me)).map(|_| OnceLock::new()).collect();
        Self { exchange, width, round_rows, finished, copies: Vec::new() }
    }

    /// For rounds whose hubs are [kept](Self::keep) in `room`, as a fused pass may write over the rows themselves.
    pub fn copied(exchange: &'a Exchange<'a>, width: usize, room: &'a mut [f32]) -> Self {
        let (totals, all) = (Self::in_place(exchange, width), &exchange.part.mirrored_rows);
        let first = |round| all.partition_point(|&hub| (hub as usize) < round * totals.round_rows);
        let hubs = (0..totals.finished.len()).map(|round| &all[first(round)..first(round + 1)]);
        let rooms = split(room, hubs.clone().map(|hubs| hubs.len() * width));
        let copies =
            hubs.zip(rooms).map(|(hubs, room)| Copies { hubs, room: Mutex::new((room, 0)) }).collect();
        Self { copies, ..totals }
    }

    pub fn lend(&self, round: usize, rows: &'a [f32]) {
        self.finished[round].get_or_init(|| rows);
    }

    /// Copies the hubs among a round's `rows`.
    pub fn keep(&self, round: usize, rows: &[f32]) {
        let (Copies { hubs, room }, width) = (&self.copies[round], self.width);
        let (room, total) = &mut *lock(room);
        for (&hub, copy) in hubs.iter().zip(room.chunks_exact_mut(width)) {
            let row = &rows[(hub as usize - round * self.round_rows) * width..][..width];
            copy.copy_from_slice(row);
            *total = total.wrapping_add(checksum::words(row));
        }
        let copies = std::mem::take(room);
        self.lend(round, copies);
    }

    /// Checks the copies, once they have been sent.
    pub fn verify(&self) -> Result<()> {
        let Replicas { workers, generation, .. } = self.exchange.replicas;
        workers.share(generation, self.copies.iter().zip(&self.finished), |_, (copies, rows)| {
            ensure_intact(
                rows.get().map(|rows| checksum::words(rows)) == Some(lock(&copies.room).1),
                "a hub's sum",
            )
        })
    }

    fn row(&self, hub: u32) -> &'a [f32] {
        let (round, at) = (hub as usize / self.round_rows, hub as usize % self.round_rows);
        let at = self.copies.get(round).map_or(at, |it| it.hubs.partition_point(|&other| other < hub));
        &self.finished[round].get().expect("its frame was ready")[at * self.width..][..self.width]
    }

    fn frame_rows(&self) -> usize {
        self.exchange.round_tiles.div_ceil(SMALLER_ROUNDS) * self.exchange.part.tile_rows
    }

    /// The part of a list that is in one frame. Frames are counted from the last, whose round is the same on every link.
    fn piece(&self, Range { start, end }: Range<usize>, rounds_left: usize) -> Range<usize> {
        let back = |rounds: usize| start.max(end.saturating_sub(rounds * self.frame_rows()));
        back(rounds_left)..back(rounds_left - 1)
    }

    /// The rows in each frame of a list of so many, from the last.
    fn frames(&self, rows: usize) -> Vec<usize> {
        (1..=rows.div_ceil(self.frame_rows()))
            .map(|rounds_left| self.piece(0..rows, rounds_left).len())
            .collect()
    }

    pub fn frames_to(&self, partition: Partition) -> Vec<usize> {
        self.frames(self.exchange.part.totals_for(partition).len())
    }

    /// Those that bring an `owner`'s totals, from itself or from its relay.
    pub fn frames_from(&self, owner: Partition) -> Vec<usize> {
        let &Exchange { part, replicas, .. } = self.exchange;
        match replicas.lane_of(owner) {
            Some(lane) => self.frames(part.rack_mirrors.lanes[lane].rows),
            None if replicas.deals_with(owner) => self.frames(part.mirrors_of(owner).len()),
            None => self.frames_of(part.places_of(owner)),
        }
    }

    pub fn frames_to_mate(&self, lane: usize, mate: Partition) -> Vec<usize> {
        self.frames_of(self.places_of_mate(lane, mate))
    }

    fn frames_of(&self, places: &[u32]) -> Vec<usize> {
        let rounds = places.first().map_or(0, |&place| place as usize / self.frame_rows() + 1);
        (1..=rounds).map(|rounds_left| self.placed(places, rounds_left).len()).collect()
    }

    /// The places in a lane's list that are passed on to a partition. There are none unless that is a mate.
    fn places_of_mate(&self, lane: usize, mate: Partition) -> &'a [u32] {
        let &Exchange { part, replicas, .. } = self.exchange;
        let at = mate.0.wrapping_sub(replicas.mesh.racks.mates(part.me).start) as usize;
        part.rack_mirrors.lanes.get(lane).and_then(|it| it.places.get(at)).map_or(&[], Vec::as_slice)
    }

    fn put(&self, frame: &mut Packer, row: &[f32], reference: Reference) {
        match self.exchange.types.result.bits() {
            Some(bits) => frame.put_rounded(bits, row, self.exchange.width, reference),
            None => frame.put_floats(row, reference),
        }
    }

    fn take(&self, frame: &mut Unpacker, row: &mut [f32], reference: Reference) {
        match self.exchange.types.result.bits() {
            Some(bits) => frame.take_rounded(bits, row, self.exchange.width, reference),
            None => frame.take_floats(row, reference),
        }
    }

    /// Which of some `places` in a rack's list are in one frame.
    fn placed(&self, places: &[u32], rounds_left: usize) -> Range<usize> {
        let back =
            |rounds: usize| places.partition_point(|&place| place as usize >= rounds * self.frame_rows());
        back(rounds_left)..back(rounds_left - 1)
    }

    /// The mirrors here whose totals are in one frame from an outsider to its relay.
    fn mirrors_in(&self, owner: Partition, rounds_left: usize) -> Range<usize> {
        let part = self.exchange.part;
        let (first, within) = (part.mirrors_of(owner).start, self.placed(part.places_of(owner), rounds_left));
        first + within.start..first + within.end
    }

    /// Where this relay holds a lane's frame, if the lane has one in that round. They follow those of the partial sums.
    fn relayed(&self, lane: usize, rounds_left: usize) -> Option<Relayed<'a>> {
        let Lane { owner, rows, .. } = self.exchange.part.rack_mirrors.lanes[lane];
        let number = rows.div_ceil(self.frame_rows()).checked_sub(rounds_left)?;
        Some(self.exchange.replicas.workers.relayed.frame(lane, self.exchange.rounds_to(owner) + number))
    }

    fn unpacked<'w>(&self, words: &'w [f32]) -> Unpacked<'w> {
        Unpacked { words, width: self.width, frame_rows: self.frame_rows() }
    }

    /// The legs that send them, and fill and seal `mirrors` with other partitions'. As each block is complete,
    /// `then` gets it with its number among the mirrors' blocks.
    pub fn to_mirrors<'l, 'm: 'l, F>(
        &'l self,
        mirrors: Blocks<'m>,
        references: &'l Dealt,
        then: F,
    ) -> Vec<Leg<'l>>
    where
        F: Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()> + Send + Sync + 'l,
    {
        let (&Exchange { part, replicas, .. }, width) = (self.exchange, self.width);
        let blocks = Vec::from_iter(mirrors.runs(1).map(|block| {
            Mutex::new(Some(Arriving { rows_lacking: block.rows.len() / width, block, checksum: 0 }))
        }));
        let arrivals = Arc::new(Arrivals { blocks, tile_rows: part.tile_rows, width, then });
        let mut legs =
            Vec::from_iter(replicas.lanes().map(|lane| self.to_mates(lane, references, arrivals.clone())));
        let hubs_of = move |FrameId { partition, round }| {
            let hubs = part.totals_for(partition);
            &hubs[self.piece(0..hubs.len(), MOST_ROUNDS - round)]
        };
        let lanes = &part.rack_mirrors.lanes;
        let owners = replicas.partitions().filter(|&owner| replicas.deals_with(owner));
        let rounds = owners.map(|owner| self.frames_from(owner).len()).max().unwrap_or(0);
        let from_owners = Leg::new(
            move |to| part.totals_for(to).len().div_ceil(self.frame_rows()),
            move |buffers, due| {
                let mut references = references.sent(FrameId { round: MOST_ROUNDS - 1 - due.round, ..due });
                let packer = self.exchange.packer(&mut buffers.frame, due.partition);
                let (mut packer, mut check) = (packer.expecting(references.rows), 0u32);
                for (at, row) in hubs_of(due).iter().map(|&hub| self.row(hub)).enumerate() {
                    check = check.wrapping_add(checksum::words(row));
                    self.put(&mut packer, row, references.of(at));
                }
                Made::sealed(packer.finish(check.into()))
            },
            (1..=rounds).rev(),
            move |workspace, rounds_left, turns| {
                for turn in turns {
                    let partition = turn.partition;
                    let rows = self.piece(part.mirrors_of(partition), rounds_left);
                    let turn = (turn, || references.received(FrameId { partition, round: rounds_left - 1 }));
                    match replicas.lane_of(partition) {
                        None => self.receive(&arrivals, workspace, turn, rows)?,
                        Some(lane) => self.hold(&arrivals, workspace, turn, lane, rounds_left)?,
                    }
                }
                Ok(())
            },
        )
        .following(move |due| {
            let (hubs, round_of) = (hubs_of(due), |hub: u32| hub as usize / self.round_rows);
            self.finished[round_of(hubs[0])..=round_of(hubs[hubs.len() - 1])]
                .iter()
                .all(|it| it.get().is_some())
        })
        .only_from(move |owner| replicas.deals_with(owner))
        .receiving_once(move |round| {
            (0..lanes.len()).filter_map(|lane| self.relayed(lane, MOST_ROUNDS - round)).all(Relayed::has_room)
        });
        legs.push(from_owners);
        legs
    }

    /// Takes a turn whose frame has just these rows. If that has not come, the references must wait for a later turn.
    fn receive<'m, 'r>(
        &self,
        arrivals: &Arrivals<'m, impl Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()>>,
        workspace: &mut Workspace,
        (turn, references): (Turn, impl FnOnce() -> Run<'r>),
        rows: Range<usize>,
    ) -> Result<()> {
        let mut left = rows.len();
        let Some((mut frame, checksum)) = turn.receive_packed(&mut workspace.buffers.frame, left)? else {
            return Ok(());
        };
        let mut references = references();
        let complete = arrivals.fill(rows, checksum, |row| {
            left -= 1;
            self.take(&mut frame, row, references.of(left))
        })?;
        ensure_intact(frame.is_empty(), "a hub's sum")?;
        arrivals.finish(workspace, complete)
    }

    /// Takes a turn whose frame is for the whole rack. It is held for the mates, and the mirrors here get their part.
    fn hold<'m, 'r>(
        &self,
        arrivals: &Arrivals<'m, impl Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()>>,
        workspace: &mut Workspace,
        (turn, references): (Turn, impl FnOnce() -> Run<'r>),
        lane: usize,
        rounds_left: usize,
    ) -> Result<()> {
        let (part, width, mut complete) = (self.exchange.part, self.width, Vec::new());
        let Lane { owner, rows, ref places } = part.rack_mirrors.lanes[lane];
        let rows = self.piece(0..rows, rounds_left).len();
        let Some((mut frame, theirs)) = turn.receive_packed(&mut workspace.buffers.frame, rows)? else {
            return Ok(());
        };
        let mut references = references();
        let readers = places.iter().filter(|places| !self.placed(places, rounds_left).is_empty()).count();
        self.relayed(lane, rounds_left).expect("it has rows").write(readers, |room| {
            let words: &mut [f32] = bytemuck::cast_slice_mut(&mut room[..rows * (width + 1)]);
            let each = words.chunks_exact_mut(width + 1).filter_map(<[f32]>::split_last_mut);
            for ((checksum, row), at) in each.zip((0..rows).rev()) {
                self.take(&mut frame, row, references.of(at));
                *checksum = f32::from_bits(checksum::words(row));
            }
            let (held, own) = (self.unpacked(words), part.places_of(owner));
            ensure_intact(held.checksum(0..rows as u32) == theirs && frame.is_empty(), "a hub's sum")?;
            let mut own = own[self.placed(own, rounds_left)].iter().copied();
            complete =
                arrivals.fill(self.mirrors_in(owner, rounds_left), held.checksum(own.clone()), |row| {
                    row.copy_from_slice(held.row(own.next_back().expect("each mirror has a place")).0)
                })?;
            Ok(Made::sealed(words))
        })?;
        arrivals.finish(workspace, complete)
    }

    /// The leg in which relays pass on the totals of the outsiders in one of their lanes.
    fn to_mates<'l, 'm: 'l, F>(
        &'l self,
        lane: usize,
        references: &'l Dealt,
        arrivals: Arc<Arrivals<'m, F>>,
    ) -> Leg<'l>
    where
        F: Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()> + Send + Sync + 'l,
    {
        let &Exchange { part, replicas, .. } = self.exchange;
        let held_for = move |FrameId { partition, round }| {
            let (all, rounds_left) = (self.places_of_mate(lane, partition), MOST_ROUNDS - round);
            let places = Some(&all[self.placed(all, rounds_left)]).filter(|it| !it.is_empty());
            places.zip(self.relayed(lane, rounds_left))
        };
        let owner_at = move |relay| replicas.in_lane(relay, lane).filter(|_| relay != part.me);
        let owners = replicas.partitions().filter_map(owner_at);
        Leg::new(
            move |to| self.frames_to_mate(lane, to).len(),
            move |buffers, due| {
                let Some((places, frame)) = held_for(due) else { return Made::default() };
                frame.read(|bytes, _| {
                    let held = self.unpacked(bytemuck::cast_slice(bytes));
                    let mut references =
                        references.relayed(lane, FrameId { round: MOST_ROUNDS - 1 - due.round, ..due });
                    let mut packer =
                        self.exchange.packer(&mut buffers.frame, due.partition).expecting(references.rows);
                    for (at, &place) in places.iter().enumerate() {
                        self.put(&mut packer, held.row(place).0, references.of(at));
                    }
                    Made::sealed(packer.finish(held.checksum(places.iter().copied())))
                })
            },
            (1..=owners.map(|owner| self.frames_from(owner).len()).max().unwrap_or(0)).rev(),
            move |workspace, rounds_left, turns| {
                for turn in turns {
                    let partition = owner_at(turn.partition).expect("it sends");
                    let turn = (turn, || references.received(FrameId { partition, round: rounds_left - 1 }));
                    self.receive(&arrivals, workspace, turn, self.mirrors_in(partition, rounds_left))?;
                }
                Ok(())
            },
        )
        .following(move |due| held_for(due).is_none_or(|(_, frame)| frame.is_there()))
        .lagging(1)
        .only_from(move |relay| owner_at(relay).is_some())
    }
}
