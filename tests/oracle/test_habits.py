"""Optimizers, schedules, losses, staleness and metrics, against torch and scikit-learn."""

import numpy as np
import pytest
import safetensors.numpy
import torch
from sklearn import metrics

import graphs
import stratum
from oracle.checks import assert_same_training
from stratum import SGD, Adam, AdamW

MODEL = stratum.GCNII(3, 21)

# Adam divides a gradient by its own size, so its `eps` is what keeps the rounding of a gradient
# near zero from becoming a whole step, in torch's float32 as much as here.
OPTIMIZERS = {
    "momentum": SGD(lr=0.05, momentum=0.9, dampening=0.1, weight_decay=0.01),
    "predicted weights": SGD(lr=0.05, momentum=0.9, predict_weights=True),
    "nesterov": SGD(lr=0.05, momentum=0.8, nesterov=True),
    "adam": Adam(lr=0.003),
    "adam options": Adam(lr=0.01, betas=(0.8, 0.9), eps=1e-4, weight_decay=0.02),
    "amsgrad": Adam(lr=0.01, betas=(0.5, 0.5), eps=1e-4, amsgrad=True),
    "adamw": AdamW(lr=0.01, eps=1e-5),
    "decay by group": Adam(lr=0.01, eps=1e-5, weight_decay={"encoder": 5e-4, "convs": 0.01}),
    "clipping": SGD(lr=1.0, momentum=0.5, clip_grad_norm=0.05),
    "clipping that never bites": SGD(lr=0.1, clip_grad_norm=100.0),
    "step": SGD(lr=0.2, schedule=stratum.StepLR(3, gamma=0.5)),
    "exponential": AdamW(lr=0.01, eps=1e-5, schedule=stratum.ExponentialLR(0.8)),
    "cosine": SGD(lr=0.2, schedule=stratum.CosineAnnealingLR(8, eta_min=0.01)),
    "warmup": SGD(lr=0.2, warmup_epochs=4, schedule=stratum.ExponentialLR(0.9)),
}


@pytest.mark.parametrize("name", OPTIMIZERS)
def test_optimizers_match_torchs(twins, name):
    assert_same_training(*twins("messy", MODEL, OPTIMIZERS[name], epochs=8))


@pytest.mark.parametrize("staleness", [1, 3, 7])
@pytest.mark.parametrize("name", ["momentum", "decay by group", "predicted weights"])
def test_staleness_matches_a_loop_with_delayed_weights(twins, name, staleness):
    assert_same_training(*twins("messy", MODEL, OPTIMIZERS[name], epochs=12, staleness=staleness))


@pytest.mark.parametrize("staleness", [0, 4])
@pytest.mark.parametrize("model", [stratum.GCN, stratum.SAGE, stratum.GCNII])
def test_batches_and_dropout_match_torch_given_the_same_draws(twins, model, staleness):
    training = {"batches_per_epoch": 3, "staleness": staleness, "seed": 3}
    assert_same_training(*twins("messy", model(3, 21, dropout=0.4), OPTIMIZERS["step"], **training))


@pytest.mark.parametrize("graph", ["messy", "multi_label"])
def test_class_weights_match_torchs(twins, graph):
    assert_same_training(*twins(graph, MODEL, SGD(lr=0.1), class_weights=[0.1, 1, 3, 0, 2]))


def test_regression_is_mean_squared_error(twins):
    assert_same_training(*twins("regression", MODEL, SGD(lr=0.05)))


def class_roc_auc(y, logits):
    return metrics.roc_auc_score(y, torch.tensor(logits).softmax(1), multi_class="ovr")


SCORES = {
    ("messy", None): lambda y, z: metrics.accuracy_score(y, z.argmax(1)),
    ("messy", "f1"): lambda y, z: metrics.f1_score(y, z.argmax(1), average="micro"),
    ("messy", "macro_f1"): lambda y, z: metrics.f1_score(y, z.argmax(1), average="macro"),
    ("messy", "roc_auc"): class_roc_auc,
    ("multi_label", None): lambda y, z: metrics.f1_score(y, z > 0, average="micro"),
    ("multi_label", "accuracy"): lambda y, z: metrics.accuracy_score(y.ravel(), z.ravel() > 0),
    ("multi_label", "macro_f1"): lambda y, z: metrics.f1_score(y, z > 0, average="macro"),
    ("multi_label", "roc_auc"): metrics.roc_auc_score,
    ("regression", None): metrics.r2_score,
}


@pytest.mark.parametrize(("graph", "metric"), SCORES)
def test_scores_match_scikit_learns(twins, graph, metric):
    model = stratum.SAGE(2, 21, dropout=0.2)
    run, loop = twins(graph, model, Adam(lr=0.02), epochs=25, eval_every=25, metric=metric)
    with torch.no_grad():
        logits = loop.logits(run.to_pyg().double())
    last = run.history[-1]
    assert last.val_loss == pytest.approx(loop.loss(logits, loop.data["val_mask"]).item(), 1e-5)
    for score, mask in ((last.val_score, "val_mask"), (last.test_score, "test_mask")):
        rows = loop.graph[mask]
        expected = SCORES[graph, metric](loop.graph["y"][rows], logits.numpy()[rows])
        assert score == pytest.approx(expected, abs=1e-5)


@pytest.mark.parametrize("label", [0.0, 0.1, 3.0])
def test_labels_that_are_all_equal_give_no_perfect_r2(tmp_path, label):
    graph = graphs.regression()
    graph["y"][graph["val_mask"]] = label
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph)
    job = stratum.Job(dataset, tmp_path / "run", MODEL, training=stratum.Training(epochs=1))
    assert job.reference(job.run).history[-1].val_score is None


@pytest.mark.parametrize("label", [0.0, 0.1, 3.0])
def test_a_target_of_equal_labels_counts_as_zero_beside_others(tmp_path, label):
    graph = graphs.regression()
    rows = graph["val_mask"]
    graph["y"][rows, 0] = label
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph)
    job = stratum.Job(dataset, tmp_path / "run", MODEL, training=stratum.Training(epochs=1))
    run = job.reference(job.run)
    with torch.no_grad():
        outputs = run.to_pyg()(torch.tensor(graph["x"]), torch.tensor(graph["edge_index"])).numpy()
    other = metrics.r2_score(graph["y"][rows, 1], outputs[rows, 1])
    assert run.history[-1].val_score == pytest.approx(other / 2, abs=1e-5)


def test_training_starts_from_given_weights(twins, tmp_path):
    given = twins("messy", MODEL, Adam(lr=0.01), seed=5)[0].weights()
    safetensors.numpy.save_file(given, tmp_path / "given.safetensors")
    model = stratum.GCNII(3, 21, initial_weights=tmp_path / "given.safetensors")
    run, loop = twins("messy", model, SGD(lr=0.1))
    np.testing.assert_equal(run.weights(0), given)
    assert_same_training(run, loop)


def test_given_weights_of_another_shape_are_refused_by_name(twins, tmp_path):
    twins("messy", MODEL, Adam())[0].export(tmp_path / "given.safetensors")
    with pytest.raises(stratum.BadInputError, match="encoder"):
        twins("messy", stratum.GCNII(3, 22, initial_weights=tmp_path / "given.safetensors"), Adam())


def test_given_weights_of_a_deeper_model_are_refused_by_name(twins, tmp_path):
    twins("messy", MODEL, Adam())[0].export(tmp_path / "given.safetensors")
    with pytest.raises(stratum.BadInputError, match="no convs.2.weight1"):
        twins("messy", stratum.GCNII(2, 21, initial_weights=tmp_path / "given.safetensors"), Adam())


def test_early_stopping_waits_its_patience_and_keeps_the_best(twins):
    run, loop = twins("messy", MODEL, Adam(lr=0.05), epochs=500, eval_every=1, patience=7)
    assert run.history[-1].epoch == run.best.epoch + 7 < 500
    assert run.events()[-1]["best_epoch"] == run.best.epoch
    logits = loop.logits(run.to_pyg(epoch="best").double())
    assert loop.loss(logits, loop.data["val_mask"]).item() == pytest.approx(run.best.val_loss, 1e-5)


def test_patience_ends_no_run_between_evaluations(twins):
    run, _ = twins("regression", MODEL, SGD(lr=0.005), epochs=40, eval_every=10, patience=5)
    assert run.best.epoch == run.history[-1].epoch == 40


def test_patience_ends_a_run_that_was_made_longer_where_it_ends_any_other(lab):
    training = {"epochs": 200, "eval_every": 1, "patience": 20}
    job = lab.job(lab.dataset(graphs.messy()), optimizer={"lr": 0.03}, training=training)
    best = lab.reference(job).events("finished")[0]["best_epoch"]
    # The first leg ends at the very best epoch, which the schedule passes over.
    job.update(training={"eval_every": best - 3, "patience": best - 3})
    whole = lab.reference(job).latest_epoch()
    job.update(training={"eval_every": best - 3, "patience": best - 3, "epochs": best})
    assert lab.train(job).events("finished")[0]["best_epoch"] == best
    assert lab.train(job.update(training={"epochs": 200})).latest_epoch() == whole


TARGETS = {
    "millions": lambda y: y * 3e6,
    "a few millions": lambda y: np.where(np.arange(len(y))[:, None] % 5000 == 0, 1e8, y),
    "far apart": lambda y: y * [1e2, 1e-6],
    "far from zero": lambda y: y + 1e7,
    "tiny": lambda y: y * 1e-25,
}


@pytest.mark.parametrize("targets", TARGETS)
def test_regression_is_scored_at_any_scale(tmp_path, targets):
    graph = graphs.directed(vertices=40_000, edges=80_000)
    y = TARGETS[targets](graph["x"][:, :2]).astype(np.float32)
    dataset = stratum.Dataset.from_arrays(tmp_path / "data", **graph | {"y": y})
    job = stratum.Job(dataset, tmp_path / "run", MODEL, training=stratum.Training(epochs=1))
    run = job.reference(job.run)
    with torch.no_grad():
        inputs = torch.tensor(graph["x"]).double(), torch.tensor(graph["edge_index"])
        found = run.to_pyg().double()(*inputs).numpy()
    val, test = ((y[graph[m]].astype(float), found[graph[m]]) for m in ("val_mask", "test_mask"))
    last = run.history[-1]
    assert last.val_loss == pytest.approx(metrics.mean_squared_error(*val), rel=1e-5)
    for score, pair in ((last.val_score, val), (last.test_score, test)):
        assert 1 - score == pytest.approx(1 - metrics.r2_score(*pair), rel=1e-5)


def test_class_weights_that_batches_cannot_weigh_are_refused(twins):
    with pytest.raises(stratum.BadInputError, match="class_weights differ"):
        twins("messy", MODEL, SGD(), batches_per_epoch=60, class_weights=[1, 1, 1, 1, 1e30])
