//! `stratum coordinator`, which only agents start.

/// Coordinates a run, as briefed on stdin.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> anyhow::Result<()> {
    stratum_agent::coordinator::run()
}
