//! Tables of vertices, of edges and of pairs, joined by the user's own ids.
//!
//! The ids are written to the dataset as they are read. Memory holds only a hash of each. A table may be given a name,
//! which is the kind of its vertices or the type of its edges. The result is that of the same `HeteroData`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use stratum_base::bad_input;

use super::features::{Features, side_by_side};
use super::ids::{Ids, qualified};
use super::labels::LabelColumns;
use super::names::{Coding, SimilarNames};
use super::rows::{Cell, Rows, whole_part};
use super::text::{Role, TextFormat};
use super::{Array, ArrayWriter, PairList, Source, no_labels, warn_of_unused};
use crate::meta::MAX_VERTICES;
use crate::names::{
    COLUMNS_FILE, Columns, EDGE_TYPES_FILE, FEATURE_COLUMNS_FILE, NODE_TYPES_FILE, PAIR_TYPES_FILE,
};
use crate::workspace::Workspace;

/// A CSV or Parquet file.
#[derive(Clone, Debug)]
pub struct TableFile {
    /// The kind of its vertices, which are then called `kind:id`. For edges or pairs it is their type, or
    /// `kind:type:kind` if their ends are ids of those kinds.
    pub name: Option<String>,
    /// Where it is.
    pub path: PathBuf,
}

/// Some tables, and which of their columns mean what. A column that is named must be in at least one table.
#[derive(Clone, Debug)]
pub struct Tables {
    /// The tables with a row for each vertex: one, or one for each kind.
    pub vertices: Vec<TableFile>,
    /// The vertices' column of unique ids.
    pub id_column: String,
    /// Their label: one column of names or numbers, or several columns or a list of numbers.
    pub label_columns: Vec<String>,
    /// The column that says "train", "val", "test" or nothing.
    pub split_column: String,
    /// Columns of numbers or lists of numbers. If empty, all that have no other use.
    pub feature_columns: Vec<String>,
    /// The tables with a row for each edge.
    pub edges: Vec<TableFile>,
    /// The id at which an edge starts.
    pub source_column: String,
    /// The id at which it ends.
    pub target_column: String,
    /// Its weight, which is 1 in a table without the column.
    pub weight_column: Option<String>,
    /// Its type, a name or a number. In a table without the column, the type is the table's name.
    pub type_column: Option<String>,
    /// Its features: columns of numbers or lists of numbers.
    pub edge_feature_columns: Vec<String>,
    /// For link prediction, the tables with a row for each pair. They have the edges' columns of ends, the vertices'
    /// column of splits, and may have the edges' column of types. The vertices then need no labels or features.
    pub pairs: Vec<TableFile>,
    /// With one table of vertices, each one's kind, a name or a number. An empty feature then counts as 0.
    pub kind_column: Option<String>,
    /// Columns that are not taken as features, and are not warned of.
    pub ignored_columns: Vec<String>,
    /// What parts the names in a label that lists several. The task is then multi-label.
    pub label_separator: Option<String>,
    /// What stands for a label that is not known, besides the usual markers.
    pub missing_labels: Vec<String>,
    /// Labels that are classes, though they look like such markers.
    pub class_names: Vec<String>,
    /// What to do with names that are nearly the same.
    pub similar_names: Option<SimilarNames>,
    /// How those tables are written that are text.
    pub format: TextFormat,
}

/// What the tables of vertices hold.
struct Vertices {
    x: Option<Array>,
    labelled: Option<(Array, [Option<Array>; 3])>,
    node_type: Option<Array>,
}

impl Tables {
    pub(crate) fn open(&self, workspace: &Workspace) -> Result<Source> {
        self.check_options()?;
        // Every header is looked at first, so that a wrong name costs no time.
        let open = |table: &TableFile| Rows::open_table(&table.path, &self.format, Role::Vertices);
        let edges =
            self.edges.iter().map(|it| self.open_links(it, Role::Edges)).collect::<Result<Vec<_>>>()?;
        let pairs =
            self.pairs.iter().map(|it| self.open_links(it, Role::Pairs)).collect::<Result<Vec<_>>>()?;
        let vertices = self.vertices.iter().map(open).collect::<Result<Vec<_>>>()?;
        let links = || edges.iter().chain(&pairs);
        let all = vertices.iter().chain(links().map(|(rows, _)| rows));
        require_somewhere(all, &self.ignored_columns, "--ignore-column")?;
        let mut ids = Ids::new(workspace)?;
        let mut columns = Columns::default();
        let Vertices { x, labelled, node_type } =
            self.read_vertices(workspace, vertices, &mut ids, &mut columns)?;
        links().try_for_each(|(rows, links)| links.check_header(rows, &ids))?;
        let featureless = x.is_none();
        let x = x.map_or_else(|| Array::zeros(workspace, "the vertices", ids.count().into()), Ok)?;
        let (y, masks) =
            labelled.map_or_else(|| no_labels(workspace, &x).map(|y| (y, [None, None, None])), Ok)?;
        let (ends, [edge_weight, edge_type, edge_attr]) =
            self.read_edges(workspace, edges, &ids, &mut columns)?;
        workspace.create(COLUMNS_FILE)?.write_all(&serde_json::to_vec(&columns)?)?;
        let untyped_labels = pairs.is_empty() && self.label_separator.is_none();
        let pairs = self.read_pairs(workspace, pairs, &ids)?;
        ids.finish()?;
        let source = Source::new(ends, x, y, masks);
        Ok(Source {
            edge_weight,
            edge_type,
            edge_attr,
            node_type,
            featureless,
            pairs,
            untyped_labels,
            ..source
        })
    }

    fn kinds(&self) -> impl Iterator<Item = &str> {
        self.vertices.iter().filter_map(|table| table.name.as_deref())
    }

    fn check_options(&self) -> Result<()> {
        if let Some(role) = self.format.header.iter().find(|role| self.format.no_header.contains(role)) {
            bad_input!("--header {role} contradicts --no-header {role}; drop one");
        }
        for TableFile { name, path } in &self.vertices {
            match name {
                None if self.vertices.len() > 1 => {
                    bad_input!(
                        "{0} is one of several tables of vertices; name its kind, as KIND={0}",
                        path.display()
                    )
                }
                Some(kind)
                    if kind.contains(':') || self.kinds().filter(|other| other == kind).count() > 1 =>
                {
                    bad_input!("{kind:?} cannot be a kind; give each table its own, without a colon")
                }
                Some(_) if self.kind_column.is_some() => {
                    bad_input!("the tables name their kinds; drop --kind-column")
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn read_vertices<'a>(
        &'a self,
        workspace: &Workspace,
        tables: Vec<Rows>,
        ids: &mut Ids<'a>,
        columns: &mut Columns,
    ) -> Result<Vertices> {
        require_somewhere(tables.iter(), &self.feature_columns, "--feature-column")?;
        let (mut blocks, mut splits, mut has_labels) = (Vec::new(), Vec::new(), false);
        let mut y = LabelColumns::new(workspace, self)?;
        let (mut kinds, mut kind_names) =
            (ArrayWriter::new(workspace)?, Coding::new(workspace, NODE_TYPES_FILE, self.similar_names));
        for (rows, file @ TableFile { name, path }) in tables.into_iter().zip(&self.vertices) {
            let id = rows.column_or(&self.id_column, "--id-column", 0)?;
            let kind =
                self.kind_column.as_ref().map(|name| rows.column(name, "--kind-column")).transpose()?;
            let mut named = self.label_columns.iter().chain([&self.split_column]);
            let is_labelled = self.pairs.is_empty() && named.any(|it| rows.has(it));
            if is_labelled && kind.is_some() {
                bad_input!(
                    "--kind-column is for a graph with --pairs, or without labels; drop it, or add --pairs"
                );
            }
            let split = is_labelled.then(|| rows.column(&self.split_column, "--split-column")).transpose()?;
            let labels =
                rows.all_columns(if is_labelled { &self.label_columns } else { &[] }, "--label-column")?;
            y.are_typed_as_text = labels.iter().any(|&at| rows.is_typed_as_text(at));
            let is_split = |at: usize| matches!(parse_split(Cell::Text(&rows.columns[at])), Ok(Some(_)));
            rows.check_header(whole_part(&rows.columns[id]).is_some() || split.is_some_and(is_split))?;
            ids.begin_table(file, rows.is_header_assumed().then(|| rows.columns[id].clone()));
            let taken = [&[id], kind.as_slice(), split.as_slice(), &labels[..]].concat();
            let features = match self.feature_columns[..] {
                [] => rows.other_columns(&taken, &self.ignored_columns),
                _ => those_present(&rows, &self.feature_columns, "--feature-column")?,
            };
            rows.check_room(workspace, rows.count().unwrap_or(0).min(MAX_VERTICES) + u64::from(ids.count()))?;
            let mut x = Features::new(workspace, &rows, features, kind.is_some())?;
            if self.feature_columns.is_empty() {
                x.watch_for_row_numbers(&rows);
            }
            // A table with no rows keeps its number too.
            name.as_deref().map(|name| kind_names.code(Cell::Text(name))).transpose()?;
            rows.for_each(workspace, |cells| {
                let split = split.map_or(Ok(None), |column| parse_split(cells[column]))?;
                ids.add(&cells[id].text(), split.is_some())?;
                workspace.room_beside(ids.count().into())?;
                if let Some(kind) = kind.map(|column| cells[column]).or(name.as_deref().map(Cell::Text)) {
                    kinds.extend(&[parse_type(kind, &mut kind_names)?])?;
                }
                x.push(cells)?;
                splits.push(split);
                y.push(&Vec::from_iter(labels.iter().map(|&at| cells[at])))
            })?;
            let block = x.finish(workspace, name.as_deref())?;
            if block.spans.is_empty() && name.is_none() && is_labelled {
                bad_input!("{} has no column of features; add one, even if it is all ones", path.display());
            }
            blocks.push(block);
            has_labels |= is_labelled;
        }
        kind_names.finish()?;
        columns.x = blocks.iter().flat_map(|block| block.spans.clone()).collect();
        let names = columns.x.iter().filter_map(|it| Some(qualified(it.owner.as_deref(), it.name.as_ref()?)));
        let feature_names: String = names.map(|name| format!("{name}\n")).collect();
        if !feature_names.is_empty() {
            let mut file = workspace.create(FEATURE_COLUMNS_FILE)?;
            file.write_all(feature_names.as_bytes()).and_then(|()| file.sync_all())?;
        }
        let place = |what: &str| place(&self.vertices, what);
        let mask = |split: u8| {
            let chosen: Vec<u8> = splits.iter().map(|&given| u8::from(given == Some(split))).collect();
            ArrayWriter::array_of(workspace, &place(&self.split_column), &chosen, 1).map(Some)
        };
        let labelled = || anyhow::Ok((y.finish(&place("labels"))?, [mask(0)?, mask(1)?, mask(2)?]));
        let has_kinds = !self.pairs.is_empty() && (self.kind_column.is_some() || self.kinds().count() > 0);
        Ok(Vertices {
            x: side_by_side(workspace, &place("features"), &blocks)?,
            labelled: has_labels.then(labelled).transpose()?,
            node_type: has_kinds.then(|| kinds.finish(&place("node_type"), 1)).transpose()?,
        })
    }

    fn open_links<'a>(
        &self,
        TableFile { name, path }: &'a TableFile,
        role: Role,
    ) -> Result<(Rows, LinkColumns<'a>)> {
        let rows = Rows::open_table(path, &self.format, role)?;
        let kinds = match Vec::from_iter(name.iter().flat_map(|name| name.split(':')))[..] {
            [] | [_] => [None, None],
            [source, _, target] => [Some(source), Some(target)],
            _ => bad_input!("{} has a name with a colon; write TYPE or KIND:TYPE:KIND", path.display()),
        };
        if let Some(unknown) =
            kinds.into_iter().flatten().find(|kind| self.kinds().all(|known| known != *kind))
        {
            bad_input!(
                "{} has ends of the unknown kind {unknown:?}; add a table of vertices as {unknown}=FILE",
                path.display()
            );
        }
        let ends = [
            rows.column_or(&self.source_column, "--source-column", 0)?,
            rows.column_or(&self.target_column, "--target-column", 1)?,
        ];
        let type_column = those_present(&rows, self.type_column.as_slice(), "--type-column")?.pop();
        let own_type = name.as_ref().map(|name| name.replace(':', "__"));
        let mut named = self
            .weight_column
            .iter()
            .chain(&self.type_column)
            .chain(&self.edge_feature_columns)
            .chain(&self.ignored_columns)
            .chain([&self.split_column]);
        let may_be_shifted = rows.is_unplaced(&self.source_column)
            && ends == [0, 1]
            && rows.has("2")
            && named.all(|name| name != "2");
        Ok((rows, LinkColumns { ends, kinds, type_column, own_type, may_be_shifted: may_be_shifted.into() }))
    }

    /// The edges' ends, and their weights, types and features.
    fn read_edges(
        &self,
        workspace: &Workspace,
        tables: Vec<(Rows, LinkColumns)>,
        ids: &Ids,
        columns: &mut Columns,
    ) -> Result<([Array; 2], [Option<Array>; 3])> {
        let all = || tables.iter().map(|(rows, _)| rows);
        require_somewhere(all(), self.weight_column.as_slice(), "--weight-column")?;
        require_somewhere(all(), &self.edge_feature_columns, "--edge-feature-column")?;
        // The column of types may be for the pairs alone, if the edges' tables have names.
        if self.pairs.is_empty() || self.edges.iter().all(|table| table.name.is_none()) {
            require_somewhere(all(), self.type_column.as_slice(), "--type-column")?;
        }
        let is_typed = are_typed(&tables)?;
        let (mut sources, mut targets) = (ArrayWriter::new(workspace)?, ArrayWriter::new(workspace)?);
        let (mut weights, mut types) = (ArrayWriter::new(workspace)?, ArrayWriter::new(workspace)?);
        let (mut type_names, mut blocks) =
            (Coding::new(workspace, EDGE_TYPES_FILE, self.similar_names), Vec::new());
        for (rows, links) in tables {
            let weight = those_present(&rows, self.weight_column.as_slice(), "--weight-column")?.pop();
            let features = those_present(&rows, &self.edge_feature_columns, "--edge-feature-column")?;
            links.warn_of_others(
                &rows,
                &[weight.as_slice(), &features].concat(),
                &self.ignored_columns,
                "the weight column or the type column, or as an edge feature,",
            );
            rows.check_room(workspace, ids.count().into())?;
            let mut attr = Features::new(workspace, &rows, features, false)?;
            links.number_own_type(&mut type_names)?;
            rows.for_each(workspace, |cells| {
                let [source, target] = links.ends_of(cells, ids)?;
                sources.extend(&[source]).and(targets.extend(&[target]))?;
                if self.weight_column.is_some() {
                    weights.extend(&[weight.map_or(Ok(1.0), |column| parse_weight(cells[column]))?])?;
                }
                links
                    .type_of(cells)
                    .map_or(Ok(()), |cell| types.extend(&[parse_type(cell, &mut type_names)?]))?;
                attr.push(cells)
            })?;
            blocks.push(attr.finish(workspace, links.own_type.as_deref())?);
        }
        columns.edge_attr = blocks.iter().flat_map(|block| block.spans.clone()).collect();
        type_names.finish()?;
        let place = |what: &str| place(&self.edges, what);
        Ok((
            [sources.finish(&place("sources"), 1)?, targets.finish(&place("targets"), 1)?],
            [
                self.weight_column.as_ref().map(|_| weights.finish(&place("weights"), 1)).transpose()?,
                is_typed.then(|| types.finish(&place("types"), 1)).transpose()?,
                side_by_side(workspace, &place("features"), &blocks)?,
            ],
        ))
    }

    fn read_pairs(
        &self,
        workspace: &Workspace,
        mut tables: Vec<(Rows, LinkColumns)>,
        ids: &Ids,
    ) -> Result<[Option<PairList>; 3]> {
        match &mut tables[..] {
            [] => return Ok([None, None, None]),
            // A question need not name the only type that there is.
            [(_, only)] => only.own_type = None,
            _ => {}
        }
        let is_typed = are_typed(&tables)?;
        // Heads, tails and types, for one split after another.
        let mut columns = (0..9).map(|_| ArrayWriter::<i64>::new(workspace)).collect::<Result<Vec<_>>>()?;
        let mut type_names = Coding::new(workspace, PAIR_TYPES_FILE, self.similar_names);
        for (rows, links) in tables {
            let split = rows.column(&self.split_column, "--split-column")?;
            links.warn_of_others(&rows, &[split], &self.ignored_columns, "the type column");
            rows.check_room(workspace, ids.count().into())?;
            links.number_own_type(&mut type_names)?;
            rows.for_each(workspace, |cells| {
                let Some(split) = parse_split(cells[split])? else {
                    bad_input!("a pair has no split; write train, val or test")
                };
                let [head, tail] = links.ends_of(cells, ids)?;
                let pair_type =
                    links.type_of(cells).map_or(Ok(0), |cell| parse_type(cell, &mut type_names))?;
                let mut fields =
                    columns[3 * usize::from(split)..].iter_mut().zip([head.into(), tail.into(), pair_type]);
                fields.try_for_each(|(column, field)| column.extend(&[field]))
            })?;
        }
        type_names.finish()?;
        let place = place(&self.pairs, "pairs");
        let arrays = columns.into_iter().map(|it| it.finish(&place, 1)).collect::<Result<Vec<_>>>()?;
        Ok([0, 3, 6].map(|at| {
            Some(PairList {
                ends: [at, at + 1].map(|at| arrays[at].clone()),
                types: is_typed.then(|| arrays[at + 2].clone()),
            })
        }))
    }
}

/// Where a table of edges or pairs has their ends and their type.
struct LinkColumns<'a> {
    ends: [usize; 2],
    kinds: [Option<&'a str>; 2],
    type_column: Option<usize>,
    own_type: Option<String>,
    /// Until the first row is read, whether the ends were only assumed to come first, before a column with no use.
    may_be_shifted: std::cell::Cell<bool>,
}

impl LinkColumns<'_> {
    fn ends_of(&self, cells: &[Cell], ids: &Ids) -> Result<[u32; 2]> {
        if self.may_be_shifted.take() && ids.find(self.kinds[1], &cells[2].text()).is_some() {
            bad_input!(
                "its third column names a vertex too; add --source-column 1 --target-column 2 if the first has row \
                 numbers, or --source-column 0 if it has the sources"
            );
        }
        let find = |end: usize| ids.end(self.kinds[end], &cells[self.ends[end]].text());
        Ok([find(0)?, find(1)?])
    }

    /// Refuses a header that names two vertices, as the first edge of a list without one does.
    fn check_header(&self, rows: &Rows, ids: &Ids) -> Result<()> {
        let names = self.ends.map(|at| rows.columns[at].as_str());
        let are_ids = names.iter().zip(self.kinds).all(|(name, kind)| ids.find(kind, name).is_some());
        // A graph of words may have these among its vertices.
        rows.check_header(are_ids && names != ["source", "target"])
    }

    fn type_of<'c>(&'c self, cells: &[Cell<'c>]) -> Option<Cell<'c>> {
        self.type_column.map(|column| cells[column]).or(self.own_type.as_deref().map(Cell::Text))
    }

    /// A table with no rows keeps its number too.
    fn number_own_type(&self, names: &mut Coding) -> Result<()> {
        let own = self.own_type.as_deref().filter(|_| self.type_column.is_none());
        own.map_or(Ok(()), |name| names.code(Cell::Text(name)).map(drop))
    }

    fn warn_of_others(&self, rows: &Rows, used: &[usize], ignored: &[String], uses: &str) {
        let others = rows.other_columns(&[&self.ends, self.type_column.as_slice(), used].concat(), ignored);
        let others = others.iter().map(|&at| rows.columns[at].as_str());
        warn_of_unused(&rows.path, others, &format!("name a column as {uses} to use it"));
    }
}

/// Whether the rows of some tables have types. It must be all of them or none.
fn are_typed(tables: &[(Rows, LinkColumns)]) -> Result<bool> {
    let has_types =
        |(_, links): &(Rows, LinkColumns)| links.type_column.is_some() || links.own_type.is_some();
    match tables.iter().find(|table| !has_types(table)) {
        Some((Rows { path, .. }, _)) if tables.iter().any(has_types) => {
            bad_input!("{0} has no types, and other tables do; name it, as TYPE={0}", path.display())
        }
        untyped => Ok(untyped.is_none()),
    }
}

/// Refuses a column that none of the tables has.
fn require_somewhere<'a>(
    tables: impl Iterator<Item = &'a Rows> + Clone,
    names: &[String],
    flag: &str,
) -> Result<()> {
    let mut absent = names.iter().filter(|name| tables.clone().all(|rows| !rows.has(name)));
    absent.try_for_each(|name| tables.clone().try_for_each(|rows| rows.column(name, flag).map(drop)))
}

/// The positions of those of the named columns that a table has.
fn those_present(rows: &Rows, names: &[String], flag: &str) -> Result<Vec<usize>> {
    names.iter().filter(|name| rows.has(name)).map(|name| rows.column(name, flag)).collect()
}

/// Names a part of some tables in messages.
fn place(tables: &[TableFile], what: &str) -> String {
    let paths = Vec::from_iter(tables.iter().map(|table| table.path.display().to_string()));
    format!("{} ({what})", paths.join(", "))
}

fn parse_weight(cell: Cell) -> Result<f32> {
    let Some(weight) = cell.number().map(|it| it as f32).filter(|it| it.is_finite()) else {
        bad_input!("the weight {:?} must be a finite number{}", cell.text(), cell.comma_advice())
    };
    Ok(weight)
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
    Ok(match cell.text().to_lowercase().as_str() {
        split if split == "nan" || cell.says_missing() => None,
        "train" => Some(0),
        "val" | "valid" | "validation" => Some(1),
        "test" => Some(2),
        _ => bad_input!("the split {:?} is unknown; write train, val, test or nothing", cell.text()),
    })
}
