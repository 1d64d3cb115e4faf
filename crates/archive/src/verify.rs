//! Reading every stored copy through, and holding each to its record.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
use stratum_base::timeouts::STORE_SCAN;
use stratum_cluster::assignment::{Subject, training};
use stratum_cluster::net::Query;
use stratum_cluster::run_folder::JOB;
use stratum_job::{Job, Launcher};
use stratum_protocol::backup::asked_for;
use stratum_protocol::saved::Saved;
use stratum_protocol::store::{Contents, LocalState};
use stratum_protocol::{Epoch, Machine, Pieces, Record, Source, listed};

use crate::export::{ATTEMPTS, longest};
use crate::{Archive, Place};

const COLLECTED: &str = "the run's folder has two good copies of each epoch listed, which `export` and `train` use, but \
    they share one disk. Start the machines' agents to have their copies checked";

const IN_PIECES: &str = " (`export` and `train` put one together from the machines' local shards)";

/// The copies of one epoch.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// The epoch.
    pub epoch: Epoch,
    /// Who has a good copy, or a good share of an epoch that is spread.
    pub good: Vec<Machine>,
    /// Who has a bad one.
    pub bad: Vec<Machine>,
    /// How many good copies there are of its rarest piece, on the holders that count for the promise.
    pub copies: usize,
}

/// What `stratum verify` found.
#[derive(Clone, Debug, Serialize)]
pub struct Verification {
    /// One for each epoch that the run keeps.
    pub findings: Vec<Finding>,
    /// Machines that did not answer, or could not read their disks.
    pub silent: Vec<Machine>,
    /// All that is corrupt or lost, a sentence each.
    pub problems: Vec<String>,
    /// Whether any of that is stored data that is wrong, and not merely missing.
    #[serde(skip)]
    pub is_corrupt: bool,
    /// The first epoch that came out otherwise when it was trained again.
    pub first_wrong: Option<Epoch>,
    /// All that could not be checked, likewise.
    pub unchecked: Vec<String>,
}

/// Checks every copy of every epoch that the run keeps. The run may be training meanwhile.
pub fn verify(place: &Place) -> Result<Verification> {
    for _ in 0..ATTEMPTS {
        if let Some(found) = read_through(place, &Archive::open(place)?)? {
            return Ok(found);
        }
    }
    bail!("the run removes its epochs faster than they can be read; raise `keep_epochs`, or stop it first")
}

/// Gives nothing if the run has removed the latest epoch before it was read, and no later one was read in its place.
fn read_through(place: &Place, archive: &Archive) -> Result<Option<Verification>> {
    if let Some(backup) = archive.backup() {
        return backup.verify();
    }
    let contents = archive.ask_all::<Contents>(Query::Contents(usize::MAX), Duration::MAX);
    // Epochs that were removed while the copies were being read are no loss.
    let mut answered = archive.holders.clone();
    answered.retain(|name, _| contents.contains_key(name));
    let afterwards =
        BTreeMap::from_iter(archive.ask_some_patiently::<Contents>(answered, Query::Contents(0), STORE_SCAN));
    let commit_log =
        longest(&afterwards).into_iter().chain(longest(&contents)).max_by_key(|log| log.next_epoch());
    let commit_log = commit_log.context("no machine of the run answers")?;
    let is_read = |it: &Contents| !it.is_partial && it.unreadable.is_empty();
    let unread = archive.holders.keys().filter(|machine| !contents.get(machine).is_some_and(is_read));
    let silent = Vec::from_iter(unread.chain(&archive.silent).cloned());
    let (promise, saved) = (Promise::of(archive), archive.saved.epoch());
    let latest = commit_log.latest().map(|latest| latest.clone().checked_up_to(archive.state.cleared()));
    let latest_keeps = |epoch| latest.as_ref().is_none_or(|latest| latest.keeps(epoch));
    // An epoch that is committed may not be saved yet, and until then nothing is removed for it.
    let is_ahead = latest.as_ref().is_some_and(|it| it.epoch > saved);
    let later = is_ahead.then(|| Archive::open_until(place, |_| true)).transpose()?;
    let saved_by_now = later.as_ref().map_or(saved, |it| it.saved.epoch().max(saved));
    let stands_still = later.is_some_and(|it| {
        it.saved == Saved::Exactly(saved) && it.answers.heartbeats.values().all(|it| it.saved <= Some(saved))
    });
    let standing =
        commit_log.get(saved).filter(|_| stands_still).map(|it| it.clone().checked_up_to(Epoch::MAX));
    let keeps =
        |epoch| latest_keeps(epoch) || standing.as_ref().is_some_and(|it| epoch < saved && it.keeps(epoch));
    let examined = commit_log
        .since(0)
        .iter()
        .map(|record| examine(record, &contents, |it| promise.holders.contains(it)));
    let best = commit_log.get(saved).and_then(Record::best_epoch).filter(|&best| keeps(best));
    let subject = archive.assignment.as_ref().map(|it| &it.standing().subject);
    let restored = subject.and_then(|it| it.restored.as_ref());
    let never_had = subject.map(Subject::never_had).unwrap_or_default();
    let is_given_up = |Finding { epoch, good, bad, .. }: &Finding| {
        let is_a_gap = best != Some(*epoch) && restored.is_some_and(|it| it.has_given_up(*epoch));
        good.is_empty() && bad.is_empty() && (is_a_gap || never_had.contains(epoch))
    };
    // New machines get only what a lower `keep_epochs` keeps, though no record says so until the next is saved.
    let asked = commit_log.get(saved).zip(subject).map(|(last, subject)| {
        asked_for(last, training(&subject.job).keep, &commit_log.since(0).iter().map(|it| it.epoch).collect())
    });
    // A run that has finished saves no next one. It keeps the others too, so its folder must have them.
    let has_finished =
        commit_log.get(saved).zip(subject).is_some_and(|(last, it)| last.ends(&training(&it.job)));
    let is_in_folder = |it: &Finding| archive.folder.kept().iter().any(|(name, _)| it.good.contains(name));
    let is_let_go = |it: &Finding| {
        let is_unasked = asked.is_some_and(|asked| !asked.keeps(it.epoch));
        it.bad.is_empty() && promise.lacking(it) > 0 && is_unasked && (!has_finished || is_in_folder(it))
    };
    let is_due = |it: &Finding| it.epoch <= saved && keeps(it.epoch) && !is_given_up(it) && !is_let_go(it);
    let stands_in = |it: &Finding| {
        (saved..=saved_by_now).contains(&it.epoch) && !keeps(saved) && promise.lacking(it) == 0
    };
    let findings = Vec::from_iter(examined.filter(|it| is_due(it) || stands_in(it)));

    let (mut problems, mut unchecked) =
        (Vec::new(), Vec::from_iter((!archive.saved.is_latest()).then(|| archive.doubt())));
    // What is missing is lost only if everyone was read.
    let mut missing = |what: String| match &silent[..] {
        [] => problems.push(what),
        _ => unchecked.push(format!("{what}, and {} cannot be read", listed(&silent))),
    };
    let needed = BTreeSet::from_iter([0, saved].into_iter().chain(best).filter(|&epoch| keeps(epoch)));
    for epoch in needed.into_iter().filter(|&epoch| commit_log.get(epoch).is_none() && saved > 0) {
        missing(format!("no machine that answers has the record of saved epoch {epoch}"));
    }
    for finding in findings.iter().filter(|it| it.bad.is_empty() && promise.lacking(it) > 0) {
        let (epoch, has, needs) = (finding.epoch, promise.copies - promise.lacking(finding), promise.copies);
        let local = contents.iter().filter_map(|(machine, it)| Some((machine, it.local.get(&epoch)?)));
        let is_own = archive.assignment.as_ref().is_some_and(|it| it.subject.inherited.is_none());
        let hope = match has {
            0 if Source::from_local(local).is_some() => IN_PIECES,
            0 if epoch == 0 && is_own => " (`stratum train` makes it again)",
            _ => "",
        };
        missing(format!("epoch {epoch} has {has} of the {needs} good copies that it needs{hope}"));
    }
    let foremost = Vec::from_iter(latest.iter().flat_map(|it| it.keeping().bests().chain([it.epoch])));
    for record in findings.iter().filter_map(|it| commit_log.get(it.epoch)) {
        let is_older = !foremost.contains(&record.epoch);
        if [&contents, &afterwards]
            .iter()
            .all(|found| promise.lacks_third_holder(archive, record, is_older, found))
        {
            let epoch = record.epoch;
            missing(format!(
                "a part of epoch {epoch} is on two machines, and needs a third (`stratum train` copies it)"
            ));
        }
    }
    let is_torn = |it: &Contents| !it.commit_log_intact && !it.is_partial;
    let torn =
        contents.iter().filter(|(it, before)| is_torn(before) && afterwards.get(it).is_some_and(is_torn));
    let (cut_short, damaged): (Vec<_>, Vec<_>) = torn.partition(|(_, it)| it.commit_log_cut_short);
    for (machine, _) in cut_short {
        problems.push(format!(
            "the last write to the commit log on {machine} was cut short; its disk may be full"
        ));
    }
    let merely_missing = problems.len();
    for Finding { epoch, good, bad, .. } in findings.iter().filter(|it| !it.bad.is_empty()) {
        problems.push(format!("epoch {epoch} is corrupt on {}, and good on {}", listed(bad), listed(good)));
    }
    for Finding { epoch, .. } in &findings {
        let is_damaged = |(_, it): &(_, &Contents)| it.local.get(epoch) == Some(&LocalState::Damaged);
        for (machine, _) in contents.iter().filter(is_damaged) {
            problems.push(format!("the local shards of epoch {epoch} are corrupt on {machine}"));
        }
    }
    problems.extend(archive.verdicts().require_trusted(saved).err().map(|wrong| wrong.to_string()));
    problems.extend(damaged.iter().map(|(machine, _)| format!("the commit log on {machine} is corrupt")));
    let is_corrupt = problems.len() > merely_missing;
    let failing = contents.iter().filter(|(_, it)| !is_read(it));
    unchecked.extend(failing.map(|(machine, _)| format!("the disk of {machine} gives errors of reading")));
    if commit_log.latest().is_none() && saved == 0 {
        unchecked.push("no machine that answers has a saved epoch yet".into());
    }
    let is_collected = |it: &Finding| archive.folder.kept().iter().all(|(name, _)| it.good.contains(name));
    if archive.is_whole && !silent.is_empty() && !unchecked.is_empty() && findings.iter().all(is_collected) {
        unchecked.push(COLLECTED.into());
    }
    let first_wrong = archive.verdicts().first_wrong().map(|wrong| wrong.epoch);
    let has_read_latest = findings.last().is_some_and(|last| last.epoch >= saved);
    let is_final = has_read_latest || !problems.is_empty() || !unchecked.is_empty();
    Ok(is_final.then_some(Verification { findings, silent, problems, is_corrupt, first_wrong, unchecked }))
}

/// The copies that each kept epoch must have.
struct Promise {
    copies: usize,
    /// The holders that count. Others may be on one of those machines, or left by an earlier launcher.
    holders: BTreeSet<Machine>,
}

impl Promise {
    fn of(archive: &Archive) -> Self {
        let assigned = archive.assignment.as_ref().map(|it| it.standing().subject.job.clone());
        let job = archive.folder.read::<Job>(JOB).ok().flatten().or(assigned);
        let cluster = job.map(|job| job.cluster).unwrap_or_default();
        let (copies, kept) = (cluster.copies() as usize, archive.folder.kept().map(|(name, _)| name));
        let holders = match archive.assignment.is_none() || archive.keeps_stores_in_folder() {
            true => archive.holders.keys().filter(|name| !kept.contains(name)).cloned().collect(),
            false if is_given_back(archive) => {
                return Self { copies: copies.min(kept.len()), holders: kept.into() };
            }
            false => archive.answers.heartbeats.keys().cloned().collect(),
        };
        Self { copies, holders }
    }

    fn lacking(&self, finding: &Finding) -> usize {
        self.copies.saturating_sub(finding.copies)
    }

    /// Whether an epoch that was saved to outlive any two machines has its two copies, and would be lost with them.
    fn lacks_third_holder(
        &self,
        archive: &Archive,
        record: &Record,
        is_older: bool,
        contents: &BTreeMap<Machine, Contents>,
    ) -> bool {
        let Some(assignment) = archive.assignment.as_ref().map(|it| it.standing()) else { return false };
        let counted = || contents.iter().filter(|(machine, _)| self.holders.contains(machine));
        let pieces = Pieces::best(counted().filter_map(|(_, it)| Some(((), it.copy_of(record)?))));
        let others = counted().filter(|(_, it)| it.copy_of(record) != Some(None));
        let local = others.filter_map(|(machine, it)| Some((machine, it.local.get(&record.epoch)?)));
        let (spec, is_spread) = (&assignment.spec, pieces.layout.is_some());
        record.has_third_holder
            && spec.wants_third_holder(record.epoch, is_older, is_spread)
            && self.holders.len().min(spec.machines.len() + spec.others.len()) > 2
            && pieces.copies() == 2
            // Slurm's stores are read from their mirrors, which have no local shards.
            && (is_spread || assignment.subject.job.cluster.launcher != Launcher::Slurm)
            && Source::from_local(local).is_none()
    }
}

/// Whether the machines have gone back to their scheduler or were told to end, which leaves the run to its folder.
fn is_given_back(archive: &Archive) -> bool {
    archive.is_whole
        && (archive.were_machines_dismissed() || (!archive.is_remote() && archive.silent.is_empty()))
}

fn examine(
    record: &Record,
    contents: &BTreeMap<Machine, Contents>,
    counts: impl Fn(&Machine) -> bool,
) -> Finding {
    let counted = contents.iter().filter(|(machine, _)| counts(machine));
    let copies = Pieces::best(counted.filter_map(|(_, it)| Some(((), it.copy_of(record)?)))).copies();
    let mut finding = Finding { epoch: record.epoch, good: Vec::new(), bad: Vec::new(), copies };
    for (machine, contents) in contents {
        match contents.copies.get(&record.epoch) {
            _ if contents.damaged.contains(&record.epoch) => finding.bad.push(machine.clone()),
            Some(sum) if *sum == record.weights_sha256 => finding.good.push(machine.clone()),
            None => {}
            _ => finding.bad.push(machine.clone()),
        }
    }
    finding
}

#[test]
fn a_later_epoch_stands_in_only_once_it_is_saved() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let run_at = |last: Epoch| {
        let run = scratch.path().join(last.to_string());
        let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
        let records =
            Vec::from_iter((0..=last).map(|epoch| Record { epoch, kept_from: epoch, ..first.clone() }));
        for machine in ["machines/a", "machines/b"] {
            let store = stratum_cluster::disk::store_at(run.join(machine));
            std::fs::create_dir_all(&store.0.root).and_then(|()| store.record(&records))?;
            [0, last].into_iter().try_for_each(|epoch| store.keep_shard(epoch, b"shard", "w"))?;
        }
        anyhow::Ok(Place { run, join: None })
    };
    let (unpublished, published) = (run_at(2)?, run_at(3)?);
    let archive = Archive { saved: Saved::Exactly(2), ..Archive::open(&published)? };
    let last_read = |place| read_through(place, &archive).map(|found| Some(found?.findings.last()?.epoch));
    assert_eq!((last_read(&unpublished)?, last_read(&published)?), (None, Some(3)));
    Ok(())
}

#[test]
fn an_epoch_that_is_only_committed_excuses_no_older_one() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let run_at = |last: Epoch| {
        let run = scratch.path().join(last.to_string());
        let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
        let best = |epoch| Some((if epoch == 2 { 1 } else { epoch }, 0.0));
        let records = Vec::from_iter((0..=last).map(|epoch| Record {
            epoch,
            kept_from: epoch,
            best: best(epoch),
            ..first.clone()
        }));
        for machine in ["machines/a", "machines/b"] {
            let store = stratum_cluster::disk::store_at(run.join(machine));
            std::fs::create_dir_all(&store.0.root).and_then(|()| store.record(&records))?;
            (0..=last).filter(|&it| it != 1).try_for_each(|epoch| store.keep_shard(epoch, b"shard", "w"))?;
        }
        std::fs::write(run.join(stratum_cluster::run_folder::EVENTS), "")?;
        anyhow::Ok(Place { run, join: None })
    };
    let (unpublished, published) = (run_at(2)?, run_at(3)?);
    let archive = Archive { saved: Saved::Exactly(2), ..Archive::open(&published)? };
    let misses_the_best = |place| {
        let found = read_through(place, &archive)?.context("it has read the latest")?;
        anyhow::Ok(found.problems.iter().any(|it| it.starts_with("epoch 1 has 0")))
    };
    assert_eq!((misses_the_best(&unpublished)?, misses_the_best(&published)?), (true, false));
    Ok(())
}
