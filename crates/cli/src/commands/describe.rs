//! `stratum describe`.

use anyhow::Result;

use crate::output::print;

/// Prints a dataset's sizes and kind of labels as JSON.
#[derive(clap::Args)]
pub struct Args {
    /// The dataset's folder or bucket.
    dataset: String,
}

/// Runs the command.
pub fn run(Args { dataset }: Args) -> Result<()> {
    print(serde_json::to_string(&stratum_supply::meta(&dataset)?)?)
}
