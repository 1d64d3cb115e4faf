//! Saved epochs stay as machines leave, fill up and give errors, and the run trains on.

use std::time::Duration;

use stratum_base::timeouts::{HAND_OVER, LATE, REPLACE_AFTER, STALL_DEADLINE};
use stratum_base::{Room, ThirdHolders};
use stratum_protocol::Goal;
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const BEST: u64 = 2;

/// No epoch is in hand when one was just saved.
fn at_epoch_4(machines: usize, spares: usize, has_embeddings: bool) -> Result<World, String> {
    let (epoch, best) = (Duration::from_secs(8), Some(BEST));
    let mut world = World::new(Setup { machines, spares, has_embeddings, epoch, best, ..Setup::default() });
    world.run_to_epoch(4).map(|_| world)
}

fn keeping_all(setup: Setup, epochs: u64) -> Result<World, String> {
    let mut world = World::new(setup);
    set_keep(&mut world, None);
    world.run_to_epoch(epochs).map(|_| world)
}

fn set_keep(world: &mut World, keep: Option<u64>) {
    world.amend(|spec| {
        if let Goal::Train(training) = &mut spec.goal {
            training.keep = keep;
        }
    });
}

fn leave(world: &mut World, host: usize) -> Outcome {
    world.give_notice(host);
    world.run_until_gone(&[host])?;
    world.run(STALL_DEADLINE)
}

#[test]
fn a_run_that_has_failed_still_hands_its_epochs_over() -> Outcome {
    let mut world = at_epoch_4(2, 3, false)?;
    world.kill_train();
    world.excuse_lost_epochs();
    [0, 1].into_iter().for_each(|host| world.spoil(host, 4));
    world.suffer(KillNode(1), STALL_DEADLINE)?;
    assert_eq!(world.committed(), 4);
    [0, 1].into_iter().for_each(|host| world.give_notice(host));
    assert!(world.run_until_gone(&[0, 1])? < 2 * LATE);
    assert_eq!([0, BEST, 3].map(|epoch| world.copies_on(epoch, &[2, 3, 4])), [2; 3]);
    Ok(())
}

#[test]
fn a_disk_that_refuses_local_shards_is_named_and_no_epoch_is_saved_without_them() -> Outcome {
    let mut world = at_epoch_4(3, 0, false)?;
    world.strike(NearlyFullDisk(2));
    for _ in 0..20 {
        world.run(STALL_DEADLINE)?;
        assert_eq!(world.holders_of_rarest(world.saved(), &[0, 1, 2]), 3);
    }
    let said = world.transcript();
    assert!(said[0].contains("the disk of m2 refuses writes"), "{said:?}");
    world.heal(NearlyFullDisk(2));
    world.run_to_epoch(world.saved() + 3).map(drop)
}

#[test]
fn the_best_epoch_gets_a_third_holder_again_when_its_local_shards_leave_or_rot() -> Outcome {
    for rots in [false, true] {
        let mut world = at_epoch_4(4, 2, false)?;
        let holders = world.holders(BEST);
        for host in (0..4).filter(|host| !holders.contains(host)) {
            if rots { world.spoil_local(host, BEST) } else { leave(&mut world, host)? }
        }
        world.run(3 * REPLACE_AFTER)?;
        let stayers = if rots { Vec::from_iter(0..6) } else { [&holders[..], &[4, 5]].concat() };
        assert_eq!(world.holders_of_rarest(BEST, &stayers), 3);
    }
    Ok(())
}

#[test]
fn the_former_best_keeps_its_third_holder_though_the_plan_has_room_for_no_older_epochs() -> Outcome {
    for has_embeddings in [false, true] {
        let setup = Setup { machines: 4, spares: 2, has_embeddings, ..Setup::default() };
        let mut world = World::new(Setup { best: Some(BEST), rescored: Some(BEST + 2), ..setup });
        world.amend(|spec| spec.third_holders = ThirdHolders::Foremost);
        world.run_to_epoch(20)?;
        assert!(world.holders_of_rarest(BEST, &[0, 1, 2, 3, 4, 5]) >= 3);
        [0, 3].into_iter().try_for_each(|host| leave(&mut world, host))?;
        assert!(world.holders_of_rarest(BEST, &[1, 2, 4, 5]) >= 3);
    }
    Ok(())
}

#[test]
fn embeddings_of_the_latest_epoch_and_the_best_outlive_any_two_machines() -> Outcome {
    for pair in (0..5).flat_map(|one| (0..one).map(move |other| [one, other])) {
        let mut world = at_epoch_4(5, 0, true)?;
        pair.into_iter().for_each(|host| world.strike(EmptyDisk(host)));
        pair.into_iter().for_each(|host| world.heal(EmptyDisk(host)));
        world.run_to_epoch(6)?;
        assert_eq!(world.copies_on(BEST, &[0, 1, 2, 3, 4]), 3, "{pair:?}");
    }
    Ok(())
}

#[test]
fn an_unreadable_shard_is_restored_and_hides_no_other() -> Outcome {
    let mut world = at_epoch_4(2, 0, true)?;
    world.excuse_lost_epochs();
    [0, 1].into_iter().for_each(|host| world.scratch(host, 4, host));
    world.strike(KillNode(0));
    world.run_to_epoch(5)?;
    assert_eq!(world.shares(4), [3, 3]);
    Ok(())
}

#[test]
fn a_full_disk_gives_older_epochs_to_machines_that_have_fewer() -> Outcome {
    let mut world = keeping_all(Setup { machines: 5, has_embeddings: true, ..Setup::default() }, 40)?;
    let load =
        |world: &World| world.folders(1).into_iter().map(|epoch| world.shares(epoch)[1]).sum::<usize>();
    [3, 4].into_iter().try_for_each(|host| leave(&mut world, host))?;
    let before = load(&world);
    world.strike(FullDisk(1));
    [3, 4].into_iter().for_each(|host| world.heal(EmptyDisk(host)));
    world.run(REPLACE_AFTER)?;
    assert!(
        4 * load(&world) < 3 * before,
        "{} of {before} shards are left: {:?}",
        load(&world),
        world.transcript()
    );
    assert!((1..40).all(|epoch| world.copies_on(epoch, &[0, 1, 2, 3, 4]) >= 2));
    Ok(())
}

#[test]
fn a_lone_spare_in_another_rack_holds_every_epoch_and_saving_stalls_when_it_is_full() -> Outcome {
    // The only other host stands in for the only other rack.
    let setup = Setup { machines: 3, spares: 1, machines_per_kernel: 3, ..Setup::default() };
    let mut world = keeping_all(Setup { has_embeddings: true, ..setup }, 20)?;
    world.amend(|spec| spec.needs = vec![Room { memory_bytes: 0, disk_bytes: 100 }; 3]);
    world.run_to_epoch(30)?;
    world.outgrow(3);
    world.run_to_epoch(100)?;
    world.strike(FullDisk(3));
    world.run(STALL_DEADLINE)?;
    let (said, saved) = (world.transcript().concat(), world.saved());
    assert!(said.contains("the disk of m3 is full"), "{said}");
    world.run(3 * REPLACE_AFTER)?;
    assert_eq!(world.saved(), saved);
    world.heal(FullDisk(3));
    world.run_to_epoch(saved + 10)?;
    assert!((0..=world.saved()).all(|epoch| world.copies_on(epoch, &[3]) == 1));
    Ok(())
}

#[test]
fn a_full_spare_is_not_waited_for_as_the_third_holder() -> Outcome {
    let mut world = World::new(Setup { machines: 2, spares: 1, has_embeddings: true, ..Setup::default() });
    world.amend(|spec| spec.needs = vec![Room { memory_bytes: 0, disk_bytes: 100 }; 2]);
    world.run_to_epoch(10)?;
    world.outgrow(2);
    world.strike(FullDisk(2));
    world.run_to_epoch(30)?;
    world.heal(FullDisk(2));
    world.run_to_epoch(60)?;
    assert_eq!(world.copies_on(world.saved(), &[0, 1, 2]), 3);
    Ok(())
}

#[test]
fn a_full_disk_on_the_only_other_host_keeps_its_copies() -> Outcome {
    for (machines, spares) in [(3, 0), (2, 1)] {
        let mut world =
            keeping_all(Setup { machines, spares, machines_per_kernel: 2, ..Setup::default() }, 20)?;
        world.suffer(FullDisk(2), STALL_DEADLINE)?;
        assert!((0..20).all(|epoch| world.folders(2).contains(&epoch)), "{:?}", world.folders(2));
    }
    Ok(())
}

#[test]
fn more_epochs_than_one_decision_looks_at_are_handed_over_and_removed() -> Outcome {
    let mut world = keeping_all(Setup { machines: 2, spares: 3, ..Setup::default() }, 300)?;
    [0, 1].into_iter().for_each(|host| world.give_notice(host));
    assert!(world.run_until_gone(&[0, 1])? < HAND_OVER / 2);
    assert!((0..300).all(|epoch| world.copies_on(epoch, &[2, 3, 4]) >= 2));
    [0, 1].into_iter().for_each(|host| world.heal(PowerLoss(host)));
    set_keep(&mut world, Some(2));
    world.run(2 * REPLACE_AFTER)?;
    assert!((0..5).all(|host| world.folders(host).len() < 10));
    Ok(())
}

#[test]
fn a_leaver_stays_while_a_machine_lacks_tiles() -> Outcome {
    let mut world = at_epoch_4(3, 1, false)?;
    world.tell_of_tiles(2, false);
    world.tell_of_tiles(3, true);
    world.give_notice(2);
    world.run(3 * HAND_OVER / 4)?;
    world.tell_of_tiles(3, false);
    assert!((Duration::from_millis(1)..LATE).contains(&world.run_until_gone(&[2])?));
    Ok(())
}

#[test]
fn a_spare_that_cannot_reach_a_worker_is_given_up() -> Outcome {
    let mut world = at_epoch_4(4, 1, false)?;
    [Cut(4, 1), PowerLoss(3)].into_iter().for_each(|fault| world.strike(fault));
    world.run(5 * REPLACE_AFTER)?;
    assert_eq!(world.overdue(), ["m4"]);
    world.heal(Cut(4, 1));
    world.run_to_epoch(6)?;
    assert!(world.overdue().is_empty());
    Ok(())
}

#[test]
fn a_leaver_waits_for_errors_of_reading_to_pass_if_its_copies_are_the_last() -> Outcome {
    let mut world = at_epoch_4(2, 3, false)?;
    world.excuse_lost_epochs();
    world.strike(ReadErrors(0));
    world.suffer(Blackout, Duration::ZERO)?;
    world.strike(PowerLoss(1));
    world.run(REPLACE_AFTER)?;
    world.give_notice(0);
    world.run(STALL_DEADLINE)?;
    world.heal(ReadErrors(0));
    world.run_until_gone(&[0])?;
    assert_eq!([0, BEST, 4].map(|epoch| world.copies_on(epoch, &[2, 3, 4]).min(2)), [2; 3]);
    Ok(())
}

#[test]
fn the_last_machine_does_not_leave_on_a_word_from_before_etcd_was_lost() -> Outcome {
    let mut world = at_epoch_4(3, 0, false)?;
    [1, 2].into_iter().try_for_each(|host| leave(&mut world, host))?;
    world.strike(EtcdDown);
    world.heal(EmptyDisk(1));
    world.run(STALL_DEADLINE)?;
    world.give_notice(0);
    world.run(STALL_DEADLINE)?;
    world.heal(EtcdDown);
    assert!(world.run_until_gone(&[0])? > Duration::ZERO);
    Ok(())
}

#[test]
fn a_spare_that_has_left_is_not_waited_for_by_the_next_leaver() -> Outcome {
    let mut world = World::new(Setup { machines: 2, spares: 1, ..Setup::default() });
    world.run_to_epoch(4)?;
    leave(&mut world, 2)?;
    world.suffer(KillCoordinator, STALL_DEADLINE)?;
    world.give_notice(1);
    assert!(world.run_until_gone(&[1])? < LATE);
    Ok(())
}

#[test]
fn every_kept_epoch_is_on_three_machines_at_all_times() -> Outcome {
    for has_embeddings in [false, true] {
        let mut world = keeping_all(Setup { machines: 4, has_embeddings, ..Setup::default() }, 2)?;
        while world.saved() < 8 {
            world.run(Duration::from_millis(10))?;
            for epoch in 1..=world.saved() {
                assert!(
                    world.holders_of_rarest(epoch, &[0, 1, 2, 3]) > 2,
                    "epoch {epoch} is on two machines"
                );
            }
        }
        assert_eq!((world.copies_on(3, &[0, 1, 2, 3]), world.local_folders(3).len()), (3, 0));
    }
    Ok(())
}

#[test]
fn an_older_kept_epoch_and_an_inherited_epoch_0_outlive_any_two_machines() -> Outcome {
    for pair in (0..4).flat_map(|one| (0..one).map(move |other| [one, other])) {
        let mut world = keeping_all(Setup { machines: 4, ..Setup::default() }, 2)?;
        world.amend(|spec| spec.is_inherited = true);
        world.run_to_epoch(8)?;
        pair.into_iter().for_each(|host| world.strike(EmptyDisk(host)));
        pair.into_iter().for_each(|host| world.heal(EmptyDisk(host)));
        world.run_to_epoch(40)?;
        assert!((0..8).all(|epoch| world.copies_on(epoch, &[0, 1, 2, 3]) == 3), "{pair:?}");
    }
    Ok(())
}

#[test]
fn no_third_copy_is_made_that_the_plan_has_no_room_for() -> Outcome {
    for (third_holders, of_latest) in [(ThirdHolders::Unspread, 2), (ThirdHolders::Foremost, 3)] {
        let mut world = keeping_all(Setup { machines: 4, has_embeddings: true, ..Setup::default() }, 1)?;
        world.amend(|spec| spec.third_holders = third_holders);
        world.run_to_epoch(20)?;
        assert_eq!([10, world.saved()].map(|epoch| world.copies_on(epoch, &[0, 1, 2, 3])), [2, of_latest]);
    }
    Ok(())
}

#[test]
fn empty_machines_that_join_as_the_coordinator_leaves_do_not_outvote_those_that_stay() -> Outcome {
    let mut world = World::new(Setup { machines: 4, spares: 2, ..Setup::default() });
    [4, 5].into_iter().for_each(|host| world.strike(EmptyDisk(host)));
    world.run_to_epoch(4)?;
    world.kill_train();
    world.run(STALL_DEADLINE)?;
    [0, 3].into_iter().for_each(|host| world.give_notice(host));
    world.run_until_gone(&[0, 3])?;
    [4, 5].into_iter().for_each(|host| world.heal(EmptyDisk(host)));
    let before = world.committed();
    world.run(2 * REPLACE_AFTER)?;
    assert!(world.committed() > before + 10);
    Ok(())
}

#[test]
fn a_machine_that_left_while_no_nodes_trained_is_not_waited_for_after_a_blackout() -> Outcome {
    for is_in_a_pass in [false, true] {
        let mut world = at_epoch_4(3, 1, false)?;
        world.strike(PowerLoss(3));
        world.run(REPLACE_AFTER)?;
        if is_in_a_pass {
            world.begin_pass(&[0, 1, 2]);
            world.run(LATE)?;
            world.kill_train();
            world.suffer(Blackout, Duration::ZERO)?;
            world.run(STALL_DEADLINE)?;
            leave(&mut world, 2)?;
        } else {
            world.kill_train();
            leave(&mut world, 2)?;
            [0, 1].into_iter().for_each(|host| world.strike(PowerLoss(host)));
            [0, 1, 3].into_iter().for_each(|host| world.heal(PowerLoss(host)));
        }
        let before = world.committed();
        world.run(6 * REPLACE_AFTER)?;
        assert!(world.committed() > before, "in a pass: {is_in_a_pass}");
    }
    Ok(())
}
