//! A partition of the graph, as its nodes hold it.
//!
//! It is worked out from the partition's own tiles and the plan, but for the edges that others delegate to it.
//! Local rows are the owned tiles in order, and then the mirrors, by owner and id.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::mpsc::sync_channel;
use std::thread;

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, Partition, TileId, progress};
use stratum_graph::{Dataset, Direction, Nearby, TileEdges, Vertex};
use stratum_model::rows::{Rows, Stored};
use stratum_plan::{ListedMirrors, MirrorWidths, Plan, STACK_BYTES};

use crate::collective::Replicas;
use crate::delegation::Delegation;
use crate::digests::PartialDigest;
use crate::exchange::RackMirrors;
use crate::routes::Routes;
use crate::sites::Sites;
use crate::workers::Workers;

/// So many vertices' records are one piece of a partition's digest.
const PIECE_VERTICES: usize = 16 << 10;

/// The vertices of a partition, and their records.
pub(crate) struct Part {
    pub dataset: Dataset,
    pub me: Partition,
    pub tile_rows: usize,
    pub tiles: Vec<TileId>,
    /// Where each partition's tiles start when all are sorted by owner, and then their number.
    pub first_ranks: Vec<usize>,
    /// Ids of the vertices mirrored here.
    pub mirrors: Vec<u32>,
    /// Where each owner's mirrors start in `mirrors`, and then their number.
    pub first_mirrors: Vec<usize>,
    /// For each partition, the rows here that it mirrors.
    pub mirrored: Vec<Vec<u32>>,
    /// The rows here that any partition mirrors, in order.
    pub mirrored_rows: Vec<u32>,
    pub rack_mirrors: RackMirrors,
    /// By local row.
    pub vertices: Vec<Vertex>,
    /// The mirrors' rows of the dataset, if the stage reads them. On disk they lie far apart.
    mirror_features: Vec<f32>,
    mirror_labels: Vec<f32>,
    /// Along the edges, and then against them unless the graph is symmetric.
    routes: Vec<Routes>,
    checksum: u64,
}

impl Part {
    /// Reads a partition's tiles. Fails if there is more than the plan counted, as the budget rests on that.
    /// So many `threads` build its routes.
    pub fn load(
        dataset: Dataset,
        plan: &Plan,
        listed: ListedMirrors,
        me: Partition,
        held: MirrorWidths,
        threads: usize,
    ) -> Result<Self> {
        let (sites, counts) = (Sites::new(&dataset, plan, &listed)?, &plan.counts[me.index()]);
        let directions = &[Direction::In, Direction::Out][..if dataset.meta().symmetric { 1 } else { 2 }];
        let mut part = Self {
            me,
            tile_rows: dataset.meta().tile_rows,
            dataset,
            tiles: sites.tiles_of(me),
            first_ranks: sites.first_ranks.clone(),
            mirrors: Vec::new(),
            first_mirrors: Vec::new(),
            mirrored: vec![Vec::new(); sites.partitions()],
            mirrored_rows: Vec::new(),
            rack_mirrors: RackMirrors::default(),
            vertices: Vec::new(),
            mirror_features: Vec::new(),
            mirror_labels: Vec::new(),
            checksum: 0,
            routes: Vec::new(),
        };
        part.find_mirrors(&sites, directions, &listed)?;
        drop(listed);
        let mirrored = part.mirrored.iter().map(Vec::len).sum();
        let found = [part.tiles.len(), part.mirrors.len(), mirrored].map(|count| count as u64);
        let planned = [counts.tiles, counts.mirrors, counts.mirrored];
        ensure!(
            found == planned,
            "partition {me} has {found:?} tiles, mirrors and mirrored rows, not {planned:?}"
        );

        let mut vertices = vec![Vertex::default(); part.used_rows()];
        let (owned, mirrors) = vertices.split_at_mut(part.first_mirror_row());
        for (block, vertices) in owned.chunks_mut(part.tile_rows).enumerate() {
            part.dataset.read_vertices(part.ids(block), &mut vertices[..part.ids(block).len()])?;
        }
        part.read_mirrors(mirrors, Dataset::read_mirrors_vertices)?;
        let mut rows = [held.features, held.labels].map(|width| vec![0.0; part.mirrors.len() * width]);
        part.read_mirrors(&mut rows[0], Dataset::read_mirrors_features)?;
        part.read_mirrors(&mut rows[1], Dataset::read_mirrors_labels)?;
        (part.vertices, [part.mirror_features, part.mirror_labels]) = (vertices, rows);
        for (&direction, flow) in directions.iter().zip([counts.forward, counts.backward]) {
            part.routes.push(Routes::build(&part, &sites, direction, &flow, threads)?);
        }
        part.checksum = part.partial_digest(0, 1);
        Ok(part)
    }

    /// Sends each replica the edges that are delegated to it, and adopts theirs unless it already has.
    pub fn swap_edges(&mut self, replicas: Replicas, plan: &Plan) -> Result<()> {
        for way in 0..self.routes.len() {
            self.verify(replicas.workers)?;
            let mut adopted = self.routes[way].swap_edges(replicas)?;
            if !self.routes[way].is_whole() {
                let meta = self.dataset.meta();
                Delegation::rename_sources(meta, &mut adopted, |id| {
                    progress::note();
                    let owner = plan.owners[meta.tile_of(id).index()];
                    self.owned_row(id).map_or_else(|| self.mirror_row(owner, id), |row| row as u32)
                });
                self.change(replicas.workers, |part| {
                    progress::bounded(|| part.routes[way].adopt(part.dataset.meta(), &adopted))
                })?;
            }
        }
        Ok(())
    }

    /// Agrees with the rack's other partitions on what passes through their relays.
    pub fn meet_relays(&mut self, replicas: Replicas, plan: &Plan) -> Result<()> {
        for way in 0..self.routes.len() {
            let told = self.routes[way].tell_relays(self, replicas)?;
            if self.routes[way].lacks_relayed() {
                self.change(replicas.workers, |part| progress::bounded(|| part.routes[way].relay(&told)))?;
            }
        }
        let agreed =
            RackMirrors::agree(self, replicas, |id| plan.owners[self.dataset.meta().tile_of(id).index()])?;
        self.change(replicas.workers, |part| {
            part.rack_mirrors = agreed;
            Ok(())
        })
    }

    /// Verifies it first, since the next checksum would hide a bit that has flipped.
    fn change(&mut self, workers: &Workers, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.verify(workers)?;
        change(self).map(|()| self.checksum = self.measure(workers))
    }

    /// Where the mirrors of one partition's vertices are in `mirrors`.
    pub fn mirrors_of(&self, owner: Partition) -> Range<usize> {
        self.first_mirrors[owner.index()]..self.first_mirrors[owner.index() + 1]
    }

    /// Fills `into`, which is empty or has a row for each mirror.
    fn read_mirrors<T>(
        &self,
        mut into: &mut [T],
        read: impl Fn(&Dataset, Range<u32>, &mut [T], Option<&mut Nearby>) -> Result<()>,
    ) -> Result<()> {
        let width = (into.len() / self.mirrors.len().max(1)).max(1);
        let (runs, mut nearby) = (self.mirrors.chunk_by(|&id, &next| id + 1 == next), Nearby::default());
        runs.map_while(|ids| Some((ids, into.split_off_mut(..ids.len() * width)?))).try_for_each(
            |(ids, rows)| read(&self.dataset, ids[0]..ids[0] + ids.len() as u32, rows, Some(&mut nearby)),
        )
    }

    /// Fails if a bit of the graph has flipped since it was loaded.
    pub fn verify(&self, workers: &Workers) -> Result<()> {
        ensure!(self.measure(workers) == self.checksum, Corrupt("the graph changed in memory".into()));
        Ok(())
    }

    fn measure(&self, workers: &Workers) -> u64 {
        let threads = self.vertices.len().div_ceil(PIECE_VERTICES).clamp(1, workers.threads());
        workers.add_up(threads, |thread| self.partial_digest(thread, threads))
    }

    fn partial_digest(&self, thread: usize, threads: usize) -> u64 {
        let mut hasher = PartialDigest::new(thread, threads);
        let records = |v: &Vertex| {
            [v.original_id, v.in_degree, v.out_degree, v.self_loops, v.split.into(), v.kind.into()]
        };
        for vertices in self.vertices.chunks(PIECE_VERTICES) {
            hasher.add_piece(|| vertices.iter().flat_map(records).fold(0, u32::wrapping_add).to_le_bytes());
        }
        (&self.tiles, &self.first_ranks, &self.mirrors, &self.first_mirrors).hash(&mut hasher);
        (&self.mirrored, &self.mirrored_rows, &self.rack_mirrors).hash(&mut hasher);
        for rows in [&self.mirror_features, &self.mirror_labels] {
            hasher.write(bytemuck::cast_slice(rows));
        }
        progress::bounded(|| self.routes.iter().for_each(|routes| routes.hash(&mut hasher)));
        hasher.finish()
    }

    fn find_mirrors(
        &mut self,
        sites: &Sites,
        directions: &[Direction],
        listed: &ListedMirrors,
    ) -> Result<()> {
        let mut mirrors = BTreeSet::from_iter(listed.on(self.me).iter().map(|&id| (sites.owner(id), id)));
        let mut mirrored = std::mem::take(&mut self.mirrored);
        for (rows, ids) in mirrored.iter_mut().zip(&listed.0) {
            rows.extend(ids.iter().filter(|&&id| sites.owner(id) == self.me).map(|&id| sites.row(id)));
        }
        for &direction in directions.iter().filter(|_| sites.has_hubs()) {
            self.each_list(direction, |vertex, edges, span| {
                for &other in edges.neighbours[span].iter().filter(|&&other| sites.owner(other) != self.me) {
                    let rows = &mut mirrored[sites.owner(other).index()];
                    if sites.is_hub_end(other, vertex) {
                        mirrors.insert((sites.owner(other), other));
                    } else if sites.is_hub_end(vertex, other) && rows.last() != Some(&sites.row(vertex)) {
                        rows.push(sites.row(vertex));
                    }
                }
            })?;
        }
        for rows in &mut mirrored {
            progress::bounded(|| rows.sort_unstable());
            rows.dedup();
            rows.shrink_to_fit();
        }
        self.mirrored_rows = progress::bounded(|| {
            BTreeSet::from_iter(mirrored.iter().flatten().copied()).into_iter().collect()
        });
        self.mirrored = mirrored;
        self.mirrors = mirrors.iter().map(|&(_, hub)| hub).collect();
        let first = |partition| self.mirrors.partition_point(|&hub| sites.owner(hub).index() < partition);
        self.first_mirrors = (0..=sites.partitions()).map(first).collect();
        Ok(())
    }

    /// Visits each owned vertex in order, with where its edges are in its tile's.
    pub fn each_list(
        &self,
        direction: Direction,
        mut visit: impl FnMut(u32, &TileEdges, Range<usize>),
    ) -> Result<()> {
        let mut edges = TileEdges::default();
        self.tiles.iter().try_for_each(|&tile| self.each_list_of(tile, direction, &mut edges, &mut visit))
    }

    fn each_list_of(
        &self,
        tile: TileId,
        direction: Direction,
        edges: &mut TileEdges,
        mut visit: impl FnMut(u32, &TileEdges, Range<usize>),
    ) -> Result<()> {
        self.dataset.read_edges(tile, direction, edges)?;
        let vertices = self.dataset.meta().tile_range(tile).enumerate();
        progress::bounded(|| vertices.for_each(|(row, vertex)| visit(vertex, edges, edges.span(row))));
        Ok(())
    }

    /// Like [`Part::each_list`], on so many `threads`, which take the tiles in turn, each with a `visitor` of its own.
    /// The caller's adds to the `whole`. Any other fills an `empty` piece, which the caller must then `append`.
    pub fn fold_lists<T: Send, V: FnMut(&mut T, u32, &TileEdges, Range<usize>)>(
        &self,
        (direction, threads): (Direction, usize),
        mut whole: T,
        (empty, append): (impl Fn() -> T + Sync, impl Fn(&mut T, T)),
        visitor: impl Fn() -> V + Sync,
    ) -> Result<T> {
        let reader = || {
            let (mut visit, mut room) = (visitor(), TileEdges::default());
            move |into: &mut T, tile| {
                self.each_list_of(tile, direction, &mut room, |id, edges, span| visit(into, id, edges, span))
            }
        };
        let (reader, empty) = (&reader, &empty);
        thread::scope(|scope| {
            let (mut others, mut handles) = (Vec::new(), Vec::new());
            for first in 1..threads.min(self.tiles.len()) {
                let (sender, pieces) = sync_channel(0);
                let work = move || {
                    let mut read = reader();
                    self.tiles[first..].iter().step_by(threads).all(|&tile| {
                        let mut piece = empty();
                        sender.send(read(&mut piece, tile).map(|()| piece)).is_ok()
                    })
                };
                let builder = thread::Builder::new().stack_size(STACK_BYTES);
                handles.push(builder.spawn_scoped(scope, || progress::watched(work))?);
                others.push(pieces);
            }
            let mut read = reader();
            for (number, &tile) in self.tiles.iter().enumerate() {
                match (number % threads).checked_sub(1) {
                    None => read(&mut whole, tile)?,
                    Some(other) => append(&mut whole, others[other].recv()??),
                }
            }
            // Only then can other threads have their stacks.
            handles.into_iter().for_each(|it| _ = it.join().expect("a panic ends the process"));
            Ok(whole)
        })
    }

    fn mirror_row(&self, owner: Partition, vertex: u32) -> u32 {
        let Range { start: first, end } = self.mirrors_of(owner);
        (self.first_mirror_row() + first + self.mirrors[first..end].partition_point(|&hub| hub < vertex))
            as u32
    }

    pub fn routes(&self, reversed: bool) -> &Routes {
        &self.routes[self.way(reversed)]
    }

    /// Which of its routes those are. A symmetric graph has the same for both directions.
    #[inline]
    pub fn way(&self, reversed: bool) -> usize {
        usize::from(reversed) % self.routes.len()
    }

    /// The ranks of a partition's tiles.
    pub fn ranks_of(&self, partition: Partition) -> Range<usize> {
        self.first_ranks[partition.index()]..self.first_ranks[partition.index() + 1]
    }

    /// The partition that has the tile of this rank.
    pub fn owner_of_rank(&self, rank: usize) -> Partition {
        Partition(self.first_ranks.partition_point(|&first| first <= rank) as u32 - 1)
    }

    /// How many vertices are owned. Only the dataset's last tile is short, and it comes last here too.
    pub fn owned_rows(&self) -> usize {
        self.tiles.len().checked_sub(1).map_or(0, |last| last * self.tile_rows + self.ids(last).len())
    }

    pub fn first_mirror_row(&self) -> usize {
        self.tiles.len() * self.tile_rows
    }

    pub fn used_rows(&self) -> usize {
        self.first_mirror_row() + self.mirrors.len()
    }

    /// How many blocks of rows there are: owned tiles, and then mirrors.
    pub fn blocks(&self) -> usize {
        self.used_rows().div_ceil(self.tile_rows)
    }

    /// The vertices of an owned block.
    fn ids(&self, block: usize) -> Range<u32> {
        self.dataset.meta().tile_range(self.tiles[block])
    }

    pub fn rows(&self, block: usize) -> Rows<'_> {
        let first = block * self.tile_rows;
        let (stored, count) = match first.checked_sub(self.first_mirror_row()) {
            None => (Stored::Tile(self.ids(block)), self.ids(block).len()),
            Some(start) => {
                let all = Stored::Memory { features: &self.mirror_features, labels: &self.mirror_labels };
                let end = self.mirrors.len().min(start + self.tile_rows);
                (all.rows(self.dataset.meta(), start..end), end - start)
            }
        };
        Rows { dataset: &self.dataset, stored, vertices: &self.vertices[first..][..count] }
    }
}
