//! The room for rows that a tile's owner fetches from other partitions, and for the decoder and formulas that read them.

use stratum_graph::Meta;
use stratum_kernels::binned::Block;
use stratum_kernels::{Pages, scatter};
use stratum_model::formula::PIECE_EDGES;
use stratum_model::links::Links;
use stratum_model::{Attention, Op, OpNode};

use crate::budget::{Demand, heap_bytes};

/// A round fetches up to this many words, so that it has tiles for all threads, unless one task needs more.
const ROUND_WORDS: u64 = 4 << 20;

/// The size of a node's buffer for fetched rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fetching {
    /// The most vertices in a round.
    pub rows: usize,
    /// The words of all their rows. The pool of negatives passes through here too.
    pub words: usize,
}

impl Fetching {
    /// For rows of `width` words, of which a tile needs at most `tile_rows`.
    fn of(meta: &Meta, tile_rows: u64, width: usize) -> Self {
        let rows = (ROUND_WORDS / width as u64).min(meta.vertices / 8).max(tile_rows) as usize;
        Self { rows, words: rows * width }
    }

    fn or_more(self, other: Self) -> Self {
        Self { rows: self.rows.max(other.rows), words: self.words.max(other.words) }
    }

    /// What the decoder needs.
    pub fn for_pairs(meta: &Meta, links: &Links) -> Self {
        let partners = meta.pairs.as_ref().map_or(0, |pairs| pairs.most_tile_partners);
        let own = Self::of(meta, partners, links.width + links.normalizers());
        Self { words: own.words.max(links.pool_words()[0]), ..own }
    }
}

/// How much a thread takes at once of a sum whose terms are not simply rows.
#[derive(Clone, Copy)]
pub struct BatchSize {
    /// The most edges.
    pub edges: usize,
    /// The most sums that they go into.
    pub runs: usize,
}

impl BatchSize {
    /// For sums of `width`. Their rows fit the nearest cache, unless edges are sorted `by_type`, which needs many.
    pub fn new(width: usize, by_type: bool) -> Self {
        let (edges, words) = if by_type { (8192, 64 << 10) } else { (1024, 4 << 10) };
        Self { edges, runs: (words / scatter::stride(width)).max(4) }
    }

    /// The room that a thread needs for the batches of an operation, if it has any.
    pub fn bytes(node: &OpNode) -> Option<u64> {
        let edges = node.op.edges()?;
        let is_plain = matches!(node.op, Op::Aggregate(_)) && edges.are_plain();
        let Self { edges, runs } =
            Self::new(node.width, node.op.formula().is_some_and(|it| it.transform().is_some()));
        let rows = runs * (12 * scatter::stride(node.width) + 16);
        (!is_plain).then(|| heap_bytes((52 * edges + rows + 4 * Attention::ROOM_WORDS + 1024) as u64))
    }
}

impl Demand<'_> {
    /// The job's decoder, if this stage has it.
    pub fn links(&self) -> Option<Links> {
        Links::new(self.model, self.meta, self.training)
            .ok()?
            .filter(|_| self.layers.end == self.model.layers())
    }

    pub(crate) fn fetching(&self) -> Fetching {
        let piece = self.meta.vertices.min(PIECE_EDGES as u64);
        let for_messages = self.outline.fetched_words.iter().map(|&it| Fetching::of(self.meta, piece, it));
        let all = for_messages.chain(self.links().map(|links| Fetching::for_pairs(self.meta, &links)));
        all.filter(|_| self.partitions > 1).fold(Fetching::default(), Fetching::or_more)
    }

    /// Each thread's batch, its scratch for formulas, its tile's edges and a copy of its tile's gradient, one more tile's, and the list of their pieces.
    pub(crate) fn formula_bytes(&self) -> u64 {
        let batches = self.threads as u64 * self.outline.batch_bytes;
        let Some(scratch) = self.outline.formula_words else { return batches };
        let copy = heap_bytes((4 * self.meta.tile_rows * self.outline.widest_messages_gradient) as u64);
        let tile = self.largest_tile_edges * self.meta.edge_bytes() + (64 << 10);
        let pieces = self.counts.tiles + self.meta.edges / PIECE_EDGES as u64;
        batches + self.threads as u64 * (4 * scratch as u64 + tile + copy) + tile + 96 * pieces
    }

    /// The rows, this node's marks and lists of what it wants, and the others' lists.
    pub(crate) fn fetching_bytes(&self) -> u64 {
        let (Fetching { rows, words }, own_rows) =
            (self.fetching(), self.counts.tiles * self.meta.tile_rows as u64);
        let lists = 12 * rows as u64 + u64::from(self.partitions) * (4 * own_rows.min(rows as u64) + 4096);
        if words == 0 { 0 } else { Pages::<f32>::bytes_for(words as u64) + self.meta.vertices / 8 + lists }
    }

    pub(crate) fn decoder_bytes(&self) -> u64 {
        let Some(links) = self.links() else { return 0 };
        let (own_rows, [rows, packed]) = (self.counts.tiles * self.meta.tile_rows as u64, links.pool_words());
        // A query's known answers and their scores, and each buffer's last page.
        let lists = 40 * self.meta.pairs.as_ref().map_or(0, |it| it.most_tile_partners) + (64 << 10);
        // The counts of rivals: two rounds, what the next is made from, and a tree or lists that may be half empty.
        let counts = 8 * links.most_wanted_bytes(self.partitions.into(), 1);
        // A tile's edges each way and the answers that they give, and three lists of the pool's vertices.
        let (edges, drawn) = (self.largest_tile_edges, links.pool_rows(false) as u64);
        let tile_edges = 2 * (edges * self.meta.edge_bytes() + (16 << 10)) + 40 * edges.min(drawn);
        let [tile_edges, places] =
            if links.may_rank_without_edges() { [tile_edges, 32 * drawn] } else { [0; 2] };
        places
            + self.threads as u64
                * (links.tile_bytes()
                    + tile_edges
                    + lists
                    + (links.score_blocks() * size_of::<Block>()) as u64)
            + (4 * (rows + packed) + 48 * rows / links.width) as u64
            + counts
            + Pages::<f32>::bytes_for(own_rows * links.normalizers() as u64)
            + Pages::<Block>::bytes_for(links.gradient_blocks().max(links.score_blocks()) as u64)
    }
}
