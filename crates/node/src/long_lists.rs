//! The few longest lists, which are the greatest hubs', are summed before an exchange's rounds.
//!
//! In its round, one of them would take one thread many rounds' time, and hold up a link for as long. Here all
//! threads share them. They also go through them side by side, so a row that is in several is fetched once.

use std::sync::Mutex;

use anyhow::Result;
use stratum_base::lock;
use stratum_kernels::neighbours::NARROW_TERMS;

use crate::batch::Ahead;
use crate::collective::Replicas;
use crate::exchange::{Exchange, Requests};
use crate::routes::List;
use crate::workers::{FrameBuffers, Workspace};

/// The terms of the longest list that are taken before the others catch up. Their rows stay in cache.
const SLICE_TERMS: usize = 4 * NARROW_TERMS;

/// How many slices a thread takes at a time.
const SLICES_A_TASK: usize = 16;

/// An owned vertex's list with fewer terms is left to its [band](crate::bands), which has most of their rows in cache.
const BANDED_TERMS: usize = 16 << 10;

/// One of the lists, and its terms' sum with the checksum.
pub(crate) struct LongSum {
    pub list: List,
    pub sum: Vec<i64>,
    pub checksum: i64,
}

impl Exchange<'_> {
    /// Sums each of [`Routes::longest`](crate::routes::Routes::longest) that a thread has room for.
    pub fn sum_long_lists(&self, requests: &Requests) -> Result<Vec<LongSum>> {
        let (longest, width) = (&self.routes().longest, self.width);
        let is_banded = |&list: &List| {
            matches!(list, List::Local(_)) && self.terms(list).1.len() < BANDED_TERMS && self.has_bands()
        };
        let longest = longest.iter().copied().filter(|list| !is_banded(list));
        let longest = Vec::from_iter(longest.take(self.round_tiles * self.part.tile_rows));
        let slices =
            longest.iter().map(|&list| self.terms(list).1.len().div_ceil(SLICE_TERMS)).max().unwrap_or(0);
        let empty = |&list| LongSum { list, sum: vec![0; width], checksum: 0 };
        let totals = Mutex::new(Vec::from_iter(longest.iter().map(empty)));

        let Replicas { workers, generation, .. } = self.replicas;
        workers.share(
            generation,
            (0..slices).step_by(SLICES_A_TASK),
            |Workspace { buffers, .. }, first| {
                let FrameBuffers { narrow, wide, .. } = buffers;
                let (sums, mut checksums) = (&mut wide[..longest.len() * width], vec![0i64; longest.len()]);
                sums.fill(0);
                for slice in first..slices.min(first + SLICES_A_TASK) {
                    for ((&list, sum), checksum) in
                        longest.iter().zip(sums.chunks_mut(width)).zip(&mut checksums)
                    {
                        let (lists, terms) = self.terms(list);
                        let [start, end] =
                            [slice, slice + 1].map(|cut| terms.start + terms.len() * cut / slices);
                        let more = self.add_terms(
                            sum,
                            &mut narrow[..width],
                            lists,
                            start..end,
                            requests.of(list),
                            &mut Ahead::new(requests, end),
                        );
                        *checksum = checksum.wrapping_add(more);
                    }
                }
                for ((total, sum), checksum) in
                    lock(&totals).iter_mut().zip(sums.chunks(width)).zip(checksums)
                {
                    total.sum.iter_mut().zip(sum).for_each(|(total, &x)| *total = total.wrapping_add(x));
                    total.checksum = total.checksum.wrapping_add(checksum);
                }
                Ok(())
            },
        )?;
        Ok(std::mem::take(&mut lock(&totals)))
    }
}
