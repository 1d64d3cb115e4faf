"""An epoch that a recomputation has proved wrong is marked so, and there is a way back."""

import json
import shutil
import time

import pytest

import graphs
from faults import status
from harness import Job, Run, grid, wait_until
from test_foreign_runs import edit_assignment
from test_passes import end, job_by_hand, join
from test_recompute import forge


def assert_refused(lab, job: Job) -> None:
    """No command uses epoch 5 or a later one, and epoch 4 still serves."""
    for command, suffix in [("export", ".safetensors"), ("predict", ".npy")]:
        for options in ([], ["--epoch", 5], ["--epoch", 6]):
            out = lab.fresh("out", suffix)
            assert "epoch 5 DIFFERS" in lab.stratum(command, job.run, out, *options, code=1).stderr
            assert not out.exists()
        lab.stratum(command, job.run, lab.fresh("out", suffix), "--epoch", 4)
    assert "epoch 5 DIFFERS" in lab.stratum("verify", job.run, code=1).stderr
    job.update(training={"epochs": 10, "recompute_every": 0})
    assert "--from" in lab.stratum("train", job, code=1).stderr
    found = status(lab, job.run)
    assert found["state"] == "stopped" and "DIFFERS" in found["reason"]


@pytest.mark.parametrize("finder", ["verify", "recompute_every"])
def test_a_wrong_epoch_is_refused_and_a_new_run_goes_on_from_the_one_before(lab, finder):
    job = lab.job(lab.dataset(graphs.messy()), training={"keep_epochs": 5}, **grid(2, 1))
    old = lab.train(job)
    forge(job, lr=0.0100001)
    if finder == "verify":
        lab.stratum("verify", old, "--recompute", 5, code=1)
    else:
        lab.stratum("train", job.update(training={"epochs": 7, "recompute_every": 5}), code=1)
    assert_refused(lab, job)

    forge(job, lr=0.01)
    salvaged = {"run": lab.fresh("run").name, "optimizer": {"kind": "adamw", "lr": 0.01}}
    new = Job(lab.fresh("job", ".toml"), job.tables | salvaged)
    assert "`optimizer.kind`" in lab.stratum("train", new, "--salvage", old, code=2).stderr
    new.update(optimizer={"kind": "adam"}, training={"epochs": 5})
    assert "after epoch 4" in lab.stratum("train", new, "--salvage", old).stderr
    lab.stratum("verify", new.run)
    lab.stratum("train", new.update(training={"epochs": 10}), "--salvage", old)
    weights = lambda run: [saved[:3] for saved in run.history()]  # noqa: E731
    assert weights(new.run) == weights(lab.reference(new))

    # The old run's first six epochs were right after all, and only the check was not.
    lab.stratum("verify", old, "--recompute", 5)
    assert lab.train(job).latest_epoch() == 10


def test_the_mark_is_on_the_machines_too(lab):
    job = job_by_hand(lab, keep_epochs="all")
    train = lab.start("train", job)
    old = join(lab, job, train, "ab")
    train.finish()
    forge(job, lr=0.0100001)
    end(*old)
    train = lab.start("train", job.update(training={"epochs": 8, "recompute_every": 5}))
    join(lab, job, train, "cd", "--inherit")
    assert "epoch 5 DIFFERS" in train.finish(code=1)
    credentials = Run(shutil.copytree(job.run.folder / "credentials", lab.fresh("credentials")))
    place = ["--join", job.run.address_of("agent", "c")]
    refusal = lab.stratum("export", credentials, lab.fresh("weights"), *place, code=1)
    assert "epoch 5 DIFFERS" in refusal.stderr
    lab.export(credentials, *place, "--epoch", 4)


@pytest.mark.parametrize("is_older_folder", [False, True])
def test_the_epoch_before_a_wrong_one_is_collected_however_late_the_check(lab, is_older_folder):
    job = job_by_hand(lab, epochs=12, batches_per_epoch=30, recompute_every=8, keep_epochs=2)
    train = lab.start("train", job.update(training={"eval_every": 0}))
    agents = join(lab, job, train, "ab")
    train.wait_for("an epoch", job.run.latest_epoch)
    train.kill()
    train.wait()
    wait_until("the end", lambda: status(lab, job.run)["state"] == "finished")
    verdict = {"epoch": 8, "base": 7, "same": False, "attempts": 2, "partitions": 1, "stages": 1}
    if is_older_folder:
        edit_assignment(job.run, lambda it: it.pop("state"))
        with (job.run.folder / "events.jsonl").open("a") as log:
            print(json.dumps({"time": time.time(), "event": "recomputed"} | verdict), file=log)
    else:
        edit_assignment(job.run, lambda it: it["state"].update(last_check=verdict))
    assert "--from" in lab.stratum("train", job, code=1).stderr
    end(*agents)
    lab.export(job.run, "--epoch", 7)
    (job.run.folder / "events.jsonl").unlink()
    assert "epoch 8 DIFFERS" in lab.stratum("export", job.run, lab.fresh("weights"), code=1).stderr


@pytest.mark.parametrize("is_older_folder", [False, True])
def test_checks_that_were_made_are_known_without_the_log(lab, is_older_folder):
    job = lab.job(lab.dataset(graphs.messy()), training={"recompute_every": 5}, **grid(2, 1))
    run = lab.train(job)
    if is_older_folder:
        edit_assignment(run, lambda it: it.pop("state"))
        lab.train(job.update(training={"epochs": 7}))
    assert [it["epoch"] for it in run.events("recomputed")] == [5]
    (run.folder / "events.jsonl").unlink()
    assert status(lab, run).items() >= {"state": "finished", "reason": None}.items()
