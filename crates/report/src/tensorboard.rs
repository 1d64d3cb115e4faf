//! The curves as a TensorBoard event file in `RUN/tensorboard/`.
//!
//! The file is a function of `events.jsonl` alone. A resumed run writes the same bytes over it and goes on, so
//! no epoch appears twice and a TensorBoard that is reading never notices.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;
use prost::Message;
use stratum_base::say;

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
    let mut file =
        EventFile { folder: run.join("tensorboard"), history: History::new(run), epochs: 0, bytes: 0 };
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
    history: History,
    /// How many epochs are written, and their size.
    epochs: usize,
    bytes: u64,
}

impl EventFile {
    fn catch_up(&mut self) -> Result<()> {
        if self.history.has_log() {
            self.history.catch_up()?;
        }
        let all = &self.history.epochs;
        let Some(new) = all.get(self.epochs..).filter(|new| !new.is_empty()) else { return Ok(()) };
        let (wall_time, file_version) = (all[0].time, Some("brain.Event:2".into()));
        let header = (self.epochs == 0).then_some(Event { wall_time, file_version, ..Event::default() });
        let records: Vec<u8> = header.into_iter().chain(new.iter().map(event)).flat_map(record).collect();

        fs::create_dir_all(&self.folder)?;
        let path = self.folder.join(format!("events.out.tfevents.{wall_time:.0}.stratum"));
        OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?
            .write_all_at(&records, self.bytes)?;
        (self.epochs, self.bytes) = (all.len(), self.bytes + records.len() as u64);
        Ok(())
    }
}

fn event(saved: &Saved) -> Event {
    let value = SCALARS.iter().filter_map(|scalar| {
        Some(Value { tag: scalar.tag.into(), simple_value: Some((scalar.of)(&saved.facts)? as f32) })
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
