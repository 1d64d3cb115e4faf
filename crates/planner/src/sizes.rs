//! How large each partition is meant to be, where machines differ.
//!
//! Every exchange waits for its slowest partition, so each should take equally long: its size is in proportion
//! to its machine's speed at this job, unless the machine's memory stops it growing.

use std::collections::BTreeSet;
use std::sync::Arc;

use stratum_plan::{Counts, Racks, Stash};

use crate::layout::{Class, Layout};

/// Sizes are whole numbers of this part of the mean, so that like ones compare as equal.
const PARTS: f64 = 200.0;

/// Sizes closer together than this factor are not worth their uneven cut.
const NOTICEABLE: f64 = 1.08;

/// A slow machine's partition is made smaller by a power: the first if half of the machines are slow, and up to
/// the second if few are. It sends more for each of its vertices, its speed is known only roughly, and if it is
/// too large everybody waits, while the many others hardly notice a little more.
const SMALLER_STILL: [f64; 2] = [1.1, 1.6];

/// No machine is given less than this share of the mean for being slow.
const LEAST_SHARE: f64 = 0.05;

/// The share of a node's memory that is counted on, since no partition comes out exactly at its size.
const USABLE_MEMORY: f64 = 0.95;

/// Each partition's size, and its rack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Sizes {
    parts: Arc<[u32]>,
    pub racks: Racks,
}

impl Sizes {
    pub fn even(partitions: u32) -> Self {
        Self { parts: vec![PARTS as u32; partitions as usize].into(), racks: Racks::default() }
    }

    pub fn in_racks(&self, racks: &Racks) -> Self {
        Self { parts: self.parts.clone(), racks: racks.clone() }
    }

    /// In proportion to `weights`.
    pub fn like(weights: &[f64]) -> Self {
        let (least, most) =
            weights.iter().fold((f64::MAX, 0.0f64), |(least, most), &it| (least.min(it), most.max(it)));
        if most < NOTICEABLE * least {
            return Self::even(weights.len() as u32);
        }
        let mean = weights.iter().sum::<f64>() / weights.len() as f64;
        let parts = weights.iter().map(|weight| ((PARTS * weight / mean).round() as u32).max(1)).collect();
        Self { parts, racks: Racks::default() }
    }

    pub fn partitions(&self) -> u32 {
        self.parts.len() as u32
    }

    /// Each partition's size over the mean.
    pub fn shares(&self) -> Vec<f64> {
        let mean = self.parts.iter().copied().map(f64::from).sum::<f64>() / self.parts.len() as f64;
        self.parts.iter().map(|&size| f64::from(size) / mean).collect()
    }

    /// The sizes worth trying on the machines of `even`, a layout whose partitions are equal.
    pub fn worth_trying(even: &Layout) -> BTreeSet<Self> {
        let partitions = even.split.partitions();
        if even.classes.len() == 1 || even.job.plan.random_tiles.is_some() {
            return [Self::even(partitions)].into();
        }
        let layers = even.programs.model.layers();
        let whole = even.programs.work(&(0..layers), &vec![Stash::Keep; layers]);
        let [mut fixed, mut speeds, mut room] = [(); 3].map(|()| vec![0.0; partitions as usize]);
        for (class, members) in even.classes.iter().zip(&even.placement.classes) {
            let empty = Class { mean: Counts::default(), worst: Counts::default(), ..*class };
            let [empty, full] = [&empty, class].map(|class| even.class_time(class, &whole).alone.seconds);
            let fitting = (USABLE_MEMORY * even.room_to_grow(class)).max(1.0 / PARTS);
            for &at in &members.partitions {
                (fixed[at], speeds[at], room[at]) = (empty, 1.0 / (full - empty).max(1e-9), fitting);
            }
        }
        // The time in which all finish together, each after the part that no size changes.
        let head_starts = fixed.iter().zip(&speeds).map(|(fixed, speed)| fixed * speed).sum::<f64>();
        let seconds = (f64::from(partitions) + head_starts) / speeds.iter().sum::<f64>();
        let shares =
            fixed.iter().zip(&speeds).map(|(fixed, speed)| ((seconds - fixed) * speed).max(LEAST_SHARE));
        let (usual, shares) = (crate::median(shares.clone()), Vec::from_iter(shares));
        let slow =
            shares.iter().filter(|&share| share * NOTICEABLE < usual).count() as f64 / f64::from(partitions);
        let power = SMALLER_STILL[1] - 2.0 * slow * (SMALLER_STILL[1] - SMALLER_STILL[0]);
        let speeds = Vec::from_iter(shares.iter().map(|it| (it / usual).min((it / usual).powf(power))));
        [Self::even(partitions), Self::like(&speeds), Self::like(&within(&speeds, &room))].into()
    }
}

/// Shares with a mean of 1, in proportion to `weights` but none above its `limit`. If the limits do not allow
/// that, all exceed theirs alike.
fn within(weights: &[f64], limits: &[f64]) -> Vec<f64> {
    let mut order = Vec::from_iter(0..weights.len());
    order.sort_by(|&a, &b| (limits[a] / weights[a]).total_cmp(&(limits[b] / weights[b])));
    let (mut shares, mut left, mut weight) =
        (limits.to_vec(), weights.len() as f64, weights.iter().sum::<f64>());
    for at in order {
        shares[at] = limits[at].min(left * weights[at] / weight);
        (left, weight) = (left - shares[at], weight - weights[at]);
    }
    shares
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_full_partition_cannot_take_goes_to_the_others() {
        assert_eq!(within(&[4.0, 1.0, 2.0], &[1.5, 9.0, 9.0]), [1.5, 0.5, 1.0]);
        assert_eq!(within(&[4.0, 1.0], &[0.5, 0.25]), [0.5, 0.25]);
    }
}
