//! One machine's partial copy: filling it, repairing it, serving it and clearing it out.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Result, anyhow};
use stratum_base::{Partition, TileId, lock};
use stratum_graph::partial::{Origin, Part, PartialCopy, batches, fetch_lists};
use stratum_graph::{Dataset, Digests, TileEdges};

use crate::genuine::check_unless_marked;
use crate::parallel::{FETCHERS, InFlight, in_parallel};
use crate::request::{Fetcher, Supplier, Wanted};
use crate::{Request, Shares, Sources, Unavailable};

/// Edges are streamed in runs of tiles of about this size.
const RUN_BYTES: u64 = 4 << 20;

/// Tiles are prefetched so many at a time.
const PREFETCHED_TILES: usize = 256;

/// A machine's cache of the dataset. All its threads share one.
#[derive(Debug)]
pub struct TileCache {
    machine: String,
    folder: PathBuf,
    secret: [u8; 32],
    copy: Mutex<Option<Arc<PartialCopy>>>,
    /// Held while tiles are filled for nodes. It has the latest check of each partition.
    filled: Mutex<HashMap<Partition, Check>>,
    /// The tiles that the nodes hold beyond their plan's, and the hubs that those need. It is locked after `filled`.
    more: Mutex<(Vec<TileId>, Vec<u32>)>,
    /// One that has a batch in flight takes no lock but the next.
    at_source: InFlight,
    /// Held while lost digests are fetched.
    for_digests: Mutex<()>,
    /// The stamp with which a folder that is read in place has last passed.
    passed: Mutex<String>,
}

/// What decides a partition's needs: its tiles, its plan's degree for hubs, and its listed mirrors.
type Key = (Vec<TileId>, u64, Vec<u32>);

fn key_of(shares: &Shares, partition: Partition) -> Key {
    (
        shares.tiles_of(partition),
        shares.hub_degree,
        shares.listed.get(partition.index()).cloned().unwrap_or_default(),
    )
}

/// What was found whole for a partition.
#[derive(Debug)]
struct Check {
    key: Key,
    /// The vertices whose rows it reads for its mirrors.
    mirrors: Vec<u32>,
    time: Instant,
}

impl TileCache {
    /// The cache of the machine with this name. Nothing is read or written yet.
    ///
    /// Of what it finds in `folder`, it uses only what a cache with the same `secret` has put there.
    pub fn new(machine: &str, folder: PathBuf, secret: [u8; 32]) -> Self {
        let (copy, filled, more, at_source, for_digests, passed) = Default::default();
        Self {
            machine: machine.to_owned(),
            folder,
            secret,
            copy,
            filled,
            more,
            at_source,
            for_digests,
            passed,
        }
    }

    /// Where it is.
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    /// The disk that the cache takes now.
    pub fn disk_bytes(&self) -> u64 {
        let files = std::fs::read_dir(&self.folder).into_iter().flatten().flatten();
        files.filter_map(|file| file.metadata().ok()).map(|file| 512 * file.blocks()).sum()
    }

    /// Makes sure that all which a node of `partition` reads is here and intact, and returns the folder.
    ///
    /// It reads all of that each time, so calling it again repairs whatever has been damaged since.
    pub fn fill(&self, sources: Sources, shares: &Shares, partition: Partition) -> Result<&Path> {
        let (asked, key) = (Instant::now(), key_of(shares, partition));
        let mut filled = lock(&self.filled);
        // Nodes of one partition start together, and one check serves them all.
        if filled.get(&partition).is_some_and(|check| check.key == key && check.time > asked) {
            return Ok(&self.folder);
        }
        *lock(&self.more) = Default::default();
        let mirrors = self.fetch_with_mirrors(sources, shares, &key.0, &key.2)?;
        filled.insert(partition, Check { key, mirrors, time: Instant::now() });
        Ok(&self.folder)
    }

    /// Fetches what the next plan will need. It stays until [`Self::keep_only`].
    pub fn fetch_ahead(
        &self,
        sources: Sources,
        shares: &Shares,
        tiles: &[TileId],
        listed: &[u32],
    ) -> Result<()> {
        let _filled = lock(&self.filled);
        self.fetch_with_mirrors(sources, shares, tiles, listed).map(drop)
    }

    /// Takes `tiles` from the source, a few at a time, while it is to `go_on`.
    pub fn prefetch(&self, sources: Sources, tiles: &[TileId], go_on: impl Fn() -> bool) -> Result<()> {
        let fetcher = Fetcher::new(sources);
        tiles.chunks(PREFETCHED_TILES).take_while(|_| go_on()).try_for_each(|tiles| {
            let copy = self.open(&fetcher)?;
            let meta = copy.dataset().meta();
            anyhow::ensure!(tiles.iter().all(|it| it.0 < meta.tiles()), "the dataset has no such tiles");
            let parts = tiles.iter().flat_map(|&tile| Part::tile(meta, tile)).collect();
            self.fetch(&copy, &fetcher, None, &[(&self.machine, parts)])
        })
    }

    /// Makes sure of `tiles` that are moving to this machine's nodes. They stay until the next call, or the next [`Self::fill`].
    pub fn hold_more(&self, sources: Sources, shares: &Shares, tiles: Vec<TileId>) -> Result<()> {
        let _filled = lock(&self.filled);
        let hubs = self.fetch_with_mirrors(sources, shares, &tiles, &[])?;
        *lock(&self.more) = (tiles, hubs);
        Ok(())
    }

    /// Returns the mirrors: the hubs next to the `tiles`, and those that are `listed`.
    fn fetch_with_mirrors(
        &self,
        sources: Sources,
        shares: &Shares,
        tiles: &[TileId],
        listed: &[u32],
    ) -> Result<Vec<u32>> {
        let fetcher = Fetcher::new(sources);
        let copy = self.reopen(&fetcher)?;
        let meta = copy.dataset().meta();
        self.fetch_tiles(&copy, &fetcher, shares, tiles)?;
        let ranking = Part::ranking(meta, shares.hubs).collect();
        self.fetch(&copy, &fetcher, None, &[(&shares.holders[0][0], ranking)])?;
        let hubs = if shares.hubs > 0 { copy.hubs_next_to(tiles, shares.hub_degree)? } else { Vec::new() };
        let mirrors = [&hubs, listed].concat();
        copy.add_mirrors(&mirrors)?;
        let copy = self.reopen(&fetcher)?;
        self.fetch_all(
            &copy,
            &fetcher,
            shares,
            mirrors.iter().flat_map(|&hub| Part::vertex(hub).map(move |part| (meta.tile_of(hub), part))),
        )?;
        Ok(mirrors)
    }

    /// For nodes that read the source's folder in place: a stamp at which it is what its fingerprint says, for
    /// [`Dataset::hold_to`]. It is read through only if it has changed since the submitter did that.
    pub fn check_in_place(&self, Sources { location, fingerprint, network }: Sources) -> Result<String> {
        // No stamp is empty, and the node says better what is amiss.
        let found = Dataset::open(Path::new(location)).ok().filter(|it| it.meta().fingerprint == fingerprint);
        let Some(dataset) = found else { return Ok(String::new()) };
        let (stamp, mut passed) = (dataset.stamp()?, lock(&self.passed));
        let request = Request { fingerprint: fingerprint.into(), wanted: Wanted::Stamp };
        if *passed != stamp.digest && network.ask(None, &request).ok() != Some(stamp.digest.clone().into()) {
            // An agent's memory is capped.
            check_unless_marked(&dataset, &stamp, 1, &|| Ok(()))
                .map_err(|error| Unavailable::at(location, vec![format!("{error:#}")]))?;
        }
        passed.clone_from(&stamp.digest);
        Ok(stamp.digest)
    }

    /// Keeps a copy of `partition`'s tiles for whoever may have to take its machine's place.
    pub fn keep_spare(&self, sources: Sources, shares: &Shares, partition: Partition) -> Result<()> {
        let fetcher = Fetcher::new(sources);
        self.fetch_tiles(&*self.open(&fetcher)?, &fetcher, shares, &shares.tiles_of(partition))
    }

    /// Removes all but the tiles of `partitions`, and the mirrors of those of them that have been filled.
    ///
    /// It does nothing unless the plan `is_current`, which it asks while no other plan's tiles can be filled.
    pub fn keep_only(
        &self,
        sources: Sources,
        shares: &Shares,
        partitions: &[Partition],
        is_current: impl FnOnce() -> bool,
    ) -> Result<()> {
        let mut filled = lock(&self.filled);
        let Ok(copy) = PartialCopy::resume(&self.folder, sources.fingerprint, &self.secret) else {
            return Ok(());
        };
        if !is_current() {
            return Ok(());
        }
        filled.retain(|partition, check| {
            partitions.contains(partition) && check.key == key_of(shares, *partition)
        });
        let (more, hubs) = lock(&self.more).clone();
        let tiles = partitions.iter().flat_map(|&partition| shares.tiles_of(partition)).chain(more);
        let mirrors = filled.values().flat_map(|check| &check.mirrors).chain(&hubs).copied();
        let parts = tiles.flat_map(|tile| Part::tile(copy.dataset().meta(), tile));
        copy.keep_mirrors(mirrors.clone().collect())?;
        Ok(copy.keep_only(parts.chain(mirrors.flat_map(Part::vertex)))?)
    }

    /// Answers another machine.
    pub fn answer(&self, sources: Sources, request: &Request) -> Result<Vec<u8>> {
        match &request.wanted {
            Wanted::Seeded(parts) if request.fingerprint == sources.fingerprint => {
                let fetcher = Fetcher::new(sources);
                let copy = self.open(&fetcher)?;
                Part::check_batch(copy.dataset(), parts)?;
                request.answer_from_copy(&copy).or_else(|_| {
                    self.seed(&copy, &fetcher, parts)?;
                    request.answer_from_copy(&copy)
                })
            }
            _ => {
                let copy = PartialCopy::resume(&self.folder, &request.fingerprint, &self.secret);
                request.answer_from_copy(&copy.map_err(|_| anyhow!("it has no tiles"))?)
            }
        }
    }

    /// Takes some parts from the source, and keeps all that they are checked with for whoever asks next.
    fn seed(&self, copy: &PartialCopy, fetcher: &Fetcher, parts: &[Part]) -> Result<()> {
        let mut wanted = Vec::new();
        for unit in parts.iter().map(|part| part.whole().unit(copy.dataset().meta())) {
            wanted.extend((!wanted.contains(&unit)).then_some(unit));
        }
        batches(copy.dataset(), &wanted)
            .try_for_each(|batch| self.fetch_batch(copy, fetcher, batch, Supplier::WHOLE))
    }

    fn open(&self, fetcher: &Fetcher) -> Result<Arc<PartialCopy>> {
        let (mut held, fingerprint) = (lock(&self.copy), fetcher.sources.fingerprint);
        if let Some(copy) = held.as_ref().filter(|copy| copy.dataset().meta().fingerprint == fingerprint) {
            return Ok(copy.clone());
        }
        let copy = PartialCopy::resume(&self.folder, fingerprint, &self.secret).or_else(|_| {
            let start =
                |origin: &dyn Origin| PartialCopy::start(&self.folder, fingerprint, &self.secret, origin);
            let digests = match fetcher.digests(&self.scratch()) {
                Ok(digests) => digests,
                // What other machines hold needs no guard.
                Err(error) => return fetcher.first(fetcher.holders(), |_, it| start(it)).map_err(|_| error),
            };
            let suppliers = Supplier::WHOLE.into_iter().chain(fetcher.holders());
            let copy = fetcher.first(suppliers, |_, origin| start(&digests.guard(origin)))?;
            copy.keep_digests(digests)?;
            Ok(copy)
        })?;
        Ok(held.insert(Arc::new(copy)).clone())
    }

    fn scratch(&self) -> PathBuf {
        self.folder.with_extension("checking")
    }

    /// Opens the files anew, as a node will: they may have been removed or cut short.
    fn reopen(&self, fetcher: &Fetcher) -> Result<Arc<PartialCopy>> {
        lock(&self.copy).take();
        self.open(fetcher)
    }

    fn fetch_tiles(
        &self,
        copy: &PartialCopy,
        fetcher: &Fetcher,
        shares: &Shares,
        tiles: &[TileId],
    ) -> Result<()> {
        let meta = copy.dataset().meta();
        let parts = tiles.iter().flat_map(|&tile| Part::tile(meta, tile).map(move |part| (tile, part)));
        self.fetch_all(copy, fetcher, shares, parts)
    }

    fn fetch_all(
        &self,
        copy: &PartialCopy,
        fetcher: &Fetcher,
        shares: &Shares,
        parts: impl Iterator<Item = (TileId, Part)>,
    ) -> Result<()> {
        // Each machine begins with its own share and goes round from there, so no seeder is asked by all at once.
        let mut groups = shares.by_seeder(parts);
        let own = groups.partition_point(|&(seeder, _)| seeder < self.machine.as_str());
        groups.rotate_left(own);
        self.fetch(copy, fetcher, Some(shares), &groups)
    }

    /// Fetches what is missing of each seeder's parts.
    ///
    /// If a seeder fails, its deputies in `shares` give single rows. Each machine would else take their whole tiles from the source.
    fn fetch(
        &self,
        copy: &PartialCopy,
        fetcher: &Fetcher,
        shares: Option<&Shares>,
        groups: &[(&str, Vec<Part>)],
    ) -> Result<()> {
        let all = groups
            .iter()
            .flat_map(|(seeder, parts)| batches(copy.dataset(), parts).map(move |it| (*seeder, it)));
        in_parallel(&Vec::from_iter(all), |&(seeder, batch)| {
            let missing = copy.missing(batch.iter().cloned());
            if missing.is_empty() {
                return Ok(());
            }
            let meta = copy.dataset().meta();
            let deputy_of = |part: &Part| {
                shares.filter(|_| seeder != self.machine)?.deputy(seeder, part.tile_around(meta)?)
            };
            let fetch_from = |seeders: &[&str], parts: &[Part]| {
                let seeders =
                    seeders.iter().filter(|it| **it != self.machine).map(|&it| Supplier::Seeder(it.into()));
                self.fetch_batch(
                    copy,
                    fetcher,
                    parts,
                    seeders.chain(Supplier::WHOLE).chain(fetcher.holders()),
                )
            };
            if missing.iter().all(|part| deputy_of(part).is_none()) {
                return fetch_from(&[seeder], &missing);
            }
            let ask_seeder = || self.fetch_batch(copy, fetcher, &missing, [Supplier::Seeder(seeder.into())]);
            if fetcher.is_likely_there(seeder) && ask_seeder().is_ok() {
                return Ok(());
            }
            let mut by_deputy = BTreeMap::<_, Vec<Part>>::new();
            missing.iter().for_each(|part| by_deputy.entry(deputy_of(part)).or_default().push(part.clone()));
            by_deputy.into_iter().try_for_each(|(deputy, parts)| {
                if deputy == Some(&self.machine)
                    && self.seed(copy, fetcher, &parts).is_ok()
                    && copy.missing(parts.iter().cloned()).is_empty()
                {
                    return Ok(());
                }
                fetch_from(&Vec::from_iter(deputy.into_iter().chain([seeder])), &parts)
            })
        })
    }

    fn fetch_batch(
        &self,
        copy: &PartialCopy,
        fetcher: &Fetcher,
        batch: &[Part],
        suppliers: impl IntoIterator<Item = Supplier>,
    ) -> Result<()> {
        fetcher.first(suppliers, |supplier, origin| {
            if !Supplier::WHOLE.contains(supplier) {
                return copy.fetch(batch, origin);
            }
            // All machines share the submitter's link and its open files.
            let most = if *supplier == Supplier::Submitter { 1 } else { FETCHERS };
            self.at_source.alone(batch, most, || {
                let missing = copy.missing(batch.iter().cloned());
                if missing.is_empty() {
                    return Ok(());
                }
                copy.fetch(&missing, &self.digests(copy, fetcher)?.guard(origin))
            })
        })
    }

    /// The copy's digests, which are fetched again if they are lost.
    fn digests<'c>(&self, copy: &'c PartialCopy, fetcher: &Fetcher) -> Result<&'c Digests> {
        let _alone = lock(&self.for_digests);
        copy.digests().map_or_else(|| copy.keep_digests(fetcher.digests(&self.scratch())?), Ok)
    }

    /// Prepares to read edges that are not kept. The dataset's copy then knows the hubs above `hub_degree`.
    pub fn stream<'a>(&self, sources: Sources<'a>, hub_degree: u64) -> Result<EdgeStream<'a>> {
        let fetcher = Fetcher::new(sources);
        let copy = self.open(&fetcher)?;
        let (dataset, mut ranks) = (copy.dataset(), 1024);
        self.digests(&copy, &fetcher)?;
        loop {
            self.fetch(
                &copy,
                &fetcher,
                None,
                &[(&self.machine, Part::ranking(dataset.meta(), ranks).collect())],
            )?;
            if ranks >= dataset.meta().vertices || dataset.degree_at_rank(ranks as u32)? <= hub_degree {
                return Ok(EdgeStream { copy, fetcher });
            }
            ranks *= 2;
        }
    }
}

/// Edges that come from the source, are held to its fingerprint, and take no disk.
pub struct EdgeStream<'a> {
    copy: Arc<PartialCopy>,
    fetcher: Fetcher<'a>,
}

impl EdgeStream<'_> {
    /// The machine's copy.
    pub fn dataset(&self) -> &Dataset {
        self.copy.dataset()
    }

    /// Calls `work` on several threads with runs of the `tiles`, and with each one's lists in every stored direction.
    pub fn each_run(
        &self,
        tiles: Range<u32>,
        work: impl Fn(Range<u32>, &[TileEdges]) -> Result<()> + Sync,
    ) -> Result<()> {
        let (dataset, digests) = (self.dataset(), self.copy.digests().expect("they have been fetched"));
        let (mut runs, mut bytes) = (Vec::<Range<u32>>::new(), 0);
        for tile in tiles {
            let more = Part::edges(dataset.meta(), TileId(tile)).map(|part| part.bytes(dataset)).sum::<u64>();
            match runs.last_mut().filter(|_| bytes + more <= RUN_BYTES) {
                Some(run) => (run.end, bytes) = (tile + 1, bytes + more),
                None => {
                    runs.push(tile..tile + 1);
                    bytes = more;
                }
            }
        }
        in_parallel(&runs, |run| {
            let parts =
                Vec::from_iter(run.clone().flat_map(|tile| Part::edges(dataset.meta(), TileId(tile))));
            let mut lists = Vec::new();
            for batch in batches(dataset, &parts) {
                lists.extend(
                    self.fetcher
                        .first(Supplier::WHOLE, |_, it| fetch_lists(dataset, batch, &digests.guard(it)))?,
                );
            }
            work(run.clone(), &lists)
        })
    }
}
