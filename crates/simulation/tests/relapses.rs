//! Processes that are killed whenever they have started, as by the out-of-memory killer.

use std::time::Duration;

use stratum_base::timeouts::{LATE, REPLACE_AFTER, SILENCE, STALL_DEADLINE};
use stratum_simulation::Fault::{self, *};
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const STEP: Duration = Duration::from_millis(100);

fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(setup);
    world.run_to_epoch(8).map(|_| world)
}

/// Deals `fault` whenever the last worker has nodes, and returns how long `status` last called that training.
fn keep_killing(world: &mut World, fault: fn(usize) -> Fault, span: Duration) -> Result<Duration, String> {
    let (mut passed, mut untold) = (Duration::ZERO, Duration::ZERO);
    while passed < span {
        if world.has_nodes(2) {
            world.suffer(fault(2), Duration::ZERO)?;
        }
        world.run(STEP)?;
        passed += STEP;
        untold = if world.status().is_none() { passed } else { untold };
    }
    Ok(untold)
}

#[test]
fn status_tells_of_the_stall_until_the_kills_end() -> Outcome {
    let mut world = training(Setup { machines: 3, ..Setup::default() })?;
    world.kill_train();
    let untold = keep_killing(&mut world, KillNode, 3 * REPLACE_AFTER)?;
    assert!(untold < STALL_DEADLINE, "it says that the run trains after {untold:?}");
    assert!(world.status().is_some_and(|it| it.machines == ["m2".into()]));
    let committed = world.committed();
    world.run(SILENCE - STEP)?;
    assert!(world.committed() > committed);
    assert_eq!(world.status(), None);
    Ok(())
}

#[test]
fn a_spare_takes_the_slot_once_that_has_gone_on_for_long() -> Outcome {
    for fault in [KillNode, PowerLoss] {
        let mut world = training(Setup { machines: 3, spares: 1, ..Setup::default() })?;
        keep_killing(&mut world, fault, REPLACE_AFTER - LATE)?;
        assert_eq!(world.placed(), [0, 1, 2]);
        keep_killing(&mut world, fault, LATE + SILENCE)?;
        assert_eq!(world.placed(), [0, 1, 3], "{:?}", fault(2));
        world.run_to_epoch(world.saved() + 2)?;
    }
    Ok(())
}

#[test]
fn with_no_spare_the_stall_says_what_to_do_and_the_run_does_not_fail() -> Outcome {
    let mut world = training(Setup { machines: 3, ..Setup::default() })?;
    keep_killing(&mut world, KillNode, 2 * REPLACE_AFTER)?;
    assert_eq!(world.overdue(), ["m2"]);
    let said = world.transcript().concat();
    assert!(said.contains("stop what kills the processes of m2"), "{said}");
    world.run_to_epoch(world.committed() + 2)?;
    assert!(world.overdue().is_empty());
    Ok(())
}

/// No machine here becomes unreliable, so only the count of kills could cost a slot. They outlast the wait in each case.
#[test]
fn kills_between_which_epochs_are_saved_cost_no_slot() -> Outcome {
    let cases: [(&[usize], _, _); 3] = [
        // What strikes two of three machines is charged to neither.
        (&[1, 2], LATE, None),
        // Much of the cost is forgiven between two kills.
        (&[2], REPLACE_AFTER - SILENCE, None),
        // They cost less than the job's own wait.
        (&[2], LATE, Some(2 * REPLACE_AFTER)),
    ];
    for ((hosts, pause, wait), seed) in cases.into_iter().flat_map(|it| (0..6).map(move |seed| (it, seed))) {
        let mut world = training(Setup { machines: 3, spares: 1, seed, ..Setup::default() })?;
        if wait.is_some() {
            world.amend(|spec| spec.replace_after = wait);
            world.run_to_epoch(world.saved() + 8)?;
        }
        for _ in 0..20 {
            hosts.iter().for_each(|&host| world.strike(KillNode(host)));
            world.run(pause)?;
            world.run_to_epoch(world.saved() + 1)?;
        }
        let case = format!("{hosts:?} every {pause:?}, seed {seed}");
        assert_eq!((world.placed(), world.status()), (vec![0, 1, 2], None), "{case}");
    }
    Ok(())
}

#[test]
fn kills_between_which_epochs_are_saved_cost_no_slot_until_they_have_cost_a_whole_wait() -> Outcome {
    // These last twice as long as a machine that keeps dying is waited for. A few more cost enough to make it unreliable.
    const SURELY_FORGIVEN: u32 = 13;
    for seed in 0..6 {
        let mut world = training(Setup { machines: 3, spares: 1, seed, ..Setup::default() })?;
        for kills in 1..=20 {
            world.strike(KillNode(2));
            world.run(LATE)?;
            world.run_to_epoch(world.saved() + 1)?;
            assert!(world.overdue().is_empty(), "seed {seed}, after {kills} kills");
            assert!(
                world.placed() == [0, 1, 2] || kills > SURELY_FORGIVEN,
                "seed {seed}, after {kills} kills"
            );
        }
        let is_unreliable = world.transcript().concat().contains("machine m2 keeps freezing or dying");
        let placed = vec![0, 1, if is_unreliable { 3 } else { 2 }];
        assert_eq!((world.placed(), world.status()), (placed, None), "seed {seed}");
    }
    Ok(())
}

#[test]
fn nor_is_the_coordinators_own_machine_spared() -> Outcome {
    for tenths in [10, 20, 40] {
        let setup = Setup { machines: 3, spares: 1, epoch: 2 * SILENCE, ..Setup::default() };
        let mut world = World::new(setup);
        world.run_to_epoch(2)?;
        world.kill_train();
        let (victim, mut passed) = (world.elected().ok_or("nobody is elected")?, Duration::ZERO);
        while world.placed().contains(&victim) {
            assert!(
                passed < 2 * REPLACE_AFTER,
                "no spare takes over from an agent that lives for {tenths} steps"
            );
            world.suffer(PowerLoss(victim), Duration::ZERO)?;
            for _ in 0..tenths {
                world.run(STEP)?;
                passed += STEP;
                let is_due = passed > 4 * tenths * STEP + LATE && world.placed().contains(&victim);
                assert!(!is_due || world.status().is_some(), "it says that the run trains after {passed:?}");
            }
        }
        world.restart_train();
        world.run_to_epoch(world.committed() + 2)?;
    }
    Ok(())
}

#[test]
fn an_elected_machine_that_restarts_now_and_then_stays_elected() -> Outcome {
    let mut world = training(Setup::default())?;
    let elected = world.elected();
    for _ in 0..3 {
        world.suffer(PowerLoss(elected.ok_or("nobody is elected")?), Duration::ZERO)?;
        world.run(REPLACE_AFTER + LATE)?;
        assert_eq!(world.elected(), elected);
    }
    Ok(())
}

#[test]
fn a_coordinator_that_keeps_being_killed_moves_to_another_machine() {
    let mut world = training(Setup::default()).unwrap();
    let victim = world.elected().expect("one is elected");
    for _ in 0..120 {
        if world.elected() != Some(victim) {
            return;
        }
        world.strike(KillCoordinator);
        world.run(5 * STEP).unwrap();
    }
    panic!("its machine stays elected");
}

#[test]
fn one_that_is_killed_twice_now_and_then_stays() -> Outcome {
    let mut world = training(Setup::default())?;
    let elected = world.elected();
    for pause in [LATE, REPLACE_AFTER].repeat(3) {
        world.strike(KillCoordinator);
        world.run(pause)?;
        assert_eq!(world.elected(), elected);
    }
    Ok(())
}
