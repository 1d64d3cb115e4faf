//! The paths and addresses in a job that comes from a run's folder, and not from the user's own job file.
//!
//! Anybody may have made that folder, and nothing in it can prove otherwise. So `stratum train` notes in the user's home
//! which places their job file names, and a command that has no job file takes those alone.

use std::path::PathBuf;

use serde::Serialize;
use sha2::{Digest, Sha256};
use stratum_base::{is_url, private};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::run_folder::{RunFolder, is_in_place};
use stratum_job::{ClusterSpec, Job};

use crate::User;

const DATASET: &str = "dataset";
const ETCD: &str = "cluster.etcd";

/// Leaves out each setting that says where to read, write, listen or call, unless `keeps` its key and its note.
fn sift(job: &mut Job, mut keeps: impl FnMut(&'static str, Option<PathBuf>) -> bool) {
    fn one<T: Serialize>(
        key: &'static str,
        setting: &mut Option<T>,
        keeps: &mut impl FnMut(&'static str, Option<PathBuf>) -> bool,
    ) {
        setting.take_if(|value| !keeps(key, note_of(key, value)));
    }
    let ClusterSpec { etcd, scratch, listen, tls, .. } = &mut job.cluster;
    one(ETCD, etcd, &mut keeps);
    one("cluster.scratch", scratch, &mut keeps);
    one("cluster.listen", listen, &mut keeps);
    one("training.backup", &mut job.training.backup, &mut keeps);
    if *tls == Some(false) {
        one("cluster.tls", tls, &mut keeps);
    }
}

/// The empty file which says that this user has given a setting this value.
fn note_of(key: &str, value: &impl Serialize) -> Option<PathBuf> {
    let named = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from);
    let mut states = named.into_iter().chain(std::env::home_dir().map(|home| home.join(".local/state")));
    let digest = Sha256::digest(serde_json::to_vec(&(key, value)).ok()?);
    Some(states.find(|it| it.is_absolute())?.join(format!("stratum/places/{digest:x}")))
}

fn is_noted(note: Option<PathBuf>) -> bool {
    note.is_some_and(|note| note.exists() && private::check_owner(&note.with_file_name("")).is_ok())
}

/// Notes the places in a job that the user has given. A home that takes no files only makes later commands warier.
pub fn remember_places(job: &Job) {
    let write = |note: Option<PathBuf>| {
        note.is_some_and(|it| {
            private::create(&it.with_file_name("")).and_then(|()| std::fs::write(it, "")).is_ok()
        })
    };
    write(note_of(DATASET, &job.dataset).filter(|_| is_url(&job.dataset)));
    sift(&mut job.clone(), |_, note| write(note));
}

/// Whether the dataset of the folder's `job` may be opened. A local one is only compared with the run's fingerprint.
pub(crate) fn may_open_dataset(job: &Job, folder: &RunFolder) -> bool {
    !is_url(&job.dataset) || is_in_place(&job.run, &folder.0) || is_noted(note_of(DATASET, &job.dataset))
}

/// The folder's `job`, without the places that the user is not known to have named.
///
/// A run that is in place may be older than the notes, or have been trained under another home. It keeps all but its
/// etcd, which is sent the contents of files, and for which the bundled one can stand in.
pub(crate) fn distrust(job: &Job, folder: &RunFolder, user: &User) -> Job {
    let (is_in_place, mut left_out) = (is_in_place(&job.run, &folder.0), Vec::new());
    let mut job = Job { run: folder.0.clone(), ..job.clone() };
    sift(&mut job, |key, note| {
        let is_kept = (is_in_place && key != ETCD) || is_noted(note);
        left_out.extend((!is_kept).then(|| format!("`{key}`")));
        is_kept
    });
    if !left_out.is_empty() {
        user.note(format!(
            "these settings are not taken from the run's folder, as you have trained no job with their values here: {}",
            left_out.join(", ")
        ));
    }
    job
}

/// Gives an assignment the places of a [distrusted](distrust) `job`. The agents that a folder names are no better than it is.
pub(crate) fn relocate(assignment: &mut Assignment, job: &Job) {
    let ClusterSpec { etcd, scratch, listen, tls, .. } = job.cluster.clone();
    let theirs = &mut assignment.subject.job;
    assignment.spec.site_etcd = etcd.is_some();
    theirs.cluster = ClusterSpec { etcd, scratch, listen, tls, ..theirs.cluster.clone() };
    (theirs.run, theirs.dataset) = (job.run.clone(), job.dataset.clone());
    theirs.training.backup.clone_from(&job.training.backup);
}
