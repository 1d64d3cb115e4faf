"""Close positions keep their digits under attention, and data in any units keeps its own."""

from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F
from torch_geometric.utils import add_self_loops, remove_self_loops, softmax

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle.checks import GRADIENT_PROBE, probed_gradients
from oracle.loop import TorchLoop
from oracle.test_magnitudes import check, close_positions  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

FLOWS = ["source_to_target", "target_to_source"]


class Attending(pyg.MessagePassing):
    """Two heads of GAT, with a difference of positions in the score, the message or both."""

    def __init__(self, where, flow, dropout=0.0):
        super().__init__("sum", flow=flow, node_dim=0)
        self.where, self.dropout = where, dropout
        self.far, self.near = nn.Linear(FEATURES - 1, 2), nn.Linear(FEATURES - 1, 2)
        self.rows, self.head = nn.Linear(FEATURES - 1, 8), nn.Linear(8, CLASSES)
        self.scoring = nn.Linear(1, 2) if "score" in where else None
        self.moving = nn.Linear(1, 8) if "message" in where else None

    def forward(self, x, edge_index):
        edge_index, _ = add_self_loops(remove_self_loops(edge_index)[0], num_nodes=len(x))
        return self.head(self.propagate(edge_index, x=x[:, 1:], pos=x[:, :1]).flatten(1).tanh())

    def message(self, x_i, x_j, pos_i, pos_j, index, size_i):
        score, rows = self.far(x_j) + self.near(x_i), self.rows(x_j)
        score = score + self.scoring(pos_j - pos_i) if self.scoring else score
        rows = rows + self.moving(pos_j - pos_i) if self.moving else rows
        share = softmax(F.leaky_relu(score, 0.2), index, num_nodes=size_i)
        return F.dropout(share, self.dropout, self.training)[..., None] * rows.view(-1, 2, 4)


@pytest.mark.parametrize("flow", FLOWS)
@pytest.mark.parametrize("where", ["score", "message", "score and message"])
def test_a_difference_is_taken_before_attention(check, where, flow):  # noqa: F811
    check(partial(Attending, where, flow), close_positions())


def test_also_with_dropout_on_the_edges(check):  # noqa: F811
    graph = close_positions()
    edges = graph["edge_index"][:, np.not_equal(*graph["edge_index"])]
    check(partial(Attending, "score and message", FLOWS[0], 0.3), graph | {"edge_index": edges})


class Transformer(nn.Module):
    def __init__(self, **options):
        super().__init__()
        self.conv = pyg.PointTransformerConv(FEATURES - 3, CLASSES, **options)
        # A softmax does not depend on its target's share of the scores.
        self.conv.lin_dst.requires_grad_(False)

    def forward(self, x, edge_index):
        return self.conv(x[:, 3:], x[:, :3], edge_index)


@pytest.mark.parametrize("options", [{}, {"add_self_loops": False, "flow": FLOWS[1]}], ids=str)
def test_and_in_a_point_transformer(bench, options):
    bench.assert_trains_as_in_torch(partial(Transformer, **options), close_positions())


class Scaled(pyg.MessagePassing):
    def __init__(self, flow):
        super().__init__("sum", flow=flow)
        self.lin, self.gate = nn.Linear(1, CLASSES), nn.Linear(FEATURES - 1, 1)

    def forward(self, x, edge_index):
        return self.propagate(edge_index, pos=x[:, :1], gate=self.gate(x[:, 1:]).sigmoid())

    def message(self, pos_i, pos_j, gate_i, gate_j):
        return gate_i * gate_j * self.lin(pos_j - pos_i)


@pytest.mark.parametrize("flow", FLOWS)
def test_and_before_either_end_weighs_it(check, flow):  # noqa: F811
    check(partial(Scaled, flow), close_positions())


class ReadingEdges(nn.Module):
    def __init__(self):
        super().__init__()
        self.conv = pyg.GINEConv(nn.Linear(FEATURES, CLASSES), edge_dim=graphs.EDGE_FEATURES)

    def forward(self, x, edge_index, edge_attr):
        return self.conv(x, edge_index, edge_attr)


def in_units(name):
    graph = {"x": graphs.messy, "y": graphs.regression, "edge_attr": graphs.attributed}[name]()
    most = 17 if name == "y" else 7
    units = np.logspace(most, most - 15, graph[name].shape[1], dtype="f4")
    return graph | {name: graph[name] * units}


UNEVEN = {
    "features": (partial(stratum.SAGE, 2, 8), "x", "encoder.weight", 0),
    "targets": (partial(stratum.GCN, 2, 8), "y", "head.weight", 1),
    "a module's features": (
        partial(pyg.GCN, FEATURES, 8, 2, CLASSES),
        "x",
        "convs.0.lin.weight",
        0,
    ),
    "edges' features": (ReadingEdges, "edge_attr", "conv.lin.weight", 0),
}


@pytest.mark.parametrize("case", UNEVEN)
def test_columns_of_a_dataset_that_are_far_apart_keep_their_digits(bench, case):
    torch.manual_seed(0)
    make, array, name, axis = UNEVEN[case]
    graph, training = in_units(array), stratum.Training(epochs=1, eval_every=0)
    grid = {"cluster": {"nodes": 2, "machines": 2}, "pin": {"partitions": 2, "stages": 1}}
    dataset, folder = bench.dataset(graph), next(bench.places)
    job = stratum.Job(dataset, folder, make(), GRADIENT_PROBE, training, **grid)
    run = job.reference(next(bench.places))
    loop = TorchLoop(run.to_pyg(epoch=0), graph, job)
    ours, exact = probed_gradients(run, loop)[name], loop.gradients()[name]
    errors = np.linalg.norm(ours - exact, axis=axis) / np.linalg.norm(exact, axis=axis)
    assert errors.max() < 1e-4, errors
    assert job.train(progress=False).history[0].weights_sha256 == run.history[0].weights_sha256
