"""Times import's reading of tables, with several builds in turn.

    python benchmarks/read_tables.py FOLDER OLD_STRATUM NEW_STRATUM

The graph has 1M vertices with 64 features, and 10M edges whose ends are far from even. Each import
is stopped once its tables are read.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

VERTICES, EDGES, FEATURES = 1_000_000, 10_000_000, 64


def write(folder: Path, id_type: str, suffix: str) -> list[Path]:
    random = np.random.default_rng(0)
    numbers = random.permutation(VERTICES) * 7
    ids = pa.array(numbers if id_type == "integers" else [f"9606.ENSP{it:011}" for it in numbers])
    x = pa.FixedSizeListArray.from_arrays(random.random(VERTICES * FEATURES, "f4"), FEATURES)
    labels = numbers % 40 if id_type == "integers" else [f"class {it % 40}" for it in numbers]
    vertices = pa.table({"id": ids, "label": labels, "split": ["train"] * VERTICES, "x": x})
    ends = (VERTICES * random.random((2, EDGES)) ** 3).astype(int)
    edges = pa.table({"source": ids.take(ends[0]), "target": ids.take(ends[1])})
    paths = [folder / "vertices.parquet", folder / f"edges.{suffix}"]
    pyarrow.parquet.write_table(vertices, paths[0], row_group_size=1 << 16)
    if suffix == "csv":
        pyarrow.csv.write_csv(edges, paths[1], pyarrow.csv.WriteOptions(quoting_style="none"))
    else:
        pyarrow.parquet.write_table(edges, paths[1])
    return paths


def seconds(binary: str, vertices: Path, edges: Path) -> list[float]:
    """Of the vertices and of the edges."""
    command = [binary, "import", vertices, vertices.with_name("dataset"), "--edges", edges]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as running:
        starts: list[float] = []
        for line in running.stderr or ():
            starts += [time.monotonic()] if starts or "reading" in line else []
            if len(starts) == 3:
                running.send_signal(signal.SIGINT)
    return list(np.diff(starts[:3]))


def main(folder: str, *binaries: str) -> None:
    for case in [("integers", "parquet"), ("strings", "parquet"), ("strings", "csv")]:
        paths = write(Path(folder), *case)
        turns = np.array([[seconds(it, *paths) for it in binaries] for _ in range(3)])
        each = np.round(1e6 * turns / [VERTICES, EDGES], 3).transpose(1, 2, 0)
        for binary, (vertex, edge) in zip(binaries, each, strict=True):
            print(*case, binary, f"µs a vertex {vertex}, an edge {edge}", flush=True)
        for path in paths:
            path.unlink()


if __name__ == "__main__":
    main(*sys.argv[1:])
