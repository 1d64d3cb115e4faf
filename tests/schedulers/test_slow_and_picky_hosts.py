"""The user's own host is slow to start Ray's launcher, or has defaults for Slurm's commands."""

import shutil
import signal
import sys

import pytest

from faults import Underway
from harness import wait_until
from schedulers.slurm_site import SlurmSite
from schedulers.test_ray_giving_back import KILLED_AT_THE_ROSTER
from schedulers.test_slurm_batch_host import hold, spared_job, take_down, watchdogs

# As from a slow file system: a small file now and then, for longer than a standstill.
SLOW_PYTHON = """#!{python}
import os, sys, time
for _ in range(50):
    open(os.__file__, "rb").read()
    time.sleep(0.2)
os.execv(sys.executable, [sys.executable, *sys.argv[1:]])
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="the shim needs a C compiler")
def test_a_slow_import_of_ray_is_no_stall(request, lab):
    pytest.importorskip("ray")
    site, job = map(request.getfixturevalue, ["site", "job"])
    (python := lab.fresh("python")).write_text(SLOW_PYTHON.format(python=sys.executable))
    python.chmod(0o700)
    (source := lab.fresh("shim", ".c")).write_text(KILLED_AT_THE_ROSTER)
    lab.run("cc", "-shared", "-fPIC", "-o", shim := source.with_suffix(".so"), source)
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.kill()
    underway.train.wait()
    job.update(cluster={"launcher": "local", "scratch": None})
    crash = {"LD_PRELOAD": str(shim), "CRASH": "after"}
    lab.stratum("train", job, env=crash, code=-signal.SIGKILL)

    lab.environment["STRATUM_PYTHON"] = str(python)
    underway = Underway(lab, job)
    underway.save_more()
    assert site.reserved_machines() == 0
    assert "no work moves in `stratum train` itself" not in underway.train.log.read_text()


@pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs slurm-wlm and munge")
def test_defaults_for_squeue_and_scancel_blind_no_watchdog(isolated, short_folder, request):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=3)
    job, plain = spared_job(lab, sbatch=["--no-requeue"]), lab.environment
    lab.environment = plain | {"SQUEUE_PARTITION": "other", "SCANCEL_PARTITION": "other"}
    underway = Underway(lab, job)
    lab.environment = plain
    underway.save_more()
    wait_until("the watchdog", lambda: watchdogs(lab))
    assert underway.train.poll() is None, "the job was taken for gone"
    hold(lab, request, "m1")
    take_down(lab, site, "m1")
    wait_until("its end", lambda: site.ask("squeue", "-h", "-o%T") != "RUNNING", 60)
