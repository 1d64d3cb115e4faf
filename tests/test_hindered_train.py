"""Passing trouble with its terminal, its folder or a machine neither blinds nor ends `train`."""

import contextlib
import json
import os
import signal
import subprocess
import time

import psutil
import pytest

import graphs
from audit.machines import send
from faults import ENDLESS, Underway, status
from harness import grid, kill_with_descendants, wait_until
from hosts import ETHERNET, Hosts
from sites import MANUAL, Site
from test_passes import end, job_by_hand, join


def test_a_stall_is_logged_while_the_terminal_takes_nothing(lab):
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": ENDLESS}, **grid(2, 1))
    reader, terminal = os.pipe()
    command = [lab.binary, "train", job.path]
    subprocess.Popen(command, cwd=lab.folder, env=lab.environment, stderr=terminal)
    wait_until("an epoch", job.run.latest_epoch)
    # This has flags of its own, so `train` still waits for the pipe.
    filler = os.open(f"/proc/self/fd/{terminal}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(filler, b".")
    for _ in range(2):
        before = len(job.run.events("resumed"))
        os.kill(job.run.events("node_started")[-1]["pid"], signal.SIGKILL)
        wait_until("the stall and its end", lambda: job.run.events("resumed")[before:], 60)  # noqa: B023
    assert job.run.events("stalled")
    for end_of_pipe in (reader, terminal, filler):
        os.close(end_of_pipe)


def test_the_run_shrinks_while_its_folder_refuses_the_new_plan(lab):
    site = Site(lab)
    plan = site.run.folder / "plan.json"
    plan.unlink()
    plan.mkdir()
    site.destroy("c")
    site.underway.wait_for("a new plan", lambda: site.run.events("replanned"))
    site.underway.save_more()
    assert "cannot write" in site.underway.train.log.read_text()
    plan.rmdir()
    site.underway.wait_for("the file", plan.exists)
    assert (
        json.loads(plan.read_text())["partitions"] == site.run.events("replanned")[0]["partitions"]
    )


def test_a_machine_that_is_lost_before_it_is_measured_gives_way_to_a_spare(lab):
    job = job_by_hand(lab)
    train = lab.start("train", job)
    (first,) = join(lab, job, train, "a")
    train.wait_for("the first machine", lambda: "so far: a" in train.log.read_text())
    end(first)
    join(lab, job, train, "bc")
    train.finish()


def test_the_plan_for_the_survivors_is_looked_for_again(lab):
    cluster = MANUAL | {"replace_after_seconds": 6, "copies": 4}
    job = lab.job(lab.dataset(graphs.messy()), **grid(5, 1, machines=5, **cluster))
    underway = Underway(lab, job)
    agents = dict(zip("abcde", join(lab, job, underway.train, "abcde"), strict=True))
    underway.save_more()
    services = [(it["role"], it["machine"]) for it in job.run.events("service_started")]
    # Of the two, neither has the coordinator, and at most one a member of etcd.
    others = [name for name in agents if ("coordinator", name) not in services]
    lost, *_, away = sorted(others, key=lambda name: ("etcd", name) in services)
    end(agents[lost])
    underway.wait_for("the stall", lambda: job.run.events("stalled"))
    frozen = psutil.Process(agents[away].pid).children(recursive=True)
    frozen.append(psutil.Process(agents[away].pid))
    for process in frozen:
        process.suspend()
    log = underway.train.log
    underway.wait_for(
        "a search", lambda: "keeps its plan" in log.read_text() or "no spare" in log.read_text()
    )
    send(frozen, signal.SIGCONT)  # The agent may end a child before that is woken.
    wait_until("a new plan", lambda: job.run.events("replanned"), 90)
    underway.save_more()


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="only `stratum train` can shrink a run of three machines",
)
def test_a_detached_run_shrinks(lab):
    site = Site(lab)
    site.underway.train.kill()
    site.destroy("c")
    wait_until("the stall", lambda: status(lab, site.run)["state"] == "stalled", 30)
    goal = status(lab, site.run)["epoch"] + 5
    wait_until("epochs on two machines", lambda: status(lab, site.run)["epoch"] >= goal, 25)


def test_a_machine_that_only_train_does_not_hear_stalls_nothing_until_it_is_lost(isolated):
    lab, hosts = isolated, Hosts(isolated, 4, ETHERNET)
    tables = grid(3, 1, machines=3, launcher="manual", listen="c1:9000")
    job = lab.job(lab.dataset(graphs.messy()), training={"epochs": ENDLESS}, **tables)
    train = hosts.start("c1", "train", job)
    agents = [hosts.join(host, job, train.join_address()) for host in hosts.names[1:]]
    train.wait_for("an epoch", job.run.history)
    hosts.run("c1", "ip", "route", "add", "blackhole", "10.9.0.4")
    time.sleep(7)
    epoch = job.run.latest_epoch()
    train.wait_for("news", lambda: job.run.latest_epoch() > epoch or job.run.events("stalled"))
    assert job.run.events("stalled") == []
    told = lab.run(*hosts.prefixes["c1"], lab.binary, "status", job.run, "--json")
    assert json.loads(told.stdout)["state"] == "training"

    kill_with_descendants(agents[-1].pid)
    lost = time.time()
    stall = train.wait_for("a stall", lambda: job.run.events("stalled"))[0]
    assert stall["time"] < lost + 10 and "c4" in stall["machines"]
