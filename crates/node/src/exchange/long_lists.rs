//! The few longest lists, which are the greatest hubs', are summed apart from the rest.
//!
//! With its neighbours, one of them would take one thread many frames' time, and hold up a link for as long. Here all
//! threads share them. They also go through them side by side, so a row that is in several is fetched once.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, OnceLock};

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::neighbours::NARROW_TERMS;

use super::Exchange;
use super::batch::Ahead;
use super::gather::AWAITED;
use super::requests::Asked;
use crate::flow::{Flow, Frame, Kind, Leg, Made, Piece, Task, Thread};
use crate::routes::List;
use crate::workers::{RowBuffers, Workspace};

/// The terms of the longest list that are taken before the others catch up. Their rows stay in cache.
const SLICE_TERMS: usize = 4 * NARROW_TERMS;

/// How many slices a thread takes at a time.
const SLICES_A_TASK: usize = 16;

/// An owned vertex's list with fewer terms is left to its band, which has most of their rows in cache.
const BANDED_TERMS: usize = 16 << 10;

/// One list's sum, with its checksum.
#[derive(Clone)]
pub(super) struct LongSum {
    sum: Vec<i64>,
    checksum: i64,
}

impl LongSum {
    /// Adds some `columns` to those of `total`. The first come with the checksum of all.
    pub fn add_to(&self, total: &mut [i64], columns: Range<usize>) -> i64 {
        add(&mut total[columns.clone()], &self.sum[columns.clone()]);
        if columns.start == 0 { self.checksum } else { 0 }
    }
}

fn add(total: &mut [i64], more: &[i64]) {
    total.iter_mut().zip(more).for_each(|(total, &x)| *total = total.wrapping_add(x));
}

pub(super) struct LongLists<'a> {
    exchange: &'a Exchange<'a>,
    asked: Asked<'a>,
    /// Each with its vertex's owner.
    lists: Vec<(List, Partition)>,
    slices: usize,
    has_begun: AtomicBool,
    /// Their sums so far, and the slices that those lack.
    under_way: Mutex<(Vec<LongSum>, usize)>,
    sums: OnceLock<Vec<LongSum>>,
}

impl<'a> LongLists<'a> {
    /// Those of [`Routes::longest`](crate::routes::Routes::longest) that no band takes.
    pub fn new(exchange: &'a Exchange<'a>, asked: Asked<'a>) -> Self {
        let terms = |list| exchange.terms(list).1.len();
        let with_owner = |&list: &List| match list {
            List::Local(_) if terms(list) < BANDED_TERMS && exchange.has_bands() => None,
            List::Local(_) => Some((list, exchange.part.me)),
            List::Remote(at) => Some((list, exchange.part.owner_of_rank(exchange.routes().rank_of(at)))),
        };
        let lists = Vec::from_iter(exchange.routes().longest.iter().filter_map(with_owner));
        // A list may be all self loops, which some sums leave out. It still needs the task that gives it its sum.
        let slices =
            lists.iter().map(|&(list, _)| terms(list).div_ceil(SLICE_TERMS).max(1)).max().unwrap_or(0);
        let empty = LongSum { sum: vec![0; exchange.width], checksum: 0 };
        let under_way = Mutex::new((vec![empty; lists.len()], slices));
        Self { exchange, asked, lists, slices, has_begun: false.into(), under_way, sums: OnceLock::new() }
    }

    pub fn tasks(&self) -> usize {
        self.slices.div_ceil(SLICES_A_TASK)
    }

    /// Posts the tasks, if all the lists' requests have come by now.
    pub fn begin_if_asked(&self, flow: &Flow) {
        let guard = lock(&self.under_way);
        if self.lists.iter().all(|&(_, owner)| self.asked.has_come(owner))
            && !self.has_begun.swap(true, SeqCst)
        {
            drop(guard);
            let task = |first| Task { position: AWAITED, kind: Kind::LongLists, numbers: [first, 0, 0] };
            flow.post((0..self.slices).step_by(SLICES_A_TASK).map(task));
        }
    }

    /// The first owned row, or list for another `owner`, that is one of them and has no sum yet.
    pub fn first_unsummed(&self, owner: Partition) -> usize {
        let pending = self.lists.iter().filter(|it| it.1 == owner && self.sums.get().is_none());
        pending.map(|&(List::Local(at) | List::Remote(at), _)| at).min().unwrap_or(usize::MAX)
    }

    /// A list's sum, if it is one of them.
    #[inline]
    pub fn sum_of(&self, list: List) -> Option<&LongSum> {
        let at = self.lists.iter().position(|it| it.0 == list)?;
        Some(&self.sums.get().expect("it was not ready before")[at])
    }

    /// Returns whether these were the last `slices`.
    fn add_slices(&self, RowBuffers { narrow, wide, .. }: &mut RowBuffers, slices: Range<usize>) -> bool {
        let (exchange, width) = (self.exchange, self.exchange.width);
        let (sums, mut checksums) = (&mut wide[..self.lists.len() * width], vec![0i64; self.lists.len()]);
        sums.fill(0);
        for slice in slices.clone() {
            for ((&(list, owner), sum), checksum) in
                self.lists.iter().zip(sums.chunks_mut(width)).zip(&mut checksums)
            {
                let ((lists, terms), requests) = (exchange.terms(list), &self.asked.by(owner));
                let [start, end] =
                    [slice, slice + 1].map(|cut| terms.start + terms.len() * cut / self.slices);
                let (request, ahead) = (requests.of(list), &mut Ahead::new(requests, end));
                let more = exchange.add_terms(sum, &mut narrow[..width], lists, start..end, request, ahead);
                *checksum = checksum.wrapping_add(more);
            }
        }
        let (totals, lacking) = &mut *lock(&self.under_way);
        for ((total, sum), checksum) in totals.iter_mut().zip(sums.chunks(width)).zip(checksums) {
            add(&mut total.sum, sum);
            total.checksum = total.checksum.wrapping_add(checksum);
        }
        *lacking -= slices.len();
        *lacking == 0 && self.sums.set(std::mem::take(totals)).is_ok()
    }
}

/// The leg of their tasks. Once they have their sums, it tells of each one's owner.
pub(super) struct Summing<'a>(pub &'a LongLists<'a>, pub &'a (dyn Fn(Partition) + Sync));

impl Leg for Summing<'_> {
    fn has(&self, kind: Kind) -> bool {
        kind == Kind::LongLists
    }

    fn frame_items(&self, _: &Piece) -> usize {
        unreachable!("it has no streams")
    }

    fn make(&self, _: &mut Workspace, _: &Piece, _: &mut [u32]) -> Result<Made> {
        unreachable!("it has no streams")
    }

    fn take(&self, _: &mut Workspace, _: &Piece, _: Frame) -> Result<()> {
        unreachable!("it has no streams")
    }

    fn run(&self, thread: &mut Thread, Task { numbers: [first, ..], .. }: Task) -> Result<()> {
        let Self(long, then) = self;
        if long.add_slices(&mut thread.workspace.buffers, first..long.slices.min(first + SLICES_A_TASK)) {
            long.lists.iter().for_each(|&(_, owner)| then(owner));
        }
        Ok(())
    }
}
