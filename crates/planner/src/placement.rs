//! Puts the cells of a grid on machines, and sums up what they then have to share.

use crate::cache::Footprint;
use crate::resources::{Hardware, Machine, Resources};

/// The share of a link's rate that training reaches: every exchange waits for its last connection.
/// `journal/all-to-all.md` has the measurements.
const LINK_SHARE: f64 = 0.8;

/// What the nodes on one machine have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Together {
    /// A partition's stages: hand-offs stay on the machine, and whichever stage is active has its cores.
    Partition,
    /// A stage's partitions: exchanges stay on the machine.
    Stage,
}

/// Seconds that the slowest machine takes for each unit of work that every node is given.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Slowness {
    /// For each floating-point operation.
    pub flop: f64,
    /// For each byte written to disk or read.
    pub disk_byte: f64,
    /// For each byte sent to the stage's other partitions.
    pub exchanged_byte: f64,
    /// For each byte handed to another stage.
    pub handed_byte: f64,
}

/// A grid on machines.
#[derive(Debug)]
pub(crate) struct Placement {
    pub together: Together,
    /// The position of each node's machine.
    pub machine_of: Vec<u32>,
    /// The memory and the disk that every node can count on.
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// The first machine that has no room for its tiles.
    pub overfull: Option<Overfull>,
    /// The slowest core's operations a second.
    pub core_flops: f64,
    /// The cores for each node, if one stage works and if all do.
    pub cores_alone: f64,
    pub cores_at_once: f64,
    /// The most nodes that share a computer, if one stage works and if all do.
    pub sharers_alone: f64,
    pub sharers_at_once: f64,
    /// If one stage works, and if all do.
    pub alone: Slowness,
    pub at_once: Slowness,
    /// How many machines have nodes.
    pub machines: u32,
    /// The most nodes on a machine, over the mean of the machines in use.
    pub crowding: f64,
}

/// A machine whose disk cannot hold its tiles.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Overfull {
    pub cached_bytes: u64,
    pub disk_bytes: u64,
}

/// How much of a machine, or of the host of emulated ones, a set of nodes claims.
#[derive(Clone, Copy, Default)]
struct Claim {
    nodes: f64,
    /// In nodes, each counted by the share of its exchange that leaves the machine.
    exchanging: f64,
    /// In nodes, each counted by the share of its hand-offs that leave the machine.
    handing: f64,
}

impl Claim {
    fn join(self, other: Self, each: fn(f64, f64) -> f64) -> Self {
        Self {
            nodes: each(self.nodes, other.nodes),
            exchanging: each(self.exchanging, other.exchanging),
            handing: each(self.handing, other.handing),
        }
    }
}

fn add(a: f64, b: f64) -> f64 {
    a + b
}

impl Placement {
    /// The good ways to place a grid that has no more cells than there are nodes.
    pub fn all(resources: &Resources, footprint: Footprint, partitions: u32, stages: u32) -> Vec<Self> {
        let mut placements: Vec<Self> = Vec::new();
        let cells = partitions * stages;
        let room = |most: u32| resources.machines.iter().map(|machine| machine.nodes.min(most)).sum::<u32>();
        let even = (1..=cells).find(|&most| room(most) >= cells).unwrap_or(cells);
        for (together, group) in [(Together::Partition, stages), (Together::Stage, partitions)] {
            for most in [even, even.next_multiple_of(group)] {
                let machine_of = fill(resources, partitions, stages, together, most);
                let new = Self::new(resources, footprint, stages as usize, together, machine_of);
                if !placements.iter().any(|known| known.is_as_good_as(&new)) {
                    placements.push(new);
                }
            }
        }
        placements
    }

    fn new(
        resources: &Resources,
        footprint: Footprint,
        stages: usize,
        together: Together,
        machine_of: Vec<u32>,
    ) -> Self {
        let claims = claims(resources.machines.len(), stages, &machine_of);
        let cached = footprint.by_machine(resources, stages, &machine_of);
        let mut placement = Self {
            together,
            memory_bytes: resources.cap_bytes,
            disk_bytes: resources.spill_bytes.unwrap_or(u64::MAX),
            overfull: None,
            core_flops: f64::MAX,
            cores_alone: f64::MAX,
            cores_at_once: f64::MAX,
            sharers_alone: 0.0,
            sharers_at_once: 0.0,
            alone: Slowness::default(),
            at_once: Slowness::default(),
            machines: 0,
            crowding: 0.0,
            machine_of,
        };
        let mut fullest = 0.0f64;
        for ((machine, by_stage), cached) in resources.machines.iter().zip(&claims).zip(cached) {
            let over_stages = |each| by_stage.iter().fold(Claim::default(), |all, &one| all.join(one, each));
            let (alone, at_once) = (over_stages(f64::max), over_stages(add));
            if at_once.nodes > 0.0 {
                let disk_bytes = placement.cache(cached, machine.hardware.disk_bytes);
                placement.share(&Hardware { disk_bytes, ..machine.hardware }, alone, at_once);
                placement.machines += 1;
                fullest = fullest.max(at_once.nodes);
            }
        }
        let cells = placement.machine_of.len() as f64;
        if let Some(host) = &resources.host {
            let claim = |nodes| Claim { nodes, ..Claim::default() };
            placement.share(host, claim(cells / stages as f64), claim(cells));
        }
        Self { crowding: fullest * f64::from(placement.machines) / cells, ..placement }
    }

    /// The cores for each node at work, if `stages` work at once.
    pub fn cores_for_each(&self, stages: f64) -> f64 {
        (self.cores_alone / stages).max(self.cores_at_once)
    }

    /// Returns what is left of a disk that holds `cached_bytes` of tiles.
    fn cache(&mut self, cached_bytes: u64, disk_bytes: u64) -> u64 {
        if cached_bytes > disk_bytes {
            self.overfull.get_or_insert(Overfull { cached_bytes, disk_bytes });
        }
        disk_bytes.saturating_sub(cached_bytes)
    }

    fn is_as_good_as(&self, other: &Self) -> bool {
        /// Seconds for a unit of work that no job could notice, such as over loopback.
        const NOTHING: f64 = 1e-30;
        let costs = |it: &Self| {
            let slowness =
                [it.alone, it.at_once].map(|s| [s.flop, s.disk_byte, s.exchanged_byte, s.handed_byte]);
            let others =
                [it.crowding, -(it.memory_bytes as f64), -(it.disk_bytes as f64), -f64::from(it.machines)];
            [slowness[0], slowness[1], others].into_iter().flatten()
        };
        self.overfull.is_some() <= other.overfull.is_some()
            && costs(self).zip(costs(other)).all(|(mine, theirs)| mine <= theirs + NOTHING)
    }

    fn share(&mut self, hardware: &Hardware, alone: Claim, at_once: Claim) {
        let cores = f64::from(hardware.cores);
        self.memory_bytes = self.memory_bytes.min(hardware.memory_bytes / at_once.nodes as u64);
        self.disk_bytes = self.disk_bytes.min(hardware.disk_bytes / at_once.nodes as u64);
        self.core_flops = self.core_flops.min(hardware.core_flops);
        self.sharers_alone = self.sharers_alone.max(alone.nodes);
        self.sharers_at_once = self.sharers_at_once.max(at_once.nodes);
        self.cores_alone = self.cores_alone.min(cores / alone.nodes);
        self.cores_at_once = self.cores_at_once.min(cores / at_once.nodes);
        for (slowness, claim) in [(&mut self.alone, alone), (&mut self.at_once, at_once)] {
            let link = LINK_SHARE * hardware.link_bytes_per_second;
            *slowness = Slowness {
                flop: slowness.flop.max(claim.nodes / cores / hardware.core_flops),
                disk_byte: slowness.disk_byte.max(claim.nodes / hardware.disk_bytes_per_second),
                exchanged_byte: slowness.exchanged_byte.max(claim.exchanging / link),
                handed_byte: slowness.handed_byte.max(claim.handing / link),
            };
        }
    }
}

/// Fills the machines in turn with up to `most` nodes, the fastest first.
fn fill(resources: &Resources, partitions: u32, stages: u32, together: Together, most: u32) -> Vec<u32> {
    let mut machines: Vec<_> = (0u32..).zip(&resources.machines).collect();
    machines.sort_by_key(|(_, Machine { hardware, nodes, .. })| {
        std::cmp::Reverse((hardware.cores, most.min(*nodes), hardware.link_bytes_per_second as u64))
    });
    let seats =
        |&(index, machine): &(u32, &Machine)| std::iter::repeat_n(index, machine.nodes.min(most) as usize);
    let seats: Vec<u32> = machines.iter().flat_map(seats).collect();
    let seat = |node: u32| match together {
        Together::Partition => node,
        Together::Stage => node % stages * partitions + node / stages,
    };
    (0..partitions * stages).map(|node| seats[seat(node) as usize]).collect()
}

/// What each stage claims of each machine.
fn claims(machines: usize, stages: usize, machine_of: &[u32]) -> Vec<Vec<Claim>> {
    let mut claims = vec![vec![Claim::default(); stages]; machines];
    for row in machine_of.chunks(stages) {
        for (stage, &machine) in row.iter().enumerate() {
            let neighbours = [stage.wrapping_sub(1), stage + 1].map(|other| row.get(other));
            let count =
                |away: bool| neighbours.iter().flatten().filter(|&&&m| (m != machine) == away).count();
            let claim = &mut claims[machine as usize][stage];
            claim.nodes += 1.0;
            claim.handing += count(true) as f64 / (count(true) + count(false)).max(1) as f64;
        }
    }
    let partitions = (machine_of.len() / stages) as f64;
    for claim in claims.iter_mut().flatten() {
        claim.exchanging = claim.nodes * (partitions - claim.nodes) / (partitions - 1.0).max(1.0);
    }
    claims
}
