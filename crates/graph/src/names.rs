//! What a dataset's numbers stand for: the files that name its vertices, classes, kinds, types and columns.
//!
//! The fingerprint leaves them out, since no weight depends on them. A list has the SHA-256 of each instead, so
//! that a file which is missing, damaged or another dataset's is never taken for "no names".
//!
//! The list also has the dataset's *seal*: a SHA-256 of the fingerprint and of all that this leaves out. So the same
//! graph has one fingerprint under any names, and the seal stands for one whole dataset.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use stratum_base::{BadInput, bad_input};

use crate::fingerprint::forged;
use crate::{Dataset, Meta};

// These have one name a line.
/// The vertices' ids.
pub const IDS_FILE: &str = "ids.txt";
/// A table's columns of features. One that holds lists is named once.
pub const FEATURE_COLUMNS_FILE: &str = "feature_columns.txt";
/// Its columns of labels, if there are several.
pub const LABEL_COLUMNS_FILE: &str = "label_columns.txt";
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
/// Its [`Ancestor`](crate::Ancestor)s, as JSON.
pub const LIKE_FILE: &str = "like.json";

/// All of those. A dataset may have any of them.
pub const NAME_FILES: [&str; 9] = [
    IDS_FILE,
    FEATURE_COLUMNS_FILE,
    LABEL_COLUMNS_FILE,
    PAIR_TYPES_FILE,
    NODE_TYPES_FILE,
    CLASSES_FILE,
    EDGE_TYPES_FILE,
    COLUMNS_FILE,
    LIKE_FILE,
];

/// Says which of them a dataset was made with.
pub const NAME_LIST_FILE: &str = "names.json";

#[derive(Serialize, Deserialize)]
pub(crate) struct NameList {
    pub fingerprint: String,
    /// By the name of the file.
    pub sha256: BTreeMap<String, String>,
    /// An older dataset has none.
    pub seal: Option<String>,
}

pub(crate) fn seal(meta: &Meta, sha256: &BTreeMap<String, String>) -> String {
    let covered = (&meta.fingerprint, &meta.pairs, meta.preparation, sha256);
    format!("{:x}", Sha256::digest(serde_json::to_vec(&covered).expect("plain data serialises")))
}

/// Where the features of vertices and of edges came from, from left to right.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Columns {
    /// Those of vertices.
    pub x: Vec<Span>,
    /// Those of edges.
    pub edge_attr: Vec<Span>,
    /// The types of edge that the source gave weights. The others got ones. It is only said if some type has all ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weighted: Option<Vec<String>>,
    /// The kinds of vertex that had a `node_id` which does not count their rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub renumbered: Vec<String>,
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

/// Fails at its end if the file has been written to since it was checked.
struct Checked<'a> {
    file: FromStart<'a>,
    so_far: Sha256,
    expected: &'a String,
}

impl Read for Checked<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read(into)?;
        self.so_far.update(&into[..count]);
        if count == 0 && !into.is_empty() && format!("{:x}", self.so_far.clone().finalize()) != *self.expected
        {
            return Err(io::Error::other("the dataset's names have changed while they were being read"));
        }
        Ok(count)
    }
}

pub(crate) fn digest(file: &File) -> io::Result<String> {
    let mut hasher = Sha256::new();
    io::copy(&mut FromStart::new(file), &mut hasher)?;
    Ok(format!("{:x}", hasher.finalize()))
}

impl Dataset {
    pub(crate) fn lacks(&self, name: &str) -> BadInput {
        BadInput(format!(
            "the {name} that belongs to the dataset at {} is missing or has changed; import or copy it again",
            self.folder().display()
        ))
    }

    fn name_list(&self) -> Result<Option<NameList>, BadInput> {
        let read = |file| serde_json::from_reader(BufReader::new(FromStart::new(file))).ok();
        let list: Option<NameList> = self.whole_files.get(NAME_LIST_FILE).and_then(read);
        let list = list.filter(|list| {
            list.fingerprint == self.meta().fingerprint
                && list.sha256.keys().all(|it| NAME_FILES.contains(&it.as_str()))
        });
        match list {
            Some(NameList { seal: Some(said), sha256, .. }) if said != seal(self.meta(), &sha256) => {
                Err(forged(self.folder().display()))
            }
            None | Some(NameList { seal: None, .. }) if self.needs_seal => Err(self.lacks(NAME_LIST_FILE)),
            None if self.lists_names => Err(self.lacks(NAME_LIST_FILE)),
            _ => Ok(list),
        }
    }

    /// Refuses a dataset whose seal is lost, wrong, or not the one that a job has `pinned`. Its place is called `location`.
    /// Each job begins with this, so it also warns of what an earlier import has sealed wrongly.
    ///
    /// Whoever may write to a dataset can give it a new seal, so only one that is kept elsewhere stops a forger.
    pub fn check_seal(&self, pinned: Option<&str>, location: &str) -> Result<()> {
        self.name_list()?;
        self.warn_if_outdated(location);
        let Some(pinned) = pinned else { return Ok(()) };
        let found = seal(self.meta(), self.name_digests()?);
        if !found.eq_ignore_ascii_case(pinned) {
            bad_input!(
                "the dataset at {location} has the seal {found}, and `dataset_seal` is {pinned}; import or copy the \
                 dataset again, or change `dataset_seal` if this one is meant"
            );
        }
        Ok(())
    }

    /// Which of the [`NAME_FILES`] the dataset was made with. An older dataset does not say.
    pub fn listed_names(&self) -> Result<Option<Vec<String>>> {
        Ok(self.name_list()?.map(|list| list.sha256.into_keys().collect()))
    }

    /// The SHA-256 of each of the [`NAME_FILES`] that it has. They are held to the first answer from then on.
    pub fn name_digests(&self) -> Result<&BTreeMap<String, String>> {
        if let Some(digests) = self.name_digests.get() {
            return Ok(digests);
        }
        let list = self.name_list()?;
        // A seal also stands for there being no other names.
        let is_sealed = list.as_ref().is_some_and(|it| it.seal.is_some());
        let mut digests = list.map(|it| it.sha256).unwrap_or_default();
        for (&name, file) in
            self.whole_files.iter().filter(|(name, _)| !is_sealed && NAME_FILES.contains(name))
        {
            if !digests.contains_key(name) {
                digests.insert(name.into(), digest(file).map_err(|_| self.lacks(name))?);
            }
        }
        Ok(self.name_digests.get_or_init(|| digests))
    }

    /// One of the [`NAME_FILES`], checked, if the dataset has such names.
    pub fn names(&self, name: &str) -> Result<Option<impl BufRead + use<'_>>> {
        let (file, expected) = (self.whole_files.get(name), self.name_digests()?.get(name));
        if file.and_then(|file| digest(file).ok()).as_ref() != expected {
            return Err(self.lacks(name).into());
        }
        let checked =
            |(file, expected)| Checked { file: FromStart::new(file), so_far: Sha256::new(), expected };
        Ok(file.zip(expected).map(checked).map(BufReader::new))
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
