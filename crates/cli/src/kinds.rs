//! What the tracer needs to know of a dataset's kinds of vertex.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::{Value, json};
use stratum_base::TileId;
use stratum_graph::{Dataset, EDGE_TYPES_FILE, NODE_TYPES_FILE, Vertex};

/// Each kind's name, size, and first and last original id. Also which kinds have labels, and which are paired.
pub fn describe(dataset: &Dataset) -> Result<Value> {
    let (meta, mut ends) = (dataset.meta(), Vec::new());
    let (mut spans, mut labelled, mut paired) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for tile in (0..meta.tiles()).map(TileId) {
        let ids = meta.tile_range(tile);
        let mut vertices = vec![Vertex::default(); ids.len()];
        dataset.read_vertices(ids.clone(), &mut vertices)?;
        let mut kinds = Vec::from_iter(vertices.iter().map(|it| u32::from(it.kind)));
        if meta.pairs.is_some() {
            kinds = dataset.read_candidates(tile)?.iter().map(|it| it.kind).collect();
            dataset.read_pairs(tile, &mut ends)?;
            let heads = ends.iter().filter(|end| !end.is_tail());
            paired.extend(heads.map(|end| [kinds[(end.vertex - ids.start) as usize], end.answer().kind]));
        }
        for (&Vertex { original_id: id, split, .. }, kind) in vertices.iter().zip(kinds) {
            spans.resize(spans.len().max(kind as usize + 1), [0, u32::MAX, 0]);
            let [size, first, last] = spans[kind as usize];
            spans[kind as usize] = [size + 1, first.min(id), last.max(id)];
            labelled.extend((split != 0).then_some(kind));
        }
    }
    let names = |file| {
        let mut names = Vec::new();
        dataset.each_name(file, |_, name| names.push(name)).map(|_| names)
    };
    Ok(json!({
        "names": names(NODE_TYPES_FILE)?,
        "spans": spans,
        "labelled": labelled,
        "paired": paired,
        "edge_types": names(EDGE_TYPES_FILE)?,
        "columns": dataset.columns()?,
    }))
}
