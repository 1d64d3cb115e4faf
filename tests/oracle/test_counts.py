"""A count is refused, unless it is listed in `ignore_state`."""

import collections
import itertools
import json
import os
import random
import time
import types
from functools import partial
from time import monotonic

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn import functional as F

from oracle.plain import WIDTH, around

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Logger:
    def __init__(self, file):
        self.file, self.lines, self.by_step = file, [], {}
        self.recent, self.ticks = collections.deque(maxlen=3), itertools.count()
        self.n, self.epoch, self.factor, self.last, self.started = 0, 0, 1.0, None, time.time()

    def count(self):
        self.n += 1
        return self.n

    def write(self, **fields):
        with open(self.file, "a") as file:
            file.write(json.dumps(fields) + "\n")


def tells_of_values(log, h):
    if log.count() % 1000 == 0:
        log.write(step=log.n, mean=h.mean().item(), bar="#" * (log.n // 1000))
        torch.save(h, log.file)
    return h


def keeps_a_history(log, h):
    log.by_step[log.count()] = time.time() - log.started
    log.lines.append(f"step {log.n}")
    log.recent.append(log.n)
    log.last = (log.n, "forward")
    return h


def ticks(log, h):
    log.lines.append(next(log.ticks))
    return h


def is_past_its_warm_up(log, h):
    log.n = max(log.n, 500)
    return h * min(log.count() / 100, 1)


def counts_epochs(log, h):
    if log.count() % 50 == 0:
        log.epoch += 1
        print(f"epoch {log.epoch}")
    return h


def decays_in_one_epoch(log, h):
    counts_epochs(log, h)
    if log.epoch * 3 == 111 and log.n % 50 == 7:
        log.factor = 0.5
    return h * log.factor


def combines_conditions(log, h):
    is_late, is_due = log.count() > 20 * 117, log.n % 13 == 12
    return -h if is_late and is_due else h


HARMLESS = [tells_of_values, keeps_a_history, ticks, is_past_its_warm_up, counts_epochs]
DECIDING = {
    "one epoch": decays_in_one_epoch,
    "two conditions": combines_conditions,
    "a window": lambda log, h: -h if 7 * 53 < log.count() * 2 < 7 * 54 else h,
    "a table": lambda log, h: h * {137: 0.5}.get(log.count(), 1),
    "a set": lambda log, h: -h if log.count() in {250, 750} else h,
    "a fraction": lambda log, h: h * (1 if 0.001 * log.count() < 30 else 2),
    "far ahead": lambda log, h: h if log.count() < 5e9 else -h,
    "dropout": lambda log, h: F.dropout(
        h, 0.1 if log.count() < 300 else 0.5, torch.is_grad_enabled()
    ),
    "the gradient": lambda log, h: h.detach() if log.count() > 300 else h,
    "evaluation": lambda log, h: -h if log.count() > 300 and not h.requires_grad else h,
    "the clock": lambda log, h: h if time.time() - log.started < 7200 else -h,
    "a clock by name": lambda log, h: h if monotonic() < 1e11 else -h,
    "ticks": lambda log, h: h if next(log.ticks) != 4 * 83 else -h,
    "messages": lambda log, h: log.lines.append("step") or (h if len(log.lines) < 300 else -h),
}


@pytest.mark.parametrize("habit", HARMLESS)
def test_one_that_is_listed_changes_nothing(bench, tmp_path, capsys, habit):
    log = Logger(tmp_path / "log")
    make = around(lambda m, h, g: habit(log, h))
    bench.assert_refused(r"`self.function.log.\w+` changes|`time` reaches outside", make)
    bench.run(make, ignore_state=["log", "time.time"])
    assert not (log.n or log.lines or log.file.exists() or capsys.readouterr().out)
    bench.assert_trains_as_in_torch(make, ignore_state=["log", "time.time"])


@pytest.mark.parametrize("name", DECIDING)
def test_one_that_decides_a_later_result_is_refused(bench, tmp_path, name):
    log, habit = Logger(tmp_path / "log"), DECIDING[name]
    bench.assert_refused("trace is made once", around(lambda m, h, g: habit(log, h)))


def test_so_is_one_in_a_tuple(bench):
    state = types.SimpleNamespace(held=(0,))

    def counting(m, h, g):
        state.held = (state.held[0] + 1,)
        return h if state.held[0] < 300 else -h

    bench.assert_refused("trace is made once", around(counting))


SCHEDULES = {
    "a list that is used up": lambda: partial(
        list.pop, [0.0] * 99 + [0.5] * 99 + [1.0] * 3 + [2.0] * 99
    ),
    "a long one": lambda: partial(list.pop, list(np.linspace(0, 1, 20_000))),
    "unseeded dice": lambda: lambda: 1 + random.Random().random(),
    "bits": lambda: np.random.PCG64(0).random_raw,
}


@pytest.mark.parametrize("name", SCHEDULES)
def test_or_that_is_no_count(bench, name):
    source = SCHEDULES[name]()
    bench.assert_refused("trace is made once", around(lambda m, h, g: h if source() > 0.1 else -h))


def test_batch_norms_count_is_one_too(bench):
    def warming_up(m, h, g):
        return m.norm(h) * (1 if m.norm.num_batches_tracked < 50 else 2)

    def telling(m, h, g):
        print(m.norm.num_batches_tracked.item())
        return m.norm(h)

    norm = partial(nn.BatchNorm1d, WIDTH)
    bench.assert_refused("`num_batches_tracked` changes", around(warming_up, norm=norm))
    bench.assert_trains_as_in_torch(
        around(telling, norm=norm), ignore_state=["num_batches_tracked"]
    )


@pytest.mark.parametrize("source", ["the system's bytes", "a string"])
def test_so_is_whatever_else_decides_a_result_late(bench, source):
    state = types.SimpleNamespace(text="")

    def habit(m, h, g):
        state.text += "."
        is_due = len(state.text) > 300 if source == "a string" else not any(os.urandom(5))
        return -h if is_due else h

    bench.assert_refused("trace is made once", around(habit))
