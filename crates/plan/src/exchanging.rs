//! The memory that a node's exchanges take: buffers for frames, and room for totals that are not yet finished.

use stratum_graph::Meta;
use stratum_kernels::{Pages, packing};

use crate::budget::{Demand, HANDOFF_WORDS, heap_bytes};
use crate::grid::Counts;

/// The most lists of neighbours that are summed apart from the rest.
pub const MOST_LONG_LISTS: usize = 32;

/// Gradients' sums are sent during the backward pass once there are so many bytes for each replica.
pub const SENT_GRADIENT_BYTES: usize = 16 << 10;

/// A node gives credit for at least this part of its pages at a time, so that frames stay large.
pub const CREDITS_A_QUOTA: usize = 4;

/// A thread's buffers are a few *portions*. A portion is this part of a matrix of the whole graph, within these bounds
/// on its words, so that a small graph trains under a small cap. A thread finishes at most a portion at a time, which
/// stays in cache for its pass.
const PORTIONS_A_MATRIX: usize = 128;
const LEAST_PORTION_WORDS: usize = 8 << 10;
const MOST_PORTION_WORDS: usize = 256 << 10;

/// With many partitions it has this many words for each, so that a link's few sums take one frame.
const PORTION_WORDS_A_PARTITION: usize = 4 << 10;

/// Bounds on the words in a frame's buffer. Packed rows fill about half of it.
const LEAST_FRAME_WORDS: usize = 16 << 10;
const MOST_FRAME_WORDS: usize = 96 << 10;

/// With more partitions than this, a link's even share of the windows is too small for one that carries much.
pub const FEW_PARTITIONS: u32 = 24;

/// An umpire takes an exponent for every so many bytes of wider windows, up to the most. More than that would take
/// longer than the packets that they save.
const WIDER_BYTES_AN_EXPONENT: usize = 32;
const MOST_UMPIRED_EXPONENTS: usize = 768 << 10;

/// About what a float32 sum's column takes in a frame, in the first epochs.
pub const PACKED_COLUMN_BYTES: usize = 3;

/// Bounds on what a node's windows are widened by, all together.
const WIDER_BYTES: [u64; 2] = [1 << 20, 48 << 20];

/// They are no more than a machine's link carries in this time, as heartbeats may queue behind them.
const WIDER_SECONDS: f64 = 0.5;

/// A window's bytes are in the sender's copy, and in the kernel at both ends.
const COPIES_OF_A_WINDOW: u64 = 3;

/// A small partition gets smaller chunks, so that each thread has this many.
const CHUNKS_A_THREAD: usize = 8;

/// The most rows in a band, and the fewest bands that there are for each thread.
const BAND_ROWS: usize = 16 << 10;
const LEAST_BANDS: usize = 3;

/// A page is planned for one wide total in so many rows. A partition that has more is given its sums in parts.
const ROWS_A_WIDE_TOTAL: usize = 12;

/// The chunks that a relay's lane has pages for, if they are all wide.
const LANE_CHUNKS: usize = 4;

/// What a flow notes of a link with its streams, of a chunk, and of a page.
const LINK_NOTE_BYTES: u64 = 2048;
const CHUNK_NOTE_BYTES: u64 = 512;
const PAGE_NOTE_BYTES: u64 = 56;

/// The sizes of a node's exchanges. A *page* holds a row of 64-bit totals, or two of 32 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exchanging {
    /// The columns of the widest.
    pub width: usize,
    /// Words in a frame's buffer. All of a stage's nodes have the same.
    pub frame_words: usize,
    /// The buffers that it has for each way.
    pub frames: usize,
    /// The owned tiles that are finished together.
    pub chunk_tiles: usize,
    /// The chunks whose own terms are summed together, a few columns at a time, if that is more than one.
    pub band_chunks: usize,
    /// Pages for the owned rows.
    pub pages: usize,
    /// The rows in a chunk of each of a relay's lanes.
    pub lane_chunk_rows: usize,
    /// Pages for each of those lanes.
    pub lane_pages: usize,
    /// Pages for both.
    pub all_pages: usize,
    /// Words for the totals that a relay passes on, each with a checksum.
    pub held_words: usize,
    /// The most exponents that a node takes as an umpire for others. With none, each owner finds its own scales.
    pub umpired_exponents: usize,
}

fn umpired_exponents(wider_window_bytes: u32) -> usize {
    (wider_window_bytes as usize / WIDER_BYTES_AN_EXPONENT).min(MOST_UMPIRED_EXPONENTS)
}

/// For each exponent an umpire keeps a row's number in both directions, and two bytes. It also makes a list of its own.
fn umpire_bytes(wider_window_bytes: u32, partitions: u64) -> u64 {
    let exponents = umpired_exponents(wider_window_bytes) as u64;
    let lists = if exponents > 0 { partitions * (4 * partitions + heap_bytes(64)) } else { 0 };
    14 * exponents + 2 * lists
}

impl Exchanging {
    /// The [wider windows](crate::Plan::wider_window_bytes) that hold a whole exchange of any of these partitions, as far
    /// as `spare_bytes` of memory and a link of so many `seconds_a_byte` allow. Returns them with the most memory
    /// that they take.
    pub fn wider_windows(
        counts: &[Counts],
        width: usize,
        spare_bytes: u64,
        seconds_a_byte: f64,
    ) -> (u32, u64) {
        let rows = |it: &Counts| it.forward.rows_out.max(it.backward.rows_out) + it.totals()[0];
        let (rows, partitions) = (counts.iter().map(rows).max().unwrap_or(0), counts.len() as u64);
        let wanted = (rows * (PACKED_COLUMN_BYTES * width) as u64)
            .min((WIDER_SECONDS / seconds_a_byte) as u64)
            .clamp(WIDER_BYTES[0], WIDER_BYTES[1]);
        let for_windows = spare_bytes.saturating_sub(umpire_bytes(wanted as u32, partitions));
        let bytes = wanted.min(for_windows / COPIES_OF_A_WINDOW);
        let memory = COPIES_OF_A_WINDOW * bytes + umpire_bytes(bytes as u32, partitions);
        if bytes < WIDER_BYTES[0] { (0, 0) } else { (bytes as u32, memory) }
    }

    /// The words in a portion, if no exchange of the stage is wider than `width`.
    fn portion(meta: &Meta, width: usize, partitions: u32) -> usize {
        let (all_words, partitions) = (meta.vertices as usize * width, partitions as usize);
        let for_links = (partitions * PORTION_WORDS_A_PARTITION).min(2 * all_words / partitions);
        let words =
            (all_words / PORTIONS_A_MATRIX).max(for_links).clamp(LEAST_PORTION_WORDS, MOST_PORTION_WORDS);
        let tile_words = width * meta.tile_rows;
        (words / tile_words).clamp(1, meta.tiles() as usize) * tile_words
    }

    /// [`Self::frame_words`], likewise.
    pub fn frame_words(meta: &Meta, width: usize, partitions: u32) -> usize {
        let words = (Self::portion(meta, width, partitions) / 2).clamp(LEAST_FRAME_WORDS, MOST_FRAME_WORDS);
        words.max(packing::room_for(2, width)).next_multiple_of(1024)
    }

    /// How many rows of `width` fit into a frame of so many `words`, however they pack. A wide sum is two.
    pub fn frame_rows(words: usize, width: usize) -> usize {
        let (mut fitting, mut beyond) = (0, words / width + 1);
        while beyond - fitting > 1 {
            let rows = fitting.midpoint(beyond);
            *if packing::room_for(rows, width) <= words { &mut fitting } else { &mut beyond } = rows;
        }
        fitting
    }

    /// [`Self::chunk_tiles`], for one of so many `partitions` that has so many `tiles`.
    pub fn chunk_tiles(meta: &Meta, width: usize, [partitions, tiles, threads]: [usize; 3]) -> usize {
        let (tile_words, portion) = (width * meta.tile_rows, Self::portion(meta, width, partitions as u32));
        let words = (tiles * tile_words / (CHUNKS_A_THREAD * threads)).max(LEAST_PORTION_WORDS);
        (words.min(portion * threads.min(2) / 2) / tile_words).min(tiles).max(1)
    }

    /// The pages of a partition that would need some for `all` its rows, and may have the `most`. While every row has
    /// its pages, a late peer holds up none of the others' sums.
    fn pages([rows, chunk_rows]: [usize; 2], [all, most]: [usize; 2]) -> usize {
        rows.min((all + chunk_rows).min(most).max(2 * chunk_rows))
    }

    fn lane_chunk_rows(frame_words: usize, width: usize) -> usize {
        (frame_words * 2 / 3 / width).max(1)
    }

    /// The most credits beyond the first that a stream gets, if no partition has more than so many `tiles`.
    pub fn most_credits(meta: &Meta, width: usize, (partitions, relays): (u32, bool), tiles: usize) -> usize {
        let rows = tiles.max(1) * meta.tile_rows;
        let portion_rows = Self::portion(meta, width, partitions) / width;
        let owned = Self::pages([rows, meta.tile_rows], [rows / ROWS_A_WIDE_TOTAL, portion_rows]);
        let frame_words = Self::frame_words(meta, width, partitions);
        let of_lane = if relays {
            CREDITS_A_QUOTA * rows / (LANE_CHUNKS * Self::lane_chunk_rows(frame_words, width))
        } else {
            0
        };
        of_lane + tiles.min(CREDITS_A_QUOTA * (rows - owned).div_ceil(owned))
    }

    /// The lengths of a thread's buffers: for a frame of a hand-off, for a narrow sum, and for wide ones.
    pub fn thread_words(&self) -> [usize; 3] {
        [packing::room_for(1, HANDOFF_WORDS).max(self.width), self.width, MOST_LONG_LISTS * self.width]
    }
}

impl Demand<'_> {
    pub(crate) fn exchanging(&self) -> Exchanging {
        let (Self { meta, counts, threads, racks, .. }, outline) = (self, &*self.outline);
        let (width, tiles, links) =
            (outline.widest_exchange, counts.tiles as usize, self.partitions as usize - 1);
        let (rows, portion) = (tiles * meta.tile_rows, Exchanging::portion(meta, width, self.partitions));
        let chunk_tiles = Exchanging::chunk_tiles(meta, width, [links + 1, tiles, *threads]);
        let (chunk_rows, frame_words) =
            (chunk_tiles * meta.tile_rows, Exchanging::frame_words(meta, width, self.partitions));
        let band_chunks = (tiles / chunk_tiles / (LEAST_BANDS * threads)).min(BAND_ROWS / chunk_rows);
        let band_chunks = if outline.is_banded { band_chunks.max(1) } else { 1 };

        let rounded = usize::from(outline.has_rounded_exchange);
        let all = (threads - 1) * chunk_rows + rows / ROWS_A_WIDE_TOTAL + rounded * rows / 2;
        let in_bands = if band_chunks > 1 { (threads + 1) * band_chunks * chunk_rows } else { 0 };
        let most = threads * portion * (3 + rounded) / 2 / width + in_bands / ROWS_A_WIDE_TOTAL;
        let pages = Exchanging::pages([rows, chunk_rows], [all, most]);
        let lane_chunk_rows = Exchanging::lane_chunk_rows(frame_words, width);
        let lane_pages = LANE_CHUNKS * lane_chunk_rows;
        let held = if racks.relays() { counts.mirrors + counts.relayed_totals[1] } else { 0 };
        Exchanging {
            width,
            frame_words,
            frames: if links == 0 {
                0
            } else {
                (threads * portion / frame_words).min(links + threads).max(threads + 1)
            },
            chunk_tiles,
            band_chunks,
            pages,
            lane_chunk_rows,
            lane_pages,
            all_pages: pages + lane_pages * racks.most_lanes(),
            held_words: held as usize * (width + 1),
            umpired_exponents: umpired_exponents(self.wider_window_bytes),
        }
    }

    pub(crate) fn spare_window_bytes(&self) -> usize {
        let portion = Exchanging::portion(self.meta, self.outline.widest_exchange, self.partitions);
        let usual = if self.partitions > FEW_PARTITIONS { 4 * self.threads * portion } else { 0 };
        usual + self.wider_window_bytes as usize
    }

    /// All but what a relay takes.
    pub(crate) fn exchange_bytes(&self, sizes: &Exchanging) -> u64 {
        let ([frame, narrow, wide], width) =
            (sizes.thread_words().map(|words| words as u64), sizes.width as u64);
        let thread =
            Pages::<u32>::bytes_for(frame) + Pages::<i32>::bytes_for(narrow) + Pages::<i64>::bytes_for(wide);
        let (rows, partitions) = (self.counts.tiles * self.meta.tile_rows as u64, u64::from(self.partitions));
        let blocks = self.counts.tiles + self.counts.mirrors / self.meta.tile_rows as u64;
        self.threads as u64 * thread
            + 2 * sizes.frames as u64 * Pages::<u32>::bytes_for(sizes.frame_words as u64)
            + Pages::<i64>::bytes_for(sizes.pages as u64 * width)
            + MOST_LONG_LISTS as u64 * heap_bytes(8 * width)
            + PAGE_NOTE_BYTES * sizes.pages as u64
            + 4 * rows
            + umpire_bytes(self.wider_window_bytes, partitions)
            + CHUNK_NOTE_BYTES * blocks
            + LINK_NOTE_BYTES * partitions
    }

    /// A relay's pages, the totals that it holds, and its notes on them.
    pub(crate) fn lane_bytes(&self, sizes: &Exchanging) -> u64 {
        let (pages, lists) = (
            (sizes.all_pages - sizes.pages) as u64,
            self.counts.forward.rows_out.max(self.counts.backward.rows_out),
        );
        Pages::<i64>::bytes_for(pages * sizes.width as u64)
            + Pages::<f32>::bytes_for(sizes.held_words as u64)
            + PAGE_NOTE_BYTES * pages
            + CHUNK_NOTE_BYTES * (lists / sizes.lane_chunk_rows as u64 + self.racks.most_lanes() as u64)
            + LINK_NOTE_BYTES * u64::from(self.partitions)
    }
}
