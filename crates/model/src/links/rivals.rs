//! The random pairs that held-out pairs are set against, for ROC-AUC and average precision.
//!
//! Each held-out pair wants one *rival*: a pair of its type and kinds that the dataset lacks, all of them equally likely.
//! Only a head's tile knows which of its pairs are true. So all that is wanted is counted first, and then dealt out to
//! the heads in turn, in a shuffled order of their ranks. A head draws its tails from the pool. Draws that hit a true pair
//! are counted again, and dealt to the next heads in another round. Nothing depends on which tile a vertex is in.

use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};
use stratum_base::progress;
use stratum_graph::{Candidate, Meta, PairEnd, Vertex};
use stratum_kernels::scoring;

use super::pool::Shuffle;
use super::{Decoding, Links, Tile, is_held_out};
use crate::curves::Key;
use crate::twice::digest;

/// Where nearly all pairs are true, those that have no rival after so many rounds get none.
pub const MOST_ROUNDS: u64 = 32;

/// The most draws in all rounds together. This bounds the keys of a tile.
fn most_draws(held_out: u64) -> u64 {
    (4 * held_out).max(1 << 16)
}

/// The most rivals whose heads are in one tile.
pub(crate) fn most_in_tile(meta: &Meta) -> u64 {
    let smallest = meta.pairs.iter().flat_map(|it| &it.kinds).filter(|&&size| size > 0).min();
    smallest.map_or(0, |&size| meta.tile_rows as u64 * most_draws(meta.val + meta.test).div_ceil(size.into()))
}

/// Pairs that may have each other's rivals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
struct Group {
    head_kind: u16,
    pair_type: u16,
    tail_kind: u16,
    split: u16,
}

/// How many rivals one group lacks.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
pub struct Wanted {
    group: Group,
    count: u64,
    /// The product of the two, which adds up as the count does.
    checksum: u64,
}

impl Wanted {
    fn new(group: Group, count: u64) -> Self {
        Self { group, count, checksum: count.wrapping_mul(bytemuck::cast::<_, u64>(group) << 1 | 1) }
    }
}

/// Adds up what is [`Wanted`], by group.
#[derive(Default)]
pub struct Census(BTreeMap<Group, [u64; 2]>);

impl Census {
    /// Counts some more.
    pub fn add(&mut self, Wanted { group, count, checksum }: Wanted) {
        progress::note();
        let sums = self.0.entry(group).or_default();
        *sums = [sums[0].wrapping_add(count), sums[1].wrapping_add(checksum)];
    }

    /// The total of each group, in order.
    pub fn totals(self) -> Vec<Wanted> {
        self.0.into_iter().map(|(group, [count, checksum])| Wanted { group, count, checksum }).collect()
    }
}

/// What the work on a tile yields.
#[derive(Clone, Copy)]
pub enum Found {
    /// The score of a held-out pair, or of a rival.
    Key(Key),
    /// Rivals that the next round is to draw.
    Wanted(Wanted),
}

/// One round of draws. Each kind of head numbers its draws, and goes on counting from round to round.
#[derive(Default)]
pub struct Round {
    number: u64,
    wanted: Vec<Wanted>,
    /// For each of those, the number after its last draw.
    ends: Vec<u64>,
    /// The same for each kind.
    drawn: Vec<u64>,
}

impl Round {
    /// Whether the drawing is over.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// Changes if any of it does.
    pub fn digest(&self) -> u64 {
        digest(digest(digest(self.number, &self.wanted), &self.ends), &self.drawn)
    }

    /// Whether its counts are those that were found.
    pub fn is_intact(&self) -> bool {
        self.wanted.iter().all(|it| Wanted::new(it.group, it.count).checksum == it.checksum)
    }
}

impl Links {
    /// How many vertices of each kind may be a rival's tail. More than there are rivals would add little.
    pub(super) fn rival_tails(&self) -> usize {
        if self.curves.is_empty() { 0 } else { self.held_out.clamp(1000, 20_000) as usize }
    }

    fn groups(&self) -> u64 {
        (2 * self.types * self.kinds.len().pow(2)) as u64
    }

    /// Which of so many `replicas` adds up a group. They take all possible groups in turn.
    pub fn counter_of(&self, Wanted { group, .. }: &Wanted, replicas: usize) -> usize {
        let [head, pair_type, tail] = [group.head_kind, group.pair_type, group.tail_kind].map(usize::from);
        let is_test = group.split == u16::from(Vertex::TEST);
        (2 * ((pair_type * self.kinds.len() + head) * self.kinds.len() + tail) + usize::from(is_test))
            % replicas
    }

    /// The most bytes of [`Wanted`] that one of so many `replicas` finds, adds up or is told, in so many `rounds`.
    pub fn most_wanted_bytes(&self, replicas: u64, rounds: u64) -> u64 {
        let all = (rounds * self.held_out).min(self.held_out + most_draws(self.held_out));
        let most = all.min(rounds * self.groups().next_multiple_of(replicas));
        if self.curves.is_empty() { 0 } else { most * size_of::<Wanted>() as u64 }
    }

    /// The round after `last`, which draws the totals of what all tiles have `wanted` in that.
    pub fn next_round(&self, last: &Round, mut wanted: Vec<Wanted>) -> Round {
        progress::bounded(|| wanted.sort_unstable_by_key(|it| it.group));
        let mut round =
            Round { number: last.number + 1, wanted, ends: Vec::new(), drawn: last.drawn.clone() };
        round.drawn.resize(self.kinds.len(), 0);
        let draws = || round.wanted.iter().map(|it| &it.count).chain(&round.drawn).sum::<u64>();
        if round.is_intact() && round.number <= MOST_ROUNDS && draws() <= most_draws(self.held_out) {
            round.ends.extend(round.wanted.iter().map(|Wanted { group, count, .. }| {
                round.drawn[usize::from(group.head_kind)] += count;
                round.drawn[usize::from(group.head_kind)]
            }));
        }
        round
    }

    /// Makes the key of a pair from its group, its head, its tail's embedding, and whether it is true.
    fn keys<'t, 'a>(
        &'t self,
        tile: &'t Tile,
        decoding: Decoding<'a>,
    ) -> impl FnMut(Group, u32, &[f32], bool) -> Found + use<'t, 'a> {
        let (own, mut query) = (self.own(&tile.room, decoding), vec![0.0; self.width]);
        move |group, head, tail, is_true| {
            let pair_type = group.pair_type.into();
            self.query(&mut query, (decoding.rows)(head)[0], pair_type, decoding.weights);
            let score = match own {
                Some(own) => own.logit([&query, tail], pair_type),
                None => scoring::dot(&query, tail),
            };
            Found::Key(self.curves.key(pair_type, score.into(), group.split as u8, is_true))
        }
    }

    /// Gives `take` the key of each of a tile's validation and test pairs and its want of a rival, if the job has curves.
    pub fn add_keys(&self, tile: &Tile, decoding: Decoding, mut take: impl FnMut(Found)) {
        if self.curves.is_empty() {
            return;
        }
        let mut key = self.keys(tile, decoding);
        let is_alike = |a: &PairEnd, b: &PairEnd| {
            a.has_query_of(b) && (a.is_tail(), a.split()) == (b.is_tail(), b.split())
        };
        for ends in tile.ends.chunk_by(is_alike).filter(|ends| is_held_out(&ends[0]) && !ends[0].is_tail()) {
            let group = Group {
                head_kind: tile.own(&ends[0]).kind as u16,
                pair_type: ends[0].pair_type() as u16,
                tail_kind: ends[0].answer().kind as u16,
                split: ends[0].split().into(),
            };
            ends.iter().for_each(|end| take(key(group, end.vertex, (decoding.rows)(end.partner)[0], true)));
            take(Found::Wanted(Wanted::new(group, ends.len() as u64)));
        }
    }

    /// Makes the draws of a round that fall to a tile's vertices. `take` gets the rivals' keys, and what is still wanted.
    pub fn draw_rivals(&self, tile: &Tile, decoding: Decoding, round: &Round, mut take: impl FnMut(Found)) {
        let (pool, mut key) = (decoding.pool, self.keys(tile, decoding));
        let mut is_known = vec![false; self.rival_tails()];
        let streams = Vec::from_iter(self.kinds.iter().zip(0..).map(|(&size, kind)| {
            let stream = self.stream.split(3).split(kind);
            (Shuffle::new(size, stream), stream)
        }));
        for (&Candidate { kind, rank }, head) in tile.candidates.iter().zip(tile.first_vertex..) {
            let [first, last] = [kind, kind + 1]
                .map(|kind| round.wanted.partition_point(|it| u32::from(it.group.head_kind) < kind));
            let (wanted, ends) = (&round.wanted[first..last], &round.ends[first..last]);
            let ((shuffle, stream), heads) = (streams[kind as usize], u64::from(self.kinds[kind as usize]));
            let Some(place) = shuffle.place(rank).filter(|_| first < last) else { continue };
            let mut draw = place + (ends[0] - wanted[0].count).saturating_sub(place).next_multiple_of(heads);
            while draw < round.drawn[kind as usize] {
                let at = ends.partition_point(|&end| end <= draw);
                let (group, mut misses) = (wanted[at].group, 0);
                let first_slot = pool.slots(group.tail_kind.into()).start;
                let tails = self.rival_tails().min(self.kinds[usize::from(group.tail_kind)] as usize);
                let known = self.known_answers(tile, head, group).filter_map(|it| pool.held_slot(it));
                let known = known.map(|slot| slot - first_slot).filter(|&tail| tail < tails);
                known.clone().for_each(|tail| is_known[tail] = true);
                while draw < ends[at] {
                    progress::note();
                    let tail = stream.split(draw).bits(0) as usize % tails;
                    if is_known[tail] {
                        misses += 1;
                    } else {
                        take(key(group, head, pool.row(first_slot + tail), false));
                    }
                    draw += heads;
                }
                known.for_each(|tail| is_known[tail] = false);
                if misses > 0 {
                    take(Found::Wanted(Wanted::new(group, misses)));
                }
            }
        }
    }

    /// The tails that `head` is known to have in a group's type and kind, from any split.
    fn known_answers(&self, tile: &Tile, head: u32, group: Group) -> impl Iterator<Item = Candidate> + Clone {
        let asked = (head, usize::from(group.pair_type), u32::from(group.tail_kind));
        let query = |end: &PairEnd| (end.vertex, end.pair_type(), end.answer().kind);
        let ends = tile.ends[tile.ends.partition_point(|end| query(end) < asked)..].iter();
        ends.take_while(move |end| query(end) == asked)
            .inspect(|_| progress::note())
            .filter(|end| self.undirected || !end.is_tail())
            .map(PairEnd::answer)
    }
}
