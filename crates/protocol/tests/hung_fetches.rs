//! A machine that is fetching shards from a host which has vanished, when the nodes are to start again.

use stratum_protocol::agent::{DiskWork, Work};
use stratum_protocol::store::Contents;
use stratum_protocol::*;

const BASE: Epoch = 3;

/// Whether a machine that has one shard of the base reads that through, which it must before its nodes start.
fn checks_its_copy(is_fetching: bool) -> bool {
    let share = |shard| Share { layout: Layout { shards: 2, crc32: 0 }, shards: [shard].into() };
    let (copies, shares) = ([(BASE, "w".into())].into(), [(BASE, share(0))].into());
    let mut agent = Agent::new(Time::ZERO, "a".into(), 1, Contents { copies, shares, ..Contents::default() });
    agent.follow(Time::ZERO, RunSpec { id: AssignmentId(1), ..RunSpec::default() });
    let mut obey = |phase, tasks| {
        let (to, run) = (Some(("a".into(), 1)), RunState { phase, ..RunState::default() }.into());
        agent.obey(
            Time::ZERO,
            Directive { to, assignment: AssignmentId(1), run, tasks, ..Directive::default() },
        );
        agent.decide(Time::ZERO)
    };
    let origins = vec![(1, Origin::Copies(vec!["vanished".into()]))];
    let source = Source::Spread(Spread { share: share(1), weights_sha256: Some("w".into()), origins });
    obey(
        Phase::Waiting,
        Tasks { fetch: Vec::from_iter(is_fetching.then_some((BASE, source))), ..Tasks::default() },
    );
    obey(Phase::Preparing { base: BASE }, Tasks::default()).contains(&Work::Disk(DiskWork::Check(BASE)))
}

/// A known issue. Work on one epoch is done in turn, and a fetch cannot be called off.
#[test]
#[should_panic(expected = "the start waits for the fetch")]
fn a_fetch_that_is_no_longer_wanted_holds_up_no_start() {
    assert!(checks_its_copy(false));
    assert!(checks_its_copy(true), "the start waits for the fetch");
}
