//! Scripted faults. The world checks the promises at every step, and each script adds what else should be seen.

use std::time::Duration;

use stratum_simulation::Fault::{self, *};
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}

/// Three machines, of which `m0` runs the coordinator, with three epochs saved.
fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(setup);
    world.run_to_epoch(3).map(|_| world)
}

fn with_a_spare() -> Result<World, String> {
    training(Setup { spares: 1, ..Setup::default() })
}

/// What the user is told of `faults` that follow one another, until the run has recovered.
fn told_of(world: &mut World, faults: &[(Fault, f64)]) -> Result<Vec<String>, String> {
    faults.iter().try_for_each(|&(fault, span)| world.suffer(fault, seconds(span)))?;
    world.run_to_epoch(world.saved() + 10).map(|_| world.transcript())
}

#[test]
fn a_pause_costs_its_length_and_at_most_three_seconds_at_any_point_of_an_epoch() -> Outcome {
    let setup = Setup { spares: 1, epoch: seconds(60.0), ..Setup::default() };
    let undisturbed = training(setup.clone())?.run_to_epoch(5)?;
    let faults =
        [Unplug(0), Unplug(1), Cut(1, 2), Freeze(0), FreezeNode(2), HungDisk(1), EtcdDown, FreezeCoordinator];
    for (fault, point) in
        faults.into_iter().flat_map(|fault| [0.0, 30.0, 59.5, 59.8].map(|point| (fault, point)))
    {
        // The default patience is an epoch.
        for length in [7.0, 59.0] {
            let mut world = training(setup.clone())?;
            world.run(seconds(point))?;
            world.suffer(fault, seconds(length))?;
            let cost = world.run_to_epoch(5)?.saturating_sub(undisturbed);
            assert!(cost <= seconds(length + 3.0), "{fault:?} at {point} s for {length} s cost {cost:?}");
            assert_eq!((world.starts(), world.transcript().last().map(String::as_str)), (1, Some("resumed")));
        }
    }
    Ok(())
}

#[test]
fn a_new_coordinator_carries_on_with_the_nodes_that_run() -> Outcome {
    let mut world = training(Setup::default())?;
    let told = told_of(&mut world, &[(KillCoordinator, 0.0)])?;
    assert_eq!(told, ["stalled: the coordinator on m0 was lost, and another has taken over", "resumed"]);
    assert_eq!(world.starts(), 1);
    Ok(())
}

#[test]
fn a_killed_node_costs_one_restart() -> Outcome {
    let mut world = training(Setup::default())?;
    assert_eq!(told_of(&mut world, &[(KillNode(1), 0.0)])?, ["stalled: node 2 on m1 was killed", "resumed"]);
    assert_eq!(world.starts(), 2);
    Ok(())
}

#[test]
fn a_lost_machine_is_named_alone_although_it_took_the_coordinator_with_it() -> Outcome {
    let told = told_of(&mut with_a_spare()?, &[(Unplug(0), 40.0)])?;
    assert_eq!(told, ["stalled: machine m0 is unreachable", "resumed"]);
    Ok(())
}

#[test]
fn short_faults_that_follow_one_another_add_up() -> Outcome {
    for faults in [
        [Unplug(1), HungDisk(2), FreezeNode(0)],
        [HungDisk(1), HungDisk(2), HungDisk(0)],
        [Freeze(0), Cut(1, 2), EtcdDown],
    ] {
        let mut world = training(Setup { epoch: seconds(30.0), ..Setup::default() })?;
        let told = told_of(&mut world, &faults.map(|fault| (fault, 4.0)))?;
        assert!(told[0].starts_with("stalled") && world.starts() == 1, "{faults:?} gave {told:?}");
    }
    Ok(())
}

#[test]
fn a_machine_that_runs_in_fits_and_starts_raises_no_stall() -> Outcome {
    run_in_fits_and_starts(Setup::default(), 0)
}

#[test]
fn nor_does_it_in_any_phase_of_an_epoch() -> Outcome {
    (0..=10).try_for_each(|tenths| {
        run_in_fits_and_starts(Setup { has_prompt_disks: true, ..Setup::default() }, tenths)
    })
}

/// A known issue. Its epoch takes 5 s, and each write and each half of a roll call a second or more.
/// Only some seeds draw disks that are slow enough, so the promise holds only if it does for many.
#[test]
#[should_panic(expected = "ten seconds have passed with no stall told")]
fn nor_do_ten_seconds_pass_between_its_saves() {
    for (seed, tenths) in (0..30).flat_map(|seed| (0..=10).map(move |tenths| (seed, tenths))) {
        run_in_fits_and_starts(Setup { seed, ..Setup::default() }, tenths).unwrap();
    }
}

fn run_in_fits_and_starts(setup: Setup, tenths: u32) -> Outcome {
    let mut world = training(setup)?;
    world.run(seconds(f64::from(tenths) / 10.0))?;
    for _ in 0..100 {
        world.suffer(Freeze(1), seconds(0.9))?;
        world.run(seconds(0.1))?;
    }
    assert!(world.transcript().is_empty());
    Ok(())
}

#[test]
fn a_second_victim_is_named_beside_the_first() -> Outcome {
    let mut world = training(Setup { machines: 5, ..Setup::default() })?;
    world.strike(Unplug(3));
    world.run(seconds(8.0))?;
    world.suffer(FreezeNode(4), seconds(8.0))?;
    assert_eq!(world.transcript()[1], "stalled: machine m3 is unreachable; node 8 on m4 is silent");
    Ok(())
}

#[test]
fn with_no_spare_the_advice_fits_the_fault_and_the_work_is_kept() -> Outcome {
    for (fault, advice) in [(Unplug(2), "bring m2 back"), (FullDisk(2), "mend or free the disk of m2")] {
        let mut world = training(Setup::default())?;
        let told = told_of(&mut world, &[(fault, 60.0)])?;
        assert!(told[1].contains(&format!("There is no spare: {advice}, or start")), "{told:?}");
        assert_eq!(world.starts(), 1);
    }
    Ok(())
}

/// The others' heartbeats still tell of the links to the machine that it has replaced.
#[test]
fn a_spare_is_not_blamed_for_the_machine_whose_slot_it_takes() -> Outcome {
    let mut world = training(Setup { spares: 2, ..Setup::default() })?;
    world.strike(Unplug(2));
    world.run_to_epoch(world.saved() + 10)?;
    // One generation before each start, and one for each start.
    assert_eq!(world.generation(), 4);
    Ok(())
}

/// Some requests reach etcd seconds after the coordinator has given up on them.
#[test]
fn a_commit_that_was_held_up_on_its_way_does_not_land_in_a_stall() -> Outcome {
    let mut world = training(Setup::default())?;
    world.run_with_commits_held_up(seconds(1.0))?;
    world.strike(Cut(1, 2));
    world.run_with_commits_held_up(seconds(12.0))?;
    world.run(seconds(1.0))?;
    world.heal(Cut(1, 2));
    world.run_to_epoch(world.saved() + 10).map(drop)
}

#[test]
fn a_lost_quorum_names_every_machine_and_never_offers_to_redo() -> Outcome {
    let mut world = training(Setup { machines: 5, ..Setup::default() })?;
    [0, 1, 4].into_iter().for_each(|host| world.strike(PowerLoss(host)));
    world.run(seconds(60.0))?;
    let told = world.transcript();
    assert!(
        told[1].starts_with("stalled: machines m0, m1 and m4 are unreachable. etcd has no quorum"),
        "{told:?}"
    );
    assert!(told[1].contains("--new-etcd") && !told.concat().contains("redo"));
    [0, 1, 4].into_iter().for_each(|host| world.heal(PowerLoss(host)));
    world.run_to_epoch(world.saved() + 3).map(drop)
}

#[test]
fn only_the_side_with_etcd_goes_on_after_a_split() -> Outcome {
    let mut world = training(Setup { spares: 3, ..Setup::default() })?;
    let before = world.saved();
    world.suffer(Split(1), seconds(60.0))?;
    assert!(world.saved() > before + 10);
    world.run_to_epoch(world.saved() + 10)?;
    assert_eq!(world.starts(), 2);
    Ok(())
}

#[test]
fn the_disks_decide_when_etcd_comes_back_old_or_empty() -> Outcome {
    let mut world = with_a_spare()?;
    told_of(&mut world, &[(Unplug(1), 40.0), (OldEtcd, 1.0)])?;
    told_of(&mut world, &[(KillNode(0), 5.0), (OldEtcd, 1.0), (Blackout, 3.0)]).map(drop)
}

#[test]
fn a_holder_that_comes_back_empty_restores_its_copies_and_says_so() -> Outcome {
    let told = told_of(&mut training(Setup { machines: 2, ..Setup::default() })?, &[(EmptyDisk(1), 1.0)])?;
    assert!(told.contains(&r#"Repaired(0, Machine("m1"))"#.to_string()), "{told:?}");
    Ok(())
}

#[test]
fn a_replica_that_differs_is_named_and_its_epoch_redone() -> Outcome {
    let told = told_of(&mut training(Setup::default())?, &[(FlipWeights(0), 0.0)])?;
    assert!(told[0].starts_with("stalled: the weights of node 0 on m0 differ"), "{told:?}");
    Ok(())
}

#[test]
fn the_first_epoch_is_waited_for_as_long_as_any_other() -> Outcome {
    let mut world = World::new(Setup { spares: 1, epoch: seconds(120.0), ..Setup::default() });
    world.run(seconds(10.0))?;
    world.suffer(Unplug(1), seconds(100.0))?;
    world.run_to_epoch(1)?;
    assert_eq!(world.starts(), 1);
    Ok(())
}

#[test]
fn a_machine_is_not_waited_for_long_once_the_work_is_lost() -> Outcome {
    let mut world = training(Setup { spares: 1, epoch: seconds(120.0), ..Setup::default() })?;
    world.strike(PowerLoss(1));
    world.suffer(KillNode(2), seconds(30.0))?;
    assert_eq!(world.starts(), 2);
    Ok(())
}

/// To the coordinator, a thousand nodes that are slow to connect look the same.
#[test]
fn connections_are_given_longer_at_each_start() -> Outcome {
    let mut world = training(Setup::default())?;
    told_of(&mut world, &[(Cut(1, 2), 200.0)])?;
    assert_eq!(world.starts(), 4);
    Ok(())
}

/// It is the last to be heard again, and its silence is as long as the outage.
#[test]
fn a_machine_that_is_slow_to_return_from_an_outage_of_etcd_is_not_replaced() -> Outcome {
    let mut world = with_a_spare()?;
    told_of(&mut world, &[(EtcdDown, 40.0), (Freeze(2), 2.0)])?;
    assert_eq!(world.starts(), 1);
    Ok(())
}

/// The machine that has just lost its slot holds the last epoch, and will never sync its record.
#[test]
fn a_holder_whose_disk_hangs_is_not_counted_on() -> Outcome {
    for host in 0..3 {
        let mut world = with_a_spare()?;
        world.strike(HungDisk(host));
        world.run_to_epoch(world.saved() + 30)?;
    }
    Ok(())
}

#[test]
fn a_late_coordinator_learns_how_far_the_nodes_were_released() -> Outcome {
    let mut world = training(Setup::default())?;
    world.run_to_epoch(20)?;
    told_of(&mut world, &[(KillCoordinator, 2.0), (KillCoordinator, 0.0)]).map(drop)
}

/// Its heartbeats still arrive, and it may hold an epoch whose record it will never get.
#[test]
fn a_machine_that_hears_nothing_is_not_counted_on_once_it_is_replaced() -> Outcome {
    for (host, tenths) in (0..3).flat_map(|host| (0..15).map(move |tenths| (host, tenths))) {
        let mut world = with_a_spare()?;
        world.run(seconds(f64::from(tenths) / 10.0))?;
        world.strike(Deafen(host));
        world.run_to_epoch(world.saved() + 30)?;
    }
    Ok(())
}

#[test]
fn a_disk_that_hangs_as_a_node_thaws_is_told_within_ten_seconds_of_the_freeze() -> Outcome {
    for tenths in 40..50 {
        for phase in 0..5 {
            let mut world = training(Setup { machines: 5, ..Setup::default() })?;
            world.run(seconds(f64::from(phase) / 10.0))?;
            told_of(&mut world, &[(FreezeNode(1), f64::from(tenths) / 10.0), (HungDisk(3), 12.0)])?;
        }
    }
    Ok(())
}

#[test]
fn a_machine_that_goes_deaf_during_a_stall_is_named_beside_the_first_victim() -> Outcome {
    let mut world = training(Setup { machines: 5, ..Setup::default() })?;
    world.strike(Unplug(3));
    world.run(seconds(8.0))?;
    world.suffer(Deafen(4), seconds(10.0))?;
    assert!(world.transcript().iter().any(|line| line.contains("m4")), "{:?}", world.transcript());
    Ok(())
}

#[test]
fn nor_is_a_spare_that_goes_deaf_while_it_stands_in_for_a_hung_disk() -> Outcome {
    for (host, tenths) in (0..2).flat_map(|host| (0..10).map(move |tenths| (host, tenths))) {
        let mut world = training(Setup { machines: 2, spares: 1, ..Setup::default() })?;
        world.run(seconds(f64::from(tenths) / 10.0))?;
        told_of(&mut world, &[(HungDisk(host), 9.0), (Deafen(2), 30.0)])?;
    }
    Ok(())
}

#[test]
fn heartbeats_do_not_grow_with_the_number_of_machines_that_are_lost() -> Outcome {
    let most_silences = |machines: usize| {
        let mut world = World::new(Setup { machines, ..Setup::default() });
        world.run_to_epoch(2)?;
        (machines / 2..machines).for_each(|it| world.strike(PowerLoss(it)));
        world.run(Duration::from_secs(12))?;
        let told = world.transcript().concat();
        assert!((machines / 2..machines).all(|it| told.contains(&format!("m{it}"))), "{told}");
        Ok::<_, String>(world.load.most_silences)
    };
    assert_eq!(most_silences(40)?, most_silences(60)?);
    Ok(())
}
