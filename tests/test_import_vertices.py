"""Tasks read vertices and find new ends, and give what reading row after row gives."""

import json
import os
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from test_import import refused
from test_import_tasks import digests, made, reach
from test_tables_in_parts import in_parts

COUNT = 6000
ROWS = np.arange(COUNT)
DRAW = np.random.default_rng(0)
ODD = {
    "names": ({"label": [None if it % 5 else f"c{int(it**0.3)}" for it in ROWS]}, []),
    "codes": (
        {"label": ["250.1" if it == 4000 else str(it % 3) for it in ROWS]},
        ["--task=classes"],
    ),
    "terms": (
        {"label": [list("abcd")[it % 3 : it // 1500] for it in ROWS]},
        ["--label-separator=|"],
    ),
    "late lists": ({"label": [None if it < 2500 else [it % 2, 1] for it in ROWS]}, []),
    "shuffled index": ({"label": ROWS % 3, "index": DRAW.permutation(3 * COUNT)[:COUNT]}, []),
    # Only a repeat among the least values so far counts, and this is among its part's alone.
    "high repeat": ({"label": ROWS % 3, "index": np.r_[2 * ROWS[:-1], 2 * ROWS[-700]]}, []),
}


def edges_of(lab, ends, rows=10_000) -> str:
    return f"--edges={in_parts(lab, dict(zip(('source', 'target'), ends, strict=True)), rows=rows)}"


def shared(lab, *command) -> tuple[dict[str, str], str]:
    dataset = lab.fresh("shared")
    reach(worker := lab.start(*command, dataset, "--worker"), "waiting")
    said = lab.stratum(*command, dataset, "--share").stderr
    worker.kill()
    return digests(dataset), said


@pytest.mark.parametrize("name", ODD)
def test_parts_of_vertices_give_what_one_task_gives(lab, name):
    columns, options = ODD[name]
    columns = {"id": [f"v{it}" for it in ROWS], "age": DRAW.random(COUNT)} | columns
    options = [
        *options,
        edges_of(lab, [columns["id"][:-1], columns["id"][1:]]),
        "--draw-split=0.5,0.2,0.2",
    ]
    whole, parts = (in_parts(lab, columns, rows=rows) for rows in (COUNT + 1, 1000))
    expected = made(lab, "import", whole, *options)
    assert made(lab, "import", parts, *options, "--memory=20MB") == expected
    assert shared(lab, "import", parts, *options)[0] == expected


MISTAKES = {
    "was given before": ("id", "v7"),
    "is unknown": ("split", "tain"),
    "use only names or only numbers": ("label", "7"),
    "nearly the same": ("label", "Cat"),
    "cannot be an id": ("id", ""),
}


@pytest.mark.parametrize("first", MISTAKES)
@pytest.mark.parametrize("later_row", [2600, 5000])
def test_the_first_bad_row_is_named_whichever_task_finds_it(lab, first, later_row):
    columns = {
        "id": [f"v{it}" for it in ROWS],
        "label": ["cat"] * COUNT,
        "split": ["train"] * COUNT,
    }
    for at, (words, (column, value)) in enumerate(MISTAKES.items()):
        columns[column][later_row + at] = value
        if words == first:
            columns[column][2500] = value
    said = refused(lab, in_parts(lab, columns, rows=1000), edges_of(lab, [["v0"], ["v1"]]))
    assert "part.2.parquet, row 501: " in said and first in said


def test_lists_of_labels_must_be_as_long_as_in_earlier_parts(lab):
    labels = [None if it == 3000 else [1] * (2 + it // 3000) for it in ROWS]
    vertices = in_parts(lab, {"id": ROWS, "label": labels}, rows=1000)
    said = refused(lab, vertices, edges_of(lab, [[0], [1]]), "--draw-split=1,0,0")
    assert "part.3.parquet, row 2: it has 3 labels and the first row has 2" in said


@pytest.mark.parametrize("has_table", [False, True])
def test_workers_number_new_ends_in_the_order_of_the_rows(lab, has_table):
    ends = (COUNT * np.random.default_rng(1).random((2, 30_000)) ** 3).astype(int)
    vertices = [in_parts(lab, {"id": ROWS[::3]}, rows=500), "--unknown-ends=add"] * has_table
    command = ["import", *vertices[:1], edges_of(lab, ends, rows=900), *vertices[1:]]
    found, said = shared(lab, *command)
    assert "finding new ends" in said and found == made(lab, *command)


def own_scratch_bytes(pid: int, scratch: Path) -> int:
    """Tasks' outputs lie there too, but each is made once for all workers, and does not count."""
    with suppress(OSError):
        files = {it: Path(os.readlink(it)) for it in Path(f"/proc/{pid}/fd").iterdir()}
        return sum(
            it.stat().st_size
            for it, path in files.items()
            if path.is_relative_to(scratch) and ".import-tasks" not in path.parts
        )
    return 0


@pytest.mark.parametrize("table", ["row numbers", "text", "added ends"])
def test_a_worker_keeps_no_copy_of_a_table(lab, table):
    rows, width = np.arange(40_000), 2 if table == "added ends" else 50
    columns = {"id": rows} | {f"x{at}": rows % 7 + 0.5 for at in range(width)}
    columns |= {"index": rows} if table == "row numbers" else {}
    ends = DRAW.integers(len(rows), size=(2, 1_000_000 if table == "added ends" else 1000))
    vertices = in_parts(lab, columns, ".csv" if table == "text" else ".parquet", rows=2000)
    (scratch := lab.fresh("scratch")).mkdir()
    command = ["import", vertices, "data", edges_of(lab, ends, rows=50_000), "--threads=1"]
    command += ["--keep-order", *["--unknown-ends=add"] * (table == "added ends")]
    reach(worker := lab.start(*command, "--worker", f"--scratch={scratch}"), "waiting")
    leader, held = lab.start(*command, "--share"), []

    def has_ended() -> bool:
        held.extend(own_scratch_bytes(worker.pid, scratch) for _ in range(100))
        return leader.poll() is not None

    leader.wait_for("its end", has_ended)
    leader.finish()
    # The features, or the edges, take 8 MB.
    assert max(held) < 2_000_000


def test_a_shared_import_may_say_how_many_workers_it_expects(lab):
    pq.write_table(
        pa.table({"source": ROWS, "target": ROWS[::-1]}), edges := lab.folder / "e.parquet"
    )
    command = ["import", f"--edges={edges}"]
    assert shared(lab, *command, "--machines=1000")[0] == made(lab, *command)
    assert "--share" in lab.stratum(*command, "data", "--machines=2", code=2).stderr


@pytest.mark.parametrize("rows", [COUNT + 1, 2, 1000])
def test_codes_that_are_one_number_stay_apart_wherever_the_first_fraction_is(lab, rows):
    count = min(COUNT, 20 * rows)
    codes = [("250", "250.0", "401", "250.00", "250.1")[it % 5] for it in range(count)]
    vertices = in_parts(lab, {"id": ROWS[:count], "label": codes}, ".csv", rows=rows)
    command = ["import", vertices, dataset := lab.fresh("data"), edges_of(lab, [[0], [1]])]
    lab.stratum(*(command := [*command, "--task=classes", "--draw-split=1,0,0", "--keep-order"]))
    classes = (dataset / "classes.txt").read_text().split()
    assert [classes[int(it)] for it in np.fromfile(dataset / "labels.bin", "<f4", count)] == codes

    names = json.loads((dataset / "names.json").read_text())
    (dataset / "names.json").write_text(json.dumps(names | {"revision": 1}))
    assert "cannot make it again" in lab.stratum(*command, code=2).stderr


@pytest.mark.parametrize("kind", ["measurements", "counts"])
def test_labels_that_are_too_many_to_remember_reach_their_rows(lab, kind):
    draw, ids = np.random.default_rng(2), np.arange(200_000)
    labels = draw.integers(100_000, size=len(ids)) / (8 if kind == "measurements" else 1)
    labels[::3], labels[-1] = labels[0], 0.5
    vertices = in_parts(lab, {"id": ids, "label": labels}, ".csv", rows=len(ids) + 1)
    options = [edges_of(lab, [[0], [1]]), "--draw-split=1,0,0", "--keep-order"]
    found = made(lab, "import", vertices, *options)
    assert found == made(lab, "import", vertices, *options, "--task=regression")
