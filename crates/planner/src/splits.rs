//! The ways to split a graph's vertices: estimated from a sample, or counted exactly. Each is kept.

use std::sync::{Arc, Mutex};

use anyhow::Result;
use stratum_base::{Partition, TileId, lock};
use stratum_graph::summary::Summary;
use stratum_graph::{Dataset, Direction, Meta};
use stratum_plan::{Counts, ListedMirrors, Plan};

use crate::cache::Footprint;
use crate::counting::{Counted, Graph, Partitioning};
use crate::listing::Listing;
use crate::memo::Memo;
use crate::partition::{self, EDGES, Load, ROWS, TRAFFIC};
use crate::sample::Sample;
use crate::sizes::Sizes;
use crate::survey::Survey;
use crate::tally;
use crate::uplinks::Crossing;

/// The thresholds tried, as multiples of the mean degree, besides splitting no vertex.
const HUB_FACTORS: [f64; 7] = [2.0, 4.0, 8.0, 16.0, 32.0, 128.0, 1024.0];

/// A split is evened out once more if its fullest partition exceeds the mean by these shares.
const TOLERATED: Load = [0.01, 0.1, 0.1];

/// An estimate that no count will confirm is made this much larger.
const UNCOUNTED_SLACK: f64 = 1.05;

/// What a start takes for each of a machine's mirrors, and for each of the graph's hubs, which every machine ranks.
const MIRROR_SECONDS: f64 = 20e-6;
const HUB_SECONDS: f64 = 1e-6;

/// How much trouble is taken to know a split. Without data, all are rough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Care {
    /// Estimated as if the dataset's order were cut into equal runs.
    Rough,
    /// Estimated with the tiles really assigned, unless that takes seconds.
    Placed,
    /// Counted over every edge.
    Counted,
}

/// One way to split the vertices.
#[derive(Clone, Debug)]
pub(crate) struct Split {
    pub sizes: Sizes,
    pub hub_degree: u64,
    pub hubs: u64,
    /// Only the winner's split has any.
    pub listed: Arc<ListedMirrors>,
    /// The mean partition.
    pub mean: Counts,
    pub counts: Vec<Counts>,
    pub crossing: Crossing,
    /// For an estimate, the thousandths by which the busiest partition is expected to exceed its `counts`.
    excess: Counts,
    pub footprints: Vec<Footprint>,
    /// Each tile's owner, once counted.
    pub owners: Vec<Partition>,
}

impl Split {
    pub fn partitions(&self) -> u32 {
        self.sizes.partitions()
    }

    /// About how long the fullest partition's machine takes to fetch and load its mirrors.
    pub fn mirror_seconds(&self) -> f64 {
        let most = self.counts.iter().map(|it| it.mirrors).max().unwrap_or(0);
        MIRROR_SECONDS * most as f64 + HUB_SECONDS * self.hubs as f64
    }

    /// How many mirrors are listed, or would be.
    pub fn listed_mirrors(&self) -> u64 {
        if self.mean.listed > 0 { self.counts.iter().map(|counts| counts.mirrors).sum() } else { 0 }
    }

    /// The mean of some partitions, and one that none of them exceeds in any way.
    pub fn mean_and_worst(&self, partitions: &[usize]) -> [Counts; 2] {
        let counts = Vec::from_iter(partitions.iter().map(|&at| self.counts[at]));
        let raised = |worst, excess| worst + worst * excess / 1000;
        [tally::mean(&counts, 1), tally::combine(tally::worst(&counts), self.excess, raised)]
    }

    /// This estimate, with its busiest partition as far above the mean as `counted`'s is, or nearer if it has
    /// fewer partitions. Its rows stay as they are, so that it is not thought too big for want of counting.
    pub fn as_uneven_as(&self, counted: &Self) -> Self {
        let share = (f64::from(self.partitions() - 1) / f64::from(counted.partitions().max(2) - 1)).min(1.0);
        let shares = counted.sizes.shares();
        let usual = crate::median(shares.iter().copied());
        let [mean, worst] =
            counted.mean_and_worst(&Vec::from_iter((0..shares.len()).filter(|&at| shares[at] == usual)));
        let excess = |worst, mean: u64| (share * (1000 * (worst - mean) / mean.max(1)) as f64) as u64;
        Self {
            excess: Counts { tiles: 0, mirrors: 0, ..tally::combine(worst, mean, excess) },
            ..self.clone()
        }
    }

    /// This estimate, if only a `share` of all that it says crosses between partitions really does.
    pub fn shrunk(&self, share: f64) -> Self {
        let shrink = |whole: &Counts| {
            let mut shrunk = Counts { tiles: whole.tiles, ..scaled(*whole, share) };
            for (flow, whole) in
                [(&mut shrunk.forward, whole.forward), (&mut shrunk.backward, whole.backward)]
            {
                flow.local_edges = whole.local_edges + whole.remote_edges - flow.remote_edges;
            }
            shrunk
        };
        Self {
            counts: self.counts.iter().map(shrink).collect(),
            hubs: (share * self.hubs as f64) as u64,
            footprints: self.footprints.iter().map(|footprint| footprint.shrunk(share)).collect(),
            ..self.clone()
        }
    }
}

/// The rows that a partition sends and receives in an exchange each way.
fn traffic(counts: &Counts) -> u64 {
    [counts.forward, counts.backward]
        .map(|flow| flow.rows_out + flow.rows_in + counts.mirrors + counts.mirrored)
        .iter()
        .sum()
}

fn scaled(counts: Counts, factor: f64) -> Counts {
    tally::combine(counts, counts, |count, _| (factor * count as f64) as u64)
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
    /// The factor by which estimates are raised.
    slack: f64,
    /// The owners that the tiles have now, if the job is running. As few as possible are changed.
    present: Option<(u32, &'a [Partition])>,
    known: Memo<(Sizes, u64, Care), Split>,
    placed: Memo<Sizes, Vec<Partition>>,
    naive: Memo<u32, f64>,
    /// Held while a large graph's tiles are placed, which takes up to 1 GB.
    placing: Mutex<()>,
}

impl<'a> Splits<'a> {
    /// With a `random_seed`, tiles are dealt at random.
    pub fn of(graph: &'a dyn Graph, random_seed: Option<u64>) -> Result<Self> {
        Ok(Self::surveyed(Survey::of(graph.dataset(), Some(graph))?, random_seed))
    }

    /// The same from the summary alone, so that all splits are estimates.
    pub fn uncounted(dataset: &'a Dataset, random_seed: Option<u64>) -> Result<Self> {
        Ok(Self::surveyed(Survey::of(dataset, None)?, random_seed))
    }

    fn surveyed(survey: Survey<'a>, random_seed: Option<u64>) -> Self {
        let dataset = survey.dataset;
        let edges =
            |tile| [Direction::In, Direction::Out].map(|way| dataset.tile_edge_count(TileId(tile), way));
        let largest_tile_edges = (0..dataset.meta().tiles()).flat_map(edges).max().unwrap_or(0);
        Self { random_seed, ..Self::new(dataset.meta().clone(), largest_tile_edges, Source::Data(survey)) }
    }

    /// Splits into as many partitions as `plan` has will then be changes of its own.
    pub fn starting_from(self, plan: &'a Plan) -> Self {
        Self { present: Some((plan.partitions(), &plan.owners)), ..self }
    }

    /// The split of a plan for this graph.
    pub fn of_plan(&self, plan: &Plan) -> Split {
        let sizes = Sizes::like(&Vec::from_iter(plan.counts.iter().map(|counts| self.rows(counts) as f64)));
        let (sizes, crossing) =
            (sizes.in_racks(&plan.racks), Crossing::new(&plan.racks, plan.crossing.clone(), &plan.counts));
        let split = self.counted(
            &sizes,
            plan.hub_degree,
            plan.hubs,
            plan.counts.clone(),
            crossing,
            plan.owners.clone(),
        );
        Split { listed: plan.listed.clone().into(), ..split }
    }

    /// The dataset with its summary, if there is one.
    pub fn survey(&self) -> Option<&Survey<'a>> {
        match &self.source {
            Source::Data(survey) => Some(survey),
            Source::Description(_) => None,
        }
    }

    /// A counted split, if its partitions had other counts and hubs.
    pub fn with_counts(&self, split: &Split, hubs: u64, counts: Vec<Counts>) -> Split {
        self.counted(
            &split.sizes,
            split.hub_degree,
            hubs,
            counts,
            split.crossing.clone(),
            split.owners.clone(),
        )
    }

    /// An `estimate`, with its tiles really assigned.
    pub fn placed(&self, estimate: &Split) -> Split {
        let owners = self.place(self.survey().expect("only data has tiles"), &estimate.sizes).to_vec();
        let mut counts = estimate.counts.clone();
        counts.iter_mut().for_each(|it| it.tiles = 0);
        owners.iter().for_each(|owner| counts[owner.index()].tiles += 1);
        self.counted(
            &estimate.sizes,
            estimate.hub_degree,
            estimate.hubs,
            counts,
            estimate.crossing.clone(),
            owners,
        )
    }

    /// A counted split with listed mirrors in place of its hubs'.
    pub fn with_listed(&self, split: &Split, listing: &Listing) -> Result<Split> {
        let listed = listing.listed(split.counts.len());
        self.count_once(&split.sizes, self.above_all_degrees(), listing.owners.clone(), listed)
    }

    /// The split with these owners and mirrors, counted over every edge.
    pub fn count_once(
        &self,
        sizes: &Sizes,
        hub_degree: u64,
        owners: Vec<Partition>,
        listed: ListedMirrors,
    ) -> Result<Split> {
        let graph = self.survey().and_then(|it| it.graph).expect("only data can be counted");
        let split = Partitioning {
            owners,
            partitions: sizes.partitions(),
            racks: sizes.racks.clone(),
            hub_degree,
            listed,
        };
        let Counted { counts, crossing, hubs } = graph.count(&split)?;
        let crossing = Crossing::new(&sizes.racks, Crossing::means(&sizes.racks, &crossing, 1), &counts);
        Ok(Split {
            listed: split.listed.into(),
            ..self.counted(sizes, hub_degree, hubs, counts, crossing, split.owners)
        })
    }

    fn above_all_degrees(&self) -> u64 {
        2 * self.meta.edges
    }

    /// A graph of which there is only a made-up sample, so that nothing can be counted.
    pub fn imagined(meta: Meta, largest_tile_edges: u64, sample: Sample) -> Self {
        Self::new(meta, largest_tile_edges, Source::Description(sample))
    }

    fn new(meta: Meta, largest_tile_edges: u64, source: Source<'a>) -> Self {
        let (known, placed, naive, placing) = Default::default();
        let far_share = source.sample().far_share();
        Self {
            meta,
            largest_tile_edges,
            far_share,
            source,
            random_seed: None,
            slack: 1.0,
            present: None,
            known,
            placed,
            naive,
            placing,
        }
    }

    /// Whether placing and counting a split takes so long that only a few can be.
    pub fn is_large(&self) -> bool {
        Summary::tiles_a_group(&self.meta) > 1
    }

    /// What stands in for a large dataset where many jobs are tried.
    pub fn stand_in(&self) -> Option<Self> {
        let sample = self.survey().filter(|_| self.is_large())?.sample.clone();
        Some(Self {
            slack: UNCOUNTED_SLACK,
            ..Self::imagined(self.meta.clone(), self.largest_tile_edges, sample)
        })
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
        let degrees = HUB_FACTORS.iter().map(|factor| (factor * sample.mean_degree) as u64);
        degrees.filter(|&degree| degree < largest).chain([self.above_all_degrees()]).collect()
    }

    pub fn split(&self, sizes: &Sizes, hub_degree: u64, care: Care) -> Result<Arc<Split>> {
        let even = Sizes::even(sizes.partitions()).in_racks(&sizes.racks);
        self.known.try_get((sizes.clone(), hub_degree, care), |_| match (&self.source, care) {
            (Source::Data(survey), Care::Counted) if survey.graph.is_some() => {
                self.count(survey, sizes, hub_degree)
            }
            _ if *sizes != even => {
                let Split { mean, hubs, ref crossing, .. } = *self.split(&even, hub_degree, care)?;
                Ok(self.resized(sizes, hub_degree, mean, hubs, crossing.clone()))
            }
            (Source::Data(survey), Care::Placed | Care::Counted)
                if care == Care::Counted || self.random_seed.is_some() || !survey.tiles.are_many() =>
            {
                let owners = self.place(survey, sizes);
                Ok(self.estimate(sizes, hub_degree, |id| owners[self.meta.tile_of(id).index()].index()))
            }
            _ => {
                let per_vertex = f64::from(sizes.partitions()) / self.meta.vertices as f64;
                Ok(self.estimate(sizes, hub_degree, |id| (f64::from(id) * per_vertex) as usize))
            }
        })
    }

    fn estimate(&self, even: &Sizes, hub_degree: u64, owner: impl Fn(u32) -> usize) -> Split {
        let (mean, hubs, crossing) =
            self.source.sample().estimate(even.partitions(), &even.racks, hub_degree, owner);
        let mean = scaled(
            Counts { tiles: self.meta.tiles().div_ceil(even.partitions()).into(), ..mean },
            self.slack,
        );
        let crossing = Crossing::new(&even.racks, crossing, &vec![mean; even.partitions() as usize]);
        self.resized(even, hub_degree, mean, hubs, crossing)
    }

    /// An estimate in which each partition is its share of the `mean` one.
    fn resized(&self, sizes: &Sizes, hub_degree: u64, mean: Counts, hubs: u64, crossing: Crossing) -> Split {
        let each = |share: f64| {
            let tiles = share * f64::from(self.meta.tiles()) / f64::from(sizes.partitions());
            let counts = Counts { tiles: tiles.ceil() as u64, ..scaled(mean, share) };
            let edges = share * self.meta.edges as f64 / f64::from(sizes.partitions());
            (counts, Footprint::new(&self.meta, counts.tiles, edges as u64, counts.mirrors))
        };
        let (counts, footprints) = sizes.shares().into_iter().map(each).unzip();
        let (sizes, excess, owners) = (sizes.clone(), Counts::default(), Vec::new());
        Split {
            sizes,
            hub_degree,
            hubs,
            listed: Arc::default(),
            mean,
            counts,
            crossing,
            excess,
            footprints,
            owners,
        }
    }

    fn place(&self, survey: &Survey, sizes: &Sizes) -> Arc<Vec<Partition>> {
        let (partitions, shares) = (sizes.partitions(), sizes.shares());
        let _alone = survey.tiles.are_many().then(|| lock(&self.placing));
        self.placed.get(sizes.clone(), |_| match (self.random_seed, self.present) {
            (Some(seed), _) => partition::at_random(self.meta.tiles(), partitions, seed),
            (_, Some((count, owners))) if count == partitions => survey.tiles.rebalance(owners, &shares, &[]),
            _ => survey.tiles.split(&shares, &sizes.racks),
        })
    }

    /// A split whose tiles have their owners, and whose partitions have been counted.
    fn counted(
        &self,
        sizes: &Sizes,
        hub_degree: u64,
        hubs: u64,
        counts: Vec<Counts>,
        crossing: Crossing,
        owners: Vec<Partition>,
    ) -> Split {
        let survey = self.survey().expect("only data can be counted");
        let footprint = |(it, edges): (&Counts, u64)| Footprint::new(&self.meta, it.tiles, edges, it.mirrors);
        let footprints =
            counts.iter().zip(survey.stored_edges(&owners, sizes.partitions())).map(footprint).collect();
        let (mean, excess) = (tally::mean(&counts, 1), Counts::default());
        Split {
            sizes: sizes.clone(),
            hub_degree,
            hubs,
            listed: Arc::default(),
            mean,
            counts,
            crossing,
            excess,
            footprints,
            owners,
        }
    }

    fn count(&self, survey: &Survey, sizes: &Sizes, hub_degree: u64) -> Result<Split> {
        let counted = |owners| self.count_once(sizes, hub_degree, owners, ListedMirrors::default());
        let first = counted(self.place(survey, sizes).to_vec())?;
        if self.random_seed.is_some() || self.unevenness(&first) <= 1.0 {
            return Ok(first);
        }
        let unexplained = self.unexplained(survey, &first);
        let second = counted(survey.tiles.rebalance(&first.owners, &sizes.shares(), &unexplained))?;
        Ok(if self.unevenness(&second) < self.unevenness(&first) { second } else { first })
    }

    fn load(&self, counts: &Counts) -> Load {
        let mut load = [0; 3];
        (load[ROWS], load[TRAFFIC]) = (self.rows(counts), traffic(counts));
        for flow in [counts.forward, counts.backward] {
            load[EDGES] += flow.local_edges + flow.remote_edges;
        }
        load.map(|part| part as f64)
    }

    /// The worst excess over a partition's share of any kind of load, where 1 is what is tolerated.
    fn unevenness(&self, split: &Split) -> f64 {
        let mean = self.load(&split.mean);
        let excess = |(counts, share): (&Counts, f64)| {
            let load = self.load(counts);
            (0..3).map(move |kind| (load[kind] / (share * mean[kind]).max(1.0) - 1.0) / TOLERATED[kind])
        };
        split.counts.iter().zip(split.sizes.shares()).flat_map(excess).fold(0.0, f64::max)
    }

    /// How far each partition's counted load is from the sum of its tiles' guessed ones.
    fn unexplained(&self, survey: &Survey, split: &Split) -> Vec<Load> {
        let guessed = survey.tiles.loads_by_owner(&split.owners, split.partitions());
        let (total, mean) = (survey.tiles.groups.total(), self.load(&split.mean));
        let mut scale: Load =
            std::array::from_fn(|kind| total[kind] / (mean[kind] * f64::from(split.partitions())).max(1.0));
        scale[ROWS] = 1.0;
        let gap = |(counts, guessed): (&Counts, Load)| {
            std::array::from_fn(|kind| self.load(counts)[kind] * scale[kind] - guessed[kind])
        };
        split.counts.iter().zip(guessed).map(gap).collect()
    }
}
