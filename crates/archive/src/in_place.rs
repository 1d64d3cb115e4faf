//! A saved epoch as it lies on its holders, for work that is done there.

use std::io::{self, ErrorKind};
use std::ops::Range;

use anyhow::{Result, bail};
use stratum_base::timeouts::STALL_DEADLINE;
use stratum_cluster::net::{Query, ShardFile};
use stratum_model::shard::{ShardBytes, Snapshot};
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::Manifest;
use stratum_protocol::{Epoch, Layout, Machine, Pieces, Share};

use crate::export::{require_kept, saved_record};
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
    /// All those of `epoch`, or of the latest saved one.
    pub fn all(place: &Place, epoch: Option<Epoch>) -> Result<Vec<Self>> {
        let archive = Archive::open(place)?;
        let epoch = epoch.map_or_else(|| archive.latest(), Ok)?;
        let record = saved_record(&archive, epoch)?;
        archive.verdicts().require_trusted(epoch)?;
        let copies = archive.ask_patiently::<Manifest>(Query::Epoch(Wanted::Manifest(epoch)), STALL_DEADLINE);
        let copies = Vec::from_iter(copies.filter(|(_, it)| it.weights_sha256 == record.weights_sha256));
        // Whole copies may be of two plans too.
        let layout = |it: &Manifest| it.layout().unwrap_or_else(|| Layout::of(&it.shards));
        let shares = Vec::from_iter(
            copies.iter().map(|(_, it)| it.share.clone().unwrap_or_else(|| Share::whole(layout(it)))),
        );
        let holders = copies.iter().map(|(name, _)| (name.clone(), archive.holders[name].clone()));
        let pieces = Pieces::best(holders.zip(shares.iter().map(Some)));
        if pieces.copies() == 0 {
            require_kept(&archive, epoch)?;
            bail!("the machines that answer do not have all of epoch {epoch}; see `stratum verify`");
        }
        Ok(pieces
            .holders
            .into_iter()
            .zip(0..)
            .map(|(holders, number)| Self { epoch, number, holders })
            .collect())
    }

    /// The weights in an epoch's `shards`. Nothing is read until it is used.
    pub fn snapshot(shards: &[Self]) -> Result<Snapshot> {
        Snapshot::skim(shards.iter().map(|shard| Box::new(shard.clone()) as _).collect())
    }
}
