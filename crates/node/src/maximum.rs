//! The exchange for a maximum over neighbours. Partial maxima cross as keys, which combine in any order.

use std::ops::Range;

use anyhow::Result;
use stratum_base::{Partition, progress};
use stratum_kernels::{checksum, maximum, scaled};

use crate::all_to_all::{Made, Turns};
use crate::exchange::Exchange;
use crate::legs::Leg;
use crate::mirrors::Totals;
use crate::pool::Matrix;
use crate::routes::{Awaited, Lists};
use crate::seals::ensure_intact;
use crate::workers::{FrameBuffers, Workspace};

/// How many edges ahead a row is asked for.
const LOOK_AHEAD: usize = 4;

impl Exchange<'_> {
    /// Fills `out` with the maxima of `x` and their winners' `names`. No row of `x` leaves this node.
    pub fn maximum(&self, out: &mut Matrix, names: &[f32]) -> Result<()> {
        let (routes, columns) = (self.routes(), self.width / 2);
        let round_rows = self.round_tiles * self.part.tile_rows;
        let ([owned, mirrors], totals) = (out.sides(), Totals::in_place(self, self.width));
        let find = |keys: &mut [u64], lists: &Lists, terms: Range<usize>| {
            keys.fill(0);
            progress::note();
            if let Some(formula) = self.formula {
                return self.each_message(formula, lists, terms, |rows| {
                    rows.chunks_exact(columns).for_each(|row| maximum::raise(keys, row, 1.0, 1))
                });
            }
            let mut ahead = self
                .weighted(lists, terms.start..lists.sources.len().min(terms.end + LOOK_AHEAD))
                .skip(LOOK_AHEAD);
            for (source, weight) in self.weighted(lists, terms) {
                ahead.next().inspect(|&(later, _)| scaled::fetch(self.x, later, columns));
                maximum::raise(keys, &self.x[source * columns..][..columns], weight, names[source].to_bits());
            }
        };
        let maxima = Leg::new(
            |to| self.part.ranks_of(to).len().div_ceil(self.round_tiles),
            |buffers, due| {
                let lists = self.lists_for(due, self.round_tiles);
                let frame = buffers.frame_of(lists.len() * columns);
                let mut check = 0u32;
                for (keys, list) in frame.chunks_exact_mut(columns).zip(lists) {
                    check = check.wrapping_add(self.fill_twice(keys, |keys| {
                        find(keys, &routes.remote, routes.remote.terms(list));
                        checksum::bytes(keys)
                    }));
                }
                Made::plain(frame, check)
            },
            owned.runs(self.round_tiles).enumerate(),
            |Workspace { buffers: FrameBuffers { frame, wide, .. }, .. }, (round, mut out), turns| {
                out.unseal()?;
                let rows = round * round_rows..round * round_rows + out.rows.len() / self.width;
                let keys: &mut [u64] = bytemuck::cast_slice_mut(&mut wide[..rows.len() * columns]);
                let own = |keys: &mut [u64], row| find(keys, &routes.local, self.local_terms(row));
                let awaited = |from| routes.awaited(from, rows.clone());
                let check = self.merge_maxima(keys, rows.start, own, awaited, frame, turns)?;
                out.fill_and_seal(self.width, |at, row| {
                    maximum::finish(row, &keys[at * columns..][..columns])
                });
                ensure_intact(checksum::wide(bytemuck::cast_slice(keys)) == check, "a partial maximum")?;
                totals.lend(round, out.rows);
                Ok(())
            },
        );
        let maxima = self.replicas.towards_owners(maxima, |workspace, due, turns, room| {
            let (lists, remote) = (self.lists_for(due, self.round_tiles), &routes.remote);
            let keys = bytemuck::cast_slice_mut(&mut room[..lists.len() * self.width]);
            let own = |keys: &mut [u64], list| find(keys, remote, remote.terms(list));
            let awaited = |from| routes.relayed(from, lists.clone());
            let check =
                self.merge_maxima(keys, lists.start, own, awaited, &mut workspace.buffers.frame, turns)?;
            let made = Made::plain(keys, checksum::bytes(keys));
            ensure_intact(checksum::wide(bytemuck::cast_slice(keys)) == check, "a partial maximum")?;
            Ok(made)
        });
        let to_mirrors = totals.to_mirrors(mirrors, |_, _, _| Ok(()));
        self.replicas.all_to_all(&Vec::from_iter(maxima.into_iter().chain(to_mirrors)))
    }

    /// Sets the `keys` of the rows from `first` on to the greatest of their `own` and the others'. Returns their checksum.
    fn merge_maxima<'r>(
        &self,
        keys: &mut [u64],
        first: usize,
        own: impl Fn(&mut [u64], usize),
        awaited: impl Fn(Partition) -> &'r [Awaited],
        frame: &mut [u32],
        turns: Turns,
    ) -> Result<i64> {
        let (columns, mut check) = (self.width / 2, 0i64);
        for (keys, row) in keys.chunks_exact_mut(columns).zip(first..) {
            check = check.wrapping_add(self.fill_twice(keys, |keys| {
                own(keys, row);
                checksum::wide(bytemuck::cast_slice(keys))
            }));
        }
        for turn in turns {
            let awaited = awaited(turn.partition);
            let theirs: &mut [u64] = bytemuck::cast_slice_mut(&mut frame[..awaited.len() * self.width]);
            turn.receive(theirs, |theirs| {
                for (partial, theirs) in awaited.iter().zip(theirs.chunks_exact(columns)) {
                    check = check
                        .wrapping_add(maximum::merge(&mut keys[(partial.row() - first) * columns..], theirs));
                }
            })?;
        }
        Ok(check)
    }
}
