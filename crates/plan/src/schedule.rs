//! What a stage does next: one forward pass, one backward pass (PipeDream's 1F1B), for any staleness.

use std::ops::Range;

use stratum_base::Stage;
use stratum_job::{OptimizerSpec, TrainingSpec};

/// One thing for a stage to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Action {
    /// This batch's forward pass.
    Forward(u64),
    /// This batch's backward pass.
    Backward(u64),
    /// This batch's optimizer step.
    Step(u64),
    /// Scores this epoch's newest weights.
    Evaluate(u64),
    /// Vouches for this epoch.
    Report(u64),
}

/// How many batches a stage has between their forward and backward passes.
///
/// The first stage has `staleness + 1`, or as many as there are stages, and the number falls evenly to one at
/// the last. Stages with the same number take turns, so a batch takes as long as the slowest such run of them.
pub fn in_flight(stage: Stage, stages: u32, staleness: u64) -> usize {
    let most = staleness.saturating_add(1).min(stages.into());
    (most * u64::from(stages - stage.0)).div_ceil(stages.into()) as usize
}

/// How many whole epochs the batches in flight amount to. The last stage steps up to so many ahead of the first, and
/// vouches for an epoch only once they have reached it.
///
/// Part of an epoch counts as one if the job evaluates. A stage evaluates only once its last gradient has been taken,
/// and the stage before takes that after a forward pass of the next epoch.
pub fn epochs_in_flight(stages: u32, training: &TrainingSpec) -> u64 {
    let batches = in_flight(Stage(0), stages, training.staleness) as u64 - 1;
    (batches / training.batches_per_epoch).max(u64::from(batches > 0 && training.eval_every > 0))
}

/// A stage's actions for some batches, which begin and end on an epoch's boundary.
///
/// Every stage sees what flows forward (passes, evaluations and clipped steps) in the same order.
pub fn schedule(
    stage: Stage,
    stages: u32,
    batches: Range<u64>,
    training: &TrainingSpec,
    optimizer: &OptimizerSpec,
) -> impl Iterator<Item = Action> {
    let [lead, own] = [Stage(0), stage].map(|stage| in_flight(stage, stages, training.staleness) as u64);
    // A clipped step needs the whole gradient's norm, which only the first stage knows.
    let clipped = optimizer.clip_grad_norm.is_some();
    (batches.start..batches.end + lead).flat_map(move |now| {
        let batch = |behind| now.checked_sub(behind).filter(|batch| batches.contains(batch));
        // The first stage has just finished this batch, so every stage has.
        let finished = batch(lead);
        let epoch = finished
            .map(|batch| batch + 1)
            .filter(|version| version.is_multiple_of(training.batches_per_epoch));
        let epoch = epoch.map(|version| version / training.batches_per_epoch);
        let actions = [
            finished.filter(|_| clipped).map(Action::Step),
            epoch.filter(|&epoch| training.evaluates(epoch)).map(Action::Evaluate),
            epoch.map(Action::Report),
            batch(0).map(Action::Forward),
            batch(own - 1).map(Action::Backward),
            batch(own - 1).filter(|_| !clipped).map(Action::Step),
        ];
        actions.into_iter().flatten()
    })
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    /// How long all stages take for `batches`, if each pass takes one tick once its input is there.
    fn ticks(stages: u32, staleness: u64, batches: u64) -> u64 {
        let (training, optimizer) = (TrainingSpec { staleness, ..Default::default() }, Default::default());
        let passes = |stage| {
            schedule(Stage(stage), stages, 0..batches, &training, &optimizer)
                .filter(|action| matches!(action, Action::Forward(_) | Action::Backward(_)))
                .peekable()
        };
        let (mut queues, mut done): (Vec<_>, _) = ((0..stages).map(passes).collect(), HashMap::new());
        let mut now = 0;
        while queues[0].peek().is_some() {
            for (stage, queue) in (0u32..).zip(&mut queues) {
                let is_fed = |&pass: &Action| {
                    let from = if let Action::Forward(_) = pass { stage.wrapping_sub(1) } else { stage + 1 };
                    from >= stages || done.get(&(from, pass)).is_some_and(|&tick| tick < now)
                };
                done.extend(queue.next_if(is_fed).map(|pass| ((stage, pass), now)));
            }
            now += 1;
        }
        now
    }

    #[test]
    fn batches_in_flight_all_work_at_once_however_many_stages_there_are() {
        for (stages, staleness, ticks_a_batch) in [(8, 0, 16), (8, 7, 2), (4, 7, 2), (8, 1, 8), (32, 7, 8)] {
            assert_eq!(ticks(stages, staleness, 80) - ticks(stages, staleness, 40), 40 * ticks_a_batch);
        }
    }

    #[test]
    fn every_action_finds_its_version_and_the_stash_is_bounded() {
        for (stages, staleness, clip) in
            (1..10).flat_map(|s| (0..9).flat_map(move |k| [(s, k, None), (s, k, Some(1.0))]))
        {
            let training =
                TrainingSpec { staleness, batches_per_epoch: 2, eval_every: 1, ..TrainingSpec::default() };
            let optimizer = OptimizerSpec { clip_grad_norm: clip, ..OptimizerSpec::default() };
            for stage in (0..stages).map(Stage) {
                let (mut version, mut stashed, mut reported) = (4, 0, 2);
                for action in schedule(stage, stages, 4..30, &training, &optimizer) {
                    let held = version - staleness.min(version)..=version;
                    match action {
                        Action::Forward(batch) | Action::Backward(batch) => {
                            assert!(held.contains(&training.version_used_by(batch)));
                            stashed =
                                if action == Action::Forward(batch) { stashed + 1 } else { stashed - 1 };
                            assert!(stashed <= in_flight(stage, stages, staleness));
                        }
                        Action::Step(batch) => assert_eq!(std::mem::replace(&mut version, batch + 1), batch),
                        Action::Evaluate(epoch) => assert!(held.contains(&(2 * epoch))),
                        Action::Report(epoch) => {
                            assert_eq!(std::mem::replace(&mut reported, epoch) + 1, epoch)
                        }
                    }
                }
                assert_eq!((version, stashed, reported), (30, 0, 15));
            }
        }
    }
}
