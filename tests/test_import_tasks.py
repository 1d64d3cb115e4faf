"""An import resumes, and gives the same dataset whoever shares it."""

import hashlib
import os
import re
import shutil
import signal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import graphs

RECIPE = ["--vertices=150000", "--features=16", "--threads=1", "--memory=60MB"]


def digests(dataset: Path) -> dict[str, str]:
    return {it.name: hashlib.sha256(it.read_bytes()).hexdigest() for it in dataset.iterdir()}


def made(lab, *command) -> dict[str, str]:
    lab.stratum(*command, dataset := lab.fresh("alone"))
    return digests(dataset)


def reach(process, step: str, *team) -> None:
    """A process shows no step that others of its `team` have finished before it got there."""
    process.wait_for(step, lambda: any(step in it.log.read_text() for it in (process, *team)))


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


def test_the_features_of_a_table_are_read_once_by_all_workers_together(lab):
    """Only the count of the bytes needs strace."""
    ids, (vertices, edges) = np.arange(60_000), (lab.folder / "vertices", lab.folder / "e.parquet")
    draw = np.random.default_rng(0)
    columns = {"id": ids, "label": ids % 3, "row_nr": ids, "odd": ids % 2, "part": ids // 5000}
    table = pa.table(
        columns | {"x": list(draw.random((len(ids), 64))), "split": ["train"] * len(ids)}
    )
    pq.write_to_dataset(table, vertices, ["part"], row_group_size=2500)
    ends = draw.integers(len(ids), size=(2, 4_000_000))
    pq.write_table(pa.table({"source": ends[0], "target": ends[1]}), edges)
    command, parts = (
        ["import", vertices, f"--edges={edges}", "--threads=1"],
        [*vertices.glob("*/*")],
    )
    alone = made(lab, *command)

    (traces := lab.fresh("traces")).mkdir()
    if strace := shutil.which("strace"):
        lab.prefix = [strace, "-ff", "--seccomp-bpf", "-s0", "-e", "trace=/read", f"-o{traces}/of"]
        lab.prefix += [f"-P{it}" for it in parts]
    workers = [lab.start(*command, "data", "--worker") for _ in range(2)]
    for worker in workers:
        reach(worker, "waiting")
    assert "reading vertices" in lab.stratum(*command, "data", "--share").stderr
    # Each has come past the tables, so it has read what it would by itself.
    assert all(re.search("communities|writing", worker.finish()) for worker in workers)
    assert digests(lab.folder / "data") == alone
    if strace:
        calls = "".join(it.read_text() for it in traces.iterdir())
        read_bytes = sum(map(int, re.findall(r"= (\d+)$", calls, re.MULTILINE)))
        assert 1 <= read_bytes / sum(it.stat().st_size for it in parts) < 1.5
