//! Lists that were saved as text, as Python, PostgreSQL or R prints them.

use std::borrow::Cow;

use anyhow::Result;
use stratum_base::bad_input;

use super::cell::Cell;

/// The inside of such a list. Names that only begin and end with brackets, as `[2Fe-2S] binding [GO:1]` does, are none.
pub(super) fn within_brackets(text: &str) -> Option<&str> {
    if ["()", "set()", "character(0)", "integer(0)", "numeric(0)"].contains(&text) {
        return Some("");
    }
    let brackets = [("[", ']'), ("{", '}'), ("c(", ')')];
    let tuple = text.contains(',').then_some(("(", ')'));
    brackets.into_iter().chain(tuple).find_map(|(open, close)| {
        let inside = text.strip_prefix(open)?.strip_suffix(close)?;
        let (mut rest, mut depth) = (inside, 0usize);
        while let Some(next) = rest.chars().next() {
            depth = (depth + usize::from(open.ends_with(next))).checked_sub(usize::from(next == close))?;
            // A mark within a word, as in `5'-end`, opens nothing.
            let is_apart = !inside[..inside.len() - rest.len()].ends_with(char::is_alphanumeric);
            rest = quoted(rest).filter(|_| is_apart).map_or(&rest[next.len_utf8()..], |(_, after)| after);
        }
        Some(inside)
    })
}

/// The name in quotes that `text` begins with, and what follows it.
fn quoted(text: &str) -> Option<(Cow<'_, str>, &str)> {
    if let Some(call) = text.strip_prefix("np.str_(").filter(|it| it.starts_with(['\'', '"'])) {
        return quoted(call).and_then(|(name, after)| Some((name, after.strip_prefix(')')?)));
    }
    let mark = text.chars().next().filter(|it| ['\'', '"'].contains(it))?;
    let mut is_escaped = false;
    let is_end = |it: char| {
        let is_end = it == mark && !is_escaped;
        is_escaped = it == '\\' && !is_escaped;
        is_end
    };
    let (name, after) = text[1..].split_once(is_end)?;
    let unescaped =
        || Vec::from_iter(name.split(r"\\").map(|it| it.replace(&format!("\\{mark}"), &text[..1])));
    Some((if name.contains('\\') { unescaped().join(r"\").into() } else { name.into() }, after))
}

/// The names that `separator` parts in the inside of a list. It parts none that is in quotes.
pub(super) fn names_in<'a>(list: &'a str, separator: &str) -> Vec<Cow<'a, str>> {
    let (mut names, mut left) = (Vec::new(), Some(list));
    while let Some(text) = left.map(str::trim_start) {
        let cut =
            |text: &'a str| text.split_once(separator).map_or((text, None), |(it, rest)| (it, Some(rest)));
        let name;
        (name, left) = match quoted(text).map(|(name, after)| (name, cut(after))) {
            Some((name, (gap, rest))) if gap.trim().is_empty() => (name, rest),
            _ => (cut(text).0.trim_end().into(), cut(text).1),
        };
        names.push(name);
    }
    names
}

/// Refuses what a list was cut into, if that is still a list.
pub(super) fn check_are_names(terms: &[String]) -> Result<()> {
    for term in terms {
        if let Some((_, after)) = quoted(term)
            && let Some(at) = after.find(['\'', '"']).filter(|&at| at > 0 && quoted(&after[at..]).is_some())
            && !after[..at].contains(char::is_alphanumeric)
        {
            let separator = after[..at].trim().chars().next().unwrap_or(' ');
            bad_input!("the label {term:?} is still a list; give --label-separator '{separator}'");
        }
    }
    Ok(())
}

/// Whether a list's item is a 0, a 1 or a gap, as in a row of flags.
pub(super) fn is_flag(term: &str) -> bool {
    let bare = term.strip_prefix("np.").and_then(|it| it.split_once('(')?.1.strip_suffix(')'));
    let cell = Cell::Text(bare.unwrap_or(term));
    cell.says_missing() || cell.number().is_some_and(|it| it.is_nan() || it == 0.0 || it == 1.0)
}

#[test]
fn a_list_gives_the_names_that_were_saved() {
    for (text, separator, names) in [
        ("['a, b', 'c']", ",", ["a, b", "c"]),
        (r#"["5'-end, a", 'it\'s']"#, ",", ["5'-end, a", "it's"]),
        ("['a b'\n 'c]']", " ", ["a b", "c]"]),
        (r#"{a,"b,c"}"#, ",", ["a", "b,c"]),
        ("(np.str_('a,b'), np.str_('c'))", ",", ["a,b", "c"]),
        ("[2Fe-2S] 5'-a [GO:1]; 3'-b [GO:2]", ";", ["[2Fe-2S] 5'-a [GO:1]", "3'-b [GO:2]"]),
        ("'tis|b", "|", ["'tis", "b"]),
    ] {
        assert_eq!(names_in(within_brackets(text).unwrap_or(text), separator), names);
    }
}
