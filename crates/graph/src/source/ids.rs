//! The user's ids of vertices, by which edges and pairs find their ends.

use std::borrow::Cow;
use std::cell::Cell as Flag;

use anyhow::Result;
use stratum_base::bad_input;

use super::TableFile;
use super::names::Names;
use super::rows::whole_part;
use crate::names::IDS_FILE;
use crate::workspace::Workspace;

/// What a spreadsheet calls the row of sums below a table.
const TOTALS: [&str; 5] = ["total", "totals", "grand total", "sum", "average"];

/// The ids of one table of vertices after another.
pub(super) struct Ids<'a> {
    names: Names,
    tables: Vec<TableIds<'a>>,
}

struct TableIds<'a> {
    file: &'a TableFile,
    /// The name of its column of ids, if its first line might have been a row.
    doubted_header: Option<String>,
    /// What follows the digits, such as nothing or `.0`, while all ids are whole numbers that are written alike.
    fraction: Option<String>,
    is_empty: bool,
    /// The last row, while it is called as a row of sums is and nothing is linked to it.
    total: Flag<Option<u32>>,
}

impl<'a> Ids<'a> {
    pub fn new(workspace: &Workspace) -> Result<Self> {
        Ok(Self { names: Names::new(workspace, IDS_FILE)?, tables: Vec::new() })
    }

    pub fn count(&self) -> u32 {
        self.names.count()
    }

    pub fn begin_table(&mut self, file: &'a TableFile, doubted_header: Option<String>) {
        self.tables.push(TableIds {
            file,
            doubted_header,
            fraction: None,
            is_empty: true,
            total: Flag::new(None),
        });
    }

    /// Adds a vertex to the latest table.
    pub fn add(&mut self, id: &str, has_split: bool) -> Result<()> {
        let (known, table) = (self.count(), self.tables.last_mut().expect("a table was begun"));
        // An empty id is refused whatever its kind.
        if self.names.number(&qualified(table.file.name.as_deref().filter(|_| !id.is_empty()), id))? < known {
            bad_input!("the id {id:?} was given before; keep one row for each vertex");
        }
        let fraction = whole_part(id).map(|digits| &id[digits.len()..]);
        if std::mem::take(&mut table.is_empty) {
            table.fraction = fraction.map(Into::into);
        }
        table.fraction.take_if(|usual| Some(usual.as_str()) != fraction);
        let is_total = !has_split && TOTALS.iter().any(|it| it.eq_ignore_ascii_case(id));
        table.total.set(is_total.then_some(known));
        Ok(())
    }

    fn table_of(&self, kind: Option<&str>) -> Option<&TableIds<'a>> {
        self.tables.iter().find(|table| table.file.name.as_deref() == kind)
    }

    /// A column of integers becomes one of floats at its first gap, so `7.0` finds `7` and `7` finds `7.0`. They do
    /// only if all ids are written one way: among codes such as `250.0` and `250.1`, `250` is another.
    pub fn find(&self, kind: Option<&str>, id: &str) -> Option<u32> {
        self.names.find(&qualified(kind, id)).or_else(|| {
            // A float has rounded a longer number.
            let digits = whole_part(id).map(String::from).or_else(|| without_exponent(id));
            let digits = digits.filter(|digits| digits.len() <= f64::DIGITS as usize)?;
            self.names.find(&qualified(kind, &format!("{digits}{}", self.table_of(kind)?.fraction.as_ref()?)))
        })
    }

    /// The vertex at an end of an edge or a pair.
    pub fn end(&self, kind: Option<&str>, id: &str) -> Result<u32> {
        if let Some(vertex) = self.find(kind, id) {
            self.tables.iter().filter(|it| it.total.get() == Some(vertex)).for_each(|it| it.total.set(None));
            return Ok(vertex);
        }
        let Some(TableIds { file, doubted_header, .. }) = self.table_of(kind) else {
            bad_input!("{id:?} is no vertex; write it as KIND:ID, or name this table KIND:TYPE:KIND=FILE")
        };
        let advice = if doubted_header.as_deref() == Some(id) {
            "if that table has no header, add --no-header vertices"
        } else {
            "add the vertex or drop the edge"
        };
        bad_input!("{id:?} is not an id in {}; {advice}", file.path.display())
    }

    /// Called once all edges and pairs have been read.
    pub fn finish(self) -> Result<()> {
        if let Some(table) = self.tables.iter().find(|table| table.total.get().is_some()) {
            bad_input!(
                "the last row of {} looks like a total, and has no split and no edge; remove it, or move it up if it \
                 is a vertex",
                table.file.path.display()
            );
        }
        self.names.finish()
    }
}

/// The digits of a whole number as NumPy writes it, with all of them, or as R does where that is shorter, as in `1e+05`.
/// Others, such as `1.23457e+06`, have been rounded.
fn without_exponent(id: &str) -> Option<String> {
    let (mantissa, _) = id.split_once("e+")?;
    let digits = id.parse::<f64>().ok().filter(|it| it.fract() == 0.0)?.to_string();
    (mantissa.len() > digits.len() || id.len() < digits.len()).then_some(digits)
}

/// A name within a kind.
pub(super) fn qualified<'a>(kind: Option<&str>, name: &'a str) -> Cow<'a, str> {
    kind.map_or(name.into(), |kind| format!("{kind}:{name}").into())
}
