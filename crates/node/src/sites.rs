//! Where each edge is summed.
//!
//! An edge is summed where its source lives, so that only sums cross. But if its higher-degree end is a hub,
//! it is summed where its other end lives, in both directions, and that partition mirrors the hub. Where
//! the plan lists mirrors of a source, its edges' destinations choose among them ([`stratum_plan::Cover`]).

use anyhow::Result;
use stratum_base::{Partition, TileId, progress};
use stratum_graph::Dataset;
use stratum_plan::{Choices, ListedMirrors, MirrorIndex, Plan, Racks, VertexSet};

/// Every vertex's owner and place.
pub(crate) struct Sites<'a> {
    owners: &'a [Partition],
    pub racks: &'a Racks,
    tile_shift: u32,
    /// Each tile's position when tiles are sorted by owner.
    ranks: Vec<u32>,
    /// The rank of each partition's first tile, and then the number of tiles.
    pub first_ranks: Vec<usize>,
    hubs: Vec<(u32, u64)>,
    is_hub: Vec<u64>,
    listed: MirrorIndex,
}

impl<'a> Sites<'a> {
    pub fn new(dataset: &Dataset, plan: &'a Plan, listed: &ListedMirrors) -> Result<Self> {
        let meta = dataset.meta();
        anyhow::ensure!(plan.owners.len() == meta.tiles() as usize, "the plan is for another dataset");
        let mut by_owner: Vec<usize> = (0..plan.owners.len()).collect();
        by_owner.sort_by_key(|&tile| plan.owners[tile]);
        let mut ranks = vec![0; by_owner.len()];
        (0..).zip(&by_owner).for_each(|(rank, &tile)| ranks[tile] = rank);
        let first_rank = |partition| by_owner.partition_point(|&tile| plan.owners[tile].0 < partition);
        let first_ranks = (0..=plan.partitions()).map(first_rank).collect();

        let hubs = dataset.hubs(plan.hub_degree)?;
        let mut is_hub = vec![0; meta.vertices.div_ceil(64) as usize];
        hubs.iter().for_each(|&(hub, _)| is_hub[hub as usize / 64] |= 1 << (hub % 64));
        Ok(Self {
            owners: &plan.owners,
            racks: &plan.racks,
            tile_shift: meta.tile_rows.ilog2(),
            ranks,
            first_ranks,
            hubs,
            is_hub,
            listed: listed.by_vertex(),
        })
    }

    pub fn partitions(&self) -> usize {
        self.first_ranks.len() - 1
    }

    pub fn tiles_of(&self, partition: Partition) -> Vec<TileId> {
        (0..self.owners.len() as u32)
            .map(TileId)
            .filter(|tile| self.owners[tile.index()] == partition)
            .collect()
    }

    pub fn owner(&self, vertex: u32) -> Partition {
        self.owners[(vertex >> self.tile_shift) as usize]
    }

    /// A vertex's position when tiles are sorted by owner.
    pub fn position(&self, vertex: u32) -> u32 {
        self.ranks[(vertex >> self.tile_shift) as usize] << self.tile_shift
            | vertex & ((1 << self.tile_shift) - 1)
    }

    /// A vertex's row in its owner's matrices.
    pub fn row(&self, vertex: u32) -> u32 {
        self.position(vertex) - ((self.first_ranks[self.owner(vertex).index()] as u32) << self.tile_shift)
    }

    pub fn has_hubs(&self) -> bool {
        !self.hubs.is_empty()
    }

    /// Whether a vertex has listed mirrors, so that its edges' destinations choose where they are summed.
    pub fn is_listed(&self, vertex: u32) -> bool {
        !self.listed.of(vertex).is_empty()
    }

    fn is_hub(&self, vertex: u32) -> bool {
        self.is_hub[vertex as usize / 64] >> (vertex % 64) & 1 == 1
    }

    /// Whether `vertex` is the hub end of its edge with `other`.
    #[inline]
    pub fn is_hub_end(&self, vertex: u32, other: u32) -> bool {
        let order = |hub| (self.hubs[self.hubs.partition_point(|&(id, _)| id < hub)].1, hub);
        self.is_hub(vertex) && (!self.is_hub(other) || order(vertex) > order(other))
    }

    /// The partitions that may add `source`'s row to `destination`'s sum.
    #[inline]
    pub fn choices(&self, source: u32, destination: u32) -> Choices<'_> {
        let usual = self.owner(if self.is_hub_end(source, destination) { destination } else { source });
        Choices { usual, mirrors: self.listed.of(source) }
    }
}

/// The vertices that one partition owns or mirrors.
pub(crate) struct Held<'a> {
    sites: &'a Sites<'a>,
    me: Partition,
    mirrors: VertexSet,
    /// Of those, by id.
    rows: Vec<u32>,
}

impl<'a> Held<'a> {
    /// `mirrors` have consecutive rows from `first_row` on.
    pub fn new(sites: &'a Sites, me: Partition, mirrors: &[u32], first_row: u32) -> Self {
        let mut rows = Vec::from_iter(first_row..first_row + mirrors.len() as u32);
        let id = |row: &u32| mirrors[(row - first_row) as usize];
        progress::bounded(|| rows.sort_unstable_by_key(id));
        Self { sites, me, mirrors: VertexSet::new(rows.iter().map(id)), rows }
    }

    /// The local row of `source`, if its edge to an owned `destination` is summed here. It is wherever it can be.
    #[inline]
    pub fn row_summed_here(&self, source: u32, destination: u32) -> Option<u32> {
        let sites = self.sites;
        if sites.owner(source) == self.me {
            return Some(sites.row(source));
        }
        // A hub may be mirrored for other edges than this one.
        let serves = !sites.is_hub(source) || sites.choices(source, destination).has(self.me);
        self.mirrors.number(source).filter(|_| serves).map(|number| self.rows[number])
    }
}
