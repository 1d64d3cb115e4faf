//! The commit log's file: every record since epoch 0, one a line.
//!
//! It grows with the run, so it is only ever read a piece at a time. A bad line leaves a gap and no more: the
//! latest record says all that a decision needs, so history that is lost must not take later records with it.
//! The record of an epoch that is still stored comes back from the label beside its copy.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use super::{Disk, LOG_FILE, Store, checked, seal, unseal};
use crate::{CommitLog, Epoch, Record};

/// About 200 records.
const PIECE_BYTES: usize = 64 << 10;

/// The most gaps that are looked for at a time.
const MOST_GAPS: usize = 8;

/// What the file holds beside good records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Condition {
    Intact,
    /// Only an unfinished last line.
    CutShort,
    Damaged,
}

impl<D: Disk> Store<D> {
    /// Makes `records` durable: as the whole commit log if they start at epoch 0 or there is none, and else at its end.
    pub fn record(&self, records: &[Record]) -> io::Result<()> {
        let lines: Vec<u8> = records.iter().flat_map(seal).collect();
        if records.first().is_none_or(|first| first.epoch > 0) {
            match self.0.append(LOG_FILE, &lines) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                appended => return appended.and_then(|()| self.0.sync(LOG_FILE)),
            }
        }
        self.replace(LOG_FILE, |draft| self.0.write(draft, &lines))
    }

    /// Writes the file anew without its bad lines, with the records of the labels, and with those of `patches` that
    /// fill a gap. Returns the commit log that it then holds.
    pub fn mend_records(&self, patches: &[Record]) -> io::Result<CommitLog> {
        let labels = Vec::from_iter(self.epochs().into_iter().filter_map(|epoch| self.label_of(epoch)));
        let spares = BTreeMap::from_iter(labels.iter().chain(patches).map(|record| (record.epoch, record)));
        let (mut commit_log, mut piece) = (CommitLog::default(), Vec::new());
        self.replace(LOG_FILE, |draft| {
            self.0.write(draft, &[])?;
            let mut add = |record: Record| {
                if record.epoch >= commit_log.next_epoch() {
                    let gap = spares.range(commit_log.next_epoch()..record.epoch).map(|(_, &spare)| spare);
                    for record in gap.chain([&record]) {
                        piece.extend(seal(record));
                        remember(&mut commit_log, record);
                    }
                }
                if piece.len() < PIECE_BYTES {
                    Ok(())
                } else {
                    self.0.append(draft, &std::mem::take(&mut piece))
                }
            };
            self.walk_records(&mut add)?;
            labels.last().cloned().map_or(Ok(()), add)?;
            self.0.append(draft, &piece)
        })?;
        Ok(commit_log)
    }

    /// Some of the records from `epoch` on, of which the first is that epoch's unless it is lost here.
    pub fn records_from(&self, epoch: Epoch) -> io::Result<Vec<Record>> {
        const LARGEST_STEP: u32 = 40;
        // A piece may begin in the middle of a line, which then fails its checksum like any bad one.
        let mut offset = 0;
        for step in ((PIECE_BYTES / 8).ilog2()..LARGEST_STEP).rev() {
            let first = lines(&self.piece(offset + (1 << step))?).find_map(unseal::<Record>);
            offset += u64::from(first.is_some_and(|first| first.epoch <= epoch)) << step;
        }
        let piece = self.piece(offset)?;
        let records = lines(&piece).filter_map(unseal::<Record>).skip_while(|record| record.epoch < epoch);
        let records: Vec<_> = records.collect();
        if records.is_empty() { Err(ErrorKind::NotFound.into()) } else { Ok(records) }
    }

    /// The first epoch of each gap in the commit log. `None` if its file is damaged, or if it ends
    /// before `synced` records.
    pub fn gaps_in_records(&self, synced: u64) -> Option<Vec<Epoch>> {
        let (mut lines, mut gaps, mut next) = (0, Vec::new(), 0);
        // Counting is much faster than parsing, and nearly always enough.
        self.walk(|line| checked(line).map(|_| lines += 1).ok_or(ErrorKind::InvalidData.into())).ok()?;
        if lines >= synced {
            return Some(gaps);
        }
        let note = |record: Record| {
            gaps.extend((record.first_epoch() > next && gaps.len() < MOST_GAPS).then_some(next));
            next = record.epoch + 1;
            Ok(())
        };
        (self.walk_records(note).ok()? == Condition::Intact && next >= synced).then_some(gaps)
    }

    /// The good records of the file and of the labels, and whether the file has them all and nothing else.
    pub(super) fn commit_log(&self) -> (CommitLog, io::Result<Condition>) {
        let read = || {
            let mut commit_log = CommitLog::default();
            let condition = self.walk_records(|record| {
                remember(&mut commit_log, &record);
                Ok(())
            });
            (commit_log, condition)
        };
        let first = read();
        let unrecorded = self.epochs().into_iter().filter(|&epoch| first.0.get(epoch).is_none());
        let labels = Vec::from_iter(unrecorded.filter_map(|epoch| self.label_of(epoch)));
        let ends_early = |log: &CommitLog| labels.last().is_some_and(|last| last.epoch >= log.next_epoch());
        // The file of a store that is in use may have grown meanwhile.
        let (mut commit_log, condition) = if ends_early(&first.0) { read() } else { first };
        let condition = condition.map(|it| if ends_early(&commit_log) { Condition::Damaged } else { it });
        labels.into_iter().for_each(|label| commit_log.restore(label));
        (commit_log, condition)
    }

    /// Shows `take` each good record that is later than the last, and returns what else the file has.
    fn walk_records(&self, mut take: impl FnMut(Record) -> io::Result<()>) -> io::Result<Condition> {
        let (mut next, mut all_good) = (0, true);
        let is_whole = self.walk(|line| {
            let record = unseal::<Record>(line).filter(|record| record.epoch >= next);
            all_good &= record.is_some();
            next = record.as_ref().map_or(next, |record| record.epoch + 1);
            record.map_or(Ok(()), &mut take)
        })?;
        Ok(match (all_good, is_whole) {
            (true, true) => Condition::Intact,
            (true, false) => Condition::CutShort,
            (false, _) => Condition::Damaged,
        })
    }

    /// Shows `take` one line after another, and returns whether the last was finished.
    fn walk(&self, mut take: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<bool> {
        let mut offset = 0;
        loop {
            let piece = self.piece(offset)?;
            let end = match piece.iter().rposition(|&byte| byte == b'\n') {
                Some(last) => last + 1,
                None if piece.len() == PIECE_BYTES => PIECE_BYTES,
                None => return Ok(piece.is_empty()),
            };
            lines(&piece[..end]).try_for_each(&mut take)?;
            offset += end as u64;
        }
    }

    /// A file that is missing is empty.
    fn piece(&self, offset: u64) -> io::Result<Vec<u8>> {
        match self.0.read_part(LOG_FILE, offset, PIECE_BYTES) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            piece => piece,
        }
    }
}

fn remember(commit_log: &mut CommitLog, record: &Record) {
    commit_log.adopt(0, std::slice::from_ref(record));
    commit_log.forget(CommitLog::RECENT, Epoch::MAX);
}

fn lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}
