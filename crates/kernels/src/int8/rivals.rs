//! The designs that 8-bit training was compared with, chosen by `STRATUM_INT8_RIVALS`, a list with commas.

use std::sync::LazyLock;

/// Whether a rival design was asked for.
pub fn is_chosen(rival: &str) -> bool {
    static CHOSEN: LazyLock<String> =
        LazyLock::new(|| std::env::var("STRATUM_INT8_RIVALS").unwrap_or_default());
    !CHOSEN.is_empty() && CHOSEN.split(',').any(|name| name == rival)
}
