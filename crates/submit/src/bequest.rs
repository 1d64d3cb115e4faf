//! One epoch that the run's folder hands to the machines. The shards of a spread one may lie in many of its stores.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use stratum_archive::Holder;
use stratum_cluster::net::Query;
use stratum_protocol::agent::Wanted;
use stratum_protocol::store::Manifest;
use stratum_protocol::{Origin, Share, Spread};

/// The shards that the machines lack.
#[derive(Clone)]
pub struct Bequest {
    /// As if they were one copy.
    manifest: Manifest,
    /// For each, a store in which it has been read through.
    stores: BTreeMap<usize, Holder>,
}

impl Bequest {
    /// From the first of the `good` copies that make up a whole one, together with the shares that the machines have.
    pub fn among(good: impl Iterator<Item = (Holder, Manifest)>, held: &[&Share]) -> Option<Self> {
        let mut layouts = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (store, manifest) in good {
            let found = layouts.entry(manifest.layout()).or_default();
            let held = held.iter().filter(|it| Some(it.layout) == manifest.layout());
            let held = BTreeSet::from_iter(held.flat_map(|it| &it.shards));
            let lacking = manifest.checksums().filter(|(shard, _)| !held.contains(shard));
            found.extend(lacking.map(|(shard, checksum)| (shard, (checksum, store.clone()))));
            if manifest.layout().is_none_or(|it| found.len() + held.len() == it.shards) {
                let checksums = found.iter().map(|(&shard, &(checksum, _))| (shard, checksum)).collect();
                let stores = found.iter().map(|(&shard, (_, store))| (shard, store.clone())).collect();
                let manifest = match manifest.layout() {
                    Some(layout) => manifest.with_shards(layout, checksums),
                    None => manifest,
                };
                return Some(Self { manifest, stores });
            }
        }
        None
    }

    /// What each of at most so many `heirs` takes. An epoch in one piece is a single lot.
    pub fn lots(&self, heirs: usize) -> Vec<Option<Spread>> {
        let (Some(layout), shards) = (self.manifest.layout(), Vec::from_iter(self.stores.keys().copied()))
        else {
            return vec![None];
        };
        let lot = |shards: &[usize]| Spread {
            share: Share { layout, shards: shards.iter().copied().collect() },
            weights_sha256: Some(self.manifest.weights_sha256.clone()),
            origins: shards.iter().map(|&shard| (shard, Origin::Submitter)).collect(),
        };
        let heir_of = |shard: &usize| shard * heirs / layout.shards;
        shards.chunk_by(|one, next| heir_of(one) == heir_of(next)).map(lot).map(Some).collect()
    }

    /// The answer to an heir.
    pub fn answer(&self, wanted: Wanted) -> Option<io::Result<Vec<u8>>> {
        match wanted {
            Wanted::StoredShard(_, shard, _) => Some(self.stores.get(&shard)?.bytes(&Query::Epoch(wanted))),
            _ => Some(serde_json::to_vec(&self.manifest).map_err(io::Error::from)),
        }
    }
}
