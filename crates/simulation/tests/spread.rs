//! Learned embeddings stay with their owners, and every piece of an epoch is on two machines and two racks.

use std::time::Duration;

use rayon::prelude::*;
use stratum_simulation::Fault::*;
use stratum_simulation::{Bug, Setup, World, simulate_spread};

type Outcome = Result<(), String>;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Six machines, whose epochs have seven shards. No epoch is in hand when one was just saved.
fn at_epoch_3(racks: usize, spares: usize) -> Result<World, String> {
    let setup = Setup { machines: 6, spares, racks, epoch: seconds(8), best: Some(2), ..Setup::default() };
    let mut world = World::new(Setup { has_embeddings: true, ..setup });
    world.run_to_epoch(3).map(|_| world)
}

fn goes_on(world: &mut World) -> Outcome {
    world.run_to_epoch(world.saved() + 3).map(drop)
}

#[test]
fn a_machine_has_its_own_shards_and_those_of_two_others_however_many_racks_there_are() -> Outcome {
    for racks in [0, 2, 3] {
        let mut world = at_epoch_3(racks, 1)?;
        let mut shares = world.shares(3);
        assert_eq!(shares, world.shares(2));
        shares.sort();
        // The first machine also writes the second stage.
        assert_eq!(shares, [0, 3, 3, 3, 4, 4, 4], "{racks} racks");
        world.run_to_epoch(4)?;
        world.run(seconds(3))?;
        let mut shares = world.shares(3);
        shares.sort();
        assert_eq!(shares, [0, 3, 3, 3, 4, 4, 4], "{racks} racks");
    }
    Ok(())
}

#[test]
fn every_kept_epoch_outlives_a_rack_with_or_without_embeddings() -> Outcome {
    for (has_embeddings, seed) in [false, true].into_iter().flat_map(|it| (0..4).map(move |seed| (it, seed)))
    {
        let setup = Setup { machines: 6, spares: 6, racks: 2, best: Some(2), seed, ..Setup::default() };
        let mut world = World::new(Setup { has_embeddings, epoch: seconds(2), ..setup });
        world.run_to_epoch(4 + seed)?;
        let (lost, left): (Vec<_>, Vec<_>) = (0..12).partition(|&host| world.rack_of(host) == Some(1));
        lost.iter().for_each(|&host| world.strike(EmptyDisk(host)));
        goes_on(&mut world)?;
        assert_eq!(
            [0, 2, world.saved()].map(|epoch| world.copies_on(epoch, &left)),
            if has_embeddings { [2, 3, 3] } else { [2; 3] }
        );
    }
    Ok(())
}

#[test]
fn shards_are_copied_again_after_a_loss_and_the_surplus_goes_when_the_machine_is_back() -> Outcome {
    let mut world = at_epoch_3(0, 0)?;
    world.strike(PowerLoss(4));
    world.run(seconds(10))?;
    assert_eq!([0, 2, 3].map(|epoch| world.copies_on(epoch, &[0, 1, 2, 3, 5])), [2, 3, 3]);
    world.heal(PowerLoss(4));
    goes_on(&mut world)?;
    assert_eq!([0, 2].map(|epoch| world.shares(epoch).iter().sum::<usize>()), [2 * 5, 3 * 7]);
    Ok(())
}

#[test]
fn the_last_copy_of_a_shard_counts_though_the_one_beside_it_is_rotten() -> Outcome {
    let mut world = at_epoch_3(0, 0)?;
    world.excuse_lost_epochs();
    world.spoil(5, 3);
    world.scratch(4, 3, 3);
    world.spoil(3, 3);
    world.strike(KillNode(0));
    goes_on(&mut world)?;
    assert_eq!(world.starts(), 2, "{:?}", world.transcript());
    Ok(())
}

#[test]
fn a_shard_whose_holders_are_all_away_is_waited_for_and_one_that_is_gone_ends_the_run() -> Outcome {
    let mut world = at_epoch_3(0, 3)?;
    [3, 4, 5].into_iter().for_each(|host| world.strike(PowerLoss(host)));
    world.run(seconds(90))?;
    let said = world.transcript();
    assert!(said.last().is_some_and(|it| it.contains("has a good copy of saved epoch 3")), "{said:?}");
    world.heal(PowerLoss(4));
    goes_on(&mut world)?;

    let mut world = at_epoch_3(0, 0)?;
    world.excuse_lost_epochs();
    [0, 1, 2].into_iter().for_each(|host| world.spoil(host, 3));
    world.strike(KillNode(0));
    let end = world.run(seconds(60)).unwrap_err();
    assert!(end.contains("every copy of saved epoch 3 is lost or corrupt"), "{end}");
    Ok(())
}

#[test]
fn a_loss_of_power_at_any_step_of_a_repair_costs_no_shard() {
    let schedule = |fuse| -> Outcome {
        let mut world = at_epoch_3(0, 0)?;
        let before = world.shares(3)[5];
        world.suffer(EmptyDisk(4), Duration::ZERO)?;
        world.set_fuse(5, fuse);
        world.run(seconds(3))?;
        assert!(world.shares(3)[5] >= before, "fuse {fuse}");
        world.heal(PowerLossMidWrite(5));
        world.run_to_epoch(4).map(drop)
    };
    assert_eq!(Vec::from_par_iter((1..50).into_par_iter().filter_map(|it| schedule(it).err())), [""; 0]);
}

#[test]
fn no_schedule_breaks_a_promise() {
    (0..100).into_par_iter().for_each(|seed| {
        simulate_spread(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn planted_bugs_are_caught() {
    for (bug, copies) in [(Bug::SkippedSync, 0), (Bug::OneCopy, 1)] {
        let broken = simulate_spread(10, Some(bug), false).unwrap_err();
        assert!(broken.contains(&format!("committed when synced on {copies} machines")), "{broken}");
    }
}

/// A link carries only so much in a notice's time.
#[test]
fn the_shards_of_neighbours_that_leave_are_dealt_over_all_that_stay() -> Outcome {
    for (spares, racks, leavers) in [(0, 0, 8..16), (0, 2, 12..16), (8, 0, 0..16)] {
        let setup =
            Setup { machines: 16, spares, racks, epoch: seconds(60), best: Some(1), ..Setup::default() };
        let mut world = World::new(Setup { has_embeddings: true, ..setup });
        world.run_to_epoch(3)?;
        let (leavers, before) = (Vec::from_iter(leavers), [1, 2, 3].map(|epoch| world.shares(epoch)));
        leavers.iter().for_each(|&host| world.give_notice(host));
        world.run_until_gone(&leavers)?;
        let stayers = Vec::from_iter((0..16 + spares).filter(|it| !leavers.contains(it)));
        for (epoch, before) in (1..).zip(before) {
            let after = world.shares(epoch);
            let gains = Vec::from_iter(stayers.iter().map(|&it| after[it].saturating_sub(before[it])));
            let mean = gains.iter().sum::<usize>().div_ceil(gains.len());
            assert!(gains.iter().all(|&it| it <= mean + 2), "{leavers:?}, epoch {epoch}: {gains:?}");
            assert_eq!(world.copies_on(epoch, &stayers), 3);
        }
    }
    Ok(())
}

#[test]
fn no_shard_is_copied_twice_while_only_leavers_have_another() -> Outcome {
    let mut world = at_epoch_3(0, 0)?;
    let kept = [0, 2, 3];
    let held = |world: &World| {
        [2, 3].iter().flat_map(|&epoch| world.shares(epoch).into_iter().take(3)).sum::<usize>()
    };
    let before = held(&world);
    (3..6).for_each(|host| world.give_notice(host));
    while kept.iter().any(|&epoch| world.copies_on(epoch, &[0, 1, 2]) == 0) {
        world.run(Duration::from_millis(10))?;
        // Of each of the two epochs, only leavers had one shard.
        assert!(held(&world) <= before + 2, "{:?}", kept.map(|epoch| world.shares(epoch)));
    }
    Ok(())
}
