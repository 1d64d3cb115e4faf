//! The words that every part of Stratum shares: ids, sizes, and the kinds of failure that have an exit code.

pub mod allocator;
mod cadence;
pub mod input;
pub mod private;
mod process;
pub mod progress;
mod rack;
pub mod timeouts;
pub mod topology;
mod units;

use serde::{Deserialize, Serialize};

pub use cadence::Cadence;
pub use process::{lock, memory_limits, peak_resident_bytes, say, warn, without_warnings};
pub use rack::Rack;
pub use units::{ByteRate, ByteSize};

/// Memory and disk: what a machine has for a run, or what its part in one takes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Room {
    /// For its nodes.
    pub memory_bytes: u64,
    /// For its tiles, checkpoints and spills.
    pub disk_bytes: u64,
}

impl Room {
    /// Whether it is enough for `needs`.
    pub fn holds(self, needs: Self) -> bool {
        self.memory_bytes >= needs.memory_bytes && self.disk_bytes >= needs.disk_bytes
    }
}

/// Which epochs outlive both of their two copies. Only a run of an earlier release may have less than the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ThirdHolders {
    /// The latest and the best, unless they have learned embeddings on several partitions.
    Unspread,
    /// The latest and the best.
    #[default]
    Foremost,
    /// All that are kept.
    Kept,
}

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u32);

        impl $name {
            /// The id as a position in a list.
            #[inline]
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A run of consecutive vertices, fixed at import. Plans assign whole tiles.
    TileId
}
id! {
    /// A set of tiles: a row of the plan's grid.
    Partition
}
id! {
    /// A run of consecutive layers: a column of the plan's grid.
    Stage
}
id! {
    /// The process that holds one cell of the grid, numbered `partition * stages + stage`.
    NodeId
}

/// The user's input is wrong (exit code 2). The message names the place and the fix.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

impl BadInput {
    /// How a process says so.
    pub const EXIT_CODE: u8 = 2;
}

/// No plan fits (exit code 3). The message says what needs how much, and what would fit.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(pub String);

impl Refused {
    /// What a command that is refused exits with.
    pub const EXIT_CODE: u8 = 3;
}

/// A loss or gradient is not finite, or rounding loses too much. The message names the epoch and the layer.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Diverged(pub String);

/// Stored or computed data fails its checksum.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Corrupt(pub String);

/// Whether a location is a URL, and so no local path. Libraries for paths turn `s3://a` into `s3:/a`, which counts too.
pub fn is_url(location: &str) -> bool {
    let is_scheme = |it: &str| it.len() > 1 && it.bytes().all(|byte| byte.is_ascii_alphanumeric());
    location.contains("://") || location.split_once(":/").is_some_and(|(start, _)| is_scheme(start))
}

/// Refuses a URL where only a local path will do. The message goes after the name of the argument or key.
pub fn require_local(path: &std::path::Path) -> Result<(), String> {
    if !is_url(&path.to_string_lossy()) {
        return Ok(());
    }
    Err(format!(
        "is the URL {}, and only datasets, tables, --parts and a run with --backup can be in a bucket; give a local path, and \
         copy the files to or from there",
        path.display()
    ))
}

/// Returns early with a [`BadInput`], formatted like `format!`.
#[macro_export]
macro_rules! bad_input {
    ($($message:tt)*) => {
        return Err($crate::BadInput(format!($($message)*)).into())
    };
}
