"""Runs the workers of an import on Ray: `python -m stratum._ray_workers MACHINES FOLDER COMMAND`.

Each is a task that takes all cores of one machine. They end with this process.
"""

import os
import subprocess
import sys

from stratum._ray import _die_with_parent

# isort: split
import ray
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy


@ray.remote
def _work(folder: str, command: list[str]) -> list[str]:
    """Returns the worker's last line if it has failed."""
    ran = subprocess.run(
        command, cwd=folder, capture_output=True, text=True, preexec_fn=_die_with_parent
    )
    return [f"exit code {ran.returncode}", *ran.stderr.splitlines()][-1:] if ran.returncode else []


def main(machines: str, folder: str, *command: str) -> None:
    ray.init(os.environ.get("RAY_ADDRESS", "auto"), log_to_driver=False, logging_level="ERROR")
    cores = {it["NodeID"]: it["Resources"].get("CPU", 0) for it in ray.nodes() if it["Alive"]}
    chosen = sorted(filter(cores.get, cores), key=lambda node: -cores[node])[: int(machines)]
    if not chosen:
        sys.exit("no machine of the Ray cluster has cores")
    tasks = [
        _work.options(
            num_cpus=cores[node],
            scheduling_strategy=NodeAffinitySchedulingStrategy(node, soft=True),
        ).remote(folder, list(command))
        for node in chosen
    ]
    if failures := {line for lines in ray.get(tasks) for line in lines}:
        sys.exit("; ".join(failures))


if __name__ == "__main__":
    main(*sys.argv[1:])
