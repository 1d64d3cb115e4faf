//! Datasets: a graph with its features and labels, renumbered for locality and cut into tiles.
//!
//! [`import`] and [`generate`] make one within a memory cap. [`Dataset`] reads one by position and checks
//! every byte that it hands out. The layout on disk is described in `docs/dataset-format.md`.

mod adjacency;
mod ancestry;
mod dataset;
mod digests;
mod fingerprint;
mod generate;
mod hidden;
mod import;
#[cfg(test)]
mod large_offsets;
mod likeness;
mod meta;
mod mirror_rows;
mod names;
mod nearby;
mod order;
mod outdated;
mod pairs;
pub mod partial;
mod replace;
pub mod sampler;
mod scratch;
mod sorter;
mod source;
pub mod summary;
mod table;
mod tags;
mod tasks;
pub mod testing;
mod window;
mod workspace;

pub use adjacency::{Direction, TileEdges};
pub use ancestry::{Ancestor, Kept};
pub use dataset::{Dataset, Vertex};
pub use digests::{DIGESTS_FILE, Digests, PART_DIGESTS_FILE};
pub use fingerprint::Stamp;
pub use generate::{Recipe, generate};
pub use import::{Observer, Options, Task, import, import_tables, source_changed};
pub use likeness::Likeness;
pub use meta::{Labels, MANIFEST_FILE, Meta, Preparation, Uneven};
pub use names::{
    CLASSES_FILE, COLUMNS_FILE, Columns, EDGE_TYPES_FILE, FEATURE_COLUMNS_FILE, IDS_FILE, LABEL_COLUMNS_FILE,
    LIKE_FILE, NAME_FILES, NAME_LIST_FILE, NODE_TYPES_FILE, PAIR_TYPES_FILE, Span,
};
pub use nearby::Nearby;
pub use pairs::{Candidate, PairEnd, Pairs};
pub use replace::dataset_file_names;
pub use source::{
    Draw, DrawnSplit, OpenStorage, Precedent, PutAt, Quotes, Role, SimilarNames, Storage, StoredFile,
    TableFile, Tables, TextFormat, UnknownEnds,
};
pub use tasks::{
    BegunAnew, CheckCurrent, Dealt, Draft, Ended, FolderStore, Inaccessible, Meeting, Network, Outgoing,
    Prefix, Sharing, Store, TASKS_FOLDER, TaskRequest, TaskStore, Team, UploadGone, WAIT_FOR_LEADER, checked,
};
pub use workspace::{Cancelled, Progress, remove_finished_work};

#[cfg(target_endian = "big")]
compile_error!("datasets are little-endian and are read without conversion");
