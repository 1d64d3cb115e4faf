"""The price of staleness: epochs and wall time to a fixed validation score, with each remedy.

    .venv/bin/python benchmarks/staleness.py epochs cora=DATASET pubmed=DATASET standin=DATASET
    .venv/bin/python benchmarks/staleness.py seconds cora=DATASET pubmed=DATASET standin=DATASET
    .venv/bin/python benchmarks/staleness.py plot

`epochs` does not depend on the plan or the host, so it trains on single nodes side by side.
`seconds` times an epoch on 8 cores, and wants a quiet host. Both update `staleness.json`, from
which `plot` draws the figure of docs/staleness.md (it needs matplotlib) and prints the table.
Import Cora and Pubmed with `--normalize-features`; the stand-in is `standin.py --scale 0.1`.
"""

import argparse
import json
import math
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from runs import Training, saved_epochs, stratum, write_job

RESULTS = Path(__file__).with_suffix(".json")
FIGURE = Path(__file__).parents[1] / "docs/staleness.png"
STALENESS, CORES, EVAL_EVERY, TIMED_EPOCHS = (0, 1, 3, 7), 8, 2, 32


@dataclass(frozen=True)
class Task:
    """GCNII and Adam on one graph."""

    title: str
    layers: int
    width: int
    dropout: float
    weight_decay: float | dict
    score: float
    most_epochs: int
    seeds: int


CORA_DECAY = {"encoder": 5e-4, "convs": 0.01, "head": 5e-4}
TASKS = {
    "cora": Task("Cora", 32, 64, 0.6, CORA_DECAY, score=0.78, most_epochs=1000, seeds=3),
    "pubmed": Task("Pubmed", 16, 64, 0.5, 5e-4, score=0.78, most_epochs=600, seeds=3),
    "standin": Task("Stand-in / 10", 8, 32, 0.0, 0.0, score=0.7, most_epochs=500, seeds=1),
}
REMEDIES = {
    "no remedy": {"lr": 0.01},
    "quarter rate": {"lr": 0.0025},
    "prediction": {"lr": 0.01, "predict_weights": True},
    "both": {"lr": 0.0025, "predict_weights": True},
}
CASES = [(k, remedy) for k in STALENESS for remedy in REMEDIES if k > 0 or remedy == "no remedy"]


def job_for(task: Task, dataset: Path, remedy: str, **training) -> dict:
    # Remedies are compared at one depth of pipeline, and a forecast reads one version more.
    training["staleness"] += "predict_weights" in REMEDIES[remedy]
    model = {"num_layers": task.layers, "hidden_channels": task.width, "dropout": task.dropout}
    return {
        "dataset": str(dataset.resolve()),
        "model": model,
        "optimizer": {"weight_decay": task.weight_decay} | REMEDIES[remedy],
        "training": {"eval_every": EVAL_EVERY} | training,
    }


def epochs_to_score(task: Task, dataset: Path, staleness: int, remedy: str, seed: int):
    """The first epoch that reaches the task's score, or None."""
    job = job_for(task, dataset, remedy, epochs=task.most_epochs, staleness=staleness, seed=seed)
    job |= {"cluster": {"nodes": 1, "machines": 1, "copies": 1}, "plan": {"threads": 1}}
    with (
        tempfile.TemporaryDirectory() as name,
        Training(write_job(Path(name), "run", job)) as train,
    ):
        for epoch in range(EVAL_EVERY, task.most_epochs + 1, EVAL_EVERY):
            if train.wait_for("epoch_saved", epoch)[epoch - 1]["val_score"] >= task.score:
                train.interrupt()
                return epoch
    return None


def measure_epochs(task: Task, dataset: Path, workers: int) -> dict:
    with ThreadPoolExecutor(workers) as pool:
        pending = {
            f"{k} {remedy}": [
                pool.submit(epochs_to_score, task, dataset, k, remedy, seed)
                for seed in range(task.seeds)
            ]
            for k, remedy in CASES
        }
    return {case: [seed.result() for seed in seeds] for case, seeds in pending.items()}


def epoch_seconds(task: Task, dataset: Path, staleness: int, stages: int) -> float:
    """On 8 nodes of one thread each, from save to save, once the pipeline is full."""
    job = job_for(task, dataset, "prediction", epochs=TIMED_EPOCHS + 2 * CORES, staleness=staleness)
    job["cluster"] = {"nodes": CORES, "machines": 2}
    job["plan"] = {"partitions": CORES // stages, "stages": stages, "threads": 1}
    with tempfile.TemporaryDirectory() as name:
        stratum("train", write_job(Path(name), "run", job))
        times = [epoch["time"] for epoch in saved_epochs(Path(name, "run"))]
    return round((times[CORES + TIMED_EPOCHS] - times[CORES]) / TIMED_EPOCHS, 4)


def measure_seconds(task: Task, dataset: Path) -> dict:
    pipelined = {str(k): epoch_seconds(task, dataset, k, CORES) for k in STALENESS}
    return pipelined | {"one stage": epoch_seconds(task, dataset, 0, 1)}


def median_epochs(result: dict, staleness: int, remedy: str) -> float:
    seeds = result["epochs"][f"{staleness} {remedy}"]
    return statistics.median(epochs or math.inf for epochs in seeds)


def draw_bars(axes, task: Task, result: dict, scales: dict) -> None:
    """A bar for each case, of its epochs times its scale. One that never got there is hatched."""
    colours = dict(zip(REMEDIES, ["#667085", "#e59a1c", "#2f6fde", "#12a594"], strict=True))
    for k, remedy in CASES:
        x = STALENESS.index(k) + (0.2 * (list(REMEDIES).index(remedy) - 1.5) if k else 0)
        epochs, colour = median_epochs(result, k, remedy), colours[remedy]
        style = {"color": colour} if epochs < math.inf else {"fill": False, "hatch": "////"}
        height = min(epochs, task.most_epochs) * scales[str(k)]
        axes.bar(x, height, 0.17, edgecolor=colour, label=remedy if k == 1 else None, **style)
    axes.set_xticks(range(len(STALENESS)), [f"k = {k}" for k in STALENESS])
    axes.spines[["top", "right"]].set_visible(False)


def plot(results: dict) -> None:
    import matplotlib.pyplot as plt

    figure, grid = plt.subplots(2, len(TASKS), figsize=(11, 5.6), layout="constrained")
    for (name, task), (upper, lower) in zip(TASKS.items(), grid.T, strict=True):
        result = results[name]
        upper.set_title(f"{task.title}, {task.layers} x {task.width}, to {task.score:.0%}")
        draw_bars(upper, task, result, dict.fromkeys(result["seconds"], 1))
        draw_bars(lower, task, result, result["seconds"])
        exact = median_epochs(result, 0, "no remedy") * result["seconds"]["one stage"]
        lower.axhline(exact, color="#d93f4c", linestyle="--", label="k = 0 on 8 partitions")
    grid[0, 0].set_ylabel("epochs")
    grid[1, 0].set_ylabel("seconds on 8 stages, a core each")
    legend = grid[1, 0].get_legend_handles_labels()
    figure.legend(*legend, loc="outside lower center", ncols=5, frameon=False)
    figure.savefig(FIGURE, dpi=110)


def print_table(results: dict) -> None:
    print("| k | remedy |", " | ".join(task.title for task in TASKS.values()), "|")
    print("|---" * (2 + len(TASKS)) + "|")
    for k, remedy in CASES:
        cells = []
        for name, task in TASKS.items():
            epochs = median_epochs(results[name], k, remedy)
            reached = f"{epochs} ({epochs * results[name]['seconds'][str(k)]:.1f} s)"
            cells.append(reached if epochs < math.inf else f"not in {task.most_epochs}")
        print(f"| {k} | {remedy} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("what", choices=["epochs", "seconds", "plot"])
    parser.add_argument("graphs", nargs="*", metavar="NAME=DATASET")
    parser.add_argument("--workers", type=int, default=CORES)
    options = parser.parse_args()

    results = json.loads(RESULTS.read_text()) if RESULTS.exists() else {}
    for name, path in (graph.split("=", 1) for graph in options.graphs):
        if options.what == "epochs":
            measured = measure_epochs(TASKS[name], Path(path), options.workers)
        else:
            measured = measure_seconds(TASKS[name], Path(path))
        print(name, json.dumps(measured), flush=True)
        results.setdefault(name, {})[options.what] = measured
        RESULTS.write_text(json.dumps(results, indent=1) + "\n")
    if options.what == "plot":
        plot(results)
        print_table(results)


if __name__ == "__main__":
    main()
