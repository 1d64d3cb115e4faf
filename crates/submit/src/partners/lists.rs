//! Writes lists of partners under the user's own ids, to one file or in parts.

use std::fmt::Write as _;
use std::fs::File;
use std::io::Write as _;

use anyhow::{Result, ensure};
use stratum_graph::{Dataset, IDS_FILE, PAIR_TYPES_FILE};
use stratum_model::links::Scorer;
use stratum_protocol::Epoch;

use super::{Answer, Inquiry};
use crate::parts::Parts;
use crate::questions::{all_names, each_name};

/// So many lines are held, and then named by one reading of the dataset's ids. They make one part.
const HELD_LINES: usize = 1 << 21;

/// Where the lines go.
pub(crate) enum Sink {
    File(File),
    Parts(Box<Parts>),
}

pub(crate) struct Lists {
    sink: Sink,
    dataset: Dataset,
    /// What follows the two ids, for each type of pair.
    types: Vec<String>,
    own: Option<Scorer>,
    held: Vec<Answer>,
    held_lines: usize,
    has_written: bool,
}

impl Lists {
    /// The `dataset` is the one that is searched.
    pub fn new(sink: Sink, dataset: Dataset, Inquiry { header, .. }: &Inquiry) -> Result<Self> {
        let is_same = *dataset.name_digests()? == header.name_digests;
        ensure!(
            is_same,
            "the names of the dataset at {} have changed; try again",
            dataset.folder().display()
        );
        let types = match dataset.meta().pairs.as_ref().map_or(0, |it| it.types as usize) {
            0 => vec![String::new()],
            count => {
                all_names(&dataset, PAIR_TYPES_FILE, count)?.iter().map(|it| format!("\t{it}")).collect()
            }
        };
        let own = header.scoring.own.as_ref().and_then(Scorer::of);
        Ok(Self { sink, dataset, types, own, held: Vec::new(), held_lines: 0, has_written: false })
    }

    pub(super) fn add(&mut self, answers: Vec<Answer>) -> Result<()> {
        for answer in answers.into_iter().filter(|it| !it.partners.is_empty()) {
            self.held_lines += answer.partners.len();
            self.held.push(answer);
            if self.held_lines >= HELD_LINES {
                self.write()?;
            }
        }
        Ok(())
    }

    pub(super) fn finish(mut self, epoch: Epoch) -> Result<()> {
        if !self.held.is_empty() || !self.has_written {
            self.write()?;
        }
        if let Sink::Parts(parts) = self.sink { parts.finish(epoch) } else { Ok(()) }
    }

    fn write(&mut self) -> Result<()> {
        let partners = self.held.iter().flat_map(|it| it.partners.iter().map(|it| it.partner()));
        let mut ids = Vec::from_iter(partners.chain(self.held.iter().map(|it| it.question[0])));
        ids.sort_unstable();
        ids.dedup();
        let mut names = Vec::with_capacity(ids.len());
        let note = |id, name| {
            if ids.get(names.len()) == Some(&id) {
                names.push(name);
            }
        };
        if !each_name(&self.dataset, IDS_FILE, note)? {
            names.extend(ids.iter().map(u32::to_string));
        }
        ensure!(names.len() == ids.len(), "the dataset's {IDS_FILE} is cut short; import or copy it again");

        let (name, mut text) = (|id: u32| &names[ids.partition_point(|&it| it < id)], String::new());
        for Answer { question: [id, pair_type], partners, .. } in self.held.drain(..) {
            let (vertex, pair_type) = (name(id), &self.types[pair_type as usize]);
            stratum_base::progress::note();
            for rank in partners {
                let score = self.own.as_ref().map_or(rank.score(), |it| it.output(rank.score()));
                writeln!(text, "{vertex}\t{}{pair_type}\t{score}", name(rank.partner()))?;
            }
        }
        (self.held_lines, self.has_written) = (0, true);
        match &mut self.sink {
            Sink::File(file) => Ok(file.write_all(text.as_bytes())?),
            Sink::Parts(parts) => parts.add_lines("partners", &text),
        }
    }
}
