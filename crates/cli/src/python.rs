//! What the command does for the Python API that has started it.

use std::os::unix::process::parent_id;

/// Has the id of that Python's process. Descendants inherit it, and have other parents.
const PARENT: &str = "STRATUM_PARENT";

/// If Python has started this process, asks for SIGTERM when it dies. Returns whether it has.
///
/// Python could ask for that only by running code after its fork, in which it loses interrupts.
pub fn tie_to_caller() -> bool {
    let is_pythons = std::env::var(PARENT).is_ok_and(|id| id == parent_id().to_string());
    if is_pythons {
        stratum_cluster::process::end_with_parent();
    }
    is_pythons
}

/// A Python that ignores SIGCHLD has no other way to learn the exit code.
pub fn tell_exit_code(code: u8) {
    stratum_base::say(format_args!("exit code: {code}"));
}
