//! The code of one piece, which is [plain](super::plain) or in [Rice's code](super::rice), whichever is shorter.
//!
//! In Rice's code the values may be differences from a [prediction](super::prediction). From the bottom of the stack,
//! such a piece is its values, its [columns](super::columns), its gains, its [`Note`] and its header.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::columns::{Columns, Hints, Way};
use super::learning::{ColumnLevels, Learning, Lessons, Step};
use super::plain::Plain;
use super::prediction::{Gains, Predictor};
use super::reference::{BYTES_AHEAD, Remembered, fetch_beside};
use super::rice::{GROUP, Layout, Level, Rice};
use super::stack::Stack;
use super::{HEADER_BITS, Masks, Reference, Table, VECTORS};
use crate::lanes::{LANES, Lanes, Words};

/// What the eight bits on top of a piece say. Those below [`Self::RICE`] are a plain piece's.
pub(super) struct Header;

impl Header {
    /// A piece in Rice's code has this plus its level.
    const RICE: u32 = 1 << 7;
    /// A piece of zeros.
    pub const EMPTY: u32 = Self::RICE + Level::COUNT;
    /// Something that the frame has learned.
    pub const LESSON: u32 = Self::EMPTY + 1;
    /// The end of a frame whose rows were delta-coded with a reference or without. Its lessons lie beneath.
    pub const LEARNED: u32 = Self::LESSON + 1;

    #[inline(always)]
    fn level(header: u32) -> Option<Level> {
        header.checked_sub(Self::RICE).filter(|&level| level < Level::COUNT).map(Level)
    }
}

/// What else there is to say of a piece in Rice's code.
#[derive(Clone, Copy)]
struct Note {
    way: Way,
    /// Whether signs are folded in: 0, -1, 1, -2 and so on become 0, 1, 2, 3.
    signed: bool,
    has_gains: bool,
    /// Whether it came after the frame had learned its columns' levels and its usual columns.
    is_surveyed: bool,
}

impl Note {
    const BITS: usize = Way::BITS as usize + 3;

    #[inline(always)]
    fn code(self) -> u32 {
        let flags =
            u32::from(self.signed) | u32::from(self.has_gains) << 1 | u32::from(self.is_surveyed) << 2;
        flags << Way::BITS | self.way as u32
    }

    #[inline(always)]
    fn from_code(code: u32) -> Self {
        let flag = |bit: u32| code >> (Way::BITS + bit) & 1 == 1;
        Self { way: Way::from_code(code), signed: flag(0), has_gains: flag(1), is_surveyed: flag(2) }
    }

    #[inline(always)]
    fn unfold<L: Lanes>(self, value: L) -> L {
        unsafe {
            let sign = L::splat(self.signed.into());
            value.shr(sign).xor(L::splat(0).sub(value.and(sign)))
        }
    }
}

/// What a frame needs for the piece in hand.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Scratch {
    pub values: Values,
    /// For the sender, how many of each value's bits are low. For the reader, its other bits.
    pub bits: Table,
    /// All ones in the lanes of `values` that have one.
    pub there: Table,
    /// Both of these are floats.
    pub reference: Table,
    pub differences: Table,
    /// What the reader has made of them.
    piece: Table,
    /// Whether pieces that are not predicted stay plain.
    pub is_without_rice: bool,
}

/// A piece's values as they travel, with room for zeros that fill up their last group.
pub(super) type Values = [Words; VECTORS + GROUP];

/// A vector of them, from the `first` on.
#[inline(always)]
pub(super) fn vector_from(values: &mut Values, first: usize) -> &mut Words {
    values.as_flattened_mut()[first..].first_chunk_mut().expect("a piece has no more")
}

/// How far a piece's values reach.
#[derive(Clone, Copy)]
pub(super) struct Extent {
    /// The greatest magnitude, less one if it is negative.
    pub peak: u32,
    pub signed: bool,
}

impl Extent {
    /// The bits that hold any of the values.
    #[inline(always)]
    pub fn value_bits(self) -> u32 {
        32 - self.peak.leading_zeros() + u32::from(self.signed)
    }

    #[inline(always)]
    fn of<L: Lanes>(piece: &[Words]) -> Self {
        let mut reach = Reach::<L>::new();
        piece.iter().for_each(
            #[inline(always)]
            |words| _ = reach.read(words),
        );
        reach.extent()
    }
}

/// The least and the greatest value so far in each lane.
struct Reach<L>([L; 2]);

impl<L: Lanes> Reach<L> {
    #[inline(always)]
    fn new() -> Self {
        Self([unsafe { L::splat(0) }; 2])
    }

    #[inline(always)]
    fn read(&mut self, words: &Words) -> L {
        unsafe {
            let ([least, most], values) = (self.0, L::load(words));
            self.0 = [least.lesser_signed(values).opaque(), most.greater_signed(values).opaque()];
            values
        }
    }

    #[inline(always)]
    fn extent(self) -> Extent {
        let [least, most] = self.0;
        unsafe {
            Extent {
                peak: most.greater(least.xor(least.signs())).greatest(),
                signed: L::count(least.negative()) != 0,
            }
        }
    }
}

/// What the sender's first look at a piece shows.
pub(super) struct Seen {
    pub nonzero: Masks,
    /// How many columns those are, and how many are wanted.
    pub values: u32,
    pub wanted: u32,
    pub extent: Extent,
}

impl Seen {
    #[inline(always)]
    fn of<L: Lanes>(piece: &[Words], wanted: &Masks) -> Self {
        let (mut pairs, mut values, mut reach) = ([0u32; VECTORS / 2], 0, Reach::<L>::new());
        for (words, pair) in piece.chunks(2).zip(&mut pairs) {
            let (first, second) = (reach.read(&words[0]), reach.read(words.get(1).unwrap_or(&[0; LANES])));
            *pair = unsafe { !L::bits_of_pair([first.zeros(), second.zeros()]) };
            values += pair.count_ones();
        }
        Self { nonzero: bytemuck::cast(pairs), values, wanted: count(wanted), extent: reach.extent() }
    }
}

#[inline(always)]
pub(super) fn total<L: Lanes>(lanes: L) -> u32 {
    unsafe { lanes.words() }.iter().fold(0, |all, &x| all.wrapping_add(x))
}

#[inline(always)]
pub(super) fn count(masks: &Masks) -> u32 {
    let [low, high] = bytemuck::cast::<_, [u128; 2]>(*masks);
    low.count_ones() + high.count_ones()
}

/// What a piece is predicted from.
pub(super) struct Against<'a> {
    pub reference: Reference<'a>,
    pub learning: &'a mut Learning,
    /// Its place in its row.
    pub index: usize,
}

/// A prediction must leave less than this share of a signed piece's square to repay its gains.
const MOST_LEFT_IF_SIGNED: f32 = 0.87;

/// A difference has a sign even if the values have none, so it must then be under half their size.
const MOST_LEFT: f32 = 0.25;

/// What a piece's values are to be.
struct Coding {
    /// If it has these, they are differences from their prediction.
    gains: Option<Gains>,
    signed: bool,
    /// About what a zero would take among them.
    zero_bits: u32,
}

impl Coding {
    #[inline(always)]
    fn as_they_are(extent: Extent) -> Self {
        Self { gains: None, signed: extent.signed, zero_bits: extent.value_bits().saturating_sub(2).max(1) }
    }

    #[inline(always)]
    fn differences(gains: Gains, mean_square: f32) -> Self {
        // That is two more than the bits of its root.
        Self { gains: Some(gains), signed: true, zero_bits: (mean_square.max(1.0).to_bits() >> 24) - 61 }
    }
}

/// A piece that is ready to be pushed in Rice's code.
struct Draft<'a> {
    note: Note,
    columns: &'a Columns,
    gains: Gains,
    gain_bits: u32,
    /// The mean magnitude of the values, evened out by their columns' levels.
    mean: f32,
    level: Level,
    layout: Layout<'a>,
    rice: Rice,
    /// What it takes besides its header.
    size_bits: u32,
}

impl<'a> Draft<'a> {
    /// Leaves the values in the scratch, and if there are `lessons`, their floats too.
    #[inline(always)]
    fn of<L: Lanes>(
        scratch: &mut Scratch,
        piece: &[Words],
        coding: Coding,
        columns: &'a Columns,
        lessons: Option<&'a Lessons>,
        gain_bits: u32,
    ) -> Self {
        let Coding { gains, signed, .. } = coding;
        let levels = lessons.and_then(|it| it.levels.as_ref());
        let is_surveyed = lessons.is_some_and(|it| it.levels.is_some() || it.usual.is_some());
        let note = Note { way: columns.way, signed, has_gains: gains.is_some(), is_surveyed };
        let (gains, levels) = (gains.unwrap_or_default(), levels.unwrap_or(&ColumnLevels::NONE));
        let layout =
            Layout::new((&columns.there, columns.count), piece.len(), lessons.map(|_| &levels.above));
        let Scratch { values, there, reference, differences, .. } = scratch;
        layout.mark::<L>(there);
        let (predictor, mut sums) = (Predictor::<L>::new(gains), [unsafe { L::splat(0) }; 2]);
        layout.put(
            values,
            piece.len(),
            #[inline(always)]
            |at| unsafe {
                let mut value = L::load(&piece[at]);
                if let Some(Lessons { direction, .. }) = lessons {
                    let predicted =
                        predictor.predict(L::load(&reference[at]), L::load(&direction.entries[at]));
                    value = value.sub(predicted).and(L::load(&there[at]));
                    differences[at] = value.to_floats().words();
                }
                let magnitude = value.to_floats().and(L::splat(i32::MAX as u32));
                sums = [sums[1], sums[0].add_product(magnitude, L::load(&levels.weights[at]))];
                value.shl(L::splat(signed.into())).xor(value.signs())
            },
        );
        let mean = unsafe { sums[0].add_floats(sums[1]).float_total() } * (1.0 / columns.count.max(1) as f32);
        let level = Level::of(if signed { 2.0 * mean } else { mean });
        let rice = Rice::of::<L>(scratch, &layout, level);
        let gain_bits = u32::from(note.has_gains) * gain_bits;
        let size_bits = Note::BITS as u32 + gain_bits + columns.size_bits + rice.size_bits;
        Self { note, columns, gains, gain_bits, mean, level, layout, rice, size_bits }
    }
}

impl<L: Lanes> Stack<'_, L> {
    /// Pushes a piece, unless it would take over `most_bits` or its unary parts might lack their window.
    #[inline(always)]
    fn push_draft(&mut self, scratch: &Scratch, draft: &Draft, vectors: usize, most_bits: u32) -> bool {
        let has_window = self.len >= LANES || draft.rice.low_bits as usize >= 2 * 32 * LANES;
        if !has_window || draft.size_bits > most_bits {
            return false;
        }
        self.push_rice(scratch, &draft.rice, &draft.layout, draft.level);
        self.push_columns(draft.columns, vectors);
        if draft.note.has_gains {
            self.push_one(draft.gains.0, draft.gain_bits as usize);
        }
        self.push_one(
            draft.note.code() | (Header::RICE + draft.level.0) << Note::BITS,
            Note::BITS + HEADER_BITS,
        );
        true
    }

    /// Pushes a piece that nothing predicts.
    #[inline(always)]
    pub fn push_alone(&mut self, scratch: &mut Scratch, piece: &[Words], wanted: &Masks) {
        let (seen, vectors) = (Seen::of::<L>(piece, wanted), piece.len());
        let (plain, plain_bits) = Plain::of(&seen, vectors);
        if !scratch.is_without_rice && seen.values > 0 {
            let (coding, hints) =
                (Coding::as_they_are(seen.extent), Hints { wanted, before: None, usual: None, vectors });
            let columns = Columns::choose::<L>(&hints, &seen, coding.zero_bits);
            let draft = Draft::of::<L>(scratch, piece, coding, &columns, None, 0);
            if self.push_draft(scratch, &draft, vectors, plain_bits) {
                return;
            }
        }
        self.push_plain(scratch, piece, plain, (wanted, &seen));
    }

    /// Pushes a piece of a `width` against its reference, which it then replaces.
    #[inline(always)]
    pub fn push_against(
        &mut self,
        scratch: &mut Scratch,
        piece: &[Words],
        wanted: &Masks,
        against: Against,
        width: usize,
    ) {
        let (Against { reference: kept, learning, index }, vectors) = (against, piece.len());
        fetch_beside(&kept, BYTES_AHEAD);
        let (seen, reference, has_reference) =
            (Seen::of::<L>(piece, wanted), Remembered::new(&kept, vectors), kept.is_some());
        if seen.values == 0 {
            Remembered::replace::<L>(kept, piece, seen.extent);
            return self.push_one(Header::EMPTY, HEADER_BITS);
        }
        for (at, floats) in scratch.reference.iter_mut().enumerate().take(vectors) {
            *floats = unsafe { reference.entries::<L>(at).to_floats().words() };
        }
        let mark_bits = learning.mark_bits();
        let allowed_bits = learning.spare_bits.saturating_add(width as u32 * seen.extent.value_bits());
        let lessons = learning.of(index, vectors);
        let (gains, [square, left]) = Gains::fit::<L>(piece, &scratch.reference, &lessons.direction);
        let is_first = lessons.direction.awaits_a_row();
        let coding = if left < square * if seen.extent.signed { MOST_LEFT_IF_SIGNED } else { MOST_LEFT } {
            Coding::differences(gains, left / seen.values as f32)
        } else {
            Coding { gains: is_first.then(Gains::default), ..Coding::as_they_are(seen.extent) }
        };
        let hints = Hints {
            wanted,
            before: has_reference.then_some(&reference),
            usual: lessons.usual.as_ref(),
            vectors,
        };
        let columns = Columns::choose::<L>(&hints, &seen, coding.zero_bits);
        Remembered::replace::<L>(kept, piece, seen.extent);

        let draft =
            Draft::of::<L>(scratch, piece, coding, &columns, Some(lessons), Gains::bits(has_reference));
        let (plain, mut size_bits) = Plain::of(&seen, vectors);
        let most_bits = if is_first { allowed_bits } else { size_bits };
        if self.push_draft(scratch, &draft, vectors, most_bits.saturating_sub(mark_bits)) {
            size_bits = draft.size_bits + mark_bits;
            let Draft { note, gains, mean, level, .. } = draft;
            if note.has_gains {
                lessons.direction.learn::<L>(&scratch.differences[..vectors], gains, level);
            }
            lessons.survey::<L>(&scratch.differences, &columns, mean);
            learning.is_marked = learning.may_learn;
        } else {
            self.push_plain(scratch, piece, plain, (wanted, &seen));
        }
        learning.spare_bits = allowed_bits.saturating_sub(size_bits);
        learning.advance(index, vectors, seen.extent.value_bits());
    }

    /// Pops a piece from [`Self::push_alone`], and adds it to `sums`.
    #[inline(always)]
    pub fn pop_alone(&mut self, scratch: &mut Scratch, sums: &mut [Words], wanted: &Masks) {
        let (header, vectors) = (self.pop_one(HEADER_BITS), sums.len());
        let Some(level) = Header::level(header) else { return self.pop_plain(scratch, header, sums, wanted) };
        let note = Note::from_code(self.pop_one(Note::BITS));
        let there = self.pop_columns(note.way, &Hints { wanted, before: None, usual: None, vectors });
        let layout = Layout::new((&there, count(&there)), vectors, None);
        self.pop_rice(scratch, &layout, level);
        layout.take(
            &mut scratch.values,
            vectors,
            #[inline(always)]
            |at, values| sums[at] = unsafe { L::load(&sums[at]).add(note.unfold(values)).words() },
        );
    }

    /// Pops a piece, adds it to `sums`, and makes it the reference.
    #[inline(always)]
    pub fn pop_against(
        &mut self,
        scratch: &mut Scratch,
        sums: &mut [Words],
        wanted: &Masks,
        against: Against,
    ) {
        let (Against { reference: kept, learning, index }, vectors) = (against, sums.len());
        fetch_beside(&kept, -BYTES_AHEAD);
        let header = self.pop_one(HEADER_BITS);
        if let Some(level) = Header::level(header) {
            self.pop_differences(scratch, level, wanted, (&kept, learning.of(index, vectors)), vectors);
        } else {
            let mut piece = Table::default();
            self.pop_plain(scratch, header, &mut piece[..vectors], wanted);
            scratch.piece = piece;
        }
        let piece = &scratch.piece[..vectors];
        for (sums, words) in sums.iter_mut().zip(piece) {
            *sums = unsafe { L::load(sums).add(L::load(words)).words() };
        }
        if kept.is_some() {
            Remembered::replace::<L>(kept, piece, Extent::of::<L>(piece));
        }
    }

    /// Pops the rest of a piece in Rice's code, and leaves it in the scratch with its prediction added.
    #[inline(always)]
    fn pop_differences(
        &mut self,
        scratch: &mut Scratch,
        level: Level,
        wanted: &Masks,
        (kept, lessons): (&Reference, &mut Lessons),
        vectors: usize,
    ) {
        let (reference, Lessons { direction, levels, usual, .. }) = (Remembered::new(kept, vectors), lessons);
        let (note, mut gains, mut step) =
            (Note::from_code(self.pop_one(Note::BITS)), Gains::default(), Step::<L>::none());
        if note.has_gains {
            gains = Gains(self.pop_one(Gains::bits(kept.is_some()) as usize));
            step = direction.unlearn(gains, level);
        }
        let there = self.pop_columns(
            note.way,
            &Hints {
                wanted,
                before: Some(&reference),
                usual: usual.as_ref().filter(|_| note.is_surveyed),
                vectors,
            },
        );
        let above = Some(&levels.as_ref().filter(|_| note.is_surveyed).unwrap_or(&ColumnLevels::NONE).above);
        let (layout, predictor) =
            (Layout::new((&there, count(&there)), vectors, above), Predictor::<L>::new(gains));
        self.pop_rice(scratch, &layout, level);
        layout.take(
            &mut scratch.values,
            vectors,
            #[inline(always)]
            |at, values| unsafe {
                let difference = note.unfold::<L>(values);
                let before = L::load(&direction.entries[at]).sub(step.of(difference.to_floats()));
                let predicted = predictor.predict(reference.entries::<L>(at).to_floats(), before);
                scratch.piece[at] = predicted.add(difference).and(L::load(&scratch.there[at])).words();
                direction.entries[at] = before.words();
            },
        );
    }
}
