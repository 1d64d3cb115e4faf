"""Planning a model that is very deep, or for very many partitions."""

import json
import os
import re

import pytest

import graphs
from harness import Lab, grid


def deep_job(lab, layers: int):
    model = {"kind": "gcnii", "num_layers": layers, "hidden_channels": 16}
    job = lab.job(lab.dataset(graphs.messy()), model=model, **grid(2, 1))
    return job.update(training={"epochs": 0, "eval_every": 0})


def test_it_is_no_stall(lab):
    job = deep_job(lab, 1000).update(cluster={"memory": "2GB"})
    assert not lab.train(job).events("stalled")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_it_is_refused_before_a_cgroup_would_kill_it(lab):
    """The limit is only stated, in a mount that the command alone sees."""
    script = (
        "mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir memory"
        ' && echo $0 | tee memory.max > memory/memory.limit_in_bytes && exec "$@"'
    )
    shell, plan = (
        ["unshare", "--mount", "sh", "-c", script],
        [lab.binary, "plan", deep_job(lab, 500)],
    )
    assert "planner has run out of memory" in lab.run(*shell, 4_000_000, *plan, code=3).stderr
    lab.run(*shell, 4_000_000_000, *plan)


def test_one_that_does_not_fit_is_told_only_the_memory_that_would_do(lab):
    """Trying every other change took many minutes."""
    job = deep_job(lab, 520).update(**grid(1, 1, memory="60MB"))
    refusal = lab.stratum("plan", job, code=3).stderr
    memory = re.search(r'should fit with \[cluster\] memory = "(.*)"', refusal)[1]
    lab.stratum("plan", job.update(cluster={"memory": memory}))


def test_thousands_of_layers_are_planned_with_little_memory(lab):
    """This took many minutes, and takes seconds."""
    job = deep_job(lab, 2000).update(cluster={"nodes": 4, "memory": "2GB"}, plan={"stages": 2})
    roomy = json.loads(lab.stratum("plan", job, "--json").stdout)["peak_node_bytes"]
    job.update(cluster={"memory": roomy - 5_000_000})
    limited = ["sh", "-c", 'ulimit -t 100 && exec "$@"', "sh", lab.binary]
    assert json.loads(lab.run(*limited, "plan", job, "--json").stdout)["peak_node_bytes"] < roomy


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes about a minute")
def test_the_most_layers_that_a_job_may_have_are_planned_in_seconds(lab: Lab) -> None:
    job = deep_job(lab, 10_000).update(cluster={"nodes": 4, "memory": "2GB"}, plan={"stages": 2})
    lab.run("sh", "-c", 'ulimit -t 3 && exec "$@"', "sh", lab.binary, "plan", job)


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="it searches, and keeps no mirror")
def test_a_search_for_mirrors_that_cannot_pay_is_skipped(lab: Lab) -> None:
    """With `hub_degree` given, the same plan takes a second of processor time."""
    lab.stratum(
        "generate", dataset := lab.fresh("dataset"), "--vertices=260000", "--hubs=4", "--features=4"
    )
    machines = {"launcher": "manual", "listen": "127.0.0.1:7712", "machines": 1000, "cores": 64}
    sizes = {"memory": "240GB", "machine_memory": "240GB", "disk": "0GB"}
    speeds = {"core_gflops": 165, "link_rate": "25Gbit/s"}
    job = lab.job(dataset, **grid(1000, 1, **machines, **sizes, **speeds))
    model = {"kind": "gcnii", "num_layers": 48, "hidden_channels": 256}
    job.update(model=model, training={"precision": "int8"})
    lab.run("sh", "-c", 'ulimit -t 8 && exec "$@"', "sh", lab.binary, "plan", job)
