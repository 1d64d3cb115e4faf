//! Troubles that follow one another, none of which would be a stall by itself.

use std::time::Duration;

use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const SECOND: Duration = Duration::from_secs(1);

fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(setup);
    world.run_to_epoch(3).map(|_| world)
}

#[test]
fn a_cut_that_follows_a_hung_disk_is_told_in_time() -> Outcome {
    let mut world = training(Setup { machines: 5, ..Setup::default() })?;
    world.suffer(HungDisk(0), 4 * SECOND)?;
    world.suffer(Cut(3, 4), 4 * SECOND)?;
    assert_eq!(world.transcript().len(), 1, "the two silences do not add up");
    Ok(())
}

#[test]
fn short_cuts_with_training_between_them_do_not_add_up() -> Outcome {
    let mut world = training(Setup { machines: 5, ..Setup::default() })?;
    for _ in 0..5 {
        world.suffer(Cut(3, 4), 3 * SECOND)?;
        world.run(7 * SECOND / 2)?;
    }
    assert_eq!(world.transcript(), [""; 0]);
    Ok(())
}

#[test]
fn a_few_writes_that_etcd_answers_too_late_are_no_stall() -> Outcome {
    let mut world = training(Setup::default())?;
    world.run_with_commits_held_up(15 * SECOND / 2)?;
    world.run_to_epoch(world.saved() + 10).map(drop)
}

#[test]
fn an_etcd_that_stays_slow_is_told_of_in_time_and_not_said_to_refuse_writes() -> Outcome {
    let mut world = training(Setup { epoch: 3 * SECOND, ..Setup::default() })?;
    // A fault that does nothing, so that a stall is allowed.
    world.strike(Cut(0, 0));
    world.run_with_commits_held_up(20 * SECOND)?;
    world.run_to_epoch(world.saved() + 10)?;
    let told = world.transcript();
    assert!(told.len() == 2 && told[0].contains("too slow"), "{told:?}");
    Ok(())
}
