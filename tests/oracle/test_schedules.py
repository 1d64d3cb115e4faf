"""torch's other optimizers and schedulers, for more steps than the check before a job takes."""

import time
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
import torch
from torch import optim
from torch.nn import functional as F
from torch.optim import lr_scheduler

import graphs
import stratum
from oracle.plain import around, assert_same_bits_on_a_cluster, call

GRAPH, PLAIN = graphs.messy(), around(lambda m, h, g: h.tanh())


def warmed_up(optimizer):
    parts = lr_scheduler.LinearLR(optimizer), lr_scheduler.CosineAnnealingWarmRestarts(optimizer, 4)
    return lr_scheduler.SequentialLR(optimizer, list(parts), [3])


CASES = {
    "RMSprop": (optim.RMSprop, partial(lr_scheduler.MultiStepLR, milestones=[2, 7])),
    "centered": (
        partial(optim.RMSprop, centered=True, alpha=0.9),
        partial(lr_scheduler.CyclicLR, base_lr=1e-3, max_lr=1e-2, step_size_up=3),
    ),
    "Adagrad": (partial(optim.Adagrad, lr_decay=0.1, initial_accumulator_value=0.01), warmed_up),
    "RAdam": (
        optim.RAdam,
        partial(lr_scheduler.LambdaLR, lr_lambda=[lambda at: 5 / (at + 1), lambda at: at]),
    ),
    "Adam": (optim.Adam, partial(lr_scheduler.OneCycleLR, max_lr=0.05, total_steps=12)),
}


def job_of(bench, kind, schedule, epochs=12):
    def optimizer(m):
        groups = [{"params": m.first.parameters()}, {"params": m.last.parameters(), "lr": 0.02}]
        return kind(groups, lr=0.01, weight_decay=0.01)

    job = bench.job(PLAIN, GRAPH, optimizer, epochs=epochs)
    return replace(job, scheduler=schedule(job.optimizer))


@pytest.mark.parametrize("name", CASES)
def test_it_steps_as_in_torch(bench, name):
    job, mask = job_of(bench, *CASES[name]), GRAPH["train_mask"]
    run = job.reference(job.run)
    for _ in run.history:
        job.optimizer.zero_grad()
        F.cross_entropy(call(job.model, GRAPH)[mask], torch.tensor(GRAPH["y"][mask])).backward()
        job.optimizer.step()
        job.scheduler.step()
    for name, weights in run.weights().items():
        np.testing.assert_allclose(weights, job.model.state_dict()[name], atol=1e-5, err_msg=name)


def test_a_run_goes_on_for_more_epochs(bench):
    job = job_of(bench, *CASES["RAdam"], epochs=2)
    first, longer = job._learning(), replace(job, training=stratum.Training(epochs=900))._learning()
    assert first[1] == longer[1]


def test_a_schedule_that_ends_too_soon_or_watches_the_loss_is_refused(bench):
    with pytest.raises(stratum.BadInputError, match="`scheduler` failed.*12"):
        job_of(bench, *CASES["Adam"], epochs=20).plan()
    with pytest.raises(stratum.UnsupportedOperationError, match="depends only on the epoch"):
        job_of(bench, optim.Adam, lr_scheduler.ReduceLROnPlateau).plan()


class LateDecay(lr_scheduler.ConstantLR):
    def get_lr(self):
        self.optimizer.param_groups[0]["weight_decay"] = 0.1 * (self.last_epoch > 8)
        return super().get_lr()


def test_so_is_one_that_changes_more_or_reads_the_clock(bench):
    with pytest.raises(stratum.UnsupportedOperationError, match="more than the rate"):
        job_of(bench, optim.Adam, LateDecay).plan()
    timed = partial(lr_scheduler.LambdaLR, lr_lambda=lambda _: min(1, time.time()))
    with pytest.raises(stratum.UnsupportedOperationError, match="`time` reaches outside"):
        job_of(bench, optim.Adam, timed).plan()


def test_the_rate_the_norms_and_the_training_score_are_logged(bench):
    job = job_of(bench, *CASES["RMSprop"], epochs=3)
    run, mask, y = assert_same_bits_on_a_cluster(job), GRAPH["train_mask"], torch.tensor(GRAPH["y"])
    before, last = run.to_pyg(epoch=2), run.history[-1]
    F.cross_entropy(call(before, GRAPH)[mask], y[mask]).backward()
    gradients = [[], []]
    for it in run._trained_operations()["parameters"]:
        gradients[it["layer"]].append(before.get_parameter(it["name"]).grad)
    norms = [torch.nn.utils.get_total_norm(it).item() for it in gradients]
    assert last.grad_norms == pytest.approx(norms, rel=5e-3)
    assert [it.lr for it in run.history] == pytest.approx([0.01, 0.01, 0.001])
    is_right = call(run.to_pyg(), GRAPH).argmax(1) == y
    assert last.train_score == pytest.approx(is_right[mask].float().mean().item())
