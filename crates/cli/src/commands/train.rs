//! `stratum train`.

use anyhow::{Result, bail};

/// Starts the cluster and trains. The same command resumes the run.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum train` is not built yet")
}
