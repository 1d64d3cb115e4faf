//! What owners tell the partitions that sum for their vertices: scales, wanted columns, and attention's scalars.

use std::ops::Range;
use std::sync::atomic::AtomicU32;

use anyhow::Result;
use bytemuck::Pod;
use stratum_base::Partition;
use stratum_kernels::neighbours::Scale;
use stratum_kernels::packing::Wanted;
use stratum_kernels::{checksum, scaled};

use super::Exchange;
use super::gather::Routing;
use crate::collective::split;
use crate::flow::{Cargo, Delivery, Filling, Flow, Frame, Kind, Made, Piece, Route, copy_rows};
use crate::routes::List;
use crate::seals::{Checksum, Checksummed};

/// How a vertex wants its sum made.
#[derive(Clone, Copy)]
pub(super) struct Request<'a> {
    /// One for the whole row, or one for each column.
    pub scales: &'a [Scale],
    pub wanted: Wanted<'a>,
}

/// The columns that are wanted of the local lists, and by owner of the remote ones, unless all are.
pub(super) type WantedColumns<'a> = Option<(&'a [u32], &'a [Filling<'a, u32>])>;

/// The requests of one owner's vertices, from the list `first` on.
pub(super) struct Requests<'a> {
    first: usize,
    scales: &'a [Scale],
    scales_a_row: usize,
    wanted: Option<&'a [u32]>,
    words_a_row: usize,
    /// Of the terms that are summed for them.
    pub digest: &'a AtomicU32,
}

impl<'a> Requests<'a> {
    /// Asks memory for those of some remote lists.
    pub fn fetch(&self, lists: Range<usize>) {
        let (at, words) = (lists.start - self.first, self.words_a_row);
        scaled::fetch_all(&self.scales[at * self.scales_a_row..][..lists.len()]);
        self.wanted
            .into_iter()
            .for_each(|told| scaled::fetch_all(&told[at * words..][..lists.len() * words]));
    }

    #[inline(always)]
    pub fn of(&self, (List::Local(at) | List::Remote(at)): List) -> Request<'a> {
        let scales = &self.scales[(at - self.first) * self.scales_a_row..][..self.scales_a_row];
        Request { scales, wanted: self.wanted(at) }
    }

    #[inline(always)]
    pub fn wanted(&self, list: usize) -> Wanted<'a> {
        self.wanted.map(|bits| &bits[(list - self.first) * self.words_a_row..][..self.words_a_row])
    }
}

/// All owners' requests, as they come.
#[derive(Clone, Copy)]
pub(super) struct Asked<'a> {
    pub exchange: &'a Exchange<'a>,
    /// By owner.
    pub scales: &'a [Filling<'a, Scale>],
    pub wanted: WantedColumns<'a>,
}

impl<'a> Asked<'a> {
    pub fn has_come(&self, owner: Partition) -> bool {
        self.scales[owner.index()].whole().is_some()
            && self.wanted.is_none_or(|(_, told)| told[owner.index()].whole().is_some())
    }

    pub fn by(&self, owner: Partition) -> Requests<'a> {
        Requests {
            scales: self.scales[owner.index()].whole().expect("they have come"),
            ..self.columns_of(owner)
        }
    }

    /// The same without scales. Others may have theirs from an umpire, and send sums, before this partition has.
    pub fn columns_of(&self, owner: Partition) -> Requests<'a> {
        let exchange = self.exchange;
        let wanted = self.wanted.map(|(own, told)| match owner == exchange.part.me {
            true => own,
            false => told[owner.index()].whole().expect("they have come"),
        });
        let (first, words_a_row) = (exchange.rows_for(owner).start, exchange.width.div_ceil(32));
        Requests {
            first,
            scales: &[],
            scales_a_row: exchange.scales_a_row(),
            wanted,
            words_a_row,
            digest: &exchange.digests[1],
        }
    }
}

/// So many numbers of each owned vertex, for those who sum for it.
pub(super) struct Told<'a, T> {
    pub exchange: &'a Exchange<'a>,
    pub owned: &'a [T],
    pub width: usize,
    /// Of those that arrive.
    pub checksum: &'a Checksum,
}

impl<T: Pod + Sync> Cargo<T> for Told<'_, T> {
    fn items(&self, owner: Partition, to: Partition) -> usize {
        self.exchange.awaited(owner, to, self.exchange.rows_for(owner)).len() * self.width
    }

    fn put(&self, Piece { stream, items }: &Piece, held: &[T], room: &mut [u32]) -> Made {
        let (&Self { exchange, owned, width, .. }, rows) = (self, self.exchange.rows_for(stream.owner));
        let (all, sums) = (
            if stream.owner == exchange.part.me { owned } else { held },
            exchange.awaited(stream.owner, stream.peer, rows.clone()),
        );
        copy_rows(room, items.clone(), width, |at| &all[(sums[at].row() - rows.start) * width..][..width])
    }

    fn take(&self, _: &Piece, frame: Frame, into: &mut [T]) -> Result<()> {
        frame.copy_to(into, |arrived| self.checksum.add(checksum::bytes(arrived)))
    }
}

impl Exchange<'_> {
    /// Each owner tells `width` numbers of each vertex's to the partitions that sum for the vertex.
    pub(crate) fn tell<'t, T: Pod + Send + Sync>(
        &self,
        owned: &[T],
        width: usize,
        room: &'t mut [T],
    ) -> Result<Checksummed<'t, T>> {
        let (told, checksum) = (&mut room[..self.routes().remote.len() * width], Checksum::default());
        let (flow, rooms) = (&Flow::new(self.replicas), self.by_owner(told, width));
        let cargo = Told { exchange: self, owned, width, checksum: &checksum };
        flow.run(&[&Delivery::new(flow, (Kind::Rows, Route::Relayed), &rooms, cargo)])?;
        drop(rooms);
        Ok(Checksummed { values: told, checksum: checksum.total() })
    }

    /// Cuts up what has `width` numbers for each remote list.
    pub(super) fn by_owner<'t, T>(&self, told: &'t mut [T], width: usize) -> Vec<Filling<'t, T>> {
        let lengths = self.replicas.partitions().map(|owner| self.lists_of(owner).len() * width);
        split(told, lengths).into_iter().map(Filling::new).collect()
    }
}
