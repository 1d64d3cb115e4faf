//! Evaluates the validation and test pairs.
//!
//! For MRR and Hits@k each end's answer is ranked in the pool, less the other answers that the dataset knows, as pairs or
//! as edges. A tie counts as half a place. For ROC-AUC and average precision each pair is set against a [rival](super::rivals), and the
//! result is the mean over types.

use std::collections::BTreeSet;
use std::sync::Mutex;

use anyhow::Result;
use stratum_base::{lock, progress};
use stratum_graph::{Dataset, Direction, Likeness, Meta, PairEnd, TileEdges, Vertex};
use stratum_job::{LinkLoss, Metric};
use stratum_kernels::binned::Block;
use stratum_kernels::exact::{self, Terms};
use stratum_kernels::scoring;

use super::{Decoder, Decoding, Links, Product, Tile, is_held_out, is_undirected};
use crate::curves::{self, Areas};
use crate::{Model, Scores};

/// A split's tally starts with these exact sums: the loss and the ends. One for each metric of ranks follows.
const SUMS: usize = 2;

/// [`Scores::metric_revision`] for a job's `metric`.
pub(super) fn revision(metric: Metric, decoder: Decoder, meta: &Meta) -> Option<u32> {
    // The first definitions drew rivals from a pair's tile, and under the user's decoder left out no reverses.
    let is_revised = metric.has_curves() || decoder == Decoder::Own && is_undirected(meta);
    let has_reverse_types = meta.pairs.as_ref().is_some_and(|it| it.symmetric_but_for_types);
    has_reverse_types.then_some(2).or(is_revised.then_some(1))
}

/// The revision of a metric of ranks that leaves edges out too.
const WITHOUT_EDGES: u32 = 3;

fn split_of(end: &PairEnd) -> usize {
    usize::from(end.split() == Vertex::TEST)
}

impl Links {
    /// Has ranks leave out the edges that state a pair. An assignment of an earlier build has no `likeness`.
    pub fn knowing(self, likeness: Option<&Likeness>) -> Self {
        let likeness = likeness.filter(|_| self.may_rank_without_edges).cloned();
        let is_revised = likeness.is_some() && self.metrics[0].ranks();
        Self {
            likeness,
            metric_revision: is_revised.then_some(WITHOUT_EDGES).or(self.metric_revision),
            ..self
        }
    }

    /// Whether they would, which the budget has room for.
    pub fn may_rank_without_edges(&self) -> bool {
        self.may_rank_without_edges
    }

    /// Whether they do.
    pub fn ranks_without_edges(&self) -> bool {
        self.likeness.is_some()
    }

    /// The rows of the vertices that edges give as answers to the query of `end`, as its heads or as its tails.
    fn answers_by_edge(
        &self,
        (edges, row): (&[TileEdges; 2], usize),
        end: &PairEnd,
        as_tail: bool,
    ) -> impl Iterator<Item = u32> {
        let pair_type = end.pair_type() as u32;
        let sides = self.likeness.iter().flat_map(move |it| [(it, &edges[0], false), (it, &edges[1], true)]);
        sides.flat_map(move |(likeness, edges, is_inward)| {
            let states_one = move |&at: &usize| {
                progress::note();
                let edge_type = edges.types.get(at).map_or(0, |&it| it.into());
                let is_tail = is_inward != likeness.is_reverse_of(edge_type, pair_type);
                (!self.has_types || likeness.is_of(edge_type, pair_type))
                    && (self.undirected || is_tail == as_tail)
            };
            edges.span(row).filter(states_one).map(move |at| edges.neighbours[at])
        })
    }

    fn by_rank(&self) -> impl Iterator<Item = Metric> {
        self.metrics.iter().copied().filter(|metric| metric.ranks())
    }

    /// The size of the tally that [`Self::add_scores`] adds to.
    pub fn score_blocks(&self) -> usize {
        2 * (SUMS + self.by_rank().count())
    }

    /// Adds a tile's validation and test pairs to `tally`.
    pub fn add_scores(
        &self,
        tile: &mut Tile,
        decoding: Decoding,
        dataset: &Dataset,
        tally: &Mutex<&mut [Block]>,
    ) -> Result<()> {
        if self.ranks_without_edges() && tile.ends.iter().any(is_held_out) {
            let id = dataset.meta().tile_of(tile.first_vertex);
            let mut both = [Direction::Out, Direction::In].into_iter().zip(&mut tile.edges);
            both.try_for_each(|(direction, edges)| dataset.read_edges(id, direction, edges))?;
        }
        let (Decoding { pool, rows, .. }, split_blocks) = (decoding, self.score_blocks() / 2);
        let mut sums = [(); 2].map(|()| Vec::from_iter((0..split_blocks).map(|_| Terms::default())));
        let ranks = split_blocks > SUMS;
        let Tile { first_vertex, ends, edges, queries, scores, room, .. } = tile;
        let own = self.own(room, decoding);
        let score = |query: &[f32], end: &PairEnd| {
            let Some(own) = own else { return scoring::chained_dot(query, rows(end.partner)[0]) };
            own.score_answers(std::iter::once(end)).next().expect("each has one")
        };
        self.each_product(
            (ends, queries, scores),
            (decoding, own),
            is_held_out,
            |Product { kind, negatives, ends, either_way, queries, scores }| {
                // A reciprocal type is another relation.
                let known = if own.is_some() { either_way } else { ends };
                // The loss is that of a pool as large as a batch's.
                let excess =
                    libm::log(negatives as f64 / self.negatives[0].min(self.kinds[kind] as usize) as f64);
                let excess = if self.loss == LinkLoss::CrossEntropy { excess } else { 0.0 };
                for (((ends, known), query), scores) in ends
                    .iter()
                    .zip(known)
                    .zip(queries.chunks_exact(self.width))
                    .zip(scores.chunks_exact_mut(negatives))
                {
                    let scored =
                        || ends.iter().filter(|end| is_held_out(end)).map(|end| (end, score(query, end)));
                    // The scores of the known tails, and of the known heads.
                    let known = [false, true].map(|is_tail| {
                        let known =
                            known.iter().filter(|end| ranks && (self.undirected || end.is_tail() == is_tail));
                        // One at a time, since `from_iter` would first list every repeat of a pair.
                        let mut slots = BTreeSet::new();
                        let row = (ends[0].vertex - *first_vertex) as usize;
                        let linked = self.answers_by_edge((edges, row), &ends[0], is_tail);
                        let linked = linked.filter_map(|row| pool.slot_of_row(row, kind));
                        for slot in known.filter_map(|end| pool.slot(end.answer())).chain(linked) {
                            progress::note();
                            slots.insert(slot);
                        }
                        Vec::from_iter(slots.iter().map(|slot| scores[slot - pool.slots(kind).start]))
                    });
                    for (end, score) in scored().filter(|_| ranks) {
                        let rank = 1.0 + scoring::count_better(scores, score)
                            - scoring::count_better(&known[usize::from(end.is_tail())], score);
                        for (metric, sum) in self.by_rank().zip(&mut sums[split_of(end)][SUMS..]) {
                            sum.push(metric.hits_at().map_or(1.0 / rank, |k| f64::from(rank <= k.into())));
                        }
                    }
                    let [bar, negative_loss] = self.weigh_negatives(scores, false).map(f64::from);
                    for (end, score) in scored() {
                        sums[split_of(end)][0]
                            .push(self.answer_loss(score, bar - excess, false) + negative_loss);
                        sums[split_of(end)][1].push(1.0);
                    }
                }
            },
        );
        for (sums, tally) in sums.iter().zip(lock(tally).chunks_mut(split_blocks)) {
            sums.iter().zip(tally).for_each(|(terms, sum)| terms.add_to(sum));
        }
        Ok(())
    }

    /// The scores of an epoch, from the tally of all tiles and the areas of all keys.
    pub fn scores(&self, tally: &[Block], areas: &[Areas], model: &Model, epoch: u64) -> Result<Scores> {
        let sum = |split: usize, at: usize| exact::value(&tally[split * self.score_blocks() / 2 + at])[0];
        let losses = [0, 1].map(|split| (sum(split, 1) != 0.0).then(|| sum(split, 0) / sum(split, 1)));
        let score = |metric, split| match self.by_rank().position(|it| it == metric) {
            Some(at) => Some(sum(split, SUMS + at) / sum(split, 1)),
            None => curves::mean(metric, areas, split),
        };
        let scores = Scores::new((&self.metrics, self.is_sampled), losses, score, (model, epoch))?;
        Ok(Scores { metric_revision: self.metric_revision, ..scores })
    }
}
