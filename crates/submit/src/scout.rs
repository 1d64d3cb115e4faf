//! What a review of the plan finds out about the machines, from its own thread.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};

use stratum_cluster::assignment::Assignment;
use stratum_cluster::net::Client;
use stratum_planner::{Findings, Hardware, Measured, Witness};
use stratum_protocol::Machine;

use crate::machines::emulated_rack;
use crate::probe::{link_rates, probe};

/// Each link's planned rate over its measured one.
pub type LinkPaces = Vec<(Machine, f64)>;

pub struct Scout {
    pub client: Arc<Client>,
    pub alive: Vec<(Machine, SocketAddr)>,
    pub running: Arc<Assignment>,
    pub windows: Receiver<Measured>,
    pub probes: Sender<LinkPaces>,
}

impl Scout {
    /// Adds to `findings` which machines have gone and come.
    pub fn survey(&self, mut findings: Findings) -> Findings {
        let (planned, is_emulated) =
            (&self.running.resources.machines, self.running.resources.host.is_some());
        findings.lost =
            planned.iter().map(|it| it.name.clone()).filter(|name| self.address_of(name).is_none()).collect();
        let joined = self.alive.iter().filter(|(name, _)| planned.iter().all(|it| it.name != name.as_str()));
        let (names, sites): (Vec<_>, Vec<_>) = joined.map(|(name, address)| (name, (*address, None))).unzip();
        let emulated = |name: &&Machine| {
            Ok(Hardware { rack: emulated_rack(&self.running.subject.job, name), ..planned[0].hardware })
        };
        let probed = if is_emulated {
            names.iter().map(emulated).collect()
        } else {
            probe(&self.client, &sites, false)
        };
        findings
            .joined
            .extend(names.iter().zip(probed).filter_map(|(name, it)| Some((name.to_string(), it.ok()?))));
        findings
    }

    fn address_of(&self, name: &str) -> Option<SocketAddr> {
        self.alive.iter().find(|(it, _)| it.as_str() == name).map(|&(_, address)| address)
    }
}

impl Witness for Scout {
    fn next_window(&mut self) -> Option<Measured> {
        self.windows.recv().ok()
    }

    fn link_rates(&mut self) -> Option<Vec<f64>> {
        let resources = &self.running.resources;
        let addresses = Option::<Vec<_>>::from_iter(
            resources.machines.iter().map(|it| Some((self.address_of(&it.name)?, it.hardware.rack))),
        );
        let addresses = addresses
            .filter(|all| resources.host.is_none() && all.iter().any(|it| !it.0.ip().is_loopback()))?;
        let rates = link_rates(&self.client, &addresses)?;
        let each = resources.machines.iter().zip(&rates);
        _ = self.probes.send(
            each.map(|(it, rate)| (it.name.as_str().into(), it.hardware.link_bytes_per_second / rate))
                .collect(),
        );
        Some(rates)
    }
}
