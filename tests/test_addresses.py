"""Machines find the right addresses and names on hosts as sites really set them up."""

import signal

import pytest

import graphs
from harness import Job, Lab, grid
from hosts import ETHERNET, FAST, SIX, Hosts
from test_hindered_nodes import needs_nftables

FAST_SIX = {"ib": "fd20::{}/64"}
#: A site's networks, what a host's own name stands for, the job's settings, and where it trains.
SITES = {
    "a name for loopback": (ETHERNET, "127.0.1.1", {}, "10.9.0."),
    "an interface": (ETHERNET | FAST, "127.0.1.1", {"interface": "ib"}, "10.20.0."),
    "only IPv6": (SIX, "127.0.1.1", {}, "[fd09::"),
    "a subnet of IPv6": (ETHERNET | FAST_SIX, None, {"interface": "fd20::/16"}, "[fd20::"),
}


def job_on_three(lab: Lab, launcher: str, **cluster) -> Job:
    scratch = {"scratch": str(lab.folder / "scratch")} if launcher == "slurm" else {}
    tables = grid(3, 1, machines=3, launcher=launcher, **scratch | cluster)
    return lab.job(lab.dataset(graphs.messy()), **tables)


def assert_trained_on(lab: Lab, job: Job, network: str) -> None:
    assert all(it["address"].startswith(network) for it in job.run.started()), job.run.started()
    assert job.run.history() == lab.reference(job).history() and not job.run.events("stalled")


@pytest.mark.parametrize("launcher", ["manual", "slurm"])
@pytest.mark.parametrize("site", SITES)
def test_machines_train_on_the_right_network(isolated, launcher, site):
    networks, own_name, settings, network = SITES[site]
    hosts, job = (
        Hosts(isolated, 3, networks, own_name),
        job_on_three(isolated, launcher, **settings),
    )
    if launcher == "slurm":
        train = hosts.start("c1", "train", job, env=hosts.allocation())
    else:
        train = hosts.start("c1", "train", job.update(cluster={"listen": "c1:9000"}))
        for host in hosts.names:
            hosts.join(host, job, train.join_address())
    train.finish()
    assert_trained_on(isolated, job, network)


def test_under_slurm_listen_may_name_any_host_of_the_fast_network(isolated):
    hosts = Hosts(isolated, 3, ETHERNET | FAST)
    job = job_on_three(isolated, "slurm", listen="c2-ib:9000")
    hosts.start("c1", "train", job, env=hosts.allocation()).finish()
    assert_trained_on(isolated, job, "10.20.0.")


def test_a_host_without_the_interface_says_which_it_has(isolated):
    hosts, has = Hosts(isolated, 3, ETHERNET), "no working address on ib, only 127.0.0.1 on lo"
    job = job_on_three(isolated, "slurm", interface="ib")
    assert has in hosts.start("c1", "train", job, env=hosts.allocation()).finish(2)
    train = hosts.start("c1", "train", job := job_on_three(isolated, "manual", interface="ib"))
    assert has in hosts.join("c2", job, train.join_address()).finish(2)


def test_an_agent_says_how_to_leave_a_network_that_has_gone(isolated):
    hosts = Hosts(isolated, 2, ETHERNET | FAST)
    job = job_on_three(isolated, "manual", interface="ib", listen="c1:9000")
    address = hosts.start("c1", "train", job).join_address()
    agent = hosts.join("c2", job, address)
    agent.wait_for("its move", lambda: "listens at 10.20." in agent.log.read_text())
    agent.send_signal(signal.SIGINT)
    agent.finish(code=None)
    hosts.run("c2", "ip", "link", "set", "ib", "down")
    agent = hosts.join("c2", job, address)
    agent.wait_for("its word", lambda: "only --interface changes that" in agent.log.read_text())


def test_machines_of_one_image_get_names_of_their_own(isolated):
    hosts, job = Hosts(isolated, 4, ETHERNET), job_on_three(isolated, "manual", listen="c1:9000")
    for host in hosts.names:
        hosts.run(host, "hostname", "image")
    train = hosts.start("c1", "train", job.update(training={"epochs": 100_000}))
    for host in hosts.names[:3]:
        hosts.join(host, job, train.join_address())
    train.wait_for("an epoch", job.run.history)
    late = hosts.join("c4", job, train.join_address())
    late.wait_for("its name", lambda: "machine image-10.9.0.4 listens" in late.log.read_text())
    epoch = job.run.latest_epoch()
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > epoch + 20)
    names = {it["machine"] for it in job.run.events("node_started")}
    assert len(names) == 3 and "image" in names and not job.run.events("stalled")


def test_agents_that_were_given_one_name_say_so(isolated):
    hosts, job = Hosts(isolated, 2, ETHERNET), job_on_three(isolated, "manual")
    train = hosts.start("c1", "train", job)
    _, later = (hosts.join(it, job, train.join_address(), "--name=twin") for it in hosts.names)
    later.wait_for("its word", lambda: "give each its own --name" in later.log.read_text())


@needs_nftables
@pytest.mark.parametrize("is_coordinator", [True, False])
def test_a_host_that_loses_large_packets_is_the_one_replaced(isolated, is_coordinator):
    hosts = Hosts(isolated, 5, ETHERNET)
    job = job_on_three(isolated, "manual", spares=1, replace_after_seconds=8)
    job.update(training={"epochs": 100_000}, plan={"replan": False})
    train, placed = hosts.start("c1", "train", job), {"c2", "c3", "c4"}
    for host in placed:
        hosts.join(host, job, train.join_address())
    train.wait_for("an epoch", job.run.history)
    # The spare comes only now, so that the coordinator's host has nodes.
    hosts.join("c5", job, train.join_address())
    train.wait_for("the spare", lambda: any(it["machine"] == "c5" for it in job.run.started()))
    leader = [it["machine"] for it in job.run.started() if it.get("role") == "coordinator"][-1]
    bad = leader if is_coordinator else max(placed - {leader})
    for host in hosts.names:
        whose = "iifname eth" if host == bad else f"ip saddr 10.9.0.{bad[1:]}"
        rules = f"type filter hook input priority 0; {whose} meta length > 1500 drop;"
        hosts.run(host, "nft", f"table inet cut {{ chain input {{ {rules} }}; }}")
    epoch = job.run.latest_epoch()
    train.wait_for("more epochs", lambda: job.run.latest_epoch() > epoch + 20)
    nodes = job.run.events("node_started")
    (taken,) = {it["node"] for it in nodes if it["machine"] == "c5"}
    assert next(it["machine"] for it in nodes if it["node"] == taken) == bad
    stalls = job.run.events("stalled")
    assert any(f"towards {bad}: it loses only large packets" in it["reason"] for it in stalls)
