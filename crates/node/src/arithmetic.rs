//! A processor can go bad in the middle of a run, and recover. So every thread computes known bits while it works:
//! after its first task in each routine, and then every so often.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use stratum_base::Corrupt;

pub(crate) const WRONG_ARITHMETIC: &str = "this processor does not compute the known bits";

/// How long a thread works between two tests. A test takes about a hundredth of this.
const TEST_INTERVAL: Duration = Duration::from_millis(10);

/// How many routines have begun.
static ROUTINES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// In which of them this thread was last tested, and when.
    static TESTED: Cell<Option<(u64, Instant)>> = const { Cell::new(None) };
}

/// Makes a test due on every thread.
pub(crate) fn begin_routine() {
    ROUTINES.fetch_add(1, Ordering::Relaxed);
}

/// Fails with [`Corrupt`] unless this thread computes the known bits.
pub(crate) fn test() -> Result<()> {
    ensure!(stratum_kernels::computes_known_bits(), Corrupt(WRONG_ARITHMETIC.into()));
    TESTED.set(Some((ROUTINES.load(Ordering::Relaxed), Instant::now())));
    Ok(())
}

/// The same, unless it has just done so.
pub(crate) fn test_if_due() -> Result<()> {
    match TESTED.get() {
        Some((routine, at))
            if routine == ROUTINES.load(Ordering::Relaxed) && at.elapsed() < TEST_INTERVAL =>
        {
            Ok(())
        }
        _ => test(),
    }
}
