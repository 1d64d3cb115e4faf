//! Shards: a [`State`] as a safetensors file.
//!
//! Tensors are named `weights.<age>.<parameter>` and `moment.<order>.<parameter>`, with no trace of the
//! grid that wrote them, so any grid can resume from any other's. Tables are split among shards by vertex.
//! Only a node's own state is ever in memory: checking, hashing, exporting and making epoch 0 all go a piece at a time.

mod rows;

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use safetensors::Dtype;
use sha2::{Digest, Sha256};
use stratum_base::{BadInput, Corrupt, bad_input};
use stratum_job::Job;

use self::rows::{Parts, RowReader, is_part};
use crate::graph::Model;
use crate::ops::Param;
use crate::state::{MOMENT, NEWEST, ROWS, State, row_digest, seed_of, tensor_hasher, tensor_name};
use crate::tables::HeldRows;
use crate::tensor_file::{self, IDS, Sink, Tensor, TensorFile, in_pieces};
use crate::weights::{Weights, random_entry};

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
    /// Each tensor's term in `digest`.
    terms: Vec<u64>,
}

impl Shard {
    fn open(path: &Path) -> Result<Self> {
        TensorFile::open(path).and_then(Self::check).map_err(|error| bad_shard(path, error))
    }

    fn check(file: TensorFile) -> Result<Self> {
        let (version, digest) =
            file.note.as_ref().and_then(|note| note.split_once(' ')).context("it has no digest")?;
        let (version, digest) = (version.parse()?, digest.parse()?);
        let terms = file.tensors.iter().enumerate();
        let terms = terms.map(|(index, Tensor { name, .. })| match name {
            // Each id is in its rows' terms.
            _ if name == IDS => Ok(0),
            _ if is_part(name) => RowReader::new(&file, index)?.finish(),
            _ => term(name, |sink| file.stream(index, sink)),
        });
        let terms = terms.collect::<Result<Vec<_>>>()?;
        let found = terms.iter().copied().fold(0, u64::wrapping_add);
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
    let ids = state.held().ids();
    let mut tensors = Vec::new();
    for (name, param, data) in state.tensors(model) {
        if is_part(&name) {
            tensors.push((name, vec![ids.len(), model.table_width(param)], data));
        } else if replicated {
            tensors.push((name, model.parameters[param.0].shape.clone(), data));
        }
    }
    tensors.extend((!ids.is_empty()).then(|| (IDS.into(), vec![ids.len()], bytemuck::cast_slice(ids))));
    let digest = if replicated { state.digest() } else { state.digests().rows };
    let note = format!("{} {digest}", state.version());
    let write = || tensor_file::write(&File::create(path)?, Some(&note), &tensors, |data, sink| sink(data));
    write().with_context(|| format!("cannot write {}", path.display())).map(|()| digest)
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
    state.fill(model, |name, held, tensor| {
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
    let changed = || Corrupt("the weights changed in memory while they were loaded".into());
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

/// The weights of epoch 0: random ones, or those of the job's `initial_weights`.
pub struct Initial<'a> {
    model: &'a Model,
    job: &'a Job,
    given: Option<TensorFile>,
}

impl<'a> Initial<'a> {
    /// Fails with [`BadInput`] if the job's `initial_weights` are not this model's.
    pub fn open(model: &'a Model, job: &'a Job) -> Result<Self> {
        let open = |path: &PathBuf| {
            open_given(path, model, job)
                .map_err(|error| BadInput(format!("[model] initial_weights {}: {error}", path.display())))
        };
        Ok(Self { model, job, given: job.model.initial_weights.as_ref().map(open).transpose()? })
    }

    /// Writes epoch 0 to an empty file as one shard, without syncing it.
    pub fn write(&self, file: &File) -> Result<()> {
        let (Self { model, job, .. }, tables) = (self, self.model.tables());
        let (mut tensors, mut digest) = (Vec::new(), 0u64);
        let Job { optimizer, training, .. } = job;
        let blank =
            State::empty(Weights::zeros, model, 0..0, HeldRows::default(), optimizer, training.staleness);
        for prefix in blank.prefixes() {
            for (param, parameter) in model.parameters_of(0..model.layers()) {
                let name = tensor_name(&prefix, model, param, &tables);
                let source = if prefix.starts_with(MOMENT) {
                    Source::Zeros(parameter.entries())
                } else {
                    Source::First(param)
                };
                let stream = |sink: Sink| self.stream_from(source, sink);
                let width = parameter.as_matrix()[1];
                digest = digest.wrapping_add(if is_part(&name) {
                    table_term(&name, width, stream)
                } else {
                    term(&name, stream)
                }?);
                tensors.push((name, parameter.shape.clone(), source));
            }
        }
        let rows = tables.first().map(|table| model.parameters[table.0].shape[0]);
        tensors.extend(rows.map(|rows| (IDS.into(), vec![rows], Source::Ids(rows))));
        tensor_file::write(file, Some(&format!("0 {digest}")), &tensors, |&source, sink| {
            self.stream_from(source, sink)
        })
    }

    fn stream_from(&self, source: Source, sink: Sink) -> Result<()> {
        match source {
            Source::First(param) => self.stream(param, sink),
            Source::Zeros(entries) => in_pieces(entries, |_, _| Ok(()), sink),
            Source::Ids(rows) => each_entry(rows, |id| f32::from_bits(id as u32), sink),
        }
    }

    fn stream(&self, param: Param, sink: Sink) -> Result<()> {
        let parameter = &self.model.parameters[param.0];
        if let Some((file, index)) = self
            .given
            .as_ref()
            .filter(|_| parameter.is_given_by(&self.job.model))
            .and_then(|file| Some((file, file.find(&parameter.name)?)))
        {
            return file.stream(index, sink);
        }
        each_entry(parameter.entries(), random_entry(self.model, self.job.training.seed, param), sink)
    }
}

/// What a tensor of epoch 0 holds.
#[derive(Clone, Copy)]
enum Source {
    First(Param),
    Zeros(usize),
    Ids(usize),
}

/// Streams a function of each entry's place.
fn each_entry(entries: usize, entry: impl Fn(usize) -> f32, sink: Sink) -> Result<()> {
    let fill = |first, piece: &mut [f32]| {
        piece.iter_mut().zip(first..).for_each(|(value, index)| *value = entry(index));
        Ok(())
    };
    in_pieces(entries, fill, sink)
}

/// The term in a digest of the whole table that `stream` gives, in pieces that may end within a row.
fn table_term(name: &str, width: usize, stream: impl FnOnce(Sink) -> Result<()>) -> Result<u64> {
    let (seed, mut ids, mut pending, mut term) = (seed_of(name), 0.., Vec::new(), 0u64);
    stream(&mut |piece| {
        pending.extend_from_slice(piece);
        let rows = pending.chunks_exact(width).zip(&mut ids);
        term = rows.map(|(row, id)| row_digest(seed, id, row)).fold(term, u64::wrapping_add);
        pending.drain(..pending.len() / width * width);
        Ok(())
    })?;
    Ok(term)
}

/// The whole model's state at epoch 0.
pub fn initial_state(model: &Model, job: &Job) -> Result<State> {
    let (initial, mut weights) =
        (Initial::open(model, job)?, Weights::zeros(model, 0..model.layers(), &HeldRows::all(model)));
    for (param, _) in model.parameters_of(0..model.layers()) {
        let mut filled = 0;
        initial.stream(param, &mut |piece| {
            weights[param][filled..][..piece.len()].copy_from_slice(piece);
            filled += piece.len();
            Ok(())
        })?;
    }
    Ok(State::initial(model, &weights, &job.optimizer, job.training.staleness))
}

/// Writes epoch 0 as one shard, without syncing it.
pub fn write_initial(path: &Path, model: &Model, job: &Job) -> Result<()> {
    Initial::open(model, job)?.write(&File::create(path)?)
}

fn open_given(path: &Path, model: &Model, job: &Job) -> Result<TensorFile> {
    stratum_base::input::check_plain(path)?;
    let (file, parts) = (TensorFile::open(path)?, &job.model.initial_weights_for);
    if let Some(stray) = parts.iter().flatten().find(|part| !model.parameters.iter().any(|it| it.is_in(part)))
    {
        bad_input!("`initial_weights_for` names `{stray}`, which matches no parameter of the model");
    }
    for wanted in model.parameters.iter().filter(|parameter| parameter.is_given_by(&job.model)) {
        let (name, shape) = (&wanted.name, &wanted.shape);
        let Some(index) = file.find(name) else {
            // A torch module gives embeddings, and the decoder is added to it.
            if name == crate::RELATIONS && job.model.graph.is_some() {
                continue;
            }
            bad_input!(
                "it lacks {name}: give the `state_dict` of the same model, or choose parts with `initial_weights_for`"
            );
        };
        let found = &file.tensors[index];
        if found.shape != *shape || found.dtype != Dtype::F32 {
            bad_input!(
                "{name} is {} {:?}, and the model needs F32 {shape:?}; `initial_weights_for` can leave it out",
                found.dtype,
                found.shape
            );
        }
        file.stream(index, &mut |piece| {
            ensure!(piece.iter().all(|x| x.is_finite()), "{name} holds a number that is not finite");
            Ok(())
        })?;
    }
    let is_used = |tensor: &&Tensor| model.parameters.iter().any(|parameter| parameter.name == tensor.name);
    if let Some(unused) = file.tensors.iter().find(|tensor| parts.is_none() && !is_used(tensor)) {
        bad_input!("the model has no {}: remove it, or check `num_layers`", unused.name);
    }
    Ok(file)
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
        let shards = paths.iter().map(|path| Shard::open(path)).collect::<Result<Vec<_>>>()?;
        let exported = |Tensor { name, .. }: &Tensor| {
            Some((name.strip_prefix(ROWS).unwrap_or(name).strip_prefix(NEWEST)?.to_owned(), name.clone()))
        };
        let newest = shards.iter().flat_map(|shard| &shard.file.tensors).filter_map(exported).collect();
        Ok(Self { shards, newest })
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

    /// Writes them to an empty file, as safetensors.
    pub fn export(&self, file: &File) -> Result<()> {
        let tensors = self.newest.iter().map(|(exported, name)| (exported.clone(), self.shape(name), name));
        tensor_file::write(file, None, &Vec::from_iter(tensors), |name, sink| self.stream(name, sink))
    }

    fn shape(&self, name: &str) -> Vec<usize> {
        if is_part(name) {
            return Parts::of(&self.shards, name).shape();
        }
        let (shard, index) = holder(&self.shards, name).expect("the name is a shard's");
        shard.file.tensors[index].shape.clone()
    }

    fn stream(&self, name: &str, sink: Sink) -> Result<()> {
        if is_part(name) {
            return Parts::of(&self.shards, name).merge(sink);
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
    use stratum_graph::Vertex;
    use stratum_job::{ModelSpec, OptimizerSpec};
    use stratum_kernels::random::Stream;

    use super::*;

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

    #[test]
    fn epoch_0_is_the_same_whether_streamed_or_made_in_memory() -> Result<()> {
        let text = "dataset = 'data'\nrun = 'run'\nmodel = { kind = 'gcnii', num_layers = 2, hidden_channels = 150 }\n\
                    optimizer.predict_weights = true\ntraining.staleness = 2";
        let (job, file) = (Job::parse(text, "job")?, tempfile::NamedTempFile::new()?);
        let model = Model::new(&job.model, 3, 2)?;
        write_initial(file.path(), &model, &job)?;
        let state = initial_state(&model, &job)?;
        assert_eq!(digest(file.path())?, state.digest());
        assert_eq!(state.weights(0)?, &Weights::random(&model, job.training.seed));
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
