"""Times `stratum import` under a 2 GB cap, on a graph like the stand-in at any scale.

    python benchmarks/import_scale.py --scale 10 --features 4

The source is written piece by piece, so this script needs little memory either. Scale 1 has 1.7M
vertices and 50M edges. Each unit of scale needs about 1.1 GB of disk, besides the features.
"""

import argparse
import os
import re
import resource
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from runs import BINARY

VERTICES, PAIRS, HUBS, HUB_REACH, MIXING = 1_700_000, 21_000_000, 4, 0.6, 0.2
CAP_BYTES = 2_000_000_000
PIECE = 1 << 21


class Communities:
    """Uneven communities of consecutive vertices, from which Chung-Lu edges are drawn."""

    def __init__(self, random: np.random.Generator, vertices: int) -> None:
        sizes = np.minimum(400 * (1 + random.pareto(1.2, vertices // 400 + 1)), vertices // 40)
        self.starts = np.unique(np.r_[0, np.minimum(np.cumsum(sizes.astype(int)), vertices)])
        self.mass = np.r_[0, np.cumsum(np.minimum(1 + random.pareto(1.3, vertices), 5000))]

    def of(self, vertices: np.ndarray) -> np.ndarray:
        return np.searchsorted(self.starts, vertices, "right") - 1

    def draw(self, random: np.random.Generator, edges: int) -> tuple[np.ndarray, np.ndarray]:
        starts, mass = self.starts, self.mass

        def vertex_at(position: np.ndarray) -> np.ndarray:
            return np.minimum(np.searchsorted(mass, position, "right") - 1, len(mass) - 2)

        source = vertex_at(np.sort(random.random(edges)) * mass[-1])
        community, anywhere = self.of(source), random.random(edges) < MIXING
        low = np.where(anywhere, 0, mass[starts[community]])
        high = np.where(anywhere, mass[-1], mass[starts[community + 1]])
        return source, vertex_at(low + random.random(edges) * (high - low))


def write_source(folder: Path, scale: float, features: int) -> None:
    """Edges in such communities, and four giant hubs. Repeats are kept."""
    random, vertices = np.random.default_rng(0), int(VERTICES * scale)
    communities = Communities(random, vertices)
    ids = random.permutation(vertices).astype(np.int32)
    drawn = int(PAIRS * scale)
    pairs = drawn + int(HUBS * HUB_REACH * vertices)

    def create(name: str, dtype, *shape: int) -> np.ndarray:
        return np.lib.format.open_memmap(folder / f"{name}.npy", "w+", dtype, shape)

    def draw(first: int) -> None:
        random, last = np.random.default_rng(first + 1), min(first + PIECE, pairs)
        source, target = communities.draw(random, last - first)
        to_hub = random.random(last - first) > drawn / pairs
        source[to_hub] = random.integers(vertices, size=to_hub.sum())
        target[to_hub] = random.integers(HUBS, size=to_hub.sum())
        edge_index[:, first:last] = ids[source], ids[target]
        edge_index[:, pairs + first : pairs + last] = ids[target], ids[source]

    edge_index = create("edge_index", np.int32, 2, 2 * pairs)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(draw, range(0, pairs, PIECE)))
    create("x", np.int8, vertices, features)[:, 0] = ids % 100
    create("y", np.int8, vertices)[:] = ids % 32
    create("train_mask", bool, vertices)[::10] = True


def time_import(source: Path, dataset: Path) -> None:
    def cap() -> None:
        resource.setrlimit(resource.RLIMIT_AS, (CAP_BYTES, CAP_BYTES))

    started = time.monotonic()
    process = subprocess.Popen([BINARY, "import", source, dataset], preexec_fn=cap)
    peak = ""
    while process.poll() is None:
        # The kernel's own figure at exit would count this script's memory from before the fork.
        status = Path(f"/proc/{process.pid}/status").read_text()
        peak = " ".join(re.findall(r"(?:VmPeak|VmHWM):\s+\d+ kB", status)) or peak
        time.sleep(0.1)
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(
        f"exit {process.returncode} after {time.monotonic() - started:.0f} s, "
        f"{usage.ru_utime + usage.ru_stime:.0f} s of CPU, load {os.getloadavg()[0]:.0f}, {peak}"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--features", type=int, default=256)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        write_source(Path(scratch), arguments.scale, arguments.features)
        time_import(Path(scratch), Path(scratch) / "dataset")
