//! With no command attached, the elected agent issues its planner's plans.

use std::time::Duration;

use rayon::prelude::*;
use stratum_simulation::Fault::*;
use stratum_simulation::{Setup, World};

type Outcome = Result<(), String>;

const SECOND: Duration = Duration::from_secs(1);
const ALL: [usize; 6] = [0, 1, 2, 3, 4, 5];

fn on_four_of_six(seed: u64) -> Result<World, String> {
    let mut world = World::new(Setup { machines: 4, spares: 2, vacancies: 2, seed, ..Setup::default() });
    world.run_to_epoch(4).map(|_| world)
}

#[test]
fn no_plan_is_issued_beside_a_train_or_for_fewer_machines_than_others_count_on() -> Outcome {
    let mut world = on_four_of_six(0)?;
    assert!(!world.propose_plan(&ALL));
    world.kill_train();
    world.run(15 * SECOND)?;
    assert!(!world.propose_plan(&[0, 1]) && world.propose_plan(&ALL));
    world.run(10 * SECOND)?;
    assert_eq!(world.placed(), ALL);
    assert!(!world.propose_plan(&ALL[..4]) && world.propose_plan(&ALL[..5]));
    Ok(())
}

#[test]
fn no_fault_that_strikes_as_the_run_grows_breaks_a_promise() -> Outcome {
    (0..30).into_par_iter().try_for_each(|seed: usize| {
        let mut world = on_four_of_six(seed as u64)?;
        world.kill_train();
        world.run(15 * SECOND)?;
        assert!(world.propose_plan(&ALL));
        world.run(SECOND / 4 * (seed % 7) as u32)?;
        world.suffer(
            [PowerLoss, Unplug, Freeze, HungDisk, FullDisk][seed % 5](seed % 6),
            (1 + 3 * seed as u32) * SECOND,
        )?;
        let committed = world.committed();
        world.run(40 * SECOND)?;
        assert!(world.committed() > committed, "seed {seed}");
        world.restart_train();
        world.run_to_epoch(world.committed() + 10)?;
        world.run_until_repaired()
    })
}
