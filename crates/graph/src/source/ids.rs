//! The user's ids of vertices, by which edges and pairs find their ends.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;
use xxhash_rust::xxh3::xxh3_64;

use super::batch::Column;
use super::cell::{Cell, whole_part};
use super::id_map::{IdMap, Key};
use super::names::check_name;
use super::table::Table;
use crate::Sharing;
use crate::meta::MAX_VERTICES;
use crate::names::IDS_FILE;
use crate::scratch::ScratchFile;
use crate::tasks::Blob;
use crate::workspace::{Workspace, ranges};

/// What a spreadsheet calls the row of sums below a table.
const TOTALS: [&str; 5] = ["total", "totals", "grand total", "sum", "average"];

/// The ids of one table of vertices after another, and then those that only edges or pairs have.
pub(super) struct Ids {
    map: IdMap,
    count: u32,
    /// A worker has none unless it must match them with an older dataset's, as only the leader's becomes part of the dataset.
    file: Option<BufWriter<ScratchFile>>,
    kinds: Vec<Kind>,
    /// The kind of each vertex that is in no table.
    unlisted: Vec<u16>,
    /// A hash of each id, if pairs are drawn.
    hashes: Option<Vec<u32>>,
    /// All that has followed the digits of a whole number, such as nothing or `.0`.
    fractions: BTreeSet<String>,
    /// How those that are in no table have been written with an exponent.
    notations: BTreeSet<Notation>,
    /// Whether an id of over 15 characters has been found under another spelling.
    has_joined_long_ids: AtomicBool,
}

/// The ids of a kind, or all of them if there are no kinds.
#[derive(Default)]
struct Kind {
    name: Option<String>,
    /// Of its table.
    path: PathBuf,
    /// The name of its column of ids, if its first line might have been a row.
    doubted_header: Option<String>,
    /// As in [`Spellings`].
    fraction: Option<String>,
    /// The last row, if it is called as a row of sums is, and whether anything is linked to it.
    total: Option<(u32, AtomicBool)>,
}

/// How the ids in some consecutive rows of a table are written.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Spellings {
    pub rows: u64,
    /// What follows the digits, such as nothing or `.0`, while all ids are whole numbers that are written alike.
    fraction: Option<String>,
    /// All that has followed the digits of a whole number.
    fractions: BTreeSet<String>,
    /// Whether the last row is called as a row of sums is.
    ends_in_total: bool,
}

impl Spellings {
    pub fn see(&mut self, id: &str, has_split: bool) {
        let fraction = fraction_of(id);
        if let Some(new) = fraction.filter(|it| !self.fractions.contains(*it)) {
            self.fractions.insert(new.into());
        }
        self.follow(1, fraction, !has_split && TOTALS.iter().any(|it| it.eq_ignore_ascii_case(id)));
    }

    pub fn append(&mut self, later: Self) {
        if later.rows > 0 {
            self.follow(later.rows, later.fraction.as_deref(), later.ends_in_total);
            self.fractions.extend(later.fractions);
        }
    }

    fn follow(&mut self, rows: u64, fraction: Option<&str>, ends_in_total: bool) {
        if self.rows == 0 {
            self.fraction = fraction.map(Into::into);
        }
        self.fraction.take_if(|usual| Some(usual.len()) != fraction.map(str::len));
        (self.rows, self.ends_in_total) = (self.rows + rows, ends_in_total);
    }
}

impl Ids {
    pub fn new(workspace: &Workspace, are_hashed: bool) -> Result<Self> {
        let is_listed = workspace.options.sharing != Sharing::Worker || workspace.options.like.is_some();
        let file = is_listed.then(|| workspace.create(IDS_FILE));
        Ok(Self {
            map: IdMap::new(),
            count: 0,
            file: file.transpose()?.map(|it| BufWriter::with_capacity(1 << 16, it)),
            kinds: Vec::new(),
            unlisted: Vec::new(),
            hashes: are_hashed.then(Vec::new),
            fractions: BTreeSet::new(),
            notations: BTreeSet::new(),
            has_joined_long_ids: false.into(),
        })
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn are_hashed(&self) -> bool {
        self.hashes.is_some()
    }

    /// A number that depends on a vertex's id alone. The ids must be hashed.
    pub fn hash_of(&self, vertex: u32) -> u32 {
        self.hashes.as_ref().expect("pairs are drawn")[vertex as usize]
    }

    /// Returns the number of the kind, for its keys.
    pub fn begin_table(&mut self, name: Option<&str>, table: &Table, id_column: usize) -> usize {
        let doubted_header = table.is_header_assumed().then(|| table.columns[id_column].clone());
        self.kinds.push(Kind {
            name: name.map(Into::into),
            path: table.path.clone(),
            doubted_header,
            ..Kind::default()
        });
        self.kinds.len() - 1
    }

    /// Makes a kind known that may have no table.
    pub fn allow_kind(&mut self, name: Option<&str>) {
        if self.number_of(name).is_none() {
            self.kinds.push(Kind { name: name.map(Into::into), ..Kind::default() });
        }
    }

    /// Numbers the rows of the latest table on all threads, from what its tasks have written. Returns the first row whose
    /// id was given before.
    pub fn add_table(&mut self, workspace: &Workspace, [keys, hashes]: [Blob; 2]) -> Result<Option<u64>> {
        let (first, key_bytes) = (self.count, size_of::<Key>() as u64);
        let rows = keys.bytes() / key_bytes;
        check_count(u64::from(first) + rows)?;
        workspace.room_beside(u64::from(first) + rows)?;
        workspace.check_room_for_arrays(rows, 32)?;
        self.map.reserve(first, rows as usize);
        let at_once = (workspace.scan_bytes() / key_bytes).min(1 << 16);
        let repeats = crate::tasks::in_any_order(ranges(rows, at_once)).map(|rows| {
            workspace.report_again()?;
            Ok(self.map.insert_all(first + rows.start as u32, &keys.read(rows)?))
        });
        let repeat = repeats.collect::<Result<Vec<_>>>()?.into_iter().flatten().min();
        self.count += rows as u32;
        if let Some(all) = &mut self.hashes {
            all.extend(hashes.load::<u32>()?);
        }
        Ok(repeat.map(|vertex| u64::from(vertex - first)))
    }

    /// Ends that table, whose rows are all sound. `lines` has its ids.
    pub fn end_table(&mut self, workspace: &Workspace, spellings: Spellings, lines: Blob) -> Result<()> {
        let kind = self.kinds.last_mut().expect("a table was begun");
        kind.fraction = spellings.fraction;
        kind.total = spellings.ends_in_total.then(|| (self.count - 1, AtomicBool::new(false)));
        self.fractions.extend(spellings.fractions);
        // All tables come before the first id that is written through the buffer.
        let Some(file) = self.file.as_ref().map(BufWriter::get_ref) else { return Ok(()) };
        let (start, spans) = (file.bytes(), ranges(lines.bytes(), workspace.scan_bytes()));
        spans
            .into_par_iter()
            .try_for_each(|span| Ok(file.write_at(&lines.read(span.clone())?, start + span.start)?))
    }

    /// Adds a vertex that [`Self::find`] does not know.
    pub fn add_unlisted(&mut self, kind: Option<&str>, id: &str) -> Result<u32> {
        let Some((kind, id)) = self.within_kind(kind, id) else { return self.refuse(kind, id) };
        let (notation, digits) = Notation::of(id).unzip();
        let digits = digits.or_else(|| digits_of(id));
        let mut spellings = digits.iter().flat_map(|digits| {
            let plain = self.fractions.iter().map(move |it| format!("{digits}{it}"));
            plain.chain(self.notations.iter().filter_map(move |it| it.spell(digits)))
        });
        if let Some(other) = spellings.find(|it| self.find_exactly(kind, it).is_some()) {
            bad_input!(
                "the ids {other:?} and {id:?} are one number; write them alike, or list them in a table of vertices"
            );
        }
        self.notations.extend(notation);
        self.unlisted.push(kind as u16);
        check_name(id).and_then(|()| check_count(u64::from(self.count) + 1))?;
        self.map.reserve(self.count, 1);
        if self.map.insert_all(self.count, &[Key::of(kind, Cell::Text(id))]).is_some() {
            return refuse_repeat(id);
        }
        if let Some(new) = fraction_of(id).filter(|it| !self.fractions.contains(*it)) {
            self.fractions.insert(new.into());
        }
        let name = self.kinds[kind].name.as_deref();
        self.hashes.iter_mut().for_each(|all| all.push(hash_of(name, id)));
        self.file.iter_mut().try_for_each(|file| writeln!(file, "{}", qualified(name, id)))?;
        self.count += 1;
        Ok(self.count - 1)
    }

    /// The kind of each vertex that is in no table.
    pub fn unlisted(&self) -> impl ExactSizeIterator<Item = Option<&str>> {
        self.unlisted.iter().map(|&kind| self.kinds[usize::from(kind)].name.as_deref())
    }

    fn number_of(&self, kind: Option<&str>) -> Option<usize> {
        self.kinds.iter().position(|it| it.name.as_deref() == kind)
    }

    /// The number of an id's kind, and the id within that. Where a table names no kinds, it may be written `kind:id`.
    fn within_kind<'i>(&self, kind: Option<&str>, id: &'i str) -> Option<(usize, &'i str)> {
        self.number_of(kind).map(|number| (number, id)).or_else(|| {
            let (kind, id) = id.split_once(':')?;
            Some((self.number_of(Some(kind))?, id))
        })
    }

    fn find_exactly(&self, kind: usize, id: &str) -> Option<u32> {
        self.map.find(Key::of(kind, Cell::Text(id)))
    }

    /// A column of integers becomes one of floats at its first gap, so `7.0` finds `7` and `7` finds `7.0`. They do
    /// only if all ids are written one way: among codes such as `250.0` and `250.1`, `250` is another.
    pub fn find(&self, kind: Option<&str>, id: &str) -> Option<u32> {
        let (kind, id) = self.within_kind(kind, id)?;
        self.find_exactly(kind, id).or_else(|| {
            let fraction = self.kinds[kind].fraction.as_ref()?;
            let digits = digits_of(id)?;
            let found = self.find_exactly(kind, &format!("{digits}{fraction}"))?;
            if digits.len() > f64::DIGITS as usize {
                self.has_joined_long_ids.store(true, Relaxed);
            }
            Some(found)
        })
    }

    /// The vertices at one end of some edges or pairs.
    pub fn ends(&self, kind: Option<&str>, column: &Column, rows: usize) -> Vec<Option<u32>> {
        let exact = self.number_of(kind).map(|kind| self.map.find_all(&keys_of(kind, column, rows)));
        let mut ends = exact.unwrap_or_else(|| vec![None; rows]);
        for (row, end) in ends.iter_mut().enumerate().filter(|it| it.1.is_none()) {
            *end = self.find(kind, &column.cell(row).text());
        }
        ends
    }

    /// The vertices that may be rows of sums.
    pub fn totals(&self) -> impl Iterator<Item = u32> {
        self.kinds.iter().filter_map(|it| Some(it.total.as_ref()?.0))
    }

    /// One of those that has an edge or a pair is no such row.
    pub fn note_links(&self, has_link: impl Fn(u32) -> bool) {
        for (total, is_linked) in self.kinds.iter().filter_map(|it| it.total.as_ref()) {
            is_linked.fetch_or(has_link(*total), Relaxed);
        }
    }

    /// Refuses an end that is no vertex.
    pub fn refuse<T>(&self, kind: Option<&str>, id: &str) -> Result<T> {
        let Some(Kind { path, doubted_header, .. }) = self.number_of(kind).map(|it| &self.kinds[it]) else {
            bad_input!("{id:?} is no vertex; write it as KIND:ID, or name this table KIND:TYPE:KIND=FILE")
        };
        let advice = if doubted_header.as_deref() == Some(id) {
            "if that table has no header, add --no-header vertices"
        } else {
            "add the vertex or drop the edge, as --unknown-ends add or skip does"
        };
        bad_input!("{id:?} is not an id in {}; {advice}", path.display())
    }

    /// Called once all edges and pairs have been read.
    pub fn finish(mut self, workspace: &Workspace) -> Result<()> {
        if self.has_joined_long_ids.into_inner() {
            workspace.differs_since(1)?;
        }
        if let Some(kind) =
            self.kinds.iter().find(|it| it.total.as_ref().is_some_and(|total| !total.1.load(Relaxed)))
        {
            bad_input!(
                "the last row of {} looks like a total, and has no split and no edge; remove it, or move it up if it \
                 is a vertex",
                kind.path.display()
            );
        }
        Ok(self.file.iter_mut().try_for_each(Write::flush)?)
    }
}

fn keys_of(kind: usize, column: &Column, rows: usize) -> Vec<Key> {
    (0..rows).map(|row| Key::of(kind, column.cell(row))).collect()
}

/// A number that depends on an id and its kind alone.
pub(super) fn hash_of(kind: Option<&str>, id: &str) -> u32 {
    xxh3_64(qualified(kind, whole_part(id).unwrap_or(id)).as_bytes()) as u32
}

/// What follows the digits of a whole number.
fn fraction_of(id: &str) -> Option<&str> {
    whole_part(id).map(|digits| &id[digits.len()..])
}

fn check_count(vertices: u64) -> Result<()> {
    if vertices > MAX_VERTICES {
        bad_input!("a graph may have {MAX_VERTICES} vertices at most; leave some out");
    }
    Ok(())
}

pub(super) fn refuse_repeat<T>(id: &str) -> Result<T> {
    bad_input!("the id {id:?} was given before; keep one row for each vertex")
}

/// Whether an id is a float, or is written as one, that may have lost digits.
pub(super) fn may_be_rounded(id: Cell) -> bool {
    let text = id.text();
    match id {
        Cell::Float(_) | Cell::Double(_) => whole_part(&text).is_none(),
        _ => {
            let has_exponent = (text.contains("e+") || text.contains("E+")) && id.number().is_some();
            (has_exponent || whole_part(&text).is_some_and(|it| it != text)) && digits_of(&text).is_none()
        }
    }
}

/// The digits of a whole number, however it is written. A larger one than a float holds may have been rounded.
fn digits_of(id: &str) -> Option<String> {
    let digits = whole_part(id).map(String::from).or_else(|| without_exponent(id));
    digits
        .filter(|digits| digits.parse::<i64>().is_ok_and(|it| it.unsigned_abs() < 1 << f64::MANTISSA_DIGITS))
}

/// The digits of a whole number as NumPy writes it, with all of them, or as R does where that is shorter, as in `1e+05`.
/// Others, such as `1.23457e+06`, have been rounded.
fn without_exponent(id: &str) -> Option<String> {
    let (mantissa, _) = id.split_once("e+")?;
    let digits = id.parse::<f64>().ok().filter(|it| it.fract() == 0.0)?.to_string();
    (mantissa.len() > digits.len() || id.len() < digits.len()).then_some(digits)
}

/// A way to write a whole number with an exponent: NumPy's, R's `1e+05` or Java's `1.0E7`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Notation {
    decimals: usize,
    mark: &'static str,
    exponent_digits: usize,
}

impl Notation {
    /// An id's notation, and the digits of its number. `1E10` has none, since it may be a name.
    fn of(id: &str) -> Option<(Self, String)> {
        let mark = if id.contains('E') && id.contains('.') { "E" } else { "e+" };
        let (mantissa, exponent) = id.split_once(mark)?;
        let digits = digits_of(&id.parse::<f64>().ok()?.to_string())?;
        let decimals = mantissa.split_once('.').map_or(0, |it| it.1.len());
        Some((Self { decimals, mark, exponent_digits: exponent.len() }, digits))
    }

    /// Gives nothing if it would round the number.
    fn spell(&self, digits: &str) -> Option<String> {
        let (Self { decimals, mark, exponent_digits }, number) = (self, digits.parse::<f64>().ok()?);
        let text = format!("{number:.decimals$e}");
        let (mantissa, exponent) = text.split_once('e')?;
        (text.parse() == Ok(number)).then(|| format!("{mantissa}{mark}{exponent:0>exponent_digits$}"))
    }
}

/// A name within a kind.
pub(super) fn qualified<'a>(kind: Option<&str>, name: &'a str) -> Cow<'a, str> {
    kind.map_or(name.into(), |kind| format!("{kind}:{name}").into())
}
