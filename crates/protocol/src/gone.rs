//! Whether a machine that the user has named as gone for good still is. [`RunSpec::is_gone`] is the only function that says.
//!
//! Such a machine may come back while no command is there, and save epochs that only it knows of. So its return is noted
//! beside the name, as soon as a coordinator hears it. Directives tell every agent, each files that with its assignment,
//! and heartbeats tell commands and later coordinators. Whoever has worked beside the machine since thus misses it.

use std::collections::BTreeSet;

use crate::{CommitLog, Heartbeat, Machine, RunSpec};

impl RunSpec {
    /// Names these `machines` as gone, and no others. Only a command does so, in a new assignment.
    pub fn name_as_gone(&mut self, machines: impl IntoIterator<Item = Machine>) {
        self.gone = machines.into_iter().collect();
        self.returned = (!self.gone.is_empty()).then(BTreeSet::new);
    }

    /// Whether nothing on `machine` is waited for.
    pub fn is_gone(&self, machine: &Machine) -> bool {
        self.gone.contains(machine) && !self.returned.as_ref().is_some_and(|it| it.contains(machine))
    }

    /// All machines of which that holds.
    pub fn still_gone(&self) -> BTreeSet<Machine> {
        self.gone.iter().filter(|it| self.is_gone(it)).cloned().collect()
    }

    /// The machines that were named as gone, and have been back since.
    pub fn returned(&self) -> BTreeSet<Machine> {
        self.returned.clone().unwrap_or_default()
    }

    /// Takes in that these `machines` have been part of the run since the assignment was issued.
    pub fn note_returns<'a>(&mut self, machines: impl IntoIterator<Item = &'a Machine>) {
        for machine in machines.into_iter().filter(|it| self.gone.contains(it)) {
            self.returned.get_or_insert_default().insert(machine.clone());
        }
    }

    /// Takes in the returns that the `heartbeat` of `machine` shows.
    pub fn hear_of_returns(&mut self, machine: &Machine, heartbeat: &Heartbeat) {
        // Under an earlier assignment, it may tell of a return after which the user has named that machine again.
        if heartbeat.assignment >= self.id {
            self.note_returns(&heartbeat.returned);
        }
        // A machine that answers can be named as gone for the sake of its disk.
        let can_read = !heartbeat.stored.is_partial && heartbeat.stored.unreadable.is_empty();
        self.note_returns(can_read.then_some(machine));
    }

    /// For an assignment that an earlier release has left on a disk, beside this `commit_log`. It noted no returns.
    pub fn infer_returns(&mut self, commit_log: &CommitLog) {
        if self.returned.is_none() {
            let latest = commit_log.latest().filter(|it| Some(it.epoch) > self.reported);
            self.note_returns(latest.into_iter().flat_map(|it| &it.machines));
        }
    }
}

#[test]
fn a_machine_is_back_once_it_can_read_its_disk_or_another_has_seen_it_since_it_was_named() {
    use crate::{AssignmentId, Stored};
    let is_gone_after = |speaker: &str, heartbeat: Heartbeat| {
        let mut spec = RunSpec { id: AssignmentId(2), ..RunSpec::default() };
        spec.name_as_gone(["a".into()]);
        spec.hear_of_returns(&speaker.into(), &heartbeat);
        spec.is_gone(&"a".into())
    };
    let word =
        |id| Heartbeat { assignment: AssignmentId(id), returned: ["a".into()].into(), ..Default::default() };
    assert_eq!([1, 2, 3].map(|id| is_gone_after("b", word(id))), [true, false, false]);
    let own =
        |is_partial| Heartbeat { stored: Stored { is_partial, ..Stored::default() }, ..Default::default() };
    assert_eq!([true, false].map(|it| is_gone_after("a", own(it))), [true, false]);
}
