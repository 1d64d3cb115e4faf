//! A batch of questions, laid out for products. All threads share it, and only read it.

use std::ops::Range;

use anyhow::Result;
use bytemuck::cast_slice;
use stratum_control::partners::{Question, Search, Side};
use stratum_kernels::{Pages, dense, entries};
use stratum_model::links::{Scorer, Scratch};
use stratum_model::twice::digest;
use stratum_plan::BLOCK_QUESTIONS;

const QUESTION_WORDS: usize = size_of::<Question>() / 4;

/// Most neighbours are in no question, and one of so many bits tells that.
const FILTER_BITS: usize = 1 << 17;

pub(super) struct Batch {
    pub search: Search,
    pub scorer: Option<Scorer>,
    pub blocks: Vec<Block>,
    width: usize,
    /// The request's.
    words: Vec<u32>,
    packed: Pages<f32>,
    /// Each question's row and its number, in ascending order.
    by_row: Vec<[u32; 2]>,
    filter: Vec<u64>,
}

/// Neighbouring questions that have the same candidates.
pub(super) struct Block {
    pub questions: Range<usize>,
    packed: Range<usize>,
}

impl Batch {
    pub fn new((search, words): (Search, Vec<u32>), width: usize) -> Result<Self> {
        let (scorer, packed) = (search.scoring.own.as_ref().and_then(Scorer::of), Pages::new(0)?);
        let (blocks, by_row) = Default::default();
        let filter = vec![0; FILTER_BITS / 64];
        let mut batch = Self { search, scorer, blocks, width, words, packed, by_row, filter };
        batch.by_row = batch.questions().iter().zip(0..).map(|(it, number)| [it.row, number]).collect();
        batch.by_row.sort_unstable();
        for &[row, _] in &batch.by_row {
            batch.filter[row as usize % FILTER_BITS / 64] |= 1 << (row % 64);
        }
        batch.blocks = batch.cut();
        if batch.scorer.is_none() {
            batch.packed = batch.pack()?;
        }
        Ok(batch)
    }

    fn cut(&self) -> Vec<Block> {
        let (mut first, mut start) = (0, 0);
        let alike = self.questions().chunk_by(|a, b| a.sides == b.sides);
        let blocks = alike.flat_map(|it| it.chunks(BLOCK_QUESTIONS)).map(|questions| {
            let words = dense::packed_words(self.width, questions.len());
            let block = Block { questions: first..first + questions.len(), packed: start..start + words };
            (first, start) = (block.questions.end, block.packed.end);
            block
        });
        blocks.collect()
    }

    /// What each question's candidates are multiplied by: its embedding, with DistMult times its relation.
    fn pack(&self) -> Result<Pages<f32>> {
        let mut packed = Pages::new(self.blocks.last().map_or(0, |it| it.packed.end))?;
        for block in &self.blocks {
            let mut queries = Vec::with_capacity(block.questions.len() * self.width);
            for number in block.questions.clone() {
                let start = queries.len();
                queries.extend(self.embedding(number));
                if !self.weights().is_empty() {
                    let relation = self.questions()[number].relation as usize * self.width;
                    entries::update(
                        &mut queries[start..],
                        &self.weights()[relation..][..self.width],
                        |z, r| z * r,
                    );
                }
            }
            dense::pack(&mut packed[block.packed.clone()], &queries, block.questions.len(), true);
        }
        Ok(packed)
    }

    fn weights(&self) -> &[f32] {
        cast_slice(&self.words[..self.search.scoring.weights])
    }

    pub fn questions(&self) -> &[Question] {
        let rest = &self.words[self.search.scoring.weights..];
        cast_slice(&rest[..rest.len() / (QUESTION_WORDS + self.width) * QUESTION_WORDS])
    }

    pub fn embedding(&self, question: usize) -> &[f32] {
        let after = (self.questions().len() - question) * self.width;
        cast_slice(&self.words[self.words.len() - after..][..self.width])
    }

    pub fn packed(&self, block: &Block) -> &[f32] {
        &self.packed[block.packed.clone()]
    }

    /// How a block's questions are paired with a `kind`, if they are.
    pub fn side(&self, block: &Block, kind: u32) -> Option<Side> {
        let sides = &self.search.sides[self.questions()[block.questions.start].sides as usize];
        sides.iter().find(|it| it.kind == kind).copied()
    }

    /// The numbers of the questions about the vertex in this `row` of the dataset.
    #[inline]
    pub fn about(&self, row: u32) -> impl Iterator<Item = usize> {
        let may_be_asked = self.filter[row as usize % FILTER_BITS / 64] >> (row % 64) & 1 == 1;
        let rest =
            if may_be_asked { &self.by_row[self.by_row.partition_point(|it| it[0] < row)..] } else { &[] };
        rest.iter().take_while(move |it| it[0] == row).map(|it| it[1] as usize)
    }

    /// Room to run the user's own decoder, with its weights.
    pub fn scratch(&self) -> Scratch {
        let (Some(scorer), Some(model)) = (&self.scorer, &self.search.scoring.own) else {
            return Scratch::default();
        };
        let (mut scratch, parameters) = (scorer.scratch(), model.scorer_parameters());
        let entries = |it: &stratum_model::Param| model.parameters[it.0].entries();
        scorer.load(&mut scratch, |param| {
            let start = parameters.iter().filter(|&&it| it < param).map(entries).sum();
            &self.weights()[start..][..entries(&param)]
        });
        scratch
    }

    /// The hash of all that it holds.
    pub fn digest(&self) -> Result<u64> {
        let ranges = self.blocks.iter().map(|it| [it.questions.start, it.questions.end, it.packed.start]);
        let described = [serde_json::to_vec(&self.search)?, format!("{:?}", self.scorer).into()].concat();
        let tables = digest(digest(digest(0, &Vec::from_iter(ranges)), &self.by_row), &self.filter);
        Ok(digest(digest(digest(tables, &described), &self.words), &self.packed))
    }
}
