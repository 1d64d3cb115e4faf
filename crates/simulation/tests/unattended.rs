//! With no command attached, a run goes on wherever nothing that it needs is away.

use std::time::Duration;

use rayon::prelude::*;
use stratum_protocol::Goal;
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn training(setup: Setup) -> Result<World, String> {
    let mut world = World::new(setup);
    world.run_to_epoch(8).map(|_| world)
}

fn goes_on(world: &mut World) -> Outcome {
    let goal = world.committed() + 3;
    for _ in 0..180 {
        world.run(seconds(1))?;
        if world.committed() >= goal {
            return Ok(());
        }
    }
    Err(format!("epoch {goal} was never committed"))
}

/// `m4` and `m5` share a host, which has no member of etcd.
#[test]
fn spares_take_over_from_a_host_whose_folders_are_on_a_file_server() -> Outcome {
    for on_file_server in [8, 5] {
        let setup =
            Setup { machines: 6, spares: 2, machines_per_kernel: 2, on_file_server, ..Setup::default() };
        let mut world = training(setup)?;
        while world.saved() < 100 && world.holders(world.committed()) != [4, 5] {
            world.run(Duration::from_millis(100))?;
        }
        world.spoil_all_local(world.committed());
        world.kill_train();
        [4, 5].into_iter().for_each(|host| world.strike(PowerLoss(host)));
        goes_on(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_blackout_waits_for_no_machine_that_had_left_before_it() {
    let schedule = |seed: u64| -> Outcome {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (machines, spares) = (rng.usize(3..6), rng.usize(2..4));
        let (newcomers, epoch) =
            (rng.usize(..=spares), Duration::from_millis([200, 500, 9_000][rng.usize(..3)]));
        let mut world = training(Setup { machines, spares, newcomers, epoch, seed, ..Setup::default() })?;
        let mut left = Vec::from_iter(3..machines + spares);
        rng.shuffle(&mut left);
        left.truncate(rng.usize(1..=spares));
        for &host in &left {
            world.strike(PowerLoss(host));
            goes_on(&mut world)?;
            world.run(seconds(15))?;
            match rng.usize(..6) {
                0 => world.amend(|_| {}),
                1 => world.suffer(KillCoordinator, seconds(1))?,
                2 => world.suffer(PowerLoss(rng.usize(..3)), seconds(3))?,
                3 => {
                    world.begin_pass(&[0, 1]);
                    world.run(seconds(15))?;
                    world.end_pass();
                }
                _ => {}
            }
            world.run(seconds(rng.u64(1..10)))?;
        }
        world.kill_train();
        for _ in 0..2 {
            world.strike(Blackout);
            for host in (0..machines + spares).filter(|host| !left.contains(host)) {
                world.heal(PowerLoss(host));
                world.run(seconds(rng.u64(..12)))?;
            }
            world.run(seconds(rng.u64(..10)))?;
        }
        goes_on(&mut world)
    };
    let broken =
        (0..60).into_par_iter().filter_map(|seed| Some(format!("{seed}: {}", schedule(seed).err()?)));
    assert_eq!(broken.collect::<Vec<_>>(), [""; 0]);
}

/// `m2` keeps its power, and knows the latest epoch only as of when it left, as does the log. Enough to train stay away.
#[test]
fn a_machine_that_was_away_does_not_vouch_for_old_disks_through_train() -> Outcome {
    for absence in [Unplug(2), Freeze(2)] {
        let mut world =
            training(Setup { machines: 3, spares: 3, machines_per_kernel: 3, ..Setup::default() })?;
        world.strike(absence);
        world.run(seconds(3))?;
        world.kill_train();
        world.back_up(&[0, 1]);
        world.run(seconds(60))?;
        let latest = world.committed();
        let faults = [PowerLoss(3), PowerLoss(4), PowerLoss(5), OldDisk(0), OldDisk(1), OldEtcd];
        faults.into_iter().for_each(|fault| world.strike(fault));
        world.heal(absence);
        faults[3..].iter().for_each(|&fault| world.heal(fault));
        world.restart_train();
        let committed = world.committed();
        world.run(seconds(90))?;
        assert_eq!(world.committed(), committed, "after {absence:?}");
        faults[..3].iter().for_each(|&fault| world.heal(fault));
        world.run(seconds(15))?;
        assert!(world.saved() > latest);
    }
    Ok(())
}

/// `m2` keeps its power. With no vote of their own, the empty disks must not leave its word as the only one.
#[test]
fn a_machine_that_was_cut_off_does_not_vouch_for_empty_disks() -> Outcome {
    // After some of these it has a copy of the last epoch that it knows of.
    for epoch in 9..17 {
        let mut world =
            training(Setup { machines: 3, spares: 1, machines_per_kernel: 3, ..Setup::default() })?;
        world.back_up(&[0, 1]);
        world.run_to_epoch(epoch)?;
        world.strike(Unplug(2));
        world.run_to_epoch(60)?;
        world.kill_train();
        let faults = [PowerLoss(3), EmptyDisk(0), EmptyDisk(1), OldEtcd];
        faults.into_iter().for_each(|fault| world.strike(fault));
        world.heal(Unplug(2));
        faults[1..].iter().for_each(|&fault| world.heal(fault));
        let starts = world.starts();
        world.run(seconds(90))?;
        assert_eq!(world.starts(), starts);
        world.heal(PowerLoss(3));
        world.restart_train();
        world.run_to_epoch(70)?;
    }
    Ok(())
}

/// A run in which a link was cut a minute ago, between the commit of an epoch and its declaration.
fn cut_after_a_commit() -> Result<World, String> {
    let mut world = training(Setup { machines: 6, ..Setup::default() })?;
    let committed = world.committed();
    while world.committed() == committed {
        world.run(Duration::from_millis(100))?;
    }
    world.strike(Cut(4, 5));
    world.run(seconds(1))?;
    let before = world.declared();
    assert!(before < world.committed());
    world.run(seconds(60))?;
    assert_eq!(world.declared(), before, "saved during the cut");
    Ok(world)
}

#[test]
fn an_epoch_that_was_committed_before_a_link_was_cut_is_not_saved_during_the_cut() -> Outcome {
    let mut world = cut_after_a_commit()?;
    let before = world.declared();
    world.suffer(KillCoordinator, seconds(30))?;
    world.amend(|_| {});
    world.run(seconds(30))?;
    assert_eq!(world.declared(), before, "a new coordinator has saved it");
    world.heal(Cut(4, 5));
    world.run_to_epoch(world.committed() + 3).map(drop)
}

#[test]
fn a_stop_during_the_cut_keeps_that_epoch() -> Outcome {
    let mut world = cut_after_a_commit()?;
    world.amend(|spec| spec.goal = Goal::Rest);
    world.run(seconds(10))?;
    assert_eq!(world.declared(), world.committed());
    Ok(())
}
