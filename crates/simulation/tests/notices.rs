//! Machines that get notice before they go.

use std::time::Duration;

use rayon::prelude::*;
use stratum_base::timeouts::{HAND_OVER, LATE};
use stratum_simulation::{Fault, Setup, World, simulate_market, simulate_notices};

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

const EPOCH: Duration = Duration::from_secs(25);

/// How many epochs' time `deal` costs, if it begins at this `share` of an epoch.
fn cost(spares: usize, share: f64, deal: impl Fn(&mut World) -> Outcome) -> Result<f64, String> {
    let setup = Setup { machines: 4, spares, epoch: EPOCH, ..Setup::default() };
    let (undisturbed, mut world) = (training(setup.clone())?.run_to_epoch(16)?, training(setup)?);
    world.run(EPOCH.mul_f64(share))?;
    deal(&mut world)?;
    Ok(world.run_to_epoch(16)?.saturating_sub(undisturbed).div_duration_f64(EPOCH))
}

#[test]
fn nodes_move_at_the_end_of_the_epoch_to_a_spare_that_has_loaded_meanwhile() -> Outcome {
    // The first runs the coordinator.
    for host in [0, 3] {
        let lost = cost(1, 0.5, |world| {
            world.give_notice(host);
            world.suffer(Fault::HungTiles(4), EPOCH / 3)?;
            world.run_until_gone(&[host]).map(drop)
        })?;
        assert!(lost < 0.2, "the notice of m{host} cost {lost} epochs");
    }
    Ok(())
}

#[test]
fn they_move_at_once_if_the_epoch_would_outlast_the_notice() -> Outcome {
    let mut world = training(Setup { spares: 1, epoch: 4 * EPOCH, ..Setup::default() })?;
    assert!(leave(&mut world, &[2])? < LATE);
    world.run(LATE)?;
    assert_eq!(world.transcript(), ["stalled: machine m2 has had notice, and is replaced by m3", "resumed"]);
    Ok(())
}

#[test]
fn agents_that_are_restarted_in_turn_lose_no_epoch() -> Outcome {
    for spares in [0, 1] {
        let lost = cost(spares, 0.5, |world| {
            (0..4 + spares).try_for_each(|host| {
                leave(world, &[host])?;
                world.heal(Fault::PowerLoss(host));
                world.run(4 * LATE)
            })
        })?;
        assert!(lost < 0.8, "with {spares} spares that cost {lost} epochs");
    }
    Ok(())
}

#[test]
fn a_spare_loads_while_a_lost_machine_is_waited_for() -> Outcome {
    let lost = cost(1, 0.5, |world| {
        world.strike(Fault::PowerLoss(3));
        world.run(3 * LATE)?;
        // Only nodes that have yet to load wait for their tiles.
        world.suffer(Fault::HungTiles(4), 4 * EPOCH)
    })?;
    assert!(lost < 0.5 + 1.0 + 0.2, "{lost} is more than the work, the wait and a start");
    Ok(())
}

#[test]
fn a_machine_is_not_waited_for_if_it_has_left_or_no_work_is_at_stake() -> Outcome {
    for host in [0, 2] {
        let mut world = training(Setup { machines: 4, ..Setup::default() })?;
        leave(&mut world, &[host])?;
        world.run(3 * LATE)?;
        assert_eq!(world.overdue(), [format!("m{host}")]);
    }
    let mut world = training(Setup { spares: 1, ..Setup::default() })?;
    world.strike(Fault::PowerLoss(1));
    world.suffer(Fault::KillNode(2), 4 * LATE)?;
    assert_eq!(world.starts(), 2);
    Ok(())
}

#[test]
fn a_run_goes_on_by_itself_in_a_spot_market() {
    (0..54).into_par_iter().for_each(|seed| {
        simulate_market(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn a_copy_on_a_disk_that_has_cost_its_machine_the_slot_does_not_count() -> Outcome {
    for (host, tenths) in (1..3).flat_map(|host| (0..10).map(move |tenths| (host, tenths))) {
        let mut world = training(Setup { spares: 1, ..Setup::default() })?;
        world.run(Duration::from_millis(100 * tenths))?;
        // Epochs are copied meanwhile, and not committed.
        world.strike(Fault::EtcdDown);
        world.run(LATE)?;
        world.strike(Fault::HungDisk(host));
        world.run(2 * LATE)?;
        world.heal(Fault::EtcdDown);
        let committed = world.committed();
        world.run_to_epoch(committed + 6)?;
        assert!(world.announced()[committed as usize..].iter().all(|holders| !holders.contains(&host)));
    }
    Ok(())
}

#[test]
fn a_batch_job_finishes_its_epoch_in_a_grace_time_and_not_when_it_is_cancelled() -> Outcome {
    for is_cancelled in [false, true] {
        let mut world = training(Setup { epoch: EPOCH, ..Setup::default() })?;
        world.run(EPOCH / 2)?;
        if is_cancelled {
            world.kill_train();
        }
        (0..3).for_each(|host| world.signal(host, true));
        assert_eq!(world.run_until_gone(&[0, 1, 2])? < LATE, is_cancelled);
        assert_eq!(world.committed(), if is_cancelled { 5 } else { 6 });
    }
    Ok(())
}

#[test]
fn leavers_wait_for_no_epoch_that_too_few_stay_to_hold() -> Outcome {
    for leavers in [&[0, 1][..], &[0, 1, 2]] {
        let mut world = training(Setup { epoch: EPOCH / 2, ..Setup::default() })?;
        assert!(leave(&mut world, leavers)? < LATE);
    }
    Ok(())
}

/// A known issue. No copy is ordered for a machine that cannot take it just now, and only an ordered one is waited for.
#[test]
#[should_panic(expected = "it has taken the third holder")]
fn a_leaver_waits_for_the_only_possible_third_holder_whose_disk_hangs_for_a_while() {
    let mut world = training(Setup { spares: 1, best: Some(2), ..Setup::default() }).unwrap();
    world.strike(Fault::HungDisk(3));
    world.run(2 * LATE).unwrap();
    world.give_notice(2);
    world.run(LATE).unwrap();
    world.heal(Fault::HungDisk(3));
    world.run_until_gone(&[2]).unwrap();
    assert_eq!(world.holders_of_rarest(2, &[0, 1, 3]), 3, "it has taken the third holder");
}

#[test]
fn with_no_spare_the_run_hears_of_a_notice_in_time_to_move_between_two_epochs() -> Outcome {
    for host in [0, 3] {
        let lost = cost(0, 0.5, |world| {
            world.give_notice(host);
            world.run(LATE)?;
            assert_eq!((world.without_successor(), world.overdue()), (vec![format!("m{host}")], vec![]));
            world.run_to_epoch(world.saved() + 1)?;
            world.change_plan(&Vec::from_iter((0..4).filter(|&it| it != host)));
            world.run_until_gone(&[host])?;
            world.run_until_repaired()
        })?;
        assert!(lost < 0.2, "the notice of m{host} cost {lost} epochs");
    }
    Ok(())
}

#[test]
fn a_silent_machine_is_named_for_planning_long_before_it_is_overdue_unless_a_spare_gets_ready() -> Outcome {
    for (spares, named) in [(0, vec!["m2"]), (1, vec![])] {
        let mut world = training(Setup { machines: 4, spares, ..Setup::default() })?;
        world.strike(Fault::Freeze(2));
        world.run(3 * LATE)?;
        assert!(world.without_successor() == named && world.overdue().is_empty());
        world.heal(Fault::Freeze(2));
        world.run(LATE)?;
        assert!(world.without_successor().is_empty() && world.starts() == 1);
    }
    Ok(())
}
