//! Every kind of schedule again, for a job with learned embeddings, whose epochs are spread over its machines.

use crate::{Bug, Setup, commands, detached, faults, lasting, notices};

/// Runs the schedule of `seed`. Returns how many faults there were, or the first promise that was broken.
pub fn simulate_spread(seed: u64, bug: Option<Bug>, trace: bool) -> Result<u64, String> {
    let kinds = [faults::deal, lasting::deal, commands::deal, detached::deal, notices::deal];
    let (deal, seed) = (kinds[seed as usize % kinds.len()], seed / kinds.len() as u64);
    let racks = [0, 0, 2, 3][fastrand::Rng::with_seed(seed).usize(..4)];
    deal(Setup { has_embeddings: true, racks, seed, bug, trace, ..Setup::default() })
}
