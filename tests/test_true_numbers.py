"""A number is reported under its true name, and one that is undefined is absent."""

import numpy as np
import pytest

import graphs
from harness import grid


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


def test_r2_of_equal_labels_is_absent_and_ends_no_run(lab):
    graph = graphs.regression()
    graph["y"][graph["val_mask"]] = 0.1
    training = {"epochs": 6, "eval_every": 1, "best_by": "val_score", "patience": 2}
    run = lab.train(lab.job(lab.dataset(graph), training=training))
    last = run.events("epoch_saved")[-1]
    assert (last["epoch"], last.get("val_score")) == (6, None)
    assert np.isfinite(last["test_score"])
    assert run.events("finished")[-1].get("best_epoch") is None


def test_a_rank_within_a_sample_has_another_name(lab):
    dataset = lab.dataset(graphs.linked(kinds=1))
    for negatives, prefix in ((399, "sampled_"), (400, "")):
        job = lab.job(dataset, training={"epochs": 1, "eval_negatives": negatives})
        said = lab.stratum("train", job).stderr
        last = job.run.events("epoch_saved")[-1]
        assert last["val_scores"][f"{prefix}mrr"] == last["val_score"]
        assert {f"{prefix}hits@10", "roc_auc"} < set(last["test_scores"])
        assert ("mrr" in last["val_scores"], "eval_negatives = 400" in said) == (
            not prefix,
            bool(prefix),
        )


def test_a_batch_without_a_training_vertex_does_not_lower_the_loss(lab):
    dataset = lab.dataset(graphs.directed() | {"train_mask": np.arange(400) == 7})
    tables = {"optimizer": {"lr": 0}, "model": {"dropout": 0}}
    losses = [
        train(
            lab.job(dataset, training={"epochs": 1, "batches_per_epoch": batches}, **tables)
        ).events("epoch_saved")[-1]["loss"]
        for train, batches in ((lab.reference, 1), (lab.reference, 50), (lab.train, 50))
    ]
    assert losses[1] == losses[2] == pytest.approx(losses[0])


@pytest.mark.parametrize("staleness", [1, 3])
def test_a_forecast_reads_no_version_beyond_the_staleness(lab, staleness):
    """Batch t has the loss of the initial weights for as long as its newest version is 0."""
    tables = {"optimizer": {"predict_weights": True}, "model": {"dropout": 0}}
    training = {"epochs": 6, "staleness": staleness}
    job = lab.job(lab.dataset(graphs.directed()), training=training, **tables, **grid(1, 3))
    for run in (lab.reference(job), lab.train(job)):
        epochs = run.events("epoch_saved")
        newest_age = [it["loss"] for it in epochs].count(epochs[0]["loss"]) - 1
        assert newest_age == staleness - 1
        oldest_age = staleness if newest_age else 0
        assert [it["staleness_seen"] for it in epochs] == [min(t, oldest_age) for t in range(6)]


def test_no_true_pair_is_taken_for_a_negative(lab):
    """Two cliques, whose features tell them apart. Half of all pairs are true."""
    side = np.arange(60) % 2
    pairs = np.random.default_rng(0).permutation(np.argwhere(side[:, None] == side)).T
    graph = {"x": np.eye(2)[side], "edge_index": pairs[:, :0]}
    dataset = lab.dataset(
        graph | {"train_edge_index": pairs[:, 300:], "val_edge_index": pairs[:, :300]}
    )
    job = lab.job(dataset, training={"epochs": 40, "metric": "roc_auc"}, **grid(3, 1))
    runs = lab.reference(job), lab.train(job)
    assert [it.events("epoch_saved")[-1]["val_score"] for it in runs] == [1, 1]
