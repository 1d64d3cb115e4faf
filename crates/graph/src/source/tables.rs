//! A table of vertices and a table of edges, joined by the user's own ids.
//!
//! The ids are written to the dataset as they are read. Memory holds only a hash of each.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use stratum_base::{bad_input, warn};

use super::names::{Coding, Names};
use super::rows::{Cell, Rows, Width};
use super::{Array, ArrayWriter, PairList, Source, no_labels, warn_of_unused};
use crate::meta::{
    CLASSES_FILE, EDGE_TYPES_FILE, FEATURE_COLUMNS_FILE, IDS_FILE, NODE_TYPES_FILE, PAIR_TYPES_FILE,
};
use crate::workspace::Workspace;

/// Two CSV or Parquet files, and which of their columns mean what.
#[derive(Clone, Debug)]
pub struct Tables {
    /// The table with a row for each vertex.
    pub vertices: PathBuf,
    /// The vertices' column of unique ids.
    pub id_column: String,
    /// Their label: one column of names or numbers, or several columns or a list of numbers.
    pub label_columns: Vec<String>,
    /// The column that says "train", "val", "test" or nothing.
    pub split_column: String,
    /// Columns of numbers or lists of numbers. If empty, all that have no other use.
    pub feature_columns: Vec<String>,
    /// The table with a row for each edge.
    pub edges: PathBuf,
    /// The id at which an edge starts.
    pub source_column: String,
    /// The id at which it ends.
    pub target_column: String,
    /// Its weight.
    pub weight_column: Option<String>,
    /// Its type, a name or a number.
    pub type_column: Option<String>,
    /// For link prediction, the table with a row for each pair. It has the edges' columns of ends, the vertices'
    /// column of splits, and may have the edges' column of types. The vertices then need no labels or features.
    pub pairs: Option<PathBuf>,
    /// With pairs, each vertex's kind, a name or a number. A feature that is empty then counts as 0.
    pub kind_column: Option<String>,
}

impl Tables {
    pub(crate) fn open(&self, workspace: &Workspace) -> Result<Source> {
        let (mut ids, edges) = (Names::new(workspace, IDS_FILE)?, Rows::open(&self.edges, true)?);
        if let Some(pairs) = &self.pairs {
            let (x, node_type) = self.read_unlabelled(workspace, &mut ids)?;
            let (ends, edge_weight, edge_type) = self.read_edges(workspace, edges, &ids)?;
            let (pairs, zeros) = (
                self.read_pairs(workspace, pairs, &ids)?,
                Array::zeros(workspace, "the vertices", ids.count().into())?,
            );
            ids.finish()?;
            let (featureless, x) = (x.is_none(), x.unwrap_or(zeros.clone()));
            return Ok(Source {
                edge_weight,
                edge_type,
                node_type,
                featureless,
                pairs,
                ..Source::new(ends, x, zeros, [None, None, None])
            });
        }
        let (x, y, masks) = self.read_vertices(workspace, &mut ids)?;
        let (ends, edge_weight, edge_type) = self.read_edges(workspace, edges, &ids)?;
        ids.finish()?;
        Ok(Source { edge_weight, edge_type, untyped_labels: true, ..Source::new(ends, x, y, masks) })
    }

    fn read_vertices(
        &self,
        workspace: &Workspace,
        ids: &mut Names,
    ) -> Result<(Array, Array, [Option<Array>; 3])> {
        let rows = Rows::open(&self.vertices, true)?;
        let id = rows.column(&self.id_column, "--id-column")?;
        let is_labelled =
            self.label_columns.iter().chain([&self.split_column]).any(|it| rows.columns.contains(it));
        let split = is_labelled.then(|| rows.column(&self.split_column, "--split-column")).transpose()?;
        let labels =
            rows.all_columns(if is_labelled { &self.label_columns } else { &[] }, "--label-column")?;
        let features = self.find_features(&rows, &[&[id], split.as_slice(), &labels[..]].concat())?;

        let (mut x, mut y) =
            (Features::new(workspace, &rows, features)?, LabelColumns::new(workspace, labels)?);
        let mut splits = Vec::new();
        rows.for_each(workspace, |cells| {
            add_id(ids, cells[id])?;
            x.push(cells)?;
            let Some(split) = split else { return Ok(()) };
            splits.push(parse_split(cells[split])?);
            y.push(cells)
        })?;
        let place = |what: &str| format!("{} ({what})", self.vertices.display());
        let mask = |split: u8| {
            let chosen: Vec<u8> = splits.iter().map(|&given| u8::from(given == Some(split))).collect();
            ArrayWriter::array_of(workspace, &place(&self.split_column), &chosen, 1)
        };
        let x = x.values.finish(&place("features"), x.width.get())?;
        if !is_labelled {
            return no_labels(workspace, &x).map(|y| (x, y, [None, None, None]));
        }
        Ok((x, y.finish(&place("labels"))?, [mask(0)?, mask(1)?, mask(2)?].map(Some)))
    }

    /// The features and kinds of vertices that have pairs in the place of labels.
    fn read_unlabelled(
        &self,
        workspace: &Workspace,
        ids: &mut Names,
    ) -> Result<(Option<Array>, Option<Array>)> {
        let rows = Rows::open(&self.vertices, true)?;
        let id = rows.column(&self.id_column, "--id-column")?;
        let kind = self.kind_column.as_ref().map(|name| rows.column(name, "--kind-column")).transpose()?;
        let taken = Vec::from_iter([id].into_iter().chain(kind));
        let features =
            if taken.len() == rows.columns.len() { Vec::new() } else { self.find_features(&rows, &taken)? };
        let mut x = (!features.is_empty()).then(|| Features::new(workspace, &rows, features)).transpose()?;
        let (mut kinds, mut kind_names) =
            (ArrayWriter::new(workspace)?, Coding::new(workspace, NODE_TYPES_FILE));
        rows.for_each(workspace, |cells| {
            add_id(ids, cells[id])?;
            kind.iter()
                .try_for_each(|&column| kinds.extend(&[parse_type(cells[column], &mut kind_names)?]))?;
            let filled = cells.iter().map(|&cell| {
                if kind.is_some() && matches!(cell, Cell::Empty) { Cell::Text("0") } else { cell }
            });
            x.iter_mut().try_for_each(|x| x.push(&Vec::from_iter(filled.clone())))
        })?;
        kind_names.finish()?;
        let place = |what: &str| format!("{} ({what})", self.vertices.display());
        Ok((
            x.map(|x| x.values.finish(&place("features"), x.width.get())).transpose()?,
            kind.map(|_| kinds.finish(&place("node_type"), 1)).transpose()?,
        ))
    }

    fn read_pairs(&self, workspace: &Workspace, path: &Path, ids: &Names) -> Result<[Option<PairList>; 3]> {
        let rows = Rows::open(path, true)?;
        let ends = [
            rows.column(&self.source_column, "--source-column")?,
            rows.column(&self.target_column, "--target-column")?,
        ];
        let split = rows.column(&self.split_column, "--split-column")?;
        let kind = rows.columns.iter().position(|name| Some(name) == self.type_column.as_ref());
        let others = rows.other_columns(&Vec::from_iter(ends.into_iter().chain([split]).chain(kind)));
        warn_of_unused(
            path,
            others.iter().map(|&at| rows.columns[at].as_str()),
            "name a column as the type column to use it",
        );
        // Heads, tails and types, for one split after another.
        let mut columns = (0..9).map(|_| ArrayWriter::<i64>::new(workspace)).collect::<Result<Vec<_>>>()?;
        let mut type_names = Coding::new(workspace, PAIR_TYPES_FILE);
        rows.for_each(workspace, |cells| {
            let Some(split) = parse_split(cells[split])? else {
                bad_input!("a pair has no split; write train, val or test")
            };
            let [head, tail] = ends.map(|column| self.find_id(ids, cells[column]));
            let pair_type = kind.map_or(Ok(0), |column| parse_type(cells[column], &mut type_names))?;
            let mut fields =
                columns[3 * usize::from(split)..].iter_mut().zip([head?.into(), tail?.into(), pair_type]);
            fields.try_for_each(|(column, field)| column.extend(&[field]))
        })?;
        type_names.finish()?;
        let arrays = columns
            .into_iter()
            .map(|it| it.finish(&path.display().to_string(), 1))
            .collect::<Result<Vec<_>>>()?;
        Ok([0, 3, 6].map(|at| {
            Some(PairList {
                ends: [at, at + 1].map(|at| arrays[at].clone()),
                types: kind.map(|_| arrays[at + 2].clone()),
            })
        }))
    }

    fn find_id(&self, ids: &Names, cell: Cell) -> Result<u32> {
        let name = cell.text();
        let Some(vertex) = ids.find(&name) else {
            bad_input!(
                "{name:?} is not an id in {}; add the vertex or drop the edge",
                self.vertices.display()
            )
        };
        Ok(vertex)
    }

    /// The columns that are named as features, or else all but those that are `taken`.
    fn find_features(&self, rows: &Rows, taken: &[usize]) -> Result<Vec<usize>> {
        if !self.feature_columns.is_empty() {
            return rows.all_columns(&self.feature_columns, "--feature-column");
        }
        let unused = rows.other_columns(taken);
        if unused.is_empty() {
            bad_input!("{} has no column of features; add one, even if it is all ones", rows.path.display());
        }
        Ok(unused)
    }

    fn read_edges(
        &self,
        workspace: &Workspace,
        rows: Rows,
        ids: &Names,
    ) -> Result<([Array; 2], Option<Array>, Option<Array>)> {
        let from = rows.column(&self.source_column, "--source-column")?;
        let to = rows.column(&self.target_column, "--target-column")?;
        let weight =
            self.weight_column.as_ref().map(|name| rows.column(name, "--weight-column")).transpose()?;
        let kind = self.type_column.as_ref().map(|name| rows.column(name, "--type-column")).transpose()?;
        let others = rows.other_columns(&Vec::from_iter([from, to].into_iter().chain(weight).chain(kind)));
        let others = others.iter().map(|&at| rows.columns[at].as_str());
        warn_of_unused(
            &self.edges,
            others,
            "name a column as the weight column or the type column to use it",
        );
        let (mut sources, mut targets) = (ArrayWriter::new(workspace)?, ArrayWriter::new(workspace)?);
        let (mut weights, mut kinds) = (ArrayWriter::new(workspace)?, ArrayWriter::new(workspace)?);
        let mut kind_names = Coding::new(workspace, EDGE_TYPES_FILE);
        rows.for_each(workspace, |cells| {
            for (column, ends) in [(from, &mut sources), (to, &mut targets)] {
                ends.extend(&[self.find_id(ids, cells[column])?])?;
            }
            if let Some(column) = weight {
                weights.extend(&[parse_weight(cells[column])?])?;
            }
            if let Some(column) = kind {
                kinds.extend(&[parse_type(cells[column], &mut kind_names)?])?;
            }
            Ok(())
        })?;
        kind_names.finish()?;
        let place = |what: &str| format!("{} ({what})", self.edges.display());
        Ok((
            [sources.finish(&place("sources"), 1)?, targets.finish(&place("targets"), 1)?],
            weight.map(|_| weights.finish(&place("weights"), 1)).transpose()?,
            kind.map(|_| kinds.finish(&place("types"), 1)).transpose()?,
        ))
    }
}

fn add_id(ids: &mut Names, cell: Cell) -> Result<()> {
    let (name, known) = (cell.text(), ids.count());
    if ids.number(&name)? < known {
        bad_input!("the id {name:?} was given before; keep one row for each vertex");
    }
    Ok(())
}

fn parse_weight(cell: Cell) -> Result<f32> {
    let Some(weight) = cell.number() else { bad_input!("the weight {:?} must be a number", cell.text()) };
    Ok(weight as f32)
}

fn parse_type(cell: Cell, names: &mut Coding) -> Result<i64> {
    let kind = names.code(cell)?;
    if kind.fract() != 0.0 {
        bad_input!("the type {:?} must be a name or a whole number", cell.text());
    }
    Ok(kind as i64)
}

/// The position of a vertex's mask in [`super::MASKS`].
fn parse_split(cell: Cell) -> Result<Option<u8>> {
    Ok(match cell.text().as_ref() {
        _ if cell.says_missing() => None,
        "train" => Some(0),
        "val" | "valid" | "validation" => Some(1),
        "test" => Some(2),
        other => bad_input!("the split {other:?} is unknown; write train, val, test or nothing"),
    })
}

/// Collects the features of each row.
struct Features {
    columns: Vec<(usize, String)>,
    values: ArrayWriter<f32>,
    width: Width,
}

impl Features {
    fn new(workspace: &Workspace, rows: &Rows, columns: Vec<usize>) -> Result<Self> {
        let columns = Vec::from_iter(columns.into_iter().map(|at| (at, rows.columns[at].clone())));
        let mut names = workspace.create(FEATURE_COLUMNS_FILE)?;
        names.write_all(String::from_iter(columns.iter().map(|(_, name)| format!("{name}\n"))).as_bytes())?;
        names.sync_all()?;
        Ok(Self { columns, values: ArrayWriter::new(workspace)?, width: Width::default() })
    }

    fn push(&mut self, cells: &[Cell]) -> Result<()> {
        let mut row = Vec::with_capacity(self.width.get());
        for (at, name) in &self.columns {
            let held = row.len();
            if !cells[*at].push_numbers(&mut row) || !row[held..].iter().all(|value| value.is_finite()) {
                bad_input!(
                    "column {name:?} has {:?}, which is no finite number; fill it in, or choose the features \
                     with --feature-column",
                    cells[*at].text().chars().take(60).collect::<String>()
                );
            }
        }
        self.width.check("features", row.len())?;
        self.values.extend(&row)
    }
}

/// Collects the labels of each row, with NaN for none.
struct LabelColumns<'a> {
    columns: Vec<usize>,
    classes: Coding<'a>,
    values: ArrayWriter<f32>,
    width: Width,
    /// Unlabelled rows that are not written yet, since only a labelled one tells how long a list is.
    pending_rows: u64,
    has_warned: bool,
}

impl<'a> LabelColumns<'a> {
    fn new(workspace: &'a Workspace<'a>, columns: Vec<usize>) -> Result<Self> {
        let (classes, values) = (Coding::new(workspace, CLASSES_FILE), ArrayWriter::new(workspace)?);
        Ok(Self { columns, classes, values, width: Width::default(), pending_rows: 0, has_warned: false })
    }

    fn push(&mut self, cells: &[Cell]) -> Result<()> {
        let (cells, mut row): (Vec<_>, _) = (self.columns.iter().map(|&at| cells[at]).collect(), Vec::new());
        match cells[..] {
            [cell] if cell.says_missing() => {
                if !matches!(cell, Cell::Empty) && !std::mem::replace(&mut self.has_warned, true) {
                    warn(format_args!(
                        "the label {:?} is taken as missing; rename it if it is a class",
                        cell.text()
                    ));
                }
                self.pending_rows += 1;
                return Ok(());
            }
            [name @ Cell::Text(_)] => row.push(self.classes.code(name)? as f32),
            _ if cells.iter().all(|cell| cell.push_numbers(&mut row)) => {}
            _ => bad_input!("a label is not a number; only a single column of labels may hold names"),
        }
        self.width.check("labels", row.len())?;
        self.write_pending()?;
        self.values.extend(&row)
    }

    fn write_pending(&mut self) -> Result<()> {
        let count = std::mem::take(&mut self.pending_rows) * self.width.get() as u64;
        (0..count).try_for_each(|_| self.values.extend(&[f32::NAN]))
    }

    fn finish(mut self, place: &str) -> Result<Array> {
        self.write_pending()?;
        self.classes.finish()?;
        self.values.finish(place, self.width.get())
    }
}
