//! A partition's rows of the model's tables, which are its learned embeddings.
//!
//! No pass sends such a row. A mirror repeats its vertex's row-wise work, so it finds its owner's gradient to the bit.
//! It loads a copy of the row and its moments from the checkpoint, and steps that. Only owners save theirs.

use anyhow::Result;
use bytemuck::Zeroable;
use stratum_graph::Vertex;
use stratum_kernels::binned::Block;
use stratum_model::{HeldRows, Param, State, Weights};

use crate::collective::add_twice;
use crate::fetch::Peers;
use crate::part::Part;
use crate::pool::Matrix;
use crate::seals::{ensure_intact, seal_of};

/// The mirrors' rows of a stage's tables.
pub(crate) struct MirrorRows {
    pub state: State,
    /// Batches take these in turn.
    pub gradients: Vec<Weights>,
}

impl Part {
    /// Those that are owned, and the mirrors.
    pub fn vertices_by_side(&self) -> [&[Vertex]; 2] {
        [&self.vertices[..self.owned_rows()], &self.vertices[self.first_mirror_row()..]]
    }
}

impl Peers<'_> {
    /// Fills `out` with each local vertex's row of a table, of which each side has its own part.
    pub fn look_up(self, out: &mut Matrix, parts: [(&HeldRows, &[f32]); 2]) -> Result<()> {
        for ((side, vertices), (held, table)) in
            out.sides().into_iter().zip(self.part.vertices_by_side()).zip(parts)
        {
            let blocks = side.runs(1).zip(vertices.chunks(self.part.tile_rows));
            self.replicas.workers.share(self.replicas.generation, blocks, |_, (mut block, vertices)| {
                block.unseal().map(|()| block.seals[0] = seal_of(held.look_up(block.rows, table, vertices)))
            })?;
        }
        Ok(())
    }

    /// Fails unless the newest rows of the `mirrors` are their owners'. Each partition sends each other one checksum.
    pub fn compare_mirrors(self, owned: &State, mirrors: &State) -> Result<()> {
        if owned.tables().is_empty() {
            return Ok(());
        }
        let (Part { mirrored, first_mirrors, .. }, [own, others]) = (self.part, self.part.vertices_by_side());
        let ours = mirrored.iter().map(|rows| checksum(owned, rows.iter().map(|&row| &own[row as usize])));
        let theirs = self.replicas.swap(&ours.collect::<Result<Vec<_>>>()?)?;
        for (ends, theirs) in first_mirrors.windows(2).zip(theirs) {
            ensure_intact(
                checksum(mirrors, others[ends[0]..ends[1]].iter())? == theirs,
                "a mirror's embedding",
            )?;
        }
        Ok(())
    }

    /// The sum of squares in each of `tables` in the gradient, over all partitions.
    pub fn table_squares(self, held: &HeldRows, gradient: &Weights, tables: &[Param]) -> Result<Vec<Block>> {
        let mut sums = vec![Block::zeroed(); tables.len()];
        for (sum, &table) in sums.iter_mut().zip(tables) {
            let tiles = self.part.vertices_by_side()[0].chunks(self.part.tile_rows);
            add_twice(std::slice::from_mut(sum), |own| {
                tiles.clone().for_each(|tile| held.add_squares(&mut own[0], &gradient[table], tile));
                Ok(())
            })?;
        }
        if !tables.is_empty() {
            self.replicas.all_reduce(&mut sums)?;
        }
        Ok(sums)
    }
}

/// The checksum of some vertices' newest rows in all tables.
fn checksum<'v>(state: &State, vertices: impl Iterator<Item = &'v Vertex> + Clone) -> Result<u32> {
    let weights = state.weights(state.version())?;
    let each = state.tables().iter().map(|&table| state.held().checksum(&weights[table], vertices.clone()));
    Ok(each.fold(0, u32::wrapping_add))
}
