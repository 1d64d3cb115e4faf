//! `stratum verify`.

use anyhow::{Result, ensure};
use stratum_base::Corrupt;
use stratum_cluster::archive::{Finding, verify};
use stratum_protocol::listed;

use crate::arguments::Inquiry;
use crate::output::print;

/// Reads every stored copy through, and fails if one is bad or missing.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    inquiry: Inquiry,
}

/// Runs the command.
pub fn run(Args { inquiry }: Args) -> Result<()> {
    let found = verify(&inquiry.run.into())?;
    if inquiry.json {
        print(serde_json::to_string(&found)?)?;
    } else {
        for Finding { epoch, good, bad } in &found.findings {
            let bad = if bad.is_empty() { String::new() } else { format!("; CORRUPT on {}", listed(bad)) };
            print(format_args!("epoch {epoch}: good on {}{bad}", listed(good)))?;
        }
        found.silent.iter().try_for_each(|machine| print(format_args!("{machine} does not answer")))?;
    }
    let repair = "`stratum train` restores every epoch that has a good copy left";
    ensure!(found.problems.is_empty(), Corrupt(format!("{}. {repair}", found.problems.join("; "))));
    Ok(())
}
