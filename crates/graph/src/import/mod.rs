//! Import: check a source, order its vertices, and write it as tiles.
//!
//! Memory holds a few numbers for each vertex; edges and features are only ever streamed. The result depends
//! on the source alone, never on threads, workers or memory.

mod blocks;
mod census;
mod labels;
mod leaks;
mod loops;
mod pairs;
mod reverses;
mod scales;
mod stamp;
mod write;

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use stratum_base::warn;

pub(crate) use census::{Census, Neighbours};
pub use labels::Task;
pub use stamp::source_changed;
pub(crate) use stamp::{SourceState, version_of};

use crate::source::{DrawnSplit, Precedent, Source, Tables};
use crate::workspace::{SourceStamp, Workspace};
use crate::{Labels, Meta, Prefix, Preparation, Progress, Sharing, Store, Uneven, Vertex, order};

/// Is told of an import's progress.
pub type Observer<'a> = dyn Fn(Progress) -> Result<()> + Sync + 'a;

/// How to import.
#[derive(Clone, Copy)]
pub struct Options<'a> {
    /// Divide each row of features by the sum of its absolute values, as published results on the Planetoid graphs do.
    pub normalize_features: bool,
    /// Keep the source's order of vertices instead of finding communities.
    pub keep_order: bool,
    /// Add the reverse of every edge but loops, or only those that lack if most edges have theirs.
    pub undirected: bool,
    /// Add no reverses to an OGB folder, even if OGB's own loader does.
    pub directed: bool,
    /// Learn only this share of the training pairs, and leave every edge between their ends out of the messages.
    pub disjoint_train_ratio: Option<f64>,
    /// Which of an OGB folder's splits to use, if it has several.
    pub ogb_split: Option<&'a str>,
    /// What the labels mean; by default their type and values decide.
    pub task: Option<Task>,
    /// Gives vertices, classes, kinds and types the numbers that they have there.
    pub like: Option<Precedent<'a>>,
    /// Draws the masks of arrays anew. Tables have their own [`Tables::drawn_split`].
    pub fold: Option<DrawnSplit>,
    /// The most threads to use; by default one for each core.
    pub threads: Option<usize>,
    /// The memory to which threads and buffers are sized, unless the process has a lower limit.
    pub memory_bytes: u64,
    /// Whether all of import must fit that memory. A graph whose vertices cannot is then refused.
    pub is_memory_a_cap: bool,
    /// Where the source is unpacked and its edges are sorted; by default beside the dataset.
    pub scratch: Option<&'a Path>,
    /// Whether other processes share the work.
    pub sharing: Sharing,
    /// How they reach each other, if so.
    pub network: Option<&'a dyn crate::Network>,
    /// How many workers a leader expects. Large steps get tasks for all their threads.
    pub workers: u32,
    /// Gets the dataset, and is where workers find their leader. The destination then only says where this process's files lie.
    pub bucket: Option<&'a dyn Prefix>,
    /// Replace even a dataset that this build cannot make again.
    pub replace: bool,
    /// Called often. An error from it stops the import, whose work is kept unless that is [`Cancelled`](crate::Cancelled).
    pub progress: Option<&'a Observer<'a>>,
    /// Gets the dataset's seal. One that is read from its folder afterwards may be a forger's.
    pub seal: Option<&'a std::sync::OnceLock<String>>,
}

impl Default for Options<'_> {
    fn default() -> Self {
        let memory_bytes = 2_000_000_000;
        Self {
            normalize_features: false,
            keep_order: false,
            undirected: false,
            directed: false,
            disjoint_train_ratio: None,
            ogb_split: None,
            task: None,
            like: None,
            fold: None,
            threads: None,
            memory_bytes,
            is_memory_a_cap: false,
            scratch: None,
            sharing: Sharing::Alone,
            network: None,
            workers: 0,
            bucket: None,
            replace: false,
            progress: None,
            seal: None,
        }
    }
}

impl Options<'_> {
    /// The [`Self::memory_bytes`] that suit a host with so much free, where there is no cap. Most is left to the vertices'
    /// arrays and to the kernel's cache of scratch files. A host that shares the work has only a part of those files.
    pub fn memory_within(free_bytes: u64, sharing: Sharing) -> u64 {
        match sharing {
            Sharing::Alone => (free_bytes / 4).max(Self::default().memory_bytes.min(free_bytes / 2)),
            Sharing::Leader | Sharing::Worker => free_bytes / 2,
        }
    }

    /// The bucket that workers write to, if there are both.
    pub(crate) fn shared_bucket(&self) -> Option<Arc<dyn Store>> {
        self.bucket.filter(|_| self.sharing != Sharing::Alone).map(Prefix::store)
    }
}

/// Makes the dataset `destination` from `source`, a folder of `.npy` files, an `.npz` file or an OGB
/// folder. A dataset that is already there is replaced once the new one is whole.
pub fn import(source: &Path, destination: &Path, options: &Options) -> Result<Meta> {
    import_with(destination, options, &|| SourceState::of_arrays(source), |workspace| {
        Source::open(workspace, source)?.folded(workspace)?.numbered(workspace, None)
    })
}

/// Like [`import`], from tables. The dataset keeps the vertices' ids in `ids.txt`.
pub fn import_tables(tables: &Tables, destination: &Path, options: &Options) -> Result<Meta> {
    import_with(destination, options, &|| tables.stamp(), |workspace| {
        tables.open(workspace)?.numbered(workspace, Some(tables))
    })
}

/// Makes a dataset from the source that `open` returns.
pub(crate) fn import_with(
    destination: &Path,
    options: &Options,
    stamp: &SourceStamp,
    open: impl Fn(&mut Workspace) -> Result<Source> + Sync,
) -> Result<Meta> {
    options.like.iter().try_for_each(|old| old.check_is_not(destination))?;
    Workspace::build(destination, options, stamp, |workspace| {
        open(workspace).and_then(|it| convert(workspace, it, None))
    })
}

/// `order` gives the original id of each row, unless import is to choose.
pub(crate) fn convert(
    workspace: &mut Workspace,
    mut source: Source,
    order: Option<Vec<u32>>,
) -> Result<Meta> {
    // Everything is checked before the slow work begins.
    source.check_shapes()?;
    workspace.make_room_for(source.vertices(), source.pairs[0].as_ref().map(|_| 0))?;
    if workspace.options.undirected {
        source.reverses = reverses::choose(workspace, &source)?;
    }
    let pairs = pairs::PairCensus::take(workspace, &source)?;
    let (splits, (labels, has_missing_labels, targets)) = if let Some(pairs) = &pairs {
        let mut hidden =
            if source.is_drawn { leaks::showing_held_out(workspace, &source)? } else { Vec::new() };
        let learned = workspace.options.disjoint_train_ratio.map_or(0, |_| pairs.counts[0]);
        workspace.make_room_for(source.vertices(), Some(hidden.len() as u64 + learned))?;
        if learned > 0 {
            pairs.hide_learned(workspace, &source, &mut hidden)?;
        }
        source.hidden = hidden;
        if workspace.options.sharing != Sharing::Worker && !source.is_drawn {
            leaks::warn_of_leaks(workspace, &source)?;
        }
        (vec![0; source.vertices() as usize], (Labels::Links, false, false))
    } else {
        let splits = labels::read_splits(workspace, &source)?;
        let labels = labels::infer(workspace, &source, &splits)?;
        (splits, labels)
    };
    let (workspace, source, pairs) = (&*workspace, &source, pairs.as_ref());
    let (census, neighbours) = Census::take(workspace, source, pairs.map_or(&[], |it| &it.candidates))?;
    if census.has_negative_weights {
        warn(
            "some of `edge_weight` is negative; gcn and gcnii diverge if a vertex's weights add up to less than 0",
        );
    }
    let check = |features| scales::check_features(workspace, features);
    let (are_uneven, feature_window) = check(&source.x)?;
    let features = are_uneven | source.edge_attr.as_ref().map(check).transpose()?.is_some_and(|it| it.0);

    let count = |flag: u8| labels::count_in(&splits, flag);
    let [train, val, test] =
        pairs.map_or_else(|| [Vertex::TRAIN, Vertex::VAL, Vertex::TEST].map(count), |it| it.counts);
    let kinds = if pairs.is_none() { labels::read_kinds(workspace, source)? } else { Vec::new() };
    let meta = Meta {
        vertices: source.vertices(),
        edges: census.edges,
        features: if source.featureless { 0 } else { source.x.width() as usize },
        feature_window,
        labels: source.numbering.labels(labels),
        tile_rows: Meta::tile_rows_for(source.vertices()),
        symmetric: census.symmetric && source.edge_attr.is_none(),
        edge_features: source.edge_features(),
        weighted: source.edge_weight.is_some(),
        edge_types: census.edge_types.max(source.numbering.edge_types),
        train,
        val,
        test,
        has_missing_labels,
        has_kinds: !kinds.is_empty(),
        has_unequal_loops: false,
        uneven: Uneven { features, targets },
        pairs: None,
        summary: None,
        preparation: Preparation {
            normalize_features: workspace.options.normalize_features,
            undirected: workspace.options.undirected,
        },
        fingerprint: String::new(),
    };
    let order = match order {
        Some(given) => given,
        None if workspace.options.keep_order => (0..meta.vertices as u32).into_par_iter().collect(),
        None => match source.kept_order(workspace, meta.edges)? {
            Some(kept) => kept,
            None => order::by_communities(workspace, &census, &neighbours, meta.tile_rows as u32)?,
        },
    };
    neighbours.discard(workspace);
    // This takes the memory that ordering has given back.
    let last_loops = &loops::LastLoops::find(workspace, source, &census)?;
    let meta = Meta { has_unequal_loops: !last_loops.is_empty(), ..meta };
    let counts = order::tabulate(order.len() as u32, |row| census.counts(order[row as usize]));
    let (symmetric, undirected) = (census.symmetric, census.undirected);
    drop(census);
    write::Writer {
        workspace,
        source,
        symmetric,
        undirected,
        counts: &counts,
        row_of: &order::inverse(&order),
        last_loops,
        pairs,
        splits: &splits,
        kinds: &kinds,
        order: &order,
        meta: &meta,
    }
    .write()
}
