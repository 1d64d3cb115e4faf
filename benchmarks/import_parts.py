"""Times a whole import of Parquet parts with the default memory and threads, by builds in turn.

    python benchmarks/import_parts.py FOLDER OLD_STRATUM NEW_STRATUM

The graph is like the stand-in, with 5M vertices that have random 64-bit ids and 4 features, and
150M edges in 64 parts. Allow 12 GB in FOLDER, or a tenth of that with `--scale 0.1`.
"""

import argparse
import re
import resource
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from import_scale import Communities

VERTICES, DEGREE, PARTS, FEATURES, HUBS, TO_HUBS = 5_000_000, 30, 64, 4, 4, 0.04


def write(folder: Path, count: int) -> None:
    """Each edge has its reverse."""
    random = np.random.default_rng(0)
    communities, row = Communities(random, count), random.permutation(count)
    spread = np.arange(1, count + 1, dtype=np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    ids = (spread & np.uint64(2**62 - 1)).astype(np.int64)
    labels = np.empty(count, np.int32)
    labels[row] = communities.of(np.arange(count)) % 32

    def write_part(part: int) -> None:
        random, pairs = np.random.default_rng(part + 1), count * DEGREE // 2 // PARTS
        source, target = communities.draw(random, pairs)
        to_hub = random.random(pairs) < TO_HUBS
        source[to_hub] = random.integers(count, size=to_hub.sum())
        target[to_hub] = random.integers(HUBS, size=to_hub.sum())
        a, b = ids[row[np.stack([source, target])[:, random.permutation(pairs)]]]
        rows = np.arange(count * part // PARTS, count * (part + 1) // PARTS)
        x = random.standard_normal(len(rows) * FEATURES, np.float32)
        vertices = {
            "id": ids[rows],
            "label": labels[rows],
            "split": np.array(["train", "train", "val", "test"] + [""] * 6)[rows % 10],
            "x": pa.FixedSizeListArray.from_arrays(x, FEATURES),
        }
        edges = {"source": np.r_[a, b], "target": np.r_[b, a]}
        for name, columns in (("vertices", vertices), ("edges", edges)):
            (folder / name).mkdir(exist_ok=True)
            path = folder / name / f"{part:05}.parquet"
            pyarrow.parquet.write_table(pa.table(columns), path, use_dictionary=["split"])

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write_part, range(PARTS)))


def core_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_import(binary: str, folder: Path) -> str:
    """Prints its times, and returns the dataset's fingerprint."""
    dataset, started, spent = folder / "dataset", time.monotonic(), core_seconds()
    command = [binary, "import", f"{folder}/vertices", str(dataset), f"--edges={folder}/edges"]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        raise SystemExit(done.stderr)
    seconds, steps = time.monotonic() - started, dict[str, str]()
    for at, step in re.findall(r"([\d.]+) s  (.*)", done.stderr):
        steps.setdefault(step, at)
    print(f"{binary}: {seconds:.1f} s, {core_seconds() - spent:.0f} core-s")
    print("  began:", ", ".join(f"{step} {at}" for step, at in steps.items()), flush=True)
    shutil.rmtree(dataset)
    return str(re.findall(r"fingerprint (\w+)", done.stdout)[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--scale", type=float, default=1.0)
    parser.add_argument("--turns", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        write(Path(folder), int(VERTICES * arguments.scale))
        found = {time_import(it, Path(folder)) for it in arguments.binaries * arguments.turns}
    if len(found) > 1:
        raise SystemExit(f"the fingerprints differ: {sorted(found)}")


if __name__ == "__main__":
    main()
