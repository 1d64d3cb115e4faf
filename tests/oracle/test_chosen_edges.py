"""Edges that are drawn for, or left out, behave as they do in torch."""

from dataclasses import replace

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional as F
from torch_geometric.utils import dropout_edge, scatter

import graphs
import stratum
from graphs import CLASSES, FEATURES
from oracle.plain import around
from stratum.tracing import model
from stratum.tracing.editions import Edition

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Imbalance(nn.Module):
    def __init__(self, drops_edges):
        super().__init__()
        self.drops_edges, self.gain = drops_edges, nn.Parameter(torch.ones(1))

    def forward(self, x, edge_index):
        both = torch.cat([edge_index, edge_index.flip(0)], 1)
        if self.drops_edges:
            both, _ = dropout_edge(both, 0.5, training=self.training)
        signs = torch.ones(both.size(1), 1)
        if self.training and not self.drops_edges:
            signs = torch.bernoulli(signs / 2)
        return self.gain * (scatter(signs, both[1], 0, len(x)) - scatter(signs, both[0], 0, len(x)))


@pytest.mark.parametrize("drops_edges", [True, False])
def test_an_edge_and_the_reverse_that_forward_adds_are_drawn_apart(bench, drops_edges):
    ring = np.stack([np.arange(2000), np.roll(np.arange(2000), 1)])
    y = np.linspace(0, 1e-3, 2000, dtype="f4")[:, None]
    graph = {"x": y, "edge_index": ring, "y": y, "train_mask": np.ones(2000, bool)}
    run = bench.run(lambda: Imbalance(drops_edges), graph, epochs=1)
    assert run.history[0].loss == pytest.approx(1, abs=0.15)


class Filtered(nn.Linear):
    def __init__(self, factors):
        super().__init__(FEATURES, CLASSES)
        self.factors = factors

    def forward(self, x, edge_index, edge_weight):
        h, kept = super().forward(x), edge_weight > 0
        source, target = edge_index[:, kept]
        factors = self.factors(edge_weight[:, None], kept, h[source] * h[target])
        return h + scatter(factors * h[source], target, 0, len(x), "mean")


FACTORS = {
    "afterwards": lambda weights, kept, _: weights[kept].log(),
    "beforehand": lambda weights, kept, _: weights.log()[kept],
    "an overflow": lambda weights, kept, both: (both.tanh() - weights[kept]).exp(),
}


@pytest.mark.parametrize("name", FACTORS)
def test_a_step_need_not_be_finite_on_edges_that_are_left_out(bench, name):
    graph = graphs.messy()
    weights = np.resize(np.float32([0.5, 0, 2, -500, 1.5]), graph["edge_index"].shape[1])
    bench.assert_trains_as_in_torch(
        lambda: Filtered(FACTORS[name]), graph | {"edge_weight": weights}
    )


def noisy(m, h, g):
    source, target = g.edge_index
    rows = h[source]
    rows = rows * torch.rand_like(rows).clamp(min=m.least).log() if m.training else rows
    return F.normalize(h + scatter(rows, target, 0, len(h), "mean"))


def test_an_edges_random_number_is_never_zero(bench):
    run = bench.run(around(noisy, least=lambda: 0), graphs.directed(2000, 20_000))
    assert np.isfinite([it.loss for it in run.history]).sum() == 3


def test_a_run_of_an_earlier_edition_resumes_with_its_own_draws(bench, monkeypatch):
    job, describe = bench.job(around(noisy, least=lambda: 1e-6), epochs=2), model.with_kinds
    with monkeypatch.context() as earlier:
        old = {"edition": Edition.TAMES_POLES}
        earlier.setattr(model, "with_kinds", lambda *it: describe(*it) | old)
        wanted = job.reference(next(bench.places)).history[-1].weights_sha256
        replace(job, training=stratum.Training(epochs=1)).train(progress=False)
    assert job.train(progress=False).history[-1].weights_sha256 == wanted
