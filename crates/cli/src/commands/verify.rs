//! `stratum verify`.

use std::path::Path;

use anyhow::{Result, ensure};
use stratum_archive::{Finding, Place, verify};
use stratum_base::Corrupt;
use stratum_job::{PlanSpec, TrainingSpec};
use stratum_protocol::listed;
use stratum_submit::recompute;

use crate::arguments::Inquiry;
use crate::output::print;
use crate::progress::Progress;

/// Reads every stored copy through, and fails if one is bad or missing.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    inquiry: Inquiry,
    #[command(flatten)]
    again: Again,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Training an epoch again, on the run's machines while they are idle")]
struct Again {
    /// Trains epoch N again from the one before, on another plan, and fails if any bit differs.
    #[arg(long, value_name = "N", conflicts_with = "join")]
    recompute: Option<u64>,
    /// The other plan's partitions [default: one fewer than the run's, or else the nearest that fits]
    #[arg(long, requires = "recompute", value_parser = clap::value_parser!(u32).range(1..))]
    partitions: Option<u32>,
    /// The other plan's stages.
    #[arg(long, requires = "recompute", value_parser = clap::value_parser!(u32).range(1..))]
    stages: Option<u32>,
    /// The dataset's folder or bucket [default: where it was when the run last trained]
    #[arg(long, requires = "recompute")]
    dataset: Option<String>,
}

fn train_again(
    run: &Path,
    epoch: u64,
    Again { partitions, stages, dataset, .. }: Again,
    json: bool,
) -> Result<()> {
    let pins = partitions.or(stages).map(|_| PlanSpec { partitions, stages, ..PlanSpec::default() });
    let progress = Progress::new(&TrainingSpec { epochs: 0, ..TrainingSpec::default() })?;
    let verdict = progress.show(|user| recompute(run, epoch, pins, dataset, user))?;
    print(if json { serde_json::to_string(&verdict)? } else { verdict.to_string() })?;
    Ok(verdict.require_same()?)
}

/// Runs the command.
pub fn run(Args { inquiry, again }: Args) -> Result<()> {
    let place = Place::from(inquiry.run);
    if let Some(epoch) = again.recompute {
        return train_again(&place.run, epoch, again, inquiry.json);
    }
    let found = verify(&place)?;
    if inquiry.json {
        print(serde_json::to_string(&found)?)?;
    } else {
        for Finding { epoch, good, bad, .. } in &found.findings {
            let bad = if bad.is_empty() { String::new() } else { format!("; CORRUPT on {}", listed(bad)) };
            print(format_args!("epoch {epoch}: good on {}{bad}", listed(good)))?;
        }
        found.silent.iter().try_for_each(|machine| print(format_args!("{machine} does not answer")))?;
    }
    let repair = "`stratum train` restores every epoch that has a good copy left";
    let is_wrong = found.first_wrong.is_some();
    let all = [&found.problems[..], &found.unchecked].concat().join("; ");
    ensure!(!found.is_corrupt, Corrupt(if is_wrong { all } else { format!("{all}. {repair}") }));
    ensure!(found.problems.is_empty(), "{all}. {repair}");
    ensure!(found.unchecked.is_empty(), "the run cannot be verified: {all}");
    Ok(())
}
