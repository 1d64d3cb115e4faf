//! The machine's disk: what is known to be durable on it, the work that makes more so, and its signs of life.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use stratum_base::NodeId;
use stratum_base::timeouts::{HEARTBEAT, LATE, SCRUB_REST, SILENCE, STANDSTILL};

use super::gather::{Gatherer, Gathering};
use super::local::Local;
use super::log_writer::LogWriter;
use super::{Inheritance, Work};
use crate::store::{Contents, LocalShards, LocalState, Manifest};
use crate::{CommitLog, Directive, Epoch, GenerationId, Machine, Phase, Record, Share, Source, Stored, Time};

/// The scrubber reads the commit log at this mean rate, and checkpoints too if a round then takes no more than [`SCRUB_ROUND`].
const SCRUB_BYTES_PER_SECOND: f64 = 2e6;

/// Beyond this it reads faster, so that rot in large or many copies does not stay unseen for hours. See journal/scrubbing.md.
const SCRUB_ROUND: Duration = Duration::from_secs(120);

/// Even then it rests this many times as long as it reads.
const REST_PER_READ: u32 = 19;

/// Opening a copy's files costs about as much as reading this.
const LEAST_READ_BYTES: u64 = 200_000;

/// About what a record takes in the commit log.
const RECORD_BYTES: u64 = 1000;

/// How many of the latest repairs a heartbeat lists.
const REPAIRS_LISTED: usize = 16;

/// How many copies are labelled, removed, or read again after an error, at a time.
const AT_ONCE: usize = 16;

/// How many inherited checkpoints are fetched at a time.
const INHERITED_AT_ONCE: usize = 3;

/// How much of a pulse's time is put down to the machine's own pauses. A disk that hangs is still named before a standstill is told.
const MOST_EXCUSED: Duration = STANDSTILL.saturating_sub(SILENCE).saturating_sub(HEARTBEAT);

/// Work on the store. It may take any time, and pieces may finish in any order.
#[derive(Clone, Debug, PartialEq)]
pub enum DiskWork {
    /// Adds records to the commit log, and syncs it.
    Append(Vec<Record>),
    /// Writes the commit log anew, without its bad lines, and with those of these records that fill a gap.
    MendRecords(Vec<Record>),
    /// Gets some records, from this epoch on, off the disk of any of these machines.
    Recall(Epoch, Vec<Machine>),
    /// Gets an epoch and syncs it. Outboxes are those of the generation.
    Fetch(Epoch, Source, GenerationId),
    /// Reads a copy through.
    Check(Epoch),
    /// Finds the copies, if that failed when the agent started.
    List,
    /// Lays a record beside its copy.
    Label(Box<Record>),
    /// Removes a copy.
    Discard(Epoch),
    /// Removes the second set of its shards, and any bad ones but the first.
    Trim(Epoch, Share, BTreeSet<usize>),
    /// Gets what the nodes need of a spread epoch.
    Gather(Gathering),
    /// Syncs local shards, which these nodes of this machine have left in its outbox in that generation.
    KeepLocal(LocalShards, Machine, Vec<NodeId>, GenerationId),
    /// Reads an epoch's local shards through.
    CheckLocal(Epoch),
    /// Removes them.
    DiscardLocal(Epoch),
    /// Reads this many records back, and asks these machines for any that are missing.
    CheckRecords(u64, Vec<Machine>),
    /// Finds out whether a disk that has refused a write has room for so many copies again, each of at least so many bytes.
    Probe(usize, u64),
    /// Syncs a byte, as the disk's sign of life.
    Pulse,
}

/// How a piece of work ended.
#[derive(Clone, Debug, PartialEq)]
pub enum DiskEvent {
    /// The work is done.
    Done(DiskWork),
    /// A fetch is done, and the copy has this `weights_sha256`, and this share if the epoch is spread.
    Fetched(Epoch, String, Option<Share>),
    /// A copy was read through, and is good.
    Checked(Manifest),
    /// A copy fails its checksums, or a part of it is missing. This is what is still good of a share.
    Rotten(Epoch, Option<Manifest>),
    /// Some shards of a share give errors of reading, and this is the good rest.
    PartlyRead(Manifest),
    /// Work on an epoch's local shards has ended, and left them so, or removed.
    Local(Epoch, Option<LocalState>),
    /// These epochs have a copy's folder, and those one of local shards.
    Listed(BTreeSet<Epoch>, BTreeSet<Epoch>),
    /// The commit log is mended, and this is what the disk holds.
    Mended(CommitLog),
    /// The commit log's file must be mended, and other machines had these of its missing records.
    Flawed(Vec<Record>),
    /// These old records have come, from this epoch on.
    Recalled(Epoch, Vec<Record>),
    /// This disk failed at the work, or at a node's.
    Refused(Option<DiskWork>, String),
    /// The bytes that the work needed were bad or could not be had.
    Unavailable(DiskWork, String),
}

/// What a machine's nodes load their state from.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shards {
    /// Its own whole copy, which has so many.
    Copy(usize),
    /// What it has last [gathered](DiskWork::Gather).
    Gathered,
}

#[derive(Debug)]
pub(super) struct Storage {
    machine: Machine,
    log: LogWriter,
    pub local: Local,
    /// The `weights_sha256` of each good copy, the bad copies, and those that could not be read. All are behind the disk.
    copies: BTreeMap<Epoch, String>,
    damaged: BTreeSet<Epoch>,
    unreadable: BTreeSet<Epoch>,
    /// The shards of those copies that are of spread epochs. Only a good copy's count.
    shares: BTreeMap<Epoch, Share>,
    gatherer: Gatherer,
    /// Good copies that may not have their record beside them yet.
    unlabelled: BTreeSet<Epoch>,
    /// Whether there may be copies that it does not know of, and whether they are being looked for.
    is_unlisted: bool,
    is_listing: bool,
    /// Copies that were found bad or missing, and those that have been restored since.
    rotten: BTreeSet<Epoch>,
    repaired: Vec<(u64, Epoch)>,
    /// The kept epochs that it was told to remove, and so does not miss.
    given_up: BTreeSet<Epoch>,
    busy: BTreeSet<Epoch>,
    /// By kind of work, so that a fetch that keeps failing does not keep a copy from being read again.
    retry_at: HashMap<(Epoch, Discriminant<DiskWork>), Time>,
    /// New epochs that could not be fetched: since when, and why.
    unfetched: BTreeMap<Epoch, (Time, String)>,
    /// The copies that have been read through since the nodes last ran, and their numbers of shards.
    checked: BTreeMap<Epoch, usize>,
    /// The copy that the scrubber has got to, or `Epoch::MAX` for the local shards, when it began to read, and when it goes on.
    scrubbing: Epoch,
    scrub_began: Option<Time>,
    scrub_at: Time,
    /// The size of the last copy that was read through. A bad one is taken to be as large.
    checked_bytes: u64,
    /// From when on the scrubber reads the commit log again.
    scrub_records_at: Time,
    /// Since when the disk refuses writes, and why.
    error: Option<(Time, String)>,
    /// How many copies it has refused since then, and the size of the largest that is known.
    refused: (usize, u64),
    /// When the next pulse or probe is due, or when the one under way began.
    pulse_at: Time,
    is_pulsing: bool,
    /// For how long the machine has been paused since that one began.
    excused: Duration,
}

impl Storage {
    pub fn new(now: Time, machine: Machine, contents: Contents) -> Self {
        let Contents {
            commit_log,
            commit_log_intact,
            copies,
            shares,
            damaged,
            unreadable,
            is_partial,
            local,
            ..
        } = contents;
        let (repaired, busy, retry_at, unfetched, checked, error) = Default::default();
        let mut storage = Self {
            machine,
            log: LogWriter::new(commit_log, commit_log_intact, is_partial),
            local: Local::new(local),
            unlabelled: copies.keys().copied().collect(),
            copies,
            shares,
            gatherer: Gatherer::default(),
            rotten: damaged.clone(),
            damaged,
            unreadable,
            is_unlisted: is_partial,
            is_listing: false,
            repaired,
            given_up: BTreeSet::new(),
            busy,
            retry_at,
            unfetched,
            checked,
            scrubbing: Epoch::MAX,
            scrub_began: None,
            scrub_at: now + SCRUB_REST,
            checked_bytes: 0,
            scrub_records_at: now,
            error,
            refused: (0, 0),
            pulse_at: now,
            is_pulsing: false,
            excused: Duration::ZERO,
        };
        storage.hold_copies_to_records(0);
        storage
    }

    pub fn commit_log(&self) -> &CommitLog {
        &self.log.commit_log
    }

    /// Takes in records, and tells whether any was new.
    pub fn learn(&mut self, records: &[Record]) -> bool {
        let before = self.commit_log().next_epoch();
        self.log.commit_log.extend(records);
        self.hold_copies_to_records(before);
        self.commit_log().next_epoch() > before
    }

    /// Forgets old records that are both synced and `saved`.
    pub fn forget(&mut self, saved: Epoch) {
        self.log.commit_log.forget(CommitLog::RECENT, saved.min(self.log.synced()));
    }

    /// A copy whose weights are not the recorded ones is bad, however well it passes its own checksums.
    fn hold_copies_to_records(&mut self, from: Epoch) {
        let differs = |(&epoch, sum): (&Epoch, &String)| {
            self.commit_log().get(epoch).filter(|record| record.weights_sha256 != *sum).map(|_| epoch)
        };
        for epoch in self.copies.range(from..).filter_map(differs).collect::<Vec<_>>() {
            self.condemn(epoch);
        }
    }

    fn condemn(&mut self, epoch: Epoch) {
        if self.copies.remove(&epoch).is_some() | self.unreadable.remove(&epoch) {
            self.damaged.insert(epoch);
            self.rotten.insert(epoch);
        }
    }

    /// The nodes have halted. Before they start again, their epoch must be read through.
    pub fn require_checks(&mut self) {
        (self.checked, self.unfetched, self.retry_at) = Default::default();
        self.gatherer.forget();
    }

    /// Set if the machine has caught up: its commit log is synced, and what it has of `base` was read through.
    pub fn shards_to_start_from(&self, base: Epoch) -> Option<Shards> {
        let shards = match self.checked.get(&base) {
            Some(&shards) if self.has_whole(base) => Some(Shards::Copy(shards)),
            None if self.copies.contains_key(&base) => None,
            _ => (self.gatherer.gathered == Some(base)).then_some(Shards::Gathered),
        };
        shards.filter(|_| self.log.synced() > base && self.error.is_none())
    }

    fn has_whole(&self, epoch: Epoch) -> bool {
        self.copies.contains_key(&epoch) && self.shares.get(&epoch).is_none_or(Share::is_whole)
    }

    /// Gathers for these `nodes`, which have all loaded, if they are to start from an epoch that is not all here.
    pub fn gather(&mut self, now: Time, directive: &Directive, nodes: &[NodeId], work: &mut Vec<Work>) {
        if let Some((epoch, ref holders)) = directive.tasks.gather
            && !self.has_whole(epoch)
            && self.error.is_none()
        {
            let generation = directive.run.generation;
            let order = || Gathering { epoch, generation, nodes: nodes.into(), holders: holders.clone() };
            self.gatherer.decide(now, epoch, order, work);
        }
    }

    pub fn decide(&mut self, now: Time, directive: Option<&Directive>, work: &mut Vec<Work>) {
        if !self.is_pulsing && now >= self.pulse_at {
            (self.pulse_at, self.is_pulsing, self.excused) = (now, true, Duration::ZERO);
            if self.is_unlisted && !std::mem::replace(&mut self.is_listing, true) {
                work.push(Work::Disk(DiskWork::List));
            }
            // A spare may have no copy to go by. A worker's share may shrink again, so it goes by those that it has.
            let is_spare = directive.is_some_and(|it| !it.run.placement.contains(&self.machine));
            let (copies, bytes) = if is_spare { self.refused } else { (0, 0) };
            let probe = DiskWork::Probe(copies.max(1), bytes);
            work.push(Work::Disk(if self.error.is_some() { probe } else { DiskWork::Pulse }));
        }
        if self.error.is_none() {
            work.extend(self.log.write().map(Work::Disk));
        }
        self.label(now, work);
        match directive {
            Some(directive) => self.carry_out(now, directive, work),
            None => self.unfetched.clear(),
        }
        self.local.decide(now, &self.machine, directive, self.error.is_none(), work);
        self.scrub(now, directive.map_or(&[], |directive| &directive.run.placement), work);
        for epoch in Vec::from_iter(self.unreadable.iter().rev().take(AT_ONCE).copied()) {
            self.begin(now, epoch, DiskWork::Check(epoch), work);
        }
    }

    fn carry_out(&mut self, now: Time, directive: &Directive, work: &mut Vec<Work>) {
        let Directive { tasks, run, .. } = directive;
        work.extend(self.log.recall(now, directive.known, &tasks.recall).map(Work::Disk));
        tasks.discard.iter().for_each(|&epoch| self.discard(now, epoch, work));
        for (epoch, surplus) in &tasks.discard_shards {
            self.discard_shards(now, *epoch, surplus, work);
        }
        self.unfetched.retain(|epoch, _| tasks.fetch.iter().any(|(wanted, _)| wanted == epoch));
        for (epoch, source) in &tasks.fetch {
            if self.lacks(*epoch, source) && self.error.is_none() {
                // The record of a spread epoch names all, so to get another shard beside its own is no repair.
                let was_holder = !self.copies.contains_key(epoch)
                    && !self.given_up.contains(epoch)
                    && self.commit_log().get(*epoch).is_some_and(|it| it.machines.contains(&self.machine));
                self.fetch(now, *epoch, source, run.generation, work);
                let is_repair = *source != Source::Submitter && source.outboxes().is_empty();
                self.rotten.extend((was_holder && is_repair).then_some(epoch));
            }
        }
        if let Phase::Preparing { base } | Phase::Running { base, .. } = run.phase
            && (directive.start.is_some() || matches!(run.phase, Phase::Preparing { .. }))
            && self.copies.contains_key(&base)
            && !self.checked.contains_key(&base)
        {
            self.begin(now, base, DiskWork::Check(base), work);
        }
    }

    /// Whether `source` would bring anything that is not here.
    fn lacks(&self, epoch: Epoch, source: &Source) -> bool {
        !self.copies.contains_key(&epoch)
            || match (self.shares.get(&epoch), source.share()) {
                (Some(own), Some(more)) => own.layout != more.layout || !own.shards.is_superset(&more.shards),
                (own, more) => own != more && *source != Source::Submitter,
            }
    }

    /// A copy of another layout is replaced, and no longer counts from here on.
    fn fetch(
        &mut self,
        now: Time,
        epoch: Epoch,
        source: &Source,
        generation: GenerationId,
        work: &mut Vec<Work>,
    ) {
        let layouts = [self.shares.get(&epoch), source.share()].map(|share| share.map(|it| it.layout));
        if !self.busy.contains(&epoch)
            && self.begin(now, epoch, DiskWork::Fetch(epoch, source.clone(), generation), work)
            && layouts[0] != layouts[1]
        {
            self.damaged.extend(self.copies.remove(&epoch).map(|_| epoch));
        }
    }

    fn discard_shards(&mut self, now: Time, epoch: Epoch, surplus: &Share, work: &mut Vec<Work>) {
        let Some(own) = self
            .shares
            .get(&epoch)
            .filter(|own| own.layout == surplus.layout && self.copies.contains_key(&epoch))
        else {
            return;
        };
        let rest = Share { layout: own.layout, shards: &own.shards - &surplus.shards };
        if rest.shards.is_empty() {
            self.discard(now, epoch, work);
        } else if (rest != *own || self.damaged.contains(&epoch))
            && self.begin(now, epoch, DiskWork::Trim(epoch, rest.clone(), surplus.shards.clone()), work)
        {
            self.damaged.remove(&epoch);
            self.shares.insert(epoch, rest);
        }
    }

    fn discard(&mut self, now: Time, epoch: Epoch, work: &mut Vec<Work>) {
        if self.has_folder(epoch) && self.begin(now, epoch, DiskWork::Discard(epoch), work) {
            self.copies.remove(&epoch);
            self.unreadable.remove(&epoch);
            self.damaged.insert(epoch);
        }
    }

    fn has_folder(&self, epoch: Epoch) -> bool {
        self.copies.contains_key(&epoch) || self.damaged.contains(&epoch) || self.unreadable.contains(&epoch)
    }

    /// Lays each synced record beside its copy. A label that cannot be written is done without.
    fn label(&mut self, now: Time, work: &mut Vec<Work>) {
        let room = AT_ONCE.saturating_sub(self.busy.len());
        for epoch in Vec::from_iter(self.unlabelled.range(..self.log.synced()).rev().take(room).copied()) {
            let record = self.commit_log().get(epoch).filter(|_| self.copies.contains_key(&epoch)).cloned();
            if record.is_none_or(|record| self.begin(now, epoch, DiskWork::Label(record.into()), work)) {
                self.unlabelled.remove(&epoch);
            }
        }
    }

    /// Fetches the records, and a few of the checkpoints at a time.
    pub fn inherit(
        &mut self,
        now: Time,
        Inheritance { from, known, epochs, shares }: &Inheritance,
        work: &mut Vec<Work>,
    ) {
        if self.error.is_some() {
            return;
        }
        self.forget(*known);
        work.extend(self.log.recall(now, *known, std::slice::from_ref(from)).map(Work::Disk));
        let source =
            |epoch| shares.get(epoch).cloned().map_or(Source::Copies(vec![from.clone()]), Source::Spread);
        let lacking =
            epochs.iter().map(|it| (*it, source(it))).filter(|(it, source)| self.lacks(*it, source));
        for (epoch, source) in Vec::from_iter(lacking.take(INHERITED_AT_ONCE)) {
            self.fetch(now, epoch, &source, 0, work);
        }
    }

    /// Reads everything back in turn, so that rot is found while there is still a good copy to repair it from.
    /// That includes the bad copies, as it may have been the reading that was bad.
    fn scrub(&mut self, now: Time, peers: &[Machine], work: &mut Vec<Work>) {
        let is_at_local = self.scrubbing == Epoch::MAX;
        if self.busy.contains(&self.scrubbing) || (is_at_local && self.local.is_scrubbing()) {
            return;
        }
        let rest_for = |bytes: u64| Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_SECOND);
        if let Some(began) = self.scrub_began.take() {
            let bytes =
                if is_at_local { self.local.good_bytes() } else { self.checked_bytes.max(LEAST_READ_BYTES) };
            let in_haste = (SCRUB_ROUND / (self.copies.len() as u32 + 1)).max(REST_PER_READ * (now - began));
            // A pause of the machine stretches the reading's time, but never the rest beyond what its bytes take.
            self.scrub_at = self.scrub_at.max(now + rest_for(bytes).min(in_haste));
        }
        if now < self.scrub_at {
            return;
        }
        self.scrub_began = Some(now);
        let good = self.copies.range(..self.scrubbing).next_back().map(|(epoch, _)| epoch);
        let others =
            [&self.damaged, &self.unreadable].map(|epochs| epochs.range(..self.scrubbing).next_back());
        match others.into_iter().fold(good, Option::max) {
            Some(&epoch) => {
                self.scrubbing = epoch;
                self.begin(now, epoch, DiskWork::Check(epoch), work);
            }
            None => {
                (self.scrubbing, self.scrub_at) = (Epoch::MAX, now + SCRUB_REST);
                if now >= self.scrub_records_at {
                    self.scrub_records_at = now + rest_for(self.commit_log().next_epoch() * RECORD_BYTES);
                    work.extend(self.log.check(peers).map(Work::Disk));
                }
                self.local.check(|state| matches!(state, LocalState::Good(_)), work);
            }
        }
    }

    /// Starts work on a copy, unless other work on it is under way, or the same has just failed.
    fn begin(&mut self, now: Time, epoch: Epoch, task: DiskWork, work: &mut Vec<Work>) -> bool {
        self.retry_at.retain(|_, due| now < *due);
        let waits =
            matches!(task, DiskWork::Discard(_) | DiskWork::Trim(..)) && self.busy.len() >= 2 * AT_ONCE;
        let begins =
            !waits && !self.retry_at.contains_key(&(epoch, discriminant(&task))) && self.busy.insert(epoch);
        work.extend(begins.then_some(Work::Disk(task)));
        begins
    }

    /// Why a new epoch has kept failing to come, if one has.
    pub fn take_unfetchable(&mut self, now: Time) -> Option<String> {
        let (&epoch, _) = self.unfetched.iter().find(|(_, (since, _))| now >= *since + SILENCE)?;
        let (_, why) = self.unfetched.remove(&epoch)?;
        Some(format!("epoch {epoch} could not be copied: {why}"))
    }

    /// A machine that holds shards is silent, which explains why they have not come.
    pub fn excuse_unfetched(&mut self) {
        self.unfetched.clear();
    }

    /// Takes in an outcome.
    pub fn on(&mut self, now: Time, event: DiskEvent) {
        let known = self.commit_log().next_epoch();
        self.log.on(now, &event);
        self.hold_copies_to_records(known);
        match event {
            DiskEvent::Done(DiskWork::Discard(epoch)) => {
                self.settle(epoch);
                self.rotten.remove(&epoch);
                self.given_up.insert(epoch);
                self.given_up
                    .retain(|&it| self.log.commit_log.latest().is_some_and(|latest| latest.keeps(it)));
            }
            DiskEvent::Done(task @ (DiskWork::Probe(..) | DiskWork::Pulse)) => {
                if task != DiskWork::Pulse {
                    (self.error, self.refused) = (None, (0, 0));
                }
                (self.pulse_at, self.is_pulsing) = (now + HEARTBEAT, false);
            }
            DiskEvent::Done(DiskWork::Label(record)) => drop(self.busy.remove(&record.epoch)),
            DiskEvent::Done(DiskWork::Trim(epoch, ..)) => drop(self.busy.remove(&epoch)),
            DiskEvent::Done(DiskWork::Gather(it)) => self.gatherer.settle(now, Some(it.epoch)),
            DiskEvent::Local(epoch, state) => self.local.settle(now, epoch, state),
            DiskEvent::Listed(epochs, local) => {
                self.local.note_listed(local);
                let unknown = Vec::from_iter(epochs.into_iter().filter(|&epoch| !self.has_folder(epoch)));
                self.unreadable.extend(unknown);
                self.is_unlisted = false;
            }
            DiskEvent::Done(_) | DiskEvent::Mended(_) | DiskEvent::Flawed(_) | DiskEvent::Recalled(..) => {}
            DiskEvent::Fetched(epoch, weights_sha256, share) => {
                self.settle(epoch);
                self.shares.extend(share.map(|share| (epoch, share)));
                self.copies.insert(epoch, weights_sha256);
                self.unlabelled.insert(epoch);
                self.hold_copies_to_records(epoch);
                if self.copies.contains_key(&epoch) && self.rotten.remove(&epoch) {
                    self.repaired.push((self.repaired.last().map_or(1, |(count, _)| count + 1), epoch));
                    self.repaired.drain(..self.repaired.len().saturating_sub(REPAIRS_LISTED));
                }
            }
            DiskEvent::Checked(manifest) => {
                self.rotten.remove(&manifest.epoch);
                self.note_good(manifest);
            }
            DiskEvent::Rotten(epoch, good) => {
                self.busy.remove(&epoch);
                self.condemn(epoch);
                if let Some(good) = good {
                    self.note_good(good);
                    self.damaged.insert(epoch);
                }
            }
            DiskEvent::PartlyRead(good @ Manifest { epoch, .. }) => {
                self.note_good(good);
                self.abandon(now, &DiskWork::Check(epoch));
                self.unreadable.insert(epoch);
                self.rotten.insert(epoch);
            }
            DiskEvent::Refused(task, why) => {
                self.error = Some((self.error.take().map_or(now, |(since, _)| since), why));
                if let Some(DiskWork::Fetch(_, source, _)) = &task {
                    self.refused = (self.refused.0 + 1, self.refused.1.max(source.new_bytes()));
                }
                task.inspect(|task| self.abandon(now, task));
            }
            DiskEvent::Unavailable(task, why) => {
                self.abandon(now, &task);
                match task {
                    DiskWork::Check(epoch) => {
                        self.unreadable.extend(self.copies.remove(&epoch).map(|_| epoch));
                    }
                    DiskWork::Fetch(epoch, source, _) if !source.outboxes().is_empty() => {
                        self.unfetched.entry(epoch).or_insert((now, why));
                    }
                    _ => {}
                }
            }
        }
    }

    /// A copy has been read through.
    fn note_good(&mut self, Manifest { epoch, weights_sha256, shards, share, .. }: Manifest) {
        self.settle(epoch);
        self.shares.extend(share.map(|share| (epoch, share)));
        self.checked.insert(epoch, shards.len());
        self.checked_bytes = shards.iter().map(|shard| shard.bytes).sum();
        if self.copies.insert(epoch, weights_sha256).is_none() {
            self.unlabelled.insert(epoch);
            self.hold_copies_to_records(epoch);
        }
    }

    /// A copy has been replaced, removed or read through, so what was known of it no longer holds.
    fn settle(&mut self, epoch: Epoch) {
        self.busy.remove(&epoch);
        self.damaged.remove(&epoch);
        self.unreadable.remove(&epoch);
        self.shares.remove(&epoch);
        self.checked.remove(&epoch);
        self.unfetched.remove(&epoch);
    }

    fn abandon(&mut self, now: Time, task: &DiskWork) {
        match *task {
            DiskWork::Fetch(epoch, ..)
            | DiskWork::Check(epoch)
            | DiskWork::Discard(epoch)
            | DiskWork::Trim(epoch, ..) => {
                self.busy.remove(&epoch);
                self.retry_at.insert((epoch, discriminant(task)), now + HEARTBEAT);
            }
            DiskWork::Label(ref record) => drop(self.busy.remove(&record.epoch)),
            DiskWork::KeepLocal(ref local, ..) => self.local.abandon(now, local.epoch),
            DiskWork::Gather(_) => self.gatherer.settle(now, None),
            DiskWork::List => self.is_listing = false,
            DiskWork::Probe(..) => (self.pulse_at, self.is_pulsing) = (now + HEARTBEAT, false),
            _ => {}
        }
    }

    /// The agent has not run for `gap`. Nor then has the thread that writes, which is no fault of the disk.
    pub fn on_gap(&mut self, gap: Duration) {
        if self.is_pulsing && gap > HEARTBEAT {
            let more = gap.min(2 * HEARTBEAT).min(MOST_EXCUSED - self.excused);
            (self.pulse_at, self.excused) = (self.pulse_at + more, self.excused + more);
        }
    }

    /// When the disk was last known to take writes.
    pub fn last_sign(&self, now: Time) -> Time {
        self.error.as_ref().map_or(self.pulse_at.min(now), |&(since, _)| since)
    }

    pub fn stored(&self, now: Time) -> Stored {
        let known = self.commit_log().next_epoch();
        let shares = self.shares.iter().filter(|(epoch, _)| self.copies.contains_key(epoch));
        Stored {
            error: self.error.as_ref().map(|(_, why)| why.clone()),
            copies: self.copies.keys().copied().collect(),
            shares: shares.map(|(&epoch, share)| (epoch, share.clone())).collect(),
            uncommitted: self.copies.range(known..).map(|(&epoch, sum)| (epoch, sum.clone())).collect(),
            damaged: self.damaged.clone(),
            unreadable: self.unreadable.clone(),
            local: self.local.states.clone(),
            is_partial: self.is_unlisted || self.log.is_unread,
            cannot_fetch: self.unfetched.values().any(|(since, _)| now >= *since + LATE),
            repaired: self.repaired.clone(),
            known,
            synced: self.log.synced(),
        }
    }
}

/// Each may fit by itself. A probe of one would then clear the error, and hide that saving stands still.
#[test]
fn a_spare_is_probed_for_all_the_copies_that_it_has_refused_together() {
    use crate::store::Checksum;

    let mut storage = Storage::new(Time::ZERO, "spare".into(), Contents::default());
    let new = Source::Outboxes(vec![("a".into(), stratum_base::NodeId(0), Checksum::of(&[0; 100]))]);
    for (epoch, source) in [(7, new), (3, Source::Copies(vec!["a".into()]))] {
        let fetch = DiskWork::Fetch(epoch, source, 1);
        storage.on(Time::ZERO, DiskEvent::Refused(Some(fetch), "no space".into()));
    }
    let mut work = Vec::new();
    storage.decide(Time::ZERO, Some(&Directive::default()), &mut work);
    assert!(work.iter().any(|it| matches!(it, Work::Disk(DiskWork::Probe(2, 100)))));
}

/// Scrubs so many `copies` and the latest's local shards for an hour, on a disk that reads 1 GB/s.
/// Returns the mean bytes a second, and the longest round.
#[cfg(test)]
fn scrub_for_an_hour(copies: u64, bytes: u64) -> (u64, Duration) {
    use crate::store::Checksum;

    const HOUR: Duration = Duration::from_secs(3600);
    let shards = vec![Checksum { bytes, crc32: 0 }];
    let local = |epoch| LocalState::Good(LocalShards::among(epoch, &shards, [0]));
    let contents = Contents {
        copies: (1..=copies).map(|epoch| (epoch, String::new())).collect(),
        local: [(copies, local(copies))].into(),
        ..Contents::default()
    };
    let (mut storage, mut reads) = (Storage::new(Time::ZERO, "a".into(), contents), Vec::new());
    let mut now = Time::ZERO;
    while now < Time::ZERO + HOUR {
        let mut work = Vec::new();
        storage.scrub(now, &[], &mut work);
        now += if work.is_empty() { Duration::from_millis(100) } else { Duration::from_nanos(bytes) };
        for task in work {
            let event = match task {
                Work::Disk(DiskWork::Check(epoch)) => {
                    DiskEvent::Checked(Manifest { epoch, shards: shards.clone(), ..Manifest::default() })
                }
                Work::Disk(DiskWork::CheckLocal(epoch)) => DiskEvent::Local(epoch, Some(local(epoch))),
                _ => continue,
            };
            reads.push(now);
            storage.on(now, event);
        }
    }
    let rounds = reads.iter().zip(reads.iter().skip(copies as usize + 1)).map(|(&from, &to)| to - from);
    ((reads.len() as u64 - 1) * bytes / HOUR.as_secs(), rounds.max().unwrap_or(HOUR))
}

#[test]
fn the_scrubber_keeps_to_its_rate_and_reads_small_checkpoints_every_30_s() {
    for (bytes, seconds) in [(1_000, 30), (10_000_000, 30), (25_000_000, 63)] {
        // The three latest epochs and the best.
        let (rate, round) = scrub_for_an_hour(4, bytes);
        assert!(rate <= 2_000_000 && round <= Duration::from_secs(seconds), "{bytes}: {rate}, {round:?}");
    }
}

#[test]
fn large_or_many_checkpoints_take_two_minutes_or_a_twentieth_of_the_disks_time() {
    for (copies, bytes, seconds) in
        [(4, 1_000_000_000, 126), (4, 10_000_000_000, 1001), (999, 25_000_000, 530)]
    {
        let (rate, round) = scrub_for_an_hour(copies, bytes);
        assert!(rate <= 50_000_000 && round <= Duration::from_secs(seconds), "{bytes}: {rate}, {round:?}");
    }
}
