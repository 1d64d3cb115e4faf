//! The last stage's work on pairs. This is the one place where vertices' own rows cross the cut: the final
//! embeddings of the pairs that are scored, and of the pool of negatives.

use std::sync::Mutex;

use anyhow::Result;
use stratum_base::lock;
use stratum_kernels::Pages;
use stratum_kernels::binned::{self, Block};
use stratum_kernels::checksum;
use stratum_model::Weights;
use stratum_model::links::{Decoding, LinkSums, Links, Pool, Tile};

use crate::fetch::{Fetched, Fetcher, Peers};
use crate::messages::Columns;
use crate::part::Part;
use crate::pool::Matrix;
use crate::seals::{Checksum, ensure_intact};
use crate::sorting::Sorter;
use crate::workers::Queue;

/// All that the decoder works in.
pub(crate) struct Decoder {
    pub links: Links,
    pool: Pool,
    /// One for each thread.
    tiles: Vec<Mutex<Tile>>,
    /// A row for each owned vertex.
    normalizers: Pages<f32>,
    /// All replicas' tally of the last batch or evaluation.
    pub tally: Pages<Block>,
}

/// One batch's or evaluation's use of it.
#[derive(Clone, Copy)]
pub(crate) struct Pairing<'a> {
    pub peers: Peers<'a>,
    pub weights: &'a Weights,
    pub batch: Option<u64>,
    /// The embeddings.
    pub z: Columns<'a>,
}

/// What stays the same while tiles are worked on.
struct Sweep<'a> {
    pairing: Pairing<'a>,
    links: &'a Links,
    pool: &'a Pool,
    tiles: &'a [Mutex<Tile>],
}

impl Decoder {
    pub fn new(links: Links, part: &Part, threads: usize) -> Result<Self> {
        Ok(Self {
            pool: links.pool(),
            tiles: (0..threads).map(|_| Mutex::new(links.tile())).collect(),
            normalizers: Pages::new(part.owned_rows() * links.normalizers())?,
            tally: Pages::new(links.gradient_blocks().max(links.score_blocks()))?,
            links,
        })
    }

    /// Fills `out` with the gradient of the embeddings, and adds to that of `relations`.
    pub fn differentiate(
        &mut self,
        pairing: Pairing,
        fetcher: &mut Fetcher,
        out: &mut Matrix,
        relations: &mut [Block],
    ) -> Result<()> {
        let (drawn, pool_checksum) = self.fill_pool(pairing, &mut fetcher.room)?;
        let (Self { links, pool, tiles, normalizers, tally }, Pairing { peers, z, .. }) = (self, pairing);
        let (sweep, tile_rows) = (Sweep { pairing, links, pool, tiles }, peers.part.tile_rows);
        let written = Checksum::default();
        if links.normalizers() > 0 {
            let blocks = normalizers.chunks_mut(tile_rows * links.normalizers()).enumerate();
            sweep.each_tile(
                blocks,
                &Fetched::owned(peers, &[z, Columns(&[], 0)]),
                |tile, decoding, out| {
                    links.normalize(tile, decoding, out);
                    written.add(checksum::words(out));
                },
            )?;
        }

        out.sides().iter_mut().try_for_each(|side| side.unseal())?;
        let ([owned, _], tally) = (out.sides(), &mut tally[..links.gradient_blocks()]);
        binned::clear(tally);
        let (sums, mut blocks) =
            (Mutex::new(LinkSums { tally, relations }), owned.rows.chunks_mut(owned.block_words).enumerate());
        sweep.in_rounds(
            fetcher,
            Columns(normalizers, links.normalizers()),
            &mut blocks,
            |tile, decoding, out| {
                links.differentiate(tile, decoding, out, &sums);
                written.add(checksum::words(out));
            },
        )?;
        peers.replicas.all_reduce(tally)?;
        let mut expected = written.total().wrapping_sub(checksum::words(normalizers));
        for (row, slot) in drawn {
            let row = &mut owned.rows[row as usize * z.1..][..z.1];
            expected = expected.wrapping_sub(checksum::words(row));
            links.add_as_negative(row, slot as usize, tally);
            expected = expected.wrapping_add(checksum::words(row));
        }
        peers.finish(out)?;
        let intact = checksum::words(out.sides()[0].rows) == expected && pool.checksum() == pool_checksum;
        ensure_intact(intact, "the decoder's rows")
    }

    /// Tallies the validation and test pairs.
    pub fn evaluate(&mut self, pairing: Pairing, fetcher: &mut Fetcher, sorter: &Sorter) -> Result<()> {
        let (_, pool_checksum) = self.fill_pool(pairing, &mut fetcher.room)?;
        let Self { links, pool, tiles, tally, .. } = self;
        let tally = &mut tally[..links.score_blocks()];
        binned::clear(tally);
        let (shared, mut blocks) =
            (Mutex::new(&mut *tally), (0..pairing.peers.part.tiles.len()).map(|block| (block, ())));
        Sweep { pairing, links, pool, tiles }.in_rounds(
            fetcher,
            Columns(&[], 0),
            &mut blocks,
            |tile, decoding, ()| {
                links.add_scores(tile, decoding, &shared);
                links.add_keys(tile, decoding, |keys| sorter.add(keys));
            },
        )?;
        ensure_intact(pool.checksum() == pool_checksum, "the decoder's rows")?;
        pairing.peers.replicas.all_reduce(tally)
    }

    /// Draws the negatives, and gets each one's row from its owner by way of `room`. Returns the rows and slots of
    /// those that are owned here, and the pool's checksum.
    fn fill_pool(
        &mut self,
        Pairing { peers, batch, z, .. }: Pairing,
        room: &mut [f32],
    ) -> Result<(Vec<(u32, u32)>, u32)> {
        let (Self { links, pool, .. }, part, count) = (self, peers.part, peers.replicas.partitions().len());
        links.draw(batch, pool);
        let mut drawn = Vec::new();
        for (&tile, first) in part.tiles.iter().zip((0..).step_by(part.tile_rows)) {
            let all = part.dataset.read_candidates(tile)?.into_iter().zip(first..);
            drawn.extend(all.filter_map(|(candidate, row)| Some((row, pool.slot(candidate)? as u32))));
        }
        drawn.iter().for_each(|&(row, slot)| pool.put(slot as usize, z.row(row as usize)));
        let (rows, slots): (Vec<u32>, Vec<u32>) = drawn.iter().copied().unzip();
        let theirs = peers.swap_lists(&vec![&slots[..]; count])?;
        let counts = Vec::from_iter(theirs.iter().map(Vec::len));
        let arrived = peers.swap_rows(z, &vec![&rows[..]; count], &counts, room)?;
        let room = &room[..counts.iter().sum::<usize>() * z.1];
        theirs
            .iter()
            .flatten()
            .zip(room.chunks_exact(z.1))
            .for_each(|(&slot, row)| pool.put(slot as usize, row));
        let packed = pool.pack();
        ensure_intact(checksum::words(room) == arrived, "the decoder's rows")?;
        Ok((drawn, packed))
    }
}

impl Sweep<'_> {
    /// Works on every block, with its partners' embeddings and `normalizers` fetched.
    fn in_rounds<T>(
        &self,
        fetcher: &mut Fetcher,
        normalizers: Columns,
        blocks: &mut (impl ExactSizeIterator<Item = (usize, T)> + Send),
        work: impl Fn(&mut Tile, Decoding, T) + Sync,
    ) -> Result<()> {
        let Pairing { peers, batch, z, .. } = self.pairing;
        let wants = |block: usize, want: &mut dyn FnMut(u32)| {
            let (id, tile) = (peers.part.tiles[block], &mut *lock(&self.tiles[0]));
            self.links
                .read(&peers.part.dataset, id, batch, tile)
                .map(|()| tile.partners(batch.is_some()).for_each(want))
        };
        fetcher.in_rounds(peers, &[z, normalizers], blocks.len(), wants, |round, fetched| {
            self.each_tile(blocks.by_ref().take(round.len()), fetched, &work)
        })
    }

    fn each_tile<T>(
        &self,
        blocks: impl ExactSizeIterator<Item = (usize, T)> + Send,
        fetched: &Fetched,
        work: impl Fn(&mut Tile, Decoding, T) + Sync,
    ) -> Result<()> {
        let Pairing { peers: Peers { replicas, part, .. }, weights, batch, .. } = self.pairing;
        let decoding =
            Decoding { weights, pool: self.pool, rows: &|vertex| [0, 1].map(fetched.rows(vertex)) };
        let (threads, blocks) = (blocks.len(), Queue::new(blocks));
        replicas.workers.run(replicas.generation, threads, |worker| {
            let tile = &mut *lock(&self.tiles[worker.number]);
            blocks.drain(replicas.generation, |(block, out)| {
                self.links
                    .read(&part.dataset, part.tiles[block], batch, tile)
                    .map(|()| work(tile, decoding, out))
            })
        })
    }
}
