//! A layer's exchange: one exact sum over neighbours, across all of a stage's partitions.
//!
//! 1. Owners learn how large their vertices' terms are, wherever those are summed, and choose the scales.
//! 2. They send their *requests* to the partitions that sum for them: the scale, and the columns that they want.
//! 3. Those send integer partial sums, packed, and the owners add them up.
//! 4. Owners send their hubs' totals to the mirrors.

use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Result, ensure};
use bytemuck::Pod;
use stratum_base::{Corrupt, Partition, lock, progress};
use stratum_kernels::neighbours::{self as sums, NARROW_TERMS, Scale, Sources};
use stratum_kernels::packing::{Packer, Wanted};
use stratum_kernels::{checksum, int8, scaled};
use stratum_model::twice::{digest, twice};
use stratum_model::{Edges, Type, Types};

use crate::all_to_all::{FrameId, Made, Turns};
use crate::collective::{Replicas, split};
use crate::formulas::Formulated;
use crate::long_lists::LongSum;
use crate::messages::Messages;
use crate::part::Part;
use crate::pool::Matrix;
use crate::references::{Dealt, References, Run};
use crate::routes::{List, Lists, Routes};
use crate::seals::{Blocks, Checksum, Checksummed};
use crate::workers::{FrameBuffers, Workspace};

/// The rows in a round of scales, for each of up to eight partitions. They take a byte each, and for fewer it does not
/// pay to wake a thread or to send a frame.
const SCALE_ROUND_ROWS: usize = 4096;

/// How many sums ahead the total that one goes to is asked for.
const ROWS_AHEAD: usize = 3;

/// The words in the widest register.
const MOST_LANES: usize = 16;

/// Room for the scales of every sum that is made here.
pub(crate) struct Scales {
    owned: Vec<Scale>,
    remote: Vec<Scale>,
}

impl Scales {
    pub fn new(part: &Part, scales_a_row: usize) -> Self {
        let remote = part.routes(false).rows_out().max(part.routes(true).rows_out());
        let [owned, remote] =
            [part.owned_rows(), remote].map(|rows| vec![Scale::default(); rows * scales_a_row]);
        Self { owned, remote }
    }
}

/// How a vertex wants its sum made.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    /// One for the whole row, or one for each column.
    scales: &'a [Scale],
    wanted: Wanted<'a>,
}

/// Every list's request. Each pair is for the local lists and for the remote ones.
pub(crate) struct Requests<'a> {
    scales: [&'a [Scale]; 2],
    scales_a_row: usize,
    wanted: Option<[&'a [u32]; 2]>,
    wanted_words: usize,
}

impl Requests<'_> {
    #[inline]
    pub fn of(&self, list: List) -> Request<'_> {
        let (side, at) = match list {
            List::Local(row) => (0, row),
            List::Remote(list) => (1, list),
        };
        Request {
            scales: &self.scales[side][at * self.scales_a_row..][..self.scales_a_row],
            wanted: self.wanted.map(|bits| &bits[side][at * self.wanted_words..][..self.wanted_words]),
        }
    }
}

/// One aggregation of `x`.
pub(crate) struct Exchange<'a> {
    pub replicas: Replicas<'a>,
    pub part: &'a Part,
    pub round_tiles: usize,
    pub edges: Edges,
    pub width: usize,
    /// What the rows of `x` are, and those of the result.
    pub types: Types,
    pub x: &'a [f32],
    /// The greatest magnitude in each row of `x`, or with attention in each head's part of it.
    pub peaks: &'a [f32],
    /// A bit for each entry of the result that is wanted, unless all are. The others are zero, and never travel.
    pub wanted: Option<&'a [u32]>,
    /// What its partial sums are delta-coded against, if they are.
    pub references: Option<&'a Mutex<References>>,
    /// What makes the terms, unless they are rows of `x`.
    pub messages: Option<Messages<'a>>,
    /// Likewise. Its sums always have a scale for each column.
    pub formula: Option<Formulated<'a>>,
}

impl Exchange<'_> {
    /// Fills `out`, mirrors' rows included. No row of `x` leaves this node. `told` is room for others' wanted columns.
    pub fn run(&self, out: &mut Matrix, scales: &mut Scales, told: &mut [f32]) -> Result<()> {
        let [mut owned, mirrors] = out.sides();
        self.sum_owned(owned.reborrow(), scales, told, |_, _, _| Ok(()))?;
        self.fill_mirrors(owned.rows, mirrors)
    }

    /// Fills and seals the owned rows. As each round of them is finished, `then` gets it with the number of its first.
    pub fn sum_owned<'o>(
        &self,
        owned: Blocks<'o>,
        scales: &mut Scales,
        told: &mut [f32],
        then: impl Fn(&mut Workspace, usize, Blocks<'o>) -> Result<()> + Sync,
    ) -> Result<()> {
        let (scales_a_row, wanted_words) = (self.scales_a_row(), self.width.div_ceil(32));
        let own_scales = self.find_scales(&mut scales.owned[..self.part.owned_rows() * scales_a_row])?;
        let told_scales = self.tell(own_scales.values, scales_a_row, &mut scales.remote)?;
        let told = bytemuck::cast_slice_mut(told);
        let told_wanted = self.wanted.map(|own| self.tell(own, wanted_words, told)).transpose()?;
        let requests = &Requests {
            scales: [own_scales.values, told_scales.values],
            scales_a_row,
            wanted: self.wanted.zip(told_wanted.as_ref()).map(|(own, told)| [own, told.values]),
            wanted_words,
        };
        let long = &self.sum_long_lists(requests)?;

        let round_rows = self.round_tiles * self.part.tile_rows;
        let mut references = self.references.map(lock);
        let references = references.as_mut().map_or_else(Dealt::default, |it| it.deal(self));
        self.replicas.all_to_all(
            |to| self.rounds_to(to),
            |buffers, due| self.make_frame(buffers, due, requests, long, references.sent(due)),
            owned.runs(self.round_tiles).enumerate(),
            |workspace, (round, mut out), turns| {
                let (first, references) = (round * round_rows, references.received(round));
                self.finish_round(workspace, first, &mut out, (requests, long, references), turns)?;
                then(workspace, first, out)
            },
        )?;
        told_wanted.iter().try_for_each(|wanted| wanted.verify("the columns that neighbours want"))?;
        [own_scales, told_scales]
            .iter()
            .try_for_each(|scales| scales.verify("the scales of sums over neighbours"))
    }

    fn scales_a_row(&self) -> usize {
        if self.edges.column_scales { self.width } else { 1 }
    }

    /// Each owner learns the coarsest scale that any partition needs for each of its vertices.
    fn find_scales<'g>(&self, scales: &'g mut [Scale]) -> Result<Checksummed<'g, Scale>> {
        let (routes, each) = (self.routes(), self.scales_a_row());
        let rows = SCALE_ROUND_ROWS * self.replicas.partitions().len().clamp(2, 8);
        let tiles = if each == 1 { rows.div_ceil(self.part.tile_rows) } else { self.round_tiles };
        let (round_rows, checksum) = (tiles * self.part.tile_rows, Checksum::default());
        self.replicas.all_to_all(
            |to| self.part.ranks_of(to).len().div_ceil(tiles),
            |buffers, due| {
                let lists = self.lists_for(due, tiles);
                let frame = buffers.frame_of(lists.len() * each);
                let fitted = frame
                    .chunks_exact_mut(each)
                    .zip(lists)
                    .map(|(scales, list)| self.fit_scales(scales, &routes.remote, routes.remote.terms(list)));
                let check = fitted.fold(0, u32::wrapping_add);
                Made::plain(frame, check)
            },
            scales.chunks_mut(round_rows * each).enumerate(),
            |Workspace { buffers, .. }, (round, scales), turns| {
                let rows = round * round_rows..round * round_rows + scales.len() / each;
                let fitted = rows
                    .clone()
                    .zip(scales.chunks_exact_mut(each))
                    .map(|(row, scales)| self.fit_scales(scales, &routes.local, self.local_terms(row)));
                let mut check = fitted.fold(0, u32::wrapping_add);
                for turn in turns {
                    let awaited = routes.awaited(turn.partition, rows.clone());
                    turn.receive(buffers.frame_of(awaited.len() * each), |theirs| {
                        for (sum, theirs) in awaited.iter().zip(theirs.chunks_exact(each)) {
                            let own = scales[(sum.row() - rows.start) * each..].iter_mut().zip(theirs);
                            check = own
                                .fold(check, |check, (own, &theirs)| check.wrapping_add(own.raise(theirs)));
                        }
                    })?;
                }
                if self.types.operand == Type::Int8 {
                    for (scale, vertex) in scales.iter_mut().zip(&self.part.vertices[rows]) {
                        let degree = self.edges.degree(vertex);
                        let degree = self.messages.map_or(degree, |it| it.op.rounding_degree(degree));
                        check += scale.raise(scale.for_bytes(degree));
                    }
                }
                checksum.add(check);
                Ok(())
            },
        )?;
        Ok(Checksummed { values: scales, checksum: checksum.total() })
    }

    /// Each owner tells `width` numbers of each vertex's to the partitions that sum for the vertex.
    pub fn tell<'t, T: Pod + Send + Sync>(
        &self,
        owned: &[T],
        width: usize,
        room: &'t mut [T],
    ) -> Result<Checksummed<'t, T>> {
        let (routes, partitions, rows) = (self.routes(), self.replicas.partitions(), self.part.owned_rows());
        let awaited: Vec<_> = partitions.clone().map(|from| routes.awaited(from, 0..rows)).collect();
        let lists = partitions.map(|owner| routes.lists_for(self.part.ranks_of(owner)).len());
        let (told, checksum) = (&mut room[..routes.remote.len() * width], Checksum::default());
        self.replicas.deliver(
            width,
            |to| awaited[to.index()].len(),
            |to, index| &owned[awaited[to.index()][index].row() * width..][..width],
            split(told, lists.map(|lists| lists * width)),
            |rows| checksum.add(checksum::bytes(rows)),
        )?;
        Ok(Checksummed { values: told, checksum: checksum.total() })
    }

    fn make_frame(
        &self,
        FrameBuffers { frame, narrow, wide }: &mut FrameBuffers,
        due: FrameId,
        requests: &Requests,
        long: &[LongSum],
        mut references: Run,
    ) -> Made {
        let (to, lists, due) = (due.partition, &self.routes().remote, self.lists_for(due, self.round_tiles));
        if due.is_empty() {
            return Made::sealed::<u8>(&[]);
        }
        let (narrow, wide) = (&mut narrow[..self.width], &mut wide[..self.width]);
        let (mut packer, mut check) = (self.packer(frame, to), 0i64);
        for (at, list) in due.enumerate() {
            let (terms, request) = (lists.terms(list), requests.of(List::Remote(list)));
            if terms.len() > NARROW_TERMS {
                check = check.wrapping_add(self.wide_sum(wide, narrow, List::Remote(list), request, long));
                packer.put_wide(wide, request.wanted);
            } else {
                check = check.wrapping_add(self.narrow_sum(narrow, lists, terms, request));
                packer.put(narrow, request.wanted, references.of(at));
            }
        }
        Made::sealed(packer.finish(check))
    }

    /// Narrow totals build up in place in `out` if it is float32, and all others aside. Integer sums are exact, so
    /// the totals' checksum must be the sum of their parts', or a bit has flipped on the way.
    fn finish_round(
        &self,
        Workspace { buffers: FrameBuffers { frame, narrow: spare, wide }, totals, .. }: &mut Workspace,
        first: usize,
        out: &mut Blocks,
        (requests, long, mut references): (&Requests, &[LongSum], Run),
        turns: Turns,
    ) -> Result<()> {
        let (routes, width, words) = (self.routes(), self.width, self.types.result.words(self.width));
        let (rows, request) =
            (first..first + out.rows.len() / words, |at| requests.of(List::Local(first + at)));
        let mut wide = wide.chunks_exact_mut(width);
        let mut wide: Vec<_> =
            rows.clone().map(|row| self.is_wide(row).then(|| wide.next()).flatten()).collect();
        let mut check = 0i64;
        let in_place = self.types.result == Type::Float32;
        out.overwrite(words, |at, row| {
            if !in_place {
                scaled::fetch(totals, at + ROWS_AHEAD, width);
            }
            let narrow =
                bytemuck::cast_slice_mut(if in_place { row } else { &mut totals[at * width..][..width] });
            check = check.wrapping_add(match &mut wide[at] {
                Some(wide) => self.wide_sum(wide, narrow, List::Local(first + at), request(at), long),
                None => self.narrow_sum(narrow, &routes.local, self.local_terms(first + at), request(at)),
            });
        })?;
        let narrow: &mut [i32] = bytemuck::cast_slice_mut(if in_place { out.rows } else { totals });
        for turn in turns {
            let awaited = routes.awaited(turn.partition, rows.clone());
            let Some((mut frame, theirs)) = turn.receive_packed(frame, awaited.len())? else { continue };
            let mut references = references.take(awaited.len());
            for (index, sum) in awaited.iter().enumerate().rev() {
                scaled::fetch(narrow, awaited[index.saturating_sub(ROWS_AHEAD)].row() - first, width);
                let (at, reference) = (sum.row() - first, references.of(index));
                match &mut wide[at] {
                    Some(wide) => frame.add_to_wide(wide, sum.is_wide(), request(at).wanted, reference),
                    None => frame.add_to(&mut narrow[at * width..][..width], request(at).wanted, reference),
                }
            }
            check = check.wrapping_add(theirs);
        }
        // Each row is finished twice, from integers that the first time must leave as they are.
        let (spare, mut begun): (&mut [f32], _) = (bytemuck::cast_slice_mut(&mut spare[..width]), None);
        out.fill_and_seal(words, |at, row| {
            let is_second = begun.replace(at) == Some(at);
            let Request { scales, wanted } = request(at);
            let finish = |floats: &mut [f32]| {
                let checksum = match &wide[at] {
                    Some(wide) => sums::finish_wide(floats, wide, scales),
                    None => sums::finish_narrow(floats, scales),
                };
                // Zero times such a unit is not zero.
                if wanted.is_some() && !scales.iter().all(|scale| scale.is_finite()) {
                    sums::keep(bytemuck::cast_slice_mut(floats), wanted);
                }
                checksum
            };
            let found = if in_place {
                if is_second {
                    row.copy_from_slice(spare)
                } else {
                    spare.copy_from_slice(row)
                }
                finish(row)
            } else if wide[at].is_none() && !self.edges.column_scales && scales[0].is_finite() {
                int8::finish_sum(row, bytemuck::cast_slice(&totals[at * width..][..width]), scales[0])
            } else {
                spare.copy_from_slice(&totals[at * width..][..width]);
                let checksum = finish(spare);
                int8::quantize(row, spare, width);
                checksum
            };
            check = check.wrapping_sub(if is_second { found } else { 0 });
        });
        ensure!(
            check == 0,
            Corrupt("a sum over neighbours disagrees with the checksums of its parts".into())
        );
        Ok(())
    }

    /// Has `fill` make `out` twice, and returns the checksum that it gave the second time. A difference ends the
    /// generation. This is for what builds up in memory, or from messages and factors that pass through it.
    pub fn fill_twice<T: Pod, C: Default>(&self, out: &mut [T], mut fill: impl FnMut(&mut [T]) -> C) -> C {
        let mut checksum = C::default();
        let outcome = twice("a vertex's messages", |_| {
            checksum = fill(out);
            Ok(digest(0, out))
        });
        outcome.unwrap_or_else(|error| self.replicas.generation.fail(&error));
        checksum
    }

    /// Sets `sum`, and returns its checksum.
    fn narrow_sum(&self, sum: &mut [i32], lists: &Lists, terms: Range<usize>, request: Request) -> i64 {
        // Such a sum stays in registers until it has its checksum.
        if self.is_plain() && !self.edges.column_scales && self.width.is_multiple_of(MOST_LANES) {
            return self.narrow_sum_once(sum, lists, terms, request);
        }
        self.fill_twice(sum, |sum| self.narrow_sum_once(sum, lists, terms.clone(), request))
    }

    /// A term that is not finite would overflow its bits. Its scale alone makes the result NaN, so the sum is zero.
    fn narrow_sum_once(&self, sum: &mut [i32], lists: &Lists, terms: Range<usize>, request: Request) -> i64 {
        let (rows, list, scale) = (self.x, &lists.sources[..], request.scales[0]);
        match (self.is_plain(), self.types.operand) {
            _ if self.edges.column_scales => {
                sum.fill(0);
                self.column_terms(lists, terms, |terms| terms.add_to(sum, request.scales));
                let each = sum.iter_mut().zip(request.scales);
                each.for_each(|(sum, scale)| *sum = if scale.is_finite() { *sum } else { 0 });
            }
            _ if !scale.is_finite() => sum.fill(0),
            (true, Type::Float32) => return Sources { rows, list }.sum(sum, terms, scale, request.wanted),
            (true, Type::Int8) => return Sources { rows, list }.sum_bytes(sum, terms, scale, request.wanted),
            (false, _) => self.scaled_sum(sum, lists, terms, scale),
        }
        sums::keep(sum, request.wanted)
    }

    /// Sets `sum`, from among the `long` ones if it is there, and returns its checksum.
    fn wide_sum(
        &self,
        sum: &mut [i64],
        narrow: &mut [i32],
        list: List,
        request: Request,
        long: &[LongSum],
    ) -> i64 {
        if let Some(made) = long.iter().find(|made| made.list == list) {
            sum.copy_from_slice(&made.sum);
            return made.checksum;
        }
        let (lists, terms) = self.terms(list);
        sum.fill(0);
        self.add_terms(sum, narrow, lists, terms, request)
    }

    /// Adds to `sum`, a narrow sum at a time, and returns the checksum of what it added.
    pub fn add_terms(
        &self,
        sum: &mut [i64],
        narrow: &mut [i32],
        lists: &Lists,
        terms: Range<usize>,
        request: Request,
    ) -> i64 {
        terms.clone().step_by(NARROW_TERMS).fold(0, |check: i64, start| {
            let more = self.narrow_sum(narrow, lists, start..terms.end.min(start + NARROW_TERMS), request);
            sums::add_to_wide(sum, narrow);
            progress::note();
            check.wrapping_add(more)
        })
    }

    /// Sets a list's scales to the finest that hold its terms, and returns their checksum.
    #[inline]
    fn fit_scales(&self, scales: &mut [Scale], lists: &Lists, terms: Range<usize>) -> u32 {
        if self.is_plain() && !self.edges.column_scales {
            let each = lists.sources[terms].iter().map(|&source| Scale::holding(self.peaks[source as usize]));
            let coarsest = each.max().unwrap_or_default();
            scales[0] = coarsest;
            return bytemuck::cast::<_, u8>(coarsest).into();
        }
        self.fill_twice(scales, |scales| {
            if self.edges.column_scales {
                scales.fill(Scale::default());
                self.column_terms(lists, terms.clone(), |terms| terms.raise(scales));
            } else {
                scales[0] = self.scale_of_messages(lists, terms.clone());
            }
            checksum::bytes(scales)
        })
    }

    /// Whether every edge counts, with a weight of one.
    fn is_plain(&self) -> bool {
        !self.edges.weighted && self.edges.edge_type.is_none() && self.messages.is_none()
    }

    pub fn routes(&self) -> &Routes {
        self.part.routes(self.edges.reversed)
    }

    /// Where a list's terms are.
    pub fn terms(&self, list: List) -> (&Lists, Range<usize>) {
        let Routes { local, remote, .. } = self.routes();
        match list {
            List::Local(row) => (local, self.local_terms(row)),
            List::Remote(list) => (remote, remote.terms(list)),
        }
    }

    pub fn local_terms(&self, row: usize) -> Range<usize> {
        self.routes().local_terms(row, self.part.vertices[row].self_loops, self.edges)
    }

    /// Whether an owned row's total, with an added self loop, may not fit 32 bits.
    fn is_wide(&self, row: usize) -> bool {
        self.edges.degree(&self.part.vertices[row]) as usize >= NARROW_TERMS
    }

    /// Begins a frame. Within a host, the last half bit of a value takes longer to save than to send.
    pub fn packer<'r>(&self, room: &'r mut [u32], to: Partition) -> Packer<'r> {
        let leaves_host =
            self.replicas.mesh.replicas[to.index()].as_ref().is_some_and(|peer| peer.leaves_host);
        Packer::new(room).with_classes(leaves_host || self.references.is_some())
    }

    /// How many frames of partial sums a partition is sent.
    pub fn rounds_to(&self, partition: Partition) -> usize {
        self.part.ranks_of(partition).len().div_ceil(self.round_tiles)
    }

    /// The remote lists of a frame, when each round covers `tiles` tiles.
    pub fn lists_for(&self, due: FrameId, tiles: usize) -> Range<usize> {
        let ranks = self.part.ranks_of(due.partition);
        let first = ranks.start + due.round * tiles;
        self.routes().lists_for(first..ranks.end.min(first + tiles))
    }
}
