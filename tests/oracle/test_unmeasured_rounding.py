"""Harm that no gradient can tell of."""

import contextlib
from dataclasses import replace

import numpy as np
import pytest
import torch
from safetensors.torch import save_file
from torch import nn

import graphs
import stratum
from oracle.plain import call
from oracle.test_int8_digits import WIDTH, InUnits, error_in_training
from stratum._command import execute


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


@pytest.mark.parametrize("magnifier", [SmallDifference, Steep])
def test_a_model_that_magnifies_the_usual_rounding_is_refused(bench, magnifier):
    torch.manual_seed(0)
    module = InUnits(1)
    module.first = nn.Sequential(module.first, magnifier())
    with pytest.raises(stratum.UnsupportedOperationError, match="magnifies rounding"):
        error_in_training(module, bench)


def steep_classifier():
    module = InUnits(1)
    module.first = nn.Sequential(module.first, Steep())
    module.last = nn.Sequential(nn.Linear(WIDTH, graphs.CLASSES), nn.LogSoftmax(1))
    return module


def test_also_if_it_ends_in_log_softmax(bench):
    job = replace(bench.job(steep_classifier), training=stratum.Training(precision="int8"))
    with pytest.raises(stratum.UnsupportedOperationError, match="magnifies rounding"):
        job.save(next(bench.places))


def test_but_not_in_int16_nor_once_its_run_has_begun(bench):
    job = bench.job(steep_classifier)
    wide, narrow = (
        replace(job, training=stratum.Training(epochs=1, precision=it)) for it in ("int16", "int8")
    )
    wide.train(progress=False)
    with pytest.warns(stratum.StratumWarning, match="magnifies rounding"):
        narrow.reference(next(bench.places), from_run=wide.run)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only a module's first weights are tried"
)
def test_weights_that_come_to_magnify_it_are_stopped_or_right(bench):
    """Weights that the job file names stand for those that a run has learned."""
    torch.manual_seed(0)
    module, graph = InUnits(1), graphs.messy()
    module.first = nn.Sequential(module.first, SmallDifference())
    y = call(module, graph).detach().numpy()
    save_file(module.state_dict(), later := next(bench.places))
    module.first[1].other.weight.data *= -1
    module.first[1].one.weight.data /= 100
    module.first[1].other.weight.data /= 100
    training = stratum.Training(epochs=1, eval_every=0, precision="int8")
    job = stratum.Job(
        bench.dataset(graph | {"y": y}), next(bench.places), module, training=training
    )
    file = job.save(next(bench.places).with_suffix(".toml"))
    later.replace(file.with_suffix(".initial.safetensors"))
    with contextlib.suppress(stratum.DivergedError):
        execute("reference", file, "--run", job.run)
        assert np.sqrt(job.open().history[0].loss / y.var(0).mean()) < 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the run's own graph is tried")
def test_so_is_a_prediction_on_a_new_graph_that_has_it_magnified(bench):
    def make():
        module = steep_classifier()
        module.first[0] = nn.Linear(graphs.FEATURES, WIDTH, bias=False)
        return module

    graph, training = graphs.messy(), stratum.Training(epochs=0, precision="int8")
    job = replace(bench.job(make, graph | {"x": graph["x"] / 100}), training=training)
    run = job.train(progress=False)
    with contextlib.suppress(stratum.DivergedError):
        found = run.predict(new_graph=bench.dataset(graph)).values
        exact = call(run.to_pyg(), graph).detach().numpy()
        assert (found - exact).std() < 0.05 * exact.std(0).mean()
