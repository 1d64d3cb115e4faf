//! `events.jsonl`: what a run tells, one JSON object a line.
//!
//! The command that follows the run writes it. Under Slurm a *witness*, which is a machine or the login host, may add epochs,
//! stalls and their ends while that command is silent. Each adds its lines as a [`Claim`], so that none can hold up or cut another's.

mod checksum;
mod claims;
mod sign;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use stratum_base::{NodeId, lock};
use stratum_protocol::monitor::{self, Told};
use stratum_protocol::stragglers::Slow;
use stratum_protocol::{Epoch, Facts, Machine, Record, Remedy, Scores, Stall};

pub use self::checksum::parse_line;
pub use self::claims::merge_claims;
use self::claims::{Claim, read_from, whole_lines};
pub use self::sign::{Sign, runs_well};
use crate::net::{Part, Service, Started};
use crate::process::{background, unix_time};
use crate::run_folder::{EVENTS, RunFolder, SLURM};
use crate::verdicts::Recomputed;

/// Enough to tell a run's pace.
const RECENT_EPOCHS: usize = 200;

/// Tiles have moved between the nodes, none of which has started again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rebalanced {
    /// The last epoch before that.
    pub epoch: Epoch,
    /// How many have another owner than in that epoch.
    pub tiles: u64,
    /// The longest that a node paused for.
    pub seconds: f64,
    /// Each machine's tiles from now on, over those that the plan gave it.
    pub shares: BTreeMap<String, f64>,
}

/// A line of the log, without its time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/reference.md defines each event and field for users")]
pub enum Event {
    NodeStarted {
        node: NodeId,
        machine: Machine,
        pid: u32,
        address: SocketAddr,
    },
    ServiceStarted {
        role: Service,
        machine: Machine,
        pid: u32,
        address: SocketAddr,
    },
    SampledSteps(SampledSteps),
    EpochSaved {
        epoch: Epoch,
        #[serde(flatten)]
        facts: Facts,
        weights_sha256: String,
        machines: Vec<Machine>,
    },
    /// Its reason has the words of the remedies too.
    Stalled {
        #[serde(flatten)]
        stall: Stall,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        remedies: Vec<Remedy>,
    },
    Resumed {
        epoch: Epoch,
    },
    /// A machine has restored its bad or missing copy of an epoch.
    CopyRepaired {
        epoch: Epoch,
        machine: Machine,
    },
    /// An epoch was trained again on another plan.
    Recomputed(Recomputed),
    /// A check that `recompute_every` asks for was not made when it was due.
    NotRecomputed {
        epoch: Epoch,
        reason: String,
    },
    /// The run has moved to another plan, which goes on from this epoch.
    Replanned {
        epoch: Epoch,
        partitions: u32,
        stages: u32,
        reason: String,
    },
    Rebalanced(Rebalanced),
    /// Some machines have begun to hold the others up.
    Slow(Slow),
    Finished {
        epoch: Epoch,
        best_epoch: Option<Epoch>,
    },
    /// The user interrupted the run.
    Stopped {
        epoch: Epoch,
    },
    /// The run cannot go on.
    Failed {
        reason: String,
    },
}

/// How far the steps that make epoch 0 have got.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledSteps {
    /// How many are done.
    pub step: u64,
    /// How many there are.
    pub steps: u64,
    /// The mean loss on their own subgraphs of those since the last such event.
    pub loss: f64,
}

impl Event {
    fn started(machine: &Machine, &Started { part, pid, address }: &Started) -> Self {
        match part {
            Part::Node(node) => Self::NodeStarted { node, machine: machine.clone(), pid, address },
            Part::Service(role) => Self::ServiceStarted { role, machine: machine.clone(), pid, address },
        }
    }

    /// The line for a saved epoch.
    pub fn saved(record: &Record) -> Self {
        let Record { epoch, facts, weights_sha256, machines, .. } = record.clone();
        Self::EpochSaved { epoch, facts, weights_sha256, machines }
    }

    /// The line for a stall, which gets its words here.
    pub fn stalled(mut stall: Stall) -> Self {
        stall.reason = stall.to_string();
        Self::Stalled { remedies: std::mem::take(&mut stall.remedies), stall }
    }

    /// The line for what a monitor tells, unless that is the end of an assignment.
    pub fn told(event: &monitor::Event) -> Option<Self> {
        match event.clone() {
            monitor::Event::Saved(record) => Some(Self::saved(&record)),
            monitor::Event::Stalled(stall) => Some(Self::stalled(stall)),
            monitor::Event::Resumed(epoch) => Some(Self::Resumed { epoch }),
            monitor::Event::Repaired(epoch, machine) => Some(Self::CopyRepaired { epoch, machine }),
            monitor::Event::Finished(_) | monitor::Event::Failed(_) => None,
        }
    }

    /// The last line of a run that has reached its goal.
    pub fn finished(last: &Record) -> Self {
        Self::Finished { epoch: last.epoch, best_epoch: last.best_epoch() }
    }
}

#[derive(Serialize, Deserialize)]
struct Line<E> {
    time: f64,
    #[serde(flatten)]
    event: E,
    /// The machine that wrote the line in the command's place.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    witness: Option<Machine>,
}

impl<E: Serialize> Line<E> {
    fn now(event: E, witness: Option<Machine>) -> Self {
        Self { time: unix_time().as_secs_f64(), event, witness }
    }

    fn to_bytes(&self) -> Vec<u8> {
        checksum::line_of(&serde_json::to_vec(self).expect("events are plain data"))
    }
}

/// What a witness has written on this line, if it is a witness's.
fn witnessed(line: &[u8]) -> Option<Event> {
    let Line { event, witness, .. } = parse_line(line.strip_suffix(b"\n")?)?;
    witness.and(Some(event))
}

/// What witnesses have added to the log at `path` after its first `read_bytes`, which then cover that too.
pub fn witnessed_since(path: &Path, read_bytes: &mut u64) -> io::Result<Vec<Event>> {
    let added = if path.try_exists()? { read_from(path, *read_bytes)? } else { None };
    let lines = whole_lines(added.as_deref().unwrap_or_default());
    *read_bytes += lines.len() as u64;
    Ok(lines.split_inclusive(|&byte| byte == b'\n').filter_map(witnessed).collect())
}

/// Adds what a `witness` finds that the log lacks, unless another line gets there first.
pub fn add_witnessed<E: IntoIterator<Item = Event>>(
    folder: &RunFolder,
    witness: &Machine,
    find_untold: impl FnOnce(&LogState) -> Result<E>,
) -> Result<()> {
    let path = folder.path(EVENTS);
    ensure!(path.exists() && folder.path(SLURM).exists(), "the run has no log that takes a witness's lines");
    merge_claims(&path)?;
    let mut seen = LogState::read(&path)?;
    let events = Vec::from_iter(find_untold(&seen)?);
    if events.is_empty() {
        return Ok(());
    }
    let lines =
        || events.iter().flat_map(|event| Line::now(event, Some(witness.clone())).to_bytes()).collect();
    while !Claim::new(seen.bytes, lines(), seen.unfinished_bytes).append_to(&path)? {
        // Epochs that a witness has logged meanwhile were saved before the stall, which must not wait another turn.
        let added = read_from(&path, seen.bytes)?.unwrap_or_default();
        let (theirs, is_an_epoch) =
            (whole_lines(&added), |line| matches!(witnessed(line), Some(Event::EpochSaved { .. })));
        let are_epochs = !theirs.is_empty() && theirs.split_inclusive(|&byte| byte == b'\n').all(is_an_epoch);
        if !are_epochs || !matches!(events[..], [Event::Stalled { .. }]) {
            break;
        }
        (seen.bytes, seen.unfinished_bytes) = (seen.bytes + theirs.len() as u64, added.len() - theirs.len());
    }
    Ok(claims::open(&path)?.sync_data()?)
}

/// The protocol's form of an evaluation.
pub fn scores(scores: stratum_model::Scores) -> Scores {
    let stratum_model::Scores {
        val_loss,
        metric,
        val_score,
        test_score,
        train_score,
        val_scores,
        test_scores,
        metric_revision,
    } = scores;
    Scores { val_loss, metric, val_score, test_score, train_score, val_scores, test_scores, metric_revision }
}

/// Where a log has got to.
#[derive(Clone, Debug, Default)]
pub struct LogState {
    /// For a monitor to go on from.
    pub told: Told,
    /// Whether its last epoch is from a line without a checksum. That forbids going back, but proves nothing.
    pub is_unchecked: bool,
    /// The latest epochs of the present plan, each with its seconds.
    pub recent: VecDeque<(Epoch, f64)>,
    /// The best epoch by loss and by score, as a record would have each.
    pub best: [Option<(Epoch, f64)>; 2],
    /// The definition of the latest score.
    metric_revision: Option<u32>,
    /// The machines that the present stall has offered to redo lost epochs without.
    pub offered_up: Vec<Machine>,
    /// The last word of that stall.
    pub stall: Option<Stall>,
    /// Whether that is a machine's word, and so may not be ended when the stall is.
    pub is_witnessed: bool,
    /// The event that ended the run, unless it has been started again since.
    pub ending: Option<Event>,
    /// The latest epoch that was trained again.
    pub recomputed: Option<Recomputed>,
    /// How long after the epoch or the check before it that was.
    pub check_seconds: Option<f64>,
    /// When its last line was written, in Unix seconds. A write that a full disk refuses changes the file's own time.
    pub last_time: Option<f64>,
    /// How long the log was after its last word of progress.
    pub progress_bytes: u64,
    /// The announcement of each process that may still be running.
    processes: HashMap<(Machine, Part), Event>,
    /// The length of the whole lines that were read.
    pub bytes: u64,
    /// The length of what follows them.
    unfinished_bytes: usize,
}

impl LogState {
    /// Reads a log. One that is missing is empty.
    pub fn read(path: &Path) -> io::Result<Self> {
        let (mut state, mut line, mut last) = (Self::default(), Vec::new(), Vec::new());
        let mut log = match stratum_base::input::open_plain(path) {
            Ok(file) => BufReader::new(file),
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(state),
            Err(error) => {
                return Err(io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())));
            }
        };
        let mut worked_until = None;
        while log.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
            state.bytes += line.len() as u64;
            if let Some(Line { time, event, .. }) = parse_line(&line) {
                state.take(&event);
                match event {
                    Event::EpochSaved { .. } => {
                        (state.is_unchecked, worked_until) = (checksum::check(&line).is_none(), Some(time));
                    }
                    Event::Stalled { .. }
                    | Event::Stopped { .. }
                    | Event::ServiceStarted { role: Service::Agent, .. } => worked_until = None,
                    Event::Recomputed(_) => {
                        state.check_seconds =
                            worked_until.replace(time).map(|it| time - it).or(state.check_seconds);
                    }
                    _ => {}
                }
                state.is_witnessed |= matches!(event, Event::Stalled { .. }) && witnessed(&line).is_some();
                if matches!(event, Event::EpochSaved { .. } | Event::Resumed { .. }) {
                    state.progress_bytes = state.bytes;
                }
            }
            std::mem::swap(&mut line, &mut last);
            line.clear();
        }
        state.unfinished_bytes = line.len();
        // A witness's epoch is no sign that the command would tell of a stall.
        if matches!(witnessed(&last), Some(Event::EpochSaved { .. })) {
            last.clear();
        }
        state.last_time =
            serde_json::from_slice::<serde_json::Value>(&last).ok().and_then(|it| it["time"].as_f64());
        Ok(state)
    }

    /// Whether it tells of a run under way, with neither a stall nor an ending.
    pub fn breaks_off(&self) -> bool {
        self.told.anything && !self.told.stalled && self.ending.is_none()
    }

    /// Where each machine's latest agent listens.
    pub fn agents(&self) -> impl Iterator<Item = (&Machine, SocketAddr)> {
        self.processes.values().filter_map(|event| match event {
            Event::ServiceStarted { role: Service::Agent, machine, address, .. } => Some((machine, *address)),
            _ => None,
        })
    }

    fn take(&mut self, event: &Event) {
        self.ending = None;
        // The run has not begun, so its machines will not be resuming it.
        self.told.anything |= !matches!(event, Event::SampledSteps(_));
        match event {
            Event::NodeStarted { .. } | Event::ServiceStarted { .. } => {
                self.processes.extend(place(event).map(|place| (place, event.clone())));
            }
            Event::EpochSaved { epoch, facts, .. } => {
                self.told.epoch = *epoch;
                let revision = facts.scores.metric_revision;
                if facts.scores.val_score.is_some()
                    && std::mem::replace(&mut self.metric_revision, revision) != revision
                {
                    self.best[1] = None;
                }
                self.best = [false, true].map(|by_score| {
                    facts.scores.best_with(self.best[usize::from(by_score)], *epoch, by_score)
                });
                self.recent.push_back((*epoch, facts.seconds));
                self.recent.drain(..self.recent.len().saturating_sub(RECENT_EPOCHS));
            }
            Event::Replanned { .. } => self.recent.clear(),
            Event::SampledSteps(_)
            | Event::Rebalanced(_)
            | Event::CopyRepaired { .. }
            | Event::NotRecomputed { .. }
            | Event::Slow(_) => {}
            Event::Recomputed(verdict) => self.recomputed = Some(*verdict),
            Event::Stalled { stall, remedies } => {
                self.stall = Some(stall.clone());
                if remedies.contains(&Remedy::RedoLostEpochs) {
                    self.offered_up.extend_from_slice(&stall.machines);
                }
            }
            Event::Resumed { .. } => (self.stall, self.offered_up) = Default::default(),
            Event::Finished { .. } | Event::Stopped { .. } | Event::Failed { .. } => {
                self.ending = Some(event.clone())
            }
        }
        self.told.stalled = self.stall.is_some();
        self.is_witnessed &= !matches!(event, Event::Stalled { .. } | Event::Resumed { .. });
    }
}

/// A machine has one process at a time in each part.
fn place(event: &Event) -> Option<(Machine, Part)> {
    match event {
        Event::NodeStarted { node, machine, .. } => Some((machine.clone(), Part::Node(*node))),
        Event::ServiceStarted { role, machine, .. } => Some((machine.clone(), Part::Service(*role))),
        _ => None,
    }
}

/// Appends to a log. Lines that a full disk refuses wait their turn, and the run goes on.
#[derive(Debug)]
pub struct Log {
    state: LogState,
    tail: Arc<Tail>,
}

/// The end of a log's file. Another thread may write it, and adding a line then never waits for the disk.
#[derive(Debug)]
pub struct Tail {
    path: PathBuf,
    /// For syncs.
    file: File,
    /// It is held while more is written. Beside it is the attempt that an error has left undecided.
    written: Mutex<(Written, Option<Attempt>)>,
    unwritten: Mutex<Vec<u8>>,
    /// Wakes the thread that syncs, so that a slow disk holds up no line.
    syncs: SyncSender<()>,
}

/// How far the file has got.
#[derive(Clone, Copy, Debug, Default)]
struct Written {
    /// The length of the whole lines.
    bytes: u64,
    /// The last epoch that they tell of.
    epoch: Epoch,
    /// Whether they have a witness's stall that nothing has ended.
    owes_resumed: bool,
    /// The last epoch that a witness has logged. The command may have yet to hear of it.
    witnessed_epoch: Option<Epoch>,
}

/// A try at adding the first `taken_bytes` of the unwritten lines.
#[derive(Debug)]
struct Attempt {
    /// None if witnesses have logged all of them.
    claim: Option<Claim>,
    taken_bytes: usize,
    after: Written,
}

impl Written {
    /// Takes in a `line` of the command's, and returns what to write for it. The command need not know of a witness's
    /// stall, which must end before anything is saved.
    fn admit(&mut self, line: &[u8]) -> Vec<u8> {
        let Ok(Line { time, event, .. }) = serde_json::from_slice(line) else { return line.into() };
        let line = match (&event, self.witnessed_epoch) {
            (&Event::EpochSaved { epoch, .. }, Some(logged)) if epoch <= logged => return Vec::new(),
            (&Event::Resumed { epoch }, Some(logged)) if epoch < logged => {
                &Line { time, event: Event::Resumed { epoch: logged }, witness: None }.to_bytes()
            }
            _ => line,
        };
        let mut lines = Vec::new();
        if self.owes_resumed && matches!(event, Event::EpochSaved { .. } | Event::Finished { .. }) {
            let resumed = Line { time, event: Event::Resumed { epoch: self.epoch }, witness: None };
            lines = resumed.to_bytes();
        }
        self.owes_resumed &= lines.is_empty() && !matches!(event, Event::Resumed { .. });
        if let Event::EpochSaved { epoch, .. } = event {
            self.epoch = epoch;
        }
        [&lines, line].concat()
    }
}

impl Tail {
    /// Writes what has been added.
    pub fn flush(&self) -> io::Result<()> {
        let (written, undecided) = &mut *lock(&self.written);
        while !lock(&self.unwritten).is_empty() {
            let attempt = match undecided {
                Some(attempt) => attempt,
                None => undecided.insert(self.next_attempt(written)?),
            };
            if attempt.claim.as_ref().map_or(Ok(true), |claim| claim.append_to(&self.path))? {
                *written = attempt.after;
                lock(&self.unwritten).drain(..attempt.taken_bytes);
                let _ = self.syncs.try_send(());
            }
            *undecided = None;
        }
        Ok(())
    }

    /// Passes over what witnesses have added, and puts the unwritten lines after it.
    fn next_attempt(&self, written: &mut Written) -> io::Result<Attempt> {
        let Some(added) = read_from(&self.path, written.bytes)? else {
            // Someone has removed the log, or its end.
            written.bytes = LogState::read(&self.path)?.bytes;
            return self.next_attempt(written);
        };
        let theirs = whole_lines(&added);
        written.bytes += theirs.len() as u64;
        for event in theirs.split_inclusive(|&byte| byte == b'\n').filter_map(witnessed) {
            written.owes_resumed = matches!(event, Event::Stalled { .. });
            if let Event::EpochSaved { epoch, .. } = event {
                (written.epoch, written.witnessed_epoch) = (epoch, Some(epoch));
            }
        }
        let (own, mut after) = (lock(&self.unwritten).clone(), *written);
        let lines: Vec<_> =
            own.split_inclusive(|&byte| byte == b'\n').flat_map(|line| after.admit(line)).collect();
        let claim = (!lines.is_empty()).then(|| Claim::new(written.bytes, lines, added.len() - theirs.len()));
        let bytes = claim.as_ref().map_or(written.bytes, Claim::end);
        Ok(Attempt { after: Written { bytes, ..after }, claim, taken_bytes: own.len() })
    }
}

impl Log {
    /// Opens a log. The next line takes the place of one that a crash has left unfinished for good.
    pub fn open(path: &Path) -> io::Result<Self> {
        merge_claims(path)?;
        let (state, file) = (LogState::read(path)?, claims::open(path)?);
        let ((syncs, due), synced, folder) =
            (mpsc::sync_channel(1), file.try_clone()?, File::open(path.with_file_name("."))?);
        background("sync", move || {
            folder.sync_all().map(|()| due.iter().for_each(|()| drop(synced.sync_data())))
        });
        let written =
            (Written { bytes: state.bytes, epoch: state.told.epoch, ..Written::default() }, None).into();
        let tail = Tail { path: path.into(), file, written, unwritten: Mutex::default(), syncs };
        Ok(Self { tail: Arc::new(tail), state })
    }

    /// Where it has got to, with the lines that are yet to be written.
    pub fn state(&self) -> &LogState {
        &self.state
    }

    /// Adds an event, unless it announces a process for the second time.
    pub fn add(&mut self, event: &Event) {
        if place(event).is_none_or(|place| self.state.processes.get(&place) != Some(event)) {
            lock(&self.tail.unwritten).extend(Line::now(event, None).to_bytes());
            self.state.take(event);
        }
    }

    /// Announces a machine's services, and those of its nodes that are given a `number`.
    pub fn add_processes(
        &mut self,
        machine: &Machine,
        processes: &[Started],
        mut number: impl FnMut(NodeId) -> Option<NodeId>,
    ) {
        for process in processes {
            let part = match process.part {
                Part::Node(node) => number(node).map(Part::Node),
                service => Some(service),
            };
            part.into_iter()
                .for_each(|part| self.add(&Event::started(machine, &Started { part, ..*process })));
        }
    }

    /// Writes what has been added.
    pub fn flush(&mut self) -> io::Result<()> {
        self.tail.flush()
    }

    /// The file's end, if there is something to write to it.
    pub fn unwritten(&self) -> Option<Arc<Tail>> {
        (!lock(&self.tail.unwritten).is_empty()).then(|| self.tail.clone())
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let _ = self.tail.file.sync_data();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_cut_short_by_a_crash_is_dropped_and_the_log_goes_on() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let path = folder.path().join("events.jsonl");
        let saved = |epoch| Event::EpochSaved {
            epoch,
            facts: Facts::default(),
            weights_sha256: "0".into(),
            machines: vec![],
        };
        let mut log = Log::open(&path)?;
        [1, 2].iter().for_each(|&epoch| log.add(&saved(epoch)));
        log.flush()?;
        log.tail.file.set_len(log.tail.file.metadata()?.len() - 5)?;

        let mut log = Log::open(&path)?;
        assert_eq!(log.state().told.epoch, 1);
        log.add(&saved(2));
        log.flush()?;
        assert_eq!(LogState::read(&path)?.told.epoch, 2);
        assert_eq!(std::fs::read_to_string(&path)?.lines().count(), 2);
        Ok(())
    }

    #[test]
    fn no_flipped_bit_makes_a_line_say_anything_else() {
        let (facts, weights_sha256, machines) = Default::default();
        let event = Event::EpochSaved { epoch: 12, facts, weights_sha256, machines };
        let good = Line::now(&event, None).to_bytes();
        assert_eq!(parse_line(&good), Some(event.clone()));
        for bit in 0..8 * good.len() {
            let mut bad = good.clone();
            bad[bit / 8] ^= 1 << (bit % 8);
            assert!(parse_line::<Event>(&bad).is_none_or(|read| read == event), "bit {bit}");
        }
    }

    #[test]
    fn an_epoch_that_a_witness_has_logged_is_not_logged_again_and_delays_no_stall() -> Result<()> {
        let saved = |epoch| {
            let (facts, weights_sha256, machines) = Default::default();
            Event::EpochSaved { epoch, facts, weights_sha256, machines }
        };
        let (_scratch, folder, path) = shared_log()?;
        let mut log = Log::open(&path)?;
        add_witnessed(&folder, &"m1".into(), |_| Ok([saved(1), saved(2)]))?;
        log.add(&saved(1));
        log.flush()?;
        [Event::Resumed { epoch: 1 }, saved(2), saved(3)].iter().for_each(|it| log.add(it));
        log.flush()?;
        let text = std::fs::read(&path)?;
        assert!(!text.windows(2).any(|it| it == b"\n\n"), "a line is empty");
        let events = Vec::<Event>::from_iter(text.split_inclusive(|&it| it == b'\n').filter_map(parse_line));
        assert_eq!(events, [saved(1), saved(2), Event::Resumed { epoch: 2 }, saved(3)]);

        let stalled = Event::stalled(Stall::new(stratum_protocol::Cause::Machine, "m0 is silent"));
        add_witnessed(&folder, &"m1".into(), |_| {
            add_witnessed(&folder, &"m2".into(), |_| Ok([saved(4)])).map(|()| [stalled.clone()])
        })?;
        assert_eq!(witnessed_since(&path, &mut 0)?, [saved(1), saved(2), saved(4), stalled]);
        Ok(())
    }

    /// A run's folder under Slurm, and its log.
    fn shared_log() -> io::Result<(tempfile::TempDir, RunFolder, PathBuf)> {
        let scratch = tempfile::tempdir()?;
        let folder = RunFolder(scratch.path().into());
        let path = folder.path(EVENTS);
        std::fs::create_dir(folder.path(SLURM)).map(|()| (scratch, folder, path))
    }

    fn logged(path: &Path) -> Result<Vec<Event>> {
        Ok(std::fs::read_to_string(path)?.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
    }

    #[test]
    fn a_witness_s_stall_is_kept_and_ended_once_by_a_command_that_comes_back() -> Result<()> {
        let (_scratch, folder, path) = shared_log()?;
        let (facts, weights_sha256, machines) = Default::default();
        let first = Record::after(None, &Default::default(), weights_sha256, machines, facts);
        let saved = |epoch| Event::saved(&Record { epoch, ..first.clone() });
        let stall = Stall::new(stratum_protocol::Cause::Machine, "m0 is silent");
        let (stalled, resumed) = (Event::stalled(stall.clone()), |epoch| Event::Resumed { epoch });

        let mut log = Log::open(&path)?;
        for events in [vec![saved(1)], vec![saved(2), saved(3)], vec![resumed(3), saved(4)]] {
            add_witnessed(&folder, &"m1".into(), |_| {
                events.iter().for_each(|event| log.add(event));
                Ok(log.flush().map(|()| Some(stalled.clone()))?)
            })?;
            let seen = LogState::read(&path)?;
            assert!(!seen.told.stalled && !seen.is_witnessed);
            add_witnessed(&folder, &"m1".into(), |_| {
                add_witnessed(&folder, &"m2".into(), |_| Ok(Some(stalled.clone())))?;
                Ok(Some(stalled.clone()))
            })?;
            assert!(LogState::read(&path)?.is_witnessed);
        }
        let between = |epoch| [stalled.clone(), resumed(epoch), saved(epoch + 1)];
        assert_eq!(
            logged(&path)?,
            [&[saved(1)][..], &between(1), &[saved(3)], &between(3), &between(4)[..1]].concat()
        );
        Ok(())
    }

    #[test]
    fn a_witness_that_freezes_over_an_unfinished_line_cuts_off_nothing_newer() -> Result<()> {
        let (_scratch, _, path) = shared_log()?;
        let (resumed, stopped) = (Event::Resumed { epoch: 0 }, Event::Stopped { epoch: 1 });
        std::fs::write(&path, "{".repeat(500))?;
        let line = Line::now(&resumed, Some("m1".into())).to_bytes();
        let frozen = Claim::new(0, line, LogState::read(&path)?.unfinished_bytes);
        frozen.publish(&path)?;
        let mut log = Log::open(&path)?;
        log.add(&stopped);
        log.flush()?;
        frozen.write(&path)?;
        assert_eq!(logged(&path)?, [resumed, stopped]);
        Ok(())
    }

    #[test]
    fn a_command_that_freezes_amid_a_write_keeps_no_witness_from_the_log() -> Result<()> {
        let (_scratch, folder, path) = shared_log()?;
        let (resumed, stopped) = (Event::Resumed { epoch: 0 }, Event::Stopped { epoch: 0 });
        let stalled = Event::stalled(Stall::new(stratum_protocol::Cause::Machine, "m0 is silent"));
        let mut frozen = Log::open(&path)?;
        frozen.add(&resumed);
        {
            let (written, undecided) = &mut *lock(&frozen.tail.written);
            undecided
                .insert(frozen.tail.next_attempt(written)?)
                .claim
                .iter()
                .try_for_each(|it| it.publish(&path))?;
        }
        add_witnessed(&folder, &"m1".into(), |_| Ok(Some(stalled.clone())))?;
        assert_eq!(logged(&path)?, [resumed.clone(), stalled.clone()]);
        frozen.add(&stopped);
        frozen.flush()?;
        assert_eq!(logged(&path)?, [resumed, stalled, stopped]);
        Ok(())
    }

    #[test]
    fn a_process_is_announced_once_and_a_node_that_has_moved_not_at_all() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let path = folder.path().join("events.jsonl");
        let processes = [Part::Service(Service::Agent), Part::Node(NodeId(0)), Part::Node(NodeId(1))]
            .map(|part| Started { part, pid: 1, address: ([0; 4], 0).into() });
        let (mut log, machine) = (Log::open(&path)?, "a".into());
        (0..2).for_each(|_| {
            log.add_processes(&machine, &processes, |node| (node == NodeId(1)).then_some(node))
        });
        log.flush()?;

        assert_eq!(logged(&path)?, [0, 2].map(|index| Event::started(&machine, &processes[index])));
        Ok(())
    }
}
