//! An OGB folder with several kinds of vertex, such as ogbn-mag. It gives the dataset that its `HeteroData` gives.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use stratum_base::bad_input;

use super::features::{Block, side_by_side};
use super::npy::is_given;
use super::ogb::{check_count, read_mask, read_matrix, scan, vertex_among};
use super::parts::Part;
use super::{Array, ArrayWriter, Source, warn_of_unused};
use crate::meta::MAX_VERTICES;
use crate::names::{COLUMNS_FILE, Columns, EDGE_TYPES_FILE, IDS_FILE, NODE_TYPES_FILE, Span};
use crate::workspace::Workspace;

pub(super) const COUNTS: &str = "raw/num-node-dict.csv.gz";
/// The files that are read, and those that say nothing new.
const USED: [&str; 8] = [
    "num-node-dict",
    "triplet-type-list",
    "edge",
    "node-feat",
    "node-label",
    "num-edge-list",
    "edge_reltype",
    "nodetype-has-label",
];

pub(super) fn open(workspace: &Workspace, folder: &Path, split: &Path) -> Result<Source> {
    let (raw, kinds) = (folder.join("raw"), read_kinds(workspace, &folder.join(COUNTS))?);
    let files = Part::list(&raw, None)?;
    let names = files.iter().filter_map(|it| it.path.file_name()?.to_str());
    let others = names.filter(|it| !USED.contains(&it.trim_end_matches(".csv.gz")));
    warn_of_unused(&raw, others, "it reads edge, node-feat and node-label");
    let of_kind = |what: &str, (kind, vertices): (&String, &Range<u64>)| {
        let path = raw.join(format!("{what}/{kind}/{what}.csv.gz"));
        let matrix = is_given(&path).then(|| read_matrix(workspace, &path)).transpose()?;
        if matrix.as_ref().is_some_and(|it| it.shape[0] != vertices.end - vertices.start) {
            bad_input!("{} needs a row for each {kind}; download the dataset again", path.display());
        }
        anyhow::Ok(matrix)
    };
    let (mut blocks, mut labelled) = (Vec::new(), Vec::new());
    for kind @ (name, vertices) in &kinds {
        let values = of_kind("node-feat", kind)?;
        let span = |it: &Array| Span { owner: Some(name.clone()), name: None, width: it.width() as usize };
        blocks.push(Block {
            rows: vertices.end - vertices.start,
            spans: values.iter().map(span).collect(),
            values,
        });
        labelled.extend(of_kind("node-label", kind)?.map(|labels| (name, vertices, labels)));
    }
    let [(kind, vertices, labels)] = &labelled[..] else {
        bad_input!("{} needs node-label for one kind of vertex; import its HeteroData instead", raw.display())
    };
    let total = blocks.iter().map(|it| it.rows).sum();
    let own = Block { values: Some(labels.clone()), ..Block::blank(labels.shape[0]) };
    let y =
        side_by_side(&labels.place, &[Block::blank(vertices.start), own, Block::blank(total - vertices.end)]);
    let mask =
        |name| read_mask(workspace, &split.join(format!("{kind}/{name}.csv.gz")), vertices, total).map(Some);
    let masks = [mask("train")?, mask("valid")?, mask("test")?];
    let x = side_by_side("node-feat", &blocks);
    let featureless = x.is_none();
    let x = x.map_or_else(|| Array::zeros(workspace, "the vertices", total), Ok)?;
    let (ends, types) = read_edges(workspace, &raw, &kinds)?;

    write_names(workspace, NODE_TYPES_FILE, kinds.keys().cloned())?;
    let ids =
        kinds.iter().flat_map(|(kind, it)| (0..it.end - it.start).map(move |id| format!("{kind}:{id}")));
    write_names(workspace, IDS_FILE, ids)?;
    let columns = Columns { x: blocks.into_iter().flat_map(|it| it.spans).collect(), ..Columns::default() };
    workspace.create(COLUMNS_FILE)?.write_all(&serde_json::to_vec(&columns)?)?;
    let mut node_type = ArrayWriter::new(workspace)?;
    for (number, vertices) in (0u32..).zip(kinds.values()) {
        vertices.clone().try_for_each(|_| node_type.extend(&[number]))?;
    }
    let node_type = Some(node_type.finish("node_type", 1)?);
    let plain = Source::new(ends, x, y.expect("labels have a width"), masks);
    Ok(Source { untyped_labels: true, featureless, node_type, edge_type: Some(types), ..plain })
}

/// Each kind's vertices. OGB's loader sorts the kinds by name.
fn read_kinds(workspace: &Workspace, path: &Path) -> Result<BTreeMap<String, Range<u64>>> {
    let (rows, mut end) = (read_words(workspace, path)?, 0);
    let counts = match &rows[..] {
        [names, counts] => {
            names.iter().zip(counts).map(|(name, count)| Some((name, count.parse().ok()?))).collect()
        }
        _ => None::<BTreeMap<_, u32>>,
    };
    let Some(counts) =
        counts.filter(|it| it.values().map(|&count| u64::from(count)).sum::<u64>() <= MAX_VERTICES)
    else {
        bad_input!(
            "{} needs a row of kinds and a row of their sizes; download the dataset again",
            path.display()
        )
    };
    let next = |(name, count): (&String, u32)| {
        end += u64::from(count);
        (name.clone(), end - u64::from(count)..end)
    };
    Ok(counts.into_iter().map(next).collect())
}

/// The edges' ends, and their types.
fn read_edges(
    workspace: &Workspace,
    raw: &Path,
    kinds: &BTreeMap<String, Range<u64>>,
) -> Result<([Array; 2], Array)> {
    let list = raw.join("triplet-type-list.csv.gz");
    let relations = read_words(workspace, &list)?;
    let mut columns =
        [ArrayWriter::new(workspace)?, ArrayWriter::new(workspace)?, ArrayWriter::new(workspace)?];
    for (number, relation) in (0u32..).zip(&relations) {
        let [Some(sources), _, Some(targets)] = Vec::from_iter(relation.iter().map(|it| kinds.get(it)))[..]
        else {
            bad_input!(
                "{} has {relation:?}, which links no two kinds; download the dataset again",
                list.display()
            )
        };
        let path = raw.join(format!("relations/{}/edge.csv.gz", relation.join("___")));
        let mut rows = 0;
        scan(
            workspace,
            &path,
            Some(2),
            |end, cell| vertex_among(cell, [sources, targets][end]),
            |ends| {
                rows += ends.len() as u64 / 2;
                let mut fields =
                    ends.chunks(2).flat_map(|edge| [edge[0], edge[1], number].into_iter().enumerate());
                fields.try_for_each(|(at, field)| columns[at].extend(&[field]))
            },
        )?;
        check_count(
            workspace,
            &path.with_file_name("num-edge-list.csv.gz"),
            rows,
            &path.display().to_string(),
        )?;
    }
    write_names(workspace, EDGE_TYPES_FILE, relations.iter().map(|it| it.join("__")))?;
    let [sources, targets, types] =
        columns.map(|it| it.finish(&raw.join("relations").display().to_string(), 1));
    Ok(([sources?, targets?], types?))
}

pub(super) fn read_words(workspace: &Workspace, path: &Path) -> Result<Vec<Vec<String>>> {
    let mut words = Vec::new();
    let width = scan(
        workspace,
        path,
        None,
        |_, cell| Ok(cell.text().into_owned()),
        |some| {
            words.extend(some);
            Ok(())
        },
    )?;
    Ok(words.chunks(width).map(Vec::from).collect())
}

fn write_names(workspace: &Workspace, name: &str, mut names: impl Iterator<Item = String>) -> Result<()> {
    let mut file = BufWriter::new(workspace.create(name)?);
    Ok(names.try_for_each(|name| writeln!(file, "{name}")).and_then(|()| file.flush())?)
}
