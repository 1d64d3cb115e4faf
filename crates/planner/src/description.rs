//! A graph known only by its description, for asking "what would I need?" with no data at hand.
//!
//! It is imagined as a Chung-Lu graph with power-law degrees, whose communities fit inside partitions.

use anyhow::Result;
use stratum_base::bad_input;
use stratum_graph::summary::{End, NEIGHBOURS_KEPT, Sampled, VERTICES_DRAWN};
use stratum_graph::{Labels, Meta};

use crate::sample::Sample;
use crate::splits::Splits;

/// Drawn vertices lie at these powers of evenly spaced ranks, so that the rare hubs are among them.
const RANK_POWER: i32 = 4;

/// What a user can tell of a graph without having it.
#[derive(Clone, Copy, Debug)]
pub struct Description {
    /// Number of vertices.
    pub vertices: u64,
    /// Number of directed edges. Each is taken to have its reverse among them.
    pub edges: u64,
    /// Features a vertex.
    pub features: usize,
    /// Number of classes.
    pub classes: usize,
    /// The share of edges that join different communities; 1 if there are none.
    pub mixing: f64,
    /// The share of vertices with `d` neighbours falls as `d` to minus this power.
    pub degree_exponent: f64,
    /// The most neighbours that a vertex has.
    pub largest_degree: u64,
}

impl Description {
    pub(crate) fn splits(&self) -> Result<Splits<'static>> {
        if !(1..u64::from(u32::MAX)).contains(&self.vertices) || self.features == 0 || self.classes == 0 {
            bad_input!("a graph needs from 1 to 4 billion vertices, and at least one feature and one class");
        }
        if !(0.0..=1.0).contains(&self.mixing) || !(1.5..).contains(&self.degree_exponent) {
            bad_input!("mixing must be from 0 to 1, and the degree exponent at least 1.5");
        }
        if self.edges / self.vertices > self.largest_degree {
            bad_input!("the largest degree is below the mean, {}; raise it", self.edges / self.vertices);
        }
        let meta = self.meta();
        let largest_tile_edges = self.largest_degree + meta.tile_rows as u64 * (self.edges / self.vertices);
        Ok(Splits::imagined(meta, largest_tile_edges, self.sample()))
    }

    /// The dataset that this graph would be.
    pub fn meta(&self) -> Meta {
        Meta {
            vertices: self.vertices,
            edges: self.edges,
            features: self.features,
            labels: Labels::Classes(self.classes),
            tile_rows: Meta::tile_rows_for(self.vertices),
            symmetric: true,
            weighted: false,
            edge_types: 0,
            train: self.vertices / 10,
            val: self.vertices / 10,
            test: self.vertices / 10,
            has_missing_labels: false,
            has_kinds: false,
            feature_window: None,
            has_unequal_loops: false,
            uneven: Default::default(),
            preparation: Default::default(),
            pairs: None,
            summary: None,
            edge_features: 0,
            fingerprint: String::new(),
        }
    }

    /// Each drawn vertex's weight and number of neighbours, if the least number is `least`.
    fn drawn(&self, least: f64) -> impl Iterator<Item = (f64, f64)> {
        let rank = |position: f64| (position / VERTICES_DRAWN).powi(RANK_POWER);
        (0..VERTICES_DRAWN as u32).map(f64::from).map(move |position| {
            let neighbours = least * rank(position + 0.5).powf(1.0 / (1.0 - self.degree_exponent));
            let weight = (rank(position + 1.0) - rank(position)) * self.vertices as f64;
            (weight, neighbours.min(self.largest_degree as f64))
        })
    }

    /// The least number of neighbours that gives the described number of edges.
    fn least_neighbours(&self) -> f64 {
        let edges = |least| self.drawn(least).map(|(weight, neighbours)| weight * neighbours).sum::<f64>();
        (0..50).fold(1.0, |least, _| least * self.edges as f64 / edges(least).max(f64::MIN_POSITIVE))
    }

    /// Only neighbours in other communities are listed: the rest never cross a cut.
    fn sample(&self) -> Sample {
        let drawn: Vec<_> = self.drawn(self.least_neighbours()).collect();
        let running_sum = |sum: &mut f64, (weight, neighbours): &(f64, f64)| {
            *sum += weight * neighbours;
            Some(*sum)
        };
        let edges_up_to: Vec<f64> = drawn.iter().scan(0.0, running_sum).collect();
        let mut random = fastrand::Rng::with_seed(0);
        let somewhere = |random: &mut fastrand::Rng, neighbours: f64| End {
            degree: (2.0 * neighbours) as u32,
            id: random.u32(0..self.vertices as u32),
        };
        let mut sample = Sample::new(&self.meta());
        for &(weight, neighbours) in &drawn {
            let strangers = ((neighbours * self.mixing + random.f64()) as usize).min(NEIGHBOURS_KEPT);
            let stranger = |_| {
                let edge = random.f64() * edges_up_to[drawn.len() - 1];
                somewhere(&mut random, drawn[edges_up_to.partition_point(|&sum| sum < edge)].1)
            };
            let list: Vec<End> = (0..strangers).map(stranger).collect();
            sample.lists_by_length[usize::from((neighbours + random.f64()) as u16)] += 2.0 * weight;
            let vertex = somewhere(&mut random, neighbours);
            sample.vertices.push(Sampled { vertex, weight, neighbours: vec![list] });
        }
        sample
    }
}
