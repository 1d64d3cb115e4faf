"""Times the pinned plans that the prices in crates/planner/src/prices.rs are fitted to.

    .venv/bin/python benchmarks/calibration.py

It makes its own graphs, needs a quiet host with 8 cores or more and 30 GB, and takes a few minutes.
Each line has a case's number, then milliseconds: predicted, measured, and the parts of the latter
that went on passes alone and on exchanges, with the passes fused to them.
"""

import json
import tempfile
from pathlib import Path

import shapes
from prediction import trial
from runs import stratum

GENERATED = {
    "tiny": ["--vertices=2700", "--edges=11000", "--features=1400", "--hubs=0"],
    "small": ["--vertices=20000", "--edges=100000", "--features=500", "--hubs=0"],
    "mid": ["--vertices=170000", "--edges=5000000", "--features=256", "--mixing=0.2"],
    "flat": ["--vertices=400000", "--edges=10000000", "--features=64", "--mixing=1"],
    "big": ["--vertices=1700000", "--edges=50000000", "--features=256", "--mixing=0.2"],
}

# Graph, model, layers, width, dropout, partitions, stages, threads, staleness, stash.
CASES = [
    ("tiny", "gcnii", 32, 64, 0.5, 1, 1, 1, 0, "keep"),
    ("tiny", "gcnii", 32, 64, 0.5, 1, 1, 4, 0, "keep"),
    ("tiny", "gcnii", 32, 64, 0.5, 1, 1, 11, 0, "keep"),
    ("tiny", "gcnii", 32, 64, 0.5, 1, 1, 22, 0, "keep"),
    ("tiny", "gcnii", 32, 64, 0.5, 4, 2, 3, 0, "keep"),
    ("tiny", "gcn", 2, 16, 0.0, 1, 1, 8, 0, "keep"),
    ("small", "gcnii", 16, 256, 0.5, 1, 1, 8, 0, "keep"),
    ("small", "gcnii", 16, 256, 0.5, 1, 1, 32, 0, "keep"),
    ("small", "gcnii", 16, 256, 0.0, 4, 1, 8, 0, "keep"),
    ("small", "sage", 8, 128, 0.0, 11, 2, 3, 0, "keep"),
    ("mid", "gcnii", 8, 256, 0.0, 1, 1, 32, 0, "keep"),
    ("mid", "gcnii", 8, 256, 0.0, 1, 4, 32, 0, "keep"),
    ("mid", "gcnii", 8, 256, 0.0, 4, 1, 8, 0, "keep"),
    ("mid", "gcnii", 8, 256, 0.0, 4, 1, 2, 0, "keep"),
    ("mid", "gcnii", 8, 256, 0.0, 11, 4, 3, 0, "keep"),
    ("mid", "gcnii", 8, 256, 0.0, 32, 1, 1, 0, "keep"),
    ("mid", "gcnii", 8, 256, 0.0, 44, 1, 1, 0, "keep"),
    ("mid", "gcnii", 8, 256, 0.0, 4, 1, 8, 0, "spill"),
    ("mid", "gcnii", 8, 256, 0.0, 2, 4, 4, 3, "keep"),
    ("mid", "gcn", 8, 64, 0.5, 1, 1, 32, 0, "keep"),
    ("mid", "gcn", 8, 64, 0.0, 8, 1, 4, 0, "recompute"),
    ("mid", "sage", 16, 32, 0.0, 1, 8, 2, 7, "keep"),
    ("flat", "gcnii", 4, 256, 0.0, 1, 1, 32, 0, "keep"),
    ("flat", "gcnii", 4, 256, 0.0, 11, 2, 3, 0, "keep"),
    ("flat", "sage", 4, 64, 0.0, 32, 1, 1, 0, "keep"),
    ("mesh", "sage", 8, 256, 0.0, 4, 2, 8, 0, "keep"),
    ("mesh", "gcn", 8, 32, 0.0, 2, 1, 16, 0, "keep"),
    ("uneven", "gcn", 8, 128, 0.0, 1, 1, 32, 0, "keep"),
    ("uneven", "gcn", 8, 128, 0.5, 8, 1, 4, 0, "keep"),
    ("big", "gcnii", 4, 256, 0.0, 11, 1, 3, 0, "keep"),
    ("big", "gcnii", 4, 256, 0.0, 8, 2, 4, 0, "keep"),
    ("big", "gcnii", 4, 64, 0.0, 2, 1, 16, 0, "keep"),
    ("small", "sage", 2, 1024, 0.0, 2, 1, 16, 0, "keep"),
]


def dataset(folder: Path, graph: str) -> Path:
    """Makes the graph, unless `folder` has it."""
    made = folder / graph / "dataset"
    if not made.exists() and graph in GENERATED:
        stratum("generate", made, *GENERATED[graph])
    elif not made.exists():
        shapes.dataset(Path(graph), folder / graph)
    return made


def job_for(folder: Path, case: tuple) -> dict:
    graph, kind, layers, width, dropout, partitions, stages, threads, staleness, stash = case
    return {
        "dataset": str(dataset(folder, graph)),
        "model": {"kind": kind, "num_layers": layers, "hidden_channels": width, "dropout": dropout},
        "training": {"eval_every": 0, "staleness": staleness},
        "cluster": {"machines": 2},
        "plan": {"partitions": partitions, "stages": stages, "threads": threads, "stash": stash},
    }


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for number, case in enumerate(CASES):
            result = trial(folder, job_for(folder, case))
            plan, work = result["plan"], result["work"]
            passes = work["forward"] + work["backward"]
            seconds = [plan["epoch_seconds"], result["seconds"], passes, work["exchange"]]
            figures = [round(1e3 * part) for part in seconds]
            print(number, *figures, f"at {plan['core_gflops']:.0f} GF", flush=True)
    print(json.dumps({"disk_bytes_per_second": plan["disk_bytes_per_second"]}))


if __name__ == "__main__":
    main()
