//! Local shards: the stages of an epoch that a machine's own nodes have computed, synced with no traffic.
//!
//! Every replica of a stage writes the same bytes. So local shards from any machines that cover all stages between
//! them make a whole copy, which is how an epoch outlives the machines that had one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::{Deserialize, Serialize};

use super::{Area, Checksum, Disk, PIECE_BYTES, Store, bad_checksum, is_verdict, manifest_in, shard_in};
use crate::{Epoch, Machine, Source};

/// The folder of a store that has them.
pub const LOCAL_FOLDER: &str = "local";

pub(super) const LOCAL: Area = Area { root: LOCAL_FOLDER, incoming: "local/incoming", kept: "local/epochs" };

/// Describes one machine's local shards of an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LocalShards {
    /// The epoch.
    pub epoch: Epoch,
    /// How many stages wrote it.
    pub stages: usize,
    /// Of the checksums of all their shards. Another plan, or a generation that computed wrongly, gives another.
    pub whole: Checksum,
    /// Those that are here, by stage.
    pub shards: BTreeMap<usize, Checksum>,
}

impl LocalShards {
    /// Those of an epoch's `shards` that belong to the stages `here`.
    pub fn among(epoch: Epoch, shards: &[Checksum], here: impl IntoIterator<Item = usize>) -> Self {
        let (stages, whole) = (shards.len(), Checksum::of_all(shards));
        Self { epoch, stages, whole, shards: here.into_iter().map(|stage| (stage, shards[stage])).collect() }
    }
}

/// What is known of a machine's local shards of an epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LocalState {
    /// They are synced and intact.
    Good(LocalShards),
    /// One fails its checksum, or is missing.
    Damaged,
    /// They give errors of reading, which is no verdict.
    Unreadable,
}

impl Source {
    /// The machines' local shards of one epoch, if they cover all its stages.
    pub fn from_local<'a>(found: impl IntoIterator<Item = (&'a Machine, &'a LocalState)>) -> Option<Self> {
        let mut versions = BTreeMap::<_, BTreeMap<usize, (Checksum, Vec<Machine>)>>::new();
        for (machine, state) in found {
            let LocalState::Good(LocalShards { stages, whole, shards, .. }) = state else { continue };
            let version = versions.entry((*stages, whole.crc32)).or_default();
            for (&stage, &checksum) in shards {
                version.entry(stage).or_insert((checksum, Vec::new())).1.push(machine.clone());
            }
        }
        let complete = versions.into_iter().filter(|((stages, _), shards)| shards.len() == *stages);
        let holdings =
            |shards: &BTreeMap<_, (_, Vec<_>)>| shards.values().map(|it| it.1.len()).sum::<usize>();
        Some(Self::Local(complete.map(|(_, shards)| shards).max_by_key(holdings)?.into_values().collect()))
    }
}

impl<D: Disk> Store<D> {
    /// Makes local shards durable. `piece_at` gives a stage's shard a piece at a time, as for [`Checksum::verify`].
    pub fn keep_local(
        &self,
        local: &LocalShards,
        piece_at: impl Fn(usize, u64) -> io::Result<Vec<u8>>,
    ) -> io::Result<()> {
        self.0.create_folder(LOCAL_FOLDER)?;
        let incoming = self.begin_incoming(LOCAL, local.epoch)?;
        for (&stage, checksum) in &local.shards {
            let path = shard_in(&incoming, stage);
            self.0.write(&path, &[])?;
            checksum.verify(&path, |offset| {
                let piece = piece_at(stage, offset)?;
                self.0.append(&path, &piece).map(|()| piece)
            })?;
        }
        self.install(LOCAL, local.epoch, local, local.shards.keys().copied())?;
        self.0.sync(super::ROOT)
    }

    /// Removes an epoch's local shards, and whatever a failed attempt to keep them has left.
    pub fn discard_local(&self, epoch: Epoch) -> io::Result<()> {
        self.0.remove(&LOCAL.incoming(epoch))?;
        self.discard_from(LOCAL, epoch)
    }

    /// The epochs that have a folder of local shards, good or bad.
    pub fn list_local(&self) -> io::Result<BTreeSet<Epoch>> {
        self.list_in(LOCAL)
    }

    pub(super) fn newest_local_bytes(&self) -> usize {
        let bytes = |epoch| match self.check_local(epoch, &mut 0) {
            LocalState::Good(local) => Some(local.shards.values().map(|it| it.bytes as usize).sum()),
            _ => None,
        };
        self.list_local().into_iter().flatten().rev().find_map(bytes).unwrap_or(0)
    }

    /// A piece of a local shard.
    pub fn piece_of_local_shard(&self, epoch: Epoch, stage: usize, offset: u64) -> io::Result<Vec<u8>> {
        self.0.read_part(&local_shard_path(epoch, stage), offset, PIECE_BYTES)
    }

    /// Reads the manifest of an epoch's local shards, and checks them against it until `budget_bytes` are read.
    pub fn check_local(&self, epoch: Epoch, budget_bytes: &mut usize) -> LocalState {
        let mut check = || {
            let path = manifest_in(&LOCAL.kept(epoch));
            let local: LocalShards = self.load(&path)?;
            for (&stage, checksum) in &local.shards {
                if *budget_bytes > 0 {
                    checksum.verify(&path, |offset| self.piece_of_local_shard(epoch, stage, offset))?;
                    *budget_bytes = budget_bytes.saturating_sub(checksum.bytes as usize);
                }
            }
            if local.epoch == epoch { Ok(local) } else { Err(bad_checksum(&path)) }
        };
        match check() {
            Ok(local) => LocalState::Good(local),
            Err(error) if is_verdict(&error) => LocalState::Damaged,
            Err(_) => LocalState::Unreadable,
        }
    }
}

/// Where a local shard lies in the store.
pub fn local_shard_path(epoch: Epoch, stage: usize) -> String {
    shard_in(&LOCAL.kept(epoch), stage)
}

#[test]
fn shards_of_different_plans_or_values_are_never_mixed() {
    let local = |shards: [&[u8]; 2], stage| {
        LocalState::Good(LocalShards::among(1, &shards.map(Checksum::of), [stage]))
    };
    let [first, second, other] = [local([b"x", b"y"], 0), local([b"x", b"y"], 1), local([b"x", b"z"], 1)];
    let [a, b, c] = ["a", "b", "c"].map(Machine::from);
    assert_eq!(Source::from_local([(&a, &first), (&b, &other), (&c, &LocalState::Damaged)]), None);
    assert_eq!(
        Source::from_local([(&a, &first), (&b, &other), (&c, &second)]),
        Some(Source::Local(vec![(Checksum::of(b"x"), vec![a]), (Checksum::of(b"y"), vec![c])]))
    );
}
