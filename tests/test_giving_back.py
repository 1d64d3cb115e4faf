"""A run does without its machines once its folder has all that they keep, and no sooner."""

import shutil

import psutil
import pytest

import graphs
from faults import status
from harness import grid, wait_until
from sites import MANUAL
from test_passes import end, job_by_hand, join


def test_a_prediction_leaves_a_run_that_finished_unattended_readable(lab):
    tables = grid(3, 1, machines=3, **MANUAL | {"replace_after_seconds": 600})
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 150}, **tables)
    train = lab.start("train", job)
    agents = join(lab, job, train, "abc", "--exit-when-done")
    train.wait_for("an epoch", job.run.latest_epoch)
    (node := psutil.Process(job.run.events("node_started")[-1]["pid"])).suspend()
    train.terminate()
    train.finish(code=1)
    node.resume()
    wait_until("the end", lambda: status(lab, job.run)["state"] == "finished")
    lab.stratum("predict", job.run, "logits.npy")
    for agent in agents:
        agent.finish()
    told = status(lab, job.run)
    assert (told["state"], told["epoch"]) == ("finished", 150)
    assert lab.export(job.run)
    lab.stratum("verify", job.run)


def test_a_run_whose_collection_was_cut_short_does_not_leave_its_machines(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, **MANUAL))
    train = lab.start("train", job)
    agents = join(lab, job, train, "ab")
    train.finish()
    end(*agents)
    job.update(cluster={"launcher": "local", "listen": None}, training={"epochs": 8})
    for copy in list(job.run.folder.glob("kept/**/000000")):
        shutil.rmtree(copy)
    assert "--gone a,b" in lab.stratum("train", job, code=2).stderr
    for name in ("ledger", "record"):
        for records in list(job.run.folder.glob(f"kept/**/{name}")):
            records.unlink()
    assert "saved epoch 6 is only on them" in lab.stratum("train", job, code=2).stderr


@pytest.mark.xfail(strict=True, raises=FileNotFoundError, reason="no other place is known")
def test_a_run_outlives_its_folders_disk_once_its_machines_are_wiped(lab):
    train = lab.start("train", job := job_by_hand(lab))
    for command in [train, *join(lab, job, train, "ab", "--exit-when-done")]:
        command.finish()
    for place in (job.run, lab.folder / "a", lab.folder / "b"):
        shutil.rmtree(place)
    lab.start("export", job.run, weights := lab.fresh("weights")).finish(code=None)
    assert weights.read_bytes()
