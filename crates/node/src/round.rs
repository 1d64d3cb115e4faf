//! The totals of one round of an [exchange](crate::exchange). Each becomes its row as soon as its last part has
//! been added, while it is in the first-level cache.
//!
//! Integer sums are exact, so the totals' checksum must be the sum of their parts', or a bit has flipped on the way.

use std::ops::Range;

use anyhow::{Result, ensure};
use bytemuck::{cast_slice, cast_slice_mut};
use stratum_base::Corrupt;
use stratum_kernels::checksum::{self, Seal};
use stratum_kernels::neighbours::{self as sums, NARROW_TERMS};
use stratum_kernels::{int8, scaled};
use stratum_model::Type;

use crate::exchange::{Exchange, Request};
use crate::seals::seal_of;

/// A thread's room for totals. Narrow ones build up in their own rows if those are float32.
pub(crate) struct Room<'r> {
    pub narrow: &'r mut [f32],
    pub wide: &'r mut [i64],
    /// One row, for what a wide total is made of, and for its floats.
    pub spare: &'r mut [i32],
}

/// One owned row's total.
#[derive(Clone, Copy, Default)]
struct Total {
    /// The parts that it lacks. Its local terms are one.
    lacking: u32,
    is_wide: bool,
    /// Its row in the room. Those that await nothing leave theirs to the next.
    place: u32,
}

pub(crate) struct Round<'r> {
    exchange: &'r Exchange<'r>,
    room: Room<'r>,
    totals: Vec<Total>,
    /// The checksum of the parts so far, less that of the finished totals.
    balance: i64,
    is_intact: bool,
    /// By block, the checksum of the finished rows.
    checksums: Vec<u32>,
}

impl<'r> Round<'r> {
    pub fn new(exchange: &'r Exchange<'r>, room: Room<'r>, rows: Range<usize>) -> Self {
        let mut totals = vec![Total { lacking: 1, ..Total::default() }; rows.len()];
        for sum in exchange.replicas.partitions().flat_map(|it| exchange.routes().awaited(it, rows.clone())) {
            totals[sum.row() - rows.start].lacking += 1;
        }
        let mut places = [0; 2];
        for (total, vertex) in totals.iter_mut().zip(&exchange.part.vertices[rows.clone()]) {
            // With an added self loop, it might not fit 32 bits.
            total.is_wide = exchange.edges.degree(vertex) as usize >= NARROW_TERMS;
            total.place = places[usize::from(total.is_wide)];
            places[usize::from(total.is_wide)] += u32::from(total.lacking > 1);
        }
        let checksums = vec![0; rows.len().div_ceil(exchange.part.tile_rows)];
        Self { exchange, room, totals, balance: 0, is_intact: true, checksums }
    }

    fn is_in_place(&self) -> bool {
        self.exchange.types.result == Type::Float32
    }

    /// Asks for the total of a row, which is `at` among the round's `rows`.
    #[inline]
    pub fn fetch(&self, at: usize, rows: &[f32]) {
        let (Total { is_wide, place, .. }, width) = (self.totals[at], self.exchange.width);
        match (is_wide, self.is_in_place()) {
            (true, _) => scaled::fetch(self.room.wide, place as usize, width),
            (false, true) => scaled::fetch(rows, at, width),
            (false, false) => scaled::fetch(self.room.narrow, place as usize, width),
        }
    }

    /// Has `add` put one more part into the total of `row`, which is `at` in the round, and finishes the row if that
    /// was the last. `add` gets the narrow total, or a spare row and the wide total.
    #[inline]
    pub fn add_part(
        &mut self,
        (at, row): (usize, &mut [f32]),
        Request { scales, wanted }: Request,
        add: impl FnOnce(&mut [i32], Option<&mut [i64]>),
    ) {
        let (in_place, width, total) = (self.is_in_place(), self.exchange.width, &mut self.totals[at]);
        let (Room { narrow, wide, spare }, start) = (&mut self.room, total.place as usize * width);
        let mut wide = total.is_wide.then(|| &mut wide[start..][..width]);
        let (narrow, bytes) = match (in_place, total.is_wide) {
            (true, _) => (row, None),
            (false, true) => (cast_slice_mut(&mut spare[..width]), Some(row)),
            (false, false) => (&mut narrow[start..][..width], Some(row)),
        };
        add(cast_slice_mut(narrow), wide.as_deref_mut());
        total.lacking = total.lacking.wrapping_sub(1);
        if total.lacking > 0 {
            return;
        }
        let finished = match (bytes, wide.as_deref(), scales) {
            (None, wide, _) => sums::finish(narrow, wide, scales, wanted),
            (Some(row), None, &[scale]) if scale.is_finite() => {
                int8::finish_sum(row, cast_slice(narrow), scale)
            }
            (Some(row), wide, _) => {
                let floats = sums::finish(narrow, wide, scales, wanted);
                let row = checksum::twice(row, |row| int8::quantize(row, narrow, width));
                self.is_intact &= checksum::words(narrow) == floats.row;
                sums::Finished { row, ..floats }
            }
        };
        let checksum = &mut self.checksums[at / self.exchange.part.tile_rows];
        (*checksum, self.balance) =
            (checksum.wrapping_add(finished.row), self.balance.wrapping_sub(finished.total));
    }

    /// Notes the checksum of some parts.
    pub fn expect(&mut self, checksum: i64) {
        self.balance = self.balance.wrapping_add(checksum);
    }

    /// Checks the totals, and seals their blocks.
    pub fn close(self, seals: &mut [Seal]) -> Result<()> {
        ensure!(
            self.balance == 0 && self.is_intact && self.totals.iter().all(|total| total.lacking == 0),
            Corrupt("a sum over neighbours disagrees with the checksums of its parts".into())
        );
        seals.iter_mut().zip(self.checksums).for_each(|(seal, checksum)| *seal = seal_of(checksum));
        Ok(())
    }
}
