"""A maximum of messages that read their target is told that target's row, which a plan counts."""

from dataclasses import replace

import pytest
import torch_geometric.nn as pyg
from torch import nn

import graphs
from graphs import CLASSES, FEATURES
from harness import RATES

WIDE = 256


class Farthest(pyg.MessagePassing):
    """No gradient passes the maximum, so no other exchange is told as much."""

    def __init__(self):
        super().__init__("max")
        self.widen = nn.Linear(FEATURES, WIDE).requires_grad_(False)
        self.last = nn.Linear(1, CLASSES)

    def forward(self, x, edge_index):
        return self.last(self.propagate(edge_index, x=self.widen(x).tanh()))

    def message(self, x_i, x_j):
        return (x_i - x_j).abs().mean(1, keepdim=True)


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_they_have_room_and_stay_within_the_bound_on_bytes(bench):
    job = bench.job(Farthest, graphs.directed(600, 3000), epochs=1)
    job = replace(
        job, cluster={"nodes": 2, "machines": 2} | RATES, pin={"partitions": 2, "stages": 1}
    )
    (epoch,) = job.train(progress=False).history
    assert 100 * 4 * WIDE < epoch.bytes_between_nodes <= job.plan().bytes_between_nodes
    assert epoch.weights_sha256 == job.reference(next(bench.places)).history[0].weights_sha256
