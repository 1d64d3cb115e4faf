"""Is the pipeline full? Runs the same 8 stages, a core each, at staleness 0 and at staleness 7.

    .venv/bin/python benchmarks/pipeline_fill.py GRAPH [--layers 64 --width 64]

GRAPH is a source graph or a dataset, such as the stand-in at a tenth of its size. Each node is
pinned to a core of its own. Every batch is an epoch, and is saved.
"""

import argparse
import os
import statistics
import tempfile
from pathlib import Path

from runs import Training, imported, recorded, saved_epochs, write_job

STAGES = 8


def pin(pid: int, core: int) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), {core})


def busy_shares(run: Path, began: float, ended: float) -> list[float]:
    """For each stage, the share of that time in which it was not waiting."""
    worked = [0.0] * STAGES
    for span in recorded(run, "trace")["traceEvents"]:
        # A wait for links lies within its pass, which is counted.
        if span["ph"] == "X" and span["cat"] not in ("wait", "save", "link"):
            start, end = span["ts"] / 1e6, (span["ts"] + span["dur"]) / 1e6
            worked[span["tid"]] += max(0, min(end, ended) - max(start, began))
    return [round(seconds / (ended - began), 2) for seconds in worked]


def batch_seconds(folder: Path, job: dict, staleness: int, batches: int) -> float:
    """From save to save, leaving out the batches that fill the pipeline and drain it."""
    edge = staleness + 1
    training = {"epochs": batches + edge + staleness, "staleness": staleness}
    job = job | {"training": training | {"eval_every": 0, "trace": True}}
    with Training(write_job(folder, f"staleness-{staleness}", job)) as train:
        cores = sorted(os.sched_getaffinity(0))
        for node, pid in train.node_pids(STAGES).items():
            pin(pid, cores[node])
    times = [epoch["time"] for epoch in saved_epochs(train.run)]
    began, ended = times[edge - 1], times[edge - 1 + batches]
    seconds, busy = (ended - began) / batches, busy_shares(train.run, began, ended)
    print(f"staleness {staleness}: {3600 / seconds:.0f} batches an hour; stages busy {busy}")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    parser.add_argument("--layers", type=int, default=64)
    parser.add_argument("--width", type=int, default=64)
    parser.add_argument("--batches", type=int, default=32, help="timed at staleness 7")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    layers = [options.layers // STAGES] * STAGES
    ratios = []
    for _ in range(options.repeats):
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            job = {
                "dataset": str(imported(options.graph, folder)),
                "model": {"num_layers": sum(layers), "hidden_channels": options.width},
                "cluster": {"nodes": STAGES, "machines": 2, "memory": "8GB"},
                "plan": {
                    "partitions": 1,
                    "layers_per_stage": layers,
                    "threads": 1,
                    "stash": "keep",
                },
            }
            alone = batch_seconds(folder, job, 0, options.batches // STAGES)
            ratios.append(alone / batch_seconds(folder, job, STAGES - 1, options.batches))
    each = ", ".join(f"{ratio:.2f}" for ratio in ratios)
    print(f"{statistics.median(ratios):.2f} times as many batches an hour (runs: {each})")


if __name__ == "__main__":
    main()
