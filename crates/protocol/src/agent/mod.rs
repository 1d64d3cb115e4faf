//! One machine's part: it does as the coordinator says, and tells what is true in its heartbeats.
//!
//! An agent never ends a generation, and halts no node for want of a coordinator. So whatever it waits out costs no work.

mod disk_work;
mod fetch;
mod gather;
mod local;
mod log_writer;
mod nodes;
mod notice;
mod storage;

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;
use stratum_base::progress::Pace;
use stratum_base::timeouts::{HEARTBEAT, LATE, SILENCE, STALL_DEADLINE};

pub use self::disk_work::{Supply, Wanted};
pub use self::gather::Gathering;
pub use self::nodes::NodeEvent;
use self::nodes::Nodes;
pub use self::notice::Departure;
use self::notice::Notice;
use self::storage::Storage;
pub use self::storage::{DiskEvent, DiskWork, Shards};
use crate::backup::BackupWord;
use crate::store::Contents;
use crate::{
    AssignmentId, Cause, CommitLog, Directive, Epoch, GenerationId, Goal, Heartbeat, Incarnation, Location,
    Machine, NodesState, Part, Phase, Record, Roll, RunSpec, RunState, Share, Spread, Stall, Time,
};

/// Something for the agent's process to do.
#[derive(Clone, Debug, PartialEq)]
pub enum Work {
    /// Starts a node's process.
    Spawn(NodeId),
    /// Kills a node's process. No more of its events may be passed on.
    Kill(NodeId),
    /// Sets all the machine's nodes going.
    Start {
        /// The generation, by which nodes refuse connections from any other.
        generation: GenerationId,
        /// The epoch to start from.
        base: Epoch,
        /// Where they find it.
        shards: Shards,
        /// The epochs that they are to save beside the job's.
        also_saves: Vec<Epoch>,
        /// Every node's address.
        peers: Vec<SocketAddr>,
    },
    /// Stops all the machine's nodes, and empties the outbox.
    Halt,
    /// Lets the nodes run on, and takes the shards up to this epoch out of the outbox.
    Release(Epoch),
    /// Asks all the machine's nodes for a [`NodeEvent::Present`].
    CallRoll(Roll),
    /// To be answered by a [`DiskEvent`].
    Disk(DiskWork),
}

/// What a machine is to fetch from a store outside the cluster, because no machine has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Inheritance {
    /// Whom to ask.
    pub from: Machine,
    /// The records before this epoch.
    pub known: Epoch,
    /// These checkpoints, the most wanted first.
    pub epochs: Vec<Epoch>,
    /// Of those that are spread, only these shards.
    #[serde(default)]
    pub shares: BTreeMap<Epoch, Spread>,
}

/// The decisions of one machine.
#[derive(Debug)]
pub struct Agent {
    name: Machine,
    id: u64,
    born: Time,
    spec: Option<RunSpec>,
    /// The latest directive under that spec.
    directive: Option<Directive>,
    first_generation: Option<GenerationId>,
    highest_generation: GenerationId,
    saved: Option<Epoch>,
    knows_latest: bool,
    /// When a submitter that keeps the run's log last wrote.
    log_heard: Option<Time>,
    /// See [`Heartbeat::dead`].
    dead: Vec<Machine>,
    backup: BackupWord,
    checked: Epoch,
    location: Option<Location>,
    rack: Option<stratum_base::Rack>,
    room: Option<stratum_base::Room>,
    is_outgrown: bool,
    has_tiles: bool,
    lacks_tiles: bool,
    coordinator_heard: Time,
    etcd_heard: Time,
    /// When it last found either, for the first time or after it was late.
    led_since: Time,
    /// When the command that issued the assignment last wrote.
    issuer_heard: Time,
    /// Whether etcd has answered under the present assignment.
    has_found_etcd: bool,
    /// When work last moved on the machine, when data last did on its nodes' links, and when one of those was last made.
    moved_at: Time,
    exchanged_at: Option<Time>,
    greeted_at: Option<Time>,
    /// Since when its nodes' ports have not answered its own calls.
    unanswered: BTreeMap<SocketAddr, Time>,
    loses_large_packets: bool,
    /// When the agent or a node last came back from a pause that made it late.
    returned_at: Option<Time>,
    /// When the agent itself last worked on tiles or checkpoints, which is all that the run waits for of a spare.
    served_at: Option<Time>,
    /// The pieces of epochs that it has fetched since the run last got anywhere. To fetch one again is no progress.
    fetched: BTreeSet<(Epoch, usize)>,
    etcd_member: Option<bool>,
    etcd_voters: Vec<Machine>,
    etcd_is_changing: bool,
    /// The machines that it waits for an answer from, and since when.
    awaited: Vec<(Machine, Time)>,
    notice: Option<Notice>,
    nodes: Nodes,
    storage: Storage,
    work: Vec<Work>,
}

impl Agent {
    /// An agent that has found `contents` on its disk. `id` tells it from the machine's earlier agents.
    pub fn new(now: Time, name: Machine, id: u64, contents: Contents) -> Self {
        Self {
            nodes: Nodes::new(name.clone()),
            storage: Storage::new(now, name.clone(), contents),
            name,
            id,
            born: now,
            spec: None,
            directive: None,
            first_generation: None,
            highest_generation: 0,
            saved: None,
            knows_latest: false,
            log_heard: None,
            dead: Vec::new(),
            backup: BackupWord::default(),
            checked: 0,
            location: None,
            rack: None,
            room: None,
            is_outgrown: false,
            has_tiles: false,
            lacks_tiles: false,
            coordinator_heard: now,
            etcd_heard: now,
            led_since: now,
            issuer_heard: now,
            has_found_etcd: false,
            moved_at: now,
            exchanged_at: None,
            greeted_at: None,
            unanswered: BTreeMap::new(),
            loses_large_packets: false,
            returned_at: None,
            served_at: None,
            fetched: BTreeSet::new(),
            etcd_member: None,
            etcd_voters: Vec::new(),
            etcd_is_changing: false,
            awaited: Vec::new(),
            notice: None,
            work: Vec::new(),
        }
    }

    /// The same agent, knowing which host it is on.
    pub fn at(self, location: Option<Location>) -> Self {
        Self { location, ..self }
    }

    /// The same agent, knowing which rack it is in.
    pub fn in_rack(self, rack: Option<stratum_base::Rack>) -> Self {
        Self { rack, ..self }
    }

    /// Takes in what the machine has for the run while it has no nodes, and how much of that disk is still free.
    pub fn on_room(&mut self, room: stratum_base::Room, free_disk_bytes: u64) {
        self.room = Some(room);
        let needed = self.spec.iter().flat_map(|spec| &spec.needs).map(|it| it.disk_bytes).max().unwrap_or(0);
        self.is_outgrown |= self.run().is_some_and(|run| !run.placement.contains(&self.name))
            && free_disk_bytes < needed
            && room.disk_bytes - free_disk_bytes >= needed.min(room.disk_bytes) / 4;
    }

    /// Takes in [`Heartbeat::has_tiles`] and [`Heartbeat::lacks_tiles`]. Call it after each directive.
    pub fn on_tiles(&mut self, has_tiles: bool, lacks_tiles: bool) {
        (self.has_tiles, self.lacks_tiles) = (has_tiles, lacks_tiles);
    }

    /// What a coordinator last said, under the present assignment.
    pub fn run(&self) -> Option<&RunState> {
        self.directive.as_ref().map(|directive| &*directive.run)
    }

    /// Follows a newer assignment. The nodes of the old one go.
    pub fn follow(&mut self, now: Time, spec: RunSpec) {
        if spec.id > self.assignment() {
            self.halt();
            self.nodes.keep(now, &[], Duration::ZERO, &mut self.work);
            (self.spec, self.directive, self.coordinator_heard, self.etcd_heard) =
                (Some(spec), None, now, now);
            self.issuer_heard = now;
            (self.has_found_etcd, self.moved_at, self.fetched) = (false, now, BTreeSet::new());
        }
    }

    /// The agent has been held up for [`LATE`] or longer, which its own clock does not show.
    pub fn on_return(&mut self, now: Time) {
        self.returned_at = Some(now);
    }

    /// Takes in its clock's [longest gap](crate::Clock::take_gap). Call it before each decision.
    pub fn on_gap(&mut self, now: Time, gap: Duration) {
        self.nodes.on_gap(now, gap);
        self.storage.on_gap(gap);
    }

    /// The command that issued the assignment is still there.
    pub fn on_issuer(&mut self, now: Time) {
        self.issuer_heard = now;
    }

    /// It says that the scheduler has found these machines dead.
    pub fn on_dead(&mut self, machines: &[Machine]) {
        self.dead = machines.to_vec();
    }

    /// Whether an errand is to be given up, as nobody waits for it any more.
    ///
    /// Only the coordinator's machine says so, and the others follow it. One that is merely cut off then ends nothing.
    pub fn has_lost_issuer(&self, now: Time) -> bool {
        let coordinator = self.current_directive(now).and_then(|it| it.run.coordinator.as_ref());
        coordinator.is_some_and(|(host, _)| *host == self.name)
            && now < self.etcd_heard + SILENCE
            && now >= self.issuer_heard + STALL_DEADLINE
    }

    /// The assignment that this machine is to issue, with a random `lot`, and the coordinator's word that calls for it.
    ///
    /// As with an errand, only the coordinator's machine does so, and the others follow it.
    pub fn resized(&self, now: Time, lot: u64) -> Option<(RunSpec, &RunState)> {
        let run = self.unattended_run(now)?;
        let spec = match &run.resizing.as_ref()?.whole {
            Some(whole) => self.spec.as_ref()?.grown(&run.placement, whole, lot),
            None => self.spec.as_ref()?.without(&run.placement, &run.overdue, lot)?,
        };
        Some((spec, run))
    }

    /// Whether this machine is the one to look for better plans.
    pub fn may_plan(&self, now: Time) -> bool {
        let goes_on = |run: &RunState| match run.phase {
            // Nodes fail for good if an upgrade has outgrown their plan, which another would cure.
            Phase::Failed => run.obstacle.as_ref().is_some_and(|it| it.cause == Cause::Process),
            phase => !matches!(phase, Phase::Finishing | Phase::Finished),
        };
        self.unattended_run(now).is_some_and(|run| run.knows_latest && goes_on(run))
    }

    /// The assignment to issue for a plan that it has found in place of `replaced`, unless that is too late by now.
    pub fn replanned(
        &self,
        now: Time,
        replaced: AssignmentId,
        planned: RunSpec,
        lot: u64,
    ) -> Option<RunSpec> {
        let run = self.unattended_run(now).filter(|_| self.may_plan(now) && replaced == self.assignment())?;
        self.spec.as_ref()?.replanned(&run.placement, planned, lot)
    }

    /// The coordinator's word, if that is on this machine and no command is there to issue assignments.
    fn unattended_run(&self, now: Time) -> Option<&RunState> {
        let run = &self.current_directive(now)?.run;
        let is_here = run.coordinator.as_ref()?.0 == self.name && now < self.etcd_heard + SILENCE;
        (is_here && run.is_unattended).then_some(run)
    }

    /// See [`RunSpec::returned`]. It must be filed with the assignment.
    pub fn returned(&self) -> BTreeSet<Machine> {
        self.spec.as_ref().map(RunSpec::returned).unwrap_or_default()
    }

    /// The submitter has told the user that `saved` is saved, so no coordinator may go back behind it in silence.
    /// It `knows_latest` if no machine can have trained unseen.
    pub fn on_reported(&mut self, saved: Option<Epoch>, knows_latest: bool) {
        self.saved = self.saved.max(saved);
        self.knows_latest |= knows_latest;
    }

    /// What was reported is all that the run's log has.
    pub fn on_log(&mut self, now: Time) {
        self.log_heard = Some(now);
    }

    /// Whether the coordinator waits for machines only because nobody knows the latest epoch.
    pub fn awaits_log(&self, now: Time) -> bool {
        self.waits_for_a_machine() && self.current_directive(now).is_some_and(|it| !it.run.knows_latest)
    }

    /// The machine has itself read the run's log, which ends at `logged` and lies on another disk than its own.
    ///
    /// That is as good as the submitter's word, unless the log ended well before the disks' records do. The run has then
    /// gone on unlogged, for all that anyone knows beyond them too.
    pub fn on_log_read(&mut self, now: Time, logged: Epoch) {
        let (Some(directive), Some(latest)) = (self.current_directive(now), self.commit_log().latest())
        else {
            return;
        };
        let unlogged = directive.known.saturating_sub(1).saturating_sub(logged + latest.skipped + 1);
        if logged > 0 && unlogged as f64 * latest.facts.seconds <= SILENCE.as_secs_f64() {
            self.on_reported(Some(logged), false);
            self.on_log(now);
        }
    }

    /// No coordinator may go back in silence behind an epoch that the backup has either.
    pub fn on_backup(&mut self, word: BackupWord) {
        self.on_reported(Some(word.newest).filter(|&epoch| epoch > 0), false);
        self.backup = word;
    }

    /// The submitter has made the checks up to `epoch`, so what was kept for them may go.
    pub fn on_checked(&mut self, epoch: Epoch) {
        self.checked = self.checked.max(epoch);
    }

    /// Takes in what its disk has free while nodes run.
    ///
    /// No plan counts what is kept for checks. So that is given up once the disk could not hold a slot's part again, which
    /// leaves room for a check too. A submitter that is there is about to make the latest one.
    pub fn on_free_disk(&mut self, now: Time, bytes: u64) {
        if let Some(RunSpec { goal: Goal::Train(training), needs, .. }) = &self.spec
            && needs.iter().any(|it| bytes < it.disk_bytes)
        {
            let spared = if self.knows_log(now) { training.recompute_every } else { 0 };
            self.on_checked(self.saved.unwrap_or(0).saturating_sub(spared));
        }
    }

    fn knows_log(&self, now: Time) -> bool {
        self.log_heard.is_some_and(|heard| now < heard + SILENCE)
    }

    /// Takes in a directive, unless it is for another agent, another assignment or an earlier generation.
    pub fn obey(&mut self, now: Time, directive: Directive) {
        let run = &directive.run;
        let is_own = directive.to.as_ref().is_some_and(|(name, id)| (name, *id) == (&self.name, self.id));
        if !is_own || directive.assignment != self.assignment() || run.generation < self.highest_generation {
            return;
        }
        if run.generation > self.highest_generation {
            self.fetched.clear();
            // The generation that starts the nodes follows the one in which they were made ready.
            if !matches!(run.phase, Phase::Running { .. }) {
                self.storage.require_checks();
            }
            self.nodes.halt(&mut self.work);
            // What made a node differ from its replicas may still be in its memory.
            let is_new = |of| of >= self.highest_generation && self.directive.is_some();
            let fault = run.fault.as_ref().filter(|(of, fault)| is_new(*of) && fault.cause == Cause::Corrupt);
            for &node in fault.iter().flat_map(|(_, fault)| &fault.unreachable) {
                self.nodes.restart(node, Cause::Corrupt, "differs from its replicas", true, &mut self.work);
            }
        }
        if self.storage.learn(&directive.records) {
            self.nodes.note_commit();
            self.fetched.clear();
        }
        self.spec.iter_mut().for_each(|spec| spec.note_returns(&run.returned));
        self.first_generation.get_or_insert(run.generation);
        self.highest_generation = run.generation;
        self.on_reported(run.saved, run.knows_latest);
        if self.directive.as_ref().is_none_or(|last| last.run.placement != run.placement) {
            self.moved_at = now;
        }
        if self.directive.is_none() || now >= self.coordinator_heard + LATE {
            self.led_since = now;
        }
        (self.directive, self.coordinator_heard) = (Some(directive), now);
    }

    /// Goes on fetching an inheritance, which needs neither an assignment nor a coordinator. Call it before each decision.
    pub fn inherit(&mut self, now: Time, inheritance: &Inheritance) {
        self.storage.inherit(now, inheritance, &mut self.work);
    }

    fn halt(&mut self) {
        self.nodes.halt(&mut self.work);
        self.storage.require_checks();
    }

    /// Takes in what a node has said or done.
    pub fn on_node(&mut self, now: Time, node: NodeId, event: NodeEvent) {
        if let NodeEvent::Failed { cause: Cause::Disk, reason, .. } = &event {
            self.storage.on(now, DiskEvent::Refused(None, reason.clone()));
        }
        match event {
            NodeEvent::Exchanged => (self.moved_at, self.exchanged_at) = (now, Some(now)),
            NodeEvent::Greeted => self.greeted_at = Some(now),
            NodeEvent::Alive(Pace::Moving)
            | NodeEvent::Ready(_)
            | NodeEvent::Connected(_)
            | NodeEvent::Acked(..)
            | NodeEvent::Predicted(_) => self.moved_at = now,
            _ => {}
        }
        if self.nodes.heard_at(node).is_some_and(|at| now >= at + LATE) {
            self.on_return(now);
        }
        self.nodes.on(now, node, event, &mut self.work);
    }

    /// Takes in since when its nodes' ports have not answered its own calls.
    pub fn on_calls(&mut self, unanswered: BTreeMap<SocketAddr, Time>) {
        self.unanswered = unanswered;
    }

    /// See [`Heartbeat::loses_large_packets`].
    pub fn on_large_packets(&mut self, are_lost: bool) {
        self.loses_large_packets = are_lost;
    }

    /// Takes in the outcome of disk work.
    pub fn on_disk(&mut self, now: Time, event: DiskEvent) {
        let has_moved = match &event {
            DiskEvent::Fetched(epoch, _, share) if self.is_wanted(*epoch, share.as_ref()) => {
                self.fetched.extend(Share::pieces(share.as_ref()).map(|piece| (*epoch, piece)));
                true
            }
            DiskEvent::Recalled(..) => true,
            DiskEvent::Checked(manifest) => self.is_awaited(&DiskWork::Check(manifest.epoch)),
            DiskEvent::Done(task) => self.is_awaited(task),
            _ => false,
        };
        if has_moved {
            self.moved_at = now;
            self.served_at = matches!(event, DiskEvent::Fetched(..)).then_some(now).or(self.served_at);
        }
        self.storage.on(now, event);
    }

    /// Whether the run may be waiting for `task`. The disk's own rounds go on for ever, and so show no progress.
    pub fn is_awaited(&self, task: &DiskWork) -> bool {
        match *task {
            DiskWork::Check(epoch) => {
                self.directive.as_ref().is_some_and(|it| it.run.phase == Phase::Preparing { base: epoch })
                    && self.storage.shards_to_start_from(epoch).is_none()
            }
            DiskWork::Fetch(epoch, ref source, _) => self.is_wanted(epoch, source.share()),
            DiskWork::Discard(epoch) | DiskWork::Trim(epoch, ..) | DiskWork::DiscardLocal(epoch) => {
                self.is_wanted(epoch, None)
            }
            DiskWork::Label(ref record) => self.is_wanted(record.epoch, None),
            // Nodes that run wait for no machine that is late with the records of epochs which they have saved.
            DiskWork::Append(_) => !matches!(
                self.directive.as_ref().map(|it| it.run.phase),
                Some(Phase::Running { base, released })
                    if base < released && self.commit_log().next_epoch() == released + 1
            ),
            DiskWork::CheckRecords(..) | DiskWork::CheckLocal(_) | DiskWork::Probe(..) | DiskWork::Pulse => {
                false
            }
            _ => true,
        }
    }

    /// Whether work on a copy of `epoch`, or on a `share` of it, brings the run on. Nodes that run wait for no repair of a saved one.
    fn is_wanted(&self, epoch: Epoch, share: Option<&Share>) -> bool {
        let phase = self.directive.as_ref().map(|directive| directive.run.phase);
        let is_new = match share {
            Some(share) => share.shards.iter().any(|&shard| !self.fetched.contains(&(epoch, shard))),
            None => self.fetched.range((epoch, 0)..=(epoch, usize::MAX)).next().is_none(),
        };
        is_new && !matches!(phase, Some(Phase::Running { released, .. }) if epoch <= released)
    }

    /// The agent's own work has moved: on tiles, on checkpoints, or on founding etcd.
    pub fn on_progress(&mut self, now: Time) {
        (self.moved_at, self.served_at) = (now, Some(now));
    }

    /// How long no work has moved, in whole heartbeats. A spare that only starts and joins, however often, does none.
    fn still_for(&self, now: Time) -> Duration {
        let told = self.directive.as_ref().map(|directive| &directive.run.placement);
        let placement = told.or(self.spec.as_ref().map(|spec| &spec.machines));
        let since = if placement.is_none_or(|it| it.contains(&self.name)) {
            Some(self.moved_at)
        } else {
            self.served_at
        };
        let beats = since
            .map_or(u32::MAX, |since| (now.saturating_sub(since).as_millis() / HEARTBEAT.as_millis()) as u32);
        if beats >= 3 { HEARTBEAT * beats } else { Duration::ZERO }
    }

    /// Whether etcd has answered under the present assignment.
    pub fn has_found_etcd(&self) -> bool {
        self.has_found_etcd
    }

    /// Whether the coordinator has said that it cannot go on without a machine that it does not hear.
    pub fn waits_for_a_machine(&self) -> bool {
        let obstacle = self.directive.as_ref().and_then(|directive| directive.run.obstacle.as_ref());
        obstacle.is_some_and(|obstacle| obstacle.cause == Cause::Machine)
    }

    /// Whether it has heard no coordinator for a while.
    pub fn is_unled(&self, now: Time) -> bool {
        now >= self.coordinator_heard + SILENCE
    }

    /// The machine's lease in etcd has just been renewed.
    pub fn on_lease_renewed(&mut self, now: Time) {
        if now >= std::mem::replace(&mut self.etcd_heard, now) + LATE {
            self.led_since = now;
        }
        if !std::mem::replace(&mut self.has_found_etcd, true) {
            self.moved_at = now;
        }
    }

    /// Whether the machine's member of etcd is running, if it has one, and whether any member is being replaced.
    pub fn on_etcd_members(&mut self, is_running: Option<bool>, is_changing: bool) {
        (self.etcd_member, self.etcd_is_changing) = (is_running, is_changing);
    }

    /// See [`Heartbeat::etcd_voters`].
    pub fn on_etcd_voters(&mut self, voters: Vec<Machine>) {
        self.etcd_voters = voters;
    }

    /// Asks how long each machine from which a new epoch is being fetched has left a query unanswered.
    pub fn watch_sources(&mut self, now: Time, silence_of: impl Fn(&Machine) -> Duration) {
        let writers = self.current_directive(now).into_iter().flat_map(|it| &it.tasks.fetch);
        let writers = writers.flat_map(|(_, source)| source.outboxes());
        let mut awaited: Vec<_> =
            writers.map(|machine| (machine.clone(), now.saturating_sub(silence_of(machine)))).collect();
        awaited.sort();
        awaited.dedup_by(|later, earlier| later.0 == earlier.0);
        if awaited.iter().any(|(_, since)| now >= *since + HEARTBEAT) {
            self.storage.excuse_unfetched();
        }
        self.awaited = awaited;
    }

    /// The machines whose stores it is to read, if a coordinator says. Work under an earlier order waits for no other
    /// that falls silent, since it keeps the next work on its epoch waiting.
    pub fn sources(&self, now: Time) -> Option<BTreeSet<Machine>> {
        let tasks = &self.current_directive(now)?.tasks;
        let fetched = tasks.fetch.iter().flat_map(|(_, source)| source.holders());
        let gathered = tasks.gather.iter().flat_map(|(_, holders)| holders.iter().flatten());
        Some(fetched.chain(gathered).cloned().collect())
    }

    /// What to do now. Call it after each batch of input, and a few times a second.
    pub fn decide(&mut self, now: Time) -> Vec<Work> {
        let directive = self.directive.as_ref().filter(|_| now < self.coordinator_heard + SILENCE);
        self.storage.decide(now, directive, &mut self.work);
        self.storage.forget(self.saved.unwrap_or(0));
        self.direct_nodes(now);
        std::mem::take(&mut self.work)
    }

    fn direct_nodes(&mut self, now: Time) {
        let (Some(spec), Some(directive @ Directive { run, start, roll, .. })) =
            (&self.spec, &self.directive)
        else {
            return;
        };
        let predecessor = run.successors.iter().find(|(_, spare)| **spare == self.name).map(|(it, _)| it);
        let own = spec.nodes_on(&run.placement, predecessor.unwrap_or(&self.name));
        let is_over = match spec.goal {
            Goal::Train(_) => matches!(run.phase, Phase::Finished | Phase::Failed),
            // The nodes of a pass stay, since only they can tell the next coordinator that it is done.
            Goal::Predict(_) => run.phase == Phase::Failed,
            Goal::Rest => true,
        };
        if is_over || run.phase != Phase::Finishing {
            self.nodes.keep(now, if is_over { &[] } else { own }, self.patience(), &mut self.work);
        }
        self.nodes.call_roll(*roll, &mut self.work);
        if self.nodes.addresses().len() == own.len() && now < self.coordinator_heard + SILENCE {
            self.storage.gather(now, directive, own, &mut self.work);
        }
        let Phase::Running { base, released } = run.phase else { return };
        if let Some((incarnation, peers)) = start
            && *incarnation == self.incarnation()
            && self.nodes_state() == NodesState::Ready(base)
            && let Some(shards) = self.storage.shards_to_start_from(base)
        {
            self.nodes.start(run.generation, base, peers.clone());
            self.work.push(Work::Start {
                generation: run.generation,
                base,
                shards,
                also_saves: run.also_saves.clone(),
                peers: peers.clone(),
            });
        }
        if !self.storage.local.needs_outbox(released) {
            self.nodes.release(released, &mut self.work);
        }
        if let Some(why) = self.storage.take_unfetchable(now) {
            self.nodes.fail_machine(Stall::new(Cause::Network, why).blaming([&self.name]));
        }
    }

    /// How long a frozen process of this machine is waited for, before it is killed.
    pub fn patience(&self) -> Duration {
        SILENCE + self.spec.as_ref().map_or(Duration::ZERO, |spec| spec.patience(self.commit_log()))
    }

    fn current_directive(&self, now: Time) -> Option<&Directive> {
        self.directive.as_ref().filter(|_| now < self.coordinator_heard + SILENCE)
    }

    fn nodes_state(&self) -> NodesState {
        let base = self.directive.as_ref().and_then(|directive| match directive.run.phase {
            Phase::Preparing { base } | Phase::Running { base, .. } => Some(base),
            _ => None,
        });
        self.nodes.state(base.filter(|&base| self.storage.shards_to_start_from(base).is_some()))
    }

    fn incarnation(&self) -> Incarnation {
        Incarnation { agent: self.id, failures: self.nodes.failures }
    }

    /// The id of the assignment that it follows, or zero.
    pub fn assignment(&self) -> AssignmentId {
        self.spec.as_ref().map_or(AssignmentId::default(), |spec| spec.id)
    }

    /// The records that it knows.
    pub fn commit_log(&self) -> &CommitLog {
        self.storage.commit_log()
    }

    /// The first epoch whose record may be only in memory, of the latest few.
    fn first_unsynced(&self, now: Time) -> Epoch {
        let latest_few = self.commit_log().since(0).iter().rev().take(8).next_back();
        self.storage.stored(now).synced.max(latest_few.map_or(0, |it| it.epoch))
    }

    /// Whether its disk takes writes, as far as it knows.
    pub fn has_sound_disk(&self, now: Time) -> bool {
        now < self.storage.last_sign(now) + SILENCE
    }

    /// Its heartbeat for the coordinator.
    pub fn heartbeat_for_coordinator(&self, now: Time) -> Heartbeat {
        let known = self.directive.as_ref().map_or(Epoch::MAX, |directive| directive.known);
        Heartbeat {
            acks: self.nodes.acks(),
            roll: self.nodes.answered,
            uptime: None,
            ..self.heartbeat_with(now, known, self.directive.as_ref().is_some_and(|it| it.wants_records))
        }
    }

    /// Its heartbeat for a command, which must tell whether the coordinator has spoken since it began to ask.
    pub fn heartbeat_for_command(&self, now: Time) -> Heartbeat {
        let mut heartbeat = self.heartbeat_with(now, self.first_unsynced(now), true);
        for (part, heard) in [(Part::Etcd, self.etcd_heard), (Part::Coordinator, self.coordinator_heard)] {
            heartbeat.silences.retain(|(rounded, _)| *rounded != part);
            heartbeat.silences.extend((now > heard + HEARTBEAT).then(|| (part, now - heard)));
        }
        heartbeat
    }

    /// Its heartbeat for a listener who has no record of `known` and later epochs.
    pub fn heartbeat(&self, now: Time, known: Epoch) -> Heartbeat {
        self.heartbeat_with(now, known, false)
    }

    /// All machines send a listener the same records, so the more there are, the fewer each sends unless it `is_asked`.
    fn records_from(&self, known: Epoch, is_asked: bool) -> Vec<Record> {
        let machines = self.spec.as_ref().map_or(usize::MAX, |spec| spec.machines.len() + spec.others.len());
        let most = if is_asked { usize::MAX } else { 2 * CommitLog::PAGE / machines.max(1) };
        self.commit_log().since(known).iter().take(most.clamp(4, CommitLog::PAGE)).cloned().collect()
    }

    fn heartbeat_with(&self, now: Time, known: Epoch, is_asked_for_records: bool) -> Heartbeat {
        let own = [
            (Part::Disk, self.storage.last_sign(now)),
            (Part::Etcd, self.etcd_heard),
            (Part::Coordinator, self.coordinator_heard),
        ];
        let awaited = self.awaited.iter().map(|(machine, since)| (Part::Peer(machine.clone()), *since));
        // Lengths are rounded and the usual ones left out, so that a heartbeat changes only when there is news.
        let silence = |(part, since): (Part, Time)| {
            let quarters = (now.saturating_sub(since).as_millis() / (HEARTBEAT / 2).as_millis()) as u32;
            (quarters >= 6).then(|| (part, HEARTBEAT / 2 * quarters))
        };
        let beats_lived = now.saturating_sub(self.born).as_millis().div_ceil(HEARTBEAT.as_millis()) as u32;
        Heartbeat {
            assignment: self.assignment(),
            returned: self.returned(),
            incarnation: self.incarnation(),
            run: self.directive.as_ref().map(|directive| directive.run.clone()),
            silences: own
                .into_iter()
                .chain(self.nodes.last_signs())
                .chain(awaited)
                .filter_map(silence)
                .collect(),
            still_for: self.still_for(now),
            is_exchanging: self.exchanged_at.is_some_and(|at| now < at + LATE),
            is_joining: self.greeted_at.is_some_and(|at| now < at + LATE)
                && self.nodes_state() == NodesState::Connecting,
            crawling: self.nodes.crawling(),
            loses_large_packets: self.loses_large_packets,
            walled: self
                .unanswered
                .iter()
                .filter(|&(_, &since)| now >= since + LATE / 2)
                .map(|(&at, _)| at)
                .collect(),
            is_just_back: self.returned_at.is_some_and(|at| now < at + SILENCE),
            is_newly_led: now < self.led_since + SILENCE,
            is_leaving: self.is_leaving(),
            stays_for: self.stays_for(now),
            etcd_member: self.etcd_member,
            etcd_voters: self.etcd_voters.clone(),
            etcd_is_changing: self.etcd_is_changing,
            nodes: self.nodes_state(),
            addresses: self.nodes.addresses(),
            failures: self.nodes.latest_failures(),
            released: self.nodes.released(),
            acks: Vec::new(),
            roll: Roll::default(),
            stored: self.storage.stored(now),
            saved: self.saved,
            knows_latest: self.knows_latest,
            knows_log: self.knows_log(now),
            dead: if now < self.issuer_heard + LATE { self.dead.clone() } else { Vec::new() },
            backup: self.backup,
            checked: self.checked,
            location: self.location,
            rack: self.rack,
            room: self.room,
            is_outgrown: self.is_outgrown,
            has_tiles: self.has_tiles,
            lacks_tiles: self.lacks_tiles,
            uptime: Some(HEARTBEAT * beats_lived).filter(|&it| it <= SILENCE),
            first_generation: self.first_generation,
            highest_generation: self.highest_generation,
            records: self.records_from(known, is_asked_for_records),
            records_from: known,
        }
    }
}
