//! Turns an error into a message and an exit code.
//!
//! The Python API picks its exception class from the exit code and from the message's opening words.

use stratum_base::{BadInput, Corrupt, Diverged, Refused, say};

/// The end of `stratum --help`.
pub const EXIT_CODES: &str = "Exit codes: 0 done, 2 bad input, 3 plan refused, 1 anything else.";

/// Tells the user about `error`, and returns the code to exit with.
pub fn report(error: &anyhow::Error) -> u8 {
    let (opening, code) = classify(error);
    say(format_args!("{opening}: {error:#}"));
    code
}

fn classify(error: &anyhow::Error) -> (&'static str, u8) {
    if is::<BadInput>(error) {
        ("error", BadInput::EXIT_CODE)
    } else if is::<Refused>(error) {
        ("error", Refused::EXIT_CODE)
    } else if is::<Diverged>(error) {
        ("error (diverged)", 1)
    } else if is::<Corrupt>(error) {
        ("error (corrupt)", 1)
    } else {
        ("error", 1)
    }
}

/// A marker may be a context, which only `Error::is` sees, or another error's source, which only the chain has.
fn is<Marker: std::error::Error + Send + Sync + 'static>(error: &anyhow::Error) -> bool {
    error.is::<Marker>() || error.chain().any(|cause| cause.is::<Marker>())
}
