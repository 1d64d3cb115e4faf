//! The exchange for a maximum over neighbours. Partial maxima cross as keys, which combine in any order.

use std::ops::Range;

use anyhow::Result;
use stratum_base::Partition;
use stratum_kernels::scatter::Terms;
use stratum_kernels::{checksum, maximum};

use crate::all_to_all::{Made, Turns};
use crate::exchange::Exchange;
use crate::legs::Leg;
use crate::mirrors::Totals;
use crate::pool::Matrix;
use crate::references::Dealt;
use crate::routes::{Awaited, Lists};
use crate::seals::ensure_intact;
use crate::workers::{FrameBuffers, Workspace};

impl Exchange<'_> {
    /// Fills `out` with the maxima of `x` and their winners' `names`. No row of `x` leaves this node.
    pub fn maximum(&self, out: &mut Matrix, names: &[f32]) -> Result<()> {
        let (routes, columns) = (self.routes(), self.width / 2);
        let round_rows = self.round_tiles * self.part.tile_rows;
        let ([owned, mirrors], totals) = (out.sides(), Totals::in_place(self, self.width));
        let find = |keys: &mut [u64], lists: &Lists, due: Range<usize>| {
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
        };
        let maxima = Leg::new(
            |to| self.part.ranks_of(to).len().div_ceil(self.round_tiles),
            |buffers, due| {
                let lists = self.lists_for(due, self.round_tiles);
                let frame = buffers.frame_of(lists.len() * columns);
                let check = self.fill_twice(frame, |keys| {
                    find(keys, &routes.remote, lists.clone());
                    checksum::bytes(keys)
                });
                Made::plain(frame, check)
            },
            owned.runs(self.round_tiles).enumerate(),
            |Workspace { buffers: FrameBuffers { frame, wide, .. }, .. }, (round, mut out), turns| {
                out.unseal()?;
                let rows = round * round_rows..round * round_rows + out.rows.len() / self.width;
                let keys: &mut [u64] = bytemuck::cast_slice_mut(&mut wide[..rows.len() * columns]);
                let own = |keys: &mut [u64]| find(keys, &routes.local, rows.clone());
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
            let own = |keys: &mut [u64]| find(keys, remote, lists.clone());
            let awaited = |from| routes.relayed(from, lists.clone());
            let check =
                self.merge_maxima(keys, lists.start, own, awaited, &mut workspace.buffers.frame, turns)?;
            let made = Made::plain(keys, checksum::bytes(keys));
            ensure_intact(checksum::wide(bytemuck::cast_slice(keys)) == check, "a partial maximum")?;
            Ok(made)
        });
        let references = Dealt::default();
        let to_mirrors = totals.to_mirrors(mirrors, &references, |_, _, _| Ok(()));
        self.replicas.all_to_all(&Vec::from_iter(maxima.into_iter().chain(to_mirrors)))
    }

    /// Sets the `keys` of the rows from `first` on to the greatest of their `own` and the others'. Returns their checksum.
    fn merge_maxima<'r>(
        &self,
        keys: &mut [u64],
        first: usize,
        own: impl Fn(&mut [u64]),
        awaited: impl Fn(Partition) -> &'r [Awaited],
        frame: &mut [u32],
        turns: Turns,
    ) -> Result<i64> {
        let columns = self.width / 2;
        let mut check = self.fill_twice(keys, |keys| {
            own(keys);
            checksum::wide(bytemuck::cast_slice(keys))
        });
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
