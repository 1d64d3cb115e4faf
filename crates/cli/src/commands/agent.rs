//! `stratum agent`.

use anyhow::{Result, bail};

/// Joins this machine to a run.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum agent` is not built yet")
}
