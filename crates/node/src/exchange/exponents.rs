//! Each owner learns the coarsest scale that any partition needs for each of its vertices.

use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_kernels::neighbours::Scale;

use super::Exchange;
use super::gather::{Cut, Gather, Reduction, Share};
use crate::collective::split;
use crate::flow::{Flow, Frame, Leg, Made, Piece, room_of};
use crate::routes::List;
use crate::seals::{Checksum, ensure_intact};
use crate::workers::Workspace;

/// The scales in a chunk, and in a frame. They take a byte each, and for fewer it does not pay to wake a thread.
const CHUNK_SCALES: usize = 8 << 10;
const FRAME_SCALES: usize = 32 << 10;

struct Exponents<'a, 's> {
    exchange: &'a Exchange<'a>,
    /// Of the owned rows' scales.
    checksum: &'a Checksum,
    room: std::marker::PhantomData<&'s [Scale]>,
}

struct Chunk<'s> {
    rows: Range<usize>,
    scales: &'s mut [Scale],
    /// The sum of their bytes, unless they are still stale.
    checksum: Option<u32>,
}

impl Chunk<'_> {
    /// Raises the scales of some `rows` to `others`.
    fn raise(&mut self, rows: impl Iterator<Item = usize>, others: &[Scale]) {
        let each = self.scales.len() / self.rows.len();
        let mut checksum = self.checksum.unwrap_or_else(|| {
            self.scales.fill(Scale::default());
            0
        });
        for (row, others) in rows.zip(others.chunks_exact(each)) {
            let own = self.scales[(row - self.rows.start) * each..].iter_mut().zip(others);
            checksum = own.fold(checksum, |checksum, (own, &other)| checksum.wrapping_add(own.raise(other)));
        }
        self.checksum = Some(checksum);
    }
}

impl Exchange<'_> {
    /// Runs a `flow` that has some `other` legs, and fills the `owned` rows' scales. A relay uses the room for the
    /// `remote` lists'. Returns the checksum of the former.
    pub(super) fn find_scales(
        &self,
        flow: &Flow,
        other: &[&dyn Leg],
        [owned, remote]: [&mut [Scale]; 2],
    ) -> Result<u32> {
        let (each, checksum) = (self.scales_a_row(), Checksum::default());
        let rows =
            if each == 1 { CHUNK_SCALES.next_multiple_of(self.part.tile_rows) } else { self.chunk_rows() };
        let cut = Cut { chunk_rows: [rows; 2], quotas: None, band_chunks: 1, steps: 1, frame_lists: 0 };
        let exponents = Exponents { exchange: self, checksum: &checksum, room: Default::default() };
        let mut rooms =
            split(remote, self.replicas.partitions().map(|owner| self.lists_of(owner).len() * each));
        rooms[self.part.me.index()] = owned;
        let gather = Gather::new(flow, (self, &exponents), cut, |owner, rows: Range<usize>| {
            let scales = rooms[owner.index()].split_off_mut(..rows.len() * each).expect("every sum has room");
            Chunk { rows, scales, checksum: None }
        });
        flow.run(&[other, &[&gather]].concat())?;
        Ok(checksum.total())
    }

    /// Sets `scales` for the terms here of some rows for an `owner`. Returns the sum of their bytes.
    pub(super) fn fit_rows(&self, scales: &mut [Scale], owner: Partition, rows: Range<usize>) -> u32 {
        let routes = self.routes();
        if owner == self.part.me {
            self.fit_scales(scales, &routes.local, rows, |row| self.terms(List::Local(row)).1)
        } else {
            self.fit_scales(scales, &routes.remote, rows, |list| routes.remote.terms(list))
        }
    }
}

impl<'s> Reduction for Exponents<'_, 's> {
    type Chunk = Chunk<'s>;
    const IS_URGENT: bool = true;

    fn frame_lists(&self, _: Partition, _: Range<usize>) -> usize {
        let (each, room) = (self.exchange.scales_a_row(), self.exchange.replicas.workers.frame_bytes);
        FRAME_SCALES.min(room / each)
    }

    fn make(&self, _: &mut Workspace, piece: &Piece, lists: Range<usize>, room: &mut [u32]) -> Result<Made> {
        let frame = room_of(room, lists.len() * self.exchange.scales_a_row());
        let checksum = self.exchange.fit_rows(frame, piece.stream.owner, lists);
        Ok(Made::plain(frame, checksum))
    }

    fn forward(
        &self,
        piece: &Piece,
        parts: &[(&Mutex<Chunk>, Range<usize>)],
        room: &mut [u32],
    ) -> Result<Made> {
        let (each, mut copied) = (self.exchange.scales_a_row(), 0u32);
        let (frame, first) = (room_of::<Scale>(room, piece.items.len() * each), parts[0].1.start);
        for (chunk, lists) in parts {
            let chunk = lock(chunk);
            let scales = &chunk.scales[(lists.start - chunk.rows.start) * each..][..lists.len() * each];
            frame[(lists.start - first) * each..][..scales.len()].copy_from_slice(scales);
            copied = copied.wrapping_add(checksum::bytes(scales));
        }
        Ok(Made::plain(frame, copied))
    }

    fn add_own(
        &self,
        workspace: &mut Workspace,
        owner: Partition,
        chunk: &Mutex<Chunk>,
        _: usize,
    ) -> Result<()> {
        let (each, room, rows) =
            (self.exchange.scales_a_row(), &mut workspace.buffers.frame, lock(chunk).rows.clone());
        let most = size_of_val(&room[..]) / each;
        for first in rows.clone().step_by(most) {
            let rows = first..rows.end.min(first + most);
            let scales = room_of(room, rows.len() * each);
            let checksum = self.exchange.fit_rows(scales, owner, rows.clone());
            lock(chunk).raise(rows, scales);
            ensure_intact(checksum::bytes(scales) == checksum, "the scales of sums over neighbours")?;
        }
        Ok(())
    }

    fn add(&self, _: &mut Workspace, piece: &Piece, frame: Frame, shares: &[Share<Chunk>]) -> Result<()> {
        let each = self.exchange.scales_a_row();
        frame.read(piece.items.len() * each, |theirs| {
            for Share { chunk, sums, first } in shares {
                lock(chunk).raise(sums.iter().map(|sum| sum.row()), &theirs[first * each..]);
            }
            Ok(())
        })
    }

    fn finish(&self, _: &mut Workspace, owner: Partition, chunk: &mut Chunk) -> Result<()> {
        let (Exchange { part, op, edges, types, .. }, mut checksum) =
            (self.exchange, chunk.checksum.unwrap_or(0));
        if owner != part.me {
            return ensure_intact(
                checksum::bytes(chunk.scales) == checksum,
                "the scales of sums over neighbours",
            );
        }
        if let Some(bits) = types.operand.bits() {
            for (scale, vertex) in chunk.scales.iter_mut().zip(&part.vertices[chunk.rows.clone()]) {
                let degree = op.rounding_degree(edges.degree(vertex));
                checksum = checksum.wrapping_add(scale.raise(scale.for_rounded(bits, degree)));
            }
        }
        self.checksum.add(checksum);
        Ok(())
    }
}
