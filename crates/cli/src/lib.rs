//! The `stratum` command. Data goes to stdout and progress to stderr.
//!
//! The same binary runs as a node under a tight cap on its address space, so nothing here starts a thread
//! or a runtime: each command starts what it needs.

mod arguments;
mod commands;
mod failure;
mod kinds;
mod output;
mod pairs;
mod progress;
mod python;
mod signals;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use stratum_base::allocator::Refusing;

pub use crate::commands::Import;
pub use crate::commands::import::run as import;

#[global_allocator]
static ALLOCATOR: Refusing = Refusing;

/// Trains deep graph neural networks that fit no single machine, with the same bits as if they did.
#[derive(Parser)]
#[command(name = "stratum", version, after_help = failure::EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn parse() -> anyhow::Result<Cli> {
    let mut command = Cli::command();
    let matches = command.get_matches_mut();
    arguments::refuse_urls(&command, &matches)?;
    Ok(Cli::from_arg_matches(&matches)?)
}

/// Runs the command that the arguments name. Each program has its own way to import.
pub fn main(import: Import) -> ExitCode {
    let is_pythons = python::tie_to_caller();
    let _ = signals::keep_exit_codes();
    // Where a sandbox forbids this, a job that needs more is refused by the limit that stays.
    let _ = stratum_launcher::lift_open_files_limit();
    let outcome = parse().and_then(|cli| cli.command.run(import));
    stratum_supply::release_drafts();
    let code = outcome.map_or_else(|error| failure::report(&error), |()| 0);
    is_pythons.then(|| python::tell_exit_code(code));
    code.into()
}
