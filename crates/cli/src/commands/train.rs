//! `stratum train`.

use std::path::PathBuf;

use anyhow::Result;
use stratum_job::Job;
use stratum_report::tensorboard;
use stratum_submit::Recovery;

use crate::progress::Progress;

/// Starts the cluster and trains. The same command resumes the run.
#[derive(clap::Args)]
pub struct Args {
    /// The job file.
    job: PathBuf,
    /// If no good copy of the latest saved epoch is left, go on from the newest good one.
    #[arg(long)]
    redo_lost_epochs: bool,
    /// For a batch job, which may be run again: go back only if no later epoch than this has been saved.
    #[arg(long, hide = true, requires = "redo_lost_epochs")]
    redo_up_to: Option<u64>,
    /// If most of etcd's members are gone for good, start a new etcd from what the machines' disks hold.
    #[arg(long)]
    new_etcd: bool,
    /// Machines whose agents you have made sure are not running. The run no longer waits for what they may hold, and
    /// `--new-etcd` does not take them for the other side of a split.
    #[arg(long, value_delimiter = ',', value_name = "MACHINES")]
    gone: Vec<String>,
    /// Begin this new run with another's epochs and optimizer state, up to its latest or to the last before a wrong one.
    /// The rate, the schedule, the precision and the build may differ.
    #[arg(long, visible_alias = "salvage", value_name = "OLD_RUN")]
    from: Option<PathBuf>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let job = Job::load(&args.job)?;
    let progress = Progress::new(&job.training)?;
    let Args { redo_lost_epochs: redo_lost, redo_up_to, new_etcd, gone, from, .. } = args;
    let recovery = Recovery { redo_lost, redo_up_to, new_etcd, gone, from };
    let train = || progress.show(|user| stratum_submit::train(&job, recovery, user));
    let commit_log = tensorboard::record_during(&job.run, train)?;
    progress.finish(&commit_log);
    Ok(())
}
