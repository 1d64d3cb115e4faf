//! Integer sums over neighbours, as they are [gathered](super::gather): made, added up, and turned into rows.
//!
//! Integer sums are exact, so the finished totals' checksum must be the sum of their parts', or a bit has flipped on
//! the way. Each part's is weighed by its tile, so that a sum that went to another tile shows too.
//!
//! A large partition adds its own terms for a *band* of many chunks at a time, in *sweeps* of a few columns. A thread
//! then needs only that part of each neighbour's row, and a large community's parts all stay in cache until the last
//! list has had them. See journal/memory-is-the-limit.md.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, Partition, lock, progress};
use stratum_kernels::neighbours::{self as sums, Finished, Sources, SweptList};
use stratum_kernels::packing::Packer;
use stratum_kernels::{checksum, scaled};
use stratum_wire::Way;

use super::Exchange;
use super::accumulator::{Accumulator, Overflow, ROWS_AHEAD, Total};
use super::batch::Ahead;
use super::gather::{Cut, Reduction, Share};
use super::long_lists::LongLists;
use super::pages::FreePages;
use super::panel::Panel;
use super::references::{Dealt, Run};
use super::requests::{Asked, Request, Requests};
use super::totals::Totals;
use crate::flow::{Frame, Made, Piece};
use crate::routes::List;
use crate::seals::{Blocks, ensure_intact};
use crate::workers::{RowBuffers, Workspace};

/// A tile's part in the checksum of an exchange. The factor is odd, so it hides no difference.
fn weighed(checksum: i64, rank: usize) -> i64 {
    checksum.wrapping_mul(2 * rank as i64 + 1).wrapping_mul(0x1e37_79b9_7f4a_7c15)
}

impl Exchange<'_> {
    /// Adds up the [`weighed`] checksums that `visit` gives for some rows.
    pub(super) fn each_row(
        &self,
        owner: Partition,
        rows: Range<usize>,
        mut visit: impl FnMut(usize) -> i64,
    ) -> i64 {
        let (Exchange { part, .. }, routes) = (self, self.routes());
        let first_rank = part.ranks_of(part.me).start;
        let mut rank = if owner == part.me {
            first_rank + rows.start / part.tile_rows
        } else {
            routes.rank_of(rows.start)
        };
        let (mut start, mut checksum) = (rows.start, 0i64);
        while start < rows.end {
            let end = rows.end.min(match owner == part.me {
                true => (rank + 1 - first_rank) * part.tile_rows,
                false => routes.lists_for(rank..rank + 1).end,
            });
            let of_tile = (start..end).fold(0i64, |sum, row| sum.wrapping_add(visit(row)));
            (checksum, start, rank) = (checksum.wrapping_add(weighed(of_tile, rank)), end, rank + 1);
        }
        checksum
    }
}

pub(super) struct PartialSums<'a, 'p, 'o> {
    pub exchange: &'a Exchange<'a>,
    pub asked: Asked<'a>,
    pub panel: Option<&'a Panel>,
    pub long: &'a LongLists<'a>,
    pub references: &'a Dealt<'a>,
    pub totals: &'a Totals<'a, 'o>,
    pub pages: FreePages<'p>,
    /// By owner, the checksum of what has been added here, less that of what has been finished or sent on.
    pub balances: Vec<AtomicI64>,
}

impl<'p, 'o> PartialSums<'_, 'p, 'o> {
    pub fn cut(&self) -> Cut {
        let (exchange, sizes) = (self.exchange, self.exchange.sizes());
        let (band_chunks, steps) = if exchange.has_bands() {
            (sizes.band_chunks, Sources::sweeps(exchange.width).count())
        } else {
            (1, 1)
        };
        Cut { band_chunks, steps, ..exchange.cut() }
    }

    /// An owner's has its rows of the result.
    pub fn chunk(
        &self,
        owner: Partition,
        rows: Range<usize>,
        out: Option<Blocks<'o>>,
    ) -> Accumulator<'p, 'o> {
        Accumulator::new(rows, self.exchange.width, out, self.is_in_place(owner))
    }

    /// Fails unless all that was finished is what was added.
    pub fn verify(&self) -> Result<()> {
        ensure!(
            self.balances.iter().all(|balance| balance.load(SeqCst) == 0),
            Corrupt("a sum over neighbours disagrees with the checksums of its parts".into())
        );
        Ok(())
    }

    fn is_own(&self, owner: Partition) -> bool {
        owner == self.exchange.part.me
    }

    fn is_in_place(&self, owner: Partition) -> bool {
        self.is_own(owner) && !self.exchange.types.result.is_rounded()
    }

    /// Whether a row's total may not fit 32 bits. An owned one may have an added self loop.
    #[inline]
    fn is_wide(&self, owner: Partition, row: usize) -> bool {
        let exchange = self.exchange;
        if self.is_own(owner) {
            exchange.edges.degree(&exchange.part.vertices[row]) as usize >= sums::NARROW_TERMS
        } else {
            exchange.routes().is_wide(row)
        }
    }

    #[inline]
    fn overflow(&self, owner: Partition, row: usize) -> Overflow {
        if !self.is_wide(owner, row) {
            return Overflow::None;
        }
        let exchange @ Exchange { part, edges, .. } = self.exchange;
        // The list here ends with an added self loop, which the degree does not count.
        let of_others =
            || edges.degree(&part.vertices[row]) as usize + 1 - exchange.routes().local.terms(row).len();
        if self.is_own(owner) && of_others() <= sums::NARROW_TERMS {
            Overflow::WithOwnTerms
        } else {
            Overflow::Any
        }
    }

    #[inline]
    fn list(&self, owner: Partition, row: usize) -> List {
        if self.is_own(owner) { List::Local(row) } else { List::Remote(row) }
    }

    fn packer<'r>(&self, piece: &Piece, room: &'r mut [u32]) -> (Packer<'r>, Run<'_>) {
        let references = self.references.take(Way::Out, piece);
        (self.exchange.packer(room, piece.stream.peer).expecting(references.rows), references)
    }

    /// Adds a list's terms here to `sum`, and returns their checksum.
    fn add_to_wide(
        &self,
        sum: &mut [i64],
        spare: &mut [i32],
        list: List,
        request: Request,
        ahead: &mut Ahead,
    ) -> i64 {
        if let Some(long) = self.long.sum_of(list) {
            return long.add_to(sum, 0..sum.len());
        }
        let (lists, terms) = self.exchange.terms(list);
        self.exchange.add_terms(sum, spare, lists, terms, request, ahead)
    }

    fn add_rows(
        &self,
        spare: &mut [i32],
        owner: Partition,
        chunk: &mut Accumulator,
        requests: &Requests,
    ) -> i64 {
        let (exchange, rows, is_first) = (self.exchange, chunk.rows.clone(), chunk.first_stale == 0);
        let lists = exchange.terms(self.list(owner, rows.start)).0;
        let ahead = &mut Ahead::new(requests, lists.span(rows.clone()).end);
        let checksum = exchange.each_row(owner, rows.clone(), |row| {
            let (list, at) = (self.list(owner, row), row - rows.start);
            let (terms, request) = (exchange.terms(list).1, requests.of(list));
            if is_first {
                chunk.replace(at);
                chunk.clear_part(at);
                chunk.aside.fetch(at + ROWS_AHEAD);
            } else {
                chunk.fetch(at + ROWS_AHEAD);
            }
            match chunk.total(at) {
                Total::Wide(total) => self.add_to_wide(total, spare, list, request, ahead),
                Total::Narrow(total) if is_first => exchange.narrow_sum(total, lists, terms, request, ahead),
                Total::Narrow(total) => {
                    let checksum = exchange.narrow_sum(spare, lists, terms, request, ahead);
                    sums::add_to_narrow(total, spare);
                    checksum
                }
            }
        });
        chunk.first_stale = exchange.width;
        checksum
    }

    fn sweep(&self, chunk: &mut Accumulator, columns: Range<usize>, requests: &Requests) -> i64 {
        let Accumulator { rows, out, replaced, aside, first_stale, .. } = chunk;
        let (exchange @ &Exchange { part, width, .. }, out) =
            (self.exchange, out.as_mut().expect("they are owned"));
        let (routes, edges) = (exchange.routes(), exchange.edges);
        let sources = Sources { rows: exchange.x, list: &routes.local.sources };
        let (adds, mut wide_total, mut checksum) = (columns.start < *first_stale, aside.wide_totals(), 0i64);
        *first_stale = columns.end.max(*first_stale);
        let blocks = out.rows.chunks_mut(out.block_words).zip(replaced);
        for ((totals, replaced), first) in blocks.zip(rows.clone().step_by(part.tile_rows)) {
            progress::note();
            let (mut of_long, vertices) = (0i64, &part.vertices[first..]);
            let swept = sources.sweep(
                (bytemuck::cast_slice_mut(totals), adds),
                width,
                columns.clone(),
                #[inline(always)]
                |at| {
                    let (list, mut wide) = (List::Local(first + at), wide_total(first + at - rows.start));
                    let (request, own_loops) = (requests.of(list), vertices[at].self_loops);
                    let mut terms = routes.local_terms(first + at, own_loops, edges);
                    if let Some(wide) = &mut wide
                        && let Some(long) = self.long.sum_of(list)
                    {
                        of_long = of_long.wrapping_add(long.add_to(wide, columns.clone()));
                        terms.start = terms.end;
                    }
                    SweptList { terms, scale: request.scales[0], wanted: request.wanted, wide }
                },
            );
            if !adds {
                replaced.add(swept.replaced);
            }
            let rank = part.ranks_of(part.me).start + first / part.tile_rows;
            checksum = checksum.wrapping_add(weighed(swept.checksum.wrapping_add(of_long), rank));
        }
        checksum
    }

    /// Turns an owned chunk's totals into its rows, and seals those. Returns the totals' checksum.
    fn make_rows(&self, spare: &mut [f32], chunk: &mut Accumulator, out: &mut Blocks) -> Result<i64> {
        let exchange @ &Exchange { part, width, types, .. } = self.exchange;
        let (requests, first, aside) = (self.asked.by(part.me), chunk.rows.start, &mut chunk.aside);
        let (first_rank, mut check, mut is_intact) = (part.ranks_of(part.me).start, 0i64, true);
        out.unseal()?;
        out.fill_sealed(types.result.words(width), |at, row| {
            let Request { scales, wanted } = requests.of(List::Local(first + at));
            aside.fetch(at + ROWS_AHEAD);
            let (narrow, wide) = match aside.total(at) {
                Some(Total::Narrow(total)) => (Some(&*total), None),
                Some(Total::Wide(total)) => {
                    let fits = !types.result.is_rounded() && sums::join(total, bytemuck::cast_slice_mut(row));
                    (None, (!fits).then_some(&*total))
                }
                None => (None, None),
            };
            let finished = exchange.alike_twice("a finished sum over neighbours", |is_last| {
                match (types.result.bits(), narrow) {
                    (None, _) if is_last => sums::finish(row, wide, scales, wanted),
                    (None, _) => {
                        scaled::fetch(row, ROWS_AHEAD, width);
                        sums::try_finishing([row, spare], wide, scales, wanted)
                    }
                    (Some(bits), Some(total)) if !exchange.edges.column_scales && scales[0].is_finite() => {
                        bits.finish_sum(row, total, scales[0])
                    }
                    (Some(bits), _) => {
                        narrow
                            .into_iter()
                            .for_each(|total| spare.copy_from_slice(bytemuck::cast_slice(total)));
                        let floats = sums::finish(spare, wide, scales, wanted);
                        let row = checksum::twice(row, |row| bits.quantize(row, spare, width));
                        is_intact &= checksum::words(spare) == floats.row;
                        Finished { row, ..floats }
                    }
                }
            });
            check = check.wrapping_add(weighed(finished.total, first_rank + (first + at) / part.tile_rows));
            finished.row
        });
        ensure_intact(is_intact, "a sum over neighbours").map(|()| check)
    }
}

impl<'p, 'o> Reduction for PartialSums<'_, 'p, 'o> {
    type Chunk = Accumulator<'p, 'o>;

    fn pages(&self, owner: Partition, rows: Range<usize>) -> usize {
        let wide = rows.clone().filter(|&row| self.is_wide(owner, row)).count();
        Accumulator::pages(rows.len(), wide, self.is_in_place(owner))
    }

    fn first_unready(&self, owner: Partition) -> usize {
        if self.asked.has_come(owner) { self.long.first_unsummed(owner) } else { 0 }
    }

    fn has_room(&self, owner: Partition) -> bool {
        self.panel.is_some_and(|it| it.has_room(owner, !self.exchange.types.result.is_rounded()))
    }

    /// A wide sum takes two rows.
    fn frame_lists(&self, _: Partition, lists: Range<usize>) -> usize {
        let (routes, mut room) = (self.exchange.routes(), self.exchange.frame_rows());
        let fits = |&list: &usize| {
            room.checked_sub(1 + usize::from(routes.is_wide(list))).map(|left| room = left).is_some()
        };
        lists.take_while(fits).count()
    }

    fn make(
        &self,
        workspace: &mut Workspace,
        piece: &Piece,
        due: Range<usize>,
        room: &mut [u32],
    ) -> Result<Made> {
        let (exchange, owner, RowBuffers { narrow, wide, .. }) =
            (self.exchange, piece.stream.owner, &mut workspace.buffers);
        let (narrow, wide) = (&mut narrow[..exchange.width], &mut wide[..exchange.width]);
        let (lists, requests) = (&exchange.routes().remote, &self.asked.by(owner));
        let (mut packer, mut references) = self.packer(piece, room);
        lists.fetch(due.clone());
        requests.fetch(due.clone());
        let ahead = &mut Ahead::new(requests, lists.span(due.clone()).end);
        let checksum = exchange.each_row(owner, due.clone(), |list| {
            let (terms, request) = (lists.terms(list), requests.of(List::Remote(list)));
            if terms.len() > sums::NARROW_TERMS {
                wide.fill(0);
                let checksum = self.add_to_wide(wide, narrow, List::Remote(list), request, ahead);
                packer.put_wide(wide, request.wanted);
                checksum
            } else {
                let checksum = exchange.narrow_sum(narrow, lists, terms, request, ahead);
                packer.put(narrow, request.wanted, references.of(list - due.start));
                checksum
            }
        });
        Ok(Made::sealed(packer.finish(checksum)))
    }

    /// It carries the checksum of all that has been added since the last, so the owner finds any bit that flips here.
    fn forward(
        &self,
        piece: &Piece,
        parts: &[(&Mutex<Self::Chunk>, Range<usize>)],
        room: &mut [u32],
    ) -> Result<Made> {
        let (owner, (mut packer, mut references)) = (piece.stream.owner, self.packer(piece, room));
        let (requests, first) = (self.asked.by(owner), parts[0].1.start);
        for (chunk, lists) in parts {
            let chunk = &mut *lock(chunk);
            for list in lists.clone() {
                let (wanted, at) = (requests.of(List::Remote(list)).wanted, list - chunk.rows.start);
                chunk.fetch(at + ROWS_AHEAD);
                match chunk.total(at) {
                    Total::Wide(sum) => packer.put_wide(sum, wanted),
                    Total::Narrow(sum) => packer.put(sum, wanted, references.of(list - first)),
                }
            }
        }
        Ok(Made::sealed(packer.finish(self.balances[owner.index()].swap(0, SeqCst))))
    }

    fn add_own(
        &self,
        workspace: &mut Workspace,
        owner: Partition,
        chunk: &Mutex<Self::Chunk>,
        step: usize,
    ) -> Result<()> {
        let (width, chunk, requests) = (self.exchange.width, &mut *lock(chunk), &self.asked.by(owner));
        chunk.open(&self.pages, |row| self.overflow(owner, row))?;
        let checksum = match Sources::sweeps(width).nth(step) {
            Some(columns) if self.is_own(owner) && self.exchange.has_bands() => {
                self.sweep(chunk, columns, requests)
            }
            _ => self.add_rows(&mut workspace.buffers.narrow[..width], owner, chunk, requests),
        };
        self.balances[owner.index()].fetch_add(checksum, SeqCst);
        Ok(())
    }

    /// A frame is read from its last sum to its first.
    fn add(
        &self,
        _: &mut Workspace,
        piece: &Piece,
        frame: Frame,
        shares: &[Share<Self::Chunk>],
    ) -> Result<()> {
        let (owner, (mut frame, checksum)) = (piece.stream.owner, frame.packed()?);
        let (requests, mut references) = (self.asked.columns_of(owner), self.references.take(Way::In, piece));
        for &Share { chunk, sums, first } in shares.iter().rev() {
            let chunk = &mut *lock(chunk);
            chunk.open(&self.pages, |row| self.overflow(owner, row))?;
            chunk.clear();
            let (start, mut soon) = (chunk.rows.start, sums.iter().rev());
            soon.by_ref().take(ROWS_AHEAD).for_each(|sum| chunk.total_of_others(sum.row() - start).fetch());
            for (index, sum) in sums.iter().enumerate().rev() {
                soon.next().into_iter().for_each(|sum| chunk.total_of_others(sum.row() - start).fetch());
                let (wanted, reference) = (requests.wanted(sum.row()), references.of(first + index));
                match chunk.total_of_others(sum.row() - start) {
                    Total::Wide(total) => frame.add_to_wide(total, sum.is_wide(), wanted, reference),
                    Total::Narrow(total) => frame.add_to(total, wanted, reference),
                }
            }
        }
        self.balances[owner.index()].fetch_add(checksum, SeqCst);
        ensure_intact(frame.is_empty(), "a frame of partial sums")
    }

    fn finish(&self, workspace: &mut Workspace, owner: Partition, chunk: &mut Self::Chunk) -> Result<()> {
        let Some(mut out) = chunk.out.take() else { return chunk.close(&self.pages) };
        let spare = bytemuck::cast_slice_mut(&mut workspace.buffers.narrow[..self.exchange.width]);
        self.balances[owner.index()].fetch_sub(self.make_rows(spare, chunk, &mut out)?, SeqCst);
        chunk.close(&self.pages)?;
        self.totals.finished(workspace, chunk.rows.start, out)
    }
}
