//! Shards: a [`State`] as a safetensors file.
//!
//! Tensors are named `weights.<age>.<parameter>` and `moment.<order>.<parameter>`, with no trace of the
//! grid that wrote them, so any grid can resume from any other's. Files are read one tensor at a time.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use safetensors::Dtype;
use safetensors::tensor::{Metadata, TensorInfo, TensorView};
use sha2::{Digest, Sha256};
use stratum_base::{BadInput, Corrupt, bad_input};
use stratum_job::Job;

use crate::graph::Model;
use crate::state::{NEWEST, State, tensor_digest};
use crate::weights::Weights;

const MOST_HEADER_BYTES: u64 = 8 << 20;

/// The header's key for "<version> <digest>". A single key keeps the file's bytes reproducible.
const SEAL: &str = "stratum";

/// An open safetensors file whose header agrees with its size.
struct Tensors {
    file: File,
    header: Metadata,
    data_start: u64,
}

impl Tensors {
    fn open(path: &Path) -> Result<Self> {
        let file = File::open(path)?;
        let (file_bytes, mut length) = (file.metadata()?.len(), [0; 8]);
        file.read_exact_at(&mut length, 0)?;
        let header_bytes = u64::from_le_bytes(length);
        ensure!(header_bytes <= MOST_HEADER_BYTES.min(file_bytes), "it is not a safetensors file");
        let mut header = vec![0; header_bytes as usize];
        file.read_exact_at(&mut header, 8)?;
        let (header, data_start): (Metadata, _) = (serde_json::from_slice(&header)?, 8 + header_bytes);
        ensure!(file_bytes - data_start == header.data_len() as u64, "its size disagrees with its header");
        Ok(Self { file, header, data_start })
    }

    fn read(&self, info: &TensorInfo, into: &mut [f32]) -> Result<()> {
        let (start, end) = info.data_offsets;
        ensure!(
            info.dtype == Dtype::F32 && end - start == size_of_val(into),
            "a tensor has the wrong type or size"
        );
        Ok(self.file.read_exact_at(bytemuck::cast_slice_mut(into), self.data_start + start as u64)?)
    }

    fn read_new(&self, info: &TensorInfo) -> Result<Vec<f32>> {
        let mut tensor = vec![0.0; (info.data_offsets.1 - info.data_offsets.0) / 4];
        self.read(info, &mut tensor)?;
        Ok(tensor)
    }
}

/// A shard whose tensors match the digest that it was written with.
struct Shard {
    tensors: Tensors,
    version: u64,
    digest: u64,
    /// Each tensor's term in `digest`, by name.
    terms: BTreeMap<String, u64>,
}

impl Shard {
    fn open(path: &Path) -> Result<Self> {
        let open = || {
            let tensors = Tensors::open(path)?;
            let seal = tensors.header.metadata().as_ref().and_then(|keys| keys.get(SEAL)?.split_once(' '));
            let (version, digest) = seal.context("it has no digest")?;
            let (version, digest, mut terms) = (version.parse()?, digest.parse()?, BTreeMap::new());
            for (name, info) in tensors.header.tensors() {
                let term = tensor_digest(&name, &tensors.read_new(info)?);
                terms.insert(name, term);
            }
            let found = terms.values().copied().fold(0, u64::wrapping_add);
            ensure!(found == digest, "its tensors do not match its digest");
            Ok(Self { tensors, version, digest, terms })
        };
        open().map_err(|error| Corrupt(format!("shard {} is bad: {error}", path.display())).into())
    }
}

fn view<'a>(shape: &[usize], tensor: &'a [f32]) -> TensorView<'a> {
    TensorView::new(Dtype::F32, shape.to_vec(), bytemuck::cast_slice(tensor))
        .expect("a tensor fills its shape")
}

/// Writes `state` to `path`, without syncing it.
pub fn write(path: &Path, model: &Model, state: &State) -> Result<()> {
    let views = state
        .tensors(model)
        .map(|(name, param, tensor)| (name, view(&model.parameters[param.0].shape, tensor)));
    let seal = format!("{} {}", state.version(), state.digest());
    safetensors::serialize_to_file(views, Some([(SEAL.into(), seal)].into()), path)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Overwrites `state` with `version`, from whichever of the shards hold its layers.
pub fn load(paths: &[PathBuf], model: &Model, version: u64, state: &mut State) -> Result<()> {
    let shards = paths.iter().map(|path| Shard::open(path)).collect::<Result<Vec<_>>>()?;
    if let Some(other) = shards.iter().find(|shard| shard.version != version) {
        return Err(
            Corrupt(format!("a shard of version {} was given for version {version}", other.version)).into()
        );
    }
    fill(&shards, model, version, state)
}

/// What is read here is held to the terms that [`Shard::open`] found. The state's own seal would vouch for a bit
/// that had flipped on the way.
fn fill(shards: &[Shard], model: &Model, version: u64, state: &mut State) -> Result<()> {
    let mut expected = 0u64;
    state.fill(model, |name, tensor| {
        let found = shards.iter().find_map(|shard| Some((shard, shard.tensors.header.info(name)?)));
        let (shard, info) = found.with_context(|| format!("no shard of version {version} holds {name}"))?;
        expected = expected.wrapping_add(shard.terms[name]);
        shard.tensors.read(info, tensor)
    })?;
    state.seal(model, version);
    let changed = || Corrupt("the weights changed in memory while they were loaded".into());
    ensure!(state.digest() == expected, changed());
    Ok(())
}

/// Reads a shard through and returns its digest, which is [`State::digest`]. A bad shard is [`Corrupt`].
pub fn digest(path: &Path) -> Result<u64> {
    Ok(Shard::open(path)?.digest)
}

/// The whole model's state at epoch 0: random weights, or those of the job's `initial_weights`.
pub fn initial_state(model: &Model, job: &Job) -> Result<State> {
    let mut weights = Weights::random(model, job.training.seed);
    if let Some(path) = &job.model.initial_weights {
        read_given(path, model, &mut weights)
            .map_err(|error| BadInput(format!("[model] initial_weights {}: {error}", path.display())))?;
    }
    Ok(State::initial(model, weights, 0..model.layers(), &job.optimizer, job.training.staleness))
}

/// Writes epoch 0 as one shard, without syncing it.
pub fn write_initial(path: &Path, model: &Model, job: &Job) -> Result<()> {
    write(path, model, &initial_state(model, job)?)
}

fn read_given(path: &Path, model: &Model, weights: &mut Weights) -> Result<()> {
    let file = Tensors::open(path)?;
    for (param, wanted) in model.parameters_of(0..model.layers()) {
        let (name, shape) = (&wanted.name, &wanted.shape);
        match file.header.info(name) {
            Some(info) if info.shape == *shape && info.dtype == Dtype::F32 => {
                file.read(info, &mut weights[param])?
            }
            Some(info) => {
                bad_input!("{name} is {} {:?}, and the model needs F32 {shape:?}", info.dtype, info.shape)
            }
            None => bad_input!("it lacks {name}: give the `state_dict` of the same model"),
        }
        ensure!(weights[param].iter().all(|x| x.is_finite()), "{name} holds a number that is not finite");
    }
    let is_used = |name: &String| model.parameters.iter().any(|parameter| parameter.name == *name);
    match file.header.offset_keys().iter().find(|name| !is_used(name)) {
        Some(unused) => bad_input!("the model has no {unused}: remove it, or check `num_layers`"),
        None => Ok(()),
    }
}

/// An epoch's newest weights, under the names of the PyTorch module's `state_dict`.
pub struct Snapshot(BTreeMap<String, (Vec<usize>, Vec<f32>)>);

impl Snapshot {
    /// Reads them from all of the epoch's shards.
    pub fn read(paths: &[PathBuf]) -> Result<Self> {
        let mut newest = BTreeMap::new();
        for path in paths {
            let file = Shard::open(path)?.tensors;
            for (name, info) in file.header.tensors() {
                if let Some(name) = name.strip_prefix(NEWEST) {
                    newest.insert(name.into(), (info.shape.clone(), file.read_new(info)?));
                }
            }
        }
        Ok(Self(newest))
    }

    /// The hash of the tensors' little-endian bytes in name order, in hexadecimal.
    pub fn sha256(&self) -> String {
        let mut hash = Sha256::new();
        self.0.values().for_each(|(_, tensor)| hash.update(bytemuck::cast_slice(tensor)));
        format!("{:x}", hash.finalize())
    }

    /// Writes them as a safetensors file. Unlike a shard, it is as readable as the user's other files.
    pub fn export(&self, path: &Path) -> Result<()> {
        let views = self.0.iter().map(|(name, (shape, tensor))| (name, view(shape, tensor)));
        std::fs::write(path, safetensors::serialize(views, None)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use stratum_job::{ModelSpec, OptimizerSpec};
    use stratum_kernels::random::Stream;

    use super::*;

    fn written(folder: &Path) -> Result<(Model, [PathBuf; 1])> {
        let model = Model::new(&ModelSpec { hidden_channels: 3, ..ModelSpec::default() }, 3, 2)?;
        let state = State::initial(&model, Weights::random(&model, 7), 0..4, &OptimizerSpec::default(), 1);
        write(&folder.join("whole"), &model, &state)?;
        Ok((model, [folder.join("whole")]))
    }

    #[test]
    fn stages_cut_anywhere_add_up_to_the_whole() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (model, whole) = written(folder.path())?;
        let parts = ["first", "second"].map(|name| folder.path().join(name));
        for (layers, path) in [0..1, 1..4].into_iter().zip(&parts) {
            let mut state = State::empty(&model, layers, &OptimizerSpec::default(), 1);
            load(&whole, &model, 0, &mut state)?;
            write(path, &model, &state)?;
        }
        assert_eq!(digest(&parts[0])?.wrapping_add(digest(&parts[1])?), digest(&whole[0])?);
        assert_eq!(Snapshot::read(&parts)?.sha256(), Snapshot::read(&whole)?.sha256());
        Ok(())
    }

    #[test]
    fn a_bit_that_flips_after_the_shard_was_checked_is_caught() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (model, [path]) = written(folder.path())?;
        let (shards, mut bytes) = ([Shard::open(&path)?], std::fs::read(&path)?);
        *bytes.last_mut().expect("it has tensors") ^= 1;
        std::fs::write(&path, bytes)?;
        let mut state = State::empty(&model, 0..4, &OptimizerSpec::default(), 1);
        assert!(fill(&shards, &model, 0, &mut state).unwrap_err().is::<Corrupt>());
        Ok(())
    }

    #[test]
    fn a_mangled_shard_is_refused_or_reads_the_same() -> Result<()> {
        let folder = tempfile::tempdir()?;
        let (_, paths) = written(folder.path())?;
        let (good, hash) = (std::fs::read(&paths[0])?, Snapshot::read(&paths)?.sha256());
        for case in 0..5000 {
            let draw = |counter| Stream::new(case).bits(counter) as usize;
            let mut bytes = good.clone();
            (0..=case % 3).for_each(|i| bytes[draw(i as u32) % good.len()] = draw(i as u32 + 8) as u8);
            bytes.truncate(if case % 7 == 0 { draw(20) % good.len() } else { good.len() });
            std::fs::write(&paths[0], bytes)?;
            match Snapshot::read(&paths) {
                Ok(snapshot) => assert_eq!(snapshot.sha256(), hash),
                Err(error) => assert!(error.is::<Corrupt>()),
            }
        }
        Ok(())
    }
}
