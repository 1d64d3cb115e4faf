//! Passes, changes of plan, and a `stratum train` that dies and comes back.

use std::time::Duration;

use stratum_protocol::Cause;
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const STEP: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);

fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(setup);
    world.run_to_epoch(3).map(|_| world)
}

/// Lets time pass until `holds`, which is also where a script deals a fault again and again.
fn within(seconds: u32, world: &mut World, what: &str, mut holds: impl FnMut(&mut World) -> bool) -> Outcome {
    for _ in 0..10 * seconds {
        if holds(world) {
            return Ok(());
        }
        world.run(STEP)?;
    }
    Err(format!("{what} did not come in {seconds} s; the user was told {:?}", world.transcript()))
}

fn trains_on(world: &mut World) -> Outcome {
    world.run_to_epoch(world.committed() + 10).map(drop)
}

#[test]
fn a_pass_saves_nothing_and_training_goes_on_after_it() -> Outcome {
    let mut world = training(Setup::default())?;
    world.begin_pass(&[1, 2]);
    within(10, &mut world, "the result", |world| world.has_result())?;
    let committed = world.committed();
    world.run(30 * SECOND)?;
    assert!(world.has_result() && world.committed() == committed);
    world.end_pass();
    trains_on(&mut world)
}

#[test]
fn the_machines_go_back_to_training_whenever_train_dies_in_a_pass_and_whoever_with_it() -> Outcome {
    for fault in
        [None, Some(KillCoordinator), Some(PowerLoss(0)), Some(Unplug(1)), Some(Blackout), Some(OldEtcd)]
    {
        for steps in [1, 3, 6, 10, 15, 30] {
            let mut world = training(Setup { seed: steps.into(), ..Setup::default() })?;
            world.begin_pass(&[1, 2]);
            world.run(steps * STEP)?;
            world.kill_train();
            fault.map_or(Ok(()), |fault| world.suffer(fault, 7 * SECOND))?;
            let goal = world.saved() + 10;
            let what = format!("training after {fault:?} at step {steps}");
            within(25, &mut world, &what, |world| world.committed() >= goal)?;
            world.restart_train();
            trains_on(&mut world)?;
        }
    }
    Ok(())
}

#[test]
fn a_train_that_comes_back_during_its_pass_ends_it_at_once() -> Outcome {
    let mut world = training(Setup { epoch: 3 * SECOND, ..Setup::default() })?;
    world.begin_pass(&[1, 2]);
    world.run(SECOND)?;
    world.kill_train();
    world.restart_train();
    within(7, &mut world, "an epoch", |world| world.saved() > 3)
}

#[test]
fn a_machine_that_restarts_just_as_train_comes_back_to_a_pass_is_named() -> Outcome {
    for steps in 1..=10 {
        let mut world = training(Setup::default())?;
        world.begin_pass(&[1, 2]);
        within(10, &mut world, "the result", |world| world.has_result())?;
        world.kill_train();
        world.run(steps * STEP)?;
        world.restart_train();
        world.suffer(PowerLoss(2), 12 * STEP)?;
        world.run(12 * SECOND)?;
        assert!(world.transcript().iter().any(|it| it.contains("machine m2 restarted")));
        trains_on(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_machine_that_cannot_hear_train_does_not_end_the_pass_for_all() -> Outcome {
    let mut world = training(Setup { spares: 1, epoch: 30 * SECOND, ..Setup::default() })?;
    world.begin_pass(&[1, 2]);
    world.run(SECOND)?;
    world.suffer(Unplug(3), 15 * SECOND)?;
    within(30, &mut world, "the result", |world| world.has_result())
}

#[test]
fn a_new_coordinator_knows_that_a_pass_is_done() -> Outcome {
    const TRAIN: usize = 3;
    let mut world = training(Setup::default())?;
    world.begin_pass(&[1, 2]);
    world.run(2 * STEP)?;
    let cuts = [0, 1, 2].map(|host| Cut(host, TRAIN));
    cuts.into_iter().for_each(|cut| world.strike(cut));
    world.run(4 * SECOND)?;
    assert!(!world.has_result());
    // The next one tells the first machine that it hears that the nodes run.
    world.strike(KillCoordinator);
    world.suffer(Cut(0, 2), 2 * SECOND)?;
    world.run(SECOND)?;
    cuts.into_iter().for_each(|cut| world.heal(cut));
    within(5, &mut world, "the result", |world| world.has_result())
}

#[test]
fn a_train_that_comes_back_tells_each_epoch_once_and_restarts_no_node() -> Outcome {
    let mut world = training(Setup::default())?;
    world.kill_train();
    world.run(30 * SECOND)?;
    world.restart_train();
    trains_on(&mut world)?;
    assert_eq!((world.starts(), world.transcript()), (1, vec!["resumed".into()]));
    Ok(())
}

#[test]
fn a_change_of_plan_loses_nothing_whoever_dies_in_it() -> Outcome {
    for fault in [KillCoordinator, PowerLoss(0), PowerLoss(3), Unplug(2), Blackout, OldEtcd] {
        for steps in [1, 3, 6, 10] {
            let mut world = training(Setup { spares: 1, seed: steps.into(), ..Setup::default() })?;
            world.change_plan(&[2, 3]);
            world.run(steps * STEP)?;
            world.kill_train();
            world.suffer(fault, 7 * SECOND)?;
            world.restart_train();
            trains_on(&mut world)?;
            world.change_plan(&[0, 1, 2, 3]);
            trains_on(&mut world)?;
        }
    }
    Ok(())
}

#[test]
fn a_machine_whose_nodes_keep_failing_for_its_disk_is_given_up_though_there_is_no_spare() -> Outcome {
    let mut world = training(Setup { epoch: 3 * SECOND, ..Setup::default() })?;
    within(60, &mut world, "the end of the wait", |world| {
        world.fail_node(2, Cause::Disk, None);
        world.overdue() == ["m2"]
    })?;
    world.change_plan(&[0, 1]);
    trains_on(&mut world)
}

#[test]
fn a_machine_that_keeps_damaging_what_it_sends_gives_way_to_a_spare() -> Outcome {
    let mut world = training(Setup { spares: 1, epoch: 3 * SECOND, ..Setup::default() })?;
    within(90, &mut world, "an epoch", |world| {
        if world.has_nodes(2) {
            world.fail_node(1, Cause::Network, Some(2));
        }
        world.saved() > 4
    })?;
    assert!(world.has_nodes(1));
    Ok(())
}

#[test]
fn so_does_one_that_keeps_damaging_what_it_receives() -> Outcome {
    let mut world = training(Setup { spares: 1, epoch: 3 * SECOND, ..Setup::default() })?;
    within(120, &mut world, "an epoch", |world| {
        let third = if world.has_nodes(2) { 2 } else { 3 };
        world.fail_node(1, Cause::Network, Some(third));
        world.saved() > 4
    })
}

/// A known issue. The receiver finds that a sum is wrong, and only then does the sender look at its graph.
#[test]
#[should_panic(expected = "it is laid to the receiver")]
fn a_flipped_bit_in_a_senders_graph_is_laid_to_the_sender() {
    let mut world = training(Setup { epoch: 4 * SECOND, ..Setup::default() }).unwrap();
    let (receiver, sender, before) = (1, 2, world.transcript().len());
    world.fail_node(receiver, Cause::Corrupt, Some(sender));
    world.run(STEP).unwrap();
    world.find_flipped_bit(sender);
    world.run(SECOND).unwrap();
    let told = &world.transcript()[before..];
    assert!(told.iter().any(|it| it.contains("on m2")), "the sender is never named: {told:?}");
    assert!(told[0].contains("on m2"), "it is laid to the receiver: {told:?}");
}

/// A run whose nodes have kept failing for `cause`, with no `train` there.
fn failed_unattended(cause: Cause) -> Result<World, String> {
    let mut world = training(Setup { epoch: 4 * SECOND, ..Setup::default() })?;
    world.kill_train();
    for _ in 0..600 {
        world.fail_node(1, cause, None);
        world.run(STEP)?;
    }
    Ok(world)
}

#[test]
fn a_failed_run_is_not_called_training_after_a_blackout() -> Outcome {
    for fault in [Blackout, KillCoordinator, PowerLoss(0)] {
        let mut world = failed_unattended(Cause::Process)?;
        let failure = world.failure();
        world.suffer(fault, SECOND)?;
        for step in 0..100 {
            assert!(world.status().is_some(), "it is called training at step {step} after {fault:?}");
            assert!(step < 30 || world.status() == failure, "{:?} after {fault:?}", world.status());
            world.run(STEP)?;
        }
    }
    Ok(())
}

#[test]
fn a_run_that_has_failed_with_no_train_stays_so_until_one_comes() -> Outcome {
    for cause in [Cause::Diverged, Cause::Process] {
        let mut world = failed_unattended(cause)?;
        let starts = world.starts();
        for fault in [KillCoordinator, PowerLoss(0), Blackout] {
            world.suffer(fault, 7 * SECOND)?;
            world.run(30 * SECOND)?;
            assert_eq!(world.starts(), starts, "{cause:?} is tried again after {fault:?}");
            assert_eq!(world.failure().map(|it| it.cause), Some(cause));
        }
        // One that is there before the coordinator cannot see that the run has failed, and only follows it.
        world.strike(Blackout);
        world.restart_train();
        world.run(SECOND)?;
        world.heal(Blackout);
        trains_on(&mut world)?;
        world.kill_train();
        world.suffer(Blackout, SECOND)?;
        let goal = world.committed() + 3;
        within(60, &mut world, "more epochs", |world| world.committed() >= goal)?;
    }
    Ok(())
}

#[test]
fn a_train_that_ends_the_wait_for_a_machine_gets_another_try() -> Outcome {
    let mut world = failed_unattended(Cause::Process)?;
    world.suffer(Blackout, SECOND)?;
    world.strike(PowerLoss(2));
    world.run(60 * SECOND)?;
    world.restart_train();
    world.run(10 * SECOND)?;
    assert_eq!(world.failure(), None);
    world.heal(PowerLoss(2));
    trains_on(&mut world)
}
