//! How the processes of a shared import deal its tasks and hold their outputs, over Stratum's own wire.
//!
//! The leader deals each step's tasks, keeps a record of each finished step, and knows who holds what. A task's output stays on
//! the disk of the process that wrote it and on one other, and is read from there by range. So the dataset's folder or bucket
//! sees only the dataset, and the few small files by which [workers find the leader](meeting).
//!
//! Only the records are durable. Whoever joins says what it holds, so a leader or a worker that is started again needs no
//! other recovery. If both copies of an output are lost, the import begins anew. See `journal/import-over-the-wire.md`.

mod catalog;
mod deal;
mod disk;
mod leader;
mod links;
mod meeting;
mod member;
mod messages;
mod outputs;
mod view;
mod worker;

use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result};
use stratum_cluster::net::{Interface, advertised_ip, own_ip};
use stratum_cluster::process::host_name;
use stratum_graph::{CheckCurrent, Meeting, Network, Team};
use stratum_job::Ports;
use stratum_wire::{Credentials, Listener, is_this_host};

/// How this process reaches the others.
pub struct Wire {
    /// The network on which workers reach the leader, and so each other.
    pub interface: Option<stratum_job::Network>,
    /// Or else the name or address by which they reach it.
    pub advertise: Option<String>,
    /// The ports that it may listen on, if not all.
    pub ports: Option<Ports>,
    /// Once this is raised, nobody is waited for.
    pub interrupted: Arc<AtomicBool>,
}

impl Network for Wire {
    fn lead(&self, meeting: Meeting, records: PathBuf) -> Result<Arc<dyn Team>> {
        Ok(Arc::new(leader::start(self, meeting, records)?))
    }

    fn join(&self, meeting: Meeting, check_current: CheckCurrent) -> Result<Arc<dyn Team>> {
        Ok(Arc::new(worker::start(self, meeting, check_current)?))
    }
}

impl Wire {
    /// The addresses at which a leader on this host may be called. A cluster's login host often has its default route on
    /// another network than its name.
    fn own_addresses(&self) -> Result<Vec<IpAddr>> {
        if let Some(host) = &self.advertise {
            return Ok(vec![advertised_ip(host)?]);
        }
        let main = own_ip(self.interface.as_ref(), [])?;
        let named = self.interface.is_none().then(|| advertised_ip(&host_name()).ok()).flatten();
        let is_another = |&ip: &IpAddr| {
            ip != main && !ip.is_loopback() && ip.is_ipv4() == main.is_ipv4() && is_this_host(ip)
        };
        Ok(named.filter(is_another).into_iter().chain([main]).collect())
    }

    /// Listens on loopback if the `leader` is there, and else on every address of its family.
    fn listen(&self, leader: IpAddr, credentials: &Credentials) -> Result<Listener> {
        let interface = Interface { ip: leader, ports: self.ports.clone() };
        let listener = interface.listen(None).and_then(|it| Listener::on(it, credentials.clone()));
        listener.context("cannot listen for the import's other processes")
    }
}
