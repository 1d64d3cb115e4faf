//! A node-property dataset of the Open Graph Benchmark, as it is downloaded.
//!
//! `raw/` holds the graph, as gzipped CSV or (for the largest) as NumPy archives, and each folder in `split/`
//! lists the vertices of one way to split it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::Result;
use stratum_base::{bad_input, warn};

use super::batch::Batch;
use super::cell::Cell;
use super::npy::{Arrays, is_given};
use super::table::Table;
use super::{
    Array, ArrayWriter, Reverses, Source, ogb_kinds, require_matrix, split_edge_index, warn_of_unused,
};
use crate::workspace::Workspace;

const EDGES: &str = "raw/edge.csv.gz";
const ARCHIVE: &str = "raw/data.npz";
/// What is read of `raw/` with the edges in an archive, with them in a table, and with either.
const USED: [&[&str]; 3] = [
    &["data.npz", "node-label.npz"],
    &["edge.csv.gz", "node-feat.csv.gz", "node-label.csv.gz"],
    &["edge-feat.csv.gz", "edge_weight.csv.gz", "num-node-list.csv.gz", "num-edge-list.csv.gz"],
];

/// OGB's `add_inverse_edge`, which is in its package and not in the download. Each dataset is known by its folder's
/// name, or else by a file that tells it from the others.
const ADD_INVERSE_EDGE: [(&str, &str, bool); 4] = [
    ("ogbn_proteins", "split/species", true),
    ("ogbn_products", "split/sales_ranking", true),
    ("ogbn_arxiv", "raw/node_year.csv.gz", false),
    ("ogbn_papers100m", ARCHIVE, false),
];

pub(super) fn is_in(folder: &Path) -> bool {
    [EDGES, ARCHIVE, ogb_kinds::COUNTS].iter().any(|name| is_given(&folder.join(name)))
}

pub(super) fn open(workspace: &Workspace, folder: &Path, split: Option<&str>) -> Result<Source> {
    if ["csv.gz", "npz"].iter().any(|it| folder.join(format!("raw/graph-label.{it}")).exists()) {
        bad_input!(
            "{} labels whole graphs, and Stratum learns vertices and links; use an ogbn or ogbl dataset",
            folder.display()
        );
    }
    let split = find_split(folder, split)?;
    let has_lists = |it: &Path| it.join("train.csv.gz").exists();
    let has_lists =
        has_lists(&split) || std::fs::read_dir(&split)?.flatten().any(|kind| has_lists(&kind.path()));
    if let Some(file) = ["train.pt", "split_dict.pt"].iter().find(|it| split.join(it).exists()) {
        let (place, way) = (folder.display(), "import it in Python, with `Dataset.from_ogb`");
        if !has_lists {
            bad_input!("{place} keeps its split in {file}, one of torch's files; {way}");
        }
        warn(format_args!(
            "import reads the lists in {}, and not its {file}; for that, {way}",
            split.display()
        ));
    }
    if folder.join(ogb_kinds::COUNTS).exists() {
        return ogb_kinds::open(workspace, folder, &split);
    }
    let optional = |name: &str| {
        Some(folder.join(name))
            .filter(|path| is_given(path))
            .map(|path| read_matrix(workspace, &path))
            .transpose()
    };
    let (raw, used) =
        (folder.join("raw"), [USED[usize::from(!is_given(&folder.join(ARCHIVE)))], USED[2]].concat());
    let files = BTreeSet::from_iter(
        std::fs::read_dir(&raw)?.flatten().map(|it| it.file_name().display().to_string()),
    );
    let others = files.iter().map(String::as_str).filter(|name| !used.contains(name));
    warn_of_unused(&raw, others, &format!("it reads {}", used.join(", ")));
    let (ends, x, y) = if is_given(&folder.join(ARCHIVE)) {
        let (graph, labels) = (folder.join(ARCHIVE), folder.join("raw/node-label.npz"));
        let mut graph = Arrays::open(workspace, &graph)?;
        graph.warn_of_others(&["edge_index", "node_feat", "num_nodes_list", "num_edges_list"]);
        let ends = split_edge_index(&graph.get(workspace, "edge_index")?)?;
        let x = Some(require_matrix(graph.get(workspace, "node_feat")?)?);
        (ends, x, Arrays::open(workspace, &labels)?.get(workspace, "node_label")?)
    } else {
        let x = optional("raw/node-feat.csv.gz")?;
        let y = read_matrix(workspace, &folder.join("raw/node-label.csv.gz"))?;
        (read_edges(workspace, &folder.join(EDGES))?, x, y)
    };
    // The vertices of ogbn-proteins have no features, and its edges do.
    let (featureless, edge_attr) = (x.is_none(), optional("raw/edge-feat.csv.gz")?);
    let x = x.map_or_else(|| Array::zeros(workspace, "the vertices", y.shape[0]), Ok)?;
    check_count(workspace, &raw.join("num-node-list.csv.gz"), x.shape[0], &x.place)?;
    check_count(workspace, &raw.join("num-edge-list.csv.gz"), ends[0].shape[0], &ends[0].place)?;
    let mask = |name| {
        read_mask(workspace, &split.join(format!("{name}.csv.gz")), &(0..x.shape[0]), x.shape[0]).map(Some)
    };
    let masks = [mask("train")?, mask("valid")?, mask("test")?];
    let edge_weight = optional("raw/edge_weight.csv.gz")?;
    let is_settled = workspace.options.undirected || workspace.options.directed;
    let reverses = if is_settled { Reverses::None } else { loaders_reverses(folder)? };
    let plain = Source::new(ends, x, y, masks);
    Ok(Source { untyped_labels: true, featureless, edge_attr, edge_weight, reverses, ..plain })
}

/// Refuses a file at `place` that has another number of `rows` than the download lists for it, if it does.
pub(super) fn check_count(workspace: &Workspace, list: &Path, rows: u64, place: &str) -> Result<()> {
    if is_given(list) {
        let listed = ogb_kinds::read_words(workspace, list)?.concat().join(" and ");
        if listed.parse() != Ok(rows as f64) {
            bad_input!(
                "{place} has {rows} rows, and {} says {listed}; download the dataset again",
                list.display()
            );
        }
    }
    Ok(())
}

/// The edges that OGB's loader adds to those in the files.
fn loaders_reverses(folder: &Path) -> Result<Reverses> {
    let whole = folder.canonicalize()?;
    let own_name = whole.file_name().unwrap_or_default().to_string_lossy().to_lowercase().replace('-', "_");
    let by_name = ADD_INVERSE_EDGE.iter().find(|(name, ..)| *name == own_name);
    let known = by_name.or_else(|| ADD_INVERSE_EDGE.iter().find(|(_, file, _)| folder.join(file).exists()));
    if known.is_none() {
        warn(format_args!(
            "{} is none of OGB's own datasets, so its edges are taken as listed; say --undirected if it lists each \
             undirected edge once, and else --directed",
            folder.display()
        ));
    }
    Ok(if matches!(known, Some((.., true))) { Reverses::AllAndLoops } else { Reverses::None })
}

/// The folder of the split that is named, or of the only one.
fn find_split(folder: &Path, name: Option<&str>) -> Result<PathBuf> {
    let splits = folder.join("split");
    let entries =
        std::fs::read_dir(&splits).into_iter().flatten().flatten().filter(|entry| entry.path().is_dir());
    let mut names: Vec<String> =
        entries.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect();
    names.sort();
    match (name, &names[..]) {
        (Some(name), _) if names.iter().any(|known| known == name) => Ok(splits.join(name)),
        (None, [only]) => Ok(splits.join(only)),
        _ => bad_input!("{} holds the splits {names:?}; choose one with --split", splits.display()),
    }
}

/// Hands `consume` the values of a file without a header, some rows at a time. Returns how many a row has.
pub(super) fn scan<T: Send>(
    workspace: &Workspace,
    path: &Path,
    width: Option<usize>,
    parse: impl Fn(usize, Cell) -> Result<T> + Sync,
    consume: impl FnMut(Vec<T>) -> Result<()>,
) -> Result<usize> {
    let table = Table::open_matrix(workspace, path)?;
    let columns = Vec::from_iter(0..table.columns.len());
    if let Some(width) = width.filter(|&it| !columns.is_empty() && it != columns.len()) {
        bad_input!("{} needs {width} vertices in a row; download the dataset again", path.display());
    }
    let convert = |batch: Batch| {
        let mut values = Vec::with_capacity(batch.rows * columns.len());
        batch.for_each(|row| {
            columns.iter().try_for_each(|&at| parse(at, batch.cell(at, row)).map(|it| values.push(it)))
        })?;
        let bytes = size_of_val(&values[..]);
        Ok((values, bytes))
    };
    table.scan(workspace, &columns, 0, convert, consume)?;
    Ok(columns.len().max(1))
}

pub(super) fn read_matrix(workspace: &Workspace, path: &Path) -> Result<Array> {
    let parse = |_, cell: Cell| match cell.number() {
        Some(number) => Ok(number as f32),
        None => bad_input!("{:?} is not a number; download the dataset again", cell.text()),
    };
    let mut values = ArrayWriter::new(workspace)?;
    let width = scan(workspace, path, None, parse, |some| values.extend(&some))?;
    values.finish(&path.display().to_string(), width)
}

fn read_edges(workspace: &Workspace, path: &Path) -> Result<[Array; 2]> {
    let (mut sources, mut targets) = (ArrayWriter::new(workspace)?, ArrayWriter::new(workspace)?);
    scan(
        workspace,
        path,
        Some(2),
        |_, cell| parse_vertex(cell),
        |ends| ends.chunks(2).try_for_each(|edge| sources.extend(&edge[..1]).and(targets.extend(&edge[1..]))),
    )?;
    let place = path.display().to_string();
    Ok([sources.finish(&place, 1)?, targets.finish(&place, 1)?])
}

/// A mask over all `vertices`, from a list of numbers `among` some of them.
pub(super) fn read_mask(
    workspace: &Workspace,
    path: &Path,
    among: &Range<u64>,
    vertices: u64,
) -> Result<Array> {
    let mut mask = vec![0u8; vertices as usize];
    scan(
        workspace,
        path,
        Some(1),
        |_, cell| vertex_among(cell, among),
        |chosen| {
            chosen.into_iter().for_each(|vertex| mask[vertex as usize] = 1);
            Ok(())
        },
    )?;
    ArrayWriter::array_of(workspace, &path.display().to_string(), &mask, 1)
}

/// The vertex that has a cell's number among some.
pub(super) fn vertex_among(cell: Cell, vertices: &Range<u64>) -> Result<u32> {
    let (vertex, count) = (u64::from(parse_vertex(cell)?), vertices.end - vertices.start);
    if vertex >= count {
        bad_input!("vertex {vertex} is out of range: there are {count}; download the dataset again");
    }
    Ok((vertices.start + vertex) as u32)
}

fn parse_vertex(cell: Cell) -> Result<u32> {
    let Ok(vertex) = cell.text().parse() else {
        bad_input!("{:?} is not a vertex's number; download the dataset again", cell.text())
    };
    Ok(vertex)
}
