//! What a new graph must agree on with the one that a run was trained on, for the model not to misread it.

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::Result;
use stratum_base::{bad_input, warn};
use stratum_cluster::assignment::Subject;
use stratum_cluster::run_folder::RunFolder;
use stratum_graph::{
    CLASSES_FILE, Dataset, EDGE_TYPES_FILE, FEATURE_COLUMNS_FILE, IDS_FILE, LABEL_COLUMNS_FILE, Labels, Meta,
    NODE_TYPES_FILE, Span, Vertex,
};
use stratum_model::formula::EdgeInput;
use stratum_model::{Model, Op, OpNode};
use stratum_protocol::store::Checksum;
use stratum_supply::Need;

use crate::User;
use crate::names::{Agreement, Names};

/// Refuses the dataset at `location` if the run's model would misread it.
pub(super) fn check_new_graph(
    folder: &RunFolder,
    trained: &Subject,
    location: &str,
    signature: Option<&str>,
    user: &User,
) -> Result<()> {
    let model = &trained.model;
    if model.keeps_its_graph {
        bad_input!(
            "the run's module keeps something of the first graph that it meets, such as the features' mean, and a run \
             saves only weights: keep that with `register_buffer` before training, or predict in torch"
        );
    }
    let dataset = user.open(location, Need::Structure)?;
    let meta = dataset.meta();
    check_preparation(location, meta, &trained.dataset)?;
    if meta.has_unequal_loops && model.averages_loops() {
        bad_input!(
            "a vertex of {location} has loops of different weights, which the run's model was not made for: keep \
             only each vertex's last loop, as PyG's `GCNConv` does, and import it again"
        );
    }
    let own_dataset = || {
        let found = user.try_open(&trained.job.dataset, Need::Structure)?;
        anyhow::Ok(found.filter(|it| it.meta().fingerprint == trained.dataset.fingerprint))
    };
    let (new, mut old) = (Names::of(&dataset)?, Names::recorded(folder)?.unwrap_or_default());
    if let Some(own) = old.columns.is_none().then(own_dataset).transpose()?.flatten() {
        old = old.or(Names::of(&own)?);
    }
    // What an older run cannot tell any more counts as unnamed.
    old.columns.get_or_insert_default();
    check_numbering(location, &new, &old, model, is_traced_by_kind(folder, trained))?;
    check_columns(location, &new, &old, model)?;
    check_labels(location, meta, trained)?;
    check_same_computation(location, meta, trained, signature)?;
    let is_learned = !model.tables().is_empty();
    if old.ids == new.ids || !(is_learned || reads(model, &Op::Random)) {
        return Ok(());
    }
    let old_ids = old.ids.map_or_else(|| Checksum::of_stream(counted(&trained.dataset)), Ok)?;
    if is_learned && Checksum::of_stream(ids(&dataset)?)? != old_ids {
        bad_input!(
            "the model has learned an embedding for each vertex, and {location} has other ids, or another order of \
             them; give it the same"
        );
    }
    let own = || own_dataset().ok()?.filter(|it| Names::of(it).is_ok_and(|names| names.ids == old.ids));
    check_rows_stay(location, &dataset, old_ids, own).or_else(|error| user.go_on().and(Err(error)))
}

/// Whether the run's module takes its graph kind by kind, as `x_dict`. Only the tracer's own file says so, and where
/// that is gone, any module may.
pub fn is_traced_by_kind(folder: &RunFolder, Subject { job, model, .. }: &Subject) -> bool {
    let read = |path: PathBuf| {
        let file = BufReader::new(stratum_base::input::open_plain(&path).ok()?);
        serde_json::from_reader::<_, serde_json::Value>(file)
            .ok()
            .filter(|it| it["signature"] == model.signature)
    };
    let mut files = [folder.path("job/job.model.json")].into_iter().chain(job.model.graph.clone());
    !model.signature.is_empty() && files.find_map(read).is_none_or(|it| it.get("kinds").is_some())
}

fn reads(model: &Model, op: &Op) -> bool {
    model.evaluated().iter().flat_map(OpNode::with_inner).any(|node| node.op == *op)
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

/// Each number that the model reads must stand for what it did in the run.
fn check_numbering(location: &str, new: &Names, old: &Names, model: &Model, by_kind: bool) -> Result<()> {
    let names_columns = new.feature_columns.is_some() && old.feature_columns.is_some();
    // Otherwise each kind's features have columns of their own, in the order of the kinds.
    let kinds_matter = reads(model, &Op::Kind) || (!names_columns && old.kinds.is_some());
    // A module that goes through the kinds and relations that it is given was traced with all of the run's.
    let least = if by_kind { Agreement::Same } else { Agreement::Numbers };
    let lacks = |file, least| old.agreement(new, file) < least;
    for (file, what, is_refused) in [
        (FEATURE_COLUMNS_FILE, "columns", names_columns && lacks(FEATURE_COLUMNS_FILE, Agreement::Same)),
        (NODE_TYPES_FILE, "kinds of vertex", (by_kind || kinds_matter) && lacks(NODE_TYPES_FILE, least)),
        (EDGE_TYPES_FILE, "relations", by_kind && lacks(EDGE_TYPES_FILE, least)),
    ] {
        if is_refused {
            bad_input!(
                "{location} does not have the run's {what}; give it those, in that order: {}",
                old.listed(file)
            );
        }
    }
    for (file, what, is_read) in
        [(EDGE_TYPES_FILE, "types of edge", true), (CLASSES_FILE, "classes", reads(model, &Op::KnownLabel))]
    {
        if is_read && lacks(file, Agreement::Numbers) {
            bad_input!(
                "{location} does not number its {what} as the run's were ({}); give it those numbers",
                old.listed(file)
            );
        }
    }
    if old.contradict(new, LABEL_COLUMNS_FILE) {
        let differ =
            format!("{location} has other columns of labels than the run's, or another order of them");
        if reads(model, &Op::KnownLabel) {
            bad_input!("the model reads labels, and {differ}; give --label-column as for the run's dataset");
        }
        warn(format_args!("{differ}; the columns of the logits are the run's"));
    }
    if matches!(old.agreement(new, CLASSES_FILE), Agreement::Differs | Agreement::Fewer) {
        warn(format_args!(
            "{location} numbers its classes otherwise than the run did; the columns of the logits are the run's: {}",
            old.listed(CLASSES_FILE)
        ));
    }
    Ok(())
}

fn check_columns(location: &str, new: &Names, old: &Names, model: &Model) -> Result<()> {
    let Some((new, old)) = new.columns.as_ref().zip(old.columns.as_ref()) else { return Ok(()) };
    let of_edges = ("edges", &new.edge_attr, &old.edge_attr);
    let of_edges = reads(model, &Op::Edge(EdgeInput::Attr)).then_some(of_edges);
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

fn splits(meta: &Meta) -> [(&'static str, u8, u64); 3] {
    [
        ("train_mask", Vertex::TRAIN, meta.train),
        ("val_mask", Vertex::VAL, meta.val),
        ("test_mask", Vertex::TEST, meta.test),
    ]
}

/// Refuses labels that the model would take for others, and an empty split that it takes a mean over.
fn check_labels(location: &str, new: &Meta, Subject { model, dataset: old, .. }: &Subject) -> Result<()> {
    let are_known = match (new.labels, old.labels) {
        (Labels::Classes(new), Labels::Classes(old)) => new <= old,
        (new, old) => new == old,
    };
    if new.train > 0 && !are_known && reads(model, &Op::KnownLabel) {
        bad_input!("the model reads labels, and {location} has {} for the run's {}", new.labels, old.labels);
    }
    for (name, flag, _) in splits(new).into_iter().filter(|&(.., count)| count == 0 || new.pairs.is_some()) {
        let mut is_of_mask = Vec::new();
        for node in model.evaluated() {
            let inherits = node.inputs.iter().any(|input| is_of_mask[input.0]);
            // A mean over some vertices is divided by the mean of their mask.
            if inherits && node.op == Op::Mean {
                bad_input!(
                    "the model takes a mean over `{name}`, and {location} has none; import it with one"
                );
            }
            is_of_mask.push(node.op == Op::InSplit(flag) || (inherits && node.width == 1));
        }
    }
    Ok(())
}

/// A model is made for what its dataset has. Where the new graph has something else, a built-in one is made again to
/// see whether that matters, and Python gives the `signature` that a module has there.
fn check_same_computation(
    location: &str,
    new: &Meta,
    trained: &Subject,
    signature: Option<&str>,
) -> Result<()> {
    let Subject { model, dataset: old, job, .. } = trained;
    if model.signature.is_empty() {
        let made = |weighted| Model::for_graph(&job.model, &Meta { weighted, ..old.clone() });
        if job.model.graph.is_none() && new.weighted && !old.weighted && made(true)? != made(false)? {
            bad_input!("{location} has `edge_weight`, and the run was trained without; import it without");
        }
        return Ok(());
    }
    let arrays = |meta: &Meta| {
        let has_kinds = meta.has_kinds || meta.pairs.as_ref().is_some_and(|it| it.kinds.len() > 1);
        let of_graph = [
            ("edge_weight", meta.weighted),
            ("edge_attr", meta.edge_features > 0),
            ("edge_type", meta.edge_types > 0),
            ("node_type", has_kinds),
        ];
        let has_masks = meta.pairs.is_none() && old.pairs.is_none();
        of_graph.into_iter().chain(splits(meta).map(|(name, _, count)| (name, has_masks && count > 0)))
    };
    // The sizes of kinds and relations may differ though their sums do not.
    let is_split_anew = (new.has_kinds || new.edge_types > 0) && new.fingerprint != old.fingerprint;
    let resized =
        model.asks_for_size && ((new.vertices, new.edges) != (old.vertices, old.edges) || is_split_anew);
    let mut changes = Vec::from_iter(resized.then(|| {
        format!("the run's module asks for the number of vertices or edges, and {location} has others")
    }));
    let reads_labels =
        model.evaluated().iter().any(|node| matches!(node.op, Op::KnownLabel | Op::InSplit(_)));
    for ((name, has), (_, had)) in arrays(new).zip(arrays(old)) {
        if has && !had {
            changes.push(format!("{location} has `{name}`, which the run's module was not given"));
        } else if had && !has && (signature.is_some() || (reads_labels && name.ends_with("mask"))) {
            changes.push(format!("{location} has no `{name}`, which the run's dataset had"));
        }
    }
    match (changes.first(), signature) {
        (Some(change), Some(other)) if other != model.signature => {
            bad_input!(
                "{change}: it computes something else there, so import it as the run's, or predict in torch"
            )
        }
        (Some(change), None) => {
            bad_input!("{change}: use `job.open().predict` in Python, which sees whether that matters")
        }
        (None, Some(other)) if other != model.signature => {
            bad_input!(
                "the run's module was tried on {location}, and computes something else there, as by a branch on a \
                 count: predict in torch"
            )
        }
        _ => Ok(()),
    }
}

/// The ids of a dataset that has no file of them, which are 0, 1, 2 and so on, as such a file.
struct Counted(Range<u64>, VecDeque<u8>);

impl Read for Counted {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let Self(ids, text) = self;
        if text.is_empty() {
            ids.take(1024).try_for_each(|id| writeln!(text, "{id}"))?;
        }
        text.read(into)
    }
}

fn counted(meta: &Meta) -> Box<dyn BufRead> {
    Box::new(BufReader::new(Counted(0..meta.vertices, VecDeque::new())))
}

fn ids(dataset: &Dataset) -> Result<Box<dyn BufRead + '_>> {
    Ok(match dataset.names(IDS_FILE)? {
        Some(listed) => Box::new(listed),
        None => counted(dataset.meta()),
    })
}

/// A random embedding is drawn from a vertex's row in its source. So a vertex that the run knows must be in its old row.
fn check_rows_stay(
    location: &str,
    new: &Dataset,
    old_ids: Checksum,
    old: impl FnOnce() -> Option<Dataset>,
) -> Result<()> {
    if Checksum::of_stream(ids(new)?.take(old_ids.bytes))? == old_ids {
        return Ok(());
    }
    let advice = "list the run's vertices first, in the same order";
    let Some(old) = old() else {
        bad_input!(
            "the model draws a random embedding for each row, and {location} has other ids than the run's dataset, \
             which is not there to compare with; put that back, or {advice}"
        )
    };
    let (hasher, mut rows) = (RandomState::new(), Vec::new());
    for (id, row) in ids(&old)?.split(b'\n').zip(0u32..) {
        rows.push((hasher.hash_one(id?), row));
    }
    rows.sort_unstable();
    for (id, row) in ids(new)?.split(b'\n').zip(0..) {
        let id = id?;
        if rows
            .binary_search_by_key(&hasher.hash_one(&id), |&(hash, _)| hash)
            .is_ok_and(|at| rows[at].1 != row)
        {
            let id = String::from_utf8_lossy(&id);
            bad_input!(
                "the model draws a random embedding for each row, and {location} has {id:?} in another row; {advice}"
            );
        }
    }
    Ok(())
}
