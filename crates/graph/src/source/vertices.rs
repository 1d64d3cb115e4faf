//! Reads the tables of vertices.

use std::io::{BufRead, BufReader, Write};

use anyhow::{Context, Result};
use stratum_base::bad_input;

use super::batch::{Batch, locate};
use super::cell::{Cell, SavedCell, whole_part};
use super::features::{Block, Features, side_by_side};
use super::ids::{Ids, Spellings, qualified, refuse_repeat};
use super::labels::LabelColumns;
use super::names::Coding;
use super::row_numbers::Watch;
use super::scan::{Turns, Unit};
use super::split::parse_split;
use super::spool::Records;
use super::table::Table;
use super::tables::{place, those_present};
use super::vertex_rows::{Finding, Piece, Pieces, Section, VertexTable};
use super::{Array, ArrayWriter, Source, Tables, no_labels};
use crate::meta::MAX_VERTICES;
use crate::names::{Columns, FEATURE_COLUMNS_FILE, LABEL_COLUMNS_FILE, NODE_TYPES_FILE};
use crate::tasks::Results;
use crate::workspace::Workspace;

/// What the tables of vertices hold, besides ids.
pub(super) struct Vertices<'a> {
    workspace: &'a Workspace<'a>,
    tables: &'a Tables,
    blocks: Vec<Block>,
    pieces: Vec<Piece>,
    has_labels: bool,
    labels: LabelColumns<'a>,
    kind_names: Coding<'a>,
}

/// Which of a table's columns mean what.
pub(super) struct VertexColumns {
    pub id: usize,
    pub kind: Option<usize>,
    pub split: Option<usize>,
    pub labels: Vec<usize>,
    /// All of those.
    taken: Vec<usize>,
    pub features: Vec<usize>,
}

impl VertexColumns {
    fn of(table: &Table, tables: &Tables) -> Result<Self> {
        let id = table.column_or(&tables.id_column, "--id-column", 0)?;
        let kind = tables.kind_column.as_ref().map(|name| table.column(name, "--kind-column")).transpose()?;
        let mut named = tables.label_columns.iter().chain([&tables.split_column]);
        let is_labelled = tables.pairs.is_empty() && named.any(|it| table.has(it));
        if is_labelled && kind.is_some() {
            bad_input!(
                "--kind-column is for a graph with --pairs, or without labels; drop it, or add --pairs"
            );
        }
        let split = if is_labelled { tables.split_column_of(table)? } else { None };
        let labels =
            table.all_columns(if is_labelled { &tables.label_columns } else { &[] }, "--label-column")?;
        let is_split = |at: usize| matches!(parse_split(Cell::Text(&table.columns[at])), Ok(Some(_)));
        table.check_header(whole_part(&table.columns[id]).is_some() || split.is_some_and(is_split))?;
        let taken = [&[id], kind.as_slice(), split.as_slice(), &labels[..]].concat();
        let features = match tables.feature_columns[..] {
            [] => table.other_columns(&taken, &tables.ignored_columns),
            _ => those_present(table, &tables.feature_columns, "--feature-column")?,
        };
        let roles = [("--id-column", Some(id)), ("--kind-column", kind), ("--split-column", split)];
        table
            .check_distinct(roles.into_iter().chain(labels.iter().map(|&at| ("--label-column", Some(at)))))?;
        if table.is_unplaced(&tables.id_column) {
            table.check_distinct([roles[0], ("--feature-column", features.contains(&id).then_some(id))])?;
        }
        Ok(Self { id, kind, split, labels, taken, features })
    }

    /// The columns to read.
    pub fn wanted(&self) -> Vec<usize> {
        [&self.taken[..], &self.features].concat()
    }

    /// Whether nothing tells the header from the `first` rows.
    pub fn may_be_named_by_a_row(&self, table: &Table, first: &Batch) -> bool {
        let names_the_split = self.split.is_some_and(|at| table.columns[at].to_lowercase().contains("split"));
        first.rows > 0 && !names_the_split && is_like_the_ids(&table.columns[self.id], first, self.id)
    }
}

impl<'a> Vertices<'a> {
    pub fn new(workspace: &'a Workspace<'a>, tables: &'a Tables) -> Result<Self> {
        Ok(Self {
            workspace,
            tables,
            blocks: Vec::new(),
            pieces: Vec::new(),
            has_labels: false,
            labels: LabelColumns::new(workspace, tables)?,
            kind_names: Coding::new(workspace, NODE_TYPES_FILE, tables.similar_names),
        })
    }

    /// Reads the table of the kind `name`, in tasks that workers share.
    pub fn read(&mut self, table: &Table, name: Option<&str>, ids: &mut Ids) -> Result<()> {
        let (workspace, tables, columns) =
            (self.workspace, self.tables, &VertexColumns::of(table, self.tables)?);
        self.has_labels |= !columns.labels.is_empty();
        self.labels.are_typed_as_text = columns.labels.iter().any(|&at| table.is_typed_as_text(at));
        let (before, units) = (u64::from(ids.count()), table.units());
        let vertices = table.count().unwrap_or(0).min(MAX_VERTICES) + before;
        workspace.room_beside(vertices)?;
        let kind = (name, ids.begin_table(name, table, columns.id));
        // A table with no rows keeps its number too.
        name.map(|name| self.kind_names.code(Cell::Text(name))).transpose()?;
        let x = Features::new(workspace, table, &columns.features, columns.kind.is_some())?;
        let (threads, spare_bytes) =
            table.share_memory(workspace, &columns.wanted(), vertices, units.len())?;
        let (tasks, turns, are_hashed) =
            (Vec::from_iter(Unit::tasks(&units)), Turns::for_so_many(threads), ids.are_hashed());
        let shared =
            VertexTable { workspace, tables, table, columns, features: &x, kind, are_hashed, spare_bytes };
        let Results { notes, files } =
            workspace.steps().run("reading vertices", &tasks, |units, output| {
                let _turn = turns.take()?;
                shared.read(units, output)
            })?;

        let section = |it: Section| files.section(it as usize);
        let repeat = ids.add_table(workspace, [Section::Keys, Section::Hashes].map(section))?;
        let watch = |&at: &usize| Some(Watch::new(&table.columns[at], at == 0, table.was_index(at)));
        let mut watches = Vec::from_iter(columns.features.iter().map(watch));
        let (mut findings, mut all) =
            (Records::of(workspace, section(Section::Findings)), Spellings::default());
        for (task, (units, note)) in tasks.iter().zip(notes).enumerate() {
            let Unit { part, rows_before, .. } = units[0];
            let at = |row: u64| move |error| locate(&table.parts[part].path, rows_before + row, error);
            let mut piece = Piece {
                vertices: before + all.rows..before + all.rows + note.spellings.rows,
                sections: files.of_task(task),
                kinds: Vec::new(),
                texts_before: self.labels.texts,
            };
            let repeat = repeat.map(|row| row - all.rows).filter(|&row| row < note.spellings.rows);
            self.labels.merge(note.labels);
            for _ in 0..note.findings {
                let (row, finding): (u64, Finding) = findings.read()?;
                if repeat.is_none_or(|it| row < it) {
                    self.settle(finding, &mut piece).map_err(at(row))?;
                }
            }
            if let Some(row) = repeat {
                let lines = BufReader::with_capacity(1 << 18, piece.sections[Section::Ids as usize].reader());
                let line = lines.lines().nth(row as usize).context("a task's result is damaged")??;
                return refuse_repeat(&line[qualified(name, "").len()..]).map_err(at(row));
            }
            if let Some(refusal) = note.refusal {
                bad_input!("{refusal}");
            }
            for (watch, watched) in watches.iter_mut().zip(note.watched) {
                *watch = watch.take().zip(watched).map(|(watch, watched)| watch.after(watched));
            }
            all.append(note.spellings);
            self.pieces.push(piece);
            workspace.report_again()?;
        }
        let rows = all.rows;
        table.warn_unless(rows > 0);
        ids.end_table(workspace, all, section(Section::Ids))?;
        let is_kept = |(watch, &at): (&Option<Watch>, &usize)| match watch {
            Some(watch) if rows > 0 => watch.are_row_numbers(&table.path, &table.columns[at]).map(|are| !are),
            _ => Ok(true),
        };
        let kept = watches.iter().zip(&columns.features).map(is_kept).collect::<Result<Vec<_>>>()?;
        self.blocks.push(x.stored_in(section(Section::Features)).finish(rows, name).keeping(&kept));
        Ok(())
    }

    /// Gives a finding its meaning, now that all earlier ones have theirs.
    fn settle(&mut self, finding: Finding, piece: &mut Piece) -> Result<()> {
        match finding {
            Finding::Kind(saved) => {
                let cell: SavedCell = postcard::from_bytes(saved)?;
                cell.with(|cell| self.kind_names.code_type(cell)).map(|kind| piece.kinds.push(kind))
            }
            Finding::Label { saved, rows } => {
                let (cell, is_left_out): (SavedCell, _) = postcard::from_bytes(saved)?;
                cell.with(|cell| self.labels.push(cell, is_left_out, rows))
            }
            Finding::Widths(widths) => self.labels.check_widths(&widths),
        }
    }

    /// The source with these vertices, and after them those that are in no table.
    pub fn finish(self, ids: &Ids, ends: [Array; 2], columns: &mut Columns) -> Result<Source> {
        let Self { workspace, tables, mut blocks, pieces, has_labels, labels, mut kind_names } = self;
        let (pieces, vertices, mut kinds) =
            (Pieces(pieces.into()), ids.count().into(), ArrayWriter::new(workspace)?);
        for kind in ids.unlisted().flatten() {
            kinds.extend(&[kind_names.code_type(Cell::Text(kind))?])?;
        }
        blocks.extend(Some(ids.unlisted().len() as u64).filter(|&it| it > 0).map(Block::blank));
        if let Some(flag) =
            tables.drawn_split.map(|it| it.flag()).filter(|_| !has_labels && tables.pairs.is_empty())
        {
            bad_input!("{flag} has nothing to split; name the labels with --label-column, or add --pairs");
        }
        kind_names.finish()?;
        columns.x = blocks.iter().flat_map(|block| block.spans.clone()).collect();
        let names = columns.x.iter().filter_map(|it| Some(qualified(it.owner.as_deref(), it.name.as_ref()?)));
        let feature_names: String = names.map(|name| format!("{name}\n")).collect();
        if !feature_names.is_empty() {
            workspace.create(FEATURE_COLUMNS_FILE)?.write_all(feature_names.as_bytes())?;
        }
        if has_labels && tables.label_columns.len() > 1 {
            let names: String = tables.label_columns.iter().map(|name| format!("{name}\n")).collect();
            workspace.create(LABEL_COLUMNS_FILE)?.write_all(names.as_bytes())?;
        }
        let place = |what: &str| place(&tables.vertices, what);
        let mask = |split: u8| Some(pieces.mask(&place(&tables.split_column), vertices, split));
        let x = side_by_side(&place("features"), &blocks);
        let featureless = x.is_none();
        let x = x.map_or_else(|| Array::zeros(workspace, "the vertices", vertices), Ok)?;
        let (y, masks) = match has_labels {
            true => (pieces.labels(vertices, labels.finish(&place("labels"))?), [0, 1, 2].map(mask)),
            false => (no_labels(workspace, &x)?, [None, None, None]),
        };
        let node_type = pieces.kinds(kinds.finish(&place("node_type"), 1)?);
        let untyped_labels = tables.pairs.is_empty() && tables.label_separator.is_none();
        Ok(Source { node_type, featureless, untyped_labels, ..Source::new(ends, x, y, masks) })
    }
}

/// Whether a column's `name` has the form of its first ids, as `P04637` has above `Q00987`.
fn is_like_the_ids(name: &str, batch: &Batch, at: usize) -> bool {
    let form = |text: &str| Vec::from_iter(text.chars().map(|it| (it.is_ascii_digit(), it.is_alphabetic())));
    // R calls columns `V1`, `V2` and so on.
    let is_rs = name == format!("V{}", at + 1) && !batch.cell(at, 0).text().starts_with('V');
    name.contains(|it: char| it.is_ascii_digit())
        && !is_rs
        && (0..batch.rows.min(3)).all(|row| form(&batch.cell(at, row).text()) == form(name))
}
