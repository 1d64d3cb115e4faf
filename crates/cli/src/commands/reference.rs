//! `stratum reference`.

use std::path::PathBuf;

use anyhow::Result;
use stratum_archive::Which;
use stratum_job::Job;

use super::train::SplitArgs;
use crate::arguments::folder;
use crate::progress::Progress;

/// Trains in one plain process, to check a cluster against.
#[derive(clap::Args)]
pub struct Args {
    /// The job file. Its [cluster] and [plan] are ignored.
    job: PathBuf,
    /// The folder for the events and saved epochs. An earlier reference there is replaced.
    #[arg(long, value_name = "DIR", value_parser = folder())]
    run: PathBuf,
    /// Go on from this run, as `train --from` does. If the job's own run has done so, it is from the same epoch.
    #[arg(long, value_name = "OLD_RUN")]
    from: Option<PathBuf>,
    /// Which of that run's epochs to go on from [default: the latest]
    #[arg(long, requires = "from", value_name = "N|best")]
    epoch: Option<Which>,
    #[command(flatten)]
    split: SplitArgs,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let job = Job::load(&args.job)?;
    let progress = Progress::new(&job.training)?;
    let split = args.split.into();
    let from = args.from.as_deref().map(|old| (old, args.epoch.unwrap_or_default(), &split));
    let commit_log = stratum_submit::train_alone(
        &job,
        &args.run,
        from,
        |record| progress.saved(record),
        |steps| progress.sampled(steps),
    )?;
    progress.finish(&commit_log);
    Ok(())
}
