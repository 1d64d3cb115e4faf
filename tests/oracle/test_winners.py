"""A softmax's winners get minus the losers' gradient, whoever they are and wherever they live."""

import json

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg

import graphs
import stratum
from graphs import CLASSES, FEATURES
from harness import rewrite
from oracle.checks import GRADIENT_PROBE, assert_gradients_as_good_as_float32
from oracle.loop import TorchLoop

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


@pytest.mark.parametrize("tied", ["scores", "rows"])
@pytest.mark.parametrize("options", [{}, {"add_self_loops": False, "negative_slope": 0.0}])
def test_sources_that_tie_get_their_own_gradients(tmp_path, tied, options):
    torch.manual_seed(0)
    graph, module = graphs.messy(), pyg.GAT(FEATURES, 16, 2, CLASSES, heads=2, **options)
    if tied == "scores":
        module.convs[0].att_src.data.zero_()
    else:
        graph["x"] = graph["x"][np.arange(len(graph["x"])) % 5]
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph)
    pin = {"partitions": 3, "stages": 1, "hub_degree": 8}
    training, grid = stratum.Training(epochs=1, eval_every=0), {"nodes": 3, "machines": 2}
    job = stratum.Job(
        dataset, tmp_path / "run", module, GRADIENT_PROBE, training, cluster=grid, pin=pin
    )
    run = job.reference(tmp_path / "alone")
    assert_gradients_as_good_as_float32(run, TorchLoop(run.to_pyg(epoch=0), graph, job))
    assert job.train(progress=False).history[0].weights_sha256 == run.history[0].weights_sha256


def test_a_run_from_before_is_refused_though_its_trial_cannot_tell(tmp_path):
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graphs.directed())

    def train(epochs):
        torch.manual_seed(0)
        module, training = pyg.GAT(FEATURES, 16, 2, CLASSES), stratum.Training(epochs=epochs)
        stratum.Job(dataset, tmp_path / "run", module, training=training).train(progress=False)

    train(1)
    train(2)
    assignment = json.loads((path := tmp_path / "run/assignment.json").read_text())
    assert assignment["subject"]["arithmetic"].pop("spares_winners")
    rewrite(path, json.dumps(assignment))
    with pytest.raises(stratum.StratumError, match="computes this job otherwise"):
        train(3)
