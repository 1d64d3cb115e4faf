//! The curves as a TensorBoard event file in `RUN/tensorboard/`.
//!
//! The file is a function of `events.jsonl` alone. A resumed run writes the same bytes over it and goes on, so
//! no epoch appears twice and a TensorBoard that is reading never notices.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, ensure};
use prost::Message;
use stratum_base::say;
use stratum_cluster::run_folder::open_own;

use crate::history::{History, SCALARS, Saved};

const PERIOD: Duration = Duration::from_secs(1);

/// The part of TensorFlow's `event.proto` that scalars need.
#[derive(Message)]
struct Event {
    #[prost(double, tag = "1")]
    wall_time: f64,
    #[prost(uint64, tag = "2")]
    step: u64,
    #[prost(string, optional, tag = "3")]
    file_version: Option<String>,
    #[prost(message, optional, tag = "5")]
    summary: Option<Summary>,
}

#[derive(Message)]
struct Summary {
    #[prost(message, repeated, tag = "1")]
    value: Vec<Value>,
}

#[derive(Message)]
struct Value {
    #[prost(string, tag = "1")]
    tag: String,
    #[prost(float, optional, tag = "2")]
    simple_value: Option<f32>,
}

/// Keeps the event file of `run` up to date while `work` trains it. Trouble with the file is only a warning.
pub fn record_during<T>(run: &Path, work: impl FnOnce() -> T) -> T {
    let mut file = EventFile::new(run);
    let (working, done) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(move || {
            while done.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                // The next call makes up for a failure.
                let _ = file.catch_up();
            }
            if let Err(error) = file.catch_up() {
                say(format_args!("warning: TensorBoard's file is behind: {error:#}"));
            }
        });
        let _working = working;
        work()
    })
}

struct EventFile {
    folder: PathBuf,
    /// Its epochs are dropped once they are written, so that a long run does not grow.
    history: History,
    /// When the first epoch was saved, and up to which epoch and byte the file is written.
    began: Option<f64>,
    /// The first that the log names. What is written stays, so a later metric gets curves of its own.
    metric: Option<String>,
    epoch: u64,
    bytes: u64,
}

impl EventFile {
    fn new(run: &Path) -> Self {
        Self {
            folder: run.join("tensorboard"),
            history: History::new(run),
            began: None,
            metric: None,
            epoch: 0,
            bytes: 0,
        }
    }

    fn catch_up(&mut self) -> Result<()> {
        if self.history.has_log() {
            self.history.catch_up()?;
        }
        self.history.outages.clear();
        // A log that a full disk has cut back is read again from its start.
        self.history.epochs.retain(|saved| saved.epoch > self.epoch);
        let new = &self.history.epochs;
        let Some((first, last)) = new.first().zip(new.last()) else { return Ok(()) };
        let (wall_time, file_version) = (*self.began.get_or_insert(first.time), Some("brain.Event:2".into()));
        let header = (self.bytes == 0).then_some(Event { wall_time, file_version, ..Event::default() });
        self.metric = self.metric.take().or_else(|| new.iter().find_map(|it| it.facts.scores.metric.clone()));
        let events = new.iter().map(|saved| event(saved, self.metric.as_ref()));
        let records: Vec<u8> = header.into_iter().chain(events).flat_map(record).collect();

        // A copy of a run comes with its links, which could lead to any of the user's folders.
        ensure!(!self.folder.is_symlink(), "{} is a link, which is not followed", self.folder.display());
        fs::create_dir_all(&self.folder)?;
        let path = self.folder.join(format!("events.out.tfevents.{wall_time:.0}.stratum"));
        open_own(&path, fs::File::options().write(true).create(true))?.write_all_at(&records, self.bytes)?;
        (self.epoch, self.bytes) = (last.epoch, self.bytes + records.len() as u64);
        self.history.epochs = Vec::new();
        Ok(())
    }
}

fn event(saved: &Saved, first_metric: Option<&String>) -> Event {
    let other_metric = saved.facts.scores.metric.as_ref().filter(|&metric| Some(metric) != first_metric);
    let value = SCALARS.iter().filter_map(|scalar| {
        let suffix = other_metric.filter(|_| scalar.tag.starts_with("score/"));
        let tag = suffix.map_or(scalar.tag.into(), |metric| format!("{}/{metric}", scalar.tag));
        Some(Value { tag, simple_value: Some((scalar.of)(&saved.facts)? as f32) })
    });
    let summary = Some(Summary { value: value.collect() });
    Event { wall_time: saved.time, step: saved.epoch, file_version: None, summary }
}

/// A TFRecord: the length and then the message, each followed by its masked checksum.
fn record(event: Event) -> Vec<u8> {
    let checksum =
        |bytes: &[u8]| crc32c::crc32c(bytes).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes();
    let message = event.encode_to_vec();
    let length = (message.len() as u64).to_le_bytes();
    [&length[..], &checksum(&length), &message, &checksum(&message)].concat()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn written_epochs_are_forgotten_and_the_file_is_the_same_however_they_came() -> Result<()> {
        let run = tempfile::tempdir()?;
        let saved = |epoch: u64| {
            let mut line = json!({ "event": "epoch_saved", "time": epoch, "epoch": epoch });
            (line["weights_sha256"], line["machines"]) = (json!(""), json!([]));
            let facts = serde_json::to_value(stratum_protocol::Facts::default()).expect("plain data");
            facts.as_object().into_iter().flatten().for_each(|(name, value)| line[name] = value.clone());
            format!("{line}\n")
        };
        let write = |lengths: &[u64]| -> Result<_> {
            let mut file = EventFile::new(run.path());
            for &length in lengths {
                fs::write(run.path().join("events.jsonl"), (1..=length).map(saved).collect::<String>())?;
                file.catch_up()?;
                assert!(file.history.epochs.is_empty());
            }
            Ok(fs::read(file.folder.join("events.out.tfevents.1.stratum"))?)
        };
        assert_eq!(write(&[3, 2, 5])?, write(&[5])?);
        Ok(())
    }
}
