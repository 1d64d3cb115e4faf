//! What both ends of a link keep of each partial sum and total, so that the next layer's can travel as a difference from it.
//!
//! References carry no seals. If the two ends ever differ, a sum disagrees with the checksum that it came with.

use std::io;
use std::mem::take;
use std::sync::Mutex;

use stratum_base::{Partition, lock};
use stratum_kernels::Pages;
use stratum_kernels::packing::{Reference, reference_bytes};
use stratum_plan::Layout;

use crate::all_to_all::FrameId;
use crate::exchange::Exchange;
use crate::mirrors::Totals;
use crate::wanted::LastWanted;

/// A reference for each sum that this node sends, for each that it receives, and then likewise for totals.
pub(crate) struct References {
    bytes: Pages<i8>,
    /// The generation of the exchange that left them, and whether it had the lists against a directed graph's edges.
    /// Any other exchange starts from zeros, on all nodes alike.
    left_by: Option<(u64, bool)>,
    /// The eighths of a frame's partial sums that have one. They are its first.
    coded_eighths: usize,
    pub wanted: LastWanted,
}

/// The references of a frame's first rows. The default is for a frame that is not delta-coded.
#[derive(Default)]
pub(crate) struct Run<'a> {
    bytes: &'a mut [i8],
    bytes_each: usize,
    /// How many rows are delta-coded, with a reference or without.
    pub rows: usize,
}

/// One exchange's references, for its threads to take.
#[derive(Default)]
pub(crate) struct Dealt<'a> {
    /// Both are by partition and round.
    sent: Vec<Vec<Mutex<Run<'a>>>>,
    received: Vec<Vec<Mutex<Run<'a>>>>,
    /// Those between a relay and its mates: by lane, and then likewise.
    relayed: Vec<Vec<Vec<Mutex<Run<'a>>>>>,
}

impl References {
    pub fn new(layout: &Layout) -> io::Result<Self> {
        let bytes = layout.delta_width.map(|_| Pages::resident(layout.reference_bytes)).transpose()?;
        let wanted = LastWanted::new(layout.last_wanted_words)?;
        Ok(Self {
            bytes: bytes.unwrap_or_default(),
            left_by: None,
            coded_eighths: layout.coded_eighths,
            wanted,
        })
    }

    /// Their memory, for another use. The next exchange starts from zeros, so all replicas must do this together.
    pub fn forget(&mut self) -> &mut [u8] {
        self.left_by = Some((u64::MAX, false));
        bytemuck::cast_slice_mut(&mut self.bytes)
    }

    /// Those of an exchange's partial sums, and those of its `totals`.
    pub fn deal(
        &mut self,
        exchange @ &Exchange { replicas, part, round_tiles, .. }: &Exchange,
        totals: &Totals,
    ) -> [Dealt<'_>; 2] {
        let kind = (replicas.generation.number, exchange.edges.reversed && !part.dataset.meta().symmetric);
        if self.left_by.replace(kind).is_some_and(|before| before != kind) {
            self.bytes.fill(0);
        }
        let (mut rest, bytes_each) = (&mut self.bytes[..], reference_bytes(exchange.width));
        // `frames` gives the rows in each of a partition's.
        let mut deal = |eighths: usize, frames: &dyn Fn(Partition) -> Vec<usize>| {
            let mut run = |rows: usize| {
                let bytes = rest.split_off_mut(..rows * eighths / 8 * bytes_each);
                Mutex::new(Run { bytes: bytes.expect("the budget counts every row"), bytes_each, rows })
            };
            replicas.partitions().map(|other| frames(other).into_iter().map(&mut run).collect()).collect()
        };
        let sent = deal(self.coded_eighths, &|partition| {
            let lists = |round| exchange.lists_for(FrameId { partition, round }, round_tiles).len();
            (0..exchange.rounds_to(partition)).map(lists).collect()
        });
        let round_rows = round_tiles * part.tile_rows;
        let received = deal(self.coded_eighths, &|from| {
            let awaited = |first| {
                exchange.routes().awaited(from, first..part.owned_rows().min(first + round_rows)).len()
            };
            (0..part.owned_rows()).step_by(round_rows).map(awaited).collect()
        });
        let lanes = || replicas.mesh.racks.lanes(part.me);
        let relayed = Vec::from_iter(lanes().map(|partition| {
            deal(self.coded_eighths, &|mate| {
                let lists = |round| exchange.lists_for(FrameId { partition, round }, round_tiles);
                let rounds = 0..if replicas.is_mate(mate) { exchange.rounds_to(partition) } else { 0 };
                rounds.map(|round| exchange.routes().relayed(mate, lists(round)).len()).collect()
            })
        }));
        let of_totals = Dealt {
            sent: deal(8, &|to| totals.frames_to(to)),
            received: deal(8, &|from| totals.frames_from(from)),
            relayed: (0..lanes().count())
                .map(|lane| deal(8, &|mate| totals.frames_to_mate(lane, mate)))
                .collect(),
        };
        [Dealt { sent, received, relayed }, of_totals]
    }
}

impl<'a> Dealt<'a> {
    pub fn sent(&self, due: FrameId) -> Run<'a> {
        Self::take(&self.sent, due)
    }

    pub fn received(&self, due: FrameId) -> Run<'a> {
        Self::take(&self.received, due)
    }

    pub fn relayed(&self, lane: usize, due: FrameId) -> Run<'a> {
        self.relayed.get(lane).map_or_else(Run::default, |runs| Self::take(runs, due))
    }

    fn take(runs: &[Vec<Mutex<Run<'a>>>], FrameId { partition, round }: FrameId) -> Run<'a> {
        let run = runs.get(partition.index()).and_then(|frames| frames.get(round));
        run.map_or_else(Run::default, |run| take(&mut lock(run)))
    }
}

impl Run<'_> {
    #[inline]
    pub fn of(&mut self, sum: usize) -> Reference<'_> {
        self.bytes.get_mut(sum * self.bytes_each..(sum + 1) * self.bytes_each).filter(|it| !it.is_empty())
    }
}
