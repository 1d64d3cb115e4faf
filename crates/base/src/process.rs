//! Small things that most of Stratum's processes need.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Locks a mutex, poisoned or not. It is for contents that a panic cannot leave half changed, or cannot outlive.
pub fn lock<T: ?Sized>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Writes a line to stderr. Unlike `eprintln!` it does not panic when the terminal is gone.
pub fn say(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Tells the user, once, that something they gave is not used or may not mean what they think. The Python
/// package knows these lines by their first word, and raises them as warnings.
pub fn warn(line: impl Display) {
    static TOLD: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    if !IS_MUTED.get() && lock(&TOLD).insert(line.to_string()) {
        say(format_args!("warning: {line}"));
    }
}

thread_local!(static IS_MUTED: Cell<bool> = const { Cell::new(false) });

/// Does `work` on something that the user did not give, so this thread does not [`warn`] meanwhile.
pub fn without_warnings<T>(work: impl FnOnce() -> T) -> T {
    let before = IS_MUTED.replace(true);
    let result = work();
    IS_MUTED.set(before);
    result
}

/// The largest resident size that this process has reached, as the kernel reports it.
pub fn peak_resident_bytes() -> io::Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    let kib = kib.and_then(|kib| kib.parse::<u64>().ok());
    kib.map(|kib| 1024 * kib).ok_or_else(|| io::Error::other("the kernel reports no peak size"))
}

/// The hard limits that the user's shell has put on the memory of a process, in bytes and by name.
pub fn memory_limits() -> impl Iterator<Item = (u64, &'static str)> {
    use rustix::process::{Resource, getrlimit};
    let limits = [(Resource::As, "ulimit -v"), (Resource::Data, "ulimit -d")].into_iter();
    limits.filter_map(|(resource, name)| Some((getrlimit(resource).maximum?, name)))
}
