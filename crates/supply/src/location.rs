//! The job's `dataset` as one machine reads it: a bucket or a path, either of which may hang.

use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use stratum_base::is_url;
use stratum_base::progress::unless_hung;
use stratum_graph::Dataset;
use stratum_graph::partial::{Origin, Part};

use crate::bucket::Bucket;

/// An origin that is given up once a call has stood still for `patience`.
pub(crate) struct Location {
    origin: Arc<dyn Origin + Send + Sync>,
    patience: Duration,
    /// The copy that is being filled, for calls that may outlive their caller.
    copy: OnceLock<Arc<Dataset>>,
}

impl Location {
    pub fn open(location: &str, patience: Duration) -> Result<Self> {
        let location = location.to_owned();
        let open = move || -> Result<Arc<dyn Origin + Send + Sync>> {
            if is_url(&location) {
                return Ok(Arc::new(Bucket::open(&location)?));
            }
            // The path is the submitter's. On this machine another user may have put something else there.
            Ok(Arc::new(Dataset::open_not_planted(Path::new(&location))?))
        };
        Ok(Self { origin: unless_hung(patience, open)??, patience, copy: OnceLock::new() })
    }
}

impl Origin for Location {
    fn header_file(&self, name: &str) -> Result<Vec<u8>> {
        let (origin, name) = (self.origin.clone(), name.to_owned());
        unless_hung(self.patience, move || origin.header_file(&name))?
    }

    fn parts(&self, copy: &Dataset, parts: &[Part]) -> Result<Vec<u8>> {
        let copy = self.copy.get().cloned().map_or_else(|| Dataset::open(copy.folder()).map(Arc::new), Ok)?;
        let (origin, copy, parts) =
            (self.origin.clone(), self.copy.get_or_init(|| copy).clone(), parts.to_vec());
        unless_hung(self.patience, move || origin.parts(&copy, &parts))?
    }
}
