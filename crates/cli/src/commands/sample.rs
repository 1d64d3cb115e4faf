//! `stratum sample`, with which Python makes a small graph that is like the user's.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use bytemuck::cast_slice;
use stratum_base::TileId;
use stratum_graph::{Direction, Meta, TileEdges, Vertex};
use stratum_supply::Need;

/// The vertices come from this many places, since a tile is one community and often one class.
const PLACES: u32 = 16;
const MOST_EDGES_A_VERTEX: usize = 12;
/// A hub's tile may be larger than memory, and is then passed over.
const MOST_EDGE_BYTES_A_TILE: u64 = 16 << 20;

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
}

/// Tiles from all over the graph, that hold at least so many vertices if it has them.
fn chosen_tiles(meta: &Meta, vertices: u32) -> Vec<TileId> {
    let count = (vertices.div_ceil(meta.tile_rows as u32) + 1).max(PLACES).min(meta.tiles());
    let place = |at: u32| u64::from(at) * u64::from(meta.tiles()) / u64::from(count);
    (0..count).map(|at| TileId(place(at) as u32)).collect()
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let mut tiles = chosen_tiles(&stratum_supply::meta(&args.dataset)?, args.vertices);
    let dataset = stratum_supply::open(&args.dataset, Need::Tiles(&tiles, MOST_EDGE_BYTES_A_TILE))?;
    tiles.retain(|&tile| dataset.tile_edge_bytes(tile) <= MOST_EDGE_BYTES_A_TILE);
    let meta = dataset.meta();
    let all = Vec::from_iter(tiles.iter().flat_map(|&tile| meta.tile_range(tile)));
    let count = all.len().min(args.vertices as usize);
    let ids = Vec::from_iter((0..count).map(|at| all[at * all.len() / count]));

    let (mut x, mut y) = (vec![0.0; count * meta.features], vec![0.0; count * meta.labels.width()]);
    let mut vertices = vec![Vertex::default(); count];
    for (at, &id) in ids.iter().enumerate() {
        dataset.read_vertices(id..id + 1, &mut vertices[at..=at])?;
        dataset.read_labels(id..id + 1, &mut y[at * meta.labels.width()..][..meta.labels.width()])?;
        if meta.features > 0 {
            dataset.read_features(id..id + 1, &mut x[at * meta.features..][..meta.features])?;
        }
    }

    let (mut lists, mut ends) = (TileEdges::default(), Vec::<u32>::new());
    let (mut weights, mut types, mut attrs) = (Vec::<f32>::new(), Vec::<u16>::new(), Vec::<f32>::new());
    for &tile in &tiles {
        dataset.read_edges(tile, Direction::In, &mut lists)?;
        for (row, id) in meta.tile_range(tile).enumerate().filter(|(_, id)| ids.binary_search(id).is_ok()) {
            let span = lists.span(row);
            for edge in span.clone().step_by(span.len().div_ceil(MOST_EDGES_A_VERTEX).max(1)) {
                ends.extend([lists.neighbours[edge], id]);
                weights.extend(lists.weights.get(edge));
                types.extend(lists.types.get(edge));
                attrs.extend(lists.attr(edge));
            }
        }
    }

    let splits = Vec::from_iter(vertices.iter().map(|vertex| vertex.split));
    let kinds = Vec::from_iter(vertices.iter().map(|vertex| vertex.kind));
    let files = [
        ("kinds", &kinds[..]),
        ("ids", cast_slice(&ids)),
        ("splits", &splits[..]),
        ("x", cast_slice(&x)),
        ("y", cast_slice(&y)),
        ("ends", cast_slice(&ends)),
        ("edge_weight", cast_slice(&weights)),
        ("edge_type", cast_slice(&types)),
        ("edge_attr", cast_slice(&attrs)),
    ];
    Ok(files.into_iter().try_for_each(|(name, bytes)| fs::write(args.out.join(name), bytes))?)
}
