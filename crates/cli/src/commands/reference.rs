//! `stratum reference`.

use anyhow::{Result, bail};

/// Trains in one plain process, to check a cluster against.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum reference` is not built yet")
}
