//! Getting a copy of an epoch, or more shards for one, and making it durable.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io::{self, ErrorKind};

use super::disk_work::{Failure, Supply, Wanted};
use crate::store::{Checksum, Disk, Manifest, Reading, Store, is_verdict};
use crate::{Epoch, GenerationId, Machine, Origin, Share, Source, Spread};

/// One fetch.
pub(super) struct Fetch<'a, D, S> {
    pub store: &'a Store<D>,
    pub supply: &'a S,
    pub epoch: Epoch,
    /// Whose outboxes are meant.
    pub generation: GenerationId,
}

impl<D: Disk, S: Supply> Fetch<'_, D, S> {
    /// Returns what the store then has.
    pub fn from(&self, source: &Source) -> Result<Manifest, Failure> {
        let Self { epoch, generation, .. } = *self;
        match source {
            Source::Submitter => self.copy(None),
            Source::Copies(holders) => from_any(holders, |holder| self.copy(Some(holder))),
            Source::Outboxes(writers) => {
                self.assemble(self.unhashed(writers.iter().map(|it| it.2).collect()), |shard, checksum| {
                    let (machine, node, _) = &writers[shard];
                    self.receive(shard, checksum, Some(machine), |at| {
                        Wanted::FreshShard(generation, epoch, *node, at)
                    })
                })
            }
            Source::Local(stages) => {
                self.assemble(self.unhashed(stages.iter().map(|it| it.0).collect()), |stage, checksum| {
                    from_any(&stages[stage].1, |holder| {
                        self.receive(stage, checksum, Some(holder), |at| Wanted::LocalShard(epoch, stage, at))
                    })
                })
            }
            Source::Spread(spread) => self.add(spread),
        }
    }

    fn unhashed(&self, shards: Vec<Checksum>) -> Manifest {
        let (job, lineage) = (self.supply.job(), self.supply.lineage());
        Manifest { epoch: self.epoch, job, lineage, shards, ..Manifest::default() }
    }

    fn manifest_of(&self, holder: Option<&Machine>) -> Result<Manifest, Failure> {
        let json = self.supply.ask(holder, Wanted::Manifest(self.epoch));
        let manifest: Manifest =
            json.and_then(|json| Ok(serde_json::from_slice(&json)?)).map_err(Failure::Data)?;
        let job = manifest.job.clone().or_else(|| self.supply.job().filter(|_| holder.is_none()));
        Ok(Manifest { job, ..manifest })
    }

    /// Copies a whole copy. Of initial weights that are spread it keeps one shard, which shows the coordinator their layout.
    fn copy(&self, holder: Option<&Machine>) -> Result<Manifest, Failure> {
        let manifest = self.manifest_of(holder)?;
        match manifest.layout() {
            Some(layout) if manifest.weights_sha256.is_empty() => self.add(&Spread {
                share: Share { layout, shards: [0].into() },
                weights_sha256: None,
                origins: (0..layout.shards).map(|shard| (shard, Origin::Submitter)).collect(),
            }),
            _ if !manifest.is_whole() => Err(missing()),
            _ => self.assemble(manifest, |shard, checksum| {
                // At a start all machines want the same epoch, and most have their own stages of it already.
                let own = |at| self.supply.read_own(Wanted::LocalShard(self.epoch, shard, at));
                let copied = own(0).ok().and_then(|_| self.write(shard, checksum, own).ok());
                copied.map_or_else(|| self.receive_stored(shard, checksum, holder), Ok)
            }),
        }
    }

    /// Makes a durable copy of the shards that `get` receives, and hashes the weights from what was written.
    fn assemble(
        &self,
        mut manifest: Manifest,
        get: impl Fn(usize, Checksum) -> Result<String, Failure>,
    ) -> Result<Manifest, Failure> {
        let paths = manifest.checksums().map(|(shard, checksum)| get(shard, checksum));
        let paths = paths.collect::<Result<Vec<_>, _>>()?;
        manifest.weights_sha256 = self.supply.weights_sha256(&paths).map_err(Failure::Data)?;
        self.store.keep(&manifest).map(|()| manifest).map_err(Failure::Disk)
    }

    /// Adds shards to the good ones that the store has. So an order that is out of date takes nothing away.
    fn add(&self, Spread { share, weights_sha256, origins }: &Spread) -> Result<Manifest, Failure> {
        let Self { store, supply, epoch, generation } = *self;
        let is_same = |it: &Manifest| {
            let differs = |sum: &String| *sum != it.weights_sha256 && !it.weights_sha256.is_empty();
            it.layout() == Some(share.layout) && !weights_sha256.as_ref().is_some_and(differs)
        };
        let own = match store.manifest(epoch) {
            Err(error) if !is_verdict(&error) && !share.is_whole() => return Err(Failure::Data(error)),
            // A copy that is to be whole and hashed is made anew, so that it is hashed from this disk.
            own => own.ok().filter(|it| is_same(it) && (weights_sha256.is_some() || !share.is_whole())),
        };
        let [mut shards, unreadable] = own.as_ref().map(|own| self.read_through(own)).unwrap_or_default();
        let (mut described, mut received, mut paths) = (BTreeMap::new(), Vec::new(), Vec::new());
        store.begin_copy(epoch).map_err(Failure::Disk)?;
        for &(shard, ref origin) in origins.iter().filter(|(shard, _)| share.shards.contains(shard)) {
            let Entry::Vacant(lacking) = shards.entry(shard) else { continue };
            let mut copy = |holder: Option<&Machine>| {
                let theirs = match described.entry(holder.cloned()) {
                    Entry::Occupied(known) => known.into_mut(),
                    Entry::Vacant(new) => new.insert(self.manifest_of(holder).ok().filter(is_same)),
                };
                let found = theirs.iter().flat_map(Manifest::checksums).find(|&(it, _)| it == shard);
                let (_, checksum) = found.ok_or_else(missing)?;
                Ok((checksum, self.receive_stored(shard, checksum, holder)?))
            };
            let (checksum, path) = match origin {
                Origin::Submitter => copy(None)?,
                Origin::Copies(holders) => from_any(holders, |holder| copy(Some(holder)))?,
                &Origin::Outbox(ref machine, node, checksum) => {
                    let wanted = |at| Wanted::FreshShard(generation, epoch, node, at);
                    (checksum, self.receive(shard, checksum, Some(machine), wanted)?)
                }
            };
            lacking.insert(checksum);
            received.push(shard);
            paths.push(path);
        }
        let weights_sha256 = match weights_sha256 {
            Some(known) => Ok(known.clone()),
            None if paths.len() == share.layout.shards => supply.weights_sha256(&paths),
            None => supply.weights_sha256_at(epoch, generation, origins),
        };
        let like = own.clone().or(described.into_values().flatten().next());
        let like =
            like.unwrap_or_else(|| self.unhashed(Vec::new())).with_shards(share.layout, shards.clone());
        let manifest = Manifest { weights_sha256: weights_sha256.map_err(Failure::Data)?, ..like };
        // A shard that cannot be read does not count, but it may be the last of its kind.
        let listed =
            manifest.clone().with_shards(share.layout, unreadable.into_iter().chain(shards).collect());
        let kept = if own.is_some() { store.add_shards(&listed, &received) } else { store.keep(&manifest) };
        kept.map(|()| manifest).map_err(Failure::Disk)
    }

    /// Those of the store's `own` shards that are good, and those that cannot be read.
    fn read_through(&self, own: &Manifest) -> [BTreeMap<usize, Checksum>; 2] {
        let [mut good, mut unreadable] = [BTreeMap::new(), BTreeMap::new()];
        for (shard, checksum) in own.checksums() {
            match Reading::of(self.store.check_shard(self.epoch, shard, checksum)) {
                Reading::Found(()) => good.insert(shard, checksum),
                Reading::Unreadable(_) => unreadable.insert(shard, checksum),
                Reading::Absent | Reading::Damaged(_) => None,
            };
        }
        [good, unreadable]
    }

    fn receive_stored(
        &self,
        shard: usize,
        checksum: Checksum,
        holder: Option<&Machine>,
    ) -> Result<String, Failure> {
        self.receive(shard, checksum, holder, |at| Wanted::StoredShard(self.epoch, shard, at))
    }

    fn receive(
        &self,
        shard: usize,
        checksum: Checksum,
        holder: Option<&Machine>,
        piece_at: impl Fn(u64) -> Wanted,
    ) -> Result<String, Failure> {
        self.write(shard, checksum, |offset| self.supply.ask(holder, piece_at(offset)))
    }

    /// Writes one shard of an incoming copy, a piece at a time, and returns its path.
    fn write(
        &self,
        shard: usize,
        checksum: Checksum,
        piece_at: impl Fn(u64) -> io::Result<Vec<u8>>,
    ) -> Result<String, Failure> {
        let path = self.store.receive(self.epoch, shard, &[]).map_err(Failure::Disk)?;
        let mut blame = Failure::Data as fn(_) -> _;
        let copied = checksum.verify(&format!("shard {shard}"), |offset| {
            let piece = piece_at(offset)?;
            self.store.0.append(&path, &piece).inspect_err(|_| blame = Failure::Disk).map(|()| piece)
        });
        copied.map(|()| path).map_err(blame)
    }
}

fn missing() -> Failure {
    Failure::Data(ErrorKind::NotFound.into())
}

/// Tries one holder after another, for as long as the fault is theirs.
fn from_any<T>(
    holders: &[Machine],
    mut get: impl FnMut(&Machine) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let mut outcome = Err(missing());
    for holder in holders {
        outcome = get(holder);
        if !matches!(outcome, Err(Failure::Data(_))) {
            break;
        }
    }
    outcome
}
