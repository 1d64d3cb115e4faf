//! Whatever import writes gives its fingerprint again.

use anyhow::Result;
use stratum_graph::Labels;
use stratum_graph::testing::InMemoryGraph;

#[test]
fn every_kind_of_dataset_is_what_its_fingerprint_says() -> Result<()> {
    let star = Vec::from_iter((0..300_000).flat_map(|at| [(0, 1 + at % 999), (1 + at % 999, 0)]));
    for graph in [
        InMemoryGraph::awkward(1),
        InMemoryGraph::awkward(2).weighted(2).typed(3).with_edge_features(2, 2),
        InMemoryGraph::awkward(3).linked(2, 3, 3),
        InMemoryGraph::with_edges(1, Vec::new(), 1, Labels::Regression(2), 4),
        // A hub's block and the features are each longer than one read.
        InMemoryGraph::with_edges(1000, star, 700, Labels::MultiLabel(3), 5),
        // Stretches of rows lie across the ends of several batches.
        InMemoryGraph::with_edges(9000, Vec::new(), 777, Labels::Classes(2), 6),
    ] {
        let dataset = graph.import(tempfile::tempdir()?.path())?;
        dataset.check_fingerprint(&dataset, "here", &|| Ok(()))?;
        [1, 2, 9]
            .into_iter()
            .try_for_each(|threads| dataset.check_own_fingerprint(threads, &|| Ok(())).map(drop))?;
    }
    Ok(())
}
