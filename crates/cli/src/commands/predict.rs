//! `stratum predict`.

use std::path::PathBuf;

use anyhow::Result;
use stratum_base::say;
use stratum_cluster::submit::{Question, predict};
use stratum_job::TrainingSpec;

use crate::arguments::{file, folder};
use crate::progress::Progress;

/// Writes every vertex's logits, computed on the run's cluster, in the source's vertex order.
#[derive(clap::Args)]
pub struct Args {
    /// The run's folder.
    #[arg(value_parser = folder())]
    run: PathBuf,
    /// The .npy file to write.
    #[arg(value_parser = file())]
    out: PathBuf,
    /// The epoch whose weights to use [default: the latest saved]
    #[arg(long)]
    epoch: Option<u64>,
    /// Write what the head is given, instead of what it gives.
    #[arg(long)]
    embeddings: bool,
    /// The dataset's folder or bucket [default: where it was when the run last trained]
    #[arg(long)]
    dataset: Option<String>,
    /// Predict on this dataset instead. It needs the same features, and no labels.
    #[arg(long, value_name = "DATASET", conflicts_with = "dataset")]
    new_graph: Option<String>,
}

/// Runs the command.
pub fn run(Args { run, out, epoch, embeddings, dataset, new_graph }: Args) -> Result<()> {
    let question = Question { epoch, embeddings, dataset, new_graph };
    let epoch = Progress::new(&TrainingSpec { epochs: 0, ..TrainingSpec::default() })?
        .show(|user| predict(&run, &out, question, user))?;
    say(format_args!("wrote {} with the weights of epoch {epoch}", out.display()));
    Ok(())
}
