"""What a layer may not do is refused by name, and what it may do is recorded faithfully."""

import math

import numpy as np
import pytest
import torch

import stratum
import stratum.pyg
from stratum import nn
from stratum.nn import conv


class Layer(nn.Module):
    def __init__(self, forward, **members):
        self.forward = forward
        vars(self).update(members)


SHARED = nn.Linear(8, 8)

UNSUPPORTED = {
    "`BatchNorm`.*LayerNorm": Layer(nn.BatchNorm(8)),
    "BatchNorm1d, at convs.0.norm.*LayerNorm": Layer(nn.relu, norm=torch.nn.BatchNorm1d(8)),
    "`Linear`.*must derive": torch.nn.Linear(8, 8),
    "torch's softmax": Layer(lambda x: torch.softmax(x, 1)),
    "numpy.sin": Layer(np.sin),
    r"`\.topk`": Layer(lambda x: x.topk(3)),
    "dim=0": Layer(lambda x: x - x.mean(0)),
    "median": Layer(lambda x: nn.aggregate(x, "median")),
    r"`\[3\]`": Layer(lambda x: x[3]),
    r"`\*\* 3`": Layer(lambda x: x**3),
    "`if`": Layer(lambda x: x if x.sum(-1) else -x),
    "`comparison`": Layer(lambda x: x * (nn.degree(x) != 0)),
    "@ Rows": Layer(lambda x: x @ x),
    "convs.1.lin.weight is shared|convs.1.lin.bias is shared": Layer(SHARED, lin=SHARED),
    "no name": Layer(lambda x: nn.Linear(8, 8)(x)),
}

MISTAKEN = {
    "8 and 3 columns": Layer(lambda x: x + x[:, :3]),
    "must return new rows of 8 columns": Layer(lambda x: x[:, :3]),
    "import the dataset with an `edge_weight`": conv.WeightedGCNConv(8),
    "import the dataset with an `edge_type`": Layer(lambda x: nn.aggregate(x, "max", edge_type=0)),
}


def plan(imported, tmp_path, layer, num_layers):
    model = stratum.Custom(num_layers, 8, layer=lambda channels: layer)
    return stratum.Job(imported("messy")[1], tmp_path / "run", model).plan()


@pytest.mark.parametrize("name", UNSUPPORTED)
def test_an_unsupported_operation_is_refused_by_name(imported, tmp_path, name):
    with pytest.raises(stratum.UnsupportedOperationError, match=name):
        plan(imported, tmp_path, UNSUPPORTED[name], num_layers=2)


@pytest.mark.parametrize("message", MISTAKEN)
def test_a_mistake_is_refused_with_its_layer(imported, tmp_path, message):
    with pytest.raises(stratum.BadInputError, match=f"convs.0.*{message}"):
        plan(imported, tmp_path, MISTAKEN[message], num_layers=1)


def test_numpys_scalars_are_numbers_like_any_other(imported, tmp_path):
    def recorded(number):
        layer = Layer(lambda x: (number - x).clamp(min=number) + number / nn.leaky_relu(x, number))
        model = stratum.Custom(1, 8, layer=lambda channels: layer)
        job = stratum.Job(imported("messy")[1], tmp_path / "run", model).save(tmp_path / "job.toml")
        return job.with_suffix(".model.json").read_text()

    assert recorded(np.float32(0.5)) == recorded(0.5)


class MyGCNII(nn.Module):
    def __init__(self, channels, layer):
        self.weight1 = nn.Parameter(channels, channels, bound=channels**-0.5)
        self.beta = math.log(0.5 / layer + 1)

    def forward(self, x, x_0):
        scale = nn.degree(x, self_loops="one").rsqrt()
        z = 0.9 * (nn.aggregate(x * scale, self_loops="one") * scale) + np.float32(0.1) * x_0
        return (1 - self.beta) * z + self.beta * (z @ self.weight1)


def test_gcnii_written_in_python_learns_as_the_built_in_one_does(twins):
    models = stratum.GCNII(3, 16, dropout=0.3), stratum.Custom(3, 16, dropout=0.3, layer=MyGCNII)
    twin = stratum.pyg.Network(models[0], 13, 5)
    runs = [twins("messy", model, stratum.SGD(lr=0.1), twin)[0] for model in models]
    for name, weights in runs[0].weights().items():
        np.testing.assert_allclose(runs[1].weights()[name], weights, atol=1e-6)
