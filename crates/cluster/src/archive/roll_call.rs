//! Asking a run's agents how far it is, and judging whether enough of them have answered to know.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use stratum_base::timeouts::{HEARTBEAT, POLL, SILENCE};
use stratum_protocol::{Epoch, Heartbeat, Machine, NodesState, Part, Phase, RunSpec, RunState};

use crate::net::{Client, Contact, Directory, Query, Roster};
use crate::process::background;

/// How many agents are asked for their roster. Any one may have an old one.
const ROSTERS: usize = 8;

/// What the agents have said since the call began.
#[derive(Debug, Default)]
pub(crate) struct Answers {
    /// The latest of each that has answered.
    pub heartbeats: BTreeMap<Machine, Heartbeat>,
    /// Those that have heard both etcd and its coordinator since the call began.
    led: BTreeSet<Machine>,
    /// The latest epoch that any knew to be committed or given when it first answered.
    pub first_word: Epoch,
    /// When each last ended a long wait. It may have been frozen until then, and its clock skips such a pause.
    woke: BTreeMap<Machine, Duration>,
    /// Those that have not yet answered or refused.
    pub awaited: BTreeSet<Machine>,
    /// Those whose host has said that nothing listens there.
    pub down: BTreeSet<Machine>,
    /// Where they all listen.
    pub roster: Roster,
}

enum Reply {
    Roster(Roster),
    Down(Machine),
    /// With the times at which it was asked for and came.
    Heartbeat(Machine, Option<Box<Heartbeat>>, Range<Duration>),
}

/// Asks again and again, and hands over what has come.
pub(super) struct RollCall {
    pub answers: Answers,
    client: Arc<Client>,
    began: Instant,
    called: BTreeSet<(Machine, SocketAddr)>,
    rosters_asked: Arc<AtomicUsize>,
    channel: (mpsc::Sender<Reply>, mpsc::Receiver<Reply>),
}

impl RollCall {
    pub fn begin(client: Arc<Client>, roster: &Roster) -> Self {
        let (answers, called, rosters_asked) = Default::default();
        let mut call =
            Self { answers, client, began: Instant::now(), called, rosters_asked, channel: mpsc::channel() };
        call.include(roster);
        call
    }

    /// How long ago it began.
    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// Waits a moment for more answers. Returns false once the call has lasted for `patience`.
    pub fn listen(&mut self, patience: Duration) -> bool {
        let first = self.channel.1.recv_timeout(POLL).ok();
        for reply in Vec::from_iter(first.into_iter().chain(self.channel.1.try_iter())) {
            match reply {
                Reply::Roster(roster) => self.include(&roster),
                Reply::Down(machine) => drop(self.answers.down.insert(machine)),
                Reply::Heartbeat(machine, heartbeat, wait) => {
                    self.answers.awaited.remove(&machine);
                    self.answers.note_wait(&machine, &wait);
                    heartbeat.into_iter().for_each(|it| self.answers.hear(&machine, *it, wait.start));
                }
            }
        }
        self.began.elapsed() < patience
    }

    fn include(&mut self, roster: &Roster) {
        self.answers.roster.merge(roster.contacts());
        for (machine, Contact { address, .. }) in self.answers.roster.contacts().clone() {
            if self.called.insert((machine.clone(), address)) {
                self.answers.awaited.insert(machine.clone());
                self.keep_asking(machine, address);
            }
        }
    }

    fn keep_asking(&self, machine: Machine, address: SocketAddr) {
        let (client, began, rosters_asked, replies) =
            (self.client.to(&machine), self.began, self.rosters_asked.clone(), self.channel.0.clone());
        let mut is_new = true;
        background("ask", move || -> Result<(), mpsc::SendError<Reply>> {
            loop {
                let (asked, heartbeat) =
                    (began.elapsed(), client.json::<Box<Heartbeat>>(address, &Query::Heartbeat.to(&machine)));
                if heartbeat.as_ref().is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused) {
                    replies.send(Reply::Down(machine.clone()))?;
                }
                // An agent listens a moment before it has read its disk.
                let heartbeat = heartbeat.ok().filter(|it| it.incarnation.agent != 0);
                if heartbeat.is_some()
                    && std::mem::take(&mut is_new)
                    && rosters_asked.fetch_add(1, Ordering::Relaxed) < ROSTERS
                    && let Ok(Directory { roster, .. }) = client.json(address, &Query::Directory)
                {
                    replies.send(Reply::Roster(roster))?;
                }
                replies.send(Reply::Heartbeat(machine.clone(), heartbeat, asked..began.elapsed()))?;
                std::thread::sleep(HEARTBEAT / 2);
            }
        });
    }
}

impl Answers {
    fn note_wait(&mut self, machine: &Machine, wait: &Range<Duration>) {
        if wait.end - wait.start >= 2 * HEARTBEAT {
            self.woke.insert(machine.clone(), wait.end);
        }
    }

    /// Takes in a heartbeat that was `asked` for so long after the call began.
    fn hear(&mut self, machine: &Machine, heartbeat: Heartbeat, asked: Duration) {
        // A heartbeat rounds its silences down, and leaves out those under one and a half beats.
        let leaderless = leaderless_for(&heartbeat).max(HEARTBEAT * 5 / 4) + HEARTBEAT / 4;
        let awake = asked.saturating_sub(self.woke.get(machine).copied().unwrap_or_default());
        // One that lags far behind is not sent the newest records.
        let is_told_all = |run: &RunState| run.knows_latest && run.saved < Some(heartbeat.stored.known);
        if leaderless <= awake && heartbeat.run.as_deref().is_some_and(is_told_all) {
            self.led.insert(machine.clone());
        }
        if !self.heartbeats.contains_key(machine) {
            self.first_word =
                self.first_word.max(heartbeat.stored.known.saturating_sub(1)).max(heartbeat.given);
        }
        self.heartbeats.insert(machine.clone(), heartbeat);
    }

    /// The newest word of any coordinator, under the newest assignment.
    pub fn run(&self) -> Option<&RunState> {
        let newest = self.heartbeats.values().map(|it| it.assignment).max()?;
        let current = self.heartbeats.values().filter(|it| it.assignment == newest);
        current.filter_map(|it| it.run.as_deref()).max_by_key(|run| run.version())
    }

    /// The machines that are known and have not answered, but for those that the user has named as gone.
    pub fn silent(&self, spec: Option<&RunSpec>) -> Vec<Machine> {
        let assigned = spec.into_iter().flat_map(|spec| spec.machines.iter().chain(&spec.others));
        let placed = self.run().into_iter().flat_map(|run| &run.placement);
        let known = BTreeSet::from_iter(self.roster.contacts().keys().chain(assigned).chain(placed));
        let is_gone = |machine| spec.is_some_and(|spec| spec.gone.contains(machine));
        known.into_iter().filter(|it| !self.heartbeats.contains_key(it) && !is_gone(*it)).cloned().collect()
    }

    /// Whether any of them has heard a coordinator since it started, and so does not speak from an old disk.
    pub fn any_has_caught_up(&self) -> bool {
        self.heartbeats.values().any(has_caught_up)
    }

    /// Whether one of them has nodes at work, and has had etcd and a coordinator within the last `span`.
    pub fn have_worked_within(&self, span: Duration) -> bool {
        let has_worked =
            |it: &Heartbeat| it.declarable().is_some() && !it.is_just_back && leaderless_for(it) < span;
        self.heartbeats.values().any(has_worked)
    }

    /// Whether a newcomer lacks only a coordinator to catch up, and the others have the etcd that will elect one.
    pub fn await_an_election(&self) -> bool {
        let can_elect = |it: &Heartbeat| has_caught_up(it) && it.silence_of(&Part::Etcd) < SILENCE;
        self.heartbeats.values().any(can_elect) && !self.heartbeats.values().all(has_caught_up)
    }

    /// The latest epoch that they know to have been declared saved.
    pub fn declared(&self) -> Epoch {
        self.heartbeats.values().filter_map(|it| it.saved).max().unwrap_or(0)
    }

    /// The latest epoch that they know a command to have given, or the nodes to have gone on from.
    pub fn given(&self) -> Epoch {
        let base = match self.run().map(|run| run.phase) {
            Some(Phase::Running { base, released }) => base.min(released),
            _ => 0,
        };
        self.heartbeats.values().map(|it| it.given).fold(base, Epoch::max)
    }

    /// The latest epoch that they know to be committed. It has all its copies, and the run will go on from it.
    pub fn committed(&self) -> Epoch {
        self.heartbeats.values().map(|it| it.stored.known.saturating_sub(1)).fold(self.given(), Epoch::max)
    }

    /// The latest epoch that they know to have been given, or whose record one of them has synced, in its mirror too.
    pub fn recorded(&self) -> Epoch {
        self.heartbeats.values().map(|it| it.stored.synced.saturating_sub(1)).fold(self.given(), Epoch::max)
    }

    /// The first epoch of which none of them has a record.
    pub fn first_unknown(&self) -> Epoch {
        self.heartbeats.values().map(|it| it.stored.known).max().unwrap_or(0)
    }

    /// Whether any has heard etcd's coordinator since the call began, and so knows all that was committed before.
    pub fn are_led(&self) -> bool {
        !self.led.is_empty()
    }

    /// While nodes run, their agents remember all that they were told. Otherwise any may have been started again.
    fn have_running_nodes(&self) -> bool {
        self.run().is_some_and(|run| {
            let runs = |it: &Heartbeat| it.generation() == run.generation && it.nodes == NodesState::Running;
            matches!(run.phase, Phase::Running { .. }) && self.heartbeats.values().any(runs)
        })
    }

    /// Whether a committed epoch may have been declared or given without their knowing.
    ///
    /// A silent machine knows no more than they do if the run has had one coordinator, they still hear it, and the
    /// silent are too few to be all that a command has told.
    pub fn may_have_missed_word(&self, spec: &RunSpec) -> bool {
        let silent = self.silent(Some(spec)).len();
        let hear_all =
            !self.led.is_empty() && self.run().is_some_and(|run| run.term == 0) && silent < spec.copies;
        !self.have_running_nodes() || (silent > 0 && !hear_all)
    }

    /// The latest epoch that may have been declared or given without their knowing.
    ///
    /// A new coordinator finds its predecessor's last commit in etcd. A worker that never answered a roll call for that
    /// shows that nobody declared it. Enough must have answered to include one who would know that it was given.
    pub fn may_have_been_told(&self, spec: &RunSpec) -> Epoch {
        let has_witness = self.silent(Some(spec)).len() < spec.copies && self.heartbeats.len() >= spec.copies;
        let generation = self.run().map(|run| run.generation).filter(|_| has_witness);
        let led = self.led.iter().map(|name| &self.heartbeats[name]);
        let limits = led.filter(|it| Some(it.generation()) == generation).filter_map(Heartbeat::declarable);
        limits.fold(self.committed(), Epoch::min).max(self.given())
    }

    /// How many agents must remember an epoch that is given before it is declared, so that every later command hears
    /// of it. The survivor of a pair will do once its nodes have stopped, as then the other's have too.
    pub fn witnesses_needed(&self, spec: &RunSpec) -> usize {
        match self.have_running_nodes() || self.silent(Some(spec)).len() >= spec.copies {
            true => spec.copies,
            false => spec.copies.min(self.heartbeats.len()),
        }
    }

    /// Whether no epoch after [`Self::committed`] can have been announced or given before the call began.
    ///
    /// An announced epoch's record is in etcd and on `copies` machines. So it is enough to have heard, since the call
    /// began, from etcd's coordinator, or from every machine, or from all but fewer than `copies` if those have
    /// caught up. The last is no proof if the silent ones may have found newcomers and gone on with them. Only
    /// `stratum train` can give a minority the quorum for that, and `knows_newcomers` says that it has seen none.
    pub fn are_enough(&self, spec: &RunSpec, knows_newcomers: bool) -> bool {
        let unread = self.heartbeats.values().filter(|it| it.stored.is_partial).count();
        let silent = self.silent(Some(spec)).len() + unread;
        let is_too_soon = |it: &Heartbeat| leaderless_for(it) < spec.patience(&Default::default()) + SILENCE;
        let are_the_run =
            knows_newcomers || silent < self.heartbeats.len() || self.heartbeats.values().any(is_too_soon);
        let has_all_records = !self.heartbeats.is_empty() && self.heartbeats.values().all(has_caught_up);
        !self.led.is_empty() || silent == 0 || (silent < spec.copies && has_all_records && are_the_run)
    }
}

fn has_caught_up(heartbeat: &Heartbeat) -> bool {
    heartbeat.knows_latest && heartbeat.highest_generation > 0
}

fn leaderless_for(heartbeat: &Heartbeat) -> Duration {
    heartbeat.silence_of(&Part::Etcd).max(heartbeat.silence_of(&Part::Coordinator))
}

#[cfg(test)]
mod tests {
    use stratum_base::timeouts::PROMPT;
    use stratum_protocol::{Record, Stored};

    use super::*;
    use crate::archive::Archive;
    use crate::run_folder::RunFolder;

    fn spec(machines: &str) -> RunSpec {
        RunSpec {
            copies: 2,
            machines: machines.split(' ').map(Machine::from).collect(),
            ..RunSpec::default()
        }
    }

    /// Just started, from a disk whose last record is of `epoch`.
    fn restarted(epoch: Epoch) -> Heartbeat {
        Heartbeat { stored: Stored { known: epoch + 1, ..Stored::default() }, ..Heartbeat::default() }
    }

    /// Has committed one epoch more than the coordinator has declared, and last heard of it `seconds` ago.
    fn training(saved: Epoch, seconds: u64) -> Heartbeat {
        let phase = Phase::Running { base: 0, released: saved };
        let coordinator = Some(("b".into(), 0));
        let run = RunState { generation: 2, phase, coordinator, knows_latest: true, ..RunState::default() };
        Heartbeat {
            run: Some(run.into()),
            silences: vec![(Part::Etcd, Duration::from_secs(seconds))],
            nodes: NodesState::Running,
            saved: Some(saved),
            highest_generation: 2,
            knows_latest: true,
            ..restarted(saved + 1)
        }
    }

    /// A reader that has heard nobody yet.
    fn reader() -> Archive {
        Archive::of_folder(RunFolder(tempfile::tempdir().unwrap().path().into())).unwrap()
    }

    fn latest(machines: &str, asked: Duration, heartbeats: &[(&str, Heartbeat)]) -> Option<Epoch> {
        let mut archive = reader();
        heartbeats.iter().for_each(|(name, it)| archive.answers.hear(&(*name).into(), it.clone(), asked));
        archive.reckon(&spec(machines)).then_some(archive.saved)
    }

    /// All that is committed has been declared.
    fn in_an_epoch(saved: Epoch, seconds: u64) -> Heartbeat {
        Heartbeat { stored: restarted(saved).stored, ..training(saved, seconds) }
    }

    #[test]
    fn one_machine_is_believed_only_if_it_has_heard_etcd_since_the_call_began() {
        assert_eq!(latest("a b c", Duration::ZERO, &[("a", in_an_epoch(7, 0))]), None);
        assert_eq!(latest("a b c", PROMPT, &[("a", in_an_epoch(7, 0))]), Some(7));
        assert_eq!(latest("a b c", PROMPT, &[("a", in_an_epoch(7, 4))]), None);
    }

    #[test]
    fn a_machine_that_wakes_during_the_call_has_not_yet_heard_etcd() {
        let (mut answers, a) = (Answers::default(), Machine::from("a"));
        answers.note_wait(&a, &(Duration::ZERO..2 * HEARTBEAT));
        answers.hear(&a, in_an_epoch(7, 0), 3 * HEARTBEAT);
        assert!(!answers.are_enough(&spec("a b c"), true));
        answers.hear(&a, in_an_epoch(9, 0), 4 * HEARTBEAT);
        assert!(answers.are_enough(&spec("a b c"), true));
    }

    #[test]
    fn disks_that_may_be_old_are_believed_only_all_together() {
        let [a, b, c] = [("a", restarted(3)), ("b", restarted(0)), ("c", restarted(9))];
        assert_eq!(latest("a b c", PROMPT, &[a.clone(), b.clone()]), None);
        assert_eq!(latest("a b c", PROMPT, &[a, b, c]), Some(9));
    }

    #[test]
    fn a_record_counts_where_nobody_can_remember_that_it_was_announced() {
        let after_blackout = Heartbeat { nodes: NodesState::Preparing, ..training(7, 0) };
        assert_eq!(latest("a b c", PROMPT, &[("a", after_blackout)]), Some(8));
        assert_eq!(latest("a b c", PROMPT, &[("b", training(7, 0)), ("c", training(7, 0))]), Some(7));
    }

    #[test]
    fn a_coordinator_that_is_cut_off_may_have_declared_what_was_committed() {
        let [a, b, c] = ["a", "b", "c"].map(|name| (name, training(7, 4)));
        assert_eq!(latest("a b c", PROMPT, &[a.clone(), c.clone()]), Some(8));
        assert_eq!(latest("a b c", PROMPT, &[a, b, c]), Some(7));
    }

    /// As [`training`], under the coordinator that has followed `b`'s.
    fn under_a_successor(saved: Epoch) -> Heartbeat {
        let first = training(saved, 0);
        let run =
            RunState { term: 1, coordinator: Some(("a".into(), 1)), ..(*first.run.clone().unwrap()).clone() };
        Heartbeat { run: Some(run.into()), ..first }
    }

    #[test]
    fn so_may_one_that_has_been_succeeded() {
        assert_eq!(latest("a b c", PROMPT, &["a", "c"].map(|name| (name, under_a_successor(7)))), Some(8));
    }

    /// The same, and it last answered a roll call when `committed` was the latest commit.
    fn having_answered(saved: Epoch, committed: Epoch) -> Heartbeat {
        Heartbeat { answered_before: Some(committed + 1), ..under_a_successor(saved) }
    }

    #[test]
    fn a_commit_that_only_the_successor_has_handed_on_is_not_given_in_the_stall() {
        let both = |a, c| latest("a b c", PROMPT, &[("a", a), ("c", c)]);
        assert_eq!(both(having_answered(7, 7), having_answered(7, 8)), Some(7));
        assert_eq!(both(having_answered(7, 8), having_answered(7, 8)), Some(8));
        assert_eq!(both(having_answered(7, 7), Heartbeat { given: 8, ..having_answered(7, 7) }), Some(8));
    }

    /// A known issue: the run has given `b` up, and prepares to start from epoch 8, which it has yet to declare.
    #[test]
    #[should_panic(expected = "it is given in the stall")]
    fn nor_once_the_nodes_have_stopped() {
        let stopped = |name| (name, Heartbeat { nodes: NodesState::Preparing, ..having_answered(7, 7) });
        assert_eq!(latest("a b c", PROMPT, &["a", "c"].map(stopped)), Some(7), "it is given in the stall");
    }

    #[test]
    fn announced_agents_without_a_slot_are_awaited_only_if_a_worker_is_amiss() {
        let (placement, coordinator) = (vec!["a".into(), "b".into()], Some(("b".into(), 0)));
        let run =
            RunState { generation: 3, placement, coordinator, knows_latest: true, ..Default::default() };
        let heard = |b: Heartbeat| {
            let a = Heartbeat { run: Some(run.clone().into()), ..training(7, 0) };
            let replies = [("a", a), ("b", b), ("late", training(7, 0))];
            crate::archive::until_the_workers(replies.into_iter().map(|(name, it)| (name.into(), it))).len()
        };
        assert_eq!(heard(training(7, 0)), 2);
        assert_eq!(heard(Heartbeat { etcd_member: Some(false), ..training(7, 0) }), 3);
        assert_eq!(heard(Heartbeat::default()), 3);
    }

    /// A reader that has heard a spare, and awaits `a` and the coordinator's `b`.
    fn having_heard_a_spare() -> Archive {
        let mut archive = reader();
        archive.answers.awaited = ["a".into(), "b".into()].into();
        let spare = Heartbeat { nodes: Heartbeat::default().nodes, ..training(7, 0) };
        archive.answers.hear(&"spare".into(), spare, PROMPT);
        archive.reckon(&spec("a b"));
        archive
    }

    #[test]
    fn a_spare_that_answers_first_does_not_make_a_committed_epoch_the_latest() {
        let mut archive = having_heard_a_spare();
        archive.answers.hear(&"a".into(), training(7, 0), PROMPT);
        archive.reckon(&spec("a b"));
        assert_eq!(archive.saved, 7);
        assert!(!archive.awaits_word(Duration::ZERO));
    }

    #[test]
    fn a_committed_epoch_is_not_taken_while_answers_are_awaited() {
        let mut archive = having_heard_a_spare();
        assert!(archive.awaits_word(PROMPT));
        archive.answers.awaited.clear();
        assert!(!archive.awaits_word(PROMPT));
    }

    #[test]
    fn a_reader_does_not_chase_a_run_that_is_always_one_commit_ahead() {
        let mut archive = reader();
        for saved in [7, 8] {
            archive.answers.hear(&"a".into(), training(saved, 0), PROMPT);
            assert!(archive.reckon(&spec("a b c")));
        }
        assert_eq!((archive.saved, archive.awaits_word(Duration::ZERO)), (8, false));
    }

    /// A whole call that reaches only these `agents`.
    fn answer(spec: &RunSpec, agents: &mut BTreeMap<&str, Heartbeat>, reached: &[&str]) -> Option<Epoch> {
        let mut archive = reader();
        reached.iter().for_each(|&name| archive.answers.hear(&name.into(), agents[name].clone(), PROMPT));
        archive.is_latest = archive.reckon(spec);
        archive.make_it_stand(spec, |epoch| {
            reached.iter().for_each(|name| agents.get_mut(*name).unwrap().given = epoch);
            reached.len()
        });
        archive.is_latest.then_some(archive.saved)
    }

    #[test]
    fn an_answer_given_without_the_coordinator_stands_when_it_is_back() {
        let (spec, mut agents) = (spec("a b c"), ["a", "b", "c"].map(|name| (name, training(7, 4))).into());
        assert_eq!(answer(&spec, &mut agents, &["a", "c"]), Some(8));
        assert_eq!(answer(&spec, &mut agents, &["a", "b", "c"]), Some(8), "the latest epoch went back");
    }

    #[test]
    fn no_answer_goes_back_whichever_machines_two_calls_reach() {
        let is_spare = |it: Heartbeat| Heartbeat { nodes: NodesState::Preparing, ..it };
        let declared_on_b = [training(7, 4), training(8, 4), training(7, 4), is_spare(training(7, 4))];
        let declared_on_b = declared_on_b.map(|it| Heartbeat { stored: restarted(8).stored, ..it });
        let mut succeeded =
            [under_a_successor(7), in_an_epoch(8, 4), under_a_successor(7), under_a_successor(7)];
        succeeded[3].nodes = NodesState::Preparing;
        let held_up = |seconds| [0, 1, 2, 3].map(|_| training(7, seconds));
        let known_to_b = [in_an_epoch(7, 4), training(7, 4), in_an_epoch(7, 4), is_spare(in_an_epoch(7, 4))];
        let with_a_spare = [training(7, 0), training(7, 0), training(7, 0), is_spare(training(7, 0))];
        let mut handed_on = [0, 1, 2, 3].map(|_| having_answered(7, 7));
        handed_on[1] = training(7, 4);
        for state in [handed_on, declared_on_b, succeeded, held_up(0), held_up(4), known_to_b, with_a_spare] {
            for machines in ["a b", "a b c", "a b c d"] {
                let (spec, names) = (spec(machines), Vec::from_iter(machines.split(' ')));
                let some = |bits: usize| {
                    Vec::from_iter((0..names.len()).filter(|at| bits >> at & 1 == 1).map(|at| names[at]))
                };
                let sets = || (1..1 << names.len()).map(some);
                for (first, second) in sets().flat_map(|first| sets().map(move |it| (first.clone(), it))) {
                    let mut agents = BTreeMap::from_iter(names.iter().copied().zip(state.clone()));
                    let (earlier, later) =
                        (answer(&spec, &mut agents, &first), answer(&spec, &mut agents, &second));
                    assert!(later.is_none() || earlier <= later, "{first:?}, then {second:?}, of {state:?}");
                    let must_answer = second.len() >= spec.copies.max(names.len() - 1);
                    assert!(later.is_some() || !must_answer, "{second:?} refused, of {state:?}");
                    assert!(later.is_none_or(|epoch| (7..=8).contains(&epoch)));
                }
            }
        }
    }

    /// What `--join` gives for a run under Slurm, of whose machines `b` is silent.
    fn latest_of_a_mirrored_run(a: Heartbeat, c: Heartbeat) -> Option<Epoch> {
        latest_beside_a_mirror(a, c, Some(&[]))
    }

    /// The same, where the mirror of `b` has the records of these `later` epochs, or cannot be read.
    fn latest_beside_a_mirror(a: Heartbeat, c: Heartbeat, later: Option<&[Epoch]>) -> Option<Epoch> {
        let (mut archive, spec) = (Archive { has_folder_elsewhere: true, ..reader() }, spec("a b c"));
        archive.answers.hear(&"a".into(), a, PROMPT);
        archive.answers.hear(&"c".into(), c, PROMPT);
        archive.is_latest = archive.reckon(&spec);
        let first = Record::after(None, &Default::default(), "w".into(), Vec::new(), Default::default());
        let record = |&epoch| Record { epoch, ..first.clone() };
        archive.hear_the_silent(&spec, |_| Some(later?.iter().map(record).collect()));
        archive.is_latest.then_some(archive.saved)
    }

    fn all_synced(mut heartbeat: Heartbeat) -> Heartbeat {
        heartbeat.stored.synced = heartbeat.stored.known;
        heartbeat
    }

    #[test]
    fn the_agents_give_no_older_epoch_than_their_mirrors() {
        let recorded = || all_synced(training(7, 0));
        assert_eq!(latest_of_a_mirrored_run(recorded(), recorded()), Some(8));
        assert_eq!(latest_of_a_mirrored_run(training(7, 0), recorded()), Some(8));
        assert_eq!(latest_of_a_mirrored_run(in_an_epoch(7, 0), in_an_epoch(7, 0)), Some(7));
    }

    #[test]
    fn a_record_that_is_being_written_may_or_may_not_be_in_the_mirrors() {
        assert_eq!(latest_of_a_mirrored_run(training(7, 0), training(7, 0)), None);
        assert_eq!(latest_of_a_mirrored_run(training(7, 4), training(7, 4)), None);
    }

    /// The coordinator on `b` was cut off as it committed epoch 8, and none has followed it yet.
    #[test]
    fn nor_than_the_mirror_of_a_coordinator_that_is_cut_off() {
        let unled = || all_synced(in_an_epoch(7, 4));
        assert_eq!(latest_beside_a_mirror(unled(), unled(), Some(&[8])), Some(8));
        assert_eq!(latest_beside_a_mirror(unled(), unled(), Some(&[])), Some(7));
        assert_eq!(latest_beside_a_mirror(unled(), unled(), None), None, "the folder may have given 8");
        let led = || all_synced(in_an_epoch(7, 0));
        assert_eq!(latest_beside_a_mirror(led(), led(), None), Some(7));
    }

    #[test]
    fn a_coordinator_that_only_the_reader_reaches_counts_though_it_answers_last() {
        let (spec, unled) = (spec("a b c"), || all_synced(in_an_epoch(7, 4)));
        for (on_b, expected) in [(all_synced(training(7, 4)), Some(8)), (training(7, 4), None)] {
            let mut archive = Archive { has_folder_elsewhere: true, ..reader() };
            for (name, heartbeat) in [("a", unled()), ("c", unled()), ("b", on_b)] {
                archive.answers.hear(&name.into(), heartbeat, PROMPT);
                archive.is_latest = archive.reckon(&spec);
            }
            assert_eq!(archive.is_latest.then_some(archive.saved), expected);
        }
    }

    #[test]
    fn a_newcomer_that_hears_the_coordinator_is_not_believed_until_it_has_the_records() {
        let joined = |known: Heartbeat| {
            let run = RunState { saved: Some(700), ..(**known.run.as_ref().unwrap()).clone() };
            Heartbeat { run: Some(run.into()), saved: Some(700), nodes: NodesState::Preparing, ..known }
        };
        assert_eq!(latest("a b c", PROMPT, &[("new", joined(in_an_epoch(200, 0)))]), None);
        assert_eq!(latest("a b c", PROMPT, &[("new", joined(training(700, 0)))]), Some(701));
    }

    #[test]
    fn one_of_a_pair_is_believed_until_it_may_have_been_replaced() {
        assert_eq!(latest("a b", PROMPT, &[("a", in_an_epoch(7, 10))]), Some(7));
        assert_eq!(latest("a b", PROMPT, &[("a", in_an_epoch(7, 30))]), None);
    }
}
