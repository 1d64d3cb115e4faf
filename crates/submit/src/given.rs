//! Refuses first weights that were made for other names than those of a new run's dataset.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::Result;
use serde::Deserialize;
use stratum_archive::known_weights::origins_of_tensors;
use stratum_archive::origin_of;
use stratum_base::{BadInput, bad_input, input};
use stratum_cluster::run_folder::{EVENTS, RunFolder};
use stratum_graph::Dataset;
use stratum_job::Job;
use stratum_model::Model;
use stratum_model::shard::{Numbered, Origin, exported_sha256, given_parameters};

/// So many parameters are named in a message.
const MOST_NAMED: usize = 6;

/// Some of a traced module's parameters, which a run gave it.
#[derive(Deserialize)]
struct Inherited {
    origin: Origin,
    parameters: BTreeSet<String>,
    /// Whether it is that run's whole module, and is seen to look relations up by name.
    #[serde(default)]
    takes_relations_by_name: bool,
}

/// Fails unless each parameter that the job is given means in `dataset` what it meant where it was trained.
pub(crate) fn check_names_of_weights(job: &Job, model: &Model, dataset: &Dataset) -> Result<()> {
    let Some(file) = &job.model.initial_weights else { return Ok(()) };
    let mut parameters = given_parameters(model, job)?;
    let place = format!("[model] initial_weights {}", file.display());
    let said = Origin::of_file(file).map_err(|error| BadInput(format!("{place}: {error}")))?;
    let exported = if said.is_none() { origins_of_tensors(file)? } else { BTreeMap::new() };
    if job.model.weights_by_position {
        return Ok(());
    }
    let by_position = "or if their positions are right, set `weights_by_position`";
    for Inherited { origin, parameters: its, takes_relations_by_name } in
        if said.is_none() { inherited_by_module(job)? } else { Vec::new() }
    {
        let sorts =
            Numbered::ALL.into_iter().filter(|&it| it != Numbered::EdgeTypes || !takes_relations_by_name);
        if let Some(why) = misfit(&origin, sorts, &(&its & &parameters), model, dataset)? {
            bad_input!(
                "the module came from `to_pyg()` or has a run's weights, and {why}. Draw those weights anew, as with `reset_parameters()`, \
                 {by_position}"
            );
        }
        parameters.retain(|name| !its.contains(name));
    }
    let mut origins = match said.as_ref().is_none_or(|it| *it == Origin::default()) {
        true => origins_beside(&job.run, file, model)?,
        false => Vec::new(),
    };
    origins.extend(said.filter(|_| origins.is_empty()));
    // Without a run that has saved them all, each tensor is judged by its exports.
    let mut groups = vec![(origins, parameters.clone())];
    if groups[0].0.is_empty() {
        for (name, origins) in exported.into_iter().filter(|(name, _)| parameters.contains(name)) {
            match groups.iter_mut().find(|group| group.0 == origins) {
                Some(group) => _ = group.1.insert(name),
                None => groups.push((origins, [name].into())),
            }
        }
    }
    for (origins, parameters) in groups {
        let misfits = origins.iter().map(|it| misfit(it, Numbered::ALL, &parameters, model, dataset));
        // Several runs may have saved the same weights, and then any of them vouches for them.
        let misfits = misfits.collect::<Result<Option<Vec<_>>>>()?;
        let Some([why, ..]) = misfits.as_deref() else { continue };
        let advice = match origins[0] == Origin::default() {
            true => "Export the run again with this version, so that the file has its names. Or leave",
            false => "Leave",
        };
        bad_input!(
            "{place}: {why}. {advice} those weights out with `initial_weights_for`, draw them anew in a module, {by_position}"
        );
    }
    Ok(())
}

/// Why some of those `parameters` may mean something else in `dataset`, by any of those `sorts` of numbers.
pub(crate) fn misfit(
    origin: &Origin,
    sorts: impl IntoIterator<Item = Numbered>,
    parameters: &BTreeSet<String>,
    model: &Model,
    dataset: &Dataset,
) -> Result<Option<String>> {
    let mut misfits = Vec::new();
    for numbered in sorts {
        let bound = model.bound_to(numbered).into_iter().map(|param| &*model.parameters[param.0].name);
        let mut bound = Vec::from_iter(bound.filter(|name| parameters.contains(*name)));
        if bound.is_empty() || origin.carries_over(numbered, dataset)? {
            continue;
        }
        if bound.len() > MOST_NAMED {
            bound.splice(MOST_NAMED.., ["others"]);
        }
        misfits.push(format!("{} ({})", numbered.what(), bound.join(", ")));
    }
    let was = if origin.has_names() { "were" } else { "may have been" };
    Ok((!misfits.is_empty()).then(|| {
        format!(
            "some weights {was} made for other names than the dataset's, or for another order of them: its {}",
            misfits.join(", and its ")
        )
    }))
}

/// The tracer lists them beside the module's operations, so that a run's file of first weights keeps its bytes.
fn inherited_by_module(job: &Job) -> Result<Vec<Inherited>> {
    #[derive(Deserialize)]
    struct Traced {
        #[serde(default)]
        origins: Vec<Inherited>,
    }
    let Some(path) = &job.model.graph else { return Ok(Vec::new()) };
    let text = input::open_named_text(path).and_then(std::io::read_to_string)?;
    let refuse = |error| BadInput(format!("[model] graph {}: {error}", path.display()));
    Ok(serde_json::from_str::<Traced>(&text).map_err(refuse)?.origins)
}

/// A `state_dict` or an export of 0.2.0 has no names, but its run has. These are of the runs beside a `new` one that have
/// saved just the weights in `file`.
fn origins_beside(new: &Path, file: &Path, model: &Model) -> Result<Vec<Origin>> {
    let beside = std::path::absolute(new).and_then(|it| std::fs::read_dir(it.with_file_name("")));
    let (mut origins, mut sha256) = (Vec::new(), None);
    for run in beside.into_iter().flatten().flatten().map(|entry| RunFolder(entry.path())) {
        let Ok(log) = input::open_plain(&run.path(EVENTS)) else { continue };
        let sha256 = match &mut sha256 {
            Some(known) => known,
            none => none.insert(exported_sha256(file, &model.aliases)?),
        };
        let mut lines = BufReader::new(log).split(b'\n').map_while(Result::ok);
        if lines.any(|line| String::from_utf8_lossy(&line).contains(&*sha256)) {
            origins.push(origin_of(&run, run.subject().ok().flatten().as_ref()));
        }
    }
    Ok(origins)
}
