//! Cuts the layers into stages and chooses how each stashes, for one split and one placement.

use std::cell::OnceCell;
use std::collections::{BTreeMap, HashMap};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rayon::prelude::*;
use stratum_base::Stage;
use stratum_plan::{Budget, Parked, Stash, in_flight};

use crate::cost::{StageTime, Time};
use crate::layout::Layout;
use crate::parking::Parker;
use crate::stashing::{Family, stride};

/// Only this many of the worst stages are tried as givers of a layer.
const GIVERS: usize = 3;

/// What is too big by less than this share is worth a closer look.
const NEAR_MISS: f64 = 0.02;

/// A family's last way is not always its smallest, so earlier ones are tried up to this share of the cap.
const WORTH_SCANNING: f64 = 1.25;

/// A stage with a layer more may need less, since matrices differ in width. So packing tries this many of a
/// stage's latest starts, and from each this many ends that do not fit.
const PACKING_SLACK: usize = 3;

/// Among cuts that take equally long, the more even one leaves room for the next move to gain.
const UNEVENNESS_WEIGHT: f64 = 1e-3;

/// A stage with its choices made.
#[derive(Clone, Debug)]
pub(crate) struct Fitted {
    pub layers: Range<usize>,
    pub stash: Vec<Stash>,
    /// What it parks in the stage before.
    pub parked: Parked,
    pub time: StageTime,
    /// What its fullest node needs.
    pub budget: Budget,
    /// The share by which that is too much: zero if it fits.
    pub excess: f64,
}

impl Fitted {
    /// `guest` is what the next stage parks in it.
    pub fn new(layout: &Layout, stage: usize, layers: &Range<usize>, stash: &[Stash], guest: Parked) -> Self {
        let (needs, time) = (layout.needs(stage, layers, stash, guest), layout.stage_time(layers, stash));
        let (excess, parked) = (layout.excess(&needs), layout.programs.outline(layers, stash).parked);
        Self { layers: layers.clone(), stash: stash.to_vec(), parked, time, excess, budget: needs.budget }
    }

    /// The lower, the better.
    pub fn rank(&self) -> (f64, f64) {
        (self.excess, self.time.alone.seconds)
    }

    /// Whether it is short of memory for keeping all.
    fn is_strained(&self) -> bool {
        self.excess > 0.0 || self.stash.iter().any(|&way| way != Stash::Keep)
    }
}

/// All the stages of a layout.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub stages: Vec<Arc<Fitted>>,
    pub time: Time,
}

impl Cut {
    fn new(layout: &Layout, stages: Vec<Arc<Fitted>>) -> Self {
        Self { time: layout.time(&Vec::from_iter(stages.iter().map(|stage| stage.time))), stages }
    }

    /// Stages whose layers and ways to stash are already chosen.
    pub fn of<'s>(layout: &Layout, stages: impl Iterator<Item = (&'s Range<usize>, &'s [Stash])>) -> Self {
        let (mut fitted, mut guest) = (Vec::new(), Parked::default());
        for (stage, (layers, stash)) in Vec::from_iter(stages).into_iter().enumerate().rev() {
            let it = Fitted::new(layout, stage, layers, stash, guest);
            guest = it.parked;
            fitted.push(Arc::new(it));
        }
        fitted.reverse();
        Self::new(layout, fitted)
    }

    /// The same stages on another layout.
    pub fn on(&self, layout: &Layout) -> Self {
        Self::of(layout, self.stages.iter().map(|it| (&it.layers, &it.stash[..])))
    }

    /// The worst stage's excess: zero if the cut fits.
    pub fn excess(&self) -> f64 {
        self.stages.iter().map(|stage| stage.excess).fold(0.0, f64::max)
    }

    /// The fullest node's memory.
    pub fn peak_node_bytes(&self) -> u64 {
        self.stages.iter().map(|stage| stage.budget.memory_bytes()).max().unwrap_or(0)
    }

    /// The most that any node spills.
    pub fn peak_spill_bytes(&self) -> u64 {
        self.stages.iter().map(|stage| stage.budget.disk_bytes).max().unwrap_or(0)
    }

    pub fn lengths(&self) -> Vec<usize> {
        self.stages.iter().map(|stage| stage.layers.len()).collect()
    }

    fn badness(&self) -> (f64, f64) {
        let norm = |of: fn(&Fitted) -> f64| {
            self.stages.iter().map(|stage| of(stage).powi(4)).sum::<f64>().powf(0.25)
        };
        (
            norm(|stage| stage.excess),
            self.time.seconds + UNEVENNESS_WEIGHT * norm(|stage| stage.time.alone.seconds),
        )
    }
}

/// Finds a layout's best cut.
pub(crate) struct Cutter<'a> {
    layout: &'a Layout<'a>,
    /// Each stage as if it were alone.
    known: HashMap<(usize, Range<usize>), Arc<Fitted>>,
    parker: Parker,
}

impl<'a> Cutter<'a> {
    pub fn new(layout: &'a Layout<'a>) -> Self {
        Self { layout, known: HashMap::new(), parker: Parker::default() }
    }

    /// The time with even stages and memory to spare, which the best cut will hardly beat.
    pub fn bound(&self) -> Time {
        let (mut times, mut start) = (Vec::new(), 0);
        for length in self.first_lengths() {
            times.push(self.layout.stage_time(&(start..start + length), &vec![Stash::Keep; length]));
            start += length;
        }
        self.layout.time(&times)
    }

    /// Graph layers shared evenly.
    pub fn even(&mut self) -> Cut {
        self.cut(&self.first_lengths())
    }

    /// Moves one [stride](Self::stride) of layers at a time from the worst stages, while that helps.
    pub fn improve(&mut self, mut cut: Cut) -> Cut {
        let hopeless = cut.stages.iter().all(|stage| stage.excess > NEAR_MISS);
        if hopeless || self.layout.job.plan.layers_per_stage.is_some() {
            return cut;
        }
        while let Some(better) = self.better(&cut, self.stride()) {
            cut = better;
        }
        cut
    }

    fn stride(&self) -> usize {
        stride(self.layout.programs.model.layers() / self.layout.stages as usize)
    }

    /// A cut that fits, however slow: each stage takes as many layers as it can. Moves of one layer can miss it.
    pub fn packed(&mut self) -> Option<Cut> {
        let even = self.even();
        if even.excess() == 0.0 || self.layout.job.plan.layers_per_stage.is_some() {
            return (even.excess() == 0.0).then_some(even);
        }
        let (layers, stages) = (self.layout.programs.model.layers(), self.layout.stages as usize);
        // For each layer at which the next stage can start, the lengths of the stages before.
        let mut starts = BTreeMap::from([(0, Vec::new())]);
        for stage in 0..stages {
            let later_stages = stages - 1 - stage;
            for (start, lengths) in std::mem::take(&mut starts).into_iter().rev().take(PACKING_SLACK) {
                let first_end = if later_stages == 0 { layers } else { start + 1 };
                for end in self.fitting_ends(stage, start, first_end..=layers - later_stages) {
                    starts.entry(end).or_insert_with(|| [&lengths[..], &[end - start]].concat());
                }
            }
        }
        starts.get(&layers).map(|lengths| self.cut(lengths))
    }

    /// Those of `ends` at which the stage fits. The one before the head is always tried, since no residual is
    /// handed on from there.
    fn fitting_ends(&mut self, stage: usize, start: usize, ends: RangeInclusive<usize>) -> Vec<usize> {
        let (head, mut misses) = (self.layout.programs.model.layers() - 1, 0);
        let (mut first, last) = ends.into_inner();
        if self.stride() > 1 {
            let fitting = Vec::from_iter(first..last)
                .partition_point(|&end| self.fitted(stage, start..end).excess == 0.0);
            first += fitting.saturating_sub(PACKING_SLACK);
        }
        let fits = |&end: &usize| {
            let fits =
                (misses < PACKING_SLACK || end == head) && self.fitted(stage, start..end).excess == 0.0;
            misses += usize::from(!fits);
            fits
        };
        (first..=last).filter(fits).collect()
    }

    fn better(&mut self, cut: &Cut, layers: usize) -> Option<Cut> {
        let lengths = cut.lengths();
        let pipelined = self.layout.job.training.staleness > 0;
        let mut givers: Vec<usize> = (0..lengths.len())
            .filter(|&stage| lengths[stage] > layers && (pipelined || cut.stages[stage].is_strained()))
            .collect();
        let burden = |&stage: &usize| {
            let Fitted { excess, parked, time, .. } = *cut.stages[stage];
            // Stages that park have taken the layers of one that cannot, and so take longer.
            (excess.to_bits(), parked.is_empty(), time.alone.seconds.to_bits())
        };
        givers.sort_by_key(|stage| std::cmp::Reverse(burden(stage)));
        let (mut best, mut least) = (None, cut.badness());
        for giver in givers.into_iter().take(GIVERS) {
            for taker in (0..lengths.len()).filter(|&taker| taker != giver) {
                let mut moved = lengths.clone();
                moved[giver] -= layers;
                moved[taker] += layers;
                let tried = self.cut(&moved);
                if tried.badness() < (least.0, least.1 * (1.0 - 1e-9)) {
                    (least, best) = (tried.badness(), Some(tried));
                }
            }
        }
        best
    }

    /// The graph layers are shared evenly, with the encoder and the head added at the ends, unless
    /// there are so many stages that those two need their own.
    fn first_lengths(&self) -> Vec<usize> {
        let (layers, stages) = (self.layout.programs.model.layers(), self.layout.stages as usize);
        let share = |count: usize| (0..stages).map(|stage| (count + stage) / stages).collect::<Vec<_>>();
        let mut lengths = match &self.layout.job.plan.layers_per_stage {
            Some(pinned) => pinned.clone(),
            None if layers >= stages + 2 => share(layers - 2),
            None => return share(layers),
        };
        lengths[0] += 1;
        lengths[stages - 1] += 1;
        lengths
    }

    /// Fits stages of these numbers of layers.
    pub fn cut(&mut self, lengths: &[usize]) -> Cut {
        let mut end = 0;
        let next = |length: &usize| {
            end += length;
            end - length..end
        };
        let stages = Vec::from_iter(lengths.iter().map(next).enumerate());
        let new = Vec::from_iter(stages.iter().filter(|&stage| !self.known.contains_key(stage)).cloned());
        let layout = self.layout;
        let fitted = |(stage, layers): (usize, Range<usize>)| {
            ((stage, layers.clone()), Arc::new(fit(layout, stage, layers)))
        };
        self.known.par_extend(new.into_par_iter().map(fitted));
        let alone = Cut::new(layout, stages.iter().map(|stage| self.known[stage].clone()).collect());
        if layout.job.plan.stash == Some(Stash::Park) {
            return alone.on(layout);
        }
        if !layout.may_park() || !alone.stages[1..].iter().any(|stage| stage.is_strained()) {
            return alone;
        }
        let together = Cut::new(layout, self.parker.together(layout, &alone.stages));
        if together.badness() < alone.badness() { together } else { alone }
    }

    fn fitted(&mut self, stage: usize, layers: Range<usize>) -> Arc<Fitted> {
        let entry = self.known.entry((stage, layers.clone()));
        entry.or_insert_with(|| Arc::new(fit(self.layout, stage, layers))).clone()
    }
}

/// The fastest way to stash that fits, or else the one that comes closest.
fn fit(layout: &Layout, stage: usize, layers: Range<usize>) -> Fitted {
    let with = |stash: &[Stash]| Fitted::new(layout, stage, &layers, stash, Parked::default());
    let pinned = layout.job.plan.stash;
    let way = pinned.map_or(Stash::Keep, |way| way.in_stage(stage));
    let plain = with(&vec![way; layers.len()]);
    if pinned.is_some() || plain.excess == 0.0 {
        return plain;
    }
    let in_flight = in_flight(Stage(stage as u32), layout.stages, layout.job.training.staleness);
    let families =
        Family::ALL.into_par_iter().filter(|family| layout.disks.spill_bytes > 0 || !family.spills());
    let firsts = families.filter_map(|family| {
        first_to_fit(layout, stage, &layers, &family.ways(layers.len(), in_flight)).map(|way| with(way))
    });
    firsts
        .collect::<Vec<_>>()
        .into_iter()
        .fold(plain, |best, tried| if tried.rank() < best.rank() { tried } else { best })
}

/// An early one of a family's `ways` that fits. If none does, one that fits the memory, or else the last.
///
/// Memory falls from way to way, but not strictly, so bisection may end on a way that spills more than it need.
pub(crate) fn first_to_fit<'w>(
    layout: &Layout,
    stage: usize,
    layers: &Range<usize>,
    ways: &'w [Vec<Stash>],
) -> Option<&'w Vec<Stash>> {
    let known = vec![OnceCell::new(); ways.len()];
    let needs =
        |at: usize| known[at].get_or_init(|| layout.needs(stage, layers, &ways[at], Parked::default()));
    let near = || (0..ways.len()).rev().take_while(|&at| needs(at).fill < WORTH_SCANNING);
    let Some(last) = near().find(|&at| needs(at).fill <= 1.0) else { return ways.last() };
    let first = Vec::from_iter(0..last).partition_point(|&at| needs(at).fill > 1.0);
    let fitting = [first].into_iter().chain(near()).find(|&at| layout.excess(needs(at)) == 0.0);
    Some(&ways[fitting.unwrap_or(first)])
}
