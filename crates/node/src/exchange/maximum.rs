//! The exchange for a maximum over neighbours. Partial maxima cross as keys, which combine in any order.
//!
//! A key takes the room of its value and its winner's name, so an owner's build up in the result itself.

use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use bytemuck::{cast_slice, cast_slice_mut};
use stratum_base::{Partition, lock};
use stratum_kernels::scatter::Terms;
use stratum_kernels::{checksum, maximum};

use super::Exchange;
use super::gather::{Cut, Gather, Reduction, Share};
use super::pages::{FreePages, Page};
use super::references::Dealt;
use super::totals::Totals;
use crate::flow::{Flow, Frame, Made, Piece, room_of};
use crate::pool::Matrix;
use crate::routes::Lists;
use crate::seals::{Blocks, ensure_intact};
use crate::workers::Workspace;

struct Maxima<'a, 'p, 'o> {
    exchange: &'a Exchange<'a>,
    names: &'a [f32],
    columns: usize,
    pages: FreePages<'p>,
    totals: &'a Totals<'a, 'o>,
}

/// An owner's keys are in its rows of the result, and a relay's in a page for each list.
struct Keys<'p, 'o> {
    rows: Range<usize>,
    out: Option<Blocks<'o>>,
    pages: Vec<Page<'p>>,
    /// What they add up to, unless they are still stale.
    checksum: Option<i64>,
}

impl Keys<'_, '_> {
    fn of(&mut self, row: usize, columns: usize) -> &mut [u64] {
        let at = row - self.rows.start;
        match &mut self.out {
            Some(out) => &mut cast_slice_mut(out.rows)[at * columns..][..columns],
            None => cast_slice_mut(self.pages[at]),
        }
    }
}

impl Exchange<'_> {
    /// Fills `out` with the maxima of `x` and their winners' `names`. No row of `x` leaves this node.
    pub fn maximum(&self, out: &mut Matrix, names: &[f32]) -> Result<()> {
        let (flow, references, workers) =
            (&Flow::new(self.replicas), &Dealt::default(), self.replicas.workers);
        let (mut pages, mut held, [owned, mirrors]) =
            (lock(&workers.pages), lock(&workers.held_totals), out.sides());
        let (totals, columns) =
            (&Totals::new(flow, self, (mirrors, None), &mut held, references), self.width / 2);
        let maxima =
            Maxima { exchange: self, names, columns, pages: FreePages::new(&mut pages, columns), totals };
        let cut =
            Cut { quotas: self.cut().quotas.filter(|_| self.replicas.mesh.racks.relays()), ..self.cut() };
        let mut owned = owned.runs(self.sizes().chunk_tiles);
        let gather = Gather::new(flow, (self, &maxima), cut, |owner, rows| {
            let out = (owner == self.part.me).then(|| owned.next()).flatten();
            Keys { rows, out, pages: Vec::new(), checksum: None }
        });
        flow.run(&[&gather, totals])
    }

    /// Sets the `keys` of the lists that are `due`.
    fn find_keys(&self, keys: &mut [u64], names: &[f32], lists: &Lists, due: Range<usize>) {
        keys.fill(0);
        let weights = lists.weights.as_ref().filter(|_| self.edges.weighted);
        self.each_batch(lists, lists.span(due.clone()), |batch, _| {
            self.each_strip(batch, false, |edges, Terms { rows, .. }| {
                if rows.whole().is_none() {
                    rows.fetch();
                }
                maximum::raise_rows(
                    keys,
                    rows,
                    #[inline(always)]
                    |edge| {
                        let edge = edges.start + edge;
                        let weight =
                            weights.map_or(1.0, |all| all[batch.first_term + batch.terms[edge] as usize]);
                        // A formula's winners have no names.
                        let name = names.get(batch.sources[edge] as usize).map_or(1, |it| it.to_bits());
                        (batch.targets[edge] as usize - due.start, weight, name)
                    },
                );
            });
        });
    }
}

impl<'p, 'o> Maxima<'_, 'p, 'o> {
    /// Fills `keys` from the terms here, and returns their checksum.
    fn find(&self, keys: &mut [u64], owner: Partition, rows: Range<usize>) -> u32 {
        let (exchange, routes) = (self.exchange, self.exchange.routes());
        let lists = if owner == exchange.part.me { &routes.local } else { &routes.remote };
        exchange.fill_twice(keys, |keys| {
            exchange.find_keys(keys, self.names, lists, rows.clone());
            checksum::bytes(keys)
        })
    }

    /// Raises the keys of some `rows` to `others`.
    fn merge(
        &self,
        chunk: &Mutex<Keys<'p, 'o>>,
        rows: impl Iterator<Item = usize>,
        others: &[u64],
    ) -> Result<()> {
        let chunk = &mut *lock(chunk);
        if chunk.checksum.is_none() {
            match &mut chunk.out {
                Some(out) => out.unseal()?,
                None => chunk.pages = self.pages.take(chunk.rows.len())?,
            }
            chunk.rows.clone().for_each(|row| chunk.of(row, self.columns).fill(0));
        }
        let each = rows.zip(others.chunks_exact(self.columns));
        chunk.checksum = Some(each.fold(chunk.checksum.unwrap_or(0), |checksum, (row, others)| {
            checksum.wrapping_add(maximum::merge(chunk.of(row, self.columns), others))
        }));
        Ok(())
    }
}

impl<'p, 'o> Reduction for Maxima<'_, 'p, 'o> {
    type Chunk = Keys<'p, 'o>;

    fn pages(&self, owner: Partition, rows: Range<usize>) -> usize {
        if owner == self.exchange.part.me { 0 } else { rows.len() }
    }

    fn frame_lists(&self, _: Partition, _: Range<usize>) -> usize {
        self.exchange.frame_rows()
    }

    fn make(&self, _: &mut Workspace, piece: &Piece, lists: Range<usize>, room: &mut [u32]) -> Result<Made> {
        let frame = room_of(room, lists.len() * self.columns);
        let checksum = self.find(frame, piece.stream.owner, lists);
        Ok(Made::plain(frame, checksum))
    }

    fn forward(
        &self,
        piece: &Piece,
        parts: &[(&Mutex<Self::Chunk>, Range<usize>)],
        room: &mut [u32],
    ) -> Result<Made> {
        let (frame, mut copied) = (room_of::<u64>(room, piece.items.len() * self.columns), 0u32);
        let mut copies = frame.chunks_exact_mut(self.columns);
        for (chunk, lists) in parts {
            let chunk = &mut *lock(chunk);
            for (list, copy) in lists.clone().zip(&mut copies) {
                let keys = chunk.of(list, self.columns);
                copy.copy_from_slice(keys);
                copied = copied.wrapping_add(checksum::bytes(keys));
            }
        }
        Ok(Made::plain(frame, copied))
    }

    fn add_own(
        &self,
        workspace: &mut Workspace,
        owner: Partition,
        chunk: &Mutex<Self::Chunk>,
        _: usize,
    ) -> Result<()> {
        let (room, rows) = (&mut workspace.buffers.frame, lock(chunk).rows.clone());
        let most = room.len() / self.exchange.width;
        for first in rows.clone().step_by(most) {
            let rows = first..rows.end.min(first + most);
            let keys = room_of(room, rows.len() * self.columns);
            let checksum = self.find(keys, owner, rows.clone());
            self.merge(chunk, rows, keys)?;
            ensure_intact(checksum::bytes(keys) == checksum, "a partial maximum")?;
        }
        Ok(())
    }

    fn add(
        &self,
        _: &mut Workspace,
        piece: &Piece,
        frame: Frame,
        shares: &[Share<Self::Chunk>],
    ) -> Result<()> {
        frame.read(piece.items.len() * self.columns, |theirs| {
            shares.iter().try_for_each(|Share { chunk, sums, first }| {
                self.merge(chunk, sums.iter().map(|sum| sum.row()), &theirs[first * self.columns..])
            })
        })
    }

    fn finish(&self, workspace: &mut Workspace, _: Partition, chunk: &mut Self::Chunk) -> Result<()> {
        let mut found = chunk.pages.iter().fold(0i64, |sum, page| sum.wrapping_add(checksum::wide(page)));
        self.pages.give_back(std::mem::take(&mut chunk.pages));
        let keys = &mut workspace.buffers.wide[..self.columns];
        if let Some(out) = &mut chunk.out {
            out.fill_sealed(self.exchange.width, |_, row| {
                keys.copy_from_slice(cast_slice(row));
                let checksum = checksum::twice(row, |row| maximum::finish(row, cast_slice(keys)));
                found = found.wrapping_add(checksum::wide(keys));
                checksum
            });
        }
        ensure_intact(chunk.checksum == Some(found), "a partial maximum")?;
        chunk.out.take().map_or(Ok(()), |out| self.totals.finished(workspace, chunk.rows.start, out))
    }
}
