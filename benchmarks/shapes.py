"""Writes graphs that are unlike the stand-in and each other, to hold the planner to.

.venv/bin/python benchmarks/shapes.py {uneven,mesh,web,ratings} OUT [--vertices 200000]
"""

import argparse
from pathlib import Path

import numpy as np

from runs import imported
from standin import save

VERTICES = 200_000


def both_ways(a, b):
    return np.unique(np.stack([np.r_[a, b], np.r_[b, a]]), axis=1)


def uneven(rng, vertices: int):
    """Communities of 200 to 10,000 vertices, whose mean degrees run from 4 to 160."""
    ends = np.cumsum(np.geomspace(200, 10_000, 100)[rng.integers(100, size=vertices // 200 + 1)])
    starts = np.r_[0, ends[ends < vertices].astype(int), vertices]
    sizes = np.diff(starts)
    draws = sizes * np.geomspace(2, 80, 100)[rng.integers(100, size=len(sizes))]
    community = np.repeat(np.arange(len(sizes)), draws.astype(int))
    a, b = starts[community] + rng.integers(sizes[community], size=(2, len(community)))
    return both_ways(a, np.where(rng.random(len(b)) < 0.05, rng.permutation(b), b))


def mesh(_, vertices: int):
    """A square lattice, like a road map: no hubs, and tiny cuts."""
    side, a = int(vertices**0.5), np.arange(vertices)
    return both_ways(np.r_[a, a], np.r_[a + 1, a + side] % vertices)


def web(rng, vertices: int):
    """Directed R-MAT, with repeated edges, loops and many isolated vertices."""
    ends = np.zeros((2, 16 * vertices), np.int64)
    for _ in range(vertices.bit_length()):
        quadrant = rng.choice(4, ends.shape[1], p=[0.57, 0.19, 0.19, 0.05])
        ends = 2 * ends + np.stack(np.divmod(quadrant, 2))
    return ends % vertices


def ratings(rng, vertices: int):
    """Bipartite: many users, and a fiftieth as many items of very uneven popularity."""
    items = vertices // 50
    users = rng.integers(items, vertices, 10 * vertices)
    return both_ways(users, (items * rng.random(len(users)) ** 3).astype(int))


SHAPES = {shape.__name__: shape for shape in (uneven, mesh, web, ratings)}


def write(shape: str, out: Path, vertices: int, features: int = 64, classes: int = 10) -> None:
    rng = np.random.default_rng(0)
    split = rng.random(vertices)
    arrays = {
        "edge_index": rng.permutation(vertices)[SHAPES[shape](rng, vertices)],
        "x": rng.standard_normal((vertices, features), np.float32),
        "y": rng.integers(classes, size=vertices),
        "train_mask": split < 0.5,
        "val_mask": (split >= 0.5) & (split < 0.7),
        "test_mask": split >= 0.7,
    }
    save(out, arrays)


def dataset(graph: Path, folder: Path) -> Path:
    """Like `imported`, but `graph` may also be the name of a shape."""
    if str(graph) in SHAPES:
        write(str(graph), folder / "source", VERTICES)
        graph = folder / "source"
    return imported(graph, folder)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("out", type=Path)
    parser.add_argument("--vertices", type=int, default=VERTICES)
    write(**vars(parser.parse_args()))
