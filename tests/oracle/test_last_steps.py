"""A module's first call and its last step mean the same however they are spelled."""

from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F

import graphs
from graphs import CLASSES, FEATURES
from oracle.plain import WIDTH, around

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_weights_are_not_made_from_a_made_up_graph(bench):
    def centring(m, h, g):
        if m.centre is None:
            m.centre = nn.Parameter(g.x.mean(0))
        return h + m.lazy(g.x - m.centre)

    make = around(centring, centre=lambda: None, lazy=partial(nn.LazyLinear, WIDTH))
    bench.assert_refused("call it once on your graph", make)


class Headed(nn.Module):
    def __init__(self, head):
        super().__init__()
        self.head, self.conv = head, pyg.SAGEConv(FEATURES, WIDTH)
        self.weight = nn.Parameter(torch.randn(WIDTH + 4, CLASSES))

    def forward(self, x, edge_index):
        return self.head(self.conv(x, edge_index), self.weight, edge_index)


BLOCKS = {
    "one": lambda h, weight, _: h @ weight[2:-2],
    "two": lambda h, weight, _: h[:, 4:] @ weight[-4:] + h[:, :4] @ weight[:4],
}


@pytest.mark.parametrize("name", BLOCKS)
def test_embeddings_are_what_blocks_of_a_matrix_are_applied_to(bench, name):
    run, graph = bench.job(partial(Headed, BLOCKS[name])).train(progress=False), graphs.messy()
    wanted = run.to_pyg().conv(torch.tensor(graph["x"]), torch.tensor(graph["edge_index"]))
    np.testing.assert_allclose(run.predict(embeddings=True).values, wanted.detach(), atol=1e-5)


ENDINGS = {
    "by hand": lambda z, _: 1 / (1 + (-z).exp()),
    "hard": lambda z, _: F.hardsigmoid(z),
    "a power": lambda z, _: z.sigmoid() ** 1.5,
    "a softmax": lambda z, _: z.softmax(1),
    "smoothed": lambda z, edge_index: pyg.SimpleConv("mean")(z.sigmoid(), edge_index),
}


def ending_in(ending):
    return partial(Headed, lambda h, weight, edge_index: ending(h @ weight[4:], edge_index))


@pytest.mark.parametrize("name", ENDINGS)
def test_probabilities_are_known_by_what_they_do(bench, name):
    make = ending_in(ENDINGS[name])
    bench.assert_refused("for logits", make, graphs.multi_label(), loss=F.mse_loss)


def test_logits_that_only_begin_within_0_and_1_are_none(bench):
    make = ending_in(lambda z, _: 0.6 + 0.01 * z)
    bench.assert_trains_as_in_torch(make, graphs.multi_label(), loss=F.mse_loss)


LOGARITHMS = {
    "of a sigmoid": lambda z, _: F.logsigmoid(z),
    "by hand": lambda z, _: (z.sigmoid() + 1e-6).log(),
    "of a softmax": lambda z, _: z.log_softmax(1),
}


@pytest.mark.parametrize("name", LOGARITHMS)
def test_so_are_their_logarithms(bench, name):
    """As logits, they would never predict a label."""
    make = ending_in(LOGARITHMS[name])
    bench.assert_refused("for logits", make, graphs.multi_label(), loss=F.mse_loss)


def test_nor_are_logits_that_begin_below_0_and_stay_so_while_all_weights_have_one_sign(bench):
    def make():
        module = around(lambda m, h, g: h)()
        module.last.weight.data.zero_(), module.last.bias.data.fill_(-0.1)
        return module

    graph = graphs.multi_label()
    graph["x"] = -1 - abs(graph["x"])
    bench.run(make, graph, loss=F.mse_loss)
