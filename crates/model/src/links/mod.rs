//! Link prediction. The model's output is an embedding `z` of each vertex, and a decoder scores a pair:
//!
//! ```text
//! dot:       s(u, v)    = z[u] · z[v]
//! DistMult:  s(u, r, v) = (z[u] ⊙ R[r]) · z[v]        (Yang et al., 2015)
//! own:       any row-wise function of z[u], r and z[v]: see `Scorer`
//! ```
//!
//! Each end of a pair asks a *query*: which vertices of the other end's kind are paired with this one, by this
//! type? The true answer competes with a [`Pool`] of negatives that all queries share, so they score as one dense
//! product. All of a vertex's queries are worked out with its tile, in the order of the dataset. The result
//! therefore does not depend on who holds the tile, or the partners' rows.

mod loss;
mod own;
mod own_loss;
mod pool;
mod ranking;
pub mod rivals;
mod scorer;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::{TileId, bad_input, progress};
use stratum_graph::{Candidate, Dataset, Likeness, Meta, PairEnd, TileEdges, Vertex};
use stratum_job::{LinkLoss, Metric, TrainingSpec};
use stratum_kernels::random::Stream;
use stratum_kernels::{dense, entries};

pub use loss::LinkSums;
use own::{Own, Room};
use own_loss::OwnLoss;
pub use pool::Pool;
pub use scorer::{Pair, Scorer, Scratch};

use crate::curves::Curves;
use crate::{Model, Objective, Param, Purpose, Weights};

/// How many queries are scored in one product.
const QUERY_ROWS: usize = 48;

/// What scores a pair.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decoder {
    /// The dot product.
    Dot,
    /// DistMult, with a row of this parameter for each type of pair. If it has twice as many, a tail asks for its
    /// head by a row of the second half.
    DistMult(Param),
    /// [`Model::scorer`]. It need not be symmetric, so a head and a tail ask apart.
    Own,
}

/// The loss and the metric of a job on a dataset with pairs.
#[derive(Clone, Debug, PartialEq)]
pub struct Links {
    /// What scores a pair.
    pub decoder: Decoder,
    /// The columns of an embedding.
    pub width: usize,
    /// The user's own decoder, if it is that.
    pub scorer: Option<Scorer>,
    /// The decoder's parameters in order, each with its entries.
    parameters: Vec<(Param, usize)>,
    loss: LinkLoss,
    /// The user's own, which then takes the place of binary cross-entropy.
    own_loss: Option<OwnLoss>,
    metrics: Vec<Metric>,
    metric_revision: Option<u32>,
    curves: Curves,
    /// At least 1.
    types: usize,
    /// The ways to ask a query: each type, and each reciprocal type if the decoder has them.
    relations: usize,
    /// [`Pairs::kinds`](stratum_graph::Pairs::kinds).
    kinds: Vec<u32>,
    /// The most negatives of each kind in training, and in evaluation.
    negatives: [usize; 2],
    /// Whether answers are ranked among only some of their kind.
    is_sampled: bool,
    most_tile_ends: usize,
    /// How many validation and test pairs there are.
    held_out: u64,
    /// Whether a known pair also rules out its reverse when answers are ranked.
    undirected: bool,
    /// Whether some edges may state pairs that the dataset does not list, and ranks are taken.
    may_rank_without_edges: bool,
    /// Which edges those are, once that is [known](Self::knowing).
    likeness: Option<Likeness>,
    has_types: bool,
    stream: Stream,
    batches_per_epoch: u64,
    /// What a batch's summed loss is multiplied by: one over the ends that a batch has on average.
    scale: f64,
}

/// A vertex's embedding, and its row of [`Links::normalize`].
pub type Partner<'a> = [&'a [f32]; 2];

/// What the decoder is given for any tile.
#[derive(Clone, Copy)]
pub struct Decoding<'a> {
    /// The version in use.
    pub weights: &'a Weights,
    /// The negatives.
    pub pool: &'a Pool,
    /// Finds any vertex of the tile, or that one of its [`Tile::partners`] names.
    pub rows: &'a (dyn Fn(u32) -> Partner<'a> + Sync),
}

/// One tile's pairs, and a thread's room to work on them.
pub struct Tile {
    first_vertex: u32,
    candidates: Vec<Candidate>,
    ends: Vec<PairEnd>,
    /// The edges out of its vertices and into them, while answers are ranked.
    edges: [TileEdges; 2],
    /// [`QUERY_ROWS`] queries, their scores against the pool, and their gradients.
    queries: Vec<f32>,
    scores: Vec<f32>,
    query_gradients: Vec<f32>,
    /// The tile's share of the loss, and of the gradients of the pool and of the decoder's parameters.
    loss: f32,
    pool_gradient: Vec<f32>,
    relation_gradient: Vec<f32>,
    room: Room,
}

impl Tile {
    /// The other end of each pair that will be scored.
    pub fn partners(&self, training: bool) -> impl Iterator<Item = u32> {
        self.ends.iter().filter(move |end| training || is_held_out(end)).map(|end| end.partner)
    }

    fn own(&self, end: &PairEnd) -> Candidate {
        self.candidates[(end.vertex - self.first_vertex) as usize]
    }
}

/// Whether a known pair rules out its reverse too.
pub fn is_undirected(meta: &Meta) -> bool {
    meta.symmetric
        || meta.pairs.as_ref().is_some_and(|it| it.symmetric_but_for_features || it.symmetric_but_for_types)
}

fn is_held_out(end: &PairEnd) -> bool {
    end.split() & (Vertex::VAL | Vertex::TEST) != 0
}

impl Links {
    /// There is none for a dataset without pairs. Options that do not suit the dataset are refused.
    pub fn new(model: &Model, meta: &Meta, training: &TrainingSpec) -> Result<Option<Self>> {
        let (Some(pairs), Some(decoder)) = (&meta.pairs, model.decoder) else {
            let is_chosen =
                training.loss.is_some() || training.negatives.or(training.eval_negatives).is_some();
            if is_chosen && training.epochs > 0 {
                bad_input!(
                    "[training] loss, negatives and eval_negatives are for a dataset with pairs: leave them out"
                );
            }
            return Ok(None);
        };
        let parameters =
            if let Decoder::DistMult(param) = decoder { vec![param] } else { model.scorer_parameters() };
        if model.loss.is_some() && training.loss == Some(LinkLoss::CrossEntropy) {
            bad_input!("the model has a loss of its own: leave [training] loss out");
        }
        let scorer = Scorer::of(model);
        let gives_probabilities = scorer.as_ref().is_some_and(|it| it.gives_probabilities);
        // Where every edge has a reverse, none says which way its pair would go.
        let is_reciprocal = matches!(decoder, Decoder::DistMult(it) if model.parameters[it.0].shape[0] > pairs.types.max(1) as usize);
        let edges_state_pairs = meta.edges > 0
            && (pairs.types == 0 || meta.edge_types > 0)
            && !(is_reciprocal && is_undirected(meta));
        let metrics = Objective::metrics_for(meta.labels, training);
        Ok(Some(Self {
            may_rank_without_edges: edges_state_pairs
                && training.eval_every > 0
                && metrics.iter().any(|it| it.ranks()),
            likeness: None,
            has_types: pairs.types > 0,
            decoder,
            scorer,
            parameters: parameters.into_iter().map(|it| (it, model.parameters[it.0].entries())).collect(),
            width: model.nodes[model.output().0].width,
            loss: if model.loss.is_some() { LinkLoss::BinaryCrossEntropy } else { training.link_loss() },
            own_loss: model.loss.as_ref().map(|loss| OwnLoss::new(loss, gives_probabilities)),
            metrics,
            metric_revision: ranking::revision(Objective::metric_for(meta.labels, training), decoder, meta),
            curves: Curves::new(meta, training),
            types: pairs.types.max(1) as usize,
            relations: match decoder {
                Decoder::Dot => pairs.types.max(1) as usize,
                Decoder::DistMult(param) => model.parameters[param.0].shape[0],
                Decoder::Own => 2 * pairs.types.max(1) as usize,
            },
            kinds: pairs.kinds.clone(),
            negatives: [training.negatives.unwrap_or(256), training.most_ranked()].map(|it| it as usize),
            is_sampled: Objective::samples_ranks(meta, training),
            most_tile_ends: pairs.most_tile_ends as usize,
            held_out: meta.val + meta.test,
            undirected: is_undirected(meta),
            stream: Stream::new(training.seed).split(Purpose::Links as u64),
            batches_per_epoch: training.batches_per_epoch,
            scale: training.batches_per_epoch as f64 / (2 * meta.train) as f64,
        }))
    }

    /// The words of a [`Tile`]'s buffers, in the order of its fields.
    fn tile_words(&self) -> [usize; 5] {
        let widest =
            self.kinds.iter().map(|&size| self.negatives[0].max(self.negatives[1]).min(size as usize)).max();
        let queries = QUERY_ROWS * self.width;
        [
            queries,
            QUERY_ROWS * widest.unwrap_or(0),
            queries + 3 * self.width,
            self.pool_rows(true) * self.width,
            self.parameters.iter().map(|it| it.1).sum(),
        ]
    }

    /// The memory of [`Self::tile`].
    pub fn tile_bytes(&self) -> u64 {
        let scratch = self.scorer.as_ref().map_or(0, Scorer::scratch_bytes)
            + self.own_loss.as_ref().map_or(0, |it| it.scratch_bytes);
        (4 * self.tile_words().iter().sum::<usize>() + scratch + self.most_tile_ends * size_of::<PairEnd>())
            as u64
    }

    /// Room for any tile.
    pub fn tile(&self) -> Tile {
        let [queries, scores, query_gradients, pool_gradient, relation_gradient] =
            self.tile_words().map(|words| vec![0.0; words]);
        let ends = Vec::with_capacity(self.most_tile_ends);
        Tile {
            first_vertex: 0,
            candidates: Vec::new(),
            ends,
            edges: Default::default(),
            queries,
            scores,
            query_gradients,
            loss: 0.0,
            pool_gradient,
            relation_gradient,
            room: Room {
                scratch: self.scorer.as_ref().map(Scorer::scratch).unwrap_or_default().into(),
                draws: None,
            },
        }
    }

    /// Reads the pairs that `batch` learns from, or for an evaluation all of them.
    pub fn read(&self, dataset: &Dataset, id: TileId, batch: Option<u64>, tile: &mut Tile) -> Result<()> {
        (tile.first_vertex, tile.candidates) =
            (dataset.meta().tile_range(id).start, dataset.read_candidates(id)?);
        let mut ends = std::mem::take(&mut tile.ends);
        let outcome = dataset.read_pairs(id, &mut ends);
        if let Some(batch) = batch.filter(|_| outcome.is_ok()) {
            // Each epoch deals the pairs out afresh.
            let (count, shares) =
                (self.batches_per_epoch, self.stream.split(0).split(batch / self.batches_per_epoch));
            let share =
                |end: &PairEnd| (u64::from(pair_stream(shares, tile.own(end), end).bits(0)) * count) >> 32;
            ends.retain(|end| end.split() == Vertex::TRAIN && (count == 1 || share(end) == batch % count));
        }
        tile.ends = ends;
        tile.room.draws = batch.map(|batch| self.stream.split(4).split(batch));
        outcome
    }

    /// Whether a parameter is the decoder's.
    pub fn reads(&self, param: Param) -> bool {
        self.parameters.iter().any(|it| it.0 == param)
    }

    fn own<'t, 'a>(&'t self, room: &'t Room, decoding: Decoding<'a>) -> Option<Own<'t, 'a>> {
        self.scorer.as_ref().map(|scorer| Own::load(scorer, room, decoding))
    }

    /// Sets `query` to what the other end's embedding is multiplied by.
    fn query(&self, query: &mut [f32], row: &[f32], relation: usize, weights: &Weights) {
        match self.factors(relation, weights) {
            None => query.copy_from_slice(row),
            Some(relation) => entries::zip(query, row, relation, |z, r| z * r),
        }
    }

    /// The relations by which an end asks, and by which its partner does.
    fn relations_of(&self, end: &PairEnd) -> [usize; 2] {
        [end.is_tail(), !end.is_tail()]
            .map(|is_tail| end.pair_type() + usize::from(is_tail) * (self.relations - self.types))
    }

    fn factors<'w>(&self, relation: usize, weights: &'w Weights) -> Option<&'w [f32]> {
        let Decoder::DistMult(param) = self.decoder else { return None };
        Some(&weights[param][relation * self.width..][..self.width])
    }

    /// Scores the queries that have a `wanted` end against the pool, a few at a time and one kind after another.
    fn each_product(
        &self,
        (ends, queries, scores): (&[PairEnd], &mut [f32], &mut [f32]),
        (Decoding { weights, pool, rows }, own): (Decoding, Option<Own>),
        wanted: fn(&PairEnd) -> bool,
        mut visit: impl FnMut(Product),
    ) {
        for kind in (0..self.kinds.len()).filter(|&kind| self.kinds[kind] > 0) {
            let all = ends.chunk_by(PairEnd::has_query_of).flat_map(|both| {
                both.chunk_by(|a, b| self.relations_of(a) == self.relations_of(b))
                    .map(move |ends| (ends, both))
            });
            let mut all =
                all.filter(|(ends, _)| ends[0].answer().kind as usize == kind && ends.iter().any(wanted));
            loop {
                let (ends, either_way): (Vec<_>, Vec<_>) = all.by_ref().take(QUERY_ROWS).unzip();
                if ends.is_empty() {
                    break;
                }
                let (negatives, queries) = (pool.slots(kind).len(), &mut queries[..ends.len() * self.width]);
                for (query, ends) in queries.chunks_exact_mut(self.width).zip(&ends) {
                    self.query(query, rows(ends[0].vertex)[0], self.relations_of(&ends[0])[0], weights);
                }
                let scores = &mut scores[..ends.len() * negatives];
                if let Some(own) = own {
                    own.score_negatives(&ends, scores);
                } else {
                    progress::bounded(|| dense::product(scores, queries, pool.by_column(kind), negatives));
                }
                visit(Product { kind, negatives, ends: &ends, either_way: &either_way, queries, scores });
            }
        }
    }
}

/// Some queries for one kind of vertex, with a row each of `queries` and `scores`.
struct Product<'a> {
    kind: usize,
    negatives: usize,
    ends: &'a [&'a [PairEnd]],
    /// Those, and the ends with which the same vertex asks from the pair's other side.
    either_way: &'a [&'a [PairEnd]],
    queries: &'a [f32],
    scores: &'a mut [f32],
}

/// A stream that both ends of a pair agree on, and that does not depend on how import ordered the vertices.
fn pair_stream(stream: Stream, own: Candidate, end: &PairEnd) -> Stream {
    let [own, other] = [own, end.answer()].map(|it| u64::from(it.kind) << 32 | u64::from(it.rank));
    let [head, tail] = if end.is_tail() { [other, own] } else { [own, other] };
    stream.split(head).split(tail << 16 | end.pair_type() as u64)
}
