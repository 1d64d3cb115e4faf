//! The job's `backup` shows that disks are old where nothing else within reach does.

use std::time::Duration;

use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn training(sees_log: bool) -> Result<World, String> {
    let setup = Setup { machines: 2, spares: 1, machines_per_kernel: 2, ..Setup::default() };
    let mut world = World::new(Setup { sees_log, has_backup: true, ..setup });
    world.run_to_epoch(20).map(|_| world)
}

/// The workers are imaged now, and later come back with those images while the spare stays away. No command may
/// be given an older epoch meanwhile.
fn stands_still_on_old_disks(mut world: World) -> Outcome {
    world.back_up(&[0, 1]);
    world.run(seconds(30))?;
    world.kill_train();
    let faults = [PowerLoss(2), OldDisk(0), OldDisk(1), OldEtcd];
    faults.into_iter().for_each(|fault| world.strike(fault));
    faults[1..].iter().for_each(|&fault| world.heal(fault));
    let starts = world.starts();
    world.run(seconds(90))?;
    assert_eq!(world.starts(), starts, "saved epochs are trained again");
    world.heal(PowerLoss(2));
    world.restart_train();
    world.run(seconds(60))?;
    assert!(world.starts() > starts, "the run does not go on");
    Ok(())
}

#[test]
fn disks_from_before_a_holder_came_start_nothing() -> Outcome {
    let mut world = training(false)?;
    world.suffer(Unplug(2), seconds(7))?;
    stands_still_on_old_disks(world)
}

#[test]
fn nor_does_a_log_that_is_as_old_as_they_are() -> Outcome {
    let mut world = training(true)?;
    world.kill_train();
    stands_still_on_old_disks(world)
}

#[test]
fn a_plain_blackout_still_needs_no_command() -> Outcome {
    let mut world = training(false)?;
    world.kill_train();
    world.suffer(Blackout, seconds(10))?;
    let committed = world.committed();
    world.run(seconds(30))?;
    assert!(world.committed() > committed + 10);
    Ok(())
}
