//! Reading every stored copy through, and holding each to its record.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Serialize;
use stratum_job::Job;
use stratum_protocol::store::Contents;
use stratum_protocol::{Epoch, Machine, Record, listed};

use super::export::{declared, longest};
use super::{Archive, PROMPT, Place};
use crate::net::Query;
use crate::run_folder::{JOB, KEPT};

/// The copies of one epoch.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// The epoch.
    pub epoch: Epoch,
    /// Who has a good copy.
    pub good: Vec<Machine>,
    /// Who has a bad one.
    pub bad: Vec<Machine>,
}

/// What `stratum verify` found.
#[derive(Clone, Debug, Serialize)]
pub struct Verification {
    /// One for each epoch that the run keeps.
    pub findings: Vec<Finding>,
    /// Machines that did not answer.
    pub silent: Vec<Machine>,
    /// All that is wrong, a sentence each.
    pub problems: Vec<String>,
}

/// Checks every copy of every epoch that the run keeps. The run may be training meanwhile.
pub fn verify(place: &Place) -> Result<Verification> {
    let archive = Archive::open(place)?;
    let declared = declared(&archive)?.unwrap_or(0);
    let contents = archive.ask_all::<Contents>(Query::Contents(usize::MAX), Duration::MAX);
    // Epochs that were removed while the copies were being read are no loss.
    let afterwards = archive.ask_all::<Contents>(Query::Contents(0), PROMPT);
    let commit_log = longest(&afterwards).or(longest(&contents)).context("no machine of the run answers")?;
    let silent = archive
        .holders
        .keys()
        .filter(|machine| !contents.contains_key(machine))
        .chain(&archive.silent)
        .cloned()
        .collect();
    let copies = copies_promised(&archive, contents.keys());
    let kept = |record: &&Record| {
        record.epoch <= declared && commit_log.latest().is_some_and(|latest| latest.keeps(record.epoch))
    };
    let findings: Vec<_> =
        commit_log.since(0).iter().filter(kept).map(|record| examine(record, &contents)).collect();
    let given_back = archive.holders.keys().all(|holder| holder.as_str() == KEPT);
    let needed = if given_back { 0 } else { copies };
    let mut problems: Vec<_> = findings.iter().filter_map(|finding| problem(finding, needed)).collect();
    if commit_log.next_epoch() <= declared {
        problems.push(format!("no machine has the record of saved epoch {declared}"));
    }
    let torn = |(machine, before): (&Machine, &Contents)| {
        (!before.commit_log_intact && afterwards.get(machine).is_none_or(|after| !after.commit_log_intact))
            .then(|| format!("the commit log on {machine} is corrupt"))
    };
    problems.extend(contents.iter().filter_map(torn));
    Ok(Verification { findings, silent, problems })
}

/// How many copies the job asks for, as the run's folder says, or else one of `machines`.
fn copies_promised<'a>(archive: &Archive, mut machines: impl Iterator<Item = &'a Machine>) -> usize {
    let asked = || Some(machines.find_map(|machine| archive.assignment_of(machine))?.subject.job);
    let job = archive.folder.read::<Job>(JOB).ok().flatten().or_else(asked);
    job.map(|job| job.cluster).unwrap_or_default().copies() as usize
}

fn examine(record: &Record, contents: &BTreeMap<Machine, Contents>) -> Finding {
    let mut finding = Finding { epoch: record.epoch, good: Vec::new(), bad: Vec::new() };
    for (machine, contents) in contents {
        match contents.copies.get(&record.epoch) {
            Some(sum) if *sum == record.weights_sha256 => finding.good.push(machine.clone()),
            None if !contents.damaged.contains(&record.epoch) => {}
            _ => finding.bad.push(machine.clone()),
        }
    }
    finding
}

fn problem(Finding { epoch, good, bad }: &Finding, copies: usize) -> Option<String> {
    // The submitter's folder may be on one of the machines, so its copy is not counted as a further one.
    let on_machines = good.iter().filter(|holder| holder.as_str() != KEPT).count();
    match (bad.as_slice(), on_machines < copies) {
        ([], _) if good.is_empty() && copies == 0 => Some(format!("epoch {epoch} has no copy")),
        ([], false) => None,
        ([], true) => Some(format!(
            "epoch {epoch} has a good copy on {on_machines} of the {copies} machines that it needs"
        )),
        (bad, _) => {
            Some(format!("epoch {epoch} is corrupt on {}, and good on {}", listed(bad), listed(good)))
        }
    }
}
