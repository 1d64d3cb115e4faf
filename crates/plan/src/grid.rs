//! A plan: which node holds which vertices and which layers.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stratum_base::{NodeId, Partition, Stage};
use stratum_graph::Meta;
use stratum_job::Stash;

use crate::mirrors::ListedMirrors;
use crate::parking::Parked;
use crate::racks::Racks;

/// One partition's share of an aggregation in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    /// Edges summed here for vertices owned here, self loops included.
    pub local_edges: u64,
    /// Edges summed here for other partitions' vertices.
    pub remote_edges: u64,
    /// Partial sums sent.
    pub rows_out: u64,
    /// The most bits that one column of all of them can take.
    pub bits_out: u64,
    /// Partial sums received.
    pub rows_in: u64,
    /// Likewise.
    pub bits_in: u64,
    /// Those two numbers of bits, if the terms come from 8-bit rows.
    #[serde(default)]
    pub byte_bits: [u64; 2],
    /// Edges into vertices owned here that start at a vertex with listed mirrors, and are summed elsewhere.
    #[serde(default)]
    pub delegated_edges: u64,
    /// Such edges of other partitions that are summed here. They are among the remote edges.
    #[serde(default)]
    pub adopted_edges: u64,
    /// Those of the sums received that are for another rack's vertices, and are added up here.
    #[serde(default)]
    pub relayed_rows: u64,
}

/// The size of one partition. A node refuses to load more than its plan counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Tiles owned.
    pub tiles: u64,
    /// Other partitions' vertices that are mirrored here.
    pub mirrors: u64,
    /// Mirrors of this partition's vertices that others keep.
    pub mirrored: u64,
    /// How many of its vertices have listed mirrors.
    #[serde(default)]
    pub listed: u64,
    /// Totals that it need not send, since a relay passes on one for several mirrors.
    #[serde(default)]
    pub spared_totals: u64,
    /// Totals that it passes on as a relay, and those that it receives only for that.
    #[serde(default)]
    pub relayed_totals: [u64; 2],
    /// Sums along the edges.
    pub forward: Flow,
    /// Sums against the edges.
    pub backward: Flow,
}

impl Counts {
    /// The totals that it sends in an exchange, and receives.
    pub fn totals(&self) -> [u64; 2] {
        let [sent, received] = self.relayed_totals;
        [self.mirrored.saturating_sub(self.spared_totals) + sent, self.mirrors + received]
    }
}

/// Where a node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// The machine's position among those that the planner was given.
    pub machine: u32,
    /// How many cores it may keep busy.
    pub threads: usize,
}

/// A grid of partitions by stages, with a node in each cell.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The partition that owns each tile.
    pub owners: Vec<Partition>,
    /// Vertices with more edges than this, in and out together, are split.
    pub hub_degree: u64,
    /// How many such vertices there are.
    pub hubs: u64,
    /// Mirrors of other vertices than those.
    #[serde(default)]
    pub listed: ListedMirrors,
    /// The most edges that any tile has in one direction.
    pub largest_tile_edges: u64,
    /// Each partition's size.
    pub counts: Vec<Counts>,
    /// The racks that the partitions were counted in. A spare in another rack changes only the speed.
    #[serde(default)]
    pub racks: Racks,
    /// For each of those, the part of its mean partition's traffic that crosses the uplink.
    #[serde(default)]
    pub crossing: Vec<Counts>,
    /// Each stage's layers. Together they run from the encoder, 0, to the head.
    pub layers: Vec<Range<usize>>,
    /// Each layer's way of stashing.
    pub stash: Vec<Stash>,
    /// What each stage parks in the one before, which must know that without its program. Empty if none does.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parked: Vec<Parked>,
    /// Whether partial sums travel as differences from the layer before's, for which nodes keep references.
    #[serde(default)]
    pub delta_coding: bool,
    /// If so, the eighths of each link's sums that have no references and travel whole, to save memory.
    #[serde(default)]
    pub uncoded_eighths: u8,
    /// What each node's links may have in flight beyond their usual windows, out of memory that is to spare. With any,
    /// sums also leave before their scales are known.
    #[serde(default)]
    pub wider_window_bytes: u32,
    /// Each node's place, by [`NodeId`].
    pub cells: Vec<Cell>,
    /// How many finished epochs may be waiting to be saved before the nodes wait too. Each takes disk.
    #[serde(default = "most_unsaved_epochs")]
    pub unsaved_epochs: u64,
}

/// [`Plan::unsaved_epochs`] where the disks have room.
pub const MOST_UNSAVED_EPOCHS: u64 = 4;

/// Far more than any number in a partial sum takes.
const MOST_BITS: u64 = 1024;

fn most_unsaved_epochs() -> u64 {
    MOST_UNSAVED_EPOCHS
}

impl Plan {
    /// How many partitions there are.
    pub fn partitions(&self) -> u32 {
        self.counts.len() as u32
    }

    /// How many stages there are.
    pub fn stages(&self) -> u32 {
        self.layers.len() as u32
    }

    /// Whether its parts agree with each other, with a model of so many `layers`, and with a graph of this size.
    pub fn is_well_formed(&self, layers: usize, graph: &Meta) -> bool {
        let (tiles, vertices) = (graph.tiles(), graph.vertices);
        // Nodes compare the counts with what they load, but first make room by them.
        let most = graph.edges.saturating_add(vertices).saturating_mul(2);
        let is_possible = |flow: Flow| {
            [flow.local_edges, flow.remote_edges, flow.delegated_edges, flow.rows_out, flow.rows_in]
                .iter()
                .all(|&count| count <= most)
                && flow.relayed_rows <= flow.rows_in
                && flow.adopted_edges <= flow.remote_edges
                && [flow.bits_out, flow.bits_in]
                    .iter()
                    .chain(&flow.byte_bits)
                    .all(|&bits| bits / MOST_BITS <= most)
        };
        let follows =
            |end, stage: &Range<usize>| (stage.start == end && end < stage.end).then_some(stage.end);
        self.layers.iter().try_fold(0, follows) == Some(layers)
            && self.stash.len() == layers
            && [0, self.layers.len()].contains(&self.parked.len())
            && self.racks.is_well_formed(self.partitions())
            && self.crossing.len() == self.racks.each().len()
            && self.cells.len() == self.counts.len() * self.layers.len()
            && self.owners.len() == tiles as usize
            && self.owners.iter().all(|owner| owner.0 < self.partitions())
            && self.listed.0.iter().all(|ids| ids.is_sorted())
            && self.listed.0.iter().flatten().all(|&vertex| u64::from(vertex) < vertices)
            && self.counts.iter().all(|it| it.listed.max(it.mirrors).max(it.tiles) <= vertices)
            && self.counts.iter().all(|it| it.mirrored / u64::from(self.partitions()) <= vertices)
            && self.counts.iter().all(|it| is_possible(it.forward) && is_possible(it.backward))
            && self.largest_tile_edges <= most
            && self.cells.iter().all(|cell| cell.threads > 0)
    }

    /// What a stage parks. There may be no such stage.
    pub fn parked_by(&self, stage: Stage) -> Parked {
        self.parked.get(stage.index()).copied().unwrap_or_default()
    }

    /// The node in a cell.
    pub fn node(&self, partition: Partition, stage: Stage) -> NodeId {
        NodeId(partition.0 * self.stages() + stage.0)
    }

    /// The cell of a node.
    pub fn cell_of(&self, node: NodeId) -> (Partition, Stage) {
        (Partition(node.0 / self.stages()), Stage(node.0 % self.stages()))
    }

    /// The replica of a stage that saves its replicated parameters.
    pub fn shard_writer(&self, stage: Stage) -> NodeId {
        self.node(Partition(stage.0 % self.partitions()), stage)
    }

    /// Whether a node saves them too, for its own machine: it is its stage's first on one that lacks the writer.
    pub fn writes_replica(&self, node: NodeId) -> bool {
        let ((partition, stage), machine) = (self.cell_of(node), self.cells[node.index()].machine);
        let earlier = (0..partition.0).map(|earlier| self.node(Partition(earlier), stage));
        earlier.chain([self.shard_writer(stage)]).all(|other| self.cells[other.index()].machine != machine)
    }
}
