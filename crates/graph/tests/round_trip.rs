//! What is imported is what is read back.

use std::collections::HashSet;

use stratum_base::TileId;
use stratum_graph::testing::{self, InMemoryGraph};
use stratum_graph::{Dataset, Direction, Labels, Options, Recipe, TileEdges, Vertex, generate};

fn vertices(dataset: &Dataset) -> Vec<Vertex> {
    let mut vertices = vec![Vertex::default(); dataset.meta().vertices as usize];
    dataset.read_vertices(0..vertices.len() as u32, &mut vertices).unwrap();
    vertices
}

/// Each edge's row, neighbour, type and weight, as stored.
fn stored_edges(dataset: &Dataset, direction: Direction) -> Vec<(u32, u32, u16, u32)> {
    let (mut all, mut edges) = (Vec::new(), TileEdges::default());
    for tile in (0..dataset.meta().tiles()).map(TileId) {
        dataset.read_edges(tile, direction, &mut edges).unwrap();
        assert_eq!(dataset.tile_edge_count(tile, direction), edges.neighbours.len() as u64);
        for (row, id) in dataset.meta().tile_range(tile).enumerate() {
            all.extend(edges.span(row).map(|at| {
                let (kind, weight) =
                    (edges.types.get(at).unwrap_or(&0), edges.weights.get(at).unwrap_or(&0.0));
                (id, edges.neighbours[at], *kind, weight.to_bits())
            }));
        }
    }
    all
}

fn assert_holds(dataset: &Dataset, graph: &InMemoryGraph) {
    let vertices = vertices(dataset);
    assert_eq!(
        vertices.iter().map(|vertex| vertex.original_id).collect::<HashSet<_>>().len(),
        vertices.len()
    );
    let new_id = |id: u32| vertices.iter().position(|vertex| vertex.original_id == id).unwrap() as u32;
    for direction in [Direction::In, Direction::Out] {
        let as_stored = |(at, &(from, to)): (usize, &(u32, u32))| {
            let (row, neighbour) = if direction == Direction::In { (to, from) } else { (from, to) };
            let (kind, weight) =
                (graph.edge_types.get(at).unwrap_or(&0), graph.edge_weights.get(at).unwrap_or(&0.0));
            (new_id(row), new_id(neighbour), *kind, weight.to_bits())
        };
        let mut expected: Vec<_> = graph.edges.iter().enumerate().map(as_stored).collect();
        // Of loops that differ in weight, the last of each type come later, and the very last at the end.
        let loops = Vec::from_iter(expected.iter().copied().filter(|edge| edge.0 == edge.1));
        expected.sort_by_cached_key(|&edge| {
            let own = || loops.iter().filter(|it| (it.0, it.1) == (edge.0, edge.1));
            let lasts = [own().next_back(), own().rfind(|it| it.2 == edge.2)];
            let differ = own().any(|it| it.3 != edge.3);
            (edge.0, edge.1, lasts.map(|last| differ && last == Some(&edge)), edge)
        });
        assert_eq!(stored_edges(dataset, direction), expected);
    }

    let (mut features, mut labels) = (vec![0.0; graph.features], vec![0.0; graph.labels.width()]);
    for (row, vertex) in (0..).zip(&vertices) {
        let (id, at) = (vertex.original_id, vertex.original_id as usize);
        let count =
            |matches: &dyn Fn(u32, u32) -> bool| graph.edges.iter().filter(|&&(a, b)| matches(a, b)).count();
        assert_eq!(vertex.in_degree as usize, count(&|_, to| to == id));
        assert_eq!(vertex.out_degree as usize, count(&|from, _| from == id));
        assert_eq!(vertex.self_loops as usize, count(&|from, to| from == id && to == id));
        assert_eq!(vertex.split, (0..3).map(|bit| u8::from(graph.masks[bit][at]) << bit).sum::<u8>());
        dataset.read_features(row..row + 1, &mut features).unwrap();
        assert_eq!(features, graph.x[at * features.len()..][..features.len()]);
        dataset.read_labels(row..row + 1, &mut labels).unwrap();
        assert_eq!(labels, graph.y[at * labels.len()..][..labels.len()]);
    }
    for threshold in [0, 5, 100, u64::MAX] {
        let degrees = (0..).zip(vertices.iter().map(Vertex::degree));
        let hubs: Vec<_> = degrees.filter(|&(_, degree)| degree > threshold).collect();
        assert_eq!(dataset.hubs(threshold).unwrap(), hubs);
    }
}

#[test]
fn awkward_graphs_come_back_as_they_went_in() {
    let folder = tempfile::tempdir().unwrap();
    let plain = InMemoryGraph::awkward;
    for graph in [plain(0), plain(1).weighted(1), plain(2).typed(3), plain(3).weighted(3).typed(700)] {
        let dataset = testing::dataset(folder.path(), &graph);
        assert!(!dataset.meta().symmetric);
        assert_holds(&dataset, &graph);
    }
}

#[test]
fn the_smallest_graphs_work_with_every_kind_of_label() {
    let folder = tempfile::tempdir().unwrap();
    for labels in [Labels::Classes(3), Labels::MultiLabel(4), Labels::Regression(2)] {
        for (count, edges) in [(1, vec![]), (1, vec![(0, 0)]), (2, vec![(0, 1)]), (40, vec![])] {
            let graph = InMemoryGraph::with_edges(count, edges, 1, labels, 0);
            let dataset = testing::dataset(folder.path(), &graph);
            assert_eq!(dataset.meta().labels, labels);
            assert_holds(&dataset, &graph);
        }
    }
}

#[test]
fn symmetry_counts_repeats_weights_and_types() {
    let folder = tempfile::tempdir().unwrap();
    let graph = |edges: &[(u32, u32)]| InMemoryGraph::with_edges(3, edges.to_vec(), 1, Labels::Classes(2), 0);
    let pair = graph(&[(0, 1), (1, 0), (2, 2)]);
    for (graph, symmetric) in [
        (pair.clone(), true),
        (pair.clone().typed(1), true),
        (pair.clone().typed(2), false),
        (pair.weighted(0), false),
        (graph(&[(0, 1), (1, 0), (0, 1)]), false),
        (graph(&[(0, 1), (1, 2), (2, 0)]), false),
    ] {
        let dataset = testing::dataset(folder.path(), &graph);
        assert_eq!(dataset.meta().symmetric, symmetric, "{graph:?}");
        assert_holds(&dataset, &graph);
    }
}

#[test]
fn communities_are_found_whatever_the_threads_and_memory() {
    let folder = tempfile::tempdir().unwrap();
    let recipe =
        Recipe { vertices: 30_000, edges: 700_000, features: 3, classes: 500, mixing: 0.2, hubs: 2, seed: 1 };
    let fingerprints =
        [(1, 1_000_000), (3, 400_000_000), (16, 4_000_000_000)].map(|(threads, memory_bytes)| {
            let options = Options { threads: Some(threads), memory_bytes, ..Options::default() };
            generate(&recipe, folder.path(), &options).unwrap().fingerprint
        });
    assert!(fingerprints.iter().all(|fingerprint| *fingerprint == fingerprints[0]), "{fingerprints:?}");

    // There are more classes than communities, so a class names its community.
    let mut classes = vec![0.0; recipe.vertices as usize];
    Dataset::open(folder.path()).unwrap().read_labels(0..classes.len() as u32, &mut classes).unwrap();
    let changes = classes.windows(2).filter(|pair| pair[0] != pair[1]).count();
    assert!(changes < classes.len() / 20, "the community changes {changes} times along the order");
}
