//! The page: the files of `page/` and the run's numbers, in one HTML file that fetches nothing.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use stratum_archive::status::Best;
use stratum_base::input::read_plain;
use stratum_model::Objective;
use stratum_protocol::Facts;

use crate::history::{SCALARS, Saved};
use crate::snapshot::Snapshot;
use crate::timeline::latest_spans;

const TEMPLATE: &str = include_str!("../page/index.html");
const STYLES: [&str; 2] = [include_str!("../page/vendor/uPlot.min.css"), include_str!("../page/style.css")];
const SCRIPTS: [&str; 8] = [
    concat!("/*\n", include_str!("../page/vendor/LICENSE"), "*/"),
    include_str!("../page/vendor/uPlot.iife.min.js"),
    include_str!("../page/common.js"),
    include_str!("../page/summary.js"),
    include_str!("../page/curves.js"),
    include_str!("../page/cluster.js"),
    include_str!("../page/timeline.js"),
    include_str!("../page/main.js"),
];

/// How many of the latest saved epochs are listed with their hashes.
const LISTED_EPOCHS: usize = 8;

impl Snapshot<'_> {
    /// Writes `report.html` in the run's folder, and returns its path.
    pub fn write_page(&self) -> Result<PathBuf> {
        self.run.replace("report.html", self.page(false).as_bytes())?;
        Ok(self.run.path("report.html"))
    }

    /// A `live` page keeps asking its server for [`Self::data`].
    pub(crate) fn page(&self, live: bool) -> String {
        // Names and reasons come from other machines, and must not be able to close the script element.
        let data = self.data(live).to_string().replace('<', "\\u003c");
        let frame =
            TEMPLATE.replace("/*styles*/", &STYLES.join("\n")).replace("/*scripts*/", &SCRIPTS.join("\n"));
        frame.replacen("/*data*/", &data, 1)
    }

    /// Has the page draw another run's curves beside this one's.
    pub fn compare_with(&mut self, other: &Snapshot) {
        // The runs of a sweep may differ only in the folders above them.
        let above = self.run.0.ancestors().skip(1).find_map(|common| other.run.0.strip_prefix(common).ok());
        let is_taken = other.name() == self.name() || self.others.iter().any(|it| it["name"] == other.name());
        let name = above.filter(|_| is_taken).map_or(other.name(), |path| path.to_string_lossy().into());
        self.others.push(json!({ "name": name, "metric": other.metric(), "curves": other.curves() }));
    }

    fn curves(&self) -> BTreeMap<&'static str, Vec<Option<f64>>> {
        let epochs = &self.history.epochs;
        let column = |of: &dyn Fn(&Saved) -> Option<f64>| Vec::from_iter(epochs.iter().map(of));
        let mut curves: BTreeMap<_, _> = SCALARS
            .iter()
            .map(|scalar| (scalar.name, column(&|saved| (scalar.of)(&self.as_now(&saved.facts)))))
            .collect();
        curves.insert("epoch", column(&|saved| Some(saved.epoch as f64)));
        curves.insert("time", column(&|saved| Some(saved.time)));
        curves
    }

    /// What the page's scripts draw.
    pub(crate) fn data(&self, live: bool) -> Value {
        let epochs = &self.history.epochs;
        let norms = || epochs.iter().map(|it| &it.facts.grad_norms).filter(|norms| !norms.is_empty());
        let latest = epochs[epochs.len().saturating_sub(LISTED_EPOCHS)..].iter();
        // Only these tables: the rest of a job may name buckets and hosts, and pages get passed around.
        let job = json!(self.job);
        json!({
            "live": live,
            "name": self.name(),
            "time": self.time,
            "status": self.status,
            "job": { "model": job["model"], "optimizer": job["optimizer"], "training": job["training"] },
            "metric": self.metric(),
            "headline": self.status.best.clone().map(|best| Best { facts: self.as_now(&best.facts), ..best }),
            "module": self.module(),
            "plan": self.plan,
            "curves": self.curves(),
            "sampled": self.history.sampled,
            "others": self.others,
            "grad_norms": { "first": norms().next(), "latest": norms().next_back() },
            "latest": Vec::from_iter(latest.map(|it| Saved { facts: self.as_now(&it.facts), ..it.clone() })),
            "outages": Vec::from_iter(self.outages()),
            "remarks": self.history.remarks,
            "moves": self.history.moves,
            "stalled_seconds": self.stalled_seconds(),
            "nodes": self.nodes,
            "traffic": self.traffic(),
            "spans": latest_spans(self.run),
        })
    }

    /// A run may be resumed with another metric, and all its scores are then shown by that one.
    pub(crate) fn as_now(&self, facts: &Facts) -> Facts {
        let by_metric = self.metric().map(|metric| facts.scores.by(&metric));
        Facts { scores: by_metric.unwrap_or_else(|| facts.scores.clone()), ..facts.clone() }
    }

    /// What the scores measure.
    fn metric(&self) -> Option<String> {
        Some(Objective::name_of(self.dataset.as_ref()?, &self.job.as_ref()?.training))
    }

    /// The class of the torch module that the model was traced from.
    fn module(&self) -> Option<String> {
        #[derive(Deserialize)]
        struct Traced {
            name: String,
        }
        let graph = self.job.as_ref()?.model.graph.as_ref()?;
        let text = read_plain(&self.run.path("job/job.model.json")).or_else(|_| read_plain(graph));
        Some(serde_json::from_slice::<Traced>(&text.ok()?).ok()?.name)
    }
}
