//! What an earlier import has left in a dataset with pairs that makes its scores misleading.
//!
//! Its runs must go on with the same edges, and only its source can mend it, so the user is told.

use anyhow::Result;
use stratum_base::{TileId, warn};

use crate::names::EDGE_TYPES_FILE;
use crate::replace::revision_of;
use crate::{Dataset, Direction, PairEnd, TileEdges, Vertex};

/// About so many tiles are searched for leaks, unless their edges take more than so many bytes.
const SAMPLED_TILES: u32 = 32;
const MOST_TILE_BYTES: u64 = 8 << 20;

impl Dataset {
    pub(crate) fn warn_if_outdated(&self, location: &str) {
        let Some(pairs) = &self.meta().pairs else { return };
        if !revision_of(self.folder()).is_ok_and(|it| it == 0) {
            return;
        }
        // Damage is for those to report who need these parts, and a copy may not have them.
        let mut has_reverses = false;
        _ = self.each_name(EDGE_TYPES_FILE, |_, name| {
            has_reverses |= name.split("__").any(|it| it.starts_with("rev_"))
        });
        if has_reverses && pairs.kinds.len() > 1 {
            warn(format_args!(
                "an earlier version imported {location}, and took its rev_ types for a directed graph, so pairs within one \
                 kind may score too low; import it again with --replace"
            ));
        }
        if let Ok([leaked, all]) = self.sample_leaks()
            && 4 * leaked > all
        {
            warn(format_args!(
                "an earlier version imported {location}, and edges link many of its pairs for validation or test; if it \
                 drew that split, the scores flatter the model, so import it again for a new run"
            ));
        }
    }

    /// Of some held-out pairs' ends, how many get a message from the other end, and how many there are.
    fn sample_leaks(&self) -> Result<[u64; 2]> {
        let (tiles, mut counts) = (self.meta().tiles(), [0; 2]);
        let (mut edges, mut ends) = (TileEdges::default(), Vec::<PairEnd>::new());
        let sampled = (0..tiles).step_by(tiles.div_ceil(SAMPLED_TILES) as usize).map(TileId);
        for tile in sampled.filter(|&it| self.tile_edge_bytes(it) <= MOST_TILE_BYTES) {
            self.read_edges(tile, Direction::In, &mut edges)?;
            self.read_pairs(tile, &mut ends)?;
            for end in ends.iter().filter(|it| it.split() & (Vertex::VAL | Vertex::TEST) != 0) {
                let row = end.vertex - self.meta().tile_range(tile).start;
                let sources = &edges.neighbours[edges.span(row as usize)];
                counts = [counts[0] + u64::from(sources.binary_search(&end.partner).is_ok()), counts[1] + 1];
            }
        }
        Ok(counts)
    }
}
