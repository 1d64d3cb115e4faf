//! Which epoch a command is told is the latest saved one. [`Answers::saved`] is the only function that says.
//!
//! | the run | its latest epoch | who may say so |
//! |---|---|---|
//! | has nodes at work | the one that the coordinator has published, by a fenced write to etcd | a coordinator, or enough machines |
//! | has none | the last that was committed, which it goes on from | the same |
//! | keeps its stores in its folder | the last record there, since that folder is read without any agent | the same |
//!
//! With fewer answers, a command is told only [`Saved::AtLeast`].
//!
//! Nobody is told of a published epoch until `copies` machines know of it. So with no etcd, all machines but one still
//! show how far anyone was told. A command that finds the news half spread [spreads it](Answers::rumour) itself.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use stratum_base::timeouts::{HEARTBEAT, SILENCE};

use crate::{Epoch, Heartbeat, Machine, NodesState, Part, Phase, Rival, RunSpec, RunState};

/// What is known of a run's latest saved epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saved {
    /// Nobody can have been told of a later one before the question was asked.
    Exactly(Epoch),
    /// Machines that have not answered may know of a later one.
    AtLeast(Epoch),
}

impl Saved {
    /// `epoch` is saved, and may be known to be the latest.
    pub fn new(epoch: Epoch, is_latest: bool) -> Self {
        if is_latest { Self::Exactly(epoch) } else { Self::AtLeast(epoch) }
    }

    /// An epoch that is surely saved.
    pub fn epoch(self) -> Epoch {
        let (Self::Exactly(epoch) | Self::AtLeast(epoch)) = self;
        epoch
    }

    /// Whether that is the latest.
    pub fn is_latest(self) -> bool {
        matches!(self, Self::Exactly(_))
    }
}

/// Where a command stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vantage {
    /// In the run's folder, which lists every machine that `stratum train` has seen.
    Folder,
    /// It has only the credentials.
    Joined,
    /// Likewise, and the machines keep their stores in the run's folder.
    JoinedToMirrors,
}

/// What a run's agents have said since a command began to ask.
#[derive(Debug, Default)]
pub struct Answers {
    /// The machines that were asked.
    pub asked: BTreeSet<Machine>,
    /// The latest of each that has answered.
    pub heartbeats: BTreeMap<Machine, Heartbeat>,
    /// Whether one of them has heard both etcd and its coordinator since the call began.
    has_fresh_word: bool,
    /// Whether one has also had every record from a coordinator that knows the latest epoch.
    are_led: bool,
    /// No later epoch was committed when the call began, for all that they know. A reader does not chase a run beyond it.
    committed_before: Epoch,
    /// When each last ended a long wait. It may have been frozen until then, and its clock skips such a pause.
    woke: BTreeMap<Machine, Duration>,
}

impl Answers {
    /// Takes in what came of a question, which was asked and answered so long after the call began.
    pub fn hear(&mut self, machine: &Machine, heartbeat: Option<Heartbeat>, wait: Range<Duration>) {
        if wait.end - wait.start >= 2 * HEARTBEAT {
            self.woke.insert(machine.clone(), wait.end);
        }
        let Some(heartbeat) = heartbeat else { return };
        // A heartbeat for a command leaves out silences under a beat, and is itself a moment old.
        let leaderless = leaderless_for(&heartbeat).max(HEARTBEAT) + HEARTBEAT / 2;
        let awake = wait.start.saturating_sub(self.woke.get(machine).copied().unwrap_or_default());
        let word = heartbeat.run.as_ref().filter(|_| leaderless <= awake);
        // One that lags far behind is not sent the newest records.
        let is_led = word.is_some_and(|run| run.knows_latest && run.saved < Some(heartbeat.stored.known));
        let is_news = self.heartbeats.get(machine).is_none_or(|it| !has_caught_up(it));
        if is_news || (is_led && !self.are_led) {
            self.committed_before = self.committed_before.max(heartbeat.stored.known.saturating_sub(1));
        }
        self.has_fresh_word |= word.is_some();
        self.are_led |= is_led;
        self.heartbeats.insert(machine.clone(), heartbeat);
    }

    /// The latest saved epoch of the run whose newest assignment is `spec`. The command knows of `floor` by itself.
    pub fn saved(&self, spec: &RunSpec, floor: Epoch, vantage: Vantage) -> Saved {
        let witnessed = witnessed(self.heartbeats.values(), self.witnesses_needed(spec));
        let published = witnessed.max(floor).max(spec.reported.unwrap_or(0));
        let has_caught_up = |epoch: Epoch| epoch.max(published) >= self.committed_before;
        let (epoch, is_settled) = match self.base_of_training() {
            // The folder may or may not have a record that is still being written.
            _ if vantage == Vantage::JoinedToMirrors => {
                let synced = self.highest(|it| it.stored.synced.checked_sub(1));
                (synced, has_caught_up(synced))
            }
            Some(base) => {
                let know_all = self.has_fresh_word
                    || self.include_a_witness(spec)
                    || self.rule_out_later(spec, base.max(published));
                (base, has_caught_up(base) || (know_all && self.rumour(spec) <= base.max(published)))
            }
            None if self.will_be_heard_again(spec) => (self.committed(), true),
            None => (published, self.committed() <= published),
        };
        let is_current = self.heartbeats.values().all(|it| it.assignment <= spec.id);
        let await_backup =
            !self.any_has_caught_up() && self.heartbeats.values().any(|it| it.backup.is_awaited);
        let are_enough = self.are_enough(spec, vantage) && !await_backup && !self.are_behind_backup(spec);
        Saved::new(epoch.max(published), is_settled && is_current && are_enough)
    }

    /// Whether the backup shows that all their disks are old.
    pub fn are_behind_backup(&self, spec: &RunSpec) -> bool {
        let given_up = spec.leave.as_ref().map_or(0, |leave| leave.up_to);
        self.highest(|it| Some(it.backup.newest)) > self.committed().max(given_up)
    }

    /// The epoch that a command which is in doubt has the agents remember, and report as saved to later commands.
    pub fn rumour(&self, spec: &RunSpec) -> Epoch {
        let is_final = self.base_of_training().is_none() && self.is_last_commit_final(spec);
        self.highest(|it| it.saved).max(if is_final { self.committed() } else { 0 })
    }

    /// How many machines must know of an epoch, so that no command can be sure without hearing one of them.
    fn witnesses_needed(&self, spec: &RunSpec) -> usize {
        spec.copies.min((self.heartbeats.len() + self.silent(spec).len() + 1).saturating_sub(spec.copies))
    }

    /// The epoch that the nodes started from, if they train. After a blackout etcd may still hold such a generation.
    fn base_of_training(&self) -> Option<Epoch> {
        let run = self.run()?;
        let Phase::Running { base, .. } = run.phase else { return None };
        let mut workers = self.workers().peekable();
        let is_deserted = workers.peek().is_some() && !workers.any(|it| has_lived_through(it, run));
        (!run.is_pass && !is_deserted).then_some(base)
    }

    /// Whether they include one that remembers, of whichever machines have witnessed an epoch.
    fn include_a_witness(&self, spec: &RunSpec) -> bool {
        let (silent, sure) =
            (self.silent(spec).len(), self.heartbeats.values().filter(|it| has_caught_up(it)).count());
        let remember_all = |run| silent == 0 && self.workers().all(|it| has_lived_through(it, run));
        (sure >= spec.copies && silent + self.heartbeats.len() - sure < spec.copies)
            || self.run().is_some_and(remember_all)
    }

    /// Whether too few machines can have synced a record after `epoch` for that to have been published.
    fn rule_out_later(&self, spec: &RunSpec, epoch: Epoch) -> bool {
        let Some(run) = self.run() else { return false };
        let may_have_synced = |it: &&Heartbeat| {
            it.stored.synced > epoch + 1 || it.stored.is_partial || !has_lived_through(it, run)
        };
        self.silent(spec).len() + self.heartbeats.values().filter(may_have_synced).count() < spec.copies
    }

    /// Whether the next command will give the last commit too, though it misses one more machine.
    fn will_be_heard_again(&self, spec: &RunSpec) -> bool {
        let committed = self.committed();
        // One that still takes the generation for running would rule it out.
        let is_witness = |it: &&Heartbeat| match self.run() {
            Some(run) if it.generation() != run.generation => {
                it.saved >= Some(committed) || (!has_caught_up(it) && committed < it.stored.synced)
            }
            _ => committed < it.stored.known,
        };
        let witnesses = self.heartbeats.values().filter(is_witness).count();
        // After a blackout, the next needs every machine or a coordinator in any case.
        (self.is_last_commit_final(spec) && witnesses >= self.witnesses_needed(spec))
            || !self.any_has_caught_up()
    }

    /// Whether the last commit is on a disk, and its generation is over.
    fn is_last_commit_final(&self, spec: &RunSpec) -> bool {
        // A machine that has yet to hear of a new assignment may still be led under the old.
        let has_ended = self.run().is_some_and(|run| run.rival != Some(Rival::Earlier))
            || (self.silent(spec).is_empty() && self.heartbeats.values().all(|it| it.run.is_none()));
        let committed = self.committed();
        has_ended && self.heartbeats.values().any(|it| it.stored.synced > committed)
    }

    /// Whether they know of every epoch that anybody can have been told of before the call began.
    ///
    /// Its record is in etcd and on `copies` machines. So it is enough to have heard etcd's coordinator, or every machine,
    /// or all but fewer than `copies` if those have caught up. The last is no proof if the silent ones may have found
    /// newcomers and gone on with them. Only `stratum train` can give a minority the quorum for that.
    pub fn are_enough(&self, spec: &RunSpec, vantage: Vantage) -> bool {
        let unread = self.heartbeats.values().filter(|it| it.stored.is_partial).count();
        let silent = self.silent(spec).len() + unread;
        let is_too_soon = |it: &Heartbeat| leaderless_for(it) < spec.patience(&Default::default()) + SILENCE;
        let are_the_run = vantage == Vantage::Folder
            || silent < self.heartbeats.len()
            || self.heartbeats.values().any(is_too_soon);
        // Old disks may have learnt an epoch's number from the log, which can be a moment behind, and still lack its record.
        let has_all_records = !self.heartbeats.is_empty()
            && self.have_all_caught_up()
            && self.committed() >= self.highest(|it| it.saved);
        let is_unrivalled = match self.run().and_then(|run| run.rival) {
            // Only the run's folder knows whether the user has founded one.
            Some(Rival::Later) => {
                vantage != Vantage::Joined && self.heartbeats.values().any(|it| it.assignment == spec.id)
            }
            rival => rival.is_none(),
        };
        (self.are_led && is_unrivalled)
            || silent == 0
            || (silent < spec.copies && has_all_records && are_the_run)
            || (has_all_records && unread == 0 && self.miss_only_the_departed(spec))
    }

    /// Whether the nodes train, and every machine answers but some that they have run without.
    ///
    /// Those may be back beyond a cut. So they must be too few to train, and have had no time to end the generation.
    fn miss_only_the_departed(&self, spec: &RunSpec) -> bool {
        let (Some(run), silent) = (self.run(), self.silent(spec)) else { return false };
        let is_at_work = |machine| {
            self.heartbeats.get(machine).is_some_and(|it| {
                (it.assignment, it.generation(), &it.nodes) == (spec.id, run.generation, &NodesState::Running)
                    && !it.is_just_back
                    && leaderless_for(it) < spec.patience(&Default::default()) + SILENCE
            })
        };
        self.base_of_training().is_some()
            && run.rival.is_none()
            && run.placement.iter().all(is_at_work)
            && silent.iter().all(|it| run.departed.contains(it))
            && !spec.could_run_on(silent.len())
    }

    fn highest(&self, epoch_of: impl Fn(&Heartbeat) -> Option<Epoch>) -> Epoch {
        self.heartbeats.values().filter_map(epoch_of).max().unwrap_or(0)
    }

    fn workers(&self) -> impl Iterator<Item = &Heartbeat> {
        self.run().into_iter().flat_map(|run| &run.placement).filter_map(|it| self.heartbeats.get(it))
    }

    /// The latest epoch that they know to be committed. It has all its copies.
    pub fn committed(&self) -> Epoch {
        self.highest(|it| it.stored.known.checked_sub(1))
    }

    /// The newest word of any coordinator, under the newest assignment.
    pub fn run(&self) -> Option<&RunState> {
        let newest = self.heartbeats.values().map(|it| it.assignment).max()?;
        let current = self.heartbeats.values().filter(|it| it.assignment == newest);
        current.filter_map(|it| it.run.as_deref()).max_by_key(|run| run.version())
    }

    /// The machines that are known and have not answered, but for those that are gone.
    pub fn silent(&self, spec: &RunSpec) -> Vec<Machine> {
        let (mut spec, placed) = (Cow::Borrowed(spec), self.run().into_iter().flat_map(|run| &run.placement));
        for (machine, heartbeat) in self.heartbeats.iter().filter(|(_, it)| !it.returned.is_empty()) {
            spec.to_mut().hear_of_returns(machine, heartbeat);
        }
        let named = [&spec.machines, &spec.others, &spec.gone].into_iter().flatten();
        let known = BTreeSet::from_iter(self.asked.iter().chain(named).chain(placed));
        known
            .into_iter()
            .filter(|it| !self.heartbeats.contains_key(it) && !spec.is_gone(it))
            .cloned()
            .collect()
    }

    /// Whether any has heard etcd's coordinator since the call began, and so knows all that was committed before.
    pub fn are_led(&self) -> bool {
        self.are_led
    }

    /// Whether any of them has heard a coordinator since it started, and so does not speak from an old disk.
    pub fn any_has_caught_up(&self) -> bool {
        self.heartbeats.values().any(has_caught_up)
    }

    /// Whether all have.
    pub fn have_all_caught_up(&self) -> bool {
        self.heartbeats.values().all(has_caught_up)
    }

    /// Whether they have the etcd that elects a coordinator, so that one is about to speak.
    pub fn can_elect(&self) -> bool {
        self.heartbeats.values().any(|it| has_caught_up(it) && it.silence_of(&Part::Etcd) < SILENCE)
    }

    /// Whether one of them has nodes at work, and has had etcd and a coordinator within the last `span`.
    pub fn have_worked_within(&self, span: Duration) -> bool {
        let has_worked =
            |it: &Heartbeat| it.nodes == NodesState::Running && !it.is_just_back && leaderless_for(it) < span;
        self.heartbeats.values().any(has_worked)
    }
}

/// The latest epoch that `count` machines know to be saved, by their `heartbeats` or by a coordinator's word in those.
pub(crate) fn witnessed<'a>(heartbeats: impl Iterator<Item = &'a Heartbeat>, count: usize) -> Epoch {
    let (mut own, by_word): (Vec<_>, Vec<_>) =
        heartbeats.map(|it| (it.saved.unwrap_or(0), it.run.as_ref().map_or(0, |run| run.witnessed))).unzip();
    own.sort_unstable();
    by_word.into_iter().chain(own.into_iter().nth_back(count.saturating_sub(1))).max().unwrap_or(0)
}

fn has_lived_through(heartbeat: &Heartbeat, run: &RunState) -> bool {
    heartbeat.first_generation.is_some_and(|first| first < run.generation)
}

fn has_caught_up(heartbeat: &Heartbeat) -> bool {
    heartbeat.knows_latest && heartbeat.highest_generation > 0
}

fn leaderless_for(heartbeat: &Heartbeat) -> Duration {
    heartbeat.silence_of(&Part::Etcd).max(heartbeat.silence_of(&Part::Coordinator))
}
