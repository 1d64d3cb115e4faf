//! Tells a fault of a disk from a mistake in the source. Only a mistake makes an import's work useless.

use std::fmt::Display;
use std::io;

use stratum_base::{BadInput, Corrupt};

/// What the system answers if the user has named something that is no readable file.
const MISTAKES: [i32; 11] = {
    use libc::*;
    [ENOENT, EACCES, EPERM, ENOTDIR, EISDIR, ELOOP, ENAMETOOLONG, ENXIO, ENODEV, EINVAL, ESPIPE]
};

/// The failure to read `place`, unless the source is to blame for it.
pub(super) fn fault(place: impl Display, error: &io::Error) -> Option<anyhow::Error> {
    if error.get_ref().is_some_and(|it| it.is::<Corrupt>()) {
        return Some(Corrupt(error.to_string()).into());
    }
    let is_fault = error.raw_os_error().is_some_and(|it| !MISTAKES.contains(&it));
    is_fault.then(|| anyhow::anyhow!("cannot read {place}: {error}"))
}

/// That, or else the user's `mistake`.
pub(super) fn fault_or(place: impl Display, error: &io::Error, mistake: String) -> anyhow::Error {
    fault(place, error).unwrap_or_else(|| BadInput(mistake).into())
}

pub(crate) fn unopened(place: impl Display, error: &io::Error) -> anyhow::Error {
    fault_or(&place, error, format!("cannot open {place}: {error}; check the path"))
}
