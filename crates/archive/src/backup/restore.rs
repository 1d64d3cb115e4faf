//! Filling a run's folder from its backup. It is then as if the run had been stopped and collected at that epoch.

use anyhow::{Context, Result};
use stratum_base::{Corrupt, warn};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::disk::{self, store_at};
use stratum_cluster::run_folder::{ASSIGNMENT, JOB, KEPT, NAMES, RunFolder};
use stratum_cluster::run_state::{Filing, FolderState};
use stratum_protocol::{Epoch, Goal, RunSpec};

use super::{Backup, Description};
use crate::export::fetch;
use crate::{Archive, Place};

impl Backup {
    /// Gives `folder` the epochs that `is_wanted`, and returns the newest of which there was a good copy.
    ///
    /// The assignment comes last, so a folder that has one has all the rest.
    pub fn restore(&self, folder: &RunFolder, is_wanted: impl Fn(Epoch) -> bool) -> Result<Epoch> {
        let Description { mut assignment, last_check, names } = self.description()?;
        assignment.subject.job.run.clone_from(&folder.0);
        let is_new = !folder.path(ASSIGNMENT).exists();
        if is_new {
            folder.write_durably(JOB, &assignment.subject.job)?;
        }
        let (place, store) =
            (Place { run: self.location.clone().into(), join: None }, store_at(folder.path(KEPT)));
        let (archive, mut newest) = (Archive::open(&place)?, None);
        disk::create_private(&store.0.root)?;
        for epoch in self.epochs().into_iter().rev().filter(|&epoch| is_wanted(epoch)) {
            match fetch(&place, &archive, epoch, &store) {
                Err(error) if error.is::<Corrupt>() => {
                    warn(format_args!("the backup's copy of epoch {epoch} is damaged"))
                }
                fetched => newest = newest.or(Some(fetched?.epoch)),
            }
        }
        let newest =
            newest.with_context(|| Corrupt(format!("the backup at {} has no good copy", self.location)))?;
        let mut next = store.mend_records(&[])?.next_epoch();
        while next <= newest {
            let mut page = self.records_from(next)?;
            page.retain(|it| it.epoch <= newest);
            next = page.last().context("the backup has lost a record")?.epoch + 1;
            store.record(&page)?;
        }
        if is_new {
            names.map_or(Ok(()), |names| folder.write_durably(NAMES, &names))?;
            // Nothing is awaited of the old machines, and nobody has been told of a later epoch from here.
            let (others, gone, rivals, leave, reported, earlier_slots) = Default::default();
            let spec = RunSpec {
                goal: Goal::Rest,
                others,
                gone,
                rivals,
                leave,
                reported,
                earlier_slots,
                ..assignment.spec
            };
            let state =
                FolderState { has_ended: true, last_check: last_check.filter(|it| it.epoch <= newest) };
            folder.write_durably(
                ASSIGNMENT,
                &Filing { assignment: Assignment { spec, etcd: None, ..assignment }, state },
            )?;
        }
        Ok(newest)
    }
}
