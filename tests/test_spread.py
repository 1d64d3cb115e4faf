"""Learned embeddings stay with their owners and their partners, through losses and new plans."""

import os
import shutil
import signal
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from safetensors import safe_open

from faults import Underway
from harness import Job, Lab, grid, kill_with_descendants
from sites import MANUAL

VERTICES = 6000


def with_table(lab: Lab, **tables) -> Job:
    """A table of 2.3 MB with its moments, which is enough for epoch 0 to be spread too."""
    rng = np.random.default_rng(0)
    edges = np.stack([rng.zipf(1.5, 20_000) % VERTICES, rng.integers(VERTICES, size=20_000)])
    graph = {
        "x": rng.normal(size=(VERTICES, 4)).astype(np.float32),
        "edge_index": edges,
        "y": rng.integers(3, size=VERTICES),
        "train_mask": np.ones(VERTICES, bool),
    }
    model = {"embeddings": "learned", "hidden_channels": 32, "num_layers": 2}
    training = {"epochs": 3, "eval_every": 0, "keep_epochs": 2}
    return lab.job(lab.dataset(graph), model=model, training=training, **tables)


def rows_on(store: Path, epoch: int) -> list[int]:
    """The vertices of which a machine's disk has rows, read without Stratum."""
    # A live store renames its drafts, which `os.walk` allows and `**` does not.
    folders = (Path(it, "epochs", f"{epoch:06}") for it, _, _ in os.walk(store))
    files = (safe_open(it, "np") for folder in folders for it in folder.glob("*.safetensors"))
    return [row for it in files if "__ids__" in list(it.keys()) for row in it.get_tensor("__ids__")]


def assert_spread(stores: list[Path], epoch: int, holders: int = 2) -> None:
    rows = [rows_on(store, epoch) for store in stores]
    copies = Counter(row for it in rows for row in it)
    assert (len(copies), min(copies.values())) == (VERTICES, holders)
    assert max(map(len, rows)) < VERTICES


def machines_of(job: Job) -> list[Path]:
    return sorted(job.run.folder.glob("machines/*"))


def assert_as_the_reference(lab: Lab, job: Job) -> None:
    assert [it[:3] for it in job.run.history()] == [it[:3] for it in lab.reference(job).history()]
    lab.stratum("verify", job.run)


def test_either_rack_has_every_row_and_a_run_goes_on_from_one_under_another_plan(lab):
    job = with_table(lab, **grid(6, 1, {"hub_degree": 20}, machines=6, racks=2))
    weights = lab.export(lab.train(job))
    first, second = machines_of(job)[:3], machines_of(job)[3:]
    for epoch in (0, 2, 3):
        assert_spread(first + second, epoch, 3 if epoch else 2)
        for rack in (first, second):
            assert len({row for it in rack for row in rows_on(it, epoch)}) == VERTICES

    for machine in first:
        shutil.rmtree(machine)
    assert "has 1 of the 2 good copies" in lab.stratum("verify", job.run, code=1).stderr
    np.testing.assert_equal(lab.export(job.run), weights)
    lab.train(job.update(training={"epochs": 5}, **grid(5, 2, machines=6)))
    assert_as_the_reference(lab, job)
    lab.stratum("verify", job.run, "--recompute", 5)

    heir = with_table(lab, **grid(5, 1, machines=5)).update(training={"epochs": 6})
    lab.stratum("train", heir, "--from", job.run)
    assert_spread(machines_of(heir), 5, 3)
    assert_as_the_reference(lab, heir)


def flip_a_bit(shard: Path) -> None:
    data = bytearray(shard.read_bytes())
    data[len(data) // 2] ^= 1
    shard.write_bytes(data)


def test_one_good_copy_of_each_shard_is_enough_though_no_machine_is_without_a_bad_one(lab):
    job = with_table(lab, **grid(4, 1, machines=4))
    weights = lab.export(lab.train(job))
    for number, machine in enumerate(machines_of(job)):
        flip_a_bit(machine / f"epochs/000003/stage-{number}.safetensors")
    assert "epoch 3 is corrupt on m0, m1, m2" in lab.stratum("verify", job.run, code=1).stderr
    np.testing.assert_equal(lab.export(job.run), weights)
    lab.train(job.update(training={"epochs": 4}))
    assert job.run.events("copy_repaired")
    assert_as_the_reference(lab, job)

    for copy in job.run.folder.glob("machines/*/epochs/000004/stage-2.safetensors"):
        flip_a_bit(copy)
    lab.stratum("export", job.run, lab.fresh("weights"), code=1)
    job.update(training={"epochs": 5})
    assert "every copy of saved epoch 4" in lab.stratum("train", job, code=1).stderr
    lab.stratum("train", job, "--redo-lost-epochs")
    assert_as_the_reference(lab, job)


class Machines:
    """Agents that are started by hand, for a job that is under way."""

    def __init__(self, lab: Lab, job: Job, names: str, spares: str = ""):
        self.lab, self.underway = lab, Underway(lab, job)
        address, credentials = self.underway.train.join_address(), job.run.folder / "credentials"
        join = ["agent", "--join", address, "--credentials", credentials]
        self.agents = {}
        # Whichever machines come first get the nodes.
        for wave in filter(None, [names, spares]):
            for name in wave:
                self.agents[name] = lab.start(*join, "--name", name, "--dir", lab.folder / name)
            self.underway.wait_for("the agents", self.have_joined)
            self.underway.save_more()

    def have_joined(self) -> bool:
        return all(self.underway.pids("agent", machine=it) for it in self.agents)

    def take(self, names: str, with_notice: bool) -> None:
        before = len(self.underway.job.run.events())
        for name in names:
            if with_notice:
                self.agents[name].send_signal(signal.SIGTERM)
            else:
                kill_with_descendants(self.agents[name].pid)
        for name in names:
            assert "could not hand" not in self.agents.pop(name).finish(None)
            shutil.rmtree(self.lab.folder / name)
        if self.agents:
            self.underway.await_recovery(before)
            self.underway.save_more()


@pytest.mark.parametrize(("names", "with_notice"), [(["b", "c"], False), (["bc"], True)])
def test_rows_outlive_their_owner_and_its_partner(lab, names, with_notice):
    job = with_table(lab, **grid(4, 1, machines=4, **MANUAL))
    machines = Machines(lab, job, "abcd", spares="ef")
    for together in names:
        machines.take(together, with_notice)
    machines.underway.conclude()
    lab.export(job.run, "--epoch", 0)


def test_what_was_collected_is_dealt_out_to_new_machines(lab):
    job = with_table(lab, **grid(3, 1, machines=3, **MANUAL))
    machines = Machines(lab, job, "abc")
    machines.underway.interrupt()
    machines.take("abc", with_notice=False)

    job.update(**grid(4, 1, machines=4))
    machines = Machines(lab, job, "abcd")
    assert_spread([lab.folder / name for name in "abcd"], 0)
    machines.underway.conclude()
