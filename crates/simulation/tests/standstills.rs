//! Runs in which every sign of life is given, and no work moves.

use std::time::Duration;

use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const TEN_SECONDS: Duration = Duration::from_secs(10);

fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(setup);
    world.run_to_epoch(3).map(|_| world)
}

#[test]
fn a_deadlock_in_a_long_epoch_is_told_in_ten_seconds_and_the_nodes_start_again() -> Outcome {
    let mut world = training(Setup { epoch: 6 * TEN_SECONDS, ..Setup::default() })?;
    world.run(TEN_SECONDS)?;
    assert!(world.transcript().is_empty(), "a long epoch is no stall");
    world.strike(Deadlock(1));
    world.run(TEN_SECONDS)?;
    assert_eq!(world.transcript(), ["stalled: no work moves, though every machine answers"]);
    world.run_to_epoch(5)?;
    assert_eq!((world.starts(), world.transcript().len()), (2, 2));
    Ok(())
}

#[test]
fn a_machine_that_runs_only_in_moments_is_told_of_in_ten_seconds_and_costs_no_work() -> Outcome {
    for (host, millis) in (0..3).flat_map(|host| [1500, 2000, 2300].map(|millis| (host, millis))) {
        let mut world = training(Setup { epoch: TEN_SECONDS, ..Setup::default() })?;
        for _ in 0..10_000 / (millis + 200) {
            world.suffer(Freeze(host), Duration::from_millis(millis))?;
            world.run(Duration::from_millis(200))?;
        }
        let told = world.transcript();
        let reason = format!("on m{host} runs only in moments");
        assert!(told.len() == 1 && told[0].contains(&reason), "{host}, {millis}: {told:?}");
        world.run_to_epoch(5)?;
        assert_eq!((world.starts(), &world.transcript()[1..]), (1, &["resumed".to_owned()][..]));
    }
    Ok(())
}

#[test]
fn a_standstill_that_ends_by_itself_costs_no_work() -> Outcome {
    let mut world = training(Setup::default())?;
    world.suffer(Deadlock(1), 2 * TEN_SECONDS)?;
    world.run_to_epoch(world.saved() + 10)?;
    assert_eq!((world.starts(), &world.transcript()[1..]), (1, &["resumed".to_owned()][..]));
    Ok(())
}

#[test]
fn a_machine_that_holds_the_first_start_up_is_named_and_gives_way_to_a_spare() -> Outcome {
    let mut world = World::new(Setup { spares: 1, ..Setup::default() });
    world.strike(HungTiles(2));
    world.run(TEN_SECONDS)?;
    assert_eq!(
        world.transcript(),
        ["stalled: no work moves: the run waits for m2 to fetch tiles and load them"]
    );
    world.run_to_epoch(3).map(drop)
}

#[test]
fn a_standstill_behind_another_stall_is_told_once_that_has_passed() -> Outcome {
    let mut world = training(Setup::default())?;
    world.strike(HungTiles(1));
    world.suffer(KillNode(1), 2 * TEN_SECONDS)?;
    let told = world.transcript();
    assert!(told.len() == 2 && told[1].contains("waits for m1 to fetch tiles"), "{told:?}");
    Ok(())
}

#[test]
fn writes_that_etcd_refuses_are_told_while_the_nodes_still_run_ahead() -> Outcome {
    let mut world = training(Setup { epoch: 6 * TEN_SECONDS, ..Setup::default() })?;
    world.suffer(EtcdFull, 12 * TEN_SECONDS)?;
    world.run_to_epoch(6)?;
    let told = world.transcript();
    assert!(told.len() == 2 && told[0].contains("refuses the run's writes"), "{told:?}");
    assert_eq!(world.starts(), 1);
    Ok(())
}

/// A known issue. Refusals do not add up with the silences before them.
#[test]
#[should_panic(expected = "no stall told")]
fn writes_that_etcd_refuses_after_a_short_silence_are_told_in_time() {
    for tenths in 0..20 {
        let mut world = training(Setup { epoch: TEN_SECONDS / 5, ..Setup::default() }).unwrap();
        world.run(TEN_SECONDS / 100 * tenths).unwrap();
        world.suffer(EtcdFull, TEN_SECONDS * 3 / 10).unwrap();
        world.suffer(Unplug(1), TEN_SECONDS * 3 / 10).unwrap();
        world.suffer(EtcdFull, TEN_SECONDS).unwrap();
    }
}

#[test]
fn a_spare_that_keeps_restarting_hides_no_standstill() -> Outcome {
    let mut world = training(Setup { spares: 1, ..Setup::default() })?;
    world.strike(Deadlock(1));
    for _ in 0..5 {
        world.suffer(PowerLoss(3), TEN_SECONDS / 10)?;
        world.run(TEN_SECONDS / 5)?;
    }
    assert_eq!(world.transcript().len(), 1);
    Ok(())
}
