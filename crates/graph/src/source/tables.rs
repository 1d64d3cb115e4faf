//! Tables of vertices, of edges and of pairs, joined by the user's own ids.
//!
//! The ids are written to the dataset as they are read. Memory holds only a hash of each. A table may be given a name,
//! which is the kind of its vertices or the type of its edges. The result is that of the same `HeteroData`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use stratum_base::input::is_special;
use stratum_base::{BadInput, bad_input};

use super::edges::read_edges;
use super::ids::Ids;
use super::links::{Links, read_pairs};
use super::parts::Part;
use super::table::Table;
use super::vertices::Vertices;
use super::{DrawnSplit, OpenStorage, Role, SimilarNames, Source, TextFormat};
use crate::import::SourceState;
use crate::names::{COLUMNS_FILE, Columns};
use crate::workspace::Workspace;

/// What to do with an edge or a pair whose end is in no table of vertices. By default it is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnknownEnds {
    /// The end becomes a vertex, with zeros for features and no label.
    Add,
    /// The row is left out.
    Skip,
}

/// A table of Parquet or text.
#[derive(Clone, Debug)]
pub struct TableFile {
    /// The kind of its vertices, which are then called `kind:id`. For edges or pairs it is their type, or
    /// `kind:type:kind` if their ends are ids of those kinds.
    pub name: Option<String>,
    /// A file, a folder of parts or a pattern, or the URL of any of those.
    pub path: PathBuf,
}

/// Some tables, and which of their columns mean what. A column that is named must be in at least one table.
#[derive(Clone, Debug)]
pub struct Tables {
    /// The tables with a row for each vertex: the parts of one, or one for each kind. If there is none, the ends of
    /// edges and pairs are the vertices.
    pub vertices: Vec<TableFile>,
    /// The vertices' column of unique ids.
    pub id_column: String,
    /// Their label: one column of names or numbers, or several columns or a list of numbers. A pair's label says
    /// whether it is true.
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
    /// What to do with an end that is no vertex.
    pub unknown_ends: Option<UnknownEnds>,
    /// The split, if no column has it. A table that is both edges and pairs keeps no edge that is held out.
    pub drawn_split: Option<DrawnSplit>,
    /// Reaches the tables that have URLs.
    pub open_storage: Option<OpenStorage>,
}

impl Tables {
    pub(crate) fn open(&self, workspace: &Workspace) -> Result<Source> {
        self.check_options()?;
        // Every header is looked at first, so that a wrong name costs no time.
        let open = |file, role| Links::open(workspace, self, file, role);
        let mut edges = self.edges.iter().map(|it| open(it, Role::Edges)).collect::<Result<Vec<_>>>()?;
        let mut pairs = self.pairs.iter().map(|it| open(it, Role::Pairs)).collect::<Result<Vec<_>>>()?;
        Links::find_labels(self, &mut edges, &mut pairs)?;
        let open = |files: &[TableFile]| {
            Table::open(workspace, self, &Vec::from_iter(files.iter().map(|it| &*it.path)), Role::Vertices)
        };
        let by_kind = || self.vertices.chunk_by(|a, b| a.name == b.name);
        let listed = by_kind().map(open).collect::<Result<Vec<_>>>()?;
        let links = || edges.iter().chain(&pairs);
        require_somewhere(
            listed.iter().chain(links().map(|it| &it.table)),
            &self.ignored_columns,
            "--ignore-column",
        )?;
        require_somewhere(listed.iter(), &self.feature_columns, "--feature-column")?;

        let is_drawn = self.drawn_split.is_some() && !pairs.is_empty();
        if is_drawn || self.format.quotes.is_some_and(|it| it.are_escaped()) {
            workspace.differs_since(1)?;
        }
        let (mut ids, mut vertices) = (Ids::new(workspace, is_drawn)?, Vertices::new(workspace, self)?);
        for (table, files) in listed.iter().zip(by_kind()) {
            vertices.read(table, files[0].name.as_deref(), &mut ids)?;
        }
        let kinds_of_ends = || links().flat_map(|it| it.kinds).flatten();
        kinds_of_ends().for_each(|kind| ids.allow_kind(Some(kind)));
        if listed.is_empty() && kinds_of_ends().count() == 0 {
            ids.allow_kind(None);
        }
        links().try_for_each(|it| it.check_header(&ids))?;
        let mut columns = Columns::default();
        let (ends, [edge_weight, edge_type, edge_attr]) =
            read_edges(workspace, self, &edges, &mut ids, &mut columns)?;
        let lists = read_pairs(workspace, self, &mut pairs, &mut ids)?;
        if ids.count() == 0 {
            bad_input!("the tables give no vertex; write them again with their rows");
        }
        // By now there may be more vertices for a header to name.
        edges.iter().chain(&pairs).try_for_each(|it| it.check_header(&ids))?;
        let source = vertices.finish(&ids, ends, &mut columns)?;
        workspace.create(COLUMNS_FILE)?.write_all(&serde_json::to_vec(&columns)?)?;
        ids.finish(workspace)?;
        Ok(Source { edge_weight, edge_type, edge_attr, pairs: lists, is_drawn, ..source })
    }

    /// Says how all parts are now, so that it changes whenever one does. There is none if a table is a pipe.
    pub(crate) fn stamp(&self) -> Result<Option<SourceState>> {
        let mut state = SourceState::new(&Self { open_storage: None, ..self.clone() });
        for TableFile { path, .. } in self.vertices.iter().chain(&self.edges).chain(&self.pairs) {
            let parts = Part::list(path, self.open_storage)?;
            if parts.iter().any(|it| is_special(&it.path)) {
                return Ok(None);
            }
            parts.iter().filter(|it| it.is_plain_file()).for_each(|it| state.watch_mapped_writes(&it.path));
            state.versions.insert(path.clone(), Part::version_of_all(&parts));
        }
        Ok(Some(state))
    }

    /// Whether an end that is no vertex becomes one.
    pub(super) fn adds_ends(&self) -> bool {
        self.vertices.is_empty() || self.unknown_ends == Some(UnknownEnds::Add)
    }

    /// Where a table of labelled vertices or of pairs has their split, unless that is drawn.
    pub(super) fn split_column_of(&self, table: &Table) -> Result<Option<usize>> {
        let name = &self.split_column;
        let Some(flag) = self.drawn_split.map(|it| it.flag()) else {
            let advise =
                |error| BadInput(format!("{error}. If it has no split, add --draw-split 0.8,0.1,0.1"));
            return Ok(Some(table.column(name, "--split-column").map_err(advise)?));
        };
        if table.has(name) && !self.ignored_columns.contains(name) {
            bad_input!("{} has a split; drop {flag}, or add --ignore-column {name}", table.path.display());
        }
        Ok(None)
    }

    pub(super) fn kinds(&self) -> impl Iterator<Item = &str> {
        self.vertices.iter().filter_map(|table| table.name.as_deref())
    }

    fn check_options(&self) -> Result<()> {
        if let Some(role) = self.format.header.iter().find(|role| self.format.no_header.contains(role)) {
            bad_input!("--header {role} contradicts --no-header {role}; drop one");
        }
        for TableFile { name, path } in &self.vertices {
            match name {
                None if self.kinds().count() > 0 => {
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
}

/// Refuses a column that none of the tables has.
pub(super) fn require_somewhere<'a>(
    tables: impl Iterator<Item = &'a Table> + Clone,
    names: &[String],
    flag: &str,
) -> Result<()> {
    let mut absent = names.iter().filter(|name| tables.clone().all(|table| !table.has(name)));
    absent.try_for_each(|name| tables.clone().try_for_each(|table| table.column(name, flag).map(drop)))
}

/// The positions of those of the named columns that a table has.
pub(super) fn those_present(table: &Table, names: &[String], flag: &str) -> Result<Vec<usize>> {
    names.iter().filter(|name| table.has(name)).map(|name| table.column(name, flag)).collect()
}

/// Names a part of some tables in messages.
pub(super) fn place(tables: &[TableFile], what: &str) -> String {
    let paths = Vec::from_iter(tables.iter().map(|table| table.path.display().to_string()));
    format!("{} ({what})", paths.join(", "))
}
