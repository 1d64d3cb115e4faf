//! `stratum import`.

use anyhow::{Result, bail};

/// Turns a graph in PyTorch Geometric's arrays into a dataset.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum import` is not built yet")
}
