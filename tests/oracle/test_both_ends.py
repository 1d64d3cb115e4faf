"""Messages that are any function of both ends, edges that are chosen by value, and their draws."""

from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F
from torch_geometric.utils import dropout_edge, scatter

import graphs
from oracle import draws
from oracle.plain import WIDTH, around, assert_same_bits_on_a_cluster, call

pytestmark = pytest.mark.filterwarnings("ignore:.*edge_")

GRAPH = graphs.weighted()


def layer(kind, *sizes, **options):
    make = partial(kind, *sizes, **options)
    return around(lambda m, h, g: m.conv(h, g.edge_index).tanh(), conv=make)


def message(function, reduce="mean", end=1, chosen=None):
    def step(m, h, g):
        edges = g.edge_index[:, chosen(*g.x[g.edge_index[0]].T[:2])] if chosen else g.edge_index
        return scatter(function(h[edges[0]], h[edges[1]]), edges[end], 0, len(h), reduce)

    return around(step)


def by_relation(m, h, g):
    table = m.update(m.relations.weight).relu() * m.relations.weight
    return scatter(h[g.edge_index[0]] * table[g.edge_type], g.edge_index[1], 0, len(h), "mean")


CASES = {
    "a function of a sum": message(lambda a, b: (a + b).tanh()),
    "a square": message(lambda a, b: (a - b) ** 2),
    "against the edges": message(lambda a, b: (a * b.exp()).sin(), end=0),
    "a maximum": message(lambda a, b: (a * b).sin(), "max"),
    "a minimum against the edges": message(lambda a, b: (a - 2 * b).sin(), "min", 0),
    "a product": message(lambda a, b: a.tanh(), "mul"),
    "chosen edges": message(lambda a, b: a, chosen=torch.lt),
    "their maximum": message(lambda a, b: a, "max", chosen=torch.lt),
    "GATv2Conv": layer(pyg.GATv2Conv, WIDTH, WIDTH // 2, 2),
    "TransformerConv": layer(pyg.TransformerConv, WIDTH, WIDTH),
    "AGNNConv": layer(pyg.AGNNConv),
    "FiLMConv": layer(pyg.FiLMConv, WIDTH, WIDTH),
    "ClusterGCNConv": layer(pyg.ClusterGCNConv, WIDTH, WIDTH, 0.5),
    "a computed table": around(
        by_relation,
        relations=partial(nn.Embedding, 3, WIDTH),
        update=partial(nn.Linear, WIDTH, WIDTH),
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_it_trains_as_in_torch(bench, name):
    bench.assert_trains_as_in_torch(CASES[name], GRAPH)


def test_dropped_edges_train_as_in_torch_with_the_same_draws_on_any_plan(bench):
    def step(m, h, g):
        return m.conv(h, m.drop(g.edge_index) if m.training else g.edge_index)

    parts = {"conv": partial(pyg.GATv2Conv, WIDTH, WIDTH // 2, 2)}
    job = bench.job(around(step, drop=lambda: lambda it: dropout_edge(it, 0.3)[0], **parts), GRAPH)
    run, mask = assert_same_bits_on_a_cluster(job), GRAPH["train_mask"]
    for batch in range(3):
        with draws.Dropout(0, batch, edges := torch.tensor(GRAPH["edge_index"])):
            tosses = F.dropout(torch.ones(edges.size(1), 16))
        kept = tosses @ (0.25 / 2 ** torch.arange(16)) >= 0.3
        assert kept.float().mean() == pytest.approx(0.7, abs=0.04)
        job.model.drop = lambda it, kept=kept: it[:, kept]
        job.optimizer.zero_grad()
        F.cross_entropy(call(job.model, GRAPH)[mask], torch.tensor(GRAPH["y"][mask])).backward()
        job.optimizer.step()
    for name, weights in run.weights().items():
        np.testing.assert_allclose(weights, job.model.state_dict()[name], atol=1e-5, err_msg=name)
