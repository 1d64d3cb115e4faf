"""A run changes its plan while it trains, and no bit of the result."""

import contextlib
import json
import sys
import threading
from pathlib import Path

import psutil

from faults import Underway, status
from harness import Lab, Run, grid
from sites import MANUAL, Site
from test_passes import join
from throttle import meanwhile, throttled


def tiles_by_partition(run) -> list[int]:
    plan = json.loads((run.folder / "assignment.json").read_text())["plan"]
    return [counts["tiles"] for counts in plan["counts"]]


def slowed(underway: Underway, machine: str):
    """Gives a machine's nodes a fifth of the time, whichever processes they are."""

    def follow(done: threading.Event) -> None:
        while not done.is_set():
            pids = underway.living("node", machine=machine)
            with contextlib.suppress(psutil.NoSuchProcess), throttled(pids, share=0.2):
                done.wait(0.5)

    return meanwhile(follow)


def on_three_machines(lab, staleness: int = 0, **plan) -> Underway:
    dataset = lab.fresh("dataset")
    lab.stratum("generate", dataset, "--vertices=12000", "--edges=100000")
    tables = grid(3, 1, {"threads": 1} | plan, machines=3)
    tables |= {"model": {"hidden_channels": 128}, "training": {"staleness": staleness}}
    underway = Underway(lab, lab.job(dataset, **tables))
    underway.save_more()
    return underway


def test_with_staleness_a_slow_machine_is_given_a_smaller_partition_by_a_new_plan(lab):
    underway = on_three_machines(lab, staleness=1)
    run = underway.run

    def is_relieved() -> bool:
        first, second, third = tiles_by_partition(run)
        return 2 * second < min(first, third)

    with slowed(underway, "m1"):
        underway.wait_for("a plan that relieves m1", is_relieved)
        underway.save_more()
    moves = run.events("replanned")
    assert any("m1's cores run at" in move["reason"] for move in moves)
    assert {(move["partitions"], move["stages"]) for move in moves} == {(3, 1)}
    assert not run.events("stalled")
    underway.conclude()


def test_a_slow_machine_is_named_in_the_log_by_status_and_in_the_report(lab: Lab) -> None:
    underway = on_three_machines(lab, replan=False)
    run = underway.run

    def names_m1(told: list[dict]) -> list[dict]:
        return [it for it in told if (it["machines"], it["cause"]) == (["m1"], "cores")]

    with slowed(underway, "m1"):
        underway.wait_for("status to name it", lambda: names_m1(status(lab, run)["slow"]))
        assert "slow cores on m1" in lab.stratum("status", run).stdout
    longest = max(it["seconds"] for it in run.events("epoch_saved"))
    [slow] = [it for it in run.events("slow") if "m1" in it["machines"]]
    assert 0 < slow["seconds"] < longest and not run.events("replanned")
    underway.wait_for("its recovery", lambda: not names_m1(status(lab, run)["slow"]))
    lab.stratum("report", run)
    assert "to slow cores on m" in (run.folder / "report.html").read_text()


def test_a_run_grows_up_to_max_machines(lab: Lab) -> None:
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=6000", "--edges=20000")
    cluster = MANUAL | {"machines": 2, "nodes": 2, "max_machines": 3, "cores": 1}
    tables = {"cluster": cluster, "plan": {"stages": 1, "use_all_nodes": True}}
    underway = Underway(lab, lab.job(dataset, model={"hidden_channels": 256}, **tables))
    join(lab, underway.job, underway.train, "ab")
    underway.save_more()
    join(lab, underway.job, underway.train, "cd")
    grown = underway.wait_for("it to grow", lambda: underway.run.events("replanned"))[0]
    assert grown["partitions"] == 3 and "is available" in grown["reason"]
    underway.save_more()
    assert len({it["machine"] for it in underway.run.events("node_started")}) == 3
    assert not underway.run.events("stalled")
    underway.conclude()
    underway.job.update(cluster={"max_machines": 1})
    assert "max_machines` must be from 2" in lab.stratum("train", underway.job, code=2).stderr


def test_a_run_shrinks_with_an_event_and_takes_its_pins_back_with_a_new_machine(lab):
    site = Site(lab)
    before = len(site.run.events())
    site.destroy("c")
    site.underway.await_recovery(before)
    [shrunk] = site.run.events("replanned")
    assert shrunk["reason"].startswith("machine c is gone")
    assert shrunk["stages"] == 2

    before, stalls = len(site.run.events()), site.run.events("stalled")
    site.agents["d"] = site.join("d", site.address)
    grown = site.underway.wait_for("the plan to grow", lambda: site.run.events("replanned")[1:])[0]
    site.underway.await_recovery(site.run.events().index(grown))
    assert (grown["partitions"], grown["stages"]) == (3, 2)
    assert "machine d is available" in grown["reason"]
    started = [event for event in site.run.events()[before:] if event["event"] == "node_started"]
    assert {event["machine"] for event in started} == set("abd")
    assert site.run.events("stalled") == stalls
    site.underway.conclude()


SLOW_LINK = """
import json, sys
from pathlib import Path
from testbed import Cluster, wait_for
folder, job = Path(sys.argv[1]), json.loads(sys.argv[2])
c = Cluster(folder, job, 60)
c.launch(spares=1)
assert wait_for(lambda: sum(it["seconds"] for it in c.events("epoch_saved")) > 7, 100)
c.cap_link("m01", 15)
assert wait_for(lambda: c.processes("m03", "node"), 100) and c.saves(1)
"""


def test_a_slow_link_is_named_and_its_machine_gives_way_to_a_spare(isolated: Lab) -> None:
    lab, benchmarks = isolated, Path(__file__).parents[1] / "benchmarks"
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=12000")
    tables = grid(3, 1, {"threads": 1}, machines=3)
    job = lab.job(dataset, model={"hidden_channels": 64}, training={"epochs": 10_000}, **tables)
    sandbox = ["unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
    environment = {"PYTHONPATH": str(benchmarks), "STRATUM_BIN": str(lab.binary)}
    script = [sys.executable, "-c", SLOW_LINK, lab.folder, json.dumps(job.tables)]
    lab.run(*sandbox, *script, env=environment)
    run = Run(lab.folder / "run")
    assert [it["machines"] for it in run.events("slow") if it["cause"] == "link"] == [["m01"]]
    assert "machine m01 is the slowest" in run.events("replanned")[-1]["reason"]
    job.update(training={"epochs": run.latest_epoch() + 1})
    assert run.history() == lab.reference(job).history()[:-1]
