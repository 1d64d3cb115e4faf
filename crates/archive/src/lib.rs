//! The commands that read a run, in its folder and through its machines' agents: `status`, `export` and `verify`.
//!
//! [`Archive::open`] gathers what [`Answers::saved`] needs to tell the latest epoch, and reads the stores that are here.

pub mod backup;
mod export;
mod in_place;
mod keep;
pub mod known_weights;
mod last_trainer;
mod local_shards;
mod predecessor;
mod roll_call;
pub mod status;
mod verify;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde::de::DeserializeOwned;
use stratum_base::progress::unless_hung;
use stratum_base::timeouts::{HEARTBEAT, LATE, PROMPT, STALL_DEADLINE, STORE_SCAN};
use stratum_base::{BadInput, bad_input};
use stratum_cluster::assignment::Assignment;
use stratum_cluster::disk::{last_recorded, store_at};
use stratum_cluster::events::{Event, LogState};
use stratum_cluster::identity::Filling;
use stratum_cluster::net::{Client, Directory, Query, Roster, answer_from_store, resolve};
use stratum_cluster::places;
use stratum_cluster::process::background;
use stratum_cluster::run_folder::{
    ASSIGNMENT, ATTACHING, CREDENTIALS, DISMISSED, EVENTS, JOB, MACHINES, ROSTER, RunFolder,
};
use stratum_cluster::run_state::FolderState;
use stratum_cluster::verdicts::Verdicts;
use stratum_job::{Job, Launcher};
use stratum_protocol::agent::Wanted;
use stratum_protocol::saved::{Answers, Saved, Vantage};
use stratum_protocol::store::Contents;
use stratum_protocol::{Epoch, Goal, Heartbeat, Machine, Part, REDO, Record, RunSpec, listed};
use stratum_wire::Credentials;

use self::backup::{Backup, Outdated, is_backup};
pub use self::export::export;
pub use self::export::{digest_of, latest_saved, origin_of, record_of};
pub use self::in_place::HeldShard;
pub use self::keep::{Collected, Collection, mend_kept, records_from};
pub use self::last_trainer::note_trainer;
pub use self::local_shards::complete_local_shards;
pub use self::predecessor::{Predecessor, Which};
use self::roll_call::{Calls, Deadline, RollCall};
pub use self::verify::{Finding, Verification, verify};

/// How many machines are asked at once for what any one of them can give.
const FEW: usize = 3;

/// By then the agents of a run that is well have heard the coordinator.
const WORD_OF_THE_COORDINATOR: Duration = HEARTBEAT.saturating_mul(3);

/// What is said of machines at whose addresses a handshake fails.
pub const ALIEN: &str = "may run another version of Stratum or have other credentials";

/// Where to find a run.
#[derive(Clone, Debug)]
pub struct Place {
    /// The run's folder, or its backup. With `join`, a copy of its credentials folder will do.
    pub run: PathBuf,
    /// `HOST:PORT` of any of its agents.
    pub join: Option<String>,
}

/// Something that holds a store.
#[derive(Clone)]
pub enum Holder {
    /// A store on this host.
    Folder(PathBuf),
    /// A machine's agent.
    Agent(Arc<Client>, SocketAddr),
    /// A run's backup.
    Backup(Arc<Backup>),
}

impl Holder {
    /// Its answer to `query`.
    pub fn bytes(&self, query: &Query) -> io::Result<Vec<u8>> {
        match self {
            Self::Agent(client, address) => client.bytes(*address, query),
            Self::Backup(backup) => backup.answer(query),
            Self::Folder(dir) => {
                let mut bytes = Vec::new();
                answer_from_store(&store_at(dir), query.clone())?.read_to_end(&mut bytes)?;
                Ok(bytes)
            }
        }
    }

    fn json<T: DeserializeOwned>(&self, query: &Query) -> io::Result<T> {
        Ok(serde_json::from_slice(&self.bytes(query)?)?)
    }
}

/// What can be found of a run.
pub struct Archive {
    folder: RunFolder,
    /// The stores in the folder, and the agents that have answered.
    holders: BTreeMap<Machine, Holder>,
    /// Machines that have not. They are not waited for again.
    pub silent: Vec<Machine>,
    answers: Answers,
    calls: Calls,
    /// The newest, of the folder and the agents.
    assignment: Option<Assignment>,
    state: FolderState,
    /// It is a floor for the latest epoch, and never more, as it may be behind or damaged.
    log: LogState,
    /// While a command trains the run from this folder, how long the log was when it began.
    follower: Option<u64>,
    /// Whether the folder is the run's own, and no mere copy of its credentials.
    is_home: bool,
    /// Whether the folder has all that was saved, as the machines keep their stores in it or were seen to stop.
    is_whole: bool,
    vantage: Vantage,
    /// Records that only a silent machine's mirror has.
    unheard: Vec<Record>,
    /// What the backup or the user's notes say against a folder that passes for whole.
    outdated: Option<Outdated>,
    /// The latest saved epoch.
    pub saved: Saved,
}

impl Archive {
    /// Finds the run at `place`, and gives each of its machines a moment to answer.
    pub fn open(place: &Place) -> Result<Self> {
        Self::open_until(place, |Self { calls, answers, .. }| {
            let mut workers = answers.run().into_iter().flat_map(|run| &run.placement);
            calls.awaited.is_empty() && workers.all(|it| answers.asked.contains(it))
        })
        .map(Self::held_to_witnesses)
    }

    /// A folder that has come back from an old image, or from which the run has moved on, may have no machine to say so.
    fn held_to_witnesses(mut self) -> Self {
        let is_alone = self.is_whole && self.follower.is_none();
        let assignment = self.assignment.as_ref().filter(|_| is_alone);
        let by_backup = assignment.and_then(|it| {
            let (job, folder) = (&it.subject.job, &self.folder);
            let location =
                job.training.backup.as_ref().filter(|it| places::may_read(places::BACKUP, it, folder))?;
            backup::shows_outdated(location, folder).filter(|_| !backup::is_of_a_twin(location, folder, job))
        });
        self.outdated = by_backup.or_else(|| last_trainer::shows_outdated(&self.folder, assignment?));
        self.outdated = self.outdated.take().or_else(|| self.doubt_of_rays_hosts());
        self.saved = Saved::new(self.saved.epoch(), self.saved.is_latest() && self.outdated.is_none());
        self
    }

    /// Ray gives a machine's name to any host. So once all have restarted, all may answer from the disks of an earlier stay.
    fn doubt_of_rays_hosts(&self) -> Option<Outdated> {
        let Assignment { spec, subject, .. } =
            self.assignment.as_ref().filter(|_| !self.is_whole && self.saved.is_latest())?;
        let heartbeats = || self.answers.heartbeats.values();
        // What a machine knows from the coordinator of an earlier assignment may be as old as its disk.
        let is_witness = |it: &Heartbeat| {
            it.assignment >= spec.id && it.run.is_some() && (it.knows_latest || it.is_well_led())
        };
        let is_unwitnessed = subject.job.cluster.launcher == Launcher::Ray
            && heartbeats().next().is_some()
            && !heartbeats().any(is_witness);
        let with_rivals = spec.machines.len() + spec.others.len() + spec.least_machines();
        // A mere copy of the credentials does not know how many hosts the run has had.
        let may_hide_some = |hosts: &Vec<Machine>| !self.is_home || hosts.len() >= with_rivals;
        let hosts = is_unwitnessed.then(|| self.folder.ray_hosts()).filter(may_hide_some)?;
        let among = if hosts.is_empty() { String::new() } else { format!(", among {},", listed(&hosts)) };
        let why = format!(
            "hosts that Ray has taken from the run{among} may have later ones. `stratum train` looks there"
        );
        Some(Outdated { why, verdicts: Verdicts::default() })
    }

    /// The same, but once it knows the latest epoch, it waits for more machines only until `has_heard_enough`.
    fn open_until(place: &Place, has_heard_enough: impl Fn(&Self) -> bool) -> Result<Self> {
        Self::open_sparing(place, BTreeSet::new(), has_heard_enough)
    }

    /// The same, with no call to the `spared`.
    fn open_sparing(
        place: &Place,
        spared: BTreeSet<Machine>,
        has_heard_enough: impl Fn(&Self) -> bool,
    ) -> Result<Self> {
        let mut archive = Self::of_folder(RunFolder(place.run.clone()))?;
        archive.calls.spared = spared;
        if is_backup(&place.run) {
            let backup = Backup::open(&place.run.to_string_lossy())?;
            let (assignment, saved) = (backup.assignment()?, Saved::AtLeast(backup.newest().unwrap_or(0)));
            let holders = [("the backup".into(), Holder::Backup(backup.into()))].into();
            return Ok(Self { holders, assignment, saved, ..archive });
        }
        // Beside a command that trains, a disk that fails must hide no stall.
        archive.follower.map_or_else(|| archive.folder.check_can_list_stores(), |_| Ok(()))?;
        match archive.folder.filling() {
            // That command brings all of its epochs at once, and until then may have a stall to tell of.
            Ok(Some(Filling::From(_))) if archive.follower.is_some() => {}
            Ok(Some(filling)) => bail!(filling.refusal(&archive.folder)),
            Err(error) if archive.assignment.is_none() => return Err(error),
            _ => {}
        }
        let roster = match archive.folder.read::<Roster>(ROSTER) {
            _ if archive.is_whole
                && place.join.is_none()
                && !archive.folder.path(CREDENTIALS).try_exists()? =>
            {
                None
            }
            _ if archive.keeps_stores_in_folder() => None,
            Err(_) if place.join.is_some() => None,
            read => read?,
        };
        if roster.is_some() || place.join.is_some() {
            archive.call_agents(roster.unwrap_or_default(), place.join.as_deref(), has_heard_enough)?;
        } else if archive.holders.is_empty() && !archive.folder.path(EVENTS).exists() {
            bad_input!(
                "{} holds no run; name the folder that the job's `run` does, or add --join",
                place.run.display()
            );
        } else {
            archive.judge();
        }
        archive.read_own_stores();
        archive.folder.check_is_one_reference(&archive.log)?;
        if let Some(it) = &archive.assignment {
            archive.folder.check_is_one_run(&archive.log, &it.subject)?;
        }
        archive.saved =
            Saved::new(archive.saved.epoch(), archive.saved.is_latest() && !archive.rests_on_hearsay());
        Ok(archive)
    }

    fn of_folder(folder: RunFolder) -> Result<Self> {
        let machines =
            folder.machines().into_iter().map(|name| (name.clone(), folder.machine(name.as_str())));
        let stores = machines.chain(folder.kept().into_iter().filter(|(_, dir)| dir.exists()));
        let holders = stores.map(|(name, dir)| (name, Holder::Folder(dir))).collect();
        let (follower, log) = (folder.follower(), LogState::read(&folder.path(EVENTS))?);
        // Saved epochs can be had without it, from stores that are all here or from agents that have it too.
        let assignment = folder.assignment().unwrap_or_default();
        let state = folder.state()?;
        let is_home = assignment.is_some() || [JOB, EVENTS].iter().any(|name| folder.path(name).exists());
        let ((silent, answers, calls, is_whole, unheard), saved) = (Default::default(), Saved::AtLeast(0));
        let mut archive = Self {
            folder,
            holders,
            silent,
            answers,
            calls,
            assignment,
            state,
            log,
            follower,
            is_home,
            is_whole,
            vantage: Vantage::Joined,
            unheard,
            outdated: None,
            saved,
        };
        archive.is_whole =
            archive.keeps_stores_in_folder() || (state.has_ended && !archive.may_have_retried());
        Ok(archive)
    }

    /// Earlier releases left the machines of a failed run with the order to train, which they follow when restarted.
    /// One that diverged gets no further. Their logs tell that only in words.
    fn may_have_retried(&self) -> bool {
        matches!(&self.log.ending, Some(Event::Failed { reason }) if !reason.contains("not finite"))
            && self.assignment.as_ref().is_some_and(|it| matches!(it.spec.goal, Goal::Train(_)))
            && !self.were_machines_dismissed()
    }

    /// Whether they have gone back to their scheduler, or were told to end.
    fn were_machines_dismissed(&self) -> bool {
        let after = self.folder.read(DISMISSED).unwrap_or_default();
        self.assignment.as_ref().is_some_and(|it| after == Some(it.spec.id))
    }

    /// Emulated machines and Slurm's do, and they go with the command that started them.
    fn keeps_stores_in_folder(&self) -> bool {
        let launcher = self.assignment.as_ref().map(|it| it.subject.job.cluster.launcher);
        self.is_home && launcher.is_some_and(|launcher| !launcher.outlives_the_command())
    }

    /// The marks on wrong epochs, by the folder and by the newest assignment, and by a backup that is ahead of both.
    fn verdicts(&self) -> Verdicts {
        let mut verdicts = self.outdated.as_ref().map(|it| it.verdicts.clone()).unwrap_or_default();
        verdicts.update(&self.state.verdicts(self.assignment.as_ref()));
        verdicts
    }

    fn call_agents(
        &mut self,
        mut roster: Roster,
        join: Option<&str>,
        has_heard_enough: impl Fn(&Self) -> bool,
    ) -> Result<()> {
        let client = self.client()?;
        if let Some(join) = join {
            let address =
                resolve(join).map_err(|error| BadInput(format!("cannot resolve --join {join}: {error}")))?;
            let known = roster.contacts().values().map(|contact| contact.address).chain([address]);
            let agents = known.map(|address| ((), Holder::Agent(client.clone(), address)));
            let Some(((), theirs)) = ask_at_once::<_, Directory>(agents, Query::Directory, PROMPT).next()
            else {
                bail!("nobody with this run's credentials answers at {join}");
            };
            roster.merge(theirs.roster.contacts());
        }
        self.calls.roster = roster;
        let (mut call, mut deadline) = (RollCall::begin(client.clone()), Deadline::default());
        while deadline.allows(call.age(), self.patience()) {
            call.listen(&mut self.calls, &mut self.answers);
            self.learn_assignment(&client);
            self.judge();
            if let Some(assignment) = self.assignment.as_ref().filter(|_| !self.saved.is_latest()) {
                call.spread(self.answers.rumour(&assignment.spec));
            }
            let may_hear_better = self.may_miss_a_mirror() && call.age() < WORD_OF_THE_COORDINATOR;
            if self.saved.is_latest() && has_heard_enough(self) && !may_hear_better {
                break;
            }
        }
        let agents = self.agents(&client);
        if let Some(job) = self.assignment.as_ref().map(|it| it.subject.job.clone()) {
            self.hear_the_silent(|machine, from| read_silent_store(&job, machine, from, &agents));
        }
        for (name, agent) in agents {
            // An earlier launcher may have left a folder of the same name.
            let folder = self.holders.insert(name.clone(), agent);
            self.holders.extend(folder.map(|folder| (Machine::from(&*format!("{MACHINES}/{name}")), folder)));
        }
        Ok(())
    }

    /// The agents that have answered.
    fn agents(&self, client: &Arc<Client>) -> Vec<(Machine, Holder)> {
        let heard = self
            .calls
            .roster
            .contacts()
            .iter()
            .filter(|(name, _)| self.answers.heartbeats.contains_key(name));
        heard.map(|(name, it)| (name.clone(), Holder::Agent(client.to(name), it.address))).collect()
    }

    /// How long to go on asking, if a doubt may yet end. An election is awaited if only a coordinator's word is missing.
    fn patience(&self) -> Option<Duration> {
        let are_enough =
            self.assignment.as_ref().is_some_and(|it| self.answers.are_enough(&it.spec, self.vantage));
        if self.saved.is_latest() || !self.answers.can_elect() {
            None
        } else if self.follower.is_none() && !self.answers.have_all_caught_up() {
            Some(2 * STALL_DEADLINE)
        } else if are_enough && !self.answers.are_led() {
            Some(STALL_DEADLINE - 2 * HEARTBEAT)
        } else {
            Some(PROMPT)
        }
    }

    /// A machine that is cut off may still write to the run's folder, with no coordinator to tell the others of that.
    fn may_miss_a_mirror(&self) -> bool {
        self.vantage == Vantage::JoinedToMirrors && !self.silent.is_empty() && !self.answers.are_led()
    }

    /// Has such a machine's records `read` too, from an epoch on. If they cannot be, the latest epoch is not known.
    fn hear_the_silent(&mut self, read: impl Fn(&Machine, Epoch) -> Option<Vec<Record>>) {
        if let (Saved::Exactly(epoch), true) = (self.saved, self.may_miss_a_mirror()) {
            let from = epoch.min(self.answers.committed()) + 1;
            let found: Option<Vec<_>> = self.silent.iter().map(|machine| read(machine, from)).collect();
            self.unheard = found.as_deref().unwrap_or_default().concat();
            self.saved =
                Saved::new(self.unheard.iter().map(|it| it.epoch).fold(epoch, Epoch::max), found.is_some());
        }
    }

    fn client(&self) -> Result<Arc<Client>> {
        let inside = self.folder.path(CREDENTIALS);
        let credentials = Credentials::load(if inside.exists() { &inside } else { &self.folder.0 })?;
        Ok(Arc::new(Client::new(credentials)))
    }

    /// Fetches the agents' assignment if it is newer, from several, as any one may die meanwhile.
    fn learn_assignment(&mut self, client: &Arc<Client>) {
        let (ours, heartbeats) =
            (self.assignment.as_ref().map(|it| it.spec.id).unwrap_or_default(), &self.answers.heartbeats);
        let Some(newest) = heartbeats.values().map(|it| it.assignment).max().filter(|&newest| newest > ours)
        else {
            return;
        };
        let asked = self
            .agents(client)
            .into_iter()
            .filter(|(name, _)| heartbeats[name].assignment == newest)
            .take(FEW);
        if let Some((_, theirs)) = ask_at_once::<_, Assignment>(asked, Query::Assignment, PROMPT).next() {
            self.is_whole &= !matches!(theirs.standing().spec.goal, Goal::Train(_));
            self.assignment = Some(theirs);
        }
    }

    /// Works out the latest epoch from all that has been heard so far.
    fn judge(&mut self) {
        let unissued = RunSpec::default();
        let spec = self.assignment.as_ref().map_or(&unissued, |assignment| &assignment.spec);
        let expects_agents = !self.is_whole || !self.answers.asked.is_empty();
        self.silent = if expects_agents { self.answers.silent(spec) } else { Vec::new() };
        self.vantage = match self.assignment.as_ref().map(|it| it.subject.job.cluster.launcher) {
            _ if self.is_home => Vantage::Folder,
            Some(launcher) if !launcher.outlives_the_command() => Vantage::JoinedToMirrors,
            _ => Vantage::Joined,
        };
        let saved = self.answers.saved(spec, self.log.told.epoch, self.vantage);
        let is_latest = match self.assignment {
            _ if self.answers.heartbeats.values().any(|it| it.assignment > spec.id) => false,
            _ if self.has_moved_on() => false,
            Some(_) => self.is_whole || saved.is_latest(),
            None if self.is_unattached() => false,
            // Nothing has been issued yet, or this is a reference.
            None => self.is_home && (self.silent.is_empty() || !self.folder.path(ASSIGNMENT).exists()),
        };
        self.saved = Saved::new(saved.epoch(), is_latest);
    }

    /// Raises the latest epoch to the last record in the folder. Beside a command that trains, a disk that hangs or fails
    /// must hide no stall. The log may be far behind, so the agents of such stores are asked what they have synced.
    fn read_own_stores(&mut self) {
        let (from, is_in_use, (sender, answers)) =
            (self.saved.epoch(), self.follower.is_some(), mpsc::channel());
        let mut unread = BTreeSet::new();
        for (name, holder) in &self.holders {
            if let Holder::Folder(dir) = holder {
                let (name, store, sender) = (name.clone(), store_at(dir), sender.clone());
                unread.insert(name.clone());
                background("read", move || {
                    let read = unless_hung(STORE_SCAN, move || last_recorded(&store, from, is_in_use));
                    sender.send((name, read.unwrap_or((from, false)))).is_ok()
                });
            }
        }
        drop(sender);
        let mut reads = Replies { answers, asked: Instant::now(), patience: Duration::ZERO };
        let mut read_for = |patience, unread: &mut BTreeSet<_>| {
            reads.patience = patience;
            let ends = reads.by_ref().inspect(|(name, (_, is_read))| _ = *is_read && unread.remove(name));
            ends.map(|(_, (end, _))| end).fold(from, Epoch::max)
        };
        let mut last = read_for(if is_in_use { HEARTBEAT } else { Duration::MAX }, &mut unread);
        let asks = is_in_use && !unread.is_empty() && self.keeps_stores_in_folder();
        let heartbeats = asks.then(|| self.call_announced_agents(|name| unread.contains(name), LATE).ok());
        last = last.max(read_for(PROMPT, &mut unread));
        if let Some(heartbeats) = heartbeats.flatten().filter(|_| !unread.is_empty()) {
            for (name, heartbeat) in heartbeats {
                last = last.max(heartbeat.stored.synced.saturating_sub(1));
                unread.remove(&name);
            }
        }
        let may_hide_one = self.keeps_stores_in_folder()
            && unread.len() >= self.assignment.as_ref().map_or(1, |it| it.spec.copies);
        self.saved = Saved::new(last, self.saved.is_latest() && !may_hide_one);
    }

    /// Whether the agents that were asked are of a launcher that the run has left. The folder that left them knows better.
    fn has_moved_on(&self) -> bool {
        !self.is_home && self.assignment.as_ref().is_some_and(|it| it.is_farewell)
    }

    /// Whether the folder may be for a run whose machines it has yet to hear.
    fn is_unattached(&self) -> bool {
        self.assignment.is_none() && self.folder.path(ATTACHING).exists()
    }

    /// Whether nothing tells of the latest epoch but a line of an older log, in which a bit may have flipped.
    fn rests_on_hearsay(&self) -> bool {
        let epoch = self.saved.epoch();
        self.log.is_unchecked
            && self.log.told.epoch == epoch
            && self
                .record_covering(epoch, if self.follower.is_some() { PROMPT } else { STORE_SCAN })
                .is_none()
    }

    /// The latest saved epoch, if that can be known.
    fn latest(&self) -> Result<Epoch> {
        // A backup never knows, however often it is asked.
        let advice = if self.backup().is_some() { "Name" } else { "Try again, or name" };
        ensure!(self.saved.is_latest(), "{}. {advice} an epoch with --epoch", self.doubt());
        Ok(self.saved.epoch())
    }

    /// Why [`Self::saved`] may not be the latest.
    pub fn doubt(&self) -> String {
        if self.backup().is_some() {
            return format!(
                "the latest saved epoch is not known (it is {} or later), as a backup may lag",
                self.saved.epoch()
            );
        }
        if self.is_unattached() {
            return "the latest saved epoch is not known, as this folder has yet to hear from the run's machines".into();
        }
        if let Some(Outdated { why, .. }) = &self.outdated {
            return format!("the latest saved epoch is not known, as {why}");
        }
        if self.assignment.as_ref().is_some_and(|it| self.answers.are_behind_backup(&it.spec)) {
            return format!(
                "the latest saved epoch is not known, as the machines that answer are behind the run's backup. Bring back \
                 those that trained last, or go on from the backup with `stratum train {REDO}`"
            );
        }
        if self.has_moved_on() {
            return "the latest saved epoch is not known, as the run has left these machines for another launcher".into();
        }
        if self.silent.is_empty() && self.rests_on_hearsay() {
            return format!(
                "the latest saved epoch is not known, as {} tells of epoch {} and no store has its record. If that \
                 line is damaged, remove it",
                self.folder.path(EVENTS).display(),
                self.saved.epoch()
            );
        }
        let lags = !self.answers.heartbeats.is_empty() && !self.answers.any_has_caught_up();
        if self.keeps_stores_in_folder() {
            return format!(
                "the latest saved epoch is not known, as {} gives errors of reading, or hangs",
                self.folder.0.display()
            );
        }
        let alien = Vec::from_iter(self.silent.iter().filter(|it| self.calls.alien.contains(it)));
        let reasons = [
            (!self.silent.is_empty()).then(|| format!("{} cannot be reached", listed(&self.silent))),
            (!alien.is_empty()).then(|| format!("{} {ALIEN}", listed(alien))),
            (lags || self.silent.is_empty())
                .then(|| "the machines that answer have not caught up with the run".into()),
        ];
        let floor = match self.saved.epoch() {
            0 => String::new(),
            saved => format!(" (it is {saved} or later)"),
        };
        let reasons = Vec::from_iter(reasons.into_iter().flatten()).join(", and ");
        // A run that does not know it either says whom it waits for, and how to go on without them.
        let wait = self.answers.run().filter(|run| !run.knows_latest).and_then(|run| run.obstacle.as_ref());
        let wait = wait.map_or(String::new(), |stall| format!(". The run is stalled: {stall}"));
        format!("the latest saved epoch is not known{floor}, as {reasons}{wait}")
    }

    /// The record that stands for `epoch`, which `save_every` may have skipped, if any holder has it.
    fn record_covering(&self, epoch: Epoch, patience: Duration) -> Option<Record> {
        let mut unsynced = self.answers.heartbeats.values().flat_map(|it| &it.records).chain(&self.unheard);
        if let Some(record) = unsynced.find(|it| (it.first_epoch()..=it.epoch).contains(&epoch)) {
            return Some(record.clone());
        }
        let began = Instant::now();
        let ask = |holders: Vec<(Machine, Holder)>, patience| {
            let pages =
                ask_at_once::<_, Vec<Record>>(holders, Query::Epoch(Wanted::Records(epoch)), patience);
            pages.filter_map(|(_, page)| page.into_iter().next()).find(|first| first.first_epoch() <= epoch)
        };
        let has_it = |name: &Machine| {
            self.answers.heartbeats.get(name).is_none_or(|it| it.stored.synced > epoch && !hangs(it))
        };
        let likely = self.holders.iter().filter(|(name, _)| has_it(name)).take(FEW);
        ask(likely.map(|(name, it)| (name.clone(), it.clone())).collect(), patience.min(PROMPT))
            .or_else(|| {
                ask(
                    Vec::from_iter(self.holders.clone()),
                    patience.min(PROMPT).saturating_sub(began.elapsed()),
                )
            })
            // A store has the records of its copies a second time.
            .or_else(|| {
                let mut surveys = self
                    .ask_patiently::<Contents>(Query::Contents(0), patience.saturating_sub(began.elapsed()));
                surveys.find_map(|(_, contents)| contents.commit_log.covering(epoch).cloned())
            })
    }

    /// The backup, if that is what was opened.
    fn backup(&self) -> Option<&Backup> {
        self.holders
            .values()
            .find_map(|it| if let Holder::Backup(backup) = it { Some(&**backup) } else { None })
    }

    /// Whether any holder is a real machine.
    pub fn is_remote(&self) -> bool {
        self.holders.values().any(|holder| matches!(holder, Holder::Agent(..)))
    }

    /// The answers of the holders that give one in time.
    fn ask_all<T: DeserializeOwned + Send + 'static>(
        &self,
        query: Query,
        patience: Duration,
    ) -> BTreeMap<Machine, T> {
        ask_at_once(self.holders.clone(), query, patience).collect()
    }

    /// The answers that come at once, by name, and then those of holders that are slow. One whose disk is known to hang
    /// gets only a moment.
    fn ask_patiently<T: DeserializeOwned + Send + 'static>(
        &self,
        query: Query,
        patience: Duration,
    ) -> impl Iterator<Item = (Machine, T)> {
        self.ask_some_patiently(self.holders.clone(), query, patience)
    }

    fn ask_some_patiently<T: DeserializeOwned + Send + 'static>(
        &self,
        holders: BTreeMap<Machine, Holder>,
        query: Query,
        patience: Duration,
    ) -> impl Iterator<Item = (Machine, T)> {
        let is_hung = |(name, _): &(Machine, Holder)| self.answers.heartbeats.get(name).is_some_and(hangs);
        let (hung, sound): (Vec<_>, Vec<_>) = holders.into_iter().partition(is_hung);
        let hung = ask_at_once(hung, query.clone(), patience.min(PROMPT));
        let mut sound = ask_at_once(sound, query, patience.min(HEARTBEAT));
        let prompt = BTreeMap::from_iter(sound.by_ref());
        sound.patience = patience;
        prompt.into_iter().chain(sound).chain(hung)
    }

    /// The heartbeats of the agents that the log has announced, for a run that has no roster.
    fn ask_announced_agents(&self) -> Result<BTreeMap<Machine, Heartbeat>> {
        Ok(until_the_workers(self.call_announced_agents(|_| true, PROMPT)?))
    }

    fn call_announced_agents(
        &self,
        is_asked: impl Fn(&Machine) -> bool,
        patience: Duration,
    ) -> Result<Replies<Machine, Heartbeat>> {
        let (client, agents) = (self.client()?, self.log.agents().filter(|(name, _)| is_asked(name)));
        let agents = agents.map(|(name, at)| (name.clone(), Holder::Agent(client.to(name), at)));
        Ok(ask_at_once(agents, Query::Heartbeat, patience))
    }
}

/// Waits for no machine that has no slot, such as one that was lost and replaced, unless etcd may depend on it.
fn until_the_workers(replies: impl Iterator<Item = (Machine, Heartbeat)>) -> BTreeMap<Machine, Heartbeat> {
    let mut heard = BTreeMap::new();
    for (machine, heartbeat) in replies {
        heard.insert(machine, heartbeat);
        let run = heard.values().filter_map(|it| it.run.as_ref()).max_by_key(|run| run.generation);
        let is_led = |it| heard.get(it).is_some_and(|it| it.is_well_led() && it.etcd_member != Some(false));
        if run.is_some_and(|run| !run.placement.is_empty() && run.placement.iter().all(is_led)) {
            break;
        }
    }
    heard
}

/// The records that `machine` has in the run's folder, `from` an epoch on. Slurm's `agents` all see that folder. Emulated
/// ones keep to their own part of it, but are on this very host.
fn read_silent_store(
    job: &Job,
    machine: &Machine,
    from: Epoch,
    agents: &[(Machine, Holder)],
) -> Option<Vec<Record>> {
    let (holders, query) = match job.cluster.launcher {
        Launcher::Local => {
            let store = Holder::Folder(RunFolder(job.run.clone()).machine(machine.as_str()));
            (vec![(machine.clone(), store)], Query::Records(from))
        }
        _ => (
            agents.iter().take(FEW).cloned().collect(),
            Query::Mirror(machine.clone(), Query::Records(from).into()),
        ),
    };
    ask_at_once(holders, query, PROMPT).next().map(|(_, records)| records)
}

fn hangs(heartbeat: &Heartbeat) -> bool {
    heartbeat.stored.error.is_none() && heartbeat.silence_of(&Part::Disk) >= LATE
}

/// Answers in the order that they come. Those who are late are left behind.
struct Replies<K, T> {
    answers: mpsc::Receiver<(K, T)>,
    asked: Instant,
    patience: Duration,
}

impl<K, T> Iterator for Replies<K, T> {
    type Item = (K, T);

    fn next(&mut self) -> Option<(K, T)> {
        self.answers.recv_timeout(self.patience.saturating_sub(self.asked.elapsed())).ok()
    }
}

fn ask_at_once<K: Send + 'static, T: DeserializeOwned + Send + 'static>(
    holders: impl IntoIterator<Item = (K, Holder)>,
    query: Query,
    patience: Duration,
) -> Replies<K, T> {
    let ((sender, answers), asked) = (mpsc::channel(), Instant::now());
    for (key, holder) in holders {
        let (sender, query) = (sender.clone(), query.clone());
        background("ask", move || holder.json(&query).is_ok_and(|answer| sender.send((key, answer)).is_ok()));
    }
    Replies { answers, asked, patience }
}

#[cfg(test)]
mod tests {
    use stratum_protocol::{RunState, Stored};

    use super::*;

    fn well_led() -> Heartbeat {
        let run =
            RunState { placement: vec!["a".into(), "b".into()], knows_latest: true, ..Default::default() };
        Heartbeat {
            run: Some(run.into()),
            stored: Stored { known: 8, ..Stored::default() },
            ..Heartbeat::default()
        }
    }

    #[test]
    fn announced_agents_without_a_slot_are_awaited_only_if_a_worker_is_amiss() {
        let heard = |b: Heartbeat| {
            let replies = [("a", well_led()), ("b", b), ("late", well_led())];
            until_the_workers(replies.into_iter().map(|(name, it)| (name.into(), it))).len()
        };
        assert_eq!(heard(well_led()), 2);
        assert_eq!(heard(Heartbeat { etcd_member: Some(false), ..well_led() }), 3);
        assert_eq!(heard(Heartbeat::default()), 3);
    }

    /// The coordinator on `b` was cut off as it committed epoch 8, and the others know of epoch 7.
    #[test]
    fn the_agents_give_no_older_epoch_than_the_mirror_of_a_coordinator_that_is_cut_off() {
        let latest = |is_led: bool, in_mirror: Option<&[Epoch]>| {
            let mut archive =
                Archive::of_folder(RunFolder(tempfile::tempdir().unwrap().path().into())).unwrap();
            (archive.vantage, archive.silent, archive.saved) =
                (Vantage::JoinedToMirrors, vec!["b".into()], Saved::Exactly(7));
            let asked = if is_led { PROMPT } else { Duration::ZERO };
            archive.answers.hear(&"a".into(), Some(well_led()), asked..asked);
            let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
            archive.hear_the_silent(|_, _| {
                Some(in_mirror?.iter().map(|&epoch| Record { epoch, ..first.clone() }).collect())
            });
            archive.saved
        };
        assert_eq!(latest(false, Some(&[8])), Saved::Exactly(8));
        assert_eq!(latest(false, Some(&[])), Saved::Exactly(7));
        assert_eq!(latest(false, None), Saved::AtLeast(7), "the folder may have given 8");
        assert_eq!(latest(true, None), Saved::Exactly(7));
    }
}
