//! The arithmetic of an [exchange](crate::exchange): a list's scale, its partial sum, and an owned row's total.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytemuck::Pod;
use stratum_base::{Corrupt, Partition, progress};
use stratum_kernels::neighbours::{self as sums, Finished, NARROW_TERMS, Scale, Sources};
use stratum_kernels::packing::Packer;
use stratum_kernels::{checksum, scaled};
use stratum_model::twice::{alike_twice, digest, twice};

use crate::all_to_all::{FrameId, Made, Turns};
use crate::batch::Ahead;
use crate::exchange::{Exchange, Request, Requests};
use crate::long_lists::LongSum;
use crate::references::{Dealt, Run};
use crate::routes::{List, Lists};
use crate::seals::{Blocks, ensure_intact};
use crate::workers::{FrameBuffers, Workspace};

/// How many sums ahead the total that one goes to is asked for.
const ROWS_AHEAD: usize = 3;

/// A plain sum is made only once if its width is a multiple of this.
const REGISTER_COLUMNS: usize = 16;

/// A rack's partial sum, as it builds up.
enum Sum<'a> {
    Narrow(&'a mut [i32]),
    Wide(&'a mut [i64]),
}

impl Exchange<'_> {
    pub fn make_frame(
        &self,
        FrameBuffers { frame, narrow, wide }: &mut FrameBuffers,
        due: FrameId,
        requests: &Requests,
        long: &[LongSum],
        mut references: Run,
    ) -> Made {
        let (to, lists, due) = (due.partition, &self.routes().remote, self.lists_for(due, self.round_tiles));
        if due.is_empty() {
            return Made::sealed::<u8>(&[]);
        }
        let (narrow, wide) = (&mut narrow[..self.width], &mut wide[..self.width]);
        let (mut packer, mut check) = (self.packer(frame, to).expecting(references.rows), 0i64);
        lists.fetch(due.clone());
        requests.fetch(due.clone());
        let ahead = &mut Ahead::new(requests, lists.span(due.clone()).end);
        for (at, list) in due.enumerate() {
            let (terms, request) = (lists.terms(list), requests.of(List::Remote(list)));
            if terms.len() > NARROW_TERMS {
                check =
                    check.wrapping_add(self.wide_sum(wide, narrow, List::Remote(list), request, long, ahead));
                packer.put_wide(wide, request.wanted);
            } else {
                check = check.wrapping_add(self.narrow_sum(narrow, lists, terms, request, ahead));
                packer.put(narrow, request.wanted, references.of(at));
            }
        }
        Made::sealed(packer.finish(check))
    }

    /// Makes a whole rack's frame in `room`, from the terms here and the mates' frames. Its checksum is the sum of
    /// theirs, so the owner finds any bit that flips here.
    pub fn combine_frames(
        &self,
        FrameBuffers { frame, narrow: spare, wide }: &mut FrameBuffers,
        due: FrameId,
        (requests, long, references): (&Requests, &[LongSum], &Dealt),
        turns: Turns,
        room: &mut [u32],
    ) -> Result<Made> {
        let (routes, width, lists) = (self.routes(), self.width, self.lists_for(due, self.round_tiles));
        let lane = self.replicas.lane_of(due.partition).expect("this is its relay");
        let (mut free, mut check) = (&mut wide[..], 0i64);
        let request = |list| requests.of(List::Remote(list));
        let ahead = &mut Ahead::new(requests, routes.remote.span(lists.clone()).end);
        let mut sums = Vec::from_iter(lists.clone().map(|list| {
            let mut take = |words| free.split_off_mut(..words).expect("a round has room for wide sums");
            if routes.is_wide(list) {
                let sum = take(width);
                let own =
                    self.wide_sum(sum, &mut spare[..width], List::Remote(list), request(list), long, ahead);
                check = check.wrapping_add(own);
                return Sum::Wide(sum);
            }
            let sum = &mut bytemuck::cast_slice_mut(take(width.div_ceil(2)))[..width];
            match routes.remote.terms(list) {
                terms if terms.is_empty() => sum.fill(0),
                terms => {
                    check =
                        check.wrapping_add(self.narrow_sum(sum, &routes.remote, terms, request(list), ahead))
                }
            }
            Sum::Narrow(sum)
        }));
        for turn in turns {
            let (awaited, partition) = (routes.relayed(turn.partition, lists.clone()), turn.partition);
            let Some((mut frame, theirs)) = turn.receive_packed(frame, awaited.len())? else { continue };
            let mut references = references.relayed(lane, FrameId { partition, ..due });
            for (at, part) in awaited.iter().enumerate().rev() {
                let (wanted, reference) = (request(part.row()).wanted, references.of(at));
                match &mut sums[part.row() - lists.start] {
                    Sum::Wide(sum) => frame.add_to_wide(sum, part.is_wide(), wanted, reference),
                    Sum::Narrow(sum) => frame.add_to(sum, wanted, reference),
                }
            }
            ensure_intact(frame.is_empty(), "a frame of partial sums")?;
            check = check.wrapping_add(theirs);
        }
        if lists.is_empty() {
            return Ok(Made::default());
        }
        let mut references = references.sent(due);
        let mut packer = self.packer(room, due.partition).expecting(references.rows);
        for (at, (sum, list)) in sums.iter().zip(lists).enumerate() {
            match sum {
                Sum::Wide(sum) => packer.put_wide(sum, request(list).wanted),
                Sum::Narrow(sum) => packer.put(sum, request(list).wanted, references.of(at)),
            }
        }
        Ok(Made::sealed(packer.finish(check)))
    }

    /// Narrow totals build up in place in `out` if it is float32, and all others aside. Integer sums are exact, so
    /// the totals' checksum must be the sum of their parts', or a bit has flipped on the way. The terms that are here may
    /// have been `summed` already, with that checksum.
    pub fn finish_round(
        &self,
        Workspace { buffers: FrameBuffers { frame, narrow: spare, wide }, totals, .. }: &mut Workspace,
        first: usize,
        (out, summed): (&mut Blocks, Option<i64>),
        (requests, long, references): (&Requests, &[LongSum], &Dealt),
        turns: Turns,
    ) -> Result<()> {
        let (routes, width, words) = (self.routes(), self.width, self.types.result.words(self.width));
        let (rows, request) =
            (first..first + out.rows.len() / words, |at| requests.of(List::Local(first + at)));
        let mut wide = wide.chunks_exact_mut(width);
        let mut wide: Vec<_> =
            rows.clone().map(|row| self.is_wide(row).then(|| wide.next()).flatten()).collect();
        let mut check = summed.unwrap_or(0);
        let (in_place, bits) = (!self.types.result.is_rounded(), self.types.result.bits());
        let ahead = &mut Ahead::new(requests, routes.local.span(rows.clone()).end);
        let sum_own_terms = |at: usize, row: &mut [f32]| {
            if !in_place {
                scaled::fetch(totals, at + ROWS_AHEAD, width);
            }
            let narrow =
                bytemuck::cast_slice_mut(if in_place { row } else { &mut totals[at * width..][..width] });
            check = check.wrapping_add(match &mut wide[at] {
                Some(wide) => self.wide_sum(wide, narrow, List::Local(first + at), request(at), long, ahead),
                None => {
                    self.narrow_sum(narrow, &routes.local, self.local_terms(first + at), request(at), ahead)
                }
            });
        };
        if summed.is_none() {
            out.overwrite(words, sum_own_terms)?;
        }
        let narrow: &mut [i32] = bytemuck::cast_slice_mut(if in_place { out.rows } else { totals });
        for turn in turns {
            let due = FrameId {
                partition: turn.partition,
                round: first / (self.round_tiles * self.part.tile_rows),
            };
            let awaited = routes.awaited(turn.partition, rows.clone());
            let Some((mut frame, theirs)) = turn.receive_packed(frame, awaited.len())? else { continue };
            let mut references = references.received(due);
            for (index, sum) in awaited.iter().enumerate().rev() {
                let soon = awaited[index.saturating_sub(ROWS_AHEAD)].row() - first;
                if wide[soon].is_none() {
                    scaled::fetch(narrow, soon, width);
                }
                let (at, reference) = (sum.row() - first, references.of(index));
                match &mut wide[at] {
                    Some(wide) => frame.add_to_wide(wide, sum.is_wide(), request(at).wanted, reference),
                    None => frame.add_to(&mut narrow[at * width..][..width], request(at).wanted, reference),
                }
            }
            ensure_intact(frame.is_empty(), "a frame of partial sums")?;
            check = check.wrapping_add(theirs);
        }
        let (spare, mut is_intact): (&mut [f32], _) = (bytemuck::cast_slice_mut(&mut spare[..width]), true);
        out.fill_sealed(words, |at, row| {
            let (Request { scales, wanted }, wide) = (request(at), wide[at].as_deref());
            let finished = self.alike_twice("a finished sum over neighbours", |is_last| match bits {
                None if is_last => sums::finish(row, wide, scales, wanted),
                None => {
                    scaled::fetch(row, ROWS_AHEAD, width);
                    spare.copy_from_slice(row);
                    sums::finish(spare, wide, scales, wanted)
                }
                Some(bits) if wide.is_none() && !self.edges.column_scales && scales[0].is_finite() => {
                    scaled::fetch(totals, at + ROWS_AHEAD, width);
                    bits.finish_sum(row, bytemuck::cast_slice(&totals[at * width..][..width]), scales[0])
                }
                Some(bits) => {
                    spare.copy_from_slice(&totals[at * width..][..width]);
                    let floats = sums::finish(spare, wide, scales, wanted);
                    let row = checksum::twice(row, |row| bits.quantize(row, spare, width));
                    is_intact &= checksum::words(spare) == floats.row;
                    Finished { row, ..floats }
                }
            });
            check = check.wrapping_sub(finished.total);
            finished.row
        });
        ensure!(
            check == 0 && is_intact,
            Corrupt("a sum over neighbours disagrees with the checksums of its parts".into())
        );
        Ok(())
    }

    /// Has `fill` make `out` twice, and returns the checksum that it gave the second time. A difference ends the
    /// generation. This is for what builds up in memory, or from messages and factors that pass through it.
    pub fn fill_twice<T: Pod, C: Default>(&self, out: &mut [T], mut fill: impl FnMut(&mut [T]) -> C) -> C {
        let mut checksum = C::default();
        let outcome = twice("a vertex's messages", |_| {
            checksum = fill(out);
            Ok(digest(0, out))
        });
        outcome.unwrap_or_else(|error| self.replicas.generation.fail(&error));
        checksum
    }

    /// The same for work that returns checksums of all that it made.
    fn alike_twice<T: PartialEq + Default>(&self, what: &str, work: impl FnMut(bool) -> T) -> T {
        alike_twice(what, work).inspect_err(|error| self.replicas.generation.fail(error)).unwrap_or_default()
    }

    /// Sets `sum`, and returns its checksum. A plain sum stays in registers until it has that.
    fn narrow_sum(
        &self,
        sum: &mut [i32],
        lists: &Lists,
        terms: Range<usize>,
        request: Request,
        ahead: &mut Ahead,
    ) -> i64 {
        let (sources, scale) = (Sources { rows: self.x, list: &lists.sources }, request.scales[0]);
        if !self.is_plain() {
            return self.sum_in_batches(sum, lists, terms, ahead);
        }
        let mut make = |terms| match self.types.operand.bits() {
            // A term that is not finite would overflow its bits. Its scale alone makes the result NaN.
            _ if !scale.is_finite() => {
                sum.fill(0);
                0
            }
            None if self.is_sparse => sources.sum_sparse(sum, terms, scale, request.wanted, self.peaks),
            None => sources.sum(sum, terms, scale, request.wanted),
            Some(bits) => sources.sum_rounded(bits, sum, terms, scale, request.wanted),
        };
        if self.width.is_multiple_of(REGISTER_COLUMNS) {
            return make(terms);
        }
        self.alike_twice("a sum over neighbours", |_| make(terms.clone()))
    }

    /// Sets `sum`, from among the `long` ones if it is there, and returns its checksum.
    fn wide_sum(
        &self,
        sum: &mut [i64],
        narrow: &mut [i32],
        list: List,
        request: Request,
        long: &[LongSum],
        ahead: &mut Ahead,
    ) -> i64 {
        if let Some(made) = long.iter().find(|made| made.list == list) {
            sum.copy_from_slice(&made.sum);
            return made.checksum;
        }
        let (lists, terms) = self.terms(list);
        sum.fill(0);
        self.add_terms(sum, narrow, lists, terms, request, ahead)
    }

    /// Adds to `sum`, a narrow sum at a time, and returns the checksum of what it added.
    pub fn add_terms(
        &self,
        sum: &mut [i64],
        narrow: &mut [i32],
        lists: &Lists,
        terms: Range<usize>,
        request: Request,
        ahead: &mut Ahead,
    ) -> i64 {
        terms.clone().step_by(NARROW_TERMS).fold(0, |check: i64, start| {
            let more =
                self.narrow_sum(narrow, lists, start..terms.end.min(start + NARROW_TERMS), request, ahead);
            sums::add_to_wide(sum, narrow);
            progress::note();
            check.wrapping_add(more)
        })
    }

    /// Sets the scales of the lists that are `due` to the finest that hold their `terms`. Returns their checksum.
    pub fn fit_scales(
        &self,
        scales: &mut [Scale],
        lists: &Lists,
        due: Range<usize>,
        terms: impl Fn(usize) -> Range<usize>,
    ) -> u32 {
        if self.is_plain() {
            return Scale::fit_each(scales, self.peaks, &lists.sources, due.map(terms));
        }
        self.fit_in_batches(scales, lists, due)
    }

    /// Whether the terms are simply rows, on one scale.
    fn is_plain(&self) -> bool {
        self.edges.are_plain() && self.messages.is_none()
    }

    /// Whether it sums in [bands](crate::bands). The terms must simply be float32 rows of several sweeps, few of them all
    /// zero, that are summed only once, and the totals must build up in place.
    pub fn has_bands(&self) -> bool {
        let is_rounded = self.types.operand.is_rounded() || self.types.result.is_rounded();
        let are_rows =
            self.is_plain() && !self.is_sparse && !is_rounded && self.width.is_multiple_of(REGISTER_COLUMNS);
        are_rows && self.width > sums::SWEEP_COLUMNS && self.replicas.workers.banding.rounds > 0
    }

    /// Whether an owned row's total, with an added self loop, may not fit 32 bits.
    #[inline]
    pub fn is_wide(&self, row: usize) -> bool {
        self.edges.degree(&self.part.vertices[row]) as usize >= NARROW_TERMS
    }

    /// Begins a frame. Within a host, the last half bit of a value takes longer to save than to send.
    pub fn packer<'r>(&self, room: &'r mut [u32], to: Partition) -> Packer<'r> {
        let leaves_host =
            self.replicas.mesh.replicas[to.index()].as_ref().is_some_and(|peer| peer.leaves_host);
        Packer::new(room).with_rice(leaves_host || self.references.is_some())
    }
}
