//! `stratum train`.

use std::path::PathBuf;
use std::sync::atomic::Ordering;

use anyhow::{Result, anyhow};
use stratum_archive::Which;
use stratum_cluster::run_folder::{ROSTER, RunFolder};
use stratum_job::{Job, Launcher};
use stratum_report::tensorboard;
use stratum_submit::{OldSplit, Recovery};

use crate::progress::Progress;

/// The Python API knows these opening words.
const NOT_STOPPED: &str = "The machines are not known to have stopped, and may go on training. To stop them, run this \
    again and interrupt it once it has reached them";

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
    /// The rate, the schedule, the precision and the build may differ, and the dataset may be one that was imported --like
    /// that run's.
    #[arg(long, visible_alias = "salvage", value_name = "OLD_RUN")]
    from: Option<PathBuf>,
    /// Which of that run's epochs to go on from [default: the latest]
    #[arg(long, requires = "from", value_name = "N|best")]
    epoch: Option<Which>,
    #[command(flatten)]
    split: SplitArgs,
}

/// How `--from` knows that another dataset holds out nothing that the old run has learned.
#[derive(clap::Args)]
pub struct SplitArgs {
    /// Where that run's dataset is now, if it has moved and the job has another. The two splits are compared.
    #[arg(long, requires = "from", value_name = "DATASET")]
    old_dataset: Option<String>,
    /// That run's dataset is gone, and you are sure that nothing it trained on is held out in the job's.
    #[arg(long, requires = "from", conflicts_with = "old_dataset")]
    same_split: bool,
}

impl From<SplitArgs> for OldSplit {
    fn from(SplitArgs { old_dataset, same_split }: SplitArgs) -> Self {
        old_dataset.map_or(if same_split { Self::Same } else { Self::InPlace }, Self::Moved)
    }
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let job = Job::load(&args.job)?;
    warn_of_unused(&job);
    let progress = Progress::new(&job.training)?;
    let Args { redo_lost_epochs: redo_lost, redo_up_to, new_etcd, gone, from, epoch, split, .. } = args;
    let (from_epoch, old_split) = (epoch.unwrap_or_default(), split.into());
    let recovery = Recovery { redo_lost, redo_up_to, new_etcd, gone, from, from_epoch, old_split };
    let train = || {
        progress.show(|user| {
            stratum_submit::train(&job, recovery, user).map_err(|error| {
                match user.stop.load(Ordering::Relaxed) && may_go_on(&job) {
                    true => anyhow!("{error:#}. {NOT_STOPPED}"),
                    false => error,
                }
            })
        })
    };
    let commit_log = tensorboard::record_during(&job.run, train)?;
    progress.finish(&commit_log);
    Ok(())
}

/// Whether the run has machines that no command has seen stop. A Ctrl-C may come at any moment, and in any cut.
fn may_go_on(job: &Job) -> bool {
    let (folder, job) = (RunFolder(job.run.clone()), job.clone());
    let look = move || match job.cluster.launcher {
        Launcher::Local => false,
        Launcher::Slurm => folder.follower().is_some(),
        _ => folder.path(ROSTER).exists() && folder.may_be_training(&job).unwrap_or(true),
    };
    stratum_cluster::process::within(stratum_base::timeouts::PROMPT, look).unwrap_or(true)
}

/// A job with a scheduler's settings and no launcher would train on the login machine, in silence.
fn warn_of_unused(Job { cluster, .. }: &Job) {
    let given = [
        ("sbatch", !cluster.sbatch.is_empty()),
        ("scratch", cluster.scratch.is_some()),
        ("listen", cluster.listen.is_some()),
        ("interface", cluster.interface.is_some()),
    ];
    for (key, _) in given.into_iter().filter(|&(_, is_given)| is_given && cluster.launcher == Launcher::Local)
    {
        stratum_base::warn(format_args!(
            "`cluster.{key}` is not used, as the machines are emulated here; name a `launcher`"
        ));
    }
}
