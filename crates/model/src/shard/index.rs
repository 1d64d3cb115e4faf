//! The index of a shard that has rows of tables. With it, any tensor or any rows are checked without reading the rest.
//!
//! It is two lists of 64-bit numbers, and either adds up to a part of the shard's digest. [`ROW_TERMS`] has each vertex's
//! term, over all tables. [`TERMS`] has each tensor's, in the order of their names, and among them a hash of the ids.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::File;

use anyhow::{Context, Result, ensure};

use super::rows::is_part;
use super::term;
use crate::state::{row_digest, seed_of};
use crate::tensor_file::{self, IDS, Sink, TensorFile, in_pieces};

pub(super) const ROW_TERMS: &str = "__row_terms__";
pub(super) const TERMS: &str = "__terms__";

/// A tensor's name, shape and numbers.
pub(super) type InMemory<'a> = (String, Vec<usize>, &'a [f32]);

enum Content<'a> {
    RowTerms,
    Terms,
    Data(&'a [f32]),
}

/// Writes `tensors`, of which the tables have the rows of `ids`, with those ids and an index.
pub(super) fn write<'a>(
    file: &File,
    note: &str,
    mut tensors: Vec<InMemory<'a>>,
    ids: &'a [u32],
) -> Result<()> {
    tensors.push((IDS.into(), vec![ids.len()], bytemuck::cast_slice(ids)));
    let mut terms = BTreeMap::from([ROW_TERMS, TERMS].map(|name| (name, Cell::new(0u64))));
    for (name, _, data) in &tensors {
        terms.insert(name, Cell::new(if is_part(name) { 0 } else { term(name, |sink| sink(data))? }));
    }
    // The tables' own terms are added up on the way, so this list is written first.
    let row_terms = |first: usize, piece: &mut [f32]| {
        piece.fill(0.0);
        for (name, shape, data) in tensors.iter().filter(|(name, ..)| is_part(name)) {
            let (seed, total, rows) = (seed_of(name), &terms[&**name], data.chunks_exact(shape[1]).zip(ids));
            for (sum, (row, &id)) in piece.as_chunks_mut::<2>().0.iter_mut().zip(rows.skip(first / 2)) {
                let term = row_digest(seed, id, row);
                *sum = bytemuck::cast(term.wrapping_add(bytemuck::cast(*sum)));
                total.set(total.get().wrapping_add(term));
            }
        }
        Ok(())
    };
    let index = [(ROW_TERMS, ids.len(), Content::RowTerms), (TERMS, terms.len(), Content::Terms)];
    let mut all = Vec::from(index.map(|(name, count, content)| (name.into(), vec![count, 2], content)));
    all.extend(tensors.iter().map(|(name, shape, data)| (name.clone(), shape.clone(), Content::Data(data))));
    tensor_file::write(file, Some(note), &all, |content, sink| match content {
        Content::RowTerms => in_pieces(2 * ids.len(), row_terms, sink),
        Content::Terms => sink(bytemuck::cast_slice(&Vec::from_iter(terms.values().map(Cell::get)))),
        Content::Data(data) => sink(data),
    })
}

/// Each tensor's term as the index has it, if there is one.
pub(super) fn listed_terms(file: &TensorFile) -> Result<Option<Vec<u64>>> {
    let (Some(index), mut terms) = (file.find(TERMS), vec![0; file.tensors.len()]) else { return Ok(None) };
    file.read(index, bytemuck::cast_slice_mut(&mut terms)).map(|()| Some(terms))
}

/// Fails if there is an index, and it does not agree with the `terms` that reading the tensors gave.
pub(super) fn check(file: &TensorFile, terms: &[u64]) -> Result<()> {
    let Some(listed) = listed_terms(file)? else { return Ok(()) };
    let row_terms = file.find(ROW_TERMS).context("it has half an index")?;
    let tables = file.tensors.iter().zip(terms).filter(|(tensor, _)| is_part(&tensor.name));
    let of_tables = tables.fold(0u64, |sum, (_, &term)| sum.wrapping_add(term));
    ensure!(listed == terms && sum(|sink| file.stream(row_terms, sink))? == of_tables, "its index is wrong");
    Ok(())
}

/// Adds up the terms that `stream` gives.
pub(super) fn sum(stream: impl FnOnce(Sink) -> Result<()>) -> Result<u64> {
    let mut sum = 0;
    stream(&mut |piece| {
        sum = piece.as_chunks::<2>().0.iter().map(|&it| bytemuck::cast(it)).fold(sum, u64::wrapping_add);
        Ok(())
    })?;
    Ok(sum)
}
