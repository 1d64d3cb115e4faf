//! Says why a job cannot fit, and finds the nearest changes that would.
//!
//! Each suggestion is planned in full before it is made, so it is accepted for certain. Those for a large dataset rest on
//! estimates with some slack.

use std::fmt::{self, Write};

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::{ByteSize, Refused};
use stratum_job::{Job, KeepEpochs, PlanSpec};
use stratum_model::Model;

use crate::cache::Cache;
use crate::candidate::Candidate;
use crate::checkpoints::saved_and_kept;
use crate::grids;
use crate::page::{counted, duration};
use crate::resources::Resources;
use crate::search::Search;
use crate::stage::Programs;

/// No more nodes than this are suggested.
const MOST_NODES: u64 = 4096;
/// Sizes are suggested from a ladder of two-digit numbers of bytes, with this many rungs a decade.
const RUNGS_A_DECADE: u64 = 90;
/// The ladder ends at this power of ten.
const DECADES: u64 = 15;

/// Each change that is tried takes a search, whose time grows with the layers. Beyond so many, only more memory is.
const MOST_LAYERS_ADVISED: usize = 512;

/// A setting that can be eased by steps.
#[derive(Clone, Copy)]
enum Knob {
    Nodes,
    Machines,
    Memory,
    MachineMemory,
    Disk,
    SpareTiles,
    KeptEpochs,
    Epochs,
    Width,
    Staleness,
    Precision,
    Pins,
}

/// A changed job, and the lines of the job file that changed.
struct Change {
    job: Job,
    lines: String,
}

impl Knob {
    const ALL: [Self; 12] = [
        Self::Nodes,
        Self::Machines,
        Self::Memory,
        Self::MachineMemory,
        Self::Disk,
        Self::SpareTiles,
        Self::KeptEpochs,
        Self::Epochs,
        Self::Width,
        Self::Staleness,
        Self::Precision,
        Self::Pins,
    ];

    /// How many steps it can be turned.
    fn steps(self, search: &Search) -> u64 {
        let (job, resources) = (search.job, search.resources);
        let more_nodes = MOST_NODES.saturating_sub(resources.nodes().into());
        let more_bytes = |bytes: u64| (RUNGS_A_DECADE * DECADES).saturating_sub(rung_below(bytes));
        match self {
            Self::Nodes => more_nodes,
            Self::Machines if resources.host.is_none() => {
                more_nodes / u64::from(resources.machines[0].nodes.max(1))
            }
            Self::Memory => more_bytes(resources.cap_bytes),
            Self::MachineMemory => job.cluster.machine_memory.map_or(0, |size| more_bytes(size.0)),
            Self::Disk => resources.spill_bytes.map_or(0, more_bytes),
            Self::SpareTiles => u64::from(resources.cache == Cache::NeededAndSpare),
            // A recomputation starts from the epoch before the latest.
            Self::KeptEpochs => {
                saved_and_kept(job)[1].saturating_sub(1 + job.training.recompute_every.min(1))
            }
            Self::Epochs if job.training.keep_epochs == KeepEpochs::All => {
                saved_and_kept(job)[1].saturating_sub(1)
            }
            Self::Width if job.model.graph.is_none() => job.model.hidden_channels as u64 - 1,
            Self::Staleness => job.training.staleness,
            Self::Precision => job.training.precision.narrower().count() as u64,
            Self::Pins => u64::from(job.plan != PlanSpec::default()),
            Self::Machines | Self::Epochs | Self::Width => 0,
        }
    }

    fn turned(self, search: &Search, steps: u64) -> Change {
        let (mut job, resources) = (search.job.clone(), search.resources);
        let (nodes, machines) = (resources.nodes(), resources.machines.len() as u32);
        job.cluster.machines = Some(machines);
        let raise = |key: &str, size: &mut Option<ByteSize>, bytes: u64| {
            let raised = ByteSize(rung(rung_below(bytes) + steps));
            *size = Some(raised);
            format!("[cluster] {key} = \"{}\"", raised.to_string().replace(' ', ""))
        };
        let cluster = &mut job.cluster;
        let lines = match self {
            Self::Nodes => format!("[cluster] nodes = {}", cluster.nodes.insert(nodes + steps as u32)),
            Self::Machines => {
                let machines = cluster.machines.insert(machines + steps as u32);
                let nodes = cluster.nodes.insert(nodes + steps as u32 * resources.machines[0].nodes);
                format!("[cluster] machines = {machines} and nodes = {nodes}")
            }
            Self::Memory => raise("memory", &mut cluster.memory, resources.cap_bytes),
            Self::MachineMemory => raise(
                "machine_memory",
                &mut cluster.machine_memory,
                resources.machines[0].hardware.memory_bytes,
            ),
            Self::Disk => raise("disk", &mut cluster.disk, resources.spill_bytes.unwrap_or(0)),
            Self::SpareTiles => format!("[cluster] spare_tiles = {}", cluster.spare_tiles.insert(false)),
            Self::KeptEpochs => {
                let kept = saved_and_kept(search.job)[1] - steps;
                job.training.keep_epochs = KeepEpochs::Latest(kept);
                format!("[training] keep_epochs = {kept}")
            }
            Self::Epochs => {
                job.training.epochs = (saved_and_kept(search.job)[1] - steps) * job.training.save_every;
                format!("[training] epochs = {}", job.training.epochs)
            }
            Self::Width => {
                job.model.hidden_channels -= steps as usize;
                format!("[model] hidden_channels = {}", job.model.hidden_channels)
            }
            Self::Staleness => {
                job.training.staleness -= steps;
                format!("[training] staleness = {}", job.staleness_bound())
            }
            Self::Precision => {
                job.training.precision =
                    job.training.precision.narrower().nth(steps as usize - 1).expect("it has so many steps");
                format!("[training] precision = \"{}\"", job.training.precision)
            }
            Self::Pins => {
                job.plan = PlanSpec::default();
                "no [plan] table".into()
            }
        };
        Change { job, lines }
    }

    /// The least turn that is accepted: found by estimates, then confirmed.
    fn nearest(self, search: &Search) -> Option<String> {
        let most = self.steps(search);
        let seems_to_fit =
            |steps| self.turned(search, steps).ask(search, |it| it.seems_to_fit().then_some(())).is_some();
        let mut strides = (0..).map(|power| 4u64.pow(power)).take_while(|&steps| steps < most).chain([most]);
        let mut fitting = strides.find(|&steps| steps > 0 && seems_to_fit(steps))?;
        let mut failing = fitting / 4;
        while failing + 1 < fitting {
            let middle = failing.midpoint(fitting);
            *(if seems_to_fit(middle) { &mut fitting } else { &mut failing }) = middle;
        }
        self.confirmed(search, fitting)
    }

    /// The first turn that is accepted, of some from `fitting` on.
    fn confirmed(self, search: &Search, fitting: u64) -> Option<String> {
        let most = self.steps(search);
        let further =
            [0, 1, 2, 4, 8, 16, 32].into_iter().map(|extra| fitting + extra).filter(|&steps| steps <= most);
        further.map(|steps| self.turned(search, steps)).find_map(|change| {
            let best_seconds =
                |it: &Search| it.run().ok().filter(|found| found[0].fits()).map(|it| it[0].epoch_seconds());
            let seconds = duration(change.ask(search, best_seconds)?);
            Some(match self {
                Self::Precision => format!(
                    "{}\n    (about {seconds} an epoch, and other weights than in float32)",
                    change.lines
                ),
                _ => change.lines,
            })
        })
    }
}

impl Change {
    /// Puts a question to the changed job's search, unless the change makes the job impossible.
    fn ask<T>(&self, old: &Search, question: impl Fn(&Search) -> Option<T>) -> Option<T> {
        let (job, meta) = (&self.job, &old.graph.meta);
        let model = match job.model == old.job.model {
            true => {
                (job.training.precision != old.job.training.precision).then(|| old.programs.model.clone())
            }
            false => Some(Model::for_graph(&job.model, meta).ok()?),
        };
        let programs = model.map(|model| Programs::new(model, meta, job)).transpose().ok()?;
        let programs = programs.as_ref().unwrap_or(old.programs);
        let search = Search { job, programs, graph: old.graph, resources: &old.resources.restated(job) };
        grids::check_pins(&search).ok().and_then(|()| question(&search))
    }
}

fn rung(index: u64) -> u64 {
    (10 + index % RUNGS_A_DECADE) * 10u64.pow((index / RUNGS_A_DECADE) as u32)
}

fn rung_below(bytes: u64) -> u64 {
    (0..RUNGS_A_DECADE * DECADES).rfind(|&index| rung(index) <= bytes).unwrap_or(0)
}

/// The refusal of a job whose `closest` plan does not fit.
pub(crate) fn explain(search: &Search, closest: &Candidate) -> Result<Refused> {
    let (resources, mut text) = (search.resources, String::new());
    let nodes = counted(resources.nodes().into(), "node");
    writeln!(text, "this job does not fit {nodes} of {}.", ByteSize(resources.cap_bytes))?;
    describe_memory(&mut text, closest, resources)?;
    describe_disk(&mut text, closest)?;
    let is_the_cap = |(bytes, _): &(u64, _)| resources.host.is_some() && *bytes == resources.cap_bytes;
    if let Some((_, name)) = stratum_base::memory_limits().find(is_the_cap)
        && closest.cut.peak_node_bytes() > resources.cap_bytes
    {
        return Ok(Refused(format!("{text}A node may use no more than `{name}` allows. Raise that.")));
    }
    let stand_in = search.graph.stand_in();
    let search = &Search { graph: stand_in.as_ref().unwrap_or(search.graph), ..*search };
    if search.programs.model.layers() > MOST_LAYERS_ADVISED {
        let steps =
            (rung_below(closest.cut.peak_node_bytes()) + 1).checked_sub(rung_below(resources.cap_bytes));
        let change = steps.and_then(|steps| Knob::Memory.confirmed(search, steps));
        change.into_iter().try_for_each(|change| writeln!(text, "It should fit with {change}"))?;
        return Ok(Refused(text + "No other change was tried, as the model is very deep."));
    }
    let changes: Vec<String> = Knob::ALL.par_iter().filter_map(|knob| knob.nearest(search)).collect();
    if changes.is_empty() {
        let lacking = if closest.layout.disks.overfull.is_some() { "disk" } else { "memory" };
        write!(text, "No single change to the job file would fit. It needs machines with more {lacking}.")?;
    } else {
        let would = if stand_in.is_some() { "should fit, by estimate" } else { "would fit" };
        write!(text, "Any one of these {would}:\n  {}", changes.join("\n  "))?;
    }
    Ok(Refused(text))
}

fn describe_memory(text: &mut String, closest: &Candidate, resources: &Resources) -> fmt::Result {
    let (grid, memory) = (closest.grid(), closest.fullest_node());
    let needed = closest.cut.peak_node_bytes();
    let beyond = needed.checked_sub(closest.layout.placement.least.memory_bytes).filter(|&bytes| bytes > 0);
    writeln!(
        text,
        "The closest plan has {} x {}, and its fullest node needs {}{}:",
        counted(grid.partitions.into(), "partition"),
        counted(grid.stages.into(), "stage"),
        ByteSize(needed),
        beyond.map(|bytes| format!(", {} too much", ByteSize(bytes))).unwrap_or_default()
    )?;
    memory.iter().try_for_each(|item| writeln!(text, "{item}"))?;
    closest
        .short_of_memory(resources)
        .iter()
        .try_for_each(|short| writeln!(text, "Whatever the cap, {short}."))
}

fn describe_disk(text: &mut String, closest: &Candidate) -> fmt::Result {
    let disks = &closest.layout.disks;
    if let Some(load) = disks.overfull {
        let [cached, checkpoints, free] =
            [load.cached_bytes, load.checkpoint_bytes, load.disk_bytes].map(ByteSize);
        let machines = counted(load.machines, "machine");
        let who = match (load.machines, load.has_run_folder) {
            (0, _) => "The run's folder would".into(),
            (1, false) => format!("A machine would cache {cached} of the dataset and"),
            (_, false) => format!("One disk, for {machines}, would cache {cached} of the dataset and"),
            (_, true) => format!("The run's disk, with {machines}, would cache {cached} of the dataset and"),
        };
        writeln!(text, "{who} hold {checkpoints} of checkpoints, and has {free} of free disk.")?;
    }
    let spilled = closest.cut.peak_spill_bytes();
    if spilled > 0 {
        writeln!(
            text,
            "It spills {} a node, and may spill {}.",
            ByteSize(spilled),
            ByteSize(disks.spill_bytes)
        )?;
    }
    Ok(())
}
