//! What the submitter gathers into the run's folder: nodes' usage, and the timeline.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufWriter, Write};

use anyhow::Result;
use serde_json::json;
use stratum_base::timeouts::HEARTBEAT;
use stratum_cluster::disk;
use stratum_cluster::net::{Query, Status, Usage};
use stratum_cluster::run_folder::{NODES, TRACE};
use stratum_protocol::{CommitLog, Machine, Phase};

use crate::session::Session;

impl Session<'_> {
    /// Gathers all that a finished run leaves, lets the agents go, and returns the records.
    pub fn collect_results(&mut self) -> Result<CommitLog> {
        let knows =
            |status: &Status| status.heartbeat.run.as_ref().is_some_and(|run| run.phase == Phase::Finished);
        self.linger(2 * HEARTBEAT, |session| session.statuses.values().all(knows))?;
        self.write_usage();
        self.await_files()?;
        self.write_trace()?;
        self.give_back_machines()?;
        Ok(self.monitor.as_ref().map(|monitor| monitor.commit_log().clone()).unwrap_or_default())
    }

    /// The latest epoch of each of the assignment's nodes that has finished one, with its machine.
    pub fn usage(&self) -> Vec<(&Machine, &Usage)> {
        let (id, placement) = (self.assignment().spec.id, self.placement());
        let current = self
            .statuses
            .iter()
            .filter(|(name, it)| it.heartbeat.assignment == id && placement.contains(name));
        current.flat_map(|(machine, status)| status.usage.iter().map(move |usage| (machine, usage))).collect()
    }

    /// Writes `nodes.json`, unless no node has finished an epoch.
    pub fn write_usage(&self) {
        let (assignment, placement) = (self.assignment(), self.placement());
        let names = assignment.machines_by_number(&placement);
        let describe = |machine: &Machine, usage: &Usage| {
            let (partition, stage) = assignment.plan.cell_of(usage.node);
            let bytes_sent: BTreeMap<_, _> =
                usage.bytes_sent.iter().filter_map(|(to, bytes)| Some((names.get(to)?, bytes))).collect();
            json!({
                "node": usage.node, "machine": machine, "partition": partition, "stage": stage, "epoch": usage.epoch,
                "cap_bytes": assignment.resources.cap_bytes, "peak_bytes": usage.peak_bytes,
                "bytes_sent": bytes_sent, "seconds": usage.seconds,
            })
        };
        let mut nodes =
            Vec::from_iter(self.usage().into_iter().map(|(machine, usage)| describe(machine, usage)));
        nodes.sort_by_key(|node| node["node"].as_u64());
        if !nodes.is_empty() {
            let folder = self.folder.clone();
            self.files.put(NODES, move || folder.write(NODES, &nodes));
        }
    }

    /// Writes `trace.json` if the job asks for it, one machine's spans in memory at a time.
    pub fn write_trace(&self) -> Result<()> {
        let assignment = self.assignment();
        if !assignment.subject.job.training.trace {
            return Ok(());
        }
        let plan = &assignment.plan;
        disk::replace(&self.folder.path(TRACE), |draft| {
            let mut out = BufWriter::new(File::create(draft)?);
            let name = |kind, pid, tid, name: String| {
                json!({ "name": kind, "ph": "M", "pid": pid, "tid": tid, "args": { "name": name } })
                    .to_string()
            };
            let mut names = Vec::new();
            for partition in 0..plan.partitions() {
                names.push(name("process_name", partition, 0, format!("partition {partition}")));
                names.extend(
                    (0..plan.stages())
                        .map(|stage| name("thread_name", partition, stage, format!("stage {stage}"))),
                );
            }
            write!(out, "{{\"traceEvents\":[\n{}", names.join(",\n"))?;
            // A machine whose disk hangs would never finish its answer.
            let can_read = |it: &Status| it.heartbeat.has_sound_disk() || it.heartbeat.stored.error.is_some();
            for (machine, _) in self.statuses.iter().filter(|(_, status)| can_read(status)) {
                let lines = self.client.bytes(self.address_of(machine)?, &Query::Trace).unwrap_or_default();
                // A killed agent may have left half a line.
                for line in String::from_utf8_lossy(&lines)
                    .lines()
                    .filter(|line| serde_json::from_str::<serde::de::IgnoredAny>(line).is_ok())
                {
                    write!(out, ",\n{line}")?;
                }
            }
            writeln!(out, "\n]}}")?;
            Ok(out.flush()?)
        })
    }
}
