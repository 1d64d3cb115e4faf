//! `stratum describe`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde_json::json;
use stratum_archive::backup::Backup;
use stratum_base::TileId;
use stratum_graph::{Dataset, Vertex};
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
    /// For the tracer: print what there is to know of the kinds of vertex instead.
    #[arg(long, hide = true)]
    kinds: bool,
    /// For the tracer: take the place for a backup, and print how its run's module was traced.
    #[arg(long, hide = true)]
    tracing: bool,
}

/// Runs the command.
pub fn run(Args { dataset, learned_pairs, kinds, tracing }: Args) -> Result<()> {
    if tracing {
        let subject = Backup::open(&dataset)?.description()?.assignment.subject;
        return print(
            json!({ "signature": subject.model.signature, "edition": subject.edition }).to_string(),
        );
    }
    if kinds {
        return print(crate::kinds::describe(&crate::kinds::open(&dataset)?)?.to_string());
    }
    let meta = match learned_pairs {
        Some(out) => {
            let dataset = stratum_supply::open(&dataset, Need::Everything)?;
            stratum_supply::hold_genuine(&dataset)?;
            write_learned_pairs(&dataset, &out)?;
            dataset.meta().clone()
        }
        None => stratum_supply::meta(&dataset)?,
    };
    print(serde_json::to_string(&meta)?)
}

fn write_learned_pairs(dataset: &Dataset, out: &Path) -> Result<()> {
    let (meta, mut out) = (dataset.meta(), BufWriter::new(File::create_new(out)?));
    let (mut ids, mut ends) = (Vec::new(), Vec::new());
    let tiles = || (0..meta.tiles()).map(TileId).filter(|_| meta.pairs.is_some());
    for rows in tiles().map(|tile| meta.tile_range(tile)) {
        let mut vertices = vec![Vertex::default(); rows.len()];
        dataset.read_vertices(rows, &mut vertices)?;
        ids.extend(vertices.iter().map(|it| it.original_id));
    }
    for tile in tiles() {
        dataset.read_pairs(tile, &mut ends)?;
        for end in ends.iter().filter(|end| end.split() == Vertex::TRAIN && !end.is_tail()) {
            out.write_all(bytemuck::bytes_of(&[end.vertex, end.partner].map(|it| ids[it as usize])))?;
        }
    }
    Ok(out.flush()?)
}
