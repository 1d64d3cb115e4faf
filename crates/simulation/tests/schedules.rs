//! A slice of the seeded schedules, and proof that the checks can fail.

use rayon::prelude::*;
use stratum_simulation::{Bug, simulate, simulate_commands, simulate_lasting, simulate_saving_every};

#[test]
fn no_schedule_breaks_a_promise() {
    (0..1000).into_par_iter().chain([10_091, 18_686, 27_052, 57_243, 87_101, 1_005_283]).for_each(|seed| {
        simulate(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn nor_does_any_when_only_some_epochs_are_saved() {
    (0..150).into_par_iter().for_each(|seed| {
        simulate_saving_every(7, seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn training_goes_on_through_faults_that_are_never_healed() {
    (0..400).into_par_iter().chain([469, 595, 605, 2015, 2445, 3666, 6287]).for_each(|seed| {
        simulate_lasting(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn no_fault_in_a_restart_a_pass_or_a_change_of_plan_breaks_one() {
    (0..300).into_par_iter().for_each(|seed| {
        simulate_commands(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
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

#[test]
fn a_short_power_loss_just_after_train_has_restarted_is_told() {
    simulate_commands(9_103_216, None, false).unwrap();
}

#[test]
fn a_frozen_node_that_a_new_train_ends_at_once_is_not_missed() {
    simulate_commands(9_103_929, None, false).unwrap();
}
