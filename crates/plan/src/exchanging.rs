//! The memory that a node's exchanges take: buffers for frames, and room for totals that are not yet finished.

use stratum_graph::Meta;
use stratum_kernels::{Pages, packing};

use crate::budget::{Demand, HANDOFF_WORDS, heap_bytes};

/// The most lists of neighbours that are summed apart from the rest.
pub const MOST_LONG_LISTS: usize = 32;

/// Gradients' sums are sent during the backward pass once there are so many bytes for each replica.
pub const SENT_GRADIENT_BYTES: usize = 16 << 10;

/// A node gives credit for at least this part of its pages at a time, so that frames stay large.
pub const CREDITS_A_QUOTA: usize = 4;

/// Bounds on the words in a frame's buffer. Packed rows fill about half of it. A small graph has no use for large ones.
const LEAST_FRAME_WORDS: usize = 16 << 10;
const MOST_FRAME_WORDS: usize = 96 << 10;

/// Buffers beyond one for each thread take at most so many words a thread, each way.
const FRAME_WORDS_A_THREAD: usize = 512 << 10;

/// About how many entries a thread finishes at a time. They stay in cache for their pass.
const CHUNK_WORDS: usize = 256 << 10;

/// A small partition gets smaller chunks, down to this, so that each thread has several.
const LEAST_CHUNK_WORDS: usize = 8 << 10;
const CHUNKS_A_THREAD: usize = 8;

/// The most rows in a band, and the fewest bands that there are for each thread.
const BAND_ROWS: usize = 16 << 10;
const LEAST_BANDS: usize = 3;

/// A page is planned for one wide total in so many rows. A partition that has more is given its sums in parts.
const ROWS_A_WIDE_TOTAL: usize = 12;

/// The chunks that a relay's lane has pages for, if they are all wide.
const LANE_CHUNKS: usize = 8;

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
}

impl Exchanging {
    /// [`Self::frame_words`], if no exchange of the stage is wider than `width`.
    pub fn frame_words(meta: &Meta, width: usize, partitions: u32) -> usize {
        let words =
            (meta.vertices as usize * width / partitions as usize).clamp(LEAST_FRAME_WORDS, MOST_FRAME_WORDS);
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

    /// [`Self::chunk_tiles`], for a partition of so many `tiles`.
    pub fn chunk_tiles(meta: &Meta, width: usize, tiles: usize, threads: usize) -> usize {
        let tile_words = width * meta.tile_rows;
        let words = (tiles * tile_words / (CHUNKS_A_THREAD * threads)).clamp(LEAST_CHUNK_WORDS, CHUNK_WORDS);
        (words / tile_words).min(tiles).max(1)
    }

    /// While every row has its pages, a late peer holds up none of the others' sums.
    fn pages([rows, chunk_rows]: [usize; 2], width: usize, threads: usize, is_rounded: bool) -> usize {
        let (for_all, most) = match is_rounded {
            false => (rows / ROWS_A_WIDE_TOTAL, threads * CHUNK_WORDS * 5 / 4 / width),
            true => (rows / ROWS_A_WIDE_TOTAL + rows / 2, threads * CHUNK_WORDS * 2 / width),
        };
        rows.min((threads + 1) * chunk_rows + for_all.min(most))
    }

    fn lane_chunk_rows(frame_words: usize, width: usize) -> usize {
        (frame_words * 2 / 3 / width).max(1)
    }

    /// The most credits beyond the first that a stream gets, if no partition has more than so many `tiles`.
    pub fn most_credits(meta: &Meta, width: usize, (partitions, relays): (u32, bool), tiles: usize) -> usize {
        let rows = tiles.max(1) * meta.tile_rows;
        let (owned, frame_words) = (
            Self::pages([rows, meta.tile_rows], width, 1, false),
            Self::frame_words(meta, width, partitions),
        );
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
        let (rows, chunk_tiles) =
            (tiles * meta.tile_rows, Exchanging::chunk_tiles(meta, width, tiles, *threads));
        let (chunk_rows, frame_words) =
            (chunk_tiles * meta.tile_rows, Exchanging::frame_words(meta, width, self.partitions));
        let more_frames = (threads * FRAME_WORDS_A_THREAD).min(rows * width / 2) / frame_words;
        let band_chunks = (tiles / chunk_tiles / (LEAST_BANDS * threads)).min(BAND_ROWS / chunk_rows);

        let pages = Exchanging::pages([rows, chunk_rows], width, *threads, outline.has_rounded_exchange);
        let lane_chunk_rows = Exchanging::lane_chunk_rows(frame_words, width);
        let lane_pages = LANE_CHUNKS * lane_chunk_rows;
        let held = if racks.relays() { counts.mirrors + counts.relayed_totals[1] } else { 0 };
        Exchanging {
            width,
            frame_words,
            frames: if links == 0 { 0 } else { more_frames.min(links + threads).max(threads + 1) },
            chunk_tiles,
            band_chunks: if outline.is_banded { band_chunks.max(1) } else { 1 },
            pages,
            lane_chunk_rows,
            lane_pages,
            all_pages: pages + lane_pages * racks.most_lanes(),
            held_words: held as usize * (width + 1),
        }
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
