//! Readers meet damaged files: they never panic, never allocate much, and never return wrong data.

use std::alloc::{GlobalAlloc, Layout, System};
use std::fs;
use std::io::{Cursor, Write};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::Result;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::{RngSeed, TestRunner};
use stratum_base::{BadInput, Corrupt, TileId};
use stratum_graph::testing::{self, InMemoryGraph};
use stratum_graph::{Dataset, Direction, Options, TileEdges, Vertex, import};
use zip::CompressionMethod;
use zip::write::SimpleFileOptions;

const MAX_ALLOCATION_BYTES: usize = 2 << 20;

static LARGEST_ALLOCATION: AtomicUsize = AtomicUsize::new(0);

struct Measuring;

// SAFETY: it only passes each call on to the system's allocator.
unsafe impl GlobalAlloc for Measuring {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        LARGEST_ALLOCATION.fetch_max(layout.size(), Ordering::Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Measuring = Measuring;

#[derive(Clone, Debug)]
enum Damage {
    Flip(Index, u8),
    Cut(Index),
    Overwrite(Index, Vec<u8>),
    Insert(Index, Vec<u8>),
}

impl Damage {
    fn any() -> impl Strategy<Value = Self> {
        let bytes = || {
            prop_oneof![
                prop::collection::vec(any::<u8>(), 1..9),
                "[0-9]{1,22}|[(),:' ]{1,4}".prop_map(String::into_bytes),
                (1..9usize, prop_oneof![Just(0), Just(0xff)]).prop_map(|(count, byte)| vec![byte; count]),
            ]
        };
        prop_oneof![
            (any::<Index>(), 0..8u8).prop_map(|(at, bit)| Self::Flip(at, bit)),
            any::<Index>().prop_map(Self::Cut),
            (any::<Index>(), bytes()).prop_map(|(at, bytes)| Self::Overwrite(at, bytes)),
            (any::<Index>(), bytes()).prop_map(|(at, bytes)| Self::Insert(at, bytes)),
        ]
    }

    fn done_to(&self, original: &[u8]) -> Vec<u8> {
        let (mut bytes, len) = (original.to_vec(), original.len());
        match self {
            Self::Flip(at, bit) => bytes[at.index(len)] ^= 1 << bit,
            Self::Cut(at) => bytes.truncate(at.index(len)),
            Self::Overwrite(at, new) => {
                bytes[at.index(len)..].iter_mut().zip(new).for_each(|(old, new)| *old = *new)
            }
            Self::Insert(at, new) => drop(bytes.splice(at.index(len)..at.index(len), new.iter().copied())),
        }
        bytes
    }
}

/// Runs `check` with one of the files in `folder` damaged, many times. PROPTEST_CASES asks for more.
fn fuzz(folder: &Path, check: impl Fn()) {
    let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
    files.sort();
    let config =
        ProptestConfig { rng_seed: RngSeed::Fixed(0), failure_persistence: None, ..Default::default() };
    let outcome =
        TestRunner::new(config).run(&(prop::sample::select(files), Damage::any()), |(file, damage)| {
            let original = fs::read(&file).unwrap();
            fs::write(&file, damage.done_to(&original)).unwrap();
            check();
            fs::write(&file, original).unwrap();
            prop_assert!(LARGEST_ALLOCATION.load(Ordering::Relaxed) <= MAX_ALLOCATION_BYTES);
            Ok(())
        });
    outcome.unwrap();
}

fn read_everything(folder: &Path) -> Result<impl PartialEq + use<>> {
    let dataset = Dataset::open(folder)?;
    let (meta, mut all_edges) = (dataset.meta().clone(), Vec::new());
    for tile in (0..meta.tiles()).map(TileId) {
        for direction in [Direction::In, Direction::Out] {
            let mut edges = TileEdges::default();
            dataset.read_edges(tile, direction, &mut edges)?;
            all_edges.push(edges);
        }
    }
    let (rows, count) = (0..meta.vertices as u32, meta.vertices as usize);
    let (mut vertices, mut x, mut y) =
        (vec![Vertex::default(); count], vec![0.0; count * meta.features], vec![0.0; count]);
    dataset.read_vertices(rows.clone(), &mut vertices)?;
    dataset.read_features(rows.clone(), &mut x)?;
    dataset.read_labels(rows, &mut y)?;
    Ok((meta, all_edges, vertices, x, y, dataset.hubs(0)?))
}

#[test]
fn a_damaged_dataset_is_read_rightly_or_not_at_all() {
    let folder = tempfile::tempdir().unwrap();
    testing::dataset(folder.path(), &InMemoryGraph::awkward(0).weighted(0).typed(3));
    let intact = read_everything(folder.path()).unwrap();
    fuzz(folder.path(), || match read_everything(folder.path()) {
        Ok(read) => assert!(read == intact),
        Err(error) => assert!(error.is::<Corrupt>() || error.is::<BadInput>(), "{error:#}"),
    });
}

#[test]
fn a_file_of_another_dataset_with_the_same_shape_does_not_pass() {
    let [ours, theirs] = [1.0, 2.0].map(|first_feature| {
        let (folder, mut graph) = (tempfile::tempdir().unwrap(), InMemoryGraph::awkward(0));
        graph.x[0] = first_feature;
        testing::dataset(folder.path(), &graph);
        folder
    });
    fs::copy(theirs.path().join("features.bin"), ours.path().join("features.bin")).unwrap();
    assert!(read_everything(ours.path()).is_err_and(|error| error.is::<Corrupt>()));
}

/// A source so small that most of its bytes are headers.
fn tiny_source() -> [(String, Vec<u8>); 5] {
    let npy = |name: &str, descr: &str, fortran_order: &str, shape: &str, data: &[u8]| {
        let header =
            format!("{{'descr': '{descr}', 'fortran_order': {fortran_order}, 'shape': {shape}, }}\n");
        let length = (header.len() as u32).to_le_bytes();
        (format!("{name}.npy"), [b"\x93NUMPY\x02\x00", &length[..], header.as_bytes(), data].concat())
    };
    [
        npy("edge_index", "<i8", "True", "(2, 3)", bytemuck::cast_slice(&[0i64, 1, 1, 2, 2, 2])),
        npy("edge_type", "<i4", "False", "(3,)", bytemuck::cast_slice(&[0i32, 1, 0])),
        npy("x", "<f4", "False", "(3, 2)", bytemuck::cast_slice(&[0.5f32; 6])),
        npy("y", "<i8", "False", "(3, 1)", bytemuck::cast_slice(&[0i64, 1, -1])),
        npy("train_mask", "|b1", "False", "(3,)", &[1, 1, 0]),
    ]
}

/// Fuzzes the import of `source`, which is `folder` or a file in it.
fn fuzz_import(folder: &Path, source: &Path) {
    let output = tempfile::tempdir().unwrap();
    let (dataset, options) =
        (output.path().join("dataset"), Options { threads: Some(1), ..Options::default() });
    import(source, &dataset, &options).unwrap();
    fs::remove_dir_all(&dataset).unwrap();
    fuzz(folder, || {
        match import(source, &dataset, &options) {
            Ok(_) => read_everything(&dataset).map(|_| fs::remove_dir_all(&dataset).unwrap()).unwrap(),
            Err(error) => assert!(error.is::<BadInput>(), "{error:#}"),
        }
        assert_eq!(fs::read_dir(output.path()).unwrap().count(), 0, "something was left behind");
    });
}

#[test]
fn damaged_npy_files_are_bad_input() {
    let folder = tempfile::tempdir().unwrap();
    for (name, bytes) in tiny_source() {
        fs::write(folder.path().join(name), bytes).unwrap();
    }
    fuzz_import(folder.path(), folder.path());
}

#[test]
fn a_damaged_npz_file_is_bad_input() {
    let mut archive = zip::ZipWriter::new(Cursor::new(Vec::new()));
    let methods = [CompressionMethod::Stored, CompressionMethod::Deflated].into_iter().cycle();
    for ((name, bytes), method) in tiny_source().into_iter().zip(methods) {
        archive
            .start_file(name, SimpleFileOptions::default().compression_method(method).large_file(true))
            .unwrap();
        archive.write_all(&bytes).unwrap();
    }
    let folder = tempfile::tempdir().unwrap();
    let source = folder.path().join("graph.npz");
    fs::write(&source, archive.finish().unwrap().into_inner()).unwrap();
    fuzz_import(folder.path(), &source);
}
