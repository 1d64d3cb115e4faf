"""After a blackout, Ray puts a run's machines on whichever hosts are free."""

import contextlib
import sys
import time
from pathlib import Path

import pytest

from faults import Underway, status
from harness import grid, wait_until
from schedulers.ray_site import WORKERS
from schedulers.test_ray_former_hosts import latest_on, switch_off, switch_on

pytest.importorskip("ray")

FIRST, OTHERS = [*WORKERS, "10.0.0.4"], ["10.0.0.5", "10.0.0.6"]

# As one is that loads Ray on a crowded host.
BUSY_LAUNCHER = """#!{python}
import pathlib, sys, time
pathlib.Path(sys.argv[0] + ".ran").touch()
while pathlib.Path(sys.executable).read_bytes():
    time.sleep(0.1)
"""


def start_on_three(lab, site, job, **cluster) -> Underway:
    site.add_worker(FIRST[2])
    underway = Underway(lab, job.update(**grid(3, 1, machines=3, **cluster)))
    underway.save_more(10)
    return underway


def black_out(site) -> None:
    """All three come back with their disks, but two only once their places are taken."""
    disks = {ip: switch_off(site, ip) for ip in FIRST}
    for ip in OTHERS:
        site.add_worker(ip)
    switch_on(site, FIRST[0], disks.pop(FIRST[0]))
    wait_until("their agents", lambda: all(any(site.scratch.glob(f"{ip}/*/*")) for ip in OTHERS))
    for ip, disk in disks.items():
        switch_on(site, ip, disk)


def test_a_run_goes_on_when_ray_has_left_most_of_etcd_s_hosts_idle(lab, site, job):
    underway = start_on_three(lab, site, job)
    black_out(site)
    underway.save_more(50)
    underway.conclude()


def test_a_detached_run_goes_on_when_ray_has_left_most_of_etcd_s_hosts_idle(lab, site, job):
    start_on_three(lab, site, job, copies=3).train.kill()
    black_out(site)
    stood_at = latest_on(site, FIRST[0])
    wait_until("new epochs", lambda: all(latest_on(site, ip) > stood_at + 50 for ip in OTHERS))
    underway = Underway(lab, job)
    underway.save_more()
    underway.conclude()


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="only the run's folder founds an etcd")
def test_so_does_one_whose_folder_is_out_of_reach(lab, site, job):
    start_on_three(lab, site, job, copies=3).train.kill()
    job.run.folder.rename(lab.fresh("away"))
    black_out(site)
    stood_at = latest_on(site, FIRST[0])
    lab.start("collect", job.run).finish(code=None)
    try:
        wait_until("new epochs", lambda: latest_on(site, FIRST[0]) > stood_at + 50, seconds=30)
    except AssertionError as error:
        raise TimeoutError from error


def test_an_old_leave_founds_no_etcd_beside_hosts_that_may_train_on(lab, site, job):
    site.add_worker(FIRST[2])
    job.update(**grid(3, 1, machines=3))
    underway = Underway(lab, job, "--redo-lost-epochs", "--gone", ",".join(FIRST))
    underway.save_more(10)
    for ip in [*OTHERS, "10.0.0.7"]:
        site.add_worker(ip)
    disks = {ip: switch_off(site, ip) for ip in FIRST}
    said = underway.train.log.read_text
    underway.wait_for("an outcome", lambda: "out of reach" in said() or "is founded" in said())
    assert "is founded" not in said()
    for ip, disk in disks.items():
        switch_on(site, ip, disk)
    underway.save_more(10)
    underway.conclude()


def test_a_new_train_tells_in_time_that_no_machine_is_back(lab, site, job):
    underway = Underway(lab, job)
    underway.save_more()
    underway.train.kill()
    underway.train.wait()
    for ip in WORKERS:
        site.destroy(ip)
    (python := lab.fresh("python")).write_text(BUSY_LAUNCHER.format(python=sys.executable))
    python.chmod(0o700)
    earlier = len(job.run.events("stalled"))
    train = lab.start("train", job, env={"STRATUM_PYTHON": str(python)})
    train.wait_for("its launcher", Path(f"{python}.ran").exists)
    wait_until("the stall", lambda: job.run.events("stalled")[earlier:], seconds=10)


def leave_the_epochs_on_a_former_host(lab, site, job) -> Path:
    """Returns its disk. The run is detached, and its machines have no copy."""
    start_on_three(lab, site, job, copies=3).train.kill()
    disk = switch_off(site, FIRST[2])

    def has_settled() -> bool:
        """A copy that is still on its way would outlast the loss of the others."""
        before = set(site.scratch.glob("*/*/epochs/*"))
        time.sleep(3)
        return before == set(site.scratch.glob("*/*/epochs/*"))

    wait_until("the last copies", has_settled)
    for copies in list(site.scratch.glob("*/*/epochs")):
        copies.rename(lab.fresh("lost"))
    site.add_worker(OTHERS[0])
    return disk


def test_an_epoch_on_a_former_host_is_not_called_lost_and_the_wait_for_it_is_a_stall(
    lab, site, job
):
    disk = leave_the_epochs_on_a_former_host(lab, site, job)

    def verdict() -> dict | None:
        with contextlib.suppress(AssertionError):  # It is in doubt at first.
            seen = status(lab, job.run)
            if seen["state"] == "stopped" or "taken from the run" in (seen["reason"] or ""):
                return seen
        return None

    seen = wait_until("a verdict", verdict)
    assert seen["state"] == "stalled" and "--redo-lost-epochs" not in seen["reason"]
    underway = Underway(lab, job)
    underway.wait_for("the wait", lambda: FIRST[2] in underway.train.log.read_text())
    wait_until("its stall", lambda: FIRST[2] in (status(lab, job.run)["reason"] or ""), seconds=30)
    reason = job.run.events("stalled")[-1]["reason"]
    assert f"--gone {FIRST[2]}" in reason and "--redo-lost-epochs" not in reason
    switch_on(site, FIRST[2], disk)
    underway.save_more()
    underway.conclude()


def collect_until(lab, run, what: str, probe) -> None:
    """Runs what the collector would after a minute, and may be running already."""

    def look() -> bool:
        lab.start("collect", run).finish(code=None)
        return probe()

    wait_until(what, look)


def test_a_detached_run_gets_its_lost_epoch_from_a_former_host(lab, site, job):
    disk = leave_the_epochs_on_a_former_host(lab, site, job)

    def is_called_lost() -> bool:
        return "taken from the run" in lab.start("status", job.run).finish(code=None)

    wait_until("the machines' verdict", is_called_lost)
    switch_on(site, FIRST[2], disk)
    goal = latest_on(site, FIRST[2]) + 20

    def has_outcome() -> bool:
        return bool(job.run.events("failed")) or latest_on(site, OTHERS[0]) > goal

    collect_until(lab, job.run, "an outcome", has_outcome)
    assert not job.run.events("failed")
    underway = Underway(lab, job)
    underway.save_more()
    underway.conclude()
