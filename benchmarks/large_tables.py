"""Writes a graph of any size as Parquet parts, on many hosts at once and in little memory.

    python3 benchmarks/large_tables.py s3://graphs/tables --host 3 --hosts 48

Each host writes its share of the parts, to a folder or to the bucket at AWS_ENDPOINT_URL.
Communities have 400 to 1M vertices, and the share of vertices with d neighbours falls as d^-3.
Ids are scattered over 31 bits, and rows are in no useful order. Each edge is listed once, so
import it with `--undirected`. Repeats are kept.
"""

import argparse
import math
import os
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet

FEATURES, CLASSES = 4, 32
SPLITS = ["train", "train", "val", "test"] + [""] * 6
GROUP_ROWS = 1 << 20


def ids_of(ranks: np.ndarray) -> np.ndarray:
    return (ranks.astype(np.uint32) * np.uint32(0x2C1B3C6D) & np.uint32(2**31 - 1)).view(np.int32)


class Graph:
    """Vertices are ranked so that each community is a range, with its greatest degrees first."""

    def __init__(self, vertices: int, mixing: float) -> None:
        random, self.vertices, self.mixing = np.random.default_rng(0), vertices, mixing
        sizes = 400 * (1 + random.pareto(1.2, vertices // 400 + 1))
        ends = np.cumsum(np.minimum(sizes, max(400, min(vertices // 40, 10**6))).astype(np.int64))
        self.starts = np.unique(np.r_[0, np.minimum(ends, vertices)])
        self.sizes = np.diff(self.starts)
        self.class_means = random.standard_normal((CLASSES, FEATURES), np.float32)
        self.step = next(
            it for it in range(vertices * 5 // 17, 2**32) if math.gcd(it, vertices) == 1
        )

    def vertex_rows(self, rows: range) -> pa.Table:
        random, numbers = np.random.default_rng([1, rows.start]), np.arange(rows.start, rows.stop)
        ranks = numbers * self.step % self.vertices
        labels = (np.searchsorted(self.starts, ranks, "right") % CLASSES).astype(np.int32)
        x = self.class_means[labels] + random.standard_normal((len(rows), FEATURES), np.float32)
        return pa.table(
            {
                "id": ids_of(ranks),
                "label": labels,
                "split": pa.array(SPLITS).take(numbers % len(SPLITS)),
                "x": pa.FixedSizeListArray.from_arrays(x.ravel(), FEATURES),
            }
        )

    def edge_rows(self, rows: range) -> pa.Table:
        random, count = np.random.default_rng([2, rows.start]), len(rows)

        def communities(count: int) -> np.ndarray:
            drawn = random.multinomial(count, self.sizes / self.vertices)
            return np.repeat(np.arange(len(self.sizes)), drawn)

        def member_of(community: np.ndarray) -> np.ndarray:
            within = (self.sizes[community] * random.random(count) ** 2).astype(np.int64)
            return self.starts[community] + within

        near = communities(count)
        far, is_mixed = near.copy(), random.random(count) < self.mixing
        far[is_mixed] = random.permutation(communities(int(is_mixed.sum())))
        return pa.table({"source": ids_of(member_of(near)), "target": ids_of(member_of(far))})


def open_place(place: str) -> tuple[pyarrow.fs.FileSystem, str]:
    if not place.startswith("s3://"):
        for table in ("vertices", "edges"):
            os.makedirs(f"{place}/{table}", exist_ok=True)
        return pyarrow.fs.LocalFileSystem(), place
    bucket = pyarrow.fs.S3FileSystem(
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        region=os.environ["AWS_REGION"],
        endpoint_override=os.environ["AWS_ENDPOINT_URL"],
        request_timeout=60,
        # SeaweedFS would try to compress parts of no known type.
        default_metadata={"Content-Type": "application/vnd.apache.parquet"},
    )
    return bucket, place.removeprefix("s3://")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("place", help="gets vertices/ and edges/")
    parser.add_argument("--host", type=int, default=0)
    parser.add_argument("--hosts", type=int, default=1)
    parser.add_argument("--vertices", type=float, default=400e6)
    parser.add_argument("--edges", type=float, default=12e9, help="with their reverses")
    parser.add_argument("--mixing", type=float, default=0.03)
    parser.add_argument("--parts", type=int, default=192, help="of each table")
    options = parser.parse_args()
    graph, (system, folder) = (
        Graph(int(options.vertices), options.mixing),
        open_place(options.place),
    )
    tables = {
        "edges": (int(options.edges) // 2, graph.edge_rows),
        "vertices": (graph.vertices, graph.vertex_rows),
    }

    def write(name: str, part: int) -> None:
        count, draw = tables[name]
        first, end = (count * it // options.parts for it in (part, part + 1))
        path, schema = f"{folder}/{name}/{part:05}.parquet", draw(range(1)).schema
        settings = {
            "filesystem": system,
            "compression": "none",
            "use_dictionary": ["label", "split"],
        }
        with pyarrow.parquet.ParquetWriter(path, schema, **settings) as writer:
            for start in range(first, end, GROUP_ROWS):
                writer.write_table(draw(range(start, min(start + GROUP_ROWS, end))))

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        own = range(options.host, options.parts, options.hosts)
        for written in [pool.submit(write, name, part) for name in tables for part in own]:
            written.result()


if __name__ == "__main__":
    main()
