//! Machines that get notice before they go.

use std::time::Duration;

use rayon::prelude::*;
use stratum_base::timeouts::{HAND_OVER, LATE};
use stratum_simulation::{Fault, Setup, World, simulate_notices};

type Outcome = Result<(), String>;

fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(setup);
    world.run_to_epoch(5).map(|_| world)
}

fn leave(world: &mut World, hosts: &[usize]) -> Result<Duration, String> {
    hosts.iter().for_each(|&host| world.give_notice(host));
    world.run_until_gone(hosts)
}

#[test]
fn no_schedule_of_notices_costs_a_kept_epoch_a_copy() {
    (0..300).into_par_iter().for_each(|seed| {
        simulate_notices(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn holders_hand_over_to_those_that_stay_and_keep_their_own_copies() -> Outcome {
    let mut world = training(Setup { machines: 5, ..Setup::default() })?;
    let holders = world.holders(0);
    let leavers = [&holders[..], &[(0..5).find(|host| !holders.contains(host)).unwrap()]].concat();
    assert!(leave(&mut world, &leavers)? < LATE);
    assert_eq!(Vec::from_iter((0..5).filter(|it| !world.holders(0).contains(it))), leavers[2..]);
    Ok(())
}

#[test]
fn machines_that_all_leave_do_so_promptly_together_or_in_turn() -> Outcome {
    assert!(leave(&mut training(Setup::default())?, &[0, 1, 2])? < LATE / 2);
    let mut world = training(Setup::default())?;
    for host in [2, 1, 0] {
        assert!(leave(&mut world, &[host])? < LATE, "{host}");
    }
    Ok(())
}

#[test]
fn the_only_one_that_stays_gets_everything() -> Outcome {
    let mut world = training(Setup::default())?;
    let holders = world.holders(0);
    assert!(leave(&mut world, &holders)? < LATE);
    assert_eq!(world.holders(0), [0, 1, 2]);
    assert!(world.holders(world.committed()).iter().any(|host| !holders.contains(host)));
    Ok(())
}

#[test]
fn a_leaver_is_no_copy_of_new_epochs_while_it_waits_for_its_deadline() -> Outcome {
    let mut world = training(Setup::default())?;
    let leaver = world.holders(0)[0];
    // It waits for its vote in etcd to move, which here never happens.
    world.hold_up_etcd_change(leaver);
    world.give_notice(leaver);
    world.run(LATE)?;
    let before = world.announced().len();
    world.run(LATE)?;
    let announced = world.announced();
    assert!(announced.len() > before && announced[before..].iter().all(|it| !it.contains(&leaver)));
    Ok(())
}

#[test]
fn one_that_is_cut_off_waits_for_its_deadline_and_no_longer() -> Outcome {
    let mut world = training(Setup::default())?;
    world.strike(Fault::Unplug(1));
    assert!(leave(&mut world, &[1])? > HAND_OVER - LATE);
    Ok(())
}

#[test]
fn leavers_wait_for_an_heir_that_is_paused_or_has_a_full_disk() -> Outcome {
    for fault in [Fault::Freeze, Fault::FullDisk] {
        let mut world = training(Setup::default())?;
        let holders = world.holders(0);
        let heir = (0..3).find(|host| !holders.contains(host)).unwrap();
        world.strike(fault(heir));
        world.run(3 * LATE)?;
        holders.iter().for_each(|&host| world.give_notice(host));
        world.run(LATE)?;
        world.heal(fault(heir));
        world.run_until_gone(&holders)?;
        assert!(world.holders(0).contains(&heir), "{:?}", fault(heir));
    }
    Ok(())
}

#[test]
fn a_leaver_does_not_wait_for_a_lost_machine_to_fetch_the_base() -> Outcome {
    let mut world = training(Setup { machines: 5, ..Setup::default() })?;
    world.strike(Fault::PowerLoss(4));
    world.strike(Fault::KillNode(3));
    world.run(3 * LATE)?;
    assert!(leave(&mut world, &[3])? < LATE);
    Ok(())
}
