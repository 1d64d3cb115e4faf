"""Harm that no gradient can tell of."""

import contextlib

import numpy as np
import pytest
import torch
from torch import nn

import graphs
import stratum
from oracle.plain import call
from oracle.test_int8_digits import WIDTH, InUnits, error_in_training


class LargeInEvaluation(nn.Module):
    def forward(self, x):
        return x if self.training else torch.cat([1000 * x[:, :1], x[:, 1:]], 1)


def test_a_column_that_is_large_only_in_evaluation_costs_the_others_no_digits(bench):
    torch.manual_seed(0)
    module, graph = InUnits(1), graphs.messy()
    module.first = nn.Sequential(module.first, LargeInEvaluation())
    module.last = nn.Linear(WIDTH, graphs.CLASSES)
    for layer in (module.convs[0].lin_l, module.convs[0].lin_r):
        layer.weight.data[:, 0] = 0
    training = stratum.Training(epochs=1, precision="int8")
    dataset, folder = bench.dataset(graph), next(bench.places)
    run = stratum.Job(dataset, folder, module, stratum.SGD(lr=1e-30), training).train(
        progress=False
    )
    np.testing.assert_allclose(run.predict().values, call(module.eval(), graph).detach(), atol=1e-5)


class SmallDifference(nn.Module):
    """Two products whose weights differ by a hundredth."""

    def __init__(self):
        super().__init__()
        self.one, self.other = (nn.Linear(WIDTH, WIDTH, bias=False) for _ in range(2))
        self.other.weight.data = self.one.weight.data + self.other.weight.data / 100

    def forward(self, x):
        return 100 * (self.one(x) - self.other(x))


class Steep(nn.Linear):
    """Nothing cancels in it, and no columns lie far apart."""

    def __init__(self):
        super().__init__(WIDTH, WIDTH)

    def forward(self, x):
        return (100 * super().forward(x)).sin()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no single rounding is unusual")
@pytest.mark.parametrize("magnifier", [SmallDifference, Steep])
def test_a_model_that_magnifies_the_usual_rounding_is_stopped_or_right(bench, magnifier):
    torch.manual_seed(0)
    module = InUnits(1)
    module.first = nn.Sequential(module.first, magnifier())
    with contextlib.suppress(stratum.DivergedError):
        assert error_in_training(module, bench) < 0.05
