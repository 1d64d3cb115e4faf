//! Reads the last tile of a sparse dataset in which every byte offset and edge count exceeds 32 bits.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytemuck::{bytes_of, cast_slice};
use stratum_base::TileId;

use crate::adjacency::{INDEX_FILE, IndexEntry, block_offset};
use crate::meta::{MANIFEST_FILE, Manifest};
use crate::partial::{Part, PartialCopy};
use crate::table::{Table, checksum};
use crate::{Dataset, Direction, Labels, Meta, TileEdges};

const EDGES_PER_TILE: u64 = 8000;
const FEATURES: [f32; 3] = [1.0, 2.0, 3.0];

/// Halvard's graph, with one more vertex that has a tile to itself.
fn meta() -> Meta {
    Meta {
        vertices: 400_000_001,
        edges: 400_000_000 / 256 * EDGES_PER_TILE + 1,
        features: FEATURES.len(),
        labels: Labels::Regression(3),
        tile_rows: 256,
        symmetric: true,
        weighted: false,
        edge_types: 0,
        train: 1,
        val: 0,
        test: 0,
        has_missing_labels: false,
        has_kinds: false,
        feature_window: None,
        has_unequal_loops: false,
        uneven: Default::default(),
        preparation: Default::default(),
        pairs: None,
        summary: None,
        edge_features: 0,
        fingerprint: "sparse".into(),
    }
}

fn write_last_tile(folder: &Path, meta: &Meta, edges: &TileEdges) {
    let (tile, vertex) = (meta.tiles() - 1, meta.vertices as u32 - 1);
    let sparse_file = |name: &str, bytes: u64| {
        let file = File::create(folder.join(name)).unwrap();
        file.set_len(bytes).unwrap();
        file
    };
    for table in Table::ALL {
        let file = sparse_file(table.file_name(), table.file_bytes(meta));
        let row = if table == Table::Vertices { vec![0; 20] } else { bytes_of(&FEATURES).to_vec() };
        let [data, sum] = table.spans(meta, &(vertex..vertex + 1));
        assert!(data.start > 1 << 32);
        file.write_all_at(&row, data.start).unwrap();
        file.write_all_at(bytes_of(&checksum(vertex, &[&row])), sum.start).unwrap();
    }
    let file = sparse_file(Direction::In.file_name(), block_offset(meta, meta.tiles(), meta.edges));
    file.write_all_at(&edges.parts().concat(), block_offset(meta, tile, meta.edges - 1)).unwrap();

    let checksum = checksum(tile, &edges.parts());
    let entry =
        |tiles: u32| IndexEntry { edges_so_far: meta.edges.min(u64::from(tiles) * EDGES_PER_TILE), checksum };
    let index: Vec<_> = (1..=meta.tiles()).map(entry).collect();
    fs::write(folder.join(INDEX_FILE), cast_slice(&index)).unwrap();
    let manifest = Manifest::new(meta.clone(), crc32fast::hash(cast_slice(&index)), 0);
    fs::write(folder.join(MANIFEST_FILE), serde_json::to_vec(&manifest).unwrap()).unwrap();
}

#[test]
fn the_last_tile_of_twelve_billion_edges_is_copied_and_read() {
    let (folder, meta) = (tempfile::tempdir().unwrap(), meta());
    let (tile, vertex) = (TileId(meta.tiles() - 1), meta.vertices as u32 - 1);
    let written = TileEdges { offsets: vec![0, 1], neighbours: vec![vertex], ..TileEdges::default() };
    write_last_tile(folder.path(), &meta, &written);

    let whole = Dataset::open(folder.path()).unwrap();
    let copy = PartialCopy::start(&folder.path().join("copy"), &meta.fingerprint, b"secret", &whole).unwrap();
    copy.fetch(&Part::tile(&meta, tile).collect::<Vec<_>>(), &whole).unwrap();

    let (mut edges, mut features) = (TileEdges::default(), [0.0; 3]);
    copy.dataset().read_edges(tile, Direction::Out, &mut edges).unwrap();
    copy.dataset().read_features(vertex..vertex + 1, &mut features).unwrap();
    assert_eq!((edges, features), (written, FEATURES));
    assert!(copy.dataset().read_features(0..1, &mut features).is_err());
}
