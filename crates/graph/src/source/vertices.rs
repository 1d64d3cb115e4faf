//! Reads the tables of vertices.

use std::io::Write;

use anyhow::Result;
use stratum_base::bad_input;

use super::batch::Batch;
use super::cell::{Cell, whole_part};
use super::features::{Block, Features, side_by_side};
use super::ids::{Ids, keys_of, qualified};
use super::labels::LabelColumns;
use super::names::Coding;
use super::row_numbers::{Watch, may_number_a_row};
use super::split::parse_split;
use super::table::Table;
use super::tables::{place, those_present};
use super::{Array, ArrayWriter, Source, Tables, no_labels};
use crate::Sharing;
use crate::meta::MAX_VERTICES;
use crate::names::{Columns, FEATURE_COLUMNS_FILE, NODE_TYPES_FILE};
use crate::workspace::Workspace;

/// What the tables of vertices hold, besides ids.
pub(super) struct Vertices<'a> {
    workspace: &'a Workspace<'a>,
    tables: &'a Tables,
    blocks: Vec<Block>,
    splits: Vec<Option<u8>>,
    has_labels: bool,
    labels: LabelColumns<'a>,
    kinds: ArrayWriter<i64>,
    kind_names: Coding<'a>,
}

/// Which of a table's columns mean what.
struct VertexColumns {
    id: usize,
    kind: Option<usize>,
    split: Option<usize>,
    labels: Vec<usize>,
    /// All of those.
    taken: Vec<usize>,
    features: Vec<usize>,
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

    /// Whether nothing tells the header from the `first` rows.
    fn may_be_named_by_a_row(&self, table: &Table, first: &Batch) -> bool {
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
            splits: Vec::new(),
            has_labels: false,
            labels: LabelColumns::new(workspace, tables)?,
            kinds: ArrayWriter::new(workspace)?,
            kind_names: Coding::new(workspace, NODE_TYPES_FILE, tables.similar_names),
        })
    }

    /// Reads the table of the kind `name`. Features are converted on many threads. Ids and classes are numbered in the
    /// order of the rows, and so on one.
    pub fn read<'t>(&mut self, table: &'t Table, name: Option<&str>, ids: &mut Ids) -> Result<()> {
        let (workspace, columns) = (self.workspace, VertexColumns::of(table, self.tables)?);
        let VertexColumns { id, taken, features, .. } = &columns;
        self.has_labels |= !columns.labels.is_empty();
        self.labels.are_typed_as_text = columns.labels.iter().any(|&at| table.is_typed_as_text(at));
        let vertices = table.count().unwrap_or(0).min(MAX_VERTICES) + u64::from(ids.count());
        workspace.room_beside(vertices)?;
        let (kind, before) = (ids.begin_table(name, table, *id), ids.count());
        // A table with no rows keeps its number too.
        name.map(|name| self.kind_names.code(Cell::Text(name))).transpose()?;
        let mut x = Features::new(workspace, table, features, columns.kind.is_some())?;
        let are_watched = self.tables.feature_columns.is_empty();
        let watch =
            |&at: &usize| are_watched.then(|| Watch::new(&table.columns[at], at == 0, table.was_index(at)));
        let mut watches = Vec::from_iter(features.iter().map(watch));
        // Every worker needs all the ids, but no features besides those that are watched.
        let is_shared = workspace.options.sharing != Sharing::Alone && table.count().is_some() && x.width > 0;
        if is_shared {
            for (watch, may_count) in watches.iter_mut().zip(x.read_as_tasks(workspace, table, vertices)?) {
                watch.take_if(|_| !may_count);
            }
        }
        let read = features.iter().zip(&watches).filter(|(_, watch)| !is_shared || watch.is_some());
        let wanted = Vec::from_iter(taken.iter().chain(read.map(|(at, _)| at)).copied());
        let convert = |mut batch: Batch<'t>| {
            table.check_header(batch.position == Some(0) && columns.may_be_named_by_a_row(table, &batch))?;
            let mut values = if is_shared { Vec::new() } else { x.of(&batch)? };
            if let Some(position) = batch.position {
                x.write(position, &std::mem::take(&mut values))?;
            }
            for &at in features.iter().filter(|at| !taken.contains(at)) {
                batch.columns[at]
                    .take_if(|it| !are_watched || !it.cell(0).number().is_some_and(may_number_a_row));
            }
            let keys = keys_of(kind, batch.column(*id), batch.rows);
            let bytes = batch.bytes() + size_of_val(&values[..]) + size_of_val(&keys[..]);
            Ok(((batch, keys, values), bytes))
        };
        table.scan(workspace, &wanted, vertices, convert, |(batch, keys, values)| {
            x.write((ids.count() - before).into(), &values)?;
            for (watch, &at) in watches.iter_mut().zip(features) {
                let column = batch.columns[at].as_ref();
                watch.take_if(|watch| {
                    !column.is_some_and(|it| (0..batch.rows).all(|row| watch.see(it.cell(row).number())))
                });
            }
            workspace.room_beside(u64::from(ids.count()) + batch.rows as u64)?;
            ids.prefetch(&keys);
            let mut labels = Vec::new();
            batch.for_each(|row| {
                let id = batch.cell(*id, row).text();
                let given = columns.split.map_or(Ok(None), |at| parse_split(batch.cell(at, row)))?;
                ids.add(&id, keys[row], given.is_some())?;
                labels.clear();
                labels.extend(columns.labels.iter().map(|&at| batch.cell(at, row)));
                let kind = columns.kind.map(|at| batch.cell(at, row)).or(name.map(Cell::Text));
                let drawn = self.tables.drawn_split.and_then(|it| it.of(qualified(name, &id).as_bytes()));
                self.push(kind, &mut labels, given, drawn)
            })
        })?;
        let rows = u64::from(ids.count() - before);
        let is_kept = |(watch, &at): (&Option<Watch>, &usize)| match watch {
            Some(watch) if rows > 0 => watch.are_row_numbers(&table.path, &table.columns[at]).map(|are| !are),
            _ => Ok(true),
        };
        let kept = watches.iter().zip(features).map(is_kept).collect::<Result<Vec<_>>>()?;
        self.blocks.push(x.finish(rows, name).keeping(workspace, &kept)?);
        Ok(())
    }

    /// A `drawn` split holds only for a vertex that has a label.
    fn push(
        &mut self,
        kind: Option<Cell>,
        labels: &mut [Cell],
        given: Option<u8>,
        drawn: Option<u8>,
    ) -> Result<()> {
        if let Some(kind) = kind {
            self.kinds.extend(&[self.kind_names.code_type(kind)?])?;
        }
        let is_labelled = self.labels.push(labels, given.or(drawn).is_none())?;
        self.splits.push(given.or(drawn.filter(|_| is_labelled)));
        Ok(())
    }

    /// The source with these vertices, and after them those that are in no table.
    pub fn finish(mut self, ids: &Ids, ends: [Array; 2], columns: &mut Columns) -> Result<Source> {
        ids.unlisted().try_for_each(|kind| self.push(kind.map(Cell::Text), &mut [], None, None))?;
        let Self { workspace, tables, mut blocks, splits, has_labels, labels, kinds, kind_names } = self;
        blocks.extend(Some(ids.unlisted().len() as u64).filter(|&it| it > 0).map(Block::blank));
        if tables.drawn_split.is_some() && !has_labels && tables.pairs.is_empty() {
            bad_input!(
                "--draw-split has nothing to split; name the labels with --label-column, or add --pairs"
            );
        }
        kind_names.finish()?;
        columns.x = blocks.iter().flat_map(|block| block.spans.clone()).collect();
        let names = columns.x.iter().filter_map(|it| Some(qualified(it.owner.as_deref(), it.name.as_ref()?)));
        let feature_names: String = names.map(|name| format!("{name}\n")).collect();
        if !feature_names.is_empty() {
            workspace.create(FEATURE_COLUMNS_FILE)?.write_all(feature_names.as_bytes())?;
        }
        let place = |what: &str| place(&tables.vertices, what);
        let mask = |split: u8| {
            let chosen: Vec<u8> = splits.iter().map(|&given| u8::from(given == Some(split))).collect();
            ArrayWriter::array_of(workspace, &place(&tables.split_column), &chosen, 1).map(Some)
        };
        let x = side_by_side(&place("features"), &blocks);
        let featureless = x.is_none();
        let x = x.map_or_else(|| Array::zeros(workspace, "the vertices", ids.count().into()), Ok)?;
        let (y, masks) = match has_labels {
            true => (labels.finish(&place("labels"))?, [mask(0)?, mask(1)?, mask(2)?]),
            false => (no_labels(workspace, &x)?, [None, None, None]),
        };
        let node_type = Some(kinds.finish(&place("node_type"), 1)?).filter(|it| it.shape[0] > 0);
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
