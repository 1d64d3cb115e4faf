//! What a run's epochs took, and the speeds of machines that would explain it.

use super::NOTABLE_CHANGE;
use crate::candidate::Candidate;
use crate::layout::Layout;
use crate::resources::{Hardware, Resources, steady};

/// The links have a part in an epoch's time only if even the busiest machine waits for this share of it.
const LINK_BOUND: f64 = 0.15;

/// A fit moves the links' rates by no more than this factor.
const MOST_LINK_FACTOR: f64 = 16.0;

/// It raises them by no more than this above a probe.
pub(super) const MOST_PROBED_FACTOR: f64 = 1.1;

/// Nor, unless a probe says so, by more than this above what an epoch proves. A fit that blames the cores too much would
/// otherwise take the links for endless, and give the machine with the best cores more than its link can carry.
const MOST_PROVEN_FACTOR: f64 = 1.3;

/// The noise in a mean falls with this power of its epochs. It would be a half, if slow ones did not come in runs.
const NOISE_DECAY: f64 = 0.25;

/// The seconds that a machine's nodes spent on an epoch, added up.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Spent {
    /// On passes and sums.
    pub computing: f64,
    /// Waiting for other partitions.
    pub link: f64,
    /// Writing spilled rows and reading them back.
    pub disk: f64,
}

/// An epoch, or the mean of some. It has an evaluation only if every epoch has one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Measured {
    /// How many epochs it is the mean of.
    pub epochs: f64,
    /// Its time.
    pub seconds: f64,
    /// The bytes that its nodes sent, if they are known.
    pub bytes: Option<f64>,
    /// By the machines' positions in the plan's resources.
    pub machines: Vec<Spent>,
    /// The share of its time that it did not take, as [tiles had moved](Self::without).
    pub relieved: f64,
}

/// What shares that follow speed hide of the machines' speeds.
#[derive(Clone, Debug, PartialEq)]
pub struct Relief {
    /// How many times as long an epoch would take with the plan's own shares.
    pub stretch: f64,
    /// What each machine would then compute for, over what all do now.
    pub work: Vec<f64>,
}

impl Measured {
    /// This epoch as it would have been with the plan's own shares, which the cost model can be fitted to.
    pub fn without(&self, Relief { stretch, work }: &Relief) -> Self {
        let (seconds, all) =
            (stretch * self.seconds, self.machines.iter().map(|it| it.computing).sum::<f64>());
        let whole = |(it, work): (&Spent, &f64)| {
            let waited = it.link + it.computing - all * work + seconds - self.seconds;
            Spent {
                computing: all * work,
                link: if *work > 0.0 { waited.max(0.0) } else { 0.0 },
                disk: it.disk,
            }
        };
        let machines = self.machines.iter().zip(work).map(whole).collect();
        Self { seconds, machines, relieved: 1.0 - stretch.recip(), ..*self }
    }

    /// What it really took.
    pub fn real_seconds(&self) -> f64 {
        self.seconds * (1.0 - self.relieved)
    }

    /// The mean of the epochs of both.
    pub(super) fn joined(&self, other: &Self) -> Self {
        let epochs = self.epochs + other.epochs;
        let each = |a: f64, b: f64| (a * self.epochs + b * other.epochs) / epochs;
        let machines = self.machines.iter().zip(&other.machines).map(|(a, b)| Spent {
            computing: each(a.computing, b.computing),
            link: each(a.link, b.link),
            disk: each(a.disk, b.disk),
        });
        let bytes = self.bytes.zip(other.bytes).map(|(a, b)| each(a, b));
        let seconds = each(self.seconds, other.seconds);
        let relieved = 1.0 - each(self.real_seconds(), other.real_seconds()) / seconds;
        Self { epochs, seconds, bytes, machines: machines.collect(), relieved }
    }

    /// The same epochs, if all their times had been so many times as long.
    pub(super) fn scaled(&self, factor: f64) -> Self {
        let scaled = |it: &Spent| Spent {
            computing: factor * it.computing,
            link: factor * it.link,
            disk: factor * it.disk,
        };
        Self { seconds: factor * self.seconds, machines: self.machines.iter().map(scaled).collect(), ..*self }
    }

    /// Whether every machine with nodes waits for the others, so that no machine's cores set the pace.
    pub(super) fn waits_for_links(&self) -> bool {
        self.machines.iter().all(|it| it.link >= LINK_BOUND * (it.computing + it.link + it.disk))
    }

    /// `resources` with the speeds at which the model gives this epoch. `on` puts the plan that was measured
    /// on any resources.
    ///
    /// Cores and disks are timed machine by machine. A slow link makes everybody wait alike, so links keep
    /// their proportions, and are scaled together to explain the rest of the time. Links that have just
    /// been probed can carry little more than that, even if the epoch is from before one of them slowed.
    pub(super) fn fit<'a>(
        &self,
        resources: &Resources,
        are_links_probed: bool,
        on: impl Fn(&Resources) -> Candidate<'a>,
    ) -> Resources {
        let (mut fitted, expected) = (resources.clone(), expected(&on(resources), resources));
        // Measured speeds include it.
        fitted.machines.iter_mut().for_each(|machine| machine.hardware.steal = 0.0);
        self.rescale(&mut fitted, &expected, |spent| spent.computing, |it| &mut it.core_flops);
        self.rescale(&mut fitted, &expected, |spent| spent.disk, |it| &mut it.disk_bytes_per_second);
        if resources.host.is_some() {
            return fitted;
        }
        let with_links = |mut scaled: Resources, factor: f64| {
            for hardware in scaled.machines.iter_mut().map(|machine| &mut machine.hardware) {
                hardware.link_bytes_per_second *= factor;
                hardware.uplink_bytes_per_second.iter_mut().for_each(|rate| *rate *= factor);
            }
            scaled
        };
        let explaining = |judged: &Resources, [mut slow, mut fast]: [f64; 2]| {
            for _ in 0..12 {
                let middle = (slow * fast).sqrt();
                let is_too_slow = on(&with_links(judged.clone(), middle)).epoch_seconds() > self.seconds;
                *(if is_too_slow { &mut slow } else { &mut fast }) = middle;
            }
            slow
        };
        // Whatever the cores did, the links alone took no longer than the epoch.
        let mut links_alone = fitted.clone();
        links_alone.machines.iter_mut().for_each(|machine| machine.hardware.core_flops *= 1e6);
        let proven = explaining(&links_alone, [1.0 / MOST_LINK_FACTOR, MOST_LINK_FACTOR]);
        let most = MOST_PROBED_FACTOR.max(if are_links_probed { 0.0 } else { MOST_PROVEN_FACTOR * proven });
        let factor = match self.waits_for_links() {
            true => explaining(&fitted, [1.0 / MOST_LINK_FACTOR, most]),
            false => proven.clamp(1.0, most),
        };
        with_links(fitted, factor)
    }

    /// `fitted` with those cores, and those disks, made alike that differ by no more than the noise of these epochs.
    pub(super) fn steadied(&self, mut fitted: Resources) -> Resources {
        let noise = Hardware::SPEED_NOISE.powf(self.epochs.powf(-NOISE_DECAY));
        steady(fitted.machines.iter_mut().map(|it| &mut it.hardware.core_flops), noise);
        steady(fitted.machines.iter_mut().map(|it| &mut it.hardware.disk_bytes_per_second), noise);
        fitted
    }

    /// Corrects one rate of every machine. One that was not timed keeps its proportion to the others.
    fn rescale(
        &self,
        resources: &mut Resources,
        expected: &[Spent],
        seconds: fn(&Spent) -> f64,
        rate: fn(&mut Hardware) -> &mut f64,
    ) {
        let factor = |(expected, spent)| Some(seconds(expected) / seconds(spent)).filter(|it| it.is_normal());
        let factors = Vec::from_iter(expected.iter().zip(&self.machines).map(factor));
        if factors.iter().any(Option::is_some) {
            let usual = crate::median(factors.iter().flatten().copied());
            let usual_rate = crate::median(resources.machines.iter_mut().map(|it| *rate(&mut it.hardware)));
            for (machine, factor) in resources.machines.iter_mut().zip(factors) {
                let rate = rate(&mut machine.hardware);
                // A slow machine's small partition fits its caches better, so it shows a recovery and no more.
                let most = if *rate * NOTABLE_CHANGE < usual_rate { usual_rate * usual } else { f64::MAX };
                *rate = most.min(*rate * factor.unwrap_or(usual));
            }
        }
    }
}

/// What the model expects each machine to spend on an epoch of `plan`, but for waiting.
pub(super) fn expected(plan: &Candidate, resources: &Resources) -> Vec<Spent> {
    let mut machines = vec![Spent::default(); resources.machines.len()];
    for ([computing, disk], &machine) in
        node_seconds(plan, resources).into_iter().zip(&plan.layout.placement.machine_of)
    {
        machines[machine as usize].computing += computing;
        machines[machine as usize].disk += disk;
    }
    machines
}

/// The same for each node: on its cores, and on its disk.
pub(crate) fn node_seconds(plan: &Candidate, resources: &Resources) -> Vec<[f64; 2]> {
    let Layout { split, placement, programs, job, stages, .. } = &plan.layout;
    let (mut nodes, batches) = (Vec::new(), job.training.batches_per_epoch as f64);
    for (partition, row) in placement.machine_of.chunks(*stages as usize).enumerate() {
        for (stage, &machine) in plan.cut.stages.iter().zip(row) {
            let (class, work) = (plan.layout.class_of(partition), programs.work(&stage.layers, &stage.stash));
            let [computing, disk] = plan.layout.own_seconds(class, &work, &split.counts[partition]);
            // A class is priced by its slowest machine.
            let own = &resources.machines[machine as usize].hardware;
            nodes.push([batches * computing * class.allotment.core_flops / own.core_flops, batches * disk]);
        }
    }
    nodes
}
