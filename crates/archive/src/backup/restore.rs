//! Filling a run's folder from its backup. It is then as if the run had been stopped and collected at that epoch.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use stratum_base::{Corrupt, warn};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::disk::{self, Folder, store_at};
use stratum_cluster::run_folder::{ASSIGNMENT, JOB, KEPT, NAMES, RunFolder};
use stratum_cluster::run_state::{Filing, FolderState};
use stratum_protocol::backup::Restored;
use stratum_protocol::store::{Reading, Store};
use stratum_protocol::{Epoch, Goal, RunSpec, listed};

use super::{Backup, Description};
use crate::export::fetch;
use crate::{Archive, Place};

impl Backup {
    /// Gives `folder` the epochs that `is_wanted`, and returns the newest of which there was a good copy.
    ///
    /// The assignment comes last, so a folder that has one has all the rest.
    pub fn restore(&self, folder: &RunFolder, is_wanted: impl Fn(Epoch) -> bool) -> Result<Epoch> {
        let Description { mut assignment, last_check, names } = self.description()?;
        assignment.subject.id = folder.run_id()?;
        assignment.subject.job.run.clone_from(&folder.0);
        let own = folder.assignment()?;
        if own.is_none() {
            folder.write_durably(JOB, &assignment.subject.job)?;
        }
        let store = store_at(folder.path(KEPT));
        let (newest, damaged) = self.copy_into(&store, &is_wanted)?;
        let needed = assignment.subject.needs_beside(&self.copy_of(newest)?.1.record);
        for epoch in needed.into_iter().filter(|&it| is_wanted(it) && store.manifest(it).is_err()) {
            let which = if epoch == 0 { "first" } else { "best" };
            warn(format_args!("the run's {which} epoch, {epoch}, is lost unless a machine still has it"));
        }
        let mut filing = match own {
            // The folder may be an old copy, from before an epoch was found wrong.
            Some(own) => {
                let mut verdicts = assignment.verdicts;
                verdicts.update(&own.verdicts);
                Filing { assignment: Assignment { verdicts, ..own }, state: folder.state()? }
            }
            None => {
                names.map_or(Ok(()), |names| folder.write_durably(NAMES, &names))?;
                // Nothing is awaited of the old machines, and nobody has been told of a later epoch from here.
                let (others, gone, returned, rivals, leave, reported, earlier_slots) = Default::default();
                let goal = Goal::Rest;
                let spec = RunSpec {
                    goal,
                    others,
                    gone,
                    returned,
                    rivals,
                    leave,
                    reported,
                    earlier_slots,
                    ..assignment.spec
                };
                let state =
                    FolderState { has_ended: true, last_check: last_check.filter(|it| it.epoch <= newest) };
                Filing { assignment: Assignment { spec, etcd: None, ..assignment }, state }
            }
        };
        // Later epochs are trained again.
        let mut had = self.epochs();
        had.retain(|epoch| *epoch > newest || !damaged.contains(epoch));
        had.insert(0);
        had.extend(folder.stores().iter().flat_map(|(_, path)| store_at(path).list().unwrap_or_default()));
        let commit_log = store.survey(0).commit_log;
        let is_skipped = |epoch: &Epoch| {
            !had.contains(epoch)
                && !damaged.contains(epoch)
                && commit_log.latest().is_some_and(|it| it.keeps(*epoch))
        };
        let skipped = Vec::from_iter(commit_log.since(0).iter().map(|it| it.epoch).filter(is_skipped));
        if !skipped.is_empty() && filing.assignment.subject.id.is_some() {
            warn(format_args!("the backup never had these kept epochs: {}", listed(skipped)));
        }
        filing.assignment.subject.restored = self.newest().map(|it| Restored::new(it, &had));
        folder.write_durably(ASSIGNMENT, &filing).map(|()| newest)
    }

    /// The newest epoch up to `last` that can be gone on from.
    pub(crate) fn newest_good(&self, last: Epoch) -> Result<Epoch> {
        for &epoch in self.epochs().range(..=last).rev() {
            if self.has_good_copy(epoch)? && self.is_of_the_run(epoch)? {
                return Ok(epoch);
            }
        }
        Err(self.has_no_good_copy().into())
    }

    /// Fails if that cannot be told, since only an epoch that is known to be bad is given up.
    pub(crate) fn has_good_copy(&self, epoch: Epoch) -> Result<bool> {
        Reading::of(self.check(epoch, &|| Ok(()))).if_good().map(|it| it.is_some()).with_context(|| {
            format!("epoch {epoch} cannot be restored; try again, or remove the file to go on without it")
        })
    }

    /// The run may have skipped it when it trained that stretch again.
    fn is_of_the_run(&self, epoch: Epoch) -> Result<bool> {
        Ok(self.records_from(epoch)?.first().is_some_and(|it| it.epoch == epoch))
    }

    fn has_no_good_copy(&self) -> Corrupt {
        Corrupt(format!("the backup at {} has no good copy", self.location()))
    }

    /// Returns the newest epoch that it has copied, and those that are damaged.
    fn copy_into(
        &self,
        store: &Store<Folder>,
        is_wanted: impl Fn(Epoch) -> bool,
    ) -> Result<(Epoch, BTreeSet<Epoch>)> {
        let place = Place { run: self.location().into(), join: None };
        let (archive, mut newest, mut damaged) = (Archive::open(&place)?, None, BTreeSet::new());
        disk::create_private(&store.0.root)?;
        for epoch in self.epochs().into_iter().rev().filter(|&epoch| is_wanted(epoch)) {
            let Err(error) = fetch(&place, &archive, epoch, store) else {
                newest = newest.or(Some(epoch));
                continue;
            };
            if !self.has_good_copy(epoch)? || error.is::<Corrupt>() {
                warn(format_args!("the backup's copy of epoch {epoch} is damaged"));
                damaged.insert(epoch);
            } else if self.is_of_the_run(epoch)? {
                return Err(error);
            }
        }
        let newest = newest.with_context(|| self.has_no_good_copy())?;
        let next = store.mend_records(&[])?.next_epoch();
        self.walk_records(next, newest, |page| store.record(page))?;
        ensure!(store.records_from(newest).is_ok(), "the backup has lost the record of epoch {newest}");
        Ok((newest, damaged))
    }
}
