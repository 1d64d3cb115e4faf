//! The planner's answer: the plan, what it is expected to cost, and what it beat.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use serde::Serialize;
use stratum_base::{ByteSize, Partition, Room, Stage, ThirdHolders};
use stratum_job::{Job, Launcher, Precision};
use stratum_plan::{Cell, Exchanging, MOST_UNSAVED_EPOCHS, Plan, Stash, Workload};

use crate::candidate::{BALANCE_AIM, Candidate, TRAFFIC_AIM};
use crate::checkpoints::Checkpoints;
use crate::cost::{Floor, Time};
use crate::cuts::Fitted;
use crate::disks::Tenants;
use crate::layout::Layout;
use crate::placement::Together;
use crate::prices::{Bill, Unit};
use crate::resources::Resources;
use crate::runners_up::{RunnerUp, runners_up};
use crate::search::Search;
use crate::stage::{Programs, Work};

/// A plan with its prediction.
#[derive(Clone, Debug)]
pub struct Planned {
    /// What the nodes follow.
    pub plan: Plan,
    /// What to expect of it.
    pub prediction: Prediction,
    /// What it takes of each machine. One that has no part in the run needs nothing.
    pub needs: Vec<Room>,
    /// The seconds of an epoch that each node should spend on its cores, and on its disk.
    pub node_seconds: Vec<[f64; 2]>,
}

/// What `stratum plan --json` prints. Seconds and bytes are for a usual epoch, which has an evaluation only if
/// every epoch has one.
#[derive(Clone, Debug, Serialize)]
pub struct Prediction {
    /// Rows of the grid.
    pub partitions: u32,
    /// Columns of the grid.
    pub stages: u32,
    /// Nodes that have no cell, and are not started.
    pub idle_nodes: u32,
    /// Machines that have nodes.
    pub machines: u32,
    /// What the nodes on a machine have in common.
    pub together: Together,
    /// The most threads that a node has.
    pub threads: u32,
    /// The smallest partition's size and the largest's, over the mean. They differ where machines do.
    pub partition_sizes: [f64; 2],
    /// The degree above which a vertex is split.
    pub hub_degree: u64,
    /// Vertices that are split.
    pub hubs: u64,
    /// Vertices whose mirrors were chosen one by one, in place of splitting by degree.
    pub listed_vertices: u64,
    /// Whether partial sums travel as differences from the layer before's.
    pub delta_coding: bool,
    /// The share of them that do, which is less than 1 where memory is short.
    pub delta_coded_share: f64,
    /// The mirrors of both kinds, in all partitions together.
    pub mirrors: u64,
    /// The partial sums that all partitions send in one exchange along the edges.
    pub partial_sums: u64,
    /// An epoch's time.
    pub epoch_seconds: f64,
    /// The part of it spent waiting for links.
    pub link_seconds: f64,
    /// The part of it spent waiting for disks.
    pub disk_seconds: f64,
    /// The least that the cores, and the links, allow for an epoch.
    pub floor_seconds: Floor,
    /// An epoch's time with `precision = "int16"`, if the job has a wider one and links set its pace.
    pub int16_epoch_seconds: Option<f64>,
    /// The same for int8.
    pub int8_epoch_seconds: Option<f64>,
    /// What each precision with fewer bits than the job's would take on the same split.
    pub narrower: Vec<Narrower>,
    /// What the stages spend on each kind of work. Without staleness, these are the rest of the epoch.
    pub work_seconds: BTreeMap<Unit, f64>,
    /// The speed of the slowest core, as measured or stated.
    pub core_gflops: f64,
    /// The same for the slowest disk.
    pub disk_bytes_per_second: f64,
    /// The same for the links' round trip.
    pub link_round_trip_ms: f64,
    /// The same for what they take of the cores.
    pub link_core_seconds_per_gb: f64,
    /// The most bytes that all nodes can send in any epoch, be it the first or one with an evaluation.
    pub bytes_between_nodes: u64,
    /// The same for a usual epoch.
    pub usual_bytes: u64,
    /// The most of `bytes_between_nodes` that can go from one rack to another.
    pub bytes_between_racks: u64,
    /// Whether each rack adds up its partial sums before they leave it, and passes totals on inside it.
    pub relays: bool,
    /// The slowest rack's uplink, as measured or stated.
    pub uplink_bytes_per_second: Option<f64>,
    /// What all nodes are expected to send in a usual epoch, on average over the run.
    pub expected_bytes: u64,
    /// The part of them that adds up the parameters' gradients, which `naive_bytes` leaves out.
    pub gradient_bytes: u64,
    /// Bytes that they would send if vertices were hashed over as many nodes.
    pub naive_bytes: u64,
    /// The most bytes that a machine's nodes send and receive, over the mean of machines with nodes.
    pub busiest_machine_ratio: f64,
    /// The fullest node's memory.
    pub peak_node_bytes: u64,
    /// The cap on it.
    pub cap_bytes: u64,
    /// The same memory, item by item.
    pub memory: Vec<Item>,
    /// The most that any node spills.
    pub peak_spill_bytes: u64,
    /// The memory that the command's own process needs for the job's sampled steps. Only that command knows it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sampled_steps_bytes: Option<u64>,
    /// How many epochs the nodes may run ahead of saving.
    pub unsaved_epochs: u64,
    /// The epochs whose third holders the disks have room for.
    #[serde(skip)]
    pub third_holders: ThirdHolders,
    /// Each stage's layers and needs.
    pub by_stage: Vec<StageSummary>,
    /// The best plans on other grids, always with the best that has one stage.
    pub runners_up: Vec<RunnerUp>,
    /// Aims that the plan misses, and memory that it lacks.
    pub warnings: Vec<String>,
}

/// Part of a node's memory.
#[derive(Clone, Debug, Serialize)]
pub struct Item {
    /// What it holds.
    pub name: &'static str,
    /// Its size.
    pub bytes: u64,
}

/// One column of the grid.
#[derive(Clone, Debug, Serialize)]
pub struct StageSummary {
    /// Its layers' names.
    pub layers: Vec<String>,
    /// What each does with its activations.
    pub stash: Vec<Stash>,
    /// Its fullest node's memory.
    pub memory_bytes: u64,
    /// The most that one of its nodes spills.
    pub spill_bytes: u64,
    /// Its time for a batch, if no other stage is at work.
    pub batch_seconds: f64,
}

/// The job in a precision with fewer bits.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Narrower {
    /// Which.
    pub precision: Precision,
    /// An epoch's time.
    pub epoch_seconds: f64,
    /// What the fullest node needs.
    pub peak_node_bytes: u64,
}

impl Planned {
    pub(crate) fn new(search: &Search, winner: &Candidate, others: &[Candidate]) -> Result<Self> {
        let mut prediction = Prediction::new(winner, others, search.resources);
        for precision in search.job.training.precision.narrower() {
            prediction.narrower.extend(in_precision(search, winner, precision)?);
        }
        if winner.is_paced_by_links() {
            let seconds = |precision| {
                prediction.narrower.iter().find(|it| it.precision == precision).map(|it| it.epoch_seconds)
            };
            [prediction.int16_epoch_seconds, prediction.int8_epoch_seconds] =
                [Precision::Int16, Precision::Int8].map(seconds);
        }
        let (Layout { job, programs, split, placement, stages, .. }, spilled) =
            (&winner.layout, prediction.peak_spill_bytes);
        let least = Checkpoints::new(job, programs.set_bytes, split.partitions(), *stages);
        let tenants = Tenants::new(search.resources, split, &placement.machine_of, &least);
        prediction.third_holders = tenants.third_holders(&least, spilled);
        let least = least.with_third_holders(prediction.third_holders);
        prediction.unsaved_epochs = tenants.unsaved_epochs(&least, spilled);
        let checkpoints = least.with_unsaved(prediction.unsaved_epochs);

        prediction.warnings.extend(prediction.disk_warnings());

        let plan = Plan { unsaved_epochs: prediction.unsaved_epochs, ..winner.plan() };
        let disks = tenants.bytes(&checkpoints).into_iter();
        let needs = disks.map(|disk_bytes| Room { memory_bytes: 0, disk_bytes }).collect();
        let node_seconds = crate::replan::node_seconds(winner, search.resources);
        Ok(Self { needs: winner.with_nodes(needs, &plan), plan, prediction, node_seconds })
    }
}

/// On the winner's own split, which is already counted. Another might be faster still.
fn in_precision(search: &Search, winner: &Candidate, precision: Precision) -> Result<Option<Narrower>> {
    // Machines that have shrunk by themselves run more nodes than a search may give them.
    if winner.layout.placement.machine_of.len() > search.resources.nodes() as usize {
        return Ok(None);
    }
    let mut job = search.job.clone();
    job.training.precision = precision;
    let programs = &Programs::new(search.programs.model.clone(), &search.graph.meta, &job)?;
    let layouts = Search { job: &job, programs, ..*search }.layouts_of(winner.grid(), &winner.layout.split);
    let best = Candidate::best_among(&layouts);
    Ok(best.fits().then(|| Narrower {
        precision,
        epoch_seconds: best.epoch_seconds(),
        peak_node_bytes: best.cut.peak_node_bytes(),
    }))
}

impl Prediction {
    fn new(winner: &Candidate, others: &[Candidate], resources: &Resources) -> Self {
        let (layout, split) = (&winner.layout, &winner.layout.split);
        let batches = layout.job.training.batches_per_epoch as f64;
        let time = winner.cut.time.scaled(batches);
        let work = winner.cut.stages.iter().fold(Bill::default(), |all, stage| all + stage.time.computing);
        let moved = winner.bytes_moved_by_machine(Programs::work);
        let Bounds { bytes_between_nodes, bytes_between_racks, peak_node_bytes } =
            winner.bounds(resources, winner.cut.peak_node_bytes() + winner.wider_windows().1);
        let (total, busiest) = (moved.iter().sum::<f64>(), moved.iter().copied().fold(0.0, f64::max));
        let disks = resources.machines.iter().map(|machine| machine.hardware.disk_bytes_per_second);
        let first = resources.machines[0].hardware;
        let mut prediction = Self {
            partitions: split.partitions(),
            stages: layout.stages,
            idle_nodes: resources.nodes().saturating_sub(layout.nodes()),
            machines: layout.placement.machines,
            together: layout.placement.together,
            threads: layout.threads(),
            partition_sizes: [f64::min, f64::max]
                .map(|pick| split.sizes.shares().into_iter().fold(1.0, pick)),
            hub_degree: split.hub_degree,
            hubs: split.hubs,
            delta_coding: layout.delta_coding.is_on,
            delta_coded_share: layout.delta_coding.share(),
            listed_vertices: split.counts.iter().map(|counts| counts.listed).sum(),
            mirrors: split.counts.iter().map(|counts| counts.mirrors).sum(),
            partial_sums: split.counts.iter().map(|counts| counts.forward.rows_out).sum(),
            epoch_seconds: time.seconds,
            link_seconds: time.link_seconds,
            disk_seconds: time.disk_seconds,
            floor_seconds: layout.floor(&Vec::from_iter(winner.works()), batches),
            int16_epoch_seconds: None,
            int8_epoch_seconds: None,
            narrower: Vec::new(),
            work_seconds: (work * batches).items().collect(),
            core_gflops: layout.placement.least.core_flops / 1e9,
            disk_bytes_per_second: disks.fold(f64::MAX, f64::min),
            link_round_trip_ms: 1e3 * first.round_trip_seconds,
            link_core_seconds_per_gb: 1e9 * first.link_core_seconds_per_byte,
            bytes_between_nodes,
            bytes_between_racks,
            relays: split.sizes.racks.relays(),
            uplink_bytes_per_second: resources
                .machines
                .iter()
                .filter_map(|it| it.hardware.uplink_bytes_per_second)
                .reduce(f64::min),
            usual_bytes: (total / 2.0 * batches) as u64,
            expected_bytes: (winner.batch_bytes().min(total / 2.0) * batches) as u64,
            gradient_bytes: (winner.gradient_bytes() * batches) as u64,
            naive_bytes: (layout.naive_batch_bytes() * batches) as u64,
            busiest_machine_ratio: (busiest * f64::from(layout.placement.machines) / total).max(1.0),
            peak_node_bytes,
            cap_bytes: resources.cap_bytes,
            memory: winner.fullest_node(),
            peak_spill_bytes: winner.cut.peak_spill_bytes(),
            sampled_steps_bytes: None,
            unsaved_epochs: MOST_UNSAVED_EPOCHS,
            third_holders: ThirdHolders::Kept,
            by_stage: winner.stage_summaries(),
            runners_up: runners_up(winner, others),
            warnings: Vec::new(),
        };
        prediction.warnings = prediction.missed_aims().into_iter().chain(winner.cramped(resources)).collect();
        prediction
    }

    /// The most of the naive split's bytes that a usual epoch moves, as a share.
    pub fn share_of_naive(&self) -> f64 {
        self.usual_bytes as f64 / self.naive_bytes.max(1) as f64
    }

    /// What the user should know of disks that the job only just fits.
    pub fn disk_warnings(&self) -> Vec<String> {
        let waits = (self.unsaved_epochs == 1).then(|| {
            "the disks have room for only one unsaved epoch, so training waits while each is saved".to_owned()
        });
        let exposed = match self.third_holders {
            ThirdHolders::Unspread => Some("learned embeddings, and older epochs,"),
            ThirdHolders::Foremost => Some("epochs other than the latest and the best"),
            ThirdHolders::Kept => None,
        };
        let exposed = exposed.map(|which| {
            format!(
                "the disks have no room for third copies, so {which} stay on two machines as when the run began. \
                 Free some room, or lower `keep_epochs`"
            )
        });
        waits.into_iter().chain(exposed).collect()
    }

    fn missed_aims(&self) -> Vec<String> {
        let heavy = (self.share_of_naive() > TRAFFIC_AIM).then(|| {
            format!(
                "this plan moves {:.0}% of the naive split's bytes, which is above the aim of {:.0}%; \
                 fewer partitions and more stages would move less",
                100.0 * self.share_of_naive(),
                100.0 * TRAFFIC_AIM
            )
        });
        let lopsided = (self.busiest_machine_ratio > BALANCE_AIM * self.partition_sizes[1]).then(|| {
            let ratio = self.busiest_machine_ratio;
            format!("the busiest machine moves {ratio:.2} times the mean, above the aim of {BALANCE_AIM}")
        });
        heavy.into_iter().chain(lopsided).collect()
    }
}

/// The figures of a [`Prediction`] that no epoch may exceed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Bounds {
    bytes_between_nodes: u64,
    bytes_between_racks: u64,
    peak_node_bytes: u64,
}

impl Bounds {
    /// The greater of each figure.
    #[must_use]
    pub fn max(self, other: Self) -> Self {
        Self {
            bytes_between_nodes: self.bytes_between_nodes.max(other.bytes_between_nodes),
            bytes_between_racks: self.bytes_between_racks.max(other.bytes_between_racks),
            peak_node_bytes: self.peak_node_bytes.max(other.peak_node_bytes),
        }
    }
}

impl Candidate<'_> {
    pub(crate) fn bounds(&self, resources: &Resources, peak_node_bytes: u64) -> Bounds {
        let batches = self.layout.job.training.batches_per_epoch as f64;
        let heaviest = self.bytes_moved_by_machine(Programs::heaviest_work).iter().sum::<f64>() / 2.0;
        let [bytes_between_nodes, bytes_between_racks] =
            [heaviest, self.bytes_between_racks(resources).min(heaviest)]
                .map(|bytes| (bytes * batches) as u64);
        Bounds { bytes_between_nodes, bytes_between_racks, peak_node_bytes }
    }

    /// [`Plan::wider_window_bytes`], and the memory that those take. They never decide between plans, and leave most
    /// of what is to spare for tiles that move and for smaller machines.
    fn wider_windows(&self) -> (u32, u64) {
        let layout = &self.layout;
        let least = layout.classes.iter().map(|it| it.allotment.memory_bytes).min().unwrap_or(0);
        let spare =
            if layout.has_many_links() { least.saturating_sub(self.cut.peak_node_bytes()) } else { 0 };
        let width = self.works().filter_map(|it| it.widest_exchange).max().unwrap_or(0);
        let slowest = layout.classes.iter().map(|it| it.allotment.alone.exchanged_byte).fold(0.0, f64::max);
        Exchanging::wider_windows(&layout.split.counts, width, spare / 4, slowest)
    }

    fn plan(&self) -> Plan {
        let (layout, split) = (&self.layout, &self.layout.split);
        let cell = |(node, &machine): (usize, &u32)| Cell {
            machine,
            threads: layout.class_of(node / layout.stages as usize).threads as usize,
        };
        let parked = Vec::from_iter(self.cut.stages.iter().map(|stage| stage.parked));
        Plan {
            owners: split.owners.clone(),
            hub_degree: split.hub_degree,
            hubs: split.hubs,
            listed: (*split.listed).clone(),
            largest_tile_edges: layout.graph.largest_tile_edges,
            counts: split.counts.clone(),
            racks: split.sizes.racks.clone(),
            crossing: split.crossing.counts.clone(),
            layers: self.cut.stages.iter().map(|stage| stage.layers.clone()).collect(),
            stash: self.cut.stages.iter().flat_map(|stage| stage.stash.iter().copied()).collect(),
            parked: if parked.iter().all(|it| it.is_empty()) { Vec::new() } else { parked },
            delta_coding: layout.delta_coding.is_on,
            uncoded_eighths: layout.delta_coding.uncoded_eighths,
            wider_window_bytes: self.wider_windows().0,
            cells: layout.placement.machine_of.iter().enumerate().map(cell).collect(),
            unsaved_epochs: MOST_UNSAVED_EPOCHS,
        }
    }

    /// Adds each node's budget to the `needs` of its machine.
    fn with_nodes(&self, mut needs: Vec<Room>, plan: &Plan) -> Vec<Room> {
        let Layout { job, programs, graph, .. } = &self.layout;
        let Job { training, optimizer, cluster, .. } = job;
        let workload =
            Workload { meta: &graph.meta, model: &programs.model, training, optimizer, tls: cluster.tls() };
        for (stage, fitted) in (0..).map(Stage).zip(&self.cut.stages) {
            let program = programs.program(&fitted.layers, &fitted.stash);
            for node in (0..plan.partitions()).map(|partition| plan.node(Partition(partition), stage)) {
                let (budget, room) = (
                    workload.demand(plan, node, &program).budget(),
                    &mut needs[plan.cells[node.index()].machine as usize],
                );
                room.memory_bytes += budget.memory_bytes();
                room.disk_bytes = room.disk_bytes.saturating_add(budget.disk_bytes);
            }
        }
        needs
    }

    /// The bytes that each machine's nodes send and receive in a batch.
    fn bytes_moved_by_machine(&self, work: fn(&Programs, &Range<usize>, &[Stash]) -> Work) -> Vec<f64> {
        let (layout, machine_of) = (&self.layout, &self.layout.placement.machine_of);
        let mut moved = vec![0.0; machine_of.iter().max().map_or(0, |&last| last as usize + 1)];
        let works =
            Vec::from_iter(self.cut.stages.iter().map(|it| work(layout.programs, &it.layers, &it.stash)));
        for (counts, row) in layout.split.counts.iter().zip(machine_of.chunks(layout.stages as usize)) {
            for (stage, (work, &machine)) in works.iter().zip(row).enumerate() {
                moved[machine as usize] += layout.exchanged_bytes(work, counts).iter().sum::<f64>()
                    + layout.handed_bytes(work, counts).iter().sum::<f64>()
                    + layout.noted_bytes(stage, work, counts).iter().sum::<f64>()
                    + 2.0 * layout.parked_bytes(work, counts);
            }
        }
        moved
    }

    /// The most bytes that go from one rack to another in a batch. A spare may take any machine's place, and that one may
    /// return as the next spare, so with one of those any two nodes may come to be in different racks.
    fn bytes_between_racks(&self, Resources { machines, .. }: &Resources) -> f64 {
        let (layout, stages) = (&self.layout, self.layout.stages as usize);
        // A real machine may join at any time, from any rack.
        let may_move = layout.job.cluster.launcher != Launcher::Local
            || layout.job.cluster.spares > 0
            || (layout.placement.machines as usize) < machines.len();
        if may_move && machines.iter().any(|it| it.hardware.rack.is_some()) {
            return f64::INFINITY;
        }
        let rows = || layout.placement.rack_of.chunks(stages);
        let each = self.cut.stages.iter().enumerate().map(|(stage, it)| {
            let work = layout.programs.heaviest_work(&it.layers, &it.stash);
            let is_spread = rows().any(|row| row[stage] != layout.placement.rack_of[stage]);
            let hands_out =
                |row: &[u32]| row[stage.max(1) - 1..stages.min(stage + 2)].iter().any(|&it| it != row[stage]);
            let handing = rows().zip(&layout.split.counts).filter(|(row, _)| hands_out(row));
            let sent = |counts| {
                layout.handed_bytes(&work, counts)[0]
                    + layout.noted_bytes(stage, &work, counts)[0]
                    + layout.parked_bytes(&work, counts)
            };
            let handed: f64 = handing.map(|(_, counts)| sent(counts)).sum();
            handed + if is_spread { layout.crossing_bytes(&work) } else { 0.0 }
        });
        each.sum()
    }

    /// Computing overlaps sending, so links that are waited for this long are busy for most of an epoch.
    pub(crate) fn is_paced_by_links(&self) -> bool {
        let Time { seconds, link_seconds, .. } = self.cut.time;
        link_seconds > seconds / 3.0
    }

    /// Each stage's work for a batch.
    pub(crate) fn works(&self) -> impl Iterator<Item = Work> {
        self.cut.stages.iter().map(|stage| self.layout.programs.work(&stage.layers, &stage.stash))
    }

    fn gradient_bytes(&self) -> f64 {
        self.works().map(|work| self.layout.gradient_bytes(&work) * f64::from(self.grid().partitions)).sum()
    }

    fn stage_summaries(&self) -> Vec<StageSummary> {
        let model = &self.layout.programs.model;
        let summary = |stage: &Arc<Fitted>| StageSummary {
            layers: stage.layers.clone().map(|layer| model.layer_name(layer)).collect(),
            stash: stage.stash.clone(),
            memory_bytes: stage.budget.memory_bytes(),
            spill_bytes: stage.budget.disk_bytes,
            batch_seconds: stage.time.alone.seconds,
        };
        self.cut.stages.iter().map(summary).collect()
    }

    /// The items of the largest budget, largest first.
    pub(crate) fn fullest_node(&self) -> Vec<Item> {
        let budgets = self.cut.stages.iter().map(|stage| &stage.budget);
        let fullest = budgets.max_by_key(|budget| budget.memory_bytes()).expect("a plan has a stage");
        let mut items: Vec<_> = fullest.items.iter().map(|&(name, bytes)| Item { name, bytes }).collect();
        let bytes = self.wider_windows().1;
        items.extend((bytes > 0).then_some(Item { name: "wider windows", bytes }));
        items.sort_by_key(|item| std::cmp::Reverse(item.bytes));
        items
    }

    pub(crate) fn layers_that(&self, way: Stash) -> usize {
        self.cut.stages.iter().flat_map(|stage| &stage.stash).filter(|&&stash| stash == way).count()
    }

    pub(crate) fn spills_or_recomputes(&self) -> bool {
        self.layers_that(Stash::Recompute) + self.layers_that(Stash::Spill) > 0
    }

    /// Says so if it is not the cap that makes layers recompute or spill.
    fn cramped(&self, resources: &Resources) -> Option<String> {
        self.short_of_memory(resources)
            .filter(|_| self.spills_or_recomputes())
            .map(|short| format!("{short}, which slows this plan"))
    }

    /// Says so if nodes cannot have their caps.
    pub(crate) fn short_of_memory(&self, resources: &Resources) -> Option<String> {
        let whose = if resources.host.is_some() { "the host" } else { "a machine" };
        let each = ByteSize(self.layout.placement.least.memory_bytes);
        (each.0 < resources.cap_bytes)
            .then(|| format!("{whose} has only {each} of free memory for each of its nodes"))
    }
}
