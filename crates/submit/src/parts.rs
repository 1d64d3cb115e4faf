//! `--parts`: tables with a row for each vertex, which the machines write to a folder or a bucket side by side.
//!
//! ```text
//! parts/00000.npy        some rows of one table, in the source's order of vertices
//! parts/00000.ids.txt    their vertices' ids, one a line
//! parts/00000.tsv        or instead of both, some lists of partners
//! weights.safetensors    of an export: the parameters that are no tables
//! parts.json             the epoch, the parts of each table, and each file's hash. It is written last.
//! ```
//!
//! Only the command has the user's ids. So a machine tells it which vertices it has written, at 4 bytes each.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{BufRead, BufReader, Seek, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::{Mutex, Once};

use anyhow::{Context, Result, ensure};
use stratum_archive::{HeldShard, Place};
use stratum_base::private::Access;
use stratum_base::{BadInput, bad_input, is_url, lock, warn};
use stratum_cluster::disk;
use stratum_cluster::net::Query;
use stratum_cluster::parts::{Filling, Index, PARTS, Part, UNFINISHED, read_receipt};
use stratum_graph::{Dataset, IDS_FILE};
use stratum_model::shard::Origin;
use stratum_protocol::{Epoch, Machine};
use stratum_supply::Need;
use tempfile::TempDir;

use crate::pass::located;
use crate::predict::open_dataset_for;

/// How much of each part's ids is held before it is added to a scratch file.
const BUFFER_BYTES: usize = 64 << 10;

const WEIGHTS: &str = "weights.safetensors";

/// The rows of one part.
pub(crate) trait Rows: Sync {
    /// Who has them.
    fn machine(&self) -> &Machine;
    /// Has that machine write them.
    fn write_there(&self, part: &Part) -> Result<Vec<u8>>;
    /// Fetches them, and writes them from this host.
    fn write_here(&self, part: &Part, scratch: &Path) -> Result<Vec<u8>>;
}

/// A folder or a prefix that is being filled.
pub(crate) struct Parts {
    filling: Filling,
    next: Part,
    index: Index,
    dataset: Dataset,
    aliases: BTreeMap<String, String>,
    origin: Origin,
    sampled_steps: u64,
    scratch: TempDir,
}

/// Leaves `token` at `location`, unless that has anything but what an earlier attempt has left. Gives its first part too.
pub(crate) fn claim(location: &str, token: String) -> Result<(Filling, Part)> {
    let refuse = |why: String| BadInput(format!("cannot write parts to {location}: {why}"));
    if !is_url(location) {
        Access::Umask.adopt(location.as_ref()).map_err(|error| refuse(error.to_string()))?;
    }
    let next = Part { location: location.into(), token, number: 0 };
    let filling = Filling::of(&next)?;
    if !filling.store.list("")?.is_empty() && filling.store.get_one(UNFINISHED[1])?.is_none() {
        bad_input!("{location} is not empty; name a new folder or prefix for the parts");
    }
    filling.take_over().map_err(|error| refuse(format!("{error:#}")))?;
    filling.store.remove_file(WEIGHTS).and_then(|()| filling.store.remove(PARTS))?;
    Ok((filling, next))
}

impl Parts {
    /// [Claims](claim) `location`.
    pub fn begin(location: &Path, run: &Path, dataset: Option<String>) -> Result<Self> {
        let (dataset, subject) = open_dataset_for(Need::StructureBelow(0), run, dataset)?;
        let location = located(location.to_string_lossy().into())?;
        let (filling, next) = claim(&location, RandomState::new().hash_one(0).to_string())?;
        Ok(Self {
            filling,
            next,
            index: Index::default(),
            origin: Origin::new(
                Some(dataset.meta()),
                Some(dataset.name_digests()?.clone()),
                Some(&dataset.columns()?),
            ),
            dataset,
            aliases: subject.model.aliases,
            sampled_steps: subject.job.training.sampled_steps,
            scratch: disk::scratch_in(run, ".parts-")?,
        })
    }

    /// Adds a table that has a row for each of `vertices`. All machines write at once, each one part at a time.
    pub fn add_table(&mut self, name: &str, vertices: Range<usize>, parts: &[impl Rows]) -> Result<()> {
        ensure!(parts.len() < u16::MAX.into(), "{name} would have too many parts");
        let part = |at: usize| Part { number: self.next.number + at, ..self.next.clone() };
        let (owners, warning) = (Mutex::new(vec![u16::MAX; vertices.len()]), Once::new());
        let hashes = Mutex::new(Vec::new());
        let write = |at: usize| {
            let (rows, part) = (&parts[at], part(at));
            let written = rows.write_there(&part).or_else(|why| {
                warning.call_once(|| {
                    warn(format_args!("the part of {} goes through this host: {why:#}", rows.machine()))
                });
                rows.write_here(&part, self.scratch.path())
            })?;
            let ((sha256, mut written), mut owners) = (read_receipt(&written)?, lock(&owners));
            lock(&hashes).push((format!("{}.npy", part.stem()), sha256));
            written.try_for_each(|vertex| {
                let owner = owners.get_mut(vertex.wrapping_sub(vertices.start)).filter(|it| **it == u16::MAX);
                owner
                    .map(|owner| *owner = at as u16)
                    .with_context(|| format!("a row of vertex {vertex} is not expected"))
            })
        };
        let mut machines = BTreeMap::<_, Vec<_>>::new();
        parts.iter().zip(0..).for_each(|(rows, at)| machines.entry(rows.machine()).or_default().push(at));
        std::thread::scope(|scope| {
            let threads =
                machines.into_values().map(|own| scope.spawn(|| own.into_iter().try_for_each(write)));
            Vec::from_iter(threads).into_iter().try_for_each(|it| it.join().expect("a writer has panicked"))
        })?;
        let (owners, stems) = (lock(&owners), Vec::from_iter((0..parts.len()).map(|at| part(at).stem())));
        ensure!(!owners.contains(&u16::MAX), "the machines left out some rows of {name}");
        self.write_ids(vertices.start, &owners, &stems)?;
        self.next.number += parts.len();
        self.index.sha256.extend(lock(&hashes).drain(..));
        self.index.tables.insert(name.into(), stems);
        Ok(())
    }

    /// Deals the ids from that of vertex `first` on to the parts that are their `owners`.
    fn write_ids(&mut self, first: usize, owners: &[u16], stems: &[String]) -> Result<()> {
        let (scratch, mut buffers) =
            (disk::scratch_in(self.scratch.path(), "ids")?, vec![Vec::new(); stems.len()]);
        let flush = |part: usize, buffer: &mut Vec<u8>| {
            let path = scratch.path().join(part.to_string());
            let mut file = OpenOptions::new().create(true).read(true).append(true).open(path)?;
            file.write_all(&std::mem::take(buffer)).map(|()| file)
        };
        let ids: Box<dyn Iterator<Item = _>> = match self.dataset.names(IDS_FILE)? {
            Some(ids) => Box::new(ids.split(b'\n')),
            None => Box::new((0..first + owners.len()).map(|vertex| Ok(vertex.to_string().into_bytes()))),
        };
        // The file is checked only at its end.
        for (vertex, id) in ids.enumerate() {
            let (id, Some(&owner)) = (id?, owners.get(vertex.wrapping_sub(first))) else { continue };
            let buffer = &mut buffers[usize::from(owner)];
            buffer.extend(id.into_iter().chain([b'\n']));
            if buffer.len() >= BUFFER_BYTES {
                flush(owner.into(), buffer)?;
            }
        }
        let mut parts = stems.iter().zip(&mut buffers).enumerate();
        parts.try_for_each(|(part, (stem, buffer))| {
            self.add_file(&format!("{stem}.ids.txt"), flush(part, buffer)?)
        })
    }

    /// Adds a part of a table that is text.
    pub fn add_lines(&mut self, table: &str, text: &str) -> Result<()> {
        let name = format!("{}.tsv", self.next.stem());
        let sha256 = self.filling.write(&name, |add| Ok(add(text.as_bytes())?))?;
        self.index.sha256.insert(name, sha256);
        self.index.tables.entry(table.into()).or_default().push(self.next.stem());
        self.next.number += 1;
        Ok(())
    }

    fn add_file(&mut self, name: &str, mut file: File) -> Result<()> {
        let mut file = file.rewind().map(|()| BufReader::with_capacity(BUFFER_BYTES, file))?;
        let sha256 = self.filling.write(name, |add| {
            while let taken @ 1.. = file.fill_buf().and_then(|piece| add(piece).map(|()| piece.len()))? {
                file.consume(taken);
            }
            Ok(())
        })?;
        self.index.sha256.insert(name.into(), sha256);
        Ok(())
    }

    /// Says that all is there.
    pub fn finish(self, epoch: Epoch) -> Result<()> {
        self.filling.finish(&Index { epoch, ..self.index })
    }
}

/// A shard's rows of a table.
struct Embeddings<'a>(&'a HeldShard, &'a str);

impl Rows for Embeddings<'_> {
    fn machine(&self) -> &Machine {
        &self.0.holders[0].0
    }

    fn write_there(&self, part: &Part) -> Result<Vec<u8>> {
        let &Self(HeldShard { epoch, number, holders }, table) = self;
        Ok(holders[0].1.bytes(&Query::WriteEmbeddings(*epoch, *number, table.into(), part.clone()))?)
    }

    /// The copy that was tried may be bad, so it comes last.
    fn write_here(&self, part: &Part, _: &Path) -> Result<Vec<u8>> {
        let mut shard = self.0.clone();
        shard.holders.rotate_left(1);
        part.write_embeddings(Box::new(shard), self.1)
    }
}

/// Exports `epoch`, or the latest saved one, with its learned embeddings in parts. Returns the epoch.
pub fn export_parts(
    run: &Path,
    location: &Path,
    epoch: Option<Epoch>,
    dataset: Option<String>,
) -> Result<Epoch> {
    let begin = || Parts::begin(location, run, dataset.clone());
    let mut begun = Some(begin()?);
    HeldShard::work_on(&Place { run: run.into(), join: None }, epoch, |shards| {
        export_shards(begun.take().map_or_else(begin, Ok)?, shards)
    })
}

fn export_shards(mut parts: Parts, mut shards: Vec<HeldShard>) -> Result<Epoch> {
    let mut loads = BTreeMap::new();
    for HeldShard { holders, .. } in &mut shards {
        holders.sort_by_key(|(machine, _)| loads.get(machine).copied());
        *loads.entry(holders[0].0.clone()).or_insert(0) += 1;
    }
    let export_replicated = |shards: &[HeldShard]| {
        let (snapshot, file) = (HeldShard::snapshot(shards)?, tempfile::tempfile_in(parts.scratch.path())?);
        snapshot.export_replicated(&file, &parts.aliases, &parts.origin).map(|()| (snapshot, file))
    };
    let epoch = shards[0].epoch;
    let failed = || format!("cannot export epoch {epoch} in parts; see `stratum verify`, and try again");
    let (snapshot, file) = export_replicated(&shards).or_else(|_| {
        shards.iter_mut().for_each(|shard| shard.holders.rotate_left(1));
        export_replicated(&shards).with_context(failed)
    })?;
    stratum_archive::known_weights::note_export(
        file.try_clone()?,
        (epoch, parts.sampled_steps),
        &parts.origin,
    );
    parts.add_file("weights.safetensors", file)?;
    for (table, vertices, having) in snapshot.tables() {
        let rows = Vec::from_iter(having.into_iter().map(|shard| Embeddings(&shards[shard], table)));
        parts.add_table(table, vertices, &rows).with_context(failed)?;
    }
    parts.finish(epoch).map(|()| epoch)
}
