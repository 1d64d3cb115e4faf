//! Owners send their hubs' finished rows, the *totals*, to the partitions that mirror them.
//!
//! A total is ready as soon as its round is, so most *ride* on the frames of later rounds' partial sums. No frame waits
//! for one. The rest follow in an all-to-all of their own, which ends the exchange.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_kernels::packing::{Packer, Unpacker};

use crate::all_to_all::FrameId;
use crate::exchange::Exchange;
use crate::part::Part;
use crate::seals::{Blocks, ensure_intact, seal_of};
use crate::workers::Workspace;

/// Mirrors are far fewer than partial sums. Their rounds are this many times smaller, so that every thread has some.
const SMALLER_ROUNDS: usize = 4;

/// Takes finished blocks of an exchange's result, with the number of the first.
pub(crate) type Then<'t, 'm> = &'t (dyn Fn(&mut Workspace, usize, Blocks<'m>) -> Result<()> + Sync);

/// Appends some totals for one partition, and then a note of which they are and of their checksum.
fn put_totals<'r>(packer: &mut Packer, first: usize, totals: impl ExactSizeIterator<Item = &'r [f32]>) {
    let count = totals.len();
    let checksum = totals.fold(0u32, |checksum, total| {
        packer.put_floats(total);
        checksum.wrapping_add(checksum::words(total))
    });
    packer.put(&[if count > 0 { first as i32 } else { 0 }, count as i32, checksum as i32], None, None);
}

/// Appends to a frame of partial sums the totals that are ready for its partition, if there are `copies` of any.
pub(crate) fn put_riders(packer: &mut Packer, to: Partition, copies: Option<&Copies>) {
    let Some(Copies { part, width, kept }) = copies else { return put_totals(packer, 0, [].into_iter()) };
    let Kept { rows, ready_rows, sent, .. } = &mut *lock(kept);
    let (first, waiting) = (sent[to.index()], &part.mirrored[to.index()][sent[to.index()]..]);
    // One row's room is left for the note.
    let room = packer.rows_that_fit((*width).max(3)).saturating_sub(1);
    let riders = &waiting[..waiting.partition_point(|&hub| (hub as usize) < *ready_rows).min(room)];
    sent[to.index()] += riders.len();
    put_totals(packer, first, riders.iter().map(|&hub| &rows[place(part, hub as usize) * width..][..*width]));
}

/// How many mirrored rows come before a row.
fn place(part: &Part, row: usize) -> usize {
    part.mirrored_rows.partition_point(|&hub| (hub as usize) < row)
}

/// Copies of the totals, since a fused pass may write over the rows themselves.
pub(crate) struct Copies<'a> {
    part: &'a Part,
    /// The words in a row.
    width: usize,
    kept: Mutex<Kept<'a>>,
}

struct Kept<'a> {
    rows: &'a mut [f32],
    checksum: u32,
    /// All owned rows before this one are finished, and so are these later runs.
    ready_rows: usize,
    ready_ahead: Vec<Range<usize>>,
    /// How many totals each partition has been sent.
    sent: Vec<usize>,
}

impl<'a> Copies<'a> {
    pub fn new(part: &'a Part, room: &'a mut [f32], width: usize) -> Self {
        let (rows, sent) = (&mut room[..part.mirrored_rows.len() * width], vec![0; part.mirrored.len()]);
        Self {
            part,
            width,
            kept: Kept { rows, checksum: 0, ready_rows: 0, ready_ahead: Vec::new(), sent }.into(),
        }
    }

    /// Copies the hubs among a round's `sums`, which start at row `first`.
    pub fn keep(&self, first: usize, sums: &[f32]) {
        let (Self { part, width, .. }, kept) = (self, &mut *lock(&self.kept));
        let end = first + sums.len() / width;
        for at in place(part, first)..place(part, end) {
            let sum = &sums[(part.mirrored_rows[at] as usize - first) * width..][..*width];
            kept.rows[at * width..][..*width].copy_from_slice(sum);
            kept.checksum = kept.checksum.wrapping_add(checksum::words(sum));
        }
        kept.ready_ahead.push(first..end);
        while let Some(next) = kept.ready_ahead.iter().position(|run| run.start == kept.ready_rows) {
            kept.ready_rows = kept.ready_ahead.swap_remove(next).end;
        }
    }
}

/// The mirrors' rows, as their totals arrive.
pub(crate) struct Mirrors<'a, 'm> {
    part: &'a Part,
    width: usize,
    /// The blocks that still lack rows.
    filling: Vec<Mutex<Option<Filling<'m>>>>,
    /// How many totals have come from each partition.
    arrived: Vec<AtomicUsize>,
}

struct Filling<'m> {
    block: Blocks<'m>,
    rows_lacking: usize,
    checksum: u32,
}

/// Blocks that have all their rows and are sealed, each with its number in the matrix.
pub(crate) type Complete<'m> = Vec<(usize, Blocks<'m>)>;

impl<'a, 'm> Mirrors<'a, 'm> {
    pub fn new(part: &'a Part, blocks: Blocks<'m>) -> Self {
        let width = blocks.block_words / part.tile_rows;
        let empty =
            |block: Blocks<'m>| Filling { rows_lacking: block.rows.len() / width, block, checksum: 0 };
        let filling = blocks.runs(1).map(|block| Some(empty(block)).into()).collect();
        Self { part, width, filling, arrived: part.mirrored.iter().map(|_| 0.into()).collect() }
    }

    /// The mirrors of one partition's hubs.
    fn rows_from(&self, owner: Partition) -> Range<usize> {
        self.part.first_mirrors[owner.index()]..self.part.first_mirrors[owner.index() + 1]
    }

    /// Reads the totals at the end of a frame.
    pub fn take(&self, from: Partition, frame: &mut Unpacker, complete: &mut Complete<'m>) -> Result<()> {
        let (&Self { part: Part { tile_rows, tiles, .. }, width, .. }, mut note) = (self, [0; 3]);
        frame.add_to(&mut note, None, None);
        let ([first, count, mut checksum], theirs) = (note.map(|it| it as u32), self.rows_from(from));
        let rows = theirs.start + first as usize..theirs.start + first as usize + count as usize;
        ensure_intact(rows.end <= theirs.end, "a hub's sum")?;
        self.arrived[from.index()].fetch_add(rows.len(), Relaxed);
        for index in (rows.start / tile_rows..rows.end.div_ceil(*tile_rows)).rev().filter(|_| count > 0) {
            let (start, mut slot) = (index * tile_rows, lock(&self.filling[index]));
            let within = rows.start.saturating_sub(start)..(rows.end - start).min(*tile_rows);
            let Some(filling) = slot.as_mut().filter(|it| it.rows_lacking >= within.len()) else {
                return ensure_intact(false, "a hub's sum");
            };
            filling.block.unseal()?;
            filling.rows_lacking -= within.len();
            for row in
                filling.block.rows[within.start * width..within.end * width].chunks_exact_mut(width).rev()
            {
                frame.take_floats(row);
                let found = checksum::words(row);
                (filling.checksum, checksum) =
                    (filling.checksum.wrapping_add(found), checksum.wrapping_sub(found));
            }
            if let Some(Filling { block, checksum, .. }) = slot.take_if(|it| it.rows_lacking == 0) {
                block.seals[0] = seal_of(checksum);
                complete.push((tiles.len() + index, block));
            }
        }
        ensure_intact(checksum == 0, "a hub's sum")
    }
}

impl Exchange<'_> {
    /// Sends every total from the `owned` rows, and fills the rest of the `mirrors`.
    pub fn fill_mirrors(&self, owned: &[f32], mirrors: Mirrors) -> Result<()> {
        let (width, sent) = (mirrors.width, vec![0; self.part.mirrored.len()]);
        self.send_the_rest(|row| &owned[row * width..][..width], &sent, mirrors, &|_, _, _| Ok(()))
    }

    /// Does the same with those of the `copies` that have not ridden.
    pub fn fill_mirrors_from<'m>(
        &self,
        copies: Copies,
        mirrors: Mirrors<'_, 'm>,
        then: Then<'_, 'm>,
    ) -> Result<()> {
        let (Kept { rows, checksum, sent, .. }, width) = (&*lock(&copies.kept), copies.width);
        self.send_the_rest(|row| &rows[place(self.part, row) * width..][..width], sent, mirrors, then)?;
        ensure_intact(checksum::words(rows) == *checksum, "a hub's sum")
    }

    fn send_the_rest<'r, 'm>(
        &self,
        total: impl Fn(usize) -> &'r [f32] + Sync,
        sent: &[usize],
        mirrors: Mirrors<'_, 'm>,
        then: Then<'_, 'm>,
    ) -> Result<()> {
        let frame_rows = self.round_tiles.div_ceil(SMALLER_ROUNDS) * self.part.tile_rows;
        let waiting = |to: Partition| &self.part.mirrored[to.index()][sent[to.index()]..];
        let lacking =
            |from: Partition| mirrors.rows_from(from).len() - mirrors.arrived[from.index()].load(Relaxed);
        let rounds_from =
            Vec::from_iter(self.replicas.partitions().map(|from| lacking(from).div_ceil(frame_rows)));
        self.replicas.all_to_all(
            |to| waiting(to).len().div_ceil(frame_rows),
            |buffers, FrameId { partition, round }| {
                let (mut packer, first) = (self.packer(&mut buffers.frame, partition), round * frame_rows);
                let totals =
                    waiting(partition)[first..].iter().take(frame_rows).map(|&hub| total(hub as usize));
                put_totals(&mut packer, sent[partition.index()] + first, totals);
                size_of_val(packer.finish(0))
            },
            0..rounds_from.iter().copied().max().unwrap_or(0),
            |workspace, round, turns| {
                for turn in turns {
                    let (from, mut complete) = (turn.partition, Complete::new());
                    let is_due = round < rounds_from[from.index()];
                    if let Some((mut frame, _)) = turn.receive_packed(&mut workspace.buffers.frame, is_due)? {
                        mirrors.take(from, &mut frame, &mut complete)?;
                    }
                    complete.into_iter().try_for_each(|(index, block)| then(workspace, index, block))?;
                }
                Ok(())
            },
        )?;
        ensure_intact(mirrors.filling.iter().all(|block| lock(block).is_none()), "a hub's sum")
    }
}
