//! `stratum status`.

use anyhow::{Result, bail};

/// Tells how a run is doing.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum status` is not built yet")
}
