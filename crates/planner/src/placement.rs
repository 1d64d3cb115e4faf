//! Puts the cells of a grid on machines, and sums up what they then have to share.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use stratum_plan::Racks;

use crate::median;
use crate::resources::{Hardware, Resources};

/// The share of a link's rate that an exchange reaches with nothing to compute: it waits for its last connection.
pub(crate) const LINK_SHARE: f64 = 0.95;

/// Links and uplinks are not always busy at once. Their time together is this norm of the two.
const HOPS_NORM: i32 = 4;

/// Partitions are of one class if what they can count on differs by less than this factor.
const ALIKE: f64 = 1.06;

/// What the nodes on one machine have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Together {
    /// A partition's stages: hand-offs stay on the machine, and whichever stage is active has its cores.
    Partition,
    /// A stage's partitions: exchanges stay on the machine.
    Stage,
}

/// Seconds that a machine takes for each unit of work that every one of its nodes is given.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slowness {
    /// For each floating-point operation.
    pub flop: f64,
    /// For each byte written to disk or read.
    pub disk_byte: f64,
    /// For each byte sent to the stage's other partitions.
    pub exchanged_byte: f64,
    /// What its rack's uplink takes for such a byte, if they go to all those partitions alike.
    pub uplink_byte: f64,
    /// What its cores take for such a byte, outside the nodes.
    pub carried_byte: f64,
    /// For each byte handed to another stage.
    pub handed_byte: f64,
}

/// What a node can count on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Allotment {
    pub memory_bytes: u64,
    /// A core's operations a second.
    pub core_flops: f64,
    /// How long a partition on another machine takes to answer, if there is one.
    pub round_trip_seconds: f64,
    /// Its cores, if one stage works and if all do.
    pub cores_alone: f64,
    pub cores_at_once: f64,
    /// The nodes that share its computer, if one stage works and if all do.
    pub sharers_alone: f64,
    pub sharers_at_once: f64,
    /// If one stage works, and if all do.
    pub alone: Slowness,
    pub at_once: Slowness,
}

impl Allotment {
    fn of(hardware: &Hardware, cap_bytes: u64, [alone, at_once]: [Claim; 2], rack: [Claim; 2]) -> Self {
        let (cores, link) = (f64::from(hardware.cores), LINK_SHARE * hardware.link_bytes_per_second);
        // Emulated machines' links have the greatest rate that can be stored, and take no time.
        let link = if hardware.link_bytes_per_second == f64::MAX { f64::INFINITY } else { link };
        let uplink = LINK_SHARE * hardware.uplink_bytes_per_second.unwrap_or(f64::INFINITY);
        let slowness = |claim: Claim, rack: Claim| Slowness {
            flop: claim.nodes / cores / hardware.core_flops,
            disk_byte: claim.nodes / hardware.disk_bytes_per_second,
            exchanged_byte: claim.exchanging / link,
            uplink_byte: rack.exchanging / uplink,
            carried_byte: claim.exchanging * hardware.link_core_seconds_per_byte / cores,
            handed_byte: (claim.handing / link).max(rack.handing / uplink),
        };
        Self {
            memory_bytes: cap_bytes.min(hardware.memory_bytes / at_once.nodes as u64),
            core_flops: hardware.core_flops,
            round_trip_seconds: if alone.exchanging > 0.0 { hardware.round_trip_seconds } else { 0.0 },
            cores_alone: cores / alone.nodes,
            cores_at_once: cores / at_once.nodes,
            sharers_alone: alone.nodes,
            sharers_at_once: at_once.nodes,
            alone: slowness(alone, rack[0]),
            at_once: slowness(at_once, rack[1]),
        }
    }

    /// The worse of the two in every way.
    fn worse(self, other: Self) -> Self {
        let slower = |a: Slowness, b: Slowness| Slowness {
            flop: a.flop.max(b.flop),
            disk_byte: a.disk_byte.max(b.disk_byte),
            exchanged_byte: a.exchanged_byte.max(b.exchanged_byte),
            uplink_byte: a.uplink_byte.max(b.uplink_byte),
            carried_byte: a.carried_byte.max(b.carried_byte),
            handed_byte: a.handed_byte.max(b.handed_byte),
        };
        Self {
            memory_bytes: self.memory_bytes.min(other.memory_bytes),
            core_flops: self.core_flops.min(other.core_flops),
            round_trip_seconds: self.round_trip_seconds.max(other.round_trip_seconds),
            cores_alone: self.cores_alone.min(other.cores_alone),
            cores_at_once: self.cores_at_once.min(other.cores_at_once),
            sharers_alone: self.sharers_alone.max(other.sharers_alone),
            sharers_at_once: self.sharers_at_once.max(other.sharers_at_once),
            alone: slower(self.alone, other.alone),
            at_once: slower(self.at_once, other.at_once),
        }
    }

    /// Has an exchange wait for the uplink too, which carries this `share` of what [`Slowness::uplink_byte`] counts on.
    pub fn behind_uplink(mut self, share: f64) -> Self {
        for it in [&mut self.alone, &mut self.at_once].into_iter().filter(|it| it.uplink_byte > 0.0) {
            it.exchanged_byte = (it.exchanged_byte.powi(HOPS_NORM)
                + (share * it.uplink_byte).powi(HOPS_NORM))
            .powf(1.0 / f64::from(HOPS_NORM));
        }
        self
    }

    /// Figures of which less is better.
    fn costs(&self) -> impl Iterator<Item = f64> {
        let each = |it: Slowness| [it.flop, it.disk_byte, it.exchanged_byte, it.handed_byte];
        [self.alone, self.at_once].into_iter().flat_map(each).chain([1.0 / self.memory_bytes.max(1) as f64])
    }

    fn is_like(&self, other: &Self) -> bool {
        self.costs().zip(other.costs()).all(|(a, b)| a.max(b) <= ALIKE * a.min(b))
    }

    /// The cores for each node at work, if `stages` work at once.
    pub fn cores_for_each(&self, stages: f64) -> f64 {
        (self.cores_alone / stages).max(self.cores_at_once)
    }
}

/// Partitions on like machines, and what all their nodes can count on.
#[derive(Debug)]
pub(crate) struct Alike {
    pub partitions: Vec<usize>,
    pub allotment: Allotment,
}

/// A grid on machines.
#[derive(Debug)]
pub(crate) struct Placement {
    pub together: Together,
    /// The position of each node's machine.
    pub machine_of: Vec<u32>,
    /// A number for each node's rack.
    pub rack_of: Vec<u32>,
    /// The runs of partitions that share a rack in every stage.
    pub racks: Racks,
    pub classes: Vec<Alike>,
    /// What every node can count on.
    pub least: Allotment,
    /// How many machines have nodes.
    pub machines: u32,
    /// Whether that is fewer than were offered.
    pub leaves_some_out: bool,
    /// The most nodes on a machine, over the mean of the machines in use.
    pub crowding: f64,
    /// All machines' mean [steal](Hardware::steal). Which of them suffers it changes within minutes.
    pub steal: f64,
    /// The most partitions whose tiles one machine needs.
    most_cached: u32,
}

/// How much of a machine, of a rack, or of the host of emulated ones, a set of nodes claims.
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
    pub fn all(resources: &Resources, partitions: u32, stages: u32) -> Vec<Self> {
        let mut placements: Vec<Self> = Vec::new();
        let cells = partitions * stages;
        let room = |most: u32| resources.machines.iter().map(|machine| machine.nodes.min(most)).sum::<u32>();
        let even = (1..=cells).find(|&most| room(most) >= cells).unwrap_or(cells);
        for (together, group) in [(Together::Partition, stages), (Together::Stage, partitions)] {
            for most in [even, even.next_multiple_of(group)] {
                let machine_of = fill(resources, partitions, stages, together, most);
                let new = Self::new(resources, stages as usize, together, machine_of);
                if !placements.iter().any(|known| known.is_as_good_as(&new)) {
                    placements.push(new);
                }
            }
        }
        placements
    }

    pub fn new(resources: &Resources, stages: usize, together: Together, machine_of: Vec<u32>) -> Self {
        let over_stages = |by_stage: Vec<Claim>| {
            [f64::max, add]
                .map(|each| by_stage.iter().fold(Claim::default(), |all, &one| all.join(one, each)))
        };
        let racks =
            Vec::from_iter(BTreeSet::from_iter(resources.machines.iter().map(|it| &it.hardware.rack)));
        let rack = |machine: u32| {
            racks.partition_point(|&it| *it < resources.machines[machine as usize].hardware.rack)
        };
        let rack_of = Vec::from_iter(machine_of.iter().map(|&machine| rack(machine) as u32));
        let [claims, of_racks] =
            [(resources.machines.len(), &machine_of), (racks.len(), &rack_of)].map(|(count, places)| {
                Vec::from_iter(claims(count, stages, places).into_iter().map(over_stages))
            });
        let cells = machine_of.len();
        let allot = |&machine: &u32| {
            let hardware = &resources.machines[machine as usize].hardware;
            let own = Allotment::of(
                hardware,
                resources.cap_bytes,
                claims[machine as usize],
                of_racks[rack(machine)],
            );
            let everyone =
                [cells / stages, cells].map(|nodes| Claim { nodes: nodes as f64, ..Claim::default() });
            let host = resources.host.map(|host| Hardware { core_flops: hardware.core_flops, ..host });
            host.map_or(own, |host| {
                own.worse(Allotment::of(&host, resources.cap_bytes, everyone, Default::default()))
            })
        };
        let (mut classes, mut founders) = (Vec::<Alike>::new(), Vec::<Allotment>::new());
        let mut cached = vec![0; claims.len()];
        for (partition, row) in machine_of.chunks(stages).enumerate() {
            row.chunk_by(u32::eq).for_each(|same| cached[same[0] as usize] += 1);
            let allotment = row.iter().map(allot).reduce(Allotment::worse).expect("a grid has a stage");
            if let Some(at) = founders.iter().position(|founder| founder.is_like(&allotment)) {
                classes[at].partitions.push(partition);
                classes[at].allotment = classes[at].allotment.worse(allotment);
            } else {
                founders.push(allotment);
                classes.push(Alike { partitions: vec![partition], allotment });
            }
        }
        let machines = cached.iter().filter(|&&partitions| partitions > 0).count() as u32;
        let fullest = claims.iter().map(|[_, at_once]| at_once.nodes).fold(0.0, f64::max);
        Self {
            together,
            least: classes.iter().map(|it| it.allotment).reduce(Allotment::worse).expect("a grid has a cell"),
            classes,
            machines,
            leaves_some_out: (machines as usize) < resources.machines.len(),
            crowding: fullest * f64::from(machines) / cells as f64,
            steal: resources.machines.iter().map(|it| it.hardware.steal).sum::<f64>() / claims.len() as f64,
            most_cached: cached.into_iter().max().unwrap_or(0),
            machine_of,
            racks: Racks::new(
                Vec::from_iter(rack_of.chunks(stages)).chunk_by(|a, b| a == b).map(|run| run.len() as u32),
            ),
            rack_of,
        }
    }

    /// Its racks with relays and without, or as that is `pinned`. Relays can pay only if an uplink is slower than the links.
    pub fn racks_worth_trying(&self, pinned: Option<bool>) -> Vec<Racks> {
        let is_narrow =
            [self.least.alone, self.least.at_once].iter().any(|it| it.uplink_byte > it.exchanged_byte);
        match self.racks.relaying().filter(|_| pinned.unwrap_or(is_narrow)) {
            Some(relaying) if pinned.is_some() => vec![relaying],
            relaying => [self.racks.clone()].into_iter().chain(relaying).collect(),
        }
    }

    fn is_as_good_as(&self, other: &Self) -> bool {
        let costs = |it: &Self| {
            Vec::from_iter(it.least.costs().chain([
                it.least.alone.uplink_byte,
                it.crowding,
                it.most_cached.into(),
                -f64::from(it.machines),
            ]))
        };
        costs(self).into_iter().zip(costs(other)).all(|(mine, theirs)| mine <= theirs)
    }
}

/// Gives up to `most` nodes to each of the fastest machines. They take their cells in the order of their
/// racks and positions, so that a machine keeps its partition when its speed changes.
fn fill(resources: &Resources, partitions: u32, stages: u32, together: Together, most: u32) -> Vec<u32> {
    let all = || resources.machines.iter().map(|machine| &machine.hardware);
    let (flops, link) =
        (median(all().map(Hardware::flops)), median(all().map(|it| it.link_bytes_per_second)));
    let mut machines: Vec<_> = (0u32..).zip(&resources.machines).collect();
    machines.sort_by_key(|(_, machine)| {
        let speeds = [machine.hardware.flops() / flops, machine.hardware.link_bytes_per_second / link];
        let [weaker, stronger] = [f64::min, f64::max].map(|pick| pick(speeds[0], speeds[1]).to_bits());
        Reverse((weaker, stronger, most.min(machine.nodes), machine.hardware.memory_bytes))
    });
    let mut left = partitions * stages;
    let mut taken = Vec::from_iter(machines.into_iter().map(|(index, machine)| {
        let nodes = machine.nodes.min(most).min(left);
        left -= nodes;
        // A rack's machines are side by side, but for those that would shift the partitions of all after them.
        (machine.hardware.rack.map(|rack| (nodes % stages != 0, rack)), Reverse(nodes), index)
    }));
    taken.sort_unstable();
    let seats = Vec::from_iter(
        taken.into_iter().flat_map(|(_, Reverse(nodes), index)| std::iter::repeat_n(index, nodes as usize)),
    );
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
