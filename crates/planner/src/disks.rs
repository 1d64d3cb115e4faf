//! What a plan puts on each disk: tiles, checkpoints and spills. Machines may share one, as may the run's folder.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use stratum_base::ThirdHolders;
use stratum_plan::MOST_UNSAVED_EPOCHS;

use crate::checkpoints::Checkpoints;
use crate::probe::{free_disk_bytes, offered};
use crate::resources::Resources;
use crate::splits::Split;

/// A disk as one folder on it was found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disk {
    /// Identifies the running kernel or the file server, and the file system in it.
    pub id: (u64, u64),
    /// What is free.
    pub free_bytes: u64,
    /// What the run's files take already. A plan counts those afresh, so a run that resumes has their room.
    pub held_bytes: u64,
}

impl Disk {
    /// The disk of `folder` or of its nearest existing parent, on which the run has its `own` folders.
    pub fn measure(folder: &Path, own: &[PathBuf], kernel: u64) -> std::io::Result<Self> {
        let folder = folder.ancestors().find(|parent| parent.is_dir()).unwrap_or(Path::new("."));
        let device = folder.metadata()?.dev();
        let (mut waiting, mut held_bytes) = (own.to_vec(), 0);
        while let Some(path) = waiting.pop() {
            let Some(found) = path.symlink_metadata().ok().filter(|it| it.dev() == device) else { continue };
            held_bytes += 512 * found.blocks();
            if found.is_dir() {
                waiting.extend(path.read_dir().into_iter().flatten().flatten().map(|entry| entry.path()));
            }
        }
        Ok(Self { id: (kernel, device), free_bytes: free_disk_bytes(folder)?, held_bytes })
    }

    /// What a plan may put there.
    pub fn offered_bytes(&self) -> u64 {
        offered(self.free_bytes + self.held_bytes)
    }
}

/// Tells disks apart.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    /// That of emulated machines.
    Host,
    Known((u64, u64)),
    /// That of the machine at this position, which is taken to be its own.
    Machine(usize),
}

/// All that lies on one disk but spills.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    pub disk_bytes: u64,
    /// The machines that hold checkpoints there, and their nodes.
    pub machines: u64,
    nodes: u64,
    /// The part of the vertices that those nodes write rows of.
    share: f64,
    /// How many mirrors they keep.
    mirrors: u64,
    pub has_run_folder: bool,
    pub cached_bytes: u64,
    pub checkpoint_bytes: u64,
}

impl Load {
    pub fn bytes(&self) -> u64 {
        self.cached_bytes.saturating_add(self.checkpoint_bytes)
    }
}

/// A grid's machines, as far as their disks are concerned.
pub(crate) struct Tenants<'a> {
    resources: &'a Resources,
    /// What each would put on a disk of its own, before checkpoints are counted.
    each: Vec<Load>,
    /// The most that any one's chance of a copy of a piece of an epoch can be.
    chance: f64,
    /// What a third copy adds to that.
    third_chance: f64,
    /// How many hold checkpoints.
    holders: u64,
}

impl<'a> Tenants<'a> {
    pub fn new(
        resources: &'a Resources,
        split: &Split,
        machine_of: &[u32],
        checkpoints: &Checkpoints,
    ) -> Self {
        let racks = Vec::from_iter(resources.machines.iter().map(|it| it.hardware.rack));
        let cached = resources.cache.bytes(&racks, &split.footprints, machine_of);
        let mut each = Vec::from_iter(resources.machines.iter().zip(cached).map(|(it, cached_bytes)| Load {
            disk_bytes: it.hardware.disk_bytes,
            cached_bytes,
            ..Load::default()
        }));
        let tiles = split.counts.iter().map(|counts| counts.tiles).sum::<u64>().max(1) as f64;
        for (row, counts) in machine_of.chunks(machine_of.len() / split.counts.len()).zip(&split.counts) {
            for same in row.chunk_by(u32::eq) {
                let load = &mut each[same[0] as usize];
                (load.machines, load.nodes) = (1, load.nodes + same.len() as u64);
                load.share += counts.tiles as f64 / tiles;
                load.mirrors += counts.mirrors;
            }
        }
        // Where too few machines have nodes, others hold copies alone: the first that have the room.
        let copies = checkpoints.copies as usize;
        let lacking = copies.saturating_sub(each.iter().filter(|it| it.nodes > 0).count());
        let mut idle = Vec::from_iter(each.iter_mut().filter(|it| lacking > 0 && it.nodes == 0));
        idle.sort_by_key(|it| checkpoints.store_bytes(1, 1.0).saturating_sub(it.disk_bytes));
        idle.into_iter().take(lacking).for_each(|load| load.machines = 1);

        // Each further copy goes to another host, and the second to another rack, if there is one.
        let (mut hosts, mut racks) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
        for (machine, _) in resources.machines.iter().zip(&each).filter(|(_, load)| load.machines > 0) {
            *hosts.entry(machine.hardware.disk.map(|disk| disk.id.0)).or_default() += 1;
            *racks.entry(machine.hardware.rack).or_default() += 1;
        }
        let holders = hosts.values().sum::<usize>();
        let neighbours = hosts.values().copied().max().filter(|_| hosts.len() > 1).unwrap_or(1);
        let in_one_rack = racks.values().copied().max().filter(|_| racks.len() > 1).unwrap_or(0);
        let passed_over = |earlier: usize| (earlier * neighbours).max(earlier.min(1) * in_one_rack);
        let chances =
            (0..copies).map(|earlier| 1.0 / holders.saturating_sub(passed_over(earlier)).max(1) as f64);
        let mut chance = chances.sum::<f64>();
        let taken = two_largest(hosts.into_values()).max(two_largest(racks.into_values()));
        let mut third_chance = 1.0 / holders.saturating_sub(taken).max(1) as f64;
        if checkpoints.is_spread {
            // It has its own share and its partners', and one more: as a third holder, or when a machine is lost.
            let largest = each.iter().map(|load| load.share).fold(0.0, f64::max);
            chance = chance.max(copies as f64 * largest) + largest;
            third_chance = third_chance.max(largest);
        }
        Self { resources, each, chance, third_chance, holders: holders as u64 }
    }

    fn with_checkpoints(&self, load: Load, checkpoints: &Checkpoints) -> Load {
        let thirds = (checkpoints.holders() - checkpoints.copies) as f64;
        let parts = [
            checkpoints
                .store_and_local_bytes(load.machines, (self.chance + thirds * self.third_chance).min(1.0)),
            if load.nodes > 0 { checkpoints.outbox_bytes(load.machines, load.share) } else { 0 },
            checkpoints.excerpt_bytes(load.machines, load.share, load.mirrors),
            if load.has_run_folder { checkpoints.run_folder_bytes(self.holders) } else { 0 },
        ];
        Load { checkpoint_bytes: parts.into_iter().fold(0, u64::saturating_add), ..load }
    }

    /// What each machine puts on its disk but for spills. That is nothing if it has no part in the run.
    pub fn bytes(&self, checkpoints: &Checkpoints) -> Vec<u64> {
        self.each.iter().map(|&load| self.with_checkpoints(load, checkpoints).bytes()).collect()
    }

    fn loads(&self, checkpoints: &Checkpoints) -> Vec<Load> {
        let (Resources { machines, host, run_disk, .. }, mut disks) = (self.resources, BTreeMap::new());
        let mut add = |place: Place, disk: Option<Disk>, load: Load| {
            // Each measured the same free room, and its own files.
            let more = disk.map_or(0, |disk| offered(disk.held_bytes));
            let join = |all: &mut Load| {
                *all = Load {
                    disk_bytes: all.disk_bytes.saturating_add(more),
                    machines: all.machines + load.machines,
                    nodes: all.nodes + load.nodes,
                    share: all.share + load.share,
                    mirrors: all.mirrors + load.mirrors,
                    has_run_folder: all.has_run_folder || load.has_run_folder,
                    cached_bytes: all.cached_bytes + load.cached_bytes,
                    checkpoint_bytes: 0,
                }
            };
            disks.entry(place).and_modify(join).or_insert(load);
        };
        let run_folder = |disk_bytes| Load { disk_bytes, has_run_folder: true, ..Load::default() };
        match (host, run_disk) {
            (Some(host), _) => add(Place::Host, None, run_folder(host.disk_bytes)),
            (None, Some(disk)) => add(Place::Known(disk.id), *run_disk, run_folder(disk.offered_bytes())),
            (None, None) => {}
        }
        for (at, (machine, &load)) in machines.iter().zip(&self.each).enumerate() {
            match machine.hardware.disk {
                _ if host.is_some() => add(Place::Host, None, load),
                Some(disk) => add(Place::Known(disk.id), Some(disk), load),
                None => add(Place::Machine(at), None, load),
            }
        }
        disks.into_values().map(|load| self.with_checkpoints(load, checkpoints)).collect()
    }

    /// What the disks have left.
    pub fn disks(&self, checkpoints: &Checkpoints) -> Disks {
        let loads = self.loads(checkpoints);
        let left =
            loads.iter().filter_map(|it| it.disk_bytes.saturating_sub(it.bytes()).checked_div(it.nodes));
        Disks {
            spill_bytes: left.chain(self.resources.spill_bytes).min().unwrap_or(u64::MAX),
            overfull: loads.into_iter().find(|it| it.bytes() > it.disk_bytes),
        }
    }

    /// Whether these checkpoints fit beside nodes that spill so much.
    pub fn have_room(&self, checkpoints: &Checkpoints, spilled_bytes: u64) -> bool {
        let disks = self.disks(checkpoints);
        disks.overfull.is_none() && disks.spill_bytes >= spilled_bytes
    }

    /// The most epochs whose third holders there is room for.
    pub fn third_holders(&self, checkpoints: &Checkpoints, spilled_bytes: u64) -> ThirdHolders {
        let fits = |&it: &ThirdHolders| self.have_room(&checkpoints.with_third_holders(it), spilled_bytes);
        let least = self.resources.least_third_holders();
        [ThirdHolders::Kept, ThirdHolders::Foremost].into_iter().find(fits).map_or(least, |it| it.max(least))
    }

    /// How many unsaved epochs there is room for. Where saving is what nodes wait for, they write the next while the
    /// last is being removed, so it takes room for one more.
    pub fn unsaved_epochs(&self, checkpoints: &Checkpoints, spilled_bytes: u64) -> u64 {
        let fits = |&count: &u64| self.have_room(&checkpoints.with_unsaved(count + 1), spilled_bytes);
        (2..=MOST_UNSAVED_EPOCHS).rfind(fits).unwrap_or(1)
    }
}

/// How many machines a third copy may pass over, given the `sizes` of the hosts or racks. It goes to a third one, if there is one.
fn two_largest(sizes: impl Iterator<Item = usize>) -> usize {
    let mut sizes = Vec::from_iter(sizes);
    sizes.sort();
    if let [_, .., second, first] = sizes[..] { first + second } else { 2 }
}

/// What a grid leaves of its machines' disks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Disks {
    /// What every node may spill.
    pub spill_bytes: u64,
    /// The first disk that has no room for its tiles and checkpoints.
    pub overfull: Option<Load>,
}
