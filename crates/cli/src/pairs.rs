//! `stratum predict --pairs`: scores pairs from a file of embeddings, under the user's own ids.
//!
//! Memory holds the questions and their answers. The embeddings and the dataset are only ever streamed.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use stratum_base::bad_input;
use stratum_graph::Dataset;
use stratum_kernels::scoring;
use stratum_model::{Model, links, shard};
use stratum_submit::questions::Line;

use crate::kinds::{each_kind, paired};

/// A trained model's view of the vertices.
pub struct Scorer {
    /// A `.npy` file that ends in a row for each vertex.
    pub embeddings: File,
    pub width: usize,
    /// DistMult's rows, or nothing.
    pub relations: Vec<f32>,
    pub own: Option<OwnDecoder>,
}

/// A decoder that the user wrote, with its weights.
pub struct OwnDecoder(links::Scorer, RefCell<links::Scratch>);

impl OwnDecoder {
    /// The model's, if it has one, from a file of `exported` weights.
    pub fn of(model: &Model, exported: &Path) -> Result<Option<Self>> {
        let Some(scorer) = links::Scorer::of(model) else { return Ok(None) };
        let (mut scratch, mut weights) = (scorer.scratch(), HashMap::new());
        for param in model.scorer_parameters() {
            weights.insert(param, shard::read_exported(exported, &model.parameters[param.0].name)?);
        }
        scorer.load(&mut scratch, |param| &weights[&param]);
        Ok(Some(Self(scorer, scratch.into())))
    }
}

impl Scorer {
    /// It has the bits that a list of partners gives the same pair.
    fn score(&self, query: &[f32], tail: &[f32], pair_type: usize) -> f32 {
        let Some(OwnDecoder(own, scratch)) = &self.own else { return scoring::chained_dot(query, tail) };
        own.score(&mut scratch.borrow_mut(), links::Pair { ends: [query, tail], pair_type, draws: None })
    }

    /// A function that reads a vertex's embedding.
    fn rows(&self, vertices: u64) -> Result<impl Fn(u32) -> Result<Vec<f32>>> {
        let row_bytes = 4 * self.width as u64;
        let start = self.embeddings.metadata()?.len() - vertices * row_bytes;
        Ok(move |vertex: u32| {
            let mut row = vec![0.0; self.width];
            let place = start + u64::from(vertex) * row_bytes;
            self.embeddings.read_exact_at(bytemuck::cast_slice_mut(&mut row), place)?;
            Ok(row)
        })
    }

    fn query(&self, mut row: Vec<f32>, pair_type: usize) -> Vec<f32> {
        row.iter_mut().zip(self.relations.iter().skip(pair_type * self.width)).for_each(|(x, r)| *x *= r);
        row
    }
}

/// For a module that takes the graph kind by kind, and so has rows only of the kinds that are paired. Refuses a pair
/// of others, or if its decoder `is_ordered`, one that is written the other way round.
pub fn check_kinds(lines: &[Line], dataset: &Dataset, is_ordered: bool) -> Result<()> {
    let mut kinds =
        HashMap::<u32, u32>::from_iter(lines.iter().flat_map(|it| &it.vertices).map(|&id| (id, 0)));
    each_kind(dataset, |_, vertex, kind| _ = kinds.entry(vertex.original_id).and_modify(|it| *it = kind))?;
    let paired = paired(dataset)?;
    for Line { text: line, vertices, .. } in lines {
        let [head, tail] = [0, 1].map(|end| kinds[&vertices[end]]);
        let has_rows = |kind| paired.iter().any(|pair| pair.contains(&kind));
        if paired.contains(&[head, tail]) || (!is_ordered && has_rows(head) && has_rows(tail)) {
            continue;
        }
        let advice = if paired.contains(&[tail, head]) { "; write it the other way round" } else { "" };
        bad_input!(
            "the module has no score for {line:?}, since no pair of the dataset joins those kinds{advice}"
        );
    }
    Ok(())
}

/// Writes each pair with its score.
pub fn score(lines: &[Line], dataset: &Dataset, scorer: &Scorer, out: &mut impl Write) -> Result<()> {
    let row = scorer.rows(dataset.meta().vertices)?;
    lines.iter().try_for_each(|Line { text: line, vertices, pair_type }| {
        let pair_type = *pair_type as usize;
        let score = scorer.score(&scorer.query(row(vertices[0])?, pair_type), &row(vertices[1])?, pair_type);
        Ok(writeln!(out, "{line}\t{score}")?)
    })
}
