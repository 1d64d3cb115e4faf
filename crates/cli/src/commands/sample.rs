//! `stratum sample`, with which Python makes a small graph that is like the user's.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use bytemuck::cast_slice;
use stratum_base::TileId;
use stratum_graph::{Dataset, Direction, TileEdges};
use stratum_supply::Need;

use crate::kinds;

/// The vertices come from this many places, since a tile is one community and often one class.
const PLACES: u32 = 16;
/// A type of edge that the vertices have none of gets up to so many of others'.
const EDGES_OF_A_RARE_TYPE: usize = 64;

/// Writes a few vertices and some of the edges into them, as files of plain numbers.
#[derive(clap::Args)]
pub struct Args {
    /// The dataset's folder or bucket.
    dataset: String,
    /// The folder to write into.
    out: PathBuf,
    /// The most vertices to take.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    vertices: u32,
    /// The most edges to take into each.
    #[arg(long, default_value_t = 12, value_parser = clap::value_parser!(u32).range(1..))]
    edges: u32,
    /// Search the whole graph for so many vertices of each kind.
    #[arg(long)]
    every_kind: bool,
    /// Search it for edges of each type too.
    #[arg(long, requires = "every_kind")]
    every_type: bool,
    /// Pass over only tiles that are 16 times as large as otherwise.
    #[arg(long)]
    large_tiles: bool,
}

impl Args {
    fn most_tile_bytes(&self) -> u64 {
        kinds::MOST_EDGE_BYTES_A_TILE / if self.large_tiles { 1 } else { 16 }
    }
}

/// At most `count` places from all over a list of that `length`.
fn spread(length: usize, count: usize) -> impl Iterator<Item = usize> {
    let count = count.min(length);
    (0..count).map(move |at| at * length / count)
}

/// The dataset, and tiles from all over it that hold enough vertices if it has them.
fn chosen_tiles(args: &Args) -> Result<(Dataset, Vec<TileId>)> {
    let meta = stratum_supply::meta(&args.dataset)?;
    let count = (args.vertices.div_ceil(meta.tile_rows as u32) + 1).max(PLACES) as usize;
    if !args.every_kind {
        let tiles = Vec::from_iter(spread(meta.tiles() as usize, count).map(|at| TileId(at as u32)));
        return Ok((
            stratum_supply::open(&args.dataset, Need::Tiles(&tiles, args.most_tile_bytes()))?,
            tiles,
        ));
    }
    let (dataset, mut by_kind) = (kinds::open(&args.dataset)?, BTreeMap::<u32, Vec<TileId>>::new());
    kinds::each_kind(&dataset, |tile, _, kind| {
        let tiles = by_kind.entry(kind).or_default();
        tiles.extend((tiles.last() != Some(&tile)).then_some(tile));
    })?;
    let tiles =
        BTreeSet::from_iter(by_kind.values().flat_map(|all| spread(all.len(), count).map(|at| all[at])));
    Ok((dataset, tiles.into_iter().collect()))
}

#[derive(Default)]
struct Edges {
    ends: Vec<u32>,
    weights: Vec<f32>,
    types: Vec<u16>,
    attrs: Vec<f32>,
}

impl Edges {
    fn push(&mut self, lists: &TileEdges, edge: usize, target: u32) {
        self.ends.extend([lists.neighbours[edge], target]);
        self.weights.extend(lists.weights.get(edge));
        self.types.extend(lists.types.get(edge));
        self.attrs.extend(lists.attr(edge));
    }

    /// Adds some of each type that it lacks, from the first of the `tiles` that has any.
    fn add_rare_types(&mut self, dataset: &Dataset, tiles: impl Iterator<Item = TileId>) -> Result<()> {
        let (mut seen, mut lists) = (BTreeSet::from_iter(self.types.clone()), TileEdges::default());
        for tile in tiles {
            if seen.len() >= dataset.meta().edge_types as usize {
                break;
            }
            dataset.read_edges(tile, Direction::In, &mut lists)?;
            let mut taken = BTreeMap::<u16, usize>::new();
            for (row, id) in dataset.meta().tile_range(tile).enumerate() {
                for edge in lists.span(row).filter(|&edge| !seen.contains(&lists.types[edge])) {
                    let count = taken.entry(lists.types[edge]).or_default();
                    *count += 1;
                    if *count <= EDGES_OF_A_RARE_TYPE {
                        self.push(&lists, edge, id);
                    }
                }
            }
            seen.extend(taken.into_keys());
        }
        Ok(())
    }
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let (dataset, mut tiles) = chosen_tiles(&args)?;
    let (meta, fits) =
        (dataset.meta(), |&tile: &TileId| dataset.tile_edge_bytes(tile) <= args.most_tile_bytes());
    tiles.retain(fits);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for &tile in &tiles {
        for (id, (vertex, kind)) in meta.tile_range(tile).zip(kinds::of_tile(&dataset, tile)?) {
            groups.entry(args.every_kind.then_some(kind)).or_default().push((id, (vertex.split, kind)));
        }
    }
    let chosen = groups.values().flat_map(|all| spread(all.len(), args.vertices as usize).map(|at| all[at]));
    let (ids, (splits, kinds)): (Vec<u32>, (Vec<u8>, Vec<u32>)) =
        BTreeMap::from_iter(chosen).into_iter().unzip();

    let (mut x, mut y) = (vec![0.0; ids.len() * meta.features], vec![0.0; ids.len() * meta.labels.width()]);
    for (at, &id) in ids.iter().enumerate() {
        dataset.read_labels(id..id + 1, &mut y[at * meta.labels.width()..][..meta.labels.width()])?;
        if meta.features > 0 {
            dataset.read_features(id..id + 1, &mut x[at * meta.features..][..meta.features])?;
        }
    }

    let (mut lists, mut edges) = (TileEdges::default(), Edges::default());
    for &tile in &tiles {
        dataset.read_edges(tile, Direction::In, &mut lists)?;
        for (row, id) in meta.tile_range(tile).enumerate().filter(|(_, id)| ids.binary_search(id).is_ok()) {
            let span = lists.span(row);
            let step = span.len().div_ceil(args.edges as usize).max(1);
            span.step_by(step).for_each(|edge| edges.push(&lists, edge, id));
        }
    }
    if args.every_type {
        edges.add_rare_types(&dataset, (0..meta.tiles()).map(TileId).filter(fits))?;
    }

    let files = [
        ("kinds", cast_slice(&kinds)),
        ("ids", cast_slice(&ids)),
        ("splits", &splits[..]),
        ("x", cast_slice(&x)),
        ("y", cast_slice(&y)),
        ("ends", cast_slice(&edges.ends)),
        ("edge_weight", cast_slice(&edges.weights)),
        ("edge_type", cast_slice(&edges.types)),
        ("edge_attr", cast_slice(&edges.attrs)),
    ];
    Ok(files.into_iter().try_for_each(|(name, bytes)| fs::write(args.out.join(name), bytes))?)
}
