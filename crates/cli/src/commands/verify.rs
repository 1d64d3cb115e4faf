//! `stratum verify`.

use anyhow::{Result, ensure};
use stratum_base::Corrupt;
use stratum_cluster::archive::{Finding, verify};
use stratum_protocol::listed;

use super::status::RunArgs;

/// Reads every stored copy through, and fails if one is bad or missing.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: RunArgs,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let found = verify(&args.run.into())?;
    if args.json {
        println!("{}", serde_json::to_string(&found)?);
    } else {
        for Finding { epoch, good, bad } in &found.findings {
            let bad = if bad.is_empty() { String::new() } else { format!("; CORRUPT on {}", listed(bad)) };
            println!("epoch {epoch}: good on {}{bad}", listed(good));
        }
        found.silent.iter().for_each(|machine| println!("{machine} does not answer"));
    }
    let repair = "`stratum train` restores every epoch that has a good copy left";
    ensure!(found.problems.is_empty(), Corrupt(format!("{}. {repair}", found.problems.join("; "))));
    Ok(())
}
