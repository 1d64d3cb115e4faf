//! Keeps the older dataset's order of vertices where it still suits the edges, which saves the clustering.
//!
//! An order decides speed and rounding, and nothing that is learned. So a sample of the edges is enough to judge by.

use anyhow::Result;
use stratum_base::TileId;

use crate::order::inverse;
use crate::source::Source;
use crate::workspace::{PASS_ROWS, Workspace, ranges};
use crate::{Dataset, Direction, TileEdges, Vertex};

/// So many edges are looked up in the older dataset, each in a tile of at most so many bytes.
const SAMPLED_EDGES: u64 = 256;
const MOST_TILE_BYTES: u64 = 8 << 20;

impl Source {
    /// The source's row for each row of the older dataset, if both have the same vertices and the same `edges`.
    ///
    /// Two draws of a split of pairs leave other edges of one graph, so an eighth of those in common will do.
    pub fn kept_order(&self, workspace: &Workspace, edges: u64) -> Result<Option<Vec<u32>>> {
        let Some(old) = workspace.options.like.filter(|_| self.numbering.has_same_vertices) else {
            return Ok(None);
        };
        if !self.is_drawn && edges != old.dataset.meta().edges {
            return Ok(None);
        }
        let (rows, mut order) =
            (inverse(&self.numbering.numbers), Vec::with_capacity(self.vertices() as usize));
        for some in ranges(self.vertices(), PASS_ROWS as u64) {
            workspace.report("reading the old order", some.start, self.vertices())?;
            let mut vertices = vec![Vertex::default(); (some.end - some.start) as usize];
            old.dataset.read_vertices(some.start as u32..some.end as u32, &mut vertices)?;
            order.extend(
                vertices.iter().map(|it| *rows.get(it.original_id as usize).unwrap_or(&it.original_id)),
            );
        }
        drop(rows);
        let row_of = inverse(&order);
        if !row_of.iter().zip(0..).all(|(&row, id)| order[row as usize] == id) {
            stratum_base::bad_input!("{} lists a vertex twice; import it again", old.location);
        }
        let [found, sought] = self.edges_found_in(old.dataset, &row_of)?;
        let suits = sought > 0 && if self.is_drawn { 8 * found >= sought } else { found == sought };
        if suits {
            old.tell(workspace, format_args!("the edges are alike, so the vertices keep their order"));
        }
        Ok(suits.then_some(order))
    }

    /// How many edges of a sample the `old` dataset has, and how many were sought there.
    fn edges_found_in(&self, old: &Dataset, row_of: &[u32]) -> Result<[u64; 2]> {
        let (listed, mut sample) = (self.ends[0].shape[0], Vec::new());
        for at in (0..listed).step_by(listed.div_ceil(SAMPLED_EDGES).max(1) as usize) {
            sample.extend(
                self.read_edges(&(at..at + 1))?
                    .take(1)
                    .map(|it| [it.to, it.from].map(|end| row_of[end as usize])),
            );
        }
        sample.sort_unstable();
        let (meta, mut lists, mut counts) = (old.meta(), TileEdges::default(), [0; 2]);
        for edges in sample.chunk_by(|a, b| meta.tile_of(a[0]) == meta.tile_of(b[0])) {
            let tile: TileId = meta.tile_of(edges[0][0]);
            if old.tile_edge_bytes(tile) <= MOST_TILE_BYTES {
                old.read_edges(tile, Direction::In, &mut lists)?;
                let has = |&&[to, from]: &&[u32; 2]| {
                    lists.neighbours[lists.span((to - meta.tile_range(tile).start) as usize)].contains(&from)
                };
                counts =
                    [counts[0] + edges.iter().filter(has).count() as u64, counts[1] + edges.len() as u64];
            }
        }
        Ok(counts)
    }
}
