//! `stratum generate`.

use std::ffi::OsString;

use anyhow::Result;
use stratum_graph::Recipe;

use super::import::{Limits, make_dataset};

/// Makes a synthetic power-law graph.
#[derive(clap::Args)]
pub struct Args {
    /// The folder to make, in which an earlier dataset is replaced, or a new s3://bucket/prefix.
    dataset: OsString,
    /// Number of vertices.
    #[arg(long, default_value_t = 20_000)]
    vertices: u64,
    /// Directed edges to draw besides the hubs'; repeats are dropped [default: 30 for each vertex]
    #[arg(long)]
    edges: Option<u64>,
    /// Features a vertex.
    #[arg(long, default_value_t = 64)]
    features: usize,
    /// Number of classes.
    #[arg(long, default_value_t = 8)]
    classes: usize,
    /// The share of edges that ignore communities; 1 leaves none.
    #[arg(long, default_value_t = 0.2)]
    mixing: f64,
    /// Number of vertices that are linked to most others.
    #[arg(long, default_value_t = 2)]
    hubs: u64,
    /// Chooses among the graphs with these properties.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    limits: Limits,
}

/// Runs the command.
pub fn run(
    Args { dataset, vertices, edges, features, classes, mixing, hubs, seed, limits }: Args,
) -> Result<()> {
    let edges = edges.unwrap_or(vertices.saturating_mul(30));
    let recipe = Recipe { vertices, edges, features, classes, mixing, hubs, seed };
    make_dataset(dataset.as_ref(), &limits, |folder, options| {
        stratum_graph::generate(&recipe, folder, &options)
    })
}
