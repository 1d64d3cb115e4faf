//! A machine that only the submitter does not hear holds nothing up, and its troubles are still told in time.

use std::time::Duration;

use stratum_simulation::Fault::{self, *};
use stratum_simulation::{Setup, World};

const SECOND: Duration = Duration::from_secs(1);
const TRAIN: usize = 3;

fn training_beyond(cut: Fault) -> Result<World, String> {
    let mut world = World::new(Setup::default());
    world.run_to_epoch(3)?;
    world.strike(cut);
    world.run(15 * SECOND)?;
    world.run_to_epoch(world.saved() + 3)?;
    assert_eq!(world.transcript(), [""; 0], "{cut:?}");
    Ok(world)
}

#[test]
fn it_is_no_stall() -> Result<(), String> {
    let mut cuts = (0..TRAIN).flat_map(|host| [Cut(host, TRAIN), OneWay(host, TRAIN)]);
    cuts.try_for_each(|cut| training_beyond(cut).map(drop))
}

#[test]
fn a_fault_beyond_the_cut_is_told_in_time_and_so_is_its_end() -> Result<(), String> {
    for host in 0..TRAIN {
        for fault in [Freeze(host), FreezeNode(host), Unplug(host), HungDisk(host), PowerLoss(host)] {
            let mut world = training_beyond(Cut(host, TRAIN))?;
            world.suffer(fault, 9 * SECOND)?;
            let told = world.transcript();
            assert!(told.iter().any(|it| it.contains(&format!("m{host}"))), "{fault:?}: {told:?}");
            world.run_to_epoch(world.saved() + 3)?;
        }
    }
    Ok(())
}

/// A known issue. The coordinator vouches for all working machines at once, or for none.
#[test]
#[should_panic(expected = "it blames the machine beyond the cut")]
fn a_fault_elsewhere_is_not_laid_to_it() {
    let mut world = training_beyond(Cut(1, TRAIN)).unwrap();
    world.suffer(FreezeNode(2), 9 * SECOND).unwrap();
    let told = world.transcript().concat();
    assert!(told.contains("m2"), "{told}");
    assert!(!told.contains("m1"), "it blames the machine beyond the cut: {told}");
}
