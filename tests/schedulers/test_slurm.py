"""The Slurm launcher, against a real Slurm cluster."""

import os
import shutil

import numpy as np
import pytest

import graphs
from faults import Underway, status
from harness import grid, wait_until
from schedulers.slurm_site import SlurmSite

pytestmark = pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs slurm-wlm and munge")


@pytest.fixture
def site(isolated, short_folder):
    return SlurmSite(isolated, short_folder, machines=5)


@pytest.fixture
def job(lab, site):
    tables = grid(3, 2, machines=3, launcher="slurm", scratch="scratch")
    return lab.job(lab.dataset(graphs.messy()), **tables)


def test_a_preempted_job_goes_on_on_other_machines(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more()
    assert site.ask("squeue", "-h", "-o%N") == "m[1-3]"

    before = len(job.run.events())
    site.ask("sbatch", "--partition=urgent", "--nodelist=m[1-2]", "--wrap=sleep 3600")
    wait_until("the preemption", lambda: site.ask("squeue", "-h", "-pusual", "-o%T") == "PENDING")
    assert status(lab, job.run)["state"] == "stalled"
    shutil.rmtree(lab.folder / "scratch")
    underway.await_recovery(before)
    assert site.ask("squeue", "-h", "-pusual", "-o%N") == "m[3-5]"

    underway.train.kill()
    underway = Underway(lab, job)
    underway.save_more()
    assert site.ask("squeue", "-h", "-pusual", "-o%i") == "1"
    underway.conclude()
    assert site.ask("squeue", "-h", "-pusual", "-tRUNNING,PENDING") == ""


def test_learned_embeddings_come_back_from_the_mirrors_of_more_machines(lab, site, job):
    lab.train(job.update(model={"embeddings": "learned"}, **grid(5, 1, machines=5)))
    shutil.rmtree(lab.folder / "scratch", ignore_errors=True)
    shutil.rmtree(job.run.folder / "kept")
    lab.train(job.update(training={"epochs": 9}, **grid(3, 1, machines=3)))
    assert job.run.history()[-1] == lab.reference(job).history()[-1]
    lab.stratum("verify", job.run)
    lab.stratum("predict", job.run, "--parts", "logits")
    assert sum(len(np.load(it)) for it in lab.folder.glob("logits/parts/*.npy")) == 400


def test_a_batch_job_lists_the_partners_that_emulated_machines_do(lab, site, job):
    dataset = str(lab.dataset(graphs.linked()))
    for each, name in [(job.update(dataset=dataset), "slurm"), (lab.job(dataset), "local")]:
        lab.stratum("predict", lab.train(each), name, "--partners-of=1", "--among=0")
    assert (lab.folder / "slurm").read_text() == (lab.folder / "local").read_text() != ""
    assert not list(job.run.folder.glob("slurm/*.asked"))


@pytest.mark.parametrize(("spares", "requeues"), [(0, 1), (1, 0)])
def test_a_failed_machine_is_replaced(lab, site, job, spares, requeues):
    underway = Underway(lab, job.update(cluster={"spares": spares, "replace_after_seconds": 2}))
    underway.save_more()
    before = len(job.run.events())
    # One that has nodes, and is not the batch script's. Slurm's m1 is the run's m0.
    victim = max(event["machine"] for event in job.run.events("node_started"))
    site.ask("scontrol", "update", f"nodename=m{int(victim[1:]) + 1}", "state=down", "reason=test")
    underway.await_recovery(before)
    assert f"Restarts={requeues}" in site.ask("scontrol", "show", "job", "1")
    if spares:
        assert victim not in {
            event["machine"] for event in job.run.events()[before:] if "pid" in event
        }
    underway.conclude()


def test_a_host_that_is_down_is_not_waited_for(lab, site, job):
    underway = Underway(lab, job.update(cluster={"spares": 1, "replace_after_seconds": 3600}))
    underway.save_more()
    before = len(job.run.events())
    victim = max(event["machine"] for event in job.run.events("node_started"))
    site.ask("scontrol", "update", f"nodename=m{int(victim[1:]) + 1}", "state=down", "reason=test")
    underway.await_recovery(before)
    started = [it for it in job.run.events()[before:] if it["event"] == "node_started"]
    assert started and victim not in {it["machine"] for it in started}


def test_the_users_own_batch_script_and_then_predictions(lab, site, job):
    site.ask("sbatch", "--wait", "--nodes=3", f"--wrap={lab.binary} train {job.path}")
    assert job.run.history() == lab.reference(job).history()
    assert not status(lab, job.run)["emulated"]
    lab.stratum("predict", job.run, "logits.npy")
    assert np.load(lab.folder / "logits.npy").shape == (400, graphs.CLASSES)
    assert (
        "same bits" in lab.stratum("verify", job.run, "--recompute", job.run.latest_epoch()).stdout
    )


def hold_the_machines(site) -> str:
    """Keeps all other jobs waiting until the one with the returned id is cancelled."""
    return site.ask("sbatch", "--parsable", "--partition=urgent", "--nodes=5", "--wrap=sleep 3600")


def test_a_queued_job_is_followed_only_by_the_same_job_and_runs_as_it_was_submitted(lab, site, job):
    blocker, expected = hold_the_machines(site), lab.reference(job).history()
    first = lab.start("train", job)
    first.wait_for("the queue", lambda: "pending" in first.log.read_text())
    second = lab.start("train", job.update(optimizer={"lr": 0.5}))
    wait_until("an answer", lambda: second.poll() is not None or "job 2" in second.log.read_text())
    site.ask("scancel", blocker)
    assert "with another job" in second.finish(code=2)
    first.finish()
    assert job.run.history() == expected


def test_each_prediction_is_written_where_it_was_asked_for(lab, site, job):
    lab.train(job)
    blocker = hold_the_machines(site)
    (elsewhere := lab.fresh("elsewhere")).mkdir()
    logits = lab.start("predict", job.run, "logits.npy")
    logits.wait_for("the queue", lambda: "pending" in logits.log.read_text())
    # Each process has its own idea of this path, as each machine has of /tmp.
    command = [lab.binary, "predict", job.run, "/proc/self/cwd/embeddings.npy", "--embeddings"]
    embeddings = lab.spawn("env", "--chdir", elsewhere, *command)
    embeddings.wait_for("the queue", lambda: "Slurm job" in embeddings.log.read_text())
    site.ask("scancel", blocker)
    logits.finish()
    embeddings.finish()
    assert np.load(lab.folder / "logits.npy").shape == (400, graphs.CLASSES)
    assert np.load(elsewhere / "embeddings.npy").shape == (400, 24)


def test_saved_epochs_are_on_the_machines_own_disks_and_outlive_the_shared_copies(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more()
    holders = job.run.events("epoch_saved")[-1]["machines"]
    assert len(holders) == 2
    for name in holders:
        assert any(lab.folder.glob(f"scratch/{name}/*/epochs/*/stage-0.safetensors"))

    (job.run.folder / "machines").rename(lab.fresh("lost"))
    underway.save_more(20)
    underway.conclude()


def test_a_refusal_inside_the_job_reaches_the_user(lab, job):
    message = lab.stratum("train", job.update(cluster={"memory": "1MB"}), code=3).stderr
    assert "Slurm job 1 failed" in message


def test_a_scratch_folder_that_another_user_made_first_ends_the_job(lab, job):
    job.update(cluster={"scratch": str(scratch := lab.planted("scratch"))})
    assert "belongs to another user" in lab.stratum("train", job, code=2).stderr
    assert not any(scratch.iterdir())


def test_a_job_of_one_machine_submits_as_a_login_machine_does(lab, site, job):
    lab.run("srun", "--nodes=1", "--mem-per-cpu=1", lab.binary, "train", job.path)
    assert job.run.history() == lab.reference(job).history()
    too_few = job.update(cluster={"sbatch": ["--nodes=1"]}, training={"epochs": 99})
    assert "Slurm gave 1" in lab.stratum("train", too_few.path, code=2).stderr


def test_a_job_on_another_cluster_is_followed_and_cancelled_there(lab, site, job):
    """Several clusters need Slurm's database, so these commands pass the site off as a far one."""
    (tools := lab.folder / "tools").mkdir()
    only_far = '[ "$1" = --clusters=far ] || exit 0; shift; echo CLUSTER: far; exec {} "$@"'
    scripts = {"sbatch": 'echo "$({} "$@");far"', "squeue": only_far, "scancel": only_far}
    for name, script in scripts.items():
        (tools / name).write_text(f"#!/bin/sh\n{script.format(shutil.which(name))}\n")
        (tools / name).chmod(0o755)
    lab.environment["PATH"] = f"{tools}:{os.environ['PATH']}"
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.kill()
    underway = Underway(lab, job)
    underway.wait_for("it attached", lambda: "job 1 is running" in underway.train.log.read_text())
    underway.conclude()
