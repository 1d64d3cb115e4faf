//! Small datasets, for tests and for the trial of a build's arithmetic. They go through the real import.

use std::fs::{self, File};
use std::path::Path;

use anyhow::Result;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use sha2::{Digest, Sha256};
use stratum_base::without_warnings;

use crate::adjacency::{INDEX_FILE, IndexEntry};
use crate::import::convert;
use crate::meta::{MANIFEST_FILE, Manifest};
use crate::partial::data_files;
use crate::source::{ArrayWriter, MASKS, PairList, Source};
use crate::summary::{SUMMARY_FILE, Summary};
use crate::workspace::Workspace;
use crate::{Dataset, Labels, Meta, Options, Task};

/// A graph under its original ids.
#[derive(Clone, Debug)]
pub struct InMemoryGraph {
    /// Each edge's source and destination.
    pub edges: Vec<(u32, u32)>,
    /// One for each edge, or none.
    pub edge_weights: Vec<f32>,
    /// One for each edge, or none.
    pub edge_types: Vec<u16>,
    /// Equally many for each edge, or none.
    pub edge_attr: Vec<f32>,
    /// The width of `x`.
    pub features: usize,
    /// The features, row by row.
    pub x: Vec<f32>,
    /// What `y` means. The number of classes is taken from `y`, as at import.
    pub labels: Labels,
    /// `labels.width()` numbers for each vertex.
    pub y: Vec<f32>,
    /// The training, validation and test masks.
    pub masks: [Vec<bool>; 3],
    /// Whether the dataset keeps the original ids instead of ordering by community.
    pub keep_order: bool,
    /// The head, tail and type of the training, validation and test pairs, which replace `y` and the masks.
    pub pairs: [Vec<[u32; 3]>; 3],
    /// One for each vertex, or none.
    pub node_types: Vec<u32>,
}

impl InMemoryGraph {
    /// The given edges, with random features, labels and masks. Vertex 0 is a training vertex.
    pub fn with_edges(
        vertices: u32,
        edges: Vec<(u32, u32)>,
        features: usize,
        labels: Labels,
        seed: u64,
    ) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let x = (0..vertices as usize * features).map(|_| random.random_range(-1.0..1.0)).collect();
        let y = (0..vertices as usize * labels.width()).map(|at| match labels {
            Labels::Classes(count) if at == 0 => (count - 1) as f32,
            Labels::Classes(count) => random.random_range(0..count) as f32,
            Labels::MultiLabel(_) => f32::from(random.random_bool(0.3)),
            Labels::Regression(_) | Labels::Links => random.random_range(-2.0..2.0),
        });
        let masks = [0, 1, 2].map(|split| (0..vertices).map(|vertex| vertex % 4 == split).collect());
        let (y, edge_weights, edge_types) = (y.collect(), Vec::new(), Vec::new());
        Self {
            edges,
            edge_weights,
            edge_types,
            features,
            x,
            labels,
            y,
            masks,
            keep_order: false,
            edge_attr: Vec::new(),
            pairs: Default::default(),
            node_types: Vec::new(),
        }
    }

    /// About 300 vertices with all that tends to break things: directed and repeated edges, repeated loops,
    /// isolated vertices, hubs in each direction, a short last tile, and 13 features of very different scales.
    pub fn awkward(seed: u64) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(!seed);
        let vertices = 16 * random.random_range(17..21) + random.random_range(1..16);
        let linked = vertices - 9;
        let mut edges = Vec::new();
        for from in 0..linked {
            for _ in 0..random.random_range(0..5) {
                let reach = if random.random_bool(0.8) { 20 } else { linked };
                edges.push((from, (from + random.random_range(0..reach)) % linked));
            }
            edges.extend(random.random_bool(0.8).then_some((from, 3)));
            edges.extend(random.random_bool(0.5).then_some((7, from)));
            edges.extend(random.random_bool(0.1).then_some([(from, 11), (11, from)]).into_iter().flatten());
        }
        edges.extend([(3, 3), (3, 3), (5, 5), (5, 5), (linked, linked)]);
        edges.extend_from_within(..40);
        let mut graph = Self::with_edges(vertices, edges, 13, Labels::Classes(5), seed);
        for (at, value) in graph.x.iter_mut().enumerate() {
            *value *= [1.0, 1e-3, 10.0, 1.0][at % graph.features % 4];
        }
        graph
    }

    /// Gives every edge a random positive weight.
    pub fn weighted(self, seed: u64) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        Self { edge_weights: self.edges.iter().map(|_| random.random_range(0.01..3.0)).collect(), ..self }
    }

    /// Gives every edge `count` random features.
    pub fn with_edge_features(self, count: usize, seed: u64) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        Self {
            edge_attr: (0..self.edges.len() * count).map(|_| random.random_range(-1.0..1.0)).collect(),
            ..self
        }
    }

    /// Gives the edges `count` types, in turn.
    pub fn typed(self, count: u16) -> Self {
        Self { edge_types: (0..count).cycle().take(self.edges.len()).collect(), ..self }
    }

    /// Makes it a graph for link prediction, with pairs of `types` types among vertices of `kinds` kinds. Some
    /// pairs are edges, some are random, and a few are repeated or pair a vertex with itself.
    pub fn linked(self, types: u32, kinds: u32, seed: u64) -> Self {
        let (mut random, vertices) = (Pcg64Mcg::seed_from_u64(seed), self.masks[0].len() as u32);
        let mut strangers = |count| {
            Vec::from_iter(
                (0..count).map(|_| (random.random_range(0..vertices), random.random_range(0..vertices))),
            )
        };
        let ends = [
            [&self.edges[..self.edges.len() / 2], &[(5, 5), (3, 9), (3, 9)]].concat(),
            strangers(90),
            strangers(70),
        ];
        let pairs = ends.map(|ends| ends.iter().zip(0..).map(|(&(a, b), at)| [a, b, at % types]).collect());
        let node_types = (0..vertices).map(|vertex| vertex % 7 % kinds).collect();
        Self { pairs, node_types, labels: Labels::Links, y: vec![0.0; 2 * vertices as usize], ..self }
    }

    /// Imports it into `folder`, which is new, empty or a dataset, and opens it.
    pub fn import(&self, folder: &Path) -> Result<Dataset> {
        self.import_in_order(folder, None)
    }

    /// The same with the original id of each row given, so that the dataset does not depend on how import orders.
    pub fn import_in_order(&self, folder: &Path, order: Option<Vec<u32>>) -> Result<Dataset> {
        let task = Task::of(self.labels);
        let options = Options { task, keep_order: self.keep_order, threads: Some(1), ..Options::default() };
        // The graph is made up, so its leaks and empty classes are none of the user's.
        Workspace::build(folder, &options, &|| Ok(None), |workspace| {
            without_warnings(|| {
                self.source(workspace).and_then(|source| convert(workspace, source, order.clone()))
            })
        })?;
        Dataset::open(folder)
    }

    fn source(&self, workspace: &Workspace) -> Result<Source> {
        let ids = |name: &str, ids: Vec<u32>| ArrayWriter::array_of(workspace, name, &ids, 1);
        let floats =
            |name: &str, values: &[f32], width| ArrayWriter::array_of(workspace, name, values, width);
        let mask = |split: usize| {
            ids(MASKS[split], self.masks[split].iter().map(|&on| on.into()).collect()).map(Some)
        };
        let (from, to) = self.edges.iter().copied().unzip();
        let (weights, types) =
            (&self.edge_weights, self.edge_types.iter().map(|&kind| kind.into()).collect());
        let (x, y) = (floats("x", &self.x, self.features)?, floats("y", &self.y, self.labels.width())?);
        let mut pairs = [None, None, None];
        for (list, given) in pairs.iter_mut().zip(&self.pairs).filter(|(_, given)| !given.is_empty()) {
            let column = |at: usize| ids("pairs", given.iter().map(|pair| pair[at]).collect());
            let types = self.pairs[0].iter().any(|pair| pair[2] > 0).then(|| column(2)).transpose()?;
            *list = Some(PairList { ends: [column(0)?, column(1)?], types });
        }
        let attr = || floats("edge_attr", &self.edge_attr, self.edge_attr.len() / self.edges.len());
        Ok(Source {
            pairs,
            edge_attr: (!self.edge_attr.is_empty()).then(attr).transpose()?,
            node_type: (!self.node_types.is_empty())
                .then(|| ids("node_type", self.node_types.clone()))
                .transpose()?,
            edge_weight: (!weights.is_empty()).then(|| floats("edge_weight", weights, 1)).transpose()?,
            edge_type: (!self.edge_types.is_empty()).then(|| ids("edge_type", types)).transpose()?,
            ..Source::new(
                [ids("sources", from)?, ids("destinations", to)?],
                x,
                y,
                [mask(0)?, mask(1)?, mask(2)?],
            )
        })
    }
}

/// Imports `graph` into `folder`, which is new, empty or a dataset, and opens it.
///
/// # Panics
/// If the graph is not valid.
pub fn dataset(folder: &Path, graph: &InMemoryGraph) -> Dataset {
    graph.import(folder).expect("the graph is valid")
}

/// Imports [`InMemoryGraph::awkward`] into `folder` and opens it.
pub fn awkward(folder: &Path, seed: u64) -> Dataset {
    dataset(folder, &InMemoryGraph::awkward(seed))
}

/// Writes a symmetric dataset of any size that has a summary, and holes for all its parts. It can only be planned for.
pub fn hollow(folder: &Path, meta: &Meta, summary: &Summary) -> Result<()> {
    let (summary, tiles) = (postcard::to_stdvec(summary)?, u64::from(meta.tiles()));
    let index = Vec::from_iter(
        (1..=tiles).map(|done| IndexEntry { edges_so_far: meta.edges * done / tiles, checksum: 1 }),
    );
    let (index, meta) = (
        bytemuck::cast_slice(&index),
        Meta { summary: Some(format!("{:x}", Sha256::digest(&summary))), ..meta.clone() },
    );
    fs::create_dir_all(folder)?;
    data_files(&meta).try_for_each(|(name, bytes)| File::create_new(folder.join(name))?.set_len(bytes))?;
    let mut manifest = Manifest::new(meta, crc32fast::hash(index), 0);
    (manifest.lists_names, manifest.needs_seal) = (false, false);
    fs::write(folder.join(INDEX_FILE), index)?;
    fs::write(folder.join(SUMMARY_FILE), summary)?;
    Ok(fs::write(folder.join(MANIFEST_FILE), serde_json::to_vec(&manifest)?)?)
}
