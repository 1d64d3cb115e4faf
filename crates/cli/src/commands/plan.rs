//! `stratum plan`.

use anyhow::{Result, bail};

/// Shows how a job would be split, and trains nothing.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum plan` is not built yet")
}
