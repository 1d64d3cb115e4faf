//! `stratum describe`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde_json::json;
use stratum_archive::backup::Backup;
use stratum_base::TileId;
use stratum_graph::{Dataset, Direction, TileEdges, Vertex};
use stratum_supply::Need;

use crate::output::print;

/// Prints a dataset's sizes and kind of labels as JSON.
#[derive(clap::Args)]
pub struct Args {
    /// The dataset's folder or bucket.
    dataset: String,
    /// For `to_pyg()`: a new file for the source's two ids of each pair that is learned, as little-endian u32s.
    #[arg(long, hide = true)]
    learned_pairs: Option<PathBuf>,
    /// For `to_pyg()`: print whether an edge is repeated with another type, weight or features.
    #[arg(long, hide = true)]
    unlike_repeats: bool,
    /// For the tracer: print what there is to know of the kinds of vertex instead.
    #[arg(long, hide = true)]
    kinds: bool,
    /// For the tracer: take the place for a backup, and print how its run's module was traced.
    #[arg(long, hide = true)]
    tracing: bool,
}

/// Runs the command.
pub fn run(Args { dataset, learned_pairs, unlike_repeats, kinds, tracing }: Args) -> Result<()> {
    if tracing {
        let subject = Backup::open(&dataset)?.description()?.assignment.subject;
        return print(
            json!({ "signature": subject.model.signature, "edition": subject.edition }).to_string(),
        );
    }
    if kinds {
        return print(crate::kinds::describe(&crate::kinds::open(&dataset)?)?.to_string());
    }
    if unlike_repeats {
        let dataset = stratum_supply::open(&dataset, Need::Everything)?;
        let has_some = has_unlike_repeats(&dataset)?;
        return print(json!({ "fingerprint": dataset.meta().fingerprint, "has_some": has_some }).to_string());
    }
    let Some(out) = learned_pairs else {
        return print(serde_json::to_string(&stratum_supply::meta(&dataset)?)?);
    };
    let dataset = stratum_supply::open(&dataset, Need::Everything)?;
    stratum_supply::hold_genuine(&dataset)?;
    let edge_digest = write_learned_pairs(&dataset, &out)?;
    print(json!({ "fingerprint": dataset.meta().fingerprint, "edge_digest": edge_digest }).to_string())
}

fn has_unlike_repeats(dataset: &Dataset) -> Result<bool> {
    let (meta, mut edges) = (dataset.meta(), TileEdges::default());
    for tile in (0..meta.tiles()).map(TileId) {
        dataset.read_edges(tile, Direction::In, &mut edges)?;
        let columns = |at: usize| (edges.types.get(at), edges.weights.get(at), edges.attr(at));
        for (row, vertex) in meta.tile_range(tile).enumerate() {
            let is_repeat = |at: usize| {
                edges.neighbours[at] == edges.neighbours[at - 1] && edges.neighbours[at] != vertex
            };
            if edges.span(row).skip(1).any(|at| is_repeat(at) && columns(at) != columns(at - 1)) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Returns a digest of the edges by the source's ids, in any order. `tracing/prepared.py` computes the same.
fn write_learned_pairs(dataset: &Dataset, out: &Path) -> Result<u64> {
    let (meta, mut out) = (dataset.meta(), BufWriter::new(File::create_new(out)?));
    let (mut ids, mut ends) = (Vec::new(), Vec::new());
    let tiles = || (0..meta.tiles()).map(TileId).filter(|_| meta.pairs.is_some());
    for rows in tiles().map(|tile| meta.tile_range(tile)) {
        let mut vertices = vec![Vertex::default(); rows.len()];
        dataset.read_vertices(rows, &mut vertices)?;
        ids.extend(vertices.iter().map(|it| it.original_id));
    }
    let (mut edges, mut digest) = (TileEdges::default(), 0u64);
    let mix = |key: u64| {
        let key = key.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        key ^ key >> 32
    };
    for tile in tiles() {
        dataset.read_edges(tile, Direction::In, &mut edges)?;
        for (row, target) in meta.tile_range(tile).enumerate() {
            for &source in &edges.neighbours[edges.span(row)] {
                let [source, target] = [source, target].map(|it| u64::from(ids[it as usize]));
                digest = digest.wrapping_add(mix(mix(source << 32 | target)));
            }
        }
        dataset.read_pairs(tile, &mut ends)?;
        for end in ends.iter().filter(|end| end.split() == Vertex::TRAIN && !end.is_tail()) {
            out.write_all(bytemuck::bytes_of(&[end.vertex, end.partner].map(|it| ids[it as usize])))?;
        }
    }
    out.flush()?;
    Ok(digest)
}
