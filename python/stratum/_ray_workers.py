"""Runs the workers of an import on Ray: `python -m stratum._ray_workers MACHINES FOLDER COMMAND`.

Each is a task that takes all cores of one machine, as soon as that joins the cluster. They end with
this process.
"""

import os
import subprocess
import sys
import time
from typing import Any

from stratum._ray import HEAD, _die_with_parent

# isort: split
import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

# As in crates/launcher/src/workers.rs.
MOST_RESTARTS, RESTART_AFTER_SECONDS, BAD_INPUT = 3, 1, 2


@ray.remote
def _work(folder: str, command: list[str]) -> list[str]:
    """Starts the worker again if it fails. Returns its last line if that is in vain."""
    for _ in range(1 + MOST_RESTARTS):
        ran = subprocess.run(
            command, cwd=folder, capture_output=True, text=True, preexec_fn=_die_with_parent
        )
        if ran.returncode in (0, BAD_INPUT):
            break
        time.sleep(RESTART_AFTER_SECONDS)
    return [f"exit code {ran.returncode}", *ran.stderr.splitlines()][-1:] if ran.returncode else []


@ray.remote
def _demand() -> None:
    """While it waits for cores, the autoscaler sees that a machine is lacking."""


def _unfinished(tasks: list[Any]) -> list[Any]:
    return ray.wait(tasks, num_returns=len(tasks), timeout=0)[1] if tasks else []


def main(machines: str, folder: str, *command: str) -> None:
    ray.init(os.environ.get("RAY_ADDRESS", "auto"), log_to_driver=False, logging_level="ERROR")
    workers: dict[str, Any] = {}
    demands: list[Any] = []
    demanded_cores = 0
    while not workers or _unfinished([*workers.values()]):
        nodes = {it["NodeID"]: it["Resources"] for it in ray.nodes() if it["Alive"]}
        cores = {node: has["CPU"] for node, has in nodes.items() if has.get("CPU")}
        idle = sorted(cores.keys() - workers, key=cores.__getitem__, reverse=True)
        for node in idle[: int(machines) - len(workers)]:
            place = NodeAffinitySchedulingStrategy(node, soft=True)
            work = _work.options(num_cpus=cores[node], scheduling_strategy=place)
            workers[node] = work.remote(folder, list(command))
        # Smaller demands would share a machine. The first that comes shows how large they are.
        size = max((cores[node] for node in cores if HEAD not in nodes[node]), default=1)
        lacking, demands = int(machines) - len(workers), _unfinished(demands)
        while len(demands) > (lacking if size == demanded_cores else 0):
            ray.cancel(demands.pop())
        demands += [_demand.options(num_cpus=size).remote() for _ in range(lacking - len(demands))]
        demanded_cores = size
        time.sleep(1)
    if failures := {line for lines in ray.get([*workers.values()]) for line in lines}:
        sys.exit("; ".join(failures))


if __name__ == "__main__":
    main(*sys.argv[1:])
