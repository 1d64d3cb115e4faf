//! The ledger's file: every record since epoch 0, one a line.
//!
//! It grows with the run, so it is only ever read a piece at a time.

use std::io::{self, ErrorKind};

use super::{Disk, LEDGER, PROMISE, Store, checked, seal, unseal};
use crate::{Epoch, Ledger, Promise, Record};

/// About 200 records.
const PIECE_BYTES: usize = 64 << 10;

/// How far the file's lines are good.
struct Extent {
    good_bytes: u64,
    is_whole: bool,
}

impl<D: Disk> Store<D> {
    /// Makes `records` durable: as the whole ledger if they start at epoch 0, and else at its end.
    pub fn record(&self, records: &[Record]) -> io::Result<()> {
        let lines: Vec<u8> = records.iter().flat_map(seal).collect();
        if records.first().is_some_and(|first| first.epoch == 0) {
            return self.replace(LEDGER, |draft| self.0.write(draft, &lines));
        }
        self.0.append(LEDGER, &lines)?;
        self.0.sync(LEDGER)
    }

    /// Writes the file anew up to its first bad record, and returns the ledger that it then holds.
    pub fn mend_records(&self) -> io::Result<Ledger> {
        let mut ledger = Ledger::default();
        let Extent { good_bytes, .. } = self.read_into(&mut ledger)?;
        self.replace(LEDGER, |draft| {
            self.0.write(draft, &[])?;
            (0..good_bytes).step_by(PIECE_BYTES).try_for_each(|offset| {
                let length = PIECE_BYTES.min((good_bytes - offset) as usize);
                self.0.append(draft, &self.0.read_part(LEDGER, offset, length)?)
            })
        })?;
        Ok(ledger)
    }

    /// Some of the records from `epoch` on, of which the first is that epoch's.
    pub fn records_from(&self, epoch: Epoch) -> io::Result<Vec<Record>> {
        const LARGEST_STEP: u32 = 40;
        // A piece may begin in the middle of a line, which then fails its checksum like any bad one.
        let mut offset = 0;
        for step in ((PIECE_BYTES / 8).ilog2()..LARGEST_STEP).rev() {
            let first = lines(&self.piece(offset + (1 << step))?).find_map(unseal::<Record>);
            offset += u64::from(first.is_some_and(|first| first.epoch <= epoch)) << step;
        }
        let piece = self.piece(offset)?;
        let records = lines(&piece).filter_map(unseal::<Record>).skip_while(|record| record.epoch != epoch);
        let records: Vec<_> = records.collect();
        if records.is_empty() { Err(ErrorKind::NotFound.into()) } else { Ok(records) }
    }

    /// Whether the ledger's file and the fence's can still be read, with at least `synced` records.
    pub fn records_are_intact(&self, synced: u64) -> bool {
        let mut good_lines = 0;
        let _ = self.walk(|line| checked(line).inspect(|_| good_lines += 1).is_some());
        good_lines >= synced && self.load::<Promise>(PROMISE).is_ok()
    }

    /// The ledger up to the first bad record, and whether there was no bad one.
    pub(super) fn ledger(&self) -> (Ledger, bool) {
        let mut ledger = Ledger::default();
        let intact = self.read_into(&mut ledger).is_ok_and(|extent| extent.is_whole);
        (ledger, intact)
    }

    fn read_into(&self, ledger: &mut Ledger) -> io::Result<Extent> {
        self.walk(|line| {
            let record = unseal::<Record>(line).filter(|record| record.epoch == ledger.next_epoch());
            ledger.extend(&record);
            ledger.forget(Ledger::RECENT, Epoch::MAX);
            record.is_some()
        })
    }

    /// Shows `is_good` one line after another, until it finds one that is not.
    fn walk(&self, mut is_good: impl FnMut(&[u8]) -> bool) -> io::Result<Extent> {
        let mut good_bytes = 0;
        loop {
            let piece = self.piece(good_bytes)?;
            let whole_lines = piece.iter().rposition(|&byte| byte == b'\n').map(|last| &piece[..=last]);
            let Some(whole_lines) = whole_lines else {
                return Ok(Extent { good_bytes, is_whole: piece.is_empty() });
            };
            for line in lines(whole_lines) {
                if !is_good(line) {
                    return Ok(Extent { good_bytes, is_whole: false });
                }
                good_bytes += line.len() as u64;
            }
        }
    }

    /// A file that is missing is empty.
    fn piece(&self, offset: u64) -> io::Result<Vec<u8>> {
        match self.0.read_part(LEDGER, offset, PIECE_BYTES) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            piece => piece,
        }
    }
}

fn lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}
