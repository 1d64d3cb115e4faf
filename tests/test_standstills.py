"""Runs in which every process gives its signs of life, and no work moves."""

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

import graphs
import stratum
from faults import Underway, status, status_in_doubt
from harness import grid, wait_until
from sites import MANUAL, Site

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
ANY_KIND_OF_CHILD = 0x40000000


@contextlib.contextmanager
def main_thread_held(pid: int):
    """Stops one thread, which no part of Stratum foresees. The others go on beating."""
    ptrace = ctypes.CDLL(None).ptrace

    def beats() -> int:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):  # It has just ended.
                if (thread / "comm").read_text() == "heartbeat\n":
                    return int((thread / "io").read_text().split("syscw:")[1].split()[0])
        raise AssertionError("the node has no heartbeat")

    def hold() -> bool:
        if ptrace(PTRACE_SEIZE, pid, None, None) != 0:
            pytest.skip("processes cannot be traced here")
        ptrace(PTRACE_INTERRUPT, pid, None, None)
        os.waitpid(pid, ANY_KIND_OF_CHILD)
        time.sleep(0.6)
        before = beats()
        time.sleep(1.1)
        # If it was stopped with a lock in hand, the whole node is silent, which is foreseen.
        is_beating = beats() > before
        if not is_beating:
            ptrace(PTRACE_DETACH, pid, None, None)
            time.sleep(1)
        return is_beating

    wait_until("a moment without a lock", hold)
    yield
    ptrace(PTRACE_DETACH, pid, None, None)


def drop_calls_to(lab, address: str) -> None:
    rules = f"type filter hook input priority 0; tcp dport {address.rpartition(':')[2]} drop;"
    lab.run("nft", f"table inet cut {{ chain input {{ {rules} }}; }}")


def with_dead_mount(folder: Path) -> list:
    """Goes before a command, for which `folder` is then a file system that never answers."""
    mount = 'mount -i -t fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 dead "$0"'
    prefix = [
        "unshare",
        "--mount",
        "sh",
        "-c",
        f'exec 9<>/dev/fuse && {mount} && exec "$@"',
        folder,
    ]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode != 0:
        pytest.skip("a mount that hangs needs root and FUSE")
    return prefix


def test_a_cause_that_nobody_foresaw_is_told_in_ten_seconds_with_or_without_train(lab):
    site = Site(lab, replace_after_seconds=600)
    before = len(site.run.events())
    with main_thread_held(site.underway.pids("node")[0]):
        stall = site.underway.wait_for("the stall", lambda: site.run.events("stalled"))[0]
        assert stall["time"] - site.run.events("epoch_saved")[-1]["time"] < 10
        assert "no work moves" in stall["reason"]
        site.underway.train.kill()
        site.underway.train.wait()
        assert "no work moves" in status(lab, site.run)["reason"]
    site.underway = Underway(lab, site.underway.job)
    site.underway.await_recovery(before)
    site.underway.conclude()


def test_a_run_that_waits_for_its_machines_says_so(lab):
    site = Site(lab)
    for process in (site.underway.train, *site.agents.values()):
        process.kill()
    wait_until("the power to be off", lambda: not lab.processes())
    before = len(site.run.events())
    site.underway = Underway(lab, site.underway.job)
    stall = site.underway.wait_for("the stall", lambda: site.run.events("stalled"))[-1]
    assert stall["machines"] == list("abc")
    assert status_in_doubt(lab, site.run)["state"] == "stalled"
    with pytest.raises(stratum.StratumError, match="not known"):
        stratum.Run(site.run.folder, "", None).weights("best")
    site.agents = {name: site.join(name, site.address) for name in "abc"}
    site.underway.await_recovery(before)
    site.underway.conclude()


def test_a_command_that_hangs_on_its_dataset_says_so(lab):
    dataset = lab.dataset(graphs.messy())
    train = lab.spawn(
        *with_dead_mount(dataset), lab.binary, "train", lab.job(dataset, **grid(2, 1))
    )
    train.wait_for("the stall", lambda: "stalled: no work moves" in train.log.read_text())


def test_training_goes_on_after_a_second_agent_has_had_a_machines_name(lab):
    site = Site(lab)
    first = site.run.address_of("agent", "c")
    place = ["--credentials", site.credentials, "--dir", lab.fresh("clone"), "--name", "c"]
    clone = lab.start("agent", "--join", site.address, *place)
    wait_until("the clone to take over", lambda: site.run.address_of("agent", "c") != first)
    time.sleep(3)
    clone.terminate()
    clone.wait()
    # The clone's lease outlives it.
    time.sleep(8)
    site.underway.save_more(20)
    site.underway.conclude()


def test_machines_whose_path_to_the_dataset_hangs_get_their_tiles_elsewhere(lab):
    dataset = lab.dataset(graphs.messy())
    hung, job = with_dead_mount(dataset), lab.job(dataset, **grid(2, 1, **MANUAL))
    train = lab.start("train", job)
    address = train.join_address()
    for name in "ab":
        place = ["--credentials", job.run.folder / "credentials", "--dir", lab.folder / name]
        lab.spawn(*hung, lab.binary, "agent", "--join", address, "--name", name, *place)
    train.finish()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="`train` cannot tell its own cut from the loss of the machines",
)
@pytest.mark.skipif(not shutil.which("nft"), reason="a firewall needs nftables")
def test_a_train_that_is_cut_off_tells_no_stall_while_the_machines_save(isolated):
    site = Site(isolated, replace_after_seconds=600)
    drop_calls_to(isolated, site.address)
    time.sleep(10)
    assert not site.run.events("stalled")


def test_a_dataset_that_is_away_for_a_while_is_waited_for(lab):
    dataset = lab.dataset(graphs.messy())
    underway = Underway(lab, lab.job(dataset, **grid(2, 1)))
    underway.save_more()
    before = len(underway.run.events())
    away = dataset.rename(lab.fresh("away"))
    underway.send(underway.pids("node")[:1], signal.SIGKILL)
    stalls = lambda: [it for it in underway.run.events("stalled") if it["cause"] == "dataset"]  # noqa: E731
    underway.wait_for("the stall", stalls)
    away.rename(dataset)
    underway.await_recovery(before)
    underway.conclude()


def test_an_agent_that_has_served_the_run_waits_for_a_name_to_resolve(lab):
    site = Site(lab)
    site.agents["c"].send_signal(signal.SIGINT)
    site.agents["c"].wait()
    agent = site.join("c", "no such host:9000")
    agent.wait_for("its complaint", lambda: "cannot resolve" in agent.log.read_text())
    time.sleep(2)
    assert agent.poll() is None


def test_a_job_may_ask_never_to_replace_a_machine(lab):
    job = lab.job(lab.dataset(graphs.messy()), **grid(2, 1, replace_after_seconds=2**63 - 1))
    assert lab.train(job).latest_epoch() == 6


@pytest.mark.skipif(not shutil.which("nft"), reason="a firewall needs nftables")
def test_a_coordinator_that_cannot_be_called_gives_way(isolated):
    site = Site(isolated, replace_after_seconds=600)
    started = [it for it in site.run.events("service_started") if it["role"] == "coordinator"]
    drop_calls_to(isolated, started[-1]["address"])
    site.underway.save_more(20)
    isolated.run("nft", "delete table inet cut")
    site.underway.conclude()
