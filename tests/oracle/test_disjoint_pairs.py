"""`to_pyg()` leaves out the edges that `disjoint_train_ratio` did, and never guesses where."""

import shutil

import numpy as np
import pytest
import torch
from torch_geometric.nn import GCN

import graphs
import stratum
from test_supply import bucket  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


@pytest.mark.parametrize(
    ("ratio", "undirected", "is_own"), [(0.3, False, True), (0.3, True, False), (1.0, True, True)]
)
def test_to_pyg_gives_the_embeddings_that_predict_does(tmp_path, ratio, undirected, is_own):
    graph = graphs.linked(types=0, kinds=1)
    graph["edge_weight"] = np.linspace(1, 2, graph.pop("edge_type").size, dtype="f4")
    # PyG keeps any one of a vertex's loops, so they weigh the same.
    graph["edge_weight"][np.equal(*graph["edge_index"])] = 1
    options = {"disjoint_train_ratio": ratio, "undirected": undirected}
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph, **options)
    model = GCN(graph["x"].shape[1], 8, 2) if is_own else stratum.GCN(2, 8)
    training = stratum.Training(epochs=2)
    run = stratum.Job(dataset, tmp_path / "run", model, training=training).train(progress=False)
    x, edges, weights = (torch.tensor(graph[it]) for it in ("x", "edge_index", "edge_weight"))
    module = run.to_pyg()
    np.testing.assert_allclose(module(x, edges, weights).detach(), run.predict().values, atol=1e-5)

    fewer = {"x": x, "edge_index": edges[:, :1000], "edge_weight": weights[:1000]}
    other = stratum.Dataset.from_arrays(tmp_path / "other", **fewer, undirected=undirected)
    found = run.to_pyg(hide_pairs=False)(**fewer).detach()
    np.testing.assert_allclose(found, run.predict(new_graph=other).values, atol=1e-5)


@pytest.mark.parametrize("undirected", [False, True])
def test_no_other_graph_is_taken_for_the_runs_or_told_from_it_by_a_count(tmp_path, undirected):
    graph = graphs.linked(types=0, kinds=1)
    del graph["edge_type"]
    count, rest = len(graph["x"]), graph["edge_index"]
    graph["x"] = np.vstack([graph["x"], graph["x"][:3]])
    graph["edge_index"] = np.c_[rest, [count, count + 1]]
    options = {"disjoint_train_ratio": 0.3, "undirected": undirected}
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph, **options)
    training = stratum.Training(epochs=2)
    run = stratum.Job(dataset, tmp_path / "run", stratum.GCN(2, 8), training=training).train()
    x, wanted = torch.tensor(graph["x"]), run.predict().values[:count]
    unsaid, hiding = run.to_pyg(), run.to_pyg(hide_pairs=True)
    shuffled = np.random.default_rng(0).permutation(graph["edge_index"], axis=1)
    np.testing.assert_allclose(
        unsaid(x, torch.tensor(shuffled)).detach()[:count], wanted, atol=1e-5
    )
    removed, moved = rest, np.c_[rest, [count, count + 2]]
    for edges in map(torch.tensor, (removed, moved, np.c_[moved, [count, count + 1]])):
        with pytest.raises(stratum.BadInputError, match="hide_pairs=True"):
            unsaid(x, edges)
        np.testing.assert_allclose(hiding(x, edges).detach()[:count], wanted, atol=1e-5)
    apart = torch.tensor([[count], [count + 2]])
    assert torch.equal(unsaid(x, apart), run.to_pyg(hide_pairs=False)(x, apart))


def test_the_pairs_come_checked_and_from_a_bucket_too(lab, bucket, monkeypatch):  # noqa: F811
    for name, value in lab.environment.items():
        monkeypatch.setenv(name, value)
    graph = graphs.linked(types=0, kinds=1)
    dataset = stratum.Dataset.from_arrays(lab.fresh("data"), **graph, disjoint_train_ratio=0.5)
    shutil.copytree(dataset, bucket / "d")
    model, training = stratum.GCN(2, 8), stratum.Training(epochs=1)
    run = stratum.Job("s3://graphs/d", lab.fresh("run"), model, training=training).train()
    found = run.to_pyg()(torch.tensor(graph["x"]), torch.tensor(graph["edge_index"]))
    np.testing.assert_allclose(found.detach(), run.predict().values, atol=1e-5)

    with (dataset.path / "pairs.bin").open("r+b") as pairs:
        pairs.write(bytes(64))
    with pytest.warns(stratum.StratumWarning, match="cannot leave out"):
        stratum.Job(dataset, run.path, model).open().to_pyg()


@pytest.mark.parametrize(("undirected", "is_own"), [(False, True), (True, False)])
def test_without_its_dataset_a_module_can_only_keep_all_edges(tmp_path, undirected, is_own):
    graph = graphs.linked(types=0, kinds=1)
    options = {"disjoint_train_ratio": 0.3, "undirected": undirected}
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph, **options)
    model = GCN(graph["x"].shape[1], 8, 2) if is_own else stratum.GCN(2, 8)
    training = stratum.Training(epochs=1)
    run = stratum.Job(dataset, tmp_path / "run", model, training=training).train(progress=False)
    x, edges = torch.tensor(graph["x"]), torch.tensor(graph["edge_index"])
    knowing = run.to_pyg(hide_pairs=False)
    shutil.rmtree(dataset)
    for hide_pairs, given in [(None, edges), (None, edges[:, 1:]), (True, edges)]:
        with pytest.raises(stratum.BadInputError, match="only the run's dataset tells"):
            run.to_pyg(hide_pairs=hide_pairs)(x, given)
    module = run.to_pyg(hide_pairs=False)
    for other in [(x, edges[:, :1000]), (torch.cat([x, x]), torch.cat([edges, edges[:, :9]], 1))]:
        assert torch.equal(module(*other), knowing(*other))
