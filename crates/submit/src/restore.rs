//! Handing the machines what the run's folder has and they lack.
//!
//! A resumed run may have none of its earlier machines, fewer of them, or those of another launcher. So before its first
//! assignment, and in every stall, the submitter looks through the stores in the run's folder for kept epochs that no
//! machine has, and has one machine fetch each, or each machine a share of one that is spread.
//! The coordinator makes the second copy, as after any loss.
//!
//! It goes in rounds. Each reads the copies afresh and chooses other machines, so no passing error is final.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::thread::JoinHandle;

use anyhow::Result;
use stratum_archive::{Holder, complete_local_shards, records_from};
use stratum_base::timeouts::{SILENCE, STORE_SCAN};
use stratum_cluster::assignment::training;
use stratum_cluster::disk::store_at;
use stratum_cluster::etcd::SUBMITTER;
use stratum_cluster::net::Status;
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{MACHINES, RAY, RunFolder};
use stratum_job::{Job, Launcher};
use stratum_launcher::{Absent, FormerHosts, Search};
use stratum_protocol::agent::{Inheritance, Wanted};
use stratum_protocol::backup::asked_for;
use stratum_protocol::store::is_verdict;
use stratum_protocol::{
    AssignmentId, Cause, Epoch, Goal, Machine, Phase, Pieces, Record, Remedy, RunSpec, Share, Source, Stall,
    Time, listed,
};

use crate::bequest::Bequest;
use crate::session::Session;
use crate::watched::Watched;

/// For so many rounds a start also waits for the epochs that it does not need.
const ROUNDS_FOR_ALL: u32 = 3;

/// The fewest hosts with which the bundled etcd goes on unattended.
const LEAST_QUORUM: usize = 2;

/// What the run's folder has to give.
#[derive(Clone, Default)]
pub struct Estate {
    stores: Vec<Holder>,
    /// The epoch after the folder's last record.
    known: Epoch,
    /// The epochs that no machine has, or that they have only in part.
    copies: BTreeMap<Epoch, Bequest>,
    /// The epoch that the machines are to start from, if any is saved.
    needed: Option<Epoch>,
    latest: Option<Record>,
    /// What could not be read, and so may have the `needed` epoch, if nothing else does.
    awaited: Vec<String>,
    /// Whether those are hosts that may have saved later epochs than anybody here knows of.
    is_blind: bool,
    /// Whether they are all hosts, which can be named as gone.
    awaits_hosts: bool,
}

impl Estate {
    /// The answer to a machine that inherits, unless it asks for something that is not on offer.
    pub fn answer(&self, wanted: Wanted) -> Option<io::Result<Vec<u8>>> {
        match wanted {
            Wanted::Records(epoch) => {
                let last = || Some(vec![self.latest.clone().filter(|latest| latest.epoch >= epoch)?]);
                Some(Ok(serde_json::to_vec(&records_from(&self.stores, epoch).or_else(last)?).ok()?))
            }
            Wanted::Manifest(epoch) | Wanted::StoredShard(epoch, ..) => {
                self.copies.get(&epoch)?.answer(wanted)
            }
            _ => None,
        }
    }
}

/// The state of the rounds.
#[derive(Default)]
pub struct Restorer {
    /// The machines that are to have slots, and what they are to do, while a start waits for this.
    starting: Option<RunSpec>,
    /// Whether a start has.
    has_run: bool,
    /// Whether one has waited to the end.
    has_started: bool,
    /// Whether any machine has known the latest epoch since the command began.
    had_witness: bool,
    /// Whether the machines of an earlier command were never given back, and may have more than anybody here knows.
    pub is_unsettled: bool,
    /// That command's assignment. A machine that has not heard of it speaks from an old disk.
    filed: AssignmentId,
    has_emulated_machines: bool,
    /// The job's `keep_epochs`, which is what the machines' disks are planned for.
    keep: Option<u64>,
    looking: Option<JoinHandle<Estate>>,
    rounds: u32,
    due: Time,
    /// What the latest round found, and what each machine is to fetch of it.
    estate: Option<Estate>,
    orders: BTreeMap<Machine, Inheritance>,
    /// Whether the needed epoch has been offered since the last start.
    has_offered_needed: bool,
    last_news: Option<Stall>,
}

impl Restorer {
    pub fn new(job: &Job, is_unsettled: bool, filed: AssignmentId) -> Self {
        let has_emulated_machines = job.cluster.launcher == Launcher::Local;
        Self { is_unsettled, filed, has_emulated_machines, keep: training(job).keep, ..Self::default() }
    }

    /// Whether a start waits for a host or a disk that may have its epoch, which has been told as a stall.
    pub fn is_held_up(&self) -> bool {
        self.starting.is_some() && self.estate.as_ref().is_some_and(|it| !it.awaited.is_empty())
    }

    /// What `machine` is to fetch from the submitter.
    pub fn order_for(&self, machine: &Machine) -> Option<Inheritance> {
        self.orders.get(machine).cloned()
    }
}

impl Session<'_> {
    /// Before the command's first assignment, waits until the machines have all that the run's folder can give.
    pub fn restore_once(&mut self, spec: &RunSpec) -> Result<()> {
        if spec.goal != Goal::Rest && !self.restorer.has_run {
            self.restore(spec)?;
        }
        Ok(())
    }

    /// The same once the machines have failed for lack of an epoch. Returns whether it has come from the folder since the
    /// last start.
    pub fn restore_lost(&mut self, spec: &RunSpec) -> Result<bool> {
        // A machine tells the coordinator of a bad copy first. Until it has heard the verdict, its status may still list that.
        let failed = self.assignment_id();
        let is_fresh = |Status { heartbeat: it, .. }: &Status| {
            it.assignment >= failed && it.run.as_ref().is_some_and(|run| run.phase == Phase::Failed)
        };
        self.linger(SILENCE, |session| {
            session.statuses.values().all(is_fresh) || session.user.has_interrupted()
        })?;
        self.restore(spec)
    }

    /// The same at any time.
    pub fn restore(&mut self, spec: &RunSpec) -> Result<bool> {
        let restorer = &mut self.restorer;
        (restorer.starting, restorer.has_run) = (Some(spec.clone()), true);
        (restorer.looking, restorer.estate, restorer.rounds, restorer.due) = Default::default();
        while !self.is_restored() {
            self.heed_user()?;
            self.pump()?;
        }
        (self.restorer.starting, self.restorer.has_started) = (None, true);
        Ok(std::mem::take(&mut self.restorer.has_offered_needed))
    }

    /// For machines that an earlier command has left, and that this one has only followed or stopped: reads the former
    /// hosts as a start would have. Returns those that are away, if they may have trained on unseen.
    pub fn look_for_later_epochs(&mut self) -> Result<Vec<String>> {
        if !self.restorer.is_unsettled || self.restorer.has_started {
            return Ok(Vec::new());
        }
        let (held, synced) = holdings(&self.statuses);
        let rival_size = (!self.restorer.had_witness).then(|| self.assignment().spec.least_machines());
        let inquiry = Inquiry { is_unsettled: true, rival_size, ..self.inquiry(held, synced) };
        let thread = background("restore", move || inquiry.look());
        // The user's Ctrl-C may be what has led here.
        while !thread.is_finished() {
            self.pump()?;
        }
        let estate = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        Ok(if estate.is_blind { estate.awaited } else { Vec::new() })
    }

    /// Whether a machine knows which epoch is the latest.
    fn has_witness(&self) -> bool {
        let mut heartbeats = self.statuses.values().map(|it| &it.heartbeat);
        heartbeats.any(|it| it.is_well_led() && it.assignment >= self.restorer.filed)
    }

    /// Starts again if the epoch that the machines have lost can be had from the run's folder, and tells whether so.
    pub fn go_on_from_folder(&mut self) -> Result<bool> {
        let mut again = self.as_placed();
        let is_restored = self.restore_lost(&again.spec)?;
        if is_restored {
            self.name_others(&mut again);
            self.issue(again)?;
            self.file_assignment();
        }
        Ok(is_restored)
    }

    fn is_restored(&self) -> bool {
        let Some(estate) = &self.restorer.estate else { return false };
        let (held, synced) = holdings(&self.statuses);
        let is_awaited = |epoch: &Epoch| {
            !held.contains(epoch) && (self.restorer.rounds <= ROUNDS_FOR_ALL || Some(*epoch) == estate.needed)
        };
        let lacks = estate.is_blind || estate.needed.is_some_and(|it| !held.contains(&it) || it >= synced);
        let may_come = lacks && !estate.awaited.is_empty();
        synced >= estate.known && !estate.copies.keys().any(is_awaited) && (!may_come || self.may_go_back())
    }

    /// Starts a round if one is due, and gives the orders that come of it. It never waits.
    pub(super) fn serve_restorer(&mut self) {
        let now = self.clock.now();
        if let Some(thread) = self.restorer.looking.take_if(|thread| thread.is_finished()) {
            let estate = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            self.restorer.due = now + STORE_SCAN.min(SILENCE * (1 << self.restorer.rounds.min(8)));
            self.restorer.rounds += 1;
            self.bequeath(estate);
        }
        let (held, synced) = holdings(&self.statuses);
        self.restorer.had_witness |= synced > 0 && self.has_witness();
        let is_stalled = self.monitor.as_ref().is_some_and(|monitor| monitor.told().stalled);
        let restorer = &mut self.restorer;
        restorer.orders.retain(|_, order| {
            order.epochs.retain(|epoch| !held.contains(epoch));
            !order.epochs.is_empty() || order.known > synced
        });
        if restorer.starting.is_none() && !is_stalled && restorer.orders.is_empty() {
            (restorer.rounds, restorer.due) = Default::default();
        } else if restorer.looking.is_none() && now >= restorer.due && !self.statuses.is_empty() {
            let inquiry = self.inquiry(held, synced);
            self.restorer.looking = Some(background("restore", move || inquiry.look()));
        }
    }

    fn inquiry(&self, held: BTreeSet<Epoch>, synced: Epoch) -> Inquiry {
        let ahead = self.statuses.iter().filter(|(_, it)| it.heartbeat.stored.synced == synced).take(3);
        let ahead = ahead.filter_map(|(name, _)| self.address_of(name).ok());
        let agent = |name: &Machine| {
            Some((name.clone(), Holder::Agent(self.client.to(name), self.address_of(name).ok()?)))
        };
        let goal = self.restorer.starting.as_ref().map(|spec| spec.goal);
        let knows_latest = synced > 0 && self.has_witness();
        let shares = self.statuses.values().flat_map(|it| &it.heartbeat.stored.shares);
        Inquiry {
            folder: self.folder.clone(),
            has_emulated_machines: self.restorer.has_emulated_machines,
            is_unsettled: self.restorer.is_unsettled
                && goal.is_some()
                && (self.restorer.rounds == 0 || !knows_latest),
            rival_size: self
                .restorer
                .starting
                .as_ref()
                .filter(|_| !knows_latest)
                .map(|it| it.least_machines()),
            may_go_back: self.may_go_back(),
            gone: self.given_up.clone(),
            former_hosts: self.former_hosts(),
            latest: self.monitor.as_ref().and_then(|monitor| monitor.commit_log().latest().cloned()),
            ahead: ahead.map(|address| Holder::Agent(self.client.clone(), address)).collect(),
            agents: self.statuses.keys().filter_map(agent).collect(),
            base: if let Some(Goal::Predict(epoch)) = goal { Some(epoch) } else { None },
            keep: self.restorer.keep,
            told: self.log.is_some().then(|| self.told().epoch),
            in_part: shares
                .filter(|(it, _)| !held.contains(it))
                .map(|(&it, share)| (it, share.clone()))
                .collect(),
            held,
            synced,
        }
    }

    /// Deals the epochs out to machines with sound disks, and if possible with slots, since those are waited for.
    fn bequeath(&mut self, estate: Estate) {
        let slots = self.restorer.starting.as_ref().map_or(self.placement(), |spec| spec.machines.clone());
        let sound =
            self.statuses.iter().filter(|(_, it)| it.heartbeat.has_sound_disk()).map(|(name, _)| name);
        let mut heirs = Vec::from_iter(sound.cloned());
        if heirs.iter().any(|heir| slots.contains(heir)) && self.restorer.rounds <= ROUNDS_FOR_ALL {
            heirs.retain(|heir| slots.contains(heir));
        }
        let (held, synced) = holdings(&self.statuses);
        let known = if estate.known > synced { estate.known } else { 0 };
        let restorer = &mut self.restorer;
        restorer.orders.clear();
        let mut turns = heirs.iter().cycle().skip(restorer.rounds as usize - 1);
        // The first turn is for the records alone, which may be all that is lacking.
        let lots =
            estate.copies.iter().rev().flat_map(|(&epoch, it)| {
                it.lots(heirs.len()).into_iter().map(move |share| (Some(epoch), share))
            });
        for (epoch, share) in [(None, None)].into_iter().chain(lots) {
            let Some(heir) = turns.next() else { break };
            let new =
                Inheritance { from: SUBMITTER.into(), known, epochs: Vec::new(), shares: BTreeMap::new() };
            let order = restorer.orders.entry(heir.clone()).or_insert(new);
            order.epochs.extend(epoch);
            order.shares.extend(epoch.zip(share));
        }
        restorer.has_offered_needed |= estate.needed.is_some_and(|it| {
            estate.copies.contains_key(&it) || (held.contains(&it) && (synced..known).contains(&it))
        });
        // A host may just be slow to come back, so no epoch is offered up for its sake.
        let gone = self.given_up.iter().chain(&estate.awaited).map(|host| host.as_str().into()).collect();
        let remedy = if estate.awaits_hosts || estate.is_blind {
            Remedy::GiveUp { gone }
        } else {
            Remedy::RedoLostEpochs
        };
        let of = |reason| Some(Stall::new(Cause::Machine, reason));
        let wait = |what| {
            Some(
                of(format!("{what} out of reach; waiting for {}", listed(&estate.awaited)))?
                    .offering([remedy]),
            )
        };
        let news = match (estate.copies.keys().next_back(), estate.needed) {
            _ if estate.is_blind => wait("the latest saved epoch may be".into()),
            (_, Some(needed)) if !estate.awaited.is_empty() && restorer.starting.is_some() => {
                wait(format!("saved epoch {needed} or a later one is"))
            }
            (Some(_), _) if heirs.is_empty() => {
                of("waiting for a machine whose disk takes the saved epochs".into())
            }
            (Some(newest), _) => {
                of(format!("the machines get saved epochs, up to {newest}, from the run's folder"))
            }
            _ => None,
        };
        restorer.estate = Some(estate.clone());
        if std::mem::replace(&mut restorer.last_news, news.clone()) != news
            && let Some(news) = news
        {
            match self.restorer.is_held_up() && !self.may_go_back() {
                true => self.tell_own_stall(news),
                false => self.user.note(news.to_string()),
            }
        }
        self.offer_estate(estate);
    }
}

/// The epochs that the machines have, in copies or in local shards, and the epoch after the last record that one has synced.
pub(crate) fn holdings(statuses: &BTreeMap<Machine, Status>) -> (BTreeSet<Epoch>, Epoch) {
    let stored = || statuses.values().map(|status| &status.heartbeat.stored);
    let is_whole = |epoch: &Epoch| {
        let local =
            statuses.iter().filter_map(|(name, it)| Some((name, it.heartbeat.stored.local.get(epoch)?)));
        Pieces::best(stored().filter_map(|it| Some(((), it.copy_of(*epoch)?)))).copies() > 0
            || Source::from_local(local).is_some()
    };
    let in_one_piece =
        stored().flat_map(|it| it.copies.iter().filter(|epoch| !it.shares.contains_key(epoch)));
    let mut held = BTreeSet::from_iter(in_one_piece.copied());
    let in_pieces =
        &BTreeSet::from_iter(stored().flat_map(|it| it.local.keys().chain(it.shares.keys()).copied()))
            - &held;
    held.extend(in_pieces.into_iter().filter(is_whole));
    (held, stored().map(|it| it.synced).max().unwrap_or(0))
}

/// One round's look at the folder, which takes any time.
struct Inquiry {
    folder: RunFolder,
    /// If so, `RUN/machines/` is their disks, and is theirs alone to read.
    has_emulated_machines: bool,
    is_unsettled: bool,
    /// How many hosts it takes to have trained on unseen, unless a machine knows that none has.
    rival_size: Option<usize>,
    may_go_back: bool,
    /// The hosts that the user has given up.
    gone: Vec<String>,
    former_hosts: FormerHosts,
    held: BTreeSet<Epoch>,
    /// What the machines have of spread epochs that are not `held` in full.
    in_part: Vec<(Epoch, Share)>,
    synced: Epoch,
    /// The last record that the submitter has, and some machines that have the last of all.
    latest: Option<Record>,
    ahead: Vec<Holder>,
    /// All machines that are heard.
    agents: Vec<(Machine, Holder)>,
    /// The epoch that a pass is to start from.
    base: Option<Epoch>,
    keep: Option<u64>,
    /// The last epoch that the user has been told of, if the command has the log.
    told: Option<Epoch>,
}

impl Inquiry {
    fn look(self) -> Estate {
        let mut estate = self.in_folder();
        let had = |estate: &Estate| &self.held | &estate.copies.keys().copied().collect();
        let mut vital = estate.latest.iter().flat_map(|latest| latest.keeping().bests().chain([0]));
        // A machine gets a copy before its record, and no run starts from the copy alone.
        let has_needed = |estate: &Estate| {
            estate.needed.is_none_or(|it| had(estate).contains(&it) && it < self.synced.max(estate.known))
        };
        let held = had(&estate);
        if (self.is_unsettled || !has_needed(&estate) || vital.any(|epoch| !held.contains(&epoch)))
            && let Some(Absent { hosts: absent, forgotten, .. }) =
                self.former_hosts.search(Search::new(&held, estate.latest.as_ref(), self.gone.clone()))
        {
            estate = self.in_folder();
            // A run that went on unattended may be far beyond the folder, and only those hosts know.
            let has_read_nobody = self.synced == 0 && !self.has_read_a_former_host();
            // Where the list of hosts is not whole, a quorum of etcd is enough, as it may have found others.
            let may_have_recruited =
                forgotten.iter().filter(|host| absent.contains(host)).count() >= LEAST_QUORUM;
            let are_enough = self.rival_size.is_some_and(|size| absent.len() >= size || may_have_recruited);
            let is_blind = self.is_unsettled && (has_read_nobody || are_enough);
            if is_blind && !absent.is_empty() && !self.may_go_back {
                return Estate { needed: estate.needed, awaited: absent, is_blind, ..Estate::default() };
            }
            estate.awaits_hosts = estate.awaited.is_empty();
            estate.awaited.extend(absent);
        }
        if has_needed(&estate) {
            estate.awaited.clear();
        }
        estate
    }

    fn has_read_a_former_host(&self) -> bool {
        let fetched =
            self.folder.stores().into_iter().filter(|(_, it)| it.starts_with(self.folder.path(RAY)));
        fetched.map(|(_, path)| store_at(path)).any(|store| store.records_from(0).is_ok())
    }

    fn in_folder(&self) -> Estate {
        let mut paths = Vec::from_iter(self.folder.stores().into_iter().map(|(_, path)| path));
        paths.retain(|path| !(self.has_emulated_machines && path.starts_with(self.folder.path(MACHINES))));
        let stores = Vec::from_iter(paths.iter().cloned().map(Holder::Folder));
        let told = self.told.unwrap_or_else(|| self.folder.announced().unwrap_or(0));
        let mut estate = Estate { stores, latest: self.latest.clone(), ..Estate::default() };
        let completed =
            complete_local_shards(&self.folder, &self.agents, |epoch| !self.held.contains(&epoch));
        let mut unread = BTreeSet::from_iter(completed.err().map(|it| format!("the run's folder ({it:#})")));
        let mut note_error = |path: &std::path::Path, error: io::Error| {
            if !is_verdict(&error) {
                unread.insert(format!("{} ({error})", path.display()));
            }
        };
        let mut newest: Option<Record> = None;
        for path in &paths {
            loop {
                let next = newest.as_ref().map_or(self.synced.saturating_sub(1), |newest| newest.epoch + 1);
                match store_at(path).records_from(next) {
                    Ok(mut page) => newest = page.pop(),
                    Err(error) => break note_error(path, error),
                }
            }
        }
        // The last line of every log may have rotted.
        let labels = paths.iter().map(store_at).filter_map(|it| it.label_of(*it.epochs().last()?));
        let newest = labels.chain(newest).filter(|it| it.epoch + 1 >= self.synced).max_by_key(|it| it.epoch);
        estate.known = newest.as_ref().map_or(0, |newest| newest.epoch + 1);
        let mut lacking = BTreeMap::<Epoch, Vec<_>>::new();
        for path in &paths {
            (&store_at(path).list().map_err(|error| note_error(path, error)).unwrap_or_default()
                - &self.held)
                .into_iter()
                .for_each(|it| lacking.entry(it).or_default().push(path));
        }
        let is_ahead = newest.is_none() && !lacking.is_empty();
        let theirs = self
            .synced
            .checked_sub(1)
            .filter(|_| is_ahead)
            .and_then(|it| records_from(&self.ahead, it)?.pop());
        estate.latest = [estate.latest, newest, theirs].into_iter().flatten().max_by_key(|it| it.epoch);
        let last = estate.latest.as_ref().map(|latest| latest.epoch).max((told > 0).then_some(told));
        // Machines that have gone on since may have removed that one.
        let later = self.held.range(..self.synced).next_back().copied().filter(|_| last.is_some());
        estate.needed = self.base.or(last.max(later));
        // The disks are planned for the job. What only the last record keeps stays in the folder.
        let all = lacking.keys().chain(&self.held).copied().collect();
        let planned = estate.latest.as_ref().map(|latest| asked_for(latest, self.keep, &all));
        for (&epoch, paths) in lacking.iter().rev().filter(|(epoch, _)| Some(**epoch) <= last) {
            // An epoch that is past keeping still serves a run that must go back, if nothing newer is left.
            let is_newest = estate.copies.is_empty() && self.held.last() < Some(&epoch);
            if !is_newest
                && Some(epoch) != self.base
                && (estate.latest.as_ref().is_some_and(|it| !it.keeps(epoch))
                    || planned.is_some_and(|it| !it.keeps(epoch)))
            {
                continue;
            }
            let page = records_from(&estate.stores, epoch).unwrap_or_default();
            let record = page.first().filter(|record| record.epoch == epoch);
            let read = paths.iter().filter_map(|&path| {
                let checked = store_at(path).check(epoch).map_err(|error| note_error(path, error));
                let manifest = checked.ok().or_else(|| store_at(path).good_part(epoch))?;
                Some((Holder::Folder(path.clone()), manifest))
            });
            let good =
                read.filter(|(_, it)| record.is_none_or(|record| record.weights_sha256 == it.weights_sha256));
            let in_part = self.in_part.iter().filter(|(of, _)| *of == epoch).map(|(_, share)| share);
            estate.copies.extend(Bequest::among(good, &Vec::from_iter(in_part)).map(|it| (epoch, it)));
        }
        Estate { awaited: unread.into_iter().collect(), ..estate }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn inquiry(folder: &tempfile::TempDir, held: &[Epoch], synced: Epoch) -> Inquiry {
        Inquiry {
            folder: RunFolder(folder.path().into()),
            has_emulated_machines: false,
            is_unsettled: true,
            rival_size: None,
            may_go_back: false,
            gone: Vec::new(),
            former_hosts: FormerHosts::away("host"),
            held: held.iter().copied().collect(),
            synced,
            in_part: Vec::new(),
            latest: None,
            ahead: Vec::new(),
            agents: Vec::new(),
            base: None,
            keep: None,
            told: Some(10),
        }
    }

    #[test]
    fn the_last_epoch_of_the_log_is_not_needed_once_the_machines_have_a_later_one() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let needed = |held| inquiry(&folder, held, 34).in_folder().needed;
        assert_eq!([needed(&[0, 32, 33, 34]), needed(&[0, 9])], [Some(33), Some(10)]);
        Ok(())
    }

    #[test]
    fn machines_get_no_more_epochs_than_their_job_keeps() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let store = store_at(folder.path().join("kept"));
        let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
        let records =
            Vec::from_iter((0..=10).map(|epoch| Record { epoch, best: Some((3, 0.0)), ..first.clone() }));
        std::fs::create_dir(&store.0.root).and_then(|()| store.record(&records))?;
        (0..=10).try_for_each(|epoch| store.keep_shard(epoch, b"shard", "w"))?;
        let offered = |base, keep| {
            let estate = Inquiry { base, keep, ..inquiry(&folder, &[], 0) }.in_folder();
            Vec::from_iter(estate.copies.into_keys())
        };
        assert_eq!(offered(None, Some(2)), [0, 3, 9, 10]);
        assert_eq!(offered(Some(5), Some(2)), [0, 3, 5, 9, 10]);
        assert_eq!(offered(None, None).len(), 11);
        Ok(())
    }

    #[test]
    fn a_former_host_is_awaited_for_the_record_of_a_copy_that_is_at_hand() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let awaited = |synced| inquiry(&folder, &[0, 10], synced).look().awaited;
        assert_eq!([awaited(10), awaited(11)], [vec!["host"], vec![]]);
        Ok(())
    }
}
