"""Machines that join while no `stratum train` runs are unknown to the run's folder."""

import json
import re
import shutil

import pytest

from faults import Underway
from harness import Lab, held_port, wait_until
from sites import Site


def newest_copy(site: Site, name: str) -> int:
    return max((int(it.name) for it in site.lab.folder.glob(f"{name}/*/epochs/*")), default=0)


def await_copies(site: Site, name: str, more: int = 20) -> None:
    goal = wait_until("its first copy", lambda: newest_copy(site, name)) + more
    wait_until("more epochs", lambda: newest_copy(site, name) >= goal)


def replace(site: Site, lost: str, newcomer: str) -> None:
    """Waits until the newcomer trains, and has the lost machine's vote in etcd."""
    site.agents[newcomer] = site.join(newcomer, site.agent_address("c"))
    wait_until("it to join", lambda: any(site.lab.folder.glob(f"{newcomer}/*/assignment*")))
    site.destroy(lost)
    vote = re.compile(rf'"name":"{newcomer}"[^}}]*"is_learner":false'.encode())

    def has_vote() -> bool:
        lists = site.lab.folder.glob(f"{newcomer}/*/etcd/cluster")
        return any(vote.search(it.read_bytes()) for it in lists)

    wait_until("its vote", has_vote)
    await_copies(site, newcomer)


@pytest.mark.parametrize("lost", ["ab", "abc"])
@pytest.mark.skipif(not shutil.which("nft"), reason="a firewall needs nftables")
def test_status_vouches_for_no_stall_while_unknown_newcomers_train(lab, request, lost):
    site = Site(lab, copies=3)
    roster = site.run.folder / "roster.json"
    wait_until("the roster", lambda: all(f'"{name}"' in roster.read_text() for name in "abc"))
    site.underway.train.terminate()
    site.underway.train.finish(code=1)
    for name, newcomer in zip(lost, "def", strict=False):
        replace(site, name, newcomer)

    # Later commands are beyond a cut, where lost machines refuse calls and the rest are silent.
    request.getfixturevalue("isolated")
    rules = "type filter hook input priority 0;"
    for name in "abc":
        port = site.agent_address(name).rpartition(":")[2]
        rules += f" tcp dport {port} {'reject with tcp reset' if name in lost else 'drop'};"
    lab.run("nft", f"table inet cut {{ chain input {{ {rules} }}; }}")
    earlier = len(site.run.events("stalled"))
    underway = Underway(lab, site.underway.job)
    underway.wait_for("the stall", lambda: site.run.events("stalled")[earlier:])

    # A call that is slow to hear the refusals has its doubts, so one call would not do.
    for _ in range(5):
        before = newest_copy(site, "e")
        call = lab.start("status", site.run, "--json")
        told = json.loads(re.search(r"^\{.*", call.finish(code=None), re.MULTILINE)[0])
        assert newest_copy(site, "e") > before, "the machines train meanwhile"
        assert (call.returncode, told["state"]) != (0, "stalled"), told


def test_train_finds_a_run_whose_machines_were_all_replaced_meanwhile(lab: Lab) -> None:
    with held_port() as listen:
        site = Site(lab, copies=3, listen=listen)
        site.underway.train.terminate()
        site.underway.train.finish(code=1)
        for name, newcomer in zip("abc", "def", strict=True):
            replace(site, name, newcomer)
        underway = Underway(lab, site.underway.job)
        goal = newest_copy(site, "f") + 3
        wait_until("the log to catch up", lambda: site.run.latest_epoch() >= goal, 30)
        underway.conclude()
