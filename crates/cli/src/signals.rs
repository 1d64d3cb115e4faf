//! Signals that ask a command to end cleanly.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// A flag that Ctrl-C and `kill` raise, in place of ending the process.
pub fn interruption() -> io::Result<Arc<AtomicBool>> {
    let flag = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    Ok(flag)
}

/// A flag that the first SIGTERM raises, and one that a second or Ctrl-C does.
pub fn notice_and_stop() -> io::Result<[Arc<AtomicBool>; 2]> {
    let flags: [Arc<AtomicBool>; 2] = Default::default();
    let (mut signals, [notice, stop]) = (Signals::new([SIGINT, SIGTERM])?, flags.clone());
    std::thread::Builder::new().name("signals".into()).spawn(move || {
        for signal in signals.forever() {
            if signal == SIGINT || notice.swap(true, Ordering::Relaxed) {
                stop.store(true, Ordering::Relaxed);
            }
        }
    })?;
    Ok(flags)
}

/// Whether this process was started with `signal` ignored.
pub fn is_ignored(signal: i32) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    mask.is_some_and(|mask| mask >> (signal - 1) & 1 == 1)
}

/// Has the kernel keep the exit codes of children, which it does not for a process that inherits SIGCHLD as ignored.
pub fn keep_exit_codes() -> io::Result<()> {
    if is_ignored(SIGCHLD) { signal_hook::flag::register(SIGCHLD, Arc::default()).map(drop) } else { Ok(()) }
}
