//! `stratum import`, and what `stratum generate` shares with it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Result, ensure};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use signal_hook::consts::{SIGINT, SIGTERM};
use stratum_base::ByteSize;
use stratum_graph::{Labels, Meta, Options, Progress, Task};

const BAR_LENGTH: u64 = 1000;

/// Turns a graph in PyTorch Geometric's arrays into a dataset.
#[derive(clap::Args)]
pub struct Args {
    /// A folder of .npy files or one .npz, with edge_index, x, y and train_mask, and optionally val_mask,
    /// test_mask, edge_weight and edge_type.
    source: PathBuf,
    /// The folder to make. A dataset that is already there is replaced.
    dataset: PathBuf,
    /// Divide each row of features by its sum, as published results on Cora and Pubmed do.
    #[arg(long)]
    normalize_features: bool,
    /// What y means. By default integers are classes, 0/1 floats are multi-label and others are regression.
    #[arg(long)]
    task: Option<TaskName>,
    /// Keep the source's order of vertices instead of finding communities.
    #[arg(long)]
    keep_order: bool,
    #[command(flatten)]
    limits: Limits,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum TaskName {
    Classes,
    MultiLabel,
    Regression,
}

/// What making a dataset may use. Neither changes the dataset.
#[derive(clap::Args)]
pub struct Limits {
    /// The most threads to use [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// The memory to which threads and buffers are sized.
    #[arg(long, default_value = "2GB")]
    memory: ByteSize,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let task = args.task.map(|name| match name {
        TaskName::Classes => Task::Classes,
        TaskName::MultiLabel => Task::MultiLabel,
        TaskName::Regression => Task::Regression,
    });
    let Args { normalize_features, keep_order, .. } = args;
    make_dataset(&args.dataset, &args.limits, |options| {
        stratum_graph::import(
            &args.source,
            &args.dataset,
            &Options { normalize_features, keep_order, task, ..options },
        )
    })
}

/// Runs `make` with a progress bar, lets Ctrl-C stop it cleanly, and says what it made.
pub fn make_dataset(
    dataset: &Path,
    limits: &Limits,
    make: impl FnOnce(Options) -> Result<Meta>,
) -> Result<()> {
    let (started, interrupted) = (Instant::now(), Arc::new(AtomicBool::new(false)));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&interrupted))?;
    }
    let style = ProgressStyle::with_template("{elapsed:>4} {bar:30} {percent:>3}% {msg}")?;
    let bar = ProgressBar::new(BAR_LENGTH).with_style(style);
    let show = |Progress { step, done }: Progress| {
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted; nothing was written");
        if bar.message() != step {
            bar.set_message(step.to_owned());
            if bar.is_hidden() {
                eprintln!("{:6.1} s  {step}", started.elapsed().as_secs_f64());
            }
        }
        bar.set_position((done * BAR_LENGTH as f64) as u64);
        Ok(())
    };
    let (threads, memory_bytes) = (limits.threads, limits.memory.0);
    let made = make(Options { threads, memory_bytes, progress: Some(&show), ..Options::default() });
    bar.finish_and_clear();
    println!("{}: {}", dataset.display(), summary(&made?));
    eprintln!("made in {:.1} s", started.elapsed().as_secs_f64());
    Ok(())
}

fn summary(meta: &Meta) -> String {
    let [vertices, edges, train, val, test] =
        [meta.vertices, meta.edges, meta.train, meta.val, meta.test].map(HumanCount);
    let labels = match meta.labels {
        Labels::Classes(count) => format!("{count} classes"),
        Labels::MultiLabel(count) => format!("{count} binary labels"),
        Labels::Regression(count) => format!("{count} regression targets"),
    };
    format!(
        "{vertices} vertices, {edges} edges, {} features, {labels}\n\
         {train} vertices for training, {val} for validation, {test} for test\n\
         fingerprint {}",
        meta.features, meta.fingerprint
    )
}
