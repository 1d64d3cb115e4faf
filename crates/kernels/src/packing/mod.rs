//! Rows as they travel: packed without loss into the bits that the receiver lacks.
//!
//! A row is cut into pieces of 256 columns, and each piece leaves out all that it can:
//!
//! - the columns that the receiver does not want, which both ends know;
//! - its zeros, for one bit a column, where that pays;
//! - the sign, if nothing is negative;
//! - the bits above its largest magnitude;
//! - more leading zeros, for a class of two bits a value, where that pays;
//! - what the same sum in the layer before predicts, if both ends have kept that (`delta.rs`).
//!
//! So a value never takes more bits than its piece's largest, and a frame's size follows the data.
//!
//! Column `c` goes to lane `c % 16`. Each lane collects bits, and whenever some lanes have a full word, those words
//! are appended to the frame. The frame is thus a stack, as in interleaved rANS: **rows are read from last to first.**
//! It ends with the lanes' unfinished words and a checksum of the caller's.

mod delta;

pub use self::delta::reference_bytes;
use crate::isa::{Isa, Kernel, Vector, vectorized};
use crate::lanes::{LANES, Lanes, Words};

/// The most columns that share a header.
pub const PIECE: usize = 256;
const VECTORS: usize = PIECE / LANES;

/// What a piece of integers adds to its values, and what a piece of floats does.
pub const HEADER_BITS: usize = 8;
/// See [`HEADER_BITS`].
pub const FLOAT_HEADER_BITS: usize = HEADER_BITS + NOTE_BITS;
const NOTE_BITS: usize = 9;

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

/// A choice of a piece's columns: sixteen bits for each of its vectors.
type Masks = [u32; VECTORS];

/// How a piece is packed.
#[derive(Clone, Copy)]
struct Header {
    /// The bits of its largest value, from 1 to 32.
    bits: u32,
    signed: bool,
    /// Whether a mask says which values are there, the others being zero.
    sparse: bool,
    /// Whether each value has a class, which says how many bits it takes.
    classes: bool,
}

/// The best way to pack a piece.
struct Choice {
    header: Header,
    nonzero: Masks,
    /// What the piece then takes, besides its header.
    size_bits: u32,
}

impl Header {
    /// Stands for a piece of zeros. No other piece of one bit has classes.
    const EMPTY: u32 = 1 << 7;
    /// Likewise stands for a piece that is a difference from its reference.
    const DIFFERENCE: u32 = Self::EMPTY | 1 << 6;

    /// The least class has this many bits fewer than the largest value.
    const CLASS_SAVING: u32 = 4;

    #[inline(always)]
    fn code(self) -> u32 {
        (self.bits - 1)
            | u32::from(self.signed) << 5
            | u32::from(self.sparse) << 6
            | u32::from(self.classes) << 7
    }

    #[inline(always)]
    fn from_code(code: u32) -> Self {
        let flag = |bit: u32| code >> bit & 1 == 1;
        Self { bits: code % 32 + 1, signed: flag(5), sparse: flag(6), classes: flag(7) }
    }

    /// The bits of the least class.
    #[inline(always)]
    fn low(self) -> u32 {
        self.bits.saturating_sub(Self::CLASS_SAVING)
    }

    /// By class, its least value and how many bits say the rest. The last holds anything.
    #[inline(always)]
    fn tables(self) -> [Words; 2] {
        let (low, mut tables) = (self.low(), [[0; LANES]; 2]);
        tables[0][1..3].copy_from_slice(&[1 << low, 2 << low]);
        tables[1][..4].copy_from_slice(&[low, low, low + 1, self.bits]);
        tables
    }

    /// The header that makes a piece smallest, unless it is all zeros.
    #[inline(always)]
    fn choose<L: Lanes>(piece: &[Words], wanted: &Masks, may_have_classes: bool) -> Option<Choice> {
        // SAFETY: this is inlined into a kernel whose lanes are `L`.
        unsafe {
            let (mut magnitudes, mut signs, mut nonzero) = (L::splat(0), L::splat(0), [0; VECTORS]);
            let mut counts = [0; 2];
            for ((words, mask), wanted) in piece.iter().zip(&mut nonzero).zip(wanted) {
                let x = L::load(words);
                (magnitudes, signs) = (magnitudes.or(x.xor(x.signs())), signs.or(x));
                *mask = L::bits(x.at_least(L::splat(1))).into();
                counts = [counts[0] + wanted.count_ones(), counts[1] + u32::count_ones(*mask)];
            }
            if counts[1] == 0 {
                return None;
            }
            let signed = L::bits(signs.at_least(L::splat(1 << 31))) != 0;
            let largest = magnitudes.words().iter().fold(0, |all, word| all | word);
            let bits = 32 - largest.leading_zeros() + u32::from(signed);
            let plain = Self { bits, signed, sparse: false, classes: false };

            let (low, mut above) = (plain.low(), [0; 2]);
            for words in if may_have_classes { piece } else { &[] } {
                let x = zigzag(L::load(words), signed);
                above[0] += L::bits(x.at_least(L::splat(2 << low))).count_ones();
                above[1] += L::bits(x.at_least(L::splat(4 << low))).count_ones();
            }
            let longer = if may_have_classes { above[0] + above[1] * (bits - low - 1) } else { u32::MAX / 2 };
            let with_classes = |count: u32| count * (2 + low) + longer;
            let size = |count: u32| with_classes(count).min(count * bits);
            let (dense_bits, sparse_bits) = (size(counts[0]), (LANES * piece.len()) as u32 + size(counts[1]));
            let sparse = sparse_bits < dense_bits;
            let count = counts[usize::from(sparse)];
            let header = Self { sparse, classes: with_classes(count) < count * bits, ..plain };
            Some(Choice { header, nonzero, size_bits: dense_bits.min(sparse_bits) })
        }
    }
}

/// A frame's words so far, and the bits that each lane holds beyond them.
struct Stack<'a, L> {
    words: &'a mut [u32],
    len: usize,
    held: L,
    held_bits: L,
    classes: bool,
}

/// SAFETY, of every block here: it is inlined into a kernel whose lanes are `L`.
impl<L: Lanes> Stack<'_, L> {
    /// Pushes the low `bits` of each lane, at most 32. The higher ones must be zero.
    #[inline(always)]
    fn push(&mut self, values: L, bits: L) {
        unsafe {
            let (word, total) = (self.held.or(values.shl(self.held_bits)), self.held_bits.add(bits));
            let full = total.at_least(L::splat(32));
            word.compress(
                full,
                self.words[self.len..].first_chunk_mut().expect("the room is for the worst case"),
            );
            self.len += L::bits(full).count_ones() as usize;
            self.held = L::select(full, values.shr(L::splat(32).sub(self.held_bits)), word);
            self.held_bits = total.and(L::splat(31));
        }
    }

    /// Undoes that. Popping more than there is gives nonsense, and is safe.
    #[inline(always)]
    fn pop(&mut self, bits: L) -> L {
        unsafe {
            let left = self.held_bits.sub(bits);
            let (lacking, left) = (left.at_least(L::splat(32)), left.and(L::splat(31)));
            self.len = self.len.saturating_sub(L::bits(lacking).count_ones() as usize);
            let words =
                L::expand(self.words[self.len..].first_chunk().expect("the trailer follows"), lacking);
            let (word, high) =
                (L::select(lacking, words, self.held), L::select(lacking, self.held, L::splat(0)));
            let low = word.shr(left);
            (self.held, self.held_bits) = (word.xor(low.shl(left)), left);
            low.or(high.shl(L::splat(32).sub(left)))
        }
    }

    /// Pushes one number. It goes to the last lane, which narrow rows leave alone.
    #[inline(always)]
    fn push_one(&mut self, value: u32, bits: usize) {
        unsafe {
            let (last, zero) = (L::mask(1 << (LANES - 1)), L::splat(0));
            self.push(L::select(last, L::splat(value), zero), L::select(last, L::splat(bits as u32), zero));
        }
    }

    #[inline(always)]
    fn pop_one(&mut self, bits: usize) -> u32 {
        unsafe {
            self.pop(L::select(L::mask(1 << (LANES - 1)), L::splat(bits as u32), L::splat(0))).words()
                [LANES - 1]
        }
    }

    /// Pushes a piece: its values, their classes, its mask and its header.
    #[inline(always)]
    fn push_piece(&mut self, piece: &[Words], wanted: &Masks) {
        self.push_chosen(piece, wanted, Header::choose::<L>(piece, wanted, self.classes));
    }

    #[inline(always)]
    fn push_chosen(&mut self, piece: &[Words], wanted: &Masks, choice: Option<Choice>) {
        let Some(Choice { header, nonzero, .. }) = choice else {
            return self.push_one(Header::EMPTY, HEADER_BITS);
        };
        let masks = if header.sparse { &nonzero } else { wanted };
        unsafe {
            if header.classes {
                self.push_with_classes(piece, masks, header);
            } else {
                for (words, &mask) in piece.iter().zip(masks) {
                    let bits = L::select(L::mask(mask as u16), L::splat(header.bits), L::splat(0));
                    self.push(zigzag(L::load(words), header.signed), bits);
                }
            }
            if header.sparse {
                self.push(L::load(&nonzero), mask_bits(piece.len()));
            }
        }
        self.push_one(header.code(), HEADER_BITS);
    }

    #[inline(always)]
    fn push_with_classes(&mut self, piece: &[Words], masks: &Masks, header: Header) {
        unsafe {
            let (zero, one, two) = (L::splat(0), L::splat(1), L::splat(2));
            let ([least, lengths], low) = (header.tables(), header.low());
            let (least, lengths) = (L::load(&least), L::load(&lengths));
            let (mut classes, mut class_bits) = (zero, zero);
            for (words, &mask) in piece.iter().zip(masks) {
                let (x, there) = (zigzag(L::load(words), header.signed), L::mask(mask as u16));
                let class = L::select(x.at_least(L::splat(1 << low)), one, zero);
                let class = L::select(x.at_least(L::splat(2 << low)), two, class);
                let class = L::select(x.at_least(L::splat(4 << low)), L::splat(3), class);
                self.push(x.sub(class.look_up(least)), L::select(there, class.look_up(lengths), zero));
                classes = L::select(there, classes.shl(two).or(class), classes);
                class_bits = L::select(there, class_bits.add(two), class_bits);
            }
            self.push(classes, class_bits);
        }
    }

    /// Pops a piece, and adds it to `sums`.
    #[inline(always)]
    fn pop_piece(&mut self, sums: &mut [Words], wanted: &Masks) {
        let code = self.pop_one(HEADER_BITS);
        self.pop_values(code, sums, wanted);
    }

    /// The same, once its header's `code` has been popped.
    #[inline(always)]
    fn pop_values(&mut self, code: u32, sums: &mut [Words], wanted: &Masks) {
        if code == Header::EMPTY {
            return;
        }
        unsafe {
            let header = Header::from_code(code);
            let masks = if header.sparse { self.pop(mask_bits(sums.len())).words() } else { *wanted };
            if header.classes {
                return self.pop_with_classes(sums, &masks, header);
            }
            for (sums, &mask) in sums.iter_mut().zip(&masks).rev() {
                let x = self.pop(L::select(L::mask(mask as u16), L::splat(header.bits), L::splat(0)));
                *sums = L::load(sums).add(unzigzag(x, header.signed)).words();
            }
        }
    }

    #[inline(always)]
    fn pop_with_classes(&mut self, sums: &mut [Words], masks: &Masks, header: Header) {
        unsafe {
            let (zero, two, mut class_bits) = (L::splat(0), L::splat(2), L::splat(0));
            for &mask in &masks[..sums.len()] {
                class_bits = L::select(L::mask(mask as u16), class_bits.add(two), class_bits);
            }
            let (mut classes, [least, lengths]) = (self.pop(class_bits), header.tables());
            let (least, lengths) = (L::load(&least), L::load(&lengths));
            for (sums, &mask) in sums.iter_mut().zip(masks).rev() {
                let there = L::mask(mask as u16);
                let class = L::select(there, classes.and(L::splat(3)), zero);
                classes = L::select(there, classes.shr(two), classes);
                let x = self.pop(L::select(there, class.look_up(lengths), zero)).add(class.look_up(least));
                *sums = L::load(sums).add(unzigzag(x, header.signed)).words();
            }
        }
    }
}

/// If `signed`, 0, -1, 1, -2 and so on become 0, 1, 2, 3.
#[inline(always)]
unsafe fn zigzag<L: Lanes>(x: L, signed: bool) -> L {
    unsafe { x.shl(L::splat(signed.into())).xor(x.signs()) }
}

#[inline(always)]
unsafe fn unzigzag<L: Lanes>(x: L, signed: bool) -> L {
    unsafe { x.shr(L::splat(signed.into())).xor(L::splat(0).sub(x.and(L::splat(signed.into())))) }
}

/// A piece's mask takes sixteen bits in one lane for each of its `vectors`.
#[inline(always)]
unsafe fn mask_bits<L: Lanes>(vectors: usize) -> L {
    unsafe { L::select(L::mask(((1u32 << vectors) - 1) as u16), L::splat(LANES as u32), L::splat(0)) }
}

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
    let present = |vector: usize| (1 << (columns as u32).saturating_sub((LANES * vector) as u32).min(16)) - 1;
    std::array::from_fn(|vector| u32::from(halves[vector]) & present(vector))
}

/// A frame between rows.
struct Frame<'a> {
    words: &'a mut [u32],
    len: usize,
    held: Words,
    held_bits: Words,
    /// Whether the pieces that are pushed may have classes.
    classes: bool,
}

/// What to do to a frame. A note is a small number that goes on top of the piece.
enum Change<'a> {
    Push { words: &'a [u32], note: Option<u32> },
    Pop { sums: &'a mut [u32], note: Option<&'a mut u32> },
}

struct Apply<'a, 'f> {
    frame: &'a mut Frame<'f>,
    change: Change<'a>,
    piece: Piece<'a>,
}

/// What both ends know of a row's `index`th piece.
#[derive(Default)]
struct Piece<'a> {
    index: usize,
    /// The whole row's.
    wanted: Wanted<'a>,
    reference: Reference<'a>,
}

impl<'a> Piece<'a> {
    #[inline(always)]
    fn of(index: usize, wanted: Wanted<'a>, reference: &'a mut Reference) -> Self {
        Self { index, wanted, reference: reference.as_mut().and_then(|row| row.chunks_mut(PIECE).nth(index)) }
    }
}

impl Kernel for Apply<'_, '_> {
    #[inline(always)]
    fn run<V: Vector>(self) {
        let Self { frame, change, piece: Piece { index, wanted, reference } } = self;
        let reference = reference.map(|bytes| bytes.as_chunks_mut().0);
        // SAFETY: these are the kernel's own lanes.
        let (held, held_bits) = unsafe { (V::Lanes::load(&frame.held), V::Lanes::load(&frame.held_bits)) };
        let mut stack = Stack { words: frame.words, len: frame.len, held, held_bits, classes: frame.classes };
        match change {
            Change::Push { words, note } => {
                let (masks, mut padded) = (masks_of(wanted, index, words.len()), None);
                let vectors = match words.as_chunks() {
                    (whole, []) => whole,
                    _ => pad(&mut padded, words),
                };
                match reference {
                    Some(reference) => stack.push_against(vectors, &masks, reference),
                    None => stack.push_piece(vectors, &masks),
                }
                if let Some(note) = note {
                    stack.push_one(note, NOTE_BITS);
                }
            }
            Change::Pop { sums, note } => {
                if let Some(note) = note {
                    *note = stack.pop_one(NOTE_BITS);
                }
                let (masks, mut padded) = (masks_of(wanted, index, sums.len()), None);
                let is_whole = sums.len().is_multiple_of(LANES);
                let vectors = if is_whole { sums.as_chunks_mut().0 } else { pad(&mut padded, sums) };
                match reference {
                    Some(reference) => stack.pop_against(vectors, &masks, reference),
                    None => stack.pop_piece(vectors, &masks),
                }
                if let Some(padded) = &padded {
                    sums.copy_from_slice(&padded.as_flattened()[..sums.len()]);
                }
            }
        }
        // SAFETY: likewise.
        (frame.len, frame.held, frame.held_bits) =
            unsafe { (stack.len, stack.held.words(), stack.held_bits.words()) };
    }
}

/// A copy of `piece`, filled up to whole vectors with zeros.
#[inline(always)]
fn pad<'a>(room: &'a mut Option<[Words; VECTORS]>, piece: &[u32]) -> &'a mut [Words] {
    let room = room.insert([[0; LANES]; VECTORS]);
    room.as_flattened_mut()[..piece.len()].copy_from_slice(piece);
    &mut room[..piece.len().div_ceil(LANES)]
}

/// Turns a piece of floats into small integers and back: each is its distance below the piece's top exponent.
#[derive(Clone, Copy)]
struct Floats {
    exponent: u32,
    /// Whether the zero that becomes the integer 0 is the negative one, which ReLU leaves.
    negative_zero: bool,
}

impl Floats {
    #[inline(always)]
    fn of(piece: &[f32]) -> Self {
        let words = piece.iter().map(|x| x.to_bits().rotate_left(1));
        let lean: i32 = words.clone().map(|word| i32::from(word == 1) - i32::from(word == 0)).sum();
        Self { exponent: words.fold(0, u32::max) >> 24, negative_zero: lean > 0 }
    }

    #[inline(always)]
    fn top(self) -> u32 {
        self.exponent << 24 | 0xff_ffff
    }

    /// Lets zero's distance and the distance of zero change places.
    #[inline(always)]
    fn swap(self, distance: u32) -> u32 {
        let zero = self.top() - u32::from(self.negative_zero);
        if distance == zero || distance == 0 { distance ^ zero } else { distance }
    }
}

/// Writes a frame.
pub struct Packer<'a>(Frame<'a>, Isa);

impl<'a> Packer<'a> {
    /// Begins at the start of `room`, which [`room_for`] has sized.
    pub fn new(room: &'a mut [u32]) -> Self {
        Self(
            Frame { words: room, len: 0, held: [0; LANES], held_bits: [0; LANES], classes: true },
            Isa::chosen(),
        )
    }

    /// Allows classes or not. They save half a bit a value, and take a third to a half of each end's time.
    pub fn with_classes(mut self, classes: bool) -> Self {
        self.0.classes = classes;
        self
    }

    #[inline(always)]
    fn push(&mut self, words: &[u32], note: Option<u32>, piece: Piece) {
        self.1.run(Apply { frame: &mut self.0, change: Change::Push { words, note }, piece });
    }

    /// Appends a row of integers.
    pub fn put(&mut self, row: &[i32], wanted: Wanted, mut reference: Reference) {
        for (index, piece) in row.chunks(PIECE).enumerate() {
            self.push(bytemuck::cast_slice(piece), None, Piece::of(index, wanted, &mut reference));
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
                self.push(&words[..piece.len()], None, Piece { index, wanted, reference: None });
            }
        }
    }

    /// Appends a row of floats. Any other words arrive whole too.
    pub fn put_floats(&mut self, row: &[f32]) {
        for piece in row.chunks(PIECE) {
            let (words, mut note) = (&mut [0; PIECE][..piece.len()], 0);
            vectorized! {
                let floats = Floats::of(piece);
                for (word, x) in words.iter_mut().zip(piece) {
                    *word = floats.swap(floats.top() - x.to_bits().rotate_left(1));
                }
                note = floats.exponent << 1 | u32::from(floats.negative_zero);
            }
            self.push(words, Some(note), Piece::default());
        }
    }

    /// Ends the frame, and returns its words.
    pub fn finish(self, checksum: i64) -> &'a [u32] {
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
        Some((
            Self(Frame { words, len, held, held_bits, classes: true }, Isa::chosen()),
            bytemuck::cast(checksum),
        ))
    }

    #[inline(always)]
    fn pop(&mut self, sums: &mut [u32], note: Option<&mut u32>, piece: Piece) {
        self.1.run(Apply { frame: &mut self.0, change: Change::Pop { sums, note }, piece });
    }

    /// Adds a row from [`Packer::put`] to a sum that will not overflow.
    pub fn add_to(&mut self, sum: &mut [i32], wanted: Wanted, mut reference: Reference) {
        for (index, piece) in sum.chunks_mut(PIECE).enumerate().rev() {
            self.pop(bytemuck::cast_slice_mut(piece), None, Piece::of(index, wanted, &mut reference));
        }
    }

    /// Adds a row to a wide sum. It is from [`Packer::put_wide`] if it `is_wide`, and else from [`Packer::put`].
    pub fn add_to_wide(&mut self, sum: &mut [i64], is_wide: bool, wanted: Wanted, reference: Reference) {
        let mut reference = reference.filter(|_| !is_wide);
        for (index, piece) in sum.chunks_mut(PIECE).enumerate().rev() {
            for &shift in &[32, 0][usize::from(!is_wide)..] {
                let words = &mut [0; PIECE][..piece.len()];
                self.pop(words, None, Piece::of(index, wanted, &mut reference));
                vectorized! {
                    for (sum, &word) in piece.iter_mut().zip(&*words) {
                        *sum = sum.wrapping_add(i64::from(word as i32) << shift);
                    }
                }
            }
        }
    }

    /// Reads a row from [`Packer::put_floats`].
    pub fn take_floats(&mut self, row: &mut [f32]) {
        for piece in row.chunks_mut(PIECE).rev() {
            let (words, mut note) = (&mut [0; PIECE][..piece.len()], 0);
            self.pop(words, Some(&mut note), Piece::default());
            vectorized! {
                let floats = Floats { exponent: note >> 1, negative_zero: note & 1 == 1 };
                for (x, &word) in piece.iter_mut().zip(&*words) {
                    *x = f32::from_bits(floats.top().wrapping_sub(floats.swap(word)).rotate_right(1));
                }
            }
        }
    }

    /// Whether all of the frame has been read.
    pub fn is_empty(&self) -> bool {
        self.0.len == 0 && self.0.held_bits == [0; LANES]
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
                    packer.0.classes = at % 5 > 0;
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
        let (reference, layers) = (&mut vec![0; row.len()], layers(&row, None, 3));
        let mut bits = |row: &Vec<i32>| {
            32 * packed(Isa::chosen(), room_for(1, 2560), |packer| packer.put(row, None, Some(reference)))
                .len()
        };
        let (first, second) = (bits(&layers[0]), bits(&layers[1]));
        assert!(second + 3 * row.len() / 2 < first, "{second} bits after {first}");
    }

    #[test]
    fn floats_keep_every_bit_and_relus_zeros_take_one_each() {
        let odd = [0.0, -0.0, f32::NAN, f32::NEG_INFINITY, 1e-44, f32::from_bits(u32::MAX), 2f32.next_down()];
        let noise = Vec::from_iter((0..600).map(|at| f32::from_bits(Stream::new(0).bits(at))));
        let after_relu =
            Vec::from_iter(test_numbers(1, 2560).iter().map(|&x| if x > 0.0 { x } else { -0.0 }));
        for isa in Isa::all() {
            for row in [&odd[..], &odd[..2], &odd[6..], &noise, &after_relu] {
                let mut frame = packed(isa, room_for(1, row.len()), |packer| packer.put_floats(row));
                assert!(row.len() < 2560 || 32 * frame.len() < 16 * row.len());
                let mut found = vec![1.0; row.len()];
                unpacker(isa, &mut frame).take_floats(&mut found);
                assert_eq!(bytemuck::cast_slice::<_, u32>(&found), bytemuck::cast_slice::<_, u32>(row));
            }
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
                unpacker.take_floats(&mut vec![0.0; width]);
            }
        }
        assert!(Unpacker::new(&mut [0; 17]).is_none());
    }
}
