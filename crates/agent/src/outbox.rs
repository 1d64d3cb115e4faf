//! Where nodes leave shards, predictions and spans until others have fetched them, and find what they start from.
//! Nothing here is synced.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use stratum_base::{Corrupt, NodeId, Stage, lock};
use stratum_cluster::disk;
use stratum_control::{EpochDone, SELECTION_FILE, Shard, Span};
use stratum_model::shard;
use stratum_protocol::store::Checksum;
use stratum_protocol::{Epoch, GenerationId};

/// A timeline stops growing here. Perfetto could not open more from every machine anyway.
const MOST_TRACE_BYTES: u64 = 64 << 20;

/// The name of a folder of excerpts, before the generation that gathered them.
const EXCERPTS: &str = "excerpts-";

#[derive(Debug)]
pub struct Outbox {
    dir: PathBuf,
    made: bool,
    /// The latest start of each node that has had its folder cleared.
    cleared_for: Mutex<BTreeMap<NodeId, u64>>,
    /// The excerpts that were last gathered, each with the node that it is for, unless it is for all.
    excerpts: Mutex<Vec<(Option<NodeId>, PathBuf)>>,
}

impl Outbox {
    /// An empty outbox. If the disk refuses it, that is reported when a node is to start.
    pub fn new(dir: PathBuf) -> Self {
        let made = disk::remove(&dir).and_then(|()| fs::create_dir(&dir)).is_ok();
        Self { dir, made, cleared_for: Mutex::default(), excerpts: Mutex::default() }
    }

    /// False once something else has removed it.
    pub fn exists(&self) -> bool {
        !self.made || self.dir.exists()
    }

    /// An empty folder for a node that is about to start. Starts have rising `serial` numbers, and one that was given
    /// up may still come here late. It must leave its successor's folder alone.
    pub fn clear_for(&self, node: NodeId, serial: u64) -> io::Result<PathBuf> {
        let (dir, mut cleared_for) = (self.folder_of(node), lock(&self.cleared_for));
        if cleared_for.get(&node) < Some(&serial) {
            cleared_for.insert(node, serial);
            disk::remove(&dir).and_then(|()| fs::create_dir_all(&dir))?;
        }
        Ok(dir)
    }

    /// A piece of a shard that has been taken from its node.
    pub fn piece_of_shard(
        &self,
        generation: GenerationId,
        epoch: Epoch,
        node: NodeId,
        offset: u64,
    ) -> io::Result<Vec<u8>> {
        disk::piece_at(&File::open(self.shard_path(generation, epoch, node))?, offset)
    }

    /// Some ranges of one.
    pub fn ranges_of_shard(
        &self,
        generation: GenerationId,
        epoch: Epoch,
        node: NodeId,
        ranges: &[Range<u64>],
    ) -> io::Result<Vec<u8>> {
        disk::ranges_of(&File::open(self.shard_path(generation, epoch, node))?, ranges)
    }

    /// Where a node that has loaded says what it needs of an epoch.
    pub fn selection_path(&self, node: NodeId) -> PathBuf {
        self.folder_of(node).join(SELECTION_FILE)
    }

    fn folder_of(&self, node: NodeId) -> PathBuf {
        self.dir.join(format!("node-{node}"))
    }

    /// An empty folder for the excerpts that `generation` gathers.
    pub fn begin_excerpts(&self, generation: GenerationId) -> io::Result<PathBuf> {
        let folder = self.dir.join(format!("{EXCERPTS}{generation}"));
        self.drop_excerpts(generation).and_then(|()| fs::create_dir(&folder)).map(|()| folder)
    }

    /// Notes which they are, so that a start need not wait for the disk.
    pub fn offer_excerpts(&self, excerpts: Vec<(Option<NodeId>, PathBuf)>) {
        *lock(&self.excerpts) = excerpts;
    }

    /// Those that `node` starts from.
    pub fn excerpts_for(&self, node: NodeId) -> Vec<PathBuf> {
        let excerpts = lock(&self.excerpts);
        excerpts
            .iter()
            .filter(|(of, _)| of.is_none_or(|of| of == node))
            .map(|(_, path)| path.clone())
            .collect()
    }

    /// Removes the excerpts of `generation` and of earlier ones.
    pub fn drop_excerpts(&self, generation: GenerationId) -> io::Result<()> {
        let is_old = |entry: &fs::DirEntry| {
            let of =
                entry.file_name().to_string_lossy().strip_prefix(EXCERPTS).map(str::parse::<GenerationId>);
            matches!(of, Some(Ok(of)) if of <= generation)
        };
        fs::read_dir(&self.dir)?.flatten().filter(is_old).try_for_each(|entry| disk::remove(&entry.path()))
    }

    fn shard_path(&self, generation: GenerationId, epoch: Epoch, node: NodeId) -> PathBuf {
        self.dir.join(format!("{}-{epoch}-{node}.safetensors", generation))
    }

    pub fn predictions_path(&self, node: NodeId) -> PathBuf {
        self.dir.join(format!("predictions-{node}"))
    }

    /// A folder for a searcher's request and reply, until it is dropped.
    pub fn scratch_for_search(&self) -> io::Result<tempfile::TempDir> {
        disk::scratch_in(&self.dir, "search-")
    }

    pub fn trace_path(&self) -> PathBuf {
        self.dir.with_file_name("trace.jsonl")
    }

    /// Takes a shard from its node, and checks that the file holds the state that the node has acked.
    pub fn take_shard(&self, written: &Shard, done: &EpochDone, node: NodeId) -> Result<Checksum> {
        let path = self.shard_path(done.generation, done.epoch, node);
        fs::rename(&written.path, &path)?;
        let checksum = Checksum::of_stream(File::open(&path)?)?;
        ensure!(
            shard::digest(&path)? == written.digest,
            Corrupt(format!("its shard of epoch {} is not its state", done.epoch))
        );
        Ok(checksum)
    }

    /// Takes a node's predictions, or notes that it has none.
    pub fn take_predictions(&self, node: NodeId, rows: Option<&Path>) -> io::Result<()> {
        let path = self.predictions_path(node);
        rows.map_or_else(|| fs::write(&path, []), |rows| fs::rename(rows, &path))
    }

    /// Removes the results of earlier passes, for which no plan of training leaves room.
    pub fn drop_predictions(&self) -> io::Result<()> {
        let is_one = |entry: &fs::DirEntry| entry.file_name().to_string_lossy().starts_with("predictions-");
        fs::read_dir(&self.dir)?.flatten().filter(is_one).try_for_each(|entry| fs::remove_file(entry.path()))
    }

    /// Removes the shards that are saved or abandoned: all but those of `generation` after `epoch`.
    pub fn release(&self, generation: GenerationId, epoch: Epoch) -> io::Result<()> {
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let numbers: Vec<u64> = name.split('-').map_while(|part| part.parse().ok()).collect();
            if matches!(numbers[..], [of, at] if of != generation || at <= epoch) {
                fs::remove_file(entry.path())?;
            } else if name.starts_with("node-") {
                // The folder may be being cleared for a new process.
                let _ = remove_unreported(&entry.path(), generation);
            }
        }
        Ok(())
    }

    /// Adds a node's spans to the machine's timeline.
    pub fn trace(&self, node: NodeId, stages: u32, spans: &[Span]) -> io::Result<()> {
        let event = |span| format!("{}\n", trace_event(node, stages, span));
        if !spans.is_empty() {
            let mut file = OpenOptions::new().create(true).append(true).open(self.trace_path())?;
            if file.metadata()?.len() < MOST_TRACE_BYTES {
                file.write_all(spans.iter().map(event).collect::<String>().as_bytes())?;
            }
        }
        Ok(())
    }
}

/// Removes what a node wrote in generations before this one, and was halted before it could report.
///
/// A release may be carried out late, so the files of later generations stay.
fn remove_unreported(node_dir: &Path, generation: GenerationId) -> io::Result<()> {
    for entry in fs::read_dir(node_dir)? {
        let entry = entry?;
        let written_in = entry.file_name().to_string_lossy().split('-').nth(1).map(str::parse);
        if matches!(written_in, Some(Ok::<GenerationId, _>(of)) if of < generation) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// A span in the Chrome trace format, with a partition as a process and a stage as a thread. A wait names the
/// stage that it waited for, and an arrow joins the two ends of a hand-off.
fn trace_event(node: NodeId, stages: u32, span: &Span) -> Value {
    let (partition, stage, Span { name, batch, .. }) = (node.0 / stages, node.0 % stages, span);
    let mut event = json!({
        "name": name, "cat": name, "ph": "X", "ts": span.start_us, "dur": span.duration_us,
        "pid": partition, "tid": stage, "args": { "batch": batch, "node": node },
    });
    let Some(Stage(neighbour)) = span.neighbour else { return event };
    event["args"]["neighbour"] = neighbour.into();
    let (end, from, to) = match name.as_str() {
        "send" => ("flow_out", stage, neighbour),
        "hand-off" => ("flow_in", neighbour, stage),
        _ => {
            event["name"] = format!("{name} for stage {neighbour}").into();
            return event;
        }
    };
    let id = crc32fast::hash(format!("{partition} {from} {to} {batch}").as_bytes());
    (event["bind_id"], event[end]) = (format!("{id:#x}").into(), true.into());
    event
}

#[test]
fn a_start_that_was_given_up_leaves_its_successors_folder_alone() -> io::Result<()> {
    let folder = tempfile::tempdir()?;
    let outbox = Outbox::new(folder.path().join("outbox"));
    let shard = outbox.clear_for(NodeId(0), 2)?.join("shard");
    fs::write(&shard, [])?;
    outbox.clear_for(NodeId(0), 1)?;
    assert!(shard.exists());
    outbox.clear_for(NodeId(0), 3)?;
    assert!(!shard.exists());
    Ok(())
}

#[test]
fn what_a_halted_node_never_reported_goes_once_a_later_generation_runs() -> io::Result<()> {
    let folder = tempfile::tempdir()?;
    let outbox = Outbox::new(folder.path().join("outbox"));
    let dir = outbox.clear_for(NodeId(0), 1)?;
    let files = ["shard-4-9-0", "prediction-4-0", "shard-5-9-0", "shard-6-9-0"].map(|name| dir.join(name));
    files.iter().try_for_each(|file| fs::write(file, []))?;
    outbox.release(5, 9)?;
    assert_eq!(files.map(|file| file.exists()), [false, false, true, true]);
    Ok(())
}
