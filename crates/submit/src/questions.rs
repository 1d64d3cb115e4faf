//! The user's questions about pairs, in the user's own names: reading them, and finding the dataset's numbers for them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, ensure};
use stratum_base::{BadInput, TileId, bad_input};
use stratum_graph::partial::Part;
use stratum_graph::{Dataset, IDS_FILE, Meta, PAIR_TYPES_FILE, Vertex};
use stratum_supply::OnDemand;

/// The pairs of so many tiles are fetched from a bucket at once.
const FETCHED_TILES: usize = 256;

/// One line of the user's file.
pub struct Line {
    /// As it is written.
    pub text: String,
    /// The original id of each vertex that it names.
    pub vertices: Vec<u32>,
    /// Its type of pair, or 0 if they have none.
    pub pair_type: u32,
}

/// Visits one of a dataset's files of names, as they are written in questions and answers. Tabs part the fields there, so
/// one within a name is shown by its symbol. Returns whether there is such a file.
pub(crate) fn each_name(dataset: &Dataset, file: &str, mut visit: impl FnMut(u32, String)) -> Result<bool> {
    dataset.each_name(file, |number, name| {
        visit(number, if name.contains('\t') { name.replace('\t', "␉") } else { name })
    })
}

/// The names in a short `file`, which are the numbers below `count` if the dataset has none.
pub(crate) fn all_names(dataset: &Dataset, file: &str, count: usize) -> Result<Vec<String>> {
    let mut names = Vec::new();
    if !each_name(dataset, file, |_, name| names.push(name))? {
        names.extend((0..count).map(|number| number.to_string()));
    }
    names.truncate(count);
    Ok(names)
}

/// The numbers of those of `names` that the dataset knows, all below `count`. Where it has no names, numbers are.
fn numbers<'n>(
    dataset: &Dataset,
    file: &str,
    count: u64,
    names: HashSet<&'n str>,
) -> Result<HashMap<&'n str, u32>> {
    let (mut found, mut twice) = (HashMap::new(), None);
    let note = |number, name: String| {
        if names.get(&*name).is_some_and(|&name| found.insert(name, number).is_some()) {
            twice = Some(name);
        }
    };
    if !each_name(dataset, file, note)? {
        let parsed = names.iter().filter_map(|&name| Some((name, name.parse().ok()?)));
        found.extend(parsed);
    }
    if let Some(name) = twice {
        bad_input!("{name:?} stands for two lines of the dataset's {file}; rename one, and import it again");
    }
    found.retain(|_, &mut number| u64::from(number) < count);
    Ok(found)
}

/// Reads lines of `ends` vertices, and a type if the dataset's pairs have any, with tabs between them.
pub fn read(path: &Path, ends: usize, dataset: &Dataset) -> Result<Vec<Line>> {
    let (meta, place) = (dataset.meta(), path.display());
    let types = meta.pairs.as_ref().map_or(0, |it| it.types);
    let text = stratum_base::input::open_text(path)
        .and_then(std::io::read_to_string)
        .map_err(|error| BadInput(format!("cannot read {place}: {error}")))?;
    // Spreadsheets begin with a byte order mark.
    let text = text.trim_start_matches('\u{feff}');
    let lines = Vec::from_iter(text.lines().map(|line| (line, Vec::from_iter(line.split('\t')))));
    let fields = || lines.iter().map(|(_, fields)| fields.iter().copied());
    let vertices =
        numbers(dataset, IDS_FILE, meta.vertices, fields().flat_map(|it| it.take(ends)).collect())?;
    let named_types = fields().flat_map(|it| it.skip(ends)).collect();
    let named_types = numbers(dataset, PAIR_TYPES_FILE, types.into(), named_types)?;
    let mut all = Vec::new();
    for ((line, fields), number) in lines.iter().zip(1..).filter(|((line, _), _)| !line.is_empty()) {
        if fields.len() != ends + usize::from(types > 0) {
            let wanted = ["one vertex", "two vertices"][ends - 1];
            let typed = if types > 0 { " and a type" } else { "" };
            bad_input!("line {number} of {place} is {line:?}; give {wanted}{typed}, with tabs between them");
        }
        let find = |known: &HashMap<&str, u32>, what: &str, name: &str| {
            let unknown = || BadInput(format!("line {number} of {place} has the unknown {what} {name:?}"));
            known.get(name).copied().ok_or_else(unknown)
        };
        all.push(Line {
            text: line.to_string(),
            vertices: fields[..ends]
                .iter()
                .map(|it| find(&vertices, "vertex", it))
                .collect::<Result<_, _>>()?,
            pair_type: fields.get(ends).map_or(Ok(0), |name| find(&named_types, "type", name))?,
        });
    }
    Ok(all)
}

/// Refuses a run that was not trained on pairs.
pub fn require_pairs(trained: &Meta) -> Result<&stratum_graph::Pairs> {
    let none = || BadInput("the run's dataset has no pairs, so its model scores none".into());
    Ok(trained.pairs.as_ref().ok_or_else(none)?)
}

/// Those of some `types` that no training pair has in the run's dataset, which is at `location`. A decoder has learned
/// nothing for them. As a rule the first few tiles have all the others, and no more is read.
pub fn untrained(location: &str, trained: &Meta, mut types: BTreeSet<u32>) -> Result<BTreeSet<u32>> {
    let (source, mut ends) = (OnDemand::open(location)?, Vec::new());
    ensure!(source.dataset().meta().trains_like(trained), "{location} is no longer the run's dataset");
    for tiles in Vec::from_iter((0..trained.tiles()).map(TileId)).chunks(FETCHED_TILES) {
        if types.is_empty() {
            break;
        }
        source.fetch(&Vec::from_iter(tiles.iter().flat_map(|&it| Part::splits(trained, it))), &|| Ok(()))?;
        for &tile in tiles {
            source.dataset().read_pairs(tile, &mut ends)?;
            let learned = ends.iter().filter(|end| end.split() == Vertex::TRAIN);
            learned.for_each(|end| _ = types.remove(&(end.pair_type() as u32)));
        }
    }
    Ok(types)
}

/// Refuses the first of the `lines` whose type `is_untrained`.
pub fn refuse_untrained(lines: &[Line], is_untrained: impl Fn(u32) -> bool) -> Result<()> {
    if let Some(Line { text, .. }) = lines.iter().find(|it| is_untrained(it.pair_type)) {
        bad_input!("no training pair has the type of {text:?}, so the model has learned nothing about it");
    }
    Ok(())
}
