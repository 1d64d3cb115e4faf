"""An import resumes, and gives the same dataset whoever shares it and whatever befalls them."""

import hashlib
import os
import random
import signal
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphs
from test_supply import bucket  # noqa: F401

RECIPE = ["--vertices=150000", "--features=16", "--threads=1", "--memory=60MB"]


def digests(dataset: Path) -> dict[str, str]:
    return {it.name: hashlib.sha256(it.read_bytes()).hexdigest() for it in dataset.iterdir()}


def made(lab, *command) -> dict[str, str]:
    lab.stratum(*command, dataset := lab.fresh("alone"))
    return digests(dataset)


def reach(process, step: str) -> None:
    process.wait_for(step, lambda: step in process.log.read_text())


def abandoned(hidden: Path) -> list[Path]:
    """The claims whose tasks have no result."""
    claims = [it for it in hidden.rglob("*.0") if not (it.parent / "done").exists()]
    return [it for it in claims if not it.with_suffix("").exists()]


def large_source(lab) -> Path:
    draw = np.random.default_rng(0)
    edges = draw.integers(100_000, size=(2, 1_000_000))
    return lab.source({"x": draw.random((100_000, 4), "f4"), "edge_index": edges})


@pytest.mark.parametrize("has_scratch", [False, True])
def test_a_killed_import_resumes(lab, has_scratch):
    (scratch := lab.fresh("scratch")).mkdir()
    command = ["generate", "data", *RECIPE, *[f"--scratch={scratch}"] * has_scratch]
    lab.stratum("generate", "data", "--vertices=100")
    earlier, finished = digests(lab.folder / "data"), "nothing"
    for step, before in [
        ("finding communities", "drawing"),
        ("ordering communities", "finding communities"),
    ]:
        reach(running := lab.start(*command), step)
        running.kill()
        assert finished not in running.finish(code=-signal.SIGKILL)
        assert digests(lab.folder / "data") == earlier
        finished = before
    said = lab.stratum(*command).stderr
    assert "resuming" in said and finished not in said
    assert digests(lab.folder / "data") == made(lab, "generate", *RECIPE[:2])
    assert not [*scratch.iterdir(), *lab.folder.glob(".data*")]


@pytest.mark.parametrize("change", ["source", "option"])
def test_an_import_does_not_resume_another(lab, change):
    source, options = large_source(lab), ["--threads=1"]
    reach(running := lab.start("import", source, "data", *options), "finding communities")
    running.kill()
    running.finish(code=-signal.SIGKILL)
    if change == "source":
        times = (path := source / "edge_index.npy").stat()
        np.save(path, np.load(path)[::-1])
        os.utime(path, ns=(times.st_atime_ns, times.st_mtime_ns))
    else:
        options.append("--undirected")
    assert "resuming" not in lab.stratum("import", source, "data", *options).stderr
    assert digests(lab.folder / "data") == made(lab, "import", *options, source)


def test_a_source_that_changes_meanwhile_is_refused(lab):
    source = large_source(lab)
    reach(running := lab.start("import", source, "data", "--threads=1"), "finding communities")
    with open(source / "x.npy", "r+b") as file:
        file.seek(-4, os.SEEK_END)
        file.write(np.float32("nan").tobytes())
    assert "the source changed" in running.finish(code=2)
    assert not list(lab.folder.glob("*data*"))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_workers_task_is_taken_over(lab, fault):
    command, hidden = ["generate", "data", *RECIPE], lab.folder / ".data.importing"
    reach(leader := lab.start(*command, "--share"), "drawing")
    leader.send_signal(signal.SIGINT)
    assert "resumes" in leader.finish(code=1) and not abandoned(hidden)

    reach(worker := lab.start(*command, "--worker"), "checking edges")

    def is_stopped_in_a_task() -> bool:
        worker.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, worker.pid, os.WSTOPPED)
        if not (found := abandoned(hidden)):
            worker.send_signal(signal.SIGCONT)
        return bool(found)

    worker.wait_for("a task", is_stopped_in_a_task)
    worker.send_signal(fault)
    assert "dropping repeats" not in lab.stratum(*command, "--share").stderr
    assert digests(lab.folder / "data") == made(lab, "generate", *RECIPE[:2])
    if fault == signal.SIGSTOP:
        # It wakes while another graph is being made under the same name.
        reach(leader := lab.start(*command, "--share", "--seed=1"), "drawing")
        worker.send_signal(signal.SIGCONT)
        assert "no more work" in worker.finish()
        leader.finish()
        assert digests(lab.folder / "data") == made(lab, "generate", *RECIPE[:2], "--seed=1")
    assert not hidden.exists()


def test_workers_and_leaders_may_be_killed_and_paused_at_any_time(lab):
    draw, command = random.Random(0), ["generate", "data", *RECIPE]
    roles = ["--share", "--worker", "--worker"]
    running = [lab.start(*command, role) for role in roles]
    for _ in range(12):
        time.sleep(draw.uniform(0.1, 2))
        if running[0].poll() is not None:
            break
        victim = running[at := draw.randrange(3)]
        if draw.random() < 0.5:
            victim.send_signal(signal.SIGSTOP)
            time.sleep(draw.choice([0.3, 7]))
            victim.send_signal(signal.SIGCONT)
        else:
            victim.kill()
            assert victim.wait() in (0, -signal.SIGKILL), victim.log.read_text()
            running[at] = lab.start(*command, roles[at])
    running[0].finish()
    assert digests(lab.folder / "data") == made(lab, "generate", *RECIPE[:2])


@pytest.mark.parametrize("name", ["weighted", "pairs", "reverses"])
def test_workers_share_every_kind_of_graph(lab, name):
    graph, options = graphs.linked(2, 3) if name == "pairs" else graphs.weighted(), []
    if name == "reverses":
        one_way, graph = np.stack(np.triu_indices(300, 1)), graphs.directed()
        edges = np.hstack([one_way, one_way[::-1, 9000:]])
        graph |= {"edge_index": edges, "edge_attr": np.sort(edges, 0).T.astype("f4")}
        options = ["--undirected"]
    command = ["import", *options, lab.source(graph)]
    workers = [lab.start(*command, "data", "--memory=1MB", "--worker") for _ in range(2)]
    for worker in workers:
        reach(worker, "waiting")
    lab.stratum(*command, "data", "--memory=1MB", "--share")
    assert digests(lab.folder / "data") == made(lab, *command)


@pytest.mark.parametrize("bucket", ["with metadata"], indirect=True)
def test_workers_meet_in_a_bucket(lab, bucket):  # noqa: F811
    command = ["generate", "s3://graphs/made", *RECIPE[:3]]
    reach(leader := lab.start(*command, "--share"), "drawing")
    leader.kill()
    workers = [lab.start(*command, "--worker") for _ in range(2)]
    reach(workers[0], "sealing")
    assert "communities" not in lab.stratum(*command, "--share").stderr
    assert all("no more work" in worker.finish() for worker in workers)
    assert digests(bucket / "made") == made(lab, "generate", *RECIPE[:2])
    assert "holds a dataset already" in lab.stratum(*command, "--share", code=2).stderr


def test_the_features_of_a_table_are_read_once_by_all_workers_together(lab):
    ids, (vertices, edges) = np.arange(3000), (lab.folder / "vertices", lab.folder / "e.parquet")
    x = np.random.default_rng(0).random((len(ids), 3))
    columns = {"id": ids, "label": ids % 3, "row_nr": ids, "odd": ids % 2, "part": ids // 1000}
    table = pa.table(columns | {"x": list(x), "split": ["train"] * len(ids)})
    pq.write_to_dataset(table, vertices, ["part"], row_group_size=300)
    pq.write_table(pa.table({"source": ids, "target": ids * 7 % len(ids)}), edges)
    command = ["import", vertices, f"--edges={edges}"]
    reach(lab.start(*command, "data", "--worker"), "waiting")
    assert "reading vertices" in lab.stratum(*command, "data", "--share").stderr
    assert digests(lab.folder / "data") == made(lab, *command)
