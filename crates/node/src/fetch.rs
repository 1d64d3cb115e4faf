//! Fetches rows of other partitions' vertices, by id, for work that a tile's owner does alone.
//!
//! Tasks are taken in rounds, each of as many as the buffer has rows for. So its size depends on the dataset alone,
//! and a node holds no list of what it will want. All replicas go through the same number of rounds.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytemuck::Pod;
use stratum_base::{Partition, progress};
use stratum_kernels::strips::{Rows, SECOND};
use stratum_kernels::{Pages, checksum};

use crate::collective::{Replicas, split};
use crate::exchange::Columns;
use crate::part::Part;
use crate::pool::Matrix;
use crate::seals::{Checksum, ensure_intact};

/// Room for fetched rows.
pub(crate) struct Fetcher {
    most_rows: usize,
    pub room: Pages<f32>,
}

/// What a node fetches with.
#[derive(Clone, Copy)]
pub(crate) struct Peers<'a> {
    pub replicas: Replicas<'a>,
    pub part: &'a Part,
    /// [`Plan::owners`](stratum_plan::Plan::owners).
    pub owners: &'a [Partition],
}

/// The rows of some matrices for the vertices that are owned here, or were fetched.
pub(crate) struct Fetched<'a> {
    peers: Peers<'a>,
    /// Each fetched vertex's owner and id, in order.
    keys: &'a [(Partition, u32)],
    /// The owned rows of each matrix, and the fetched ones.
    matrices: Vec<(Columns<'a>, &'a [f32])>,
}

impl<'a> Fetched<'a> {
    /// The owned rows alone.
    pub fn owned(peers: Peers<'a>, matrices: &[Columns<'a>]) -> Self {
        Self { peers, keys: &[], matrices: matrices.iter().map(|&owned| (owned, &[][..])).collect() }
    }

    /// A vertex's row of each matrix.
    pub fn rows(&self, vertex: u32) -> impl Fn(usize) -> &'a [f32] {
        let pick = self.pick(vertex);
        move |matrix| {
            let (Columns(owned, width), fetched) = self.matrices[matrix];
            Columns(if pick < SECOND { owned } else { fetched }, width).row((pick % SECOND) as usize)
        }
    }

    /// A matrix's owned rows and the fetched ones, of which none is picked yet.
    pub fn matrix(&self, matrix: usize) -> Rows<'a> {
        let (Columns(owned, width), fetched) = self.matrices[matrix];
        Rows::of_either([owned, fetched], width, &[])
    }

    /// Where a vertex is among those.
    pub fn pick(&self, vertex: u32) -> u32 {
        let (owner, part) = (self.peers.owner(vertex), self.peers.part);
        let at = if owner == part.me {
            part.owned_row(vertex)
        } else {
            self.keys.binary_search(&(owner, vertex)).ok().map(|at| at + SECOND as usize)
        };
        at.expect("a vertex is owned or was fetched") as u32
    }
}

impl Part {
    pub fn owned_row(&self, vertex: u32) -> Option<usize> {
        let block = self.tiles.binary_search(&self.dataset.meta().tile_of(vertex)).ok()?;
        Some(block * self.tile_rows + vertex as usize % self.tile_rows)
    }
}

impl Peers<'_> {
    fn owner(self, vertex: u32) -> Partition {
        self.owners[self.part.dataset.meta().tile_of(vertex).index()]
    }

    /// Gives each other partition a list, and returns theirs.
    pub fn swap_lists<T: Pod + Send + Sync>(self, lists: &[&[T]]) -> Result<Vec<Vec<T>>> {
        Ok(self.replicas.swap_lists(lists)?.0)
    }

    /// Sends each other partition its `rows` of a matrix, and fills `room` with the `counts` rows that each sends.
    /// Returns their checksum.
    pub fn swap_rows(
        self,
        matrix: Columns,
        rows: &[impl AsRef<[u32]> + Sync],
        counts: &[usize],
        room: &mut [f32],
    ) -> Result<u32> {
        let (Columns(matrix, width), checksum) = (matrix, Checksum::default());
        if width > 0 {
            self.replicas.deliver(
                width,
                |to| rows[to.index()].as_ref().len(),
                |to, at| &matrix[rows[to.index()].as_ref()[at] as usize * width..][..width],
                split(room, counts.iter().map(|count| count * width)),
                |rows| checksum.add(checksum::words(rows)),
            )?;
        }
        Ok(checksum.total())
    }

    /// Seals a matrix whose owned rows are written, once its mirrors have theirs.
    pub fn finish(self, matrix: &mut Matrix) -> Result<()> {
        let (width, Part { mirrored, first_mirrors, .. }) = (matrix.width, self.part);
        let [mut owned, mut mirrors] = matrix.sides();
        owned.fill_and_seal(width, |_, _| ());
        let counts = Vec::from_iter(first_mirrors.windows(2).map(|ends| ends[1] - ends[0]));
        let arrived = self.swap_rows(Columns(owned.rows, width), mirrored, &counts, mirrors.rows)?;
        mirrors.fill_and_seal(width, |_, _| ());
        ensure_intact(checksum::words(mirrors.rows) == arrived, "a hub's gradient")
    }
}

impl Fetcher {
    /// Room for `most_rows` rows, and `words` in all.
    pub fn new(most_rows: usize, words: usize) -> Result<Self> {
        Ok(Self { most_rows, room: Pages::new(words)? })
    }

    /// Calls `work` with runs of the numbers below `tasks`, once the rows of `matrices` that they need are at hand.
    /// `wants` tells which vertices those are for a task, in any order and as often as it likes.
    pub fn in_rounds(
        &mut self,
        peers @ Peers { replicas, part, .. }: Peers,
        matrices: &[Columns],
        tasks: usize,
        mut wants: impl FnMut(usize, &mut dyn FnMut(u32)) -> Result<()>,
        mut work: impl FnMut(Range<usize>, &Fetched) -> Result<()>,
    ) -> Result<()> {
        if replicas.partitions().len() == 1 {
            return work(0..tasks, &Fetched::owned(peers, matrices));
        }
        let most_rows =
            self.most_rows.min(self.room.len() / matrices.iter().map(|matrix| matrix.1).sum::<usize>());
        let (mut marks, mut run) = (Marks::new(part.dataset.meta().vertices, most_rows), 0..0);
        loop {
            run.start = run.end;
            for task in run.start..tasks {
                let before = marks.keys.len();
                wants(task, &mut |vertex| marks.add(peers.owner(vertex), vertex, part.me))?;
                if marks.keys.len() > most_rows {
                    ensure!(!run.is_empty(), "a tile needs more rows than the dataset says that any does");
                    marks.truncate(before);
                    break;
                }
                run.end += 1;
            }
            progress::bounded(|| marks.keys.sort_unstable());
            self.round(peers, &marks.keys, matrices, |fetched| work(run.clone(), fetched))?;
            marks.truncate(0);
            let left = u32::from(run.end < tasks);
            if peers
                .replicas
                .swap(&vec![left; replicas.partitions().len()])?
                .iter()
                .all(|&theirs| theirs == 0)
                && left == 0
            {
                return Ok(());
            }
        }
    }

    fn round(
        &mut self,
        peers: Peers,
        keys: &[(Partition, u32)],
        matrices: &[Columns],
        work: impl FnOnce(&Fetched) -> Result<()>,
    ) -> Result<()> {
        let first = |owner: Partition| keys.partition_point(|key| key.0 < owner);
        let counts =
            Vec::from_iter(peers.replicas.partitions().map(|it| first(Partition(it.0 + 1)) - first(it)));
        let mut ids = Vec::from_iter(keys.iter().map(|key| key.1));
        let lists = Vec::from_iter(split(&mut ids, counts.iter().copied()).into_iter().map(|ids| &*ids));
        let (mut asked, mut asked_checksum) = peers.replicas.swap_lists(&lists)?;
        for id in asked.iter_mut().flatten() {
            progress::note();
            let vertex = *id;
            let row =
                peers.part.owned_row(vertex).context("a row was asked of a partition that lacks it")? as u32;
            (*id, asked_checksum) = (row, asked_checksum.wrapping_add(row).wrapping_sub(vertex));
        }
        let (mut fetched, mut checksums) = (Fetched { peers, keys, matrices: Vec::new() }, Vec::new());
        let rooms = split(&mut self.room, matrices.iter().map(|matrix| keys.len() * matrix.1));
        for (&matrix, room) in matrices.iter().zip(rooms) {
            checksums.push(peers.swap_rows(matrix, &asked, &counts, room)?);
            fetched.matrices.push((matrix, room));
        }
        work(&fetched)?;
        let found = asked.iter().map(|rows| checksum::words(rows)).fold(0, u32::wrapping_add);
        ensure_intact(
            found == asked_checksum && keys.iter().map(|key| key.1).eq(ids),
            "a list of wanted rows",
        )?;
        let found = fetched.matrices.iter().map(|(_, rows)| checksum::words(rows));
        ensure_intact(found.eq(checksums), "another partition's rows")
    }
}

/// A set of other partitions' vertices that stops growing once it has one too many.
struct Marks {
    bits: Vec<u64>,
    keys: Vec<(Partition, u32)>,
    most: usize,
}

impl Marks {
    fn new(vertices: u64, most: usize) -> Self {
        Self { bits: vec![0; vertices.div_ceil(64) as usize], keys: Vec::with_capacity(most + 1), most }
    }

    fn add(&mut self, owner: Partition, vertex: u32, me: Partition) {
        let (word, bit) = (&mut self.bits[vertex as usize / 64], 1 << (vertex % 64));
        if owner != me && *word & bit == 0 && self.keys.len() <= self.most {
            *word |= bit;
            self.keys.push((owner, vertex));
        }
    }

    fn truncate(&mut self, len: usize) {
        self.keys
            .drain(len..)
            .for_each(|(_, vertex)| self.bits[vertex as usize / 64] &= !(1 << (vertex % 64)));
    }
}
