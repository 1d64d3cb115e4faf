"""Trains the planner's choice and its rivals, and prints what was predicted beside what happened.

    .venv/bin/python benchmarks/prediction.py GRAPH [--grids 1x4 4x1] [--set model.kind=sage]

GRAPH is a source graph or an imported dataset. The rivals are the plan's runners-up and `--grids`.
They take turns with the chosen plan, `--rounds` times, and each is given its best round.
"""

import argparse
import json
import shutil
import statistics
import tempfile
from collections import Counter
from itertools import pairwise
from pathlib import Path

from runs import imported, saved_epochs, setting, stratum, write_job

# Each run is given about this long to train, and this many epochs at least.
SECONDS, LEAST_EPOCHS = 2.0, 3


def trial(folder: Path, job: dict) -> dict:
    """Plans and trains a job."""
    path, run = write_job(folder, "run", job), folder / "run"
    expected = json.loads(stratum("plan", path, "--json"))["epoch_seconds"]
    filling = job["training"].get("staleness", 0)
    epochs = max(LEAST_EPOCHS, min(60, round(SECONDS / expected))) + 2 * filling
    write_job(folder, "run", job | {"training": job["training"] | {"epochs": epochs}})
    stratum("train", path)
    plan = json.loads((run / "plan.json").read_text())
    steady = saved_epochs(run)[filling : epochs - filling]
    work = Counter()
    for node in json.loads((run / "nodes.json").read_text()):
        work.update({kind: spent / plan["partitions"] for kind, spent in node["seconds"].items()})
    shutil.rmtree(run)
    return {
        "plan": plan,
        "seconds": statistics.mean(b["time"] - a["time"] for a, b in pairwise(steady)),
        "bytes": statistics.median(epoch["bytes_between_nodes"] for epoch in steady),
        "work": work,
        "weights": steady[-1]["weights_sha256"],
        "peak": steady[-1]["peak_node_bytes"],
    }


def row(result: dict) -> str:
    plan = result["plan"]
    return (
        f"{plan['partitions']:>3} x {plan['stages']:<2} {plan['threads']:>2} threads  "
        f"predicted {plan['epoch_seconds']:7.3f} s, took {result['seconds']:7.3f} s "
        f"({plan['epoch_seconds'] / result['seconds'] - 1:+4.0%})  "
        f"bytes {(plan['bytes_between_nodes'] + 1) / (result['bytes'] + 1) - 1:+.2%}  "
        f"memory {plan['peak_node_bytes'] / result['peak'] - 1:+.0%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    parser.add_argument("--grids", nargs="*", default=[], metavar="PxS")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--set", type=setting, action="append", default=[], metavar="TABLE.KEY=V")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        job = {
            "dataset": str(imported(options.graph, folder)),
            "model": {"kind": "gcnii", "num_layers": 8, "hidden_channels": 256},
            "training": {"eval_every": 0},
            "cluster": {"nodes": 12, "machines": 3, "memory": "2GB"},
            "plan": {},
        }
        for table, key, value in options.set:
            job[table][key] = value
        chosen = json.loads(stratum("plan", write_job(folder, "run", job), "--json"))
        plans = [chosen, *(other for other in chosen["runners_up"] if other["epoch_seconds"])]
        grids = [(plan["partitions"], plan["stages"]) for plan in plans]
        grids += [tuple(map(int, grid.split("x"))) for grid in options.grids]
        results = {grid: [] for grid in grids}
        for _ in range(options.rounds):
            for partitions, stages in results:
                pins = job["plan"] | {"partitions": partitions, "stages": stages}
                results[partitions, stages].append(trial(folder, job | {"plan": pins}))

    best = [min(rounds, key=lambda result: result["seconds"]) for rounds in results.values()]
    print(*map(row, best), sep="\n")
    fastest = min(result["seconds"] for result in best)
    print(f"the choice, first above, is {best[0]['seconds'] / fastest - 1:.0%} behind the fastest")


if __name__ == "__main__":
    main()
