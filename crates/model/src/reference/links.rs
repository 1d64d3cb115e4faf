//! The reference's decoder, which has every vertex's embedding at hand.

use std::sync::Mutex;

use anyhow::Result;
use bytemuck::Zeroable;
use rayon::prelude::*;
use stratum_base::{TileId, lock};
use stratum_kernels::binned::Block;

use super::Reference;
use crate::Weights;
use crate::curves::Key;
use crate::links::rivals::{Census, Found, Round};
use crate::links::{Decoding, LinkSums, Links, Pool, Tile};

impl Reference<'_> {
    /// Sets `out` to the gradient of the embeddings `z`, adds to that of `relations`, and returns the loss.
    pub(super) fn differentiate_pairs(
        &self,
        links: &Links,
        (weights, batch): (&Weights, Option<u64>),
        z: &[f32],
        out: &mut [f32],
        relations: Vec<&mut [Block]>,
    ) -> Result<f64> {
        let (pool, drawn) = self.pool(links, z, batch)?;
        let mut normalizers = vec![0.0; self.vertices.len() * links.normalizers()];
        if !normalizers.is_empty() {
            let decoding = Decoding { weights, pool: &pool, rows: &|vertex| [self.row(z, vertex), &[]] };
            self.each_tile(links, batch, &mut normalizers, |tile, out| {
                links.normalize(tile, decoding, out);
                Ok(())
            })?;
        }
        let rows = &|vertex| [z, &normalizers].map(|matrix| self.row(matrix, vertex));
        let mut tally = vec![Block::zeroed(); links.gradient_blocks()];
        let (decoding, sums) =
            (Decoding { weights, pool: &pool, rows }, Mutex::new(LinkSums { tally: &mut tally, relations }));
        self.each_tile(links, batch, out, |tile, out| {
            links.differentiate(tile, decoding, out);
            tile.add_to(links, &mut lock(&sums));
            Ok(())
        })?;
        for (vertex, slot) in drawn {
            links.add_as_negative(&mut out[vertex as usize * links.width..][..links.width], slot, &tally);
        }
        Ok(links.mean_loss(&tally))
    }

    /// The tally of an evaluation. Its keys go to `take`.
    pub(super) fn score_pairs(
        &self,
        links: &Links,
        weights: &Weights,
        z: &[f32],
        take: impl Fn(&[Key]) + Sync,
    ) -> Result<Vec<Block>> {
        let ((pool, _), mut tally) =
            (self.pool(links, z, None)?, vec![Block::zeroed(); links.score_blocks()]);
        let decoding = Decoding { weights, pool: &pool, rows: &|vertex| [self.row(z, vertex), &[]] };
        let (shared, mut nothing) = (Mutex::new(&mut tally[..]), vec![(); self.vertices.len()]);
        let (census, mut round) = (Mutex::new(Census::default()), Round::default());
        let take = |found| match found {
            Found::Key(key) => take(&[key]),
            Found::Wanted(wanted) => lock(&census).add(wanted),
        };
        self.each_tile(links, None, &mut nothing, |tile, _| {
            links.add_keys(tile, decoding, take);
            links.add_scores(tile, decoding, self.dataset, &shared)
        })?;
        loop {
            round = links.next_round(&round, std::mem::take(&mut *lock(&census)).totals());
            if round.is_empty() {
                return Ok(tally);
            }
            self.each_tile(links, None, &mut nothing, |tile, _| {
                links.draw_rivals(tile, decoding, &round, take);
                Ok(())
            })?;
        }
    }

    /// A pool, and the vertices in it with their slots.
    fn pool(&self, links: &Links, z: &[f32], batch: Option<u64>) -> Result<(Pool, Vec<(u32, usize)>)> {
        let (mut pool, mut drawn, meta) = (links.pool(), Vec::new(), self.dataset.meta());
        links.draw(batch, &mut pool);
        for tile in (0..meta.tiles()).map(TileId) {
            let all = meta.tile_range(tile).zip(self.dataset.read_candidates(tile)?);
            drawn.extend(all.filter_map(|(vertex, candidate)| Some((vertex, pool.held_slot(candidate)?))));
        }
        drawn.iter().for_each(|&(vertex, slot)| pool.put(slot, self.row(z, vertex)));
        pool.places.extend(drawn.iter().map(|&(vertex, slot)| [vertex, slot as u32]));
        pool.pack();
        Ok((pool, drawn))
    }

    fn each_tile<T: Send>(
        &self,
        links: &Links,
        batch: Option<u64>,
        out: &mut [T],
        work: impl Fn(&mut Tile, &mut [T]) -> Result<()> + Sync,
    ) -> Result<()> {
        let parts = out.par_chunks_mut(out.len() / self.vertices.len() * self.dataset.meta().tile_rows);
        parts.enumerate().try_for_each_init(
            || links.tile(),
            |tile, (id, out)| {
                links.read(self.dataset, TileId(id as u32), batch, tile).and_then(|()| work(tile, out))
            },
        )
    }
}
