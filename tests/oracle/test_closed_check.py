"""The check against torch fails closed, and no result depends on what a trace makes up."""

import warnings
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F
from torch_geometric.utils import remove_self_loops

import graphs
from graphs import CLASSES, FEATURES
from oracle.plain import WIDTH, around, call
from stratum.tracing import primitives

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def test_a_module_that_is_not_finite_on_the_piece_is_refused(bench):
    make = around(lambda m, h, g: h * g.x[:, :1].log())
    bench.assert_refused("could not be checked.*not finite.*allow_unchecked=True", make)


def test_a_class_may_be_ruled_out_by_an_infinite_logit(bench, tmp_path):
    class Barred(nn.Linear):
        def forward(self, x):
            logits = super().forward(x)
            return logits if self.training else logits.masked_fill(x[:, :CLASSES] > 1, -torch.inf)

    bench.job(partial(Barred, FEATURES, CLASSES)).save(tmp_path / "job.toml")


def test_a_larger_piece_is_tried_before_the_check_gives_up(bench):
    def asks(m, h, g):
        assert len(h) >= 3000
        return h.relu() if type(h) is torch.Tensor else h

    bench.assert_refused("differ in the outputs", around(asks), graphs.few_labels())


def test_a_branch_that_no_piece_takes_must_be_waived_and_a_mean_degree_need_not(bench, tmp_path):
    graph = graphs.directed(30_000, 900_000)
    branches = around(lambda m, h, g: h if len(h) > 20_000 else -h)
    bench.assert_refused("goes another way on a small graph", branches, graph)
    job = bench.job(around(lambda m, h, g: h / round(g.edge_index.size(1) / len(h))), graph)
    with warnings.catch_warnings(action="error"):
        job.save(tmp_path / "job.toml")


def test_what_a_gate_of_zero_hides_is_checked_too(bench):
    def gated(m, h, g):
        return h + m.gate * (h.relu() if type(h) is torch.Tensor and not m.training else h)

    make = around(gated, gate=lambda: nn.Parameter(torch.zeros(1)))
    slow = {"optimizer": lambda it: torch.optim.SGD(it.parameters(), lr=1e-9)}
    bench.assert_refused("the outputs in evaluation", make, **slow)


def test_a_module_that_draws_is_checked_too(bench):
    def noisy(m, h, g):
        h = h + torch.randn_like(h) if m.training else h
        return h.relu() if type(h) is torch.Tensor else h

    bench.assert_refused("differ in the outputs", around(noisy))


def test_a_dropout_that_a_trace_loses_is_noticed(bench, monkeypatch):
    monkeypatch.setitem(primitives.PRIMITIVES, "dropout", lambda t, x, *_: x)
    bench.assert_refused("random draws", around(lambda m, h, g: F.dropout(h, 0.5, m.training)))


@pytest.mark.parametrize("kind", [nn.GRU, nn.RNN])
def test_a_recurrent_layers_dropout_is_refused(bench, kind):
    layer = partial(kind, 4, 4, 2, dropout=0.5, batch_first=True)
    make = around(lambda m, h, g: m.layer(h.view(-1, 2, 4))[0].flatten(1), layer=layer)
    bench.assert_refused("recurrent layer has dropout", make)


@pytest.mark.parametrize("number", [lambda it: it, int])
def test_a_made_up_count_never_becomes_a_number(bench, number):
    def divided(m, h, g):
        return h / (number(remove_self_loops(g.edge_index)[0].size(1)) // len(h))

    bench.assert_refused("how many edges|number of vertices or edges", around(divided))


class WithLabels(nn.Module):
    def __init__(self, shown):
        super().__init__()
        self.shown, self.labels = shown, pyg.MaskLabel(CLASSES, FEATURES)
        self.conv = pyg.SAGEConv(FEATURES, CLASSES)
        nn.init.zeros_(self.labels.emb.weight)

    def forward(self, data):
        return self.conv(self.labels(data.x, data.y, self.shown(self, data)), data.edge_index)


SHOWN = {
    "all that are not held out": lambda m, g: ~(g.val_mask | g.test_mask),
    "validation labels": lambda m, g: g.train_mask if m.training else g.train_mask | g.val_mask,
    "all that are known": lambda m, g: g.y >= 0,
}


@pytest.mark.parametrize("name", SHOWN)
def test_labels_that_are_withheld_are_never_read_as_class_0(bench, name):
    resting = {"optimizer": lambda it: torch.optim.Adam(it.parameters(), lr=1e-12)}
    make = partial(WithLabels, SHOWN[name])
    bench.assert_refused("0 outside `train_mask`", make, graphs.few_labels(), **resting)


def test_a_mask_that_the_dataset_lacks_keeps_its_default(bench):
    class Asking(nn.Linear):
        def forward(self, x, test_mask=None):
            return super().forward(x if test_mask is None else -x)

    graph = {name: it for name, it in graphs.messy().items() if name != "test_mask"}
    bench.assert_trains_as_in_torch(partial(Asking, FEATURES, CLASSES), graph)


class ByKind(nn.Module):
    def __init__(self, rows=2):
        super().__init__()
        self.norms = nn.ModuleList(nn.BatchNorm1d(FEATURES) for _ in range(2))
        self.kinds, self.head = nn.Embedding(rows, FEATURES), nn.Linear(FEATURES, CLASSES)

    def forward(self, x, node_type):
        out = torch.zeros_like(x)
        for kind, norm in enumerate(self.norms):
            out[node_type == kind] = norm(x[node_type == kind])
        return self.head(out + self.kinds(node_type))


def test_a_rare_kind_is_in_the_piece(bench):
    graph = graphs.directed(30_000, 30_000) | {"node_type": (np.arange(30_000) % 6000 == 7) * 1}
    bench.assert_trains_as_in_torch(ByKind, graph)
    bench.assert_refused("IndexError", partial(ByKind, 1), graph)


def test_correct_and_smooth_divides_by_the_true_number_of_labels(bench):
    class Corrected(nn.Linear):
        def forward(self, x, edge_index, y, train_mask):
            logits, post = super().forward(x), pyg.CorrectAndSmooth(2, 0.8, 2, 0.8)
            known = y[train_mask], train_mask, edge_index
            return logits if self.training else post.correct(logits.softmax(1), *known)

    run = bench.job(partial(Corrected, FEATURES, CLASSES), epochs=1).train(progress=False)
    wanted = call(run.to_pyg(), graphs.messy()).detach()
    np.testing.assert_allclose(run.predict().values, wanted, atol=1e-4)


def test_a_parameter_that_nothing_reads_may_be_unset(bench):
    unset = {"spare": lambda: nn.Parameter(torch.full((WIDTH,), torch.nan))}
    assert not bench.run(around(lambda m, h, g: h, **unset)).weights()["spare"].any()
