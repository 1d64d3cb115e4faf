//! What a frame learns from its rows, and ends with. There is one set of [`Lessons`] for each piece of a row.
//!
//! - A *direction* is a way in which rows have moved from their references. A layer moves all rows much alike. The
//!   sender learns it row by row, by Oja's rule. Each step adds a multiple of the difference that travels, so the reader,
//!   who meets the rows from last to first, can undo it.
//! - The *columns' levels* say how much larger or smaller each column's differences are than its row's. The sender
//!   measures them on the first rows, and codes the others with them.
//!
//! A frame takes on a lesson only once its pieces have stayed under their bound by the most that the lesson can add.
//!
//! SAFETY, of every block in this file: it is inlined into a kernel whose lanes are `L`.

use super::piece::{Header, Scratch};
use super::prediction::{Gains, TERMS};
use super::rice::Level;
use super::stack::Stack;
use super::{HEADER_BITS, Masks, VECTORS};
use crate::lanes::{LANES, Lanes, Words};

pub(super) const DIRECTIONS: usize = 2;

/// The settings of this trial, as they were best.
pub fn knob(n: usize) -> f32 {
    [12.0, 1.5, 4.0, 2.0, 25.0, 8.0, 4.0, 64.0, 5.0, 5.0, 2.0, 2.0, 0.4, 0.87, 0.25, 61.0, 0.1][n]
}

/// A word for each column of a piece.
type Table = [Words; VECTORS];

/// A table's note says what it is: its piece, the vectors in that, which lesson it is and its entries' bits, in as many bits each.
const FIELD_BITS: u32 = 4;

/// Only so many of a row's pieces can learn.
const MOST_PIECES: usize = 1 << FIELD_BITS;

/// The most that a table of so many `vectors` adds to a frame: its entries, its two headers, its note and its rows.
#[inline(always)]
fn table_bits(vectors: usize, entry_bits: u32) -> u32 {
    (vectors * LANES) as u32 * entry_bits + 2 * HEADER_BITS as u32 + 4 * FIELD_BITS + 32
}

#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct Direction {
    /// Integers of `bits`, at the top of their words so that they wrap.
    pub entries: Table,
    /// There are none until the frame can afford it, or once the reader has undone it.
    bits: u32,
    /// How many rows it has learned from.
    rows: u32,
}

impl Direction {
    /// Its words are kept about this large, as a root mean square.
    pub const SIZE: f32 = (1 << 27) as f32;

    /// What a row's difference is multiplied by to give its step, in the last bits of the entries. After `self.rows` steps
    /// it is about the mean of as many rows, each brought to its size and sign.
    #[inline(always)]
    fn rate(&self, gain: f32, level: Level) -> f32 {
        let (along, noise) = (gain.abs() * Self::SIZE, knob(1) * level.mean());
        let rate = Self::SIZE
            / ((1.0 + self.rows.saturating_sub(1) as f32 * knob(16)).min(knob(0))
                * (along * along + noise * noise).sqrt());
        if self.bits > 0 { (rate * f32::from_bits((127 + self.bits - 32) << 23)).copysign(gain) } else { 0.0 }
    }
}

/// The steps that one piece's difference makes the directions take.
pub(super) struct Steps<L> {
    rates: [L; DIRECTIONS],
    shifts: [L; DIRECTIONS],
}

impl<L: Lanes> Steps<L> {
    #[inline(always)]
    pub fn none() -> Self {
        unsafe { Self { rates: [L::splat(0); _], shifts: [L::splat(0); _] } }
    }

    /// Takes them for the `at`th vector, whose `difference` is given as floats, or takes them back.
    #[inline(always)]
    pub fn take<const BACK: bool>(&self, lessons: &mut Lessons, at: usize, difference: L) {
        for (which, direction) in lessons.directions.iter_mut().enumerate() {
            unsafe {
                let step = difference.mul_floats(self.rates[which]).to_integers().shl(self.shifts[which]);
                let entries = L::load(&direction.entries[at]);
                direction.entries[at] = if BACK { entries.sub(step) } else { entries.add(step) }.words();
            }
        }
    }
}

/// How each column's differences compare with its row's.
#[derive(Clone)]
#[repr(align(64))]
pub(super) struct ColumnLevels {
    /// By how many [`Level`]s they are greater.
    pub above: Table,
    /// Floats that even them out again.
    pub weights: Table,
}

impl ColumnLevels {
    /// They are all alike.
    pub const NONE: Self = Self { above: [[0; LANES]; _], weights: [[1f32.to_bits(); LANES]; _] };
    /// The bits of one of them, with its sign.
    const BITS: u32 = 6;
}

/// What the sender has measured for [`ColumnLevels`].
#[derive(Clone, Default)]
#[repr(align(64))]
struct Survey {
    /// Each column's magnitudes over their rows' mean, added up as floats.
    sums: Table,
    counts: Table,
    rows: u32,
}

/// What a frame has learned of one piece.
#[derive(Clone, Default)]
pub(super) struct Lessons {
    pub directions: [Direction; DIRECTIONS],
    pub levels: Option<ColumnLevels>,
    survey: Survey,
    /// How many vectors the piece has. The lessons of a piece that may not learn have none.
    vectors: usize,
}

impl Lessons {
    /// Which terms have a gain.
    #[inline(always)]
    pub fn terms(&self, has_reference: bool) -> [bool; TERMS] {
        std::array::from_fn(|term| if term == 0 { has_reference } else { self.directions[term - 1].bits > 0 })
    }

    /// Whether a direction waits for its first row, which nothing may predict.
    #[inline(always)]
    pub fn await_a_row(&self) -> bool {
        self.directions[0].bits > 0 && self.directions[0].rows == 0
    }

    #[inline(always)]
    fn steps<L: Lanes>(&self, gains: Gains, level: Level) -> Steps<L> {
        let mut steps = Steps::none();
        for (which, direction) in self.directions.iter().enumerate() {
            steps.rates[which] = unsafe { L::splat(direction.rate(gains.of(1 + which), level).to_bits()) };
            steps.shifts[which] = unsafe { L::splat(32 - direction.bits) };
        }
        steps
    }

    /// The sender learns from the differences in the scratch.
    #[inline(always)]
    pub fn learn<L: Lanes>(&mut self, scratch: &Scratch, vectors: usize, gains: Gains, level: Level) {
        self.directions.iter_mut().for_each(|it| it.rows += u32::from(it.bits > 0));
        let steps = self.steps::<L>(gains, level);
        for (at, difference) in scratch.differences.iter().enumerate().take(vectors) {
            steps.take::<false>(self, at, unsafe { L::load(difference) });
        }
    }

    /// The steps that the reader must take back for a piece.
    #[inline(always)]
    pub fn unlearn<L: Lanes>(&mut self, gains: Gains, level: Level) -> Steps<L> {
        let steps = self.steps(gains, level);
        for direction in &mut self.directions {
            direction.rows = direction.rows.saturating_sub(1);
            direction.bits *= u32::from(direction.rows > 0);
        }
        steps
    }

    /// Notes the differences in the scratch, whose magnitudes have that `mean`.
    #[inline(always)]
    pub fn survey<L: Lanes>(&mut self, scratch: &Scratch, there: &Masks, mean: f32, survey_rows: u32) {
        let Survey { sums, counts, rows } = &mut self.survey;
        // Before that, the differences hold what the direction has yet to learn.
        if *rows >= survey_rows || self.directions[0].rows < knob(2) as u32 || mean == 0.0 {
            return;
        }
        *rows += 1;
        for at in 0..self.vectors.min(VECTORS) {
            unsafe {
                let magnitudes = L::load(&scratch.differences[at]).and(L::splat(i32::MAX as u32));
                sums[at] =
                    L::load(&sums[at]).add_product(magnitudes, L::splat(mean.recip().to_bits())).words();
                counts[at] =
                    L::load(&counts[at]).add(L::select(L::mask(there[at]), L::splat(1), L::splat(0))).words();
            }
        }
    }
}

impl Survey {
    /// The levels that it found, unless they would not repay their table in so many more rows.
    #[inline(always)]
    fn levels(&self, columns: usize, more_rows: u32) -> Option<ColumnLevels> {
        let (mut levels, mut squares) = (ColumnLevels::NONE, 0);
        let measured = self.sums.as_flattened().iter().zip(self.counts.as_flattened());
        let tables = levels.above.as_flattened_mut().iter_mut().zip(levels.weights.as_flattened_mut());
        let prior = knob(3);
        for ((above, weight), (&sum, &count)) in tables.zip(measured) {
            let ratio = (f32::from_bits(sum) + prior) / (count as f32 + prior);
            let (one, most) = (1f32.to_bits() as i32, (1 << (ColumnLevels::BITS - 1)) - 1);
            let level = ((ratio.to_bits() as i32 - one + (1 << (Level::DROPPED - 1))) >> Level::DROPPED)
                .clamp(-most, most);
            (*above, *weight) = (level as u32, (one - (level << Level::DROPPED)) as u32);
            squares += count * (level * level) as u32;
        }
        let saved_bits =
            (squares as f32 - knob(4) * columns as f32) * 0.02 * more_rows as f32 / self.rows as f32;
        (saved_bits > 3.0 * columns as f32).then_some(levels)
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
    /// How many rows the sender expects.
    pub rows: u32,
    /// The bits by which the pieces have stayed under their bound.
    pub spare_bits: u32,
}

impl Learning {
    /// The lessons of a row's `index`th piece, if that has as many `vectors` as in the rows before.
    #[inline(always)]
    pub fn of(&mut self, index: usize, vectors: usize) -> &mut Lessons {
        self.each.get_mut(index).filter(|it| it.vectors == vectors).unwrap_or(&mut self.none)
    }

    /// Whether a reader has undone every step. One wrong difference or entry would leave some behind.
    pub fn is_undone(&self) -> bool {
        self.each
            .iter()
            .flat_map(|it| &it.directions)
            .all(|it| it.rows == 0 && it.entries == Table::default())
    }

    /// How many rows the columns' levels are measured on.
    #[inline(always)]
    pub fn survey_rows(&self) -> u32 {
        (self.rows / knob(5) as u32).clamp(8, 64)
    }

    #[cold]
    fn begin(&mut self, index: usize, vectors: usize) {
        self.each.resize_with(self.each.len().max(index + 1), Lessons::default);
        self.each[index].vectors = vectors;
    }

    /// Takes on the next lesson of the `index`th piece, if one is due and the frame can afford it. Its latest values had
    /// `value_bits`.
    #[inline(always)]
    pub fn advance(&mut self, index: usize, vectors: usize, value_bits: u32) {
        if !self.may_learn || index >= MOST_PIECES {
            return;
        }
        if self.each.get(index).is_none_or(|it| it.vectors == 0) {
            self.begin(index, vectors);
        }
        let (survey_rows, lessons) = (self.survey_rows(), &mut self.each[index]);
        let mut afford = |bits| {
            self.spare_bits
                .checked_sub(table_bits(lessons.vectors, bits))
                .map(|left| self.spare_bits = left)
                .is_some()
        };
        let learned_rows = lessons.directions[0].rows;
        for (which, direction) in lessons.directions.iter_mut().enumerate() {
            if direction.bits == 0
                && learned_rows >= which as u32 * knob(6) as u32
                && self.rows >= which as u32 * knob(7) as u32
            {
                let bits = (self.rows.ilog2() + knob(8) as u32 - which as u32 * knob(10) as u32)
                    .min(value_bits + knob(9) as u32)
                    .clamp(8, 16);
                direction.bits = if afford(bits) { bits } else { 0 };
                return;
            }
        }
        if lessons.survey.rows == survey_rows && afford(ColumnLevels::BITS) {
            lessons.levels =
                lessons.survey.levels(lessons.vectors * LANES, self.rows.saturating_sub(learned_rows));
            lessons.survey.rows += 1;
        }
    }
}

impl<L: Lanes> Stack<'_, L> {
    /// Ends a frame with what it has learned.
    #[inline(always)]
    pub fn push_lessons(&mut self, scratch: &mut Scratch, learning: &Learning) {
        for (index, lessons @ &Lessons { vectors, .. }) in learning.each.iter().enumerate() {
            for which in 0..=DIRECTIONS {
                let (mut table, bits, rows) = match (lessons.directions.get(which), &lessons.levels) {
                    (Some(&Direction { entries, bits, rows }), _) if rows > 0 => (entries, bits, rows),
                    (None, Some(levels)) => (levels.above, 32, 0),
                    _ => continue,
                };
                table.as_flattened_mut().iter_mut().for_each(|x| *x = (*x as i32 >> (32 - bits)) as u32);
                self.push_alone(scratch, &table[..vectors], &whole(vectors));
                self.push_one(rows, 32);
                let fields = [index, vectors - 1, which, (bits as usize - 1) % (1 << FIELD_BITS)];
                self.push_one(
                    fields.iter().fold(0, |note, &it| note << FIELD_BITS | it as u32),
                    4 * FIELD_BITS as usize,
                );
                self.push_one(Header::LESSON, HEADER_BITS);
            }
        }
    }

    /// Pops the lessons that the frame ends with, if any.
    #[inline(always)]
    pub fn pop_lessons(&mut self, scratch: &mut Scratch, learning: &mut Learning) {
        for _ in 0..MOST_PIECES * (DIRECTIONS + 1) {
            let before = (self.len, self.held, self.held_bits);
            if self.pop_one(HEADER_BITS) != Header::LESSON {
                (self.len, self.held, self.held_bits) = before;
                return;
            }
            let (note, rows, mut table) =
                (self.pop_one(4 * FIELD_BITS as usize), self.pop_one(32), Table::default());
            let [index, last_vector, which, last_bit] =
                [3, 2, 1, 0].map(|at| (note >> (at * FIELD_BITS)) as usize % (1 << FIELD_BITS));
            self.pop_alone(scratch, &mut table[..=last_vector], &whole(last_vector + 1));
            learning.begin(index, last_vector + 1);
            learning.may_learn = true;
            let Lessons { directions, levels, .. } = &mut learning.each[index];
            if let Some(direction) = directions.get_mut(which) {
                table.as_flattened_mut().iter_mut().for_each(|x| *x <<= 31 - last_bit);
                *direction = Direction { entries: table, bits: last_bit as u32 + 1, rows };
            } else {
                *levels = Some(ColumnLevels { above: table, ..ColumnLevels::NONE });
            }
        }
    }
}

/// All columns of so many `vectors`.
#[inline(always)]
fn whole(vectors: usize) -> Masks {
    std::array::from_fn(|at| if at < vectors { u16::MAX } else { 0 })
}
