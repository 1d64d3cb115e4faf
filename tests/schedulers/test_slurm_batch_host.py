"""The batch script's host has the command that tells of stalls, and can be lost as any other."""

import shutil
import signal
import time

import psutil
import pytest

import graphs
from audit.machines import send
from faults import Underway, status
from harness import grid, wait_until
from schedulers.slurm_site import SlurmSite

pytestmark = pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs slurm-wlm and munge")


def blind_slurm(lab, request) -> list[psutil.Process]:
    """Holds its daemons, which would hear of no power cut. Returns what the job runs on m1."""
    hosts = {it: it.info["environ"].get("SLURMD_NODENAME") for it in lab.processes()}
    job = [process for process, host in hosts.items() if host]
    steps = [it.parent() for it in job if it.parent().name() == "slurmstepd"]
    send(steps + [it for it in hosts if it.name() == "slurmd"], signal.SIGSTOP)
    # They have dropped the environment by which the lab would find them.
    request.addfinalizer(lambda: send(steps, signal.SIGKILL))
    return [process for process in job if hosts[process] == "m1"]


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP], ids=["dead", "frozen"])
def test_its_loss_is_told_before_slurm_notices(isolated, short_folder, request, blow):
    lab, site = isolated, SlurmSite(isolated, short_folder, machines=3)
    tables = grid(3, 1, machines=3, launcher="slurm", scratch="scratch")
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    underway.save_more()
    own = blind_slurm(lab, request)
    before, struck = len(underway.train.log.read_text()), time.monotonic()
    send(own, signal.SIGSTOP)
    send(own, blow)

    def told() -> str:
        return underway.train.log.read_text()[before:].partition("stalled: ")[2]

    assert "m0" in wait_until("the stall", told, seconds=15)
    assert time.monotonic() - struck < 10
    assert status(lab, underway.run)["state"] == "stalled"
    assert site.ask("squeue", "-h", "-o%T") == "RUNNING"
