//! Which names weights were made for.
//!
//! Import numbers ids, classes, kinds and types as they first appear, and weights know only those numbers. So an export
//! says what its numbers stood for, and a run starts from a parameter only if they stand for the same in its own dataset.
//! That dataset may have further names after those.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, Read};
use std::path::Path;

use anyhow::Result;
use safetensors::Dtype;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use stratum_graph::{
    CLASSES_FILE, COLUMNS_FILE, Columns, Dataset, EDGE_TYPES_FILE, FEATURE_COLUMNS_FILE, IDS_FILE,
    LABEL_COLUMNS_FILE, Meta, NODE_TYPES_FILE, PAIR_TYPES_FILE, Span,
};

use crate::formula::EdgeInput;
use crate::graph::Model;
use crate::links::Decoder;
use crate::ops::{Op, OpNode, Param};
use crate::tensor_file::{self, Tensor, TensorFile};

/// No dataset has more kinds or types than this, and few have more classes.
const MOST_NUMBERS: u64 = 1 << 16;

/// The dataset that some weights were trained on. An older run may not know all of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    fingerprint: Option<String>,
    vertices: Option<u64>,
    /// The SHA-256 of each of its files of names.
    names: Option<BTreeMap<String, String>>,
    /// That of the columns of its vertices' features and of its edges', where it names them. Their file says more.
    columns: Option<[Option<String>; 2]>,
}

/// What a dataset numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Numbered {
    /// Its vertices.
    Ids,
    /// Its classes, or its named labels.
    Classes,
    /// Its kinds of vertex.
    Kinds,
    /// Its types of edge.
    EdgeTypes,
    /// Its types of pair.
    PairTypes,
    /// The columns of its vertices' features.
    Features,
    /// Those of its edges' features.
    EdgeFeatures,
}

impl Numbered {
    /// All of those.
    pub const ALL: [Self; 7] = {
        use Numbered::*;
        [Ids, Classes, Kinds, EdgeTypes, PairTypes, Features, EdgeFeatures]
    };

    /// What a message calls them.
    pub fn what(self) -> &'static str {
        match self {
            Self::Ids => "ids of vertices",
            Self::Classes => "classes",
            Self::Kinds => "kinds of vertex",
            Self::EdgeTypes => "types of edge",
            Self::PairTypes => "types of pair",
            Self::Features => "columns of features",
            Self::EdgeFeatures => "columns of edge features",
        }
    }
}

impl Origin {
    /// That of a run's weights, from what it has on record.
    pub fn new(
        dataset: Option<&Meta>,
        names: Option<BTreeMap<String, String>>,
        columns: Option<&Columns>,
    ) -> Self {
        let (fingerprint, vertices) = dataset.map(|it| (it.fingerprint.clone(), it.vertices)).unzip();
        Self { fingerprint, vertices, names, columns: columns.map(digests) }
    }

    /// That of an export. Any other file has none, and an export of 0.2.0 or before says nothing.
    pub fn of_file(path: &Path) -> Result<Option<Self>> {
        let file = TensorFile::open(path)?;
        Ok(match &file.note {
            Some(note) => Some(serde_json::from_str(note)?),
            None => file.has_empty_metadata.then(Self::default),
        })
    }

    /// Whether it says what the names were.
    pub fn has_names(&self) -> bool {
        self.names.is_some()
    }

    /// The SHA-256 of one of its files of names, if it had that.
    pub fn digest(&self, file: &str) -> Option<&String> {
        self.names.as_ref()?.get(file)
    }

    /// Whether each number is known to stand in `dataset` for what it did. Numbers that the user chose are their own names.
    pub fn carries_over(&self, numbered: Numbered, dataset: &Dataset) -> Result<bool> {
        let (meta, ours) = (dataset.meta(), dataset.name_digests()?);
        if self.names.is_none() && self.fingerprint.as_ref() == Some(&meta.fingerprint) {
            return Ok(true);
        }
        let theirs = |file| self.digest(file);
        // The user orders columns, so they are compared only where both name them.
        let is_same = |file| theirs(file).zip(ours.get(file)).map(|(theirs, ours)| theirs == ours);
        let has_same_columns = |at: usize| {
            let Some(theirs) = &self.columns else { return Ok(is_same(COLUMNS_FILE).unwrap_or(true)) };
            let ours = digests(&dataset.columns()?);
            Ok(theirs[at].as_ref().zip(ours[at].as_ref()).is_none_or(|(theirs, ours)| theirs == ours))
        };
        let file = match numbered {
            Numbered::Features => {
                return is_same(FEATURE_COLUMNS_FILE).map_or_else(|| has_same_columns(0), Ok);
            }
            Numbered::EdgeFeatures => return has_same_columns(1),
            Numbered::Classes if is_same(LABEL_COLUMNS_FILE) == Some(false) => return Ok(false),
            Numbered::Ids => IDS_FILE,
            Numbered::Classes => CLASSES_FILE,
            Numbered::Kinds => NODE_TYPES_FILE,
            Numbered::EdgeTypes => EDGE_TYPES_FILE,
            Numbered::PairTypes => PAIR_TYPES_FILE,
        };
        if theirs(file) == ours.get(file) {
            return Ok(true);
        }
        let count = self.vertices.filter(|_| numbered == Numbered::Ids);
        let counted = (0..count.unwrap_or(MOST_NUMBERS)).map(|number| number.to_string().into_bytes());
        let lines: Box<dyn Iterator<Item = std::io::Result<Vec<u8>>>> = match dataset.names(file)? {
            Some(names) => Box::new(names.split(b'\n')),
            None => Box::new(counted.map(Ok)),
        };
        let (mut so_far, mut are_counted) = (Sha256::new(), true);
        for (line, number) in lines.zip(0..count.unwrap_or(u64::MAX)) {
            let line = line?;
            are_counted = are_counted && line == number.to_string().as_bytes();
            so_far.update(line);
            so_far.update(b"\n");
            let may_end = count.is_none_or(|count| number + 1 == count);
            if theirs(file).is_some_and(|it| may_end && *it == format!("{:x}", so_far.clone().finalize())) {
                return Ok(true);
            }
        }
        Ok(theirs(file).is_none() && are_counted)
    }
}

fn digests(columns: &Columns) -> [Option<String>; 2] {
    let digest =
        |spans: &Vec<Span>| Sha256::digest(serde_json::to_vec(spans).expect("plain data serialises"));
    [&columns.x, &columns.edge_attr].map(|it| (!it.is_empty()).then(|| format!("{:x}", digest(it))))
}

/// The bytes that an export would have without its origin, as it had up to 0.2.0. Any other file's are its own.
pub fn without_origin(path: &Path) -> std::io::Result<impl Read> {
    tensor_file::without_note(stratum_base::input::open_plain(path)?)
}

/// The `weights_sha256` of the epoch that was exported to `path`, whose shared parameters have those `aliases`.
pub fn exported_sha256(path: &Path, aliases: &BTreeMap<String, String>) -> Result<String> {
    let (file, mut hash) = (TensorFile::open(path)?, Sha256::new());
    let counts = |tensor: &Tensor| tensor.dtype == Dtype::F32 && !aliases.contains_key(&tensor.name);
    for index in (0..file.tensors.len()).filter(|&at| counts(&file.tensors[at])) {
        file.stream(index, &mut |piece| {
            hash.update(bytemuck::cast_slice(piece));
            Ok(())
        })?;
    }
    Ok(format!("{:x}", hash.finalize()))
}

/// A hash of a sample of each float32 tensor in a file, by name. Those that are all one number, as in any model, have none.
pub fn tensor_hashes(file: File) -> Result<BTreeMap<String, String>> {
    const PIECES: usize = 16;
    const PIECE_ENTRIES: usize = 256;
    let (file, mut hashes) = (TensorFile::over(Box::new(file))?, BTreeMap::new());
    for (index, tensor) in file.tensors.iter().enumerate().filter(|(_, it)| it.dtype == Dtype::F32) {
        let (entries, mut sample) = (tensor.shape.iter().product::<usize>(), Vec::new());
        for first in (0..entries).step_by(entries.div_ceil(PIECES).max(PIECE_ENTRIES)) {
            let mut piece = vec![0.0; PIECE_ENTRIES.min(entries - first)];
            file.read_from(index, first, &mut piece)?;
            sample.extend(piece);
        }
        if sample.iter().any(|&it| it != sample[0]) {
            hashes.insert(
                tensor.name.clone(),
                format!("{:016x}", crate::twice::digest(entries as u64, &sample)),
            );
        }
    }
    Ok(hashes)
}

impl Model {
    /// The parameters that would mean something else if a dataset numbered those things otherwise.
    pub fn bound_to(&self, numbered: Numbered) -> BTreeSet<Param> {
        let both = || [&self.nodes[..], &self.evaluation];
        let ops = || both().into_iter().flatten().flat_map(OpNode::with_inner).map(|node| &node.op);
        let after = |input: Op| both().into_iter().flat_map(move |nodes| first_readers(nodes, &input));
        // A number that chooses among weights may reach any of them.
        let all_if = |is_read: bool| (0..self.parameters.len()).filter(|_| is_read).map(Param).collect();
        match numbered {
            Numbered::Ids => after(Op::Random).chain(self.tables()).collect(),
            Numbered::Classes if self.decoder.is_some() => BTreeSet::new(),
            Numbered::Classes => {
                both().into_iter().flat_map(last_writers).chain(after(Op::KnownLabel)).collect()
            }
            Numbered::Features => after(Op::Features).collect(),
            Numbered::Kinds => all_if(ops().any(|op| *op == Op::Kind)),
            Numbered::EdgeTypes => all_if(ops().any(reads_types)),
            Numbered::EdgeFeatures => all_if(ops().any(|op| *op == Op::Edge(EdgeInput::Attr))),
            Numbered::PairTypes => match self.decoder {
                Some(Decoder::DistMult(rows)) => [rows].into(),
                _ if self.scorer.iter().any(|node| reads_types(&node.op)) => {
                    self.scorer_parameters().into_iter().collect()
                }
                _ => BTreeSet::new(),
            },
        }
    }
}

fn reads_types(op: &Op) -> bool {
    use EdgeInput::*;
    matches!(op, Op::TypeCounts | Op::Edge(Type | Table(_) | Transformed(_) | TargetByType(_)))
        || op.edges().is_some_and(|edges| edges.edge_type.is_some())
}

/// A matrix mixes its input's columns, and so has learned columns on its other side.
fn mixes(node: &OpNode) -> bool {
    matches!(node.op, Op::MatMul { .. })
}

/// The parameters that meet the columns of an `input`, up to the first matrix.
fn first_readers(nodes: &[OpNode], input: &Op) -> Vec<Param> {
    let (mut has_its_columns, mut found) = (Vec::new(), Vec::new());
    for node in nodes {
        let meets_them = node.op == *input || node.inputs.iter().any(|it| has_its_columns[it.0]);
        found.extend(node.parameters().filter(|_| meets_them));
        has_its_columns.push(meets_them && !mixes(node));
    }
    found
}

/// The parameters that make the columns of the output, from the last matrix on.
fn last_writers(nodes: &[OpNode]) -> Vec<Param> {
    let (mut reaches_them, mut found) = (vec![false; nodes.len()], Vec::new());
    for (at, node) in nodes.iter().enumerate().rev() {
        if reaches_them[at] || at + 1 == nodes.len() {
            found.extend(node.parameters());
            node.inputs.iter().for_each(|input| reaches_them[input.0] |= !mixes(node));
        }
    }
    found
}
