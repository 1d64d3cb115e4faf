//! The saved epochs and the stalls of `events.jsonl`, read a little further each time.

use std::collections::{BTreeSet, VecDeque};
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use stratum_base::NodeId;
use stratum_cluster::events::{Rebalanced, SampledSteps, parse_line};
use stratum_cluster::run_folder::EVENTS;
use stratum_protocol::stragglers::Slow;
use stratum_protocol::{Cause, Epoch, Facts, Stall};

/// So many moves of tiles are drawn.
const MOST_MOVES: usize = 100;

/// An `epoch_saved` event.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub time: f64,
    pub epoch: Epoch,
    #[serde(flatten)]
    pub facts: Facts,
    pub weights_sha256: String,
    pub machines: Vec<String>,
}

/// One number that an epoch may have.
pub(crate) struct Scalar {
    /// Its field in the log, and its name on the page and in Prometheus.
    pub name: &'static str,
    /// Its tag in TensorBoard.
    pub tag: &'static str,
    pub meaning: &'static str,
    pub of: fn(&Facts) -> Option<f64>,
}

const fn scalar(
    name: &'static str,
    tag: &'static str,
    meaning: &'static str,
    of: fn(&Facts) -> Option<f64>,
) -> Scalar {
    Scalar { name, tag, meaning, of }
}

/// All that is drawn as a curve.
#[rustfmt::skip]
pub(crate) const SCALARS: [Scalar; 11] = [
    scalar("loss", "loss/train", "Training loss", |f| f.loss),
    scalar("val_loss", "loss/val", "Validation loss", |f| f.scores.val_loss),
    scalar("val_score", "score/val", "Validation score", |f| f.scores.val_score),
    scalar("test_score", "score/test", "Test score", |f| f.scores.test_score),
    scalar("train_score", "score/train", "Training score", |f| f.scores.train_score),
    scalar("lr", "optimizer/lr", "Learning rate", |f| f.lr),
    scalar("grad_norm", "optimizer/grad_norm", "Norm of the gradient", |f| f.grad_norms.iter().copied().reduce(f64::hypot)),
    scalar("seconds", "cluster/epoch_seconds", "Wall time", |f| Some(f.seconds)),
    scalar("traffic_bytes", "cluster/traffic_bytes", "Bytes between nodes", |f| Some(f.bytes_between_nodes as f64)),
    scalar("peak_node_bytes", "cluster/peak_node_bytes", "Fullest node's peak", |f| Some(f.peak_node_bytes as f64)),
    scalar("staleness_seen", "cluster/staleness_seen", "Age of the oldest weights used", |f| Some(f.staleness_seen as f64)),
];

/// The time from a `stalled` event to whatever ends it. Further `stalled` events add to it.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(crate) struct Outage {
    pub began: f64,
    /// None while it lasts.
    pub ended: Option<f64>,
    /// The last epoch saved before it.
    pub epoch: Epoch,
    pub cause: Cause,
    pub reasons: Vec<String>,
    pub unreachable: BTreeSet<NodeId>,
}

/// A `slow` or a `replanned` event.
#[derive(Debug, Serialize)]
pub(crate) struct Remark {
    time: f64,
    /// The last epoch saved before it.
    epoch: Epoch,
    text: String,
}

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Line {
    SampledSteps(SampledSteps),
    EpochSaved(Saved),
    Stalled {
        time: f64,
        #[serde(flatten)]
        stall: Stall,
    },
    Slow {
        time: f64,
        #[serde(flatten)]
        slow: Slow,
    },
    Replanned {
        time: f64,
        reason: String,
    },
    Rebalanced(Rebalanced),
    #[serde(alias = "stopped", alias = "failed")]
    Resumed {
        time: f64,
    },
}

/// What the log has told so far.
#[derive(Debug, Default)]
pub(crate) struct History {
    log: PathBuf,
    /// It has the time at which the run began, and so tells the run from a later one in the same folder.
    first_line: Vec<u8>,
    read_bytes: u64,
    /// The log's length and time when it was last read.
    seen: Option<(u64, SystemTime)>,
    /// Of their latest attempt.
    pub sampled: Vec<SampledSteps>,
    pub epochs: Vec<Saved>,
    pub outages: Vec<Outage>,
    pub remarks: Vec<Remark>,
    /// The latest.
    pub moves: VecDeque<Rebalanced>,
}

impl History {
    pub fn new(run: &Path) -> Self {
        Self { log: run.join(EVENTS), ..Self::default() }
    }

    pub fn has_log(&self) -> bool {
        self.log.is_file()
    }

    /// Reads the lines that have been finished since the last call.
    pub fn catch_up(&mut self) -> Result<()> {
        let file = stratum_base::input::open_plain(&self.log)
            .with_context(|| format!("cannot read {}", self.log.display()))?;
        let (mut first_line, mut line) = (Vec::new(), Vec::new());
        // `stratum train` polls this, and would take its reading for work that moves.
        let (metadata, mut log) = (file.metadata()?, BufReader::new(file));
        let (file_bytes, changed) = (metadata.len(), metadata.modified()?);
        if self.seen == Some((file_bytes, changed)) {
            return Ok(());
        }
        log.read_until(b'\n', &mut first_line)?;
        if first_line != self.first_line || file_bytes < self.read_bytes {
            *self = Self { log: self.log.clone(), first_line, ..Self::default() };
        }
        log.seek(SeekFrom::Start(self.read_bytes))?;
        while log.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            // Events of other kinds do not parse.
            parse_line(&line).into_iter().for_each(|line| self.take(line));
            self.read_bytes += line.len() as u64;
            line.clear();
        }
        self.seen = Some((file_bytes, changed));
        Ok(())
    }

    fn take(&mut self, line: Line) {
        let epoch = self.epochs.last().map_or(0, |saved| saved.epoch);
        let open = self.outages.last_mut().filter(|outage| outage.ended.is_none());
        match (line, open) {
            (Line::SampledSteps(latest), _) => {
                self.sampled.retain(|earlier| earlier.step < latest.step && earlier.steps == latest.steps);
                self.sampled.push(latest);
            }
            (Line::EpochSaved(saved), _) => self.epochs.push(saved),
            (Line::Stalled { stall, .. }, Some(outage)) => {
                outage.reasons.push(stall.reason);
                outage.unreachable.extend(stall.unreachable);
            }
            (Line::Stalled { time, stall }, None) => self.outages.push(Outage {
                began: time,
                ended: None,
                epoch,
                cause: stall.cause,
                reasons: vec![stall.reason],
                unreachable: stall.unreachable.into_iter().collect(),
            }),
            (Line::Slow { time, slow }, _) => {
                self.remarks.push(Remark { time, epoch, text: slow.to_string() })
            }
            (Line::Replanned { time, reason }, _) => {
                self.remarks.push(Remark { time, epoch, text: format!("replanned: {reason}") })
            }
            (Line::Rebalanced(moved), _) => {
                self.moves.push_back(moved);
                self.moves.drain(..self.moves.len().saturating_sub(MOST_MOVES));
            }
            (Line::Resumed { time }, open) => open.into_iter().for_each(|outage| outage.ended = Some(time)),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn stalled(time: f64, node: u32) -> serde_json::Value {
        json!({
            "time": time, "event": "stalled", "cause": "process",
            "unreachable": [node], "machines": [], "reason": "gone",
        })
    }

    #[test]
    fn a_longer_run_in_the_same_folder_is_not_mixed_with_the_earlier() -> Result<()> {
        let run = tempfile::tempdir()?;
        let mut history = History::new(run.path());
        for began in [1.0, 1000.0] {
            std::fs::write(&history.log, format!("{}\n", stalled(began, 4)))?;
            history.catch_up()?;
            assert_eq!(Vec::from_iter(history.outages.iter().map(|outage| outage.began)), [began]);
        }
        Ok(())
    }

    #[test]
    fn stalls_in_a_row_are_one_outage_and_half_a_line_waits() -> Result<()> {
        let run = tempfile::tempdir()?;
        let log = format!(
            "{}\n{}\n{}\n",
            stalled(1.0, 4),
            stalled(2.0, 2),
            json!({ "time": 5.0, "event": "resumed" })
        );
        let mut history = History::new(run.path());
        for (length, ended) in [(log.len() - 1, None), (log.len(), Some(5.0))] {
            std::fs::write(&history.log, &log[..length])?;
            history.catch_up()?;
            let [outage] = &history.outages[..] else { panic!("{:?}", history.outages) };
            assert_eq!((outage.began, outage.ended, outage.unreachable.len()), (1.0, ended, 2));
        }
        Ok(())
    }
}
