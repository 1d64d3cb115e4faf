//! A saved epoch as it lies on its holders, for work that is done there.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use stratum_base::BadInput;
use stratum_cluster::disk::{Folder, scratch_in, store_at};
use stratum_cluster::net::{Query, ShardFile};
use stratum_model::shard::{ShardBytes, Snapshot};
use stratum_protocol::store::{Manifest, Store};
use stratum_protocol::{Epoch, Layout, Machine, Pieces, Share};

use crate::export::{fetch, fetch_latest, require_kept, saved_record};
use crate::{Archive, Holder, Place};

/// One shard, and who has it.
#[derive(Clone)]
pub struct HeldShard {
    /// Its epoch.
    pub epoch: Epoch,
    /// Its number.
    pub number: usize,
    /// In the order in which they are asked.
    pub holders: Vec<(Machine, Holder)>,
}

impl ShardBytes for HeldShard {
    fn read(&self, ranges: &[Range<u64>], into: &mut [u8]) -> io::Result<()> {
        let query = Query::Ranges(ShardFile::Stored(self.epoch, self.number), ranges.into());
        let mut answers = self.holders.iter().filter_map(|(_, holder)| holder.bytes(&query).ok());
        let bytes = answers.find(|bytes| bytes.len() == into.len()).ok_or(ErrorKind::NotFound)?;
        into.copy_from_slice(&bytes);
        Ok(())
    }
}

impl HeldShard {
    /// Does `work` on all those of `epoch`, or of the latest saved one.
    ///
    /// If the holders' copies lack a shard, the epoch is put together here, as for any export.
    /// A run with short epochs may remove its latest meanwhile. The work is then done again, on a copy of a later one.
    pub fn work_on<T>(
        place: &Place,
        epoch: Option<Epoch>,
        mut work: impl FnMut(Vec<Self>) -> Result<T>,
    ) -> Result<T> {
        let archive = Archive::open(place)?;
        let chosen = epoch.map_or_else(|| archive.latest(), Ok)?;
        let here = |get: &dyn Fn(&Store<Folder>) -> Result<Manifest>, work: &mut dyn FnMut(_) -> _| {
            let scratch = scratch_in(&place.run, ".weights-")?;
            let Manifest { epoch, shards, .. } = get(&store_at(scratch.path()))?;
            archive.verdicts().require_trusted(epoch)?;
            let holders = vec![("this host".into(), Holder::Folder(scratch.path().into()))];
            work((0..shards.len()).map(|number| Self { epoch, number, holders: holders.clone() }).collect())
        };
        let outcome = Self::all(&archive, chosen).and_then(|shards| match shards {
            Some(shards) => work(shards),
            None => here(&|store| fetch(place, &archive, chosen, store), &mut work),
        });
        outcome.or_else(|error| {
            let later = Archive::open(place)?;
            match require_kept(&later, chosen) {
                Err(_) if epoch.is_none() => here(&|store| fetch_latest(place, &later, store), &mut work),
                Err(removed) if !error.is::<BadInput>() => Err(removed),
                _ => Err(error),
            }
        })
    }

    /// Each holder first reads its copy through. Only the manifest vouches for all of a shard, with its tensors' names.
    fn all(archive: &Archive, epoch: Epoch) -> Result<Option<Vec<Self>>> {
        let record = saved_record(archive, epoch)?;
        archive.verdicts().require_trusted(epoch)?;
        let copies = archive.ask_patiently::<Manifest>(Query::SoundCopy(epoch), Duration::MAX);
        let copies = Vec::from_iter(copies.filter(|(_, it)| it.weights_sha256 == record.weights_sha256));
        // Whole copies may be of two plans too.
        let layout = |it: &Manifest| it.layout().unwrap_or_else(|| Layout::of(&it.shards));
        let shares = Vec::from_iter(
            copies.iter().map(|(_, it)| it.share.clone().unwrap_or_else(|| Share::whole(layout(it)))),
        );
        let holders = copies.iter().map(|(name, _)| (name.clone(), archive.holders[name].clone()));
        let pieces = Pieces::best(holders.zip(shares.iter().map(Some)));
        let is_whole = pieces.copies() > 0;
        let shards =
            pieces.holders.into_iter().zip(0..).map(|(holders, number)| Self { epoch, number, holders });
        Ok(is_whole.then(|| shards.collect()))
    }

    /// The weights in an epoch's `shards`. Nothing is read until it is used.
    pub fn snapshot(shards: &[Self]) -> Result<Snapshot> {
        Snapshot::skim(shards.iter().map(|shard| Box::new(shard.clone()) as _).collect())
    }
}
