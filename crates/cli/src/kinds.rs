//! What the tracer needs to know of a dataset's kinds of vertex.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::{Value, json};
use stratum_base::TileId;
use stratum_graph::{Dataset, Direction, EDGE_TYPES_FILE, NODE_TYPES_FILE, TileEdges, Vertex};
use stratum_supply::Need;

/// A hub's tile may be larger than memory, and is then passed over.
pub const MOST_EDGE_BYTES_A_TILE: u64 = 256 << 20;

/// Opens as much of a dataset as holds its kinds.
pub fn open(location: &str) -> Result<Dataset> {
    let has_pairs = stratum_supply::meta(location)?.pairs.is_some();
    stratum_supply::open(location, if has_pairs { Need::Everything } else { Need::Structure })
}

/// A tile's vertices, each with its kind. Beside pairs, the labels hold that.
pub fn of_tile(dataset: &Dataset, tile: TileId) -> Result<Vec<(Vertex, u32)>> {
    let ids = dataset.meta().tile_range(tile);
    let mut vertices = vec![Vertex::default(); ids.len()];
    dataset.read_vertices(ids, &mut vertices)?;
    let kinds = match dataset.meta().pairs {
        Some(_) => Vec::from_iter(dataset.read_candidates(tile)?.iter().map(|it| it.kind)),
        None => Vec::from_iter(vertices.iter().map(|it| u32::from(it.kind))),
    };
    Ok(vertices.into_iter().zip(kinds).collect())
}

/// Visits every vertex, with its tile and its kind.
pub fn each_kind(dataset: &Dataset, mut visit: impl FnMut(TileId, Vertex, u32)) -> Result<()> {
    for tile in (0..dataset.meta().tiles()).map(TileId) {
        of_tile(dataset, tile)?.into_iter().for_each(|(vertex, kind)| visit(tile, vertex, kind));
    }
    Ok(())
}

/// The kinds of the pairs' heads and tails.
pub fn paired(dataset: &Dataset) -> Result<BTreeSet<[u32; 2]>> {
    Ok(dataset.pairings()?.into_iter().map(|it| it.0).collect())
}

/// For each of so many types, whether any edge has it. That is not known if only a hub's tile could.
fn has_edges(dataset: &Dataset, types: usize) -> Result<Vec<Option<bool>>> {
    let (meta, mut lists) = (dataset.meta(), TileEdges::default());
    let (mut seen, mut otherwise) = (BTreeSet::<u16>::new(), Some(false));
    for tile in (0..meta.tiles()).map(TileId) {
        if seen.len() >= meta.edge_types as usize {
            break;
        } else if dataset.tile_edge_bytes(tile) > MOST_EDGE_BYTES_A_TILE {
            otherwise = None;
        } else {
            dataset.read_edges(tile, Direction::In, &mut lists)?;
            seen.extend(lists.types.iter());
        }
    }
    Ok((0..types).map(|it| seen.contains(&(it as u16)).then_some(true).or(otherwise)).collect())
}

/// Each kind's name, size, and first and last original id. Also which kinds have labels, and which are paired.
pub fn describe(dataset: &Dataset) -> Result<Value> {
    let (mut spans, mut labelled) = (Vec::new(), BTreeSet::new());
    each_kind(dataset, |_, Vertex { original_id: id, split, .. }, kind| {
        spans.resize(spans.len().max(kind as usize + 1), [0, u32::MAX, 0]);
        let [size, first, last] = spans[kind as usize];
        spans[kind as usize] = [size + 1, first.min(id), last.max(id)];
        labelled.extend((split != 0).then_some(kind));
    })?;
    let names = |file| {
        let mut names = Vec::new();
        dataset.each_name(file, |_, name| names.push(name)).map(|_| names)
    };
    let edge_types = names(EDGE_TYPES_FILE)?;
    Ok(json!({
        "names": names(NODE_TYPES_FILE)?,
        "spans": spans,
        "labelled": labelled,
        "paired": paired(dataset)?,
        "has_edges": has_edges(dataset, edge_types.len())?,
        "edge_types": edge_types,
        "columns": dataset.columns()?,
    }))
}
