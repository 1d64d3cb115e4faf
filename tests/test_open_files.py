"""A job gets all the open files that the hard limit allows, and is refused if those are too few."""

import os
import re

import psutil
import pytest

import graphs
from faults import Underway
from harness import grid

MACHINES = 20
# Slurm's commands, for a job whose hosts are all this one.
SLURM = {
    "scontrol": f"seq -f host%g {MACHINES}",
    "squeue": "echo RUNNING 0",
    "srun": 'while [ "${1#--}" != "$1" ]; do shift; done; exec "$@"',
}
MEASURED = {"core_gflops": 50, "disk_rate": "200MB/s", "link_rate": "1Gbit/s", "cores": 1}


def job_under(lab, launcher: str):
    cluster = {"machines": MACHINES, "launcher": launcher, "memory": "200MB"} | MEASURED
    if launcher != "local":
        cluster |= {"listen": "127.0.0.1:0", "machine_memory": "1GB"}
    if launcher == "slurm":
        (programs := lab.fresh("bin")).mkdir()
        for name, script in SLURM.items():
            (programs / name).write_text(f"#!/bin/sh\n{script}\n")
            (programs / name).chmod(0o755)
        path = f"{programs}:{os.environ['PATH']}"
        lab.environment |= {"PATH": path, "SLURM_JOB_NODELIST": "hosts", "SLURM_JOB_ID": "7"}
        cluster |= {"scratch": str(lab.fresh("scratch"))}
    return lab.job(lab.dataset(graphs.messy()), **grid(MACHINES, 1, **cluster))


def test_every_process_of_a_run_has_the_hard_limit(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1))
    lab.prefix = ["prlimit", "--nofile=256:2000"]
    Underway(lab, job).save_more()
    # Go keeps one back from etcd's soft limit.
    assert min(it.rlimit(psutil.RLIMIT_NOFILE)[0] for it in lab.processes()) >= 1999


@pytest.mark.parametrize("launcher", ["local", "slurm", "manual"])
def test_a_hard_limit_that_is_too_low_is_named_before_the_start(lab, launcher):
    job = job_under(lab, launcher)
    lab.prefix = ["prlimit", "--nofile=64"]
    assert "whose hard limit is 64" in lab.stratum("train", job, code=3).stderr
    assert not job.run.folder.exists()


@pytest.mark.parametrize("launcher", ["local", "slurm"])
def test_the_limit_that_is_asked_for_suffices_whatever_the_soft_one(lab, launcher):
    job = job_under(lab, launcher)
    lab.prefix = ["prlimit", "--nofile=64"]
    needed = re.search(r"up to (\d+) open files", lab.stratum("train", job, code=3).stderr)[1]
    lab.prefix = ["prlimit", f"--nofile=32:{needed}"]
    assert lab.train(job).latest_epoch() == 6
    lab.stratum("predict", job.run, "out.npy")
    lab.prefix = ["prlimit", "--nofile=64"]
    assert "hard limit is 64" in lab.stratum("predict", job.run, "out.npy", code=3).stderr
