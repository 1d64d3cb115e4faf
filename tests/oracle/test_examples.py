"""The networks of PyG's own examples train as they do in PyG, or are refused with a reason."""

import pytest
import torch
import torch_geometric.nn as pyg

import stratum
from graphs import CLASSES, FEATURES
from oracle.checks import assert_same_training
from pyg_models import MODELS

# By example: what it is built on, and the reason.
REFUSED = {
    "super_gat": (lambda: pyg.SuperGATConv(FEATURES, CLASSES), "vertex numbers"),
    "citation/cheb": (lambda: pyg.ChebConv(FEATURES, CLASSES, 2), "greatest of all"),
    "graph_unet": (lambda: pyg.GraphUNet(FEATURES, 8, CLASSES, 2), "graph_unet.py"),
}


@pytest.mark.parametrize("name", MODELS)
def test_an_example_trains_as_in_pyg(twins, name):
    torch.manual_seed(0)
    model = MODELS[name](FEATURES, CLASSES)
    run, loop = twins("undirected", model, stratum.SGD(lr=0.03), epochs=3, eval_every=3)
    assert_same_training(run, loop)
    val_loss = loop.loss(loop.logits(loop.module.eval()), loop.data["val_mask"])
    assert run.history[-1].val_loss == pytest.approx(val_loss.item(), rel=1e-5)


@pytest.mark.parametrize("name", REFUSED)
def test_an_example_that_cannot_run_is_refused(imported, tmp_path, name):
    make, reason = REFUSED[name]
    with pytest.raises(stratum.UnsupportedOperationError, match=reason):
        stratum.Job(imported("messy")[1], tmp_path / "run", make()).plan()
