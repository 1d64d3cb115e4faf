//! Brings records together by row, in long reads and writes.
//!
//! Each task writes its records with a section for each bucket, and a bucket is the same section of all tasks. With many
//! buckets the sections would be short, so records then go to groups of buckets first, and each group is split again.
//! Records stay in the order in which the tasks gave them, wherever the tasks are cut.

use std::ops::Range;

use anyhow::Result;

use super::{Blob, Files, Note, Output, Steps};

/// Sections are about this long at least, if tasks are large enough for 16 of them.
const LEAST_SECTION_BYTES: u64 = 64 << 10;
/// Every process keeps the place of each section of each task.
const MOST_SECTIONS: u64 = 2048;

/// The records of some consecutive rows. A record is `words` numbers, of which the first is its row.
pub(crate) struct Bucket {
    pub rows: Range<u32>,
    pub words: usize,
    pub records: Blob,
}

pub(crate) struct Shuffled<N = ()> {
    pub buckets: Vec<Bucket>,
    pub notes: Vec<N>,
    pub files: Files,
}

impl Bucket {
    pub fn count(&self) -> u64 {
        self.records.bytes() / (4 * self.words as u64)
    }

    /// Visits the records in pieces that fit a task, however many there are.
    pub fn scan(&self, steps: &Steps, mut visit: impl FnMut(&[u32])) -> Result<()> {
        let at_once = (steps.workspace.scan_bytes() / 4).next_multiple_of(self.words as u64);
        self.records.scan(at_once, |records| {
            visit(records);
            Ok(())
        })
    }
}

impl Steps<'_> {
    /// Sends the records that `map` gives for each task to the buckets of these `rows`, which follow each other.
    pub fn shuffle<T: Sync, N: Note>(
        &self,
        title: &str,
        (words, rows): (usize, &[Range<u32>]),
        tasks: &[T],
        map: impl Fn(&T) -> Result<(Vec<u32>, N)> + Sync,
    ) -> Result<Shuffled<N>> {
        self.shuffle_near(title, (words, rows), tasks, |_| None, map)
    }

    /// The same where tasks have an `input`, as in [`Self::run_near`].
    pub fn shuffle_near<'b, T: Sync, N: Note>(
        &self,
        title: &str,
        (words, rows): (usize, &[Range<u32>]),
        tasks: &[T],
        input: impl Fn(&T) -> Option<&'b str>,
        map: impl Fn(&T) -> Result<(Vec<u32>, N)> + Sync,
    ) -> Result<Shuffled<N>> {
        let most = (self.workspace.task_bytes / LEAST_SECTION_BYTES).clamp(16, MOST_SECTIONS) as usize;
        let levels = (1..).find(|&levels| most.pow(levels) >= rows.len()).expect("powers grow");
        let fan = (1..).find(|fan: &usize| fan.pow(levels) >= rows.len()).expect("powers grow");
        // Each of a group's sections has `span` buckets.
        let split = |records: &[u32], group: usize, span: usize, output: &mut Output| {
            let own = &rows[group * fan * span..rows.len().min((group + 1) * fan * span)];
            let finder = Finder::new(own[0].start, own.chunks(span).map(|it| it[it.len() - 1].end).collect());
            let (grouped, starts) = group_by(records, words, fan, |row| finder.find(row));
            starts.windows(2).try_for_each(|it| output.section(&grouped[it[0]..it[1]]))
        };

        let mut span = fan.pow(levels - 1);
        let first = self.run_near(title, tasks, input, |task, output| {
            let (records, note) = map(task)?;
            split(&records, 0, span, output).map(|()| note)
        })?;
        let (mut groups, mut files) = (first.files.sections(0..tasks.len(), 0..fan), first.files);
        while span > 1 {
            span /= fan;
            let (mut pieces, mut pieces_of, words) = (Vec::new(), Vec::new(), words as u64);
            for (group, blob) in groups.iter().enumerate() {
                let own = self.workspace.largest_tasks(blob.bytes() / (4 * words), 4 * words);
                pieces_of.push(pieces.len()..pieces.len() + own.len());
                pieces.extend(own.into_iter().map(|it| (group, it.start * words..it.end * words)));
            }
            let next = self.run(title, &pieces, |(group, piece), output| {
                split(&groups[*group].read(piece.clone())?, *group, span, output)
            })?;
            groups = pieces_of.into_iter().flat_map(|own| next.files.sections(own, 0..fan)).collect();
            self.discard(&std::mem::replace(&mut files, next.files));
        }
        let buckets =
            rows.iter().zip(groups).map(|(rows, records)| Bucket { rows: rows.clone(), words, records });
        Ok(Shuffled { buckets: buckets.collect(), notes: first.notes, files })
    }
}

/// Finds which of some consecutive ranges has a row, mostly in one look.
struct Finder {
    first: u32,
    ends: Vec<u32>,
    shift: u32,
    /// The range of every `2^shift`-th row.
    guide: Vec<u16>,
}

impl Finder {
    fn new(first: u32, ends: Vec<u32>) -> Self {
        let rows = first..ends[ends.len() - 1];
        let shift = rows.len().ilog2().saturating_sub(12);
        let guide =
            rows.step_by(1 << shift).map(|row| ends.partition_point(|&end| end <= row) as u16).collect();
        Self { first, ends, shift, guide }
    }

    #[inline]
    fn find(&self, row: u32) -> usize {
        let mut at = self.guide[((row - self.first) >> self.shift) as usize] as usize;
        while self.ends[at] <= row {
            at += 1;
        }
        at
    }
}

/// A stable counting sort of records by a key of their row. Also returns the word at which each key starts, and the end.
pub(crate) fn group_by(
    records: &[u32],
    words: usize,
    keys: usize,
    key: impl Fn(u32) -> usize,
) -> (Vec<u32>, Vec<usize>) {
    #[inline(always)]
    fn place(records: &[u32], words: usize, next: &mut [usize], key: impl Fn(u32) -> usize) -> Vec<u32> {
        let mut grouped = vec![0; records.len()];
        for record in records.chunks_exact(words) {
            let next = &mut next[key(record[0])];
            grouped[*next..][..words].copy_from_slice(record);
            *next += words;
        }
        grouped
    }
    let mut starts = vec![0; keys + 2];
    records.iter().step_by(words).for_each(|&row| starts[key(row) + 2] += words);
    (2..keys + 2).for_each(|at| starts[at] += starts[at - 1]);
    // A copy of a known size is no call.
    let grouped = match words {
        2 => place(records, 2, &mut starts[1..], key),
        3 => place(records, 3, &mut starts[1..], key),
        _ => place(records, words, &mut starts[1..], key),
    };
    starts.pop();
    (grouped, starts)
}
