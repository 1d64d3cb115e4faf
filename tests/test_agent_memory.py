"""An agent holds large buffers only for as long as it works with them."""

import re
from pathlib import Path

import psutil
import pytest

import graphs
from harness import grid, wait_until


def heap_bytes(pid: int) -> int:
    return 1024 * int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def test_an_agent_keeps_none_of_the_pieces_that_it_has_passed_on(lab):
    """A checkpoint travels in pieces of 4 MB."""
    job = lab.job(
        lab.dataset(graphs.messy()), **grid(2, 1, launcher="manual", listen="127.0.0.1:0")
    )
    job.update(
        cluster={
            "link_rate": "10Gbit/s",
            "link_round_trip_ms": 0.1,
            "link_core_seconds_per_gb": 0.1,
        }
    )
    train = lab.start("train", job.update(model={"hidden_channels": 700}, training={"epochs": 8}))
    place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
    for name in "ab":
        lab.start("agent", *place, "--dir", name, "--name", name)
    train.finish()
    agents = {it["pid"] for it in job.run.events("service_started") if it["role"] == "agent"}
    # The least of some readings, since an agent goes on reading its copies back.
    assert max(min(heap_bytes(pid) for _ in range(2000)) for pid in agents) < 6e6


@pytest.mark.parametrize("role", ["etcd", "supervisor"])
def test_every_process_of_a_machine_is_capped(lab, role):
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 100_000})
    job.update(cluster={"launcher": "manual", "listen": "127.0.0.1:0", "machines": 3})
    train = lab.start("train", job)
    place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
    supervisor, *_ = [lab.start("agent", *place, "--dir", it, "--name", it) for it in "abc"]
    process = psutil.Process(supervisor.pid)

    def members() -> list[psutil.Process]:
        started = {it["pid"] for it in job.run.events("service_started") if it["role"] == "etcd"}
        return [it for it in process.children(recursive=True) if it.pid in started]

    if role == "etcd":
        process = wait_until("a member of etcd", members)[0]
    else:
        # It caps itself, which must come before it starts anything.
        supervisor.wait_for("its agent", process.children)
    limits = {process.rlimit(it)[0] for it in (psutil.RLIMIT_AS, psutil.RLIMIT_DATA)}
    assert limits != {psutil.RLIM_INFINITY}


def test_the_supervisors_cap_is_not_the_nodes_and_a_users_own_is_kept(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": 100_000}, **grid(2, 1))
    train = lab.start("train", job.update(cluster={"launcher": "manual", "listen": "127.0.0.1:0"}))
    place = ["--join", train.join_address(), "--credentials", job.run.folder / "credentials"]
    limits = {"a": 1_000_000_000, "b": 9_000_000_000}
    for name, limit in limits.items():
        lab.prefix = ["prlimit", f"--data={limit}"]
        lab.start("agent", *place, "--dir", name, "--name", name)
    train.wait_for("an epoch", job.run.latest_epoch)
    for name, node in {it["machine"]: it for it in job.run.events("node_started")}.items():
        assert psutil.Process(node["pid"]).rlimit(psutil.RLIMIT_DATA)[0] == limits[name]
