"""What only large data shows is computed as the third release computed it.

A run's trial of arithmetic is too small to notice such a change. So whoever makes one here must
name it in `crates/model/src/revisions.rs`, which keeps stored runs from resuming in silence.
"""

import numpy as np
import pytest
import torch
from torch_geometric.nn import GAT, GraphSAGE

import stratum

VERTICES, FEATURES, CLASSES = 6000, 40, 5
MODELS = {
    "gcnii": lambda: stratum.GCNII(2, 272, dropout=0.1),
    "attention": lambda: drawn(GAT(FEATURES, 32, 2, CLASSES, heads=2, v2=True)),
    "maximum": lambda: drawn(GraphSAGE(FEATURES, 130, 2, CLASSES, aggr="max", norm="layer_norm")),
}
# The last weights' hash, and their validation loss.
RELEASED = {
    ("gcnii", "float32"): ("1489fd9dc64699ec", 1.608433063289231),
    ("gcnii", "int16"): ("657f18cb53783314", 1.6084334799732218),
    ("gcnii", "int8"): ("7ce6952772a80b33", 1.6084520980012151),
    ("attention", "float32"): ("9f161411ed1f1d98", 1.6150558234078347),
    ("maximum", "float32"): ("ec534cda5919cde5", 1.6374607587004124),
}


def drawn(module):
    """With weights that depend on no version of torch."""
    dice = np.random.RandomState(0)
    for it in module.parameters():
        it.data = torch.tensor(dice.uniform(-0.2, 0.2, it.shape), dtype=torch.float32)
    return module


@pytest.fixture(scope="module")
def dataset(tmp_path_factory):
    """It has many tiles, and a hub whose sums are split."""
    dice, ids = np.random.RandomState(0), np.arange(VERTICES)
    edges = np.hstack([dice.randint(VERTICES, size=(2, 4 * VERTICES)), [ids, 0 * ids]])
    x = dice.uniform(-1, 1, (VERTICES, FEATURES)).astype("f4")
    labels = {"y": x[:, :CLASSES].argmax(1), "train_mask": ids % 2 == 0, "val_mask": ids % 2 == 1}
    folder = tmp_path_factory.mktemp("large") / "data"
    return stratum.Dataset.from_arrays(folder, x=x, edge_index=edges, keep_order=True, **labels)


@pytest.mark.parametrize(("model", "precision"), RELEASED)
def test_it_has_the_releases_bits(dataset, tmp_path, model, precision):
    training = stratum.Training(epochs=2, eval_every=2, precision=precision)
    job = stratum.Job(dataset, tmp_path / "run", MODELS[model](), training=training)
    last = job.reference(job.run).history[-1]
    assert (last.weights_sha256[:16], last.val_loss) == RELEASED[model, precision]
