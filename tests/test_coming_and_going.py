"""Machines come and go with no spare, and only the tiles that must move do."""

import json
import os
import signal
import time

import psutil
import pytest

import graphs
from audit.strike import frozen
from faults import Underway
from harness import Lab, Run, grid
from sites import MANUAL
from test_passes import join


def homes(run: Run) -> list[str]:
    """The machine that has each tile's first stage."""
    assignment = json.loads((run.folder / "assignment.json").read_text())
    plan, machines = assignment["plan"], assignment["resources"]["machines"]
    cells = plan["cells"][:: len(plan["layers"])]
    return [machines[cells[owner]["machine"]]["name"] for owner in plan["owners"]]


def test_a_job_starts_without_a_late_machine_takes_it_and_deals_out_a_lost_ones_tiles(lab: Lab):
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=8000", "--edges=80000")
    rates = {"cores": 1, "core_gflops": 50, "link_rate": "100Mbit/s"}
    tables = grid(4, 2, {"replan": False}, machines=4, **MANUAL | rates)
    underway = Underway(lab, lab.job(dataset, **tables))
    run, agents = underway.run, join(lab, underway.job, underway.train, "abc")
    underway.save_more()
    assert "only 3 of the job's 4 machines have joined" in underway.train.log.read_text()
    join(lab, underway.job, underway.train, "d")
    grown = underway.wait_for("it to grow", lambda: run.events("replanned"))[0]
    assert (grown["partitions"], grown["stages"]) == (4, 2)
    underway.await_recovery(run.events().index(grown))
    before, since = homes(run), len(run.events())
    agents[0].send_signal(signal.SIGINT)
    underway.await_recovery(since)
    assert set(before) == set("abcd") and set(homes(run)) == set("bcd")
    moved = sum(was != now for was, now in zip(before, homes(run), strict=True))
    assert moved <= 2 * before.count("a")
    underway.conclude()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_a_run_shrinks_though_its_commands_cgroup_has_filled_up(lab: Lab):
    """The cgroup's files are made up, in a mount that the command alone sees."""
    (group := lab.fresh("cgroup")).mkdir()
    (group / "memory.max").write_text(limit := "8000000000")
    job = lab.job(lab.dataset(graphs.messy()), **grid(3, 1, machines=3, **MANUAL))
    script = f'mount --bind {group} /sys/fs/cgroup && exec "$@"'
    lab.prefix = ["unshare", "--mount", "sh", "-c", script, "-"]
    underway, lab.prefix = Underway(lab, job), []
    agents = join(lab, job, underway.train, "abc")
    underway.save_more()
    (group / "memory.current").write_text(limit)
    agents[0].send_signal(signal.SIGINT)
    underway.wait_for("it to shrink", lambda: job.run.events("replanned"))
    underway.save_more()


def test_with_no_spare_a_machine_that_keeps_freezing_gives_way(lab: Lab):
    tables = grid(3, 1, machines=3, **MANUAL | {"replace_after_seconds": 20})
    underway = Underway(lab, lab.job(lab.dataset(graphs.messy()), **tables))
    run, agents = underway.run, join(lab, underway.job, underway.train, "abc")
    underway.save_more()
    family = psutil.Process(agents[2].pid).children(recursive=True)
    nodes = [it for it in family if it.pid in underway.pids("node")]
    for _ in range(3):
        assert not run.events("replanned")
        with frozen(nodes):
            time.sleep(8)
        underway.save_more()
    shrunk = underway.wait_for("it to give way", lambda: run.events("replanned"))[0]
    assert shrunk["reason"] == "machine c keeps freezing or dying, and there is no spare"
    underway.await_recovery(run.events().index(shrunk))
    assert set(homes(run)) == set("ab")
    underway.conclude()
