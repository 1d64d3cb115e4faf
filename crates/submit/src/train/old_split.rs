//! Whether a run that goes on with another dataset would be scored on what the old run has learned.
//!
//! The splits themselves are compared, so it does not matter whether import or the user drew them.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, ensure};
use stratum_base::{BadInput, TileId, bad_input};
use stratum_cluster::assignment::Subject;
use stratum_cluster::run_folder::RunFolder;
use stratum_graph::{Dataset, Kept, Vertex};
use stratum_model::links::{Decoder, is_undirected};
use stratum_supply::Need;

use super::old_run::OldRun;
use crate::places::may_open_dataset;

/// At most so many are looked up, of validation and of test each.
const SAMPLE: u64 = 1 << 15;
/// A few mended rows may change sides. No more than this share of a score then comes from what was learned.
const HARMLESS_SHARE: f64 = 0.01;
const HELD_OUT: [(u8, &str); 2] = [(Vertex::VAL, "validation"), (Vertex::TEST, "test")];

/// The rows of a pair's head and tail, and its type. A vertex is both ends.
type Example = ([u32; 2], usize);

/// Where the split that the old run was trained on is to be found.
#[derive(Clone, Debug, Default)]
pub enum OldSplit {
    /// In its dataset, where the run has left that.
    #[default]
    InPlace,
    /// In its dataset, which is now at this location.
    Moved(String),
    /// Nowhere, and the user vouches for the new one.
    Same,
}

/// Refuses the `new` job unless its dataset is known to hold out nothing that the `old` run was trained on.
pub(super) fn check(
    OldRun { path, subject: old, split, .. }: &OldRun,
    new: &Subject,
    kept: &Kept,
) -> Result<()> {
    let location = match split {
        _ if new.dataset.val + new.dataset.test == 0 => return Ok(()),
        OldSplit::Same => return Ok(()),
        OldSplit::InPlace => &old.job.dataset,
        OldSplit::Moved(location) => location,
    };
    let (run, what) = (path.display(), if new.dataset.pairs.is_some() { "pairs" } else { "vertices" });
    let open_old = || {
        let is_named =
            matches!(split, OldSplit::Moved(_)) || may_open_dataset(&old.job, &RunFolder(path.into()));
        ensure!(is_named, "you have trained on no dataset at {location}");
        let found = stratum_supply::meta(location)?;
        ensure!(found.fingerprint == old.dataset.fingerprint, "{location} holds another dataset");
        stratum_supply::open(location, Need::Splits)
    };
    let old_dataset = open_old().map_err(|why| {
        BadInput(format!(
            "the job cannot go on from {run} without that run's dataset, which tells whether it has learned the {what} that \
             are held out now ({why:#}). Name its folder or bucket with --old-dataset. If it is gone, and you are sure that \
             nothing it trained on is held out now, as with the same --fold or --draw-split and --split-seed, pass --same-split"
        ))
    })?;
    let new_dataset = stratum_supply::open(&new.job.dataset, Need::Splits)?;
    ensure!(*new_dataset.meta() == new.dataset, "{} has just been replaced; try again", new.job.dataset);
    // Any other decoder learns a pair's reverse with it, and a table may write its ends in either order.
    let is_ordered = old.model.decoder == Some(Decoder::Own) && !is_undirected(&old.dataset);
    let shares = learned_shares(&old_dataset, &new_dataset, kept, is_ordered)?;
    if let Some((share, (_, name))) = shares.into_iter().zip(HELD_OUT).find(|it| it.0 > HARMLESS_SHARE) {
        bad_input!(
            "the job cannot go on from {run}: the dataset has another split. That run was trained on {:.0}% of its {name} \
             {what}, so the scores would be too high. Import it with the split of {location} (the same --fold or \
             --draw-split, and --split-seed, or the same split of your own), or leave out --from to train from the start",
            100.0 * share
        );
    }
    Ok(())
}

/// For each of [`HELD_OUT`], the share of it that only the old dataset trains on. That may be either way round, unless a
/// pair `is_ordered`.
fn learned_shares(old: &Dataset, new: &Dataset, kept: &Kept, is_ordered: bool) -> Result<[f64; 2]> {
    let (counts, mut seen) = ([new.meta().val, new.meta().test], [0; 2]);
    let mut samples = [Vec::new(), Vec::new()];
    each_example(new, |example, split| {
        for at in (0..2).filter(|&at| split & HELD_OUT[at].0 != 0) {
            if seen[at] % counts[at].div_ceil(SAMPLE).max(1) == 0 {
                samples[at].push(example);
            }
            seen[at] += 1;
        }
    })?;
    let ways = |it @ ([head, tail], kind): Example| [it, if is_ordered { it } else { ([tail, head], kind) }];
    let sampled = Vec::from_iter(samples.iter().flatten().copied().flat_map(ways));
    let old_rows = old_rows(old, new, kept, sampled.iter().flat_map(|it| it.0).collect())?;
    let in_old = |([head, tail], kind): &Example| Some(([*old_rows.get(head)?, *old_rows.get(tail)?], *kind));
    let learned = trained_among(old, sampled.iter().filter_map(in_old).collect())?;
    // What the user's own split has on both sides is no change, and import has warned of it.
    let on_both_sides = trained_among(new, sampled.into_iter().collect())?;
    let only_in_old =
        |it: &Example| !on_both_sides.contains(it) && in_old(it).is_some_and(|it| learned.contains(&it));
    let is_leak = |it: &&Example| ways(**it).iter().any(only_in_old);
    Ok(samples.map(|sample| sample.iter().filter(is_leak).count() as f64 / sample.len().max(1) as f64))
}

/// For those of the `new` dataset's `rows` that were kept, their rows in the `old` one.
fn old_rows(old: &Dataset, new: &Dataset, kept: &Kept, rows: HashSet<u32>) -> Result<HashMap<u32, u32>> {
    let (mut by_old_number, mut found, mut vertex) = (HashMap::new(), HashMap::new(), [Vertex::default()]);
    for row in rows {
        new.read_vertices(row..row + 1, &mut vertex)?;
        let number = vertex[0].original_id;
        by_old_number.extend(kept.within(number..number + 1).map(|(was, _)| (was, row)));
    }
    each_vertex(old, |row, it| found.extend(by_old_number.get(&it.original_id).map(|&new| (new, row))))?;
    Ok(found)
}

fn trained_among(dataset: &Dataset, examples: HashSet<Example>) -> Result<HashSet<Example>> {
    let mut trained = HashSet::new();
    each_example(dataset, |example, split| {
        if split & Vertex::TRAIN != 0 && examples.contains(&example) {
            trained.insert(example);
        }
    })?;
    Ok(trained)
}

/// Visits the pairs, or else the vertices, with their splits. A pair that is left to the messages counts as training.
fn each_example(dataset: &Dataset, mut visit: impl FnMut(Example, u8)) -> Result<()> {
    if dataset.meta().pairs.is_none() {
        return each_vertex(dataset, |row, vertex| visit(([row; 2], 0), vertex.split));
    }
    let mut ends = Vec::new();
    for tile in 0..dataset.meta().tiles() {
        dataset.read_pairs(TileId(tile), &mut ends)?;
        for end in ends.iter().filter(|it| !it.is_tail()) {
            visit(([end.vertex, end.partner], end.pair_type()), end.split().max(Vertex::TRAIN));
        }
    }
    Ok(())
}

fn each_vertex(dataset: &Dataset, mut visit: impl FnMut(u32, &Vertex)) -> Result<()> {
    let mut vertices = Vec::new();
    for tile in 0..dataset.meta().tiles() {
        let rows = dataset.meta().tile_range(TileId(tile));
        vertices.resize(rows.len(), Vertex::default());
        dataset.read_vertices(rows.clone(), &mut vertices)?;
        rows.zip(&vertices).for_each(|(row, vertex)| visit(row, vertex));
    }
    Ok(())
}
