//! A blackout that takes `stratum train`, and one machine for good.

use std::time::Duration;

use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const BACK: [usize; 4] = [0, 1, 2, 3];
const LOST: usize = 4;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// The machine that will be lost is alone on its host, and so has a copy of every epoch.
fn training(sees_log: bool) -> Result<World, String> {
    let setup = Setup { machines: 4, spares: 1, machines_per_kernel: 4, sees_log, ..Setup::default() };
    let mut world = World::new(setup);
    world.run_to_epoch(20).map(|_| world)
}

/// The disks come back as they were when the power failed, or from a backup that was made so many epochs earlier.
fn black_out(world: &mut World, epochs_since_backup: u64) -> Outcome {
    world.back_up(&BACK);
    world.run(Duration::from_millis(500 * epochs_since_backup))?;
    world.kill_train();
    world.strike(PowerLoss(LOST));
    let faults = Vec::from_iter(BACK.map(OldDisk).into_iter().chain([OldEtcd]));
    faults.iter().for_each(|&fault| world.strike(fault));
    faults.iter().for_each(|&fault| world.heal(fault));
    Ok(())
}

fn goes_on(world: &mut World) -> Result<bool, String> {
    let starts = world.starts();
    world.run(seconds(90)).map(|()| world.starts() > starts)
}

#[test]
fn machines_that_see_the_log_go_on_with_no_command() -> Outcome {
    for lost in 0..5 {
        let mut world = training(true)?;
        world.kill_train();
        world.strike(Blackout);
        (0..5).filter(|&host| host != lost).for_each(|host| world.heal(PowerLoss(host)));
        let committed = world.committed();
        assert!(goes_on(&mut world)? && world.committed() > committed);
    }
    Ok(())
}

#[test]
fn that_log_keeps_old_disks_from_going_on() -> Outcome {
    let mut world = training(true)?;
    black_out(&mut world, 40)?;
    assert!(!goes_on(&mut world)?);
    Ok(())
}

#[test]
fn a_log_that_ended_before_the_backup_does_not_vouch_for_it() -> Outcome {
    let mut world = training(true)?;
    world.kill_train();
    world.run(seconds(20))?;
    black_out(&mut world, 40)?;
    assert!(!goes_on(&mut world)?);
    Ok(())
}

/// So without the log, no rule can go on in the one case and wait in the other.
#[test]
fn old_disks_have_the_very_bytes_of_a_plain_blackout() -> Outcome {
    let (mut plain, mut old) = (training(false)?, training(false)?);
    black_out(&mut plain, 0)?;
    black_out(&mut old, 40)?;
    assert!(old.saved() > plain.saved() + 30);
    assert!(plain.readable(&BACK) == old.readable(&BACK));
    Ok(())
}

/// A known issue, and the price of `most_disks_being_old_takes_no_run_below_a_saved_epoch`.
#[test]
#[should_panic(expected = "it waits for a command")]
fn machines_that_see_no_log_go_on_with_no_command() {
    let mut world = training(false).unwrap();
    world.kill_train();
    world.strike(Blackout);
    [0, 1, 2, 4].into_iter().for_each(|host| world.heal(PowerLoss(host)));
    assert!(goes_on(&mut world).unwrap(), "it waits for a command");
}

/// A known issue. The run's folder is back from the same backup as the disks, so it has no word of later epochs either.
#[test]
#[should_panic(expected = "is told of epoch 21, after 20 was announced")]
fn a_log_from_the_same_backup_does_not_vouch_for_it() {
    let mut world = training(true).unwrap();
    world.kill_train();
    black_out(&mut world, 40).unwrap();
    assert_eq!(goes_on(&mut world), Ok(false), "it trains saved epochs again");
}
