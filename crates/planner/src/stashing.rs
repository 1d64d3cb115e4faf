//! The ways in which a stage's layers might stash their activations.

use stratum_plan::Stash;

/// A stage has about as many ways as layers, and each takes time with its layers to judge. So one of more layers than this
/// is searched coarsely.
const DEEP_LAYERS: usize = 136;

/// It gets as many steps as have this many layers in all, within those bounds.
const LAYERS_JUDGED: usize = 3072;
const COARSE_STEPS: [usize; 2] = [3, 12];

/// The fewest layers by which it is worth changing a stage of so many.
pub(crate) fn stride(layers: usize) -> usize {
    let [fewest, most] = COARSE_STEPS;
    if layers > DEEP_LAYERS { layers / (LAYERS_JUDGED / layers).clamp(fewest, most) } else { 1 }
}

/// A sequence of ways, each taking less memory than the one before.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Family {
    /// More and more layers are recomputed, in gaps that shrink along the stage: when a late gap is
    /// recomputed, all the earlier kept layers are still held.
    Tapering,
    /// The same with even gaps. Best with many batches in flight, of which only one is being recomputed.
    Even,
    /// More and more layers spill, starting with the first, whose turn to be read back comes last.
    Spilling,
    /// More and more layers spill, and the rest are recomputed. Best if the disk is small or slow.
    Mixed,
}

impl Family {
    pub const ALL: [Self; 4] = [Self::Tapering, Self::Even, Self::Spilling, Self::Mixed];

    pub fn spills(self) -> bool {
        matches!(self, Self::Spilling | Self::Mixed)
    }

    /// The family's ways for a stage of `layers`.
    pub fn ways(self, layers: usize, in_flight: usize) -> Vec<Vec<Stash>> {
        let spilling =
            |spilled| (0..layers).map(move |at| if at < spilled { Stash::Spill } else { Stash::Keep });
        // With fewer kept layers than this, the gap takes more than they save.
        let fewest_kept = (layers / in_flight).isqrt().max(1);
        let stride = stride(layers);
        let mut leanest_first: Vec<_> = match self {
            Self::Tapering => (1..layers)
                .skip_while(|room| room * (room + 1) / 2 < layers)
                .step_by(stride)
                .filter_map(|room| tapering(layers, room))
                .collect(),
            Self::Even => {
                (fewest_kept..layers).step_by(stride).map(|count| even(layers, count, Stash::Keep)).collect()
            }
            Self::Spilling => {
                (1..=layers).rev().step_by(stride).map(|spilled| spilling(spilled).collect()).collect()
            }
            Self::Mixed => {
                (1..layers).rev().step_by(stride).map(|count| even(layers, count, Stash::Spill)).collect()
            }
        };
        leanest_first.reverse();
        leanest_first
    }
}

fn even(layers: usize, count: usize, held: Stash) -> Vec<Stash> {
    let mut way = vec![Stash::Recompute; layers];
    (0..count).for_each(|index| way[index * layers / count] = held);
    way
}

/// Holds no more than `room` layers at any time, recomputing as few as can be.
fn tapering(layers: usize, room: usize) -> Option<Vec<Stash>> {
    let mut way = Vec::with_capacity(layers);
    for left in (1..=room).rev() {
        let recomputed = (layers - way.len()).saturating_sub(left).min(left - 1);
        way.push(Stash::Keep);
        way.extend(std::iter::repeat_n(Stash::Recompute, recomputed));
    }
    (way.len() == layers).then_some(way)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spelt(family: Family, layers: usize) -> Vec<String> {
        let spell = |way: Vec<Stash>| way.iter().map(|stash| format!("{stash:?}").remove(0)).collect();
        family.ways(layers, 1).into_iter().map(spell).collect()
    }

    #[test]
    fn a_deep_stage_has_few_ways_and_still_its_leanest() {
        let kept = Family::ALL.map(|family| {
            let ways = family.ways(5000, 1);
            assert!(ways.len() <= COARSE_STEPS[0] + 1);
            ways[ways.len() - 1].iter().filter(|&&it| it == Stash::Keep).count()
        });
        assert_eq!(kept, [100, 70, 0, 0]);
    }

    #[test]
    fn each_family_gives_up_memory_step_by_step() {
        assert_eq!(spelt(Family::Tapering, 6), ["KRKKKK", "KRRKKK", "KRRKRK"]);
        assert_eq!(spelt(Family::Mixed, 4), ["SRRR", "SRSR", "SSSR"]);
        assert_eq!(spelt(Family::Spilling, 3), ["SKK", "SSK", "SSS"]);
    }
}
