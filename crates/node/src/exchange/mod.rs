//! A layer's exchange: one exact sum over neighbours, across all of a stage's partitions. It takes two
//! [flows](crate::flow).
//!
//! 1. Owners learn how large their vertices' terms are, wherever those are summed, and choose the scales
//!    ([`exponents`]). Meanwhile they tell the partitions that sum for them which columns they want ([`wanted`]).
//! 2. They tell them the scales ([`requests`]). Those answer with integer sums, which owners add up as they arrive
//!    ([`gather`], [`partial_sums`]). Hubs' finished rows go on to their mirrors ([`totals`]).
//!
//! Among many partitions a few [`umpires`] find and tell all scales, and nobody awaits wanted columns in the first flow.
//! Between racks, each of these may pass through a [relay](stratum_plan::Racks).

mod accumulator;
mod batch;
mod exponents;
mod gather;
mod long_lists;
mod maximum;
mod messages;
mod one_type;
mod pages;
mod panel;
mod partial_sums;
mod rack_mirrors;
#[cfg(test)]
mod random_gathers;
mod references;
mod requests;
mod term_bias;
mod terms;
mod totals;
mod umpires;
mod wanted;

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::AtomicU32;

use anyhow::Result;
use stratum_base::{Partition, lock};
use stratum_kernels::checksum;
use stratum_kernels::neighbours::Scale;
use stratum_model::rounding::TermBias;
use stratum_model::{Edges, Op, Types};
use stratum_plan::{Exchanging, Layout};

pub(crate) use self::batch::Batch;
use self::gather::{Cut, Gather, Routing};
use self::long_lists::{LongLists, Summing};
pub(crate) use self::messages::{Columns, Messages};
use self::pages::FreePages;
use self::partial_sums::PartialSums;
pub(crate) use self::rack_mirrors::RackMirrors;
pub(crate) use self::references::References;
use self::requests::{Asked, Told};
pub(crate) use self::totals::Fused;
use self::totals::Totals;
use self::umpires::Umpires;
use self::wanted::Flips;
use crate::collective::Replicas;
use crate::flow::{Delivery, Filling, Flow, Kind, Leg, Route, URGENT};
use crate::formulas::Formulated;
use crate::part::Part;
use crate::reduction::Merging;
use crate::routes::{Awaited, List, Lists, Routes};
use crate::seals::{Blocks, Checksum, Checksummed, ensure_intact};
use crate::sums::Sums;

/// Room for the scales of every sum that is made here.
pub(crate) struct Scales {
    owned: Vec<Scale>,
    remote: Vec<Scale>,
    pub umpires: Umpires,
}

impl Scales {
    pub fn new(part: &Part, layout: &Layout) -> Self {
        let remote = part.routes(false).rows_out().max(part.routes(true).rows_out());
        let [owned, remote] =
            [part.owned_rows(), remote].map(|rows| vec![Scale::default(); rows * layout.scales_a_row]);
        Self { owned, remote, umpires: Umpires::default() }
    }
}

/// One aggregation of `x`.
pub(crate) struct Exchange<'a> {
    pub replicas: Replicas<'a>,
    pub part: &'a Part,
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
    /// Of the terms that were made in [batches](batch) for the scales, and for the sums.
    pub digests: [AtomicU32; 2],
    /// What its terms here [lose](term_bias), if that is measured.
    pub bias: Option<&'a Mutex<TermBias>>,
}

impl Exchange<'_> {
    /// Fills and seals the owned rows and the mirrors of the result, each of which then goes through any pass that is
    /// `fused` to it. No row of `x` leaves this node. `told` is room for others' wanted columns.
    /// Weights' gradients that have become final go to be added up while the links wait for the scales.
    pub fn sum<'o>(
        &self,
        [owned, mirrors]: [Blocks<'o>; 2],
        fused: Option<Fused<'_, 'o>>,
        (scales, gradients): (&mut Scales, &mut Sums),
        told: &mut [f32],
    ) -> Result<()> {
        let (each, words, lists) = (self.scales_a_row(), self.width.div_ceil(32), self.routes().remote.len());
        let Scales { owned: own, remote, umpires } = scales;
        let (own, remote) = (&mut own[..self.part.owned_rows() * each], &mut remote[..lists * each]);
        let told = bytemuck::cast_slice_mut(&mut told[..self.wanted.map_or(0, |_| lists * words)]);
        let ([of_wanted, of_scales], workers) = (<[Checksum; 2]>::default(), self.replicas.workers);
        let (umpiring, mut kept) = (umpires.of(self)?, self.references.map(lock));
        {
            let streams = gather::streams(self.replicas, self).chain(self.total_streams());
            let (references, before) = &kept.as_mut().map(|it| it.deal(self, streams)).unwrap_or_default();
            let rooms = self.wanted.map(|_| self.by_owner(told, words));
            let wanted = self.wanted.zip(rooms.as_deref());
            let ask = |flow| {
                let (owned, rooms) = wanted?;
                let whole = Told { exchange: self, owned, width: words, checksum: &of_wanted };
                Some(Delivery::new(
                    flow,
                    (Kind::Wanted, Route::Relayed),
                    rooms,
                    Flips { whole, before: *before },
                ))
            };
            let first = &Flow::new(self.replicas);
            let own = if let Some(umpiring) = &umpiring {
                umpiring.find_scales(first)?;
                Filling::new(&mut *own)
            } else {
                // The wanted columns are many bytes and no work, and the exponents the reverse.
                let asking = ask(first);
                let legs = Vec::from_iter(asking.iter().map(|it| it as &dyn Leg));
                of_scales.add(self.find_scales(first, &legs, [own, remote])?);
                Filling::full(own)
            };

            let (flow, mut scales) = (&Flow::new(self.replicas), self.by_owner(remote, each));
            scales[self.part.me.index()] = own;
            let (scales, panel) = (&scales, umpiring.as_ref().map(|it| it.panel));
            let asked = Asked { exchange: self, scales, wanted };
            let (mut pages, mut held) = (lock(&workers.pages), lock(&workers.held_totals));
            let totals = &Totals::new(flow, self, (mirrors, fused), &mut held, references);
            let (long, pages) = (&LongLists::new(self, asked), FreePages::new(&mut pages, self.width));
            let balances = self.replicas.partitions().map(|_| 0.into()).collect();
            let sums =
                PartialSums { exchange: self, asked, panel, long, references, totals, pages, balances };
            let mut owned = owned.runs(self.sizes().chunk_tiles);
            let gather = Gather::new(flow, (self, &sums), sums.cut(), |owner, rows| {
                sums.chunk(owner, rows, (owner == self.part.me).then(|| owned.next()).flatten())
            });
            let look_again = &|owner| {
                long.begin_if_asked(flow);
                gather.look_again(owner);
            };
            let (telling, asking): (&dyn Leg, _) = if let Some(umpiring) = &umpiring {
                (
                    &umpiring.tell(flow, scales, &of_scales, look_again),
                    ask(flow).map(|it| it.then(look_again)),
                )
            } else {
                let owned = scales[self.part.me.index()].whole().expect("they were found here");
                let cargo = Told { exchange: self, owned, width: each, checksum: &of_scales };
                (&Delivery::new(flow, (Kind::Rows, Route::Relayed), scales, cargo).then(look_again), None)
            };
            flow.has_work_for(long.tasks());
            long.begin_if_asked(flow);
            // Gradients share a packet with the wanted columns, if those go now.
            let position = if asking.is_some() { URGENT } else { gather::AWAITED };
            let merging = Merging::new(flow, gradients.take_final(self.replicas)?, position);
            let legs = [telling, &gather, &Summing(long, look_again), totals, &merging];
            flow.run(&Vec::from_iter(legs.into_iter().chain(asking.iter().map(|it| it as &dyn Leg))))?;
            sums.verify()?;
            totals.verify()?;
            self.measure_terms(asked)?;
        }

        umpiring.iter().try_for_each(|it| it.verify())?;
        self.compare_digests()?;
        kept.iter_mut().for_each(|it| it.wanted.keep(self));
        Checksummed { values: told, checksum: of_wanted.total() }
            .verify("the columns that neighbours want")?;
        let found = checksum::bytes(own).wrapping_add(checksum::bytes(remote));
        ensure_intact(found == of_scales.total(), "the scales of sums over neighbours")
    }

    fn scales_a_row(&self) -> usize {
        if self.edges.column_scales { self.width } else { 1 }
    }

    fn sizes(&self) -> &Exchanging {
        &self.replicas.workers.exchanging
    }

    fn chunk_rows(&self) -> usize {
        self.sizes().chunk_tiles * self.part.tile_rows
    }

    /// How rows of the result's size are cut up, without bands.
    fn cut(&self) -> Cut {
        let &Exchanging { pages, lane_pages, lane_chunk_rows, .. } = self.sizes();
        let chunk_rows = [self.chunk_rows(), lane_chunk_rows];
        Cut {
            chunk_rows,
            quotas: Some([pages, lane_pages]),
            band_chunks: 1,
            steps: 1,
            frame_lists: self.frame_rows(),
        }
    }

    /// The most rows in a frame.
    fn frame_rows(&self) -> usize {
        Exchanging::frame_rows(self.sizes().frame_words, self.width)
    }

    /// The remote lists for an owner's vertices.
    fn lists_of(&self, owner: Partition) -> Range<usize> {
        self.routes().lists_for(self.part.ranks_of(owner))
    }

    #[inline]
    pub fn routes(&self) -> &Routes {
        self.part.routes(self.edges.reversed)
    }

    /// Where a list's terms are.
    #[inline(always)]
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
}

impl Routing for Exchange<'_> {
    fn rows_for(&self, owner: Partition) -> Range<usize> {
        if owner == self.part.me { 0..self.part.owned_rows() } else { self.lists_of(owner) }
    }

    fn awaited(&self, owner: Partition, from: Partition, rows: Range<usize>) -> &[Awaited] {
        let routes = self.routes();
        if owner == self.part.me { routes.awaited(from, rows) } else { routes.relayed(from, rows) }
    }

    fn place_at_owner(&self, owner: Partition, list: usize) -> (usize, usize) {
        let ranks = self.part.ranks_of(owner);
        (self.routes().rank_of(list) - ranks.start, ranks.len())
    }
}
