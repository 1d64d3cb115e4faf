//! When a stall is told, and whom it names, from the views of two machines.

#[path = "../common/mod.rs"]
mod common;
mod disks;
mod lossy;

use std::time::Duration;

use stratum_base::NodeId;
use stratum_protocol::agent::{NodeEvent, Work};
use stratum_protocol::narrator::{Event, Narrator, Told};
use stratum_protocol::*;

use self::common::{NOW, order};

/// What is told of these standings, each of the next generation: a stall by its nodes, and its end by none.
fn story(standings: &[(Phase, bool, &Stall)]) -> Vec<Vec<NodeId>> {
    let (mut narrator, mut story) = (Narrator::new(NOW, order(), Told::default()), Vec::new());
    for (generation, &(phase, joined, stall)) in (1..).map(Ballot).zip(standings) {
        let promise = Promise { generation, lineup: order().first_lineup() };
        let standing = Standing { promise, phase, joined, stall: Some(stall.clone()), ..Standing::default() };
        narrator.hear(
            NOW,
            &"a".into(),
            View { order: order().id, standing: Some(standing), ..View::default() },
        );
        story.extend(narrator.narrate(NOW).into_iter().map(|event| match event {
            Event::Stalled(stall) => stall.unreachable,
            _ => Vec::new(),
        }));
    }
    story
}

const RUNNING: Phase = Phase::Running { base: 0, released: 0 };

#[test]
fn a_second_fault_is_told_even_if_it_was_over_before_it_was_seen() {
    let killed = Stall::new(Cause::Node, "killed").naming([NodeId(0)]);
    let restarted = Stall::of_restart(&"b".into(), &[NodeId(1)]);
    let told = story(&[(Phase::Waiting, false, &killed), (RUNNING, false, &restarted)]);
    assert_eq!(told, [vec![NodeId(0)], vec![NodeId(1)], vec![]]);
}

#[test]
fn a_wiped_machine_is_named_though_the_coordinator_and_every_witness_restarted_too() {
    let mut narrator = Narrator::new(NOW, order(), Told::default());
    let promise = Promise { generation: Ballot(1), lineup: order().first_lineup() };
    let standing = Some(Standing { promise, phase: RUNNING, joined: true, ..Standing::default() });
    for (slot, machine) in order().machines.iter().enumerate() {
        narrator.hear(NOW, machine, View { standing: standing.clone(), ..at_work(slot) });
    }
    assert_eq!(narrator.narrate(NOW), []);

    let [wiped, cycled] =
        [("a", 0), ("b", 1)].map(|(name, node)| Stall::of_restart(&name.into(), &[NodeId(node)]));
    let (later, fault) = (NOW + Duration::from_secs(4), Some((Ballot(1), cycled.clone())));
    narrator.hear(later, &"a".into(), View::default());
    narrator.hear(later, &"b".into(), View { order: order().id, fault, ..View::default() });
    assert_eq!(narrator.narrate(later), [cycled, wiped].map(Event::Stalled));
    assert_eq!(narrator.narrate(later), [], "each is told once");
}

#[test]
fn a_stall_of_links_lasts_until_the_nodes_have_joined() {
    let cut = Stall::new(Cause::Link, "cut").naming([NodeId(1)]);
    let tries = [
        (Phase::Waiting, false, &cut),
        (RUNNING, false, &cut),
        (Phase::Waiting, false, &cut),
        (RUNNING, true, &cut),
    ];
    assert_eq!(story(&tries), [vec![NodeId(1)], vec![]]);
}

/// The view of a machine whose node has run since the first generation.
fn at_work(slot: usize) -> View {
    let started = vec![(NodeId(slot as u32), Ballot(1))];
    View { order: order().id, has_run: true, started, ..View::default() }
}

/// When each stall is told in a minute, and its nodes. At each second, `befall` changes or drops a healthy view.
fn stalls(befall: impl Fn(f64, usize, View) -> Option<View>) -> Vec<(f64, Vec<NodeId>)> {
    let (mut narrator, mut told) = (Narrator::new(NOW, order(), Told::default()), Vec::new());
    for beat in 0..120 {
        let (now, sequence) = (HEARTBEAT * beat, u64::from(beat));
        let promise = Promise { generation: Ballot(1), lineup: order().first_lineup() };
        // This coordinator notices nothing, and vouches for nobody.
        let standing = Standing { promise, sequence, phase: RUNNING, uneasy: true, ..Standing::default() };
        for (slot, machine) in order().machines.iter().enumerate() {
            let view = View { standing: Some(standing.clone()), disk_signs: sequence / 2, ..at_work(slot) };
            befall(now.as_secs_f64(), slot, view)
                .into_iter()
                .for_each(|view| narrator.hear(now, machine, view));
        }
        told.extend(narrator.narrate(now).into_iter().filter_map(|event| match event {
            Event::Stalled(stall) => Some((now.as_secs_f64(), stall.unreachable)),
            _ => None,
        }));
    }
    told
}

/// The view once a coordinator has ended the generation for `stall`.
fn halted(view: View, stall: Stall) -> View {
    let standing = view.standing.map(|it| Standing { phase: Phase::Waiting, stall: Some(stall), ..it });
    View { standing, ..view }
}

#[test]
fn a_machine_that_wakes_is_not_taken_for_a_hung_disk_nor_one_that_blinks_in_a_stall_for_a_victim() {
    let dead = Stall::of_silence(vec!["b".into()], &order(), &order().first_lineup()).expect("b is silent");
    let told = stalls(|second, slot, view| match (second, slot) {
        (..5.0, _) => Some(view),
        (..20.0, 1) | (20.5..22.0, 0) => None,
        (..21.0, 1) => Some(halted(View { disk_signs: 4, ..view }, dead.clone())),
        _ => Some(halted(view, dead.clone())),
    });
    assert_eq!(told, [(5.0, vec![NodeId(1)])]);
}

#[test]
fn a_coordinator_that_returns_from_a_cut_is_not_believed_that_the_others_were_away() {
    let silence = |name: &str| Stall::of_silence(vec![name.into()], &order(), &order().first_lineup());
    let told = stalls(|second, slot, view| match (second, slot) {
        (..5.0, _) => Some(view),
        (..20.0, 0) => None,
        (..20.0, _) => Some(halted(view, silence("a")?)),
        _ => Some(halted(view, silence("b")?)),
    });
    assert_eq!(told, [(5.0, vec![NodeId(0)])]);

    let only_the_coordinator_misses_it =
        stalls(|second, _, view| Some(if second < 9.0 { view } else { halted(view, silence("b")?) }));
    assert_eq!(only_the_coordinator_misses_it, [(9.0, vec![NodeId(1)])]);
}

#[test]
fn a_coordinator_is_believed_that_it_needs_a_machine_which_is_heard_unless_it_has_just_returned() {
    let needs = |host: &str, missed: &str, view: View| {
        let silence = Stall::of_silence(vec![missed.into()], &order(), &order().first_lineup())?;
        let standing = view.standing.map(|it| Standing { host: Some(host.into()), ..it });
        Some(halted(View { standing, ..view }, Stall { cause: Cause::NeedsMachine, ..silence }))
    };
    let told = stalls(|second, slot, view| match (second, slot) {
        (..5.0, _) => Some(view),
        (..20.0, 0) => None,
        (..20.0, _) => needs("b", "a", view),
        _ => needs("a", "b", view),
    });
    assert_eq!(told.iter().find(|(_, nodes)| *nodes != [NodeId(0)]), Some(&(26.0, vec![NodeId(1)])));
}

#[test]
fn a_node_that_is_replaced_while_another_machine_is_dead_is_named_at_once() {
    let dead = Stall::of_silence(vec!["b".into()], &order(), &order().first_lineup()).expect("b is silent");
    let told = stalls(|second, slot, view| match (second, slot) {
        (..9.0, _) => Some(view),
        (_, 1) => None,
        (..11.0, _) => Some(halted(view, dead.clone())),
        _ => Some(halted(View { started: Vec::new(), ..view }, dead.clone())),
    });
    assert_eq!(told[..2], [(9.0, vec![NodeId(1)]), (11.0, vec![NodeId(0)])]);
}

#[test]
fn a_node_that_is_lost_before_any_coordinator_was_heard_is_named_at_once() {
    let told = stalls(|second, slot, view| {
        let started = if (slot, second >= 5.0) == (1, true) { Vec::new() } else { view.started };
        Some(View { standing: None, started, ..view })
    });
    assert_eq!(told[0], (5.0, vec![NodeId(1)]));
}

#[test]
fn a_process_that_is_dropped_by_a_machine_which_gave_up_its_slot_is_no_victim() {
    let (mut narrator, killed) =
        (Narrator::new(NOW, order(), Told::default()), Stall::new(Cause::Node, "killed").naming([NodeId(0)]));
    narrator.hear(NOW, &"replaced".into(), at_work(1));
    narrator.hear(NOW, &"replaced".into(), View { started: Vec::new(), ..at_work(1) });
    let promise = Promise { generation: Ballot(2), lineup: order().first_lineup() };
    let view = View { standing: Some(Standing { promise, ..Standing::default() }), ..at_work(0) };
    narrator.hear(NOW, &"a".into(), halted(view, killed.clone()));
    assert_eq!(narrator.narrate(NOW), [Event::Stalled(killed)]);
}

#[test]
fn a_machine_that_restarts_during_another_stall_is_named_too() {
    let killed = Stall::new(Cause::Node, "killed").naming([NodeId(0)]);
    let told = stalls(|second, slot, view| match (second, slot) {
        (..5.0, _) => Some(view),
        (6.0.., 1) => Some(halted(View { has_run: false, started: Vec::new(), ..view }, killed.clone())),
        _ => Some(halted(view, killed.clone())),
    });
    assert_eq!(told, [(5.0, vec![NodeId(0)]), (6.0, vec![NodeId(1)])]);
}

#[test]
fn tiles_that_are_missed_for_a_moment_are_no_stall_and_ones_that_stay_missing_are() {
    let mut agent = Agent::new(NOW, "a".into(), Default::default());
    agent.follow(NOW, order());
    let blamed_at = (0..40).map(|beat| HEARTBEAT * beat).find(|&now| {
        assert!(agent.decide(now).contains(&Work::Spawn(NodeId(0))));
        let reason = "nobody answers".into();
        agent.on_node(
            now,
            NodeId(0),
            NodeEvent::Fault { generation: None, cause: Cause::Dataset, peer: None, reason },
        );
        !agent.report(now).faults.is_empty()
    });
    assert_eq!(blamed_at, Some(Duration::from_secs(5)));

    // What was missed while the submitter was away is not held against one that has just come.
    let missing = Stall::new(Cause::Dataset, "no tiles").naming([NodeId(0)]);
    assert_eq!(stalls(|_, _, view| Some(halted(view, missing.clone()))), [(6.0, vec![NodeId(0)])]);
}

#[test]
fn a_machine_that_is_not_ready_for_the_start_does_not_say_that_it_restarted() {
    let causes_after = |name: &str, phases: &[Phase]| {
        let mut agent = Agent::new(NOW, name.into(), Default::default());
        agent.follow(NOW, order());
        for &phase in phases {
            let promise = Promise { generation: Ballot(1), lineup: order().first_lineup() };
            agent.obey(
                NOW,
                Directive {
                    standing: Standing { promise, phase, ..Standing::default() },
                    ..Directive::default()
                },
            );
            agent.decide(NOW);
        }
        agent.report(NOW).faults.iter().map(|fault| fault.cause).collect::<Vec<_>>()
    };
    assert_eq!(causes_after("a", &[Phase::Preparing { base: 0 }, RUNNING]), [Cause::Link]);
    assert_eq!(causes_after("a", &[RUNNING]), [Cause::Machine]);
    assert_eq!(causes_after("spare", &[Phase::Preparing { base: 0 }, RUNNING]), []);
}

#[test]
fn a_machine_that_was_replaced_long_ago_is_not_missed_while_there_is_no_coordinator() {
    let lineup =
        Lineup { since: Ballot(1), machines: vec!["a".into(), "c".into()], ..order().first_lineup() };
    let view = View { order: order().id, lineup: lineup.clone(), ..View::default() };
    let (_, stall) =
        Narrator::glance(order(), lineup.machines.into_iter().map(|it| (it, view.clone())).collect());
    assert_eq!(stall.map(|stall| (stall.cause, stall.unreachable)), Some((Cause::Etcd, Vec::new())));
}

#[test]
fn etcd_that_moves_is_no_stall_unless_it_takes_long_or_lost_a_member_or_the_next_coordinator_goes_too() {
    let first_stall = |leaderless: fn(f64) -> bool, member_down| {
        let told = stalls(|second, _, mut view| {
            let round = if second < 10.0 { 1 } else { 2 };
            view.etcd = EtcdHealth { refounded: Ballot(round - 1), answers: second >= 11.0, member_down };
            view.standing.take_if(|_| leaderless(second));
            if let Some(standing) = &mut view.standing {
                (standing.promise.generation, standing.host) =
                    (Ballot(if second < 11.0 { round } else { 3 }), Some("a".into()));
                standing.stall = Some(Stall::new(Cause::Coordinator, "the coordinator was lost"));
            }
            Some(view)
        });
        told.first().map(|&(second, _)| second)
    };
    assert_eq!(first_stall(|second| (10.0..11.0).contains(&second), false), None);
    assert_eq!(first_stall(|second| (10.0..11.0).contains(&second), true), Some(10.5));
    assert_eq!(first_stall(|second| second >= 10.0, false), Some(13.0));
    assert_eq!(first_stall(|second| second >= 10.5, false), Some(13.0), "the old etcd's last generation");
    assert_eq!(first_stall(|second| second >= 10.0 && second != 11.0, false), Some(12.0));
}

#[test]
fn a_run_that_is_taken_up_again_says_so_if_it_waits_long_but_not_if_it_loads() {
    let stalled_at = |phase: Option<Phase>| {
        let mut narrator = Narrator::new(NOW, order(), Told { anything: true, ..Told::default() });
        (0..50).find(|&beat| {
            let (now, sequence) = (HEARTBEAT * beat, u64::from(beat));
            let promise = Promise { generation: Ballot(1), lineup: order().first_lineup() };
            let standing = phase.map(|phase| Standing { promise, sequence, phase, ..Standing::default() });
            let view = View { order: order().id, standing, disk_signs: sequence, ..View::default() };
            order().machines.iter().for_each(|machine| narrator.hear(now, machine, view.clone()));
            !narrator.narrate(now).is_empty()
        })
    };
    let phases = [None, Some(Phase::Waiting), Some(Phase::Preparing { base: 0 })];
    assert_eq!(phases.map(stalled_at), [Some(30), Some(30), None]);
}

#[test]
fn a_stall_of_etcd_names_a_spare_that_has_just_fallen_silent() {
    let (mut narrator, later) = (Narrator::new(NOW, order(), Told::default()), NOW + SILENCE);
    narrator.hear(NOW, &"spare".into(), View::default());
    let promise = Promise { generation: Ballot(2), lineup: order().first_lineup() };
    let view = View { standing: Some(Standing { promise, ..Standing::default() }), ..at_work(0) };
    narrator.hear(later, &"a".into(), halted(view, Stall::new(Cause::Etcd, "no quorum")));
    assert!(
        matches!(&narrator.narrate(later)[..], [Event::Stalled(stall)] if stall.machines == ["spare".into()])
    );
}

#[test]
fn connections_that_all_close_are_given_time_to_be_dialled_again() {
    let mut narrator = Narrator::new(NOW, order(), Told::default());
    let promise = Promise { generation: Ballot(1), lineup: order().first_lineup() };
    let standing = Some(Standing { promise, phase: RUNNING, ..Standing::default() });
    narrator.hear(NOW, &"a".into(), View { standing, ..at_work(0) });
    narrator.lose(NOW, &"a".into());
    assert_eq!([0, 3, 4].map(|beats| narrator.narrate(HEARTBEAT * beats).len()), [0, 0, 1]);
}

#[test]
fn a_glance_names_both_of_two_machines_that_restarted() {
    let promise = Promise { generation: Ballot(2), lineup: order().first_lineup() };
    let standing = Some(Standing { promise, ..Standing::default() });
    let view = View { order: order().id, standing, synced: 7, ..View::default() };
    let view = halted(view, Stall::of_restart(&"a".into(), &[NodeId(0)]));
    let (_, stall) =
        Narrator::glance(order(), order().machines.into_iter().map(|it| (it, view.clone())).collect());
    assert_eq!(stall.map(|stall| stall.unreachable), Some(vec![NodeId(0), NodeId(1)]));
}
