//! A slice of the 100,000 schedules, and proof that the checks can fail.

use rayon::prelude::*;
use stratum_simulation::{Bug, FIRST_SPLIT_SEED, simulate};

fn assert_kept(seeds: impl IntoParallelIterator<Item = u64>) {
    seeds.into_par_iter().for_each(|seed| {
        simulate(seed, None, false).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn no_schedule_breaks_a_promise() {
    assert_kept(0..1000);
}

#[test]
fn only_one_side_of_a_split_goes_on() {
    assert_kept(FIRST_SPLIT_SEED..FIRST_SPLIT_SEED + 200);
}

/// A coordinator that has just been cut off hears of a new epoch from the submitter, while its old reports show no copy.
#[test]
fn schedules_that_once_took_an_epoch_beyond_a_cut_for_lost_go_on() {
    assert_kept([11_427, 11_645, 16_351, 22_688].map(|seed| FIRST_SPLIT_SEED + seed));
}

/// The lineup's machines have passed a gap in the ledger to each other, and only spares have the record.
#[test]
fn a_schedule_that_once_left_a_gap_in_the_ledger_fills_it() {
    assert_kept([FIRST_SPLIT_SEED + 27_353]);
}

/// Most of a lineup is destroyed before a spare has had a slot. In the last, the network then splits.
#[test]
fn schedules_that_lose_most_machines_go_on_by_the_users_leave() {
    assert_kept([290, 3655, 3981, 5444, 6151, FIRST_SPLIT_SEED + 9341]);
}

/// A machine is paused, and with it its agent's clock, while its disk hangs or its node is frozen.
/// Or one fault takes over from another.
#[test]
fn schedules_that_once_told_a_stall_late_do_so_in_time() {
    assert_kept([28_844, 29_010, 35_761, 48_690, 651, 6677, 9663, 181_084]);
}

/// A hung disk comes back, or a short cut heals, just as a disk hangs.
#[test]
fn schedules_in_which_a_disk_takes_over_from_a_short_fault_tell_it_in_time() {
    assert_kept([52_187, 78_008, 97_877, 127_428, 132_072, 143_930, 183_788, 367_621]);
}

/// A disk fills after it has taken its copy of an epoch, and before it has the record.
#[test]
fn schedules_that_once_stopped_saving_in_silence_go_on() {
    assert_kept([30_463, 33_289]);
}

/// The nodes are started again before any stall is seen, a coordinator that was paused vouches for a dead machine,
/// or one that is cut off never hears of a restart.
#[test]
fn schedules_that_once_left_a_victim_unnamed_name_it() {
    assert_kept([50_341, 131_893, 62_089, 154_232]);
}

/// Within another stall a node freezes, hidden by a hung disk or a pause of its machine. That ends, and the run resumes.
#[test]
fn schedules_that_once_forgot_a_victim_on_resuming_name_it() {
    assert_kept([173_512, 367_723, 384_048]);
}

/// A new submitter must read old records before it says anything, and the disks that have them hang.
#[test]
fn a_schedule_that_once_told_no_stall_while_the_log_caught_up_tells_it() {
    assert_kept([447_123]);
}

/// A node freezes, and its agent ends it, before a new submitter has heard any coordinator.
#[test]
fn a_schedule_that_once_named_no_victim_without_a_coordinator_names_it() {
    assert_kept([95_275]);
}

/// One node's loss is not finite, and while the epochs before that are saved, two replicas disagree.
#[test]
fn a_schedule_that_once_saved_flipped_weights_after_a_divergence_does_not() {
    assert_kept([102_214]);
}

/// The submitter is cut off while two machines restart, and hears of the next generation before it hears them.
#[test]
fn a_schedule_that_once_resumed_before_it_heard_a_victim_names_it() {
    assert_kept([FIRST_SPLIT_SEED + 23_937]);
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

/// A coordinator wakes from a long freeze, and hears of a finished epoch before its agent has woken.
#[test]
fn a_schedule_that_once_asked_for_a_late_commit_does_not() {
    assert_kept([126_862]);
}
