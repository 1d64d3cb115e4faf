//! Chooses which layers park their stashes in the stage before.
//!
//! Each stage is first fitted as if it were alone. What a stage parks makes room for the next one's stashes too, so two
//! sweeps follow. From the first stage on, each parks all that the one before has room for. From the last stage back,
//! each keeps again what it can, beside what the next one still parks.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use stratum_plan::{Parked, Stash};

use crate::cuts::{Fitted, first_to_fit};
use crate::layout::Layout;
use crate::stashing::stride;

impl Layout<'_> {
    /// Whether stages take turns, and share their partition's machine.
    pub fn may_park(&self) -> bool {
        let mut rows = self.placement.machine_of.chunks(self.stages as usize);
        self.job.plan.stash.is_none()
            && self.job.training.staleness == 0
            && self.stages > 1
            && rows.all(|row| row.iter().all(|&machine| machine == row[0]))
    }
}

/// A stage and its layers.
type Place = (usize, Range<usize>);

/// What the sweeps have found on one layout.
#[derive(Default)]
pub(crate) struct Parker {
    /// By how the stage before stashes.
    leanest: HashMap<(Place, Vec<Stash>), Arc<Fitted>>,
    /// By the stage's leanest way, and by what the next one parks.
    fastest: HashMap<(Place, Vec<Stash>, Parked), Arc<Fitted>>,
}

impl Parker {
    /// The stages with each other's help, given each `alone`.
    pub fn together(&mut self, layout: &Layout, alone: &[Arc<Fitted>]) -> Vec<Arc<Fitted>> {
        let (mut stages, mut guest) = (alone.to_vec(), Parked::default());
        for stage in 1..stages.len() {
            let (host, alone) = (&stages[stage - 1], &alone[stage]);
            let known = self.leanest.entry(((stage, alone.layers.clone()), host.stash.clone()));
            let find = || leanest(layout, stage, host, alone).map_or_else(|| alone.clone(), Arc::new);
            stages[stage] = known.or_insert_with(find).clone();
        }
        for (stage, fitted) in stages.iter_mut().enumerate().rev() {
            let known = self.fastest.entry(((stage, fitted.layers.clone()), fitted.stash.clone(), guest));
            *fitted = known.or_insert_with(|| Arc::new(fastest(layout, stage, fitted, guest))).clone();
            guest = fitted.parked;
        }
        stages
    }
}

/// The way of a stage of so many `layers` whose first ones spill, and whose next ones park.
fn way(layers: usize, spilled: usize, parked: usize) -> Vec<Stash> {
    let mut way = vec![Stash::Keep; layers];
    way[..spilled].fill(Stash::Spill);
    way[spilled..][..parked].fill(Stash::Park);
    way
}

/// The stage that parks all that its `host` has room for, and spills what it still must, unless it is better off `alone`.
fn leanest(layout: &Layout, stage: usize, host: &Fitted, alone: &Fitted) -> Option<Fitted> {
    let (layers, count) = (&alone.layers, alone.layers.len());
    let fill = |guest| layout.needs(stage - 1, &host.layers, &host.stash, guest).fill;
    let most_fill = fill(Parked::default()).max(1.0);
    let has_room = |way: &[Stash]| fill(layout.programs.outline(layers, way).parked) <= most_fill;
    let counts = Vec::from_iter((1..=count).step_by(stride(count)));
    let counts = &counts[..counts.partition_point(|&parked| has_room(&way(count, 0, parked)))];

    // A stage that spills much has rows for mirrors in all its stashes, so there may be room for one fewer.
    let lean = counts.iter().rev().take(2).find_map(|&parked| {
        let most_spilled = if layout.disks.spill_bytes > 0 { count - parked } else { 0 };
        let spilled = (0..=most_spilled).step_by(stride(count));
        let ways = Vec::from_iter(spilled.map(|spilled| way(count, spilled, parked)));
        first_to_fit(layout, stage, layers, &ways).filter(|way| has_room(way)).cloned()
    })?;
    let tried = Fitted::new(layout, stage, layers, &lean, Parked::default());
    let only_parks = tried.excess == 0.0 && !lean.contains(&Stash::Spill);
    (only_parks || tried.rank() < alone.rank()).then_some(tried)
}

/// The stage that parks the least of what its `leanest` way does, and has room for its `guest`.
fn fastest(layout: &Layout, stage: usize, leanest: &Fitted, guest: Parked) -> Fitted {
    let Fitted { layers, stash, .. } = leanest;
    let [spilled, parked] =
        [Stash::Spill, Stash::Park].map(|way| stash.iter().filter(|&&it| it == way).count());
    let fewer = (0..parked).step_by(stride(layers.len())).map(|parked| way(layers.len(), spilled, parked));
    let fewer = Vec::from_iter(fewer);
    let first = fewer.partition_point(|way| layout.needs(stage, layers, way, guest).fill > 1.0);
    Fitted::new(layout, stage, layers, fewer.get(first).unwrap_or(stash), guest)
}
