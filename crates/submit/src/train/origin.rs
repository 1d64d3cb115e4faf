//! Which run a job is of: the one in its folder, a new one, or one that goes on `--from` another.

use std::path::Path;

use anyhow::{Context, Result};
use stratum_archive::{Archive, Place, Predecessor, Which, record_of};
use stratum_base::{BadInput, bad_input};
use stratum_cluster::arithmetic::Arithmetic;
use stratum_cluster::assignment::{Inherited, Subject};
use stratum_cluster::disk::{self, store_at};
use stratum_cluster::events::LogState;
use stratum_cluster::run_folder::{
    CREDENTIALS, EVENTS, JOB, KEPT, REFERENCE_MACHINE, ROSTER, RunFolder, SALVAGED,
};
use stratum_graph::Dataset;
use stratum_job::{Job, Launcher};
use stratum_protocol::backup::Restored;
use stratum_protocol::store::Disk;
use stratum_wire::Credentials;

use super::old_run::OldRun;
use super::old_split::OldSplit;
use crate::backup::check_names_of;
use crate::names::record_names;

/// The run to go on from, its epoch, and where its split is.
pub type Outset<'a> = (&'a Path, Which, &'a OldSplit);

/// Fails unless the folder is free, or the run in it is this job's.
pub fn check_folder(folder: &RunFolder, subject: &Subject) -> Result<()> {
    folder.check_is_ours()?;
    if folder.machine(REFERENCE_MACHINE).exists() {
        bad_input!("{} holds a reference's results; name another `run`", folder.0.display());
    }
    let Some(earlier) = folder.subject()? else { return Ok(()) };
    check_is_no_copy(folder, &earlier.job, &subject.job)?;
    folder.check_is_one_run(&LogState::read(&folder.path(EVENTS))?, &earlier)?;
    // Under Slurm the epochs are taken over before the job is planned. One that was refused then binds no other.
    let is_unbegun = earlier.job.cluster.launcher == Launcher::Slurm
        && folder.assignment()?.is_none()
        && folder.announced()? == 0;
    if is_unbegun { subject.check_goes_on_from(&earlier, &folder.0) } else { subject.check_resumes(&earlier) }
}

/// Machines and a site's etcd know a run by its credentials. So with those, a copy of a folder would meet the original's
/// epochs, even under Slurm, whose hosts keep their stores. Each would then give up its own for the other's later ones.
pub fn check_is_no_copy(folder: &RunFolder, earlier: &Job, job: &Job) -> Result<()> {
    let shares = |job: &Job| job.cluster.launcher != Launcher::Local || job.cluster.etcd.is_some();
    if (shares(job) || folder.path(ROSTER).try_exists()?) && is_copy(folder, earlier) {
        bad_input!(
            "{} is a copy of the run in {}, and would use that one's machines; remove {} to make it a run of its own",
            folder.0.display(),
            earlier.run.display(),
            folder.path(CREDENTIALS).display()
        );
    }
    Ok(())
}

/// Whether `folder` has the credentials of another, which its `earlier` job names.
pub fn is_copy(folder: &RunFolder, earlier: &Job) -> bool {
    let original = RunFolder(earlier.run.clone());
    let keys = |of: &RunFolder| Credentials::load(&of.path(CREDENTIALS)).ok().map(|it| it.id());
    keys(folder).is_some_and(|ours| Some(ours) == keys(&original)) && !folder.is_at(&original.0)
}

/// The `old` run, unless `subject` cannot go on from that `epoch` with this `dataset`.
pub fn predecessor((old, epoch, split): Outset, subject: &Subject, dataset: &Dataset) -> Result<Predecessor> {
    let mut predecessor = Predecessor::open(old, epoch, subject)?;
    if let Some(theirs) = predecessor.old() {
        match (OldRun { path: old, subject: theirs, origin: predecessor.origin(), split })
            .growth(subject, dataset)?
        {
            None => subject.check_goes_on_from(theirs, old)?,
            growth => predecessor.growth = growth,
        }
    }
    if predecessor.growth.is_none() {
        check_names_of(predecessor.names()?, dataset, &RunFolder(old.into()))?;
    }
    Ok(predecessor)
}

/// Gives the locked `folder` the epochs of the `old` run, all at once. Returns its subject with them, and what to tell.
pub fn inherit(
    outset @ (old, ..): Outset,
    folder: &RunFolder,
    subject: &Subject,
    dataset: &Dataset,
) -> Result<(Subject, String)> {
    let mut predecessor = predecessor(outset, subject, dataset)?;
    let id = subject.id.as_ref().context("the run has no id")?;
    folder.write_durably(JOB, &subject.job)?;
    let (draft, home) = (format!(".weights-{}", id.run), store_at(&folder.0).0);
    let store = store_at(folder.path(&draft));
    let mut fill = || {
        // A command that was killed has left its draft.
        home.remove(&draft)?;
        disk::create_private(&store.0.root)?;
        predecessor.copy_into(&store, |_| {})?;
        let inherited = predecessor.inherited();
        // As after a restore, the run does not miss what the old one no longer had.
        let restored = Some(Restored::new(inherited.epoch, &(&store.list()? | &[0].into())));
        let subject = Subject { inherited: Some(inherited), restored, ..subject.clone() };
        store.save(SALVAGED, &subject)?;
        record_names(folder, dataset)?;
        home.rename(&draft, KEPT).and_then(|()| home.sync(""))?;
        anyhow::Ok(subject)
    };
    let subject = fill().inspect_err(|_| _ = home.remove(&draft))?;
    let mut news = format!("the run goes on after epoch {} of {}", subject.inherited_epoch(), old.display());
    if predecessor.growth.is_some() {
        news +=
            ". It has another dataset, so what is new there was drawn, and the best epoch is sought afresh";
    }
    Ok((subject, news))
}

/// Whether epochs were `inherited` from `old`, which may have been moved or removed since.
pub fn came_from(inherited: &Inherited, old: &Path) -> bool {
    let place = Place { run: std::path::absolute(old).unwrap_or(old.into()), join: None };
    match record_of(&place, inherited.epoch) {
        Ok(found) => found.weights_sha256 == inherited.weights_sha256,
        // A run is there, which has not saved that epoch.
        Err(error) if error.is::<BadInput>() && Archive::open(&place).is_ok() => false,
        Err(_) => Path::new(&inherited.run) == place.run,
    }
}

/// Fails unless the run began from `old`, and from that `epoch` if it has a number. The latest and the best may have changed.
pub fn check_began_from((old, epoch): (&Path, Which), folder: &RunFolder, subject: &Subject) -> Result<()> {
    if let (Which::Number(named), Some(Inherited { epoch, .. })) = (epoch, &subject.inherited)
        && named != *epoch
    {
        bad_input!(
            "the run in {} has begun already, from epoch {epoch} and not {named}; name a new `run`, or leave out --epoch to \
             resume it",
            folder.0.display()
        );
    }
    let did = match &subject.inherited {
        Some(inherited) => came_from(inherited, old),
        // Earlier builds did not say from where.
        None => folder.path(KEPT).join(SALVAGED).try_exists()?,
    };
    if !did {
        bad_input!(
            "the run in {} has begun already, and not from the one that is in {} now; name a new `run`, or leave out \
             --from to resume it",
            folder.0.display(),
            old.display()
        );
    }
    Ok(())
}

/// The job of a run that is left on Ray's machines, if this build cannot train it on. No Ctrl-C could ever stop that.
pub fn stranded_job(folder: &RunFolder) -> Option<Job> {
    let earlier = folder.subject().ok()??;
    let is_left_on_ray = earlier.job.cluster.launcher == Launcher::Ray
        && folder.may_be_training(&earlier.job).ok()?
        && check_is_no_copy(folder, &earlier.job, &earlier.job).is_ok();
    (is_left_on_ray && Arithmetic::of(&earlier).require_same(&earlier, &folder.0).is_err())
        .then_some(earlier.job)
}
