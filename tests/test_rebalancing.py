"""Tiles move from slow machines to the others while the nodes live, and no bit changes."""

import json
import os

import psutil
import pytest

from faults import Underway
from harness import Background, Lab, grid
from sites import MANUAL
from test_disks import Disks
from test_passes import join
from test_replanning import on_three_machines, slowed
from throttle import throttled


def shares_of(underway: Underway, machine: str, since: int = 0) -> list[float]:
    moves = [it for it in underway.run.events()[since:] if it["event"] == "rebalanced"]
    return [move["shares"][machine] for move in moves]


def await_relief(underway: Underway, machine: str) -> None:
    since = len(underway.run.events())

    def is_relieved() -> bool:
        return any(share < 0.6 for share in shares_of(underway, machine, since))

    underway.wait_for(f"tiles to leave {machine}", is_relieved)


def test_a_slow_machine_gives_up_tiles_and_gets_them_back_with_no_restart(lab: Lab) -> None:
    underway = on_three_machines(lab)
    run = underway.run
    # The others have no room for all that m1 should give up, so a longer spell brings a new plan.
    with slowed(underway, "m1"):
        await_relief(underway, "m1")
    underway.save_more()
    underway.wait_for("tiles to come back", lambda: shares_of(underway, "m1")[-1] > 0.85)
    assert len(run.events("node_started")) == 3
    assert not run.events("stalled") + run.events("resumed") + run.events("replanned")
    for move in run.events("rebalanced"):
        assert move["tiles"] > 0 and move["seconds"] > 0 and max(move["shares"].values()) <= 1.25
        before = run.events()[: run.events().index(move)]
        assert move["epoch"] in [it["epoch"] for it in before if it["event"] == "epoch_saved"]
    plan = json.loads((run.folder / "plan.json").read_text())
    for figure in ("bytes_between_nodes", "peak_node_bytes"):
        assert max(it[figure] for it in run.events("epoch_saved")) <= plan[figure]
    lab.stratum("report", run)
    assert '"shares":{"m0":' in (run.folder / "report.html").read_text()
    underway.conclude()


@pytest.mark.parametrize("precision", ["float32", "int8"])
def test_machines_fetch_the_tiles_that_move_and_a_fault_leads_back_to_the_plan(
    lab: Lab, precision: str
) -> None:
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=12000", "--edges=100000")
    # Hubs' mirrors follow the tiles, and listed ones are thinned.
    plan = {"threads": 1} | ({"hub_degree": 60} if precision == "int8" else {})
    training = {"precision": precision, "eval_every": 2, "save_every": 2, "batches_per_epoch": 2}
    tables = grid(3, 2, plan, machines=3, **MANUAL) | {"training": training}
    underway = Underway(lab, lab.job(dataset, model={"hidden_channels": 128}, **tables))
    agents = join(lab, underway.job, underway.train, "abc")
    underway.save_more()

    def nodes_of(agent: Background) -> list[psutil.Process]:
        family = psutil.Process(agent.pid).children(recursive=True)
        pids = underway.pids("node")
        return [it for it in family if it.pid in pids]

    # Only the nodes of `a` are killed, so those of `b` stay the same.
    with throttled([it.pid for it in nodes_of(agents[1])], share=0.2):
        await_relief(underway, "b")
        underway.save_more()
        assert not underway.run.events("stalled")
        before = len(underway.run.events())
        nodes_of(agents[0])[0].kill()
        underway.await_recovery(before)
        underway.wait_for("tiles to move again", lambda: shares_of(underway, "b", before))
        underway.save_more()
    started = [it for it in underway.run.events()[before:] if it["event"] == "node_started"]
    assert [it["machine"] for it in started] == ["a"]
    underway.conclude()


def test_without_replanning_no_tile_moves(lab: Lab) -> None:
    underway = on_three_machines(lab, replan=False)
    with slowed(underway, "m1"):
        underway.wait_for("it to be named", lambda: underway.run.events("slow"))
        underway.save_more(10)
    assert not underway.run.events("rebalanced")


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_tiles_that_move_leave_the_disk_that_the_plan_needs(lab: Lab) -> None:
    disks = Disks(lab)
    graph = ["--vertices=20000", "--edges=250000", "--features=1500"]
    lab.stratum("generate", dataset := lab.fresh("dataset"), *graph)
    tables = grid(4, 1, {"threads": 1, "hub_degree": 40}, machines=4, **MANUAL)
    underway = Underway(lab, lab.job(dataset, model={"hidden_channels": 64}, **tables))
    run, folders = underway.run, [disks.new(400e6) for _ in range(4)]
    place = ["--join", underway.train.join_address(), "--credentials", run.folder / "credentials"]
    names = [["--dir", folder, "--name", f"m{at}"] for at, folder in enumerate(folders)]
    agents = [lab.start("agent", *place, *own) for own in names]
    # The disks shrink before the first epoch. After it, tiles may move with no machine slowed.
    underway.wait_for("a node", lambda: run.events("node_started"))
    needs = json.loads((run.folder / "assignment.json").read_text())["spec"]["needs"]
    for folder in folders[2:]:
        disks.resize(folder, max(it["disk_bytes"] for it in needs))
    underway.save_more()
    nodes = {it.pid for it in psutil.Process(agents[0].pid).children(recursive=True)}
    with throttled(list(nodes & set(underway.pids("node"))), share=0.2):
        # An early move may have relieved m0 already, and it must still be slow for a whole epoch.
        underway.save_more(2)
        underway.wait_for("m0 to be relieved", lambda: [1, *shares_of(underway, "m0")][-1] < 1)
    underway.save_more()
    assert max(shares_of(underway, "m2") + shares_of(underway, "m3")) <= 1
    assert not run.events("stalled")
