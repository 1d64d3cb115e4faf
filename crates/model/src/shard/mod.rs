//! Shards: a [`State`] as a safetensors file.
//!
//! Tensors are named `weights.<age>.<parameter>` and `moment.<order>.<parameter>`, with no trace of the
//! grid that wrote them, so any grid can resume from any other's. Tables are split among shards by vertex.
//! Only a node's own state is ever in memory: checking, hashing, exporting and making epoch 0 all go a piece at a time.

mod excerpt;
mod growth;
mod index;
mod initial;
mod origin;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sha2::{Digest, Sha256};
use stratum_base::Corrupt;

pub use self::excerpt::{Selection, excerpts};
pub use self::growth::Growth;
pub use self::initial::{Initial, given_parameters, initial_state, write_initial};
pub use self::origin::{Numbered, Origin, exported_sha256, tensor_hashes, without_origin};
pub use self::rows::TableRows;
use self::rows::{Parts, RowReader, is_part};
use crate::graph::Model;
use crate::state::{State, exported_as, tensor_hasher, term_of};
pub use crate::tensor_file::ShardBytes;
use crate::tensor_file::{self, FAR_PIECE_ENTRIES, IDS, PIECE_ENTRIES, Sink, Tensor, TensorFile};

/// How many numbers are held to merge a table from shards on other machines, unless there are very many.
const MERGED_ENTRIES: usize = 4 << 20;

/// The term in a digest of the tensor that `stream` gives.
fn term(name: &str, stream: impl FnOnce(Sink) -> Result<()>) -> Result<u64> {
    let mut hasher = tensor_hasher(name);
    stream(&mut |piece| {
        hasher.update(bytemuck::cast_slice(piece));
        Ok(())
    })?;
    Ok(hasher.digest())
}

fn bad_shard(path: &Path, error: anyhow::Error) -> anyhow::Error {
    Corrupt(format!("shard {} is bad: {error}", path.display())).into()
}

/// A shard whose tensors match the digest that it was written with. Its note is "<version> <digest>".
struct Shard {
    file: TensorFile,
    version: u64,
    digest: u64,
    /// Each tensor's term in `digest`. The ids have a hash here, though they count only in their rows' terms.
    terms: Vec<u64>,
}

impl Shard {
    fn open(path: &Path) -> Result<Self> {
        TensorFile::open(path).and_then(Self::check).map_err(|error| bad_shard(path, error))
    }

    /// Reads it through.
    fn check(file: TensorFile) -> Result<Self> {
        let terms = file.tensors.iter().enumerate().map(|(index, Tensor { name, .. })| match &**name {
            index::TERMS | index::ROW_TERMS => Ok(0),
            _ if is_part(name) => RowReader::new(&file, index)?.finish(),
            _ => term(name, |sink| file.stream(index, sink)),
        });
        let terms = terms.collect::<Result<Vec<_>>>()?;
        let shard = Self::with_terms(file, terms)?;
        index::check(&shard.file, &shard.terms).map(|()| shard)
    }

    /// Takes the terms from its index, if it has one. A tensor is then checked only when it is read.
    fn skim(file: TensorFile) -> Result<Self> {
        match index::listed_terms(&file)? {
            Some(terms) => Self::with_terms(file, terms),
            None => Self::check(file),
        }
    }

    fn with_terms(file: TensorFile, terms: Vec<u64>) -> Result<Self> {
        let (version, digest) =
            file.note.as_ref().and_then(|note| note.split_once(' ')).context("it has no digest")?;
        let (version, digest) = (version.parse()?, digest.parse()?);
        let counted = file.tensors.iter().zip(&terms).filter(|(tensor, _)| tensor.name != IDS);
        let found = counted.fold(0u64, |sum, (_, &term)| sum.wrapping_add(term));
        ensure!(found == digest, "its tensors do not match its digest");
        Ok(Self { file, version, digest, terms })
    }

    /// Reads a tensor again, and fails at its end if it is no longer what was checked.
    fn stream(&self, index: usize, sink: Sink) -> Result<()> {
        let name = &self.file.tensors[index].name;
        let found = term(name, |hash| self.file.stream(index, &mut |piece| hash(piece).and(sink(piece))))?;
        self.ensure_unchanged(index, found)
    }

    fn ensure_unchanged(&self, index: usize, term: u64) -> Result<()> {
        let name = &self.file.tensors[index].name;
        ensure!(term == self.terms[index], Corrupt(format!("{name} changed while it was read")));
        Ok(())
    }
}

/// Writes the rows that `state` holds to `path`, and if it is asked to, the `replicated` parameters. It does not
/// sync. Returns the shard's digest.
pub fn write(path: &Path, model: &Model, state: &State, replicated: bool) -> Result<u64> {
    let write = || write_state(&File::create(path)?, model, state, replicated);
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn write_state(file: &File, model: &Model, state: &State, replicated: bool) -> Result<u64> {
    let ids = state.held().ids();
    let mut tensors = Vec::new();
    for (name, param, data) in state.tensors(model) {
        if is_part(&name) {
            tensors.push((name, vec![ids.len(), model.table_width(param)], data));
        } else if replicated {
            let parameter = &model.parameters[param.0];
            let is_flat = data.len() != parameter.entries();
            tensors.push((name, if is_flat { vec![data.len()] } else { parameter.shape.clone() }, data));
        }
    }
    let digest = if replicated { state.digest() } else { state.digests().rows };
    let note = format!("{} {digest}", state.version());
    match ids.is_empty() {
        true => tensor_file::write(file, Some(&note), &tensors, |data, sink| sink(data))?,
        false => index::write(file, &note, tensors, ids)?,
    }
    Ok(digest)
}

/// Overwrites `state` with `version`. Only the shards that hold some of it are read through.
pub fn load(paths: &[PathBuf], model: &Model, version: u64, state: &mut State) -> Result<()> {
    let mut shards = Vec::new();
    for path in paths {
        let file = TensorFile::open(path).map_err(|error| bad_shard(path, error))?;
        let has_rows = rows::has_any(&file, state.held().ids()).map_err(|error| bad_shard(path, error))?;
        if state.tensors(model).any(|(name, ..)| file.find(&name).is_some() && (has_rows || !is_part(&name)))
        {
            shards.push(Shard::check(file).map_err(|error| bad_shard(path, error))?);
        }
    }
    if let Some(other) = shards.iter().find(|shard| shard.version != version) {
        return Err(
            Corrupt(format!("a shard of version {} was given for version {version}", other.version)).into()
        );
    }
    fill(&shards, model, version, state)
}

/// What is read here is held to the terms that [`Shard::check`] found. The state's own seal would vouch for a bit
/// that had flipped on the way.
fn fill(shards: &[Shard], model: &Model, version: u64, state: &mut State) -> Result<()> {
    let mut expected = 0u64;
    let changed = || Corrupt("the weights changed in memory while they were loaded".into());
    let lacking =
        BTreeSet::from_iter(state.optional_tensors(model).filter(|it| holder(shards, it).is_none()));
    state.fill(model, |name, held, tensor| {
        if lacking.contains(name) {
            tensor.fill(0.0);
            expected = expected.wrapping_add(term_of(name, held, tensor));
            ensure!(tensor.iter().all(|it| it.to_bits() == 0), changed());
            return Ok(());
        }
        if is_part(name) {
            expected = expected.wrapping_add(Parts::of(shards, name).pick(held.ids(), tensor)?);
            return Ok(());
        }
        let (shard, index) = holder(shards, name)
            .ok_or_else(|| Corrupt(format!("no shard of version {version} holds {name}")))?;
        expected = expected.wrapping_add(shard.terms[index]);
        shard.file.read(index, tensor)
    })?;
    state.seal(model, version);
    ensure!(state.digest() == expected, changed());
    Ok(())
}

/// Reads a shard through and returns its digest, which is what [`write`] returned. A bad shard is [`Corrupt`].
pub fn digest(path: &Path) -> Result<u64> {
    Ok(Shard::open(path)?.digest)
}

/// One tensor of an exported epoch, or nothing if it has none of that name.
pub fn read_exported(path: &Path, name: &str) -> Result<Vec<f32>> {
    let file = TensorFile::open(path)?;
    let Some(index) = file.find(name) else { return Ok(Vec::new()) };
    let mut tensor = vec![0.0; file.tensors[index].shape.iter().product()];
    file.read(index, &mut tensor).map(|()| tensor)
}

/// An epoch's newest weights, under the names of the PyTorch module's `state_dict`. They stay on disk.
pub struct Snapshot {
    shards: Vec<Shard>,
    /// The name of each in the shards.
    newest: BTreeMap<String, String>,
}

impl Snapshot {
    /// Checks all of the epoch's shards.
    pub fn open(paths: &[PathBuf]) -> Result<Self> {
        paths.iter().map(|path| Shard::open(path)).collect::<Result<_>>().map(Self::of)
    }

    /// The same of shards on other machines, of which no moments of tables are read.
    pub fn skim(shards: Vec<Box<dyn ShardBytes>>) -> Result<Self> {
        let piece_entries = (MERGED_ENTRIES / shards.len().max(1)).clamp(PIECE_ENTRIES, FAR_PIECE_ENTRIES);
        let skim = |bytes| {
            let mut file = TensorFile::over(bytes)?;
            file.piece_entries = piece_entries;
            Shard::skim(file)
        };
        shards.into_iter().map(skim).collect::<Result<_>>().map(Self::of)
    }

    fn of(shards: Vec<Shard>) -> Self {
        let exported = |Tensor { name, .. }: &Tensor| Some((exported_as(name)?.0.to_owned(), name.clone()));
        let newest = shards.iter().flat_map(|shard| &shard.file.tensors).filter_map(exported).collect();
        Self { shards, newest }
    }

    /// The digest of the whole state, with the optimizer's and any older versions, wherever it was cut into shards.
    pub fn digest(&self) -> u64 {
        self.shards.iter().fold(0, |sum, shard| sum.wrapping_add(shard.digest))
    }

    /// The hash of the tensors' little-endian bytes in name order, in hexadecimal.
    pub fn sha256(&self) -> Result<String> {
        let mut hash = Sha256::new();
        for name in self.newest.values() {
            self.stream(name, &mut |piece| {
                hash.update(bytemuck::cast_slice(piece));
                Ok(())
            })?;
        }
        Ok(format!("{:x}", hash.finalize()))
    }

    /// Writes them to an empty file, as safetensors. Shared ones come under their [`Model::aliases`] too.
    pub fn export(&self, file: &File, aliases: &BTreeMap<String, String>, origin: &Origin) -> Result<()> {
        self.write(file, aliases, origin, |_| true)
    }

    /// The same without the tables.
    pub fn export_replicated(
        &self,
        file: &File,
        aliases: &BTreeMap<String, String>,
        origin: &Origin,
    ) -> Result<()> {
        self.write(file, aliases, origin, |name| !is_part(name))
    }

    /// Each table's name, the vertices that it has rows of, and the shards that have those.
    pub fn tables(&self) -> impl Iterator<Item = (&str, Range<usize>, Vec<usize>)> {
        self.newest.iter().filter(|(_, name)| is_part(name)).map(|(exported, name)| {
            let shards = (0..self.shards.len()).filter(|&shard| self.shards[shard].file.find(name).is_some());
            (&**exported, self.rows(name), shards.collect())
        })
    }

    fn write(
        &self,
        file: &File,
        aliases: &BTreeMap<String, String>,
        origin: &Origin,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let again = aliases.iter().filter_map(|(alias, name)| Some((alias, self.newest.get(name)?)));
        let wanted =
            BTreeMap::from_iter(again.chain(&self.newest)).into_iter().filter(|(_, name)| is_wanted(name));
        let tensors = wanted.map(|(exported, name)| (exported.clone(), self.shape(name), name));
        let note = serde_json::to_string(origin)?;
        tensor_file::write(file, Some(&note), &Vec::from_iter(tensors), |name, sink| self.stream(name, sink))
    }

    /// The rows of a table that are no padding.
    fn rows(&self, name: &str) -> Range<usize> {
        exported_as(name).and_then(|(_, rows)| rows).unwrap_or(0..Parts::of(&self.shards, name).shape()[0])
    }

    fn shape(&self, name: &str) -> Vec<usize> {
        if is_part(name) {
            return vec![self.rows(name).len(), Parts::of(&self.shards, name).shape()[1]];
        }
        let (shard, index) = holder(&self.shards, name).expect("the name is a shard's");
        shard.file.tensors[index].shape.clone()
    }

    fn stream(&self, name: &str, sink: Sink) -> Result<()> {
        if is_part(name) {
            return Parts::of(&self.shards, name).merge(self.rows(name), sink);
        }
        let (shard, index) = holder(&self.shards, name).expect("the name is a shard's");
        shard.stream(index, sink)
    }
}

/// The shard that holds a replicated tensor, and its place there.
fn holder<'a>(shards: &'a [Shard], name: &str) -> Option<(&'a Shard, usize)> {
    shards.iter().find_map(|shard| Some((shard, shard.file.find(name)?)))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use stratum_graph::Vertex;
    use stratum_job::OptimizerKind::{Adam, RmsProp, Sgd};
    use stratum_job::{Job, ModelSpec, OptimizerSpec};
    use stratum_kernels::random::Stream;

    use super::*;
    use crate::tables::HeldRows;
    use crate::weights::Weights;

    fn written(folder: &Path) -> Result<(Model, [PathBuf; 1])> {
        let model = Model::new(&ModelSpec { hidden_channels: 3, ..ModelSpec::default() }, 3, 2)?;
        let state = State::initial(&model, &Weights::random(&model, 7), &OptimizerSpec::default(), 1);
        write(&folder.join("whole"), &model, &state, true)?;
        Ok((model, [folder.join("whole")]))
    }

    #[test]
    fn stages_cut_anywhere_add_up_to_the_whole() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (model, whole) = written(folder.path())?;
        let parts = ["first", "second"].map(|name| folder.path().join(name));
        for (layers, path) in [0..1, 1..4].into_iter().zip(&parts) {
            let (held, spec) = (HeldRows::default(), OptimizerSpec::default());
            let mut state = State::empty(Weights::zeros, &model, layers, held, &spec, 1);
            load(&whole, &model, 0, &mut state)?;
            write(path, &model, &state, true)?;
        }
        assert_eq!(digest(&parts[0])?.wrapping_add(digest(&parts[1])?), digest(&whole[0])?);
        assert_eq!(Snapshot::open(&parts)?.sha256()?, Snapshot::open(&whole)?.sha256()?);
        Ok(())
    }

    /// A model whose table takes several pieces, and its epoch 0.
    fn written_with_table(folder: &Path) -> Result<(Model, Job, [PathBuf; 1])> {
        let text = "dataset = 'data'\nrun = 'run'\nmodel = { hidden_channels = 70, embeddings = 'learned' }";
        let (job, path) = (Job::parse(text, "job")?, folder.join("whole"));
        let mut model = Model::new(&job.model, 3, 2)?;
        let table = model.tables()[0];
        model.parameters[table.0].shape[0] = 1000;
        write_initial(&path, &model, &job).map(|()| (model, job, [path]))
    }

    #[test]
    fn a_table_split_anywhere_adds_up_to_the_whole_and_no_row_may_be_missing_or_twice() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (model, job, whole) = written_with_table(folder.path())?;
        let load_rows = |paths: &[PathBuf], wanted: &dyn Fn(&u32) -> bool| {
            let vertices =
                (0..1000).filter(wanted).map(|original_id| Vertex { original_id, ..Vertex::default() });
            let held = HeldRows::of(&Vec::from_iter(vertices));
            let mut state = State::empty(Weights::zeros, &model, 0..model.layers(), held, &job.optimizer, 0);
            load(paths, &model, 0, &mut state).map(|()| state)
        };
        let parts = [0, 1, 2].map(|part| folder.path().join(part.to_string()));
        for (part, path) in (0..).zip(&parts) {
            write(path, &model, &load_rows(&whole, &|id| id / 7 % 3 == part)?, part == 0)?;
        }
        assert_eq!(load_rows(&parts, &|_| true)?.digest(), initial_state(&model, &job)?.digest());
        assert_eq!(Snapshot::open(&parts)?.sha256()?, Snapshot::open(&whole)?.sha256()?);
        for wrong in [&parts[..2], &[&parts[..], &parts[2..]].concat()] {
            assert!(load_rows(wrong, &|_| true).unwrap_err().is::<Corrupt>());
            assert!(Snapshot::open(wrong)?.sha256().unwrap_err().is::<Corrupt>());
        }

        // The ids come last, and before them the rows of the last moment.
        let good = std::fs::read(&parts[2])?;
        for from_end in [4, 2000] {
            let mut bytes = good.clone();
            bytes[good.len() - from_end] ^= 1;
            std::fs::write(&parts[2], bytes)?;
            assert!(digest(&parts[2]).unwrap_err().is::<Corrupt>());
        }
        Ok(())
    }

    /// A file on another machine, and how much of it has been read.
    struct Counted(File, Arc<AtomicUsize>);

    impl ShardBytes for Counted {
        fn read(&self, ranges: &[Range<u64>], into: &mut [u8]) -> std::io::Result<()> {
            self.1.fetch_add(into.len(), Relaxed);
            self.0.read(ranges, into)
        }
    }

    #[test]
    fn an_excerpt_takes_little_more_than_its_rows_and_no_flipped_bit_gets_into_it() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (model, job, [whole]) = written_with_table(folder.path())?;
        let [listed, excerpt] = ["listed", "excerpt"].map(|name| folder.path().join(name));
        let loaded = |path: &PathBuf, ids| {
            let mut state = State::empty(
                Weights::zero_rows,
                &model,
                0..model.layers(),
                HeldRows::between(ids),
                &job.optimizer,
                0,
            );
            load(std::slice::from_ref(path), &model, 0, &mut state).map(|()| state)
        };
        let (own, mirrors) = (loaded(&whole, 500..600)?, loaded(&whole, 7..8)?);
        Selection::write(&listed, &model, [&own, &mirrors])?;
        let (selection, read) =
            (Selection::read(&listed, &mut Selection::default())?, Arc::new(AtomicUsize::new(0)));
        let digests = || {
            excerpts(Box::new(Counted(File::open(&whole)?, read.clone())), &[(&selection, excerpt.clone())])?;
            anyhow::Ok([loaded(&excerpt, 500..600)?.digest(), loaded(&excerpt, 7..8)?.digest()])
        };
        let (right, good) = ([own.digest(), mirrors.digest()], std::fs::read(&whole)?);
        assert_eq!(digests()?, right);
        assert!(read.load(Relaxed) < good.len() / 9);

        let mut refused = 0;
        for at in (0..1500).step_by(7).chain((0..good.len()).step_by(1999)) {
            let mut bytes = good.clone();
            bytes[at] ^= 1;
            std::fs::write(&whole, bytes)?;
            refused += usize::from(digests().inspect(|found| assert_eq!(*found, right)).is_err());
        }
        assert!(refused > 100);
        Ok(())
    }

    #[test]
    fn a_large_table_of_epoch_0_is_cut_into_shards_which_are_hashed_without_their_moments() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (mut model, job, [path]) = written_with_table(folder.path())?;
        let table = model.tables()[0];
        model.parameters[table.0].shape[0] = 5000;
        let places = Initial::open(&model, &job)?.write(&File::create(&path)?)?;
        let (all, read, mut shards) = (std::fs::read(&path)?, Arc::new(AtomicUsize::new(0)), Vec::new());
        for place in &places {
            let mut file = tempfile::tempfile()?;
            std::io::Write::write_all(&mut file, &all[place.start as usize..place.end as usize])?;
            shards.push(Box::new(Counted(file, read.clone())) as Box<dyn ShardBytes>);
        }
        write_initial(&path, &model, &job)?;
        let (spread, whole) = (Snapshot::skim(shards)?, Snapshot::open(&[path])?);
        assert_eq!((places.len(), spread.sha256()?, spread.digest()), (17, whole.sha256()?, whole.digest()));
        assert!(read.load(Relaxed) < all.len() * 2 / 5);
        Ok(())
    }

    #[test]
    fn the_padding_of_a_table_is_neither_exported_nor_hashed_nor_given() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (mut model, mut job, [path]) = written_with_table(folder.path())?;
        let (table, exported) = (model.tables()[0], folder.path().join("exported"));
        model.parameters[table.0].rows = Some(300..340);
        let snapshot = |job: &Job| {
            write_initial(&path, &model, job).and_then(|()| Snapshot::open(std::slice::from_ref(&path)))
        };
        snapshot(&job)?.export(&File::create(&exported)?, &BTreeMap::new(), &Origin::default())?;
        let rows = read_exported(&exported, &model.parameters[table.0].name)?;
        assert_eq!(rows, Weights::random(&model, job.training.seed)[table][300 * 70..340 * 70]);

        let bytes = std::fs::read(&exported)?;
        let data = &bytes[8 + u64::from_le_bytes(bytes[..8].try_into()?) as usize..];
        job.model.initial_weights = Some(exported);
        assert_eq!(snapshot(&job)?.sha256()?, format!("{:x}", Sha256::digest(data)));
        Ok(())
    }

    #[test]
    fn epoch_0_is_the_same_whether_streamed_or_made_in_memory() -> Result<()> {
        let text = "dataset = 'data'\nrun = 'run'\nmodel = { kind = 'gcnii', num_layers = 2, hidden_channels = 150 }\n\
                    optimizer.predict_weights = true\ntraining.staleness = 2";
        let (job, file) = (Job::parse(text, "job")?, tempfile::NamedTempFile::new()?);
        let model = Model::new(&job.model, 3, 2)?;
        Initial::open(&model, &job)?.write(file.as_file())?;
        let state = initial_state(&model, &job)?;
        assert_eq!(digest(file.path())?, state.digest());
        assert_eq!(state.weights(0)?, &Weights::random(&model, job.training.seed));
        Ok(())
    }

    #[test]
    fn a_velocity_that_was_never_stored_begins_at_zero_and_no_other_moment_does() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (model, _, paths) = written_with_table(folder.path())?;
        let state = |kind, momentum| {
            let spec = OptimizerSpec { kind, momentum, ..OptimizerSpec::default() };
            State::initial(&model, &Weights::random(&model, 7), &spec, 0)
        };
        let loaded = |kind| {
            let mut used = state(kind, 0.9);
            used.fill(&model, |_, _, tensor| {
                tensor.fill(1.0);
                Ok(())
            })?;
            load(&paths, &model, 0, &mut used).map(|()| used.digest())
        };
        for (kind, with_more) in [(Sgd, RmsProp), (RmsProp, Adam)] {
            write(&paths[0], &model, &state(kind, 0.0), true)?;
            assert_eq!(loaded(kind)?, state(kind, 0.9).digest());
            assert!(loaded(with_more).unwrap_err().is::<Corrupt>());
        }
        Ok(())
    }

    #[test]
    fn a_bit_that_flips_after_the_shard_was_checked_is_caught() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (model, [path]) = written(folder.path())?;
        let (shards, mut bytes) = ([Shard::open(&path)?], std::fs::read(&path)?);
        *bytes.last_mut().expect("it has tensors") ^= 1;
        std::fs::write(&path, bytes)?;
        let mut state =
            State::empty(Weights::zeros, &model, 0..4, HeldRows::default(), &OptimizerSpec::default(), 1);
        assert!(fill(&shards, &model, 0, &mut state).unwrap_err().is::<Corrupt>());
        Ok(())
    }

    #[test]
    fn a_mangled_shard_is_refused_or_reads_the_same() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (_, paths) = written(folder.path())?;
        let (good, hash) = (std::fs::read(&paths[0])?, Snapshot::open(&paths)?.sha256()?);
        for case in 0..5000 {
            let draw = |counter| Stream::new(case).bits(counter) as usize;
            let mut bytes = good.clone();
            (0..=case % 3).for_each(|i| bytes[draw(i as u32) % good.len()] = draw(i as u32 + 8) as u8);
            bytes.truncate(if case % 7 == 0 { draw(20) % good.len() } else { good.len() });
            std::fs::write(&paths[0], bytes)?;
            match Snapshot::open(&paths) {
                Ok(snapshot) => assert_eq!(snapshot.sha256()?, hash),
                Err(error) => assert!(error.is::<Corrupt>()),
            }
        }
        Ok(())
    }
}
