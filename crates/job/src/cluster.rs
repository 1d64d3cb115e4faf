//! The `[cluster]` and `[plan]` tables. Nothing here changes a bit of the result.

use std::fmt;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use stratum_base::{ByteRate, ByteSize, Rack};

/// The `[cluster]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClusterSpec {
    /// How many nodes there are in all.
    pub nodes: Option<u32>,
    /// How many machines they are spread over.
    pub machines: Option<u32>,
    /// How many equal racks emulated machines stand in. Real ones have `stratum agent --rack`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub racks: Option<u32>,
    /// The run grows to this many, if they join and it pays. Each gets as many nodes as the others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_machines: Option<u32>,
    /// The hard cap on each node's memory.
    pub memory: Option<ByteSize>,
    /// The most that a node may spill. Left out: its share of what is free.
    pub disk: Option<ByteSize>,
    /// Each machine's cores. This and the keys below are measured when left out.
    pub cores: Option<u32>,
    /// The memory that each machine has for its nodes together.
    pub machine_memory: Option<ByteSize>,
    /// One core's speed at dense float32 products.
    pub core_gflops: Option<f64>,
    /// How fast each machine's disk writes and reads.
    pub disk_rate: Option<ByteRate>,
    /// How fast each machine's network link carries data, each way.
    pub link_rate: Option<ByteRate>,
    /// What one rack can send to all others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_rate: Option<ByteRate>,
    /// How long one machine takes to get an answer from another.
    pub link_round_trip_ms: Option<f64>,
    /// The processor time that the kernel and any tunnel take to send a gigabyte and receive another.
    pub link_core_seconds_per_gb: Option<f64>,
    /// Who starts the agents.
    pub launcher: Launcher,
    /// For Ray and Slurm: a folder on each machine's own disk. Left out: one under `/var/tmp`.
    pub scratch: Option<PathBuf>,
    /// For Slurm: further options of `sbatch`, such as `--partition=long`.
    pub sbatch: Vec<String>,
    /// How many machines hold each saved epoch. Left out: two.
    pub copies: Option<u32>,
    /// Further machines that the launcher starts, which wait to take a lost one's place.
    pub spares: u32,
    /// Whether tiles that only one real machine needs are also cached on a second, so that it can be replaced
    /// with the submitter gone. Left out: yes, but for a bucket only where disks have room left.
    pub spare_tiles: Option<bool>,
    /// Whether real machines count a plan's edges between them, so that the submitter reads none. Mirrors are then chosen
    /// by degree, which sends about a fifth more. Left out: from 2^30 edges on. See `journal/planning-from-a-summary.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count_on_machines: Option<bool>,
    /// How long a stall is waited out before what causes it is replaced. Left out: the length of the last epoch,
    /// and at least 20.
    pub replace_after_seconds: Option<u64>,
    /// The `HOST:PORT` at which `stratum train` waits for agents. Left out: any port.
    pub listen: Option<String>,
    /// The network that machines train on. Left out: the one by which each reaches `stratum train`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub interface: Option<Network>,
    /// The ports that `stratum train` and the agents that it launches may listen on. Left out: any.
    pub ports: Option<Ports>,
    /// Whether nodes encrypt what they send to other machines. All other traffic always is. Left out: yes, unless
    /// the machines are emulated on one host.
    pub tls: Option<bool>,
    /// The site's own etcd, to use in place of the bundled one.
    pub etcd: Option<EtcdSpec>,
}

impl ClusterSpec {
    /// Whether nothing about the links is left to measure.
    pub fn states_its_links(&self) -> bool {
        self.link_rate.is_some()
            && self.link_round_trip_ms.is_some()
            && self.link_core_seconds_per_gb.is_some()
    }

    /// How many machines hold each saved epoch.
    pub fn copies(&self) -> u32 {
        self.copies.unwrap_or(2)
    }

    /// Whether nodes encrypt what they send to other machines.
    pub fn tls(&self) -> bool {
        self.tls.unwrap_or(self.launcher != Launcher::Local)
    }

    /// How many real machines the job runs on, without its spares.
    pub fn machine_count(&self) -> usize {
        self.machines.unwrap_or(self.copies().max(2)) as usize
    }

    /// How many it may grow to.
    pub fn most_machines(&self) -> usize {
        self.max_machines.map_or(self.machine_count(), |most| most as usize)
    }

    /// The rack of the emulated machine with this number. Spares are dealt round the racks.
    pub fn rack_of(&self, machine: usize) -> Option<Rack> {
        let (racks, machines) = (self.racks? as usize, self.machine_count());
        let rack = machine.checked_sub(machines).map_or(machine * racks / machines, |spare| spare % racks);
        format!("r{rack}").parse().ok()
    }
}

/// Who starts the agents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Launcher {
    /// `stratum train` does, emulating the machines on its own host.
    #[default]
    Local,
    /// The user or a scheduler does, with `stratum agent` on each machine.
    Manual,
    /// Ray does, on machines that `stratum train` reserves in the cluster at `RAY_ADDRESS`.
    Ray,
    /// Slurm does, in a batch job that `stratum train` submits unless it is already in one.
    Slurm,
}

impl Launcher {
    /// Whether its agents go on when `stratum train` is gone.
    pub fn outlives_the_command(self) -> bool {
        matches!(self, Self::Manual | Self::Ray)
    }
}

/// The `[cluster.etcd]` table. Its paths must be good on every machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdSpec {
    /// Such as `https://etcd-1:2379`.
    pub endpoints: Vec<String>,
    /// The authority that signed etcd's certificates, as a PEM file.
    pub ca: Option<PathBuf>,
    /// The client's certificate.
    pub cert: Option<PathBuf>,
    /// The client's private key.
    pub key: Option<PathBuf>,
    /// Whom to log in as, if etcd has authentication.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// Has that user's password, which thus stays out of the job and the run's folder.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub password_file: Option<PathBuf>,
}

/// A range of ports, written like `9000-9999`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Ports(pub RangeInclusive<u16>);

impl FromStr for Ports {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let ends = text.split_once('-').and_then(|(first, last)| first.parse().ok().zip(last.parse().ok()));
        let ends = ends.filter(|&(first, last)| 0 < first && first <= last);
        ends.map(|(first, last)| Self(first..=last))
            .ok_or(format!("\"{text}\" is no range of ports like \"9000-9999\""))
    }
}

impl TryFrom<String> for Ports {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Ports> for String {
    fn from(ports: Ports) -> Self {
        format!("{}-{}", ports.0.start(), ports.0.end())
    }
}

/// One of a host's networks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Network {
    /// By its interface, like `ib0`.
    Interface(String),
    /// By its addresses, like `10.20.0.0/16`, which serves where hosts name their interfaces differently.
    Subnet(IpNet),
}

impl Network {
    /// Whether the address `ip` of a host's `interface` is on it.
    pub fn includes(&self, interface: &str, ip: IpAddr) -> bool {
        match self {
            Self::Interface(name) => name == interface,
            Self::Subnet(subnet) => subnet.contains(&ip),
        }
    }
}

impl FromStr for Network {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_name = !text.is_empty()
            && text.chars().all(|it| it.is_ascii_graphic() && !"/,*".contains(it))
            && text.parse::<IpAddr>().is_err();
        let subnet = text.parse().ok().map(Self::Subnet);
        subnet
            .or(is_name.then(|| Self::Interface(text.into())))
            .ok_or(format!("\"{text}\" is no interface like \"ib0\", and no subnet like \"10.20.0.0/16\""))
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Interface(name) => name.fmt(f),
            Self::Subnet(subnet) => subnet.fmt(f),
        }
    }
}

impl TryFrom<String> for Network {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Network> for String {
    fn from(network: Network) -> Self {
        network.to_string()
    }
}

/// The `[plan]` table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PlanSpec {
    /// Pins the number of partitions.
    pub partitions: Option<u32>,
    /// Pins the number of stages.
    pub stages: Option<u32>,
    /// Pins how many graph layers each stage has. The first also has the encoder, the last the head.
    pub layers_per_stage: Option<Vec<usize>>,
    /// Pins the degree (in and out together) above which a vertex is split.
    pub hub_degree: Option<u64>,
    /// Pins what every layer does with its activations.
    pub stash: Option<Stash>,
    /// Pins each node's number of threads.
    pub threads: Option<u32>,
    /// Pins whether partial sums travel as differences from the layer before's.
    pub delta_coding: Option<bool>,
    /// Pins whether a rack adds up its partial sums before they leave it, and passes totals on inside it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relays: Option<bool>,
    /// Deals the tiles to partitions at random, from this seed.
    pub random_tiles: Option<u64>,
    /// Considers only grids that leave no node idle.
    pub use_all_nodes: bool,
    /// Whether a run moves to a plan that its own measurements show to be faster. Left out: yes.
    pub replan: Option<bool>,
}

/// What a layer does with the activations that its backward pass needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Stash {
    /// Holds them in memory.
    Keep,
    /// Drops them, and computes them again.
    Recompute,
    /// Writes them to disk, and reads them back.
    Spill,
    /// Leaves them in the memory of the stage before, which is idle meanwhile. It needs staleness 0.
    Park,
}

impl Stash {
    /// What a stage does if this is pinned. The first has nowhere to park.
    pub fn in_stage(self, stage: usize) -> Self {
        if (self, stage) == (Self::Park, 0) { Self::Keep } else { self }
    }
}

impl PlanSpec {
    /// The number of stages, if either key pins it.
    pub fn pinned_stages(&self) -> Option<u32> {
        self.stages.or(self.layers_per_stage.as_ref().map(|layers| layers.len() as u32))
    }
}
