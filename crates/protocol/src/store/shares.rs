//! A copy of a spread epoch gains and loses shards where it lies.
//!
//! Its manifest says which it has, and is replaced in one step: after new shards are durable, and before old ones go.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use super::{COPIES, Checksum, Disk, Manifest, Store, is_verdict, manifest_in, seal, shard_in, shard_path};
use crate::{Epoch, Layout, Share};

impl Manifest {
    /// The same epoch's, for a copy that has these `shards` of `layout`.
    pub fn with_shards(self, layout: Layout, shards: BTreeMap<usize, Checksum>) -> Self {
        let share = Some(Share { layout, shards: shards.keys().copied().collect() });
        Self { shards: shards.into_values().collect(), share, ..self }
    }

    /// Set if the epoch is spread.
    pub fn layout(&self) -> Option<Layout> {
        self.share.as_ref().map(|share| share.layout)
    }

    /// Whether the copy has all of the epoch's shards.
    pub fn is_whole(&self) -> bool {
        self.share.as_ref().is_none_or(Share::is_whole)
    }

    /// The copy's shards, each with its number.
    pub fn checksums(&self) -> impl Iterator<Item = (usize, Checksum)> {
        let shared = self.share.iter().flat_map(|share| share.shards.iter().copied());
        shared.chain(0..).zip(self.shards.iter().copied())
    }
}

impl<D: Disk> Store<D> {
    /// Moves the shards that were `received` into the copy that is there, which `manifest` then describes.
    pub fn add_shards(&self, manifest: &Manifest, received: &[usize]) -> io::Result<()> {
        let epoch = manifest.epoch;
        for &shard in received {
            let incoming = shard_in(&COPIES.incoming(epoch), shard);
            self.0.sync(&incoming)?;
            self.0.rename(&incoming, &shard_path(epoch, shard))?;
        }
        self.0.sync(&COPIES.kept(epoch))?;
        self.replace_manifest(manifest)?;
        self.abandon(epoch)
    }

    /// Removes the `surplus` shards of a copy, and those beside the good `rest` that prove bad.
    pub fn trim(&self, epoch: Epoch, rest: &Share, surplus: &BTreeSet<usize>) -> io::Result<()> {
        let Some(manifest) = self.manifest(epoch).ok().filter(|it| it.layout() == Some(rest.layout)) else {
            return Ok(());
        };
        let is_bad = |shard, sum| self.check_shard(epoch, shard, sum).is_err_and(|error| is_verdict(&error));
        let (kept, surplus): (BTreeMap<_, _>, _) = manifest
            .checksums()
            .partition(|&(it, sum)| rest.shards.contains(&it) || !(surplus.contains(&it) || is_bad(it, sum)));
        self.replace_manifest(&manifest.with_shards(rest.layout, kept))?;
        surplus.into_keys().try_for_each(|shard| self.0.remove(&shard_path(epoch, shard)))
    }

    /// What is still good of a share that fails its [check](Self::check). Each shard is a piece by itself.
    pub fn good_part(&self, epoch: Epoch) -> Option<Manifest> {
        let manifest = self.manifest(epoch).ok()?;
        let (layout, is_good) =
            (manifest.layout()?, |&(shard, sum): &_| self.check_shard(epoch, shard, sum).is_ok());
        let good = BTreeMap::from_iter(manifest.checksums().filter(is_good));
        (!good.is_empty()).then(|| manifest.with_shards(layout, good))
    }

    fn replace_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        self.replace(&manifest_in(&COPIES.kept(manifest.epoch)), |draft| self.0.write(draft, &seal(manifest)))
    }
}
