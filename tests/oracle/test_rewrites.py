"""Layers whose code chooses vertices, sums over all of them, or is traced in a plainer form."""

from functools import partial

import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch_geometric.nn.models.sgformer import SGModule

from oracle.plain import WIDTH, around

CASES = {
    "reversible": around(
        lambda m, h, g: m.layer(h, g.edge_index),
        layer=lambda: pyg.GroupAddRev(pyg.SAGEConv(WIDTH // 2, WIDTH // 2), num_groups=2),
    ),
    "by degree": around(
        lambda m, h, g: m.layer(h, g.edge_index).tanh(), layer=partial(pyg.MFConv, WIDTH, WIDTH, 2)
    ),
    "attention over all": around(
        lambda m, h, g: m.layer(h, torch.zeros(len(h), dtype=torch.long)),
        layer=partial(SGModule, WIDTH, WIDTH, 1, dropout=0),
    ),
    "a table of its own": around(
        lambda m, h, g: m.layer(h, g.edge_index), layer=partial(pyg.LINKX, 400, *[WIDTH] * 3, 1)
    ),
    "a covariance": around(lambda m, h, g: h @ (h.t() @ h / h.size(0))),
    "attention within a row": around(
        lambda m, h, g: m.layer(torch.stack([h, h.sin()], 1))[:, 0],
        layer=partial(nn.TransformerEncoderLayer, WIDTH, 2, WIDTH, 0.0, batch_first=True),
    ),
    "lgamma": around(lambda m, h, g: (h.exp() + 0.1).lgamma() + (h.tanh() / 4 - 1.5).lgamma()),
}


@pytest.mark.parametrize("name", CASES)
def test_it_trains_as_in_torch(bench, name):
    bench.assert_trains_as_in_torch(CASES[name])
