//! An order is obeyed by the agent that it names, and by no other that it is led to.

use std::sync::Arc;

use stratum_protocol::agent::{DiskWork, Work};
use stratum_protocol::store::Contents;
use stratum_protocol::{Agent, AssignmentId, Directive, RunSpec, RunState, Tasks, Time};

#[test]
fn only_the_agent_that_an_order_names_removes_a_copy() {
    for (name, id, obeys) in [("surplus", 1, true), ("keeper", 1, false), ("surplus", 2, false)] {
        let contents = Contents { copies: [(5, "w".into())].into(), ..Contents::default() };
        let mut agent = Agent::new(Time::ZERO, name.into(), id, contents);
        agent.follow(Time::ZERO, RunSpec { id: AssignmentId(1), ..RunSpec::default() });
        let order = Directive {
            to: Some(("surplus".into(), 1)),
            assignment: AssignmentId(1),
            run: Arc::new(RunState { generation: 1, ..RunState::default() }),
            tasks: Tasks { discard: vec![5], ..Tasks::default() },
            ..Directive::default()
        };
        agent.obey(Time::ZERO, order);
        assert_eq!(agent.decide(Time::ZERO).contains(&Work::Disk(DiskWork::Discard(5))), obeys);
    }
}
