//! What a batch job is to train: its own copy of the job and of the files that this names, in `RUN/slurm/train/`.
//!
//! A later command compares its own job with that copy, which means the same to every build.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::to_value;
use stratum_base::input::open_plain;
use stratum_cluster::assignment::differences;
use stratum_cluster::disk;
use stratum_cluster::events::LogState;
use stratum_cluster::run_folder::{EVENTS, RunFolder, SLURM};
use stratum_job::Job;
use stratum_protocol::REDO;
use stratum_protocol::store::Checksum;

use super::{TRAIN, key_of};
use crate::Recovery;

const JOB_FILE: &str = "job.toml";

pub struct Submission<'a> {
    /// It names the copies.
    job: Job,
    job_file: PathBuf,
    /// Each file's key in the job, the user's original, and the copy.
    files: Vec<(&'static str, PathBuf, PathBuf)>,
    recovery: &'a Recovery,
}

impl<'a> Submission<'a> {
    pub fn new(job: &Job, recovery: &'a Recovery) -> Self {
        let (mut job, inputs) = (job.clone(), job.run.join(SLURM).join(TRAIN));
        let named = [
            ("model.graph", &mut job.model.graph, "model.json"),
            ("model.initial_weights", &mut job.model.initial_weights, "initial.safetensors"),
        ];
        let files = Vec::from_iter(named.into_iter().filter_map(|(key, path, name)| {
            Some((key, std::mem::replace(path.as_mut()?, inputs.join(name)), inputs.join(name)))
        }));
        Self { job, job_file: inputs.join(JOB_FILE), files, recovery }
    }

    /// Stands for the command's options, which the copy does not show.
    pub fn key(&self) -> Result<String> {
        key_of(&(self.recovery.redo_lost, &self.recovery.gone))
    }

    /// Makes the copies, and returns the arguments of the batch job's `stratum train`.
    pub fn write(&self) -> Result<Vec<OsString>> {
        disk::create_private(&self.job.run.join(SLURM).join(TRAIN))?;
        for (_, original, copy) in &self.files {
            disk::replace_durably(copy, |draft| Ok(fs::copy(original, draft).map(drop)?))?;
        }
        disk::replace_durably(&self.job_file, |draft| Ok(fs::write(draft, self.job.to_toml()?)?))?;
        let mut arguments = vec![self.job_file.clone().into()];
        if self.recovery.redo_lost {
            let saved = LogState::read(&self.job.run.join(EVENTS))?.told.epoch;
            arguments.extend([REDO.into(), format!("--redo-up-to={saved}").into()]);
        }
        arguments.extend(self.recovery.gone.iter().map(|machine| format!("--gone={machine}").into()));
        Ok(arguments)
    }

    /// Takes the copy away, so that a batch job that starts later fails at once.
    pub fn withdraw(folder: &RunFolder) -> Result<()> {
        let file = folder.path(SLURM).join(TRAIN).join(JOB_FILE);
        Ok(disk::remove(&file)?)
    }

    /// What this asks for that the job in the queue, which has `their_key`, would not do.
    pub fn changes(&self, their_key: Option<&str>) -> Result<Vec<String>> {
        if !self.job_file.try_exists()? {
            return Ok(vec!["it is outdated, as the run has been trained without it".into()]);
        }
        let (theirs, mut changes) = (Job::load(&self.job_file)?, Vec::new());
        differences("", &to_value(&theirs)?, &to_value(&self.job)?, &mut changes);
        let checksum = |path: &Path| {
            open_plain(path)
                .and_then(Checksum::of_stream)
                .with_context(|| format!("cannot read {}", path.display()))
        };
        for (key, original, copy) in &self.files {
            if changes.is_empty() && checksum(original)? != checksum(copy)? {
                changes.push(format!("`{key}` has changed"));
            }
        }
        let Recovery { redo_lost, gone, .. } = self.recovery;
        if (*redo_lost || !gone.is_empty()) && their_key != Some(&self.key()?) {
            changes.push(format!("it may lack this `{REDO}` or `--gone`, and is followed without them"));
        }
        Ok(changes)
    }
}
