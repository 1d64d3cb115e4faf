//! Makes up the summary of a graph of 400M vertices and 12B edges, to time the planner with: `enlarge DATASET NEW`.
//!
//! Each tile of the symmetric `DATASET` is blown up to a group, and the whole is repeated. All but a group's strongest
//! ties, and all distant neighbours, then lead into a random repeat. `NEW` has no parts, and takes 60 MB of disk.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use stratum_graph::summary::{Group, Summary};
use stratum_graph::{Dataset, Meta, testing};

const STRONG_TIES: usize = 16;
const NEAR_ROWS: u32 = 50_000;

fn main() -> Result<()> {
    let [source, new] = &Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from))[..] else {
        bail!("usage: enlarge DATASET NEW")
    };
    let dataset = Dataset::open(source)?;
    let (small, mut random) = (dataset.summary()?, fastrand::Rng::with_seed(0));
    let meta =
        Meta { vertices: 400_000_000, edges: 12_000_000_000, train: 40_000_000, ..dataset.meta().clone() };
    let (factor, period) = (Summary::tiles_a_group(&meta), dataset.meta().tiles());
    let groups = meta.tiles().div_ceil(factor);
    ensure!(
        meta.symmetric && meta.tile_rows == 256 && period <= groups,
        "it must be symmetric, with 4,096 to 33M vertices"
    );

    let group = |at: u32| {
        let Group { edges, traffic, ties } = &small.groups[(at % period) as usize];
        let tie = |(rank, &(other, strength)): (usize, &(u32, f32))| {
            let repeat = if rank < STRONG_TIES { at / period } else { random.u32(..groups.div_ceil(period)) };
            ((repeat * period + other) % groups, strength * factor as f32)
        };
        Group {
            edges: edges * u64::from(factor),
            traffic: traffic * u64::from(factor),
            ties: ties.iter().enumerate().map(tie).collect(),
        }
    };
    let mut summary = Summary { groups: (0..groups).map(group).collect(), ..small.clone() };
    for drawn in &mut summary.sample {
        let (own, home) = (drawn.vertex.id, random.u32(..groups / period));
        for end in drawn.neighbours.iter_mut().flatten().chain([&mut drawn.vertex]) {
            let repeat = if end.id.abs_diff(own) < NEAR_ROWS { home } else { random.u32(..groups / period) };
            end.id = (repeat * period * 256 + end.id) * factor;
        }
        drawn.weight *= meta.vertices as f64 / dataset.meta().vertices as f64;
    }
    summary.lists_by_length.values_mut().for_each(|lists| *lists *= meta.vertices / dataset.meta().vertices);
    testing::hollow(new, &meta, &summary)
}
