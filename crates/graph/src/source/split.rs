//! Which vertices or pairs are for training, validation and test: as a column says, or drawn.

use anyhow::Result;
use stratum_base::bad_input;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::cell::Cell;

/// A split that is drawn for each vertex or pair by itself, so that the order of the rows does not matter.
#[derive(Clone, Copy, Debug)]
pub struct DrawnSplit {
    /// The chances of training, validation and test. What they leave is in no split.
    pub shares: [f64; 3],
    /// Another seed gives another split.
    pub seed: u64,
}

impl DrawnSplit {
    pub(super) fn of(&self, id: &[u8]) -> Option<u8> {
        let hash = xxh3_64_with_seed(id, xxh3_64(&self.seed.to_le_bytes()));
        let mut left = (hash >> 32) as f64 / 2f64.powi(32);
        (0..3).find(|&split| {
            left -= self.shares[usize::from(split)];
            left < 0.0
        })
    }

    /// From the hashes of its ends' ids. A pair's repeats and its reverse are in its split, whatever their types.
    pub(super) fn of_pair(&self, [a, b]: [u32; 2]) -> Option<u8> {
        self.of([a.min(b), a.max(b)].map(u32::to_le_bytes).as_flattened())
    }
}

/// The position of a vertex's mask in [`super::MASKS`].
pub(super) fn parse_split(cell: Cell) -> Result<Option<u8>> {
    const NAMES: [(&str, u8); 5] = [("train", 0), ("val", 1), ("valid", 1), ("validation", 1), ("test", 2)];
    let text = cell.text();
    let split = NAMES.iter().find(|it| it.0.eq_ignore_ascii_case(&text)).map(|it| it.1);
    if split.is_none() && !cell.says_missing() && !text.eq_ignore_ascii_case("nan") {
        bad_input!("the split {text:?} is unknown; write train, val, test or nothing");
    }
    Ok(split)
}
