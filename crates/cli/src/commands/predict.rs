//! `stratum predict`.

use anyhow::{Result, bail};

/// Writes every vertex's logits, in the source's order.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    bail!("`stratum predict` is not built yet")
}
