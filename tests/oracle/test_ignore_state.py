"""The tracer's contract: state is refused by name unless it is listed, and nothing is patched."""

import builtins
import contextvars
import cProfile
import ctypes
import hashlib
import importlib
import io
import logging
import mmap
import multiprocessing
import os
import queue
import random
import socket
import subprocess
import sys
import threading
import time
import warnings
from functools import partial

import numpy as np
import pytest
import safetensors.numpy
import torch
from torch import nn
from torch.nn import functional as F

import stratum
from oracle.plain import Bench, around
from oracle.test_late_steps import CALLS, counting

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

idle = counting(lambda m, h, n: None)


class Counted(nn.Module):
    def __init__(self):
        super().__init__()
        self.calls = 0

    def forward(self, h):
        self.calls += 1
        return h


def test_the_refusal_gives_the_name_that_lifts_it(bench):
    said = bench.assert_refused("changes", idle)
    assert "`self.calls` changes between calls. Remove it, or list it in `ignore_state`." in said
    for name in ("calls", "self.calls"):
        bench.assert_trains_as_in_torch(idle, ignore_state=[name])
    bench.assert_refused("`self.calls` changes", idle, ignore_state=["call", "calls.n"])


def test_a_name_covers_each_layers_but_not_beside_the_modules_own(bench):
    def layers():
        return nn.Sequential(Counted(), Counted())

    def both(m, h, g):
        m.calls += 1
        return m.layers(h)

    make = around(lambda m, h, g: m.layers(h), layers=layers)
    bench.assert_refused(r"`self.layers.0.calls` changes.*`self.layers.1.calls`", make)
    bench.run(make, ignore_state=["calls"])
    make = around(both, layers=layers, calls=int)
    bench.assert_refused("`self.layers.0.calls` changes", make, ignore_state=["calls"])
    bench.run(make, ignore_state=["calls", "layers"])


def test_what_is_listed_and_is_seen_to_decide_a_result_is_still_refused(bench):
    bench.assert_refused("earlier calls", counting(lambda m, h, n: h / n), **CALLS)

    def loss(z, y, calls=[0]):  # noqa: B006
        calls[0] += 1
        return F.cross_entropy(z, y) / calls[0]

    bench.assert_refused("`loss.calls` changes", around(lambda m, h, g: h), loss=loss)
    bench.assert_refused("earlier calls", around(lambda m, h, g: h), loss=loss, **CALLS)


@pytest.mark.parametrize("names", ["calls", [""], [3], None])
def test_it_takes_a_list_of_names(bench, names):
    with pytest.raises(stratum.BadInputError, match="`ignore_state` is"):
        bench.run(idle, ignore_state=names)


def test_a_long_job_takes_no_more_calls_than_a_short_one(bench, capsys):
    def counts(epochs):
        make = counting(lambda m, h, n: print(n))
        bench.job(make, ignore_state=["calls"], epochs=epochs).save(next(bench.places))
        return list(map(int, capsys.readouterr().out.split()))

    assert (found := counts(3)) == counts(30_000)
    assert len(found) < 30 and max(found) == 2


@pytest.mark.parametrize("every", [1, 2, 3, 100])
def test_no_made_up_rows_are_saved(bench, tmp_path, every):
    (file := tmp_path / "rows").write_text("real")
    make = counting(lambda m, h, n: n and n % every == 0 and h.detach().numpy().tofile(file))
    if every < 3:
        bench.assert_refused("reads a tensor's values", make, **CALLS)
    else:
        bench.run(make, **CALLS)
    assert file.read_text() == "real"


def test_the_process_is_left_as_it_is(bench):
    def parts():
        owners = builtins, io, os, time, random, torch, logging.root.manager
        owners += random.Random, threading.Thread, threading.Condition, queue.Queue
        return [dict(vars(it)) for it in owners], sys.stdout, sys.stderr

    def looking(m, h, n):
        now, *streams = parts()
        assert streams == before[1:]
        assert all(
            new[k] is it for old, new in zip(before[0], now, strict=True) for k, it in old.items()
        )

    job = bench.job(counting(looking), **CALLS)
    before = [*parts()]
    job.save(next(bench.places))
    assert sys.getprofile() is None


def swallowing(file):
    try:
        return file.write_text("made up")
    except:  # noqa: E722
        return 0


WAYS_OUT = {
    "open": lambda file: open(file, "w").close(),
    "write_text": swallowing,
    "read_text": lambda file: file.read_text(),
    "exists": lambda file: os.path.exists(file),
    "loadtxt": lambda file: np.loadtxt(file),
    "listdir": lambda file: os.listdir(file.parent),
    "run": lambda file: subprocess.run(["rm", file]),
    "gethostname": lambda _: socket.gethostname(),
    "start": lambda file: threading.Thread(target=file.unlink).start(),
}


@pytest.mark.parametrize("name", WAYS_OUT)
def test_a_way_out_is_refused_before_it_is_taken(bench, tmp_path, name):
    (file := tmp_path / "own").write_text("1")
    way = WAYS_OUT[name]
    make = around(lambda m, h, g: (way(type(file)(str(file))), h)[1])
    bench.assert_refused(f"`{name}` reaches outside", make)
    assert file.read_text() == "1"


def test_a_file_may_be_read_once_it_is_listed(bench, tmp_path):
    (file := tmp_path / "scale").write_text("2")
    make = around(lambda m, h, g: h * float(m.file.read_text()), file=lambda: file)
    bench.assert_refused("`self.file` reaches outside", make)
    bench.assert_trains_as_in_torch(make, ignore_state=["file"])


def test_what_another_thread_or_package_keeps_is_refused(bench):
    stream, flag = io.StringIO("." * 999), threading.Event()
    bench.assert_refused("stream` changes", around(lambda m, h, g: h if stream.read(1) else -h))
    bench.assert_refused("flag` reaches", around(lambda m, h, g: -h if flag.is_set() else h))
    bar = pytest.importorskip("tqdm").tqdm(file=io.StringIO())
    make = around(lambda m, h, g: (bar.update(), h if bar.n < 999 else -h)[1])
    bench.assert_refused("bar` (changes|reaches)", make)


INSTALLED = """
import numpy, torch

class Layer(torch.nn.Module):
    def forward(self, h):
        return h if numpy.random.default_rng().random() < 2 else -h
"""


def test_so_is_a_way_out_in_an_installed_layer(bench, tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "installed_layer.py").write_text(INSTALLED)
    monkeypatch.syspath_prepend(folder)
    layer = importlib.import_module("installed_layer").Layer
    bench.assert_refused("`self.layer` reaches", around(lambda m, h, g: m.layer(h), layer=layer))


def test_printing_logging_and_a_cache_need_no_listing(bench, caplog):
    log = logging.getLogger(__name__)

    def talking(m, h, g):
        print("forward", flush=True)
        sys.stderr.write("forward")
        log.error("forward")
        m.cache.setdefault("scale", 2)
        m.hidden = h
        return h * m.cache["scale"]

    bench.assert_trains_as_in_torch(around(talking, cache=dict, started=time.time))
    assert caplog.records


def test_a_profiler_goes_on_afterwards(bench):
    with cProfile.Profile() as profile:
        bench.job(around(lambda m, h, g: h)).save(next(bench.places))
        assert sys.getprofile() is profile


def test_on_epoch_may_evaluate_a_module_that_counts(bench):
    job = bench.job(counting(lambda m, h, n: n > 3 and h.tolist()), ignore_state=["calls"])
    job.model.spare.requires_grad_(False)
    evaluate = partial(job.model, torch.ones(4, job.model.first.in_features), torch.zeros(2, 0))
    with warnings.catch_warnings():
        warnings.simplefilter("error", stratum.StratumWarning)
        job.train(progress=False, on_epoch=lambda _: [evaluate() for _ in range(5)])


NATIVE = {
    "save": lambda h, file: torch.save(h, file),
    "save_file": lambda _, file: safetensors.numpy.save_file({"rows": np.zeros(2)}, file),
    "tofile": lambda _, file: np.zeros(2).tofile(file),
    "fromfile": lambda _, file: np.fromfile(file, "u1"),
}


@pytest.mark.parametrize("layer", [partial(nn.Linear, 8, 8), partial(nn.LazyLinear, 8)])
@pytest.mark.parametrize("name", NATIVE)
def test_a_file_that_native_code_would_open_is_left_alone(bench, tmp_path, name, layer):
    (file := tmp_path / "best").write_text("real")
    way, path = NATIVE[name], str(file)
    make = around(lambda m, h, g: (way(h, path), m.layer(h))[1], layer=layer)
    bench.assert_refused(f"`{name}` reaches outside", make)
    assert file.read_bytes() == b"real"


def mapped(file):
    with open(file) as opened:
        return mmap.mmap(opened.fileno(), 0, access=mmap.ACCESS_READ)


# What the module holds, and what it does with that.
UNHEARD = {
    "numpy's clock": (str, lambda it: np.datetime64("now")),
    "a date in an array": (str, lambda it: np.array("today", "datetime64[D]")),
    "a bound clock": (lambda _: partial(time.time), lambda it: it()),
    "C's clock": (lambda _: ctypes.CDLL(None), lambda it: it.time(None)),
    "a mapped file": (mapped, lambda it: it[0]),
    "a mapped array": (lambda file: np.asarray(np.memmap(file, mode="r")), lambda it: it[0]),
    "a mapped tensor": (lambda file: torch.from_numpy(np.memmap(file)), lambda it: it[0]),
    "a shared number": (lambda _: multiprocessing.Value("i"), lambda it: it.value),
    "one without a lock": (lambda _: [multiprocessing.RawValue("i")], lambda it: it[0].value),
    "a raw file": (str, lambda it: io.FileIO(it, "w").close()),
}


@pytest.mark.parametrize("name", UNHEARD)
def test_a_way_out_that_no_profiler_hears_is_refused_by_its_name(bench, tmp_path, name):
    (file := tmp_path / "own").write_text("real")
    hold, use = UNHEARD[name]
    make = around(lambda m, h, g: (use(m.held), h)[1], held=lambda: hold(file))
    bench.assert_refused("reaches outside", make)
    assert file.read_text() == "real"


def test_a_mapped_file_may_be_listed_or_left_unread(bench, tmp_path):
    (file := tmp_path / "own").write_text("real")
    held = partial(np.memmap, file, mode="r")
    bench.run(around(lambda m, h, g: h, held=held))
    bench.run(around(lambda m, h, g: h / float(m.held[0]), held=held), ignore_state=["held"])


def test_a_count_in_a_context_is_refused(bench):
    count = contextvars.ContextVar("count", default=0)
    bench.assert_refused(
        "count` changes", around(lambda m, h, g: (count.set(count.get() + 1), h)[1])
    )


@pytest.mark.parametrize("owner", [np, nn.Linear, logging.getLogger("counted")])
def test_so_is_one_in_a_library(bench, monkeypatch, owner):
    def count(m, h, g):
        owner.steps_taken += 1
        return h

    monkeypatch.setattr(owner, "steps_taken", 0, raising=False)
    bench.assert_refused("steps_taken` changes", around(count))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only native code has it")
def test_so_is_one_that_an_extension_keeps(bench: Bench) -> None:
    steps, late = hashlib.sha256(), hashlib.sha256(b"." * 1000).digest()

    def doubling_once(m, h, g):
        steps.update(b".")
        return 2 * h if steps.digest() == late else h

    bench.assert_refused("changes|reaches outside", around(doubling_once))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="tracing and checking call it")
def test_planning_prints_nothing_that_the_module_prints(bench: Bench, capsys) -> None:
    bench.job(around(lambda m, h, g: (print("one more step"), h)[1])).plan()
    assert "one more step" not in capsys.readouterr().out
