//! Some rows of a table, by column.

use std::borrow::Cow;
use std::path::Path;

use anyhow::Result;
use arrow_array::cast::AsArray;
use arrow_array::types::{Float16Type, UInt64Type};
use arrow_array::{Array, BooleanArray, Float32Array, Float64Array, Int64Array, ListArray, StringArray};
use arrow_array::{downcast_integer_array, make_array};
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_schema::{ArrowError, DataType};
use stratum_base::BadInput;

use super::cell::{Cell, whole_part};

/// The few types to which all of Arrow's are brought.
pub(super) enum Column {
    Integers(Int64Array),
    Floats(Float32Array),
    Doubles(Float64Array),
    Flags(BooleanArray),
    Text(StringArray),
    /// Text in which numbers are written as `12,5`.
    DecimalCommas(StringArray),
    /// Decimals, dates and whatever else is rare.
    Printed(StringArray),
    Lists(ListArray, Box<Column>),
}

impl Column {
    /// Arrow's own `cast` would add megabytes to the program, which every node maps within its cap.
    #[allow(clippy::unnecessary_cast)]
    pub fn of(array: &dyn Array) -> Result<Self, ArrowError> {
        let exceeds_i64 =
            || array.as_primitive::<UInt64Type>().values().iter().any(|&it| it > i64::MAX as u64);
        Ok(match array.data_type() {
            DataType::UInt64 if exceeds_i64() => Self::printed(array)?,
            kind if kind.is_integer() => Self::Integers(downcast_integer_array!(
                array => array.unary(|it| it as i64),
                _ => unreachable!("it holds integers")
            )),
            DataType::Null => Self::Floats(Float32Array::new_null(array.len())),
            DataType::Float16 => Self::Floats(array.as_primitive::<Float16Type>().unary(f32::from)),
            DataType::Float32 => Self::Floats(array.as_primitive().clone()),
            DataType::Float64 => Self::Doubles(array.as_primitive().clone()),
            DataType::Boolean => Self::Flags(array.as_boolean().clone()),
            DataType::Utf8 => Self::Text(array.as_string().clone()),
            DataType::Binary => Self::of_bytes(array.as_binary::<i32>()),
            DataType::FixedSizeBinary(_) => Self::of_bytes(array.as_fixed_size_binary()),
            DataType::List(_) => {
                let lists = array.as_list::<i32>();
                Self::Lists(lists.clone(), Box::new(Self::of(lists.values())?))
            }
            &DataType::Timestamp(unit, _) => {
                let without_zone = array.to_data().into_builder().data_type(DataType::Timestamp(unit, None));
                Self::printed(&make_array(without_zone.build()?))?
            }
            _ => Self::printed(array)?,
        })
    }

    fn of_bytes<'a>(all: impl IntoIterator<Item = Option<&'a [u8]>>) -> Self {
        // One short digest in some thousands is UTF-8 by chance, and no name may have a line end.
        let is_text = |text: &&str| text.len() > 32 || !text.trim().contains(['\r', '\n']);
        let spell = |bytes| {
            str::from_utf8(bytes).ok().filter(is_text).map_or_else(|| hexadecimal(bytes).into(), Cow::from)
        };
        Self::Text(all.into_iter().map(|it| it.map(spell)).collect())
    }

    /// UUIDs, as they are written in text.
    pub fn of_uuids(array: &dyn Array) -> Self {
        let spell =
            |bytes: &[u8]| [0..4, 4..6, 6..8, 8..10, 10..16].map(|it| hexadecimal(&bytes[it])).join("-");
        Self::Text(array.as_fixed_size_binary().iter().map(|it| it.map(spell)).collect())
    }

    fn printed(array: &dyn Array) -> Result<Self, ArrowError> {
        let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
        let print = |row| {
            formatter.value(row).try_to_string().map(|it| Some(whole_part(&it).unwrap_or(&it).to_owned()))
        };
        (0..array.len()).map(print).collect::<Result<_, _>>().map(Self::Printed)
    }

    fn array(&self) -> &dyn Array {
        match self {
            Self::Integers(array) => array,
            Self::Floats(array) => array,
            Self::Doubles(array) => array,
            Self::Flags(array) => array,
            Self::Text(array) | Self::DecimalCommas(array) | Self::Printed(array) => array,
            Self::Lists(array, _) => array,
        }
    }

    #[inline]
    pub fn cell(&self, row: usize) -> Cell<'_> {
        match self {
            Self::Integers(all) if all.is_valid(row) => Cell::Integer(all.value(row)),
            Self::Floats(all) if all.is_valid(row) => Cell::Float(all.value(row)),
            Self::Doubles(all) if all.is_valid(row) => Cell::Double(all.value(row)),
            Self::Flags(all) if all.is_valid(row) => {
                Cell::Printed(if all.value(row) { "true" } else { "false" })
            }
            Self::Text(all) if all.is_valid(row) => Cell::of_text(all.value(row)),
            Self::DecimalCommas(all) => Cell::of_text(all.value(row)).with_decimal_comma(),
            Self::Printed(all) if !all.value(row).is_empty() => Cell::Printed(all.value(row)),
            Self::Lists(all, items) if all.is_valid(row) => {
                Cell::List(items, [row, row + 1].map(|at| all.value_offsets()[at] as u32))
            }
            _ => Cell::Empty,
        }
    }

    /// Its texts with the white space around them, which a [`Cell`] leaves out.
    pub fn untrimmed(&self) -> impl Iterator<Item = &str> {
        let all = if let Self::Text(all) = self { Some(all) } else { None };
        all.into_iter().flatten().flatten()
    }

    /// All its numbers, or those in its lists, with NaN for whatever is none.
    pub fn numbers(&self) -> Cow<'_, [f32]> {
        match self {
            Self::Lists(_, items) => items.numbers(),
            Self::Floats(all) if all.null_count() == 0 => all.values()[..].into(),
            _ => (0..self.array().len())
                .map(|row| self.cell(row).number().unwrap_or(f64::NAN) as f32)
                .collect(),
        }
    }

    /// Where in [`Self::numbers`] a row begins.
    pub fn start_of(&self, mut row: usize) -> usize {
        let mut column = self;
        while let Self::Lists(lists, items) = column {
            (row, column) = (lists.value_offsets()[row] as usize, items);
        }
        row
    }
}

fn hexadecimal(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Consecutive rows of one part.
pub(super) struct Batch<'a> {
    pub path: &'a Path,
    pub rows: usize,
    /// How many rows of the part come before them.
    pub rows_before: u64,
    /// The same for the whole table, if that is known before those are read.
    pub position: Option<u64>,
    /// The table's columns, where they were asked for.
    pub columns: Vec<Option<Box<Column>>>,
}

impl Batch<'_> {
    #[inline]
    pub fn column(&self, at: usize) -> &Column {
        self.columns[at].as_ref().expect("the column was asked for")
    }

    #[inline]
    pub fn cell(&self, at: usize, row: usize) -> Cell<'_> {
        self.column(at).cell(row)
    }

    pub fn bytes(&self) -> usize {
        self.columns.iter().flatten().map(|it| it.array().get_array_memory_size()).sum::<usize>()
            + size_of_val(&self.columns[..])
    }

    /// Visits every row. A [`BadInput`] from `visit` is given the file and the row's number.
    pub fn for_each(&self, mut visit: impl FnMut(usize) -> Result<()>) -> Result<()> {
        (0..self.rows).try_for_each(|row| visit(row).map_err(|error| self.locate(row, error)))
    }

    pub fn place_of(&self, row: usize) -> String {
        place_of(self.path, self.rows_before + row as u64)
    }

    pub fn locate(&self, row: usize, error: anyhow::Error) -> anyhow::Error {
        locate(self.path, self.rows_before + row as u64, error)
    }
}

fn place_of(part: &Path, rows_before: u64) -> String {
    format!("{}, row {}", part.display(), rows_before + 1)
}

/// Gives a [`BadInput`] the file and the number of its row.
#[cold]
pub(super) fn locate(part: &Path, rows_before: u64, error: anyhow::Error) -> anyhow::Error {
    let located = |what| BadInput(format!("{}: {what}", place_of(part, rows_before))).into();
    error.downcast::<BadInput>().map_or_else(|other| other, located)
}
