"""Times pinned plans, and fits the prices in crates/planner/src/prices.rs to them.

    .venv/bin/python benchmarks/calibration.py FOLDER

It makes its own graphs in FOLDER, needs a quiet host with 8 cores and 24 GB, and takes about five
minutes. The times are kept there, so a second call only plans and fits again. It prints each case,
and then the factor by which each price should change. Apply them and repeat until they are near 1.
"""

import json
import math
import sys
from pathlib import Path

import numpy as np

import shapes
from prediction import trial
from runs import planned, stratum, write_job

GENERATED = {
    "tiny": ["--vertices=2700", "--edges=11000", "--features=1400", "--hubs=0"],
    "small": ["--vertices=20000", "--edges=100000", "--features=500", "--hubs=0"],
    "dense": ["--vertices=40000", "--edges=6000000", "--features=32", "--mixing=0.1"],
    "mid": ["--vertices=170000", "--edges=5000000", "--features=256", "--mixing=0.2"],
    "flat": ["--vertices=400000", "--edges=10000000", "--features=64", "--mixing=1"],
    "big": ["--vertices=1700000", "--edges=50000000", "--features=64", "--mixing=0.2"],
}


LAYERS = ("gin", "max", "gat1", "gat8", "tanh", "residual", "softmax")

# Graph, model, layers, width, dropout, partitions, stages, threads, and whether in int8 too.
CASES = [
    ("tiny", "gcnii", 32, 64, 0.5, 1, 1, 1, False),
    ("tiny", "gcnii", 32, 64, 0.5, 1, 1, 4, False),
    ("tiny", "gcnii", 32, 64, 0.5, 4, 2, 2, False),
    ("tiny", "gcn", 2, 16, 0.0, 1, 1, 8, False),
    ("small", "gcnii", 16, 256, 0.5, 1, 1, 1, True),
    ("small", "gcnii", 16, 256, 0.5, 1, 1, 8, True),
    ("small", "gcnii", 16, 256, 0.0, 4, 1, 2, False),
    ("small", "sage", 8, 128, 0.0, 8, 2, 1, False),
    ("small", "sage", 2, 1024, 0.0, 2, 1, 4, True),
    ("dense", "gcn", 4, 256, 0.0, 1, 1, 8, True),
    ("dense", "gcn", 4, 32, 0.0, 1, 1, 2, True),
    ("mid", "gcnii", 2, 256, 0.0, 1, 1, 2, True),
    ("mid", "gcnii", 8, 256, 0.0, 1, 1, 8, True),
    ("mid", "gcnii", 8, 256, 0.0, 1, 4, 8, False),
    ("mid", "gcnii", 4, 256, 0.0, 4, 1, 2, True),
    ("mid", "gcnii", 4, 256, 0.5, 8, 4, 1, True),
    ("mid", "gcnii", 4, 256, 0.0, 32, 1, 1, True),
    ("mid", "gcn", 8, 64, 0.5, 1, 1, 8, False),
    ("mid", "sage", 16, 32, 0.0, 8, 1, 1, False),
    ("flat", "gcnii", 2, 256, 0.0, 1, 1, 8, True),
    ("flat", "gcnii", 2, 256, 0.0, 8, 2, 1, True),
    ("flat", "sage", 4, 64, 0.0, 4, 1, 2, False),
    ("mesh", "sage", 4, 256, 0.0, 4, 2, 2, True),
    ("mesh", "gcn", 8, 32, 0.0, 2, 1, 4, False),
    ("uneven", "gcn", 4, 128, 0.5, 8, 1, 1, False),
    ("big", "gcnii", 2, 256, 0.0, 2, 1, 4, True),
    ("big", "gcnii", 2, 256, 0.0, 1, 1, 8, True),
    *(("dense", layer, 2, 64, 0.0, 2, 1, 4, False) for layer in LAYERS),
    *(("mesh", layer, 2, 256, 0.0, 1, 1, 8, False) for layer in LAYERS),
    *(("mid", layer, 2, 256, 0.0, 4, 1, 2, layer in ("gat8", "residual")) for layer in LAYERS),
]

# A price that few cases bear on stays near what it is: a factor of e weighs like this error.
INERTIA = 0.06


def dataset(folder: Path, graph: str) -> Path:
    """Makes the graph, unless `folder` has it."""
    made = folder / graph / "dataset"
    if not made.exists() and graph in GENERATED:
        stratum("generate", made, *GENERATED[graph])
    elif not made.exists():
        shapes.dataset(Path(graph), folder / graph)
    return made


def traced(folder: Path, graph: str, kind: str, layers: int, width: int) -> dict:
    """The `[model]` of a custom layer. Only making it needs torch, and `folder` keeps it."""
    kept = folder / "models" / f"{graph}-{kind}-{layers}-{width}" / "job.model.json"
    if not kept.exists():
        from traced_models import save_job

        kept.parent.mkdir(parents=True, exist_ok=True)
        save_job(kind, layers, width, dataset(folder, graph), kept.with_name("job.toml"))
    return {"kind": "custom", "graph": str(kept)}


def job_for(folder: Path, case: tuple) -> dict:
    graph, kind, layers, width, dropout, partitions, stages, threads, precision = case
    model = {"kind": kind, "num_layers": layers, "hidden_channels": width, "dropout": dropout}
    if kind in LAYERS:
        model = traced(folder, graph, kind, layers, width)
    return {
        "dataset": str(dataset(folder, graph)),
        "model": model,
        "training": {"epochs": 4, "eval_every": 0, "precision": precision},
        "cluster": {"machines": 2},
        "plan": {"partitions": partitions, "stages": stages, "threads": threads, "stash": "keep"},
    }


def measured(folder: Path, case: tuple) -> tuple[dict, float]:
    """What this build predicts for the case's plan, and what the plan took."""
    job, kept = job_for(folder, case), folder / f"{'-'.join(map(str, case))}.json"
    if not kept.exists():
        kept.write_text(json.dumps(trial(folder, job)))
    result = json.loads(kept.read_text())
    if not result["plan"].get("listed_vertices"):
        job["plan"]["hub_degree"] = result["plan"]["hub_degree"]
    job["cluster"]["core_gflops"] = result["plan"]["core_gflops"]
    return planned(write_job(folder, "run", job)), result["seconds"]


def fit(plans: list[dict], seconds: list[float]) -> tuple[dict, np.ndarray]:
    """Least squares on the logarithm of the error. A product's price is the unit, so it stays."""
    spent = [plan["work_seconds"] | {"waiting for links": plan["link_seconds"]} for plan in plans]
    units = sorted({unit for each in spent for unit in each})
    parts = np.array([[each.get(unit, 0) for unit in units] for each in spent])
    busy = np.log([plan["partitions"] * plan["threads"] for plan in plans]).clip(max=math.log(8))
    inertia = np.diag([1e3 if unit == "product_flop" else INERTIA for unit in units] + [1.0])
    logs = np.zeros(len(units) + 1)
    for _ in range(300):
        priced = parts * np.exp(logs[:-1])
        errors = np.log(priced.sum(axis=1) / seconds) + logs[-1] * busy
        slopes = np.c_[priced / priced.sum(axis=1, keepdims=True), busy]
        logs -= 0.3 * np.linalg.lstsq(np.r_[slopes, inertia], np.r_[errors, inertia @ logs])[0]
    changes = dict(zip(units, np.exp(logs), strict=False))
    return changes | {"add to the power of contention": logs[-1]}, errors


def main() -> None:
    folder = Path(sys.argv[1]).resolve()
    precisions = {False: ["float32"], True: ["float32", "int8"]}
    cases = [(*case, precision) for *case, both in CASES for precision in precisions[both]]
    plans, seconds = zip(*(measured(folder, case) for case in cases), strict=True)
    changes, after = fit(plans, seconds)
    before = np.log([plan["epoch_seconds"] for plan in plans]) - np.log(seconds)
    for case, took, *errors in zip(cases, seconds, np.expm1(before), np.expm1(after), strict=True):
        print(*case, f"took {took:.3f} s, off by {errors[0]:+.0%}, and fitted by {errors[1]:+.0%}")
    print(json.dumps({unit: round(change, 2) for unit, change in changes.items()}))
    print("root mean square error", *(f"{np.sqrt(np.mean(it**2)):.1%}" for it in (before, after)))


if __name__ == "__main__":
    main()
