//! What only a run's folder knows of it. It is filed in `assignment.json`, so that both change at once.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_job::Job;
use stratum_protocol::Epoch;

use crate::assignment::Assignment;
use crate::events::LogState;
use crate::run_folder::{ASSIGNMENT, EVENTS, RunFolder};
use crate::verdicts::{Recomputed, Verdicts};

/// How far the commands that were run in a folder have got.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FolderState {
    /// Whether one saw the machines stop, and none has set them going since.
    pub has_ended: bool,
    /// The latest check that `recompute_every` has made.
    pub last_check: Option<Recomputed>,
}

impl FolderState {
    /// The one migration: an older folder has all this in its log alone. The next command that files an assignment makes it last.
    fn migrate(assignment: Option<&Assignment>, log: &LogState) -> Self {
        let has_ended =
            assignment.is_some_and(|it| it.etcd.is_none() && (log.ending.is_some() || !it.spec.site_etcd));
        Self { has_ended, last_check: log.recomputed }
    }

    /// The epoch of the last check that was made, or 0.
    pub fn checked(self) -> Epoch {
        self.last_check.map_or(0, |verdict| verdict.epoch)
    }

    /// Up to where nothing need be kept for checks. A wrong epoch needs its base, which is the way back.
    pub fn cleared(self) -> Epoch {
        self.last_check.map_or(0, |verdict| if verdict.same { verdict.epoch } else { verdict.base })
    }

    /// The marks on wrong epochs: those that `assignment` carries, and one that it may have yet to.
    pub fn verdicts(self, assignment: Option<&Assignment>) -> Verdicts {
        let mut verdicts = Verdicts::default();
        self.last_check.inspect(|&verdict| _ = verdicts.record(verdict));
        assignment.inspect(|it| verdicts.update(&it.standing().verdicts));
        verdicts
    }
}

/// The contents of `assignment.json`.
#[derive(Serialize)]
pub struct Filing {
    /// What the agents were last given.
    #[serde(flatten)]
    pub assignment: Assignment,
    /// What they are not.
    pub state: FolderState,
}

impl RunFolder {
    /// Its state. A damaged file is an error only where the assignment itself is needed.
    pub fn state(&self) -> Result<FolderState> {
        #[derive(Deserialize)]
        struct Filed {
            state: FolderState,
        }
        if let Ok(Some(Filed { state })) = self.read(ASSIGNMENT) {
            return Ok(state);
        }
        Ok(FolderState::migrate(
            self.assignment().unwrap_or_default().as_ref(),
            &LogState::read(&self.path(EVENTS))?,
        ))
    }

    /// The last epoch that was announced from here. The log is the record of that.
    pub fn announced(&self) -> Result<Epoch> {
        Ok(LogState::read(&self.path(EVENTS))?.told.epoch)
    }

    /// Whether machines of `job` may be at work on the run, with no command to follow them.
    pub fn may_be_training(&self, job: &Job) -> Result<bool> {
        Ok(job.cluster.launcher.outlives_the_command()
            && self.assignment()?.is_some()
            && !self.state()?.has_ended)
    }
}
