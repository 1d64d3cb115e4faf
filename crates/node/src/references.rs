//! What both ends of a link keep of each partial sum, so that the next layer's can travel as a difference from it.
//!
//! Sums that stay in a rack which relays have none.
//!
//! References carry no seals. If the two ends ever differ, a sum disagrees with the checksum that it came with.

use std::io;
use std::mem::take;
use std::sync::Mutex;

use stratum_base::lock;
use stratum_kernels::Pages;
use stratum_kernels::packing::{Reference, reference_bytes};
use stratum_plan::Layout;

use crate::all_to_all::FrameId;
use crate::exchange::Exchange;

/// A reference for each sum that this node sends, and then for each that it receives.
pub(crate) struct References {
    bytes: Pages<i8>,
    /// The generation of the exchange that left them, and whether it had the lists against a directed graph's edges.
    /// Any other exchange starts from zeros, on all nodes alike.
    left_by: Option<(u64, bool)>,
    coded_eighths: usize,
}

/// The references of consecutive sums. The default is for sums that have none.
#[derive(Default)]
pub(crate) struct Run<'a> {
    bytes: &'a mut [i8],
    bytes_each: usize,
    /// The eighths of a frame's sums that have one. They are its first.
    coded_eighths: usize,
}

/// One exchange's references, for its threads to take.
#[derive(Default)]
pub(crate) struct Dealt<'a> {
    /// Both are by partition and round.
    sent: Vec<Vec<Mutex<Run<'a>>>>,
    received: Vec<Vec<Mutex<Run<'a>>>>,
}

impl References {
    pub fn new(layout: &Layout) -> io::Result<Self> {
        let bytes = layout.delta_width.map(|_| Pages::resident(layout.reference_bytes)).transpose()?;
        Ok(Self { bytes: bytes.unwrap_or_default(), left_by: None, coded_eighths: layout.coded_eighths })
    }

    pub fn deal(&mut self, exchange @ &Exchange { replicas, part, round_tiles, .. }: &Exchange) -> Dealt<'_> {
        let kind = (replicas.generation.number, exchange.edges.reversed && !part.dataset.meta().symmetric);
        if self.left_by.replace(kind).is_some_and(|before| before != kind) {
            self.bytes.fill(0);
        }
        let mut rest = Run {
            bytes: &mut self.bytes,
            bytes_each: reference_bytes(exchange.width),
            coded_eighths: self.coded_eighths,
        };
        let sent = Vec::from_iter(replicas.partitions().map(|partition| {
            let lists = |round| exchange.lists_for(FrameId { partition, round }, round_tiles).len();
            let is_coded = replicas.deals_with(partition) && !replicas.is_mate(partition);
            let lists = |round| if is_coded { lists(round) } else { 0 };
            Vec::from_iter((0..exchange.rounds_to(partition)).map(|round| rest.take(lists(round)).into()))
        }));
        let round_rows = round_tiles * part.tile_rows;
        let received = replicas.partitions().map(|from| {
            let awaited = |first| {
                exchange.routes().awaited(from, first..part.owned_rows().min(first + round_rows)).len()
            };
            let awaited = |first| if replicas.is_mate(from) { 0 } else { awaited(first) };
            (0..part.owned_rows()).step_by(round_rows).map(|first| rest.take(awaited(first)).into()).collect()
        });
        Dealt { sent, received: received.collect() }
    }
}

impl<'a> Dealt<'a> {
    pub fn sent(&self, due: FrameId) -> Run<'a> {
        Self::take(&self.sent, due)
    }

    pub fn received(&self, due: FrameId) -> Run<'a> {
        Self::take(&self.received, due)
    }

    fn take(runs: &[Vec<Mutex<Run<'a>>>], FrameId { partition, round }: FrameId) -> Run<'a> {
        runs.get(partition.index()).map_or_else(Run::default, |frames| take(&mut lock(&frames[round])))
    }
}

impl Run<'_> {
    /// Splits off those of the first so many sums.
    fn take(&mut self, sums: usize) -> Self {
        let bytes = self.bytes.split_off_mut(..sums * self.coded_eighths / 8 * self.bytes_each);
        Self { bytes: bytes.expect("the budget counts every sum"), ..*self }
    }

    /// How many sums have one.
    pub fn count(&self) -> usize {
        self.bytes.len().checked_div(self.bytes_each).unwrap_or(0)
    }

    #[inline]
    pub fn of(&mut self, sum: usize) -> Reference<'_> {
        self.bytes.get_mut(sum * self.bytes_each..(sum + 1) * self.bytes_each).filter(|it| !it.is_empty())
    }
}
