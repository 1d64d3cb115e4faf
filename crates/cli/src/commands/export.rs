//! `stratum export`.

use std::path::PathBuf;

use anyhow::Result;
use stratum_base::say;

use crate::arguments::{RunArgs, output};

/// Writes a saved epoch's weights as the PyTorch module's `state_dict`.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// The safetensors file to write.
    #[arg(value_parser = output(), required_unless_present = "parts")]
    out: Option<PathBuf>,
    /// Instead have each machine write its learned embeddings, with their ids, to this new folder or prefix of a bucket.
    #[arg(long, value_name = "LOCATION", conflicts_with_all = ["out", "join", "backup"])]
    parts: Option<String>,
    /// The dataset that has those ids [default: where it was when the run last trained]
    #[arg(long, requires = "parts")]
    dataset: Option<String>,
    /// Epoch 0 is the initial weights [default: the latest saved]
    #[arg(long)]
    epoch: Option<u64>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let (in_parts, out) =
        (args.parts.is_some(), args.out.or(args.parts.map(PathBuf::from)).unwrap_or_default());
    let place = stratum_archive::Place::from(args.run);
    let epoch = match in_parts {
        true => stratum_submit::export_parts(&place.run, &out, args.epoch, args.dataset)?,
        false => stratum_archive::export(&place, &out, args.epoch)?,
    };
    say(format_args!("wrote epoch {epoch} to {}", out.display()));
    Ok(())
}
