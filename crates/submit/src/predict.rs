//! `stratum predict`: one pass of the run's nodes, gathered into a `.npy` file in the source's vertex order.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use stratum_archive::{Place, latest_saved};
use stratum_base::{ByteSize, NodeId, Refused};
use stratum_cluster::assignment::{Assignment, Subject};
use stratum_cluster::disk;
use stratum_cluster::net::Query;
use stratum_cluster::parts::{NPY_HEADER_BYTES, Predictions, npy_header};
use stratum_cluster::process::background;
use stratum_cluster::run_folder::RunFolder;
use stratum_control::Task;
use stratum_graph::Dataset;
use stratum_job::Launcher;
use stratum_planner::Disk;
use stratum_protocol::{Epoch, Goal};
use stratum_supply::Need;

use crate::User;
use crate::names::check_names;
use crate::new_graph::{is_traced_by_kind, predict_on};
use crate::partners::{self, Inquiry, Lists, Sink};
use crate::parts::Parts;
use crate::pass::{borrow_machines, find_run};
use crate::sbatch;
use crate::session::Session;
use crate::train::origin::check_is_no_copy;

type TakeResults<'a> = Box<dyn FnOnce(&mut Session) -> Result<()> + 'a>;

/// What to predict, and from what.
#[derive(Default)]
pub struct Question {
    /// The epoch whose weights are used, if not the latest.
    pub epoch: Option<Epoch>,
    /// Whether to stop before the head.
    pub embeddings: bool,
    /// Whether the machines write parts to a folder or a bucket, and this host no file.
    pub in_parts: bool,
    /// Where the dataset is, if it has moved.
    pub dataset: Option<String>,
    /// Another dataset to predict on, which needs no labels.
    pub new_graph: Option<String>,
    /// What the tracer knows the run's module by on a graph of that one's size.
    pub signature: Option<String>,
    /// Set if the result is lists of partners, and not the embeddings that give them.
    pub partners: Option<Arc<Inquiry>>,
}

/// A run's dataset, which is at `given` if it has moved, its subject, and whether its model takes the graph kind by kind.
pub fn open_dataset(run: &Path, given: Option<String>) -> Result<(Dataset, Subject, bool)> {
    let (dataset, subject) = open_dataset_for(Need::Everything, run, given)?;
    let by_kind = is_traced_by_kind(&RunFolder(run.into()), &subject);
    Ok((dataset, subject, by_kind))
}

/// The dataset and the run's subject, with no more of a bucket than a `need`.
pub(crate) fn open_dataset_for(need: Need, run: &Path, given: Option<String>) -> Result<(Dataset, Subject)> {
    let (folder, Assignment { subject, .. }) = find_run(run, given, &|| Ok(()))?;
    let dataset = stratum_supply::open(&subject.job.dataset, need)?;
    ensure!(
        dataset.meta().trains_like(&subject.dataset),
        "{} is no longer the run's dataset",
        subject.job.dataset
    );
    check_names(&folder, &dataset)?;
    Ok((dataset, subject))
}

/// Writes each vertex's output or embedding, and returns the epoch whose weights gave them.
pub fn predict(run: &Path, out: &Path, question: Question, user: &User) -> Result<Epoch> {
    let Question { epoch, embeddings, in_parts, dataset, new_graph, signature, partners } = question;
    if let Some(location) = new_graph {
        user.check_dataset(&location, &user.open(&location, Need::Tiles(&[], 0))?, None, false)?;
        return predict_on(
            location,
            signature.as_deref(),
            run,
            Question { epoch, embeddings, in_parts, partners, ..Question::default() },
            out,
            user,
        );
    }
    let (folder, assignment) = find_run(run, dataset, &|| user.go_on())?;
    let job = assignment.subject.job.clone();
    check_is_no_copy(&folder, &job, &crate::places::noted(&job, &folder))?;
    let epoch = latest_saved(&Place { run: run.into(), join: None }, epoch)?.epoch;
    folder.state()?.verdicts(Some(&assignment)).require_trusted(epoch)?;
    check_room(&assignment.subject, embeddings, &folder, (!in_parts && partners.is_none()).then_some(out))?;
    partners.iter().try_for_each(|it| partners::check_memory(&assignment, it))?;
    // Real machines that have their tiles need no dataset to be there, nor a cache of it here.
    let (found, mut checked) = (user.try_open(&job.dataset, Need::Tiles(&[], 0))?, None);
    if let Some(found) = found.filter(|it| it.meta().trains_like(&assignment.subject.dataset)) {
        checked =
            user.check_dataset(&job.dataset, &found, Some(&job), job.cluster.launcher != Launcher::Local)?;
    }
    if sbatch::is_needed(&job.cluster) {
        return sbatch::predict(&job, &folder, epoch, (embeddings, partners.as_deref()), in_parts, out, user)
            .map(|()| epoch);
    }
    let _lock = folder.lock()?;
    let pass = |take_results: TakeResults| {
        let (mut session, assignment) = borrow_machines(folder, assignment, checked, user)?;
        session.verdicts.require_trusted(epoch)?;
        check_machines_room(&mut session, &assignment, embeddings)?;
        session.run_pass(&assignment.errand(Goal::Predict(epoch), Some(Task::Predict { embeddings })))?;
        take_results(&mut session)?;
        session.end_errand()?;
        session.try_to_give_back_machines();
        Ok(())
    };
    let fill = |sink: Sink| match (partners, sink) {
        (Some(inquiry), sink) => {
            let (names, _) = open_dataset_for(partners::NAMES, run, Some(job.dataset.clone()))?;
            let lists = Lists::new(sink, names, &inquiry)?;
            pass(Box::new(|session| partners::list(session, inquiry, lists, epoch)))
        }
        (None, Sink::Parts(parts)) => {
            pass(Box::new(|session| write_parts(session, embeddings, *parts, epoch)))
        }
        (None, Sink::File(file)) => pass(Box::new(|session| gather(session, embeddings, file))),
    };
    if in_parts {
        let location = sbatch::parts::destination(out, &RunFolder(run.into()))?;
        fill(Sink::Parts(Parts::begin(&location, run, Some(job.dataset.clone()))?.into()))?;
    } else {
        disk::replace_durably(out, |draft| fill(Sink::File(File::create(draft)?)))?;
    }
    Ok(epoch)
}

/// Refuses predictions that the disk of `out` cannot hold, or that of emulated machines, where they wait to be gathered.
fn check_room(subject: &Subject, embeddings: bool, folder: &RunFolder, out: Option<&Path>) -> Result<()> {
    let (vertices, width) = (subject.dataset.vertices, subject.model.predicted(embeddings).width as u64);
    let waiting_bytes =
        u64::from(subject.job.cluster.launcher == Launcher::Local) * 4 * vertices * (1 + width);
    let (out, whole_bytes) = out.map_or((&*folder.0, 0), |out| (out, 4 * vertices * width));
    let (theirs, ours) = (disk::measure(out, &[])?, disk::measure(&folder.0, &[])?);
    let out_bytes = whole_bytes + if theirs.id == ours.id { waiting_bytes } else { 0 };
    for (path, needed, disk) in [(out, out_bytes, theirs), (&*folder.0, waiting_bytes, ours)] {
        let (path, needed, free) = (path.display(), ByteSize(needed), ByteSize(disk.free_bytes));
        let advice = "Free some of it, or write them to another disk";
        let reason =
            format!("the predictions take {needed} on the disk of {path}, which has {free} free. {advice}");
        ensure!(needed.0 <= free.0, Refused(reason));
    }
    Ok(())
}

/// Refuses predictions that the disks of the nodes that make them cannot hold. Machines that are silent are left to the pass.
fn check_machines_room(session: &mut Session, assignment: &Assignment, embeddings: bool) -> Result<()> {
    let Assignment { spec, plan, subject, .. } = assignment;
    let (predicted, tile_rows) = (subject.model.predicted(embeddings), subject.dataset.tile_rows as u64);
    let bytes_of = |&node: &NodeId| {
        let (partition, stage) = plan.cell_of(node);
        let predicts = plan.layers[stage.index()].contains(&predicted.layer);
        // The last tile may be nearly empty.
        let rows = plan.counts[partition.index()].tiles.saturating_sub(1) * tile_rows;
        u64::from(predicts) * 4 * rows * (1 + predicted.width as u64)
    };
    let mut asked = Vec::new();
    for (machine, nodes) in spec.machines.iter().zip(&spec.slots) {
        let bytes = nodes.iter().map(bytes_of).sum::<u64>();
        if bytes > 0 && session.statuses.contains_key(machine) {
            let (client, address) = (session.client.to(machine), session.address_of(machine)?);
            let disk = background("disk", move || client.json::<Disk>(address, &Query::Disk));
            asked.push((machine.clone(), bytes, disk));
        }
    }
    session.meanwhile(move || {
        let mut taken = BTreeMap::new();
        for (machine, bytes, disk) in asked {
            let Ok(Ok(disk)) = disk.join() else { continue };
            let needed = taken.entry(disk.id).or_insert(0);
            *needed += bytes;
            let (needed, free) = (ByteSize(*needed), ByteSize(disk.free_bytes));
            let reason = format!(
                "the predictions take at least {needed} on the disk of machine {machine}, which has {free} free. Free some of it"
            );
            ensure!(needed.0 <= free.0, Refused(reason));
        }
        Ok(())
    })
}

/// Writes each row at its vertex's place in `file`.
fn gather(session: &mut Session, embeddings: bool, mut file: File) -> Result<()> {
    let Assignment { spec, subject, .. } = &*session.assignment();
    let (vertices, width) = (subject.dataset.vertices, subject.model.predicted(embeddings).width);
    file.write_all(&npy_header(vertices, width))?;
    let results =
        spec.slots.iter().flatten().map(|&node| session.result_of(node)).collect::<Result<Vec<_>>>()?;
    session.meanwhile(move || {
        let mut written = 0;
        for result in results {
            let mut records = Predictions::new(width, |vertex, row: &[u8]| {
                if u64::from(vertex) >= vertices {
                    return Err(io::Error::other(format!("a row of vertex {vertex} is not expected")));
                }
                written += 1;
                file.write_all_at(row, NPY_HEADER_BYTES as u64 + u64::from(vertex) * row.len() as u64)
            });
            result.copy_into(&mut records).and_then(|()| records.finish())?;
        }
        ensure!(written == vertices, "the nodes gave {written} rows for {vertices} vertices");
        Ok(())
    })
}

fn write_parts(session: &mut Session, embeddings: bool, mut parts: Parts, epoch: Epoch) -> Result<()> {
    let Assignment { spec, plan, subject, .. } = &*session.assignment();
    let (predicted, vertices) = (subject.model.predicted(embeddings), 0..subject.dataset.vertices as usize);
    let predicts = |node: &&NodeId| plan.layers[plan.cell_of(**node).1.index()].contains(&predicted.layer);
    let results = spec
        .slots
        .iter()
        .flatten()
        .filter(predicts)
        .map(|&node| Ok((session.result_of(node)?, predicted.width)));
    let results = results.collect::<Result<Vec<_>>>()?;
    session.meanwhile(move || {
        parts.add_table("predictions", vertices, &results).and_then(|()| parts.finish(epoch))
    })
}
