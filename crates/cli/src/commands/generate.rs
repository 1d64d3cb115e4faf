//! `stratum generate`.

use anyhow::{Result, bail};

/// Makes a synthetic power-law graph.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum generate` is not built yet")
}
