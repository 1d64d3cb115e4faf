//! `stratum predict`.

use std::path::PathBuf;

use anyhow::Result;
use stratum_base::say;
use stratum_cluster::submit::predict;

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
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let epoch =
        Progress::new(0)?.show(|user| predict(&args.run, &args.out, args.epoch, args.embeddings, user))?;
    say(format_args!("wrote {} with the weights of epoch {epoch}", args.out.display()));
    Ok(())
}
