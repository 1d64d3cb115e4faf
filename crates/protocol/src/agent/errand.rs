//! Carries out disk work on a store. The real agent and the simulation share this.

use std::io;

use super::{DiskEvent, DiskWork};
use crate::store::{Checksum, Disk, Manifest, Store};
use crate::{Ballot, Epoch, Machine, Promise, Record, Source};

/// What a fetch needs from outside the store. A holder of `None` is the submitter.
pub trait Supply {
    /// The description of a holder's copy.
    fn manifest(&self, holder: Option<&Machine>, epoch: Epoch) -> io::Result<Manifest>;
    /// A shard of a holder's copy.
    fn stored_shard(&self, holder: Option<&Machine>, epoch: Epoch, stage: usize) -> io::Result<Vec<u8>>;
    /// A shard that one of the writer's nodes has just made.
    fn fresh_shard(
        &self,
        writer: &Machine,
        generation: Ballot,
        epoch: Epoch,
        stage: usize,
    ) -> io::Result<Vec<u8>>;
    /// Hashes the weights in the shards at these paths of the store.
    fn weights_sha256(&self, paths: &[String]) -> io::Result<String>;
    /// About how many bytes an epoch takes.
    fn epoch_bytes(&self) -> usize;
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
            Self::Write(promise, records) => write(store, promise.as_ref(), records).map_err(Failure::Disk),
            Self::Fetch(epoch, source, generation) => match fetch(store, supply, *epoch, source, *generation)
            {
                Ok(weights_sha256) => return DiskEvent::Fetched(*epoch, weights_sha256),
                Err(failure) => store.abandon(*epoch).map_err(Failure::Disk).and(Err(failure)),
            },
            Self::Check(epoch) => store.check(*epoch).map(drop).map_err(Failure::Data),
            Self::CheckRecords(synced) if store.records_are_intact(*synced) => Ok(()),
            Self::CheckRecords(_) => Err(Failure::Data(io::ErrorKind::InvalidData.into())),
            Self::Discard(epoch) => store.discard(*epoch).map_err(Failure::Disk),
            Self::Probe => store.probe(supply.epoch_bytes()).map_err(Failure::Disk),
        };
        match outcome {
            Ok(()) => DiskEvent::Done(self),
            Err(Failure::Disk(error)) => DiskEvent::Refused(Some(self), error.to_string()),
            Err(Failure::Data(error)) => DiskEvent::Unavailable(self, error.to_string()),
        }
    }
}

fn write<D: Disk>(store: &Store<D>, promise: Option<&Promise>, records: &[Record]) -> io::Result<()> {
    promise.map_or(Ok(()), |promise| store.promise(promise))?;
    if records.is_empty() { Ok(()) } else { store.record(records) }
}

fn fetch<D: Disk>(
    store: &Store<D>,
    supply: &impl Supply,
    epoch: Epoch,
    source: &Source,
    generation: Ballot,
) -> Result<String, Failure> {
    let copy_from = |holder| {
        let shards = supply.manifest(holder, epoch).map_err(Failure::Data)?.shards;
        assemble(store, supply, epoch, shards, |stage| supply.stored_shard(holder, epoch, stage))
    };
    match source {
        Source::Submitter => copy_from(None),
        Source::Copies(holders) => {
            let mut outcome = Err(Failure::Data(io::ErrorKind::NotFound.into()));
            for holder in holders {
                outcome = copy_from(Some(holder));
                if !matches!(outcome, Err(Failure::Data(_))) {
                    break;
                }
            }
            outcome
        }
        Source::Outboxes(writers) => {
            let shards = writers.iter().map(|&(_, checksum)| checksum).collect();
            assemble(store, supply, epoch, shards, |stage| {
                supply.fresh_shard(&writers[stage].0, generation, epoch, stage)
            })
        }
    }
}

/// Makes a durable copy, one shard in memory at a time, and hashes the weights from what was written.
fn assemble<D: Disk>(
    store: &Store<D>,
    supply: &impl Supply,
    epoch: Epoch,
    shards: Vec<Checksum>,
    get: impl Fn(usize) -> io::Result<Vec<u8>>,
) -> Result<String, Failure> {
    let mut paths = Vec::new();
    for (stage, checksum) in shards.iter().enumerate() {
        let shard = get(stage).map_err(Failure::Data)?;
        checksum.verify(&shard, &format!("the shard of stage {stage}")).map_err(Failure::Data)?;
        paths.push(store.receive(epoch, stage, &shard).map_err(Failure::Disk)?);
    }
    let manifest =
        Manifest { epoch, weights_sha256: supply.weights_sha256(&paths).map_err(Failure::Data)?, shards };
    store.keep(&manifest).map_err(Failure::Disk)?;
    Ok(manifest.weights_sha256)
}
