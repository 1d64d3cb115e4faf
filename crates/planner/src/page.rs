//! A plan as a page of text.

use std::fmt::{self, Display, Formatter};

use stratum_base::ByteSize;
use stratum_plan::Stash;

use crate::cost::Floor;
use crate::placement::Together;
use crate::prediction::{Item, Prediction, StageSummary};

impl Display for Prediction {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.overview(f)?;
        writeln!(f, "\nStages")?;
        for (index, stage) in self.by_stage.iter().enumerate() {
            writeln!(f, "  {index:>2}  {stage}")?;
        }
        writeln!(
            f,
            "\nThe fullest node: {} of {}",
            ByteSize(self.peak_node_bytes),
            ByteSize(self.cap_bytes)
        )?;
        self.memory.iter().try_for_each(|item| writeln!(f, "{item}"))?;
        if let Some(bytes) = self.sampled_steps_bytes {
            writeln!(f, "\nThe sampled steps: at most {}, where `stratum train` runs", ByteSize(bytes))?;
        }
        if !self.runners_up.is_empty() {
            writeln!(f, "\nRunners-up")?;
        }
        for other in &self.runners_up {
            let time = other.epoch_seconds.map_or_else(String::new, duration);
            writeln!(f, "  {:>4} x {:<3} {time:>8}  {}", other.partitions, other.stages, other.reason)?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(f, "\nWarning: {warning}."))
    }
}

impl Prediction {
    /// The plan in one line.
    pub fn headline(&self) -> String {
        let int16 =
            self.int16_epoch_seconds.map(|seconds| format!(", or {} with \"int16\"", duration(seconds)));
        let int8 = self.int8_epoch_seconds.map(|seconds| {
            format!(
                "; links set the pace, and with precision = \"int8\" it would be about {}{}",
                duration(seconds),
                int16.unwrap_or_default()
            )
        });
        format!(
            "{} x {} on {}, about {} an epoch{}",
            counted(self.partitions.into(), "partition"),
            counted(self.stages.into(), "stage"),
            counted(self.machines.into(), "machine"),
            duration(self.epoch_seconds),
            int8.unwrap_or_default()
        )
    }

    fn overview(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.headline())?;
        let nodes = self.partitions * self.stages;
        write!(f, "  nodes    {nodes} with {} each", counted(self.threads.into(), "thread"))?;
        if self.idle_nodes > 0 {
            write!(f, "; {} left idle", self.idle_nodes)?;
        }
        if nodes > self.machines && self.partitions > 1 && self.stages > 1 {
            f.write_str(match self.together {
                Together::Partition => "; a partition's stages share a machine",
                Together::Stage => "; a stage's partitions share a machine",
            })?;
        }
        if let [least @ ..1.0, most] = self.partition_sizes {
            write!(f, "\n  sizes    {least:.2} to {most:.2} times the mean partition, to suit the machines")?;
        }
        match self.hubs {
            0 if self.listed_vertices > 0 => writeln!(
                f,
                "\n  hubs     {} with {} mirrors, each chosen by the sums that it saves",
                self.listed_vertices, self.mirrors
            )?,
            0 => writeln!(f, "\n  hubs     none is split")?,
            hubs => writeln!(
                f,
                "\n  hubs     {hubs} above degree {}, with {} mirrors",
                self.hub_degree, self.mirrors
            )?,
        }
        if self.bytes_between_nodes > 0 {
            writeln!(
                f,
                "  traffic  at most {} an epoch, {:.0}% of the naive split's {}; the busiest machine has {:.2} times the mean",
                ByteSize(self.usual_bytes),
                100.0 * self.share_of_naive(),
                ByteSize(self.naive_bytes),
                self.busiest_machine_ratio
            )?;
        }
        if self.bytes_between_racks > 0 {
            let how = if self.relays { "; each adds up its partial sums first" } else { "" };
            writeln!(
                f,
                "  racks    at most {} an epoch between them{how}",
                ByteSize(self.bytes_between_racks)
            )?;
        }
        if self.delta_coding {
            let share = self.delta_coded_share;
            let some = if share < 1.0 { format!("{:.0}% of the ", 100.0 * share) } else { String::new() };
            writeln!(f, "  coding   {some}partial sums travel as differences from the layer before's")?;
        }
        for other in &self.narrower {
            let (name, time) = (other.precision.to_string(), duration(other.epoch_seconds));
            writeln!(
                f,
                "  {name:<8} would take about {time} an epoch, and {} a node",
                ByteSize(other.peak_node_bytes)
            )?;
        }
        let Floor { cores, links } = self.floor_seconds;
        writeln!(
            f,
            "  floor    {} for the cores' arithmetic, {} for the links",
            duration(cores),
            duration(links)
        )?;
        let share = |seconds: f64| 100.0 * seconds / self.epoch_seconds;
        writeln!(
            f,
            "  waiting  {:.0}% for links, {:.0}% for disks",
            share(self.link_seconds),
            share(self.disk_seconds)
        )
    }
}

impl Display for StageSummary {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let span = match &self.layers[..] {
            [first, .., last] => format!("{first} to {last}"),
            one => one.concat(),
        };
        write!(
            f,
            "{span:<21} {:>8} {:>8} a batch",
            ByteSize(self.memory_bytes),
            duration(self.batch_seconds)
        )?;
        for (way, verb) in [
            (Stash::Keep, "keeps"),
            (Stash::Park, "parks"),
            (Stash::Recompute, "recomputes"),
            (Stash::Spill, "spills"),
        ] {
            match self.stash.iter().filter(|&&stash| stash == way).count() {
                0 => {}
                layers => write!(f, ", {verb} {layers}")?,
            }
        }
        if self.spill_bytes > 0 { write!(f, " ({})", ByteSize(self.spill_bytes)) } else { Ok(()) }
    }
}

impl Display for Item {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "  {:>9}  {}", ByteSize(self.bytes), self.name)
    }
}

pub(crate) fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// A time as people read it, such as `8.2 min`.
pub fn duration(seconds: f64) -> String {
    match seconds {
        ..0.01 => format!("{:.1} ms", seconds * 1e3),
        ..1.0 => format!("{:.0} ms", seconds * 1e3),
        ..120.0 => format!("{seconds:.1} s"),
        ..7200.0 => format!("{:.1} min", seconds / 60.0),
        ..259_200.0 => format!("{:.1} h", seconds / 3600.0),
        _ => format!("{:.1} days", seconds / 86_400.0),
    }
}
