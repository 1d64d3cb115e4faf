//! What a row costs between two partitions while mirrors are chosen. Tolls rise where partitions are busy or full,
//! which evens them out.

use stratum_base::Partition;
use stratum_graph::{Direction, Meta};

use crate::evening::Loads;

/// What each end of a partial sum is charged, unless it is busy.
const USUAL: f32 = 0.5;

/// A toll rises while an end has over this many times its share of the traffic.
const EVEN_TRAFFIC: f64 = 1.03;

/// Likewise a rent, while a partition has over this many times its share of the rows.
const EVEN_ROWS: f64 = 1.02;

/// In a round, they change by these powers of that excess.
const TOLL_POWER: f64 = 1.5;
const RENT_POWER: f64 = 0.5;

/// A higher toll would only add to the others' traffic.
const HIGHEST_TOLL: f32 = 4.0;

/// Rounds that save less than this share are not worth their time.
const LEAST_GAIN: f64 = 0.005;

/// A row that is owned takes as much memory as this many mirrors, at most.
const MIRRORS_PER_ROW: u64 = 3;

/// The share by which a partition's rows may grow if it has no memory to spare, and if it has plenty.
const GROWTH: [f64; 2] = [0.02, 0.12];

/// What mirrors cost, and where they fit.
pub(crate) struct Terms {
    /// The bytes of a mirror's total, in partial sums.
    pub total_bytes: f64,
    /// The time of that and of the mirror's repeated work, in partial sums.
    pub price: f64,
    /// By partition: the most mirrors that it can hold, and its size over the mean.
    pub room: Vec<u64>,
    pub shares: Vec<f64>,
    /// The most mirrors that any partition gets, whatever its room.
    pub most_listed: u64,
    /// Whether busy partitions may give up tiles, which makes the others' work longer.
    pub may_move_tiles: bool,
}

/// The rows that each partition sends and receives, in all stored directions together.
pub(crate) struct Traffic {
    sums: Vec<[u64; 2]>,
    totals: Vec<[u64; 2]>,
    /// By tile, the sums that its vertices receive, and the totals that they send.
    pub by_tile: Vec<[u32; 2]>,
}

impl Traffic {
    pub fn new(partitions: usize) -> Self {
        Self { sums: vec![[0; 2]; partitions], totals: vec![[0; 2]; partitions], by_tile: Vec::new() }
    }

    pub fn add_sum(&mut self, from: usize, to: usize) {
        self.sums[from][0] += 1;
        self.sums[to][1] += 1;
    }

    pub fn add_total(&mut self, from: usize, to: usize) {
        self.totals[from][0] += 1;
        self.totals[to][1] += 1;
    }

    pub fn merged(mut self, other: Self) -> Self {
        let mine = self.sums.iter_mut().chain(&mut self.totals).flatten();
        mine.zip(other.sums.iter().chain(&other.totals).flatten()).for_each(|(mine, theirs)| *mine += theirs);
        self
    }
}

/// A usual partial sum costs 1.
pub(crate) struct Tolls<'a> {
    terms: &'a Terms,
    /// A mirror serves each stored direction, and is paid for in each.
    directions: f32,
    /// By partition, for sending a sum and for receiving one.
    links: Vec<[f32; 2]>,
    /// By partition, what a mirror there costs besides its total: its work, and a surcharge if room is short.
    rents: Vec<f32>,
    tile_rows: u64,
    /// By partition, the rows that it owns, now and at the start.
    owned_rows: Vec<u64>,
    first_rows: Vec<u64>,
    /// What the last round's traffic cost, in partial sums.
    last_cost: f64,
}

impl<'a> Tolls<'a> {
    pub fn new(terms: &'a Terms, meta: &Meta, owners: &[Partition]) -> Self {
        let (directions, partitions) = (Direction::stored(meta).len() as f32, terms.room.len());
        let rent = (terms.price - terms.total_bytes) as f32;
        let (links, rents, tile_rows) =
            (vec![[USUAL; 2]; partitions], vec![rent; partitions], meta.tile_rows as u64);
        let mut tolls = Self {
            terms,
            directions,
            links,
            rents,
            tile_rows,
            owned_rows: Vec::new(),
            first_rows: Vec::new(),
            last_cost: f64::INFINITY,
        };
        tolls.note_owners(owners);
        Self { first_rows: tolls.owned_rows.clone(), ..tolls }
    }

    pub fn note_owners(&mut self, owners: &[Partition]) {
        self.owned_rows = vec![0; self.links.len()];
        owners.iter().for_each(|owner| self.owned_rows[owner.index()] += self.tile_rows);
    }

    /// The most mirrors that each partition may get now.
    pub fn room(&self) -> Vec<u64> {
        self.room_in_memory().into_iter().map(|room| room.min(self.terms.most_listed)).collect()
    }

    /// All partitions are budgeted like the one that has gained most rows.
    fn room_in_memory(&self) -> Vec<u64> {
        let gained =
            self.owned_rows.iter().zip(&self.first_rows).map(|(now, first)| now.saturating_sub(*first));
        let taken = MIRRORS_PER_ROW * gained.max().unwrap_or(0);
        self.terms.room.iter().map(|room| room.saturating_sub(taken)).collect()
    }

    /// What decides which tiles move, if any may. They come in groups of so many.
    pub fn loads(&self, traffic: &Traffic, wanted: &[u64], tiles_a_group: usize) -> Option<Loads<'a>> {
        let Terms { shares, total_bytes, .. } = self.terms;
        let weight = |tiles: &[[u32; 2]]| {
            tiles.iter().map(|&[sums, totals]| f64::from(sums) + total_bytes * f64::from(totals)).sum::<f64>()
        };
        let weights = Vec::from_iter(traffic.by_tile.chunks(tiles_a_group).map(weight));
        let group_rows = tiles_a_group as u64 * self.tile_rows;
        let spare = self.terms.room.iter().zip(wanted).map(|(room, wanted)| room.saturating_sub(*wanted));
        let spare = spare.sum::<u64>() / wanted.len() as u64 / MIRRORS_PER_ROW;
        let room = |(&now, &first): (&u64, &u64)| {
            let [least, most] = GROWTH.map(|share| (share * first as f64) as u64);
            (first + spare.clamp(least, most)).saturating_sub(now) / group_rows
        };
        self.terms.may_move_tiles.then(|| Loads {
            busyness: self.busyness(traffic).into_iter().map(|[sent, received]| sent.max(received)).collect(),
            shares,
            // Each of its vertices gets a mirror where it was, and a sum from there.
            tear: f64::from(self.directions) * total_bytes * (group_rows * wanted.len() as u64) as f64
                / weights.iter().sum::<f64>().max(1.0),
            weights,
            room: self.owned_rows.iter().zip(&self.first_rows).map(room).collect(),
        })
    }

    /// What each partition sends and receives, over its share of all.
    fn busyness(&self, traffic: &Traffic) -> Vec<[f64; 2]> {
        let each = traffic.sums.iter().zip(&traffic.totals).zip(&self.terms.shares);
        let bytes = Vec::from_iter(each.map(|((sums, totals), share)| {
            [0, 1].map(|end| (sums[end] as f64 + self.terms.total_bytes * totals[end] as f64) / share)
        }));
        let mean = (bytes.iter().flatten().sum::<f64>() / (2 * bytes.len()) as f64).max(1.0);
        bytes.into_iter().map(|ends| ends.map(|bytes| bytes / mean)).collect()
    }

    pub fn partitions(&self) -> usize {
        self.links.len()
    }

    /// No mirror of one of `owner`'s vertices costs less.
    pub fn cheapest_mirror(&self, owner: usize) -> f32 {
        self.directions * self.terms.total_bytes as f32 * (self.links[owner][0] + USUAL)
    }

    pub fn sum(&self, from: usize, to: usize) -> f32 {
        self.links[from][0] + self.links[to][1]
    }

    pub fn total(&self, owner: usize, site: usize) -> f32 {
        self.terms.total_bytes as f32 * self.sum(owner, site)
    }

    pub fn mirror(&self, owner: usize, site: usize) -> f32 {
        self.directions * (self.total(owner, site) + self.rents[site])
    }

    /// A mirror on a relay that gets the total anyway. It is never quite free, since it takes memory.
    pub fn on_relay(&self, site: usize) -> f32 {
        self.directions * (USUAL + self.rents[site])
    }

    /// Whether a round's `traffic` is even, and hardly cheaper than that of the round before.
    pub fn has_settled(&mut self, traffic: &Traffic) -> bool {
        let [sums, totals] =
            [&traffic.sums, &traffic.totals].map(|rows| rows.iter().map(|[sent, _]| sent).sum::<u64>());
        let cost = sums as f64 + self.terms.price * totals as f64;
        let gain = 1.0 - cost / std::mem::replace(&mut self.last_cost, cost);
        gain.abs() < LEAST_GAIN && self.busyness(traffic).iter().flatten().all(|&it| it < EVEN_TRAFFIC)
    }

    /// Learns from a round's `traffic`, and from the mirrors that each partition `wanted`. A `pace` below 1 damps that.
    pub fn adjust(&mut self, traffic: &Traffic, wanted: &[u64], pace: f64) {
        let (busyness, room, partitions) = (self.busyness(traffic), self.room(), self.partitions() as f64);
        for (toll, busyness) in self.links.iter_mut().flatten().zip(busyness.iter().flatten()) {
            let factor = (busyness / EVEN_TRAFFIC).min(1.5).powf(TOLL_POWER * pace);
            *toll = (*toll * factor as f32).clamp(USUAL, HIGHEST_TOLL);
        }
        let Terms { shares, price, total_bytes, .. } = self.terms;
        // Work keeps its worth against the mean sum.
        let least = (price - total_bytes) * f64::from(self.links.iter().flatten().sum::<f32>()) / partitions;
        let rows = self.owned_rows.iter().chain(wanted).sum::<u64>() as f64 / partitions;
        for (at, rent) in self.rents.iter_mut().enumerate() {
            let fair =
                (EVEN_ROWS * shares[at] * rows - self.owned_rows[at] as f64).clamp(0.0, room[at] as f64);
            let factor = ((wanted[at] as f64 + 1.0) / (fair + 1.0)).clamp(0.5, 2.0).powf(RENT_POWER * pace);
            *rent = ((f64::from(*rent) + total_bytes) * factor - total_bytes).max(least) as f32;
        }
    }
}
