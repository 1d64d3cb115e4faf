//! The memory of a searcher for partners, which takes a node's place and its cap.

use stratum_graph::Meta;
use stratum_kernels::dense;

use crate::budget::{STACK_BYTES, process_bytes};

/// The questions in one product, which stay in the second-level cache with a tile's embeddings.
pub const BLOCK_QUESTIONS: usize = 256;

/// The candidates in one product.
pub const STRIP_CANDIDATES: usize = 96;

/// Each batch has all embeddings and edges read once. With so many questions, that is a twentieth of the work.
const MOST_QUESTIONS: usize = 4096;

/// The command holds the lists that every partition has for a batch. Each has this many partners, or one question's.
const MOST_PARTNERS: usize = 1 << 17;

/// All that decides a searcher's size, but for its batch and its threads.
#[derive(Clone, Copy)]
pub struct Searching<'a> {
    /// The dataset.
    pub meta: &'a Meta,
    /// [`Plan::largest_tile_edges`](crate::Plan::largest_tile_edges).
    pub largest_tile_edges: u64,
    /// The most tiles that a partition has.
    pub tiles: u64,
    /// The columns of an embedding.
    pub width: usize,
    /// The most partners for one question.
    pub top: usize,
    /// How many different lists of kinds the questions may ask for.
    pub sorts: usize,
    /// The size of a request without its questions.
    pub decoder_bytes: u64,
    /// That of the room to run the user's own decoder.
    pub scratch_bytes: u64,
}

impl Searching<'_> {
    /// What its address space never exceeds.
    pub fn bytes(&self, questions: usize, threads: usize) -> u64 {
        let Self { meta, width, .. } = *self;
        let rows = self.tiles * meta.tile_rows as u64;
        // The indexes of the edges and pairs, as they are read and kept. A survey has a partition's ids three times.
        let dataset = 72 * u64::from(meta.tiles()) + 32 * self.tiles + 12 * rows;
        let padded = questions + self.sorts.min(questions) * dense::packed_words(1, 1);
        // The request is read twice, and each time is held as bytes, as words, and as it is used.
        let batch = 5 * (self.decoder_bytes + (4 * padded * (width + 16)) as u64);
        let lists = (questions * (8 * self.top.min(rows as usize) + 64)) as u64;
        let ends = meta.pairs.as_ref().map_or(0, |it| 16 * it.most_tile_ends);
        let tile = (meta.tile_rows * (8 * width + 128 + questions.div_ceil(4))) as u64;
        let scores = (4 * BLOCK_QUESTIONS * (STRIP_CANDIDATES + width)) as u64;
        let links = 2 * (self.largest_tile_edges * meta.edge_bytes() + ends);
        // A thread keeps all lists twice, and they are merged into two more.
        let thread =
            STACK_BYTES as u64 + (64 << 10) + tile + scores + links + 2 * (lists + self.scratch_bytes);
        process_bytes() + dataset + batch + 3 * lists + threads as u64 * thread
    }

    /// The questions in a batch and the threads that fit `cap_bytes`, if any do. Small batches cost less than few threads.
    pub fn within(&self, cap_bytes: u64, most_threads: usize) -> Option<(usize, usize)> {
        let most = (MOST_PARTNERS / self.top.max(1)).clamp(1, MOST_QUESTIONS);
        let halved = |from: usize| std::iter::successors(Some(from), |&it| (it > 1).then_some(it / 2));
        let sizes = halved(most).filter(|&it| it == most || it >= BLOCK_QUESTIONS);
        let roomy = (1..=most_threads).rev().flat_map(|threads| sizes.clone().map(move |it| (it, threads)));
        let mut all = roomy.chain(halved(most).map(|it| (it, 1)));
        all.find(|&(questions, threads)| self.bytes(questions, threads) <= cap_bytes)
    }
}
