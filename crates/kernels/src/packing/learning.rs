//! What a frame learns from its rows, and ends with. There is one set of [`Lessons`] for each piece of a row.
//!
//! - The *direction* is the way in which rows have moved from their references. A layer moves all rows much alike. The
//!   sender learns it row by row, by Oja's rule. Each step adds a multiple of the difference that travels, so the reader,
//!   who meets the rows from last to first, can undo it.
//! - The *columns' levels* say how much larger or smaller each column's differences are than its row's. The sender
//!   measures them on the first rows, and codes the others with them.
//! - The *usual columns* are those that most of these first rows had. They stand in for a reference's.
//!
//! A frame takes on a lesson only once its pieces have stayed under their bound by the most that the lesson can add.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::columns::{Columns, Way};
use super::piece::{Header, Scratch};
use super::prediction::Gains;
use super::rice::Level;
use super::stack::Stack;
use super::{HEADER_BITS, Masks, Table, VECTORS, first_columns};
use crate::lanes::{LANES, Lanes, Words};

/// A lesson is named by its piece and by the vectors in that, in so many bits each.
const NAME_BITS: usize = 4;

/// Only so many of a row's pieces can learn.
const MOST_PIECES: usize = 1 << NAME_BITS;

/// A lesson's note is its name, and under it this many bits: those of a direction's entries, or one of the two kinds below.
const KIND_BITS: usize = 5;
const LEVELS: u32 = 0;
const USUAL: u32 = 1;
const NOTE_BITS: usize = 2 * NAME_BITS + KIND_BITS;

/// The most that a lesson of so many `vectors` adds to a frame: its entries, two headers, its note and two counts of rows.
#[inline(always)]
fn lesson_bits(vectors: usize, entry_bits: u32) -> u32 {
    (vectors * LANES) as u32 * entry_bits + (2 * HEADER_BITS + NOTE_BITS) as u32 + 2 * u32::BITS
}

/// One piece's direction.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct Direction {
    /// Integers of `bits`, at the top of their words so that they wrap.
    pub entries: Table,
    /// There are none until the frame can afford it, or once the reader has undone it.
    bits: u32,
    /// How many rows it has learned from, and how many of those while the frame could afford only a coarse one.
    rows: u32,
    coarse_rows: u32,
}

impl Direction {
    /// Its words are kept about this large, as a root mean square.
    pub const SIZE: f32 = (1 << 27) as f32;

    /// The bits that it begins with. What they save pays for more.
    const COARSE_BITS: u32 = 7;

    /// It forgets quickly at first, or columns that few rows have would take long to learn.
    const MEMORY_PER_ROW: f32 = 0.08;
    const MOST_MEMORY_ROWS: f32 = 16.0;

    /// Whether it waits for its first row, which nothing may predict.
    #[inline(always)]
    pub fn awaits_a_row(&self) -> bool {
        self.bits > 0 && self.rows == 0
    }

    /// The step for its latest row. It keeps the direction about the mean of the last rows, each brought to one size and sign.
    #[inline(always)]
    fn step<L: Lanes>(&self, gains: Gains, level: Level) -> Step<L> {
        let memory_rows =
            (1.0 + self.rows.saturating_sub(1) as f32 * Self::MEMORY_PER_ROW).min(Self::MOST_MEMORY_ROWS);
        let size = gains.of_direction().abs() * Self::SIZE + level.mean();
        let bits = if self.rows > self.coarse_rows { self.bits } else { self.bits.min(Self::COARSE_BITS) };
        let last_bits = if bits > 0 { Self::SIZE * f32::from_bits((127 - 32 + bits) << 23) } else { 0.0 };
        let rate = (last_bits / (memory_rows * size)).copysign(gains.of_direction());
        unsafe { Step { rate: L::splat(rate.to_bits()), shift: L::splat(32 - bits) } }
    }

    /// The sender learns from a piece's `differences`, which are floats.
    #[inline(always)]
    pub fn learn<L: Lanes>(&mut self, differences: &[Words], gains: Gains, level: Level) {
        self.rows += u32::from(self.bits > 0);
        let step = self.step::<L>(gains, level);
        for (entries, difference) in self.entries.iter_mut().zip(differences) {
            *entries = unsafe { L::load(entries).add(step.of(L::load(difference))).words() };
        }
    }

    /// The step that the reader must take back for a piece.
    #[inline(always)]
    pub fn unlearn<L: Lanes>(&mut self, gains: Gains, level: Level) -> Step<L> {
        let step = self.step(gains, level);
        self.rows = self.rows.saturating_sub(1);
        self.bits *= u32::from(self.rows > 0);
        step
    }
}

/// What a direction learns from one piece.
pub(super) struct Step<L> {
    rate: L,
    shift: L,
}

impl<L: Lanes> Step<L> {
    #[inline(always)]
    pub fn none() -> Self {
        unsafe { Self { rate: L::splat(0), shift: L::splat(0) } }
    }

    /// What its entries gain from a `difference` in floats.
    #[inline(always)]
    pub fn of(&self, difference: L) -> L {
        unsafe { difference.mul_floats(self.rate).to_integers().shl(self.shift) }
    }
}

/// How each column's differences compare with its row's.
#[derive(Clone)]
#[repr(align(64))]
pub(super) struct ColumnLevels {
    /// By how many [`Level`]s they are greater.
    pub above: Table,
    /// Floats that even them out again. Only the sender has them.
    pub weights: Table,
}

impl ColumnLevels {
    /// They are all alike.
    pub const NONE: Self = Self { above: [[0; LANES]; _], weights: [[1f32.to_bits(); LANES]; _] };
    /// The bits of one of them, with its sign.
    const BITS: u32 = Level::MOST_ABOVE.ilog2() + 2;
}

/// What the sender has measured on the first rows.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Survey {
    /// Each column's magnitudes over their rows' mean, added up as floats, and how many they are.
    sums: Table,
    counts: Table,
    rows: u32,
    /// How many of them had no reference that told their columns.
    masked_rows: u32,
    /// How many more it takes.
    due_rows: u32,
}

impl Survey {
    /// A column counts as having had so many ordinary values besides, so that a few do not mislead.
    const PRIOR: f32 = 2.0;
    /// What chance adds to a column's count times the square of its level.
    const CHANCE: f32 = 25.0;
    /// What a value saves for each unit of that square, and what a level takes to send.
    const SAVED_BITS: f32 = 0.02;
    const SENT_BITS: f32 = 3.0;

    /// The columns that most rows had, if enough rows were in need of a hint.
    #[inline(always)]
    fn usual(&self) -> Option<Masks> {
        let mask = |counts: &Words| {
            counts.iter().rfold(0, |mask, count| mask << 1 | u16::from(2 * count > self.rows))
        };
        (4 * self.masked_rows > self.rows).then(|| self.counts.each_ref().map(mask))
    }

    /// The levels that it found, unless they would not repay their place in so many more rows.
    #[inline(always)]
    fn levels(&self, columns: usize, more_rows: u32) -> Option<ColumnLevels> {
        let (mut levels, mut squares) = (ColumnLevels::NONE, 0);
        let (one, most) = (1f32.to_bits() as i32, Level::MOST_ABOVE as i32);
        let measured = self.sums.as_flattened().iter().zip(self.counts.as_flattened());
        let tables = levels.above.as_flattened_mut().iter_mut().zip(levels.weights.as_flattened_mut());
        for ((above, weight), (&sum, &count)) in tables.zip(measured) {
            let ratio = (f32::from_bits(sum) + Self::PRIOR) / (count as i32 as f32 + Self::PRIOR);
            let level = ((ratio.to_bits() as i32 - one + (1 << (Level::DROPPED - 1))) >> Level::DROPPED)
                .clamp(-most, most);
            (*above, *weight) = (level as u32, (one - (level << Level::DROPPED)) as u32);
            squares += count * (level * level) as u32;
        }
        let per_row = (squares as f32 / columns as f32 - Self::CHANCE) * Self::SAVED_BITS / self.rows as f32;
        (per_row * more_rows as f32 > Self::SENT_BITS).then_some(levels)
    }
}

/// What a frame has learned of one piece.
#[derive(Clone, Default)]
pub(super) struct Lessons {
    pub direction: Direction,
    pub levels: Option<ColumnLevels>,
    pub usual: Option<Masks>,
    survey: Survey,
    /// How many vectors the piece has, and in how many rows the sender has met it since it took on a direction.
    vectors: usize,
    rows: u32,
}

impl Lessons {
    /// Before this row, differences still hold what the direction has to learn.
    const FIRST_SURVEYED_ROW: u32 = 8;

    /// Notes the `differences` in the columns that are `there`. They are floats, whose magnitudes have that `mean`.
    #[inline(always)]
    pub fn survey<L: Lanes>(&mut self, differences: &Table, Columns { there, way, .. }: &Columns, mean: f32) {
        let Survey { sums, counts, rows, masked_rows, due_rows } = &mut self.survey;
        if *due_rows == 0 || self.rows < Self::FIRST_SURVEYED_ROW || mean == 0.0 {
            return;
        }
        (*rows, *due_rows) = (*rows + 1, *due_rows - 1);
        *masked_rows += u32::from(matches!(way, Way::Masked | Way::AsUsual));
        for at in 0..self.vectors {
            unsafe {
                let magnitudes = L::load(&differences[at]).and(L::splat(i32::MAX as u32));
                sums[at] =
                    L::load(&sums[at]).add_product(magnitudes, L::splat(mean.recip().to_bits())).words();
                counts[at] =
                    L::load(&counts[at]).add(L::select(L::mask(there[at]), L::splat(1), L::splat(0))).words();
            }
        }
    }
}

/// What a frame has learned, and may spend.
#[derive(Default)]
pub(super) struct Learning {
    /// By piece.
    each: Vec<Lessons>,
    /// Stands in for those of the other pieces, and stays empty.
    none: Lessons,
    pub may_learn: bool,
    /// Whether the frame will end with [`Header::LEARNED`]. It must once it has a piece in Rice's code.
    pub is_marked: bool,
    /// How many rows the sender expects.
    rows: u32,
    /// The bits by which the pieces have stayed under their bound.
    pub spare_bits: u32,
}

impl Learning {
    /// Fewer rows do not save what a direction takes.
    const LEAST_ROWS: usize = 16;

    /// Prepares the sender for so many rows.
    pub fn expect(&mut self, rows: usize) {
        (self.may_learn, self.rows) = (rows >= Self::LEAST_ROWS, rows.try_into().unwrap_or(u32::MAX));
    }

    /// What the next piece in Rice's code must pay for that mark.
    #[inline(always)]
    pub fn mark_bits(&self) -> u32 {
        u32::from(self.may_learn && !self.is_marked) * HEADER_BITS as u32
    }

    /// The lessons of a row's `index`th piece, if that has as many `vectors` as in the rows before.
    #[inline(always)]
    pub fn of(&mut self, index: usize, vectors: usize) -> &mut Lessons {
        self.each.get_mut(index).filter(|it| it.vectors == vectors).unwrap_or(&mut self.none)
    }

    /// Whether a reader has undone every step. One wrong difference or entry would leave some behind.
    pub fn is_undone(&self) -> bool {
        self.each.iter().all(|it| it.direction.rows == 0 && it.direction.entries == Table::default())
    }

    #[cold]
    fn begin(&mut self, index: usize, vectors: usize) {
        self.each.resize_with(self.each.len().max(index + 1), Lessons::default);
        self.each[index].vectors = vectors;
        self.each[index].survey.due_rows = (self.rows / 8).clamp(8, 64);
    }

    /// After a piece whose values had `value_bits`, takes on its next lesson if that is due and the frame can afford it.
    #[inline(always)]
    pub fn advance(&mut self, index: usize, vectors: usize, value_bits: u32) {
        if !self.may_learn || index >= MOST_PIECES {
            return;
        }
        if self.each.get(index).is_none_or(|it| it.vectors == 0) {
            self.begin(index, vectors);
        }
        let Lessons { direction, levels, usual, survey, vectors, rows } = &mut self.each[index];
        let mut afford = |bits| {
            let left = self.spare_bits.checked_sub(bits);
            self.spare_bits = left.unwrap_or(self.spare_bits);
            left.is_some()
        };
        *rows = rows.saturating_add((direction.bits > 0).into());
        if direction.bits == 0 && afford(lesson_bits(*vectors, Direction::COARSE_BITS)) {
            direction.bits = Direction::COARSE_BITS;
        }
        if direction.bits == Direction::COARSE_BITS {
            // More rows repay a finer direction, and small values have no use for one.
            let bits = (self.rows.ilog2().min(value_bits) + 5).clamp(Direction::COARSE_BITS + 1, 16);
            if afford((bits - Direction::COARSE_BITS) * (*vectors * LANES) as u32) {
                (direction.bits, direction.coarse_rows) = (bits, direction.rows);
            }
        } else if survey.due_rows == 0
            && survey.rows > 0
            && afford(lesson_bits(*vectors, ColumnLevels::BITS) + lesson_bits(*vectors, 1))
        {
            *usual = survey.usual();
            *levels = survey.levels(*vectors * LANES, self.rows.saturating_sub(*rows));
            survey.rows = 0;
        }
    }
}

impl<L: Lanes> Stack<'_, L> {
    /// Ends a frame with what it has learned.
    #[inline(always)]
    pub fn push_lessons(&mut self, scratch: &mut Scratch, learning: &Learning) {
        for (index, &Lessons { ref direction, ref levels, usual, vectors, .. }) in
            learning.each.iter().enumerate()
        {
            let note = |kind| {
                ((index << NAME_BITS | (vectors - 1)) << KIND_BITS) as u32
                    | kind
                    | Header::LESSON << NOTE_BITS
            };
            let entries = (direction.rows > 0).then(|| {
                direction.entries.map(|words| words.map(|x| (x as i32 >> (32 - direction.bits)) as u32))
            });
            for (table, kind) in [(entries, direction.bits), (levels.as_ref().map(|it| it.above), LEVELS)] {
                let Some(table) = table else { continue };
                self.push_alone(scratch, &table[..vectors], first_columns(LANES * vectors));
                if kind != LEVELS {
                    self.push_one(direction.rows, 32);
                    self.push_one(direction.coarse_rows, 32);
                }
                self.push_one(note(kind), NOTE_BITS + HEADER_BITS);
            }
            if let Some(usual) = usual {
                self.push_mask(&usual, vectors);
                self.push_one(note(USUAL), NOTE_BITS + HEADER_BITS);
            }
        }
        if learning.is_marked {
            self.push_one(Header::LEARNED, HEADER_BITS);
        }
    }

    /// Pops a header if it is that one.
    #[inline(always)]
    fn pops(&mut self, header: u32) -> bool {
        let before = (self.len, self.held, self.held_bits);
        let is_that = self.pop_one(HEADER_BITS) == header;
        if !is_that {
            (self.len, self.held, self.held_bits) = before;
        }
        is_that
    }

    /// Pops the lessons that the frame ends with, if any.
    #[inline(always)]
    pub fn pop_lessons(&mut self, scratch: &mut Scratch, learning: &mut Learning) {
        learning.may_learn = self.pops(Header::LEARNED);
        for _ in 0..3 * MOST_PIECES {
            if !self.pops(Header::LESSON) {
                return;
            }
            let (note, mut table) = (self.pop_one(NOTE_BITS), Table::default());
            let (name, kind) = (note as usize >> KIND_BITS, note % (1 << KIND_BITS));
            let (index, vectors) = (name / MOST_PIECES % MOST_PIECES, name % VECTORS + 1);
            learning.begin(index, vectors);
            let lessons = &mut learning.each[index];
            if kind == USUAL {
                lessons.usual = Some(self.pop_mask(vectors));
                continue;
            }
            let [coarse_rows, rows] =
                if kind == LEVELS { [0; 2] } else { [self.pop_one(32), self.pop_one(32)] };
            self.pop_alone(scratch, &mut table[..vectors], first_columns(LANES * vectors));
            if kind == LEVELS {
                lessons.levels = Some(ColumnLevels { above: table, ..ColumnLevels::NONE });
            } else {
                table.as_flattened_mut().iter_mut().for_each(|x| *x <<= 32 - kind);
                lessons.direction = Direction { entries: table, bits: kind, rows, coarse_rows };
            }
        }
    }
}
