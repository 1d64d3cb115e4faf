//! `stratum train`.

use std::path::PathBuf;

use anyhow::Result;
use stratum_job::Job;
use stratum_report::tensorboard;

use crate::progress::Progress;

/// Starts the cluster and trains. The same command resumes the run.
#[derive(clap::Args)]
pub struct Args {
    /// The job file.
    job: PathBuf,
    /// If no good copy of the latest saved epoch is left, or most machines are gone for good, go on from the
    /// newest epoch that the others have.
    #[arg(long)]
    redo_lost_epochs: bool,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let job = Job::load(&args.job)?;
    let progress = Progress::new(&job.training)?;
    let train = || progress.show(|user| stratum_cluster::submit::train(&job, args.redo_lost_epochs, user));
    let ledger = tensorboard::record_during(&job.run, train)?;
    progress.finish(&ledger);
    Ok(())
}
