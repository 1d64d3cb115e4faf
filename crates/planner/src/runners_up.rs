//! The plans that lost, each with its reason.

use serde::Serialize;
use stratum_base::ByteSize;
use stratum_plan::Stash;

use crate::candidate::Candidate;
use crate::layout::Class;
use crate::search::FINALISTS;

/// A plan that lost. Its counts are mostly estimates.
#[derive(Clone, Debug, Serialize)]
pub struct RunnerUp {
    /// Rows of its grid.
    pub partitions: u32,
    /// Columns of its grid.
    pub stages: u32,
    /// An epoch's time, if it fits.
    pub epoch_seconds: Option<f64>,
    /// Why it lost.
    pub reason: String,
}

impl Candidate<'_> {
    /// Cores that are at work at once.
    fn busy_cores(&self) -> f64 {
        let active = self.layout.in_flight() as f64;
        let each = |it: &Class| f64::from(it.threads).min(it.allotment.cores_for_each(active));
        self.layout.classes.iter().map(|class| each(class) * active * f64::from(class.partitions)).sum()
    }

    fn why_behind(&self, winner: &Self) -> String {
        if !self.fits() {
            return format!("does not fit: a node would need {}", ByteSize(self.cut.peak_node_bytes()));
        }
        let mut reasons = Vec::new();
        for (way, verb) in [(Stash::Recompute, "recomputes"), (Stash::Spill, "spills")] {
            if self.layers_that(way) > winner.layers_that(way) {
                reasons.push(format!("{verb} {} of the layers", self.layers_that(way)));
            }
        }
        if self.busy_cores() < 0.97 * winner.busy_cores() {
            reasons.push(format!(
                "keeps {:.0} cores busy, not {:.0}",
                self.busy_cores(),
                winner.busy_cores()
            ));
        }
        if self.batch_bytes() > 1.03 * winner.batch_bytes() {
            reasons.push(match winner.batch_bytes() > 0.0 {
                true => {
                    format!("moves {:.0}% more", 100.0 * (self.batch_bytes() / winner.batch_bytes() - 1.0))
                }
                false => "moves rows between nodes".into(),
            });
        }
        if self.cut.time.link_seconds > winner.cut.time.link_seconds + 0.02 * winner.cut.time.seconds {
            reasons.push("waits longer for links".into());
        }
        if reasons.is_empty() {
            let close = self.cut.time.seconds < 1.1 * winner.cut.time.seconds;
            reasons.push(if close { "about as good" } else { "its nodes wait longer for each other" }.into());
        }
        reasons.join(", ")
    }
}

/// The finalists among `others`, and the best of them that has one stage.
pub(crate) fn runners_up(winner: &Candidate, others: &[Candidate]) -> Vec<RunnerUp> {
    let one_stage =
        others.iter().position(|other| other.grid().stages == 1).filter(|_| winner.grid().stages > 1);
    let told = others.iter().enumerate().filter(|&(rank, _)| rank + 1 < FINALISTS || Some(rank) == one_stage);
    let summary = |(_, other): (usize, &Candidate)| RunnerUp {
        partitions: other.grid().partitions,
        stages: other.grid().stages,
        epoch_seconds: other.fits().then_some(other.epoch_seconds()),
        reason: other.why_behind(winner),
    };
    told.map(summary).collect()
}
