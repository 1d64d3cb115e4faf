//! Disks that hang are told within ten seconds of the first fault, and slow ones not at all.

use super::*;

/// From second 5 on, the disk shows no sign.
fn hung(view: View) -> View {
    View { disk_signs: view.disk_signs.min(5), ..view }
}

#[test]
fn a_hung_disk_is_told_in_time_though_its_machine_and_the_coordinator_die_meanwhile() {
    let told =
        stalls(|second, slot, view| (second < 10.5).then(|| if slot == 0 { hung(view) } else { view }));
    assert_eq!(told[0], (13.0, vec![NodeId(0)]));
}

#[test]
fn a_fault_that_takes_over_from_one_that_heals_does_not_restart_the_clock() {
    let freeze_then_hang = stalls(|second, slot, view| match slot {
        0 => (!(5.5..10.5).contains(&second)).then_some(view),
        _ => Some(View { disk_signs: view.disk_signs.min(10), ..view }),
    });
    let hang_then_freeze = stalls(|second, slot, view| match slot {
        0 => Some(if second < 11.0 { hung(view) } else { view }),
        _ => (second < 11.0).then_some(view),
    });
    assert!(freeze_then_hang[0].0 < 15.0 && hang_then_freeze[0].0 < 15.0);
}

#[test]
fn a_disk_that_hangs_as_another_comes_back_or_a_short_cut_heals_does_not_restart_the_clock() {
    let hangs_after = |first: fn(f64, View) -> View| {
        stalls(|second, slot, view| match slot {
            0 => Some(if second < 8.5 { first(second, view) } else { view }),
            _ => Some(View { disk_signs: view.disk_signs.min(8), ..view }),
        })
    };
    let after_a_hang = hangs_after(|_, view| View { has_odometer: true, ..hung(view) });
    let after_a_cut = hangs_after(|second, view| View { uneasy: second >= 7.0, ..view });
    assert_eq!([&after_a_hang[0], &after_a_cut[0]], [&(14.0, vec![NodeId(1)]), &(13.5, vec![NodeId(1)])]);
}

#[test]
fn a_disk_that_hangs_a_moment_after_a_long_pause_is_told_sooner() {
    let told = stalls(|second, slot, view| match slot {
        0 => (!(5.5..10.5).contains(&second)).then_some(view),
        _ => Some(View { disk_signs: view.disk_signs.min(13), ..view }),
    });
    assert_eq!(told[0], (18.0, vec![NodeId(1)]));
}

#[test]
fn two_short_hangs_count_towards_a_node_that_then_freezes() {
    let told = stalls(|second, slot, view| match (second, slot) {
        (..8.0, 0) => Some(hung(view)),
        (7.0..10.0, 1) => Some(View { disk_signs: 7, ..view }),
        (12.0.., 0) => Some(View { quiet: vec![NodeId(0)], uneasy: true, ..view }),
        _ => Some(view),
    });
    assert_eq!(told[0], (14.0, vec![NodeId(0)]));
}

#[test]
fn heartbeats_that_keep_coming_late_are_no_stall() {
    let late = |second: f64, slot| (second + 2.0 * slot as f64) % 4.0 >= 3.0;
    assert_eq!(stalls(|second, slot, view| Some(View { uneasy: late(second, slot), ..view })), []);
}

#[test]
fn slow_disks_and_an_epoch_that_never_ends_are_no_stall() {
    let rare_signs = |slot, view: View| View { disk_signs: (view.disk_signs + 3 * slot as u64) / 8, ..view };
    assert_eq!(stalls(|_, slot, view| Some(rare_signs(slot, view))), []);
}

#[test]
fn disks_that_lapse_in_turn_are_no_stall_though_they_have_odometers_or_a_heartbeat_is_missed() {
    for (gap, has_odometer) in [(3, false), (4, false), (6, false), (4, true), (7, true)] {
        let told = stalls(|second, slot, view| {
            let disk_signs = (view.disk_signs + gap / 2 * slot as u64) / gap;
            Some(View { disk_signs, has_odometer, uneasy: second == 30.0, ..view })
        });
        assert_eq!(told, [], "with a sign every {gap} s");
    }
}

#[test]
fn a_stall_for_disks_that_hang_in_turn_ends_when_those_move_though_others_hang_by_then() {
    let machines: Vec<_> = (0..8).map(|slot| Machine::from(&*format!("m{slot}"))).collect();
    let order = Order { slots: vec![Vec::new(); 8], machines, ..order() };
    let (mut narrator, mut story) = (Narrator::new(NOW, order.clone(), Told::default()), Vec::new());
    for beat in 0..40 {
        let (now, sequence) = (HEARTBEAT * beat, u64::from(beat));
        let promise = Promise { generation: Ballot(1), lineup: order.first_lineup() };
        let standing = Some(Standing { promise, sequence, phase: RUNNING, ..Standing::default() });
        for (slot, machine) in (0..).zip(&order.machines) {
            let view = View { standing: standing.clone(), has_odometer: true, ..at_work(0) };
            let hang = 6 * slot..6 * slot + 14;
            let disk_signs = if hang.contains(&sequence) { hang.start } else { sequence };
            narrator.hear(now, machine, View { disk_signs, ..view });
        }
        story.extend(narrator.narrate(now));
    }
    assert!(matches!(story[..], [Event::Stalled(_), Event::Resumed(0), ..]), "{story:?}");
}

#[test]
fn disks_that_hang_while_the_log_catches_up_stall_a_run_once_unless_it_has_finished() {
    for (phase, expected) in [(RUNNING, 1), (Phase::Finished, 0)] {
        let told = stalls(|_, _, view| {
            let standing = view.standing.map(|it| Standing { phase, saved: Some(9), ..it });
            Some(hung(View { standing, ..view }))
        });
        assert_eq!(told.len(), expected, "{phase:?}");
    }
}
