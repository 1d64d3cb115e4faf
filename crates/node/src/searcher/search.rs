//! Scores a partition's vertices against a batch of questions, a strip of candidates and a block of questions at a time.
//!
//! | what | how a flipped bit shows |
//! |---|---|
//! | the candidates' embeddings | their digests are taken after use, and must add up to the node's |
//! | the batch | it is made again at the end; the owner of a question's vertex compares its embedding |
//! | a product's scores | by its checksum, after use; the processor computes known bits meanwhile |
//! | known links, the lists, and the user's own decoder | two [`Judge`]s do all that apart, and must agree |

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Result, bail, ensure};
use bytemuck::cast_slice;
use stratum_base::{Corrupt, progress};
use stratum_control::partners::{Parcel, Request, Search, Side};
use stratum_control::record_digest;
use stratum_kernels::{Pages, checksum, dense};
use stratum_model::links::{Pair, Scratch};
use stratum_model::twice::differed;
use stratum_plan::{BLOCK_QUESTIONS, STACK_BYTES, STRIP_CANDIDATES};

use super::batch::{Batch, Block};
use super::best::Best;
use super::known::{Known, Links};
use super::{Member, Partition};
use crate::arithmetic;
use crate::seals::ensure_intact;

/// The reply to a `request`, which can be `read` again.
pub(super) fn search(
    partition: &Partition,
    request: (Search, Vec<u32>),
    read: impl Fn() -> Result<Parcel<Request>>,
) -> Result<Vec<u8>> {
    let (share, next) = (partition.share, AtomicUsize::new(0));
    let batch = Batch::new(request, share.width)?;
    let work = || {
        let mut thread = Thread::new(partition, &batch)?;
        let mut numbers = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        while let Some(number) = numbers.next().filter(|&it| it < share.tiles.len()) {
            thread.search_tile(number).inspect_err(|_| next.store(share.tiles.len(), Relaxed))?;
        }
        arithmetic::test().map(|()| (thread.digest, thread.judges.map(|it| it.best)))
    };
    let (digest, both) = std::thread::scope(|scope| {
        let start = |_| {
            std::thread::Builder::new()
                .stack_size(STACK_BYTES)
                .spawn_scoped(scope, || progress::watched(work))
        };
        let others = (1..share.threads.min(share.tiles.len())).map(start).collect::<Result<Vec<_>, _>>()?;
        let (mut digest, mut both) = work()?;
        for other in others {
            let (more, theirs) = other.join().expect("a thread of the search has panicked")?;
            digest = digest.wrapping_add(more);
            progress::bounded(|| both.iter_mut().zip(theirs).for_each(|(ours, theirs)| ours.merge(theirs)));
        }
        anyhow::Ok((digest, both))
    })?;
    ensure!(digest == partition.records_digest()?, Corrupt("its embeddings are damaged".into()));

    let used = batch.digest()?;
    drop(batch);
    let Parcel { header: Request::Search(search), words } = read()? else { bail!("the request has changed") };
    ensure_intact(Batch::new((*search, words), share.width)?.digest()? == used, "the questions")?;
    let [reply, twin] = progress::bounded(|| both.map(|best| best.into_reply().to_bytes()));
    ensure!(reply == twin, differed("a list of partners"));
    Ok(reply)
}

/// What makes lists of scores.
struct Judge {
    known: Known,
    best: Best,
    scratch: Scratch,
}

/// All that is one thread's own.
struct Thread<'a> {
    partition: &'a Partition<'a>,
    batch: &'a Batch,
    judges: [Judge; 2],
    links: Links,
    /// A tile's records as they are stored, and their embeddings by kind.
    records: Vec<u32>,
    embeddings: Pages<f32>,
    scores: Pages<f32>,
    /// The sum of the digests of the records so far.
    digest: u64,
}

impl<'a> Thread<'a> {
    fn new(partition: &'a Partition<'a>, batch: &'a Batch) -> Result<Self> {
        let (tile_rows, share) = (partition.dataset.meta().tile_rows, partition.share);
        let judge = |()| Judge {
            known: Known::new(batch, tile_rows),
            best: Best::new(batch.questions().len(), batch.search.top.min(share.tiles.len() * tile_rows)),
            scratch: batch.scratch(),
        };
        Ok(Self {
            partition,
            batch,
            judges: [(); 2].map(judge),
            links: Links::default(),
            records: vec![0; tile_rows * (1 + share.width)],
            embeddings: Pages::new(tile_rows * share.width)?,
            scores: Pages::new(STRIP_CANDIDATES * BLOCK_QUESTIONS)?,
            digest: 0,
        })
    }

    /// Goes through the partition's tile with this `number`.
    fn search_tile(&mut self, number: usize) -> Result<()> {
        let (Self { partition, batch, .. }, share) = (&*self, self.partition.share);
        let (partition, batch, tile, width) = (*partition, *batch, share.tiles[number], share.width);
        let members = partition.members(tile)?;
        let mut by_kind = members.clone();
        by_kind.sort_unstable();
        partition.read_records(number, 0, &mut self.records[..members.len() * (1 + width)])?;
        for (member, embedding) in by_kind.iter().zip(self.embeddings.chunks_exact_mut(width)) {
            embedding.copy_from_slice(cast_slice(&self.records[member.place * (1 + width) + 1..][..width]));
        }

        let mut products = Vec::new();
        let mut first = 0;
        for alike in by_kind.chunk_by(|a, b| a.kind == b.kind) {
            let sides = batch.blocks.iter().filter_map(|it| Some((it, batch.side(it, alike[0].kind)?)));
            products.extend(sides.map(|(block, side)| (first..first + alike.len(), block, side)));
            first += alike.len();
        }
        for judge in self.judges.iter_mut().filter(|_| !products.is_empty()) {
            judge.known.read(batch, (&partition.dataset, tile, &members), &mut self.links)?;
        }
        for (candidates, block, side) in products {
            for start in candidates.clone().step_by(STRIP_CANDIDATES) {
                self.score(&by_kind, start..candidates.end.min(start + STRIP_CANDIDATES), block, side)?;
            }
        }

        let first_row = partition.dataset.meta().tile_range(tile).start;
        for (member, embedding) in by_kind.iter().zip(self.embeddings.chunks_exact(width)) {
            let (row, embedding): (_, &[u8]) = (first_row + member.place as u32, cast_slice(embedding));
            self.digest = self.digest.wrapping_add(record_digest(member.original_id, embedding));
            let is_ours = |it: usize| {
                batch.questions()[it].kind == member.kind
                    && cast_slice::<_, u8>(batch.embedding(it)) == embedding
            };
            ensure_intact(batch.about(row).all(is_ours), "a question's embedding")?;
        }
        let mut again = partition.members(tile)?;
        let is_same = again == members;
        again.sort_unstable();
        ensure_intact(is_same && again == by_kind, "a tile's vertices")
    }

    /// Scores a `strip` of the tile's members, which are all of the `side`'s kind.
    fn score(&mut self, by_kind: &[Member], strip: Range<usize>, block: &Block, side: Side) -> Result<()> {
        let (batch, width, columns) = (self.batch, self.partition.share.width, block.questions.len());
        let candidates = &self.embeddings[strip.start * width..strip.end * width];
        let scores = &mut self.scores[..strip.len() * columns];
        let product =
            batch.scorer.is_none().then(|| dense::product(scores, candidates, batch.packed(block), columns));
        let pair = |at: usize| {
            let question = block.questions.start + at % columns;
            let (own, other) = (batch.embedding(question), &candidates[at / columns * width..][..width]);
            let ends = if side.as_tail { [other, own] } else { [own, other] };
            Pair { ends, pair_type: batch.questions()[question].relation as usize, draws: None }
        };
        for Judge { known, best, scratch } in &mut self.judges {
            if let Some(scorer) = &batch.scorer {
                scorer.logits(scratch, &pair, scores);
            }
            for (member, scores) in by_kind[strip.clone()].iter().zip(scores.chunks_exact(columns)) {
                best.offer(member.original_id, block.questions.start, scores, |it| {
                    known.has(member.place, it)
                });
            }
        }
        ensure_intact(product.is_none_or(|sum| sum == checksum::words(scores)), "some scores")?;
        progress::note();
        arithmetic::test_if_due()
    }
}
