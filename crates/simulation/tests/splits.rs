//! Cuts that last, and `--new-etcd` while the old one may live on. The world fails if both ever commit.

use std::time::Duration;

use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const A_MINUTE: Duration = Duration::from_secs(60);

/// `m0`, `m1` and `m2` have the slots and etcd's members.
fn training(spares: usize) -> Result<World, String> {
    let mut world = World::new(Setup { spares, ..Setup::default() });
    world.run_to_epoch(3).map(|_| world)
}

#[test]
fn a_larger_plan_that_never_started_does_not_hide_the_one_beyond_the_cut() -> Outcome {
    let mut world = training(4)?;
    world.strike(Split(3));
    world.run(A_MINUTE)?;
    world.change_plan(&[3, 4, 5, 6]);
    world.run(A_MINUTE)?;
    assert!(world.transcript().last().is_some_and(|told| told.contains("--new-etcd --gone m0,m1,m2")));
    assert!(!world.found_new_etcd(&[3, 4, 5, 6], &[]));
    Ok(())
}

#[test]
fn a_split_that_widens_as_etcd_is_founded_leaves_the_new_one_waiting() -> Outcome {
    let mut world = training(4)?;
    // All copies are on this side too, as those of a run that has changed its plan may be.
    world.change_plan(&[3, 4, 5]);
    world.run_to_epoch(world.saved() + 10)?;
    world.suffer(Split(2), A_MINUTE)?;
    world.strike(Split(2));
    assert!(world.found_new_etcd(&[4, 5, 6], &[]));
    world.heal(Split(2));
    world.strike(Split(3));
    let saved = world.saved();
    world.run(2 * A_MINUTE)?;
    assert!(
        world.transcript().last().is_some_and(|told| told.contains("--gone m0,m1,m2")),
        "{:?}",
        world.transcript()
    );
    assert_eq!(world.saved(), saved);
    world.heal(Split(3));
    world.run_to_epoch(saved + 10).map(drop)
}

#[test]
fn a_coordinator_that_most_machines_do_not_hear_gives_way() -> Outcome {
    let mut world = World::new(Setup { machines: 5, spares: 1, ..Setup::default() });
    world.run_to_epoch(3)?;
    // `m0` is elected, and still reaches etcd through `m1`.
    (2..6).for_each(|host| world.strike(OneWay(host, 0)));
    world.run_to_epoch(world.saved() + 20).map(drop)
}

#[test]
fn a_machine_with_two_bad_links_is_the_one_that_goes() -> Outcome {
    let mut world = World::new(Setup { machines: 5, spares: 1, ..Setup::default() });
    world.run_to_epoch(3)?;
    [Cut(4, 3), Cut(4, 5)].into_iter().for_each(|cut| world.strike(cut));
    world.run(A_MINUTE)?;
    world.run_to_epoch(world.saved() + 20).map(drop)
}
