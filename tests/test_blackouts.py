"""After a blackout any disk may be old, and only the run's log shows that they are not."""

import re
import shutil
import tempfile
import time
from pathlib import Path

import pytest

from faults import Underway
from harness import wait_until
from sites import Site
from test_etcd_recovery import await_spares


def test_a_machine_that_a_blackout_took_is_waited_for_until_train_is_back(lab):
    site = Site(lab)
    await_spares(site, "d", site.address)
    site.underway.save_more(10)
    lab.close()
    for name in "abd":
        site.join(name, site.address)

    def is_told() -> bool:
        told = lab.start("status", site.run).finish(code=None)
        return "waiting for c. Only if they are gone for good: `stratum train` goes on" in told

    wait_until("the advice", is_told)
    underway = Underway(lab, site.underway.job)
    underway.save_more(10)
    underway.conclude()


def told_epoch(lab, run) -> int:
    told = lab.start("status", run, "--json").finish(code=None)
    return max(map(int, re.findall(r'"epoch": ?(\d+)', told)), default=0)


@pytest.fixture
def site(lab):
    """Three machines and a spare after a blackout. The run's folder is on another disk."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as elsewhere:
        site = Site(lab, run=Path(elsewhere) / "run")
        await_spares(site, "d", site.address)
        site.underway.save_more(10)
        lab.close()
        yield site
        lab.close()


def test_machines_that_see_the_log_on_another_disk_need_no_command(lab, site):
    for name in "abd":
        site.join(name, site.address)
    goal = site.run.latest_epoch() + 50
    wait_until("more epochs", lambda: told_epoch(lab, site.run) >= goal, 90)
    underway = Underway(lab, site.underway.job)
    underway.wait_for("its log", lambda: site.run.latest_epoch() >= goal)
    underway.conclude()


def test_a_log_does_not_vouch_for_disks_that_were_backed_up_when_train_left(lab, site):
    for name in "abd":
        shutil.copytree(lab.folder / name, lab.folder / f"old-{name}")
    for name in "abcd":
        site.join(name, site.address)
    goal = site.run.latest_epoch() + 20
    wait_until("more epochs", lambda: told_epoch(lab, site.run) >= goal, 90)
    time.sleep(10)
    lab.close()
    for name in "abd":
        shutil.rmtree(lab.folder / name)
        (lab.folder / f"old-{name}").rename(lab.folder / name)
        site.join(name, site.address)

    def told() -> str:
        return lab.start("status", site.run, "--json").finish(code=None)

    wait_until("the advice", lambda: "`stratum train` goes on from" in told(), 60)
    time.sleep(15)
    assert "waiting for c" in told()
