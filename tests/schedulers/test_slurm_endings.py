"""How a batch job ends, and what the next one makes of what it has left."""

import fcntl
import json
import os
import re
import shutil
import signal
import time

import pytest

import graphs
from audit.machines import send
from faults import Underway
from harness import grid, rewrite
from schedulers.copies import (
    check_a_copy_keeps_its_epochs,
    check_a_copy_that_is_as_far_keeps_its_epochs,
)
from schedulers.slurm_site import SlurmSite
from schedulers.test_slurm_batch_host import words_of

pytestmark = pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs slurm-wlm and munge")


@pytest.fixture
def site(isolated, short_folder):
    return SlurmSite(isolated, short_folder, machines=3)


@pytest.fixture
def job(lab, site):
    return lab.job(lab.dataset(graphs.messy()), **grid(2, 1, launcher="slurm", scratch="scratch"))


def test_a_cancelled_run_resumes_from_the_mirrors_of_machines_that_it_no_longer_has(lab, job):
    underway = Underway(lab, job)
    underway.save_more()
    before = len(job.run.events())
    underway.interrupt()
    assert "stalled" not in [event["event"] for event in job.run.events()[before:]]
    shutil.rmtree(lab.folder / "scratch")
    for old, new in [("m0", "m6"), ("m1", "m7")]:
        (job.run.folder / "machines" / old).rename(job.run.folder / "machines" / new)
    job.update(training={"epochs": job.run.latest_epoch() + 20})
    assert lab.train(job).history() == lab.reference(job).history()


def test_a_copy_of_a_run_does_not_meet_the_originals_stores(lab, job):
    lab.train(job)
    copy = shutil.copytree(job.run, lab.fresh("copy"))
    lab.train(job.update(training={"epochs": 12}))
    job.update(run=copy.name)
    for command in (["predict", copy, "a.npy"], ["verify", copy, "--recompute=6"], ["train", job]):
        assert "is a copy of the run" in lab.stratum(*command, code=2).stderr
    lab.train(lab.job(job.tables["dataset"], run=copy.name))
    lab.train(job.update(training={"epochs": 6}))
    lab.stratum("predict", copy, "a.npy")
    assert "wrote epoch 6" in lab.stratum("export", copy, "weights").stderr


def test_nor_does_one_whose_original_has_moved(lab, job):
    check_a_copy_keeps_its_epochs(lab, job, doubts_its_latest=False)


def test_nor_one_that_has_trained_as_far(lab, job):
    check_a_copy_that_is_as_far_keeps_its_epochs(lab, job, 12, keep_epochs=1)


def test_a_later_commands_agents_do_not_train_on_where_a_killed_one_left_off(lab, job):
    """They are started here in the same job and with no command, as if that were slow to speak."""

    def newest_copy() -> str:
        return max(it.parent.name for it in job.run.folder.glob("machines/*/epochs/*/manifest"))

    underway = Underway(lab, job)
    underway.save_more()
    of_the_job = [it for it in lab.processes() if "SLURMD_NODENAME" in it.info["environ"]]
    steps = {tuple(it) for it in map(words_of, of_the_job) if it[:1] == ["srun"]}
    send(of_the_job, signal.SIGSTOP)
    send(of_the_job, signal.SIGKILL)
    underway.train.finish(code=1)
    before, later = newest_copy(), {"SLURM_JOB_ID": "1"}
    steps = [[re.sub(r"^(--command=)\d+", r"\g<1>7", word) for word in it] for it in steps]
    agents = [lab.start(*it[it.index("agent") :], env=later) for it in steps]
    assert len(agents) == 2
    for agent in agents:
        agent.wait_for("it listened", lambda: "listens" in agent.log.read_text())  # noqa: B023
    time.sleep(8)
    assert newest_copy() <= before


def test_a_node_that_slurm_signals_before_its_agent_is_no_fault(lab, job):
    underway = Underway(lab, job)
    underway.save_more()
    before = len(job.run.events())
    for pid in underway.pids("node"):
        os.kill(pid, signal.SIGTERM)
    underway.save_more()
    underway.interrupt()
    assert "stalled" not in [event["event"] for event in job.run.events()[before:]]


@pytest.mark.parametrize("name", ["10%train%j", "back\\slash%j"])
def test_any_path_may_name_the_run(lab, job, name):
    assert "epoch 6" in lab.stratum("train", job.update(run=name)).stderr
    assert (lab.folder / name / "slurm-1.log").exists()


def test_two_commands_get_the_same_prediction(lab, site, job):
    lab.train(job)
    blocker = site.ask(
        "sbatch", "--parsable", "--partition=urgent", "--nodes=3", "--wrap=sleep 900"
    )
    commands = []
    for _ in range(2):
        commands.append(command := lab.start("predict", job.run, "logits.npy"))
        command.wait_for("the queue", lambda: "pending" in commands[-1].log.read_text())
    site.ask("scancel", blocker)
    for command in commands:
        command.finish()
    assert not list(job.run.folder.glob("slurm/*.npy"))


def test_the_command_ends_with_a_job_that_is_not_requeued(lab, site, job):
    underway = Underway(lab, job.update(cluster={"sbatch": ["--no-requeue"]}))
    underway.save_more()
    site.ask("scontrol", "update", "nodename=m2", "state=down", "reason=test")
    underway.train.wait(120)
    assert "ended as NODE_FAIL" in underway.train.finish(code=1)


def test_a_requeued_job_waits_for_its_earlier_self_to_let_go(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    with (lab.train(job).folder / "lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        train = lab.start("train", job, env={"SLURM_RESTART_COUNT": "1"})
        train.wait_for("the wait", lambda: "earlier host" in train.log.read_text())
    train.finish()


def test_a_runs_folder_supplies_neither_a_batch_script_nor_a_file_to_write(lab, job):
    run, mark = lab.train(job).folder, lab.fresh("mark")
    (run / "notes.txt").write_text(f"#!/bin/sh\ntouch {mark}\n")
    assignment = json.loads((run / "assignment.json").read_text())
    words = ["-p", "usual", f"--output={mark}", str(run / "notes.txt")]
    assignment["subject"]["job"]["cluster"]["sbatch"] = words
    rewrite(run / "assignment.json", json.dumps(assignment))
    assert "not taken from a run's folder" in lab.stratum("predict", run, "logits.npy").stderr
    (run / "slurm-3.log").symlink_to(mark)
    lab.stratum("predict", run, "logits.npy", code=2)
    assert not mark.exists()


def test_ctrl_c_cancels_a_running_job_however_early_it_comes(lab, site, job):
    lab.stratum("export", lab.reference(job), initial := lab.fresh("initial"), "--epoch", 0)
    underway = Underway(lab, job.update(model={"initial_weights": str(initial)}))
    underway.save_more()
    underway.train.kill()
    # A lease holds the command as it opens the initial weights, soon after it heeds signals.
    with initial.open("rb") as held:
        fcntl.fcntl(held, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(held, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        again = lab.start("train", job)
        again.wait_for("its wait", lambda: fcntl.fcntl(held, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        again.send_signal(signal.SIGINT)
    again.finish(code=1)
    assert site.ask("squeue", "-h", "-tRUNNING,PENDING") == ""


def test_a_damaged_dataset_is_refused_before_the_run_has_a_folder(lab):
    dataset = lab.dataset(graphs.messy())
    (dataset / "features.bin").write_bytes(bytes((dataset / "features.bin").stat().st_size))
    job = lab.job(dataset, **grid(2, 1, launcher="slurm", scratch="scratch"))
    assert "damaged" in lab.stratum("train", job, code=2).stderr
    assert not job.run.folder.exists()
