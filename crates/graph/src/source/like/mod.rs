//! `--like`: a source's vertices, classes, kinds and types take the numbers that an older dataset gave them.
//!
//! The source is read as any other. Its few names are then mapped as its arrays are read. Its vertices stay in their rows
//! throughout, and get their numbers only where those are written, so no array is sorted a second time.

mod ids;
mod names;
mod order;

use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Result;
use stratum_base::{bad_input, say, warn};

use super::{Source, Tables};
use crate::names::LIKE_FILE;
use crate::workspace::Workspace;
use crate::{Candidate, Dataset, Labels, Sharing};

/// The dataset that a new one is to be like.
#[derive(Clone, Copy)]
pub struct Precedent<'a> {
    /// Its names, vertices and edges are read.
    pub dataset: &'a Dataset,
    /// What messages call it.
    pub location: &'a str,
}

impl Precedent<'_> {
    /// Runs may need the older dataset, and an import that is resumed does.
    pub(crate) fn check_is_not(&self, destination: &Path) -> Result<()> {
        if destination.canonicalize().is_ok_and(|it| self.dataset.folder().canonicalize().ok() == Some(it)) {
            bad_input!("--like never changes {}; name a new folder for the dataset", self.location);
        }
        Ok(())
    }

    /// Changes with anything that is read of it.
    pub(crate) fn identity(&self) -> Result<String> {
        Ok(crate::names::seal(self.dataset.meta(), self.dataset.name_digests()?))
    }

    fn tell(&self, workspace: &Workspace, news: std::fmt::Arguments) {
        if workspace.options.sharing != Sharing::Worker {
            say(format_args!("like {}: {news}", self.location));
        }
    }

    fn warn(&self, workspace: &Workspace, news: impl std::fmt::Display) {
        if workspace.options.sharing != Sharing::Worker {
            warn(format_args!("to be like {}, {news}", self.location));
        }
    }
}

/// How a source is numbered in the dataset. By default that is as it comes.
#[derive(Default)]
pub(crate) struct Numbering {
    /// The number of the vertex in each row. It is empty if they are the same.
    numbers: Vec<u32>,
    /// Whether the vertices are just those of the older dataset.
    has_same_vertices: bool,
    /// The dataset has at least so many classes, though the last may have gone.
    classes: usize,
    /// And types of edge.
    pub edge_types: u32,
    /// And types of pair.
    pub pair_types: u32,
}

impl Numbering {
    /// The original id of the vertex in a row of the source.
    pub fn of_vertex(&self, row: u32) -> u32 {
        self.numbers.get(row as usize).copied().unwrap_or(row)
    }

    /// The `found` labels, with the classes that have gone.
    pub fn labels(&self, found: Labels) -> Labels {
        if let Labels::Classes(count) = found { Labels::Classes(count.max(self.classes)) } else { found }
    }

    /// Ranks the candidates of each kind by their numbers, and not by their rows.
    pub fn rank(&self, candidates: &mut [Candidate]) {
        let mut ranks = [0; crate::pairs::MAX_KINDS as usize];
        for row in crate::order::inverse(&self.numbers) {
            let Candidate { kind, rank } = &mut candidates[row as usize];
            *rank = ranks[*kind as usize];
            ranks[*kind as usize] += 1;
        }
    }
}

impl Source {
    /// The same under the numbers of the dataset that the options name, if any. Its files of names are written again.
    ///
    /// It was read from those `tables`, or else from arrays.
    pub fn numbered(mut self, workspace: &Workspace, tables: Option<&Tables>) -> Result<Self> {
        let Some(old) = workspace.options.like else { return Ok(self) };
        self.check_shapes()?;
        names::renumber(workspace, old, &mut self, tables)?;
        let (kept, numbers) = ids::renumber(workspace, old, &self, tables.is_none())?;
        if !numbers.is_empty() && tables.is_some_and(|it| !it.vertices.is_empty()) {
            old.warn(
                workspace,
                "the vertices are not in the order of your table. Rows of predictions and of embeddings follow the new \
                 dataset's ids.txt, which is `Dataset.ids()` in Python, so match them by id",
            );
        }
        let (stay, [were, are]) = (kept.count(), [old.dataset.meta().vertices, self.vertices()]);
        old.tell(
            workspace,
            format_args!("{stay} vertices stay, {} are new, {} have gone", are - stay, were - stay),
        );
        (self.numbering.numbers, self.numbering.has_same_vertices) = (numbers, [were, are] == [stay; 2]);
        workspace.take_back(LIKE_FILE)?;
        let mut file = BufWriter::new(workspace.create(LIKE_FILE)?);
        serde_json::to_writer(&mut file, &old.dataset.ancestors_of_heir(kept)?)?;
        file.flush()?;
        Ok(self)
    }
}
