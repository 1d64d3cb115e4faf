//! A standstill that nothing explains, beside a fault that passes too soon to be told.

use std::time::Duration;

use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const SECOND: Duration = Duration::from_secs(1);
const BRIEFLY: Duration = Duration::from_millis(4400);

fn training(seed: u64, epoch: Duration) -> Result<World, String> {
    let mut world = World::new(Setup { machines: 4, spares: 1, seed, epoch, ..Setup::default() });
    world.run_to_epoch(3).map(|_| world)
}

#[test]
fn a_deadlock_is_told_in_time_beside_a_disk_that_was_briefly_full() {
    stratum_simulation::simulate_lasting(8_801_422, None, false).unwrap();
}

/// The checker holds each run to the ten seconds.
#[test]
fn so_it_is_beside_other_short_faults() -> Outcome {
    for fault in [FullDisk, HungDisk, HungDevice, ReadErrors, Unplug, Freeze, FreezeNode] {
        for (seed, host) in (0..4).flat_map(|seed| (1..4).map(move |host| (seed, host))) {
            let mut world = training(seed, SECOND / 2)?;
            world.run(SECOND / 10 * seed as u32)?;
            world.strike(Deadlock(0));
            world.run(SECOND * 7 / 10)?;
            world.suffer(fault(host), BRIEFLY)?;
            world.run(12 * SECOND).map_err(|broken| format!("{:?}, seed {seed}: {broken}", fault(host)))?;
        }
    }
    Ok(())
}

#[test]
fn a_long_epoch_is_no_stall_after_a_disk_was_briefly_out() -> Outcome {
    for (fault, host) in [FullDisk, HungDisk].into_iter().flat_map(|it| (0..4).map(move |host| (it, host))) {
        let mut world = training(0, 20 * SECOND)?;
        world.run(17 * SECOND)?;
        world.suffer(fault(host), 4 * SECOND)?;
        world.run_to_epoch(6)?;
        assert!(world.transcript().is_empty(), "{:?}", world.transcript());
    }
    Ok(())
}
