//! The machine's commit log: getting it onto the disk, and catching up with records that it has missed.

use stratum_base::timeouts::HEARTBEAT;

use super::{DiskEvent, DiskWork};
use crate::{CommitLog, Epoch, Machine, Record, Time};

/// How many machines one check asks for the records that are missing here.
const ASKED_FOR_GAPS: usize = 3;

#[derive(Debug)]
pub(super) struct LogWriter {
    /// It is ahead of the disk.
    pub commit_log: CommitLog,
    /// `None` while the file cannot be trusted, and must be mended before anything is added to it.
    synced: Option<Epoch>,
    /// Whether the file may hold more than has been read of it.
    pub is_unread: bool,
    writing: bool,
    /// Whether the file has been found damaged since the write under way began.
    distrust_write: bool,
    /// Records that others had, for gaps in the file, and how many machines have had their turn to be asked.
    patches: Vec<Record>,
    asked: usize,
    /// When other machines may next be asked for records. `None` while they are being asked.
    recall_at: Option<Time>,
}

impl LogWriter {
    pub fn new(commit_log: CommitLog, is_intact: bool, is_unread: bool) -> Self {
        Self {
            is_unread,
            synced: (is_intact && !is_unread).then(|| commit_log.next_epoch()),
            commit_log,
            writing: false,
            distrust_write: false,
            patches: Vec::new(),
            asked: 0,
            recall_at: Some(Time::ZERO),
        }
    }

    /// The first epoch whose record is not known to be synced.
    pub fn synced(&self) -> Epoch {
        self.synced.unwrap_or(0)
    }

    /// The write that is due, unless one is under way.
    pub fn write(&mut self) -> Option<DiskWork> {
        let task = match self.synced {
            _ if self.writing => return None,
            None => {
                DiskWork::MendRecords([self.commit_log.since(0), &std::mem::take(&mut self.patches)].concat())
            }
            Some(synced) if synced == self.commit_log.next_epoch() => return None,
            Some(synced) => DiskWork::Append(self.commit_log.since(synced).to_vec()),
        };
        (self.writing, self.distrust_write) = (true, false);
        Some(task)
    }

    /// Reads the file back, if anything is synced. For gaps it asks the `peers` in turn.
    pub fn check(&mut self, peers: &[Machine]) -> Option<DiskWork> {
        let turn = peers.iter().cycle().skip(self.asked).take(ASKED_FOR_GAPS.min(peers.len()));
        self.asked = (self.asked + ASKED_FOR_GAPS) % peers.len().max(1);
        Some(DiskWork::CheckRecords(self.synced.filter(|&synced| synced > 0)?, turn.cloned().collect()))
    }

    /// Asks for the next records before `known`, once the last are on the disk.
    pub fn recall(&mut self, now: Time, known: Epoch, holders: &[Machine]) -> Option<DiskWork> {
        let next = self.synced.filter(|&synced| synced == self.commit_log.next_epoch())?;
        self.recall_at.take_if(|due| now >= *due && next < known && !holders.is_empty())?;
        Some(DiskWork::Recall(next, holders.to_vec()))
    }

    /// Takes in the outcome of work, if that was its own.
    pub fn on(&mut self, now: Time, event: &DiskEvent) {
        match event {
            DiskEvent::Done(DiskWork::Append(_)) | DiskEvent::Mended(_) if self.distrust_write => {
                self.writing = false;
            }
            DiskEvent::Done(DiskWork::Append(records)) => {
                self.synced = self.synced.map(|synced| records.last().map_or(synced, |last| last.epoch + 1));
                self.writing = false;
            }
            // If the file now ends before the records that are remembered, the rest must come from others.
            DiskEvent::Mended(on_disk) => {
                let remembered = std::mem::replace(&mut self.commit_log, on_disk.clone());
                self.commit_log.extend(remembered.since(on_disk.next_epoch()));
                (self.writing, self.synced, self.is_unread) = (false, Some(on_disk.next_epoch()), false);
            }
            DiskEvent::Recalled(from, records) => {
                self.commit_log.adopt(*from, records);
                self.recall_at = Some(now);
            }
            // A failed write may have left half a line.
            DiskEvent::Refused(Some(DiskWork::Append(_) | DiskWork::MendRecords(_)), _) => {
                (self.writing, self.synced) = (false, None);
            }
            DiskEvent::Flawed(patches) => {
                self.patches.clone_from(patches);
                (self.synced, self.distrust_write) = (None, true);
            }
            DiskEvent::Unavailable(DiskWork::Recall(..), _) => self.recall_at = Some(now + HEARTBEAT),
            _ => {}
        }
    }
}
