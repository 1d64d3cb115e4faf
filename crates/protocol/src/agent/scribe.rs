//! The machine's fence and ledger: getting them onto the disk, and catching up with records that it has missed.

use std::collections::BTreeSet;

use super::keeper::RETRY;
use super::{DiskEvent, DiskWork};
use crate::{Directive, Ledger, Presence, Promise, Record, Time};

/// How many machines one check asks for the records that are missing here.
const ASKED_FOR_GAPS: usize = 3;

#[derive(Debug)]
pub(super) struct Scribe {
    /// Both are ahead of the disk.
    pub fence: Promise,
    pub ledger: Ledger,
    synced_fence: Promise,
    /// `None` while the file cannot be trusted, and must be mended before anything is added to it.
    synced_records: Option<u64>,
    writing: bool,
    /// Whether the files have been found damaged since the write under way began.
    distrust_write: bool,
    /// Records that others had, for gaps in the file, and how many machines have had their turn to be asked.
    patches: Vec<Record>,
    asked: usize,
    /// When other machines may next be asked for records. `None` while they are being asked.
    recall_at: Option<Time>,
}

impl Scribe {
    pub fn new(fence: Promise, ledger: Ledger, ledger_intact: bool) -> Self {
        Self {
            synced_fence: fence.clone(),
            synced_records: ledger_intact.then(|| ledger.next_epoch()),
            fence,
            ledger,
            writing: false,
            distrust_write: false,
            patches: Vec::new(),
            asked: 0,
            recall_at: Some(Time::ZERO),
        }
    }

    pub fn synced_records(&self) -> u64 {
        self.synced_records.unwrap_or(0)
    }

    pub fn fence_is_synced(&self) -> bool {
        self.synced_fence == self.fence
    }

    /// The write that is due, unless one is under way.
    pub fn write(&mut self) -> Option<DiskWork> {
        let task = match self.synced_records {
            _ if self.writing => return None,
            None => {
                let mut patches = [&std::mem::take(&mut self.patches), self.ledger.since(0)].concat();
                patches.sort_by_key(|patch| patch.epoch);
                patches.dedup_by_key(|patch| patch.epoch);
                DiskWork::MendRecords(patches)
            }
            Some(synced) if synced == self.ledger.next_epoch() && self.fence_is_synced() => return None,
            Some(synced) => DiskWork::Write(
                (!self.fence_is_synced()).then(|| self.fence.clone()),
                self.ledger.since(synced).to_vec(),
            ),
        };
        (self.writing, self.distrust_write) = (true, false);
        Some(task)
    }

    /// Reads the files back, if anything is synced. For gaps it asks the lineup and the other `peers`, in turn.
    pub fn check(&mut self, peers: &Presence<()>) -> Option<DiskWork> {
        let heard = peers.iter().map(|(machine, ())| machine);
        let machines: BTreeSet<_> = self.fence.lineup.machines.iter().chain(heard).collect();
        let turn = machines.iter().cycle().skip(self.asked).take(ASKED_FOR_GAPS.min(machines.len()));
        self.asked = (self.asked + ASKED_FOR_GAPS) % machines.len().max(1);
        Some(DiskWork::CheckRecords(
            self.synced_records.filter(|&synced| synced > 0)?,
            turn.copied().cloned().collect(),
        ))
    }

    /// Asks for the next records that the coordinator no longer remembers, once the last are on the disk.
    pub fn recall(&mut self, now: Time, Directive { chores, known, .. }: &Directive) -> Option<DiskWork> {
        let next = self.synced_records.filter(|&synced| synced == self.ledger.next_epoch())?;
        self.recall_at.take_if(|due| now >= *due && next < *known && !chores.recall.is_empty())?;
        Some(DiskWork::Recall(next, chores.recall.clone()))
    }

    /// Takes in the outcome of work, if that was its own.
    pub fn on(&mut self, now: Time, event: &DiskEvent) {
        match event {
            DiskEvent::Done(DiskWork::Write(..)) | DiskEvent::Mended(_) if self.distrust_write => {
                self.writing = false;
            }
            DiskEvent::Done(DiskWork::Write(promise, records)) => {
                promise.iter().for_each(|promise| self.synced_fence.clone_from(promise));
                self.synced_records =
                    self.synced_records.map(|synced| records.last().map_or(synced, |last| last.epoch + 1));
                self.writing = false;
            }
            // If the file now ends before the records that are remembered, the rest must come from others.
            DiskEvent::Mended(on_disk) => {
                let remembered = std::mem::replace(&mut self.ledger, on_disk.clone());
                self.ledger.extend(remembered.since(on_disk.next_epoch()));
                (self.writing, self.synced_records) = (false, Some(on_disk.next_epoch()));
            }
            DiskEvent::Recalled(from, records) => {
                self.ledger.adopt(*from, records);
                self.recall_at = Some(now);
            }
            // A failed write may have left half a line.
            DiskEvent::Refused(Some(DiskWork::Write(..) | DiskWork::MendRecords(_)), _) => {
                (self.writing, self.synced_records) = (false, None);
            }
            DiskEvent::Flawed(patches) => {
                self.patches.clone_from(patches);
                (self.synced_fence, self.synced_records) = (Promise::default(), None);
                self.distrust_write = true;
            }
            DiskEvent::Unavailable(DiskWork::Recall(..), _) => self.recall_at = Some(now + RETRY),
            _ => {}
        }
    }
}
