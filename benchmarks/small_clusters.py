"""Trains the stand-in job on few nodes, with and without disks: time, memory and bits.

    .venv/bin/python benchmarks/small_clusters.py GRAPH

GRAPH is the stand-in, as a source or imported. The host needs 90 GB of memory and 25 GB of disk.
"""

import argparse
import tempfile
from pathlib import Path

from prediction import row, trial
from runs import imported

CLUSTERS = {
    "44 nodes": {"nodes": 44, "machines": 11},
    "16 nodes, no disk": {"nodes": 16, "machines": 4, "disk": "0GB"},
    "11 nodes, no disk": {"nodes": 11, "machines": 11, "disk": "0GB"},
    "8 nodes, 3 GB of disk each": {"nodes": 8, "machines": 2, "disk": "3GB"},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    parser.add_argument("--only", type=int, nargs="*", help="numbers of nodes")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        job = {
            "dataset": str(imported(options.graph, Path(name))),
            "model": {"kind": "gcnii", "num_layers": 32, "hidden_channels": 256},
            "optimizer": {"kind": "adam", "lr": 0.01},
            "training": {"eval_every": 0},
        }
        for title, cluster in CLUSTERS.items():
            if options.only and cluster["nodes"] not in options.only:
                continue
            result = trial(Path(name), job | {"cluster": cluster | {"memory": "2GB"}})
            stash = [way for stage in result["plan"]["by_stage"] for way in stage["stash"]]
            print(
                f"{title}: recomputes {stash.count('recompute')}, spills {stash.count('spill')}, "
                f"peak {result['peak'] / 1e9:.3f} GB, weights {result['weights'][:16]}",
                row(result),
                sep="\n",
                flush=True,
            )


if __name__ == "__main__":
    main()
