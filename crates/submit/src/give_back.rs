//! The one place where machines are let go, which is only after the run's folder and its backup have all that
//! they keep.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use stratum_archive::{Archive, Collected, Collection, Holder, Place};
use stratum_base::bad_input;
use stratum_base::timeouts::{HEARTBEAT, REPLACE_AFTER, SILENCE};
use stratum_cluster::disk::{self, store_at};
use stratum_cluster::events::{Event, Log};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{DISMISSED, EVENTS, RAY, ROSTER, RunFolder};
use stratum_job::{Job, Launcher};
use stratum_launcher::{Search, release_ray_machines};
use stratum_protocol::{Epoch, Goal, Machine, REDO, listed};

use crate::backup::Backups;
use crate::restore::holdings;
use crate::session::Session;
use crate::{Recovery, User, places};

impl Session<'_> {
    /// Collects the kept epochs as two copies, reads them back, completes the backup, and only then lets real machines go.
    ///
    /// Otherwise the machines are kept. That is a failure if the latest epoch is what they are kept for.
    pub fn give_back_machines(&mut self) -> Result<()> {
        self.give_back(false)
    }

    /// The same. A latest epoch that no machine has does not keep them if it `is_to_be_redone`.
    fn give_back(&mut self, is_to_be_redone: bool) -> Result<()> {
        let launcher = self.assignment().subject.job.cluster.launcher;
        if launcher == Launcher::Local {
            return Ok(());
        }
        let fate = match launcher {
            Launcher::Slurm => "the saved epochs stay in the machines' mirrors",
            _ => "the machines are left running, with the saved epochs",
        };
        let again =
            "run `stratum train` with the run's job again, and stop it with Ctrl-C if it is not to go on";
        let unread = if launcher == Launcher::Ray { self.look_for_later_epochs()? } else { Vec::new() };
        let collected = self.collect(launcher);
        self.complete_backup()?;
        ensure!(
            unread.is_empty(),
            "{fate}: later epochs may have been saved on {}. When those answer, {again}. If they are gone for good, add \
             `--gone {}`",
            listed(&unread),
            unread.join(",")
        );
        let Collected { latest, missing, awaited, .. } = match collected {
            Ok(collected) => collected,
            Err(error) => bail!("{fate}: {error:#}. Once that is mended, {again}"),
        };
        let epochs = listed(&missing);
        let lacks_latest = missing.last().is_some_and(|&last| latest.is_none_or(|it| it.epoch == last));
        if !awaited.is_empty() {
            let names = Vec::from_iter(awaited.iter().map(|machine| machine.as_str())).join(",");
            let why = format!(
                "{fate}: no good copy of these epochs could be had: {epochs}. One may be on {}. When that answers, \
                 {again}",
                listed(&awaited)
            );
            if lacks_latest {
                bail!(why);
            }
            self.user.warn(format!("{why}. To give those epochs up, add `--gone {names}`"));
            return Ok(());
        } else if lacks_latest {
            ensure!(
                is_to_be_redone,
                "{fate}: no machine has a good copy of these epochs: {epochs}. To go on without them, run `stratum train {REDO}`"
            );
        } else if !missing.is_empty() {
            self.user
                .warn(format_args!("no machine that answers has a copy of these older epochs: {epochs}"));
        }
        // A machine whose agent is told to end is given back too, and `verify` does not miss it.
        let ends_agents = self.statuses.values().any(|status| status.exits_when_done);
        if launcher == Launcher::Ray || (launcher == Launcher::Manual && ends_agents) {
            self.files.flush()?;
            self.folder.write_durably(DISMISSED, &self.folder.assignment()?.map(|it| it.spec.id))?;
            // Nobody should look for the run on those machines from here on, even if this command is cut short.
            self.retire_etcd()?;
        }
        if launcher == Launcher::Ray {
            self.forget_roster()?;
            disk::remove(&self.folder.path(RAY))?;
        }
        self.done = true;
        self.linger(2 * HEARTBEAT, |session| session.statuses.is_empty())
    }

    /// Returns once the backup that this command keeps, if any, is whole, or has failed and said so.
    pub fn complete_backup(&mut self) -> Result<()> {
        let (Some(backups), user) = (self.backups.take(), self.user) else { return Ok(()) };
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| backups.finish(user, || {}));
            while !thread.is_finished() {
                self.pump()?;
            }
            Ok(())
        })
    }

    /// As [`Self::give_back_machines`], for a command whose own outcome must not be hidden by trouble here.
    pub fn try_to_give_back_machines(&mut self) {
        self.give_back_machines().unwrap_or_else(|error| self.user.warn(format!("{error:#}")));
    }

    /// Stops the machines of the `earlier` job, which the user's `job` cannot go on with. Returns whether they have the run.
    fn stop_earlier(
        &mut self,
        earlier: &Job,
        job: &Job,
        recovery: &Recovery,
        patience: Duration,
    ) -> Result<bool> {
        self.given_up.clone_from(&recovery.gone);
        let found = self.find_cluster(earlier, false)?.assignment;
        let leaves_ray = self.is_farewell && earlier.cluster.launcher == Launcher::Ray;
        let filed = self.folder.assignment()?.filter(|_| leaves_ray);
        let are_new = found.is_none();
        let Some(mut theirs) = found.or(filed) else { return Ok(false) };
        places::relocate(&mut theirs, earlier);
        self.readdress(&mut theirs);
        if leaves_ray {
            // Ray may have given the run other hosts, and no later command looks at what the former ones have.
            self.check_gone(&[&theirs])?;
            self.losses.gone.extend(recovery.gone.iter().map(|name| name.as_str().into()));
            self.restore(&theirs.spec)?;
        }
        if !are_new {
            self.follow(theirs)?;
            self.rest(patience)?;
        } else if holdings(&self.statuses).1 == 0 && self.folder.announced()? == 0 {
            return Ok(false);
        } else {
            theirs.spec.goal = Goal::Rest;
            self.issue(theirs)?;
            self.file_assignment();
            self.await_rest(patience)?;
        }
        // A backup that the run goes back to has more than they do.
        if job.training.backup == earlier.training.backup && !recovery.redo_lost {
            self.backups = Backups::start(&self.folder, job)?;
        }
        Ok(true)
    }

    fn collect(&mut self, launcher: Launcher) -> Result<Collected> {
        let named = self.given_up.iter().map(|name| Machine::from(name.as_str()));
        let lost = BTreeSet::from_iter(named.chain(self.losses.gone.iter().cloned()));
        // A Slurm machine has nothing that its mirror lacks, and cannot be kept.
        let is_asked = |name: &_| match launcher {
            Launcher::Slurm => self.statuses.contains_key(name),
            _ => !lost.contains(name) || self.statuses.contains_key(name),
        };
        let roster = self.roster();
        let agents = roster.contacts().iter().filter(|(name, _)| is_asked(name));
        let agents = agents.map(|(name, it)| (name.clone(), Holder::Agent(self.client.to(name), it.address)));
        let heartbeats = self.statuses.values().map(|status| &status.heartbeat);
        let theirs = heartbeats.flat_map(|it| it.saved.into_iter().chain(it.stored.synced.checked_sub(1)));
        let collection = Collection {
            folder: self.folder.clone(),
            agents: BTreeMap::from_iter(agents),
            commit_log: self.monitor.as_ref().map(|it| it.commit_log().clone()).unwrap_or_default(),
            at_least: theirs.fold(self.folder.announced()?, Epoch::max),
            never_had: self.assignment().subject.never_had(),
            restored: self.assignment().subject.restored.clone(),
        };
        let (former_hosts, gone) = (self.former_hosts(), self.given_up.clone());
        let thread = background("collect", move || -> Result<_> {
            let run = || -> Result<_> {
                let mut collected = collection.run()?;
                collected.awaited.retain(|machine| !lost.contains(machine));
                Ok(collected)
            };
            let first = run()?;
            let search = Search::new(&first.epochs, first.latest.as_ref(), gone.clone());
            let absent = if first.missing.is_empty() { None } else { former_hosts.search(search) };
            let Some(absent) = absent else { return Ok(first) };
            let mut second = run()?;
            if !second.missing.is_empty() {
                second.awaited.extend(absent.hosts.iter().map(|host| Machine::from(host.as_str())));
            }
            Ok(second)
        });
        // The user's first Ctrl-C is what has led here, so it is not heeded. A second ends the process.
        while !thread.is_finished() {
            self.pump()?;
        }
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

/// Before a run moves to another launcher, or another `scratch` under Ray: stops the machines that it has, collects from them, and lets them go.
pub fn leave_earlier_machines(folder: &RunFolder, job: &Job, recovery: &Recovery, user: &User) -> Result<()> {
    let Some(assignment) = folder.assignment()? else { return Ok(()) };
    let (id, earlier) = (assignment.spec.id, assignment.subject.job.clone());
    let launcher = earlier.cluster.launcher;
    // Ray's machines keep the folder that they began with, and former hosts are searched only in the job's.
    let moves_scratch = [launcher, job.cluster.launcher] == [Launcher::Ray; 2]
        && earlier.cluster.scratch != job.cluster.scratch;
    if (launcher == job.cluster.launcher && !moves_scratch) || !launcher.outlives_the_command() {
        return Ok(());
    }
    // Ray can start agents in the earlier `scratch` of any host that is left, unless the user has no hope of any.
    let words = [recovery.redo_lost, !recovery.gone.is_empty()];
    let is_given_up = if moves_scratch { words == [true; 2] } else { words.contains(&true) };
    let has_machines = [ROSTER, RAY].iter().any(|it| folder.path(it).exists());
    if let Some(scratch) =
        earlier.cluster.scratch.as_ref().filter(|_| moves_scratch && has_machines && !is_given_up)
        && places::noted(&earlier, folder).cluster.scratch.is_none()
    {
        bad_input!(
            "the run's folder says that its machines have their epochs in {}. If you trust that, run the job with that \
             `scratch` once, and then change it",
            scratch.display()
        );
    }
    if !folder.path(ROSTER).exists() {
        if launcher == Launcher::Ray && folder.read(DISMISSED).unwrap_or_default() == Some(id) {
            // A command was cut short after it had collected all, and before Ray had its machines back.
            if let Err(error) = release_ray_machines(&earlier.cluster, folder) {
                user.warn(format!("Ray may still hold machines that the run no longer needs: {error:#}"));
            }
        } else if launcher == Launcher::Ray && folder.path(RAY).exists() && !is_given_up {
            // They were never given back, and Ray knows where they are.
            say_farewell(folder, &earlier, job, recovery, user)?;
        }
        return Ok(());
    }
    let archive = Archive::open(&Place { run: folder.0.clone(), join: None })?;
    let is_gone = archive.silent.iter().all(|machine| recovery.gone.contains(&machine.to_string()));
    let silent = Vec::from_iter(archive.silent.iter().map(|machine| machine.as_str())).join(",");
    let (saved, is_remote) = (archive.saved.epoch(), archive.is_remote());
    let mut lacking = if is_remote || saved == 0 { Vec::new() } else { uncollected(folder, saved) };
    lacking.retain(|&epoch| !assignment.subject.has_given_up(epoch));
    let obstacle = if lacking.contains(&saved) {
        Some((format!("saved epoch {saved} is only on them, and none of them answers"), REDO.into()))
    } else if !lacking.is_empty() && !is_gone {
        let why =
            format!("these kept epochs are only on them, and none of them answers: {}", listed(&lacking));
        Some((why, format!("--gone {silent}")))
    } else {
        (!archive.saved.is_latest() && !is_gone).then(|| (archive.doubt(), format!("--gone {silent}")))
    };
    match obstacle.filter(|_| !recovery.redo_lost) {
        _ if moves_scratch && (is_remote || !is_given_up) => {
            say_farewell(folder, &earlier, job, recovery, user)
        }
        // The roster stays, so the new machines wait for the old ones as for any of their own.
        Some(_) if !is_remote && job.cluster.launcher.outlives_the_command() => Ok(()),
        Some((why, flag)) => bad_input!(
            "the run cannot leave the machines of its earlier launcher: {why}. Start their agents, or run the job as \
             it was and stop it with Ctrl-C. Only if they are gone for good, add `{flag}`"
        ),
        None if is_remote => say_farewell(folder, &earlier, job, recovery, user),
        None => folder.remove(ROSTER),
    }
}

/// The kept epochs that a run could not be given from its folder. It takes a record to go on from a copy.
fn uncollected(folder: &RunFolder, saved: Epoch) -> Vec<Epoch> {
    let contents = Vec::from_iter(folder.stores().iter().map(|(_, path)| store_at(path).survey(0)));
    let records = || contents.iter().flat_map(|it| it.commit_log.since(0));
    let held = contents.iter().flat_map(|it| it.copies.keys().copied()).collect();
    let latest = records().find(|it| it.epoch == saved).map(|it| it.clone().checked_up_to(Epoch::MAX));
    latest.map_or(vec![saved], |it| it.keeping().review(records(), &held, &held).lacking)
}

fn say_farewell(
    folder: &RunFolder,
    earlier: &Job,
    job: &Job,
    recovery: &Recovery,
    user: &User,
) -> Result<()> {
    user.note("the job names another launcher or `scratch`, so the run's machines are stopped and collected from first");
    let earlier = &places::distrust(earlier, folder, user);
    let mut session = Session::open(earlier, None, folder.clone(), user)?;
    session.is_farewell = true;
    if session.stop_earlier(earlier, job, recovery, SILENCE)? {
        session.give_back(recovery.redo_lost)?;
        ensure!(
            session.done,
            "the run stays with its earlier machines until all that they keep is collected"
        );
        session.retire_etcd()?;
    }
    session.forget_roster()
}

/// Stops a run that only the earlier build can train, and collects it. This build cannot even read from that one's agents.
pub fn stop_stranded(
    folder: &RunFolder,
    earlier: &Job,
    job: &Job,
    recovery: &Recovery,
    user: &User,
) -> Result<()> {
    user.note("this build cannot train the run on, so it is stopped, and its epochs are collected");
    let earlier = &places::distrust(earlier, folder, user);
    let mut session = Session::open(earlier, None, folder.clone(), user)?;
    // Only for a command with the log does the launcher replace those agents.
    session.log = Some(Log::open(&folder.path(EVENTS))?);
    if session.stop_earlier(earlier, job, recovery, REPLACE_AFTER)? {
        session.close_log(&Event::Stopped { epoch: session.told().epoch })?;
        session.give_back_machines()?;
    }
    Ok(())
}
