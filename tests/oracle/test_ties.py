"""Neighbours that tie for a maximum share its gradient, and of repeated loops the last is kept."""

import json
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch_geometric.utils import add_self_loops, remove_self_loops, scatter

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle import test_adjacency
from oracle.checks import GRADIENT_PROBE, assert_same_training, layer_errors, probed_gradients
from oracle.loop import TorchLoop
from oracle.plain import call

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")

GRID = {"cluster": {"nodes": 2, "machines": 2}, "pin": {"partitions": 2, "stages": 1}}


class Greatest(nn.Module):
    """Its rows are equal at first, though each is its own function of the weights."""

    def __init__(self, weighted=False, loops=False, end=1, first=0.0, width=8):
        super().__init__()
        self.weighted, self.loops, self.end = weighted, loops, end
        self.level, self.head = nn.Linear(FEATURES, width), nn.Linear(width, CLASSES)
        nn.init.constant_(self.level.weight, first)

    def forward(self, x, edge_index, edge_weight):
        if self.loops:
            edge_index, edge_weight = remove_self_loops(edge_index, edge_weight)
            edge_index, edge_weight = add_self_loops(edge_index, edge_weight, 1.0, len(x))
        rows = self.level(x)[edge_index[1 - self.end]]
        rows = rows * edge_weight[:, None] if self.weighted else rows
        return self.head(scatter(rows, edge_index[self.end], 0, len(x), "max"))


def two_weights(graph):
    return graph | {"edge_weight": 1 + np.arange(graph["edge_index"].shape[1], dtype="f4") % 2}


@pytest.mark.parametrize("end", [0, 1])
@pytest.mark.parametrize("loops", [False, True])
@pytest.mark.parametrize("weighted", [False, True])
def test_ties_are_shared_whichever_edges_are_followed(bench, weighted, loops, end):
    make = partial(Greatest, weighted, loops, end)
    bench.assert_trains_as_in_torch(make, two_weights(graphs.messy()))


def gradient_error(bench, module, graph, precision="float32", **options):
    training = stratum.Training(epochs=1, eval_every=0, precision=precision)
    dataset, folder = bench.dataset(graph), next(bench.places)
    job = stratum.Job(dataset, folder, module, GRADIENT_PROBE, training, **options)
    run = job.reference(next(bench.places))
    if options:
        assert job.train(progress=False).history[0].weights_sha256 == run.history[0].weights_sha256
    loop = TorchLoop(module, graph, job)
    return max(layer_errors(probed_gradients(run, loop), loop.gradients()).values())


@pytest.mark.parametrize("weighted", [False, True])
def test_and_in_int8(bench, weighted):
    torch.manual_seed(0)
    module, graph = Greatest(weighted, True, 0, width=32), two_weights(graphs.messy())
    assert gradient_error(bench, module, graph, "int8", **GRID) < 0.02


def tying_far_from_the_piece():
    """Only the last vertices have whole numbers as features, and only their labels count."""
    graph, random = graphs.directed(100_000, 100_000), np.random.default_rng(0)
    graph["x"][-40:] = random.integers(2, size=(40, FEATURES))
    among_them = random.integers(100_000 - 40, 100_000, (2, 200))
    others = graph["edge_index"][:, (graph["edge_index"] < 100_000 - 40).all(0)]
    is_last = np.arange(100_000) >= 100_000 - 40
    masks = {"train_mask": is_last, "val_mask": ~is_last, "test_mask": np.zeros_like(is_last)}
    return two_weights(graph | masks | {"edge_index": np.hstack([others, among_them])})


def test_and_where_the_piece_that_is_checked_has_none(bench):
    torch.manual_seed(0)
    assert gradient_error(bench, Greatest(first=0.25), tying_far_from_the_piece()) < 1e-5


class Gained(Greatest):
    def __init__(self):
        super().__init__(width=1)
        self.level = Gain()


class Gain(nn.Module):
    def __init__(self):
        super().__init__()
        self.gain = nn.Parameter(torch.ones(FEATURES))

    def forward(self, x):
        return (x * self.gain).sum(1, keepdim=True)


def test_also_if_no_matrix_makes_them(bench):
    torch.manual_seed(0)
    assert gradient_error(bench, Gained(), tying_far_from_the_piece()) < 1e-5


def test_drawn_weights_cost_no_exchanges_for_ties(bench):
    job = bench.job(partial(pyg.GraphSAGE, FEATURES, 16, 3, CLASSES, aggr="max", norm="batch_norm"))
    model = json.loads(job.save(next(bench.places)).with_suffix(".model.json").read_text())
    assert not [it for it in model["nodes"] if "attend" in it["op"]]


def test_given_a_matrix_the_first_neighbour_wins_as_in_torch(tmp_path):
    model = test_adjacency.Around(partial(pyg.SAGEConv, 8, 8, "max"))
    nn.init.zeros_(next(model.parameters()))
    job, loop = test_adjacency.sparse(tmp_path, model)
    assert_same_training(job.reference(job.run), loop)


@pytest.mark.parametrize("model", [stratum.GCN, stratum.GCNII])
def test_a_built_in_model_keeps_the_last_loop_too(twins, model):
    assert_same_training(*twins("weighted", model(3, 16), stratum.SGD(lr=0.1)))


class OfOneType(nn.Module):
    def __init__(self):
        super().__init__()
        self.all, self.some = pyg.GCNConv(FEATURES, 8), pyg.GCNConv(8, CLASSES)

    def forward(self, x, edge_index, edge_weight, edge_type):
        h, chosen = self.all(x, edge_index, edge_weight), edge_type == 0
        return self.some(h, edge_index[:, chosen], edge_weight[chosen])


def many_loops():
    graph, random = graphs.weighted(), np.random.default_rng(0)
    more = {
        "edge_index": np.tile(random.integers(400, size=600), (2, 1)),
        "edge_weight": random.uniform(0, 2, 600).astype("f4"),
        "edge_type": random.integers(2, size=600),
    }
    return graph | {name: np.hstack([graph[name], it]) for name, it in more.items()}


def test_so_does_a_layer_that_follows_one_type_on_any_plan(bench):
    torch.manual_seed(0)
    assert gradient_error(bench, OfOneType(), many_loops(), **GRID) < 1e-5


def test_a_new_graph_gets_its_last_loops_or_is_refused(bench):
    make, graph = partial(pyg.GCNConv, FEATURES, CLASSES), many_loops()
    run = bench.job(make, graphs.weighted()).train(progress=False)
    found = run.predict(new_graph=bench.dataset(graph)).values
    np.testing.assert_allclose(found, call(run.to_pyg(), graph).detach(), atol=1e-5)
    del graph["edge_type"]
    run = bench.job(make, graphs.weighted_loops()).train(progress=False)
    with pytest.raises(stratum.BadInputError, match="loops of different weights"):
        run.predict(new_graph=bench.dataset(graph))
