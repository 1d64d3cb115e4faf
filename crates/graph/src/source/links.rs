//! Finds the ends and types in the tables of edges and of pairs.

use std::collections::{HashMap, HashSet};
use std::sync::RwLock;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::{bad_input, warn};

use super::batch::{Batch, Column};
use super::cell::{Cell, whole_part};
use super::features::Features;
use super::ids::{Ids, may_be_rounded};
use super::names::Coding;
use super::negatives::{self, Values};
use super::split::parse_split;
use super::table::Table;
use super::tables::{UnknownEnds, place, those_present};
use super::{ArrayWriter, PairList, Role, TableFile, Tables, warn_of_unused};
use crate::names::PAIR_TYPES_FILE;
use crate::workspace::Workspace;

/// So many first rows show how a table is cut.
const TELLING_ROWS: usize = 100;
const UNPOISONED: &str = "no thread has panicked";

/// A table of edges or pairs, and where it has their ends and their type.
pub(super) struct Links<'a> {
    pub tables: &'a Tables,
    pub table: Table,
    pub ends: [usize; 2],
    pub kinds: [Option<&'a str>; 2],
    type_column: Option<usize>,
    pub own_type: Option<String>,
    /// Whether the ends were only assumed to come first, before a column with no use.
    may_be_shifted: bool,
    /// Whether its rows are both edges and pairs. Those that are drawn for validation or test are then no edges.
    is_both: bool,
    /// The column that tells true rows from [`negatives`].
    label: Option<usize>,
}

/// What a table has besides ends and types.
#[derive(Clone, Copy, Default)]
pub(super) struct Extras<'a> {
    /// Whether its new ends are vertices by now, so that its first row can no longer be judged by them.
    pub are_ends_added: bool,
    pub weight: Option<usize>,
    pub split: Option<usize>,
    pub features: Option<(&'a [usize], &'a Features)>,
    /// Columns of pairs that have no use, and so may be labels under another name.
    pub unused: &'a [usize],
}

/// A batch's edges or pairs. What their table lacks is empty.
#[derive(Default)]
pub(super) struct Found {
    pub ends: [Vec<u32>; 2],
    pub types: Vec<i64>,
    pub weights: Vec<f32>,
    splits: Vec<u8>,
    pub features: Vec<f32>,
    are_true: Vec<bool>,
    /// Of each of [`Extras::unused`].
    values: Vec<Values>,
}

/// How many rows of a table were left out.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct LeftOut {
    /// For an unknown end.
    pub skipped: usize,
    pub negatives: u64,
}

/// In the place of an end that is no vertex, or none so far.
pub(super) const UNKNOWN: u32 = u32::MAX;

impl Found {
    pub fn len(&self) -> usize {
        self.ends[0].len()
    }

    pub fn touches(&self, vertex: u32) -> bool {
        self.ends.iter().any(|it| it.contains(&vertex))
    }

    fn ends_of(&self, row: usize) -> [u32; 2] {
        [self.ends[0][row], self.ends[1][row]]
    }

    fn retain(&mut self, stays: impl Fn([u32; 2]) -> bool) {
        self.retain_rows(&Vec::from_iter((0..self.len()).map(|row| stays(self.ends_of(row)))));
    }

    fn retain_rows(&mut self, kept: &[bool]) {
        fn retain<T>(values: &mut Vec<T>, kept: &[bool]) {
            let width = values.len() / kept.len().max(1);
            let mut kept = kept.iter().flat_map(|&it| std::iter::repeat_n(it, width));
            values.retain(|_| kept.next() == Some(true));
        }
        self.ends.iter_mut().for_each(|it| retain(it, kept));
        retain(&mut self.types, kept);
        retain(&mut self.weights, kept);
        retain(&mut self.splits, kept);
        retain(&mut self.features, kept);
    }
}

impl<'a> Links<'a> {
    pub fn open(
        workspace: &Workspace,
        tables: &'a Tables,
        TableFile { name, path }: &'a TableFile,
        role: Role,
    ) -> Result<Self> {
        let table = Table::open(workspace, tables, &[path], role)?;
        let kinds = match Vec::from_iter(name.iter().flat_map(|name| name.split(':')))[..] {
            [] | [_] => [None, None],
            [source, _, target] => [Some(source), Some(target)],
            _ => bad_input!("{} has a name with a colon; write TYPE or KIND:TYPE:KIND", path.display()),
        };
        if let Some(unknown) =
            kinds.into_iter().flatten().find(|kind| tables.kinds().all(|known| known != *kind))
            && !(tables.adds_ends() && tables.kinds().count() == tables.vertices.len())
        {
            bad_input!(
                "{} has ends of the unknown kind {unknown:?}; add a table of vertices as {unknown}=FILE",
                path.display()
            );
        }
        let ends = [
            table.column_or(&tables.source_column, "--source-column", 0)?,
            table.column_or(&tables.target_column, "--target-column", 1)?,
        ];
        let type_column = those_present(&table, tables.type_column.as_slice(), "--type-column")?.pop();
        let roles = [("--source-column", Some(ends[0])), ("--target-column", Some(ends[1]))];
        table.check_distinct(roles.into_iter().chain([("--type-column", type_column)]))?;
        let others = match role {
            Role::Edges => vec![
                ("--weight-column", tables.weight_column.as_slice()),
                ("--edge-feature-column", &tables.edge_feature_columns),
            ],
            _ => vec![("--split-column", std::slice::from_ref(&tables.split_column))],
        };
        for (flag, names) in others {
            let named = those_present(&table, names, flag)?.into_iter().map(|at| (flag, Some(at)));
            table.check_distinct(roles.into_iter().chain(named))?;
        }
        let own_type = name.as_ref().map(|name| name.replace(':', "__"));
        let mut named = tables
            .weight_column
            .iter()
            .chain(&tables.type_column)
            .chain(&tables.edge_feature_columns)
            .chain(&tables.ignored_columns)
            .chain(&tables.label_columns)
            .chain([&tables.split_column]);
        let may_be_shifted = table.is_unplaced(&tables.source_column)
            && ends == [0, 1]
            && table.has("2")
            && named.all(|name| name != "2");
        let is_this = |other: &TableFile| {
            other.path == *path
                || other.path.canonicalize().is_ok_and(|it| path.canonicalize().ok() == Some(it))
        };
        let is_both = tables.pairs.iter().any(is_this) && tables.edges.iter().any(is_this);
        Ok(Self { tables, table, ends, kinds, type_column, own_type, may_be_shifted, is_both, label: None })
    }

    /// Finds the labels of `pairs`. A table of `edges` that has the same column is one of those in another form.
    pub fn find_labels(tables: &Tables, edges: &mut [Self], pairs: &mut [Self]) -> Result<()> {
        let is_label = |name: &&String| {
            !tables.ignored_columns.iter().chain(&tables.type_column).any(|it| it.eq_ignore_ascii_case(name))
                && pairs.iter().any(|it| it.table.has(name))
        };
        let names = Vec::from_iter(tables.label_columns.iter().filter(is_label).cloned());
        for Self { table, ends, label, .. } in edges.iter_mut().chain(pairs) {
            let mut found = those_present(table, &names, "--label-column")?;
            found.retain(|at| !ends.contains(at));
            if found.len() > 1 {
                bad_input!("a pair has one label; name only one --label-column of {}", table.path.display());
            }
            *label = found.pop();
        }
        Ok(())
    }

    /// Refuses a header that names two vertices, as the first edge of a list without one does.
    pub fn check_header(&self, ids: &Ids) -> Result<()> {
        let names = self.ends.map(|at| self.table.columns[at].as_str());
        let is_lenient = self.tables.adds_ends() || self.tables.unknown_ends.is_some();
        let is_id = |(name, kind): (&&str, _)| {
            ids.find(kind, name).is_some() || is_lenient && whole_part(name).is_some()
        };
        // A graph of words may have these among its vertices.
        self.table.check_header(names.iter().zip(self.kinds).all(is_id) && names != ["source", "target"])
    }

    /// The columns that have no use, if these are `used` too.
    pub fn others(&self, used: &[usize]) -> Vec<usize> {
        let used = [&self.ends, self.type_column.as_slice(), self.label.as_slice(), used].concat();
        self.table.other_columns(&used, &self.tables.ignored_columns)
    }

    pub fn warn_of_others(&self, others: &[usize], uses: &str) {
        let others = others.iter().map(|&at| self.table.columns[at].as_str());
        warn_of_unused(&self.table.path, others, &format!("name a column as {uses} to use it"));
    }

    /// Gives `consume` all rows that stay, in order. Only new vertices and new types are left to that one thread.
    pub fn scan<'t>(
        &'t self,
        workspace: &Workspace,
        extras: Extras,
        ids: &mut Ids,
        type_names: &mut Coding,
        mut consume: impl FnMut(Found) -> Result<()>,
    ) -> Result<()> {
        let (own_type, wanted) = (self.number_own_type(type_names)?, self.wanted(extras));
        let (vertices, ids, mut left_out) = (ids.count().into(), RwLock::new(ids), LeftOut::default());
        let convert = |mut batch: Batch<'t>| {
            let found = self.convert(&batch, extras, &ids.read().expect(UNPOISONED))?;
            let is_complete = !found.touches(UNKNOWN);
            for (at, column) in batch.columns.iter_mut().enumerate() {
                column.take_if(|_| Some(at) != self.type_column && (is_complete || !self.ends.contains(&at)));
            }
            let bytes = batch.bytes()
                + 9 * found.len()
                + 8 * found.types.len()
                + 4 * (found.weights.len() + found.features.len());
            Ok(((batch, found, is_complete), bytes))
        };
        self.table.scan(workspace, &wanted, vertices, convert, |(batch, mut found, is_complete)| {
            if !is_complete {
                let mut ids = ids.write().expect(UNPOISONED);
                batch.for_each(|row| {
                    for (end, vertices) in found.ends.iter_mut().enumerate().filter(|it| it.1[row] == UNKNOWN)
                    {
                        vertices[row] = self.settle(batch.cell(self.ends[end], row), end, &mut ids)?;
                    }
                    Ok(())
                })?;
                workspace.room_beside(ids.count().into())?;
            }
            ids.read().expect(UNPOISONED).note_links(|total| found.touches(total));
            self.sift(&mut found, &ids.read().expect(UNPOISONED), &mut left_out);
            self.number_types(&batch, &mut found, own_type, |name, _| type_names.code_type(name))?;
            consume(found)
        })?;
        self.tell_of(workspace, left_out)
    }

    /// The columns to read.
    pub fn wanted(&self, extras: Extras) -> Vec<usize> {
        let optional =
            [self.type_column, self.label, extras.weight, extras.split, self.may_be_shifted.then_some(2)];
        let features = extras.features.into_iter().flat_map(|it| it.0);
        self.ends
            .iter()
            .chain(features)
            .chain(extras.unused)
            .chain(optional.iter().flatten())
            .copied()
            .collect()
    }

    /// The type of all rows, if the table's name gives it. A table with no rows keeps its number too.
    pub fn number_own_type(&self, type_names: &mut Coding) -> Result<Option<i64>> {
        let name = self.own_type.as_deref().filter(|_| self.type_column.is_none());
        name.map(|name| type_names.code_type(Cell::Text(name))).transpose()
    }

    /// Draws the split of pairs. Leaves out the edges that are held out, negatives, and the rows with an unknown end.
    pub fn sift(&self, found: &mut Found, ids: &Ids, left_out: &mut LeftOut) {
        let are_true = std::mem::take(&mut found.are_true);
        if are_true.contains(&false) {
            found.retain_rows(&are_true);
            left_out.negatives += (are_true.len() - found.len()) as u64;
        }
        let rows = found.len();
        if found.touches(UNKNOWN) {
            found.retain(|ends| !ends.contains(&UNKNOWN));
        }
        left_out.skipped += rows - found.len();
        let are_edges = self.table.role == Some(Role::Edges);
        let Some(split) = self.tables.drawn_split else { return };
        let draw = |ends: [u32; 2]| split.of_pair(ends.map(|it| ids.hash_of(it)));
        if !are_edges {
            found.retain(|ends| draw(ends).is_some());
            found.splits = (0..found.len()).filter_map(|row| draw(found.ends_of(row))).collect();
        } else if self.is_both {
            found.retain(|ends| matches!(draw(ends), None | Some(0)));
        }
    }

    /// Gives each row the `number` of its type, which is asked once, with its first row. Or else the table's `own`.
    pub fn number_types(
        &self,
        batch: &Batch,
        found: &mut Found,
        own: Option<i64>,
        mut number: impl FnMut(Cell, usize) -> Result<i64>,
    ) -> Result<()> {
        let Some(at) = self.type_column else {
            found.types = own.map(|it| vec![it; found.len()]).unwrap_or_default();
            return Ok(());
        };
        let mut numbers = vec![None; batch.rows];
        for kind in &mut found.types {
            let row = *kind as usize;
            let ask = || number(batch.cell(at, row), row).map_err(|error| batch.locate(row, error));
            *kind = numbers[row].map_or_else(ask, Ok)?;
            numbers[row] = Some(*kind);
        }
        Ok(())
    }

    pub fn tell_of(&self, workspace: &Workspace, LeftOut { skipped, negatives }: LeftOut) -> Result<()> {
        if skipped > 0 {
            warn(format_args!(
                "import skips {skipped} rows of {} that have an unknown end",
                self.table.path.display()
            ));
        }
        negatives::tell_of(workspace, &self.table.path, negatives)
    }

    /// All that needs no earlier batch. For a type it gives the batch's first row of that type.
    pub fn convert(&self, batch: &Batch, extras: Extras, ids: &Ids) -> Result<Found> {
        if batch.position == Some(0) {
            self.check_separator(batch)?;
        }
        for at in self.ends.into_iter().filter(|&at| {
            self.tables.adds_ends() && (self.table.is_typed_as_text(at) || self.table.is_typed_as_bytes(at))
        }) {
            self.check_padding(batch.column(at))?;
        }
        if self.may_be_shifted && !extras.are_ends_added && batch.position == Some(0) {
            let number = |row: usize| batch.cell(0, row).number().map(|it| it - row as f64);
            let counts = self.tables.adds_ends()
                && batch.rows > 1
                && (0..batch.rows.min(10)).all(|row| number(row).is_some() && number(row) == number(0));
            if counts || ids.find(self.kinds[1], &batch.cell(2, 0).text()).is_some() {
                bad_input!(
                    "{}, row 1: its third column may name a vertex too; add --source-column 1 --target-column 2 if the \
                     first has row numbers, or --source-column 0 if it has the sources",
                    batch.path.display()
                );
            }
        }
        let ends = [0, 1].map(|end| ids.ends(self.kinds[end], batch.column(self.ends[end]), batch.rows));
        let ends = ends.map(|all| all.iter().map(|it| it.unwrap_or(UNKNOWN)).collect());
        let features = extras.features.map_or(Ok(Vec::new()), |it| it.1.of(batch))?;
        let (mut found, mut first_rows) = (Found { ends, features, ..Found::default() }, HashMap::new());
        let refuses =
            !self.tables.adds_ends() && self.tables.unknown_ends.is_none() && found.touches(UNKNOWN);
        batch.for_each(|row| {
            if let Some(end) = (0..2).find(|&end| refuses && found.ends[end][row] == UNKNOWN) {
                return ids.refuse(self.kinds[end], &batch.cell(self.ends[end], row).text());
            }
            if let Some(at) = self.type_column {
                found.types.push(*first_rows.entry(batch.cell(at, row).text()).or_insert(row as i64));
            }
            if let Some(at) = self.label {
                // That option is for all tables, so it would make true pairs of the negatives.
                let way_out = || match self.table.role == Some(Role::Edges) && !self.is_both {
                    true => "give this column another name than the pairs' labels have".into(),
                    false => format!("add --ignore-column {}", self.table.columns[at]),
                };
                found.are_true.push(negatives::is_true(batch.cell(at, row), way_out)?);
            }
            if let Some(at) = extras.weight {
                found.weights.push(parse_weight(batch.cell(at, row))?);
            }
            if let Some(at) = extras.split {
                let Some(split) = parse_split(batch.cell(at, row))? else {
                    bad_input!("a pair has no split; write train, val or test")
                };
                found.splits.push(split);
            }
            Ok(())
        })?;
        for &at in extras.unused {
            let mut values = Values::default();
            values.add((0..batch.rows).map(|row| batch.cell(at, row)));
            found.values.push(values);
        }
        Ok(found)
    }

    /// Refuses first rows that another separator would cut as well, if neither a header nor known ids bear this one out.
    fn check_separator(&self, batch: &Batch) -> Result<()> {
        if !self.table.lacks_header() || !self.tables.adds_ends() || self.tables.format.separator.is_some() {
            return Ok(());
        }
        let would_cut = |mark: char, row: usize| {
            let ends = self.ends.map(|at| batch.cell(at, row).text());
            let [source, target] = ends.each_ref().map(|it| it.matches(mark).count());
            // Names have spaces and bars too, so those count only if the cut may be within a number or a dictionary.
            let is_digit = |it: char| it.is_ascii_digit();
            let is_within_a_value = ends[0].ends_with(is_digit) && ends[1].chars().all(is_digit)
                || ends[0].contains('{') && !ends[0].contains('}');
            if "\t;".contains(mark) { source + target > 0 } else { source > 1 && is_within_a_value }
        };
        if let Some(mark) =
            "\t;| ".chars().find(|&mark| (0..batch.rows.min(TELLING_ROWS)).all(|row| would_cut(mark, row)))
        {
            let [source, target] = self.ends.map(|at| batch.cell(at, 0).text());
            bad_input!(
                "{} may be cut at the wrong character, as its first row links {source:?} and {target:?}; name the right \
                 one, as in --separator '{}'",
                batch.path.display(),
                mark.escape_default()
            );
        }
        Ok(())
    }

    /// In Parquet, white space around an id may be padding, or may tell tokens such as `the` and ` the` apart.
    fn check_padding(&self, ids: &Column) -> Result<()> {
        let padded =
            HashSet::<_>::from_iter(ids.untrimmed().filter(|it| it.trim().len() < it.len()).map(str::trim));
        if padded.is_empty() {
            return Ok(());
        }
        let path = self.table.path.display();
        if padded.iter().any(|it| it.contains('\0')) {
            bad_input!(
                "{path} has binary ids that begin or end as white space does; write them as integers or in hexadecimal"
            );
        }
        if let Some(id) = ids.untrimmed().find(|it| !it.is_empty() && padded.contains(it)) {
            bad_input!(
                "{path} has the id {id:?} with and without white space around it; remove that if they are one vertex, or \
                 write another mark for it"
            );
        }
        warn(format_args!("some ids in {path} have white space around them, which is left out"));
        Ok(())
    }

    /// Finds, adds or refuses the vertex at an end that was unknown. It stays so if its row is to be skipped.
    pub fn settle(&self, cell: Cell, end: usize, ids: &mut Ids) -> Result<u32> {
        let (adds, skips) = (self.tables.adds_ends(), self.tables.unknown_ends == Some(UnknownEnds::Skip));
        if !adds {
            return Ok(UNKNOWN);
        }
        let (kind, id) = (self.kinds[end], cell.text());
        // BioGRID's `-` would become a hub.
        let is_missing = cell.says_missing() || ["-", "?", ".", "nan", "NaN"].contains(&&*id);
        Ok(match ids.find(kind, &id) {
            Some(added) => added,
            None if id == "#" || id == "%" => bad_input!("it looks like a comment; add --comment '{id}'"),
            None if !is_missing && may_be_rounded(cell) => {
                bad_input!(
                    "the end {id:?} may have been rounded to another's id; write ids as integers or as text"
                )
            }
            None if id.contains(['\0', '\u{feff}']) && !self.table.is_typed_as_bytes(self.ends[end]) => {
                bad_input!(
                    "the end {id:?} has an unseen character; if the file is not damaged, list the id in a table of vertices"
                )
            }
            None if !is_missing => ids.add_unlisted(kind, &id)?,
            None if skips => UNKNOWN,
            None => bad_input!(
                "the end {id:?} stands for no vertex; leave such rows out with --unknown-ends skip, or list it in a \
                 table of vertices"
            ),
        })
    }
}

/// Each split's pairs.
pub(super) fn read_pairs(
    workspace: &Workspace,
    tables: &Tables,
    pairs: &mut [Links],
    ids: &mut Ids,
) -> Result<[Option<PairList>; 3]> {
    match pairs {
        [] => return Ok([None, None, None]),
        // A question need not name the only type that there is.
        [only] => only.own_type = None,
        _ => {}
    }
    let is_typed = are_typed(pairs)?;
    // Heads, tails and types, for one split after another.
    let mut columns = (0..9).map(|_| ArrayWriter::<i64>::new(workspace)).collect::<Result<Vec<_>>>()?;
    let mut type_names = Coding::new(workspace, PAIR_TYPES_FILE, tables.similar_names);
    for links in pairs {
        let split = tables.split_column_of(&links.table)?;
        let mut unused = links.others(split.as_slice());
        if !links.is_both {
            links.warn_of_others(&unused, "the type column or the label column");
        }
        let features = those_present(&links.table, &tables.edge_feature_columns, "--edge-feature-column")?;
        unused.retain(|at| links.label.is_none() && !features.contains(at));
        let mut values = vec![Values::default(); unused.len()];
        let extras = Extras { split, unused: &unused, ..Extras::default() };
        links.scan(workspace, extras, ids, &mut type_names, |mut found| {
            values.iter_mut().zip(found.values.drain(..)).for_each(|(all, more)| all.join(more));
            for (row, &split) in found.splits.iter().enumerate() {
                let [head, tail] = found.ends_of(row);
                let fields = [head.into(), tail.into(), found.types.get(row).copied().unwrap_or(0)];
                let mut fields = columns[3 * usize::from(split)..].iter_mut().zip(fields);
                fields.try_for_each(|(column, field)| column.extend(&[field]))?;
            }
            Ok(())
        })?;
        if let Some((at, values)) =
            unused.iter().zip(&values).find_map(|(at, it)| Some((at, it.like_labels()?)))
        {
            bad_input!(
                "the column {0:?} of {1} has only {values}, and so may mark measured negatives; add --label-column {0} \
                 if it is 1 for a true pair and 0 for a negative, or else --ignore-column {0}",
                links.table.columns[*at],
                links.table.path.display()
            );
        }
        let names = unused.iter().map(|&at| &links.table.columns[at]);
        if let Some((name, _)) = names.zip(&values).find(|(name, it)| it.are_like_scores(name)) {
            bad_input!(
                "the column {name:?} of {} is a score with zeros, and so may mark measured negatives; add a column \
                 `label` that is 1 for a true pair and 0 for a negative, or if all are true, add --ignore-column {name}",
                links.table.path.display()
            );
        }
    }
    type_names.finish()?;
    let place = place(&tables.pairs, "pairs");
    let arrays = columns.into_iter().map(|it| it.finish(&place, 1)).collect::<Result<Vec<_>>>()?;
    Ok([0, 3, 6].map(|at| {
        Some(PairList {
            ends: [at, at + 1].map(|at| arrays[at].clone()),
            types: is_typed.then(|| arrays[at + 2].clone()),
        })
    }))
}

/// Whether the rows of some tables have types. It must be all of them or none.
pub(super) fn are_typed(tables: &[Links]) -> Result<bool> {
    let has_types = |links: &Links| links.type_column.is_some() || links.own_type.is_some();
    match tables.iter().find(|table| !has_types(table)) {
        Some(Links { table, .. }) if tables.iter().any(has_types) => {
            bad_input!("{0} has no types, and other tables do; name it, as TYPE={0}", table.path.display())
        }
        untyped => Ok(untyped.is_none()),
    }
}

fn parse_weight(cell: Cell) -> Result<f32> {
    let Some(weight) = cell.number().map(|it| it as f32).filter(|it| it.is_finite()) else {
        bad_input!("the weight {:?} must be a finite number{}", cell.text(), cell.comma_advice())
    };
    Ok(weight)
}
