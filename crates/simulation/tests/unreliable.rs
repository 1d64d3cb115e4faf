//! Machines that keep freezing or dying, though epochs are saved in between.

use std::time::Duration;

use stratum_simulation::Fault::{self, *};
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const SECOND: Duration = Duration::from_secs(1);

fn training(spares: usize) -> Result<World, String> {
    let mut world = World::new(Setup { machines: 6, spares, epoch: 10 * SECOND, ..Setup::default() });
    world.run_to_epoch(2).map(|_| world)
}

/// Deals `fault` for so many seconds in every `period`, so many `times`. Returns the share of epochs that were saved.
fn repeat(world: &mut World, fault: Fault, [seconds, period]: [u32; 2], times: u32) -> Result<f64, String> {
    let before = world.committed();
    for _ in 0..times {
        world.suffer(fault, seconds * SECOND)?;
        world.run((period - seconds) * SECOND)?;
    }
    Ok((world.committed() - before) as f64 * 10.0 / f64::from(times * period))
}

#[test]
fn a_machine_that_keeps_freezing_gives_way_to_a_spare_once() -> Outcome {
    // The first runs the coordinator.
    for host in [0, 5] {
        let mut world = training(1)?;
        repeat(&mut world, Freeze(host), [8, 16], 6)?;
        assert!(!world.placed().contains(&host), "{:?}", world.transcript());
        let told = format!("machine m{host} keeps freezing or dying, and is replaced by m6");
        assert!(world.transcript().concat().contains(&told), "{:?}", world.transcript());
        let goodput = repeat(&mut world, Freeze(host), [8, 16], 20)?;
        assert!(goodput > 0.9 && world.starts() == 2, "{goodput} after {} starts", world.starts());
    }
    Ok(())
}

#[test]
fn so_does_one_whose_node_is_killed_between_saves() -> Outcome {
    let mut world = training(1)?;
    repeat(&mut world, KillNode(5), [0, 18], 4)?;
    assert_eq!(world.placed(), [0, 1, 2, 3, 4, 6]);
    Ok(())
}

#[test]
fn rare_faults_and_those_of_many_machines_cost_no_slot() -> Outcome {
    let mut world = training(1)?;
    repeat(&mut world, Freeze(5), [8, 200], 5)?;
    repeat(&mut world, Freeze(4), [15, 20], 2)?;
    for _ in 0..5 {
        world.strike(Freeze(2));
        world.suffer(Freeze(3), 8 * SECOND)?;
        world.heal(Freeze(2));
        world.run(8 * SECOND)?;
    }
    assert_eq!(world.starts(), 1);
    Ok(())
}

#[test]
fn a_spare_that_has_given_way_takes_the_slot_of_a_lost_machine_and_not_of_one_like_itself() -> Outcome {
    let mut world = training(1)?;
    repeat(&mut world, Freeze(5), [8, 16], 6)?;
    repeat(&mut world, Freeze(4), [8, 16], 6)?;
    assert_eq!(world.placed(), [0, 1, 2, 3, 4, 6]);
    world.strike(PowerLoss(3));
    world.run(30 * SECOND)?;
    assert_eq!(world.placed(), [0, 1, 2, 5, 4, 6]);
    Ok(())
}

/// A known issue. A spare that is late counts as none.
#[test]
#[should_panic(expected = "it denies the spare")]
fn a_stall_does_not_deny_a_spare_that_freezes_as_the_wait_ends() {
    let mut world = training(1).unwrap();
    world.strike(PowerLoss(5));
    world.run(20 * SECOND).unwrap();
    world.suffer(Freeze(6), 8 * SECOND).unwrap();
    world.run(30 * SECOND).unwrap();
    assert_eq!(world.placed(), [0, 1, 2, 3, 4, 6]);
    assert!(!world.transcript().concat().contains("There is no spare"), "it denies the spare");
}

#[test]
fn with_no_spare_a_machine_is_a_burden_only_while_it_costs_more_than_its_share() -> Outcome {
    for (fault, rhythm, is_burden) in
        [(Freeze(5), [8, 16], true), (KillNode(5), [0, 18], true), (Freeze(5), [8, 80], false)]
    {
        let mut world = training(0)?;
        repeat(&mut world, fault, rhythm, 6)?;
        assert_eq!(world.burdens(), ["m5"][..usize::from(is_burden)], "{fault:?} {rhythm:?}");
        world.run(400 * SECOND)?;
        assert!(world.burdens().is_empty());
    }
    Ok(())
}
