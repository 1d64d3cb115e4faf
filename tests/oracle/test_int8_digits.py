"""Which digits `precision = "int8"` keeps."""

import contextlib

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


def test_regression_has_four_digits(bench):
    assert error_of(1, bench) < 1e-4


def test_and_so_have_its_predictions_on_any_plan_and_graph(bench):
    graph = graphs.regression()
    training = stratum.Training(epochs=3, eval_every=1, precision="int8")
    grid = {"cluster": {"nodes": 4, "machines": 2}, "pin": {"partitions": 2, "stages": 2}}
    model, folder = stratum.SAGE(4, WIDTH, dropout=0.1), next(bench.places)
    job = stratum.Job(bench.dataset(graph), folder, model, training=training, **grid)
    run, alone = job.train(progress=False), job.reference(next(bench.places))
    for ours, theirs in zip(run.history, alone.history, strict=True):
        assert (ours.weights_sha256, ours.val_loss) == (theirs.weights_sha256, theirs.val_loss)
    unlabelled = bench.dataset({name: graph[name] for name in ("x", "edge_index")})
    for found in (run.predict(), run.predict(new_graph=unlabelled)):
        np.testing.assert_allclose(found.values, call(run.to_pyg(), graph).detach(), atol=1e-5)


def error_in_training(module, bench, unit_of_features=1):
    """The same, from the loss of the first step."""
    graph = graphs.messy()
    graph |= {"x": graph["x"] * unit_of_features}
    y = call(module, graph).detach().numpy()
    training = stratum.Training(epochs=1, eval_every=0, precision="int8")
    dataset, folder = bench.dataset(graph | {"y": y}), next(bench.places)
    run = stratum.Job(dataset, folder, module, training=training).reference(folder)
    return np.sqrt(run.history[0].loss / y.var(0).mean())


def test_small_columns_outlast_a_large_one_in_training_too(bench):
    torch.manual_seed(0)
    assert error_in_training(InUnits(1e4), bench) < 0.05


def with_a_large_column():
    """No single tensor makes it large, as a column may become in training."""
    torch.manual_seed(0)
    module = InUnits(30)
    module.first = nn.Sequential(module.first, nn.Linear(WIDTH, WIDTH, bias=False))
    module.first[1].weight.data = torch.diag(torch.tensor([30.0] + [1.0] * (WIDTH - 1)))
    for layer in (module.convs[0].lin_l, module.convs[0].lin_r):
        layer.weight.data[:, 0] = 0
    return module


def test_one_that_no_single_tensor_makes_large_ends_the_run(bench):
    """The outputs would be 98% off."""
    with pytest.raises(stratum.DivergedError, match="epoch 1, layer .*: rounding its rows"):
        error_in_training(with_a_large_column(), bench)


def test_or_is_borne_in_frozen_layers(bench):
    module = with_a_large_column().requires_grad_(False)
    module.last.requires_grad_(True)
    assert error_in_training(module, bench) < 0.05


class DetachedLinear(nn.Linear):
    def forward(self, x):
        return super().forward(x.detach())


@pytest.mark.filterwarnings("ignore::stratum.StratumWarning")
def test_and_behind_a_detach(bench):
    module = with_a_large_column()
    module.last = DetachedLinear(module.last.in_features, module.last.out_features)
    assert error_in_training(module, bench) < 0.05


def test_small_weights_outlast_a_large_one_that_reads_a_shut_column(bench):
    torch.manual_seed(0)
    module, second = InUnits(1), nn.Linear(WIDTH, WIDTH)
    module.first.bias.data[0], second.weight.data[1, 0] = -30, 30
    module.first = nn.Sequential(module.first, nn.ReLU(), second)
    assert error_in_training(module, bench) < 0.05


def test_a_few_among_many_large_ones_end_the_run(bench):
    torch.manual_seed(0)
    module, second = InUnits(1), nn.Linear(WIDTH, WIDTH)
    module.first.bias.data[:24], second.weight.data[:, :24] = -30, 30
    module.first = nn.Sequential(module.first, nn.ReLU(), second)
    with pytest.raises(stratum.DivergedError, match=r"rounding first\.2\.weight"):
        error_in_training(module, bench)


def test_a_column_that_is_only_its_bias_costs_the_others_no_digits(bench):
    """Scales that are guessed from the weights take it for a small one."""
    torch.manual_seed(0)
    module = InUnits(1)
    module.first.weight.data[1:] *= 1000
    module.first.bias.data[0] = 1
    assert error_in_training(module, bench, unit_of_features=1e-3) < 0.05


class Residual(nn.Module):
    """A residual GCN, after values of which two unread columns are `size` times the others."""

    def __init__(self, depth, size, uneven_values=1):
        super().__init__()
        self.first, self.last = nn.Sequential(nn.Linear(FEATURES, WIDTH)), nn.Linear(WIDTH, 2)
        for _ in range(uneven_values):
            self.first.extend([nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2)])
            self.first[-2].weight.data = torch.diag(torch.tensor([size] * 2 + [1.0] * (WIDTH - 2)))
            nn.init.orthogonal_(self.first[-1].weight).data[:, :2] = 0
        self.convs = nn.ModuleList(pyg.GCNConv(WIDTH, WIDTH) for _ in range(depth))

    def forward(self, x, edge_index):
        x = self.first(x)
        for conv in self.convs:
            x = x + 0.1 * conv(x, edge_index).relu()
        return self.last(x)


@pytest.mark.parametrize("depth", [2, 16, 64])
def test_depth_hides_no_harmful_rounding(depth, bench):
    passed = {}
    for case in [(4, 1), (8, 1), (11, 1), (15, 1), (40, 1), (8, 8)]:
        torch.manual_seed(0)
        with contextlib.suppress(stratum.DivergedError):
            passed[case] = error_in_training(Residual(depth, *case), bench)
    assert (4, 1) in passed and max(passed.values()) < 0.05, passed
