//! A machine that is fetching shards from a host which has vanished, when the nodes are to start again.

use stratum_base::timeouts::SILENCE;
use stratum_protocol::agent::{DiskEvent, DiskWork, Work};
use stratum_protocol::store::Contents;
use stratum_protocol::*;

const BASE: Epoch = 3;

fn share(shard: usize) -> Share {
    Share { layout: Layout { shards: 2, crc32: 0 }, shards: [shard].into() }
}

fn obey(agent: &mut Agent, phase: Phase, tasks: Tasks) -> Vec<Work> {
    let (to, run) = (Some(("a".into(), 1)), RunState { phase, ..RunState::default() }.into());
    agent.obey(Time::ZERO, Directive { to, assignment: AssignmentId(1), run, tasks, ..Directive::default() });
    agent.decide(Time::ZERO)
}

/// It has one shard of the base, which it must read through before its nodes start.
#[test]
fn a_fetch_that_is_no_longer_wanted_holds_up_no_start() {
    let (copies, shares) = ([(BASE, "w".into())].into(), [(BASE, share(0))].into());
    let mut agent = Agent::new(Time::ZERO, "a".into(), 1, Contents { copies, shares, ..Contents::default() });
    agent.follow(Time::ZERO, RunSpec { id: AssignmentId(1), ..RunSpec::default() });
    let origins = vec![(1, Origin::Copies(vec!["vanished".into()]))];
    let source = Source::Spread(Spread { share: share(1), weights_sha256: Some("w".into()), origins });
    obey(&mut agent, Phase::Waiting, Tasks { fetch: vec![(BASE, source.clone())], ..Tasks::default() });
    assert_eq!(agent.sources(Time::ZERO), Some(["vanished".into()].into()));

    let gather = Some((BASE, [vec!["a".into()], vec!["b".into()]].into()));
    obey(&mut agent, Phase::Preparing { base: BASE }, Tasks { gather, ..Tasks::default() });
    assert_eq!(agent.sources(Time::ZERO), Some(["a", "b"].map(Machine::from).into()));
    assert_eq!(agent.sources(SILENCE), None, "a coordinator that is lost calls nothing off");

    agent.on_disk(Time::ZERO, DiskEvent::Unavailable(DiskWork::Fetch(BASE, source, 0), "given up".into()));
    assert!(agent.decide(Time::ZERO).contains(&Work::Disk(DiskWork::Check(BASE))));
}
