//! Numbers the ends that are in no table of vertices, with the reading shared among workers.
//!
//! They are numbered in the order of all rows. So tasks only list the ends that they do not know, and every process adds
//! those. Tasks run in waves, each as large as all before it, so that a vertex is listed by few however often it comes.

use std::collections::HashSet;

use anyhow::Result;

use super::batch::locate;
use super::cell::SavedCell;
use super::id_map::Key;
use super::ids::Ids;
use super::links::{Extras, Links, UNKNOWN};
use super::scan::{Reader, Turns, Unit};
use super::spool::{Records, Spool};
use crate::tasks::Output;
use crate::workspace::Workspace;

/// After a wave with no new end, the next is so many times as large.
const GROWTH_WITHOUT_NEWS: usize = 8;

/// The rows of its part before it, which end it is, and its id.
type NewEnd<'a> = (u64, usize, SavedCell<'a>);

/// Adds the table's new ends to `ids`. Its rows are checked on the way, so that the first bad one is found first.
pub(super) fn add_all(workspace: &Workspace, links: &Links, extras: Extras, ids: &mut Ids) -> Result<()> {
    let (table, units, wanted) = (&links.table, links.table.units(), links.wanted(extras));
    let (threads, spare_bytes) = table.share_memory(workspace, &wanted, ids.count().into(), usize::MAX)?;
    let (tasks, turns) = (Vec::from_iter(Unit::tasks(&units)), Turns::for_so_many(threads));
    let list = |units: &[Unit], ids: &Ids, output: &mut Output| {
        let (_turn, mut reader) = (turns.take()?, Reader::new(table, &wanted, spare_bytes));
        let (mut spool, mut listed, mut count) = (Spool::new(workspace, spare_bytes), HashSet::new(), 0u64);
        for unit in units {
            reader.read(workspace, unit, |batch| {
                workspace.report_again()?;
                let found = links.convert(&batch, extras, ids)?;
                let ends = (0..batch.rows).flat_map(|row| [(row, 0), (row, 1)]);
                for (row, end) in ends.filter(|&(row, end)| found.ends[end][row] == UNKNOWN) {
                    // An id that it has forgotten is only listed again.
                    if listed.len() as u64 > spare_bytes / 64 {
                        listed.clear();
                    }
                    let cell = batch.cell(links.ends[end], row);
                    if listed.insert(Key::of(usize::from(end == 1 && links.kinds[0] != links.kinds[1]), cell))
                    {
                        spool.record(&(batch.rows_before + row as u64, end, SavedCell::of(cell)))?;
                        count += 1;
                    }
                }
                Ok(true)
            })?;
        }
        spool.finish(output).map(|()| count)
    };
    let (mut done, mut size) = (0, 1);
    while done < tasks.len() {
        let wave = &tasks[done..tasks.len().min(done + size)];
        let results =
            workspace.steps().run("finding new ends", wave, |units, output| list(units, ids, output))?;
        let (mut records, before) = (Records::of(workspace, results.files.section(0)), ids.count());
        for (units, &count) in wave.iter().zip(&results.notes) {
            for at in 0..count {
                let (rows_before, end, cell): NewEnd = records.read()?;
                let settled = cell.with(|cell| links.settle(cell, end, ids));
                settled.map_err(|error| locate(&table.parts[units[0].part].path, rows_before, error))?;
                if at.is_multiple_of(1 << 13) {
                    workspace.room_beside(ids.count().into()).and_then(|_| workspace.report_again())?;
                }
            }
        }
        done += wave.len();
        size = if ids.count() == before { GROWTH_WITHOUT_NEWS * done } else { done };
    }
    Ok(())
}
