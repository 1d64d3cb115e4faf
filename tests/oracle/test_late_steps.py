"""A count is refused whatever it does in a late step, and no late step is ever made up."""

import csv
import importlib
import json
import socket
import subprocess
import sys
import time
import types
from functools import partial

import numpy as np
import pytest
import safetensors.torch
import torch
from torch.nn import functional as F

from oracle.plain import around, sgd

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

EPOCHS = 200
CALLS = {"ignore_state": ["calls"], "epochs": EPOCHS}


def counting(habit):
    """`habit(module, hidden, count)` may give other hidden rows."""

    def forward(m, h, g):
        m.calls += m.training
        changed = habit(m, h, m.calls)
        return changed if isinstance(changed, torch.Tensor) else h

    return around(forward, calls=int, spare=partial(torch.nn.Linear, 8, 8))


def thawing(m, h, n):
    if n == 100:
        m.spare.requires_grad_(True)
    return m.spare(h)


def test_a_layer_that_thaws_later_is_refused_and_stays_frozen(bench):
    module = counting(thawing)()
    module.spare.requires_grad_(False)
    bench.assert_refused("trace is made once", lambda: module)
    assert not module.spare.weight.requires_grad


def test_one_that_freezes_later_does_not_freeze_now(bench):
    module = counting(lambda m, h, n: n == 100 and m.last.requires_grad_(False))()
    bench.assert_refused("trace is made once", lambda: module)
    assert module.last.weight.requires_grad


@pytest.mark.parametrize("is_training", [True, False])
def test_so_are_weights_that_are_changed_once_they_were_used(bench, is_training):
    def shrinking(m, h, n):
        if n % 100 == 99 and m.training == is_training:
            m.first.bias.data.mul_(0.5)

    bench.assert_refused("trace is made once", counting(shrinking))


def test_and_a_learning_rate(bench):
    made = []

    def slowing(m, h, n):
        if n == 100:
            made[0].param_groups[0]["lr"] /= 10

    bench.assert_refused(
        "trace is made once", counting(slowing), optimizer=lambda m: made.append(sgd(m)) or made[0]
    )
    assert made[0].param_groups[0]["lr"] == 0.1


WINDOWS = {
    "of floats": lambda n: 0.3 * EPOCHS <= n < 0.4 * EPOCHS,
    "of a quotient": lambda n: int(n / 7) == 9,
    "in numpy": lambda n: np.isin(n, np.array([9]) * 7),
}


@pytest.mark.parametrize("name", WINDOWS)
def test_and_any_step_within_the_job(bench, name):
    make = counting(lambda m, h, n: -h if WINDOWS[name](n) else h)
    bench.assert_refused("trace is made once", make, epochs=EPOCHS)


def test_and_one_of_many_in_a_long_job(bench):
    make = counting(lambda m, h, n: -h if 100.0 * EPOCHS <= n < 110.0 * EPOCHS else h)
    bench.assert_refused("trace is made once", make, epochs=30_000)


INSTALLED = """
import torch

STEPS = 0

class Net(torch.nn.Linear):
    def forward(self, x, edge_index):
        global STEPS
        STEPS += 1
        return super().forward(x) * (1 if STEPS < 300 else -1)
"""


def test_and_the_count_of_a_module_that_is_installed(bench, tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "installed_net.py").write_text(INSTALLED)
    monkeypatch.syspath_prepend(folder)
    module = around(None)()
    sizes = module.first.in_features, module.last.out_features
    make = partial(importlib.import_module("installed_net").Net, *sizes)
    bench.assert_refused("`STEPS` changes", make)


def test_and_scipys_dice(bench):
    dice = pytest.importorskip("scipy.stats").uniform()
    dice.random_state = np.random.default_rng(0)
    bench.assert_refused("random_state", around(lambda m, h, g: h if dice.rvs() < 2 else -h))


def test_a_file_that_is_open_hears_no_made_up_step(bench, tmp_path):
    with open(tmp_path / "log", "w") as file:
        rows, write = csv.writer(file), file.write

        def noting(m, h, n):
            if n % 50 == 49:
                print(n, file=file, flush=True)
                json.dump({"step": n}, file)
                rows.writerow([n])
                write("step")

        bench.run(counting(noting), **CALLS)
        file.write("the end")
    assert (tmp_path / "log").read_text() == "the end"


def test_nor_does_tensorboard(bench, tmp_path):
    board = pytest.importorskip("torch.utils.tensorboard")
    with board.SummaryWriter(tmp_path / "board") as writer:
        (events,) = (tmp_path / "board").iterdir()
        make = counting(lambda m, h, n: n % 50 == 49 and writer.add_scalar("made up", 1, n))
        bench.run(make, **CALLS)
        writer.add_scalar("true", 1, 1)
    assert b"true" in events.read_bytes() and b"made up" not in events.read_bytes()


def test_nor_does_a_service(bench, monkeypatch):
    service, heard = types.ModuleType("wandb"), []
    service.log = lambda **fields: heard.append(fields)
    monkeypatch.setitem(sys.modules, "wandb", service)

    def importing(m, h, n):
        import wandb

        if n == 100:
            wandb.log(step=n)

    bench.run(counting(lambda m, h, n: n == 100 and service.log(step=n)), **CALLS)
    bench.run(counting(importing), **CALLS)
    assert not heard


def test_a_checkpoint_is_not_overwritten_and_nobody_waits(bench, tmp_path):
    (best := tmp_path / "best").write_text("real")

    def saving(m, h, n):
        if n % 100 == 99:
            (tmp_path / f"step-{n}").mkdir()
            safetensors.torch.save_file(m.state_dict(), best)
            time.sleep(600)

    bench.run(counting(saving), **CALLS)
    assert best.read_text() == "real" and not list(tmp_path.glob("step-*"))


def test_no_program_is_started_and_no_server_is_called(bench, tmp_path):
    def touching(m, h, n):
        return n == 100 and subprocess.run(["touch", tmp_path / "touched"])

    bench.assert_refused("trace is made once", counting(touching))
    assert not (tmp_path / "touched").exists()
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()
        make = counting(lambda m, h, n: n == 100 and socket.create_connection(address).close())
        bench.assert_refused("trace is made once", make)
        server.setblocking(False)
        pytest.raises(BlockingIOError, server.accept)


def test_a_message_hides_no_result(bench, tmp_path):
    with open(tmp_path / "log", "w") as file:

        def loss(z, y, calls=[0]):  # noqa: B006
            calls[0] += 1
            if calls[0] > 300:
                file.write("late")
                z = -z
            return F.cross_entropy(z, y)

        bench.assert_refused("trace is made once", around(lambda m, h, g: h), loss=loss)


def test_a_few_late_steps_that_no_comparison_shows_are_refused(bench):
    make = counting(lambda m, h, n: -h if int(n / 7) == EPOCHS - 9 * 9 else h)
    bench.assert_refused("trace is made once", make, epochs=30_000)
