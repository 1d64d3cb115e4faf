//! Times the coordinator's turns while half of a large cluster is lost and comes back: `half_lost [MACHINES]`.

use std::time::Duration;

use stratum_simulation::{Fault, Setup, World};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let machines = std::env::args().nth(1).map_or(Ok(1000), |it| it.parse())?;
    let mut world = World::new(Setup { machines, ..Setup::default() });
    let tell = |when: &str, world: &mut World| println!("{when}: {:.1?}", std::mem::take(&mut world.load));
    world.run_to_epoch(2)?;
    tell("starting and training", &mut world);
    // The first has the coordinator.
    let faults = || (machines / 2 + 1..machines).chain([0]).map(Fault::PowerLoss);
    faults().for_each(|fault| world.strike(fault));
    world.run(Duration::from_secs(30))?;
    tell("with half lost", &mut world);
    faults().for_each(|fault| world.heal(fault));
    world.run_to_epoch(world.saved() + 2)?;
    tell("resuming", &mut world);
    Ok(())
}
