"""A machine comes back with an old disk, on which its member of etcd still has a vote."""

import contextlib
import re
import shutil
import signal
import time
from pathlib import Path

import psutil
import pytest

from faults import Underway, status
from harness import Lab, held_port, wait_until
from sites import Site
from test_keeping import give_notice, records_on


class SiteWithAFixedPort(Site):
    """Machine c is found at the same address after each start."""

    def __init__(self, lab: Lab, address_of_c: str):
        self.address_of_c = address_of_c
        super().__init__(lab)

    def join(self, name: str, address: str):
        place = ["--credentials", self.credentials, "--dir", self.lab.folder / name]
        port = ["--port", self.address_of_c.split(":")[1]] if name == "c" else []
        return self.lab.start("agent", "--join", address, "--name", name, *place, *port)


@pytest.fixture
def site(lab):
    with held_port() as address:
        yield SiteWithAFixedPort(lab, address)


def processes(site: Site, name: str) -> list[psutil.Process]:
    supervisor = psutil.Process(site.agents[name].pid)
    return [supervisor, *supervisor.children(recursive=True)]


def send(receivers: list[psutil.Process], number: signal.Signals) -> None:
    for process in receivers:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def image_of(site: Site, name: str) -> Path:
    send(paused := processes(site, name), signal.SIGSTOP)
    time.sleep(0.2)
    image = site.lab.fresh("image")
    with contextlib.suppress(shutil.Error):  # A removal was under way.
        shutil.copytree(site.lab.folder / name, image)
    send(paused, signal.SIGCONT)
    return image


def restore(site: Site, name: str, image: Path) -> None:
    shutil.rmtree(site.lab.folder / name)
    image.rename(site.lab.folder / name)


def outgrow_an_image_of_the_last_machine(lab: Lab, site: Site) -> None:
    """It is taken while etcd has shrunk to c, and put back once d, e and f have all the votes."""

    def voters() -> int:
        (known,) = lab.folder.glob("c/*/etcd/cluster")
        return len(re.findall(rb'"is_learner":\s*false', known.read_bytes()))

    site.underway.train.kill()
    give_notice(lab, site.agents, "ab")
    wait_until("etcd to shrink", lambda: voters() == 1)
    image = image_of(site, "c")
    site.agents |= {name: site.join(name, site.address_of_c) for name in "def"}
    goal = records_on(lab, "c") + 10
    wait_until("more epochs", lambda: records_on(lab, "d") > goal)
    wait_until("etcd to grow", lambda: voters() == 3)
    send(processes(site, "c"), signal.SIGKILL)
    site.agents["c"].wait()
    wait_until("the vote to move", lambda: len(list(lab.folder.glob("[def]/*/etcd/data"))) == 3)
    restore(site, "c", image)


def test_the_last_machine_runs_no_second_etcd_beside_those_that_have_joined_it(lab, site):
    outgrow_an_image_of_the_last_machine(lab, site)
    goal = records_on(lab, "d") + 10
    site.join("c", site.address)
    wait_until("c to catch up", lambda: records_on(lab, "c") > goal)


class SecondEtcdError(Exception):
    """The machine with the old disk has elected itself."""


@pytest.mark.xfail(strict=True, raises=SecondEtcdError, reason="all is as after a plain restart")
def test_nor_if_their_calls_come_late(lab, site):
    outgrow_an_image_of_the_last_machine(lab, site)
    send([it for name in "def" for it in processes(site, name)], signal.SIGSTOP)
    site.agents["c"] = site.join("c", site.address)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        with contextlib.suppress(psutil.NoSuchProcess):
            if any("coordinator" in it.cmdline() for it in processes(site, "c")):
                raise SecondEtcdError
        time.sleep(0.1)


def test_an_old_member_and_one_that_lags_take_no_run_back(lab, site):
    """They elect one another, so etcd forgets what the first and the third have committed."""
    image = image_of(site, "a")
    (lagging,) = site.underway.pids("etcd", machine="b")
    psutil.Process(lagging).suspend()
    site.underway.save_more(20)
    lab.close()
    saved = site.run.latest_epoch()
    restore(site, "a", image)
    for name in "ab":
        site.join(name, site.address)

    def is_told() -> bool:
        return "waiting for c" in lab.start("status", site.run).finish(code=None)

    wait_until("a coordinator that waits for the third", is_told)
    site.join("c", site.address)
    wait_until("more epochs", lambda: records_on(lab, "c") > saved + 20)
    assert status(lab, site.run)["epoch"] > saved
    underway = Underway(lab, site.underway.job)
    underway.save_more()
    underway.conclude()
