//! The files of a backup. Errors have the kinds that [`Reading`] tells apart.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_base::{Corrupt, is_url};
use stratum_cluster::sealed_json::{has_seal, seal, unseal};
use stratum_protocol::store::{Reading, is_verdict};

pub(super) struct Files {
    pub location: String,
    pub store: Arc<dyn stratum_graph::Store>,
}

/// The paths of a file that is stored twice. The first is written first, so it is never the older.
pub(super) type Twins = [String; 2];

impl Files {
    pub fn open(location: &str) -> Result<Self> {
        Ok(Self { location: location.into(), store: stratum_supply::open_store(location)? })
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> io::Result<T> {
        let bytes = self.store.get_one(path).map_err(|error| self.failure(path, &error))?;
        self.parse(path, bytes)
    }

    /// The same for many files, which a bucket is asked for at once. One that cannot be read spoils no other.
    pub fn get_all<T: DeserializeOwned>(&self, paths: &[String]) -> Vec<io::Result<T>> {
        match self.store.get(paths) {
            Ok(found) => paths.iter().zip(found).map(|(path, bytes)| self.parse(path, bytes)).collect(),
            Err(_) => paths.iter().map(|path| self.get(path)).collect(),
        }
    }

    fn parse<T: DeserializeOwned>(&self, path: &str, bytes: Option<Vec<u8>>) -> io::Result<T> {
        let bytes = bytes.ok_or(ErrorKind::NotFound)?;
        unseal(&bytes).ok().filter(|_| has_seal(&bytes)).ok_or_else(|| self.damage(path))
    }

    /// The newer good one of two. If neither is good, one that may be counts before one that is damaged.
    pub fn get_either<T: DeserializeOwned>(&self, [first, second]: &Twins) -> Reading<T> {
        Reading::of(self.get(first).or_else(|one| {
            self.get(second).map_err(|other| {
                if !is_verdict(&one) || other.kind() == ErrorKind::NotFound { one } else { other }
            })
        }))
    }

    /// Fills buffers, each from a file and an offset.
    pub fn read(&self, what: &str, reads: Vec<(&str, u64, &mut [u8])>) -> io::Result<()> {
        self.store.read(reads).map_err(|error| self.failure(what, &error))
    }

    pub fn put(&self, path: &str, value: &impl Serialize) -> Result<()> {
        self.store.put(path, &seal(value)?)?;
        Ok(self.sync_name(path)?)
    }

    /// Writes each of `paths` that does not hold `value` already.
    pub fn ensure(&self, paths: &[String], value: &impl Serialize) -> Result<()> {
        let bytes = Some(seal(value)?);
        let mut wrong = paths.iter().filter(|path| !self.store.get_one(path).is_ok_and(|it| it == bytes));
        wrong.try_for_each(|path| self.put(path, value))
    }

    /// In a folder, a file is durable only once the folders above it are.
    pub fn sync_name(&self, path: &str) -> io::Result<()> {
        let mut folders = Path::new(path).ancestors().skip(1).filter(|_| !is_url(&self.location));
        folders.try_for_each(|folder| File::open(Path::new(&self.location).join(folder))?.sync_all())
    }

    pub fn damage(&self, path: &str) -> io::Error {
        io::Error::new(ErrorKind::InvalidData, format!("{}/{path} fails its checksum", self.location))
    }

    fn failure(&self, path: &str, error: &anyhow::Error) -> io::Error {
        match error.is::<Corrupt>() {
            true => self.damage(path),
            false => io::Error::other(format!("cannot read {}/{path}: {error:#}", self.location)),
        }
    }
}
