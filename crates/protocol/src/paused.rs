//! A run whose machines are lent to a pass on another plan, as for a `recompute_every` check.
//!
//! The user still follows the run. So all its machines are missed, whether or not the pass uses them, and its nodes'
//! numbers keep their meaning: the pass's nodes are told of with the numbers that follow.

use std::collections::BTreeSet;
use std::time::Duration;

use stratum_base::NodeId;

use crate::failure_detector::unreachable;
use crate::{FailureDetector, Machine, RunSpec, Stall};

#[derive(Debug)]
pub struct PausedRun {
    /// Its `machines` are those that last trained.
    run: RunSpec,
    /// The pass's nodes of whose start the user knows.
    announced: BTreeSet<(Machine, NodeId)>,
}

impl PausedRun {
    pub fn new(run: RunSpec) -> Self {
        Self { run, announced: BTreeSet::new() }
    }

    /// The same run, during its next pass.
    pub fn again(self) -> Self {
        Self::new(self.run)
    }

    /// Notes that a node of the pass has started, and returns the user's number for it.
    pub fn announce(&mut self, machine: &Machine, node: NodeId) -> NodeId {
        self.announced.insert((machine.clone(), node));
        self.number(node)
    }

    fn number(&self, node: NodeId) -> NodeId {
        NodeId(node.0 + self.run.slots.iter().flatten().count() as u32)
    }

    /// The run's machines that are not in the pass's `placement`, if any have been silent for `at_least`.
    pub fn absent(
        &self,
        detector: &FailureDetector,
        placement: &[Machine],
        at_least: Duration,
    ) -> Option<Stall> {
        let is_absent = |it: &&Machine| !placement.contains(it) && detector.unheard_for(it) >= at_least;
        unreachable(
            &self.run,
            &self.run.machines,
            &Vec::from_iter(self.run.machines.iter().filter(is_absent)),
        )
    }

    /// A stall of the `pass`, in the user's numbers. Until a node of the pass has started on a machine, the user knows
    /// that by the run's nodes.
    pub fn translate(&self, pass: &RunSpec, placement: &[Machine], stall: Stall) -> Stall {
        let known_as = |&node: &NodeId| match pass.host_of(placement, node) {
            Some(host) if self.announced.contains(&(host.clone(), node)) => vec![self.number(node)],
            Some(host) if self.announced.iter().all(|(machine, _)| machine != host) => {
                self.run.nodes_on(&self.run.machines, host).to_vec()
            }
            _ => Vec::new(),
        };
        // A machine may have a slot in the pass only to hold copies.
        let idle = stall
            .machines
            .iter()
            .filter(|it| placement.contains(it) && pass.nodes_on(placement, it).is_empty());
        let idle = idle.flat_map(|machine| self.run.nodes_on(&self.run.machines, machine)).copied();
        let nodes = Vec::from_iter(stall.unreachable.iter().flat_map(known_as).chain(idle));
        Stall { unreachable: Vec::new(), reason: self.renumber(&stall.reason), ..stall }.naming(nodes)
    }

    /// Agents and nodes word their reasons themselves, and know only the pass's numbers.
    fn renumber(&self, reason: &str) -> String {
        let renumbered = reason.split("node ").enumerate().map(|(index, piece)| {
            let (digits, rest) = piece.split_at(piece.bytes().take_while(u8::is_ascii_digit).count());
            match digits.parse() {
                Ok(node) if index > 0 => format!("{}{rest}", self.number(NodeId(node))),
                _ => piece.into(),
            }
        });
        Vec::from_iter(renumbered).join("node ")
    }
}

#[cfg(test)]
mod tests {
    use stratum_base::timeouts::{LATE, SILENCE};

    use super::*;
    use crate::monitor::{Event, Monitor, Told};
    use crate::{AssignmentId, Goal, Heartbeat, Part, Time};

    /// The run has nodes 0 and 1 on `a`, and 2 and 3 on `b`. Its check has two nodes on `b` alone.
    fn checking() -> Monitor {
        let spec = |id, goal, machines: &[&str]| RunSpec {
            id: AssignmentId(id),
            goal,
            slots: (0..machines.len() as u32)
                .map(|slot| vec![NodeId(2 * slot), NodeId(2 * slot + 1)])
                .collect(),
            machines: machines.iter().map(|&name| name.into()).collect(),
            ..RunSpec::default()
        };
        let (now, told) = (Time::ZERO, Told::default());
        let mut monitor = Monitor::new(now, spec(1, Goal::Rest, &["a", "b"]), told)
            .succeed(now, spec(2, Goal::Predict(0), &["b"]), told)
            .succeed(now, spec(3, Goal::Predict(0), &["b"]), told);
        monitor.hear(now, &"b".into(), Heartbeat { assignment: AssignmentId(3), ..Heartbeat::default() });
        monitor
    }

    fn stall(monitor: &mut Monitor, heard: &[&str], silences: &[(Part, Duration)]) -> (Vec<u32>, String) {
        let heartbeat =
            Heartbeat { assignment: AssignmentId(3), silences: silences.into(), ..Heartbeat::default() };
        heard.iter().for_each(|&name| monitor.hear(SILENCE, &name.into(), heartbeat.clone()));
        match &monitor.poll(SILENCE + LATE / 2)[..] {
            [Event::Stalled(stall)] => {
                (stall.unreachable.iter().map(|it| it.0).collect(), stall.reason.clone())
            }
            events => panic!("{events:?}"),
        }
    }

    #[test]
    fn a_machine_is_named_by_the_runs_nodes_until_the_check_has_started_its_own_there() {
        assert_eq!(stall(&mut checking(), &["a"], &[]).0, [2, 3]);
        let mut monitor = checking();
        let numbers = [0, 1].map(|node| monitor.announce(&"b".into(), NodeId(node)));
        assert_eq!(numbers, [4, 5].map(|node| Some(NodeId(node))));
        assert_eq!(stall(&mut monitor, &["a"], &[]).0, [4, 5]);
    }

    #[test]
    fn a_machine_that_the_check_does_not_use_is_missed() {
        assert_eq!(stall(&mut checking(), &["b"], &[]), (vec![0, 1], "machine a is unreachable".into()));
    }

    #[test]
    fn a_machine_that_only_holds_copies_for_the_check_is_named_by_the_runs_nodes() {
        let pass = RunSpec {
            id: AssignmentId(3),
            goal: Goal::Predict(0),
            slots: vec![vec![NodeId(0)], Vec::new()],
            machines: vec!["b".into(), "a".into()],
            ..RunSpec::default()
        };
        let mut monitor = checking().succeed(Time::ZERO, pass, Told::default());
        assert_eq!(stall(&mut monitor, &["b"], &[]), (vec![0, 1], "machine a is unreachable".into()));
    }

    #[test]
    fn a_reason_has_the_same_numbers() {
        let mut monitor = checking();
        monitor.announce(&"b".into(), NodeId(1));
        let told = stall(&mut monitor, &["a", "b"], &[(Part::Node(NodeId(1)), SILENCE)]);
        assert_eq!(told, (vec![5], "node 5 on b is silent".into()));
    }
}
