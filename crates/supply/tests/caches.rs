//! Caches that call each other directly, on machines that cannot see the submitter's folder.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use stratum_base::{Partition, TileId};
use stratum_graph::partial::Part;
use stratum_graph::testing::{self, InMemoryGraph};
use stratum_graph::{Dataset, Direction, Labels, Nearby, TileEdges};
use stratum_supply::{Network, Request, Shares, Source, Sources, TileCache, check_genuine};
use tempfile::TempDir;

const HUB_DEGREE: u64 = 100;
const NEWCOMER: &str = "newcomer";

struct Site {
    folder: TempDir,
    dataset: Dataset,
    source: Source,
    shares: Shares,
    caches: BTreeMap<String, TileCache>,
    /// `None` stands for the submitter.
    gone: Mutex<Vec<Option<&'static str>>>,
    submitted_bytes: AtomicU64,
}

/// One machine's view of the site.
struct Machine<'a>(&'a Site, &'a str);

impl Network for Machine<'_> {
    fn ask(&self, machine: Option<&str>, request: &Request) -> Result<Vec<u8>> {
        let site = self.0;
        ensure!(!site.gone.lock().unwrap().contains(&machine), "it is gone");
        let Some(name) = machine else {
            let answer = site.source.answer(request)?;
            site.submitted_bytes.fetch_add(answer.len() as u64, Ordering::Relaxed);
            return Ok(answer);
        };
        site.caches[name].answer(Machine(site, name).sources(), request)
    }

    fn others(&self) -> Vec<String> {
        self.0.caches.keys().filter(|name| *name != self.1).cloned().collect()
    }
}

impl Machine<'_> {
    fn sources(&self) -> Sources<'_> {
        Sources {
            location: "/not/on/this/machine",
            fingerprint: &self.0.dataset.meta().fingerprint,
            network: self,
        }
    }
}

impl Site {
    /// Each partition has `machines_each` machines to itself.
    fn new(partitions: u32, machines_each: u32) -> Self {
        let vertices = 30_000;
        let edges =
            (0..vertices).flat_map(|from| [(from, (from * 7 + 1) % vertices), (from, from % 50 * 599)]);
        let graph = InMemoryGraph::with_edges(vertices, edges.collect(), 64, Labels::Classes(3), 0);
        let folder = tempfile::tempdir().unwrap();
        let dataset =
            testing::dataset(&folder.path().join("source"), &InMemoryGraph { keep_order: true, ..graph });
        let tiles = dataset.meta().tiles();
        let names = |partition: u32| {
            (0..machines_each).map(|at| format!("m{}", partition * machines_each + at)).collect()
        };
        let shares = Shares {
            owners: (0..tiles).map(|tile| Partition(tile * partitions / tiles)).collect(),
            holders: (0..partitions).map(names).collect(),
            hub_degree: HUB_DEGREE,
            hubs: dataset.hubs(HUB_DEGREE).unwrap().len() as u64,
            listed: Vec::new(),
        };
        let machines = shares.holders.iter().flatten().map(String::as_str).chain([NEWCOMER]);
        let caches = machines
            .map(|name| (name.to_owned(), TileCache::new(name, folder.path().join(name), [7; 32])))
            .collect();
        let location = dataset.folder().to_str().unwrap();
        let source = Source::open(location, Some(check_genuine(location, &|| Ok(())).unwrap()));
        Self { folder, dataset, source, shares, caches, gone: Mutex::default(), submitted_bytes: 0.into() }
    }

    fn fill(&self, name: &str, partition: u32) -> Result<()> {
        let folder =
            self.caches[name].fill(Machine(self, name).sources(), &self.shares, Partition(partition))?;
        self.assert_serves(folder, Partition(partition));
        Ok(())
    }

    /// Fills every machine at once, and returns the bytes that the submitter sent.
    fn fill_all(&self) -> u64 {
        std::thread::scope(|scope| {
            for (partition, holders) in (0..).zip(&self.shares.holders) {
                holders
                    .iter()
                    .for_each(|name| drop(scope.spawn(move || self.fill(name, partition).unwrap())));
            }
        });
        self.submitted_bytes.swap(0, Ordering::Relaxed)
    }

    fn tiles_in(&self, copy: &Dataset) -> Vec<TileId> {
        let is_there =
            |&tile: &TileId| copy.read_edges(tile, Direction::Out, &mut TileEdges::default()).is_ok();
        (0..self.dataset.meta().tiles()).map(TileId).filter(is_there).collect()
    }

    /// Checks that a node of `partition` would find its tiles, and the features of all its mirrors.
    fn assert_serves(&self, folder: &Path, partition: Partition) {
        let (copy, meta) = (Dataset::open(folder).unwrap(), self.dataset.meta());
        let hubs = copy.hubs(HUB_DEGREE).unwrap();
        assert_eq!(hubs, self.dataset.hubs(HUB_DEGREE).unwrap());
        let owned = |&vertex: &u32| self.shares.owners[meta.tile_of(vertex).index()] == partition;
        let (mut found, mut expected) = ([0.0; 64], [0.0; 64]);
        for vertex in (0..meta.vertices as u32).filter(owned).chain(hubs.iter().map(|hub| hub.0)) {
            copy.read_features(vertex..vertex + 1, &mut found).unwrap();
            self.dataset.read_features(vertex..vertex + 1, &mut expected).unwrap();
            assert_eq!(found, expected);
        }
        let there = self.tiles_in(&copy);
        assert!(
            (0..)
                .map(TileId)
                .zip(&self.shares.owners)
                .all(|(tile, &owner)| owner != partition || there.contains(&tile))
        );
    }
}

#[test]
fn machines_get_only_their_own_tiles_and_the_submitter_sends_each_once() {
    let site = Site::new(2, 4);
    let (sent_bytes, meta) = (site.fill_all(), site.dataset.meta());
    let parts = (0..meta.tiles()).flat_map(|tile| Part::tile(meta, TileId(tile)));
    let whole_bytes: u64 = parts.map(|part| part.bytes(&site.dataset)).sum();
    assert!((whole_bytes..whole_bytes * 101 / 100).contains(&sent_bytes), "{sent_bytes} of {whole_bytes}");
    let copy = Dataset::open(&site.folder.path().join("m5")).unwrap();
    assert!(site.tiles_in(&copy).iter().all(|tile| site.shares.owners[tile.index()] == Partition(1)));
    assert_eq!(site.fill_all(), 0);
}

#[test]
fn a_machine_gets_the_mirrors_that_are_listed_for_it() {
    let (mut site, mut features) = (Site::new(2, 1), [0.0; 64]);
    for listed in [false, true] {
        site.shares.listed = vec![Vec::from_iter(listed.then_some(29_000)), Vec::new()];
        site.fill_all();
        let copy = Dataset::open(&site.folder.path().join("m0")).unwrap();
        assert_eq!(copy.read_features(29_000..29_001, &mut features).is_ok(), listed);
    }
}

#[test]
fn a_cache_remembers_no_more_for_each_plan_that_it_has_served() {
    let mut site = Site::new(1, 1);
    let remembered = [1, 2, 3].map(|more| {
        site.shares.hub_degree = HUB_DEGREE + more;
        site.fill_all();
        format!("{:?}", site.caches["m0"]).matches("TileId").count()
    });
    assert!(remembered[0] > 0 && remembered == [remembered[0]; 3], "{remembered:?}");
}

#[test]
fn a_cache_gives_up_the_tiles_of_an_old_plan_and_nothing_that_the_new_one_reads() {
    let mut site = Site::new(3, 1);
    site.fill_all();
    let fresh_bytes = site.caches["m1"].disk_bytes();
    site.shares.holders.rotate_left(1);
    site.fill_all();
    let (cache, machine) = (&site.caches["m1"], Machine(&site, "m1"));
    for is_current in [false, true] {
        cache.keep_only(machine.sources(), &site.shares, &[Partition(0)], || is_current).unwrap();
        assert_eq!(cache.disk_bytes() < fresh_bytes * 5 / 4, is_current);
    }
    site.assert_serves(&site.folder.path().join("m1"), Partition(0));
    site.gone.lock().unwrap().extend([None, Some("m0"), Some("m2")]);
    site.fill("m1", 0).unwrap();
}

#[test]
fn damage_is_repaired_and_never_passed_on() {
    let site = Site::new(1, 2);
    site.fill_all();
    let file = |machine: &str, name: &str| site.folder.path().join(machine).join(name);
    for machine in ["m0", "m1"] {
        let features = fs::File::options().write(true).open(file(machine, "features.bin")).unwrap();
        features.write_all_at(b"rot", 1000).unwrap();
    }
    assert!((1..100_000).contains(&site.fill_all()));

    site.gone.lock().unwrap().push(None);
    fs::write(file("m0", "edges_in.bin"), "cut short").unwrap();
    site.fill("m0", 0).unwrap();
    fs::remove_dir_all(file("m1", "")).unwrap();
    site.fill("m1", 0).unwrap();
}

#[test]
fn a_newcomer_gets_a_lost_machines_tiles_without_the_submitter() {
    let site = Site::new(3, 1);
    site.fill_all();
    site.gone.lock().unwrap().extend([None, Some("m2")]);
    let message = site.fill(NEWCOMER, 2).unwrap_err().to_string();
    assert!(message.contains("run `stratum train` where the dataset is"), "{message}");

    site.gone.lock().unwrap().pop();
    site.caches["m0"].keep_spare(Machine(&site, "m0").sources(), &site.shares, Partition(2)).unwrap();
    site.gone.lock().unwrap().push(Some("m2"));
    site.fill(NEWCOMER, 2).unwrap();
}

#[test]
fn a_lost_seeders_tiles_leave_the_source_once_for_all_who_mirror_their_rows() {
    let mut site = Site::new(6, 1);
    site.shares.listed = vec![Vec::from_iter((0..30_000).step_by(100)); 6];
    site.gone.lock().unwrap().push(Some("m5"));
    (0..5).for_each(|at| site.fill(&format!("m{at}"), at).unwrap());
    let (sent_bytes, meta) = (site.submitted_bytes.load(Ordering::Relaxed), site.dataset.meta());
    let parts = (0..meta.tiles()).flat_map(|tile| Part::tile(meta, TileId(tile)));
    let whole_bytes: u64 = parts.map(|part| part.bytes(&site.dataset)).sum();
    assert!(sent_bytes < whole_bytes * 105 / 100, "{sent_bytes} of {whole_bytes}");
}

#[test]
fn prefetched_tiles_are_not_asked_for_again_and_a_wrong_guess_does_no_harm() {
    let site = Site::new(2, 1);
    let tiles = Vec::from_iter((0..site.dataset.meta().tiles()).map(TileId));
    let prefetch = |name, tiles: &[TileId], go_on| {
        site.caches[name].prefetch(Machine(&site, name).sources(), tiles, || go_on)
    };
    prefetch("m0", &tiles, false).unwrap();
    assert_eq!(site.submitted_bytes.load(Ordering::Relaxed), 0);
    prefetch("m0", &[TileId(u32::MAX)], true).unwrap_err();
    ["m0", "m1"].into_iter().for_each(|name| prefetch(name, &tiles, true).unwrap());
    let early_bytes = site.submitted_bytes.swap(0, Ordering::Relaxed);
    assert!(site.fill_all() < early_bytes / 100);
}

#[test]
fn a_source_that_is_mended_with_new_files_is_served() {
    let mut site = Site::new(1, 1);
    let (file, draft) = (site.dataset.folder().join("features.bin"), site.folder.path().join("draft"));
    std::fs::copy(&file, &draft).unwrap();
    std::fs::write(&file, vec![1; file.metadata().unwrap().len() as usize]).unwrap();
    site.fill("m0", 0).unwrap_err();
    std::fs::rename(&draft, &file).unwrap();
    site.dataset = Dataset::open(site.dataset.folder()).unwrap();
    std::thread::sleep(stratum_base::timeouts::RECONNECT);
    site.fill("m0", 0).unwrap();
}

#[test]
fn a_cache_takes_no_more_disk_than_a_plan_charges_for_it() {
    let site = Site::new(3, 1);
    site.fill_all();
    let (meta, Shares { hubs, .. }) = (site.dataset.meta(), &site.shares);
    for name in site.shares.holders.iter().flatten() {
        let tiles = site.tiles_in(&Dataset::open(&site.folder.path().join(name)).unwrap());
        let edges = |way| tiles.iter().map(|&tile| site.dataset.tile_edge_count(tile, way)).sum::<u64>();
        let charged =
            meta.copy_bytes(tiles.len() as u64, edges(Direction::In).max(edges(Direction::Out)), *hubs);
        let taken = site.caches[name].disk_bytes();
        assert!((charged / 4..=charged).contains(&taken), "{taken} of {charged}");
    }
}

#[test]
fn scattered_mirrors_take_little_more_disk_than_their_rows_and_are_repaired() {
    let mut site = Site::new(2, 1);
    site.fill_all();
    let (before_bytes, mirrors) = (site.caches["m0"].disk_bytes(), (15_200..30_000).step_by(16));
    site.shares.listed = vec![mirrors.clone().collect(), Vec::new()];
    let folder = site.folder.path().join("m0");
    let rows = |dataset: &Dataset| {
        let mut row = [0.0; 64];
        Result::<Vec<_>>::from_iter(
            mirrors.clone().map(|id| dataset.read_features(id..id + 1, &mut row).map(|()| row)),
        )
        .ok()
    };
    site.fill_all();
    let more_bytes = site.caches["m0"].disk_bytes() - before_bytes;
    assert!(more_bytes < mirrors.len() as u64 * 64 * 4 * 3 / 2, "{more_bytes}");
    let rows_in_blocks = || {
        let (copy, mut nearby, mut row) = (Dataset::open(&folder).unwrap(), Nearby::default(), [0.0; 64]);
        let read = |id| copy.read_mirrors_features(id..id + 1, &mut row, Some(&mut nearby)).map(|()| row);
        Result::<Vec<_>>::from_iter(mirrors.clone().map(read)).ok()
    };

    // The first is in the index, and the second in a row.
    for offset in [35 * 64, 100_000] {
        let file = fs::File::options().write(true).open(folder.join("mirrors.bin")).unwrap();
        file.write_all_at(&[1; 400], offset).unwrap();
        assert_eq!(rows(&Dataset::open(&folder).unwrap()), None);
        assert_eq!(rows_in_blocks(), None);
        site.fill_all();
        assert_eq!(rows_in_blocks(), rows(&site.dataset));
        assert_eq!(rows(&Dataset::open(&folder).unwrap()), rows(&site.dataset));
    }
}
