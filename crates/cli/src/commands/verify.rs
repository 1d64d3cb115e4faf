//! `stratum verify`.

use anyhow::{Result, bail};

/// Checks every stored copy of a run's epochs.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum verify` is not built yet")
}
