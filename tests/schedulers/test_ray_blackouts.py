"""After a blackout, Ray puts a run's machines on whichever hosts are free."""

import contextlib

import pytest

from faults import Underway, status
from harness import grid, wait_until
from schedulers.ray_site import WORKERS
from schedulers.test_ray_former_hosts import latest_on, switch_off, switch_on

pytest.importorskip("ray")

FIRST, OTHERS = [*WORKERS, "10.0.0.4"], ["10.0.0.5", "10.0.0.6"]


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


@pytest.mark.xfail(strict=True, reason="only `stratum train` founds an etcd")
def test_a_detached_run_goes_on_when_ray_has_left_most_of_etcd_s_hosts_idle(lab, site, job):
    start_on_three(lab, site, job, copies=3).train.kill()
    black_out(site)
    wait_until("a copy", lambda: any(latest_on(site, ip) for ip in OTHERS), seconds=25)


def test_an_epoch_on_a_former_host_is_not_called_lost_and_the_wait_for_it_is_a_stall(
    lab, site, job
):
    start_on_three(lab, site, job, copies=3).train.kill()
    disk = switch_off(site, FIRST[2])
    for copies in list(site.scratch.glob("*/*/epochs")):
        copies.rename(lab.fresh("lost"))
    site.add_worker(OTHERS[0])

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
    assert FIRST[2] in job.run.events("stalled")[-1]["reason"]
    switch_on(site, FIRST[2], disk)
    underway.save_more()
    underway.conclude()
