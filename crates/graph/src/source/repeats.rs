//! Tells pandas' header `0,1`, repeated where files were joined, from an edge between the vertices 0 and 1.
//!
//! The bytes are the same, so only the other rows can tell.

use csv::StringRecord;

/// What a line like the header is.
pub(super) enum Verdict {
    Header,
    Unsure,
}

/// Follows the rows below a header of whole numbers.
pub(super) struct Repeats {
    columns: Vec<Column>,
    rows: u64,
    /// The first line like the header that follows a row, and how many rows came before it.
    first: Option<(u64, u64)>,
}

struct Column {
    name: i64,
    /// In the latest row that is unlike the header.
    last: Option<i64>,
    /// Whether those rows are in order.
    is_sorted: bool,
    /// Whether a line like the header is out of that order.
    is_interrupted: bool,
}

impl Repeats {
    pub fn below(header: &[String]) -> Option<Self> {
        let column = |name: &String| {
            Some(Column { name: name.parse().ok()?, last: None, is_sorted: true, is_interrupted: false })
        };
        let columns = header.iter().map(column).collect::<Option<Vec<_>>>()?;
        (columns.len() > 1).then_some(Self { columns, rows: 0, first: None })
    }

    pub fn see(&mut self, row: &StringRecord, line: u64) {
        let values = || row.iter().map(|cell| cell.trim().parse::<i64>().ok());
        if values().eq(self.columns.iter().map(|it| Some(it.name))) {
            self.first = self.first.or((self.rows > 0).then_some((line, self.rows)));
            self.columns.iter_mut().for_each(|it| it.is_interrupted |= it.last > Some(it.name));
            return;
        }
        self.rows += 1;
        for (column, value) in self.columns.iter_mut().zip(values()) {
            column.is_sorted &= column.last <= value;
            column.last = value.or(column.last);
        }
    }

    /// The first line like the header, unless there is none or all have their place among the rows.
    pub fn verdict(&self) -> Option<(u64, Verdict)> {
        let (line, rows_before) = self.first?;
        let mut sorted = self.columns[..2].iter().filter(|it| it.is_sorted);
        if self.columns.iter().any(|it| it.last.is_none()) {
            Some((line, Verdict::Header))
        } else if sorted.clone().any(|it| !it.is_interrupted) {
            None
        } else if sorted.next().is_some() && rows_before < self.rows {
            Some((line, Verdict::Header))
        } else {
            Some((line, Verdict::Unsure))
        }
    }
}
