"""The built-in models compute what PyG's do, on graphs chosen to be awkward."""

import pytest

import stratum
from graphs import AWKWARD
from oracle.checks import GRADIENT_PROBE, assert_gradients_as_good_as_float32, assert_same_training

MODELS = [stratum.GCN, stratum.SAGE, stratum.GCNII]


@pytest.mark.parametrize("graph", AWKWARD)
@pytest.mark.parametrize("model", MODELS)
def test_five_epochs_of_sgd_match_pyg_in_float64(twins, model, graph):
    assert_same_training(*twins(graph, model(4, 37), stratum.SGD(lr=0.1)))


@pytest.mark.parametrize("graph", AWKWARD)
@pytest.mark.parametrize("model", MODELS)
def test_each_layers_gradient_is_as_close_to_float64_as_pygs(twins, model, graph):
    assert_gradients_as_good_as_float32(*twins(graph, model(6, 37), GRADIENT_PROBE, epochs=1))


@pytest.mark.parametrize("width", [1, 7, 16, 130])
def test_any_width_works(twins, width):
    assert_same_training(*twins("messy", stratum.GCNII(2, width), stratum.SGD(lr=0.1)))


def test_gradients_stay_accurate_through_48_layers(twins):
    model = stratum.GCNII(48, 24, alpha=0.2, theta=1.5)
    assert_gradients_as_good_as_float32(*twins("few_labels", model, GRADIENT_PROBE, epochs=1))


@pytest.mark.parametrize("model", [stratum.GCN, stratum.GCNII])
def test_edge_weights_mean_what_they_mean_in_pyg(twins, model):
    assert_same_training(*twins("weighted_loops", model(4, 37), stratum.SGD(lr=0.1)))
    probe = twins("weighted_loops", model(6, 37), GRADIENT_PROBE, epochs=1)
    assert_gradients_as_good_as_float32(*probe)
