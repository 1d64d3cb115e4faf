//! An epoch outlives the machines that have its whole copies, for as long as each of its stages is left on another.

use std::time::Duration;

use rayon::prelude::*;
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Six machines, so that each stage is on three even if they are split. No epoch is in hand when one was just saved.
fn six(splits_stages: bool, spares: usize) -> Setup {
    Setup { machines: 6, spares, splits_stages, epoch: seconds(8), ..Setup::default() }
}

/// Trains until the latest epoch's whole copies are on hosts that etcd can do without, and returns those.
fn until_held_apart_from_etcd(setup: Setup) -> Result<(World, Vec<usize>), String> {
    let mut world = World::new(setup);
    world.excuse_lost_copies();
    while world.saved() < 3 || world.holders(world.saved()).iter().any(|&host| host < 3) {
        world.run_to_epoch(world.saved() + 1)?;
    }
    let holders = world.holders(world.saved());
    Ok((world, holders))
}

fn wipe(world: &mut World, hosts: &[usize]) {
    hosts.iter().for_each(|&host| world.strike(EmptyDisk(host)));
    hosts.iter().for_each(|&host| world.heal(EmptyDisk(host)));
}

/// A disk that is lost keeps its bytes until its host is healed.
fn copies_beside(world: &World, epoch: u64, lost: &[usize]) -> usize {
    world.holders(epoch).iter().filter(|host| !lost.contains(host)).count()
}

fn goes_on(world: &mut World) -> Outcome {
    world.run_to_epoch(world.saved() + 3).map(drop)
}

#[test]
fn spares_take_over_from_both_holders_of_the_latest_epoch() -> Outcome {
    for splits_stages in [false, true] {
        let (mut world, holders) = until_held_apart_from_etcd(six(splits_stages, 2))?;
        let epoch = world.saved();
        assert_eq!((holders.len(), world.all_holders(epoch).len()), (2, 6));
        holders.iter().for_each(|&host| world.strike(EmptyDisk(host)));
        world.run(seconds(10))?;
        assert!(copies_beside(&world, epoch, &holders) >= 2, "{:?}", world.transcript());
        goes_on(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_leaver_hands_over_local_shards_that_are_all_that_is_left() -> Outcome {
    let (mut world, holders) = until_held_apart_from_etcd(Setup { machines: 8, ..six(false, 3) })?;
    world.run(seconds(1))?;
    let epoch = world.saved();
    let leaver = (0..8).find(|&host| world.folders(host).is_empty()).expect("one has no whole copy");
    let others = Vec::from_iter((0..11).filter(|host| *host != leaver && !holders.contains(host)));
    others.iter().for_each(|&host| world.spoil_local(host, epoch));
    world.give_notice(leaver);
    holders.iter().for_each(|&host| world.strike(EmptyDisk(host)));
    world.run_until_gone(&[leaver])?;
    assert!(copies_beside(&world, epoch, &holders) >= 2);
    Ok(())
}

#[test]
fn an_epoch_outlives_the_disks_of_any_two_machines_at_any_moment() {
    let schedule = |seed: u64| -> Outcome {
        let mut rng = fastrand::Rng::with_seed(seed);
        let epoch = Duration::from_millis(rng.u64(300..4000));
        let mut world = World::new(Setup { epoch, seed, ..six(rng.bool(), rng.usize(..2)) });
        world.excuse_lost_copies();
        for _ in 0..3 {
            goes_on(&mut world)?;
            world.run(epoch.mul_f64(rng.f64()))?;
            let others = rng.choose_multiple(0..6, 2);
            let victims = if rng.bool() { world.holders(world.saved()) } else { others };
            wipe(&mut world, &victims[..2]);
            goes_on(&mut world)?;
        }
        Ok(())
    };
    let broken = (0..200).into_par_iter().filter_map(|seed| Some((seed, schedule(seed).err()?)));
    assert_eq!(broken.collect::<Vec<_>>(), []);
}

#[test]
fn local_shards_outlive_a_blackout_that_takes_both_copies() -> Outcome {
    let (mut world, holders) = until_held_apart_from_etcd(six(true, 0))?;
    world.strike(Blackout);
    wipe(&mut world, &holders);
    (0..6).filter(|host| !holders.contains(host)).for_each(|host| world.heal(PowerLoss(host)));
    goes_on(&mut world)
}

#[test]
fn a_rotten_local_shard_is_passed_over() -> Outcome {
    for good in 0..3 {
        let (mut world, holders) = until_held_apart_from_etcd(six(false, 0))?;
        let epoch = world.saved();
        (0..6).filter(|&host| host != good).for_each(|host| world.spoil_local(host, epoch));
        wipe(&mut world, &holders);
        goes_on(&mut world)?;
    }
    Ok(())
}

#[test]
fn local_shards_that_give_errors_of_reading_are_waited_for() -> Outcome {
    let (mut world, holders) = until_held_apart_from_etcd(six(true, 0))?;
    let others = Vec::from_iter((0..6).filter(|host| !holders.contains(host)));
    others.iter().for_each(|&host| world.strike(ReadErrors(host)));
    wipe(&mut world, &holders);
    world.run(seconds(60))?;
    let said = world.transcript();
    assert!(said.last().is_some_and(|it| it.contains("gives errors of reading")), "{said:?}");
    others.iter().for_each(|&host| world.heal(ReadErrors(host)));
    goes_on(&mut world)
}

#[test]
fn an_epoch_is_lost_once_all_of_one_stage_is() -> Outcome {
    let (mut world, holders) = until_held_apart_from_etcd(six(true, 0))?;
    let epoch = world.saved();
    holders.iter().for_each(|&host| world.spoil(host, epoch));
    [0, 2, 4].into_iter().for_each(|host| world.spoil_local(host, epoch));
    world.excuse_lost_epochs();
    world.strike(KillNode(0));
    let end = world.run(seconds(60)).unwrap_err();
    assert!(end.contains(&format!("every copy of saved epoch {epoch} is lost or corrupt")), "{end}");
    Ok(())
}

#[test]
fn only_the_latest_epoch_and_the_best_stay_on_every_machine() -> Outcome {
    let mut world = World::new(Setup { best: Some(2), ..six(true, 0) });
    world.run_to_epoch(5)?;
    world.run(seconds(3))?;
    assert_eq!([1, 2, 3, 4, 5].map(|epoch| world.local_folders(epoch).len()), [0, 4, 0, 0, 4]);
    let holders = world.holders(2);
    world.excuse_lost_copies();
    wipe(&mut world, &holders);
    goes_on(&mut world)?;
    assert_eq!(world.holders(2).len(), 2);
    Ok(())
}
