//! Finds the older dataset's vertices in a source. They come first, in their old order, and those that have gone leave no gap.
//!
//! A table of embeddings for one kind needs that kind's vertices to follow one another. Where they did and do, each kind's new
//! vertices come after its own old ones, as in a `HeteroData`.
//!
//! That is for tables. The vertices of arrays keep their rows, as their user indexes predictions and embeddings by those.

use std::io::{BufRead, BufReader, BufWriter, Write};

use anyhow::{Context, Result};
use rayon::prelude::*;
use stratum_base::{bad_input, warn};

use super::Precedent;
use crate::Kept;
use crate::names::IDS_FILE;
use crate::pairs::MAX_KINDS;
use crate::scratch::ScratchFile;
use crate::source::cell::Cell;
use crate::source::id_map::{IdMap, Key};
use crate::source::{Source, read_ids};
use crate::workspace::Workspace;

const STEP: &str = "matching ids";
/// The ids that are held at once, and those of them that one thread takes.
const BATCH_IDS: usize = 1 << 15;
const THREAD_IDS: usize = 1 << 10;
/// In the place of a vertex's row.
const GONE: u32 = u32::MAX;

/// Returns the vertices that stay, and the number of each row unless those are the same. Writes the ids in their new order.
pub(super) fn renumber(
    workspace: &Workspace,
    old: Precedent,
    source: &Source,
    keeps_rows: bool,
) -> Result<(Kept, Vec<u32>)> {
    let (location, were, are) = (old.location, old.dataset.meta().vertices, source.vertices());
    let (ours, theirs) = match (workspace.take_back(IDS_FILE)?, old.dataset.names(IDS_FILE)?) {
        (Some(ours), Some(theirs)) => (ours, theirs),
        // Numbers that the user chose are their own names.
        (None, None) => return Ok((Kept::first(were.min(are) as u32), Vec::new())),
        (None, Some(_)) => {
            bad_input!("{location} names its vertices, and arrays do not; import tables, or drop --like")
        }
        (Some(_), None) => {
            bad_input!("{location} came from arrays, and has no ids to match; import arrays, or drop --like")
        }
    };
    let rows_of_old = find(workspace, &ours, theirs, [are, were])?;
    let mut rows = Vec::with_capacity(are as usize);
    rows.extend(rows_of_old.iter().copied().filter(|&row| row != GONE));
    let stay = rows.len();
    if stay == 0 {
        let first = |ids: &mut dyn BufRead| ids.lines().next().transpose().map(Option::unwrap_or_default);
        bad_input!(
            "the source has none of the ids of {location}, which begin with {:?} where its own begin with {:?}; write \
             them alike, or drop --like",
            first(&mut old.dataset.names(IDS_FILE)?.context("it has ids")?)?,
            first(&mut BufReader::new(ours.reader()))?
        );
    } else if 2 * (stay as u64) < were.min(are) {
        warn(format_args!(
            "only {stay} of the {were} ids of {location} are in the source; check that they are written alike"
        ));
    }
    let mut is_old = vec![false; are as usize];
    if rows.iter().any(|&row| std::mem::replace(&mut is_old[row as usize], true)) {
        bad_input!("{location} has an id twice, so its vertices cannot be matched; drop --like");
    }
    let open_ours = || Lines::of(BufReader::with_capacity(1 << 16, ours.reader()));
    if keeps_rows {
        if let Some(&[later, earlier]) = rows.windows(2).find(|it| it[0] > it[1]) {
            let mut ids = open_ours();
            let mut id =
                |row| ids.line(row).map(|it| String::from_utf8_lossy(it).trim_end_matches('\n').to_owned());
            bad_input!(
                "the source lists {:?} before {:?}, and {location} has them the other way round. Arrays keep their numbers, \
                 so list the old vertices in the order of its {IDS_FILE}, with new ones anywhere; or import tables",
                id(earlier)?,
                id(later)?
            );
        }
        rows.clear();
        rows.extend(0..are as u32);
    } else {
        rows.extend((0..are as u32).filter(|&row| !is_old[row as usize]));
        let kinds = kinds_in_runs(workspace, source)?;
        if !kinds.is_empty() && rows[..stay].is_sorted_by_key(|&row| kinds[row as usize]) {
            rows.par_sort_by_key(|&row| kinds[row as usize]);
        }
    }
    let (numbers, mut kept) = (crate::order::inverse(&rows), Kept::default());
    for (&row, was) in rows_of_old.iter().zip(0..).filter(|it| *it.0 != GONE) {
        kept.push(was, numbers[row as usize], 1);
    }

    let mut out = BufWriter::with_capacity(1 << 16, workspace.create(IDS_FILE)?);
    let mut old_ids = Lines::of(old.dataset.names(IDS_FILE)?.context("it has ids")?);
    let (mut new_ids, mut staying) = (open_ours(), kept.within(0..are as u32).map(|it| it.0));
    for (&row, number) in rows.iter().zip(0..) {
        if number % BATCH_IDS as u64 == 0 {
            workspace.report("writing ids", number, are)?;
        }
        // New vertices are in the source's order within each kind, so this happens at most once for each.
        if !is_old[row as usize] && row < new_ids.next {
            new_ids = open_ours();
        }
        out.write_all(match is_old[row as usize] {
            true => old_ids.line(staying.next().context("it was counted")?)?,
            false => new_ids.line(row)?,
        })?;
    }
    // Only its end shows that the file is still the one that was matched.
    std::io::copy(&mut old_ids.file, &mut std::io::sink())?;
    out.flush()?;
    drop(staying);
    Ok((kept, if rows.is_sorted() { Vec::new() } else { numbers }))
}

/// The row among `ours` of each of `theirs`, given how many of both there are.
fn find(
    workspace: &Workspace,
    ours: &ScratchFile,
    theirs: impl BufRead,
    [are, were]: [u64; 2],
) -> Result<Vec<u32>> {
    workspace.check_room_for_arrays(are, 32)?;
    let (mut map, mut rows) = (IdMap::new(), Vec::with_capacity(were as usize));
    map.reserve(0, are as usize);
    in_batches(BufReader::with_capacity(1 << 16, ours.reader()), are, |first, ids| {
        let insert = |(at, ids): (usize, &[String])| {
            map.insert_all((first as usize + at * THREAD_IDS) as u32, &keys(ids))
        };
        if ids.par_chunks(THREAD_IDS).enumerate().filter_map(insert).count() > 0 {
            bad_input!("the source has an id twice, so its vertices cannot be matched; drop --like");
        }
        workspace.report(STEP, first, are + were)
    })?;
    in_batches(theirs, were, |first, ids| {
        let found = ids.par_chunks(THREAD_IDS).flat_map_iter(|ids| map.find_all(&keys(ids)));
        rows.par_extend(found.map(|row| row.unwrap_or(GONE)));
        workspace.report(STEP, are + first, are + were)
    })?;
    Ok(rows)
}

fn keys(ids: &[String]) -> Vec<Key> {
    ids.iter().map(|id| Key::of(0, Cell::Text(id.trim_end_matches('\n')))).collect()
}

/// Visits the lines of a file that must have `count`, each batch with the number of its first.
fn in_batches(
    mut file: impl BufRead,
    count: u64,
    mut visit: impl FnMut(u64, &[String]) -> Result<()>,
) -> Result<()> {
    let (mut lines, mut is_whole) = (vec![String::new(); BATCH_IDS.min(count as usize)], true);
    for first in (0..count).step_by(BATCH_IDS) {
        lines.truncate((count - first) as usize);
        for line in &mut lines {
            line.clear();
            is_whole &= file.read_line(line)? > 0;
        }
        if !is_whole {
            break;
        }
        visit(first, &lines)?;
    }
    if !is_whole || !file.fill_buf()?.is_empty() {
        bad_input!("--like needs one id for each vertex, and {IDS_FILE} does not have {count}");
    }
    Ok(())
}

/// Each row's kind, if there are several and each kind's rows follow one another. Otherwise nothing.
fn kinds_in_runs(workspace: &Workspace, source: &Source) -> Result<Vec<u8>> {
    let (Some(node_type), mut kinds) = (&source.node_type, Vec::new()) else { return Ok(Vec::new()) };
    for rows in workspace.tasks(source.vertices(), 16) {
        kinds
            .extend(read_ids(node_type, &rows, MAX_KINDS, "kinds of vertex")?.into_iter().map(|it| it as u8));
    }
    let mut seen = [false; MAX_KINDS as usize];
    let are_in_runs =
        kinds.chunk_by(u8::eq).all(|run| !std::mem::replace(&mut seen[usize::from(run[0])], true));
    Ok(if are_in_runs && kinds.first() != kinds.last() { kinds } else { Vec::new() })
}

/// Reads some of a file's lines, in ascending order.
struct Lines<R> {
    file: R,
    next: u32,
    line: Vec<u8>,
}

impl<R: BufRead> Lines<R> {
    fn of(file: R) -> Self {
        Self { file, next: 0, line: Vec::new() }
    }

    fn line(&mut self, number: u32) -> Result<&[u8]> {
        (self.next..number).try_for_each(|_| self.file.skip_until(b'\n').map(drop))?;
        self.line.clear();
        self.file.read_until(b'\n', &mut self.line)?;
        self.next = number + 1;
        Ok(&self.line)
    }
}
