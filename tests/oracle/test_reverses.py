"""`undirected` adds only the reverses that a two-way graph lacks, and so does `to_pyg()`."""

from functools import partial

import numpy as np
import pytest
import torch
from torch_geometric.nn import GINEConv
from torch_geometric.utils import to_undirected

import stratum
from stratum.tracing.prepared import USUAL_ROLES, OwnGraph, Preparation

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

X = np.random.default_rng(0).normal(size=(300, 4)).astype("f4")
LABELS = {"y": np.arange(300) % 3, "train_mask": np.ones(300, bool)}


def edges(kept, seed=0, count=900):
    """Edges with repeats and loops, of which the share `kept` have their reverse."""
    random = np.random.default_rng(seed)
    rows = random.integers(300, size=(count, 2))
    rows = np.vstack([rows, rows[:50], np.full((2, 2), 7)])
    rows = random.permutation(np.vstack([rows, rows[random.random(len(rows)) < kept, ::-1]]))
    label = rows.sum(1)
    return {
        "edge_index": rows.T.copy(),
        "edge_type": label % 3,
        "edge_weight": (1 + label % 5).astype("f4"),
        "edge_attr": np.stack([label % 7, label % 2], 1).astype("f4"),
    }


def imported(folder, graph, **options):
    return stratum.Dataset.from_arrays(folder, x=X, **graph, **LABELS, **options)


def test_a_graph_with_most_reverses_becomes_what_pyg_makes_of_it(tmp_path):
    given = np.unique(edges(0.9)["edge_index"], axis=1)
    with pytest.warns(stratum.StratumWarning, match="adds only the"):
        ours = imported(tmp_path / "ours", {"edge_index": given}, undirected=True)
    theirs = imported(tmp_path / "theirs", {"edge_index": to_undirected(torch.tensor(given))})
    assert ours.fingerprint == theirs.fingerprint


@pytest.mark.parametrize("kept", [0, 0.2, 0.3, 0.4, 0.9, 1])
def test_import_and_a_trained_module_add_the_same_reverses(tmp_path, kept):
    graph = edges(kept)
    tensors = {name: torch.tensor(it) for name, it in graph.items()}
    made = tensors | Preparation(4, undirected=True).apply(tensors, USUAL_ROLES)
    expected = imported(tmp_path / "expected", made)
    assert (expected.num_edges > 2000) == (kept < 1 / 3 and kept > 0)
    for memory in ("2GB", "1600B"):
        found = imported(tmp_path / memory, graph, undirected=True, memory=memory)
        assert found.fingerprint == expected.fingerprint


def test_reverses_that_disagree_are_refused(tmp_path):
    graph = edges(1)
    graph["edge_weight"][0] = 9
    with pytest.raises(stratum.BadInputError, match="differ from theirs in weight"):
        imported(tmp_path / "data", graph, undirected=True)


def test_a_run_whose_edges_were_all_doubled_has_them_doubled_once_that_is_said():
    given = {"edge_index": torch.tensor([[0, 1, 1], [1, 0, 2]])}
    preparation = partial(Preparation, 4, undirected=True, own=OwnGraph(edges=6))
    with pytest.raises(stratum.BadInputError, match='reverses="all"'):
        preparation().apply(given, USUAL_ROLES)
    assert preparation(reverses="all").apply(given, USUAL_ROLES)["edge_index"].shape == (2, 6)


@pytest.mark.parametrize("name", ["edge_type", "edge_weight"])
def test_a_knock_out_gets_the_reverses_that_the_whole_graph_does(tmp_path, name):
    """The directions differ by what the module is not given. The last two vertices are apart."""
    ring = np.stack([np.arange(len(X) - 2), np.roll(np.arange(len(X) - 2), 1)])
    ends = np.hstack([ring, ring[::-1], ring[:, ::3] * [[1], [0]], [[len(X) - 2], [len(X) - 1]]])
    graph = {"edge_index": ends, name: 1 + (ends[0] < ends[1])}
    dataset, training = imported(tmp_path / "d", graph, undirected=True), stratum.Training(epochs=1)
    run = stratum.Job(dataset, tmp_path / "run", stratum.SAGE(2, 8), training=training).train()
    for given in map(torch.tensor, (ends, ends[:, :-1])):
        with pytest.raises(stratum.BadInputError, match="cannot tell"):
            run.to_pyg()(torch.tensor(X), given)
        found = run.to_pyg(reverses="all")(torch.tensor(X), given).detach()
        np.testing.assert_allclose(found[:-2], run.predict().values[:-2], atol=1e-5)


@pytest.mark.parametrize("kept", [0, 0.9, 1])
def test_to_pyg_predicts_as_the_run_does_whichever_way_a_graph_is_listed(tmp_path, kept):
    class Net(GINEConv):
        def forward(self, x, edge_index, edge_attr):
            return super().forward(x, edge_index, edge_attr)

    dataset = imported(tmp_path / "data", edges(kept), undirected=True)
    model, training = Net(torch.nn.Linear(4, 3), edge_dim=2), stratum.Training(epochs=1)
    run = stratum.Job(dataset, tmp_path / "run", model, training=training).train(progress=False)
    module, other = run.to_pyg(), edges(1 - kept, seed=1, count=500)
    new_graph = imported(tmp_path / "other", other, undirected=True)
    for graph, predicted in (
        (edges(kept), run.predict()),
        (other, run.predict(new_graph=new_graph)),
    ):
        found = module(*map(torch.tensor, (X, graph["edge_index"], graph["edge_attr"])))
        np.testing.assert_allclose(found.detach(), predicted.values, atol=1e-4)


def test_two_directions_of_different_types_each_get_their_reverse(tmp_path):
    ends = np.array([[0, 1, 1, 2, 3, 4], [1, 0, 2, 1, 4, 3]])
    graph = {"edge_index": ends, "edge_type": np.array([0, 0, 0, 0, 0, 1])}
    assert imported(tmp_path / "data", graph, undirected=True).num_edges == 8
