//! Machines that have left with notice hold nothing up, and are still feared beyond a cut.

use std::time::Duration;

use stratum_base::timeouts::{HEARTBEAT, REPLACE_AFTER, STALL_DEADLINE};
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

/// A detached run whose `leavers` go one batch after another, and whose two newcomers have yet to start.
fn deserted(leavers: &[&[usize]], pause: Duration, newcomers: usize) -> Result<World, String> {
    let mut world = World::new(Setup { spares: 2, newcomers, ..Setup::default() });
    [3, 4].into_iter().for_each(|host| world.strike(EmptyDisk(host)));
    world.run_to_epoch(4)?;
    world.kill_train();
    for batch in leavers {
        world.run(pause)?;
        batch.iter().for_each(|&host| world.give_notice(host));
        world.run_until_gone(batch)?;
    }
    Ok(world)
}

#[test]
fn the_last_machine_trains_on_with_newcomers_whoever_has_coordinated_meanwhile() -> Outcome {
    let orders: [&[&[usize]]; 6] =
        [&[&[0, 1]], &[&[1, 2]], &[&[0], &[1]], &[&[1], &[0]], &[&[0], &[2]], &[&[2], &[1]]];
    let mut stuck = Vec::new();
    for (leavers, pause) in orders.into_iter().flat_map(|it| [(it, HEARTBEAT), (it, STALL_DEADLINE)]) {
        for (newcomers, wait) in [0, 2].into_iter().flat_map(|it| [(it, Duration::ZERO), (it, REPLACE_AFTER)])
        {
            for loses_coordinator in [false, true] {
                let mut world = deserted(leavers, pause, newcomers)?;
                world.run(wait)?;
                [3, 4].into_iter().for_each(|host| world.heal(EmptyDisk(host)));
                if loses_coordinator {
                    world.strike(KillCoordinator);
                }
                let before = world.committed();
                world.run(3 * REPLACE_AFTER)?;
                stuck.extend((world.committed() < before + 10).then_some((
                    leavers,
                    pause,
                    newcomers,
                    wait,
                    loses_coordinator,
                )));
            }
        }
    }
    assert!(stuck.is_empty(), "{stuck:?}");
    Ok(())
}

/// A notice also comes before a restart, and nobody on this side can know that the machine has not come back on the other.
#[test]
fn a_leaver_may_be_back_beyond_a_cut_and_so_counts_against_a_new_etcd() -> Outcome {
    let mut world = World::new(Setup { spares: 3, ..Setup::default() });
    world.run_to_epoch(4)?;
    world.give_notice(2);
    world.run_until_gone(&[2])?;
    world.run(STALL_DEADLINE)?;
    world.strike(Split(3));
    world.heal(PowerLoss(2));
    let before = world.committed();
    world.run(6 * REPLACE_AFTER)?;
    assert!(world.committed() > before + 10, "the other side does not train");
    assert!(!world.found_new_etcd(&[3, 4, 5], &[]));
    Ok(())
}

/// A coordinator is told of all who are in etcd when it starts, so it cannot tell them from spares that have lost their disks.
#[test]
fn newcomers_that_join_during_an_election_do_not_outvote_the_machines_that_have_run_throughout() -> Outcome {
    let mut world = deserted(&[], Duration::ZERO, 0)?;
    world.run(STALL_DEADLINE)?;
    world.strike(PowerLoss(world.elected().ok_or("nobody is elected")?));
    world.run(HEARTBEAT)?;
    [3, 4].into_iter().for_each(|host| world.heal(EmptyDisk(host)));
    let before = world.committed();
    world.run(3 * REPLACE_AFTER)?;
    assert!(world.committed() > before + 10, "{:?}", world.status());
    Ok(())
}
