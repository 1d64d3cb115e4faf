"""The rest of a user's training loop: their loss, their optimizer, and their choice of epoch."""

import copy
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from sklearn import metrics
from torch import nn, optim
from torch.nn import functional as F
from torch.optim import lr_scheduler

import stratum
from graphs import CLASSES, FEATURES
from oracle.checks import assert_same_training
from oracle.loop import TorchLoop

WEIGHTS = torch.linspace(0.2, 3, CLASSES)


def sage(outputs=CLASSES, **options):
    torch.manual_seed(0)
    return pyg.GraphSAGE(FEATURES, 8, 2, outputs, **options)


def focal(out, y):
    each = F.cross_entropy(out, y, reduction="none")
    return (WEIGHTS[y] * (1 - (-each).exp()) ** 2 * each).mean()


def binary_focal(out, y):
    each = F.binary_cross_entropy_with_logits(out, y, reduction="none")
    right = out.sigmoid() * y + (1 - out.sigmoid()) * (1 - y)
    return (0.25 * y + 0.75 * (1 - y)) * each * (1 - right) ** 1.5


def weighted(out, y, **options):
    return F.cross_entropy(out, y, WEIGHTS.to(out.dtype), **options)


def by_hand(out, y):
    hot = torch.zeros_like(out).scatter_(1, y[:, None], 1)
    margin = (1 - out[torch.arange(len(y)), y][:, None] + out).relu() * (1 - hot)
    return margin.mean() + 0.1 * (out.softmax(1) - F.one_hot(y, CLASSES)).square().sum(1).mean() + 1


LOSSES = {
    "focal": ("messy", focal),
    "weighted": ("messy", partial(weighted, label_smoothing=0.1, ignore_index=2)),
    "nll": ("messy", lambda out, y: F.nll_loss(out.log_softmax(1), y)),
    "module": ("messy", nn.CrossEntropyLoss(label_smoothing=0.2)),
    "by_hand": ("messy", by_hand),
    "binary_focal": ("multi_label", binary_focal),
    "soft_classes": ("multi_label", weighted),
    "probabilities": ("multi_label", lambda out, y: F.binary_cross_entropy(out.sigmoid(), y)),
    "missing": ("missing_labels", None),
    "missing_focal": ("missing_labels", binary_focal),
    "robust": ("regression", lambda out, y: F.huber_loss(out, y) + F.l1_loss(out, y)),
    "smooth": (
        "regression",
        lambda out, y: F.smooth_l1_loss(out, y, beta=0.3) + F.mse_loss(out, y),
    ),
}

pytestmark = pytest.mark.filterwarnings("ignore::stratum.StratumWarning")


@pytest.mark.parametrize("name", LOSSES)
def test_a_users_loss_trains_as_in_torch(twins, name):
    graph, loss = LOSSES[name]
    model = sage(2 if graph == "regression" else CLASSES)
    run, loop = twins(graph, model, stratum.SGD(lr=0.2), loss, batches_per_epoch=2, eval_every=5)
    assert_same_training(run, loop)
    val_loss = loop.loss(loop.logits(), loop.data["val_mask"])
    assert run.history[-1].val_loss == pytest.approx(val_loss.item(), rel=1e-5)


def test_a_mean_over_labels_skips_the_missing_ones_too(twins):
    losses = binary_focal, lambda out, y: binary_focal(out, y).mean()
    each, mean = (twins("missing_labels", sage(), stratum.SGD(lr=0.2), it)[0] for it in losses)
    assert mean.history[-1].loss == pytest.approx(each.history[-1].loss, rel=1e-6)


REFUSED = [
    ("messy", partial(F.cross_entropy, reduction="sum"), "no mean"),
    ("messy", lambda out, y: F.cross_entropy(out, y).sqrt(), "no mean"),
    ("messy", lambda out, y: out.mean() * out.square().mean(), "no mean"),
    ("messy", lambda out, y: (out - out.mean(0)).square(), "no mean"),
    ("messy", lambda out, y: out.sum() / out.exp().sum(), "no mean"),
    ("messy", lambda out, y: weighted(out, y) + F.cross_entropy(out, y), "no mean"),
    ("messy", lambda out, y: F.cross_entropy(out, y, reduction="sum") / 9, "no mean"),
    ("messy", lambda out, y: out.mean() / len(y), "number of vertices"),
    ("messy", lambda out, y: F.cross_entropy(out[y > 0], y[y > 0]), "test_loop.py"),
    ("missing_labels", lambda out, y: binary_focal(out, y).sum(1).sqrt(), "labels are missing"),
]


@pytest.mark.parametrize(("graph", "loss", "reason"), REFUSED)
def test_a_loss_that_is_no_mean_of_vertices_is_refused(imported, tmp_path, graph, loss, reason):
    with pytest.raises(stratum.UnsupportedOperationError, match=reason):
        stratum.Job(imported(graph)[1], tmp_path / "run", sage(), loss=loss).plan()


def sgd_groups(model):
    first, second = (conv.parameters() for conv in model.convs)
    groups = [{"params": first, "momentum": 0, "lr": 0.3}, {"params": second, "nesterov": True}]
    optimizer = optim.SGD(groups, lr=0.1, momentum=0.9, weight_decay=0.01)
    return optimizer, lr_scheduler.StepLR(optimizer, 2, 0.5)


def adam_groups(model):
    """The norm is left out, and so is not learned."""
    first, second = (conv.parameters() for conv in model.convs)
    groups = [{"params": first, "weight_decay": 0.05, "betas": (0.5, 0.9)}, {"params": second}]
    optimizer = optim.Adam(groups, lr=0.01, eps=1e-3)
    return optimizer, lr_scheduler.CosineAnnealingLR(optimizer, 4, 0.001)


def adamw(model):
    return optim.AdamW(model.parameters(), lr=0.01, eps=1e-3), None


def amsgrad_in_one_group(model):
    first, second = (conv.parameters() for conv in model.convs)
    groups = [{"params": first, "amsgrad": True}, {"params": second}]
    return optim.AdamW(groups, lr=0.01, betas=(0.5, 0.3), eps=1e-3), None


@pytest.mark.parametrize("make", [sgd_groups, adam_groups, adamw, amsgrad_in_one_group])
def test_torchs_own_optimizer_is_taken_as_it_is(imported, tmp_path, make):
    (graph, dataset), model = imported("messy"), sage(norm="batch_norm")
    plain = stratum.Job(dataset, tmp_path / "run", model, training=stratum.Training(epochs=5))
    loop, (optimizer, scheduler) = TorchLoop(model, graph, plain), make(model)
    theirs, their_scheduler = make(loop.module)
    loop.optimizers, loop.schedulers = [theirs], [their_scheduler] * bool(their_scheduler)
    job = replace(plain, optimizer=optimizer, scheduler=scheduler)
    assert_same_training(job.reference(job.run), loop)


class Regularised(nn.Linear):
    """It leaves a term of the loss in an attribute, and its output in a dictionary."""

    def __init__(self):
        super().__init__(FEATURES, CLASSES)
        self.penalty, self.seen = 0.0, {}

    def forward(self, x, edge_index):
        self.seen["logits"] = logits = super().forward(x)
        self.penalty = logits.square().mean()
        return logits


def test_a_term_that_the_model_stores_for_the_loss_is_refused(imported, tmp_path):
    job = stratum.Job(imported("messy")[1], tmp_path / "run", model := Regularised())
    for term in (lambda: model.penalty, lambda: model.seen["logits"].mean()):
        with pytest.raises(stratum.UnsupportedOperationError, match="auxiliary loss"):
            replace(job, loss=lambda z, y, term=term: F.cross_entropy(z, y) + term()).plan()
    replace(job, loss=F.cross_entropy).plan()
    assert (model.penalty, model.seen) == (0.0, {})


def test_an_optimizer_that_cannot_be_followed_is_refused(imported, tmp_path):
    model = sage()
    used = optim.Adam(model.parameters())
    sum(it.sum() for it in model.parameters()).backward()
    used.step()
    refused = {
        "Adadelta": optim.Adadelta(model.parameters()),
        "maximize": optim.Adam(model.parameters(), maximize=True),
        "has taken steps": used,
        "`model` has not": optim.Adam(copy.deepcopy(model).parameters()),
        "has a scheduler": sgd_groups(model)[0],
    }
    for reason, optimizer in refused.items():
        with pytest.raises(stratum.BadInputError, match=reason):
            stratum.Job(imported("messy")[1], tmp_path / "run", model, optimizer).plan()


def test_clipping_that_would_count_a_parameter_outside_the_optimizer_is_refused(imported, tmp_path):
    model = sage()
    optimizer = optim.SGD(model.convs[1].parameters())
    job = stratum.Job(imported("messy")[1], tmp_path / "run", model, optimizer, clip_grad_norm=0.1)
    with pytest.raises(stratum.UnsupportedOperationError, match="convs.0(?s:.*)test_loop.py.*line"):
        job.plan()
    model.convs[0].requires_grad_(False)
    job.plan()


SCORES = {
    "average_precision": metrics.average_precision_score,
    "roc_auc": metrics.roc_auc_score,
    "macro_f1": lambda y, logits: metrics.f1_score(y, logits > 0),
}


@pytest.mark.parametrize("metric", [*SCORES, "accuracy"])
def test_scores_skip_missing_labels(twins, metric):
    run, loop = twins("missing_labels", sage(), stratum.Adam(lr=0.02), eval_every=5, metric=metric)
    mask = loop.graph["val_mask"]
    logits, y = loop.logits(run.to_pyg().double()).detach().numpy()[mask], loop.graph["y"][mask]
    known = ~np.isnan(y)
    if metric == "accuracy":
        expected = ((logits > 0) == y)[known].mean()
    else:
        columns = zip(y.T, logits.T, known.T, strict=True)
        expected = np.mean([SCORES[metric](a[there], b[there]) for a, b, there in columns])
    assert run.history[-1].val_score == pytest.approx(expected, abs=1e-5)


def test_a_cluster_keeps_the_epoch_of_best_score_under_a_users_loss(imported, tmp_path):
    training = stratum.Training(
        epochs=60,
        eval_every=1,
        keep_epochs=1,
        patience=6,
        metric="average_precision",
        best_by="val_score",
    )
    job = stratum.Job(
        imported("missing_labels")[1],
        tmp_path / "run",
        sage(),
        stratum.Adam(lr=0.1),
        training,
        loss=binary_focal,
        cluster={"nodes": 4, "machines": 2},
        pin={"partitions": 2, "stages": 2},
    )
    run, alone = job.train(progress=False), job.reference(tmp_path / "alone")
    assert [(e.weights_sha256, e.val_score) for e in run.history] == [
        (e.weights_sha256, e.val_score) for e in alone.history
    ]
    best = max(run.history, key=lambda epoch: epoch.val_score)
    assert best != min(run.history, key=lambda epoch: epoch.val_loss), "the two must differ here"
    assert run.best == best and run.events()[-1]["best_epoch"] == best.epoch == len(run.history) - 6
    assert run.weights("best")
    with pytest.raises(stratum.BadInputError, match="best_by"):
        replace(job, training=replace(training, best_by="val_loss")).train(progress=False)
