//! `stratum export`.

use anyhow::{Result, bail};

/// Writes a saved epoch's weights as safetensors.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum export` is not built yet")
}
