"""A number is reported under its true name, and one that is undefined is absent."""

import numpy as np
import pytest

import graphs


@pytest.mark.parametrize(
    ("metric", "held_out", "dtype"), [("roc_auc", 1, "i8"), ("average_precision", 0, "f4")]
)
def test_an_undefined_score_is_absent_and_ends_no_run(lab, metric, held_out, dtype):
    graph = graphs.directed()
    y = (graph["x"][:, 0] > graph["x"][:, 0].mean()).astype(dtype)
    dataset = lab.dataset(graph | {"y": y, "val_mask": graph["val_mask"] & (y == held_out)})
    training = {
        "epochs": 6,
        "eval_every": 1,
        "metric": metric,
        "best_by": "val_score",
        "patience": 2,
    }
    run = lab.train(lab.job(dataset, training=training))
    last = run.events("epoch_saved")[-1]
    assert (last["epoch"], last.get("val_score")) == (6, None)
    assert np.isfinite([last["val_loss"], last["test_score"]]).all()
    assert run.events("finished")[-1].get("best_epoch") is None
