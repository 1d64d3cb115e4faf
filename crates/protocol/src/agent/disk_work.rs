//! Carries out disk work on a store. The real agent and the simulation share this.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::io::ErrorKind::{QuotaExceeded, ReadOnlyFilesystem, StorageFull};

use serde::{Deserialize, Serialize};
use stratum_base::NodeId;

use super::fetch::Fetch;
use super::{DiskEvent, DiskWork, Gathering};
use crate::store::{Checksum, Disk, LocalState, Manifest, Store, is_verdict};
use crate::{Epoch, GenerationId, Layout, Machine, Origin, Record, Share};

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
    /// The submitter's answer, from the `shards` of epoch 0. Whoever fetches them first hashes the weights.
    pub fn read_initial(
        self,
        shards: &[Checksum],
        piece_at: impl FnOnce(usize, u64) -> io::Result<Vec<u8>>,
    ) -> io::Result<Vec<u8>> {
        match self {
            Self::Manifest(0) => {
                let share = (shards.len() > 1).then(|| Share::whole(Layout::of(shards)));
                Ok(serde_json::to_vec(&Manifest { shards: shards.into(), share, ..Manifest::default() })?)
            }
            Self::StoredShard(0, shard, offset) if shard < shards.len() => piece_at(shard, offset),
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
    /// Reads from the machine's own store what others have too, and so soon gives up on a file that hangs.
    fn read_own(&self, _: Wanted) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Hashes the weights in the shards at these paths of the store.
    fn weights_sha256(&self, paths: &[String]) -> io::Result<String>;
    /// Hashes the weights of a spread epoch where its shards lie.
    fn weights_sha256_at(&self, _: Epoch, _: GenerationId, _: &[(usize, Origin)]) -> io::Result<String> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Brings what the machine's nodes need of a spread epoch to where they load it from.
    fn gather(&self, _: &Gathering) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// The job whose new epochs are being fetched. A copy of a copy names the same job as that.
    fn job(&self) -> Option<String> {
        None
    }
    /// Likewise, their [lineage](crate::store::Manifest::lineage).
    fn lineage(&self) -> Option<String> {
        None
    }
}

/// Whose fault a failure is.
pub(super) enum Failure {
    Disk(io::Error),
    Data(io::Error),
}

impl DiskWork {
    /// Does the work, which may block for long.
    pub fn run<D: Disk>(self, store: &Store<D>, supply: &impl Supply) -> DiskEvent {
        let outcome = match &self {
            Self::Append(records) => store.record(records).map_err(Failure::Disk),
            Self::Fetch(epoch, source, generation) => {
                match (Fetch { store, supply, epoch: *epoch, generation: *generation }).from(source) {
                    Ok(copy) => return DiskEvent::Fetched(*epoch, copy.weights_sha256, copy.share),
                    Err(failure) => store.abandon(*epoch).map_err(Failure::Disk).and(Err(failure)),
                }
            }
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
                Err(error) => match store.good_part(*epoch) {
                    good if is_verdict(&error) => return DiskEvent::Rotten(*epoch, good),
                    Some(good) => return DiskEvent::PartlyRead(good),
                    None => Err(Failure::Data(error)),
                },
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
            Self::Trim(epoch, rest, surplus) => store.trim(*epoch, rest, surplus).map_err(Failure::Disk),
            Self::Gather(gathering) => supply.gather(gathering).map_err(|error| match error.kind() {
                StorageFull | QuotaExceeded | ReadOnlyFilesystem => Failure::Disk(error),
                _ => Failure::Data(error),
            }),
            Self::KeepLocal(local, machine, nodes, generation) => {
                let writers = BTreeMap::from_iter(local.shards.keys().zip(nodes));
                let has_source = Cell::new(true);
                let kept = store.keep_local(local, |stage, offset| {
                    let wanted = Wanted::FreshShard(*generation, local.epoch, *writers[&stage], offset);
                    supply.ask(Some(machine), wanted).inspect_err(|_| has_source.set(false))
                });
                match kept.inspect_err(|_| drop(store.discard_local(local.epoch))) {
                    Ok(()) => return DiskEvent::Local(local.epoch, Some(LocalState::Good(local.clone()))),
                    Err(error) if has_source.get() && !is_verdict(&error) => Err(Failure::Disk(error)),
                    Err(_) => return DiskEvent::Local(local.epoch, Some(LocalState::Damaged)),
                }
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
            Self::Probe(copies, bytes) => store.probe(*copies, *bytes).map_err(Failure::Disk),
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
