"""Trains the stand-in job on real machines, and prints the prediction beside the result as JSON.

    .venv/bin/python benchmarks/real_machines.py DATASET RUN --listen HOST:PORT --machines 8

Start `stratum agent --join HOST:PORT --exit-when-done` on each machine, with a copy of
RUN/credentials. To start the agents first, give an earlier run's folder as `--credentials`.
`--set plan.stages=1` changes any key of the job.
"""

import argparse
import json
import shutil
import statistics
import time
from collections import Counter
from pathlib import Path

from main_job import add_job_options, job_for
from runs import events, recorded, saved_epochs, seconds_by_work, stratum, write_job


def epoch_seconds(epochs: list[dict], in_flight: int) -> float:
    """From the first save on, but without the last ones, which only drain a pipeline."""
    steady = epochs[: len(epochs) - in_flight + 1]
    if len(steady) == 1:
        return steady[0]["seconds"]
    return (steady[-1]["time"] - steady[0]["time"]) / (len(steady) - 1)


def link_bytes(nodes: list[dict]) -> list[int]:
    """What each machine sent to others in the last epoch."""
    sent = Counter()
    for node in nodes:
        here = node["machine"]
        sent[here] += sum(count for to, count in node["bytes_sent"].items() if to != here)
    return list(sent.values())


def summary(run: Path, staleness: int, began: float) -> dict:
    plan, nodes = recorded(run, "plan"), recorded(run, "nodes")
    epochs, links = saved_epochs(run), link_bytes(nodes)
    loaded = events(run, "node_started")[len(nodes) - 1]["time"]
    return {
        "grid": f"{plan['partitions']}x{plan['stages']}",
        "machines": len(links),
        "epoch_seconds": round(epoch_seconds(epochs, min(staleness + 1, plan["stages"])), 2),
        "predicted_seconds": round(plan["epoch_seconds"], 2),
        "seconds_by_work": {kind: round(spent, 2) for kind, spent in seconds_by_work(run).items()},
        "seconds_to_load": round(loaded - began, 1),
        "seconds_to_first_save": round(epochs[0]["time"] - began, 1),
        "bytes_between_nodes": epochs[-1]["bytes_between_nodes"],
        "predicted_bytes": plan["expected_bytes"],
        "most_bytes": plan["bytes_between_nodes"],
        "mean_link_bytes": round(statistics.mean(links)),
        "busiest_link_bytes": max(links),
        "peak_node_bytes": epochs[-1]["peak_node_bytes"],
        "predicted_peak_bytes": plan["peak_node_bytes"],
        "stalls": len(events(run, "stalled")),
        "weights_sha256": [epoch["weights_sha256"][:12] for epoch in epochs[:3]],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("dataset", type=Path)
    parser.add_argument("run", type=Path)
    parser.add_argument("--listen", required=True, metavar="HOST:PORT")
    parser.add_argument("--machines", type=int, required=True)
    parser.add_argument("--credentials", type=Path)
    add_job_options(parser)
    options = parser.parse_args()

    cluster = {"launcher": "manual", "listen": options.listen, "machines": options.machines}
    job = job_for(options.dataset.resolve(), options, cluster | {"nodes": 4 * options.machines})
    options.run.mkdir(parents=True, exist_ok=True)
    if options.credentials:
        shutil.copytree(options.credentials, options.run / "credentials", dirs_exist_ok=True)
    began = time.time()
    stratum("train", write_job(options.run.parent, options.run.name, job))
    print(json.dumps(summary(options.run, job["training"].get("staleness", 0), began)))


if __name__ == "__main__":
    main()
