//! `stratum planner`, which only agents start.

/// Proposes plans for a run that no command follows, as briefed on stdin.
#[derive(clap::Args)]
pub struct Args {}

/// Runs the command.
pub fn run(_args: Args) -> anyhow::Result<()> {
    stratum_submit::plan_for_agent()
}
