//! Scripted faults of checkpoints: what is removed, where copies go, what a run resumes from, and when it may save.

use std::time::Duration;

use rayon::prelude::*;
use stratum_protocol::{Goal, Leave};
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const BEST: u64 = 2;

fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}

/// Epoch 8 has just been saved, and `m0` runs the coordinator.
fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(Setup { best: Some(BEST), ..setup });
    world.run_to_epoch(8).map(|_| world)
}

/// No epoch is in hand for seconds after one was saved.
fn slow(machines: usize, spares: usize) -> Setup {
    Setup { machines, spares, epoch: seconds(8.0), ..Setup::default() }
}

fn goes_on(world: &mut World) -> Outcome {
    world.run_to_epoch(world.saved() + 6).map(drop)
}

fn last_word(world: &World) -> String {
    world.transcript().pop().unwrap_or_default()
}

#[test]
fn errors_of_reading_cost_no_copy_whenever_the_coordinator_changes() -> Outcome {
    let mut world = training(Setup { machines: 2, epoch: seconds(2.0), ..Setup::default() })?;
    [0, 1].into_iter().for_each(|host| world.strike(ReadErrors(host)));
    for _ in 0..3 {
        world.run(seconds(15.0))?;
        world.strike(KillCoordinator);
    }
    [0, 1].into_iter().for_each(|host| world.heal(ReadErrors(host)));
    goes_on(&mut world)?;
    assert_eq!([world.holders(0), world.holders(BEST)], [[0, 1], [0, 1]]);
    Ok(())
}

#[test]
fn the_last_copies_stay_even_if_they_are_bad() -> Outcome {
    let mut world = training(Setup { machines: 2, ..Setup::default() })?;
    [0, 1].into_iter().for_each(|host| world.spoil(host, BEST));
    world.run(seconds(40.0))?;
    world.suffer(KillCoordinator, seconds(10.0))?;
    assert!(world.folders(0).contains(&BEST) && world.folders(1).contains(&BEST));
    Ok(())
}

#[test]
fn a_run_that_restarts_while_its_disks_give_errors_waits_for_them() -> Outcome {
    for fault in [KillNode(1), Blackout] {
        let mut world = training(slow(2, 0))?;
        [0, 1].into_iter().for_each(|host| world.strike(ReadErrors(host)));
        world.suffer(fault, seconds(0.5))?;
        world.run(seconds(15.0))?;
        assert!(last_word(&world).contains("gives errors of reading"), "{:?}", world.transcript());
        [0, 1].into_iter().for_each(|host| world.heal(ReadErrors(host)));
        goes_on(&mut world)?;
    }
    Ok(())
}

/// At some instant of these, an epoch is committed and its copies are lost before it is saved.
#[test]
fn an_epoch_that_loses_its_copies_on_the_way_to_being_saved_is_fetched_again() -> Outcome {
    for tenths in 0..60 {
        let mut world = training(Setup { machines: 2, ..Setup::default() })?;
        world.run(seconds(f64::from(tenths) / 10.0))?;
        let epoch = world.committed();
        if epoch > world.declared() {
            [0, 1].into_iter().for_each(|host| world.strike(ReadErrors(host)));
            world.suffer(FreezeCoordinator, seconds(2.0))?;
            world.suffer(Unplug(1), seconds(18.0))?;
            [0, 1].into_iter().for_each(|host| world.heal(ReadErrors(host)));
            world.spoil(0, epoch);
            world.spoil(1, epoch);
            goes_on(&mut world)?;
            assert_eq!(world.starts(), 1);
        }
    }
    Ok(())
}

/// It has left the outboxes before the next is finished, and its copies rot while etcd refuses to publish it.
#[test]
fn the_next_epoch_is_published_in_place_of_one_that_is_lost_on_the_way() -> Outcome {
    for seed in 0..4 {
        let mut world = training(Setup { seed, ..slow(3, 0) })?;
        while world.committed() == 8 {
            world.run(seconds(0.1))?;
        }
        world.strike(EtcdFull);
        world.run(seconds(6.0))?;
        assert_eq!(world.declared(), 8);
        world.holders(9).into_iter().for_each(|host| world.spoil(host, 9));
        world.spoil_all_local(9);
        world.run(seconds(12.0))?;
        world.heal(EtcdFull);
        goes_on(&mut world)?;
        assert_eq!(world.starts(), 1);
    }
    Ok(())
}

#[test]
fn power_may_fail_at_any_step_of_storing_and_removing() -> Outcome {
    for changes in 1..80 {
        let mut world = training(Setup { seed: changes.into(), ..Setup::default() })?;
        // The restart leaves surplus copies, and the rot one to be replaced.
        world.spoil(world.holders(BEST)[0], BEST);
        world.strike(KillNode(0));
        (0..3).for_each(|host| world.set_fuse(host, changes));
        world.run(seconds(12.0))?;
        (0..3).for_each(|host| world.heal(PowerLossMidWrite(host)));
        world.run_to_epoch(world.saved() + 60)?;
        assert!(world.holders(0).len() >= 2 && world.holders(BEST).len() >= 2, "after {changes} changes");
    }
    Ok(())
}

#[test]
fn power_may_fail_at_any_step_of_removing_copies_that_differ() {
    let schedule = |changes: u32| -> Outcome {
        let mut world = training(Setup { machines: 2, seed: changes.into(), ..Setup::default() })?;
        world.strike(Blackout);
        let next = world.committed() + 1;
        world.plant_wrong_copy(1, next);
        world.heal(Blackout);
        (0..2).for_each(|host| world.set_fuse(host, changes));
        world.run(seconds(20.0))?;
        (0..2).for_each(|host| world.heal(PowerLossMidWrite(host)));
        world.run_to_epoch(next + 6).map(drop)
    };
    let broken = (1..150).into_par_iter().filter_map(|changes| Some((changes, schedule(changes).err()?)));
    assert_eq!(broken.collect::<Vec<_>>(), []);
}

#[test]
fn copies_go_on_different_hosts_and_stay_so() -> Outcome {
    for (machines, spares) in [(4, 0), (2, 1)] {
        let mut world = training(Setup { machines, spares, machines_per_kernel: 2, ..Setup::default() })?;
        world.suffer(KillNode(1), seconds(30.0))?;
        let kept = [0, BEST].map(|epoch| world.holders(epoch));
        for holders in world.announced().iter().chain(&kept) {
            assert!(holders.iter().any(|host| host / 2 != holders[0] / 2), "{holders:?}");
        }
        assert_eq!(kept.map(|holders| holders.len()), [2, 2]);
    }
    Ok(())
}

#[test]
fn a_run_on_one_host_saves_there_once_the_other_is_gone() -> Outcome {
    let mut world = training(Setup { machines: 3, spares: 1, machines_per_kernel: 3, ..Setup::default() })?;
    world.strike(PowerLoss(3));
    world.run_to_epoch(world.saved() + 30).map(drop)
}

#[test]
fn two_old_disks_of_five_start_nothing() -> Outcome {
    let mut world = training(Setup { machines: 2, spares: 3, machines_per_kernel: 2, ..Setup::default() })?;
    world.back_up(&[0, 1]);
    world.run_to_epoch(40)?;
    world.kill_train();
    // The spares are on other hosts, so one of them holds the latest epoch.
    let faults = [PowerLoss(2), PowerLoss(3), PowerLoss(4), OldDisk(0), OldDisk(1), OldEtcd];
    faults.into_iter().for_each(|fault| world.strike(fault));
    faults[3..].iter().for_each(|&fault| world.heal(fault));
    let before = (world.starts(), world.committed());
    world.run(seconds(90.0))?;
    assert_eq!((world.starts(), world.committed()), before);
    faults[..3].iter().for_each(|&fault| world.heal(fault));
    world.restart_train();
    goes_on(&mut world)
}

#[test]
fn machines_that_were_replaced_long_ago_are_not_waited_for_after_a_blackout() -> Outcome {
    let mut world = training(Setup { machines: 2, spares: 3, ..Setup::default() })?;
    (2..5).for_each(|host| world.strike(PowerLoss(host)));
    world.run(seconds(10.0))?;
    world.suffer(KillNode(0), seconds(10.0))?;
    world.kill_train();
    [0, 1].into_iter().for_each(|host| world.strike(PowerLoss(host)));
    [0, 1].into_iter().for_each(|host| world.heal(PowerLoss(host)));
    let committed = world.committed();
    world.run(seconds(15.0))?;
    assert!(world.committed() > committed);
    Ok(())
}

/// `m3` is in no assignment and has no slot. It holds the latest epoch since it is the only one on another host.
#[test]
fn a_holder_that_joined_late_is_waited_for() -> Outcome {
    let mut world = training(Setup { newcomers: 1, machines_per_kernel: 3, ..slow(3, 1) })?;
    let holders = world.holders(world.saved());
    world.spoil_all_local(world.saved());
    world.strike(EmptyDisk(holders[0]));
    world.strike(Blackout);
    world.heal(EmptyDisk(holders[0]));
    (0..3).filter(|&host| host != holders[0]).for_each(|host| world.heal(PowerLoss(host)));
    world.run(seconds(40.0))?;
    assert!(
        last_word(&world).contains("waiting for m3. Only if they are gone for good"),
        "{:?}",
        world.transcript()
    );
    world.heal(PowerLoss(3));
    goes_on(&mut world)
}

#[test]
fn leave_to_go_back_covers_no_later_epoch_and_no_machine_that_the_user_was_not_shown() -> Outcome {
    for up_to in [8, u64::MAX] {
        let mut world = training(slow(7, 2))?;
        let without =
            if up_to == 8 { (0..9).map(|it| format!("m{it}").as_str().into()).collect() } else { Vec::new() };
        world.amend(|spec| spec.leave = Some(Leave { up_to, without, ..Leave::default() }));
        // etcd must keep its quorum.
        while world.saved() < 11 || world.holders(world.saved()).iter().any(|&host| host < 3) {
            world.run_to_epoch(world.saved() + 1)?;
        }
        let holders = world.holders(world.saved());
        world.spoil_all_local(world.saved());
        holders.iter().for_each(|&host| world.strike(Freeze(host)));
        world.run(seconds(90.0))?;
        holders.iter().for_each(|&host| world.heal(Freeze(host)));
        goes_on(&mut world)?;
    }
    Ok(())
}

#[test]
fn nothing_is_committed_or_saved_later_than_a_round_trip_after_a_machine_or_a_node_is_lost() -> Outcome {
    for (tenths, lost) in (0..10).flat_map(|it| [Unplug(5), FreezeNode(4)].map(|lost| (it, lost))) {
        for held_up in [FreezeCoordinator, HungDisk(0), HungDisk(1)] {
            let mut world = training(Setup { machines: 6, ..Setup::default() })?;
            world.run(seconds(f64::from(tenths) / 10.0))?;
            // That leaves epochs in hand.
            world.strike(held_up);
            world.run(seconds(1.5))?;
            world.strike(lost);
            world.run(seconds(0.5))?;
            let before = (world.committed(), world.declared());
            world.heal(held_up);
            world.run(seconds(12.0))?;
            assert_eq!((world.committed(), world.declared()), before, "{held_up:?}, {lost:?} at {tenths}");
            world.heal(lost);
            goes_on(&mut world)?;
        }
    }
    Ok(())
}

#[test]
fn a_spare_does_not_fetch_from_a_disk_that_hangs() -> Outcome {
    for host in 0..3 {
        let mut world = training(slow(3, 1))?;
        while !world.holders(world.saved()).contains(&host) {
            world.run_to_epoch(world.saved() + 1)?;
        }
        world.strike(HungDevice(host));
        goes_on(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_lower_keep_epochs_frees_a_full_disk() -> Outcome {
    let keep = |world: &mut World, keep| {
        world.amend(|spec| {
            let Goal::Train(training) = &mut spec.goal else { unreachable!() };
            training.keep = keep;
        });
    };
    let mut world = training(Setup { machines: 2, ..Setup::default() })?;
    keep(&mut world, None);
    world.run_to_epoch(40)?;
    [0, 1].into_iter().for_each(|host| world.strike(FullDisk(host)));
    world.run(seconds(10.0))?;
    keep(&mut world, Some(2));
    world.run(seconds(10.0))?;
    let saved = world.saved();
    assert!(world.folders(0).starts_with(&[0, BEST, saved - 1, saved]), "{:?}", world.folders(0));
    Ok(())
}

/// After a blackout, two machines of three and etcd are back with old disks, which may or may not know of the third.
fn with_most_disks_old(third_was_there: bool) -> Result<World, String> {
    let mut world = training(Setup { machines: 2, spares: 1, machines_per_kernel: 2, ..Setup::default() })?;
    if !third_was_there {
        world.suffer(Unplug(2), seconds(7.0))?;
    }
    world.back_up(&[0, 1]);
    world.run_to_epoch(200)?;
    world.kill_train();
    let faults = [PowerLoss(2), OldDisk(0), OldDisk(1), OldEtcd];
    faults.into_iter().for_each(|fault| world.strike(fault));
    faults[1..].iter().for_each(|&fault| world.heal(fault));
    Ok(world)
}

#[test]
fn most_disks_being_old_takes_no_run_below_a_saved_epoch() -> Outcome {
    let mut world = with_most_disks_old(true)?;
    let starts = world.starts();
    world.run(seconds(90.0))?;
    world.restart_train();
    world.run(seconds(90.0))?;
    assert_eq!(world.starts(), starts);
    world.heal(PowerLoss(2));
    goes_on(&mut world)
}

/// The spare, which is alone on its host, is named by the assignment, has joined since, or has been away and come back.
#[test]
fn any_machine_that_was_there_when_the_old_disks_were_written_is_waited_for() -> Outcome {
    for (machines, newcomers, away) in [(2, 0, 0.0), (4, 1, 0.0), (4, 0, 30.0), (6, 1, 30.0)] {
        let mut world = training(Setup {
            machines,
            spares: 1,
            newcomers,
            machines_per_kernel: machines,
            ..Setup::default()
        })?;
        world.strike(Unplug(machines));
        world.suffer(KillNode(0), seconds(away))?;
        world.heal(Unplug(machines));
        world.run(seconds(10.0))?;
        let rest = Vec::from_iter(0..machines);
        world.back_up(&rest);
        world.run_to_epoch(world.saved() + 40)?;
        world.kill_train();
        world.strike(PowerLoss(machines));
        let faults = Vec::from_iter(rest.into_iter().map(OldDisk).chain([OldEtcd]));
        faults.iter().for_each(|&fault| world.strike(fault));
        faults.iter().for_each(|&fault| world.heal(fault));
        let starts = world.starts();
        world.run(seconds(90.0))?;
        assert_eq!(world.starts(), starts);
    }
    Ok(())
}

#[test]
fn the_log_lets_a_run_go_on_without_a_machine_that_a_blackout_took() -> Outcome {
    let mut world = training(Setup { machines: 4, spares: 1, ..Setup::default() })?;
    world.kill_train();
    world.strike(Blackout);
    [0, 1, 2, 4].into_iter().for_each(|host| world.heal(PowerLoss(host)));
    world.run(seconds(60.0))?;
    world.restart_train();
    goes_on(&mut world)
}

/// A known issue: to them, this is a blackout from which every machine that the run had has come back.
/// A command is given the old epoch before the nodes start from it.
#[test]
#[should_panic(expected = "is told of epoch")]
fn disks_from_before_a_holder_came_take_no_run_below_a_saved_epoch() {
    with_most_disks_old(false).and_then(|mut world| world.run(seconds(30.0))).unwrap();
}

/// `m2` keeps its power, and knows the latest epoch only as of when it was cut off. `m3` then takes its slot.
#[test]
fn a_machine_that_was_cut_off_does_not_vouch_for_old_disks() -> Outcome {
    let mut world = training(Setup { machines: 3, spares: 1, machines_per_kernel: 3, ..Setup::default() })?;
    world.back_up(&[0, 1]);
    world.strike(Unplug(2));
    world.run_to_epoch(60)?;
    world.kill_train();
    let faults = [PowerLoss(3), OldDisk(0), OldDisk(1), OldEtcd];
    faults.into_iter().for_each(|fault| world.strike(fault));
    world.heal(Unplug(2));
    faults[1..].iter().for_each(|&fault| world.heal(fault));
    let starts = world.starts();
    world.run(seconds(90.0))?;
    assert_eq!(world.starts(), starts);
    Ok(())
}

#[test]
fn nodes_that_are_behind_what_was_saved_elsewhere_start_again_from_there() -> Outcome {
    let mut world = with_most_disks_old(false)?;
    world.excuse_going_back();
    world.run(seconds(30.0))?;
    assert!((9..100).contains(&world.committed()), "{}", world.committed());
    world.heal(PowerLoss(2));
    world.run(seconds(10.0))?;
    assert!(world.committed() > 203, "{}", world.committed());
    Ok(())
}

#[test]
fn no_mix_of_read_errors_and_other_faults_costs_a_kept_epoch() {
    let schedule = |seed: u64| -> Outcome {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (machines, spares, machines_per_kernel) = (rng.usize(2..5), rng.usize(..3), rng.usize(1..3));
        let mut world = training(Setup { machines, spares, machines_per_kernel, seed, ..Setup::default() })?;
        for _ in 0..3 {
            let failing = Vec::from_iter((0..machines + spares).filter(|_| rng.u8(..3) > 0));
            failing.iter().for_each(|&host| world.strike(ReadErrors(host)));
            world.run(seconds(20.0 * rng.f64()))?;
            let host = rng.usize(..machines + spares);
            let others =
                [KillCoordinator, KillNode(host), PowerLoss(host), Blackout, Unplug(host), FullDisk(host)];
            world.suffer(others[rng.usize(..others.len())], seconds(30.0 * rng.f64()))?;
            world.run(seconds(10.0 * rng.f64()))?;
            failing.iter().for_each(|&host| world.heal(ReadErrors(host)));
            world.run_to_epoch(world.saved() + 40)?;
            let kept = [0, BEST].map(|epoch| world.holders(epoch).len());
            if kept.iter().any(|&copies| copies < 2) {
                return Err(format!("epoch 0 and the best have {kept:?} copies"));
            }
        }
        Ok(())
    };
    let broken = (0..300).into_par_iter().filter_map(|seed| Some((seed, schedule(seed).err()?)));
    assert_eq!(broken.collect::<Vec<_>>(), []);
}
