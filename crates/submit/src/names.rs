//! What a new graph must agree on with the one that a run was trained on, for the model not to misread it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use stratum_base::{bad_input, warn};
use stratum_cluster::assignment::Subject;
use stratum_cluster::run_folder::{NAMES, RunFolder};
use stratum_graph::{
    CLASSES_FILE, Columns, Dataset, EDGE_TYPES_FILE, FEATURE_COLUMNS_FILE, IDS_FILE, Meta, NODE_TYPES_FILE,
    PAIR_TYPES_FILE, Span,
};
use stratum_model::formula::EdgeInput;
use stratum_model::{Model, Op, OpNode};
use stratum_protocol::store::Checksum;
use stratum_supply::Need;

use crate::User;

/// What a dataset's numbers stand for, as far as it says so.
#[derive(Default, Serialize, Deserialize)]
struct Names {
    feature_columns: Option<String>,
    kinds: Option<String>,
    edge_types: Option<String>,
    classes: Option<String>,
    ids: Option<Checksum>,
    /// Older runs have none, and lack some of the rest too.
    columns: Option<Columns>,
    /// Of each file of names. Older runs do not say.
    sha256: Option<BTreeMap<String, String>>,
}

impl Names {
    fn of(dataset: &Dataset) -> Result<Self> {
        let text = |file| anyhow::Ok(dataset.names(file)?.map(lossy_text).transpose()?);
        Ok(Self {
            feature_columns: text(FEATURE_COLUMNS_FILE)?,
            kinds: text(NODE_TYPES_FILE)?,
            edge_types: text(EDGE_TYPES_FILE)?,
            classes: text(CLASSES_FILE)?,
            ids: dataset.names(IDS_FILE)?.map(Checksum::of_stream).transpose()?,
            columns: Some(dataset.columns()?),
            sha256: Some(dataset.name_digests()?.clone()),
        })
    }

    /// These, and `others` where these have none.
    fn or(self, others: Self) -> Self {
        Self {
            feature_columns: self.feature_columns.or(others.feature_columns),
            kinds: self.kinds.or(others.kinds),
            edge_types: self.edge_types.or(others.edge_types),
            classes: self.classes.or(others.classes),
            ids: self.ids.or(others.ids),
            columns: self.columns.or(others.columns),
            sha256: self.sha256.or(others.sha256.filter(|_| self.ids.is_none() || self.ids == others.ids)),
        }
    }
}

fn lossy_text(mut file: impl Read) -> io::Result<String> {
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes).map(|_| String::from_utf8_lossy(&bytes).into_owned())
}

/// Refuses a new run whose dataset has lost its names, before anything is started.
pub(super) fn check_names(folder: &RunFolder, dataset: &Dataset) -> Result<()> {
    if folder.path(NAMES).exists() { Ok(()) } else { Names::of(dataset).map(drop) }
}

/// Keeps the names that a run begins with, since its dataset may be gone or replaced when a new graph comes.
pub(super) fn record_names(folder: &RunFolder, dataset: &Dataset) -> Result<()> {
    let recorded: Names = folder.read(NAMES)?.unwrap_or_default();
    if recorded.columns.is_some() {
        return Ok(());
    }
    folder.write_durably(NAMES, &recorded.or(Names::of(dataset)?))
}

/// Refuses the run's own dataset if pairs would go by other names than the run began with.
pub(super) fn check_same_names(folder: &RunFolder, dataset: &Dataset) -> Result<()> {
    let (old, new) = (folder.read::<Names>(NAMES)?.unwrap_or_default(), dataset.name_digests()?);
    let changed = match old.sha256 {
        Some(old) => [IDS_FILE, PAIR_TYPES_FILE].into_iter().find(|&file| old.get(file) != new.get(file)),
        None if old.ids.is_some() => {
            (old.ids != dataset.names(IDS_FILE)?.map(Checksum::of_stream).transpose()?).then_some(IDS_FILE)
        }
        None => None,
    };
    let Some(file) = changed else { return Ok(()) };
    bad_input!(
        "the dataset at {} has another {file} than the run began with; import or copy it again. If the new names are \
         meant, remove {NAMES} and .{NAMES}.spare from {}",
        dataset.folder().display(),
        folder.0.display()
    )
}

/// Refuses the dataset at `location` if the run's model would misread it.
pub(super) fn check_new_graph(
    folder: &RunFolder,
    trained: &Subject,
    location: &str,
    signature: Option<&str>,
    user: &User,
) -> Result<()> {
    if trained.model.keeps_its_graph {
        bad_input!(
            "the run's module keeps something of the first graph that it meets, such as the features' mean, and a run \
             saves only weights: keep that with `register_buffer` before training, or predict in torch"
        );
    }
    let dataset = user.open(location, Need::Structure)?;
    check_preparation(location, dataset.meta(), &trained.dataset)?;
    let [size, own_size] = [dataset.meta(), &trained.dataset].map(|it| (it.vertices, it.edges));
    if trained.model.asks_for_size && size != own_size && signature != Some(&trained.model.signature) {
        bad_input!(
            "the run's module asks for the number of vertices or edges, and {location} has others: {}",
            match signature {
                Some(_) => "it computes something else there, so predict in torch",
                None => "use `job.open().predict` in Python, which sees whether that matters",
            }
        );
    }
    if dataset.meta().has_unequal_loops && trained.model.averages_loops() {
        bad_input!(
            "a vertex of {location} has loops of different weights, which the run's model was not made for: keep \
             only each vertex's last loop, as PyG's `GCNConv` does, and import it again"
        );
    }
    let own_dataset = || {
        let found = user.try_open(&trained.job.dataset, Need::Structure)?;
        anyhow::Ok(found.filter(|it| it.meta().fingerprint == trained.dataset.fingerprint))
    };
    let (new, mut old) = (Names::of(&dataset)?, folder.read::<Names>(NAMES)?.unwrap_or_default());
    if let Some(own) = old.columns.is_none().then(own_dataset).transpose()?.flatten() {
        old = old.or(Names::of(&own)?);
    }
    check_columns(location, &new, &old, &trained.model)?;
    check_types(location, &new, &old)?;
    let Some(old_ids) = old.ids.filter(|&old| new.ids.is_some_and(|new| new != old)) else { return Ok(()) };
    if !trained.model.tables().is_empty() {
        bad_input!(
            "the model has learned an embedding for each vertex, and {location} has other ids, or another order of \
             them; give it the same"
        );
    }
    if has_op(&trained.model, &Op::Random) {
        let own =
            || own_dataset().ok()?.filter(|it| Names::of(it).is_ok_and(|names| names.ids == Some(old_ids)));
        check_rows_stay(location, &dataset, old_ids, own).or_else(|error| user.go_on().and(Err(error)))?;
    }
    Ok(())
}

fn has_op(model: &Model, op: &Op) -> bool {
    model.nodes.iter().flat_map(OpNode::with_inner).any(|node| node.op == *op)
}

fn listed(names: &str) -> String {
    Vec::from_iter(names.lines().take(20)).join(", ")
}

fn check_preparation(location: &str, new: &Meta, old: &Meta) -> Result<()> {
    if new.features != old.features {
        bad_input!("{location} has {} features, and the run was trained on {}", new.features, old.features);
    }
    if new.preparation.normalize_features != old.preparation.normalize_features {
        let how = if old.preparation.normalize_features { "with" } else { "without" };
        bad_input!("the run's dataset was imported {how} --normalize-features; import {location} so too");
    }
    if old.preparation.undirected && !(new.symmetric || new.preparation.undirected) {
        bad_input!("the run's dataset was imported with --undirected; import {location} so too");
    }
    Ok(())
}

fn check_columns(location: &str, new: &Names, old: &Names, model: &Model) -> Result<()> {
    match (
        new.feature_columns.as_ref().zip(old.feature_columns.as_ref()),
        new.kinds.as_ref().zip(old.kinds.as_ref()),
    ) {
        (Some((new, old)), _) if new != old => {
            bad_input!(
                "{location} does not have the run's columns; import it with those, in that order: {}",
                listed(old)
            )
        }
        // Each kind's features have columns of their own, in the order of the kinds.
        (None, Some((new, old))) if !old.starts_with(new) => {
            bad_input!(
                "{location} does not have the run's kinds of vertex; give it those, in that order: {}",
                listed(old)
            )
        }
        _ => {}
    }
    let Some((new, old)) = new.columns.as_ref().zip(old.columns.as_ref()) else { return Ok(()) };
    let of_edges = ("edges", &new.edge_attr, &old.edge_attr);
    let of_edges = has_op(model, &Op::Edge(EdgeInput::Attr)).then_some(of_edges);
    for (what, new, old) in [("vertices", &new.x, &old.x)].into_iter().chain(of_edges) {
        if !Span::agree(new, old) {
            let spans = Vec::from_iter(old.iter().take(20).map(Span::to_string)).join(", ");
            bad_input!(
                "the {what} of {location} do not have the run's features; give them those, in that order: {spans}"
            );
        }
    }
    Ok(())
}

fn check_types(location: &str, new: &Names, old: &Names) -> Result<()> {
    if new
        .edge_types
        .as_ref()
        .is_some_and(|new| old.edge_types.as_ref().is_none_or(|old| !old.starts_with(new)))
    {
        let known = old
            .edge_types
            .as_ref()
            .map_or("which had no names".into(), |old| format!("in the order {}", listed(old)));
        bad_input!(
            "{location} does not number its types of edge as the run's were, {known}; give it those numbers"
        );
    }
    // The new graph's labels are not read, so only whoever names the columns by them can go wrong.
    if let Some(old) = old.classes.as_ref().filter(|old| new.classes.as_ref().is_some_and(|new| new != *old))
    {
        warn(format_args!(
            "{location} numbers its classes otherwise than the run did; the columns of the logits are the run's: {}",
            listed(old)
        ));
    }
    Ok(())
}

/// A random embedding is drawn from a vertex's row in its source. So a vertex that the run knows must be in its old row.
fn check_rows_stay(
    location: &str,
    new: &Dataset,
    old_ids: Checksum,
    old: impl FnOnce() -> Option<Dataset>,
) -> Result<()> {
    if new.names(IDS_FILE)?.map(|ids| Checksum::of_stream(ids.take(old_ids.bytes))).transpose()?
        == Some(old_ids)
    {
        return Ok(());
    }
    let advice = "list the run's vertices first, in the same order";
    let Some(old) = old() else {
        bad_input!(
            "the model draws a random embedding for each row, and {location} has other ids than the run's dataset, \
             which is not there to compare with; put that back, or {advice}"
        )
    };
    let (hasher, mut rows, mut moved) = (RandomState::new(), Vec::new(), None);
    old.each_name(IDS_FILE, |row, id| rows.push((hasher.hash_one(id), row)))?;
    rows.sort_unstable();
    new.each_name(IDS_FILE, |row, id| {
        let found = rows.binary_search_by_key(&hasher.hash_one(&id), |&(hash, _)| hash);
        if found.is_ok_and(|at| rows[at].1 != row) {
            moved.get_or_insert(id);
        }
    })?;
    if let Some(id) = moved {
        bad_input!(
            "the model draws a random embedding for each row, and {location} has {id:?} in another row; {advice}"
        );
    }
    Ok(())
}
