//! What is told of a run whose nodes have yet to start.

use std::sync::Arc;
use std::time::Duration;

use stratum_base::timeouts::{HEARTBEAT, LATE, SILENCE, STALL_DEADLINE, STANDSTILL};
use stratum_base::{Cadence, NodeId};
use stratum_protocol::monitor::{Event, Monitor, Told};
use stratum_protocol::*;

fn spec() -> RunSpec {
    RunSpec {
        id: AssignmentId(1),
        goal: Goal::Train(Training::default()),
        slots: (0..3).map(|node| vec![NodeId(node)]).collect(),
        machines: ["a", "b", "c"].map(Machine::from).into(),
        ..RunSpec::default()
    }
}

/// That of a machine which hears the coordinator, and at which work moves.
fn loading() -> Heartbeat {
    let run = RunState {
        generation: 1,
        placement: spec().machines,
        phase: Phase::Preparing { base: 0 },
        ..RunState::default()
    };
    Heartbeat { assignment: spec().id, run: Some(Arc::new(run)), ..Heartbeat::default() }
}

/// The first stall in ten seconds after etcd was founded, given the heartbeats of `a`, `b` and `c` at each time.
fn first_stall(heartbeats: impl Fn(Duration) -> [Heartbeat; 3]) -> Option<Stall> {
    let mut monitor = Monitor::new(Time::ZERO, spec(), Told::default());
    monitor.await_first_election();
    (0..).map(|beat| HEARTBEAT * beat).take_while(|&now| now < STALL_DEADLINE).find_map(|now| {
        spec().machines.iter().zip(heartbeats(now)).for_each(|(machine, it)| monitor.hear(now, machine, it));
        monitor
            .poll(now)
            .into_iter()
            .find_map(|it| if let Event::Stalled(stall) = it { Some(stall) } else { None })
    })
}

fn cut_off_for(span: Duration) -> Heartbeat {
    let silences = vec![(Part::Etcd, span), (Part::Coordinator, span)];
    Heartbeat { assignment: spec().id, silences, still_for: span, ..Heartbeat::default() }
}

#[test]
fn a_machine_that_is_cut_off_at_the_start_is_named_while_the_others_load() {
    let stall = first_stall(|now| [loading(), loading(), cut_off_for(now)]).expect("a stall");
    assert_eq!(stall.machines, ["c".into()]);
}

#[test]
fn an_etcd_that_is_never_founded_is_told() {
    let stall = first_stall(|now| [(); 3].map(|()| cut_off_for(now))).expect("a stall");
    assert!(stall.reason.contains("reach etcd"), "{stall:?}");
}

#[test]
fn a_long_load_on_one_machine_is_no_stall() {
    let idle = |now| Heartbeat { still_for: now, ..loading() };
    assert_eq!(first_stall(|now| [idle(now), idle(now), loading()]), None);
}

#[test]
fn a_link_that_starves_while_others_flow_is_given_longer_than_one_that_is_cut() {
    let link = Part::Link(NodeId(1), ([10, 0, 0, 2], 1).into());
    let with_link = |length, is_exchanging| {
        let silences = vec![(link.clone(), length)];
        [Heartbeat { silences, is_exchanging, ..loading() }, loading(), loading()]
    };
    let again_and_again = |now: Duration| LATE + Duration::from_secs(now.as_secs() % 4);
    assert_eq!(first_stall(|now| with_link(again_and_again(now), true)), None);
    assert!(first_stall(|now| with_link(now.min(SILENCE), false)).is_some());
    assert!(first_stall(|now| with_link(now, true)).is_some());
}

#[test]
fn so_is_the_way_to_etcd() {
    let with_etcd = |length| {
        [
            Heartbeat { silences: vec![(Part::Etcd, length)], is_exchanging: true, ..loading() },
            loading(),
            loading(),
        ]
    };
    assert_eq!(first_stall(|now| with_etcd(LATE + Duration::from_secs(now.as_secs() % 4))), None);
    assert!(first_stall(with_etcd).is_some());
}

#[test]
fn an_etcd_that_all_miss_is_no_cut_from_the_machine_that_rests_first() {
    let missing =
        |now, is_exchanging| Heartbeat { silences: vec![(Part::Etcd, now)], is_exchanging, ..loading() };
    for are_exchanging in [[false, true, true], [false, false, true]] {
        let stall = first_stall(|now| are_exchanging.map(|it| missing(now, it))).expect("a stall");
        assert_eq!(stall.cause, Cause::Etcd, "{stall:?}");
    }
}

#[test]
fn the_agents_alone_show_nodes_that_cannot_start_and_work_that_stands_still() {
    let stall_by = |heartbeats: [Heartbeat; 3]| {
        Monitor::snapshot(spec(), spec().machines.into_iter().zip(heartbeats).collect()).1
    };
    assert_eq!(stall_by([loading(), loading(), loading()]), None);
    let failure = Failure { serial: 3, stall: Stall::new(Cause::Dataset, "no tiles"), strikes: 3 };
    let failing = Heartbeat { failures: vec![failure.clone()], ..loading() };
    assert_eq!(stall_by([loading(), loading(), failing]), Some(failure.stall));
    assert!(stall_by([(); 3].map(|()| Heartbeat { still_for: STANDSTILL, ..loading() })).is_some());
}

#[test]
fn a_log_that_ends_at_a_skipped_epoch_catches_up() {
    let after = |previous: Option<&Record>, save_every| {
        let cadence = Cadence { epochs: 100, save_every, eval_every: 0 };
        Record::after(
            previous,
            &Training { cadence, ..Training::default() },
            String::new(),
            Vec::new(),
            Facts::default(),
        )
    };
    let first = after(None, 1);
    let mut log = CommitLog::default();
    log.extend([&first, &after(Some(&first), 1), &after(Some(&first), 50)]);
    assert_eq!(log.latest().map(|last| (last.first_epoch(), last.epoch)), Some((2, 50)));
}

#[test]
fn a_machine_that_is_replaced_before_it_was_missed_is_named() {
    let placement = ["a", "b", "spare"].map(Machine::from).into();
    let run = RunState { generation: 2, placement, ..RunState::default() };
    let replaced = Heartbeat { run: Some(Arc::new(run)), ..loading() };
    let stall =
        first_stall(|now| [if now < LATE { loading() } else { replaced.clone() }, loading(), loading()]);
    let stall = stall.expect("a stall");
    assert!(
        stall.unreachable == [NodeId(2)] && stall.reason.starts_with("machine c is replaced"),
        "{stall:?}"
    );
}

#[test]
fn a_machine_that_a_new_command_has_never_heard_is_not_taken_for_a_cut() {
    let link = Part::Link(NodeId(2), ([10, 0, 0, 3], 1).into());
    for part in [link, Part::Peer("c".into())] {
        let mut monitor = Monitor::new(Time::ZERO, spec(), Told::default());
        let stall = (0..20).map(|beat| HEARTBEAT * beat).find_map(|now| {
            let silences = vec![(part.clone(), now + SILENCE - HEARTBEAT)];
            monitor.hear(now, &"a".into(), Heartbeat { silences, ..loading() });
            monitor.hear(now, &"b".into(), loading());
            let mut events = monitor.poll(now).into_iter();
            events.find_map(|it| if let Event::Stalled(stall) = it { Some(stall) } else { None })
        });
        let stall = stall.expect("a stall");
        assert_eq!((stall.cause, &stall.machines[..]), (Cause::Machine, &["c".into()][..]), "{stall:?}");
    }
}
