//! Among many partitions, a few *umpires* find all scales, each for a [group](super::panel) of owners.
//!
//! Exponents and scales are few bytes, but if every partition tells them to every other, they take two of an
//! exchange's four waits for all links, and a third of its packets. So a partition sends its exponents only to the
//! umpires, and has its scales from them, also for its own rows. See journal/packets-or-waits.md.

use std::ops::Range;
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_kernels::neighbours::Scale;
use stratum_wire::Way;

use super::Exchange;
use super::gather::Routing;
use super::panel::{Group, Panel};
use crate::flow::{Filling, Flow, Frame, Kind, Leg, Made, Piece, Stream, Task, Thread, URGENT, room_of};
use crate::seals::{Checksum, ensure_intact};
use crate::workers::Workspace;

const SCALES: &str = "the scales of sums over neighbours";

/// What a node keeps for them.
#[derive(Default)]
pub(crate) struct Umpires {
    /// For each direction that has routes of its own, with the generation that it is of.
    panels: [Option<(u64, Option<Panel>)>; 2],
    table: Vec<Scale>,
}

impl Umpires {
    /// Those of an exchange, unless owners are to find their own scales. All replicas must call it together.
    pub(super) fn of<'a>(&'a mut self, exchange: &'a Exchange<'a>) -> Result<Option<Umpiring<'a>>> {
        let &Exchange { replicas, part, edges, types, .. } = exchange;
        if exchange.sizes().umpired_exponents == 0 || edges.column_scales || replicas.mesh.racks.relays() {
            return Ok(None);
        }
        let (generation, way) = (replicas.generation.number, part.way(edges.reversed));
        let known = &mut self.panels[way];
        known.take_if(|(of, _)| *of != generation);
        if known.is_none() {
            *known = Some((generation, Panel::convene(exchange)?));
        }
        let Some((_, Some(panel))) = &*known else { return Ok(None) };
        let (own, planes) = (panel.group_of(part.me), 1 + usize::from(types.operand.is_rounded()));
        let mut starts = vec![0; replicas.partitions().len()];
        let rows = own.into_iter().flat_map(Group::owners).fold(0, |rows, owner| {
            starts[owner.index()] = rows;
            rows + panel.rows(owner, owner).len()
        });
        self.table.clear();
        self.table.reserve_exact(planes * rows);
        self.table.resize(planes * rows, Scale::default());
        let table = Mutex::new(Table { scales: &mut self.table, checksum: 0 });
        Ok(Some(Umpiring { exchange, panel, own, planes, starts, rows, table }))
    }

    /// The table of the last exchange, and the lists of rows.
    #[cfg(test)]
    pub fn buffers(&mut self) -> (&[Scale], impl Iterator<Item = &mut u32>) {
        (&self.table, self.panels.iter_mut().flatten().flat_map(|(_, it)| it).flat_map(Panel::words))
    }
}

/// The greatest exponent so far of each of a group's rows.
struct Table<'a> {
    scales: &'a mut [Scale],
    checksum: u32,
}

/// One exchange's. As a leg, it takes exponents to the umpires.
///
/// A stream has an item for each row that its partition has for a group's owners, in order.
pub(super) struct Umpiring<'a> {
    exchange: &'a Exchange<'a>,
    pub panel: &'a Panel,
    /// That of which this partition is the umpire.
    own: Option<Group>,
    /// Rounded rows are summed on a coarser scale. Frames and the table then have a second half, in which each row's
    /// owner says by how much.
    planes: usize,
    /// Where each owner's rows start in the table, and how many all are.
    starts: Vec<usize>,
    rows: usize,
    table: Mutex<Table<'a>>,
}

/// Cuts some `items` of a group's stream up by owner. Gives their places among that owner's, and among the `items`.
fn by_owner(
    group: Group,
    items: Range<usize>,
    count: impl Fn(Partition) -> usize,
) -> impl Iterator<Item = (Partition, Range<usize>, Range<usize>)> {
    let mut end = 0;
    group.owners().filter_map(move |owner| {
        let start = end;
        end += count(owner);
        let (from, to) = (start.max(items.start), end.min(items.end));
        (from < to).then(|| (owner, from - start..to - start, from - items.start..to - items.start))
    })
}

impl<'a> Umpiring<'a> {
    /// Sends this partition's exponents. An umpire returns once it has all its group's scales.
    pub fn find_scales(&self, flow: &Flow) -> Result<()> {
        self.begin(flow, Way::Out);
        flow.offer(self.with_umpires());
        flow.run(&[self])?;
        let Table { scales, checksum } = &mut *lock(&self.table);
        let (scales, steps) = scales.split_at_mut(self.rows);
        for (scale, &step) in scales.iter_mut().zip(&*steps) {
            *checksum = checksum.wrapping_add(scale.raise(scale.coarsened(step)));
        }
        Ok(())
    }

    /// The leg that fills the `rooms` of all owners, and has `then` told of each that is whole.
    pub fn tell<'t, 'r>(
        &'t self,
        flow: &Flow,
        rooms: &'t [Filling<'r, Scale>],
        checksum: &'t Checksum,
        then: &'t (dyn Fn(Partition) + Sync),
    ) -> Verdicts<'t, 'r, 'a> {
        self.begin(flow, Way::In);
        flow.offer(self.as_umpire());
        Verdicts { umpiring: self, rooms, checksum, then }
    }

    pub fn verify(&self) -> Result<()> {
        let Table { scales, checksum } = &*lock(&self.table);
        self.panel.verify()?;
        ensure_intact(checksum::bytes(scales) == *checksum, SCALES)
    }

    /// Declares the streams that go one `way` between here and the umpires, and an umpire's own, which go the other.
    fn begin(&self, flow: &Flow, way: Way) {
        let other = if way == Way::Out { Way::In } else { Way::Out };
        self.with_umpires().for_each(|(stream, items)| flow.declare(way, stream, items, URGENT));
        self.as_umpire().for_each(|(stream, items)| flow.declare(other, stream, items, URGENT));
        flow.post(self.own.map(|_| Task { position: URGENT + 1, kind: Kind::Umpired, numbers: [0; 3] }));
        flow.has_work_for(self.as_umpire().count());
    }

    fn rows_here(&self, owner: Partition) -> usize {
        self.exchange.rows_for(owner).len()
    }

    /// The streams between this partition and the other umpires, with their lengths.
    fn with_umpires(&self) -> impl Iterator<Item = (Stream, usize)> {
        self.panel.groups.iter().filter(|&&group| Some(group) != self.own).map(|group| {
            let stream = Stream { kind: Kind::Umpired, owner: group.umpire(), peer: group.umpire() };
            (stream, group.owners().map(|owner| self.rows_here(owner)).sum())
        })
    }

    /// Those that it has as an umpire.
    fn as_umpire(&self) -> impl Iterator<Item = (Stream, usize)> {
        self.own.into_iter().flat_map(move |group| {
            self.exchange.replicas.others().map(move |peer| {
                let stream = Stream { kind: Kind::Umpired, owner: group.umpire(), peer };
                (stream, group.owners().map(|owner| self.panel.rows(owner, peer).len()).sum())
            })
        })
    }

    /// An umpire's dealings with itself, in pieces of at `most` so many items.
    fn own_pieces(&self, most: usize) -> impl Iterator<Item = Piece> {
        let (me, owners) = (self.exchange.part.me, self.own.into_iter().flat_map(Group::owners));
        let all = owners.map(|owner| self.rows_here(owner)).sum();
        let stream = Stream { kind: Kind::Umpired, owner: me, peer: me };
        (0..all).step_by(most).map(move |first| Piece { stream, items: first..all.min(first + most) })
    }

    fn group(&self, piece: &Piece) -> Group {
        self.panel.group_of(piece.stream.owner).expect("its stream was declared")
    }

    /// The places in the table of a piece's items, with those in its frame. Only a flipped bit puts one out of bounds.
    fn places(&self, piece: &Piece) -> impl Iterator<Item = (usize, usize)> {
        let (peer, last) = (piece.stream.peer, self.rows.saturating_sub(1));
        let parts =
            by_owner(self.group(piece), piece.items.clone(), move |it| self.panel.rows(it, peer).len());
        parts.flat_map(move |(owner, rows, at)| {
            let start = self.starts[owner.index()];
            self.panel.rows(owner, peer)[rows].iter().map(move |&row| last.min(start + row as usize)).zip(at)
        })
    }

    /// Fills a `frame` with the exponents here. Returns its checksum.
    fn fit(&self, piece: &Piece, frame: &mut [Scale]) -> u32 {
        let exchange @ &Exchange { part, op, edges, types, .. } = self.exchange;
        let ((exponents, steps), mut checksum) = (frame.split_at_mut(piece.items.len()), 0u32);
        steps.fill(Scale::default());
        for (owner, rows, at) in by_owner(self.group(piece), piece.items.clone(), |it| self.rows_here(it)) {
            let first = exchange.rows_for(owner).start;
            let fitted =
                exchange.fit_rows(&mut exponents[at.clone()], owner, first + rows.start..first + rows.end);
            checksum = checksum.wrapping_add(fitted);
            let Some(bits) = types.operand.bits().filter(|_| owner == part.me) else { continue };
            for (step, vertex) in steps[at].iter_mut().zip(&part.vertices[rows]) {
                let coarser = Scale::default().for_rounded(bits, op.rounding_degree(edges.degree(vertex)));
                checksum = checksum.wrapping_add(step.raise(coarser));
            }
        }
        checksum
    }

    fn raise(&self, piece: &Piece, frame: &[Scale]) {
        let Table { scales, checksum } = &mut *lock(&self.table);
        for (table, theirs) in scales.chunks_mut(self.rows.max(1)).zip(frame.chunks(piece.items.len())) {
            let raised = |sum: u32, (row, at): (usize, usize)| sum.wrapping_add(table[row].raise(theirs[at]));
            *checksum = self.places(piece).fold(*checksum, raised);
        }
    }

    /// Fills a `frame` with the scales that a partition needs. Returns its checksum.
    fn look_up(&self, piece: &Piece, frame: &mut [Scale]) -> u32 {
        let table = lock(&self.table);
        frame.fill(Scale::default());
        self.places(piece).fold(0u32, |sum, (row, at)| sum.wrapping_add(frame[at].raise(table.scales[row])))
    }
}

impl Leg for Umpiring<'_> {
    fn has(&self, kind: Kind) -> bool {
        kind == Kind::Umpired
    }

    fn frame_items(&self, _: &Piece) -> usize {
        self.exchange.replicas.workers.frame_bytes / self.planes
    }

    fn make(&self, _: &mut Workspace, piece: &Piece, room: &mut [u32]) -> Result<Made> {
        let frame = room_of(room, self.planes * piece.items.len());
        let checksum = self.fit(piece, frame);
        Ok(Made::plain(frame, checksum))
    }

    fn take(&self, _: &mut Workspace, piece: &Piece, frame: Frame) -> Result<()> {
        frame.read(self.planes * piece.items.len(), |theirs| {
            self.raise(piece, theirs);
            Ok(())
        })
    }

    fn run(&self, thread: &mut Thread, _: Task) -> Result<()> {
        let room = &mut thread.workspace.buffers.frame;
        self.own_pieces(size_of_val(&room[..]) / self.planes).try_for_each(|piece| {
            let frame = room_of(room, self.planes * piece.items.len());
            let checksum = self.fit(&piece, frame);
            self.raise(&piece, frame);
            ensure_intact(checksum::bytes(frame) == checksum, SCALES)
        })
    }
}

/// The leg that brings scales from the umpires.
pub(super) struct Verdicts<'t, 'r, 'a> {
    umpiring: &'t Umpiring<'a>,
    /// By owner.
    rooms: &'t [Filling<'r, Scale>],
    /// Of all that is put there.
    checksum: &'t Checksum,
    then: &'t (dyn Fn(Partition) + Sync),
}

impl Verdicts<'_, '_, '_> {
    fn deal(&self, piece: &Piece, scales: &[Scale]) -> Result<()> {
        let group = self.umpiring.group(piece);
        self.checksum.add(checksum::bytes(scales));
        for (owner, rows, at) in by_owner(group, piece.items.clone(), |it| self.umpiring.rows_here(it)) {
            let copy = |into: &mut [Scale]| {
                into.copy_from_slice(&scales[at]);
                Ok(())
            };
            if self.rooms[owner.index()].fill(rows, copy)? {
                (self.then)(owner);
            }
        }
        Ok(())
    }
}

impl Leg for Verdicts<'_, '_, '_> {
    fn has(&self, kind: Kind) -> bool {
        kind == Kind::Umpired
    }

    fn frame_items(&self, _: &Piece) -> usize {
        self.umpiring.exchange.replicas.workers.frame_bytes
    }

    fn make(&self, _: &mut Workspace, piece: &Piece, room: &mut [u32]) -> Result<Made> {
        let frame = room_of(room, piece.items.len());
        let checksum = self.umpiring.look_up(piece, frame);
        Ok(Made::plain(frame, checksum))
    }

    fn take(&self, _: &mut Workspace, piece: &Piece, frame: Frame) -> Result<()> {
        frame.read(piece.items.len(), |scales| self.deal(piece, scales))
    }

    fn run(&self, thread: &mut Thread, _: Task) -> Result<()> {
        let room = &mut thread.workspace.buffers.frame;
        self.umpiring.own_pieces(size_of_val(&room[..])).try_for_each(|piece| {
            let frame = room_of(room, piece.items.len());
            let checksum = self.umpiring.look_up(&piece, frame);
            self.deal(&piece, frame)?;
            ensure_intact(checksum::bytes(frame) == checksum, SCALES)
        })
    }
}
