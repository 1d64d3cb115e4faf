//! Turns the tables of edges into arrays. Their units are tasks that workers share.
//!
//! Ends that become vertices are numbered in the order of all rows. Workers find those first. A process that is alone
//! numbers them as it goes, since its table may be a pipe, or one file of text that is slow to read twice.

use std::collections::HashMap;
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytemuck::cast_slice;
use serde::{Deserialize, Serialize};
use stratum_base::{BadInput, bad_input};

use super::cell::Cell;
use super::features::{Block, Features, side_by_side};
use super::ids::Ids;
use super::links::{Extras, Found, LeftOut, Links, are_typed};
use super::names::Coding;
use super::scan::{Reader, Turns, Unit};
use super::spool::Spool;
use super::tables::{place, require_somewhere, those_present};
use super::{Array, Tables, new_ends};
use crate::Sharing;
use crate::names::{Columns, EDGE_TYPES_FILE};
use crate::scratch::ScratchFile;
use crate::tasks::{Blob, Output, ReadAt};
use crate::workspace::Workspace;

const MOST_TYPES: usize = 1 << 16;

/// The bytes of all sources, targets, weights and types, and each table's features.
type Stored = ([Arc<dyn ReadAt>; 4], Vec<Block>);

struct EdgeTable<'a> {
    links: &'a Links<'a>,
    weight: Option<usize>,
    feature_columns: Vec<usize>,
}

/// The edges' ends, and their weights, types and features.
pub(super) fn read_edges(
    workspace: &Workspace,
    tables: &Tables,
    edges: &[Links],
    ids: &mut Ids,
    columns: &mut Columns,
) -> Result<([Array; 2], [Option<Array>; 3])> {
    let all = || edges.iter().map(|it| &it.table);
    require_somewhere(all(), tables.weight_column.as_slice(), "--weight-column")?;
    require_somewhere(all(), &tables.edge_feature_columns, "--edge-feature-column")?;
    // The column of types may be for the pairs alone, if the edges' tables have names.
    if tables.pairs.is_empty() || tables.edges.iter().all(|table| table.name.is_none()) {
        require_somewhere(all(), tables.type_column.as_slice(), "--type-column")?;
    }
    let is_typed = are_typed(edges)?;
    let edges = edges.iter().map(EdgeTable::new).collect::<Result<Vec<_>>>()?;
    let mut type_names = Coding::new(workspace, EDGE_TYPES_FILE, tables.similar_names);
    let is_in_order = tables.adds_ends() && workspace.options.sharing == Sharing::Alone;
    let read = if is_in_order { read_in_order } else { read_as_tasks };
    let ([sources, targets, weights, types], blocks) = read(workspace, &edges, ids, &mut type_names)?;
    columns.edge_attr = blocks.iter().flat_map(|block| block.spans.clone()).collect();
    if tables.weight_column.is_some() && edges.iter().any(|it| it.weight.is_none()) {
        let own_type = |it: &EdgeTable| it.links.own_type.clone().filter(|_| tables.type_column.is_none());
        columns.weighted = edges.iter().filter(|it| it.weight.is_some()).map(own_type).collect();
    }
    type_names.finish()?;
    let (place, rows) = (|what: &str| place(&tables.edges, what), blocks.iter().map(|it| it.rows).sum());
    Ok((
        [("sources", sources), ("targets", targets)]
            .map(|(what, it)| Array::in_file::<u32>(&place(what), it, rows, 1)),
        [
            tables.weight_column.as_ref().map(|_| Array::in_file::<f32>(&place("weights"), weights, rows, 1)),
            is_typed.then(|| Array::in_file::<i64>(&place("types"), types, rows, 1)),
            side_by_side(&place("features"), &blocks),
        ],
    ))
}

fn read_in_order(
    workspace: &Workspace,
    edges: &[EdgeTable],
    ids: &mut Ids,
    type_names: &mut Coding,
) -> Result<Stored> {
    let (mut files, mut blocks) = (scratch_files::<4>(workspace)?, Vec::new());
    for table in edges {
        let (features, mut rows) = (table.features(workspace)?, 0);
        table.links.scan(workspace, table.extras(&features), ids, type_names, |mut found| {
            features.write(rows, &found.features)?;
            rows += found.len() as u64;
            Ok(files
                .iter_mut()
                .zip(table.columns(&mut found))
                .try_for_each(|(file, bytes)| file.write_all(bytes))?)
        })?;
        blocks.push(features.finish(rows, table.links.own_type.as_deref()));
    }
    Ok((files.map(|file| Arc::new(file) as _), blocks))
}

/// What a task has read.
#[derive(Default, Serialize, Deserialize)]
struct Note {
    rows: u64,
    left_out: LeftOut,
    /// Its own numbering of types: each as it is written, and where it first is.
    types: Vec<(String, String)>,
    linked_totals: Vec<u32>,
}

fn read_as_tasks(
    workspace: &Workspace,
    edges: &[EdgeTable],
    ids: &mut Ids,
    type_names: &mut Coding,
) -> Result<Stored> {
    let features = edges.iter().map(|it| it.features(workspace)).collect::<Result<Vec<_>>>()?;
    for (table, features) in edges.iter().zip(&features).filter(|it| it.0.links.tables.adds_ends()) {
        new_ends::add_all(workspace, table.links, table.extras(features), ids)?;
    }
    let units = Vec::from_iter(edges.iter().map(|it| it.links.table.units()));
    let (mut tasks, mut threads, mut spare_bytes) = (Vec::new(), usize::MAX, u64::MAX);
    for (at, table) in edges.iter().enumerate() {
        tasks.extend(Unit::tasks(&units[at]).map(|units| (at, units)));
        let wanted = table.links.wanted(table.extras(&features[at]));
        let own = table.links.table.share_memory(workspace, &wanted, ids.count().into(), usize::MAX)?;
        (threads, spare_bytes) = (threads.min(own.0), spare_bytes.min(own.1));
    }
    let turns = Turns::for_so_many(threads);
    let results = workspace.steps().run("reading edges", &tasks, |&(at, units), output| {
        let _turn = turns.take()?;
        edges[at].run(workspace, &features[at], units, ids, spare_bytes, output)
    })?;

    let mut notes = tasks.iter().zip(&results.notes).peekable();
    let (mut types, all_features) =
        (Renumbered { own: results.files.section(3), tasks: Vec::new() }, results.files.section(4));
    let (mut blocks, mut row, mut feature_bytes) = (Vec::new(), 0, 0..0);
    for (at, (EdgeTable { links, .. }, features)) in edges.iter().zip(features).enumerate() {
        let (own_type, first_row, mut left_out) =
            (links.number_own_type(type_names)?, row, LeftOut::default());
        while let Some((_, note)) = notes.next_if(|(task, _)| task.0 == at) {
            let number = |(name, place): &(String, String)| {
                type_names
                    .code_type(Cell::of_text(name))
                    .map_err(|error| BadInput(format!("{place}: {error}")))
            };
            let numbers = own_type.map(Ok).into_iter().chain(note.types.iter().map(number));
            types.tasks.push((row..row + note.rows, numbers.collect::<Result<_, _>>()?));
            row += note.rows;
            left_out.skipped += note.left_out.skipped;
            left_out.negatives += note.left_out.negatives;
            ids.note_links(|total| note.linked_totals.contains(&total));
        }
        links.tell_of(workspace, left_out)?;
        links.table.warn_unless(row > first_row || left_out.skipped > 0 || left_out.negatives > 0);
        let (rows, width) = (row - first_row, features.width);
        feature_bytes = feature_bytes.end..feature_bytes.end + 4 * rows * width as u64;
        let mut block = features.finish(rows, links.own_type.as_deref());
        block.values = block
            .values
            .map(|it| Array::stored::<f32>(&it.place, all_features.slice(feature_bytes.clone()), width));
        blocks.push(block);
    }
    let section = |at| Arc::new(results.files.section(at));
    Ok(([section(0), section(1), section(2), Arc::new(types)], blocks))
}

fn scratch_files<const N: usize>(workspace: &Workspace) -> Result<[ScratchFile; N]> {
    let files = (0..N).map(|_| workspace.scratch_file()).collect::<Result<Vec<_>>>()?;
    Ok(files.try_into().expect("there are that many"))
}

impl<'a> EdgeTable<'a> {
    fn new(links: &'a Links<'a>) -> Result<Self> {
        let weight =
            those_present(&links.table, links.tables.weight_column.as_slice(), "--weight-column")?.pop();
        let feature_columns =
            those_present(&links.table, &links.tables.edge_feature_columns, "--edge-feature-column")?;
        let uses = "the weight column or the type column, or as an edge feature,";
        links.warn_of_others(&links.others(&[weight.as_slice(), &feature_columns].concat()), uses);
        Ok(Self { links, weight, feature_columns })
    }

    fn features(&self, workspace: &Workspace) -> Result<Features> {
        Features::new(workspace, &self.links.table, &self.feature_columns, false)
    }

    fn extras(&'a self, features: &'a Features) -> Extras<'a> {
        Extras { weight: self.weight, features: Some((&self.feature_columns, features)), ..Extras::default() }
    }

    /// Sources, targets, weights, types and features.
    fn columns<'f>(&self, found: &'f mut Found) -> [&'f [u8]; 5] {
        if self.links.tables.weight_column.is_some() {
            found.weights.resize(found.len(), 1.0);
        }
        let Found { ends: [sources, targets], weights, types, features, .. } = found;
        [
            cast_slice(sources),
            cast_slice(targets),
            cast_slice(weights),
            cast_slice(types),
            cast_slice(features),
        ]
    }

    /// One task. Its output has a section for each column.
    fn run(
        &self,
        workspace: &Workspace,
        features: &Features,
        units: &[Unit],
        ids: &Ids,
        spare_bytes: u64,
        output: &mut Output,
    ) -> Result<Note> {
        let (links, mut spools) = (self.links, [(); 5].map(|()| Spool::new(workspace, spare_bytes)));
        let extras = Extras { are_ends_added: links.tables.adds_ends(), ..self.extras(features) };
        let mut reader = Reader::new(&links.table, &links.wanted(extras), spare_bytes);
        let (mut note, mut numbers) = (Note::default(), HashMap::new());
        for unit in units {
            reader.read(workspace, unit, |batch| {
                workspace.report_again()?;
                let mut found = links.convert(&batch, extras, ids)?;
                note.linked_totals.extend(ids.totals().filter(|it| found.touches(*it)));
                links.sift(&mut found, ids, &mut note.left_out);
                links.number_types(&batch, &mut found, links.own_type.as_ref().map(|_| 0), |name, row| {
                    if numbers.len() > MOST_TYPES {
                        bad_input!("there are over {MOST_TYPES} types; name another --type-column");
                    }
                    Ok(*numbers.entry(name.text().into_owned()).or_insert_with_key(|name| {
                        note.types.push((name.clone(), batch.place_of(row)));
                        note.types.len() as i64 - 1
                    }))
                })?;
                note.rows += found.len() as u64;
                let mut columns = spools.iter_mut().zip(self.columns(&mut found));
                columns.try_for_each(|(spool, bytes)| spool.extend(bytes)).map(|()| true)
            })?;
        }
        spools.into_iter().try_for_each(|it| it.finish(output))?;
        note.linked_totals.sort_unstable();
        note.linked_totals.dedup();
        Ok(note)
    }
}

/// The types that tasks have numbered each for itself, under the numbers that they have among all edges.
#[derive(Debug)]
struct Renumbered {
    own: Blob,
    /// Each task's rows, and what its numbers become.
    tasks: Vec<(Range<u64>, Vec<i64>)>,
}

impl ReadAt for Renumbered {
    fn fill(&self, into: &mut [u8], offset: u64) -> Result<()> {
        self.own.fill(into, offset)?;
        let mut task = self.tasks.partition_point(|it| it.0.end <= offset / 8);
        for (row, bytes) in (offset / 8..).zip(into.as_chunks_mut().0) {
            while !self.tasks[task].0.contains(&row) {
                task += 1;
            }
            let number = self.tasks[task].1.get(i64::from_ne_bytes(*bytes) as usize);
            *bytes = number.context("a task's result is damaged")?.to_ne_bytes();
        }
        Ok(())
    }
}
