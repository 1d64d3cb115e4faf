//! What a command is told of the latest saved epoch, given who answers it.

use std::time::Duration;

use stratum_base::timeouts::{HEARTBEAT, PROMPT};
use stratum_protocol::saved::Saved::{self, AtLeast, Exactly};
use stratum_protocol::saved::{Answers, Vantage};
use stratum_protocol::*;

fn spec(machines: &str) -> RunSpec {
    RunSpec { copies: 2, machines: machines.split(' ').map(Machine::from).collect(), ..RunSpec::default() }
}

/// Just started, from a disk whose last record is of `epoch`.
fn restarted(epoch: Epoch) -> Heartbeat {
    Heartbeat { stored: Stored { known: epoch + 1, ..Stored::default() }, ..Heartbeat::default() }
}

/// Has committed one epoch more than the coordinator has published, and last heard of it `seconds` ago.
fn training(saved: Epoch, seconds: u64) -> Heartbeat {
    let (phase, placement) = (Phase::Running { base: 0, released: saved }, spec("a b").machines);
    let run = RunState {
        generation: 2,
        phase,
        placement,
        knows_latest: true,
        witnessed: saved,
        ..RunState::default()
    };
    Heartbeat {
        run: Some(run.into()),
        silences: vec![(Part::Etcd, Duration::from_secs(seconds))],
        nodes: NodesState::Running,
        saved: Some(saved),
        first_generation: Some(1),
        highest_generation: 2,
        knows_latest: true,
        ..restarted(saved + 1)
    }
}

/// All that is committed has been published.
fn in_an_epoch(saved: Epoch, seconds: u64) -> Heartbeat {
    Heartbeat { stored: restarted(saved).stored, ..training(saved, seconds) }
}

fn told(mut heartbeat: Heartbeat, change: impl Fn(&mut RunState)) -> Heartbeat {
    heartbeat.run.iter_mut().for_each(|run| change(std::sync::Arc::make_mut(run)));
    heartbeat
}

fn without_nodes(heartbeat: Heartbeat) -> Heartbeat {
    Heartbeat { nodes: NodesState::Preparing, ..heartbeat }
}

fn hearing(asked: Duration, heartbeats: &[(&str, Heartbeat)]) -> Answers {
    let mut answers = Answers::default();
    heartbeats.iter().for_each(|(name, it)| answers.hear(&(*name).into(), Some(it.clone()), asked..asked));
    answers
}

fn latest(machines: &str, heartbeats: &[(&str, Heartbeat)]) -> Saved {
    hearing(PROMPT, heartbeats).saved(&spec(machines), 0, Vantage::Joined)
}

#[test]
fn one_machine_is_believed_only_if_it_has_heard_etcd_since_the_call_began() {
    let at_once = hearing(Duration::ZERO, &[("a", in_an_epoch(7, 0))]);
    assert_eq!(at_once.saved(&spec("a b c"), 0, Vantage::Joined), AtLeast(7));
    assert_eq!(latest("a b c", &[("a", in_an_epoch(7, 0))]), Exactly(7));
    assert_eq!(latest("a b c", &[("a", in_an_epoch(7, 4))]), AtLeast(7));
}

#[test]
fn a_machine_that_wakes_during_the_call_has_not_yet_heard_etcd() {
    let (mut answers, a) = (Answers::default(), Machine::from("a"));
    answers.hear(&a, None, Duration::ZERO..2 * HEARTBEAT);
    for (beats, expected) in [(3, AtLeast(7)), (4, Exactly(9))] {
        answers.hear(&a, Some(in_an_epoch(expected.epoch(), 0)), beats * HEARTBEAT..beats * HEARTBEAT);
        assert_eq!(answers.saved(&spec("a b c"), 0, Vantage::Folder), expected);
    }
}

#[test]
fn a_pass_is_not_taken_for_training_by_a_command_that_knows_the_next_assignment() {
    let in_a_pass = told(all_synced(training(7, 0)), |run| run.is_pass = true);
    assert_eq!(latest("a b", &[("a", in_a_pass.clone()), ("b", in_a_pass)]), Exactly(8));
}

#[test]
fn disks_that_may_be_old_are_believed_only_all_together() {
    let [a, b, c] = [("a", restarted(3)), ("b", restarted(0)), ("c", restarted(9))];
    assert_eq!(latest("a b c", &[a.clone(), b.clone()]), AtLeast(3));
    assert_eq!(latest("a b c", &[a, b, c]), Exactly(9));
}

#[test]
fn a_record_counts_where_nobody_can_remember_that_it_was_announced() {
    let after_blackout = Heartbeat { first_generation: Some(2), ..without_nodes(training(7, 0)) };
    let [a, c] = ["a", "c"].map(|name| (name, all_synced(after_blackout.clone())));
    assert_eq!(latest("a b c", &[a.clone(), c]), Exactly(8));
    assert_eq!(latest("a b c", &[a]), AtLeast(7), "the other two may remember that it was not");
    assert_eq!(latest("a b c", &[("b", training(7, 0)), ("c", training(7, 0))]), Exactly(7));
}

/// Alone, it cannot tell a blackout from its own restart. Either answer of its would be wrong in one of the two.
#[test]
fn one_machine_that_has_restarted_cannot_know_whether_its_last_record_counts() {
    let fresh = all_synced(Heartbeat { first_generation: Some(2), ..without_nodes(training(7, 0)) });
    let beside =
        |other: Heartbeat| latest("a b c", &[("a", fresh.clone()), ("b", other.clone()), ("c", other)]);
    assert_eq!([fresh.clone(), training(7, 0)].map(beside), [Exactly(8), Exactly(7)]);
}

#[test]
fn two_machines_that_are_cut_off_or_restarted_may_have_witnessed_what_was_committed() {
    let [a, b, c] = ["a", "b", "c"].map(|name| (name, all_synced(training(7, 4))));
    assert_eq!(latest("a b c d", &[a.clone(), c.clone()]), AtLeast(7));
    assert_eq!(latest("a b c", &[a.clone(), ("b", restarted(8))]), AtLeast(7));
    assert_eq!(latest("a b c", &[a.clone(), ("b", restarted(8)), c.clone()]), Exactly(7));
    assert_eq!(latest("a b c", &[a, b, c]), Exactly(7));
}

#[test]
fn but_not_if_too_few_can_have_synced_its_record() {
    let with = |c| latest("b c", &[("c", told(c, |run| run.placement = spec("b c").machines))]);
    assert_eq!(with(training(7, 4)), Exactly(7));
    assert_eq!(with(all_synced(training(7, 4))), AtLeast(7));
    assert_eq!(with(Heartbeat { first_generation: Some(2), ..training(7, 4) }), AtLeast(7));
}

#[test]
fn a_commit_is_not_given_while_the_others_would_rule_it_out() {
    let ended = told(all_synced(training(7, 0)), |run| {
        (run.generation, run.phase) = (3, Phase::Preparing { base: 8 })
    });
    assert!(!latest("a b c", &[("a", training(7, 4)), ("b", ended), ("c", training(7, 4))]).is_latest());
}

#[test]
fn all_but_one_know_the_latest_epoch_without_etcd() {
    assert_eq!(latest("a b c", &["a", "c"].map(|name| (name, all_synced(training(7, 4))))), Exactly(7));
}

/// A known issue. Two that were replaced long ago may have come back a moment ago, as spares that took the last copies.
#[test]
#[should_panic(expected = "machines without a slot are missed")]
fn machines_that_were_replaced_are_not_missed_without_etcd() {
    let workers = ["a", "b"].map(|name| (name, all_synced(in_an_epoch(7, 4))));
    assert_eq!(latest("a b", &workers), Exactly(7));
    assert_eq!(latest("a b c d", &workers), Exactly(7), "machines without a slot are missed");
}

/// The only one to have heard that epoch 8 is published, `seconds` ago.
fn first_to_hear(seconds: u64) -> Heartbeat {
    told(all_synced(in_an_epoch(8, seconds)), |run| (run.saved, run.witnessed) = (Some(8), 7))
}

#[test]
fn the_log_waits_for_a_second_machine_to_hear_of_an_epoch() {
    let mut monitor = monitor::Monitor::new(Time::ZERO, spec("a b"), Default::default());
    let after = |last: Option<&Record>| {
        let cadence = stratum_base::Cadence { epochs: 99, save_every: 1, eval_every: 0 };
        Record::after(last, &Training { cadence, ..Default::default() }, "w".into(), vec![], Facts::default())
    };
    let records =
        Vec::from_iter(std::iter::successors(Some(after(None)), |it| Some(after(Some(it)))).take(9));
    let logged = ["a", "b"].map(|name| {
        monitor.hear(Time::ZERO, &name.into(), Heartbeat { records: records.clone(), ..first_to_hear(0) });
        monitor.poll(Time::ZERO);
        monitor.told().epoch
    });
    assert_eq!(logged, [7, 8]);
}

#[test]
fn a_successor_has_read_what_was_published() {
    for published in [7, 8] {
        let led =
            |name| (name, Heartbeat { saved: Some(published), ..told(training(7, 0), |run| run.term = 1) });
        assert_eq!(latest("a b c", &["a", "c"].map(led)), Exactly(published));
    }
}

#[test]
fn a_commit_is_not_given_in_a_stall_once_the_nodes_have_stopped() {
    assert_eq!(latest("a b c", &["a", "c"].map(|name| (name, without_nodes(training(7, 0))))), Exactly(7));
}

/// A known issue: the run has given `b` up, and prepares to start from epoch 8, which it has yet to publish.
#[test]
#[should_panic(expected = "it is given in the stall")]
fn nor_once_the_generation_has_ended() {
    let ended =
        |name| (name, told(all_synced(training(7, 0)), |run| run.phase = Phase::Preparing { base: 8 }));
    assert_eq!(latest("a b c", &["a", "c"].map(ended)), Exactly(7), "it is given in the stall");
}

#[test]
fn an_epoch_that_was_given_between_generations_stands_in_the_next() {
    let next = told(training(7, 0), |run| run.phase = Phase::Running { base: 8, released: 7 });
    assert_eq!(latest("a b c", &[("a", next)]), Exactly(8));
}

#[test]
fn a_spare_that_answers_first_does_not_make_a_committed_epoch_the_latest() {
    let spare = ("spare", Heartbeat { first_generation: Some(2), ..without_nodes(training(7, 0)) });
    assert_eq!(latest("a b", std::slice::from_ref(&spare)), Exactly(7));
    assert_eq!(latest("a b", &[spare, ("a", training(7, 0))]), Exactly(7));
}

#[test]
fn a_reader_does_not_chase_a_run_that_is_always_one_commit_ahead() {
    let answers =
        hearing(Duration::ZERO, &[("a", training(7, 0)), ("c", training(7, 0)), ("a", training(8, 0))]);
    assert_eq!(answers.saved(&spec("a b c"), 0, Vantage::Joined), Exactly(8));
}

/// A whole call, which reaches those of the `agents` whose bits are set.
fn call(machines: &str, agents: &mut [(&str, Heartbeat)], bits: usize) -> Saved {
    let mut reached = Vec::from_iter(agents.iter_mut().enumerate().filter(|(at, _)| bits >> at & 1 == 1));
    let mut round = || {
        let answers = hearing(PROMPT, &Vec::from_iter(reached.iter().map(|(_, it)| (**it).clone())));
        let saved = answers.saved(&spec(machines), 0, Vantage::Joined);
        for (_, (_, agent)) in reached.iter_mut().filter(|_| !saved.is_latest()) {
            agent.saved = agent.saved.max(Some(answers.rumour(&spec(machines))));
        }
        saved
    };
    round();
    round()
}

#[test]
fn no_answer_goes_back_whichever_machines_two_calls_reach() {
    let published_on_b = |seconds| {
        [all_synced(training(7, 4)), first_to_hear(seconds), training(7, 4), without_nodes(training(7, 4))]
    };
    let succeeded = [in_an_epoch(8, 0), in_an_epoch(8, 4), training(7, 4), without_nodes(in_an_epoch(8, 0))];
    let held_up = |seconds| [0, 1, 2, 3].map(|_| training(7, seconds));
    let known_to_b = [in_an_epoch(7, 4), training(7, 4), in_an_epoch(7, 4), without_nodes(in_an_epoch(7, 4))];
    let with_a_spare = [training(7, 0), training(7, 0), training(7, 0), without_nodes(training(7, 0))];
    let handed_on = [training(7, 0), training(7, 4), training(7, 0), training(7, 0)];
    let recorded = held_up(4).map(all_synced);
    let mut ended_on_b = recorded.clone();
    ended_on_b[1] =
        told(recorded[1].clone(), |run| (run.generation, run.phase) = (3, Phase::Preparing { base: 8 }));
    let states =
        [handed_on, succeeded, held_up(0), held_up(4), known_to_b, with_a_spare, recorded, ended_on_b];
    for state in states.into_iter().chain([0, 4].map(published_on_b)) {
        for machines in ["a b", "a b c", "a b c d"] {
            let agents = Vec::from_iter(machines.split(' ').zip(state.clone()));
            let sets = || 1usize..1 << agents.len();
            for (first, second) in sets().flat_map(|first| sets().map(move |second| (first, second))) {
                let mut agents = agents.clone();
                let is_told =
                    |it: &Heartbeat| it.is_led() && it.run.as_ref().map(|it| it.witnessed) == it.saved;
                let earlier = call(machines, &mut agents, first);
                let must_know = second.count_ones() as usize >= 2.max(agents.len() - 1)
                    || agents.iter().enumerate().any(|(at, (_, it))| second >> at & 1 == 1 && is_told(it));
                let later = call(machines, &mut agents, second);
                let goes_back = later.is_latest() && later.epoch() < earlier.epoch();
                assert!(!goes_back, "{first:b}, then {second:b}, of {agents:?}");
                assert!(later.is_latest() || !must_know, "{second:b} refused, of {agents:?}");
                assert!((7..=8).contains(&later.epoch()));
            }
        }
    }
}

fn all_synced(mut heartbeat: Heartbeat) -> Heartbeat {
    heartbeat.stored.synced = heartbeat.stored.known;
    heartbeat
}

/// What `--join` gives for a run under Slurm.
fn latest_of_a_mirrored_run(heartbeats: &[(&str, Heartbeat)]) -> Saved {
    hearing(PROMPT, heartbeats).saved(&spec("a b c"), 0, Vantage::JoinedToMirrors)
}

#[test]
fn the_agents_give_no_older_epoch_than_their_mirrors() {
    let (recorded, latest) =
        (|| all_synced(training(7, 0)), |a, c| latest_of_a_mirrored_run(&[("a", a), ("c", c)]));
    assert_eq!(latest(recorded(), recorded()), Exactly(8));
    assert_eq!(latest(training(7, 0), recorded()), Exactly(8));
    assert_eq!(latest(in_an_epoch(7, 0), in_an_epoch(7, 0)), Exactly(7));
}

#[test]
fn a_record_that_is_being_written_may_or_may_not_be_in_the_mirrors() {
    for seconds in [0, 4] {
        assert_eq!(
            latest_of_a_mirrored_run(&["a", "c"].map(|name| (name, training(7, seconds)))),
            AtLeast(7)
        );
    }
}

#[test]
fn a_coordinator_that_only_the_reader_reaches_counts_though_it_answers_last() {
    let unled = || all_synced(in_an_epoch(7, 4));
    for (on_b, expected) in [(all_synced(training(7, 4)), Exactly(8)), (training(7, 4), AtLeast(7))] {
        assert_eq!(latest_of_a_mirrored_run(&[("a", unled()), ("c", unled()), ("b", on_b)]), expected);
    }
}

#[test]
fn a_newcomer_that_hears_the_coordinator_is_not_believed_until_it_has_the_records() {
    let joined = |known| Heartbeat {
        saved: Some(700),
        ..told(without_nodes(known), |run| (run.saved, run.witnessed) = (Some(700), 700))
    };
    assert_eq!(latest("a b c", &[("new", joined(in_an_epoch(200, 0)))]), AtLeast(700));
    assert_eq!(latest("a b c", &[("new", joined(training(700, 0)))]), Exactly(700));
}

#[test]
fn one_of_a_pair_is_believed_until_it_may_have_been_replaced() {
    assert_eq!(latest("a b", &[("a", in_an_epoch(7, 10))]), Exactly(7));
    assert_eq!(latest("a b", &[("a", in_an_epoch(7, 30))]), AtLeast(7));
}

#[test]
fn a_coordinator_that_a_new_etcd_may_have_left_behind_is_believed_only_in_the_folder() {
    let answers = hearing(
        PROMPT,
        &["a", "b"].map(|name| (name, told(in_an_epoch(7, 0), |run| run.rival = Some(Rival::Later)))),
    );
    let (old, new) = (spec("a b c d"), RunSpec { id: AssignmentId(1), ..spec("c d") });
    assert_eq!(answers.saved(&old, 0, Vantage::Joined), AtLeast(7));
    assert_eq!(answers.saved(&old, 0, Vantage::Folder), Exactly(7));
    assert_eq!(answers.saved(&new, 0, Vantage::Folder), AtLeast(7));
}

#[test]
fn machines_that_were_replaced_long_ago_raise_no_doubt_while_etcd_is_briefly_away() {
    let given = |departed: &str, seconds, silent: &str| {
        let (others, departed, workers) = (spec(silent).machines, spec(departed).machines, spec("a b c"));
        let heartbeat = told(in_an_epoch(7, seconds), |run| {
            (run.placement, run.departed) = (workers.machines.clone(), departed.clone())
        });
        let answers = hearing(PROMPT, &["a", "b", "c"].map(|name| (name, heartbeat.clone())));
        answers.saved(&RunSpec { others, slots: vec![Vec::new(); 3], ..workers }, 0, Vantage::Folder)
    };
    assert_eq!(given("x y", 4, "x y"), Exactly(7));
    assert_eq!(given("x", 4, "x y"), AtLeast(7), "y may have witnessed a later one");
    assert_eq!(given("x y z", 4, "x y z"), AtLeast(7), "they are enough to be training");
    assert_eq!(given("x y", 30, "x y"), AtLeast(7), "they may have ended the generation");
}
