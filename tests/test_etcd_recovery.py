"""The bundled etcd comes back with no command, and a new one never trains beside the old."""

import contextlib
import os
import shutil
import signal
import time

import psutil
import pytest

import graphs
from faults import Underway, await_status, status
from harness import freeze, grid, held_port, kill_with_descendants, wait_until
from sites import MANUAL, Site
from test_hindered_nodes import drop_calls_to, needs_nftables
from test_passes import end, job_by_hand, join
from test_unknown_newcomers import await_copies, newest_copy


def test_members_are_started_again_when_most_of_them_are_frozen(lab):
    site = Site(lab)
    before = len(site.run.events())
    for pid in site.underway.pids("etcd")[:2]:
        os.kill(pid, signal.SIGSTOP)
    site.underway.await_recovery(before)
    site.underway.conclude()


def test_members_call_each_other_past_a_web_proxy(isolated):
    """Go uses no proxy for loopback, so the machines have another address."""
    isolated.environment |= dict.fromkeys(["https_proxy", "HTTPS_PROXY"], "http://127.0.0.1:9")
    isolated.environment |= dict.fromkeys(["no_proxy", "NO_PROXY"], "")
    train = isolated.start("train", job := job_by_hand(isolated, 3))
    join(isolated, job, train, "abc", "--advertise", "10.0.0.1")
    train.finish()


@needs_nftables
def test_no_new_etcd_is_advised_while_a_firewall_parts_its_living_members(isolated):
    site = Site(lab := isolated)
    words = [it for pid in site.underway.pids("etcd") for it in psutil.Process(pid).cmdline()]
    drop_calls_to(lab, [it for it in words if it.startswith("--listen-peer-urls")])
    stall = site.await_need("etcd has no quorum")
    assert stall["remedies"] == [{"kind": "connect_etcd", "machines": ["a", "b", "c"]}]
    lab.run("nft", "delete table inet cut")
    site.underway.save_more(20)
    assert not any("--new-etcd" in it["reason"] for it in site.run.events("stalled"))


@needs_nftables
def test_nor_is_it_when_a_machine_without_a_member_is_lost_as_well(isolated):
    site = Site(lab := isolated)
    site.agents["d"] = spare = site.join("d", site.address)
    spare.wait_for("it had joined", lambda: site.underway.pids("agent", machine="d"))
    kill_with_descendants(spare.pid)
    words = [it for pid in site.underway.pids("etcd") for it in psutil.Process(pid).cmdline()]
    drop_calls_to(lab, [it for it in words if it.startswith("--listen-peer-urls")])
    stall = site.await_need("etcd has no quorum")
    assert stall["remedies"] == [{"kind": "connect_etcd", "machines": ["a", "b", "c"]}]


def test_frozen_machines_are_not_to_be_named_as_gone_until_they_have_ended(lab):
    site = Site(lab)
    for name in "bc":
        supervisor = psutil.Process(site.agents[name].pid)
        for process in (supervisor, *supervisor.children(recursive=True)):
            process.suspend()
    assert site.await_need("etcd has no quorum")["remedies"][0]["kind"] == "connect_etcd"
    for name in "bc":
        kill_with_descendants(site.agents[name].pid)
    site.await_need("--new-etcd")


def test_it_is_advised_if_only_two_of_five_members_are_left_and_the_rest_named_as_gone(lab):
    underway, names = Underway(lab, job := job_by_hand(lab, 8)), "abcdefgh"
    agents = dict(zip(names, join(lab, job, underway.train, names), strict=True))
    underway.save_more()
    underway.wait_for("five members", lambda: len(underway.pids("etcd")) >= 5)
    underway.train.kill()
    underway.train.wait()
    members = [name for name in names if underway.pids("etcd", machine=name)]
    gone = sorted(set(names) - set(members[:2]))
    for name in gone:
        kill_with_descendants(agents[name].pid)

    train = Underway(lab, job.update(**grid(2, 1)), "--gone", ",".join(gone)).train
    train.wait_for("the advice", lambda: "etcd has no quorum" in train.log.read_text())
    assert "--new-etcd" in train.log.read_text()


def test_status_waits_for_the_election_that_a_newcomer_waits_for(lab):
    site = Site(lab, replace_after_seconds=600)
    started = [it for it in site.run.events("service_started") if it["role"] == "coordinator"]
    lost = started[-1]["machine"]
    survivor = site.agent_address(min(set("abc") - {lost}))
    site.underway.train.kill()
    site.agents[lost].kill()
    site.join("d", survivor)
    until = time.monotonic() + 8
    while time.monotonic() < until:
        assert status(lab, site.credentials, "--join", survivor)["epoch"] >= site.run.latest_epoch()


def test_a_blackout_while_etcd_is_founded_needs_no_command(lab):
    (never := lab.fresh("etcd")).write_text("#!/bin/sh\nexec sleep 1000\n")
    never.chmod(0o700)
    underway = Underway(
        lab, lab.job(lab.dataset(graphs.messy()), **grid(3, 1, machines=3, **MANUAL))
    )
    address = underway.train.join_address()

    def join(name: str, **environment):
        place = ["--credentials", underway.run.folder / "credentials", "--dir", lab.folder / name]
        return lab.start("agent", "--join", address, "--name", name, *place, env=environment)

    agents = [join(name, STRATUM_ETCD=str(never)) for name in "abc"]
    underway.wait_for("the founders", lambda: len(underway.pids("etcd")) == 3)
    for agent in agents:
        agent.kill()
    wait_until("the power to be off", lambda: len(lab.processes()) == 1)
    for name in "abc":
        join(name)
    underway.save_more()
    underway.conclude()


def test_a_member_stays_whose_host_is_back_under_another_name(lab):
    """As when Ray deals the names anew after a blackout."""
    site = Site(lab, copies=3)
    site.underway.train.kill()
    for agent in site.agents.values():
        agent.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    shutil.rmtree(lab.folder / "c")
    (lab.folder / "a").rename(lab.folder / "c")
    # The new machine knows the run, and so is there before the member can take its new name.
    shutil.copytree(lab.folder / "c", lab.folder / "a", ignore=shutil.ignore_patterns("etcd"))
    for roster in lab.folder.glob("a/*/roster*"):
        roster.unlink()
    site.agents = {name: site.join(name, site.agent_address("b")) for name in "abc"}
    site.underway = Underway(lab, site.underway.job)
    site.underway.save_more(50)


def suspend(site: Site, names: str) -> list[psutil.Process]:
    """Takes these machines out of hearing, as a cut would."""
    away = [psutil.Process(site.agents[name].pid) for name in names]
    away += [child for supervisor in away for child in supervisor.children(recursive=True)]
    freeze(away)
    return away


def detach(site: Site) -> None:
    site.underway.train.terminate()
    site.underway.train.finish(code=1)


def await_spares(site: Site, names: str, address: str) -> None:
    site.agents |= {name: site.join(name, address) for name in names}
    folder = site.lab.folder
    wait_until("the spares", lambda: all(any(folder.glob(f"{n}/*/assignment")) for n in names))


def test_machines_that_were_named_as_gone_need_not_be_named_again(lab):
    site = Site(lab, copies=3)
    await_spares(site, "def", site.address)
    site.underway.save_more(30)
    detach(site)
    for name in "abf":
        site.destroy(name)
    site.underway = Underway(lab, site.underway.job, "--new-etcd", "--gone", "a,b,f")
    site.underway.save_more(30)
    detach(site)
    site.underway = Underway(lab, site.underway.job, "--new-etcd")
    site.underway.save_more(30)


def restart(site: Site, names: str, address: str) -> None:
    site.agents |= {name: site.join(name, address) for name in names}
    for agent in map(site.agents.get, names):
        agent.wait_for("its port", lambda it=agent: "listens at" in it.log.read_text())


def replace_with_notice(site: Site, old: str, new: str) -> None:
    site.agents[old].terminate()
    site.agents[old].finish()
    await_copies(site, new, 50)


def test_a_new_etcd_waits_for_a_machine_whose_companions_are_back_with_empty_disks(lab):
    site = Site(lab, copies=3)
    detach(site)
    await_spares(site, "d", address := site.agent_address("c"))
    replace_with_notice(site, "a", "d")
    await_spares(site, "e", address)
    replace_with_notice(site, "b", "e")
    end(site.agents["c"])
    for name in "de":
        site.destroy(name)
    latest = newest_copy(site, "c")
    restart(site, "a", address)
    restart(site, "bde", site.agent_address("a"))

    train = lab.start("train", site.underway.job, "--new-etcd")
    wait_until("a verdict", lambda: train.poll() or any(lab.folder.glob("d/*/epochs/*")))
    assert train.poll() == 2, "it goes on without c"
    assert "add `--gone c`" in train.log.read_text()

    restart(site, "c", site.agent_address("a"))
    site.underway = Underway(lab, site.underway.job, "--new-etcd")
    site.underway.wait_for("later epochs", lambda: site.run.latest_epoch() > latest)


def test_machines_named_as_gone_are_missed_again_once_they_have_been_back(lab):
    """No record names the spare, as when the others have left before it took over."""
    site = Site(lab)
    await_spares(site, "d", site.address)
    site.underway.save_more(30)
    detach(site)
    end(site.agents["d"])
    site.underway = Underway(lab, site.underway.job, "--new-etcd", "--gone", "d")
    site.underway.save_more(30)
    detach(site)
    restart(site, "d", site.agent_address("a"))
    goal = status(lab, site.run)["epoch"] + 30
    wait_until(
        "its records", lambda: f'"epoch":{goal},' in next(lab.folder.glob("d/*/ledger")).read_text()
    )
    await_status(lab, goal + 30, site.run)
    end(*site.agents.values())

    # With no etcd, no coordinator speaks for them.
    for name in "abc":
        shutil.rmtree(next(lab.folder.glob(f"{name}/*/etcd")))
    restart(site, "abc", site.address)
    assert "d cannot be reached" in lab.stratum("status", site.run, code=1).stderr


def test_a_stopped_run_does_not_resume_beside_machines_that_may_be_training_it(lab):
    site = Site(lab)
    site.underway.interrupt()
    suspend(site, "abc")
    for name, twin in zip("abc", "def", strict=True):
        shutil.copytree(lab.folder / name, lab.folder / twin, ignore=shutil.ignore_patterns("etcd"))
    saved = site.run.latest_epoch()
    site.underway = Underway(lab, site.underway.job)
    site.agents |= {name: site.join(name, site.underway.train.join_address()) for name in "def"}
    site.await_need("beyond a cut")
    assert site.run.latest_epoch() == saved


def test_a_newcomer_takes_the_place_of_a_silent_machine_with_no_command(lab):
    """This is all that the far side of the next test sees."""
    site = Site(lab, copies=3)
    detach(site)
    suspend(site, "c")
    await_spares(site, "d", site.agent_address("a"))
    await_copies(site, "d", 50)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="nobody on this side can know of a machine that joined beyond the cut",
)
def test_no_new_etcd_is_founded_beside_machines_that_joined_beyond_the_cut(lab):
    site = Site(lab, copies=3)
    detach(site)
    near = suspend(site, "c")
    await_spares(site, "d", site.agent_address("a"))
    suspend(site, "abd")
    for process in near:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.resume()
    site.agents |= {name: site.join(name, site.agent_address("c")) for name in "ef"}
    saved = max(
        site.run.latest_epoch(), len(next(lab.folder.glob("c/*/ledger")).read_bytes().splitlines())
    )
    train = lab.start("train", site.underway.job, "--new-etcd")
    wait_until(
        "an outcome", lambda: train.poll() is not None or site.run.latest_epoch() > saved + 10
    )
    assert train.poll() == 2


#: Runs etcd so that it ends two seconds after it is killed, as on a host that is busy ending nodes.
#: The next member waits for that. Each has a folder of its own, which the agent does not clear.
SLOW_TO_END = """#!/bin/sh
flock ending sh -c '{etcd} "$@" --data-dir=data-$0 &
    tail --pid=$0 -s0.05 -f /dev/null; sleep 2; kill -9 $!' $$ "$@"
"""


def test_a_resumed_run_takes_no_coordinator_from_the_etcd_before(lab):
    slow = lab.fresh("etcd")
    slow.write_text(SLOW_TO_END.format(etcd=lab.binary.with_name("stratum-etcd")))
    slow.chmod(0o700)
    lab.environment["STRATUM_ETCD"] = str(slow)

    def members() -> set:
        return set(lab.folder.glob("[abc]/*/etcd/data-*"))

    with held_port() as address:
        site = Site(lab, listen=address)
        site.underway.interrupt()
        old, before = members(), len(site.run.events())
        resumed = Underway(lab, site.underway.job)
        resumed.wait_for(
            "a coordinator",
            lambda: any(it.get("role") == "coordinator" for it in site.run.events()[before:]),
        )
        assert len(members() - old) >= 2, "the new etcd cannot have elected it"
        resumed.save_more()
    assert site.run.events("stalled") == []
