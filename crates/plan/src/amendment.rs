//! A change of who holds which vertices, which the nodes make between two epochs.
//!
//! It is always a change of the plan that the run was issued with, and never of another amendment. So nothing need
//! remember it: after any fault, all go back to that plan.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use stratum_base::{Partition, TileId};
use stratum_graph::Meta;

use crate::{Counts, ListedMirrors, Plan};

/// Names an [`Amendment`]. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct AmendmentId(pub u64);

impl AmendmentId {
    /// The plan as it was issued.
    pub const NONE: Self = Self(0);
}

/// How a plan's partitions change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Amendment {
    /// Runs of tiles, with their new owners.
    pub moved: Vec<(Range<u32>, Partition)>,
    /// How many of its listed mirrors each partition keeps.
    pub kept_mirrors: Vec<u64>,
    /// See [`Plan::counts`].
    pub counts: Vec<Counts>,
    /// See [`Plan::crossing`].
    pub crossing: Vec<Counts>,
}

impl Amendment {
    /// The one that changes nothing.
    pub fn none_of(plan: &Plan) -> Self {
        let (counts, crossing) = (plan.counts.clone(), plan.crossing.clone());
        Self { moved: Vec::new(), kept_mirrors: vec![u64::MAX; counts.len()], counts, crossing }
    }

    /// Whether it could be of this plan.
    pub fn suits(&self, plan: &Plan) -> bool {
        let is_within = |(run, owner): &(Range<u32>, Partition)| {
            run.start < run.end && run.end as usize <= plan.owners.len() && owner.0 < plan.partitions()
        };
        self.moved.iter().all(is_within)
            && [self.counts.len(), self.kept_mirrors.len()] == [plan.counts.len(); 2]
    }

    /// The runs of tiles whose owners differ.
    pub fn runs(before: &[Partition], after: &[Partition]) -> Vec<(Range<u32>, Partition)> {
        let mut runs: Vec<(Range<u32>, Partition)> = Vec::new();
        for (tile, (_, &owner)) in (0..).zip(before.iter().zip(after)).filter(|(_, (was, is))| was != is) {
            match runs.last_mut().filter(|(run, of)| (run.end, *of) == (tile, owner)) {
                Some((run, _)) => run.end += 1,
                None => runs.push((tile..tile + 1, owner)),
            }
        }
        runs
    }

    /// The tiles that these partitions gain.
    pub fn tiles_for(&self, partitions: &[Partition]) -> Vec<TileId> {
        let runs = self.moved.iter().filter(|(_, owner)| partitions.contains(owner));
        runs.flat_map(|(run, _)| run.clone().map(TileId)).collect()
    }

    /// Each tile's owner, once it has changed `plan`.
    pub fn owners(&self, plan: &Plan) -> Vec<Partition> {
        let mut owners = plan.owners.clone();
        self.moved.iter().for_each(|(run, owner)| owners[run.start as usize..run.end as usize].fill(*owner));
        owners
    }

    /// `plan`, with these changes. A partition that gives up mirrors keeps those that most others have too, which are hubs.
    pub fn applied_to(&self, plan: &Plan, meta: &Meta) -> Plan {
        let (owners, index) = (self.owners(plan), plan.listed.by_vertex());
        let thinned = |((partition, ids), &kept): ((Partition, &Vec<u32>), &u64)| {
            let mut ids = ids.clone();
            if ids.len() as u64 > kept {
                index.rank(&mut ids);
                ids.truncate(kept as usize);
                ids.sort_unstable();
            }
            ids.retain(|&id| owners[meta.tile_of(id).index()] != partition);
            ids
        };
        let listed = (0..).map(Partition).zip(&plan.listed.0).zip(&self.kept_mirrors).map(thinned).collect();
        let (counts, crossing) = (self.counts.clone(), self.crossing.clone());
        Plan { owners, listed: ListedMirrors(listed), counts, crossing, ..plan.clone() }
    }
}

#[test]
fn neighbouring_tiles_with_one_new_owner_are_one_run() {
    let [before, after] = [[0, 0, 0, 0, 1, 0], [1, 1, 2, 0, 1, 1]].map(|owners| owners.map(Partition));
    let moved = Amendment::runs(&before, &after);
    assert_eq!(moved, [(0..2, Partition(1)), (2..3, Partition(2)), (5..6, Partition(1))]);
    assert_eq!(Amendment { moved, ..Amendment::default() }.tiles_for(&[Partition(1)]), [0, 1, 5].map(TileId));
}
