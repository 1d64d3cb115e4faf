"""Compares the planner's cut with METIS's, in bytes moved as a share of the naive split's.

    .venv/bin/python benchmarks/cut_against_metis.py SOURCE [--partitions 11 44]

SOURCE is an undirected graph, as a folder of .npy files or an .npz. Needs `pip install pymetis`.
METIS may place single vertices, where the planner places tiles. It is given the graph without its
hubs' edges, which suits it best, and both cuts then split the same hubs.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
import pymetis

from runs import planned, stratum, write_job

WIDTH = 256
NARROW_TERMS = 63


def metis(source, target, vertices: int, partitions: int) -> np.ndarray:
    starts = np.r_[0, np.cumsum(np.bincount(source, minlength=vertices))]
    graph = pymetis.CSRAdjacency(starts, target[np.argsort(source, kind="stable")])
    return np.asarray(pymetis.part_graph(partitions, graph, recursive=False).vertex_part)


def rows_moved(source, target, degree, owner, hub_degree: int) -> np.ndarray:
    """The rows that each partition sends and receives in an aggregation; wide ones count twice."""
    partitions = owner.max() + 1
    rank = degree * len(degree) + np.arange(len(degree))
    to_hub = (degree[target] > hub_degree) & (rank[target] > rank[source])
    from_hub = (degree[source] > hub_degree) & (rank[source] > rank[target])
    site = owner[np.where(from_hub, target, source)]
    remote, pair = site != owner[target], target * partitions + site
    sums, terms = np.unique(pair[remote], return_counts=True)
    pairs = np.r_[sums, sums[terms > NARROW_TERMS], np.unique(pair[remote & to_hub])]
    return np.bincount(np.r_[pairs % partitions, owner[pairs // partitions]], minlength=partitions)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("source", type=Path)
    parser.add_argument("--partitions", type=int, nargs="+", default=[11, 44])
    options = parser.parse_args()
    packed = options.source.is_file()
    arrays = np.load(options.source if packed else options.source / "edge_index.npy")
    source, target = (arrays["edge_index"] if packed else arrays).astype(np.int64)
    degree = 2 * np.bincount(source)
    hub_degree = int(16 * degree.mean())
    plain = np.maximum(degree[source], degree[target]) <= hub_degree

    with tempfile.TemporaryDirectory() as name:
        dataset = Path(name, "dataset")
        stratum("import", options.source, dataset)
        for partitions in options.partitions:
            tables = {
                "dataset": str(dataset),
                "model": {"kind": "gcn", "num_layers": 1, "hidden_channels": WIDTH},
                "cluster": {"nodes": partitions, "machines": partitions},
                "plan": {"partitions": partitions, "stages": 1, "hub_degree": hub_degree},
            }
            job = write_job(Path(name), "run", tables)
            began = time.monotonic()
            plan = planned(job)
            middle = time.monotonic()
            owner = metis(source[plain], target[plain], len(degree), partitions)
            ended = time.monotonic()
            rows = rows_moved(source, target, degree, owner, hub_degree)
            ours = (plan["usual_bytes"] - plan["gradient_bytes"]) / plan["naive_bytes"]
            print(
                f"{partitions} partitions: Stratum {ours:.1%}, busiest "
                f"{plan['busiest_machine_ratio']:.2f}, {middle - began:.1f} s; "
                f"METIS {rows.sum() * 4 * WIDTH / plan['naive_bytes']:.1%}, "
                f"busiest {rows.max() / rows.mean():.2f}, {ended - middle:.1f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
