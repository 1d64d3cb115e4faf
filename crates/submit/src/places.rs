//! The paths and addresses in a job that comes from a run's folder, and not from the user's own job file.
//!
//! A command that has no job file takes only those of which `stratum train` has left a [`Note`].

use serde::Serialize;
use stratum_archive::backup::find_folder;
use stratum_base::is_url;
use stratum_cluster::assignment::Assignment;
use stratum_cluster::places::{self, BACKUP, DATASET, Note};
use stratum_cluster::run_folder::RunFolder;
use stratum_job::{ClusterSpec, Job};

use crate::User;

/// Leaves out each setting that says where to read, write, listen or call, unless `keeps` its key and its note.
fn sift(job: &mut Job, mut keeps: impl FnMut(&str, Note) -> bool) {
    fn one<T: Serialize>(key: &str, setting: &mut Option<T>, keeps: &mut impl FnMut(&str, Note) -> bool) {
        setting.take_if(|value| !keeps(key, Note::of(key, value)));
    }
    let ClusterSpec { etcd, scratch, listen, tls, .. } = &mut job.cluster;
    one("cluster.etcd", etcd, &mut keeps);
    one("cluster.scratch", scratch, &mut keeps);
    one("cluster.listen", listen, &mut keeps);
    one(BACKUP, &mut job.training.backup, &mut keeps);
    if *tls == Some(false) {
        one("cluster.tls", tls, &mut keeps);
    }
}

/// Notes the places in a job that the user has given.
pub(crate) fn remember(job: &Job, folder: &RunFolder) {
    let mut notes = Vec::from_iter(is_url(&job.dataset).then(|| Note::of(DATASET, &job.dataset)));
    sift(&mut job.clone(), |_, note| {
        notes.push(note);
        true
    });
    places::remember(&notes, folder);
}

/// Whether the dataset of the folder's `job` may be opened. A local one is only compared with the run's fingerprint.
pub(crate) fn may_open_dataset(job: &Job, folder: &RunFolder) -> bool {
    places::may_read(DATASET, &job.dataset, folder)
}

/// The folder's `job` with only its noted places, for a check that comes before the user is told of the others.
pub(crate) fn noted(job: &Job, folder: &RunFolder) -> Job {
    let mut job = job.clone();
    sift(&mut job, |_, note| note.is_known(folder));
    job
}

/// The folder's `job`, without the places that the user is not known to have named. A backup that is seen to be the
/// run's own needs no note.
pub(crate) fn distrust(job: &Job, folder: &RunFolder, user: &User) -> Job {
    let own_backup = find_folder(job, folder);
    let (mut job, mut left_out) = (Job { run: folder.0.clone(), ..job.clone() }, Vec::new());
    job.training.backup.take_if(|_| own_backup.is_some());
    sift(&mut job, |key, note| {
        let is_kept = note.is_known(folder);
        left_out.extend((!is_kept).then(|| format!("`{key}`")));
        is_kept
    });
    if !left_out.is_empty() {
        user.note(format!(
            "these settings are not taken from the run's folder, as you have trained no job with their values here: {}",
            left_out.join(", ")
        ));
    }
    job.training.backup = own_backup.or(job.training.backup);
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
