"""What a module or a loss keeps between calls is found wherever it is, and left as it was."""

import itertools
import logging
import random
import time
import types
from functools import partial

import numpy as np
import pytest
import torch
import torch_geometric.nn as pyg
from torch import nn
from torch.nn import functional as F

import graphs
from graphs import CLASSES, FEATURES
from oracle.plain import WIDTH, around

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

STEPS, DICE = 0, np.random.default_rng(0)
STARTED, SPENT = None, 0.0


def count_globally():
    global STEPS
    STEPS += 1
    return STEPS


def count_in_a_closure():
    steps = 0

    def count():
        nonlocal steps
        steps += 1
        return steps

    return count


class Counter:
    __slots__ = ("steps",)
    shared = 0

    def __init__(self):
        self.steps = 0

    def count(self):
        self.steps += 1
        return self.steps

    def count_in_the_class(self):
        Counter.shared += 1
        return Counter.shared


def count_in(holder):
    holder.steps += 1
    return holder.steps


def count_by_default(steps=[0]):  # noqa: B006
    steps[0] += 1
    return steps[0]


# Each gives numbers below 100 for a long time.
SOURCES = {
    "a global": lambda: count_globally,
    "a closure": count_in_a_closure,
    "a slot": lambda: Counter().count,
    "a class": lambda: Counter().count_in_the_class,
    "a namespace": lambda: partial(count_in, types.SimpleNamespace(steps=0)),
    "an array": lambda: partial(count_in, types.SimpleNamespace(steps=np.zeros(1))),
    "a default": lambda: count_by_default,
    "an iterator": lambda: partial(next, itertools.count()),
    "a generator": lambda: partial(next, (it for it in range(1000))),
    "a script's dice": lambda: lambda: DICE.random(),
    "a method of dice": lambda: random.Random(0).random,
    "unseeded dice": lambda: lambda: np.random.default_rng().random(),
    "the system's dice": lambda: lambda: random.SystemRandom().random(),
}


@pytest.mark.parametrize("user", ["module", "loss"])
@pytest.mark.parametrize("name", SOURCES)
def test_a_number_that_changes_from_call_to_call_is_refused(bench, name, user):
    source, before = SOURCES[name](), (STEPS, Counter.shared, DICE.bit_generator.state)
    if user == "module":
        bench.assert_refused("`F.dropout`", around(lambda m, h, g: h if source() < 100 else -h))
    else:
        bench.assert_refused(
            "`F.dropout`",
            around(lambda m, h, g: h),
            loss=lambda z, y: F.cross_entropy(z if source() < 100 else -z, y),
        )
    assert before == (STEPS, Counter.shared, DICE.bit_generator.state)


def test_what_is_only_counted_or_logged_changes_nothing(bench):
    log, tally = [], types.SimpleNamespace(steps=0, evaluations=0)

    def counted(m, h, g):
        tally.steps += m.training
        tally.evaluations += not m.training
        log.append(h.size(1))
        return h

    def loss(z, y):
        count_globally()
        return F.cross_entropy(z, y)

    bench.run(around(counted), loss=loss, ignore_state=["log", "tally", "STEPS"])
    assert (log, tally.steps, tally.evaluations) == ([], 0, 0)
    bench.assert_refused("log` changes", around(lambda m, h, g: counted(m, h, g) * (len(log) < 99)))


def printing(x):
    count_globally()
    print(f"step {STEPS:4d}", STEPS)
    return x


def logging_now_and_then(x):
    count_globally()
    message = f"step {STEPS}"
    if STEPS % 100 == 0:
        logging.getLogger(__name__).info(message)
    logging.getLogger(__name__).warning("step %d", STEPS)
    return x


def timing(x):
    global STARTED, SPENT
    STARTED = time.perf_counter()
    SPENT += time.perf_counter() - STARTED
    return x


def reading_its_message(x):
    count_globally()
    message = f"step {STEPS}"
    print(message)
    return x if len(message) < 10 else -x


def doing_more_than_printing(x):
    count_globally()
    if STEPS > 9999:
        print("warmed up")
        x = -x
    return x


def reading_the_stored_time(x):
    global STARTED
    STARTED = time.perf_counter()
    return x if STARTED < 1e12 else -x


class Schedule:
    factor = 1.0

    def warn(self):
        Schedule.factor = 0.5


def warning_in_its_own_way(x):
    count_globally()
    schedule = Schedule()
    if STEPS > 9999:
        schedule.warn()
    return x * schedule.factor


def reading_its_locals(x):
    count_globally()
    late = int(STEPS > 9999)  # noqa: F841
    return x * (1 + locals()["late"])


def catching_what_a_count_raises(x):
    count_globally()
    try:
        factor = 0.5 + 0.5 ** (9999 // STEPS)
    except TypeError:
        factor = 0.5
    return x * factor


def used_by(user, habit):
    if user == "module":
        return {"make": around(lambda m, h, g: habit(h))}
    return {"make": around(lambda m, h, g: h), "loss": lambda z, y: F.cross_entropy(habit(z), y)}


@pytest.mark.parametrize("user", ["module", "loss"])
@pytest.mark.parametrize("habit", [printing, logging_now_and_then, timing])
def test_a_count_in_a_message_or_a_stored_time_changes_nothing(bench, monkeypatch, habit, user):
    for name, value in {"STEPS": 0, "STARTED": None, "SPENT": 0.0}.items():
        monkeypatch.setitem(globals(), name, value)
    names = ["STEPS", "STARTED", "SPENT", "time.perf_counter"]
    bench.assert_trains_as_in_torch(**used_by(user, habit), ignore_state=names)


@pytest.mark.parametrize("user", ["module", "loss"])
@pytest.mark.parametrize(
    "habit",
    [
        *(reading_its_message, doing_more_than_printing, reading_the_stored_time),
        *(warning_in_its_own_way, reading_its_locals, catching_what_a_count_raises),
    ],
)
def test_one_that_decides_the_result_is_refused(bench, habit, user):
    bench.assert_refused("trace is made once", **used_by(user, habit))


def test_so_is_a_time_that_marks_the_first_call_or_that_the_loss_reads(bench, monkeypatch):
    monkeypatch.setitem(globals(), "STARTED", None)
    bench.assert_refused(
        "earlier calls", around(lambda m, h, g: timing(-h if STARTED is None else h))
    )
    bench.assert_refused(
        "trace is made once",
        around(lambda m, h, g: timing(h)),
        loss=lambda z, y: F.cross_entropy(z if STARTED < 1e12 else -z, y),
    )


def test_a_count_may_be_formatted_for_a_logger_of_ones_own(bench):
    def note(message):
        print(message)

    def noting(m, h, g):
        count_globally()
        note(f"step {STEPS}")
        return h

    bench.run(around(noting), ignore_state=["STEPS"])


def test_a_count_that_the_module_and_the_loss_share_is_refused(bench):
    tally = types.SimpleNamespace(steps=0)

    def counting(x):
        tally.steps += 1
        return x

    def reading(x):
        return x if tally.steps < 99 else -x

    for first, second in [(counting, reading), (reading, counting)]:
        make = around(lambda m, h, g, first=first: first(h))
        bench.assert_refused(
            "trace is made once", make, loss=lambda z, y, it=second: F.cross_entropy(it(z), y)
        )


def tagged():
    alpha = nn.Parameter(torch.full((1,), -1.0))
    alpha.multiplier = 3.0
    return alpha


QUESTIONS = {
    "is it a parameter": lambda m, h, g: h * (m.alpha if isinstance(m.alpha, nn.Parameter) else 2),
    "its attribute": lambda m, h, g: h * m.alpha * getattr(m.alpha, "multiplier", 1.0),
    "named as a cache": lambda m, h, g: h if m._cached_shift is None else h - m._cached_shift,
}


@pytest.mark.parametrize("name", QUESTIONS)
def test_a_module_gets_the_answers_that_torch_would_give(bench, name):
    shift = partial(torch.ones, WIDTH)
    bench.assert_trains_as_in_torch(around(QUESTIONS[name], alpha=tagged, _cached_shift=shift))


class FromData(nn.Module):
    def __init__(self, arguments):
        super().__init__()
        self.arguments, self.conv = arguments, pyg.GCNConv(FEATURES, CLASSES)

    def forward(self, data):
        return self.conv(*self.arguments(data))


def test_what_a_data_may_or_may_not_hold_decides_nothing(bench):
    def either(data):
        return data.x, data.adj_t if "adj_t" in data else data.edge_index

    def labelled(data):
        return data.x if data.y is None else data.x * data.train_mask[:, None], data.edge_index

    bench.assert_trains_as_in_torch(partial(FromData, lambda data: (data.x, data.edge_index)))
    bench.assert_refused("either form", partial(FromData, either), graphs.weighted())
    bench.assert_trains_as_in_torch(partial(FromData, labelled))


def test_weights_set_in_a_first_call_are_not_set_from_a_made_up_graph(bench):
    def first_call(m, h, g):
        if not m.is_set:
            m.first.bias.data.sub_(h.detach().mean(0))
            m.is_set = True
        return m.lazy(h)

    make = around(first_call, is_set=bool, lazy=partial(nn.LazyLinear, WIDTH))
    bench.assert_refused("in place", make)
