//! What a dataset's numbers stand for: the files that name its vertices, classes, kinds, types and columns.
//!
//! The fingerprint leaves them out, since no weight depends on them. A list has the SHA-256 of each instead, so
//! that a file which is missing, damaged or another dataset's is never taken for "no names".

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use stratum_base::{BadInput, bad_input};

use crate::Dataset;

// These have one name a line.
/// The vertices' ids.
pub const IDS_FILE: &str = "ids.txt";
/// A table's columns of features. One that holds lists is named once.
pub const FEATURE_COLUMNS_FILE: &str = "feature_columns.txt";
/// The types of pair.
pub const PAIR_TYPES_FILE: &str = "pair_types.txt";
/// The kinds of vertex.
pub const NODE_TYPES_FILE: &str = "node_types.txt";
/// The classes.
pub const CLASSES_FILE: &str = "classes.txt";
/// The types of edge.
pub const EDGE_TYPES_FILE: &str = "edge_types.txt";
/// The [`Columns`], as JSON.
pub const COLUMNS_FILE: &str = "columns.json";

/// All of those. A dataset may have any of them.
pub const NAME_FILES: [&str; 7] = [
    IDS_FILE,
    FEATURE_COLUMNS_FILE,
    PAIR_TYPES_FILE,
    NODE_TYPES_FILE,
    CLASSES_FILE,
    EDGE_TYPES_FILE,
    COLUMNS_FILE,
];

/// Says which of them a dataset was made with.
pub const NAME_LIST_FILE: &str = "names.json";

#[derive(Serialize, Deserialize)]
pub(crate) struct NameList {
    pub fingerprint: String,
    /// By the name of the file.
    pub sha256: BTreeMap<String, String>,
}

/// Where the features of vertices and of edges came from, from left to right.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Columns {
    /// Those of vertices.
    pub x: Vec<Span>,
    /// Those of edges.
    pub edge_attr: Vec<Span>,
}

/// Some neighbouring features.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The kind of vertex or type of edge that has them, unless all do.
    pub owner: Option<String>,
    /// Their column, if they came from a table.
    pub name: Option<String>,
    /// How many they are.
    pub width: usize,
}

impl Span {
    /// Whether no feature has one owner or name here, and another there.
    pub fn agree(ours: &[Self], theirs: &[Self]) -> bool {
        fn each(spans: &[Span]) -> impl Iterator<Item = &Span> {
            spans.iter().flat_map(|span| std::iter::repeat_n(span, span.width.min(crate::meta::MAX_WIDTH)))
        }
        let fit = |a: &Option<String>, b: &Option<String>| a.is_none() || b.is_none() || a == b;
        each(ours).zip(each(theirs)).all(|(a, b)| fit(&a.owner, &b.owner) && fit(&a.name, &b.name))
    }
}

impl std::fmt::Display for Span {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let name = Vec::from_iter(self.owner.iter().chain(&self.name).map(String::as_str)).join(":");
        if self.width == 1 { write!(f, "{name}") } else { write!(f, "{name} ({} wide)", self.width) }
    }
}

/// Reads a file from its start by position, so that any number of readers can share it.
pub(crate) struct FromStart<'a>(&'a File, u64);

impl<'a> FromStart<'a> {
    pub fn new(file: &'a File) -> Self {
        Self(file, 0)
    }
}

impl Read for FromStart<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(into, self.1).inspect(|&count| self.1 += count as u64)
    }
}

pub(crate) fn digest(file: &File) -> io::Result<String> {
    let mut hasher = Sha256::new();
    io::copy(&mut FromStart::new(file), &mut hasher)?;
    Ok(format!("{:x}", hasher.finalize()))
}

impl Dataset {
    fn lacks(&self, name: &str) -> BadInput {
        BadInput(format!(
            "the {name} that belongs to the dataset at {} is missing or has changed; import or copy it again",
            self.folder().display()
        ))
    }

    fn name_list(&self) -> Result<Option<NameList>, BadInput> {
        let read = |file| serde_json::from_reader(BufReader::new(FromStart::new(file))).ok();
        let list: Option<NameList> = self.name_files.get(NAME_LIST_FILE).and_then(read);
        let list = list.filter(|list| {
            list.fingerprint == self.meta().fingerprint
                && list.sha256.keys().all(|it| NAME_FILES.contains(&it.as_str()))
        });
        self.lists_names.then(|| list.ok_or_else(|| self.lacks(NAME_LIST_FILE))).transpose()
    }

    /// Which of the [`NAME_FILES`] the dataset was made with. An older dataset does not say.
    pub fn listed_names(&self) -> Result<Option<Vec<String>>> {
        Ok(self.name_list()?.map(|list| list.sha256.into_keys().collect()))
    }

    /// One of the [`NAME_FILES`], checked, if the dataset has such names.
    pub fn names(&self, name: &str) -> Result<Option<impl BufRead + use<'_>>> {
        let file = self.name_files.get(name);
        if let Some(expected) = self.name_list()?.and_then(|mut list| list.sha256.remove(name))
            && file.and_then(|file| digest(file).ok()) != Some(expected)
        {
            return Err(self.lacks(name).into());
        }
        Ok(file.map(|file| BufReader::new(FromStart::new(file))))
    }

    /// Visits the lines of such a file, with their numbers. Returns whether there is one.
    pub fn each_name(&self, name: &str, mut visit: impl FnMut(u32, String)) -> Result<bool> {
        let Some(names) = self.names(name)? else { return Ok(false) };
        for (line, number) in names.split(b'\n').zip(0..) {
            visit(number, String::from_utf8_lossy(&line?).into_owned());
        }
        Ok(true)
    }

    /// Where its features came from, as far as it says.
    pub fn columns(&self) -> Result<Columns> {
        match self.names(COLUMNS_FILE)?.map(serde_json::from_reader).transpose() {
            Ok(columns) => Ok(columns.unwrap_or_default()),
            Err(error) => bad_input!("{} is damaged: {error}", self.folder().join(COLUMNS_FILE).display()),
        }
    }
}
