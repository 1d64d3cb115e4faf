//! The run waits for whoever may hold what it needs, and for nobody else.

use std::time::Duration;

use rayon::prelude::*;
use stratum_protocol::{Leave, Machine};
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

fn seconds(count: f64) -> Duration {
    Duration::from_secs_f64(count)
}

fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(setup);
    world.run_to_epoch(8).map(|_| world)
}

fn name(host: usize) -> Machine {
    format!("m{host}").as_str().into()
}

/// After a blackout `m3` stays away for a while, and the other holder of the latest epoch has an empty disk.
fn leave_the_only_copy_on_m3(world: &mut World) -> Outcome {
    let other = world.holders(world.saved())[0];
    world.spoil_all_local(world.saved());
    world.strike(EmptyDisk(other));
    world.strike(Blackout);
    world.heal(EmptyDisk(other));
    (0..3).filter(|&host| host != other).for_each(|host| world.heal(PowerLoss(host)));
    world.run(seconds(40.0))
}

/// Every epoch is lost, and the user gives leave to go back and detaches. Returns the last that was lost.
fn redo_all_unattended(world: &mut World) -> Result<u64, String> {
    world.strike(Blackout);
    world.spoil_all();
    world.heal(Blackout);
    let up_to = world.committed();
    world.amend(|spec| spec.leave = Some(Leave { up_to, ..Leave::default() }));
    world.run(seconds(1.0))?;
    world.kill_train();
    Ok(up_to)
}

/// Runs the schedules of so many seeds, and tells of all that fail.
fn for_seeds(count: u64, schedule: impl Fn(u64) -> Outcome + Sync) {
    let broken =
        (0..count).into_par_iter().filter_map(|seed| Some(format!("{seed}: {}", schedule(seed).err()?)));
    let broken: Vec<_> = broken.collect();
    assert!(broken.is_empty(), "{}", broken.join("\n"));
}

/// `m3` is alone on its host, and is heard. The shards are written on `m0`, which does not run the coordinator.
#[test]
fn a_spare_that_cannot_fetch_holds_no_epoch_up_for_being_on_another_host() -> Outcome {
    let mut world = training(Setup { spares: 1, machines_per_kernel: 3, ..Setup::default() })?;
    world.suffer(Unplug(0), seconds(15.0))?;
    world.run_to_epoch(world.saved() + 6)?;
    let starts = world.starts();
    world.strike(Cut(0, 3));
    world.run_to_epoch(world.saved() + 200)?;
    assert_eq!(world.starts(), starts);
    world.heal(Cut(0, 3));
    world.run(seconds(30.0))?;
    assert!(world.announced().last().is_some_and(|holders| holders.contains(&3)));
    Ok(())
}

#[test]
fn a_spare_on_another_host_is_not_passed_over_for_the_silence_of_a_writer() -> Outcome {
    for tenths in 25..60 {
        let mut world = training(Setup { spares: 1, machines_per_kernel: 3, ..Setup::default() })?;
        world.suffer(Unplug(0), seconds(15.0))?;
        world.run(seconds(10.0 + f64::from(tenths % 5) / 10.0))?;
        let before = world.announced().len();
        world.suffer(Unplug(0), seconds(f64::from(tenths) / 10.0))?;
        world.run(seconds(20.0))?;
        assert!(world.announced()[before..].iter().all(|holders| holders.contains(&3)), "{tenths}");
    }
    Ok(())
}

#[test]
fn a_machine_that_was_named_as_gone_and_came_back_is_waited_for() -> Outcome {
    // `m3` is alone on its host, and so holds every epoch, with a slot or without.
    for (machines, spares) in [(3, 1), (4, 0)] {
        let setup =
            Setup { machines, spares, machines_per_kernel: 3, epoch: seconds(8.0), ..Setup::default() };
        let mut world = training(setup)?;
        world.strike(PowerLoss(3));
        world.amend(|spec| spec.gone = vec![name(3)]);
        world.run(seconds(12.0))?;
        world.heal(PowerLoss(3));
        world.run_to_epoch(world.saved() + 3)?;
        leave_the_only_copy_on_m3(&mut world)?;
        assert!(!world.transcript().concat().contains("every copy"), "{:?}", world.transcript());
        world.heal(PowerLoss(3));
        world.run_to_epoch(world.saved() + 2)?;
    }
    Ok(())
}

/// A commit needs a second machine for its copy, even if the plan does not.
#[test]
fn a_plan_for_one_machine_outlives_a_blackout_and_a_spare() -> Outcome {
    let mut world = training(Setup { machines: 1, spares: 3, ..Setup::default() })?;
    world.strike(PowerLoss(3));
    world.run(seconds(10.0))?;
    world.kill_train();
    (0..3).for_each(|host| world.strike(PowerLoss(host)));
    (0..3).for_each(|host| world.heal(PowerLoss(host)));
    let committed = world.committed();
    world.run(seconds(40.0))?;
    assert!(world.committed() > committed + 4);
    Ok(())
}

#[test]
fn a_machine_that_its_scheduler_calls_dead_is_not_waited_for_once_it_is_silent() -> Outcome {
    for spares in [0, 1] {
        let mut world = World::new(Setup { machines: 4, spares, epoch: seconds(100.0), ..Setup::default() });
        world.run_to_epoch(1)?;
        world.call_dead(3);
        world.run(seconds(10.0))?;
        world.strike(PowerLoss(2));
        world.run(seconds(30.0))?;
        assert!(world.placed() == [0, 1, 2, 3] && world.overdue().is_empty());
        world.call_dead(2);
        world.run(seconds(2.0))?;
        assert_eq!((world.placed()[2], world.overdue().len()), [(2, 1), (4, 0)][spares]);
    }
    Ok(())
}

#[test]
fn a_redo_outlives_the_loss_of_one_machine_after_another() -> Outcome {
    let mut world = training(Setup { machines: 5, spares: 2, ..Setup::default() })?;
    world.run_to_epoch(150)?;
    let up_to = redo_all_unattended(&mut world)?;
    for (host, pause) in [(3, 15.0), (4, 40.0)] {
        world.run(seconds(pause))?;
        assert_eq!(world.committed(), up_to);
        world.strike(PowerLoss(host));
    }
    world.run(seconds(150.0))?;
    assert!(world.committed() > up_to);
    Ok(())
}

#[test]
fn nothing_is_saved_once_the_link_between_two_machines_is_cut() -> Outcome {
    for (tenths, cut) in (0..10).flat_map(|it| [Cut(4, 5), OneWay(4, 5)].map(|cut| (it, cut))) {
        let mut world = training(Setup { machines: 6, ..Setup::default() })?;
        world.run(seconds(f64::from(tenths) / 10.0))?;
        // That leaves epochs in hand.
        world.strike(FreezeCoordinator);
        world.run(seconds(1.5))?;
        world.strike(cut);
        world.run(seconds(0.5))?;
        let before = (world.committed(), world.declared());
        world.heal(FreezeCoordinator);
        world.run(seconds(12.0))?;
        assert_eq!((world.committed(), world.declared()), before, "saved during {cut:?} at {tenths}");
        world.heal(cut);
        world.run_to_epoch(world.saved() + 6)?;
        assert_eq!(world.starts(), 1);
    }
    Ok(())
}

#[test]
fn training_goes_on_and_disks_stay_small_when_one_machine_of_few_hosts_fails_for_good() {
    let schedule = |seed: u64| -> Outcome {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (machines, spares, machines_per_kernel) = (rng.usize(2..5), rng.usize(1..3), rng.usize(1..5));
        let setup = Setup { machines, spares, machines_per_kernel, best: Some(2), seed, ..Setup::default() };
        let (mut world, hosts) = (training(setup)?, machines + spares);
        let host = rng.usize(..hosts);
        let other = (host + rng.usize(1..hosts)) % hosts;
        let lasting = [ReadErrors(host), FullDisk(host), HungDevice(host), Cut(host, other), Unplug(host)];
        let passing = [KillCoordinator, KillNode(other), PowerLoss(other), Blackout];
        let (lasting, passing) = (lasting[rng.usize(..5)], passing[rng.usize(..4)]);
        // No agent starts on a disk whose reads hang, which the model does not know.
        let lasting =
            if (lasting, passing) == (HungDevice(host), Blackout) { HungDisk(host) } else { lasting };
        let mut endure = || -> Outcome {
            world.strike(lasting);
            world.run(seconds(40.0 * rng.f64()))?;
            world.suffer(passing, seconds(10.0 * rng.f64()))?;
            world.run(seconds(120.0))?;
            world.run_to_epoch(world.saved() + 40)?;
            match (0..hosts).filter(|&it| it != host).map(|it| world.folders(it)).find(|it| it.len() > 12) {
                Some(folders) => Err(format!("a disk has {folders:?}")),
                None => Ok(()),
            }
        };
        let case = format!("{machines}+{spares} by {machines_per_kernel}, {lasting:?}, {passing:?}");
        endure().map_err(|broken| format!("{case}: {broken}"))
    };
    for_seeds(400, schedule);
}

#[test]
fn a_redo_outlives_a_second_fault_at_any_time() {
    let schedule = |seed: u64| -> Outcome {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut world = training(Setup { machines: 4, spares: 2, seed, ..Setup::default() })?;
        world.run_to_epoch(60)?;
        let up_to = redo_all_unattended(&mut world)?;
        world.run(seconds(8.0 + 20.0 * rng.f64()))?;
        world.strike(Unplug(3));
        world.run(seconds(45.0 * rng.f64()))?;
        let fault = [KillCoordinator, PowerLoss(rng.usize(..3)), FullDisk(4), EtcdDown][rng.usize(..4)];
        world.suffer(fault, seconds(30.0 * rng.f64()))?;
        world.run(seconds(150.0))?;
        if world.committed() > up_to { Ok(()) } else { Err(format!("{fault:?} ended the redo")) }
    };
    for_seeds(60, schedule);
}

#[test]
fn a_spare_that_cannot_fetch_holds_nothing_up_after_a_second_fault() {
    let schedule = |seed: u64| -> Outcome {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut world = training(Setup { spares: 2, machines_per_kernel: 3, seed, ..Setup::default() })?;
        let lasting = [Cut(0, 3), OneWay(0, 3), OneWay(3, 0), Cut(1, 3)][rng.usize(..4)];
        world.strike(lasting);
        world.strike(if rng.bool() { Cut(0, 4) } else { Unplug(4) });
        for _ in 0..3 {
            world.run(seconds(25.0 * rng.f64()))?;
            let passing = [KillCoordinator, PowerLoss(3), Unplug(0), Freeze(3)][rng.usize(..4)];
            world.suffer(passing, seconds(12.0 * rng.f64()))?;
        }
        world.run_to_epoch(world.saved() + 100).map(drop)
    };
    for_seeds(60, schedule);
}

#[test]
fn a_machine_that_is_back_after_being_named_as_gone_stays_back_through_other_faults() {
    let schedule = |seed: u64| -> Outcome {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (machines, spares) = [(3, 1), (4, 0)][rng.usize(..2)];
        let epoch = seconds(8.0);
        let setup = Setup { machines, spares, machines_per_kernel: 3, epoch, seed, ..Setup::default() };
        let mut world = training(setup)?;
        world.strike(PowerLoss(3));
        world.amend(|spec| spec.gone = vec![name(3)]);
        world.run(seconds(30.0 * rng.f64()))?;
        world.heal(PowerLoss(3));
        world.run(seconds(10.0 * rng.f64()))?;
        let passing = [KillCoordinator, KillNode(0), Blackout, OldEtcd, EtcdDown][rng.usize(..5)];
        world.suffer(passing, seconds(10.0 * rng.f64()))?;
        world.run_to_epoch(world.saved() + 3)?;
        leave_the_only_copy_on_m3(&mut world)?;
        world.heal(PowerLoss(3));
        world.run_to_epoch(world.saved() + 2).map(drop).map_err(|broken| format!("{passing:?}: {broken}"))
    };
    for_seeds(60, schedule);
}
