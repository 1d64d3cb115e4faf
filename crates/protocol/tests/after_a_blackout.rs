//! Machines come back one by one, and find etcd and a coordinator one by one. None of that is a cut.

use std::time::Duration;

use stratum_base::timeouts::{HEARTBEAT, SILENCE};
use stratum_protocol::monitor::{Event, Monitor, Told};
use stratum_protocol::*;

/// When `b` and `c` start, and when they find etcd and a coordinator. `a` starts at zero.
const START: Time = Duration::from_secs(20);
const ELECTION: Time = Duration::from_secs(22);

fn spec() -> RunSpec {
    RunSpec {
        id: AssignmentId(1),
        goal: Goal::Train(Training::default()),
        slots: vec![Vec::new(); 3],
        machines: ["a", "b", "c"].map(Machine::from).into(),
        ..RunSpec::default()
    }
}

/// Of an agent that has started at `started`, and has had a coordinator since `led` and etcd since `leased`.
fn heartbeat(now: Time, name: &str, [started, leased, led]: [Time; 3]) -> (Machine, Heartbeat) {
    let mut agent = Agent::new(started, name.into(), 1, Default::default());
    agent.follow(started, spec());
    for at in (0..).map(|beat| HEARTBEAT * beat).take_while(|&at| at <= now) {
        if at >= leased {
            agent.on_lease_renewed(at);
        }
        if at >= led {
            let run = RunState { generation: 1, placement: spec().machines, ..RunState::default() }.into();
            let to = Some((name.into(), 1));
            agent.obey(at, Directive { to, assignment: spec().id, run, ..Directive::default() });
        }
    }
    let mut heartbeat = agent.heartbeat(now, 0);
    heartbeat.silences.retain(|(part, _)| *part != Part::Disk);
    (name.into(), heartbeat)
}

fn heartbeats(now: Time, of_a: [Time; 3]) -> Vec<(Machine, Heartbeat)> {
    let of_others = [START, ELECTION, ELECTION];
    vec![heartbeat(now, "a", of_a), heartbeat(now, "b", of_others), heartbeat(now, "c", of_others)]
}

/// When a command that starts with `b` and `c` first gives a stall the cause `network`.
fn first_cut(of_a: [Time; 3]) -> Option<Time> {
    let mut monitor = Monitor::new(START, spec(), Told::default());
    (0..40).map(|beat| START + HEARTBEAT * beat).find(|&now| {
        heartbeats(now, of_a).into_iter().for_each(|(machine, it)| monitor.hear(now, &machine, it));
        monitor.poll(now).iter().any(|it| matches!(it, Event::Stalled(it) if it.cause == Cause::Network))
    })
}

#[test]
fn the_first_machine_back_may_be_the_last_to_be_led() {
    let late = ELECTION + 4 * HEARTBEAT;
    assert_eq!(first_cut([Time::ZERO, late, late]), None);
    assert_eq!(first_cut([Time::ZERO, Time::ZERO, late]), None);
}

#[test]
fn one_that_stays_without_etcd_is_cut_off() {
    let told = first_cut([Time::ZERO, Time::MAX, Time::MAX]).expect("it is told");
    assert!((ELECTION..=ELECTION + SILENCE).contains(&told), "{told:?}");
}

fn cause_in_snapshot(now: Time) -> Option<Cause> {
    let heartbeats = heartbeats(now, [Time::ZERO, Time::MAX, Time::MAX]);
    Monitor::snapshot(spec(), heartbeats.into_iter().collect()).1.map(|stall| stall.cause)
}

#[test]
fn a_snapshot_shows_a_cut_only_if_others_are_led() {
    assert_eq!(cause_in_snapshot(START), Some(Cause::Etcd));
    assert_eq!(cause_in_snapshot(ELECTION + SILENCE), Some(Cause::Network));
}

#[test]
fn nor_if_they_have_only_just_been() {
    for now in [ELECTION, ELECTION + SILENCE - HEARTBEAT] {
        assert_eq!(cause_in_snapshot(now), Some(Cause::Etcd));
    }
}
