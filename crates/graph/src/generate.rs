//! Synthetic graphs: power-law degrees, communities of uneven size, a few giant hubs, and classes that follow
//! the communities. Edges are drawn as Chung and Lu do, and are undirected and without repeats.

use std::io::Write;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Pareto, StandardNormal};
use rand_pcg::Pcg64Mcg;
use stratum_base::bad_input;
use xxhash_rust::xxh3::xxh3_64;

use crate::import::{SourceState, import_with};
use crate::meta::{MAX_VERTICES, MAX_WIDTH};
use crate::sorter::Sorted;
use crate::source::{Array, ArrayWriter, MASKS, Source};
use crate::workspace::{Workspace, ranges};
use crate::{Meta, Options};

/// Random numbers that one task draws, roughly. It is fixed, so that threads and memory change nothing.
const TASK_DRAWS: u64 = 1 << 19;
/// The most edges that are drawn, for hubs or otherwise. Sorting them would take 70 TB.
const MAX_DRAWS: u64 = 1 << 42;
/// The share of all vertices that a giant hub is drawn to.
const HUB_REACH: f64 = 0.6;
/// The attraction of a few vertices. It is a power of two, so that dividing by it is exact.
const GUIDE_STEP: f64 = 16.0;
/// The length of a class's mean feature vector; the noise on each feature is 1.
const SIGNAL: f32 = 2.0;
/// Which of every 20 vertices are for training, validation and test.
const SPLITS: [Range<u32>; 3] = [0..2, 2..3, 16..20];

/// What to generate. The same recipe gives the same dataset.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// Number of vertices.
    pub vertices: u64,
    /// Directed edges to draw, besides the hubs'. Repeats are dropped, so fewer remain.
    pub edges: u64,
    /// Features a vertex.
    pub features: usize,
    /// Number of classes.
    pub classes: usize,
    /// The share of edges that ignore communities; 1 leaves none.
    pub mixing: f64,
    /// Number of vertices that are linked to most others.
    pub hubs: u64,
    /// Chooses among the graphs with these properties.
    pub seed: u64,
}

/// Makes the dataset `destination` from a recipe.
pub fn generate(recipe: &Recipe, destination: &Path, options: &Options) -> Result<Meta> {
    recipe.check()?;
    let stamp = || Ok(Some(SourceState::new(recipe)));
    import_with(destination, &Options { undirected: true, ..*options }, &stamp, |workspace| {
        workspace.make_room_for(recipe.vertices, None)?;
        Population::new(recipe).source(workspace)
    })
}

impl Recipe {
    fn check(&self) -> Result<()> {
        for (name, value, allowed) in [
            ("vertices", self.vertices, 2..=MAX_VERTICES),
            ("features", self.features as u64, 1..=MAX_WIDTH as u64),
            ("classes", self.classes as u64, 2..=MAX_WIDTH as u64),
            ("edges", self.edges, 0..=MAX_DRAWS),
            ("hubs", self.hubs, 0..=self.vertices.min(MAX_DRAWS / self.vertices.max(1))),
        ] {
            if !allowed.contains(&value) {
                bad_input!("{name} is {value}; choose from {} to {}", allowed.start(), allowed.end());
            }
        }
        if !(0.0..=1.0).contains(&self.mixing) {
            bad_input!("mixing is {}; choose from 0 to 1", self.mixing);
        }
        Ok(())
    }

    fn random(&self, stream: Stream, task: u64) -> Pcg64Mcg {
        Pcg64Mcg::seed_from_u64(xxh3_64(bytemuck::bytes_of(&[self.seed, stream as u64, task])))
    }
}

/// The independent uses of random numbers.
#[derive(Clone, Copy)]
enum Stream {
    Population,
    Edges,
    HubEdges,
    ClassMean,
    Noise,
}

/// The vertices, ranked so that each community is a range of ranks.
struct Population<'a> {
    recipe: &'a Recipe,
    community_starts: Vec<usize>,
    /// The total attraction of the vertices before each rank.
    mass_before: Vec<f64>,
    /// The first rank past each of many equal steps of attraction, which saves a draw most of its search.
    guide: Vec<u32>,
    id_of_rank: Vec<u32>,
    /// By id.
    classes: Vec<u32>,
}

impl<'a> Population<'a> {
    fn new(recipe: &'a Recipe) -> Self {
        let (vertices, mut random) = (recipe.vertices as usize, recipe.random(Stream::Population, 0));
        let pareto = |least: usize, shape| Pareto::new(least as f64, shape).expect("both are positive");
        let smallest = (vertices / 100).clamp(4, 400);
        let (sizes, attractions) = (pareto(smallest, 1.2), pareto(1, 1.3));
        let mut id_of_rank: Vec<u32> = (0..vertices as u32).collect();
        id_of_rank.shuffle(&mut random);

        let (mut community_starts, mut classes, mut start) = (vec![0], vec![0; vertices], 0);
        while start < vertices {
            let end =
                vertices.min(start + (sizes.sample(&mut random) as usize).min(smallest.max(vertices / 40)));
            let class = ((community_starts.len() - 1) % recipe.classes) as u32;
            id_of_rank[start..end].iter().for_each(|&id| classes[id as usize] = class);
            community_starts.push(end);
            start = end;
        }
        let mut mass_before = vec![0.0; vertices + 1];
        for rank in 0..vertices {
            mass_before[rank + 1] = mass_before[rank] + attractions.sample(&mut random).min(5000.0);
        }
        let mut guide = Vec::new();
        for (rank, mass) in (0..).zip(&mass_before) {
            guide.resize(guide.len().max((mass / GUIDE_STEP) as usize + 1), rank);
        }
        guide.push(vertices as u32);
        Self { recipe, community_starts, mass_before, guide, id_of_rank, classes }
    }

    fn source(&self, workspace: &Workspace) -> Result<Source> {
        let mask = |split: usize| {
            let chosen = (0..self.recipe.vertices as u32).map(|id| SPLITS[split].contains(&(id % 20)).into());
            ArrayWriter::<u8>::array_of(workspace, MASKS[split], &chosen.collect::<Vec<_>>(), 1).map(Some)
        };
        let y = ArrayWriter::array_of(workspace, "y", &self.classes, 1)?;
        Ok(Source::new(self.edges(workspace)?, self.features(workspace)?, y, [mask(0)?, mask(1)?, mask(2)?]))
    }

    /// A rank from `ranks`, in proportion to its attraction.
    fn draw_rank(&self, ranks: Range<usize>, random: &mut Pcg64Mcg) -> usize {
        let mass = random.random_range(self.mass_before[ranks.start]..self.mass_before[ranks.end]);
        let [first, end] = [0, 1].map(|next| self.guide[(mass / GUIDE_STEP) as usize + next] as usize);
        first + self.mass_before[first..end].partition_point(|&before| before <= mass) - 1
    }

    /// One task's pairs of ids, the greater first: that spreads the hubs' over all buckets.
    fn draw_pairs(&self, (stream, draws): &(Stream, Range<u64>)) -> Vec<[u32; 2]> {
        let (vertices, mut random) = (self.id_of_rank.len(), self.recipe.random(*stream, draws.start));
        let pairs = draws.clone().filter_map(|draw| {
            if let Stream::HubEdges = stream {
                let pair = [draw / vertices as u64, draw % vertices as u64].map(|id| id as u32);
                return random.random_bool(HUB_REACH).then_some(pair);
            }
            let from = self.draw_rank(0..vertices, &mut random);
            let next = self.community_starts.partition_point(|&start| start <= from);
            let community = self.community_starts[next - 1]..self.community_starts[next];
            let among = if random.random_bool(self.recipe.mixing) { 0..vertices } else { community };
            Some([from, self.draw_rank(among, &mut random)].map(|rank| self.id_of_rank[rank]))
        });
        pairs.filter(|[a, b]| a != b).map(|[a, b]| [a.max(b), a.min(b)]).collect()
    }

    /// Draws the edges, and sorts out the repeats.
    fn edges(&self, workspace: &Workspace) -> Result<[Array; 2]> {
        let Recipe { vertices, edges, hubs, .. } = *self.recipe;
        let draws: Vec<_> = [(Stream::Edges, edges / 2), (Stream::HubEdges, hubs * vertices)]
            .into_iter()
            .flat_map(|(stream, draws)| {
                ranges(draws, TASK_DRAWS).into_iter().map(move |range| (stream, range))
            })
            .collect();
        let distinct = workspace.steps().prepared(|steps, last| {
            // The greater an id, the more often it is the greater of two.
            let pairs_of = |id: u32| hubs + (edges as f64 * f64::from(id) / (vertices as f64).powi(2)) as u64;
            let rows = workspace.buckets(vertices as u32, 1, |id| 10 * pairs_of(id) + 16);
            let tasks = workspace.tasks(draws.len() as u64, 8 * TASK_DRAWS);
            let shuffled = steps.shuffle("drawing edges", (2, &rows), &tasks, |some| {
                let pairs = some.clone().flat_map(|at| self.draw_pairs(&draws[at as usize]));
                Ok((Vec::from_iter(pairs).into_flattened(), ()))
            })?;
            last.run("dropping repeats", &shuffled.buckets, |bucket, output| {
                let sorted = Sorted::of(workspace, bucket)?;
                for end in 0..2 {
                    let mut latest = [0; 2];
                    sorted.scan(0..sorted.count, |pairs| {
                        let distinct = pairs
                            .as_chunks()
                            .0
                            .iter()
                            .filter(|&&it| std::mem::replace(&mut latest, it) != it);
                        Ok(output
                            .write_all(bytemuck::cast_slice(&Vec::from_iter(distinct.map(|it| it[end]))))?)
                    })?;
                    output.end_section();
                }
                Ok(())
            })
        })?;
        Ok([0, 1].map(|end| Array::stored::<u32>("edges", distinct.files.section(end), 1)))
    }

    fn features(&self, workspace: &Workspace) -> Result<Array> {
        let width = self.recipe.features;
        let scale = SIGNAL / (width as f32).sqrt();
        let draw_rows = |ids: &Range<u64>| {
            let mut noise = StandardNormal.sample_iter(self.recipe.random(Stream::Noise, ids.start));
            let mut values = Vec::new();
            for id in ids.clone() {
                let mean = self.recipe.random(Stream::ClassMean, self.classes[id as usize].into());
                let row = StandardNormal.sample_iter(mean).take(width).zip(&mut noise);
                values.extend(row.map(|(mean, noise): (f32, f32)| scale * mean + noise));
            }
            values
        };
        let draws = ranges(self.recipe.vertices, TASK_DRAWS.div_ceil(width as u64));
        let tasks = workspace.tasks(draws.len() as u64, 4 * TASK_DRAWS);
        let drawn = workspace.steps().run("drawing features", &tasks, |some, output| {
            some.clone()
                .try_for_each(|at| output.write_all(bytemuck::cast_slice(&draw_rows(&draws[at as usize]))))?;
            output.end_section();
            Ok(())
        })?;
        Ok(Array::stored::<f32>("x", drawn.files.section(0), width))
    }
}
