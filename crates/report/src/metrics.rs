//! A snapshot in Prometheus's text format.

use anyhow::Result;
use prometheus::{Counter, GaugeVec, Opts, Registry, TextEncoder};
use stratum_archive::status::State;

use crate::history::SCALARS;
use crate::snapshot::Snapshot;

/// Metrics that all start with `stratum_` and carry the run's name.
struct Metrics(Registry);

impl Metrics {
    fn gauges(&self, name: &str, help: &str, labels: &[&str]) -> Result<GaugeVec> {
        let gauges = GaugeVec::new(Opts::new(name, help), labels)?;
        self.0.register(Box::new(gauges.clone()))?;
        Ok(gauges)
    }

    /// A number that is not known is left out.
    fn gauge(&self, name: &str, help: &str, value: Option<f64>) -> Result<()> {
        let gauges = self.gauges(name, help, &[])?;
        value.into_iter().for_each(|value| gauges.with_label_values::<&str>(&[]).set(value));
        Ok(())
    }

    fn counter(&self, name: &str, help: &str, value: f64) -> Result<()> {
        let counter = Counter::new(name, help)?;
        counter.inc_by(value.max(0.0));
        Ok(self.0.register(Box::new(counter))?)
    }
}

impl Snapshot<'_> {
    /// The run's metrics, as Prometheus scrapes them.
    pub fn metrics(&self) -> Result<String> {
        let run = [("run".to_owned(), self.name())];
        let metrics = Metrics(Registry::new_custom(Some("stratum".into()), Some(run.into()))?);
        self.measure_progress(&metrics)?;
        self.measure_nodes(&metrics)?;
        Ok(TextEncoder::new().encode_to_string(&metrics.0.gather())?)
    }

    fn measure_progress(&self, metrics: &Metrics) -> Result<()> {
        let (status, epochs) = (&self.status, &self.history.epochs);
        let states = metrics.gauges("state", "1 for the state that the run is in", &["state"])?;
        for state in State::ALL {
            states.with_label_values(&[state.name()]).set(f64::from(state == status.state));
        }
        // A counter that went back would be taken for one that was reset.
        if status.doubt.is_none() {
            metrics.counter("saved_epochs_total", "Epochs saved", self.saved_epochs() as f64)?;
            metrics.gauge(
                "latest_saved_epoch",
                "The number of the latest saved epoch",
                Some(status.epoch as f64),
            )?;
        }
        metrics.gauge("target_epochs", "The job's last epoch", status.epochs.map(|epochs| epochs as f64))?;
        // The log is behind if the run has gone on without its command.
        let is_behind = epochs.last().map_or(0, |saved| saved.epoch) < status.epoch;
        let unlogged = status.latest.as_ref().filter(|_| is_behind);
        let saved_at = epochs.last().map(|saved| saved.time);
        metrics.gauge("last_saved_timestamp_seconds", "When the latest epoch was saved", saved_at)?;
        metrics.counter("stalls_total", "Stalls so far", self.history.outages.len() as f64)?;
        metrics.counter("stalled_seconds_total", "Time in stalls", self.stalled_seconds())?;
        metrics.gauge(
            "unreachable_nodes",
            "Nodes that hold the run up",
            Some(status.unreachable.len() as f64),
        )?;
        SCALARS.iter().try_for_each(|scalar| {
            let help = format!("{}, in the latest epoch that has one", scalar.meaning);
            let mut newest_first = unlogged.into_iter().chain(epochs.iter().rev().map(|saved| &saved.facts));
            let latest = newest_first.find_map(|facts| (scalar.of)(&self.as_now(facts)));
            metrics.gauge(&format!("epoch_{}", scalar.name), &help, latest)
        })
    }

    fn measure_nodes(&self, metrics: &Metrics) -> Result<()> {
        let place = ["node", "machine", "partition", "stage"];
        let peaks = metrics.gauges("node_peak_bytes", "The node's largest resident size", &place)?;
        let caps = metrics.gauges("node_cap_bytes", "The cap on the node's memory", &place)?;
        let times = metrics.gauges(
            "node_epoch_seconds",
            "The node's latest epoch, by activity",
            &["node", "activity"],
        )?;
        for node in &self.nodes {
            let id = node.node.to_string();
            let place = [&id, &node.machine, &node.partition.to_string(), &node.stage.to_string()];
            peaks.with_label_values(&place).set(node.peak_bytes as f64);
            caps.with_label_values(&place).set(node.cap_bytes as f64);
            node.seconds
                .iter()
                .for_each(|(name, &seconds)| times.with_label_values(&[&id, name]).set(seconds));
        }
        // A series for each pair of machines would swamp Prometheus.
        let help = "Bytes between the machine and the others in the latest epoch";
        let links = metrics.gauges("machine_epoch_bytes", help, &["machine", "direction"])?;
        for (from, row) in self.traffic() {
            for (to, bytes) in row.into_iter().filter(|&(to, _)| to != from) {
                links.with_label_values(&[from, "sent"]).add(bytes as f64);
                links.with_label_values(&[to, "received"]).add(bytes as f64);
            }
        }
        Ok(())
    }
}
