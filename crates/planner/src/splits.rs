//! The ways to split a graph's vertices: estimated from a sample, or counted exactly. Each is kept.

use std::sync::Arc;

use anyhow::Result;
use stratum_base::{Partition, TileId};
use stratum_graph::{Dataset, Direction, Meta};
use stratum_plan::Counts;

use crate::cache::Footprint;
use crate::memo::Memo;
use crate::partition::{self, EDGES, Load, ROWS, TRAFFIC};
use crate::sample::Sample;
use crate::survey::Survey;
use crate::tally;

/// The thresholds tried, as multiples of the mean degree, besides splitting no vertex.
const HUB_FACTORS: [f64; 7] = [2.0, 4.0, 8.0, 16.0, 32.0, 128.0, 1024.0];

/// A split is evened out once more if its fullest partition exceeds the mean by these shares.
const TOLERATED: Load = [0.01, 0.1, 0.1];

/// How much trouble is taken to know a split. Without data, all are rough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Care {
    /// Estimated as if the dataset's order were cut into equal runs.
    Rough,
    /// Estimated with the tiles really assigned.
    Placed,
    /// Counted over every edge.
    Counted,
}

/// One way to split the vertices.
#[derive(Clone, Debug)]
pub(crate) struct Split {
    pub partitions: u32,
    pub hub_degree: u64,
    pub hubs: u64,
    /// The mean partition.
    pub mean: Counts,
    /// A partition that none exceeds in any way.
    pub worst: Counts,
    pub counts: Vec<Counts>,
    pub footprint: Footprint,
    /// Each tile's owner, once counted.
    pub owners: Vec<Partition>,
}

impl Split {
    /// This estimate, with its busiest partition as far above the mean as `counted`'s is, or nearer if it has
    /// fewer partitions. Its rows stay as they are, so that it is not thought too big for want of counting.
    pub fn as_uneven_as(&self, counted: &Self) -> Self {
        let share = (f64::from(self.partitions - 1) / f64::from(counted.partitions.max(2) - 1)).min(1.0);
        let per_mille =
            tally::combine(counted.worst, counted.mean, |worst, mean| 1000 * (worst - mean) / mean.max(1));
        let raised = |mean, excess| mean + (share * (mean * excess / 1000) as f64) as u64;
        let worst = Counts {
            tiles: self.mean.tiles,
            mirrors: self.mean.mirrors,
            ..tally::combine(self.mean, per_mille, raised)
        };
        Self { worst, ..self.clone() }
    }

    /// This estimate, if only a `share` of all that it says crosses between partitions really does.
    pub fn shrunk(&self, share: f64) -> Self {
        let shrink = |count: u64| (share * count as f64) as u64;
        let mut worst = tally::combine(self.worst, self.worst, |count, _| shrink(count));
        worst.tiles = self.worst.tiles;
        for (flow, whole) in
            [(&mut worst.forward, self.worst.forward), (&mut worst.backward, self.worst.backward)]
        {
            flow.local_edges = whole.local_edges + whole.remote_edges - flow.remote_edges;
        }
        Self { worst, hubs: shrink(self.hubs), footprint: self.footprint.shrunk(share), ..self.clone() }
    }
}

enum Source<'a> {
    Data(Survey<'a>),
    Description(Sample),
}

impl Source<'_> {
    fn sample(&self) -> &Sample {
        match self {
            Source::Data(survey) => &survey.sample,
            Source::Description(sample) => sample,
        }
    }
}

/// A graph, as far as planning goes.
pub(crate) struct Splits<'a> {
    pub meta: Meta,
    pub largest_tile_edges: u64,
    /// The share of edges along which a row is unlikely to be in cache.
    pub far_share: f64,
    source: Source<'a>,
    random_seed: Option<u64>,
    known: Memo<(u32, u64, Care), Split>,
    placed: Memo<u32, Vec<Partition>>,
    naive: Memo<u32, f64>,
}

impl<'a> Splits<'a> {
    /// With a `random_seed`, tiles are dealt at random.
    pub fn of(dataset: &'a Dataset, random_seed: Option<u64>) -> Result<Self> {
        let edges =
            |tile| [Direction::In, Direction::Out].map(|way| dataset.tile_edge_count(TileId(tile), way));
        let largest_tile_edges = (0..dataset.meta().tiles()).flat_map(edges).max().unwrap_or(0);
        let source = Source::Data(Survey::of(dataset)?);
        Ok(Self { random_seed, ..Self::new(dataset.meta().clone(), largest_tile_edges, source) })
    }

    /// A graph of which there is only a made-up sample, so that nothing can be counted.
    pub fn imagined(meta: Meta, largest_tile_edges: u64, sample: Sample) -> Self {
        Self::new(meta, largest_tile_edges, Source::Description(sample))
    }

    fn new(meta: Meta, largest_tile_edges: u64, source: Source<'a>) -> Self {
        let (known, placed, naive) = Default::default();
        let far_share = source.sample().far_share();
        Self { meta, largest_tile_edges, far_share, source, random_seed: None, known, placed, naive }
    }

    /// The rows that one layer moves, forward and backward, if vertices are hashed over `nodes`.
    pub fn naive_rows(&self, nodes: u32) -> f64 {
        *self.naive.get(nodes, |_| self.source.sample().naive_rows(nodes))
    }

    /// The rows that a partition computes, mirrors included.
    pub fn rows(&self, counts: &Counts) -> u64 {
        counts.tiles * self.meta.tile_rows as u64 + counts.mirrors
    }

    /// The thresholds worth trying. The last splits no vertex.
    pub fn hub_degrees(&self) -> Vec<u64> {
        let sample = self.source.sample();
        let largest = sample.vertices.iter().map(|drawn| u64::from(drawn.vertex.degree)).max().unwrap_or(0);
        let degrees = HUB_FACTORS.iter().map(|factor| (factor * sample.mean_degree()) as u64);
        degrees.filter(|&degree| degree < largest).chain([2 * self.meta.edges]).collect()
    }

    pub fn split(&self, partitions: u32, hub_degree: u64, care: Care) -> Result<Arc<Split>> {
        self.known.try_get((partitions, hub_degree, care), |_| match (&self.source, care) {
            (Source::Data(survey), Care::Counted) => self.count(survey, partitions, hub_degree),
            (Source::Data(survey), Care::Placed) => {
                let owners = self.place(survey, partitions);
                Ok(self.estimate(partitions, hub_degree, |id| owners[self.meta.tile_of(id).index()].index()))
            }
            _ => {
                let per_vertex = f64::from(partitions) / self.meta.vertices as f64;
                Ok(self.estimate(partitions, hub_degree, |id| (f64::from(id) * per_vertex) as usize))
            }
        })
    }

    fn estimate(&self, partitions: u32, hub_degree: u64, owner: impl Fn(u32) -> usize) -> Split {
        let (mean, hubs) = self.source.sample().estimate(partitions, hub_degree, owner);
        let mean = Counts { tiles: self.meta.tiles().div_ceil(partitions).into(), ..mean };
        let counts = vec![mean; partitions as usize];
        let footprint =
            Footprint::new(&self.meta, mean.tiles, self.meta.edges / u64::from(partitions), mean.mirrors);
        Split { partitions, hub_degree, hubs, mean, worst: mean, counts, footprint, owners: Vec::new() }
    }

    fn place(&self, survey: &Survey, partitions: u32) -> Arc<Vec<Partition>> {
        self.placed.get(partitions, |_| match self.random_seed {
            Some(seed) => partition::at_random(self.meta.tiles(), partitions, seed),
            None => partition::split(&survey.tiles, partitions),
        })
    }

    fn count(&self, survey: &Survey, partitions: u32, hub_degree: u64) -> Result<Split> {
        let counted = |owners: Vec<Partition>| -> Result<Split> {
            let tally = survey.count(&owners, partitions, hub_degree)?;
            let (mean, worst) = (tally::mean(&tally.counts, 1), tally::worst(&tally.counts));
            let edges = survey.most_stored_edges(&owners, partitions);
            let footprint = Footprint::new(&self.meta, worst.tiles, edges, worst.mirrors);
            Ok(Split {
                partitions,
                hub_degree,
                hubs: tally.hubs,
                mean,
                worst,
                counts: tally.counts,
                footprint,
                owners,
            })
        };
        let first = counted(self.place(survey, partitions).to_vec())?;
        if self.random_seed.is_some() || self.unevenness(&first) <= 1.0 {
            return Ok(first);
        }
        let unexplained = self.unexplained(survey, &first);
        let second = counted(partition::rebalance(&survey.tiles, &first.owners, &unexplained))?;
        Ok(if self.unevenness(&second) < self.unevenness(&first) { second } else { first })
    }

    fn load(&self, counts: &Counts) -> Load {
        let mut load = [0; 3];
        load[ROWS] = self.rows(counts);
        for flow in [counts.forward, counts.backward] {
            load[EDGES] += flow.local_edges + flow.remote_edges;
            load[TRAFFIC] += flow.rows_out + flow.rows_in + counts.mirrors + counts.mirrored;
        }
        load.map(|part| part as f64)
    }

    /// The worst excess over the mean in any kind of load, where 1 is what is tolerated.
    fn unevenness(&self, split: &Split) -> f64 {
        let mean = self.load(&split.mean);
        let excess =
            |load: Load| (0..3).map(move |kind| (load[kind] / mean[kind].max(1.0) - 1.0) / TOLERATED[kind]);
        split.counts.iter().flat_map(|counts| excess(self.load(counts))).fold(0.0, f64::max)
    }

    /// How far each partition's counted load is from the sum of its tiles' guessed ones.
    fn unexplained(&self, survey: &Survey, split: &Split) -> Vec<Load> {
        let guessed = survey.tiles.loads_by_owner(split.owners.iter().map(|owner| owner.0), split.partitions);
        let (total, mean) = (survey.tiles.total(), self.load(&split.mean));
        let mut scale: Load =
            std::array::from_fn(|kind| total[kind] / (mean[kind] * f64::from(split.partitions)).max(1.0));
        scale[ROWS] = 1.0;
        let gap = |(counts, guessed): (&Counts, Load)| {
            std::array::from_fn(|kind| self.load(counts)[kind] * scale[kind] - guessed[kind])
        };
        split.counts.iter().zip(guessed).map(gap).collect()
    }
}
