"""No host reads all of a large dataset: machines check their own parts, and count the edges."""

import json
import shutil
import signal
from pathlib import Path

import numpy as np
import pytest

import graphs
from harness import Background, Job, Lab, grid
from sites import MANUAL
from test_planted_data import FORGED, await_refusal, forge
from test_supply import bucket, stored_bytes  # noqa: F401

SMALL = {"model": {"num_layers": 2, "hidden_channels": 8}, "training": {"epochs": 1}}
# Measured speeds would differ from run to run, and so would the partitions' sizes.
ALIKE = {"cores": 1, "core_gflops": 100, "link_rate": "1GB/s", "machine_memory": "8GB"}
ALONE = "this host reads them all"


@pytest.fixture
def large(lab):
    """A dataset that is too large to be read through."""
    lab.stratum("generate", dataset := lab.fresh("large"), "--vertices=17000", "--features=4096")
    yield dataset
    lab.close()
    for file in lab.folder.rglob("features.bin"):
        file.unlink()


def on_three(lab: Lab, dataset: Path | str, hub_degree: int = 40, **cluster) -> Job:
    tables = grid(3, 1, {"hub_degree": hub_degree}, machines=3, **MANUAL | ALIKE, **cluster)
    return lab.job(dataset, **SMALL, **tables)


def join(lab: Lab, job: Job, train: Background, name: str) -> Background:
    place = ["--credentials", job.run.folder / "credentials", "--dir", lab.fresh(name)]
    return lab.start("agent", "--join", train.join_address(), "--name", name, *place)


def start(lab: Lab, job: Job) -> Background:
    train = lab.start("train", job)
    for name in "abc":
        join(lab, job, train, name)
    return train


def counts(job: Job) -> list:
    plan = json.loads((job.run.folder / "assignment.json").read_text())["plan"]
    return [plan[key] for key in ("owners", "hubs", "counts")]


@pytest.mark.parametrize(
    ("make", "hub_degree"), [(graphs.messy, 0), (graphs.weighted, 9), (graphs.huge_hub, 3)]
)
def test_machines_count_what_the_submitter_would(lab, make, hub_degree):
    dataset = lab.dataset(make())
    jobs = [on_three(lab, dataset, hub_degree, count_on_machines=it) for it in (True, False)]
    assert all(ALONE not in train.finish() for train in [start(lab, job) for job in jobs])
    assert counts(jobs[0]) == counts(jobs[1])
    assert jobs[0].run.history() == jobs[1].run.history()


def test_a_frozen_machines_share_is_counted_by_the_others(lab):
    job = on_three(lab, lab.dataset(graphs.messy()), count_on_machines=True)
    job.update(training={"epochs": 100_000})
    train = lab.start("train", job)
    agents = [join(lab, job, train, name) for name in "abc"]
    train.wait_for("an epoch", job.run.latest_epoch)
    for process in lab.processes():
        if agents[2].pid in [process.pid, *(it.pid for it in process.parents())]:
            process.send_signal(signal.SIGSTOP)
    train.wait_for("a plan for two", lambda: job.run.events("replanned"))
    goal = job.run.latest_epoch() + 3
    train.wait_for("more epochs", lambda: job.run.latest_epoch() >= goal)
    train.terminate()
    assert ALONE not in train.finish(None)
    history = job.run.history()
    expected = lab.reference(job.update(training={"epochs": len(history)})).history()
    assert [it[:3] for it in history] == [it[:3] for it in expected]


def test_the_submitter_copies_no_part_of_a_bucket_that_machines_count(lab, bucket, large):  # noqa: F811
    expected = lab.reference(lab.job(large, **SMALL)).history()
    large.rename(bucket / "d")
    job = on_three(lab, "s3://graphs/d", count_on_machines=True)
    assert "estimated from the dataset's summary" in lab.stratum("plan", job).stderr
    assert ALONE not in start(lab, job).finish()
    assert job.run.history() == expected
    (copy,) = Path(lab.environment["XDG_CACHE_HOME"]).glob("stratum/*/meta.json")
    for name in ("edges_in.bin", "vertices.bin", "features.bin"):
        assert stored_bytes(copy.with_name(name)) == 0


def test_a_forged_part_that_the_submitter_has_not_read_is_not_trained_on(lab, large):
    expected = lab.reference(lab.job(large, **SMALL)).history()
    true = shutil.copy(large / "labels.bin", lab.fresh("true"))
    forge(large, "labels.bin", np.float32(0).tobytes())
    train = start(lab, job := on_three(lab, large, spare_tiles=False))
    await_refusal(train, job)
    assert not job.run.latest_epoch()
    shutil.copy(true, large / "labels.bin")
    train.finish()
    assert job.run.history() == expected


def test_all_that_the_submitter_reads_is_held_to_the_fingerprint(lab, large):
    job = on_three(lab, large)

    def refusal(command: str, name: str, change) -> str:
        true = (large / name).read_bytes()
        change(large / name, true)
        said = lab.stratum(command, job, code=2).stderr
        (large / name).write_bytes(true)
        return said

    def flip(path: Path, true: bytes) -> None:
        path.write_bytes(true[:-1] + bytes([true[-1] ^ 1]))

    assert FORGED in refusal("train", "sha256.bin", flip)
    assert "sha256.bin" in refusal("train", "sha256.bin", lambda path, _: path.write_bytes(b""))
    assert FORGED in refusal("train", "ranking.bin", lambda it, _: forge(large, it.name, bytes(12)))
    assert "damaged" in refusal("train", "edges_in.bin", flip)
    assert "summary.bin" in refusal("plan", "summary.bin", flip)
    assert "summary.bin" in refusal("plan", "summary.bin", lambda path, _: path.unlink())
    assert not job.run.folder.exists()


@pytest.mark.parametrize("limit", ["as", "data"])
def test_the_planner_refuses_under_any_limit_on_memory_and_never_aborts(lab, limit):
    job = lab.job(lab.dataset(graphs.messy()), model={"num_layers": 48}, cluster={"nodes": 16})
    first, outcomes = {"as": 64, "data": 12}[limit], []
    while 0 not in outcomes:
        lab.prefix = ["prlimit", f"--{limit}={int(first * 1.2 ** len(outcomes)) << 20}"]
        command = lab.start("plan", job)
        said = command.finish(None)
        outcomes.append(command.returncode)
        assert outcomes[-1] == 0 or (outcomes[-1] == 3 and "ulimit" in said), said
    assert 3 in outcomes
