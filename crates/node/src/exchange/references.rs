//! What both ends of a link keep of each partial sum and total, so that the next layer's can travel as a difference from it.
//!
//! References carry no seals. If the two ends ever differ, a sum disagrees with the checksum that it came with.

use std::collections::BTreeMap;
use std::io;
use std::sync::Mutex;

use stratum_base::lock;
use stratum_kernels::Pages;
use stratum_kernels::packing::{Reference, reference_bytes};
use stratum_plan::Layout;
use stratum_wire::Way;

use super::Exchange;
use super::wanted::LastWanted;
use crate::flow::{Kind, Piece, Stream};

/// A reference for each sum and each total that this node sends or receives, stream by stream.
pub(crate) struct References {
    bytes: Pages<i8>,
    /// The generation of the exchange that left them, and whether it had the lists against a directed graph's edges.
    /// Any other exchange starts from zeros, on all nodes alike.
    left_by: Option<(u64, bool)>,
    /// The eighths of a stream's partial sums that have one. They are its first.
    coded_eighths: usize,
    pub(super) wanted: LastWanted,
}

/// The references of a frame's first rows. The default is for a frame that is not delta-coded.
#[derive(Default)]
pub(super) struct Run<'a> {
    bytes: &'a mut [i8],
    bytes_each: usize,
    /// How many rows are delta-coded, with a reference or without.
    pub rows: usize,
}

/// The references of some consecutive items of a stream, with the number of the first.
type Stretch<'a> = (usize, &'a mut [i8]);

/// One exchange's references, for its threads to take.
#[derive(Default)]
pub(super) struct Dealt<'a> {
    bytes_each: usize,
    /// Those that no frame has had. Frames take them nearly in order, so a stream has few stretches.
    left: BTreeMap<(Way, Stream), Mutex<Vec<Stretch<'a>>>>,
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

    /// Those of an exchange's `streams`, which have so many items, and the columns that were wanted just before. The next
    /// layer's streams must be the same, in the same order.
    pub(super) fn deal(
        &mut self,
        exchange @ &Exchange { replicas, part, .. }: &Exchange,
        streams: impl Iterator<Item = (Way, Stream, usize)>,
    ) -> (Dealt<'_>, Option<&[u32]>) {
        let kind = (replicas.generation.number, exchange.edges.reversed && !part.dataset.meta().symmetric);
        if self.left_by.replace(kind).is_some_and(|before| before != kind) {
            self.bytes.fill(0);
        }
        let (mut rest, bytes_each) = (&mut self.bytes[..], reference_bytes(exchange.width));
        let each = streams.filter(|&(.., items)| items > 0).map(|(way, stream, items)| {
            let coded = if stream.kind == Kind::Partial { items * self.coded_eighths / 8 } else { items };
            let bytes = rest.split_off_mut(..coded * bytes_each).expect("the budget counts every row");
            ((way, stream), Mutex::new(vec![(0, bytes)]))
        });
        (Dealt { bytes_each, left: each.collect() }, self.wanted.before(exchange))
    }
}

impl<'a> Dealt<'a> {
    pub fn take(&self, way: Way, Piece { stream, items }: &Piece) -> Run<'a> {
        let Some(left) = self.left.get(&(way, *stream)) else { return Run::default() };
        let (mut left, bytes_each) = (lock(left), self.bytes_each);
        let holds =
            |(first, bytes): &Stretch| (*first..first + bytes.len() / bytes_each).contains(&items.start);
        let Some((first, bytes)) = left.iter().position(holds).map(|at| left.swap_remove(at)) else {
            return Run { rows: items.len(), ..Run::default() };
        };
        let (before, rest) = bytes.split_at_mut((items.start - first) * bytes_each);
        let (bytes, after) = rest.split_at_mut(rest.len().min(items.len() * bytes_each));
        left.extend([(first, before), (items.end, after)].into_iter().filter(|(_, bytes)| !bytes.is_empty()));
        Run { bytes, bytes_each, rows: items.len() }
    }
}

impl Run<'_> {
    #[inline]
    pub fn of(&mut self, sum: usize) -> Reference<'_> {
        self.bytes.get_mut(sum * self.bytes_each..(sum + 1) * self.bytes_each).filter(|it| !it.is_empty())
    }
}
