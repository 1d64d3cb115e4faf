//! `stratum collect`.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use stratum_base::say;
use stratum_submit::{News, User, collect};

/// Collects a Ray run that has ended with no command attached, and gives its machines back.
#[derive(clap::Args)]
pub struct Args {
    /// The run's folder.
    run: PathBuf,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let never = AtomicBool::new(false);
    let tell = |news: News| {
        if let News::Note(note) = news {
            say(note);
        }
    };
    collect(&args.run, &User { tell: &tell, stop: &never, leave: &never })
}
