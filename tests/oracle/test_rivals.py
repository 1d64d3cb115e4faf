"""The areas of links are those against all absent pairs, and known reverses are no rivals."""

import json
from pathlib import Path

import numpy as np
import pytest
import torch
from sklearn.metrics import average_precision_score, roc_auc_score
from torch_geometric.data import HeteroData
from torch_geometric.transforms import ToUndirected

import stratum

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


@pytest.fixture(autouse=True)
def in_the_lab(lab, monkeypatch) -> None:
    monkeypatch.chdir(lab.folder)
    monkeypatch.setenv("STRATUM_BIN", str(lab.binary))


class Features(torch.nn.Module):
    """Its embeddings are the features."""

    def __init__(self):
        super().__init__()
        self.factor = torch.nn.Parameter(torch.tensor(1.0))

    def forward(self, x, edge_index):
        return self.factor * x


def scores(dataset: stratum.Dataset, run: str, nodes: int = 1, **options) -> dict[str, float]:
    places = {"cluster": {"nodes": nodes}, "pin": {"partitions": nodes, "stages": 1}}
    training, still = stratum.Training(epochs=1, **options), stratum.SGD(lr=0)
    job = stratum.Job(dataset, run, Features(), optimizer=still, training=training, **places)
    last = job.train(progress=False).history[-1]
    plan = json.loads(Path(run, "plan.json").read_text())
    assert last.bytes_between_nodes <= plan["bytes_between_nodes"]
    return last.test_scores


def communities() -> tuple[np.ndarray, np.ndarray]:
    """Eight groups of shuffled vertices, some much denser than others. `x` is the degree."""
    random = np.random.default_rng(0)
    parts = [256 * n + random.integers(256, size=(2, int(600 * 1.5**n))) for n in range(8)]
    pairs = np.unique(random.permutation(2048)[np.hstack(parts)], axis=1)
    return np.bincount(pairs.ravel(), minlength=2048)[:, None] / 64, pairs


def dense_heads() -> tuple[np.ndarray, np.ndarray]:
    """Half of all pairs are true, and some heads lack none."""
    x = np.arange(256)[:, None] / 256
    return x, np.argwhere(np.random.default_rng(0).random((256, 256)) < 1.2 * x - 0.1).T


@pytest.mark.parametrize("graph", [communities, dense_heads])
def test_areas_depend_on_no_order_plan_or_sample_for_ranks(graph):
    x, pairs = graph()
    is_test = np.random.default_rng(1).random(pairs.shape[1]) < 0.2
    train, test = pairs[:, ~is_test], pairs[:, is_test]
    arrays = {"x": x, "edge_index": train, "train_edge_index": train, "test_edge_index": test}
    ordered = scores(stratum.Dataset.from_arrays("ordered", **arrays), "a", 3, eval_negatives=1)
    kept = scores(stratum.Dataset.from_arrays("kept", keep_order=True, **arrays), "b")

    every, is_absent = x @ x.T, np.ones((len(x), len(x)), bool)
    is_absent[tuple(pairs)] = False
    true, (false, counts) = every[tuple(test)], np.unique(every[is_absent], return_counts=True)
    labels = np.arange(len(true) + len(false)) < len(true)
    weights = np.r_[np.ones(len(true)), counts * len(true) / counts.sum()]
    for name, area in [("roc_auc", roc_auc_score), ("average_precision", average_precision_score)]:
        right = area(labels, np.r_[true, false], sample_weight=weights)
        assert ordered[name] == kept[name] == pytest.approx(right, abs=0.015)


def test_each_type_gets_rivals_of_its_own_kinds_wherever_their_heads_lie():
    """All scores of a type tie, so its average precision is the share of true pairs."""
    kinds, hub = np.arange(900) % 3, np.zeros(200, int)
    test = np.hstack([[hub, 1 + 3 * np.arange(200)], [[2], [5]]])
    pairs = {"train_edge_index": [[3, 8], [4, 11]], "train_edge_type": [0, 1]}
    pairs |= {"test_edge_index": test, "test_edge_type": np.r_[hub, 1]}
    graph = {"x": 1.0 + kinds[:, None] ** 2, "node_type": kinds, "edge_index": [[6], [7]]}
    found = scores(stratum.Dataset.from_arrays("data", **graph, **pairs), "run", 4)
    assert (found["roc_auc"], found["average_precision"]) == (0.5, 0.5)


def test_known_reverses_are_left_out_beside_rev_types():
    """Two cliques of genes, each pair listed once. Only a gene's own clique outranks an answer."""
    side, graph = torch.arange(40) % 2, HeteroData()
    pairs = (side[:, None] == side).triu().nonzero().T
    is_test = torch.arange(pairs.shape[1]) % 7 == 1
    graph["gene"].x, graph["drug"].x = torch.eye(2)[side], torch.ones(3, 1)
    graph["drug", "targets", "gene"].edge_index = torch.tensor([[0, 1, 2], [0, 1, 2]])
    graph["gene", "binds", "gene"].edge_index = pairs[:, ~is_test]
    graph = ToUndirected()(graph)
    graph["binds"].train_edge_index = pairs[:, ~is_test]
    graph["binds"].test_edge_index = pairs[:, is_test]
    found = scores(stratum.Dataset.from_pyg(graph, "data"), "run")
    assert (found["mrr"], found["roc_auc"]) == (1, 1)


def test_import_names_a_type_of_which_no_pair_is_learned():
    pairs = np.array([np.arange(50), np.arange(50) + 50])
    graph = {"num_nodes": 100, "edge_index": pairs, "disjoint_train_ratio": 0.3}
    graph |= {"train_edge_index": pairs, "val_edge_index": [pairs[0], pairs[1, ::-1]]}
    with pytest.warns(stratum.StratumWarning, match=r"type \d+, of which .* no pair to learn"):
        stratum.Dataset.from_arrays(
            "data", train_edge_type=pairs[0], val_edge_type=pairs[0], **graph
        )


def test_a_run_that_names_its_loss_resumes_with_an_area_for_its_metric():
    x, pairs = dense_heads()
    graph = {"x": x, "edge_index": pairs[:, :9], "train_edge_index": pairs[:, 9:99]}
    dataset = stratum.Dataset.from_arrays("data", test_edge_index=pairs[:, 99:199], **graph)

    def train(**options) -> stratum.Run:
        return stratum.Job(dataset, "run", Features(), training=stratum.Training(**options)).train()

    train(epochs=1)
    with pytest.raises(stratum.BadInputError, match="it follows `metric`"):
        train(epochs=2, metric="roc_auc")
    history = train(epochs=2, metric="roc_auc", loss="cross_entropy").history
    assert [it.metric for it in history] == ["mrr", "roc_auc"]


def test_a_kinds_masked_features_are_refused():
    graph = HeteroData()
    graph["gene"].x = np.ma.masked_equal([[1.0], [-999.0]], -999)
    graph["gene", "binds", "gene"].edge_index = torch.tensor([[0], [1]])
    with pytest.raises(stratum.BadInputError, match="masked entries"):
        stratum.Dataset.from_pyg(graph, "data")
