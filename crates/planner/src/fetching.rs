//! The cost of the work that tiles' owners do on fetched rows. The planner does not count which rows cross the
//! cut, so its bytes are a bound: every row that a tile wants is taken to be another partition's.

use stratum_graph::Meta;
use stratum_kernels::binned::Block;
use stratum_model::OpNode;
use stratum_model::formula::PIECE_EDGES;
use stratum_model::links::{Links, rivals};
use stratum_plan::Counts;
use stratum_wire::FRAME_OVERHEAD_BYTES;

use crate::bills;
use crate::prices::{Bill, Unit};

/// The frames that two nodes trade in a round, if it is a short one.
const ROUND_FRAMES: u64 = 8;

/// A batch's work on fetched rows.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Fetches {
    /// What all of a stage's nodes compute together, and the most that they fetch.
    pub bill: Bill,
    bytes: f64,
    /// What every node is given: the pool of negatives.
    pooled_bytes: f64,
    /// The words that each mirror is sent afterwards.
    finished_words: f64,
    /// How often the tiles are gone through.
    sweeps: f64,
    /// How often a table is read.
    look_ups: f64,
    /// The rounds that they may take beyond one for each tile.
    more_rounds: f64,
    /// What the replicas add up.
    pub summed_bytes: f64,
}

impl Fetches {
    /// Adds what one edge takes in the gradient of a formula, which fetches `words` of its target.
    pub fn add_messages(&mut self, node: &OpNode, words: usize, times: f64) {
        self.bill = self.bill + bills::formula(node) * times;
        self.bytes += times * 4.0 * (words + 1) as f64;
        self.finished_words += times * node.width as f64;
        self.sweeps += times;
    }

    /// Adds the reading of a table. That sends nothing, but mirrors' rows are compared, at most as often.
    pub fn add_look_up(&mut self, times: f64) {
        self.look_ups += times;
    }

    /// Turns that into what all edges take.
    pub fn count_edges(&mut self, edges: u64) {
        (self.bill, self.bytes) = (self.bill * edges as f64, self.bytes * edges as f64);
        self.more_rounds = self.sweeps * (edges / PIECE_EDGES as u64) as f64;
    }
    /// Adds the decoder's work for one of an epoch's `batches`, and so many `evaluations`.
    pub fn add_pairs(&mut self, links: &Links, meta: &Meta, batches: u64, evaluations: f64) {
        let Some(pairs) = &meta.pairs else { return };
        let (width, kinds) =
            (links.width as f64, pairs.kinds.iter().filter(|&&size| size > 0).count() as f64);
        // The user's own decoder asks from either end, and scores once more on its way back.
        let own = links.scorer.as_ref().map(|it| it.work());
        let ([flops, entries], more) = (own.unwrap_or([2.0 * width, 2.0]), f64::from(own.is_some()));
        let all_queries = (1.0 + more) * meta.vertices as f64 * f64::from(pairs.types.max(1)) * kinds;
        let training =
            (1.0, meta.train as f64 / batches as f64, links.normalizers(), links.gradient_blocks());
        let evaluating = (evaluations, (meta.val + meta.test) as f64, 0, links.score_blocks());
        for (trains, (times, count, normalizers, blocks)) in [(true, training), (false, evaluating)] {
            let (ends, pool) = (2.0 * count, links.pool_rows(trains) as f64);
            let products = if trains { 3.0 + more + f64::from(normalizers > 0) } else { 1.0 };
            let scores = ends.min(all_queries) * links.negative_rows(trains) as f64 / kinds + more * ends;
            let bill = [
                (Unit::ProductFlop, products * scores * flops),
                (Unit::EntryWord, entries * products * scores + 2.0 * ends * width),
                (Unit::LibmWord, 4.0 * ends),
            ];
            // Each tile is worked on twice, to catch flipped bits.
            self.bill = self.bill + Bill::of(bill) * (2.0 * times);
            let rows = ends.min(f64::from(meta.tiles()) * pairs.most_tile_partners as f64);
            self.bytes += times * rows * 4.0 * (width + normalizers as f64 + 1.0);
            self.pooled_bytes += times * pool * 4.0 * (width + 1.0);
            self.summed_bytes += times * (blocks * size_of::<Block>()) as f64;
            self.sweeps += times;
        }
        // Before each round of rivals and after the last, counts go to who adds them up, and from there to all.
        let counts = rivals::MOST_ROUNDS + 1;
        let wanted = links.most_wanted_bytes(1, counts) as f64;
        self.pooled_bytes += evaluations * 3.0 * wanted;
        self.more_rounds +=
            evaluations * f64::from(wanted > 0.0) * (4 * counts).div_ceil(ROUND_FRAMES) as f64;
        self.finished_words += width;
    }

    /// A node's share of the most that is sent, and of the most that is received.
    pub fn bytes(&self, counts: &Counts, partitions: u32, most_tiles: u64) -> [f64; 2] {
        let (peers, partitions) = (u64::from(partitions - 1), f64::from(partitions));
        let frames = (self.sweeps * (most_tiles + 1) as f64 + self.more_rounds + self.look_ups)
            * (peers * ROUND_FRAMES * (FRAME_OVERHEAD_BYTES + 8)) as f64;
        let rows = (self.bytes * f64::from(peers > 0) + self.pooled_bytes * peers as f64) / partitions;
        // Long rounds take more frames, each of at least 100 KB.
        [counts.mirrored, counts.mirrors]
            .map(|hubs| frames + 1.001 * (rows + 4.0 * self.finished_words * hubs as f64))
    }
}
