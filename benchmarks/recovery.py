"""What saving and recovery cost on the stand-in job. The last line is JSON.

    .venv/bin/python benchmarks/recovery.py GRAPH [--layers 8 --set cluster.nodes=8]

It trains a few undisturbed epochs, and then kills a node, the coordinator and a whole machine,
each in the middle of an epoch. The options and their defaults are those of `main_job.py`.
"""

import argparse
import contextlib
import json
import os
import signal
import tempfile
import time
from pathlib import Path

import psutil

from main_job import add_job_options, job_for
from runs import Training, events, imported, recorded, saved_epochs, write_job

CALM_EPOCHS = 3


def processes(training: Training) -> list[dict]:
    """The announcement of each process that lives. A dead one's number may be a stranger's."""
    living = {child.pid for child in psutil.Process(training.process.pid).children(recursive=True)}
    started = events(training.run, "node_started") + events(training.run, "service_started")
    return [event for event in started if event["pid"] in living]


def cpu_seconds(training: Training) -> dict[str, float]:
    """Processor time so far, by role."""
    seconds = {}
    for event in processes(training):
        role, used = event.get("role", "node"), psutil.Process(event["pid"]).cpu_times()
        seconds[role] = seconds.get(role, 0) + used.user + used.system
    return seconds


def measure_saving(training: Training) -> dict:
    """Saving costs at most nodes' waits for it, the steps that write shards, and the services."""
    first = training.wait_for("epoch_saved", 1)[-1]
    before = cpu_seconds(training)
    last = training.wait_for("epoch_saved", 1 + CALM_EPOCHS)[-1]
    used = {role: now - before[role] for role, now in cpu_seconds(training).items()}
    epoch_seconds = (last["time"] - first["time"]) / (last["epoch"] - first["epoch"])
    while not (training.run / "nodes.json").exists():
        time.sleep(0.1)
    nodes = recorded(training.run, "nodes")
    steps = {}
    for node in nodes:
        steps[node["stage"]] = max(steps.get(node["stage"], 0), node["seconds"].get("step", 0))
    return {
        "epoch_seconds": round(epoch_seconds, 3),
        "waiting_for_saves_seconds": round(
            max(node["seconds"].get("save", 0) for node in nodes), 4
        ),
        "steps_and_shards_seconds": round(sum(steps.values()), 4),
        "services_cpu_share": round(1 - used["node"] / sum(used.values()), 5),
        "cpu_seconds": {role: round(seconds, 2) for role, seconds in used.items()},
    }


def measure_kill(training: Training, epoch_seconds: float, **victims) -> dict:
    """`beyond_the_epoch` is the time from the kill to the next save, less one epoch."""
    run = training.run
    training.wait_for("epoch_saved", len(saved_epochs(run)) + 1)
    time.sleep(epoch_seconds / 2)
    stalls, resumes, starts = (len(events(run, k)) for k in ("stalled", "resumed", "node_started"))
    pids = [event["pid"] for event in processes(training) if victims.items() <= event.items()]
    killed = time.time()
    for pid in reversed(pids):
        with contextlib.suppress(ProcessLookupError):  # It went with its agent.
            os.kill(pid, signal.SIGKILL)
    resumed = training.wait_for("resumed", resumes + 1)[-1]
    saved = training.wait_for("epoch_saved", resumed["epoch"] + 1)[resumed["epoch"]]
    return {
        "stall_told": round(events(run, "stalled")[stalls]["time"] - killed, 2),
        "resumed": round(resumed["time"] - killed, 2),
        "beyond_the_epoch": round(saved["time"] - killed - epoch_seconds, 2),
        "nodes_reloaded": len(events(run, "node_started")) - starts,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("graph", type=Path)
    add_job_options(parser)
    parser.set_defaults(epochs=1_000_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        job = write_job(folder, "run", job_for(imported(options.graph, folder), options))
        with Training(job) as training:
            result = measure_saving(training)
            kills = {
                "node": {"node": 0},
                "coordinator": {"role": "coordinator"},
                "machine": {"machine": "m1"},
            }
            for name, victims in kills.items():
                result[name] = measure_kill(training, result["epoch_seconds"], **victims)
            training.interrupt()
    print(json.dumps(result))


if __name__ == "__main__":
    main()
