"""Large features, and small columns beside large ones, train as well as in torch's float32."""

from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch_geometric.nn.conv.gcn_conv import gcn_norm

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle.checks import GRADIENT_PROBE, probed_gradients
from oracle.loop import TorchLoop

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


@pytest.fixture
def check(tmp_path):
    """Holds each weight's gradient, or with `by_row` each row's, to float64's."""

    def check(make, graph, by_row=False, times=10):
        torch.manual_seed(0)
        dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph)
        training = stratum.Training(epochs=1, eval_every=0)
        grid = {"cluster": {"nodes": 2, "machines": 2}, "pin": {"partitions": 2, "stages": 1}}
        job = stratum.Job(dataset, tmp_path / "run", make(), GRADIENT_PROBE, training, **grid)
        run = job.reference(tmp_path / "alone")
        loop = TorchLoop(run.to_pyg(epoch=0), graph, job)
        ours, exact = probed_gradients(run, loop), loop.gradients()
        single = TorchLoop(loop.module, graph, job, torch.float32).gradients()
        for name, _ in loop.module.named_parameters():
            if "weight" in name:
                axis = -1 if by_row else None
                size = np.linalg.norm(exact[name], axis=axis)
                a, b = (np.linalg.norm(it[name] - exact[name], axis=axis) for it in (ours, single))
                assert np.all(a <= np.maximum(1e-5 * size, times * b)), (name, a / size, b / size)
        on_cluster = job.train(progress=False).history[0]
        assert on_cluster.weights_sha256 == run.history[0].weights_sha256

    return check


@pytest.mark.parametrize(("scale", "heads"), [(1e5, 2), (1e6, 1), (1e7, 4)])
def test_a_saturated_softmax_passes_no_rounding_error_back(check, scale, heads):
    graph = graphs.directed()
    graph["x"] *= np.float32(scale)
    check(lambda: pyg.GAT(FEATURES, 16, 2, CLASSES, heads=heads), graph)


def test_a_softmax_that_is_nearly_saturated_keeps_five_digits(check):
    def make():
        torch.manual_seed(1)
        return pyg.GAT(FEATURES, 16, 2, CLASSES)

    graph = graphs.directed()
    graph["x"] *= np.float32(1e4)
    # torch's own error is no yardstick here, since it may differ from processor to processor.
    check(make, graph, times=0)


class Softmaxed(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.last = nn.Linear(FEATURES, 16), nn.Linear(16, CLASSES)
        self.conv = pyg.GENConv(16, 16, learn_t=True)

    def forward(self, x, edge_index):
        return self.last(self.conv(self.first(x), edge_index).tanh())


@pytest.mark.parametrize(
    ("make", "scale"),
    [(partial(pyg.GAT, FEATURES, 16, 2, CLASSES, heads=16), 1e8), (Softmaxed, 1e6)],
    ids=["gat", "gen"],
)
def test_nor_does_one_with_a_column_to_each_head(check, make, scale):
    graph = graphs.directed(1000, 6000)
    graph["x"] *= np.float32(scale)
    check(make, graph)


class TwoHeads(nn.Module):
    def __init__(self, _):
        super().__init__()
        self.conv = pyg.GCNConv(FEATURES, 8)
        self.large, self.small = nn.Linear(4, 1), nn.Linear(4, 3)

    def forward(self, x, edge_index):
        a, b = self.conv(x, edge_index).relu().chunk(2, 1)
        return torch.cat([self.large(a), self.small(b)], 1)


class InUnits(nn.Module):
    def __init__(self, units):
        super().__init__()
        self.lin, self.smooth = nn.Linear(FEATURES, 4), pyg.APPNP(2, 0.1)
        self.register_buffer("units", torch.tensor(units))

    def forward(self, x, edge_index):
        return self.smooth(self.lin(x) * self.units, edge_index)


class UnitsInTheWeights(InUnits):
    def __init__(self, units):
        super().__init__(np.ones_like(units))
        self.lin.weight.data *= torch.tensor(units)[:, None]


@pytest.mark.parametrize("kind", [TwoHeads, InUnits, UnitsInTheWeights])
def test_a_small_target_keeps_its_digits_beside_a_large_one(check, kind):
    graph, units = graphs.directed(), np.float32([1e8, 1, 1, 1])
    check(lambda: kind(units), graph | {"y": graph["x"][:, :4] * units}, by_row=True)


class Relative(nn.Module):
    def __init__(self, **options):
        super().__init__()
        self.conv = pyg.PointNetConv(nn.Linear(FEATURES, 8), **options)
        self.head = nn.Linear(8, CLASSES)

    def forward(self, x, edge_index):
        return self.head(self.conv(x[:, 1:], x[:, :1], edge_index).tanh())


@pytest.mark.parametrize(
    "options",
    [
        {"aggr": "mean", "add_self_loops": False},
        {"aggr": "sum"},
        {"aggr": "max"},
        {"aggr": "min", "add_self_loops": False},
        {"aggr": "max", "flow": "target_to_source"},
        {"aggr": "mean", "flow": "target_to_source"},
    ],
    ids=str,
)
def test_close_positions_are_subtracted_before_they_are_multiplied(check, options):
    check(lambda: Relative(**options), close_positions())


class Weighed(pyg.MessagePassing):
    def __init__(self, aggr):
        super().__init__(aggr)
        self.lin = nn.Linear(FEATURES, CLASSES)

    def forward(self, x, edge_index, edge_weight):
        edge_index, edge_weight = gcn_norm(edge_index, edge_weight, x.size(0), dtype=x.dtype)
        return self.propagate(edge_index, x=x, weight=edge_weight)

    def message(self, x_i, x_j, weight):
        return weight[:, None] * self.lin(x_j - x_i)


@pytest.mark.parametrize("aggr", ["sum", "mean"])
def test_and_before_their_difference_is_weighed(check, aggr):
    graph = close_positions()
    edges = graph["edge_index"][:, np.not_equal(*graph["edge_index"])]
    weights = np.random.default_rng(1).uniform(0.5, 1, edges.shape[1]).astype(np.float32)
    check(lambda: Weighed(aggr), graph | {"edge_index": edges, "edge_weight": weights})


def close_positions():
    graph, random = graphs.directed(), np.random.default_rng(0)
    # Groups of ten close positions, which are strewn over the whole numbers that float32 holds.
    groups = np.repeat(random.integers(-(10**7), 10**7, 40), 10)
    graph["x"][:, 0] = groups + random.integers(0, 4, 400)
    source = np.repeat(np.arange(400), 4)
    target = source // 10 * 10 + random.integers(0, 10, len(source))
    return graph | {"edge_index": np.stack([source, target])}
