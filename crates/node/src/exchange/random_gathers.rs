//! Tests of gathers on random graphs, with few pages, frames that outgrow the sockets, relays, delays and cuts.

use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytemuck::Zeroable;
use stratum_base::{Partition, lock};
use stratum_kernels::binned::{self, Block};
use stratum_kernels::random::Stream as Dice;
use stratum_plan::Racks;

use super::gather::{Cut, Gather, Reduction, Routing, Share};
use crate::collective::Replicas;
use crate::flow::random_flows::{FRAME_WORDS, dawdle, draw, on_replicas, under_cuts};
use crate::flow::{Flow, Frame, Made, Piece, room_of};
use crate::routes::Awaited;
use crate::workers::Workspace;

/// Each site has a term for some of each owner's vertices. A term is a word, so many times over, and terms add up.
struct Random<'a> {
    replicas: Replicas<'a>,
    dice: Dice,
    words: usize,
    /// By owner, the vertices of the rows here. Those of other owners are numbered from a thousand times the owner's number.
    vertices: Vec<Vec<usize>>,
    /// By owner and sender.
    awaited: Vec<Vec<Vec<Awaited>>>,
    quota: usize,
    first_unready: usize,
    /// By owner.
    used_pages: Vec<AtomicUsize>,
    /// The owned rows that were finished with the right total.
    finished: &'a AtomicUsize,
}

struct Chunk {
    rows: Range<usize>,
    /// Empty until it is first touched.
    totals: Vec<u32>,
}

fn term(dice: Dice, site: Partition, owner: Partition, vertex: usize) -> Option<u32> {
    Some(draw(dice, &[1, site.index(), owner.index(), vertex]) as u32).filter(|word| word % 3 > 0)
}

fn vertices(dice: Dice, owner: Partition) -> Range<usize> {
    0..1 + draw(dice, &[0, owner.index()]) % 12
}

impl<'a> Random<'a> {
    fn new(replicas: Replicas<'a>, dice: Dice, quota: usize, finished: &'a AtomicUsize) -> Self {
        let (me, racks) = (replicas.mesh.me, &replicas.mesh.racks);
        let sent_by = |site: Partition, owner| {
            let behind =
                || replicas.partitions().filter(move |&it| it == site || racks.relay(it, owner) == site);
            Vec::from_iter(
                vertices(dice, owner).filter(|&at| behind().any(|it| term(dice, it, owner, at).is_some())),
            )
        };
        let rows = |owner| if owner == me { vertices(dice, me).collect() } else { sent_by(me, owner) };
        let mut random = Self {
            replicas,
            dice,
            words: FRAME_WORDS[1 + draw(dice, &[2]) % (FRAME_WORDS.len() - 1)],
            vertices: replicas.partitions().map(rows).collect(),
            awaited: Vec::new(),
            quota,
            first_unready: usize::MAX,
            used_pages: replicas.partitions().map(|_| 0.into()).collect(),
            finished,
        };
        let awaited = |owner: Partition, from| {
            let (first, own) = (random.rows_for(owner).start, &random.vertices[owner.index()]);
            let rows = sent_by(from, owner).into_iter().filter_map(|vertex| own.binary_search(&vertex).ok());
            rows.map(|at| Awaited::new((first + at) as u32, 1)).collect()
        };
        random.awaited = replicas
            .partitions()
            .map(|owner| replicas.partitions().map(|from| awaited(owner, from)).collect())
            .collect();
        random
    }

    fn term(&self, site: Partition, owner: Partition, row: usize) -> u32 {
        term(self.dice, site, owner, self.vertices[owner.index()][row - self.rows_for(owner).start])
            .unwrap_or(0)
    }

    fn add_to(&self, chunk: &Mutex<Chunk>, owner: Partition, row: usize, word: u32) {
        let Chunk { rows, totals } = &mut *lock(chunk);
        if totals.is_empty() {
            let pages = self.pages(owner, rows.clone());
            assert!(
                self.used_pages[owner.index()].fetch_add(pages, SeqCst) + pages <= self.quota,
                "pages ran out"
            );
            totals.resize(rows.len(), 0);
        }
        totals[row - rows.start] = totals[row - rows.start].wrapping_add(word);
    }

    fn frame(&self, piece: &Piece, totals: impl Iterator<Item = u32>, room: &mut [u32]) -> Result<Made> {
        dawdle(self.dice, [3, self.replicas.mesh.me.index(), piece.stream.owner.index(), piece.items.start]);
        let frame = room_of(room, piece.items.len() * self.words);
        frame.chunks_mut(self.words).zip(totals).for_each(|(words, total)| words.fill(total));
        Ok(Made::sealed(frame))
    }
}

impl Routing for Random<'_> {
    fn rows_for(&self, owner: Partition) -> Range<usize> {
        let first = if owner == self.replicas.mesh.me { 0 } else { 1000 * owner.index() };
        first..first + self.vertices[owner.index()].len()
    }

    fn awaited(&self, owner: Partition, from: Partition, rows: Range<usize>) -> &[Awaited] {
        let all = &self.awaited[owner.index()][from.index()];
        &all[all.partition_point(|it| it.row() < rows.start)..all.partition_point(|it| it.row() < rows.end)]
    }

    fn place_at_owner(&self, owner: Partition, list: usize) -> (usize, usize) {
        (self.vertices[owner.index()][list - self.rows_for(owner).start], vertices(self.dice, owner).len())
    }
}

impl Reduction for Random<'_> {
    type Chunk = Chunk;

    fn pages(&self, owner: Partition, rows: Range<usize>) -> usize {
        rows.filter(|&row| !draw(self.dice, &[4, owner.index(), row]).is_multiple_of(4)).count()
    }

    fn first_unready(&self, _: Partition) -> usize {
        self.first_unready
    }

    fn frame_lists(&self, _: Partition, _: Range<usize>) -> usize {
        self.replicas.workers.frame_bytes / (4 * self.words)
    }

    fn make(&self, _: &mut Workspace, piece: &Piece, lists: Range<usize>, room: &mut [u32]) -> Result<Made> {
        self.frame(piece, lists.map(|list| self.term(self.replicas.mesh.me, piece.stream.owner, list)), room)
    }

    fn forward(
        &self,
        piece: &Piece,
        parts: &[(&Mutex<Chunk>, Range<usize>)],
        room: &mut [u32],
    ) -> Result<Made> {
        let totals = parts.iter().flat_map(|(chunk, lists)| {
            let chunk = lock(chunk);
            chunk.totals[lists.start - chunk.rows.start..][..lists.len()].to_vec()
        });
        self.frame(piece, totals, room)
    }

    fn add_own(&self, _: &mut Workspace, owner: Partition, chunk: &Mutex<Chunk>, step: usize) -> Result<()> {
        let (rows, me) = (lock(chunk).rows.clone(), self.replicas.mesh.me);
        dawdle(self.dice, [5, me.index(), rows.start, step]);
        rows.for_each(|row| {
            self.add_to(chunk, owner, row, if step == 0 { self.term(me, owner, row) } else { 0 })
        });
        Ok(())
    }

    fn add(&self, _: &mut Workspace, piece: &Piece, frame: Frame, shares: &[Share<Chunk>]) -> Result<()> {
        frame.read(piece.items.len() * self.words, |words: &[u32]| {
            for Share { chunk, sums, first } in shares {
                for (sum, words) in sums.iter().zip(words.chunks(self.words).skip(*first)) {
                    ensure!(words.iter().all(|&word| word == words[0]), "a row is not whole");
                    self.add_to(chunk, piece.stream.owner, sum.row(), words[0]);
                }
            }
            Ok(())
        })
    }

    fn finish(&self, _: &mut Workspace, owner: Partition, Chunk { rows, totals }: &mut Chunk) -> Result<()> {
        self.used_pages[owner.index()].fetch_sub(self.pages(owner, rows.clone()), SeqCst);
        for (row, total) in rows.clone().zip(totals).filter(|_| owner == self.replicas.mesh.me) {
            let due = self
                .replicas
                .partitions()
                .fold(0u32, |sum, site| sum.wrapping_add(self.term(site, owner, row)));
            self.finished.fetch_add(usize::from(*total == due), SeqCst);
        }
        Ok(())
    }
}

fn gather(random: &Random, cut: Cut) -> Result<()> {
    let flow = &Flow::new(random.replicas);
    flow.run(&[&Gather::new(flow, (random, random), cut, |_, rows| Chunk { rows, totals: Vec::new() })])?;
    let (found, due) = (random.finished.load(SeqCst), random.rows_for(random.replicas.mesh.me).len());
    ensure!(found == due, "{found} rows of {due} have the right total");
    Ok(())
}

/// One random gather, which each partition cuts up in its own way. Then owners send their shares of a sum through the
/// relays, and on to their mates.
fn random_gather(replicas: Replicas, dice: Dice) -> Result<()> {
    let (me, finished) = (replicas.mesh.me.index(), &AtomicUsize::new(0));
    let [owned, relayed, band_chunks, steps, more] =
        [0, 1, 2, 3, 4].map(|key| 1 + draw(dice, &[6, me, key]) % 3);
    let quota = (1 + more) * owned.max(relayed);
    let cut =
        Cut { chunk_rows: [owned, relayed], quotas: Some([quota; 2]), band_chunks, steps, frame_lists: more };
    gather(&Random::new(replicas, dice, quota, finished), cut)?;

    let (count, sums) = (replicas.partitions().len(), [1, 700, 60_000][draw(dice, &[7]) % 3]);
    let mut blocks = vec![Block::zeroed(); binned::blocks_for(sums)];
    binned::add(&mut blocks, &Vec::from_iter((0..sums).map(|at| (at + me) as f32)));
    replicas.all_reduce(&mut blocks)?;
    let is_right = |at| binned::value(&blocks, at) == (count * at + count * (count - 1) / 2) as f64;
    ensure!((0..sums).all(is_right), "a sum over the replicas is wrong");
    Ok(())
}

#[test]
fn gathers_end_under_random_delays() -> Result<()> {
    let relaying = [&[2, 1][..], &[2, 2], &[2, 3, 1], &[2, 2, 2], &[10, 2]];
    for (seed, sizes) in (0..).zip(relaying.into_iter().chain([&[1][..], &[2], &[5]])) {
        let (dice, racks) =
            (Dice::new(seed), Racks::new(sizes.iter().copied()).relaying().unwrap_or_default());
        assert_eq!(racks.relays(), sizes.len() > 1);
        let threads = |node| [1, 1, 2, 4][dice.bits(node as u32) as usize % 4];
        on_replicas(sizes.iter().sum::<u32>() as usize, racks, threads, |replicas| {
            (0..20).try_for_each(|at| random_gather(replicas, dice.split(at)))
        })?;
    }
    Ok(())
}

#[test]
fn relayed_gathers_end_under_cuts() {
    under_cuts(Racks::new([2, 2]).relaying().unwrap(), random_gather);
}

#[test]
fn a_late_peer_holds_up_only_the_rows_that_need_it() -> Result<()> {
    let (count, late) = (4, Partition(3));
    for dice in (0..8).map(Dice::new) {
        let finished = [0; 4].map(AtomicUsize::new);
        let work = |replicas: Replicas| {
            for owner in replicas.others().filter(|_| replicas.mesh.me == late) {
                let free = vertices(dice, owner).filter(|&at| term(dice, late, owner, at).is_none()).count();
                // The harness ends the generation of a test that waits for ever.
                while finished[owner.index()].load(SeqCst) < free {
                    replicas.generation.check()?;
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
            let cut =
                Cut { chunk_rows: [1; 2], quotas: Some([100; 2]), band_chunks: 1, steps: 1, frame_lists: 1 };
            gather(&Random::new(replicas, dice, 100, &finished[replicas.mesh.me.index()]), cut)
        };
        on_replicas(count, Racks::default(), |_| 1, work)?;
    }
    Ok(())
}

#[test]
fn a_gather_whose_rows_never_become_ready_fails() {
    let work = |replicas: Replicas| {
        let cut =
            Cut { chunk_rows: [1; 2], quotas: Some([100; 2]), band_chunks: 1, steps: 1, frame_lists: 1 };
        let finished = &AtomicUsize::new(0);
        gather(&Random { first_unready: 0, ..Random::new(replicas, Dice::new(0), 100, finished) }, cut)
    };
    let error = on_replicas(1, Racks::default(), |_| 1, work).unwrap_err();
    assert!(format!("{error:#}").contains("rows left unfinished"), "{error:#}");
}
