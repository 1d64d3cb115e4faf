"""With no `train` attached, machines that can read the dataset plan for themselves."""

import json
import shutil
from pathlib import Path

import pytest

import graphs
from faults import Underway, await_status, status
from harness import Background, Lab, grid, wait_until
from sites import MANUAL
from test_passes import end, join
from test_supply import bucket  # noqa: F401


def await_word(agents: list[Background], words: str) -> None:
    wait_until(words, lambda: any(words in it.log.read_text() for it in agents), 90)


@pytest.mark.parametrize("kind", ["folder", "bucket"])
def test_a_detached_run_grows_and_shrinks(lab: Lab, bucket: Path, kind: str) -> None:  # noqa: F811
    lab.stratum("generate", dataset := lab.fresh("dataset"), "--vertices=6000", "--edges=20000")
    shutil.copytree(dataset, bucket / "graph")
    cluster = MANUAL | {"machines": 3, "nodes": 3, "max_machines": 4, "cores": 1}
    cluster |= {"link_rate": "10Gbit/s", "link_round_trip_ms": 0.1, "link_core_seconds_per_gb": 0.1}
    cluster["replace_after_seconds"] = 2
    tables = {"cluster": cluster, "plan": {"stages": 1, "use_all_nodes": True}}
    place = "s3://graphs/graph" if kind == "bucket" else dataset
    underway = Underway(lab, job := lab.job(place, model={"hidden_channels": 256}, **tables))
    agents, run = join(lab, job, underway.train, "abc"), job.run
    underway.save_more()
    underway.train.kill()
    newcomer = ["--join", run.address_of("agent", "a"), "--dir", "d", "--name", "d"]
    agents.append(lab.start("agent", *newcomer, "--credentials", run.folder / "credentials"))
    await_word(agents, "machine d is available")
    await_status(lab, status(lab, run)["epoch"] + 3, run)
    if kind == "folder":
        end(agents[3])
        await_word(agents, "onto 3 machines: machine d is gone")
        await_status(lab, status(lab, run)["epoch"] + 3, run)

    underway, machines = Underway(lab, job), 3 if kind == "folder" else 4
    underway.save_more()
    assert f"onto {machines} machines" in run.events("replanned")[0]["reason"]
    assert json.loads((run.folder / "plan.json").read_text())["partitions"] == machines
    underway.conclude()


def test_it_shrinks_onto_machines_that_have_no_room_for_another_node(lab: Lab) -> None:
    job = lab.job(lab.dataset(graphs.messy()), **grid(4, 1, machines=4, cores=1, **MANUAL))
    peak_bytes = json.loads(lab.stratum("plan", job, "--json").stdout)["peak_node_bytes"]
    room = f"{peak_bytes * 3 // 2}B"
    underway = Underway(lab, job.update(cluster={"memory": room, "machine_memory": room}))
    agents = join(lab, job, underway.train, "abcd")
    underway.save_more()
    underway.train.kill()
    end(agents[3])
    await_word(agents, "onto 3 machines: machine d is gone")
    await_status(lab, status(lab, job.run)["epoch"] + 3, job.run)
    underway = Underway(lab, job)
    underway.save_more()
    underway.conclude()
