//! `stratum train`.

use std::path::PathBuf;

use anyhow::Result;
use stratum_cluster::submit::Recovery;
use stratum_job::Job;
use stratum_report::tensorboard;

use crate::progress::Progress;

/// Starts the cluster and trains. The same command resumes the run.
#[derive(clap::Args)]
pub struct Args {
    /// The job file.
    job: PathBuf,
    /// If no good copy of the latest saved epoch is left, go on from the newest good one.
    #[arg(long)]
    redo_lost_epochs: bool,
    /// If most of etcd's members are gone for good, start a new etcd from what the machines' disks hold.
    #[arg(long)]
    new_etcd: bool,
    /// Machines whose agents you have made sure are not running, for when `--new-etcd` cannot rule out a split.
    #[arg(long, requires = "new_etcd", value_delimiter = ',', value_name = "MACHINES")]
    gone: Vec<String>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let job = Job::load(&args.job)?;
    let progress = Progress::new(&job.training)?;
    let recovery = Recovery { redo_lost: args.redo_lost_epochs, new_etcd: args.new_etcd, gone: args.gone };
    let train = || progress.show(|user| stratum_cluster::submit::train(&job, recovery, user));
    let commit_log = tensorboard::record_during(&job.run, train)?;
    progress.finish(&commit_log);
    Ok(())
}
