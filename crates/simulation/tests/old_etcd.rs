//! Machines that were cut off together do not take a run back beside an etcd that has forgotten what went on without them.

use std::time::Duration;

use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

/// They run etcd's members and no nodes, and so stand in for a site's etcd.
const ETCD_HOSTS: [usize; 3] = [0, 1, 2];
/// They share a host, so a spare has a copy of each epoch.
const FIRST: [usize; 2] = [4, 5];
const SPARES: [usize; 2] = [3, 6];

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A run that trains on `FIRST` with no command attached. Only `SPARES` could take their place.
fn unattended() -> Result<World, String> {
    unattended_with(Setup::default())
}

fn unattended_with(setup: Setup) -> Result<World, String> {
    let mut world = World::new(Setup { machines: 2, spares: 5, machines_per_kernel: 2, ..setup });
    world.run_to_epoch(4)?;
    world.change_plan(&FIRST);
    world.run_to_epoch(20)?;
    world.kill_train();
    ETCD_HOSTS.into_iter().for_each(|host| world.strike(FullDisk(host)));
    world.run(seconds(15))?;
    Ok(world)
}

/// The spares go on without `FIRST`, and then lose power. `FIRST` come back to find etcd as its backup has it.
fn go_on_elsewhere_and_forget(world: &mut World) -> Outcome {
    let left_at = world.committed();
    world.run(seconds(120))?;
    let latest = world.committed();
    assert!(latest > left_at + 20, "the spares have not taken over");
    ETCD_HOSTS.into_iter().chain(SPARES).for_each(|host| world.strike(PowerLoss(host)));
    world.suffer(OldEtcd, seconds(1))?;
    ETCD_HOSTS.into_iter().for_each(|host| world.heal(FullDisk(host)));
    ETCD_HOSTS.into_iter().for_each(|host| world.heal(OldDisk(host)));
    FIRST.into_iter().for_each(|host| world.heal(Unplug(host)));
    let restored = world.committed();
    let outcome = world.run(seconds(90));
    assert!(outcome.is_ok() && world.committed() == restored, "saved epochs are trained again: {outcome:?}");
    SPARES.into_iter().for_each(|host| world.heal(PowerLoss(host)));
    world.run(seconds(60))?;
    assert!(world.committed() > latest, "the run does not go on");
    Ok(())
}

fn cut_off(world: &mut World) {
    FIRST.into_iter().for_each(|host| world.strike(Unplug(host)));
}

#[test]
fn witnesses_wait_beside_an_empty_etcd() -> Outcome {
    let mut world = unattended()?;
    world.back_up(&ETCD_HOSTS);
    world.lose_backup_of_etcd();
    cut_off(&mut world);
    go_on_elsewhere_and_forget(&mut world)
}

/// The backup has the very generation in which their nodes still wait.
#[test]
fn witnesses_wait_beside_an_etcd_that_knows_less_than_they_do() -> Outcome {
    let mut world = unattended()?;
    world.back_up(&ETCD_HOSTS);
    world.run(seconds(5))?;
    cut_off(&mut world);
    go_on_elsewhere_and_forget(&mut world)
}

/// A known issue. All that can be read is as if etcd had merely been away, and the spares had been lost meanwhile.
#[test]
#[should_panic(expected = "saved epochs are trained again")]
fn witnesses_wait_beside_an_etcd_from_the_moment_of_their_cut() {
    let mut world = unattended().unwrap();
    cut_off(&mut world);
    world.run(seconds(2)).unwrap();
    world.back_up(&ETCD_HOSTS);
    go_on_elsewhere_and_forget(&mut world).unwrap();
}

#[test]
fn they_do_wait_if_the_job_has_a_backup() -> Outcome {
    let mut world = unattended_with(Setup { has_backup: true, ..Setup::default() })?;
    cut_off(&mut world);
    world.run(seconds(2))?;
    world.back_up(&ETCD_HOSTS);
    go_on_elsewhere_and_forget(&mut world)
}

#[test]
fn an_old_etcd_holds_nothing_up_while_too_few_are_silent_to_have_gone_on() -> Outcome {
    let mut world = unattended()?;
    world.back_up(&[]);
    world.run(seconds(5))?;
    let latest = world.committed();
    world.strike(PowerLoss(SPARES[0]));
    world.suffer(OldEtcd, seconds(10))?;
    world.run(seconds(40))?;
    assert!(world.committed() > latest + 3);
    Ok(())
}
