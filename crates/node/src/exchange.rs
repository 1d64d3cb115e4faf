//! A layer's exchange: one exact sum over neighbours, across all of a stage's partitions.
//!
//! 1. Owners learn how large their vertices' terms are, wherever those are summed, and choose the scales. Meanwhile
//!    they tell the partitions that sum for them which columns they want.
//! 2. They tell them the scales, which complete their *requests*.
//! 3. Those send integer partial sums, packed, and the owners add them up. Hubs' totals go on to their mirrors.
//!
//! Between racks, each step may pass through a [relay](crate::relays).

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::AtomicU32;

use anyhow::Result;
use bytemuck::Pod;
use stratum_base::{Partition, lock};
use stratum_kernels::neighbours::Scale;
use stratum_kernels::packing::Wanted;
use stratum_kernels::{checksum, scaled};
use stratum_model::rounding::TermBias;
use stratum_model::{Edges, Op, Types};

use crate::all_to_all::{FrameId, Made, Turns};
use crate::bands::Bands;
use crate::collective::{Replicas, split};
use crate::formulas::Formulated;
use crate::legs::Leg;
use crate::messages::Messages;
use crate::mirrors::Totals;
use crate::part::Part;
use crate::pool::Matrix;
use crate::references::References;
use crate::routes::{Awaited, List, Lists, Routes};
use crate::seals::{Blocks, Checksum, Checksummed};
use crate::workers::{FrameBuffers, Workspace};

/// The rows in a round of scales, for each of up to eight partitions. They take a byte each, and for fewer it does not
/// pay to wake a thread or to send a frame.
const SCALE_ROUND_ROWS: usize = 4096;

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
    pub scales: &'a [Scale],
    pub wanted: Wanted<'a>,
}

/// Every list's request. Each pair is for the local lists and for the remote ones.
pub(crate) struct Requests<'a> {
    scales: [&'a [Scale]; 2],
    scales_a_row: usize,
    wanted: Option<[&'a [u32]; 2]>,
    wanted_words: usize,
}

impl Requests<'_> {
    /// Asks memory for those of some remote lists.
    pub fn fetch(&self, lists: Range<usize>) {
        scaled::fetch_all(&self.scales[1][lists.start * self.scales_a_row..][..lists.len()]);
        let words = lists.start * self.wanted_words..lists.end * self.wanted_words;
        self.wanted.into_iter().for_each(|[_, told]| scaled::fetch_all(&told[words.clone()]));
    }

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
    pub op: &'a Op,
    pub edges: Edges,
    pub width: usize,
    /// What the rows of `x` are, and those of the result.
    pub types: Types,
    pub x: &'a [f32],
    /// The words in each of its rows.
    pub x_words: usize,
    /// The greatest magnitude in each row of `x`, or with attention in each head's part of it.
    pub peaks: &'a [f32],
    /// Whether most rows of `x` are all zero, as gradients are until a loss has reached them.
    pub is_sparse: bool,
    /// A bit for each entry of the result that is wanted, unless all are. The others are zero, and never travel.
    pub wanted: Option<&'a [u32]>,
    /// What its rows are delta-coded against, if they are.
    pub references: Option<&'a Mutex<References>>,
    /// What makes the terms, unless they are rows of `x`.
    pub messages: Option<Messages<'a>>,
    /// Likewise. Its sums always have a scale for each column.
    pub formula: Option<Formulated<'a>>,
    /// Of the terms that were made in [batches](crate::batch) for the scales, and for the sums.
    pub digests: [AtomicU32; 2],
    /// What its terms here [lose](crate::term_bias), if that is measured.
    pub bias: Option<&'a Mutex<TermBias>>,
}

impl Exchange<'_> {
    /// Fills `out`, mirrors' rows included. No row of `x` leaves this node. `told` is room for others' wanted columns.
    pub fn run(&self, out: &mut Matrix, scales: &mut Scales, told: &mut [f32]) -> Result<()> {
        let totals = Totals::in_place(self, out.width);
        self.sum(out.sides(), (&totals, |_, _, _| Ok(())), scales, told, |_, round, sums| {
            totals.lend(round, sums.rows);
            Ok(())
        })
    }

    /// Fills and seals the owned rows and the mirrors. As each round of the former is finished, `then` gets it with its
    /// number, and must give it to the `totals`. Likewise `arrived` gets each block of mirrors.
    pub fn sum<'o>(
        &self,
        [owned, mirrors]: [Blocks<'o>; 2],
        (totals, arrived): (&Totals, impl Fn(&mut Workspace, usize, Blocks<'o>) -> Result<()> + Send + Sync),
        scales: &mut Scales,
        told: &mut [f32],
        then: impl Fn(&mut Workspace, usize, Blocks<'o>) -> Result<()> + Sync,
    ) -> Result<()> {
        let (scales_a_row, wanted_words) = (self.scales_a_row(), self.width.div_ceil(32));
        let own = &mut scales.owned[..self.part.owned_rows() * scales_a_row];
        let told_words = self.wanted.map_or(0, |_| self.routes().remote.len() * wanted_words);
        let (told, checksums) =
            (bytemuck::cast_slice_mut(&mut told[..told_words]), <[Checksum; 3]>::default());
        let remote = &mut scales.remote[..self.routes().remote.len() * scales_a_row];
        let mut columns = self.wanted.map(|wanted| (wanted, self.by_owner(told, wanted_words)));
        let (mut told_scales, replicas) = (self.by_owner(remote, scales_a_row), self.replicas);
        let mut kept = self.references.map(lock);
        // The wanted columns are many bytes and no work, and the scales the reverse.
        let wanted =
            columns.iter_mut().map(|(own, told)| match kept.as_ref().and_then(|it| it.wanted.before(self)) {
                Some(before) => self.telling_flips([own, before], told, &checksums[1]),
                None => self.telling(own, wanted_words, told, &checksums[1]),
            });
        replicas.all_to_all(&Vec::from_iter(wanted.chain(self.finding_scales(own, &checksums[0]))))?;
        let wanted =
            columns.iter_mut().flat_map(|(_, told)| self.retelling(wanted_words, told, &checksums[1]));
        let telling = self.telling(own, scales_a_row, &mut told_scales, &checksums[2]);
        replicas.all_to_all(&Vec::from_iter([telling].into_iter().chain(wanted)))?;
        replicas.all_to_all(&self.retelling(scales_a_row, &mut told_scales, &checksums[2]))?;
        let [of_own, of_wanted, of_told] = checksums.map(Checksum::total);
        let own_scales = Checksummed { values: own, checksum: of_own };
        let told_wanted = Checksummed { values: told, checksum: of_wanted };
        let told_scales = Checksummed { values: remote, checksum: of_told };
        let requests = &Requests {
            scales: [own_scales.values, told_scales.values],
            scales_a_row,
            wanted: self.wanted.map(|own| [own, told_wanted.values]),
            wanted_words,
        };
        self.measure_terms(requests)?;
        let long = &self.sum_long_lists(requests)?;
        let mut band_sums = lock(&self.replicas.workers.band_sums);
        let bands = Bands::new(self, (requests, long), owned, &mut band_sums);

        let round_rows = self.round_tiles * self.part.tile_rows;
        let [references, of_totals] = kept.as_mut().map(|it| it.deal(self, totals)).unwrap_or_default();
        let sums = Leg::new(
            |to| self.rounds_to(to),
            |buffers, due| self.make_frame(buffers, due, requests, long, references.sent(due)),
            0..self.part.tiles.len().div_ceil(self.round_tiles),
            |workspace, round, turns| {
                let (mut out, summed) = bands.take(round, &mut workspace.buffers.wide)?;
                let known = (requests, &long[..], &references);
                self.finish_round(workspace, round * round_rows, (&mut out, summed), known, turns)?;
                then(workspace, round, out).map(|()| bands.sum_ahead())
            },
        );
        let sums = self.replicas.towards_owners(sums.setting_pace(true), |workspace, due, turns, room| {
            self.combine_frames(&mut workspace.buffers, due, (requests, long, &references), turns, room)
        });
        let to_mirrors = totals.to_mirrors(mirrors, &of_totals, arrived);
        self.replicas.all_to_all(&Vec::from_iter(sums.into_iter().chain(to_mirrors)))?;
        self.compare_digests()?;
        kept.iter_mut().for_each(|it| it.wanted.keep(self));
        told_wanted.verify("the columns that neighbours want")?;
        [own_scales, told_scales]
            .iter()
            .try_for_each(|scales| scales.verify("the scales of sums over neighbours"))
    }

    pub fn scales_a_row(&self) -> usize {
        if self.edges.column_scales { self.width } else { 1 }
    }

    /// Each owner learns the coarsest scale that any partition needs for each of its vertices.
    fn finding_scales<'l>(&'l self, scales: &'l mut [Scale], checksum: &'l Checksum) -> Vec<Leg<'l>> {
        let (routes, each) = (self.routes(), self.scales_a_row());
        let rows = SCALE_ROUND_ROWS * self.replicas.partitions().len().clamp(2, 8);
        let tiles = if each == 1 { rows.div_ceil(self.part.tile_rows) } else { self.round_tiles };
        let round_rows = tiles * self.part.tile_rows;
        let direct = Leg::new(
            move |to| self.part.ranks_of(to).len().div_ceil(tiles),
            move |buffers, due| {
                let lists = self.lists_for(due, tiles);
                let frame = buffers.frame_of(lists.len() * each);
                let check = self.fit_scales(frame, &routes.remote, lists, |list| routes.remote.terms(list));
                Made::plain(frame, check)
            },
            scales.chunks_mut(round_rows * each).enumerate(),
            move |Workspace { buffers, .. }, (round, scales), turns| {
                let rows = round * round_rows..round * round_rows + scales.len() / each;
                let mut check =
                    self.fit_scales(scales, &routes.local, rows.clone(), |row| self.local_terms(row));
                let awaited = |from| routes.awaited(from, rows.clone());
                check = check.wrapping_add(self.raise_scales(buffers, scales, rows.start, awaited, turns)?);
                if let Some(bits) = self.types.operand.bits() {
                    for (scale, vertex) in scales.iter_mut().zip(&self.part.vertices[rows]) {
                        let degree = self.op.rounding_degree(self.edges.degree(vertex));
                        check += scale.raise(scale.for_rounded(bits, degree));
                    }
                }
                checksum.add(check);
                Ok(())
            },
        );
        self.replicas.towards_owners(direct, move |Workspace { buffers, .. }, due, turns, room| {
            let lists = self.lists_for(due, tiles);
            let scales = &mut bytemuck::cast_slice_mut(room)[..lists.len() * each];
            let own =
                self.fit_scales(scales, &routes.remote, lists.clone(), |list| routes.remote.terms(list));
            let awaited = |from| routes.relayed(from, lists.clone());
            let more = self.raise_scales(buffers, scales, lists.start, awaited, turns)?;
            Ok(Made::plain(scales, own.wrapping_add(more)))
        })
    }

    /// Raises the `scales` of the rows from `first` on to those that others send. Returns what that adds to their checksum.
    fn raise_scales<'r>(
        &self,
        buffers: &mut FrameBuffers,
        scales: &mut [Scale],
        first: usize,
        awaited: impl Fn(Partition) -> &'r [Awaited],
        turns: Turns,
    ) -> Result<u32> {
        let (each, mut check) = (self.scales_a_row(), 0u32);
        for turn in turns {
            let awaited = awaited(turn.partition);
            turn.receive(buffers.frame_of(awaited.len() * each), |theirs| {
                for (sum, theirs) in awaited.iter().zip(theirs.chunks_exact(each)) {
                    let own = scales[(sum.row() - first) * each..].iter_mut().zip(theirs);
                    check = own.fold(check, |check, (own, &theirs)| check.wrapping_add(own.raise(theirs)));
                }
            })?;
        }
        Ok(check)
    }

    /// Each owner tells `width` numbers of each vertex's to the partitions that sum for the vertex.
    pub fn tell<'t, T: Pod + Send + Sync>(
        &self,
        owned: &[T],
        width: usize,
        room: &'t mut [T],
    ) -> Result<Checksummed<'t, T>> {
        let (told, checksum) = (&mut room[..self.routes().remote.len() * width], Checksum::default());
        let by_owner = &mut self.by_owner(told, width);
        self.replicas.all_to_all(&[self.telling(owned, width, by_owner, &checksum)])?;
        self.replicas.all_to_all(&self.retelling(width, by_owner, &checksum))?;
        Ok(Checksummed { values: told, checksum: checksum.total() })
    }

    /// Cuts up what has `width` numbers for each remote list.
    fn by_owner<'t, T>(&self, told: &'t mut [T], width: usize) -> Vec<&'t mut [T]> {
        split(told, self.replicas.partitions().map(|owner| self.lists_of(owner).len() * width))
    }

    fn lists_of(&self, owner: Partition) -> Range<usize> {
        self.routes().lists_for(self.part.ranks_of(owner))
    }

    /// The leg in which the owners tell. It fills `told`, and adds to `checksum`.
    fn telling<'l, T: Pod + Send + Sync>(
        &'l self,
        owned: &'l [T],
        width: usize,
        told: &'l mut [&mut [T]],
        checksum: &'l Checksum,
    ) -> Leg<'l> {
        let (routes, partitions, rows) = (self.routes(), self.replicas.partitions(), self.part.owned_rows());
        let awaited: Vec<_> = partitions.map(|from| routes.awaited(from, 0..rows)).collect();
        self.replicas.delivery(
            width,
            |to| routes.awaited(to, 0..rows).len(),
            move |to, index| &owned[awaited[to.index()][index].row() * width..][..width],
            self.replicas.first_hand(told),
            |rows| checksum.add(checksum::bytes(rows)),
        )
    }

    /// The legs in which relays pass that on.
    fn retelling<'l, T: Pod + Send + Sync>(
        &'l self,
        width: usize,
        told: &'l mut [&mut [T]],
        checksum: &'l Checksum,
    ) -> Vec<Leg<'l>> {
        let rows_for = |owner, mate| {
            let lists = self.lists_of(owner);
            let sums = self.routes().relayed(mate, lists.clone());
            (sums.len(), move |at: usize| sums[at].row() - lists.start)
        };
        self.replicas.passing_on(width, told, rows_for, |rows| checksum.add(checksum::bytes(rows)))
    }

    #[inline]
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

    #[inline(always)]
    pub fn local_terms(&self, row: usize) -> Range<usize> {
        self.routes().local_terms(row, self.part.vertices[row].self_loops, self.edges)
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
