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
    #[arg(value_parser = output())]
    out: PathBuf,
    /// Epoch 0 is the initial weights [default: the latest saved]
    #[arg(long)]
    epoch: Option<u64>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let epoch = stratum_archive::export(&args.run.into(), &args.out, args.epoch)?;
    say(format_args!("wrote epoch {epoch} to {}", args.out.display()));
    Ok(())
}
