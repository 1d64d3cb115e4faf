//! `stratum node`.

use anyhow::Result;

/// Runs one cell of a plan. Agents start this.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    stratum_node::main()
}
