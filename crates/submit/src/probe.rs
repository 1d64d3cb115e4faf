//! Asks real machines to measure themselves.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;

use serde::de::DeserializeOwned;
use stratum_base::Rack;
use stratum_cluster::net::{Client, Query};
use stratum_planner::Hardware;

/// A link is measured with this many streams, since one alone may get half of its rate.
const LINK_STREAMS: usize = 8;

/// An uplink that carries this share of what its machines' links do is not taken to limit them. Nor is a link with this share of the usual rate.
const WIDE_ENOUGH: f64 = 0.8;

const MOST_CONFIRMATIONS: usize = 3;

/// An agent's address, and its rack.
pub type Site = (SocketAddr, Option<Rack>);

/// The hardware of these agents, with their `links` if those are wanted.
pub fn probe(client: &Client, sites: &[Site], links: bool) -> Vec<io::Result<Hardware>> {
    let query = |index| Query::Hardware(if links { nearest(sites, index) } else { Vec::new() });
    let mut probed = ask_all::<Hardware>(client, sites, query);
    let rates = probed.iter().map(|it| it.as_ref().ok().filter(|_| links).map(|it| it.link_bytes_per_second));
    if let Some(rates) = Option::from_iter(rates) {
        let confirmed = confirmed(sites, rates, |streams| link_rates_with(client, sites, streams));
        probed.iter_mut().flatten().zip(confirmed).for_each(|(it, rate)| it.link_bytes_per_second = rate);
    }
    probed
}

/// The rates of their links alone, while a run uses them.
pub fn link_rates(client: &Client, sites: &[Site]) -> Option<Vec<f64>> {
    let rates = Option::from_iter(link_rates_with(client, sites, &|index| nearest(sites, index)))?;
    Some(confirmed(sites, rates, |streams| link_rates_with(client, sites, streams)))
}

/// Whom the agent at each index pulls from.
type Streams<'a> = &'a dyn Fn(usize) -> Vec<SocketAddr>;

fn link_rates_with(client: &Client, sites: &[Site], streams: Streams) -> Vec<Option<f64>> {
    let rates = ask_all(client, sites, |index| Query::LinkRate(streams(index)));
    rates.into_iter().map(Result::unwrap_or_default).collect()
}

/// All pull from their own rack's at once, or else from any.
fn nearest(sites: &[Site], index: usize) -> Vec<SocketAddr> {
    let (inside, outside) = others(sites, index);
    if inside.is_empty() { outside } else { inside }.into_iter().cycle().take(LINK_STREAMS).collect()
}

/// TCP shares full links unevenly, so a sound one often seems slow. Those that do are measured again with only their own streams.
fn confirmed(sites: &[Site], mut rates: Vec<f64>, measure: impl Fn(Streams) -> Vec<Option<f64>>) -> Vec<f64> {
    let mut sorted = rates.clone();
    sorted.sort_by(f64::total_cmp);
    let (usual, mut earlier) = (sorted.get(sorted.len() * 3 / 4).copied().unwrap_or(0.0), Vec::new());
    for _ in 0..MOST_CONFIRMATIONS {
        let suspects = sites.iter().zip(&rates).filter(|&(_, &rate)| rate < WIDE_ENOUGH * usual);
        let suspects = Vec::from_iter(suspects.map(|(site, _)| site.0));
        if suspects.is_empty() || suspects == earlier {
            break;
        }
        let again = measure(&|index| {
            let is_wanted = |peer: &SocketAddr| suspects.contains(peer) || suspects.contains(&sites[index].0);
            nearest(sites, index).into_iter().filter(is_wanted).collect()
        });
        rates
            .iter_mut()
            .zip(again)
            .for_each(|(rate, again)| *rate = rate.max(usual.min(again.unwrap_or(0.0))));
        earlier = suspects;
    }
    rates
}

/// Adds the uplinks to what has been `probed`. All pull from other racks at once, and each rack's rates are added up.
pub fn probe_uplinks(client: &Client, sites: &[Site], probed: &mut [io::Result<Hardware>]) {
    if sites.iter().all(|site| site.1 == sites[0].1) {
        return;
    }
    let inflows = ask_all(client, sites, |index| Query::Inflow(spread_outside(sites, index)));
    // A machine that fails counts as neither, and leaves the uplink to the others.
    let mut racks = BTreeMap::<_, [f64; 2]>::new();
    for (hardware, inflow) in probed.iter().zip(inflows) {
        if let (Ok(hardware), Ok::<f64, _>(inflow)) = (hardware, inflow) {
            let [uplink, links] = racks.entry(hardware.rack).or_default();
            (*uplink, *links) = (*uplink + inflow, *links + hardware.link_bytes_per_second);
        }
    }
    racks.retain(|_, [uplink, links]| 0.0 < *uplink && *uplink < WIDE_ENOUGH * *links);
    for hardware in probed.iter_mut().flatten() {
        hardware.uplink_bytes_per_second = racks.get(&hardware.rack).map(|&[uplink, _]| uplink);
    }
}

/// The other agents in one's rack, and those outside it, each round the ring from it.
fn others(sites: &[Site], index: usize) -> (Vec<SocketAddr>, Vec<SocketAddr>) {
    let ring = (1..sites.len()).map(|shift| sites[(index + shift) % sites.len()]);
    let those =
        |inside| ring.clone().filter(|it| (it.1 == sites[index].1) == inside).map(|it| it.0).collect();
    (those(true), those(false))
}

/// Some of the latter, such that a rack's machines together pull evenly from all.
fn spread_outside(sites: &[Site], index: usize) -> Vec<SocketAddr> {
    let outside = Vec::from_iter(sites.iter().filter(|it| it.1 != sites[index].1));
    let place = sites[..index].iter().filter(|it| it.1 == sites[index].1).count();
    let size = sites.len() - outside.len();
    let stream = |stream: usize| outside[(stream * size + place) * outside.len() / (LINK_STREAMS * size)].0;
    (0..LINK_STREAMS).map(stream).collect()
}

fn ask_all<T: DeserializeOwned + Send>(
    client: &Client,
    sites: &[Site],
    query: impl Fn(usize) -> Query,
) -> Vec<io::Result<T>> {
    std::thread::scope(|scope| {
        let probes = Vec::from_iter((0..sites.len()).map(|index| {
            let query = query(index);
            scope.spawn(move || client.json(sites[index].0, &query))
        }));
        probes.into_iter().map(|probe| probe.join().expect("a probe does not panic")).collect()
    })
}

#[test]
fn a_link_is_slow_only_if_it_still_is_with_the_others_streams_stopped() {
    let sites = Vec::from_iter((0..8).map(|at| (SocketAddr::from(([127, 0, 0, 1], at)), None)));
    let measure = |streams: Streams| {
        assert!(streams(3).iter().all(|peer| [1, 6].contains(&peer.port())));
        Vec::from_iter((0..8).map(|at| Some(if at == 1 { 30.0 } else { 8.0 })))
    };
    let first = vec![24.0, 11.0, 24.0, 21.0, 24.0, 24.0, 8.0, 24.0];
    assert_eq!(confirmed(&sites, first, measure), [24.0, 24.0, 24.0, 21.0, 24.0, 24.0, 8.0, 24.0]);
}

#[test]
fn uplinks_are_loaded_evenly_however_the_machines_are_named() {
    let site =
        |at: u16| (SocketAddr::from(([127, 0, 0, 1], at)), format!("r{}", at * 5 % 12 / 4).parse().ok());
    let (sites, mut streams) = (Vec::from_iter((0..12).map(site)), [0; 12]);
    for (index, address) in
        (0..12).flat_map(|index| spread_outside(&sites, index).into_iter().map(move |it| (index, it)))
    {
        assert_ne!(sites[usize::from(address.port())].1, sites[index].1);
        streams[usize::from(address.port())] += 1;
    }
    assert_eq!(streams, [LINK_STREAMS; 12]);
}
