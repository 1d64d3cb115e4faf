//! The `stratum` command.

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::{Context, Result};
use stratum_cluster::process::executable;

fn main() -> ExitCode {
    stratum_cli::main(|_| become_the_importer())
}

fn become_the_importer() -> Result<()> {
    let program = executable().with_file_name("stratum-import");
    Err(Command::new(&program).args(std::env::args_os().skip(1)).exec())
        .with_context(|| format!("cannot run {}; install Stratum with pip or make", program.display()))
}
