//! A slice of the 100,000 schedules, and proof that the checks can fail.

use rayon::prelude::*;
use stratum_simulation::{Bug, simulate};

#[test]
fn no_schedule_breaks_a_promise() {
    (0..1000).into_par_iter().for_each(|seed| {
        simulate(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

/// A machine is paused, and with it its agent's clock, while its disk hangs or its node is frozen.
/// Or one fault takes over from another.
#[test]
fn schedules_that_once_told_a_stall_late_do_so_in_time() {
    for seed in [28_844, 29_010, 35_761, 48_690, 651, 6677, 9663] {
        simulate(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}

/// A disk fills after it has taken its copy of an epoch, and before it has the record.
#[test]
fn schedules_that_once_stopped_saving_in_silence_go_on() {
    for seed in [30_463, 33_289] {
        simulate(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}

#[test]
fn a_schedule_replays_from_its_seed() {
    (0..10).for_each(|seed| assert_eq!(simulate(seed, None, false), simulate(seed, None, false)));
}

#[test]
fn planted_bugs_are_caught() {
    let bugs = [
        (Bug::SkippedSync, "committed when synced on 0 machines"),
        (Bug::OneCopy, "committed when synced on 1 machines"),
        (Bug::MissingFence, "a generation committed after the next had begun"),
        (Bug::LateStall, "with no stall told"),
    ];
    for (bug, complaint) in bugs {
        let broken = (0..100).find_map(|seed| simulate(seed, Some(bug), false).err());
        assert!(broken.as_ref().is_some_and(|broken| broken.contains(complaint)), "{bug:?} gave {broken:?}");
    }
}
