"""Writes a source graph like the stand-in, in pieces and small types, so that it may be huge.

    python3 benchmarks/large_standin.py OUT --vertices 40000000 --features 96
    stratum import OUT DATASET --undirected

It has 30 directed edges a vertex, each pair listed once, and one hub with 60% of all vertices as
neighbours. With 96 features a vertex takes about 220 bytes of disk and 380 of memory.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import numpy as np

from standin import CLASSES, community_starts, save

DRAWS_A_VERTEX, HUB_REACH, MIXING, SIGNAL = 17.7, 0.6, 0.2, 2.0
PIECE_VERTICES = 100_000


def write(out: Path, vertices: int, features: int) -> None:
    random = np.random.default_rng(0)
    starts = community_starts(random, vertices)
    mass = np.r_[0, np.cumsum(np.minimum(1 + random.pareto(1.3, vertices), 5000))]
    ids = random.permutation(vertices).astype(np.int32)
    y = np.empty(vertices, np.int8)
    y[ids] = np.repeat(random.integers(CLASSES, size=len(starts) - 1), np.diff(starts))
    means = SIGNAL / features**0.5 * random.standard_normal((CLASSES, features), np.float32)
    x = np.empty((vertices, features), np.int8)

    def vertex_at(position: np.ndarray) -> np.ndarray:
        return np.minimum(np.searchsorted(mass, position, "right") - 1, vertices - 1)

    def draw(piece: tuple[int, int]) -> np.ndarray:
        """A piece is whole communities, so nearly all repeats of a pair fall in the same one."""
        (first, end), random = piece, np.random.default_rng(piece)
        x[ids[first:end]] = np.rint(
            means[y[ids[first:end]]] + random.standard_normal((end - first, features), np.float32)
        )
        draws = int(DRAWS_A_VERTEX * vertices * (mass[end] - mass[first]) / mass[-1])
        a = vertex_at(np.sort(random.uniform(mass[first], mass[end], draws)))
        community = np.searchsorted(starts, a, "right") - 1
        anywhere = random.random(draws) < MIXING
        low = np.where(anywhere, 0, mass[starts[community]])
        high = np.where(anywhere, mass[-1], mass[starts[community + 1]])
        b = vertex_at(random.uniform(low, high))
        to_hub = first + np.flatnonzero(random.random(end - first) < HUB_REACH)
        a, b = np.r_[a, to_hub], np.r_[b, np.zeros_like(to_hub)]
        pairs = np.sort((np.minimum(a, b) * vertices + np.maximum(a, b))[a != b])
        return ids[np.stack(np.divmod(pairs[np.diff(pairs, prepend=-1) > 0], vertices))]

    cuts = starts[np.searchsorted(starts, np.r_[0:vertices:PIECE_VERTICES, vertices])]
    with ThreadPoolExecutor(8) as pool:
        edge_index = np.hstack(list(pool.map(draw, pairwise(np.unique(cuts)))))
    split = random.random(vertices)
    masks = {"train": split < 0.1, "val": (split >= 0.1) & (split < 0.15), "test": split >= 0.8}
    arrays = {f"{name}_mask": mask for name, mask in masks.items()}
    save(out, arrays | {"edge_index": edge_index, "x": x, "y": y})
    print(f"{vertices:,} vertices, {2 * edge_index.shape[1]:,} edges")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("out", type=Path)
    parser.add_argument("--vertices", type=int, default=4_000_000)
    parser.add_argument("--features", type=int, default=96)
    write(**vars(parser.parse_args()))
