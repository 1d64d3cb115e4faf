//! The user's note of the folder that last set a run's machines to train.
//!
//! A folder that has attached to the machines cannot tell the earlier one so, as no command writes into another's folder.
//! With the machines away, that one would pass for whole. Both can reach the user's home, if they are on one account.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use stratum_base::private;
use stratum_base::timeouts::PROMPT;
use stratum_cluster::assignment::Assignment;
use stratum_cluster::places::{digest, in_state_home};
use stratum_cluster::process::within;
use stratum_cluster::run_folder::{CREDENTIALS, RunFolder};
use stratum_protocol::AssignmentId;
use stratum_wire::Credentials;

use crate::backup::Outdated;

const NOTES: &str = "trainers";

#[derive(Serialize, Deserialize)]
struct Trainer {
    folder: PathBuf,
    assignment: AssignmentId,
}

/// A copy of a folder has its run's id, and becomes a run of its own by getting other credentials.
fn name_of_note(folder: &RunFolder) -> Option<String> {
    let credentials = Credentials::load(&folder.path(CREDENTIALS)).ok()?;
    Some(digest(&(credentials.id(), folder.run_id().ok()??.writer)))
}

/// Notes that `folder` has issued an `assignment` to train. A failure only leaves other folders unaware.
pub fn note_trainer(folder: &RunFolder, assignment: AssignmentId) {
    let folder = folder.clone();
    within(PROMPT, move || {
        let notes = in_state_home(NOTES).filter(|it| private::create(it).is_ok())?;
        let path = notes.join(name_of_note(&folder)?);
        std::fs::write(path, serde_json::to_vec(&Trainer { folder: folder.0, assignment }).ok()?).ok()
    });
}

/// Says so if another folder has set the machines to train since the `newest` assignment that `folder` knows of.
pub(crate) fn shows_outdated(folder: &RunFolder, newest: &Assignment) -> Option<Outdated> {
    let (folder, id, job) = (folder.clone(), newest.spec.id, newest.subject.job.clone());
    job.cluster.launcher.outlives_the_command().then_some(())?;
    within(PROMPT, move || {
        let notes = in_state_home(NOTES).filter(|it| private::check_owner(it).is_ok())?;
        let last: Trainer =
            serde_json::from_slice(&std::fs::read(notes.join(name_of_note(&folder)?)).ok()?).ok()?;
        let is_a_copy = || job.run.exists() && !folder.is_at(&job.run);
        (last.assignment > id && !folder.is_at(&last.folder) && !is_a_copy()).then(|| {
            let why = format!(
                "the run has since gone on from {}. Name that folder, or start the machines' agents",
                last.folder.display()
            );
            Outdated { why, verdicts: Default::default() }
        })
    })?
}
