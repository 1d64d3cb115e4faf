//! The code of one piece, which is [plain](super::plain) or in [Rice's code](super::rice), whichever is shorter.
//!
//! In Rice's code the values may be differences from a [prediction](super::prediction). From the bottom of the stack,
//! such a piece is its values, its [columns](super::columns), its gains, its [`Note`] and its header.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::columns::Columns;
use super::learning::{ColumnLevels, Learning, Lessons, Steps, knob};
use super::plain::Plain;
use super::prediction::{Gains, TERMS, predict};
use super::reference::{BYTES_AHEAD, Remembered, fetch_beside};
use super::rice::{Level, Rice};
use super::stack::Stack;
use super::{HEADER_BITS, Masks, Reference, VECTORS};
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

    #[inline(always)]
    fn level(header: u32) -> Option<Level> {
        header.checked_sub(Self::RICE).filter(|&level| level < Level::COUNT).map(Level)
    }
}

/// What else there is to say of a piece in Rice's code.
#[derive(Clone, Copy)]
struct Note {
    columns: Columns,
    /// Whether signs are folded in: 0, -1, 1, -2 and so on become 0, 1, 2, 3.
    signed: bool,
    has_gains: bool,
    has_levels: bool,
}

impl Note {
    const BITS: usize = Columns::BITS as usize + 3;

    #[inline(always)]
    fn code(self) -> u32 {
        let flags = u32::from(self.signed) | u32::from(self.has_gains) << 1 | u32::from(self.has_levels) << 2;
        flags << Columns::BITS | self.columns as u32
    }

    #[inline(always)]
    fn from_code(code: u32) -> Self {
        let flag = |bit: u32| code >> (Columns::BITS + bit) & 1 == 1;
        Self { columns: Columns::from_code(code), signed: flag(0), has_gains: flag(1), has_levels: flag(2) }
    }
}

/// What a frame needs for the piece in hand.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Scratch {
    /// The values as they travel. Plain ones lie side by side, and are read and written a whole vector at a time.
    pub values: [Words; VECTORS + 1],
    /// How many of each value's bits are low.
    pub bits: [Words; VECTORS],
    /// Both of these are floats.
    pub reference: [Words; VECTORS],
    pub differences: [Words; VECTORS],
    /// Whether pieces that are not predicted stay plain.
    pub is_without_rice: bool,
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
        unsafe {
            let [mut least, mut most] = [L::splat(0); 2];
            for words in piece {
                (least, most) = (least.lesser_signed(L::load(words)), most.greater_signed(L::load(words)));
            }
            let signed = L::bits(least.at_least(L::splat(1 << 31))) != 0;
            Self { peak: most.greater(least.xor(least.signs())).greatest(), signed }
        }
    }
}

/// What the sender's first look at a piece shows.
pub(super) struct Seen {
    nonzero: Masks,
    /// How many columns those are.
    pub values: u32,
    pub extent: Extent,
}

impl Seen {
    #[inline(always)]
    fn of<L: Lanes>(piece: &[Words]) -> Self {
        let (mut nonzero, mut values) = ([0; VECTORS], 0);
        for (words, mask) in piece.iter().zip(&mut nonzero) {
            *mask = unsafe { L::bits(L::load(words).at_least(L::splat(1))) };
            values += mask.count_ones();
        }
        Self { nonzero, values, extent: Extent::of::<L>(piece) }
    }
}

#[inline(always)]
pub(super) fn total<L: Lanes>(lanes: L) -> u32 {
    unsafe { lanes.words() }.iter().fold(0, |all, &x| all.wrapping_add(x))
}

#[inline(always)]
pub(super) fn count(masks: &Masks) -> u32 {
    bytemuck::cast::<_, [u64; VECTORS / 4]>(*masks).iter().map(|x| x.count_ones()).sum()
}

/// What a piece is predicted from.
pub(super) struct Against<'a> {
    pub reference: Reference<'a>,
    pub learning: &'a mut Learning,
    /// Its place in its row.
    pub index: usize,
}

/// The way in which a piece is about to be put in Rice's code.
struct Draft<'a> {
    note: Note,
    /// The columns that the reference leads one to expect, and those that have values.
    expected: &'a Masks,
    there: Masks,
    gains: Gains,
    gain_bits: [u32; TERMS],
    /// The mean magnitude of the values, evened out by their columns' levels.
    mean: f32,
    level: Level,
    rice: Rice,
    /// What it takes besides its header.
    size_bits: u32,
}

impl<'a> Draft<'a> {
    /// Leaves the values in the scratch. They are differences if there are `lessons` and `gains`. Their mean square is
    /// about `square`.
    #[inline(always)]
    fn of<L: Lanes>(
        scratch: &mut Scratch,
        (piece, seen): (&[Words], &Seen),
        [wanted, expected]: [&'a Masks; 2],
        (lessons, gains): (Option<&Lessons>, Option<(Gains, [u32; TERMS])>),
        (signed, zero_bits): (bool, u32),
    ) -> Self {
        let (columns, there, columns_bits) =
            Columns::choose([wanted, expected, &seen.nonzero], piece.len(), zero_bits);
        let levels = lessons.and_then(|it| it.levels.as_ref());
        let note = Note { columns, signed, has_gains: gains.is_some(), has_levels: levels.is_some() };
        let ((gains, gain_bits), levels) = (gains.unwrap_or_default(), levels.unwrap_or(&ColumnLevels::NONE));
        let mean = unsafe {
            let (factors, mut sums) = (gains.in_lanes::<L>(), [L::splat(0); 2]);
            for (at, words) in piece.iter().enumerate().take(VECTORS) {
                let mut value = L::load(words);
                if let Some(lessons) = lessons {
                    let predicted = predict(L::load(&scratch.reference[at]), lessons, at, &factors);
                    value = L::select(L::mask(there[at]), value.sub(predicted), L::splat(0));
                    scratch.differences[at] = value.to_floats().words();
                }
                scratch.values[at] = value.shl(L::splat(signed.into())).xor(value.signs()).words();
                let magnitude = value.to_floats().and(L::splat(i32::MAX as u32));
                sums = [sums[1], sums[0].add_product(magnitude, L::load(&levels.weights[at]))];
            }
            sums[0].add_floats(sums[1]).float_total() / count(&there).max(1) as f32
        };
        let level = Level::of(if signed { knob(11) * mean - knob(12) } else { mean });
        let rice = Rice::of::<L>(scratch, &there, piece.len(), level, &levels.above);
        let size_bits = Note::BITS as u32 + gain_bits.iter().sum::<u32>() + columns_bits + rice.size_bits;
        Self { note, expected, there, gains, gain_bits, mean, level, rice, size_bits }
    }
}

/// About what a zero takes in Rice's code, among values of such an extent.
#[inline(always)]
fn zero_bits(extent: Extent) -> u32 {
    extent.value_bits().saturating_sub(2).max(1)
}

impl<L: Lanes> Stack<'_, L> {
    /// Pushes a piece, unless it would take over `most_bits` or the unary parts would lack their window.
    #[inline(always)]
    fn push_draft(&mut self, scratch: &Scratch, draft: &Draft, vectors: usize, most_bits: u32) -> bool {
        let has_window = self.len >= LANES || draft.rice.low_bits as usize >= 2 * 32 * LANES;
        if !has_window || draft.size_bits > most_bits {
            return false;
        }
        self.push_rice(scratch, &draft.rice, vectors);
        self.push_columns(draft.note.columns, [draft.expected, &draft.there], vectors);
        if draft.note.has_gains {
            self.push_gains(draft.gains, draft.gain_bits);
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
        let seen = Seen::of::<L>(piece);
        let (plain, plain_bits) = Plain::of(&seen, wanted, piece.len());
        if !scratch.is_without_rice && seen.values > 0 {
            let way = (seen.extent.signed, zero_bits(seen.extent));
            let draft = Draft::of::<L>(scratch, (piece, &seen), [wanted, wanted], (None, None), way);
            if self.push_draft(scratch, &draft, piece.len(), plain_bits) {
                return;
            }
        }
        self.push_plain(scratch, piece, plain, [wanted, &seen.nonzero]);
    }

    /// Pushes a piece of so many `columns` against its reference, which it then replaces.
    #[inline(always)]
    pub fn push_against(
        &mut self,
        scratch: &mut Scratch,
        piece: &[Words],
        wanted: &Masks,
        against: Against,
        columns: usize,
    ) {
        let (Against { reference: kept, learning, index }, vectors) = (against, piece.len());
        fetch_beside(&kept, BYTES_AHEAD);
        let (seen, reference, has_reference) =
            (Seen::of::<L>(piece), Remembered::new(&kept, vectors), kept.is_some());
        if seen.values == 0 {
            Remembered::replace::<L>(kept, piece, seen.extent);
            return self.push_one(Header::EMPTY, HEADER_BITS);
        }
        for (at, floats) in scratch.reference.iter_mut().enumerate().take(vectors) {
            *floats = unsafe { reference.entries::<L>(at).to_floats().words() };
        }
        let expected = if has_reference { reference.expected::<L>(wanted) } else { *wanted };
        let allowed_bits = learning.spare_bits.saturating_add(columns as u32 * seen.extent.value_bits());
        let (survey_rows, lessons) = (learning.survey_rows(), learning.of(index, vectors));
        let (gains, [square, left]) = Gains::fit::<L>(piece, scratch, lessons);
        Remembered::replace::<L>(kept, piece, seen.extent);

        // A difference has a sign even if the values have none, so it must then be under half their size.
        let pays = left < square * if seen.extent.signed { knob(13) } else { knob(14) };
        let gain_bits = Gains::bits(lessons.terms(has_reference));
        let (gains, way) = if pays {
            (
                Some((gains, gain_bits)),
                (true, ((left / seen.values as f32).max(1.0).to_bits() >> 24) - knob(15) as u32),
            )
        } else {
            (
                lessons.await_a_row().then_some((Gains::default(), gain_bits)),
                (seen.extent.signed, zero_bits(seen.extent)),
            )
        };
        let draft = Draft::of::<L>(scratch, (piece, &seen), [wanted, &expected], (Some(lessons), gains), way);
        let (plain, mut size_bits) = Plain::of(&seen, wanted, vectors);
        if self.push_draft(
            scratch,
            &draft,
            vectors,
            if lessons.await_a_row() { allowed_bits } else { size_bits },
        ) {
            if draft.note.has_gains {
                lessons.learn::<L>(scratch, vectors, draft.gains, draft.level);
            }
            lessons.survey::<L>(scratch, &draft.there, draft.mean, survey_rows);
            size_bits = draft.size_bits;
        } else {
            self.push_plain(scratch, piece, plain, [wanted, &seen.nonzero]);
        }
        learning.spare_bits = allowed_bits.saturating_sub(size_bits);
        learning.advance(index, vectors, seen.extent.value_bits());
    }

    /// Pops a piece from [`Self::push_alone`], and adds it to `sums`.
    #[inline(always)]
    pub fn pop_alone(&mut self, scratch: &mut Scratch, sums: &mut [Words], wanted: &Masks) {
        let header = self.pop_one(HEADER_BITS);
        let Some(level) = Header::level(header) else { return self.pop_plain(scratch, header, sums, wanted) };
        let note = Note::from_code(self.pop_one(Note::BITS));
        let there = self.pop_columns(note.columns, [wanted, wanted], sums.len());
        self.pop_high(scratch, &there, sums.len());
        for (at, sums) in sums.iter_mut().enumerate().take(VECTORS).rev() {
            unsafe {
                let low_bits = level.low_bits::<L>(&[0; LANES], L::mask(there[at]));
                *sums = L::load(sums).add(unfold(self.pop_low(&scratch.values[at], low_bits), note)).words();
            }
        }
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
        let (reference, lessons) = (Remembered::new(&kept, vectors), learning.of(index, vectors));
        let expected = if kept.is_some() { reference.expected::<L>(wanted) } else { *wanted };
        let header = self.pop_one(HEADER_BITS);
        if let Some(level) = Header::level(header) {
            let note = Note::from_code(self.pop_one(Note::BITS));
            let (mut gains, mut steps) = (Gains::default(), Steps::none());
            if note.has_gains {
                gains = self.pop_gains(Gains::bits(lessons.terms(kept.is_some())));
                steps = lessons.unlearn::<L>(gains, level);
            }
            let (there, factors) =
                (self.pop_columns(note.columns, [wanted, &expected], vectors), gains.in_lanes());
            self.pop_high(scratch, &there, vectors);
            for at in (0..vectors.min(VECTORS)).rev() {
                unsafe {
                    let levels =
                        lessons.levels.as_ref().filter(|_| note.has_levels).unwrap_or(&ColumnLevels::NONE);
                    let there = L::mask(there[at]);
                    let difference = unfold(
                        self.pop_low(&scratch.values[at], level.low_bits(&levels.above[at], there)),
                        note,
                    );
                    steps.take::<true>(lessons, at, difference.to_floats());
                    let predicted = predict(reference.entries::<L>(at).to_floats(), lessons, at, &factors);
                    scratch.differences[at] =
                        L::select(there, predicted.add(difference), L::splat(0)).words();
                }
            }
        } else {
            let mut piece = [[0; LANES]; VECTORS];
            self.pop_plain(scratch, header, &mut piece[..vectors], wanted);
            scratch.differences = piece;
        }
        let piece = &scratch.differences[..vectors];
        for (sums, words) in sums.iter_mut().zip(piece) {
            *sums = unsafe { L::load(sums).add(L::load(words)).words() };
        }
        if kept.is_some() {
            Remembered::replace::<L>(kept, piece, Extent::of::<L>(piece));
        }
    }
}

#[inline(always)]
fn unfold<L: Lanes>(value: L, note: Note) -> L {
    unsafe {
        let sign = L::splat(note.signed.into());
        value.shr(sign).xor(L::splat(0).sub(value.and(sign)))
    }
}
