//! Refuses labels that have two readings. How often each occurs is the evidence: classes repeat, measurements differ
//! or fill a scale, and a list is rarer than what it lists.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::bad_input;

use super::cell::Cell;
use super::lists::within_brackets;

/// More names than this that are all whole numbers with a unit, as `12 nM` is, are not taken for classes unasked.
const MOST_GRADES: usize = 20;
/// Fewer names than this may be made of others by chance.
const TELLING_LISTS: usize = 3;
/// No catalogue has more digits after the point of a code.
const CODE_DECIMALS: usize = 4;
/// Fewer values than this fill a scale as often by being codes, such as 0, 0.5 and 1.
const TELLING_STEPS: usize = 4;
const CURRENCIES: [&str; 9] = ["$", "€", "£", "¥", "USD", "EUR", "GBP", "JPY", "CNY"];
/// What people write for a label that they do not know, without case, spaces and marks.
const PLACEHOLDERS: &str = "na nan nd null nil unk unknown missing unlabeled unlabelled nolabel nodata undefined \
                            notavailable tbd";
pub(super) const NAMES_OR_QUANTITIES: &str =
    "add --task classes if the labels are names, or --task regression if they are quantities";

/// The distinct labels of a column, each with the number of rows that have it.
pub(super) type Tally<'a> = [(&'a str, u64)];

/// Refuses a name that may stand for no label, unless it is among the `meant`.
pub(super) fn check_placeholders(place: &str, tally: &Tally, meant: &[String]) -> Result<()> {
    let has_words = tally.iter().any(|(name, _)| name.contains(char::is_alphanumeric));
    let is_placeholder = |name: &str| match name.to_lowercase().replace(|it: char| !it.is_alphanumeric(), "")
    {
        // Strands and test results are all marks: `+` and `-`.
        word if word.is_empty() => has_words || name.contains(['?', '.']),
        // A spreadsheet's errors, such as `#REF!`.
        _ if name.starts_with('#') && name.ends_with(['!', '?']) => true,
        // Sodium and neodymium.
        _ if ["Na", "Na+", "Nd"].contains(&name) => false,
        word => PLACEHOLDERS.split(' ').any(|it| it == word),
    };
    if let Some((name, _)) =
        tally.iter().find(|(name, _)| is_placeholder(name) && meant.iter().all(|it| it != name))
    {
        bad_input!(
            "{place} have {name:?}, which may stand for no label; add --missing-label='{name}' if it does, or \
             --class-name='{name}' if it is a class"
        );
    }
    Ok(())
}

/// The two outermost of some numbers that differ, on one side of zero.
#[derive(Serialize, Deserialize)]
pub(super) struct Outermost {
    sign: f32,
    /// Times that sign, the greater first.
    values: [f32; 2],
    /// The first, as the table writes it.
    written: String,
}

impl Outermost {
    pub fn on_both_sides() -> [Self; 2] {
        [-1.0, 1.0].map(|sign| Self { sign, values: [f32::NEG_INFINITY; 2], written: String::new() })
    }

    pub fn see(&mut self, value: f32, row: &[Cell]) {
        let ([first, second], outward) = (self.values, self.sign * value);
        if outward > first {
            let cell = row.iter().find(|cell| cell.number().is_some_and(|it| it as f32 == value));
            self.written = cell.map_or_else(|| value.to_string(), |it| it.text().into());
        }
        if outward > second && outward != first {
            self.values = [first.max(outward), first.min(outward)];
        }
    }

    pub fn merge(&mut self, later: Self) {
        let written = if later.values[0] > self.values[0] { later.written } else { self.written.clone() };
        later.values.into_iter().for_each(|it| self.see(self.sign * it, &[]));
        self.written = written;
    }

    /// Refuses a row of nines far beyond all other labels, as surveys write for a missing one.
    pub fn check_is_no_placeholder(&self, place: &str) -> Result<()> {
        let ([first, second], written) = (self.values, &self.written);
        if [99.0, 999.0, 9999.0, 99999.0].contains(&first.trunc())
            && second.is_finite()
            && second < first / 2.0
        {
            let (side, or_class) = if self.sign < 0.0 {
                ("below", "")
            } else {
                ("above", ", or --task classes if it is a class")
            };
            bad_input!(
                "{place} have {} far {side} all others, which may stand for no label; add --missing-label={written} \
                 if it does, or --task regression if it is a quantity{or_class}",
                self.sign * first
            );
        }
        Ok(())
    }
}

/// Refuses names that are more likely quantities, or lists of names.
pub(super) fn check_are_classes(place: &str, tally: &Tally) -> Result<()> {
    if let Some(name) = find_amount(tally) {
        bad_input!(
            "{place} are text that looks like quantities, such as {name:?}; write plain numbers, or add \
             --decimal-comma if they have one, or --task classes if they are names"
        );
    }
    if let Some((name, separator)) = find_list(tally) {
        bad_input!(
            "{place} look like lists, such as {name:?}; add --label-separator '{separator}' to give a vertex each \
             label that it lists, or --task classes if each list is one class"
        );
    }
    Ok(())
}

/// Refuses fractions that repeat as the codes of classes do. Rounded measurements and ratings repeat too, but they
/// pass through whole numbers, and the middle half of the rows leaves few steps of their scale out.
pub(super) fn check_are_quantities(place: &str, tally: &Tally) -> Result<()> {
    let as_code = |&(text, rows): &(&str, u64)| {
        let is_short = text.split_once('.').is_none_or(|(_, decimals)| decimals.len() <= CODE_DECIMALS);
        let is_plain = text.bytes().all(|it| it.is_ascii_digit() || it == b'.');
        Some((text.parse::<f64>().ok().filter(|_| is_short && is_plain)?, rows))
    };
    let Some(mut codes) = tally.iter().map(as_code).collect::<Option<Vec<_>>>() else { return Ok(()) };
    codes.sort_by(|a, b| a.0.total_cmp(&b.0));
    let Some((example, _)) = codes.iter().find(|it| it.0.fract() > 0.0) else { return Ok(()) };
    let step = codes.windows(2).map(|it| it[1].0 - it[0].0).fold(f64::INFINITY, f64::min);
    let (rows, mut below) = (rows_of(tally), 0);
    let middle = codes.windows(2).filter(|it| {
        below += it[0].1;
        (rows..=3 * rows).contains(&(4 * below))
    });
    let (holes, steps): (Vec<_>, Vec<_>) = middle.partition(|it| it[1].0 - it[0].0 > 1.5 * step);
    let repeat =
        2 * codes.iter().filter(|it| it.1 > 1).count() > codes.len() && rows >= 3 * codes.len() as u64;
    if repeat
        && (codes.len() < TELLING_STEPS
            || 4 * holes.len() > steps.len()
            || codes.iter().all(|it| it.0.fract() > 0.0))
    {
        bad_input!(
            "{place} have only {} values in {rows} rows, such as {example}, which may be the codes of classes; \
             {NAMES_OR_QUANTITIES}",
            codes.len()
        );
    }
    Ok(())
}

fn rows_of(tally: &Tally) -> u64 {
    tally.iter().map(|it| it.1).sum()
}

/// One of the names, if most are a number with a unit.
fn find_amount<'a>(tally: &Tally<'a>) -> Option<&'a str> {
    let are_many = tally.len() > MOST_GRADES;
    let mostly_differ = are_many && 2 * tally.len() as u64 > rows_of(tally);
    let is_amount = |name: &&str| {
        number_in(name).is_some_and(|(before, number)| {
            // `E11.9` and `BA.2.75` are codes, and `cluster 21` is a name.
            let stands_apart = !before.trim_end_matches(['.', '-', '_']).ends_with(char::is_alphabetic);
            let is_currency = before.len() == 3 && before.bytes().all(|it| it.is_ascii_uppercase());
            mostly_differ
                || CURRENCIES.contains(&name.replace(number, "").trim())
                || number.contains(['.', ',']) && (stands_apart || is_currency)
                || are_many && !before.contains(char::is_alphabetic)
        })
    };
    let mut amounts = tally.iter().map(|it| it.0).filter(is_amount);
    let numbered = tally.iter().filter(|it| number_in(it.0).is_some()).count();
    amounts.next().filter(|_| 2 * numbered > tally.len())
}

/// What comes before the only number in a name, and that number, which may have the marks of any locale.
fn number_in(name: &str) -> Option<(&str, &str)> {
    let is_digit = |it: char| it.is_ascii_digit();
    let (first, last) = (name.find(is_digit)?, name.rfind(is_digit)?);
    let number = &name[first..=last];
    let has_only_marks = number.chars().all(|it| is_digit(it) || it.is_whitespace() || ".,'".contains(it));
    // Enzymes are numbered as in 2.7.11.1.
    let is_code = number.matches('.').count() > 1 && !number.contains(',');
    let is_interval = name.starts_with('[') || name.ends_with(']') || number.contains(", ");
    (has_only_marks && !is_code && !is_interval).then_some((&name[..first], number))
}

/// A name that joins others, and what it joins them with.
pub(super) fn find_list<'a>(tally: &Tally<'a>) -> Option<(&'a str, &'static str)> {
    let names = || tally.iter().map(|it| it.0);
    if names().all(|name| within_brackets(name).is_some()) {
        let has_commas = names().any(|name| name.contains(','));
        return Some((names().max_by_key(|name| name.len())?, if has_commas { "," } else { " " }));
    }
    let rows = HashMap::from_iter(tally.iter().copied());
    let marks = ["|", ";", ",", "/", "+", "&", " and ", " ", ":", "_", "-"];
    marks.into_iter().find_map(|mark| Some((joined_by(tally, &rows, mark)?, mark)))
}

/// A name that `separator` makes a list of others, if the names show that it does.
fn joined_by<'a>(tally: &Tally<'a>, rows: &HashMap<&str, u64>, separator: &'static str) -> Option<&'a str> {
    let parts = |name: &'a str| name.split(separator).map(str::trim);
    let mut joined = tally.iter().map(|it| it.0).filter(|name| name.contains(separator));
    if "|;".contains(separator) {
        let mut uses = HashMap::<&str, usize>::new();
        tally.iter().flat_map(|it| parts(it.0)).for_each(|it| *uses.entry(it).or_default() += 1);
        let are_exceptions = joined.clone().count() < tally.len();
        return joined.find(|name| are_exceptions || parts(name).any(|part| uses[part] > 1));
    }
    // The others also stand within one name, as in "T cell, naive". There each part has its place, or comes twice, as in
    // the genotype "A/A". The parts of lists stand alone too, or now first and now later.
    let is_list = |name: &&'a str| {
        let is_rarer =
            |times: u64| parts(name).any(|part| rows.get(part).is_some_and(|&it| it > times * rows[name]));
        if parts(name).all(|part| rows.contains_key(part)) {
            return ", ".contains(separator) || is_rarer(1);
        }
        // The sign in "CD4+ T cell" belongs to the word before it.
        let is_sign =
            separator == "+" && !name.contains(" +") && (name.contains("+ ") || name.ends_with('+'));
        ",/+&".contains(separator) && !is_sign && is_rarer(4)
    };
    if let Some(name) = joined.clone().find(is_list) {
        return Some(name);
    }
    let repeats_a_part = |name| parts(name).skip(1).any(|part| Some(part) == parts(name).next());
    if ":_-".contains(separator) || joined.clone().any(repeats_a_part) {
        return None;
    }
    let first = HashSet::<&str>::from_iter(joined.clone().filter_map(|name| parts(name).next()));
    let later = HashSet::<&str>::from_iter(joined.clone().flat_map(|name| parts(name).skip(1)));
    let is_term = |part| rows.contains_key(part) || first.contains(part) && later.contains(part);
    joined.filter(|name| parts(name).all(is_term)).nth(TELLING_LISTS - 1)
}
