"""SIGTERM to an agent is a notice: it hands what it holds to machines that stay, and then exits."""

import contextlib
import re
import shutil
import signal
import time

import psutil
import pytest

import graphs
from faults import Underway
from harness import grid, wait_until
from sites import MANUAL, Site

# Far under the agent's deadline of 25 s.
PROMPTLY = 10


def with_spares(lab, names: str, model: dict | None = None) -> Site:
    site = Site(lab, model)
    site.agents |= {name: site.join(name, site.address) for name in names}
    site.underway.wait_for(
        "the spares", lambda: all(site.underway.pids("agent", machine=it) for it in names)
    )
    return site


def holders_of_epoch_0(site: Site) -> list[str]:
    return [it for it in site.agents if any(site.lab.folder.glob(f"{it}/*/epochs/000000"))]


def records_on(site: Site, name: str) -> int:
    (ledger,) = site.lab.folder.glob(f"{name}/*/ledger")
    return ledger.read_bytes().count(b"\n")


def signal_agent(agent: psutil.Process) -> None:
    agent.terminate()


def signal_all_its_processes(agent: psutil.Process) -> None:
    """As systemd does."""
    for process in [agent, *agent.children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.terminate()


@pytest.mark.parametrize(
    ("give_notice", "is_attached"), [(signal_agent, False), (signal_all_its_processes, True)]
)
def test_both_holders_and_most_of_etcd_leave_and_the_run_goes_on(lab, give_notice, is_attached):
    site = with_spares(lab, "de", {"embeddings": "learned"})
    wait_until("two holders", lambda: len(holders_of_epoch_0(site)) == 2)
    leavers = holders_of_epoch_0(site)
    assert all(site.underway.pids("etcd", machine=name) for name in leavers)
    if not is_attached:
        site.underway.train.kill()
    for name in leavers:
        give_notice(psutil.Process(site.agents[name].pid))
    for name in leavers:
        assert "could not hand" not in site.agents[name].finish()
    assert set(leavers) < set(holders_of_epoch_0(site))
    for name in leavers:
        shutil.rmtree(lab.folder / name)

    elsewhere = [site.credentials, "--join", site.agent_address("d")]
    if is_attached:
        site.underway.save_more(20)
    else:
        saved = records_on(site, "d")
        wait_until("more epochs", lambda: records_on(site, "d") > saved + 20)
        site.underway = Underway(lab, site.underway.job)
        site.underway.wait_for("the log", lambda: site.run.latest_epoch() >= saved + 20)
    lab.stratum("export", *elsewhere, lab.fresh("weights"), "--epoch", 0)
    site.underway.conclude()


def test_one_of_four_leaves_though_quick_epochs_are_always_getting_a_third_copy(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(4, 1, machines=4, **MANUAL))
    underway = Underway(lab, job)
    run = ["--join", underway.train.join_address(), "--credentials", job.run.folder / "credentials"]
    agents = [lab.start("agent", *run, "--name", it, "--dir", lab.folder / it) for it in "abcd"]
    underway.save_more(30)
    agents[-1].terminate()
    assert "could not hand" not in agents[-1].finish()


@pytest.mark.parametrize("give_notice", [signal_agent, signal_all_its_processes])
def test_machines_that_all_leave_do_not_wait_for_each_other(lab, give_notice):
    site = Site(lab)
    for agent in site.agents.values():
        give_notice(psutil.Process(agent.pid))
    for agent in site.agents.values():
        assert agent.wait(PROMPTLY) == 0
    site.agents = {name: site.join(name, site.address) for name in site.agents}
    site.underway.save_more(10)
    site.underway.conclude()


@pytest.mark.parametrize("second", [signal.SIGTERM, signal.SIGINT])
def test_another_signal_ends_an_agent_that_is_still_waiting(lab, second):
    site = Site(lab)
    for name in "bc":
        site.agents[name].kill()
    leaver = site.agents["a"]
    leaver.terminate()
    leaver.wait_for("its word", lambda: "has notice" in leaver.log.read_text())
    time.sleep(1)
    assert leaver.poll() is None
    leaver.send_signal(second)
    assert leaver.wait(3) == 0


def test_a_command_that_asks_a_newcomer_finds_the_others_as_soon_as_that_does(lab):
    site = Site(lab)
    site.underway.train.send_signal(signal.SIGSTOP)
    newcomer = site.join("d", site.address)
    said = newcomer.wait_for(
        "its address", lambda: re.search(r"listens at (\S+),", newcomer.log.read_text())
    )
    verify = lab.start("verify", site.credentials, "--join", said[1])
    time.sleep(0.3)
    site.underway.train.send_signal(signal.SIGCONT)
    verify.finish()


def test_what_an_agent_has_started_outlasts_the_signal(lab):
    site = Site(lab)
    for supervisor in site.agents.values():
        (agent,) = psutil.Process(supervisor.pid).children()
        for child in agent.children():
            child.terminate()
    site.underway.save_more(20)
    assert not site.run.events("stalled")
