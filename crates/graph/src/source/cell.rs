//! One value of a table, whatever its file and its column's type.

use std::borrow::Cow;

use arrow_array::StringArray;
use serde::{Deserialize, Serialize};

use super::batch::Column;

/// One value of a table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Cell<'a> {
    Empty,
    Text(&'a str),
    /// Text with a comma or a point, in a file whose numbers are written as `12,5`.
    DecimalComma(&'a str),
    /// Text that the user says is a name, whatever else it looks like.
    Name(&'a str),
    Integer(i64),
    Float(f32),
    Double(f64),
    /// A value of another type.
    Printed(&'a str),
    /// The rows of a column from one to before another.
    #[serde(skip)]
    List(&'a Column, [u32; 2]),
}

/// A cell as one task hands it to other processes. A list keeps only the names in it.
#[derive(Serialize, Deserialize)]
pub(super) enum SavedCell<'a> {
    Plain(#[serde(borrow)] Cell<'a>),
    List(Vec<String>),
}

impl<'a> SavedCell<'a> {
    pub fn of(cell: Cell<'a>) -> Self {
        cell.elements().map_or(Self::Plain(cell), Self::List)
    }

    pub fn with<T>(&self, visit: impl FnOnce(Cell) -> T) -> T {
        match self {
            Self::Plain(cell) => visit(*cell),
            Self::List(names) => visit(Cell::List(
                &Column::Printed(StringArray::from_iter_values(names)),
                [0, names.len() as u32],
            )),
        }
    }
}

impl<'a> Cell<'a> {
    pub fn of_text(text: &'a str) -> Self {
        match text.trim() {
            "" => Self::Empty,
            text => Self::Text(text),
        }
    }

    pub fn with_decimal_comma(self) -> Self {
        match self {
            Self::Text(text) if text.contains([',', '.']) => Self::DecimalComma(text),
            _ => self,
        }
    }

    pub fn is_text(self) -> bool {
        matches!(self, Self::Text(_) | Self::DecimalComma(_) | Self::Name(_))
    }

    /// The cell as a name; empty for an empty cell. A whole number is its digits, whatever its type.
    pub fn text(self) -> Cow<'a, str> {
        // A float that is too large to hold every whole number may have been rounded to another's id.
        let of_float = |value: f64, digits: u32| {
            if value.abs() < 2f64.powi(digits as i32) { format!("{value}") } else { format!("{value:E}") }
        };
        match self {
            Self::Empty => "".into(),
            Self::Text(text) | Self::DecimalComma(text) | Self::Name(text) | Self::Printed(text) => {
                text.into()
            }
            Self::Integer(value) => value.to_string().into(),
            Self::Float(value) if value.fract() == 0.0 => of_float(value.into(), f32::MANTISSA_DIGITS).into(),
            Self::Float(value) => value.to_string().into(),
            Self::Double(value) => of_float(value, f64::MANTISSA_DIGITS).into(),
            Self::List(..) => format!("[{}]", self.elements().unwrap_or_default().join(", ")).into(),
        }
    }

    /// The names in a cell that is a list.
    pub fn elements(self) -> Option<Vec<String>> {
        let Self::List(items, [start, end]) = self else { return None };
        Some((start..end).map(|at| items.cell(at as usize).text().into()).collect())
    }

    /// What to add to the message that the cell is no number.
    pub fn comma_advice(self) -> &'static str {
        match self {
            Self::Text(text) if text.contains(',') && text.replace(',', ".").parse::<f64>().is_ok() => {
                " (add --decimal-comma, unless the comma parts thousands)"
            }
            Self::DecimalComma(text) if text.contains('.') => {
                " (with --decimal-comma, no number may have a point)"
            }
            _ => "",
        }
    }

    /// Whether the cell is empty, or has what R, pandas, SQL or a spreadsheet writes for a missing value.
    pub fn says_missing(self) -> bool {
        const MARKERS: [&str; 9] = ["NA", "N/A", "n/a", "#N/A", "<NA>", "NULL", "null", "None", "\\N"];
        matches!(self, Self::Empty) || matches!(self, Self::Text(text) if MARKERS.contains(&text))
    }

    /// The cell as a number, if it is one. An empty cell is NaN.
    #[inline]
    pub fn number(self) -> Option<f64> {
        match self {
            Self::Empty => Some(f64::NAN),
            Self::Text(text) | Self::Printed(text) => match text {
                "true" | "True" | "TRUE" => Some(1.0),
                "false" | "False" | "FALSE" => Some(0.0),
                _ => text.parse().ok(),
            },
            Self::Name(_) | Self::List(..) => None,
            // There a point may part thousands.
            Self::DecimalComma(text) if text.contains('.') => None,
            Self::DecimalComma(text) => text.replace(',', ".").parse().ok(),
            Self::Float(value) => Some(value.into()),
            Self::Double(value) => Some(value),
            Self::Integer(value) => Some(value as f64),
        }
    }

    /// Appends the cell's number, or all those of a list. Returns whether they all were numbers.
    pub fn push_numbers(self, onto: &mut Vec<f32>) -> bool {
        match self {
            Self::List(items, [start, end]) => {
                (start..end).all(|at| items.cell(at as usize).push_numbers(onto))
            }
            _ => self.number().map(|number| onto.push(number as f32)).is_some(),
        }
    }
}

/// The sign and digits of a whole number that is written as `7`, `7.` or `7.00`.
pub(super) fn whole_part(text: &str) -> Option<&str> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = whole.strip_prefix('-').unwrap_or(whole);
    let is_whole = digits.bytes().all(|it| it.is_ascii_digit()) && fraction.bytes().all(|it| it == b'0');
    (is_whole && !digits.is_empty()).then_some(whole)
}
