//! `stratum status`.

use anyhow::Result;
use stratum_archive::status::{BackupLag, Status, status};
use stratum_protocol::listed;

use crate::arguments::Inquiry;
use crate::output::print;

/// Says whether a run is training, stalled, finished or stopped.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    inquiry: Inquiry,
    /// For the Python API: succeed if the saved epochs are known, whatever the run is doing.
    #[arg(long, hide = true)]
    saved: bool,
}

/// Runs the command.
pub fn run(Args { inquiry, saved }: Args) -> Result<()> {
    let status = status(&inquiry.run.into())?;
    let outcome = if saved { status.require_latest() } else { status.require_known() };
    if status.is_worth_telling {
        print(if inquiry.json { status.to_json()? } else { in_words(status) })?;
    }
    outcome
}

fn in_words(status: Status) -> String {
    let of = status.epochs.map_or(String::new(), |epochs| format!(" of {epochs}"));
    let hedge = if status.doubt.is_some() { " as far as this host can see, with at least" } else { ", with" };
    let mut lines = vec![format!("{}{hedge} epoch {}{of} saved", status.state.name(), status.epoch)];
    lines.extend(status.seconds_left.map(|seconds| format!("{} left", stratum_planner::duration(seconds))));
    lines.extend(status.reason.into_iter().chain(status.doubt));
    lines.dedup();
    if !status.unreachable.is_empty() {
        lines.push(format!("unreachable nodes: {}", listed(&status.unreachable)));
    }
    lines.extend(status.slow.iter().map(ToString::to_string));
    if let Some(BackupLag { progress, epochs_behind }) = status.backup {
        let lag = match (progress.epoch, epochs_behind) {
            (Some(epoch), Some(behind)) => format!("has epoch {epoch}, and is {behind} behind"),
            (None, Some(behind)) => format!("has no epoch that is known here, and is {behind} behind"),
            (Some(epoch), None) => format!("has epoch {epoch} or later, and its lag is not known here"),
            (None, None) => "has a lag that is not known here".into(),
        };
        let trouble = progress.error.map_or(String::new(), |error| format!(": {error}"));
        lines.push(format!("the backup at {} {lag}{trouble}", progress.location));
    }
    if status.emulated {
        lines.push("its machines are emulated, so its copies share one physical host".into());
    }
    lines.join("\n")
}
