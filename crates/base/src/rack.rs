//! The name of a rack.

use std::fmt;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

/// As long as a label of DNS, Ray or Kubernetes may be.
const MOST_BYTES: usize = 63;

/// Machines that share an uplink to all others, and may be lost together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Rack(ArrayString<MOST_BYTES>);

impl FromStr for Rack {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let is_word = !name.is_empty() && name.chars().all(|letter| letter.is_ascii_graphic());
        let rack = ArrayString::from(name).ok().filter(|_| is_word).map(Self);
        rack.ok_or(format!("a rack's name has 1 to {MOST_BYTES} ASCII characters, and no spaces"))
    }
}

impl fmt::Display for Rack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
