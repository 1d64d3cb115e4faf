"""A run that has failed stays where it is until the user trains it again."""

import contextlib
import json
import signal
import time

import psutil

import graphs
from faults import status
from harness import grid, rewrite, wait_until
from sites import MANUAL, Site
from test_passes import end, join


def diverged(lab):
    tables = {"optimizer": {"kind": "sgd", "lr": 1e6}, "training": {"epochs": 50}}
    job = lab.job(lab.dataset(graphs.messy()), **tables, **grid(3, 1, machines=3, **MANUAL))
    train = lab.start("train", job)
    agents = join(lab, job, train, "abc")
    assert "error (diverged)" in train.finish(code=1)
    return job, agents


def test_restarted_agents_start_no_nodes_for_a_failed_run(lab):
    job, agents = diverged(lab)
    end(*agents)
    for agent, name in zip(agents, "abc", strict=True):
        lab.spawn(*agent.args, "--port", job.run.address_of("agent", name).rpartition(":")[2])
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        assert not any(
            "node" in (it.as_dict(["cmdline"])["cmdline"] or []) for it in lab.processes()
        )
        time.sleep(0.05)
    told = status(lab, job.run)
    assert (told["state"], told["epoch"]) == ("stopped", job.run.latest_epoch())
    assert "not finite" in told["reason"]


def test_a_failed_run_that_an_earlier_release_left_to_train_has_no_certain_epoch(lab):
    job, agents = diverged(lab)
    other = lab.train(lab.job(job.tables["dataset"], training={"epochs": 1}))
    goal = json.loads((other.folder / "assignment.json").read_text())["spec"]["goal"]
    end(*agents)
    filed = json.loads((path := job.run.folder / "assignment.json").read_text())
    filed["spec"]["goal"] = goal
    rewrite(path, json.dumps(filed))
    assert status(lab, job.run)["epoch"] == job.run.latest_epoch()
    log = job.run.folder / "events.jsonl"
    lines = "".join(f"{json.dumps(event)}\n" for event in job.run.events())
    log.write_text(lines.replace("not finite", "killed"))
    assert "cannot be reached" in lab.stratum("status", job.run, code=1).stderr
    assert lab.export(job.run, "--epoch", job.run.latest_epoch())


def test_a_run_that_has_failed_while_detached_keeps_its_reason_through_predict(lab):
    site = Site(lab)
    site.underway.train.kill()

    def crash_nodes() -> None:
        for process in psutil.Process(site.agents["c"].pid).children(recursive=True):
            with contextlib.suppress(psutil.Error):  # It has just ended.
                if process.cmdline()[1:2] == ["node"]:
                    process.rlimit(psutil.RLIMIT_CORE, (0, 0))
                    process.send_signal(signal.SIGABRT)

    def has_failed() -> bool:
        asking = lab.start("status", site.run, "--json")
        wait_until("an answer", lambda: crash_nodes() or asking.poll() is not None)
        return '"stopped"' in asking.log.read_text()

    wait_until("the failure", has_failed)
    lab.stratum("predict", site.run, lab.fresh("predictions", ".npy"))
    told = status(lab, site.run)
    assert (told["state"], told["epoch"]) == ("stopped", site.run.latest_epoch())
    assert "5 times in a row" in told["reason"]
