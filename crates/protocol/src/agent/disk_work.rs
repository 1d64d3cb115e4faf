//! Carries out disk work on a store. The real agent and the simulation share this.

use std::collections::BTreeMap;
use std::io;

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;

use super::{DiskEvent, DiskWork};
use crate::store::{Checksum, Disk, LocalState, Manifest, Store, is_verdict};
use crate::{Epoch, GenerationId, Machine, Record, Source};

/// A piece of an epoch, or of the commit log, that another process has.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Wanted {
    /// The [`Manifest`] of its copy, as JSON.
    Manifest(Epoch),
    /// The piece at this offset of one of its copy's shards.
    StoredShard(Epoch, usize, u64),
    /// The same of a stage's local shard.
    LocalShard(Epoch, usize, u64),
    /// The same of a node's shard in its outbox, from this generation.
    FreshShard(GenerationId, Epoch, NodeId, u64),
    /// Some of its commit log from this epoch on, as JSON.
    Records(Epoch),
}

impl Wanted {
    /// The submitter's answer, from the one shard of epoch 0. Whoever fetches it hashes the weights for itself.
    pub fn read_initial(
        self,
        checksum: Checksum,
        piece_at: impl FnOnce(u64) -> io::Result<Vec<u8>>,
    ) -> io::Result<Vec<u8>> {
        let manifest =
            Manifest { epoch: 0, job: None, weights_sha256: String::new(), shards: vec![checksum] };
        match self {
            Self::Manifest(0) => Ok(serde_json::to_vec(&manifest)?),
            Self::StoredShard(0, 0, offset) => piece_at(offset),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    /// The answer from a store.
    pub fn read<D: Disk>(self, store: &Store<D>) -> io::Result<Vec<u8>> {
        match self {
            Self::Manifest(epoch) => Ok(serde_json::to_vec(&store.manifest(epoch)?)?),
            Self::StoredShard(epoch, stage, offset) => store.piece_of_shard(epoch, stage, offset),
            Self::LocalShard(epoch, stage, offset) => store.piece_of_local_shard(epoch, stage, offset),
            Self::Records(epoch) => Ok(serde_json::to_vec(&store.records_from(epoch)?)?),
            Self::FreshShard(..) => Err(io::ErrorKind::NotFound.into()),
        }
    }
}

/// What a fetch needs from outside the store.
pub trait Supply {
    /// Asks a machine, or with `None` the submitter.
    fn ask(&self, holder: Option<&Machine>, wanted: Wanted) -> io::Result<Vec<u8>>;
    /// Hashes the weights in the shards at these paths of the store.
    fn weights_sha256(&self, paths: &[String]) -> io::Result<String>;
    /// The job whose new epochs are being fetched. A copy of a copy names the same job as that.
    fn job(&self) -> Option<String> {
        None
    }
}

/// Whose fault a failure is.
enum Failure {
    Disk(io::Error),
    Data(io::Error),
}

impl DiskWork {
    /// Does the work, which may block for long.
    pub fn run<D: Disk>(self, store: &Store<D>, supply: &impl Supply) -> DiskEvent {
        let outcome = match &self {
            Self::Append(records) => store.record(records).map_err(Failure::Disk),
            Self::Fetch(epoch, source, generation) => match fetch(store, supply, *epoch, source, *generation)
            {
                Ok(weights_sha256) => return DiskEvent::Fetched(*epoch, weights_sha256),
                Err(failure) => store.abandon(*epoch).map_err(Failure::Disk).and(Err(failure)),
            },
            Self::Recall(epoch, holders) => match recall(supply, *epoch, holders).next() {
                Some(records) => return DiskEvent::Recalled(*epoch, records),
                None => Err(Failure::Data(io::ErrorKind::NotFound.into())),
            },
            Self::MendRecords(patches) => match store.mend_records(patches) {
                Ok(commit_log) => return DiskEvent::Mended(commit_log),
                Err(error) => Err(Failure::Disk(error)),
            },
            Self::Check(epoch) => match store.check(*epoch) {
                Ok(manifest) => return DiskEvent::Checked(manifest),
                Err(error) if is_verdict(&error) => return DiskEvent::Rotten(*epoch),
                Err(error) => Err(Failure::Data(error)),
            },
            Self::List => match store.list().and_then(|epochs| Ok((epochs, store.list_local()?))) {
                Ok((epochs, local)) => return DiskEvent::Listed(epochs, local),
                Err(error) => Err(Failure::Data(error)),
            },
            Self::Label(record) => store.label(record).map_err(Failure::Data),
            Self::CheckRecords(synced, holders) => match flaws(store, supply, *synced, holders) {
                Some(patches) => return DiskEvent::Flawed(patches),
                None => Ok(()),
            },
            Self::Discard(epoch) => store.discard(*epoch).map_err(Failure::Disk),
            Self::KeepLocal(local, machine, nodes, generation) => {
                let writers = BTreeMap::from_iter(local.shards.keys().zip(nodes));
                let kept = store.keep_local(local, |stage, offset| {
                    let wanted = Wanted::FreshShard(*generation, local.epoch, *writers[&stage], offset);
                    supply.ask(Some(machine), wanted)
                });
                let state = kept.map_or(LocalState::Damaged, |()| LocalState::Good(local.clone()));
                return DiskEvent::Local(local.epoch, Some(state));
            }
            Self::CheckLocal(epoch) => {
                return DiskEvent::Local(*epoch, Some(store.check_local(*epoch, &mut { usize::MAX })));
            }
            Self::DiscardLocal(epoch) => {
                return DiskEvent::Local(
                    *epoch,
                    store.discard_local(*epoch).err().map(|_| LocalState::Damaged),
                );
            }
            Self::Pulse => {
                store.pulse();
                Ok(())
            }
            Self::Probe => store.probe().map_err(Failure::Disk),
        };
        match outcome {
            Ok(()) => DiskEvent::Done(self),
            Err(Failure::Disk(error)) => DiskEvent::Refused(Some(self), error.to_string()),
            Err(Failure::Data(error)) => DiskEvent::Unavailable(self, error.to_string()),
        }
    }
}

/// The records from `epoch` on, by one holder after another.
fn recall(supply: &impl Supply, epoch: Epoch, holders: &[Machine]) -> impl Iterator<Item = Vec<Record>> {
    holders.iter().filter_map(move |holder| {
        serde_json::from_slice(&supply.ask(Some(holder), Wanted::Records(epoch)).ok()?).ok()
    })
}

/// What to mend the files with, if they are damaged or a gap can be filled. A gap that nobody can fill stays.
fn flaws<D: Disk>(
    store: &Store<D>,
    supply: &impl Supply,
    synced: u64,
    holders: &[Machine],
) -> Option<Vec<Record>> {
    let Some(gaps) = store.gaps_in_records(synced) else { return Some(Vec::new()) };
    let fill = |gap| {
        recall(supply, gap, holders).find(|page| page.first().is_some_and(|first| first.first_epoch() == gap))
    };
    Some(gaps.into_iter().filter_map(fill).flatten().collect::<Vec<_>>())
        .filter(|patches| !patches.is_empty())
}

fn fetch<D: Disk>(
    store: &Store<D>,
    supply: &impl Supply,
    epoch: Epoch,
    source: &Source,
    generation: GenerationId,
) -> Result<String, Failure> {
    let copy_from = |holder: Option<&Machine>| {
        let manifest =
            supply.ask(holder, Wanted::Manifest(epoch)).and_then(|json| Ok(serde_json::from_slice(&json)?));
        let Manifest { job, shards, .. } = manifest.map_err(Failure::Data)?;
        let job = if holder.is_some() { job } else { job.or_else(|| supply.job()) };
        assemble(store, supply, epoch, job, shards, |stage, checksum| {
            // At a start all machines want the same epoch, and most have their own stages of it already.
            let own = |at| Wanted::LocalShard(epoch, stage, at).read(store);
            if own(0).is_ok()
                && let Ok(path) = receive(store, epoch, stage, checksum, own)
            {
                return Ok(path);
            }
            receive(store, epoch, stage, checksum, |at| {
                supply.ask(holder, Wanted::StoredShard(epoch, stage, at))
            })
        })
    };
    match source {
        Source::Submitter => copy_from(None),
        Source::Copies(holders) => from_any(holders, |holder| copy_from(Some(holder))),
        Source::Outboxes(writers) => {
            let shards = writers.iter().map(|&(.., checksum)| checksum).collect();
            assemble(store, supply, epoch, supply.job(), shards, |shard, checksum| {
                let (machine, node, _) = &writers[shard];
                receive(store, epoch, shard, checksum, |offset| {
                    supply.ask(Some(machine), Wanted::FreshShard(generation, epoch, *node, offset))
                })
            })
        }
        Source::Local(stages) => {
            let shards = stages.iter().map(|&(checksum, _)| checksum).collect();
            assemble(store, supply, epoch, supply.job(), shards, |stage, checksum| {
                from_any(&stages[stage].1, |holder| {
                    receive(store, epoch, stage, checksum, |offset| {
                        supply.ask(Some(holder), Wanted::LocalShard(epoch, stage, offset))
                    })
                })
            })
        }
    }
}

/// Tries one holder after another, for as long as the fault is theirs.
fn from_any<T>(holders: &[Machine], get: impl Fn(&Machine) -> Result<T, Failure>) -> Result<T, Failure> {
    let mut outcome = Err(Failure::Data(io::ErrorKind::NotFound.into()));
    for holder in holders {
        outcome = get(holder);
        if !matches!(outcome, Err(Failure::Data(_))) {
            break;
        }
    }
    outcome
}

/// Writes one shard of an incoming copy, a piece at a time, and returns its path.
fn receive<D: Disk>(
    store: &Store<D>,
    epoch: Epoch,
    stage: usize,
    checksum: Checksum,
    piece_at: impl Fn(u64) -> io::Result<Vec<u8>>,
) -> Result<String, Failure> {
    let (path, mut blame) =
        (store.receive(epoch, stage, &[]).map_err(Failure::Disk)?, Failure::Data as fn(_) -> _);
    let copied = checksum.verify(&format!("shard {stage}"), |offset| {
        let piece = piece_at(offset)?;
        store.0.append(&path, &piece).inspect_err(|_| blame = Failure::Disk).map(|()| piece)
    });
    copied.map(|()| path).map_err(blame)
}

/// Makes a durable copy of the shards that `get` receives, and hashes the weights from what was written.
fn assemble<D: Disk>(
    store: &Store<D>,
    supply: &impl Supply,
    epoch: Epoch,
    job: Option<String>,
    shards: Vec<Checksum>,
    get: impl Fn(usize, Checksum) -> Result<String, Failure>,
) -> Result<String, Failure> {
    let paths = shards.iter().enumerate().map(|(stage, &checksum)| get(stage, checksum));
    let paths = paths.collect::<Result<Vec<_>, _>>()?;
    let weights_sha256 = supply.weights_sha256(&paths).map_err(Failure::Data)?;
    let manifest = Manifest { epoch, job, weights_sha256, shards };
    store.keep(&manifest).map_err(Failure::Disk)?;
    Ok(manifest.weights_sha256)
}
