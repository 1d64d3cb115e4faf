//! Faults in the middle of a move of tiles, which here takes longer than any wait.

use std::time::Duration;

use rayon::prelude::*;
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World, simulate_moves};

type Outcome = Result<(), String>;

const SECOND: Duration = Duration::from_secs(1);

/// A run that is a few seconds into its first move.
fn moving() -> Result<World, String> {
    let (epoch, move_pause) = (5 * SECOND, 40 * SECOND);
    let mut world = World::new(Setup { machines: 4, spares: 1, epoch, move_pause, ..Setup::default() });
    world.run_to_epoch(3)?;
    world.run(3 * SECOND).map(|()| world)
}

#[test]
fn a_long_move_is_no_stall() -> Outcome {
    let mut world = moving()?;
    world.run(30 * SECOND)?;
    assert_eq!(world.committed(), 3);
    world.run_to_epoch(7)?;
    assert!(
        world.starts() == 1 && !world.transcript().concat().contains("stalled"),
        "{:?}",
        world.transcript()
    );
    Ok(())
}

#[test]
fn a_pause_during_a_move_restarts_nothing() -> Outcome {
    for fault in [Freeze(2), FreezeNode(2), Unplug(2), Cut(1, 2), KillCoordinator, EtcdDown] {
        let mut world = moving()?;
        world.suffer(fault, 12 * SECOND)?;
        world.run_to_epoch(5)?;
        assert_eq!(world.starts(), 1, "{fault:?}: {:?}", world.transcript());
    }
    Ok(())
}

#[test]
fn after_a_death_the_others_are_given_the_time_to_load_their_planned_tiles() -> Outcome {
    for (fault, placed) in [(KillNode(2), [0, 1, 2, 3]), (PowerLoss(2), [0, 1, 4, 3])] {
        let mut world = moving()?;
        world.strike(fault);
        world.run(90 * SECOND)?;
        world.run_to_epoch(5)?;
        assert_eq!(
            (world.starts(), world.placed()),
            (2, placed.into()),
            "{fault:?}: {:?}",
            world.transcript()
        );
    }
    Ok(())
}

#[test]
fn no_schedule_breaks_a_promise() {
    (0..108).into_par_iter().for_each(|seed| {
        simulate_moves(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}
