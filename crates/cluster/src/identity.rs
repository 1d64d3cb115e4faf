//! Which run a folder holds, whatever its path and its credentials have become.

use std::hash::{BuildHasher, RandomState};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use stratum_base::{BadInput, Corrupt};
use stratum_protocol::REDO;
use stratum_wire::Credentials;

use crate::assignment::Subject;
use crate::run_folder::{CREDENTIALS, IDENTITY, RunFolder};

/// What a run is known by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunId {
    /// The same for all of its life.
    pub run: String,
    /// New each time it is restored into another folder, which shuts the old one and its machines out of the backup.
    pub writer: String,
}

impl RunId {
    /// That of a new run.
    pub fn random() -> Self {
        let run = format!("{:012x}", RandomState::new().hash_one(()) >> 16);
        Self { writer: run.clone(), run }
    }

    /// That of a run which has none on record, since an earlier release knew it by its credentials.
    pub fn of_older_run(credentials: &Credentials) -> Self {
        Self { run: credentials.id(), writer: credentials.id() }
    }
}

/// Tells apart runs that have other epochs. If they share credentials, the machines of one can reach the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage(Option<[u8; 8]>);

impl Lineage {
    /// That of `subject`. It is worked out once, since a later build may describe the same job otherwise.
    pub fn of(subject: &Subject) -> Self {
        let first = subject.inherited.as_ref().map_or("", |it| &it.weights_sha256);
        Self(subject.lineage.0.or_else(|| Sha256::digest(subject.job_id() + first).first_chunk().copied()))
    }

    /// What the manifests of its checkpoints call it, if it is known.
    pub fn name(self) -> Option<String> {
        self.0.map(|bytes| format!("{:016x}", u64::from_be_bytes(bytes)))
    }

    /// Whether both are known, and differ.
    pub fn excludes(self, other: Self) -> bool {
        self.0.zip(other.0).is_some_and(|(ours, theirs)| ours != theirs)
    }
}

/// Where a folder is getting its first epochs from. Until it has them, it holds neither a new run nor a whole one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Filling {
    /// This backup.
    Backup(String),
    /// The run that `--from` has named.
    From(String),
}

impl Filling {
    /// For any command but the one that completes it.
    pub fn refusal(&self, folder: &RunFolder) -> BadInput {
        let (source, flag) = match self {
            Self::Backup(location) => (location, REDO.into()),
            Self::From(run) => (run, format!("--from {run}")),
        };
        BadInput(format!(
            "{} has yet to get its epochs from {source}; `stratum train` with `{flag}` completes that. For a new run, \
             name another folder",
            folder.0.display()
        ))
    }
}

/// The contents of `identity.json`.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    id: RunId,
    filling: Option<Filling>,
}

impl RunFolder {
    /// The run that it holds or is about to.
    pub fn run_id(&self) -> Result<Option<RunId>> {
        if let Some(Identity { id, .. }) = self.identity()? {
            return Ok(Some(id));
        }
        match self.subject()?.map(|it| it.id) {
            Some(None) if self.path(CREDENTIALS).try_exists()? => {
                Ok(Some(RunId::of_older_run(&Credentials::load(&self.path(CREDENTIALS))?)))
            }
            id => Ok(id.flatten()),
        }
    }

    /// What it still waits for. That ends with the very write that says what the run trains.
    pub fn filling(&self) -> Result<Option<Filling>> {
        let Some(filling) = self.identity()?.and_then(|it| it.filling) else { return Ok(None) };
        Ok(self.subject()?.is_none().then_some(filling))
    }

    /// Records which run it holds: `id`, or else the one that it has held, or a new one.
    pub fn identify(&self, id: Option<RunId>, filling: Option<Filling>) -> Result<RunId> {
        self.create()?;
        let identity = Identity { id: id.or(self.run_id()?).unwrap_or_else(RunId::random), filling };
        if self.identity()?.as_ref() != Some(&identity) {
            self.write_durably(IDENTITY, &identity)?;
        }
        Ok(identity.id)
    }

    /// Once the run has begun, its assignment says the same.
    fn identity(&self) -> Result<Option<Identity>> {
        match self.read(IDENTITY) {
            Err(error) if error.is::<Corrupt>() && self.subject()?.is_some() => Ok(None),
            read => read,
        }
    }
}
