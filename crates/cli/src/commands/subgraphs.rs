//! `stratum subgraphs`, from which Python's `Dataset` gets the subgraphs of sampled steps, and neighbourhoods.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use bytemuck::{cast_slice, pod_read_unaligned};
use stratum_graph::sampler::{Sampler, Source, Subgraph};
use stratum_graph::{Direction, TileEdges, Vertex};
use stratum_supply::OnDemand;

/// Writes some subgraphs, each as a numbered folder with files of plain numbers.
#[derive(clap::Args)]
pub struct Args {
    /// The dataset's folder or bucket.
    dataset: String,
    /// The folder to write into.
    out: PathBuf,
    /// Keys the draws.
    #[arg(long)]
    seed: u64,
    /// The first step. As many follow as are best drawn together.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// But none from this one on.
    #[arg(long, default_value_t = 1)]
    end: u64,
    /// A job's `sampled_rows`.
    #[arg(long, required_unless_present = "around")]
    rows: Option<u32>,
    /// A file of original ids, whose neighbourhood is written in place of any step's subgraph.
    #[arg(long)]
    around: Option<PathBuf>,
    /// For each hop from those, the most in-neighbours of a vertex.
    #[arg(long, requires = "around")]
    fanout: Vec<u32>,
}

/// Runs the command.
pub fn run(Args { dataset, out, seed, first, end, rows, around, fanout }: Args) -> Result<()> {
    let place = OnDemand::open(&dataset)?;
    let (dataset, fetch) = (place.dataset(), &|parts: &[_]| place.fetch(parts, &|| Ok(())));
    let subgraphs = if let Some(path) = around {
        let ids = Vec::from_iter(fs::read(path)?.chunks_exact(4).map(pod_read_unaligned::<u32>));
        let source = Source { dataset, fetch, labelled: Vertex::TRAIN | Vertex::VAL | Vertex::TEST };
        vec![source.neighbourhood(&ids, &fanout, seed)?]
    } else {
        let rows = rows.unwrap_or_default() as usize;
        let end = end.min(first.saturating_add(Sampler::steps_at_once(dataset.meta(), rows)));
        Sampler::new(Source { dataset, fetch, labelled: Vertex::TRAIN }, seed, rows)?.draw(first..end)?
    };
    subgraphs.iter().enumerate().try_for_each(|(at, subgraph)| write(&out.join(at.to_string()), subgraph))
}

fn write(folder: &Path, subgraph: &Subgraph) -> Result<()> {
    let record = |it: &Vertex| [it.original_id, it.in_degree, it.split.into(), it.kind.into()];
    let vertices = Vec::from_iter(subgraph.vertices.iter().map(record));
    let of_edges = |list: fn(&TileEdges) -> &[u8]| {
        Vec::from_iter(subgraph.tiles(Direction::In).iter().map(list)).concat()
    };
    let files = [
        ("vertices", cast_slice(&vertices)),
        ("x", cast_slice(&subgraph.features)),
        ("y", cast_slice(&subgraph.labels)),
        ("sources", &of_edges(|it| cast_slice(&it.neighbours))[..]),
        ("edge_weight", &of_edges(|it| cast_slice(&it.weights))),
        ("edge_type", &of_edges(|it| cast_slice(&it.types))),
        ("edge_attr", &of_edges(|it| cast_slice(&it.attrs))),
    ];
    fs::create_dir(folder)?;
    Ok(files.into_iter().try_for_each(|(name, bytes)| fs::write(folder.join(name), bytes))?)
}
