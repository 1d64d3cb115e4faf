"""Which digits `precision = "int8"` keeps."""

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn

import graphs
import stratum
from graphs import FEATURES
from oracle.plain import call

WIDTH = 32


class InUnits(nn.Module):
    """One hidden column is `unit` times as large as the others, until the weights that read it."""

    def __init__(self, unit):
        super().__init__()
        self.first, self.last = nn.Linear(FEATURES, WIDTH), nn.Linear(WIDTH, 2)
        self.convs = nn.ModuleList(pyg.SAGEConv(WIDTH, WIDTH) for _ in range(3))
        self.first.weight.data[0] *= unit
        for layer in (self.convs[0].lin_l, self.convs[0].lin_r):
            layer.weight.data[:, 0] /= unit

    def forward(self, x, edge_index):
        x = self.first(x)
        for conv in self.convs:
            x = conv(x, edge_index).tanh()
        return self.last(x)


def error_of(unit, bench):
    """The outputs' relative error, from the loss for targets that are torch's outputs."""
    torch.manual_seed(0)
    module, graph = InUnits(unit), graphs.messy()
    y = call(module, graph).detach().numpy()
    training = stratum.Training(epochs=1, eval_every=1, precision="int8")
    dataset, folder = bench.dataset(graph | {"y": y}), next(bench.places)
    run = stratum.Job(dataset, folder, module, stratum.SGD(lr=1e-30), training).reference(folder)
    return np.sqrt(run.history[0].val_loss / y.var(0).mean())


def test_small_columns_outlast_one_that_the_first_weights_make_large(bench):
    assert error_of(1e4, bench) < 0.05


@pytest.mark.xfail(strict=True, reason="an 8-bit row has two or three digits")
def test_regression_has_four_digits(bench):
    assert error_of(1, bench) < 1e-4
