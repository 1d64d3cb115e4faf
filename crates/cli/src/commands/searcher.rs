//! `stratum searcher`.

use anyhow::Result;

/// Answers one request about partners for one partition. Agents start this.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> Result<()> {
    stratum_node::searcher::main()
}
