//! Tests the agent's own loop, store and client on a fetch from a holder that has vanished.

use std::net::{Ipv4Addr, TcpListener};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::Result;
use stratum_base::timeouts::{HEARTBEAT, LATE, STALL_DEADLINE};
use stratum_cluster::net::Contact;
use stratum_cluster::process::gather;
use stratum_protocol::agent::{DiskEvent, DiskWork};
use stratum_protocol::store::{Checksum, Manifest};
use stratum_protocol::*;
use stratum_wire::Credentials;

use crate::start::settle;
use crate::{Input, Loop, Options};

const BASE: Epoch = 3;
const LAYOUT: Layout = Layout { shards: 2, crc32: 0 };

/// The protocol's time stands still, so that nothing but its orders can end a wait.
const NOW: Time = Time::ZERO;

/// Obeys an order, and returns how the next fetch or check ends, if one does within the `span`.
fn obey(
    (state, inputs): &mut (Loop, mpsc::Receiver<Input>),
    (phase, tasks): (Phase, Tasks),
    span: Duration,
) -> Result<Option<DiskEvent>> {
    let to = Some((state.context.name.clone(), state.context.contact.started));
    let (run, began) = (RunState { phase, ..RunState::default() }.into(), Instant::now());
    state.agent.obey(NOW, Directive { to, assignment: AssignmentId(1), run, tasks, ..Directive::default() });
    let mut outcome = None;
    while outcome.is_none() && began.elapsed() < span {
        state.turn(NOW, Duration::ZERO)?;
        for input in gather(inputs) {
            if let Input::Disk(event @ (DiskEvent::Unavailable(..) | DiskEvent::Checked(_))) = &input {
                outcome = Some(event.clone());
            }
            state.take(NOW, input);
        }
    }
    Ok(outcome)
}

/// The machine has one shard of the base, which it must read through before its nodes start.
#[test]
fn a_fetch_that_is_no_longer_wanted_holds_up_no_start() -> Result<()> {
    let (folder, mute) = (tempfile::tempdir()?, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
    let (credentials, dir) = (folder.path().join("credentials"), folder.path().join("a"));
    Credentials::create(&credentials)?;
    let (address, (input, inputs)) = (mute.local_addr()?, mpsc::channel());
    let (join, name) = (address.to_string(), Some("a".into()));
    let options = Options { join, credentials, dir, name, emulated: true, ..Options::default() };
    let (context, _listener, port) = settle(options, input.clone(), 0)?;
    let context = Arc::new(context);
    context.update_roster(|roster| roster.meet(&"vanished".into(), Contact::new(address)));
    let own = Manifest { epoch: BASE, weights_sha256: "w".into(), ..Manifest::default() }
        .with_shards(LAYOUT, [(0, Checksum::of(b"rows"))].into());
    context.store.receive(BASE, 0, b"rows")?;
    context.store.keep(&own)?;
    let mut machine = (Loop::new(NOW, &context, port, &input), inputs);
    machine.0.agent.follow(NOW, RunSpec { id: AssignmentId(1), ..RunSpec::default() });

    let (share, origins) =
        (Share { layout: LAYOUT, shards: [1].into() }, vec![(1, Origin::Copies(vec!["vanished".into()]))]);
    let source = Source::Spread(Spread { share, weights_sha256: Some("w".into()), origins });
    let repair = (Phase::Waiting, Tasks { fetch: vec![(BASE, source.clone())], ..Tasks::default() });
    let began = Instant::now();
    assert_eq!(obey(&mut machine, repair, LATE + 2 * HEARTBEAT)?, None, "a holder that is named is given up");

    // Left alone, the fetch would last for two whole deadlines.
    let start = || (Phase::Preparing { base: BASE }, Tasks::default());
    let given_up = obey(&mut machine, start(), STALL_DEADLINE.saturating_sub(began.elapsed()))?;
    let is_given_up = matches!(given_up, Some(DiskEvent::Unavailable(DiskWork::Fetch(BASE, ..), _)));
    assert!(is_given_up, "the start waits for the fetch");
    assert_eq!(obey(&mut machine, start(), STALL_DEADLINE)?, Some(DiskEvent::Checked(own)));
    Ok(())
}
