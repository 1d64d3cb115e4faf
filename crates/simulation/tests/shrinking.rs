//! With no command attached, the survivors take the nodes of machines that are lost.

use std::time::Duration;

use rayon::prelude::*;
use stratum_protocol::Cause;
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World, simulate_detached};

type Outcome = Result<(), String>;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn training(machines: usize) -> Result<World, String> {
    let mut world = World::new(Setup { machines, vacancies: 2, ..Setup::default() });
    world.run_to_epoch(8).map(|_| world)
}

#[test]
fn no_schedule_breaks_a_promise_or_stands_still() {
    (0..40).into_par_iter().for_each(|seed| {
        simulate_detached(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn they_leave_it_to_a_train_that_any_of_them_hears() -> Outcome {
    let mut world = training(5)?;
    world.strike(Cut(0, 5));
    world.strike(PowerLoss(4));
    world.run(seconds(200))?;
    assert_eq!(world.placed(), [0, 1, 2, 3, 4]);
    world.kill_train();
    world.run(seconds(60))?;
    assert_eq!(world.placed(), [0, 1, 2, 3]);
    Ok(())
}

#[test]
fn a_machine_that_is_soon_back_keeps_its_slot() -> Outcome {
    let mut world = training(4)?;
    world.kill_train();
    world.suffer(Unplug(3), seconds(55))?;
    world.run(seconds(60))?;
    assert_eq!((world.placed(), world.starts()), (vec![0, 1, 2, 3], 1));
    Ok(())
}

#[test]
fn the_run_grows_back_onto_a_machine_that_is_sound_again() -> Outcome {
    for fault in [PowerLoss(3), FullDisk(3), Unplug(3)] {
        let mut world = training(4)?;
        world.kill_train();
        world.strike(fault);
        world.run(seconds(100))?;
        let starts = world.starts();
        world.run(seconds(300))?;
        assert_eq!((world.placed(), world.starts()), (vec![0, 1, 2], starts));
        world.heal(fault);
        world.run(seconds(20))?;
        assert_eq!((world.placed(), world.starts()), (vec![0, 1, 2, 3], starts + 1));
    }
    Ok(())
}

#[test]
fn no_new_etcd_is_founded_while_the_silent_could_have_shrunk() -> Outcome {
    let mut world = training(4)?;
    world.strike(Split(3));
    world.run(seconds(10))?;
    assert!(!world.found_new_etcd(&[3], &[]));
    let committed = world.committed();
    world.run(seconds(90))?;
    assert!(world.placed() == [0, 1, 2] && world.committed() > committed);
    world.heal(Split(3));
    world.run_to_epoch(world.committed() + 20)?;
    assert_eq!(world.placed(), [0, 1, 2, 3]);
    Ok(())
}

/// The first machine's nodes fail whenever they start while the run is short of the last.
fn fail_while_shrunk(world: &mut World, cause: Cause, span: Duration) -> Outcome {
    for _ in 0..span.as_millis() / 100 {
        if world.placed().len() == 3 {
            let first = world.placed()[0];
            world.fail_node(first, cause, None);
        }
        world.run(Duration::from_millis(100))?;
    }
    Ok(())
}

/// It may lack the ports, the memory or the disk that were counted on. Had it not shrunk, it would only have waited.
#[test]
fn a_run_that_cannot_train_on_fewer_machines_goes_on_when_the_lost_one_is_back() -> Outcome {
    for cause in [Cause::Process, Cause::Disk] {
        let mut world =
            World::new(Setup { machines: 4, vacancies: 2, epoch: seconds(3), ..Setup::default() });
        world.run_to_epoch(2)?;
        world.kill_train();
        world.strike(PowerLoss(3));
        fail_while_shrunk(&mut world, cause, seconds(200))?;
        let committed = world.committed();
        world.heal(PowerLoss(3));
        fail_while_shrunk(&mut world, cause, seconds(90))?;
        assert!(world.placed().len() == 4 && world.committed() > committed, "{cause:?}");
    }
    Ok(())
}
