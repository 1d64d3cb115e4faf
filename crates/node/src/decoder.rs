//! The last stage's work on pairs. This is the one place where vertices' own rows cross the cut: the final
//! embeddings of the pairs that are scored, and of the pool of negatives.
//!
//! A thread's [`Tile`] has no checksums, so each tile is read and worked on [twice].

use std::sync::Mutex;

use anyhow::Result;
use bytemuck::Zeroable;
use stratum_base::{lock, progress};
use stratum_kernels::Pages;
use stratum_kernels::binned::{self, Block};
use stratum_kernels::checksum;
use stratum_model::Weights;
use stratum_model::links::rivals::{Census, Found, Round, Wanted};
use stratum_model::links::{Decoding, LinkSums, Links, Pool, Tile};
use stratum_model::twice::{digest, twice};

use crate::collective::check_sums;
use crate::exchange::Columns;
use crate::fetch::{Fetched, Fetcher, Peers};
use crate::part::Part;
use crate::pool::Matrix;
use crate::seals::{Checksum, ensure_intact};
use crate::sorting::{Sorter, gather};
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

/// The negatives that are owned here, and what they and the pool are checked against after use.
#[derive(Default)]
struct Drawn {
    rows: Vec<u32>,
    slots: Vec<u32>,
    /// Those of [`Pool::places`], if they are needed, and then their checksum.
    places: Vec<[u32; 2]>,
    digest: u64,
    pool_checksum: u32,
    places_checksum: u32,
}

impl Drawn {
    fn measure(&self) -> u64 {
        digest(digest(digest(0, &self.rows), &self.slots), &self.places)
    }

    fn verify(&self, links: &Links, batch: Option<u64>, pool: &Pool) -> Result<()> {
        ensure_intact(
            self.measure() == self.digest
                && checksum::words(&pool.places) == self.places_checksum
                && links.is_intact(batch, pool, self.pool_checksum),
            "the negatives",
        )
    }
}

/// Where an evaluation's tiles put what they find.
struct Findings<'a> {
    sorter: &'a Sorter,
    census: Mutex<Census>,
}

impl Findings<'_> {
    /// Adds to the digest of what a tile has `made`, and keeps the find if the tile is worked on for the last time.
    fn take(&self, found: Found, made: &mut u64, is_last: bool) {
        *made = match found {
            Found::Key(key) => digest(*made, &[key]),
            Found::Wanted(wanted) => digest(*made, &[wanted]),
        };
        match found {
            _ if !is_last => {}
            Found::Key(key) => self.sorter.add(&[key]),
            Found::Wanted(wanted) => lock(&self.census).add(wanted),
        }
    }

    /// The rivals that all replicas have come to want since the last call. Each adds up some of the groups.
    fn wanted(&self, peers: Peers, links: &Links) -> Result<Vec<Wanted>> {
        let replicas = peers.replicas.partitions().len();
        let (mut lists, mut sums) = (vec![Vec::new(); replicas], Census::default());
        for wanted in std::mem::take(&mut *lock(&self.census)).totals() {
            lists[links.counter_of(&wanted, replicas)].push(wanted);
        }
        let mut theirs = peers.swap_lists(&Vec::from_iter(lists.iter().map(Vec::as_slice)))?;
        theirs[peers.part.me.index()] = lists.into_iter().nth(peers.part.me.index()).unwrap_or_default();
        theirs.into_iter().flatten().for_each(|wanted| sums.add(wanted));
        gather(peers, &sums.totals())
    }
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
        relations: Vec<&mut [Block]>,
    ) -> Result<()> {
        let drawn = self.fill_pool(pairing, &mut fetcher.room)?;
        let (Self { links, pool, tiles, normalizers, tally }, Pairing { peers, z, .. }) = (self, pairing);
        let (sweep, tile_rows) = (Sweep { pairing, links, pool, tiles }, peers.part.tile_rows);
        let written = Checksum::default();
        if links.normalizers() > 0 {
            let blocks = normalizers.chunks_mut(tile_rows * links.normalizers()).enumerate();
            sweep.each_tile(
                blocks,
                &Fetched::owned(peers, &[z, Columns(&[], 0)]),
                |tile, decoding, out, is_last| {
                    links.normalize(tile, decoding, out);
                    if is_last {
                        written.add(checksum::words(out));
                    }
                    Ok(digest(0, out))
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
            |tile, decoding, out, is_last| {
                links.differentiate(tile, decoding, out);
                if is_last {
                    tile.add_to(links, &mut lock(&sums));
                    written.add(checksum::words(out));
                }
                Ok(digest(tile.digest(), out))
            },
        )?;
        peers.replicas.all_reduce(tally)?;
        let mut expected = written.total().wrapping_sub(checksum::words(normalizers));
        for (&row, &slot) in drawn.rows.iter().zip(&drawn.slots) {
            let row = &mut owned.rows[row as usize * z.1..][..z.1];
            expected = expected.wrapping_add(links.add_as_negative(row, slot as usize, tally));
        }
        check_sums(tally)?;
        drawn.verify(links, pairing.batch, pool)?;
        peers.finish(out)?;
        ensure_intact(checksum::words(out.sides()[0].rows) == expected, "the decoder's rows")
    }

    /// Tallies the validation and test pairs.
    pub fn evaluate(&mut self, pairing: Pairing, fetcher: &mut Fetcher, sorter: &Sorter) -> Result<()> {
        let drawn = self.fill_pool(pairing, &mut fetcher.room)?;
        let Self { links, pool, tiles, tally, .. } = self;
        let tally = &mut tally[..links.score_blocks()];
        binned::clear(tally);
        let (shared, mut blocks) =
            (Mutex::new(&mut *tally), (0..pairing.peers.part.tiles.len()).map(|block| (block, ())));
        let (sweep, findings) =
            (Sweep { pairing, links, pool, tiles }, Findings { sorter, census: Mutex::default() });
        sweep.in_rounds(fetcher, Columns(&[], 0), &mut blocks, |tile, decoding, (), is_last| {
            let mut own = vec![Block::zeroed(); links.score_blocks()];
            links.add_scores(tile, decoding, &pairing.peers.part.dataset, &Mutex::new(&mut own))?;
            if is_last {
                binned::merge(&mut lock(&shared), &own);
            }
            let mut made = digest(0, &own);
            links.add_keys(tile, decoding, |found| findings.take(found, &mut made, is_last));
            Ok(made)
        })?;
        if !sorter.curves.is_empty() {
            sweep.draw_rivals(&findings)?;
        }
        drawn.verify(links, pairing.batch, pool)?;
        pairing.peers.replicas.all_reduce(tally)
    }

    /// Draws the negatives, and gets each one's row from its owner by way of `room`.
    fn fill_pool(&mut self, Pairing { peers, batch, z, .. }: Pairing, room: &mut [f32]) -> Result<Drawn> {
        let (Self { links, pool, .. }, part, count) = (self, peers.part, peers.replicas.partitions().len());
        let (mut drawn, needs_places) = (Drawn::default(), batch.is_none() && links.ranks_without_edges());
        twice("the draw of negatives", |_| {
            links.draw(batch, pool);
            drawn = Drawn::default();
            for (&tile, first) in part.tiles.iter().zip((0..).step_by(part.tile_rows)) {
                let rows = (first..).zip(part.dataset.meta().tile_range(tile));
                for (candidate, (row, vertex)) in part.dataset.read_candidates(tile)?.into_iter().zip(rows) {
                    let slot = pool.held_slot(candidate).map(|slot| slot as u32);
                    drawn.rows.extend(slot.map(|_| row));
                    drawn.slots.extend(slot);
                    drawn.places.extend(slot.filter(|_| needs_places).map(|slot| [vertex, slot]));
                }
            }
            drawn.places.push([checksum::words(&drawn.places), 0]);
            drawn.digest = drawn.measure();
            Ok(drawn.digest)
        })?;
        if needs_places {
            pool.places.reserve_exact(links.pool_rows(false));
            let theirs = peers.swap_lists(&vec![&drawn.places[..]; count])?;
            for ([sum, _], places) in theirs.iter().chain([&drawn.places]).filter_map(|it| it.split_last()) {
                pool.places.extend(places);
                drawn.places_checksum = drawn.places_checksum.wrapping_add(*sum);
            }
        }
        let theirs = peers.swap_lists(&vec![&drawn.slots[..]; count])?;
        let counts = Vec::from_iter(theirs.iter().map(Vec::len));
        drawn.pool_checksum = peers.swap_rows(z, &vec![&drawn.rows[..]; count], &counts, room)?;
        // A slot that has changed on the way leaves another with a stale row, which the checksum shows.
        theirs
            .iter()
            .flatten()
            .zip(room.chunks_exact(z.1))
            .for_each(|(&slot, row)| pool.put(slot as usize, row));
        for (&row, &slot) in drawn.rows.iter().zip(&drawn.slots) {
            pool.put(slot as usize, z.row(row as usize));
            drawn.pool_checksum = drawn.pool_checksum.wrapping_add(checksum::words(z.row(row as usize)));
        }
        progress::bounded(|| pool.pack());
        Ok(drawn)
    }
}

impl Sweep<'_> {
    /// Draws round after round with all replicas, until no rival is wanted.
    fn draw_rivals(&self, findings: &Findings) -> Result<()> {
        let (Pairing { peers, z, .. }, links, mut last) = (self.pairing, self.links, Round::default());
        loop {
            let (before, wanted) = (last.digest(), findings.wanted(peers, links)?);
            let (mut round, mut sealed) = (Round::default(), 0);
            twice("a round of rivals", |_| {
                round = links.next_round(&last, wanted.clone());
                sealed = round.digest();
                Ok(sealed)
            })?;
            ensure_intact(round.is_intact() && last.digest() == before, "the count of rivals")?;
            if round.is_empty() {
                return Ok(());
            }
            self.each_tile(
                (0..peers.part.tiles.len()).map(|block| (block, ())),
                &Fetched::owned(peers, &[z, Columns(&[], 0)]),
                |tile, decoding, (), is_last| {
                    let mut made = 0;
                    links.draw_rivals(tile, decoding, &round, |found| {
                        findings.take(found, &mut made, is_last)
                    });
                    Ok(made)
                },
            )?;
            ensure_intact(round.digest() == sealed, "the count of rivals")?;
            last = round;
        }
    }

    /// Works on every block, with its partners' embeddings and `normalizers` fetched.
    fn in_rounds<T>(
        &self,
        fetcher: &mut Fetcher,
        normalizers: Columns,
        blocks: &mut (impl ExactSizeIterator<Item = (usize, T)> + Send),
        work: impl Fn(&mut Tile, Decoding, &mut T, bool) -> Result<u64> + Sync,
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

    /// `work` is told whether it runs for the last time, and returns the digest of what it made.
    fn each_tile<T>(
        &self,
        blocks: impl ExactSizeIterator<Item = (usize, T)> + Send,
        fetched: &Fetched,
        work: impl Fn(&mut Tile, Decoding, &mut T, bool) -> Result<u64> + Sync,
    ) -> Result<()> {
        let Pairing { peers: Peers { replicas, part, .. }, weights, batch, .. } = self.pairing;
        let rows = |vertex| {
            progress::note();
            [0, 1].map(fetched.rows(vertex))
        };
        let decoding = Decoding { weights, pool: self.pool, rows: &rows };
        let (threads, blocks) = (blocks.len(), Queue::new(blocks));
        replicas.workers.run(replicas.generation, threads, |worker| {
            let tile = &mut *lock(&self.tiles[worker.number]);
            blocks.drain(replicas.generation, |(block, mut out)| {
                twice("the decoder's work on a tile", |is_last| {
                    self.links.read(&part.dataset, part.tiles[block], batch, tile)?;
                    work(tile, decoding, &mut out, is_last)
                })
            })
        })
    }
}
