//! Excerpts: what some nodes need of a shard that may lie on another machine, as small shards of their own.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stratum_base::progress;

use super::index::{self, ROW_TERMS};
use super::rows::is_part;
use super::{Shard, ShardBytes};
use crate::graph::Model;
use crate::state::State;
use crate::tensor_file::{self, IDS, Sink, TensorFile};

/// Some tensors of a state, and of those that are tables only some rows.
#[derive(Debug, Default)]
pub struct Selection {
    names: BTreeSet<String>,
    /// In ascending order.
    ids: Vec<u32>,
}

impl Selection {
    /// Writes down what a node needs to load its `states`.
    pub fn write(path: &Path, model: &Model, states: [&State; 2]) -> Result<()> {
        let names =
            BTreeSet::from_iter(states.iter().flat_map(|it| it.tensors(model)).map(|(name, ..)| name));
        let mut tensors = Vec::from_iter(names.into_iter().map(|name| (name, vec![0], &states[..0])));
        tensors.push((IDS.into(), vec![states.iter().map(|it| it.held().ids().len()).sum()], &states));
        let ids = |states: &&[&State], sink: Sink| {
            states.iter().try_for_each(|state| sink(bytemuck::cast_slice(state.held().ids())))
        };
        let write = || tensor_file::write(&File::create(path)?, None, &tensors, ids);
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads that back, and moves the tensors that are no tables to `shared`, since replicas need the same.
    pub fn read(path: &Path, shared: &mut Self) -> Result<Self> {
        let file = TensorFile::open(path)?;
        let index = file.find(IDS).context("a node has not listed its rows")?;
        let mut ids = vec![0u32; file.tensors[index].shape.iter().product()];
        file.read(index, bytemuck::cast_slice_mut(&mut ids))?;
        progress::bounded(|| ids.sort());
        let names = file.tensors.into_iter().map(|tensor| tensor.name).filter(|name| name != IDS);
        let (names, replicated): (BTreeSet<_>, _) = names.partition(|name| is_part(name));
        shared.names.extend(replicated);
        Ok(Self { names, ids })
    }
}

/// Writes what the shard in `bytes` has of each selection to that selection's path, and returns the paths that got any.
///
/// Beyond that it reads only the shard's ids and its list of terms. What it wrote is read back and held to the index.
pub fn excerpts(bytes: Box<dyn ShardBytes>, selections: &[(&Selection, PathBuf)]) -> Result<Vec<PathBuf>> {
    let (shard, mut written) = (Shard::skim(TensorFile::over(bytes)?)?, Vec::new());
    for ((selection, path), rows) in selections.iter().zip(shard.find_rows(selections)?) {
        let is_taken = |name: &String| match is_part(name) || name == IDS {
            true => !rows.ids.is_empty(),
            false => selection.names.contains(name),
        };
        let taken = shard.file.tensors.iter().enumerate().filter(|(_, it)| is_taken(&it.name));
        let taken = Vec::from_iter(taken.map(|(index, _)| index));
        if !taken.is_empty() {
            shard.write_excerpt(&File::create(path)?, &taken, &rows)?;
            Shard::open(path)?;
            written.push(path.clone());
        }
    }
    Ok(written)
}

/// Some rows of a shard's tables: their vertices, and their places in it.
#[derive(Clone, Default)]
struct Rows {
    ids: Vec<u32>,
    places: Vec<u32>,
}

impl Shard {
    /// The rows that it has of each selection.
    fn find_rows(&self, selections: &[(&Selection, PathBuf)]) -> Result<Vec<Rows>> {
        let has_table = |it: &Selection| it.names.iter().any(|name| self.file.find(name).is_some());
        let sought = selections.iter().map(|(it, _)| if has_table(it) { &it.ids[..] } else { &[] });
        let (mut sought, mut found, mut first) =
            (Vec::from_iter(sought), vec![Rows::default(); selections.len()], 0);
        let Some(index) = self.file.find(IDS).filter(|_| sought.iter().any(|it| !it.is_empty())) else {
            return Ok(found);
        };
        self.stream(index, &mut |piece| {
            for (sought, found) in sought.iter_mut().zip(&mut found) {
                for (id, place) in piece.iter().map(|id| id.to_bits()).zip(first..) {
                    *sought = &sought[sought.iter().take_while(|&&it| it < id).count()..];
                    if sought.first() == Some(&id) {
                        found.ids.push(id);
                        found.places.push(place);
                    }
                }
            }
            first += piece.len() as u32;
            progress::note();
            Ok(())
        })?;
        Ok(found)
    }

    fn write_excerpt(&self, out: &File, taken: &[usize], Rows { ids, places }: &Rows) -> Result<()> {
        let file = &self.file;
        let row_terms = || file.find(ROW_TERMS).context("it has rows without an index");
        let mut digest =
            if ids.is_empty() { 0 } else { index::sum(|sink| file.stream_rows(row_terms()?, places, sink))? };
        let mut tensors = Vec::new();
        for &index in taken {
            let (name, mut shape) = (file.tensors[index].name.clone(), file.tensors[index].shape.clone());
            match shape.first_mut().filter(|_| is_part(&name) || name == IDS) {
                Some(rows) => *rows = ids.len(),
                None => digest = digest.wrapping_add(self.terms[index]),
            }
            tensors.push((name, shape, index));
        }
        tensor_file::write(out, Some(&format!("{} {digest}", self.version)), &tensors, |&index, sink| {
            match &*file.tensors[index].name {
                IDS => sink(bytemuck::cast_slice(ids)),
                name if is_part(name) => file.stream_rows(index, places, sink),
                _ => file.stream(index, sink),
            }
        })
    }
}
