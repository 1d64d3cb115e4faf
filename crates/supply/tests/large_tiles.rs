//! A hub's tile is far larger than anything that a cache holds in memory.

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use anyhow::{Result, ensure};
use stratum_base::{Partition, TileId};
use stratum_graph::testing::{self, InMemoryGraph};
use stratum_graph::{Dataset, Direction, Labels, TileEdges};
use stratum_supply::{Network, Request, Shares, Source, Sources, TileCache, check_genuine};

static LARGEST_ALLOCATION: AtomicUsize = AtomicUsize::new(0);

struct Watching;

// SAFETY: it only passes calls on.
unsafe impl GlobalAlloc for Watching {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION.fetch_max(layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Watching = Watching;

/// A submitter, and the machine that seeds every tile.
struct Site {
    dataset: Dataset,
    source: Source,
    seeder: TileCache,
    has_submitter: AtomicBool,
    /// Whether the next large answer arrives damaged.
    damages: AtomicBool,
}

impl Site {
    fn sources(&self) -> Sources<'_> {
        Sources {
            location: "/not/on/this/machine",
            fingerprint: &self.dataset.meta().fingerprint,
            network: self,
        }
    }
}

impl Network for Site {
    fn ask(&self, machine: Option<&str>, request: &Request) -> Result<Vec<u8>> {
        ensure!(machine.is_some() || self.has_submitter.load(Relaxed), "it is gone");
        let mut bytes = match machine {
            None => self.source.answer(request)?,
            Some(_) => self.seeder.answer(self.sources(), request)?,
        };
        if bytes.len() > 4 << 20 && self.damages.swap(false, Relaxed) {
            bytes[1000] ^= 1;
        }
        Ok(bytes)
    }

    fn others(&self) -> Vec<String> {
        Vec::new()
    }
}

#[test]
fn a_large_tile_is_fetched_served_and_repaired_in_pieces() -> Result<()> {
    let (folder, vertices) = (tempfile::tempdir()?, 90_000);
    // Two such tiles lie side by side.
    let edges = (0..vertices).flat_map(|from| [(from, 0), (from, 256)]).collect();
    let graph =
        InMemoryGraph::with_edges(vertices, edges, 2, Labels::Classes(3), 0).with_edge_features(60, 0);
    let dataset =
        testing::dataset(&folder.path().join("source"), &InMemoryGraph { keep_order: true, ..graph });
    let shares = Shares {
        owners: vec![Partition(0); dataset.meta().tiles() as usize],
        holders: vec![vec!["seeder".into()]],
        hub_degree: 1000,
        hubs: 2,
        listed: Vec::new(),
    };
    let [seeder, other] =
        ["seeder", "other"].map(|name| TileCache::new(name, folder.path().join(name), [7; 32]));
    let location = dataset.folder().to_str().unwrap();
    let site = Site {
        source: Source::open(location, Some(check_genuine(location, &|| Ok(()))?)),
        dataset,
        seeder,
        has_submitter: true.into(),
        damages: true.into(),
    };
    let fill = |cache: &TileCache| -> Result<()> {
        LARGEST_ALLOCATION.store(0, Relaxed);
        let copy = Dataset::open(cache.fill(site.sources(), &shares, Partition(0))?)?;
        assert!(LARGEST_ALLOCATION.load(Relaxed) <= 16 << 20);
        let [mut ours, mut theirs] = <[TileEdges; 2]>::default();
        for tile in [0, 1].map(TileId) {
            copy.read_edges(tile, Direction::In, &mut ours)?;
            site.dataset.read_edges(tile, Direction::In, &mut theirs)?;
            assert!(ours == theirs && ours.attrs.len() > 5_000_000);
        }
        Ok(())
    };
    let spoil = |name: &str| {
        let file = fs::File::options().write(true).open(folder.path().join(name).join("edges_in.bin"))?;
        file.write_all_at(b"rot", 30_000_000)
    };
    fill(&other)?;
    fill(&site.seeder)?;

    site.has_submitter.store(false, Relaxed);
    spoil("other")?;
    fill(&other)?;
    ["other", "seeder"].into_iter().try_for_each(spoil)?;
    assert!(fill(&other).is_err());
    site.has_submitter.store(true, Relaxed);
    fill(&other)
}
