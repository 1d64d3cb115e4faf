//! `stratum status`, and the way to name a run that `export` and `verify` share with it.

use std::path::PathBuf;

use anyhow::Result;
use stratum_cluster::archive::Place;
use stratum_cluster::status::{State, status};
use stratum_protocol::listed;

/// Says whether a run is training, stalled, finished or stopped.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

/// Where a run is.
#[derive(clap::Args)]
pub struct RunArgs {
    /// The run's folder. With --join, a copy of its credentials folder will do.
    run: PathBuf,
    /// Ask the run's machines, starting with the agent here.
    #[arg(long, value_name = "HOST:PORT")]
    join: Option<String>,
}

impl From<RunArgs> for Place {
    fn from(RunArgs { run, join }: RunArgs) -> Self {
        Self { run, join }
    }
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let status = status(&args.run.into())?;
    if args.json {
        println!("{}", serde_json::to_string(&status)?);
        return Ok(());
    }
    let state = match status.state {
        State::Training => "training",
        State::Stalled => "stalled",
        State::Finished => "finished",
        State::Stopped => "stopped",
    };
    let of = status.epochs.map_or(String::new(), |epochs| format!(" of {epochs}"));
    println!("{state}, with epoch {}{of} saved", status.epoch);
    status.reason.iter().for_each(|reason| println!("{reason}"));
    if !status.unreachable.is_empty() {
        println!("unreachable nodes: {}", listed(&status.unreachable));
    }
    if status.emulated {
        println!("its machines are emulated, so its copies share one physical host");
    }
    Ok(())
}
