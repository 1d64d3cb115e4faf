"""Labels as inputs, and random numbers, beside torch with the same draws."""

import numpy as np
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F

import graphs
from graphs import CLASSES, FEATURES
from oracle import draws
from oracle.plain import WIDTH, assert_same_bits_on_a_cluster, call

GRAPH = graphs.messy()


class Shown(nn.Module):
    def __init__(self):
        super().__init__()
        self.labels = pyg.MaskLabel(CLASSES, FEATURES)
        self.gnn = pyg.GraphSAGE(FEATURES, WIDTH, 2, CLASSES)

    def draw(self, x, train_mask):
        shown = pyg.MaskLabel.ratio_mask(train_mask, 0.6)
        return shown, torch.randn_like(x), x.new_empty(len(x), 1).bernoulli_(0.8)

    def forward(self, x, edge_index, y, train_mask):
        shown, noise, kept = self.draw(x, train_mask) if self.training else (train_mask, 0, 1)
        return self.gnn(self.labels(x * kept + noise, y, shown), edge_index)


def drawn_in(batch):
    shown, noise, kept = (draws.uniform(0, batch, *it) for it in [(0, 400), (1, 400, 26), (2, 400)])
    noise = (-2 * (1 - noise[:, ::2]).log()).sqrt() * (2 * torch.pi * noise[:, 1::2]).cos()
    assert abs(noise.mean()) < 0.05 and abs(noise.std() - 1) < 0.05
    return lambda x, train_mask: (train_mask & (shown[:, 0] < 0.6), noise, kept < 0.8)


def test_it_trains_as_torch_does_with_the_same_draws(bench):
    run = assert_same_bits_on_a_cluster(job := bench.job(Shown))
    mask, y = GRAPH["train_mask"], torch.tensor(GRAPH["y"])
    for batch in range(3):
        job.optimizer.zero_grad()
        job.model.draw = drawn_in(batch)
        F.cross_entropy(call(job.model, GRAPH)[mask], y[mask]).backward()
        job.optimizer.step()
    for name, weights in run.weights().items():
        np.testing.assert_allclose(weights, job.model.state_dict()[name], atol=1e-5, err_msg=name)


class Peeking(Shown):
    def forward(self, x, edge_index, y):
        return self.gnn(x + self.labels.emb(y), edge_index)


def test_reading_other_labels_is_refused(bench):
    bench.assert_refused("0 outside `train_mask`", Peeking)


def test_none_of_them_would_reach_the_module(bench, monkeypatch):
    monkeypatch.setattr("stratum.tracing.model._heed", lambda *_: None)
    others = GRAPH | {"y": np.where(GRAPH["train_mask"], GRAPH["y"], (GRAPH["y"] + 1) % CLASSES)}
    ours, theirs = (bench.run(Peeking, it).history[-1] for it in (GRAPH, others))
    assert ours.weights_sha256 == theirs.weights_sha256 and ours.val_loss != theirs.val_loss
