//! `stratum predict`: one pass of the run's nodes, gathered into a `.npy` file in the source's vertex order.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use stratum_base::bad_input;
use stratum_job::{Job, Launcher};
use stratum_protocol::monitor::{Event, Told};
use stratum_protocol::{Epoch, Goal};
use stratum_supply::Need;

use super::launcher::sbatch;
use super::machines::emulated_machines;
use super::session::Session;
use super::train::failure;
use super::{News, User};
use crate::archive::{Place, latest_saved};
use crate::assignment::{Assignment, Subject};
use crate::disk;
use crate::events::LogState;
use crate::net::Query;
use crate::run_folder::{EVENTS, RunFolder};

/// A `.npy` header is padded to this, which leaves room for any shape.
const HEADER_BYTES: usize = 128;

/// What to predict, and from what.
pub struct Question {
    /// The epoch whose weights are used, if not the latest.
    pub epoch: Option<Epoch>,
    /// Whether to stop before the head.
    pub embeddings: bool,
    /// Where the dataset is, if it has moved.
    pub dataset: Option<String>,
}

/// Writes each vertex's output or embedding, and returns the epoch whose weights gave them.
pub fn predict(run: &Path, out: &Path, question: Question, user: &User) -> Result<Epoch> {
    let Question { epoch, embeddings, dataset } = question;
    let folder = RunFolder(std::path::absolute(run)?);
    let Some(mut assignment) = folder.assignment() else {
        bad_input!(
            "{} holds no run of `stratum train`; name the folder that the job's `run` does",
            run.display()
        );
    };
    let job = Job { dataset: find_dataset(&assignment.subject, dataset)?, ..assignment.subject.job.clone() };
    let epoch = latest_saved(&Place { run: run.into(), join: None }, epoch)?.epoch;
    if sbatch::is_needed(&job.cluster) {
        return sbatch::predict(&job, &folder, epoch, embeddings, out, user).map(|()| epoch);
    }
    let _lock = folder.lock()?;
    disk::replace_durably(out, |draft| {
        let file = File::create(draft)?;
        let mut session = Session::open(&job, folder, user)?;
        if job.cluster.launcher == Launcher::Local {
            let machines = emulated_machines(&mut assignment, &session.folder);
            session.emulate(&job, &machines)?;
        } else {
            let found = session.find_cluster(&job, false)?;
            let is_training =
                found.assignment.as_ref().is_some_and(|theirs| is_wanted(theirs, &session.folder));
            ensure!(
                !(found.is_live && is_training),
                "the machines are still training this run; wait for it, or stop it first"
            );
            assignment = found.assignment.unwrap_or(assignment);
            if found.is_live {
                session.readdress(&mut assignment);
            }
        }
        assignment.subject.job.dataset = job.dataset.clone();
        assignment.spec.goal = Goal::Predict(epoch);
        session.issue(Assignment { embeddings, ..assignment }, Told::default())?;
        await_pass(&mut session)?;
        gather(&session, file)?;
        if job.cluster.launcher == Launcher::Local { Ok(()) } else { session.dismiss_agents() }
    })?;
    Ok(epoch)
}

/// Whether anybody still waits for what the machines are doing.
///
/// An agent that restarts takes up its last assignment again, however long ago that was carried out or given up. Only
/// training goes on without its command, and only on machines that do.
fn is_wanted(theirs: &Assignment, folder: &RunFolder) -> bool {
    let has_ended = LogState::read(&folder.path(EVENTS)).is_ok_and(|state| state.ending.is_some())
        && folder.assignment().is_some_and(|ours| ours.spec.id >= theirs.spec.id);
    matches!(theirs.spec.goal, Goal::Train(_))
        && theirs.subject.job.cluster.launcher.outlives_the_command()
        && !has_ended
}

/// Where the run's dataset is: at `given`, or else where it was. Real machines may hold all that they need of it.
fn find_dataset(Subject { job, dataset, .. }: &Subject, given: Option<String>) -> Result<String> {
    let location = match given {
        Some(url) if stratum_base::is_bucket(&url) => url,
        Some(path) => std::path::absolute(path)?.to_string_lossy().into_owned(),
        None if job.cluster.launcher == Launcher::Local => job.dataset.clone(),
        None => return Ok(job.dataset.clone()),
    };
    match stratum_supply::open(&location, Need::Structure) {
        Ok(found) if found.meta() == dataset => Ok(location),
        Ok(_) => {
            bad_input!("{location} is not the dataset that the run was trained on; name that with --dataset")
        }
        Err(error) => bad_input!("{error:#}. If the dataset has moved, name it with --dataset"),
    }
}

fn await_pass(session: &mut Session) -> Result<()> {
    loop {
        session.heed_user()?;
        for event in session.pump()? {
            match event {
                Event::Finished(_) => return Ok(()),
                Event::Failed(stall) => bail!(failure(stall)),
                Event::Stalled(_) => (session.user.tell)(News::Event(&event)),
                Event::Saved(_) | Event::Resumed(_) | Event::Repaired(..) => {}
            }
        }
    }
}

fn gather(session: &Session, file: File) -> Result<()> {
    let Assignment { spec, subject, embeddings, .. } = &*session.assignment();
    let width = subject.model.predicted(*embeddings).width;
    let mut rows = Scatter::new(file, subject.dataset.vertices, width)?;
    for (nodes, machine) in spec.slots.iter().zip(&session.placement()) {
        for &node in nodes {
            let streamed =
                session.client.stream(session.address_of(machine)?, &Query::Predictions(node), &mut rows);
            streamed.with_context(|| {
                format!("cannot get the rows of node {node} from {machine}; run the command again")
            })?;
        }
    }
    ensure!(rows.missing == 0 && rows.record.is_empty(), "the nodes left out {} vertices", rows.missing);
    Ok(())
}

/// Takes a stream of records, each a `u32` vertex id and its row, and writes each row at its place.
struct Scatter {
    file: File,
    vertices: u64,
    row_bytes: usize,
    record: Vec<u8>,
    missing: u64,
}

impl Scatter {
    fn new(mut file: File, vertices: u64, width: usize) -> io::Result<Self> {
        const MAGIC: &[u8] = b"\x93NUMPY\x01\x00";
        let text_bytes = HEADER_BYTES - MAGIC.len() - 2;
        let text = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({vertices}, {width}), }}");
        let text = format!("{text:<padded$}\n", padded = text_bytes - 1);
        file.write_all(&[MAGIC, &(text_bytes as u16).to_le_bytes(), text.as_bytes()].concat())?;
        Ok(Self { file, vertices, row_bytes: 4 * width, record: Vec::new(), missing: vertices })
    }
}

impl Write for Scatter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let taken = bytes.len().min(4 + self.row_bytes - self.record.len());
        self.record.extend(&bytes[..taken]);
        if let Some((id, row)) =
            self.record.split_first_chunk().filter(|(_, row)| row.len() == self.row_bytes)
        {
            let vertex = u64::from(u32::from_le_bytes(*id));
            if vertex >= self.vertices || self.missing == 0 {
                return Err(io::Error::other(format!("a row of vertex {vertex} is not expected")));
            }
            self.file.write_all_at(row, HEADER_BYTES as u64 + vertex * self.row_bytes as u64)?;
            self.missing -= 1;
            self.record.clear();
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
