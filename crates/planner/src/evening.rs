//! Moves tiles away from the partitions that [tolls](crate::tolls) cannot relieve, since their own rows must leave them.
//!
//! A few tiles, such as those of hubs, have far more traffic than the rest. They go first, so that few need to.

use stratum_base::{Partition, progress};

/// No tile is moved unless a partition has this many times its share of the traffic. It is then brought down to the second.
const TOLERATED: f64 = 1.06;
const AIM: f64 = 1.04;

/// A partition gives up this share of its tiles at most, in one move.
const MOST_GIVEN: f64 = 0.25;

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
    /// Changes the `owners` of some groups.
    pub fn even_out(self, owners: &mut [Partition]) {
        let Self { mut busyness, shares, weights, tear, mut room } = self;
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
                let takers =
                    (0..shares.len()).filter(|&to| room[to] > 0 && after(to) < busyness[from].min(TOLERATED));
                if let Some(to) = takers.min_by(|&a, &b| after(a).total_cmp(&after(b))) {
                    (busyness[to], room[to], owners[group]) = (after(to), room[to] - 1, Partition(to as u32));
                    busyness[from] -= (load - tear) / shares[from];
                }
            }
        }
    }
}

#[test]
fn the_heaviest_groups_go_to_the_quietest_partitions_that_have_room() {
    let moved = |room: [u64; 3], tear: f64| {
        let mut weights = vec![1.0; 60];
        (weights[7], weights[3]) = (3.0, 2.0);
        let mut owners = Vec::from_iter((0..60).map(|group| Partition(group / 20)));
        let (busyness, room) = (vec![1.25, 0.9, 0.85], room.to_vec());
        Loads { busyness, shares: &[1.0; 3], weights, tear, room }.even_out(&mut owners);
        Vec::from_iter(
            (0..).zip(owners).filter(|(group, it)| it.0 != group / 20).map(|(group, it)| (group, it.0)),
        )
    };
    assert_eq!(moved([9; 3], 0.01), [(3, 1), (7, 2)]);
    assert_eq!(moved([9, 0, 1], 0.01), [(7, 2)]);
    assert_eq!(moved([9; 3], 0.2), []);
}
