"""What machines keep for the checks that `train` has yet to make fills no disk."""

import os
import shutil

import pytest

from faults import status
from harness import grid
from test_disks import MANUAL, TABLE, Disks, dataset, join

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")


def test_a_detached_run_gives_up_checks_before_its_disks_are_full(lab):
    training = {"epochs": 24, "batches_per_epoch": 30, "recompute_every": 2, "eval_every": 0}
    job = lab.job(dataset(lab), model=TABLE, training=training, **grid(2, 1))
    disks, train = Disks(lab), lab.start("train", job.update(cluster=MANUAL))
    folders = {name: disks.new(160e6) for name in "ab"}
    agent, _ = join(lab, job, train, **folders)
    train.wait_for("an epoch", job.run.latest_epoch)
    train.kill()
    train.wait()
    free = []

    def has_finished() -> bool:
        free.extend(shutil.disk_usage(disks.seen(it)).free for it in folders.values())
        return status(lab, job.run)["state"] == "finished"

    agent.wait_for("the end", has_finished)
    assert min(free) > 20e6
    lab.stratum("verify", job.run)

    said = lab.stratum("train", job).stderr
    assert "No space" not in said and "older epochs" not in said
    assert job.run.events("not_recomputed") and job.run.events("recomputed")[-1]["epoch"] == 24
    collected = {int(it.name) for it in (job.run.folder / "kept" / "epochs").iterdir()}
    assert collected == {0, 22, 23, 24}
    lab.stratum("verify", job.run)
