//! Rows as they travel: packed without loss into the bits that the receiver lacks.
//!
//! A row is cut into pieces of 256 columns, and each piece leaves out all that it can:
//!
//! - the columns that the receiver does not want, which both ends know;
//! - its zeros, for a bit a column or less, where that pays (`columns.rs`);
//! - the sign, if nothing is negative, and the bits above its largest magnitude (`plain.rs`);
//! - more leading zeros, by Rice's code, where that pays (`rice.rs`);
//! - with *delta coding*, what can be predicted (`prediction.rs`) from the frame's other rows (`learning.rs`), and from
//!   the same row in the layer before if both ends keep that (`reference.rs`).
//!
//! So values never take more bits than if each were its piece's largest, and a frame's size follows the data.
//! `piece.rs` makes these choices. Floats first become integers (`floats.rs`).
//!
//! A frame is a stack (`stack.rs`): **rows are read from last to first,** and reading uses the frame up. It ends with
//! the lanes' unfinished words and a checksum of the caller's.

mod columns;
pub mod flips;
mod floats;
mod learning;
mod piece;
mod plain;
mod prediction;
mod reference;
mod rice;
mod stack;

use self::floats::{Cut, Distances, Join, NOTE_BITS, Split};
use self::learning::Learning;
use self::piece::{Against, Scratch};
use self::reference::PIECE_BYTES;
pub use self::reference::reference_bytes;
use self::stack::Stack;
use crate::isa::{Isa, Kernel, Vector, vectorized};
use crate::lanes::{LANES, Lanes, Words};
use crate::quantized::{Bits, Entry, with_entry};

/// The most columns that share a header.
pub const PIECE: usize = 256;
const VECTORS: usize = PIECE / LANES;

/// What a piece of integers adds to its values, and what a piece of floats does.
pub const HEADER_BITS: usize = 8;
/// See [`HEADER_BITS`].
pub const FLOAT_HEADER_BITS: usize = HEADER_BITS + NOTE_BITS;

/// What a frame adds to its pieces.
pub const TRAILER_WORDS: usize = LANES + 2;

/// A buffer of this many words holds a frame of any `rows` of 32 bits a column. A wide sum is two rows.
pub fn room_for(rows: usize, width: usize) -> usize {
    rows * width + (rows * width.div_ceil(PIECE) * FLOAT_HEADER_BITS).div_ceil(32) + TRAILER_WORDS + LANES
}

/// A bit for each column that the receiver wants, or none if it wants all. The others must be zero.
pub type Wanted<'a> = Option<&'a [u32]>;

/// What both ends keep of a row from one layer to the next, if they do: [`reference_bytes`] that start as zeros.
pub type Reference<'a> = Option<&'a mut [i8]>;

/// A word for each column of a piece.
type Table = [Words; VECTORS];

/// A choice of a piece's columns: sixteen bits for each of its vectors.
type Masks = [u16; VECTORS];

/// The wanted columns of a row's `index`th piece, which has so many `columns`.
#[inline(always)]
fn masks_of(wanted: Wanted, index: usize, columns: usize) -> Masks {
    let mut halves = [u16::MAX; VECTORS];
    if let Some(words) = wanted {
        let words = &words[index * PIECE / 32..];
        let pairs: &mut [[u8; 4]] = bytemuck::cast_slice_mut(&mut halves);
        match words.first_chunk::<{ PIECE / 32 }>() {
            Some(whole) => pairs.copy_from_slice(&whole.map(u32::to_le_bytes)),
            None => pairs.iter_mut().zip(words).for_each(|(pair, word)| *pair = word.to_le_bytes()),
        }
    }
    combined(&halves, first_columns(columns), |these, those| these & those)
}

/// Takes two choices of columns through a bitwise operation. Sixteen bits at a time, the compiler takes them all apart.
#[inline(always)]
fn combined(these: &Masks, those: &Masks, operation: impl Fn(u64, u64) -> u64) -> Masks {
    let ([a, b, c, d], [e, f, g, h]) = (bytemuck::cast(*these), bytemuck::cast(*those));
    bytemuck::cast([operation(a, e), operation(b, f), operation(c, g), operation(d, h)])
}

/// The first so many `columns` of a piece.
#[inline(always)]
fn first_columns(columns: usize) -> &'static Masks {
    const ENDS: [[u16; 2 * VECTORS + 1]; LANES] = {
        let (mut ends, mut at) = ([[0; 2 * VECTORS + 1]; LANES], 0);
        while at < LANES * (VECTORS + 1) {
            let (rest, vector) = (at % LANES, at / LANES);
            ends[rest][vector] = if vector < VECTORS { u16::MAX } else { (1 << rest) - 1 };
            at += 1;
        }
        ends
    };
    ENDS[columns % LANES][VECTORS.saturating_sub(columns / LANES)..]
        .first_chunk()
        .expect("zeros follow the end")
}

/// A frame between rows.
struct Frame<'a> {
    words: &'a mut [u32],
    len: usize,
    held: Words,
    held_bits: Words,
    scratch: Scratch,
    learning: Learning,
}

impl<'a> Frame<'a> {
    fn new(words: &'a mut [u32], len: usize, held: Words, held_bits: Words) -> Self {
        Self { words, len, held, held_bits, scratch: Scratch::default(), learning: Learning::default() }
    }

    #[inline(always)]
    fn piece<'p>(&self, index: usize, wanted: Wanted<'p>, reference: &'p mut Reference) -> Piece<'p> {
        let reference = reference.as_mut().and_then(|row| row.chunks_mut(PIECE_BYTES).nth(index));
        Piece { index, wanted, is_predicted: reference.is_some() || self.learning.may_learn, reference }
    }
}

/// What to do to a frame.
trait Change {
    fn apply<L: Lanes>(self, stack: &mut Stack<L>, scratch: &mut Scratch, learning: &mut Learning);
}

/// A note is a number of so many bits that goes under the piece.
struct Push<'a> {
    words: &'a [u32],
    note: Option<(u32, usize)>,
    piece: Piece<'a>,
}

struct Pop<'a> {
    sums: &'a mut [u32],
    note: Option<(&'a mut u32, usize)>,
    piece: Piece<'a>,
}

/// A change that is compiled for pieces of so many `COLUMNS`, or of any number if that is zero.
struct Known<C, const COLUMNS: usize, const PREDICTED: bool>(C);

/// Applies a [`Push`] or a [`Pop`] of so many columns by the kernel that knows most about it.
macro_rules! apply {
    ($isa:expr, $frame:expr, $change:expr, $columns:expr) => {{
        let (columns, change) = ($columns, $change);
        match (columns, change.piece.is_predicted) {
            (PIECE, false) => $isa.run(Apply($frame, Known::<_, PIECE, false>(change))),
            (PIECE, true) => $isa.run(Apply($frame, Known::<_, PIECE, true>(change))),
            (_, false) => $isa.run(Apply($frame, Known::<_, 0, false>(change))),
            (_, true) => $isa.run(Apply($frame, Known::<_, 0, true>(change))),
        }
    }};
}

struct PushLessons;
struct PopLessons;

struct Apply<'a, 'f, C>(&'a mut Frame<'f>, C);

/// What both ends know of a row's `index`th piece.
#[derive(Default)]
struct Piece<'a> {
    index: usize,
    /// The whole row's.
    wanted: Wanted<'a>,
    reference: Reference<'a>,
    is_predicted: bool,
}

impl<C: Change> Kernel for Apply<'_, '_, C> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self(frame, change) = self;
        // SAFETY: these are the kernel's own lanes.
        let (held, held_bits) = unsafe { (V::Lanes::load(&frame.held), V::Lanes::load(&frame.held_bits)) };
        let mut stack = Stack { words: frame.words, len: frame.len, held, held_bits };
        change.apply(&mut stack, &mut frame.scratch, &mut frame.learning);
        // SAFETY: likewise.
        (frame.len, frame.held, frame.held_bits) =
            unsafe { (stack.len, stack.held.words(), stack.held_bits.words()) };
    }
}

impl<const COLUMNS: usize, const PREDICTED: bool> Change for Known<Push<'_>, COLUMNS, PREDICTED> {
    #[inline(always)]
    fn apply<L: Lanes>(self, stack: &mut Stack<L>, scratch: &mut Scratch, learning: &mut Learning) {
        let Push { words, note, piece: Piece { index, wanted, reference, .. } } = self.0;
        let words = if COLUMNS > 0 { &words[..COLUMNS] } else { words };
        stack.fetch(1);
        if let Some((note, bits)) = note {
            stack.push_one(note, bits);
        }
        let (masks, mut padded) = (masks_of(wanted, index, words.len()), None);
        let vectors = match words.as_chunks() {
            (whole, []) => whole,
            _ => pad(&mut padded, words),
        };
        if PREDICTED {
            let against = Against { reference, learning, index };
            stack.push_against(scratch, vectors, &masks, against, words.len());
        } else {
            stack.push_alone(scratch, vectors, &masks);
        }
    }
}

impl<const COLUMNS: usize, const PREDICTED: bool> Change for Known<Pop<'_>, COLUMNS, PREDICTED> {
    #[inline(always)]
    fn apply<L: Lanes>(self, stack: &mut Stack<L>, scratch: &mut Scratch, learning: &mut Learning) {
        let Pop { sums, note, piece: Piece { index, wanted, reference, .. } } = self.0;
        let sums = if COLUMNS > 0 { &mut sums[..COLUMNS] } else { sums };
        let (masks, mut padded) = (masks_of(wanted, index, sums.len()), None);
        stack.fetch(-1);
        let is_whole = sums.len().is_multiple_of(LANES);
        let vectors = if is_whole { sums.as_chunks_mut().0 } else { pad(&mut padded, sums) };
        if PREDICTED {
            let against = Against { reference, learning, index };
            stack.pop_against(scratch, vectors, &masks, against);
        } else {
            stack.pop_alone(scratch, vectors, &masks);
        }
        if let Some(padded) = &padded {
            sums.copy_from_slice(&padded.as_flattened()[..sums.len()]);
        }
        if let Some((note, bits)) = note {
            *note = stack.pop_one(bits);
        }
    }
}

impl Change for PushLessons {
    #[inline(always)]
    fn apply<L: Lanes>(self, stack: &mut Stack<L>, scratch: &mut Scratch, learning: &mut Learning) {
        stack.push_lessons(scratch, learning);
    }
}

impl Change for PopLessons {
    #[inline(always)]
    fn apply<L: Lanes>(self, stack: &mut Stack<L>, scratch: &mut Scratch, learning: &mut Learning) {
        stack.pop_lessons(scratch, learning);
    }
}

/// A copy of `piece`, filled up to whole vectors with zeros.
#[inline(always)]
fn pad<'a>(room: &'a mut Option<[Words; VECTORS]>, piece: &[u32]) -> &'a mut [Words] {
    let room = room.insert([[0; LANES]; VECTORS]);
    room.as_flattened_mut()[..piece.len()].copy_from_slice(piece);
    &mut room[..piece.len().div_ceil(LANES)]
}

/// Writes a frame.
pub struct Packer<'a>(Frame<'a>, Isa);

impl<'a> Packer<'a> {
    /// Begins at the start of `room`, which [`room_for`] has sized.
    pub fn new(room: &'a mut [u32]) -> Self {
        Self(Frame::new(room, 0, [0; LANES], [0; LANES]), Isa::chosen())
    }

    /// Allows Rice's code or not. It saves about a third of a bit a value, and takes about half of each end's time.
    /// Rows that are delta-coded have it anyway.
    pub fn with_rice(mut self, may_have_rice: bool) -> Self {
        self.0.scratch.is_without_rice = !may_have_rice;
        self
    }

    /// Says how many rows will follow. If they are enough to repay it, they learn from each other.
    pub fn expecting(mut self, rows: usize) -> Self {
        self.0.learning.expect(rows);
        self
    }

    #[inline(always)]
    fn push(&mut self, words: &[u32], note: Option<(u32, usize)>, piece: Piece) {
        apply!(self.1, &mut self.0, Push { words, note, piece }, words.len());
    }

    /// Appends a row of integers.
    pub fn put(&mut self, row: &[i32], wanted: Wanted, mut reference: Reference) {
        for (index, piece) in row.chunks(PIECE).enumerate() {
            self.push(bytemuck::cast_slice(piece), None, self.0.piece(index, wanted, &mut reference));
        }
    }

    /// Appends a row of wide integers, as their low words and what those leave over, which is mostly nothing.
    pub fn put_wide(&mut self, row: &[i64], wanted: Wanted) {
        for (index, piece) in row.chunks(PIECE).enumerate() {
            let [low, high] = &mut [[0; PIECE]; 2];
            vectorized! {
                for ((low, high), &x) in low.iter_mut().zip(high.iter_mut()).zip(piece) {
                    (*low, *high) = (x as u32, (x.wrapping_sub((x as i32).into()) >> 32) as u32);
                }
            }
            for words in [low, high] {
                self.push(&words[..piece.len()], None, Piece { index, wanted, ..Piece::default() });
            }
        }
    }

    /// Appends a row of floats. Any other words arrive whole too.
    pub fn put_floats(&mut self, row: &[f32], mut reference: Reference) {
        for (index, floats) in row.chunks(PIECE).enumerate() {
            let (mut room, mut cut, columns) = (None, None, floats.len());
            let (piece, known) =
                (pad(&mut room, bytemuck::cast_slice(floats)), self.0.piece(index, None, &mut reference));
            if known.is_predicted {
                self.1.run(Apply(&mut self.0, Split { piece, columns, cut: &mut cut }));
            }
            let (words, mut note) = (&mut piece.as_flattened_mut()[..columns], cut.map_or(0, Cut::note));
            if cut.is_none() {
                vectorized! {
                    let distances = Distances::of(floats);
                    words.iter_mut().zip(floats).for_each(|(word, &x)| *word = distances.integer(x));
                    note = distances.note();
                }
            }
            self.push(words, Some((note, NOTE_BITS)), known);
        }
    }

    /// Appends a rounded row of so many `columns`.
    pub fn put_rounded(&mut self, bits: Bits, row: &[f32], columns: usize, mut reference: Reference) {
        let mut scale = row.last().map(|scale| (scale.to_bits(), 32));
        with_entry!(bits, E => {
            for (index, entries) in bytemuck::cast_slice::<_, E>(row)[..columns].chunks(PIECE).enumerate() {
                let words = &mut [0; PIECE][..entries.len()];
                vectorized! {
                    words.iter_mut().zip(entries).for_each(|(word, &entry)| *word = entry as u32);
                }
                self.push(words, scale.take(), self.0.piece(index, None, &mut reference));
            }
        })
    }

    /// Ends the frame, and returns its words.
    pub fn finish(mut self, checksum: i64) -> &'a [u32] {
        self.1.run(Apply(&mut self.0, PushLessons));
        let Frame { words, len, held, held_bits, .. } = self.0;
        let (lanes, rest) = words[len..].split_at_mut(LANES);
        // A bit above those that a lane holds says how many they are.
        lanes.copy_from_slice(&std::array::from_fn::<_, LANES, _>(|lane| held[lane] | 1 << held_bits[lane]));
        rest[..2].copy_from_slice(&bytemuck::cast::<_, [u32; 2]>(checksum));
        &words[..len + TRAILER_WORDS]
    }
}

/// Reads a frame, from its last row to its first. A damaged one gives wrong numbers, and does no other harm.
pub struct Unpacker<'a>(Frame<'a>, Isa);

impl<'a> Unpacker<'a> {
    /// Returns it with the frame's checksum, unless `words` are too few to be a frame.
    pub fn new(words: &'a mut [u32]) -> Option<(Self, i64)> {
        let (rest, &checksum) = words.split_last_chunk::<2>()?;
        let (rest, lanes) = rest.split_last_chunk::<LANES>()?;
        let held_bits = lanes.map(|lane| (lane | 1).ilog2());
        let (len, held) = (rest.len(), std::array::from_fn(|lane| lanes[lane] & !(1 << held_bits[lane])));
        let mut frame = Frame::new(words, len, held, held_bits);
        Isa::chosen().run(Apply(&mut frame, PopLessons));
        Some((Self(frame, Isa::chosen()), bytemuck::cast(checksum)))
    }

    #[inline(always)]
    fn pop(&mut self, sums: &mut [u32], note: Option<(&mut u32, usize)>, piece: Piece) {
        apply!(self.1, &mut self.0, Pop { sums, note, piece }, sums.len());
    }

    /// Adds a row from [`Packer::put`] to a sum that will not overflow.
    pub fn add_to(&mut self, sum: &mut [i32], wanted: Wanted, mut reference: Reference) {
        for (index, piece) in sum.chunks_mut(PIECE).enumerate().rev() {
            self.pop(bytemuck::cast_slice_mut(piece), None, self.0.piece(index, wanted, &mut reference));
        }
    }

    /// Adds a row to a wide sum. It is from [`Packer::put_wide`] if it `is_wide`, and else from [`Packer::put`].
    pub fn add_to_wide(&mut self, sum: &mut [i64], is_wide: bool, wanted: Wanted, mut reference: Reference) {
        for (index, piece) in sum.chunks_mut(PIECE).enumerate().rev() {
            for &shift in &[32, 0][usize::from(!is_wide)..] {
                let words = &mut [0; PIECE][..piece.len()];
                let known = self.0.piece(index, wanted, &mut reference);
                self.pop(words, None, Piece { is_predicted: known.is_predicted && !is_wide, ..known });
                vectorized! {
                    for (sum, &word) in piece.iter_mut().zip(&*words) {
                        *sum = sum.wrapping_add(i64::from(word as i32) << shift);
                    }
                }
            }
        }
    }

    /// Reads a row from [`Packer::put_floats`].
    pub fn take_floats(&mut self, row: &mut [f32], mut reference: Reference) {
        for (index, floats) in row.chunks_mut(PIECE).enumerate().rev() {
            let (piece, mut note) = (&mut [[0; LANES]; VECTORS][..floats.len().div_ceil(LANES)], 0);
            let known = self.0.piece(index, None, &mut reference);
            self.pop(&mut piece.as_flattened_mut()[..floats.len()], Some((&mut note, NOTE_BITS)), known);
            if let Some(distances) = Distances::from_note(note) {
                vectorized! {
                    floats.iter_mut().zip(piece.as_flattened()).for_each(|(x, &word)| *x = distances.float(word));
                }
            } else {
                self.1.run(Apply(&mut self.0, Join { piece, cut: Cut::from_note(note) }));
                floats.copy_from_slice(&bytemuck::cast_slice(piece)[..floats.len()]);
            }
        }
    }

    /// Reads a row from [`Packer::put_rounded`].
    pub fn take_rounded(&mut self, bits: Bits, row: &mut [f32], columns: usize, mut reference: Reference) {
        let (last, mut scale) = (row.len() - 1, 0);
        row[last - 1] = 0.0;
        with_entry!(bits, E => {
            for (index, entries) in bytemuck::cast_slice_mut(row)[..columns].chunks_mut(PIECE).enumerate().rev() {
                let (words, note) = (&mut [0; PIECE][..entries.len()], (index == 0).then_some((&mut scale, 32)));
                self.pop(words, note, self.0.piece(index, None, &mut reference));
                vectorized! {
                    entries.iter_mut().zip(&*words).for_each(|(entry, &word)| *entry = E::truncated(word));
                }
            }
        });
        row[last] = f32::from_bits(scale);
    }

    /// Whether all of the frame has been read. Damage that spreads to many values, and so might cancel out in a
    /// checksum, leaves something over.
    pub fn is_empty(&self) -> bool {
        self.0.len == 0 && self.0.held_bits == [0; LANES] && self.0.learning.is_undone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::{Stream, test_numbers};

    const WIDTHS: [usize; 7] = [1, 15, 16, 50, 256, 257, 600];

    /// Rows of every size and spread, signed or not, with any share of zeros, and with the columns that are wanted.
    fn rows(width: usize) -> Vec<(Vec<i64>, Option<Vec<u32>>)> {
        let row = |seed: u64| {
            let (stream, bits) = (Stream::new(seed), 1 + seed as u32 % 40);
            let wanted = Vec::from_iter((0..width.div_ceil(32) as u32).map(|at| stream.split(1).bits(at)));
            let wanted = Some(wanted).filter(|_| seed.is_multiple_of(3));
            let value = |column: u32| {
                let [high, low, choice] = [2, 3, 4].map(|key| stream.split(key).bits(column));
                let x = (i64::from(high) << 32 | i64::from(low))
                    >> (64 - bits)
                    >> (choice % 256 % (1 + seed as u32 % 7));
                let is_there = (choice >> 8) % 10 >= seed as u32 % 11
                    && wanted
                        .as_ref()
                        .is_none_or(|bits| bits[column as usize / 32] >> (column % 32) & 1 == 1);
                i64::from(is_there) * if seed.is_multiple_of(13) { x.max(0) } else { x }
            };
            (Vec::from_iter((0..width as u32).map(value)), wanted)
        };
        (0..600).map(row).collect()
    }

    fn narrow(row: &[i64]) -> Option<Vec<i32>> {
        row.iter().map(|&x| x.try_into().ok()).collect()
    }

    fn packed(isa: Isa, room_words: usize, put: impl FnOnce(&mut Packer)) -> Vec<u32> {
        let mut room = vec![u32::MAX; room_words];
        let mut packer = Packer(Packer::new(&mut room).0, isa);
        put(&mut packer);
        packer.finish(-5).to_vec()
    }

    fn unpacker(isa: Isa, frame: &mut [u32]) -> Unpacker<'_> {
        let (unpacker, checksum) = Unpacker::new(frame).unwrap();
        assert_eq!(checksum, -5);
        Unpacker(unpacker.0, isa)
    }

    #[test]
    fn every_instruction_set_writes_the_same_frame_and_reads_every_row_whole() {
        for (isa, width) in Isa::all().flat_map(|isa| WIDTHS.map(|width| (isa, width))) {
            let rows = rows(width);
            let put = |packer: &mut Packer| {
                for (at, (row, wanted)) in rows.iter().enumerate() {
                    packer.0.scratch.is_without_rice = at % 5 == 0;
                    match narrow(row) {
                        Some(row) => packer.put(&row, wanted.as_deref(), None),
                        None => packer.put_wide(row, wanted.as_deref()),
                    }
                }
            };
            let mut frame = packed(isa, room_for(2 * rows.len(), width), put);
            assert_eq!(frame, packed(Isa::Portable, room_for(2 * rows.len(), width), put));
            let mut unpacker = unpacker(isa, &mut frame);
            for (at, (row, wanted)) in rows.iter().enumerate().rev() {
                if let Some(row) = narrow(row).filter(|_| at % 2 == 0) {
                    let mut sum = vec![1; width];
                    unpacker.add_to(&mut sum, wanted.as_deref(), None);
                    assert!(
                        sum.iter().zip(row).all(|(sum, x)| *sum == x.wrapping_add(1)),
                        "{isa:?} {width} {at}"
                    );
                } else {
                    let mut sum = vec![0; width];
                    unpacker.add_to_wide(&mut sum, narrow(row).is_none(), wanted.as_deref(), None);
                    assert_eq!(&sum, row, "{isa:?} {width} {at}");
                }
            }
            assert!(unpacker.is_empty());
        }
    }

    #[test]
    fn no_value_takes_more_bits_than_its_rows_largest() {
        for width in WIDTHS {
            for (row, wanted) in
                rows(width).into_iter().filter_map(|(row, wanted)| Some((narrow(&row)?, wanted)))
            {
                let bits = row.iter().map(|&x| 33 - (x ^ x >> 31).leading_zeros()).max().unwrap() as usize;
                let put =
                    |packer: &mut Packer| (0..32).for_each(|_| packer.put(&row, wanted.as_deref(), None));
                let words = packed(Isa::chosen(), room_for(32, width), put).len() - TRAILER_WORDS;
                assert!(words <= width * bits + width.div_ceil(PIECE) * HEADER_BITS);
            }
        }
    }

    /// A row as it goes through some layers: it grows, drifts by up to `drift` bits less than it has, and is rectified.
    fn layers(row: &[i32], wanted: Wanted, drift: u32) -> Vec<Vec<i32>> {
        let top = row.iter().map(|x| x.unsigned_abs()).max().unwrap() >> drift;
        let entry = |layer: u64, column: usize| {
            let noise = Stream::new(layer).bits(column as u32) % (top / 2 + 1);
            let x =
                (row[column] / 8).wrapping_mul(5 + layer as i32).wrapping_add(noise as i32 - top as i32 / 4);
            let is_wanted = wanted.is_none_or(|bits| bits[column / 32] >> (column % 32) & 1 == 1);
            i32::from(is_wanted) * if drift % 2 == 1 { x.max(0) } else { x }
        };
        Vec::from_iter((0..5).map(|layer| Vec::from_iter((0..row.len()).map(|column| entry(layer, column)))))
    }

    #[test]
    fn a_row_arrives_whole_against_any_reference_and_never_passes_its_bound() {
        for (isa, width) in Isa::all().flat_map(|isa| WIDTHS.map(|width| (isa, width))) {
            let mut references = [0; 3].map(|_| vec![0; reference_bytes(width)]);
            for (at, (row, wanted)) in rows(width).into_iter().enumerate() {
                let (Some(row), wanted) = (narrow(&row), wanted.as_deref()) else { continue };
                for row in layers(&row, wanted, at as u32 % 8) {
                    let [sender, twin, receiver] = &mut references;
                    let mut frame = packed(isa, room_for(1, width), |it| it.put(&row, wanted, Some(sender)));
                    let plain =
                        packed(Isa::Portable, room_for(1, width), |it| it.put(&row, wanted, Some(twin)));
                    let (held, found) = (&frame[frame.len() - TRAILER_WORDS..][..LANES], &mut vec![0; width]);
                    let size = 32 * (frame.len() - TRAILER_WORDS)
                        + held.iter().map(|x| x.ilog2() as usize).sum::<usize>();
                    let bits =
                        row.iter().map(|&x| 33 - (x ^ x >> 31).leading_zeros()).max().unwrap() as usize;
                    assert!(frame == plain && size <= width * bits + width.div_ceil(PIECE) * HEADER_BITS);
                    let mut unpacker = unpacker(isa, &mut frame);
                    unpacker.add_to(found, wanted, Some(receiver));
                    assert!(
                        unpacker.is_empty() && *found == row && sender == receiver,
                        "{isa:?} {width} {at}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_row_that_changes_little_saves_bits_and_most_of_its_mask() {
        let row = Vec::from_iter(test_numbers(1, 2560).iter().map(|x| (x * 1e7) as i32));
        let (reference, layers) = (&mut vec![0; reference_bytes(row.len())], layers(&row, None, 3));
        let mut bits = |row: &Vec<i32>| {
            32 * packed(Isa::chosen(), room_for(1, 2560), |packer| packer.put(row, None, Some(reference)))
                .len()
        };
        let (first, second) = (bits(&layers[0]), bits(&layers[1]));
        assert!(second + 3 * row.len() / 2 < first, "{second} bits after {first}");
    }

    /// Two layers of rectified rows of about `size`. All move one way between them, each by its own amount.
    fn moving_rows(rows: usize, width: usize, size: f32) -> [Vec<i32>; 2] {
        let [start, noise, amounts, way] = [1, 2, 3, 4].map(|seed| test_numbers(seed, rows * width));
        let moved = |at: usize| amounts[at / width] * way[at % width] / 4.0 + noise[at] / 100.0;
        [0.0, 1.0].map(|layer| {
            (0..rows * width)
                .map(|at| ((start[at] + 0.5 + layer * moved(at)).max(0.0) * size) as i32)
                .collect()
        })
    }

    fn against(isa: Isa, rows: &[i32], width: usize, references: &mut [i8], expected: usize) -> Vec<u32> {
        let mut room = vec![u32::MAX; room_for(rows.len() / width, width)];
        let mut packer = Packer(Packer::new(&mut room).expecting(expected).0, isa);
        for (row, reference) in rows.chunks(width).zip(references.chunks_mut(reference_bytes(width))) {
            packer.put(row, None, Some(reference));
        }
        packer.finish(-5).to_vec()
    }

    /// The rows, unless something is left over.
    fn read_against(isa: Isa, frame: &mut [u32], width: usize, references: &mut [i8]) -> Option<Vec<i32>> {
        let (references, mut unpacker) =
            (references.chunks_mut(reference_bytes(width)), unpacker(isa, frame));
        let mut rows = vec![0; references.len() * width];
        rows.chunks_mut(width)
            .zip(references)
            .rev()
            .for_each(|(row, it)| unpacker.add_to(row, None, Some(it)));
        unpacker.is_empty().then_some(rows)
    }

    #[test]
    fn rows_that_learn_from_each_other_arrive_whole_and_within_their_bound() {
        for (isa, width) in Isa::all().flat_map(|isa| WIDTHS.map(|width| (isa, width))) {
            let odd =
                Vec::from_iter(rows(width).iter().filter_map(|(row, _)| narrow(row)).take(60).flatten());
            let [sender, twin, receiver] = &mut [0; 3].map(|_| vec![0; 60 * reference_bytes(width)]);
            for rows in
                [3.0, 1e2, 1e7, 1e9].into_iter().flat_map(|size| moving_rows(60, width, size)).chain([odd])
            {
                let mut frame = against(isa, &rows, width, sender, 60);
                assert_eq!(frame, against(Isa::Portable, &rows, width, twin, 60));
                let bits = |piece: &[i32]| {
                    let magnitudes = piece.iter().fold(0, |all, x| all | x ^ x >> 31);
                    let signed = piece.iter().any(|&x| x < 0);
                    piece.len() * (32 - magnitudes.leading_zeros() as usize + usize::from(signed))
                        + HEADER_BITS
                };
                let bound: usize = rows.chunks(width).flat_map(|row| row.chunks(PIECE)).map(bits).sum();
                assert!(32 * (frame.len() - TRAILER_WORDS) <= bound);
                assert!(read_against(isa, &mut frame, width, receiver) == Some(rows) && sender == receiver);
            }
        }
    }

    #[test]
    fn rows_that_move_alike_save_a_bit_a_value_more() {
        let [before, rows] = moving_rows(200, 512, 1e7);
        let [alone, together] = [0, 200].map(|expected| {
            let references = &mut vec![0; 200 * reference_bytes(512)];
            against(Isa::chosen(), &before, 512, references, expected);
            32 * against(Isa::chosen(), &rows, 512, references, expected).len()
        });
        assert!(together + rows.len() < alone, "{together} bits against {alone}");
    }

    /// The `rows` have 64 columns.
    fn assert_flips_are_noticed_or_stay_in_a_row(frame: &[u32], rows: &[i32], references: &[i8]) {
        for bit in 0..32 * (frame.len() - 2) {
            let mut damaged = frame.to_vec();
            damaged[bit / 32] ^= 1 << (bit % 32);
            if let Some(found) = read_against(Isa::chosen(), &mut damaged, 64, &mut references.to_vec()) {
                let wrong_rows = found.chunks(64).zip(rows.chunks(64)).filter(|(found, row)| found != row);
                assert!(wrong_rows.count() <= 1, "bit {bit}");
            }
        }
    }

    #[test]
    fn a_flipped_bit_that_spreads_by_the_direction_is_noticed() {
        let ([before, rows], isa) = (moving_rows(40, 64, 1e2), Isa::chosen());
        let mut references = vec![0; 40 * reference_bytes(64)];
        against(isa, &before, 64, &mut references, 40);
        let frame = against(isa, &rows, 64, &mut references.clone(), 40);
        assert_flips_are_noticed_or_stay_in_a_row(&frame, &rows, &references);
    }

    /// Rows that nothing predicts, about `size` large. Each `column` is shrunk by some bits, and is there with some chance.
    fn uneven_rows(rows: usize, width: usize, size: f32, column: impl Fn(usize) -> (i32, f32)) -> Vec<i32> {
        let [first, second, dice] = [1, 2, 3].map(|seed| test_numbers(seed, rows * width));
        let value = |at: usize| {
            let (shrunk, chance) = column(at % width);
            i32::from(dice[at] < 2.0 * chance - 1.0) * ((first[at] * second[at] * size) as i32 >> shrunk)
        };
        (0..rows * width).map(value).collect()
    }

    /// The bits a value that such rows save by learning from each other. They must arrive whole.
    fn saved_by_learning(column: impl Fn(usize) -> (i32, f32)) -> f64 {
        let (rows, mut saved) = (uneven_rows(300, 272, 1e7, column), 0.0);
        for isa in Isa::all() {
            let [alone, mut together, portable] =
                [(isa, 0), (isa, 300), (Isa::Portable, 300)].map(|(isa, expected)| {
                    against(isa, &rows, 272, &mut vec![0; 300 * reference_bytes(272)], expected)
                });
            assert_eq!(together, portable);
            saved = 32.0 * (alone.len() as f64 - together.len() as f64) / rows.len() as f64;
            let found = read_against(isa, &mut together, 272, &mut vec![0; 300 * reference_bytes(272)]);
            assert!(found.as_ref() == Some(&rows));
        }
        saved
    }

    #[test]
    fn columns_of_different_sizes_take_different_bits() {
        let saved = saved_by_learning(|column| (column as i32 % 5, 1.0));
        assert!(saved > 0.4, "{saved}");
    }

    #[test]
    fn rows_that_have_their_zeros_alike_save_most_of_their_masks() {
        let saved = saved_by_learning(|column| (0, if column % 3 == 0 { 0.01 } else { 0.99 }));
        assert!(saved > 0.5, "{saved}");
    }

    #[test]
    fn learning_costs_little_where_there_is_nothing_to_learn() {
        let saved = saved_by_learning(|_| (0, 0.5));
        assert!(saved > -0.06, "{saved}");
    }

    #[test]
    fn a_flipped_bit_that_spreads_by_the_columns_levels_or_the_usual_columns_is_noticed() {
        let (column, isa) =
            (|column| (column as i32 % 4 * 2, if column % 3 == 0 { 0.02 } else { 0.98 }), Isa::chosen());
        let (rows, references) = (uneven_rows(80, 64, 1e4, column), vec![0; 80 * reference_bytes(64)]);
        let frame = against(isa, &rows, 64, &mut references.clone(), 80);
        let learned = unpacker(isa, &mut frame.clone()).0.learning.of(0, 4).clone();
        assert!(learned.levels.is_some() && learned.usual.is_some());
        assert_flips_are_noticed_or_stay_in_a_row(&frame, &rows, &references);
    }

    #[test]
    fn any_mix_of_rows_references_and_settings_arrives_whole_and_within_its_bound() {
        let isas = Vec::from_iter(Isa::all());
        for seed in 0..600 {
            let draw = |key: u32, choices: usize| Stream::new(seed).bits(key) as usize % choices;
            let (width, count) = (WIDTHS[draw(0, WIDTHS.len())], [1, 3, 16, 20, 40, 120][draw(1, 6)]);
            let (size, expected) =
                ([2.0, 30.0, 1e4, 1e7, 1e9][draw(2, 5)], [0, count, count, 1000][draw(3, 4)]);
            let (referenced, each) = (count * draw(4, 3) / 2, reference_bytes(width));
            let wanted =
                Vec::from_iter((0..width.div_ceil(32) as u32).map(|at| Stream::new(seed).split(1).bits(at)));
            let wanted = Some(&wanted[..]).filter(|_| draw(5, 3) == 0);
            let [sender, twin, receiver] = &mut [0; 3].map(|_| vec![0; referenced * each]);
            let uneven = uneven_rows(count, width, size, |at| {
                (at as i32 % 3, [0.0, 0.3, 0.99, 1.0][(at + draw(6, 2) * at / 2) % 4])
            });
            let [first, second] = moving_rows(count, width, size);
            for mut rows in [uneven, first, second] {
                for (at, x) in rows.iter_mut().enumerate() {
                    let is_wanted =
                        wanted.is_none_or(|bits| bits[at % width / 32] >> (at % width % 32) & 1 == 1);
                    *x *= i32::from(is_wanted && draw(100 + (at / width) as u32, 9) > 0);
                }
                let is_wide = |row: usize| draw(1000 + row as u32, 12) == 0;
                let [mut frame, portable] =
                    [(isas[draw(7, isas.len())], &mut *sender), (Isa::Portable, twin)].map(|(isa, kept)| {
                        let mut room = vec![u32::MAX; room_for(2 * count, width)];
                        let mut packer = Packer(
                            Packer::new(&mut room).with_rice(draw(8, 4) > 0).expecting(expected).0,
                            isa,
                        );
                        for (at, row) in rows.chunks(width).enumerate() {
                            match is_wide(at) {
                                true => {
                                    packer.put_wide(&Vec::from_iter(row.iter().map(|&x| x.into())), wanted)
                                }
                                false => packer.put(row, wanted, kept.chunks_mut(each).nth(at)),
                            }
                        }
                        packer.finish(-5).to_vec()
                    });
                let bits = |(at, row): (usize, &[i32])| {
                    let magnitudes = row.iter().fold(0, |all, x| all | x ^ x >> 31);
                    let value_bits =
                        32 - magnitudes.leading_zeros() as usize + usize::from(row.iter().any(|&x| x < 0));
                    width * value_bits + (1 + usize::from(is_wide(at))) * width.div_ceil(PIECE) * HEADER_BITS
                };
                let (words, lanes) = frame[..frame.len() - 2].split_last_chunk::<LANES>().unwrap();
                let size_bits = 32 * words.len() + lanes.iter().map(|x| x.ilog2() as usize).sum::<usize>();
                assert!(
                    frame == portable && size_bits <= rows.chunks(width).enumerate().map(bits).sum(),
                    "{seed}"
                );
                let mut unpacker = unpacker(isas[draw(9, isas.len())], &mut frame);
                for (at, row) in rows.chunks(width).enumerate().rev() {
                    let (mut found, reference) = (vec![0; width], receiver.chunks_mut(each).nth(at));
                    unpacker.add_to_wide(&mut found, is_wide(at), wanted, reference);
                    assert!(narrow(&found).as_deref() == Some(row), "{seed} {at}");
                }
                assert!(unpacker.is_empty() && sender == receiver, "{seed}");
            }
        }
    }

    #[test]
    fn floats_keep_every_bit_and_relus_zeros_take_one_each() {
        let odd = [0.0, -0.0, f32::NAN, f32::NEG_INFINITY, 1e-44, f32::from_bits(u32::MAX), 2f32.next_down()];
        let noise = Vec::from_iter((0..600).map(|at| f32::from_bits(Stream::new(0).bits(at))));
        let after_relu =
            Vec::from_iter(test_numbers(1, 2560).iter().map(|&x| if x > 0.0 { x } else { -0.0 }));
        for isa in Isa::all() {
            for row in [&odd[..], &odd[..2], &odd[6..], &noise, &after_relu] {
                let mut frame = packed(isa, room_for(1, row.len()), |packer| packer.put_floats(row, None));
                assert!(row.len() < 2560 || 32 * frame.len() < 16 * row.len());
                let mut found = vec![1.0; row.len()];
                unpacker(isa, &mut frame).take_floats(&mut found, None);
                assert_eq!(bytemuck::cast_slice::<_, u32>(&found), bytemuck::cast_slice::<_, u32>(row));
            }
        }
    }

    /// Sends rows of `columns` against references, checks that they arrive whole, and returns the frame's bits.
    fn send_totals(
        isa: Isa,
        bits: Option<Bits>,
        rows: &[f32],
        columns: usize,
        kept: &mut [Vec<i8>; 3],
    ) -> usize {
        let ([sender, twin, receiver], each) = (kept, reference_bytes(columns));
        let words = bits.map_or(columns, |bits| bits.row_words(columns));
        let [mut frame, plain] = [(isa, &mut *sender), (Isa::Portable, twin)].map(|(isa, references)| {
            packed(isa, room_for(rows.len() / words, columns + 1), |packer| {
                packer.0.learning.expect(rows.len() / words);
                let mut references = references.chunks_mut(each);
                rows.chunks(words).for_each(|row| match bits {
                    Some(bits) => packer.put_rounded(bits, row, columns, references.next()),
                    None => packer.put_floats(row, references.next()),
                })
            })
        });
        let (size, mut found) = (32 * (frame.len() - TRAILER_WORDS), vec![f32::NAN; rows.len()]);
        let headers = rows.len() / words * columns.div_ceil(PIECE) * FLOAT_HEADER_BITS;
        assert!(frame == plain && size <= 32 * rows.len() + headers);
        let mut unpacker = unpacker(isa, &mut frame);
        for (at, row) in found.chunks_mut(words).enumerate().rev() {
            match (bits, receiver.chunks_mut(each).nth(at)) {
                (Some(bits), reference) => unpacker.take_rounded(bits, row, columns, reference),
                (None, reference) => unpacker.take_floats(row, reference),
            }
        }
        assert!(unpacker.is_empty() && sender == receiver);
        assert!(
            bytemuck::cast_slice::<_, u32>(&found) == bytemuck::cast_slice::<_, u32>(rows),
            "{isa:?} {columns}"
        );
        size
    }

    #[test]
    fn predicted_floats_keep_every_bit_and_never_pass_their_bound() {
        let odd = [-0.0, f32::NAN, f32::INFINITY, 1e-44, f32::MIN_POSITIVE, f32::MAX, 2f32.next_down(), 0.0];
        for (isa, width) in Isa::all().flat_map(|isa| WIDTHS.map(|width| (isa, width))) {
            let kept = &mut [0; 3].map(|_| vec![0; 40 * reference_bytes(width)]);
            let totals = Vec::from_iter(rows(width).into_iter().take(80).flat_map(|(row, _)| row));
            for unit in [1.0, 0.1, 1e-44, f32::MIN_POSITIVE, 2f32.powi(100)] {
                let mut floats = Vec::from_iter(totals.iter().map(|&x| x as f32 * unit));
                send_totals(isa, None, &floats, width, kept);
                floats.iter_mut().step_by(width + 1).zip(odd.iter().cycle()).for_each(|(x, odd)| *x = *odd);
                send_totals(isa, None, &floats, width, kept);
            }
            for x in odd {
                send_totals(isa, None, &vec![x; 40 * width], width, kept);
            }
        }
    }

    #[test]
    fn totals_of_any_type_save_bits_by_each_other_and_more_by_the_layer_before() {
        for bits in [None, Some(Bits::Sixteen), Some(Bits::Eight)] {
            for (isa, width) in Isa::all().flat_map(|isa| WIDTHS.map(|width| (isa, width))) {
                let [common, own, noise] = [1, 2, 3].map(|seed| test_numbers(seed, 200 * width));
                let [before, rows] = [0.0, 0.002].map(|moved| {
                    let total = |at: usize| common[at % width].powi(3) + own[at] / 20.0 + moved * noise[at];
                    let floats = Vec::from_iter((0..200 * width).map(|at| (total(at) * 1e8).round()));
                    let Some(bits) = bits else { return floats };
                    let mut rounded = vec![0.0; 200 * bits.row_words(width)];
                    bits.quantize(&mut rounded, &floats, width);
                    rounded
                });
                let [alone, against] = [0, 200].map(|references| {
                    let kept = &mut [0; 3].map(|_| vec![0; references * reference_bytes(width)]);
                    send_totals(isa, bits, &before, width, kept);
                    send_totals(isa, bits, &rows, width, kept) as f64 / (200 * width) as f64
                });
                let unpredicted = packed(isa, room_for(1, rows.len()), |it| it.put_floats(&rows, None));
                let whole = (32 * unpredicted.len()) as f64 / (200 * width) as f64;
                assert!(
                    width < PIECE || (alone < whole - 2.0 && against < alone - 1.0),
                    "{bits:?} {alone} {against}"
                );
            }
        }
    }

    #[test]
    fn a_frame_with_lessons_can_be_read_without_harm_after_any_damage() {
        let rows = uneven_rows(80, 272, 1e7, |at| (at as i32 % 5, if at % 3 == 0 { 0.02 } else { 0.98 }));
        let references = vec![0; 80 * reference_bytes(272)];
        let frame = against(Isa::chosen(), &rows, 272, &mut references.clone(), 80);
        for (isa, seed) in Isa::all().flat_map(|isa| (0..500).map(move |seed| (isa, seed))) {
            let (mut damaged, draws) = (frame.clone(), Stream::new(seed));
            // The lessons are in its last few hundred words. One word may hold the low bits of two rows.
            damaged[frame.len() - 3 - draws.bits(0) as usize % 300] = draws.bits(1);
            assert!(read_against(isa, &mut damaged, 272, &mut references.clone()).is_none_or(|found| {
                found.chunks(272).zip(rows.chunks(272)).filter(|(found, row)| found != row).count() <= 2
            }));
        }
    }

    #[test]
    fn noise_can_be_read_without_harm() {
        for (isa, seed) in Isa::all().flat_map(|isa| (0..200).map(move |seed| (isa, seed))) {
            let mut noise = Vec::from_iter((0..18 + seed as u32).map(|at| Stream::new(seed).bits(at)));
            let mut unpacker = Unpacker(Unpacker::new(&mut noise).unwrap().0.0, isa);
            for width in WIDTHS {
                unpacker.add_to(&mut vec![0; width], None, None);
                unpacker.add_to(&mut vec![0; width], None, Some(&mut vec![-128; reference_bytes(width)]));
                unpacker.take_floats(&mut vec![0.0; width], None);
                unpacker.take_rounded(Bits::Eight, &mut vec![0.0; Bits::Eight.row_words(width)], width, None);
            }
        }
        assert!(Unpacker::new(&mut [0; 17]).is_none());
    }
}
