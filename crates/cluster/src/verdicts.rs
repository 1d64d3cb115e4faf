//! What training an epoch again has shown, and the mark that a wrong epoch leaves on its run.
//!
//! The mark is part of the assignment, so it is in the run's folder and on every machine's disk.

use std::fmt;

use serde::{Deserialize, Serialize};
use stratum_base::Corrupt;
use stratum_protocol::Epoch;

/// What came of training an epoch again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recomputed {
    /// The epoch.
    pub epoch: Epoch,
    /// The saved epoch before it, from which it was trained.
    pub base: Epoch,
    /// Whether it came out as it was saved, to the bit.
    pub same: bool,
    /// How often it was trained again: twice if the first time differed.
    pub attempts: u32,
    /// The grid of the last attempt.
    pub partitions: u32,
    /// Likewise.
    pub stages: u32,
}

impl fmt::Display for Recomputed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, partitions, stages, .. } = self;
        let outcome = if self.same { "has the same bits" } else { "DIFFERS" };
        write!(f, "epoch {epoch} {outcome} when it is trained again on {partitions} x {stages} nodes")
    }
}

impl Recomputed {
    /// Fails unless the epoch came out the same.
    pub fn require_same(&self) -> Result<(), Corrupt> {
        let Self { epoch, base, same: false, .. } = self else { return Ok(()) };
        Err(Corrupt(format!(
            "{self}, and did on another plan too, so neither it nor any later epoch can be trusted. Test the \
             machines' memory and processors. To go on from epoch {base}, give the job a new `run`, and train it \
             with `--from OLD_RUN`. If the check was at fault, `stratum verify RUN --recompute {epoch}` clears the \
             epoch once it comes out the same"
        )))
    }
}

/// The latest verdict on each epoch that was ever found wrong.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdicts(Vec<Recomputed>);

impl Verdicts {
    /// Takes in a newer verdict, and returns whether that marks an epoch or clears one.
    pub fn record(&mut self, verdict: Recomputed) -> bool {
        let earlier = self.0.extract_if(.., |it| it.epoch == verdict.epoch).next();
        self.0.extend((earlier.is_some() || !verdict.same).then_some(verdict));
        earlier.is_none_or(|earlier| earlier.same) != verdict.same
    }

    /// Takes in the verdicts of a newer assignment.
    pub fn update(&mut self, newer: &Self) {
        self.0.retain(|ours| newer.0.iter().all(|theirs| theirs.epoch != ours.epoch));
        self.0.extend(&newer.0);
    }

    /// The verdict on the first epoch that cannot be trusted.
    pub fn first_wrong(&self) -> Option<Recomputed> {
        self.0.iter().filter(|it| !it.same).min_by_key(|it| it.epoch).copied()
    }

    /// The same, if the `others` have neither marked that epoch nor cleared it.
    pub fn unknown_to(&self, others: &Self) -> Option<Recomputed> {
        self.first_wrong().filter(|wrong| others.0.iter().all(|it| it.epoch != wrong.epoch))
    }

    /// Fails if `epoch`, or one that it was trained from, is wrong.
    pub fn require_trusted(&self, epoch: Epoch) -> Result<(), Corrupt> {
        self.first_wrong().filter(|wrong| wrong.epoch <= epoch).map_or(Ok(()), |wrong| wrong.require_same())
    }
}

#[test]
fn a_wrong_epoch_marks_all_after_it_until_it_is_cleared_itself() {
    let verdict =
        |epoch, same| Recomputed { epoch, base: epoch - 1, same, attempts: 2, partitions: 1, stages: 1 };
    let first_refused = |verdicts: &Verdicts| (0..10).find(|&epoch| verdicts.require_trusted(epoch).is_err());
    let mut verdicts = Verdicts::default();
    for (epoch, same, is_news, refused) in [
        (3, true, false, None),
        (7, false, true, Some(7)),
        (8, true, false, Some(7)),
        (5, false, true, Some(5)),
        (5, true, true, Some(7)),
        (7, true, true, None),
    ] {
        let mut older = verdicts.clone();
        assert_eq!(verdicts.record(verdict(epoch, same)), is_news);
        older.update(&verdicts);
        assert_eq!([first_refused(&verdicts), first_refused(&older)], [refused; 2]);
    }
}
