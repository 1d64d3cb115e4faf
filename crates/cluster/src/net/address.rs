//! The address by which the others reach this host. Commands and agents choose it here, under every launcher.
//!
//! Nothing here sends a packet, except to look a name up.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result};
use stratum_base::{BadInput, bad_input};
use stratum_job::{ClusterSpec, Launcher, Network};
use stratum_protocol::listed;

use crate::process::host_name;

/// The best address of `HOST:PORT`: one that there is a route to and that is not loopback, and IPv4 if that leaves a choice.
pub fn resolve(address: &str) -> io::Result<SocketAddr> {
    let rank = |it: &SocketAddr| {
        (ip_towards(*it).is_err(), is_link_local(it.ip()), it.ip().is_loopback(), it.is_ipv6())
    };
    address.to_socket_addrs()?.min_by_key(rank).ok_or(ErrorKind::NotFound.into())
}

/// The address of this host from which `peer` is reached.
pub fn ip_towards(peer: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind((any_like(peer.ip()), 0))?;
    socket.connect(peer)?;
    Ok(socket.local_addr()?.ip())
}

/// The host of `HOST:PORT`, without the brackets of an IPv6 address.
pub fn host_in(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// `HOST:PORT`, with those brackets.
pub fn with_port(host: &str, port: u16) -> String {
    let host = host.trim_matches(['[', ']']);
    if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
}

/// The address of `host`, or `None` if it is a name that only this host takes for loopback, as Debian does its own.
fn shared_ip_of(host: &str) -> io::Result<Option<IpAddr>> {
    let (ip, bare) = (resolve(&with_port(host, 1))?.ip(), host.trim_matches(['[', ']']));
    let means_loopback = bare.parse::<IpAddr>().is_ok() || bare == "localhost";
    Ok(Some(ip).filter(|ip| !ip.is_loopback() || means_loopback))
}

/// This host's address: on the `interface` if one is named, or else the one that faces the first of `hosts` which shows a
/// network, or else on the host's main network.
pub fn own_ip(interface: Option<&Network>, hosts: impl IntoIterator<Item = String>) -> Result<IpAddr> {
    let facing = |host: String| {
        let ip = shared_ip_of(&host).ok().flatten().filter(|ip| !ip.is_unspecified())?;
        ip_towards((ip, 1).into()).ok().filter(|&it| !is_link_local(it))
    };
    match (interface, hosts.into_iter().find_map(facing)) {
        (None, Some(ip)) => Ok(ip),
        (interface, facing) => choose(&own_addresses()?, interface, facing),
    }
}

/// The address that `host` stands for, which the user has given as this one's. Behind NAT it is on no interface.
pub fn advertised_ip(host: &str) -> Result<IpAddr> {
    let resolved =
        shared_ip_of(host).map_err(|it| BadInput(format!("cannot resolve --advertise {host}: {it}")));
    match resolved? {
        Some(ip) if ip.is_unspecified() || ip.is_multicast() || is_link_local(ip) => {
            bad_input!("other machines cannot call {ip}; give --advertise one of this host's own addresses")
        }
        Some(ip) => Ok(ip),
        None => own_ip(None, []),
    }
}

/// What a command listens on. Unless the job gives an address, that is all of them, in both versions of IP.
pub fn listening_address(cluster: &ClusterSpec) -> Result<(IpAddr, Option<u16>)> {
    let has_ipv6 = UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok();
    let all = if has_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let listen = match (cluster.launcher, &cluster.listen) {
        (Launcher::Local, _) => return Ok((Ipv4Addr::LOCALHOST.into(), None)),
        (_, None) => return Ok((all, None)),
        (_, Some(listen)) => listen,
    };
    let unknown = |error| BadInput(format!("`cluster.listen` is no HOST:PORT here: {error}"));
    let port = resolve(listen).map_err(unknown)?.port();
    let given = shared_ip_of(host_in(listen)).map_err(unknown)?;
    Ok((given.filter(|ip| ip.is_loopback() || ip.is_unspecified()).unwrap_or(all), Some(port)))
}

/// The host by which agents are to call a command, if the job says. Its host need not have the machines' `interface`.
pub fn stated_host(cluster: &ClusterSpec) -> Option<String> {
    let named = cluster.listen.as_deref().map(host_in);
    let named = named.filter(|host| !host.parse::<IpAddr>().is_ok_and(|ip| ip.is_unspecified()));
    named.map(String::from).or_else(|| Some(own_ip(Some(cluster.interface.as_ref()?), []).ok()?.to_string()))
}

/// The `HOST:PORT` to give agents that are started by hand, for a command that is `bound` so.
pub fn public_address(cluster: &ClusterSpec, bound: SocketAddr) -> String {
    match bound.ip().is_unspecified() {
        true => with_port(&stated_host(cluster).unwrap_or_else(host_name), bound.port()),
        false => bound.to_string(),
    }
}

pub(super) fn any_like(ip: IpAddr) -> IpAddr {
    if ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// Such an address means something only together with the caller's own number for the interface.
fn is_link_local(ip: IpAddr) -> bool {
    matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local())
}

/// One of this host's addresses.
struct Own {
    interface: String,
    ip: IpAddr,
    has_default_route: bool,
}

fn own_addresses() -> Result<Vec<Own>> {
    let read = |table| std::fs::read_to_string(table).unwrap_or_default();
    let (routes, routes_of_ipv6) = (read("/proc/net/route"), read("/proc/net/ipv6_route"));
    let has_default_route = |name: &str| {
        let columns = |line| Vec::from_iter(str::split_whitespace(line));
        routes.lines().any(|it| matches!(columns(it)[..], [via, "00000000", ..] if via == name))
            || routes_of_ipv6.lines().any(|it| matches!(columns(it)[..], [_, "00", .., via] if via == name))
    };
    let all = if_addrs::get_if_addrs().context("cannot list this host's interfaces")?;
    let usable =
        all.into_iter().filter(|it| (it.is_oper_up() || it.is_loopback()) && !is_link_local(it.ip()));
    let own = |it: if_addrs::Interface| Own {
        has_default_route: has_default_route(&it.name),
        ip: it.ip(),
        interface: it.name,
    };
    Ok(usable.map(own).collect())
}

/// The best of the `own` addresses on `interface`: the one `facing` the others, or else one like it.
fn choose(own: &[Own], interface: Option<&Network>, facing: Option<IpAddr>) -> Result<IpAddr> {
    let is_wanted = |it: &&Own| interface.is_none_or(|wanted| wanted.includes(&it.interface, it.ip));
    let rank = |it: &&Own| {
        let is_unlike = it.ip.is_ipv6() != facing.is_some_and(|ip| ip.is_ipv6());
        (Some(it.ip) != facing, it.ip.is_loopback(), !it.has_default_route, is_unlike)
    };
    let Some(chosen) = own.iter().filter(is_wanted).min_by_key(rank) else {
        bad_input!(
            "{} has no working address on {}, only {}; correct `interface` in [cluster], or the agent's --interface",
            host_name(),
            interface.map_or("any interface".into(), Network::to_string),
            listed(own.iter().map(|it| format!("{} on {}", it.ip, it.interface)))
        )
    };
    Ok(chosen.ip)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_chosen_by_interface_or_subnet_or_else_by_the_default_route() {
        let own = [
            ("lo", "127.0.0.1"),
            ("docker0", "172.17.0.1"),
            ("eth0", "10.9.0.1"),
            ("ib0", "fd20::1"),
            ("ib0", "10.20.0.1"),
        ];
        let own = own.map(|(name, ip)| Own {
            interface: name.into(),
            ip: ip.parse().unwrap(),
            has_default_route: name == "eth0",
        });
        let chosen = |interface: &str, facing: &str| {
            let chosen = choose(&own, interface.parse().ok().as_ref(), facing.parse().ok());
            chosen.map_or_else(|error| error.to_string(), |ip| ip.to_string())
        };
        assert_eq!(chosen("", ""), "10.9.0.1");
        assert_eq!([chosen("ib0", ""), chosen("ib0", "10.9.0.1")], ["10.20.0.1"; 2]);
        assert_eq!([chosen("ib0", "fd09::1"), chosen("fd20::/16", "10.9.0.1")], ["fd20::1"; 2]);
        assert!(chosen("ib1", "").contains("no working address on ib1, only 127.0.0.1 on lo, "));
    }

    #[test]
    fn a_host_and_a_port_part_as_they_were_joined() {
        for host in ["head", "10.0.0.1", "fd00::1"] {
            assert_eq!(host_in(&with_port(host, 9)), host);
        }
        assert_eq!(with_port("[::1]", 9), "[::1]:9");
    }

    #[test]
    fn no_address_is_advertised_that_nobody_can_call() {
        assert!(["0.0.0.0", "::", "fe80::1", "224.0.0.1"].iter().all(|it| advertised_ip(it).is_err()));
        assert!(["127.0.0.2", "[fd00::1]"].iter().all(|it| advertised_ip(it).is_ok()));
    }
}
