//! A source's row times the matrix that its edge's type chooses, as in R-GCN.
//!
//! Edges are taken by type and then by source. So products are dense, and edges that share both have only one.

use serde::{Deserialize, Serialize};
use stratum_kernels::binned::BLOCK_SUMS;
use stratum_kernels::strips::{self, MOST_EDGES, Rows, Work};
use stratum_kernels::{checksum, dense, entries};

use super::program::buffer_words;
use crate::twice::digest;
use crate::{Packed, Param, Type};

/// The rows that go back through a matrix at once.
const RETURNED_ROWS: usize = 96;

/// Takes a piece's share of a parameter's gradient, from an entry on that starts a block of binned sums.
pub type AddShare<'a> = &'a mut dyn FnMut(Param, usize, &[f32]);

/// A block-diagonal matrix for each type. It may be of one block.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Transform {
    /// It is `[types, blocks, rows, columns]`.
    pub weight: Param,
    /// The last three of those.
    pub shape: [u32; 3],
}

impl Transform {
    pub(crate) fn shape(self) -> [usize; 3] {
        self.shape.map(|it| it as usize)
    }

    /// The columns of a source's row, and of the result.
    pub fn widths(self) -> [usize; 2] {
        let [blocks, rows, columns] = self.shape();
        [blocks * rows, blocks * columns]
    }

    /// Those of one type.
    pub fn entries(self) -> usize {
        self.widths()[0].saturating_mul(self.shape()[2])
    }

    fn buffer_words(self, rows: usize) -> usize {
        buffer_words(rows, self.widths().into_iter().fold(0, usize::max))
    }

    /// The room that [`Self::apply`] needs for so many edges.
    pub(crate) fn room_words(self, edges: usize) -> usize {
        3 * self.buffer_words(edges)
    }

    /// The size of a [`Returned`].
    pub(super) fn returned_words(self) -> usize {
        self.room_words(RETURNED_ROWS) + self.entries() + BLOCK_SUMS + RETURNED_ROWS
    }

    fn block(self, packed: &Packed, edge_type: u32, block: usize, transposed: bool) -> &[f32] {
        let [blocks, rows, columns] = self.shape();
        let words =
            if transposed { dense::packed_words(columns, rows) } else { dense::packed_words(rows, columns) };
        &packed.get((self.weight, None, transposed, Type::Float32))
            [(edge_type as usize * blocks + block) * words..][..words]
    }

    /// Each edge's product. The result is in `room` and `picks`.
    pub(crate) fn apply<'r>(
        self,
        packed: &Packed,
        (sources, types): (Rows, &[u32]),
        (room, picks): (&'r mut [f32], &'r mut [u32; MOST_EDGES]),
    ) -> Rows<'r> {
        let ([blocks, rows, columns], width) = (self.shape(), self.widths()[1]);
        let (mut distinct, mut their_types, mut count, mut last) =
            ([0; MOST_EDGES], [0; MOST_EDGES], 0, None);
        for ((pick, &source), &edge_type) in picks.iter_mut().zip(sources.picks()).zip(types) {
            count += usize::from(last.replace((source, edge_type)) != Some((source, edge_type)));
            (distinct[count - 1], their_types[count - 1], *pick) = (source, edge_type, count as u32 - 1);
        }
        let ([x, part, out], mut first) = (thirds(room), 0);
        for run in their_types[..count].chunk_by(u32::eq) {
            let (sources, out) = (
                sources.repicked(&distinct[first..][..run.len()]),
                &mut out[first * width..][..run.len() * width],
            );
            for block in 0..blocks {
                Work::Join.run(x, rows, &[sources.columns(block * rows, rows)]);
                let product = if blocks == 1 { &mut *out } else { &mut part[..run.len() * columns] };
                dense::product(
                    product,
                    &x[..run.len() * rows],
                    self.block(packed, run[0], block, false),
                    columns,
                );
                for (out, part) in
                    out.chunks_exact_mut(width).zip(part.chunks_exact(columns)).filter(|_| blocks > 1)
                {
                    out[block * columns..][..columns].copy_from_slice(part);
                }
            }
            first += run.len();
        }
        Rows::picked(out, width, &picks[..types.len()])
    }
}

fn thirds(room: &mut [f32]) -> [&mut [f32]; 3] {
    let mut parts = room.chunks_exact_mut(room.len() / 3);
    [(); 3].map(|()| parts.next().expect("there are three"))
}

/// What lets the caller check a way back.
#[derive(Clone, Copy, Default)]
pub struct Receipt {
    /// Of what was added up in memory, which is made [twice](crate::twice).
    pub digest: u64,
    /// What products, which are taken only once, have added to the checksum of the sources' gradient. It is spoiled if a
    /// buffer of theirs has changed.
    pub added: u32,
}

impl Receipt {
    fn require(&mut self, is_intact: bool) {
        self.added = self.added.wrapping_add(checksum::spoiled_unless_equal(is_intact.into(), 1));
    }
}

/// Takes the gradient of those products back to the sources and the matrices.
pub(crate) struct Returned<'a> {
    transform: Transform,
    /// Without them, it only makes the digest.
    packed: Option<&'a Packed>,
    /// The tile's rows.
    sources: &'a [f32],
    edge_type: u32,
    /// The rows whose edges of that type have been added up, in the first third of `room`.
    waiting: Vec<u32>,
    room: Vec<f32>,
    /// The type's gradient so far, after zeros, and its checksum.
    share: Vec<f32>,
    share_checksum: u32,
    pub receipt: Receipt,
}

impl<'a> Returned<'a> {
    pub fn new(transform: Transform, packed: Option<&'a Packed>, sources: &'a [f32]) -> Self {
        Self {
            transform,
            packed,
            sources,
            edge_type: 0,
            waiting: Vec::with_capacity(RETURNED_ROWS),
            room: vec![0.0; transform.room_words(RETURNED_ROWS)],
            share: vec![0.0; BLOCK_SUMS + transform.entries()],
            share_checksum: 0,
            receipt: Receipt::default(),
        }
    }

    /// Takes the next edge's gradient. `out` is that of the tile's rows.
    pub fn add(&mut self, (edge_type, row): (u32, u32), dy: &[f32], out: &mut [f32], add_share: AddShare) {
        if edge_type != self.edge_type {
            self.finish(out, add_share);
            self.edge_type = edge_type;
        }
        if self.waiting.last() == Some(&row) {
            let sum = &mut self.room[(self.waiting.len() - 1) * dy.len()..][..dy.len()];
            return entries::update(sum, dy, |sum, x| sum + x);
        }
        if self.waiting.len() == RETURNED_ROWS {
            self.multiply(out);
        }
        self.room[self.waiting.len() * dy.len()..][..dy.len()].copy_from_slice(dy);
        self.waiting.push(row);
    }

    /// Ends a type. This must follow the last edge.
    pub fn finish(&mut self, out: &mut [f32], add_share: AddShare) {
        if self.waiting.is_empty() {
            return;
        }
        self.multiply(out);
        if self.packed.is_some() {
            let first = self.edge_type as usize * self.transform.entries();
            add_share(
                self.transform.weight,
                first - first % BLOCK_SUMS,
                &self.share[BLOCK_SUMS - first % BLOCK_SUMS..],
            );
            self.receipt.require(checksum::words(&self.share) == std::mem::take(&mut self.share_checksum));
            self.share.fill(0.0);
        }
        self.receipt.digest = digest(self.receipt.digest, &[self.edge_type]);
    }

    fn multiply(&mut self, out: &mut [f32]) {
        let ([_, rows, columns], [inner, width]) = (self.transform.shape(), self.transform.widths());
        let ([sums, part, x], count) = (thirds(&mut self.room), self.waiting.len());
        for (block, share) in self.share[BLOCK_SUMS..].chunks_exact_mut(rows * columns).enumerate() {
            let Some(packed) = self.packed else { break };
            let sources = Rows::picked(self.sources, inner, &self.waiting).columns(block * rows, rows);
            let gradients = Rows::in_order(sums, width, count).columns(block * columns, columns);
            let dy = gradients.whole().unwrap_or_else(|| {
                Work::Join.run(part, columns, &[gradients]);
                &part[..count * columns]
            });
            Work::Join.run(x, rows, &[sources]);
            let x = &mut x[..count * rows];
            self.share_checksum =
                self.share_checksum.wrapping_add(dense::add_transposed_product(share, x, dy, columns));
            self.receipt.require(sources.are_in(x));
            let made = dense::product(x, dy, self.transform.block(packed, self.edge_type, block, true), rows);
            let added = strips::add_rows(
                &mut out[block * rows..],
                inner,
                &self.waiting,
                Rows::in_order(x, rows, count),
            );
            self.receipt.added = self.receipt.added.wrapping_add(added);
            self.receipt.require(checksum::words(x) == made && (columns == width || gradients.are_in(dy)));
        }
        self.receipt.digest = digest(digest(self.receipt.digest, &sums[..count * width]), &self.waiting);
        self.waiting.clear();
    }
}
