"""A run changes its plan while it trains, and no bit of the result."""

import contextlib
import json
import threading

import psutil

from faults import Underway
from harness import grid
from sites import Site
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


def on_three_machines(lab, **plan) -> Underway:
    dataset = lab.fresh("dataset")
    lab.stratum("generate", dataset, "--vertices=12000", "--edges=100000")
    tables = grid(3, 1, {"threads": 1} | plan, machines=3)
    underway = Underway(lab, lab.job(dataset, model={"hidden_channels": 128}, **tables))
    underway.save_more()
    return underway


def test_a_slow_machine_is_given_a_smaller_partition(lab):
    underway = on_three_machines(lab)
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
