//! Asks real machines to measure themselves.

use std::io;
use std::net::SocketAddr;

use stratum_cluster::net::{Client, Query};
use stratum_planner::Hardware;

/// A link is measured with this many streams, since one alone may get half of its rate.
const LINK_STREAMS: usize = 8;

/// The hardware of the agents at these addresses. If `links` are wanted, all pull from each other at once.
pub fn probe(client: &Client, addresses: &[SocketAddr], links: bool) -> Vec<io::Result<Hardware>> {
    let count = addresses.len();
    let measure = |index: usize| {
        let others = (1..count).map(|shift| addresses[(index + shift) % count]).cycle();
        client.json(
            addresses[index],
            &Query::Hardware(others.take(if links { LINK_STREAMS } else { 0 }).collect()),
        )
    };
    std::thread::scope(|scope| {
        let probes = Vec::from_iter((0..count).map(|index| scope.spawn(move || measure(index))));
        probes.into_iter().map(|probe| probe.join().expect("a probe does not panic")).collect()
    })
}
