//! Whether a run that goes on with another dataset would be scored on what the old run has learned.
//!
//! The splits themselves are compared, so it does not matter whether import or the user drew them.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Result, ensure};
use stratum_base::{BadInput, TileId, bad_input};
use stratum_cluster::assignment::Subject;
use stratum_cluster::run_folder::RunFolder;
use stratum_graph::partial::Part;
use stratum_graph::{Dataset, Direction, Kept, Likeness, TileEdges, Vertex};
use stratum_model::links::{Decoder, is_undirected};
use stratum_supply::{Need, OnDemand};

use super::old_run::OldRun;
use crate::partners::NAMES;
use crate::places::may_open_dataset;

/// At most so many are looked up, of validation and of test each.
const SAMPLE: u64 = 1 << 15;
/// Fewer pairs are looked for among the edges, since each takes the edges of a tile.
const EDGE_SAMPLE: usize = 1 << 10;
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
    let samples = samples(&new_dataset)?;
    let ends = samples.iter().flatten().flat_map(|it| it.0).collect();
    let comparison =
        Comparison { old_rows: old_rows(&old_dataset, &new_dataset, kept, ends)?, samples, is_ordered };
    let harmful = |shares: [f64; 2]| {
        let (share, (_, name)) = shares.into_iter().zip(HELD_OUT).find(|it| it.0 > HARMLESS_SHARE)?;
        Some(format!("{:.0}% of its {name} {what}", 100.0 * share))
    };
    if let Some(some) = harmful(comparison.learned_shares(&old_dataset, &new_dataset)?) {
        bad_input!(
            "the job cannot go on from {run}: the dataset has another split. That run was trained on {some}, so the scores \
             would be too high. Import it with the split of {location} (the same --fold or --draw-split, and --split-seed, \
             or the same split of your own), or leave out --from to train from the start"
        );
    }
    if new.dataset.pairs.is_some()
        && let Some(some) = harmful(comparison.shown_shares(location, &new.job.dataset)?)
    {
        bad_input!(
            "the job cannot go on from {run}: the dataset holds out what that run has seen. It had {some} as edges, so the \
             scores would be too high. Hold out pairs that are no edges of {location}, or leave out --from to train from \
             the start. If those edges say nothing about the pairs, pass --same-split"
        );
    }
    Ok(())
}

/// Some of each of [`HELD_OUT`].
fn samples(dataset: &Dataset) -> Result<[Vec<Example>; 2]> {
    let (counts, mut seen) = ([dataset.meta().val, dataset.meta().test], [0; 2]);
    let mut samples = [Vec::new(), Vec::new()];
    each_example(dataset, |example, split| {
        for at in (0..2).filter(|&at| split & HELD_OUT[at].0 != 0) {
            if seen[at] % counts[at].div_ceil(SAMPLE).max(1) == 0 {
                samples[at].push(example);
            }
            seen[at] += 1;
        }
    })?;
    Ok(samples)
}

/// What the new dataset holds out, to be looked up in both. What it has on both sides itself is no change, and import has
/// warned of it.
struct Comparison {
    samples: [Vec<Example>; 2],
    old_rows: HashMap<u32, u32>,
    /// Whether a pair's reverse is another fact.
    is_ordered: bool,
}

impl Comparison {
    fn in_old(&self, ([head, tail], kind): &Example) -> Option<Example> {
        Some(([*self.old_rows.get(head)?, *self.old_rows.get(tail)?], *kind))
    }

    /// For each of [`HELD_OUT`], the share of it that only the old dataset trains on.
    fn learned_shares(&self, old: &Dataset, new: &Dataset) -> Result<[f64; 2]> {
        let ways = |it @ ([head, tail], kind): Example| {
            [it, if self.is_ordered { it } else { ([tail, head], kind) }]
        };
        let sampled = Vec::from_iter(self.samples.iter().flatten().copied().flat_map(ways));
        let learned = trained_among(old, sampled.iter().filter_map(|it| self.in_old(it)).collect())?;
        let on_both_sides = trained_among(new, sampled.into_iter().collect())?;
        let only_in_old = |it: &Example| {
            !on_both_sides.contains(it) && self.in_old(it).is_some_and(|it| learned.contains(&it))
        };
        Ok(self.samples.each_ref().map(|sample| share(sample, |it| ways(*it).iter().any(only_in_old))))
    }

    /// The same for the pairs that only the dataset at the `old` location has as edges.
    fn shown_shares(&self, old: &str, new: &str) -> Result<[f64; 2]> {
        let named = [stratum_supply::open(old, NAMES)?, stratum_supply::open(new, NAMES)?];
        let (then, now) = (Likeness::between(&named[0], &named[1])?, Likeness::of(&named[1])?);
        let samples = self
            .samples
            .each_ref()
            .map(|all| Vec::from_iter(all.iter().copied().step_by(all.len().div_ceil(EDGE_SAMPLE).max(1))));
        let all = || samples.iter().flatten();
        let shown = self.edges_among(old, &then, all().filter_map(|it| self.in_old(it)).collect())?;
        let was_shown = |it: &Example| self.in_old(it).is_some_and(|it| shown.contains(&it));
        let on_both_sides = self.edges_among(new, &now, all().copied().filter(was_shown).collect())?;
        Ok(samples.each_ref().map(|sample| share(sample, |it| was_shown(it) && !on_both_sides.contains(it))))
    }

    /// Those of some `pairs` that an edge shows, as import judges that. An edge is stored at both its ends, so only the
    /// smaller of their tiles is read.
    fn edges_among(
        &self,
        location: &str,
        likeness: &Likeness,
        pairs: Vec<Example>,
    ) -> Result<HashSet<Example>> {
        let source = OnDemand::open(location)?;
        let (dataset, meta) = (source.dataset(), source.dataset().meta());
        let mut by_tile = BTreeMap::<_, Vec<_>>::new();
        for pair in pairs {
            let tiles = pair.0.map(|row| TileId(row / meta.tile_rows as u32));
            let end = usize::from(dataset.tile_edge_bytes(tiles[1]) < dataset.tile_edge_bytes(tiles[0]));
            by_tile.entry(tiles[end]).or_default().push((pair, end));
        }
        source.fetch(&Vec::from_iter(by_tile.keys().flat_map(|&it| Part::edges(meta, it))), &|| Ok(()))?;
        let (mut shown, mut edges) = (HashSet::new(), TileEdges::default());
        for (tile, pairs) in by_tile {
            for direction in [Direction::Out, Direction::In] {
                dataset.read_edges(tile, direction, &mut edges)?;
                for &(pair @ (rows, pair_type), end) in &pairs {
                    let is_reversed = (direction == Direction::Out) != (end == 0);
                    let shows = |edge: usize| {
                        let (own, of_pair) =
                            (edges.types.get(edge).map_or(0, |&it| it.into()), pair_type as u32);
                        likeness.shows(own, of_pair, is_reversed)
                            && (!(is_reversed && self.is_ordered) || likeness.is_reverse_of(own, of_pair))
                    };
                    let span = edges.span((rows[end] - meta.tile_range(tile).start) as usize);
                    shown.extend(
                        span.filter(|&it| edges.neighbours[it] == rows[1 - end]).any(shows).then_some(pair),
                    );
                }
            }
        }
        Ok(shown)
    }
}

fn share(sample: &[Example], is_leak: impl Fn(&Example) -> bool) -> f64 {
    sample.iter().filter(|it| is_leak(it)).count() as f64 / sample.len().max(1) as f64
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
