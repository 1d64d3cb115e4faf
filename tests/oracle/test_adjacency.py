"""A model that takes `adj_t` trains as it does in PyG on the sparse matrix."""

from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
import torch_geometric.transforms as T
from torch import nn
from torch_geometric.data import Data
from torch_geometric.utils import coalesce, remove_self_loops

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle.checks import assert_same_training
from oracle.loop import TorchLoop

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Around(nn.Module):
    def __init__(self, make):
        super().__init__()
        torch.manual_seed(0)
        self.first, self.layer, self.last = nn.Linear(FEATURES, 8), make(), nn.Linear(8, CLASSES)

    def forward(self, x, adj_t):
        x = self.first(x).tanh()
        rows = [x] * (1 + isinstance(self.layer, pyg.GCN2Conv))
        return self.last(self.layer(*rows, adj_t).tanh())


class FromData(Around):
    def forward(self, data):
        return super().forward(data.x, data.adj_t)


def sparse(tmp_path, model, *transforms, weighted=False):
    """A job on a `Data` that has been through `ToSparseTensor`, and its loop in PyG."""
    graph = graphs.weighted()
    del graph["edge_type"]
    data = Data(**{name: torch.as_tensor(array) for name, array in graph.items()})
    data.edge_index, weights = coalesce(*remove_self_loops(data.edge_index, data.edge_weight))
    data.edge_weight = weights if weighted else None
    data = T.Compose([*transforms, T.ToSparseTensor()])(data)
    dataset = stratum.Dataset.from_pyg(data, tmp_path / "data")
    job = stratum.Job(
        dataset, tmp_path / "run", model, stratum.SGD(lr=0.03), stratum.Training(epochs=3)
    )
    vertices = {name: it for name, it in graph.items() if not name.startswith("edge")}
    loop = TorchLoop(model, vertices | {"edge_index": np.zeros((2, 0), int)}, job)
    loop.data["adj_t"] = data.adj_t.double()
    return job, loop


WEIGHING = {
    "gcn": partial(pyg.GCNConv, 8, 8),
    "gcn_improved": partial(pyg.GCNConv, 8, 8, improved=True),
    "gcnii": partial(pyg.GCN2Conv, 8, 0.1),
    "graph_conv": partial(pyg.GraphConv, 8, 8, aggr="mean"),
    "sgc": partial(pyg.SGConv, 8, 8, K=2),
    "tag": partial(pyg.TAGConv, 8, 8),
    "appnp": partial(pyg.APPNP, 2, 0.1),
    "ready_made": partial(pyg.GCN, 8, 8, 2),
    "products": lambda: (
        lambda x, adj_t: (adj_t @ x + torch.sparse.mm(adj_t, x) + adj_t.t().matmul(x)) / 9
    ),
}
OTHERS = {
    "sage": partial(pyg.SAGEConv, 8, 8),
    "gin": lambda: pyg.GINConv(nn.Linear(8, 8)),
    "gat": partial(pyg.GATConv, 8, 4, heads=2),
}


@pytest.mark.parametrize(
    ("name", "weighted"),
    [(it, False) for it in WEIGHING | OTHERS] + [(it, True) for it in WEIGHING],
)
def test_a_layer_trains_as_on_the_matrix(tmp_path, name, weighted):
    job, loop = sparse(tmp_path, Around((WEIGHING | OTHERS)[name]), weighted=weighted)
    assert_same_training(job.reference(job.run), loop)


def test_a_matrix_that_was_normalised_beforehand_as_in_gcn2_cora(tmp_path):
    model = FromData(partial(pyg.GCN2Conv, 8, 0.1, 0.5, 1, normalize=False))
    job, loop = sparse(tmp_path, model, T.GCNNorm())
    assert_same_training(job.reference(job.run), loop)


@pytest.mark.parametrize("model", [Around, FromData])
def test_a_layer_that_adds_loops_is_warned_of_however_it_gets_the_matrix(tmp_path, model):
    job, _ = sparse(tmp_path, model(WEIGHING["gcn"]))
    with pytest.warns(stratum.StratumWarning, match="gets no second one"):
        job.save(tmp_path / "job.toml")


def test_so_is_one_that_adds_them_beside_the_graphs_own(tmp_path):
    job, _ = sparse(tmp_path, Around(partial(pyg.SimpleConv, "mean", "self_loop")))
    with pytest.warns(stratum.StratumWarning, match="one loop of the two"):
        job.save(tmp_path / "job.toml")


class Fused(pyg.MessagePassing):
    def forward(self, x, adj_t):
        return self.propagate(adj_t, x=x)

    def message_and_aggregate(self, adj_t, x):
        return adj_t @ x.square()


REFUSED = {
    "cannot take its values": partial(pyg.SAGEConv, 8, 8),
    "`message_and_aggregate` of its own": Fused,
    "`to_dense` of `adj_t`": lambda: lambda x, adj_t: adj_t.to_dense() @ x,
}


@pytest.mark.parametrize("reason", REFUSED)
def test_what_only_the_matrix_can_do_is_refused(tmp_path, reason):
    job, _ = sparse(tmp_path, Around(REFUSED[reason]), weighted=True)
    with pytest.raises(
        stratum.UnsupportedOperationError, match=f"{reason}(?s:.*)test_adjacency.py"
    ):
        job.plan()
