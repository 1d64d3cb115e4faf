"""The two ways in which Stratum is compared with PyTorch: by its weights, and by its gradients."""

import numpy as np
import pytest
import torch

import stratum
from oracle.loop import TorchLoop, Weights

WEIGHT_TOLERANCE = 1e-5

# A rate so large that one step leaves nothing but the gradient, and exact as a power of two.
GRADIENT_PROBE = stratum.SGD(lr=2.0**60)

# How many times PyG's float32 error Stratum's may be. Where PyG is luckier than two roundings of a
# float32, it is counted as having made those.
ERROR_FACTOR = 4
LEAST_ERROR = 2 * np.finfo(np.float32).eps


def assert_same_training(run: stratum.Run, loop: TorchLoop) -> float:
    """Trains `loop` as long as `run`. Returns the largest difference between their weights."""
    first = loop.weights()
    for epoch in run.history:
        assert epoch.loss == pytest.approx(loop.train_epoch(), rel=1e-5), f"epoch {epoch.epoch}"
    ours, theirs = run.weights(), loop.weights()
    moved = max(np.abs(theirs[name] - first[name]).max() for name in theirs)
    assert moved > 100 * WEIGHT_TOLERANCE, "the weights moved too little for this to show anything"
    differences = {name: np.abs(ours[name] - theirs[name]).max() for name in theirs}
    assert max(differences.values()) <= WEIGHT_TOLERANCE, differences
    return max(differences.values())


def probed_gradients(run: stratum.Run, loop: TorchLoop) -> Weights:
    """`run` has taken one step of `GRADIENT_PROBE`, from the weights of `loop`."""
    stepped = run.weights()
    return {name: (it - stepped[name]) / GRADIENT_PROBE.lr for name, it in loop.weights().items()}


def layer_errors(gradients: Weights, exact: Weights) -> dict[str, float]:
    """Each layer's relative distance from the `exact` gradient."""

    def error(layer):
        names = [name for name in exact if _layer_of(name) == layer]
        found, wanted = (np.hstack([g[name].ravel() for name in names]) for g in (gradients, exact))
        return np.linalg.norm(found - wanted) / np.linalg.norm(wanted)

    return {layer: error(layer) for layer in map(_layer_of, exact)}


def gradient_errors(run: stratum.Run, loop: TorchLoop) -> dict[str, tuple[float, float]]:
    """For each layer, Stratum's and PyG's float32 gradient's relative distance from float64."""
    single = TorchLoop(loop.module, loop.graph, loop.job, torch.float32).gradients()
    exact = loop.gradients()
    ours, theirs = (layer_errors(it, exact) for it in (probed_gradients(run, loop), single))
    return {layer: (ours[layer], theirs[layer]) for layer in ours}


def assert_gradients_as_good_as_float32(run: stratum.Run, loop: TorchLoop) -> None:
    for layer, (ours, theirs) in gradient_errors(run, loop).items():
        assert ours <= ERROR_FACTOR * max(theirs, LEAST_ERROR), (layer, ours, theirs)


def _layer_of(name: str) -> str:
    return ".".join(name.split(".")[: 2 if name.startswith("convs") else 1])
