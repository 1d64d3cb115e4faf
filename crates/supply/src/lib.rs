//! Gets a dataset's tiles onto the machines that need them.
//!
//! A dataset's *source* is the submitter's disk, a path that all machines see, or an S3 bucket. Each machine
//! has a [`TileCache`], a partial copy that it fills and serves to others. Every tile has one *seeder* among the
//! machines that need it. Only the seeder asks the source for it, and everyone else asks the seeder, so the
//! source sends the dataset about once however many machines there are.
//!
//! The source is not trusted. A command [holds it to its fingerprint](check_for_fetching), and machines hold each part that
//! they take from it to the digests that this gave.

mod bucket;
mod cache;
mod download;
mod drafts;
mod genuine;
mod location;
mod objects;
mod parallel;
mod profile;
mod request;
mod shares;
mod task_store;
mod transport;
mod upload;

use std::path::Path;

use anyhow::Result;
use stratum_base::{TileId, is_url};
use stratum_graph::{Dataset, Meta};

use bucket::Bucket;
pub use cache::{EdgeStream, TileCache};
pub use download::OnDemand;
pub use drafts::release_drafts;
pub use genuine::{Genuine, Source, check_for_fetching, check_genuine, hold_genuine};
pub use objects::open_tables;
pub use request::{Network, Request, Sources, Unavailable};
pub use shares::Shares;
pub use task_store::{open_store, open_store_for};
pub use upload::Upload;

/// How much of a remote dataset a command reads itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need<'a> {
    /// Edges and vertices, to plan.
    Structure,
    /// The same, but only the summary of a graph that has one, and has at least so many edges.
    StructureBelow(u64),
    /// Features and labels too.
    Everything,
    /// Only those of these tiles whose edges take at most so many bytes, and no names.
    Tiles(&'a [TileId], u64),
    /// Only the vertices and the pairs.
    Splits,
}

impl Need<'_> {
    /// Whether it takes in all the edges of such a dataset.
    pub fn has_edges(self, meta: &Meta) -> bool {
        match self {
            Self::Structure | Self::Everything => true,
            Self::StructureBelow(edges) => meta.edges < edges || meta.summary.is_none(),
            Self::Tiles(..) | Self::Splits => false,
        }
    }
}

/// What a dataset says of itself. Nothing else of a remote one is read.
pub fn meta(location: &str) -> Result<Meta> {
    Ok(if is_url(location) {
        Bucket::open(location)?.meta()?.0
    } else {
        Dataset::open(Path::new(location))?.meta().clone()
    })
}

/// Opens a job's `dataset`. What is needed of a remote one is first copied into the user's cache.
pub fn open(location: &str, need: Need) -> Result<Dataset> {
    open_while(location, need, &|| Ok(()))
}

/// As [`open`], but copies only until `go_on` fails.
pub fn open_while(location: &str, need: Need, go_on: &dyn Fn() -> Result<()>) -> Result<Dataset> {
    if is_url(location) {
        download::open(&Bucket::open(location)?, need, go_on)
    } else {
        Dataset::open(Path::new(location))
    }
}
