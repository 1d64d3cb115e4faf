//! The end of an exchange: owners send their hubs' finished rows to the partitions that mirror them.
//!
//! Those follow the partial sums on each link, while the owner's last rounds are still under way.

use std::ops::Range;
use std::sync::{Mutex, OnceLock};

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_kernels::packing::Unpacker;

use crate::all_to_all::{FrameId, Made};
use crate::collective::{Replicas, split};
use crate::exchange::Exchange;
use crate::legs::{Leg, MOST_ROUNDS};
use crate::part::Part;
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

impl Arriving<'_> {
    /// Reads some of its rows from a frame, and returns their checksum.
    fn fill(&mut self, rows: Range<usize>, width: usize, frame: &mut Unpacker) -> Result<u32> {
        self.block.unseal()?;
        self.rows_lacking -= rows.len();
        let each = self.block.rows[rows.start * width..rows.end * width].chunks_exact_mut(width).rev();
        let found = each.fold(0, |found: u32, row| {
            frame.take_floats(row);
            found.wrapping_add(checksum::words(row))
        });
        self.checksum = self.checksum.wrapping_add(found);
        Ok(found)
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

    /// The leg that sends them, and fills and seals `mirrors` with other partitions'. As each block is complete,
    /// `then` gets it with its number among the mirrors' blocks.
    pub fn to_mirrors<'l, 'm: 'l>(
        &'l self,
        mirrors: Blocks<'m>,
        then: impl Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()> + Sync + 'l,
    ) -> Leg<'l> {
        let (Part { mirrored, first_mirrors, tile_rows, .. }, width) = (self.exchange.part, self.width);
        let frame_rows = self.exchange.round_tiles.div_ceil(SMALLER_ROUNDS) * tile_rows;
        let arriving = Vec::from_iter(mirrors.runs(1).map(|block| {
            Mutex::new(Some(Arriving { rows_lacking: block.rows.len() / width, block, checksum: 0 }))
        }));
        // Frames are counted from the last, whose round is the same on every link.
        let piece = move |Range { start, end }: Range<usize>, rounds_left: usize| {
            let back = |rounds: usize| start.max(end.saturating_sub(rounds * frame_rows));
            back(rounds_left)..back(rounds_left - 1)
        };
        let hubs_of = move |FrameId { partition, round }| {
            let hubs = &mirrored[partition.index()];
            &hubs[piece(0..hubs.len(), MOST_ROUNDS - round)]
        };
        let rows_of = move |from: Partition, rounds_left| {
            piece(first_mirrors[from.index()]..first_mirrors[from.index() + 1], rounds_left)
        };
        let most_rows = first_mirrors.windows(2).map(|ends| ends[1] - ends[0]).max().unwrap_or(0);
        let leg = Leg::new(
            move |to| mirrored[to.index()].len().div_ceil(frame_rows),
            move |buffers, due| {
                let (mut packer, mut check) = (self.exchange.packer(&mut buffers.frame, due.partition), 0u32);
                for row in hubs_of(due).iter().map(|&hub| self.row(hub)) {
                    check = check.wrapping_add(checksum::words(row));
                    packer.put_floats(row);
                }
                Made::sealed(packer.finish(check.into()))
            },
            (1..=most_rows.div_ceil(frame_rows)).rev(),
            move |workspace, rounds_left, turns| {
                for turn in turns {
                    let (rows, mut complete, mut found) =
                        (rows_of(turn.partition, rounds_left), Vec::new(), 0u32);
                    let Some((mut frame, theirs)) =
                        turn.receive_packed(&mut workspace.buffers.frame, rows.len())?
                    else {
                        continue;
                    };
                    for index in (rows.start / tile_rows..rows.end.div_ceil(*tile_rows)).rev() {
                        let (first, mut slot) = (index * tile_rows, lock(&arriving[index]));
                        let within = rows.start.saturating_sub(first)..(rows.end - first).min(*tile_rows);
                        let block = slot.as_mut().expect("it lacks these rows");
                        found = found.wrapping_add(block.fill(within, width, &mut frame)?);
                        complete.extend(slot.take_if(|it| it.rows_lacking == 0).map(|it| (index, it)));
                    }
                    ensure_intact(i64::from(found) == theirs, "a hub's sum")?;
                    for (index, Arriving { block, checksum, .. }) in complete {
                        block.seals[0] = seal_of(checksum);
                        then(workspace, index, block)?;
                    }
                }
                Ok(())
            },
        );
        leg.following(move |due| {
            let (hubs, round_of) = (hubs_of(due), |hub: u32| hub as usize / self.round_rows);
            self.finished[round_of(hubs[0])..=round_of(hubs[hubs.len() - 1])]
                .iter()
                .all(|it| it.get().is_some())
        })
    }
}
