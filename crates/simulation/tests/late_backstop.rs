//! A standstill that nothing explains, beside a fault that passes too soon to be told.

/// A known issue. A node deadlocks, and another machine's disk is full for 4 s. The work that this had put off then
/// counts as progress, so the backstop's 7 s begin anew.
#[test]
#[should_panic(expected = "ten seconds have passed with no stall told")]
fn a_deadlock_is_told_in_time_beside_a_disk_that_was_briefly_full() {
    stratum_simulation::simulate_lasting(8_801_422, None, false).unwrap();
}
