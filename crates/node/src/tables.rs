//! A partition's rows of the model's tables, which are its learned embeddings. Only a vertex's owner holds its row, and
//! sends it to the mirrors whenever it is read.

use anyhow::Result;
use bytemuck::Zeroable;
use stratum_graph::Vertex;
use stratum_kernels::binned::Block;
use stratum_kernels::checksum;
use stratum_model::{HeldRows, Param, Weights};

use crate::collective::add_twice;
use crate::fetch::Peers;
use crate::part::Part;
use crate::pool::Matrix;
use crate::seals::{Checksum, ensure_intact};

impl Part {
    pub fn owned_vertices(&self) -> &[Vertex] {
        &self.vertices[..self.owned_rows()]
    }
}

impl Peers<'_> {
    /// Fills `out` with each local vertex's row of a table.
    pub fn look_up(self, out: &mut Matrix, held: &HeldRows, table: &[f32]) -> Result<()> {
        let ([owned, mut mirrors], copied) = (out.sides(), Checksum::default());
        mirrors.unseal()?;
        let tiles = owned.runs(1).zip(self.part.owned_vertices().chunks(self.part.tile_rows));
        self.replicas.workers.share(self.replicas.generation, tiles, |_, (mut block, vertices)| {
            block.unseal().map(|()| copied.add(held.look_up(block.rows, table, vertices)))
        })?;
        self.finish(out)?;
        ensure_intact(checksum::words(out.sides()[0].rows) == copied.total(), "an embedding")
    }

    /// The sum of squares in each of `tables` in the gradient, over all partitions.
    pub fn table_squares(self, held: &HeldRows, gradient: &Weights, tables: &[Param]) -> Result<Vec<Block>> {
        let mut sums = vec![Block::zeroed(); tables.len()];
        for (sum, &table) in sums.iter_mut().zip(tables) {
            let tiles = self.part.owned_vertices().chunks(self.part.tile_rows);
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
