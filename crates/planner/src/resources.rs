//! The machines that a job may use: what was measured, overruled by what the job file states.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::{ByteSize, Rack, Room, ThirdHolders};
use stratum_job::{ClusterSpec, Job, PlanSpec};

use crate::cache::Cache;
use crate::disks::Disk;

/// The most nodes offered on a machine when the job gives their cap but not their number.
const MOST_DEFAULT_NODES_A_MACHINE: u64 = 16;

/// What a computer has, and how fast it is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hardware {
    /// Cores that its nodes share.
    pub cores: u32,
    /// Memory that its nodes' budgets must fit together.
    pub memory_bytes: u64,
    /// Disk that its tiles, its checkpoints and its nodes' spills must fit together.
    pub disk_bytes: u64,
    /// Which disk that is, if others may share it.
    #[serde(default)]
    pub disk: Option<Disk>,
    /// One core's operations a second in dense float32 products, at its best.
    pub core_flops: f64,
    /// How long a virtual machine's host has withheld its cores, for each second that they have worked.
    #[serde(default)]
    pub steal: f64,
    /// The disk's rate of writing, and of reading.
    pub disk_bytes_per_second: f64,
    /// The network link's rate, each way.
    pub link_bytes_per_second: f64,
    /// How long another machine takes to answer.
    #[serde(default)]
    pub round_trip_seconds: f64,
    /// What the kernel and any tunnel take of the cores to send a byte and receive another.
    #[serde(default)]
    pub link_core_seconds_per_byte: f64,
    /// The rack that it stands in. Machines that name none count as one more rack.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<Rack>,
    /// What that rack can send to all others, if that is known to limit it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uplink_bytes_per_second: Option<f64>,
}

impl Hardware {
    /// Like cores, or like disks, measure up to this factor away from their median.
    pub(crate) const SPEED_NOISE: f64 = 1.15;
    /// The same for links.
    pub(crate) const LINK_NOISE: f64 = 1.4;

    /// All its cores' operations a second.
    pub(crate) fn flops(&self) -> f64 {
        f64::from(self.cores) * self.core_flops
    }

    /// The same with this disk.
    pub fn on(self, disk: Disk) -> Self {
        Self { disk_bytes: disk.offered_bytes(), disk: Some(disk), ..self }
    }

    /// The same with what the job file states.
    pub fn overruled_by(self, stated: &ClusterSpec) -> Self {
        Self {
            cores: stated.cores.unwrap_or(self.cores),
            memory_bytes: stated.machine_memory.map_or(self.memory_bytes, |size| size.0),
            disk_bytes: self.disk_bytes,
            disk: self.disk,
            core_flops: stated.core_gflops.map_or(self.core_flops, |gflops| gflops * 1e9),
            steal: stated.core_gflops.map_or(self.steal, |_| 0.0),
            disk_bytes_per_second: stated.disk_rate.map_or(self.disk_bytes_per_second, |rate| rate.0),
            link_bytes_per_second: stated.link_rate.map_or(self.link_bytes_per_second, |rate| rate.0),
            round_trip_seconds: stated.link_round_trip_ms.map_or(self.round_trip_seconds, |ms| ms / 1e3),
            link_core_seconds_per_byte: stated
                .link_core_seconds_per_gb
                .map_or(self.link_core_seconds_per_byte, |it| it / 1e9),
            rack: self.rack,
            uplink_bytes_per_second: stated.uplink_rate.map(|rate| rate.0).or(self.uplink_bytes_per_second),
        }
    }
}

/// A machine that may run nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// Its name in plans and events.
    pub name: String,
    /// The most nodes that it may run.
    pub nodes: u32,
    /// What its nodes share.
    pub hardware: Hardware,
}

/// Everything that a plan may use.
///
/// To replan onto the survivors of a loss, remove the lost machine from `machines` and plan again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resources {
    /// The machines. A plan may leave some of them without nodes.
    pub machines: Vec<Machine>,
    /// The hard cap on each node's memory.
    pub cap_bytes: u64,
    /// The most that one node may spill, if the job limits it.
    pub spill_bytes: Option<u64>,
    /// What each machine keeps of the dataset.
    #[serde(default)]
    pub cache: Cache,
    /// For emulated machines: the one computer whose cores, memory and disk they all share.
    pub host: Option<Hardware>,
    /// For other machines: the disk of the run's folder, if it is known.
    #[serde(default)]
    pub run_disk: Option<Disk>,
    /// Whether a plan must have room for every kept epoch's third holder. A run of an earlier release has as many as fit.
    #[serde(default)]
    pub needs_third_holders: bool,
}

impl Resources {
    /// The job's machines, emulated on this host and named `m0`, `m1` and so on. They share the run's disk.
    pub fn local(job: &Job, run_disk: Disk) -> Result<Self> {
        let mut local = Self::emulated(job, Hardware::probe(&job.run)?.on(run_disk));
        if let Some((limit_bytes, name)) = stratum_base::memory_limits().min() {
            if let Some(cap) = job.cluster.memory.filter(|cap| cap.0 > limit_bytes) {
                let limit = ByteSize(limit_bytes);
                let reason = format!(
                    "a node may use {cap}, and `{name}` allows {limit}. Raise that, or lower `memory`"
                );
                return Err(stratum_base::Refused(reason).into());
            }
            local.cap_bytes = local.cap_bytes.min(limit_bytes);
        }
        Ok(local)
    }

    /// The job's machines, emulated on `host`.
    pub fn emulated(job: &Job, host: Hardware) -> Self {
        // Emulated machines talk over loopback, which costs processor time only.
        let machine = Hardware {
            link_bytes_per_second: f64::MAX,
            round_trip_seconds: 0.0,
            link_core_seconds_per_byte: 0.0,
            steal: 0.0,
            ..host
        };
        let shared = Hardware {
            cores: host.cores,
            memory_bytes: host.memory_bytes,
            ..host.overruled_by(&job.cluster)
        };
        let machines = numbered(&job.cluster, machine);
        let memories = vec![host.memory_bytes / machines.len().max(1) as u64; machines.len()];
        let dealt = Self::deal_nodes(job, machines, &memories);
        let cap_bytes =
            job.cluster.memory.map_or(host.memory_bytes / u64::from(dealt.nodes().max(1)), |cap| cap.0);
        let cache = if job.can_read_in_place() { Cache::Nothing } else { Cache::of(job) };
        Self { host: Some(shared), cap_bytes, cache, ..dealt }
    }

    /// The job's number of separate machines, each like `hardware` except where the job says otherwise.
    pub fn alike(job: &Job, hardware: Hardware) -> Self {
        Self::separate(job, numbered(&job.cluster, hardware))
    }

    /// The same for machines that do not exist yet: they have room for their tiles, and for whatever the job
    /// allows a node.
    pub fn imagined(job: &Job, hardware: Hardware) -> Self {
        let unless_capped = |cap: Option<ByteSize>, bytes| if cap.is_some() { u64::MAX } else { bytes };
        let memory_bytes = unless_capped(job.cluster.nodes.and(job.cluster.memory), hardware.memory_bytes);
        let disk_bytes = unless_capped(job.cluster.disk, hardware.disk_bytes);
        Self { cache: Cache::Nothing, ..Self::alike(job, Hardware { memory_bytes, disk_bytes, ..hardware }) }
    }

    /// Separate machines, each with its name and its own probe. The job's nodes are dealt to them evenly.
    pub fn separate(job: &Job, mut probed: Vec<(String, Hardware)>) -> Self {
        steady(probed.iter_mut().map(|(_, it)| &mut it.core_flops), Hardware::SPEED_NOISE);
        steady(probed.iter_mut().map(|(_, it)| &mut it.link_bytes_per_second), Hardware::LINK_NOISE);
        // These belong to the network, and a machine's own figures are mostly noise.
        let round_trip_seconds = crate::median(probed.iter().map(|(_, it)| it.round_trip_seconds));
        let link_core_seconds_per_byte =
            crate::median(probed.iter().map(|(_, it)| it.link_core_seconds_per_byte));
        for (_, it) in &mut probed {
            *it = Hardware { round_trip_seconds, link_core_seconds_per_byte, ..*it };
        }
        let memories =
            Vec::from_iter(probed.iter().map(|(_, it)| it.overruled_by(&job.cluster).memory_bytes));
        Self { cache: Cache::of(job), ..Self::deal_nodes(job, probed, &memories) }
    }

    /// What there would be if the job file were changed to `job`. Added machines are like the first.
    pub(crate) fn restated(&self, job: &Job) -> Self {
        let needs_third_holders = self.needs_third_holders;
        if let Some(host) = self.host {
            return Self { needs_third_holders, ..Self::emulated(job, host) };
        }
        let count = job.cluster.machines.map_or(self.machines.len(), |count| count as usize);
        let added = (self.machines[0].name.clone(), Hardware { disk: None, ..self.machines[0].hardware });
        let machines = self.machines.iter().map(|machine| (machine.name.clone(), machine.hardware));
        let separate = Self::separate(job, machines.chain(std::iter::repeat(added)).take(count).collect());
        let cache = if self.cache == Cache::Nothing { Cache::Nothing } else { separate.cache };
        Self { cache, run_disk: self.run_disk, needs_third_holders, ..separate }
    }

    pub(crate) fn least_third_holders(&self) -> ThirdHolders {
        if self.needs_third_holders { ThirdHolders::Kept } else { ThirdHolders::Unspread }
    }

    /// What the machine at `index` has for itself. Those that share a disk each get a part of it.
    pub fn room_of(&self, index: usize) -> Room {
        let Hardware { memory_bytes, disk_bytes, disk, .. } = self.machines[index].hardware;
        let disks = self.machines.iter().map(|it| it.hardware.disk).chain([self.run_disk]).flatten();
        let sharers = disks.filter(|other| disk.is_some_and(|own| own.id == other.id)).count();
        Room { memory_bytes, disk_bytes: disk_bytes / sharers.max(1) as u64 }
    }

    /// How many nodes there may be in all.
    pub fn nodes(&self) -> u32 {
        self.machines.iter().map(|machine| machine.nodes).sum()
    }

    /// Fills in whichever of the number of nodes and their cap is missing, from each machine's memory.
    fn deal_nodes(job: &Job, probed: Vec<(String, Hardware)>, memories: &[u64]) -> Self {
        let (cluster, count) = (&job.cluster, probed.len().max(1) as u32);
        let room = |memory: &u64| {
            cluster.memory.map_or(1, |cap| memory / cap.0.max(1)).clamp(1, MOST_DEFAULT_NODES_A_MACHINE)
                as u32
        };
        let all_room = memories.iter().map(room).sum();
        let nodes = cluster.nodes.unwrap_or_else(|| default_nodes(&job.plan, all_room));
        let machine = |((index, (name, hardware)), memory): ((u32, (String, Hardware)), &u64)| Machine {
            name,
            nodes: if cluster.nodes.is_none() && nodes == all_room {
                room(memory)
            } else {
                nodes / count + u32::from(index < nodes % count)
            },
            hardware: hardware.overruled_by(cluster),
        };
        let machines = Vec::from_iter((0..).zip(probed).zip(memories).map(machine));
        // A plan holds each node to its own machine's memory as well.
        let roomiest = memories.iter().max().unwrap_or(&0) / u64::from(nodes.div_ceil(count).max(1));
        Self {
            machines,
            cap_bytes: cluster.memory.map_or(roomiest, |cap| cap.0),
            spill_bytes: cluster.disk.map(|size| size.0),
            cache: Cache::Nothing,
            host: None,
            run_disk: None,
            needs_third_holders: true,
        }
    }
}

/// Takes rates within a factor of `noise` of their median to be alike, and gives them all their lower quartile.
/// A plan waits for its slowest machine, but among many the lowest rate is only the unluckiest measurement.
pub(crate) fn steady<'a>(rates: impl Iterator<Item = &'a mut f64>, noise: f64) {
    let mut rates = Vec::from_iter(rates);
    let usual = crate::median(rates.iter().map(|rate| **rate));
    rates.retain(|rate| (usual / noise..usual * noise).contains(*rate));
    rates.sort_by(|a, b| a.total_cmp(b));
    if let Some(&&mut quartile) = rates.get(rates.len() / 4) {
        rates.into_iter().for_each(|rate| *rate = quartile);
    }
}

fn numbered(cluster: &ClusterSpec, hardware: Hardware) -> Vec<(String, Hardware)> {
    let machine = |index| (format!("m{index}"), Hardware { rack: cluster.rack_of(index), ..hardware });
    (0..cluster.machine_count()).map(machine).collect()
}

/// Exactly the pinned grid, or else `unpinned` nodes unless what is pinned needs more.
fn default_nodes(pins: &PlanSpec, unpinned: u32) -> u32 {
    match (pins.partitions, pins.pinned_stages()) {
        (Some(partitions), Some(stages)) => partitions.saturating_mul(stages),
        (partitions, stages) => unpinned.max(partitions.or(stages).unwrap_or(1)),
    }
}
