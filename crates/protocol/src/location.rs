//! Which machines and disks are really one, whatever they are called.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Where a machine and its disk are. Copies that share a host or a file server are lost together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Location {
    /// Identifies the running kernel.
    pub kernel: u64,
    /// Identifies the network namespace in it.
    pub network: u64,
    /// Identifies the file server, if the machine's folder is on one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub server: Option<u64>,
    /// Identifies the name under which that is mounted, which may stand for several addresses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub server_name: Option<u64>,
}

impl Location {
    /// Gives one `server` to all that are linked by an address or by a name. The names go, so they set none apart.
    pub fn join_servers<'a>(locations: impl IntoIterator<Item = &'a mut Self>) {
        let mut served = Vec::from_iter(locations.into_iter().filter(|it| it.server_name.is_some()));
        let mut first_named = BTreeMap::new();
        for at in 0..served.len() {
            let first = *first_named.entry(served[at].server_name).or_insert(at);
            let (own, joint) = (served[at].server, served[first].server);
            if own != joint {
                served.iter_mut().filter(|it| it.server == own).for_each(|it| it.server = joint);
            }
        }
        served.into_iter().for_each(|it| it.server_name = None);
    }

    /// Whether there are several, and all share a host or a file server. Containers share their host.
    pub fn are_lost_together(mut locations: Vec<Self>) -> bool {
        Self::join_servers(&mut locations);
        let [first, _, ..] = locations[..] else { return false };
        locations.iter().all(|it| it.kernel == first.kernel)
            || locations.iter().all(|it| it.server.is_some() && it.server == first.server)
    }
}

#[test]
fn containers_and_a_servers_several_addresses_hide_no_shared_disk() {
    let on = |kernel, network| Location { kernel, network, server: None, server_name: None };
    let served =
        |kernel, address, name| Location { server: Some(address), server_name: Some(name), ..on(kernel, 0) };
    assert!(Location::are_lost_together(vec![on(1, 1), on(1, 2)]));
    assert!(Location::are_lost_together(vec![served(1, 10, 7), served(2, 11, 8), served(3, 11, 7)]));
    assert!(!Location::are_lost_together(vec![served(1, 10, 7), served(2, 11, 8)]));
    assert!(!Location::are_lost_together(vec![on(1, 1), on(2, 1)]));
    assert!(!Location::are_lost_together(vec![on(1, 1)]));
}
