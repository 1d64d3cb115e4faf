//! Carries a saved state over to a model for a graph that has changed.
//!
//! What both models have keeps its bits, in every version and moment. The rest is as in epoch 0: the rows of new vertices,
//! classes and types are drawn, and their moments are zero, or in a table [`Typical`]. Only one shard of the new state is in memory at a time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::mem::discriminant;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use stratum_base::{Corrupt, progress};
use stratum_graph::{Kept, Meta};
use stratum_job::Job;

use super::rows::{Merged, Parts};
use super::{Initial, Shard, bad_shard, holder, write_state};
use crate::graph::{Model, Parameter};
use crate::links::Decoder;
use crate::ops::Param;
use crate::optimizer::Optimizer;
use crate::state::{MOMENT, State, tensor_name};
use crate::tables::HeldRows;
use crate::tensor_file::TensorFile;
use crate::weights::Weights;

/// Layers share a shard while their replicated parameters have at most so many entries.
const SHARD_ENTRIES: usize = 4 << 20;

/// How a model has changed with its graph.
#[derive(Clone)]
pub struct Growth {
    old: Model,
    kept: Kept,
    /// The [`axes`] of each of the old model's parameters, and of the new one's.
    axes: [Vec<Vec<usize>>; 2],
}

/// The numbers of a dataset that may be an axis of a parameter: its classes, kinds, types of edge and types of pair.
fn counts(meta: &Meta) -> [usize; 4] {
    let [kinds, pair_types] = meta.pairs.as_ref().map_or([0; 2], |it| [it.kinds.len(), it.types as usize]);
    [meta.labels.outputs(), kinds, meta.edge_types as usize, pair_types]
}

impl Growth {
    /// From the `old` model to the `new`, each with its dataset. Otherwise, why that is another model.
    pub fn between(
        (old, was): (&Model, &Meta),
        (new, is): (&Model, &Meta),
        kept: Kept,
        has_other_kinds: bool,
    ) -> Result<Self, String> {
        let resized = Vec::from_iter(counts(was).into_iter().zip(counts(is)).filter(|(was, is)| was != is));
        let [theirs, ours] = [old, new].map(|model| {
            (BTreeSet::from_iter(model.parameters.iter().map(|it| &it.name)), &model.signature, &model.loss)
        });
        // A module's operations, and even its parts, may follow those numbers.
        if resized.is_empty() && !has_other_kinds && theirs != ours {
            return Err("`model.graph` is another module, or has other parameters or another loss".into());
        }
        let axes = [(old, was), (new, is)].map(|(model, meta)| {
            (0..model.parameters.len()).map(|at| axes(model, Param(at), meta)).collect()
        });
        let (growth, tables) = (Self { old: old.clone(), kept, axes }, [old, new].map(Model::tables));
        for (param, ours) in new.parameters_of(0..new.layers()) {
            let Some((before, theirs)) = growth.find(ours) else { continue };
            let (is_table, from, to) =
                (tables[1].contains(&param), &growth.axes[0][before.0], &growth.axes[1][param.0]);
            let mut changes = from.iter().zip(to).skip(is_table.into()).filter(|(from, to)| from != to);
            if from.len() != to.len()
                || !changes.all(|(&from, &to)| !is_table && resized.contains(&(from, to)))
            {
                return Err(format!(
                    "{} was {:?} and is now {:?}, which no change in the classes, kinds or types explains",
                    ours.name, theirs.shape, ours.shape
                ));
            }
            if (tables[0].contains(&before), discriminant(&theirs.role))
                != (is_table, discriminant(&ours.role))
            {
                return Err(format!("{} is used or learned in another way", ours.name));
            }
        }
        Ok(growth)
    }

    /// The old parameter of the same name.
    fn find(&self, ours: &Parameter) -> Option<(Param, &Parameter)> {
        self.old.parameters_of(0..self.old.layers()).find(|(_, it)| it.name == ours.name)
    }

    /// Makes the `model`'s state from the old one's shards. `create` gives each new shard's file, by its number and their count.
    pub fn carry(
        &self,
        paths: &[PathBuf],
        (model, job): (&Model, &Job),
        version: u64,
        mut create: impl FnMut(usize, usize) -> Result<File>,
    ) -> Result<()> {
        let open = |path: &PathBuf| {
            TensorFile::open(path).and_then(Shard::skim).map_err(|error| bad_shard(path, error))
        };
        let (shards, initial) =
            (paths.iter().map(open).collect::<Result<Vec<_>>>()?, Initial::open(model, job)?);
        ensure!(
            shards.iter().all(|it| it.version == version),
            Corrupt(format!("a shard is not of version {version}"))
        );
        let (rows, rows_each) = (model.table_rows(), initial.rows_in_a_shard().unwrap_or(usize::MAX));
        let of_rows = (0..rows)
            .step_by(rows_each)
            .map(|first| (0..model.layers(), first..rows.min(first.saturating_add(rows_each))));
        let pieces =
            Vec::from_iter(groups_of_layers(model).into_iter().map(|layers| (layers, 0..0)).chain(of_rows));
        // Nothing guards a number between the old shard's checksum and the new one's, so each piece is made twice.
        let mut carriers = [(); 2].map(|()| Carrier {
            growth: self,
            model,
            job,
            initial: &initial,
            shards: &shards,
            tables: BTreeMap::new(),
        });
        for (number, (layers, rows)) in pieces.iter().enumerate() {
            let digest = carriers[0].state(layers, rows, version)?.digest();
            let state = carriers[1].state(layers, rows, version)?;
            ensure!(
                state.digest() == digest,
                Corrupt("the weights changed in memory while they were carried over".into())
            );
            write_state(&create(number, pieces.len())?, model, &state, rows.is_empty())?;
        }
        carriers.into_iter().flat_map(|it| it.tables.into_values()).try_for_each(|it| it.rows.finish())
    }
}

/// A parameter's shape. DistMult's rows for the heads' questions and for the tails' are an axis, since each half grows.
fn axes(model: &Model, param: Param, meta: &Meta) -> Vec<usize> {
    match (&model.parameters[param.0].shape[..], counts(meta)) {
        (&[rows, width], [.., types]) if model.decoder == Some(Decoder::DistMult(param)) => {
            vec![rows / types.max(1), types.max(1), width]
        }
        (shape, _) => shape.into(),
    }
}

/// Ranges of layers, each with some replicated parameters.
fn groups_of_layers(model: &Model) -> Vec<Range<usize>> {
    let mut entries = vec![0; model.layers()];
    model.replicated_of(0..model.layers()).for_each(|(_, it)| entries[it.layer] += it.entries());
    let (mut groups, mut so_far) = (Vec::<Range<usize>>::new(), 0);
    for (layer, entries) in entries.into_iter().enumerate().filter(|it| it.1 > 0) {
        match groups.last_mut().filter(|_| so_far + entries <= SHARD_ENTRIES) {
            Some(group) => (group.end, so_far) = (layer + 1, so_far + entries),
            None => {
                groups.push(layer..layer + 1);
                so_far = entries;
            }
        }
    }
    groups
}

/// Makes the pieces of the new state, with ascending rows.
struct Carrier<'a> {
    growth: &'a Growth,
    model: &'a Model,
    job: &'a Job,
    initial: &'a Initial<'a>,
    shards: &'a [Shard],
    /// How far each old table has been read, by its name in the shards.
    tables: BTreeMap<String, OldTable<'a>>,
}

impl Carrier<'_> {
    /// Those `rows` of all tables, or if there are none, the replicated parameters of those `layers`.
    fn state(&mut self, layers: &Range<usize>, rows: &Range<usize>, version: u64) -> Result<State> {
        let (&mut Self { growth, model, job, .. }, held) = (&mut *self, HeldRows::between(rows.clone()));
        let zeros = if rows.is_empty() { Weights::zeros } else { Weights::zero_rows };
        let mut state =
            State::empty(zeros, model, layers.clone(), held, &job.optimizer, job.training.staleness);
        let (optional, old_tables) = (Vec::from_iter(state.optional_tensors(model)), growth.old.tables());
        // A preconditioner, and the moments that are kept in its bases, mean nothing for a matrix of another shape.
        let preconditioned = [&growth.old, model].into_iter().flat_map(|model| {
            let all = Optimizer::preconditioners(&job.optimizer, model, 0..model.layers());
            all.into_iter().map(|(param, _)| &model.parameters[param.0].name)
        });
        let (preconditioned, mut tensors) = (BTreeSet::from_iter(preconditioned), BTreeMap::new());
        for prefix in state.prefixes() {
            for (param, ours) in model.parameters_of(layers.clone()) {
                let is_moment = prefix.starts_with(MOMENT);
                let may_restart = is_moment && preconditioned.contains(&ours.name);
                let before =
                    growth.find(ours).filter(|(_, theirs)| !may_restart || theirs.shape == ours.shape);
                let before = before.map(|(it, _)| (it, tensor_name(&prefix, &growth.old, it, &old_tables)));
                tensors
                    .insert(tensor_name(&prefix, model, param, state.tables()), (param, is_moment, before));
            }
        }
        state.fill(model, |name, _, tensor| {
            let (param, is_moment, before) = &tensors[name];
            let draw = |first, piece: &mut [f32]| {
                if *is_moment { Ok(()) } else { self.initial.fill(*param, first, piece) }
            };
            match before.as_ref().map(|(it, name)| (it, name, holder(self.shards, name))) {
                None => draw(rows.start * model.table_width(*param), tensor),
                Some((.., None)) if optional.iter().any(|it| it == name) => Ok(()),
                Some((_, name, None)) => {
                    Err(Corrupt(format!("no shard of version {version} holds {name}")).into())
                }
                Some((&before, _, Some(place))) if rows.is_empty() => {
                    growth.copy_replicated(place, [before, *param], tensor, draw)
                }
                Some((before, name, Some(_))) => {
                    let old = match self.tables.entry(name.clone()) {
                        Entry::Occupied(old) => old.into_mut(),
                        Entry::Vacant(none) => none.insert(OldTable {
                            rows: Parts::of(self.shards, name).merged()?,
                            own: [&growth.old.parameters[before.0], &model.parameters[param.0]]
                                .map(|it| it.rows.clone().unwrap_or(0..usize::MAX)),
                            typical: is_moment.then(Typical::default),
                        }),
                    };
                    old.copy(&growth.kept, rows, tensor, draw)
                }
            }
        })?;
        state.seal(model, version);
        Ok(state)
    }
}

/// A version or a moment of a table, which is read from its first row to its last.
struct OldTable<'a> {
    rows: Merged<'a>,
    /// The rows that are no padding, here and in the new table.
    own: [Range<usize>; 2],
    /// For a moment, of those of its rows that have been kept so far.
    typical: Option<Typical>,
}

/// What a moment begins with in a new row.
///
/// With squares of zero, Adam would move a new vertex far faster than all others, and it would crowd out the right answers.
/// Their mean is that of the hubs, and would hold it still. So it gets about their geometric mean (journal/going-on-by-name.md).
#[derive(Default)]
struct Typical {
    /// Of the positive entries. A float's bits are nearly its logarithm.
    sum_of_bits: u128,
    count: u64,
    /// A moment that has signs, such as a velocity, begins at zero.
    has_signs: bool,
}

impl Typical {
    fn see(&mut self, row: &[f32]) {
        self.sum_of_bits += u128::from(row.iter().map(|it| u64::from(it.abs().to_bits())).sum::<u64>());
        self.count += row.iter().filter(|it| **it != 0.0).count() as u64;
        self.has_signs |= row.iter().any(|it| *it < 0.0);
    }

    fn entry(&self) -> f32 {
        if self.has_signs {
            0.0
        } else {
            f32::from_bits((self.sum_of_bits / u128::from(self.count.max(1))) as u32)
        }
    }
}

impl OldTable<'_> {
    /// Fills those of the new table's `rows` that are `kept`, and has the others drawn or made [`Typical`].
    fn copy(
        &mut self,
        kept: &Kept,
        rows: &Range<usize>,
        table: &mut [f32],
        draw: impl Fn(usize, &mut [f32]) -> Result<()>,
    ) -> Result<()> {
        let (width, mut filled) = (table.len() / rows.len(), 0);
        let fill_new = |old: &Self, first: usize, new: &mut [f32]| {
            let entry = old.typical.as_ref().map_or(0.0, Typical::entry);
            let own = new
                .chunks_mut(width)
                .zip(rows.start + first / width..)
                .filter(|it| old.own[1].contains(&it.1));
            own.for_each(|(row, _)| row.fill(entry));
            draw(rows.start * width + first, new)
        };
        for (was, is) in kept.within(rows.start as u32..rows.end as u32) {
            let at = (is as usize - rows.start) * width;
            if filled < at {
                fill_new(self, filled, &mut table[filled..at])?;
            }
            let row = self.rows.row_of(was)?.filter(|row| row.len() == width);
            let row = row.ok_or_else(|| Corrupt(format!("no shard has an embedding of vertex {was}")))?;
            filled = at + width;
            table[at..filled].copy_from_slice(row);
            self.typical
                .iter_mut()
                .filter(|_| self.own[0].contains(&(was as usize)))
                .for_each(|it| it.see(row));
            progress::note();
        }
        fill_new(self, filled, &mut table[filled..])
    }
}

impl Growth {
    /// Fills a replicated `tensor` from the old one, as far as both reach along each axis, and has the rest drawn.
    fn copy_replicated(
        &self,
        (shard, index): (&Shard, usize),
        [before, param]: [Param; 2],
        tensor: &mut [f32],
        draw: impl Fn(usize, &mut [f32]) -> Result<()>,
    ) -> Result<()> {
        let (from, to) = (&self.axes[0][before.0], &self.axes[1][param.0]);
        let mut old = Vec::with_capacity(tensor.len());
        shard.stream(index, &mut |piece| {
            old.extend_from_slice(piece);
            Ok(())
        })?;
        let entries = if from == to { tensor.len() } else { from.iter().product() };
        ensure!(
            old.len() == entries,
            Corrupt(format!("{} has the wrong size", shard.file.tensors[index].name))
        );
        if from != to {
            draw(0, tensor)?;
        }
        copy_common((tensor, to), (&old, from));
        Ok(())
    }
}

/// Copies the entries that two arrays with these axes both have.
fn copy_common((new, to): (&mut [f32], &[usize]), (old, from): (&[f32], &[usize])) {
    if to == from {
        return new.copy_from_slice(old);
    }
    let slices = new.chunks_mut(new.len() / to[0]).zip(old.chunks(old.len() / from[0]));
    slices.for_each(|(new, old)| copy_common((new, &to[1..]), (old, &from[1..])));
}

#[test]
fn each_half_of_a_reciprocal_decoder_grows_and_a_head_may_shrink() {
    let (old, mut grown, mut shrunk) = ([1.0, 2.0, 3.0, 4.0], [0.0; 6], [0.0; 2]);
    copy_common((&mut grown, &[2, 3, 1]), (&old, &[2, 2, 1]));
    copy_common((&mut shrunk, &[2, 1]), (&old, &[2, 2]));
    assert_eq!((grown, shrunk), ([1.0, 2.0, 0.0, 3.0, 4.0, 0.0], [1.0, 3.0]));
}
