"""Nodes that are neither dead nor silent, and what is told of them."""

import itertools
import shutil
import signal
import threading
import time

import psutil
import pytest

import graphs
from faults import Underway, status
from harness import grid, wait_until
from sites import Site

needs_nftables = pytest.mark.skipif(not shutil.which("nft"), reason="needs nftables")


def drop_calls_to(lab, addresses: list[str]) -> None:
    ports = ", ".join(address.rpartition(":")[2] for address in addresses)
    rules = f"type filter hook input priority 0; tcp dport {{ {ports} }} drop;"
    lab.run("nft", f"table inet cut {{ chain input {{ {rules} }}; }}")


def test_a_node_that_runs_only_in_moments_is_named_in_time(lab):
    model = {"num_layers": 32, "hidden_channels": 256}
    job = lab.job(lab.dataset(graphs.messy()), model=model, **grid(2, 2))
    underway, is_over = Underway(lab, job), threading.Event()
    underway.save_more()
    node = psutil.Process(*underway.living(node=3))

    def crawl() -> None:
        while not is_over.is_set():
            node.send_signal(signal.SIGSTOP)
            is_over.wait(1.8)
            node.send_signal(signal.SIGCONT)
            time.sleep(0.05)

    (crawler := threading.Thread(target=crawl)).start()
    began = time.time()
    try:
        stalls = wait_until("the stall", lambda: underway.run.events("stalled"), seconds=30)
    finally:
        is_over.set()
        crawler.join()
    saves = [event["time"] for event in underway.run.events("epoch_saved")]
    marks = [began, *(at for at in saves if began < at < stalls[0]["time"]), stalls[0]["time"]]
    assert max(later - earlier for earlier, later in itertools.pairwise(marks)) < 10
    assert (stalls[0]["cause"], stalls[0]["unreachable"]) == ("process", [3])
    underway.await_recovery(0)


@needs_nftables
def test_status_alone_calls_a_firewall_within_a_machine_a_cut(isolated):
    site = Site(isolated, replace_after_seconds=600)
    site.underway.train.kill()
    site.underway.train.wait()
    started = [event for event in site.run.events("node_started") if event["machine"] == "c"]
    drop_calls_to(isolated, [event["address"] for event in started])
    time.sleep(8)
    told = wait_until("the stall", lambda: status(isolated, site.run)["reason"])
    assert told.startswith("the network is cut towards c") and "own machine" not in told


@needs_nftables
def test_a_spare_waits_for_no_tiles_from_the_machine_that_it_replaces(isolated):
    site = Site(isolated)
    site.agents["d"] = site.join("d", site.address)
    site.underway.wait_for("the spare", lambda: site.underway.pids("agent", machine="d"))
    drop_calls_to(isolated, [site.agent_address("c")])
    site.destroy("c")
    site.underway.wait_for("its nodes", lambda: site.underway.pids("node", machine="d"))
    assert not [it for it in site.run.events("stalled") if "fetch tiles" in it["reason"]]
    site.underway.save_more()
