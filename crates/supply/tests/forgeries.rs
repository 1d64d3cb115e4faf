//! A source that others rewrite, with good checksums, after the submitter has checked it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stratum_base::{Corrupt, Partition};
use stratum_graph::testing::{self, InMemoryGraph};
use stratum_graph::{Dataset, Labels};
use stratum_supply::{Network, Request, Shares, Source, Sources, TileCache, Unavailable, check_genuine};
use tempfile::TempDir;

const VERTICES: u32 = 5000;
/// The only hub. It lies in the last tile, so the first partition takes its row alone.
const HUB: u32 = VERTICES - 3;

/// A machine that sees the source's folder, and the submitter if that is there. All other machines are gone.
struct Site {
    folder: TempDir,
    dataset: Dataset,
    submitter: Option<Source>,
}

impl Network for Site {
    fn ask(&self, machine: Option<&str>, request: &Request) -> Result<Vec<u8>> {
        self.submitter.as_ref().filter(|_| machine.is_none()).context("it is gone")?.answer(request)
    }

    fn others(&self) -> Vec<String> {
        Vec::new()
    }
}

impl Site {
    fn new(has_submitter: bool) -> Result<Self> {
        let edges = (0..VERTICES).map(|from| (from, HUB)).collect();
        let graph = InMemoryGraph::with_edges(VERTICES, edges, 1, Labels::Classes(3), 0);
        let folder = tempfile::tempdir()?;
        let dataset =
            testing::dataset(&folder.path().join("source"), &InMemoryGraph { keep_order: true, ..graph });
        let location = dataset.folder().to_str().unwrap();
        let checked = check_genuine(location, &|| Ok(()))?;
        Ok(Self { submitter: has_submitter.then(|| Source::open(location, Some(checked))), folder, dataset })
    }

    fn sources(&self) -> Sources<'_> {
        let location = self.dataset.folder().to_str().unwrap();
        Sources { location, fingerprint: &self.dataset.meta().fingerprint, network: self }
    }

    fn cache(&self) -> TileCache {
        TileCache::new("here", self.folder.path().join("cache"), [7; 32])
    }

    /// Fills an empty cache with the first half of the tiles.
    fn fill(&self) -> Result<Dataset> {
        let _ = fs::remove_dir_all(self.folder.path().join("cache"));
        let tiles = self.dataset.meta().tiles();
        let shares = Shares {
            owners: (0..tiles).map(|tile| Partition(2 * tile / tiles)).collect(),
            holders: vec![vec!["here".into()], vec!["gone".into()]],
            hub_degree: 100,
            hubs: 1,
            listed: Vec::new(),
        };
        Dataset::open(self.cache().fill(self.sources(), &shares, Partition(0))?)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dataset.folder().join(name)
    }

    /// Gives a vertex this feature, in place and with a good checksum.
    fn write(&self, vertex: u32, feature: f32) -> Result<()> {
        let manifest: serde_json::Value = serde_json::from_slice(&fs::read(self.path("meta.json"))?)?;
        let mut checksum = crc32fast::Hasher::new_with_initial(vertex);
        checksum.update(&feature.to_le_bytes());
        let checksum = checksum.finalize() ^ manifest["row_salt"].as_u64().unwrap() as u32;
        let file = fs::File::options().write(true).open(self.path("features.bin"))?;
        file.write_all_at(&feature.to_le_bytes(), 4 * u64::from(vertex))?;
        Ok(file.write_all_at(&checksum.to_le_bytes(), 4 * u64::from(VERTICES + vertex))?)
    }
}

fn feature(dataset: &Dataset, vertex: u32) -> Result<f32> {
    let mut row = [0.0];
    dataset.read_features(vertex..vertex + 1, &mut row).map(|()| row[0])
}

#[test]
fn no_forged_row_is_fetched_whether_or_not_the_submitter_is_there() -> Result<()> {
    for (has_submitter, vertex) in [(true, 7), (true, HUB), (false, 7), (false, HUB)] {
        let site = Site::new(has_submitter)?;
        let true_feature = feature(&site.dataset, vertex)?;
        site.write(vertex, 99.0)?;
        assert_eq!(feature(&site.dataset, vertex)?, 99.0);
        let refusal = site.fill().unwrap_err();
        assert!(refusal.is::<Unavailable>() && refusal.to_string().contains("fingerprint says"), "{refusal}");
        site.write(vertex, true_feature)?;
        assert_eq!(feature(&site.fill()?, vertex)?, true_feature);
    }
    Ok(())
}

#[test]
fn a_forged_manifest_is_passed_over() -> Result<()> {
    let site = Site::new(true)?;
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(site.path("meta.json"))?)?;
    let meta = stratum_graph::Meta { train: 1, ..site.dataset.meta().clone() };
    let checksum = crc32fast::hash(&serde_json::to_vec(&(meta, &manifest["index_checksum"]))?);
    manifest["checksum"] = (u64::from(checksum) ^ manifest["row_salt"].as_u64().unwrap()).into();
    manifest["train"] = 1.into();
    fs::remove_file(site.path("meta.json"))?;
    fs::write(site.path("meta.json"), manifest.to_string())?;
    assert_eq!(Dataset::open(site.dataset.folder())?.meta().train, 1);
    assert_eq!(site.fill()?.meta(), site.dataset.meta());
    Ok(())
}

#[test]
fn a_folder_that_is_read_in_place_is_read_only_as_it_was_checked() -> Result<()> {
    let site = Site::new(true)?;
    let (cache, true_feature) = (site.cache(), feature(&site.dataset, 7)?);
    let open = |stamp: &str| {
        let dataset = Dataset::open(Path::new(site.sources().location))?;
        dataset.hold_to(stamp).map(|()| dataset)
    };
    let stamp = cache.check_in_place(site.sources())?;
    let node = open(&stamp)?;
    // The file system's clock is coarse.
    std::thread::sleep(std::time::Duration::from_millis(50));
    fs::hard_link(site.path("features.bin"), site.folder.path().join("backup"))?;
    assert_eq!(feature(&node, 7)?, true_feature);

    site.write(7, 99.0)?;
    assert!(feature(&node, 7).unwrap_err().is::<Corrupt>() && open(&stamp).is_err());
    assert!(cache.check_in_place(site.sources()).unwrap_err().is::<Unavailable>());
    site.write(7, true_feature)?;
    assert_eq!(feature(&open(&cache.check_in_place(site.sources())?)?, 7)?, true_feature);
    Ok(())
}
