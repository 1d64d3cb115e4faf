"""Trains the planner's choice and its rivals, and prints what was predicted beside what happened.

    .venv/bin/python benchmarks/prediction.py GRAPH... [--grids 1x4 4x1] [--set model.kind=sage]

A GRAPH is a source, a dataset, or one of shapes.py's. The rivals are the runners-up and `--grids`.
They take turns with the chosen plan, `--rounds` times, and each is given its best round.

For real machines, `--set` the `[cluster]` table's launcher, `listen` and rates, and give the
`--credentials` of an earlier run. On each machine run `stratum agent --exit-when-done` in a loop.
"""

import argparse
import shutil
import statistics
import tempfile
from itertools import pairwise
from pathlib import Path

import shapes
from runs import planned, recorded, saved_epochs, seconds_by_work, setting, stratum, write_job

# Each run is given about this long to train, and this many epochs at least.
SECONDS, LEAST_EPOCHS = 2.0, 4


def trial(folder: Path, job: dict, credentials: Path | None = None) -> dict:
    """Plans and trains a job."""
    path, run = write_job(folder, "run", job), folder / "run"
    expected = planned(path)["epoch_seconds"]
    filling = job["training"].get("staleness", 0)
    epochs = max(LEAST_EPOCHS, min(60, round(SECONDS / expected))) + 2 * filling
    write_job(folder, "run", job | {"training": job["training"] | {"epochs": epochs}})
    if credentials:
        shutil.copytree(credentials, run / "credentials")
    stratum("train", path)
    plan = recorded(run, "plan")
    steady = saved_epochs(run)[filling : epochs - filling]
    work = seconds_by_work(run)
    shutil.rmtree(run)
    return {
        "plan": plan,
        "seconds": statistics.mean(b["time"] - a["time"] for a, b in pairwise(steady)),
        "bytes": statistics.median(epoch["bytes_between_nodes"] for epoch in steady),
        "work": work,
        "weights": steady[-1]["weights_sha256"],
        "peak": steady[-1]["peak_node_bytes"],
    }


def bytes_error(result: dict) -> float:
    return (result["plan"]["expected_bytes"] + 1) / (result["bytes"] + 1) - 1


def row(result: dict) -> str:
    plan = result["plan"]
    return (
        f"{plan['partitions']:>3} x {plan['stages']:<2} {plan['threads']:>2} threads  "
        f"predicted {plan['epoch_seconds']:7.3f} s, took {result['seconds']:7.3f} s "
        f"({plan['epoch_seconds'] / result['seconds'] - 1:+4.0%})  "
        f"bytes {bytes_error(result):+.2%}  "
        f"memory {plan['peak_node_bytes'] / result['peak'] - 1:+.0%}"
    )


def contest(folder: Path, job: dict, options: argparse.Namespace) -> list[dict]:
    """The best round of each grid, the chosen one first."""
    chosen = planned(write_job(folder, "run", job))
    plans = [chosen, *(other for other in chosen["runners_up"] if other["epoch_seconds"])]
    grids = [(plan["partitions"], plan["stages"]) for plan in plans]
    grids += [tuple(map(int, grid.split("x"))) for grid in options.grids]
    results = {grid: [] for grid in grids}
    for _ in range(options.rounds):
        for partitions, stages in results:
            pins = job["plan"] | {"partitions": partitions, "stages": stages}
            results[partitions, stages].append(
                trial(folder, job | {"plan": pins}, options.credentials)
            )
    return [min(rounds, key=lambda result: result["seconds"]) for rounds in results.values()]


def verdict(results: list[dict]) -> str:
    errors = [result["plan"]["epoch_seconds"] / result["seconds"] - 1 for result in results]
    fastest = min(result["seconds"] for result in results)
    return (
        f"{row(results[0])}\n    {results[0]['seconds'] / fastest - 1:.0%} behind the fastest of "
        f"{len(results)}, whose times were off by {min(errors):+.0%} to {max(errors):+.0%} "
        f"and bytes by up to {max(abs(bytes_error(result)) for result in results):.2%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graphs", type=Path, nargs="+")
    parser.add_argument("--grids", nargs="*", default=["4x1", "3x4", "12x1"], metavar="PxS")
    parser.add_argument("--credentials", type=Path)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--set", type=setting, action="append", default=[], metavar="TABLE.KEY=V")
    options = parser.parse_args()
    verdicts = []
    for graph in options.graphs:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            job = {
                "dataset": str(shapes.dataset(graph, folder)),
                "model": {"kind": "gcnii", "num_layers": 8, "hidden_channels": 256},
                "training": {"eval_every": 0, "epochs": LEAST_EPOCHS},
                "cluster": {"nodes": 12, "machines": 3, "memory": "1GB"},
                "plan": {"replan": False},
            }
            for table, key, value in options.set:
                job[table][key] = value
            results = contest(folder, job, options)
        print(graph, *map(row, results), sep="\n", flush=True)
        verdicts.append(f"{graph.name}: {verdict(results)}")
    print("\nThe chosen plans", *verdicts, sep="\n")


if __name__ == "__main__":
    main()
