//! Moves tiles away from the partitions that [tolls](crate::tolls) cannot relieve, since their own rows must leave them.
//!
//! A few tiles, such as those of hubs, have far more traffic than the rest. They go first, so that few need to.

use anyhow::Result;
use stratum_base::{Partition, progress};
use stratum_plan::Counts;

use crate::candidate::Candidate;
use crate::mirroring::{MANY_EDGES, least_price};
use crate::partition::{ROWS, TRAFFIC, Tiles};
use crate::search::Search;

/// No tile is moved unless a partition has this many times its share of the traffic. It is then brought down to the second.
const TOLERATED: f64 = 1.06;
const AIM: f64 = 1.04;

/// The same for shrinking partitions, which is less sure to help.
const TOLERATED_WHOLE: f64 = 1.08;

/// Among fewer tiles, moving one would make partitions more uneven than it found them.
const LEAST_TILES_TO_MOVE: u64 = 16;

/// Without a mirror where it was, a vertex that moves adds about so many rows each way.
const TORN_ROWS: f64 = 2.0;

/// A partition gives up this share of its tiles at most, in one move.
const MOST_GIVEN: f64 = 0.25;

/// With mirrors by degree, tiles move so often at most, since each move is counted. A partition may grow by this share in each.
const MOST_COUNTED_MOVES: usize = 2;
const GROWTH: f64 = 0.02;

impl<'a> Search<'a> {
    /// A `plan` for a large graph whose mirrors go by degree, with its traffic evened out while that makes it faster.
    pub fn evened(&self, mut plan: Candidate<'a>) -> Result<Candidate<'a>> {
        let is_open =
            self.graph.meta.edges >= MANY_EDGES && plan.layout.split.listed.count() == 0 && plan.fits();
        let survey =
            self.graph.survey().filter(|it| is_open && it.graph.is_some() && self.may_move_tiles(&plan));
        let Some(tiles) = survey.map(|it| &it.tiles) else { return Ok(plan) };
        for _ in 0..MOST_COUNTED_MOVES {
            let (split, total_bytes) = (&plan.layout.split, least_price(&plan));
            let bytes = |it: &Counts| {
                let ([sent, received], [ahead, back]) = (it.totals(), [it.forward, it.backward]);
                let sums = ahead.rows_out + ahead.rows_in + back.rows_out + back.rows_in;
                sums as f64 / 4.0 + total_bytes * (sent + received) as f64 / 2.0
            };
            let (shares, mean, group_tiles) =
                (&split.sizes.shares(), bytes(&split.mean), tiles.tiles_a_group as f64);
            let loads = Loads {
                busyness: split
                    .counts
                    .iter()
                    .zip(shares)
                    .map(|(it, share)| bytes(it) / share / mean)
                    .collect(),
                shares,
                weights: tiles.groups.loads.iter().map(|load| load[TRAFFIC]).collect(),
                tear: TORN_ROWS * group_tiles * self.graph.meta.tile_rows as f64 / mean,
                room: split.counts.iter().map(|it| (GROWTH * it.tiles as f64 / group_tiles) as u64).collect(),
            };
            let owners = loads.next_owners(tiles, &split.owners);
            if owners == split.owners {
                break;
            }
            let moved = self.graph.count_once(&split.sizes, split.hub_degree, owners, Default::default())?;
            let moved = self.on_split(&plan, moved);
            let moved = if moved.fits() {
                moved
            } else {
                Candidate::best_among(&self.layouts_of(plan.grid(), &moved.layout.split))
            };
            if moved.score >= plan.score {
                break;
            }
            plan = moved;
        }
        Ok(plan)
    }

    /// Whether busy partitions may give up tiles, which makes the others' work longer.
    pub fn may_move_tiles(&self, plan: &Candidate) -> bool {
        plan.is_paced_by_links()
            && self.job.plan.random_tiles.is_none()
            && plan.layout.split.mean.tiles >= LEAST_TILES_TO_MOVE
    }
}

/// What is known of the traffic. Tiles come in the summary's groups.
pub(crate) struct Loads<'a> {
    /// By partition, its traffic over its share of all, and its size over the mean.
    pub busyness: Vec<f64>,
    pub shares: &'a [f64],
    /// By group, a number that is proportional to its part of its owner's traffic.
    pub weights: Vec<f64>,
    /// What a group that is torn from its neighbours adds at both ends, where the mean partition has 1.
    pub tear: f64,
    /// By partition, how many more groups it may take.
    pub room: Vec<u64>,
}

impl Loads<'_> {
    /// The tiles' next owners. If no group is worth tearing out, busy partitions shrink by those that are least tied to them.
    pub fn next_owners(&self, tiles: &Tiles, owners: &[Partition]) -> Vec<Partition> {
        let moved = tiles.by_tile(&self.even_out(tiles.by_group(owners)));
        if moved != owners || self.room.contains(&0) || self.busyness.iter().all(|&it| it <= TOLERATED_WHOLE)
        {
            return moved;
        }
        let loads = tiles.loads_by_owner(owners, self.shares.len() as u32);
        let each = loads.iter().zip(&self.busyness);
        let rows =
            Vec::from_iter(each.map(|(load, it)| load[ROWS] / it.clamp(1.0, 1.0 / (1.0 - MOST_GIVEN))));
        let mean = rows.iter().sum::<f64>() / rows.len() as f64;
        tiles.rebalance(owners, &Vec::from_iter(rows.iter().map(|rows| rows / mean)), &[])
    }

    /// Changes the `owners` of the heaviest groups.
    fn even_out(&self, mut owners: Vec<Partition>) -> Vec<Partition> {
        let &Self { shares, ref weights, tear, .. } = self;
        let (mut busyness, mut room) = (self.busyness.clone(), self.room.clone());
        let mut members = vec![Vec::new(); shares.len()];
        owners.iter().enumerate().for_each(|(group, owner)| members[owner.index()].push(group));
        let mut busy = Vec::from_iter((0..shares.len()).filter(|&at| busyness[at] > TOLERATED));
        busy.sort_by(|&a, &b| busyness[b].total_cmp(&busyness[a]));
        for from in busy {
            let members = &mut members[from];
            progress::bounded(|| members.sort_by(|&a, &b| weights[b].total_cmp(&weights[a])));
            let unit = busyness[from] * shares[from] / members.iter().map(|&it| weights[it]).sum::<f64>();
            for &group in &members[..(MOST_GIVEN * members.len() as f64) as usize] {
                let load = unit * weights[group];
                if busyness[from] <= AIM || load <= tear {
                    break;
                }
                let after = |to: usize| busyness[to] + (load + tear) / shares[to];
                let takers = (0..shares.len()).filter(|&to| room[to] > 0 && after(to) < busyness[from]);
                if let Some(to) = takers.min_by(|&a, &b| after(a).total_cmp(&after(b))) {
                    (busyness[to], room[to], owners[group]) = (after(to), room[to] - 1, Partition(to as u32));
                    busyness[from] -= (load - tear) / shares[from];
                }
            }
        }
        owners
    }
}

#[test]
fn the_heaviest_groups_go_to_the_quietest_partitions_that_have_room() {
    let moved = |room: [u64; 3], tear: f64| {
        let mut weights = vec![1.0; 60];
        (weights[7], weights[3]) = (3.0, 2.0);
        let owners = Vec::from_iter((0..60).map(|group| Partition(group / 20)));
        let (busyness, room) = (vec![1.25, 0.9, 0.85], room.to_vec());
        let owners = Loads { busyness, shares: &[1.0; 3], weights, tear, room }.even_out(owners);
        Vec::from_iter(
            (0..).zip(owners).filter(|(group, it)| it.0 != group / 20).map(|(group, it)| (group, it.0)),
        )
    };
    assert_eq!(moved([9; 3], 0.01), [(3, 1), (7, 2)]);
    assert_eq!(moved([9, 0, 1], 0.01), [(7, 2)]);
    assert_eq!(moved([9; 3], 0.2), []);
}
