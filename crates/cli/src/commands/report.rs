//! `stratum report`.

use anyhow::{Result, bail};

/// Writes one page that shows a run.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum report` is not built yet")
}
