//! What `status` and `verify` say of a backup. Neither calls it current or sound unless a restore would work.

use std::collections::BTreeSet;
use std::io;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use serde::de::IgnoredAny;
use stratum_base::is_url;
use stratum_base::timeouts::PROMPT;
use stratum_cluster::assignment::{Subject, training};
use stratum_cluster::net::{Directory, Query};
use stratum_cluster::places;
use stratum_cluster::process::within;
use stratum_cluster::run_folder::BACKUP;
use stratum_job::Job;
use stratum_protocol::store::{Reading, is_verdict};
use stratum_protocol::{Epoch, Machine};

use super::{Backup, INDEX, Progress, RUN, find_folder};
use crate::{Archive, Finding, Holder, Verification, ask_at_once};

/// `status` reads a copy through if it is no larger. Of any other it sees that each shard is there to its end.
const BYTES_AT_A_GLANCE: u64 = 16 << 20;

/// How far a run's backup is behind it.
#[derive(Clone, Debug, Serialize)]
pub struct BackupLag {
    /// What it has.
    #[serde(flatten)]
    pub progress: Progress,
    /// How many epochs would be redone if only the backup were left, if either it or its keeper answers.
    pub epochs_behind: Option<Epoch>,
}

/// Asks whoever keeps the backup now, who sees it all the time, and else the backup itself.
pub(crate) fn lag(archive: &Archive, job: &Job) -> Option<BackupLag> {
    let location = job.training.backup.clone().filter(|_| archive.backup().is_none())?;
    let has_moved = archive.is_home && job.run.canonicalize().ok() != archive.folder.0.canonicalize().ok();
    let location = has_moved.then(|| find_folder(job, &archive.folder)).flatten().unwrap_or(location);
    let [filed, theirs] = [archive.folder.read(BACKUP).unwrap_or_default(), ask_keeper(archive)]
        .map(|word| word.filter(|it: &Progress| it.location == location));
    let has_seen_it = |word: &Option<Progress>| word.as_ref().is_some_and(|it| it.epoch.is_some());
    let is_kept = (archive.follower.is_some() && has_seen_it(&filed)) || has_seen_it(&theirs);
    let mut progress = Progress { location: location.clone(), ..Progress::default() };
    for later in filed.into_iter().chain(theirs) {
        progress = Progress { epoch: later.epoch.or(progress.epoch), ..later };
    }
    // What `stratum train` has filed holds unless machines have gone on without it.
    let is_final = !job.cluster.launcher.outlives_the_command() || archive.log.ending.is_some();
    let mut is_known = is_kept || (is_final && progress.epoch.is_some());
    if !is_kept && !places::may_read(places::BACKUP, &location, &archive.folder) {
        progress.error.get_or_insert("it is not asked, as you have trained no job with it here".into());
    } else if !is_kept {
        let id = archive.assignment.as_ref().and_then(|it| it.standing().subject.id.clone());
        // On another host, the same path may lead elsewhere.
        let is_the_place = archive.is_home || is_url(&location);
        match within(PROMPT, move || glance(&location, id.map(|it| it.writer))) {
            Some(Ok(None)) => {
                (progress.epoch, progress.error, is_known) =
                    (None, Some("it belongs to another run".into()), false)
            }
            Some(Ok(Some((None, None)))) if !is_the_place => {}
            Some(Ok(Some((epoch, flaw)))) => {
                let loss = progress.epoch.filter(|&had| Some(had) > epoch);
                let loss =
                    loss.map(|had| format!("it has lost epoch {had}; `stratum train` copies it again"));
                (progress.epoch, progress.error, is_known) = (epoch, progress.error.or(flaw).or(loss), true);
            }
            Some(Err(error)) => _ = progress.error.get_or_insert(format!("from here, {error:#}")),
            None => _ = progress.error.get_or_insert("it does not answer here".into()),
        }
    }
    let epochs_behind = is_known.then(|| archive.saved.epoch().saturating_sub(progress.epoch.unwrap_or(0)));
    Some(BackupLag { progress, epochs_behind })
}

/// The keeper is the elected agent, unless that hears a `stratum train`. One that works in this folder files its word.
fn ask_keeper(archive: &Archive) -> Option<Progress> {
    let name = &archive.answers.run()?.coordinator.as_ref()?.0;
    let mut keeper = archive.holders.get(name)?.clone();
    if archive.follower.is_none() && archive.answers.heartbeats.get(name).is_some_and(|it| it.knows_log) {
        let ((), directory) = ask_at_once::<_, Directory>([((), keeper)], Query::Directory, PROMPT).next()?;
        keeper = Holder::Agent(archive.client().ok()?, directory.submitter?);
    }
    ask_at_once([((), keeper)], Query::Backup, PROMPT).next().map(|((), it)| it)
}

/// The epoch that a restore would go on from, and the first flaw that it would meet.
type Sight = (Option<Epoch>, Option<String>);

/// Gives nothing of a backup that has another writer.
fn glance(location: &str, writer: Option<String>) -> Result<Option<Sight>> {
    let mut backup = Backup::open(location)?;
    let is_anothers = |(owner, ours): (&str, &str)| !owner.is_empty() && owner != ours;
    if backup.owner.as_ref().map(|it| &*it.writer).zip(writer.as_deref()).is_some_and(is_anothers) {
        return Ok(None);
    }
    loop {
        let (listed, seen) = (backup.epochs(), backup.glance());
        if seen.1.is_none() || backup.refresh().map(|()| backup.epochs())? == listed {
            return Ok(Some(seen));
        }
    }
}

impl Backup {
    fn glance(&self) -> Sight {
        let subject = match self.newest().map(|_| self.description()) {
            Some(Ok(description)) => description.assignment.subject,
            other => return (None, other.and_then(Result::err).map(|error| format!("{error:#}"))),
        };
        let mut flaw = None;
        let mut is_good = |epoch: &Epoch| {
            let outcome = self.glance_at(*epoch);
            outcome.map_err(|error| _ = flaw.get_or_insert(lack(*epoch, &error))).is_ok()
        };
        let newest = self.epochs().into_iter().rev().find(&mut is_good);
        self.needs(newest, &subject).iter().for_each(|epoch| _ = is_good(epoch));
        match newest.and_then(|it| too_old(it, &subject)) {
            Some(why) => (None, flaw.or(Some(why))),
            None => (newest, flaw.or_else(|| self.incompleteness(&subject))),
        }
    }

    /// Says so if it has the run's last epoch, and not yet the kept ones that it skipped on the way.
    ///
    /// With no index it is an earlier release's, or has been too full to note that it keeps fewer.
    fn incompleteness(&self, subject: &Subject) -> Option<String> {
        let (training, held) = (training(&subject.job), self.index.as_ref().map(|_| self.epochs())?);
        let records = self.copies.values().rev().map(|it| &it.record);
        let last = records.clone().next().filter(|it| it.ends(&training))?;
        let older = training.keep.map_or(usize::MAX, |keep| keep.saturating_sub(1) as usize);
        let mut kept = records.take(older).filter_map(|it| it.first_epoch().checked_sub(1));
        let skipped =
            kept.find(|&it| it >= last.kept_from.max(1) && !held.contains(&it) && !subject.has_given_up(it))?;
        Some(format!(
            "the backup is not complete: it lacks kept epoch {skipped}, and perhaps older ones; `stratum train` copies \
             what the run has"
        ))
    }

    fn glance_at(&self, epoch: Epoch) -> io::Result<()> {
        let (id, copy) = self.copy_of(epoch)?;
        let shards = &copy.manifest.shards;
        if shards.iter().map(|it| it.bytes).sum::<u64>() <= BYTES_AT_A_GLANCE {
            return self.read_through(id, &copy.manifest, &|| Ok(()));
        }
        let end = |shard| (self.shard_path(id, shard), shards[shard].bytes.saturating_sub(1), [0]);
        let mut ends = Vec::from_iter((0..shards.len()).map(end));
        let reads = ends.iter_mut().map(|(path, offset, byte)| (&**path, *offset, &mut byte[..]));
        self.files.read(&self.copy_path(id), reads.collect())
    }

    /// The epochs that a run needs beside `epoch`, to go on from it.
    fn needs(&self, epoch: Option<Epoch>, subject: &Subject) -> Vec<Epoch> {
        let copy = epoch.and_then(|it| self.copy_of(it).ok());
        copy.map_or(Vec::new(), |(_, it)| subject.needs_beside(&it.record))
    }

    /// The epochs that it should have. One that the index has passed over is being pruned.
    fn due(&self, subject: &Subject) -> BTreeSet<Epoch> {
        let is_due = |epoch: &Epoch| {
            self.index.as_ref().is_none_or(|it| it.contains(epoch) || it.last() < Some(epoch))
        };
        self.epochs().into_iter().filter(is_due).chain(self.needs(self.newest(), subject)).collect()
    }

    /// Reads all of it through. Gives nothing if all that it had was pruned meanwhile.
    pub(crate) fn verify(&self) -> Result<Option<Verification>> {
        let assignment = self.description()?.assignment;
        let subject = &assignment.subject;
        let checked =
            Vec::from_iter(self.due(subject).into_iter().map(|it| (it, self.check(it, &|| Ok(())))));
        let still_due = Self::open(self.location())?.due(subject);
        let (mut findings, mut problems, mut unchecked) = (Vec::new(), Vec::new(), Vec::new());
        for (epoch, outcome) in
            checked.into_iter().filter(|(epoch, it)| it.is_ok() || still_due.contains(epoch))
        {
            let here = |is_so: bool| Vec::from_iter(is_so.then(|| Machine::from("the backup")));
            let (is_good, is_bad) = (outcome.is_ok(), outcome.as_ref().is_err_and(is_verdict));
            findings.push(Finding { epoch, good: here(is_good), bad: here(is_bad), copies: is_good.into() });
            if is_bad { &mut problems } else { &mut unchecked }
                .extend(outcome.err().map(|it| lack(epoch, &it)));
        }
        problems.extend(self.newest().and_then(|it| too_old(it, &assignment.subject)));
        unchecked.extend(self.incompleteness(subject));
        let pages = self.pages()?.into_iter().map(|number| self.page_twins(number));
        for path in
            [self.owner_twins(), self.twins(RUN), self.twins(INDEX)].into_iter().chain(pages).flatten()
        {
            match Reading::of(self.files.get::<IgnoredAny>(&path)) {
                Reading::Damaged(error) => problems.push(error.to_string()),
                Reading::Unreadable(error) => unchecked.push(error.to_string()),
                Reading::Found(_) | Reading::Absent => {}
            }
        }
        match self.check_history() {
            Err(error) if error.is::<io::Error>() => unchecked.push(error.to_string()),
            outcome => problems.extend(outcome.err().map(|gap| gap.to_string())),
        }
        let first_wrong = assignment.verdicts.first_wrong().map(|wrong| wrong.epoch);
        problems.extend(assignment.verdicts.require_trusted(Epoch::MAX).err().map(|it| it.to_string()));
        let (is_corrupt, silent) = (!problems.is_empty(), Vec::new());
        let is_final = is_corrupt || findings.last().map(|it| it.epoch) == self.newest();
        Ok(is_final.then_some(Verification {
            findings,
            silent,
            problems,
            is_corrupt,
            first_wrong,
            unchecked,
        }))
    }

    fn check_history(&self) -> Result<()> {
        let (mut next, mut gap, newest) = (0, None, self.newest().unwrap_or(0));
        self.walk_records(0, newest, |page| {
            for record in page {
                gap = gap.or((record.first_epoch() > next).then(|| (next, record.first_epoch() - 1)));
                next = record.epoch + 1;
            }
            Ok(())
        })?;
        if let Some((first, last)) = gap {
            bail!("the backup has lost the records of epochs {first} to {last}");
        }
        ensure!(next > newest, "the backup has lost the records from epoch {next} on");
        Ok(())
    }
}

/// Why a restore cannot go on from `epoch`, if the run would have to train epochs again that it has inherited.
fn too_old(epoch: Epoch, subject: &Subject) -> Option<String> {
    let first = subject.inherited_epoch();
    (epoch < first).then(|| {
        format!(
            "the run began after epoch {first}, and its backup has only reached {epoch}, so it cannot be restored; \
             --from can go on from that epoch"
        )
    })
}

fn lack(epoch: Epoch, error: &io::Error) -> String {
    match error.kind() {
        io::ErrorKind::NotFound => format!("epoch {epoch} is missing from the backup"),
        _ if is_verdict(error) => format!("epoch {epoch} is corrupt in the backup"),
        _ => format!("epoch {epoch} gives errors of reading: {error}"),
    }
}
